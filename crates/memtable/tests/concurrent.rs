//! Reads while the writer inserts. Miri checks the memory orderings:
//! `cargo +nightly miri test -p waybill-memtable --test concurrent --test model`.

use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_entry::Concatenation;
use waybill_memtable::{Entry, Memtable, MemtableWriter, SequenceNumber};

const LAST_SEQUENCE: u64 = if cfg!(miri) { 120 } else { 300_000 };
const READER_COUNT: u64 = 3;
const SCAN_LIMIT: usize = if cfg!(miri) { 4 } else { 40 };

/// The batches of several writers are long enough for their threads to overlap.
const PARALLEL_BATCH_LENGTH: usize = if cfg!(miri) { 40 } else { 2000 };

fn check_concurrent_reads(generate_key: impl Fn(u64) -> Vec<u8>) {
    let keys = Vec::from_iter((1..=LAST_SEQUENCE).map(generate_key));
    check_reads_during_inserts(&keys, 1, 5);
    check_reads_during_inserts(&keys, 4, PARALLEL_BATCH_LENGTH);
}

/// Inserts one key per sequence number and publishes the sequence numbers, while readers check the published ones.
fn check_reads_during_inserts(keys: &[Vec<u8>], writer_count: usize, batch_length: usize) {
    let entries = Vec::from_iter(keys.iter().zip(1..).map(|(key, sequence)| Entry {
        key,
        version: sequence,
        value: (sequence % 7 != 0).then_some(&key[..]).into(),
        sequence_number: SequenceNumber(sequence),
    }));
    let mut sorted_entries = entries.clone();
    sorted_entries.sort_by_key(|entry| entry.key);
    let histories = Vec::from_iter(sorted_entries.chunk_by(|left, right| left.key == right.key));

    let mut writer = MemtableWriter::new(&Concatenation);
    let memtable = writer.get_memtable().clone();
    let published_sequence = AtomicU64::new(0);
    thread::scope(|scope| {
        for seed in 0..READER_COUNT {
            let (memtable, published_sequence) = (&memtable, &published_sequence);
            let (keys, histories) = (&keys, &histories);
            scope.spawn(move || {
                let mut random = SmallRng::seed_from_u64(seed);
                let mut max_sequence = 0;
                while max_sequence < LAST_SEQUENCE {
                    max_sequence = published_sequence.load(Ordering::Acquire);
                    // The keys around `max_sequence` are in the nodes that the writer is changing.
                    let index = (max_sequence + random.random_range(0..16)).saturating_sub(8);
                    let key = &keys[index.min(LAST_SEQUENCE - 1) as usize];
                    check_snapshot(memtable, histories, key, max_sequence);
                }
            });
        }
        // Releases the readers even if the writer panics.
        let _guard = PublishOnDrop(&published_sequence);
        for batch in entries.chunks(batch_length) {
            thread::scope(|scope| {
                let mut partitions = writer.split_batch(batch, writer_count);
                let own_partition = partitions.next();
                for partition in partitions {
                    scope.spawn(|| partition.insert(&|_| false));
                }
                own_partition
                    .expect("the batch has entries")
                    .insert(&|_| false);
            });
            published_sequence.store(batch[batch.len() - 1].sequence_number.0, Ordering::Release);
        }
    });
    let newest_entries = histories.iter().map(|history| history[history.len() - 1]);
    assert!((newest_entries.clone()).eq(memtable.scan(
        Bound::Unbounded,
        false,
        SequenceNumber::MAX
    )));
    for entry in newest_entries {
        assert_eq!(memtable.get(entry.key, SequenceNumber::MAX), Some(entry));
    }
    assert_eq!(memtable.get_key_count(), histories.len() as u64);
}

struct PublishOnDrop<'a>(&'a AtomicU64);

impl Drop for PublishOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(LAST_SEQUENCE, Ordering::Release);
    }
}

/// `histories` holds the entries of each key in sequence number order, sorted by key.
fn check_snapshot(memtable: &Memtable, histories: &[&[Entry]], key: &[u8], max_sequence: u64) {
    fn find_visible<'a>(history: &[Entry<'a>], max_sequence: u64) -> Option<Entry<'a>> {
        let visible_count =
            history.partition_point(|entry| entry.sequence_number.0 <= max_sequence);
        history[..visible_count].last().copied()
    }
    let index = histories.partition_point(|history| history[0].key < key);
    let expected = find_visible(histories[index], max_sequence);
    assert_eq!(
        memtable.get(key, SequenceNumber(max_sequence)),
        expected,
        "max_sequence={max_sequence}"
    );
    let newest_sequence = memtable
        .get(key, SequenceNumber::MAX)
        .map(|entry| entry.sequence_number.0);
    assert!(
        newest_sequence >= expected.map(|entry| entry.sequence_number.0),
        "max_sequence={max_sequence}"
    );

    let window = index.saturating_sub(SCAN_LIMIT)..histories.len().min(index + SCAN_LIMIT);
    let key_range = histories[window.start][0].key..=histories[window.end - 1][0].key;
    let expected = Vec::from_iter(
        histories[window]
            .iter()
            .filter_map(|history| find_visible(history, max_sequence)),
    );
    for (start, reverse) in [(key_range.start(), false), (key_range.end(), true)] {
        let scan = memtable.scan(
            Bound::Included(start),
            reverse,
            SequenceNumber(max_sequence),
        );
        let mut actual = Vec::from_iter(scan.take_while(|entry| key_range.contains(&entry.key)));
        if reverse {
            actual.reverse();
        }
        assert_eq!(
            actual, expected,
            "reverse={reverse} max_sequence={max_sequence}"
        );
    }
}

#[test]
fn snapshots_are_exact_during_random_inserts() {
    check_concurrent_reads(|sequence| {
        sequence
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .to_be_bytes()
            .into()
    });
}

#[test]
fn snapshots_are_exact_during_ascending_inserts() {
    check_concurrent_reads(|sequence| format!("warehouse/north/{sequence:012}").into());
}

#[test]
fn snapshots_are_exact_during_updates_and_splits_of_the_same_leaves() {
    check_concurrent_reads(|sequence| format!("{:06}", sequence / 8 + sequence * 7 % 23).into());
}
