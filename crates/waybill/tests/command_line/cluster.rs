//! `init`, `serve`, `cluster`, `status` and `verify`.

use rustix::process::Signal;
use tempfile::tempdir;

use crate::harness::{
    TestCluster, build_command, is_running, run_command, run_in_directory, send_signal, wait_until,
};
use crate::wal::flip_bit_in_last_frame;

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
fn cluster_restarts_a_killed_node_and_stops_on_sigint() {
    let directory = tempdir().unwrap();
    let mut cluster = TestCluster::start(directory.path(), 2);
    send_signal(cluster.pids[0], Signal::KILL);
    wait_until(|| !is_running(cluster.pids[0]));
    wait_until(|| {
        let output = cluster.run_client_command("status --json");
        output.status == Some(0) && output.parse_json_lines().len() == 3
    });
    let nodes = cluster
        .run_client_command("status --json")
        .parse_json_lines();
    assert_eq!(nodes[0]["role"], "primary");
    assert_eq!(nodes[0]["address"], *cluster.addresses[0]);
    let output = cluster.run_client_command("verify").expect_status(0);
    assert!(output.stdout.contains("3 nodes are identical"));

    assert_eq!(cluster.stop_with_signal(Signal::INT), Some(0));
    // This takes the lock of the directory, so it shows that the node has exited.
    for name in ["primary", "follower-1", "follower-2"] {
        run_in_directory("wal verify", &directory.path().join(name)).expect_status(0);
    }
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
    wait_until(|| !cluster.pids.iter().copied().any(is_running));
}

#[tokio::test]
async fn cluster_does_not_restart_a_corrupt_node() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 0);
    cluster.create_table("t").await;
    drop(cluster);
    flip_bit_in_last_frame(&directory.path().join("primary"));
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

#[tokio::test]
async fn verify_reports_nodes_that_differ() {
    let directories = [tempdir().unwrap(), tempdir().unwrap()];
    let clusters =
        (directories.each_ref()).map(|directory| TestCluster::start(directory.path(), 0));
    for (cluster, table) in clusters.iter().zip(["a", "b"]) {
        cluster.create_table(table).await;
    }
    let addresses = clusters.each_ref().map(|cluster| &*cluster.addresses[0]);
    let output = run_command(build_command("verify --address").arg(addresses.join(",")));
    assert!(output.expect_status(3).stderr.contains("the nodes differ"));
}
