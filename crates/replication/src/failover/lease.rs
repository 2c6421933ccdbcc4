//! Bounds the lag of an asynchronous primary, which commits without its followers.
//!
//! A promotion without the primary's vote needs a majority of the other voters. So none had
//! happened when half of them last answered. Its winner also waits until [`LEASE_DURATION`] after
//! their last answers, which gives a healthy primary a lag of zero. Only `MAXLAG` relies on this.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_engine::{Membership, NodeId, Peer};
use waybill_wal::Lsn;

use crate::protocol::Timestamp;

/// Part of the protocol: all nodes must use the same value. It covers the usual time between two
/// answers of a voter, and a long round trip.
pub const LEASE_DURATION: Duration = Duration::from_millis(250);

pub(super) struct Lease {
    /// The voters besides the primary.
    voters: Vec<Peer>,
    /// Each change, until its earlier voters cannot promote a node whose log lacks it.
    changes: Vec<VoterChange>,
    /// The last answer of each present or earlier voter.
    answers: BTreeMap<NodeId, Answer>,
}

#[derive(Clone, Copy)]
struct Answer {
    /// When the primary sent what the voter has answered.
    sent_at: Timestamp,
    /// The end of the voter's log.
    lsn: Lsn,
}

struct VoterChange {
    lsn: Lsn,
    /// A removed or replaced one may not know the change. See [`Lease::remove_lost_voters`].
    earlier_voters: Vec<Peer>,
}

/// Returns the voters of `membership` besides its primary.
pub(super) fn list_voting_followers(membership: &Membership) -> Vec<Peer> {
    let mut voters = membership.voters.clone();
    voters.retain(|voter| voter.node_id != membership.primary_id);
    voters
}

impl Lease {
    /// Creates the lease of the `membership` at `lsn`. `voter_sets` is the result of
    /// [`Self::list_voter_sets`] in an earlier epoch.
    pub fn new(membership: &Membership, lsn: Lsn, voter_sets: &[Vec<Peer>]) -> Self {
        let mut lease = Self {
            voters: list_voting_followers(membership),
            changes: Vec::new(),
            answers: BTreeMap::new(),
        };
        for voters in voter_sets {
            lease.record_change(voters.clone(), lsn);
        }
        lease
    }

    /// Takes the `membership` that is logged at `lsn`.
    pub fn change_voters(&mut self, membership: &Membership, lsn: Lsn) {
        let earlier_voters = std::mem::replace(&mut self.voters, list_voting_followers(membership));
        self.record_change(earlier_voters, lsn);
    }

    fn record_change(&mut self, earlier_voters: Vec<Peer>, lsn: Lsn) {
        let [earlier_ids, node_ids] =
            [&earlier_voters, &self.voters].map(|voters| voters.iter().map(|peer| peer.node_id));
        if !(earlier_voters.is_empty() || earlier_ids.eq(node_ids)) {
            self.changes.push(VoterChange {
                lsn,
                earlier_voters,
            });
        }
    }

    /// Stops waiting until `lost_ids` hold a change. They may have voted before their loss, so they
    /// stay in a set as far as the others make up half of it.
    pub fn remove_lost_voters(&mut self, lost_ids: &[NodeId]) {
        for change in &mut self.changes {
            let (mut lost, mut voters): (Vec<Peer>, Vec<Peer>) = (change.earlier_voters.drain(..))
                .partition(|voter| lost_ids.contains(&voter.node_id));
            lost.truncate(voters.len());
            voters.append(&mut lost);
            change.earlier_voters = voters;
        }
        self.remove_settled_changes();
    }

    /// Returns whether `lost_ids` are a majority of a set, which can have promoted any follower.
    pub fn has_lost_majority(&self, lost_ids: &[NodeId]) -> bool {
        let is_lost = |voter: &&Peer| lost_ids.contains(&voter.node_id);
        (self.list_voter_sets()).any(|set| 2 * set.iter().filter(is_lost).count() > set.len())
    }

    /// Forgets the earlier voters, which a synchronous commit has left unable to promote a node.
    pub fn clear_changes(&mut self) {
        self.changes.clear();
    }

