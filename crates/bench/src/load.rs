//! Starts and stops the threads of a load, and collects their statistics.

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use waybill_client::{Client, ClientOptions, Connector};

use crate::background::BackgroundThread;
use crate::commits::CommitTraffic;
use crate::event_loop::{Assignment, EventLoop};
use crate::expiry::expire_scans;
use crate::lag::measure_lag;
use crate::ledger::EventId;
use crate::pipeline::Traffic;
use crate::reads::ReadTraffic;
use crate::routes::{Destination, Routes};
use crate::schedule::Schedule;
use crate::statistics::Failures;
use crate::{LoadOptions, Rate, Statistics};

/// An open-loop rate that leaves a generator thread idle for most of the time.
const RATE_PER_THREAD: u32 = 50_000;
/// With more connections, a request finds neither its socket nor its pipeline in the CPU's caches, and
/// [`RATE_PER_THREAD`] takes over 80% of a thread.
const CONNECTIONS_PER_THREAD: u32 = 750;
const MAX_DEFAULT_THREAD_COUNT: u32 = 8;

/// The addresses of a cluster's nodes, and how to connect to them.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The address of the primary.
    pub primary: String,
    /// The addresses of the followers.
    pub followers: Vec<String>,
    /// The password and the TLS settings.
    pub connector: Connector,
}

impl Topology {
    /// Returns all addresses, the primary's first.
    pub fn get_addresses(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.primary).chain(&self.followers)
    }

    /// Returns a client of the node at `address` and of the primary that it names.
    pub async fn connect_client(&self, address: &str) -> waybill_client::Result<Client> {
        Client::connect_with([address], &self.connector).await
    }

    /// Returns a client that reads from the node at `address`, and from no other.
    pub async fn connect_to_node(&self, address: &str) -> waybill_client::Result<Client> {
        let options = ClientOptions {
            connector: self.connector.clone(),
            uses_only_listed_nodes: true,
            ..ClientOptions::default()
        };
        Client::connect_with_options([address], options).await
    }

    /// Returns a client of all nodes, which follows a failover.
    pub(crate) async fn connect_cluster_client(&self) -> waybill_client::Result<Client> {
        Client::connect_with(self.get_addresses(), &self.connector).await
    }

    /// Returns the same nodes with their current roles.
    pub(crate) async fn refresh_roles(&self) -> waybill_client::Result<Self> {
        let primary: String = self.connect_cluster_client().await?.find_primary().await?;
        let followers = self.get_addresses().filter(|&address| *address != primary);
        Ok(Self {
            followers: followers.cloned().collect(),
            primary,
            connector: self.connector.clone(),
        })
    }

    fn get_read_addresses(&self) -> &[String] {
        match &self.followers[..] {
            [] => std::slice::from_ref(&self.primary),
            followers => followers,
        }
    }
}

/// The results of a period of a load.
#[derive(Clone, Debug, Default)]
pub struct LoadStatistics {
    /// The scan commits.
    pub commits: Statistics,
    /// The tracking reads.
    pub reads: Statistics,
    /// The heartbeats, with the followers' lag as their latency; and the errors of expiries.
    pub lag: Statistics,
}

impl LoadStatistics {
    /// Adds the results of a later period.
    pub fn merge(&mut self, mut other: Self) {
        (self.commits.backlog_count, self.reads.backlog_count) = (0, 0);
        self.commits.drain_from(&mut other.commits);
        self.reads.drain_from(&mut other.reads);
        self.lag.drain_from(&mut other.lag);
    }

    /// Returns the lost connections and transient error replies of all kinds of request.
    pub fn get_errors(&self) -> Failures {
        self.merge_failures(|statistics| &statistics.errors)
    }

    /// Returns the wrong answers to all kinds of request.
    pub fn get_wrong_answers(&self) -> Failures {
        self.merge_failures(|statistics| &statistics.wrong_answers)
    }

