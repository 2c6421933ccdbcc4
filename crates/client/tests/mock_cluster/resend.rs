//! Commits are applied once, and reads and imports survive lost connections.

use std::time::Duration;

use waybill_client::{Client, ClientOptions, Error, ErrorCode, Query, Row, Transaction};

use crate::mock::{DISCONNECT, EMPTY_READ, MockNode, build_transaction};

#[tokio::test]
async fn commit_is_resent_with_the_same_id() {
    let script = [DISCONNECT, "-LOADING recovering", "-UNKNOWN stopping", ":7"];
    let primary = MockNode::start("primary", &script).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 7);
    let requests = primary.get_requests();
    assert_eq!(requests, vec![requests[0].clone(); 4]);
}

#[tokio::test]
async fn schema_change_is_resent_under_its_id() {
    let primary = MockNode::start("primary", &[DISCONNECT, ":7"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    assert_eq!(client.create_table("t", &[], None).await.unwrap(), 7);
    let requests = primary.get_requests();
    assert_eq!(requests, vec![requests[0].clone(); 2]);
    assert!(requests[0].starts_with("TABLE.GUARD "), "{requests:?}");
    assert!(
        requests[0].ends_with("@lsn3 AFTER 3 VERSION 3 TABLE.CREATE t"),
        "{requests:?}"
    );
}

#[tokio::test]
async fn schema_change_whose_fence_fails_is_ambiguous() {
    let primary = MockNode::start("primary", &[DISCONNECT, "-ERR limit", "-NOPERM"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let error = client.create_table("t", &[], None).await.unwrap_err();
    assert!(error.is_ambiguous(), "{error}");
}

#[tokio::test]
async fn rejection_of_a_schema_change_is_definite_once_its_lost_attempt_is_fenced() {
    let primary = MockNode::start("primary", &[DISCONNECT, "-ERR limit", "$-1"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let error = client.create_table("t", &[], None).await.unwrap_err();
    assert!(!error.is_ambiguous(), "{error}");
    assert_eq!(error.get_code(), Some(ErrorCode::Invalid));
    let requests = primary.get_requests();
    let id = requests[0].split(' ').nth(1).unwrap();
    assert_eq!(requests[2], format!("COMMIT.RESOLVE {id} AFTER 3"));
}

#[tokio::test]
async fn schema_commands_name_the_version_of_their_refusal() {
    let conflict =
        "-CONFLICT VERSION 3 is outdated: table \"schema_version=1\" has schema_version=5";
    let primary = MockNode::start("primary", &[conflict, ":7"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    assert_eq!(client.drop_table("t").await.unwrap(), 7);
    let requests = primary.get_requests();
    assert!(
        requests[0].ends_with("VERSION 3 t") && requests[1].ends_with("VERSION 5 t"),
        "{requests:?}"
    );
}

#[tokio::test]
async fn conflict_is_not_resent() {
    let primary = MockNode::start("primary", &["-CONFLICT operation=0"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let error = client.commit(&build_transaction()).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Conflict));
    assert_eq!(primary.get_requests().len(), 1);
}

#[tokio::test]
async fn rejection_after_a_lost_attempt_is_resolved() {
    let cases: [(&[&str], _); 3] = [
        (&["$-1"], Err(Some(ErrorCode::Conflict))),
        (&[":7", ":7"], Ok(7)),
        (&[":7", "-COMMITTED lsn=7"], Err(Some(ErrorCode::Committed))),
    ];
    for (last_replies, expected) in cases {
        let script = [&[DISCONNECT, "-CONFLICT operation=0"], last_replies].concat();
        let primary = MockNode::start("primary", &script).await;
        let client = Client::connect([&primary.address]).await.unwrap();
        let result = client.commit_with_id("a", &build_transaction()).await;
        assert_eq!(result.map_err(|error| error.get_code()), expected);
        assert_eq!(primary.get_requests()[2], "COMMIT.RESOLVE a AFTER 3");
    }
}

#[tokio::test]
async fn id_that_has_committed_with_other_operations_is_a_definite_error() {
    let primary = MockNode::start("primary", &[DISCONNECT, "-COMMITTED lsn=7"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let result = client.commit_with_id("a", &build_transaction()).await;
    assert!(matches!(result, Err(Error::Server(error)) if error.get_commit_lsn() == Some(7)));
}

#[tokio::test]
async fn unanswered_commit_has_an_unknown_outcome() {
    let primary = MockNode::start("primary", &[]).await;
    let options = ClientOptions {
        retry_timeout: Duration::from_millis(20),
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&primary.address], options).await;
    let transaction = build_transaction();
    let result = client.unwrap().commit_with_id("a", &transaction).await;
    assert!(matches!(result, Err(Error::OutcomeUnknown { commit_id, .. }) if commit_id == b"a"));
}

#[tokio::test]
async fn follower_redirects_commits_and_serves_reads_after_them() {
    let primary = MockNode::start("primary", &[":7"]).await;
    let follower = MockNode::start("follower", &[EMPTY_READ, EMPTY_READ]).await;
    follower.set_info("primary_address", &primary.address);
    let client = Client::connect([&follower.address]).await.unwrap();
    assert_eq!(client.commit(&build_transaction()).await.unwrap(), 7);
    for _ in 0..2 {
        assert_eq!(client.get::<Row>("t", "k").await.unwrap(), None);
    }
    let expected = ["READ MINLSN 7 GET t k", "READ MINLSN 9 GET t k"];
    assert_eq!(follower.get_requests(), expected);
}

#[tokio::test]
async fn read_falls_back_to_the_primary() {
    let primary = MockNode::start("primary", &[EMPTY_READ]).await;
    let follower = MockNode::start("follower", &["-LOADING re-seeding"; 100]).await;
    let client = Client::connect([&follower.address, &primary.address]).await;
    assert_eq!(client.unwrap().get::<Row>("t", "k").await.unwrap(), None);
    assert_eq!(primary.get_requests(), ["READ GET t k"]);
    assert!(!follower.get_requests().is_empty());
}

#[tokio::test]
async fn reads_return_to_a_failed_follower_only_once_it_answers_a_probe() {
    let primary = MockNode::start("primary", &[EMPTY_READ; 10_000]).await;
    let silent = MockNode::start("follower", &[]).await;
    let recovered = MockNode::start("follower", &[DISCONNECT, EMPTY_READ]).await;
    let addresses = [&primary.address, &silent.address, &recovered.address];
    let client = Client::connect(addresses).await.unwrap();
    silent.set_info("role", DISCONNECT);
    while recovered.get_requests().len() < 4 {
        client.get::<Row>("t", "k").await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(silent.get_requests().len(), 0);
}

#[tokio::test]
async fn snapshot_read_is_resent_to_the_same_node() {
    let primary = MockNode::start("primary", &[]).await;
    let script = ["*2\r\n:9\r\n:5", DISCONNECT, EMPTY_READ];
    let follower = MockNode::start("follower", &script).await;
    let client = Client::connect([&primary.address, &follower.address]).await;
    let snapshot = client.unwrap().open_snapshot().await.unwrap();
    let reply = snapshot.read(&[Query::get("t", "k")]).await.unwrap();
    assert_eq!(reply.lsn, 9);
    assert_eq!(follower.get_requests()[1..], ["READ SNAPSHOT 5 GET t k"; 2]);
}

#[tokio::test]
async fn tables_come_from_a_primary_that_answers_later_than_its_follower() {
    let primary = MockNode::start("primary", &["*2\r\n:9\r\n*0"]).await;
    primary.set_reply_delay(Duration::from_millis(150));
    let follower = MockNode::start("follower", &["*2\r\n:5\r\n*0"]).await;
    let options = ClientOptions {
        connect_timeout: Duration::from_secs(60),
        ..ClientOptions::default()
    };
    let addresses = [&follower.address, &primary.address];
    let client = Client::connect_with_options(addresses, options)
        .await
        .unwrap();
    client.list_tables().await.unwrap();
    assert_eq!(client.get_session_lsn(), 9);
}

#[tokio::test]
async fn import_resends_unacknowledged_parts_in_order() {
    let script = [":5", DISCONNECT, "+OK", "+OK", ":7"];
    let primary = MockNode::start("primary", &script).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let mut import = client.begin_import().await.unwrap();
    let value = "x".repeat(300_000);
    for key in ["a", "b"] {
        let columns = [("c", (&value).into())];
        import.put("t", key, &columns).await.unwrap();
    }
    let lsn = import.commit_with("id", &Transaction::new()).await.unwrap();
    assert_eq!(lsn, 7);
    let requests = primary.get_requests();
    let requests: Vec<_> = requests
        .iter()
        .map(|request| request.trim_end_matches('x'))
        .collect();
    let expected = [
        "IMPORT.BEGIN",
        "IMPORT.PART 5 0 PUT t a 1 c ",
        "IMPORT.PART 5 0 PUT t a 1 c ",
        "IMPORT.PART 5 1 PUT t b 1 c ",
        "COMMIT id AFTER 3 IMPORT 5 2",
    ];
    assert_eq!(requests, expected);
}

#[tokio::test]
async fn import_cannot_commit_after_a_rejected_part() {
    let primary = MockNode::start("primary", &[":5", "-ERR unknown table"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let mut import = client.begin_import().await.unwrap();
    import.delete("t", "k").await.unwrap();
    let error = import.flush().await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Invalid));
    let result = import.commit().await;
    assert!(matches!(result, Err(Error::InvalidArgument(_))));
}

#[tokio::test]
async fn later_calls_keep_the_lsn_from_before_the_first_attempt() {
    const EXPIRED: &str = "-EXPIRED id";
    let primary = MockNode::start("primary", &[DISCONNECT, ":900", EXPIRED, EXPIRED]).await;
    let options = ClientOptions {
        retry_timeout: Duration::ZERO,
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&primary.address], options)
        .await
        .unwrap();
    let transaction = build_transaction();
    client.commit_with_id("a", &transaction).await.unwrap_err();
    client.commit_with_id("b", &transaction).await.unwrap();

    let errors = [
        client.commit_with_id("a", &transaction).await.unwrap_err(),
        client.resolve_commit("a").await.unwrap_err(),
    ];

    assert!(
        errors
            .iter()
            .all(|error| matches!(error, Error::OutcomeUnknown { .. }))
    );
    let expected = ["COMMIT a AFTER 3 INCR t k n 1", "COMMIT.RESOLVE a AFTER 3"];
    assert_eq!(primary.get_requests()[2..], expected);
}

async fn connect_without_retries(node: &MockNode) -> Client {
    let options = ClientOptions {
        retry_timeout: Duration::ZERO,
        ..ClientOptions::default()
    };
    let client = Client::connect_with_options([&node.address], options);
    client.await.unwrap()
}

#[tokio::test]
async fn refusal_says_nothing_about_an_id_of_the_caller() {
    for refusal in ["-LOADING recovering", "-NOPERM write"] {
        let primary = MockNode::start("primary", &[refusal; 3]).await;
        let client = connect_without_retries(&primary).await;
        let follower = MockNode::start("follower", &[refusal]).await;
        for client in [client, connect_without_retries(&follower).await] {
            for commit_id in ["a", "b@lsn3"] {
                let result = client.commit_with_id(commit_id, &build_transaction()).await;
                assert!(
                    matches!(result, Err(Error::OutcomeUnknown { .. })),
                    "{result:?}"
                );
            }
            let error = client.commit(&build_transaction()).await.unwrap_err();
            assert!(!error.is_ambiguous(), "{error}");
        }
    }
}

#[tokio::test]
async fn rejection_is_resolved_only_if_another_call_may_be_in_transit() {
    const CONFLICT: &str = "-CONFLICT operation=0";
    let script = [
        CONFLICT, CONFLICT, DISCONNECT, CONFLICT, "$-1", CONFLICT, "$-1",
    ];
    let primary = MockNode::start("primary", &script).await;
    let client = connect_without_retries(&primary).await;
    let created_id = client.create_commit_id().await.unwrap();

    for commit_id in ["a", "a", "a", "a", &created_id] {
        client
            .commit_with_id(commit_id, &build_transaction())
            .await
            .unwrap_err();
    }

    let requests = primary.get_requests();
    assert_eq!(requests[4], "COMMIT.RESOLVE a AFTER 3");
    assert_eq!(requests[6], format!("COMMIT.RESOLVE {created_id} AFTER 3"));
}

#[tokio::test]
async fn import_commits_again_under_the_id_of_its_unknown_outcome() {
    let primary = MockNode::start("primary", &[":5", DISCONNECT, ":7"]).await;
    let client = connect_without_retries(&primary).await;
    let mut import = client.begin_import().await.unwrap();
    import
        .commit_with("a", &Transaction::new())
        .await
        .unwrap_err();
    assert_eq!(import.commit().await.unwrap(), 7);
    assert_eq!(
        primary.get_requests()[1..],
        ["COMMIT a AFTER 3 IMPORT 5 0"; 2]
    );
}

#[tokio::test]
async fn import_commits_again_with_the_operations_of_its_unknown_outcome() {
    let primary = MockNode::start("primary", &[":5", DISCONNECT, ":7"]).await;
    let client = connect_without_retries(&primary).await;
    let mut import = client.begin_import().await.unwrap();
    let operations = build_transaction();
    import.commit_with("a", &operations).await.unwrap_err();
    assert_eq!(import.commit().await.unwrap(), 7);
    assert_eq!(
        primary.get_requests()[1..],
        ["COMMIT a AFTER 3 IMPORT 5 0 INCR t k n 1"; 2]
    );
}

#[tokio::test]
async fn slow_import_resends_a_lost_part_before_its_window_is_full() {
    let primary = MockNode::start("primary", &[":5", DISCONNECT, "+OK"]).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    let mut import = client.begin_import().await.unwrap();
    let value = "x".repeat(300_000);
    let columns = [("c", (&value).into())];
    tokio::time::sleep(Duration::from_secs(1)).await;
    import.put("t", "a", &columns).await.unwrap();
    let requests = primary.get_requests();
    let is_first_part = |request: &&String| request.starts_with("IMPORT.PART 5 0 ");
    assert_eq!(requests.iter().filter(is_first_part).count(), 2);
}

#[tokio::test]
async fn secret_whose_reply_is_lost_is_replaced() {
    let script = [
        DISCONNECT,
        "-COMMITTED lsn=5: it has committed",
        "$6\r\nsecret",
    ];
    let primary = MockNode::start("primary", &script).await;
    let client = Client::connect([&primary.address]).await.unwrap();
    assert_eq!(
        client.create_user("depot").await.unwrap().expose_secret(),
        b"secret"
    );
    let requests = primary.get_requests();
    assert!(
        requests[0].starts_with("USER.CREATE ") && requests[0] == requests[1],
        "{requests:?}"
    );
    assert!(
        requests[2].starts_with("USER.ROTATE ")
            && requests[2].ends_with("VERSION 5 depot GRACE 0ms"),
        "{requests:?}"
    );
}

#[tokio::test]
async fn missing_grant_is_a_rejection_also_under_the_id_of_the_caller() {
    let primary = MockNode::start(
        "primary",
        &["-NOPERM operation=0: no grant", "-NOPERM no role"],
    )
    .await;
    let client = Client::connect([&primary.address]).await.unwrap();
    for is_ambiguous in [false, true] {
        let error = client
            .commit_with_id("id", &build_transaction())
            .await
            .unwrap_err();
        assert_eq!(error.is_ambiguous(), is_ambiguous, "{error}");
    }
}
