//! Clients that stall, and what they leave open.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use waybill_faultfs::generate_filler;

use crate::harness::{
    Connection, Node, TIMEOUT, assert_contains, encode_commands, generate_puts, wait_until,
};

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

/// Starts a primary whose connections have a budget of 2 MiB.
fn create_small_primary() -> Node {
    Node::create_primary("--test-memory-limit 16MiB")
}

/// Returns a connection that has sent the first `length` bytes of a large request.
fn start_request(node: &Node, length: usize) -> Connection {
    let mut client = node.connect();
    client.send_bytes(&encode_commands(&[&format!("ECHO {}", "x".repeat(length))])[..length]);
    client
}

#[test]
fn clients_that_stalled_before_memory_became_short_are_disconnected() {
    let primary = create_small_primary();
    let mut observer = primary.connect();
    let mut first_client = start_request(&primary, 30_000);
    wait_until("the request is buffered", || {
        observer.get_info_number("connection_buffer_bytes") >= 30_000
    });

    // One of these takes the overdraft.
    let _clients = [(); 25].map(|()| start_request(&primary, 30_000));

    first_client.assert_closed();
    observer.put_rows("a", 3000);
}

#[test]
fn large_read_does_not_wait_for_an_lsn_while_it_exceeds_the_budget() {
    let primary = create_small_primary();
    let queries = format!(" GET t {}", "k".repeat(4000)).repeat(500);

    let reply = primary
        .connect()
        .execute(&format!("READ MINLSN 99 TIMEOUT 86400000{queries}"));

    assert_contains(&reply, "TRYAGAIN the node has no memory");
}

#[test]
fn slow_but_steady_reader_stays_connected_while_memory_is_short() {
    let primary = create_small_primary();
    primary.connect().put_rows("a", 12_000);
    let mut stream = TcpStream::connect(&primary.address).unwrap();
    // A larger buffer reopens its window in larger steps.
    rustix::net::sockopt::set_socket_recv_buffer_size(&stream, 64 << 10).unwrap();
    stream
        .write_all(&encode_commands(&["READ SCAN t LIMIT 12000", "QUIT"]))
        .unwrap();

    // 100 kB/s for longer than the stall timeout of 5 s.
    for _ in 0..80 {
        stream.read_exact(&mut [0; 10_000]).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }

    assert!(
        std::io::read_to_string(stream)
            .unwrap()
            .ends_with("+OK\r\n")
    );
}

#[test]
fn long_read_ends_with_its_client_or_when_it_keeps_others_waiting() {
    // Two reads run at a time. The memtables keep the deleted rows.
    let primary = Node::create_primary("--test-memory-limit 64MiB --http-listen 127.0.0.1:0");
    let mut client = primary.connect();
    let deletions: String = (0..100_000).map(|key| format!(" DELETE t {key}")).collect();
    client.send(&[&format!("COMMIT -{deletions}"), "SNAPSHOT.OPEN"]);
    let [_, snapshot] = [(); 2].map(|()| client.receive());
    let snapshot_id = snapshot.split([' ', ']']).nth(1).unwrap();
    let read = format!(
        "READ SNAPSHOT {snapshot_id}{}",
        " SCAN t LIMIT 1".repeat(40_000)
    );
    let mut readers = [(); 2].map(|()| primary.connect());
    readers.iter_mut().for_each(|reader| reader.send(&[&read]));

    wait_until("a read ends", || {
        readers.iter_mut().any(Connection::has_reply)
    });
    for mut reader in readers {
        if reader.has_reply() {
            assert_contains(&reader.receive(), "TRYAGAIN the read has run for 10s");
        }
    }

    wait_until("the other read ends", || {
        primary.fetch_metric(r#"errors_total{code="TRYAGAIN"}"#) == 2.0
    });
    primary.connect().send(&[&read]);
    wait_until("an abandoned read ends", || {
        primary.fetch_metric(r#"errors_total{code="TRYAGAIN"}"#) == 3.0
    });
}

/// Pipelines reads of the absent row `a` on a new connection until `has_refusal` is set or the time
/// is up. Checks that each read is answered or refused, and sets `has_refusal` in the second case.
fn pipeline_reads(address: &str, has_refusal: &AtomicBool) {
    const BATCH_LENGTH: usize = 1000;
    // The lookups make a read cost the node much more than the client.
    const QUERY_COUNT: usize = 16;
    let read = format!("READ{}", " GET t a".repeat(QUERY_COUNT));
    let batch = encode_commands(&[&read]).repeat(BATCH_LENGTH);
    let (stream, deadline) = (
        TcpStream::connect(address).unwrap(),
        Instant::now() + TIMEOUT,
    );
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut query_count = 0;
            while !has_refusal.load(Relaxed) && Instant::now() < deadline {
                (&stream).write_all(&batch).unwrap();
                query_count += BATCH_LENGTH * QUERY_COUNT;
            }
            (&stream).write_all(&encode_commands(&["QUIT"])).unwrap();
            query_count
        });
        let mut query_count = 0;
        for line in BufReader::new(&stream).lines().map(Result::unwrap) {
            if line.starts_with("-TRYAGAIN the cores") {
                has_refusal.store(true, Relaxed);
                query_count += QUERY_COUNT;
            }
            query_count += usize::from(line == "$-1");
        }
        assert_eq!(query_count, writer.join().unwrap());
    })
}

