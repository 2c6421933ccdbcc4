//! Collects rows by table, and inserts them into the active layers.
//!
//! Few rows are inserted at once. Many become [jobs](super::insert_job), which other threads run while the
//! writer continues with later commits. The result never depends on the order of the threads.
//!
//! Invariants:
//! - A publication takes effect only after its jobs have ended.
//! - Any other change of a table follows [`StoreWriter::finish_inserts`].

use std::cmp::Reverse;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use waybill_memtable::Entry;

use super::insert_job::{InsertGroup, InsertJob, InsertTarget, InsertTotals};
use super::job_queue::JobRunner;
use super::row_buffer::RowBuffer;
use super::{RowWrite, StoreWriter};
use crate::TableId;

/// Waking a thread and filling its caches costs about as much CPU time as inserting half as many.
const MIN_ROWS_PER_THREAD: usize = 256;
/// The inserts of a long step start after each such amount of rows.
const MAX_BUFFERED_BYTES: u64 = 1 << 20;
/// The writer runs jobs itself while more than this is queued.
const MAX_QUEUED_BYTES: u64 = 3 << 20;

/// The rows that the writer has received, but that may not be in their memtables yet.
pub(super) struct PendingInserts {
    /// The rows whose inserts have not started, sorted by table.
    buffers: Vec<(TableId, RowBuffer)>,
    /// The sum of the `memory_bytes` of `buffers`.
    buffered_bytes: u64,
    /// The last value of `totals.queued_bytes` that the writer has read.
    queued_bytes: u64,
    pub runner: JobRunner<InsertJob>,
    totals: Arc<InsertTotals>,
    /// That of the next publication.
    pub group: Arc<InsertGroup>,
    /// Whether jobs were queued since [`StoreWriter::advance_inserts`] last found none.
    has_queued_jobs: bool,
}

impl PendingInserts {
    pub fn new(thread_count: usize) -> Self {
        Self {
            buffers: Vec::new(),
            buffered_bytes: 0,
            queued_bytes: 0,
            runner: JobRunner::new(thread_count - 1),
            totals: Arc::default(),
            group: Arc::default(),
            has_queued_jobs: false,
        }
    }
}

impl<S> StoreWriter<S> {
    /// Writes `row` after all earlier ones, but may insert it later. Panics if its table does not exist.
    #[inline]
    pub fn add_row(&mut self, row: RowWrite<'_>) {
        let entry = Entry {
            key: row.key,
            version: row.version,
            value: row.value,
            sequence_number: self.assign_sequence_number(row.commit_lsn),
        };
        self.add_entry(row.table, entry);
    }

