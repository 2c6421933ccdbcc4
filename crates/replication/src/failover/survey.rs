//! Sends one request to several nodes and collects their answers.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::{Action, Channel, MemberState, Message};
use crate::{NodeState, Role};

/// One message and its answer, on a connection of their own.
pub struct Call {
    /// Names the call in [`Supervisor::finish_call`](crate::Supervisor::finish_call).
    pub id: CallId,
    /// The node to connect to.
    pub address: String,
    /// The bytes to and from that node.
    pub channel: Channel,
}

/// Identifies a [`Call`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallId {
    /// Asks the preferred upstream whether the follower could resume there.
    Probe,
    /// Belongs to a round of requests to the voters.
    Survey {
        /// Counts the rounds of one process.
        round: u64,
        /// When the round started.
        started_at: Duration,
    },
}

impl Call {
    pub(crate) fn new(id: CallId, address: String, message: &Message) -> Self {
        let mut channel = Channel::for_upstream();
        channel.output.push_message(message);
        Self {
            id,
            address,
            channel,
        }
    }

    /// Returns the answer, or `None` if more bytes are needed.
    pub fn take_answer(&mut self) -> Result<Option<Message>, String> {
        let decoded = self.channel.input.decode_message();
        Ok(decoded
            .map_err(|error| error.to_string())?
            .map(|(message, _)| message))
    }
}

/// The current round of requests. Starting a round discards the answers of the previous one.
pub(crate) struct Survey {
    node: Arc<NodeState>,
    round: u64,
    started_at: Duration,
    unstarted: VecDeque<Call>,
    unfinished_count: usize,
    answers: Vec<MemberState>,
    /// A decaying maximum of the time that answers take, including those that came too late.
    latency: Duration,
}

impl Survey {
    pub fn new(node: Arc<NodeState>) -> Self {
        Self {
            node,
            round: 0,
            started_at: Duration::ZERO,
            unstarted: VecDeque::new(),
            unfinished_count: 0,
            answers: Vec::new(),
            latency: Duration::ZERO,
        }
    }

    /// Sends `action` to each of `addresses` but the node's own.
    pub fn ask_nodes(&mut self, now: Duration, action: Action, mut addresses: BTreeSet<String>) {
        addresses.remove(&self.node.options.advertise_address);
        self.round += 1;
        (self.started_at, self.unfinished_count) = (now, 0);
        self.answers.clear();
        let record = self.node.get_record();
        let Some(database_id) = record.get_database_id() else {
            return;
        };
        let id = CallId::Survey {
            round: self.round,
            started_at: now,
        };
        let request = Message::Request {
            database_id,
            sender: self.node.get_peer(),
            primary_term: (record.role == Role::Primary).then_some(record.term),
            action,
        };
        self.unfinished_count = addresses.len();
        (self.unstarted).extend(
            addresses
                .into_iter()
                .map(|address| Call::new(id, address, &request)),
        );
    }

    pub fn take_call(&mut self) -> Option<Call> {
        self.unstarted.pop_front()
    }

    pub fn record_answer(
        &mut self,
        now: Duration,
        round: u64,
        started_at: Duration,
        answer: Option<Message>,
    ) {
        let is_current = round == self.round;
        self.unfinished_count -= usize::from(is_current);
        if let Some(Message::Response(state)) = answer {
            self.latency = (self.latency * 15 / 16).max(now.saturating_sub(started_at));
            // Several addresses can lead to one node, and an old one to this node.
            let node_id = state.peer.node_id;
            let is_new = node_id != self.node.get_record().node_id
                && (self.answers.iter()).all(|other| other.peer.node_id != node_id);
            if is_current && is_new {
                self.answers.push(state);
            }
        }
    }

    pub fn get_answers(&self) -> &[MemberState] {
        &self.answers
    }

    /// Returns whether each call has been answered or has failed.
    pub fn is_complete(&self) -> bool {
        self.unfinished_count == 0
    }

    /// Returns the time after which a missing answer is unlikely to arrive.
    pub fn get_due_time(&self) -> Duration {
        self.started_at + (self.node.options.timings.election_timeout / 5).max(2 * self.latency)
    }
}
