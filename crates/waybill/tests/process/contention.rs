//! Clients that need the memory or the permits that other clients hold.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use waybill_faultfs::generate_filler;

use crate::harness::{Connection, Node, assert_contains, encode_commands, report_skip, wait_until};

/// Gives the connections a budget of 8 MiB.
const MEMORY_OPTION: &str = "--test-memory-limit 64MiB";
const BUDGET_BYTES: u64 = 8 << 20;

/// Keeps the budget exceeded by reading a large reply at 100 kB/s, until the result is dropped.
fn start_slow_reader(node: &Node) -> mpsc::Sender<()> {
    let mut client = node.connect();
    client.put_rows("a", 12_000);
    let mut stream = TcpStream::connect(&node.address).unwrap();
    rustix::net::sockopt::set_socket_recv_buffer_size(&stream, 64 << 10).unwrap();
    stream
        .write_all(&encode_commands(&["READ SCAN t LIMIT 12000"]))
        .unwrap();
    stream.read_exact(&mut [0]).unwrap();
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        while receiver.recv_timeout(Duration::from_millis(100)) == Err(RecvTimeoutError::Timeout)
            && stream.read_exact(&mut [0; 10_000]).is_ok()
        {}
    });
    wait_until("the budget is exceeded", || {
        client.get_info_number("connection_buffer_bytes") > BUDGET_BYTES
    });
    sender
}

#[test]
fn only_replies_above_256_kib_are_refused_beside_a_slow_reader() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let _reader = start_slow_reader(&primary);
    let mut client = primary.connect();

    assert_contains(&client.execute("READ SCAN t LIMIT 230"), "[a00229 ");
    assert_contains(
        &client.execute("READ SCAN t LIMIT 300"),
        "TRYAGAIN the node has no memory",
    );
}

#[test]
fn large_table_statistics_are_refused_beside_a_slow_reader() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let mut client = primary.connect();
    for index in 0..1800 {
        client.execute_for_number(&format!("TABLE.CREATE {index:0128} n INT"));
    }
    let _reader = start_slow_reader(&primary);

    assert_contains(
        &client.execute("TABLE.STATS"),
        "TRYAGAIN the node has no memory",
    );
}

#[test]
fn stalled_upload_delays_only_requests_above_64_kib_and_is_disconnected_for_them() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let mut client = primary.connect();
    let request = encode_commands(&[&format!("ECHO {}", "x".repeat(8 << 20))]);
    let count_disconnections = |cause| primary.read_stderr().matches(cause).count();

    // On a slow machine, the general stall timeout can end an attempt first.
    wait_until("only the large request ends the upload", || {
        let initial_count = count_disconnections("disconnecting a client");
        let mut uploader = primary.connect();
        uploader.send_bytes(&request[..8 << 20]);
        wait_until("the budget is exceeded", || {
            client.get_info_number("connection_buffer_bytes") > BUDGET_BYTES
        });
        let [medium_count, _] = [65_000, 200_000].map(|length| {
            assert_eq!(
                client
                    .execute(&format!("ECHO {}", "x".repeat(length)))
                    .len(),
                length
            );
            count_disconnections("disconnecting a client")
        });
        uploader.assert_closed();
        wait_until("the disconnection is logged", || {
            count_disconnections("disconnecting a client") > initial_count
        });
        medium_count == initial_count && count_disconnections("keeps others waiting") > 0
    });
}

#[test]
fn small_waiting_requests_take_nothing_from_the_budget() {
    let primary = Node::create_primary("");
    let requests = [
        "FEED.READ NOW WAIT 86400000",
        "READ MINLSN 99 TIMEOUT 86400000 GET t a",
        "SNAPSHOT.OPEN MINLSN 99 TIMEOUT 86400000",
    ];
    let _clients = requests.map(|request| {
        let mut client = primary.connect();
        client.send(&["PING", request, "PING"]);
        assert_eq!(client.receive(), "PONG");
        client
    });

    assert_eq!(
        primary.connect().get_info_number("connection_buffer_bytes"),
        0
    );
}

