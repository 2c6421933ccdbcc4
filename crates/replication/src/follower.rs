//! Keeps a follower connected: chooses upstreams, runs a seed, and classifies failures.
//!
//! | The connection ends with | The follower |
//! |---|---|
//! | a network error, silence, or a transient rejection | reconnects |
//! | damage in transit | counts it and reconnects, which requests the same bytes again |
//! | a foreign, forked, ahead or stale verdict | halts, and keeps offering its position |
//! | stored damage of the upstream | halts until it is restarted, so no re-seed hides the damage |

use std::sync::Arc;
use std::time::Duration;

use crate::directory::remove_seed_directories;
use crate::node_state::Phase;
use crate::protocol::{Channel, CloseReason, Message, Purpose};
use crate::receiver::{Interruption, Receiver, create_hello};
use crate::seed::{Seed, SeedFailure};
use crate::upstream_selector::UpstreamSelector;
use crate::{NodeError, NodeState, SeedJob, SeedJobResult, Unavailable};

/// The pause after a failure of the follower's own disk, such as a lack of space for a seed.
const DISK_ERROR_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The interval of polls while the database finishes appends, before a connection attempt.
const SETTLE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the caller of [`Follower::poll`] must do before it polls again.
pub enum FollowerStep {
    /// Open a connection to this address, then call [`Follower::finish_connect`].
    Connect(String),
    /// Send the output of this channel if possible, and close the connection.
    Disconnect(Channel),
    /// Run this job beside the connection, then call [`Follower::finish_job`].
    StartJob(SeedJob),
    /// Drive a [`Probe`] on a second connection to this address, then call
    /// [`Follower::finish_probe`].
    StartProbe(String),
    /// Wait until bytes were sent or received, a job or probe has finished, or `deadline`.
    Wait {
        /// The latest time of the next poll.
        deadline: Duration,
        /// Whether bytes may be received. `false` applies back-pressure to the upstream.
        can_receive: bool,
        /// Whether to poll also when the database has capacity for frames.
        wakes_on_capacity: bool,
    },
}

/// The streaming side of a recovered follower.
pub struct Follower {
    node: Arc<NodeState>,
    selector: UpstreamSelector,
    link: Link,
    seed: Option<Seed>,
    /// `None` while a probe is running.
    next_probe_at: Option<Duration>,
    has_met_stored_damage: bool,
    failure: Option<NodeError>,
}

/// The variant of [`Unavailable`] that a halt shows to clients.
type CreateHalt = fn(String) -> Unavailable;

enum Link {
    Disconnected,
    Connecting(String),
    Connected(Box<Receiver>),
    Closing(Box<Channel>),
}

