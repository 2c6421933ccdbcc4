//! An old or empty primary never wipes or forks a follower, and does not serve once it knows.

use std::path::Path;
use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_engine::{Database, Stage, TERM_LSN_GAP, list_jumps};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminCommand, State, Unavailable, WaitReason};
use waybill_vfs::{FileSystem, OpenMode, SealedFormat};

use crate::cluster::{Cluster, PRIMARY, create_primary_disk};
use crate::failover::{FORCE_PROMOTE, PROMOTE, create_cluster, has_same_data};
use crate::support::{CREATE_TABLE, DATA_DIRECTORY, format_put, get_digest, submit_command};

const FOLLOWER: usize = 1;
const DAY_S: i64 = 86_400;

/// Returns a converged cluster, and a backup of the primary that lacks the last commits.
fn create_cluster_with_backup(
    back_up: fn(&FaultFileSystem) -> FaultFileSystem,
) -> (Cluster, FaultFileSystem) {
    let mut cluster = Cluster::new();
    cluster.add_follower(PRIMARY);
    let backup = back_up(&cluster.machines[PRIMARY].disk);
    cluster.commit_rows("lost", 5, 10);
    cluster.wait_for_convergence(FOLLOWER);
    (cluster, backup)
}

#[test]
fn restart_waits_until_followers_report_or_directory_is_trusted() {
    let mut cluster = Cluster::new();
    cluster.add_follower(PRIMARY);
    cluster.restart_node(PRIMARY, None);
    assert!(cluster.wait_for_state(PRIMARY, State::Serving) <= Duration::from_millis(100));

    cluster.crash_node(FOLLOWER);
    cluster.restart_node(PRIMARY, None);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
    cluster.restart_trusted_node(PRIMARY);
    cluster.wait_for_state(PRIMARY, State::Serving);
}

#[test]
fn follower_that_stays_absent_blocks_no_restart() {
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(2);
    cluster.run_for(Duration::from_secs(2));
    cluster.restart_node(PRIMARY, None);
    assert!(cluster.wait_for_state(PRIMARY, State::Serving) <= Duration::from_millis(100));
}

#[test]
fn rolled_back_primary_fetches_its_commits_from_a_follower_that_its_disk_does_not_know() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    let later_follower = cluster.add_follower(PRIMARY);
    cluster.run_for(Duration::from_millis(200));
    cluster.crash_node(FOLLOWER);
    cluster.commit_rows("later", 5, 10);
    cluster.wait_for_convergence(later_follower);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.crash_node(later_follower);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.start_node(FOLLOWER).unwrap();
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2"]);

    cluster.start_node(later_follower).unwrap();
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
    cluster.wait_for_convergence(FOLLOWER);
}

#[test]
fn new_follower_gets_no_frame_until_an_earlier_follower_has_recorded_it() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    cluster.set_reachable(FOLLOWER, false);
    let later_follower = cluster.start_follower(PRIMARY);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_node(later_follower).get_database().is_none());
    let error = cluster.get_last_error(later_follower);
    assert!(error.contains("once one of 1 has recorded it"), "{error}");

    cluster.set_reachable(FOLLOWER, true);
    cluster.wait_for_convergence(later_follower);
    cluster.crash_node(later_follower);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["2"]);
}

#[test]
fn emptied_relay_waits_until_its_emptied_leaf_is_declared_lost() {
    let mut cluster = Cluster::new();
    cluster.add_follower(PRIMARY);
    let leaf = cluster.add_follower(FOLLOWER);
    cluster.crash_node(FOLLOWER);
    cluster.run_for(Duration::from_secs(2));
    cluster.restart_node(leaf, Some(FaultFileSystem::with_seed(7)));
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(8)));
    cluster.assert_node_waits(FOLLOWER, WaitReason::Followers, &["1", "2"]);
    cluster.declare_lost(PRIMARY, leaf);
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.wait_for_convergence(FOLLOWER);
    cluster.wait_for_convergence(leaf);
}

#[test]
fn removal_of_the_only_follower_admits_a_new_one() {
    for declines_vote in [false, true] {
        let mut cluster = Cluster::new();
        cluster.add_machine(FaultFileSystem::with_seed(1), Some(PRIMARY));
        cluster.machines[FOLLOWER].options.declines_vote = declines_vote;
        cluster.start_node(FOLLOWER).unwrap();
        cluster.wait_for_convergence(FOLLOWER);
        cluster.crash_node(FOLLOWER);
        let later_follower = cluster.start_follower(PRIMARY);
        cluster.run_for(Duration::from_secs(2));
        assert!(!cluster.has_converged(later_follower));
        let command = AdminCommand::RemoveLostNode(FOLLOWER.to_string());
        cluster.run_admin_command(PRIMARY, command).unwrap();
        cluster.wait_for_convergence(later_follower);
    }
}

