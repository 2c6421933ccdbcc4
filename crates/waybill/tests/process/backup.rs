//! `waybill backup` and `waybill restore`.

mod catch_up;
mod clock_steps;
mod costs;
mod credentials;
mod encryption;
mod failures;
mod history;
mod lsn_gaps;
mod outside_changes;
mod overlaps;
mod promotions;
mod resumed_restores;
mod retention;
mod second_restores;
mod sources;
mod undo;

use std::fs;
use std::time::SystemTime;

use crate::harness::{
    Disk, Load, Node, Repository, assert_contains, build_command, check_repeatedly, flip_bit,
    run_command, wait_until,
};

/// Returns the LSN and the `DB.DIGEST` reply of the current state.
fn record_state(node: &Node) -> (u64, String) {
    let digest = node.connect().get_digest();
    (
        digest[1..].split(' ').next().unwrap().parse().unwrap(),
        digest,
    )
}

fn check_restore_to_any_lsn(repository: &Repository) {
    let primary = Node::create_primary("");
    let follower = Node::create_follower(&primary.address);
    let (load, mut connection) = (Load::start(&primary), primary.connect());
    // More than one part of a multipart upload.
    for prefix in ["a/", "b/"] {
        connection.put_rows(prefix, 10_000);
    }
    let import_id = connection.execute_for_number("IMPORT.BEGIN");
    connection.add_import_part(import_id, 0, 500);
    load.wait_for_commits(5);
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");

    let mut states = vec![record_state(&primary)];
    connection.add_import_part(import_id, 1, 500);
    load.wait_for_commits(5);
    states.push(record_state(&primary));
    connection.execute_for_number(&format!("COMMIT manifest IMPORT {import_id} 2"));
    states.push(record_state(&primary));
    drop(load);
    connection.execute_for_number("COMMIT - DELETERANGE t a/ a0");
    follower.assert_same_data(&primary);
    follower.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&follower, "");

    states
        .iter()
        .for_each(|state| repository.assert_restores(state));
    assert_eq!(
        repository.restore("").connect().get_digest(),
        connection.get_digest()
    );
    assert_eq!(repository.list_ranges().len(), 1);
}

#[test]
fn restore_to_any_lsn_gives_digest_of_primary() {
    check_restore_to_any_lsn(&Repository::create());
}

#[test]
fn restore_from_s3_gives_digest_of_primary() {
    if let Some(repository) = Repository::serve_over_s3() {
        check_restore_to_any_lsn(&repository);
    }
}

#[test]
fn restored_history_is_not_mistaken_for_old_one() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut old_follower = Node::create_follower(&primary.address);
    let kept_lsn = primary
        .connect()
        .execute_for_number("COMMIT kept INCR t k n 1");
    let discarded_lsn = primary.connect().put_rows("discarded/", 1);
    old_follower.assert_same_data(&primary);
    repository.back_up(&primary, "");

    let restored = repository.restore(&format!("--lsn {kept_lsn}"));
    let mut connection = restored.connect();
    assert_eq!(
        connection.execute_for_number("COMMIT kept INCR t k n 1"),
        kept_lsn
    );
    let new_lsn = connection.put_rows("new/", 1);
    assert!((1 << 40..1 << 53).contains(&new_lsn));
    for command in [
        format!("READ MINLSN {discarded_lsn} GET t k"),
        format!("FEED.READ {discarded_lsn}"),
    ] {
        assert_contains(&connection.execute(&command), "DIVERGED LSN");
    }
    assert_contains(
        &connection.execute(&format!("FEED.READ {kept_lsn}")),
        "[put t new/00000 ",
    );
    Node::create_follower(&restored.address).assert_same_data(&restored);

    old_follower.kill();
    old_follower.arguments = format!("--follow {}", restored.address);
    old_follower.spawn();
    old_follower.wait_for_info("last_error", "foreign database");
    connection.put_rows("still-serving/", 1);
    let arguments = format!("backup --no-discovery --address {}", restored.address);
    let output = run_command(&mut repository.build_command(&arguments)).expect_status(1);
    assert_contains(&output.stderr, "foreign database");

    // A second restore of the same backup must not reuse the LSNs of the first.
    let reply = repository
        .restore("")
        .connect()
        .execute(&format!("READ MINLSN {new_lsn} GET t k"));
    assert_contains(&reply, "DIVERGED LSN");
}

