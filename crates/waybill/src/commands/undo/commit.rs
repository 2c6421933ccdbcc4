//! The commit to revert, and the rows that it has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use waybill_backup::{Repository, RestoreTarget, RowSelection};
use waybill_client::{Change, Client, ErrorCode, Lsn, Row, Scan};
use waybill_protocol::{FeedCursor, FeedFilter, RECEIPT_TABLE};
use waybill_transfer::read_next_page;

use super::archive::{ArchivedPage, visit_pages};
use super::plan::{BATCH_BYTES, BATCH_ROW_COUNT, Plan, TablePlan, measure_row, read_rows};
use crate::archived_state::ArchivedState;

/// With more keys, the old rows are fetched by shorter prefixes.
const MAX_PREFIX_COUNT: usize = 1024;

pub struct ArchivedCommit<'a> {
    repository: &'a Repository,
    spool_directory: PathBuf,
    pub lsn: Lsn,
    /// The feed cursor after it.
    pub cursor: String,
    /// For each changed table, the prefix that all changed keys share.
    pub common_prefixes: BTreeMap<String, Vec<u8>>,
    /// Each changed key starts with one of these.
    prefixes: BTreeSet<Vec<u8>>,
}

fn find_common_prefix<'a>(first: &'a [u8], second: &[u8]) -> &'a [u8] {
    let pairs = first.iter().zip(second);
    &first[..pairs.take_while(|(left, right)| left == right).count()]
}

/// Returns a prefix of all keys in `from..before`.
fn find_range_prefix<'a>(from: &'a [u8], before: &[u8]) -> &'a [u8] {
    let length = find_common_prefix(from, before).len();
    match (from.get(length), &before[length..]) {
        (Some(byte), [next_byte]) if byte.checked_add(1) == Some(*next_byte) => &from[..=length],
        _ => &from[..length],
    }
}

/// Returns the key of a change of one row.
pub fn get_changed_key(change: &Change) -> Option<&[u8]> {
    match change {
        Change::Put { row, .. } | Change::PutIfAbsent { row, .. } | Change::Fill { row, .. } => {
            Some(&row.key)
        }
        Change::Merge { key, .. } | Change::Delete { key, .. } => Some(key),
        _ => None,
    }
}

pub fn get_version(change: &Change) -> Option<Lsn> {
    match change {
        Change::Put { row, .. } | Change::PutIfAbsent { row, .. } | Change::Fill { row, .. } => {
            Some(row.version)
        }
        Change::Merge { version, .. } => Some(*version),
        _ => None,
    }
}

fn measure_change(change: &Change) -> usize {
    match change {
        Change::Put { row, .. } | Change::PutIfAbsent { row, .. } | Change::Fill { row, .. } => {
            measure_row(row)
        }
        Change::Merge { columns, .. } => (columns.iter().flat_map(|(_, value)| value))
            .map(|it| it.len())
            .sum(),
        _ => 0,
    }
}

/// Returns whether `change`, which names one row, gives `old_row` other values.
fn changes_values(change: &Change, old_row: Option<&Row>) -> bool {
    let Some(old_row) = old_row else {
        return !matches!(change, Change::Delete { .. } | Change::Fill { .. });
    };
    let get_value = |name| {
        let mut columns = old_row.columns.iter();
        columns.find_map(|(other, value)| (other == name).then_some(value))
    };
    match change {
        Change::Put { row, .. } => row.columns != old_row.columns,
        Change::PutIfAbsent { .. } => false,
        Change::Fill { row, .. } => (row.columns.iter()).any(|(name, _)| get_value(name).is_none()),
        Change::Merge { columns, .. } => {
            (columns.iter()).any(|(name, value)| get_value(name) != value.as_ref())
        }
        _ => true,
    }
}

