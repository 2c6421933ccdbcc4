//! An old disk of the primary overlooks no follower, however its own followers have left since.

use std::time::Duration;

use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, AdminResult, JUMP_LENGTH, State, WaitReason};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, PROMOTE, PROMOTE_WITHOUT_MAJORITY, create_cluster};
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
/// nodes at `indexes`. The primary must wait for `holder`. Returns the digest of those rows.
#[track_caller]
fn roll_back_without_holder(
    cluster: &mut Cluster,
    backup: FaultFileSystem,
    holder: usize,
    indexes: &[usize],
) -> (u64, u128) {
    cluster.commit_rows("acknowledged", 5, 10);
    cluster.wait_for_convergence(holder);
    let (digest, node_id) = (
        get_digest(&cluster.get_database(PRIMARY)),
        cluster.get_status(holder).node_id,
    );
    cluster.crash_node(holder);
    cluster.restart_node(PRIMARY, Some(backup));
    for &index in indexes {
        cluster.start_node(index).unwrap();
    }
    let wait = cluster.observe_wait(PRIMARY);
    assert!(
        wait.nodes.iter().any(|peer| peer.node_id == node_id),
        "{wait:?}"
    );
    digest
}

/// As [`roll_back_without_holder`]. Once `holder` returns, the primary must serve its rows.
#[track_caller]
fn assert_rollback_awaits(
    cluster: &mut Cluster,
    backup: FaultFileSystem,
    holder: usize,
    indexes: &[usize],
) {
    let digest = roll_back_without_holder(cluster, backup, holder, indexes);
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
        // The removal needs a quorum of both voters.
        let result = remove_follower(&mut cluster, AdminCommand::RemoveVoter);
        assert_eq!(result.is_ok(), is_running, "{result:?}");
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
fn removed_follower_that_has_stopped_is_awaited_until_it_is_declared_lost() {
    for sync_follower_count in [0, 1] {
        let mut cluster = create_cluster(1, 0);
        remove_follower(&mut cluster, AdminCommand::RemoveVoter).unwrap();
        cluster.crash_node(FOLLOWER);
        cluster.run_for(ABSENCE_TIME);
        cluster.machines[PRIMARY].options.sync_follower_count = Some(sync_follower_count);
        cluster.restart_node(PRIMARY, None);
        let successor = cluster.start_follower(PRIMARY);
        assert_follower_is_postponed(&mut cluster, successor, "member remove --lost");
        remove_follower(&mut cluster, AdminCommand::RemoveLostNode).unwrap();
        cluster.wait_for_convergence(successor);
    }
}

#[test]
fn disk_that_was_saved_while_a_removed_follower_was_down_waits_for_it() {
    for new_primaries in [&[][..], &[FOLLOWER, PRIMARY]] {
        let mut cluster = create_cluster(1, 0);
        remove_follower(&mut cluster, AdminCommand::RemoveVoter).unwrap();
        for &index in new_primaries {
            cluster.run_for(ABSENCE_TIME);
            cluster.run_admin_command(index, PROMOTE).unwrap();
            assert_eq!(
                cluster.get_status(index).membership.unwrap().removed_ids,
                []
            );
        }
        cluster.run_for(ABSENCE_TIME);
        cluster.crash_node(FOLLOWER);
        cluster.run_for(ABSENCE_TIME);
        let backup = cluster.machines[PRIMARY].disk.clone_disk();
        cluster.start_node(FOLLOWER).unwrap();
        assert_rollback_awaits(&mut cluster, backup, FOLLOWER, &[]);
    }
}

#[test]
fn first_voter_of_a_synchronous_primary_waits_until_a_follower_has_recorded_it() {
    let mut cluster = Cluster::new();
    let reader = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[reader].options.declines_vote = true;
    cluster.start_node(reader).unwrap();
    cluster.wait_for_convergence(reader);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.machines[PRIMARY].options.sync_follower_count = Some(1);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(ABSENCE_TIME);
    cluster.crash_node(reader);
    let voter = cluster.start_follower(PRIMARY);
    assert_follower_is_postponed(&mut cluster, voter, "once one of 1 has recorded it");

    cluster.start_node(reader).unwrap();
    cluster.wait_for_convergence(voter);
    cluster.crash_node(voter);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.start_follower(PRIMARY);
    let wait = cluster.observe_wait(PRIMARY);
    assert!(
        wait.nodes.iter().any(|peer| peer.address == "2"),
        "{wait:?}"
    );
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
    assert_follower_is_postponed(
        &mut cluster,
        replacement,
        "once one of 1, 2 has recorded it",
    );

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
fn emptied_voter_blocks_no_restart_once_its_replacement_has_the_vote() {
    let mut cluster = create_cluster(4, 0);
    cluster.restart_node(1, Some(FaultFileSystem::with_seed(9)));
    cluster.wait_until(|cluster| {
        let membership = cluster.get_status(PRIMARY).membership.unwrap();
        membership.previous.is_none() && membership.has_vote(cluster.get_status(1).node_id)
    });
    cluster.run_for(Duration::from_millis(20));
    cluster.restart_node(PRIMARY, None);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
}

#[test]
fn replacements_of_all_followers_wait_until_those_are_declared_lost() {
    for follower_count in 1..=3 {
        let mut cluster = create_cluster(follower_count, 0);
        for index in 1..=follower_count {
            cluster.restart_node(index, Some(FaultFileSystem::with_seed(index as u64)));
        }
        for index in 1..=follower_count {
            assert_follower_is_postponed(&mut cluster, index, "member remove --lost");
            cluster.declare_lost(PRIMARY, index);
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
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2"]);
}

#[test]
fn primary_that_is_rolled_back_to_before_its_reelection_fetches_the_log_and_waits() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    for count in [1, 0] {
        cluster.machines[PRIMARY].options.sync_follower_count = Some(count);
        cluster.restart_node(PRIMARY, None);
        cluster.run_for(ABSENCE_TIME);
    }
    let digest = roll_back_without_holder(&mut cluster, backup, FOLLOWER, &[]);
    cluster.start_node(FOLLOWER).unwrap();
    cluster.assert_node_waits(PRIMARY, WaitReason::LastPrimary, &["0"]);
    cluster.run_admin_command(PRIMARY, FORCE_PROMOTE).unwrap();
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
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
    for index in [other, FOLLOWER, other] {
        cluster.restart_node(index, None);
        cluster.run_for(ABSENCE_TIME);
        cluster.wait_for_convergence(index);
    }
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.crash_node(other);
    assert_rollback_awaits(&mut cluster, backup, FOLLOWER, &[other]);
}

#[test]
fn follower_that_is_rolled_back_to_an_earlier_node_id_does_not_answer_for_its_later_one() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[FOLLOWER].disk.clone_disk();
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.wait_for_convergence(FOLLOWER);
    let node_id = cluster.get_status(FOLLOWER).node_id;
    cluster.restart_node(FOLLOWER, Some(backup));
    cluster.restart_node(PRIMARY, None);
    assert_eq!(cluster.observe_wait(PRIMARY).nodes[0].node_id, node_id);
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.wait_for_convergence(FOLLOWER);
}

#[test]
fn new_node_at_the_address_of_the_only_follower_shows_no_commit_that_an_old_disk_could_lose() {
    for sync_follower_count in [0, 1] {
        let mut cluster = create_cluster(1, sync_follower_count);
        let expected = cluster.get_membership(PRIMARY).current;
        let replacement = start_replacement(&mut cluster);
        cluster.observe_wait(replacement);
        assert_eq!(cluster.get_membership(PRIMARY).current, expected);
        cluster.declare_lost(PRIMARY, FOLLOWER);
        cluster.wait_for_convergence(replacement);
    }
}

#[test]
fn moved_follower_records_the_new_node_at_its_previous_address() {
    for is_frozen in [false, true] {
        let mut cluster = create_cluster(1, 0);
        let backup = cluster.machines[PRIMARY].disk.clone_disk();
        let replacement = start_replacement(&mut cluster);
        cluster.start_node(FOLLOWER).unwrap();
        cluster.wait_for_convergence(replacement);
        cluster.crash_node(FOLLOWER);
        cluster.commit_rows("acknowledged", 5, 10);
        cluster.wait_for_convergence(replacement);
        let digest = get_digest(&cluster.get_database(PRIMARY));
        cluster.machines[replacement].is_frozen = true;
        cluster.machines[replacement].is_listening = is_frozen;
        cluster.restart_node(PRIMARY, Some(backup));
        cluster.start_node(FOLLOWER).unwrap();
        cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);

        cluster.machines[replacement].is_frozen = false;
        cluster.machines[replacement].is_listening = true;
        assert_eq!(cluster.wait_for_primary(), PRIMARY);
        assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
    }
}

#[test]
fn empty_node_at_the_previous_address_of_a_follower_confirms_no_old_disk() {
    let mut cluster = create_cluster(1, 0);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    set_address(&mut cluster, FOLLOWER, "moved");
    cluster.restart_node(FOLLOWER, None);
    let empty_node = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    set_address(&mut cluster, empty_node, "1");
    assert_rollback_awaits(&mut cluster, backup, FOLLOWER, &[empty_node]);
}

#[test]
fn new_node_at_the_previous_address_of_a_voter_elects_no_old_disk() {
    let mut cluster = create_cluster(2, 1);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.set_reachable(OTHER_FOLLOWER, false);
    cluster.log_command("COMMIT - DELETE parcels acknowledged");
    cluster.run_for(ABSENCE_TIME);
    cluster.wait_for_convergence(FOLLOWER);
    let lsn = cluster.get_database(PRIMARY).get_view().get_lsn();
    cluster.restart_node(PRIMARY, Some(backup));
    start_replacement(&mut cluster);
    cluster.set_reachable(OTHER_FOLLOWER, true);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
    cluster
        .run_admin_command(OTHER_FOLLOWER, PROMOTE)
        .unwrap_err();

    cluster.start_node(FOLLOWER).unwrap();
    let primary = cluster.wait_for_primary();
    assert_eq!(cluster.get_database(primary).get_view().get_lsn(), lsn);
}

#[test]
fn voter_that_is_declared_lost_blocks_no_election_or_commit() {
    // (followers, the node that restarts, the node that gets the declaration)
    for (follower_count, restarted, index) in [
        (1, PRIMARY, PRIMARY),
        (2, PRIMARY, PRIMARY),
        (2, PRIMARY, OTHER_FOLLOWER),
        (2, OTHER_FOLLOWER, PRIMARY),
    ] {
        let mut cluster = create_cluster(follower_count, 1);
        let node_id = cluster.get_status(FOLLOWER).node_id;
        cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
        cluster.restart_node(restarted, None);
        cluster.assert_node_waits(restarted, WaitReason::Voters, &["1"]);
        cluster.declare_lost(index, FOLLOWER);
        let primary = cluster.wait_for_primary();
        cluster.run_for(ABSENCE_TIME);
        let membership = cluster.get_status(primary).membership.unwrap();
        assert_eq!(membership.current.voters.len(), follower_count + 1);
        assert_eq!(membership.find_voter(node_id), None);
    }
}

#[test]
fn empty_disk_does_not_answer_for_the_only_follower_that_knew_a_later_one() {
    for back_up in [FaultFileSystem::clone_disk, FaultFileSystem::copy_disk] {
        let mut cluster = create_cluster(1, 0);
        let backup = back_up(&cluster.machines[PRIMARY].disk);
        // Only the second follower learns of the third.
        for index in [FOLLOWER, OTHER_FOLLOWER] {
            let successor = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
            cluster.machines[successor].options.declines_vote = true;
            cluster.start_node(successor).unwrap();
            cluster.wait_for_convergence(successor);
            cluster.crash_node(index);
        }
        cluster.crash_node(3);
        cluster.restart_node(PRIMARY, Some(backup));
        cluster.start_node(FOLLOWER).unwrap();
        cluster.restart_node(OTHER_FOLLOWER, Some(FaultFileSystem::with_seed(8)));
        cluster.assert_node_waits(PRIMARY, WaitReason::Followers, &["2"]);
    }
}

#[test]
fn loss_of_the_only_follower_confirms_a_restart_but_no_copy() {
    for is_copy in [false, true] {
        let mut cluster = create_cluster(1, 0);
        let copy = is_copy.then(|| cluster.machines[PRIMARY].disk.copy_disk());
        cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
        cluster.restart_node(PRIMARY, copy);
        cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
        cluster.declare_lost(PRIMARY, FOLLOWER);
        if is_copy {
            cluster.assert_node_waits(PRIMARY, WaitReason::CopiedDirectory, &[]);
        } else {
            cluster.wait_for_convergence(FOLLOWER);
            cluster.restart_node(PRIMARY, None);
            cluster.wait_for_state(PRIMARY, State::Serving);
        }
    }
}

#[test]
fn follower_that_has_answered_a_starting_primary_cannot_be_declared_lost() {
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(OTHER_FOLLOWER);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(ABSENCE_TIME);
    let error = remove_follower(&mut cluster, AdminCommand::RemoveLostNode).unwrap_err();
    assert!(error.to_string().contains("is not lost"), "{error}");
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

#[test]
fn election_names_a_lost_voter_of_an_uncommitted_membership() {
    let mut cluster = create_cluster(1, 1);
    cluster.machines[FOLLOWER].is_log_stalled = true;
    let voter = cluster.start_follower(PRIMARY);

    cluster.run_for(ABSENCE_TIME);
    assert_eq!(cluster.count_voter_sets(PRIMARY), 2);
    cluster.crash_node(voter);
    cluster.machines[FOLLOWER].is_log_stalled = false;
    [PRIMARY, FOLLOWER]
        .into_iter()
        .for_each(|index| cluster.restart_node(index, None));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2"]);
    cluster.declare_lost(PRIMARY, voter);
    cluster.wait_for_primary();
}

#[test]
fn emptied_voter_takes_over_its_vote_while_most_others_follow_a_relay() {
    let mut cluster = create_cluster(4, 0);
    for index in 3..5 {
        cluster.machines[index].options.follow = Some(OTHER_FOLLOWER.to_string());
        cluster.restart_node(index, None);
    }
    cluster.run_for(ABSENCE_TIME);
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    let node_id = cluster.get_status(FOLLOWER).node_id;
    cluster.wait_until(|cluster| {
        let membership = cluster.get_status(PRIMARY).membership.unwrap();
        membership.find_voter(node_id).is_some()
    });
}

/// Returns a cluster that has replaced the lost [`FOLLOWER`], the running and the stopped later voter,
/// the primary's disk from before that, and the LSN of the last commit.
fn lose_voter_and_add_two() -> (Cluster, [usize; 2], FaultFileSystem, u64) {
    let mut cluster = create_cluster(1, 1);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.crash_node(FOLLOWER);
    let successor = cluster.start_follower(PRIMARY);
    cluster.run_for(ABSENCE_TIME);
    cluster.declare_lost(PRIMARY, FOLLOWER);
    let stopped_voter = cluster.add_follower(PRIMARY);
    cluster.log_command("COMMIT - DELETE parcels acknowledged");
    cluster.run_for(ABSENCE_TIME);
    let lsn = cluster.get_database(successor).get_view().get_lsn();

    cluster.crash_node(stopped_voter);
    (cluster, [successor, stopped_voter], backup, lsn)
}

/// Restarts the primary of [`lose_voter_and_add_two`] on its earlier disk.
fn roll_back_to_before_later_voters() -> (Cluster, [usize; 2], u64) {
    let (mut cluster, [successor, stopped_voter], backup, lsn) = lose_voter_and_add_two();
    cluster.restart_node(successor, None);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["3"]);
    (cluster, [successor, stopped_voter], lsn)
}

#[test]
fn declared_loss_elects_no_old_disk_while_a_node_with_later_commits_answers_late() {
    let (mut cluster, [successor, _], _) = roll_back_to_before_later_voters();
    cluster.machines[successor].is_frozen = true;
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.run_for(Duration::from_millis(500));
    cluster.machines[successor].is_frozen = false;
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["3"]);
}

