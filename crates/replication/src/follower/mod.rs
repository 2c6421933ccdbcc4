//! Keeps a follower connected: chooses upstreams, and runs a seed or a rejoin.

pub(crate) mod archive;
mod interruption;

use std::sync::Arc;
use std::time::Duration;

use waybill_engine::Epoch;
use waybill_wal::{LogPosition, Lsn};

use self::archive::ArchiveReader;
use crate::failover::Rejoin;
use crate::protocol::{Channel, CloseReason, Message, Purpose};
use crate::receiver::{Interruption, Receiver, create_hello};
use crate::seed::{Seed, SeedFailure};
use crate::upstream_selector::{Target, UpstreamSelector};
use crate::{
    Call, CallId, NodeError, NodeId, NodeState, Peer, Role, SeedJob, SeedJobResult, SupervisorStep,
    Unavailable, Wait,
};

/// The pause after a failure of the follower's own disk, such as a lack of space for a seed.
const DISK_ERROR_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Each copy that fails doubles that pause up to this one, because it loads the upstream's disk.
const MAX_SEED_RETRY_DELAY: Duration = Duration::from_secs(40);
/// A seed keeps its source through an outage this long, as another source may share no file.
const SEED_SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A burst of read errors looks like damage, so a follower asks for the same frames again.
const STORED_DAMAGE_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The interval of polls while the database finishes appends, before a connection attempt.
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The streaming side of a recovered follower.
pub(crate) struct Follower {
    node: Arc<NodeState>,
    selector: UpstreamSelector,
    link: Link,
    seed: Option<Seed>,
    /// When any upstream that had accepted this node last sent something, or else the node's start.
    last_contact_at: Duration,
    /// Whether the target is the source of a failed promotion, which the follower leaves after `seed`.
    is_completing_seed: bool,
    /// The pause after the next copy that fails on the follower's disk or link.
    seed_retry_delay: Duration,
    /// `None` while a probe is running.
    next_probe_at: Option<Duration>,
    /// The epochs of an upstream whose history has replaced this node's last frames, and the last
    /// term of that history that has accepted a loss.
    diverged_from: Option<(Vec<Epoch>, u64)>,
    /// See [`Hello::adopted_epoch_id`](crate::protocol::Hello::adopted_epoch_id).
    adopted_epoch_id: Option<u64>,
    /// The last frame that was saved for `adopted_epoch_id`. A seed must replace no later one.
    saved_position: Option<LogPosition>,
    /// The damage that an upstream has reported, and the last frame that this node had then.
    stored_damage: Option<(String, Lsn)>,
    /// The archive that is being read. No connection is opened meanwhile.
    archive: Option<ArchiveReader>,
    /// The last frame of this node when the archive last failed, or had nothing more.
    archive_end_lsn: Option<Lsn>,
    failure: Option<NodeError>,
}

enum Link {
    Disconnected,
    Connecting(String),
    Connected(Box<Receiver>),
    Closing(Box<Channel>),
}

impl Follower {
    /// Creates a follower that is suspended.
    pub fn new(node: Arc<NodeState>) -> Self {
        Self {
            selector: UpstreamSelector::new(node.options.timings),
            last_contact_at: node.opened_at,
            node,
            link: Link::Disconnected,
            seed: None,
            is_completing_seed: false,
            seed_retry_delay: DISK_ERROR_RETRY_DELAY,
            next_probe_at: Some(Duration::ZERO),
            diverged_from: None,
            adopted_epoch_id: None,
            saved_position: None,
            stored_damage: None,
            archive: None,
            archive_end_lsn: None,
            failure: None,
        }
    }

    /// Closes the connection, and opens none until an upstream is chosen.
    pub fn suspend(&mut self) {
        self.selector.set_target(Duration::ZERO, None);
        self.diverged_from = None;
        self.is_completing_seed = false;
        self.close_link(None);
    }

    /// Streams from the node's preferred upstream, or from its ancestors while it is unavailable.
    pub fn follow_preferred_upstream(&mut self, now: Duration) {
        self.set_target(
            now,
            self.node.get_preferred_upstream().map(Target::Preferred),
        );
    }

    /// Streams from `peer` for the time being.
    pub fn fetch_from(&mut self, now: Duration, peer: &Peer) {
        if self
            .get_upstream()
            .is_none_or(|(node_id, _)| node_id != peer.node_id)
        {
            self.set_target(now, Some(Target::Temporary(peer.address.clone())));
        }
    }

    /// Returns the address from which a fetch is receiving a seed.
    pub fn get_temporary_seed_source(&self) -> Option<String> {
        match self.selector.get_target() {
            Some(Target::Temporary(address)) if self.is_seeding() => Some(address.clone()),
            _ => None,
        }
    }

