//! Synchronous followers, promotion, automatic failover, rejoin and membership changes.

use std::{fs, thread};

use rustix::process::Signal;

use crate::harness::{
    ASYNCHRONOUS, Disk, Node, Output, assert_contains, build_command, check_repeatedly,
    dump_frames, run_command, run_in_directory, run_with_load, wait_until,
};

/// Keeps a slow machine from causing an election in a test that expects none.
pub const NO_ELECTION: &str = "--election-timeout 1h";

/// Returns a primary with the table `t`, and its followers, once all of them are voters.
pub fn start_cluster<const N: usize>(sync_follower_count: usize, arguments: &str) -> [Node; N] {
    // Up to five nodes enroll with k = 0. A restart keeps the k that is logged below.
    let mut primary = Node::create_primary_with_gap(&format!("{ASYNCHRONOUS} {arguments}"));
    primary.arguments = arguments.to_owned();
    let follower = |_| Node::create_follower_on(Disk::create_plain(), &primary.address, arguments);
    let mut nodes: Vec<_> = (1..N).map(follower).collect();
    primary.wait_for_info("voter_count", &N.to_string());
    change_members(&primary, &format!("sync-followers {sync_follower_count}")).expect_status(0);
    nodes
        .iter()
        .for_each(|node| node.assert_same_data(&primary));
    nodes.insert(0, primary);
    nodes.try_into().ok().expect("there are N nodes")
}

fn promote_node(node: &Node, flags: &str) -> Output {
    run_command(&mut build_command(&format!(
        "promote --address {} {flags}",
        node.address
    )))
}

fn change_members(node: &Node, arguments: &str) -> Output {
    run_command(&mut build_command(&format!(
        "member {arguments} --address {}",
        node.address
    )))
}

fn is_serving_primary(node: &Node) -> bool {
    let info = node.connect().execute("INFO");
    info.contains("role:primary") && info.contains("state:serving")
}

pub fn wait_for_primary<'a>(nodes: impl IntoIterator<Item = &'a Node> + Clone) -> &'a Node {
    let mut primary = None;
    wait_until("a primary serves", || {
        primary = nodes
            .clone()
            .into_iter()
            .find(|node| is_serving_primary(node));
        primary.is_some()
    });
    primary.unwrap()
}

fn list_addresses(nodes: &[Node]) -> Vec<String> {
    nodes.iter().map(|node| node.address.clone()).collect()
}

#[track_caller]
fn assert_all_count(nodes: &[Node], expected_count: usize) {
    let primary = wait_for_primary(nodes);
    assert_contains(
        &primary.connect().execute("READ GET t count"),
        &format!("[n {expected_count}]"),
    );
    for node in nodes {
        node.assert_same_data(primary);
        assert_eq!(node.connect().get_info_number("reseed_count"), 0);
    }
}

#[test]
fn commit_is_invisible_until_enough_followers_sync_it_also_across_restarts() {
    let [mut primary, mut follower, mut last_follower] = start_cluster(2, NO_ELECTION);
    last_follower.kill();
    let mut writer = primary.connect();
    writer.send(&["COMMIT waiting PUT t a 1 n 1"]);
    let applied_lsn = primary.connect().get_info_number("applied_lsn");
    wait_until("one follower has synced the commit", || {
        follower.connect().get_info_number("durable_lsn") > applied_lsn
    });
    check_repeatedly(|| {
        assert!(!writer.has_reply());
        for node in [&primary, &follower] {
            assert_contains(&node.connect().execute("READ GET t a"), "[null]");
        }
    });

    follower.arguments += " --allow-stale-reads";
    for node in [&mut primary, &mut follower] {
        node.connect().execute_for_number("DB.CHECKPOINT");
        node.kill();
        node.spawn();
    }
    primary.wait_for_info("progress", &last_follower.address);
    wait_until("the follower answers", || {
        follower.connect().execute("READ GET t a").starts_with('[')
    });
    check_repeatedly(|| {
        assert_contains(&primary.connect().execute("READ GET t a"), "LOADING");
        assert_contains(&follower.connect().execute("READ GET t a"), "[null]");
    });
    last_follower.start();
    primary.wait_for_info("state", "serving");
    assert_eq!(
        primary
            .connect()
            .execute_for_number("COMMIT.RESOLVE waiting"),
        applied_lsn + 1
    );
    follower.assert_same_data(&primary);
}

#[test]
fn conflict_waits_for_a_quorum_because_its_rows_may_be_outdated() {
    let [primary, mut follower] = start_cluster(1, NO_ELECTION);
    let mut writer = primary.connect();
    writer.execute_for_number("COMMIT - INSERT t a 0");
    follower.kill();
    writer.send(&["COMMIT - INSERT t a 0"]);
    check_repeatedly(|| assert!(!writer.has_reply()));
    follower.start();
    assert_contains(&writer.receive(), "CONFLICT");
}

