//! The client leaves nodes that are foreign, deposed, isolated or frozen.

use std::time::Duration;

use futures_util::future::try_join_all;
use waybill_client::{Client, ClientOptions, Error, Row};

use crate::mock::{DISCONNECT, EMPTY_READ, HANG, MockNode, build_transaction};

const EMPTY_PAGE: &str = "*2\r\n$1\r\n3\r\n*0";
const FULL_PAGE: &str = "*2\r\n$1\r\n4\r\n*1\r\n*5\r\n:4\r\n:0\r\n$-1\r\n*0\r\n:1";
const SNAPSHOT: &str = "*2\r\n:9\r\n:5";
/// Only bounds a hung test.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);
const SHORT_RETRY_TIMEOUT: Duration = Duration::from_millis(300);

/// Returns a client whose attempts never time out, so that it must leave a node for another reason.
async fn connect(nodes: &[&MockNode], retry_timeout: Duration) -> Client {
    let options = ClientOptions {
        connect_timeout: 10 * TEST_TIMEOUT,
        request_timeout: 10 * TEST_TIMEOUT,
        retry_timeout,
        ..ClientOptions::default()
    };
    let addresses = nodes.iter().map(|node| &node.address);
    Client::connect_with_options(addresses, options)
        .await
        .unwrap()
}

async fn run_with_timeout<T>(operation: impl Future<Output = Result<T, Error>>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, operation)
        .await
        .unwrap()
        .unwrap()
}

/// Asserts that every kind of request fails with `expected` in its message.
async fn assert_requests_fail(client: &Client, expected: &str) {
    let errors = [
        client.get::<Row>("t", "k").await.unwrap_err(),
        client.commit(&build_transaction()).await.unwrap_err(),
        client.begin_import().await.unwrap_err(),
        client.open_snapshot().await.unwrap_err(),
        client
            .open_feed(0)
            .read_page(Duration::ZERO)
            .await
            .unwrap_err(),
    ];
    for error in errors {
        assert!(
            error.to_string().ends_with(expected) && !error.is_ambiguous(),
            "{error}"
        );
    }
}

#[tokio::test]
async fn no_request_reaches_another_database_or_an_earlier_term() {
    let cases = [
        (
            "database_id",
            "other",
            "it belongs to database other, expected own",
        ),
        ("database_id", "", "it has no database yet"),
        (
            "term",
            "0",
            "it is in term 0, but this client has seen term 1",
        ),
    ];
    for (field, value, expected) in cases {
        let node = MockNode::start("primary", &[]).await;
        let client = connect(&[&node], SHORT_RETRY_TIMEOUT).await;
        node.set_info(field, value);
        assert_requests_fail(&client, expected).await;
        assert_eq!(node.get_requests(), [""; 0]);
    }
}

#[tokio::test]
async fn client_does_not_return_to_a_deposed_primary() {
    let deposed = MockNode::start("primary", &[":4"]).await;
    let successor = MockNode::start("primary", &[":900"]).await;
    successor.set_info("term", "2");
    let client = connect(&[&deposed, &successor], SHORT_RETRY_TIMEOUT).await;
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 900);
    successor.set_info("role", DISCONNECT);

    client.commit(&build_transaction()).await.unwrap_err();
    client.get::<Row>("t", "k").await.unwrap_err();

    assert_eq!(deposed.get_requests(), [""; 0]);
}

