//! Chooses the voters. Pure functions.

use std::cmp::Reverse;

use waybill_engine::{Membership, NodeId, ProcessId, Voter, VoterSet};

use super::quorum::{Participant, admits_processes, has_same_quorums, is_quorum};
use super::tracker::{FollowerProgress, get_participant};

/// Followers become voters by themselves up to this number of voters, or up to `2k + 1`.
const DEFAULT_VOTER_COUNT: usize = 3;
/// The number of voters if the operator has set k to 0. No commit waits for them.
const ASYNCHRONOUS_VOTER_COUNT: usize = 5;
/// Keeps a membership within one frame.
pub(super) const MAX_VOTER_COUNT: usize = 31;
const MAX_FORMER_VOTER_COUNT: usize = 16;
const MAX_REMOVED_COUNT: usize = 64;

/// The nodes that a primary can choose from.
pub(super) struct Roster<'a> {
    pub primary: Voter,
    /// The followers that stream from the primary, and have recently reported.
    pub live: &'a [FollowerProgress],
    /// The voters that have been absent for long enough to lose their vote.
    pub expired_ids: Vec<NodeId>,
    /// The followers that have synced none of the frames that they lack for the replacement timeout.
    pub stalled_ids: Vec<NodeId>,
    /// The follower that an operator is promoting.
    pub candidate_id: Option<NodeId>,
}

fn get_target_voter_count(membership: &Membership) -> usize {
    match membership.has_sync_opt_out {
        true => ASYNCHRONOUS_VOTER_COUNT,
        false => (2 * membership.current.sync_follower_count + 1)
            .clamp(DEFAULT_VOTER_COUNT, MAX_VOTER_COUNT),
    }
}

/// Returns whether the primary of `membership` is about to make the follower `process_id` of
/// `voter` an admitted voter, or is changing the voters.
pub(crate) fn expects_enrollment(
    membership: &Membership,
    voter: &Voter,
    process_id: ProcessId,
) -> bool {
    let set = &membership.current;
    membership.previous.is_some()
        || match set.find_voter(voter.peer.node_id) {
            Some(logged) => admits_processes(set) && logged.process_id != Some(process_id),
            None => {
                set.voters.len() < get_target_voter_count(membership)
                    || set
                        .list_peers()
                        .any(|peer| peer.address == voter.peer.address)
            }
        }
}

/// Keeps `node_id` from becoming a voter again by itself.
pub(super) fn record_removal(membership: &mut Membership, node_id: NodeId) {
    membership
        .removed_ids
        .retain(|&other_id| other_id != node_id);
    if membership.removed_ids.len() == MAX_REMOVED_COUNT {
        membership.removed_ids.remove(0);
    }
    membership.removed_ids.push(node_id);
}

/// Remembers the voters of `earlier` that `next` lacks, until their addresses have voters again.
pub(super) fn record_former_voters(next: &mut Membership, earlier: &VoterSet) {
    let former = earlier
        .list_peers()
        .filter(|peer| !next.current.contains(peer.node_id));
    for peer in Vec::from_iter(former.cloned()) {
        next.former_voters
            .retain(|other| other.node_id != peer.node_id);
        next.former_voters.push(peer);
    }
    next.former_voters
        .retain(|peer| !next.current.contains(peer.node_id));
    let excess_count = next
        .former_voters
        .len()
        .saturating_sub(MAX_FORMER_VOTER_COUNT);
    next.former_voters.drain(..excess_count);
}

