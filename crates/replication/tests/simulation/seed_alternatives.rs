//! A follower beyond the retention that reads an archive, or has no room for a second copy.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_replication::{ArchivedFrames, LogArchive, State};
use waybill_wal::{DatabaseId, FrameBatch, Lsn};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{create_cluster, has_same_data};
use crate::support::{format_put, submit_command};

const FOLLOWER: usize = 2;

/// Sends `batches`, and then ends unless `is_hanging`.
#[derive(Default)]
struct TestArchive {
    batches: Mutex<Vec<FrameBatch>>,
    is_hanging: bool,
    open_senders: Mutex<Vec<mpsc::Sender<Result<FrameBatch, String>>>>,
}

impl LogArchive for TestArchive {
    fn start_reading(&self, _: DatabaseId, after_lsn: Lsn, _: &str) -> ArchivedFrames {
        let (sender, receiver) = mpsc::channel();
        for batch in self.batches.lock().iter() {
            sender.send(Ok(batch.split_after(after_lsn).1)).unwrap();
        }
        self.open_senders
            .lock()
            .extend(self.is_hanging.then_some(sender));
        receiver
    }
}

/// Commits 1.2 MB on a quorum, over the rows of the previous call.
fn overwrite_rows(cluster: &mut Cluster) {
    let database = cluster.get_database(PRIMARY);
    for index in 0..20 {
        let put = format_put(&format!("row/{index}"), 60_000);
        drop(submit_command(&database, &format!("COMMIT - {put}")));
        cluster.run_for(Duration::from_millis(20));
    }
    cluster.wait_for_convergence(1);
}

/// Returns three voters, of which a stopped one lacks log that is truncated, and that log.
fn create_cluster_with_outdated_voter(sync_follower_count: usize) -> (Cluster, Vec<FrameBatch>) {
    create_cluster_with_outdated_voter_and(sync_follower_count, |_| {})
}

/// As [`create_cluster_with_outdated_voter`], and calls `prepare` before the first rows are written.
fn create_cluster_with_outdated_voter_and(
    sync_follower_count: usize,
    prepare: impl FnOnce(&mut Cluster),
) -> (Cluster, Vec<FrameBatch>) {
    let mut cluster = create_cluster(2, sync_follower_count);
    prepare(&mut cluster);
    overwrite_rows(&mut cluster);
    cluster.wait_for_convergence(FOLLOWER);
    cluster.take_checkpoint(FOLLOWER);
    cluster.take_checkpoint(PRIMARY);
    cluster.crash_node(FOLLOWER);
    let log = cluster.get_database(PRIMARY).get_log().clone();
    let cursor = log.open_cursor(log.get_durable_position().lsn);
    let mut cursor = cursor.unwrap().unwrap();
    overwrite_rows(&mut cluster);
    let batches = std::iter::repeat_with(|| cursor.read_batch(usize::MAX).unwrap());
    let batches = batches.take_while(|batch| !batch.is_empty()).collect();
    cluster.take_checkpoint(PRIMARY);
    (cluster, batches)
}

fn start_with_archive(cluster: &mut Cluster, batches: &[FrameBatch], is_hanging: bool) {
    cluster.machines[FOLLOWER].options.log_archive = Some(Arc::new(TestArchive {
        batches: Mutex::new(batches.to_vec()),
        is_hanging,
        ..TestArchive::default()
    }));
    cluster.start_node(FOLLOWER).unwrap();
}

#[test]
fn follower_re_seeds_only_if_the_archive_does_not_reach_its_upstream() {
    for (range, expected_reseed_count) in [(0..20, 0), (0..5, 1), (5..20, 1), (0..0, 1)] {
        let (mut cluster, batches) = create_cluster_with_outdated_voter(1);
        assert_eq!(batches.len(), 20);
        start_with_archive(&mut cluster, &batches[range.clone()], false);
        cluster.wait_for_convergence(FOLLOWER);
        let reseed_count = cluster.get_status(FOLLOWER).reseed_count;
        assert_eq!(reseed_count, expected_reseed_count, "{range:?}");
    }
}

#[test]
fn voter_leaves_a_hanging_archive_when_its_primary_is_lost() {
    let (mut cluster, batches) = create_cluster_with_outdated_voter(1);
    start_with_archive(&mut cluster, &batches[..5], true);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.get_status(FOLLOWER).state, State::CatchingUp);
    cluster.crash_node(PRIMARY);
    let elapsed = cluster.wait_until(|cluster| has_same_data(cluster, FOLLOWER, 1));
    assert!(elapsed < Duration::from_secs(5), "{elapsed:?}");
}

/// Starts the follower on a disk that holds the new database, but not beside the old one.
fn start_without_room(cluster: &mut Cluster) {
    let files = cluster
        .get_database(PRIMARY)
        .pin_checkpoint()
        .checkpoint
        .get_files();
    let seed_bytes: u64 = files.iter().map(|file| file.length).sum();
    // The start frees the files that a crash has left.
    cluster.machines[FOLLOWER].link.is_silent = true;
    cluster.start_node(FOLLOWER).unwrap();
    cluster.run_for(Duration::from_millis(100));
    let disk = &cluster.machines[FOLLOWER].disk;
    disk.set_capacity(Some(disk.get_used_bytes() + seed_bytes - 100_000));
    cluster.machines[FOLLOWER].link.is_silent = false;
    cluster.wait_until(|cluster| {
        cluster.get_status(FOLLOWER).upstream_address.is_some()
            || (cluster.get_last_error(FOLLOWER)).contains("the checkpoint needs")
    });
}

