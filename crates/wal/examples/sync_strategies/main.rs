//! Compares ways to make a stream of log bytes durable, with plain system calls instead of the log.
//! `journal/log-io.md` and `journal/witness.md` have the results.
//!
//! Each node receives bytes at a fixed rate and writes whatever arrived during its last sync. The
//! latency of a group runs from the arrival of its oldest byte until it could be acknowledged.

mod faults;
mod sector_checksums;

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use waybill_vfs::{AlignedBuffer, BLOCK_SIZE_BYTES};

const MAX_GROUP_BYTES: usize = 4 << 20;
const ZERO_WRITE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum SyncMode {
    /// `O_DIRECT` write, then `fdatasync`.
    Direct,
    /// `O_DIRECT | O_DSYNC` write.
    DirectDsync,
    /// Buffered write, then `fdatasync`.
    Buffered,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum SpaceMode {
    /// The file grows with each write.
    Appended,
    /// The file has unwritten extents from `fallocate`.
    Allocated,
    /// The file was written before.
    Recycled,
    /// As `recycled`, while another thread fills a second file with zeros at the same rate.
    ZeroFilled,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum WitnessMode {
    /// A group is acknowledged after its own sync.
    None,
    /// Another thread syncs the witness while the next group is written.
    Overlapped,
    /// The writer syncs the witness before it writes the next group.
    Serial,
    /// As `none`, with a checksum in each sector.
    SectorChecksums,
}

#[derive(Debug, Parser)]
struct Arguments {
    /// A directory on the disk to measure.
    #[arg(required_unless_present = "show_faults")]
    directory: Option<PathBuf>,
    /// Prints what a recovery from sector checksums makes of each fault, and measures nothing.
    #[arg(long, exclusive = true)]
    show_faults: bool,
    #[arg(long, default_value = "direct")]
    sync: SyncMode,
    #[arg(long, default_value = "allocated")]
    space: SpaceMode,
    #[arg(long, default_value = "overlapped")]
    witness: WitnessMode,
    #[arg(long, default_value_t = 5)]
    node_count: usize,
    /// The input rate of each node.
    #[arg(long, default_value_t = 250)]
    megabytes_per_second: u64,
    #[arg(long, default_value_t = 1500)]
    duration_ms: u64,
    /// The least time between two groups on all nodes but the first, which alone is then reported.
    #[arg(long, default_value_t = 0)]
    follower_interval_us: u64,
    /// A longer group takes several writes, one after the other.
    #[arg(long, default_value_t = 2 << 20)]
    max_write_bytes: usize,
}

struct DurableFile {
    file: File,
    sync: SyncMode,
    max_write_bytes: usize,
    buffer: AlignedBuffer,
}

impl DurableFile {
    fn create(path: &Path, arguments: &Arguments, space: SpaceMode, length: u64) -> Result<Self> {
        let flags = match arguments.sync {
            SyncMode::Direct => libc::O_DIRECT,
            SyncMode::DirectDsync => libc::O_DIRECT | libc::O_DSYNC,
            SyncMode::Buffered => 0,
        };
        let mut options = File::options();
        options.write(true).create_new(true).custom_flags(flags);
        let mut this = Self {
            file: options.open(path)?,
            sync: arguments.sync,
            max_write_bytes: arguments.max_write_bytes,
            buffer: AlignedBuffer::default(),
        };
        this.buffer.get_slice(MAX_GROUP_BYTES).fill(1);
        if space != SpaceMode::Appended {
            rustix::fs::fallocate(&this.file, rustix::fs::FallocateFlags::empty(), 0, length)?;
        }
        if matches!(space, SpaceMode::Recycled | SpaceMode::ZeroFilled) {
            for offset in (0..length).step_by(MAX_GROUP_BYTES) {
                this.write_durably(offset, MAX_GROUP_BYTES)?;
            }
        }
        this.file.sync_all()?;
        Ok(this)
    }

    fn write_durably(&mut self, mut offset: u64, length: usize) -> Result<()> {
        for chunk in self.buffer.get_slice(length).chunks(self.max_write_bytes) {
            self.file.write_all_at(chunk, offset)?;
            offset += chunk.len() as u64;
        }
        if self.sync != SyncMode::DirectDsync {
            self.file.sync_data()?;
        }
        Ok(())
    }
}

struct Node {
    segment: DurableFile,
    witness: DurableFile,
    next_segment: Option<DurableFile>,
}

#[derive(Default)]
struct Samples {
    write_times: Vec<Duration>,
    latencies: Vec<Duration>,
    written_bytes: u64,
}

impl Node {
    fn create(arguments: &Arguments, path: &Path) -> Result<Self> {
        let space = arguments.space;
        // The allowance covers 4 KiB of padding for each of 10,000 groups per second, and the
        // trailers of sector checksums.
        let length = (arguments.megabytes_per_second * 21 / 20 + 41) * 1000 * arguments.duration_ms;
        let create_file = |extension, space, length| {
            DurableFile::create(&path.with_extension(extension), arguments, space, length)
        };
        Ok(Self {
            segment: create_file("segment", space, length)?,
            witness: create_file("witness", SpaceMode::Recycled, 1)?,
            next_segment: (space == SpaceMode::ZeroFilled)
                .then(|| create_file("next", SpaceMode::Allocated, length))
                .transpose()?,
        })
    }

    fn run(&mut self, arguments: &Arguments, interval: Duration) -> Result<Samples> {
        let bytes_per_second = arguments.megabytes_per_second as f64 * 1e6;
        let get_input_time = |bytes| Duration::from_secs_f64(bytes as f64 / bytes_per_second);
        let start = Instant::now();
        let end = start + Duration::from_millis(arguments.duration_ms);
        let mut samples = Samples::default();
        let mut slot_index = 0;
        let mut write_witness = || {
            slot_index ^= 1;
            (self.witness).write_durably(slot_index * BLOCK_SIZE_BYTES as u64, BLOCK_SIZE_BYTES)
        };
        let (mut serial_witness, mut overlapped_witness) = match arguments.witness {
            WitnessMode::None | WitnessMode::SectorChecksums => (None, None),
            WitnessMode::Serial => (Some(&mut write_witness), None),
            WitnessMode::Overlapped => (None, Some(&mut write_witness)),
        };
        let (sender, receiver) = mpsc::channel::<Instant>();
        thread::scope(|scope| {
            let zero_filler = scope.spawn(|| {
                let mut offset = 0;
                while let Some(file) = &mut self.next_segment
                    && Instant::now() < end
                {
                    file.write_durably(offset, ZERO_WRITE_BYTES)?;
                    offset += ZERO_WRITE_BYTES as u64;
                    thread::sleep(get_input_time(offset).saturating_sub(start.elapsed()));
                }
                anyhow::Ok(())
            });
            let acknowledger = scope.spawn(move || {
                let mut latencies = Vec::new();
                while let Ok(first) = receiver.recv() {
                    let arrivals: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
                    overlapped_witness
                        .as_mut()
                        .map_or(Ok(()), |write| write())?;
                    latencies.extend(arrivals.iter().map(Instant::elapsed));
                }
                anyhow::Ok(latencies)
            });
            let mut consumed_bytes = 0;
            while Instant::now() < end {
                let arrived_bytes = (start.elapsed().as_secs_f64() * bytes_per_second) as u64;
                let length = ((arrived_bytes - consumed_bytes) as usize).min(MAX_GROUP_BYTES);
                let write_start = Instant::now();
                let padded_length = match arguments.witness {
                    WitnessMode::SectorChecksums => {
                        let length = sector_checksums::get_encoded_length(length);
                        let group = self.segment.buffer.get_slice(length);
                        sector_checksums::seal_group(group, samples.written_bytes);
                        length
                    }
                    _ => length.max(1).next_multiple_of(BLOCK_SIZE_BYTES),
                };
                (self.segment).write_durably(samples.written_bytes, padded_length)?;
                samples.write_times.push(write_start.elapsed());
                serial_witness.as_mut().map_or(Ok(()), |write| write())?;
                sender.send(start + get_input_time(consumed_bytes))?;
                consumed_bytes += length as u64;
                samples.written_bytes += padded_length as u64;
                thread::sleep(interval.saturating_sub(write_start.elapsed()));
            }
            drop(sender);
            zero_filler.join().expect("the thread does not panic")?;
            samples.latencies = acknowledger.join().expect("the thread does not panic")?;
            Ok(samples)
        })
    }
}

fn format_percentiles(mut durations: Vec<Duration>) -> String {
    durations.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100].as_micros());
    format!("p50={p50} p99={p99}")
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let Some(directory) = &arguments.directory else {
        faults::print_outcomes();
        return Ok(());
    };
    let directory = tempfile::tempdir_in(directory)?;
    let mut nodes = (0..arguments.node_count)
        .map(|index| Node::create(arguments, &directory.path().join(index.to_string())))
        .collect::<Result<Vec<_>>>()?;
    let follower_interval = Duration::from_micros(arguments.follower_interval_us);
    let reported_count = if follower_interval.is_zero() {
        nodes.len()
    } else {
        1
    };
    let mut total = Samples::default();
    thread::scope(|scope| {
        let intervals = iter::once(Duration::ZERO).chain(iter::repeat(follower_interval));
        let threads: Vec<_> = (nodes.iter_mut().zip(intervals))
            .map(|(node, interval)| scope.spawn(move || node.run(arguments, interval)))
            .collect();
        for thread in threads.into_iter().take(reported_count) {
            let samples = thread.join().expect("the thread does not panic")?;
            total.write_times.extend(samples.write_times);
            total.latencies.extend(samples.latencies);
            total.written_bytes += samples.written_bytes;
        }
        anyhow::Ok(())
    })?;
    let node_ms = reported_count as u64 * arguments.duration_ms;
    println!(
        "{:?} {:?} witness={:?}: per node {} MB/s, {} groups/s; write us {}; latency us {}",
        arguments.sync,
        arguments.space,
        arguments.witness,
        total.written_bytes / node_ms / 1000,
        total.write_times.len() as u64 * 1000 / node_ms,
        format_percentiles(total.write_times),
        format_percentiles(total.latencies),
    );
    Ok(())
}
