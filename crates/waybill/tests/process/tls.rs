//! TLS between clients, subcommands and nodes.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::AsRawFd;

use tempfile::tempdir;
use waybill_client::{Client, ColumnType, Connection, Connector, ErrorCode, Row, Transaction};

use crate::harness::{
    Disk, Node, Output, Secrets, TestCluster, assert_contains, build_command, check_repeatedly,
    run_command, run_in_directory, wait_until,
};

fn run_client(secrets: &Secrets, role: &str, node: &Node, arguments: &str) -> Output {
    let (address, options) = (&node.address, secrets.get_client_options(role));
    run_command(&mut build_command(&format!(
        "{arguments} --address {address} {options}"
    )))
}

#[tokio::test]
async fn large_rows_reach_clients_and_followers_across_a_restart() {
    let secrets = Secrets::generate();
    let mut primary = secrets.start_node("");
    let connector = secrets.get_connector("write");
    let client = Client::connect_with([&primary.address], &connector)
        .await
        .unwrap();
    client
        .create_table("t", &[("s", ColumnType::Text)], None)
        .await
        .unwrap();
    // Far more than the buffers of TLS and of the sockets hold, so that both sides must flush.
    let text = "x".repeat(4_000_000);
    let put_row = async |key: &str| {
        let mut transaction = Transaction::new();
        transaction.put("t", key, &[("s", text.as_str().into())]);
        client.commit(&transaction).await.unwrap()
    };
    put_row("seeded").await;
    run_client(&secrets, "admin", &primary, "verify").expect_status(0);
    let follower = secrets.start_node(&format!("--follow {}", primary.address));

    primary.kill();
    primary.spawn();
    let lsn = put_row("streamed").await;

    let reader = Client::connect_with([&follower.address], &secrets.get_connector("read")).await;
    let reader = reader.unwrap();
    reader.observe_lsn(lsn);
    let reads = ["seeded", "streamed"]
        .repeat(4)
        .into_iter()
        .map(|key| reader.get::<Row>("t", key));
    for row in futures_util::future::try_join_all(reads).await.unwrap() {
        assert!(row.unwrap().get::<String>("s").unwrap() == text);
    }
    let error = reader
        .commit(Transaction::new().delete("t", "seeded"))
        .await
        .unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NoPermission));
    assert!(!format!("{reader:?}").contains("s3cret"));
    let output = run_client(&secrets, "admin", &follower, "verify").expect_status(0);
    assert_contains(&output.stdout, "2 nodes are identical");
}

#[tokio::test]
async fn client_refuses_unverified_node_and_explains_mismatch() {
    let (secrets, other_secrets) = (Secrets::generate(), Secrets::generate());
    let (node, plain_node) = (secrets.start_node(""), Node::create_primary(""));
    let mut misnamed_node = Node::create_primary("");
    misnamed_node.kill();
    misnamed_node.arguments = secrets.issue_tls_options("other.test");
    misnamed_node.spawn();

    for (node, connector, expected) in [
        (&node, other_secrets.get_connector("read"), "UnknownIssuer"),
        (
            &misnamed_node,
            secrets.get_connector("read"),
            "not valid for name",
        ),
        (
            &plain_node,
            secrets.get_connector("read"),
            "may not have TLS enabled",
        ),
        (&node, Connector::default(), "accepts only TLS"),
        (&node, secrets.get_tls_connector(), "NOAUTH"),
        (&node, secrets.get_connector("wrong"), "WRONGPASS"),
    ] {
        let fetch = async {
            Connection::connect_with(&node.address, &connector)
                .await?
                .get_info()
                .await
        };
        assert_contains(&fetch.await.unwrap_err().to_string(), expected);
    }
}

#[tokio::test]
async fn client_reports_wrong_password_although_a_node_is_down() {
    let secrets = Secrets::generate();
    let (mut stopped_node, node) = (secrets.start_node(""), secrets.start_node(""));
    stopped_node.kill();
    let addresses = [&stopped_node.address, &node.address];
    let result = Client::connect_with(addresses, &secrets.get_connector("wrong")).await;
    let code = result.err().and_then(|error| error.get_code());
    assert_eq!(code, Some(ErrorCode::WrongPassword));
}