#[test]
fn re_seed_replaces_a_database_that_a_quorum_holds_also_across_a_crash() {
    for crash_step in (0..40).map(Some).chain([None]) {
        let (mut cluster, _) = create_cluster_with_outdated_voter(1);
        start_without_room(&mut cluster);
        let node_id = cluster.describe_member(FOLLOWER).peer.node_id;
        if let Some(step) = crash_step {
            let disk = cluster.machines[FOLLOWER].disk.clone();
            disk.fail_from_step(disk.get_step_count() + step);
            cluster.run_for(Duration::from_millis(300));
            cluster.restart_node(FOLLOWER, None);
        } else {
            cluster.wait_until(|cluster| cluster.get_status(FOLLOWER).database_id.is_none());
        }
        cluster.wait_for_convergence(FOLLOWER);
        assert_eq!(cluster.describe_member(FOLLOWER).peer.node_id, node_id);
        cluster.crash_node(1);
        assert_commit_has_a_quorum(&mut cluster);
    }
}

fn assert_commit_has_a_quorum(cluster: &mut Cluster) {
    let database = cluster.get_database(PRIMARY);
    let lsn = database.get_applied_lsn();
    drop(submit_command(
        &database,
        &format!("COMMIT - {}", format_put("last", 10)),
    ));
    cluster.wait_until(|_| database.get_applied_lsn() > lsn);
}

#[test]
fn re_seed_keeps_a_database_unless_a_quorum_without_it_is_running() {
    for (sync_follower_count, is_other_voter_down) in [(0, false), (1, true)] {
        let (mut cluster, _) = create_cluster_with_outdated_voter(sync_follower_count);
        if is_other_voter_down {
            cluster.crash_node(1);
        }
        start_without_room(&mut cluster);
        cluster.run_for(Duration::from_secs(20));
        assert!(cluster.get_status(FOLLOWER).database_id.is_some());
        assert_ne!(
            cluster.get_status(FOLLOWER).state,
            State::Serving,
            "{}",
            cluster.describe_nodes()
        );
        assert!(
            cluster
                .get_last_error(FOLLOWER)
                .contains("the checkpoint needs")
        );
    }
}

#[test]
fn follower_that_has_removed_its_database_does_not_vote_with_an_older_seed() {
    let (mut cluster, _) = create_cluster_with_outdated_voter_and(1, |cluster| {
        let relay = cluster.add_follower(PRIMARY);
        cluster.machines[relay].link.is_silent = true;
    });
    start_without_room(&mut cluster);
    let former_lsn = cluster.get_database(FOLLOWER).get_applied_lsn();
    cluster.wait_until(|cluster| cluster.get_status(FOLLOWER).database_id.is_none());
    let set_addresses = |cluster: &mut Cluster, addresses: [&str; 2]| {
        for (index, address) in [PRIMARY, 3].into_iter().zip(addresses) {
            cluster.machines[index].options.advertise_address = address.to_owned();
        }
    };
    set_addresses(&mut cluster, ["3", "0"]);
    cluster.wait_for_state(FOLLOWER, State::Reseeding);
    cluster.wait_for_state(FOLLOWER, State::CatchingUp);
    cluster.run_for(Duration::from_millis(100));
    let state = cluster.describe_member(FOLLOWER);
    assert!(!state.is_empty && state.applied_lsn < former_lsn);
    assert_eq!((state.log, state.is_serving), (None, false));

    set_addresses(&mut cluster, ["0", "3"]);
    cluster.machines[3].link.is_silent = false;
    cluster.machines[FOLLOWER].disk.set_capacity(None);
    cluster.wait_for_convergence(FOLLOWER);
    assert!(cluster.describe_member(FOLLOWER).log.is_some());
}

/// Such a voter stores no term, so it could go on to acknowledge the commits of the old primary.
#[test]
fn voter_without_a_database_elects_no_primary_beside_the_old_one() {
    for has_restarted in [false, true] {
        let (mut cluster, _) = create_cluster_with_outdated_voter(1);
        cluster.machines[FOLLOWER].holds_jobs = true;
        start_without_room(&mut cluster);
        cluster.wait_until(|cluster| cluster.get_status(FOLLOWER).database_id.is_none());
        if has_restarted {
            cluster.restart_node(FOLLOWER, None);
        }
        cluster.wait_until(|cluster| {
            let (status, membership) = (cluster.get_status(FOLLOWER), cluster.get_membership(1));
            let voter = membership.current.find_voter(status.node_id);
            membership.previous.is_none()
                && voter.is_some_and(|voter| voter.process_id == Some(status.process_id))
        });
        let term = cluster.get_status(PRIMARY).term;

        cluster.set_reachable(PRIMARY, false);
        cluster.run_for(Duration::from_secs(5));

        let log_term = cluster.get_status(1).log_term;
        assert_eq!(
            log_term,
            term,
            "has_restarted={has_restarted}: {}",
            cluster.describe_nodes()
        );
        cluster.set_reachable(PRIMARY, true);
        cluster.machines[FOLLOWER].holds_jobs = false;
        cluster.machines[FOLLOWER].disk.set_capacity(None);
        cluster.wait_until(|cluster| has_same_data(cluster, FOLLOWER, 1));
    }
}
