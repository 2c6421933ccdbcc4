//! `FEED.READ`, the client's `ChangeFeed`, and `waybill tail`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use rustix::process::Signal;
use serde_json::json;
use waybill_client::{Change, Client, FeedTransaction, Row, Scan};
use waybill_testkit::Process;

use crate::harness::{
    Connection, Disk, Load, Node, Output, Proxy, Repository, assert_contains, build_command,
    generate_listen_address, generate_puts, overwrite_bytes, preload_clock_library, run_command,
    send_signal, wait_until,
};

/// The tables that the changes so far produce.
#[derive(Default)]
struct Replica {
    tables: BTreeMap<String, BTreeMap<Bytes, Row>>,
    /// The LSN and completeness of the last transaction or part.
    last: Option<(u64, bool)>,
    incomplete_part_count: usize,
}

impl Replica {
    fn apply_transaction(&mut self, transaction: FeedTransaction) {
        match self
            .last
            .replace((transaction.lsn, transaction.is_complete))
        {
            Some((lsn, true)) => assert!(transaction.lsn > lsn),
            Some((lsn, false)) => assert_eq!(transaction.lsn, lsn),
            None => {}
        }
        self.incomplete_part_count += usize::from(!transaction.is_complete);
        for change in transaction.changes {
            match change {
                Change::Put { table, row } => {
                    drop(self.get_rows(&table).insert(row.key.clone(), row))
                }
                Change::PutIfAbsent { table, row } => {
                    self.get_rows(&table).entry(row.key.clone()).or_insert(row);
                }
                Change::Merge {
                    table,
                    key,
                    version,
                    columns: assignments,
                } => {
                    let rows = self.get_rows(&table);
                    let mut columns = rows.remove(&key).map_or(Vec::new(), |row| row.columns);
                    for (name, value) in assignments {
                        let index = columns.iter().position(|column| column.0 == name);
                        let range =
                            index.map_or(columns.len()..columns.len(), |index| index..index + 1);
                        columns.splice(range, value.map(|value| (name, value)));
                    }
                    rows.insert(
                        key.clone(),
                        Row {
                            key,
                            version,
                            columns,
                        },
                    );
                }
                Change::Delete { table, key } => drop(self.get_rows(&table).remove(&key)),
                Change::DeleteRange {
                    table,
                    from,
                    before,
                } => {
                    (self.get_rows(&table)).retain(|key, _| !(&from..&before).contains(&key));
                }
                Change::CreateTable { table, .. } => {
                    assert!(self.tables.insert(table.name, BTreeMap::new()).is_none());
                }
                Change::RenameColumn { .. } | Change::DropColumn { .. } | Change::Fill { .. } => {
                    panic!("these tests change and fill no column")
                }
                Change::Expire { table, before_lsn } => self
                    .get_rows(&table)
                    .retain(|_, row| row.version >= before_lsn),
                Change::AddColumn { table, .. } => assert!(self.tables.contains_key(&table)),
                Change::Types { .. } => panic!("the feed was opened without types"),
                Change::DropTable { table } => assert!(self.tables.remove(&table).is_some()),
            }
        }
    }

    fn get_rows(&mut self, table: &str) -> &mut BTreeMap<Bytes, Row> {
        self.tables
            .get_mut(table)
            .expect("the feed created the table")
    }
}

/// Returns the next cursor and the rest of the reply.
fn read_page(connection: &mut Connection, arguments: &str) -> (String, String) {
    let reply = connection.execute(&format!("FEED.READ {arguments}"));
    let (cursor, rest) = (reply
        .strip_prefix('[')
        .and_then(|rest| rest.split_once(' ')))
    .expect(&reply);
    (cursor.into(), rest.into())
}

