//! Keeps an import from overwriting a row that has changed: `CHECK` and `KEEPNEWER` in a part.
//!
//! The rows are guarded as inserted keys are. A write to a row with `CHECK` makes the commit conflict.
//! For a row with `KEEPNEWER`, the guard holds the newest image, which the commit logs again above the
//! import. So the log has only plain rows, and the import succeeds however often they are written.

use std::collections::BTreeMap;

use waybill_protocol::{Error, ErrorCode, ExpectedVersion, Quoted};
use waybill_store::{EntryValue, IoMode, ReadError, TableId};
use waybill_wal::Lsn;

use super::{Conflict, Guard, InsertGuards, KeySet, PartInserts};
use crate::commit::Span;
use crate::commit::batch::{RowDemand, RowSlot};
use crate::commit::recent_writes::RecentWrites;
use crate::format::patch::patch_row;
use crate::format::reader::get_row_version;
use crate::format::record::Record;
use crate::format::trailer::split_trailer;
use crate::{Catalog, View};

/// Limit on the newer rows of one import, as on the after-images of a commit.
const MAX_NEWER_BYTES: usize = 16 << 20;
const NEWER_ROW_OVERHEAD_BYTES: usize = 64;

type RowId = (TableId, Box<[u8]>);

/// What happens if the row has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum OnChange {
    Conflict,
    KeepNewer,
}

#[derive(Debug)]
pub(super) struct RowCheck {
    slot: RowSlot,
    expected: ExpectedVersion,
    on_change: OnChange,
}

impl RowCheck {
    fn is_satisfied_by(&self, version: Option<Lsn>) -> bool {
        match self.expected {
            ExpectedVersion::Present => version.is_some(),
            ExpectedVersion::Exactly(expected) => version.unwrap_or(0) == expected,
        }
    }
}

/// Bounds the checked rows of one table, for the changes that name no row.
struct CheckedRange {
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    min_version: Lsn,
}

/// The checked rows of one import.
#[derive(Default)]
pub(super) struct CheckedRows {
    conflicting_keys: KeySet,
    kept_keys: KeySet,
    ranges: BTreeMap<TableId, CheckedRange>,
    newer_rows: NewerRows,
}

/// The current images of the rows with `KEEPNEWER` that have changed. `None` is an absent row.
#[derive(Default)]
pub(in crate::commit) struct NewerRows {
    images: BTreeMap<RowId, Option<Box<[u8]>>>,
    size_bytes: usize,
}

impl NewerRows {
    fn set_image(&mut self, table: TableId, key: &[u8], row: Option<&[u8]>) -> Option<Conflict> {
        let get_size =
            |row: Option<&[u8]>| key.len() + row.map_or(0, <[u8]>::len) + NEWER_ROW_OVERHEAD_BYTES;
        let previous = self.images.insert((table, key.into()), row.map(Box::from));
        self.size_bytes += get_size(row);
        self.size_bytes -= previous.map_or(0, |row| get_size(row.as_deref()));
        (self.size_bytes > MAX_NEWER_BYTES).then_some(Conflict::TooManyNewerRows)
    }

    fn iter_records(&self) -> impl Iterator<Item = (TableId, &[u8], Option<&[u8]>)> {
        (self.images.iter()).map(|((table, key), row)| (*table, &**key, row.as_deref()))
    }

    /// Makes the images fit for the log, which has neither trailers nor values that a purge has removed.
    fn remove_hidden_columns(&mut self, catalog: &Catalog) {
        for ((table, _), image) in &mut self.images {
            if let Some((row, table)) = image.as_mut().zip(catalog.get_table(*table)) {
                let (nulls, mut output) = (table.get_dropped_ids().iter(), Vec::new());
                patch_row(
                    split_trailer(row).0,
                    nulls.map(|&id| (id, None)),
                    &mut output,
                );
                *row = output.into();
            }
        }
    }