#[test]
fn rolled_back_voter_elects_no_primary_that_lacks_a_commit() {
    let mut cluster = create_cluster(2, 1);
    let backup = cluster.machines[FOLLOWER].disk.clone_disk();
    cluster.set_reachable(2, false);
    cluster.log_command(&format!("COMMIT - {}", format_put("acknowledged", 10)));
    let commit_lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_view().get_lsn() == commit_lsn);
    cluster.wait_for_convergence(FOLLOWER);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.crash_node(PRIMARY);
    cluster.restart_node(FOLLOWER, Some(backup));
    cluster.set_reachable(2, true);
    cluster.assert_node_waits(FOLLOWER, WaitReason::Voters, &["0"]);
    assert_eq!(cluster.get_status(2).term, 1);

    cluster.start_node(PRIMARY).unwrap();
    let primary = cluster.wait_for_primary();
    assert_eq!(get_digest(&cluster.get_database(primary)), digest);
}

#[test]
fn clone_takes_a_new_node_id_and_not_the_vote_of_its_original() {
    for (original, sync_follower_count) in
        [(PRIMARY, 0), (PRIMARY, 1), (FOLLOWER, 0), (FOLLOWER, 1)]
    {
        let mut cluster = create_cluster(2, sync_follower_count);
        let expected = cluster.get_status(PRIMARY);
        let disk = cluster.machines[original].disk.clone_disk();
        let clone = cluster.add_machine(disk, (original != PRIMARY).then_some(PRIMARY));
        cluster.start_node(clone).unwrap();
        cluster.run_for(Duration::from_secs(3));
        cluster.wait_for_convergence(clone);
        assert_ne!(
            cluster.get_status(clone).node_id,
            cluster.get_status(original).node_id
        );
        let status = cluster.get_status(PRIMARY);
        assert_eq!(status.term, expected.term);
        let voters = status.membership.unwrap().current.voters;
        assert_eq!(voters[..3], expected.membership.unwrap().current.voters);
    }
}

#[test]
fn clone_replaces_a_lost_voter_at_another_address_if_commits_need_it() {
    for count in 1..=3 {
        let mut cluster = create_cluster(count, count);
        let disk = cluster.machines[FOLLOWER].disk.clone_disk();
        let clone = cluster.add_machine(disk, Some(PRIMARY));
        cluster.start_node(clone).unwrap();
        cluster.run_for(Duration::from_secs(3));
        cluster.wait_for_convergence(clone);
        cluster.crash_node(FOLLOWER);
        cluster.log_command(&format!("COMMIT - {}", format_put("blocked", 10)));
        let commit_lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
        cluster.restart_node(clone, None);
        cluster.run_for(Duration::from_secs(5));
        // The clone has enrolled under a new node id, unless the voters were complete.
        if cluster.get_database(PRIMARY).get_applied_lsn() < commit_lsn {
            cluster.assert_wait(PRIMARY, WaitReason::Voters, &["1"]);
        }
        cluster.declare_lost(PRIMARY, FOLLOWER);

        cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_applied_lsn() > commit_lsn);
        cluster.wait_for_convergence(clone);
    }
}

#[test]
fn file_copy_that_has_found_its_original_becomes_a_voter() {
    for primary in [PRIMARY, FOLLOWER] {
        let mut cluster = create_cluster(1, 0);
        let disk = cluster.machines[PRIMARY].disk.copy_disk();
        if primary != PRIMARY {
            cluster.run_admin_command(primary, PROMOTE).unwrap();
        }
        let copy = cluster.add_machine(disk, None);
        cluster.start_node(copy).unwrap();
        cluster.run_for(Duration::from_secs(10));
        let membership = cluster.get_status(primary).membership.unwrap();
        assert_eq!(membership.current.voters.len(), 3, "{primary}");
    }
}

#[test]
fn clone_that_has_found_its_original_follows_it_under_a_new_node_id() {
    for primary in [PRIMARY, FOLLOWER] {
        let mut cluster = create_cluster(1, 0);
        let original_id = cluster.get_status(PRIMARY).node_id;
        let disk = cluster.machines[PRIMARY].disk.clone_disk();
        if primary != PRIMARY {
            cluster.run_admin_command(primary, PROMOTE).unwrap();
        }
        let clone = cluster.add_machine(disk, None);
        cluster.start_node(clone).unwrap();
        cluster.wait_until(|cluster| {
            assert!(!cluster.is_writable(clone));
            assert_eq!(cluster.describe_member(clone).vote, None);
            cluster.get_status(clone).node_id != original_id
        });
        cluster.wait_until(|cluster| has_same_data(cluster, clone, primary));
        assert_eq!(cluster.get_status(PRIMARY).node_id, original_id);
    }
}

