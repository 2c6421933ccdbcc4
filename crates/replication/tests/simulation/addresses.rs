//! Restarts at addresses that neither the log nor a node file names.

use std::time::Duration;

use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, Role, State, WaitReason};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, create_cluster, has_same_data};
use crate::support::format_put;

const CLUSTER_SIZE: usize = 5;
const PROMOTED: usize = 1;

fn create_promoted_cluster(sync_follower_count: usize) -> Cluster {
    let mut cluster = create_cluster(CLUSTER_SIZE - 1, sync_follower_count);
    cluster.run_admin_command(PROMOTED, PROMOTE).unwrap();
    cluster.run_for(Duration::from_millis(500));
    cluster
}

/// Stops all nodes, and gives each its first command line with `get_address` of each index.
fn change_addresses(cluster: &mut Cluster, get_address: fn(usize) -> String) {
    for index in 0..cluster.machines.len() {
        cluster.crash_node(index);
        let options = &mut cluster.machines[index].options;
        options.advertise_address = get_address(index);
        options.follow = (index != PRIMARY).then(|| get_address(PRIMARY));
    }
}

fn format_new_address(index: usize) -> String {
    format!("new-{index}")
}

/// Waits until `indexes` stream from one of them, which logs their addresses, and returns that one.
#[track_caller]
fn wait_for_direct_followers(cluster: &mut Cluster, indexes: &[usize]) -> usize {
    let primary = cluster.wait_for_primary();
    cluster.wait_until(|cluster| {
        let status = cluster.get_status(primary);
        let voters = status.membership.unwrap().current.voters;
        status.followers.len() == indexes.len() - 1
            && indexes.iter().all(|&index| {
                let address = &cluster.machines[index].options.advertise_address;
                has_same_data(cluster, index, primary)
                    && voters.iter().any(|voter| voter.peer.address == *address)
            })
    });
    primary
}

#[test]
fn promoted_node_stays_the_primary_when_all_addresses_change() {
    let rotate_address = |index: usize| ((index + 1) % CLUSTER_SIZE).to_string();
    for get_address in [format_new_address, rotate_address] {
        for sync_follower_count in [0, 2, 4] {
            let mut cluster = create_promoted_cluster(sync_follower_count);
            change_addresses(&mut cluster, get_address);
            let indexes: Vec<_> = (0..CLUSTER_SIZE).collect();
            for &index in &indexes {
                cluster.start_node(index).unwrap();
            }
            assert_eq!(wait_for_direct_followers(&mut cluster, &indexes), PROMOTED);
            assert_eq!(cluster.get_status(PROMOTED).term, 3);
        }
    }
}

#[test]
fn voters_at_new_addresses_elect_a_successor_of_a_lost_primary() {
    let mut cluster = create_promoted_cluster(2);
    change_addresses(&mut cluster, format_new_address);
    for index in [PRIMARY, 2, 3] {
        cluster.start_node(index).unwrap();
    }
    cluster.assert_node_waits(2, WaitReason::Voters, &["1", "4"]);
    cluster.start_node(4).unwrap();
    wait_for_direct_followers(&mut cluster, &[PRIMARY, 2, 3, 4]);
}

#[test]
fn deposed_primary_with_a_new_upstream_accepts_no_write_before_that_answers() {
    let mut cluster = create_promoted_cluster(0);
    let successor = 2;
    cluster.crash_node(PROMOTED);
    cluster.run_admin_command(successor, FORCE_PROMOTE).unwrap();
    change_addresses(&mut cluster, format_new_address);
    cluster.machines[PROMOTED].options.follow = Some(format_new_address(successor));
    for _ in 0..2 {
        cluster.restart_node(PROMOTED, None);
        cluster.run_for(Duration::from_secs(5));
        let status = cluster.get_status(PROMOTED);
        assert_eq!(status.state, State::WaitingForFollowers);
        assert!(!cluster.is_writable(PROMOTED));
    }

    cluster.machines[successor].options.follow = None;
    cluster.restart_node(successor, None);
    cluster.assert_node_waits(successor, WaitReason::Voters, &["0", "3", "4"]);
    for index in [PRIMARY, 3, 4] {
        cluster.machines[index].options.follow = Some(format_new_address(successor));
        cluster.start_node(index).unwrap();
    }
    cluster.wait_until(|cluster| {
        assert!(cluster.get_node(PROMOTED).get_writable().is_err());
        has_same_data(cluster, PROMOTED, successor)
    });
    assert_eq!(cluster.get_status(PROMOTED).role, Role::Follower);
}

