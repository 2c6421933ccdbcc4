//! Single rules of the interface.

use std::path::Path;
use std::sync::Arc;

use waybill_faultfs::FaultFileSystem;
use waybill_store::EntryValue;
use waybill_store::{
    Checkpoint, IoMode, ReadError, RowWrite, ScanOptions, Staging, StoreOptions,
    install_checkpoint, verify_checkpoint_file,
};
use waybill_vfs::{FileSystem, replace_file};

use crate::fixture::*;

/// Returns whether a flush is due.
fn stage_rows(fixture: &mut Fixture, staging: &mut Staging, indexes: std::ops::Range<u64>) -> bool {
    let mut is_flush_due = false;
    for index in indexes {
        let row = RowWrite {
            table: TABLE,
            key: &format_key(index),
            value: EntryValue::Put(&[7; 100]),
            version: 0,
            commit_lsn: 0,
        };
        is_flush_due |= fixture.store.stage_rows(staging, &[row]);
    }
    is_flush_due
}

fn list_versions(fixture: &Fixture) -> Vec<u64> {
    let rows = scan_table(&fixture.store.get_view(), TABLE).unwrap();
    rows.iter().map(|(_, version, _)| *version).collect()
}

#[test]
fn range_delete_hides_staging_but_not_rows_of_its_own_commit() {
    for staging_copy_bytes in [0, 1 << 20] {
        let options = StoreOptions {
            staging_copy_bytes,
            ..create_options()
        };
        let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
        let mut staging = fixture.store.begin_staging();
        stage_rows(&mut fixture, &mut staging, 0..4);
        fixture.put_rows(0..5);

        fixture.lsn = 10;
        fixture.writer.commit_staging(staging, 10);
        fixture.write_row(TABLE, &format_key(1), Some(b"same commit"));
        fixture.delete_range(TABLE, &format_key(0), &format_key(3));
        assert_eq!(list_versions(&fixture), [2; 5]);
        fixture.publish();

        assert_eq!(list_versions(&fixture), [10, 0, 2]);
        fixture.complete_checkpoint();
        assert_eq!(list_versions(&fixture), [10, 0, 2]);
    }
}

#[test]
fn stagings_share_memory_budget_and_are_discarded_on_drop() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    let mut stagings: Vec<_> = (0..4).map(|_| fixture.store.begin_staging()).collect();
    for round in 0..100 {
        for staging in &mut stagings {
            if stage_rows(&mut fixture, staging, round * 200..(round + 1) * 200) {
                while fixture.store.run_flush().unwrap() {}
            }
            let memtable_bytes = fixture.store.get_statistics().memtable_bytes;
            assert!(memtable_bytes <= fixture.options.staging_bytes);
        }
    }
    fixture.complete_checkpoint();
    assert!(fixture.store.get_checkpoint().get_files().is_empty());
    assert!(!fixture.list_sorted_files().is_empty());

    drop(stagings);
    fixture.run_compactions();
    assert!(fixture.list_sorted_files().is_empty());
    assert_eq!(fixture.store.get_statistics().memtable_bytes, 0);
}

#[test]
fn staging_with_many_spills_causes_no_pressure_and_is_merged() {
    let options = StoreOptions {
        staging_bytes: 32 << 10,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    let mut staging = fixture.store.begin_staging();
    let staged_view = staging.get_view();
    stage_rows(&mut fixture, &mut staging, 0..20_000);
    fixture.lsn += 1;
    fixture.writer.commit_staging(staging, fixture.lsn);
    assert!(fixture.writer.is_checkpoint_due());
    fixture.complete_checkpoint();
    assert!(fixture.get_table_statistics().run_count > 100);
    assert_eq!(fixture.store.get_pressure(), 0.0);

    fixture.run_compactions();
    assert!(fixture.get_table_statistics().run_count <= 4);
    assert_eq!(list_versions(&fixture).len(), 20_000);
    let row = staged_view.get(TABLE, &format_key(5), IoMode::Blocking);
    let row = row.unwrap().unwrap();
    assert_eq!(
        (row.get_version(), row.get_value()),
        (0, EntryValue::Put(&[7; 100][..]))
    );
}

#[test]
fn files_of_dropped_table_remain_while_view_or_checkpoint_holds_them() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..100);
    fixture.complete_checkpoint();
    let files = fixture.list_sorted_files();
    let (view, checkpoint) = (fixture.store.get_view(), fixture.store.get_checkpoint());

    fixture.drop_table(TABLE);
    assert!(fixture.writer.is_checkpoint_due());
    fixture.complete_checkpoint();
    assert_matches_model(&view);
    drop(view);
    fixture.run_compactions();
    assert_eq!(fixture.list_sorted_files(), files);

    drop(checkpoint);
    fixture.run_compactions();
    assert!(fixture.list_sorted_files().is_empty());
}