#[test]
fn declared_loss_elects_no_old_disk_after_a_node_with_later_commits_has_stopped() {
    let (mut cluster, [successor, _], lsn) = roll_back_to_before_later_voters();
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["3"]);
    cluster.crash_node(successor);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2", "3"]);
    cluster.run_admin_command(PRIMARY, PROMOTE).unwrap_err();
    assert_eq!(cluster.get_database(PRIMARY).get_view().get_lsn(), lsn);

    cluster.start_follower(PRIMARY);
    cluster
        .run_admin_command(PRIMARY, FORCE_PROMOTE)
        .unwrap_err();
    let _reply = cluster
        .get_node(PRIMARY)
        .submit_command(PROMOTE_WITHOUT_MAJORITY);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    assert_eq!(cluster.get_database(PRIMARY).get_view().get_lsn(), lsn);
}

#[test]
fn declared_loss_elects_no_restarted_old_disk_that_has_heard_of_later_commits() {
    let (mut cluster, [successor, _], lsn) = roll_back_to_before_later_voters();
    cluster.crash_node(successor);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(ABSENCE_TIME);
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.observe_wait(PRIMARY);

    cluster.start_node(successor).unwrap();
    cluster.start_node(successor + 1).unwrap();
    let primary = cluster.wait_for_primary();
    assert_eq!(cluster.get_database(primary).get_view().get_lsn(), lsn);
}