/// Moves all three nodes, and then restarts the first primary on `copy`.
#[track_caller]
fn assert_copy_rejoins_at_new_addresses(
    mut cluster: Cluster,
    copy: FaultFileSystem,
    follower: usize,
    successor: usize,
) {
    change_addresses(&mut cluster, format_new_address);
    let indexes = [PRIMARY, follower, successor];
    for index in indexes {
        cluster.start_node(index).unwrap();
    }
    wait_for_direct_followers(&mut cluster, &indexes);

    cluster.restart_node(PRIMARY, Some(copy));
    assert_eq!(wait_for_direct_followers(&mut cluster, &indexes), successor);
}

#[test]
fn old_copy_of_the_first_primary_that_knows_no_current_address_rejoins() {
    let mut cluster = Cluster::new();
    cluster.add_follower(PRIMARY);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let successor = cluster.add_follower(PRIMARY);
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    assert_copy_rejoins_at_new_addresses(cluster, copy, 1, successor);
}

#[test]
fn old_copy_of_a_follower_that_knows_neither_the_primary_nor_an_address_rejoins() {
    let mut cluster = create_cluster(1, 0);
    cluster.run_admin_command(PROMOTED, PROMOTE).unwrap();
    wait_for_direct_followers(&mut cluster, &[PRIMARY, PROMOTED]);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let successor = cluster.add_follower(PROMOTED);
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    assert_copy_rejoins_at_new_addresses(cluster, copy, PROMOTED, successor);
}

#[test]
fn old_copy_of_a_follower_that_knows_no_peer_follows_the_primary_of_its_own_term() {
    let mut cluster = Cluster::new();
    let successor = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[successor].options.declines_vote = true;
    cluster.start_node(successor).unwrap();
    cluster.wait_for_convergence(successor);
    let _promotion = cluster.get_node(successor).submit_command(FORCE_PROMOTE);
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).term > 1);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let indexes = [PRIMARY, successor];
    wait_for_direct_followers(&mut cluster, &indexes);

    cluster.restart_node(PRIMARY, Some(copy));
    cluster.declare_predecessor_lost(successor, PRIMARY);
    assert_eq!(wait_for_direct_followers(&mut cluster, &indexes), successor);
}

#[test]
fn voter_that_moves_behind_a_relay_is_logged_at_its_new_address() {
    let mut cluster = create_cluster(2, 0);
    let options = &mut cluster.machines[2].options;
    (options.advertise_address, options.follow) = (format_new_address(2), Some("1".to_owned()));
    cluster.restart_node(2, None);
    // It has no direct stream, so it loses its vote and is named as a follower.
    cluster.wait_until(|cluster| {
        let membership = cluster.get_membership(PRIMARY);
        let addresses = membership.list_members().map(|peer| &peer.address);
        addresses.eq(["0", "1", "new-2"])
    });
}

#[test]
fn removed_follower_at_the_address_of_a_lost_voter_replaces_it_once_it_is_added() {
    let mut cluster = create_cluster(2, 1);
    let command = AdminCommand::RemoveVoter("2".to_owned());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.crash_node(1);
    cluster.machines[1].options.advertise_address = "lost".to_owned();
    cluster.machines[2].options.advertise_address = "1".to_owned();
    cluster.restart_node(2, None);
    cluster.log_command(&format!("COMMIT - {}", format_put("a", 10)));
    cluster.assert_node_waits(2, WaitReason::Voters, &["1"]);
    cluster.declare_lost(PRIMARY, 1);
    cluster.wait_until(|cluster| cluster.get_status(2).upstream_address.is_some());
    cluster.run_for(Duration::from_secs(1));
    cluster.assert_wait(PRIMARY, WaitReason::SyncFollowers, &[]);
    let command = AdminCommand::AddVoter("1".to_owned());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.wait_for_convergence(2);
}

#[test]
fn followers_that_name_each_other_fall_back_to_the_primary() {
    let mut cluster = create_cluster(2, 0);
    for (index, upstream_index) in [(1, 2), (2, 1)] {
        cluster.machines[index].options.follow = Some(upstream_index.to_string());
        cluster.restart_node(index, None);
    }
    cluster.commit_rows("a", 1, 10);
    for index in [1, 2] {
        cluster.wait_for_convergence(index);
    }
}

