//! Reads the rows of a batch from one view, so that the sequencer performs no reads.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use waybill_prefetch::issue_deferred_prefetches;
use waybill_protocol::Error;
use waybill_store::{IoMode, LOOKUP_BATCH_LENGTH, ReadError, Row};
use waybill_wal::Lsn;

use super::Span;
use super::backlog::TURN_BYTES;
use super::batch::{CommitBatch, CommitBody, ReadSet, RowDemand, RowSlot};
use crate::commit_ids::{CommitIdReader, CommitIds, IdRecord};
use crate::{MemoryBudget, Reservation, View, convert_storage_error};

/// Limit on the values that the `UPDATE`, `INCR`, `REQUIRE` and `IF` operations of a commit read.
const MAX_COMMIT_READ_BYTES: usize = 64 << 20;

/// More lookups would delay the other connections of an I/O thread by over a millisecond.
const MAX_CACHE_ONLY_ROW_COUNT: usize = 1024;

/// A smaller batch rarely has two cold rows, so looking up every row once more would not pay.
const MIN_READ_AHEAD_ROW_COUNT: usize = 16;

/// About six times what the sequencer retains of a small commit.
const RETAINED_BYTES_PER_FRAME: usize = 4 << 10;

/// A batch may hold this much without a reservation, so that ordinary commits never write to the
/// shared counter. Its connection accounts for it.
const UNRESERVED_BYTES: usize = 4 << 10;

/// The batch needs a read from the disk or very many lookups, which [`IoMode::CacheOnly`] forbids.
pub(crate) struct WouldBlock;

/// Why the rows were not read.
enum LoadError {
    /// The other rows and ids are in the arena.
    Missed(Misses),
    /// [`IoMode::CacheOnly`] forbids that many lookups.
    TooManyRows,
    OverBudget,
}

/// Returns whether the arena may grow to this length.
type ReserveBytes<'a> = &'a mut dyn FnMut(usize) -> bool;

/// A row that the sequencer needs.
#[derive(Clone, Copy)]
struct Lookup {
    commit_index: usize,
    /// The index in the batch's rows.
    row_index: usize,
}

type Lookups = SmallVec<[Lookup; LOOKUP_BATCH_LENGTH]>;

/// What needs the disk.
#[derive(Default)]
struct Misses {
    rows: Vec<Lookup>,
    /// The indexes of the commits.
    ids: Vec<usize>,
}

/// A prefetch that waits for the disk. The rows that it has found stay in the arena.
pub(super) struct PartialPrefetch {
    view: Arc<View>,
    read_set: ReadSet,
    misses: Misses,
}

impl fmt::Debug for PartialPrefetch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.read_set.fmt(formatter)
    }
}

/// Returns the number of frames after its view beyond which an unfinished prefetch starts over.
/// The sequencer retains their writes meanwhile, within a limit of the size of `budget`.
fn get_max_resumed_lsn_count(budget: &MemoryBudget) -> Lsn {
    (budget.get_limit_bytes() / RETAINED_BYTES_PER_FRAME) as Lsn
}

/// Makes `reservation` cover rows of `size_bytes`. Returns `false` if `budget` has too little left.
#[inline]
fn try_reserve_rows(
    reservation: &mut Option<Reservation>,
    budget: &Arc<MemoryBudget>,
    size_bytes: usize,
) -> bool {
    if size_bytes <= UNRESERVED_BYTES {
        return true;
    }
    let reservation = reservation.get_or_insert_with(|| Reservation::new(budget.clone()));
    // A buffer doubles its capacity as it grows.
    size_bytes <= reservation.get_size_bytes()
        || reservation.try_resize(size_bytes.next_power_of_two())
}

