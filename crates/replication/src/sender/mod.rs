//! Serves one connection from a peer: the handshake of a follower, then frames, heartbeats and a
//! seed; or one request.

mod barrier;
mod compression;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot::{self, error::TryRecvError};
use waybill_engine::Database;
use waybill_store::IoMode;
use waybill_vfs::StorageError;

use crate::NodeState;
use crate::admission::{Admission, check_address};
use crate::failover::Event;
use crate::lag::ClockOffset;
use crate::protocol::{
    Action, Channel, CloseReason, DecodeError, Hello, MemberState, Message, Purpose,
};
use crate::seed::{SeedSource, describe_stored_damage};
use stream::Stream;

/// An answer is withheld for up to this fraction of the follower's timeout while the node is about
/// to be able to accept the follower.
const POSTPONEMENT_DIVISOR: u32 = 4;
const POSTPONEMENT_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What the caller of [`Sender::poll`] must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderStep {
    /// Poll again after bytes were received or sent, or at `deadline`.
    Wait {
        /// The latest time of the next poll.
        deadline: Duration,
        /// Whether to poll also when the durable LSN of the node advances, or its synced LSN if
        /// [`Sender::ships_early`].
        wakes_on_frames: bool,
    },
    /// Poll again with [`IoMode::Blocking`].
    AccessDisk,
    /// Send the remaining output if possible, and close the connection.
    Close,
}

/// The upstream's side of one connection.
pub struct Sender {
    /// The bytes to and from the follower.
    pub channel: Channel,
    node: Arc<NodeState>,
    id: u64,
    stage: Stage,
    accepted_at: Duration,
    /// A message that was decoded in a poll that could not access the disk.
    deferred_message: Option<Message>,
    is_exit_watch: bool,
}

enum Stage {
    AwaitingHello,
    Deciding {
        hello: Box<Hello>,
        received_at: Duration,
    },
    Streaming(Box<Stream>),
    ProbingDisk,
    /// The supervisor is working on a request.
    Answering(oneshot::Receiver<MemberState>),
    Closed,
}

/// Why a connection ends.
enum Failure {
    /// The follower is told this reason.
    Close(CloseReason),
    Storage(StorageError),
}

impl From<StorageError> for Failure {
    fn from(error: StorageError) -> Self {
        Self::Storage(error)
    }
}

fn fail<T>(reason: impl Into<String>) -> Result<T, Failure> {
    Err(Failure::Close(CloseReason::Transient(reason.into())))
}

impl Sender {
    /// Creates the session of a connection that was accepted at `now`.
    pub fn new(node: Arc<NodeState>, now: Duration) -> Self {
        let id = node.streams.lock().create_sender_id();
        Self {
            channel: Channel::for_upstream(),
            node,
            id,
            stage: Stage::AwaitingHello,
            accepted_at: now,
            deferred_message: None,
            is_exit_watch: false,
        }
    }

    /// Returns the database whose log is being sent, once the follower has been accepted.
    pub fn get_database(&self) -> Option<&Arc<Database>> {
        match &self.stage {
            Stage::Streaming(stream) => Some(&stream.source.database),
            _ => None,
        }
    }

    /// Returns whether the follower gets frames as soon as they are synced.
    pub(crate) fn ships_early(&self) -> bool {
        matches!(&self.stage, Stage::Streaming(stream) if stream.ships_early)
    }

    /// Returns the address of an accepted follower, and the length of the log that it was not sent.
    pub(crate) fn get_backlog(&self) -> Option<(&str, u64)> {
        let Stage::Streaming(stream) = &self.stage else {
            return None;
        };
        let unsent_bytes =
            (stream.source.database.get_log()).get_bytes_after(stream.status.sent_lsn);
        (!stream.source.is_copy).then_some((&stream.status.peer.address, unsent_bytes))
    }

    /// Returns whether the peer has asked for the connection to stay open after the answer.
    pub(crate) fn is_exit_watch(&self) -> bool {
        self.is_exit_watch
    }

    /// Handles received messages and queues output. `now` must not precede their arrival.
    pub fn poll(&mut self, now: Duration, io_mode: IoMode) -> SenderStep {
        let reason = match self.try_poll(now, io_mode) {
            Ok(step) => return step,
            Err(Failure::Close(reason)) => reason,
            Err(Failure::Storage(error)) if error.is_corruption() => {
                let reason = describe_stored_damage(&error);
                if let Some(database) = self.node.get_database() {
                    database.report_corruption(error);
                }
                reason
            }
            Err(Failure::Storage(error)) => CloseReason::Transient(error.to_string()),
        };
        match std::mem::replace(&mut self.stage, Stage::Closed) {
            Stage::Streaming(stream) => {
                tracing::warn!(follower = stream.status.peer.address, %reason, "closed a stream");
            }
            // A rejected follower retries continuously, and logs the reason itself.
            _ => tracing::debug!(%reason, "rejected a follower"),
        }
        self.channel.output.push_message(&Message::Close(reason));
        SenderStep::Close
    }