#[test]
fn tail_needs_read_role_and_backup_and_repair_need_admin_role() {
    let (secrets, directory) = (Secrets::generate(), tempdir().unwrap());
    let mut primary = secrets.start_node("");
    let follower = secrets.start_node(&format!("--follow {}", primary.address));
    wait_until("the follower serves", || {
        run_client(&secrets, "admin", &follower, "verify").status == Some(0)
    });
    run_client(&secrets, "read", &follower, "tail --after 0 --once").expect_status(0);
    let backup = format!(
        "backup --no-discovery --repository {}",
        directory.path().display()
    );
    assert_contains(
        &run_client(&secrets, "write", &follower, &backup)
            .expect_status(1)
            .stderr,
        "NOPERM",
    );
    run_client(&secrets, "admin", &follower, &backup).expect_status(0);

    primary.kill();
    primary.dump_frames()[0].flip_bit();
    let repair = format!(
        "repair --data-dir {}",
        primary.disk.get_data_directory().display()
    );
    assert_contains(
        &run_client(&secrets, "write", &follower, &repair)
            .expect_status(1)
            .stderr,
        "NOPERM",
    );
    assert_contains(
        &run_client(&secrets, "admin", &follower, &repair)
            .expect_status(0)
            .stdout,
        "repaired through LSN",
    );
}

#[test]
fn follower_refuses_unverified_or_plain_upstream() {
    let (secrets, other_secrets) = (Secrets::generate(), Secrets::generate());
    for upstream in [other_secrets.start_node(""), Node::create_primary("")] {
        let mut follower = secrets.prepare_node(&format!("--follow {}", upstream.address));
        // Without `--tls-ca`, the follower must not fall back to plain text either.
        let ca_option = format!("--tls-ca {}", secrets.get_path("ca.pem"));
        follower.arguments = follower.arguments.replace(&ca_option, "");
        follower.spawn();
        wait_until("the follower reports the handshake", || {
            let output = run_client(&secrets, "read", &follower, "status --no-discovery");
            output.stdout.contains("the TLS handshake failed")
        });
    }
}

#[tokio::test]
async fn secured_cluster_elects_a_new_primary() {
    let secrets = Secrets::generate();
    let mut primary = secrets.start_node("");
    let followers = [(); 2].map(|()| secrets.start_node(&format!("--follow {}", primary.address)));
    wait_until("all nodes are voters", || {
        let output = run_client(&secrets, "read", &primary, "status --json --no-discovery");
        output.parse_json_lines()[0]["voter_count"] == 3
    });
    run_client(&secrets, "admin", &primary, "member sync-followers 1").expect_status(0);
    run_client(&secrets, "admin", &primary, "verify").expect_status(0);
    let addresses = followers.iter().map(|follower| &follower.address);
    let client = Client::connect_with(addresses, &secrets.get_connector("write"))
        .await
        .unwrap();
    let old_lsn = client.create_table("t", &[], None).await.unwrap();

    primary.kill();

    assert!(
        client
            .commit(Transaction::new().put("t", "a", &[]))
            .await
            .unwrap()
            > old_lsn
    );
}

#[test]
fn unfinished_handshake_times_out() {
    let mut node = Node::create_primary("");
    node.kill();
    let secrets = Secrets::generate();
    node.arguments = format!(
        "--auth-timeout 100ms {}",
        secrets.issue_tls_options("node.test")
    );
    node.spawn();
    let mut client = node.connect();
    client.send_bytes(&[22, 3, 1]);
    client.assert_closed();
}

#[test]
fn unfinished_handshakes_take_little_memory_and_keep_out_no_client() {
    const CONNECTION_COUNT: u64 = 600;
    let secrets = Secrets::generate();
    let node = secrets.start_node("--auth-timeout 1h --memory-limit 512MiB");
    // The first 64,000 bytes of a ClientHello of 65,000, in four records.
    let mut record = [&[22, 3, 1, 0x3e, 0x80][..], &[1, 0, 0xfd, 0xe8]].concat();
    record.resize(5 + 16_000, 3);
    let initial_bytes = node.get_peak_memory_bytes();

    let start_handshake = |_| {
        let mut client = node.connect();
        client.send_bytes(&record.repeat(4));
        client
    };
    let _clients: Vec<_> = (0..CONNECTION_COUNT).map(start_handshake).collect();

    secrets.wait_until_serving(&node);
    check_repeatedly(|| {
        let added_bytes = node.get_peak_memory_bytes().saturating_sub(initial_bytes);
        assert!(added_bytes < CONNECTION_COUNT * 64_000, "{added_bytes}");
    });
}