#[test]
fn isolated_asynchronous_primary_commits_but_reports_a_lag_before_its_successor_commits() {
    let mut cluster = create_cluster(2, 0);
    assert!(cluster.get_status(PRIMARY).lag <= Duration::from_millis(100));
    cluster.set_reachable(PRIMARY, false);
    cluster.run_admin_command(FOLLOWER, FORCE_PROMOTE).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.commit_rows("isolated", 1, 10);
    assert!(cluster.get_status(PRIMARY).lag >= Duration::from_secs(1));
}

#[test]
fn old_copy_of_primary_refuses_before_first_commit_and_follower_resumes_with_right_disk() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::copy_disk);
    let current_disk = cluster.machines[PRIMARY].disk.clone_disk();
    let digest = get_digest(&cluster.get_database(FOLLOWER));
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.assert_node_waits(PRIMARY, WaitReason::CopiedDirectory, &["1"]);
    assert_eq!(
        get_digest(&cluster.get_node(FOLLOWER).get_readable().unwrap()),
        digest
    );

    cluster.restart_node(PRIMARY, Some(current_disk));
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.wait_for_convergence(FOLLOWER);
    assert_eq!(cluster.get_status(FOLLOWER).last_error, None);
}

#[test]
fn asynchronous_copy_of_a_primary_that_became_synchronous_joins_the_election() {
    let mut cluster = create_cluster(2, 0);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.restart_node(PRIMARY, Some(copy));
    (1..=2).for_each(|index| cluster.restart_node(index, None));
    cluster.assert_node_waits(FOLLOWER, WaitReason::Voters, &["0"]);
    cluster.declare_lost(FOLLOWER, PRIMARY);
    assert_ne!(cluster.wait_for_primary(), PRIMARY);
}

#[test]
fn primary_that_is_rolled_back_to_before_its_first_seed_joins_the_election() {
    let mut cluster = create_cluster(1, 1);
    let successor = cluster.start_follower(PRIMARY);
    let backup = cluster.machines[successor].disk.clone_disk();
    cluster.run_for(Duration::from_secs(1));
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    cluster.run_for(Duration::from_secs(1));
    cluster.restart_node(successor, Some(backup));
    cluster.restart_node(FOLLOWER, None);
    cluster.assert_node_waits(FOLLOWER, WaitReason::Voters, &["2"]);
    cluster.declare_lost(FOLLOWER, successor);
    cluster.wait_for_primary();
}

#[test]
fn lost_voter_does_not_prevent_a_lossless_promotion_after_a_restart_of_the_primary() {
    let mut cluster = create_cluster(2, 0);
    // Without an upstream, the node stays empty.
    cluster.machines[2].options.follow = Some("stopped".to_owned());
    cluster.restart_node(2, Some(FaultFileSystem::with_seed(7)));
    cluster.machines[PRIMARY].options.follow = Some(FOLLOWER.to_string());
    cluster.restart_node(PRIMARY, None);
    cluster.run_admin_command(FOLLOWER, PROMOTE).unwrap_err();
    cluster.run_for(Duration::from_secs(1));
    cluster.declare_lost(PRIMARY, 2);
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    let change = cluster.run_admin_command(FOLLOWER, PROMOTE).unwrap();
    assert!(!change.may_lose_commits);
    assert_eq!(get_digest(&cluster.get_database(FOLLOWER)), digest);
}

#[test]
fn late_follower_detects_fork_whether_or_not_log_is_retained() {
    for is_truncated in [false, true] {
        let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
        let digest = get_digest(&cluster.get_database(FOLLOWER));
        cluster.crash_node(FOLLOWER);
        cluster.restart_node(PRIMARY, Some(backup));
        cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
        // The declaration is wrong: the follower returns.
        cluster.declare_lost(PRIMARY, FOLLOWER);
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.commit_rows("other", 40, 10);
        if is_truncated {
            cluster.take_checkpoint(PRIMARY);
        }

        cluster.start_node(FOLLOWER).unwrap();
        cluster.wait_for_state(FOLLOWER, State::Halted);
        cluster.run_for(Duration::from_secs(5));
        assert!(cluster.get_last_error(FOLLOWER).contains("forked"));
        let (lost_lsn, _) = digest;
        (cluster
            .get_database(PRIMARY)
            .check_lsn_is_in_history(lost_lsn))
        .unwrap_err();
        assert_eq!(get_digest(&cluster.get_database(FOLLOWER)), digest);
        let primary = cluster.get_node(PRIMARY);
        for access in [primary.get_readable(), primary.get_writable()] {
            assert!(matches!(access, Err(Unavailable::Refused(_))));
        }
    }
}

