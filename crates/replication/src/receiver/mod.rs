//! The follower's side of one connection: handles each message from the upstream.
//!
//! Invariants:
//! - Frames are accepted only if their running checksum continues the last stored frame, so there
//!   is never a gap or a duplicate, whatever the connection delivers.
//! - A message is handled only once it is complete. A lost connection leaves nothing behind.

mod catch_up;
mod hello;
mod lag_cause;
mod report;
mod space;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use waybill_engine::DiskLevel;
use waybill_store::Checkpoint;
use waybill_vfs::StorageError;
use waybill_wal::{FrameBatch, Lsn};
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::remove_seed_directories;
use crate::protocol::{
    Channel, CloseReason, DecodeError, Heartbeat, Hello, MemberList, Message, Purpose, SeedOffer,
    Timestamp,
};
use crate::seed::{Seed, SeedFailure};
use crate::{NodeId, NodeState, Peer, Role};
pub(crate) use hello::create_hello;

/// Why a connection ends.
pub(crate) enum Interruption {
    /// The connection failed, or the upstream violated the protocol.
    Connection(String),
    /// A checksum failed. The next connection requests the same bytes again.
    TransitDamage(String),
    /// The upstream closed the connection.
    Closed(CloseReason),
    Seed(SeedFailure),
    /// The log grows faster than it arrives, so a seed gets no files.
    SlowLink(String),
    /// The follower lacks log that only an archive may still have.
    Archive,
}

impl From<StorageError> for Interruption {
    fn from(error: StorageError) -> Self {
        Self::Seed(SeedFailure::Local(error))
    }
}

pub(crate) struct Receiver {
    pub channel: Channel,
    pub address: String,
    node: Arc<NodeState>,
    /// Whether this is the upstream that the follower tries first.
    is_preferred_upstream: bool,
    /// The node that has accepted the follower, and its role.
    pub upstream: Option<(NodeId, Role)>,
    /// Damage in an upstream's log that this node has not passed, and that a seed would hide.
    pub stored_damage: Option<String>,
    /// Whether an archive is to be tried before a seed.
    pub prefers_archive: bool,
    /// Whether a seed can only mean that the upstream has truncated this node's next frame.
    is_only_behind: bool,
    is_fetch: bool,
    /// In [`Stage::AwaitingQuorum`]: why the seed does not fit, and since when.
    space_error: Option<(StorageError, Duration)>,
    stage: Stage,
    /// The last time at which a message had arrived or the follower was not reading.
    last_received_at: Duration,
    received_bytes: u64,
    /// Whether the follower has stopped reading since its last report.
    has_paused: bool,
    wait_times: lag_cause::WaitTimes,
    /// Since when a full disk has kept the follower from appending.
    disk_full_since: Option<Duration>,
    next_report_at: Duration,
    last_heartbeat: Option<Heartbeat>,
    /// The durable LSN and the heartbeat time in the last report.
    reported: (Lsn, Option<Timestamp>),
    /// The nodes and the stalled ones in the last `Descendants` message.
    reported_descendants: (Vec<Peer>, Vec<NodeId>),
    /// The appended LSN at the last report, if that report asked for further frames.
    reported_insufficient_lsn: Option<Lsn>,
    /// See [`Report::members_lsn`](crate::protocol::Report::members_lsn).
    members_lsn: Option<Lsn>,
    /// A quorum LSN of the upstream, and when it arrived.
    catch_up_target: Option<(Lsn, Duration)>,
    caught_up_at: Option<Duration>,
    /// Whether a `LatestLsnRequest` has no answer yet.
    awaits_latest_lsn: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingAccept,
    AwaitingOffer,
    /// The seed fits only without the old database, which is removed once a quorum has answered.
    AwaitingQuorum,
    CopyingFiles,
    Streaming,
}

impl Receiver {
    pub fn new(
        node: Arc<NodeState>,
        address: String,
        is_preferred_upstream: bool,
        hello: &Message,
        now: Duration,
    ) -> Self {
        let mut channel = Channel::for_follower();
        channel.output.push_message(hello);
        Self {
            is_fetch: matches!(
                hello,
                Message::Hello(Hello {
                    purpose: Purpose::Fetch,
                    ..
                })
            ),
            is_only_behind: matches!(
                hello,
                Message::Hello(Hello {
                    purpose: Purpose::Stream | Purpose::ContinueSeed(_),
                    history: Some(_),
                    adopted_epoch_id: None,
                    ..
                })
            ),
            prefers_archive: false,
            space_error: None,
            channel,
            address,
            node,
            is_preferred_upstream,
            upstream: None,
            stored_damage: None,
            last_heartbeat: None,
            reported: (0, None),
            reported_descendants: Default::default(),
            reported_insufficient_lsn: None,
            members_lsn: None,
            stage: Stage::AwaitingAccept,
            last_received_at: now,
            received_bytes: 0,
            has_paused: false,
            wait_times: Default::default(),
            disk_full_since: None,
            next_report_at: now,
            catch_up_target: None,
            caught_up_at: None,
            awaits_latest_lsn: false,
        }
    }