/// Returns a `READ` that begins with `first_query`, and then skips deleted rows for minutes.
fn prepare_long_read(client: &mut Connection, first_query: &str) -> String {
    client.execute_for_number("TABLE.CREATE u n INT");
    let deletions: String = (0..100_000).map(|key| format!(" DELETE u {key}")).collect();
    client.send(&[&format!("COMMIT -{deletions}"), "SNAPSHOT.OPEN"]);
    let [_, snapshot] = [(); 2].map(|()| client.receive());
    let snapshot_id = snapshot.split([' ', ']']).nth(1).unwrap();
    let scans = " SCAN u LIMIT 1".repeat(100_000);
    format!("READ SNAPSHOT {snapshot_id} {first_query}{scans}")
}

#[test]
fn long_read_of_large_rows_does_not_delay_another() {
    let mut primary = Node::create_primary("--memory-limit 1GiB");
    let mut client = primary.connect();
    for index in 10..70 {
        let value = generate_filler(&index.to_string(), 500_000);
        client.execute_for_number(&format!("COMMIT - PUT t x{index} 1 s {value}"));
    }
    client.execute_for_number("DB.CHECKPOINT");
    primary.kill();
    primary.start();
    let [mut long_reader, mut client] = [(); 2].map(|()| primary.connect());
    let long_read = prepare_long_read(&mut long_reader, "SCAN t LIMIT 40");
    long_reader.send(&[&long_read]);
    wait_until("the long read has loaded its rows", || {
        client.get_info_number("connection_buffer_bytes") >= 32 << 20
    });

    assert!(
        client
            .execute("READ SCAN t FROM x50 LIMIT 20")
            .contains("[x69 ")
    );
    assert!(!long_reader.has_reply());
}

#[test]
fn applied_commit_behind_a_long_read_does_not_count_as_blocked() {
    let primary = Node::create_primary("--http-listen 127.0.0.1:0");
    let [mut long_reader, mut client] = [(); 2].map(|()| primary.connect());
    let long_read = prepare_long_read(&mut long_reader, "GET t a");

    long_reader.send(&[
        &long_read,
        "COMMIT - PUT t a 0",
        "PING",
        "COMMIT - PUT t b 0",
    ]);

    wait_until("the commits are applied", || {
        client.execute("READ GET t b").contains("[b ")
    });
    // The metric counts whole seconds.
    std::thread::sleep(Duration::from_millis(1500));
    wait_until("no write is stalled", || {
        primary.fetch_metric("write_stall_seconds") == 0.0
    });
    assert!(!long_reader.has_reply());
}

#[test]
fn digest_stops_reading_when_its_client_is_gone() {
    const DATA_BYTES: u64 = 60_000_000;
    let primary = Node::create_primary(MEMORY_OPTION);
    let mut operator = primary.connect();
    for index in 0..DATA_BYTES / 500_000 {
        let value = generate_filler(&index.to_string(), 500_000);
        operator.execute_for_number(&format!("COMMIT - PUT t {index:03} 1 s {value}"));
    }
    operator.execute_for_number("DB.CHECKPOINT");
    let io_path = format!("/proc/{}/io", operator.get_info("process_id"));
    if !std::path::Path::new(&io_path).exists() {
        return report_skip("the kernel has no I/O accounting");
    }
    let get_read_bytes = || -> u64 {
        let text = std::fs::read_to_string(&io_path).unwrap();
        text.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let wait_for_idle_disk = || {
        let mut read_bytes = get_read_bytes();
        wait_until("the node reads no file", || {
            std::thread::sleep(Duration::from_millis(500));
            std::mem::replace(&mut read_bytes, get_read_bytes()) + 400_000 > read_bytes
        });
        read_bytes
    };

    // A digest can complete before its client is killed.
    wait_until("a digest ends early", || {
        let mut client = primary.connect();
        let hello = client.execute("HELLO");
        let client_id = hello
            .split(" id ")
            .nth(1)
            .unwrap()
            .split(' ')
            .next()
            .unwrap();
        let initial_bytes = wait_for_idle_disk();
        client.send(&["DB.DIGEST"]);
        wait_until("the digest runs", || {
            get_read_bytes() > initial_bytes + 1_000_000
        });
        assert_eq!(
            operator.execute(&format!("CLIENT KILL ID {client_id}")),
            "1"
        );
        wait_for_idle_disk() - initial_bytes < DATA_BYTES * 3 / 4
    });
}
