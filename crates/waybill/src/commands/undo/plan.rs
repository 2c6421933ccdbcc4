//! The changed rows, and what is to happen to each. Values are not held: the two databases have them.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use anyhow::Result;
use futures_util::{Stream, StreamExt, stream};
use waybill_client::{Client, ColumnValue, Lsn, Query, Row, TableDefinition};

use crate::archived_state::ArchivedState;

pub const BATCH_ROW_COUNT: usize = 1000;
/// A batch takes no further row once their values have this length.
pub const BATCH_BYTES: usize = 1 << 20;
/// The nodes read the next batches while one is processed.
const MAX_PENDING_BATCH_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// The row has its old values.
    Unchanged,
    Revert {
        /// The current version, or 0 for an absent row.
        version: Lsn,
        had_row: bool,
        /// Whether another reverted row has one of its old values in a unique index.
        takes_unique_value: bool,
    },
    Conflict(Reason),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    Written,
    Expired,
    Duplicate,
    TableDropped,
}

/// The later commits that have written a row, without those that an undo claims to have cancelled.
#[derive(Default)]
pub struct LaterWrites {
    /// Oldest first.
    lsns: Vec<Lsn>,
    /// Whether some are missing in `lsns`, so that no undo proves the row to be as the commit has left it.
    pub is_incomplete: bool,
    /// Whether a commit with the id of an undo has written the row. Any client can send such an id, so
    /// the row counts as untouched only if it has the values that the reverted commit has left.
    pub has_undo: bool,
    is_last_deletion: bool,
}

impl LaterWrites {
    const MAX_LSN_COUNT: usize = 8;

    /// Records a write by the commit at `lsn`, which may be the undo of the one at `undone_lsn`.
    pub fn record_write(&mut self, lsn: Lsn, undone_lsn: Option<Lsn>, is_deletion: bool) {
        self.has_undo |= undone_lsn.is_some();
        // No undo deletes an absent row, and the values would not show that it was erased.
        let was_deleted = std::mem::replace(&mut self.is_last_deletion, is_deletion);
        let undone_lsn = undone_lsn.filter(|_| !(was_deleted && is_deletion));
        let last_lsn = self.lsns.last().copied();
        if last_lsn.is_some() && last_lsn == undone_lsn && !self.is_incomplete {
            self.lsns.pop();
        } else if self.lsns.len() == Self::MAX_LSN_COUNT {
            self.is_incomplete = true;
        } else if last_lsn != Some(lsn) {
            self.lsns.push(lsn);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lsns.is_empty()
    }

    /// Returns whether only the row's values can show that all later writes were undone.
    pub fn needs_comparison(&self) -> bool {
        self.has_undo && self.is_empty()
    }
}

pub struct PlannedRow {
    /// The lowest version that the row had before or through the commit.
    pub min_version: Lsn,
    pub later_writes: LaterWrites,
    /// The length of its old values, or of those that the commit has written if that is more.
    length: usize,
    pub verdict: Verdict,
}

pub struct TablePlan {
    /// As it was before the commit.
    pub definition: TableDefinition,
    /// The present name of each of those columns, unless it is dropped.
    pub current_names: Vec<Option<String>>,
    pub rows: BTreeMap<Box<[u8]>, PlannedRow>,
    /// Later commits have expired the versions below this.
    pub expiry_lsn: Lsn,
    pub is_dropped: bool,
    /// The rows that were to be recreated when a later write of them was seen.
    pub withdrawn_keys: Vec<Box<[u8]>>,
}

impl TablePlan {
    pub fn new(definition: TableDefinition) -> Self {
        let names = definition.columns.iter();
        Self {
            current_names: names.map(|(name, _)| Some(name.clone())).collect(),
            definition,
            rows: BTreeMap::new(),
            expiry_lsn: 0,
            is_dropped: false,
            withdrawn_keys: Vec::new(),
        }
    }

    pub fn add_row(&mut self, key: &[u8], versions: [Option<Lsn>; 2], length: usize) {
        let row = self.rows.entry(key.into()).or_insert(PlannedRow {
            min_version: Lsn::MAX,
            later_writes: LaterWrites::default(),
            length: 0,
            verdict: Verdict::Unchanged,
        });
        row.length = row.length.max(length);
        row.min_version = (versions.into_iter().flatten()).fold(row.min_version, Lsn::min);
    }

    /// Returns the values of `old_row`, of before or after the commit, under the present names, without
    /// those of dropped columns.
    pub fn list_old_values<'a>(&'a self, old_row: &'a Row) -> Vec<(&'a str, ColumnValue<'a>)> {
        // A row has its columns in the order of the definition.
        let mut names = self.definition.columns.iter().zip(&self.current_names);
        let values = old_row.columns.iter().filter_map(|(name, value)| {
            let (_, current_name) = names.find(|(column, _)| column.0 == *name)?;
            Some((current_name.as_deref()?, ColumnValue::Bytes(value)))
        });
        values.collect()
    }

