//! The commands as a client sees them.

use std::time::Duration;

use crate::harness::{Disk, Node, Proxy, assert_contains, generate_puts, wait_until};

#[test]
fn repeated_reads_follow_every_kind_of_write_and_keep_their_snapshot() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let mut expect_reply = |request: &str, expected: &str| {
        // The repetitions of a scan are answered from the row cache.
        let repetition_count = if request.starts_with("READ") { 4 } else { 1 };
        for _ in 0..repetition_count {
            client.send(&[request]);
            assert_eq!(client.receive(), expected, "{request}");
        }
    };
    let queries = "GET t p/a SCAN t PREFIX p/ LIMIT 1 SCAN t PREFIX p/ REV LIMIT 1";
    let mut previous_results = "null [] []".to_owned();
    expect_reply("IMPORT.BEGIN", "3");
    expect_reply("IMPORT.PART 3 0 PUT t p/a 1 n 9", "OK");
    for (lsn, (write, row, last_row)) in (5..).zip([
        ("PUT t p/a 1 n 1", "[p/a 5 [n 1]]", "[p/a 5 [n 1]]"),
        ("PUT t p/b 1 n 2", "[p/a 5 [n 1]]", "[p/b 6 [n 2]]"),
        ("DELETE t p/b", "[p/a 5 [n 1]]", "[p/a 5 [n 1]]"),
        ("DELETERANGE t p/ p/z", "", ""),
        ("IMPORT 3 1", "[p/a 4 [n 9]]", "[p/a 4 [n 9]]"),
        ("DELETERANGE t a z", "", ""),
    ]) {
        let reply = primary.connect().execute("SNAPSHOT.OPEN");
        let (snapshot_lsn, snapshot_id) = reply.trim_matches(['[', ']']).split_once(' ').unwrap();
        expect_reply(&format!("COMMIT - {write}"), &lsn.to_string());
        let found = if row.is_empty() { "null" } else { row };
        let results = format!("{found} [{row}] [{last_row}]");
        expect_reply(&format!("READ {queries}"), &format!("[{lsn} [{results}]]"));
        expect_reply(
            &format!("READ SNAPSHOT {snapshot_id} {queries}"),
            &format!("[{snapshot_lsn} [{previous_results}]]"),
        );
        previous_results = results;
    }
}

#[test]
fn pipelined_requests_keep_order_and_see_earlier_writes() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let exchanges = [
        ("table.create u n int", "3"),
        ("COMMIT a INCR u k n 1", "4"),
        (
            "GET k",
            "ERR unknown command \"GET\"; read with READ GET table key, write with COMMIT id \
             operation, and see COMMAND DOCS for the rest",
        ),
        ("COMMIT b INCR u k n 1", "5"),
        ("PING", "PONG"),
        ("READ GET u k GET u absent", "[5 [[k 5 [n 2]] null]]"),
        ("COMMIT.RESOLVE a", "4"),
        ("IMPORT.BEGIN", "6"),
        ("IMPORT.PART 6 0 PUT u k 1 n 10 PUT u l 0", "OK"),
        ("COMMIT c IMPORT 6 1", "8"),
        ("COMMIT d INCR u k n 1", "9"),
        (
            "READ SCAN u REV LIMIT 100 SCAN u AFTER k LIMIT 0",
            "[9 [[[l 7 []] [k 9 [n 11]]] []]]",
        ),
        ("READ GET u k GET v k", "ERR no such table \"v\""),
        (
            "READ GET u k MINLSN 9",
            "ERR expected the options of READ before its first query, got \"MINLSN\"",
        ),
        (
            "READ SCAN u LIMIT 1 REV",
            "ERR expected LIMIT as the last option of a SCAN, got \"REV\"",
        ),
        (
            "TABLE.DROP u",
            "ERR missing argument: table; TABLE.DROP takes an id, or -, before it",
        ),
        ("TABLE.LIST", "[9 [[t [n INT s TEXT]] [u [n INT]]]]"),
        ("QUIT", "OK"),
    ];
    client.send(&exchanges.map(|exchange| exchange.0));
    for (request, expected) in exchanges {
        assert_eq!(client.receive(), expected, "{request}");
    }
    client.assert_closed();
}

