//! Makes an import conflict if it gives a row the values that another row has in a unique index: in the
//! import itself, or at any time from the row's part to the commit.
//!
//! This works as for an inserted key. For each entry, a guard holds the hash of its values, and that of
//! its values with its row. If only the first of them matches, another row owns the values.

use waybill_protocol::{Error, ErrorCode, Quoted, Right};
use waybill_store::{IoMode, ReadError, TableId};
use waybill_wal::Lsn;

use super::{Conflict, Guard, InsertGuards, PartInserts};
use crate::commit::Span;
use crate::commit::batch::{RowDemand, RowSlot};
use crate::commit::recent_writes::RecentWrites;
use crate::index::IndexEntry;
use crate::{Access, Catalog, View};

/// Names the rows that would have the same values. The keys of an import are known only in their part.
#[derive(Clone, Debug)]
pub(super) struct Duplicate {
    index: TableId,
    key: Box<[u8]>,
    /// `None` stands for another row of an import.
    other_key: Option<Box<[u8]>>,
}

impl Duplicate {
    fn new(index: TableId, key: &[u8], other_key: Option<&[u8]>) -> Self {
        Self {
            index,
            key: key.into(),
            other_key: other_key.map(Box::from),
        }
    }

    /// Names only the keys that `access` may read. Either can be that of another writer.
    pub fn create_error(&self, catalog: &Catalog, access: Option<&Access>) -> Error {
        // The index may have been dropped since.
        let names = catalog.get_index(self.index);
        let (table, index) = names.map_or(("", ""), |(table, index)| (&table.name, &index.name));
        let is_readable = |key: &[u8]| {
            access.is_none_or(|access| access.has_right(Right::Read, table.as_bytes(), key))
        };
        if !is_readable(&self.key) || !self.other_key.as_deref().is_none_or(is_readable) {
            let message = format_args!(
                "two rows of table {table} would have the same values in the unique index {index}"
            );
            return Error::new(ErrorCode::Conflict, message).at_operation(0);
        }
        let other_row = match &self.other_key {
            Some(key) => format!("the row {}", Quoted(key)),
            None => "another imported row".into(),
        };
        let message = format_args!("{other_row} has the same values in the unique index {index}");
        Error::new(ErrorCode::Conflict, message).at_row(0, table.as_bytes(), &self.key)
    }
}

impl PartInserts {
    pub(in crate::commit) fn add_unique_entry(&mut self, index: TableId, entry: IndexEntry<'_>) {
        let slot = RowSlot::new(&mut self.arena, index, entry.key, RowDemand::Value);
        let row_key = Span::append(&mut self.arena, entry.value);
        self.unique_entries.push((slot, row_key));
        // An earlier lookup lacks the entry.
        self.lookup = None;
    }

    fn iter_unique_entries(&self) -> impl Iterator<Item = (&RowSlot, IndexEntry<'_>)> {
        self.unique_entries.iter().map(|(slot, row_key)| {
            let [key, value] = [slot.key, *row_key].map(|span| span.get_bytes(&self.arena));
            (slot, IndexEntry { key, value })
        })
    }

    /// Returns the first entry whose values another row has in `view`. Blocks on the disk.
    pub(super) fn look_up_duplicate(&self, view: &View) -> Result<Option<Duplicate>, ReadError> {
        let mut buffer = Vec::new();
        for (slot, entry) in self.iter_unique_entries() {
            if let Some((table, index)) = view.get_schema().get_index(slot.table)
                && let Some(owner) = view.get(index.id, entry.key, IoMode::Blocking)?
                && let owner = owner.get_value()
                && owner != entry.value
                && let Some(row) = view.get(table.id, owner, IoMode::Blocking)?
                && index.is_entry_of_row(entry.key, owner, row.get_value(), &mut buffer)
            {
                return Ok(Some(Duplicate::new(index.id, entry.value, Some(owner))));
            }
        }
        Ok(None)
    }

    /// Returns the first entry whose values a commit after `lsn` has given to another row.
    pub(super) fn find_recent_duplicate(
        &self,
        recent_writes: &RecentWrites,
        lsn: Lsn,
    ) -> Result<Option<Duplicate>, Error> {
        for (slot, entry) in self.iter_unique_entries() {
            if let Some((_, owner)) = recent_writes.reconcile(slot, &self.arena, lsn, None)?
                && *owner != *entry.value
            {
                return Ok(Some(Duplicate::new(slot.table, entry.value, Some(&owner))));
            }
        }
        Ok(None)
    }
}

/// Returns the two keys under which a guard holds `entry`. No encoded values are a prefix of others, and
/// the separator keeps the two apart for an empty row key.
fn list_guarded_keys<'a>(entry: IndexEntry<'a>, buffer: &'a mut Vec<u8>) -> [&'a [u8]; 2] {
    buffer.clear();
    buffer.extend([entry.key, &[0], entry.value].into_iter().flatten());
    [entry.key, buffer]
}

impl Guard {
    fn has_other_owner(&self, index: TableId, [values, owned_values]: [&[u8]; 2]) -> bool {
        let keys = &self.inserted_keys;
        keys.has_key(index, values) && !keys.has_key(index, owned_values)
    }
}

impl InsertGuards {
    /// Adds the unique entries of `part` to `guard`, which is not among the guards of `self`.
    pub(super) fn add_unique_entries(
        &mut self,
        (import_id, guard): (Lsn, &mut Guard),
        part: &PartInserts,
    ) {
        let mut buffer = Vec::new();
        for (slot, entry) in part.iter_unique_entries() {
            let (index, keys) = (slot.table, list_guarded_keys(entry, &mut buffer));
            let create_conflict = || Conflict::Duplicate(Duplicate::new(index, entry.value, None));
            if guard.conflict.is_none() && guard.has_other_owner(index, keys) {
                guard.conflict = Some(create_conflict());
            }
            for (&other_id, other) in &mut self.guards {
                if other.has_other_owner(index, keys) && !other.overlaps.contains_key(&import_id) {
                    guard.overlaps.insert(other_id, create_conflict());
                    other.overlaps.insert(import_id, create_conflict());
                }
            }
            keys.into_iter()
                .for_each(|key| guard.inserted_keys.add_key(index, key));
        }
    }

    /// Records that a commit or a build has written `entry` to the unique index with the id `index`.
    pub fn record_unique_entry(&mut self, index: TableId, entry: IndexEntry<'_>) {
        let mut buffer = Vec::new();
        let keys = list_guarded_keys(entry, &mut buffer);
        for guard in self.guards.values_mut() {
            if guard.conflict.is_none() && guard.has_other_owner(index, keys) {
                guard.conflict = Some(Conflict::Duplicate(Duplicate::new(
                    index,
                    entry.value,
                    None,
                )));
            }
        }
    }
}
