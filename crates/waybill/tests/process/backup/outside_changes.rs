//! Repositories that something other than a backup has changed, and their locations.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;

use crate::harness::{Node, Repository, assert_contains, flip_bit, run_command, wait_until};

/// Returns a backup with one checkpoint and three log objects, and the paths of its objects.
fn create_backup(primary: &Node) -> (Repository, Vec<PathBuf>) {
    let (repository, mut connection) = (Repository::create(), primary.connect());
    connection.put_rows("a/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    for prefix in ["b/", "c/", "d/"] {
        connection.put_rows(prefix, 100);
        repository.back_up(primary, "");
    }
    let objects = ["log", "checkpoints", "tables"].map(|prefix| repository.list_objects(prefix));
    let records = ["head", "database"].map(|name| repository.directory.path().join(name));
    let paths = objects.into_iter().flatten().chain(records).collect();
    (repository, paths)
}

fn check_backup_replaces_each_object(damage_object: fn(&Path)) {
    for index in 0.. {
        let primary = Node::create_primary("");
        let (repository, paths) = create_backup(&primary);
        let Some(path) = paths.get(index) else {
            return assert!(index >= 7);
        };
        damage_object(path);
        repository.back_up(&primary, "");
        repository.assert_restores_end_of(&primary);
    }
}

#[test]
fn backup_replaces_deleted_object() {
    check_backup_replaces_each_object(|path| fs::remove_file(path).unwrap());
}

#[test]
fn backup_replaces_truncated_object() {
    check_backup_replaces_each_object(|path| {
        let contents = fs::read(path).unwrap();
        fs::write(path, &contents[..contents.len() / 2]).unwrap();
    });
}

#[test]
fn backup_replaces_object_with_flipped_bit() {
    check_backup_replaces_each_object(|path| flip_bit(path, path.metadata().unwrap().len() / 2));
}

#[test]
fn continuous_backup_replaces_objects_that_are_deleted_meanwhile() {
    let primary = Node::create_primary("");
    let (repository, paths) = create_backup(&primary);
    let archiver = repository.start_archiving(&primary);
    repository.wait_for_lsn(primary.connect().put_rows("e/", 1));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the repository is complete again", || {
        repository.run_restore("").0.status == Some(0)
    });
    repository.wait_for_lsn(primary.connect().put_rows("f/", 1));
    archiver.stop();
    repository.assert_restores_end_of(&primary);
}

#[test]
fn continuous_backup_fails_if_it_is_stopped_without_needed_object() {
    let primary = Node::create_primary("");
    let (repository, _) = create_backup(&primary);
    let archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));
    repository.wait_for_lsn(primary.connect().put_rows("e/", 1));
    repository.wait_for_lsn(primary.connect().put_rows("f/", 1));
    fs::remove_file(&repository.list_objects("log")[0]).unwrap();
    archiver.send_signal(Signal::TERM);
    assert_eq!(archiver.wait_for_exit(), Some(1));
}

#[test]
fn repository_without_database_id_refuses_another_database() {
    let primary = Node::create_primary("");
    let (repository, _) = create_backup(&primary);
    let other = Node::create_primary("--log-retention 0");
    other.connect().truncate_log_past(20);
    for name in ["database", "head"] {
        fs::remove_file(repository.directory.path().join(name)).unwrap();
        let output = repository.run_backup(&other, "").expect_status(1);
        assert_contains(&output.stderr, "foreign database");
    }
    repository.back_up(&primary, "");
    repository.assert_restores_end_of(&primary);
}

fn check_restored_database_is_refused_without_id(has_later_commits: bool) {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let lsn = primary.connect().put_rows("restored/", 1);
    repository.back_up(&primary, "");
    if has_later_commits {
        primary.connect().put_rows("later/", 1);
        repository.back_up(&primary, "");
    }
    let restored = repository.restore(&format!("--lsn {lsn}"));
    fs::remove_file(repository.directory.path().join("database")).unwrap();
    let output = (repository.run_backup(&restored, "--keep-checkpoints 1")).expect_status(1);
    assert_contains(&output.stderr, "foreign database");
    repository.assert_restores_end_of(&primary);
    repository.back_up(&primary, "");
}

#[test]
fn repository_without_database_id_refuses_a_restore_of_an_earlier_commit() {
    check_restored_database_is_refused_without_id(true);
}

#[test]
fn repository_without_database_id_refuses_a_restore_of_its_end() {
    check_restored_database_is_refused_without_id(false);
}

#[test]
fn forked_history_is_refused_also_behind_gap() {
    let (repository, mut primary) = (
        Repository::create(),
        Node::create_primary("--log-retention 0"),
    );
    primary.kill();
    let snapshot = primary.disk.take_snapshot();
    primary.start();
    let lsn = primary.connect().put_rows("first/", 1);
    repository.back_up(&primary, "");
    let digest = primary.connect().get_digest();
    primary.kill();
    primary.disk = snapshot;
    primary.start();
    primary.connect().put_rows("second/", 1);
    for _ in 0..2 {
        let output = repository.run_backup(&primary, "").expect_status(1);
        assert_contains(&output.stderr, "forked history");
        primary.connect().truncate_log_past(lsn + 2);
    }
    assert_eq!(repository.restore("").connect().get_digest(), digest);
}

