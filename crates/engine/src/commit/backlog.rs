//! The batches that are too expensive for one turn of the sequencer.
//!
//! A few bytes of request can read or rewrite megabytes of rows. Such a batch waits here without
//! its rows, and so do the later batches of its client. The clients take turns: the load stage reads
//! the rows of a few commits, the sequencer runs those, and the next turn begins once their frames
//! are applied. The memory and the delay of other commits are thus those of one turn.
//!
//! Small batches come here too, if their prefetch has become outdated in an overload. Their turns do not
//! wait for replay, and a client has all its turns in a row. Otherwise its new batches would keep it here.

use std::collections::{BTreeMap, VecDeque};

use tokio::sync::oneshot;
use waybill_wal::Lsn;

use super::Submission;

/// Identifies the sender of batches that must take effect in order.
pub type ClientId = u64;

/// The bytes that a batch may read, and then copy or log, in one turn. A turn has at least one commit.
pub(super) const TURN_BYTES: usize = 1 << 20;
/// A turn that reads, copies and logs no more than this delays no other commit.
const SHORT_TURN_BYTES: usize = TURN_BYTES / 16;

/// A batch whose next rows the load stage must read.
pub(crate) struct LoadRequest {
    pub submission: Submission,
    pub sender: oneshot::Sender<Submission>,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The queue of the client whose turn it is lacks its first batch.
    queues: BTreeMap<ClientId, VecDeque<Submission>>,
    /// The clients that wait for a turn.
    waiting_clients: VecDeque<ClientId>,
    loading: Option<oneshot::Receiver<Submission>>,
    /// The end of the log after the last turn that was not short.
    last_turn_lsn: Lsn,
    /// The further turns that the client of the last one gets at once, while they are short.
    remaining_turn_count: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    #[inline]
    pub fn contains_client(&self, client_id: ClientId) -> bool {
        self.queues.contains_key(&client_id)
    }

    /// Queues `submission` behind the other batches of its client.
    pub fn push_submission(&mut self, client_id: ClientId, mut submission: Submission) {
        submission.release_rows();
        let queue = self.queues.entry(client_id).or_insert_with(|| {
            self.waiting_clients.push_back(client_id);
            VecDeque::new()
        });
        queue.push_back(submission);
    }

    /// Begins the next turn if the last one was short or is applied.
    pub fn begin_turn(&mut self, applied_lsn: Lsn) -> Option<LoadRequest> {
        if self.loading.is_some() || applied_lsn < self.last_turn_lsn {
            return None;
        }
        let client_id = self.waiting_clients.pop_front()?;
        let queue = self.queues.get_mut(&client_id);
        let queue = queue.expect("a waiting client has a queue");
        let submission = queue.pop_front();
        // The batches that arrive later wait for the other clients.
        self.remaining_turn_count =
            (self.remaining_turn_count.checked_sub(1)).unwrap_or(queue.len());
        let (sender, receiver) = oneshot::channel();
        self.loading = Some(receiver);
        Some(LoadRequest {
            submission: submission.expect("a waiting client has a batch"),
            sender,
        })
    }

    /// Returns the batch of the current turn once it is loaded. [`Self::end_turn`] must follow.
    pub fn take_loaded_submission(&mut self) -> Option<Submission> {
        let submission = self.loading.as_mut()?.try_recv().ok()?;
        self.loading = None;
        Some(submission)
    }

    /// Ends the turn of `client_id`, which has taken `turn_bytes`, and whose frames end at `lsn`.
    pub fn end_turn(
        &mut self,
        client_id: ClientId,
        unfinished: Option<Submission>,
        turn_bytes: usize,
        lsn: Lsn,
    ) {
        if turn_bytes > SHORT_TURN_BYTES {
            (self.last_turn_lsn, self.remaining_turn_count) = (lsn, 0);
        }
        let queue = self.queues.get_mut(&client_id);
        let queue = queue.expect("a client keeps its queue during its turn");
        if let Some(mut submission) = unfinished {
            submission.release_rows();
            queue.push_front(submission);
        }
        if queue.is_empty() {
            self.queues.remove(&client_id);
        } else if self.remaining_turn_count > 0 {
            self.waiting_clients.push_front(client_id);
        } else {
            self.waiting_clients.push_back(client_id);
        }
    }
}
