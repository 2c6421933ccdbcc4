//! Certificates that change, or that other nodes and clients refuse.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Node, Secrets, assert_contains, build_command, run_command, wait_until};

fn get_host(node: &Node) -> &str {
    node.address.split_once(':').unwrap().0
}

/// Returns the `INFO` of `node`, for a client that trusts `secrets`.
fn fetch_status(secrets: &Secrets, node: &Node) -> Value {
    let options = secrets.get_client_options("read");
    let arguments = format!(
        "status --json --no-discovery --address {} {options}",
        node.address
    );
    run_command(&mut build_command(&arguments))
        .parse_json_lines()
        .remove(0)
}

/// Gives `node` a certificate that `issuer` has issued for `host`.
fn replace_certificate(secrets: &Secrets, node: &Node, issuer: &Secrets, host: &str) {
    issuer.issue_tls_options(host);
    for extension in ["pem", "key"] {
        let target = secrets.get_path(&format!("{}.{extension}", get_host(node)));
        fs::rename(issuer.get_path(&format!("{host}.{extension}")), target).unwrap();
    }
}

#[test]
fn renewed_certificate_is_loaded_without_a_signal_and_passwords_are_not() {
    let secrets = Secrets::generate();
    let node = secrets.start_node("");
    secrets.write_file("admin", "");

    secrets.issue_expiring_tls_options(get_host(&node), 3000);

    wait_until("the node presents the new certificate", || {
        fetch_status(&secrets, &node)["certificate_expiry_time"] == 32_503_680_000_u64
    });
}

#[test]
fn reload_refuses_a_certificate_of_another_authority_or_host() {
    let (secrets, other) = (Secrets::generate(), Secrets::generate());
    let node = secrets.start_node("");
    for (issuer, host, reason) in [
        (&other, get_host(&node), "UnknownIssuer"),
        (&secrets, "other.test", "not valid for name"),
    ] {
        replace_certificate(&secrets, &node, issuer, host);
        node.send_signal(Signal::HUP);
        node.wait_for_log_line(reason);
        assert_eq!(fetch_status(&secrets, &node)["health"], "ok");
    }
}

#[test]
fn health_reports_a_certificate_that_the_other_nodes_refuse() {
    let (secrets, other) = (Secrets::generate(), Secrets::generate());
    let mut node = secrets.start_node("");
    node.kill();
    replace_certificate(&secrets, &node, &other, get_host(&node));
    node.spawn();
    other.wait_until_serving(&node);

    let status = fetch_status(&other, &node);

    assert_eq!(status["health"], "degraded");
    assert_contains(&status.to_string(), "UnknownIssuer");
}

#[test]
fn health_reports_an_expired_authority() {
    let secrets = Secrets::generate_expiring(2001);
    let mut node = Node::create_primary("");
    node.kill();
    node.arguments = format!(
        "{} {}",
        secrets.issue_tls_options(get_host(&node)),
        secrets.get_password_options()
    );
    node.spawn();

    let status = fetch_status(&secrets, &node);

    assert_eq!(status["certificate_expiry_time"], 978_307_200);
    assert_contains(
        &status.to_string(),
        "the authority of the TLS certificate has expired at 2001",
    );
}
