//! The follower's side of one connection: handles each message from the upstream.
//!
//! Invariants:
//! - Frames are accepted only if their running checksum continues the last stored frame, so there
//!   is never a gap or a duplicate, whatever the connection delivers.
//! - A message is handled only once it is complete. A lost connection leaves nothing behind.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use waybill_engine::Database;
use waybill_store::Checkpoint;
use waybill_vfs::StorageError;
use waybill_wal::{FrameBatch, Lsn};
use xxhash_rust::xxh3::xxh3_64;

use crate::directory::remove_seed_directories;
use crate::node_state::Phase;
use crate::protocol::{
    Channel, CloseReason, DecodeError, EpochIdentity, Heartbeat, Hello, History, Message, Purpose,
    Report, SeedOffer,
};
use crate::seed::{Seed, SeedFailure};
use crate::{NodeState, Peer};

/// A follower has caught up when it applies its upstream's durable LSN this soon after learning it.
const CATCH_UP_THRESHOLD: Duration = Duration::from_millis(250);

/// Why a connection ends.
pub(crate) enum Interruption {
    /// The connection failed, or the upstream violated the protocol.
    Connection(String),
    /// A checksum failed. The next connection requests the same bytes again.
    TransitDamage(String),
    /// The upstream closed the connection.
    Closed(CloseReason),
    Seed(SeedFailure),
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
    is_configured_upstream: bool,
    stage: Stage,
    /// The last time at which a message had arrived or the follower was not reading.
    last_received_at: Duration,
    received_bytes: u64,
    next_report_at: Duration,
    /// A durable LSN of the upstream, and when it arrived.
    catch_up_target: Option<(Lsn, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitingAccept,
    AwaitingOffer,
    CopyingFiles,
    Streaming,
}

/// Returns the first message of a connection.
pub(crate) fn create_hello(node: &NodeState, now: Duration, purpose: Purpose) -> Message {
    let record = node.get_record();
    let history = node.get_database().zip(record.get_database_id());
    let history = history.map(|(database, database_id)| {
        let position = database.get_log().get_durable_position();
        let epochs = database.get_epochs();
        let epoch = epochs.iter().rfind(|epoch| epoch.first_lsn <= position.lsn);
        let epoch = epoch.map(|epoch| EpochIdentity {
            id: epoch.id,
            term: epoch.term,
        });
        History {
            database_id,
            term: record.term,
            position,
            epoch,
        }
    });
    Message::Hello(Hello {
        follower: node.get_peer(),
        sent_at: now.into(),
        history,
        purpose,
    })
}

impl Receiver {
    pub fn new(
        node: Arc<NodeState>,
        address: String,
        is_configured_upstream: bool,
        purpose: Purpose,
        now: Duration,
    ) -> Self {
        let mut channel = Channel::for_follower();
        channel
            .output
            .push_message(&create_hello(&node, now, purpose));
        Self {
            channel,
            address,
            node,
            is_configured_upstream,
            stage: Stage::AwaitingAccept,
            last_received_at: now,
            received_bytes: 0,
            next_report_at: now,
            catch_up_target: None,
        }
    }

    pub fn is_accepted(&self) -> bool {
        self.stage != Stage::AwaitingAccept
    }

    pub fn get_last_received_time(&self) -> Duration {
        self.last_received_at
    }

