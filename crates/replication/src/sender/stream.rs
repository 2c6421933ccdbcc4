//! Produces the output for an accepted follower, and watches its progress.
//!
//! Invariants:
//! - Frames come from a log cursor, so they are synced, verified and in order. Only a voter of a
//!   synchronous primary gets them before they are witnessed.
//! - Output is produced only when the previous output has been sent. A frozen follower therefore
//!   holds one send's worth of memory, and nothing of the node waits for it.

use std::time::Duration;

use bytes::Buf;
use waybill_engine::{Milestone, Voter};
use waybill_store::IoMode;
use waybill_wal::{CursorError, FrameBatch, LogCursor, Lsn};

use super::barrier::StreamBarrier;
use super::compression::FrameCompressor;
use super::{Failure, SenderStep, fail};
use crate::admission::Source;
use crate::failover::ReportEffect;
use crate::lag::ClockOffset;
use crate::protocol::{CloseReason, Heartbeat, Hello, LogRank, Message, OutputQueue, Report};
use crate::seed::SeedSource;
use crate::status::STALL_THRESHOLD;
use crate::{FollowerStatus, NodeState, Peer, StreamState};

/// The frame bytes of one send.
const MAX_SEND_BYTES: usize = 1 << 20;

pub(super) struct Stream {
    pub source: Source,
    pub seed: Option<SeedSource>,
    pub status: FollowerStatus,
    pub barrier: StreamBarrier,
    /// Whether the last poll could send frames that are not witnessed yet.
    pub ships_early: bool,
    /// The follower, as it would be a voter.
    voter: Voter,
    cursor: LogCursor,
    compressor: FrameCompressor,
    clock_offset: ClockOffset,
    sent_lineage: Vec<Peer>,
    sent_members_rank: Option<LogRank>,
    sent_quorum_lsn: Lsn,
    frames_sent_at: Duration,
    next_send_at: Duration,
    next_heartbeat_at: Duration,
    next_refresh_at: Duration,
    sent_bytes: u64,
    /// The last time at which output was sent or none was waiting.
    last_progress_at: Duration,
    last_report_at: Duration,
}

impl Stream {
    pub fn new(
        source: Source,
        cursor: LogCursor,
        seed: Option<SeedSource>,
        hello: &Hello,
        clock_offset: ClockOffset,
        now: Duration,
    ) -> Self {
        let sent_lsn = cursor.get_position().lsn;
        let status = FollowerStatus {
            peer: hello.follower.clone(),
            state: StreamState::Streaming,
            sent_lsn,
            durable_lsn: if seed.is_none() { sent_lsn } else { 0 },
            applied_lsn: 0,
            idle_time: Duration::ZERO,
            downstream_backlog_bytes: 0,
            is_compressed: false,
            descendants: Vec::new(),
            stalled_descendant_ids: Vec::new(),
        };
        Self {
            source,
            sent_quorum_lsn: 0,
            frames_sent_at: now,
            seed,
            status,
            barrier: StreamBarrier::default(),
            ships_early: false,
            cursor,
            compressor: FrameCompressor::default(),
            clock_offset,
            sent_lineage: Vec::new(),
            sent_members_rank: None,
            voter: Voter {
                peer: hello.follower.clone(),
                process_id: Some(hello.process_id),
                zone: hello.zone.clone(),
            },
            next_send_at: now,
            next_heartbeat_at: now,
            next_refresh_at: now,
            sent_bytes: 0,
            last_progress_at: now,
            last_report_at: now,
        }
    }

    pub fn handle_report(
        &mut self,
        node: &NodeState,
        sender_id: u64,
        now: Duration,
        mut report: Report,
    ) -> Result<(), Failure> {
        let sent_lsn = self.cursor.get_position().lsn;
        report.durable_lsn = report.durable_lsn.min(sent_lsn);
        report.withheld_lsn = report.withheld_lsn.map(|lsn| lsn.min(sent_lsn));
        if let Some(tracker) = &self.source.tracker {
            match tracker.record_report(now, sender_id, &self.voter, report) {
                ReportEffect::None => {}
                ReportEffect::Review => node.event_signal.notify_one(),
                ReportEffect::DuplicateNodeId => {
                    return Err(Failure::Close(CloseReason::DuplicateNodeId));
                }
            }
        }
        self.barrier.record_answer(report.heartbeat_time);
        node.confirm_read_barrier(now);
        if report.needs_frames {
            self.next_send_at = now;
        }
        self.clock_offset = ClockOffset::new(report.sent_at, now);
        self.status.durable_lsn = report.durable_lsn;
        self.status.applied_lsn = report.applied_lsn;
        self.status.downstream_backlog_bytes = report.downstream_backlog_bytes;
        self.last_report_at = now;
        if report.has_paused {
            self.compressor.handle_follower_pause();
        }
        Ok(())
    }

