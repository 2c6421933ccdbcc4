//! A remedy for a full disk must reach the followers.

use std::time::Duration;

use waybill_engine::DiskLevel;
use waybill_replication::{State, has_unfinished_switch};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{PROMOTE, create_cluster, has_same_data};
use crate::support::format_put;

const RESERVE_BYTES: u64 = 8 << 20;
const DELETE_ALL_ROWS: &str = "COMMIT - DELETERANGE parcels a z";

/// Restarts a follower on a disk that has 1 MiB free beyond its reserve.
fn shrink_disk(cluster: &mut Cluster, index: usize) {
    cluster.machines[index].options.database.disk_reserve_bytes = RESERVE_BYTES;
    cluster.restart_node(index, None);
    cluster.wait_for_convergence(index);
    let disk = &cluster.machines[index].disk;
    disk.set_capacity(Some(disk.get_used_bytes() + RESERVE_BYTES + (1 << 20)));
}

#[test]
fn follower_that_cannot_hold_the_log_before_a_remedy_reseeds() {
    let mut cluster = Cluster::new();
    cluster.machines[PRIMARY]
        .options
        .database
        .log_retention_bytes = 1 << 30;
    cluster.restart_node(PRIMARY, None);
    let follower = cluster.add_follower(PRIMARY);
    shrink_disk(&mut cluster, follower);
    for index in 0..120 {
        cluster.commit_rows(&format!("row{index}"), 1, 100_000);
        cluster.run_for(Duration::from_millis(200));
    }
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(
        cluster.get_database(follower).get_disk_level(),
        DiskLevel::Critical
    );
    assert!(
        cluster
            .get_last_error(follower)
            .contains("replication has stopped")
    );
    assert_eq!(cluster.get_status(follower).reseed_count, 0);

    cluster.execute_command(DELETE_ALL_ROWS);
    cluster.take_checkpoint(PRIMARY);
    cluster.wait_for_convergence(follower);
    assert_eq!(cluster.get_status(follower).reseed_count, 1);
}

fn leave_free_bytes(cluster: &Cluster, index: usize, free_bytes: u64) {
    let disk = &cluster.machines[index].disk;
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
}

/// Returns a serving follower with `row_count` rows of 100 kB, which has stopped replicating.
fn create_stopped_follower(
    row_count: usize,
    reserve_bytes: u64,
    free_bytes: u64,
) -> (Cluster, usize) {
    let mut cluster = Cluster::new();
    (cluster.machines[PRIMARY].options.database).log_retention_bytes = 1 << 30;
    cluster.restart_node(PRIMARY, None);
    let follower = cluster.add_follower(PRIMARY);
    (cluster.machines[follower].options.database).disk_reserve_bytes = reserve_bytes;
    cluster.restart_node(follower, None);
    for index in 0..row_count {
        cluster.commit_rows(&format!("row{index}"), 1, 100_000);
    }
    cluster.wait_for_convergence(follower);
    cluster.take_checkpoint(follower);
    // Another program also takes the room for a flush that the reserve file gives up.
    leave_free_bytes(&cluster, follower, free_bytes);
    cluster.run_for(Duration::from_secs(1));
    leave_free_bytes(&cluster, follower, free_bytes);
    cluster.wait_until(|cluster| {
        cluster.get_database(follower).get_disk_level() == DiskLevel::Critical
    });
    cluster.run_for(Duration::from_secs(1));
    (cluster, follower)
}

fn assert_serves_continuously(cluster: &mut Cluster, index: usize) {
    for _ in 0..2000 {
        cluster.run_tick();
        assert_eq!(cluster.get_node(index).get_readable().err(), None);
    }
}

/// Starts a seed that frees the disk of the follower, and holds its jobs.
fn start_seed_for_disk_space() -> (Cluster, usize) {
    let (mut cluster, follower) = create_stopped_follower(40, RESERVE_BYTES, 900_000);
    cluster.execute_command(DELETE_ALL_ROWS);
    cluster.take_checkpoint(PRIMARY);
    cluster.machines[follower].holds_jobs = true;
    cluster.wait_for_state(follower, State::Reseeding);
    cluster.run_for(Duration::from_millis(100));
    (cluster, follower)
}

#[test]
fn follower_gets_no_seed_whose_frames_fit_only_when_packed() {
    let (mut cluster, follower) = create_stopped_follower(40, RESERVE_BYTES, 900_000);
    cluster.execute_command(DELETE_ALL_ROWS);
    cluster.take_checkpoint(PRIMARY);
    for index in 0..14 {
        let put = format_put(&format!("row{index}"), 20_000);
        cluster.execute_command(&format!("COMMIT - {put}{}", "x".repeat(80_000)));
    }
    assert_serves_continuously(&mut cluster, follower);
}

