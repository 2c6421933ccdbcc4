//! Which processes form a quorum, for elections, commits and lag alike. Pure functions.
//!
//! A membership names the admitted process of each voter. That process remembers each sync and vote.
//! Any other process with its node id may run on an old disk, or be one of two. So a quorum is a
//! majority of admitted processes, or one voter more, but never more than all voters. Two quorums
//! then intersect in a process that remembers, or in a node on its own disk, as long as at most one
//! disk is old or cloned. During a change of the voters, this must hold in both sets.

use std::cmp::Reverse;

use waybill_engine::{Membership, NodeId, ProcessId, Voter, VoterSet};

/// A process and its node.
pub(super) type Participant = (NodeId, ProcessId);

/// Returns whether `participants` form a quorum.
pub(super) fn is_quorum(membership: &Membership, participants: &[Participant]) -> bool {
    (membership.list_voter_sets()).all(|set| is_quorum_of(set, participants))
}

fn is_quorum_of(set: &VoterSet, participants: &[Participant]) -> bool {
    let is_admitted = |voter: &&Voter| {
        (voter.process_id).is_some_and(|id| participants.contains(&(voter.peer.node_id, id)))
    };
    let majority = set.voters.len() / 2 + 1;
    set.voters.iter().filter(is_admitted).count() >= majority
        || count_voters(set, participants) >= (majority + 1).min(set.voters.len())
}

/// Returns how many voters of `set` have a process among `participants`.
pub(super) fn count_voters(set: &VoterSet, participants: &[Participant]) -> usize {
    let is_present = |voter: &&Voter| includes_node(participants, voter.peer.node_id);
    set.voters.iter().filter(is_present).count()
}

pub(super) fn includes_node(participants: &[Participant], node_id: NodeId) -> bool {
    participants
        .iter()
        .any(|&(other_id, _)| other_id == node_id)
}

/// Returns the highest of `values` that the participants who have reached it make `is_sufficient`.
pub(super) fn find_reached_value<T: Ord + Copy>(
    mut values: Vec<(Participant, T)>,
    is_sufficient: impl Fn(&[Participant]) -> bool,
) -> Option<T> {
    values.sort_unstable_by_key(|&(_, value)| Reverse(value));
    let mut participants = Vec::with_capacity(values.len());
    values.into_iter().find_map(|(participant, value)| {
        participants.push(participant);
        is_sufficient(&participants).then_some(value)
    })
}

/// Returns whether it matters to quorums of `set` which processes are admitted. Otherwise each has
/// all voters.
pub(super) fn admits_processes(set: &VoterSet) -> bool {
    set.voters.len() > 2
}

/// Returns whether one frame may replace `earlier` with `later`, because no rule tells them apart.
pub(super) fn has_same_quorums(earlier: &VoterSet, later: &VoterSet) -> bool {
    let is_unchanged = |voter: &Voter| {
        (later.find_voter(voter.peer.node_id))
            .is_some_and(|other| other.process_id == voter.process_id || !admits_processes(later))
    };
    earlier.sync_follower_count == later.sync_follower_count
        && earlier.voters.len() == later.voters.len()
        && earlier.voters.iter().all(is_unchanged)
}

/// Returns whether the primary of `membership` may have acknowledged commits that no other voter
/// holds, so that only an election with its vote loses none.
pub(crate) fn needs_last_primary(membership: &Membership) -> bool {
    !membership.current.is_synchronous() || membership.current.voters.len() == 1
}

/// Returns whether the primary sends frames only to the members that `membership` names, because a
/// follower may be the only other node to hold a commit, or to know of the second voter.
pub(crate) fn names_followers(membership: &Membership) -> bool {
    (membership.list_voter_sets()).any(|set| !set.is_synchronous() || set.voters.len() == 1)
}

/// Returns whether the voters besides `participants` are at most half of each synchronous set. They
/// then elect no primary, and `participants` hold each synchronous commit.
pub(super) fn has_half_of_voters(membership: &Membership, participants: &[Participant]) -> bool {
    (membership.list_voter_sets())
        .all(|set| !set.is_synchronous() || 2 * count_voters(set, participants) >= set.voters.len())
}

#[cfg(test)]
pub(super) mod tests {
    use waybill_engine::Peer;

    use super::*;

    /// Returns the voter whose node id, process id and address are `index`.
    pub fn create_voter(index: u64) -> Voter {
        Voter {
            peer: Peer {
                node_id: NodeId(index),
                address: index.to_string(),
            },
            process_id: Some(ProcessId(index)),
            zone: None,
        }
    }

    /// Returns the membership of the voters `indexes`, in which voter 0 is the primary.
    pub fn create_membership(
        indexes: impl IntoIterator<Item = u64>,
        sync_follower_count: usize,
    ) -> Membership {
        let mut membership = Membership::new(create_voter(0), sync_follower_count);
        membership.current.voters = indexes.into_iter().map(create_voter).collect();
        membership
    }

    fn create_participants(admitted: &[u64], restarted: &[u64]) -> Vec<Participant> {
        let admitted = admitted.iter().map(|&index| (index, index));
        let restarted = restarted.iter().map(|&index| (index, index + 100));
        (admitted.chain(restarted))
            .map(|(node, process)| (NodeId(node), ProcessId(process)))
            .collect()
    }

    #[test]
    fn quorum_is_a_majority_of_admitted_processes_or_one_voter_more() {
        // (voters, admitted participants, restarted participants, expected result)
        let cases: [(u64, &[u64], &[u64], bool); 11] = [
            (1, &[], &[0], true),
            (2, &[0], &[], false),
            (2, &[], &[0, 1], true),
            (3, &[0, 1], &[], true),
            (3, &[0], &[1], false),
            (3, &[0], &[0, 1], false),
            (3, &[0, 9], &[], false),
            (3, &[], &[0, 1, 2], true),
            (4, &[0, 1], &[2], false),
            (5, &[0, 1], &[2], false),
            (5, &[0], &[1, 2, 3], true),
        ];
        for (voter_count, admitted, restarted, expected) in cases {
            let participants = create_participants(admitted, restarted);
            assert_eq!(
                is_quorum(&create_membership(0..voter_count, 1), &participants),
                expected,
                "{voter_count} voters, {admitted:?}, {restarted:?}"
            );
        }
    }

    #[test]
    fn change_needs_a_quorum_of_both_sets() {
        let mut membership = create_membership([0, 3, 4], 1);
        membership.previous = Some(create_membership(0..3, 1).current);
        let results = [&[0, 1][..], &[0, 3], &[0, 1, 3]]
            .map(|admitted| is_quorum(&membership, &create_participants(admitted, &[])));
        assert_eq!(results, [false, false, true]);
    }
}
