//! Makes an import conflict if a row that it `INSERT`s exists at any time from its part to its commit.
//!
//! The part's connection looks its keys up in one view. The sequencer checks the writes after that
//! view, and from then on compares each written row with the hashes of the keys. So it never waits for
//! a lookup of all keys, and the log has only plain rows, for which replay reads nothing.

mod checks;
mod key_ranges;
mod unique;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hashbrown::HashTable;
use waybill_protocol::{Error, ErrorCode, Quoted, RowAction};
use waybill_store::{IoMode, ReadError, TableId};
use waybill_wal::Lsn;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) use self::checks::NewerRows;
use self::checks::{CheckedRows, OnChange, RowCheck, reject_changed_table, reject_newer_rows};
use self::key_ranges::KeyRanges;
use self::unique::Duplicate;
use super::Span;
use super::batch::{RowDemand, RowSlot};
use super::recent_writes::RecentWrites;
use crate::{Catalog, View, convert_storage_error};

/// The open imports may insert one row for this many bytes of the memory limit. A row takes 10 to 21.
const MEMORY_BYTES_PER_KEY: u64 = 256;
/// A set grows one shard at a time, so that no rehash stalls the sequencer.
const SHARD_COUNT: usize = 256;

/// What one part needs checked.
#[derive(Debug, Default)]
pub(crate) struct PartInserts {
    arena: Vec<u8>,
    /// The inserted rows.
    slots: Vec<RowSlot>,
    /// The entries of unique indexes, each with the key of its row.
    unique_entries: Vec<(RowSlot, Span)>,
    checks: Vec<RowCheck>,
    checked_ranges: KeyRanges,
    inserted_ranges: KeyRanges,
    /// The keys at which the part may create rows without `INSERT`.
    unchecked_ranges: KeyRanges,
    deleted_ranges: KeyRanges,
    lookup: Option<Lookup>,
}

#[derive(Debug)]
struct Lookup {
    lsn: Lsn,
    /// Retains all writes after `lsn`.
    _pin: Arc<()>,
    conflict: Result<Option<Conflict>, Error>,
}

impl PartInserts {
    #[inline]
    pub(super) fn add_operation(
        &mut self,
        table: TableId,
        grant_prefix: &[u8],
        key: &[u8],
        action: &RowAction<'_>,
    ) {
        match action {
            RowAction::Insert(_) => {
                self.inserted_ranges.add_key(table, grant_prefix, key);
                (self.slots).push(RowSlot::new(
                    &mut self.arena,
                    table,
                    key,
                    RowDemand::Version,
                ));
            }
            RowAction::Delete => self.deleted_ranges.add_key(table, grant_prefix, key),
            &RowAction::Check(version) => {
                self.checked_ranges.add_key(table, grant_prefix, key);
                self.add_check((table, key), version, OnChange::Conflict);
            }
            &RowAction::KeepNewer(version) => {
                self.checked_ranges.add_key(table, grant_prefix, key);
                // The commit may log the row again.
                self.unchecked_ranges.add_key(table, grant_prefix, key);
                self.add_check((table, key), version, OnChange::KeepNewer);
            }
            _ => self.unchecked_ranges.add_key(table, grant_prefix, key),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.unique_entries.is_empty() && self.checks.is_empty()
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.arena.capacity()
            + self.slots.capacity() * size_of::<RowSlot>()
            + self.checks.capacity() * size_of::<RowCheck>()
            + self.unique_entries.capacity() * size_of::<(RowSlot, Span)>()
            + self.inserted_ranges.get_size_bytes()
            + self.unchecked_ranges.get_size_bytes()
            + self.checked_ranges.get_size_bytes()
            + self.deleted_ranges.get_size_bytes()
    }

    fn iter_keys(&self) -> impl Iterator<Item = (TableId, &[u8])> {
        (self.slots.iter()).map(|slot| (slot.table, slot.key.get_bytes(&self.arena)))
    }

    /// Looks the rows up in `view`, which must have been taken after `pin`. Blocks on the disk.
    pub(crate) fn look_up_rows(&mut self, pin: Arc<()>, view: &View) {
        let conflict = self.look_up_conflict(view);
        self.lookup = Some(Lookup {
            lsn: view.get_lsn(),
            _pin: pin,
            conflict: conflict.map_err(|error| convert_storage_error(&error.into_storage_error())),
        });
    }

    fn look_up_conflict(&mut self, view: &View) -> Result<Option<Conflict>, ReadError> {
        // The sequencer refuses a part whose table is dropped.
        for (table, key) in self.iter_keys().filter(|(table, _)| view.has_table(*table)) {
            if view.get(table, key, IoMode::Blocking)?.is_some() {
                return Ok(Some(Conflict::Row(table, key.into())));
            }
        }
        match self.look_up_duplicate(view)? {
            Some(duplicate) => Ok(Some(Conflict::Duplicate(duplicate))),
            None => self.look_up_checked_rows(view),
        }
    }

    /// Forgets the unique entries, before they are derived for other indexes.
    pub(super) fn clear_unique_entries(&mut self) {
        self.unique_entries.clear();
    }

    /// Returns an inserted row or a duplicate that exists now, or that existed at the lookup.
    fn find_conflict(&self, recent_writes: &RecentWrites) -> Result<Option<Conflict>, Error> {
        let lookup =
            (self.lookup.as_ref()).filter(|lookup| recent_writes.can_reconcile(lookup.lsn));
        let lookup = lookup.ok_or_else(|| {
            let message = "looking up the rows of the part took too long under the current load, or preceded a schema change";
            Error::new(ErrorCode::TryAgain, message)
        })?;
        if let Some(conflict) = lookup.conflict.clone()? {
            return Ok(Some(conflict));
        }
        for slot in &self.slots {
            if (recent_writes.reconcile(slot, &self.arena, lookup.lsn, None)?).is_some() {
                return Ok(Some(Conflict::Row(
                    slot.table,
                    slot.key.get_bytes(&self.arena).into(),
                )));
            }
        }
        Ok((self.find_recent_duplicate(recent_writes, lookup.lsn)?).map(Conflict::Duplicate))
    }
}

/// Why an import cannot commit.
#[derive(Clone, Debug)]
enum Conflict {
    Duplicate(Duplicate),
    Row(TableId, Box<[u8]>),
    /// Only the ranges of the keys of that other import are known.
    Import(TableId, Lsn),
    ChangedRow(TableId, Box<[u8]>),
    /// With the cause, which names no rows.
    ChangedTable(TableId, &'static str),
    TooManyNewerRows,
}

/// The hashes of some keys. Among 16 million, another key has an equal one with a probability of 1e-12.
#[derive(Default)]
struct KeySet {
    hashes: Vec<HashTable<u64>>,
    tables: BTreeSet<TableId>,
}

/// What is known about the rows that one open import creates.
#[derive(Default)]
struct Guard {
    inserted_keys: KeySet,
    checks: CheckedRows,
    key_count: u64,
    checked_ranges: KeyRanges,
    inserted_ranges: KeyRanges,
    unchecked_ranges: KeyRanges,
    deleted_ranges: KeyRanges,
    /// For each other open import that inserts a same key, the first such key.
    overlaps: BTreeMap<Lsn, Conflict>,
    conflict: Option<Conflict>,
}

/// The table takes the bucket from the low bits of a hash, and a tag from the highest ones.
fn get_shard_index(hash: u64) -> usize {
    (hash >> 32) as usize % SHARD_COUNT
}

/// `table` is hashed first, because XXH3 gives similar short keys equal hashes under similar seeds.
fn hash_key(table: TableId, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, xxh3_64(&table.to_le_bytes()))
}

impl KeySet {
    fn has_key(&self, table: TableId, key: &[u8]) -> bool {
        self.tables.contains(&table) && {
            let hash = hash_key(table, key);
            (self.hashes[get_shard_index(hash)].find(hash, |&other| other == hash)).is_some()
        }
    }

