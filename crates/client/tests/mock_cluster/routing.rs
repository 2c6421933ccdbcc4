//! The client leaves nodes that are foreign, deposed, isolated or frozen.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use waybill_client::{Client, ClientOptions, Error, ErrorCode, Row};

use crate::mock::{DISCONNECT, EMPTY_READ, HANG, MockNode, PAUSE, build_transaction};

const EMPTY_PAGE: &str = "*2\r\n$1\r\n3\r\n*0";
const FULL_PAGE: &str = "*2\r\n$1\r\n4\r\n*1\r\n*6\r\n:4\r\n:0\r\n$-1\r\n*0\r\n:1\r\n$-1";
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
async fn write_in_flight_moves_to_a_new_process_at_the_same_address() {
    let lost = MockNode::start("primary", &[HANG]).await;
    let successor = MockNode::start("primary", &[":900"]).await;
    successor.set_info("run_id", "2");
    successor.set_info("term", "2");
    let options = ClientOptions {
        request_timeout: Duration::from_secs(3600),
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&lost.address], options);
    let (client, transaction) = (client.await.unwrap(), build_transaction());
    let replace_process = async {
        while lost.get_requests().is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        lost.move_address(&successor);
        lost.freeze();
    };
    let (lsn, ()) = tokio::join!(
        run_with_timeout(client.commit(&transaction)),
        replace_process
    );
    assert_eq!(lsn, 900);
}

