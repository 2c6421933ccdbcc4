//! The disk space and the written bytes of tables whose rows expire.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_store::{EntryValue, IoMode, ReadError, ScanOptions, StoreOptions};

use crate::compaction::{checkpoint_and_compact, scatter_indexes};
use crate::fixture::*;

const LIVE_ROUND_COUNT: u64 = 40;

/// Returns the fixture and its peak disk use, relative to that of the live rows.
fn run_steady_expiry(update_rows: impl Fn(&mut Fixture, u64)) -> (Fixture, f64) {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    let (mut live_bytes, mut peak_bytes) = (0, 0);
    for round in 0..4 * LIVE_ROUND_COUNT {
        fixture.put_rows(scatter_indexes(round, 100));
        update_rows(&mut fixture, round);
        fixture.expire_rows(
            TABLE,
            fixture.lsn.saturating_sub(2 * LIVE_ROUND_COUNT).max(1),
        );
        checkpoint_and_compact(&mut fixture);
        let used_bytes = fixture.get_table_statistics().file_bytes;
        peak_bytes = peak_bytes.max(used_bytes);
        if round == LIVE_ROUND_COUNT {
            live_bytes = used_bytes;
        }
    }
    assert_matches_model(&fixture.store.get_view());
    (fixture, peak_bytes as f64 / live_bytes as f64)
}

#[test]
fn steady_expiry_of_inserts_frees_whole_files() {
    let (mut fixture, space_amplification) = run_steady_expiry(|_, _| {});
    assert!(space_amplification < 1.5, "{space_amplification}");
    let compacted_bytes = fixture.store.get_statistics().compacted_bytes;
    fixture.expire_rows(TABLE, fixture.lsn);
    checkpoint_and_compact(&mut fixture);
    assert!(fixture.list_sorted_files().is_empty());
    assert_eq!(
        fixture.store.get_statistics().compacted_bytes,
        compacted_bytes
    );
}

#[test]
fn steady_expiry_keeps_the_bases_of_live_operands() {
    let (fixture, space_amplification) = run_steady_expiry(|fixture, round| {
        // The rows of the first round never expire.
        for index in scatter_indexes(0, 100)
            .skip(round as usize % 20)
            .step_by(20)
        {
            fixture.write_entry(TABLE, &format_key(index), EntryValue::Merge(b"+"));
        }
    });
    assert!(space_amplification < 1.5, "{space_amplification}");
    assert_eq!(fixture.model[&TABLE][&format_key(0)].1.len(), 108);
}

#[test]
fn expiry_of_a_part_of_one_run_frees_its_space() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for round in 0..20 {
        fixture.put_rows(scatter_indexes(round, 1000));
    }
    checkpoint_and_compact(&mut fixture);
    let full_bytes = fixture.file_system.get_used_bytes();
    fixture.expire_rows(TABLE, fixture.lsn - 7);
    assert!(fixture.writer.is_checkpoint_due());
    checkpoint_and_compact(&mut fixture);
    assert!(fixture.file_system.get_used_bytes() < full_bytes / 2);
    fixture.recover(fixture.file_system.simulate_power_loss());
}

#[test]
fn scan_passes_expired_files_but_not_the_bases_of_live_operands() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..20_000);
    checkpoint_and_compact(&mut fixture);
    fixture.lsn += 1;
    let expiry_lsn = fixture.lsn;
    fixture.write_entry(TABLE, &format_key(7000), EntryValue::Merge(b"+"));
    fixture.put_rows([13_000]);
    fixture.expire_rows(TABLE, expiry_lsn);
    fixture.publish();
    let view = fixture.store.get_view();
    let mut expected = list_model_rows(&fixture.model, TABLE);
    assert_eq!(expected.len(), 2);
    for is_reverse in [false, true] {
        // A scan without the disk gives up after 2,048 deleted entries.
        for mode in [IoMode::Blocking, IoMode::CacheOnly] {
            let options = ScanOptions {
                is_reverse,
                ..ScanOptions::ALL
            };
            assert_eq!(scan_rows(&view, TABLE, options, mode).unwrap(), expected);
        }
        expected.reverse();
    }
}

