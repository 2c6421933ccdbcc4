//! Runs the requests of one shape in a closed loop, and prints its row of the table.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::connection::{Connection, Request};
use crate::server::{CpuTimes, IO_THREAD_COUNT, Server};

/// A shape issues no further request after this long.
const TIME_LIMIT: Duration = Duration::from_secs(1);
const CLIENT_THREAD_COUNT: usize = 4;
/// The probes' own CPU time counts as the shape's. At this interval it is about 3% of a core.
const PROBE_INTERVAL: Duration = Duration::from_millis(4);
const LISTED_THREAD_COUNT: usize = 3;

pub fn print_header() {
    println!(
        "| {:<46} | Operations/s |  p50 ms |  p99 ms | CPU µs/operation | Slowest probe read ms | Slowest probe commit ms | CPU by thread |",
        "Shape"
    );
    println!("|---|--:|--:|--:|--:|--:|--:|---|");
}

/// The load of one row of the table.
#[derive(Clone, Copy)]
pub struct Shape<'a> {
    pub name: &'a str,
    pub connection_count: usize,
    /// The requests that a connection sends at once.
    pub depth: u64,
    /// What the table counts: the rows, queries or commit operations of a request.
    pub operations_per_request: u64,
    /// Bounds the data that the shape writes.
    pub max_request_count: u64,
    /// Whether to time small reads and commits on other connections.
    pub has_probes: bool,
}

impl<'a> Shape<'a> {
    pub fn new(name: &'a str, connection_count: usize, depth: u64) -> Self {
        Self {
            name,
            connection_count,
            depth,
            operations_per_request: 1,
            max_request_count: u64::MAX,
            has_probes: true,
        }
    }

    pub fn with_operations(mut self, operations_per_request: u64) -> Self {
        self.operations_per_request = operations_per_request;
        self
    }

    pub fn with_max_requests(mut self, max_request_count: u64) -> Self {
        self.max_request_count = max_request_count;
        self
    }

    pub fn without_probes(mut self) -> Self {
        self.has_probes = false;
        self
    }

    /// Sends the requests with the indexes from 0 on, and returns their number. `check` consumes
    /// the reply to a request.
    pub fn run(
        self,
        server: &Server,
        build: impl Fn(&mut Request, u64) -> &mut Request + Sync,
        check: impl Fn(&mut Connection, u64) -> Result<()> + Sync,
    ) -> Result<u64> {
        let connections = (0..self.connection_count).map(|_| server.connect());
        let mut connections = connections.collect::<Result<Vec<_>>>()?;
        let chunk_length = self.connection_count.div_ceil(CLIENT_THREAD_COUNT);
        let next_index = AtomicU64::new(0);
        self.measure(server, || {
            let deadline = Instant::now() + TIME_LIMIT;
            let claim_indexes = || match Instant::now() < deadline {
                true => {
                    let start = next_index.fetch_add(self.depth, Relaxed);
                    start..self.max_request_count.min(start + self.depth)
                }
                false => 0..0,
            };
            run_in_parallel(connections.chunks_mut(chunk_length), |connections| {
                run_closed_loop(connections, claim_indexes, &build, &check)
            })
        })
    }

    /// As [`Self::run`], for commits that must succeed.
    pub fn run_commits(
        self,
        server: &Server,
        add_operations: impl Fn(&mut Request, u64) -> &mut Request + Sync,
    ) -> Result<u64> {
        self.run(
            server,
            |request, index| add_operations(request.begin_commit(), index),
            |connection, _| connection.expect_lsn(),
        )
    }

    /// As [`Self::run`], for requests that take several round trips. `execute` gets the index of
    /// the connection and that of the request on it. Returns the number of requests.
    pub fn run_sessions(
        self,
        server: &Server,
        execute: impl Fn(&mut Connection, u64, u64) -> Result<()> + Sync,
    ) -> Result<u64> {
        let connections = (0..self.connection_count).map(|_| server.connect());
        let connections = connections.collect::<Result<Vec<_>>>()?;
        let request_count = self.max_request_count / self.connection_count as u64;
        self.measure(server, || {
            let deadline = Instant::now() + TIME_LIMIT;
            run_in_parallel((0..).zip(connections), |(session, mut connection)| {
                (0..request_count)
                    .take_while(|_| Instant::now() < deadline)
                    .map(|index| time_call(|| execute(&mut connection, session, index)))
                    .collect()
            })
        })
    }

