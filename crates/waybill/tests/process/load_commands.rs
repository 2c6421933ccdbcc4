//! `bench` and `demo`. No test depends on whether a latency limit is met.

use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use tempfile::tempdir;
use waybill_client::{Client, Row, Scan, Transaction};

use crate::failover::start_cluster;
use crate::harness::{Disk, Node, TestCluster, build_command, run_command, wait_until};

const SMALL_LOAD: &str = "bench --json --shipments 100 --commit-rate 500 --commit-connections 8 \
                          --read-rate 1000 --read-connections 4 --import-rows 5000 --warm-up 0";

#[test]
fn bench_gets_right_answers_while_verify_compares_the_nodes() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 2);
    let has_finished = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the load ends", || {
                cluster.run_client_command("verify").expect_status(0);
                has_finished.load(Ordering::Relaxed)
            });
        });
        let output = cluster.run_client_command(&format!("{SMALL_LOAD} --duration 4"));
        has_finished.store(true, Ordering::Relaxed);
        output
    });
    assert!(matches!(output.status, Some(0 | 4)), "{}", output.stderr);
    let summary = output.parse_json_lines().pop().unwrap();
    assert_eq!(summary["wrong_answers"]["count"], 0, "{summary}");
    assert_eq!(summary["errors"]["count"], 0, "{summary}");
    assert_eq!(summary["import_count"], 1, "{summary}");
    assert!(summary["acknowledged_commit_count"].as_u64() > Some(0));
    assert!(summary["mean_events_per_read"].as_f64() > Some(0.0));
}

#[test]
fn bench_gets_right_answers_for_every_shape_with_varied_rows_and_histories() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let shapes = ["scan", "hot-column", "any-column", "replace", "transfer"];
    let cases = ["", "--burst-factor 4 --connection-skew 1"]
        .map(|arrival_options| shapes.map(|shape| (shape, arrival_options)));
    for (shape, arrival_options) in cases.into_iter().flatten() {
        let options =
            format!("--duration 1 --rows varied --history-events 6 --drift 20 {arrival_options}");
        let output = cluster.run_client_command(&format!("{SMALL_LOAD} {options} --shape {shape}"));
        assert!(
            matches!(output.status, Some(0 | 4)),
            "{shape}: {}{}",
            output.stdout,
            output.stderr
        );
        let summary = output.parse_json_lines().pop().unwrap();
        assert_eq!(summary["errors"]["count"], 0, "{shape}: {summary}");
        assert!(summary["acknowledged_commit_count"].as_u64() > Some(0));
        assert!(summary["reads"]["rate"].as_u64() > Some(0));
    }
}

#[test]
fn merging_import_loses_no_update_of_the_load() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let output = cluster.run_client_command(&format!("{SMALL_LOAD} --duration 4 --merge-imports"));
    assert!(
        matches!(output.status, Some(0 | 4)),
        "{}{}",
        output.stdout,
        output.stderr
    );
    let summary = output.parse_json_lines().pop().unwrap();
    assert_eq!(summary["import_count"], 1, "{summary}");
}

#[tokio::test]
async fn bench_with_retention_stops_the_growth_and_still_requires_young_events() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let client = Client::connect(&cluster.addresses).await.unwrap();
    let count_rows = async |table| {
        let rows = client.scan::<Row>(&Scan::new(table, 10_000)).await;
        rows.unwrap().len() as u64
    };
    let arguments = SMALL_LOAD.replace("5000", "50");
    let output = cluster.run_client_command(&format!(
        "{arguments} --duration 5 --retention 1 --import-interval 1"
    ));
    let summary = output.parse_json_lines().pop().unwrap();
    assert_eq!(summary["wrong_answers"]["count"], 0, "{summary}");
    assert_eq!(summary["errors"]["count"], 0, "{summary}");
    assert_eq!(count_rows("shipments").await, 150);
    let commit_count = summary["acknowledged_commit_count"].as_u64().unwrap();
    assert!(count_rows("events").await < commit_count);

    let mut transaction = Transaction::new();
    transaction.delete_range("events", "A", "Z");
    client.commit(&transaction).await.unwrap();
    let output = cluster.run_client_command(&format!("{arguments} --duration 1 --retention 3600"));
    let summary = output.expect_status(1).parse_json_lines().pop().unwrap();
    assert_eq!(summary["verdict"], "wrong_answers");
}

