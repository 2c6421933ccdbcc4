//! Inserts a backlog of rows into several tables at once. The result never depends on the order of
//! the threads.

use std::collections::BTreeMap;

use rayon::{ThreadPool, ThreadPoolBuilder};
use waybill_memtable::Entry;

use super::StoreWriter;
use crate::TableId;

/// The minimum row count outside the largest table for a parallel insert: about 1 ms of work.
const MIN_PARALLEL_ROW_COUNT: usize = 2500;
const THREAD_COUNT: usize = 3;

/// The helper threads of one writer, which start on first use.
#[derive(Default)]
pub(super) struct InsertThreads(Option<ThreadPool>);

impl InsertThreads {
    fn get_or_start(&mut self) -> &ThreadPool {
        self.0.get_or_insert_with(|| {
            let builder = ThreadPoolBuilder::new()
                .num_threads(THREAD_COUNT)
                .thread_name(|_| "insert".into());
            builder.build().expect("cannot start a thread")
        })
    }
}

pub(super) fn is_worth_parallel_insert(batches: &BTreeMap<TableId, Vec<Entry<'_>>>) -> bool {
    let row_counts = || batches.values().map(Vec::len);
    row_counts().sum::<usize>() - row_counts().max().unwrap_or(0) >= MIN_PARALLEL_ROW_COUNT
}

impl<S> StoreWriter<S> {
    /// Tables share no memtable, and nothing is visible before the next publication.
    pub(super) fn insert_in_parallel(&mut self, batches: BTreeMap<TableId, Vec<Entry<'_>>>) {
        let mut jobs = Vec::new();
        for (id, entries) in batches {
            let initial_bytes = self.modify_active_layer(id, |layer| layer.get_memory_bytes());
            self.backlog.memory_bytes -= initial_bytes;
            let layer = self
                .tables
                .get_mut(&id)
                .and_then(|table| table.active_layer.take());
            jobs.push((
                id,
                layer.expect("the layer was just created"),
                entries,
                false,
            ));
        }
        self.insert_threads.get_or_start().in_place_scope(|scope| {
            let mut inserts = jobs.iter_mut().map(|(_, layer, entries, has_changed)| {
                move || *has_changed = layer.insert_entries(entries)
            });
            let own_insert = inserts.next_back();
            inserts.for_each(|mut insert| scope.spawn(move |_| insert()));
            own_insert.into_iter().for_each(|mut insert| insert());
        });
        for (id, layer, _, has_changed_ranges) in jobs {
            self.backlog.memory_bytes += layer.get_memory_bytes();
            self.range_deleted_tables
                .extend(has_changed_ranges.then_some(id));
            self.tables
                .entry(id)
                .and_modify(|table| table.active_layer = Some(layer));
        }
    }
}