#[tokio::test]
async fn commits_leave_a_deposed_primary_that_still_acknowledges() {
    let deposed = MockNode::start("primary", &vec![":4"; 100_000]).await;
    let successor = MockNode::start("follower", &[":900"]).await;
    let client = connect(&[&deposed, &successor], TEST_TIMEOUT).await;
    successor.set_info("term", "2");
    successor.set_info("role", "primary");
    run_with_timeout(async {
        while client.commit(&build_transaction()).await? != 900 {}
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn commit_and_import_leave_a_frozen_primary() {
    let frozen = MockNode::start("primary", &[":5", HANG, HANG]).await;
    let successor = MockNode::start("follower", &["+OK", ":7"]).await;
    let client = connect(&[&frozen, &successor], TEST_TIMEOUT).await;
    let mut import = client.begin_import().await.unwrap();
    import.delete("t", "k").await.unwrap();
    let promote = async {
        while frozen.get_requests().len() < 2 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        frozen.freeze();
        successor.set_info("term", "2");
        successor.set_info("role", "primary");
    };
    let (lsn, ()) = tokio::join!(run_with_timeout(import.commit()), promote);
    assert_eq!(lsn, 7);
}

#[tokio::test]
async fn all_reads_leave_frozen_followers() {
    const READ_COUNT: usize = 600;
    let primary = MockNode::start("primary", &[EMPTY_READ; READ_COUNT]).await;
    let first = MockNode::start("follower", &[HANG]).await;
    let second = MockNode::start("follower", &[HANG]).await;
    let client = connect(&[&primary, &first, &second], TEST_TIMEOUT).await;
    first.freeze();
    second.freeze();
    run_with_timeout(try_join_all(
        (0..READ_COUNT).map(|_| client.get::<Row>("t", "k")),
    ))
    .await;
}

#[tokio::test]
async fn late_read_is_hedged_although_its_node_answers_probes() {
    let primary = MockNode::start("primary", &[EMPTY_READ]).await;
    let follower = MockNode::start("follower", &[HANG]).await;
    let client = connect(&[&primary, &follower], TEST_TIMEOUT).await;
    run_with_timeout(client.get::<Row>("t", "k")).await;
}

#[tokio::test]
async fn feed_and_snapshot_leave_an_isolated_follower() {
    let primary = MockNode::start("primary", &[FULL_PAGE, SNAPSHOT]).await;
    let isolated = MockNode::start("follower", &[EMPTY_PAGE; 100]).await;
    let client = connect(&[&primary, &isolated], TEST_TIMEOUT).await;
    isolated.set_info("lag_ms", "60000");

    let page = client.open_feed(3).read_page(Duration::ZERO).await.unwrap();

    assert_eq!(page[0].lsn, 4);
    assert_eq!(client.open_snapshot().await.unwrap().get_lsn(), 9);
}

#[tokio::test]
async fn isolated_node_serves_its_commits_and_then_is_an_error() {
    for (role, sync_followers) in [("follower", "0"), ("primary", "1")] {
        let isolated = MockNode::start(role, &[FULL_PAGE, EMPTY_PAGE]).await;
        isolated.set_info("sync_followers", sync_followers);
        isolated.set_info("lag_ms", "60000");
        let client = connect(&[&isolated], SHORT_RETRY_TIMEOUT).await;
        let mut feed = client.open_feed(3);
        assert_eq!(feed.read_page(Duration::ZERO).await.unwrap().len(), 1);
        let errors = [
            feed.read_page(Duration::ZERO).await.unwrap_err(),
            client.open_snapshot().await.unwrap_err(),
        ];
        for error in errors {
            assert!(error.to_string().contains("lag of 60000 ms"), "{error}");
        }
    }
}

#[tokio::test]
async fn asynchronous_primary_without_followers_is_not_isolated() {
    let primary = MockNode::start("primary", &[SNAPSHOT]).await;
    primary.set_info("lag_ms", "60000");
    connect(&[&primary], Duration::ZERO)
        .await
        .open_snapshot()
        .await
        .unwrap();
}

#[tokio::test]
async fn connection_keeps_its_term_after_its_address_moves() {
    let deposed = MockNode::start("primary", &[":4", ":5"]).await;
    let successor = MockNode::start("primary", &[FULL_PAGE, ":900"]).await;
    successor.set_info("run_id", "2");
    successor.set_info("term", "2");
    let client = connect(&[&deposed], TEST_TIMEOUT).await;
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 4);

    deposed.move_address(&successor);
    client.open_feed(3).read_page(Duration::ZERO).await.unwrap();

    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 900);
    client.find_primary().await.unwrap();
    assert_eq!(deposed.get_requests().len(), 1);
}

#[tokio::test]
async fn silent_connection_is_replaced_although_every_call_is_cancelled() {
    let primary = MockNode::start("primary", &[[HANG].as_slice(), &[":4"; 1000]].concat()).await;
    let options = ClientOptions {
        request_timeout: Duration::from_secs(1),
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&primary.address], options);
    let (client, transaction) = (client.await.unwrap(), build_transaction());
    run_with_timeout(async {
        loop {
            let commit = client.commit(&transaction);
            if let Ok(result) = tokio::time::timeout(Duration::from_millis(200), commit).await {
                return result;
            }
        }
    })
    .await;
}
