//! Short requests and frames whose effects take much memory.

use waybill_engine::{Database, DatabaseOptions, Stage};
use waybill_faultfs::FaultFileSystem;

use crate::harness::{Primary, create_disk};

const MEMORY_LIMIT_BYTES: u64 = 512 << 20;
const MAX_MEMTABLE_BYTES: u64 = MEMORY_LIMIT_BYTES / 4;
const ROW_BYTES: usize = 200_000;
const ROW_COUNT: usize = 40;

fn create_primary() -> Primary {
    Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: MEMORY_LIMIT_BYTES,
        ..DatabaseOptions::default()
    })
}

fn format_large_put(key: usize) -> String {
    format!("PUT t {key} 1 s {}", "x".repeat(ROW_BYTES))
}

/// Logs patches whose after-images total 400 MB, in commits of `batch_length` rows.
fn create_patched_primary(batch_length: usize) -> Primary {
    let primary = create_primary();
    for key in 0..ROW_COUNT {
        primary.commit(&format!("COMMIT - {}", format_large_put(key)));
    }
    let increments = (0..2000).map(|index| format!("INCR t {} n 1", index % ROW_COUNT));
    for operations in Vec::from_iter(increments).chunks(batch_length) {
        primary.commit(&format!("COMMIT - {}", operations.join(" ")));
    }
    primary
}

/// Makes the whole log of `primary` durable on `follower`, without replaying it.
fn copy_log(primary: &Primary, follower: &Database) {
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    while cursor.get_position().lsn < primary.database.get_applied_lsn() {
        follower.append_frames(cursor.read_batch(1 << 20).unwrap());
    }
    while follower.run_stage(Stage::Write).unwrap() | follower.run_stage(Stage::Witness).unwrap() {}
}

/// Returns a disk with the log of `primary` and no checkpoint.
fn create_disk_with_log(primary: &Primary) -> FaultFileSystem {
    let disk = create_disk();
    copy_log(primary, &primary.open_follower(&disk));
    disk.simulate_power_loss()
}

#[track_caller]
fn assert_memtables_fit(database: &Database) {
    let memtable_bytes = database.get_store_statistics().memtable_bytes;
    assert!(
        memtable_bytes < MAX_MEMTABLE_BYTES,
        "memtable_bytes={memtable_bytes}"
    );
}

#[track_caller]
fn assert_equal_digests(primary: &Primary, follower: &Database) {
    let [expected, actual] = [&*primary.database, follower]
        .map(|database| waybill_engine::compute_digest(&database.get_view()).unwrap());
    assert_eq!(actual, expected);
}

#[test]
fn follower_replays_patches_of_large_rows_in_bounded_memory() {
    for batch_length in [1, ROW_COUNT] {
        let primary = create_patched_primary(batch_length);
        let follower = primary.open_empty_follower();
        copy_log(&primary, &follower);
        while follower.get_applied_lsn() < primary.database.get_applied_lsn() {
            for stage in Stage::ALL {
                while follower.run_stage(stage).unwrap() {
                    assert_memtables_fit(&follower);
                }
            }
        }
        assert_equal_digests(&primary, &follower);
    }
}

#[test]
fn recovery_replays_patches_of_large_rows_in_bounded_memory() {
    let primary = create_patched_primary(1);
    let recovered = primary.open_follower(&create_disk_with_log(&primary));
    // Without a flush no memtable was freed, so their size is the peak.
    assert_eq!(recovered.get_store_statistics().flushed_bytes, 0);
    assert_memtables_fit(&recovered);
    assert_equal_digests(&primary, &recovered);
}

#[test]
fn repeated_merges_into_a_large_imported_row_need_no_flush() {
    for part_length in [1, 2000] {
        let primary = create_primary();
        let import_id = primary.stage_import(&format_large_put(0));
        let merges = Vec::from_iter((1..=2000).map(|number| format!("MERGE t 0 1 n {number}")));
        let parts = merges.chunks(part_length);
        let part_count = parts.len() + 1;
        for (index, operations) in (1..).zip(parts) {
            let command = format!("IMPORT.PART {import_id} {index} {}", operations.join(" "));
            assert_eq!(primary.execute(&command), "OK");
        }
        primary.commit(&format!("COMMIT - IMPORT {import_id} {part_count}"));
        assert_eq!(
            primary.list_rows(),
            [format!("0=2000,{}", "x".repeat(ROW_BYTES))]
        );
        let recovered = primary.open_follower(&create_disk_with_log(&primary));
        for database in [&primary.database, &recovered] {
            assert_eq!(database.get_store_statistics().flushed_bytes, 0);
            assert_memtables_fit(database);
        }
        assert_equal_digests(&primary, &recovered);
    }
}

