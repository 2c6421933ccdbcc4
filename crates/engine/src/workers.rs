//! Runs the stages of a database on threads.
//!
//! Under load each stage of the pipeline has its own thread, so that they overlap. A lone commit
//! instead passes all of them on the sequencer's thread, because waking a thread on an idle core
//! takes a third as long as a sync.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use waybill_store::prepare_spare_page;
use waybill_vfs::{StorageError, prioritize_bulk_requests, set_bulk_idle_ratio};

use crate::ThreadClass::{Background, Foreground, Pipeline};
use crate::signal::{Signal, Signals};
use crate::{Database, Stage, ThreadClass};

/// An idle worker runs a step this often, for timeouts and for releasing memory and files.
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// While the log grows, segments are prepared and disk space is checked this often.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long a stop waits for appended frames to be applied.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The rate to which a primary is slowed at a pressure of 0.8. It falls to zero as that nears 1.
const THROTTLED_BYTES_PER_SECOND: f64 = 30e6;
const MAX_THROTTLE_SECONDS: f64 = 0.5;
/// From this pressure on, bulk requests no longer take turns. On a saturated device, one request at
/// a time is too slow even without idle time.
const UNPACED_PRESSURE: f64 = 0.25;
/// A step that sequences at most this much into an empty pipeline is carried through by its thread.
const MAX_INLINE_BYTES: u64 = 1536;
/// While a group is being written, the sequencer polls at this interval. Being woken by every
/// submission would cost the connections more than the sequencing does.
const SEQUENCER_POLL_INTERVAL: Duration = Duration::from_micros(100);
/// The time between a follower's groups is this multiple of a group's write time, within the
/// bounds. No reply waits for them, and each takes six requests from a device that may be shared.
const FOLLOWER_GROUP_INTERVAL_RATIO: u32 = 10;
const MIN_FOLLOWER_GROUP_INTERVAL: Duration = Duration::from_millis(10);
const MAX_FOLLOWER_GROUP_INTERVAL: Duration = Duration::from_millis(20);
/// The idle time after each bulk request, as a multiple of its duration, while the log is active.
const BULK_IDLE_RATIO: f64 = 1.0;
/// The idle time shrinks once a restart would replay more than this fraction of the checkpoint
/// interval, and is zero one interval later.
const REGULAR_REPLAY_FRACTION: f64 = 0.75;
/// The nice value of threads that no reply waits for.
const BACKGROUND_NICENESS: i32 = 10;

/// The threads of a database.
pub struct Workers {
    database: Arc<Database>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

/// Selects the signal that wakes a worker.
type GetSignal = fn(&Signals) -> &Signal;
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
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let (flush_count, compact_count) = (core_count.min(4), (core_count / 2).clamp(2, 4));
        let (urgent, deferrable) = (
            Background(BACKGROUND_NICENESS / 2),
            Background(BACKGROUND_NICENESS),
        );
        #[rustfmt::skip]
        let groups: [(&str, usize, ThreadClass, GetSignal, Step); _] = [
            ("sequence", 1, Pipeline, |all| &all.sequence, run_sequence_step),
            ("load", 1, Foreground, |all| &all.load, |database| run_step(database, Stage::Load)),
            ("write", 1, Pipeline, |all| &all.write, run_write_step),
            ("witness", 1, Pipeline, |all| &all.witness, run_witness_step),
            ("apply", 1, Pipeline, |all| &all.apply, |database| run_step(database, Stage::Apply)),
            ("maintain", 1, Foreground, |all| &all.maintain, run_maintenance_step),
            ("check-disk", 1, Foreground, |all| &all.maintain, run_disk_check_step),
            ("pace", 1, Foreground, |all| &all.maintain, run_pacing_step),
            ("flush", flush_count, urgent, |all| &all.flush, run_flush_step),
            ("compact", compact_count, deferrable, |all| &all.compact, |database| run_step(database, Stage::Compact)),
            ("scrub", 1, deferrable, |all| &all.scrub, |database| run_step(database, Stage::Scrub)),
        ];
        for (name, count, class, get_signal, step) in groups {
            (0..count).for_each(|_| workers.spawn(name, class, get_signal, step));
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
        while !database.is_drained() && !database.has_failed() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
        self.is_stopping.store(true, SeqCst);
        database.store.interrupt();
        set_bulk_idle_ratio(None);
        database.signals.notify_all();
        for thread in self.threads {
            thread.join().expect("a worker thread has panicked");
        }
        database.pipeline.abandon_requests();
    }

