//! Remembers the ids of recent commits, exactly and in bounded memory.
//!
//! The ids are appended to a [log of records](record). A [hash index](index) finds the few records
//! that can have an id, and comparing them decides. The index is a list of
//! [generations](generation): only the newest takes inserts, and the oldest expires as a whole. Of a
//! stored generation, only a [filter] stays in memory.
//!
//! Records and full generations are packed into large rows of two hidden tables. So checkpoints,
//! re-seeds, backups and the scrub cover them. Their keys only increase, so merges move their files
//! without rewriting them.
//!
//! A conflict is a record too, under a key of its own for each id and fingerprint.
//!
//! Invariants:
//! - An id is in the index before a view with its commit is published.
//! - A part of a generation leaves memory only once a published view has it.
//! - A generation is dropped only once the sequencer can see that all its ids have expired.
//!
//! | Part | Bytes per id | In memory |
//! |---|--:|---|
//! | Record | 25 | No |
//! | Tag | 2.5 | Until its generation has a filter |
//! | Locator | 5 | Until its generation is stored |
//! | Filter | 1.5 | While the budget allows, the newest first. Otherwise each lookup reads one row of its generation |
//!
//! A follower with a memory limit below 2 GiB loads no filters until it is promoted, or becomes a synchronous voter.

mod conflict_lsns;
mod filter;
mod generation;
mod index;
mod record;
mod repair;
#[cfg(test)]
mod tests;
mod validator;
mod words;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use waybill_store::{IoMode, ReadError, Store, TableId};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::conflict_lsns::ConflictLsns;
use self::generation::Generation;
use self::index::Slots;
pub(crate) use self::record::IdRecord;
pub(crate) use self::repair::{
    has_local_expiry, is_derived_table, list_common_ranges, scan_common_rows,
};
pub(crate) use self::validator::create_id_validators;
pub(crate) use self::writer::CommitIdWriter;
use crate::{Catalog, View};

/// Has a row for each id: its key, its LSN as the version, and its fingerprint. The sequencer keeps
/// its recent ids in that form, each followed by its returned values.
/// Format version 1 stores the table, which is read until it has expired.
pub(crate) const ID_TABLE: TableId = 0;
const RECORD_TABLE: TableId = TableId::MAX;
const GENERATION_TABLE: TableId = TableId::MAX - 1;
/// Has the returned values of each commit with an id and a `RETURN`. Its key is the commit LSN, big-endian.
pub(crate) const RETURN_TABLE: TableId = TableId::MAX - 2;

/// The hash by which an id is remembered.
pub(crate) type IdKey = [u8; 16];

/// `seed` is that of the user, or 0, which gives the hash without a seed.
#[inline]
pub(crate) fn get_id_key(id: &[u8], seed: u64) -> IdKey {
    xxh3_128_with_seed(id, seed).to_le_bytes()
}

/// Returns the key of the conflict of an id with the operations that have `fingerprint`. The records
/// of a retry loop cannot share the id's key, because they would overflow its segment of the index.
pub(crate) fn get_conflict_key(id_key: &IdKey, fingerprint: &[u8; 8]) -> IdKey {
    let mut input = [0; 24];
    input[..16].copy_from_slice(id_key);
    input[16..].copy_from_slice(fingerprint);
    xxh3_128_with_seed(&input, 1).to_le_bytes()
}

/// The part of the ids that threads share.
pub(crate) struct CommitIds {
    store: Arc<Store<Catalog>>,
    /// Oldest first.
    generations: ArcSwap<Vec<Generation>>,
    /// The ids of commits below this LSN have expired.
    expiry_lsn: AtomicU64,
    conflict_lsns: ConflictLsns,
    budget_bytes: u64,
    /// The size of the generation that the writer fills or is about to, whichever is larger.
    peak_segment_count: AtomicUsize,
    next_slots: Mutex<NextSlots>,
}

/// The memory of the next generation, whose page faults would stall replay.
#[derive(Default)]
enum NextSlots {
    #[default]
    NotRequested,
    Requested {
        segment_count: usize,
    },
    Ready(Slots),
}

