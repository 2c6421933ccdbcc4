//! A disk that fills, and the remedies.

use std::path::Path;

use waybill_engine::{DatabaseOptions, DiskLevel, Stage};
use waybill_faultfs::{Fault, FaultFileSystem, Operation};
use waybill_vfs::OpenMode;

use crate::harness::{Primary, create_disk, generate_puts};

const RESERVE_BYTES: u64 = 16 << 20;

fn create_primary() -> Primary {
    Primary::create_with_options(DatabaseOptions {
        disk_reserve_bytes: RESERVE_BYTES,
        ..DatabaseOptions::default()
    })
}

fn leave_free_bytes(disk: &FaultFileSystem, free_bytes: u64) {
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
}

/// Commits rows until they are refused although a checkpoint has freed what it can.
fn fill_disk(primary: &Primary, generate_prefix: impl Fn(usize) -> String) {
    leave_free_bytes(&primary.disk, 2 * RESERVE_BYTES);
    let is_refused = |index| {
        primary.clock.advance(1);
        primary.run_until_idle();
        let puts = generate_puts(&generate_prefix(index), 1000);
        primary
            .execute(&format!("COMMIT - {puts}"))
            .starts_with("TRYAGAIN")
    };
    assert!((0..100).any(is_refused));
    assert!(
        primary
            .database
            .get_background_error()
            .unwrap()
            .contains("almost full")
    );
}

fn assert_recovers(primary: &Primary) {
    primary.clock.advance(1);
    primary.run_until_idle();
    primary.run_until_idle();
    primary.commit("COMMIT - PUT t z 0");
    assert_eq!(primary.database.get_background_error(), None);
}

#[test]
fn range_delete_ends_low_disk() {
    let primary = create_primary();
    fill_disk(&primary, |index| format!("k{index}"));
    assert_eq!(primary.execute("COMMIT.RESOLVE id"), "null");
    primary.commit("COMMIT - DELETERANGE t a z");
    assert_recovers(&primary);
}

#[test]
fn import_abort_ends_low_disk() {
    let primary = create_primary();
    let import_id = primary.commit("IMPORT.BEGIN");
    fill_disk(&primary, |_| "k".into());
    assert_eq!(primary.execute(&format!("IMPORT.ABORT {import_id}")), "OK");
    assert_recovers(&primary);
}

#[test]
fn burst_between_two_measurements_stops_at_the_reserve() {
    let primary = create_primary();
    leave_free_bytes(&primary.disk, RESERVE_BYTES + (4 << 20));
    primary.run_stages(&[Stage::CheckDisk]);
    let commit = generate_puts("k", 1000);
    let mut burst = primary.submit_batch(0, &[&*commit; 30]);
    use Stage::{Apply, Load, Publish, Sequence, Witness, Write};
    while primary.run_stages(&[Sequence, Load, Write, Witness, Apply, Publish]) {}
    let replies = burst.poll_replies().unwrap();
    let accepted_count = replies.partition_point(|reply| !reply.starts_with("TRYAGAIN"));
    assert!((3..=6).contains(&accepted_count), "{replies:?}");
}

#[test]
fn node_restarts_on_a_disk_without_any_space() {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1");
    let filler = primary
        .disk
        .to_shared()
        .open(Path::new("/filler"), OpenMode::Create);
    filler.unwrap().allocate(1 << 20).unwrap();
    // A start frees the spare segments, which a busy node may have used up.
    remove_spare_segments(&primary.disk);
    primary.disk.sync_all();
    leave_free_bytes(&primary.disk, 0);
    let primary = primary.restart_after_power_loss();
    assert_eq!(primary.list_rows(), ["a=1"]);
    primary.commit("TABLE.DROP - t");
}

#[test]
fn node_restarts_although_the_disk_fills_during_each_stop() {
    let mut primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1");
    for _ in 0..20 {
        primary.disk.sync_all();
        leave_free_bytes(&primary.disk, 0);
        primary = primary.restart_after_power_loss();
        assert_eq!(primary.list_rows(), ["a=1"]);
    }
}

