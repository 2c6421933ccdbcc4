//! Immutable snapshots of all tables.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use smallvec::SmallVec;
use waybill_entry::MergeOperator;
use waybill_prefetch::interleave::{run_interleaved, run_to_completion};
use waybill_sstable::{HashedKey, IoMode, KeyPrefix, ReadError};
use waybill_vfs::StorageError;

use crate::compaction::read_cost::record_cold_scan;
use crate::key::{KeyRange, LookupKey};
use crate::layer::{Layer, Row};
use crate::read::iterator_options::{Access, IteratorOptions};
use crate::read::lookup::find_entry;
use crate::read::scan::{ScanOptions, scan_layers};
use crate::read::tombstone_spans::{SpanQueue, SpanReport};
use crate::repair::damage::DamageRegistry;
use crate::row_cache::{CachedRows, Fill, Probe, ReadPosition, TableCache};
use crate::{SequenceNumber, TableId, TableScanner};

/// The number of lookups whose cache misses one core can overlap.
pub const LOOKUP_BATCH_LENGTH: usize = 16;

#[derive(Clone)]
pub(crate) struct TableView {
    pub id: TableId,
    pub key_prefix: KeyPrefix,
    /// The rows with a lower version have expired.
    pub expiry_lsn: u64,
    pub cache: Arc<TableCache>,
    /// Newest first.
    pub layers: Arc<[Layer]>,
}

/// The contents of all tables at one LSN. It keeps its memtables in memory and its files on disk.
///
/// A table that does not exist in the view reads as empty.
pub struct View<S> {
    pub(crate) lsn: u64,
    /// The sequence number of the last published write.
    pub(crate) sequence: SequenceNumber,
    pub(crate) schema: Arc<S>,
    /// Sorted by id.
    pub(crate) tables: Arc<Vec<TableView>>,
    pub(crate) damage: Arc<DamageRegistry>,
    pub(crate) operator: &'static dyn MergeOperator,
    pub(crate) span_queue: Arc<SpanQueue>,
    /// Set once cold scans may have paid for a merge, or a table needs its filters.
    pub(crate) may_have_merge: Arc<AtomicBool>,
}

impl<S> View<S> {
    /// Returns the LSN that the view reflects.
    pub fn get_lsn(&self) -> u64 {
        self.lsn
    }

    /// Returns the schema that was published with that LSN.
    pub fn get_schema(&self) -> &Arc<S> {
        &self.schema
    }