#[test]
fn leaf_that_finds_a_new_primary_still_refuses_its_own_relay() {
    let mut cluster = create_cluster(1, 0);
    let relay = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[relay].options.declines_vote = true;
    cluster.start_node(relay).unwrap();
    cluster.wait_for_convergence(relay);
    let leaf = cluster.add_follower(relay);
    // The relay names the leaf, so it streams from the primary only as its fallback.
    cluster.machines[leaf].is_frozen = true;
    cluster.machines[leaf].is_listening = false;
    cluster.machines[relay].options.follow = Some(leaf.to_string());
    cluster.restart_node(relay, None);
    cluster.wait_for_convergence(relay);
    cluster.machines[leaf].is_frozen = false;
    let has_follower = |cluster: &Cluster, index| !cluster.get_status(index).followers.is_empty();
    cluster.wait_until(|cluster| has_follower(cluster, relay));
    cluster.run_for(Duration::from_millis(300));

    // The leaf finds the new primary in a survey, while its stream from the relay stays open.
    cluster.machines[relay].is_frozen = true;
    cluster.machines[relay].is_listening = false;
    cluster.run_admin_command(PROMOTED, PROMOTE).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(leaf).primary_address == "1");
    assert_eq!(
        cluster.get_status(leaf).upstream_address,
        Some(relay.to_string())
    );
    cluster.crash_node(PRIMARY);
    cluster.machines[PROMOTED].is_listening = false;
    cluster.machines[relay].is_frozen = false;
    cluster.machines[relay].is_listening = true;
    cluster.machines[leaf].is_listening = true;
    for _ in 0..2000 {
        cluster.run_tick();
        assert!(
            !(has_follower(&cluster, relay) && has_follower(&cluster, leaf)),
            "the relay and the leaf stream from each other"
        );
    }
    cluster.machines[PROMOTED].is_listening = true;
    for index in [relay, leaf] {
        cluster.wait_until(|cluster| has_same_data(cluster, index, PROMOTED));
    }
}

#[test]
fn voter_on_a_fallback_returns_to_the_primary() {
    let mut cluster = create_cluster(2, 0);
    let voter = 2;
    let wait_for_upstream = |cluster: &mut Cluster, index: usize| {
        let expected_address = Some(index.to_string());
        cluster.wait_until(|cluster| cluster.get_status(voter).upstream_address == expected_address)
    };
    // The voter misses a promotion, so it streams from the first primary and learns a fallback.
    cluster.crash_node(voter);
    cluster.run_admin_command(PROMOTED, PROMOTE).unwrap();
    wait_for_direct_followers(&mut cluster, &[PRIMARY, PROMOTED]);
    cluster.set_reachable(PROMOTED, false);
    cluster.start_node(voter).unwrap();
    wait_for_upstream(&mut cluster, PRIMARY);
    cluster.run_for(Duration::from_millis(100));
    cluster.crash_node(voter);
    cluster.set_reachable(PROMOTED, true);
    cluster.run_admin_command(PRIMARY, PROMOTE).unwrap();
    wait_for_direct_followers(&mut cluster, &[PRIMARY, PROMOTED]);

    cluster.set_reachable(PRIMARY, false);
    cluster.start_node(voter).unwrap();
    wait_for_upstream(&mut cluster, PROMOTED);
    cluster.set_reachable(PRIMARY, true);
    wait_for_upstream(&mut cluster, PRIMARY);
}

#[test]
fn follower_finds_a_primary_that_has_exchanged_addresses_with_another_voter() {
    let mut cluster = create_cluster(2, 1);
    cluster.machines[PRIMARY].options.advertise_address = "1".to_owned();
    let options = &mut cluster.machines[1].options;
    (options.advertise_address, options.follow) = ("0".to_owned(), Some("1".to_owned()));
    (0..3).for_each(|index| cluster.restart_node(index, None));
    wait_for_direct_followers(&mut cluster, &[0, 1, 2]);
}

#[test]
fn followers_find_their_first_primary_when_it_leads_again_at_a_new_address() {
    for sync_follower_count in [0, 1] {
        let mut cluster = create_cluster(2, sync_follower_count);
        cluster.run_admin_command(1, PROMOTE).unwrap();
        cluster.machines[PRIMARY].options.advertise_address = format_new_address(PRIMARY);
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(Duration::from_secs(3));
        cluster.run_admin_command(PRIMARY, PROMOTE).unwrap();
        assert_eq!(wait_for_direct_followers(&mut cluster, &[0, 1, 2]), PRIMARY);
    }
}