    /// Returns whether the destination of the next message has room for it.
    pub fn can_receive(&self, seed: Option<&Seed>) -> bool {
        match (self.stage, seed) {
            (Stage::AwaitingAccept | Stage::AwaitingOffer, _) => true,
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
        if received_bytes != self.received_bytes || !self.can_receive(seed.as_ref()) {
            self.received_bytes = received_bytes;
            self.last_received_at = now;
        }
        while let Some((message, attachment)) = self.decode_message()? {
            self.handle_message(now, message, attachment, seed)?;
        }
        let timings = self.node.options.timings;
        let silence_deadline = self.last_received_at + timings.upstream_timeout;
        if now >= silence_deadline {
            let reason = format!("no message arrived for {:?}", timings.upstream_timeout);
            return Err(Interruption::Connection(reason));
        }
        if !self.is_accepted() {
            return Ok(silence_deadline);
        }
        if self.stage == Stage::CopyingFiles && !seed.as_ref().is_some_and(Seed::is_copying) {
            self.channel.output.push_message(&Message::SeedVerified);
            self.stage = Stage::Streaming;
        }
        let database = self
            .node
            .get_database()
            .filter(|_| seed.as_ref().is_none_or(Seed::is_draining));
        if let (Some(database), None) = (&database, seed) {
            self.check_catch_up(now, database);
        }
        if now >= self.next_report_at {
            self.next_report_at = now + timings.heartbeat_interval;
            self.send_report(now, database.as_deref());
        }
        Ok(self.next_report_at)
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
        use Stage::{AwaitingAccept, AwaitingOffer, CopyingFiles, Streaming};
        match (self.stage, message) {
            (_, Message::Close(reason)) => Err(Interruption::Closed(reason)),
            (
                AwaitingAccept,
                Message::Accept {
                    term,
                    requires_seed,
                },
            ) => self.handle_accept(term, requires_seed, seed),
            (AwaitingOffer, Message::SeedOffer(offer)) => {
                self.handle_offer(offer, &attachment, seed)
            }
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
            (CopyingFiles | Streaming, Message::Heartbeat(heartbeat)) => {
                self.handle_heartbeat(now, heartbeat);
                Ok(())
            }
            _ => Err(Interruption::Connection(
                "an unexpected message arrived".to_owned(),
            )),
        }
    }

    fn handle_accept(
        &mut self,
        term: u64,
        requires_seed: bool,
        seed: &mut Option<Seed>,
    ) -> Result<(), Interruption> {
        let node = &self.node;
        if !requires_seed && node.get_database().is_none() {
            return Err(Interruption::Connection(
                "an empty follower was not offered a seed".to_owned(),
            ));
        }
        // This also records the role and node id of a copied directory before it changes.
        node.update_record(|record| record.term = record.term.max(term))?;
        let is_seed_abandoned = !requires_seed && seed.take().is_some();
        node.update_shared(|shared| {
            shared.halt = None;
            shared.connection_error = None;
            shared.upstream_address = Some(self.address.clone());
            if !requires_seed && matches!(shared.phase, Phase::Reseeding(_)) {
                shared.phase = Phase::CatchingUp;
            }
        });
        if is_seed_abandoned {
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
        let previous = seed.take();
        let seed = seed.insert(Seed::start(self.node.clone(), offer, checkpoint, previous)?);
        let progress = seed.get_progress();
        tracing::info!(
            checkpoint_lsn = offer.checkpoint_position.lsn,
            total_bytes = progress.total_bytes,
            reused_bytes = progress.copied_bytes,
            "copying a checkpoint"
        );
        self.node
            .update_shared(|shared| shared.phase = Phase::Reseeding(progress));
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
            database.append_frames(verify_after(database.get_appended_position())?);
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
        if let (true, Some((_, fallbacks))) = (self.is_configured_upstream, ancestors.split_last())
        {
            self.node
                .try_update_record(|record| record.fallbacks = fallbacks.to_vec());
        }
        self.node
            .update_shared(|shared| shared.ancestors = ancestors);
        Ok(())
    }

    fn handle_heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) {
        self.catch_up_target
            .get_or_insert((heartbeat.durable_lsn, now));
        if let Some(mark) = heartbeat.mark {
            let mut shared = self.node.shared.lock();
            let applied_lsn = shared.get_applied_lsn();
            shared.lag.add_mark(mark, applied_lsn);
        }
    }

    fn check_catch_up(&mut self, now: Duration, database: &Database) {
        let applied_lsn = database.get_applied_lsn();
        let reached = self.catch_up_target.take_if(|(lsn, _)| *lsn <= applied_lsn);
        let is_close =
            reached.is_some_and(|(_, received_at)| now <= received_at + CATCH_UP_THRESHOLD);
        if is_close && matches!(self.node.shared.lock().phase, Phase::CatchingUp) {
            self.node
                .update_shared(|shared| shared.phase = Phase::Serving);
            tracing::info!(upstream = self.address, applied_lsn, "caught up");
        }
    }

    fn send_report(&mut self, now: Duration, database: Option<&Database>) {
        // Each report supersedes the last, so none is queued behind an unsent one.
        if self.channel.output.has_remaining() {
            return;
        }
        self.channel.output.push_message(&Message::Report(Report {
            sent_at: now.into(),
            durable_lsn: database
                .map_or(0, |database| database.get_log().get_durable_position().lsn),
            applied_lsn: database.map_or(0, Database::get_applied_lsn),
        }));
    }
}