    pub fn record_answer(&mut self, node_id: NodeId, sent_at: Timestamp, lsn: Lsn) {
        if (self.list_voter_sets().flatten()).any(|voter| voter.node_id == node_id)
            && (self.answers.get(&node_id)).is_none_or(|answer| answer.sent_at <= sent_at)
        {
            self.answers.insert(node_id, Answer { sent_at, lsn });
            self.remove_settled_changes();
        }
    }

    fn remove_settled_changes(&mut self) {
        let mut changes = std::mem::take(&mut self.changes);
        changes.retain(|change| !self.has_half_reached(&change.earlier_voters, change.lsn));
        self.changes = changes;
    }

    /// Returns each set of followers of which a majority can promote a node, oldest first.
    pub fn list_voter_sets(&self) -> impl Iterator<Item = &Vec<Peer>> {
        (self.changes.iter().map(|change| &change.earlier_voters))
            .chain([&self.voters])
            .filter(|voters| !voters.is_empty())
    }

    /// Returns whether the voters may change again. Majorities of memberships that differ by one
    /// voter intersect, so two forced promotions then still exclude each other.
    pub fn is_settled(&self) -> bool {
        self.changes.is_empty()
    }

    /// Returns whether a majority of the followers of `membership` can be disjoint from one of an
    /// earlier set.
    pub fn allows_disjoint_majorities(&self, membership: &Membership) -> bool {
        let voters = list_voting_followers(membership);
        self.changes.iter().any(|change| {
            let is_common = |peer: &&Peer| membership.find_voter(peer.node_id).is_some();
            let common_count = change.earlier_voters.iter().filter(is_common).count();
            let count_required = |set: &[Peer]| {
                (set.len() / 2 + 1).saturating_sub(set.len().saturating_sub(common_count))
            };
            count_required(&change.earlier_voters) + count_required(&voters) <= common_count
        })
    }

    /// Returns the earlier voters that have not answered since `min_time`, and without which a
    /// change cannot settle.
    pub fn list_blocking_voters(&self, min_time: Timestamp) -> Vec<Peer> {
        let is_silent = |voters: &[Peer]| {
            self.find_half_value(voters, |answer| answer.sent_at) < Some(min_time)
        };
        let sets = self.changes.iter().map(|change| &change.earlier_voters);
        let mut voters: Vec<Peer> =
            (sets.filter(|set| is_silent(set)).flatten().cloned()).collect();
        voters.retain(|voter| is_silent(std::slice::from_ref(voter)));
        voters.sort_by_key(|voter| voter.node_id);
        voters.dedup_by_key(|voter| voter.node_id);
        voters
    }

    /// Returns whether each majority of the voters at `lsn`, and of earlier ones, has one whose log
    /// reaches it.
    pub fn has_reached(&self, lsn: Lsn) -> bool {
        let next_change = self.changes.iter().position(|change| change.lsn > lsn);
        (self.list_voter_sets())
            .take(next_change.map_or(usize::MAX, |index| index + 1))
            .all(|voters| self.has_half_reached(voters, lsn))
    }

    fn has_half_reached(&self, voters: &[Peer], lsn: Lsn) -> bool {
        voters.is_empty() || self.find_half_value(voters, |answer| answer.lsn) >= Some(lsn)
    }

    /// See [`QuorumTracker::get_confirmed_time`](super::QuorumTracker::get_confirmed_time).
    pub fn get_confirmed_time(
        &self,
        now: Duration,
        clock_running_since: Option<Duration>,
    ) -> Option<Timestamp> {
        let times = (self.list_voter_sets())
            .map(|voters| self.find_half_value(voters, |answer| answer.sent_at));
        let time = match times.min() {
            Some(time) => time?,
            None => return Some(now.into()),
        };
        if Some(time) < clock_running_since.map(Timestamp::from) {
            return Some(time);
        }
        let age = time.get_age(now).saturating_sub(LEASE_DURATION);
        Some(now.saturating_sub(age).into())
    }

    /// Returns the highest value that half of `voters` have reached, which every majority meets.
    fn find_half_value<T: Ord>(
        &self,
        voters: &[Peer],
        get_value: impl Fn(&Answer) -> T,
    ) -> Option<T> {
        let answers = voters.iter().map(|voter| self.answers.get(&voter.node_id));
        let mut values: Vec<Option<T>> = answers.map(|answer| answer.map(&get_value)).collect();
        values.sort_unstable();
        values.swap_remove(values.len() / 2)
    }
}