impl Follower {
    /// Creates the follower of `node`, which prefers the upstream at `upstream_address`.
    pub fn new(node: Arc<NodeState>, upstream_address: String) -> Self {
        Self {
            selector: UpstreamSelector::new(upstream_address, node.options.timings),
            node,
            link: Link::Disconnected,
            seed: None,
            next_probe_at: Some(Duration::ZERO),
            has_met_stored_damage: false,
            failure: None,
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
    pub fn poll(&mut self, now: Duration) -> Result<FollowerStep, NodeError> {
        let mut deadline = now + IDLE_POLL_INTERVAL;
        if let Link::Connected(receiver) = &mut self.link {
            let result = receiver.poll(now, &mut self.seed);
            if receiver.is_accepted() {
                self.selector
                    .record_contact(receiver.get_last_received_time());
            }
            match result {
                Ok(receiver_deadline) => deadline = receiver_deadline,
                Err(interruption) => self.handle_interruption(now, interruption),
            }
        }
        let job = self.advance_seed().unwrap_or_else(|failure| {
            self.handle_interruption(now, Interruption::Seed(failure));
            None
        });
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        if let Some(job) = job {
            return Ok(FollowerStep::StartJob(job));
        }

        let mut can_receive = false;
        match std::mem::replace(&mut self.link, Link::Disconnected) {
            Link::Closing(channel) => return Ok(FollowerStep::Disconnect(*channel)),
            Link::Disconnected if self.has_met_stored_damage => {}
            Link::Disconnected if !self.is_position_settled() => {
                deadline = now + SETTLE_POLL_INTERVAL
            }
            Link::Disconnected if now < self.selector.get_next_attempt_time() => {
                deadline = self.selector.get_next_attempt_time();
            }
            Link::Disconnected => {
                let address = self
                    .selector
                    .start_attempt(now, &self.node.get_record().fallbacks);
                self.link = Link::Connecting(address.clone());
                return Ok(FollowerStep::Connect(address));
            }
            Link::Connected(receiver) => {
                can_receive = receiver.can_receive(self.seed.as_ref());
                self.link = Link::Connected(receiver);
                if self.is_streaming_from_fallback()
                    && self.next_probe_at.take_if(|time| now >= *time).is_some()
                {
                    let address = self.selector.get_configured_address().to_owned();
                    return Ok(FollowerStep::StartProbe(address));
                }
            }
            connecting @ Link::Connecting(_) => self.link = connecting,
        }
        let wakes_on_capacity = match &self.seed {
            Some(seed) => seed.is_draining() && !seed.has_failed(),
            None => !can_receive && matches!(self.link, Link::Connected(_)),
        };
        Ok(FollowerStep::Wait {
            deadline,
            can_receive,
            wakes_on_capacity,
        })
    }

    /// Takes the result of [`FollowerStep::Connect`].
    pub fn finish_connect(&mut self, now: Duration, result: Result<(), String>) {
        let Link::Connecting(address) = &self.link else {
            panic!("no connection attempt is in progress");
        };
        if let Err(reason) = result {
            return self.handle_connection_error(now, reason);
        }
        let purpose = match &self.seed {
            Some(seed) => Purpose::ContinueSeed(seed.get_spool_range()),
            None => Purpose::Stream,
        };
        let is_configured = self.selector.is_on_configured_upstream();
        let receiver = Receiver::new(
            self.node.clone(),
            address.clone(),
            is_configured,
            purpose,
            now,
        );
        self.link = Link::Connected(Box::new(receiver));
    }

    /// Reports that the connection failed. Poll first if bytes were received since the last poll.
    pub fn handle_connection_error(&mut self, now: Duration, reason: String) {
        self.handle_interruption(now, Interruption::Connection(reason));
    }

    /// Takes the result of [`FollowerStep::StartJob`].
    pub fn finish_job(&mut self, now: Duration, result: SeedJobResult) {
        let seed = self.seed.as_mut().expect("a seed outlives its jobs");
        if let Err(failure) = seed.finish_job(result) {
            self.handle_interruption(now, Interruption::Seed(failure));
        }
    }

    /// Takes the result of [`FollowerStep::StartProbe`]. A failed connection counts as `false`.
    pub fn finish_probe(&mut self, now: Duration, can_resume: bool) {
        self.next_probe_at = Some(now + self.node.options.timings.probe_interval);
        if can_resume && self.is_streaming_from_fallback() {
            self.close_link(Some(CloseReason::Moved));
            self.selector.select_configured_upstream();
        }
    }

    fn is_streaming_from_fallback(&self) -> bool {
        matches!(&self.link, Link::Connected(receiver) if receiver.is_accepted())
            && self.seed.is_none()
            && !self.selector.is_on_configured_upstream()
    }

    /// Returns whether `Hello` would describe everything that the follower has received.
    fn is_position_settled(&self) -> bool {
        let is_seed_settled =
            (self.seed.as_ref()).is_none_or(|seed| seed.is_copying() && seed.is_idle());
        is_seed_settled
            && self.node.get_database().is_none_or(|database| {
                database.get_log().get_durable_position() == database.get_appended_position()
            })
    }

    fn advance_seed(&mut self) -> Result<Option<SeedJob>, SeedFailure> {
        let Some(seed) = &mut self.seed else {
            return Ok(None);
        };
        if let Some(job) = seed.take_job() {
            return Ok(Some(job));
        }
        if seed.has_failed() {
            if !seed.is_idle() {
                return Ok(None);
            }
        } else if seed.drain_spool()? {
            let is_reseed = seed.get_offer().is_log_truncated;
            self.node.shared.lock().reseed_count += u64::from(is_reseed);
            tracing::info!("switched to the seed");
        } else {
            let phase = Phase::Reseeding(seed.get_progress());
            self.node.update_shared(|shared| shared.phase = phase);
            return Ok(None);
        }
        self.seed = None;
        self.node
            .update_shared(|shared| shared.phase = Phase::CatchingUp);
        if self.failure.is_none() {
            remove_seed_directories(&*self.node.file_system, &self.node.options.data_directory)?;
        }
        Ok(None)
    }

    fn handle_interruption(&mut self, now: Duration, interruption: Interruption) {
        let address = match &self.link {
            Link::Connecting(address) => address,
            Link::Connected(receiver) => &receiver.address,
            Link::Disconnected | Link::Closing(_) => self.selector.get_configured_address(),
        };
        let describe = |reason: &dyn std::fmt::Display| format!("upstream {address}: {reason}");
        let mut farewell = None;
        let (message, halt): (_, Option<CreateHalt>) = match interruption {
            Interruption::Connection(reason) => (describe(&reason), None),
            Interruption::TransitDamage(reason) => {
                let message = describe(&format_args!("damage in transit: {reason}"));
                let mut shared = self.node.shared.lock();
                shared.transit_error = Some(message.clone());
                shared.transit_error_count += 1;
                farewell = Some(CloseReason::Transient(message.clone()));
                (message, None)
            }
            Interruption::Closed(reason) => match reason {
                CloseReason::Transient(_) | CloseReason::Moved => (describe(&reason), None),
                CloseReason::StoredDamage(_) | CloseReason::DamagedSeedFile { .. } => {
                    self.has_met_stored_damage = true;
                    (describe(&reason), Some(Unavailable::Corrupt))
                }
                CloseReason::Foreign { .. }
                | CloseReason::Forked { .. }
                | CloseReason::Ahead { .. }
                | CloseReason::StaleTerm { .. } => (describe(&reason), Some(Unavailable::Refused)),
            },
            Interruption::Seed(SeedFailure::DamagedFile { name, error }) => {
                let reason = CloseReason::DamagedSeedFile {
                    name,
                    reason: error.to_string(),
                };
                let message = describe(&reason);
                self.has_met_stored_damage = true;
                farewell = Some(reason);
                self.fail_seed();
                (message, Some(Unavailable::Corrupt))
            }
            Interruption::Seed(SeedFailure::Local(error)) => {
                self.selector
                    .postpone_next_attempt(now + DISK_ERROR_RETRY_DELAY);
                self.fail_seed();
                (error.to_string(), None)
            }
            Interruption::Seed(SeedFailure::Fatal(error)) => {
                self.fail_seed();
                self.failure = Some(error.into());
                return;
            }
        };
        if self.has_met_stored_damage && self.seed.as_ref().is_some_and(Seed::is_copying) {
            self.fail_seed();
        }
        self.close_link(farewell);
        self.selector.record_failure(now);
        self.node.update_shared(|shared| {
            // The same failure repeats with each attempt, and is logged once.
            match halt {
                Some(create_halt) => {
                    let halt = Some(create_halt(message.clone()));
                    if shared.halt != halt {
                        tracing::error!("stopped streaming: {message}");
                        shared.halt = halt;
                    }
                }
                None if shared.connection_error.is_none() => tracing::warn!("{message}"),
                None => {}
            }
            shared.connection_error = Some(message);
        });
    }

    fn fail_seed(&mut self) {
        if let Some(seed) = &mut self.seed {
            seed.set_failed();
        }
    }

    fn close_link(&mut self, farewell: Option<CloseReason>) {
        self.link = match std::mem::replace(&mut self.link, Link::Disconnected) {
            Link::Connected(receiver) => {
                let mut channel = receiver.channel;
                if let Some(reason) = farewell {
                    channel.output.push_message(&Message::Close(reason));
                }
                Link::Closing(Box::new(channel))
            }
            Link::Connecting(_) => Link::Disconnected,
            link => link,
        };
        self.node
            .update_shared(|shared| shared.upstream_address = None);
    }
}

/// Asks the configured upstream whether the follower could resume there, without leaving the
/// current upstream.
pub struct Probe {
    /// The bytes to and from the configured upstream.
    pub channel: Channel,
}

impl Probe {
    /// Creates the session of a connection that was opened at `now`.
    pub fn new(node: &NodeState, now: Duration) -> Self {
        let mut channel = Channel::for_follower();
        channel
            .output
            .push_message(&create_hello(node, now, Purpose::Probe));
        Self { channel }
    }

    /// Returns whether the follower can resume, or `None` if more bytes are needed.
    pub fn poll(&mut self) -> Option<bool> {
        let answer = self.channel.input.decode_message().transpose()?;
        Some(matches!(
            answer,
            Ok((
                Message::Accept {
                    requires_seed: false,
                    ..
                },
                _
            ))
        ))
    }
}