#[test]
fn updates_of_an_unapplied_large_row_wait_once_their_images_fill_the_budget() {
    let primary = create_primary();
    let initial_lsn = primary.database.get_applied_lsn();
    drop(primary.submit(&format!("COMMIT - {}", format_large_put(0))));
    for client_id in 1..=1000 {
        drop(primary.submit_batch(client_id, &["INCR t 0 n 1"]));
        primary.run_stages(&[Stage::Sequence]);
    }
    let frame_count = primary.database.get_appended_position().lsn - initial_lsn;
    let image_bytes = frame_count * ROW_BYTES as u64;
    assert!(
        image_bytes < MEMORY_LIMIT_BYTES / 16,
        "image_bytes={image_bytes}"
    );
    primary.run_until_idle();
    assert!(primary.list_rows()[0].starts_with("0=1000,"));
}

#[test]
fn range_deletes_are_refused_while_their_tombstones_wait_for_a_merge() {
    const LIMIT_BYTES: usize = 64 << 20;
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: LIMIT_BYTES as u64,
        ..DatabaseOptions::default()
    });
    let stages = Vec::from_iter(
        Stage::ALL
            .into_iter()
            .filter(|&stage| stage != Stage::Compact),
    );
    let execute_without_merges = |command: &str| {
        let mut pending = primary.submit(command);
        while primary.run_stages(&stages) {}
        pending.poll_reply().unwrap()
    };
    let suffix = "k".repeat(4000);
    let refused_command = (0..LIMIT_BYTES / 4 / suffix.len())
        .map(|index| format!("COMMIT - DELETERANGE t {index}{suffix} {index}{suffix}z"))
        .find(|command| execute_without_merges(command).starts_with("TRYAGAIN"))
        .expect("the tombstones take half of the memory limit");
    assert!(
        execute_without_merges("COMMIT - PUT t a 0")
            .parse::<u64>()
            .is_ok()
    );
    primary.run_until_idle();
    primary.commit(&refused_command);
}

#[test]
fn range_deletes_over_many_tables_are_refused_while_their_tombstones_wait_for_a_merge() {
    const LIMIT_BYTES: usize = 64 << 20;
    const TABLE_COUNT: usize = 20;
    const BATCH_LENGTH: usize = 20;
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: LIMIT_BYTES as u64,
        ..DatabaseOptions::default()
    });
    for index in 0..TABLE_COUNT {
        primary.commit(&format!("TABLE.CREATE t{index} n INT"));
    }
    let mut stages = Stage::ALL.to_vec();
    stages.retain(|&stage| stage != Stage::Compact);
    let suffix = "k".repeat(4000);
    let is_refused = |commit_index| {
        let operations = Vec::from_iter((0..BATCH_LENGTH).map(|index| {
            let start = format!("{commit_index}-{index}{suffix}");
            format!(
                "DELETERANGE t{} {start} {start}z",
                commit_index % TABLE_COUNT
            )
        }));
        let mut pending = primary.submit(&format!("COMMIT - {}", operations.join(" ")));
        while primary.run_stages(&stages) {}
        pending.poll_reply().unwrap().parse::<u64>().is_err()
    };
    // The bounds of the ranges alone exceed `LIMIT_BYTES`.
    let commit_count = LIMIT_BYTES.div_ceil(BATCH_LENGTH * 2 * suffix.len());
    let refused_index = (0..commit_count)
        .position(is_refused)
        .expect("the tombstones exceed the memory limit");
    assert!(
        refused_index < commit_count / 4,
        "refused_index={refused_index}"
    );
    let mut pending = primary.submit("COMMIT - DELETERANGE t a b");
    while primary.run_stages(&stages) {}
    pending.poll_reply().unwrap().parse::<u64>().unwrap();
    primary.run_until_idle();
    assert!(!is_refused(refused_index));
}

#[test]
fn filters_beyond_their_share_are_reported_with_a_limit_that_holds_them() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 1 << 20,
        ..DatabaseOptions::default()
    });
    let get_index_bytes = || (primary.database.get_store_statistics()).unpinnable_index_bytes;
    assert_eq!(get_index_bytes(), None);
    for index in 0..64 {
        primary.commit(&format!("TABLE.CREATE t{index} n INT"));
        primary.commit(&format!("COMMIT - PUT t{index} k 1 n 1"));
    }
    primary.take_checkpoint();
    assert_eq!(get_index_bytes(), Some(64 * 4096));

    let limit_gib = waybill_engine::MemoryPlan::choose_limit_for_index(7 << 30) >> 30;
    assert!((20..28).contains(&limit_gib), "{limit_gib}");
}
