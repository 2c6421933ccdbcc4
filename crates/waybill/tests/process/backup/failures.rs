//! Backups that have a gap, or have stopped archiving.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Node, Repository, assert_contains, check_repeatedly, wait_until};

/// Returns a backup, and its node, which no longer has the next frame.
fn create_outdated_backup() -> (Repository, Node) {
    let (repository, primary) = (
        Repository::create(),
        Node::create_primary("--log-retention 0"),
    );
    repository.back_up(&primary, "");
    let lsn = primary.connect().put_rows("lost/", 1);
    primary.connect().truncate_log_past(lsn + 1);
    (repository, primary)
}

fn get_info_field(node: &Node, name: &str) -> Option<u64> {
    let info = node.connect().execute("INFO");
    (info.lines()).find_map(|line| line.strip_prefix(name)?.strip_prefix(':')?.parse().ok())
}

#[test]
fn continuous_backup_archives_behind_a_gap_and_reports_it_also_after_a_kill() {
    let (repository, mut primary) = create_outdated_backup();
    let archive_and_report_gap = |primary: &Node| {
        let archiver = repository.start_archiving(primary);
        repository.wait_for_lsn(primary.connect().put_rows("later/", 1));
        wait_until("the gap is reported", || {
            get_info_field(primary, "backup_gap_lsn") > Some(0)
        });
        archiver
    };
    drop(archive_and_report_gap(&primary));
    primary.kill();
    primary.start();
    let archiver = archive_and_report_gap(&primary);

    archiver.send_signal(Signal::TERM);

    assert_eq!(archiver.wait_for_exit(), Some(1));
    repository.assert_restores_end_of(&primary);
    repository.back_up(&primary, "");
}

#[test]
fn first_report_does_not_wait_for_the_log_interval() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    repository.back_up(&primary, "");
    let lsn = primary.connect().put_rows("a/", 1);
    let arguments = format!(
        "--continuous --log-interval 1h --address {}",
        primary.address
    );
    let _archiver = repository.start_backup(&arguments);
    wait_until("the backup reports", || {
        get_info_field(&primary, "backup_lsn") == Some(lsn)
    });
}

#[test]
fn allowed_gap_is_no_failure() {
    let (repository, primary) = create_outdated_backup();
    repository.back_up(&primary, "--allow-gaps");
    assert_eq!(get_info_field(&primary, "backup_gap_lsn"), Some(0));
    assert_eq!(repository.list_ranges().len(), 2);
}

#[test]
fn backup_age_grows_while_uploads_fail() {
    let (repository, primary) = (Repository::create(), Node::create_primary(""));
    let _archiver = repository.start_backup(&format!("--continuous --address {}", primary.address));
    wait_until("the backup reports", || {
        get_info_field(&primary, "backup_interval_s") == Some(1)
    });
    let log_path = repository.directory.path().join("log");
    let moved_path = log_path.with_extension("moved");
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    fs::rename(&log_path, &moved_path).unwrap();
    fs::write(&log_path, "not a directory").unwrap();
    let lsn = primary.connect().put_rows("b/", 1);

    // Each failed upload ends a connection, and the next one reports at once.
    wait_until("the age grows", || {
        get_info_field(&primary, "backup_age_s") >= Some(4)
    });
    check_repeatedly(|| assert!(get_info_field(&primary, "backup_age_s") >= Some(4)));

    fs::remove_file(&log_path).unwrap();
    fs::rename(&moved_path, &log_path).unwrap();
    repository.wait_for_lsn(lsn);
}

#[test]
fn continuous_backup_exits_after_its_stall_timeout_but_not_while_idle() {
    let (repository, mut primary) = (Repository::create(), Node::create_primary(""));
    let arguments = format!(
        "--continuous --log-interval 0s --stall-timeout 4s --address {}",
        primary.address
    );
    let archiver = repository.start_backup(&arguments);
    repository.wait_for_lsn(primary.connect().put_rows("a/", 1));
    std::thread::sleep(std::time::Duration::from_secs(5));
    repository.wait_for_lsn(primary.connect().put_rows("b/", 1));
    archiver.stop();

    primary.kill();

    let output = repository.run_backup(&primary, "--continuous --stall-timeout 1s");
    let stderr = output.expect_status(1).stderr;
    assert_contains(
        &stderr,
        "error: nothing was archived within --stall-timeout",
    );
}
