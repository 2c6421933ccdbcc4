//! `TABLE.EXPIRE ... COLUMN`.

use std::time::Duration;

use waybill_client::{Client, ClientOptions};
use waybill_faultfs::generate_filler;

use crate::failover::{start_cluster, wait_for_primary};
use crate::harness::{Connection, Node, assert_contains, run_with_load, wait_until};

const ROW_COUNT: usize = 3000;

/// Gives the row `index` the `n` that `index * 7` leaves modulo the row count, and adds the row `null`.
fn start_primary(has_index: bool) -> (Node, Connection) {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let puts =
        (0..ROW_COUNT).map(|index| format!(" PUT t {index:04} 1 n {}", index * 7 % ROW_COUNT));
    client.execute_for_number(&format!("COMMIT - PUT t null 0{}", String::from_iter(puts)));
    if has_index {
        client.execute_for_number("INDEX.CREATE - t by_n 1 n");
        wait_until("the index is ready", || {
            client.execute("INDEX.LIST").contains("ready")
        });
    }
    (primary, client)
}

/// Returns the row count and the cursor.
#[track_caller]
fn parse_reply(reply: &str) -> (usize, &str) {
    let words = Vec::from_iter(reply.trim_end_matches(']').split(' '));
    (
        words[1].parse().unwrap_or_else(|_| panic!("{reply}")),
        words[2],
    )
}

#[test]
fn deletes_exactly_the_rows_below_the_bound_and_answers_a_resend() {
    for has_index in [false, true] {
        let (mut primary, mut client) = start_primary(has_index);
        const REQUEST: &str = "TABLE.EXPIRE id t COLUMN n BEFORE 1000";
        let reply = client.execute(REQUEST);
        assert_eq!(parse_reply(&reply), (1000, "null"));
        let counts = client.execute("READ FIND t WHERE n LT 1000 COUNT FIND t COUNT");
        assert!(counts.ends_with("[[null 0] [null 2001]]]"), "{counts}");
        client.get_digest();

        client.execute_for_number("COMMIT - PUT t late 1 n 0");
        primary.kill();
        primary.start();
        let mut client = primary.connect();
        assert_eq!(client.execute(REQUEST), reply);
        assert_contains(
            &client.execute("TABLE.EXPIRE id t COLUMN n BEFORE 2000"),
            "COMMITTED",
        );
        assert_eq!(client.count_rows("late"), 1);

        let (mut counts, mut options) = (Vec::new(), String::new());
        while options != " CURSOR null" {
            let reply = client.execute(&format!(
                "TABLE.EXPIRE - t COLUMN n BEFORE 1600 TIMEOUT 0{options}"
            ));
            let (count, cursor) = parse_reply(&reply);
            counts.push(count);
            options = format!(" CURSOR {cursor}");
        }
        assert_eq!(counts, [256, 256, 89]);
    }
}

#[test]
fn keeps_every_row_whose_time_is_corrected_during_the_expiry() {
    let (primary, mut client) = start_primary(false);
    let mut corrector = primary.connect();
    client.send(&[&format!("TABLE.EXPIRE - t COLUMN n BEFORE {ROW_COUNT}")]);
    // Each correction lands just ahead of the deletions.
    let mut corrected_count = 0;
    while !client.has_reply() {
        let page = corrector.execute(&format!(
            "READ FIND t WHERE n LT {ROW_COUNT} COLUMNS 0 LIMIT 1"
        ));
        if let Some((_, rows)) = page
            .split_once(" [[")
            .and_then(|(_, result)| result.split_once(" [["))
        {
            let reply =
                corrector.execute(&format!("COMMIT - UPDATE t {} 1 n {ROW_COUNT}", &rows[..4]));
            corrected_count += usize::from(reply.parse::<u64>().is_ok());
        }
    }
    assert_eq!(
        parse_reply(&client.receive()).0,
        ROW_COUNT - corrected_count
    );
    assert_contains(
        &client.execute("READ FIND t COUNT"),
        &format!("[null {}]", corrected_count + 1),
    );
}

