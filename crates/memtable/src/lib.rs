//! One table's recent writes: an ordered multi-version map with wait-free readers, and one writer that
//! can divide a batch among threads.
//!
//! A B+tree maps each key to its newest record, which links to the key's older records. A Bloom
//! filter answers most lookups of absent keys. Nothing is freed until the memtable is dropped, so
//! readers need no lock, retry or reclamation protocol.
//!
//! A reader sees every insert that happened before its call began, and may see later ones. To read
//! a snapshot, it passes a `max_sequence_number` whose inserts were all complete before the call.
//!
//! ```
//! use waybill_entry::{Concatenation, EntryValue};
//! use waybill_memtable::{Entry, MemtableWriter, SequenceNumber};
//!
//! let mut writer = MemtableWriter::new(&Concatenation);
//! let written = Entry { key: b"parcel", version: 7, value: EntryValue::Put(b"loaded"), sequence_number: SequenceNumber(7) };
//! let deleted = Entry { version: 9, value: EntryValue::Delete, sequence_number: SequenceNumber(9), ..written };
//! writer.insert_batch(&[written, deleted]);
//!
//! let memtable = writer.get_memtable();
//! assert_eq!(memtable.get(b"parcel", SequenceNumber(6)), None);
//! assert_eq!(memtable.get(b"parcel", SequenceNumber(8)), Some(written));
//! assert_eq!(memtable.get(b"parcel", SequenceNumber(9)), Some(deleted));
//! ```

mod arena;
mod chunk;
mod filter;
mod insert;
mod key;
mod node;
mod partition;
mod permutation;
mod record;
mod scan;
mod search;
mod writer;

use std::fmt;
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use waybill_entry::EntryValue;

pub use crate::chunk::{
    PooledPage, get_spare_page_bytes, prepare_spare_page, release_spare_pages, replace_lent_page,
};
use crate::filter::Filter;
pub use crate::filter::KeyHash;
use crate::node::Tree;
pub use crate::partition::Partition;
pub use crate::scan::{Scan, Seek};
pub use crate::search::Search;
pub use crate::writer::MemtableWriter;

/// Orders the writes to the memtables of one store. It is local to a process, and is not an LSN.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SequenceNumber(pub u64);

impl SequenceNumber {
    /// Precedes the first write.
    pub const ZERO: Self = Self(0);
    /// A read at this number sees every write.
    pub const MAX: Self = Self(u64::MAX);

    /// Returns the following number.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// One write of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// At most 65,535 bytes. Keys are ordered bytewise.
    pub key: &'a [u8],
    /// The row version, which the memtable stores without interpreting it.
    pub version: u64,
    /// A row, an operand or a tombstone.
    pub value: EntryValue<&'a [u8]>,
    /// The lowest `max_sequence_number` at which the entry is visible.
    pub sequence_number: SequenceNumber,
}

/// The read side of a memtable, created and filled by a [`MemtableWriter`].
#[derive(Default)]
pub struct Memtable {
    tree: Tree,
    filter: Filter,
    statistics: Statistics,
}

/// Aligned so that updating it does not evict the fields that every read loads.
#[derive(Default)]
#[repr(align(64))]
struct Statistics {
    key_count: AtomicUsize,
    /// `u64::MAX` until it is set.
    published_key_count: AtomicU64,
    arena_bytes: AtomicUsize,
    filter_bytes: AtomicUsize,
    distinct_bytes: AtomicUsize,
    folded_bytes: AtomicUsize,
    max_value_bytes: AtomicUsize,
    min_version: AtomicU64,
}

impl Memtable {
    /// Returns the newest entry for `key` with `sequence_number <= max_sequence_number`, which may be a tombstone.
    pub fn get(&self, key: &[u8], max_sequence_number: SequenceNumber) -> Option<Entry<'_>> {
        self.begin_search(key, KeyHash::new(key))?
            .finish(max_sequence_number)
    }

    /// Defers the prefetch of what a later lookup of the key with `hash` reads first.
    #[inline]
    pub fn prefetch_filter(&self, hash: KeyHash) {
        self.filter.defer_prefetch(hash);
    }

    /// Begins [`Memtable::get`] in steps. Returns `None` if the key is certain to be absent.
    #[inline]
    pub fn begin_search<'k>(&self, key: &'k [u8], hash: KeyHash) -> Option<Search<'_, 'k>> {
        if !self.filter.may_contain(hash) {
            return None;
        }
        Some(Search::new(self.tree.load_root()?, key))
    }

    /// Iterates from `start` in ascending key order, or in descending order if `reverse`. Yields
    /// for each key what [`Memtable::get`] returns at `max_sequence_number`.
    pub fn scan(
        &self,
        start: Bound<&[u8]>,
        reverse: bool,
        max_sequence_number: SequenceNumber,
    ) -> Scan<'_> {
        *self
            .begin_scan(start, None, reverse, max_sequence_number)
            .finish()
    }

    /// Begins [`Memtable::scan`] in steps. The scan may stop anywhere after it has passed `end`.
    #[inline]
    pub fn begin_scan<'k>(
        &self,
        start: Bound<&'k [u8]>,
        end: Option<&'k [u8]>,
        reverse: bool,
        max_sequence_number: SequenceNumber,
    ) -> Seek<'_, 'k> {
        Seek::new(
            self.tree.load_root(),
            start,
            end,
            reverse,
            max_sequence_number,
        )
    }

    /// Returns the bytes allocated for the entries, the tree and the filter.
    pub fn get_memory_bytes(&self) -> u64 {
        let sizes = [&self.statistics.arena_bytes, &self.statistics.filter_bytes];
        sizes
            .iter()
            .map(|size| size.load(Ordering::Relaxed) as u64)
            .sum()
    }

    /// Returns the length of the distinct keys and of the first value of each, which estimates
    /// what a scan yields.
    pub fn get_distinct_bytes(&self) -> u64 {
        self.statistics.distinct_bytes.load(Ordering::Relaxed) as u64
    }

    /// Returns the length of the values that operands were folded into. Each stays in memory beside
    /// its changed copy.
    pub fn get_folded_bytes(&self) -> u64 {
        self.statistics.folded_bytes.load(Ordering::Relaxed) as u64
    }

    /// Returns the length of the longest value, which bounds what the insert of an operand copies.
    #[inline]
    pub fn get_max_value_bytes(&self) -> u64 {
        self.statistics.max_value_bytes.load(Ordering::Relaxed) as u64
    }

    /// Returns the lowest version that was ever inserted, or `u64::MAX`.
    pub fn get_min_version(&self) -> u64 {
        self.statistics.min_version.load(Ordering::Relaxed)
    }

    /// Returns the number of distinct keys, including deleted ones.
    pub fn get_key_count(&self) -> u64 {
        self.statistics.key_count.load(Ordering::Relaxed) as u64
    }

    /// Returns the last [`Self::set_published_key_count`], or without one [`Self::get_key_count`].
    pub fn get_published_key_count(&self) -> u64 {
        let key_count = self.statistics.published_key_count.load(Ordering::Relaxed);
        key_count.min(self.get_key_count())
    }

    /// Records that readers see only the first `key_count` inserted keys.
    pub fn set_published_key_count(&self, key_count: u64) {
        (self.statistics.published_key_count).store(key_count, Ordering::Relaxed);
    }
}

impl fmt::Debug for Memtable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Memtable")
            .field("key_count", &self.get_key_count())
            .field("memory_bytes", &self.get_memory_bytes())
            .finish()
    }
}