impl CommitBatch {
    /// Prefetches from `view`, which must have been taken after `pin`. A failed read fails only
    /// its commit. After [`WouldBlock`], the call can be repeated, and then continues on the earlier
    /// view if that is recent. Rows that exceed one turn or `budget` are left to [`Self::load_turn`].
    pub(crate) fn prefetch(
        &mut self,
        pin: Arc<()>,
        view: &Arc<View>,
        ids: &CommitIds,
        io_mode: IoMode,
        budget: &Arc<MemoryBudget>,
    ) -> Result<(), WouldBlock> {
        let is_resumable = |partial: &mut Box<PartialPrefetch>| {
            io_mode == IoMode::CacheOnly
                && view.get_lsn() <= partial.read_set.lsn + get_max_resumed_lsn_count(budget)
        };
        let earlier_view;
        let (view, mut read_set, misses) = match self.partial.take_if(is_resumable) {
            Some(partial) => {
                earlier_view = partial.view;
                (&earlier_view, partial.read_set, Some(partial.misses))
            }
            None => {
                self.release_rows();
                (
                    view,
                    self.create_read_set(pin, view, self.commits.len()),
                    None,
                )
            }
        };
        let (arena_offset, reservation) = (read_set.arena_offset, &mut read_set.reservation);
        let mut reserve = |arena_length: usize| {
            let bytes = arena_length - arena_offset;
            bytes <= TURN_BYTES && try_reserve_rows(reservation, budget, bytes)
        };
        let result = match misses {
            None => self.load_commits(0..self.commits.len(), view, ids, io_mode, &mut reserve),
            Some(misses) => self.load_misses(misses, view, ids, &mut reserve),
        };
        match result {
            Ok(()) => {
                self.read_set = Some(read_set);
                self.execute_speculatively(0, view.get_schema());
                if view.get_schema().has_indexes() && !self.load_unique_entries(view, io_mode) {
                    self.release_rows();
                    return Err(WouldBlock);
                }
                Ok(())
            }
            Err(LoadError::OverBudget) => {
                self.arena.truncate(arena_offset);
                self.arena.shrink_to_fit();
                Ok(())
            }
            Err(LoadError::TooManyRows) => Err(WouldBlock),
            Err(LoadError::Missed(misses)) => {
                self.is_cold = true;
                self.partial = Some(Box::new(PartialPrefetch {
                    view: view.clone(),
                    read_set,
                    misses,
                }));
                Err(WouldBlock)
            }
        }
    }

    /// The rows must follow in the arena.
    fn create_read_set(&self, pin: Arc<()>, view: &View, end_commit_index: usize) -> ReadSet {
        ReadSet {
            lsn: view.get_lsn(),
            end_commit_index,
            arena_offset: self.arena.len(),
            _pin: pin,
            reservation: None,
            has_effects: false,
        }
    }

    /// Reads the rows for one turn, from the commit at `first_index` on, and executes on them. It needs
    /// no reservation, because only one batch has its turn at a time.
    pub(crate) fn load_turn(
        &mut self,
        first_index: usize,
        pin: Arc<()>,
        view: &View,
        ids: &CommitIds,
    ) {
        let mut read_set = self.create_read_set(pin, view, first_index);
        while let index = read_set.end_commit_index
            && index < self.commits.len()
            && self.arena.len() - read_set.arena_offset < TURN_BYTES
        {
            let result =
                self.load_commits(index..index + 1, view, ids, IoMode::Blocking, &mut |_| true);
            assert!(result.is_ok(), "the load may block and has no budget");
            read_set.end_commit_index += 1;
        }
        self.read_set = Some(read_set);
        self.execute_speculatively(first_index, view.get_schema());
    }

    /// Frees the prefetched rows. An unfinished prefetch holds its view, and makes the sequencer retain
    /// all later writes, so this must precede a long wait.
    #[inline]
    pub fn release_rows(&mut self) {
        let partial = self.partial.take().map(|partial| partial.read_set);
        if let Some(read_set) = self.read_set.take().or(partial) {
            self.arena.truncate(read_set.arena_offset);
            self.arena.shrink_to_fit();
        }
    }

    fn load_commits(
        &mut self,
        commit_indexes: Range<usize>,
        view: &View,
        ids: &CommitIds,
        io_mode: IoMode,
        reserve: ReserveBytes<'_>,
    ) -> Result<(), LoadError> {
        if io_mode == IoMode::CacheOnly && commit_indexes.len() > MAX_CACHE_ONLY_ROW_COUNT {
            return Err(LoadError::TooManyRows);
        }
        // The CPU cache misses of the first id overlap with the lookups of the rows.
        let ids = ids.open_reader();
        self.prefetch_id(commit_indexes.clone().next(), &ids);
        let row_result = self.load_rows(commit_indexes.clone(), view, io_mode, reserve);
        self.load_ids(row_result, commit_indexes, &ids, io_mode)
    }

    /// Continues [`Self::load_commits`].
    fn load_misses(
        &mut self,
        misses: Misses,
        view: &View,
        ids: &CommitIds,
        reserve: ReserveBytes<'_>,
    ) -> Result<(), LoadError> {
        let mode = IoMode::CacheOnly;
        let row_result = self.prefetch_rows(&misses.rows, view, mode, reserve);
        self.load_ids(row_result, misses.ids, &ids.open_reader(), mode)
    }

