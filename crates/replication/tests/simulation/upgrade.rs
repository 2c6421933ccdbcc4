//! The first start of a data directory of format version 1.

use std::fs;
use std::path::Path;
use std::process::Command;

use waybill_engine::Outcome;
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{AdminError, State, WaitReason};
use waybill_vfs::{FileSystem, replace_file};
use waybill_wal::Lsn;

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::PROMOTE_WITHOUT_MAJORITY;
use crate::machine::run_stages;
use crate::support::{DATA_DIRECTORY, format_put, get_digest, submit_command};

const ARCHIVE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../waybill/tests/fixtures/format-1.tar.gz"
);
const FIXTURE_DIGEST: u128 = 0xdebb5402bdd501a05052cdaee0b9a8ac;
const FIXTURE_LAST_LSN: Lsn = 24;
/// The fixture has the first commit id in its checkpoint, and the second only in its log.
const FIXTURE_COMMITS: [(&str, Lsn); 2] = [
    (
        "COMMIT expire DELETERANGE events SP2/ SP20 DELETE shipments SP2",
        7,
    ),
    ("COMMIT import IMPORT 10 2", 17),
];
/// The table, key and version of the rows that `NEW_COMMIT` does not change. Version 0 is absent.
const FIXTURE_ROWS: [(&str, &str, Lsn); 7] = [
    ("shipments", "SP2", 0),
    ("shipments", "SP3", 6),
    ("shipments", "SP4", 12),
    ("shipments", "SP9", 0),
    ("events", "SP1/1", 6),
    ("labels", "L2a", 13),
    ("labels", "L3a", 20),
];
const NEW_COMMIT: &str = "COMMIT new INCR shipments SP1 scan_count 1 PUT events SP1/2 0";

fn copy_directory(source: &Path, disk: &FaultFileSystem, destination: &Path) {
    disk.create_directory(destination).unwrap();
    for entry in fs::read_dir(source).unwrap() {
        let entry = entry.unwrap();
        let path = destination.join(entry.file_name());
        match entry.file_type().unwrap().is_dir() {
            true => copy_directory(&entry.path(), disk, &path),
            false => replace_file(disk, &path, &fs::read(entry.path()).unwrap()).unwrap(),
        }
    }
}

fn load_fixture() -> FaultFileSystem {
    let (directory, disk) = (tempfile::tempdir().unwrap(), FaultFileSystem::with_seed(0));
    let mut command = Command::new("tar");
    command.args(["-xzf", ARCHIVE_PATH, "--no-same-owner", "-C"]);
    assert!(command.arg(directory.path()).status().unwrap().success());
    copy_directory(
        &directory.path().join("data"),
        &disk,
        Path::new(DATA_DIRECTORY),
    );
    disk.sync_all();
    disk
}

/// Starts the primary, commits, and takes a checkpoint, as far as its disk permits.
fn run_upgrade(cluster: &mut Cluster) {
    if cluster.start_node(PRIMARY).is_err() {
        return;
    }
    let disk = cluster.machines[PRIMARY].disk.clone();
    let has_failed = || disk.get_injected_failure_count() > 0;
    cluster.wait_until(|cluster| has_failed() || cluster.get_node(PRIMARY).get_writable().is_ok());
    if has_failed() {
        return;
    }
    let database = cluster.get_database(PRIMARY);
    drop(submit_command(&database, NEW_COMMIT));
    run_stages(&database);
    drop(database.request_checkpoint());
    run_stages(&database);
}

/// Asserts that the primary has the rows, commit ids and log of the fixture, and that `NEW_COMMIT`
/// takes effect once.
fn verify_primary(cluster: &mut Cluster) {
    cluster.wait_for_state(PRIMARY, State::Serving);
    let database = cluster.get_database(PRIMARY);
    let (lsn, digest) = get_digest(&database);
    assert!(lsn > FIXTURE_LAST_LSN || digest == FIXTURE_DIGEST);
    for (table, key, version) in FIXTURE_ROWS {
        cluster.execute_command(&format!("COMMIT - CHECK {table} {key} {version}"));
    }
    for (command, lsn) in FIXTURE_COMMITS {
        assert_eq!(cluster.execute_command(command), Outcome::Committed(lsn));
    }
    let mut cursor = database.get_log().open_cursor(0).unwrap().unwrap();
    while cursor.get_position().lsn < FIXTURE_LAST_LSN {
        cursor.read_batch(usize::MAX).unwrap();
    }
    cluster.execute_command(NEW_COMMIT);
    cluster.execute_command("COMMIT - REQUIRE shipments SP1 scan_count EQ -1");
}

#[test]
fn power_loss_at_every_step_of_upgrade_loses_nothing() {
    let fixture = load_fixture();
    for step_index in 0.. {
        let mut cluster = Cluster::new();
        let options = &mut cluster.machines[PRIMARY].options;
        options.trust_copied_directory = true;
        options.database.log_retention_bytes = 1 << 30;
        let disk = fixture.clone_disk();
        disk.fail_from_step(step_index);
        cluster.crash_node(PRIMARY);
        cluster.machines[PRIMARY].disk = disk.clone();
        run_upgrade(&mut cluster);
        cluster.restart_node(PRIMARY, None);
        verify_primary(&mut cluster);
        if disk.get_injected_failure_count() == 0 {
            break;
        }
    }
}

#[test]
fn first_start_waits_for_the_voters_but_not_for_a_follower_that_was_removed() {
    let mut cluster = crate::failover::create_cluster(2, 0);
    (1..3).for_each(|index| cluster.crash_node(index));
    // Format version 1 names no process, and keeps a removed follower in the node file.
    let mut membership = cluster.get_status(PRIMARY).membership.unwrap();
    membership.is_legacy = true;
    (membership.current.voters.iter_mut()).for_each(|voter| voter.process_id = None);
    let removed = membership.current.voters.remove(2);
    membership.removed_ids.push(removed.peer.node_id);
    cluster.get_database(PRIMARY).append_membership(&membership);
    run_stages(&cluster.get_database(PRIMARY));
    cluster.restart_node(PRIMARY, None);
    cluster.assert_node_waits(PRIMARY, WaitReason::Voters, &["1"]);
    cluster.start_node(1).unwrap();
    cluster.wait_for_state(PRIMARY, State::Serving);
}

/// A successor of 0.2.0 may have committed this frame, or another one with its LSN.
#[test]
fn forced_promotion_keeps_an_uncommitted_legacy_frame_and_accepts_its_lsn() {
    let mut cluster = crate::failover::create_cluster(2, 1);
    (1..3).for_each(|index| cluster.crash_node(index));
    let mut membership = cluster.get_membership(PRIMARY);
    membership.is_legacy = true;
    cluster.get_database(PRIMARY).append_membership(&membership);
    cluster.log_command(&format!("COMMIT - {}", format_put("uncommitted", 10)));
    let lsn = cluster.get_database(PRIMARY).get_appended_position().lsn;
    cluster.restart_node(PRIMARY, None);
    assert!(cluster.get_database(PRIMARY).get_quorum_lsn() < lsn);

    let result = cluster.run_admin_command(PRIMARY, PROMOTE_WITHOUT_MAJORITY);
    assert!(matches!(result, Err(AdminError::Unknown(_))), "{result:?}");
    cluster.set_sync_follower_count(0);
    let database = cluster.get_node(PRIMARY).get_readable().unwrap();
    assert_eq!(database.load_view().get_lsn(), lsn);
    database.check_lsn_is_in_history(lsn).unwrap();
}
