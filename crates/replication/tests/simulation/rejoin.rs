//! The removal of frames that a new primary has replaced.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::State;
use waybill_wal::{LogPosition, LogScanner, Lsn};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, cast_votes, create_cluster, has_same_data};
use crate::support::{DATA_DIRECTORY, format_put, get_digest};

/// Spans several segments.
const LOST_COMMIT_COUNT: u64 = 20;

/// Logs commits that reach no quorum, and returns the LSN before them.
fn log_uncommitted_frames(cluster: &Cluster) -> Lsn {
    let fork_lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    for index in 0..LOST_COMMIT_COUNT {
        let put = format_put(&format!("lost/{index}"), 4000);
        cluster.log_command(&format!("COMMIT - {put}"));
    }
    fork_lsn
}

/// Lets the old primary rejoin from `old_disk`, with a power loss at each I/O step in turn. Returns
/// the number of steps.
fn sweep_rejoin(
    cluster: &mut Cluster,
    old_disk: &FaultFileSystem,
    successor: usize,
    fork_lsn: Lsn,
    last: LogPosition,
) -> u64 {
    let name = format!("{}-{}-{:016x}", fork_lsn + 1, last.lsn, last.checksum);
    let saved_path = Path::new(DATA_DIRECTORY).join(format!("diverged/{name}/wal"));
    let mut step_offset = 0;
    loop {
        cluster.restart_node(PRIMARY, Some(old_disk.clone_disk()));
        let disk = cluster.machines[PRIMARY].disk.clone();
        disk.fail_from_step(disk.get_step_count() + step_offset);
        cluster.wait_until(|cluster| {
            disk.get_injected_failure_count() > 0 || has_same_data(cluster, PRIMARY, successor)
        });
        let has_failed = disk.get_injected_failure_count() > 0;
        cluster.restart_node(PRIMARY, None);
        cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, successor));

        let file_system = cluster.machines[PRIMARY].disk.to_shared();
        let scanner = LogScanner::open(&file_system, &saved_path, 0).unwrap();
        let report = scanner.verify_to_end().unwrap();
        assert_eq!(
            (report.last, report.frame_count),
            (last, LOST_COMMIT_COUNT),
            "step_offset={step_offset}"
        );
        if !has_failed {
            return step_offset;
        }
        step_offset += 1;
    }
}

#[test]
fn relay_and_its_follower_serve_reads_while_they_remove_uncommitted_frames() {
    let mut cluster = create_cluster(4, 2);
    let (relay, leaf) = (1, cluster.add_follower(1));
    for index in 2..5 {
        cluster.set_reachable(index, false);
        cluster.machines[index].is_frozen = true;
    }
    let fork_lsn = log_uncommitted_frames(&cluster);
    cluster.wait_until(|cluster| {
        cluster.get_database(leaf).get_appended_position().lsn == fork_lsn + LOST_COMMIT_COUNT
    });
    cluster.crash_node(PRIMARY);
    let databases = [relay, leaf].map(|index| (index, cluster.get_database(index)));
    // The election must not hear of the relay's longer log.
    cluster.set_reachable(relay, false);
    for index in 2..5 {
        cluster.set_reachable(index, true);
        cluster.machines[index].is_frozen = false;
    }
    let successor = cluster.wait_for_primary();
    cluster.set_reachable(relay, true);

    cluster.wait_until(|cluster| {
        databases.iter().fold(true, |has_rejoined, (index, old)| {
            let readable = cluster.get_node(*index).get_readable().unwrap();
            assert!(Arc::ptr_eq(&readable, old), "node {index} has reopened");
            has_rejoined && has_same_data(cluster, *index, successor)
        })
    });
    for index in [relay, leaf] {
        assert!(cluster.get_status(index).diverged_directory.is_some());
        cluster.restart_node(index, None);
        cluster.wait_until(|cluster| has_same_data(cluster, index, successor));
    }
}

#[test]
fn relay_does_not_take_its_own_cut_for_a_fork() {
    let mut cluster = create_cluster(2, 2);
    let relay = 1;
    // The handshake then has to open a segment to find the leaf's last frame.
    cluster.machines[relay]
        .options
        .database
        .log
        .tail_cache_bytes = 0;
    cluster.restart_node(relay, None);
    cluster.wait_for_convergence(relay);
    let leaf = cluster.add_follower(relay);
    cluster.crash_node(2);
    let fork_lsn = log_uncommitted_frames(&cluster);
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(leaf);
    log_uncommitted_frames(&cluster);
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(PRIMARY);

    let database = cluster.get_database(relay);
    let fork = database.get_log().find_position(fork_lsn).unwrap().unwrap();
    let cut_log = move || database.discard_frames(fork).unwrap();
    cluster.machines[relay]
        .disk
        .preempt_next_open(".wal", cut_log);
    cluster.start_node(leaf).unwrap();
    assert!(cluster.get_database(leaf).get_appended_position().lsn > fork_lsn);
    cluster.run_for(Duration::from_secs(2));

    assert_eq!(cluster.get_database(relay).get_appended_position(), fork);
    let status = cluster.get_status(leaf);
    assert_eq!(status.state, State::CatchingUp, "{:?}", status.last_error);
}

