//! Applies ledger commits and tracking reads to a store on one thread, and reports the CPU time of
//! each stage, the write amplification and the run counts.
//!
//! `cargo run --release -p waybill-store --example ledger -- --directory DIR`

use std::collections::BTreeMap;
use std::error::Error;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rustix::time::{ClockId, clock_gettime};
use waybill_store::EntryValue;
use waybill_store::{
    Concatenation, IoMode, KeyPrefix, RowWrite, ScanOptions, Store, StoreOptions, StoreWriter,
    TableId, TableOptions, create_store, read_checkpoint,
};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const TABLE_NAMES: [&str; 4] = ["shipments", "events", "depots", "inventory"];
const SHIPMENTS: TableId = 0;
const EVENTS: TableId = 1;
const DEPOTS: TableId = 2;
const INVENTORY: TableId = 3;
const GROUP_COMMIT_COUNT: u64 = 200;
const GROUP_READ_COUNT: u64 = 20;

#[derive(Parser)]
struct Arguments {
    /// A directory to create. It is removed at the end.
    #[arg(long)]
    directory: PathBuf,
    /// The rows of the initial import, about 220 bytes each.
    #[arg(long, default_value_t = 1_000_000)]
    shipment_count: u64,
    #[arg(long, default_value_t = 4_000_000)]
    commit_count: u64,
    #[arg(long, default_value_t = 4096)]
    memory_limit_mib: u64,
    #[arg(long)]
    merge_ratio: Option<f64>,
}

