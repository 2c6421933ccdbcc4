//! Without `--sync-followers`: k rises to 1 with the third node, and absent voters are replaced.

use std::time::Duration;

use waybill_engine::Membership;
use waybill_replication::{AdminCommand, State};

use crate::cluster::{Cluster, PRIMARY, create_primary_disk};
use crate::failover::{PROMOTE, has_same_data};
use crate::support::{CREATE_TABLE, format_put};

/// Returns a cluster on a new database, whose nodes have no `--sync-followers`.
fn create_default_cluster(follower_count: usize) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.machines[PRIMARY].options.sync_follower_count = None;
    cluster.restart_node(PRIMARY, Some(create_primary_disk(2)));
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.execute_command(CREATE_TABLE);
    for _ in 0..follower_count {
        cluster.add_follower(PRIMARY);
    }
    cluster.run_for(Duration::from_secs(1));
    cluster
}

fn get_membership(cluster: &Cluster, index: usize) -> Membership {
    cluster.get_status(index).membership.unwrap()
}

/// Returns k and the indexes of the voters, as the node at `index` knows them.
fn get_quorum(cluster: &Cluster, index: usize) -> (usize, Vec<usize>) {
    let membership = get_membership(cluster, index);
    let addresses = membership
        .current
        .voters
        .iter()
        .map(|voter| &voter.peer.address);
    let mut voters: Vec<usize> = addresses.map(|address| address.parse().unwrap()).collect();
    voters.sort_unstable();
    (membership.current.sync_follower_count, voters)
}

/// Logs a commit on the first primary, and returns whether it is applied within 100 ms.
fn commit_row(cluster: &mut Cluster, key: &str) -> bool {
    cluster.log_command(&format!("COMMIT - {}", format_put(key, 10)));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    cluster.run_for(Duration::from_millis(100));
    cluster.get_database(PRIMARY).get_applied_lsn() >= lsn
}

#[test]
fn third_node_makes_commits_synchronous_and_further_nodes_get_no_vote() {
    let mut cluster = create_default_cluster(1);
    assert_eq!(get_quorum(&cluster, PRIMARY), (0, vec![0, 1]));
    for _ in 0..3 {
        cluster.add_follower(PRIMARY);
        assert_eq!(get_quorum(&cluster, PRIMARY), (1, vec![0, 1, 2]));
    }
}

#[test]
fn cascaded_follower_and_one_without_a_vote_are_not_eligible() {
    let mut cluster = create_default_cluster(1);
    cluster.add_follower(1);
    let index = cluster.start_follower(PRIMARY);
    cluster.machines[index].options.declines_vote = true;
    cluster.restart_node(index, None);
    cluster.wait_for_convergence(index);
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(get_quorum(&cluster, PRIMARY), (0, vec![0, 1]));
}

#[test]
fn no_single_follower_delays_a_commit() {
    let mut cluster = create_default_cluster(4);
    for index in 1..=4 {
        cluster.set_reachable(index, false);
        assert!(commit_row(&mut cluster, &index.to_string()), "{index}");
        cluster.set_reachable(index, true);
        cluster.wait_for_convergence(index);
    }
}

#[test]
fn k_does_not_fall_while_both_voting_followers_are_absent() {
    let mut cluster = create_default_cluster(4);
    cluster.crash_node(1);
    cluster.crash_node(2);
    cluster.run_for(Duration::from_secs(30));
    assert!(!commit_row(&mut cluster, "a"));
    assert_eq!(get_quorum(&cluster, PRIMARY), (1, vec![0, 1, 2]));
}

#[test]
fn follower_replaces_a_voter_only_after_ten_seconds_of_absence() {
    let mut cluster = create_default_cluster(3);
    for _ in 0..2 {
        cluster.set_reachable(1, false);
        cluster.run_for(Duration::from_secs(9));
        cluster.set_reachable(1, true);
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(get_quorum(&cluster, PRIMARY), (1, vec![0, 1, 2]));
    cluster.crash_node(1);
    cluster.run_for(Duration::from_secs(11));
    assert_eq!(get_quorum(&cluster, PRIMARY), (1, vec![0, 2, 3]));

    // The replaced voter can take the place of the next absent one.
    cluster.start_node(1).unwrap();
    cluster.crash_node(2);
    assert!(commit_row(&mut cluster, "a"));
    cluster.run_for(Duration::from_secs(11));
    assert_eq!(get_quorum(&cluster, PRIMARY), (1, vec![0, 1, 3]));
}

#[test]
fn five_nodes_survive_the_loss_of_three_primaries() {
    let mut cluster = create_default_cluster(4);
    assert!(commit_row(&mut cluster, "a"));
    let (mut primary, mut running) = (PRIMARY, vec![0, 1, 2, 3, 4]);
    for _ in 0..3 {
        let lsn = cluster.get_database(primary).get_applied_lsn();
        cluster.crash_node(primary);
        running.retain(|&index| index != primary);
        primary = cluster.wait_for_primary();
        assert!(cluster.get_database(primary).get_applied_lsn() > lsn);
        cluster.run_for(Duration::from_secs(11));
        assert!((running.iter()).all(|&index| has_same_data(&cluster, index, primary)));
    }
}

#[test]
fn promoted_follower_without_a_vote_takes_that_of_another() {
    let mut cluster = create_default_cluster(4);
    for index in [3, 4] {
        cluster.run_admin_command(index, PROMOTE).unwrap();
        cluster.run_for(Duration::from_secs(1));
        let (sync_follower_count, voters) = get_quorum(&cluster, index);
        assert_eq!((sync_follower_count, voters.len()), (1, 3));
    }
}

#[test]
fn explicit_zero_stays_across_a_checkpoint_a_restart_and_a_switchover() {
    let mut cluster = create_default_cluster(2);
    let command = AdminCommand::SetSyncFollowerCount(0);
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.take_checkpoint(PRIMARY);
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.run_for(Duration::from_secs(1));
    cluster.run_admin_command(1, PROMOTE).unwrap();
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(get_quorum(&cluster, 1), (0, vec![0, 1, 2]));
}

#[test]
fn five_asynchronous_voters_of_an_earlier_release_become_three_synchronous_ones() {
    for absent_count in 0..=2 {
        let mut cluster = Cluster::new();
        for _ in 0..4 {
            cluster.add_follower(PRIMARY);
        }
        cluster.run_for(Duration::from_secs(1));
        (1..=absent_count).for_each(|index| cluster.crash_node(index));
        let mut membership = get_membership(&cluster, PRIMARY);
        assert_eq!(membership.current.voters.len(), 5);
        membership.has_sync_opt_out = false;
        cluster.get_database(PRIMARY).append_membership(&membership);
        cluster.run_for(Duration::from_secs(2));
        let expected_voters = vec![0, absent_count + 1, absent_count + 2];
        assert_eq!(get_quorum(&cluster, PRIMARY), (1, expected_voters));
        assert!(commit_row(&mut cluster, "a"));
    }
}