#[test]
fn follower_uses_its_reserve_to_reach_a_remedy() {
    let primary = create_primary();
    for index in 0..8 {
        primary.commit(&format!(
            "COMMIT - {}",
            generate_puts(&format!("k{index}"), 1000)
        ));
    }
    let drop_lsn = primary.commit("TABLE.DROP - t");
    let disk = create_disk();
    let follower = primary.open_follower(&disk);
    follower.run_stage(Stage::CheckDisk).unwrap();
    leave_free_bytes(&disk, RESERVE_BYTES + (3 << 20));
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    let mut errors = Vec::new();
    for _ in 0..100 {
        if follower.has_append_capacity() {
            follower.append_frames(cursor.read_batch(1 << 20).unwrap());
        }
        primary.clock.advance(1);
        // A merge may lack space, and is repeated later.
        while Stage::ALL
            .map(|stage| follower.run_stage(stage).unwrap_or(false))
            .contains(&true)
        {}
        errors.extend(follower.get_background_error());
    }
    assert!(errors[0].contains("almost full"), "{errors:?}");
    assert_eq!(follower.get_applied_lsn(), drop_lsn);
    assert_eq!(follower.get_disk_level(), DiskLevel::Normal);
}

#[test]
fn background_error_is_cleared_once_its_stage_succeeds() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 0");
    leave_free_bytes(&primary.disk, 0);
    drop(primary.database.request_checkpoint());
    primary.run_stages(&[Stage::Apply, Stage::Publish]);
    while primary.database.run_stage(Stage::Flush).is_ok() {}
    primary.run_stages(&[Stage::Compact]);
    assert!(primary.database.get_background_error().is_some());
    primary.disk.set_capacity(None);
    primary.run_until_idle();
    assert_eq!(primary.database.get_background_error(), None);
}

#[test]
fn log_before_the_checkpoint_does_not_count_as_unflushed_after_a_restart() {
    let primary = create_primary();
    primary.stage_import("PUT t imported 0");
    for _ in 0..30 {
        primary.commit(&format!("COMMIT - {}", generate_puts("k", 1000)));
    }
    primary.take_checkpoint();
    primary.commit("COMMIT - PUT t a 0");
    let disk = primary.disk.simulate_power_loss();

    let database = primary.open_follower(&disk);

    leave_free_bytes(&disk, 2 * RESERVE_BYTES);
    database.run_stage(Stage::CheckDisk).unwrap();
    assert_eq!(database.get_disk_level(), DiskLevel::Normal);
}

#[test]
fn deleted_reserve_file_is_created_again() {
    let primary = create_primary();
    let (disk, path) = (primary.disk.to_shared(), Path::new("/data/wal/reserve"));
    disk.remove_file(path).unwrap();
    primary.run_until_idle();
    assert!(disk.exists(path).unwrap());
}

fn remove_spare_segments(disk: &FaultFileSystem) {
    let (file_system, directory) = (disk.to_shared(), Path::new("/data/wal/spare"));
    for name in file_system.list_directory(directory).unwrap() {
        file_system.remove_file(&directory.join(name)).unwrap();
    }
}

#[test]
fn requests_that_a_low_disk_allows_leave_space_for_a_remedy_and_a_restart() {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1");
    primary.disk.sync_all();
    leave_free_bytes(&primary.disk, 0);
    let primary = primary.restart_after_power_loss();
    for command in ["COMMIT.RESOLVE id", "COMMIT - DELETERANGE t x x"] {
        // No measurement or checkpoint comes between the requests.
        let is_refused = |index| {
            let mut pending = primary.submit(&format!("{command}{index}"));
            use Stage::{Apply, Load, Publish, Sequence, Witness, Write};
            while primary.run_stages(&[Sequence, Load, Write, Witness, Apply, Publish]) {}
            pending.poll_reply().unwrap().starts_with("TRYAGAIN")
        };
        let accepted_count = (0..5000).position(is_refused).unwrap();
        assert!(accepted_count > 50, "command={command}");
    }
    let primary = primary.restart_after_power_loss();
    assert_eq!(primary.list_rows(), ["a=1"]);
    primary.commit("TABLE.DROP - t");
}

#[test]
fn start_frees_the_files_of_a_checkpoint_that_took_the_released_reserve() {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1");
    let file_system = primary.disk.to_shared();
    remove_spare_segments(&primary.disk);
    file_system
        .remove_file(Path::new("/data/wal/reserve"))
        .unwrap();
    let file = file_system.open(Path::new("/data/store/000000009999.sst"), OpenMode::Create);
    file.unwrap().allocate(2 << 20).unwrap();
    primary.disk.sync_all();
    // The unused end of the last segment has gone to another program too.
    let used_bytes = primary.disk.get_used_bytes();
    primary.disk.set_capacity(Some(used_bytes - (256 << 10)));
    assert_eq!(primary.restart_after_power_loss().list_rows(), ["a=1"]);
}

