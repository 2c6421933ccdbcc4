//! Extreme sizes, long histories and memory use.

use std::ops::Bound;

use waybill_entry::Concatenation;
use waybill_entry::EntryValue;
use waybill_memtable::{Entry, MemtableWriter, SequenceNumber};

fn create_entry<'a>(key: &'a [u8], value: &'a [u8], sequence_number: u64) -> Entry<'a> {
    Entry {
        key,
        version: sequence_number,
        value: EntryValue::Put(value),
        sequence_number: SequenceNumber(sequence_number),
    }
}

#[test]
fn empty_memtable_has_no_entries_and_no_arena() {
    let mut writer = MemtableWriter::new(&Concatenation);
    writer.insert_batch(&[]);
    let memtable = writer.get_memtable();
    assert_eq!(memtable.get(b"", SequenceNumber::MAX), None);
    assert_eq!(
        memtable
            .scan(Bound::Unbounded, true, SequenceNumber::MAX)
            .next(),
        None
    );
    assert_eq!(
        (memtable.get_key_count(), memtable.get_memory_bytes()),
        (0, 0)
    );
}

#[test]
fn keys_and_values_of_all_sizes_outlive_the_writer() {
    let bytes = Vec::from_iter((0..5 << 20).map(|index| (index % 251) as u8));
    let key_lengths = [0, 1, 7, 8, 9, 4095, 4096, 65_535];
    let value_lengths = [
        5 << 20,
        0,
        1000,
        (2 << 20) - 32,
        128 << 10,
        100_000,
        3,
        2 << 20,
    ];
    let entries = Vec::from_iter(key_lengths.into_iter().zip(value_lengths).map(
        |(key_length, value_length)| create_entry(&bytes[..key_length], &bytes[..value_length], 1),
    ));
    let mut writer = MemtableWriter::new(&Concatenation);
    writer.insert_batch(&entries);
    let memtable = writer.get_memtable().clone();
    drop(writer);

    assert!(
        memtable
            .scan(Bound::Unbounded, false, SequenceNumber(1))
            .eq(entries)
    );
    let value_bytes = value_lengths.iter().sum::<usize>() as u64;
    assert!((value_bytes..value_bytes + (1 << 20)).contains(&memtable.get_memory_bytes()));
}

/// A linear walk of the history would take 10^11 steps.
#[test]
fn every_version_of_a_hot_key_is_found() {
    let mut writer = MemtableWriter::new(&Concatenation);
    for index in 1..=500_000 {
        writer.insert(create_entry(b"depot", b"", 2 * index));
    }
    for max_sequence in 0..=1_000_001 {
        let found_sequence = writer
            .get_memtable()
            .get(b"depot", SequenceNumber(max_sequence))
            .map(|entry| entry.sequence_number.0);
        assert_eq!(
            found_sequence,
            (max_sequence >= 2).then_some(max_sequence & !1)
        );
    }
}

#[test]
#[should_panic(expected = "sequence_number=4 is below the previous sequence_number=5")]
fn decreasing_sequence_number_panics() {
    MemtableWriter::new(&Concatenation)
        .insert_batch(&[create_entry(b"a", b"", 5), create_entry(b"b", b"", 4)]);
}