    pub fn is_accepted(&self) -> bool {
        self.stage != Stage::AwaitingAccept
    }

    pub fn get_last_received_time(&self) -> Duration {
        self.last_received_at
    }

    /// Returns whether bytes have arrived since the last poll.
    pub fn has_unread_input(&self) -> bool {
        self.channel.input.get_received_bytes() != self.received_bytes
    }

    /// Returns whether the destination of the next message has room for it.
    pub fn can_receive(&self, seed: Option<&Seed>) -> bool {
        match (self.stage, seed) {
            (Stage::AwaitingAccept | Stage::AwaitingOffer | Stage::AwaitingQuorum, _) => true,
            (_, Some(seed)) => seed.can_receive(),
            (_, None) => self
                .node
                .get_database()
                .is_some_and(|database| database.has_append_capacity()),
        }
    }

    /// Handles received messages and queues output. Returns the latest time of the next poll.
    pub fn poll(
        &mut self,
        now: Duration,
        seed: &mut Option<Seed>,
    ) -> Result<Duration, Interruption> {
        let received_bytes = self.channel.input.get_received_bytes();
        let is_paused = !self.can_receive(seed.as_ref());
        self.has_paused |= is_paused;
        // A follower that does not read cannot tell whether the primary is silent.
        if is_paused && (self.last_heartbeat).is_some_and(|heartbeat| heartbeat.has_quorum) {
            self.node.get_shared().set_primary_contact_time(Some(now));
        }
        if received_bytes != self.received_bytes || is_paused {
            self.received_bytes = received_bytes;
            self.last_received_at = now;
        }
        while let Some((message, attachment)) = self.decode_message()? {
            self.handle_message(now, message, attachment, seed)?;
        }
        let timings = self.node.options.timings;
        // A synchronous voter starts an election when its stream closes.
        let timeout = match self.last_heartbeat {
            Some(heartbeat) if heartbeat.awaits_follower => {
                timings.upstream_timeout.max(timings.get_silence_timeout())
            }
            _ => timings.upstream_timeout,
        };
        let silence_deadline = self.last_received_at + timeout;
        if now >= silence_deadline {
            let reason = format!("no message arrived for {timeout:?}");
            return Err(Interruption::Connection(reason));
        }
        if !self.is_accepted() {
            return Ok(silence_deadline);
        }
        if self.stage == Stage::CopyingFiles && !seed.as_ref().is_some_and(Seed::is_copying) {
            self.channel.output.push_message(&Message::SeedVerified);
            self.stage = Stage::Streaming;
        }
        // A database that a seed will replace may hold another history, and must not be reported.
        let is_current = !matches!(self.stage, Stage::AwaitingOffer | Stage::AwaitingQuorum)
            && seed.as_ref().is_none_or(Seed::is_draining);
        let database = self.node.get_database().filter(|_| is_current);
        if let (Some(database), None) = (&database, seed) {
            self.check_catch_up(now, database);
            self.explain_lag(now, database);
            self.check_disk_level(now, database.get_disk_level())?;
        }
        self.send_report_if_due(now, database.as_deref());
        if self.stage == Stage::Streaming
            && !(self.is_fetch || self.awaits_latest_lsn)
            && self.node.read_barrier.get_pending_time().is_some()
        {
            (self.channel.output).push_message(&Message::LatestLsnRequest(now.into()));
            self.awaits_latest_lsn = true;
        }
        Ok(self.next_report_at)
    }

    /// Ends a connection on which a full disk has stopped the stream for long. The next `Hello`
    /// then asks for a checkpoint that fits.
    fn check_disk_level(&mut self, now: Duration, level: DiskLevel) -> Result<(), Interruption> {
        if level < DiskLevel::Critical {
            self.disk_full_since = None;
        } else if now
            >= *self.disk_full_since.get_or_insert(now) + self.node.options.timings.upstream_timeout
        {
            let reason = "the disk is almost full; replication has stopped";
            return Err(Interruption::Connection(reason.to_owned()));
        }
        Ok(())
    }

    fn decode_message(&mut self) -> Result<Option<(Message, Bytes)>, Interruption> {
        self.channel
            .input
            .decode_message()
            .map_err(|error| match error {
                DecodeError::Checksum(_) => Interruption::TransitDamage(error.to_string()),
                _ => Interruption::Connection(error.to_string()),
            })
    }

