//! Keeps the values of a unique index unique.
//!
//! The entry for some values names their owner. A row may take it if that owner no longer has these
//! values. Which entries a commit needs is known only from its after-images, so the sequencer looks them
//! up itself. The prefetch looks up those of its speculative execution, so that they are in memory.

use std::collections::BTreeMap;

use waybill_protocol::{Error, ErrorCode, Quoted};
use waybill_store::{IoMode, ReadError, StagedView, TableId};
use waybill_wal::Lsn;

use super::Span;
use super::batch::{CommitBatch, RowDemand, RowSlot};
use super::import_inserts::InsertGuards;
use super::recent_writes::RecentWrites;
use crate::format::record::Record;
use crate::index::{Index, IndexEntry};
use crate::{View, convert_storage_error};

/// The rows and entries after the last sequenced commit.
#[derive(Clone, Copy)]
pub(super) struct SequencedState<'a> {
    /// The published view, after which `recent_writes` has all writes.
    pub view: &'a View,
    pub recent_writes: &'a RecentWrites,
    /// The import that the current commit publishes.
    pub import: Option<&'a StagedView>,
}

impl SequencedState<'_> {
    /// Returns the value of `key` in a table, or in a unique index. May read the disk.
    pub fn read_value(self, table: TableId, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let view_lsn = self.view.get_lsn();
        assert!(
            self.recent_writes.can_reconcile(view_lsn),
            "only published writes are dropped"
        );
        let row = (self.view.get(table, key, IoMode::Blocking))
            .map_err(|error| convert_storage_error(&error.into_storage_error()))?;
        let mut arena = Vec::new();
        let mut slot = RowSlot::new(&mut arena, table, key, RowDemand::Value);
        slot.prefetched =
            row.map(|row| (row.get_version(), Span::append(&mut arena, row.get_value())));
        let image = (self.recent_writes).reconcile(&slot, &arena, view_lsn, self.import)?;
        Ok(image.map(|(_, value)| value.into_owned()))
    }
}

/// The changes of one commit to the entries of unique indexes.
#[derive(Default)]
pub(super) struct UniqueEntries {
    /// The new owner by index and entry key, or `None` if the entry is deleted.
    owners: BTreeMap<(TableId, Vec<u8>), Option<Vec<u8>>>,
}

impl UniqueEntries {
    /// Deletes `entry`, unless another row has taken it. All removals of a commit precede its additions.
    pub fn remove_entry(
        &mut self,
        state: SequencedState<'_>,
        index: &Index,
        entry: IndexEntry<'_>,
    ) -> Result<(), Error> {
        if state.read_value(index.id, entry.key)?.as_deref() == Some(entry.value) {
            self.owners.insert((index.id, entry.key.to_vec()), None);
        }
        Ok(())
    }

    /// Conflicts if another row has the values of `entry`. `read_row` returns a row of the indexed table
    /// as the commit leaves it. The error names that row if `is_readable` accepts its key.
    pub fn add_entry(
        &mut self,
        state: SequencedState<'_>,
        index: &Index,
        entry: IndexEntry<'_>,
        read_row: impl FnOnce(&[u8]) -> Result<Option<Vec<u8>>, Error>,
        is_readable: impl FnOnce(&[u8]) -> bool,
    ) -> Result<(), Error> {
        let map_key = (index.id, entry.key.to_vec());
        let owner = match self.owners.get(&map_key) {
            Some(owner) => owner.clone(),
            None => state.read_value(index.id, entry.key)?,
        };
        if let Some(owner) = owner.filter(|owner| owner != entry.value)
            && let Some(row) = read_row(&owner)?
            && index.is_entry_of_row(entry.key, &owner, &row, &mut Vec::new())
        {
            let row = match is_readable(&owner) {
                true => format!("the row {}", Quoted(&owner)),
                false => "another row".into(),
            };
            let message = format_args!(
                "{row} has the same values in the unique index {}",
                index.name
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        self.owners.insert(map_key, Some(entry.value.to_vec()));
        Ok(())
    }

    pub fn encode_records(&self, records: &mut Vec<u8>) {
        for ((index, key), owner) in &self.owners {
            let (index, value) = (*index, owner.as_deref());
            Record::IndexEntry { index, key, value }.encode(records);
        }
    }

    /// Makes the entries, which are logged at `commit_lsn`, visible to later commits and to the open imports.
    #[inline]
    pub fn record_entries(
        self,
        commit_lsn: Lsn,
        recent_writes: &mut RecentWrites,
        guards: &mut InsertGuards,
    ) {
        for ((index, key), owner) in self.owners {
            if let Some(value) = owner.as_deref().filter(|_| guards.has_keys()) {
                guards.record_unique_entry(index, IndexEntry { key: &key, value });
            }
            let slot = RowSlot::new(&mut Vec::new(), index, &key, RowDemand::Value);
            let image = owner.as_deref().map(|owner| (commit_lsn, owner));
            recent_writes.record_row(&slot, &key, image, commit_lsn);
        }
    }
}

/// Reads what [`UniqueEntries`] reads for the entry of `row`, and discards it.
pub(super) fn load_owner(
    (view, io_mode): (&View, IoMode),
    (table, index): (TableId, &Index),
    row_key: &[u8],
    row: &[u8],
    buffer: &mut Vec<u8>,
) -> Result<(), ReadError> {
    if let Ok(Some(entry)) = index.encode_entry(row_key, row, buffer)
        && let Some(owner) = view.get(index.id, entry.key, io_mode)?
        && owner.get_value() != row_key
    {
        view.get(table, owner.get_value(), io_mode)?;
    }
    Ok(())
}

impl CommitBatch {
    /// Loads the unique entries that the speculative execution adds or removes. Returns `false` if
    /// `io_mode` forbids a necessary disk read. Other errors recur in the sequencer.
    pub(super) fn load_unique_entries(&self, view: &View, io_mode: IoMode) -> bool {
        let (mut is_loaded, mut buffer) = (true, Vec::new());
        for slot in self.iter_speculated_rows() {
            let Some((effect, table)) = slot.effect.zip(view.get_schema().get_table(slot.table))
            else {
                continue;
            };
            let key = slot.key.get_bytes(&self.arena);
            let rows = [slot.prefetched.map(|image| image.1), effect.image]
                .map(|row| row.map_or(&[][..], |row| row.get_bytes(&self.arena)));
            for index in table
                .iter_maintained_indexes()
                .filter(|index| index.is_unique)
            {
                for row in rows.into_iter().filter(|_| !index.has_equal_values(rows)) {
                    let result =
                        load_owner((view, io_mode), (table.id, index), key, row, &mut buffer);
                    is_loaded &= !matches!(result, Err(ReadError::WouldBlock));
                }
            }
        }
        is_loaded || io_mode == IoMode::Blocking
    }
}