/// Expires 99 of each 100 rows, and asserts that a scan steps over fewer than 2,048 of them.
fn assert_scan_passes_expired_rows(has_live_rows_in_same_files: bool) {
    const ROW_COUNT: u64 = 5000;
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..ROW_COUNT);
    if !has_live_rows_in_same_files {
        checkpoint_and_compact(&mut fixture);
    }
    fixture.put_rows((0..ROW_COUNT).step_by(100));
    let expiry_lsn = fixture.lsn;
    checkpoint_and_compact(&mut fixture);
    let run_count = fixture.get_table_statistics().run_count;
    assert_eq!(run_count, if has_live_rows_in_same_files { 1 } else { 2 });
    let scan_all = |fixture: &Fixture, mode| {
        scan_rows(&fixture.store.get_view(), TABLE, ScanOptions::ALL, mode)
    };
    // All blocks are then cached, so only the count of deleted entries can cause `WouldBlock`.
    for mode in [IoMode::Blocking, IoMode::CacheOnly] {
        assert_eq!(scan_all(&fixture, mode).unwrap().len() as u64, ROW_COUNT);
    }
    fixture.expire_rows(TABLE, expiry_lsn);
    fixture.publish();

    let expected = list_model_rows(&fixture.model, TABLE);
    assert_eq!(expected.len(), 50);
    assert_eq!(scan_all(&fixture, IoMode::Blocking).unwrap(), expected);
    let result = scan_all(&fixture, IoMode::CacheOnly);
    assert!(
        !matches!(result, Err(ReadError::WouldBlock)),
        "the scan steps over the expired rows"
    );
    assert_eq!(result.unwrap(), expected);
}

/// Open bug: `journal/bug-scan-steps-over-expired-files.md`.
#[test]
#[should_panic(expected = "the scan steps over the expired rows")]
fn scan_passes_expired_rows_in_files_with_live_ones() {
    assert_scan_passes_expired_rows(true);
}

#[test]
fn scan_passes_expired_rows_between_the_keys_of_another_run() {
    assert_scan_passes_expired_rows(false);
}

#[test]
fn scan_passes_interleaved_expired_runs_and_finds_every_live_row() {
    const ROW_COUNT: u64 = 9000;
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        let options = StoreOptions {
            file_bytes: random.random_range(4000..80_000),
            ..create_options()
        };
        let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
        for offset in 0..3 {
            fixture.put_rows((offset..ROW_COUNT).step_by(3));
            fixture.complete_checkpoint();
        }
        let expiry_lsn = fixture.lsn + 1;
        for round in 0..2 {
            for _ in 0..random.random_range(0..15) {
                let key = format_key(random.random_range(0..ROW_COUNT));
                let values = [EntryValue::Merge(&b"+"[..]), EntryValue::Put(b"new")];
                fixture.lsn += 1;
                fixture.write_entry(TABLE, &key, values[random.random_range(0..2)]);
            }
            if round == 0 {
                fixture.complete_checkpoint();
            }
        }
        let unexpired_view = {
            fixture.publish();
            fixture.store.get_view()
        };
        fixture.expire_rows(TABLE, expiry_lsn);
        fixture.publish();
        // A block enters the cache at its second read.
        (0..2).for_each(|_| drop(scan_table(&unexpired_view, TABLE).unwrap()));
        for is_reverse in [false, true, false, true] {
            let (lower, upper) = (
                random.random_range(0..3000),
                random.random_range(6000..9100),
            );
            let (lower, upper) = (format_key(lower), format_key(upper));
            let mut expected = list_model_rows(&fixture.model, TABLE);
            expected.retain(|(key, ..)| (&lower..&upper).contains(&key));
            if is_reverse {
                expected.reverse();
            }
            let options = ScanOptions {
                lower: &lower,
                upper: Some(&upper),
                is_reverse,
                ..ScanOptions::ALL
            };
            // A scan without the disk gives up after 2,048 deleted entries.
            let rows = scan_rows(&fixture.store.get_view(), TABLE, options, IoMode::CacheOnly);
            assert_eq!(rows.unwrap(), expected, "seed={seed}");
        }
    }
}

