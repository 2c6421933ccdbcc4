//! Compares lookups, scans and filters with an ordered map.

mod common;

use std::ops::Bound::{Excluded, Included, Unbounded};

use common::{
    Fixture, LARGE_CACHE_BYTES, Model, check_cursor, generate_key, generate_random_bytes,
    generate_text, get_row,
};
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use waybill_entry::EntryValue;
use waybill_sstable::IoMode::Blocking;
use waybill_sstable::{BlockCache, HashedKey, KeyPrefix, MAX_KEY_BYTES, Sstable, SstableBuilder};

/// Few distinct bytes, so that keys collide and are prefixes of each other. `0` follows `/`.
fn generate_short_key(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(select(&[0, b'/', b'0', 0xfe, 0xff][..]), 0..=max_length)
}

/// Long shared prefixes make heads tie and give the index several levels.
fn generate_any_key() -> impl Strategy<Value = Vec<u8>> {
    let padding_length = select(&[0, 0, 0, 3, 9, 900, MAX_KEY_BYTES - 6][..]);
    (padding_length, generate_short_key(6))
        .prop_map(|(length, suffix)| [vec![b'0'; length], suffix].concat())
}

fn generate_model() -> impl Strategy<Value = Model> {
    let length = prop_oneof![20 => 0..40usize, 10 => 0..2500usize, 1 => 0..150_000usize];
    let version = (any::<u64>(), 0..64u32).prop_map(|(bits, shift)| bits >> shift);
    let generate_value = select(&[generate_text, generate_text, generate_random_bytes][..]);
    let row = (version, proptest::option::of(length), generate_value).prop_map(
        |(version, length, generate)| (version, length.map(|length| generate(version, length))),
    );
    prop_oneof![
        btree_map(generate_any_key(), row.clone(), 0..4),
        btree_map(generate_any_key(), row, 0..120)
    ]
}

fn generate_key_prefix() -> impl Strategy<Value = KeyPrefix> {
    prop_oneof![
        Just(KeyPrefix::Delimiter),
        Just(KeyPrefix::None),
        (0..4u16).prop_map(KeyPrefix::Fixed)
    ]
}

fn check_reads_at(table: &Sstable, model: &Model, key: &[u8]) {
    assert_eq!(
        get_row(table, key, Blocking).unwrap().as_ref(),
        model.get(key)
    );
    for start in [Included(key), Excluded(key)] {
        let above = model.range::<[u8], _>((start, Unbounded));
        let below = model.range::<[u8], _>((Unbounded, start));
        check_cursor(table.scan(start, false, Blocking).unwrap(), above.clone()).unwrap();
        check_cursor(table.scan_sequentially(start).unwrap(), above).unwrap();
        check_cursor(table.scan(start, true, Blocking).unwrap(), below.rev()).unwrap();
    }
}

proptest! {
    #[test]
    fn reads_match_model(
        model in generate_model(),
        other_keys in vec(generate_any_key(), 20),
        key_prefix in generate_key_prefix(),
        cache_bytes in select(&[0, 10_000, 200_000, LARGE_CACHE_BYTES][..]),
    ) {
        let fixture = Fixture::build(model, key_prefix);
        let table = fixture.open(&BlockCache::new(cache_bytes)).unwrap();
        table.verify().unwrap();
        for key in fixture.model.keys().chain(&other_keys) {
            check_reads_at(&table, &fixture.model, key);
        }
        table.load_index_and_filter().unwrap();
        fixture.check_reads(&table, Blocking).unwrap();

        let Fixture { info, model, .. } = &fixture;
        let tombstone_count = model.values().filter(|row| row.1.is_none()).count();
        prop_assert_eq!(info.entry_count, model.len() as u64);
        prop_assert_eq!(info.tombstone_count, tombstone_count as u64);
        assert_eq!(info.first_key, model.keys().next().cloned().unwrap_or_default());
        assert_eq!(info.last_key, model.keys().last().cloned().unwrap_or_default());
        prop_assert_eq!(info.length, fixture.read_file().len() as u64);
    }

    #[test]
    fn scan_prefix_never_excludes_key_in_range(
        model in btree_map(generate_short_key(4), Just((0, None)), 0..60),
        ranges in vec((generate_short_key(3), proptest::option::of(generate_short_key(3))), 1000),
        key_prefix in generate_key_prefix(),
    ) {
        let fixture = Fixture::build(model, key_prefix);
        let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
        for (lower, upper) in &ranges {
            let Some(prefix) = key_prefix.get_scan_prefix(lower, upper.as_deref()) else {
                continue;
            };
            let keys = fixture.model.range(lower.clone()..).map(|(key, _)| key);
            for key in keys.take_while(|key| upper.as_ref().is_none_or(|upper| *key < upper)) {
                prop_assert_eq!(key_prefix.get_complete_prefix(key), Some(prefix));
                prop_assert!(table.may_contain_prefix(&HashedKey::new(prefix), Blocking).unwrap());
            }
        }
    }
}