    /// Ends the session because its connection failed.
    pub fn handle_connection_error(self, reason: &str) {
        if let Stage::Streaming(stream) = &self.stage {
            tracing::info!(
                follower = stream.status.peer.address,
                reason,
                "lost a follower"
            );
        }
    }

    /// Ends the session after [`SenderStep::Close`], and returns the remaining output.
    pub fn into_channel(mut self) -> Channel {
        std::mem::replace(&mut self.channel, Channel::for_upstream())
    }

    fn try_poll(&mut self, now: Duration, io_mode: IoMode) -> Result<SenderStep, Failure> {
        while let Some(message) = self.take_message()? {
            if io_mode == IoMode::CacheOnly && matches!(message, Message::Close(_)) {
                self.deferred_message = Some(message);
                return Ok(SenderStep::AccessDisk);
            }
            self.handle_message(now, message)?;
        }
        if let Stage::Deciding { hello, received_at } = &self.stage {
            if io_mode == IoMode::CacheOnly {
                return Ok(SenderStep::AccessDisk);
            }
            let (hello, received_at) = (hello.clone(), *received_at);
            self.answer_hello(now, &hello, received_at)?;
        }
        let wait_until = |deadline| {
            Ok(SenderStep::Wait {
                deadline,
                wakes_on_frames: false,
            })
        };
        let hello_deadline = self.accepted_at + self.node.options.timings.follower_timeout;
        match &mut self.stage {
            Stage::AwaitingHello if now >= hello_deadline => fail("no Hello message arrived"),
            Stage::AwaitingHello => wait_until(hello_deadline),
            Stage::Deciding { .. } => wait_until(now + POSTPONEMENT_POLL_INTERVAL),
            Stage::Streaming(stream) => {
                let output = &mut self.channel.output;
                stream.poll(&self.node, self.id, now, io_mode, output)
            }
            Stage::ProbingDisk if io_mode == IoMode::CacheOnly => Ok(SenderStep::AccessDisk),
            Stage::ProbingDisk => {
                self.node.probe_disk()?;
                self.start_answer(now, Action::Describe);
                wait_until(now)
            }
            Stage::Answering(answer) => match answer.try_recv() {
                Ok(state) => {
                    self.channel
                        .output
                        .push_message(&Message::Response(Box::new(state)));
                    self.stage = Stage::Closed;
                    Ok(SenderStep::Close)
                }
                Err(TryRecvError::Empty) if now < hello_deadline => {
                    wait_until(now + POSTPONEMENT_POLL_INTERVAL)
                }
                Err(_) => fail("the node cannot handle the request"),
            },
            Stage::Closed => Ok(SenderStep::Close),
        }
    }

    fn take_message(&mut self) -> Result<Option<Message>, Failure> {
        if let Some(message) = self.deferred_message.take() {
            return Ok(Some(message));
        }
        match self.channel.input.decode_message() {
            Ok(decoded) => Ok(decoded.map(|(message, _)| message)),
            Err(error @ DecodeError::Version(_)) => {
                let message = format!("refused a connection: {error}");
                let previous = (self.node.incidents.lock().transit_error).replace(message.clone());
                if previous.as_ref() != Some(&message) {
                    tracing::warn!("{message}");
                }
                fail(message)
            }
            Err(error) => fail(format!("the upstream cannot decode a message: {error}")),
        }
    }

