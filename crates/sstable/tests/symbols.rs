//! A file keeps the symbols of another one while they suit it, and copies only codes of its own symbols.

mod common;

use std::ops::Bound;

use waybill_sstable::{BlockCache, IoMode, KeyPrefix, Sstable, SstableBuilder};

use common::*;

fn build_fixture(generate_value: fn(u64) -> Vec<u8>) -> (Fixture, Sstable) {
    let rows = (0..2000).map(|index| (generate_key(index), (index, Some(generate_value(index)))));
    let fixture = Fixture::build(rows.collect(), KeyPrefix::None);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    (fixture, table)
}

#[test]
fn merge_of_files_with_equal_and_different_symbols_keeps_all_values() {
    let inputs = [
        build_fixture(|index| generate_text(index, 100)),
        build_fixture(|index| generate_text(index, 100).to_ascii_uppercase()),
    ];
    for (suggested_index, is_kept) in [(0, true), (1, false)] {
        let suggested = inputs[suggested_index].1.get_symbol_table().unwrap();
        let mut output = Fixture::build(Model::new(), KeyPrefix::None);
        let file_system = output.file_system.to_shared();
        let mut builder =
            SstableBuilder::create(&file_system, &output.path, KeyPrefix::None).unwrap();
        builder.suggest_symbols(suggested);
        let mut cursors = inputs
            .each_ref()
            .map(|(_, table)| table.scan_sequentially(Bound::Unbounded).unwrap());
        for index in 0..2000 {
            // The sample has only values of the first input.
            let input_index = usize::from(index > 1000 && index % 7 == 0);
            let cursor = &cursors[input_index];
            let ((key, version, value), codes) = (cursor.get_entry().unwrap(), cursor.get_codes());
            assert!(codes.is_some());
            builder.add_with_codes(key, version, value, codes).unwrap();
            (output.model).insert(key.to_vec(), inputs[input_index].0.model[key].clone());
            cursors
                .iter_mut()
                .for_each(|cursor| cursor.advance().unwrap());
        }
        output.info = builder.finish().unwrap();
        let table = output.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
        output.check_reads(&table, IoMode::Blocking).unwrap();
        assert_eq!(table.get_symbol_table() == Some(suggested), is_kept);
    }
}