#[test]
fn pipelined_reads_get_the_replies_of_single_ones() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.put_rows("a", 400);
    client.execute("DB.CHECKPOINT");
    client.put_rows("b", 400);
    let many_queries = format!("READ{}", " SCAN t PREFIX b LIMIT 1 GET t absent".repeat(20));
    let reads = [
        "READ SCAN t PREFIX a REV LIMIT 3 SCAN t FROM b LIMIT 2",
        "READ SCAN t LIMIT 1 GET absent k",
        "READ SCAN t LIMIT 64",
        "READ SCAN t REV LIMIT 120",
        "READ",
        "READ SCAN t LIMIT 120",
        &many_queries,
        "READ SCAN t LIMIT 800",
        "READ GET t",
        "READ MINLSN 1 SCAN t LIMIT 1",
        "READ MINLSN x",
    ];
    let replies = reads.map(|read| client.execute(read));
    // Long runs of reads fill a batch, and their replies exceed its limit.
    let indexes = Vec::from_iter(
        (0..9)
            .cycle()
            .take(40)
            .chain([5; 20])
            .chain([0, 9, 0, 10, 0]),
    );
    let mut requests = Vec::from_iter(indexes.iter().map(|&index| reads[index]));
    requests.extend(["COMMIT - PUT t a 0", "READ SCAN t LIMIT 1"]);
    client.send(&requests);
    for index in indexes {
        assert!(client.receive() == replies[index], "{}", reads[index]);
    }
    let lsn = client.receive();
    assert_eq!(client.receive(), format!("[{lsn} [[[a {lsn} []]]]]"));
}

#[test]
fn resp3_returns_maps() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    assert!(client.execute("HELLO 4").starts_with("NOPROTO"));
    assert!(client.execute("HELLO 3").contains("proto 3"));
    client.execute("COMMIT - PUT t a 1 s x");
    assert_eq!(
        client.execute("READ GET t a GET t b"),
        "[3 [[a 3 {s x}] null]]"
    );
}

#[test]
fn large_replies_keep_their_position_in_pipeline() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.put_rows("k", 5000);
    client.send(&[
        "READ SCAN t LIMIT 5000",
        "ECHO between",
        "READ SCAN t LIMIT 4000",
        "PING",
    ]);
    assert_eq!(client.receive().matches("[k").count(), 5000);
    assert_eq!(client.receive(), "between");
    assert_eq!(client.receive().matches("[k").count(), 4000);
    assert_eq!(client.receive(), "PONG");
    let reply = client.execute(&format!("READ{}", " SCAN t LIMIT 5000".repeat(14)));
    assert!(
        reply.starts_with("ERR the reply exceeds"),
        "{}",
        &reply[..40]
    );
}

#[test]
fn oversized_request_is_refused_and_connection_continues() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let reply = client.execute(&format!("COMMIT - {}", generate_puts("k", 17_000)));
    assert!(
        reply.starts_with("ERR the request exceeds") && reply.contains("import"),
        "{reply}"
    );
    assert_eq!(client.count_rows("k"), 0);
}

#[test]
fn http_request_runs_nothing() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.send_bytes(
        b"POST / HTTP/1.1\r\nHost: a\r\n\r\n*3\r\n$10\r\nTABLE.DROP\r\n$1\r\n-\r\n$1\r\nt\r\n",
    );
    assert!(client.receive().starts_with("ERR protocol error"));
    client.assert_closed();
    assert!(primary.connect().execute("TABLE.LIST").contains("[t "));
}

