//! The stages that a frame passes: sequence, write, witness, apply and publish.
//!
//! Each stage owns its state behind a mutex and hands over through a queue, so group `n + 1` is
//! written and replayed while group `n` is witnessed. A step takes whatever has arrived since the
//! last one, and returns the stages that it has given work.

mod append_queue;
mod apply;
mod awaited_lsns;
mod delays;
mod import;
mod publish;
mod replay_queue;
mod replies;
mod role;
mod sequence;
mod submissions;
mod witness;
mod write;
mod writers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use waybill_vfs::StorageError;
use waybill_wal::{Log, LogPosition, OpenedLog, Packer};

use self::append_queue::AppendQueue;
use self::apply::Applier;
pub(crate) use self::apply::LOG_OFFSET_TOLERANCE_BYTES;
use self::delays::CommitDelays;
pub(crate) use self::delays::MAX_UNREPORTED_DELAY;
use self::publish::ReplayedSteps;
use self::replay_queue::ReplayQueue;
use self::replies::ReplyQueue;
pub(crate) use self::role::Role;
use self::submissions::SubmissionQueue;
use self::writers::LogWriters;
use crate::commit::{PrefetchPins, Sequencer};
use crate::memory_budget::MemoryBudget;
use crate::quorum_gate::QuorumGate;
use crate::replay::{ImportStager, Replayer};
use crate::{Database, DatabaseOptions};

/// The stages' states and the queues between them, in the order in which they may be locked.
pub(crate) struct Pipeline {
    /// `None` unless this node is the primary.
    pub sequencer: Mutex<Option<Sequencer>>,
    packer: Mutex<Packer>,
    writers: LogWriters,
    pub applier: Mutex<Applier>,
    replayed: Mutex<ReplayedSteps>,

    submissions: SubmissionQueue,
    appended: Mutex<AppendQueue>,
    pub replay_queue: Mutex<ReplayQueue>,
    pub replies: ReplyQueue,
    pub commit_delays: Mutex<CommitDelays>,

    pub prefetch_pins: PrefetchPins,
    pub read_set_budget: Arc<MemoryBudget>,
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
}

impl Pipeline {
    pub fn new(
        log: OpenedLog,
        replayer: Replayer,
        gate: QuorumGate,
        options: &DatabaseOptions,
    ) -> Self {
        Self {
            sequencer: Mutex::default(),
            appended: Mutex::new(AppendQueue::new(log.report.last)),
            packer: Mutex::default(),
            writers: LogWriters::new(log.writer, log.witness),
            import_stager: replayer.get_import_stager().clone(),
            applier: Mutex::new(Applier::new(replayer)),
            replayed: Mutex::default(),
            submissions: SubmissionQueue::default(),
            read_set_budget: MemoryBudget::new(options.get_memory_plan().get_read_set_bytes()),
            replies: ReplyQueue::default(),
            commit_delays: Mutex::default(),
            prefetch_pins: PrefetchPins::default(),
            appended_bytes: AtomicU64::new(0),
            role: Mutex::default(),
            unapplied_bytes: gate.get_held_bytes().into(),
            replay_queue: Mutex::new(ReplayQueue::new(gate)),
            is_paused: AtomicBool::new(false),
            is_apply_stalled: AtomicBool::new(false),
            is_sequencer_waiting: AtomicBool::new(false),
            is_checkpoint_requested: AtomicBool::new(false),
        }
    }

    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes.load(SeqCst)
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.unapplied_bytes.load(SeqCst)
    }

    /// Returns a lower bound of the part of [`Self::get_appended_bytes`] that is applied or discarded.
    fn get_applied_bytes(&self) -> u64 {
        (self.get_appended_bytes()).saturating_sub(self.get_unapplied_bytes())
    }

    /// Makes `position` the end of `log` and of all queues. See [`Database::discard_frames`].
    pub fn rewind(&self, log: &Arc<Log>, position: LogPosition) -> Result<(), StorageError> {
        let _writers = self.writers.cut_log(log, position)?;
        let (applier, replayed) = (self.applier.lock(), self.replayed.lock());
        self.appended.lock().position = position;
        let queued_bytes =
            (self.replay_queue.lock()).rewind(applier.replayer.get_state(), position.lsn);
        let replayed_bytes: u64 = replayed.iter().map(|step| step.frame_bytes).sum();
        (self.unapplied_bytes).store(replayed_bytes + queued_bytes, SeqCst);
        Ok(())
    }

    /// Drops all unanswered and future requests, which reports their outcome as unknown.
    pub fn abandon_requests(&self) {
        self.submissions.abandon_all();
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
