//! Unmodified Redis clients with their default settings. `scripts/test.sh` installs them.

use std::process::Command;

use crate::harness::{Node, Secrets, assert_contains, report_skip, run_command, wait_until};

/// Returns the first of `programs` that succeeds with `arguments`.
fn find_program<'a>(programs: &[&'a str], arguments: &[&str]) -> Option<&'a str> {
    programs.iter().copied().find(|program| {
        let output = Command::new(program).args(arguments).output();
        output.is_ok_and(|output| output.status.success())
    })
}

fn find_cli() -> Option<&'static str> {
    find_program(&["valkey-cli", "redis-cli"], &["--version"])
}

/// The distribution's package is invisible to another Python that comes first in `PATH`.
fn find_python_with_redis() -> Option<&'static str> {
    find_program(&["python3", "/usr/bin/python3"], &["-c", "import redis"])
}

#[test]
fn valkey_cli_commits_and_reads() {
    let Some(program) = find_cli() else {
        return report_skip("neither valkey-cli nor redis-cli is installed");
    };
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let execute = |node: &Node, request: &str| {
        let (host, port) = node.address.split_once(':').unwrap();
        let mut command = Command::new(program);
        command
            .args(["-h", host, "-p", port])
            .args(request.split(' '));
        let output = run_command(&mut command).expect_status(0);
        assert_eq!(output.stderr, "");
        output
            .stdout
            .split_whitespace()
            .collect::<Vec<_>>()
            .join(" ")
    };
    let commit = "COMMIT scan-1 INSERT t SP1 1 s accepted INCR t SP1 n 1";
    assert_eq!(execute(&primary, commit), "6");
    assert_eq!(execute(&primary, commit), "6");
    let read = "READ MINLSN 6 TIMEOUT 100000 GET t SP1";
    assert_eq!(execute(&follower, read), "6 SP1 6 n 1 s accepted");
    assert_contains(&execute(&primary, "COMMIT - INSERT t SP1 0"), "CONFLICT");
    assert_contains(&execute(&follower, commit), "READONLY");
    assert_contains(&execute(&follower, "INFO"), "role:follower");
}

#[test]
fn redis_py_commits_and_reads() {
    let Some(python) = find_python_with_redis() else {
        return report_skip("redis-py is not installed");
    };
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/process/redis_py.py");
    let mut command = Command::new(python);
    run_command(command.args([script, &primary.address, &follower.address])).expect_status(0);
    assert_contains(&primary.connect().execute("READ GET t counter"), "[n 100]");
}

#[test]
fn valkey_cli_and_redis_py_use_tls_and_passwords() {
    let cli = find_cli();
    let python = find_python_with_redis();
    let Some((cli, python)) = cli.zip(python) else {
        return report_skip("valkey-cli or redis-py is not installed");
    };
    let secrets = Secrets::generate();
    let primary = secrets.start_node("");
    let (host, port) = primary.address.split_once(':').unwrap();
    let ca_file = secrets.get_path("ca.pem");

    let mut command = Command::new(cli);
    command.args(["-h", host, "-p", port, "--tls", "--cacert", &ca_file]);
    command.args(["TABLE.CREATE", "t", "n", "INT"]);
    assert_contains(&run_command(&mut command).stdout, "NOAUTH");
    let output = run_command(command.env("REDISCLI_AUTH", "write-s3cret"));
    assert_eq!(output.stdout.trim(), "2", "{}", output.stderr);

    let script = "import redis, sys; print(redis.Redis(sys.argv[1], int(sys.argv[2]), ssl=True, \
                  ssl_ca_certs=sys.argv[3], password='read-s3cret').execute_command('TABLE.LIST'))";
    let output = run_command(Command::new(python).args(["-c", script, host, port, &ca_file]));
    assert_contains(&output.expect_status(0).stdout, "b'INT'");
}

#[test]
fn former_primary_closes_each_connection_that_sends_it_a_write() {
    let former = Node::create_primary("");
    let successor = Node::create_follower(&former.address);
    let (mut writer, mut reader) = (former.connect(), former.connect());
    writer.execute_for_number("COMMIT - PUT t a 0");
    let mut other = successor.connect();
    assert_contains(&other.execute("COMMIT - PUT t a 0"), "READONLY");
    wait_until("the follower is promoted", || {
        other.execute("CLUSTER.PROMOTE").starts_with('[')
    });
    former.wait_for_info("role", "follower");
    former.wait_for_info("state", "serving");

    // A client can reconnect before its load balancer has noticed the switchover.
    for mut connection in [writer, former.connect()] {
        assert_contains(&connection.execute("COMMIT - PUT t a 0"), "READONLY");
        connection.assert_closed();
    }
    assert_eq!(reader.get_info("role"), "follower");
}
