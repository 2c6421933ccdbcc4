//! Which sets of voters commit a frame, and which elect a primary. Pure functions.
//!
//! With `n` voters and `k` synchronous followers, `k + 1` voters commit, and a majority that also
//! has at least `n - k` voters elects. A change of membership is joint: until its frame is
//! committed, commits and elections must also satisfy the earlier memberships.

use waybill_engine::{LoggedMembership, Membership, NodeId};

use crate::protocol::MemberState;

/// Returns the number of voters that form a majority and intersect every committing set.
pub fn get_election_size(membership: &Membership) -> usize {
    let voter_count = membership.voters.len();
    (voter_count / 2 + 1).max(voter_count.saturating_sub(membership.sync_follower_count))
}

/// Returns the highest value that a committing set of voters has reached.
pub fn find_quorum_value<T: Ord + Copy>(
    memberships: &[LoggedMembership],
    get_value: impl Fn(NodeId) -> Option<T>,
) -> Option<T> {
    let find_value = |membership: &Membership, required_count: usize| {
        let voters = membership.voters.iter();
        let mut values: Vec<T> = voters.filter_map(|peer| get_value(peer.node_id)).collect();
        values.sort_unstable();
        values.into_iter().nth_back(required_count - 1)
    };
    let (newest, earlier) = memberships.split_last()?;
    let newest = &newest.membership;
    let value = find_value(newest, newest.sync_follower_count + 1)?;
    // An earlier membership only has to be unable to elect a primary that lacks the frame. That
    // can take fewer than `k + 1` voters, which lets a primary replace its only follower.
    earlier.iter().try_fold(value, |value, logged| {
        let membership = &logged.membership;
        let blocking_count = membership.voters.len() + 1 - get_election_size(membership);
        Some(value.min(find_value(membership, blocking_count)?))
    })
}

/// The nodes that have voted, or would vote, for a candidate.
pub struct Support<'a> {
    /// The memberships in the candidate's log.
    pub memberships: &'a [LoggedMembership],
    /// The term of the candidate's last frame.
    pub log_term: u64,
    /// The supporters, including the candidate.
    pub supporters: &'a [&'a MemberState],
}

