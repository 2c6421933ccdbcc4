//! Batches that several threads insert.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_store::{EntryValue, IoMode, RowWrite, StoreOptions};

use crate::fixture::{
    Fixture, TABLE, TABLE_OPTIONS, assert_matches_model, create_options, format_key,
};

const KEY_COUNT: u64 = 5000;

/// One table gets from all to a third of the rows, so that it has from four partitions to one.
#[test]
fn views_and_cached_rows_match_the_model() {
    let options = StoreOptions {
        insert_thread_count: 4,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    (1..=2).for_each(|offset| fixture.create_table(TABLE + offset, TABLE_OPTIONS));
    let keys = Vec::from_iter((0..KEY_COUNT).map(format_key));
    let mut random = SmallRng::seed_from_u64(1);
    for step in 0..60 {
        let start = random.random_range(0..KEY_COUNT);
        fixture.delete_index_range(start..start + 100);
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
        fixture.writer.write_rows(&rows);
        rows.iter().for_each(|row| fixture.apply_to_model(row));
        fixture.publish();
        let view = fixture.store.get_view();
        assert_matches_model(&old_view);
        assert_matches_model(&view);
        for key in &keys[..200] {
            let row = view.get(TABLE, key, IoMode::Blocking).unwrap();
            let actual = row.map(|row| (row.get_version(), row.get_value().to_vec()));
            assert_eq!(
                actual.as_ref(),
                fixture.model[&TABLE].get(key),
                "step={step}"
            );
        }
        if step % 20 == 19 {
            fixture.complete_checkpoint();
        }
    }
}