/// No node can detect this: see `docs/promises.md`.
#[test]
fn declared_loss_while_all_later_voters_are_down_elects_an_old_disk_that_reuses_no_lsn() {
    let (mut cluster, [successor, _], backup, lsn) = lose_voter_and_add_two();
    cluster.crash_node(successor);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.run_for(ABSENCE_TIME);
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.add_follower(PRIMARY);
    cluster.log_command("COMMIT - DELETE parcels later");
    cluster.run_for(ABSENCE_TIME);
    let later_lsn = cluster.get_database(PRIMARY).get_view().get_lsn();
    assert!(
        later_lsn > JUMP_LENGTH && later_lsn.abs_diff(lsn) > 1_000_000,
        "{later_lsn} {lsn}"
    );
    cluster.start_node(successor).unwrap();
    cluster.wait_for_state(successor, State::Halted);
}

#[test]
fn declared_loss_elects_no_old_disk_beside_a_running_node_with_later_commits() {
    let (mut cluster, [_, stopped_voter], lsn) = roll_back_to_before_later_voters();
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["3"]);
    cluster.run_admin_command(PRIMARY, PROMOTE).unwrap_err();

    cluster.start_node(stopped_voter).unwrap();
    let primary = cluster.wait_for_primary();
    assert_eq!(cluster.get_database(primary).get_view().get_lsn(), lsn);
}

