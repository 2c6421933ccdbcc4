//! Generates the load and records its history. Knows a cluster only by its addresses.

mod audit;
mod client;
mod imports;
mod indexes;
mod ledger;
mod mixed;
mod random_requests;
mod recorder;
mod schema;
mod users;

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, ScopedJoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

pub use audit::wait_for_recovery;
pub use client::{Client, Commit, Target};
pub use imports::{Import, count_manifest_parts};
pub use indexes::TEMPORARY_INDEX_PREFIX;
pub use ledger::generate_text;
pub use random_requests::choose_item;
pub use recorder::{RECOVERY_TIMEOUT, Recorder};

use crate::history::Exchange;

const MIXED_WRITER_COUNT: usize = 6;
const SMALL_IMPORTER_COUNT: usize = 3;
const TRACKERS_PER_NODE: usize = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

/// The size of the load.
#[derive(Clone, Copy, Debug)]
pub struct LoadOptions {
    pub commit_rate: u64,
    pub connection_count: u64,
    pub read_rate: u64,
    pub shipment_count: u64,
    /// The size of the largest manifest import.
    pub import_bytes: u64,
    /// The pause between manifest imports, or `None` for no such imports.
    pub import_interval: Option<Duration>,
    pub has_indexes: bool,
    pub has_users: bool,
}

impl LoadOptions {
    /// Returns the ledger's load, multiplied by `scale`.
    pub fn with_scale(scale: f64, commit_rate: u64, read_rate: u64) -> Self {
        let apply_scale = |count: u64| (count as f64 * scale).ceil().max(1.0) as u64;
        Self {
            commit_rate: apply_scale(commit_rate),
            connection_count: apply_scale(ledger::DEPOT_COUNT),
            read_rate: apply_scale(read_rate),
            shipment_count: apply_scale(200_000),
            import_bytes: apply_scale(200_000_000),
            import_interval: Some(Duration::from_secs(5)),
            has_indexes: false,
            has_users: false,
        }
    }
}

/// Runs the load on an empty database for as long as `inject_faults` runs, then until the cluster
/// has recovered, and then reads all data back. Returns the history even if a step failed.
pub fn record_history(
    addresses: Vec<SocketAddr>,
    seed: u64,
    options: LoadOptions,
    inject_faults: impl FnOnce(&Recorder) -> Result<()>,
) -> (Vec<Exchange>, Result<()>) {
    let recorder = Recorder::new(addresses, seed);
    let is_finished = AtomicBool::new(false);
    let result = thread::scope(|scope| {
        // One thread per node, because a paused node answers no probe.
        for node in 0..recorder.addresses.len() {
            let (recorder, is_finished) = (&recorder, &is_finished);
            scope.spawn(move || {
                while !is_finished.load(Relaxed) {
                    recorder.probe_for_primary(node);
                    thread::sleep(PROBE_INTERVAL);
                }
            });
        }
        let run = AssertUnwindSafe(|| run_load(&recorder, options, inject_faults));
        let result = catch_unwind(run);
        is_finished.store(true, Relaxed);
        result.unwrap_or_else(|panic| resume_unwind(panic))
    });
    let result = result.and(recorder.check_divergence());
    (recorder.into_history(), result)
}