    fn spawn(&mut self, name: &str, class: ThreadClass, get_signal: GetSignal, step: Step) {
        let (database, is_stopping) = (self.database.clone(), self.is_stopping.clone());
        let run = move || {
            class.apply();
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

fn run_sequence_step(database: &Database) -> Result<Duration, StorageError> {
    let pipeline = &database.pipeline;
    let (was_empty, initial_bytes) = (
        pipeline.get_unapplied_bytes() == 0,
        pipeline.get_appended_bytes(),
    );
    if !database.run_stage(Stage::Sequence)? {
        return Ok(IDLE_INTERVAL);
    }
    let appended_bytes = pipeline.get_appended_bytes() - initial_bytes;
    if was_empty && appended_bytes <= MAX_INLINE_BYTES {
        for stage in [Stage::Write, Stage::Witness, Stage::Apply] {
            database.run_stage(stage)?;
        }
        // The apply step may have published an earlier group, which had waited for its witness.
        if database.get_applied_lsn() < database.get_quorum_lsn() {
            database.signals.apply.notify();
        }
        return Ok(Duration::ZERO);
    }
    database.signals.write.notify();
    // Once bulk I/O runs at full speed, a growing backlog slows admission, so that writes never hit
    // a full stop.
    let excess = (2.0 * database.store.get_pressure() - 1.0).clamp(0.0, 1.0);
    let slowdown = excess.powi(2) / (1.0 - excess).max(f64::EPSILON);
    let delay_seconds = slowdown * appended_bytes as f64 / THROTTLED_BYTES_PER_SECOND;
    let delay = Duration::from_secs_f64(delay_seconds.min(MAX_THROTTLE_SECONDS));
    let has_backlog = pipeline.has_submission_backlog.load(SeqCst);
    thread::sleep(if has_backlog {
        delay
    } else {
        delay.max(SEQUENCER_POLL_INTERVAL)
    });
    Ok(Duration::ZERO)
}

fn run_write_step(database: &Database) -> Result<Duration, StorageError> {
    let start_time = Instant::now();
    if !database.run_stage(Stage::Write)? {
        return Ok(IDLE_INTERVAL);
    }
    database.signals.witness.notify();
    database.signals.apply.notify();
    if !database.is_sync_awaited() && database.has_pipeline_capacity() {
        let write_time = start_time.elapsed();
        let interval = (FOLLOWER_GROUP_INTERVAL_RATIO * write_time)
            .clamp(MIN_FOLLOWER_GROUP_INTERVAL, MAX_FOLLOWER_GROUP_INTERVAL);
        thread::sleep(interval.saturating_sub(write_time));
    }
    Ok(Duration::ZERO)
}

fn run_witness_step(database: &Database) -> Result<Duration, StorageError> {
    let has_worked = database.run_stage(Stage::Witness)?;
    if has_worked {
        database.signals.apply.notify();
    }
    Ok(get_wait_time(has_worked))
}

/// A late flush stops commits, whereas a late compaction only slows reads.
fn run_flush_step(database: &Database) -> Result<Duration, StorageError> {
    prioritize_bulk_requests();
    run_step(database, Stage::Flush)
}

fn run_maintenance_step(database: &Database) -> Result<Duration, StorageError> {
    if database.run_stage(Stage::Maintain)? {
        return Ok(Duration::ZERO);
    }
    Ok(get_wait_time(observe_log_activity(database)))
}

fn run_disk_check_step(database: &Database) -> Result<Duration, StorageError> {
    // A missing file is reported, and must not delay the next measurement.
    let _ = database.run_stage(Stage::CheckDisk);
    Ok(get_wait_time(observe_log_activity(database)))
}

/// Takes work off the commit path that must not wait behind the disk: it paces bulk I/O while the
/// log is active and the store keeps up, and faults in the memory of future memtables.
fn run_pacing_step(database: &Database) -> Result<Duration, StorageError> {
    while prepare_spare_page(database.options.get_page_reserve_bytes()) {}
    let is_active = observe_log_activity(database);
    let replay_bytes = database.log.get_bytes_after(database.get_checkpoint_lsn()) as f64;
    let overdue =
        replay_bytes / database.get_checkpoint_interval_bytes() as f64 - REGULAR_REPLAY_FRACTION;
    let pressure = database.store.get_pressure();
    let slack = (1.0 - overdue.max(2.0 * pressure)).max(0.0);
    // An idle follower is paced too: its log also stops while a primary on the same disk recovers.
    let is_paced =
        (is_active || database.background.is_following.load(SeqCst)) && pressure < UNPACED_PRESSURE;
    set_bulk_idle_ratio(is_paced.then_some((BULK_IDLE_RATIO * slack) as f32));
    Ok(get_wait_time(is_active))
}

/// Sleeps for one maintenance interval, and returns whether the log grew meanwhile.
fn observe_log_activity(database: &Database) -> bool {
    let initial_bytes = database.pipeline.get_appended_bytes();
    thread::sleep(MAINTENANCE_INTERVAL);
    database.pipeline.get_appended_bytes() != initial_bytes
}
