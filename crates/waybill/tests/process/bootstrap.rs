//! `serve --peers --bootstrap`.

use std::io::{Read, Write};
use std::net::TcpListener;

use rustix::process::Signal;

use crate::failover::wait_for_primary;
use crate::harness::{
    Disk, Node, Proxy, Repository, assert_contains, build_command, check_repeatedly,
    generate_listen_address, run_command, run_in_directory, wait_until,
};

/// Returns stopped nodes with one command line. The first one has the smallest address.
fn prepare_peers<const N: usize>(arguments: &str) -> [Node; N] {
    let mut addresses = [(); N].map(|()| {
        let listener = TcpListener::bind(generate_listen_address()).unwrap();
        listener.local_addr().unwrap().to_string()
    });
    let arguments = format!("--peers {} {arguments}", addresses.join(","));
    addresses.sort();
    addresses.map(|address| {
        let mut node = Node::new(Disk::create_plain(), &arguments);
        node.address = address;
        node
    })
}

fn fetch_info(node: &Node) -> String {
    let arguments = format!("status --no-discovery --json --address {}", node.address);
    run_command(&mut build_command(&arguments)).stdout
}

fn wait_until_serving(nodes: &[Node]) {
    for node in nodes {
        node.wait_for_log_line("server started");
        node.wait_for_info("state", "serving");
    }
}

fn wait_until_all_vote(nodes: &[Node]) {
    wait_until_serving(nodes);
    let ids = Vec::from_iter(nodes.iter().map(|node| node.connect().get_info("node_id")));
    wait_until("all nodes know that they are the voters", || {
        nodes.iter().all(|node| {
            let info = node.connect().execute("INFO");
            let voters = String::from_iter(info.lines().filter(|line| line.starts_with("voter")));
            voters.contains("voter_change_pending:0") && ids.iter().all(|id| voters.contains(id))
        })
    });
}

fn start_cluster() -> [Node; 3] {
    let mut nodes = prepare_peers("--bootstrap");
    nodes.iter_mut().for_each(Node::spawn_without_waiting);
    wait_until_all_vote(&nodes);
    execute_on_primary(&nodes, "TABLE.CREATE t n INT");
    nodes
}

fn execute_on_primary(nodes: &[Node], command: &str) {
    wait_until("the primary has executed the command", || {
        let reply = wait_for_primary(nodes).connect().execute(command);
        reply.parse::<u64>().is_ok()
    });
}

fn restart_with_empty_disk(node: &mut Node) {
    node.kill();
    node.disk = Disk::create_plain();
    node.spawn_without_waiting();
}

#[track_caller]
fn assert_waits(node: &Node, reason: &str) {
    node.wait_for_log_line(reason);
    check_repeatedly(|| assert!(node.disk.read_files().is_empty()));
}

#[test]
fn same_command_creates_one_synchronous_database_and_survives_restarts_and_each_lost_disk() {
    let mut nodes = start_cluster();
    let database_id = nodes[0].connect().get_info("database_id");
    for index in 0..3 {
        execute_on_primary(&nodes, &format!("COMMIT id{index} INCR t k n 1"));
        wait_until_all_vote(&nodes);
        restart_with_empty_disk(&mut nodes[index]);
        wait_until_all_vote(&nodes);
        nodes.iter_mut().for_each(Node::kill);
        nodes.iter_mut().for_each(Node::spawn);
        wait_until_all_vote(&nodes);
    }
    for mut connection in nodes.iter().map(Node::connect) {
        assert_eq!(connection.get_info("database_id"), database_id);
        assert_eq!(connection.get_info("sync_followers"), "1");
        assert_contains(&connection.execute("READ LATEST GET t k"), "[n 3]");
    }
}

#[test]
fn follower_restarts_at_the_address_of_its_former_upstream() {
    let mut nodes = start_cluster();
    execute_on_primary(&nodes, "COMMIT first INCR t k n 1");
    nodes.iter_mut().for_each(Node::kill);
    let mut addresses = nodes.each_ref().map(|node| node.address.clone());
    // Whichever node was the primary, one of its followers gets its address.
    addresses.rotate_left(1);
    for (node, address) in nodes.iter_mut().zip(addresses) {
        node.address = address;
        node.spawn();
    }
    wait_until_all_vote(&nodes);
    execute_on_primary(&nodes, "COMMIT second INCR t k n 1");
    for mut connection in nodes.iter().map(Node::connect) {
        assert_contains(&connection.execute("READ LATEST GET t k"), "[n 2]");
    }
}