    fn merge_failures(&self, select: impl Fn(&Statistics) -> &Failures) -> Failures {
        let mut total = Failures::default();
        for statistics in [&self.commits, &self.reads, &self.lag] {
            total.merge(select(statistics).clone());
        }
        total
    }
}

/// The settings that commits and reads have in common.
struct TrafficShape<'a> {
    addresses: &'a [String],
    topology: &'a Topology,
    options: &'a LoadOptions,
    connectors: &'a [Connector],
    destination: Destination,
    reply_timeout: Duration,
    rate: Rate,
    connection_count: u32,
    depth: u32,
    thread_count: Option<u32>,
}

impl TrafficShape<'_> {
    fn get_thread_count(&self) -> u32 {
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
        let limit = (core_count as u32 / 2).clamp(1, MAX_DEFAULT_THREAD_COUNT);
        let thread_count = match self.rate {
            Rate::PerSecond(0) => 0,
            Rate::PerSecond(rate) => {
                let needed_count = (rate.div_ceil(RATE_PER_THREAD))
                    .max(self.connection_count.div_ceil(CONNECTIONS_PER_THREAD));
                self.thread_count.unwrap_or(needed_count.min(limit))
            }
            Rate::Max => self.thread_count.unwrap_or(limit),
        };
        // Every thread has a connection to every node, so an open loop loads them all equally.
        let node_count = self.addresses.len() as u32;
        thread_count.min((self.connection_count / node_count).max(1))
    }

    /// Returns the sockets of each thread.
    fn open_sockets(&self) -> Result<Vec<Vec<(u32, String, TcpStream)>>> {
        let thread_count = self.get_thread_count() as usize;
        let mut groups: Vec<_> = (0..thread_count).map(|_| Vec::new()).collect();
        for index in (0..self.connection_count).filter(|_| thread_count > 0) {
            let node_count = self.addresses.len();
            let address = &self.addresses[index as usize % node_count];
            let socket = TcpStream::connect(address)
                .with_context(|| format!("cannot open connection {index} to {address}"))?;
            groups[index as usize / node_count % thread_count].push((
                index,
                address.clone(),
                socket,
            ));
        }
        Ok(groups)
    }
}

struct Worker {
    statistics: Arc<Mutex<Statistics>>,
    thread: BackgroundThread<()>,
}

/// Running commits, reads and lag probes. They follow a failover, and resend their requests.
pub struct Load {
    is_stopped: Arc<AtomicBool>,
    commit_workers: Vec<Worker>,
    read_workers: Vec<Worker>,
    lag_workers: Vec<Worker>,
}

impl Load {
    /// Opens all connections and starts the threads. The ledger must be prepared on every node.
    pub fn start(topology: &Topology, options: &LoadOptions) -> Result<Self> {
        Self::start_with_users(topology, options, &[])
    }

    /// As [`Self::start`]. The commits and reads use each of `users` in turn, if there are any.
    pub fn start_with_users(
        topology: &Topology,
        options: &LoadOptions,
        users: &[Connector],
    ) -> Result<Self> {
        let connectors = match users {
            [] => std::slice::from_ref(&topology.connector),
            users => users,
        };
        let first_event_id = EventId::from_current_time();
        let commits = CommitTraffic::new(options, first_event_id)?;
        let reads = ReadTraffic::new(options, first_event_id)?;
        let commit_shape = TrafficShape {
            addresses: std::slice::from_ref(&topology.primary),
            topology,
            options,
            connectors,
            destination: Destination::Primary,
            // The replies of a replaced primary are void.
            reply_timeout: Duration::ZERO,
            rate: options.commit_rate,
            connection_count: options.commit_connections,
            depth: options.commit_depth,
            thread_count: options.commit_threads,
        };
        let read_shape = TrafficShape {
            addresses: topology.get_read_addresses(),
            topology,
            options,
            connectors,
            destination: Destination::Readers,
            reply_timeout: Duration::from_millis(options.read_timeout_ms.into()),
            rate: options.read_rate,
            connection_count: options.read_connections,
            depth: options.read_depth,
            thread_count: options.read_threads,
        };
        let mut load = Self {
            is_stopped: Arc::default(),
            commit_workers: Vec::new(),
            read_workers: Vec::new(),
            lag_workers: Vec::new(),
        };
        if !options.read_only {
            load.commit_workers = load.start_traffic("bench-commit", &commits, &commit_shape)?;
            load.lag_workers = vec![load.start_task("bench-lag", topology, measure_lag)?];
            if let Some(retention) = options.get_retention() {
                let worker = load.start_task(
                    "bench-expiry",
                    topology,
                    async move |topology, statistics, is_stopped| {
                        expire_scans(topology, retention, statistics, is_stopped).await
                    },
                );
                load.lag_workers.push(worker?);
            }
        }
        load.read_workers = load.start_traffic("bench-read", &reads, &read_shape)?;
        Ok(load)
    }