impl Support<'_> {
    /// Returns whether the most advanced log of the supporters holds every acknowledged commit,
    /// and no other candidate can win the same term.
    pub fn is_lossless(&self) -> bool {
        let intersects_commits = |membership: &Membership| {
            membership.is_synchronous()
                && self.count_voters(membership) >= get_election_size(membership)
        };
        self.holds_in_each(intersects_commits)
            || (self.holds_in_each(|membership| self.is_majority_of(membership))
                && self.includes_all_primaries())
    }

    /// Returns whether no other candidate can win the same term. The old primary need not be
    /// counted, because a majority of the others also intersects every majority of all voters.
    /// If it was the only voter, nothing can exclude a second candidate, and any support suffices.
    pub fn is_exclusive(&self) -> bool {
        self.holds_in_each(|membership| {
            let other_count = membership.voters.len() - 1;
            let supporting_count =
                self.count_voters(membership) - usize::from(self.includes(membership.primary_id));
            self.is_majority_of(membership)
                || other_count == 0
                || 2 * supporting_count > other_count
        })
    }

    pub fn includes(&self, node_id: NodeId) -> bool {
        (self.supporters.iter()).any(|state| state.peer.node_id == node_id)
    }

    pub fn count_voters(&self, membership: &Membership) -> usize {
        let voters = membership.voters.iter();
        voters.filter(|peer| self.includes(peer.node_id)).count()
    }

    fn is_majority_of(&self, membership: &Membership) -> bool {
        2 * self.count_voters(membership) > membership.voters.len()
    }

    /// A primary holds all that it has acknowledged. Each primary after the one in the candidate's
    /// log got a vote from one of any majority, so the supporters' votes name them all.
    fn includes_all_primaries(&self) -> bool {
        let votes = self.supporters.iter().flat_map(|state| &state.votes);
        let later_votes = votes.filter(|vote| vote.term > self.log_term);
        (later_votes.map(|vote| vote.candidate.node_id))
            .chain(
                self.memberships
                    .last()
                    .map(|logged| logged.membership.primary_id),
            )
            .all(|node_id| self.includes(node_id))
    }

    fn holds_in_each(&self, condition: impl Fn(&Membership) -> bool) -> bool {
        !self.memberships.is_empty()
            && (self.memberships.iter()).all(|logged| condition(&logged.membership))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use waybill_engine::Peer;

    use super::*;
    use crate::protocol::{ReportedRole, Vote};

    const CLUSTER_SIZE: u64 = 6;

    pub fn create_peer(index: u64) -> Peer {
        Peer {
            node_id: NodeId(index),
            address: index.to_string(),
        }
    }

    /// Node 0 is the primary.
    pub fn create_membership(
        indexes: impl IntoIterator<Item = u64>,
        sync_follower_count: usize,
    ) -> Membership {
        Membership {
            primary_id: NodeId(0),
            sync_follower_count,
            voters: indexes.into_iter().map(create_peer).collect(),
            removed_ids: Vec::new(),
        }
    }

    fn list_indexes(mask: u64) -> impl Iterator<Item = u64> {
        (0..CLUSTER_SIZE).filter(move |index| mask >> index & 1 == 1)
    }

    fn create_logged(mask: u64, sync_follower_count: usize) -> LoggedMembership {
        LoggedMembership {
            lsn: 1,
            membership: create_membership(list_indexes(mask), sync_follower_count),
        }
    }

    fn create_state(index: u64) -> MemberState {
        MemberState {
            peer: create_peer(index),
            role: ReportedRole::Follower,
            term: 1,
            votes: Vec::new(),
            jump_lsn: 0,
            log: None,
            epoch_id: None,
            applied_lsn: 0,
            is_serving: true,
            has_live_primary: false,
            moved_peers: Vec::new(),
        }
    }

    fn list_winning_sets(memberships: &[LoggedMembership], wins: fn(&Support) -> bool) -> Vec<u64> {
        let has_won = |mask: &u64| {
            let states: Vec<_> = list_indexes(*mask).map(create_state).collect();
            wins(&Support {
                memberships,
                log_term: 1,
                supporters: &states.iter().collect::<Vec<_>>(),
            })
        };
        (0..1 << CLUSTER_SIZE).filter(has_won).collect()
    }

    /// Each set includes the primary, which has every frame.
    fn list_committing_sets(memberships: &[LoggedMembership]) -> Vec<u64> {
        let commits = |mask: &u64| {
            find_quorum_value(memberships, |id| (mask >> id.0 & 1 == 1).then_some(())).is_some()
        };
        (1..1 << CLUSTER_SIZE).step_by(2).filter(commits).collect()
    }

    fn intersects_all(sets: &[u64], other_sets: &[u64]) -> bool {
        sets.iter()
            .all(|set| other_sets.iter().all(|other| set & other != 0))
    }

    #[test]
    fn elections_intersect_commits_during_any_change() {
        let list_memberships = || {
            (1..1 << CLUSTER_SIZE)
                .step_by(2)
                .flat_map(|mask| (0..4).map(move |count| create_logged(mask, count)))
        };
        for old in list_memberships() {
            let old_elections =
                list_winning_sets(std::slice::from_ref(&old), |support| support.is_lossless());
            for new in list_memberships() {
                let joint = [old.clone(), new];
                let commits = list_committing_sets(&joint);
                assert!(intersects_all(&old_elections, &commits), "{joint:?}");
                let elections = list_winning_sets(&joint, |support| support.is_lossless());
                for commits in [
                    commits,
                    list_committing_sets(&joint[..1]),
                    list_committing_sets(&joint[1..]),
                ] {
                    assert!(intersects_all(&elections, &commits), "{joint:?}");
                }
            }
        }
    }

    #[test]
    fn exclusive_sets_intersect_each_other() {
        for voter_count in 2..=CLUSTER_SIZE {
            let memberships = [create_logged((1 << voter_count) - 1, 0)];
            let sets = list_winning_sets(&memberships, |support| support.is_exclusive());
            assert!(
                sets.contains(&((1 << voter_count) - 2)),
                "all followers suffice"
            );
            assert!(intersects_all(&sets, &sets), "voter_count={voter_count}");
        }
    }

    #[test]
    fn vote_for_absent_candidate_voids_the_proof_by_the_primary() {
        let memberships = &[create_logged(0b111, 0)];
        let (primary, mut follower) = (create_state(0), create_state(1));
        assert!(
            Support {
                memberships,
                log_term: 1,
                supporters: &[&primary, &follower]
            }
            .is_lossless()
        );
        follower.votes.push(Vote {
            term: 2,
            candidate: create_peer(2),
        });
        assert!(
            !Support {
                memberships,
                log_term: 1,
                supporters: &[&primary, &follower]
            }
            .is_lossless()
        );
    }
}
