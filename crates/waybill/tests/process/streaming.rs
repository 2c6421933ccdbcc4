//! Resume, re-seed and lag between processes.

use std::time::Duration;

use rustix::process::Signal;
use waybill_faultfs::generate_filler;

use crate::harness::{Disk, Node, Proxy, assert_contains, wait_until};

#[test]
fn follower_resumes_and_reseeds_only_when_log_is_gone() {
    let primary = Node::create_primary("--log-retention 1MiB");
    let mut follower = Node::create_follower(&primary.address);
    let mut client = primary.connect();
    for expected_reseed_count in [0, 1] {
        client.execute_for_number("COMMIT - INCR t counter n 1");
        follower.assert_same_data(&primary);
        follower.kill();
        let next_lsn = client.execute_for_number("COMMIT - INCR t counter n 1");
        if expected_reseed_count == 1 {
            client.truncate_log_past(next_lsn);
        }
        follower.start();
        follower.assert_same_data(&primary);
        assert_eq!(
            follower.connect().get_info_number("reseed_count"),
            expected_reseed_count
        );
    }
    assert!(
        follower
            .connect()
            .execute("READ GET t counter")
            .contains("[n 4]")
    );
}

#[test]
fn stream_cut_inside_frames_and_chains_leaves_identical_logs() {
    let mut primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let mut follower = Node::create_follower(&proxy.address);
    proxy.pause();
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    for index in 0..20 {
        client.add_import_part(import_id, index, 150);
        client.execute_for_number("COMMIT - INCR t counter n 1");
        client.put_rows("chained/", 150);
    }
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 20"));

    // From inside the handshake to beyond several messages.
    let offsets: Vec<_> = (0..40)
        .map(|index| (3.0 * 1.4f64.powi(index)) as usize)
        .collect();
    proxy.cut_connections(&offsets);
    proxy.resume();

    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 0);
    let [primary_log, follower_log] = [&mut primary, &mut follower].map(|node| {
        node.kill();
        node.dump_frames()
            .into_iter()
            .map(|frame| (frame.lsn, frame.checksum))
            .collect::<Vec<_>>()
    });
    assert_eq!(primary_log, follower_log);
}

#[test]
fn throttled_reseed_finishes_while_several_times_the_retention_is_written() {
    let primary = Node::create_primary("--log-retention 1MiB");
    let proxy = Proxy::start(&primary.address);
    let mut follower = Node::create_follower(&proxy.address);
    follower.kill();
    let mut client = primary.connect();
    let lsn = client.put_rows("base/", 12_000);
    client.truncate_log_past(lsn);
    proxy.pause();
    proxy.allow_bytes(64 << 10);
    follower.spawn();
    follower.wait_for_info("state", "reseeding");
    let seed_lsn = client.get_info_number("checkpoint_lsn");
    let written_bytes = client.get_info_number("log_written_bytes");

    // The link carries twice what is written, so the 12 MB take at least 24 rounds.
    let mut follower_client = follower.connect();
    wait_until("the re-seed ends", || {
        client.put_rows("burst/", 250);
        client.execute_for_number("DB.CHECKPOINT");
        proxy.allow_bytes(500_000);
        follower_client.get_info("state") == "serving"
    });

    assert!(client.get_info_number("log_written_bytes") > written_bytes + (5 << 20));
    wait_until("the log after the seed is gone", || {
        client.get_info_number("first_retained_lsn") > seed_lsn + 1
    });
    proxy.resume();
    follower.assert_same_data(&primary);
}

#[test]
fn frozen_follower_shows_as_stalled_costs_bounded_resources_and_recovers() {
    check_frozen_follower(false);
}

#[test]
fn frozen_follower_does_not_grow_the_reserve_file_while_flushes_keep_up() {
    check_frozen_follower(true);
}

