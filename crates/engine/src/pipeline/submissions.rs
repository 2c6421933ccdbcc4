//! The writes of clients, on their way to the sequencer.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use waybill_store::IoMode;

use crate::commit::{LoadRequest, Submission};
use crate::{CommitBatch, CompletionQueue, Database, PendingOutcomes, Stage, WriteRequest};

/// The commits of one sequencer step take about this much memory. A whole backlog in one step
/// would pass the later stages as one group, and leave all but one of them idle.
const SEQUENCE_STEP_BYTES: usize = 256 << 10;
/// Several times what arrives between two steps at the peak rate.
const LONG_QUEUE_LENGTH: usize = 1024;

/// The input of the sequence and load stages.
#[derive(Default)]
pub(super) struct SubmissionQueue {
    state: Mutex<State>,
    /// Whether the queue has not been empty since it had [`LONG_QUEUE_LENGTH`] submissions.
    is_long: AtomicBool,
}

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
        let mut state = self.state.lock();
        if state.is_abandoned {
            return false;
        }
        state.submissions.push_back(submission);
        if state.submissions.len() >= LONG_QUEUE_LENGTH {
            self.is_long.store(true, Relaxed);
        }
        state.submissions.len() == 1
    }

    /// Returns the submissions for one step of the sequencer, and whether more are queued.
    pub fn take_step(&self) -> (VecDeque<Submission>, bool) {
        let queue = &mut self.state.lock().submissions;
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
        if count == queue.len() {
            self.is_long.store(false, Relaxed);
        }
        (queue.drain(..count).collect(), !queue.is_empty())
    }

    pub fn take_all(&self) -> VecDeque<Submission> {
        std::mem::take(&mut self.state.lock().submissions)
    }

    /// Makes `submissions` the first of the next step.
    pub fn restore(&self, mut submissions: VecDeque<Submission>) {
        if !submissions.is_empty() {
            let queue = &mut self.state.lock().submissions;
            submissions.append(queue);
            *queue = submissions;
        }
    }

    pub fn set_load_request(&self, request: LoadRequest) {
        self.state.lock().load_request = Some(request);
    }

    pub fn take_load_request(&self) -> Option<LoadRequest> {
        self.state.lock().load_request.take()
    }

    /// Reports the outcomes of all queued and future submissions as unknown.
    pub fn abandon_all(&self) {
        *self.state.lock() = State {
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
        self.enqueue_submission(request, None, None)
    }

    /// As [`Self::submit`], with the outcomes delivered through `queue`. `permit` is released once the
    /// sequencer has taken the request.
    pub fn submit_with_queue(
        &self,
        request: WriteRequest,
        queue: &CompletionQueue,
        permit: Option<OwnedSemaphorePermit>,
    ) -> PendingOutcomes {
        self.enqueue_submission(request, Some(queue.clone()), permit)
    }

    /// Returns whether writes have been arriving faster than the sequencer takes them.
    #[inline]
    pub fn is_sequencer_behind(&self) -> bool {
        self.pipeline.submissions.is_long.load(Relaxed)
    }

    fn enqueue_submission(
        &self,
        request: WriteRequest,
        queue: Option<CompletionQueue>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> PendingOutcomes {
        let (mut submission, outcomes) = Submission::new(request, queue);
        submission.permit = permit;
        if self.pipeline.submissions.push(submission) {
            self.signals.wake_stage(Stage::Sequence);
        }
        outcomes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_is_long_from_any_push_beyond_its_limit_until_it_is_empty() {
        let create_submission = |_| Submission::new(WriteRequest::BeginImport, None).0;
        let queue = SubmissionQueue::default();
        queue.push(create_submission(0));
        assert!(!queue.is_long.load(Relaxed));
        queue.restore((0..LONG_QUEUE_LENGTH).map(create_submission).collect());
        queue.push(create_submission(0));
        assert!(queue.is_long.load(Relaxed));
        assert!(!queue.take_step().1);
        assert!(!queue.is_long.load(Relaxed));
    }
}
