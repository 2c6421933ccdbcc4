//! Damage that recovery does not read: the scrub, reads and streams must report it.

use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;
use waybill_faultfs::generate_filler;

use crate::failover::{NO_ELECTION, start_cluster};
use crate::harness::{
    Disk, Node, Proxy, assert_contains, build_command, check_repeatedly, flip_bit, run_command,
    wait_until,
};

const ROW_COUNT: usize = 500;

/// Checkpoints the rows `a00000` and so on, and flips a bit in one of them. Returns the file.
fn damage_checkpoint(primary: &mut Node) -> PathBuf {
    let mut client = primary.connect();
    client.put_rows("a", ROW_COUNT);
    client.execute_for_number("DB.CHECKPOINT");
    primary.kill();
    let path = primary.disk.list_files("store", ".sst").pop().unwrap();
    flip_bit(&path, 200_000);
    primary.start();
    path
}

#[test]
fn export_avoids_a_follower_that_reports_damage() {
    let primary = Node::create_primary("");
    let mut follower =
        Node::create_follower_on(Disk::create_plain(), &primary.address, "--no-repair");
    primary.connect().put_rows("a", ROW_COUNT);
    follower.assert_same_data(&primary);
    follower.connect().execute_for_number("DB.CHECKPOINT");
    follower.kill();
    flip_bit(
        &follower.disk.list_files("store", ".sst").pop().unwrap(),
        200_000,
    );
    follower.start();
    let reply = (follower.connect()).execute(&format!("READ SCAN t LIMIT {ROW_COUNT}"));
    assert_contains(&reply, "CORRUPT");

    let mut export = build_command(&format!("export t --address {}", primary.address));
    let rows = run_command(&mut export).expect_status(0).stdout;

    assert_eq!(rows.lines().count(), ROW_COUNT + 1);
}

#[test]
fn scrub_reports_flipped_bit_in_retained_log_of_running_node() {
    let primary = Node::create_primary("--scrub-interval 50ms");
    let mut client = primary.connect();
    client.put_rows("a", 1000);
    client.execute_for_number("DB.CHECKPOINT");
    assert_eq!(client.get_info("last_error"), "");
    let segment = &primary.disk.list_files("wal", ".wal")[1];

    flip_bit(segment, 10_000);

    primary.wait_for_info("last_error", segment.to_str().unwrap());
    client.put_rows("a-later", 1);
    assert_eq!(client.count_rows("a"), 1001);
    assert_contains(&client.get_info("last_error"), "corruption");
}

/// Commits the row `damaged` and `row_count` more, flips a bit in the frame of the first, and waits
/// for the report.
fn report_log_damage(primary: &Node, row_count: usize) {
    let mut client = primary.connect();
    client.execute_for_number("COMMIT - PUT t damaged 1 s x");
    let path = primary.disk.list_files("wal", ".wal").pop().unwrap();
    if row_count > 0 {
        client.put_rows("earlier/", row_count);
        // The report itself closes the segment, so only this shows that it was closed before.
        assert_ne!(primary.disk.list_files("wal", ".wal").last(), Some(&path));
    }
    let contents = std::fs::read(&path).unwrap();
    let key_offset = contents.windows(7).position(|bytes| bytes == b"damaged");
    flip_bit(&path, key_offset.unwrap() as u64);
    primary.wait_for_info("last_error", path.to_str().unwrap());
}

#[test]
fn commits_survive_reported_damage_in_closed_segment() {
    let mut primary = Node::create_primary("--scrub-interval 50ms");
    report_log_damage(&primary, 1000);
    let mut client = primary.connect();

    client.put_rows("later/", 1000);

    assert_contains(&client.get_info("last_error"), "corruption");
    let digest = client.get_digest();
    primary.kill();
    primary.start();
    assert_eq!(primary.connect().get_digest(), digest);
}

#[test]
fn commits_survive_reported_damage_in_open_segment() {
    let mut primary = Node::create_primary("--scrub-interval 50ms");
    report_log_damage(&primary, 0);
    let mut client = primary.connect();
    client.put_rows("later/", 1);
    primary.kill();

    primary.start();

    assert_eq!(primary.connect().count_rows("later/"), 1);
}