/// If `waits_for_flushes`, the writer keeps at most 20 commits unflushed.
fn check_frozen_follower(waits_for_flushes: bool) {
    let primary = Node::create_primary(
        "--test-memory-limit 256MiB --log-retention 8MiB --checkpoint-interval 8MiB",
    );
    let follower = Node::create_follower(&primary.address);
    let mut client = primary.connect();
    follower.send_signal(Signal::STOP);
    client.put_rows("a", 1000);
    primary.wait_for_info("follower0", "state=stalled");

    // More than the memory limit. No commit can wait for the follower, which stays frozen.
    let mut lsns = Vec::new();
    for _ in 0..300 {
        lsns.push(client.put_rows("a", 1000));
        let flushed_lsn = lsns.iter().nth_back(19).map_or(0, |lsn| *lsn);
        wait_until("at most 20 commits are unflushed", || {
            !waits_for_flushes || client.get_info_number("checkpoint_lsn") >= flushed_lsn
        });
    }

    assert!(
        primary.get_peak_memory_bytes() < 256 << 20,
        "{}",
        primary.get_peak_memory_bytes()
    );
    wait_until("the log shrinks to its retention", || {
        // The reserve file holds no log. It keeps the size of the largest flush.
        let reserve_path = primary.disk.get_data_directory().join("wal/reserve");
        let reserve_bytes = std::fs::metadata(reserve_path).unwrap().len();
        // 8 MiB, and three times the unflushed log, rounded up to a power of two.
        if waits_for_flushes {
            assert!(reserve_bytes <= (8 + 96) << 20, "{reserve_bytes}");
        }
        let limit_bytes = (64 << 20) + reserve_bytes;
        primary.disk.get_used_bytes("wal") + primary.disk.get_used_bytes("wal/spare") < limit_bytes
    });
    follower.send_signal(Signal::CONT);
    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 1);
}

#[test]
fn maxlag_refuses_reads_while_link_is_silent() {
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower(&proxy.address);
    let (mut writer, mut reader) = (primary.connect(), follower.connect());
    writer.execute_for_number("COMMIT - PUT t a 1 n 1");
    follower.assert_same_data(&primary);
    proxy.pause();
    writer.execute_for_number("COMMIT - PUT t a 1 n 2");

    // The lag counts from the last heartbeat, which can be long before the commit.
    let acknowledged_at = std::time::Instant::now();
    wait_until("the lag and the commit's age exceed 500 ms", || {
        reader.get_info_number("lag_ms") > 500 && acknowledged_at.elapsed().as_millis() > 500
    });
    assert_contains(&reader.execute("READ MAXLAG 500 GET t a"), "TRYAGAIN");
    assert_eq!(reader.execute("READ GET t a"), "[6 [[a 6 [n 1]]]]");
    // The follower may have been promoted.
    assert_contains(&writer.execute("READ MAXLAG 400 GET t a"), "TRYAGAIN");
    assert_eq!(writer.execute("READ GET t a"), "[7 [[a 7 [n 2]]]]");

    proxy.resume();
    wait_until("the primary accepts MAXLAG", || {
        writer.execute("READ MAXLAG 500 GET t a") == "[7 [[a 7 [n 2]]]]"
    });
    wait_until("the follower accepts MAXLAG", || {
        let reply = reader.execute("READ MAXLAG 500 GET t a");
        assert!(
            reply.starts_with("TRYAGAIN") || reply == "[7 [[a 7 [n 2]]]]",
            "{reply}"
        );
        reply.starts_with('[')
    });
}

#[test]
fn lagging_follower_logs_that_it_waits_for_its_log() {
    let Some(disk) = Disk::mount_faulty() else {
        return;
    };
    let primary = Node::create_primary("");
    let follower =
        Node::create_follower_on(disk, &primary.address, "--no-vote --memory-limit 512MiB");
    (follower.disk.get_file_system()).delay_syncs(".wal", Duration::from_secs(1));
    let (mut client, mut observer) = (primary.connect(), follower.connect());
    let commit = format!("COMMIT - PUT t a 1 s {}", generate_filler("a", 30_000));
    let (mut lsn, mut round_start_lsn) = (0, 0);
    wait_until("both nodes name the cause", || {
        // More than the follower's memory and both sockets take. A slow client may never get that
        // far ahead, so it checks the logs after 500 commits.
        let end_lsn = observer.get_info_number("applied_lsn") + 4000;
        while lsn < end_lsn.min(round_start_lsn + 500) {
            lsn = client.execute_for_number(&commit);
        }
        round_start_lsn = lsn;
        let log = follower.read_stderr();
        let mut shares = (log.split("for writes of its log for ").skip(1))
            .map(|rest| rest.split('%').next().unwrap().parse::<u32>().unwrap());
        shares.any(|percent| percent > 50)
            && (primary.read_stderr()).contains("receive_window_limited_ms=")
    });
}