#[tokio::test]
async fn replaying_feed_from_alternating_nodes_reproduces_rows_and_versions() {
    let mut primary = Node::create_primary("");
    let followers = [(); 2].map(|()| Node::create_follower(&primary.address));
    let (load, mut connection) = (Load::start(&primary), primary.connect());
    for command in [
        "TABLE.CREATE u old INT",
        "COMMIT - PUT u a 1 old 1",
        "TABLE.DROP - u",
        "TABLE.CREATE u new TEXT",
        "TABLE.ADDCOLUMN u added INT",
        "COMMIT - PUT u expired 0",
        "TABLE.EXPIRE - u AGE 0s",
        "COMMIT - PUT u b 1 new x UPDATE u b 1 added -7",
        "COMMIT - PUT t r/1 0 PUT t r/2 0 DELETERANGE t r/ r0 PUT t r/3 0",
    ] {
        connection.execute_for_number(command);
    }
    let [committed_id, aborted_id, open_id] =
        [(); 3].map(|()| connection.execute_for_number("IMPORT.BEGIN"));
    for part_index in 0..4 {
        connection.add_import_part(committed_id, part_index, 700);
        for import_id in [aborted_id, open_id] {
            let puts = generate_puts("uncommitted/", 100);
            assert_eq!(
                connection.execute(&format!("IMPORT.PART {import_id} {part_index} {puts}")),
                "OK"
            );
        }
        load.wait_for_commits(3);
    }
    assert_eq!(
        connection.execute(&format!("IMPORT.ABORT {aborted_id}")),
        "OK"
    );
    connection.execute_for_number(&format!(
        "COMMIT import IMPORT {committed_id} 4 DELETERANGE t import/1 import/2 {}",
        generate_puts("import/1-", 300)
    ));
    let large_value = "v".repeat(3 << 20);
    connection.execute_for_number(&format!(
        "COMMIT - PUT t large 1 s {large_value} PUT t small 0"
    ));
    connection.put_rows("chained/", 2500);
    drop(load);
    // The names of dropped tables must survive a checkpoint and a restart.
    connection.execute_for_number("DB.CHECKPOINT");
    primary.kill();
    primary.start();
    let successor = crate::failover::wait_for_primary(followers.iter().chain([&primary]));
    let last_lsn = successor.connect().put_rows("last/", 1);

    let client = Client::connect([
        &primary.address,
        &followers[0].address,
        &followers[1].address,
    ]);
    let client = client.await.unwrap();
    let (mut feed, mut replica) = (client.open_feed(0), Replica::default());
    while replica.last != Some((last_lsn, true)) {
        for transaction in feed.read_page(Duration::from_secs(1)).await.unwrap() {
            replica.apply_transaction(transaction);
        }
    }
    assert!(replica.incomplete_part_count >= 4);
    assert_eq!(replica.tables.keys().collect::<Vec<_>>(), ["t", "u"]);
    client.observe_lsn(last_lsn);
    for (table, rows) in replica.tables {
        let expected: Vec<Row> = client.scan(&Scan::new(&table, 100_000)).await.unwrap();
        assert!(rows.into_values().eq(expected), "table {table} differs");
    }
}

#[test]
fn import_appears_only_once_committed_and_pages_by_limit() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let (start, _) = read_page(&mut connection, "NOW");
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.add_import_part(import_id, 0, 200);
    assert_eq!(connection.execute("COMMIT.RESOLVE fenced"), "null");
    let (mut cursor, page) = read_page(&mut connection, &start);
    assert_eq!(page, "[]]");

    let lsn = connection.execute_for_number(&format!("COMMIT manifest IMPORT {import_id} 1"));
    for index in 0..200 {
        let page;
        (cursor, page) = read_page(&mut connection, &format!("{cursor} LIMIT 1"));
        assert!(
            page.starts_with(&format!("[[{lsn} ")) && page.ends_with("]] 0]]]"),
            "{page}"
        );
        assert_contains(&page, &format!(" manifest [[put t import/0-{index:05} "));
        assert_eq!(page.matches("[put ").count(), 1);
    }
    let (cursor, page) = read_page(&mut connection, &cursor);
    assert!(page.ends_with(" manifest [] 1]]]"), "{page}");
    assert_eq!(cursor, lsn.to_string());
}

#[test]
fn interleaved_consumers_read_every_commit_from_the_disk() {
    let mut primary = Node::create_primary("");
    let mut connection = primary.connect();
    let lsns = Vec::from_iter((0..=400).map(|_| connection.put_rows("row/", 30)));
    // A restart empties the memory tail of the log.
    primary.kill();
    primary.start();
    let mut connection = primary.connect();
    // With many consumers, each one's frames have left the cache before its next page.
    for consumer_count in [2, 20] {
        let page_count = lsns.len() / consumer_count;
        for page_index in 0..page_count {
            for pair in lsns.windows(2).skip(page_index).step_by(page_count) {
                let (cursor, page) = read_page(&mut connection, &format!("{} LIMIT 1", pair[0]));
                assert_eq!(cursor, pair[1].to_string());
                assert!(page.starts_with(&format!("[[{cursor} ")));
                assert_eq!(page.matches("[put ").count(), 30);
            }
        }
    }
}

