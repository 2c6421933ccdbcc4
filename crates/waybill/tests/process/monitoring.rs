//! The HTTP listener: metrics, probes, access control, and the status page in a browser.

use base64::prelude::{BASE64_STANDARD, Engine};
use waybill_client::Connector;

use crate::harness::{
    Browser, Disk, Node, Proxy, Secrets, assert_contains, flip_bit, send_http_request, wait_until,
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
fn example_alerts_use_only_existing_metrics() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");
    let alerts = std::fs::read_to_string(path).unwrap();
    let metrics = Node::create_primary(HTTP_OPTION)
        .fetch_page("/metrics")
        .body;
    let words = alerts.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("waybill_")).collect();
    assert!(names.len() > 10);
    for name in names {
        let is_defined = |line: &str| line.split([' ', '{']).next() == Some(name);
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
fn primary_with_low_disk_is_ready_only_for_reads() {
    let mut primary = Node::create_primary(HTTP_OPTION);
    primary.kill();
    primary.arguments += " --disk-reserve 1000PiB";
    primary.start();
    assert_eq!(primary.fetch_page("/ready").status, 200);
    wait_for_page(&primary, "/ready/primary", 503, "--disk-reserve");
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
    }
}

#[test]
fn status_page_follows_the_cluster_and_shows_markup_as_text() {
    let Some(browser) = Browser::start() else {
        return;
    };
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
    browser.wait_for_text("#notice", "Not ready: the lag is");
    assert_contains(&browser.get_text("#charts"), "Lag");
    assert!(
        browser
            .evaluate("document.querySelector('injected')")
            .is_null()
    );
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
