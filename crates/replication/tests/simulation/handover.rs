//! When a synchronous primary resigns, and who succeeds it.

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use waybill_engine::{DiskLevel, Stage};
use waybill_faultfs::{Fault, Operation};
use waybill_replication::{AdminCommand, Role};

use crate::cluster::{Cluster, PRIMARY, TICK};
use crate::failover::create_cluster;
use crate::support::{format_put, submit_command};

#[test]
fn stopping_primary_hands_over_only_if_the_others_can_commit_without_it() {
    for (follower_count, sync_follower_count, expects_handover) in
        [(2, 1, true), (4, 2, true), (2, 2, false), (2, 0, false)]
    {
        let mut cluster = create_cluster(follower_count, sync_follower_count);
        let now = cluster.machines[PRIMARY].get_time();
        assert_eq!(
            cluster.get_node(PRIMARY).start_handover(now),
            expects_handover
        );
        cluster.run_for(Duration::from_millis(200));
        assert_eq!(cluster.wait_for_primary() != PRIMARY, expects_handover);
    }
}

#[test]
fn stopping_primary_commits_its_last_frames_and_votes_for_its_successor() {
    // With a follower down, the other three are too few for an election without the primary.
    let mut cluster = create_cluster(4, 1);
    cluster.crash_node(4);
    cluster.log_command(&format!("COMMIT - {}", format_put("last", 10)));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    let now = cluster.machines[PRIMARY].get_time();
    assert!(cluster.get_node(PRIMARY).start_handover(now));
    cluster.wait_until(|cluster| cluster.get_node(PRIMARY).get_writable().is_err());
    assert_eq!(cluster.get_database(PRIMARY).get_applied_lsn(), lsn);
    let successor = cluster.wait_for_primary();
    assert_ne!(successor, PRIMARY);
    assert_eq!(cluster.get_status(successor).term, 2);
}

#[test]
fn primary_with_a_low_disk_hands_over_once_to_a_voter_with_room() {
    // The successors must be a majority of the five voters.
    let cases: [(&[usize], bool); 6] = [
        (&[0], true),
        (&[0, 1], true),
        (&[0, 4], true),
        (&[0, 1, 2], false),
        (&[0, 3, 4], false),
        (&[0, 1, 2, 3], false),
    ];
    for (low_indexes, expects_handover) in cases {
        let mut cluster = create_cluster(4, 0);
        let reserve_bytes = 64 << 20;
        for index in 0..5 {
            cluster.machines[index].options.database.disk_reserve_bytes = reserve_bytes;
            cluster.restart_node(index, None);
            cluster.run_for(Duration::from_secs(1));
        }
        let command = AdminCommand::SetSyncFollowerCount(1);
        cluster.run_admin_command(PRIMARY, command).unwrap();
        let initial_term = cluster.get_status(PRIMARY).term;
        for &index in low_indexes.iter().rev() {
            cluster.run_for(Duration::from_secs(1));
            let disk = &cluster.machines[index].disk;
            disk.set_capacity(Some(disk.get_used_bytes() + reserve_bytes * 9 / 10));
        }
        cluster.run_for(Duration::from_secs(20));
        let primary = cluster.wait_for_primary();
        assert_eq!(
            cluster.get_status(primary).term,
            initial_term + u64::from(expects_handover),
            "{low_indexes:?}"
        );
        let has_room = cluster.get_database(primary).get_disk_level() == DiskLevel::Normal;
        assert_eq!(has_room, expects_handover, "{low_indexes:?}");
    }
}

/// Flips a bit in the log of the node at `index`, whose scrub reports it, and fails its checkpoints.
fn damage_log_and_fail_checkpoints(cluster: &mut Cluster, index: usize) {
    let (disk, database) = (&cluster.machines[index].disk, cluster.get_database(index));
    disk.inject_fault(Fault::new(Operation::Write, "manifest").with_failure_count(u64::MAX));
    let mut paths = disk.list_files().into_keys();
    let segment = paths.find(|path| path.extension() == Some("wal".as_ref()));
    disk.flip_bit(segment.unwrap(), (4096 + 10) * 8);
    cluster.wait_until(|_| database.run_stage(Stage::Scrub).is_err());
    cluster.run_for(Duration::from_secs(1));
}

#[test]
fn voter_that_cannot_checkpoint_past_log_damage_stands_for_election_last() {
    for (damaged, intact) in [(1, 2), (2, 1)] {
        let mut cluster = create_cluster(2, 1);
        (cluster.machines[damaged].options.database).scrub_interval = Duration::from_secs(1);
        cluster.restart_node(damaged, None);
        cluster.run_for(Duration::from_secs(3));
        let database = cluster.get_database(damaged);
        damage_log_and_fail_checkpoints(&mut cluster, damaged);

        cluster.crash_node(PRIMARY);
        cluster
            .wait_until(|cluster| (1..=2).any(|it| cluster.get_status(it).role == Role::Primary));
        assert!(database.has_required_log_damage());
        cluster.start_node(PRIMARY).unwrap();

        assert_eq!(cluster.wait_for_primary(), intact);
    }
}

