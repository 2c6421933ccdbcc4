//! A node that has lost a block of its witness halts, and `waybill repair` gives back every commit.

use crate::failover::start_cluster;
use crate::harness::{
    Load, Node, assert_contains, build_command, generate_puts, overwrite_bytes, run_command,
    wait_until,
};
use crate::repair::{assert_halts, create_pair, run_repair};

/// Kills `node`, zeroes a block of its witness, and asserts that its start halts and changes no file.
#[track_caller]
fn destroy_witness_block(node: &mut Node, block_index: u64) {
    node.kill();
    let path = &node.disk.list_files("wal", "witness")[0];
    overwrite_bytes(path, block_index * 4096, &[0; 4096]);
    let files = node.disk.read_files();
    assert_halts(node);
    assert_contains(&node.read_stderr(), "witness is damaged");
    assert!(node.disk.read_files() == files);
}

/// Commits `operations` on whichever node is the primary, and returns the index of that node.
#[track_caller]
fn commit_on_primary(nodes: &[Node], operations: &str) -> usize {
    let mut primary_index = None;
    wait_until("a primary commits", || {
        primary_index = nodes.iter().position(|node| {
            let reply = node.connect().execute(&format!("COMMIT - {operations}"));
            reply.parse::<u64>().is_ok()
        });
        primary_index.is_some()
    });
    primary_index.unwrap()
}

/// Increments a counter on whichever node is the primary, and asserts that all nodes then hold the
/// same data, with `row_count` rows under `kept/`.
#[track_caller]
fn assert_commits_resume(nodes: &[Node], row_count: usize) {
    let primary_index = commit_on_primary(nodes, "INCR t counter n 1");
    for node in nodes {
        node.assert_same_data(&nodes[primary_index]);
        assert_eq!(node.connect().count_rows("kept/"), row_count);
    }
}

fn check_repair<const N: usize>(sync_follower_count: usize) {
    // The primary is last, because its absence can cause an election.
    let mut nodes = start_cluster::<N>(sync_follower_count, "");
    for (is_follower, arguments, row_count) in [(true, "", 10), (false, "--accept-data-loss", 20)] {
        let primary_index = commit_on_primary(&nodes, &generate_puts("kept/", row_count));
        let follower_index = (primary_index + 1) % N;
        let (index, source_index) = match is_follower {
            true => (follower_index, primary_index),
            false => (primary_index, follower_index),
        };
        let node_id = nodes[index].connect().get_info("node_id");
        destroy_witness_block(&mut nodes[index], u64::from(is_follower));
        run_repair(&nodes[index], &nodes[source_index], arguments).expect_status(0);
        nodes[index].spawn();
        // In a pair, no third node can stand in for the repaired node's former log.
        if N == 2 && (is_follower || sync_follower_count > 0) {
            let other = &nodes[source_index];
            wait_until("the other node names the command", || {
                other.read_stderr().contains(&format!("({node_id} at"))
            });
            let arguments = format!("member remove {node_id} --lost --address {}", other.address);
            wait_until("the former node id is removed", || {
                run_command(&mut build_command(&arguments)).status == Some(0)
            });
        }
        nodes[index].wait_for_info("state", "serving");
        assert_commits_resume(&nodes, row_count);
    }
}

#[test]
fn single_node_is_repaired_with_consent() {
    let mut node = Node::create_primary("");
    for block_index in [0, 1, 7] {
        node.connect().put_rows(&format!("{block_index}/"), 10);
        let digest = node.connect().get_digest();
        destroy_witness_block(&mut node, block_index);
        let output = run_repair(&node, &node, "").expect_status(1);
        assert_contains(&output.stderr, "--accept-data-loss");
        run_repair(&node, &node, "--accept-data-loss").expect_status(0);
        assert_contains(&run_repair(&node, &node, "").stdout, "found no damage");
        node.start();
        assert_eq!(node.connect().get_digest(), digest);
    }
}

#[test]
fn each_node_of_asynchronous_pair_is_repaired() {
    check_repair::<2>(0);
}

#[test]
fn each_node_of_synchronous_pair_is_repaired() {
    check_repair::<2>(1);
}

#[test]
fn each_role_among_three_synchronous_voters_is_repaired() {
    check_repair::<3>(1);
}

#[test]
fn repair_of_follower_ends_while_its_primary_commits() {
    let [primary, mut follower, _other] = start_cluster(0, "");
    let load = Load::start(&primary);
    destroy_witness_block(&mut follower, 0);
    let output = run_repair(&follower, &primary, "").expect_status(0);
    assert_contains(&output.stdout, "repaired through LSN");
    follower.start();
    load.assert_matches_model(&follower);
}

#[test]
fn table_file_is_replaced_beside_a_lost_witness_block() {
    let (mut primary, follower) = create_pair();
    let row_count = primary.connect().count_rows("checkpointed/");
    destroy_witness_block(&mut primary, 7);
    std::fs::remove_file(&primary.disk.list_files("store", ".sst")[0]).unwrap();
    run_repair(&primary, &follower, "--accept-data-loss").expect_status(0);
    primary.start();
    assert_eq!(primary.connect().count_rows("checkpointed/"), row_count);
    assert_eq!(primary.connect().count_rows("29/"), 30);
}

#[test]
fn repair_reports_the_loss_that_valid_witness_blocks_prove() {
    let mut node = Node::create_primary("");
    let lsns = ["a/", "b/", "c/"].map(|prefix| node.connect().put_rows(prefix, 1));
    node.kill();
    let frames = node.dump_frames();
    destroy_witness_block(&mut node, 7);
    let frame = frames.iter().find(|frame| frame.lsn == lsns[0]).unwrap();
    frame.flip_bit();
    let output = run_repair(&node, &node, "--accept-data-loss").expect_status(0);
    assert_contains(
        &output.stdout,
        "gave up the later frames through at least LSN",
    );
}