#[test]
fn checkpoint_can_repeat_lsn_with_new_metadata() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..10);
    for metadata in 0..10 {
        let model = Arc::new(fixture.model.clone());
        fixture
            .writer
            .prepare_checkpoint(fixture.lsn, &model, vec![metadata])
            .publish();
    }
    while fixture.store.run_flush().unwrap() {}
    let checkpoint = fixture.store.get_checkpoint();
    assert_eq!((checkpoint.lsn, &checkpoint.metadata), (2, &vec![9]));
}

#[test]
#[should_panic(expected = "out of order")]
fn publication_refuses_to_pass_an_earlier_one() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.write_row(TABLE, b"first", None);
    fixture.prepare_publication();
    fixture.write_row(TABLE, b"second", None);
    let model = Arc::new(fixture.model.clone());
    fixture
        .writer
        .prepare_publication(fixture.lsn, &model)
        .publish();
}

#[test]
fn checkpoint_can_be_copied_to_another_directory() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..2000);
    fixture.complete_checkpoint();
    fixture.delete_index_range(10..20);
    fixture.complete_checkpoint();

    let checkpoint = Checkpoint::decode(&fixture.store.get_checkpoint().encode()).unwrap();
    let disk = FaultFileSystem::with_seed(1);
    let (shared, directory) = (disk.to_shared(), Path::new(DIRECTORY));
    disk.create_directory(directory).unwrap();
    for file in checkpoint.get_files() {
        let path = directory.join(&file.name);
        let verify = || verify_checkpoint_file(&shared, directory, &checkpoint, &file.name);
        assert!(verify().unwrap_err().is_corruption());
        replace_file(&disk, &path, &fixture.file_system.read_file(&path).unwrap()).unwrap();
        disk.flip_bit(&path, 99);
        assert!(verify().unwrap_err().is_corruption());
        disk.flip_bit(&path, 99);
        verify().unwrap();
    }
    install_checkpoint(&shared, directory, &checkpoint).unwrap();

    assert_eq!(fixture.recover(disk).lsn, fixture.lsn);
}

#[test]
fn cache_only_scan_stops_at_many_point_tombstones_but_seeks_past_range_tombstone() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    let scan_first_row = |fixture: &Fixture| {
        let view = fixture.store.get_view();
        scan_rows(&view, TABLE, FIRST_ROW, IoMode::CacheOnly)
    };
    fixture.put_rows(0..20_000);
    fixture.complete_checkpoint();
    fixture.delete_index_range(0..10_000);
    assert_eq!(scan_first_row(&fixture).unwrap()[0].0, format_key(10_000));

    fixture.lsn += 1;
    for index in 10_000..15_000 {
        fixture.write_row(TABLE, &format_key(index), None);
    }
    fixture.publish();
    assert!(matches!(
        scan_first_row(&fixture),
        Err(ReadError::WouldBlock)
    ));
    assert_matches_model(&fixture.store.get_view());
}

/// Returns a store with the rows 0 and 10,000, and a point tombstone for each key between them.
fn create_store_with_span() -> Fixture {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..=10_000);
    fixture.complete_checkpoint();
    fixture.lsn += 1;
    (1..10_000).for_each(|index| fixture.write_row(TABLE, &format_key(index), None));
    fixture.publish();
    fixture
}

fn count_rows(fixture: &Fixture, reverse: bool, mode: IoMode) -> Result<usize, ReadError> {
    let view = fixture.store.get_view();
    let scan = ScanOptions {
        is_reverse: reverse,
        ..ScanOptions::ALL
    };
    scan_rows(&view, TABLE, scan, mode).map(|rows| rows.len())
}

#[test]
fn scan_seeks_past_deleted_rows_that_an_earlier_scan_has_passed() {
    for reverse in [false, true] {
        let mut fixture = create_store_with_span();
        assert!(count_rows(&fixture, reverse, IoMode::CacheOnly).is_err());
        assert_eq!(count_rows(&fixture, reverse, IoMode::Blocking).unwrap(), 2);
        while fixture.writer.coalesce_tombstones() {}
        fixture.publish();
        assert_eq!(count_rows(&fixture, reverse, IoMode::CacheOnly).unwrap(), 2);

        fixture.put_rows([5000]);
        assert_matches_model(&fixture.store.get_view());
        fixture.complete_checkpoint();
        assert_matches_model(&fixture.store.get_view());
    }
}