#[test]
fn primary_that_cannot_checkpoint_past_log_damage_hands_over() {
    let mut cluster = create_cluster(2, 0);
    (cluster.machines[PRIMARY].options.database).scrub_interval = Duration::from_secs(1);
    cluster.restart_node(PRIMARY, None);
    cluster.run_for(Duration::from_secs(3));
    let command = AdminCommand::SetSyncFollowerCount(1);
    cluster.run_admin_command(PRIMARY, command).unwrap();
    cluster.run_for(Duration::from_secs(1));
    let database = cluster.get_node(PRIMARY).get_writable().unwrap();
    damage_log_and_fail_checkpoints(&mut cluster, PRIMARY);

    let outcomes = pin!(submit_command(&database, "COMMIT - DELETE parcels a"));
    cluster.run_for(Duration::from_secs(60));

    assert!(database.has_required_log_damage());
    let outcomes = outcomes.poll(&mut Context::from_waker(Waker::noop()));
    let primary = cluster.wait_for_primary();
    assert!(
        outcomes.is_ready() || primary != PRIMARY,
        "the primary that answers no write keeps its role"
    );
    assert_ne!(primary, PRIMARY);
}

#[test]
fn silent_primary_is_replaced_sooner_than_one_that_cannot_commit() {
    for (frozen_ms, expected_term) in [(200, 1), (450, 2)] {
        let mut cluster = create_cluster(4, 2);
        cluster.run_for(Duration::from_secs(1));
        cluster.machines[PRIMARY].is_frozen = true;
        cluster.run_for(Duration::from_millis(frozen_ms));
        cluster.machines[PRIMARY].is_frozen = false;
        cluster.run_for(Duration::from_secs(2));
        let primary = cluster.wait_for_primary();
        assert_eq!(cluster.get_status(primary).term, expected_term);
    }
}

/// An expected failure: see `journal/limit-starved-primary.md`.
#[test]
#[should_panic(expected = "the starved primary keeps its role")]
fn primary_that_is_short_of_processor_time_hands_over() {
    let mut cluster = create_cluster(2, 1);
    let initial_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    // For 60 s, the primary runs for 5 of each 40 ms.
    for _ in 0..1500 {
        if cluster.get_node(PRIMARY).get_writable().is_ok() {
            cluster.log_command("COMMIT - DELETE parcels a");
        }
        cluster.machines[PRIMARY].is_frozen = true;
        cluster.run_for(Duration::from_millis(35));
        cluster.machines[PRIMARY].is_frozen = false;
        cluster.run_tick();
    }
    let primary = cluster.wait_for_primary();
    assert!(cluster.get_database(primary).get_applied_lsn() > initial_lsn);
    assert_ne!(primary, PRIMARY, "the starved primary keeps its role");
}

/// Stops the primary for `duration_ms`, and lets it run for 100 ms.
fn pause_primary(cluster: &mut Cluster, duration_ms: u64) {
    cluster.machines[PRIMARY].is_frozen = true;
    cluster.run_for(Duration::from_millis(duration_ms));
    cluster.machines[PRIMARY].is_frozen = false;
    cluster.run_for(Duration::from_millis(100));
}

#[test]
fn primary_that_often_pauses_keeps_its_role_through_a_longer_pause() {
    let mut cluster = create_cluster(2, 1);
    for duration_ms in [200, 100, 200, 500, 200] {
        pause_primary(&mut cluster, duration_ms);
    }
    assert!((0..3).all(|index| cluster.get_status(index).term == 1));

    cluster.run_for(Duration::from_secs(11));
    pause_primary(&mut cluster, 500);
    assert_ne!(cluster.wait_for_primary(), PRIMARY);
}

#[test]
fn primary_with_an_open_import_resigns_only_after_seconds_of_slow_syncs() {
    for (has_import, expected_s) in [(false, 0..2), (true, 6..8)] {
        let mut cluster = create_cluster(2, 1);
        cluster.run_for(Duration::from_secs(8));
        if has_import {
            cluster.log_command("IMPORT.BEGIN");
        }
        let (database, mut elapsed) = (cluster.get_database(PRIMARY), Duration::ZERO);
        while cluster.is_writable(PRIMARY) && elapsed < Duration::from_secs(10) {
            drop(submit_command(&database, "COMMIT - DELETE parcels a"));
            database.run_stage(Stage::Sequence).unwrap();
            // Each sync takes 100 ms.
            for (is_stalled, duration) in [(true, 19 * TICK), (false, TICK)] {
                cluster.machines[PRIMARY].is_log_stalled = is_stalled;
                cluster.run_for(duration);
                elapsed += duration;
            }
        }
        assert!(expected_s.contains(&elapsed.as_secs()), "{elapsed:?}");
    }
}
