//! Serves one connection from a follower: the handshake, then frames, heartbeats and a seed.
//!
//! Invariants:
//! - Frames come from a log cursor, so they are witnessed, verified and in order.
//! - Output is produced only when the previous output has been sent. A frozen follower therefore
//!   holds one send's worth of memory, and nothing of the node waits for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use waybill_engine::Database;
use waybill_store::IoMode;
use waybill_vfs::StorageError;
use waybill_wal::{CursorError, LogCursor};

use crate::admission::Admission;
use crate::lag::ClockOffset;
use crate::protocol::{Channel, CloseReason, Heartbeat, Hello, Message, OutputQueue, Purpose};
use crate::seed::SeedSource;
use crate::{FollowerStatus, NodeState, Peer, StreamState};

/// The frame bytes of one send.
const MAX_SEND_BYTES: usize = 1 << 20;
/// How long an answer is withheld while the node is about to be able to accept the follower.
const MAX_POSTPONEMENT: Duration = Duration::from_millis(500);
const POSTPONEMENT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The time without progress after which a follower is shown as stalled.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);

/// What the caller of [`Sender::poll`] must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderStep {
    /// Poll again after bytes were received or sent, or at `deadline`.
    Wait {
        /// The latest time of the next poll.
        deadline: Duration,
        /// Whether to poll also when the durable LSN of the node advances.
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
    last_received_at: Duration,
    /// A message that was decoded in a poll that could not access the disk.
    deferred_message: Option<Message>,
}

enum Stage {
    AwaitingHello,
    Deciding {
        hello: Box<Hello>,
        received_at: Duration,
    },
    Streaming(Box<Stream>),
    Closed,
}

