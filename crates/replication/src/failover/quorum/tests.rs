use std::time::Duration;

use waybill_engine::ProcessId;

use super::*;
use crate::protocol::{FollowerSet, ReportedRole, Vote};

const CLUSTER_SIZE: u64 = 6;

pub fn create_peer(index: u64) -> Peer {
    Peer {
        node_id: NodeId(index),
        address: index.to_string(),
    }
}

/// Returns the process that [`create_membership`] names.
pub fn create_process(index: u64) -> Process {
    Process {
        id: ProcessId(index),
        is_trusted: false,
    }
}

/// Node 0 is the primary.
pub fn create_membership(
    indexes: impl IntoIterator<Item = u64>,
    sync_follower_count: usize,
) -> Membership {
    let voters: Vec<Peer> = indexes.into_iter().map(create_peer).collect();
    let process_ids = voters
        .iter()
        .map(|peer| (peer.node_id, ProcessId(peer.node_id.0)));
    Membership {
        primary_id: NodeId(0),
        sync_follower_count,
        process_ids: process_ids.collect(),
        voters,
        removed_ids: Vec::new(),
        has_sync_opt_out: sync_follower_count == 0,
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
        repaired_end: None,
        reports_repaired_end: true,
        voter_sets: Vec::new(),
        is_trusted_copy: false,
        is_serving: true,
        has_live_primary: false,
        declines_role: false,
        moved_peers: Vec::new(),
        process: create_process(index),
        is_resuming: false,
        is_synchronous: true,
        followers: FollowerSet::default(),
        remaining_lease: Duration::ZERO,
    }
}

fn list_winning_sets(memberships: &[LoggedMembership], wins: fn(&Support) -> bool) -> Vec<u64> {
    let has_won = |mask: &u64| {
        let states: Vec<_> = list_indexes(*mask).map(create_state).collect();
        wins(&Support {
            lost_ids: &[],
            memberships,
            log_term: 1,
            supporters: &states.iter().collect::<Vec<_>>(),
        })
    };
    (0..1 << CLUSTER_SIZE).filter(has_won).collect()
}

fn is_committing(
    memberships: &[LoggedMembership],
    states: &[MemberState],
    lost_ids: &[NodeId],
) -> bool {
    let values = states.iter().map(|state| (&state.peer, state.process, ()));
    find_quorum_value(memberships, values.collect(), lost_ids).is_some()
}

/// Each set includes the primary, which has every frame.
fn list_committing_sets(memberships: &[LoggedMembership]) -> Vec<u64> {
    let commits = |mask: &u64| {
        is_committing(
            memberships,
            &list_indexes(*mask).map(create_state).collect::<Vec<_>>(),
            &[],
        )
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
            lost_ids: &[],
            memberships,
            log_term: 1,
            supporters: &[&primary, &follower]
        }
        .is_lossless()
    );
    follower.votes.push(Vote {
        term: 2,
        candidate: create_peer(2),
        process_id: ProcessId(2),
    });
    assert!(
        !Support {
            lost_ids: &[],
            memberships,
            log_term: 1,
            supporters: &[&primary, &follower]
        }
        .is_lossless()
    );
}

/// Returns each assignment of a standing to `voter_count` voters, with the states of those present.
fn list_answers(voter_count: u32) -> Vec<(Vec<Standing>, Vec<MemberState>)> {
    use Standing::{Absent, Confirmed, Lost, Replaced, Restarted};
    let create_answers = |code: usize| {
        let get_standing =
            |index| [Absent, Replaced, Lost, Restarted, Confirmed][code / 5usize.pow(index) % 5];
        let standings: Vec<Standing> = (0..voter_count).map(get_standing).collect();
        let states = (0..).zip(&standings).filter_map(|(index, standing)| {
            let mut state = create_state(index);
            match standing {
                Absent | Lost => return None,
                Replaced => state.peer.node_id = NodeId(100 + index),
                Restarted => state.process = create_process(100 + index),
                Confirmed => {}
            }
            Some(state)
        });
        let states = states.collect();
        (standings, states)
    };
    (0..5usize.pow(voter_count)).map(create_answers).collect()
}

fn list_lost_ids(standings: &[Standing]) -> Vec<NodeId> {
    let indexes = (0..standings.len()).filter(|&index| standings[index] == Standing::Lost);
    indexes.map(|index| NodeId(index as u64)).collect()
}

#[test]
fn quorums_share_a_voter_that_remembers_whichever_disk_is_old_or_cloned() {
    for (voter_count, sync_follower_count) in
        [(2, 1), (3, 1), (3, 2), (4, 1), (4, 2), (5, 1), (5, 2)]
    {
        let memberships = &[create_logged((1 << voter_count) - 1, sync_follower_count)];
        let answers = list_answers(voter_count);
        let is_electing = |standings: &[Standing], states: &[MemberState]| {
            let supporters = &states.iter().collect::<Vec<_>>();
            Support {
                lost_ids: &list_lost_ids(standings),
                memberships,
                log_term: 1,
                supporters,
            }
            .is_lossless()
        };
        let elections: Vec<_> = answers
            .iter()
            .filter(|(standings, states)| is_electing(standings, states))
            .collect();
        // The primary takes part in each commit, as the process that its membership names.
        let commits = (answers.iter()).filter(|(standings, states)| {
            standings[0] == Standing::Confirmed
                && is_committing(memberships, states, &list_lost_ids(standings))
        });
        for (first, _) in commits.chain(elections.iter().copied()) {
            for (second, _) in &elections {
                for old_index in 0..first.len() {
                    let remembers = |index: usize| match first[index].min(second[index]) {
                        Standing::Confirmed => true,
                        Standing::Restarted => index != old_index,
                        Standing::Lost | Standing::Replaced | Standing::Absent => false,
                    };
                    let has_second_fault = (0..first.len()).any(|index| {
                        index != old_index
                            && [first[index], second[index]].contains(&Standing::Lost)
                    });
                    assert!(
                        has_second_fault || (0..first.len()).any(remembers),
                        "k={sync_follower_count}, old_index={old_index}: {first:?}, {second:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn sole_voter_gives_no_exclusive_promotion() {
    let support = Support {
        lost_ids: &[],
        memberships: &[create_logged(1, 0)],
        log_term: 1,
        supporters: &[&create_state(1)],
    };
    assert!(!support.is_exclusive());
}
