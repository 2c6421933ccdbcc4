//! The stages that a frame passes: sequence, write, witness and apply.
//!
//! Each stage owns its state behind a mutex and hands over through a queue, so group `n + 1` is
//! written while group `n` is witnessed and replayed. There is no batching timer: a step takes
//! whatever has arrived since the last one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use waybill_protocol::{Error, ErrorCode};
use waybill_vfs::StorageError;
use waybill_wal::{FrameBatch, Log, LogPosition, LogWriter, OpenedLog, SyncedGroup, WitnessWriter};

use crate::apply::Applier;
use crate::commit::{
    Completion, LoadRequest, PrefetchPins, ReadSetBudget, Sequencer, SequencerInput, Submission,
};
use crate::quorum_gate::QuorumGate;
use crate::replay::{Replayer, StagedImports};
use crate::{Database, DatabaseOptions, WriteRequest};

/// The commits of one sequencer step take about this much memory. A whole backlog in one step
/// would pass the later stages as one group, and leave all but one of them idle.
const SEQUENCE_STEP_BYTES: usize = 256 << 10;

/// The quorum LSN is stored with each group. Without groups, it is stored after this delay, or
/// at once if it covers a new membership: elections need the earlier one until then.
const QUORUM_RECORD_DELAY: Duration = Duration::from_millis(100);

/// Frames that wait for the log writer.
pub(crate) struct AppendQueue {
    batches: Vec<FrameBatch>,
    /// The last frame ever appended.
    pub position: LogPosition,
}

/// The stages' states and the queues between them, in the order in which they may be locked.
pub(crate) struct Pipeline {
    /// `None` unless this node is the primary.
    pub sequencer: Mutex<Option<Sequencer>>,
    writer: Mutex<LogWriter>,
    /// With the time of its last write.
    witness: Mutex<(WitnessWriter, Duration)>,
    pub applier: Mutex<Applier>,

    pub submissions: Mutex<VecDeque<Submission>>,
    load_request: Mutex<Option<LoadRequest>>,
    pub appended: Mutex<AppendQueue>,
    synced: Mutex<Vec<SyncedGroup>>,
    pub gate: Mutex<QuorumGate>,
    /// Synced, and committed once they are witnessed.
    pub committed: Mutex<VecDeque<FrameBatch>>,
    /// By ascending LSN.
    pub completions: Mutex<VecDeque<Completion>>,

    pub prefetch_pins: PrefetchPins,
    pub read_set_budget: Arc<ReadSetBudget>,
    pub staged_imports: ArcSwap<StagedImports>,
    pub commit_id_expiry_lsn: AtomicU64,
    /// The LSN of the last witness whose write has begun.
    pub next_witness_lsn: AtomicU64,
    /// The length of all frames appended since the start, and of those that are not yet applied.
    appended_bytes: AtomicU64,
    pub unapplied_bytes: AtomicU64,
    /// Whether `sequencer` is set, for threads that must not wait for its lock.
    pub is_primary: AtomicBool,
    /// Whether the sequencer has work that the next apply step may unblock.
    pub is_sequencer_waiting: AtomicBool,
    /// Whether the last step of the sequencer was too small for the submissions.
    pub has_submission_backlog: AtomicBool,
    /// Whether submissions are left in their queue. Changes only under the lock of `sequencer`.
    pub is_paused: AtomicBool,
    /// Whether commits of the primary wait for this follower's syncs.
    pub is_awaited_by_primary: AtomicBool,
    pub is_checkpoint_requested: AtomicBool,
    /// Whether the stages have stopped permanently.
    pub is_abandoned: AtomicBool,
}

impl Pipeline {
    pub fn new(
        log: OpenedLog,
        replayer: Replayer,
        gate: QuorumGate,
        options: &DatabaseOptions,
    ) -> Self {
        let state = replayer.get_state();
        let appended = AppendQueue {
            batches: Vec::new(),
            position: log.report.last,
        };
        Self {
            commit_id_expiry_lsn: state.commit_ids.expiry_lsn.into(),
            sequencer: Mutex::default(),
            writer: Mutex::new(log.writer),
            witness: Mutex::new((log.witness, Duration::ZERO)),
            applier: Mutex::new(Applier::new(replayer)),
            submissions: Mutex::default(),
            load_request: Mutex::default(),
            read_set_budget: ReadSetBudget::new(options.get_read_set_budget_bytes()),
            appended: Mutex::new(appended),
            synced: Mutex::default(),
            committed: Mutex::default(),
            next_witness_lsn: AtomicU64::new(0),
            completions: Mutex::default(),
            prefetch_pins: PrefetchPins::default(),
            staged_imports: ArcSwap::default(),
            appended_bytes: AtomicU64::new(0),
            is_primary: AtomicBool::new(false),
            unapplied_bytes: gate.get_held_bytes().into(),
            gate: Mutex::new(gate),
            is_paused: AtomicBool::new(false),
            has_submission_backlog: AtomicBool::new(false),
            is_awaited_by_primary: AtomicBool::new(false),
            is_sequencer_waiting: AtomicBool::new(false),
            is_checkpoint_requested: AtomicBool::new(false),
            is_abandoned: AtomicBool::new(false),
        }
    }