#[test]
fn scan_prefix_is_found_for_ranges_within_one_prefix() {
    let get_prefix =
        |key_prefix: KeyPrefix, lower, upper: &[u8]| key_prefix.get_scan_prefix(lower, Some(upper));
    assert_eq!(
        get_prefix(KeyPrefix::Delimiter, b"a/", b"a0"),
        Some(&b"a/"[..])
    );
    assert_eq!(
        get_prefix(KeyPrefix::Delimiter, b"a/1/2", b"a/7"),
        Some(&b"a/"[..])
    );
    assert_eq!(
        get_prefix(KeyPrefix::Fixed(2), b"a\xff1", b"b"),
        Some(&b"a\xff"[..])
    );
    assert_eq!(get_prefix(KeyPrefix::Delimiter, b"a/", b"a0\0"), None);
    assert_eq!(get_prefix(KeyPrefix::Delimiter, b"a", b"a0"), None);
}

#[test]
fn reads_file_with_three_index_levels() {
    let rows = (0..6000).map(|index| {
        (
            [vec![b'k'; 100], generate_key(index)].concat(),
            (index, Some(generate_random_bytes(index, 1900))),
        )
    });
    let fixture = Fixture::build(rows.collect(), KeyPrefix::Delimiter);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    fixture.check_reads(&table, Blocking).unwrap();
}

#[test]
fn reads_blocks_with_hundreds_of_entries_at_every_key() {
    let rows = (0..3000_u64).map(|index| {
        let key = format!("{:x}/{}", index / 13 * 77, index % 13).into_bytes();
        let value = (index % 3 != 0).then(|| generate_text(index, index as usize % 4));
        (key, (index * 7919 % 3000, value))
    });
    check_seeks_at_every_key(rows.collect());
}

/// Histories of up to 120 events start anywhere in a block, and some span several blocks.
#[test]
fn reads_histories_with_overlapping_index_bounds_at_every_key() {
    let mut model = Model::new();
    for shipment in 0..1500_u64 {
        let event_count = if shipment % 50 == 0 {
            120
        } else {
            shipment % 19
        };
        let number = format!(
            "{:x}",
            shipment * 7919 % 5000 + shipment % 2 * 0x10_0000_0000
        );
        for event_index in 0..event_count {
            let version = (shipment * 31 + event_index * 7919) % 10_000;
            let length = if version % 701 == 0 { 5000 } else { 80 };
            let row = (version, Some(generate_random_bytes(version, length)));
            model.insert(format!("{number}/{version:05}").into_bytes(), row);
        }
        // This key has no complete prefix.
        model.extend((shipment % 7 == 0).then(|| (number.into_bytes(), (0, None))));
    }
    check_seeks_at_every_key(model);
}

fn check_seeks_at_every_key(model: Model) {
    let fixture = Fixture::build(model, KeyPrefix::Delimiter);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    for key in fixture.model.keys() {
        for key in [
            &key[..],
            &key[..key.len() - 1],
            &key[..key.len() / 2],
            &[key, &b"!"[..]].concat(),
        ] {
            assert_eq!(
                get_row(&table, key, Blocking).unwrap().as_ref(),
                fixture.model.get(key)
            );
            for (start, reverse) in [
                (Included(key), false),
                (Excluded(key), false),
                (Included(key), true),
                (Excluded(key), true),
            ] {
                let expected = match reverse {
                    true => fixture
                        .model
                        .range::<[u8], _>((Unbounded, start))
                        .next_back(),
                    false => fixture.model.range::<[u8], _>((start, Unbounded)).next(),
                };
                let cursor = table.scan(start, reverse, Blocking).unwrap();
                assert_eq!(
                    cursor.get_entry().map(|entry| entry.0),
                    expected.map(|row| &row.0[..])
                );
            }
        }
    }
    fixture.check_reads(&table, Blocking).unwrap();
}