fn run_load<'r>(
    recorder: &'r Recorder,
    options: LoadOptions,
    inject_faults: impl FnOnce(&Recorder) -> Result<()>,
) -> Result<()> {
    let shipment_count = options.shipment_count;
    audit::create_tables(recorder, shipment_count)?;
    let create_writer = || recorder.create_client(Target::Primary);
    if options.has_indexes {
        indexes::create_indexes(&mut create_writer())?;
    }
    let mut secrets = Vec::new();
    if options.has_users {
        let mut admin = create_writer();
        for _ in 0..options.connection_count {
            secrets.push(users::create_user(&mut admin)?);
        }
        wait_for_recovery(recorder)?;
    }
    let mut secrets = secrets.iter().cycle();
    let mut assign_user = |mut client: Client<'r>| {
        client.secret = secrets.next().cloned();
        client
    };
    let (markers, result) = thread::scope(|scope| {
        let user_changer = options.has_users.then(|| {
            let client = create_writer();
            scope.spawn(|| users::run_user_changer(client))
        });
        if options.has_indexes {
            for run in [
                indexes::run_index_changer,
                indexes::run_unique_writer,
                indexes::run_unique_writer,
            ] {
                let client = create_writer();
                scope.spawn(move || run(client));
            }
            for node in 0..recorder.addresses.len() {
                let client = recorder.create_client(Target::Node(node));
                scope.spawn(move || indexes::run_finder(client));
            }
        }
        for client in (0..options.connection_count).map(|_| assign_user(create_writer())) {
            let rate = options.commit_rate as f64 / options.connection_count as f64;
            scope.spawn(move || ledger::run_depot(client, rate, shipment_count));
        }
        for node in 0..recorder.addresses.len() {
            let create_reader = || recorder.create_client(Target::Node(node));
            for client in (0..TRACKERS_PER_NODE).map(|_| assign_user(create_reader())) {
                let rate = options.read_rate as f64
                    / (TRACKERS_PER_NODE * recorder.addresses.len()) as f64;
                scope.spawn(move || ledger::run_tracker(client, rate, shipment_count));
            }
            let client = create_reader();
            scope.spawn(move || mixed::run_reader(client, shipment_count));
            let client = create_reader();
            scope.spawn(move || mixed::run_repeating_reader(client, shipment_count));
        }
        for client in (0..SMALL_IMPORTER_COUNT).map(|_| assign_user(create_writer())) {
            scope.spawn(move || imports::run_small_importer(client, shipment_count));
        }
        let [importer, large_writer, schema_changer, operator] =
            std::array::from_fn(|_| create_writer());
        if let Some(interval) = options.import_interval {
            scope.spawn(move || {
                imports::run_manifest_importer(
                    importer,
                    options.import_bytes,
                    interval,
                    shipment_count,
                )
            });
        }
        let clients: [_; MIXED_WRITER_COUNT] = std::array::from_fn(|_| create_writer());
        let writers =
            clients.map(|client| scope.spawn(move || mixed::run_writer(client, shipment_count)));
        scope.spawn(move || mixed::run_large_writer(large_writer));
        scope.spawn(move || schema::run_schema_changer(schema_changer));
        scope.spawn(move || mixed::run_operator(operator, options.commit_rate));
        for node in 0..recorder.addresses.len() {
            let (client, resolver) = (recorder.create_client(Target::Node(node)), create_writer());
            scope.spawn(move || mixed::run_pinned_writer(client, resolver));
        }
        let monitor = scope.spawn(|| {
            while recorder.sleep_while_running(Duration::from_millis(200)) {
                check_available_memory().inspect_err(|_| recorder.stop_load())?;
            }
            Ok(())
        });

        let (start, first_count) = (recorder.get_elapsed(), recorder.get_commit_count());
        let result = inject_faults(recorder).and_then(|()| {
            let duration = recorder.get_elapsed() - start;
            let rate = (recorder.get_commit_count() - first_count) as f64 / duration.as_secs_f64();
            let recovery_time = wait_for_recovery(recorder)?;
            println!("  {rate:.0} commits/s for {duration:.1?}, outages included; then every node was current after {recovery_time:.1?}");
            Ok(())
        });
        if let Err(error) = &result {
            println!("  stopping the load: {error:#}");
        }
        recorder.stop_load();
        (
            writers.map(join_thread).concat(),
            (join_thread(monitor).and(result)).and(user_changer.map_or(Ok(()), join_thread)),
        )
    });
    // The marker reads let the checker judge the history of a failed run too.
    result.and(audit::read_markers(recorder, &markers))?;
    audit::read_final_state(recorder)
}

/// The history and in-memory disks grow for as long as the load runs, and checking needs as much
/// again. Failing here is better than letting the kernel choose a process to kill.
fn check_available_memory() -> Result<()> {
    let text = std::fs::read_to_string("/proc/meminfo")?;
    let get_kib = |name| -> Result<u64> {
        let value = text
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
        Ok(value
            .with_context(|| format!("/proc/meminfo has no {name}"))?
            .trim()
            .parse()?)
    };
    let (available_kib, total_kib) = (get_kib("MemAvailable:")?, get_kib("MemTotal:")?);
    ensure!(
        available_kib >= total_kib / 3,
        "only {available_kib} of {total_kib} KiB of memory are available; use a smaller --scale or a shorter run"
    );
    Ok(())
}

/// Returns the thread's result, or continues its panic.
pub fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| resume_unwind(panic))
}
