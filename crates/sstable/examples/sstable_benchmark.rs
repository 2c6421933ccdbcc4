//! Measures building and reading files with the row shapes of the shipment ledger.
//!
//! Usage: `cargo run --release --example sstable_benchmark -- DIRECTORY [build|probe|hot|read] [text]`
//!
//! Values are random bytes, or words with `text`. Times are thread CPU time per operation, including
//! the kernel and the generation of the key.

use std::hint::black_box;
use std::ops::Bound::{Excluded, Unbounded};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use waybill_entry::EntryValue;
use waybill_sstable::IoMode::Blocking;
use waybill_sstable::{BlockCache, HashedKey, KeyPrefix, Sstable, SstableBuilder, SstableInfo};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EVENTS_PER_SHIPMENT: u64 = 16;
const LARGE_CACHE_BYTES: u64 = 2 << 30;
const MAX_KEY_BYTES: usize = 35;
/// The number of distinct values, which is too many for a codec to exploit.
const VALUE_COUNT: usize = 4096;
const WORDS: &str = "parcel depot arrived departed sorted delivered recipient sender Amsterdam \
    Berlin Rotterdam Hamburg Stationsweg signature required fragile customs cleared express pallet";

#[derive(Clone, Copy, Debug)]
enum Shape {
    Counters,
    Shipments,
    Events,
}

impl Shape {
    fn get_row_count(self) -> u64 {
        match self {
            Self::Counters => 2_000_000,
            Self::Shipments | Self::Events => 1_000_000,
        }
    }

    fn get_value_length(self) -> usize {
        match self {
            Self::Counters => 8,
            Self::Shipments => 177,
            Self::Events => 102,
        }
    }

    /// Returns the key of row `index`. Keys ascend, and look random below their leading bits.
    fn generate_key(self, index: u64, buffer: &mut [u8; MAX_KEY_BYTES]) -> &[u8] {
        let rank = match self {
            Self::Events => index - index % EVENTS_PER_SHIPMENT,
            _ => index,
        };
        let id = rank * (u64::MAX / self.get_row_count())
            + (rank.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24);
        if let Self::Counters = self {
            buffer[..16].copy_from_slice(&(u128::from(id) << 64 | u128::from(index)).to_be_bytes());
            return &buffer[..16];
        }
        buffer[..2].copy_from_slice(b"SP");
        write_hex(&mut buffer[2..18], id);
        buffer[18] = b'/';
        write_hex(&mut buffer[19..], (1 << 60) + get_version(index) * 1000);
        &buffer[..if let Self::Events = self { 35 } else { 18 }]
    }

    fn generate_value(self, is_text: bool, random: &mut SmallRng) -> Vec<u8> {
        let words: Vec<&str> = WORDS.split(' ').collect();
        let mut value = Vec::new();
        while value.len() < self.get_value_length() {
            match (is_text, random.random_ratio(1, 4)) {
                (false, _) => value.push(random.random()),
                (true, true) => value.extend(format!("{} ", random.random::<u16>()).bytes()),
                (true, false) => {
                    value.extend(words[random.random_range(0..words.len())].bytes());
                    value.push(b' ');
                }
            }
        }
        value.truncate(self.get_value_length());
        value
    }
}

/// Returns the version of row `index`. It ascends within a shipment, over 16 million commits.
fn get_version(index: u64) -> u64 {
    let jitter = index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 44;
    (1 << 32) + ((index % EVENTS_PER_SHIPMENT) << 20) + jitter
}

fn write_hex(digits: &mut [u8], number: u64) {
    for (position, digit) in digits.iter_mut().enumerate() {
        *digit = b"0123456789ABCDEF"[(number >> (60 - 4 * position)) as usize % 16];
    }
}

/// Returns the CPU time of `run` in nanoseconds.
fn measure_cpu_time(run: impl FnOnce()) -> f64 {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    run();
    let elapsed = clock_gettime(ClockId::ThreadCPUTime) - start;
    elapsed.tv_sec as f64 * 1e9 + elapsed.tv_nsec as f64
}