#[test]
fn snapshot_keeps_its_lsn_across_connections_and_checkpoints() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.execute("COMMIT - PUT t a 1 n 1");
    let reply = client.execute("SNAPSHOT.OPEN");
    let snapshot_id = reply.strip_prefix("[3 ").unwrap().trim_end_matches(']');
    client.execute("COMMIT - DELETERANGE t a z");
    client.execute_for_number("DB.CHECKPOINT");
    let read = format!("READ SNAPSHOT {snapshot_id} GET t a");
    assert_eq!(primary.connect().execute(&read), "[3 [[a 3 [n 1]]]]");
    assert_eq!(
        client.execute(&format!("SNAPSHOT.CLOSE {snapshot_id}")),
        "OK"
    );
    assert!(client.execute(&read).contains("is not open"));
}

#[test]
fn follower_waits_for_min_lsn_and_refuses_writes() {
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let (mut reader, mut digest_reader) = (follower.connect(), follower.connect());
    assert_eq!(
        reader.execute("COMMIT - DELETE t a"),
        format!(
            "READONLY this node is a follower; primary={}",
            primary.address
        )
    );
    assert!(
        reader
            .execute("READ MINLSN 6 TIMEOUT 1 GET t a")
            .starts_with("TRYAGAIN LSN 6 was not reached")
    );
    reader.send(&["READ MINLSN 6 TIMEOUT 100000 GET t a"]);
    digest_reader.send(&["DB.DIGEST AT 6"]);
    primary.connect().execute("COMMIT - PUT t a 1 n 1");
    assert_eq!(reader.receive(), "[6 [[a 6 [n 1]]]]");
    assert_eq!(
        digest_reader.receive(),
        primary.connect().execute("DB.DIGEST")
    );
    assert!(reader.execute("DB.DIGEST AT 2").contains("is in the past"));
}

#[test]
fn client_may_send_a_long_pipeline_before_it_reads_any_reply() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.put_rows("a", 100);
    // The replies to the scans fill the socket. The requests after them exceed its buffers too.
    let echo = format!("ECHO {}", "e".repeat(1000));
    let mut commands = vec!["READ SCAN t LIMIT 100"; 100];
    commands.extend([echo.as_str(); 15_000]);
    client.send(&commands);
    for _ in 0..100 {
        assert!(client.receive().contains("a00099"));
    }
    for _ in 0..15_000 {
        assert_eq!(client.receive(), echo[5..]);
    }
}

#[test]
fn nothing_runs_in_a_mode_that_the_client_only_believes_to_be_in() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let commit = "COMMIT - INCR t a n 1";
    let exchanges = [
        ("WATCH a", "ERR WATCH is not supported"),
        ("MULTI", "OK"),
        (commit, "ERR no command is executed between"),
        ("SELECT 0", "ERR no command is executed between"),
        ("multi again", "OK"),
        ("TABLE.DROP - t", "ERR no command is executed between"),
        ("EXEC", "EXECABORT"),
        ("EXEC", "ERR EXEC or DISCARD without MULTI"),
        ("MULTI", "OK"),
        ("IMPORT.BEGIN", "ERR no command is executed between"),
        ("DISCARD", "OK"),
        ("SELECT 1", "ERR only database 0"),
        (commit, "ERR only database 0"),
        ("READ GET t a", "ERR only database 0"),
        ("SELECT 0", "OK"),
        ("CLIENT REPLY ON", "OK"),
        (commit, "3"),
        ("CLIENT REPLY SKIP", "ERR CLIENT REPLY OFF and SKIP"),
        (commit, "EOF"),
    ];

    client.send(&exchanges.map(|(request, _)| request));

    for (request, expected) in exchanges {
        let reply = client.receive();
        assert!(reply.starts_with(expected), "{request}: {reply}");
    }
    assert_eq!(
        primary.connect().execute("READ GET t a"),
        "[3 [[a 3 [n 1]]]]"
    );
}