#[test]
fn objects_are_private_and_partial_uploads_are_removed() {
    let primary = Node::create_primary("");
    let (repository, paths) = create_backup(&primary);
    for path in &paths {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    let partial_path = repository.directory.path().join("tables/0-1-2-3#1");
    fs::write(&partial_path, "partial").unwrap();
    repository.back_up(&primary, "");
    assert!(!partial_path.exists());
}

#[test]
fn s3_prefix_is_stored_as_typed_and_missing_bucket_is_named() {
    let Some(mut repository) = Repository::serve_over_s3() else {
        return;
    };
    let (primary, bucket) = (
        Node::create_primary(""),
        repository.directory.path().join("bucket"),
    );
    // Format version 1 stored the prefix `äldre~1` like this.
    for url in ["s3://bucket/läger~1", "s3://bucket/%C3%A4ldre%7E1"] {
        repository.url = url.to_owned();
        repository.back_up(&primary, "");
        assert!(
            bucket
                .join(&url["s3://bucket/".len()..])
                .join("head")
                .exists()
        );
    }
    repository.url = "s3://bucket/äldre~1".to_owned();
    repository.assert_restores_end_of(&primary);
    repository.url = "s3://absent/ledger".to_owned();
    let output = run_command(&mut repository.build_command("restore --list")).expect_status(1);
    assert_contains(&output.stderr, "NoSuchBucket");
}

#[test]
fn continuous_backup_fails_if_its_own_upload_was_modified() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));
    for prefix in ["a/", "b/"] {
        repository.wait_for_lsn(primary.connect().put_rows(prefix, 1));
    }
    flip_bit(repository.list_objects("log").last().unwrap(), 50);
    archiver.send_signal(Signal::TERM);
    assert_eq!(archiver.wait_for_exit(), Some(1));
    repository.back_up(&primary, "");
    repository.assert_restores_end_of(&primary);
}

#[test]
fn backup_replaces_all_damaged_objects_that_keep_length_and_time() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    for index in 0..12 {
        connection.put_rows(&format!("{index}/"), 10_000);
    }
    repository.back_up(&primary, "");
    let paths = repository.list_objects("log");
    let (_, damaged_paths) = paths.split_last().unwrap();
    assert!(damaged_paths.len() >= 5);
    for path in damaged_paths {
        flip_bit(path, 50);
        fs::File::open(path)
            .unwrap()
            .set_modified(std::time::UNIX_EPOCH)
            .unwrap();
    }
    repository.back_up(&primary, "");
    assert_eq!(
        repository.list_objects("damaged/log").len(),
        damaged_paths.len()
    );
    repository.assert_restores_end_of(&primary);
}

#[test]
fn retention_keeps_last_intact_checkpoint_while_newer_ones_share_damaged_table() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    repository.back_up(&primary, "");
    let first_lsn = connection.put_rows("a/", 1);
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    let first_paths = repository.list_objects("tables");
    let second_lsn = connection.put_rows("b/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    let archiver = repository.start_backup(&format!(
        "--continuous --checkpoint-interval 100ms --keep-checkpoints 2 --address {}",
        primary.address
    ));
    let get_start_lsn = || repository.list_ranges().first().map_or(0, |range| range.0);
    wait_until("both checkpoints are verified", || {
        get_start_lsn() >= first_lsn
    });
    // The rename keeps the backup from seeing another modification time.
    let copy_path = repository.directory.path().join("copy");
    for path in repository.list_objects("tables") {
        if !first_paths.contains(&path) {
            flip_bit(&copy_path, fs::copy(&path, &copy_path).unwrap() / 2);
            let time = path.metadata().unwrap().modified().unwrap();
            (fs::File::open(&copy_path).unwrap().set_modified(time)).unwrap();
            fs::rename(&copy_path, &path).unwrap();
        }
    }
    let mut lsn = second_lsn;
    wait_until("the first checkpoint is removed", || {
        // This commit changes no table file.
        lsn = connection.execute_for_number(&format!("TABLE.CREATE u{lsn} n INT"));
        repository.wait_for_lsn(lsn);
        get_start_lsn() >= second_lsn
    });
    drop(archiver);
    repository.assert_restores_end_of(&primary);
}

#[test]
fn retention_keeps_checkpoint_whose_successor_is_damaged() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let mut connection = primary.connect();
    repository.back_up(&primary, "");
    connection.put_rows("a/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    let state = super::record_state(&primary);
    let paths = repository.list_objects("tables").into_iter();
    let path = paths.max_by_key(|path| path.metadata().unwrap().len());
    flip_bit(&path.unwrap(), 50);
    connection.execute_for_number("TABLE.DROP - t");
    connection.execute_for_number("DB.CHECKPOINT");
    for _ in 0..2 {
        repository.back_up(&primary, "--keep-checkpoints 2");
        repository.assert_restores(&state);
    }
}

#[test]
fn rollback_to_before_the_first_start_of_a_restore_reuses_no_lsn() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    let (output, restored) = repository.run_restore("");
    output.expect_status(0);
    let mut lsns = Vec::new();
    for _ in 0..2 {
        let mut node = Node::new(restored.disk.take_snapshot(), "");
        node.start();
        lsns.push(node.connect().put_rows("a/", 1));
        let reply = (node.connect()).execute(&format!("READ MINLSN {} GET t a", lsns[0]));
        assert_eq!(reply.contains("DIVERGED"), lsns.len() == 2, "{reply}");
    }
}