    /// Streams from `address` until the seed ends, and then from the preferred upstream.
    pub fn complete_seed_from(&mut self, now: Duration, address: String) {
        self.set_target(now, Some(Target::Temporary(address)));
        self.is_completing_seed = true;
    }

    fn set_target(&mut self, now: Duration, target: Option<Target>) {
        self.is_completing_seed = false;
        if self.selector.get_target() != target.as_ref() {
            self.selector.set_target(now, target);
            self.close_link(None);
        }
    }

    pub fn is_seeding(&self) -> bool {
        self.seed.is_some()
    }

    /// Ends a seed that still needs its source, if that has been absent for [`SEED_SOURCE_TIMEOUT`].
    /// Returns whether it does. The old database stays, as after a restart.
    pub fn abandon_stalled_seed(&mut self, now: Duration) -> bool {
        let is_stalled = self.seed.as_ref().is_some_and(Seed::is_copying)
            && now >= self.last_contact_at + SEED_SOURCE_TIMEOUT;
        if is_stalled {
            self.close_link(None);
            self.fail_seed();
        }
        is_stalled
    }

    /// Returns the alternatives to the preferred upstream, primary first. A node without a membership
    /// cannot search for the successor of its primary, so it also tries the other members.
    fn list_fallbacks(&self, now: Duration) -> Vec<Peer> {
        let record = self.node.get_record();
        let mut fallbacks = record.fallbacks.clone();
        if self.node.get_membership().is_none()
            && record.follows_primary
            && now >= self.last_contact_at + SEED_SOURCE_TIMEOUT
        {
            fallbacks.extend(record.list_other_members().cloned());
        }
        fallbacks
    }

    pub fn is_streaming_from_primary(&self) -> bool {
        matches!(self.get_upstream(), Some((_, Role::Primary)))
            && self.selector.is_on_preferred_upstream()
    }

    /// Returns the preferred address, if the node that has accepted this one there is not the primary.
    pub fn get_preferred_relay_address(&self) -> Option<&str> {
        let is_relay = matches!(self.get_upstream(), Some((_, Role::Follower)));
        (self.selector.get_target().map(Target::get_address))
            .filter(|_| is_relay && self.selector.is_on_preferred_upstream())
    }

    /// Returns whether the follower streams from another node than its upstream for the time being.
    pub fn is_fetching(&self) -> bool {
        matches!(self.selector.get_target(), Some(Target::Temporary(_)))
    }

    /// Returns when the upstream last sent something, if one has accepted the follower.
    pub fn get_contact_time(&self) -> Option<Duration> {
        match &self.link {
            Link::Connected(receiver) if receiver.is_accepted() => {
                Some(receiver.get_last_received_time())
            }
            _ => None,
        }
    }

    /// Returns whether the upstream has sent bytes that only the next poll handles.
    pub fn has_unread_input(&self) -> bool {
        matches!(&self.link, Link::Connected(receiver) if receiver.has_unread_input())
    }

    fn get_upstream(&self) -> Option<(NodeId, Role)> {
        match &self.link {
            Link::Connected(receiver) => receiver.upstream,
            _ => None,
        }
    }

    /// Returns the bytes to and from the upstream, while a connection is open.
    pub fn get_channel(&mut self) -> Option<&mut Channel> {
        match &mut self.link {
            Link::Connected(receiver) => Some(&mut receiver.channel),
            _ => None,
        }
    }

