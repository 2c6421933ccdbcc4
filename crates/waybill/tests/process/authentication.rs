//! Passwords, roles, and the limits of a connection that has not authenticated.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use tempfile::tempdir;

use crate::harness::{
    Connection, Disk, Node, PASSWORD_SUFFIX, Secrets, assert_contains, build_command,
    encode_commands, generate_puts, run_command, run_in_directory, wait_until,
};

/// Starts a primary that has the table `t` and all passwords, without TLS.
fn start_primary(secrets: &Secrets, arguments: &str) -> Node {
    let mut primary = Node::create_primary("");
    primary.kill();
    primary.arguments = format!("{} {arguments}", secrets.get_password_options());
    primary.spawn();
    wait_until("the primary serves", || {
        connect_as(&primary, "read").get_info("state") == "serving"
    });
    primary
}

#[track_caller]
fn connect_as(node: &Node, role: &str) -> Connection {
    let mut connection = node.connect();
    let reply = connection.execute(&format!("AUTH {role}{PASSWORD_SUFFIX}"));
    assert_eq!(reply, "OK");
    connection
}

#[test]
fn guard_of_a_schema_change_grants_no_role() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "");
    let reply = connect_as(&primary, "read").execute("TABLE.GUARD a TABLE.CREATE u n INT");
    assert!(reply.starts_with("NOPERM"), "{reply}");
    let mut writer = connect_as(&primary, "write");
    writer.execute_for_number("TABLE.GUARD a TABLE.CREATE u n INT");
    let reply = writer.execute("TABLE.GUARD b TABLE.DROP - u");
    assert!(reply.starts_with("ERR TABLE.GUARD takes"), "{reply}");
}

#[test]
fn each_role_runs_only_its_commands() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "");
    let read_commands = "PING;ECHO a;INFO;HELLO 3;CLIENT SETNAME a;COMMAND DOCS;TABLE.LIST;\
                         READ GET t a;FEED.READ 0;SNAPSHOT.OPEN;SNAPSHOT.CLOSE 1";
    let write_commands = "COMMIT - PUT t a 0;COMMIT.RESOLVE a;TABLE.CREATE u n INT;\
                          TABLE.ADDCOLUMN u m INT;IMPORT.BEGIN;IMPORT.PART 1 0 PUT t a 0;IMPORT.ABORT 1";
    let admin_commands = "DB.DIGEST;DB.CHECKPOINT;TABLE.DROP - u;REPLICATE;\
                          CLUSTER.PROMOTE;CLUSTER.ADD a;CLUSTER.REMOVE a;CLUSTER.SYNC 0";
    let levels = [read_commands, write_commands, admin_commands];
    let initial_digest = connect_as(&primary, "admin").get_digest();

    for command in levels.iter().flat_map(|commands| commands.split(';')) {
        let reply = primary.connect().execute(command);
        assert!(reply.starts_with("NOAUTH"), "{command}: {reply}");
    }
    for (role_index, role) in ["read", "write", "admin"].into_iter().enumerate() {
        let digest = connect_as(&primary, "admin").get_digest();
        assert_eq!(digest == initial_digest, role != "admin");
        for (level_index, commands) in levels.iter().enumerate() {
            for command in commands.split(';') {
                let reply = connect_as(&primary, role).execute(command);
                let is_allowed = level_index <= role_index;
                assert_eq!(
                    reply.starts_with("NO"),
                    !is_allowed,
                    "{role}: {command}: {reply}"
                );
                assert!(is_allowed || reply.starts_with("NOPERM"), "{reply}");
            }
        }
    }
}

#[test]
fn role_is_checked_before_the_arguments_are_parsed() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "");
    let request = "TABLE.EXPIRE - t AGE 18446744073709551615s1000000000ns";

    assert_contains(&primary.connect().execute(request), "NOAUTH");
    assert_contains(&connect_as(&primary, "read").execute(request), "NOPERM");
    let reply = connect_as(&primary, "write").execute(request);
    assert_contains(&reply, "ERR AGE must be a duration");
}