#[test]
fn takeover_of_a_vote_bounds_no_lag_while_the_earlier_voters_can_promote() {
    let mut cluster = create_cluster(3, 0);
    cluster.machines[3].is_frozen = true;
    start_replacement(&mut cluster);
    cluster.run_for(ABSENCE_TIME);
    assert!(cluster.get_status(PRIMARY).lag > Duration::from_secs(2));
    cluster.machines[3].is_frozen = false;
    cluster.wait_until(|cluster| cluster.is_fresh(PRIMARY));
}

#[test]
fn voter_that_is_emptied_during_a_change_of_voters_enrolls_once_it_is_declared_lost() {
    let mut cluster = create_cluster(2, 0);
    let command = AdminCommand::RemoveVoter(OTHER_FOLLOWER.to_string());
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.run_for(ABSENCE_TIME);
    cluster.crash_node(FOLLOWER);
    let command = AdminCommand::AddVoter(OTHER_FOLLOWER.to_string());
    cluster.run_admin_command(PRIMARY, command).unwrap_err();

    // If the previous disk has only moved, it can promote itself as one of two voters.
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    let node_id = cluster.get_status(FOLLOWER).node_id;
    let is_voter = |cluster: &mut Cluster| {
        let membership = cluster.get_status(PRIMARY).membership.unwrap();
        membership.find_voter(node_id).is_some()
    };
    cluster.run_for(ABSENCE_TIME);
    assert!(!is_voter(&mut cluster));
    cluster.assert_wait(PRIMARY, WaitReason::Voters, &["1"]);

    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.wait_until(|cluster| is_voter(cluster) && cluster.is_fresh(PRIMARY));
}

