//! `init`, `serve`, `cluster`, `status` and `verify`.

use std::path::Path;
use std::process::Stdio;

use rustix::process::Signal;
use tempfile::tempdir;
use waybill_testkit::Process;

use crate::harness::{
    ASYNCHRONOUS, Connection, Load, Node, Output, TestCluster, assert_contains, build_command,
    dump_frames, is_running, report_skip, run_command, run_in_directory, send_signal,
    start_with_frozen_clock, wait_until,
};

#[test]
fn init_refuses_a_database_and_serve_refuses_an_empty_directory() {
    let directory = tempdir().unwrap();
    let output = run_in_directory("serve --listen 127.0.0.1:0", directory.path());
    assert!(output.expect_status(1).stderr.contains("waybill init"));
    run_in_directory("init", directory.path()).expect_status(0);
    let output = run_in_directory("init", directory.path());
    assert!(output.expect_status(1).stderr.contains("already holds"));
}

#[test]
fn cluster_creates_no_database_inside_the_directory_of_a_node() {
    let directory = tempdir().unwrap();
    run_in_directory("init", directory.path()).expect_status(0);
    let output = run_in_directory("cluster --base-port 0", directory.path()).expect_status(1);
    assert!(output.stderr.contains("DIR/primary"));
    assert!(!directory.path().join("primary").exists());
}

#[test]
fn init_creates_no_database_in_the_directory_of_a_cluster() {
    let directory = tempdir().unwrap();
    run_in_directory("init", &directory.path().join("primary")).expect_status(0);
    let output = run_in_directory("init", directory.path()).expect_status(1);
    assert!(output.stderr.contains("waybill cluster"));
    assert!(!directory.path().join("node").exists());
}

#[test]
fn cluster_restarts_a_killed_node_and_stops_on_sigint() {
    let directory = tempdir().unwrap();
    let mut cluster = TestCluster::start(directory.path(), 2);
    send_signal(cluster.pids[0], Signal::KILL);
    wait_until("the primary exits", || !is_running(cluster.pids[0]));
    wait_until("all nodes serve", || {
        let output = cluster.run_client_command("status --json");
        output.status == Some(0) && output.parse_json_lines().len() == 3
    });
    let nodes = cluster
        .run_client_command("status --json")
        .parse_json_lines();
    assert_eq!(nodes[0]["role"], "primary");
    assert!(nodes[0]["term"].as_u64() > Some(1), "{}", nodes[0]);
    let output = cluster.run_client_command("verify").expect_status(0);
    assert!(output.stdout.contains("3 nodes are identical"));

    assert_eq!(cluster.stop_with_signal(Signal::INT), Some(0));
    // This takes the lock of the directory, so it shows that the node has exited.
    for name in ["primary", "follower-1", "follower-2"] {
        run_in_directory("wal verify", &directory.path().join(name)).expect_status(0);
    }
}

#[test]
fn cluster_is_synchronous_from_three_nodes_on_and_status_says_so() {
    for (follower_count, options, expected) in [
        (1, "", "on 1 machine when it is acknowledged, so losing"),
        (
            2,
            ASYNCHRONOUS,
            "`waybill member sync-followers 1` makes it 2",
        ),
        (2, "", "on 2 nodes, but possibly on only 1 machine,"),
        (4, "", "1 of 2 voting followers. A lost primary is replaced"),
    ] {
        let directory = tempdir().unwrap();
        for _ in 0..2 {
            let mut cluster = TestCluster::start_with(directory.path(), follower_count, options);
            assert_contains(&cluster.run_client_command("status").stdout, expected);
            assert_eq!(cluster.stop_with_signal(Signal::INT), Some(0));
        }
    }
}

#[tokio::test]
async fn cluster_replaces_a_primary_that_loses_its_directory() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 2);
    cluster.create_table("t").await;
    let node_id = Connection::connect(&cluster.addresses[0]).get_info("node_id");
    send_signal(cluster.pids[0], Signal::STOP);
    std::fs::remove_dir_all(directory.path().join("primary")).unwrap();
    send_signal(cluster.pids[0], Signal::KILL);
    wait_until("the first node is a new voter", || {
        let members = cluster.run_client_command("member list").stdout;
        members.matches("connected").count() == 2 && !members.contains(&node_id)
    });
    let mut connection = Connection::connect(&cluster.addresses[0]);
    wait_until("the first node has the table", || {
        connection.execute("READ GET t a").contains("[null]")
    });
}

