//! An old disk of the primary overlooks no follower, however its own followers have left since.

use std::time::Duration;

use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, AdminResult, State};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::create_cluster;
use crate::support::get_digest;

const FOLLOWER: usize = 1;
const OTHER_FOLLOWER: usize = 2;
/// Longer than an absent follower stays in the set if another one holds its frames.
const ABSENCE_TIME: Duration = Duration::from_secs(3);

fn remove_follower(
    cluster: &mut Cluster,
    create_command: fn(String) -> AdminCommand,
) -> AdminResult {
    cluster.run_admin_command(PRIMARY, create_command(FOLLOWER.to_string()))
}

fn set_address(cluster: &mut Cluster, index: usize, address: &str) {
    cluster.machines[index].options.advertise_address = address.to_owned();
}

/// Stops `FOLLOWER` for a later start at another address, and starts an empty node at its address.
fn start_replacement(cluster: &mut Cluster) -> usize {
    cluster.crash_node(FOLLOWER);
    set_address(cluster, FOLLOWER, "moved");
    let index = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    set_address(cluster, index, "1");
    cluster.start_node(index).unwrap();
    index
}

#[track_caller]
fn assert_follower_is_postponed(cluster: &mut Cluster, index: usize, expected: &str) {
    cluster.run_for(2 * ABSENCE_TIME);
    assert!(cluster.get_node(index).get_database().is_none());
    let error = cluster.get_last_error(index);
    assert!(error.contains(expected), "{error}");
}

/// Commits rows that only `holder` receives, stops it, and restarts the primary on `backup` and the
/// nodes at `indexes`. The primary must wait for `holder`, and then serve those rows.
#[track_caller]
fn assert_rollback_awaits(
    cluster: &mut Cluster,
    backup: FaultFileSystem,
    holder: usize,
    indexes: &[usize],
) {
    cluster.commit_rows("acknowledged", 5, 10);
    cluster.wait_for_convergence(holder);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.crash_node(holder);
    cluster.restart_node(PRIMARY, Some(backup));
    for &index in indexes {
        cluster.start_node(index).unwrap();
    }
    cluster.assert_node_waits(PRIMARY, "--trust-copied-directory");
    cluster.start_node(holder).unwrap();
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
}

#[test]
fn removed_follower_records_its_successor() {
    for is_running in [false, true] {
        let mut cluster = create_cluster(1, 0);
        let backup = cluster.machines[PRIMARY].disk.clone_disk();
        if !is_running {
            cluster.crash_node(FOLLOWER);
        }
        remove_follower(&mut cluster, AdminCommand::RemoveVoter).unwrap();
        cluster.run_for(ABSENCE_TIME);
        cluster.crash_node(FOLLOWER);
        let successor = cluster.start_follower(PRIMARY);
        assert_follower_is_postponed(&mut cluster, successor, "member remove --lost");

        cluster.start_node(FOLLOWER).unwrap();
        cluster.wait_for_convergence(successor);
        cluster.crash_node(FOLLOWER);
        cluster.run_for(ABSENCE_TIME);
        assert_rollback_awaits(&mut cluster, backup, successor, &[FOLLOWER]);
    }
}

#[test]
fn removed_follower_that_has_stopped_blocks_no_restart_but_still_a_successor() {
    for sync_follower_count in [0, 1] {
        let mut cluster = create_cluster(1, 0);
        remove_follower(&mut cluster, AdminCommand::RemoveVoter).unwrap();
        cluster.crash_node(FOLLOWER);
        for _ in 0..2 {
            cluster.run_for(ABSENCE_TIME);
            cluster.restart_node(PRIMARY, None);
            cluster.wait_for_state(PRIMARY, State::Serving);
        }
        cluster.machines[PRIMARY].options.sync_follower_count = Some(sync_follower_count);
        cluster.restart_node(PRIMARY, None);
        let successor = cluster.start_follower(PRIMARY);
        assert_follower_is_postponed(&mut cluster, successor, "member remove --lost");
        remove_follower(&mut cluster, AdminCommand::RemoveLostNode).unwrap();
        cluster.wait_for_convergence(successor);
    }
}

#[test]
fn only_synchronous_follower_is_replaced_only_if_it_is_declared_lost() {
    let mut cluster = create_cluster(1, 1);
    cluster.crash_node(FOLLOWER);
    let successor = cluster.start_follower(PRIMARY);
    cluster.run_for(ABSENCE_TIME);
    let error = remove_follower(&mut cluster, AdminCommand::RemoveVoter).unwrap_err();
    assert!(error.to_string().contains("--lost"), "{error}");
    remove_follower(&mut cluster, AdminCommand::RemoveLostNode).unwrap();
    cluster.wait_for_convergence(successor);
}

#[test]
fn streaming_follower_cannot_be_declared_lost() {
    let mut cluster = create_cluster(1, 0);
    let error = remove_follower(&mut cluster, AdminCommand::RemoveLostNode).unwrap_err();
    assert!(error.to_string().contains("is streaming"), "{error}");
}

