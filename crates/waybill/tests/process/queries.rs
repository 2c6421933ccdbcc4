//! `FIND` through the protocol and the Rust client. The crate `waybill-query` tests its results.

use tempfile::tempdir;
use waybill_client::{Comparison, ErrorCode, Find, IndexState, Query, Result, Row, Transaction};

use crate::harness::{Connection, Node, TestCluster, assert_contains, wait_until};

const MAX_EXAMINED_ROW_COUNT: usize = 100_000;

#[test]
fn find_replies_with_a_cursor_and_rows_or_a_count_also_in_a_snapshot() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    client.execute_for_number("TABLE.CREATE u n INT s TEXT");
    let lsn = client.execute_for_number("COMMIT - PUT u a 2 n 9 s x PUT u b 2 n 10 s y PUT u c 0");
    let snapshot = client.execute("SNAPSHOT.OPEN");
    let snapshot_id = snapshot.trim_end_matches(']').split(' ').nth(1).unwrap();
    client.execute_for_number("COMMIT - DELETE u b");

    let mut read =
        |queries: &str| client.execute(&format!("READ SNAPSHOT {snapshot_id} {queries}"));
    assert_eq!(
        read("FIND u WHERE n GT 9 COLUMNS 1 s LIMIT 100 GET u z FIND u COUNT"),
        format!("[{lsn} [[null [[b {lsn} [s y]]]] null [null 3]]]")
    );
    assert_eq!(
        read("FIND u FROM b COLUMNS 2 s n PACKED LIMIT 9"),
        format!("[{lsn} [[null b\0{lsn}\0y\x0010\0c\0{lsn}\0\x01\0\x01\0]]]")
    );
    let page = read("FIND u REV LIMIT 1");
    let cursor = page.split(['[', ' ']).nth(4).unwrap();
    assert_eq!(page, format!("[{lsn} [[{cursor} [[c {lsn} []]]]]]"));
    assert_eq!(
        read(&format!("FIND u REV CURSOR {cursor} COUNT")),
        format!("[{lsn} [[null 2]]]")
    );
    assert_contains(
        &read("FIND u LIMIT 1 WHERE n EQ 1"),
        "ERR expected LIMIT or COUNT as the last option of a FIND",
    );
}

#[tokio::test]
async fn client_follows_cursors_past_the_examined_row_limit() -> Result<()> {
    const ROW_COUNT: usize = MAX_EXAMINED_ROW_COUNT + 10;
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let client = cluster.create_table("t").await;
    let mut transaction = Transaction::new();
    for index in 0..ROW_COUNT as i64 {
        transaction.put(
            "t",
            format!("{index:06}"),
            &[("n", (index % 50_000).into())],
        );
    }
    client.commit(&transaction).await?;

    let all_rows = Find::new("t");
    let reply = client.read(&[Query::count(&all_rows)]).await?;
    assert_eq!(reply.get_count(0), MAX_EXAMINED_ROW_COUNT as u64);
    let remainder = all_rows.clone().with_cursor(reply.get_cursor(0).unwrap());
    assert_eq!(client.count(&remainder).await?, 10);
    assert_eq!(client.count(&all_rows).await?, ROW_COUNT as u64);

    let find = all_rows.with_condition("n", Comparison::Less, 2);
    let list_keys = |rows: Vec<Row>| Vec::from_iter(rows.into_iter().map(|row| row.key));
    assert_eq!(
        list_keys(client.find(&find, 5).await?),
        ["000000", "000001", "050000", "050001", "100000"]
    );
    let bounded = find
        .with_prefix("0")
        .start_at("000001")
        .end_before("050001");
    let rows: Vec<Row> = client.find(&bounded.reverse().with_columns(&[]), 9).await?;
    assert!(rows[0].columns.is_empty());
    assert_eq!(list_keys(rows), ["050000", "000001"]);
    Ok(())
}

