//! A synchronous primary ships a group to its voters while it writes its own witness.

use std::path::Path;
use std::time::Duration;

use waybill_engine::{LOG_DIRECTORY_NAME, Stage};
use waybill_replication::AdminCommand;
use waybill_wal::Lsn;

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{create_cluster, has_same_data};
use crate::support::{DATA_DIRECTORY, format_put, submit_command};

const VOTERS: [usize; 2] = [1, 2];
const NON_VOTER: usize = 3;
const KEY: &str = "unwitnessed-key";

/// Runs all stages of the primary except the witness, and the other nodes, for 100 ms. Returns the
/// primary's last LSN.
fn run_without_witness(cluster: &mut Cluster) -> Lsn {
    let database = cluster.get_database(PRIMARY);
    cluster.machines[PRIMARY].is_log_stalled = true;
    for _ in 0..10 {
        for stage in [Stage::Sequence, Stage::Write, Stage::Apply, Stage::Publish] {
            database.run_stage(stage).unwrap();
        }
        cluster.run_for(Duration::from_millis(10));
    }
    let synced_lsn = database.get_log().get_synced_position().lsn;
    assert!(database.get_log().get_durable_position().lsn < synced_lsn);
    synced_lsn
}

fn sync_commit(cluster: &mut Cluster) -> Lsn {
    let command = format!("COMMIT - {}", format_put(KEY, 10));
    drop(submit_command(&cluster.get_database(PRIMARY), &command));
    run_without_witness(cluster)
}

fn get_appended_lsn(cluster: &Cluster, index: usize) -> Lsn {
    cluster.get_database(index).get_appended_position().lsn
}

#[test]
fn only_voters_receive_a_frame_before_the_witness_and_no_node_exposes_it() {
    let mut cluster = create_cluster(2, 1);
    assert_eq!(cluster.add_follower(PRIMARY), NON_VOTER);
    cluster.run_for(Duration::from_secs(1));
    let lsn = sync_commit(&mut cluster);
    for index in VOTERS {
        let durable = cluster.get_database(index).get_log().get_durable_position();
        assert_eq!(durable.lsn, lsn);
    }
    assert_eq!(get_appended_lsn(&cluster, NON_VOTER), lsn - 1);
    for index in PRIMARY..=NON_VOTER {
        assert_eq!(cluster.get_database(index).get_applied_lsn(), lsn - 1);
    }

    // The reports have arrived, so the commit needs no further message.
    let database = cluster.get_database(PRIMARY);
    for stage in [Stage::Witness, Stage::Apply, Stage::Publish] {
        database.run_stage(stage).unwrap();
    }
    assert_eq!(database.get_applied_lsn(), lsn);
}

#[test]
fn voters_of_an_asynchronous_primary_receive_only_witnessed_frames() {
    let mut cluster = create_cluster(2, 0);
    let lsn = sync_commit(&mut cluster);
    for index in VOTERS {
        assert_eq!(get_appended_lsn(&cluster, index), lsn - 1);
    }
}

#[test]
fn membership_frame_is_shipped_only_after_the_witness() {
    let mut cluster = create_cluster(2, 1);
    let initial_lsn = get_appended_lsn(&cluster, PRIMARY);
    cluster.machines[PRIMARY].options.sync_follower_count = None;
    let _reply = (cluster.get_node(PRIMARY)).submit_command(AdminCommand::SetSyncFollowerCount(0));
    run_without_witness(&mut cluster);
    for index in VOTERS {
        assert_eq!(get_appended_lsn(&cluster, index), initial_lsn);
    }
}

/// Flips a bit of the frame that writes [`KEY`] on the disk of the stopped primary.
fn damage_last_commit(cluster: &Cluster) {
    let disk = &cluster.machines[PRIMARY].disk;
    let log_directory = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME);
    let mut files = disk.snapshot_files().into_iter();
    let (path, offset) = files
        .find_map(|(path, bytes)| {
            let offset = (bytes.windows(KEY.len())).position(|window| window == KEY.as_bytes())?;
            path.starts_with(&log_directory).then_some((path, offset))
        })
        .unwrap();
    disk.flip_bit(path, offset as u64 * 8);
}

#[test]
fn cluster_converges_after_the_primary_trims_a_frame_that_voters_hold() {
    for lagging_voter_count in 0..=1 {
        let mut cluster = create_cluster(2, 1);
        for &index in &VOTERS[..lagging_voter_count] {
            cluster.block_route(PRIMARY, index, Duration::from_millis(200));
        }
        let lsn = sync_commit(&mut cluster);
        assert_eq!(get_appended_lsn(&cluster, VOTERS[1]), lsn);
        cluster.crash_node(PRIMARY);
        damage_last_commit(&cluster);
        cluster.machines[PRIMARY].is_log_stalled = false;
        cluster.start_node(PRIMARY).unwrap();
        assert_eq!(get_appended_lsn(&cluster, PRIMARY), lsn - 1);

        let primary = cluster.wait_for_primary();
        cluster.wait_until(|cluster| {
            (PRIMARY..=VOTERS[1]).all(|index| {
                cluster.get_node(index).get_readable().is_ok()
                    && has_same_data(cluster, index, primary)
            })
        });
    }
}
