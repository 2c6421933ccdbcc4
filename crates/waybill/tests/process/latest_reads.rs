//! `READ LATEST`, and the spreading of voters over zones.

use rustix::process::Signal;
use waybill_client::{Client, Row, Transaction};

use crate::failover::{NO_ELECTION, start_cluster, wait_for_primary};
use crate::harness::{
    ASYNCHRONOUS, Disk, Node, Proxy, assert_contains, build_command, generate_puts, run_command,
    wait_until,
};

const READ: &str = "READ LATEST TIMEOUT 100000 GET t a";

fn create_follower(upstream_address: &str, arguments: &str) -> Node {
    Node::create_follower_on(Disk::create_plain(), upstream_address, arguments)
}

#[test]
fn latest_read_has_each_acknowledged_commit_on_every_node() {
    for (mode, follower_arguments) in [("", ""), (ASYNCHRONOUS, ""), ("", "--no-vote")] {
        let primary = Node::create_primary(&format!("{mode} {NO_ELECTION}"));
        let arguments = format!("{follower_arguments} {NO_ELECTION}");
        let followers = [(); 3].map(|()| create_follower(&primary.address, &arguments));
        let leaf = create_follower(&followers[2].address, NO_ELECTION);
        let nodes = followers.iter().chain([&leaf, &primary]);
        let (mut writer, mut readers) =
            (primary.connect(), Vec::from_iter(nodes.map(Node::connect)));
        for value in 1..=50 {
            let lsn = writer.execute_for_number("COMMIT - INCR t a n 1");
            readers
                .iter_mut()
                .for_each(|reader| reader.send(&[READ; 3]));
            for reader in &mut readers {
                for _ in 0..3 {
                    assert_contains(&reader.receive(), &format!("[a {lsn} [n {value}]]"));
                }
            }
        }
    }
}

#[test]
fn primary_shows_each_acknowledged_commit_to_every_connection() {
    let primary = Node::create_primary(NO_ELECTION);
    let _followers = [(); 2].map(|()| create_follower(&primary.address, NO_ELECTION));
    primary.wait_for_info("sync_followers", "1");
    let (mut writer, mut reader) = (primary.connect(), primary.connect());
    // The replay of this many rows lasts longer than the reply and the next request.
    let commit = format!("COMMIT - {} INCR t a n 1", generate_puts("row", 2000));
    for value in 1..=100 {
        let lsn = writer.execute_for_number(&commit);
        let connection = if value % 2 == 0 {
            &mut writer
        } else {
            &mut reader
        };
        match value / 2 % 5 {
            0 => assert_contains(&connection.execute("READ GET t a"), &format!("[n {value}]")),
            1 => assert_contains(
                &connection.execute("READ MAXLAG 100000 GET t a"),
                &format!("[n {value}]"),
            ),
            2 => assert_contains(&connection.execute("SNAPSHOT.OPEN"), &format!("[{lsn} ")),
            3 => assert_contains(&connection.execute("DB.DIGEST"), &format!("[{lsn} ")),
            _ => assert!(connection.get_info_number("applied_lsn") >= lsn),
        }
    }
}

#[test]
fn latest_read_waits_for_a_follower_that_is_cut_off() {
    let primary = Node::create_primary("");
    let proxy = Proxy::start(&primary.address);
    let follower = create_follower(&proxy.address, "--no-vote");
    let mut reader = follower.connect();
    assert_contains(&reader.execute(READ), "[null]");
    proxy.pause();
    primary
        .connect()
        .execute_for_number("COMMIT - PUT t a 1 n 1");
    for request in [
        "READ LATEST TIMEOUT 50 GET t a",
        "SNAPSHOT.OPEN LATEST TIMEOUT 50",
    ] {
        assert_contains(
            &reader.execute(request),
            "TRYAGAIN LATEST got no confirmation",
        );
    }
    reader.send(&[READ]);
    proxy.cut_connections(&[0]);
    proxy.resume();
    assert_contains(&reader.receive(), "[n 1]");
    assert_contains(
        &reader.execute("READ LATEST SNAPSHOT 1 GET t a"),
        "cannot be combined",
    );
}

