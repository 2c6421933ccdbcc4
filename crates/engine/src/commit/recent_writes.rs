//! The writes that a prefetch may have missed.
//!
//! Invariant: every write of a commit above `floor_lsn` is retained, whether or not it is applied.
//! A row prefetched at or above `floor_lsn` can therefore be brought up to date exactly.
//! The batch of the backlog's turn can load for longer, so older writes of its rows are retained too.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use rangemap::RangeMap;
use waybill_protocol::Error;
use waybill_protocol::limits::MAX_ROW_BYTES;
use waybill_store::{EntryValue, FoldedEntry, IoMode, StagedView, TableId};
use waybill_wal::Lsn;

use super::batch::{RowDemand, RowSlot};
use super::recent_rows::{RecentRows, RowKey, RowWrite};
use crate::convert_storage_error;
use crate::format::operand::RowMerger;

/// Far below what [`RecentRows`] can address.
const MAX_BUDGET_BYTES: usize = 2 << 30;

/// The pin that prefetches hold. The sequencer replaces it and waits for the old one's release.
pub(crate) type PrefetchPins = ArcSwap<()>;

/// The version and value of a row, or `None` if it is absent.
pub type RowImage<'a> = Option<(Lsn, Cow<'a, [u8]>)>;

/// For each table that has had an expiry in this epoch, the version below which its rows are absent.
#[derive(Clone, Default)]
struct ExpiryLsns(Arc<BTreeMap<TableId, Lsn>>);

impl ExpiryLsns {
    #[inline]
    fn get_lsn(&self, table: TableId) -> Lsn {
        self.0.get(&table).copied().unwrap_or(0)
    }
}

/// The writes of consecutive commits.
#[derive(Default)]
struct Generation {
    rows: RecentRows,
    /// The LSN of the last range delete that covers each key.
    deleted_ranges: RangeMap<(TableId, Vec<u8>), Lsn>,
    deleted_range_bytes: usize,
    /// Published imports with their commit LSNs and the expiries before them, oldest first.
    imports: Vec<(Lsn, StagedView, ExpiryLsns)>,
    last_lsn: Lsn,
}

impl Generation {
    /// Returns the state of a row if this generation replaced it after `prefetch_lsn`, without the
    /// imports above it, which it adds to `imported`.
    #[inline]
    fn find_row(
        &self,
        slot: &RowSlot,
        key: &[u8],
        prefetch_lsn: Lsn,
        imported: &mut Option<FoldedEntry>,
    ) -> Result<Option<RowImage<'_>>, Error> {
        if self.last_lsn <= prefetch_lsn {
            return Ok(None);
        }
        // Within one commit, the import is below the range deletes, which are below the rows.
        let (mut newest_lsn, mut newest) = (prefetch_lsn, None);
        if let Some(write) = self.find_row_write(slot, key, prefetch_lsn) {
            let image = write.image.map(|(version, value)| (version, value.into()));
            (newest_lsn, newest) = (write.commit_lsn, Some(image));
        }
        if !self.deleted_ranges.is_empty()
            && let Some(&lsn) = self.deleted_ranges.get(&(slot.table, key.to_vec()))
            && lsn > newest_lsn
        {
            (newest_lsn, newest) = (lsn, Some(None));
        }
        for (_, import, expiry_lsns) in self
            .imports
            .iter()
            .rev()
            .take_while(|import| import.0 > newest_lsn)
        {
            fold_imported_row(import, expiry_lsns, slot.table, key, imported)?;
        }
        Ok(newest)
    }

    /// Returns the last write of a row, if that is after `prefetch_lsn`.
    #[inline]
    fn find_row_write(
        &self,
        slot: &RowSlot,
        key: &[u8],
        prefetch_lsn: Lsn,
    ) -> Option<RowWrite<'_>> {
        if self.last_lsn <= prefetch_lsn {
            return None;
        }
        let write = self.rows.find_write(create_row_key(slot, key));
        write.filter(|write| write.commit_lsn > prefetch_lsn)
    }

    fn get_size_bytes(&self) -> usize {
        self.rows.get_size_bytes() + self.deleted_range_bytes
    }

    fn clear(&mut self, retained_bytes: usize) {
        self.rows.clear(retained_bytes);
        self.deleted_ranges.clear();
        self.deleted_range_bytes = 0;
        self.imports.clear();
    }
}

/// What the batch of the backlog's turn needs of the generations that were dropped during that turn.
struct TurnWrites {
    /// The floor at the start of the turn.
    floor_lsn: Lsn,
    /// The hashes of the batch's rows and ids, sorted.
    row_hashes: Vec<u32>,
    generation: Generation,
}

impl TurnWrites {
    fn add_generation(&mut self, dropped: &Generation, budget_bytes: usize) {
        let retained = &mut self.generation;
        let is_selected = |hash| self.row_hashes.binary_search(&hash).is_ok();
        retained.rows.insert_selected(&dropped.rows, is_selected);
        let ranges = dropped.deleted_ranges.iter();
        (retained.deleted_ranges).extend(ranges.map(|(range, &lsn)| (range.clone(), lsn)));
        retained.deleted_range_bytes += dropped.deleted_range_bytes;
        retained.imports.extend_from_slice(&dropped.imports);
        retained.last_lsn = dropped.last_lsn;
        if retained.get_size_bytes() > budget_bytes {
            // The copy omits the superseded writes.
            let rows = std::mem::take(&mut retained.rows);
            retained.rows.insert_selected(&rows, |_| true);
        }
    }
}