#[test]
fn no_database_is_created_while_the_only_peer_that_has_one_is_silent_or_down() {
    let [mut first, mut second, mut survivor] = start_cluster();
    let database_id = survivor.connect().get_info("database_id");
    survivor.send_signal(Signal::STOP);
    first.kill();
    restart_with_empty_disk(&mut second);
    restart_with_empty_disk(&mut first);
    assert_waits(
        &first,
        &format!("{} does not answer: INFO timed out", survivor.address),
    );
    assert_contains(&fetch_info(&first), "waiting_for_peers");
    assert_contains(&first.connect().execute("COMMIT - PUT t k 0"), "LOADING");

    survivor.kill();
    assert_waits(&first, "refused");
    survivor.spawn();
    assert_waits(&first, "has no primary to follow yet");

    let arguments = format!(
        "promote --accept-data-loss --without-majority --address {}",
        survivor.address
    );
    run_command(&mut build_command(&arguments));
    let nodes = [first, second, survivor];
    wait_until_all_vote(&nodes);
    assert_eq!(nodes[0].connect().get_info("database_id"), database_id);
}

#[test]
fn new_database_acknowledges_nothing_on_one_disk() {
    let [mut first, mut second, mut third] = prepare_peers("--bootstrap");
    // These two confirm that they are unused, but cannot create their directories.
    for node in [&mut second, &mut third] {
        let path = node.disk.get_data_directory();
        std::fs::remove_dir_all(&path).ok();
        std::os::unix::fs::symlink("/nonexistent/directory", path).unwrap();
        node.spawn_without_waiting();
    }
    for _ in 0..2 {
        first.spawn();
        first.wait_for_info("wait_reason", "sync_followers");
        assert_contains(&first.connect().execute("TABLE.CREATE t n INT"), "LOADING");
        first.kill();
    }
}

/// A crash before the first epoch is durable leaves such a directory too: started, and without k.
#[test]
fn database_that_never_had_a_follower_acknowledges_nothing_on_one_disk() {
    let [mut first, ..] = prepare_peers::<3>("--bootstrap");
    run_in_directory("init", &first.disk.get_data_directory()).expect_status(0);
    let arguments = std::mem::take(&mut first.arguments);
    first.start();
    first.kill();

    first.arguments = arguments;
    first.spawn();
    first.wait_for_info("wait_reason", "sync_followers");
    assert_contains(&first.connect().execute("TABLE.CREATE t n INT"), "LOADING");
}

#[test]
fn peers_that_disagree_or_have_a_backup_create_no_database() {
    let repository = Repository::create();
    repository.back_up(&Node::create_primary(""), "");
    let absent_node = &prepare_peers::<1>("")[0];
    for (first_arguments, second_arguments, reason) in [
        ("", "--bootstrap", "lacks --bootstrap"),
        (
            "--bootstrap",
            "--cluster-name other",
            "has another --cluster-name",
        ),
        ("--bootstrap", &*absent_node.arguments, "has other --peers"),
        (
            &*format!("--bootstrap {}", repository.format_option()),
            "",
            "--repository has a backup",
        ),
    ] {
        let [mut first, mut second] = prepare_peers("");
        first.arguments += first_arguments;
        second.arguments += second_arguments;
        first.spawn_without_waiting();
        second.spawn_without_waiting();
        assert_waits(&first, reason);
        first.send_signal(Signal::TERM);
        assert_eq!(first.wait_for_exit(), Some(0));
    }
}

#[test]
fn two_addresses_of_one_process_are_not_two_peers() {
    let [mut node] = prepare_peers("--bootstrap");
    let proxy = Proxy::start(&node.address);
    node.arguments += &format!(" --peers {}", proxy.address);
    node.spawn_without_waiting();
    assert_waits(&node, "leads to the same process");
}

#[test]
fn peer_must_be_unused_in_two_answers_of_one_process() {
    let [mut node, peer] = prepare_peers("--bootstrap");
    let listener = TcpListener::bind(&peer.address).unwrap();
    let peers = format!("{},{}", node.address, peer.address);
    let answer_info = |run_id: u64| {
        let (mut stream, _) = listener.accept().unwrap();
        assert!(stream.read(&mut [0; 100]).unwrap() > 0);
        let info = format!("cluster_name:\r\nrun_id:{run_id}\r\npeers:{peers}\r\nis_unused:1\r\n");
        stream
            .write_all(format!("${}\r\n{info}\r\n", info.len()).as_bytes())
            .ok();
    };
    node.spawn_without_waiting();
    answer_info(1);
    assert_waits(&node, "does not answer");
    for run_id in 2..10 {
        answer_info(run_id);
        assert!(node.disk.read_files().is_empty());
    }
}

#[test]
fn node_outside_the_list_joins_and_follows_each_primary() {
    let mut nodes = Vec::from(start_cluster());
    let arguments = nodes[0].arguments.replace("--bootstrap", "--no-vote");
    let mut remote = Node::new(Disk::create_plain(), &arguments);
    remote.start();
    let address = wait_for_primary(&nodes).address.clone();
    nodes.retain(|node| node.address != address);
    remote.kill();
    remote.spawn();
    execute_on_primary(&nodes, "COMMIT id INCR t k n 1");
    remote.assert_same_data(wait_for_primary(&nodes));
}
