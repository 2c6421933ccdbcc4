//! Compares the memtable with a `BTreeMap` that keeps every entry.

use std::collections::BTreeMap;
use std::ops::Bound;

use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use waybill_entry::Concatenation;
use waybill_memtable::{Entry, KeyHash, Memtable, MemtableWriter, SequenceNumber};

/// Every entry of each key, oldest first.
#[derive(Default)]
struct Model<'a>(BTreeMap<&'a [u8], Vec<Entry<'a>>>);

fn find_visible<'a>(history: &[Entry<'a>], max_sequence: u64) -> Option<Entry<'a>> {
    history
        .iter()
        .rfind(|entry| entry.sequence_number.0 <= max_sequence)
        .copied()
}

impl Model<'_> {
    fn check_get(&self, memtable: &Memtable, key: &[u8], max_sequence: u64) {
        let expected = self
            .0
            .get(key)
            .and_then(|history| find_visible(history, max_sequence));
        let stepped = memtable
            .begin_search(key, KeyHash::new(key))
            .and_then(|mut search| {
                while search.advance() {}
                search.finish(SequenceNumber(max_sequence))
            });
        assert_eq!(
            [memtable.get(key, SequenceNumber(max_sequence)), stepped],
            [expected; 2],
            "key={key:?} max_sequence={max_sequence}"
        );
    }

    fn check_scans(
        &self,
        memtable: &Memtable,
        start: Bound<&[u8]>,
        max_sequence: u64,
        limit: usize,
    ) {
        let forward = self.0.range::<[u8], _>((start, Bound::Unbounded));
        let backward = self.0.range::<[u8], _>((Bound::Unbounded, start)).rev();
        let ranges: [Box<dyn Iterator<Item = _>>; 2] = [Box::new(forward), Box::new(backward)];
        for (range, reverse) in ranges.into_iter().zip([false, true]) {
            let expected = range.filter_map(|(_, history)| find_visible(history, max_sequence));
            let expected = Vec::from_iter(expected.take(limit));
            let context = format!("start={start:?} reverse={reverse} max_sequence={max_sequence}");
            let entries = memtable
                .scan(start, reverse, SequenceNumber(max_sequence))
                .take(limit);
            assert_eq!(Vec::from_iter(entries), expected, "{context}");

            let end = expected.last().map(|entry| entry.key);
            let entries = memtable
                .begin_scan(start, end, reverse, SequenceNumber(max_sequence))
                .finish();
            assert_eq!(
                Vec::from_iter(entries.take(limit)),
                expected,
                "{context} end={end:?}"
            );
        }
    }
}

/// Writes `keys` in order, in batches of random sizes, and checks reads between and after them.
fn check_against_model(keys: &[Vec<u8>], seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let value_bytes: [u8; 40] = random.random();
    let mut last_sequence = 0;
    let entries = Vec::from_iter(keys.iter().zip(0..).map(|(key, version)| {
        last_sequence += random.random_range(0..3);
        let value = random
            .random_bool(0.8)
            .then(|| &value_bytes[random.random_range(0..=40)..]);
        Entry {
            key,
            version,
            value: value.into(),
            sequence_number: SequenceNumber(last_sequence),
        }
    }));

    let (mut writer, mut model) = (MemtableWriter::new(&Concatenation), Model::default());
    let mut remaining = &entries[..];
    while !remaining.is_empty() {
        let batch;
        (batch, remaining) = remaining.split_at(random.random_range(1..=remaining.len().min(70)));
        let mut partitions = Vec::from_iter(writer.split_batch(batch, random.random_range(1..=5)));
        partitions.shuffle(&mut random);
        for partition in partitions {
            partition.insert(&|_| false);
        }
        for entry in batch {
            model.0.entry(entry.key).or_default().push(*entry);
        }
        let key = &keys[random.random_range(0..keys.len())];
        model.check_get(writer.get_memtable(), key, u64::MAX);
        model.check_scans(writer.get_memtable(), Bound::Included(key), u64::MAX, 3);
    }

    let memtable = writer.get_memtable();
    assert_eq!(memtable.get_key_count(), model.0.len() as u64);
    for max_sequence in [0, last_sequence / 2, u64::MAX] {
        model.check_scans(memtable, Bound::Unbounded, max_sequence, usize::MAX);
    }
    for entry in &entries {
        model.check_get(memtable, entry.key, entry.sequence_number.0);
        let truncated = &entry.key[..random.random_range(0..=entry.key.len())];
        let extended = [truncated, &[[0, 0x35, 0xff][random.random_range(0..3)]]].concat();
        let key = [entry.key, truncated, &extended][random.random_range(0..3)];
        let max_sequence = random.random_range(last_sequence / 8..=last_sequence);
        model.check_get(memtable, key, max_sequence);
        let start = if random.random() {
            Bound::Included(key)
        } else {
            Bound::Excluded(key)
        };
        model.check_scans(memtable, start, max_sequence, 3);
    }
}

fn check_generated_keys(mut generate_key: impl FnMut(u64, &mut SmallRng) -> Vec<u8>) {
    let key_count = if cfg!(miri) { 150 } else { 30_000 };
    let mut random = SmallRng::seed_from_u64(1);
    let keys = Vec::from_iter((0..key_count).map(|index| generate_key(index, &mut random)));
    check_against_model(&keys, 2);
}

fn generate_tracking_number(random: &mut SmallRng) -> String {
    let shipment_index: u64 = random.random_range(0..5_000) >> random.random_range(0..8);
    format!(
        "SP{:016X}",
        shipment_index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    )
}

#[test]
fn random_binary_keys_match_model() {
    check_generated_keys(|_, random| random.random::<[u8; 16]>().to_vec());
}

#[test]
fn repeated_tracking_numbers_match_model() {
    check_generated_keys(|_, random| generate_tracking_number(random).into());
}

#[test]
fn ascending_suffixes_of_many_prefixes_match_model() {
    check_generated_keys(|index, random| {
        format!("{}/{index:016x}", generate_tracking_number(random)).into()
    });
}

#[test]
fn ascending_keys_with_long_prefix_match_model() {
    check_generated_keys(|index, _| format!("warehouse/europe/north/{index:020}").into());
}

#[test]
fn descending_keys_with_long_prefix_match_model() {
    check_generated_keys(|index, _| {
        format!("warehouse/europe/north/{:020}", u64::MAX - index).into()
    });
}

#[test]
fn keys_with_shrinking_common_prefix_match_model() {
    check_generated_keys(|index, random| {
        let prefix = vec![b'm'; 300 - index as usize / 100];
        [prefix, random.random::<[u8; 2]>().to_vec()].concat()
    });
}

/// Keys of few distinct bytes, which are often prefixes of each other and have equal heads.
fn generate_similar_keys() -> impl Strategy<Value = Vec<Vec<u8>>> {
    let run = (prop::sample::select(&[0u8, 1, 0xff][..]), 1..12usize);
    let key = prop::collection::vec(run, 0..5).prop_map(|runs| {
        runs.into_iter()
            .flat_map(|(byte, length)| vec![byte; length])
            .collect()
    });
    prop::collection::vec(key, 0..1_000)
}

proptest! {
    #[test]
    #[cfg_attr(miri, ignore = "slow")]
    fn similar_keys_match_model(
        mut keys in generate_similar_keys(),
        sorted_count in 0..1_000usize,
        is_reversed: bool,
        seed: u64,
    ) {
        let sorted_count = sorted_count.min(keys.len());
        keys[..sorted_count].sort();
        if is_reversed {
            keys[..sorted_count].reverse();
        }
        check_against_model(&keys, seed);
    }
}
