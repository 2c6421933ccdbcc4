//! Measures CPU time per operation and memory per row, for several key shapes.
//!
//! Run with `cargo bench -p waybill-memtable`.

mod shapes;

use std::collections::HashSet;
use std::hint::black_box;
use std::ops::Bound;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};
use waybill_entry::Concatenation;
use waybill_memtable::{Entry, MemtableWriter, SequenceNumber};

use crate::shapes::{SHAPES, Shape};

const ROW_COUNT: usize = 500_000;
/// The rows of one table in a typical group commit.
const BATCH_ROW_COUNT: usize = 100;
const ROUND_COUNT: usize = 5;
const COLUMNS: [&str; 7] = [
    "insert",
    "unbatched",
    "hit",
    "miss",
    "scan 10",
    "scan all",
    "bytes/row",
];

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Copies `keys` into one buffer, so that reading them in order causes no cache misses.
fn pack_keys<'a>(keys: impl Iterator<Item = &'a [u8]> + Clone) -> Vec<&'static [u8]> {
    let mut buffer = &*Vec::from_iter(keys.clone().flatten().copied()).leak();
    keys.map(|key| {
        buffer
            .split_off(..key.len())
            .expect("buffer holds all keys")
    })
    .collect()
}

struct Workload {
    entries: Vec<Entry<'static>>,
    present_keys: Vec<&'static [u8]>,
    absent_keys: Vec<&'static [u8]>,
    key_count: usize,
}

impl Workload {
    fn generate(shape: &Shape) -> Self {
        let mut random = SmallRng::seed_from_u64(1);
        let mut keys = Vec::from_iter(
            (0..ROW_COUNT as u64).map(|index| (shape.generate_key)(index, &mut random)),
        );
        let value = Some(&*vec![7; shape.value_length].leak());
        let entries = pack_keys(keys.iter().map(Vec::as_slice))
            .into_iter()
            .zip(1..);
        let entries = entries.map(|(key, sequence)| Entry {
            key,
            version: sequence,
            value: value.into(),
            sequence_number: SequenceNumber(sequence),
        });
        keys.shuffle(&mut random);
        let present_keys = pack_keys(keys.iter().map(Vec::as_slice));
        keys.iter_mut().for_each(|key| key.push(b'!'));
        Self {
            entries: entries.collect(),
            key_count: HashSet::<_>::from_iter(&present_keys).len(),
            present_keys,
            absent_keys: pack_keys(keys.iter().map(Vec::as_slice)),
        }
    }
}

/// Returns the CPU time of `operation` in nanoseconds, divided by `count`.
fn measure_nanos(count: usize, operation: impl FnOnce()) -> f64 {
    let get_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("is positive");
    let start = get_cpu_time();
    operation();
    (get_cpu_time() - start).as_nanos() as f64 / count as f64
}

/// Loads the end of the value, so that its cache miss is measured too.
fn read_entry(entry: Entry<'_>) {
    black_box(
        entry
            .value
            .into_bytes()
            .and_then(|value| value.last().copied()),
    );
}

fn measure_round(workload: &Workload) -> [f64; COLUMNS.len()] {
    let measure_inserts = |writer: &mut MemtableWriter, batch_row_count| {
        let batches = workload.entries.chunks(batch_row_count);
        measure_nanos(ROW_COUNT, || {
            batches.for_each(|batch| writer.insert_batch(batch))
        })
    };
    let unbatched = measure_inserts(&mut MemtableWriter::new(&Concatenation), 1);
    let mut writer = MemtableWriter::new(&Concatenation);
    let insert = measure_inserts(&mut writer, BATCH_ROW_COUNT);
    let memtable = writer.get_memtable();

    let measure_gets = |keys: &[&[u8]], expected_count| {
        let entries = keys
            .iter()
            .filter_map(|key| memtable.get(key, SequenceNumber::MAX));
        measure_nanos(keys.len(), || {
            assert_eq!(entries.map(read_entry).count(), expected_count)
        })
    };
    let hit = measure_gets(&workload.present_keys, ROW_COUNT);
    let miss = measure_gets(&workload.absent_keys, 0);

    let scan_starts = &workload.absent_keys[..ROW_COUNT / 10];
    let short_scan = measure_nanos(scan_starts.len(), || {
        for start in scan_starts {
            memtable
                .scan(Bound::Included(start), true, SequenceNumber::MAX)
                .take(10)
                .for_each(read_entry);
        }
    });
    let full_scan = measure_nanos(workload.key_count, || {
        let entries = memtable.scan(Bound::Unbounded, false, SequenceNumber::MAX);
        assert_eq!(entries.map(read_entry).count(), workload.key_count);
    });
    let row_bytes = memtable.get_memory_bytes() as f64 / ROW_COUNT as f64;
    [
        insert, unbatched, hit, miss, short_scan, full_scan, row_bytes,
    ]
}

fn main() {
    println!("CPU ns per operation: median (maximum) of {ROUND_COUNT} rounds");
    println!("| shape | {} |", COLUMNS.join(" | "));
    for shape in &SHAPES {
        let workload = Workload::generate(shape);
        let rounds = [(); ROUND_COUNT].map(|()| measure_round(&workload));
        print!("| {} |", shape.name);
        for column in 0..COLUMNS.len() {
            let mut samples = rounds.map(|round| round[column]);
            samples.sort_by(f64::total_cmp);
            print!(
                " {:.0} ({:.0}) |",
                samples[ROUND_COUNT / 2],
                samples[ROUND_COUNT - 1]
            );
        }
        println!();
    }
}