    /// Handles received messages and returns the next step. May access the disk. After an error
    /// the node must exit.
    pub fn poll(&mut self, now: Duration) -> Result<SupervisorStep, NodeError> {
        let mut deadline = now + IDLE_POLL_INTERVAL;
        if let Link::Connected(receiver) = &mut self.link {
            let result = receiver.poll(now, &mut self.seed);
            if receiver.is_accepted() {
                self.last_contact_at = receiver.get_last_received_time();
                self.selector.record_contact(self.last_contact_at);
            }
            match result {
                Ok(receiver_deadline) => deadline = receiver_deadline,
                Err(interruption) => self.handle_interruption(now, interruption),
            }
        }
        self.read_archive(now);
        let job = self.advance_seed().unwrap_or_else(|failure| {
            self.handle_interruption(now, Interruption::Seed(failure));
            None
        });
        let has_unapplied_seed = self.is_seeding() && !self.are_received_frames_durable();
        self.node
            .get_shared()
            .set_unapplied_seed(has_unapplied_seed);
        if self.diverged_from.is_some() && self.seed.is_none() && self.are_received_frames_durable()
        {
            self.rejoin_history(now);
        }
        if self.is_completing_seed && self.seed.is_none() {
            self.follow_preferred_upstream(now);
        }
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if let Some(job) = job {
            return Ok(SupervisorStep::StartJob(job));
        }

        let (mut can_receive, mut wakes_after_lsn) = (false, None);
        match std::mem::replace(&mut self.link, Link::Disconnected) {
            Link::Closing(channel) => return Ok(SupervisorStep::Disconnect(*channel)),
            Link::Disconnected if self.selector.get_target().is_none() => {}
            Link::Disconnected
                if self.diverged_from.is_some()
                    || self.archive.is_some()
                    || !self.are_received_frames_durable() =>
            {
                deadline = now + SETTLE_POLL_INTERVAL
            }
            Link::Disconnected if now < self.selector.get_next_attempt_time() => {
                deadline = self.selector.get_next_attempt_time();
            }
            Link::Disconnected => {
                let fallbacks = self.list_fallbacks(now);
                let address = self.selector.start_attempt(now, &fallbacks);
                self.link = Link::Connecting(address.clone());
                return Ok(SupervisorStep::Connect(address));
            }
            Link::Connected(receiver) => {
                can_receive = receiver.can_receive(self.seed.as_ref());
                wakes_after_lsn = receiver.get_awaited_lsn().filter(|_| self.seed.is_none());
                self.link = Link::Connected(receiver);
                if self.is_streaming_from_fallback()
                    && let Some(address) = self.node.get_preferred_upstream()
                    && self.next_probe_at.take_if(|time| now >= *time).is_some()
                {
                    let hello = create_hello(&self.node, now, Purpose::Probe, None);
                    return Ok(SupervisorStep::StartCall(Call::new(
                        CallId::Probe,
                        address,
                        &hello,
                    )));
                }
            }
            connecting @ Link::Connecting(_) => self.link = connecting,
        }
        let wakes_on_capacity = match &self.seed {
            Some(seed) => seed.is_draining() && !seed.has_failed(),
            None => !can_receive && matches!(self.link, Link::Connected(_)),
        };
        Ok(SupervisorStep::Wait(Wait {
            deadline,
            can_receive,
            wakes_on_capacity,
            wakes_after_lsn,
        }))
    }

    /// Takes the result of [`SupervisorStep::Connect`].
    pub fn finish_connect(&mut self, now: Duration, result: Result<(), String>) {
        let Link::Connecting(address) = &self.link else {
            panic!("no connection attempt is in progress");
        };
        if let Err(reason) = result {
            return self.handle_connection_error(now, reason);
        }
        let purpose = match &self.seed {
            _ if self.is_fetching() => Purpose::Fetch,
            Some(seed) => Purpose::ContinueSeed(seed.get_spool_range()),
            None => Purpose::Stream,
        };
        if self.saved_position != self.get_appended_position() {
            self.adopted_epoch_id = None;
        }
        let hello = create_hello(&self.node, now, purpose, self.adopted_epoch_id);
        let is_preferred = self.selector.is_on_preferred_upstream();
        let appended_lsn = self.get_appended_lsn();
        self.stored_damage.take_if(|(_, lsn)| *lsn < appended_lsn);
        let mut receiver = Receiver::new(
            self.node.clone(),
            address.clone(),
            is_preferred,
            &hello,
            now,
        );
        receiver.stored_damage = self.stored_damage.clone().map(|(reason, _)| reason);
        receiver.prefers_archive = self.node.options.log_archive.is_some()
            && self.seed.is_none()
            && self.archive_end_lsn != Some(appended_lsn);
        self.link = Link::Connected(Box::new(receiver));
    }

    /// Reports that the connection failed. Poll first if bytes were received since the last poll.
    pub fn handle_connection_error(&mut self, now: Duration, reason: String) {
        self.handle_interruption(now, Interruption::Connection(reason));
    }

    /// Takes the result of [`SupervisorStep::StartJob`].
    pub fn finish_job(&mut self, now: Duration, result: SeedJobResult) {
        let seed = self.seed.as_mut().expect("a seed outlives its jobs");
        if let Err(failure) = seed.finish_job(result) {
            self.handle_interruption(now, Interruption::Seed(failure));
        }
    }

    /// Takes the result of a probe. A failed connection counts as `false`.
    pub fn finish_probe(&mut self, now: Duration, can_resume: bool) {
        let timings = &self.node.options.timings;
        // Commits may be waiting for this node, whose syncs count only on a direct stream.
        let interval = match self.node.follows_primary() {
            true => timings.fallback_delay,
            false => timings.probe_interval,
        };
        self.next_probe_at = Some(now + interval);
        if can_resume && self.is_streaming_from_fallback() {
            self.close_link(Some(CloseReason::Moved));
            self.node.get_shared().set_primary_contact_time(None);
            self.selector.set_target(
                now,
                self.node.get_preferred_upstream().map(Target::Preferred),
            );
        }
    }

    fn is_streaming_from_fallback(&self) -> bool {
        !self.selector.is_on_preferred_upstream()
            && self.get_upstream().is_some()
            && self.seed.is_none()
    }