/// The overload lasts until a read is refused, because a node whose clients wait for a core is not
/// saturated. The tests of `ReadBacklog` check after what time that happens.
#[test]
fn reads_that_saturate_the_cores_are_refused() {
    let primary = Node::create_primary("");
    let (address, has_refusal) = (&primary.address, AtomicBool::new(false));
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| pipeline_reads(address, &has_refusal));
        }
    });
    assert!(has_refusal.into_inner(), "no excess read is refused");
}

#[test]
fn scans_of_large_rows_stay_within_the_memory_limit() {
    const ROW_COUNT: usize = 100;
    let primary = Node::create_primary("--memory-limit 512MiB --log-retention 1MiB");
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    let value = generate_filler("value", 4_000_000);
    for index in 0..ROW_COUNT {
        let key = index * 37 % ROW_COUNT;
        let reply = client.execute(&format!(
            "IMPORT.PART {import_id} {index} PUT t {key} 1 s {value}"
        ));
        assert_eq!(reply, "OK");
    }
    client.send(&[
        &format!("COMMIT - IMPORT {import_id} {ROW_COUNT}"),
        "SNAPSHOT.OPEN",
    ]);
    let [_, snapshot] = [(); 2].map(|()| client.receive());
    let snapshot_id = snapshot.split([' ', ']']).nth(1).unwrap();
    let scan = format!("READ SNAPSHOT {snapshot_id} SCAN t LIMIT 1");

    let replies = std::thread::scope(|scope| {
        let threads = [(); 16].map(|()| {
            let (mut client, scan) = (primary.connect(), &scan);
            scope.spawn(move || client.execute(scan))
        });
        threads.map(|thread| thread.join().unwrap())
    });

    assert!(replies.iter().any(|reply| reply.contains(&value)));
    let peak_bytes = primary.get_peak_memory_bytes();
    assert!(peak_bytes < 512 << 20, "{peak_bytes}");
}

#[test]
fn long_reply_leaves_no_copies_in_memory() {
    let primary = Node::create_primary("--memory-limit 512MiB");
    let mut client = primary.connect();
    let value = generate_filler("value", 3 << 20);
    client.execute_for_number(&format!("COMMIT - PUT t a 1 s {value}"));
    let initial_bytes = primary.get_peak_memory_bytes();

    let reply = client.execute(&format!("READ{}", " GET t a".repeat(20)));

    assert_eq!(reply.matches(&value).count(), 20);
    let growth_bytes = primary.get_peak_memory_bytes() - initial_bytes;
    assert!(growth_bytes < reply.len() as u64 * 3 / 2, "{growth_bytes}");
}

#[test]
fn idle_import_is_aborted_on_all_nodes() {
    let primary = Node::create_primary("--import-timeout 200ms");
    let follower = Node::create_follower(&primary.address);
    let mut client = primary.connect();
    // An import's id is the LSN of its first frame, so no round trip can exceed the timeout.
    client.send(&["IMPORT.BEGIN", "IMPORT.PART 6 0 PUT t import/a 0"]);
    assert_eq!([client.receive(), client.receive()], ["6", "OK"]);

    wait_until("the import is aborted", || {
        client.get_info_number("open_import_count") == 0
    });

    for request in ["IMPORT.PART 6 1 PUT t import/b 0", "COMMIT - IMPORT 6 1"] {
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
