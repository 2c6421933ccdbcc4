//! Which keys a filter represents by their prefix, and what lookups of absent keys then cost.

mod common;

use common::{Fixture, LARGE_CACHE_BYTES};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_sstable::IoMode::Blocking;
use waybill_sstable::{BlockCache, HashedKey, KeyPrefix, Sstable};

const SHIPMENT_COUNT: u64 = 6000;
const EVENT_COUNT: u64 = 10;
const MIN_VERSION: u64 = 1000;
const END_VERSION: u64 = 1_000_000;

fn format_key(shipment: u64, suffix: u64) -> Vec<u8> {
    format!("{shipment:05}/{suffix:020}").into_bytes()
}

/// Opens a file of histories, in which `get_suffix` maps an event's index and version to its suffix.
/// Checks that every key and prefix is found.
fn open_histories(mut get_suffix: impl FnMut(u64, u64) -> u64) -> (Sstable, u64) {
    let (mut random, mut model) = (SmallRng::seed_from_u64(1), common::Model::new());
    for shipment in 0..SHIPMENT_COUNT {
        let mut versions =
            [(); EVENT_COUNT as usize].map(|()| random.random_range(MIN_VERSION..END_VERSION));
        versions.sort_unstable();
        for (index, version) in (0..).zip(versions) {
            model.insert(
                format_key(shipment, get_suffix(index, version)),
                (version, None),
            );
        }
    }
    let fixture = Fixture::build(model, KeyPrefix::Delimiter);
    let cache = BlockCache::new(LARGE_CACHE_BYTES);
    let table = fixture.open(&cache).unwrap();
    table.load_index_and_filter().unwrap();
    fixture.check_reads(&table, Blocking).unwrap();
    for key in fixture.model.keys() {
        assert!(
            table
                .may_contain_prefix(&HashedKey::new(&key[..6]), Blocking)
                .unwrap()
        );
        assert!(
            table
                .prefetch_filter(&HashedKey::new(key))
                .unwrap()
                .admits_key()
        );
    }
    (table, cache.get_pinned_bytes())
}

#[track_caller]
fn assert_rejects_suffix(table: &Sstable, suffix: u64) {
    let is_admitted = |&shipment: &u64| {
        let key = format_key(shipment, suffix);
        table.may_contain(&HashedKey::new(&key), Blocking).unwrap()
    };
    let admitted_count = (0..SHIPMENT_COUNT).filter(is_admitted).count() as u64;
    assert!(
        admitted_count < SHIPMENT_COUNT / 100,
        "admitted_count={admitted_count}"
    );
}

#[test]
fn keys_with_time_ordered_suffixes_take_a_fraction_of_the_memory() {
    let (table, ordered_bytes) = open_histories(|_, version| version);
    let (_, unordered_bytes) = open_histories(|_, version| version * 7919 % END_VERSION);
    assert!(
        ordered_bytes < unordered_bytes / 3,
        "{ordered_bytes} of {unordered_bytes}"
    );
    assert_rejects_suffix(&table, END_VERSION);
    assert_rejects_suffix(&table, MIN_VERSION - 1);
}

#[test]
fn imported_histories_take_as_little_memory_although_their_versions_are_lost() {
    let (_, ordered_bytes) = open_histories(|_, version| version);
    let (mut random, mut first_suffix) = (SmallRng::seed_from_u64(3), 0);
    let (table, imported_bytes) = open_histories(|index, _| {
        if index == 0 {
            first_suffix = random.random_range(MIN_VERSION..END_VERSION * 9 / 10);
        }
        first_suffix + index * END_VERSION / 100
    });
    assert!(
        imported_bytes <= ordered_bytes * 5 / 4,
        "{imported_bytes} for {ordered_bytes}"
    );
    assert_rejects_suffix(&table, END_VERSION);
}

#[test]
fn suffixes_from_wrong_clocks_do_not_admit_new_or_old_keys() {
    let (table, _) = open_histories(|_, version| match version % 500 {
        0 => version % 7,
        1 => u64::MAX - version,
        _ => version,
    });
    assert_rejects_suffix(&table, END_VERSION);
    assert_rejects_suffix(&table, MIN_VERSION - 1);
}

#[test]
fn absent_random_suffixes_and_sequence_numbers_are_rejected() {
    let mut random = SmallRng::seed_from_u64(2);
    assert_rejects_suffix(&open_histories(|_, _| random.random()).0, u64::MAX / 2);
    assert_rejects_suffix(&open_histories(|index, _| 2 * index).0, EVENT_COUNT + 1);
}

#[test]
fn key_without_a_suffix_begins_its_prefix() {
    let mut model = common::Model::new();
    for shipment in 0..SHIPMENT_COUNT {
        model.insert(format!("{shipment:05}/").into_bytes(), (MIN_VERSION, None));
        // Only the first shipment lacks such a key, and it has the highest suffix.
        let suffix = END_VERSION - shipment;
        model.insert(format_key(shipment, suffix), (MIN_VERSION, None));
    }
    model.pop_first();
    let fixture = Fixture::build(model, KeyPrefix::Delimiter);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    fixture.check_reads(&table, Blocking).unwrap();
}