    fn add_key(&mut self, table: TableId, key: &[u8]) {
        self.hashes.resize_with(SHARD_COUNT, HashTable::new);
        self.tables.insert(table);
        let hash = hash_key(table, key);
        let shard = &mut self.hashes[get_shard_index(hash)];
        (shard.entry(hash, |&other| other == hash, |&other| other)).or_insert(hash);
    }
}

/// The guards of the open imports that have a part.
#[derive(Default)]
pub(super) struct InsertGuards {
    guards: BTreeMap<Lsn, Guard>,
    /// The sum over `guards`.
    key_count: u64,
}

impl InsertGuards {
    /// Returns whether written rows must be passed to [`Self::record_write`].
    #[inline]
    pub fn has_keys(&self) -> bool {
        self.key_count > 0
    }

    /// Adds no inserted key if it fails. An existing row fails only the commit, so that a client handles it
    /// like any other conflict.
    pub fn add_part(
        &mut self,
        import_id: Lsn,
        part: &PartInserts,
        recent_writes: &RecentWrites,
        memory_limit_bytes: u64,
    ) -> Result<(), Error> {
        let mut guard = self.guards.remove(&import_id).unwrap_or_default();
        let result = match part.is_empty() || guard.conflict.is_some() {
            true => Ok(()),
            false => self.add_keys(
                (import_id, &mut guard),
                part,
                recent_writes,
                memory_limit_bytes,
            ),
        };
        if result.is_ok() {
            guard.inserted_ranges.add_ranges(&part.inserted_ranges);
            guard.unchecked_ranges.add_ranges(&part.unchecked_ranges);
            guard.checked_ranges.add_ranges(&part.checked_ranges);
            guard.deleted_ranges.add_ranges(&part.deleted_ranges);
        }
        self.guards.insert(import_id, guard);
        result
    }