    /// Returns the records of the rows.
    pub fn encode_records(&self) -> Vec<u8> {
        let mut records = Vec::new();
        (self.iter_records()).for_each(|record| encode_row(record, &mut records));
        records
    }

    /// Records the rows as the only ones of a commit, whose records start in the frame `first_lsn`.
    pub fn record_effects(&self, first_lsn: Lsn, commit_lsn: Lsn, writes: &mut RecentWrites) {
        let (mut buffer, mut end_offset) = (Vec::new(), 0);
        for record @ (table, key, row) in self.iter_records() {
            buffer.clear();
            encode_row(record, &mut buffer);
            end_offset += buffer.len();
            let slot = RowSlot::new(&mut buffer, table, key, RowDemand::Nothing);
            let image = row.map(|row| (get_row_version(first_lsn, end_offset), row));
            writes.record_row(&slot, key, image, commit_lsn);
        }
    }
}

fn encode_row((table, key, row): (TableId, &[u8], Option<&[u8]>), records: &mut Vec<u8>) {
    let value = row.map_or(EntryValue::Delete, EntryValue::Put);
    Record::Row { table, key, value }.encode(records);
}

impl PartInserts {
    pub(super) fn add_check(
        &mut self,
        (table, key): (TableId, &[u8]),
        expected: ExpectedVersion,
        on_change: OnChange,
    ) {
        self.checks.push(RowCheck {
            slot: RowSlot::new(&mut self.arena, table, key, RowDemand::Version),
            expected,
            on_change,
        });
    }

    /// Loads the versions of the checked rows, and the values of those to keep. Blocks on the disk.
    pub(super) fn look_up_checked_rows(
        &mut self,
        view: &View,
    ) -> Result<Option<Conflict>, ReadError> {
        let max_arena_length = self.arena.len() + MAX_NEWER_BYTES;
        for check in (self.checks.iter_mut()).filter(|check| view.has_table(check.slot.table)) {
            let key = check.slot.key.get_bytes(&self.arena);
            let Some(row) = view.get(check.slot.table, key, IoMode::Blocking)? else {
                continue;
            };
            let mut value = &[][..];
            if check.on_change == OnChange::KeepNewer
                && !check.is_satisfied_by(Some(row.get_version()))
            {
                (check.slot.demand, value) = (RowDemand::Value, row.get_value());
            }
            check.slot.prefetched = Some((row.get_version(), Span::append(&mut self.arena, value)));
            if self.arena.len() > max_arena_length {
                return Ok(Some(Conflict::TooManyNewerRows));
            }
        }
        Ok(None)
    }
}

impl CheckedRows {
    /// Guards the checked rows of `part`, which were looked up at `lookup_lsn`.
    pub(super) fn add_part(
        &mut self,
        part: &PartInserts,
        lookup_lsn: Lsn,
        recent_writes: &RecentWrites,
    ) -> Result<Option<Conflict>, Error> {
        for check in &part.checks {
            let (slot, arena) = (&check.slot, &part.arena[..]);
            let (table, key) = (slot.table, slot.key.get_bytes(arena));
            let image = recent_writes.reconcile(slot, arena, lookup_lsn, None)?;
            let version = image.as_ref().map(|(version, _)| *version);
            if !check.is_satisfied_by(version) {
                // An import may have merged into a row whose value was not loaded.
                let is_image_known = slot.demand == RowDemand::Value
                    || image.is_none()
                    || recent_writes.has_row_write(slot, arena, lookup_lsn);
                if check.on_change == OnChange::Conflict || !is_image_known {
                    return Ok(Some(Conflict::ChangedRow(table, key.into())));
                }
                let row = image.as_ref().map(|(_, row)| &**row);
                if let Some(conflict) = self.newer_rows.set_image(table, key, row) {
                    return Ok(Some(conflict));
                }
            }
            match check.on_change {
                OnChange::Conflict => self.conflicting_keys.add_key(table, key),
                OnChange::KeepNewer => self.kept_keys.add_key(table, key),
            }
            let range = self.ranges.entry(table).or_insert_with(|| CheckedRange {
                first_key: key.into(),
                last_key: key.into(),
                min_version: Lsn::MAX,
            });
            range.min_version = range.min_version.min(version.unwrap_or(Lsn::MAX));
            if key < &range.first_key[..] {
                key.clone_into(&mut range.first_key);
            } else if key > &range.last_key[..] {
                key.clone_into(&mut range.last_key);
            }
        }
        Ok(None)
    }

