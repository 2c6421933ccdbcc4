//! Sends one request to several nodes and collects their answers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::{Action, Channel, MemberState, Message};
use crate::{NodeId, NodeState, Peer};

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
    /// Belongs to a round of requests to the voters. The value counts such calls in one process.
    Survey(u64),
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

impl NodeState {
    /// Returns `None` if the node has no database.
    pub(crate) fn create_request(&self, action: Action) -> Option<Message> {
        let record = self.get_record();
        Some(Message::Request {
            database_id: record.get_database_id()?,
            sender: self.get_peer(),
            primary_term: self.get_shared().get_tracker().map(|tracker| tracker.term),
            action,
        })
    }
}

/// The current round of requests. Starting a round discards the answers of the previous one.
pub(crate) struct Survey {
    node: Arc<NodeState>,
    created_at: Duration,
    started_at: Duration,
    /// The calls of the current round have the numbers from this one on.
    first_call_number: u64,
    next_call_number: u64,
    unstarted: VecDeque<Call>,
    /// By call number. Includes earlier rounds, whose late answers still show a node's latency.
    unfinished: BTreeMap<u64, StartedCall>,
    answers: Vec<MemberState>,
    /// By address, so that one node's late answer never prolongs the wait for another node.
    latencies: BTreeMap<String, Latency>,
    /// Why the last call to each address of the current round has failed, and when it started.
    errors: BTreeMap<String, (String, Duration)>,
    /// The addresses whose hosts have answered or refused a call of the current round.
    reached_addresses: BTreeSet<String>,
    /// The address of a process that is exiting, until a call to it has ended.
    exiting_address: Option<String>,
}

pub(crate) struct StartedCall {
    pub address: String,
    pub started_at: Duration,
    is_description: bool,
}

/// The time that a node took for its last answers.
#[derive(Clone, Copy, Default)]
struct Latency {
    description: Duration,
    /// Of a vote or a pause, which also wait for the disk.
    action: Duration,
    answered_at: Duration,
    /// When the first call started that it has answered since the last failure.
    reachable_since: Option<Duration>,
    node_id: Option<NodeId>,
    is_copy: bool,
}

impl Survey {
    pub fn new(node: Arc<NodeState>, now: Duration) -> Self {
        Self {
            node,
            created_at: now,
            reached_addresses: BTreeSet::new(),
            started_at: Duration::ZERO,
            first_call_number: 0,
            next_call_number: 0,
            unstarted: VecDeque::new(),
            unfinished: BTreeMap::new(),
            answers: Vec::new(),
            latencies: BTreeMap::new(),
            errors: BTreeMap::new(),
            exiting_address: None,
        }
    }

    /// Sends `action` to each of `addresses` but the node's own.
    pub fn ask_nodes(&mut self, now: Duration, action: Action, mut addresses: BTreeSet<String>) {
        addresses.remove(&self.node.options.advertise_address);
        (self.started_at, self.first_call_number) = (now, self.next_call_number);
        self.answers.clear();
        self.reached_addresses.clear();
        self.errors.retain(|address, _| addresses.contains(address));
        let is_description = matches!(action, Action::Describe);
        let Some(request) = self.node.create_request(action) else {
            return;
        };
        for address in addresses {
            let id = CallId::Survey(self.next_call_number);
            (self.unstarted).push_back(Call::new(id, address.clone(), &request));
            let call = StartedCall {
                address,
                started_at: now,
                is_description,
            };
            self.unfinished.insert(self.next_call_number, call);
            self.next_call_number += 1;
        }
    }

    /// Shortens the wait for the process at `address`, whose port can stay open while it exits.
    pub fn record_exit(&mut self, address: String) {
        self.latencies.remove(&address);
        self.exiting_address = Some(address);
    }

    pub fn take_call(&mut self) -> Option<Call> {
        self.unstarted.pop_front()
    }

    /// Takes the result of a call, and returns that call.
    pub fn record_result(
        &mut self,
        now: Duration,
        call_number: u64,
        result: &io::Result<Message>,
    ) -> StartedCall {
        let call = (self.unfinished.remove(&call_number)).expect("a call finishes once");
        self.exiting_address
            .take_if(|address| *address == call.address);
        let is_refusal = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
        if call_number >= self.first_call_number && result.as_ref().err().is_none_or(is_refusal) {
            self.reached_addresses.insert(call.address.clone());
        }
        let error = match result {
            Ok(Message::Response(state)) => {
                self.errors.remove(&call.address);
                self.record_answer(now, call_number, &call, state);
                return call;
            }
            Ok(Message::Close(reason)) => reason.to_string(),
            Ok(_) => "an unexpected message arrived".to_owned(),
            Err(error) => error.to_string(),
        };
        self.latencies.remove(&call.address);
        (self.errors).insert(call.address.clone(), (error, call.started_at));
        call
    }