/// The CPU time of each stage, including the time in the kernel.
#[derive(Default)]
struct Stopwatch(BTreeMap<&'static str, Duration>);

impl Stopwatch {
    fn measure<T>(&mut self, stage: &'static str, run: impl FnOnce() -> T) -> T {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let start = read_clock();
        let result = run();
        *self.0.entry(stage).or_default() += read_clock() - start;
        result
    }

    fn print_and_reset(&mut self, unit: &str, count: u64) {
        for (stage, time) in std::mem::take(&mut self.0) {
            let time_us = time.as_secs_f64() * 1e6 / count as f64;
            println!("{stage:<16} {time_us:7.3} us per {unit}");
        }
    }
}

/// Returns a pseudo-random key that is unique to `index`.
fn format_tracking_number(index: u64) -> String {
    format!("SP{:016X}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

fn create_row(table: TableId, key: &[u8], value_length: usize, lsn: u64) -> RowWrite<'_> {
    // Random bytes, so that table files are not compressed.
    static VALUES: LazyLock<Vec<u8>> = LazyLock::new(|| {
        SmallRng::seed_from_u64(0)
            .random_iter()
            .take(1 << 17)
            .collect()
    });
    let offset = usize::from(xxhash_rust::xxh3::xxh3_64(key) as u16);
    RowWrite {
        table,
        key,
        value: EntryValue::Put(&VALUES[offset..][..value_length]),
        version: lsn,
        commit_lsn: lsn,
    }
}

struct Ledger {
    store: Arc<Store<()>>,
    writer: StoreWriter<()>,
    random: SmallRng,
    lsn: u64,
    /// The number of events of each shipment, to check the reads.
    event_counts: Vec<u32>,
    write_stopwatch: Stopwatch,
    read_stopwatch: Stopwatch,
}

impl Ledger {
    fn begin_checkpoint(&mut self) -> bool {
        let checkpoint = self
            .writer
            .prepare_checkpoint(self.lsn, &Arc::new(()), Vec::new());
        checkpoint.publish()
    }

    fn run_background_steps(&mut self) -> Result {
        let has_flush_work = self.writer.is_checkpoint_due() && self.begin_checkpoint();
        if has_flush_work || self.store.get_pressure() > 0.0 {
            let (store, stopwatch) = (&self.store, &mut self.write_stopwatch);
            while stopwatch.measure("flush", || store.run_flush())? {}
            while stopwatch.measure("compaction", || store.run_compaction())? {}
        }
        Ok(())
    }

    fn import_shipments(&mut self) -> Result {
        let shipment_count = self.event_counts.len() as u64;
        let mut staging = self.store.begin_staging();
        for start in (0..shipment_count).step_by(300) {
            let indexes = start..shipment_count.min(start + 300);
            let keys: Vec<_> = indexes.map(format_tracking_number).collect();
            let rows = keys
                .iter()
                .map(|key| create_row(SHIPMENTS, key.as_bytes(), 190, 1));
            let rows: Vec<_> = rows.collect();
            self.write_stopwatch
                .measure("stage", || self.store.stage_rows(&mut staging, &rows));
            self.run_background_steps()?;
        }
        self.lsn += 1;
        self.write_stopwatch.measure("commit", || {
            self.writer.commit_staging(staging, self.lsn);
            self.writer
                .prepare_publication(self.lsn, &Arc::new(()))
                .publish();
        });
        self.begin_checkpoint();
        while self.store.run_flush()? {}
        self.run_background_steps()
    }

    fn choose_index(&mut self, count: usize, exponent: f64) -> usize {
        self.random
            .sample(Zipf::new(count as f64, exponent).unwrap()) as usize
            - 1
    }

    fn commit_group(&mut self) -> Result {
        let mut keys = Vec::new();
        for _ in 0..GROUP_COMMIT_COUNT {
            self.lsn += 1;
            let index = self.choose_index(self.event_counts.len(), 0.8);
            self.event_counts[index] += 1;
            let (shipment, lsn) = (format_tracking_number(index as u64), self.lsn);
            let depot = self.choose_index(300, 0.99);
            keys.extend([
                (EVENTS, format!("{shipment}/{lsn:016x}").into(), 102, lsn),
                (INVENTORY, format!("{depot}/{shipment}").into(), 32, lsn),
                (DEPOTS, depot.to_string().into(), 5, lsn),
                (SHIPMENTS, shipment.into_bytes(), 190, lsn),
            ]);
        }
        let rows = keys
            .iter()
            .map(|(table, key, length, lsn)| create_row(*table, key, *length, *lsn));
        let rows: Vec<_> = rows.collect();
        let view = self.store.get_view();
        for (stage, table, is_present) in [
            ("get new event", EVENTS, false),
            ("get shipment", SHIPMENTS, true),
        ] {
            self.write_stopwatch.measure(stage, || -> Result {
                for row in rows.iter().filter(|row| row.table == table) {
                    assert_eq!(
                        view.get(table, row.key, IoMode::Blocking)?.is_some(),
                        is_present
                    );
                }
                Ok(())
            })?;
        }
        self.write_stopwatch.measure("write", || {
            self.writer.write_rows(&rows);
            self.writer
                .prepare_publication(self.lsn, view.get_schema())
                .publish();
        });
        Ok(())
    }

    fn read_group(&mut self) -> Result {
        let mut reads = Vec::new();
        for _ in 0..GROUP_READ_COUNT {
            let index = self.choose_index(self.event_counts.len(), 0.99);
            let key = format_tracking_number(index as u64);
            let expected_count = self.event_counts[index].min(10);
            reads.push((format!("{key}/"), format!("{key}0"), key, expected_count));
        }
        let view = self.store.get_view();
        self.read_stopwatch.measure("tracking get", || -> Result {
            for (_, _, key, _) in &reads {
                assert!(
                    view.get(SHIPMENTS, key.as_bytes(), IoMode::Blocking)?
                        .is_some()
                );
            }
            Ok(())
        })?;
        self.read_stopwatch.measure("tracking scan", || {
            for (lower, upper, _, expected_count) in &reads {
                let scan = ScanOptions {
                    lower: lower.as_bytes(),
                    upper: Some(upper.as_bytes()),
                    is_reverse: true,
                    limit: 10,
                };
                let mut row_count = 0;
                view.scan(EVENTS, scan, IoMode::Blocking, |_, _, _| {
                    row_count += 1;
                    ControlFlow::Continue(())
                })?;
                assert_eq!(row_count, *expected_count);
            }
            Ok(())
        })
    }
}

fn print_statistics(store: &Store<()>) {
    let statistics = store.get_statistics();
    for (table, name) in statistics.tables.iter().zip(TABLE_NAMES) {
        let (run_count, size_mb) = (table.run_count, table.file_bytes / 1_000_000);
        println!("{name:<16} {run_count:3} runs {size_mb:6} MB");
    }
    let (flushed, compacted) = (
        statistics.flushed_bytes as f64,
        statistics.compacted_bytes as f64,
    );
    println!(
        "flushed {:.0} MB, compacted {:.0} MB, write amplification {:.2}",
        flushed / 1e6,
        compacted / 1e6,
        1.0 + compacted / flushed
    );
}

fn main() -> Result {
    let arguments = Arguments::parse();
    let (file_system, directory): (SharedFileSystem, _) =
        (Arc::new(OsFileSystem), &arguments.directory);
    let mut options = StoreOptions::with_memory_limit(arguments.memory_limit_mib << 20);
    options.merge_ratio = arguments.merge_ratio.unwrap_or(options.merge_ratio);
    std::fs::create_dir(directory)?;
    create_store(&file_system, directory, &[])?;
    let checkpoint = read_checkpoint(&file_system, directory)?;
    let (store, mut writer) = Store::open(
        &file_system,
        directory,
        checkpoint,
        Arc::new(()),
        &Concatenation,
        options,
    )?;
    let options = TableOptions {
        key_prefix: KeyPrefix::Delimiter,
        expires: false,
    };
    (SHIPMENTS..=INVENTORY).for_each(|table| writer.create_table(table, options));
    let mut ledger = Ledger {
        store,
        writer,
        random: SmallRng::seed_from_u64(1),
        lsn: 0,
        event_counts: vec![0; arguments.shipment_count as usize],
        write_stopwatch: Stopwatch::default(),
        read_stopwatch: Stopwatch::default(),
    };

    ledger.import_shipments()?;
    ledger
        .write_stopwatch
        .print_and_reset("imported row", arguments.shipment_count);
    print_statistics(&ledger.store);

    let group_count = arguments.commit_count.div_ceil(GROUP_COMMIT_COUNT);
    for _ in 0..group_count {
        ledger.commit_group()?;
        ledger.read_group()?;
        ledger.run_background_steps()?;
    }
    ledger
        .write_stopwatch
        .print_and_reset("commit", group_count * GROUP_COMMIT_COUNT);
    ledger
        .read_stopwatch
        .print_and_reset("read", group_count * GROUP_READ_COUNT);
    print_statistics(&ledger.store);
    Ok(std::fs::remove_dir_all(directory)?)
}
