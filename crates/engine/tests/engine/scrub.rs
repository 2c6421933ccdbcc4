//! The pace of the scrub, and the files that it writes again.

use std::path::PathBuf;
use std::time::Duration;

use waybill_engine::{DatabaseOptions, Stage};
use waybill_vfs::{FileSystem, OpenMode};

use crate::harness::{Primary, generate_puts};

fn create_primary() -> Primary {
    Primary::create_with_options(DatabaseOptions {
        scrub_interval: Duration::from_secs(1),
        ..DatabaseOptions::default()
    })
}

fn run_scrub_passes(primary: &Primary) {
    for _ in 0..5 {
        primary.clock.advance(2);
        while matches!(primary.database.run_stage(Stage::Scrub), Ok(true)) {}
    }
}

fn write_bytes(primary: &Primary, path: &str, offset: u64, bytes: &[u8]) {
    let file = primary.disk.open(path.as_ref(), OpenMode::Write).unwrap();
    file.write_all_at(bytes, offset).unwrap();
    file.set_length(offset + bytes.len() as u64).unwrap();
    file.sync_data().unwrap();
}

/// Returns a primary whose checkpoint has a file for each of `table_count` tables.
fn create_primary_with_tables(table_count: usize) -> Primary {
    let primary = Primary::create();
    for index in 0..table_count {
        primary.commit(&format!("TABLE.CREATE t{index} n INT"));
        primary.commit(&format!("COMMIT - PUT t{index} k 1 n 1"));
    }
    primary.take_checkpoint();
    primary
}

fn list_table_files(primary: &Primary) -> Vec<PathBuf> {
    let paths = primary.disk.list_files().into_keys();
    Vec::from_iter(paths.filter(|path| path.extension() == Some("sst".as_ref())))
}

#[test]
fn scrub_reads_many_small_files_between_two_ticks_of_the_clock() {
    let primary = create_primary_with_tables(30);
    let path = list_table_files(&primary).pop().unwrap();
    primary.disk.flip_bit(path, 8);

    primary.clock.advance(2);
    while matches!(primary.database.run_stage(Stage::Scrub), Ok(true)) {}

    assert!(primary.database.get_corruption().is_some());
}

#[test]
fn scrub_reads_faster_than_its_minimum_rate_to_keep_its_period() {
    for (scrub_period, is_found) in [(Duration::MAX, false), (Duration::from_millis(100), true)] {
        let primary = Primary::create_with_options(DatabaseOptions {
            scrub_period,
            ..DatabaseOptions::default()
        });
        for index in 0..20 {
            let puts = generate_puts(&format!("{index}/"), 1000);
            primary.commit(&format!("COMMIT - {puts}"));
        }
        primary.take_checkpoint();
        (primary.disk).flip_bit(list_table_files(&primary).pop().unwrap(), 8);

        // The scrub makes up for 0.5 s: 8 MB at the minimum rate, which is less than the log.
        primary.clock.advance(2);
        while matches!(primary.database.run_stage(Stage::Scrub), Ok(true)) {}

        assert_eq!(primary.database.get_corruption().is_some(), is_found);
    }
}

#[test]
fn scrub_rewrites_a_damaged_manifest_or_witness() {
    let last_lane_offsets = [0, 1, 2, 3].map(|index| (24 << 10) + index * 2048);
    for (path, offsets) in [
        ("/data/store/manifest", &[20][..]),
        ("/data/wal/witness", &last_lane_offsets),
    ] {
        let primary = create_primary();
        primary.commit("COMMIT - PUT t a 1 n 1");
        primary.take_checkpoint();
        for offset in offsets {
            primary.disk.flip_bit(path, offset * 8);
        }

        run_scrub_passes(&primary);

        primary.commit("COMMIT - PUT t b 1 n 2");
        assert_eq!(
            primary.restart_after_power_loss().list_rows(),
            ["a=1", "b=2"]
        );
    }
}

#[test]
fn scrub_rewrites_a_manifest_or_witness_with_earlier_contents() {
    for path in ["/data/store/manifest", "/data/wal/witness"] {
        let primary = create_primary();
        let old_bytes = primary.disk.read_file(path).unwrap();
        let lsn = primary.commit("COMMIT - PUT t a 1 n 1");
        primary.take_checkpoint();
        write_bytes(&primary, path, 0, &old_bytes);

        run_scrub_passes(&primary);

        assert_eq!(
            primary
                .restart_after_power_loss()
                .database
                .get_checkpoint_lsn(),
            lsn
        );
    }
}

#[test]
fn scrub_reports_a_witness_of_the_wrong_length() {
    let primary = create_primary();
    write_bytes(&primary, "/data/wal/witness", 32 << 10, b"x");
    run_scrub_passes(&primary);
    let error = primary.database.get_corruption().unwrap();
    assert!(error.to_string().contains("32769 bytes"), "{error}");
}

#[test]
fn file_check_reports_a_truncated_table_file() {
    let primary = create_primary_with_tables(100);
    let path = list_table_files(&primary).pop().unwrap();
    let file = primary.disk.open(&path, OpenMode::Write).unwrap();
    file.set_length(4096).unwrap();

    let error = (0..10).find_map(|_| {
        primary.clock.advance(1);
        primary.database.run_stage(Stage::CheckDisk).err()
    });

    let error = error.expect("the file is not reported").to_string();
    assert!(error.contains(path.to_str().unwrap()), "{error}");
    assert!(primary.database.get_corruption().is_some());
}

#[test]
fn scrub_reaches_the_last_file_although_each_start_ends_before_a_whole_pass() {
    let mut primary = create_primary_with_tables(30);
    let path = list_table_files(&primary).pop().unwrap();
    primary.disk.flip_bit(path, 8);

    for _ in 0..50 {
        primary = primary.restart_after_power_loss();
        assert!(primary.database.get_corruption().is_none());
        // Each start adds a segment, which the scrub verifies before the files.
        let paths = primary.disk.list_files().into_keys();
        let segment_paths = paths.filter(|path| path.extension() == Some("wal".as_ref()));
        for _ in 0..segment_paths.count() + 10 {
            primary.clock.advance(1);
            if primary.database.run_stage(Stage::Scrub).is_err() {
                return;
            }
        }
    }
    panic!("no start has verified the last file");
}
