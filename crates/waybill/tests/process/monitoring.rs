//! The HTTP listener: metrics, probes, access control, and the status page in a browser.

use std::io::Write;
use std::net::TcpStream;

use base64::prelude::{BASE64_STANDARD, Engine};
use waybill_client::Connector;
use waybill_faultfs::{Fault, Operation};

use crate::harness::{
    ASYNCHRONOUS, Browser, Disk, Node, Proxy, Secrets, assert_contains, build_command, flip_bit,
    send_http_request, send_signal, wait_until,
};

const HTTP_OPTION: &str = "--http-listen 127.0.0.1:0";
/// An advertised address is free text that another process chooses.
const MARKUP: &str = r#"<injected>"quoted"\x:1"#;

fn start_follower(upstream_address: &str, arguments: &str) -> Node {
    let arguments = format!("{HTTP_OPTION} {arguments}");
    Node::create_follower_on(Disk::create_plain(), upstream_address, &arguments)
}

#[track_caller]
fn wait_for_page(node: &Node, path: &str, status: u16, expected: &str) {
    wait_until(&format!("{path} returns {status} {expected}"), || {
        let response = node.fetch_page(path);
        response.status == status && response.body.contains(expected)
    });
}

#[test]
fn metrics_count_every_request_of_every_thread() {
    let primary = Node::create_primary(HTTP_OPTION);
    let follower = start_follower(&primary.address, &format!("--no-vote --advertise {MARKUP}"));
    let initial_count = primary.fetch_metric("commits_total");
    for mut client in [(); 4].map(|()| primary.connect()) {
        let mut requests = vec!["COMMIT - INCR t a n 1"; 25];
        requests.extend([
            "COMMIT - INSERT t a 0",
            "READ GET t a",
            "READ GET missing a",
            "NOSUCH",
        ]);
        client.send(&requests);
        requests.iter().for_each(|_| drop(client.receive()));
    }
    let lsn = primary.connect().execute_for_number("IMPORT.BEGIN");
    follower.connect().execute("COMMIT - PUT t a 0");

    for (series, expected) in [
        ("commits_total", initial_count + 100.0),
        ("commit_duration_seconds_count", initial_count + 100.0),
        (
            r#"commit_duration_seconds_bucket{le="+Inf"}"#,
            initial_count + 100.0,
        ),
        ("reads_total", 8.0),
        ("read_duration_seconds_count", 8.0),
        (r#"table_rows{table="t"}"#, 1.0),
        ("health", 0.0),
        (r#"errors_total{code="CONFLICT"}"#, 4.0),
        (r#"errors_total{code="ERR"}"#, 8.0),
        (r#"errors_total{code="TRUNCATED"}"#, 0.0),
        ("open_imports", 1.0),
        ("applied_lsn", lsn as f64),
        ("followers", 1.0),
        ("writable", 1.0),
    ] {
        assert_eq!(primary.fetch_metric(series), expected, "{series}");
    }
    assert!(primary.fetch_metric("commit_duration_seconds_sum") > 0.0);
    assert!(primary.fetch_metric("disk_available_bytes") > 0.0);
    assert_eq!(
        follower.fetch_metric(r#"errors_total{code="READONLY"}"#),
        1.0
    );
    let node_id = follower.connect().get_info("node_id");
    let labels = format!(r#"follower="<injected>\"quoted\"\\x:1",node_id="{node_id}""#);
    wait_for_page(
        &primary,
        "/metrics",
        200,
        &format!("follower_applied_lsn{{{labels}}} {lsn}\n"),
    );
}

#[test]
fn example_alerts_and_dashboard_use_only_existing_metrics() {
    let queries = concat!(
        include_str!("../../../../deploy/alerts.yml"),
        include_str!("../../../../deploy/grafana-dashboard.json")
    );
    let metrics = Node::create_primary(HTTP_OPTION)
        .fetch_page("/metrics")
        .body;
    let words = queries.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("waybill_")).collect();
    assert!(names.len() > 10);
    for name in names {
        let is_defined =
            |line: &str| line.trim_start_matches("# TYPE ").split([' ', '{']).next() == Some(name);
        assert!(metrics.lines().any(is_defined), "{name}");
    }
}

#[test]
fn readiness_follows_seeding_and_lag_while_health_stays() {
    let primary = Node::create_primary(HTTP_OPTION);
    let proxy = Proxy::start(&primary.address);
    let arguments = format!(
        "--follow {} {HTTP_OPTION} --ready-max-lag 500ms",
        proxy.address
    );
    let mut follower = Node::new(Disk::create_plain(), &arguments);
    proxy.pause();
    follower.spawn();
    assert_eq!(follower.fetch_page("/ready").status, 503);
    assert_eq!(follower.fetch_page("/health").status, 200);
    assert_eq!(follower.fetch_metric("lag_seconds"), f64::INFINITY);

    proxy.resume();
    wait_for_page(&follower, "/ready", 200, "ok");
    wait_for_page(&follower, "/ready/primary", 503, "not the primary");
    assert_eq!(primary.fetch_page("/ready/primary").status, 200);

    // The follower knows the primary's own address, so a silent proxy alone would not cut it off.
    primary.send_signal(rustix::process::Signal::STOP);
    wait_for_page(&follower, "/ready", 503, "above 500ms");
    assert_eq!(follower.fetch_page("/health").status, 200);
    primary.send_signal(rustix::process::Signal::CONT);
    wait_for_page(&follower, "/ready", 200, "ok");
}

#[test]
fn followers_stay_ready_without_a_primary_while_they_are_a_majority() {
    let primary = Node::create_primary(&format!("{HTTP_OPTION} {ASYNCHRONOUS}"));
    let config_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&config_file, "ready-max-lag = '1h'").unwrap();
    let (address, path) = (&primary.address, config_file.path().display());
    let arguments = format!("--follow {address} {HTTP_OPTION} --config {path}");
    let followers = [(); 2].map(|()| {
        let mut follower = Node::new(Disk::create_plain(), &arguments);
        follower.spawn();
        follower
    });
    for follower in &followers {
        wait_for_page(follower, "/status.json", 200, r#""voter_count":"3""#);
        wait_for_page(follower, "/ready", 200, "ok");
    }

    primary.send_signal(rustix::process::Signal::STOP);
    for follower in &followers {
        // The time until the outage is confirmed counts as lag, and depends on the machine's load.
        let mut connection = follower.connect();
        wait_until("the lag no longer counts", || {
            let lag_ms = connection.get_info_number("lag_ms");
            std::fs::write(&config_file, format!("ready-max-lag = '{lag_ms}ms'")).unwrap();
            assert_contains(&connection.execute("CONFIG RELOAD"), "applied");
            wait_for_page(follower, "/status.json", 200, ", above ");
            follower.fetch_page("/ready").status == 200
        });
    }
    followers[1].send_signal(rustix::process::Signal::STOP);
    wait_for_page(&followers[0], "/ready", 503, ", above ");
    followers[1].send_signal(rustix::process::Signal::CONT);
    wait_for_page(&followers[0], "/ready", 200, "ok");
}

#[test]
fn primary_with_low_disk_is_ready_only_for_reads() {
    let mut primary = Node::create_primary(HTTP_OPTION);
    primary.kill();
    primary.arguments += " --disk-reserve 1000PiB";
    primary.start();
    assert_eq!(primary.fetch_page("/ready").status, 200);
    wait_for_page(&primary, "/ready/primary", 503, "--disk-reserve");
}

#[test]
fn asynchronous_primary_stays_ready_without_its_follower() {
    let primary = Node::create_primary(&format!("{HTTP_OPTION} --ready-max-lag 100ms"));
    Node::create_follower(&primary.address).kill();
    wait_until("the primary is unconfirmed", || {
        primary.fetch_metric("lag_seconds") > 0.1
    });

    primary.connect().put_rows("a", 1);

    assert_eq!(primary.fetch_page("/ready").status, 200);
    assert_eq!(primary.fetch_page("/ready/primary").status, 200);
    assert_eq!(primary.fetch_metric("writable"), 1.0);
}

#[test]
fn primary_is_failing_while_its_quorum_has_a_low_disk() {
    let primary = Node::create_primary(HTTP_OPTION);
    let mut follower = Node::create_follower(&primary.address);
    primary.connect().execute_for_number("CLUSTER.SYNC 1");
    follower.kill();
    follower.arguments += &format!(
        " --disk-reserve {}B",
        2.0 * primary.fetch_metric("disk_available_bytes")
    );
    follower.spawn();

    wait_for_page(&primary, "/ready/primary", 503, "--disk-reserve");
    assert_eq!(primary.connect().get_info("health"), "failing");
}

#[test]
fn primary_is_failing_while_a_sync_blocks_a_commit_whose_client_has_gone() {
    let Some(primary) = Node::create_faulty_primary(HTTP_OPTION) else {
        return;
    };
    let hold = primary.disk.get_file_system().hold_syncs("witness");
    primary.connect().send(&["COMMIT - PUT t a 0"]);

    wait_for_page(&primary, "/ready/primary", 503, "commits are blocked");
    assert_eq!(primary.connect().get_info("health"), "failing");
    assert!(primary.fetch_metric("write_stall_seconds") >= 5.0);

    drop(hold);
    wait_for_page(&primary, "/ready/primary", 200, "ok");
    assert_eq!(primary.connect().get_info("health"), "ok");
}

#[test]
fn node_is_degraded_while_its_checkpoints_fail() {
    let Some(primary) = Node::create_faulty_primary("") else {
        return;
    };
    let (mut client, file_system) = (primary.connect(), primary.disk.get_file_system());
    client.put_rows("a", 1);
    file_system.inject_fault(Fault::new(Operation::Create, ".sst").with_failure_count(u64::MAX));

    client.send(&["DB.CHECKPOINT"]);

    primary.wait_for_info("health", "degraded");
    assert_contains(
        &primary.connect().get_info("problem0"),
        "background work is failing",
    );
    file_system.clear_faults();
    client.send(&["DB.CHECKPOINT"]);
    primary.wait_for_info("health", "ok");
}

#[test]
fn slow_log_names_each_slow_read_of_a_pipeline() {
    let primary = Node::create_primary("--slow-log-threshold 0s");
    let mut client = primary.connect();
    client.send(&["READ GET t a", "READ SCAN t LIMIT 9", "SLOWLOG GET"]);
    let [_, _, slow_log] = [(); 3].map(|()| client.receive());
    assert_contains(&slow_log, "[READ SCAN t LIMIT 9]");
}

#[test]
fn health_fails_on_corruption_and_on_a_halt() {
    let primary = Node::create_primary(&format!("{HTTP_OPTION} --scrub-interval 50ms"));
    let mut client = primary.connect();
    client.put_rows("a", 500);
    client.execute_for_number("DB.CHECKPOINT");
    assert_eq!(primary.fetch_page("/health").status, 200);
    assert_eq!(primary.fetch_metric("corrupt"), 0.0);

    flip_bit(
        &primary.disk.list_files("store", ".sst").pop().unwrap(),
        200_000,
    );

    wait_for_page(&primary, "/health", 503, "stored data is damaged");
    assert_eq!(primary.fetch_metric("corrupt"), 1.0);
    let arguments = format!("--follow {} {HTTP_OPTION}", primary.address);
    let mut follower = Node::new(Disk::create_plain(), &arguments);
    follower.spawn();
    wait_for_page(&follower, "/health", 503, "halted");
    wait_for_page(&follower, "/ready", 503, "halted");
    assert_eq!(follower.fetch_metric("halted"), 1.0);
}

#[test]
fn refuses_unknown_host_names_and_writes() {
    assert_eq!(Node::create_primary("").http_url, "");
    let node = Node::create_primary(&format!(
        "{HTTP_OPTION} --advertise db1.test:7400 --http-allow-host a.test,b.test"
    ));
    for (request_line, host, expected) in [
        ("GET /metrics", "localhost:7480", 200),
        ("GET /metrics", "[::1]:7480", 200),
        ("GET /metrics", "DB1.test", 200),
        ("GET /metrics?a=1", "b.test:80", 200),
        ("GET /metrics", "rebound.test:7480", 421),
        ("GET /health", "localhost.rebound.test", 421),
        ("GET /", "127.0.0.1.rebound.test", 421),
        ("POST /metrics", "localhost", 405),
        ("GET /../Cargo.toml", "localhost", 404),
    ] {
        let request = format!("{request_line} HTTP/1.1\r\nHost: {host}\r\n\r\n");
        let response = send_http_request(&Connector::default(), node.get_http_address(), &request);
        assert_eq!(response.status, expected, "{request}");
        assert_contains(
            &response.head,
            "content-security-policy: default-src 'none'",
        );
    }
}

#[test]
fn secured_node_needs_https_and_a_password_except_for_probes() {
    let secrets = Secrets::generate();
    let mut node = secrets.start_node("");
    node.kill();
    node.arguments += &format!(
        " --http-listen {}:0",
        node.address.split_once(':').unwrap().0
    );
    node.spawn();
    secrets.wait_until_serving(&node);
    assert!(node.http_url.starts_with("https://"));
    assert_eq!(
        node.fetch_page("/health").body,
        "this port accepts only https.\n"
    );

    for (path, credentials, expected) in [
        ("/health", "", 200),
        ("/ready", "", 200),
        ("/", "", 401),
        ("/status.json", "read:wrong", 401),
        ("/metrics", "read-s3cret", 401),
        ("/metrics", "read:read-s3cret", 200),
        ("/status.json", ":admin-s3cret", 200),
    ] {
        let token = BASE64_STANDARD.encode(credentials);
        let request = format!("GET {path} HTTP/1.0\r\nAuthorization: Basic {token}\r\n\r\n");
        let response = send_http_request(
            &secrets.get_tls_connector(),
            node.get_http_address(),
            &request,
        );
        assert_eq!(response.status, expected, "{path} {credentials}");
        assert_eq!(
            response.head.contains("www-authenticate: basic"),
            expected == 401
        );
        assert!(!response.body.contains("s3cret"));
        if (path, expected) == ("/metrics", 200) {
            assert_contains(&response.body, "errors_total{code=\"WRONGPASS\"} 3\n");
        }
    }
}

#[test]
fn status_page_follows_the_cluster_and_shows_markup_as_text() {
    let Some(browser) = Browser::start() else {
        return;
    };
    browser.emulate_screen(1280, 800);
    let mut primary = Node::create_primary(HTTP_OPTION);
    browser.open_url(&primary.http_url);
    browser.wait_for_text("header", &format!("{} primary serving", primary.address));
    browser.wait_for_text("#errors", "None");

    let follower = start_follower(&primary.address, &format!("--no-vote --advertise {MARKUP}"));
    let mut client = primary.connect();
    client.execute("COMMIT - UPDATE t missing 0");
    let lsn = client.execute_for_number("IMPORT.BEGIN");
    browser.wait_for_text(
        "#topology",
        &format!("{MARKUP} follower streaming {lsn} {lsn} 0"),
    );
    browser.wait_for_text("#activity", "Open imports 1");
    browser.wait_for_text("#errors", "CONFLICT 1");
    assert!(
        browser
            .evaluate("document.querySelector('injected')")
            .is_null()
    );
    wait_until("the commit rate and latency are drawn", || {
        client.put_rows("a", 1);
        let figures = "[...document.querySelectorAll('.chart strong')].slice(0, 3)";
        browser.evaluate(&format!(
            "{figures}.every(e => parseFloat(e.textContent) > 0)"
        )) == true
    });

    primary.kill();
    browser.wait_for_text("#notice", "The node does not answer");

    browser.open_url(&follower.http_url);
    browser.wait_for_text(
        "#topology",
        &format!("{} primary disconnected", primary.address),
    );
    browser.wait_for_text("#notice", "The lag is");
    assert_contains(&browser.get_text("#charts"), "Lag");
    assert!(
        browser
            .evaluate("document.querySelector('injected')")
            .is_null()
    );
}

#[test]
fn status_page_shows_absent_voters_and_blocked_commits_at_the_width_of_a_phone() {
    let Some(browser) = Browser::start() else {
        return;
    };
    let primary = Node::create_primary(HTTP_OPTION);
    let mut followers = [(); 2].map(|()| Node::create_follower(&primary.address));
    let mut client = primary.connect();
    client.execute_for_number("CLUSTER.SYNC 1");
    client.put_rows("a", 1200);
    browser.emulate_screen(390, 844);
    browser.open_url(&primary.http_url);
    browser.wait_for_text("#tables", "t 1,200");
    browser.wait_for_text("#health", "ok");
    browser.wait_for_text("#quorum", "voters: 3 · synchronous followers: 1");

    followers[0].kill();
    browser.wait_for_text("#health", "degraded");
    browser.wait_for_text("#topology", &format!("{} absent", followers[0].address));

    followers[1].send_signal(rustix::process::Signal::STOP);
    browser.wait_for_text("#health", "failing");
    browser.wait_for_text("#notice", "Commits are blocked");
    assert_contains(&browser.get_text("#notice"), &followers[1].address);
    let is_in_view = "document.documentElement.scrollWidth <= 390 \
        && document.querySelector('#topology').getBoundingClientRect().bottom <= 844";
    assert_eq!(browser.evaluate(is_in_view), true);
    assert_eq!(primary.fetch_metric("health"), 2.0);
}

#[test]
fn status_page_loads_with_a_password() {
    let Some(browser) = Browser::start() else {
        return;
    };
    let (secrets, mut primary) = (Secrets::generate(), Node::create_primary(HTTP_OPTION));
    primary.kill();
    primary.arguments += &format!(" {}", secrets.get_password_options());
    primary.spawn();

    browser.open_url(&primary.http_url.replace("//", "//read:read-s3cret@"));

    browser.wait_for_text("header", "primary serving");
}

#[test]
fn operator_finds_clients_their_slow_requests_and_their_deletions() {
    let primary = Node::create_primary(&format!("{HTTP_OPTION} --slow-log-threshold 0s"));
    let mut client = primary.connect();
    let mut operator = primary.connect();
    client.execute("CLIENT SETNAME depot\n7");
    client.put_rows("a", 300);
    client.execute("DB.CHECKPOINT");
    assert!(operator.execute("TABLE.STATS").starts_with("[[t 300 3"));
    let lsn = client.execute("COMMIT - PUT t DELETERANGE 0 deleterange t a b");
    client.execute("READ GET t a\x01");
    client.execute("TABLE.DROP - absent");

    let list = operator.execute("CLIENT LIST");
    let line = list
        .lines()
        .find(|line| line.contains(" name=depot_7 "))
        .unwrap();
    assert!(line.ends_with(" tot-cmds=6"), "{line}");
    let identity = line.split(" age=").next().unwrap();
    let slow_log = operator.execute("SLOWLOG GET 3");
    assert_eq!(slow_log.matches("depot_7").count(), 3);
    assert_contains(&slow_log, r"[READ GET t a\x01]");
    assert_contains(&slow_log, &format!("lsn={lsn} "));
    for expected in [
        format!(r#"DELETERANGE requested table="t" from="a" before="b" client={identity}"#),
        format!(r#"TABLE.DROP requested table="absent" client={identity}"#),
    ] {
        primary.wait_for_log_line(&expected);
    }

    let kill = format!(
        "CLIENT KILL ID {}",
        &identity[3..identity.find(' ').unwrap()]
    );
    assert_eq!(operator.execute(&kill), "1");
    client.assert_closed();
    wait_until("the client is gone", || operator.execute(&kill) == "0");
    assert_eq!(operator.execute("BACKUP.REPORT 7"), "OK");
    assert_eq!(primary.fetch_metric("backup_lsn"), 7.0);
    assert!(primary.fetch_metric("backup_age_seconds") < 120.0);
}

#[test]
fn node_serves_and_exits_while_nobody_reads_its_output() {
    let mut node = Node::create_primary("");
    node.kill();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'\n'; capacity]).unwrap();
    let mut process = build_command(&format!("serve --listen {} --data-dir", node.address))
        .arg(node.disk.get_data_directory())
        .stdout(writer.try_clone().unwrap())
        .stderr(writer)
        .spawn()
        .unwrap();
    wait_until("the node listens", || {
        TcpStream::connect(&node.address).is_ok()
    });
    node.wait_for_info("state", "serving");

    // Each of these logs 4 kB, which overfills the queue.
    let mut client = node.connect();
    for _ in 0..400 {
        let reply = client.execute(&format!("TABLE.DROP - {}", "x".repeat(4000)));
        assert!(reply.starts_with("ERR"), "{reply}");
    }
    client.put_rows("a", 1);

    send_signal(process.id() as i32, rustix::process::Signal::TERM);
    wait_until("the node exits", || process.try_wait().unwrap().is_some());
    assert_eq!(process.wait().unwrap().code(), Some(0));
}

#[test]
fn probes_answer_the_options_request_of_haproxy() {
    let primary = Node::create_primary("--http-listen 127.0.0.1:0");
    let arguments = "--no-vote --http-listen 127.0.0.1:0";
    let follower = Node::create_follower_on(Disk::create_plain(), &primary.address, arguments);
    for (node, expected) in [(&primary, 200), (&follower, 503)] {
        let request = "OPTIONS /ready/primary HTTP/1.0\r\n\r\n";
        let response = send_http_request(&Connector::default(), node.get_http_address(), request);
        assert_eq!(response.status, expected);
    }
}