    fn handle_message(&mut self, now: Duration, message: Message) -> Result<(), Failure> {
        match (&mut self.stage, message) {
            (Stage::AwaitingHello, Message::Hello(mut hello)) => {
                if let Some(state) = hello
                    .state
                    .take()
                    .filter(|_| self.node.get_shared().is_resuming())
                {
                    self.node.post_event(Event::Hello(state));
                }
                self.stage = Stage::Deciding {
                    hello: Box::new(hello),
                    received_at: now,
                };
            }
            (
                Stage::AwaitingHello,
                Message::Request {
                    database_id,
                    sender,
                    primary_term,
                    action,
                },
            ) => {
                let record = self.node.get_record();
                // A follower is a member from before its first seed.
                if record.get_database_id().is_none()
                    && matches!(
                        action,
                        Action::Describe | Action::Vote(_) | Action::StoreMembers(_)
                    )
                {
                    let is_vote = matches!(action, Action::Vote(_));
                    self.start_answer(now, if is_vote { Action::Describe } else { action });
                    return Ok(());
                }
                if record.get_database_id() != Some(database_id) {
                    return Err(Failure::Close(CloseReason::MissingDatabase(database_id)));
                }
                if let Err(reason) = check_address(&sender) {
                    return fail(reason);
                }
                self.node.record_caller(&sender);
                let is_known = record.primary.as_ref() == Some(&sender);
                let is_new = |&term: &u64| term > record.term || (term == record.term && !is_known);
                if let Some(term) = primary_term.filter(is_new) {
                    self.node.post_event(Event::Term(sender, term));
                }
                self.start_answer(now, action);
            }
            (Stage::Streaming(stream), Message::Report(report)) => {
                stream.handle_report(&self.node, self.id, now, report)?;
            }
            (Stage::Streaming(stream), Message::SeedRequest { file_offsets }) => {
                if !stream
                    .seed
                    .as_mut()
                    .is_some_and(|seed| seed.accept_request(file_offsets))
                {
                    return fail("SeedRequest does not match an offered checkpoint");
                }
            }
            (Stage::Streaming(stream), Message::Descendants { peers, stalled_ids }) => {
                peers.iter().try_for_each(check_address).or_else(fail)?;
                (
                    stream.status.descendants,
                    stream.status.stalled_descendant_ids,
                ) = (peers, stalled_ids);
            }
            (Stage::Streaming(stream), Message::LatestLsnRequest(time)) => {
                stream.barrier.record_request(time, now);
            }
            (Stage::Streaming(stream), Message::Trace(trace)) => {
                stream.source.database.trace.record_report(trace);
            }
            (Stage::Streaming(stream), Message::SeedVerified) => stream.seed = None,
            (Stage::Streaming(stream), Message::Close(reason)) => {
                let follower = &stream.status.peer;
                tracing::info!(follower = follower.address, %reason, "a follower closed its stream");
                if let (CloseReason::DamagedSeedFile { name, .. }, Some(seed)) =
                    (reason, &stream.seed)
                {
                    seed.verify_file(&name)?;
                }
                self.stage = Stage::Closed;
            }
            _ => return fail("the upstream received an unexpected message"),
        }
        Ok(())
    }

    fn start_answer(&mut self, now: Duration, action: Action) {
        let (reply, answer) = oneshot::channel();
        self.is_exit_watch = action == Action::WatchExit;
        match action {
            // Answered here, because the supervisor may be recovering.
            Action::Describe | Action::WatchExit => {
                drop(reply.send(self.node.describe_member(now)))
            }
            Action::ProbeDisk => return self.stage = Stage::ProbingDisk,
            action => self.node.post_event(Event::Request(action, reply)),
        }
        self.stage = Stage::Answering(answer);
    }

    fn answer_hello(
        &mut self,
        now: Duration,
        hello: &Hello,
        received_at: Duration,
    ) -> Result<(), Failure> {
        let max_delay = self.node.options.timings.upstream_timeout / POSTPONEMENT_DIVISOR;
        let (source, resume_after) = match self.node.admit_follower(hello)? {
            Admission::Accepted {
                source,
                resume_after,
            } => (source, resume_after),
            Admission::Postponed(_) if now < received_at + max_delay => return Ok(()),
            Admission::Postponed(reason) | Admission::Rejected(reason) => {
                return Err(Failure::Close(reason));
            }
        };
        let (database, output) = (&source.database, &mut self.channel.output);
        let requires_seed = resume_after.is_none()
            || matches!(hello.purpose, Purpose::Copy(request) if request.includes_checkpoint);
        output.push_message(&Message::Accept {
            node_id: self.node.get_record().node_id,
            role: source.get_role(),
            term: source.term,
            requires_seed,
        });
        let (seed, stream_after) = match (hello.purpose, resume_after) {
            (Purpose::Probe, _) => {
                self.stage = Stage::Closed;
                return Ok(());
            }
            (_, Some(position)) if !requires_seed => (None, position),
            (purpose, _) => {
                let seed = SeedSource::new(&self.node, database);
                let stream_after =
                    seed.offer(database, source.database_id, purpose, resume_after, output)?;
                (Some(seed), stream_after)
            }
        };
        let Some(cursor) = database.get_log().open_cursor(stream_after.lsn)? else {
            return fail(format!(
                "the log after LSN {} was truncated",
                stream_after.lsn
            ));
        };
        tracing::info!(
            follower = hello.follower.address,
            after_lsn = stream_after.lsn,
            is_seeding = seed.is_some(),
            "accepted a follower"
        );
        let clock_offset = ClockOffset::new(hello.sent_at, received_at);
        let stream = Stream::new(source, cursor, seed, hello, clock_offset, now);
        self.stage = Stage::Streaming(Box::new(stream));
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let was_follower = self.node.streams.lock().remove_follower(self.id);
        if let Some(tracker) = self
            .node
            .get_shared()
            .get_tracker()
            .filter(|_| was_follower)
        {
            tracker.remove_follower(self.id);
            self.node.event_signal.notify_one();
        }
    }
}
