//! Resume, lag, stalls and damage.

use std::time::Duration;

use waybill_cluster_driver::Invariant;
use waybill_engine::Outcome;
use waybill_replication::{State, StreamState, UNKNOWN_LAG, Unavailable};

use crate::cluster::{Cluster, PRIMARY};
use crate::machine::Link;
use crate::support::{format_put, get_digest};

/// A heartbeat counts once a quorum has echoed it, so the lag spans two of them.
const MAX_IDLE_LAG: Duration = Duration::from_millis(120);

/// Logs a commit between the frames of an import, so that a fault can hit inside a chain.
fn write_interleaved_chain(cluster: &Cluster, key_prefix: u64) {
    let Outcome::ImportOpened(import_id) = cluster.execute_command("IMPORT.BEGIN") else {
        panic!("IMPORT.BEGIN must return an import id");
    };
    let put = format_put(&format!("{key_prefix}/imported"), 8);
    cluster.execute_command(&format!("IMPORT.PART {import_id} 0 {put}"));
    cluster.commit_rows(&key_prefix.to_string(), 1, 8);
    cluster.execute_command(&format!("COMMIT - IMPORT {import_id} 1"));
}

/// Calls `inject_fault` with each offset of the bytes that carry one interleaved chain, and returns
/// the number of offsets.
fn inject_fault_at_every_byte(
    cluster: &mut Cluster,
    follower: usize,
    inject_fault: impl Fn(&mut Link, u64),
) -> u64 {
    let initial_bytes = cluster.machines[follower].link.delivered_bytes;
    write_interleaved_chain(cluster, 9999);
    cluster.wait_for_convergence(follower);
    let byte_count = cluster.machines[follower].link.delivered_bytes - initial_bytes;
    for offset in 0..byte_count {
        write_interleaved_chain(cluster, 1000 + offset);
        let link = &mut cluster.machines[follower].link;
        inject_fault(link, link.delivered_bytes + offset);
        cluster.wait_until(|cluster| {
            let link = &cluster.machines[follower].link;
            link.cut_offset.or(link.flip_offset).is_none()
        });
        cluster.wait_for_convergence(follower);
    }
    byte_count
}

#[test]
fn resumes_after_cut_at_every_byte() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    inject_fault_at_every_byte(&mut cluster, follower, |link, offset| {
        link.cut_offset = Some(offset)
    });
    let status = cluster.get_status(follower);
    assert_eq!((status.reseed_count, status.transit_error_count), (0, 0));
}

#[test]
fn requests_frames_again_after_bit_flip_in_every_byte() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    let flip_count = inject_fault_at_every_byte(&mut cluster, follower, |link, offset| {
        link.flip_offset = Some(offset)
    });
    let status = cluster.get_status(follower);
    assert_eq!(
        (status.reseed_count, status.transit_error_count),
        (0, flip_count)
    );
    assert!(
        cluster
            .get_last_error(follower)
            .contains("damage in transit")
    );
    assert_eq!(cluster.get_status(PRIMARY).last_error, None);
}

#[test]
fn resumes_or_reseeds_from_every_lsn_around_retention_boundary() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    let mut disks = Vec::new();
    for index in 0..30 {
        cluster.commit_rows(&index.to_string(), 1, 10);
        cluster.wait_for_convergence(follower);
        disks.push((
            cluster.get_database(follower).get_applied_lsn(),
            cluster.machines[follower].disk.clone_disk(),
        ));
    }
    cluster.take_checkpoint(PRIMARY);
    let start_lsn = cluster
        .get_database(PRIMARY)
        .get_log()
        .get_start_position()
        .lsn;
    assert!(start_lsn > disks[0].0);
    for (lsn, disk) in disks {
        cluster.restart_node(follower, Some(disk));
        cluster.wait_for_convergence(follower);
        assert_eq!(
            cluster.get_status(follower).reseed_count,
            u64::from(lsn < start_lsn),
            "lsn={lsn}"
        );
    }
}