#[test]
fn reserve_file_is_created_on_a_low_disk_that_has_room_for_it() {
    let primary = create_primary();
    let (disk, path) = (primary.disk.to_shared(), Path::new("/data/wal/reserve"));
    disk.remove_file(path).unwrap();
    leave_free_bytes(&primary.disk, RESERVE_BYTES * 3 / 4);
    primary.run_until_idle();
    assert!(disk.exists(path).unwrap());
}

#[test]
fn low_disk_keeps_no_more_spare_segments_than_the_writer_needs() {
    let primary = Primary::create_with_options(DatabaseOptions {
        disk_reserve_bytes: RESERVE_BYTES,
        log: waybill_wal::LogOptions {
            segment_size_bytes: 1 << 20,
            ..Default::default()
        },
        ..DatabaseOptions::default()
    });
    for index in 0..40 {
        if index == 20 {
            // Pins the second half of the log.
            primary.stage_import("PUT t imported 0");
        }
        primary.commit(&format!("COMMIT - {}", generate_puts("k", 900)));
    }
    primary.take_checkpoint();
    leave_free_bytes(&primary.disk, RESERVE_BYTES / 2);
    assert_recovers(&primary);
}

/// Returns a primary with an open import of `part_count` parts of 500 KB and a memory limit of
/// 64 MiB, and its disk after a power loss, on which no flush fits.
fn crash_with_open_import(part_count: usize) -> (Primary, FaultFileSystem) {
    let primary = Primary::create_with_options(DatabaseOptions {
        disk_reserve_bytes: RESERVE_BYTES,
        memory_limit_bytes: 64 << 20,
        ..DatabaseOptions::default()
    });
    let import_id = primary.commit("IMPORT.BEGIN");
    for index in 0..part_count {
        let puts = generate_puts(&format!("k{index}-"), 500);
        primary.execute(&format!("IMPORT.PART {import_id} {index} {puts}"));
    }
    let disk = primary.disk.simulate_power_loss();
    // Another program takes the space of the import's spilled files.
    disk.set_capacity(Some(disk.list_files().iter().fold(
        1 << 20,
        |total, (path, length)| {
            total
                + if path.starts_with("/data/wal/spare") || path.starts_with("/data/store") {
                    0
                } else {
                    *length
                }
        },
    )));
    (primary, disk)
}

#[test]
fn recovery_keeps_the_memory_limit_although_no_flush_fits() {
    let (primary, disk) = crash_with_open_import(160);
    let result = primary.try_open_follower(&disk);
    let error = result.err().expect("recovery exceeds the memory limit");
    assert!(
        error
            .to_string()
            .contains("free disk space or raise --memory-limit"),
        "{error}"
    );

    disk.set_capacity(None);
    assert_starts_within_memory_limit(&primary, &disk);
}

#[track_caller]
fn assert_starts_within_memory_limit(primary: &Primary, disk: &FaultFileSystem) {
    let database = primary.open_follower(disk);
    assert_eq!(
        database.get_applied_lsn(),
        primary.database.get_applied_lsn()
    );
    let memtable_bytes = database.get_store_statistics().memtable_bytes;
    assert!(
        memtable_bytes <= 64 << 20,
        "memtable_bytes={memtable_bytes}"
    );
}

#[test]
fn restarted_primary_applies_its_epoch_frame_although_no_flush_fits() {
    let (primary, disk) = crash_with_open_import(60);
    let database = primary.open_follower(&disk);

    let epoch_lsn = database.append_epoch(&waybill_engine::EpochStart {
        id: 7,
        term: 1,
        ..Default::default()
    });
    for stage in Stage::ALL.into_iter().cycle().take(10 * Stage::ALL.len()) {
        // Flushes fail until the epoch frame has aborted the import.
        drop(database.run_stage(stage));
    }
    assert_eq!(database.get_applied_lsn(), epoch_lsn);
}

#[test]
fn first_frame_after_a_start_has_a_segment_although_the_disk_fills_again() {
    let (primary, disk) = crash_with_open_import(60);
    let database = primary.open_follower(&disk);
    database.run_stage(Stage::CheckDisk).unwrap();
    drop(database.run_stage(Stage::Maintain));
    leave_free_bytes(&disk, 0);

    let epoch_lsn = database.append_epoch(&waybill_engine::EpochStart {
        id: 7,
        term: 1,
        ..Default::default()
    });
    database.run_stage(Stage::Write).unwrap();
    database.run_stage(Stage::Witness).unwrap();
    assert_eq!(database.get_log().get_durable_position().lsn, epoch_lsn);
}