#[test]
fn cluster_keeps_its_promoted_primary_when_it_restarts_on_other_ports() {
    let directory = tempdir().unwrap();
    let mut cluster = TestCluster::start_with(directory.path(), 2, ASYNCHRONOUS);
    let promotion = format!("promote --address {}", cluster.addresses[1]);
    run_command(&mut build_command(&promotion)).expect_status(0);
    cluster.stop_with_signal(Signal::TERM);

    let cluster = TestCluster::start(directory.path(), 2);
    let nodes = cluster
        .run_client_command("status --json")
        .parse_json_lines();
    let primaries = nodes.iter().filter(|node| node["role"] == "primary");
    assert!(
        primaries
            .map(|node| &node["address"])
            .eq([&*cluster.addresses[1]])
    );
    let output = cluster.run_client_command("verify").expect_status(0);
    assert!(output.stdout.contains("3 nodes are identical"));
}

#[test]
fn killed_supervisor_leaves_no_node_running() {
    let directory = tempdir().unwrap();
    let mut cluster = TestCluster::start(directory.path(), 1);
    assert_eq!(
        cluster.pids.iter().filter(|&&pid| is_running(pid)).count(),
        2
    );
    assert_eq!(cluster.stop_with_signal(Signal::KILL), None);
    wait_until("all nodes exit", || {
        !cluster.pids.iter().copied().any(is_running)
    });
}

#[tokio::test]
async fn cluster_does_not_restart_a_corrupt_node() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 0);
    cluster.create_table("t").await;
    drop(cluster);
    dump_frames(&directory.path().join("primary"))
        .pop()
        .unwrap()
        .flip_bit();
    let output = run_in_directory("cluster --base-port 0 --followers 0", directory.path());
    assert!(output.expect_status(3).stderr.contains("corruption in"));
}

#[test]
fn cluster_does_not_replace_a_lost_primary() {
    let directory = tempdir().unwrap();
    TestCluster::start(directory.path(), 1).stop_with_signal(Signal::TERM);
    let primary_directory = directory.path().join("primary");
    std::fs::remove_dir_all(&primary_directory).unwrap();
    let output = run_in_directory("cluster --base-port 0", directory.path());
    assert!(output.expect_status(1).stderr.contains("holds no database"));
    assert!(!primary_directory.exists());
}

#[test]
fn verify_reports_one_differing_value_at_equal_lsn() {
    let mut original = Node::create_primary("");
    original.kill();
    let mut copy = Node::new(original.disk.take_snapshot(), "");
    // The copy would follow an original that runs at its start.
    let _clocks = [&mut copy, &mut original].map(start_with_frozen_clock);
    let lsns = [(0, &copy), (1, &original)].map(|(value, node)| {
        (node.connect()).execute_for_number(&format!("COMMIT - PUT t a 1 n {value}"))
    });
    assert_eq!(lsns[0], lsns[1]);
    let arguments = format!("verify --address {},{}", original.address, copy.address);
    let output = run_command(&mut build_command(&arguments));
    assert!(output.expect_status(3).stderr.contains("the nodes differ"));
}

#[test]
fn verify_names_the_first_and_the_last_key_that_differ() {
    let mut original = Node::create_primary("");
    // Enough for several threads.
    for index in 0..40 {
        original.connect().put_rows(&format!("{index:02}/"), 1000);
    }
    let digest = original.connect().get_digest();
    original.connect().execute_for_number("DB.CHECKPOINT");
    assert_eq!(original.connect().get_digest(), digest);
    original.kill();
    let mut copy = Node::new(original.disk.take_snapshot(), "");
    let commits = ["DELETE t 07/00123", "PUT t 31/00999 1 n 1"];
    // The copy would follow an original that runs at its start.
    let _clocks = [&mut copy, &mut original].map(start_with_frozen_clock);
    for (operation, node) in commits.into_iter().zip([&copy, &original]) {
        node.connect()
            .execute_for_number(&format!("COMMIT - {operation}"));
    }

    let arguments = format!("verify --address {},{}", original.address, copy.address);
    let output = run_command(&mut build_command(&arguments)).expect_status(3);

    let expected = r#"table t differs from key "07/00123" through key "31/00999""#;
    assert!(output.stderr.contains(expected), "{}", output.stderr);
    assert_eq!(copy.connect().get_info_number("snapshot_count"), 0);
}

