//! Several backups on one repository.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Node, Proxy, Repository, assert_contains, wait_until};

fn check_running_backup_is_not_displaced(repository: &Repository) {
    let primary = Node::create_primary("");
    let archiver = repository.start_archiving(&primary);
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    let output = repository.run_backup(&primary, "").expect_status(1);
    assert_contains(&output.stderr, "another backup is writing");
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
    archiver.stop();
    let output = repository.back_up(&primary, "");
    assert!(!output.stderr.contains("taking over"), "{}", output.stderr);
    repository.assert_restores_end_of(&primary);
}

fn check_paused_backup_is_displaced(repository: &Repository) {
    let primary = Node::create_primary("");
    let (mut connection, proxy) = (primary.connect(), Proxy::start(&primary.address));
    proxy.start_recording();
    connection.put_rows("a/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "");
    connection.put_rows("marker/", 1);
    let paused = repository.start_backup(&format!(
        "--continuous --checkpoint-interval 1ms --keep-checkpoints 1 --no-discovery --address {}",
        proxy.address
    ));
    wait_until("the backup streams", || proxy.has_received("marker/"));
    paused.send_signal(Signal::STOP);

    connection.put_rows("b/", 100);
    connection.execute_for_number("DB.CHECKPOINT");
    let output = repository.back_up(&primary, "--keep-checkpoints 1");
    assert_contains(&output.stderr, "taking over");
    paused.send_signal(Signal::CONT);
    assert_eq!(paused.wait_for_exit(), Some(1));
    repository.assert_restores_end_of(&primary);
}

#[test]
fn running_backup_is_not_displaced() {
    check_running_backup_is_not_displaced(&Repository::create());
}

#[test]
fn running_backup_is_not_displaced_on_s3() {
    if let Some(repository) = Repository::serve_over_s3() {
        check_running_backup_is_not_displaced(&repository);
    }
}

#[test]
fn paused_backup_is_displaced() {
    check_paused_backup_is_displaced(&Repository::create());
}

#[test]
fn paused_backup_is_displaced_on_s3() {
    if let Some(repository) = Repository::serve_over_s3() {
        check_paused_backup_is_displaced(&repository);
    }
}

#[test]
fn late_write_of_old_head_does_not_shorten_backup() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    let head_path = repository.directory.path().join("head");
    let old_head = fs::read(&head_path).unwrap();
    primary.connect().put_rows("a/", 10);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    primary.connect().put_rows("b/", 10);
    repository.back_up(&primary, "--keep-checkpoints 1");
    fs::write(head_path, old_head).unwrap();
    repository.assert_restores_end_of(&primary);
}

#[test]
fn late_removal_of_announced_objects_does_not_affect_later_backup() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    primary.connect().put_rows("a/", 10);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    primary.connect().put_rows("b/", 10);
    repository.back_up(&primary, "");
    let root = repository.directory.path();
    let paths = ["log", "checkpoints", "tables"].map(|prefix| repository.list_objects(prefix));
    let names: Vec<_> = (paths.iter().flatten())
        .map(|path| path.strip_prefix(root).unwrap())
        .collect();
    let format = waybill_vfs::SealedFormat {
        magic: *b"WBBACKUP",
        version: 2,
    };
    let announcement = format.seal(&postcard::to_stdvec(&names).unwrap());
    fs::create_dir(root.join("removals")).unwrap();
    fs::write(root.join("removals/1-0"), announcement).unwrap();

    repository.back_up(&primary, "");
    (paths.iter().flatten()).for_each(|path| fs::remove_file(path).unwrap());
    repository.assert_restores_end_of(&primary);
    repository.back_up(&primary, "--keep-checkpoints 1");
    assert!(repository.list_objects("removals").is_empty());
}

/// Some S3 services list an object as empty while it is replaced, and an empty lease is released.
#[test]
fn renewal_does_not_replace_lease() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let _archiver = repository.start_archiving(&primary);
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    let read_objects = || -> Vec<_> {
        let paths = repository.list_objects("leases").into_iter();
        let paths = paths.filter(|path| !path.to_string_lossy().contains('#'));
        paths.map(|path| fs::read(path).unwrap()).collect()
    };
    let objects = read_objects();
    wait_until("the lease is renewed", || read_objects() != objects);
    assert_eq!(read_objects()[0], objects[0]);
}