    /// Queues `batch` for the log writer. It must continue the appended frames.
    pub fn append(&self, batch: FrameBatch) {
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

    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes.load(SeqCst)
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.unapplied_bytes.load(SeqCst)
    }

    /// Returns the submissions for one step of the sequencer.
    fn take_submissions(&self) -> VecDeque<Submission> {
        let mut queue = self.submissions.lock();
        let mut total_bytes = 0;
        let is_within_step = |submission: &&Submission| {
            let has_room = total_bytes < SEQUENCE_STEP_BYTES;
            // The part of an import is only queued, which takes no time.
            if matches!(submission.request, WriteRequest::Commits(_)) {
                total_bytes += submission.request.get_size_bytes();
            }
            has_room
        };
        let count = queue.iter().take_while(is_within_step).count();
        self.has_submission_backlog
            .store(count < queue.len(), SeqCst);
        queue.drain(..count).collect()
    }

    /// Makes `submissions` the first of the next step.
    fn restore_submissions(&self, mut submissions: VecDeque<Submission>) {
        if !submissions.is_empty() {
            let mut queue = self.submissions.lock();
            submissions.append(&mut queue);
            *queue = submissions;
            self.has_submission_backlog.store(true, SeqCst);
        }
    }

    /// Hands the frames that `gate` releases to the apply stage. Returns whether there were any.
    pub fn release_frames(&self, gate: &mut QuorumGate) -> bool {
        let mut committed = self.committed.lock();
        let initial_count = committed.len();
        committed.extend(std::iter::from_fn(|| gate.release()));
        committed.len() > initial_count
    }

    /// Makes `position` the end of `log` and of all queues. See [`Database::discard_frames`].
    pub fn rewind(&self, log: &Arc<Log>, position: LogPosition) -> Result<(), StorageError> {
        let (mut writer, mut witness) = (self.writer.lock(), self.witness.lock());
        log.cut(position, &mut writer, &mut witness.0)?;
        let applier = self.applier.lock();
        self.appended.lock().position = position;
        self.next_witness_lsn.store(position.lsn, SeqCst);
        let mut gate = self.gate.lock();
        let released = std::mem::take(&mut *self.committed.lock());
        *gate = gate.rewind(applier.replayer.get_state(), &released, position.lsn);
        self.unapplied_bytes.store(gate.get_held_bytes(), SeqCst);
        self.release_frames(&mut gate);
        Ok(())
    }

    /// Drops all unanswered and future requests, which reports their outcome as unknown.
    pub fn abandon_requests(&self) {
        self.is_abandoned.store(true, SeqCst);
        self.submissions.lock().clear();
        *self.load_request.lock() = None;
        self.completions.lock().clear();
    }
}

impl Database {
    /// Returns whether the frames that are not yet applied fit in their memory budget.
    pub(crate) fn has_pipeline_capacity(&self) -> bool {
        self.pipeline.get_unapplied_bytes() < self.options.get_pipeline_budget_bytes()
    }

    /// Returns whether all appended frames are durable, and applied if they are committed.
    pub(crate) fn is_drained(&self) -> bool {
        self.log.get_durable_position() == self.get_appended_position()
            && self.get_applied_lsn() >= self.get_quorum_lsn()
    }

