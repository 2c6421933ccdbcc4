//! A primary starts on a file-level copy from before its cluster became synchronous.

use std::time::Duration;

use waybill_replication::protocol::{Action, Ballot};
use waybill_replication::{AdminCommand, Role, State, WaitReason};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{PROMOTE, create_cluster, has_same_data};

fn enable_synchronous_commits(cluster: &mut Cluster, primary_index: usize) {
    cluster.run_for(Duration::from_secs(1));
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(primary_index, command).unwrap();
    cluster.run_for(Duration::from_secs(1));
}

#[track_caller]
fn wait_for_rejoin(cluster: &mut Cluster, index: usize) {
    let successor = cluster.wait_for_primary();
    assert_ne!(successor, index);
    cluster.wait_until(|cluster| has_same_data(cluster, index, successor));
}

/// Also returns the two other voters, of which the second has restarted.
fn start_copy_from_before_the_first_follower() -> (Cluster, [usize; 2]) {
    let mut cluster = Cluster::new();
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.commit_rows("acknowledged", 5, 10);
    let voters = [(); 2].map(|()| cluster.add_follower(PRIMARY));
    enable_synchronous_commits(&mut cluster, PRIMARY);
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.restart_node(voters[1], None);
    (cluster, voters)
}

fn assert_copy_steps_down_and_rejoins(cluster: &mut Cluster, voters: [usize; 2]) {
    cluster.run_for(Duration::from_secs(5));
    let role = cluster.describe_member(PRIMARY).role;
    assert_eq!(role, Role::Follower, "the copy has been elected");

    // The restarted voter may be on an old disk, and the original of the copy may still exist.
    cluster.assert_node_waits(voters[1], WaitReason::Voters, &["0"]);
    cluster.declare_lost(voters[0], PRIMARY);
    wait_for_rejoin(cluster, PRIMARY);
}

#[test]
fn voters_elect_a_primary_beside_an_old_copy_and_a_restarted_voter() {
    let (mut cluster, voters) = start_copy_from_before_the_first_follower();
    assert_copy_steps_down_and_rejoins(&mut cluster, voters);
}

#[test]
fn old_copy_of_a_promoted_primary_rejoins_without_a_halt() {
    let (mut cluster, promoted) = (create_cluster(2, 0), 1);
    cluster.run_admin_command(promoted, PROMOTE).unwrap();
    let copy = cluster.machines[promoted].disk.copy_disk();
    enable_synchronous_commits(&mut cluster, promoted);
    cluster.restart_node(promoted, Some(copy));
    // The followers connect before the copy has called any of them.
    cluster.machines[promoted].is_supervisor_stalled = true;
    cluster.run_for(Duration::from_millis(100));
    cluster.machines[promoted].is_supervisor_stalled = false;
    cluster.wait_until(|cluster| {
        for index in 0..cluster.machines.len() {
            let state = cluster.get_status(index).state;
            assert_ne!(state, State::Halted, "node {index} has halted");
        }
        cluster.get_status(promoted).state == State::Serving
    });
    wait_for_rejoin(&mut cluster, promoted);
}

#[test]
fn waiting_copy_that_knows_no_voter_rejoins_once_a_follower_answers() {
    let (mut cluster, voters) = start_copy_from_before_the_first_follower();
    for index in voters {
        cluster.machines[index].is_listening = false;
    }
    cluster.assert_node_waits(PRIMARY, WaitReason::CopiedDirectory, &[]);
    for index in voters {
        cluster.machines[index].is_listening = true;
    }
    assert_copy_steps_down_and_rejoins(&mut cluster, voters);
}

#[test]
fn last_primary_that_has_voted_accepts_a_declaration_beside_an_old_copy() {
    let (mut cluster, promoted, candidate) = (create_cluster(2, 0), 1, 2);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.run_admin_command(promoted, PROMOTE).unwrap();
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, promoted));
    let lost_id = cluster.get_status(PRIMARY).node_id;
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.restart_node(promoted, None);
    cluster.run_for(Duration::from_secs(1));
    let state = cluster.describe_member(candidate);
    let ballot = Ballot {
        term: state.term + 1,
        candidate: state.peer.clone(),
        process_id: state.process_id,
        log: cluster.describe_member(promoted).log.unwrap(),
        members: state.members,
        forced_process_ids: Vec::new(),
    };
    let answer = cluster.call_node(promoted, state.peer, Action::Vote(ballot));
    assert!(answer.vote.is_some() && !answer.is_resuming);
    cluster.run_for(Duration::from_secs(5));

    let command = AdminCommand::RemoveLostNode(lost_id.to_string());
    cluster.run_admin_command(promoted, command).unwrap();

    wait_for_rejoin(&mut cluster, PRIMARY);
}
