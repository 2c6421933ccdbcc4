//! Decides which membership a primary logs next.

use std::time::Duration;

use waybill_engine::Membership;
use waybill_wal::Lsn;

use super::Leader;
use crate::failover::Context;
use crate::failover::enrollment::{Roster, record_removal};
use crate::failover::quorum::{has_half_of_voters, has_same_quorums, is_quorum};
use crate::log_view::create_member_list;
use crate::status::STALL_THRESHOLD;
use crate::{NodeId, Peer};

impl Leader {
    /// Logs the next membership, if one is due. Returns whether only a forced promotion can go on.
    pub(super) fn review_membership(&mut self, now: Duration, context: &mut Context) -> bool {
        let mut applicants = self.tracker.refresh_followers(now);
        self.observe_followers(now);
        let logged = self.get_membership();
        let current = &logged.membership;
        // A name that no earlier member can store would only make a restart wait for another node.
        let mut announced = current
            .list_members()
            .filter(|peer| self.tracker.is_announced(peer.node_id))
            .peekable();
        if announced.peek().is_some()
            && !announced.any(|peer| {
                !self.absent_members.contains_key(&peer.node_id)
                    || context.survey.has_answered(peer)
            })
        {
            applicants.clear();
        }
        let lost_ids = &mut context.outage.lost_ids;
        lost_ids.retain(|&node_id| {
            !self.is_live(node_id) && current.list_members().any(|peer| peer.node_id == node_id)
        });
        if self.handover.is_paused() || self.node.get_shared().get_halt().is_some() {
            return false;
        }
        let pending_lsn = self.tracker.get_pending_lsn();
        let (mut next, configured_count) = (current.clone(), self.configured_count);
        if pending_lsn.is_none() && next.previous.take().is_none() {
            if self.execute_queued_command(now, &applicants, lost_ids) {
                return false;
            }
            next = self.plan_change(now, current, lost_ids).unwrap_or(next);
        }
        if self.tracker.may_append()
            && self
                .log_membership(now, next, &applicants, lost_ids)
                .is_none()
        {
            self.configured_count = configured_count;
        }
        let needs_promotion = self.needs_forced_promotion(now, lost_ids);
        if needs_promotion {
            context.outage.excused_ids = self.list_excused_ids(now);
        }
        needs_promotion
    }

    fn observe_followers(&mut self, now: Duration) {
        let timeout = self.node.options.timings.election_timeout;
        self.live = self.tracker.list_live_followers(now, timeout);
        self.candidate.take_if(|(_, deadline)| now >= *deadline);
        let durable_lsn = self.database.get_log().get_durable_position().lsn;
        for follower in &self.live {
            let (node_id, lsn) = (follower.voter.peer.node_id, follower.report.durable_lsn);
            let progress = self.follower_progress.entry(node_id).or_insert((lsn, now));
            if progress.0 != lsn || lsn >= durable_lsn {
                *progress = (lsn, now);
            }
        }
        let (logged, descendants) = (self.get_membership(), self.node.list_descendants());
        let membership = &logged.membership;
        // A voter with a full disk reconnects repeatedly.
        let live_ids = Vec::from_iter(self.live.iter().map(|follower| follower.voter.peer.node_id));
        (self.follower_progress).retain(|id, _| live_ids.contains(id) || membership.has_vote(*id));
        let list_absent = |peers: &mut dyn Iterator<Item = &Peer>,
                           since: &dyn Fn(NodeId) -> Option<Duration>| {
            (peers.map(|peer| peer.node_id))
                .filter(|&node_id| node_id != membership.primary_id && !self.is_live(node_id))
                .map(|node_id| (node_id, since(node_id).unwrap_or(now)))
                .collect()
        };
        let is_disconnected = |peer: &&Peer| {
            descendants
                .iter()
                .all(|other| other.node_id != peer.node_id)
        };
        (self.absent_voters, self.absent_members) = (
            list_absent(&mut membership.list_voters(), &|id| {
                self.absent_voters.get(&id).copied()
            }),
            list_absent(
                &mut membership.list_members().filter(is_disconnected),
                &|id| self.absent_members.get(&id).copied(),
            ),
        );
    }

