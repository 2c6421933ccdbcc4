//! Says for whom a primary waits.

use std::time::Duration;

use waybill_engine::Membership;

use super::Leader;
use crate::failover::Context;
use crate::failover::quorum::is_quorum;
use crate::failover::support::describe_missing_voters;
use crate::failover::tracker::FollowerProgress;
use crate::wait::{format_loss_advice, join_addresses};
use crate::{Peer, WaitReason, WaitStatus};

impl Leader {
    /// Returns for whom commits or `MAXLAG` have been waiting for an election timeout, if any do.
    pub(super) fn describe_wait(&self, now: Duration, context: &Context) -> Option<WaitStatus> {
        let (logged, roster) = (self.get_membership(), self.create_roster(now));
        let (membership, mut participants) = (&logged.membership, roster.list_participants());
        let (voter_count, count) = (
            membership.current.voters.len(),
            membership.current.sync_follower_count,
        );
        let timeout = self.node.options.timings.election_timeout;
        let confirmed_time =
            (self.tracker.get_confirmed_time(now)).filter(|_| self.tracker.may_append());
        let is_unconfirmed =
            confirmed_time.map_or(now - self.started_at, |time| time.get_age(now)) >= timeout;
        let is_absent_for_long = self
            .absent_voters
            .values()
            .any(|&since| now >= since + timeout);
        let live_count = roster.count_live_voters(&membership.current);
        if (is_unconfirmed && !is_quorum(membership, &participants))
            || (is_absent_for_long && live_count <= count && count < voter_count)
        {
            let missing = self.list_missing_members(now, &context.outage.lost_ids);
            if !missing.is_empty()
                && missing
                    .iter()
                    .all(|peer| !membership.has_vote(peer.node_id))
            {
                let message = format!(
                    "MAXLAG is refused until the remaining followers answer, as the lost voters may \
                     have promoted one of them (absent: {}){}",
                    join_addresses(&missing),
                    format_loss_advice(&missing)
                );
                return Some(WaitStatus::for_nodes(
                    WaitReason::Followers,
                    missing,
                    message,
                ));
            }
            let clause = describe_missing_voters(context, membership, &participants);
            let cause = match membership.is_synchronous()
                || self.database.get_applied_lsn() < self.tracker.first_lsn
            {
                true => "commits wait for more voters",
                false => {
                    "MAXLAG is refused until more voters answer, as they may have promoted another node"
                }
            };
            let message = format!("{cause} {}", clause.message);
            return Some(WaitStatus { message, ..clause });
        }
        if voter_count <= count {
            let message = format!(
                "commits wait for {count} synchronous followers, but only {} followers are voters; \
                 start more, or run `waybill member add` for removed ones",
                voter_count - 1
            );
            return Some(WaitStatus::new(WaitReason::SyncFollowers, message));
        }
        let damaged = self.list_live_voters(membership, |it| it.report.withheld_lsn.is_some());
        if !damaged.is_empty() && live_count.saturating_sub(damaged.len()) <= count {
            let message = format!(
                "commits wait for a checkpoint past damaged log on {}; correct the fault that \
                 `health` reports there, or start another voter",
                join_addresses(&damaged)
            );
            return Some(WaitStatus::for_nodes(
                WaitReason::StalledVoters,
                damaged,
                message,
            ));
        }
        let stalled =
            self.list_live_voters(membership, |FollowerProgress { voter, report, .. }| {
                // A voter that cannot append reads no heartbeat.
                let is_paused = report.has_paused
                    && (report.heartbeat_time).is_none_or(|time| time.get_age(now) >= timeout);
                let progress = self.follower_progress.get(&voter.peer.node_id);
                is_paused || progress.is_some_and(|&(_, since)| now >= since + timeout)
            });
        participants.retain(|&(node_id, _)| stalled.iter().all(|peer| peer.node_id != node_id));
        let is_blocked = is_unconfirmed
            || live_count.saturating_sub(stalled.len()) <= count
            || (membership.is_synchronous() && !is_quorum(membership, &participants));
        (is_blocked && !stalled.is_empty())
            .then(|| WaitStatus::for_stalled_voters("commits wait", stalled))
    }

    fn list_live_voters(
        &self,
        membership: &Membership,
        has_fault: impl Fn(&FollowerProgress) -> bool,
    ) -> Vec<Peer> {
        (self.live.iter())
            .filter(|follower| {
                membership.has_vote(follower.voter.peer.node_id) && has_fault(follower)
            })
            .map(|follower| follower.voter.peer.clone())
            .collect()
    }
}