#[test]
fn deposed_primary_answers_no_latest_read_from_its_old_state() {
    let [former, followers @ ..] = start_cluster::<3>(1, "");
    let mut reader = former.connect();
    former.send_signal(Signal::STOP);
    let successor = wait_for_primary(&followers);
    successor
        .connect()
        .execute_for_number("COMMIT - PUT t a 1 n 1");
    (followers.iter()).for_each(|node| node.send_signal(Signal::STOP));
    reader.send(&["READ LATEST TIMEOUT 300 GET t a"]);
    former.send_signal(Signal::CONT);
    let reply = reader.receive();
    assert!(
        reply.starts_with("TRYAGAIN") || reply.starts_with("LOADING"),
        "{reply}"
    );
    (followers.iter()).for_each(|node| node.send_signal(Signal::CONT));
    wait_until("the former primary answers", || {
        let reply = former.connect().execute("READ LATEST GET t a");
        assert!(!reply.contains("null"), "{reply}");
        reply.contains("[n 1]")
    });
}

#[tokio::test]
async fn latest_session_sees_the_commits_of_another_client() {
    let primary = Node::create_primary("");
    let follower = create_follower(&primary.address, "");
    let writer = Client::connect([&primary.address]).await.unwrap();
    let reader = Client::connect([&follower.address]).await.unwrap();
    for index in 0..50 {
        let key = index.to_string();
        let mut transaction = Transaction::new();
        let lsn = writer
            .commit(transaction.increment("t", &key, "n", 1))
            .await
            .unwrap();
        let session = reader.start_latest_session();
        match index % 2 {
            0 => assert!(session.get::<Row>("t", &key).await.unwrap().is_some()),
            _ => assert!(session.open_snapshot().await.unwrap().get_lsn() >= lsn),
        }
    }
}

#[test]
fn voters_spread_over_three_zones_and_survive_the_loss_of_one() {
    let mut primary = Node::create_primary("--zone east");
    let [mut east, west] =
        ["--zone east", "--zone west"].map(|zone| create_follower(&primary.address, zone));
    let read_status =
        |node: &Node| run_command(build_command("status --address").arg(&node.address)).stdout;
    assert_contains(&read_status(&west), "Zone east has 2 of the 3 voters");
    let north = create_follower(&primary.address, "--zone north");
    wait_until("each zone has a voter", || {
        read_status(&west).contains("in 2 zones, and the cluster survives")
            && north.connect().get_info("voter_change_pending") == "0"
    });
    primary
        .connect()
        .execute_for_number("COMMIT - PUT t a 1 n 1");
    primary.kill();
    east.kill();
    assert_contains(
        &wait_for_primary([&west, &north]).connect().execute(READ),
        "[n 1]",
    );

    let output = run_command(&mut build_command("serve --data-dir unused --zone a,b"));
    assert_contains(&output.expect_status(2).stderr, "ASCII letters");
}

#[test]
fn import_inserts_a_row_whose_deletion_was_acknowledged() {
    let primary = Node::create_primary(NO_ELECTION);
    let _followers = [(); 2].map(|()| create_follower(&primary.address, NO_ELECTION));
    primary.wait_for_info("sync_followers", "1");
    let mut connection = primary.connect();
    connection.execute_for_number("COMMIT - PUT t a 1 n 0");
    // The replay of this many rows lasts longer than the reply and the next request.
    let deletion = format!("COMMIT - {} DELETE t a", generate_puts("row", 2000));
    for value in 1..=100 {
        let import_id = connection.execute_for_number("IMPORT.BEGIN");
        connection.execute_for_number(&deletion);
        let part = format!("IMPORT.PART {import_id} 0 INSERT t a 1 n {value}");
        assert_eq!(connection.execute(&part), "OK");
        connection.execute_for_number(&format!("COMMIT - IMPORT {import_id} 1"));
    }
}