/// Runs all stages for `duration_s`. Background steps fail while the disk is full.
fn run_failing_stages(primary: &Primary, duration_s: usize) {
    for _ in 0..duration_s {
        primary.clock.advance(1);
        drop(Stage::ALL.map(|stage| primary.database.run_stage(stage)));
    }
}

#[track_caller]
fn assert_frees_space(primary: &Primary, command: &str) {
    let mut pending = primary.submit(command);
    run_failing_stages(primary, 100);
    pending.poll_reply().unwrap().parse::<u64>().unwrap();
    let level = primary.database.get_disk_level();
    assert_eq!(level, DiskLevel::Normal, "{command} has freed no space");
}

fn get_reserve_file_length(disk: &FaultFileSystem) -> u64 {
    let file = disk
        .to_shared()
        .open(Path::new("/data/wal/reserve"), OpenMode::Read);
    file.unwrap().get_length().unwrap()
}

/// The rows of `t` take nearly twice `RESERVE_BYTES`.
fn create_primary_with_flushed_rows() -> Primary {
    let primary = create_primary();
    for index in 0..30 {
        let puts = generate_puts(&format!("k{index}"), 1000);
        primary.commit(&format!("COMMIT - {puts}"));
    }
    primary.take_checkpoint();
    primary
}

#[test]
fn deletions_free_space_on_a_disk_without_any_free_byte() {
    for command in [
        "TABLE.DROP - t",
        "TABLE.EXPIRE - t AGE 0s",
        "COMMIT - DELETERANGE t a z",
    ] {
        let primary = create_primary_with_flushed_rows();
        keep_disk_full(&primary);
        assert_frees_space(&primary, command);
        assert_eq!(get_reserve_file_length(&primary.disk), RESERVE_BYTES / 8);
    }
}

#[test]
fn expiry_is_accepted_after_a_full_disk_has_taken_the_retained_log() {
    let primary = create_primary();
    for index in 0..80 {
        let puts = generate_puts(&format!("k{index}-"), 1000);
        primary.commit(&format!("COMMIT - {puts}"));
    }
    primary.take_checkpoint();
    // A start replaces all spare segments with ones whose length suits the retained log.
    let primary = primary.restart_after_power_loss();
    keep_disk_full(&primary);
    assert_frees_space(&primary, "TABLE.EXPIRE - t AGE 0s");
}

/// Runs all stages for a while, and takes the free space after each step.
fn keep_disk_full(primary: &Primary) {
    for stage in Stage::ALL.into_iter().cycle().take(20 * Stage::ALL.len()) {
        drop(primary.database.run_stage(stage));
        leave_free_bytes(&primary.disk, 0);
    }
}

/// Returns a primary with 3 MB of unflushed rows in `table`, on a disk whose free space another
/// program has kept taking.
fn fill_disk_before_flush(table: &str) -> Primary {
    let primary = create_primary_with_flushed_rows();
    primary.commit("TABLE.CREATE u n INT s TEXT");
    for prefix in ["a", "b", "c"] {
        let puts = generate_puts(prefix, 1000).replace("PUT t ", &format!("PUT {table} "));
        primary.commit(&format!("COMMIT - {puts}"));
    }
    keep_disk_full(&primary);
    assert_eq!(get_reserve_file_length(&primary.disk), RESERVE_BYTES / 8);
    primary
}

#[test]
fn drop_frees_space_although_the_unflushed_rows_of_its_table_do_not_fit() {
    assert_frees_space(&fill_disk_before_flush("t"), "TABLE.DROP - t");
}

#[test]
fn drop_frees_space_although_the_unflushed_rows_of_another_table_do_not_fit() {
    assert_frees_space(&fill_disk_before_flush("u"), "TABLE.DROP - t");
}