#[test]
fn accepts_the_forms_of_stock_clients_and_reveals_no_password() {
    let secrets = Secrets::generate();
    secrets.write_file("write", "write-s3cret\r\nprevious-s3cret\r\n");
    let primary = start_primary(&secrets, "--log-level trace");
    for request in [
        "AUTH write-s3cret",
        "AUTH previous-s3cret",
        "auth default write-s3cret",
        "AUTH write write-s3cret",
        "HELLO 3 AUTH default write-s3cret SETNAME depot",
    ] {
        let mut client = primary.connect();
        // One write: the large commit arrives before the client has authenticated.
        client.send(&[request, &format!("COMMIT - {}", generate_puts("a", 50))]);
        let (reply, lsn) = (client.receive(), client.receive());
        assert!(
            reply == "OK" || reply.starts_with("{server waybill"),
            "{reply}"
        );
        assert!(lsn.parse::<u64>().is_ok(), "{request}: {lsn}");
    }
    let mut client = primary.connect();
    for request in [
        "AUTH write-s3cre",
        "AUTH write-s3cret2",
        "AUTH ",
        "AUTH admin write-s3cret",
        "HELLO 3 AUTH default wrong-s3cret",
    ] {
        let reply = client.execute(request);
        assert!(
            reply.starts_with("WRONGPASS") && !reply.contains("s3cre"),
            "{reply}"
        );
        assert_contains(&client.execute("PING"), "NOAUTH");
    }
    assert_eq!(client.execute("AUTH admin-s3cret"), "OK");
    assert_eq!(client.execute("AUTH read-s3cret"), "OK");
    assert_contains(&client.execute("AUTH wrong-s3cret"), "WRONGPASS");
    assert_contains(&client.execute("COMMIT - PUT t a 0"), "NOPERM");

    let mut outputs = vec![client.execute("INFO"), primary.read_stderr()];
    for arguments in ["serve --help", "status --help", "completions bash"] {
        let names = [
            "WAYBILL_PASSWORD",
            "WAYBILL_ADMIN_PASSWORD",
            "WAYBILL_READ_PASSWORD",
        ];
        let output = run_command(build_command(arguments).envs(names.map(|name| (name, "s3cret"))));
        outputs.push(output.expect_status(0).stdout);
    }
    for output in outputs {
        assert!(
            output.contains("version") || output.contains("--help"),
            "{output}"
        );
        assert!(!output.contains("s3cre"), "{output}");
    }
}

#[test]
fn unauthenticated_connection_is_closed_after_large_request() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "--auth-timeout 1h");
    let request_start = format!("*2\r\n$4\r\nAUTH\r\n$1000000\r\n{}", "x".repeat(4072));
    for request in [&request_start[..], "*1\r\n$99999999\r\n"] {
        let mut client = primary.connect();
        client.send_bytes(request.as_bytes());
        assert_contains(
            &client.receive(),
            "NOAUTH authentication required for a request above",
        );
        client.assert_closed();
    }
}

#[test]
fn only_unauthenticated_connections_time_out() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "--auth-timeout 3s");
    let mut authenticated = connect_as(&primary, "read");
    let (mut silent, mut busy) = (primary.connect(), primary.connect());

    wait_until("the busy client is closed", || {
        busy.execute("PING") == "EOF"
    });

    silent.assert_closed();
    // The node closes a socket before it releases the connection's slot.
    wait_until("only the authenticated connection remains", || {
        authenticated.get_info_number("connection_count") == 1
    });
}

#[test]
fn follower_needs_the_admin_password() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "");
    secrets.write_file("wrong", "wrong-s3cret");
    for (role, expected) in [("wrong", "WRONGPASS"), ("write", "NOPERM"), ("", "NOAUTH")] {
        let mut follower = Node::new(
            Disk::create_plain(),
            &format!("--follow {}", primary.address),
        );
        if !role.is_empty() {
            follower.arguments += &format!(" --admin-password-file {}", secrets.get_path(role));
        }
        follower.spawn();
        let mut client = follower.connect();
        client.execute(&format!("AUTH {role}{PASSWORD_SUFFIX}"));
        wait_until(expected, || {
            client.get_info("last_error").contains(expected)
        });
        assert_eq!(client.get_info_number("durable_lsn"), 0);
        assert!(!follower.read_stderr().contains("s3cret"));
    }
}

