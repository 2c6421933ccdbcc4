//! Measures CPU time per operation and memory per row, for several key shapes.
//!
//! `cargo bench -p waybill-memtable [-- NAME]` runs the indexes whose name contains `NAME`.

mod indexes;
mod shapes;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::HashSet;
use std::hint::black_box;
use std::time::{Duration, Instant};

use mimalloc::MiMalloc;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};
use waybill_memtable::{Entry, MemtableWriter};

use crate::indexes::{Index, ShardedMap, SkipList};
use crate::shapes::{SHAPES, Shape};

const ROW_COUNT: usize = 500_000;
/// The rows of one table in a typical group commit.
const BATCH_ROW_COUNT: usize = 100;
const ROUND_COUNT: usize = 3;

thread_local!(static ALLOCATED_BYTES: Cell<isize> = const { Cell::new(0) });

struct CountingAllocator;

// SAFETY: both methods forward to mimalloc.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller's contract is unchanged.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller's contract is unchanged.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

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
        let entries = entries.map(|(key, lsn)| Entry {
            key,
            version: lsn,
            value,
            commit_lsn: lsn,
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

const COLUMNS: [&str; 8] = [
    "insert",
    "unbatched",
    "hit",
    "miss",
    "scan 10",
    "scan all",
    "drop",
    "bytes/row",
];

fn measure_index<I: Index>(workload: &Workload) -> [f64; 8] {
    let Workload {
        entries,
        present_keys,
        absent_keys,
        key_count,
    } = workload;
    let measure_inserts = |index: &mut I, batch_row_count| {
        measure_nanos(ROW_COUNT, || {
            entries
                .chunks(batch_row_count)
                .for_each(|batch| index.insert_batch(batch))
        })
    };
    let unbatched = measure_inserts(&mut I::default(), 1);
    // Lets the skip list's epoch collector finish, so that its frees are not counted below.
    (0..1000).for_each(|_| assert_eq!(SkipList::default().get(b""), None));
    let initial_bytes = ALLOCATED_BYTES.get();
    let mut index = I::default();
    let insert = measure_inserts(&mut index, BATCH_ROW_COUNT);
    let heap_bytes = (ALLOCATED_BYTES.get() - initial_bytes) as u64;
    let row_bytes = index.get_memory_bytes().unwrap_or(heap_bytes) as f64 / ROW_COUNT as f64;
    let hit = measure_nanos(ROW_COUNT, || {
        assert!(present_keys.iter().all(|key| index.get(key).is_some()))
    });
    let miss = measure_nanos(ROW_COUNT, || {
        assert!(absent_keys.iter().all(|key| index.get(key).is_none()))
    });
    let scan_starts = &absent_keys[..ROW_COUNT / 10];
    let scan = measure_nanos(scan_starts.len(), || {
        black_box(
            scan_starts
                .iter()
                .map(|key| index.scan_reverse(key, 10))
                .sum::<usize>(),
        );
    });
    let value_bytes = key_count * entries[0].value.unwrap_or_default().len();
    let scan_all = measure_nanos(*key_count, || assert_eq!(index.scan_all(), value_bytes));
    let drop = measure_nanos(ROW_COUNT, || drop(index));
    [
        insert, unbatched, hit, miss, scan, scan_all, drop, row_bytes,
    ]
}

/// Returns the elapsed nanoseconds per commit when `thread_count` threads apply one row to each
/// of the five ledger tables. The threads meet after each group, as publishing an LSN requires.
fn measure_apply<I: Index>(workloads: &[Workload], thread_count: usize) -> f64 {
    let barrier = std::sync::Barrier::new(thread_count);
    let start = Instant::now();
    let indexes = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|thread_index| {
            let barrier = &barrier;
            scope.spawn(move || {
                let tables = [0, 1, 2, 4, 3]
                    .into_iter()
                    .skip(thread_index)
                    .step_by(thread_count);
                let mut tables =
                    Vec::from_iter(tables.map(|table| (I::default(), &workloads[table].entries)));
                for first in (0..ROW_COUNT).step_by(BATCH_ROW_COUNT) {
                    for (index, entries) in &mut tables {
                        index.insert_batch(&entries[first..first + BATCH_ROW_COUNT]);
                    }
                    if thread_count > 1 {
                        barrier.wait();
                    }
                }
                tables
            })
        }));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join()))
    });
    let elapsed = start.elapsed();
    drop(indexes);
    elapsed.as_nanos() as f64 / ROW_COUNT as f64
}

type Candidate = (
    &'static str,
    fn(&Workload) -> [f64; 8],
    fn(&[Workload], usize) -> f64,
);

fn create_candidate<I: Index>(name: &'static str) -> Candidate {
    (name, measure_index::<I>, measure_apply::<I>)
}

/// Formats the median and the maximum.
fn format_samples(samples: impl Iterator<Item = f64>) -> String {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by(f64::total_cmp);
    format!(
        "{:.0} ({:.0})",
        samples[samples.len() / 2],
        samples[samples.len() - 1]
    )
}

fn main() {
    let name_filter = std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'));
    let mut candidates = vec![
        create_candidate::<MemtableWriter>("memtable"),
        create_candidate::<SkipList>("skip list"),
        create_candidate::<ShardedMap>("sharded map"),
    ];
    candidates.retain(|(name, ..)| name.contains(name_filter.as_deref().unwrap_or_default()));
    let workloads = SHAPES.each_ref().map(Workload::generate);

    println!("CPU ns per operation: median (maximum) of {ROUND_COUNT} rounds");
    println!("| shape | index | {} |", COLUMNS.join(" | "));
    for (shape, workload) in SHAPES.iter().zip(&workloads) {
        let measure_round =
            |_| Vec::from_iter(candidates.iter().map(|(_, measure, _)| measure(workload)));
        let rounds = Vec::from_iter((0..ROUND_COUNT).map(measure_round));
        for (index, (name, ..)) in candidates.iter().enumerate() {
            let cells = (0..COLUMNS.len())
                .map(|column| format_samples(rounds.iter().map(|round| round[index][column])));
            println!(
                "| {} | {name} | {} |",
                shape.name,
                Vec::from_iter(cells).join(" | ")
            );
        }
    }
    println!("Elapsed ns per commit of 5 rows");
    for thread_count in [1, 2, 4] {
        let measure_round = |_| {
            Vec::from_iter(
                candidates
                    .iter()
                    .map(|(.., measure)| measure(&workloads, thread_count)),
            )
        };
        let rounds = Vec::from_iter((0..ROUND_COUNT).map(measure_round));
        for (index, (name, ..)) in candidates.iter().enumerate() {
            println!(
                "| {thread_count} threads | {name} | {} |",
                format_samples(rounds.iter().map(|round| round[index]))
            );
        }
    }
}