    /// Prints the row for `run_load`, which returns the latency of each request. Returns their
    /// number.
    pub fn measure(
        self,
        server: &Server,
        run_load: impl FnOnce() -> Result<Vec<Duration>>,
    ) -> Result<u64> {
        let is_stopped = AtomicBool::new(!self.has_probes);
        let connect_probe = || {
            let connections = (0..IO_THREAD_COUNT).map(|_| server.connect());
            connections.collect::<Result<Vec<_>>>()
        };
        let (read_connections, commit_connections) = (connect_probe()?, connect_probe()?);
        thread::scope(|scope| {
            let initial_times = server.get_cpu_times()?;
            let probe_threads = [
                scope.spawn(|| Probe::Read.find_max_latency(read_connections, &is_stopped)),
                scope.spawn(|| Probe::Commit.find_max_latency(commit_connections, &is_stopped)),
            ];
            let start_time = Instant::now();
            let latencies = run_load();
            let elapsed = start_time.elapsed();
            is_stopped.store(true, Relaxed);
            let mut cpu_times = server.get_cpu_times()?;
            for (name, time) in &mut cpu_times {
                *time = time.saturating_sub(initial_times.get(name).copied().unwrap_or_default());
            }
            let [read, commit] = probe_threads.map(|thread| thread.join().expect("no panic"));
            let mut latencies = latencies.with_context(|| format!("shape {:?}", self.name))?;
            latencies.sort_unstable();
            self.print_row(&latencies, elapsed, cpu_times, [read?, commit?]);
            Ok(latencies.len() as u64)
        })
    }

    fn print_row(
        self,
        sorted_latencies: &[Duration],
        elapsed: Duration,
        cpu_times: CpuTimes,
        probe_latencies: [Option<Duration>; 2],
    ) {
        let format_millis = |time: Option<Duration>| {
            time.map_or(String::new(), |time| {
                format!("{:.2}", time.as_secs_f64() * 1e3)
            })
        };
        let [p50, p99] = [50, 99]
            .map(|percent| sorted_latencies.get(sorted_latencies.len() * percent / 100))
            .map(|latency| format_millis(latency.copied()));
        let [probe_read, probe_commit] = probe_latencies.map(format_millis);
        let operation_count = (sorted_latencies.len() as u64 * self.operations_per_request) as f64;
        let cpu_time: Duration = cpu_times.values().sum();
        let mut threads = Vec::from_iter(cpu_times);
        threads.sort_by_key(|thread| Reverse(thread.1));
        let shares: Vec<String> = (threads.iter().take(LISTED_THREAD_COUNT))
            .map(|(name, time)| (name, 100.0 * time.div_duration_f64(cpu_time)))
            .filter(|(_, percent)| *percent >= 10.0)
            .map(|(name, percent)| format!("{name} {percent:.0}%"))
            .collect();
        println!(
            "| {:<46} | {:>12.0} | {p50:>7} | {p99:>7} | {:>16.2} | {probe_read:>21} | {probe_commit:>23} | {} |",
            self.name,
            operation_count / elapsed.as_secs_f64(),
            cpu_time.as_secs_f64() * 1e6 / operation_count,
            shares.join(", "),
        );
    }
}

pub fn time_call(call: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let start_time = Instant::now();
    call().map(|()| start_time.elapsed())
}

/// Calls `run` with each input on a thread of its own, and concatenates the latencies.
fn run_in_parallel<T: Send>(
    inputs: impl Iterator<Item = T>,
    run: impl Fn(T) -> Result<Vec<Duration>> + Sync,
) -> Result<Vec<Duration>> {
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.map(|input| scope.spawn(|| run(input))).collect();
        let results = threads
            .into_iter()
            .map(|thread| thread.join().expect("no panic"));
        Ok(results.collect::<Result<Vec<_>>>()?.concat())
    })
}

/// Visits the connections in turn: checks the replies of one, and sends its next requests.
fn run_closed_loop(
    connections: &mut [Connection],
    claim_indexes: impl Fn() -> Range<u64>,
    build: impl Fn(&mut Request, u64) -> &mut Request,
    check: impl Fn(&mut Connection, u64) -> Result<()>,
) -> Result<Vec<Duration>> {
    let mut in_flight = vec![(0..0, Instant::now()); connections.len()];
    let mut latencies = Vec::new();
    loop {
        for (connection, (indexes, send_time)) in connections.iter_mut().zip(&mut in_flight) {
            for index in indexes.clone() {
                check(connection, index)?;
                latencies.push(send_time.elapsed());
            }
            *indexes = claim_indexes();
            for index in indexes.clone() {
                connection.queue(|request| build(request, index));
            }
            *send_time = Instant::now();
            connection.flush()?;
        }
        if in_flight.iter().all(|(indexes, _)| indexes.is_empty()) {
            return Ok(latencies);
        }
    }
}

/// A small request that shows how much a shape delays other clients.
#[derive(Clone, Copy)]
enum Probe {
    Read,
    Commit,
}

impl Probe {
    fn find_max_latency(
        self,
        mut connections: Vec<Connection>,
        is_stopped: &AtomicBool,
    ) -> Result<Option<Duration>> {
        let mut max_latency = None;
        for index in (0..connections.len()).cycle() {
            if is_stopped.load(Relaxed) {
                break;
            }
            let latency = time_call(|| self.execute(&mut connections[index]))?;
            max_latency = max_latency.max(Some(latency));
            thread::sleep(PROBE_INTERVAL);
        }
        Ok(max_latency)
    }

    fn execute(self, connection: &mut Connection) -> Result<()> {
        match self {
            Self::Commit => connection.run("COMMIT - INCR probe key value 1").map(drop),
            Self::Read => {
                connection.queue(|request| request.add_words("READ GET probe absent"));
                connection.begin_results(1)?;
                connection.expect_line("$-1")
            }
        }
    }
}