#[test]
fn leaf_of_a_lost_relay_follows_the_successor_of_the_primary() {
    let mut cluster = create_cluster(2, 0);
    let leaf = cluster.add_follower(2);
    cluster.crash_node(2);
    cluster.run_for(Duration::from_secs(3));
    cluster.machines[leaf].is_frozen = true;
    cluster.machines[leaf].is_listening = false;
    cluster.run_admin_command(1, PROMOTE).unwrap();
    cluster.run_for(Duration::from_millis(300));
    // The leaf gets the epoch frame through the former primary, without a survey that finds the new one.
    cluster.machines[1].is_listening = false;
    cluster.machines[leaf].is_frozen = false;
    cluster.run_for(Duration::from_secs(3));
    cluster.machines[1].is_listening = true;
    cluster.crash_node(PRIMARY);
    cluster.wait_until(|cluster| cluster.get_status(leaf).upstream_address.as_deref() == Some("1"));
}

/// Long enough to leave the set of followers, unless the node is its only member.
const DROP_TIME: Duration = Duration::from_secs(3);

/// Changes all addresses, and takes the role and the vote of the first primary. Returns its disk
/// from before that.
fn demote_moved_primary(follower_count: usize) -> (Cluster, FaultFileSystem) {
    let mut cluster = create_cluster(follower_count, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    change_addresses(&mut cluster, format_new_address);
    (0..=follower_count).for_each(|index| cluster.start_node(index).unwrap());
    cluster.run_for(Duration::from_secs(2));
    cluster.run_admin_command(PROMOTED, PROMOTE).unwrap();
    cluster.run_for(Duration::from_secs(2));
    let command = AdminCommand::RemoveVoter(format_new_address(PRIMARY));
    cluster.run_admin_command(PROMOTED, command).unwrap();
    cluster.run_for(Duration::from_secs(2));
    (cluster, backup)
}

#[test]
fn former_primary_without_a_vote_rejoins_on_a_disk_from_before_an_address_change() {
    for follower_count in [1, 2] {
        for downtime in [Duration::ZERO, DROP_TIME] {
            let (mut cluster, backup) = demote_moved_primary(follower_count);
            cluster.crash_node(PRIMARY);
            cluster.run_for(downtime);
            cluster.restart_node(PRIMARY, Some(backup));
            cluster.run_for(Duration::from_secs(10));
            assert!(
                has_same_data(&cluster, PRIMARY, PROMOTED),
                "follower_count={follower_count}, downtime={downtime:?}"
            );
        }
    }
}

#[test]
fn old_disk_that_no_node_knows_waits_for_the_address_of_the_primary() {
    let (mut cluster, backup) = demote_moved_primary(2);
    cluster.crash_node(PRIMARY);
    cluster.run_for(DROP_TIME);
    for (index, upstream_index) in [(PROMOTED, None), (2, Some(PROMOTED))] {
        cluster.machines[index].options.follow = upstream_index.map(format_new_address);
        cluster.restart_node(index, None);
    }
    cluster.restart_node(PRIMARY, Some(backup));
    assert_eq!(cluster.wait_for_primary(), PROMOTED);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1", "2"]);

    cluster.machines[PRIMARY].options.follow = Some(format_new_address(PROMOTED));
    cluster.restart_node(PRIMARY, None);
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, PROMOTED));
}

#[test]
fn follower_without_a_vote_follows_a_switchover_to_its_moved_upstream() {
    let mut cluster = create_cluster(2, 1);
    let reader = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[reader].options.declines_vote = true;
    cluster.start_node(reader).unwrap();
    cluster.wait_for_convergence(reader);
    cluster.run_admin_command(PROMOTED, PROMOTE).unwrap();
    cluster.machines[PRIMARY].options.advertise_address = format_new_address(PRIMARY);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(Duration::from_secs(2));

    // An epoch frame that arrives on a stream of the earlier term leaves the node file unchanged.
    let (node_path, saved_path) = ("/data/node".as_ref(), "/data/saved".as_ref());
    (cluster.machines[reader]
        .disk
        .to_shared()
        .rename(node_path, saved_path))
    .unwrap();
    cluster.run_admin_command(PRIMARY, PROMOTE).unwrap();
    cluster.run_for(Duration::from_secs(2));
    cluster.crash_node(reader);
    (cluster.machines[reader]
        .disk
        .to_shared()
        .rename(saved_path, node_path))
    .unwrap();
    cluster.start_node(reader).unwrap();
    cluster.wait_until(|cluster| {
        cluster.get_status(reader).upstream_address == Some(format_new_address(PRIMARY))
    });
}
