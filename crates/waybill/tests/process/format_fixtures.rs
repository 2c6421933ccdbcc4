//! Files of format version 1, as `scripts/write-format-fixture.sh` wrote them. A failure here means
//! that a change breaks existing databases or backups: fix the code, and keep the archive.

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{
    Disk, Node, Repository, assert_contains, build_command, run_command, run_in_directory,
};

const ARCHIVE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/format-1.tar.gz"
);
const EXPECTED_DIGEST: &str = "35a16c89d4d8234def6308e3b7681a43";

/// Returns a directory that holds `data` and `backup`.
fn extract_archive() -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut command = Command::new("tar");
    command.args(["-xzf", ARCHIVE_PATH, "--no-same-owner", "-C"]);
    run_command(command.arg(directory.path())).expect_status(0);
    directory
}

fn restore_backup(arguments: &str) -> Node {
    let (directory, disk) = (extract_archive(), Disk::create_plain());
    let mut command = build_command(&format!("restore {arguments}"));
    command
        .arg("--repository")
        .arg(directory.path().join("backup"));
    run_command(command.arg("--data-dir").arg(disk.get_data_directory())).expect_status(0);
    let mut node = Node::new(disk, "");
    node.start();
    node
}

/// Starts an extracted data directory, which is a copy.
fn start_primary(disk: Disk) -> Node {
    let mut node = Node::new(disk, "--trust-copied-directory");
    node.start();
    node
}

fn assert_final_state(node: &Node) {
    let mut connection = node.connect();
    assert_contains(&connection.get_digest(), EXPECTED_DIGEST);
    let large_value = "x".repeat(70_000);
    let exchanges = [
        (
            "TABLE.LIST",
            "[[events [status TEXT]] [labels [image BYTES]] \
             [shipments [status TEXT scan_count INT recipient TEXT]]]",
        ),
        (
            "READ SCAN shipments LIMIT 10",
            "[[[SP1 24 [status accepted scan_count -2 recipient Zoë]] [SP3 6 []] \
             [SP4 12 [status imported]] [SP5 16 [status imported]]]]",
        ),
        (
            "READ SCAN events LIMIT 10",
            "[[[SP1/1 6 [status accepted]]]]",
        ),
        (
            "READ SCAN labels LIMIT 10",
            &format!(
                "[[[L1a 6 [image \x01\u{fffd}]] [L2a 13 [image {large_value}]] \
                 [L3a 20 [image {large_value}]]]]"
            ),
        ),
        ("COMMIT fenced DELETE events a", "cannot commit"),
        ("COMMIT - IMPORT 11 1", "import 11 is not open"),
    ];
    for (request, expected) in exchanges {
        assert_contains(&connection.execute(request), expected);
    }

    // The first id is in the checkpoint, and the second in the log.
    let resends = [
        (
            "COMMIT expire DELETERANGE events SP2/ SP20 DELETE shipments SP2",
            7,
        ),
        ("COMMIT import IMPORT 10 2", 17),
    ];
    for (request, expected_lsn) in resends {
        assert_eq!(connection.execute_for_number(request), expected_lsn);
    }
}

#[test]
fn data_directory_of_format_1_opens_and_accepts_commits() {
    let (directory, disk) = (extract_archive(), Disk::create_plain());
    fs::rename(directory.path().join("data"), disk.get_data_directory()).unwrap();
    run_in_directory("wal verify", &disk.get_data_directory()).expect_status(0);
    let primary = start_primary(disk);
    assert_final_state(&primary);

    let mut connection = primary.connect();
    connection.execute_for_number("COMMIT - INCR shipments SP1 scan_count 1");
    connection.execute_for_number("DB.CHECKPOINT");
    Node::create_follower(&primary.address).assert_same_data(&primary);
}

#[test]
fn backup_of_format_1_restores_to_its_end() {
    assert_final_state(&restore_backup(""));
}

#[test]
fn backup_of_format_1_restores_to_lsn_inside_import() {
    let primary = restore_backup("--lsn 16");
    assert_contains(
        &primary.connect().execute("READ SCAN shipments LIMIT 10"),
        "[[[SP1 6 [status accepted scan_count 1]] [SP3 6 []]]]",
    );
}

#[test]
fn backup_of_format_1_is_continued() {
    let (directory, disk) = (extract_archive(), Disk::create_plain());
    fs::rename(directory.path().join("data"), disk.get_data_directory()).unwrap();
    let (primary, repository) = (start_primary(disk), Repository::create());
    fs::rename(directory.path().join("backup"), repository.directory.path()).unwrap();
    let old_ranges = repository.list_ranges();
    let lsn = (primary.connect()).execute_for_number("COMMIT - INCR shipments SP1 scan_count 1");
    repository.back_up(&primary, "");
    assert_eq!(repository.list_ranges(), [(old_ranges[0].0, lsn)]);
    repository.assert_restores_end_of(&primary);
    primary.connect().execute_for_number("DB.CHECKPOINT");
    repository.back_up(&primary, "--keep-checkpoints 1");
    repository.assert_restores_end_of(&primary);
}
