//! What a node reports about itself: its lag, the backlog of its followers, and its status.

use std::time::Duration;

use super::{NodeState, Phase};
use crate::lag::UNKNOWN_LAG;
use crate::protocol::Mark;
use crate::{NodeStatus, WaitReason};

impl NodeState {
    /// Returns this node's newest knowledge of what primaries have acknowledged.
    pub(crate) fn get_newest_mark(&self, now: Duration) -> Option<Mark> {
        let mut shared = self.get_shared();
        let mark = match (
            shared.get_tracker(),
            shared.get_phase(),
            shared.get_database(),
        ) {
            (Some(tracker), Phase::Serving, Some(database)) => Some(Mark {
                time: tracker.get_confirmed_time(now)?,
                lsn: database.get_quorum_lsn(),
            }),
            _ => shared.get_lag_trackers().0.get_newest_mark(),
        };
        mark.filter(|mark| self.is_age_known(mark.time.get_age(now), now))
    }

    /// Returns this node's newest knowledge of what its asynchronous primary has acknowledged.
    pub(crate) fn get_unconfirmed_mark(&self, now: Duration) -> Option<Mark> {
        let mut shared = self.get_shared();
        let mark = match (shared.get_tracker(), shared.get_database()) {
            _ if shared.is_synchronous() => None,
            (Some(_), Some(database)) if shared.is_serving() => Some(Mark {
                time: now.into(),
                lsn: database.get_quorum_lsn(),
            }),
            _ => shared.get_lag_trackers().1.get_newest_mark(),
        };
        mark.filter(|mark| self.is_age_known(mark.time.get_age(now), now))
    }

    /// Returns whether this follower has applied such a mark from after its start.
    pub(crate) fn has_reached_unconfirmed_mark(&self, now: Duration) -> bool {
        let mut shared = self.get_shared();
        let applied_lsn = shared.get_applied_lsn();
        let lag = shared.get_lag_trackers().1.get_lag(now, applied_lsn);
        lag <= now.saturating_sub(self.opened_at)
    }

    /// Returns a time such that the node's state includes all commits acknowledged earlier than
    /// that before `now`: zero on a primary that is the only voter, [`UNKNOWN_LAG`] without evidence.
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
        let mut shared = self.get_shared();
        if let (Some(tracker), Phase::Serving) = (shared.get_tracker(), shared.get_phase()) {
            return (tracker.get_confirmed_time(now)).map_or(UNKNOWN_LAG, |time| time.get_age(now));
        }
        let applied_lsn = shared.get_applied_lsn();
        shared.get_lag_trackers().0.get_lag(now, applied_lsn)
    }

    /// Returns the most unsent log along any path from this node to a direct or cascaded follower.
    /// It ignores followers that are stalled, seeding or far behind.
    pub fn get_backlog_bytes(&self) -> u64 {
        let Some(database) = self.get_database() else {
            return 0;
        };
        let streams = self.streams.lock();
        let backlogs = streams.list_followers().map(|follower| {
            follower.get_path_backlog_bytes(database.get_log().get_bytes_after(follower.sent_lsn))
        });
        backlogs.max().unwrap_or(0)
    }

    /// Describes the node at `now`.
    pub fn get_status(&self, now: Duration) -> NodeStatus {
        let (lag, record) = (self.get_lag(now), self.get_record());
        let followers = self.streams.lock().list_followers().cloned().collect();
        let shared = self.get_shared();
        let (incidents, database) = (self.incidents.lock(), shared.get_database());
        let last_error = (shared.get_halt().map(ToString::to_string))
            .or_else(|| Some(database?.get_corruption()?.to_string()))
            .or_else(|| shared.get_upstream_error().cloned())
            .or_else(|| database?.get_background_error())
            .or_else(|| incidents.transit_error.clone());
        let mut wait = shared.get_wait(&self.options);
        let has_moved = (record.address.as_ref())
            .is_some_and(|address| *address != self.options.advertise_address);
        if let Some(wait) = &mut wait
            && has_moved
            && self.options.follow.is_none()
            && shared.get_upstream_address().is_none()
            && !matches!(wait.reason, WaitReason::Recovery | WaitReason::Reseed)
        {
            wait.message.push_str(
                "; if another node is the primary at a new address, restart this one with --follow \
                 and that address",
            );
        }
        NodeStatus {
            role: shared.get_role(),
            state: shared.get_state(),
            node_id: record.node_id,
            process_id: self.process_id,
            zone: self.options.zone.clone(),
            database_id: record.get_database_id(),
            term: record.term,
            log_term: (database.and_then(|database| Some(database.get_epochs().last()?.term)))
                .unwrap_or(0),
            lag,
            primary_downtime: shared.get_primary_downtime(now),
            primary_address: shared.get_primary_address(&self.options),
            upstream_address: shared.get_upstream_address().cloned(),
            reseed_count: incidents.reseed_count,
            transit_error_count: incidents.transit_error_count,
            last_error,
            progress: wait.as_ref().map(|wait| wait.message.clone()),
            wait,
            seed: match shared.get_phase() {
                Phase::Reseeding(progress) => Some(progress),
                _ => None,
            },
            quorum_lsn: database.map_or(0, |database| database.get_quorum_lsn()),
            membership: (shared.get_membership()).map(|logged| logged.membership.clone()),
            diverged_directory: incidents.diverged_directory.clone(),
            followers,
        }
    }
}
