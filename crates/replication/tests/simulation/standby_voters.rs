//! A voter without which the commits have their quorum gets its frames in batches.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::cluster::{Cluster, PRIMARY, TICK};
use crate::support::format_put;

const STANDBY_INTERVAL: Duration = Duration::from_millis(60);
/// A commit is sent in one tick, and its report arrives in the next or the one after it.
const MAX_ROUND_TRIP: Duration = TICK.saturating_mul(3);

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new_with_sync_follower_count(None);
    let timings = &mut cluster.machines[PRIMARY].options.timings;
    timings.standby_send_interval = STANDBY_INTERVAL;
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_primary();
    for _ in 0..2 {
        cluster.add_follower(PRIMARY);
    }
    cluster.wait_until(|cluster| cluster.get_database(PRIMARY).is_synchronous());
    cluster.run_for(Duration::from_secs(1));
    cluster
}

/// Returns the latency of a commit.
fn run_commit(cluster: &mut Cluster) -> Duration {
    cluster.log_command(&format!("COMMIT - {}", format_put("key", 10)));
    let database = cluster.get_database(PRIMARY);
    let lsn = database.get_appended_position().lsn;
    cluster.wait_until(|_| database.get_acknowledged_lsn() >= lsn)
}

#[test]
fn one_voter_gets_each_commit_and_the_other_gets_batches() {
    const COMMIT_COUNT: usize = 60;
    let mut cluster = create_cluster();
    let mut received_lsns = BTreeSet::new();
    for _ in 0..COMMIT_COUNT {
        assert!(run_commit(&mut cluster) <= MAX_ROUND_TRIP);
        let get_lsn = |index| {
            (
                index,
                cluster.get_database(index).get_appended_position().lsn,
            )
        };
        received_lsns.extend([1, 2].map(get_lsn));
    }
    let send_count = received_lsns.len();
    assert!(
        (COMMIT_COUNT..COMMIT_COUNT * 3 / 2).contains(&send_count),
        "{send_count}"
    );
}

#[test]
fn frozen_voter_delays_one_commit_by_at_most_the_interval() {
    for frozen_index in [1, 2] {
        let mut cluster = create_cluster();
        for _ in 0..3 {
            run_commit(&mut cluster);
        }
        cluster.machines[frozen_index].is_frozen = true;
        assert!(run_commit(&mut cluster) <= STANDBY_INTERVAL + MAX_ROUND_TRIP);
        for _ in 0..20 {
            assert!(run_commit(&mut cluster) <= MAX_ROUND_TRIP);
        }
    }
}
