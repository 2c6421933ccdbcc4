//! The stages that a frame passes: sequence, write, witness, apply and publish.
//!
//! Each stage owns its state behind a mutex and hands over through a queue, so group `n + 1` is
//! written and replayed while group `n` is witnessed. A step takes whatever has arrived since the
//! last one, and returns the stages that it has given work.

mod apply;
mod awaited_lsns;
mod delays;
mod import;
mod publish;
mod replies;
mod role;
mod sequence;
mod witness;
mod write;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_vfs::StorageError;
use waybill_wal::{
    FrameBatch, Log, LogPosition, LogWriter, Lsn, OpenedLog, SyncedGroup, WitnessWriter,
};

use self::apply::Applier;
pub(crate) use self::apply::LOG_OFFSET_TOLERANCE_BYTES;
use self::delays::CommitDelays;
pub(crate) use self::delays::MAX_UNREPORTED_DELAY;
use self::publish::ReplayedSteps;
use self::replies::ReplyQueue;
pub(crate) use self::role::Role;
use crate::commit::{LoadRequest, PrefetchPins, ReadSetBudget, Sequencer, Submission};
use crate::quorum_gate::QuorumGate;
use crate::replay::{ImportStager, Replayer};
use crate::runtime::overlap::OverlapPolicy;
use crate::{Database, DatabaseOptions};

/// Frames that wait for the log writer.
pub(crate) struct AppendQueue {
    batches: Vec<FrameBatch>,
    /// The length of the prefix of `batches` that the apply stage may already take.
    offered_count: usize,
    /// The last frame ever appended.
    pub position: LogPosition,
    /// The LSNs that readers wait for.
    awaited_lsns: BTreeSet<Lsn>,
}

/// The stages' states and the queues between them, in the order in which they may be locked.
pub(crate) struct Pipeline {
    /// `None` unless this node is the primary.
    pub sequencer: Mutex<Option<Sequencer>>,
    writer: Mutex<LogWriter>,
    /// With the time of its last write.
    witness: Mutex<(WitnessWriter, Duration)>,
    pub applier: Mutex<Applier>,
    replayed: Mutex<ReplayedSteps>,

    pub submissions: Mutex<VecDeque<Submission>>,
    load_request: Mutex<Option<LoadRequest>>,
    pub appended: Mutex<AppendQueue>,
    overlap_policy: Mutex<OverlapPolicy>,
    synced: Mutex<Vec<SyncedGroup>>,
    pub gate: Mutex<QuorumGate>,
    /// The frames for the apply stage, which are committed once they are witnessed.
    committed: Mutex<VecDeque<FrameBatch>>,
    /// The LSNs at which a group that is not witnessed yet can end, in ascending order.
    group_end_lsns: Mutex<VecDeque<Lsn>>,
    pub replies: ReplyQueue,
    pub commit_delays: Mutex<CommitDelays>,

    pub prefetch_pins: PrefetchPins,
    pub read_set_budget: Arc<ReadSetBudget>,
    pub import_stager: Arc<ImportStager>,
    /// The length of all frames appended since the start, and of those that are not yet applied.
    appended_bytes: AtomicU64,
    unapplied_bytes: AtomicU64,
    /// It is [`Role::Primary`] while `sequencer` is set.
    pub role: Mutex<Role>,
    /// Whether the sequencer has work that the next apply step may unblock.
    is_sequencer_waiting: AtomicBool,
    /// Whether the store's pressure has stopped the apply stage.
    is_apply_stalled: AtomicBool,
    /// Whether submissions are left in their queue. Changes only under the lock of `sequencer`.
    pub is_paused: AtomicBool,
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
        let appended = AppendQueue {
            batches: Vec::new(),
            offered_count: 0,
            position: log.report.last,
            awaited_lsns: BTreeSet::new(),
        };
        Self {
            sequencer: Mutex::default(),
            writer: Mutex::new(log.writer),
            witness: Mutex::new((log.witness, Duration::ZERO)),
            import_stager: replayer.get_import_stager().clone(),
            applier: Mutex::new(Applier::new(replayer)),
            replayed: Mutex::default(),
            submissions: Mutex::default(),
            load_request: Mutex::default(),
            read_set_budget: ReadSetBudget::new(options.get_memory_plan().get_read_set_bytes()),
            appended: Mutex::new(appended),
            overlap_policy: Mutex::default(),
            synced: Mutex::default(),
            committed: Mutex::default(),
            group_end_lsns: Mutex::default(),
            replies: ReplyQueue::default(),
            commit_delays: Mutex::default(),
            prefetch_pins: PrefetchPins::default(),
            appended_bytes: AtomicU64::new(0),
            role: Mutex::default(),
            unapplied_bytes: gate.get_held_bytes().into(),
            gate: Mutex::new(gate),
            is_paused: AtomicBool::new(false),
            is_apply_stalled: AtomicBool::new(false),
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

    /// Lets the apply stage take all frames of `queue`, which the next group will contain. Returns
    /// whether the gate has released any.
    pub fn offer_frames(&self, queue: &mut AppendQueue) -> bool {
        let batches = &queue.batches[queue.offered_count..];
        queue.offered_count = queue.batches.len();
        let end_lsn = batches.last().map(|batch| batch.get_last().lsn);
        self.group_end_lsns.lock().extend(end_lsn);
        let mut gate = self.gate.lock();
        gate.hold(batches.iter().filter(|batch| !batch.is_empty()).cloned());
        self.release_frames(&mut gate)
    }

    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes.load(SeqCst)
    }

    /// Returns the length of the frames that wait for the log writer.
    pub fn get_unwritten_bytes(&self) -> u64 {
        self.appended
            .lock()
            .batches
            .iter()
            .map(|batch| batch.get_length() as u64)
            .sum()
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.unapplied_bytes.load(SeqCst)
    }

    /// Returns a lower bound of the part of [`Self::get_appended_bytes`] that is applied or discarded.
    fn get_applied_bytes(&self) -> u64 {
        (self.get_appended_bytes()).saturating_sub(self.get_unapplied_bytes())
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
        let replayed = self.replayed.lock();
        self.appended.lock().position = position;
        self.group_end_lsns.lock().clear();
        let mut gate = self.gate.lock();
        let released = std::mem::take(&mut *self.committed.lock());
        *gate = gate.rewind(applier.replayer.get_state(), &released, position.lsn);
        let replayed_bytes: u64 = replayed.iter().map(|step| step.frame_bytes).sum();
        self.unapplied_bytes
            .store(replayed_bytes + gate.get_held_bytes(), SeqCst);
        self.release_frames(&mut gate);
        Ok(())
    }

    /// Drops all unanswered and future requests, which reports their outcome as unknown.
    pub fn abandon_requests(&self) {
        self.is_abandoned.store(true, SeqCst);
        self.submissions.lock().clear();
        *self.load_request.lock() = None;
        self.replies.abandon_all();
    }
}

impl Database {
    /// Returns whether the frames that are not yet applied fit in their memory budget.
    pub(crate) fn has_pipeline_capacity(&self) -> bool {
        self.pipeline.get_unapplied_bytes() < self.options.get_memory_plan().get_pipeline_bytes()
    }

    /// Returns whether all appended frames are durable, and applied if they are committed.
    pub(crate) fn is_drained(&self) -> bool {
        self.log.get_durable_position() == self.get_appended_position()
            && self.get_applied_lsn() >= self.get_quorum_lsn()
    }
}