#[tokio::test]
async fn reads_prefer_the_followers_of_the_own_zone() {
    let primary = MockNode::start("primary", &[]).await;
    let distant = MockNode::start("follower", &[EMPTY_READ; 100]).await;
    let local = MockNode::start("follower", &[EMPTY_READ; 100]).await;
    for (node, zone) in [(&primary, "east"), (&distant, "west"), (&local, "east")] {
        node.set_info("zone", zone);
    }
    let options = ClientOptions {
        zone: Some("east".into()),
        ..ClientOptions::default()
    };
    let addresses = [&primary, &distant, &local].map(|node| &node.address);
    let client = Client::connect_with_options(addresses, options)
        .await
        .unwrap();
    for (expected, role) in [(&local, "follower"), (&distant, DISCONNECT)] {
        local.set_info("role", role);
        let wait_for_readers = async {
            while client.list_read_addresses() != [expected.address.clone()] {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            Ok(())
        };
        run_with_timeout(wait_for_readers).await;
    }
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

#[tokio::test]
async fn error_of_one_node_moves_reads_and_feeds_to_the_others() {
    for error_reply in [
        "-CORRUPT file",
        "-TRUNCATED cursor",
        "-NOPERM read",
        "-DIVERGED halted",
    ] {
        let primary = MockNode::start("primary", &[error_reply; 100]).await;
        let failing = MockNode::start("follower", &[error_reply; 100]).await;
        let script = [EMPTY_READ, EMPTY_READ, FULL_PAGE, FULL_PAGE];
        let healthy = MockNode::start("follower", &script).await;
        let client = connect(&[&primary, &failing, &healthy], TEST_TIMEOUT).await;
        client.observe_lsn(9);
        for _ in 0..2 {
            client.get::<Row>("t", "k").await.unwrap();
        }
        assert_eq!(healthy.get_requests(), ["READ MINLSN 9 GET t k"; 2]);
        for _ in 0..2 {
            client.open_feed(3).read_page(Duration::ZERO).await.unwrap();
        }
    }
}

#[tokio::test]
async fn error_of_every_node_is_reported() {
    let primary = MockNode::start("primary", &["-CORRUPT b"]).await;
    let follower = MockNode::start("follower", &["-CORRUPT a"]).await;
    follower.set_info("primary_address", &primary.address);
    let client = connect(&[&follower], TEST_TIMEOUT).await;
    let error = client.get::<Row>("t", "k").await.unwrap_err();
    assert_eq!(
        error.to_string(),
        format!("CORRUPT a (node {})", follower.address)
    );
    assert_eq!(primary.get_requests().len(), 1);
}

#[tokio::test]
async fn commit_outlasts_a_halted_node() {
    let primary = MockNode::start("primary", &["-DIVERGED halted", ":4"]).await;
    let client = connect(&[&primary], TEST_TIMEOUT).await;
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 4);
}

#[tokio::test]
async fn read_goes_to_the_primary_after_one_lagging_follower() {
    const LAGGING: [&str; 1000] = ["-TRYAGAIN LSN 9 was not reached within 1000 ms"; _];
    let primary = MockNode::start("primary", &[EMPTY_READ]).await;
    let follower = MockNode::start("follower", &LAGGING).await;
    follower.set_info("primary_address", &primary.address);
    let client = connect(&[&follower], TEST_TIMEOUT).await;
    client.get::<Row>("t", "k").await.unwrap();
}

#[tokio::test]
async fn read_that_an_overloaded_follower_refuses_does_not_move_to_the_primary() {
    const REFUSAL: &str = "-TRYAGAIN the disk is overloaded: 16 reads are waiting for it";
    // A read or a probe that is late does go to the primary, so this waits for a punctual follower.
    run_with_timeout(async {
        loop {
            let primary = MockNode::start("primary", &[EMPTY_READ; 2]).await;
            let follower = MockNode::start("follower", &[REFUSAL, EMPTY_READ]).await;
            let client = connect(&[&primary, &follower], TEST_TIMEOUT).await;
            client.get::<Row>("t", "k").await?;
            if primary.get_requests().is_empty() {
                return Ok(());
            }
        }
    })
    .await;
}

#[tokio::test]
async fn discarded_lsn_is_reported_once_also_after_a_later_commit() {
    const FIRST_LSN: u64 = 1 << 40;
    let diverged = format!(
        "-DIVERGED LSN 7 was discarded: the history continues from LSN 3 at LSN {FIRST_LSN}"
    );
    let read = format!("*2\r\n:{FIRST_LSN}\r\n*1\r\n$-1");
    for lsns in [[7, 7], [7, FIRST_LSN], [FIRST_LSN, 7]] {
        let primary = MockNode::start("primary", &[&diverged, &read]).await;
        primary.set_info("applied_lsn", &FIRST_LSN.to_string());
        let client = connect(&[&primary], TEST_TIMEOUT).await;
        lsns.into_iter().for_each(|lsn| client.observe_lsn(lsn));

        let error = client.get::<Row>("t", "k").await.unwrap_err();
        client.get::<Row>("t", "k").await.unwrap();

        assert_eq!(error.get_code(), Some(ErrorCode::Diverged));
        let expected = [7, FIRST_LSN].map(|lsn| format!("READ MINLSN {lsn} GET t k"));
        assert_eq!(primary.get_requests(), expected);
    }
}

#[tokio::test]
async fn feed_resolves_now_once_and_advances_its_session() {
    let primary = MockNode::start("primary", &[EMPTY_PAGE, DISCONNECT, FULL_PAGE]).await;
    let client = connect(&[&primary], TEST_TIMEOUT).await;
    client
        .open_feed("NOW")
        .read_page(TEST_TIMEOUT)
        .await
        .unwrap();
    let requests = primary.get_requests();
    assert!(requests[0].ends_with(" WAIT 0") && requests[2].starts_with("FEED.READ 3 "));
    assert_eq!(client.get_session_lsn(), 4);
}

#[tokio::test]
async fn feed_starts_at_a_known_lsn_if_now_is_resolved_late() {
    let primary = MockNode::start("primary", &["*2\r\n$2\r\n50\r\n*0", FULL_PAGE]).await;
    let client = connect(&[&primary], TEST_TIMEOUT).await;
    // The shortest of these round trips decides which answer is late.
    for _ in 0..20 {
        client.find_primary().await.unwrap();
    }
    primary.set_reply_delay(Duration::from_secs(1));
    client
        .open_feed("NOW")
        .read_page(TEST_TIMEOUT)
        .await
        .unwrap();
    assert!(primary.get_requests()[1].starts_with("FEED.READ 3 "));
}

#[tokio::test]
async fn snapshot_checks_the_lag_of_its_own_connection_after_the_address_moves() {
    let current = MockNode::start("follower", &[]).await;
    let isolated = MockNode::start("follower", &[SNAPSHOT]).await;
    isolated.set_info("run_id", "2");
    isolated.set_info("lag_ms", "60000");
    let client = connect(&[&current], SHORT_RETRY_TIMEOUT).await;
    current.move_address(&isolated);
    let error = client.open_snapshot().await.unwrap_err();
    assert!(error.to_string().contains("lag of 60000 ms"), "{error}");
}

#[tokio::test]
async fn requests_wait_for_a_majority_of_the_listed_nodes() {
    let foreign = MockNode::start("primary", &[]).await;
    foreign.set_info("database_id", "other");
    foreign.set_info("term", "9");
    let first = MockNode::start(DISCONNECT, &[":4"]).await;
    let second = MockNode::start(DISCONNECT, &[]).await;
    let nodes = [&foreign, &first, &second];
    let client = connect(&nodes, SHORT_RETRY_TIMEOUT).await;
    assert_requests_fail(&client, "without a cluster name to check, a majority must").await;

    let (client, transaction) = (connect(&nodes, TEST_TIMEOUT).await, build_transaction());
    let restart_nodes = async {
        first.set_info("role", "primary");
        second.set_info("role", "follower");
    };
    let (lsn, ()) = tokio::join!(run_with_timeout(client.commit(&transaction)), restart_nodes);
    assert_eq!(lsn, 4);
    assert_eq!(foreign.get_requests(), [""; 0]);
}

#[tokio::test]
async fn one_node_with_the_cluster_name_outweighs_a_majority() {
    let own = MockNode::start("primary", &[":4"]).await;
    own.set_info("cluster_name", "ledger");
    let foreign = [
        MockNode::start("primary", &[]).await,
        MockNode::start("follower", &[]).await,
    ];
    foreign
        .iter()
        .for_each(|node| node.set_info("database_id", "other"));
    let connect_to = |name: &str| {
        let options = ClientOptions {
            cluster_name: Some(name.to_owned()),
            ..ClientOptions::default()
        };
        Client::connect_with_options(
            [&foreign[0].address, &foreign[1].address, &own.address],
            options,
        )
    };
    let client = connect_to("ledger").await.unwrap();
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 4);
    let error = connect_to("staging").await.unwrap_err().to_string();
    assert!(error.contains("the cluster name \"staging\""), "{error}");
}