/// Calls `visit` with the parts of the commit at `lsn`, and returns the feed cursor after it. The receipt
/// of an import stays, so that a repeated job does not import the same file again.
async fn visit_changes(
    repository: &Repository,
    lsn: Lsn,
    mut visit: impl AsyncFnMut(Vec<Change>) -> Result<()>,
) -> Result<String> {
    let visit_page = async |page: ArchivedPage| {
        for mut transaction in (page.transactions.into_iter()).take_while(|it| it.lsn == lsn) {
            (transaction.changes).retain(|change| {
                !matches!(change, Change::Types { .. }) && change.get_table() != RECEIPT_TABLE
            });
            visit(transaction.changes).await?;
            if transaction.is_complete {
                return Ok(ControlFlow::Break(format!("{lsn}{}", page.epoch)));
            }
        }
        ensure!(
            page.cursor.get_lsn() <= lsn && page.cursor != FeedCursor::After(lsn),
            "it is no commit of rows; pass the `lsn` of a line of `waybill tail`"
        );
        Ok(ControlFlow::Continue(()))
    };
    let cursor = visit_pages(repository, (lsn - 1, FeedFilter::default()), visit_page).await;
    (cursor.and_then(|it| it.context("the archived log ends before it; run `waybill backup`")))
        .with_context(|| format!("cannot undo LSN {lsn}"))
}

impl<'a> ArchivedCommit<'a> {
    pub async fn read(
        repository: &'a Repository,
        lsn: Lsn,
        spool_directory: PathBuf,
    ) -> Result<Self> {
        let mut common_prefixes = BTreeMap::<String, Vec<u8>>::new();
        let (mut prefixes, mut max_length) = (BTreeSet::<Vec<u8>>::new(), usize::MAX);
        let add_changes = async |changes: Vec<Change>| {
            for change in &changes {
                let table = change.get_table();
                let prefix = match (change, get_changed_key(change)) {
                    (_, Some(key)) => key,
                    (Change::DeleteRange { from, before, .. }, _) => {
                        find_range_prefix(from, before)
                    }
                    (Change::Expire { .. }, _) => &[],
                    _ => bail!(
                        "it has changed the definition of table {table}, and undo reverts only \
                         rows; `waybill export --repository ... --lsn {}` writes the earlier ones",
                        lsn - 1
                    ),
                };
                match common_prefixes.get_mut(table) {
                    Some(common) => common.truncate(find_common_prefix(prefix, common).len()),
                    None => _ = common_prefixes.insert(table.into(), prefix.into()),
                }
                prefixes.insert(prefix[..prefix.len().min(max_length)].into());
                while prefixes.len() > MAX_PREFIX_COUNT {
                    max_length = prefixes.iter().map(Vec::len).max().unwrap_or(1) - 1;
                    let shorten = |it: &Vec<u8>| it[..it.len().min(max_length)].into();
                    prefixes = prefixes.iter().map(shorten).collect();
                }
            }
            Ok(())
        };
        let cursor = visit_changes(repository, lsn, add_changes).await?;
        ensure!(!prefixes.is_empty(), "LSN {lsn} has changed no row");
        Ok(Self {
            repository,
            spool_directory,
            lsn,
            cursor,
            common_prefixes,
            prefixes,
        })
    }

    /// Fails early if the cluster does not have this commit. A node without its log cannot tell yet.
    pub async fn check_history(&self, client: &Client) -> Result<()> {
        let is_ahead = self.lsn > client.get_session_lsn();
        let result = match is_ahead {
            true => Ok(()),
            false => client.open_feed(&self.cursor).resolve_epoch().await,
        };
        let code = result.err().and_then(|error| error.get_code());
        ensure!(
            !is_ahead && code != Some(ErrorCode::Diverged),
            "the cluster does not have the archived commit at LSN {}: it holds another database, \
             or a promotion or a restore has discarded that commit",
            self.lsn
        );
        Ok(())
    }

    /// Restores the changed rows as they were at `lsn`.
    async fn open_state(&self, lsn: Lsn) -> Result<ArchivedState> {
        let tables = self.common_prefixes.keys().map(String::as_str);
        let selection = RowSelection::new(tables, self.prefixes.iter().map(Vec::as_slice));
        let target = RestoreTarget::Lsn(lsn);
        ArchivedState::open(self.repository, target, &selection, &self.spool_directory).await
    }