    fn record_answer(
        &mut self,
        now: Duration,
        call_number: u64,
        call: &StartedCall,
        state: &MemberState,
    ) {
        let latency = self.latencies.entry(call.address.clone()).or_default();
        (latency.answered_at, latency.node_id) = (now, Some(state.peer.node_id));
        latency.is_copy = state.is_copy;
        latency.reachable_since.get_or_insert(call.started_at);
        if call.is_description {
            latency.description = now.saturating_sub(call.started_at);
        } else {
            latency.action = now.saturating_sub(call.started_at);
        }
        // Several addresses can lead to one process, and an old one to this process.
        let process_id = state.process_id;
        let is_new = process_id != self.node.process_id
            && (self.answers.iter()).all(|other| other.process_id != process_id);
        if call_number >= self.first_call_number && is_new {
            self.answers.push(state.clone());
        }
    }

    /// Returns the addresses of `peers` as a list, each with the error of its last call.
    pub fn describe_addresses(&self, peers: &[Peer]) -> String {
        if peers.is_empty() {
            return "none".to_owned();
        }
        let describe = |Peer { address, .. }: &Peer| match self.errors.get(address) {
            Some((error, _)) => format!("{address} ({error})"),
            None => address.clone(),
        };
        peers.iter().map(describe).collect::<Vec<_>>().join(", ")
    }

    /// Returns when the node finished its recovery, and so began to ask others.
    pub fn get_creation_time(&self) -> Duration {
        self.created_at
    }

    /// Returns whether the host at `address` has answered or refused the call of the current round.
    /// Any other error can arise on this host or on the way.
    pub fn has_reached_host(&self, address: &str) -> bool {
        self.reached_addresses.contains(address)
    }

    /// Returns the node that has answered the last finished call to `address`.
    pub fn get_node_id(&self, address: &str) -> Option<NodeId> {
        self.latencies.get(address)?.node_id
    }

    /// Returns whether `peer` itself, and no copy of it, has answered the last finished call to it.
    pub fn has_answered(&self, peer: &Peer) -> bool {
        (self.latencies.get(&peer.address))
            .is_some_and(|latency| latency.node_id == Some(peer.node_id) && !latency.is_copy)
    }

    /// Returns whether the last finished call to `address` has failed while `peer` was running. A
    /// proxy also fails while the node behind it is down.
    pub fn has_failed_beside(&self, address: &str, peer: &Peer) -> bool {
        let since = (self.latencies.get(&peer.address)).and_then(|it| it.reachable_since);
        (self.errors.get(address)).is_some_and(|&(_, started_at)| Some(started_at) >= since)
    }

    pub fn get_answers(&self) -> &[MemberState] {
        &self.answers
    }

    /// Returns whether each call has been answered or has failed.
    pub fn is_complete(&self) -> bool {
        self.list_unfinished_calls().next().is_none()
    }

    /// Returns the time after which no missing answer is likely to arrive. It changes as calls finish.
    pub fn get_due_time(&self) -> Duration {
        let timings = self.node.options.timings;
        let due_times = self.list_unfinished_calls().map(|call| {
            let min_wait_time = match self.exiting_address.as_ref() == Some(&call.address) {
                true => timings.election_timeout / 15,
                false => timings.election_timeout / 5,
            };
            let latency = self.latencies.get(&call.address).copied();
            let latency = latency.unwrap_or_default();
            let wait_time = match call.is_description {
                true => 2 * latency.description,
                false => 2 * latency.description.max(latency.action),
            };
            // A silent node is waited for once, and not again in each round.
            let first_unanswered = (self.unfinished.values()).find(|first| {
                first.address == call.address && first.started_at >= latency.answered_at
            });
            first_unanswered.unwrap_or(call).started_at + wait_time.max(min_wait_time)
        });
        due_times.fold(self.started_at, Duration::max)
    }

    fn list_unfinished_calls(&self) -> impl Iterator<Item = &StartedCall> {
        (self.unfinished.range(self.first_call_number..)).map(|(_, call)| call)
    }
}