#[test]
fn restarted_follower_is_loading_until_caught_up() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    cluster.restart_node(follower, None);
    cluster.machines[follower].link.bytes_per_tick = Some(1000);
    cluster.commit_rows("backlog", 200, 1000);
    cluster.wait_until(|cluster| cluster.get_node(follower).get_readable().is_ok());
    assert!(cluster.has_converged(follower));
}

#[test]
fn follower_without_upstream_serves_only_if_it_was_running_or_stale_reads_are_allowed() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    cluster.crash_node(PRIMARY);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_node(follower).get_readable().is_ok());

    cluster.restart_node(follower, None);
    cluster.run_for(Duration::from_secs(5));
    assert!(matches!(
        cluster.get_node(follower).get_readable(),
        Err(Unavailable::Loading(_))
    ));

    cluster.machines[follower].options.allow_stale_reads = true;
    cluster.restart_node(follower, None);
    assert!(cluster.get_node(follower).get_readable().is_ok());
    assert_eq!(cluster.get_status(follower).lag, UNKNOWN_LAG);
}

#[test]
fn silent_link_shows_as_lag_and_stall_and_then_recovers() {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    // The follower must not close the connection first.
    cluster.machines[follower].options.timings.upstream_timeout = Duration::from_secs(20);
    cluster.restart_node(follower, None);
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.get_status(follower).lag <= MAX_IDLE_LAG);

    cluster.machines[follower].link.is_silent = true;
    cluster.commit_rows("unsent", 10, 100);
    cluster.run_for(Duration::from_secs(3));
    assert!(cluster.get_status(follower).lag >= Duration::from_secs(3));
    assert_eq!(
        cluster.get_status(PRIMARY).followers[0].state,
        StreamState::Stalled
    );
    cluster.run_for(Duration::from_secs(8));
    assert_eq!(cluster.get_status(PRIMARY).followers, []);

    cluster.machines[follower].link.is_silent = false;
    cluster.wait_for_convergence(follower);
    cluster.run_for(Duration::from_millis(200));
    assert!(cluster.get_status(follower).lag <= MAX_IDLE_LAG);
    let durable_lsn = cluster.get_database(PRIMARY).get_applied_lsn();
    assert_eq!(
        cluster.get_status(PRIMARY).followers[0].durable_lsn,
        durable_lsn
    );
}

#[test]
fn follower_resumes_once_its_upstream_reads_the_damaged_frame_again() {
    let (mut cluster, follower, _, (path, bit_index)) = halt_at_stored_damage(Some(1 << 30));
    cluster.run_for(Duration::from_secs(40));
    assert_eq!(cluster.get_status(follower).state, State::Halted);

    cluster.machines[PRIMARY].disk.flip_bit(&path, bit_index);

    cluster.wait_for_convergence(follower);
    assert_eq!(cluster.get_status(follower).reseed_count, 0);
}

/// Returns the halted follower, the digest before the damage, and the flipped bit.
fn halt_at_stored_damage(
    log_retention_bytes: Option<u64>,
) -> (Cluster, usize, (u64, u128), (std::path::PathBuf, u64)) {
    let mut cluster = Cluster::new();
    let follower = cluster.add_follower(PRIMARY);
    cluster.machines[PRIMARY]
        .options
        .database
        .log
        .tail_cache_bytes = 0;
    if let Some(bytes) = log_retention_bytes {
        (cluster.machines[PRIMARY].options.database).log_retention_bytes = bytes;
    }
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
    cluster.wait_for_convergence(follower);
    cluster.commit_rows("before", 3, 10);
    let intact_digest = get_digest(&cluster.get_database(PRIMARY));
    cluster.commit_rows("damaged", 1, 10);
    cluster.commit_rows("after", 3, 10);
    let disk = &cluster.machines[PRIMARY].disk;
    let (path, offset) = (disk.snapshot_files().into_iter())
        .find_map(|(path, bytes)| {
            Some((
                path,
                bytes.windows(7).position(|window| window == b"damaged")?,
            ))
        })
        .unwrap();
    disk.flip_bit(&path, offset as u64 * 8);

    cluster.wait_for_state(follower, State::Halted);
    (cluster, follower, intact_digest, (path, offset as u64 * 8))
}