    /// Restores the state after the commit, if a row of `plan` needs it.
    pub async fn load_committed_state(&self, plan: &mut Plan) -> Result<()> {
        let mut rows = plan.tables.values().flat_map(|table| table.rows.values());
        if plan.committed_state.is_none() && rows.any(|row| row.later_writes.needs_comparison()) {
            plan.committed_state = Some(self.open_state(self.lsn).await?);
        }
        Ok(())
    }

    /// Restores the state before the commit, and lists the rows whose values the commit has changed.
    pub async fn create_plan(&self) -> Result<Plan> {
        let mut plan = Plan::new(self.lsn, self.open_state(self.lsn - 1).await?);
        for table in self.common_prefixes.keys() {
            let schema = plan.old_state.client.get_schema(table).await?;
            (plan.tables).insert(table.clone(), TablePlan::new(schema.definition));
        }
        let add_changes = async |changes: Vec<Change>| add_changed_rows(&mut plan, &changes).await;
        visit_changes(self.repository, self.lsn, add_changes).await?;
        Ok(plan)
    }
}

async fn add_changed_rows(plan: &mut Plan, changes: &[Change]) -> Result<()> {
    plan.versions.extend(changes.iter().filter_map(get_version));
    let old_rows = &plan.old_state.client;
    let row_changes = changes.iter();
    let row_changes = Vec::from_iter(row_changes.filter_map(|it| Some((it, get_changed_key(it)?))));
    // The lengths of the old rows are not known yet, so each batch is sized by the previous one.
    let (mut remaining, mut batch_length) = (&row_changes[..], 1);
    while let Some(batch @ [_, ..]) = remaining.split_off(..batch_length.min(remaining.len())) {
        let mut batch_bytes = 1;
        let keys = batch.iter().map(|&(change, key)| (change.get_table(), key));
        for (&(change, key), old_row) in batch.iter().zip(read_rows(old_rows, keys).await?) {
            let old_length = old_row.as_ref().map_or(0, measure_row);
            batch_bytes += old_length;
            if changes_values(change, old_row.as_ref()) {
                let versions = [get_version(change), old_row.map(|row| row.version)];
                let table = plan.tables.get_mut(change.get_table());
                (table.context("the repository has changed")?).add_row(
                    key,
                    versions,
                    old_length.max(measure_change(change)),
                );
            }
        }
        let max_length = BATCH_ROW_COUNT.min(4 * batch.len());
        batch_length = (batch.len() * BATCH_BYTES / batch_bytes).clamp(1, max_length);
    }
    for change in changes {
        let scan = Scan::new(change.get_table(), 1);
        let (scan, before_lsn) = match change {
            Change::DeleteRange { from, before, .. } => {
                (scan.start_at(from).end_before(before), Lsn::MAX)
            }
            Change::Expire { before_lsn, .. } => (scan, *before_lsn),
            _ => continue,
        };
        let table = plan.tables.get_mut(change.get_table());
        let table = table.context("the repository has changed")?;
        let snapshot = old_rows.open_snapshot().await?;
        let mut pages = snapshot.scan_pages(scan);
        while let Some(page) = read_next_page(&mut pages).await? {
            page.visit_rows(|row| {
                if row.version < before_lsn {
                    let length = row.columns.iter().map(|(_, value)| value.len()).sum();
                    table.add_row(row.key, [None, Some(row.version)], length);
                }
                anyhow::Ok(())
            })?;
        }
        snapshot.close().await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_prefix_covers_exactly_the_keys_that_the_range_can_hold() {
        for (from, before, expected) in [
            ("a", "b", "a"),
            ("ab", "b", "a"),
            ("a", "bb", ""),
            ("a", "c", ""),
            ("C1/", "C10", "C1/"),
            ("a", "ab", "a"),
            ("a", "a", "a"),
        ] {
            let prefix = find_range_prefix(from.as_bytes(), before.as_bytes());
            assert_eq!(prefix, expected.as_bytes(), "from={from} before={before}");
        }
    }
}