#[test]
fn refuses_unsafe_settings_before_it_listens() {
    let (secrets, directory) = (Secrets::generate(), tempdir().unwrap());
    let [admin, empty] = [secrets.get_path("admin"), secrets.write_file("empty", "\n")];
    let loopback = "--listen 127.0.0.1:0";
    for (arguments, expected) in [
        ("--listen 0.0.0.0:0".to_owned(), "--insecure-no-auth"),
        (
            format!("{loopback} --http-listen 0.0.0.0:0"),
            "--insecure-no-auth",
        ),
        (
            format!("--listen 0.0.0.0:0 --advertise db:1 --admin-password-file {admin}"),
            "--insecure-no-tls",
        ),
        (
            format!("{loopback} --http-listen 0.0.0.0:0 --admin-password-file {admin}"),
            "--insecure-no-tls",
        ),
        (
            format!("--listen 0.0.0.0:0 --admin-password-file {admin} --insecure-no-tls"),
            "refusing to advertise 0.0.0.0:",
        ),
        (
            format!("{loopback} --advertise [::]:7400"),
            "refusing to advertise [::]:7400",
        ),
        (
            format!("{loopback} --advertise db:0"),
            "refusing to advertise db:0",
        ),
        (
            format!("{loopback} --admin-password-file {empty}"),
            "holds no password",
        ),
        (
            format!("{loopback} --admin-password-file {empty}-missing"),
            "No such file",
        ),
        (
            format!("{loopback} --read-password-file {admin}"),
            "needs an admin password",
        ),
        (
            format!("{loopback} --admin-password-file {admin} --read-password-file {admin}"),
            "same password",
        ),
    ] {
        let output = run_in_directory(&format!("serve {arguments}"), directory.path());
        assert_contains(&output.expect_status(2).stderr, expected);
    }
    let mut command = build_command(&format!("serve {loopback} --data-dir"));
    let output = run_command(
        command
            .arg(directory.path())
            .env("WAYBILL_ADMIN_PASSWORD", ""),
    );
    assert_contains(
        &output.expect_status(2).stderr,
        "WAYBILL_ADMIN_PASSWORD: it holds no password",
    );
}

#[test]
fn reload_disconnects_a_follower_whose_password_is_removed() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "");
    let arguments = format!(
        "--no-vote --follow {} {}",
        primary.address,
        secrets.get_password_options()
    );
    let mut follower = Node::new(Disk::create_plain(), &arguments);
    follower.spawn();
    let (mut operator, mut reader) = (connect_as(&primary, "read"), connect_as(&follower, "read"));
    wait_until("the follower serves", || {
        reader.get_info("state") == "serving"
    });
    secrets.write_file("admin", "new-admin");
    primary.send_signal(rustix::process::Signal::HUP);
    primary.wait_for_log_line("certificates reloaded");

    wait_until("the follower is refused", || {
        reader.get_info("last_error").contains("WRONGPASS")
    });
    wait_until("the stream has ended", || {
        operator.get_info_number("follower_count") == 0
    });
}

#[test]
fn reload_closes_only_the_connections_whose_password_lost_its_role() {
    let secrets = Secrets::generate();
    secrets.write_file("write", "removed-s3cret\ndemoted-s3cret\nkept-s3cret\n");
    let primary = start_primary(&secrets, "");
    let [
        mut removed,
        mut demoted,
        mut kept,
        mut switched,
        mut waiting,
    ] = ["removed", "demoted", "kept", "removed", "removed"].map(|name| connect_as(&primary, name));
    assert_eq!(switched.execute("AUTH kept-s3cret"), "OK");
    waiting.send(&["READ MINLSN 1000000 TIMEOUT 60000 GET t a"]);
    let mut operator = connect_as(&primary, "admin");
    let mut count_connections = |password_number: usize| {
        let suffix = format!(" user=write password-number={password_number}\n");
        operator.execute("CLIENT LIST").matches(&suffix).count()
    };
    assert_eq!([1, 2, 3].map(&mut count_connections), [2, 1, 2]);
    assert!(!waiting.has_reply());

    secrets.write_file("write", "kept-s3cret\n");
    secrets.write_file("read", "demoted-s3cret\n");
    primary.send_signal(rustix::process::Signal::HUP);

    for connection in [&mut removed, &mut demoted, &mut waiting] {
        connection.assert_closed();
    }
    primary.wait_for_log_line("certificates reloaded");
    kept.execute_for_number("COMMIT - PUT t a 0");
    switched.execute_for_number("COMMIT - PUT t b 0");
    assert_eq!([1, 2, 3].map(count_connections), [2, 0, 0]);
}

