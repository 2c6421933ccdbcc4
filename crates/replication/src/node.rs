//! Drives the state machines of a node with sockets, timers and threads.
//!
//! A supervisor thread recovers the database and then runs the duty of the node's role: the
//! start-up check or the [`Follower`]. It may block on the disk. The [`Sender`]s run on a small
//! pool of their own, so that neither clients nor the supervisor delay a heartbeat.

use std::future::pending;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, watch};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};
use waybill_engine::{Clock, Database, SystemClock};
use waybill_store::IoMode;
use waybill_vfs::SharedFileSystem;

use crate::transport::{close_connection, connect_to_peer, transfer_bytes};
use crate::{
    Follower, FollowerStep, NodeError, NodeOptions, NodeState, NodeStatus, PeerStream, Probe,
    Sender, SenderStep, StageDriver, Unavailable,
};

const SENDER_THREAD_COUNT: usize = 2;
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A running primary or follower. Dropping it shuts it down.
pub struct Node {
    driver: Driver,
    sender_runtime: Handle,
    supervisor: Mutex<Option<JoinHandle<()>>>,
    shutdown_request: Arc<Notify>,
    failure: watch::Receiver<Option<NodeError>>,
}

#[derive(Clone)]
struct Driver {
    state: Arc<NodeState>,
    clock: Arc<dyn Clock>,
}

impl Node {
    /// Locks and validates the data directory, and starts recovery in the background.
    pub fn start(
        file_system: SharedFileSystem,
        options: NodeOptions,
    ) -> Result<Arc<Self>, NodeError> {
        let clock: Arc<dyn Clock> = Arc::new(SystemClock);
        let state = NodeState::open(
            file_system,
            options,
            clock.clone(),
            StageDriver::Threads,
            rand::random(),
        )?;
        Self::start_threads(Driver { state, clock })
            .map_err(|error| NodeError::Runtime(error.to_string()))
    }

    fn start_threads(driver: Driver) -> io::Result<Arc<Self>> {
        let sender_runtime = Builder::new_multi_thread()
            .worker_threads(SENDER_THREAD_COUNT)
            .thread_name("log-sender")
            .enable_all()
            .build()?;
        let supervisor_runtime = Builder::new_current_thread()
            .thread_name("seed")
            .enable_all()
            .build()?;
        let (failure_sender, failure) = watch::channel(None);
        let shutdown_request = Arc::new(Notify::new());
        let node = Self {
            driver: driver.clone(),
            sender_runtime: sender_runtime.handle().clone(),
            supervisor: Mutex::new(None),
            shutdown_request: shutdown_request.clone(),
            failure,
        };
        let supervisor = std::thread::Builder::new()
            .name("supervisor".to_owned())
            .spawn(move || {
                if let Some(error) = driver.supervise(&supervisor_runtime, &shutdown_request) {
                    failure_sender.send_replace(Some(error));
                }
                // Dropping a runtime waits for its disk work, which must end before the directory is
                // unlocked.
                drop((supervisor_runtime, sender_runtime));
                driver.state.close();
            })?;
        *node.supervisor.lock() = Some(supervisor);
        Ok(Arc::new(node))
    }

    /// Returns the database if the node serves reads.
    pub fn get_readable(&self) -> Result<Arc<Database>, Unavailable> {
        self.driver.state.get_readable()
    }

    /// Returns the database if the node accepts commits.
    pub fn get_writable(&self) -> Result<Arc<Database>, Unavailable> {
        self.driver.state.get_writable()
    }

    /// Returns the database if it is open, whether or not it may be served. A re-seed replaces it.
    pub fn get_database(&self) -> Option<Arc<Database>> {
        self.driver.state.get_database()
    }

    /// See [`NodeState::get_lag`].
    pub fn get_lag(&self) -> Duration {
        self.driver.state.get_lag(self.driver.get_time())
    }

    /// Describes the node.
    pub fn get_status(&self) -> NodeStatus {
        self.driver.state.get_status(self.driver.get_time())
    }

    /// Serves a connection whose `REPLICATE` command has been answered with `+OK`.
    pub fn serve_peer(&self, stream: Box<dyn PeerStream>) {
        self.sender_runtime
            .spawn(self.driver.clone().run_sender(stream));
    }

    /// Returns the error that stopped the node. Never returns if the node is shut down instead.
    pub async fn wait_for_failure(&self) -> NodeError {
        wait_for_value(self.failure.clone()).await
    }

    /// Closes all connections, stops the database and unlocks the directory. Blocks until then.
    pub fn shutdown(&self) {
        self.shutdown_request.notify_one();
        let mut supervisor = self.supervisor.lock();
        if supervisor
            .take()
            .is_some_and(|thread| thread.join().is_err())
        {
            tracing::error!("the supervisor thread panicked during shutdown");
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.shutdown();
    }
}

impl Driver {
    fn get_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    async fn sleep_until(&self, deadline: Duration) {
        sleep(deadline.saturating_sub(self.get_time())).await;
    }

    /// Runs the node until it fails or `shutdown_request` is notified.
    fn supervise(&self, runtime: &Runtime, shutdown_request: &Notify) -> Option<NodeError> {
        let supervise = async {
            if let Err(error) = self.state.recover() {
                return Some(error);
            }
            let duty = async {
                match self.state.options.follow.clone() {
                    Some(upstream_address) => self.run_follower(upstream_address).await,
                    None => self.run_primary().await,
                }
            };
            tokio::select! {
                error = duty => Some(error),
                () = shutdown_request.notified() => None,
            }
        };
        catch_unwind(AssertUnwindSafe(|| runtime.block_on(supervise)))
            .unwrap_or_else(|_| Some(NodeError::Runtime("the supervisor panicked".to_owned())))
    }