#[test]
fn restore_to_time_stops_before_first_later_commit() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let format_now = || {
        format!(
            "--time {}",
            humantime::format_rfc3339_micros(SystemTime::now())
        )
    };
    let mut connection = primary.connect();
    let before_backup = format_now();
    connection.put_rows("a/", 1);
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    let mut states = Vec::new();
    for prefix in ["b/", "c/"] {
        states.push((format_now(), connection.get_digest()));
        connection.put_rows(prefix, 200);
    }
    repository.back_up(&primary, "");
    for (time, digest) in states {
        assert_eq!(repository.restore(&time).connect().get_digest(), digest);
    }
    repository.assert_refuses(&before_backup, 1, "the log of that time is not archived");
    repository.assert_refuses(&format_now(), 1, "no archived commit is later");
    repository.assert_refuses(
        "--time 9999-12-31T23:59:59-05:00",
        1,
        "no archived commit is later",
    );
}

#[test]
fn refusal_of_a_time_without_a_checkpoint_names_that_time() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    let first_checkpoint = repository.list_objects("checkpoints").remove(0);
    primary.connect().put_rows("a/", 1);
    let time = humantime::format_rfc3339_micros(SystemTime::now());
    primary.connect().put_rows("b/", 1);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    fs::remove_file(first_checkpoint).unwrap();
    let message = format!("cannot restore {time}: no complete checkpoint");
    repository.assert_refuses(&format!("--time {time}"), 1, &message);
}

#[test]
fn restore_names_missing_repository() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command("restore --list --repository absent");
    let output = run_command(command.current_dir(&directory)).expect_status(1);
    assert_contains(&output.stderr, "the repository absent is not a directory");
}

#[test]
fn backup_refuses_size_as_interval() {
    let mut command = Repository::create().build_command("backup --checkpoint-interval 256M");
    let output = run_command(command.args(["--address", "127.0.0.1:0"])).expect_status(2);
    assert_contains(&output.stderr, "expected a duration");
}

#[test]
fn damaged_or_incomplete_backup_is_refused() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    connection.put_rows("a/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    for prefix in ["b/", "c/", "d/"] {
        connection.put_rows(prefix, 100);
        repository.back_up(&primary, "");
    }
    let head_path = repository.directory.path().join("head");
    let objects = ["log", "checkpoints", "tables"].map(|prefix| repository.list_objects(prefix));
    assert_eq!((objects[0].len(), objects[1].len()), (3, 1));
    for path in objects.iter().flatten().chain([&head_path]) {
        let (contents, name) = (fs::read(path).unwrap(), path.to_str().unwrap());
        flip_bit(path, contents.len() as u64 / 2);
        repository.assert_refuses("", 3, name);
        for length in [0, contents.len() - 1] {
            fs::write(path, &contents[..length]).unwrap();
            repository.assert_refuses("", 3, name);
        }
        fs::remove_file(path).unwrap();
        repository.assert_refuses("", if *path == head_path { 1 } else { 3 }, "is missing");
        fs::write(path, contents).unwrap();
    }
    repository.assert_refuses(
        "--lsn 1000000",
        1,
        "cannot restore LSN 1000000: the backup covers LSN",
    );
    let mut restored = repository.restore("");
    assert_eq!(restored.connect().get_digest(), connection.get_digest());
    restored.kill();
    let mut command = repository.build_command("restore");
    let output = run_command(
        command
            .arg("--data-dir")
            .arg(restored.disk.get_data_directory()),
    );
    assert_contains(&output.expect_status(1).stderr, "already holds a database");
}

#[test]
fn damaged_table_file_of_node_is_not_archived() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    primary.connect().put_rows("a/", 100);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    flip_bit(&primary.disk.list_files("store", ".sst")[0], 100);
    let arguments = format!("backup --address {}", primary.address);
    let output = run_command(&mut repository.build_command(&arguments)).expect_status(3);
    assert_contains(&output.stderr, "cannot verify the node's checkpoint file");
    repository.assert_refuses("", 1, "no complete backup");

    // The objects of the unfinished backup would mix with those of another database.
    let other = Node::create_primary("");
    let arguments = format!("backup --address {}", other.address);
    let output = run_command(&mut repository.build_command(&arguments)).expect_status(1);
    assert_contains(&output.stderr, "foreign database");
}