#[inline]
fn create_row_key<'a>(slot: &RowSlot, key: &'a [u8]) -> RowKey<'a> {
    RowKey {
        hash: slot.hash,
        table: slot.table,
        key,
    }
}

/// Adds what `import` writes to a row below `newer`, the effect of the later imports.
///
/// This is the sequencer's only read. It reaches a file only if the import has spilled and that
/// file's filter matches, and only for commits that were in flight when the import committed.
fn fold_imported_row(
    import: &StagedView,
    expiry_lsns: &ExpiryLsns,
    table: TableId,
    key: &[u8],
    newer: &mut Option<FoldedEntry>,
) -> Result<(), Error> {
    let imported = (import.get(table, key, IoMode::Blocking))
        .map_err(|error| convert_storage_error(&error.into_storage_error()))?;
    match (&mut *newer, imported) {
        (Some(newer), Some(older)) => {
            newer.add_older(&RowMerger, older.get_version(), older.get_value())
        }
        (Some(_), None) => {}
        (newer, imported) => *newer = imported,
    }
    if let Some(folded) = newer {
        folded.add_expiry(&RowMerger, expiry_lsns.get_lsn(table));
    }
    Ok(())
}

/// Two generations of writes. The older one is dropped once no prefetch can have missed it.
pub struct RecentWrites {
    current: Generation,
    previous: Generation,
    /// `None` between turns, and once it has exceeded the budget.
    turn: Option<TurnWrites>,
    floor_lsn: Lsn,
    /// The last commit that can affect rows without naming them: a range delete, an import, or a
    /// change of the catalog.
    bulk_change_lsn: Lsn,
    expiry_lsns: ExpiryLsns,
    /// The pin of the prefetches that began before all of `previous` was applied.
    retired_pin: Option<Arc<()>>,
    budget_bytes: usize,
}

impl RecentWrites {
    /// `floor_lsn` is the last commit before the first one that will be recorded.
    pub fn new(floor_lsn: Lsn, budget_bytes: usize) -> Self {
        let create_generation = || Generation {
            last_lsn: floor_lsn,
            ..Generation::default()
        };
        Self {
            current: create_generation(),
            previous: create_generation(),
            turn: None,
            expiry_lsns: ExpiryLsns::default(),
            floor_lsn,
            bulk_change_lsn: floor_lsn,
            retired_pin: None,
            budget_bytes: budget_bytes.min(MAX_BUDGET_BYTES),
        }
    }

    /// Returns whether all writes after `prefetch_lsn` are retained.
    pub fn can_reconcile(&self, prefetch_lsn: Lsn) -> bool {
        prefetch_lsn >= self.floor_lsn
    }

    /// Retains the writes of the slots with `hashes` until [`Self::end_turn`]. It must precede their load.
    pub fn begin_turn(&mut self, hashes: impl Iterator<Item = u32>) {
        let mut row_hashes = Vec::from_iter(hashes);
        row_hashes.sort_unstable();
        self.turn = Some(TurnWrites {
            floor_lsn: self.floor_lsn,
            row_hashes,
            generation: Generation::default(),
        });
    }

    /// As [`Self::can_reconcile`], but only for the slots of [`Self::begin_turn`].
    pub fn can_reconcile_turn(&self, prefetch_lsn: Lsn) -> bool {
        prefetch_lsn >= (self.turn.as_ref()).map_or(self.floor_lsn, |turn| turn.floor_lsn)
    }

    pub fn end_turn(&mut self) {
        self.turn = None;
    }

    /// Newest first.
    #[inline]
    fn iter_generations(&self) -> impl Iterator<Item = &Generation> {
        let retained = self.turn.as_ref().map(|turn| &turn.generation);
        [&self.current, &self.previous].into_iter().chain(retained)
    }

