//! Keeps the topology current: it probes nodes with `INFO`, and verifies each new connection.
//!
//! Requests start the probes, so an idle client sends nothing.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use waybill_net::create_timeout_error;

use super::topology::{NodeConnection, NodeIndex, PROBE_INTERVAL, Probe, Status, Topology};
use crate::{ClientOptions, Connection, Error, Result};

/// Once the first probes suffice to choose the database, the other nodes get this much longer.
const SURVEY_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// A search probes all nodes every sixteenth of its duration, within these limits.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(10);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_millis(250);
const SEARCH_INTERVAL_DIVISOR: u32 = 16;
/// A write starts a search once no primary has acknowledged anything for this long.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub struct Monitor {
    pub options: ClientOptions,
    topology: Mutex<Topology>,
    probe_end: Notify,
    /// Mirrors [`Topology::get_confirmed_process`] for the writes that wait for a change.
    confirmed_primary: watch::Sender<Option<(NodeIndex, u64)>>,
    /// Held by the one write that runs the search for all.
    search_lock: tokio::sync::Mutex<()>,
}

/// Fails a probe whose task is dropped with its runtime, so that another runtime can start one.
struct ProbeGuard {
    monitor: Arc<Monitor>,
    pending_node: Option<NodeIndex>,
}

impl Drop for ProbeGuard {
    fn drop(&mut self) {
        if let Some(node) = self.pending_node {
            self.monitor.update_topology(|topology| {
                let error = Error::Connect {
                    address: topology.get_address(node).to_string(),
                    cause: Arc::new(io::Error::other("the runtime has shut down")),
                };
                topology.finish_probe(node, Err(error), None, Instant::now());
            });
        }
        self.monitor.probe_end.notify_waiters();
    }
}

impl Monitor {
    /// Probes all `addresses`. See [`Topology::finish_survey`].
    pub async fn survey_nodes(addresses: &[String], options: ClientOptions) -> Result<Arc<Self>> {
        let monitor = Arc::new(Self {
            topology: Mutex::new(Topology::new(addresses, &options)),
            options,
            probe_end: Notify::new(),
            confirmed_primary: watch::Sender::default(),
            search_lock: tokio::sync::Mutex::default(),
        });
        monitor.run_survey().await?;
        Ok(monitor)
    }

    async fn run_survey(self: &Arc<Self>) -> Result<()> {
        self.start_probes(None, Duration::ZERO);
        let is_complete = |topology: &Topology| !topology.has_pending_probes();
        let is_sufficient =
            |topology: &Topology| is_complete(topology) || topology.can_choose_database();
        self.wait_until(is_sufficient).await;
        let _ = timeout(SURVEY_GRACE_PERIOD, self.wait_until(is_complete)).await;
        self.update_topology(Topology::finish_survey)
    }

