//! Clients that use up the connections and the descriptors of a node, or abandon their requests.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};

use rustix::net::{AddressFamily, SocketType};
use rustix::process::Signal;

use crate::harness::{
    Disk, Node, PASSWORD_SUFFIX, Secrets, assert_contains, build_command, encode_commands,
    generate_puts, run_command, wait_until,
};

/// More than any reserve holds.
const FLOOD_CONNECTION_COUNT: usize = 600;

fn open_idle_sockets(node: &Node, count: usize) -> Vec<TcpStream> {
    let connect = |_| TcpStream::connect(&node.address).unwrap();
    (0..count).map(connect).collect()
}

/// Returns a primary that needs one synchronous follower, and its two stopped followers.
fn create_blocked_cluster(arguments: &str) -> (Node, [Node; 2]) {
    let primary = Node::create_primary(arguments);
    let mut followers = [(); 2].map(|()| Node::create_follower(&primary.address));
    primary.connect().execute_for_number("CLUSTER.SYNC 1");
    followers.iter_mut().for_each(Node::kill);
    primary.wait_for_info("health", "failing");
    (primary, followers)
}

#[test]
fn closed_connections_release_their_slots_whatever_they_wait_for() {
    let (primary, _followers) = create_blocked_cluster("");
    let mut observer = primary.connect();
    let large_commit = format!("COMMIT - {}", generate_puts("a", 100));
    let pipelines: [&[&str]; 6] = [
        &["COMMIT - PUT t a 0"],
        &["TABLE.CREATE u n INT", &large_commit],
        &["COMMIT - PUT t a 0", "READ GET t a", "PING"],
        &["READ MINLSN 999999 TIMEOUT 86400000 GET t a"],
        &["SNAPSHOT.OPEN MINLSN 999999 TIMEOUT 86400000"],
        &["FEED.READ NOW WAIT 86400000"],
    ];
    let clients = pipelines.map(|requests| {
        let mut client = primary.connect();
        client.send(requests);
        client
    });
    let mut wait_for_count = |expected| {
        wait_until("the connections are counted", || {
            observer.get_info_number("connection_count") == expected
        });
    };
    wait_for_count(1 + clients.len() as u64);

    drop(clients);

    wait_for_count(1);
}

#[test]
fn writes_of_closed_connections_are_bounded_until_they_commit() {
    let (primary, mut followers) = create_blocked_cluster("--test-memory-limit 64MiB");
    let commit = format!("COMMIT - {}", generate_puts("a", 100));

    wait_until("writes are refused", || {
        let mut client = primary.connect();
        client.send(&[&commit]);
        std::thread::sleep(std::time::Duration::from_millis(20));
        client.has_reply() && client.receive().contains("writes of closed connections")
    });

    followers.iter_mut().for_each(Node::spawn);
    wait_until("writes are accepted", || {
        primary.connect().execute(&commit).parse::<u64>().is_ok()
    });
}

#[test]
fn client_that_closes_only_its_sending_side_gets_its_replies() {
    let primary = Node::create_primary("");
    let mut stream = TcpStream::connect(&primary.address).unwrap();
    let requests = encode_commands(&["READ MINLSN 99 TIMEOUT 100 GET t a", "PING"]);
    stream.write_all(&requests).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();

    let mut replies = String::new();
    stream.read_to_string(&mut replies).unwrap();

    assert!(replies.starts_with("-TRYAGAIN LSN 99") && replies.ends_with("+PONG\r\n"));
}

#[test]
fn idle_and_unauthenticated_sockets_keep_out_neither_followers_nor_operators() {
    let secrets = Secrets::generate();
    let mut primary = Node::create_primary("");
    primary.kill();
    let password_options = secrets.get_password_options();
    primary.arguments = format!("{password_options} --max-connections 4 --auth-timeout 1h");
    primary.spawn();
    let connect_as = |node: &Node, role: &str| {
        let mut connection = node.connect();
        let reply = connection.execute(&format!("AUTH {role}{PASSWORD_SUFFIX}"));
        assert_eq!(reply, "OK");
        connection
    };
    let idle_sockets = open_idle_sockets(&primary, FLOOD_CONNECTION_COUNT);

    let mut client = connect_as(&primary, "write");
    let reply = client.execute("COMMIT - PUT t a 0");
    assert_eq!(reply, "TRYAGAIN the limit of 4 connections is reached");
    client.assert_closed();
    let arguments = format!("--follow {} {password_options}", primary.address);
    let mut follower = Node::new(Disk::create_plain(), &arguments);
    follower.spawn();
    wait_until("the follower serves", || {
        connect_as(&follower, "read").get_info("state") == "serving"
    });
    let mut operator = connect_as(&primary, "admin");
    assert_contains(&operator.get_info("problem0"), "limit of 4 connections");
    operator.execute_for_number("DB.CHECKPOINT");

    drop(idle_sockets);
    wait_until("the slots are free", || {
        operator.get_info_number("connection_count") == 0
    });
    operator.execute_for_number("COMMIT - PUT t a 0");
    assert_eq!(operator.get_info_number("connection_count"), 1);
}

