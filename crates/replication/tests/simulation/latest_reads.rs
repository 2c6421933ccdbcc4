//! `READ LATEST`. The cluster's history checks each answer against the acknowledged commits.

use std::time::Duration;

use crate::cluster::{Cluster, PRIMARY, TICK};
use crate::failover::{FORCE_PROMOTE, create_cluster};

fn list_pending_reads(cluster: &Cluster) -> Vec<usize> {
    (0..cluster.machines.len())
        .filter(|&index| cluster.history.has_pending_read(index))
        .collect()
}

#[test]
fn each_node_answers_within_a_few_round_trips() {
    for sync_follower_count in 0..3 {
        let mut cluster = create_cluster(2, sync_follower_count);
        cluster.add_follower(1);
        for round in 1..=20 {
            cluster.log_command("COMMIT - DELETE parcels a");
            cluster.run_for(TICK * (round % 5));
            cluster.start_latest_reads();
            let elapsed = cluster.wait_until(|cluster| list_pending_reads(cluster).is_empty());
            assert!(elapsed <= 10 * TICK, "{elapsed:?}");
        }
        assert_eq!(cluster.history.count_answered_reads(), 4 * 20);
    }
}

#[test]
fn deposed_primary_and_its_follower_answer_only_after_they_rejoin() {
    for sync_follower_count in 0..2 {
        let mut cluster = create_cluster(2, sync_follower_count);
        let spare = cluster.add_follower(PRIMARY);
        for index in [PRIMARY, spare] {
            cluster.machines[index].is_frozen = true;
            cluster.set_reachable(index, false);
        }
        cluster.run_for(Duration::from_secs(2));
        if sync_follower_count == 0 {
            cluster.run_admin_command(1, FORCE_PROMOTE).unwrap();
        }
        cluster.wait_until(|cluster| cluster.is_writable(1) || cluster.is_writable(2));
        for index in [1, 2] {
            cluster.set_reachable(index, false);
        }
        for index in [PRIMARY, spare] {
            cluster.machines[index].is_frozen = false;
            cluster.set_reachable(index, true);
        }

        cluster.start_latest_reads();
        cluster.run_for(Duration::from_secs(3));
        assert_eq!(list_pending_reads(&cluster), [PRIMARY, 1, 2, spare]);

        for index in [1, 2] {
            cluster.set_reachable(index, true);
        }
        cluster.wait_until(|cluster| list_pending_reads(cluster).is_empty());
    }
}