    pub(super) fn record_write(
        &mut self,
        table: TableId,
        key: &[u8],
        row: Option<&[u8]>,
    ) -> Option<Conflict> {
        if self.conflicting_keys.has_key(table, key) {
            return Some(Conflict::ChangedRow(table, key.into()));
        }
        (self.kept_keys.has_key(table, key)).then(|| self.newer_rows.set_image(table, key, row))?
    }

    fn iter_tables(&self) -> impl Iterator<Item = TableId> {
        self.ranges.keys().copied()
    }

    /// Returns the conflict that a schema change, or the other operations of the commit, cause.
    pub(super) fn find_commit_conflict(
        &self,
        import_id: Lsn,
        catalog: &Catalog,
        has_operations: bool,
    ) -> Option<Conflict> {
        let has_changed = |&id: &TableId| {
            (catalog.get_table(id)).is_none_or(|table| table.get_columns_version() > import_id)
        };
        let changed_table = self.iter_tables().find(has_changed);
        // The operations would see the imported rows instead of the newer ones.
        let newer_row = (self.newer_rows.iter_records().next()).filter(|_| has_operations);
        (changed_table.map(|table| Conflict::ChangedTable(table, "a schema change")))
            .or(newer_row.map(|(table, key, _)| Conflict::ChangedRow(table, key.into())))
    }
}

pub(super) fn reject_changed_table(table: &[u8], cause: &str) -> Error {
    let message = format_args!(
        "{cause} may have changed checked rows of table {}; begin a new import",
        Quoted(table)
    );
    Error::new(ErrorCode::Conflict, message).at_operation(0)
}

pub(super) fn reject_newer_rows() -> Error {
    let message = format_args!(
        "the rows that KEEPNEWER keeps exceed {MAX_NEWER_BYTES} bytes; begin a new import without them"
    );
    Error::new(ErrorCode::Conflict, message).at_operation(0)
}

impl InsertGuards {
    /// Records a committed range delete. Only the bounds of the checked keys are known.
    pub fn record_range_delete(&mut self, table: TableId, from: &[u8], before: &[u8]) {
        self.record_blind_change(table, "a DELETERANGE", |range| {
            from <= &range.last_key[..] && before > &range.first_key[..]
        });
    }

    /// Records that the rows of `table` with a version below `expiry_lsn` have expired.
    pub fn record_expiry(&mut self, table: TableId, expiry_lsn: Lsn) {
        self.record_blind_change(table, "an expiry", |range| range.min_version < expiry_lsn);
    }

    fn record_blind_change(
        &mut self,
        table: TableId,
        cause: &'static str,
        is_affected: impl Fn(&CheckedRange) -> bool,
    ) {
        for Guard {
            checks, conflict, ..
        } in self.guards.values_mut()
        {
            if checks.ranges.get(&table).is_some_and(&is_affected) {
                conflict.get_or_insert(Conflict::ChangedTable(table, cause));
            }
        }
    }

    /// Must precede [`Self::get_newer_rows`].
    pub fn prepare_newer_rows(&mut self, import_id: Lsn, catalog: &Catalog) {
        if let Some(guard) = self.guards.get_mut(&import_id) {
            guard.checks.newer_rows.remove_hidden_columns(catalog);
        }
    }

    /// Returns the rows that the commit of `import_id` must log again, if there are any.
    pub(in crate::commit) fn get_newer_rows(&self, import_id: Lsn) -> Option<&NewerRows> {
        let rows = &self.guards.get(&import_id)?.checks.newer_rows;
        (!rows.images.is_empty()).then_some(rows)
    }
}
