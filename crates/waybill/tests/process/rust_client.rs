//! The Rust client against a cluster. Its reaction to each failure is tested in its own crate.

use std::time::Instant;

use rustix::process::Signal;
use tempfile::tempdir;
use waybill_client::{
    Client, ColumnType, Comparison, Error, ErrorCode, ExpectedVersion, LogMode, Result, Row, Scan,
    Transaction,
};

use crate::harness::{ASYNCHRONOUS, Node, TIMEOUT, TestCluster, send_signal};

async fn get_row(client: &Client, key: &str) -> Result<Row> {
    Ok(client.get("t", key).await?.expect("the row exists"))
}

#[tokio::test]
async fn every_operation_reaches_the_node() -> Result<()> {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let client = cluster.create_table("t").await;
    client.add_column("t", "text", ColumnType::Text).await?;
    let tables = client.list_tables().await?;
    assert_eq!(tables[0].columns[1], ("text".to_owned(), ColumnType::Text));

    let mut skipped = Transaction::new();
    skipped.delete("t", "a").delete("t", "b");
    let mut transaction = Transaction::new();
    transaction
        .check_version("t", "a", ExpectedVersion::Absent)
        .insert("t", "a", &[("n", 1.into())])
        .put("t", "b", &[("n", 2.into())])
        .put("t", "c", &[("n", 3.into())])
        .update("t", "a", &[("text", "x".into())])
        .require("t", "a", ("n", Comparison::Less, 2.into()))
        .apply_if("t", "a", ("n", Comparison::Greater, 1.into()), &skipped)
        .increment("t", "a", "n", -5)
        .delete_range("t", "c", "d");
    let lsn = client.commit_with_id("first", &transaction).await?;
    assert_eq!(client.commit_with_id("first", &transaction).await?, lsn);
    assert_eq!(client.resolve_commit("first").await?, Some(lsn));
    let rows: Vec<Row> = client.scan(&Scan::new("t", 10)).await?;
    assert_eq!(
        rows.iter().map(|row| &row.key).collect::<Vec<_>>(),
        ["a", "b"]
    );
    assert_eq!(rows[0].get::<i64>("n")?, -4);
    assert_eq!(rows[0].get::<String>("text")?, "x");

    transaction.clear();
    transaction
        .check_version("t", "a", ExpectedVersion::Exact(rows[0].version))
        .check_version("t", "c", ExpectedVersion::Present);
    let Err(Error::Server(error)) = client.commit(&transaction).await else {
        panic!("expected an error reply");
    };
    assert_eq!(error.code, ErrorCode::Conflict);
    assert_eq!(error.get_operation_index(), Some(1));

    let lsn = client
        .commit(Transaction::new().increment("t", "expiring", "n", 1))
        .await?;
    client.expire_rows_before("t", lsn).await?;
    client
        .expire_rows("t", std::time::Duration::from_secs(3600))
        .await?;
    assert!(
        client
            .get::<waybill_client::Row>("t", "expiring")
            .await?
            .is_some()
    );
    client.expire_rows("t", std::time::Duration::ZERO).await?;
    assert!(
        client
            .get::<waybill_client::Row>("t", "expiring")
            .await?
            .is_none()
    );
    client.drop_table("t").await?;
    assert!(client.list_tables().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn commits_apply_once_and_reads_see_them_across_a_kill() -> Result<()> {
    check_commits_across_a_kill("").await?;
    check_commits_across_a_kill(ASYNCHRONOUS).await
}

async fn check_commits_across_a_kill(serve_options: &str) -> Result<()> {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start_with(directory.path(), 2, serve_options);
    let client = cluster.create_table("t").await;
    let mut transaction = Transaction::new();
    transaction.increment("t", "k", "n", 1);
    for expected in 1..=100 {
        let kill_primary = async {
            if expected == 50 {
                tokio::task::yield_now().await;
                send_signal(cluster.pids[0], Signal::KILL);
            }
        };
        tokio::join!(client.commit(&transaction), kill_primary).0?;
        assert_eq!(get_row(&client, "k").await?.get::<i64>("n")?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn paged_scans_return_an_import_from_one_snapshot() -> Result<()> {
    const ROW_COUNT: i64 = 20_000;
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let client = cluster.create_table("t").await;
    let mut import = client.begin_import().await?;
    for number in (0..=ROW_COUNT).rev() {
        let key = format!("p/{number:05}");
        import.put("t", key, &[("n", number.into())]).await?;
    }
    import.delete("t", format!("p/{ROW_COUNT}")).await?;
    let lsn = import.commit().await?;
    let snapshot = client.open_snapshot().await?;
    assert_eq!(snapshot.get_lsn(), lsn);
    client
        .commit(Transaction::new().delete_range("t", "a", "z"))
        .await?;

    let scan = Scan::new("t", 1000).with_prefix("p/");
    let cases: [(_, Vec<_>); 2] = [
        (scan.clone(), (0..ROW_COUNT).collect()),
        (
            scan.start_at("p/00005").reverse(),
            (5..ROW_COUNT).rev().collect(),
        ),
    ];
    for (scan, expected) in cases {
        let (mut pages, mut numbers) = (snapshot.scan_pages(scan), Vec::new());
        while let Some(rows) = pages.next_page::<Row>().await? {
            numbers.extend(rows.iter().map(|row| row.get::<i64>("n").unwrap()));
        }
        assert_eq!(numbers, expected);
    }
    snapshot.close().await
}

#[tokio::test]
async fn feed_from_now_has_the_commits_before_its_first_read() -> Result<()> {
    let directory = tempdir().unwrap();
    let cluster = TestCluster::start(directory.path(), 1);
    let client = cluster.create_table("t").await;
    let mut transaction = Transaction::new();
    transaction.increment("t", "k", "n", 1);
    client.commit(&transaction).await?;
    let mut feed = client.open_feed_from_now().await?;
    let lsn = client.commit(&transaction).await?;
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(first) = feed.read_page(TIMEOUT).await?.first() {
            assert_eq!(first.lsn, lsn);
            return Ok(());
        }
        assert!(Instant::now() < deadline, "the feed has skipped LSN {lsn}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_schema_changes_of_one_table_succeed() {
    let primary = Node::create_primary("");
    let tasks = Vec::from_iter((0..30).map(|index| {
        let address = primary.address.clone();
        tokio::spawn(async move {
            let client = Client::connect([address]).await?;
            client.create_table("u", &[], None).await?;
            client.set_log_mode("u", LogMode::Rows).await?;
            let column = format!("column_{index}");
            client.add_column("u", &column, ColumnType::Int).await
        })
    }));
    for task in tasks {
        task.await.unwrap().unwrap();
    }
}
