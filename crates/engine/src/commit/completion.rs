//! The outcomes of a write, on their way from the sequencer back to its connection.

use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::sync::{mpsc, oneshot};
use waybill_protocol::{Error, ErrorCode};
use waybill_wal::Lsn;

use super::{CommitBatch, Outcome};

/// A larger batch is freed as soon as it is sequenced, because its rows count against a budget.
const MAX_RETURNED_BATCH_BYTES: usize = 32 << 10;

pub(super) type Outcomes = Vec<Result<Outcome, Error>>;

/// Delivers outcomes on the thread that waits for them. A group then costs one wake-up per thread
/// instead of one per write, and each batch is freed by the thread that allocated it.
#[derive(Clone, Debug)]
pub struct CompletionQueue(mpsc::UnboundedSender<Vec<Completion>>);

impl CompletionQueue {
    /// Returns a queue, and the task that the waiting thread must run.
    pub fn new() -> (Self, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::unbounded_channel::<Vec<Completion>>();
        let delivery = async move {
            while let Some(completions) = receiver.recv().await {
                completions.into_iter().for_each(Completion::deliver);
            }
        };
        (Self(sender), delivery)
    }
}

/// The sending side of [`PendingOutcomes`]. Dropping it reports the outcomes as unknown.
pub(super) struct OutcomeSender {
    channel: oneshot::Sender<Outcomes>,
    queue: Option<CompletionQueue>,
}

impl OutcomeSender {
    pub fn new(outcome_count: usize, queue: Option<CompletionQueue>) -> (Self, PendingOutcomes) {
        let (channel, receiver) = oneshot::channel();
        let pending = PendingOutcomes {
            receiver,
            outcome_count,
        };
        (Self { channel, queue }, pending)
    }
}

/// Outcomes that are withheld until the frame at `lsn` is committed. Errors and duplicates are
/// withheld too, because they can rest on a commit that is not durable yet.
pub(crate) struct Completion {
    pub lsn: Lsn,
    /// Whether that frame must also be applied, because later writes are bound to the published
    /// catalog and imports.
    pub needs_publication: bool,
    pub(super) outcomes: Outcomes,
    pub(super) sender: OutcomeSender,
    /// The sequenced batch, which is only carried back to be freed.
    pub(super) batch: Option<CommitBatch>,
}

impl Completion {
    /// Returns whether an outcome says more than that the client should try again.
    pub fn depends_on_state(&self) -> bool {
        let is_retry = |error: &Error| error.code == ErrorCode::TryAgain;
        !self
            .outcomes
            .iter()
            .all(|outcome| outcome.as_ref().is_err_and(is_retry))
    }

    /// Releases the pin and the reservation of the batch.
    pub(super) fn release_read_set(&mut self) {
        self.batch.take_if(|batch| {
            batch.read_set = None;
            batch.arena.capacity() > MAX_RETURNED_BATCH_BYTES
        });
    }

    /// Sends `completions` as one message per queue.
    pub fn send_all(completions: impl IntoIterator<Item = Self>) {
        let mut messages: Vec<(CompletionQueue, Vec<Self>)> = Vec::new();
        for completion in completions {
            let Some(queue) = &completion.sender.queue else {
                completion.deliver();
                continue;
            };
            let mut candidates = messages.iter_mut();
            match candidates.find(|message| message.0.0.same_channel(&queue.0)) {
                Some(message) => message.1.push(completion),
                None => messages.push((queue.clone(), vec![completion])),
            }
        }
        for (queue, completions) in messages {
            // An error means that the waiting thread has stopped.
            let _ = queue.0.send(completions);
        }
    }

    pub(super) fn deliver(self) {
        // An error means that the client has disconnected.
        let _ = self.sender.channel.send(self.outcomes);
    }
}

/// Resolves to one result per command of a `WriteRequest`, once those are committed. They are
/// visible once [`Database::get_acknowledged_lsn`](crate::Database::get_acknowledged_lsn) is applied.
#[derive(Debug)]
pub struct PendingOutcomes {
    receiver: oneshot::Receiver<Outcomes>,
    outcome_count: usize,
}

impl Future for PendingOutcomes {
    type Output = Outcomes;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcomes> {
        Pin::new(&mut self.receiver).poll(context).map(|result| {
            result.unwrap_or_else(|_| {
                let message =
                    "the node stopped before the write was confirmed; resend it with the same id";
                vec![Err(Error::new(ErrorCode::Unknown, message)); self.outcome_count]
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::Waker;

    use super::*;

    #[test]
    fn each_queue_delivers_its_own_outcomes_and_a_stopped_one_reports_them_as_unknown() {
        let context = &mut Context::from_waker(Waker::noop());
        let [(running, delivery), (stopped, stopped_delivery)] =
            [(); 2].map(|()| CompletionQueue::new());
        drop(stopped_delivery);
        let queues = [Some(running.clone()), Some(stopped), None, Some(running)];
        let (mut completions, mut receivers) = (Vec::new(), Vec::new());
        for (lsn, queue) in (1..).zip(queues) {
            let (sender, receiver) = OutcomeSender::new(1, queue);
            receivers.push(receiver);
            completions.push(Completion {
                lsn,
                needs_publication: false,
                outcomes: vec![Ok(Outcome::Committed(lsn))],
                sender,
                batch: None,
            });
        }

        Completion::send_all(completions);

        assert!(pin!(&mut receivers[0]).poll(context).is_pending());
        let _ = pin!(delivery).poll(context);
        let results = receivers.into_iter().map(|receiver| {
            let outcomes = pin!(receiver).poll(context);
            outcomes.map(|mut outcomes| outcomes.remove(0).map_err(|error| error.code))
        });
        let expected = [Ok(1), Err(ErrorCode::Unknown), Ok(3), Ok(4)];
        assert!(results.eq(expected.map(|result| Poll::Ready(result.map(Outcome::Committed)))));
    }
}