#[test]
fn connections_leave_descriptors_for_the_log_and_for_a_follower() {
    const DESCRIPTOR_LIMIT: usize = 400;
    let mut primary = Node::create_primary("--http-listen 127.0.0.1:0");
    primary.kill();
    primary.descriptor_limit = Some(DESCRIPTOR_LIMIT as u64);
    primary.start();
    let mut client = primary.connect();
    assert!(client.get_info_number("max_connections") < DESCRIPTOR_LIMIT as u64);
    let _idle_sockets = open_idle_sockets(&primary, DESCRIPTOR_LIMIT);
    let http_address = primary
        .http_url
        .trim_start_matches("http://")
        .trim_end_matches('/');
    let connect_http = |_| TcpStream::connect(http_address).unwrap();
    let _http_sockets: Vec<_> = (0..DESCRIPTOR_LIMIT / 2).map(connect_http).collect();

    for _ in 0..10 {
        client.put_rows("a", 10_000);
    }
    client.execute_for_number("DB.CHECKPOINT");

    Node::create_follower(&primary.address).assert_same_data(&primary);
    assert!(!primary.read_stderr().contains("Too many open files"));
}

#[test]
fn status_fails_while_commits_cannot_complete() {
    let run_status =
        |node: &Node| run_command(build_command("status --address").arg(&node.address));
    let (primary, mut followers) = create_blocked_cluster("");
    let output = run_status(&primary).expect_status(1);
    assert_contains(&output.stdout, "commits are blocked");
    assert_contains(&output.stdout, &followers[1].address);

    followers.iter_mut().for_each(Node::spawn);
    wait_until("the status is good", || {
        run_status(&primary).status == Some(0)
    });
    followers[1].send_signal(Signal::KILL);
    let absence = format!("voter {} is not connected", followers[1].address);
    wait_until("the absent voter is named", || {
        let output = run_status(&primary);
        output.status == Some(0) && output.stdout.contains(&absence)
    });

    let mut primary = Node::create_primary("");
    primary.kill();
    primary.arguments = "--disk-reserve 1000PiB".to_owned();
    primary.start();
    assert_contains(&run_status(&primary).expect_status(1).stdout, "disk");
}

#[test]
fn flood_of_connections_evicts_no_operator_before_or_after_its_auth() {
    let secrets = Secrets::generate();
    let mut primary = Node::create_primary("");
    primary.kill();
    primary.arguments = format!(
        "{} --max-connections 4 --auth-timeout 1h",
        secrets.get_password_options()
    );
    primary.spawn();
    let auth = format!("AUTH admin{PASSWORD_SUFFIX}");
    let _client_sockets = open_idle_sockets(&primary, 4);
    let mut authenticated = primary.connect();
    assert_eq!(authenticated.execute(&auth), "OK");
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&socket, &SocketAddr::from(([127, 0, 0, 2], 0))).unwrap();
    rustix::net::connect(&socket, &primary.address.parse::<SocketAddr>().unwrap()).unwrap();
    let mut distant = TcpStream::from(socket);

    let _flood_sockets = open_idle_sockets(&primary, FLOOD_CONNECTION_COUNT);
    assert_eq!(primary.connect().execute(&auth), "OK");

    assert_eq!(authenticated.get_info("role"), "primary");
    distant
        .write_all(&encode_commands(&[&auth, "QUIT"]))
        .unwrap();
    assert_eq!(std::io::read_to_string(distant).unwrap(), "+OK\r\n+OK\r\n");
}

#[test]
fn idle_http_connections_give_way_to_a_probe() {
    let mut primary = Node::create_primary("--http-listen 127.0.0.1:0");
    primary.kill();
    // With 12 slots, the timeouts of the idle connections add up to more than that of the probe.
    primary.descriptor_limit = Some(400);
    primary.start();
    let connect = |_| TcpStream::connect(primary.get_http_address()).unwrap();
    let _idle_sockets: Vec<_> = (0..170).map(connect).collect();

    assert_eq!(primary.fetch_page("/ready/primary").status, 200);
}

#[test]
fn commits_that_wait_for_a_quorum_count_their_allocations_and_their_errors() {
    const COMMIT_COUNT: u64 = 50;
    let (primary, _followers) = create_blocked_cluster("");
    let mut observer = primary.connect();
    let binary_text = "\x01".repeat(4000);
    for (commit, min_bytes) in [
        ("COMMIT - INCR t a n 1".to_owned(), 3000),
        (format!("COMMIT - PUT t a 1 n {binary_text}"), 16_000),
        (format!("COMMIT - UPDATE t {binary_text} 0"), 16_000),
    ] {
        let expected_bytes = COMMIT_COUNT * min_bytes;
        let mut client = primary.connect();
        client.send(&["COMMIT - PUT t a 0"]);
        // Each `PING` ends a batch.
        client.send(&["PING", &commit].repeat(COMMIT_COUNT as usize));
        wait_until("the commits are counted", || {
            observer.get_info_number("connection_buffer_bytes") >= expected_bytes
        });
        drop(client);
        wait_until("the connection is closed", || {
            observer.get_info_number("connection_count") == 1
        });
    }
}

#[test]
fn burst_of_http_probes_waits_for_slots() {
    let mut primary = Node::create_primary("--http-listen 127.0.0.1:0");
    primary.kill();
    // This leaves at most 12 slots.
    primary.descriptor_limit = Some(400);
    primary.start();

    // On a slow machine, an attempt can outlast the grace period.
    wait_until("a whole burst is answered", || {
        let sockets = [(); 40].map(|()| TcpStream::connect(primary.get_http_address()).unwrap());
        // The round trips of a TLS handshake delay the request likewise.
        std::thread::sleep(std::time::Duration::from_millis(300));
        let request = b"GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n";
        sockets
            .iter()
            .all(|mut socket| socket.write_all(request).is_ok())
            && sockets.iter().all(|socket| {
                std::io::read_to_string(socket).is_ok_and(|text| text.starts_with("HTTP/1.1 200"))
            })
    });
}
