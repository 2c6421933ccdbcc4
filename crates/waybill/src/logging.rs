//! Structured logs on standard error.
//!
//! A node queues its lines for a thread of their own, and drops them while the queue is full.
//! Otherwise a pipe that nobody reads would stop every thread that logs.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use clap::{Args, ValueEnum};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Registry, reload};

const MAX_QUEUED_BYTES: usize = 1 << 20;
/// How long an exiting process waits for its queued lines.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static LEVEL_HANDLE: OnceLock<reload::Handle<LevelFilter, Registry>> = OnceLock::new();
static QUEUE: OnceLock<Sender<Vec<u8>>> = OnceLock::new();
static QUEUED_BYTES: AtomicUsize = AtomicUsize::new(0);
static DROPPED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Options {
    /// The least severe level to log: error, warn, info, debug, trace or off.
    #[arg(long, global = true, env = "WAYBILL_LOG_LEVEL")]
    #[arg(default_value = "info", value_name = "LEVEL")]
    log_level: LevelFilter,
    /// The format of log lines.
    #[arg(long, global = true, env = "WAYBILL_LOG_FORMAT")]
    #[arg(default_value = "text", value_name = "FORMAT")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

pub fn install_subscriber(options: &Options) {
    let (filter, handle) = reload::Layer::new(options.log_level);
    LEVEL_HANDLE.get_or_init(|| handle);
    let registry = tracing_subscriber::registry().with(filter);
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(|| LogWriter)
        .with_target(false)
        // The subscriber would report a failed write with `eprintln!`, which then panics.
        .log_internal_errors(false);
    match options.log_format {
        Format::Text => (registry.with(layer.with_ansi(io::stderr().is_terminal()))).init(),
        Format::Json => registry.with(layer.json().flatten_event(true)).init(),
    }
}

pub fn set_level(options: &Options) {
    let handle = LEVEL_HANDLE.get().expect("the subscriber is installed");
    (handle.reload(options.log_level)).expect("the global subscriber is never dropped");
}

/// Makes every later write to [`LogWriter`] non-blocking.
pub fn start_writer_thread() -> io::Result<()> {
    let (sender, receiver) = channel::<Vec<u8>>();
    let write_lines = move || {
        for line in receiver {
            // There is nowhere to report a failure of this write.
            let _ = io::stderr().write_all(&line);
            if QUEUED_BYTES.fetch_sub(line.len(), SeqCst) == line.len()
                && let line_count @ 1.. = DROPPED_LINE_COUNT.swap(0, SeqCst)
            {
                tracing::warn!(line_count, "log lines were dropped, as stderr was too slow");
            }
        }
    };
    std::thread::Builder::new()
        .name("logger".to_owned())
        .spawn(write_lines)?;
    QUEUE.get_or_init(|| sender);
    Ok(())
}

/// Standard error. Each write must be a whole line.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            None => io::stderr().write_all(line)?,
            Some(_) if QUEUED_BYTES.load(SeqCst) >= MAX_QUEUED_BYTES => {
                DROPPED_LINE_COUNT.fetch_add(1, SeqCst);
            }
            Some(queue) => {
                QUEUED_BYTES.fetch_add(line.len(), SeqCst);
                queue.send(line.to_vec()).map_err(io::Error::other)?;
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Waits until the queued lines are written, for at most [`FLUSH_TIMEOUT`].
pub fn wait_for_queued_lines() {
    let start_time = Instant::now();
    while QUEUED_BYTES.load(SeqCst) > 0 && start_time.elapsed() < FLUSH_TIMEOUT {
        std::thread::sleep(Duration::from_millis(1));
    }
}