#[test]
fn backups_are_incremental_and_old_ones_are_removed() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    connection.put_rows("a/", 2000);
    connection.execute_for_number("DB.CHECKPOINT");
    let first_state = record_state(&primary);
    repository.back_up(&primary, "");
    assert_contains(
        &repository.back_up(&primary, "").stdout,
        "uploaded 0 bytes of table files and 0 bytes of log",
    );
    repository.assert_restores(&first_state);

    let (first_tables, mut states) = (repository.list_objects("tables"), Vec::new());
    for command in [
        "TABLE.DROP - t",
        "TABLE.CREATE u n INT",
        "COMMIT - PUT u k 0",
    ] {
        connection.execute_for_number(command);
        connection.execute_for_number("DB.CHECKPOINT");
        states.push(record_state(&primary));
        repository.back_up(&primary, "--keep-checkpoints 2");
    }
    assert_eq!(repository.list_ranges(), [(states[1].0, states[2].0)]);
    assert_eq!(repository.list_objects("log").len(), 1);
    assert!(first_tables.iter().any(|path| !path.exists()));
    states[1..]
        .iter()
        .for_each(|state| repository.assert_restores(state));
}

#[test]
fn continuous_backup_resumes_after_kills_of_itself_and_of_node() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let mut states = Vec::new();
    for _ in 0..3 {
        let (archiver, load) = (repository.start_archiving(&primary), Load::start(&primary));
        load.wait_for_commits(20);
        states.push(record_state(&primary));
        primary.connect().execute_for_number("DB.CHECKPOINT");
        repository.wait_for_lsn(states[states.len() - 1].0);
        drop((archiver, load));
    }
    let archiver = repository.start_archiving(&primary);
    repository.wait_for_lsn(primary.connect().put_rows("before/", 1));
    check_repeatedly(|| assert!(!primary.connect().execute("INFO").contains("follower0")));
    primary.kill();
    primary.start();
    repository.wait_for_lsn(primary.connect().put_rows("after/", 1));
    archiver.stop();
    assert_eq!(repository.list_ranges().len(), 1);
    assert_eq!(
        repository.restore("").connect().get_digest(),
        primary.connect().get_digest()
    );
    // The first state can precede the first checkpoint.
    states[1..]
        .iter()
        .for_each(|state| repository.assert_restores(state));
}

#[test]
fn gap_in_log_is_reported_and_both_sides_restore() {
    let (repository, primary) = (
        Repository::create(),
        Node::create_primary("--log-retention 0"),
    );
    let mut connection = primary.connect();
    let before = record_state(&primary);
    repository.back_up(&primary, "");
    let lost_lsn = connection.put_rows("lost/", 1);
    connection.truncate_log_past(lost_lsn + 1);
    let output = repository.run_backup(&primary, "").expect_status(1);
    assert_contains(&output.stderr, "error: the backup has a gap");
    assert!(connection.get_info_number("backup_gap_lsn") > lost_lsn);
    repository.back_up(&primary, "");
    assert_eq!(connection.get_info_number("backup_gap_lsn"), 0);
    assert_eq!(repository.list_ranges().len(), 2);
    repository.assert_restores(&before);
    repository.assert_restores(&record_state(&primary));
    repository.assert_refuses(&format!("--lsn {lost_lsn}"), 1, "the backup covers");
}

#[test]
fn backup_continues_after_promotion_that_discards_archived_commits() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let mut follower = Node::create_follower(&primary.address);
    follower.assert_same_data(&primary);
    follower.kill();
    primary.connect().put_rows("discarded/", 1);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    let discarded = record_state(&primary);
    // It stores the commit also if the primary, without its follower, counts as stale.
    repository.run_backup(&primary, "");
    primary.kill();
    follower.spawn();
    follower.wait_for_info("state", "catching_up");
    assert!(
        !follower
            .connect()
            .execute("CLUSTER.PROMOTE ACCEPTLOSS NOMAJORITY")
            .starts_with("ERR")
    );
    follower.wait_for_info("state", "serving");
    follower.connect().put_rows("new/", 1);
    repository.back_up(&follower, "");
    assert_eq!(
        repository.restore("").connect().get_digest(),
        follower.connect().get_digest()
    );
    repository.assert_restores(&discarded);

    // The discarded history has the checkpoint with the highest LSN, but not the one to keep.
    repository.back_up(&follower, "--keep-checkpoints 1");
    repository.assert_restores(&record_state(&follower));
}

