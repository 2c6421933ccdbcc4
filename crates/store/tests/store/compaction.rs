//! The effect of compaction on run counts, disk space and written bytes.

use waybill_store::{
    Concatenation, EntryValue, IoMode, KeyPrefix, MergeOperator, MergeOutcome, RowWrite,
    ScanOptions, StoreOptions, TableOptions, WriteLoad,
};

use crate::fixture::*;

/// Returns `count` indexes that are scattered over the key space and differ in each `round`.
pub fn scatter_indexes(round: u64, count: u64) -> impl Iterator<Item = u64> {
    (round * count..(round + 1) * count).map(|index| index * 7_654_321 % 100_000_000)
}

pub fn checkpoint_and_compact(fixture: &mut Fixture) {
    fixture.complete_checkpoint();
    fixture.run_compactions();
}

#[test]
fn checkpoint_is_due_once_range_deletes_hide_many_stored_rows() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..20_000);
    fixture.complete_checkpoint();
    for index in (0..20_000).step_by(100) {
        fixture.delete_index_range(index..index + 2);
    }
    assert!(!fixture.writer.is_checkpoint_due());

    fixture.delete_index_range(0..5000);
    assert!(fixture.writer.is_checkpoint_due());

    fixture.complete_checkpoint();
    fixture.delete_index_range(0..5000);
    assert!(!fixture.writer.is_checkpoint_due());
}

#[test]
fn scattered_inserts_keep_run_count_and_write_amplification_low() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for round in 0..100 {
        fixture.put_rows(scatter_indexes(round, 500));
        checkpoint_and_compact(&mut fixture);
        assert!(fixture.get_table_statistics().run_count <= 12);
    }
    let statistics = fixture.store.get_statistics();
    assert!(statistics.compacted_bytes <= 3 * statistics.flushed_bytes);
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn idle_store_merges_short_runs_without_rewriting_long_ones() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for (round, row_count) in [(1, 5000), (2, 5000), (0, 500), (1, 500), (2, 500)] {
        fixture.put_rows(scatter_indexes(round, row_count));
        checkpoint_and_compact(&mut fixture);
    }
    assert_eq!(fixture.get_table_statistics().run_count, 5);

    fixture.store.set_write_load(waybill_store::WriteLoad::Idle);
    fixture.run_compactions();
    assert_eq!(fixture.get_table_statistics().run_count, 3);
    let statistics = fixture.store.get_statistics();
    assert!(statistics.compacted_bytes < statistics.flushed_bytes / 6);
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn ascending_inserts_are_merged_without_rewriting() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for round in 0..32 {
        fixture.put_rows(round * 400..(round + 1) * 400);
        checkpoint_and_compact(&mut fixture);
    }
    assert!(fixture.get_table_statistics().run_count <= 4);
    assert_eq!(fixture.store.get_statistics().compacted_bytes, 0);
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn large_merge_needs_little_space_and_continues_after_each_restart() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for round in 0..4 {
        fixture.put_rows(scatter_indexes(round, 4000));
        fixture.complete_checkpoint();
    }
    let input_bytes = fixture.file_system.get_used_bytes();
    fixture.file_system.set_capacity(Some(input_bytes * 5 / 4));
    let mut compacted_bytes = 0;
    while fixture.get_table_statistics().run_count > 1 {
        while fixture.store.get_statistics().compacted_bytes == 0 {
            assert!(fixture.store.run_compaction().unwrap());
        }
        compacted_bytes += fixture.store.get_statistics().compacted_bytes;
        fixture = fixture.recover(fixture.file_system.simulate_power_loss());
    }
    assert!(compacted_bytes <= input_bytes);
}

#[test]
fn newer_runs_are_merged_while_large_merge_is_unfinished() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for round in 0..4 {
        fixture.put_rows(scatter_indexes(round, 4000));
        fixture.complete_checkpoint();
    }
    fixture.store.run_compaction().unwrap();
    for round in 0..4 {
        fixture.put_rows(scatter_indexes(1000 + round, 50));
        fixture.complete_checkpoint();
    }
    assert_eq!(fixture.get_table_statistics().run_count, 9);
    fixture.store.run_compaction().unwrap();
    assert_eq!(fixture.get_table_statistics().run_count, 6);
}