/// Prints the mean time of `operation` when `thread_count` threads call it `call_count` times each.
fn report_time(
    label: &str,
    thread_count: u64,
    call_count: u64,
    operation: impl Fn(&mut SmallRng) + Sync,
) {
    let run_thread = || {
        let mut random = SmallRng::from_os_rng();
        measure_cpu_time(|| (0..call_count).for_each(|_| operation(&mut random)))
    };
    let total: f64 = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .sum()
    });
    println!(
        "{label}, {thread_count} threads: {:.0} ns",
        total / (thread_count * call_count) as f64
    );
}

struct TestFile {
    shape: Shape,
    file_system: SharedFileSystem,
    path: PathBuf,
    info: SstableInfo,
}

impl TestFile {
    fn build(directory: &Path, shape: Shape, is_text: bool) -> Self {
        let file_system: SharedFileSystem = Arc::new(OsFileSystem);
        let path = directory.join(format!("{shape:?}"));
        let mut buffer = [0; MAX_KEY_BYTES];
        let row_count = shape.get_row_count();
        let mut keys = Vec::new();
        (0..row_count).for_each(|index| keys.extend(shape.generate_key(index, &mut buffer)));
        let mut random = SmallRng::seed_from_u64(0);
        let values: Vec<Vec<u8>> = (0..VALUE_COUNT)
            .map(|_| shape.generate_value(is_text, &mut random))
            .collect();
        let key_prefix = match shape {
            Shape::Counters => KeyPrefix::None,
            _ => KeyPrefix::Delimiter,
        };
        let mut info = SstableInfo::default();
        let time = measure_cpu_time(|| {
            let mut builder = SstableBuilder::create(&file_system, &path, key_prefix).unwrap();
            for (key, index) in keys.chunks(keys.len() / row_count as usize).zip(0..) {
                let value = EntryValue::Put(&values[index as usize % VALUE_COUNT][..]);
                builder.add(key, get_version(index), value).unwrap();
            }
            info = builder.finish().unwrap();
        });
        let [time, length] = [time, info.length as f64].map(|total| total / row_count as f64);
        println!("{shape:?} build: {time:.0} ns");
        println!("{shape:?} size: {length:.1} bytes");
        Self {
            shape,
            file_system,
            path,
            info,
        }
    }

    fn open(&self, cache: &Arc<BlockCache>) -> Sstable {
        let table = Sstable::open(&self.file_system, &self.path, self.info.clone(), cache).unwrap();
        table.load_index_and_filter().unwrap();
        table
    }

    /// Reads row `index`, or the ten newest events of its shipment, and checks the versions.
    fn read_row(&self, table: &Sstable, index: u64) {
        let mut buffer = [0; MAX_KEY_BYTES];
        let key = self.shape.generate_key(index, &mut buffer);
        let Shape::Events = self.shape else {
            let stored = table.get(&HashedKey::new(key), Blocking).unwrap();
            let stored = stored.unwrap();
            black_box(stored.get_value().into_bytes().unwrap().to_vec());
            return assert_eq!(stored.get_version(), get_version(index));
        };
        assert!(
            table
                .may_contain_prefix(&HashedKey::new(&key[..19]), Blocking)
                .unwrap()
        );
        buffer[18] += 1;
        let mut cursor = table.scan(Excluded(&buffer[..19]), true, Blocking).unwrap();
        for index in (0..(index + 1).next_multiple_of(EVENTS_PER_SHIPMENT))
            .rev()
            .take(10)
        {
            let (_, version, value) = cursor.get_entry().unwrap();
            black_box(value.into_bytes().unwrap().to_vec());
            assert_eq!(version, get_version(index));
            cursor.advance().unwrap();
        }
    }

    /// Returns a row index with Zipf's distribution of exponent 1, scattered over the file.
    fn choose_skewed_row(&self, random: &mut SmallRng) -> u64 {
        let row_count = self.shape.get_row_count();
        let magnitude = 1u64 << random.random_range(0..=row_count.ilog2());
        random.random_range(magnitude..2 * magnitude) * 1_000_003 % row_count
    }