#[test]
fn refuses_key_of_another_certificate() {
    let secrets = Secrets::generate();
    secrets.issue_tls_options("b.test");
    let options = secrets
        .issue_tls_options("a.test")
        .replace("a.test.key", "b.test.key");
    let disk = Disk::create_plain();
    let arguments = format!("serve --listen 127.0.0.1:0 {options}");
    let output = run_in_directory(&arguments, &disk.get_data_directory()).expect_status(2);
    assert_contains(&output.stderr, "b.test.key: it is no key for");
}

#[test]
fn client_subcommands_work_on_a_secured_cluster() {
    let (secrets, directory) = (Secrets::generate(), tempdir().unwrap());
    let tls_options = secrets.issue_tls_options("127.0.0.1");
    let serve_options = format!("{tls_options} {}", secrets.get_password_options());
    let cluster = TestCluster::start_with(directory.path(), 1, &serve_options);
    let run = |role, arguments: &str| {
        cluster.run_client_command(&format!("{arguments} {}", secrets.get_client_options(role)))
    };

    let load = "bench --json --shipments 100 --commit-rate max --commit-connections 4 \
                --read-rate max --read-connections 2 --import-rows 5000 --warm-up 0 --duration 1";
    let output = run("write", load);
    assert!(matches!(output.status, Some(0 | 4)), "{}", output.stderr);
    let summary = output.parse_json_lines().pop().unwrap();
    assert_eq!(summary["errors"]["count"], 0, "{summary}");
    assert!(summary["acknowledged_commit_count"].as_u64() > Some(0));

    let file = secrets.get_path("shipments.csv");
    run("read", &format!("export shipments {file}")).expect_status(0);
    let import = format!("import shipments {file}");
    assert_contains(&run("read", &import).expect_status(1).stderr, "NOPERM");
    run("write", &import).expect_status(0);
    assert_contains(&run("read", "verify").expect_status(1).stderr, "NOPERM");
    assert_contains(&run("admin", "verify").expect_status(0).stdout, "2 nodes");

    let mut status = build_command("status");
    status.env("WAYBILL_ADDRESS", &cluster.addresses[0]);
    assert_contains(
        &run_command(&mut status).expect_status(1).stdout,
        "only TLS",
    );
    status.env("WAYBILL_TLS_CA", secrets.get_path("ca.pem"));
    assert_contains(&run_command(&mut status).expect_status(1).stdout, "NOAUTH");
    run_command(status.env("WAYBILL_PASSWORD", "read-s3cret")).expect_status(0);
}

#[test]
fn bench_authenticates_again_after_the_primary_restarts() {
    let secrets = Secrets::generate();
    let mut primary = secrets.start_node("");
    let arguments = format!(
        "bench --json --shipments 100 --commit-rate 500 --commit-connections 4 --read-rate 0 \
         --import-interval 0 --warm-up 0 --duration 3 --address {} {}",
        primary.address,
        secrets.get_client_options("write")
    );
    let bench = std::thread::spawn(move || run_command(&mut build_command(&arguments)));
    wait_until("the load runs", || {
        let output = run_client(&secrets, "read", &primary, "status --json");
        output.parse_json_lines()[0]["applied_lsn"].as_u64() > Some(100) || bench.is_finished()
    });

    primary.kill();
    primary.spawn();

    // The final check of the counters fails unless every commit was resent and answered.
    let output = bench.join().unwrap();
    assert!(matches!(output.status, Some(0 | 4)), "{}", output.stderr);
    let summary = output.parse_json_lines().pop().unwrap();
    assert_eq!(summary["wrong_answers"]["count"], 0, "{summary}");
}