#[tokio::test]
async fn bench_reports_missing_events() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 0);
    let arguments = format!("{SMALL_LOAD} --duration 1");
    cluster.run_client_command(&arguments);
    let client = Client::connect(&cluster.addresses).await.unwrap();
    let events = client.scan::<Row>(&Scan::new("events", 1)).await;
    assert_eq!(events.unwrap().len(), 1);
    let mut transaction = Transaction::new();
    transaction.delete_range("events", "A", "Z");
    client.commit(&transaction).await.unwrap();

    let output = cluster.run_client_command(&arguments).expect_status(1);
    let summary = output.parse_json_lines().pop().unwrap();
    assert_eq!(summary["verdict"], "wrong_answers");
    let description = summary["wrong_answers"]["first"].as_str().unwrap();
    assert!(
        description.contains("contradicts scan_count"),
        "{description}"
    );
}

#[test]
fn bench_continues_after_a_node_dies_or_freezes() {
    for (node_index, signal) in [
        (0, Signal::KILL),
        (0, Signal::STOP),
        (1, Signal::KILL),
        (1, Signal::STOP),
    ] {
        let nodes: [Node; 3] = start_cluster(1, "");
        let mut command = build_command(&format!("{SMALL_LOAD} --duration 5"));
        command.args(["--address", &nodes[0].address]);
        let output = std::thread::scope(|scope| {
            let bench = scope.spawn(|| run_command(&mut command));
            wait_until("the load has begun", || {
                nodes[2]
                    .connect()
                    .execute("READ SCAN events LIMIT 20")
                    .matches("detail")
                    .count()
                    == 20
            });
            nodes[node_index].send_signal(signal);
            bench.join().unwrap()
        });
        let summary = output.expect_status(4).parse_json_lines().pop().unwrap();
        assert!(summary["errors"]["count"].as_u64() > Some(0), "{summary}");

        // A read or commit that had stayed with the failed node would have no reply.
        for traffic in ["commits", "reads"] {
            assert_eq!(summary[traffic]["unanswered_count"], 0, "{summary}");
        }
    }
}

#[test]
fn bench_measures_the_lag_of_a_follower_that_answers_but_exposes_no_commit() {
    let Some(disk) = Disk::mount_faulty() else {
        return;
    };
    let primary = Node::create_primary("");
    let follower = Node::create_follower_on(disk, &primary.address, "--no-vote");
    let mut command = build_command(&format!("{SMALL_LOAD} --duration 6 --import-interval 0"));
    command.args(["--address", &primary.address]);
    let output = std::thread::scope(|scope| {
        let bench = scope.spawn(|| run_command(&mut command));
        let mut connection = follower.connect();
        wait_until("the follower has a heartbeat", || {
            (connection.execute("READ GET heartbeat 0")).contains("sequence")
        });
        let hold = follower.disk.get_file_system().hold_syncs("wal/");
        wait_until("the follower lags by 4 s", || {
            connection.get_info_number("lag_ms") > 4000
        });
        drop(hold);
        bench.join().unwrap()
    });
    // A probe that the primary answers instead returns after the 1 s for which `MINLSN` waits.
    let summary = output.expect_status(4).parse_json_lines().pop().unwrap();
    assert!(
        summary["lag_ms"]["max"].as_f64() > Some(2500.0),
        "{summary}"
    );
}

#[test]
fn demo_passes_and_removes_its_directory() {
    let directory = tempdir().unwrap();
    let mut command = build_command("demo --commit-rate 500 --import-rows 50000");
    // The demo ignores the settings of a real cluster.
    command.env("WAYBILL_TLS_CA", "missing.pem");
    let output = run_command(command.env("TMPDIR", directory.path())).expect_status(0);
    assert!(output.stdout.contains("checks passed"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