#[test]
fn replacement_at_the_address_of_a_follower_waits_for_another_follower() {
    let mut cluster = create_cluster(2, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.crash_node(OTHER_FOLLOWER);
    let replacement = start_replacement(&mut cluster);
    assert_follower_is_postponed(&mut cluster, replacement, "once one of 2 has recorded it");

    cluster.start_node(OTHER_FOLLOWER).unwrap();
    cluster.wait_for_convergence(replacement);
    cluster.crash_node(OTHER_FOLLOWER);
    assert_rollback_awaits(
        &mut cluster,
        backup,
        replacement,
        &[FOLLOWER, OTHER_FOLLOWER],
    );
}

#[test]
fn replacing_the_disks_of_all_followers_needs_no_operator() {
    for follower_count in 1..=3 {
        let mut cluster = create_cluster(follower_count, 0);
        for index in 1..=follower_count {
            cluster.restart_node(index, Some(FaultFileSystem::with_seed(index as u64)));
        }
        for index in 1..=follower_count {
            cluster.wait_for_convergence(index);
        }
    }
}

#[test]
fn follower_that_moves_to_the_address_of_another_does_not_answer_for_it() {
    let mut cluster = create_cluster(2, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.crash_node(FOLLOWER);
    set_address(&mut cluster, FOLLOWER, "2");
    set_address(&mut cluster, OTHER_FOLLOWER, "1");
    assert_rollback_awaits(&mut cluster, backup, OTHER_FOLLOWER, &[FOLLOWER]);
}

#[test]
fn former_follower_that_moves_to_the_address_of_a_member_does_not_replace_it() {
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(FOLLOWER);
    cluster.run_for(ABSENCE_TIME);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    set_address(&mut cluster, FOLLOWER, "2");
    set_address(&mut cluster, OTHER_FOLLOWER, "1");
    assert_rollback_awaits(&mut cluster, backup, OTHER_FOLLOWER, &[FOLLOWER]);
}

#[test]
fn voter_that_moves_to_the_address_of_another_does_not_count_twice() {
    let mut cluster = create_cluster(2, 1);
    cluster.crash_node(OTHER_FOLLOWER);
    set_address(&mut cluster, FOLLOWER, "2");
    set_address(&mut cluster, OTHER_FOLLOWER, "1");
    cluster.restart_node(FOLLOWER, None);
    cluster.restart_node(PRIMARY, None);
    cluster.assert_node_waits(PRIMARY, "one more voter is needed");
}

#[test]
fn primary_that_is_rolled_back_to_before_its_reelection_resumes() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    for count in [1, 0] {
        cluster.machines[PRIMARY].options.sync_follower_count = Some(count);
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(ABSENCE_TIME);
    }
    assert_rollback_awaits(&mut cluster, backup, FOLLOWER, &[]);
}

#[test]
fn open_connection_of_a_replaced_follower_does_not_make_it_a_member_again() {
    let mut cluster = create_cluster(2, 0);
    cluster.machines[FOLLOWER].is_frozen = true;
    set_address(&mut cluster, FOLLOWER, "lost");
    let replacement = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    set_address(&mut cluster, replacement, "1");
    cluster.start_node(replacement).unwrap();
    cluster.run_for(ABSENCE_TIME);
    cluster.crash_node(replacement);
    cluster.run_for(ABSENCE_TIME);
    cluster.restart_node(PRIMARY, None);
    cluster.start_node(replacement).unwrap();
    cluster.wait_for_convergence(replacement);
}

#[test]
fn followers_that_advertise_one_address_can_restart() {
    let mut cluster = create_cluster(1, 0);
    let other = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    set_address(&mut cluster, other, "1");
    cluster.crash_node(FOLLOWER);
    for index in [other, FOLLOWER, other] {
        cluster.restart_node(index, None);
        cluster.run_for(ABSENCE_TIME);
        cluster.wait_for_convergence(index);
    }
}

#[test]
fn follower_that_is_rolled_back_to_an_earlier_node_id_blocks_a_restart_until_it_is_emptied() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[FOLLOWER].disk.clone_disk();
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    cluster.wait_for_convergence(FOLLOWER);
    cluster.restart_node(FOLLOWER, Some(backup));
    cluster.restart_node(PRIMARY, None);
    cluster.assert_node_waits(PRIMARY, "followers 1,");
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(8)));
    cluster.wait_for_convergence(FOLLOWER);
}

#[test]
fn moved_follower_does_not_hide_a_frozen_replacement_at_its_previous_address() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    let replacement = start_replacement(&mut cluster);
    cluster.commit_rows("acknowledged", 5, 10);
    cluster.wait_for_convergence(replacement);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.machines[replacement].is_frozen = true;
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.start_node(FOLLOWER).unwrap();
    cluster.assert_node_waits(PRIMARY, "followers 1,");

    cluster.machines[replacement].is_frozen = false;
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
}

#[test]
fn moved_follower_learns_of_its_replacement_while_it_waits_for_that() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    let replacement = start_replacement(&mut cluster);
    cluster.wait_for_convergence(replacement);
    cluster.crash_node(replacement);
    cluster.start_node(FOLLOWER).unwrap();
    cluster.run_for(ABSENCE_TIME);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.assert_node_waits(PRIMARY, "followers 1,");
}

#[test]
fn empty_disk_of_the_only_follower_confirms_a_restart_but_no_copy() {
    let mut cluster = create_cluster(1, 0);
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_convergence(FOLLOWER);

    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(8)));
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.assert_node_waits(PRIMARY, "--trust-copied-directory");
}

#[test]
fn leaf_that_has_moved_blocks_no_restart() {
    for delay in [Duration::ZERO, ABSENCE_TIME] {
        let mut cluster = create_cluster(1, 0);
        let leaf = cluster.add_follower(FOLLOWER);
        set_address(&mut cluster, leaf, "moved");
        cluster.restart_node(leaf, None);
        cluster.run_for(delay);
        cluster.restart_node(PRIMARY, None);
        cluster.wait_for_state(PRIMARY, State::Serving);
    }
}