fn import_operands(fixture: &mut Fixture, indexes: impl IntoIterator<Item = u64>) {
    fixture.lsn += 1;
    let keys: Vec<_> = indexes.into_iter().map(format_key).collect();
    fixture.import_operand(&keys, b"+");
    fixture.publish();
}

#[test]
fn merge_across_one_expiry_marker_honors_a_marker_below_its_inputs() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(0..1);
    let expiry_lsn = fixture.lsn + 1;
    // Too few of the versions expire for a merge to remove the first row.
    (0..20).for_each(|round| fixture.put_rows(round * 1000 + 1..=(round + 1) * 1000));
    checkpoint_and_compact(&mut fixture);
    fixture.expire_rows(TABLE, expiry_lsn);
    // This long run keeps the first marker out of the later merge.
    import_operands(&mut fixture, 1..20_000);
    checkpoint_and_compact(&mut fixture);
    for _ in 0..4 {
        import_operands(&mut fixture, 0..1);
        checkpoint_and_compact(&mut fixture);
        // The first import after a restart adds a marker again.
        fixture = fixture.recover(fixture.file_system.simulate_power_loss());
    }
    assert_eq!(fixture.model[&TABLE][&format_key(0)].1, b"++++");
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn expiry_frees_the_space_of_a_run_whose_versions_jump() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    fixture.put_rows(scatter_indexes(1, 15_000));
    let expiry_lsn = fixture.lsn + 1;
    // As after a restore or a lossy promotion.
    fixture.lsn += 1 << 40;
    fixture.put_rows(scatter_indexes(0, 5000));
    checkpoint_and_compact(&mut fixture);
    let full_bytes = fixture.file_system.get_used_bytes();
    fixture.expire_rows(TABLE, expiry_lsn);
    let is_checkpoint_due = fixture.writer.is_checkpoint_due();
    checkpoint_and_compact(&mut fixture);
    assert!(fixture.file_system.get_used_bytes() < full_bytes / 3);
    assert!(is_checkpoint_due);
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn deletion_and_expiry_free_the_space_of_rows_with_long_keys() {
    let format_long_key = |index| [format_key(index), vec![b'x'; 4000]].concat();
    for (row_count, uses_range) in [(5000, true), (5000, false), (300, false)] {
        // A sample of one key is wrong for one of the quarters.
        for kept_quarter in 0..4 {
            let mut fixture = Fixture::with_table(Default::default(), TABLE_OPTIONS);
            let kept_indexes = kept_quarter * row_count / 4..(kept_quarter + 1) * row_count / 4;
            for index in (kept_indexes.end..row_count).chain(0..kept_indexes.end) {
                fixture.lsn += 1;
                fixture.write_row(TABLE, &format_long_key(index), Some(b""));
            }
            checkpoint_and_compact(&mut fixture);
            let full_bytes = fixture.get_table_statistics().file_bytes;
            if uses_range {
                fixture.delete_index_range(0..kept_indexes.start);
                fixture.delete_index_range(kept_indexes.end..row_count);
            } else {
                fixture.expire_rows(TABLE, fixture.lsn - row_count / 4);
            }
            checkpoint_and_compact(&mut fixture);
            assert!(
                fixture.get_table_statistics().file_bytes < full_bytes / 2,
                "row_count={row_count} uses_range={uses_range} kept_quarter={kept_quarter}"
            );
        }
    }
}