#[test]
fn outdated_copy_of_a_primary_serves_only_after_an_override() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::copy_disk);
    let lost_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.assert_node_waits(PRIMARY, WaitReason::CopiedDirectory, &["1"]);
    cluster.crash_node(FOLLOWER);
    cluster.restart_node(PRIMARY, None);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);

    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.assert_node_waits(PRIMARY, WaitReason::CopiedDirectory, &[]);
    cluster.restart_trusted_node(PRIMARY);
    cluster.wait_for_state(PRIMARY, State::Serving);
    (cluster
        .get_database(PRIMARY)
        .check_lsn_is_in_history(lost_lsn))
    .unwrap_err();
    cluster.wait_for_convergence(FOLLOWER);
}

#[test]
fn copied_primary_waits_without_timeout_across_restarts_unless_trusted() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::copy_disk);
    cluster.crash_node(FOLLOWER);
    let empty_follower = cluster.start_follower(PRIMARY);
    for disk in [Some(backup), None] {
        cluster.restart_node(PRIMARY, disk);
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(
            cluster.get_status(PRIMARY).state,
            State::WaitingForFollowers
        );
        assert!(cluster.get_node(empty_follower).get_database().is_none());
    }
    cluster.machines[PRIMARY].options.trust_copied_directory = true;
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
}

#[test]
fn current_copy_of_primary_serves_once_followers_have_reported() {
    let mut cluster = Cluster::new();
    cluster.add_follower(PRIMARY);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
}

#[test]
fn reinitialized_primary_does_not_wipe_follower() {
    let (mut cluster, _) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    let files = cluster.machines[FOLLOWER].disk.snapshot_files();
    cluster.restart_node(PRIMARY, Some(create_primary_disk(2)));
    cluster.wait_for_state(FOLLOWER, State::Halted);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_last_error(FOLLOWER).contains("foreign"));
    assert!(cluster.machines[FOLLOWER].disk.snapshot_files() == files);
}

#[test]
fn follower_that_leaves_a_halt_answers_reads_but_is_not_serving_until_it_has_caught_up() {
    let (mut cluster, _) = create_cluster_with_backup(FaultFileSystem::copy_disk);
    cluster.commit_rows("unsent", 20, 4000);
    let current_disk = cluster.machines[PRIMARY].disk.clone_disk();
    let acknowledged_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    cluster.restart_node(PRIMARY, Some(create_primary_disk(2)));
    cluster.wait_for_state(FOLLOWER, State::Halted);

    cluster.machines[FOLLOWER].link.bytes_per_tick = Some(4000);
    cluster.restart_node(PRIMARY, Some(current_disk));
    cluster.wait_until(|cluster| {
        assert!(cluster.get_node(FOLLOWER).get_readable().is_ok());
        cluster.get_status(FOLLOWER).state == State::Serving
    });
    assert!(cluster.get_database(FOLLOWER).get_applied_lsn() >= acknowledged_lsn);
}

#[test]
fn delayed_frames_do_not_fork_a_follower_that_has_confirmed_a_rolled_back_primary() {
    let mut cluster = create_cluster(1, 0);
    // The rollback drops commits that the primary has acknowledged alone.
    cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.machines[FOLLOWER].link.bytes_per_tick = Some(0);
    cluster.commit_rows("before", 2, 10);
    cluster.run_for(Duration::from_millis(100));
    // The follower's connection outlives the process.
    cluster.crash_node_after_sending(PRIMARY);
    cluster.machines[PRIMARY].disk = backup;
    cluster.start_node(PRIMARY).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).log_term == 2);
    cluster.machines[FOLLOWER].link.bytes_per_tick = None;
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.commit_rows("after", 1, 10);
    cluster.wait_for_convergence(FOLLOWER);
}