    /// Returns the results since the start or the previous call.
    pub fn take_statistics(&self) -> LoadStatistics {
        let drain_workers = |workers: &[Worker]| {
            let mut total = Statistics::default();
            for worker in workers {
                total.drain_from(&mut worker.statistics.lock());
            }
            total
        };
        LoadStatistics {
            commits: drain_workers(&self.commit_workers),
            reads: drain_workers(&self.read_workers),
            lag: drain_workers(&self.lag_workers),
        }
    }

    /// Stops sending, waits for the requests in flight, and returns the remaining results.
    pub async fn stop(mut self) -> Result<LoadStatistics> {
        self.is_stopped.store(true, Ordering::Relaxed);
        let workers = self.commit_workers.iter_mut();
        for worker in (workers.chain(&mut self.read_workers)).chain(&mut self.lag_workers) {
            worker.thread.join().await?;
        }
        Ok(self.take_statistics())
    }

    fn start_traffic(
        &self,
        name: &str,
        traffic: &impl Traffic,
        shape: &TrafficShape,
    ) -> Result<Vec<Worker>> {
        let socket_groups = shape.open_sockets()?;
        let routes = Routes::start(shape.topology, shape.destination)?;
        let thread_count = socket_groups.len() as f64;
        let start_worker = |(thread_index, sockets)| {
            let statistics = Arc::<Mutex<Statistics>>::default();
            let assignment = Assignment {
                sockets,
                connectors: shape.connectors.into(),
                routes: routes.clone(),
                primary_address: shape.topology.primary.clone(),
                reply_timeout: shape.reply_timeout,
                depth: shape.depth,
                connection_skew: shape.options.connection_skew,
                statistics: statistics.clone(),
                is_stopped: self.is_stopped.clone(),
            };
            let event_loop = EventLoop::new(traffic.clone(), assignment)?;
            let schedule = match shape.rate {
                // The offset keeps slow threads from sending in step.
                Rate::PerSecond(rate) => Some(Schedule {
                    start: Instant::now() + Duration::from_secs(1) * thread_index / rate,
                    interval_nanos: 1e9 * thread_count / f64::from(rate),
                    burst_factor: shape.options.burst_factor,
                    burst_duration: Duration::from_millis(shape.options.burst_ms.into()),
                }),
                Rate::Max => None,
            };
            let thread = BackgroundThread::spawn(name, move || Ok(event_loop.run(schedule)?))?;
            Ok(Worker { statistics, thread })
        };
        (0..).zip(socket_groups).map(start_worker).collect()
    }

    fn start_task(
        &self,
        name: &str,
        topology: &Topology,
        run: impl AsyncFnOnce(&Topology, &Mutex<Statistics>, &AtomicBool) -> Result<()> + Send + 'static,
    ) -> Result<Worker> {
        let topology = topology.clone();
        let statistics = Arc::<Mutex<Statistics>>::default();
        let (thread_statistics, is_stopped) = (statistics.clone(), self.is_stopped.clone());
        let thread = BackgroundThread::spawn_async(name, async move || {
            run(&topology, &thread_statistics, &is_stopped).await
        })?;
        Ok(Worker { statistics, thread })
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}
