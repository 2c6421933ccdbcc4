//! The part of one stream in the rounds of [`crate::read_barrier`].

use std::time::Duration;

use crate::NodeState;
use crate::protocol::{Mark, Message, Timestamp};

#[derive(Default)]
pub(super) struct StreamBarrier {
    /// The follower's time in its unanswered request, and when that arrived.
    request: Option<(Timestamp, Duration)>,
    /// The time of the last heartbeat with a `ReportRequest`.
    probed_at: Option<Timestamp>,
    /// The time of the last heartbeat that the follower has answered.
    answered_at: Option<Timestamp>,
    /// To be sent after the next heartbeat, which must not be delayed.
    pub messages: Vec<Message>,
}

impl StreamBarrier {
    pub fn record_request(&mut self, follower_time: Timestamp, now: Duration) {
        self.request = Some((follower_time, now));
    }

    pub fn record_answer(&mut self, heartbeat_time: Option<Timestamp>) {
        self.answered_at = heartbeat_time;
    }

    /// Queues the messages that are due. `has_vote` tells whether the follower's answers count
    /// towards a quorum of this node.
    pub fn queue_messages(
        &mut self,
        node: &NodeState,
        now: Duration,
        has_vote: impl FnOnce() -> bool,
    ) {
        if let Some((time, received_at)) = self.request
            && let Some(lsn) = node.poll_latest_lsn(received_at)
        {
            self.request = None;
            self.messages.push(Message::LatestLsn(Mark { time, lsn }));
        }
        if let Some(pending_time) = node.read_barrier.get_pending_time()
            && self.probed_at <= self.answered_at.min(Some(pending_time))
            && has_vote()
        {
            self.probed_at = Some(now.into());
            self.messages.push(Message::ReportRequest);
        }
    }
}
