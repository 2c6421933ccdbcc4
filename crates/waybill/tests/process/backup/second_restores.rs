//! Two restores of one backup that both run.

use std::fs;
use std::time::Duration;

use waybill_client::{Client, ErrorCode};

use crate::change_feed::resolve_cursor;
use crate::harness::{
    Node, Repository, assert_contains, build_command, run_command, start_with_frozen_clock,
};

fn run_tail(node: &Node, cursor: &str) -> crate::harness::Output {
    let arguments = format!("tail --once --after {cursor} --address {}", node.address);
    run_command(&mut build_command(&arguments))
}

fn commit_row(node: &Node, value: u64) -> u64 {
    (node.connect()).execute_for_number(&format!("COMMIT - PUT t k 1 n {value}"))
}

#[test]
fn restores_of_one_repository_get_distant_lsns() {
    let repository = Repository::create();
    repository.back_up(&Node::create_primary(""), "");
    let lsns = [(); 3].map(|()| commit_row(&repository.restore(""), 1));
    // At 40,000 commits a second, that distance lasts three years, or 46 days across a restart with k = 0.
    assert!(lsns.is_sorted_by(|first, second| first + 4_000_000_000_000 < *second));
}

/// Returns a backup's last cursor, and two restores at the same LSN. The second is from a copy of the
/// repository that lacks the reservation of the first, by a clock that is as much behind.
fn restore_twice_at_same_lsn() -> (String, [Node; 2]) {
    let (repository, original) = (Repository::create(), Node::create_primary(""));
    let cursor = resolve_cursor(&original, commit_row(&original, 0));
    repository.back_up(&original, "");
    let directory = repository.directory.path().join("restores");
    let nodes = [(); 2].map(|()| {
        // A start beyond the clock has the effect of two clocks that show the same time.
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join("0-4000000000000000"), "").unwrap();
        let (output, mut node) = repository.run_restore("");
        output.expect_status(0);
        start_with_frozen_clock(&mut node);
        fs::remove_dir_all(&directory).unwrap();
        node
    });
    (cursor, nodes)
}

#[tokio::test]
async fn cursor_of_one_restore_is_refused_by_another_with_the_same_lsns() {
    let (archived_cursor, [first, second]) = restore_twice_at_same_lsn();
    let lsn = commit_row(&first, 1);
    assert_eq!(commit_row(&second, 2), lsn);

    // Both have the archived commits, so a consumer of the original continues on either.
    let [line_cursor, _] = [(&first, 1), (&second, 2)].map(|(node, value)| {
        let lines = run_tail(node, &archived_cursor).parse_json_lines();
        assert_eq!(lines[0]["columns"]["n"], value);
        lines[0]["cursor"].as_str().unwrap().to_owned()
    });
    let client = Client::connect([&first.address]).await.unwrap();
    let mut feed = client.open_feed(&archived_cursor);
    feed.read_page(Duration::from_secs(5)).await.unwrap();
    let feed_from_now = client.open_feed_from_now().await.unwrap();

    let other_client = Client::connect([&second.address]).await.unwrap();
    for cursor in [&*line_cursor, feed.get_cursor(), feed_from_now.get_cursor()] {
        run_tail(&first, cursor).expect_status(0);
        let output = run_tail(&second, cursor).expect_status(1);
        assert_contains(&output.stderr, "another database or restore");
        let mut feed = other_client.open_feed(cursor);
        let error = feed.read_page(Duration::ZERO).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Diverged));
    }
}

#[test]
fn bare_lsn_of_a_restore_that_left_no_reservation_looks_like_an_own_one() {
    let (_, [first, second]) = restore_twice_at_same_lsn();
    let lsn = commit_row(&first, 1);
    assert_eq!(commit_row(&second, 2), lsn);
    let mut connection = second.connect();
    for command in [
        format!("READ MINLSN {lsn} GET t k"),
        format!("FEED.READ {lsn}"),
    ] {
        assert!(
            connection
                .execute(&command)
                .starts_with(&format!("[{lsn} "))
        );
    }
    connection.execute_for_number(&format!("COMMIT - CHECK t k {lsn} DELETE t k"));
}
