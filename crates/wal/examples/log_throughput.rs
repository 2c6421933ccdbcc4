//! Measures the log itself: building frames, writing and witnessing groups, recovery, replay and
//! seeking. `journal/log-io.md` has the results.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use waybill_vfs::{OsFileSystem, SharedFileSystem};
use waybill_wal::{
    BatchBuilder, DatabaseId, FrameKind, LogOptions, LogPosition, OpenedLog, create_log, open_log,
};

const DATABASE_ID: DatabaseId = DatabaseId(1);

#[derive(Debug, Parser)]
struct Arguments {
    /// A directory on the disk to measure.
    directory: PathBuf,
    #[arg(long, default_value_t = 480)]
    payload_bytes: usize,
    #[arg(long, default_value_t = 64 << 10)]
    group_bytes: usize,
    #[arg(long, default_value_t = 30_000)]
    group_count: usize,
}

/// Writes the groups with the witness and the segment preparation on their own threads.
fn write_groups(arguments: &Arguments, opened: OpenedLog) -> Result<LogPosition> {
    let (log, mut writer, mut witness) = (opened.log, opened.writer, opened.witness);
    let payload: Vec<u8> = (0..arguments.payload_bytes)
        .map(|_| rand::random())
        .collect();
    let mut builder = BatchBuilder::new(log.get_durable_position());
    let mut build_time = Duration::ZERO;
    let mut write_times = Vec::new();
    let (sender, receiver) = mpsc::channel();
    let start = Instant::now();
    thread::scope(|scope| {
        let witnessing = scope.spawn(move || {
            while let Ok(first) = receiver.recv() {
                let groups: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
                witness.record(&groups)?;
            }
            anyhow::Ok(())
        });
        let preparing = scope.spawn(|| {
            while !witnessing.is_finished() {
                log.prepare_segment(waybill_wal::SpareSpace::ZeroFilled)?;
                thread::sleep(Duration::from_millis(10));
            }
            witnessing.join().expect("the thread does not panic")
        });
        for _ in 0..arguments.group_count {
            let build_start = Instant::now();
            while builder.get_length() < arguments.group_bytes {
                builder.append(FrameKind::Commit, &[&payload]);
            }
            let batch = builder.take_batch();
            build_time += build_start.elapsed();
            let write_start = Instant::now();
            sender.send(writer.write_group(&[batch])?)?;
            write_times.push(write_start.elapsed());
        }
        drop(sender);
        preparing.join().expect("the thread does not panic")
    })?;

    let last = log.get_durable_position();
    write_times.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| write_times[(write_times.len() - 1) * percent / 100]);
    println!(
        "build: {} ns per frame",
        build_time.as_nanos() / u128::from(last.lsn)
    );
    print_rate("write", log.get_written_bytes(), start);
    println!("write_group: p50={p50:.0?} p99={p99:.0?} max={max:.1?}");
    Ok(last)
}

fn print_rate(label: &str, byte_count: u64, start: Instant) {
    println!(
        "{label}: {} MB/s",
        u128::from(byte_count) / start.elapsed().as_micros()
    );
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let (origin, options) = (LogPosition::origin(DATABASE_ID), LogOptions::default());
    let open = |after| open_log(&file_system, directory.path(), DATABASE_ID, after, &options);

    let start = Instant::now();
    create_log(&file_system, directory.path(), DATABASE_ID, origin)?;
    let opened = open(origin)?;
    println!("create and open: {:.1?}", start.elapsed());
    let last = write_groups(&arguments, opened)?;

    let start = Instant::now();
    let log = open(last)?.log;
    println!("recover from the last frame: {:.1?}", start.elapsed());
    for label in ["first seek in a segment", "second seek"] {
        let start = Instant::now();
        log.find_position(last.lsn / 2)?.context("no such frame")?;
        println!("{label}: {:.1?}", start.elapsed());
    }

    let start = Instant::now();
    let OpenedLog { log, report, .. } = open(origin)?;
    print_rate("recover from the origin", report.frame_bytes, start);

    let start = Instant::now();
    let mut cursor = log.open_cursor(0)?.context("the log was truncated")?;
    while !cursor.read_batch(1 << 20)?.is_empty() {}
    ensure!(cursor.get_position() == last, "replay ended early");
    print_rate("replay", report.frame_bytes, start);
    Ok(())
}