#[tokio::test]
async fn client_creates_uses_lists_and_drops_an_index() -> Result<()> {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let client = cluster.create_table("t").await;
    let mut transaction = Transaction::new();
    for index in 0..5000 {
        transaction.put(
            "t",
            format!("{index:04}"),
            &[("n", (index % 10 - 5).into())],
        );
    }
    client.commit(&transaction).await?;
    client.create_index("t", "by_n", &["n"]).await?;

    let find = Find::new("t").with_index("by_n", &[(-1).into()]);
    assert_eq!(client.count(&find).await?, 500);
    let rows: Vec<Row> = client.find(&find.reverse(), 1).await?;
    assert_eq!(rows[0].key, "4994");
    let negative = Find::new("t").with_index("by_n", &[]).end_before(0);
    assert_eq!(client.find::<Row>(&negative, 9999).await?.len(), 2500);

    let error = (client.create_unique_index("t", "unique_n", &["n"]).await).unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Invalid));
    assert_contains(&error.to_string(), "key=\"0010\": the row \"0000\"");
    client.drop_index("t", "unique_n").await?;
    let [index] = &client.list_indexes(None).await?[..] else {
        panic!("expected one index");
    };
    assert_eq!(
        (&index.state, index.built_row_count),
        (&IndexState::Ready, 5000)
    );
    cluster.run_client_command("verify").expect_status(0);
    Ok(())
}

#[test]
fn index_answers_on_a_seeded_follower_and_in_a_snapshot_after_its_drop() {
    let primary = Node::create_primary("--log-retention 1MiB --log-retention-time 0s");
    let mut client = primary.connect();
    client.execute_for_number("TABLE.CREATE u n INT");
    client.execute_for_number("INDEX.CREATE - u i 1 n");
    let lsn = client.execute_for_number("COMMIT - PUT u a 1 n 2 PUT u b 1 n 1 PUT u c 1 n 0");
    client.execute_for_number("COMMIT - DELETERANGE u c d");
    wait_until("the sweep has ended", || {
        client.execute("INDEX.LIST u").contains("exact 1")
    });
    assert_contains(
        &client.execute("INDEX.LIST"),
        " [[table u index i state ready columns [n] unique 0 built_rows 0 exact 1 bytes 0]]]",
    );
    client.truncate_log_past(lsn);

    let follower = Node::create_follower(&primary.address);
    follower.assert_same_data(&primary);
    let mut reader = follower.connect();
    let snapshot = reader.execute("SNAPSHOT.OPEN");
    let snapshot_id = snapshot.trim_end_matches(']').split(' ').nth(1).unwrap();
    let drop_lsn = client.execute_for_number("INDEX.DROP - u i");
    let query = "FIND u INDEX i COLUMNS 0 LIMIT 9";
    let reply = reader.execute(&format!("READ MINLSN {drop_lsn} {query}"));
    assert_eq!(reply, "ERR table u has no index \"i\"");
    assert_contains(
        &reader.execute(&format!("READ SNAPSHOT {snapshot_id} {query}")),
        &format!("[null [[b {lsn} []] [a {lsn} []]]]"),
    );
}

#[test]
fn page_ends_before_column_names_make_the_reply_too_long() {
    let primary = Node::create_primary("");
    let mut client = primary.connect();
    let names = Vec::from_iter((0..1000).map(|index| format!("{index:0128}")));
    client.execute_for_number(&format!("TABLE.CREATE u {} INT", names.join(" INT ")));
    let pairs = format!("1000 {} 0", names.join(" 0 "));
    for key in 0..500 {
        client.execute_for_number(&format!("COMMIT - PUT u {key:03} {pairs}"));
    }
    let reply = client.execute("READ FIND u LIMIT 500");
    assert!(
        reply.contains("] [200 ") && !reply.contains("] [300 "),
        "{reply:.200}"
    );
}

#[test]
fn imported_file_with_a_duplicate_fails_whole_and_names_the_key() {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 0);
    let mut client = Connection::connect(&cluster.addresses[0]);
    client.execute_for_number("TABLE.CREATE u reference TEXT");
    client.execute_for_number("INDEX.CREATE - u i 1 reference UNIQUE");
    for (name, rows, status) in [("first", "a,x\nb,y", 0), ("second", "c,z\nd,x", 1)] {
        let path = directory.path().join(format!("{name}.csv"));
        std::fs::write(&path, format!("key,reference\n{rows}\n")).unwrap();
        let output = cluster.run_client_command(&format!("import u {} --key key", path.display()));
        let expected = "key=\"d\": the row \"a\" has the same values in the unique index i";
        assert_eq!(
            output.stderr.contains(expected),
            status == 1,
            "{}",
            output.stderr
        );
        output.expect_status(status);
    }
    assert_contains(
        &client.execute("READ FIND u COUNT FIND u INDEX i COUNT"),
        "[[null 2] [null 2]]",
    );
}