#[test]
fn primary_whose_disk_hangs_is_replaced() {
    let Some(primary) = Node::create_faulty_primary("--election-timeout 250ms") else {
        return;
    };
    let followers = [(); 2].map(|()| Node::create_follower(&primary.address));
    primary.wait_for_info("voter_count", "3");
    change_members(&primary, "sync-followers 1").expect_status(0);
    followers
        .iter()
        .for_each(|node| node.assert_same_data(&primary));
    let hold = primary.disk.get_file_system().hold_syncs("witness");
    let mut writer = primary.connect();
    writer.send(&["COMMIT - PUT t held 0"]);
    let successor = wait_for_primary(&followers);
    successor.connect().put_rows("a", 1);
    drop(hold);
    assert!(writer.receive().parse::<u64>().is_err());
    primary.assert_same_data(successor);
}

#[test]
fn new_synchronous_primary_serves_once_it_has_its_followers() {
    let mut primary = Node::new(Disk::create_plain(), "--sync-followers 2");
    run_in_directory("init", &primary.disk.get_data_directory()).expect_status(0);
    primary.spawn();
    let followers = ["", "--no-vote", ""].map(|flag| {
        assert_contains(
            &primary.connect().execute("TABLE.CREATE t n INT"),
            "LOADING",
        );
        let mut follower = Node::new(
            Disk::create_plain(),
            &format!("--follow {} {flag}", primary.address),
        );
        follower.spawn();
        follower.wait_for_info("sync_followers", "2");
        follower
    });
    primary.wait_for_info("state", "serving");
    primary.connect().execute_for_number("TABLE.CREATE t n INT");
    followers
        .iter()
        .for_each(|follower| follower.assert_same_data(&primary));
    assert_eq!(primary.connect().get_info_number("voter_count"), 3);
}

#[test]
fn destroyed_primaries_are_replaced_and_each_commit_applies_once() {
    let mut nodes: [_; 5] = start_cluster(2, "");
    let count = run_with_load(list_addresses(&nodes), |wait_for_commits| {
        for _ in 0..3 {
            let address = wait_for_primary(&nodes).address.clone();
            let index = nodes
                .iter()
                .position(|node| node.address == address)
                .unwrap();
            let follow = format!("--follow {}", nodes[(index + 1) % nodes.len()].address);
            nodes[index] = Node::new(Disk::create_plain(), &follow);
            wait_for_commits();
            nodes[index].address = address;
            nodes[index].start();
            let node_id = nodes[index].connect().get_info("node_id");
            wait_until("the new disk replaces the lost voter", || {
                change_members(&nodes[index], "list")
                    .stdout
                    .contains(&node_id)
            });
        }
    });
    assert_all_count(&nodes, count);
}

#[test]
fn each_voter_watches_for_the_exit_of_the_current_primary() {
    let wait_for_watch_count = |node: &Node, expected_count: usize| {
        let process_id = node.connect().get_info_number("process_id");
        wait_until("the node holds the expected number of watches", || {
            let threads = fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
            let names = threads.flat_map(|thread| fs::read(thread?.path().join("comm")));
            names.filter(|name| name == b"socket-holder\n").count() == expected_count
        });
    };
    let [primary, successor, mut follower] = start_cluster(1, NO_ELECTION);
    wait_for_watch_count(&primary, 4);
    promote_node(&successor, "").expect_status(0);
    wait_for_watch_count(&primary, 0);
    wait_for_watch_count(&successor, 4);
    follower.kill();
    wait_for_watch_count(&successor, 2);
}

#[test]
fn paused_primary_acknowledges_nothing_and_saves_its_suffix() {
    let [primary, mut followers @ ..] = start_cluster::<5>(2, "");
    followers.iter_mut().for_each(Node::kill);
    let mut writer = primary.connect();
    let applied_lsn = writer.get_info_number("applied_lsn");
    writer.send(&["COMMIT lost PUT t lost 1 n 1"]);
    wait_until("the commit is durable", || {
        primary.connect().get_info_number("durable_lsn") > applied_lsn
    });
    primary.send_signal(Signal::STOP);
    followers.iter_mut().for_each(Node::spawn);
    let successor = wait_for_primary(&followers);
    successor
        .connect()
        .execute_for_number("COMMIT kept PUT t kept 1 n 1");

    primary.send_signal(Signal::CONT);
    assert_contains(&writer.receive(), "UNKNOWN");
    primary.wait_for_info("diverged_directory", "diverged");
    primary.assert_same_data(successor);
    assert_eq!(successor.connect().execute("COMMIT.RESOLVE lost"), "null");
    let saved = dump_frames(primary.connect().get_info("diverged_directory").as_ref());
    assert_eq!(
        saved
            .iter()
            .map(|frame| (frame.lsn, &*frame.kind))
            .collect::<Vec<_>>(),
        [(applied_lsn + 1, "commit")]
    );
}