    /// Returns whether `Hello` would describe everything that the follower has received.
    pub fn are_received_frames_durable(&self) -> bool {
        let is_seed_settled =
            (self.seed.as_ref()).is_none_or(|seed| seed.is_copying() && seed.is_idle());
        is_seed_settled
            && self.node.get_database().is_none_or(|database| {
                database.get_log().get_durable_position() == database.get_appended_position()
            })
    }

    fn get_appended_position(&self) -> Option<LogPosition> {
        (self.node.get_database()).map(|database| database.get_appended_position())
    }

    fn rejoin_history(&mut self, now: Duration) {
        let (epochs, accepted_loss_term) = self
            .diverged_from
            .take()
            .expect("an upstream has sent its epochs");
        match self.node.rejoin_history(&epochs, accepted_loss_term) {
            Ok(Rejoin::Rewound) => self.selector.set_next_attempt_time(now),
            Ok(Rejoin::RequiresSeed { epoch_id }) => {
                self.adopted_epoch_id = Some(epoch_id);
                self.saved_position = self.get_appended_position();
            }
            Ok(Rejoin::OutdatedUpstream) => {}
            Ok(Rejoin::Refused(reason)) => self.record_error(reason, Some(Unavailable::Refused)),
            Ok(Rejoin::Postponed(error)) => {
                self.selector
                    .set_next_attempt_time(now + DISK_ERROR_RETRY_DELAY);
                self.record_error(error.to_string(), None);
            }
            Err(error) => self.failure = Some(error.into()),
        }
    }

    fn advance_seed(&mut self) -> Result<Option<SeedJob>, SeedFailure> {
        let Some(seed) = &mut self.seed else {
            return Ok(None);
        };
        if self.diverged_from.is_some() || self.adopted_epoch_id.is_some() {
            seed.set_diverged();
        }
        if let Some(job) = seed.take_job() {
            return Ok(Some(job));
        }
        if seed.has_failed() {
            if !seed.is_idle() {
                return Ok(None);
            }
        } else if seed.drain_spool()? {
            let is_reseed = self.adopted_epoch_id.take().is_some()
                || seed.get_offer().is_log_truncated
                || seed.replaces_frames;
            self.node.incidents.lock().reseed_count += u64::from(is_reseed);
            self.seed_retry_delay = DISK_ERROR_RETRY_DELAY;
            tracing::info!("switched to the seed");
        } else {
            (self.node).update_shared(|shared| shared.record_seed_progress(seed.get_progress()));
            return Ok(None);
        }
        let is_readable = seed.resumes_reads();
        let seed = self.seed.take();
        self.node
            .update_shared(|shared| shared.end_seed(is_readable));
        if let Some(seed) = seed.filter(|_| self.failure.is_none()) {
            seed.remove_files()?;
        }
        Ok(None)
    }

    /// Leaves the upstream at `address` until the archive has ended.
    fn start_archive(&mut self, now: Duration, address: &str) {
        let reason = "the follower catches up from its repository".to_owned();
        self.close_link(Some(CloseReason::Transient(reason)));
        let (archive, after_lsn) = (&self.node.options.log_archive, self.get_appended_lsn());
        if let Some((archive, id)) = archive
            .as_ref()
            .zip(self.node.get_record().get_database_id())
        {
            tracing::info!(after_lsn, "catching up from the repository");
            let frames = archive.start_reading(id, after_lsn, address);
            self.archive = Some(ArchiveReader::new(frames, now));
            self.archive_end_lsn = Some(after_lsn);
        }
    }

    fn read_archive(&mut self, now: Duration) {
        let (Some(archive), Some(database)) = (&mut self.archive, self.node.get_database()) else {
            return;
        };
        match archive.append_frames(now, &database) {
            Ok(false) => return,
            // The upstream goes on truncating its log, so a long pass can need another.
            Ok(true) => {}
            Err(reason) => {
                tracing::warn!("re-seeding without the repository: {reason}");
                self.archive_end_lsn = Some(self.get_appended_lsn());
            }
        }
        self.archive = None;
    }

    fn fail_seed(&mut self) {
        if let Some(seed) = &mut self.seed {
            seed.set_failed();
        }
    }

    fn close_link(&mut self, close_reason: Option<CloseReason>) {
        if self.archive.take().is_some() {
            self.archive_end_lsn = None;
        }
        self.link = match std::mem::replace(&mut self.link, Link::Disconnected) {
            Link::Connected(receiver) => {
                let mut channel = receiver.channel;
                if let Some(reason) = close_reason {
                    channel.output.push_message(&Message::Close(reason));
                }
                Link::Closing(Box::new(channel))
            }
            Link::Connecting(_) => Link::Closing(Box::new(Channel::for_follower())),
            link => link,
        };
        self.node.update_shared(|shared| shared.close_upstream());
    }
}