    #[inline]
    fn prefetch_id(&self, commit_index: Option<usize>, ids: &CommitIdReader<'_>) {
        if let Some(id) = commit_index.and_then(|index| self.commits[index].id.as_ref()) {
            ids.prefetch_id(id.get_key(&self.arena), || id.get_conflict_key(&self.arena));
            issue_deferred_prefetches();
        }
    }

    /// Follows the lookups of the rows, also after a miss, so that all disk reads overlap.
    fn load_ids(
        &mut self,
        row_result: Result<(), LoadError>,
        commit_indexes: impl IntoIterator<Item = usize>,
        ids: &CommitIdReader<'_>,
        io_mode: IoMode,
    ) -> Result<(), LoadError> {
        let mut misses = match row_result {
            Ok(()) => Misses::default(),
            Err(LoadError::Missed(misses)) => misses,
            Err(error) => return Err(error),
        };
        let mut commit_indexes = commit_indexes.into_iter().peekable();
        while let Some(commit_index) = commit_indexes.next() {
            // The cache lines of a whole batch would exceed what the CPU can have in flight.
            self.prefetch_id(commit_indexes.peek().copied(), ids);
            let commit = &mut self.commits[commit_index];
            let Some(id) = &mut commit.id else { continue };
            let record = ids.find_id(id.get_key(&self.arena), io_mode);
            let conflict = ids.find_conflict(|| id.get_conflict_key(&self.arena), io_mode);
            let (initial_length, arena) = (self.arena.len(), &mut self.arena);
            let load_image = |record: IdRecord| {
                let start = Span::append(arena, &record.fingerprint).start as usize;
                ids.read_returned_values(record.lsn, io_mode, arena)?;
                Ok::<_, ReadError>((record.lsn, Span::new(start, arena.len())))
            };
            match record.and_then(|record| Ok((record.map(load_image).transpose()?, conflict?))) {
                Ok((image, conflict)) => {
                    id.conflict =
                        conflict.map(|record| (record.lsn, u64::from_le_bytes(record.fingerprint)));
                    id.row.prefetched = image;
                }
                Err(ReadError::WouldBlock) => {
                    self.arena.truncate(initial_length);
                    misses.ids.push(commit_index);
                }
                // Without the id's record, the error must precede deduplication.
                Err(ReadError::Storage(error)) => {
                    (commit.id, commit.body) = (None, Err(convert_storage_error(&error)));
                }
            }
        }
        match misses.rows.is_empty() && misses.ids.is_empty() {
            true => Ok(()),
            false => Err(LoadError::Missed(misses)),
        }
    }

    fn load_rows(
        &mut self,
        commit_indexes: Range<usize>,
        view: &View,
        io_mode: IoMode,
        reserve: ReserveBytes<'_>,
    ) -> Result<(), LoadError> {
        let lookups = self.list_lookups(commit_indexes, view);
        if io_mode == IoMode::CacheOnly && lookups.len() > MAX_CACHE_ONLY_ROW_COUNT {
            return Err(LoadError::TooManyRows);
        }
        if io_mode != IoMode::Blocking {
            return self.prefetch_rows(&lookups, view, io_mode, reserve);
        }
        // A blocking call skips the attempt that has failed.
        if !std::mem::take(&mut self.is_cold) {
            let initial_length = self.arena.len();
            match self.prefetch_rows(&lookups, view, IoMode::CacheOnly, reserve) {
                // Starting over keeps the rows of a commit together, which the limit on them needs.
                Err(LoadError::Missed(_)) => self.arena.truncate(initial_length),
                result => return result,
            }
        }
        if lookups.len() >= MIN_READ_AHEAD_ROW_COUNT {
            self.read_ahead(&lookups, view);
        }
        self.prefetch_rows(&lookups, view, IoMode::Blocking, reserve)
    }

    /// Looks up rows only to provoke their misses, so that the disk reads overlap. Errors recur when
    /// the rows are prefetched.
    fn read_ahead(&self, lookups: &[Lookup], view: &View) {
        for group in lookups.chunks(LOOKUP_BATCH_LENGTH) {
            let slots = group.iter().filter_map(|&lookup| self.get_slot(lookup));
            let keys = slots.map(|slot| (slot.table, slot.key.get_bytes(&self.arena)));
            view.get_many(keys, IoMode::ReadAhead);
        }
    }