#[test]
fn read_behind_a_commit_with_an_unknown_outcome_is_not_answered() {
    let [primary, mut followers @ ..] = start_cluster::<5>(2, "");
    followers.iter_mut().for_each(Node::kill);
    let mut writer = primary.connect();
    let applied_lsn = writer.get_info_number("applied_lsn");
    writer.send(&["COMMIT unknown PUT t k 1 n 1", "READ GET t k"]);
    wait_until("the commit is durable", || {
        primary.connect().get_info_number("durable_lsn") > applied_lsn
    });
    primary.send_signal(Signal::STOP);
    followers.iter_mut().for_each(Node::spawn);
    wait_for_primary(&followers);

    primary.send_signal(Signal::CONT);
    assert_contains(&writer.receive(), "UNKNOWN");
    assert_eq!(writer.receive(), "EOF");
}

#[test]
fn client_leaves_a_frozen_primary_before_its_request_times_out() {
    let nodes: [_; 3] = start_cluster(1, "");
    let count = run_with_load(list_addresses(&nodes), |wait_for_commits| {
        let primary = wait_for_primary(&nodes);
        primary.send_signal(Signal::STOP);
        wait_for_commits();
        primary.send_signal(Signal::CONT);
        primary.wait_for_info("role", "follower");
    });
    assert_all_count(&nodes, count);
}

#[test]
fn rolling_restart_with_switchovers_loses_no_request_in_either_mode() {
    for sync_follower_count in [0, 1] {
        let mut nodes: [_; 3] = start_cluster(sync_follower_count, "--election-timeout 5s");
        let count = run_with_load(list_addresses(&nodes), |wait_for_commits| {
            let mut old_index = 0;
            for _ in 0..nodes.len() {
                let new_index = (old_index + 1) % nodes.len();
                let output = promote_node(&nodes[new_index], "").expect_status(0);
                assert_contains(&output.stdout, "no acknowledged commit is lost");
                wait_for_commits();
                // Each node restarts with the command line of its first role.
                for index in [old_index, new_index] {
                    nodes[index].kill();
                    nodes[index].start();
                }
                // Synchronous followers may elect one of themselves before the primary is back.
                assert!(sync_follower_count > 0 || is_serving_primary(&nodes[new_index]));
                let primary = wait_for_primary(&nodes);
                old_index = nodes.element_offset(primary).unwrap();
            }
        });
        assert_all_count(&nodes, count);
        // Each switchover and each restart of a primary takes one election.
        let expected_term = 7;
        assert_eq!(nodes[0].connect().get_info_number("term"), expected_term);
    }
}

#[test]
fn asynchronous_promotion_needs_consent_adopts_the_longest_log_and_reports_discarded_lsns() {
    for is_checkpointed in [false, true] {
        let [mut primary, mut short, mut long] = start_cluster(0, "");
        short.kill();
        let kept_lsn = primary.connect().put_rows("kept/", 3);
        long.assert_same_data(&primary);
        long.kill();
        let lost_lsn = primary.connect().put_rows("lost/", 3);
        if is_checkpointed {
            primary.connect().execute_for_number("DB.CHECKPOINT");
        }
        primary.kill();
        for node in [&mut short, &mut long] {
            node.spawn();
            node.wait_for_info("state", "catching_up");
        }

        assert_contains(
            &promote_node(&short, "").expect_status(1).stderr,
            "cannot prove",
        );
        assert_eq!(short.connect().get_info_number("term"), 1);
        assert_contains(
            &promote_node(&short, "--accept-data-loss")
                .expect_status(0)
                .stdout,
            "may be lost",
        );
        assert!(short.connect().put_rows("new/", 1) > 1 << 40);
        primary.spawn();
        for node in [&short, &long, &primary] {
            node.assert_same_data(&short);
            let mut reader = node.connect();
            assert_contains(
                &reader.execute(&format!("READ MINLSN {kept_lsn} GET t kept/00000")),
                "kept/00000",
            );
            assert_contains(
                &reader.execute(&format!("READ MINLSN {lost_lsn} GET t a")),
                "DIVERGED",
            );
            assert_eq!(reader.count_rows("lost/"), 0);
        }
        assert_eq!(long.connect().get_info_number("reseed_count"), 0);
        assert_eq!(
            primary.connect().get_info_number("reseed_count"),
            u64::from(is_checkpointed)
        );
        assert_eq!(
            dump_frames(primary.connect().get_info("diverged_directory").as_ref())[0].lsn,
            lost_lsn
        );
    }
}

