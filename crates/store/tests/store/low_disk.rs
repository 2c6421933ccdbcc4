//! Compaction with little free space. No step may fail for lack of it.

use waybill_store::{StoreOptions, WriteLoad};

use crate::compaction::{checkpoint_and_compact, scatter_indexes};
use crate::fixture::*;

const KEY_COUNT: u64 = 100_000_000;
const RUN_COUNT: u64 = 20;
/// Four files, as with the default options.
const RESERVE_BYTES: u64 = 256 << 10;

/// Returns [`RUN_COUNT`] overlapping runs, whose merge has made `step_count` steps.
fn create_runs(row_count: u64, step_count: usize) -> Fixture {
    let options = StoreOptions {
        disk_reserve_bytes: RESERVE_BYTES,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    for round in 0..RUN_COUNT {
        fixture.put_rows(scatter_indexes(round, row_count));
        fixture.complete_checkpoint();
    }
    fixture.store.set_write_load(WriteLoad::Idle);
    for _ in 0..step_count {
        assert!(fixture.store.run_compaction().unwrap());
    }
    fixture
}

/// Returns the used bytes.
fn limit_free_space(fixture: &Fixture, free_bytes: u64) -> u64 {
    let used_bytes = fixture.file_system.get_used_bytes();
    (fixture.file_system).set_capacity(Some(used_bytes + free_bytes));
    used_bytes
}

#[test]
fn merge_waits_for_enough_space_and_causes_no_pressure() {
    let fixture = create_runs(1000, 0);
    assert!(fixture.store.get_merge_pressure() > 0.0);
    let used_bytes = limit_free_space(&fixture, RESERVE_BYTES * 7 / 8);
    fixture.run_compactions();
    assert_eq!(fixture.file_system.get_used_bytes(), used_bytes);
    assert_eq!(fixture.store.get_merge_pressure(), 0.0);

    fixture.file_system.set_capacity(None);
    fixture.run_compactions();
    assert_eq!(fixture.get_table_statistics().run_count, 1);
}

#[test]
fn narrow_merges_replace_a_wide_one_that_does_not_fit() {
    let fixture = create_runs(1000, 0);
    limit_free_space(&fixture, 3 * RESERVE_BYTES);
    fixture.run_compactions();
    assert!(fixture.get_table_statistics().run_count <= 4);
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn unfinished_merge_completes_within_the_reserve() {
    let fixture = create_runs(1000, 2);
    limit_free_space(&fixture, RESERVE_BYTES * 7 / 8);
    fixture.run_compactions();
    assert_eq!(fixture.get_table_statistics().run_count, 1);
    fixture.recover(fixture.file_system.simulate_power_loss());
}

#[test]
fn range_delete_frees_the_files_of_an_unfinished_merge_on_a_full_disk() {
    let mut fixture = create_runs(500, 4);
    limit_free_space(&fixture, 40 << 10);
    fixture.delete_index_range(0..KEY_COUNT);
    checkpoint_and_compact(&mut fixture);
    assert!(fixture.list_sorted_files().is_empty());
    fixture.recover(fixture.file_system.simulate_power_loss());
}

#[test]
fn range_delete_that_covers_no_whole_file_frees_space() {
    for step_count in [0, 4] {
        let mut fixture = create_runs(400, step_count);
        let used_bytes = limit_free_space(&fixture, RESERVE_BYTES / 2);
        fixture.delete_index_range(KEY_COUNT * 6 / 10..KEY_COUNT);
        checkpoint_and_compact(&mut fixture);
        assert!(fixture.file_system.get_used_bytes() < used_bytes * 3 / 4);
        fixture.recover(fixture.file_system.simulate_power_loss());
    }
}

#[test]
fn expiry_frees_space_on_a_full_disk() {
    for step_count in [0, 4, usize::MAX] {
        let mut fixture = create_runs(400, step_count.min(4));
        if step_count == usize::MAX {
            fixture.run_compactions();
        }
        let used_bytes = limit_free_space(&fixture, 80 << 10);
        fixture.expire_rows(TABLE, fixture.lsn - RUN_COUNT / 4);
        checkpoint_and_compact(&mut fixture);
        let remaining_bytes = fixture.file_system.get_used_bytes();
        assert!(remaining_bytes < used_bytes / 2, "step_count={step_count}");
        fixture.recover(fixture.file_system.simulate_power_loss());
    }
}
