//! What a follower does when its connection or its seed ends with a failure.
//!
//! | The connection ends with | The follower |
//! |---|---|
//! | a network error, silence, or a transient rejection | reconnects |
//! | damage in transit | counts it and reconnects, which requests the same bytes again |
//! | a log that grows faster than a seed receives it | keeps the copied files, and backs off |
//! | a diverged verdict | saves and removes its last frames, and reconnects |
//! | a duplicate node id | takes a new one if it is the clone, and reconnects |
//! | a foreign, forked or ahead verdict | halts, and keeps offering its position |
//! | a damaged table file of the upstream | halts, keeps the copied files, and backs off until that is repaired |
//! | other stored damage of the upstream | halts until it is restarted, so no re-seed hides the damage |

use std::time::Duration;

use rand::Rng;

use super::{DISK_ERROR_RETRY_DELAY, Follower, Link, MAX_SEED_RETRY_DELAY};
use crate::protocol::CloseReason;
use crate::receiver::Interruption;
use crate::seed::{Seed, SeedFailure};
use crate::upstream_selector::Target;
use crate::{NodeId, Unavailable};

/// The variant of [`Unavailable`] that a halt shows to clients.
type CreateHalt = fn(String) -> Unavailable;

impl Follower {
    pub(super) fn handle_interruption(&mut self, now: Duration, interruption: Interruption) {
        let address = match &self.link {
            Link::Connecting(address) => address.as_str(),
            Link::Connected(receiver) => &receiver.address,
            Link::Disconnected | Link::Closing(_) => {
                self.selector.get_target().map_or("", Target::get_address)
            }
        };
        let describe = |reason: &dyn std::fmt::Display| format!("upstream {address}: {reason}");
        let is_connect_failure = matches!(interruption, Interruption::Connection(_));
        let mut close_reason = None;
        let (message, halt): (_, Option<CreateHalt>) = match interruption {
            Interruption::Connection(reason) => (describe(&reason), None),
            Interruption::TransitDamage(reason) => {
                let message = describe(&format_args!("damage in transit: {reason}"));
                let mut shared = self.node.shared.lock();
                shared.transit_error = Some(message.clone());
                shared.transit_error_count += 1;
                close_reason = Some(CloseReason::Transient(message.clone()));
                (message, None)
            }
            Interruption::Closed(reason) => match reason {
                CloseReason::Transient(_)
                | CloseReason::Moved
                | CloseReason::MissingDatabase(_)
                | CloseReason::StaleTerm { .. } => (describe(&reason), None),
                CloseReason::DuplicateNodeId => {
                    self.replace_cloned_node_id();
                    (describe(&reason), None)
                }
                CloseReason::Diverged { ref epochs } => {
                    let message = describe(&reason);
                    self.diverged_from = Some(epochs.clone());
                    self.fail_seed();
                    (message, None)
                }
                CloseReason::DamagedSeedFile { .. } => {
                    let message = describe(&reason);
                    self.retry_seed_later(now);
                    (message, Some(Unavailable::Corrupt))
                }
                CloseReason::StoredDamage(_) => {
                    self.has_seen_stored_damage = true;
                    (describe(&reason), Some(Unavailable::Corrupt))
                }
                CloseReason::Foreign { .. }
                | CloseReason::Forked { .. }
                | CloseReason::Ahead { .. } => (describe(&reason), Some(Unavailable::Refused)),
            },
            Interruption::Seed(SeedFailure::DamagedFile { name, error }) => {
                let reason = CloseReason::DamagedSeedFile {
                    name,
                    reason: error.to_string(),
                };
                let message = describe(&reason);
                close_reason = Some(reason);
                self.retry_seed_later(now);
                (message, Some(Unavailable::Corrupt))
            }
            Interruption::Seed(SeedFailure::Local(error)) => {
                let delay = match &self.seed {
                    None => DISK_ERROR_RETRY_DELAY,
                    Some(seed) if seed.has_failed() => self.seed_retry_delay,
                    Some(_) => self.take_seed_retry_delay(),
                };
                self.selector.set_next_attempt_time(now + delay);
                self.fail_seed();
                (error.to_string(), None)
            }
            Interruption::SlowLink(reason) => {
                let message = describe(&reason);
                let delay = self.take_seed_retry_delay();
                self.selector.set_next_attempt_time(now + delay);
                close_reason = Some(CloseReason::Transient(reason));
                (message, None)
            }
            Interruption::Seed(SeedFailure::Fatal(error)) => {
                self.fail_seed();
                self.failure = Some(error.into());
                return;
            }
        };
        if self.has_seen_stored_damage && self.seed.as_ref().is_some_and(Seed::is_copying) {
            self.fail_seed();
        }
        if matches!(self.link, Link::Connecting(_)) && is_connect_failure {
            self.link = Link::Disconnected;
        }
        if is_connect_failure {
            // The primary's process has probably ended. A survey finds it if it has not.
            self.node.shared.lock().primary_contact_at = None;
        }
        self.close_link(close_reason);
        self.selector.record_failure(now);
        self.record_error(message, halt);
    }

    /// Ends the seed, and leaves the upstream time to repair its file.
    fn retry_seed_later(&mut self, now: Duration) {
        let delay = self.take_seed_retry_delay();
        self.selector.set_next_attempt_time(now + delay);
        self.fail_seed();
    }

    /// Returns the pause after a failed attempt to seed, and doubles the next one.
    fn take_seed_retry_delay(&mut self) -> Duration {
        let delay = self.seed_retry_delay;
        self.seed_retry_delay = (2 * delay).min(MAX_SEED_RETRY_DELAY);
        delay
    }

    /// Takes a new node id, unless this node is the original and has a database.
    pub fn replace_cloned_node_id(&self) {
        let address = Some(self.node.options.advertise_address.clone());
        if self.node.get_database().is_none() || self.node.get_record().original_address != address
        {
            self.replace_node_id();
        }
    }

    /// Leaves the current node id to the other process that has it.
    pub fn replace_node_id(&self) {
        let address = Some(self.node.options.advertise_address.clone());
        let has_database = self.node.get_database().is_some();
        let node_id = NodeId(self.node.shared.lock().random.random());
        tracing::warn!(%node_id, "another disk has had this node id; taking a new node id");
        self.node.set_resumption(None);
        self.node.try_update_record(|record| {
            (record.node_id, record.original_address, record.is_clone) =
                (node_id, address, has_database);
        });
    }

    pub(super) fn record_error(&self, message: String, halt: Option<CreateHalt>) {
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
}
