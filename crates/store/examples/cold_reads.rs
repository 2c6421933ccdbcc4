//! Counts the disk reads and the rounds of fully cold tracking reads: a shipment and ten events.
//!
//! Usage: `cargo run --release --example cold_reads -- --directory DIRECTORY`
//!
//! Indexes and filters are in memory. Every data block is evicted before each read, so the directory
//! must be on a disk.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_store::{
    Concatenation, EntryValue, IoMode, KeyPrefix, RowWrite, ScanOptions, Store, StoreOptions,
    StoreWriter, TableId, TableOptions, View, create_store, read_checkpoint,
};
use waybill_vfs::{
    Advice, CacheMisses, ColdOperation, OpenMode, OsFileSystem, ReadRing, SharedFileSystem,
};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const SHIPMENTS: TableId = 0;
const EVENTS: TableId = 1;
const EVENT_COUNT: u64 = 10;
const READ_COUNT: u64 = 500;

#[derive(Parser)]
struct Arguments {
    /// Is created, and removed afterwards.
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 400_000)]
    shipment_count: u64,
    /// The number of shipments that are created between the first and the last event of one.
    #[arg(long, default_value_t = 10_000)]
    lifetime: u64,
    /// The number of shipments that are created between two checkpoints.
    #[arg(long, default_value_t = 15_000)]
    checkpoint_interval: u64,
}

fn format_shipment_key(index: u64) -> String {
    format!("SP{:016X}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Returns incompressible bytes.
fn generate_value(seed: u64, length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    SmallRng::seed_from_u64(seed).fill(&mut value[..]);
    value
}

/// Commits the events in time order. The last event of a shipment also writes its row.
fn load_ledger(store: &Store<()>, writer: &mut StoreWriter<()>, arguments: &Arguments) -> Result {
    let (mut lsn, end_time) = (0, arguments.shipment_count + arguments.lifetime);
    for time in 0..end_time {
        for event_index in 0..EVENT_COUNT {
            let index = time.wrapping_sub(arguments.lifetime * event_index / (EVENT_COUNT - 1));
            if index >= arguments.shipment_count {
                continue;
            }
            lsn += 1;
            let mut put_row = |table, key: &str, length| {
                writer.write_rows(&[RowWrite {
                    table,
                    key: key.as_bytes(),
                    value: EntryValue::Put(&generate_value(lsn, length)),
                    version: lsn,
                    commit_lsn: lsn,
                }]);
            };
            let key = format_shipment_key(index);
            put_row(EVENTS, &format!("{key}/{lsn:016x}"), 102);
            if event_index == EVENT_COUNT - 1 {
                put_row(SHIPMENTS, &key, 177);
            }
        }
        if (time + 1) % arguments.checkpoint_interval == 0 || time + 1 == end_time {
            writer
                .prepare_checkpoint(lsn, &Arc::new(()), Vec::new())
                .publish();
            while store.run_flush()? || store.run_compaction()? {}
        }
    }
    Ok(())
}

struct TrackingRead {
    view: Arc<View<()>>,
    key: String,
    reverse: bool,
    round_count: usize,
    /// Receives the numbers of rounds, disk reads and bytes.
    sender: mpsc::Sender<[usize; 3]>,
}

impl ColdOperation for TrackingRead {
    fn resume(&mut self, misses: &mut CacheMisses) -> bool {
        let (view, key, mode) = (&self.view, &self.key, IoMode::CacheOnly);
        let (lower, upper) = (format!("{key}/"), format!("{key}0"));
        let options = ScanOptions {
            lower: lower.as_bytes(),
            upper: Some(upper.as_bytes()),
            is_reverse: self.reverse,
            limit: EVENT_COUNT as usize,
        };
        let mut event_count = 0;
        let count_event = |_: &[u8], _, _: &[u8]| {
            event_count += 1;
            ControlFlow::Continue(())
        };
        let is_complete = misses.run_attempt(|| {
            let row = view.get(SHIPMENTS, key.as_bytes(), mode);
            let scan = view.scan(EVENTS, options, mode, count_event);
            row.map(|row| assert!(row.is_some())).and(scan).is_ok()
        });
        if is_complete {
            assert_eq!(event_count, EVENT_COUNT);
            let (read_count, length) = (misses.get_range_count(), misses.get_total_bytes());
            let costs = [self.round_count, read_count, length];
            self.sender.send(costs).expect("the receiver waits");
        }
        self.round_count += 1;
        !is_complete
    }
}

fn evict_files(file_system: &SharedFileSystem, directory: &Path) -> Result {
    for entry in std::fs::read_dir(directory)? {
        let file = file_system.open(&entry?.path(), OpenMode::Read)?;
        file.advise(Advice::DontNeed, 0, 0)?;
    }
    Ok(())
}

fn main() -> Result {
    let arguments = Arguments::parse();
    let (file_system, directory): (SharedFileSystem, _) =
        (Arc::new(OsFileSystem), &arguments.directory);
    std::fs::create_dir(directory)?;
    create_store(&file_system, directory, &[])?;
    let (store, mut writer) = Store::open(
        &file_system,
        directory,
        read_checkpoint(&file_system, directory)?,
        Arc::new(()),
        &Concatenation,
        StoreOptions::with_memory_limit(4 << 30),
    )?;
    let options = TableOptions {
        key_prefix: KeyPrefix::Delimiter,
        expires: false,
    };
    writer.create_table(SHIPMENTS, options);
    writer.create_table(EVENTS, options);
    load_ledger(&store, &mut writer, &arguments)?;
    for (table, name) in (store.get_statistics().tables.iter()).zip(["shipments", "events"]) {
        let size_mb = table.file_bytes / 1_000_000;
        println!("{name}: {} runs, {size_mb} MB", table.run_count);
    }

    let ring = ReadRing::start(|| ())?;
    for reverse in [true, false] {
        let mut totals = [0; 3];
        for index in 0..READ_COUNT {
            evict_files(&file_system, directory)?;
            let (sender, receiver) = mpsc::channel();
            let mut read = TrackingRead {
                view: store.get_view(),
                key: format_shipment_key(
                    index * arguments.shipment_count / READ_COUNT + u64::from(reverse),
                ),
                reverse,
                round_count: 0,
                sender,
            };
            let mut misses = CacheMisses::default();
            if read.resume(&mut misses) {
                ring.submit_operation(misses, Box::new(read));
            }
            let costs = receiver.recv()?;
            totals = std::array::from_fn(|index| totals[index] + costs[index]);
        }
        let [rounds, reads, bytes] = totals.map(|total| total as f64 / READ_COUNT as f64);
        println!("reverse={reverse}: {rounds:.2} rounds, {reads:.2} disk reads, {bytes:.0} bytes");
    }
    Ok(std::fs::remove_dir_all(directory)?)
}
