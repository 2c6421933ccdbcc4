//! Renames and drops of columns under load, in the feed and in snapshots.

use std::thread;
use std::time::Instant;

use waybill_client::{Client, Result};

use crate::harness::{Node, TIMEOUT, assert_contains, build_command, run_command};

#[test]
fn renames_lose_no_concurrent_update() {
    const RENAME_COUNT: usize = 20;
    let primary = Node::create_primary("");
    primary
        .connect()
        .execute_for_number("TABLE.CREATE u c0 INT");
    let increment_until_last_name = || {
        let (mut connection, mut name_index, mut count) = (primary.connect(), 0, 0);
        let deadline = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < deadline, "the renames have not ended");
            let reply = connection.execute(&format!("COMMIT - INCR u k c{name_index} 1"));
            match reply.split_once("it was renamed to c") {
                Some((_, index)) => name_index = index.parse().unwrap(),
                None => count += reply.parse::<u64>().map(|_| 1).expect(&reply),
            }
            if name_index == RENAME_COUNT && count > 0 {
                return count;
            }
        }
    };
    let total: u64 = thread::scope(|scope| {
        let writers = [(); 4].map(|()| scope.spawn(increment_until_last_name));
        for index in 0..RENAME_COUNT {
            let command = format!("TABLE.RENAMECOLUMN - u c{index} c{}", index + 1);
            primary.connect().execute_for_number(&command);
        }
        writers.map(|writer| writer.join().unwrap()).iter().sum()
    });
    let expected = format!("[c{RENAME_COUNT} {total}]");
    assert_contains(&primary.connect().execute("READ GET u k"), &expected);
    Node::create_follower(&primary.address).assert_same_data(&primary);
}

#[tokio::test]
async fn feed_and_snapshot_have_the_names_of_their_lsn() -> Result<()> {
    let mut primary = Node::create_primary("");
    let (client, mut connection) = (
        Client::connect([&primary.address]).await?,
        primary.connect(),
    );
    connection.execute_for_number("TABLE.CREATE u a INT b TEXT");
    connection.execute_for_number("COMMIT - PUT u k 2 a 1 b x");
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.execute(&format!(
        "IMPORT.PART {import_id} 0 PUT u i 2 a 2 b y MERGE u k 2 a 3 b z"
    ));
    let snapshot = client.open_snapshot().await?;
    client.rename_column("u", "a", "c").await?;
    client.drop_column("u", "b").await?;
    connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    client.rename_column("u", "c", "b").await?;
    connection.execute_for_number("COMMIT - PUT u l 1 b 4");

    assert_eq!(snapshot.get_schema("u").await?.definition.columns[0].0, "a");
    let schema = client.get_schema("u").await?;
    assert_eq!(schema.definition.columns.len(), 1);
    let reply = connection.execute(&format!(
        "READ GET u k SCHEMA u UNLESS {} SCHEMA u UNLESS 1",
        schema.version
    ));
    assert_contains(
        &reply,
        &format!("[b 3]] null [{} [b INT] []]]", schema.version),
    );

    connection.execute_for_number("TABLE.DROP - u");
    connection.execute_for_number("DB.CHECKPOINT");
    primary.kill();
    primary.start();
    let arguments = format!(
        "tail --after 0 --once --table u --address {}",
        primary.address
    );
    let output = run_command(&mut build_command(&arguments))
        .expect_status(0)
        .stdout;
    let expected = [
        r#""columns":{"a":"INT","b":"TEXT"}"#,
        r#""columns":{"a":1,"b":"x"}"#,
        r#""change":"rename_column","column":"a","new_name":"c""#,
        r#""change":"drop_column","column":"b""#,
        r#""columns":{"c":2}"#,
        r#""columns":{"c":3}"#,
        r#""change":"rename_column","column":"c","new_name":"b""#,
        r#""columns":{"b":4}"#,
        r#""change":"drop_table""#,
    ];
    assert_eq!(output.lines().count(), expected.len(), "{output}");
    output
        .lines()
        .zip(expected)
        .for_each(|(line, expected)| assert_contains(line, expected));
    Ok(())
}

#[test]
fn feed_refuses_rows_whose_names_are_forgotten() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let lsn = connection.execute_for_number("COMMIT - PUT t k 1 n 1");
    let mut last_lsn = 0;
    for _ in 0..20 {
        connection.execute_for_number("TABLE.RENAMECOLUMN - t n m");
        last_lsn = connection.execute_for_number("TABLE.RENAMECOLUMN - t m n");
    }
    let reply = connection.execute(&format!("FEED.READ {}", lsn - 1));
    assert_contains(&reply, "TRUNCATED the column names of table t");
    let reply = connection.execute(&format!("FEED.READ {}", last_lsn - 1));
    assert_contains(&reply, "[rename_column t m n]");
}

#[test]
fn feed_has_the_type_of_a_column_whose_name_is_used_again() {
    let primary = Node::create_primary("");
    let mut connection = primary.connect();
    let lsn = connection.execute_for_number("COMMIT - PUT t a 1 n 1");
    for command in [
        "TABLE.ADDCOLUMN t m INT",
        "COMMIT - PUT t b 1 m 2",
        "TABLE.DROPCOLUMN - t n",
        "TABLE.ADDCOLUMN t n BOOL",
        "COMMIT - PUT t c 1 n 1",
    ] {
        connection.execute_for_number(command);
    }
    let reply = connection.execute(&format!("FEED.READ {} TYPES", lsn - 1));
    for expected in [
        "[types t [n INT s TEXT]] [put t a",
        "[m 2]",
        "[types t [s TEXT m INT n BOOL]] [put t c",
    ] {
        assert_contains(&reply, expected);
    }
}
