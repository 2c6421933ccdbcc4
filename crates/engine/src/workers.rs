//! Runs the stages of a database on threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use waybill_vfs::StorageError;

use crate::signal::{Signal, Signals};
use crate::{Database, Stage};

/// An idle worker runs a step this often, for timeouts and for releasing memory and files.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// While the log grows, segments are prepared and disk space is checked this often.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a stop waits for appended frames to be applied.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The rate to which a primary is slowed just before the store's pressure stops it.
const THROTTLED_BYTES_PER_SECOND: f64 = 30e6;
/// The nice value of threads that no reply waits for.
const BACKGROUND_NICENESS: i32 = 10;

/// The threads of a database.
pub struct Workers {
    database: Arc<Database>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

/// Runs steps, and returns how long to wait for a signal before the next call.
type Step = fn(&Database) -> Result<Duration, StorageError>;

impl Database {
    /// Starts the threads that run all stages.
    pub fn start_threads(self: &Arc<Self>) -> Workers {
        let mut workers = Workers {
            database: self.clone(),
            is_stopping: Arc::default(),
            threads: Vec::new(),
        };
        workers.spawn("log", 0, |signals| &signals.write, run_log_step);
        workers.spawn("witness", 0, |signals| &signals.witness, run_witness_step);
        workers.spawn(
            "apply",
            0,
            |signals| &signals.apply,
            |database| run_step(database, Stage::Apply),
        );
        workers.spawn(
            "maintain",
            0,
            |signals| &signals.maintain,
            run_maintenance_step,
        );
        workers.spawn(
            "scrub",
            BACKGROUND_NICENESS,
            |signals| &signals.scrub,
            |database| run_step(database, Stage::Scrub),
        );
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..(core_count / 2).clamp(1, 2) {
            workers.spawn(
                "flush",
                BACKGROUND_NICENESS / 2,
                |signals| &signals.flush,
                |database| run_step(database, Stage::Flush),
            );
        }
        for _ in 0..(core_count / 2).clamp(2, 4) {
            workers.spawn(
                "compact",
                BACKGROUND_NICENESS,
                |signals| &signals.compact,
                |database| run_step(database, Stage::Compact),
            );
        }
        workers
    }
}

impl Workers {
    /// Refuses further writes, lets the accepted ones complete, and joins the threads.
    pub fn stop(self) {
        let database = &self.database;
        database.end_epoch();
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while database.get_applied_lsn() < database.get_appended_position().lsn
            && !database.has_failed()
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(1));
        }
        self.is_stopping.store(true, SeqCst);
        database.store.interrupt();
        database.signals.notify_all();
        for thread in self.threads {
            thread.join().expect("a worker thread has panicked");
        }
        database.pipeline.abandon_requests();
    }

    fn spawn(
        &mut self,
        name: &str,
        niceness: i32,
        get_signal: fn(&Signals) -> &Signal,
        step: Step,
    ) {
        let (database, is_stopping) = (self.database.clone(), self.is_stopping.clone());
        let run = move || {
            if niceness > 0 {
                // On Linux this affects only the calling thread. A failure costs only latency.
                let _ = rustix::process::nice(niceness);
            }
            let signal = get_signal(&database.signals);
            loop {
                let seen_count = signal.get_count();
                if is_stopping.load(SeqCst) {
                    return;
                }
                // `run_stage` has reported the error.
                match step(&database).unwrap_or(RETRY_DELAY) {
                    Duration::ZERO => {}
                    timeout => signal.wait_for_change(seen_count, timeout),
                }
            }
        };
        self.threads.push(
            thread::Builder::new()
                .name(name.into())
                .spawn(run)
                .expect("cannot start a thread"),
        );
    }
}

fn get_wait_time(has_worked: bool) -> Duration {
    if has_worked {
        Duration::ZERO
    } else {
        IDLE_INTERVAL
    }
}

fn run_step(database: &Database, stage: Stage) -> Result<Duration, StorageError> {
    database.run_stage(stage).map(get_wait_time)
}

fn run_log_step(database: &Database) -> Result<Duration, StorageError> {
    let initial_bytes = database.log.get_written_bytes();
    let has_sequenced = database.run_stage(Stage::Sequence)?;
    let has_written = database.run_stage(Stage::Write)?;
    if has_written {
        database.signals.witness.notify();
    }
    // Slows admission in proportion to the store's backlog, so that writes never hit a full stop.
    let pressure = database.store.get_pressure().min(1.0);
    if has_sequenced && pressure > 0.0 {
        let written_bytes = (database.log.get_written_bytes() - initial_bytes) as f64;
        thread::sleep(Duration::from_secs_f64(
            pressure.powi(2) * written_bytes / THROTTLED_BYTES_PER_SECOND,
        ));
    }
    Ok(get_wait_time(has_sequenced || has_written))
}

fn run_witness_step(database: &Database) -> Result<Duration, StorageError> {
    let has_worked = database.run_stage(Stage::Witness)?;
    if has_worked {
        database.signals.apply.notify();
    }
    Ok(get_wait_time(has_worked))
}

fn run_maintenance_step(database: &Database) -> Result<Duration, StorageError> {
    let initial_bytes = database.log.get_written_bytes();
    if database.run_stage(Stage::Maintain)? {
        return Ok(Duration::ZERO);
    }
    thread::sleep(MAINTENANCE_INTERVAL);
    Ok(get_wait_time(
        database.log.get_written_bytes() != initial_bytes,
    ))
}
