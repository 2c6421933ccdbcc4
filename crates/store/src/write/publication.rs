//! Separates the end of a step of the writer from the moment at which readers see it.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::StoreWriter;
use super::active_layer::ActiveLayer;
use super::checkpoint_backlog::CheckpointBacklog;
use super::flush::OpenMemtable;
use super::insert_job::{InsertGroup, InsertJob};
use super::job_queue::JobQueue;
use crate::state::Edit;
use crate::{SequenceNumber, Store};

/// The state after a step of the writer, which no reader, flush or checkpoint sees yet. The writer
/// may continue meanwhile.
#[must_use]
pub struct Publication<S> {
    store: Arc<Store<S>>,
    /// The sequence number of the previous publication.
    previous_sequence: SequenceNumber,
    sequence: SequenceNumber,
    lsn: u64,
    schema: Arc<S>,
    edits: Vec<Edit>,
    retired_memtables: Vec<OpenMemtable>,
    inserts: Arc<InsertGroup>,
    insert_queue: Arc<JobQueue<InsertJob>>,
    unsealed_bytes: u64,
    checkpoint_metadata: Option<Vec<u8>>,
}

impl<S> Publication<S> {
    /// Returns whether the rows are inserted. Otherwise [`Self::publish`] first completes that.
    pub fn is_ready(&self) -> bool {
        self.inserts.is_finished()
    }

    /// Atomically makes the state visible. Returns whether [`Store::run_flush`] has got new work.
    /// Any thread may call this, but panics if an earlier publication with writes was skipped.
    pub fn publish(self) -> bool {
        (self.insert_queue).run_until(|| self.inserts.is_finished());
        let store = self.store;
        assert_eq!(
            store.load_view().sequence,
            self.previous_sequence,
            "the publication of LSN {} is out of order",
            self.lsn
        );
        let has_flush_work =
            self.checkpoint_metadata.is_some() || !self.retired_memtables.is_empty();
        for (key_count, memtable) in self.inserts.key_counts.lock().drain(..) {
            memtable.set_published_key_count(key_count);
        }
        store.update_view(Some((self.lsn, self.sequence, &self.schema)), |state| {
            for edit in self.edits {
                state.apply_edit(edit);
            }
            // The checkpoint is registered before the seals, so that the flush of its last slot finds it.
            if let Some(metadata) = self.checkpoint_metadata {
                state.begin_checkpoint(self.lsn, metadata);
            }
        });
        store.row_cache.record_publication(self.sequence);
        store.unsealed_bytes.store(self.unsealed_bytes, Relaxed);
        for memtable in self.retired_memtables {
            store.flush_queue.seal(memtable);
        }
        has_flush_work
    }
}

impl<S> StoreWriter<S> {
    /// Returns all writes so far as the state at `lsn`.
    pub fn prepare_publication(&mut self, lsn: u64, schema: &Arc<S>) -> Publication<S> {
        self.start_inserts();
        for id in mem::take(&mut self.range_deleted_tables) {
            let layer = self.tables[&id].active_layer.iter();
            self.edits
                .extend(layer.map(ActiveLayer::create_range_tombstone_edit));
        }
        self.sequence_lsn = None;
        Publication {
            store: self.store.clone(),
            previous_sequence: mem::replace(&mut self.prepared_sequence, self.sequence),
            sequence: self.sequence,
            lsn,
            schema: schema.clone(),
            edits: mem::take(&mut self.edits),
            retired_memtables: mem::take(&mut self.retired_memtables),
            inserts: mem::take(&mut self.inserts.group),
            insert_queue: self.inserts.runner.queue.clone(),
            unsealed_bytes: self.backlog.memory_bytes,
            checkpoint_metadata: None,
        }
    }

    /// As [`Self::prepare_publication`], but publishing also begins a checkpoint of that state, which
    /// [`Store::run_flush`] makes durable. It may be skipped in favor of a later one.
    pub fn prepare_checkpoint(
        &mut self,
        lsn: u64,
        schema: &Arc<S>,
        metadata: Vec<u8>,
    ) -> Publication<S> {
        self.finish_inserts();
        let written_tables = self.tables.iter();
        let written_tables = written_tables.filter(|(_, table)| table.active_layer.is_some());
        for id in Vec::from_iter(written_tables.map(|(&id, _)| id)) {
            self.retire_active_layer(id);
        }
        self.backlog = CheckpointBacklog::default();
        Publication {
            checkpoint_metadata: Some(metadata),
            ..self.prepare_publication(lsn, schema)
        }
    }
}
