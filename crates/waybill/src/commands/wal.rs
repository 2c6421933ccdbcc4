//! `waybill wal dump` and `waybill wal verify`. Neither changes a file.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use waybill_engine::{CheckpointPin, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME};
use waybill_replication::{NodeError, has_unfinished_switch, read_database_id};
use waybill_store::read_checkpoint;
use waybill_vfs::{OsFileSystem, SharedFileSystem, StorageError};
use waybill_wal::{DatabaseId, LogScanner, Lsn, ScannedFrame};

const VERIFY_THREAD_COUNT: usize = 4;

#[derive(Args)]
pub struct Options {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print one line per frame.
    Dump {
        /// The node's directory.
        #[arg(long = "data-dir", env = "WAYBILL_DATA_DIR", value_name = "DIR")]
        data_directory: PathBuf,
        /// The first frame to print.
        #[arg(long, default_value_t = 0, value_name = "LSN")]
        from_lsn: Lsn,
        /// Print one JSON object per frame.
        #[arg(long)]
        json: bool,
    },
    /// Check every retained frame, and tell a torn tail from corruption as recovery would.
    Verify {
        /// The node's directory.
        #[arg(long = "data-dir", env = "WAYBILL_DATA_DIR", value_name = "DIR")]
        data_directory: PathBuf,
    },
}

pub fn run(options: Options) -> Result<ExitCode> {
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let (Command::Dump { data_directory, .. } | Command::Verify { data_directory }) =
        &options.command;
    ensure!(
        data_directory.is_dir(),
        "data directory {} does not exist",
        data_directory.display()
    );
    // A running node recycles segments, which would look like corruption.
    let _lock = match OsFileSystem.lock_directory_locally(data_directory) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            return Err(NodeError::Locked(data_directory.clone())).context("stop the node first");
        }
        result => result.with_context(|| format!("cannot lock {}", data_directory.display()))?,
    };
    ensure!(
        !has_unfinished_switch(&file_system, data_directory),
        "a re-seed or a repair was interrupted while it replaced the database in {}; start the node once to finish it",
        data_directory.display()
    );
    match options.command {
        Command::Dump { from_lsn, json, .. } => {
            dump_log(&file_system, data_directory, from_lsn, json)?;
        }
        Command::Verify { .. } => verify_log(&file_system, data_directory)?,
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(Serialize)]
struct FrameRecord<'a> {
    lsn: Lsn,
    kind: &'static str,
    /// Relative to the data directory.
    file: &'a Path,
    offset: u64,
    /// In the file, with the frame's header. The frames in a packed frame have its offset and length.
    length: u64,
    payload_length: usize,
    checksum: String,
    /// Whether the witness covers the frame. If not, it was never acknowledged or shipped.
    witnessed: bool,
}

fn dump_log(
    file_system: &SharedFileSystem,
    directory: &Path,
    from_lsn: Lsn,
    is_json: bool,
) -> Result<()> {
    let log_directory = directory.join(LOG_DIRECTORY_NAME);
    if !log_directory.exists() {
        // Tells a directory that never held a database from one that has lost its log.
        read_database_id(file_system, directory)?;
    }
    let mut scanner = LogScanner::open(file_system, &log_directory, from_lsn)?;
    let witnessed_lsn = scanner.get_report().witnessed.lsn;
    let mut output = BufWriter::new(io::stdout().lock());
    if !is_json {
        writeln!(
            output,
            "{:>12}  {:12}  {:>6}  FILE:OFFSET",
            "LSN", "KIND", "LENGTH"
        )?;
    }
    while let Some(ScannedFrame {
        frame,
        path,
        offset,
        stored_length,
    }) = scanner.read_frame()?
    {
        if frame.lsn < from_lsn {
            continue;
        }
        let record = FrameRecord {
            lsn: frame.lsn,
            kind: frame.kind.get_name(),
            file: path.strip_prefix(directory).unwrap_or(path),
            offset,
            length: stored_length,
            payload_length: frame.payload.len(),
            checksum: format!("{:016x}", frame.checksum),
            witnessed: frame.lsn <= witnessed_lsn,
        };
        if is_json {
            serde_json::to_writer(&mut output, &record).map_err(io::Error::from)?;
            writeln!(output)?;
        } else {
            let FrameRecord {
                lsn,
                kind,
                length,
                file,
                ..
            } = record;
            let file = file.display();
            writeln!(output, "{lsn:12}  {kind:12}  {length:6}  {file}:{offset}")?;
        }
    }
    output.flush()?;
    if let Some(torn_tail) = &scanner.get_report().torn_tail {
        writeln!(io::stderr(), "{torn_tail}")?;
    }
    // A directory in `diverged` has only a log.
    if directory.join(STORE_DIRECTORY_NAME).exists() {
        verify_log_continues_checkpoint(file_system, directory, scanner.get_database_id())?;
    }
    Ok(())
}

fn verify_log(file_system: &SharedFileSystem, directory: &Path) -> Result<()> {
    let start = Instant::now();
    let database_id = read_database_id(file_system, directory)?;
    let scanner = LogScanner::open(file_system, &directory.join(LOG_DIRECTORY_NAME), 0)?;
    let report = scanner.verify_in_parallel(VERIFY_THREAD_COUNT)?;
    let last_lsn = report.last.lsn;
    verify_log_continues_checkpoint(file_system, directory, database_id)?;

    let mut output = io::stdout().lock();
    writeln!(
        output,
        "ok: {} frames ({:.1} MB) through LSN {last_lsn}, witnessed through LSN {}, verified in {:.2?}",
        report.frame_count,
        report.frame_bytes as f64 / 1e6,
        report.witnessed.lsn,
        start.elapsed()
    )?;
    if let Some(torn_tail) = &report.torn_tail {
        writeln!(
            output,
            "{torn_tail}; it was never acknowledged, and recovery trims it"
        )?;
    }
    if report.invalid_witness_copy_count > 0 {
        let count = report.invalid_witness_copy_count;
        writeln!(
            output,
            "{count} of the copies in the witness file are invalid"
        )?;
    }
    Ok(())
}

/// The log alone does not show that its oldest segments are missing, or that it is another history's.
fn verify_log_continues_checkpoint(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
) -> Result<(), StorageError> {
    let store_directory = directory.join(STORE_DIRECTORY_NAME);
    let checkpoint = read_checkpoint(file_system, &store_directory)?;
    let pin = CheckpointPin::new(Arc::new(checkpoint), &store_directory)?;
    let log_directory = directory.join(LOG_DIRECTORY_NAME);
    LogScanner::open_after(file_system, &log_directory, database_id, pin.replay_after)?
        .verify_through(pin.position)
}