    fn prefetch_rows(
        &mut self,
        lookups: &[Lookup],
        view: &View,
        io_mode: IoMode,
        reserve: ReserveBytes<'_>,
    ) -> Result<(), LoadError> {
        // A blocking lookup can allocate a row of the maximum size before its length is known.
        let group_length = if io_mode == IoMode::Blocking {
            1
        } else {
            LOOKUP_BATCH_LENGTH
        };
        // The commit of the last stored row, and the length of the arena before its first row.
        let mut commit_start = (None, self.arena.len());
        let mut missed_lookups = Vec::new();
        for group in lookups.chunks(group_length) {
            let group: Lookups = group
                .iter()
                .copied()
                .filter(|&lookup| self.get_slot(lookup).is_some())
                .collect();
            let slots = group.iter().filter_map(|&lookup| self.get_slot(lookup));
            let results = view.get_many(
                slots.map(|slot| (slot.table, slot.key.get_bytes(&self.arena))),
                io_mode,
            );
            for (lookup, result) in group.into_iter().zip(results) {
                if self.get_slot(lookup).is_none() {
                    continue;
                }
                if commit_start.0 != Some(lookup.commit_index) {
                    commit_start = (Some(lookup.commit_index), self.arena.len());
                }
                let result = match result {
                    Ok(row) => {
                        let row = row.as_ref().map(|row| self.select_image(lookup, row));
                        let end = self.arena.len() + row.map_or(0, |row| row.1.len());
                        if !reserve(end) {
                            return Err(LoadError::OverBudget);
                        }
                        check_read_bytes(end - commit_start.1).map(|()| self.store_row(lookup, row))
                    }
                    Err(ReadError::Storage(error)) => Err(convert_storage_error(&error)),
                    Err(ReadError::WouldBlock) => {
                        // The later rows are looked up too, so that their disk reads overlap.
                        missed_lookups.push(lookup);
                        continue;
                    }
                };
                if let Err(error) = result {
                    self.arena.truncate(commit_start.1);
                    self.commits[lookup.commit_index].body = Err(error);
                }
            }
        }
        match missed_lookups.is_empty() {
            true => Ok(()),
            false => Err(LoadError::Missed(Misses {
                rows: missed_lookups,
                ids: Vec::new(),
            })),
        }
    }

    fn list_lookups(&self, commit_indexes: Range<usize>, view: &View) -> Lookups {
        let mut lookups = Lookups::new();
        for commit_index in commit_indexes {
            let commit = &self.commits[commit_index];
            let create_lookup = |row_index| Lookup {
                commit_index,
                row_index,
            };
            if let Ok(CommitBody::Transaction(transaction)) = &commit.body {
                // The sequencer rejects a commit whose table was dropped after it was bound.
                let row_indexes = transaction.rows.clone().filter(|&index| {
                    let row = &self.rows[index];
                    row.demand != RowDemand::Nothing
                        && view.get_schema().get_table(row.table).is_some()
                });
                lookups.extend(row_indexes.map(create_lookup));
            }
        }
        lookups
    }

    /// Returns `None` if the row is no longer needed, because its commit has failed.
    fn get_slot(&self, lookup: Lookup) -> Option<&RowSlot> {
        let commit = &self.commits[lookup.commit_index];
        commit.body.is_ok().then(|| &self.rows[lookup.row_index])
    }

    /// Returns the version of `row`, and its value if the commit needs that.
    fn select_image<'a>(&self, lookup: Lookup, row: &'a Row<'_>) -> (Lsn, &'a [u8]) {
        let value = match self.get_slot(lookup).map(|slot| slot.demand) {
            Some(RowDemand::Value) => row.get_value(),
            _ => &[],
        };
        (row.get_version(), value)
    }

    fn store_row(&mut self, lookup: Lookup, row: Option<(Lsn, &[u8])>) {
        self.rows[lookup.row_index].prefetched =
            row.map(|(version, value)| (version, Span::append(&mut self.arena, value)));
    }
}

fn check_read_bytes(commit_bytes: usize) -> Result<(), Error> {
    if commit_bytes > MAX_COMMIT_READ_BYTES {
        return Err(Error::invalid(format_args!(
            "the rows that the commit reads exceed {MAX_COMMIT_READ_BYTES} bytes"
        )));
    }
    Ok(())
}
