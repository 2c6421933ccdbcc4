//! Immutable snapshots of all tables.

use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

use waybill_sstable::interleave::{run_alone, run_interleaved};
use waybill_sstable::{HashedKey, IoMode, KeyPrefix, ReadError};
use waybill_vfs::StorageError;

use crate::TableId;
use crate::gaps::{GapQueue, GapReport};
use crate::key::{KeyRange, LookupKey};
use crate::layer::{Layer, Row};
use crate::lookup::{find_entry, prefetch_scan};
use crate::merge::Merge;
use crate::merge_plan::{Access, MergePlan};

/// The number of lookups whose cache misses one core can overlap.
pub const LOOKUP_BATCH_LENGTH: usize = 16;

#[derive(Clone)]
pub(crate) struct TableView {
    pub id: TableId,
    pub key_prefix: KeyPrefix,
    /// Newest first.
    pub layers: Arc<[Layer]>,
}

/// The contents of all tables at one LSN. It keeps its memtables in memory and its files on disk.
///
/// A table that does not exist in the view reads as empty.
pub struct View<S> {
    pub(crate) lsn: u64,
    /// The sequence number of the last published write.
    pub(crate) sequence: u64,
    pub(crate) schema: Arc<S>,
    /// Sorted by id.
    pub(crate) tables: Arc<Vec<TableView>>,
    /// The first damage that a read has found. All views of a store share it.
    pub(crate) corruption: Arc<OnceLock<StorageError>>,
    pub(crate) gap_queue: Arc<GapQueue>,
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
        run_alone(self.find_row(table, key, mode))
    }

    /// Returns what [`Self::get`] returns for each of `keys`. Up to [`LOOKUP_BATCH_LENGTH`] keys are
    /// faster together than one by one, because their CPU cache misses overlap.
    pub fn get_many<'k>(
        &self,
        keys: impl IntoIterator<Item = (TableId, &'k [u8])>,
        mode: IoMode,
    ) -> Vec<Result<Option<Row<'_>>, ReadError>> {
        let lookups = keys
            .into_iter()
            .map(|(table, key)| self.find_row(table, key, mode));
        run_interleaved(lookups).collect()
    }

    /// [`Self::get`] as a future for [`run_interleaved`].
    pub async fn find_row(
        &self,
        table: TableId,
        key: &[u8],
        mode: IoMode,
    ) -> Result<Option<Row<'_>>, ReadError> {
        let Some(table) = self.find_table(table) else {
            return Ok(None);
        };
        let key = LookupKey::new(table.key_prefix, key);
        let result = find_entry(&table.layers, key, self.sequence, mode).await;
        let entry = result.inspect_err(|error| self.record_error(error))?;
        Ok(entry.and_then(Row::from_entry))
    }

    /// Prepares a [`Self::scan`] with the same arguments. A future for [`run_interleaved`].
    pub async fn prefetch_scan(
        &self,
        table: TableId,
        lower: &[u8],
        upper: Option<&[u8]>,
        reverse: bool,
    ) {
        let start = if reverse { upper } else { Some(lower) };
        if let Some(table) = self.find_table(table)
            && let Some(start) = start.filter(|start| !start.is_empty())
        {
            let prefix = table.key_prefix.get_scan_prefix(lower, upper);
            prefetch_scan(&table.layers, start, prefix.map(HashedKey::new)).await;
        }
    }

    /// Calls `visit` with the key, version and value of each row with `lower <= key < upper`, in
    /// ascending or `reverse` key order, until it returns `Break`.
    ///
    /// An error can follow some calls of `visit`. In [`IoMode::CacheOnly`], a scan also returns
    /// `WouldBlock` once it has skipped a few thousand deleted rows.
    pub fn scan(
        &self,
        table: TableId,
        lower: &[u8],
        upper: Option<&[u8]>,
        reverse: bool,
        mode: IoMode,
        mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), ReadError> {
        let Some(table) = self.find_table(table) else {
            return Ok(());
        };
        let prefix = table.key_prefix.get_scan_prefix(lower, upper);
        let hashed_prefix = prefix.map(HashedKey::new);
        let plan = MergePlan {
            range: KeyRange { lower, upper },
            reverse,
            sequence: self.sequence,
            access: Access::Cached {
                mode,
                prefix: hashed_prefix.as_ref(),
            },
            min_gap_length: Some(self.gap_queue.min_gap_length),
        };
        let record_error = |error: &ReadError| self.record_error(error);
        let mut merge = Merge::open(&table.layers, plan).inspect_err(record_error)?;
        while let Some(entry) = merge.get_entry() {
            match entry.value {
                Some(value) if visit(entry.key, entry.version, value).is_break() => break,
                Some(_) => merge.gap_finder.end_gap(),
                None => merge.count_skipped_entry()?,
            }
            merge.advance().inspect_err(record_error)?;
        }
        for gap in merge.gap_finder.take_gaps() {
            self.gap_queue.push(GapReport {
                table: table.id,
                sequence: self.sequence,
                gap,
            });
        }
        Ok(())
    }

    /// Returns the first damage that a read through any view of the store has found.
    pub fn get_corruption(&self) -> Option<&StorageError> {
        self.corruption.get()
    }

    #[cold]
    fn record_error(&self, error: &ReadError) {
        if let ReadError::Storage(error) = error
            && error.is_corruption()
        {
            self.corruption.get_or_init(|| error.clone());
        }
    }

    pub(crate) fn find_table(&self, id: TableId) -> Option<&TableView> {
        let index = self.tables.binary_search_by_key(&id, |table| table.id);
        Some(&self.tables[index.ok()?])
    }
}
