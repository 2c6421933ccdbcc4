//! `RETURN` through the Rust client, and across a change of the primary.

use waybill_client::{Client, Result, Transaction};

use crate::harness::{ASYNCHRONOUS, Node, build_command, run_command};

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_commits_get_gapless_numbers_that_a_successor_repeats() -> Result<()> {
    let primary = Node::create_primary(ASYNCHRONOUS);
    let mut transaction = Transaction::new();
    transaction
        .increment("t", "invoice", "n", 1)
        .return_columns("t", "invoice", &["n"]);
    let client = Client::connect([&primary.address]).await?;
    let tasks = Vec::from_iter((0..100).map(|index| {
        let (client, transaction) = (client.clone(), transaction.clone());
        tokio::spawn(async move {
            client
                .commit_returning_with_id(format!("id-{index}"), &transaction)
                .await
        })
    }));
    let mut replies = Vec::new();
    for task in tasks {
        replies.push(task.await.unwrap()?);
    }
    let mut numbers = Vec::from_iter(
        replies
            .iter()
            .map(|reply| (reply.lsn, reply.get::<i64>(0).unwrap())),
    );
    numbers.sort();
    assert!(
        numbers.iter().map(|number| number.1).eq(1..=100),
        "{numbers:?}"
    );

    primary.connect().execute_for_number("DB.CHECKPOINT");
    let follower = Node::create_follower(&primary.address);
    follower.assert_same_data(&primary);
    run_command(&mut build_command(&format!(
        "promote --address {}",
        follower.address
    )))
    .expect_status(0);
    let client = Client::connect([&follower.address]).await?;
    for (index, expected) in replies.iter().enumerate() {
        let reply = client
            .commit_returning_with_id(format!("id-{index}"), &transaction)
            .await?;
        assert_eq!(&reply, expected);
    }
    assert_eq!(
        client.commit_returning(&transaction).await?.get::<i64>(0)?,
        101
    );
    Ok(())
}
