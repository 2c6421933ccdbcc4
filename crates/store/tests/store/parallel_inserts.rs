//! Batches that several threads insert.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_store::{EntryValue, IoMode, RowWrite, StoreOptions};

use crate::fixture::{
    Fixture, TABLE, TABLE_OPTIONS, assert_matches_model, create_options, format_key,
};

const KEY_COUNT: u64 = 5000;

#[test]
fn views_and_cached_rows_match_the_model() {
    [1, 4].into_iter().for_each(check_views_and_cached_rows);
}

/// One table gets from all to a third of the rows, so that it has from four partitions to one.
/// The inserts of up to three steps are queued at once.
fn check_views_and_cached_rows(steps_per_range_delete: u32) {
    let options = StoreOptions {
        insert_thread_count: 4,
        min_queued_row_count: 512,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    (1..=2).for_each(|offset| fixture.create_table(TABLE + offset, TABLE_OPTIONS));
    let keys = Vec::from_iter((0..KEY_COUNT).map(format_key));
    let mut random = SmallRng::seed_from_u64(1);
    for step in 0..60 {
        if step % steps_per_range_delete == 0 {
            let start = random.random_range(0..KEY_COUNT);
            fixture.delete_index_range(start..start + 100);
        }
        let old_view = fixture.store.get_view();
        let rows = Vec::from_iter((0..random.random_range(200..1500)).map(|_| {
            fixture.lsn += random.random_range(0..=1);
            let bytes = &keys[random.random_range(0..keys.len())][15..];
            let values = [
                EntryValue::Put(bytes),
                EntryValue::Merge(bytes),
                EntryValue::Delete,
            ];
            RowWrite {
                table: TABLE + random.random_range(0..=step % 3),
                key: &keys[(random.random::<f64>().powi(3) * KEY_COUNT as f64) as usize],
                value: values[random.random_range(0..values.len())],
                version: fixture.lsn,
                commit_lsn: fixture.lsn,
            }
        }));
        for row in rows {
            fixture.writer.add_row(row);
            fixture.apply_to_model(&row);
        }
        fixture.prepare_publication();
        if step % 4 >= 2 {
            fixture.publish_oldest_step();
        }
        let view = fixture.store.get_view();
        assert_matches_model(&old_view);
        assert_matches_model(&view);
        for key in &keys[..200] {
            let row = view.get(TABLE, key, IoMode::Blocking).unwrap();
            let actual = row.map(|row| (row.get_version(), row.get_value().to_vec()));
            assert_eq!(
                actual.as_ref(),
                view.get_schema()[&TABLE].get(key),
                "step={step}"
            );
        }
        if step % 20 == 19 {
            fixture.complete_checkpoint();
        }
    }
}

#[test]
fn queued_rows_are_bounded_and_published_only_once_they_are_inserted() {
    let options = StoreOptions {
        min_queued_row_count: 2,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    for index in 0..100 {
        fixture.lsn += 1;
        fixture.write_row(TABLE, &format_key(index), Some(&[0; 100_000]));
        assert!(fixture.writer.get_uninserted_bytes() < 5 << 20);
    }
    let model = Arc::new(fixture.model.clone());
    let publication = fixture.writer.prepare_publication(fixture.lsn, &model);
    assert!(!publication.is_ready());

    while fixture.writer.advance_inserts() {}

    assert!(publication.is_ready());
    publication.publish();
    assert_matches_model(&fixture.store.get_view());
}