    fn measure_sequential_scan(&self) {
        let cache = BlockCache::new(LARGE_CACHE_BYTES);
        let table = self.open(&cache);
        let pinned_bytes = cache.get_pinned_bytes() as f64 / self.info.entry_count as f64;
        println!("{:?} index and filter: {pinned_bytes:.2} bytes", self.shape);
        let time = measure_cpu_time(|| {
            let mut cursor = table.scan_sequentially(Unbounded).unwrap();
            while black_box(cursor.get_entry()).is_some() {
                cursor.advance().unwrap();
            }
        });
        println!(
            "{:?} sequential scan: {:.0} ns",
            self.shape,
            time / self.info.entry_count as f64
        );
    }

    /// Opens the file 25 times, which gives the memory footprint of 25 files.
    fn measure_probes(&self) {
        let cache = BlockCache::new(LARGE_CACHE_BYTES);
        let tables: Vec<_> = (0..25).map(|_| self.open(&cache)).collect();
        for uses_prefetch in [false, true] {
            let label = format!("25 absent keys, prefetch={uses_prefetch}");
            report_time(&label, 1, 200_000, |random| {
                let keys: [[u8; 16]; 25] =
                    std::array::from_fn(|_| random.random::<u128>().to_le_bytes());
                let keys = keys.each_ref().map(|key| HashedKey::new(key));
                let probes = tables.iter().zip(&keys);
                if uses_prefetch {
                    probes
                        .clone()
                        .for_each(|(table, key)| _ = table.prefetch_filter(key));
                    waybill_prefetch::issue_deferred_prefetches();
                }
                probes
                    .for_each(|(table, key)| assert!(table.get(key, Blocking).unwrap().is_none()));
            });
        }
        let matches = (0..1_000_000u32).filter(|key| {
            tables[0]
                .may_contain(&HashedKey::new(&key.to_le_bytes()), Blocking)
                .unwrap()
        });
        println!("false positives: {:.3} %", matches.count() as f64 / 1e4);
    }

    /// Reads so few rows that they stay in the CPU cache.
    fn measure_hot_reads(&self) {
        let table = self.open(&BlockCache::new(LARGE_CACHE_BYTES));
        report_time(
            &format!("{:?} read, 100 rows", self.shape),
            1,
            2_000_000,
            |random| {
                self.read_row(&table, random.random_range(0..100) * 9973);
            },
        );
    }

    fn measure_reads(&self) {
        let shape = self.shape;
        let row_count = shape.get_row_count();
        for cache_mib in [2048, 48] {
            let cache = BlockCache::new(cache_mib << 20);
            let mut table = self.open(&cache);
            let label = format!("{shape:?} read, {cache_mib} MiB cache");
            report_time(&format!("{label}, new file, skewed"), 1, 50_000, |random| {
                self.read_row(&table, self.choose_skewed_row(random));
            });
            println!(
                "{label}, new file, memory: {} MiB",
                (cache.get_extent_bytes() + cache.get_pinned_bytes()) >> 20
            );
            table = self.open(&cache);
            (0..row_count).for_each(|index| self.read_row(&table, index));
            for thread_count in [1, 8] {
                report_time(
                    &format!("{label}, uniform"),
                    thread_count,
                    300_000,
                    |random| {
                        self.read_row(&table, random.random_range(0..row_count));
                    },
                );
                report_time(
                    &format!("{label}, skewed"),
                    thread_count,
                    300_000,
                    |random| {
                        self.read_row(&table, self.choose_skewed_row(random));
                    },
                );
            }
        }
    }
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let parent = arguments
        .next()
        .expect("usage: DIRECTORY [build|probe|hot|read] [text]");
    let directory = tempfile::tempdir_in(parent).unwrap();
    let selection = arguments.next();
    let is_text = arguments.next().is_some_and(|argument| argument == "text");
    let is_selected = |name| {
        selection
            .as_deref()
            .is_none_or(|selection| selection == name)
    };
    let build_file = |shape| TestFile::build(directory.path(), shape, is_text);
    if is_selected("build") {
        for shape in [Shape::Counters, Shape::Shipments, Shape::Events] {
            build_file(shape).measure_sequential_scan();
        }
    }
    if is_selected("probe") {
        build_file(Shape::Counters).measure_probes();
    }
    if is_selected("hot") {
        build_file(Shape::Shipments).measure_hot_reads();
        build_file(Shape::Events).measure_hot_reads();
    }
    if is_selected("read") {
        build_file(Shape::Shipments).measure_reads();
        build_file(Shape::Events).measure_reads();
    }
}
