//! Loads 2 million shipments and 4 million scan commits into one store, and prints the process CPU
//! time of its checkpoints and reads. Reads run with empty memtables and a warm page cache.
//!
//! Every engine gets the same rows and checkpoints, so every run must print the same digest.

mod rocksdb;
mod waybill;
mod workload;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use rustix::time::{ClockId, clock_gettime};

use crate::workload::{COMMIT_IDS, EVENTS, Row, SHIPMENT_COUNT, SHIPMENTS, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About 192 MiB of memtables, the store's default.
const CHECKPOINT_COMMIT_COUNT: u64 = 200_000;
const CHECKPOINT_COUNT: u64 = 20;
/// The number of runs varies from one checkpoint to the next, so reads are averaged over several.
const READ_CHECKPOINTS: [u64; 3] = [14, 17, 20];
const READ_COUNT: usize = 50_000;
const WARM_UP_COUNT: usize = 100_000;
const EVENT_LIMIT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum EngineName {
    Waybill,
    /// RocksDB with leveled compaction.
    Leveled,
    /// RocksDB with universal (tiered) compaction.
    Universal,
}

#[derive(Debug, Parser)]
struct Arguments {
    engine: EngineName,
    /// Must not exist. Removed at the end.
    directory: PathBuf,
    /// The size of the block cache.
    #[arg(long, default_value_t = 2048)]
    cache_mib: u64,
    /// RocksDB: compress blocks.
    #[arg(long)]
    lz4: bool,
    /// RocksDB: keep indexes and filters in the block cache, in partitions, as Waybill always does.
    #[arg(long)]
    partitioned: bool,
}

trait Engine: Sized {
    fn open(arguments: &Arguments, directory: &Path) -> Result<Self>;
    fn write_rows(&mut self, rows: &[Row]);
    /// Flushes all memtables, then compacts until no work remains.
    fn checkpoint(&mut self) -> Result<()>;
    /// Returns 0 for an absent row.
    fn get_digest(&self, table: u32, key: &[u8]) -> Result<u64>;
    /// Returns the sum of the digests of the last [`EVENT_LIMIT`] events in one prefix.
    fn scan_newest_events(&self, lower: &[u8], upper: &[u8]) -> Result<u64>;
    fn count_runs(&self) -> Result<Vec<usize>>;
}

fn get_row_digest(version: u64, value: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(value, version) >> 32
}

fn get_cpu_micros() -> f64 {
    let time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("is positive");
    time.as_secs_f64() * 1e6
}

fn read_written_bytes() -> Result<u64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let value = counters
        .lines()
        .find_map(|line| line.strip_prefix("wchar: "));
    Ok(value.context("no wchar in /proc/self/io")?.parse()?)
}

fn read_tracking(engine: &impl Engine, key: &[u8]) -> Result<u64> {
    let events = engine.scan_newest_events(&[key, b"/"].concat(), &[key, b"0"].concat())?;
    Ok(engine.get_digest(SHIPMENTS, key)? + events)
}

type ReadKind<E> = (
    &'static str,
    fn(&mut Workload) -> Vec<u8>,
    fn(&E, &[u8]) -> Result<u64>,
);

fn run_benchmark<E: Engine>(arguments: &Arguments) -> Result<()> {
    let read_kinds: [ReadKind<E>; 5] = [
        (
            "hit_us",
            |workload| workload.generate_tracking_number(0.8),
            |engine, key| engine.get_digest(SHIPMENTS, key),
        ),
        (
            "event_miss_us",
            Workload::generate_event_key,
            |engine, key| engine.get_digest(EVENTS, key),
        ),
        ("id_miss_us", Workload::generate_commit_id, |engine, key| {
            engine.get_digest(COMMIT_IDS, key)
        }),
        (
            "tracking_zipf_us",
            |workload| workload.generate_tracking_number(0.99),
            |engine, key| read_tracking(engine, key),
        ),
        (
            "tracking_uniform_us",
            |workload| workload.generate_tracking_number(0.0),
            |engine, key| read_tracking(engine, key),
        ),
    ];
    let mut engine = E::open(arguments, &arguments.directory)?;
    let mut workload = Workload::new();
    for first in (0..SHIPMENT_COUNT).step_by(1000) {
        engine.write_rows(&Vec::from_iter(
            (first..first + 1000).map(|index| workload.generate_shipment(index)),
        ));
    }
    engine.checkpoint()?;

    let initial_bytes = read_written_bytes()?;
    let (mut checkpoint_micros, mut read_micros, mut digest) = (0.0, [0.0; 5], 0u64);
    let mut run_counts = Vec::new();
    for checkpoint_number in 1..=CHECKPOINT_COUNT {
        for _ in 0..CHECKPOINT_COMMIT_COUNT / 200 {
            engine.write_rows(&Vec::from_iter(
                (0..200).flat_map(|_| workload.generate_commit()),
            ));
        }
        let start_micros = get_cpu_micros();
        engine.checkpoint()?;
        checkpoint_micros += get_cpu_micros() - start_micros;
        if !READ_CHECKPOINTS.contains(&checkpoint_number) {
            continue;
        }
        run_counts.push(engine.count_runs()?);
        for ((_, generate_key, read), micros) in read_kinds.iter().zip(&mut read_micros) {
            let keys = Vec::from_iter(
                (0..WARM_UP_COUNT + READ_COUNT).map(|_| generate_key(&mut workload)),
            );
            let read_all = |keys: &[Vec<u8>]| {
                keys.iter()
                    .map(|key| read(&engine, key))
                    .sum::<Result<u64>>()
            };
            digest += read_all(&keys[..WARM_UP_COUNT])?;
            let start_micros = get_cpu_micros();
            digest += read_all(&keys[WARM_UP_COUNT..])?;
            *micros +=
                (get_cpu_micros() - start_micros) / (READ_COUNT * READ_CHECKPOINTS.len()) as f64;
        }
    }
    let commit_count = CHECKPOINT_COUNT * CHECKPOINT_COMMIT_COUNT;
    let commit_bytes = (read_written_bytes()? - initial_bytes) / commit_count;
    drop(engine);

    let start = Instant::now();
    let engine = E::open(arguments, &arguments.directory)?;
    digest += read_tracking(&engine, &workload.generate_tracking_number(0.99))?;
    let open_millis = start.elapsed().as_secs_f64() * 1e3;
    drop(engine);
    let lengths =
        std::fs::read_dir(&arguments.directory)?.map(|entry| Ok(entry?.metadata()?.len()));
    let disk_mib = lengths.sum::<Result<u64>>()? >> 20;

    print!(
        "checkpoint_us={:.2} written_bytes={commit_bytes} disk_mib={disk_mib} ",
        checkpoint_micros / commit_count as f64
    );
    for ((name, ..), micros) in read_kinds.iter().zip(read_micros) {
        print!("{name}={micros:.2} ");
    }
    println!("open_ms={open_millis:.1} digest={digest:x} runs={run_counts:?}");
    Ok(std::fs::remove_dir_all(&arguments.directory)?)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(
        !arguments.directory.exists(),
        "directory {:?} exists",
        arguments.directory
    );
    match arguments.engine {
        EngineName::Waybill => run_benchmark::<waybill::Waybill>(&arguments),
        EngineName::Leveled | EngineName::Universal => {
            run_benchmark::<rocksdb::RocksDb>(&arguments)
        }
    }
}