    pub(super) fn create_roster(&self, now: Duration) -> Roster<'_> {
        let timings = self.node.options.timings;
        let timeout = match self.database.is_synchronous() {
            true => timings.get_replacement_timeout(),
            false => timings.election_timeout,
        };
        let expired = (self.absent_voters.iter()).filter(|&(_, &since)| now >= since + timeout);
        let stalled = (self.follower_progress.iter())
            .filter(|&(_, &(_, since))| now >= since + timings.get_replacement_timeout());
        Roster {
            stalled_ids: stalled.map(|(&node_id, _)| node_id).collect(),
            primary: self.node.get_voter(),
            live: &self.live,
            expired_ids: expired.map(|(&node_id, _)| node_id).collect(),
            candidate_id: self.candidate.map(|(node_id, _)| node_id),
        }
    }

    /// Returns the first frame of the change that the node's own state calls for, if it can finish.
    fn plan_change(
        &mut self,
        now: Duration,
        current: &Membership,
        lost_ids: &[NodeId],
    ) -> Option<Membership> {
        let mut next = current.clone();
        (next.current.voters).retain(|voter| !lost_ids.contains(&voter.peer.node_id));
        let Some(count) = self.configured_count else {
            let roster = self.create_roster(now);
            return roster.begin_change(current, roster.choose_voters(&next));
        };
        (next.current.sync_follower_count, next.has_sync_opt_out) = (count, count == 0);
        let next = self.create_roster(now).begin_change(current, next)?;
        self.configured_count = None;
        // No commit may be acknowledged with fewer copies than the operator has asked for.
        if count > current.current.sync_follower_count {
            self.first_served_lsn = self.database.get_appended_position().lsn + 1;
        }
        Some(next)
    }

    /// Logs `next` with the followers that it must name, unless it is the current membership. Returns
    /// the LSN of the frame that holds it, or `None` if the disk is full.
    pub(super) fn log_membership(
        &mut self,
        now: Duration,
        mut next: Membership,
        applicants: &[Peer],
        lost_ids: &[NodeId],
    ) -> Option<Lsn> {
        let current = self.get_membership();
        next.followers = self.choose_followers(now, &next, applicants, lost_ids);
        for &node_id in lost_ids {
            if !(next.current.contains(node_id) || next.removed_ids.contains(&node_id)) {
                record_removal(&mut next, node_id);
            }
        }
        if next == current.membership {
            return Some(current.lsn);
        }
        if !self.node.make_log_space(&self.database) {
            return None;
        }
        let changes_quorums = next.previous != current.membership.previous
            || !has_same_quorums(&current.membership.current, &next.current);
        let logged = self.tracker.log_membership(&next, changes_quorums);
        self.changed_at = now;
        let voters: Vec<&str> = (next.current.list_peers().map(|peer| &*peer.address)).collect();
        tracing::info!(
            lsn = logged.lsn,
            sync_followers = next.current.sync_follower_count,
            voters = voters.join(","),
            is_joint = next.previous.is_some(),
            "logged a membership"
        );
        let members = create_member_list(self.tracker.term, &logged);
        self.node.publish_members(members.clone());
        // Only `repair` reads the list of a primary, whose log has each membership.
        if self.node.get_record().members.peers != members.peers {
            self.node
                .try_update_record(|record| record.members = members);
        }
        Some(logged.lsn)
    }

    /// Returns whether the members that are not declared lost are all present, suffice for a forced
    /// promotion, and form no quorum.
    fn needs_forced_promotion(&self, now: Duration, lost_ids: &[NodeId]) -> bool {
        let (logged, participants) = (
            self.get_membership(),
            self.create_roster(now).list_participants(),
        );
        !is_quorum(&logged.membership, &participants)
            && has_half_of_voters(&logged.membership, &participants)
            && self.list_missing_members(now, lost_ids).is_empty()
    }

    /// Returns the members besides `lost_ids` for which a forced promotion must wait.
    pub(super) fn list_missing_members(&self, now: Duration, lost_ids: &[NodeId]) -> Vec<Peer> {
        let (logged, excused_ids) = (self.get_membership(), self.list_excused_ids(now));
        let membership = &logged.membership;
        let timeout = self.node.options.timings.election_timeout;
        // A node without a database may know only its lost relay. It answers a ballot all the same.
        let has_answered =
            |node_id| (self.empty_members.get(&node_id)).is_some_and(|&time| now < time + timeout);
        let is_missing = |&&Peer { node_id, .. }: &&Peer| {
            let is_excused = excused_ids.contains(&node_id) || has_answered(node_id);
            !(node_id == membership.primary_id
                || self.is_live(node_id)
                || lost_ids.contains(&node_id)
                || (is_excused && !membership.has_vote(node_id)))
        };
        membership
            .list_members()
            .filter(is_missing)
            .cloned()
            .collect()
    }

    /// Returns the followers that have not been promoted, even if this node cannot call them: those
    /// that wait for their first frames, and those that have reported to a relay since the last loss.
    fn list_excused_ids(&self, now: Duration) -> Vec<NodeId> {
        let logged = self.get_membership();
        let follower_ids = logged.membership.followers.iter().map(|peer| peer.node_id);
        let mut node_ids: Vec<NodeId> = follower_ids
            .filter(|&id| !self.tracker.is_announced(id))
            .collect();
        if now >= self.loss_declared_at + 2 * STALL_THRESHOLD {
            let streams = self.node.streams.lock();
            let stalled_ids = streams.list_stalled_ids();
            let relayed = streams
                .list_followers()
                .flat_map(|relay| &relay.descendants);
            node_ids.extend(
                relayed
                    .map(|peer| peer.node_id)
                    .filter(|id| !stalled_ids.contains(id)),
            );
        }
        node_ids
    }
}