    async fn run_primary(&self) -> NodeError {
        let run_startup_check = async {
            while self.state.poll_startup_check(self.get_time()) {
                sleep(STARTUP_POLL_INTERVAL).await;
            }
            pending().await
        };
        tokio::select! {
            error = wait_for_database_failure(self.state.get_database()) => error,
            error = run_startup_check => error,
        }
    }

    async fn run_follower(&self, upstream_address: String) -> NodeError {
        let mut follower = Follower::new(self.state.clone(), upstream_address);
        let mut stream = None;
        let (mut jobs, mut probes) = (JoinSet::new(), JoinSet::new());
        loop {
            let (deadline, can_receive, wakes_on_capacity) = match follower.poll(self.get_time()) {
                Err(error) => return error,
                Ok(FollowerStep::Wait {
                    deadline,
                    can_receive,
                    wakes_on_capacity,
                }) => (deadline, can_receive, wakes_on_capacity),
                Ok(FollowerStep::Connect(address)) => {
                    let result = self
                        .limit_handshake(connect_to_peer(&self.state.options.connector, &address))
                        .await;
                    let result = result.map(|connected| stream = Some(connected));
                    follower
                        .finish_connect(self.get_time(), result.map_err(|error| error.to_string()));
                    continue;
                }
                Ok(FollowerStep::Disconnect(channel)) => {
                    tokio::spawn(close_connection(
                        stream.take().expect("a connection is open"),
                        channel,
                    ));
                    continue;
                }
                Ok(FollowerStep::StartJob(job)) => {
                    jobs.spawn_blocking(|| job.run());
                    continue;
                }
                Ok(FollowerStep::StartProbe(address)) => {
                    probes.spawn(self.clone().run_probe(address));
                    continue;
                }
            };
            let database = self.state.get_database();
            let transfer = async {
                match (&mut stream, follower.get_channel()) {
                    (Some(stream), Some(channel)) => {
                        transfer_bytes(stream, channel, can_receive).await
                    }
                    _ => pending().await,
                }
            };
            let capacity = async {
                match &database {
                    Some(database) if wakes_on_capacity => {
                        database.wait_for_append_capacity().await
                    }
                    _ => pending().await,
                }
            };
            tokio::select! {
                biased;
                error = wait_for_database_failure(database.clone()) => return error,
                Some(result) = jobs.join_next() => match result {
                    Ok(result) => follower.finish_job(self.get_time(), result),
                    Err(error) => return NodeError::Runtime(error.to_string()),
                },
                Some(result) = probes.join_next() => {
                    follower.finish_probe(self.get_time(), result.unwrap_or(false));
                }
                result = transfer => if let Err(error) = result {
                    follower.handle_connection_error(self.get_time(), error.to_string());
                },
                // The runtime learns that the socket is ready only while this task is suspended.
                () = capacity => tokio::task::yield_now().await,
                () = self.sleep_until(deadline) => {}
            }
        }
    }

    async fn run_probe(self, address: String) -> bool {
        let probe = async {
            let mut stream = connect_to_peer(&self.state.options.connector, &address).await?;
            let mut probe = Probe::new(&self.state, self.get_time());
            loop {
                transfer_bytes(&mut stream, &mut probe.channel, true).await?;
                if let Some(can_resume) = probe.poll() {
                    return Ok(can_resume);
                }
            }
        };
        self.limit_handshake(probe).await.unwrap_or(false)
    }

    async fn limit_handshake<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        timeout(self.state.options.timings.upstream_timeout, handshake)
            .await
            .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
    }

    async fn run_sender(self, mut stream: Box<dyn PeerStream>) {
        let mut sender = Sender::new(self.state.clone(), self.get_time());
        let mut durable_lsn: Option<watch::Receiver<_>> = None;
        loop {
            if let Some(durable_lsn) = &mut durable_lsn {
                durable_lsn.mark_unchanged();
            }
            let mut step = sender.poll(self.get_time(), IoMode::CacheOnly);
            if step == SenderStep::AccessDisk {
                step = block_in_place(|| sender.poll(self.get_time(), IoMode::Blocking));
            }
            let SenderStep::Wait {
                deadline,
                wakes_on_frames,
            } = step
            else {
                return close_connection(stream, sender.into_channel()).await;
            };
            if let (None, Some(database)) = (&durable_lsn, sender.get_database()) {
                durable_lsn = Some(database.subscribe_durable());
                continue;
            }
            let frames = async {
                match &mut durable_lsn {
                    Some(durable_lsn) if wakes_on_frames => durable_lsn.changed().await,
                    _ => pending().await,
                }
            };
            tokio::select! {
                biased;
                result = transfer_bytes(&mut stream, &mut sender.channel, true) => {
                    if let Err(error) = result {
                        return sender.handle_connection_error(&error.to_string());
                    }
                }
                Ok(()) = frames => {}
                () = self.sleep_until(deadline) => {}
            }
        }
    }
}

async fn wait_for_database_failure(database: Option<Arc<Database>>) -> NodeError {
    match database {
        Some(database) => wait_for_value(database.subscribe_failure()).await.into(),
        None => pending().await,
    }
}

/// Returns the first value of `receiver`, or never returns if its sender is dropped without one.
async fn wait_for_value<T: Clone>(mut receiver: watch::Receiver<Option<T>>) -> T {
    let value = receiver
        .wait_for(Option::is_some)
        .await
        .ok()
        .and_then(|value| value.clone());
    match value {
        Some(value) => value,
        None => pending().await,
    }
}