#[test]
fn concurrent_promotions_leave_one_primary() {
    let [mut primary, followers @ ..]: [_; 4] = start_cluster(0, "");
    primary.kill();
    let outputs = thread::scope(|scope| {
        let threads = followers
            .each_ref()
            .map(|node| scope.spawn(|| promote_node(node, "--accept-data-loss")));
        threads.map(|thread| thread.join().unwrap())
    });
    assert!(outputs.iter().any(|output| output.status == Some(0)));
    let successor = wait_for_primary(&followers);
    successor.connect().put_rows("a", 1);
    followers
        .iter()
        .for_each(|node| node.assert_same_data(successor));
    assert_eq!(
        followers
            .iter()
            .filter(|node| is_serving_primary(node))
            .count(),
        1
    );
}

#[test]
fn last_node_is_promoted_only_without_majority_and_stays_synchronous() {
    let [_, _, last_node] = start_cluster(1, NO_ELECTION);
    assert_contains(
        &promote_node(&last_node, "--accept-data-loss")
            .expect_status(1)
            .stderr,
        "--without-majority",
    );
    assert_contains(
        &promote_node(&last_node, "--accept-data-loss --without-majority")
            .expect_status(1)
            .stderr,
        "too few voters",
    );
    assert_contains(
        &last_node.connect().execute("COMMIT - PUT t a 1 n 1"),
        "LOADING",
    );
    let follower = Node::create_follower(&last_node.address);
    last_node.connect().put_rows("a", 1);
    follower.assert_same_data(&last_node);
}

#[test]
fn voters_are_replaced_one_at_a_time_under_load() {
    let nodes: [_; 3] = start_cluster(2, NO_ELECTION);
    let addresses = list_addresses(&nodes);
    let [primary, first, second] = nodes;
    assert_contains(
        &change_members(&primary, &format!("remove {}", first.address))
            .expect_status(1)
            .stderr,
        "would wait for 2 followers",
    );
    let mut replacements = Vec::new();
    let count = run_with_load(addresses, |wait_for_commits| {
        for old in [first, second] {
            let new = Node::create_follower(&primary.address);
            primary.wait_for_info("voter_count", "4");
            let output = change_members(&new, &format!("remove {}", old.address)).expect_status(0);
            assert!(output.stdout.contains(&new.address) && !output.stdout.contains(&old.address));
            drop(old);
            wait_for_commits();
            replacements.push(new);
        }
    });
    replacements.push(primary);
    assert_all_count(&replacements, count);
}

#[test]
fn follower_restarted_without_primary_catches_up_from_a_serving_follower() {
    let [mut primary, serving, mut restarted] = start_cluster(0, "");
    restarted.kill();
    primary.connect().put_rows("a", 10);
    serving.assert_same_data(&primary);
    primary.kill();
    // Only the primary can show that `serving` has all that a newer disk of `restarted` has served.
    restarted.spawn();
    restarted.wait_for_info("progress", &primary.address);
    assert_contains(&restarted.connect().execute("READ GET t a"), "LOADING");
    restarted.kill();
    restarted.arguments += " --trust-copied-directory";
    for _ in 0..2 {
        restarted.start();
        assert_eq!(
            restarted.connect().get_digest(),
            serving.connect().get_digest()
        );
        restarted.kill();
    }
    restarted.start();
    primary.start();
    restarted.wait_for_info("upstream_address", &primary.address);
}

#[test]
fn restarted_cluster_with_an_emptied_voter_serves_once_that_is_declared_lost() {
    for sync_follower_count in [0, 1] {
        let mut nodes: [Node; 3] = start_cluster(sync_follower_count, "");
        nodes[0]
            .connect()
            .execute_for_number("COMMIT - INCR t count n 1");
        let node_id = nodes[2].connect().get_info("node_id");
        nodes.iter().for_each(|node| node.send_signal(Signal::STOP));
        nodes.iter_mut().for_each(Node::kill);
        nodes[2].disk = Disk::create_plain();
        nodes.iter_mut().for_each(Node::spawn);
        nodes[0].wait_for_info("progress", &node_id);
        check_repeatedly(|| {
            assert_contains(&nodes[0].connect().execute("READ GET t count"), "LOADING")
        });

        change_members(&nodes[0], &format!("remove {} --lost", nodes[2].address)).expect_status(0);

        assert_all_count(&nodes, 1);
    }
}

#[test]
fn declaration_of_a_lost_primary_reaches_the_voters_through_a_follower_without_a_vote() {
    let [mut primary, mut first, mut second] = start_cluster(1, "");
    let mut reader = Node::create_follower_on(Disk::create_plain(), &primary.address, "--no-vote");
    for node in [&mut reader, &mut first, &mut second, &mut primary] {
        node.kill();
    }
    for node in [&mut reader, &mut first, &mut second] {
        node.spawn();
        node.wait_for_info("progress", "member remove --lost");
    }

    change_members(&reader, &format!("remove {} --lost", primary.address)).expect_status(0);

    wait_for_primary([&first, &second]);
}