#[test]
fn backfilled_rows_expire_under_load_and_across_a_failover() {
    const SHIPMENT_COUNT: usize = 60_000;
    const REQUEST: &str = "TABLE.EXPIRE id shipments COLUMN day BEFORE 9";
    let mut nodes = start_cluster::<3>(1, "--memory-limit 512MiB");
    let mut client = nodes[0].connect();
    client.execute_for_number("TABLE.CREATE shipments day INT is_paid INT");
    let format_operations = |format_operation: fn(usize) -> String| {
        String::from_iter((0..SHIPMENT_COUNT).map(format_operation))
    };
    let puts = format_operations(|index| format!(" PUT shipments {index} 1 day {}", index % 10));
    client.execute_for_number(&format!("COMMIT -{puts}"));
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    let merges = format_operations(|index| format!(" MERGE shipments {index} 1 is_paid 1"));
    assert_eq!(
        client.execute(&format!("IMPORT.PART {import_id} 0{merges}")),
        "OK"
    );
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));

    let addresses = Vec::from_iter(nodes.iter().map(|node| node.address.clone()));
    run_with_load(addresses, |_| {
        let mut reader = nodes[0].connect();
        client.send(&[REQUEST]);
        wait_until("the first rows have expired", || {
            reader.execute("READ GET shipments 0").ends_with("[null]]")
        });
        nodes[0].kill();
        let mut client = wait_for_primary(&nodes[1..]).connect();
        let reply = client.execute(REQUEST);
        assert_eq!(parse_reply(&reply).1, "null");
        assert_eq!(client.execute(REQUEST), reply);
    });

    let expected = format!("[[null 0] [null {}]]]", SHIPMENT_COUNT / 10);
    for node in &nodes[1..] {
        let request = "READ LATEST FIND shipments WHERE day LT 9 COUNT FIND shipments WHERE is_paid EQ 1 COUNT";
        let counts = node.connect().execute(request);
        assert!(counts.ends_with(&expected), "{counts}");
    }
}

#[test]
fn invalid_expiry_deletes_nothing() {
    let (primary, mut client) = start_primary(false);
    let follower = Node::create_follower(&primary.address);
    assert_contains(
        &follower
            .connect()
            .execute("TABLE.EXPIRE - t COLUMN n BEFORE 9"),
        "READONLY",
    );
    assert_eq!(client.execute("COMMIT.RESOLVE fenced"), "null");
    for (arguments, expected) in [
        ("- t COLUMN s BEFORE a", "has type TEXT"),
        ("- t COLUMN absent BEFORE 9", "no such column"),
        ("- t COLUMN n BEFORE 2027-01-01T00:00:00Z", "column n"),
        ("- t COLUMN n 9", "BEFORE"),
        ("- t COLUMN n BEFORE 9 CURSOR x", "CURSOR"),
        ("- VERSION 1 t COLUMN n BEFORE 9", "CONFLICT"),
        ("fenced t COLUMN n BEFORE 9", "cannot commit"),
    ] {
        assert_contains(
            &client.execute(&format!("TABLE.EXPIRE {arguments}")),
            expected,
        );
    }
    assert_contains(&client.execute("READ FIND t COUNT"), "[null 3001]");
}

#[tokio::test]
async fn client_continues_until_large_rows_are_gone() {
    let (primary, mut connection) = start_primary(true);
    // Together they exceed what one commit may read.
    for index in 0..18 {
        let text = generate_filler("large", 4_000_000);
        connection.execute_for_number(&format!("COMMIT - PUT t large{index} 2 n -1 s {text}"));
    }
    let options = ClientOptions {
        request_timeout: Duration::from_secs(60),
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&primary.address], options)
        .await
        .unwrap();
    assert_eq!(
        client
            .expire_rows_by_column("t", "n", 600.into())
            .await
            .unwrap(),
        618
    );
}