#[test]
fn span_does_not_hide_row_that_was_written_after_its_scan() {
    let writes: [fn(&mut Fixture); 3] = [
        |fixture| fixture.put_rows([5000]),
        |fixture| {
            fixture.put_rows([5000]);
            fixture.begin_checkpoint();
        },
        |fixture| {
            let mut staging = fixture.store.begin_staging();
            // Too large to be copied into the active memtable.
            stage_rows(fixture, &mut staging, 20_000..25_000);
            stage_rows(fixture, &mut staging, 5000..5001);
            fixture.lsn += 1;
            fixture.writer.commit_staging(staging, fixture.lsn);
            fixture.publish();
        },
    ];
    for (index, write_row) in writes.into_iter().enumerate() {
        let mut fixture = create_store_with_span();
        count_rows(&fixture, false, IoMode::Blocking).unwrap();
        write_row(&mut fixture);
        assert!(fixture.writer.coalesce_tombstones());
        while fixture.writer.coalesce_tombstones() {}
        fixture.publish();
        let view = fixture.store.get_view();
        let row = view
            .get(TABLE, &format_key(5000), IoMode::Blocking)
            .unwrap();
        assert!(row.is_some(), "index={index}");
    }
}

#[test]
fn scan_seeks_past_range_delete_in_the_same_memtable() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..=10_000);
    fixture.delete_index_range(1..10_000);
    assert_eq!(count_rows(&fixture, false, IoMode::CacheOnly).unwrap(), 2);
    fixture.put_rows([5000]);
    assert_eq!(count_rows(&fixture, false, IoMode::Blocking).unwrap(), 3);
}

/// The keys of all files, and the suffixes of all runs, have equal heads, and prefixes span files.
#[test]
fn scan_seeks_past_the_replaced_rows_around_new_ones() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..5000);
    fixture.publish();
    fixture.delete_index_range(0..5000);
    fixture.put_rows([2400, 2600]);
    fixture.publish();
    for reverse in [false, true] {
        assert_eq!(count_rows(&fixture, reverse, IoMode::CacheOnly).unwrap(), 2);
    }
}

#[test]
fn small_tables_share_their_flush_and_merge_steps() {
    let mut fixture = Fixture::new(0, StoreOptions::default());
    (1..=100).for_each(|table| fixture.create_table(table, TABLE_OPTIONS));
    for key in [b"a", b"b"] {
        (1..=100).for_each(|table| fixture.write_row(table, key, Some(b"value")));
        fixture.publish();
        fixture.begin_checkpoint();
        assert!(fixture.store.run_flush().unwrap());
    }
    assert_eq!(fixture.store.get_checkpoint().get_files().len(), 200);
    assert!(fixture.store.run_compaction().unwrap());
    assert_eq!(fixture.store.get_checkpoint().get_files().len(), 100);
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn reads_keys_that_differ_only_after_16_bytes() {
    let options = StoreOptions {
        file_bytes: 8 << 10,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    let format_event = |group: u64, index: u64| format!("{group:020}/{index:020}").into_bytes();
    let has_event = |group: u64, index: u64| !(index / 30 + group).is_multiple_of(3);
    let mut events = Vec::new();
    for indexes in [30..60, 0..30, 60..90, 90..120, 120..125] {
        fixture.complete_checkpoint();
        fixture.lsn += 1;
        for (group, index) in indexes.flat_map(|index| (0..9).map(move |group| (group, index))) {
            events.push((group, index));
            if has_event(group, index) {
                fixture.write_row(TABLE, &format_event(group, index), Some(&[1; 100]));
            }
        }
        fixture.publish();
    }

    let view = fixture.store.get_view();
    for (group, index) in events {
        let row = view.get(TABLE, &format_event(group, index), IoMode::Blocking);
        assert_eq!(
            row.unwrap().is_some(),
            has_event(group, index),
            "group={group} index={index}"
        );
    }
    for (group, reverse) in (0..10).flat_map(|group| [(group, false), (group, true)]) {
        let [lower, upper] = ['/', '0'].map(|last| format!("{group:020}{last}").into_bytes());
        let mut expected = list_model_rows(&fixture.model, TABLE);
        expected.retain(|(key, ..)| key.starts_with(&lower));
        if reverse {
            expected.reverse();
        }
        let scan = ScanOptions {
            lower: &lower,
            upper: Some(&upper),
            is_reverse: reverse,
            limit: usize::MAX,
        };
        let rows = scan_rows(&view, TABLE, scan, IoMode::Blocking);
        assert!(rows.unwrap() == expected, "group={group} reverse={reverse}");
    }
}

#[test]
fn merge_pressure_counts_only_late_merges_and_falls_with_each_step() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    let mut pressures = Vec::new();
    for run_index in 0..40 {
        // The keys of all runs interleave, so that no file is merely moved.
        for index in 0..200 {
            fixture.lsn += 1;
            let key = format_key(index * 100 + run_index);
            fixture.write_row(TABLE, &key, Some(&generate_value(fixture.lsn)));
        }
        fixture.publish();
        fixture.complete_checkpoint();
        pressures.push(fixture.store.get_pressure());
    }
    assert_eq!(pressures[..5], [0.0; 5]);
    assert!(pressures.is_sorted() && fixture.store.get_pressure() >= 1.0);

    pressures.clear();
    while fixture.store.get_pressure() > 0.0 {
        pressures.push(fixture.store.get_pressure());
        assert!(fixture.store.run_compaction().unwrap());
    }
    assert!(pressures.len() > 8, "pressures={pressures:?}");
    assert!(pressures.is_sorted_by(|earlier, later| earlier > later));
}

#[test]
fn statistics_omit_unpublished_keys() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for (expected, key) in [(0, b"a"), (1, b"b")] {
        fixture.lsn += 1;
        fixture.write_row(TABLE, key, Some(b""));
        assert_eq!(fixture.get_table_statistics().entry_count, expected);
        fixture.publish();
    }
    assert_eq!(fixture.get_table_statistics().entry_count, 2);
}