#[tokio::test]
async fn term_without_a_primary_deposes_no_node() {
    let primary = MockNode::start("primary", &[":4"]).await;
    let candidate = MockNode::start("follower", &[]).await;
    candidate.set_info("term", "2");
    candidate.set_info("log_term", "1");
    let client = connect(&[&primary, &candidate], SHORT_RETRY_TIMEOUT).await;
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 4);
}

#[tokio::test]
async fn reads_continue_on_the_primary_that_a_lost_follower_has_named() {
    let primary = MockNode::start("primary", &[EMPTY_READ]).await;
    let follower = MockNode::start("follower", &[]).await;
    follower.set_info("primary_address", &primary.address);
    let client = connect(&[&follower], TEST_TIMEOUT).await;
    follower.set_info("role", DISCONNECT);
    client.get::<Row>("t", "k").await.unwrap();
}

#[tokio::test]
async fn read_outlasts_the_request_timeout_while_its_reply_arrives() {
    let key = format!("k{PAUSE}").repeat(40);
    let reply = format!("*2\r\n:9\r\n*1\r\n*3\r\n$40\r\n{key}\r\n:9\r\n*0");
    let primary = MockNode::start("primary", &[&reply]).await;
    let options = ClientOptions {
        request_timeout: Duration::from_secs(3),
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&primary.address], options).await;
    assert!(
        client
            .unwrap()
            .get::<Row>("t", "k")
            .await
            .unwrap()
            .is_some()
    );
}

#[tokio::test]
async fn client_outlives_the_runtime_of_a_pending_probe() {
    let primary = MockNode::start("primary", &[]).await;
    let node = primary.clone();
    let client = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        runtime.unwrap().block_on(async {
            let client = connect(&[&node], TEST_TIMEOUT).await;
            client.find_primary().await.unwrap();
            assert!(client.find_primary().now_or_never().is_none());
            client
        })
    });
    run_with_timeout(client.await.unwrap().find_primary()).await;
}

#[tokio::test]
async fn last_commit_before_a_jump_needs_no_verification() {
    let primary = MockNode::start("primary", &[EMPTY_READ, SNAPSHOT, SNAPSHOT, SNAPSHOT]).await;
    primary.set_info("applied_lsn", &(1_u64 << 40).to_string());
    let client = connect(&[&primary], Duration::ZERO).await;
    client.observe_lsn(1 << 40);
    client.get::<Row>("t", "k").await.unwrap();
    for _ in 0..2 {
        client.open_snapshot().await.unwrap();
    }
    assert_eq!(primary.get_requests().len(), 3);
}

#[tokio::test]
async fn commits_reach_the_primary_to_which_their_only_address_has_moved() {
    // An idle client finds the former primary by a probe, and a busy one by its commit.
    for idle_time in [Duration::ZERO, Duration::from_millis(1100)] {
        let script = [&[":4"][..], &["-READONLY"; 1000]].concat();
        let former = MockNode::start("primary", &script).await;
        let successor = MockNode::start("primary", &[":5"]).await;
        let client = connect(&[&former], Duration::from_secs(30)).await;
        assert_eq!(client.commit(&build_transaction()).await.unwrap(), 4);
        former.set_info("role", "follower");
        former.set_info("term", "2");
        successor.set_info("term", "2");
        successor.set_info("run_id", "2");
        former.move_address(&successor);
        tokio::time::sleep(idle_time).await;
        assert_eq!(client.commit(&build_transaction()).await.unwrap(), 5);
    }
}
