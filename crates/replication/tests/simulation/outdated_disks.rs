//! An old or empty primary never wipes or forks a follower, and does not serve once it knows.

use std::time::Duration;

use waybill_faultfs::FaultFileSystem;
use waybill_replication::{State, Unavailable};

use crate::cluster::{Cluster, PRIMARY, create_primary_disk};
use crate::support::get_digest;

const FOLLOWER: usize = 1;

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

#[track_caller]
fn assert_primary_refuses(cluster: &Cluster) {
    let primary = cluster.get_node(PRIMARY);
    for access in [primary.get_readable(), primary.get_writable()] {
        assert!(matches!(access, Err(Unavailable::Refused(_))));
    }
}

#[test]
fn restart_waits_only_until_followers_report_or_timeout() {
    let mut cluster = Cluster::new();
    cluster.add_follower(PRIMARY);
    cluster.restart_node(PRIMARY, None);
    assert!(cluster.wait_for_state(PRIMARY, State::Serving) <= Duration::from_millis(100));

    cluster.crash_node(FOLLOWER);
    cluster.restart_node(PRIMARY, None);
    assert_eq!(
        cluster.wait_for_state(PRIMARY, State::Serving),
        Duration::from_millis(505),
        "the timeout, and one tick to log the epoch frame"
    );
}

#[test]
fn pause_of_a_starting_primary_does_not_count_toward_its_wait_for_followers() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    cluster.crash_node(FOLLOWER);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.run_for(Duration::from_millis(100));
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.run_for(Duration::from_secs(5));
    cluster.machines[PRIMARY].is_frozen = false;
    cluster.run_for(Duration::from_millis(100));

    cluster.start_node(FOLLOWER).unwrap();
    cluster.wait_until(|cluster| {
        assert!(cluster.get_node(PRIMARY).get_readable().is_err());
        cluster.get_status(PRIMARY).state == State::Halted
    });
}

#[test]
fn rolled_back_primary_refuses_before_first_commit_and_follower_resumes_with_right_disk() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    let current_disk = cluster.machines[PRIMARY].disk.clone_disk();
    let digest = get_digest(&cluster.get_database(FOLLOWER));
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.wait_until(|cluster| {
        assert!(cluster.get_node(PRIMARY).get_writable().is_err());
        cluster.get_status(FOLLOWER).state == State::Halted
    });
    cluster.run_for(Duration::from_secs(5));
    assert_primary_refuses(&cluster);
    assert!(cluster.get_last_error(FOLLOWER).contains("ahead"));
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
fn late_follower_detects_fork_whether_or_not_log_is_retained() {
    for is_truncated in [false, true] {
        let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
        let digest = get_digest(&cluster.get_database(FOLLOWER));
        cluster.crash_node(FOLLOWER);
        cluster.restart_node(PRIMARY, Some(backup));
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.commit_rows("other", 40, 10);
        if is_truncated {
            cluster.take_checkpoint(PRIMARY);
        }

        cluster.start_node(FOLLOWER).unwrap();
        cluster.wait_for_state(FOLLOWER, State::Halted);
        cluster.run_for(Duration::from_secs(5));
        assert!(cluster.get_last_error(FOLLOWER).contains("forked"));
        assert_eq!(get_digest(&cluster.get_database(FOLLOWER)), digest);
        assert_primary_refuses(&cluster);
    }
}

#[test]
fn refusal_survives_restart_until_follower_is_replaced() {
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.wait_for_state(PRIMARY, State::Halted);
    cluster.crash_node(FOLLOWER);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(
        cluster.get_status(PRIMARY).state,
        State::WaitingForFollowers
    );

    cluster.restart_node(FOLLOWER, Some(FaultFileSystem::with_seed(7)));
    cluster.wait_for_state(PRIMARY, State::Serving);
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

    cluster.crash_node(FOLLOWER);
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
    let (mut cluster, backup) = create_cluster_with_backup(FaultFileSystem::clone_disk);
    cluster.commit_rows("unsent", 20, 4000);
    let current_disk = cluster.machines[PRIMARY].disk.clone_disk();
    let acknowledged_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    cluster.restart_node(PRIMARY, Some(backup));
    cluster.wait_for_state(FOLLOWER, State::Halted);

    cluster.machines[FOLLOWER].link.bytes_per_tick = Some(4000);
    cluster.restart_node(PRIMARY, Some(current_disk));
    cluster.wait_until(|cluster| {
        assert!(cluster.get_node(FOLLOWER).get_readable().is_ok());
        cluster.get_status(FOLLOWER).state == State::Serving
    });
    assert!(cluster.get_database(FOLLOWER).get_applied_lsn() >= acknowledged_lsn);
}