#[test]
fn waiting_read_returns_next_commit() {
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let (mut reader, mut writer) = (follower.connect(), primary.connect());
    let previous_lsn = writer.put_rows("a", 1);
    reader.send(&[&format!("FEED.READ {previous_lsn} WAIT 100000")]);
    writer.execute_for_number("IMPORT.BEGIN");
    let lsn = writer.execute_for_number("COMMIT next INCR t k n 5");
    assert_contains(
        &reader.receive(),
        &format!(" next [[put t k {lsn} [n 5]]] 1]"),
    );
    assert_eq!(
        read_page(&mut reader, &format!("{lsn} WAIT 1")),
        (lsn.to_string(), "[]]".into())
    );
    assert_contains(
        &reader.execute("FEED.READ 1000000"),
        "TRYAGAIN cursor 1000000 is ahead",
    );
}

#[test]
fn reports_truncated_log() {
    let primary = Node::create_primary("--log-retention 0");
    let mut connection = primary.connect();
    connection.truncate_log_past(10);
    assert_contains(
        &connection.execute("FEED.READ 2"),
        "TRUNCATED cursor 2 needs the log from LSN 3, but this node retains it from LSN",
    );
}

/// Returns the cursor, with its epoch, that follows the commit at `lsn`.
pub fn resolve_cursor(node: &Node, lsn: u64) -> String {
    let (cursor, page) = read_page(&mut node.connect(), &format!("{lsn} EPOCH LIMIT 0"));
    assert!(cursor.starts_with(&format!("{lsn}@")) && page == "[]]");
    cursor
}

#[test]
fn page_with_epoch_ends_with_its_epoch_and_tail_resumes_after_each() {
    let mut primary = Node::create_primary("");
    let mut lsns = Vec::new();
    for has_commit in [true, false, true, true] {
        let mut connection = primary.connect();
        lsns.extend(has_commit.then(|| connection.execute_for_number("COMMIT - PUT t a 0")));
        primary.kill();
        primary.start();
    }
    let cursors = Vec::from_iter(lsns.iter().map(|&lsn| resolve_cursor(&primary, lsn)));
    for (cursor, next_lsn) in cursors.iter().zip(&lsns[1..]) {
        let (_, page) = read_page(&mut primary.connect(), &format!("{cursor} EPOCH"));
        assert!(page.starts_with(&format!("[[{next_lsn} ")), "{page}");
        assert_eq!(page.matches("put").count(), 1, "{page}");
    }
    let output = run_on_nodes("tail --once --after 0", &primary.address).expect_status(0);
    let lines = output.parse_json_lines();
    assert!(lines[1..].iter().map(|line| &line["cursor"]).eq(&cursors));
}

#[test]
fn invalid_cursors_leave_node_serving() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let puts: Vec<_> = (0..9000)
        .map(|index| format!("PUT t \x01\x01\x01{index} 1 n {index}"))
        .collect();
    let lsn = connection.execute_for_number(&format!("COMMIT - {}", puts.join(" ")));
    for cursor in [
        "x",
        "1-2",
        "0-0-0",
        "1-1-0",
        "2-1-0",
        "2-9-0",
        "3-3-0",
        "1 LIMIT 0",
        "1@",
        "1@12",
        "@0123456789abcdef",
    ] {
        assert_contains(&connection.execute(&format!("FEED.READ {cursor}")), "ERR ");
    }
    let replies = (0..200)
        .chain([usize::MAX])
        .map(|offset| connection.execute(&format!("FEED.READ {lsn}-3-{offset} LIMIT 5")));
    assert!(replies.filter(|reply| reply.starts_with("ERR ")).count() > 100);
    assert_eq!(connection.get_info("last_error"), "");
}