    /// Returns the row of `key` in `table`.
    pub fn get(
        &self,
        table: TableId,
        key: &[u8],
        mode: IoMode,
    ) -> Result<Option<Row<'_>>, ReadError> {
        run_to_completion(self.find_row(table, key, mode))
    }

    /// Returns what [`Self::get`] returns for each of `keys`. Up to [`LOOKUP_BATCH_LENGTH`] keys are
    /// faster together than one by one, because their CPU cache misses overlap.
    pub fn get_many<'k>(
        &self,
        keys: impl IntoIterator<Item = (TableId, &'k [u8])>,
        mode: IoMode,
    ) -> Vec<Result<Option<Row<'_>>, ReadError>> {
        let mut rows = Vec::new();
        let keys = keys
            .into_iter()
            .collect::<SmallVec<[_; LOOKUP_BATCH_LENGTH]>>();
        rows.resize_with(keys.len(), || Ok(None));
        run_interleaved(
            keys,
            |(table, key)| self.find_row(table, key, mode),
            |index, row| rows[index] = row,
        );
        rows
    }

    /// [`Self::get`] as a future for [`run_interleaved`].
    pub async fn find_row(
        &self,
        table: TableId,
        key: &[u8],
        mode: IoMode<'_>,
    ) -> Result<Option<Row<'_>>, ReadError> {
        let Some(table) = self.find_table(table) else {
            return Ok(None);
        };
        let fill = match table.cache.find_row(key, self.get_position(table)).await {
            Probe::Hit(rows) => return Ok(rows.into_row_entry().map(Row::from_cache_entry)),
            Probe::Miss(fill) => Some(fill),
            Probe::Uncacheable => None,
        };
        self.record_search(table);
        let lookup_key = LookupKey::new(table.key_prefix, key);
        let result = find_entry(
            &table.layers,
            lookup_key,
            self.sequence,
            mode,
            self.operator,
        )
        .await;
        let entry = result.inspect_err(|error| self.damage.record_read_error(error))?;
        let row = entry.and_then(|entry| Row::from_entry(entry, self.operator));
        let row = row.filter(|row| row.get_version() >= table.expiry_lsn);
        // Filters find absent rows cheaply, and a row that stays in memtables would only cost updates.
        if let Some((mut fill, row)) = fill.zip(row.as_ref().filter(|row| !row.is_in_memtable())) {
            fill.begin();
            fill.add_row(key, row.get_version(), row.get_value());
            fill.finish();
        }
        Ok(row)
    }

    /// Calls `visit` with the key, version and value of each row of `scan`, until it returns `Break`.
    ///
    /// An error can follow some calls of `visit`. In [`IoMode::CacheOnly`], a scan also returns
    /// `WouldBlock` once it has skipped a few thousand deleted rows.
    pub fn scan(
        &self,
        table: TableId,
        scan: ScanOptions<'_>,
        mode: IoMode,
        visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        run_to_completion(self.visit_rows(table, scan, mode, visit))
    }

    /// [`Self::scan`] as a future for [`run_interleaved`].
    pub async fn visit_rows(
        &self,
        table: TableId,
        scan: ScanOptions<'_>,
        mode: IoMode<'_>,
        mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        let Some(table) = self.find_table(table).filter(|_| scan.limit > 0) else {
            return Ok(());
        };
        let mut remaining_count = scan.limit;
        let mut is_abandoned = false;
        let mut visit = |key: &[u8], version, value: &[u8]| {
            is_abandoned = visit(key, version, value).is_break();
            remaining_count -= 1;
            match is_abandoned || remaining_count == 0 {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        let mut fill = match table.cache.find_scan(scan, self.get_position(table)).await {
            Probe::Hit(rows) => {
                let _ = rows.visit_rows(visit);
                return Ok(());
            }
            Probe::Miss(fill) => Some(fill),
            Probe::Uncacheable => None,
        };
        fill.iter_mut().for_each(Fill::begin);
        let visit = |key: &[u8], version, value: &[u8]| {
            fill.iter_mut()
                .for_each(|fill| fill.add_row(key, version, value));
            visit(key, version, value)
        };
        self.scan_table_layers(table, scan, mode, None, visit)
            .await?;
        if let Some(fill) = fill.filter(|_| !is_abandoned) {
            fill.finish();
        }
        Ok(())
    }

    /// As [`Self::scan`], but may pass many rows in one step, and so fills no entry of the row cache.
    /// `visit` gets the key and the value of the last row of each step, and the number of its rows.
    pub fn count_rows(
        &self,
        table: TableId,
        scan: ScanOptions<'_>,
        mode: IoMode,
        mut visit: impl FnMut(&[u8], &[u8], usize) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        if let Some(rows) = run_to_completion(self.find_cached_rows(table, scan)) {
            let _ = rows.visit_rows(|key, _, value| visit(key, value, 1));
            return Ok(());
        }
        let Some(table_view) = self.find_table(table).filter(|_| scan.limit > 0) else {
            return Ok(());
        };
        // The rows that may still be counted, besides the next visited one.
        let (allowance, mut remaining_count) = (Cell::new(scan.limit - 1), scan.limit);
        let visit_step = |key: &[u8], _, value: &[u8]| {
            let step_count = remaining_count - allowance.get();
            remaining_count -= step_count;
            visit(key, value, step_count)?;
            allowance.set(remaining_count.saturating_sub(1));
            match remaining_count {
                0 => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            }
        };
        run_to_completion(self.scan_table_layers(
            table_view,
            scan,
            mode,
            Some(&allowance),
            visit_step,
        ))
    }

    /// Returns the rows of `scan` if the row cache has them, as a future for [`run_interleaved`]. Unlike
    /// those of [`Self::visit_rows`], they can be kept without a copy.
    pub async fn find_cached_rows(
        &self,
        table: TableId,
        scan: ScanOptions<'_>,
    ) -> Option<CachedRows> {
        let table = self.find_table(table)?;
        match table.cache.find_scan(scan, self.get_position(table)).await {
            Probe::Hit(rows) => Some(rows),
            _ => None,
        }
    }

    /// Leaves it to `visit` to stop at the limit of `scan`.
    async fn scan_table_layers(
        &self,
        table: &TableView,
        scan: ScanOptions<'_>,
        mode: IoMode<'_>,
        skip_allowance: Option<&Cell<usize>>,
        visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        self.record_search(table);
        let ScanOptions { lower, upper, .. } = scan;
        let prefix = table.key_prefix.get_scan_prefix(lower, upper);
        let hashed_prefix = prefix.map(HashedKey::new);
        let options = IteratorOptions {
            range: KeyRange { lower, upper },
            reverse: scan.is_reverse,
            limit: scan.limit,
            sequence: self.sequence,
            access: Access::Cached {
                mode,
                prefix: hashed_prefix.as_ref(),
            },
            min_tombstone_span_length: Some(self.span_queue.min_tombstone_span_length),
        };
        let result = scan_layers(
            &table.layers,
            options,
            self.operator,
            table.expiry_lsn,
            skip_allowance,
            visit,
        )
        .await;
        if let (Err(ReadError::WouldBlock), Some(prefix)) = (&result, &hashed_prefix)
            && record_cold_scan(&table.layers, prefix)
        {
            self.may_have_merge.store(true, Ordering::Release);
        }
        for span in result.inspect_err(|error| self.damage.record_read_error(error))? {
            self.span_queue.push(SpanReport {
                table: table.id,
                sequence: self.sequence,
                span,
            });
        }
        Ok(())
    }

    /// Calls `visit` for each row with `lower <= key < upper`, in ascending key order. Its disk reads
    /// are large, and bypass the caches.
    pub fn scan_sequentially(
        &self,
        table: TableId,
        lower: &[u8],
        upper: Option<&[u8]>,
        mut visit: impl FnMut(&[u8], u64, &[u8]),
    ) -> Result<(), StorageError> {
        self.get_scanner(table).map_or(Ok(()), |scanner| {
            scanner.scan_rows(lower, upper, |key, version, value| {
                visit(key, version, value);
                ControlFlow::Continue(())
            })
        })
    }

    /// Returns the rows of `table`, if it exists.
    pub fn get_scanner(&self, table: TableId) -> Option<TableScanner> {
        self.find_table(table).map(|table| TableScanner {
            layers: table.layers.clone(),
            sequence: self.sequence,
            expiry_lsn: table.expiry_lsn,
            operator: self.operator,
            damage: self.damage.clone(),
        })
    }

    /// Returns whether `table` exists in the view.
    #[inline]
    pub fn has_table(&self, table: TableId) -> bool {
        self.find_table(table).is_some()
    }

    #[inline]
    fn record_search(&self, table: &TableView) {
        if table.cache.table_use.record_search() {
            self.may_have_merge.store(true, Ordering::Release);
        }
    }

    #[inline]
    fn get_position(&self, table: &TableView) -> ReadPosition {
        ReadPosition {
            sequence: self.sequence,
            expiry_lsn: table.expiry_lsn,
        }
    }

    pub(crate) fn find_table(&self, id: TableId) -> Option<&TableView> {
        let index = self.tables.binary_search_by_key(&id, |table| table.id);
        Some(&self.tables[index.ok()?])
    }
}