#[test]
fn commit_without_quorum_is_not_archived_and_restore_needs_no_followers() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut follower = Node::create_follower(&primary.address);
    let mut connection = primary.connect();
    wait_until("replication is synchronous", || {
        !connection.execute("CLUSTER.SYNC 1").starts_with(['E', 'T'])
    });
    let lsn = connection.put_rows("acknowledged/", 1);
    let digest = connection.get_digest();
    follower.kill();
    connection.send(&["COMMIT - PUT t unacknowledged 0"]);
    wait_until("the commit is durable", || {
        primary.connect().get_info_number("durable_lsn") > lsn
    });
    // Without its quorum, the primary cannot show that no successor has later commits.
    let output = repository.run_backup(&primary, "").expect_status(1);
    assert_contains(&output.stderr, &format!("the backup ends at LSN {lsn}"));
    let restored = repository.restore("");
    assert_eq!(restored.connect().get_digest(), digest);
    restored.connect().put_rows("new/", 1);
}

#[test]
fn single_and_continuous_backups_report_their_lsn_to_the_node() {
    let (primary, repository) = (Node::create_primary(""), Repository::create());
    let has_reported = |lsn| primary.connect().get_info_number("backup_lsn") == lsn;
    let lsn = primary.connect().put_rows("single/", 1);
    repository.back_up(&primary, "");
    assert!(has_reported(lsn));

    let lsn = primary.connect().put_rows("continuous/", 1);
    let backup = repository.start_archiving(&primary);
    wait_until("the backup reports its LSN", || has_reported(lsn));
    backup.stop();
}

#[test]
fn restores_of_restored_database_share_no_lsns() {
    let (first_repository, second_repository) = (Repository::create(), Repository::create());
    first_repository.back_up(&Node::create_primary(""), "");
    second_repository.back_up(&first_repository.restore(""), "");
    let lsn = second_repository.restore("").connect().put_rows("a/", 1);
    for repository in [second_repository, first_repository] {
        let restored = repository.restore("");
        assert!(restored.connect().put_rows("b/", 1) > lsn);
        let reply = restored
            .connect()
            .execute(&format!("READ MINLSN {lsn} GET t k"));
        assert_contains(&reply, "DIVERGED");
    }
}

#[test]
fn lsn_between_commit_and_position_of_oldest_checkpoint_restores() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let (lsn, digest) = record_state(&primary);
    for _ in 0..2 {
        primary.kill();
        primary.start();
    }
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    assert_eq!(repository.list_ranges()[0].0, lsn);
    repository.assert_restores(&(lsn + 1, digest));
}

#[test]
fn continuous_backup_requests_checkpoints_of_quiet_node() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let archiver = repository.start_backup(&format!(
        "--continuous --checkpoint-interval 100ms --keep-checkpoints 1 --address {}",
        primary.address
    ));
    let lsn = primary.connect().put_rows("a/", 1);
    wait_until("a restore needs no log", || {
        repository.list_ranges() == [(lsn, lsn)]
    });
    archiver.stop();
}

#[test]
fn log_is_archived_while_table_uploads_are_blocked() {
    let Some(spool) = Disk::mount_faulty() else {
        return;
    };
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    let mut connection = primary.connect();
    for index in 0..8 {
        connection.execute_for_number(&format!("TABLE.CREATE t{index} n INT"));
        connection.execute_for_number(&format!("COMMIT - PUT t{index} k 0"));
    }
    connection.execute_for_number("DB.CHECKPOINT");
    let directory = spool.get_data_directory();
    fs::create_dir_all(&directory).unwrap();
    let mut command = repository.build_command(&format!(
        "backup --continuous --log-level error --address {} --spool-dir {}",
        primary.address,
        directory.display()
    ));
    // The hold is dropped first, because a process cannot exit inside a held sync.
    let _guards = (
        spool.get_file_system().hold_syncs(".sst"),
        waybill_testkit::Process::spawn(&mut command).unwrap(),
    );
    repository.wait_for_lsn(connection.put_rows("a/", 1));
}