#[test]
fn hangup_reloads_certificates_and_passwords_and_reports_an_expiry() {
    let secrets = Secrets::generate();
    let mut primary = secrets.start_node("");
    let address = primary.address.clone();
    let mut follower = secrets.start_node(&format!("--follow {address}"));
    let host = address.split_once(':').unwrap().0;
    let reload = |node: &Node, expected: &str| {
        let count = node.read_stderr().matches(expected).count();
        node.send_signal(rustix::process::Signal::HUP);
        wait_until(expected, || {
            node.read_stderr().matches(expected).count() > count
        });
    };
    let run_status = || {
        let options = secrets.get_client_options("read");
        run_command(&mut build_command(&format!(
            "status --json --no-discovery --address {address} {options}"
        )))
    };

    secrets.issue_expiring_tls_options(host, 2001);
    reload(&primary, "the TLS certificate has expired at 2001-01-01");
    run_status().expect_status(0);
    primary.kill();
    primary.spawn();
    primary.wait_for_log_line("has expired at 2001-01-01T00:00:00Z; replace it");
    assert_contains(&run_status().expect_status(1).stdout, "expired");

    secrets.issue_expiring_tls_options(host, 3000);
    secrets.write_file("admin", "");
    reload(&primary, "keeping the old passwords");
    secrets.write_file("admin", "new-admin");
    reload(&primary, "certificates reloaded");
    reload(&follower, "certificates reloaded");
    secrets.wait_until_serving(&primary);
    let info = run_status().expect_status(0).parse_json_lines().remove(0);
    assert_eq!(info["certificate_expiry_time"], 32_503_680_000_u64);

    // The follower reconnects with its reloaded password.
    primary.kill();
    primary.spawn();
    secrets.wait_until_serving(&primary);
    let options = secrets.get_client_options("admin");
    let arguments = format!("verify --address {} {options}", follower.address);
    wait_until("the follower streams", || {
        run_command(&mut build_command(&arguments)).status == Some(0)
    });
    assert!(!follower.has_exited());
}

#[test]
fn hangup_renews_the_certificate_and_keeps_the_password_of_a_drained_pipe() {
    let secrets = Secrets::generate();
    let mut node = secrets.start_node("");
    node.kill();
    let (reader, mut writer) = std::io::pipe().unwrap();
    let password_path = secrets.get_path("admin");
    writer
        .write_all(&std::fs::read(&password_path).unwrap())
        .unwrap();
    drop(writer);
    let pipe_path = format!("/proc/{}/fd/{}", std::process::id(), reader.as_raw_fd());
    node.arguments = node.arguments.replace(&password_path, &pipe_path);
    node.spawn();
    secrets.wait_until_serving(&node);
    secrets.issue_expiring_tls_options(node.address.split_once(':').unwrap().0, 3000);

    for reload_count in 1..=2 {
        node.send_signal(rustix::process::Signal::HUP);
        wait_until("the reload ends", || {
            node.read_stderr()
                .matches("passwords and certificates")
                .count()
                == reload_count
        });
    }

    assert_eq!(
        node.read_stderr().matches("certificates reloaded").count(),
        2
    );
    let output = run_client(&secrets, "admin", &node, "status --json").expect_status(0);
    assert_eq!(
        output.parse_json_lines()[0]["certificate_expiry_time"],
        32_503_680_000_u64
    );
}

#[test]
fn unfinished_record_counts_against_the_budget() {
    let secrets = Secrets::generate();
    let node = secrets.start_node("");
    let connector = secrets.get_connector("read");
    let mut tls = connector.start_tls(&node.address).unwrap().unwrap();
    let mut socket = TcpStream::connect(&node.address).unwrap();
    tls.writer()
        .write_all(&connector.encode_auth_request().unwrap())
        .unwrap();
    while tls.process_new_packets().unwrap().plaintext_bytes_to_read() == 0 {
        assert_ne!(tls.complete_io(&mut socket).unwrap(), (0, 0));
    }

    // The first 15,000 bytes of a record of 16,000.
    socket
        .write_all(&[&[23, 3, 3, 0x3e, 0x80][..], &[0; 15_000]].concat())
        .unwrap();

    wait_until("the record is counted", || {
        let output = run_client(&secrets, "read", &node, "status --json");
        output.parse_json_lines()[0]["connection_buffer_bytes"].as_u64() >= Some(12 << 10)
    });
}