    pub(crate) fn run_sequence(&self) -> bool {
        let pipeline = &self.pipeline;
        let mut sequencer = pipeline.sequencer.lock();
        let Some(sequencer) = sequencer.as_mut() else {
            let submissions = std::mem::take(&mut *pipeline.submissions.lock());
            let has_work = !submissions.is_empty();
            for submission in submissions {
                submission.reject(Error::new(
                    ErrorCode::TryAgain,
                    "the node has stopped accepting writes",
                ));
            }
            return has_work;
        };
        // Set before the progress of the apply stage is read, so that no wake-up is lost.
        pipeline.is_sequencer_waiting.store(true, SeqCst);
        if !self.has_pipeline_capacity() || pipeline.is_paused.load(SeqCst) {
            return false;
        }
        let mut submissions = pipeline.take_submissions();
        let has_submissions = !submissions.is_empty();
        let input = SequencerInput {
            now: self.clock.get_monotonic_time(),
            unix_time: self.clock.get_unix_time(),
            applied_lsn: self.get_applied_lsn(),
            commit_id_expiry_lsn: pipeline.commit_id_expiry_lsn.load(SeqCst),
            unapplied_bytes: pipeline.get_unapplied_bytes() as usize,
            disk_refusal: self.get_disk_refusal(),
            staged_imports: &pipeline.staged_imports.load(),
            prefetch_pins: &pipeline.prefetch_pins,
            options: &self.options,
        };
        let mut completions = sequencer.sequence(&input, &mut submissions);
        pipeline.restore_submissions(submissions);
        let load_request = sequencer.take_load_request(input.applied_lsn);
        let has_load_request = load_request.is_some();
        if has_load_request {
            *pipeline.load_request.lock() = load_request;
            self.signals.load.notify();
        }
        if self.is_synchronous() {
            sequencer.require_new_frame(self.get_appended_position().lsn, &mut completions);
        }
        pipeline
            .is_sequencer_waiting
            .store(sequencer.is_waiting_for_apply(), SeqCst);
        let frames = sequencer.take_frames();
        let (has_frames, has_completions) = (!frames.is_empty(), !completions.is_empty());
        let first_lsn = completions.first().map(|completion| completion.lsn);
        pipeline.completions.lock().extend(completions);
        if has_frames {
            pipeline.append(frames);
        }
        // Rejections and duplicates may rest only on frames that are already applied.
        if first_lsn.is_some_and(|lsn| lsn <= self.get_applied_lsn()) {
            self.send_completions();
        }
        has_submissions || has_frames || has_completions || has_load_request
    }

    pub(crate) fn run_load(&self) -> bool {
        let Some(mut request) = self.pipeline.load_request.lock().take() else {
            return false;
        };
        let submission = &mut request.submission;
        if let WriteRequest::Commits(batch) = &mut submission.request {
            let pin = self.pipeline.prefetch_pins.load_full();
            batch.load_turn(submission.outcomes.len(), pin, &self.get_view());
        }
        // An error means that the epoch has ended, and the outcome is reported as unknown.
        let _ = request.sender.send(request.submission);
        self.signals.sequence.notify();
        true
    }

    pub(crate) fn run_write(&self) -> Result<bool, StorageError> {
        let mut writer = self.pipeline.writer.lock();
        let batches = std::mem::take(&mut self.pipeline.appended.lock().batches);
        if batches.is_empty() {
            return Ok(false);
        }
        writer.set_deferrable(!self.is_sync_awaited());
        let group = writer.write_group(&batches)?;
        let mut gate = self.pipeline.gate.lock();
        gate.hold(group.get_batches().iter().cloned());
        self.pipeline.release_frames(&mut gate);
        drop(gate);
        self.pipeline.synced.lock().push(group);
        Ok(true)
    }

    pub(crate) fn run_witness(&self) -> Result<bool, StorageError> {
        let (witness, recorded_at) = &mut *self.pipeline.witness.lock();
        let groups = std::mem::take(&mut *self.pipeline.synced.lock());
        let (now, quorum_lsn) = (
            self.clock.get_monotonic_time(),
            self.pipeline.gate.lock().quorum_lsn,
        );
        let is_quorum_due = || {
            let recorded_lsn = witness.get_quorum_lsn();
            let durable_lsn = self.log.get_durable_position().lsn;
            self.is_synchronous()
                && recorded_lsn < self.get_quorum_lsn()
                && (now >= *recorded_at + QUORUM_RECORD_DELAY
                    || self
                        .pipeline
                        .gate
                        .lock()
                        .has_unstored_membership(durable_lsn))
        };
        if groups.is_empty() && !is_quorum_due() {
            return Ok(false);
        }
        *recorded_at = now;
        if let Some(batch) = groups.iter().flat_map(SyncedGroup::get_batches).last() {
            self.pipeline
                .next_witness_lsn
                .store(batch.get_last().lsn, SeqCst);
        }
        let position = witness.record_with_quorum(&groups, quorum_lsn)?;
        self.durable_lsn.send_replace(position.lsn);
        let mut gate = self.pipeline.gate.lock();
        gate.record_stored_quorum(witness.get_quorum_lsn());
        // Retiring the last synchronous membership opens the gate.
        self.pipeline.release_frames(&mut gate);
        Ok(true)
    }

    pub(crate) fn send_completions(&self) {
        let mut queue = self.pipeline.completions.lock();
        let applied_lsn = self.get_applied_lsn();
        let count = queue.partition_point(|completion| completion.lsn <= applied_lsn);
        let completions: Vec<Completion> = queue.drain(..count).collect();
        drop(queue);
        completions.into_iter().for_each(Completion::send);
    }
}
