//! Clients that need the memory or the permits that other clients hold.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use waybill_faultfs::generate_filler;

use crate::harness::{
    Connection, Node, Proxy, assert_contains, build_command, encode_commands, report_skip,
    run_command, send_signal, wait_until,
};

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
fn pipelined_medium_replies_are_served_beside_a_slow_reader() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let mut client = primary.connect();
    let lsn = client.put_rows("b", 20);
    let _reader = start_slow_reader(&primary);

    for request in [
        "READ MINLSN 1 SCAN t PREFIX b LIMIT 20",
        &format!("FEED.READ {} LIMIT 20", lsn - 1),
    ] {
        client.send(&["READ SCAN t PREFIX b LIMIT 20", request]);
        assert_contains(&client.receive(), "b00019");
        assert_contains(&client.receive(), "b00019");
    }
}

#[test]
fn export_requests_smaller_pages_beside_a_slow_reader() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let _reader = start_slow_reader(&primary);

    let arguments = format!("export t --prefix a00 --address {}", primary.address);
    let output = run_command(&mut build_command(&arguments)).expect_status(0);

    assert_eq!(output.stdout.lines().count(), 1001);
}

#[test]
fn tools_wait_for_a_slow_reader_beyond_the_retry_timeout() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let (mut client, value) = (primary.connect(), "x".repeat(300_000));
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    fs::write(get_path("t.csv"), format!("key,n,s\nx,1,{value}\n")).unwrap();
    let build_tool = |arguments: &str| {
        let mut command = build_command(&format!("{arguments} --address {}", primary.address));
        command.current_dir(&directory);
        command
    };
    let lsn = client.put_rows("b", 1);
    run_command(&mut build_tool("import t t.csv")).expect_status(0);

    let tools = [
        ("export", "t --prefix x", &*value),
        ("tail", &format!("--once --after {lsn}"), &value),
        ("import", "t t.csv", "already imported"),
    ];
    let has_timed_out = |name: &str| {
        fs::read_to_string(get_path(name))
            .unwrap()
            .contains("no memory")
    };
    // The node disconnects a reader that a busy machine has stalled. The tools then end before their
    // retry timeout, so they run again beside a new reader.
    wait_until("all tools have outlasted their retry timeout", || {
        let reader = start_slow_reader(&primary);
        std::thread::scope(|scope| {
            for (name, arguments, expected) in tools {
                let mut command = build_tool(&format!("{name} {arguments}"));
                command.stderr(fs::File::create(get_path(name)).unwrap());
                scope.spawn(move || {
                    let output = command.output().unwrap();
                    assert!(output.status.success(), "{name} has failed");
                    assert!(String::from_utf8_lossy(&output.stdout).contains(expected));
                });
            }
            for (name, ..) in tools {
                wait_until("the retry timeout has expired, or memory is free", || {
                    has_timed_out(name)
                        || client.get_info_number("connection_buffer_bytes") <= BUDGET_BYTES
                });
            }
            drop(reader);
        });
        tools.iter().all(|(name, ..)| has_timed_out(name))
    });
}

#[test]
fn piped_import_compares_fewer_rows_beside_a_slow_reader() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let mut client = primary.connect();
    let (input, mut writer) = std::io::pipe().unwrap();
    writeln!(writer, "key,n,s").unwrap();
    for key in 0..200 {
        client.execute_for_number(&format!("COMMIT - PUT t x{key} 1 s {}", "x".repeat(20_000)));
        writeln!(writer, "x{key},1,replaced").unwrap();
    }
    drop(writer);
    let _reader = start_slow_reader(&primary);

    let mut command = build_command(&format!("import t - --address {}", primary.address));
    let output = command.stdin(input).output().unwrap();

    assert!(output.status.success(), "{output:?}");
    assert_contains(&client.execute("READ GET t x199"), "replaced");
}

#[test]
fn piped_import_stays_open_while_its_comparison_waits_for_memory() {
    let primary = Node::create_primary(&format!("{MEMORY_OPTION} --import-timeout 3s"));
    let mut client = primary.connect();
    let mut attempt_count = 0;

    // The node disconnects a reader that a busy machine has stalled. The import then completes
    // early, so another one runs beside a new reader.
    wait_until("an import has outlasted its timeout", || {
        attempt_count += 1;
        client.execute_for_number(&format!("COMMIT - PUT t x 1 s {}", "x".repeat(300_000)));
        let reader = start_slow_reader(&primary);
        let (input, mut writer) = std::io::pipe().unwrap();
        writeln!(writer, "key,n,s\nx,{attempt_count},replaced").unwrap();
        drop(writer);

        let mut command = build_command(&format!("import t - --address {}", primary.address));
        let mut import = command.stdin(input).spawn().unwrap();
        let mut is_open = || client.get_info_number("open_import_count") == 1;
        wait_until("the import has begun", || {
            is_open() || import.try_wait().unwrap().is_some()
        });
        let deadline = Instant::now() + Duration::from_secs(10);
        wait_until("the import has ended or lasted for 10 s", || {
            Instant::now() >= deadline || !is_open()
        });
        let has_outlasted_timeout = is_open();
        drop(reader);

        let status = import.wait().unwrap();
        assert!(status.success(), "the import was aborted as idle");
        assert_contains(&client.execute("READ GET t x"), "replaced");
        has_outlasted_timeout
    });
}

#[test]
fn signal_stops_tail_while_it_waits_for_its_first_page() {
    let primary = Node::create_primary("");
    let lsn = primary.connect().put_rows("a/", 1);
    primary.connect().put_rows("first-page/", 1000);
    let proxy = Proxy::start(&primary.address);
    proxy.start_recording();
    proxy.pause();
    proxy.allow_bytes(200_000);
    let arguments = format!(
        "tail --after {lsn} --no-discovery --address {}",
        proxy.address
    );
    let mut tail = build_command(&arguments).spawn().unwrap();
    wait_until("the page has begun", || proxy.has_received("first-page/"));
    send_signal(tail.id() as i32, Signal::TERM);
    assert!(tail.wait().unwrap().success());
}

#[test]
fn pause_of_the_node_disconnects_no_steady_upload() {
    let primary = Node::create_primary(MEMORY_OPTION);
    let [mut uploader, mut waiter] = [(); 2].map(|()| primary.connect());
    let request = encode_commands(&[&format!("ECHO {}", "x".repeat(8 << 20))]);
    let (prefix, suffix) = request.split_at(request.len() - 500_000);
    uploader.send_bytes(prefix);

    std::thread::scope(|scope| {
        scope.spawn(|| {
            for chunk in suffix.chunks(10_000) {
                uploader.send_bytes(chunk);
                std::thread::sleep(Duration::from_millis(100));
            }
            assert_eq!(uploader.receive().len(), 8 << 20);
        });
        // The delays only make it likely that `waiter` waits for the overdraft during the pause.
        std::thread::sleep(Duration::from_millis(500));
        scope.spawn(|| waiter.execute(&format!("ECHO {}", "x".repeat(200_000))));
        std::thread::sleep(Duration::from_millis(500));
        primary.send_signal(Signal::STOP);
        std::thread::sleep(Duration::from_millis(2500));
        primary.send_signal(Signal::CONT);
    });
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