#[test]
fn verify_passes_under_load_with_a_relay() {
    let primary = Node::create_primary("--checkpoint-interval 1MiB");
    let relay = Node::create_follower(&primary.address);
    let leaf = Node::create_follower(&relay.address);
    let load = Load::start(&primary);
    let arguments = format!("verify --address {},{}", relay.address, leaf.address);
    for _ in 0..3 {
        load.wait_for_commits(100);
        let output = run_command(&mut build_command(&arguments)).expect_status(0);
        assert!(output.stdout.contains("3 nodes are identical"));
    }
}

/// Returns the result of a `cluster` that must end by itself.
fn run_stalled_cluster(directory: &Path, follower_count: usize) -> Output {
    let stderr_path = directory.join("cluster.log");
    let mut command = build_command(&format!(
        "cluster --base-port 0 --followers {follower_count} --data-dir"
    ));
    command
        .arg(directory)
        .stdout(Stdio::null())
        .stderr(std::fs::File::create(&stderr_path).unwrap());
    let mut cluster = Process::spawn(&mut command).unwrap();
    wait_until("the cluster exits", || {
        cluster.get_exit_status().unwrap().is_some()
    });
    Output {
        status: cluster.wait_for_exit().unwrap().code(),
        stdout: String::new(),
        stderr: std::fs::read_to_string(stderr_path).unwrap(),
    }
}

#[tokio::test]
async fn cluster_fails_if_its_primary_waits_for_a_follower_that_is_not_running() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    cluster.create_table("t").await;
    cluster.run_client_command("verify").expect_status(0);
    drop(cluster);
    assert_contains(
        &run_stalled_cluster(directory.path(), 0)
            .expect_status(1)
            .stderr,
        "raise --followers",
    );
    let follower_directory = directory.path().join("follower-1");
    dump_frames(&follower_directory)[0].flip_bit();
    assert_contains(
        &run_stalled_cluster(directory.path(), 1)
            .expect_status(3)
            .stderr,
        "--reseed",
    );
}

#[test]
fn root_is_refused_among_the_files_of_another_user() {
    let directory = tempdir().unwrap();
    for name in ["node", "database"] {
        let path = directory.path().join(name);
        std::fs::write(&path, "").unwrap();
        if let Err(error) = std::os::unix::fs::chown(path, Some(54_321), None) {
            return report_skip(format_args!("it needs root: {error}"));
        }
    }
    for arguments in [
        "repair --address 127.0.0.1:0 --data-dir",
        "serve --listen 127.0.0.1:0 --data-dir",
        "backup --address 127.0.0.1:0 --repository",
    ] {
        let output = run_command(build_command(arguments).arg(directory.path()));
        assert_contains(&output.expect_status(1).stderr, "belong to user 54321");
    }
}

#[test]
fn cluster_seeds_its_first_node_after_a_promotion() {
    let directory = tempdir().unwrap();
    // Below the ephemeral ports, which other tests take at any time.
    let is_free = |port: u16| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut ports = std::iter::repeat_with(|| rand::random_range(20_000..30_000));
    let base_port = ports.find(|&port| (port..port + 3).all(is_free)).unwrap();
    let run_on_successor = |arguments: &str| {
        run_command(&mut build_command(&format!(
            "{arguments} --address 127.0.0.1:{}",
            base_port + 1
        )))
    };
    let start_cluster = || {
        let mut command = build_command(&format!(
            "cluster --followers 2 --base-port {base_port} --data-dir"
        ));
        Process::spawn(command.arg(directory.path()).stdout(Stdio::null())).unwrap()
    };
    let mut cluster = start_cluster();
    wait_until("both followers vote", || {
        run_on_successor("member list")
            .stdout
            .matches("connected")
            .count()
            == 2
    });
    let node_id = Connection::connect(&format!("127.0.0.1:{base_port}")).get_info("node_id");
    wait_until("the follower is promoted", || {
        run_on_successor("promote").status == Some(0)
    });
    let is_serving = || run_on_successor("status").stdout.matches("serving").count() == 3;
    wait_until("all nodes serve", is_serving);
    cluster.send_signal(Signal::TERM).unwrap();
    cluster.wait_for_exit().unwrap();
    std::fs::remove_dir_all(directory.path().join("primary")).unwrap();
    let mut cluster = start_cluster();
    wait_until("all nodes listen", || {
        std::net::TcpStream::connect(("127.0.0.1", base_port + 2)).is_ok()
    });
    cluster.send_signal(Signal::TERM).unwrap();
    cluster.wait_for_exit().unwrap();
    let _cluster = start_cluster();
    wait_until("the former node is removed", || {
        run_on_successor(&format!("member remove {node_id} --lost")).status == Some(0)
    });
    wait_until("all nodes serve again", is_serving);
}