    pub fn poll(
        &mut self,
        node: &NodeState,
        sender_id: u64,
        now: Duration,
        io_mode: IoMode,
        output: &mut OutputQueue,
    ) -> Result<SenderStep, Failure> {
        if !output.has_remaining() || output.get_sent_bytes() != self.sent_bytes {
            self.sent_bytes = output.get_sent_bytes();
            self.last_progress_at = now;
        }
        let log = self.source.database.get_log();
        let get_backlog_bytes = || log.get_bytes_after(self.cursor.get_position().lsn);
        self.compressor.observe_link(now, output, get_backlog_bytes);
        if now >= self.next_refresh_at {
            self.refresh(node, sender_id, now, output)?;
        }
        if output.has_remaining() {
            return Ok(SenderStep::Wait {
                deadline: self.next_refresh_at,
                wakes_on_frames: false,
            });
        }
        self.fill_output(node, sender_id, now, io_mode, output)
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
        self.next_refresh_at = get_next_multiple(now, timings.heartbeat_interval);
        if !node.is_streaming_from(&self.source) {
            return fail("the upstream has stopped serving");
        }
        // A copy stops reading while it uploads, and shows by its reports alone that it is alive.
        self.status.idle_time = now.saturating_sub(match self.source.is_copy {
            true => self.last_report_at,
            false => self.last_progress_at.min(self.last_report_at),
        });
        if self.status.idle_time >= timings.follower_timeout {
            return fail(format!(
                "the follower made no progress for {:?}",
                self.status.idle_time
            ));
        }
        self.status.sent_lsn = self.cursor.get_position().lsn;
        self.status.is_compressed = self.compressor.is_active();
        self.status.state = match self.seed {
            _ if self.status.idle_time >= STALL_THRESHOLD => StreamState::Stalled,
            Some(_) => StreamState::Seeding,
            None => StreamState::Streaming,
        };
        if !self.source.is_copy {
            (node.streams.lock()).record_follower(
                now,
                sender_id,
                self.status.clone(),
                self.last_report_at,
            );
        }
        let lineage = node.get_lineage();
        if lineage != self.sent_lineage && !self.source.is_fetch {
            output.push_message(&Message::Ancestors(lineage.clone()));
            self.sent_lineage = lineage;
        }
        Ok(())
    }