    /// For queries, and for changes that leave the confirmed primary as it is.
    pub fn lock_topology(&self) -> MutexGuard<'_, Topology> {
        self.topology.lock()
    }

    pub fn update_topology<T>(&self, update: impl FnOnce(&mut Topology) -> T) -> T {
        let mut topology = self.topology.lock();
        let result = update(&mut topology);
        let primary = topology.get_confirmed_process();
        (self.confirmed_primary).send_if_modified(|old| std::mem::replace(old, primary) != primary);
        result
    }

    /// Returns the result of `choose`, and starts the periodic probes that are due.
    pub fn choose_node<T>(self: &Arc<Self>, choose: impl FnOnce(&mut Topology, Instant) -> T) -> T {
        let now = Instant::now();
        let mut topology = self.topology.lock();
        let choice = choose(&mut topology, now);
        let probes = topology.start_probes(None, PROBE_INTERVAL, now);
        drop(topology);
        self.spawn_probes(probes);
        choice
    }

    /// Probes `nodes`, or all nodes, unless their last probe is pending or newer than `interval`.
    pub fn start_probes(self: &Arc<Self>, nodes: Option<&[NodeIndex]>, interval: Duration) {
        let probes = (self.topology.lock()).start_probes(nodes, interval, Instant::now());
        self.spawn_probes(probes);
    }

    /// Returns when a probe of `node` has ended.
    pub async fn probe_node(self: &Arc<Self>, node: NodeIndex) {
        self.start_probes(Some(&[node]), Duration::ZERO);
        self.wait_until(|topology| !topology.is_probe_pending(node))
            .await;
    }

    /// Opens a connection to `node`, and fails unless it leads to the client's database.
    pub async fn open_connection(&self, node: NodeIndex) -> Result<NodeConnection> {
        let address = self.topology.lock().get_address(node).clone();
        let connection = self
            .connect(&address, Some(self.options.request_timeout))
            .await?;
        let status = self.fetch_status(&connection).await?;
        self.update_topology(|topology| {
            topology.record_status(node, status.clone(), Instant::now());
            topology.check_database(node, &status)
        })?;
        let status = Arc::new(status);
        Ok(NodeConnection { connection, status })
    }

    /// Probes `node`, and returns its answer unless it is isolated.
    pub async fn probe_current_node(self: &Arc<Self>, node: NodeIndex) -> Result<Status> {
        self.probe_node(node).await;
        self.topology.lock().check_isolation(node).cloned()
    }

    /// Fails if the process that `open` leads to is isolated.
    pub async fn check_isolation(&self, node: NodeIndex, open: &NodeConnection) -> Result<()> {
        let status = self.fetch_status(&open.connection).await?;
        self.update_topology(|topology| {
            topology.record_status(node, status, Instant::now());
            topology.check_isolation(node).map(drop)
        })
    }

    /// Returns a primary other than `node`, to which a write is about to be sent. A primary that
    /// is frozen or cut off closes no connection and sends no error, so silence starts a search.
    /// With the `run_id` of the write's connection, another process at the address of `node` counts too.
    pub async fn wait_for_successor(
        self: &Arc<Self>,
        node: NodeIndex,
        run_id: Option<u64>,
    ) -> NodeIndex {
        let start_time = Instant::now();
        sleep(MIN_SEARCH_INTERVAL).await;
        let search = async {
            let _guard = self.search_lock.lock().await;
            loop {
                // The primary's own answers to probes do not end the silence.
                let silence_start = self.topology.lock().get_last_commit_time();
                let silence_start = silence_start.map_or(start_time, |time| time.max(start_time));
                if silence_start.elapsed() < SILENCE_THRESHOLD {
                    sleep_until(silence_start + SILENCE_THRESHOLD).await;
                } else {
                    self.run_search_round(silence_start).await;
                }
            }
        };
        let is_successor = |(primary, primary_run_id)| {
            primary != node || run_id.is_some_and(|run_id| run_id != primary_run_id)
        };
        // Boxed to keep the future of each request small.
        Box::pin(self.wait_for_primary(is_successor, search)).await
    }

    /// Searches for a primary after `node` has failed a write that began at `start_time`. Returns
    /// once another node is confirmed, or `node` is confirmed anew.
    pub async fn search_primary(self: &Arc<Self>, node: NodeIndex, start_time: Instant) {
        let is_still_confirmed = (self.confirmed_primary.borrow()).is_some_and(|it| it.0 == node);
        let search = async {
            let _guard = self.search_lock.lock().await;
            loop {
                self.run_search_round(start_time).await;
            }
        };
        (self.wait_for_primary(
            |(primary, _)| primary != node || !is_still_confirmed,
            search,
        ))
        .await;
    }

    async fn wait_for_primary(
        &self,
        is_acceptable: impl Fn((NodeIndex, u64)) -> bool,
        search: impl Future<Output = Infallible>,
    ) -> NodeIndex {
        let mut receiver = self.confirmed_primary.subscribe();
        tokio::select! {
            biased;
            Ok(primary) = receiver.wait_for(|primary| primary.is_some_and(&is_acceptable)) => {
                primary.expect("the condition excludes None").0
            }
            never = search => match never {},
        }
    }

    async fn run_search_round(self: &Arc<Self>, start_time: Instant) {
        let interval = start_time.elapsed() / SEARCH_INTERVAL_DIVISOR;
        let interval = interval.clamp(MIN_SEARCH_INTERVAL, MAX_SEARCH_INTERVAL);
        self.topology.lock().add_named_primary();
        (self.topology.lock()).reconnect_if_due(start_time, Instant::now());
        self.start_probes(None, interval);
        sleep(interval).await;
    }

    async fn wait_until(&self, condition: impl Fn(&Topology) -> bool) {
        loop {
            let probe_end = pin!(self.probe_end.notified());
            if condition(&self.topology.lock()) {
                return;
            }
            probe_end.await;
        }
    }

    fn spawn_probes(self: &Arc<Self>, probes: Vec<Probe>) {
        for probe in probes {
            let mut guard = ProbeGuard {
                monitor: self.clone(),
                pending_node: Some(probe.node),
            };
            tokio::spawn(async move {
                guard.monitor.run_probe(probe).await;
                guard.pending_node.take();
            });
        }
    }

    async fn run_probe(&self, probe: Probe) {
        let connection = match probe.connection.filter(|open| !open.is_closed()) {
            Some(connection) => Ok(connection),
            None => self.connect(&probe.address, None).await,
        };
        let status = match &connection {
            Ok(connection) => self.fetch_status(connection).await,
            Err(error) => Err(error.clone()),
        };
        self.update_topology(|topology| {
            topology.finish_probe(probe.node, status, connection.ok(), Instant::now());
        });
    }

    async fn connect(&self, address: &str, reply_timeout: Option<Duration>) -> Result<Connection> {
        let options = &self.options;
        // One silent name server delays the first lookup beyond the connect timeout.
        let limit = options.request_timeout;
        let lookup = timeout(limit, options.connector.resolve(address)).await;
        let lookup = lookup.unwrap_or_else(|_| Err(create_timeout_error("name resolution", limit)));
        let stream = match lookup {
            Ok(_) => {
                (options.connector)
                    .connect_with_timeout(address, options.connect_timeout)
                    .await
            }
            Err(cause) => Err(cause),
        };
        Connection::start(address, stream, reply_timeout)
    }

    /// A failure is not ambiguous, because no request of the caller has been sent.
    async fn fetch_status(&self, connection: &Connection) -> Result<Status> {
        let info =
            connection.wait_with_timeout(self.options.connect_timeout, connection.get_info());
        info.await.map(Status::from).map_err(|error| match error {
            Error::Disconnected { address, cause } => Error::Connect { address, cause },
            error => error,
        })
    }
}
