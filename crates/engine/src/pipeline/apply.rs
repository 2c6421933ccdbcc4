//! The apply stage: replays synced frames, and publishes them once they are witnessed.
//!
//! Replay changes nothing that a reader, a reply or a checkpoint can see, so it runs while the
//! witness is written. Only [`Database::publish_replayed_frames`] exposes its result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use tokio::sync::oneshot;
use waybill_vfs::StorageError;
use waybill_wal::{FRAME_HEADER_BYTES, FrameBatch, Lsn, MAX_PAYLOAD_BYTES};

use crate::replay::Replayer;
use crate::{Database, DiskLevel, Stage, StepResult, View};

/// An apply step replays about half of the pipeline's frames, within these bounds. Small steps
/// release replies early; large ones are applied in parallel.
const MIN_APPLY_STEP_BYTES: usize = 128 << 10;
const MAX_APPLY_STEP_BYTES: usize = 1 << 20;
const _: () = assert!(MIN_APPLY_STEP_BYTES >= FRAME_HEADER_BYTES + MAX_PAYLOAD_BYTES);

/// The state of the apply stage.
pub(crate) struct Applier {
    pub replayer: Replayer,
    /// Callers that wait for the view at the last commit at or below an LSN, by ascending LSN.
    pub view_requests: VecDeque<(Lsn, oneshot::Sender<Arc<View>>)>,
    /// Nothing else is replayed until this step is published.
    unpublished_step: Option<ReplayedStep>,
}

struct ReplayedStep {
    last_lsn: Lsn,
    /// Whether the LSNs after `last_lsn` jump past the first view request.
    skips_view_request: bool,
}

impl Applier {
    pub fn new(replayer: Replayer) -> Self {
        Self {
            replayer,
            view_requests: VecDeque::new(),
            unpublished_step: None,
        }
    }
}

impl Database {
    pub(crate) fn run_apply(&self) -> Result<StepResult, StorageError> {
        let applier = &mut *self.pipeline.applier.lock();
        let has_replayed = applier.unpublished_step.is_none() && self.replay_frames(applier)?;
        let has_published = self.publish_replayed_frames(applier);
        let mut result = StepResult::from_input(has_replayed || has_published);
        if result.has_worked && self.pipeline.is_sequencer_waiting.load(SeqCst) {
            result = result.with_wake_up(Stage::Sequence);
        }
        if applier.unpublished_step.is_some() {
            return Ok(result);
        }
        let replayer = &mut applier.replayer;
        result.has_worked |= replayer.cover_gaps();
        if result.has_worked {
            replayer.begin_checkpoint_if_due(self.get_checkpoint_interval_bytes());
        }
        if self.pipeline.is_checkpoint_requested.swap(false, SeqCst) {
            replayer.begin_checkpoint();
        }
        if replayer.take_background_work_flag() {
            result = result.with_wake_up(Stage::Flush);
        }
        Ok(result)
    }

    /// Returns whether there were any frames.
    fn replay_frames(&self, applier: &mut Applier) -> Result<bool, StorageError> {
        let stop_lsn = applier.view_requests.front().map(|request| request.0);
        let batches = self.take_committed_frames(stop_lsn);
        let Some(last_batch) = batches.last() else {
            return Ok(false);
        };
        applier.replayer.apply_batches(&batches)?;
        applier.unpublished_step = Some(ReplayedStep {
            last_lsn: last_batch.get_last().lsn,
            skips_view_request: last_batch.is_empty(),
        });
        let length: usize = batches.iter().map(FrameBatch::get_length).sum();
        self.pipeline
            .unapplied_bytes
            .fetch_sub(length as u64, SeqCst);
        Ok(true)
    }

    /// Exposes the replayed frames and releases their replies, if the witness covers all of them.
    /// Returns whether it did.
    fn publish_replayed_frames(&self, applier: &mut Applier) -> bool {
        let Applier {
            replayer,
            view_requests,
            unpublished_step,
        } = applier;
        let is_witnessed =
            |step: &mut ReplayedStep| step.last_lsn <= self.log.get_durable_position().lsn;
        let Some(step) = unpublished_step.take_if(is_witnessed) else {
            return false;
        };
        let pipeline = &self.pipeline;
        replayer.publish();
        if let Some(imports) = replayer.take_changed_imports() {
            pipeline.staged_imports.store(Arc::new(imports));
        }
        let expiry_lsn = replayer.get_state().commit_ids.expiry_lsn;
        self.commit_ids.set_expiry_lsn(expiry_lsn);
        self.applied_lsn.publish_lsn(step.last_lsn);
        self.send_completions();
        let skipped_request = view_requests.pop_front_if(|_| step.skips_view_request);
        let reached_requests =
            std::iter::from_fn(|| view_requests.pop_front_if(|request| request.0 <= step.last_lsn));
        for (_, sender) in skipped_request.into_iter().chain(reached_requests) {
            // An error means that the client has disconnected.
            let _ = sender.send(self.store.get_view());
        }
        true
    }

    /// Returns whether replay must wait for flushes and merges.
    fn must_apply_wait(&self) -> bool {
        // On a low disk, the flush may be unable to lower the pressure until a remedy is applied. A
        // primary then logs little else.
        let is_applying_remedy = || self.is_primary() && self.get_disk_level() > DiskLevel::Normal;
        self.store.get_pressure() >= 1.0 && !is_applying_remedy()
    }

    /// Must follow each change of the store's pressure, the disk level or the role.
    pub(crate) fn wake_stalled_apply(&self) {
        if self.pipeline.is_apply_stalled.load(SeqCst) && !self.must_apply_wait() {
            self.signals.wake_stage(Stage::Apply);
        }
    }

    /// Returns the frames for one step. They end at `stop_lsn` at the latest. The last batch is
    /// empty if the LSNs jump past it.
    fn take_committed_frames(&self, stop_lsn: Option<Lsn>) -> Vec<FrameBatch> {
        let (mut batches, mut length) = (Vec::new(), 0);
        let pipeline = &self.pipeline;
        // Set before the condition is read, so that no wake-up is lost.
        pipeline.is_apply_stalled.store(true, SeqCst);
        if self.must_apply_wait() {
            return batches;
        }
        pipeline.is_apply_stalled.store(false, SeqCst);
        // A step is published as a whole, so its frames must not wait for different witnesses.
        let witness_lsns = [
            self.log.get_durable_position().lsn,
            pipeline.next_witness_lsn.load(SeqCst),
        ];
        let applied_lsn = self.get_applied_lsn();
        let witness_lsn = witness_lsns.into_iter().find(|&lsn| lsn > applied_lsn);
        let has_same_witness =
            |batch: &mut FrameBatch| witness_lsn.is_none_or(|lsn| batch.get_previous().lsn < lsn);
        let mut queue = pipeline.committed.lock();
        let unapplied_bytes = pipeline.get_unapplied_bytes() as usize;
        let step_bytes = (unapplied_bytes / 2).clamp(MIN_APPLY_STEP_BYTES, MAX_APPLY_STEP_BYTES);
        while length < step_bytes
            && let Some(batch) = queue.pop_front_if(has_same_witness)
        {
            let (mut step, mut rest) = batch.split_at_length(step_bytes);
            length += step.get_length();
            if let Some(stop_lsn) = stop_lsn.filter(|&lsn| lsn <= step.get_last().lsn) {
                (step, rest) = batch.split_after(stop_lsn);
                length = step_bytes;
            }
            if !rest.is_empty() {
                queue.push_front(rest);
            }
            batches.push(step);
        }
        batches
    }
}