    /// Returns batches of the keys whose verdict is selected, each with the result of `read` for it.
    pub fn read_batches<'a, T>(
        &'a self,
        is_selected: impl Fn(Verdict) -> bool,
        read: &'a impl AsyncFn(&[&[u8]]) -> Result<T>,
    ) -> impl Stream<Item = Result<(Vec<&'a [u8]>, T)>> + Unpin {
        let read_batch =
            move |keys: Vec<&'a [u8]>| async move { read(&keys).await.map(|it| (keys, it)) };
        let batches = stream::iter(self.list_batches(is_selected));
        Box::pin(batches.map(read_batch).buffered(MAX_PENDING_BATCH_COUNT))
    }

    fn list_batches(&self, is_selected: impl Fn(Verdict) -> bool) -> Vec<Vec<&[u8]>> {
        let rows = self.rows.iter().filter(|(_, row)| is_selected(row.verdict));
        let (mut batches, mut batch_bytes) = (Vec::<Vec<&[u8]>>::new(), 0);
        for (key, row) in rows {
            match batches.last_mut() {
                Some(keys) if keys.len() < BATCH_ROW_COUNT && batch_bytes < BATCH_BYTES => {
                    keys.push(key);
                    batch_bytes += row.length;
                }
                _ => {
                    batches.push(vec![key]);
                    batch_bytes = row.length;
                }
            }
        }
        batches
    }

    /// Returns the row of each of `keys` in the database of `client`.
    pub async fn read_rows(&self, client: &Client, keys: &[&[u8]]) -> Result<Vec<Option<Row>>> {
        read_rows(client, keys.iter().map(|&it| (&*self.definition.name, it))).await
    }
}

pub struct Plan {
    /// The commit to revert.
    pub lsn: Lsn,
    pub old_state: ArchivedState,
    /// The state after the commit, once a row [needs it](LaterWrites::needs_comparison).
    pub committed_state: Option<ArchivedState>,
    pub tables: BTreeMap<String, TablePlan>,
    /// The versions that the commit, or a later undo, has given to rows. No other commit has any of them.
    pub versions: HashSet<Lsn>,
    /// The size of the keys and old values of the rows to revert.
    pub revert_bytes: usize,
    /// Whether a change since the verdicts has had an effect on them that only the rows can show.
    pub has_outdated_verdicts: bool,
}

#[derive(Default)]
pub struct RowCounts {
    pub revert_count: u64,
    pub conflict_count: u64,
    deletion_count: u64,
    pub unchanged_count: u64,
}

impl fmt::Display for RowCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} rows restored, {} deleted, {} skipped, {} already as before",
            self.revert_count - self.deletion_count,
            self.deletion_count,
            self.conflict_count,
            self.unchanged_count
        )
    }
}

impl Plan {
    pub fn new(lsn: Lsn, old_state: ArchivedState) -> Self {
        Self {
            lsn,
            old_state,
            committed_state: None,
            tables: BTreeMap::new(),
            versions: HashSet::new(),
            revert_bytes: 0,
            has_outdated_verdicts: false,
        }
    }

    pub fn iter_verdicts(&self) -> impl Iterator<Item = Verdict> {
        let rows = self.tables.values().flat_map(|table| table.rows.values());
        rows.map(|row| row.verdict)
    }

    pub fn count_rows(&self) -> RowCounts {
        let mut counts = RowCounts::default();
        for verdict in self.iter_verdicts() {
            match verdict {
                Verdict::Unchanged => counts.unchanged_count += 1,
                Verdict::Revert { had_row, .. } => {
                    counts.revert_count += 1;
                    counts.deletion_count += u64::from(!had_row);
                }
                Verdict::Conflict(_) => counts.conflict_count += 1,
            }
        }
        counts
    }

    /// Returns how the ids of the commits that undo this one start.
    pub fn format_id_prefix(&self) -> String {
        format!("undo-{}-", self.lsn)
    }
}

/// Returns the LSN that the commit with `id` claims to undo, if the id is one that this command generates.
pub fn parse_undone_lsn(id: &[u8]) -> Option<Lsn> {
    let (lsn, suffix) = str::from_utf8(id.strip_prefix(b"undo-")?)
        .ok()?
        .split_once('-')?;
    let (random, after_lsn) = suffix.split_once("@lsn")?;
    let is_generated = random.len() == 24
        && random.bytes().all(|byte| byte.is_ascii_hexdigit())
        && after_lsn.parse::<Lsn>().is_ok();
    lsn.parse().ok().filter(|_| is_generated)
}

/// Returns the length of the names and the values of `row`.
pub fn measure_row(row: &Row) -> usize {
    (row.columns
        .iter()
        .map(|(name, value)| name.len() + value.len()))
    .sum()
}

/// Returns the row of each table and key.
pub async fn read_rows<'a>(
    client: &Client,
    keys: impl Iterator<Item = (&'a str, &'a [u8])>,
) -> Result<Vec<Option<Row>>> {
    let queries = Vec::from_iter(keys.map(|(table, key)| Query::get(table, key)));
    let (mut rows, mut batch_length) = (Vec::new(), queries.len());
    while rows.len() < queries.len() {
        let batch = &queries[rows.len()..queries.len().min(rows.len() + batch_length)];
        match client.read_reducible_batch(batch).await {
            Err(error) if batch.len() > 1 && error.is_reply_too_large() => {
                batch_length = batch.len().div_ceil(4);
            }
            reply => rows.extend(reply?.results.into_iter().map(|mut rows| rows.pop())),
        }
    }
    Ok(rows)
}