    /// Starts loading what the lookups and writes of `slots` will read, so that the misses overlap.
    #[inline]
    pub fn prefetch_lines<'a>(&self, slots: impl Iterator<Item = &'a RowSlot> + Clone) {
        let generations = [&self.current.rows, &self.previous.rows];
        for slot in slots.clone() {
            generations
                .iter()
                .for_each(|rows| rows.prefetch_bucket(slot.hash));
        }
        for slot in slots.filter(|slot| slot.demand == RowDemand::Value) {
            generations
                .iter()
                .for_each(|rows| rows.prefetch_record(slot.hash));
        }
    }

    /// Returns whether a commit after `lsn` has written or deleted any row.
    pub fn has_writes_after(&self, lsn: Lsn) -> bool {
        self.current.last_lsn > lsn
    }

    /// Returns whether the commits after `prefetch_lsn` have done nothing but write single rows.
    #[inline]
    pub fn has_only_row_writes(&self, prefetch_lsn: Lsn) -> bool {
        self.bulk_change_lsn <= prefetch_lsn
    }

    /// Returns whether a commit after `prefetch_lsn` has written the row by its key.
    #[inline]
    pub fn has_row_write(&self, slot: &RowSlot, arena: &[u8], prefetch_lsn: Lsn) -> bool {
        let key = slot.key.get_bytes(arena);
        self.iter_generations()
            .any(|generation| generation.find_row_write(slot, key, prefetch_lsn).is_some())
    }

    /// Returns the current state of a row that was prefetched into `arena` at `prefetch_lsn`, with
    /// `import` applied to it.
    #[inline]
    pub fn reconcile<'a>(
        &'a self,
        slot: &RowSlot,
        arena: &'a [u8],
        prefetch_lsn: Lsn,
        import: Option<&StagedView>,
    ) -> Result<RowImage<'a>, Error> {
        let key = slot.key.get_bytes(arena);
        let mut imported = None;
        if let Some(import) = import {
            fold_imported_row(import, &self.expiry_lsns, slot.table, key, &mut imported)?;
        }
        let mut image = slot.get_prefetched_image(arena);
        for generation in self.iter_generations() {
            if let Some(newer) = generation.find_row(slot, key, prefetch_lsn, &mut imported)? {
                image = newer;
                break;
            }
        }
        let expiry_lsn = self.expiry_lsns.get_lsn(slot.table);
        let Some(mut imported) = imported else {
            return Ok(image.filter(|(version, _)| *version >= expiry_lsn));
        };
        match &image {
            Some((version, row)) => imported.add_older(&RowMerger, *version, EntryValue::Put(row)),
            None => imported.finish(&RowMerger),
        }
        Ok((imported.get_value().into_bytes())
            .filter(|_| imported.get_version() >= expiry_lsn)
            .map(|row| (imported.get_version(), row.to_vec().into())))
    }

    #[inline]
    pub fn record_row(
        &mut self,
        slot: &RowSlot,
        key: &[u8],
        image: Option<(Lsn, &[u8])>,
        commit_lsn: Lsn,
    ) {
        self.current.last_lsn = commit_lsn;
        let write = RowWrite { commit_lsn, image };
        self.current
            .rows
            .insert_write(create_row_key(slot, key), write);
    }

    pub fn record_range_delete(
        &mut self,
        table: TableId,
        from: &[u8],
        before: &[u8],
        commit_lsn: Lsn,
    ) {
        const ENTRY_OVERHEAD_BYTES: usize = 128;
        self.bulk_change_lsn = commit_lsn;
        self.current.last_lsn = commit_lsn;
        self.current
            .deleted_ranges
            .insert((table, from.to_vec())..(table, before.to_vec()), commit_lsn);
        self.current.deleted_range_bytes += from.len() + before.len() + ENTRY_OVERHEAD_BYTES;
    }

    pub fn record_import(&mut self, import: StagedView, commit_lsn: Lsn) {
        self.bulk_change_lsn = commit_lsn;
        self.current.last_lsn = commit_lsn;
        self.current
            .imports
            .push((commit_lsn, import, self.expiry_lsns.clone()));
    }

    pub fn record_schema_change(&mut self, commit_lsn: Lsn) {
        self.bulk_change_lsn = commit_lsn;
    }

    pub fn record_expiry(&mut self, table: TableId, expiry_lsn: Lsn) {
        let lsn = Arc::make_mut(&mut self.expiry_lsns.0)
            .entry(table)
            .or_default();
        *lsn = expiry_lsn.max(*lsn);
    }

    /// Returns whether the budget is used up by writes that cannot be dropped at `applied_lsn`.
    pub fn is_full(&self, applied_lsn: Lsn) -> bool {
        applied_lsn < self.previous.last_lsn && self.current.get_size_bytes() >= self.budget_bytes
    }

    /// Drops the older generation if it is applied and either unpinned or over the budget. In the
    /// second case, a prefetch that still needs it fails [`Self::can_reconcile`].
    pub fn drop_unneeded_writes(&mut self, applied_lsn: Lsn, pins: &PrefetchPins) {
        if applied_lsn < self.previous.last_lsn || self.current.last_lsn == self.floor_lsn {
            return;
        }
        // A prefetch takes its pin before its view, so holders of the new pin see `previous`.
        let retired_pin = self
            .retired_pin
            .get_or_insert_with(|| pins.swap(Arc::new(())));
        if Arc::strong_count(retired_pin) > 1 && self.current.get_size_bytes() < self.budget_bytes {
            return;
        }
        self.retired_pin = None;
        let turn_budget_bytes = self.budget_bytes + MAX_ROW_BYTES;
        if let Some(turn) = &mut self.turn {
            turn.add_generation(&self.previous, turn_budget_bytes);
        }
        (self.turn).take_if(|turn| turn.generation.get_size_bytes() > turn_budget_bytes);
        self.floor_lsn = self.previous.last_lsn;
        std::mem::swap(&mut self.current, &mut self.previous);
        self.current.clear(self.budget_bytes / 8);
        self.current.last_lsn = self.previous.last_lsn;
    }
}
