//! Chains, resume and re-seed between processes.

use crate::client::{Client, wait_until};
use crate::node::Node;

/// Writes and checkpoints until the log no longer holds `lsn`.
fn truncate_log_past(client: &mut Client, lsn: u64) {
    wait_until("the log is truncated", || {
        client.put_rows("filler/", 1000);
        client.execute_for_number("DB.CHECKPOINT");
        client.get_info_number("first_retained_lsn") > lsn
    });
}

#[test]
fn kill_mid_chain_drops_only_chain() {
    let mut primary = Node::create_primary(&[]);
    let follower = Node::create_follower(&primary);
    let mut client = primary.connect();
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    for index in 0..10 {
        client.add_import_part(import_id, index, 200);
        client.put_rows(&format!("small/{index}"), 1);
    }
    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("open_import_count"), 1);

    primary.kill();
    primary.start();

    assert!(
        primary
            .connect()
            .execute(&format!("COMMIT - IMPORT {import_id} 10"))
            .contains("is not open")
    );
    follower.assert_same_data(&primary);
    for mut client in [primary.connect(), follower.connect()] {
        assert_eq!(
            (client.count_rows("import/"), client.count_rows("small/")),
            (0, 10)
        );
        assert_eq!(
            (
                client.get_info_number("open_import_count"),
                client.get_info_number("reseed_count")
            ),
            (0, 0)
        );
    }
}

#[test]
fn chain_open_across_checkpoint_survives_restart_and_reseed() {
    let mut primary = Node::create_primary(&["--log-retention", "1MiB"]);
    let mut follower = Node::create_follower(&primary);
    follower.kill();
    let mut client = primary.connect();
    let next_lsn = client.put_rows("missed/", 1);
    truncate_log_past(&mut client, next_lsn);
    let import_id = client.execute_for_number("IMPORT.BEGIN");
    client.add_import_part(import_id, 0, 3000);
    client.put_rows("between/", 3000);
    let checkpoint_lsn = client.execute_for_number("DB.CHECKPOINT");
    client.add_import_part(import_id, 1, 500);
    client.execute_for_number(&format!("COMMIT - IMPORT {import_id} 2"));
    assert_eq!(client.get_info_number("checkpoint_lsn"), checkpoint_lsn);

    follower.start();
    primary.kill();
    primary.start();

    follower.assert_same_data(&primary);
    assert_eq!(follower.connect().get_info_number("reseed_count"), 1);
    assert_eq!(follower.connect().count_rows("import/"), 3500);
}

#[test]
fn follower_resumes_and_reseeds_only_when_log_is_gone() {
    let primary = Node::create_primary(&["--log-retention", "1MiB"]);
    let mut follower = Node::create_follower(&primary);
    let mut client = primary.connect();
    for expected_reseed_count in [0, 1] {
        client.execute_for_number("COMMIT - INCR t counter n 1");
        follower.assert_same_data(&primary);
        follower.kill();
        let next_lsn = client.execute_for_number("COMMIT - INCR t counter n 1");
        if expected_reseed_count == 1 {
            truncate_log_past(&mut client, next_lsn);
        }
        follower.start();
        follower.assert_same_data(&primary);
        assert_eq!(
            follower.connect().get_info_number("reseed_count"),
            expected_reseed_count
        );
    }
    assert!(
        follower
            .connect()
            .execute("READ GET t counter")
            .contains("[n 4]")
    );
}