#[test]
fn tail_once_waits_for_a_lagging_follower() {
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower(&proxy.address);
    follower.assert_same_data(&primary);
    proxy.pause();
    let lsn = primary.connect().execute_for_number("COMMIT - PUT t a 0");
    let addresses = format!("{},{}", primary.address, follower.address);
    let arguments = format!("tail --after 0 --once --no-discovery --address {addresses}");
    let mut tail = build_command(&arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    assert_contains(&lines.next().unwrap().unwrap(), "create_table");
    proxy.resume();
    assert_contains(&lines.last().unwrap().unwrap(), &format!(r#""lsn":{lsn},"#));
    assert!(tail.wait().unwrap().success());
}

#[test]
fn tail_prints_json_lines_and_follows_new_commits() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    connection.execute_for_number("TABLE.CREATE other n INT");
    let lsn = connection.execute_for_number("COMMIT scan-1 PUT t a 2 n 7 s \\x PUT other b 0");
    let arguments = format!("tail --after 0 --table t --address {}", primary.address);
    let output = run_command(build_command(&arguments).arg("--once")).expect_status(0);
    let lines = output.parse_json_lines();
    assert_eq!(lines.len(), 2);
    assert_eq!(lines[0]["columns"], json!({"n": "INT", "s": "TEXT"}));
    let expected = json!({
        "lsn": lsn, "time": lines[1]["time"], "id": "scan-1", "table": "t", "change": "put",
        "key": "a", "version": lsn, "columns": {"n": 7, "s": "\\x"},
        "cursor": resolve_cursor(&primary, lsn), "is_complete": true,
    });
    assert_eq!(lines[1], expected);

    let mut tail = build_command(&arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().skip(1);
    lines.next();
    connection.execute_for_number("COMMIT - DELETE t a");
    let line = lines.next();
    tail.kill().unwrap();
    tail.wait().unwrap();
    assert_contains(&line.unwrap().unwrap(), r#""change":"delete","key":"a""#);
}

/// Commits an import that takes many pages and fills a pipe, and returns its LSN.
fn commit_large_import(connection: &mut Connection) -> u64 {
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    for part_index in 0..30 {
        connection.add_import_part(import_id, part_index, 1000);
    }
    connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 30"))
}

#[test]
fn tail_resumes_after_the_cursor_of_any_line() {
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let mut connection = primary.connect();
    let start_lsn = connection.execute_for_number("TABLE.CREATE other n INT");
    connection.execute_for_number("COMMIT - PUT other a 0 PUT t a 0 PUT t b 0 PUT other b 0");
    commit_large_import(&mut connection);
    let last_lsn = connection.execute_for_number("COMMIT - PUT t c 0");
    let run_tail = |flags: &str, node: &Node| {
        let arguments = format!(
            "tail --once --no-discovery --address {} {flags}",
            node.address
        );
        run_command(&mut build_command(&arguments))
    };
    let lines = run_tail(&format!("--table t --after {start_lsn}"), &primary).parse_json_lines();
    let last_indexes = (0..lines.len()).filter(|&index| lines[index]["is_complete"] == true);
    assert_eq!(last_indexes.collect::<Vec<_>>(), [1, 30_001, 30_002]);
    for index in [0, 1, 12_345, 30_000, 30_002] {
        let cursor = lines[index]["cursor"].as_str().unwrap();
        let output = run_tail(&format!("--table t --after {cursor}"), &follower).expect_status(0);
        assert!(output.parse_json_lines() == lines[index + 1..], "{cursor}");
    }

    let cursor = lines[0]["cursor"].as_str().unwrap();
    let output = run_tail(&format!("--table t,other --after {cursor}"), &primary).expect_status(1);
    assert_contains(&output.stderr, "other values of --table");
    // A cursor that was printed without `--table` counts the changes of all tables.
    let output = run_tail(
        &format!("--table t --after {}:2", lines[0]["lsn"]),
        &primary,
    );
    let keys =
        |lines: &[serde_json::Value]| Vec::from_iter(lines.iter().map(|line| line["key"].clone()));
    assert!(keys(&output.parse_json_lines()) == keys(&lines[1..]));

    let output = run_tail(&format!("--after {}", last_lsn + 1000), &primary).expect_status(1);
    assert_contains(&output.stderr, "beyond the newest commit");
    let output = run_tail("--after 0 --table misspelled", &primary).expect_status(1);
    assert_contains(&output.stderr, "did not exist");
}

#[test]
fn tail_finishes_its_transaction_after_a_signal() {
    let primary = Node::create_primary("");
    let lsn = commit_large_import(&mut primary.connect());
    let arguments = format!("tail --after {} --address {}", lsn - 1, primary.address);
    let mut tail = build_command(&arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut output = BufReader::new(tail.stdout.take().unwrap());
    output.fill_buf().unwrap();
    send_signal(tail.id() as i32, Signal::TERM);
    let lines: Vec<_> = output.lines().map(Result::unwrap).collect();
    assert_eq!(lines.len(), 30_000);
    assert!(lines[29_999].ends_with(r#""is_complete":true}"#));
    assert_eq!(tail.wait().unwrap().code(), Some(0));
}

#[test]
fn update_of_a_long_row_is_a_merge_unless_the_table_logs_rows() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let text = "x".repeat(20_000);
    connection.execute_for_number("TABLE.CREATE u n INT m INT s TEXT");
    let lsn = connection.execute_for_number(&format!("COMMIT - PUT u a 2 m 1 s {text}"));
    connection.execute_for_number("COMMIT - UPDATE u a 1 n 7 NULL 1 m");
    let (_, page) = read_page(&mut connection, &lsn.to_string());
    assert_eq!(
        read_page(&mut connection, &format!("{lsn} PARTIAL")).1,
        page
    );
    assert!(page.contains("merge") && !page.contains(&text), "{page}");

    let lsn = connection.execute_for_number("TABLE.SETLOG u ROWS");
    connection.execute_for_number("COMMIT - INCR u a n 1");
    assert_contains(&read_page(&mut connection, &lsn.to_string()).1, &text);
}

const READER_COMMANDS: [&str; 2] = ["export t", "tail --after 0 --once"];

fn run_on_nodes(command: &str, addresses: &str) -> Output {
    run_command(&mut build_command(&format!(
        "{command} --address {addresses}"
    )))
}

#[test]
fn export_and_tail_do_not_skip_their_check_after_a_failed_request() {
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    for command in READER_COMMANDS {
        proxy.cut_connections(&[0]);
        let output = run_on_nodes(command, &proxy.address).expect_status(1);
        assert_contains(&output.stderr, &proxy.address);
        run_on_nodes(command, &proxy.address).expect_status(0);
    }
}

#[test]
fn export_and_tail_ignore_a_node_that_is_seeding() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let value: String = (0..100_000)
        .map(|_| format!("{:x}", rand::random::<u64>()))
        .collect();
    connection.execute_for_number(&format!("COMMIT - PUT t a 1 s {value}"));
    connection.execute_for_number("DB.CHECKPOINT");
    let proxy = Proxy::start(&primary.address);
    proxy.pause();
    proxy.allow_bytes(100_000);
    let mut seeding = Node::new(Disk::create_plain(), &format!("--follow {}", proxy.address));
    seeding.spawn();
    seeding.wait_for_info("state", "reseeding");
    for command in READER_COMMANDS {
        run_on_nodes(command, &format!("{},{}", primary.address, seeding.address)).expect_status(0);
    }
}

#[test]
fn export_refuses_a_primary_that_may_have_been_replaced() {
    let primary = Node::create_primary("");
    let mut follower = Node::create_follower(&primary.address);
    follower.kill();
    let mut connection = primary.connect();
    wait_until("the lease ends", || {
        connection.get_info_number("lag_ms") > 0
    });
    let output = run_on_nodes("export t", &primary.address).expect_status(1);
    assert_contains(&output.stderr, "may have been replaced");
    run_on_nodes("export t --allow-stale", &primary.address).expect_status(0);
}

#[test]
fn verify_and_status_refuse_nodes_of_two_databases() {
    let primaries = [(); 2].map(|()| Node::create_primary(""));
    let follower = Node::create_follower(&primaries[1].address);
    let addresses = format!("{},{}", primaries[0].address, follower.address);
    for command in [
        "verify --no-discovery --timeout 1s",
        "status --no-discovery",
    ] {
        let output = run_on_nodes(command, &addresses).expect_status(1);
        assert_contains(&output.stderr, "hold different databases");
    }
}

#[test]
fn tail_prints_what_commits_while_it_waits_for_a_silent_node() {
    let primary = Node::create_primary("");
    let silent = TcpListener::bind(generate_listen_address()).unwrap();
    let arguments = format!("--no-vote --advertise {}", silent.local_addr().unwrap());
    let _follower = Node::create_follower_on(Disk::create_plain(), &primary.address, &arguments);
    let address = primary.address.clone();
    let tail = std::thread::spawn(move || run_on_nodes("tail --once", &address));

    // The primary has answered, because only that answer names the silent address.
    let request = silent.incoming().flatten().find(|stream| {
        let name = BufReader::new(stream).lines().nth(2);
        name.is_some_and(|name| name.is_ok_and(|name| name == "INFO"))
    });
    let lsn = primary.connect().execute_for_number("COMMIT - PUT t a 0");
    drop((request, silent));

    let lines = tail.join().unwrap().expect_status(0).parse_json_lines();
    assert_eq!(Vec::from_iter(lines.iter().map(|line| &line["lsn"])), [lsn]);
}

/// A follower always reports some lag, so its first answer does not show that it is current.
#[test]
fn tail_polls_a_listed_follower_while_it_waits_for_a_silent_node() {
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower_on(
        Disk::create_plain(),
        &proxy.address,
        "--no-vote --cluster-name a",
    );
    proxy.pause();
    let mut connection = follower.connect();
    wait_until("the follower lags", || {
        connection.get_info_number("lag_ms") > 200
    });
    let silent = TcpListener::bind(generate_listen_address()).unwrap();
    let addresses = format!("{},{}", follower.address, silent.local_addr().unwrap());
    let tail = std::thread::spawn(move || {
        run_on_nodes("tail --once --no-discovery --cluster-name a", &addresses)
    });
    let request = silent.accept().unwrap();
    std::thread::sleep(Duration::from_millis(200));
    proxy.resume();
    // Less than the timeout of that request, and many times the interval of the polls.
    std::thread::sleep(Duration::from_secs(3));
    let lsn = primary.connect().execute_for_number("COMMIT - PUT t a 0");
    follower.assert_same_data(&primary);
    drop((request, silent));

    let lines = tail.join().unwrap().expect_status(0).parse_json_lines();
    assert_eq!(Vec::from_iter(lines.iter().map(|line| &line["lsn"])), [lsn]);
}

#[test]
fn tail_starts_although_the_newest_commit_precedes_the_log() {
    let (mut original, repository) = (Node::create_primary(""), Repository::create());
    let mut connection = original.connect();
    connection.execute_for_number("COMMIT - PUT t a 0");
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&original, "");
    original.kill();
    // The newest commit of the restored node precedes its log.
    let restored = repository.restore("");

    let output = run_on_nodes("tail --once", &restored.address).expect_status(0);

    assert_contains(&output.stderr, "started at cursor");
}

#[test]
fn tail_takes_its_start_from_a_current_node_whatever_the_clocks_say() {
    let directory = tempfile::tempdir().unwrap();
    let mut primary = Node::create_primary("");
    primary.kill();
    let offset_path = preload_clock_library(&mut primary, &directory);
    overwrite_bytes(&offset_path, 0, &3600_i64.to_ne_bytes());
    primary.start();
    let proxy = Proxy::start(&primary.address);
    let follower = Node::create_follower_on(Disk::create_plain(), &proxy.address, "--no-vote");
    proxy.pause();
    let mut connection = primary.connect();
    connection.execute_for_number("COMMIT - PUT t a 0");
    let lsn = connection.execute_for_number("COMMIT - PUT t b 0");

    let addresses = format!("{},{}", follower.address, primary.address);
    let output = run_on_nodes("tail --once --no-discovery", &addresses).expect_status(0);

    let cursor = resolve_cursor(&primary, lsn);
    assert_contains(&output.stderr, &format!("started at cursor {cursor}\n"));
    assert_eq!(output.stdout, "");
}

#[test]
fn tail_prints_every_commit_after_its_reported_start() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let first_lsn = connection.execute_for_number("COMMIT - PUT t a 0");
    let mut command = build_command(&format!("tail --address {}", primary.address));
    let (errors, error_writer) = std::io::pipe().unwrap();
    let mut tail = Process::spawn(command.stdout(Stdio::piped()).stderr(error_writer)).unwrap();
    drop(command);

    let report = std::thread::spawn(|| BufReader::new(errors).lines().next());
    wait_until("tail has reported its start", || report.is_finished());
    let report = report.join().unwrap().unwrap().unwrap();
    let cursor = resolve_cursor(&primary, first_lsn);
    assert_eq!(report, format!("started at cursor {cursor}"));
    let second_lsn = connection.execute_for_number("COMMIT - PUT t b 0");
    let line = BufReader::new(tail.take_stdout().unwrap()).lines().next();
    assert_contains(&line.unwrap().unwrap(), &format!("{{\"lsn\":{second_lsn},"));
}

#[test]
fn tail_reports_its_position_although_its_table_is_idle() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let start_lsn = connection.execute_for_number("TABLE.CREATE idle n INT");
    let lsn = connection.execute_for_number("COMMIT - PUT t a 0");
    let command = format!("tail --once --table idle --after {start_lsn}");

    let output = run_on_nodes(&command, &primary.address).expect_status(0);
    assert_eq!(output.stdout, "");
    let cursor = resolve_cursor(&primary, lsn);
    assert_contains(&output.stderr, &format!("stopped at cursor {cursor}\n"));

    let output = run_on_nodes(&format!("{command} --cursor-lines"), &primary.address);
    assert_eq!(
        output.parse_json_lines(),
        [json!({"cursor": cursor, "is_complete": true})]
    );
}

#[test]
fn tail_once_accepts_a_table_that_was_dropped_before_its_cursor() {
    let primary = Node::create_primary("");
    let lsn = primary.connect().execute_for_number("TABLE.DROP - t");
    for (table, status) in [("t", 0), ("misspelled", 1)] {
        let command = format!("tail --once --table {table} --after {lsn}");
        run_on_nodes(&command, &primary.address).expect_status(status);
    }
}

#[test]
fn tail_once_prints_no_commit_that_follows_its_start() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let lsn = commit_large_import(&mut connection);
    let arguments = format!("tail --once --after 0 --address {}", primary.address);
    let mut tail = build_command(&arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut output = BufReader::new(tail.stdout.take().unwrap());
    output.fill_buf().unwrap();
    commit_large_import(&mut connection);
    assert_contains(
        &output.lines().last().unwrap().unwrap(),
        &format!(r#""lsn":{lsn},"#),
    );
    assert!(tail.wait().unwrap().success());
}

#[test]
fn tail_fails_if_the_commit_inside_which_it_resumes_is_absent() {
    let primary = Node::create_primary("");
    let lsn = commit_large_import(&mut primary.connect());
    let output = run_on_nodes(
        &format!("tail --once --after {}:1", lsn - 1),
        &primary.address,
    );
    assert_eq!((output.status, output.stdout.len()), (Some(1), 0));
    assert_contains(&output.stderr, "is not in the log");
}

#[test]
fn tail_starts_although_the_newest_frame_is_no_commit() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    wait_until("the frame is applied", || {
        connection.get_info_number("applied_lsn") >= import_id
    });
    let (cursor, _) = read_page(&mut connection, "NOW");
    for command in ["tail --once", &format!("tail --once --after {cursor}")] {
        run_on_nodes(command, &primary.address).expect_status(0);
    }
}

#[tokio::test]
async fn tail_and_export_encode_keys_and_values_alike() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let start_lsn = connection.execute_for_number("TABLE.CREATE u b BYTES s TEXT n INT ok BOOL");
    let keys: [&[u8]; _] = [b"", b"AB 12 ", b"SUM", b"\\x00", b"a\nb", b"key", b"\xff"];
    let mut transaction = waybill_client::Transaction::new();
    for (index, key) in keys.into_iter().enumerate() {
        let number = (1_i64 << (index * 10)).into();
        let columns = [
            ("b", "abc".into()),
            ("s", "\\x1".into()),
            ("n", number),
            ("ok", "true".into()),
        ];
        transaction.put("u", key, &columns);
    }
    let client = Client::connect([&primary.address]).await.unwrap();
    client.commit(&transaction).await.unwrap();
    let expected = run_on_nodes("export u --format jsonl", &primary.address).parse_json_lines();
    assert_eq!(expected.len(), keys.len());
    // Only the log still knows the types of those rows.
    connection.execute_for_number("TABLE.DROPCOLUMN - u b");
    connection.execute_for_number("TABLE.ADDCOLUMN u b TEXT");
    connection.execute_for_number("COMMIT - PUT u last 1 b abc");
    connection.execute_for_number("TABLE.DROP - u");

    let output = run_on_nodes(
        &format!("tail --once --after {start_lsn}"),
        &primary.address,
    );

    let mut lines = output.expect_status(0).parse_json_lines();
    lines.pop();
    assert_eq!(lines.pop().unwrap()["columns"], json!({"b": "abc"}));
    let rows = lines
        .iter()
        .filter(|line| line["change"] == "put")
        .map(|line| {
            let mut row = line["columns"].clone();
            row["key"] = line["key"].clone();
            row
        });
    assert_eq!(Vec::from_iter(rows), expected);
}

/// Returns the changes that `options` select after `lsn`.
fn read_selection(connection: &mut Connection, lsn: u64, options: &str) -> String {
    let end_cursor = read_page(connection, "NOW").0;
    let (mut cursor, mut pages) = (lsn.to_string(), Vec::new());
    while cursor != end_cursor {
        let page;
        (cursor, page) = read_page(connection, &format!("{cursor} {options}"));
        pages.push(page);
    }
    pages.concat()
}

#[test]
fn filter_selects_tables_prefixes_and_the_range_deletes_that_overlap_them() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let lsn = connection.execute_for_number("TABLE.CREATE u n INT");
    let commits = [
        ("PUT t m/1 0", true),
        ("PUT t m0 0 PUT t m 0", false),
        ("PUT t a 0 DELETE t x/1", true),
        ("PUT u m/1 0", false),
        ("DELETERANGE t a m/", false),
        ("DELETERANGE t a m/0", true),
        ("DELETERANGE t m/5 n", true),
        ("DELETERANGE t m0 n", false),
    ];
    for (index, (operations, _)) in commits.iter().enumerate() {
        connection.execute_for_number(&format!("COMMIT id-{index} {operations}"));
    }
    connection.execute_for_number("TABLE.DROP id-drop t");
    let changes = read_selection(&mut connection, lsn, "TABLE t PREFIX m/ TABLE t PREFIX x/");
    for (index, (operations, is_selected)) in commits.into_iter().enumerate() {
        assert_eq!(
            changes.contains(&format!("id-{index}")),
            is_selected,
            "{operations}"
        );
    }
    assert_contains(&changes, "drop_table");
    assert_eq!(changes.matches("put").count(), 1, "{changes}");
    let error = connection.execute(&format!("FEED.READ 0{}", " TABLE t".repeat(257)));
    assert_contains(&error, "at most 256 TABLE options");
}

