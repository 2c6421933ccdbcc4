//! The frames from the sequencer or from upstream, on their way to the log writer.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::{Mutex, MutexGuard};
use waybill_wal::{FrameBatch, LogPosition, Lsn};

use super::{Pipeline, ReplayQueue, Role};
use crate::runtime::policy::MAX_PACKING_STEP_BYTES;
use crate::{Database, DiskLevel, Epoch, Milestone, Stage};

/// The input of the write stage.
pub(super) struct AppendQueue {
    batches: Vec<FrameBatch>,
    /// The length of the prefix of `batches` that the apply stage may already take.
    offered_count: usize,
    /// The length of the prefix of `batches` that [`Pipeline::pack_waiting_frames`] has passed.
    packed_count: usize,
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
            packed_count: 0,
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
        (self.offered_count, self.packed_count) = (0, 0);
        (std::mem::take(&mut self.batches), has_released)
    }

    /// Returns the indexes of the next batches to pack, which have from `min_bytes` to
    /// [`MAX_PACKING_STEP_BYTES`]. A longer batch is left to the log writer and the followers.
    fn select_packing_step(&mut self, min_bytes: usize) -> Option<Range<usize>> {
        // A sole batch has not had to wait, so the log writer may be idle.
        if self.batches.len() < 2 || self.offered_count > 0 {
            return None;
        }
        let mut total_bytes = 0;
        for (index, batch) in self.batches.iter().enumerate().skip(self.packed_count) {
            total_bytes += batch.get_length();
            if total_bytes > MAX_PACKING_STEP_BYTES {
                (self.packed_count, total_bytes) = (index + 1, 0);
            } else if total_bytes >= min_bytes {
                return Some(self.packed_count..index + 1);
            }
        }
        None
    }

    /// Replaces the batches at `indexes` with `packed`, unless a group has taken them meanwhile.
    fn finish_packing_step(&mut self, indexes: Range<usize>, packed: FrameBatch) {
        let first = self.batches.get(indexes.start);
        if self.offered_count == 0
            && first.map(FrameBatch::get_previous) == Some(packed.get_previous())
        {
            self.packed_count = indexes.start + 1;
            self.batches.splice(indexes, [packed]);
        }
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

    /// Packs some of the frames that wait behind a group in flight, if there are `min_bytes` of them.
    /// Their own group then begins its write sooner.
    pub(super) fn pack_waiting_frames(&self, min_bytes: usize) {
        let mut queue = self.appended.lock();
        if let Some(indexes) = queue.select_packing_step(min_bytes) {
            let batches = queue.batches[indexes.clone()].to_vec();
            let packed =
                MutexGuard::unlocked(&mut queue, || self.packer.lock().join_and_pack(batches));
            queue.finish_packing_step(indexes, packed);
        }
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

#[cfg(test)]
mod tests {
    use waybill_wal::{BatchBuilder, DatabaseId, FrameKind, Packer};

    use super::*;

    const MIN_BYTES: usize = 32 << 10;

    fn append_batches(queue: &mut AppendQueue, payload_lengths_kib: &[usize]) {
        let mut builder = BatchBuilder::new(queue.position);
        for length_kib in payload_lengths_kib {
            builder.append(FrameKind::Commit, &[&vec![7; length_kib << 10]]);
            queue.batches.push(builder.take_batch());
        }
        queue.position = builder.get_last();
    }

    fn create_queue(payload_lengths_kib: &[usize]) -> AppendQueue {
        let mut queue = AppendQueue::new(LogPosition::origin(DatabaseId(1)));
        append_batches(&mut queue, payload_lengths_kib);
        queue
    }

    #[test]
    fn packing_step_takes_only_waiting_frames_of_bounded_length() {
        for (lengths_kib, expected) in [
            (&[40][..], None),
            (&[10, 10], None),
            (&[20, 20, 20], Some(0..2)),
            (&[10, 60, 20, 20], Some(2..4)),
        ] {
            let indexes = create_queue(lengths_kib).select_packing_step(MIN_BYTES);
            assert_eq!(indexes, expected, "{lengths_kib:?}");
        }
    }

    #[test]
    fn packed_frames_replace_only_batches_that_are_still_queued() {
        for is_taken in [false, true] {
            let mut queue = create_queue(&[20, 20, 1]);
            let indexes = queue.select_packing_step(MIN_BYTES).unwrap();
            let packed = Packer::default().join_and_pack(queue.batches[indexes.clone()].to_vec());
            if is_taken {
                queue.batches.clear();
                append_batches(&mut queue, &[1, 1]);
            }
            queue.finish_packing_step(indexes, packed);
            let last_lsns = queue.batches.iter().map(|batch| batch.get_last().lsn);
            assert_eq!(
                Vec::from_iter(last_lsns),
                if is_taken { [4, 5] } else { [2, 3] }
            );
            let stored_bytes = queue.batches[0].list_packed_bytes().concat().len();
            assert!(stored_bytes < 2 << 10, "{stored_bytes}");
        }
    }
}
