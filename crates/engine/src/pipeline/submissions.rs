//! The writes of clients, on their way to the sequencer.

use std::collections::VecDeque;

use parking_lot::Mutex;
use waybill_store::IoMode;

use crate::commit::{LoadRequest, Submission};
use crate::{CommitBatch, CompletionQueue, Database, PendingOutcomes, Stage, WriteRequest};

/// The commits of one sequencer step take about this much memory. A whole backlog in one step
/// would pass the later stages as one group, and leave all but one of them idle.
const SEQUENCE_STEP_BYTES: usize = 256 << 10;

/// The input of the sequence and load stages.
#[derive(Default)]
pub(super) struct SubmissionQueue(Mutex<State>);

#[derive(Default)]
struct State {
    submissions: VecDeque<Submission>,
    load_request: Option<LoadRequest>,
    /// Whether the stages have stopped permanently.
    is_abandoned: bool,
}

impl SubmissionQueue {
    /// Returns whether the sequencer must be woken.
    fn push(&self, submission: Submission) -> bool {
        let mut state = self.0.lock();
        if state.is_abandoned {
            return false;
        }
        state.submissions.push_back(submission);
        state.submissions.len() == 1
    }

    /// Returns the submissions for one step of the sequencer, and whether more are queued.
    pub fn take_step(&self) -> (VecDeque<Submission>, bool) {
        let queue = &mut self.0.lock().submissions;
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
        (queue.drain(..count).collect(), !queue.is_empty())
    }

    pub fn take_all(&self) -> VecDeque<Submission> {
        std::mem::take(&mut self.0.lock().submissions)
    }

    /// Makes `submissions` the first of the next step.
    pub fn restore(&self, mut submissions: VecDeque<Submission>) {
        if !submissions.is_empty() {
            let queue = &mut self.0.lock().submissions;
            submissions.append(queue);
            *queue = submissions;
        }
    }

    pub fn set_load_request(&self, request: LoadRequest) {
        self.0.lock().load_request = Some(request);
    }

    pub fn take_load_request(&self) -> Option<LoadRequest> {
        self.0.lock().load_request.take()
    }

    /// Reports the outcomes of all queued and future submissions as unknown.
    pub fn abandon_all(&self) {
        *self.0.lock() = State {
            is_abandoned: true,
            ..State::default()
        };
    }
}

impl Database {
    /// Reads the rows that `batch` needs. Returns `false` if `io_mode` forbids a necessary disk
    /// read, or that many lookups.
    #[must_use]
    pub fn prefetch(&self, batch: &mut CommitBatch, io_mode: IoMode) -> bool {
        let pin = self.pipeline.prefetch_pins.load_full();
        let budget = &self.pipeline.read_set_budget;
        batch
            .prefetch(pin, &self.load_view(), &self.commit_ids, io_mode, budget)
            .is_ok()
    }

    /// Looks up the rows that `part` inserts. It blocks on the disk, and should directly precede the submission.
    pub fn prefetch_part(&self, part: &mut crate::ImportPart) {
        let pin = self.pipeline.prefetch_pins.load_full();
        part.inserts.look_up_rows(pin, &self.get_view());
    }

    /// Queues a write. The commits of one client take effect in the order of these calls, except as
    /// [`CommitBatch::add_commit`] notes, and so do the other writes. Commits should be prefetched.
    /// The caller bounds the memory of its outstanding requests.
    pub fn submit(&self, request: WriteRequest) -> PendingOutcomes {
        self.enqueue_submission(request, None)
    }

    /// As [`Self::submit`], with the outcomes delivered through `queue`.
    pub fn submit_with_queue(
        &self,
        request: WriteRequest,
        queue: &CompletionQueue,
    ) -> PendingOutcomes {
        self.enqueue_submission(request, Some(queue.clone()))
    }

    fn enqueue_submission(
        &self,
        request: WriteRequest,
        queue: Option<CompletionQueue>,
    ) -> PendingOutcomes {
        let (submission, outcomes) = Submission::new(request, queue);
        if self.pipeline.submissions.push(submission) {
            self.signals.wake_stage(Stage::Sequence);
        }
        outcomes
    }
}