    fn handle_message(
        &mut self,
        now: Duration,
        message: Message,
        attachment: Bytes,
        seed: &mut Option<Seed>,
    ) -> Result<(), Interruption> {
        use Stage::{AwaitingAccept, AwaitingOffer, AwaitingQuorum, CopyingFiles, Streaming};
        match (self.stage, message) {
            (_, Message::Close(reason)) => Err(Interruption::Closed(reason)),
            (
                AwaitingAccept,
                Message::Accept {
                    node_id,
                    role,
                    term,
                    requires_seed,
                },
            ) => self.handle_accept((node_id, role), term, requires_seed, seed),
            (AwaitingOffer, Message::SeedOffer(offer)) => {
                self.handle_offer(now, offer, &attachment, seed)
            }
            (AwaitingQuorum, Message::Heartbeat(heartbeat)) => self.await_quorum(now, heartbeat),
            (AwaitingQuorum, _) => Ok(()),
            (
                CopyingFiles,
                Message::FileChunk {
                    file_index,
                    offset,
                    checksum,
                },
            ) => {
                if xxh3_64(&attachment) != checksum {
                    let reason =
                        format!("checksum mismatch in file {file_index} at offset {offset}");
                    return Err(Interruption::TransitDamage(reason));
                }
                match seed {
                    Some(seed) if seed.is_next_chunk(file_index, offset, attachment.len()) => {
                        Ok(seed.write_chunk(file_index, &attachment)?)
                    }
                    _ => Err(Interruption::Connection(
                        "a file chunk is out of order".to_owned(),
                    )),
                }
            }
            (CopyingFiles | Streaming, Message::Frames) => self.handle_frames(attachment, seed),
            (CopyingFiles | Streaming, Message::Ancestors(ancestors)) => {
                self.handle_ancestors(ancestors)
            }
            (CopyingFiles | Streaming, Message::Members(members)) => {
                self.handle_members(now, members)
            }
            (CopyingFiles | Streaming, Message::Heartbeat(heartbeat)) => {
                self.handle_heartbeat(now, heartbeat, seed)
            }
            (CopyingFiles | Streaming, Message::UnconfirmedMark(mark)) => {
                self.node.get_shared().record_unconfirmed_mark(mark);
                Ok(())
            }
            (Streaming, Message::LatestLsn(mark)) if self.awaits_latest_lsn => {
                self.awaits_latest_lsn = false;
                self.node.read_barrier.finish_round(mark);
                Ok(())
            }
            (CopyingFiles | Streaming, Message::ReportRequest) => {
                self.next_report_at = now;
                Ok(())
            }
            _ => Err(Interruption::Connection(
                "an unexpected message arrived".to_owned(),
            )),
        }
    }

    fn handle_accept(
        &mut self,
        (node_id, role): (NodeId, Role),
        term: u64,
        requires_seed: bool,
        seed: &mut Option<Seed>,
    ) -> Result<(), Interruption> {
        let node = &self.node;
        if let Some(reason) = self.stored_damage.clone().filter(|_| requires_seed) {
            return Err(Interruption::Closed(CloseReason::StoredDamage(reason)));
        }
        if !requires_seed && node.get_database().is_none() {
            return Err(Interruption::Connection(
                "an empty follower was not offered a seed".to_owned(),
            ));
        }
        if role == Role::Primary && term < node.get_record().term {
            return Err(Interruption::Connection(format!(
                "the term {term} of the upstream is stale"
            )));
        }
        node.accept_upstream(&self.address, (node_id, role, term), self.is_fetch)?;
        self.upstream = Some((node_id, role));
        seed.take_if(|_| !requires_seed);
        node.update_shared(|shared| shared.accept_upstream(&self.address, requires_seed));
        // An earlier process can have left files too.
        if !requires_seed {
            remove_seed_directories(&*node.file_system, &node.options.data_directory)?;
        }
        tracing::info!(
            upstream = self.address,
            term,
            requires_seed,
            "connected to the upstream"
        );
        self.stage = if requires_seed {
            Stage::AwaitingOffer
        } else {
            Stage::Streaming
        };
        Ok(())
    }

