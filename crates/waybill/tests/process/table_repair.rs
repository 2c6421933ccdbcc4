//! The automatic repair of table files on running nodes.

use std::path::PathBuf;

use rustix::process::Signal;

use crate::harness::{Disk, Load, Node, assert_contains, check_repeatedly, flip_bit, wait_until};

const ARGUMENTS: &str = "--scrub-interval 50ms --election-timeout 1h";

/// Returns a primary and its followers, each with a checkpoint of `row_count` rows of 1 kB.
fn start_nodes<const N: usize>(row_count: usize) -> [Node; N] {
    let primary = Node::create_primary(ARGUMENTS);
    let create_follower =
        |_| Node::create_follower_on(Disk::create_plain(), &primary.address, ARGUMENTS);
    let mut nodes = Vec::from_iter((1..N).map(create_follower));
    for index in 0..row_count / 1000 {
        primary.connect().put_rows(&format!("a{index:03}/"), 1000);
    }
    nodes
        .iter()
        .for_each(|node| node.assert_same_data(&primary));
    nodes.insert(0, primary);
    for node in &nodes {
        node.connect().execute_for_number("DB.CHECKPOINT");
    }
    nodes.try_into().ok().expect("there are N nodes")
}

/// Flips a bit at `percent` of the longest table file that is not among `old_paths`, and adds it to those.
fn damage_longest_file(node: &Node, percent: u64, old_paths: &mut Vec<PathBuf>) {
    let get_length = |path: &PathBuf| path.metadata().map_or(0, |metadata| metadata.len());
    let mut paths = node.disk.list_files("store", ".sst");
    paths.retain(|path| !old_paths.contains(path));
    let path = paths.into_iter().max_by_key(get_length).unwrap();
    flip_bit(&path, get_length(&path) * percent / 100);
    old_paths.push(path);
}

fn wait_for_repairs(node: &Node, file_count: u64) {
    wait_until("the file is repaired", || {
        node.connect().get_info_number("repaired_file_count") >= file_count
    });
    assert_eq!(node.connect().get_info_number("damaged_file_count"), 0);
}

#[test]
fn flipped_bits_on_every_node_heal_under_load_and_move_only_their_rows() {
    for row_count in [3000, 30_000] {
        let nodes = start_nodes::<3>(row_count);
        let load = Load::start(&nodes[0]);
        load.wait_for_commits(10);

        for (node, percent) in nodes.iter().zip([20, 50, 80]) {
            damage_longest_file(node, percent, &mut Vec::new());
        }

        for node in &nodes {
            wait_for_repairs(node, 1);
            load.assert_matches_model(node);
            let mut client = node.connect();
            let received_bytes = client.get_info_number("repair_received_bytes");
            assert!((1..32 << 10).contains(&received_bytes), "{received_bytes}");
            assert_eq!(client.get_info("last_error"), "");
            assert_eq!(client.get_info_number("reseed_count"), 0);
            node.wait_for_log_line("repaired damaged table files");
            assert_eq!(node.disk.list_files("damaged-blocks", "").len(), 1);
        }
        drop(load);
        for node in &nodes {
            node.wait_for_info("health", "ok");
            node.wait_for_info("snapshot_count", "0");
            node.assert_same_data(&nodes[0]);
        }
    }
}

#[test]
fn repair_waits_for_a_frozen_peer_and_survives_a_restart() {
    let [primary, mut follower] = start_nodes(1000);
    let digest = primary.connect().get_digest();
    primary.send_signal(Signal::STOP);

    damage_longest_file(&follower, 50, &mut Vec::new());

    wait_until("health names the cause", || {
        (follower.connect().execute("INFO")).contains("has failed so far: no other node is serving")
    });
    wait_until("the damage is recorded", || {
        !follower.disk.list_files("store", ".damaged").is_empty()
    });
    follower.kill();
    follower.arguments = follower.arguments.replace("50ms", "1h");
    follower.spawn();
    follower.wait_for_info("damaged_file_count", "1");
    primary.send_signal(Signal::CONT);
    wait_for_repairs(&follower, 1);
    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_digest(), digest);
}

#[test]
fn follower_repairs_from_a_sibling_while_the_primary_lacks_the_same_rows() {
    let [mut primary, damaged, _intact] = start_nodes(1000);
    primary.kill();
    primary.arguments.push_str(" --no-repair");
    damage_longest_file(&primary, 50, &mut Vec::new());
    primary.start();

    damage_longest_file(&damaged, 50, &mut Vec::new());

    wait_for_repairs(&damaged, 1);
    assert_eq!(damaged.connect().count_rows("a"), 1000);
    check_repeatedly(|| {
        assert_contains(&primary.connect().execute("DB.DIGEST"), "CORRUPT");
    });
}

#[test]
fn disk_that_keeps_failing_shows_in_health_until_its_record_is_deleted() {
    let [_primary, mut follower] = start_nodes(1000);
    let mut old_paths = Vec::new();
    for file_count in 1..=3 {
        follower.wait_for_info("health", "ok");
        damage_longest_file(&follower, 20 * file_count, &mut old_paths);
        wait_for_repairs(&follower, file_count);
    }
    follower.kill();
    follower.start();

    follower.wait_for_info("problem0", "the disk keeps failing: 3 table files");
    follower.wait_for_info("health", "degraded");
    std::fs::remove_dir_all(follower.disk.get_data_directory().join("damaged-blocks")).unwrap();
    follower.wait_for_info("health", "ok");
}

#[test]
fn seed_continues_once_its_source_has_repaired_a_file() {
    let [primary, peer] = start_nodes(1000);
    let mut peer_paths = Vec::new();
    damage_longest_file(&peer, 50, &mut peer_paths);
    damage_longest_file(&primary, 50, &mut Vec::new());
    let arguments = format!("--follow {} --no-vote", primary.address);
    let mut follower = Node::new(Disk::create_plain(), &arguments);
    follower.spawn();
    follower.wait_for_log_line("of the upstream is damaged");

    // The same flip restores the peer's rows.
    flip_bit(&peer_paths[0], peer_paths[0].metadata().unwrap().len() / 2);

    follower.wait_for_info("state", "serving");
    follower.assert_same_data(&primary);
    wait_for_repairs(&primary, 1);
}
