//! Upper bounds on the sequence number of the last write to each key prefix.
//!
//! Invariant: the writer stamps a write before it publishes it, and no stamp decreases. So a prefix
//! has the same rows in all views whose sequence number is at least its stamp.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use waybill_memtable::Entry;
use waybill_prefetch::defer_prefetch;
use waybill_sstable::KeyPrefix;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{SequenceNumber, TableId};

/// Tables whose ids are equal modulo this share their [`TableStamp`].
const TABLE_STAMP_COUNT: usize = 256;

/// Aligned so that writes to one table do not evict what the reads of another load.
#[derive(Default)]
#[repr(align(64))]
struct TableStamp {
    /// The last write that was not stamped by its prefix.
    sequence: AtomicU64,
    /// Whether rows are stamped one by one. Either value is correct at any time, and `false` spares
    /// the writer that work for tables that nobody reads.
    has_prefix_stamps: AtomicBool,
}

/// Identifies the rows of one table that share a key prefix, or one row whose key has no prefix.
#[derive(Clone, Copy)]
pub(crate) struct PrefixId {
    pub table: TableId,
    pub hash: u64,
}

impl PrefixId {
    #[inline]
    pub fn from_key(table: TableId, key_prefix: KeyPrefix, key: &[u8]) -> Self {
        Self::from_prefix(table, key_prefix.get_complete_prefix(key).unwrap_or(key))
    }

    #[inline]
    pub fn from_prefix(table: TableId, prefix: &[u8]) -> Self {
        let hash = xxh3_64_with_seed(prefix, table.into());
        Self { table, hash }
    }
}

pub(crate) struct PrefixVersions {
    tables: Box<[TableStamp]>,
    /// Indexed by hash. The length is a power of two.
    prefixes: Box<[AtomicU64]>,
}

impl PrefixVersions {
    pub fn new(min_prefix_count: usize) -> Self {
        let prefix_count = min_prefix_count.next_power_of_two();
        Self {
            tables: (0..TABLE_STAMP_COUNT).map(|_| <_>::default()).collect(),
            prefixes: (0..prefix_count).map(|_| <_>::default()).collect(),
        }
    }

    /// In all three methods, `sequence` is the writer's newest one. It may be above that of the
    /// write, but no view lies between the two.
    pub fn stamp_entries(
        &self,
        table: TableId,
        key_prefix: KeyPrefix,
        entries: &[Entry<'_>],
        sequence: SequenceNumber,
    ) {
        if !self.get_table_stamp(table).has_prefix_stamps.load(Relaxed) {
            return self.stamp_table(table, sequence);
        }
        for entry in entries {
            self.stamp_prefix(PrefixId::from_key(table, key_prefix, entry.key), sequence);
        }
    }

    #[inline]
    pub fn stamp_prefix(&self, prefix: PrefixId, sequence: SequenceNumber) {
        self.get_prefix_stamp(prefix).store(sequence.0, Relaxed);
    }

    pub fn stamp_table(&self, table: TableId, sequence: SequenceNumber) {
        (self.get_table_stamp(table).sequence).store(sequence.0, Relaxed);
    }

    /// Makes later writes to the rows of `table` leave the stamps of most other prefixes unchanged.
    pub fn enable_prefix_stamps(&self, table: TableId) {
        let flag = &self.get_table_stamp(table).has_prefix_stamps;
        if !flag.load(Relaxed) {
            flag.store(true, Relaxed);
        }
    }

    /// Defers the prefetch for a later [`Self::load_stamp`].
    #[inline]
    pub fn prefetch_stamp(&self, prefix: PrefixId) {
        defer_prefetch(self.get_prefix_stamp(prefix));
    }

    /// Covers the writes of every view whose publication happened before this call.
    #[inline]
    pub fn load_stamp(&self, prefix: PrefixId) -> SequenceNumber {
        let table_sequence = self.get_table_stamp(prefix.table).sequence.load(Relaxed);
        SequenceNumber(table_sequence.max(self.get_prefix_stamp(prefix).load(Relaxed)))
    }

    #[inline]
    fn get_table_stamp(&self, table: TableId) -> &TableStamp {
        &self.tables[table as usize % TABLE_STAMP_COUNT]
    }

    #[inline]
    fn get_prefix_stamp(&self, prefix: PrefixId) -> &AtomicU64 {
        &self.prefixes[prefix.hash as usize & (self.prefixes.len() - 1)]
    }
}