struct Stream {
    database: Arc<Database>,
    cursor: LogCursor,
    seed: Option<SeedSource>,
    status: FollowerStatus,
    clock_offset: ClockOffset,
    sent_lineage: Vec<Peer>,
    next_send_at: Duration,
    next_heartbeat_at: Duration,
    next_refresh_at: Duration,
    sent_bytes: u64,
    last_progress_at: Duration,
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
        let id = {
            let mut shared = node.shared.lock();
            shared.next_sender_id += 1;
            shared.next_sender_id
        };
        Self {
            channel: Channel::for_upstream(),
            node,
            id,
            stage: Stage::AwaitingHello,
            last_received_at: now,
            deferred_message: None,
        }
    }

    /// Returns the database whose log is being sent, once the follower has been accepted.
    pub fn get_database(&self) -> Option<&Arc<Database>> {
        match &self.stage {
            Stage::Streaming(stream) => Some(&stream.database),
            _ => None,
        }
    }

    /// Handles received messages and queues output. `now` must not precede their arrival.
    pub fn poll(&mut self, now: Duration, io_mode: IoMode) -> SenderStep {
        let reason = match self.try_poll(now, io_mode) {
            Ok(step) => return step,
            Err(Failure::Close(reason)) => reason,
            Err(Failure::Storage(error)) if error.is_corruption() => {
                let reason = CloseReason::StoredDamage(error.to_string());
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
            self.last_received_at = now;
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
        let hello_deadline = self.last_received_at + self.node.options.timings.follower_timeout;
        match &mut self.stage {
            Stage::AwaitingHello if now >= hello_deadline => fail("no Hello message arrived"),
            Stage::AwaitingHello => wait_until(hello_deadline),
            Stage::Deciding { .. } => wait_until(now + POSTPONEMENT_POLL_INTERVAL),
            Stage::Streaming(stream) => {
                let output = &mut self.channel.output;
                stream.track_progress(now, self.last_received_at, output);
                if now >= stream.next_refresh_at {
                    stream.refresh(&self.node, self.id, now, output)?;
                }
                match output.has_remaining() {
                    true => wait_until(stream.next_refresh_at),
                    false => stream.fill_output(&self.node, now, io_mode, output),
                }
            }
            Stage::Closed => Ok(SenderStep::Close),
        }
    }

    fn take_message(&mut self) -> Result<Option<Message>, Failure> {
        if let Some(message) = self.deferred_message.take() {
            return Ok(Some(message));
        }
        match self.channel.input.decode_message() {
            Ok(decoded) => Ok(decoded.map(|(message, _)| message)),
            Err(error) => fail(format!("the upstream cannot decode a message: {error}")),
        }
    }

    fn handle_message(&mut self, now: Duration, message: Message) -> Result<(), Failure> {
        match (&mut self.stage, message) {
            (Stage::AwaitingHello, Message::Hello(hello)) => {
                self.stage = Stage::Deciding {
                    hello: Box::new(hello),
                    received_at: now,
                };
            }
            (Stage::Streaming(stream), Message::Report(report)) => {
                stream.clock_offset = ClockOffset::new(report.sent_at, now);
                stream.status.durable_lsn = report.durable_lsn;
                stream.status.applied_lsn = report.applied_lsn;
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
            (Stage::Streaming(stream), Message::SeedVerified) => stream.seed = None,
            (Stage::Streaming(stream), Message::Close(reason)) => {
                let follower = &stream.status.peer;
                tracing::info!(follower = follower.address, %reason, "a follower closed its stream");
                match (reason, &stream.seed) {
                    (CloseReason::DamagedSeedFile { name, .. }, Some(seed)) => {
                        seed.verify_file(&name)?
                    }
                    (CloseReason::Moved, _) => self.node.try_update_record(|record| {
                        record
                            .followers
                            .retain(|peer| peer.node_id != follower.node_id);
                    }),
                    _ => {}
                }
                self.stage = Stage::Closed;
            }
            _ => return fail("the upstream received an unexpected message"),
        }
        Ok(())
    }

    fn answer_hello(
        &mut self,
        now: Duration,
        hello: &Hello,
        received_at: Duration,
    ) -> Result<(), Failure> {
        let (database, database_id, resume_after) = match self.node.admit_follower(hello)? {
            Admission::Accepted {
                database,
                database_id,
                resume_after,
            } => (database, database_id, resume_after),
            Admission::Postponed(_) if now < received_at + MAX_POSTPONEMENT => return Ok(()),
            Admission::Postponed(reason) => return fail(reason),
            Admission::Rejected(reason) => return Err(Failure::Close(reason)),
        };
        let output = &mut self.channel.output;
        output.push_message(&Message::Accept {
            term: self.node.get_record().term,
            requires_seed: resume_after.is_none(),
        });
        let (seed, stream_after) = match (hello.purpose, resume_after) {
            (Purpose::Probe, _) => {
                self.stage = Stage::Closed;
                return Ok(());
            }
            (_, Some(position)) => (None, position),
            (purpose, None) => {
                let seed = SeedSource::new(&self.node, &database);
                let stream_after = seed.offer(&database, database_id, purpose, output)?;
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
        let status = FollowerStatus {
            peer: hello.follower.clone(),
            state: StreamState::Streaming,
            sent_lsn: stream_after.lsn,
            durable_lsn: resume_after.map_or(0, |position| position.lsn),
            applied_lsn: 0,
            idle_time: Duration::ZERO,
        };
        self.stage = Stage::Streaming(Box::new(Stream {
            database,
            cursor,
            seed,
            status,
            clock_offset: ClockOffset::new(hello.sent_at, received_at),
            sent_lineage: Vec::new(),
            next_send_at: now,
            next_heartbeat_at: now,
            next_refresh_at: now,
            sent_bytes: 0,
            last_progress_at: now,
        }));
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.node.shared.lock().followers.remove(&self.id);
    }
}

impl Stream {
    fn track_progress(&mut self, now: Duration, last_received_at: Duration, output: &OutputQueue) {
        if !output.has_remaining() || output.get_sent_bytes() != self.sent_bytes {
            self.sent_bytes = output.get_sent_bytes();
            self.last_progress_at = now;
        }
        self.status.idle_time = now.saturating_sub(self.last_progress_at.min(last_received_at));
    }

    /// Exchanges with the node what changes slowly: the follower's status and the lineage.
    fn refresh(
        &mut self,
        node: &NodeState,
        sender_id: u64,
        now: Duration,
        output: &mut OutputQueue,
    ) -> Result<(), Failure> {
        let timings = &node.options.timings;
        self.next_refresh_at = now + timings.heartbeat_interval;
        if !node.is_streaming_from(&self.database) {
            return fail("the upstream has stopped serving");
        }
        if self.status.idle_time >= timings.follower_timeout {
            return fail(format!(
                "the follower made no progress for {:?}",
                self.status.idle_time
            ));
        }
        self.status.sent_lsn = self.cursor.get_position().lsn;
        self.status.state = match self.seed {
            _ if self.status.idle_time >= STALL_THRESHOLD => StreamState::Stalled,
            Some(_) => StreamState::Seeding,
            None => StreamState::Streaming,
        };
        node.shared
            .lock()
            .followers
            .insert(sender_id, self.status.clone());
        let lineage = node.get_lineage();
        if lineage != self.sent_lineage {
            output.push_message(&Message::Ancestors(lineage.clone()));
            self.sent_lineage = lineage;
        }
        Ok(())
    }

    fn fill_output(
        &mut self,
        node: &NodeState,
        now: Duration,
        io_mode: IoMode,
        output: &mut OutputQueue,
    ) -> Result<SenderStep, Failure> {
        let has_chunks = self.seed.as_ref().is_some_and(SeedSource::has_chunks);
        if has_chunks && io_mode == IoMode::CacheOnly {
            return Ok(SenderStep::AccessDisk);
        }
        if now < self.next_send_at && !has_chunks {
            return Ok(SenderStep::Wait {
                deadline: self.next_send_at,
                wakes_on_frames: false,
            });
        }
        // Taken before the frames are read, so that they reach the mark unless there is a backlog.
        let durable_lsn = self.database.get_log().get_durable_position().lsn;
        let mark = node.get_newest_mark(now, &self.database);
        let Some(frames) = self.read_frames(io_mode)? else {
            return Ok(SenderStep::AccessDisk);
        };
        let timings = &node.options.timings;
        if !frames.is_empty() || now >= self.next_heartbeat_at {
            let mark = mark.map(|mark| self.clock_offset.convert_mark(mark));
            output.push_message(&Message::Heartbeat(Heartbeat { durable_lsn, mark }));
            self.next_heartbeat_at = now + timings.heartbeat_interval;
        }
        let has_backlog = self.cursor.get_position().lsn < durable_lsn;
        if !frames.is_empty() {
            output.push_message_with_attachment(&Message::Frames, frames);
            self.next_send_at = if has_backlog {
                now
            } else {
                now + timings.send_interval
            };
        }
        // Frames go first: the pinned files stay, but the log is truncated behind a slow cursor.
        if let Some(seed) = self.seed.as_mut().filter(|_| has_chunks && !has_backlog) {
            seed.send_chunk(output)?;
        }
        Ok(SenderStep::Wait {
            deadline: self.next_heartbeat_at,
            wakes_on_frames: !output.has_remaining(),
        })
    }

    /// Returns the bytes of the next frames, or `None` if `io_mode` forbids the needed disk read.
    fn read_frames(&mut self, io_mode: IoMode) -> Result<Option<Vec<Bytes>>, Failure> {
        let (mut parts, mut length) = (Vec::new(), 0);
        while length < MAX_SEND_BYTES {
            let batch = match self.cursor.read_cached(MAX_SEND_BYTES - length) {
                Some(batch) => batch,
                // Frames before a damaged one are sent before the damage is reported.
                None if length > 0 => break,
                None if io_mode == IoMode::CacheOnly => return Ok(None),
                None => match self.cursor.read_batch(MAX_SEND_BYTES) {
                    Ok(batch) => batch,
                    Err(CursorError::Storage(error)) => return Err(error.into()),
                    Err(CursorError::Truncated) => {
                        let lsn = self.cursor.get_position().lsn;
                        return fail(format!(
                            "the log after LSN {lsn} was truncated before it was sent"
                        ));
                    }
                },
            };
            if batch.is_empty() {
                break;
            }
            length += batch.get_length();
            parts.push(batch.as_bytes().clone());
        }
        Ok(Some(parts))
    }
}