    fn handle_offer(
        &mut self,
        now: Duration,
        offer: SeedOffer,
        manifest: &[u8],
        seed: &mut Option<Seed>,
    ) -> Result<(), Interruption> {
        let checkpoint = Checkpoint::decode(manifest)
            .map_err(|error| Interruption::TransitDamage(error.to_string()))?;
        if self
            .node
            .get_record()
            .get_database_id()
            .is_some_and(|id| id != offer.database_id)
        {
            return Err(Interruption::Connection(
                "the offered seed is foreign".to_owned(),
            ));
        }
        self.record_lost_frames()?;
        let previous = seed.take();
        if previous.is_none() && self.should_read_archive() {
            return Err(Interruption::Archive);
        }
        let checkpoint = Arc::new(checkpoint);
        let seed = match Seed::start(self.node.clone(), offer, checkpoint.clone(), previous) {
            Ok(started) => seed.insert(started),
            Err(error) => return self.handle_refused_seed(now, error, checkpoint),
        };
        let progress = seed.get_progress();
        tracing::info!(
            checkpoint_lsn = offer.checkpoint_position.lsn,
            total_bytes = progress.total_bytes,
            reused_bytes = progress.copied_bytes,
            "copying a checkpoint"
        );
        self.node
            .update_shared(|shared| shared.record_seed_progress(progress));
        let file_offsets = seed.get_file_offsets();
        self.channel
            .output
            .push_message(&Message::SeedRequest { file_offsets });
        self.stage = Stage::CopyingFiles;
        Ok(())
    }

    fn handle_frames(&self, bytes: Bytes, seed: &mut Option<Seed>) -> Result<(), Interruption> {
        let verify_after = |previous| {
            FrameBatch::verify(previous, bytes).map_err(|error| {
                Interruption::TransitDamage(format!("frames after LSN {}: {error}", previous.lsn))
            })
        };
        if let Some(seed) = seed {
            let batch = verify_after(seed.get_spool_range().end)?;
            seed.push_frames(&batch)?;
        } else {
            let database = self
                .node
                .get_database()
                .expect("a streaming follower has a database");
            let batch = verify_after(database.get_appended_position())?;
            self.record_lost_frames()?;
            database.append_frames(batch);
            database.advance_quorum_lsn(
                self.last_heartbeat
                    .map_or(0, |heartbeat| heartbeat.quorum_lsn),
            );
        }
        Ok(())
    }

    fn handle_ancestors(&self, ancestors: Vec<Peer>) -> Result<(), Interruption> {
        let node_id = self.node.get_record().node_id;
        if ancestors.iter().any(|peer| peer.node_id == node_id) {
            return Err(Interruption::Connection(
                "the upstreams form a cycle".to_owned(),
            ));
        }
        // The upstream's own advertised address is left out: it would bypass a configured proxy.
        if let (true, Some((upstream, fallbacks))) =
            (self.is_preferred_upstream, ancestors.split_last())
        {
            self.node.try_update_record(|record| {
                record.fallbacks = fallbacks.to_vec();
                if let Some((_, Role::Primary)) = self.upstream {
                    record.primary = Some(upstream.clone());
                }
            });
        }
        self.node
            .update_shared(|shared| shared.set_ancestors(ancestors));
        Ok(())
    }

    fn record_lost_frames(&self) -> Result<(), StorageError> {
        match (
            self.upstream,
            self.node.get_record().led_term > 0 || self.is_fetch,
        ) {
            (Some((_, Role::Follower)), true) => (self.node.get_database())
                .map_or(Ok(()), |database| self.node.record_lost_frames(&database)),
            _ => Ok(()),
        }
    }

    /// Stores the list and reports that. A relay's list can be older than the stored one.
    fn handle_members(&mut self, now: Duration, members: MemberList) -> Result<(), Interruption> {
        let lsn = members.rank.lsn;
        if matches!(self.upstream, Some((_, Role::Primary)))
            || members.rank > self.node.get_members().rank
        {
            self.node.store_members(members)?;
        }
        (self.members_lsn, self.next_report_at) = (Some(lsn), now);
        Ok(())
    }

    fn handle_heartbeat(
        &mut self,
        now: Duration,
        heartbeat: Heartbeat,
        seed: &mut Option<Seed>,
    ) -> Result<(), Interruption> {
        self.last_heartbeat = Some(heartbeat);
        if heartbeat.is_serving {
            self.catch_up_target
                .get_or_insert((heartbeat.quorum_lsn, now));
        }
        let mut shared = self.node.get_shared();
        match (seed, shared.get_database()) {
            (Some(seed), _) => (seed.record_quorum_lsn(now, heartbeat.quorum_lsn))
                .map_err(Interruption::SlowLink)?,
            (None, Some(database)) => {
                database.advance_quorum_lsn(heartbeat.quorum_lsn);
                database.set_awaited_by_primary(heartbeat.awaits_follower);
            }
            (None, None) => {}
        }
        shared.record_heartbeat(now, &heartbeat, &self.node.options.timings);
        Ok(())
    }
}
