//! The frames from the sequencer or from upstream, on their way to the log writer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use waybill_wal::{FrameBatch, LogPosition, Lsn};

use super::{Pipeline, ReplayQueue, Role};
use crate::{Database, DiskLevel, Epoch, Milestone, Stage};

/// The input of the write stage.
pub(super) struct AppendQueue {
    batches: Vec<FrameBatch>,
    /// The length of the prefix of `batches` that the apply stage may already take.
    offered_count: usize,
    /// The last frame ever appended.
    pub position: LogPosition,
    /// The LSNs that readers wait for.
    pub awaited_lsns: BTreeSet<Lsn>,
}

impl AppendQueue {
    pub fn new(position: LogPosition) -> Self {
        Self {
            batches: Vec::new(),
            offered_count: 0,
            position,
            awaited_lsns: BTreeSet::new(),
        }
    }

    pub fn get_batches(&self) -> &[FrameBatch] {
        &self.batches
    }

    /// Passes all queued frames, which the next group will contain, on to `replay_queue`. Returns
    /// whether that has released any.
    fn offer_frames(&mut self, replay_queue: &Mutex<ReplayQueue>) -> bool {
        let start_index = std::mem::replace(&mut self.offered_count, self.batches.len());
        replay_queue
            .lock()
            .offer_frames(&self.batches[start_index..])
    }

    /// Returns the next group, and the result of [`Self::offer_frames`].
    pub fn take_group(&mut self, replay_queue: &Mutex<ReplayQueue>) -> (Vec<FrameBatch>, bool) {
        let has_released = self.offer_frames(replay_queue);
        self.offered_count = 0;
        (std::mem::take(&mut self.batches), has_released)
    }
}

impl Pipeline {
    /// Queues `batch` for the log writer. It must continue the appended frames.
    pub(super) fn append(&self, batch: FrameBatch) {
        let mut queue = self.appended.lock();
        assert_eq!(
            batch.get_previous(),
            queue.position,
            "the batch must continue the log"
        );
        queue.position = batch.get_last();
        self.unapplied_bytes
            .fetch_add(batch.get_length() as u64, SeqCst);
        self.appended_bytes
            .fetch_add(batch.get_length() as u64, SeqCst);
        queue.batches.push(batch);
    }

    /// Returns the length of the frames that wait for the log writer.
    pub fn get_unwritten_bytes(&self) -> u64 {
        let queue = self.appended.lock();
        queue
            .batches
            .iter()
            .map(FrameBatch::get_length)
            .sum::<usize>() as u64
    }
}

impl Database {
    /// Returns the last frame that is in the log or queued for it.
    pub fn get_appended_position(&self) -> LogPosition {
        self.pipeline.appended.lock().position
    }

    /// Returns the epochs of all appended frames, oldest first.
    pub fn get_epochs(&self) -> Arc<Vec<Epoch>> {
        self.pipeline.replay_queue.lock().gate.epochs.clone()
    }

    /// Queues frames from upstream, which must continue [`Self::get_appended_position`].
    pub fn append_frames(&self, batch: FrameBatch) {
        if !batch.is_empty() {
            self.change_role(&[Role::Undecided], Role::AsynchronousFollower);
            self.enqueue_frames(batch);
            self.request_sync_if_awaited();
        }
    }

    pub(crate) fn enqueue_frames(&self, batch: FrameBatch) {
        (self.trace).record_milestone(Milestone::Appended, batch.get_last().lsn);
        self.pipeline.replay_queue.lock().gate.record_frames(&batch);
        self.pipeline.append(batch);
        self.signals.wake_stage(Stage::Write);
        // Replay uses the pause between groups, so a reader that ends it waits only for the syncs.
        let pipeline = &self.pipeline;
        if !self.is_sync_awaited()
            && pipeline
                .appended
                .lock()
                .offer_frames(&pipeline.replay_queue)
        {
            self.signals.wake_stage(Stage::Apply);
        }
        self.wake_stalled_apply();
    }

    /// Returns whether memory and disk space allow another [`Self::append_frames`].
    pub fn has_append_capacity(&self) -> bool {
        // The quorum LSN arrives behind frames, so frames that wait for one must not stop
        // the stream. The primary's own budget bounds them.
        let is_waiting_for_quorum =
            || self.get_applied_lsn() >= self.pipeline.replay_queue.lock().gate.get_limit();
        (self.has_pipeline_capacity() || is_waiting_for_quorum())
            && self.get_disk_level() < DiskLevel::Critical
    }

    /// Waits until [`Self::has_append_capacity`].
    pub async fn wait_for_append_capacity(&self) {
        let mut applied_lsn = self.subscribe_applied();
        while !self.has_append_capacity() {
            // The database holds the sender.
            let _ = applied_lsn.changed().await;
        }
    }
}
