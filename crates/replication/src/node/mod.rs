//! A running node: its threads, and what the server calls.
//!
//! A supervisor thread recovers the database and then runs the [`Supervisor`](crate::Supervisor).
//! It may block on the disk. The [`Sender`](crate::Sender)s run on a small pool of their own, so
//! that neither clients nor the supervisor delay a heartbeat.

mod backlog;
mod driver;
mod exit_watch;
mod link_warning;
mod spare_connections;

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, watch};
use waybill_engine::{Clock, Database, SystemClock, ThreadClass};
use waybill_vfs::SharedFileSystem;
use waybill_wal::Lsn;

use crate::{
    AdminCommand, AdminError, AdminResult, NodeError, NodeOptions, NodeState, NodeStatus,
    PeerStream, StageDriver, Unavailable,
};
use driver::{Driver, wait_for_value};

const SENDER_THREAD_COUNT: usize = 2;

/// A running primary or follower. Dropping it shuts it down.
pub struct Node {
    driver: Driver,
    sender_runtime: Handle,
    supervisor: Mutex<Option<JoinHandle<()>>>,
    shutdown_request: Arc<Notify>,
    failure: watch::Receiver<Option<NodeError>>,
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
        Self::start_threads(Driver::new(state, clock))
            .map_err(|error| NodeError::Runtime(error.to_string()))
    }

    fn start_threads(driver: Driver) -> io::Result<Arc<Self>> {
        let sender_runtime = Builder::new_multi_thread()
            .worker_threads(SENDER_THREAD_COUNT)
            .thread_name("log-sender")
            .on_thread_start(|| ThreadClass::Pipeline.apply())
            .enable_all()
            .build()?;
        let supervisor_runtime = Builder::new_current_thread()
            .thread_name("seed")
            .on_thread_start(|| ThreadClass::Background(0).apply())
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

    /// See [`NodeState::find_unapplied_acknowledgement`].
    #[inline]
    pub fn find_unapplied_acknowledgement(&self) -> Option<(Arc<Database>, Lsn)> {
        self.driver.state.find_unapplied_acknowledgement()
    }

    /// Returns the database if the node accepts commits.
    pub fn get_writable(&self) -> Result<Arc<Database>, Unavailable> {
        self.driver.state.get_writable()
    }

    /// Returns the directories with damaged or diverged files, which only an operator deletes. Reads the disk.
    pub fn list_saved_directories(
        &self,
    ) -> Result<Vec<std::path::PathBuf>, waybill_vfs::StorageError> {
        let state = &self.driver.state;
        crate::directory::list_saved_directories(&state.file_system, &state.options.data_directory)
    }

    /// Returns the database if it is open, whether or not it may be served. A re-seed replaces it.
    pub fn get_database(&self) -> Option<Arc<Database>> {
        self.driver.state.get_database()
    }

    /// See [`NodeState::get_lag`].
    pub fn get_lag(&self) -> Duration {
        self.driver.state.get_lag(self.driver.get_time())
    }

    /// See [`NodeState::get_backlog_bytes`].
    pub fn get_backlog_bytes(&self) -> u64 {
        self.driver.state.get_backlog_bytes()
    }

    /// Describes the node.
    pub fn get_status(&self) -> NodeStatus {
        self.driver.state.get_status(self.driver.get_time())
    }

    /// Waits until `database`, which belongs to this node, has applied `lsn`. A follower asks its
    /// upstream to send the missing frames at once.
    pub async fn wait_for_applied_lsn(&self, database: &Database, lsn: Lsn) {
        let wait = database.wait_for_applied_lsn(lsn);
        if database.get_appended_position().lsn < lsn {
            self.driver.state.event_signal.notify_one();
        }
        wait.await
    }

    /// Returns an LSN that covers every commit that any node has acknowledged before this call. That
    /// takes a round trip to the primary and its quorum, and waits for as long as there is none.
    pub async fn fetch_latest_lsn(&self) -> Lsn {
        let (state, requested_at) = (&self.driver.state, self.driver.get_time());
        let mut rounds = state.read_barrier.subscribe();
        loop {
            if let Some(lsn) = state.poll_latest_lsn(requested_at) {
                return lsn;
            }
            // No round ends if this node becomes the only voter.
            let interval = state.options.timings.heartbeat_interval;
            let _ = tokio::time::timeout(interval, rounds.changed()).await;
        }
    }

    /// Promotes this node, or changes the membership.
    pub async fn execute_command(&self, command: AdminCommand) -> AdminResult {
        let reason = "the node stopped or changed its role before the command finished";
        let result = self.driver.state.submit_command(command).await;
        result.unwrap_or_else(|_| Err(AdminError::Unknown(reason.to_owned())))
    }

    /// Lets a synchronous primary resign before it stops. Peers must be served meanwhile. Returns
    /// once a successor can commit, or after an election timeout.
    pub async fn hand_over(&self) {
        let (state, timings) = (&self.driver.state, self.driver.state.options.timings);
        if state.start_handover(self.driver.get_time()) {
            let successor = async {
                while state.get_shared().get_primary_contact_time().is_none() {
                    tokio::time::sleep(timings.send_interval).await;
                }
            };
            let _ = tokio::time::timeout(timings.election_timeout, successor).await;
        }
    }

    /// Serves a connection whose `REPLICATE` command has been answered with `+OK`. The task ends
    /// when the connection is closed.
    pub fn serve_peer(&self, stream: Box<dyn PeerStream>) -> tokio::task::JoinHandle<()> {
        self.sender_runtime
            .spawn(self.driver.clone().run_sender(stream))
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