#[test]
fn power_loss_at_every_step_of_removing_uncommitted_frames_keeps_each_of_them() {
    let mut cluster = create_cluster(2, 1);
    let fork_lsn = log_uncommitted_frames(&cluster);
    let last = cluster.get_database(PRIMARY).get_appended_position();
    cluster.crash_node(PRIMARY);
    let old_disk = cluster.machines[PRIMARY].disk.clone_disk();
    let successor = cluster.wait_for_primary();
    let step_count = sweep_rejoin(&mut cluster, &old_disk, successor, fork_lsn, last);
    assert!(step_count > 30, "the rejoin took only {step_count} steps");
}

#[test]
fn power_loss_at_every_step_of_removing_committed_frames_keeps_each_of_them() {
    for is_checkpointed in [false, true] {
        let mut cluster = create_cluster(1, 0);
        cluster.machines[PRIMARY]
            .options
            .database
            .log_retention_bytes = 1 << 30;
        cluster.restart_node(PRIMARY, None);
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.wait_for_convergence(1);
        let fork_lsn = cluster.get_database(1).get_applied_lsn();
        cluster.commit_rows("lost", LOST_COMMIT_COUNT as usize, 4000);
        if is_checkpointed {
            cluster.take_checkpoint(PRIMARY);
        }
        let last = cluster.get_database(PRIMARY).get_appended_position();
        cluster.crash_node(PRIMARY);
        let old_disk = cluster.machines[PRIMARY].disk.clone_disk();
        assert!(
            cluster
                .run_admin_command(1, FORCE_PROMOTE)
                .unwrap()
                .may_lose_commits
        );

        let step_count = sweep_rejoin(&mut cluster, &old_disk, 1, fork_lsn, last);
        assert!(step_count > 30, "the rejoin took only {step_count} steps");
    }
}

#[test]
fn node_whose_diverged_frames_are_truncated_halts_and_keeps_its_data() {
    let mut cluster = create_cluster(1, 0);
    cluster.commit_rows("lost", 40, 4000);
    cluster.take_checkpoint(PRIMARY);
    let digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.crash_node(PRIMARY);
    cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
    cluster.start_node(PRIMARY).unwrap();
    cluster.wait_for_state(PRIMARY, State::Halted);
    cluster.run_for(Duration::from_secs(2));
    assert!(
        cluster
            .get_last_error(PRIMARY)
            .contains("move the data directory away")
    );
    assert_eq!(get_digest(&cluster.get_database(PRIMARY)), digest);
}

#[test]
fn seed_replaces_no_frame_that_arrived_after_the_diverged_ones_were_saved() {
    let mut cluster = create_cluster(1, 0);
    let index = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    let options = &mut cluster.machines[index].options;
    (options.declines_vote, options.database.log_retention_bytes) = (true, 1 << 30);
    cluster.start_node(index).unwrap();
    cluster.wait_for_convergence(index);
    cluster.set_reachable(1, false);
    cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
    cluster.commit_rows("first", 3, 10);
    cluster.wait_for_convergence(index);
    cluster.take_checkpoint(index);

    // The node learns of the new history, and returns to the old one before it gets a seed.
    cluster.set_reachable(PRIMARY, false);
    cluster.machines[1].is_listening = true;
    cluster.wait_until(|cluster| cluster.get_status(index).diverged_directory.is_some());
    cluster.set_reachable(1, false);
    cluster.set_reachable(PRIMARY, true);
    cluster.commit_rows("second", 3, 10);
    cluster.wait_for_convergence(index);
    let last = cluster.get_database(index).get_appended_position();

    cluster.crash_node(PRIMARY);
    cluster.set_reachable(1, true);
    cluster.wait_until(|cluster| has_same_data(cluster, index, 1));
    let directory = cluster.get_status(index).diverged_directory.unwrap();
    assert!(
        directory
            .to_str()
            .unwrap()
            .contains(&format!("-{}-", last.lsn)),
        "{directory:?}"
    );
}

#[test]
fn follower_with_inherited_frames_does_not_take_a_relay_of_an_earlier_term_for_a_fork() {
    let mut cluster = create_cluster(2, 1);
    // The test fakes a quorum for frames that no voter holds.
    cluster.permit_violations(&[Invariant::NoLoss]);
    let index = cluster.add_machine(FaultFileSystem::with_seed(7), Some(PRIMARY));
    cluster.machines[index].options.declines_vote = true;
    cluster.start_node(index).unwrap();
    cluster.wait_for_convergence(index);
    (1..3).for_each(|voter| cluster.set_reachable(voter, false));
    let last_lsn = log_uncommitted_frames(&cluster) + LOST_COMMIT_COUNT;
    cluster.run_for(Duration::from_secs(1));
    cluster.crash_node(PRIMARY);
    // A primary of term 3 has committed those frames, but its epoch frame has not arrived.
    cluster.get_database(index).advance_quorum_lsn(last_lsn);
    cluster.run_for(Duration::from_secs(1));
    cast_votes(&mut cluster, 3, index, &[index]);
    cluster.crash_node(index);
    (1..3).for_each(|voter| cluster.set_reachable(voter, true));
    let successor = cluster.wait_for_primary();
    cluster.crash_node(successor);

    cluster.machines[index].options.follow = Some((3 - successor).to_string());
    cluster.start_node(index).unwrap();
    cluster.wait_until(|cluster| !cluster.get_last_error(index).is_empty());
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(cluster.get_status(index).state, State::CatchingUp);
    assert_eq!(cluster.get_database(index).get_applied_lsn(), last_lsn);
}
