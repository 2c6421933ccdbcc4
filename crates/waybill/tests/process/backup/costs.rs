//! The requests and reads of a backup follow the changes, not the age or size of the database.

use std::fs;
use std::time::Duration;

use crate::harness::{Node, Repository, assert_contains, flip_bit, wait_until};

use super::record_state;

/// A node merges its small runs after the checkpoint has returned, and the result is a new file.
fn take_merged_checkpoint(node: &Node) {
    node.connect().execute_for_number("DB.CHECKPOINT");
    node.wait_for_info("store_max_run_count", "1");
}

/// Archives each of `count` commits in an object of its own, and returns the state after each.
pub fn archive_small_objects(
    repository: &Repository,
    primary: &Node,
    prefix: &str,
    count: usize,
) -> Vec<(u64, String)> {
    let archiver = repository.start_backup(&format!(
        "--continuous --log-interval 0s --address {}",
        primary.address
    ));
    repository.wait_for_lsn(1);
    let archive_commit = |_| {
        let lsn = primary
            .connect()
            .execute_for_number("COMMIT - INCR t k n 1");
        wait_until("the commit is archived", || {
            let paths = repository.list_objects(prefix);
            (paths.iter()).any(|path| path.to_string_lossy().contains(&format!("{lsn:016}-")))
        });
        record_state(primary)
    };
    let states = (0..count).map(archive_commit).collect();
    archiver.stop();
    states
}

#[test]
fn second_backup_of_an_unchanged_database_reads_no_table_and_lists_no_old_log() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    let primary = Node::create_primary("");
    for prefix in ["a/", "b/", "c/"] {
        primary.connect().put_rows(prefix, 100);
        take_merged_checkpoint(&primary);
        primary.connect().put_rows("logged/", 1);
        repository.back_up(&primary, "");
    }
    let count_requests = |arguments| {
        filter.take_requests();
        repository.back_up(&primary, arguments);
        let requests = filter.take_requests();
        eprintln!("requests with {arguments}: {requests:#?}");
        let count = |is_match: fn(&str) -> bool| {
            requests.iter().filter(|request| is_match(request)).count()
        };
        [
            count(|request| request.starts_with("GET /bucket/ledger/tables/")),
            count(|request| {
                request.contains("prefix=ledger%2Flog") && !request.contains("start-after=")
            }),
        ]
    };
    assert_eq!(count_requests("--audit-period 1000y"), [0, 0]);
    assert!(count_requests("--audit-period 0s")[0] > 0);
    assert!(count_requests("--keep-checkpoints 9")[1] > 0);
}

#[test]
fn rolling_audit_replaces_an_object_whose_damage_keeps_its_time() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    primary.connect().put_rows("a/", 100);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    let path = repository.list_objects("tables").remove(0);
    let time = path.metadata().unwrap().modified().unwrap();
    flip_bit(&path, 50);
    fs::File::open(&path).unwrap().set_modified(time).unwrap();

    let archiver = repository.start_backup(&format!(
        "--continuous --checkpoint-interval 100ms --audit-period 2s --address {}",
        primary.address
    ));

    wait_until("the object is replaced", || {
        !path.exists() && repository.run_restore("").0.status == Some(0)
    });
    archiver.stop();
    repository.assert_restores_end_of(&primary);
}

#[test]
fn small_log_objects_before_a_checkpoint_are_merged_and_stay_restorable() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let states = archive_small_objects(&repository, &primary, "log", 20);
    let ranges = repository.list_ranges();
    primary.connect().execute_for_number("DB.CHECKPOINT");

    repository.back_up(&primary, "");

    assert!(repository.list_objects("log").len() <= 2);
    assert_eq!(repository.list_ranges(), ranges);
    states
        .iter()
        .step_by(9)
        .for_each(|state| repository.assert_restores(state));
}

#[test]
fn idle_backup_sends_no_requests_and_is_not_displaced() {
    let Some((repository, filter)) = Repository::serve_through_filter() else {
        return;
    };
    let primary = Node::create_primary("");
    let archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));

    wait_until("the backup is silent for two renewal intervals", || {
        filter.take_requests();
        std::thread::sleep(Duration::from_secs(5));
        filter.take_requests().is_empty()
    });

    let output = repository.run_backup(&primary, "").expect_status(1);
    assert_contains(&output.stderr, "another backup is writing");
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
    archiver.stop();
}

#[test]
fn checkpoint_waits_for_the_restart_of_its_source_while_the_log_is_archived() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut follower = Node::create_follower_on(
        crate::harness::Disk::create_plain(),
        &primary.address,
        "--no-vote",
    );
    primary.connect().put_rows("a/", 100);
    follower.assert_same_data(&primary);
    follower.connect().execute_for_number("DB.CHECKPOINT");
    primary.connect().put_rows("b/", 100);
    follower.assert_same_data(&primary);
    take_merged_checkpoint(&follower);
    // The primary has the same rows in other files.
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&follower, "");
    let table_paths = repository.list_objects("tables");
    follower.kill();

    let _archiver = repository.start_backup(&format!(
        "--continuous --checkpoint-interval 100s --address {},{}",
        follower.address, primary.address
    ));
    repository.wait_for_lsn(primary.connect().put_rows("c/", 1));
    assert_eq!(repository.list_objects("tables"), table_paths);
    follower.start();

    wait_until("a checkpoint is stored", || {
        repository.read_backup_log().contains("stored a checkpoint")
    });
    assert_contains(&repository.read_backup_log(), "new_bytes=0");
}