/// The kernel routes `0.0.0.0` to `127.0.0.1`, although it is no loopback address.
#[test]
fn tools_and_followers_send_a_password_without_tls_off_loopback_only_with_the_flag() {
    let secrets = Secrets::generate();
    let mut primary = Node::create_primary("");
    primary.kill();
    primary.address = "127.0.0.1:0".to_owned();
    primary.arguments = format!(
        "--trust-copied-directory {}",
        secrets.get_password_options()
    );
    primary.spawn();
    let address = primary.address.replace("127.0.0.1", "0.0.0.0");
    let refusal = format!("refusing to send the password without TLS to {address}");
    let directory = tempdir().unwrap();

    for subcommand in [
        "status",
        "verify",
        "export t t.csv",
        "backup --repository backups",
    ] {
        let password_file = secrets.get_path("admin");
        let arguments = format!("{subcommand} --address {address} --password-file {password_file}");
        let mut command = build_command(&arguments);
        let output = run_command(command.current_dir(&directory)).expect_status(1);
        assert_contains(&(output.stdout + &output.stderr), &refusal);
        command.arg("--insecure-no-tls");
        wait_until(subcommand, || run_command(&mut command).status == Some(0));
    }

    let arguments = format!(
        "--no-vote --follow {address} {}",
        secrets.get_password_options()
    );
    let mut follower = Node::new(Disk::create_plain(), &arguments);
    for (field, expected) in [("last_error", &refusal[..]), ("state", "serving")] {
        follower.spawn();
        let mut reader = connect_as(&follower, "read");
        wait_until(expected, || reader.get_info(field).contains(expected));
        follower.kill();
        follower.arguments += " --insecure-no-tls";
    }
}

#[test]
fn password_file_can_be_a_pipe() {
    let (secrets, directory) = (Secrets::generate(), tempdir().unwrap());
    let mut writer = Command::new("cat")
        .arg(secrets.get_path("admin"))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut command = build_command(
        "serve --listen 127.0.0.1:0 --admin-password-file /dev/stdin --data-dir empty",
    );
    command
        .current_dir(&directory)
        .stdin(writer.stdout.take().unwrap());

    // The node opens its directory after it has loaded its passwords.
    assert_contains(
        &run_command(&mut command).expect_status(1).stderr,
        "waybill init",
    );
    writer.wait().unwrap();
}

#[test]
fn reload_that_blocks_on_a_file_stops_neither_accepts_nor_the_shutdown() {
    let secrets = Secrets::generate();
    let mut primary = start_primary(&secrets, "");
    let path = secrets.get_path("admin");
    std::fs::remove_file(&path).unwrap();
    run_command(Command::new("mkfifo").arg(&path)).expect_status(0);

    primary.send_signal(rustix::process::Signal::HUP);
    // This returns once the node has opened the pipe.
    let _writer = std::fs::File::create(&path).unwrap();

    connect_as(&primary, "admin");
    primary.send_signal(rustix::process::Signal::TERM);
    assert_eq!(primary.wait_for_exit(), Some(0));
}

#[test]
fn unauthenticated_connection_that_reads_no_reply_holds_at_most_4_kib() {
    let secrets = Secrets::generate();
    let primary = start_primary(&secrets, "--auth-timeout 1h");
    let mut observer = connect_as(&primary, "read");
    let mut stream = TcpStream::connect(&primary.address).unwrap();
    stream
        .set_write_timeout(Some(Duration::from_millis(300)))
        .unwrap();
    let requests = encode_commands(&["NOSUCH"; 1000]);

    while stream.write_all(&requests).is_ok() {}

    assert!(observer.get_info_number("connection_buffer_bytes") <= 4096);
    assert_contains(&primary.connect().execute("NOSUCH"), "NOAUTH");
}

#[test]
fn documented_change_of_the_admin_password_causes_no_election() {
    let secrets = Secrets::generate();
    let timeout = "--election-timeout 1h";
    let primary = start_primary(&secrets, timeout);
    let arguments = format!(
        "--follow {} {timeout} {}",
        primary.address,
        secrets.get_password_options()
    );
    let followers = [(); 2].map(|()| {
        let mut follower = Node::new(Disk::create_plain(), &arguments);
        follower.spawn();
        follower
    });
    let mut writer = connect_as(&primary, "write");
    wait_until("commits are synchronous", || {
        writer.get_info("sync_followers") == "1" && writer.get_info("voter_count") == "3"
    });
    let term = writer.get_info("term");

    for (index, passwords) in ["admin-s3cret\nnew", "new\nadmin-s3cret", "new"]
        .iter()
        .enumerate()
    {
        secrets.write_file("admin", passwords);
        for node in followers.iter().chain([&primary]) {
            node.send_signal(rustix::process::Signal::HUP);
            wait_until("the node has reloaded", || {
                node.read_stderr().matches("certificates reloaded").count() > index
            });
        }
        writer.execute_for_number("COMMIT - INCR t k n 1");
    }

    assert_contains(&primary.read_stderr(), "whose password was removed");
    wait_until("both followers stream again", || {
        writer.get_info("health") == "ok"
    });
    assert_eq!(writer.get_info("term"), term);
}