#[test]
fn successor_that_is_rolled_back_to_before_its_promotion_confirms_no_deposed_primary() {
    let (mut cluster, successor) = (create_cluster(1, 0), FOLLOWER);
    let backup = cluster.machines[successor].disk.clone_disk();
    cluster.crash_node(PRIMARY);
    cluster.run_admin_command(successor, FORCE_PROMOTE).unwrap();
    let follower = cluster.start_follower(successor);
    let command = format!("COMMIT - {}", format_put("acknowledged", 10));
    drop(submit_command(&cluster.get_database(successor), &command));
    cluster.wait_until(|cluster| has_same_data(cluster, follower, successor));
    let digest = get_digest(&cluster.get_database(follower));

    cluster.restart_node(successor, Some(backup));
    cluster.assert_node_waits(successor, WaitReason::LastPrimary, &["1"]);
    cluster.run_admin_command(successor, FORCE_PROMOTE).unwrap();
    assert_eq!(get_digest(&cluster.get_database(successor)), digest);
    cluster.start_node(PRIMARY).unwrap();
    cluster.wait_until(|cluster| {
        assert!(cluster.get_node(PRIMARY).get_writable().is_err());
        has_same_data(cluster, PRIMARY, successor)
    });
}

#[test]
fn running_follower_reveals_a_rollback_to_before_the_first_follower() {
    let mut cluster = Cluster::new();
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.commit_rows("acknowledged", 5, 10);
    cluster.add_follower(PRIMARY);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.restart_node(PRIMARY, Some(backup));
    assert_eq!(cluster.wait_for_primary(), PRIMARY);
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
}

/// No node can detect this: see `docs/promises.md`.
#[test]
fn rollback_to_before_the_first_follower_halts_both_nodes_once_that_returns() {
    let mut cluster = Cluster::new();
    cluster.permit_violations(&[Invariant::NoLoss]);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.commit_rows("acknowledged", 5, 10);
    cluster.add_follower(PRIMARY);
    cluster.run_for(Duration::from_secs(1));
    let digest = get_digest(&cluster.get_database(FOLLOWER));
    cluster.crash_node(FOLLOWER);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.wait_for_state(PRIMARY, State::Serving);

    cluster.start_node(FOLLOWER).unwrap();
    for index in [PRIMARY, FOLLOWER] {
        cluster.wait_for_state(index, State::Halted);
    }
    assert_eq!(get_digest(&cluster.get_database(FOLLOWER)), digest);
}

#[test]
fn primary_that_is_rolled_back_to_before_a_switchover_waits_for_a_forced_promotion() {
    let (mut cluster, successor) = (create_cluster(1, 0), FOLLOWER);
    let backup = cluster.machines[successor].disk.clone_disk();
    cluster.run_admin_command(successor, PROMOTE).unwrap();
    cluster.run_for(Duration::from_secs(1));

    cluster.machines[PRIMARY].is_supervisor_stalled = true;
    cluster.restart_node(successor, Some(backup));
    cluster.run_for(Duration::from_secs(1));
    cluster.machines[PRIMARY].is_supervisor_stalled = false;
    cluster.assert_node_waits(successor, WaitReason::LastPrimary, &["1"]);
    cluster.run_admin_command(successor, FORCE_PROMOTE).unwrap();
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, successor));
}

#[test]
fn copy_that_lacks_only_unshipped_commits_reuses_no_lsn() {
    let mut cluster = create_cluster(1, 0);
    // The earlier disk lacks a commit that the primary has acknowledged alone.
    cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
    let copy = cluster.machines[PRIMARY].disk.copy_disk();
    cluster.commit_rows("unshipped", 1, 10);
    let lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    cluster.restart_node(PRIMARY, Some(copy));
    cluster.wait_for_state(PRIMARY, State::Serving);
    (cluster.get_database(PRIMARY).check_lsn_is_in_history(lsn)).unwrap_err();
}

/// No node can detect this: see `docs/promises.md`.
#[test]
fn rollback_that_loses_only_unshipped_commits_looks_like_a_restart() {
    let mut cluster = create_cluster(1, 0);
    // The earlier disk lacks a commit that the primary has acknowledged alone.
    cluster.permit_violations(&[Invariant::NoUnshippedLoss]);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    cluster.commit_rows("unshipped", 1, 10);
    let lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.wait_for_state(PRIMARY, State::Serving);
    let database = cluster.get_database(PRIMARY);
    assert_eq!(database.get_epochs()[1].previous_lsn, lsn - 1);
    assert!(database.check_lsn_is_in_history(lsn).is_err());
    cluster.wait_for_convergence(FOLLOWER);
}

/// No other node remembers the terms and commits of the lost histories.
const SINGLE_NODE_ROLLBACK_VIOLATIONS: [Invariant; 3] = [
    Invariant::UniqueTerm,
    Invariant::NoUnshippedLoss,
    Invariant::FreshRead,
];