#[test]
fn follower_gets_no_seed_that_leaves_its_disk_too_full_to_replicate() {
    let (mut cluster, follower) = create_stopped_follower(1, 512 << 20, 32 << 20);
    cluster.commit_rows("new", 1, 100);
    cluster.take_checkpoint(PRIMARY);
    assert_serves_continuously(&mut cluster, follower);
}

#[test]
fn follower_serves_its_old_state_after_a_seed_has_filled_its_disk() {
    let (mut cluster, follower) = start_seed_for_disk_space();
    let old_lsn = cluster.get_database(follower).get_applied_lsn();
    cluster.commit_rows("late", 20, 100_000);
    cluster.run_for(Duration::from_millis(500));
    cluster.machines[follower].holds_jobs = false;
    cluster.wait_until(|cluster| cluster.get_node(follower).get_readable().is_ok());
    assert_serves_continuously(&mut cluster, follower);
    assert_eq!(cluster.get_database(follower).get_applied_lsn(), old_lsn);
}

#[test]
fn follower_serves_a_seed_whose_spool_it_cannot_drain() {
    let (mut cluster, follower) = start_seed_for_disk_space();
    let old_lsn = cluster.get_database(follower).get_applied_lsn();
    for index in 0..200 {
        cluster.commit_rows(&format!("late{index}"), 1, 100);
        cluster.run_tick();
    }
    cluster.machines[follower].holds_jobs = false;
    cluster.wait_until(|cluster| {
        // Another program takes the space of the old database.
        leave_free_bytes(cluster, follower, 900_000);
        cluster.get_database(follower).get_applied_lsn() > old_lsn
    });
    cluster.wait_until(|cluster| cluster.get_node(follower).get_readable().is_ok());
    assert_serves_continuously(&mut cluster, follower);
    assert!(!cluster.has_converged(follower));

    cluster.machines[follower].disk.set_capacity(None);
    cluster.wait_for_convergence(follower);
}

#[test]
fn follower_starts_on_a_full_disk_after_a_kill_at_every_step_of_a_seed() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    shrink_disk(&mut cluster, follower);
    cluster.machines[follower].disk.set_capacity(None);
    cluster.machines[follower].disk.sync_all();
    cluster.crash_node(follower);
    cluster.commit_rows("missed", 20, 10_000);
    cluster.take_checkpoint(PRIMARY);
    let old_disk = cluster.machines[follower].disk.clone_disk();
    let mut switch_count = 0;
    for step_offset in 0.. {
        cluster.restart_node(follower, Some(old_disk.clone_disk()));
        let disk = cluster.machines[follower].disk.clone();
        disk.fail_from_step(disk.get_step_count() + step_offset);
        cluster.wait_until(|cluster| {
            disk.get_injected_failure_count() > 0 || cluster.has_converged(follower)
        });
        if disk.get_injected_failure_count() == 0 {
            assert_eq!(cluster.get_status(follower).reseed_count, 1);
            break;
        }
        let full_disk = disk.simulate_kill();
        full_disk.set_capacity(Some(full_disk.get_used_bytes()));
        let file_system = full_disk.to_shared();
        switch_count += usize::from(has_unfinished_switch(&file_system, "/data".as_ref()));
        cluster.restart_node(follower, Some(full_disk));
        assert!(!has_unfinished_switch(&file_system, "/data".as_ref()));
    }
    assert!(switch_count > 0);
}

#[test]
fn synchronous_primary_leaves_the_reserve_of_its_followers_to_a_remedy() {
    let mut cluster = create_cluster(2, 1);
    (1..=2).for_each(|index| shrink_disk(&mut cluster, index));
    for index in 0..120 {
        cluster.log_command(&format!(
            "COMMIT - {}",
            format_put(&format!("row{index}"), 100_000)
        ));
        cluster.run_for(Duration::from_millis(200));
    }
    assert!(
        cluster
            .get_last_error(PRIMARY)
            .contains("too few synchronous followers")
    );
    assert_eq!(cluster.get_database(1).get_disk_level(), DiskLevel::Low);

    cluster.log_command(DELETE_ALL_ROWS);
    cluster.wait_until(|cluster| cluster.get_status(PRIMARY).last_error.is_none());
    cluster.wait_until(|cluster| has_same_data(cluster, PRIMARY, 1));
}

#[test]
fn primary_with_a_full_disk_admits_a_follower_and_votes_in_a_switchover() {
    let mut cluster = create_cluster(2, 0);
    cluster.machines[PRIMARY]
        .options
        .database
        .disk_reserve_bytes = RESERVE_BYTES;
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(Duration::from_secs(3));
    cluster.crash_node(1);
    cluster.run_for(Duration::from_secs(3));
    let disk = cluster.machines[PRIMARY].disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes()));
    cluster.start_node(1).unwrap();
    cluster.wait_for_convergence(1);
    disk.set_capacity(Some(disk.get_used_bytes()));
    cluster.run_admin_command(1, PROMOTE).unwrap();
}