#[test]
fn unfinished_work_is_the_rest_of_a_merge_and_the_excess_of_obsolete_files() {
    let options = StoreOptions {
        spare_bytes: 1,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    for round in 0..4 {
        fixture.put_rows(scatter_indexes(round, 4000));
        fixture.complete_checkpoint();
    }
    let file_bytes = fixture.store.get_file_bytes();
    assert_eq!(fixture.store.get_unfinished_work_bytes(), 0);
    while fixture.store.get_statistics().compacted_bytes == 0 {
        assert!(fixture.store.run_compaction().unwrap());
    }
    assert!(fixture.store.get_unfinished_work_bytes() > file_bytes / 2);
    fixture.run_compactions();
    assert_eq!(fixture.store.get_unfinished_work_bytes(), 0);
    fixture.drop_table(TABLE);
    fixture.complete_checkpoint();
    assert!(fixture.store.get_unfinished_work_bytes() > file_bytes / 2);
}

#[test]
fn interrupt_stops_compaction() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for _ in 0..4 {
        fixture.put_rows(0..100);
        fixture.complete_checkpoint();
    }
    fixture.store.interrupt();
    assert!(!fixture.store.run_compaction().unwrap());
    assert_eq!(fixture.get_table_statistics().run_count, 4);
}

#[test]
fn deletions_alone_release_disk_space() {
    for uses_range in [false, true] {
        let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
        fixture.put_rows(0..10_000);
        checkpoint_and_compact(&mut fixture);
        let full_bytes = fixture.file_system.get_used_bytes();
        if uses_range {
            fixture.delete_index_range(0..6000);
        } else {
            fixture.lsn += 1;
            (0..6000).for_each(|index| fixture.write_row(TABLE, &format_key(index), None));
        }
        checkpoint_and_compact(&mut fixture);
        assert!(fixture.file_system.get_used_bytes() < full_bytes / 2);
        // Only the file at the boundary is rewritten.
        assert!(fixture.store.get_statistics().compacted_bytes < 2 * fixture.options.file_bytes);
        assert_matches_model(&fixture.store.get_view());
    }
}

#[test]
fn disk_space_levels_off_under_steady_expiry_of_scattered_rows() {
    const LIVE_ROUND_COUNT: u64 = 16;
    for uses_range in [false, true] {
        let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
        let mut live_bytes = 0;
        for round in 0..100 {
            fixture.put_rows(scatter_indexes(round, 300));
            if round >= LIVE_ROUND_COUNT {
                fixture.lsn += 1;
                for index in scatter_indexes(round - LIVE_ROUND_COUNT, 300) {
                    match uses_range {
                        true => {
                            fixture.delete_range(TABLE, &format_key(index), &format_key(index + 1))
                        }
                        false => fixture.write_row(TABLE, &format_key(index), None),
                    }
                }
            }
            checkpoint_and_compact(&mut fixture);
            let used_bytes = fixture.file_system.get_used_bytes();
            match round < LIVE_ROUND_COUNT {
                true => live_bytes = used_bytes,
                false => assert!(used_bytes < live_bytes * 5 / 2, "round={round}"),
            }
        }
        assert_matches_model(&fixture.store.get_view());
    }
}

#[test]
fn queue_head_stays_cheap_to_scan_in_large_table() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..50_000);
    for round in 0..20 {
        fixture.lsn += 1;
        for index in round * 500..(round + 1) * 500 {
            fixture.write_row(TABLE, &format_key(index), None);
        }
        checkpoint_and_compact(&mut fixture);
        let view = fixture.store.get_view();
        let rows = scan_rows(&view, TABLE, FIRST_ROW, IoMode::CacheOnly).unwrap();
        assert_eq!(rows[0].0, format_key((round + 1) * 500));
    }
}

#[test]
fn overwrites_keep_disk_space_near_live_size() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..4000);
    checkpoint_and_compact(&mut fixture);
    let live_bytes = fixture.file_system.get_used_bytes();
    for round in 0..40 {
        fixture.put_rows((round % 3..4000).step_by(3));
        checkpoint_and_compact(&mut fixture);
        assert!(fixture.file_system.get_used_bytes() < live_bytes * 5 / 2);
    }
}