#[test]
fn filter_needs_no_frame_of_an_import_into_other_tables() {
    let primary = Node::create_primary("--log-retention 0");
    let mut connection = primary.connect();
    connection.execute_for_number("TABLE.CREATE u n INT");
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    for part_index in 0..10 {
        connection.add_import_part(import_id, part_index, 1000);
    }
    let lsn = connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 10 PUT u a 0"));
    wait_until("the import's first frame is truncated", || {
        connection.execute_for_number("DB.CHECKPOINT");
        connection.get_info_number("first_retained_lsn") > import_id
    });
    let error = connection.execute(&format!("FEED.READ {} TABLE t", lsn - 1));
    assert_contains(&error, "TRUNCATED");
    let changes = read_selection(&mut connection, lsn - 1, "TABLE u");
    assert_eq!(changes.matches("put").count(), 1, "{changes}");
}

#[tokio::test]
async fn filter_completes_a_transaction_whose_last_part_has_no_selected_change() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let lsn = connection.execute_for_number("TABLE.CREATE u n INT");
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.execute(&format!("IMPORT.PART {import_id} 0 PUT u a 0"));
    connection.add_import_part(import_id, 1, 1000);
    let commit_lsn = connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 2"));
    let (cursor, page) = read_page(&mut connection, &format!("{lsn} TABLE u LIMIT 1"));
    assert_contains(&page, "put");

    let client = Client::connect([&primary.address]).await.unwrap();
    let page = client
        .open_feed(cursor)
        .with_table("u")
        .read_page(Duration::ZERO)
        .await;

    let [part] = &page.unwrap()[..] else {
        panic!("expected one part")
    };
    assert_eq!(
        (part.lsn, part.is_complete, part.changes.len()),
        (commit_lsn, true, 0)
    );
}