#[test]
fn stop_waits_for_the_checkpoint_past_reported_damage() {
    let Some(mut primary) = Node::create_faulty_primary("--scrub-interval 50ms") else {
        return;
    };
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 1);
    let file_system = primary.disk.get_file_system();
    file_system.delay_syncs(".wal", Duration::from_millis(300));
    report_log_damage(&primary, 0);

    primary.send_signal(Signal::TERM);

    assert_eq!(primary.wait_for_exit(), Some(0));
    primary.start();
    assert_eq!(primary.connect().count_rows("damaged"), 1);
}

#[test]
fn stopping_follower_receives_the_end_of_an_import_that_pins_damaged_log() {
    let primary = Node::create_primary("");
    let mut follower = Node::create_follower_on(
        Disk::create_plain(),
        &primary.address,
        "--scrub-interval 50ms",
    );
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 1);
    client.put_rows("a", 1);
    follower.assert_same_data(&primary);
    let path = follower.disk.list_files("wal", ".wal").pop().unwrap();
    flip_bit(&path, 4096 + 10);
    follower.wait_for_info("last_error", path.to_str().unwrap());
    follower.send_signal(Signal::TERM);
    follower.wait_for_log_line("server stopping");

    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));

    assert_eq!(follower.wait_for_exit(), Some(0));
    follower.start();
    follower.assert_same_data(&primary);
}

/// Returns a primary with k = 1, a voter whose checkpoint past log damage fails, and an intact voter.
fn start_cluster_with_damaged_voter() -> [Node; 3] {
    let arguments = format!("{NO_ELECTION} --scrub-interval 50ms");
    let [primary, damaged, intact] = start_cluster::<3>(1, &arguments);
    rename_subdirectory(&damaged, "store", "moved");
    let path = damaged.disk.list_files("wal", ".wal").pop().unwrap();
    flip_bit(&path, 4096 + 10);
    damaged.wait_for_log_line("a restart would halt at this segment");
    wait_until("the checkpoint has failed", || {
        primary.connect().put_rows("a", 1);
        (damaged.connect().execute("INFO")).contains("background work is failing")
    });
    damaged.wait_for_log_line("stage=Flush");
    [primary, damaged, intact]
}

fn rename_subdirectory(node: &Node, name: &str, new_name: &str) {
    let directory = node.disk.get_data_directory();
    std::fs::rename(directory.join(name), directory.join(new_name)).unwrap();
}

#[test]
fn voter_that_cannot_checkpoint_past_log_damage_blocks_no_commit_after_another_restarts() {
    let [primary, _damaged, mut intact] = start_cluster_with_damaged_voter();
    let mut client = primary.connect();
    let lsn = client.put_rows("earlier/", 100);

    intact.kill();
    intact.spawn();
    wait_until("the restarted voter holds the frame that names it", || {
        intact.connect().get_info("durable_lsn").parse().ok() > Some(lsn)
    });

    client.put_rows("later/", 1);
    intact.assert_same_data(&primary);
}

#[test]
fn voter_that_cannot_checkpoint_past_log_damage_is_no_copy_of_a_commit() {
    let [primary, mut damaged, mut intact] = start_cluster_with_damaged_voter();
    intact.kill();
    let mut writer = primary.connect();
    let lsn = writer.get_info_number("durable_lsn");

    writer.send(&["COMMIT - PUT t later 1 s x"]);

    let expected = format!("damaged log on {}; correct the fault", damaged.address);
    primary.wait_for_info("progress", &expected);
    wait_until("the damaged voter holds the commit", || {
        damaged.connect().get_info_number("durable_lsn") > lsn
    });
    check_repeatedly(|| assert!(!writer.has_reply()));
    rename_subdirectory(&damaged, "moved", "store");
    assert!(writer.receive().parse::<u64>().is_ok());
    intact.start();
    damaged.kill();
    damaged.start();
    damaged.assert_same_data(&primary);
    assert_eq!(damaged.connect().count_rows("later"), 1);
}

#[test]
fn scrub_reports_flipped_bit_in_checkpoint_of_running_follower() {
    let primary = Node::create_primary("");
    let follower = Node::create_follower_on(
        Disk::create_plain(),
        &primary.address,
        "--scrub-interval 50ms --no-repair",
    );
    primary.connect().put_rows("a", ROW_COUNT);
    follower.assert_same_data(&primary);
    let mut client = follower.connect();
    client.execute_for_number("DB.CHECKPOINT");
    assert_eq!(client.get_info("last_error"), "");
    let table_file = &follower.disk.list_files("store", ".sst")[0];

    flip_bit(table_file, 200_000);

    follower.wait_for_info("last_error", table_file.to_str().unwrap());
    check_repeatedly(|| assert_contains(&client.get_info("last_error"), "corruption"));
}