/// Restarts the only node on `disk` or its own, and returns the LSN of a new commit.
fn commit_after_restart(cluster: &mut Cluster, disk: Option<FaultFileSystem>) -> u64 {
    cluster.restart_node(PRIMARY, disk);
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.commit_rows("row", 1, 10);
    cluster.get_database(PRIMARY).get_applied_lsn()
}

/// Starts from the current disk several times. No start may accept an LSN of an earlier one.
fn assert_rollbacks_reuse_no_lsn(cluster: &mut Cluster) {
    cluster.permit_violations(&SINGLE_NODE_ROLLBACK_VIOLATIONS);
    let (backup, mut lost_lsns) = (cluster.machines[PRIMARY].disk.clone_disk(), Vec::new());
    for restart_count in [3, 1, 0, 2] {
        let lsn = commit_after_restart(cluster, Some(backup.clone_disk()));
        let database = cluster.get_database(PRIMARY);
        for &lost_lsn in &lost_lsns {
            let result = database.check_lsn_is_in_history(lost_lsn);
            assert!(result.is_err(), "LSN {lost_lsn} is not below {lsn}");
        }
        assert_eq!(list_jumps(&database.get_epochs()).next(), None);
        assert!(lsn < 1 << 52, "LSN {lsn} is beyond 2^52");
        drop(database);
        lost_lsns.push(lsn);
        lost_lsns.extend((0..restart_count).map(|_| commit_after_restart(cluster, None)));
    }
}

#[test]
fn repeated_rollbacks_of_a_single_node_across_restarts_reuse_no_lsn() {
    assert_rollbacks_reuse_no_lsn(&mut Cluster::new());
}

/// No node can detect this: see `docs/promises.md`.
#[test]
fn sole_voter_repeats_the_term_that_its_rollback_has_lost() {
    let mut cluster = Cluster::new();
    cluster.permit_violations(&SINGLE_NODE_ROLLBACK_VIOLATIONS);
    let backup = cluster.machines[PRIMARY].disk.clone_disk();
    for _ in 0..2 {
        commit_after_restart(&mut cluster, Some(backup.clone_disk()));
        assert_eq!(cluster.get_status(PRIMARY).term, 2);
    }
}

fn write_unwitnessed_frame(database: &Database, value_length: usize) {
    let command = format!("COMMIT - {}", format_put("unwitnessed", value_length));
    drop(submit_command(database, &command));
    for stage in [Stage::Sequence, Stage::Write] {
        database.run_stage(stage).unwrap();
    }
    let log = database.get_log();
    assert!(log.get_durable_position().lsn < log.get_synced_position().lsn);
}

/// Returns a cluster with k = 0 whose primary has lost frames before their witness, as in a power loss,
/// and a snapshot of that primary's disk which holds them.
fn lose_unwitnessed_frames(
    follower_count: usize,
    value_lengths: &[usize],
) -> (Cluster, FaultFileSystem) {
    let mut cluster = create_cluster(follower_count, 0);
    let disk_without_frame = cluster.machines[PRIMARY].disk.clone_disk();
    let database = cluster.get_database(PRIMARY);
    for &length in value_lengths {
        write_unwitnessed_frame(&database, length);
    }
    let snapshot = cluster.machines[PRIMARY].disk.clone_disk();
    drop(database);
    cluster.restart_node(PRIMARY, Some(disk_without_frame));
    cluster.wait_for_primary();
    cluster.commit_rows("later", 1, 10);
    (cluster, snapshot)
}

#[test]
fn snapshot_saves_the_unwitnessed_frame_that_its_original_has_lost_and_rejoins() {
    for (follower_count, restart_count) in [(1, 0), (1, 2), (2, 0), (2, 2)] {
        let (mut cluster, snapshot) = lose_unwitnessed_frames(follower_count, &[10]);
        cluster.set_sync_follower_count(1);
        cluster.wait_for_convergence(FOLLOWER);
        let digest = get_digest(&cluster.get_database(FOLLOWER));

        cluster.set_reachable(PRIMARY, false);
        cluster.restart_node(PRIMARY, Some(snapshot));
        for _ in 0..restart_count {
            cluster.run_for(Duration::from_millis(100));
            cluster.restart_node(PRIMARY, None);
        }
        cluster.set_reachable(PRIMARY, true);

        cluster.wait_for_primary();
        cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, FOLLOWER));
        assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
        assert!(cluster.get_status(PRIMARY).diverged_directory.is_some());
    }
}