#[test]
fn delete_range_with_reversed_bounds_or_an_empty_end_fails_its_commit() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    for bounds in ["SP9 SP10", "a ", " "] {
        let reply = client.execute(&format!("COMMIT - PUT t a 0 DELETERANGE t {bounds}"));
        assert!(reply.starts_with("ERR operation=1 table=t"), "{reply}");
        assert_contains(&reply, "not below its start");
    }
    assert_eq!(client.count_rows("a"), 0);
}

#[test]
fn max_lag_applies_to_the_age_of_an_outdated_snapshot() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let open_snapshot = |options: &str| {
        let reply = primary
            .connect()
            .execute(&format!("SNAPSHOT.OPEN{options}"));
        reply[3..].trim_end_matches(']').to_owned()
    };
    let snapshot_id = open_snapshot("");
    client.execute("COMMIT - PUT t a 0");
    std::thread::sleep(Duration::from_millis(300));
    let copy_id = open_snapshot(&format!(" SNAPSHOT {snapshot_id}"));

    for id in [snapshot_id, copy_id] {
        let reply = client.execute(&format!("READ MAXLAG 200 SNAPSHOT {id} GET t a"));
        assert_contains(&reply, "TRYAGAIN the age of the snapshot");
        let reply = client.execute(&format!("READ MAXLAG 600000 SNAPSHOT {id} GET t a"));
        assert_eq!(reply, "[2 [null]]");
    }
}

#[test]
fn reseed_ends_the_waits_and_snapshots_of_the_old_database_and_no_read_goes_back() {
    let mut primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    primary.kill();
    primary.arguments = format!("--log-retention 1MiB --advertise {}", proxy.address);
    primary.start();
    let follower = Node::create_follower_on(
        Disk::create_plain(),
        &proxy.address,
        "--snapshot-timeout 1h",
    );
    let (mut writer, mut observer) = (primary.connect(), follower.connect());
    follower.assert_same_data(&primary);
    assert!(observer.execute("SNAPSHOT.OPEN").starts_with('['));
    proxy.pause();
    let old_lsn = writer.put_rows("a", 1);
    writer.truncate_log_past(old_lsn);
    let lsn = writer.execute_for_number("COMMIT - PUT t new 0");
    let min_lsn_read = format!("READ MINLSN {lsn} TIMEOUT 86400000 GET t new");
    let waits = [
        format!("FEED.READ {lsn} WAIT 60000"),
        format!("DB.DIGEST AT {lsn}"),
        format!("SNAPSHOT.OPEN MINLSN {lsn} TIMEOUT 86400000"),
        min_lsn_read.clone(),
    ];
    let clients = waits.map(|wait| {
        let mut client = follower.connect();
        client.send(&["READ GET t new", &wait, &min_lsn_read, "READ GET t new"]);
        assert_contains(&client.receive(), " [null]]");
        client
    });
    assert!(observer.get_info_number("applied_lsn") < old_lsn);

    proxy.silence_connections();
    proxy.resume();

    follower.assert_same_data(&primary);
    assert_eq!(observer.get_info_number("reseed_count"), 1);
    for mut client in clients {
        let [wait_reply, read_replies @ ..] = [(); 3].map(|()| client.receive());
        for reply in read_replies {
            assert!(
                reply.starts_with("LOADING") || reply.contains("[new "),
                "{reply}"
            );
        }
        assert_contains(&wait_reply, "LOADING");
    }
    wait_until("the snapshot is closed", || {
        observer.get_info_number("snapshot_count") == 0
    });
}

#[test]
fn sql_is_refused_and_leaves_the_connection_usable() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    for command in ["SELECT * FROM t", "SELECT now()", "SELECT 1 FROM t"] {
        assert_contains(&connection.execute(command), "SQL is not supported");
    }
    connection.execute_for_number("COMMIT - PUT t a 0");
}
