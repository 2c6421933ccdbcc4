//! A remedy for a full disk must reach the followers.

use std::time::Duration;

use waybill_engine::DiskLevel;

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