#[test]
fn snapshot_reseeds_after_it_has_truncated_unwitnessed_frames_that_its_original_has_lost() {
    let (mut cluster, snapshot) = lose_unwitnessed_frames(1, &[60_000; 8]);
    cluster.set_sync_follower_count(1);
    cluster.wait_for_convergence(FOLLOWER);
    let digest = get_digest(&cluster.get_database(FOLLOWER));
    cluster.set_reachable(PRIMARY, false);
    cluster.restart_node(PRIMARY, Some(snapshot));
    cluster.take_checkpoint(PRIMARY);
    cluster.wait_until(|cluster| {
        let database = cluster.get_database(PRIMARY);
        let log = database.get_log();
        log.get_start_position().lsn > log.get_writer_witnessed_lsn()
    });

    cluster.set_reachable(PRIMARY, true);

    cluster.wait_for_primary();
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, FOLLOWER));
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
}

#[test]
fn clone_with_an_unwitnessed_frame_that_its_original_has_lost_halts_no_node() {
    let (mut cluster, snapshot) = lose_unwitnessed_frames(1, &[10]);
    let clone_index = cluster.add_machine(snapshot, Some(PRIMARY));
    cluster.start_node(clone_index).unwrap();
    cluster.run_for(Duration::from_secs(5));
    cluster.crash_node(clone_index);

    let state = cluster.get_status(PRIMARY).state;
    assert_eq!(state, State::Serving, "{}", cluster.describe_nodes());
    cluster.commit_rows("last", 1, 10);
    cluster.wait_for_convergence(FOLLOWER);
}

#[test]
fn clone_without_a_primary_serves_no_unwitnessed_frame() {
    let mut cluster = create_cluster(2, 0);
    cluster.machines[PRIMARY].is_log_stalled = true;
    write_unwitnessed_frame(&cluster.get_database(PRIMARY), 10);
    let snapshot = cluster.machines[PRIMARY].disk.clone_disk();
    let clone_index = cluster.add_machine(snapshot, Some(PRIMARY));
    cluster.start_node(clone_index).unwrap();
    cluster.wait_until(|cluster| {
        cluster.get_status(clone_index).node_id != cluster.get_status(PRIMARY).node_id
    });

    cluster.crash_node(PRIMARY);
    cluster.run_for(Duration::from_secs(5));

    let is_readable = cluster.get_node(clone_index).get_readable().is_ok();
    assert!(!is_readable, "{}", cluster.describe_nodes());
}

/// Rewrites the node file of a first epoch without the extension, which earlier releases lack.
fn remove_epoch_start(disk: &FaultFileSystem) {
    let format = SealedFormat {
        magic: *b"WBNODEFL",
        version: 5,
    };
    let path = Path::new(DATA_DIRECTORY).join("node");
    let bytes = format.read_file(disk, &path).unwrap().unwrap();
    let (_, rest) = postcard::take_from_bytes::<u128>(&bytes).unwrap();
    // `Some`, LSN 1, a time of 8 bytes, and no lost ids.
    let (record, extension) = rest.split_at(rest.len() - 11);
    assert_eq!(extension[..2], [1, 1]);
    let temporary_path = path.with_added_extension("tmp");
    disk.open(&temporary_path, OpenMode::Create).unwrap();
    let identity = disk.get_file_identity(&temporary_path).unwrap();
    let bytes = [&postcard::to_stdvec(&identity).unwrap(), record].concat();
    format.write_file(disk, &path, &bytes).unwrap();
}

#[test]
fn rollbacks_to_before_the_upgrade_reuse_no_lsn() {
    for step_s in [0, 50 * 365 * DAY_S] {
        let mut cluster = Cluster::new();
        cluster.crash_node(PRIMARY);
        remove_epoch_start(&cluster.machines[PRIMARY].disk);
        cluster.machines[PRIMARY].clock.set_unix_time_step(step_s);
        assert_rollbacks_reuse_no_lsn(&mut cluster);
    }
}

#[test]
fn rollbacks_after_a_long_uptime_reuse_no_lsn() {
    for step_s in [13 * DAY_S, 50 * 365 * DAY_S] {
        let mut cluster = Cluster::new();
        cluster.machines[PRIMARY].clock.set_unix_time_step(step_s);
        assert_rollbacks_reuse_no_lsn(&mut cluster);
    }
}

#[test]
fn rollbacks_with_a_clock_that_is_behind_or_far_ahead_reuse_no_lsn() {
    for step_s in [-3600, 1 << 33] {
        let mut cluster = Cluster::new();
        cluster.machines[PRIMARY].clock.set_unix_time_step(step_s);
        assert_rollbacks_reuse_no_lsn(&mut cluster);
    }
}

