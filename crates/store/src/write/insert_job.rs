//! The insert of one table's rows into its memtable or its row cache, on any thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;
use waybill_entry::MergeOperator;
use waybill_memtable::{Entry, Memtable, MemtableWriter, Partition};

use super::job_queue::{Job, JobQueue};
use super::row_buffer::RowBuffer;
use crate::TableId;
use crate::range_tombstones::RangeTombstones;
use crate::row_cache::TableCache;

/// The progress of all inserts of a writer.
#[derive(Default)]
pub(super) struct InsertTotals {
    /// The rows of the unfinished jobs. A row counts for its memtable, and again for its cache.
    pub queued_row_count: AtomicUsize,
    /// An upper bound of the memory that the unfinished jobs add to memtables.
    pub queued_bytes: AtomicU64,
    /// The memory that the memtables have gained since the writer last took this value.
    pub inserted_bytes: AtomicU64,
}

/// The inserts of one publication.
#[derive(Default)]
pub(super) struct InsertGroup {
    pub unfinished_job_count: AtomicUsize,
    /// The changed memtables, each with its number of keys after an insert, in the order of the inserts.
    pub key_counts: Mutex<Vec<(u64, Arc<Memtable>)>>,
}

impl InsertGroup {
    pub fn is_finished(&self) -> bool {
        self.unfinished_job_count.load(SeqCst) == 0
    }
}

/// The memtable of an active layer, and the range tombstones that precede the rows.
pub(super) struct MemtableTarget {
    pub writer: Arc<Mutex<MemtableWriter>>,
    pub range_tombstones: RangeTombstones,
}

impl MemtableTarget {
    /// Inserts `entries` as up to `partition_count` tasks, which idle threads of `queue` can take.
    /// Returns the memory that the memtable has gained.
    pub fn insert_entries(
        self,
        entries: &[Entry<'_>],
        partition_count: usize,
        queue: &JobQueue<InsertJob>,
        group: &InsertGroup,
    ) -> u64 {
        let is_deleted = |entry: &Entry<'_>| {
            (self.range_tombstones.find_covering(entry.key))
                .is_some_and(|fragment| entry.sequence_number < fragment.sequence)
        };
        let mut writer = self.writer.lock();
        let memtable = writer.get_memtable().clone();
        let initial_bytes = memtable.get_memory_bytes();
        let partitions = writer.split_batch(entries, partition_count).collect();
        queue.share_tasks(partitions, |partition: Partition<'_>| {
            partition.insert(&is_deleted)
        });
        let gained_bytes = memtable.get_memory_bytes() - initial_bytes;
        (group.key_counts.lock()).push((memtable.get_key_count(), memtable));
        gained_bytes
    }
}

pub(super) enum InsertTarget {
    /// With the number of partitions.
    Memtable(MemtableTarget, usize),
    Cache(Arc<TableCache>),
}

pub(super) struct InsertJob {
    pub table: TableId,
    pub target: InsertTarget,
    pub rows: Arc<RowBuffer>,
    pub operator: &'static dyn MergeOperator,
    pub group: Arc<InsertGroup>,
    pub totals: Arc<InsertTotals>,
}

impl Job for InsertJob {
    /// The table, and whether the target is its cache.
    type Lane = (TableId, bool);

    fn get_lane(&self) -> Self::Lane {
        (self.table, matches!(self.target, InsertTarget::Cache(_)))
    }

    fn run(self, queue: &JobQueue<Self>) {
        let (entries, totals) = (self.rows.list_needed_entries(self.operator), self.totals);
        match self.target {
            InsertTarget::Memtable(target, partition_count) => {
                let bytes = target.insert_entries(&entries, partition_count, queue, &self.group);
                totals.inserted_bytes.fetch_add(bytes, SeqCst);
                (totals.queued_bytes).fetch_sub(self.rows.memory_bytes, SeqCst);
            }
            InsertTarget::Cache(cache) => cache.apply_writes(&entries),
        }
        self.group.unfinished_job_count.fetch_sub(1, SeqCst);
        (totals.queued_row_count).fetch_sub(self.rows.get_row_count(), SeqCst);
    }
}