#[test]
fn damaged_checkpoint_block_gives_corrupt_and_never_a_wrong_row() {
    let mut primary = Node::create_primary("");
    let path = damage_checkpoint(&mut primary);
    let mut client = primary.connect();
    let mut damaged_keys = Vec::new();
    for key in (0..ROW_COUNT).map(|index| format!("a{index:05}")) {
        let reply = client.execute(&format!("READ GET t {key}"));
        if reply.starts_with("CORRUPT") {
            assert_contains(&reply, path.to_str().unwrap());
            damaged_keys.push(key);
        } else {
            assert_contains(&reply, &format!("[[{key} "));
            assert_contains(&reply, &format!("[s {}]", generate_filler(&key, 1000)));
        }
    }
    assert!(
        (1..ROW_COUNT / 4).contains(&damaged_keys.len()),
        "{damaged_keys:?}"
    );

    let key = &damaged_keys[0];
    for request in [
        "READ SCAN t LIMIT 1000",
        "READ SCAN t REV LIMIT 1000",
        "DB.DIGEST",
        &format!("COMMIT - INCR t {key} n 1"),
        &format!("COMMIT - INSERT t {key} 0"),
        &format!("COMMIT - CHECK t {key} 0 PUT t b 0"),
    ] {
        let reply = client.execute(request);
        assert!(reply.starts_with("CORRUPT"), "{request}: {reply:.200}");
    }
    client.put_rows("b", 1);
    assert_eq!(client.count_rows("b"), 1);
    assert_contains(&client.get_info("last_error"), path.to_str().unwrap());
}

#[test]
fn damaged_checkpoint_is_kept_and_never_reaches_seeding_follower() {
    let mut primary = Node::create_primary("");
    let path = damage_checkpoint(&mut primary);
    let contents = std::fs::read(&path).unwrap();
    let mut follower = Node::new(
        Disk::create_plain(),
        &format!("--follow {} --allow-stale-reads", primary.address),
    );

    follower.spawn();

    for node in [&primary, &follower] {
        node.wait_for_info("last_error", path.file_name().unwrap().to_str().unwrap());
    }
    follower.wait_for_info("state", "halted");
    check_repeatedly(|| {
        assert_contains(&follower.connect().execute("READ GET t a00000"), "CORRUPT")
    });
    assert_eq!(follower.disk.get_used_bytes("store"), 0);
    assert!(std::fs::read(&path).unwrap() == contents);
}

#[test]
fn damaged_log_stops_stream_on_both_sides_and_both_keep_serving() {
    let mut primary = Node::create_primary("--log-retention 4MiB");
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower(&proxy.address);
    let mut client = primary.connect();
    client.put_rows("shipped/", 1);
    follower.assert_same_data(&primary);
    proxy.pause();
    let damaged_lsn = client.put_rows("damaged/", 1);
    client.put_rows("later/", 1000);
    client.execute_for_number("DB.CHECKPOINT");
    // The restart empties the memory tail, so the sender must read the file.
    primary.kill();
    let frame = primary.dump_frames().remove(damaged_lsn as usize - 1);
    frame.flip_bit();
    primary.start();

    proxy.cut_connections(&[]);
    proxy.resume();

    for node in [&follower, &primary] {
        node.wait_for_info("last_error", frame.path.to_str().unwrap());
    }
    // From here on a re-seed would succeed, and hide the damage.
    let (mut writer, mut reader) = (primary.connect(), follower.connect());
    writer.truncate_log_past(damaged_lsn);
    check_repeatedly(|| {
        assert_eq!(reader.get_info("state"), "halted");
        assert_eq!(reader.get_info_number("reseed_count"), 0);
        assert_eq!(reader.get_info_number("durable_lsn"), damaged_lsn - 1);
        assert_eq!(reader.count_rows("shipped/"), 1);
        assert_eq!(writer.count_rows("damaged/"), 1);
        assert_contains(&writer.get_info("last_error"), "corruption");
    });
}

#[test]
fn running_node_rewrites_its_damaged_node_file() {
    let mut primary = Node::create_primary("");
    let path = primary.disk.get_data_directory().join("node");
    let read_magic = || std::fs::read(&path).unwrap()[..8].to_vec();
    let magic = read_magic();

    flip_bit(&path, 1);

    wait_until("the node file is rewritten", || read_magic() == magic);
    primary.kill();
    primary.start();
}