#[test]
fn quota_is_not_probed_while_the_disk_lacks_the_space() {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 0");
    let used_bytes = primary.disk.get_used_bytes();
    primary.disk.set_quota(Some(used_bytes));
    drop(primary.database.request_checkpoint());
    run_failing_stages(&primary, 5);
    primary.disk.set_quota(None);
    primary
        .disk
        .set_capacity(Some(used_bytes + RESERVE_BYTES / 2));

    primary
        .disk
        .inject_fault(Fault::new(Operation::Create, "reserve.tmp"));
    run_failing_stages(&primary, 5);
    assert_eq!(primary.disk.get_injected_failure_count(), 0);

    primary.disk.clear_faults();
    primary.disk.set_capacity(None);
    run_failing_stages(&primary, 5);
    assert_eq!(primary.database.get_disk_level(), DiskLevel::Normal);
}

#[test]
fn quota_refuses_writes_until_it_is_raised_or_space_is_freed() {
    for (is_raised, has_restart) in [(false, false), (true, false), (false, true)] {
        let mut primary = create_primary();
        let quota_bytes = primary.disk.get_used_bytes() + 6 * RESERVE_BYTES;
        primary.disk.set_quota(Some(quota_bytes));
        let is_refused = |index| {
            let puts = generate_puts(&format!("k{index}-"), 200);
            let mut pending = primary.submit(&format!("COMMIT - {puts}"));
            run_failing_stages(&primary, 3);
            let reply = pending.poll_reply().expect("the node has stopped");
            assert!(
                reply.starts_with("TRYAGAIN") || reply.parse::<u64>().is_ok(),
                "{reply}"
            );
            reply.starts_with("TRYAGAIN")
        };
        let commit_count = (0..1000).position(is_refused).unwrap();
        assert!(
            primary
                .database
                .get_background_error()
                .unwrap()
                .contains("quota")
        );
        if has_restart {
            primary.disk = primary.disk.simulate_power_loss();
            primary.database = primary.open_follower(&primary.disk);
            primary.database.append_epoch(&Default::default());
            primary.database.accept_writes();
            run_failing_stages(&primary, 3);
        }
        assert_eq!(primary.list_rows().len(), 200 * commit_count);
        if is_raised {
            primary.disk.set_quota(None);
            run_failing_stages(&primary, 3);
        } else {
            assert_frees_space(&primary, "TABLE.DROP - t");
            primary.commit("TABLE.CREATE t n INT");
        }
        assert_recovers(&primary);
    }
}

#[test]
fn commit_beyond_the_spare_segments_is_refused_without_quota() {
    let primary = create_primary();
    primary.disk.set_quota(Some(primary.disk.get_used_bytes()));
    run_failing_stages(&primary, 3);
    let commit = format!("COMMIT - {}", generate_puts("k", 3000));

    let mut pending = primary.submit(&commit);
    run_failing_stages(&primary, 3);

    assert!(pending.poll_reply().unwrap().starts_with("TRYAGAIN"));
    primary.disk.set_quota(None);
    run_failing_stages(&primary, 3);
    primary.commit(&commit);
}

#[test]
fn frames_that_have_lsns_wait_for_a_segment() {
    let primary = create_primary();
    let lsn = primary.commit(&format!("COMMIT - {}", generate_puts("k", 3000)));
    let disk = create_disk();
    let follower = primary.open_follower(&disk);
    let run_stages =
        || (0..10).for_each(|_| drop(Stage::ALL.map(|stage| follower.run_stage(stage))));
    run_stages();
    disk.set_quota(Some(disk.get_used_bytes()));
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    while cursor.get_position().lsn < lsn {
        follower.append_frames(cursor.read_batch(usize::MAX).unwrap());
    }

    run_stages();

    assert!(follower.subscribe_failure().borrow().is_none());
    assert!(follower.get_background_error().unwrap().contains("quota"));
    assert_eq!(follower.get_applied_lsn(), 0);
    disk.set_quota(None);
    run_stages();
    assert_eq!(follower.get_applied_lsn(), lsn);
}

#[test]
fn room_for_a_flush_does_not_make_the_disk_low() {
    let primary = create_primary_with_flushed_rows();
    assert!(get_reserve_file_length(&primary.disk) > RESERVE_BYTES);

    leave_free_bytes(&primary.disk, RESERVE_BYTES + (1 << 20));
    primary.run_stages(&[Stage::CheckDisk]);

    assert!(get_reserve_file_length(&primary.disk) < RESERVE_BYTES / 4);
    primary.run_stages(&[Stage::CheckDisk]);
    for index in 0..5 {
        primary.commit(&format!(
            "COMMIT - {}",
            generate_puts(&format!("later{index}"), 1000)
        ));
    }
}
