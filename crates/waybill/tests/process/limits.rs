//! Clients that stall, and what they leave open.

use std::io::Write;
use std::net::TcpStream;

use crate::harness::{Node, assert_contains, encode_commands, generate_puts, wait_until};

const MEMORY_LIMIT_BYTES: u64 = 128 << 20;

/// Opens `client_count` connections that send `bytes`, and then neither send nor read. Other
/// clients must be served, and the buffers must stay bounded and finally be released.
fn check_stalled_clients(client_count: usize, bytes: &[u8]) {
    let primary = Node::create_primary(&format!("--test-memory-limit {MEMORY_LIMIT_BYTES}B"));
    let budget_bytes = MEMORY_LIMIT_BYTES / 8;
    let mut client = primary.connect();
    client.put_rows("a", 1000);
    // This request starts while memory is within the budget, and must still be released.
    let mut first_client = primary.connect();
    let request = encode_commands(&[&format!("COMMIT - {}", generate_puts("c", 2000))]);
    first_client.send_bytes(&request[..request.len() - 1]);
    wait_until("the request is buffered", || {
        client.get_info_number("connection_buffer_bytes") >= 2_000_000
    });
    let streams: Vec<_> = (0..client_count)
        .map(|_| TcpStream::connect(&primary.address).unwrap())
        .collect();
    std::thread::scope(|scope| {
        // Dropped first after a failure, which ends the blocked writes.
        let primary = primary;
        for mut stream in &streams {
            // The node may disconnect the client before it has accepted all bytes.
            scope.spawn(move || stream.write_all(bytes));
        }
        let mut check_service = || {
            let lsn = client.execute_for_number("COMMIT - INCR t counter n 1");
            assert_contains(
                &client.execute("READ GET t counter"),
                &format!("[counter {lsn} "),
            );
            let buffer_bytes = client.get_info_number("connection_buffer_bytes");
            assert!(buffer_bytes < MEMORY_LIMIT_BYTES / 2, "{buffer_bytes}");
            buffer_bytes
        };
        wait_until("the budget is exceeded", || check_service() > budget_bytes);
        let mut large_client = primary.connect();
        let large_commit = scope.spawn(move || large_client.put_rows("b", 1000));
        wait_until("the buffers are released", || {
            check_service() <= budget_bytes && large_commit.is_finished()
        });
        wait_until("a large reply is served", || {
            check_service();
            primary
                .connect()
                .execute("READ SCAN t PREFIX b LIMIT 1000")
                .starts_with('[')
        });
        first_client.assert_closed();
        primary.wait_for_log_line("disconnecting a client");
    });
}

#[test]
fn clients_that_stop_reading_leave_memory_bounded_and_others_served() {
    // The replies would take 6 GB.
    check_stalled_clients(32, &encode_commands(&["READ SCAN t LIMIT 1000"; 200]));
}

#[test]
fn clients_that_stall_mid_request_leave_memory_bounded_and_others_served() {
    let request = encode_commands(&[&format!("COMMIT - {}", generate_puts("c", 8000))]);
    check_stalled_clients(9, &request[..request.len() - 1]);
}

#[test]
fn idle_import_is_aborted_on_all_nodes() {
    let primary = Node::create_primary("--import-timeout 200ms");
    let follower = Node::create_follower(&primary.address);
    let mut client = primary.connect();
    // An import's id is the LSN of its first frame, so no round trip can exceed the timeout.
    client.send(&["IMPORT.BEGIN", "IMPORT.PART 4 0 PUT t import/a 0"]);
    assert_eq!([client.receive(), client.receive()], ["4", "OK"]);

    wait_until("the import is aborted", || {
        client.get_info_number("open_import_count") == 0
    });

    for request in ["IMPORT.PART 4 1 PUT t import/b 0", "COMMIT - IMPORT 4 1"] {
        assert_contains(&client.execute(request), "is not open");
    }
    client.put_rows("later", 1);
    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("open_import_count"), 0);
    assert_eq!(follower.connect().count_rows("import/"), 0);
}

#[test]
fn idle_snapshot_expires() {
    let primary = Node::create_primary("--snapshot-timeout 200ms");
    let mut client = primary.connect();
    let reply = client.execute("SNAPSHOT.OPEN");
    let snapshot_id = reply.strip_prefix("[2 ").unwrap().trim_end_matches(']');

    wait_until("the snapshot expires", || {
        client.get_info_number("snapshot_count") == 0
    });

    assert_contains(
        &client.execute(&format!("READ SNAPSHOT {snapshot_id} GET t a")),
        "is not open",
    );
}