    fn fill_output(
        &mut self,
        node: &NodeState,
        sender_id: u64,
        now: Duration,
        io_mode: IoMode,
        output: &mut OutputQueue,
    ) -> Result<SenderStep, Failure> {
        let has_chunks = self.seed.as_ref().is_some_and(SeedSource::has_chunks);
        if has_chunks && io_mode == IoMode::CacheOnly {
            return Ok(SenderStep::AccessDisk);
        }
        let (tracker, node_id) = (self.source.tracker.clone(), self.voter.peer.node_id);
        let has_vote = || (tracker.as_ref()).is_some_and(|tracker| tracker.has_vote(node_id));
        self.barrier.queue_messages(node, now, has_vote);
        if !self.barrier.messages.is_empty() {
            (self.next_send_at, self.next_heartbeat_at) = (now, now);
        }
        let is_outpaced = || (tracker.as_ref()).is_some_and(|tracker| tracker.is_outpaced(node_id));
        // A voter that the commits need again gets its frames at once.
        if now < self.next_send_at && !has_chunks && (!self.ships_early || is_outpaced()) {
            return Ok(SenderStep::Wait {
                deadline: self.next_send_at,
                wakes_on_frames: false,
            });
        }
        let may_receive = || {
            tracker
                .as_ref()
                .is_none_or(|tracker| tracker.may_receive(node_id))
        };
        let timings = &node.options.timings;
        // Replication has just become asynchronous, and no member has stored this follower yet.
        if !may_receive() {
            return Ok(SenderStep::Wait {
                deadline: now + timings.send_interval,
                wakes_on_frames: false,
            });
        }
        // Imports are paced by this, so it cannot wait for the next refresh.
        (node.streams.lock()).record_backlog(
            sender_id,
            self.cursor.get_position().lsn,
            self.status.downstream_backlog_bytes,
        );
        // Taken before the frames are read, so that they reach the mark unless there is a backlog.
        let is_serving = node.get_shared().is_serving();
        let mark = node.get_newest_mark(now);
        let quorum_lsn = self.source.database.get_quorum_lsn();
        let durable_lsn = self.source.database.get_log().get_durable_position().lsn;
        // Read first: a follower that loses its vote after this gets no frame from after that change.
        let early_lsn = self.source.database.get_early_shipping_lsn();
        // Such a follower must sync at once, so its frames are not delayed either.
        let awaits_follower =
            (tracker.as_ref()).is_some_and(|tracker| tracker.awaits_follower(node_id));
        let early_lsn = early_lsn.filter(|_| awaits_follower);
        self.ships_early = early_lsn.is_some();
        let Some(frames) = self.read_frames(io_mode, early_lsn)? else {
            return Ok(SenderStep::AccessDisk);
        };
        if !(frames.is_empty() || may_receive()) {
            return fail("the follower is no longer a member");
        }
        let members = node.get_members();
        if (tracker.is_some() || !self.source.is_fetch)
            && self.sent_members_rank != Some(members.rank)
        {
            output.push_message(&Message::Members((*members).clone()));
            self.sent_members_rank = Some(members.rank);
        }
        // Under load the quorum LSN travels with the next frames, and needs no message of its own.
        let is_quorum_due =
            quorum_lsn > self.sent_quorum_lsn && now >= self.frames_sent_at + timings.send_interval;
        if !frames.is_empty() || is_quorum_due || now >= self.next_heartbeat_at {
            if let Some(newer) = node.get_unconfirmed_mark(now)
                && Some(newer.time) > mark.map(|mark| mark.time)
                && !self.source.is_fetch
            {
                let newer = self.clock_offset.convert_mark(newer);
                output.push_message(&Message::UnconfirmedMark(newer));
            }
            let mark = mark.map(|mark| self.clock_offset.convert_mark(mark));
            output.push_message(&Message::Heartbeat(Heartbeat {
                sent_at: now.into(),
                quorum_lsn,
                is_serving,
                has_quorum: (self.source.tracker.as_ref())
                    .is_some_and(|tracker| tracker.has_quorum(now, timings.election_timeout)),
                awaits_follower,
                mark,
            }));
            (self.barrier.messages.drain(..)).for_each(|message| output.push_message(&message));
            self.sent_quorum_lsn = quorum_lsn;
            self.next_heartbeat_at = get_next_multiple(now, timings.heartbeat_interval);
        }
        let has_backlog = self.cursor.get_position().lsn < durable_lsn;
        if !frames.is_empty() {
            if awaits_follower {
                (self.source.database.trace).record_batches(Milestone::Shipped, &frames);
            }
            self.compressor.push_frames(frames, io_mode, output);
            self.frames_sent_at = now;
            self.next_send_at = if has_backlog {
                now
            } else if self.ships_early {
                now + timings.standby_send_interval
            } else if awaits_follower {
                now
            } else {
                now + timings.send_interval
            };
        }
        // Frames go first: the pinned files stay, but the log is truncated behind a slow cursor.
        if let Some(seed) = self.seed.as_mut().filter(|_| has_chunks && !has_backlog) {
            seed.send_chunk(output)?;
        }
        let mut deadline = self.next_heartbeat_at;
        if self.sent_quorum_lsn < self.cursor.get_position().lsn {
            // Polls for the quorum of the sent frames, less often the longer it takes.
            deadline = deadline.min(
                now + now
                    .saturating_sub(self.frames_sent_at)
                    .max(timings.send_interval),
            );
        }
        Ok(SenderStep::Wait {
            deadline,
            wakes_on_frames: !output.has_remaining(),
        })
    }

    /// Returns the next frames that are witnessed or at most `early_lsn`, or `None` if `io_mode`
    /// forbids the needed disk read.
    fn read_frames(
        &mut self,
        io_mode: IoMode,
        early_lsn: Option<Lsn>,
    ) -> Result<Option<Vec<FrameBatch>>, Failure> {
        let (mut batches, mut length) = (Vec::new(), 0);
        let (log, lsn) = (
            self.source.database.get_log(),
            self.cursor.get_position().lsn,
        );
        let max_length = MAX_SEND_BYTES;
        if !(self.compressor).prepare_frames(log, lsn, max_length, io_mode) {
            return Ok(None);
        }
        while length < max_length {
            let max_bytes = max_length - length;
            // Tried first, because a frame can become witnessed between the two reads.
            let unwitnessed =
                early_lsn.and_then(|lsn| self.cursor.read_unwitnessed(lsn, max_bytes));
            let batch = match unwitnessed.or_else(|| self.cursor.read_cached(max_bytes)) {
                Some(batch) => batch,
                // Frames before a damaged one are sent before the damage is reported.
                None if length > 0 => break,
                None if io_mode == IoMode::CacheOnly => return Ok(None),
                None => match self.cursor.read_batch(max_length) {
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
            batches.push(batch);
        }
        Ok(Some(batches))
    }
}

/// Returns the first multiple of `interval` after `now`. Streams that are due at the same times
/// share one wake-up of an idle node.
fn get_next_multiple(now: Duration, interval: Duration) -> Duration {
    now + interval - Duration::from_nanos((now.as_nanos() % interval.as_nanos()) as u64)
}
