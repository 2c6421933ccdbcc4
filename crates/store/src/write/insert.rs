//! Inserts rows into the active layers, on several threads if there are enough of them. The result
//! never depends on the order of the threads.

use std::cmp::Reverse;

use smallvec::SmallVec;
use waybill_memtable::Entry;

use super::active_layer::InsertTask;
use super::{RowWrite, StoreWriter};
use crate::{SequenceNumber, TableId};

/// Waking a thread and filling its caches costs about as much CPU time as inserting half as many.
const MIN_ROWS_PER_THREAD: usize = 256;

/// The entries of one table, in the order of their sequence numbers.
pub(super) type TableBatch<'a> = (TableId, Vec<Entry<'a>>);

impl<S> StoreWriter<S> {
    pub(super) fn insert_batches(&mut self, batches: &[TableBatch<'_>]) {
        let row_count: usize = batches.iter().map(|batch| batch.1.len()).sum();
        let thread_count =
            (row_count / MIN_ROWS_PER_THREAD).clamp(1, self.store.options.insert_thread_count);
        let take_layer = |batch: &TableBatch<'_>| self.take_active_layer(batch.0);
        let mut layers: Vec<_> = batches.iter().map(take_layer).collect();
        let mut tasks = Vec::with_capacity(2 * batches.len() + thread_count);
        for (layer, (_, entries)) in layers.iter_mut().zip(batches) {
            // A table is divided only if it exceeds the share of one thread by half.
            let partition_count = (2 * entries.len() * thread_count + row_count) / (2 * row_count);
            tasks.extend(layer.plan_insert(entries, partition_count));
        }
        tasks.sort_by_key(|task| Reverse(task.get_entry_count()));
        self.helpers
            .run_tasks(tasks, thread_count - 1, InsertTask::run);
        for (mut layer, (id, entries)) in layers.into_iter().zip(batches) {
            if layer.finish_insert(entries) {
                self.range_deleted_tables.insert(*id);
            }
            self.restore_active_layer(*id, layer);
        }
    }
}

/// Splits `rows` into one batch per table, because a memtable overlaps the cache misses of a batch.
pub(super) fn group_by_table<'a>(
    rows: &[RowWrite<'a>],
    mut assign_sequence_number: impl FnMut(&RowWrite<'a>) -> SequenceNumber,
) -> Vec<TableBatch<'a>> {
    // Counting first is cheaper than growing the batches.
    let mut counts = SmallVec::<[(TableId, usize); 8]>::new();
    for row in rows {
        match counts.binary_search_by_key(&row.table, |count| count.0) {
            Ok(index) => counts[index].1 += 1,
            Err(index) => counts.insert(index, (row.table, 1)),
        }
    }
    let create_batch = |&(table, count)| (table, Vec::with_capacity(count));
    let mut batches: Vec<TableBatch<'a>> = counts.iter().map(create_batch).collect();
    for row in rows {
        let index = counts.partition_point(|count| count.0 < row.table);
        batches[index].1.push(Entry {
            key: row.key,
            version: row.version,
            value: row.value,
            sequence_number: assign_sequence_number(row),
        });
    }
    batches
}