#[test]
fn restart_skips_a_bounded_range_of_lsns_if_the_clock_is_behind_or_far_ahead() {
    for step_s in [-3600, 1 << 33] {
        let mut cluster = Cluster::new();
        let lsn = cluster.get_database(PRIMARY).get_applied_lsn();
        cluster.machines[PRIMARY].clock.set_unix_time_step(step_s);
        let gap = commit_after_restart(&mut cluster, None) - lsn - 2;
        assert!((TERM_LSN_GAP..TERM_LSN_GAP + (1 << 39)).contains(&gap));
    }
}

/// No node can detect this: see `docs/promises.md`.
#[test]
fn rollback_of_disk_and_clock_reuses_lsns() {
    // Both clusters start from the same bytes at the same virtual time.
    let lsns = [(); 2].map(|()| commit_after_restart(&mut Cluster::new(), None));
    assert_eq!(lsns[0], lsns[1]);
}

#[test]
fn rollbacks_to_before_the_first_start_reuse_no_lsn() {
    for step_s in [0, 13 * DAY_S, -3600] {
        let mut cluster = Cluster::new();
        cluster.machines[PRIMARY].clock.set_unix_time_step(step_s);
        cluster.permit_violations(&SINGLE_NODE_ROLLBACK_VIOLATIONS);
        let mut lost_lsns = vec![cluster.get_database(PRIMARY).get_applied_lsn()];
        for _ in 0..3 {
            cluster.restart_node(PRIMARY, Some(create_primary_disk(1)));
            cluster.wait_for_state(PRIMARY, State::Serving);
            cluster.execute_command(CREATE_TABLE);
            let database = cluster.get_database(PRIMARY);
            for &lsn in &lost_lsns {
                let result = database.check_lsn_is_in_history(lsn);
                assert!(
                    result.is_err(),
                    "LSN {lsn} is accepted with step_s={step_s}"
                );
            }
            assert_eq!(list_jumps(&database.get_epochs()).next(), None);
            lost_lsns.push(database.get_applied_lsn());
        }
    }
}

#[test]
fn switchover_of_a_running_asynchronous_primary_skips_no_lsn() {
    let mut cluster = create_cluster(1, 0);
    let lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    let change = cluster.run_admin_command(FOLLOWER, PROMOTE).unwrap();
    assert_eq!(change.lsn, lsn + 1);
}

#[test]
fn repeated_copies_of_a_primary_keep_its_lsns_below_the_limit() {
    let mut cluster = Cluster::new();
    // The test logs a second epoch in the first term.
    cluster.permit_violations(&[Invariant::UniqueTerm]);
    cluster.commit_rows("early", 3, 10);
    let database = cluster.get_database(PRIMARY);
    database.append_epoch(&waybill_engine::EpochStart {
        id: 7,
        term: 1,
        jump_lsn: Some((1 << 53) - (4 << 40)),
        membership: cluster.get_status(PRIMARY).membership,
    });
    cluster.run_for(Duration::from_secs(1));
    for _ in 0..4 {
        let copy = cluster.machines[PRIMARY].disk.copy_disk();
        cluster.machines[PRIMARY].options.trust_copied_directory = true;
        cluster.restart_node(PRIMARY, Some(copy));
        cluster.run_for(Duration::from_secs(15));
        let database = cluster.get_node(PRIMARY).get_readable().unwrap();
        assert!(database.get_appended_position().lsn < 1 << 53);
    }
    assert!(cluster.get_node(PRIMARY).get_writable().is_err());
    let progress = cluster.get_status(PRIMARY).progress.unwrap();
    assert!(progress.contains("would exhaust the LSNs"), "{progress}");
}

#[test]
fn third_node_lets_no_node_replace_the_only_voting_follower() {
    let mut cluster = create_cluster(1, 1);
    cluster.crash_node(FOLLOWER);
    let third = cluster.start_follower(PRIMARY);
    cluster.run_for(Duration::from_secs(1));
    cluster.set_reachable(third, false);
    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    cluster.run_for(Duration::from_secs(5));
    cluster.set_reachable(third, true);
    cluster.log_command(&format!("COMMIT - {}", format_put("blocked", 10)));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;

    // The follower may only have moved, and could elect an old disk of the primary.
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.get_database(PRIMARY).get_applied_lsn() < lsn);

    cluster.declare_lost(PRIMARY, FOLLOWER);
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).get_applied_lsn() > lsn);
}