impl CommitIds {
    /// Returns a reader that finds all ids of the views that were taken before this call.
    #[inline]
    pub fn open_reader(&self) -> CommitIdReader<'_> {
        // The view is second, so that it has the parts that these generations lack.
        let generations = self.generations.load();
        let view = self.store.load_view();
        CommitIdReader {
            generations,
            view,
            conflict_lsns: &self.conflict_lsns,
            expiry_lsn: self.get_expiry_lsn(),
        }
    }

    /// Returns the LSN below which a reader may miss ids.
    pub fn get_expiry_lsn(&self) -> Lsn {
        self.expiry_lsn.load(SeqCst)
    }

    /// Lets the ids of commits below `lsn` disappear from memory. Their files stay until they have
    /// also expired in the durable checkpoint, at which a restore or a rewind can end.
    pub fn set_expiry_lsn(&self, lsn: Lsn) {
        self.expiry_lsn.fetch_max(lsn, SeqCst);
    }

    /// Returns the memory of the index at its next peak, when the writer changes generations.
    pub fn get_reserved_bytes(&self) -> u64 {
        let generations = self.generations.load();
        let stored = generations
            .iter()
            .filter(|generation| generation.is_stored());
        self.get_writer_bytes() + stored.map(Generation::get_resident_bytes).sum::<u64>()
    }

    fn get_writer_bytes(&self) -> u64 {
        2 * Slots::get_size_bytes(self.peak_segment_count.load(SeqCst))
    }

    /// Frees what has expired or is stored, and performs one allocation or load. Returns whether
    /// there was any work. Without `holds_filters`, each lookup reads a row of each stored generation.
    pub fn run_maintenance(&self, holds_filters: bool) -> Result<bool, StorageError> {
        let has_freed_memory = self.free_unneeded_parts();
        if self.allocate_next_slots() || self.index_repaired_gap()? {
            return Ok(true);
        }
        let filter_budget_bytes = match holds_filters {
            true => self.budget_bytes.saturating_sub(self.get_writer_bytes()),
            false => 0,
        };
        Ok(self.fit_filters_to_budget(filter_budget_bytes)? || has_freed_memory)
    }

    fn free_unneeded_parts(&self) -> bool {
        let (expiry_lsn, view_lsn) = (self.get_expiry_lsn(), self.store.load_view().get_lsn());
        let is_expired = |generation: &Generation| generation.last_lsn < expiry_lsn;
        let has_stored_locators = |generation: &Generation| {
            generation.locators.is_some()
                && generation.stored_lsn <= view_lsn
                && !generation.has_lost_rows
        };
        let has_work = (self.generations.load().iter())
            .any(|generation| is_expired(generation) || has_stored_locators(generation));
        if has_work {
            self.update_generations(|generations| {
                generations.retain(|generation| !is_expired(generation));
                for generation in generations {
                    if has_stored_locators(generation) {
                        generation.locators = None;
                    }
                }
            });
        }
        has_work
    }

    fn allocate_next_slots(&self) -> bool {
        let NextSlots::Requested { segment_count } = *self.next_slots.lock() else {
            return false;
        };
        let slots = Slots::new(segment_count);
        let mut next_slots = self.next_slots.lock();
        // The writer may have stopped waiting.
        if matches!(*next_slots, NextSlots::Requested { segment_count: count } if count == segment_count)
        {
            *next_slots = NextSlots::Ready(slots);
        }
        true
    }

    /// Changes what one stored generation has in memory, so that the newest ones within `budget_bytes`
    /// end up with their filters. Returns whether it did. Tags load many times faster than a filter is
    /// built from them, so after a restart all tags that fit go first.
    fn fit_filters_to_budget(&self, budget_bytes: u64) -> Result<bool, StorageError> {
        let generations = self.generations.load_full();
        let (mut filter_bytes, mut resident_bytes) = (0, 0);
        let (mut excess, mut missing, mut unfiltered) = (None, None, None);
        for generation in generations.iter().rev().filter(|other| other.is_stored()) {
            filter_bytes += generation.get_filter_bytes();
            resident_bytes += generation.get_resident_bytes();
            match (
                generation.get_resident_bytes(),
                filter_bytes <= budget_bytes,
            ) {
                (1.., false) => excess = Some(generation),
                (0, true) => missing = missing.or(Some(generation)),
                _ => {
                    unfiltered =
                        unfiltered.or(generation.tags.as_ref().map(|tags| (generation, tags)))
                }
            }
        }
        let missing = missing.filter(|generation| {
            unfiltered.is_none() || resident_bytes + generation.get_tag_bytes() <= budget_bytes
        });
        let view = self.store.get_view();
        let (generation, tags, filter) = match (excess, missing, unfiltered) {
            (Some(generation), ..) => (generation, None, None),
            (_, Some(generation), _) => (generation, Some(generation.read_tags(&view)?), None),
            (.., Some((generation, tags))) => (
                generation,
                None,
                Some(generation.build_filter(tags, &view)?),
            ),
            _ => return Ok(false),
        };
        let (tags, filter) = (tags.map(Arc::new), filter.map(Arc::new));
        self.update_generation(generation.first_lsn, |generation| {
            // A repair may have indexed it again meanwhile.
            if generation.is_stored() {
                (generation.tags, generation.filter) = (tags.clone(), filter.clone());
            }
        });
        Ok(true)
    }

    /// `update` is repeated if another thread changes the list meanwhile.
    fn update_generations(&self, update: impl Fn(&mut Vec<Generation>)) {
        self.generations.rcu(|generations| {
            let mut generations = Vec::clone(generations);
            update(&mut generations);
            generations
        });
    }

    /// Does nothing if the generation has expired.
    fn update_generation(&self, first_lsn: Lsn, update: impl Fn(&mut Generation)) {
        self.update_generations(|generations| {
            let mut generations = generations.iter_mut();
            if let Some(generation) = generations.find(|other| other.first_lsn == first_lsn) {
                update(generation);
            }
        });
    }
}

