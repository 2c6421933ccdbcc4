//! What a node reports about itself: its lag, the backlog of its followers, and its status.

use std::time::Duration;

use waybill_engine::Database;

use super::{NodeState, Phase};
use crate::lag::UNKNOWN_LAG;
use crate::protocol::Mark;
use crate::{NodeStatus, State};

impl NodeState {
    /// Returns this node's newest knowledge of what primaries have acknowledged.
    pub(crate) fn get_newest_mark(&self, now: Duration) -> Option<Mark> {
        let shared = self.shared.lock();
        let mark = match (&shared.tracker, &shared.phase, &shared.database) {
            (Some(tracker), Phase::Serving, Some(database)) => Some(Mark {
                time: tracker.get_confirmed_time(now, self.clock.get_last_pause_time())?,
                lsn: database.get_quorum_lsn(),
            }),
            _ => shared.lag.get_newest_mark(),
        };
        mark.filter(|mark| self.is_age_known(mark.time.get_age(now), now))
    }

    /// Returns this node's newest knowledge of what its asynchronous primary has acknowledged.
    pub(crate) fn get_unconfirmed_mark(&self, now: Duration) -> Option<Mark> {
        let shared = self.shared.lock();
        let mark = match (&shared.tracker, &shared.database) {
            _ if shared.is_synchronous() => None,
            (Some(_), Some(database)) if shared.is_serving() => Some(Mark {
                time: now.into(),
                lsn: database.get_quorum_lsn(),
            }),
            _ => shared.unconfirmed_lag.get_newest_mark(),
        };
        mark.filter(|mark| self.is_age_known(mark.time.get_age(now), now))
    }

    /// Returns whether this follower has applied such a mark from after its start.
    pub(crate) fn has_reached_unconfirmed_mark(&self, now: Duration) -> bool {
        let mut shared = self.shared.lock();
        let applied_lsn = shared.get_applied_lsn();
        shared.unconfirmed_lag.get_lag(now, applied_lsn) <= now.saturating_sub(self.opened_at)
    }

    /// Returns a time such that the node's state includes all commits acknowledged earlier than
    /// that before `now`: zero on a healthy asynchronous primary, [`UNKNOWN_LAG`] without evidence.
    pub fn get_lag(&self, now: Duration) -> Duration {
        let lag = self.measure_lag(now);
        if self.is_age_known(lag, now) {
            lag
        } else {
            UNKNOWN_LAG
        }
    }

    /// Returns whether the monotonic clock has run during all of the `age` before `now`.
    fn is_age_known(&self, age: Duration, now: Duration) -> bool {
        (self.clock.get_last_pause_time()).is_none_or(|pause_time| pause_time + age <= now)
    }

    fn measure_lag(&self, now: Duration) -> Duration {
        let mut shared = self.shared.lock();
        if let (Some(tracker), Phase::Serving) = (&shared.tracker, &shared.phase) {
            return tracker
                .get_confirmed_time(now, self.clock.get_last_pause_time())
                .map_or(UNKNOWN_LAG, |time| time.get_age(now));
        }
        let applied_lsn = shared.get_applied_lsn();
        shared.lag.get_lag(now, applied_lsn)
    }

    /// Returns the most unsent log along any path from this node to a direct or cascaded follower.
    /// It ignores followers that are stalled, seeding or far behind.
    pub fn get_backlog_bytes(&self) -> u64 {
        let shared = self.shared.lock();
        let Some(database) = &shared.database else {
            return 0;
        };
        let backlogs = shared.followers.values().map(|follower| {
            follower.get_path_backlog_bytes(database.get_log().get_bytes_after(follower.sent_lsn))
        });
        backlogs.max().unwrap_or(0)
    }

    /// Describes the node at `now`.
    pub fn get_status(&self, now: Duration) -> NodeStatus {
        let lag = self.get_lag(now);
        let record = self.get_record();
        let shared = self.shared.lock();
        let corruption = shared
            .database
            .as_deref()
            .and_then(Database::get_corruption);
        let background_error = shared
            .database
            .as_deref()
            .and_then(Database::get_background_error);
        let last_error = (shared.halt.as_ref().map(ToString::to_string))
            .or(corruption.map(|error| error.to_string()))
            .or_else(|| shared.connection_error.clone())
            .or(background_error)
            .or_else(|| shared.transit_error.clone());
        let mut progress = shared.describe_progress(&self.options);
        let has_moved = (record.original_address.as_ref())
            .is_some_and(|address| *address != self.options.advertise_address);
        if let Some(progress) = &mut progress
            && has_moved
            && self.options.follow.is_none()
            && shared.upstream_address.is_none()
            && matches!(
                shared.phase,
                Phase::WaitingForFollowers(_) | Phase::CatchingUp { .. }
            )
        {
            progress.push_str(
                "; if another node is the primary at a new address, restart this one with --follow \
                 and that address",
            );
        }
        NodeStatus {
            role: shared.role,
            state: match shared.phase {
                _ if shared.halt.is_some() => State::Halted,
                Phase::Recovering => State::Recovering,
                Phase::WaitingForFollowers(_) | Phase::WaitingForQuorum { .. } => {
                    State::WaitingForFollowers
                }
                Phase::CatchingUp { .. } if shared.is_resuming => State::WaitingForFollowers,
                Phase::CatchingUp { .. } => State::CatchingUp,
                Phase::Reseeding(_) => State::Reseeding,
                Phase::Serving => State::Serving,
            },
            node_id: record.node_id,
            database_id: record.get_database_id(),
            term: record.term,
            log_term: (shared.database.as_deref())
                .and_then(|database| Some(database.get_epochs().last()?.term))
                .unwrap_or(0),
            lag,
            primary_downtime: now.saturating_sub(shared.primary_down_since.unwrap_or(now)),
            primary_address: shared.get_primary_address(&self.options),
            upstream_address: shared.upstream_address.clone(),
            reseed_count: shared.reseed_count,
            transit_error_count: shared.transit_error_count,
            last_error,
            progress,
            seed: match shared.phase {
                Phase::Reseeding(progress) => Some(progress),
                _ => None,
            },
            quorum_lsn: shared
                .database
                .as_deref()
                .map_or(0, Database::get_quorum_lsn),
            membership: shared.get_membership(),
            diverged_directory: shared.diverged_directory.clone(),
            followers: shared.followers.values().cloned().collect(),
        }
    }
}