#[test]
fn new_follower_waits_for_the_delayed_stream_that_names_it() {
    // The stream pauses at many offsets in its first messages, one of which is the earlier set.
    for tick_count in 0..40 {
        let mut cluster = create_cluster(1, 0);
        cluster.machines[FOLLOWER].link.bytes_per_tick = Some(8);
        cluster.restart_node(FOLLOWER, None);
        (0..tick_count).for_each(|_| cluster.run_tick());
        cluster.machines[FOLLOWER].link.bytes_per_tick = Some(0);
        let new_follower = cluster.start_follower(PRIMARY);
        cluster.run_for(Duration::from_millis(100));
        cluster.machines[FOLLOWER].link.bytes_per_tick = Some(8);
        let mut rank = cluster.describe_member(FOLLOWER).members.rank;
        let node_id = cluster.get_status(new_follower).node_id;
        cluster.wait_until(|cluster| {
            let members = cluster.describe_member(FOLLOWER).members;
            assert!(
                members.rank >= rank,
                "{members:?} replaced the list at {rank:?}"
            );
            rank = members.rank;
            let has_frames = cluster.get_node(new_follower).get_database().is_some();
            assert!(members.contains(node_id) || !has_frames, "{members:?}");
            has_frames
        });
    }
}

#[test]
fn restarted_primary_takes_the_position_of_a_follower_whose_removal_its_log_has_lost() {
    let mut cluster = create_cluster(1, 0);
    let index = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[index].options.declines_vote = true;
    cluster.machines[index].is_listening = false;
    cluster.start_node(index).unwrap();
    cluster.wait_for_convergence(index);
    cluster.run_for(Duration::from_secs(1));
    let node_id = cluster.get_status(index).node_id;
    cluster.machines[PRIMARY].is_log_stalled = true;
    cluster.crash_node(index);
    cluster.wait_until(|cluster| !cluster.describe_member(PRIMARY).members.contains(node_id));
    cluster.crash_node(PRIMARY);
    cluster.machines[PRIMARY].is_log_stalled = false;

    cluster.start_node(PRIMARY).unwrap();
    cluster.start_node(index).unwrap();

    cluster.wait_for_state(PRIMARY, State::Serving);
}