#[test]
fn stored_damage_stops_stream_on_both_sides_and_no_reseed_hides_it() {
    let (mut cluster, follower, intact_digest, (path, _)) = halt_at_stored_damage(None);
    cluster.commit_rows("later", 20, 10);
    cluster.take_checkpoint(PRIMARY);
    // Longer than the delay of two further attempts.
    cluster.run_for(Duration::from_secs(70));

    for index in [PRIMARY, follower] {
        assert!(
            cluster
                .get_last_error(index)
                .contains(path.to_str().unwrap()),
            "index={index}"
        );
    }
    assert_eq!(
        get_digest(&cluster.get_node(follower).get_readable().unwrap()),
        intact_digest
    );
    assert_eq!(cluster.get_status(PRIMARY).state, State::Serving);
}

#[test]
fn waiting_read_ends_the_send_interval() {
    let send_interval = Duration::from_secs(1);
    let mut cluster = Cluster::new();
    cluster.machines[PRIMARY].options.timings.send_interval = send_interval;
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_primary();
    let follower = cluster.add_follower(PRIMARY);
    // The frames of its enrollment are sent at once.
    cluster.run_for(3 * send_interval);
    cluster.commit_rows("first", 1, 8);
    cluster.wait_for_convergence(follower);

    let database = cluster.get_database(follower);
    for key_prefix in ["second", "third"] {
        cluster.commit_rows(key_prefix, 1, 8);
        cluster.run_for(send_interval / 4);
        assert!(!cluster.has_converged(follower), "key_prefix={key_prefix}");

        let _wait = database.wait_for_applied_lsn(cluster.get_database(PRIMARY).get_applied_lsn());
        cluster.run_for(send_interval / 100);
        assert!(cluster.has_converged(follower), "key_prefix={key_prefix}");
    }
}

/// No node can detect this: see `docs/promises.md`.
#[test]
fn lag_omits_a_pause_that_stops_all_clocks() {
    let (mut cluster, pause_time) = (Cluster::new(), Duration::from_secs(5));
    cluster.permit_violations(&[Invariant::FreshRead]);
    let follower = cluster.add_follower(PRIMARY);
    cluster.run_for(Duration::from_secs(1));
    cluster.machines[follower].is_frozen = true;
    cluster.commit_rows("missed", 1, 10);
    cluster.run_for(pause_time);
    assert!(cluster.get_status(follower).lag >= pause_time);

    cluster.machines[follower].clock.discard_time(pause_time);
    assert!(cluster.is_fresh(follower));
    cluster.machines[follower].is_frozen = false;
    cluster.wait_for_convergence(follower);
}

/// A tick is one turn of the sender, which is as rare on an upstream that is short of CPU time.
#[test]
fn compressed_stream_catches_up_in_as_few_turns_as_a_plain_one() {
    let mut cluster = Cluster::new();
    let options = &mut cluster.machines[PRIMARY].options.database;
    (options.log_retention_bytes, options.log.segment_size_bytes) = (1 << 30, 4 << 20);
    cluster.restart_node(PRIMARY, None);
    cluster.wait_for_state(PRIMARY, State::Serving);
    let follower = cluster.add_follower(PRIMARY);
    let measure_catch_up = |cluster: &mut Cluster, bytes_per_tick| {
        cluster.machines[follower].link.bytes_per_tick = Some(bytes_per_tick);
        cluster.commit_rows("row", 1000, 10_000);
        cluster.run_for(Duration::from_millis(1500));
        let is_compressed = cluster.get_status(PRIMARY).followers[0].is_compressed;
        cluster.machines[follower].link.bytes_per_tick = None;
        (is_compressed, cluster.wait_for_convergence(follower))
    };
    // A follower that reads nothing starts no compression.
    let (is_compressed, plain_duration) = measure_catch_up(&mut cluster, 0);
    assert!(!is_compressed);
    let (is_compressed, duration) = measure_catch_up(&mut cluster, 1000);
    assert!(is_compressed);
    assert!(
        duration < 2 * plain_duration,
        "{duration:?}, {plain_duration:?}"
    );
    assert_eq!(cluster.get_status(follower).reseed_count, 0);
}