#[test]
fn expired_runs_are_removed_and_live_rows_are_kept() {
    let table_options = TableOptions {
        expires: true,
        ..TABLE_OPTIONS
    };
    let mut fixture = Fixture::with_table(create_options(), table_options);
    let mut live_bytes = 0;
    for round in 0..150 {
        fixture.put_rows(scatter_indexes(round, 200));
        let expiry_lsn = fixture.lsn.saturating_sub(40);
        fixture.store.set_expiry_lsn(expiry_lsn);
        checkpoint_and_compact(&mut fixture);
        let statistics = fixture.get_table_statistics();
        match round <= 40 {
            true => live_bytes = statistics.file_bytes,
            false => assert!(statistics.file_bytes < live_bytes * 6 / 5),
        }
        // The first merge needs three runs that together are at most a sixth of the table.
        assert!(statistics.run_count < 3 * 6);
        let mut rows = scan_table(&fixture.store.get_view(), TABLE).unwrap();
        rows.retain(|(_, version, _)| *version >= expiry_lsn);
        assert_eq!(rows.len() as u64, (round + 1).min(41) * 200);
    }
    fixture.store.set_expiry_lsn(u64::MAX);
    fixture.run_compactions();
    assert!(fixture.list_sorted_files().is_empty());
}

#[test]
fn cold_scans_pay_for_merging_the_runs_of_their_prefixes_and_cached_ones_do_not() {
    let options = StoreOptions {
        merge_ratio: 7.5,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    for run_index in 0..4 {
        for prefix_index in 0..300 {
            fixture.lsn += 1;
            let key = format!("{prefix_index:03}/{run_index}");
            fixture.write_row(TABLE, key.as_bytes(), Some(&[7; 100]));
        }
        fixture.publish();
        checkpoint_and_compact(&mut fixture);
    }
    fixture.store.set_cache_bytes(0);
    for (cache_miss_probability, expected_run_count) in [(0.0, 4), (1.0, 1)] {
        (fixture.file_system).set_cache_miss_probability(cache_miss_probability);
        for prefix_index in 0..300 {
            let (lower, upper) = (format!("{prefix_index:03}/"), format!("{prefix_index:03}0"));
            let scan = ScanOptions {
                lower: lower.as_bytes(),
                upper: Some(upper.as_bytes()),
                ..ScanOptions::ALL
            };
            let result = scan_rows(&fixture.store.get_view(), TABLE, scan, IoMode::CacheOnly);
            assert_eq!(result.is_ok(), cache_miss_probability == 0.0);
        }
        fixture.run_compactions();
        assert_eq!(fixture.get_table_statistics().run_count, expected_run_count);
    }
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn short_files_with_many_entries_are_moved() {
    const ROW_COUNT: u64 = 1 << 19;
    let mut fixture = Fixture::with_table(StoreOptions::with_memory_limit(2 << 30), TABLE_OPTIONS);
    for run_index in 0..2 {
        fixture.lsn += 1;
        for index in run_index * ROW_COUNT..(run_index + 1) * ROW_COUNT {
            // Bypasses the model, which would take most of the time.
            fixture.writer.write_rows(&[RowWrite {
                table: TABLE,
                key: &index.to_be_bytes(),
                value: EntryValue::Put(b""),
                version: fixture.lsn,
                commit_lsn: fixture.lsn,
            }]);
        }
        fixture.complete_checkpoint();
    }
    fixture.store.set_write_load(WriteLoad::Idle);
    fixture.run_compactions();
    assert_eq!(fixture.get_table_statistics().run_count, 1);
    assert_eq!(fixture.store.get_statistics().compacted_bytes, 0);
}

#[test]
fn wide_merge_causes_pressure_only_by_the_runs_that_arrive_before_it_starts() {
    let options = StoreOptions {
        merge_ratio: 7.5,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    // No merge is due before the eighth long run, and then one of all 56 runs is.
    for round in 0..8 {
        for index in 0..6 {
            fixture.put_rows(scatter_indexes(round * 6 + index, 10));
            checkpoint_and_compact(&mut fixture);
        }
        fixture.put_rows(scatter_indexes(round + 1, 7000));
        fixture.complete_checkpoint();
        assert_eq!(fixture.store.get_merge_pressure(), 0.0);
    }
    assert_eq!(fixture.get_table_statistics().run_count, 56);
    for late_run_count in 1..=4 {
        fixture.put_rows(scatter_indexes(100 + late_run_count, 10));
        fixture.complete_checkpoint();
        let expected_pressure = late_run_count as f64 / 32.0;
        assert_eq!(fixture.store.get_merge_pressure(), expected_pressure);
    }
    while fixture.store.run_compaction().unwrap() {
        assert!(fixture.store.get_merge_pressure() <= 4.0 / 32.0);
    }
    assert_eq!(fixture.get_table_statistics().run_count, 1);
}

/// Each operand replaces the whole row.
struct Replacement;

impl MergeOperator for Replacement {
    fn apply(&self, _row: Option<&[u8]>, operand: &[u8], output: &mut Vec<u8>) -> MergeOutcome {
        self.combine((0, &[]), (0, operand), output)
    }

    fn combine(
        &self,
        _: (u64, &[u8]),
        (_, newer): (u64, &[u8]),
        output: &mut Vec<u8>,
    ) -> MergeOutcome {
        output.extend_from_slice(newer);
        MergeOutcome::Merged
    }
}

#[test]
fn operands_count_as_garbage_only_if_newer_ones_supersede_them() {
    let operators: [(&dyn MergeOperator, _); 2] = [(&Replacement, 1..=2), (&Concatenation, 7..=7)];
    for (operator, expected_run_counts) in operators {
        let options = StoreOptions {
            merge_ratio: 7.5,
            ..create_options()
        };
        let mut fixture = Fixture::with_operator(0, options, operator);
        fixture.create_table(TABLE, TABLE_OPTIONS);
        for round in 0..7 {
            fixture.lsn += 1;
            for index in 0..1000 {
                let operand = generate_value(round * 1000 + index);
                fixture.write_entry(TABLE, &format_key(index), EntryValue::Merge(&operand));
            }
            checkpoint_and_compact(&mut fixture);
        }
        let run_count = fixture.get_table_statistics().run_count;
        assert!(expected_run_counts.contains(&run_count), "{run_count}");
        assert_matches_model(&fixture.store.get_view());
    }
}

#[test]
fn long_merge_writes_several_files_per_step_and_survives_crashes_between_them() {
    const FILE_BYTES: u64 = 64 << 10;
    let measure_parallel_share = |merge_thread_count| {
        let options = StoreOptions {
            file_bytes: FILE_BYTES,
            merge_thread_count,
            merge_ratio: 2.0,
            ..StoreOptions::default()
        };
        let table_options = TableOptions {
            key_prefix: KeyPrefix::None,
            expires: false,
        };
        let mut fixture = Fixture::with_table(options, table_options);
        for run_index in 0..10 {
            fixture.put_rows((0..15_000).map(|index| index * 7 + run_index));
            fixture.delete_index_range(run_index * 9000..run_index * 9000 + 50);
            fixture.complete_checkpoint();
        }
        let mut steps = Vec::new();
        while let initial_bytes = fixture.store.get_statistics().compacted_bytes
            && fixture.store.run_compaction().unwrap()
        {
            let step_bytes = fixture.store.get_statistics().compacted_bytes - initial_bytes;
            steps.extend((step_bytes > 0).then_some(step_bytes));
            if step_bytes > 0 && steps.len() % 20 == 0 {
                fixture = fixture.recover(fixture.file_system.simulate_power_loss());
            }
        }
        assert!(fixture.get_table_statistics().run_count <= 3);
        assert_matches_model(&fixture.store.get_view());
        fixture.run_until_idle();
        fixture.assert_no_unreferenced_files();
        let max_bytes = 2 * FILE_BYTES * merge_thread_count as u64;
        assert!(steps.iter().all(|&bytes| bytes <= max_bytes), "{steps:?}");
        let long_steps = steps.iter().filter(|&&bytes| bytes > FILE_BYTES * 3 / 2);
        long_steps.sum::<u64>() as f64 / steps.iter().sum::<u64>() as f64
    };
    let [serial_share, parallel_share] = [1, 4].map(measure_parallel_share);
    assert_eq!(serial_share, 0.0);
    // The last 32 files use one thread. So does a step where all ten inputs cross into a new file.
    assert!(parallel_share > 0.5, "{parallel_share}");
}
