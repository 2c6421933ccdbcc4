//! What a follower does when its connection or its seed ends with a failure.
//!
//! | The connection ends with | The follower |
//! |---|---|
//! | a network error, silence, or a transient rejection | reconnects |
//! | damage in transit | counts it and reconnects, which requests the same bytes again |
//! | a log that grows faster than a seed receives it | keeps the copied files, and backs off |
//! | the offer of a seed, while an archive may have the missing log | reads that, and reconnects |
//! | damage in a file that an earlier attempt has begun | reconnects, and copies that file again |
//! | a diverged verdict | saves and removes its last frames, and reconnects |
//! | a duplicate node id | takes a new one, and reconnects |
//! | a foreign, forked or ahead verdict | halts, and keeps offering its position |
//! | a damaged table file of the upstream | halts, keeps the copied files, and backs off until that is repaired |
//! | other stored damage of the upstream | halts, and asks again later. Until it has passed the damage it accepts no seed, which would hide that |

use std::time::Duration;

use super::{DISK_ERROR_RETRY_DELAY, Follower, Link, MAX_SEED_RETRY_DELAY};
use crate::Unavailable;
use crate::protocol::CloseReason;
use crate::receiver::Interruption;
use crate::seed::{Seed, SeedFailure};
use crate::upstream_selector::Target;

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
        let (mut close_reason, mut awaited_members) = (None, Vec::new());
        let (message, halt): (_, Option<CreateHalt>) = match interruption {
            Interruption::Connection(reason) => (describe(&reason), None),
            Interruption::TransitDamage(reason) => {
                let message = describe(&format_args!("damage in transit: {reason}"));
                let mut incidents = self.node.incidents.lock();
                incidents.transit_error = Some(message.clone());
                incidents.transit_error_count += 1;
                close_reason = Some(CloseReason::Transient(message.clone()));
                (message, None)
            }
            Interruption::Closed(reason) => match reason {
                CloseReason::Transient(_)
                | CloseReason::Moved
                | CloseReason::MissingDatabase(_)
                | CloseReason::StaleTerm { .. } => (describe(&reason), None),
                CloseReason::Unannounced(ref members) => {
                    awaited_members.clone_from(members);
                    (describe(&reason), None)
                }
                CloseReason::DuplicateNodeId => {
                    self.node.replace_node_id();
                    (describe(&reason), None)
                }
                CloseReason::Diverged {
                    ref epochs,
                    accepted_loss_term,
                } => {
                    let message = describe(&reason);
                    self.diverged_from = Some((epochs.clone(), accepted_loss_term));
                    self.fail_seed();
                    (message, None)
                }
                CloseReason::DamagedSeedFile { .. } => {
                    let message = describe(&reason);
                    self.retry_seed_later(now);
                    (message, Some(Unavailable::Corrupt))
                }
                CloseReason::StoredDamage(ref damage) => {
                    let message = describe(&reason);
                    self.stored_damage = Some((damage.clone(), self.get_appended_lsn()));
                    (self.selector).set_next_attempt_time(now + super::STORED_DAMAGE_RETRY_DELAY);
                    (message, Some(Unavailable::Corrupt))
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
            Interruption::Seed(SeedFailure::DamagedPart(error)) => {
                self.fail_seed();
                (error.to_string(), None)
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
            Interruption::Archive => {
                let address = address.to_owned();
                return self.start_archive(now, &address);
            }
            Interruption::Seed(SeedFailure::Fatal(error)) => {
                self.fail_seed();
                self.failure = Some(error.into());
                return;
            }
        };
        if self.stored_damage.is_some() && self.seed.as_ref().is_some_and(Seed::is_copying) {
            self.fail_seed();
        }
        if matches!(self.link, Link::Connecting(_)) && is_connect_failure {
            self.link = Link::Disconnected;
        }
        if is_connect_failure {
            // The primary's process has probably ended. A survey finds it if it has not.
            self.node.get_shared().set_primary_contact_time(None);
        }
        self.close_link(close_reason);
        self.selector.record_failure(now);
        self.node.get_shared().set_awaited_members(awaited_members);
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

    pub(super) fn get_appended_lsn(&self) -> waybill_wal::Lsn {
        (self.node.get_database()).map_or(0, |database| database.get_appended_position().lsn)
    }

    pub(super) fn record_error(&self, message: String, halt: Option<CreateHalt>) {
        let halt = halt.map(|create_halt| create_halt(message.clone()));
        (self.node).update_shared(|shared| shared.record_upstream_error(message, halt));
    }
}