#[test]
fn reads_large_values_between_small_ones() {
    let lengths = [10, (4 << 20) + 999, 0, 4 << 20, 4 << 20, 10];
    let rows = (0..).zip(lengths).map(|(index, length)| {
        (
            generate_key(index),
            (index, Some(generate_random_bytes(index, length))),
        )
    });
    let fixture = Fixture::build(rows.collect(), KeyPrefix::Delimiter);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    for key in fixture.model.keys() {
        check_reads_at(&table, &fixture.model, key);
    }
}

#[test]
fn filter_has_under_half_a_percent_false_positives() {
    let table = Fixture::with_rows(100_000, 0)
        .open(&BlockCache::new(LARGE_CACHE_BYTES))
        .unwrap();
    let false_positives = (100_000..300_000).filter(|&index| {
        table
            .may_contain(&HashedKey::new(&generate_key(index)), Blocking)
            .unwrap()
    });
    let false_positive_count = false_positives.count();
    assert!(
        false_positive_count < 1000,
        "false_positive_count={false_positive_count}"
    );
}

#[test]
fn text_is_compressed_and_other_values_do_not_grow() {
    let measure_length = |generate_value: fn(u64) -> Vec<u8>| {
        let rows =
            (0..4000).map(|index| (generate_key(index), (index, Some(generate_value(index)))));
        let fixture = Fixture::build(rows.collect(), KeyPrefix::Delimiter);
        let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
        fixture.check_reads(&table, Blocking).unwrap();
        fixture.info.length
    };
    let random_length = measure_length(|index| generate_random_bytes(index, 100));
    let text_length = measure_length(|index| generate_text(index, 100));
    let mixed_length = measure_length(|index| match index < 2000 {
        true => generate_text(index, 100),
        false => generate_random_bytes(index, 100),
    });
    assert!(random_length < 4000 * 122, "random_length={random_length}");
    assert!(text_length < random_length / 2, "text_length={text_length}");
    let expected_length = text_length.midpoint(random_length);
    assert!(
        mixed_length <= expected_length + 4096,
        "mixed_length={mixed_length}"
    );
}

#[test]
fn kinds_survive_compression_and_long_records() {
    let mut fixture = Fixture::with_rows(0, 0);
    let file_system = fixture.file_system.to_shared();
    let mut builder = SstableBuilder::create(&file_system, &fixture.path, KeyPrefix::None).unwrap();
    let generate_entry = |index: u64| {
        let text = generate_text(index, [0, 100, 1023, 1024, 9000][index as usize % 5]);
        let value = match index % 3 {
            0 => EntryValue::Put(text),
            1 => EntryValue::Merge(text),
            _ => EntryValue::Delete,
        };
        (generate_key(index), u64::MAX >> (index % 64), value)
    };
    for (key, version, value) in (0..300).map(generate_entry) {
        builder
            .add(&key, version, value.as_ref().map(Vec::as_slice))
            .unwrap();
    }
    fixture.info = builder.finish().unwrap();
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    let mut cursor = table.scan_sequentially(Unbounded).unwrap();
    for (key, version, value) in (0..300).map(generate_entry) {
        let value = value.as_ref().map(Vec::as_slice);
        assert_eq!(cursor.get_entry(), Some((&key[..], version, value)));
        cursor.advance().unwrap();
        let stored = table.get(&HashedKey::new(&key), Blocking).unwrap().unwrap();
        assert_eq!((stored.get_version(), stored.get_value()), (version, value));
    }
}

#[test]
fn padding_is_bounded_for_every_value_length() {
    for value_length in [200, 1400, 2100, 4100, 9000, 33_000] {
        let row_count = 4_000_000 / value_length as u64;
        let length = Fixture::with_rows(row_count, value_length).info.length;
        let entries_length = row_count * (value_length as u64 + 30);
        assert!(
            length < entries_length * 116 / 100,
            "value_length={value_length} length={length}"
        );
    }
}
