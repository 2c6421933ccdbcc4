//! The write side of a memtable.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrayvec::ArrayVec;
use parking_lot::Mutex;
use waybill_entry::MergeOperator;

use crate::arena::LANE_COUNT;
use crate::filter::FilterWriter;
use crate::partition::Partition;
use crate::{Entry, Memtable, SequenceNumber};

/// The number of keys from which the bounds of the partitions are estimated.
const SAMPLE_COUNT: usize = 32;

/// The only writer of a [`Memtable`]. The memtable stays readable after the writer is dropped.
pub struct MemtableWriter {
    memtable: Arc<Memtable>,
    last_sequence_number: SequenceNumber,
    pub(crate) operator: &'static dyn MergeOperator,
    pub(crate) filter_writer: Mutex<FilterWriter>,
    /// Serializes the changes of the branches, which partitions share.
    pub(crate) branch_lock: Mutex<()>,
}

impl MemtableWriter {
    /// Creates an empty memtable, which allocates its arena on first use.
    pub fn new(operator: &'static dyn MergeOperator) -> Self {
        let memtable = Memtable::default();
        memtable
            .statistics
            .min_version
            .store(u64::MAX, Ordering::Relaxed);
        memtable.set_published_key_count(u64::MAX);
        Self {
            memtable: Arc::new(memtable),
            last_sequence_number: SequenceNumber::ZERO,
            operator,
            filter_writer: Mutex::default(),
            branch_lock: Mutex::default(),
        }
    }

    /// Returns the read side.
    pub fn get_memtable(&self) -> &Arc<Memtable> {
        &self.memtable
    }

    /// Copies `entry` into the memtable. Of entries with equal key and `sequence_number`, the last wins.
    /// An operand is folded into the previous entry of its key.
    ///
    /// # Panics
    ///
    /// If `sequence_number` is lower than that of an earlier entry, or the key exceeds 65,535 bytes.
    pub fn insert(&mut self, entry: Entry<'_>) {
        self.insert_batch(&[entry]);
    }

    /// Equivalent to [`MemtableWriter::insert`] for each entry in order, but faster.
    pub fn insert_batch(&mut self, entries: &[Entry<'_>]) {
        for partition in self.split_batch(entries, 1) {
            partition.insert(&|_| false);
        }
    }

    /// Divides `entries` into at most `max_count` key ranges of similar size that share no leaf.
    /// Inserting all of them, from any threads at once, is equivalent to [`Self::insert_batch`].
    pub fn split_batch<'a>(
        &'a mut self,
        entries: &'a [Entry<'a>],
        max_count: usize,
    ) -> impl Iterator<Item = Partition<'a>> {
        self.record_entries(entries);
        let writer = &*self;
        let bounds = writer.choose_bounds(entries, max_count.min(LANE_COUNT));
        let mut parts = ArrayVec::<Cow<[Entry]>, LANE_COUNT>::new();
        if bounds.is_empty() {
            parts.push(entries.into());
        } else {
            let capacity = 2 * entries.len() / (bounds.len() + 1);
            parts.extend((0..=bounds.len()).map(|_| Vec::with_capacity(capacity).into()));
            for entry in entries {
                let index = bounds.partition_point(|&bound| bound <= entry.key);
                parts[index].to_mut().push(*entry);
            }
        }
        let parts = parts.into_iter().filter(|part| !part.is_empty());
        (parts.enumerate()).map(move |(lane, part)| Partition::new(writer, lane, part))
    }

    fn record_entries(&mut self, entries: &[Entry<'_>]) {
        let mut min_version = u64::MAX;
        for entry in entries {
            assert!(
                entry.sequence_number >= self.last_sequence_number,
                "sequence_number={} is below the previous sequence_number={}",
                entry.sequence_number.0,
                self.last_sequence_number.0
            );
            self.last_sequence_number = entry.sequence_number;
            min_version = min_version.min(entry.version);
        }
        (self.memtable.statistics.min_version).fetch_min(min_version, Ordering::Relaxed);
    }

    /// Returns the ascending lower bounds of all partitions but the first. Each is that of a leaf,
    /// and stays one, because nodes are never merged.
    fn choose_bounds(&self, entries: &[Entry<'_>], count: usize) -> ArrayVec<&[u8], LANE_COUNT> {
        if count <= 1 || entries.is_empty() {
            return ArrayVec::new();
        }
        let sampled_entries = entries.iter().step_by(entries.len().div_ceil(SAMPLE_COUNT));
        let mut keys: ArrayVec<_, SAMPLE_COUNT> = sampled_entries.map(|entry| entry.key).collect();
        keys.sort_unstable();
        let quantiles = (1..count).map(|index| keys[index * keys.len() / count]);
        (quantiles.filter_map(|key| self.memtable.tree.find_leaf_bound(key))).collect()
    }
}