/// Looks up ids. For short use.
pub(crate) struct CommitIdReader<'a> {
    generations: Guard<Arc<Vec<Generation>>>,
    view: Guard<Arc<View>>,
    conflict_lsns: &'a ConflictLsns,
    expiry_lsn: Lsn,
}

impl CommitIdReader<'_> {
    /// Appends the values that the commit at `lsn`, whose id this reader has found, has returned.
    pub fn read_returned_values(
        &self,
        lsn: Lsn,
        mode: IoMode,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        if self.view.has_table(RETURN_TABLE)
            && let Some(row) = self.view.get(RETURN_TABLE, &lsn.to_be_bytes(), mode)?
        {
            output.extend_from_slice(row.get_value());
        }
        Ok(())
    }

    /// Defers the CPU cache prefetches for a later [`Self::find_id`] and [`Self::find_conflict`].
    #[inline]
    pub fn prefetch_id(&self, key: &IdKey, get_conflict_key: impl FnOnce() -> IdKey) {
        (self.generations.iter()).for_each(|generation| generation.prefetch_id(key));
        if let Some((key, generations)) = self.locate_conflict(get_conflict_key) {
            (generations.iter()).for_each(|generation| generation.prefetch_id(&key));
        }
    }

    /// Returns the last commit with the id. It may have expired.
    #[inline]
    pub fn find_id(&self, key: &IdKey, mode: IoMode) -> Result<Option<IdRecord>, ReadError> {
        match self.find_last_record(&self.generations, key, mode)? {
            None => record::find_version_1_record(&self.view, key, mode),
            record => Ok(record),
        }
    }

    /// Returns the last conflict with the key that `get_key` returns. It may have expired.
    #[inline]
    pub fn find_conflict(
        &self,
        get_key: impl FnOnce() -> IdKey,
        mode: IoMode,
    ) -> Result<Option<IdRecord>, ReadError> {
        match self.locate_conflict(get_key) {
            None => Ok(None),
            Some((key, generations)) => self.find_last_record(generations, &key, mode),
        }
    }

    /// Returns the key of a conflict and the generations that can have it, unless it is absent or expired.
    #[inline]
    fn locate_conflict(&self, get_key: impl FnOnce() -> IdKey) -> Option<(IdKey, &[Generation])> {
        let (key, end_lsn) = (self.conflict_lsns).find_end_lsn(get_key, self.expiry_lsn.max(1))?;
        let count = (self.generations).partition_point(|generation| generation.first_lsn < end_lsn);
        Some((key, &self.generations[..count]))
    }

    #[inline]
    fn find_last_record(
        &self,
        generations: &[Generation],
        key: &IdKey,
        mode: IoMode,
    ) -> Result<Option<IdRecord>, ReadError> {
        for generation in generations.iter().rev() {
            if let Some(record) = generation.find_id(&self.view, key, mode)? {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}