#[test]
fn manifest_has_few_of_the_long_keys_of_a_run() {
    let mut fixture = Fixture::with_table(StoreOptions::default(), TABLE_OPTIONS);
    fixture.lsn += 1;
    (0..100).for_each(|byte| fixture.write_row(TABLE, &[byte; 4096], Some(b"")));
    fixture.complete_checkpoint();
    let manifest_bytes = fixture.store.get_checkpoint().encode().len();
    assert!(manifest_bytes < 5 * 4096, "manifest_bytes={manifest_bytes}");
}

#[test]
fn inserted_bytes_include_flushed_rows_and_exclude_imports() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..1000);
    let inserted_bytes = fixture.store.get_inserted_bytes();
    assert!(inserted_bytes >= 100_000, "{inserted_bytes}");
    let keys = Vec::from_iter((0..3000).map(format_key));
    fixture.import_operand(&keys, &[7; 100]);
    fixture.complete_checkpoint();
    fixture.run_compactions();
    assert_eq!(fixture.store.get_statistics().memtable_bytes, 0);
    assert_eq!(fixture.store.get_inserted_bytes(), inserted_bytes);
}

#[test]
fn flush_ratio_follows_the_compression_of_recent_rows() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    let ratios = [5000, 1, 5000].map(|value_count| {
        for _ in 0..12 {
            for index in 0..5000 {
                let value = generate_value(index % value_count);
                fixture.write_row(TABLE, &format_key(index), Some(&value));
            }
            fixture.complete_checkpoint();
        }
        fixture.store.estimate_flush_ratio()
    });
    assert!(ratios[1] < 0.6 * ratios[0].min(ratios[2]), "{ratios:?}");
}

#[test]
fn count_passes_the_rows_of_a_run_in_steps_up_to_each_newer_entry() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..3000);
    fixture.complete_checkpoint();
    fixture.lsn += 1;
    for index in [5, 700, 701, 2999] {
        fixture.write_row(TABLE, &format_key(index), None);
    }
    fixture.put_rows([17, 1500, 4000]);

    let (view, upper) = (fixture.store.get_view(), format_key(2500));
    for (upper, limit) in [(None, usize::MAX), (Some(&upper[..]), 5000), (None, 1234)] {
        let scan = ScanOptions {
            upper,
            limit,
            ..ScanOptions::ALL
        };
        let expected = scan_rows(&view, TABLE, scan, IoMode::Blocking).unwrap();
        let step_count = check_count(&view, TABLE, scan, &expected);
        assert!(step_count < expected.len() / 4, "step_count={step_count}");
    }
}