    /// Calls [`Self::add_row`] for each of `rows`, and then [`Self::finish_inserts`].
    pub fn write_rows(&mut self, rows: &[RowWrite<'_>]) {
        rows.iter().for_each(|&row| self.add_row(row));
        self.finish_inserts();
    }

    #[inline]
    pub(super) fn add_entry(&mut self, id: TableId, entry: Entry<'_>) {
        let buffers = &mut self.inserts.buffers;
        let index = buffers.partition_point(|buffer| buffer.0 < id);
        if buffers.get(index).is_none_or(|buffer| buffer.0 != id) {
            let buffer = self.get_active_layer(id).create_buffer();
            self.inserts.buffers.insert(index, (id, buffer));
        }
        self.inserts.buffered_bytes += self.inserts.buffers[index].1.add_entry(entry);
        if self.inserts.buffered_bytes >= MAX_BUFFERED_BYTES {
            self.start_inserts();
        }
    }

    /// Returns an upper bound of what the added rows will add to [`Self::get_unsealed_bytes`].
    #[inline]
    pub fn get_uninserted_bytes(&self) -> u64 {
        self.inserts.buffered_bytes + self.inserts.queued_bytes
    }

    /// Inserts the added rows, or leaves them to other threads and to [`Self::advance_inserts`].
    pub fn start_inserts(&mut self) {
        self.dispatch_buffers();
        let PendingInserts { runner, totals, .. } = &self.inserts;
        (runner.queue).run_until(|| totals.queued_bytes.load(SeqCst) <= MAX_QUEUED_BYTES);
        self.record_inserted_memory();
    }

    /// Returns once all added rows are inserted.
    pub fn finish_inserts(&mut self) {
        self.dispatch_buffers();
        let PendingInserts { runner, totals, .. } = &self.inserts;
        (runner.queue).run_until(|| totals.queued_row_count.load(SeqCst) == 0);
        self.record_inserted_memory();
    }

    /// Runs a queued insert, or waits for one of another thread. Returns whether a publication can have
    /// become [ready](super::publication::Publication::is_ready) since the last call.
    pub fn advance_inserts(&mut self) -> bool {
        let inserts = &mut self.inserts;
        let had_queued_jobs = inserts.has_queued_jobs;
        inserts.has_queued_jobs = had_queued_jobs && inserts.runner.queue.advance();
        had_queued_jobs
    }

    fn record_inserted_memory(&mut self) {
        let totals = &self.inserts.totals;
        // A job that ends between these two counts twice, instead of not at all.
        self.inserts.queued_bytes = totals.queued_bytes.load(SeqCst);
        self.backlog.memory_bytes += totals.inserted_bytes.swap(0, SeqCst);
    }

    fn dispatch_buffers(&mut self) {
        let mut buffers = mem::take(&mut self.inserts.buffers);
        let memory_bytes = mem::take(&mut self.inserts.buffered_bytes);
        let row_count: usize = buffers.iter().map(|buffer| buffer.1.get_row_count()).sum();
        let queued_row_count = self.inserts.totals.queued_row_count.load(SeqCst);
        let options = &self.store.options;
        if (row_count >= options.min_queued_row_count && memory_bytes >= options.min_queued_bytes)
            || (row_count > 0 && queued_row_count > 0)
        {
            self.queue_jobs(buffers.drain(..), row_count);
        }
        for (id, rows) in buffers.drain(..) {
            let (target, cache) = self.prepare_insert(id, &rows);
            let entries = rows.list_needed_entries(self.store.operator);
            let PendingInserts { runner, group, .. } = &self.inserts;
            self.backlog.memory_bytes += target.insert_entries(&entries, 1, &runner.queue, group);
            cache.apply_writes(&entries);
        }
        self.inserts.buffers = buffers;
    }

    /// `buffers` have `row_count` rows in total.
    fn queue_jobs(
        &mut self,
        buffers: impl Iterator<Item = (TableId, RowBuffer)>,
        row_count: usize,
    ) {
        let max_thread_count = self.store.options.insert_thread_count;
        let get_thread_count =
            |row_count: usize| (row_count / MIN_ROWS_PER_THREAD).clamp(1, max_thread_count);
        let (mut jobs, mut memory_bytes) = (Vec::new(), 0);
        for (table, rows) in buffers {
            let (target, cache) = self.prepare_insert(table, &rows);
            // A table is divided only if it exceeds the share of one thread by half.
            let partition_count = (2 * rows.get_row_count() * get_thread_count(row_count)
                + row_count)
                / (2 * row_count);
            memory_bytes += rows.memory_bytes;
            let rows = Arc::new(rows);
            let targets = [
                InsertTarget::Memtable(target, partition_count),
                InsertTarget::Cache(cache),
            ];
            jobs.extend(targets.map(|target| InsertJob {
                table,
                target,
                rows: rows.clone(),
                operator: self.store.operator,
                group: self.inserts.group.clone(),
                totals: self.inserts.totals.clone(),
            }));
        }
        jobs.sort_by_key(|job| Reverse(job.rows.memory_bytes));
        let (inserts, totals) = (&self.inserts, &self.inserts.totals);
        (inserts.group.unfinished_job_count).fetch_add(jobs.len(), SeqCst);
        totals.queued_bytes.fetch_add(memory_bytes, SeqCst);
        let earlier_row_count = totals.queued_row_count.fetch_add(2 * row_count, SeqCst) / 2;
        let helper_count = get_thread_count(earlier_row_count + row_count) - 1;
        self.inserts.runner.add_jobs(jobs, helper_count);
        self.inserts.has_queued_jobs = true;
    }
}