#[test]
fn tail_with_snapshot_continues_its_rows_without_a_gap_or_a_repeat() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.execute_for_number("TABLE.CREATE empty flag BOOL");
    client.put_rows("row/", 3000);
    client.execute_for_number("COMMIT - PUT t counter 1 n 0");
    let arguments = format!(
        "tail --snapshot --table t,empty --address {}",
        primary.address
    );
    let mut tail = Process::spawn(build_command(&arguments).stdout(Stdio::piped())).unwrap();
    let mut lines = BufReader::new(tail.take_stdout().unwrap()).lines();
    let (mut counts, mut row_count, mut cursor) = (Vec::new(), 0, String::new());
    let mut starts = Vec::new();
    // The rows exceed the pipe, so these commits overlap the snapshot.
    for index in 1.. {
        (index % 10 == 1 && index < 3000)
            .then(|| client.execute_for_number("COMMIT - INCR t counter n 1"));
        let line: serde_json::Value =
            serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        assert_eq!(line["cursor"].is_null(), index < 3003, "{line}");
        assert_eq!(line["is_complete"], index >= 3003, "{line}");
        match (line["change"].as_str().unwrap(), line["key"].as_str()) {
            ("snapshot", _) => starts.push(format!("{} {}", line["table"], line["columns"])),
            (_, Some("counter")) => counts.push(line["columns"]["n"].as_u64().unwrap()),
            _ => row_count += 1,
        }
        if index == 3003 {
            cursor = line["cursor"].as_str().unwrap().into();
        }
        if counts.last() == Some(&300) {
            break;
        }
    }
    assert_eq!(
        starts,
        [
            r#""empty" {"flag":"BOOL"}"#,
            r#""t" {"n":"INT","s":"TEXT"}"#
        ]
    );
    assert_eq!(
        (row_count, &counts),
        (3000, &Vec::from_iter(counts[0]..=300))
    );
    let run_tail = |options: &str| {
        run_command(&mut build_command(&format!(
            "tail --once --address {} {options}",
            primary.address
        )))
    };
    let resumed = run_tail(&format!("--table t --after {cursor}")).expect_status(0);
    assert_eq!(resumed.parse_json_lines().len(), counts.len() - 1);

    let lines = run_tail("--snapshot --table t --prefix absent")
        .expect_status(0)
        .parse_json_lines();
    assert!(
        matches!(&lines[..], [line] if line["is_complete"] == true),
        "{lines:?}"
    );
    assert_eq!(
        run_tail("--snapshot --table t,unknown")
            .expect_status(1)
            .stdout,
        ""
    );
}