    fn add_keys(
        &mut self,
        (import_id, guard): (Lsn, &mut Guard),
        part: &PartInserts,
        recent_writes: &RecentWrites,
        memory_limit_bytes: u64,
    ) -> Result<(), Error> {
        guard.conflict = part.find_conflict(recent_writes)?;
        if guard.conflict.is_some() {
            return Ok(());
        }
        let (added_count, max_count) = (
            (part.slots.len() + part.checks.len() + 2 * part.unique_entries.len()) as u64,
            memory_limit_bytes / MEMORY_BYTES_PER_KEY,
        );
        if self.key_count + added_count > max_count {
            let code = match guard.key_count + added_count > max_count {
                true => ErrorCode::Invalid,
                false => ErrorCode::TryAgain,
            };
            let message = format_args!(
                "the open imports may INSERT {max_count} rows together, one per {MEMORY_BYTES_PER_KEY} bytes of --memory-limit; a guarded row counts as one, and an entry of a unique index as two"
            );
            return Err(Error::new(code, message));
        }
        guard.key_count += added_count;
        self.key_count += added_count;
        let lookup_lsn = (part.lookup.as_ref()).map_or(0, |lookup| lookup.lsn);
        guard.conflict = guard.checks.add_part(part, lookup_lsn, recent_writes)?;
        for (&other_id, other) in self
            .guards
            .iter_mut()
            .filter(|(_, other)| other.key_count > 0)
        {
            if !other.overlaps.contains_key(&import_id)
                && let Some((table, key)) = part
                    .iter_keys()
                    .find(|&(table, key)| other.inserted_keys.has_key(table, key))
            {
                let conflict = Conflict::Row(table, key.into());
                guard.overlaps.insert(other_id, conflict.clone());
                other.overlaps.insert(import_id, conflict);
            }
        }
        part.iter_keys()
            .for_each(|(table, key)| guard.inserted_keys.add_key(table, key));
        self.add_unique_entries((import_id, guard), part);
        Ok(())
    }

    /// Records that a commit has written `row` under `key`, or has deleted that row.
    pub fn record_write(&mut self, table: TableId, key: &[u8], row: Option<&[u8]>) {
        for guard in (self.guards.values_mut()).filter(|guard| guard.conflict.is_none()) {
            guard.conflict = match row.is_some() && guard.inserted_keys.has_key(table, key) {
                true => Some(Conflict::Row(table, key.into())),
                false => guard.checks.record_write(table, key, row),
            };
        }
    }

    /// Fails if the import must not commit, alone or with the other operations of its commit.
    pub fn check_import(
        &self,
        import_id: Lsn,
        catalog: &Catalog,
        access: Option<&crate::Access>,
        has_operations: bool,
    ) -> Result<(), Error> {
        let get_name = |id| {
            catalog
                .get_table(id)
                .map_or("", |table| &table.name)
                .as_bytes()
        };
        let conflict = self.guards.get(&import_id).and_then(|guard| {
            let checks = &guard.checks;
            (guard.conflict.clone())
                .or_else(|| checks.find_commit_conflict(import_id, catalog, has_operations))
        });
        match conflict.as_ref() {
            None => Ok(()),
            Some(Conflict::ChangedRow(table, key)) => {
                let error = Error::new(ErrorCode::Conflict, "the row has another version");
                Err(error.at_row(0, get_name(*table), key))
            }
            Some(Conflict::ChangedTable(table, cause)) => {
                Err(reject_changed_table(get_name(*table), cause))
            }
            Some(Conflict::TooManyNewerRows) => Err(reject_newer_rows()),
            Some(Conflict::Duplicate(duplicate)) => Err(duplicate.create_error(catalog, access)),
            Some(Conflict::Row(table, key)) => Err(Error::new(
                ErrorCode::Conflict,
                "the row exists",
            )
            .at_row(0, get_name(*table), key)),
            Some(&Conflict::Import(table, other_id)) => {
                let message = format_args!(
                    "import {other_id} has meanwhile written to an overlapping key range of table {} without INSERT, so the rows may exist; begin a new import",
                    Quoted(get_name(table))
                );
                Err(Error::new(ErrorCode::Conflict, message).at_operation(0))
            }
        }
    }

    /// Records that the import has committed.
    pub fn finish_import(&mut self, import_id: Lsn) {
        let Some(finished) = self.remove_import(import_id) else {
            return;
        };
        for (id, guard) in self
            .guards
            .iter_mut()
            .filter(|(_, guard)| guard.conflict.is_none())
        {
            let table = (guard.inserted_ranges).find_overlapping_table(&finished.unchecked_ranges);
            let checked_table = [
                &finished.inserted_ranges,
                &finished.unchecked_ranges,
                &finished.deleted_ranges,
            ]
            .into_iter()
            .find_map(|ranges| guard.checked_ranges.find_overlapping_table(ranges));
            guard.conflict = (finished.overlaps.get(id).cloned())
                .or(table.map(|table| Conflict::Import(table, import_id)))
                .or(checked_table.map(|table| Conflict::ChangedTable(table, "another import")));
        }
    }

    fn remove_import(&mut self, import_id: Lsn) -> Option<Guard> {
        let removed = self.guards.remove(&import_id)?;
        self.key_count -= removed.key_count;
        for guard in self.guards.values_mut() {
            guard.overlaps.remove(&import_id);
        }
        Some(removed)
    }

    pub fn abort_import(&mut self, import_id: Lsn) {
        self.remove_import(import_id);
    }
}