impl Roster<'_> {
    pub fn list_participants(&self) -> Vec<Participant> {
        let voters = self.live.iter().map(|follower| &follower.voter);
        voters.chain([&self.primary]).map(get_participant).collect()
    }

    pub fn find_follower(&self, node_id: NodeId) -> Option<&FollowerProgress> {
        (self.live.iter()).find(|follower| follower.voter.peer.node_id == node_id)
    }

    pub fn is_live(&self, node_id: NodeId) -> bool {
        node_id == self.primary.peer.node_id || self.find_follower(node_id).is_some()
    }

    pub fn count_live_voters(&self, set: &VoterSet) -> usize {
        set.list_peers()
            .filter(|peer| self.is_live(peer.node_id))
            .count()
    }

    /// Returns the first frame of the change from `current` to the voters of `next`, or `None` if the
    /// live nodes could not give it a quorum.
    pub fn begin_change(&self, current: &Membership, mut next: Membership) -> Option<Membership> {
        self.admit_processes(&mut next.current);
        record_former_voters(&mut next, &current.current);
        (next.removed_ids).retain(|&node_id| !next.current.contains(node_id));
        if has_same_quorums(&current.current, &next.current) {
            // Such processes make no difference, and so cost no frame.
            for voter in &mut next.current.voters {
                voter.process_id = current.current.find_voter(voter.peer.node_id)?.process_id;
            }
            return Some(next);
        }
        next.previous = Some(current.current.clone());
        is_quorum(&next, &self.list_participants()).then_some(next)
    }

    /// Names the live process, address and zone of each voter, unless the admitted process is live.
    fn admit_processes(&self, set: &mut VoterSet) {
        let live = (self.live.iter().map(|follower| &follower.voter)).chain([&self.primary]);
        for voter in &mut set.voters {
            let processes = (live.clone()).filter(|other| other.peer.node_id == voter.peer.node_id);
            // A clone must not move its running original.
            if let Some(process) = processes.max_by_key(|other| {
                (
                    other.process_id == voter.process_id,
                    other.peer == voter.peer,
                )
            }) {
                voter.clone_from(process);
            }
        }
    }

    /// Returns `current` with the voters that the live followers call for.
    pub fn choose_voters(&self, current: &Membership) -> Membership {
        let mut next = current.clone();
        self.replace_voters(&mut next);
        self.add_voters(&mut next);
        self.remove_voters(&mut next);
        self.raise_sync_follower_count(&mut next);
        self.spread_zones(&mut next);
        self.enroll_candidate(&mut next);
        // The first voters join together, so that an early loss of one blocks no change.
        let set = &next.current;
        let is_insufficient = set.voters.len() <= set.sync_follower_count
            && set.voters.len() > current.current.voters.len();
        if is_insufficient {
            current.clone()
        } else {
            next
        }
    }

    /// Returns the followers that have caught up, offer to vote, and are no voters in `set`.
    fn list_ready_followers(&self, set: &VoterSet) -> impl Iterator<Item = &FollowerProgress> {
        (self.live.iter()).filter(|follower| {
            let node_id = follower.voter.peer.node_id;
            follower.report.offers_vote
                && !set.contains(node_id)
                && !self.stalled_ids.contains(&node_id)
        })
    }

    /// Returns the best further voter: one from a new zone, and else the most advanced one.
    fn find_spare(&self, membership: &Membership) -> Option<Voter> {
        let set = &membership.current;
        let spares = self.list_ready_followers(set).filter(|follower| {
            let peer = &follower.voter.peer;
            !membership.removed_ids.contains(&peer.node_id)
                && set.list_peers().all(|other| other.address != peer.address)
        });
        let get_rank = |follower: &&FollowerProgress| {
            (
                count_zone_peers(set, &follower.voter),
                Reverse(follower.report.durable_lsn),
            )
        };
        spares
            .min_by_key(get_rank)
            .map(|follower| follower.voter.clone())
    }

    /// Replaces each absent voter with a new node at its address, and each expired, stalled or unwilling one
    /// with any spare.
    fn replace_voters(&self, membership: &mut Membership) {
        for index in 0..membership.current.voters.len() {
            let peer = membership.current.voters[index].peer.clone();
            let successor = (self.list_ready_followers(&membership.current))
                .find(|follower| follower.voter.peer.address == peer.address)
                .filter(|_| !self.is_live(peer.node_id))
                .map(|follower| follower.voter.clone());
            let voter = membership.current.voters.remove(index);
            let spare = || {
                self.find_spare(membership).filter(|_| {
                    self.is_unusable(peer.node_id) || self.stalled_ids.contains(&peer.node_id)
                })
            };
            let voter = successor.or_else(spare).unwrap_or(voter);
            membership.current.voters.insert(index, voter);
        }
    }

    pub fn add_voters(&self, membership: &mut Membership) {
        while membership.current.voters.len() < get_target_voter_count(membership)
            && let Some(spare) = self.find_spare(membership)
        {
            membership.current.voters.push(spare);
        }
    }

    fn is_unusable(&self, node_id: NodeId) -> bool {
        let declines_vote =
            (self.find_follower(node_id)).is_some_and(|follower| follower.report.declines_vote);
        (declines_vote || self.expired_ids.contains(&node_id)) && Some(node_id) != self.candidate_id
    }

    /// Removes the unwilling voters that commits do not need, and the expired ones whose address another
    /// voter has. With asynchronous replication it removes all expired ones, for which a restart waits.
    fn remove_voters(&self, membership: &mut Membership) {
        let set = &mut membership.current;
        for node_id in Vec::from_iter(set.list_peers().map(|peer| peer.node_id)) {
            let is_spare =
                self.is_live(node_id) && self.count_live_voters(set) > set.sync_follower_count + 1;
            let address = set.find_voter(node_id).map(|voter| &voter.peer.address);
            let has_successor = (set.list_peers()).any(|peer| {
                Some(&peer.address) == address
                    && peer.node_id != node_id
                    && self.is_live(peer.node_id)
            });
            if self.is_unusable(node_id) && (is_spare || has_successor || !set.is_synchronous()) {
                set.voters.retain(|voter| voter.peer.node_id != node_id);
            }
        }
    }

    /// Makes replication synchronous once three voters are live, unless the operator has opted out.
    fn raise_sync_follower_count(&self, membership: &mut Membership) {
        let set = &mut membership.current;
        if membership.has_sync_opt_out
            || set.is_synchronous()
            || self.count_live_voters(set) < DEFAULT_VOTER_COUNT
        {
            return;
        }
        set.sync_follower_count = 1;
        while set.voters.len() > DEFAULT_VOTER_COUNT && self.remove_weakest_voter(set) {}
    }

    /// Exchanges a voter for a spare from a zone that has at least two voters fewer.
    fn spread_zones(&self, membership: &mut Membership) {
        let spare = self.find_spare(membership);
        let set = &mut membership.current;
        let peer_counts = set.voters.iter().map(|voter| count_zone_peers(set, voter));
        let max_peer_count = peer_counts.max().unwrap_or(0);
        if let Some(spare) = spare.filter(|spare| count_zone_peers(set, spare) < max_peer_count)
            && self.candidate_id.is_none()
            && self.count_live_voters(set) == set.voters.len()
            && self.remove_weakest_voter(set)
        {
            set.voters.push(spare);
        }
    }

    fn enroll_candidate(&self, membership: &mut Membership) {
        let target_count = get_target_voter_count(membership);
        let set = &mut membership.current;
        let candidate = (self.candidate_id.filter(|&node_id| !set.contains(node_id)))
            .and_then(|node_id| self.find_follower(node_id));
        if let Some(candidate) = candidate {
            let address = &candidate.voter.peer.address;
            (set.voters)
                .retain(|voter| voter.peer.address != *address || self.is_live(voter.peer.node_id));
            set.voters.push(candidate.voter.clone());
            if set.voters.len() > target_count {
                self.remove_weakest_voter(set);
            }
        }
    }

    /// Removes an absent voter, or else one that shares its zone, or else the last one. Returns
    /// whether there was any besides the primary and the candidate.
    fn remove_weakest_voter(&self, set: &mut VoterSet) -> bool {
        let kept_ids = [Some(self.primary.peer.node_id), self.candidate_id];
        let weakest = (set.voters.iter().enumerate())
            .filter(|(_, voter)| !kept_ids.contains(&Some(voter.peer.node_id)))
            .max_by_key(|(_, voter)| {
                (
                    !self.is_live(voter.peer.node_id),
                    count_zone_peers(set, voter),
                )
            });
        let index = weakest.map(|(index, _)| index);
        index.map(|index| set.voters.remove(index)).is_some()
    }
}

/// Returns how many other voters of `set` are in the zone of `voter`.
fn count_zone_peers(set: &VoterSet, voter: &Voter) -> usize {
    let is_zone_peer = |other: &&Voter| {
        other.zone.is_some() && other.zone == voter.zone && other.peer.node_id != voter.peer.node_id
    };
    set.voters.iter().filter(is_zone_peer).count()
}
