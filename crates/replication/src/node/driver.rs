//! Drives the state machines of a node with sockets and timers.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Runtime;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;
use waybill_engine::{Clock, Database, ThreadClass};
use waybill_net::move_to_current_runtime;
use waybill_store::IoMode;

use super::backlog::send_backlog;
use super::exit_watch::{MAX_EXIT_WATCH_COUNT, serve_exit_watch, watch_primary};
use super::link_warning::LinkWarning;
use super::spare_connections::SpareConnections;
use crate::transport::{call_peer, close_connection, transfer_bytes};
use crate::{NodeError, NodeState, PeerStream, Sender, SenderStep, Supervisor, SupervisorStep};

/// How often the names of the voters are resolved in advance of an election.
const VOTER_RESOLUTION_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(super) struct Driver {
    pub state: Arc<NodeState>,
    pub clock: Arc<dyn Clock>,
    spare_connections: Arc<SpareConnections>,
    exit_watch_permits: Arc<Semaphore>,
}

impl Driver {
    pub fn new(state: Arc<NodeState>, clock: Arc<dyn Clock>) -> Self {
        Self {
            spare_connections: Arc::new(SpareConnections::new(&state.options)),
            exit_watch_permits: Arc::new(Semaphore::new(MAX_EXIT_WATCH_COUNT)),
            state,
            clock,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    async fn sleep_until(&self, deadline: Duration) {
        sleep(deadline.saturating_sub(self.get_time())).await;
    }

    /// Runs the node until it fails or `shutdown_request` is notified.
    pub fn supervise(&self, runtime: &Runtime, shutdown_request: &Notify) -> Option<NodeError> {
        let supervise = async {
            if let Err(error) = self.state.recover() {
                return Some(error);
            }
            // On a voter, each commit passes this thread twice.
            ThreadClass::Pipeline.apply();
            tokio::select! {
                error = self.run_supervisor() => Some(error),
                () = self.wait_for_shutdown(shutdown_request) => None,
                never = self.resolve_voters() => match never {},
                never = self.spare_connections.maintain_connections(&self.state) => match never {},
                never = watch_primary(&self.state) => match never {},
            }
        };
        catch_unwind(AssertUnwindSafe(|| runtime.block_on(supervise)))
            .unwrap_or_else(|_| Some(NodeError::Runtime("the supervisor panicked".to_owned())))
    }

    /// Waits for `shutdown_request`, and then for the checkpoint past damaged log. That can need a
    /// follower's stream or a primary's sequencer, so the node runs on meanwhile.
    async fn wait_for_shutdown(&self, shutdown_request: &Notify) {
        const LOG_DAMAGE_TIMEOUT: Duration = Duration::from_secs(15);
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        shutdown_request.notified().await;
        let checkpoint = async {
            while (self.state.get_database())
                .is_some_and(|database| database.has_required_log_damage())
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        // The database logs an error if it stops with that damage.
        let _ = tokio::time::timeout(LOG_DAMAGE_TIMEOUT, checkpoint).await;
    }

    /// Keeps the addresses of the voters known, so that an election waits for no name server.
    async fn resolve_voters(&self) -> Infallible {
        loop {
            let mut lookups = JoinSet::new();
            let logged = self.state.get_membership();
            for voter in logged
                .iter()
                .flat_map(|logged| logged.membership.list_voters())
            {
                let connector = self.state.options.connector.clone();
                let address = voter.address.clone();
                // A failure is reported by the connection that needs the name.
                lookups.spawn(async move { connector.resolve(&address).await });
            }
            sleep(VOTER_RESOLUTION_INTERVAL).await;
        }
    }

    async fn run_supervisor(&self) -> NodeError {
        let mut supervisor = Supervisor::new(self.state.clone(), self.get_time());
        let timings = self.state.options.timings;
        let mut stream = None;
        // Holds at most one task. Replacing the set cancels it.
        let mut connect = JoinSet::new();
        let (mut jobs, mut calls) = (JoinSet::new(), JoinSet::new());
        let mut handled_pause_time = None;
        loop {
            let pause_time = self.clock.get_last_pause_time();
            if std::mem::replace(&mut handled_pause_time, pause_time) != pause_time
                && stream.is_some()
            {
                // The lag marks in transit were converted to a clock that has since fallen behind.
                let reason = "the monotonic clock was paused, or the wall clock was advanced";
                supervisor.handle_connection_error(self.get_time(), reason.to_owned());
            }
            let wait = match supervisor.poll(self.get_time()) {
                Err(error) => return error,
                Ok(SupervisorStep::Wait(wait)) => wait,
                Ok(SupervisorStep::Connect(address)) => {
                    let spares = self.spare_connections.clone();
                    connect.spawn(async move {
                        spares
                            .take_connection(&address, timings.upstream_timeout)
                            .await
                    });
                    continue;
                }
                Ok(SupervisorStep::Disconnect(channel)) => {
                    connect = JoinSet::new();
                    if let Some(stream) = stream.take() {
                        tokio::spawn(close_connection(stream, channel));
                    }
                    continue;
                }
                Ok(SupervisorStep::StartJob(job)) => {
                    jobs.spawn_blocking(|| job.run());
                    continue;
                }
                Ok(SupervisorStep::StartCall(mut call)) => {
                    let (spares, limit) = (self.spare_connections.clone(), timings.call_timeout);
                    calls.spawn(async move {
                        let connection = spares.take_connection(&call.address, limit);
                        let result = call_peer(connection, &mut call.channel, limit).await;
                        (call.id, result.map(|(answer, _)| answer))
                    });
                    continue;
                }
            };
            let database = self.state.get_database();
            let transfer = async {
                match (&mut stream, supervisor.get_channel()) {
                    (Some(stream), Some(channel)) => {
                        transfer_bytes(stream, channel, wait.can_receive).await
                    }
                    _ => pending().await,
                }
            };
            let capacity = async {
                match &database {
                    Some(database) if wait.wakes_on_capacity => {
                        database.wait_for_append_capacity().await
                    }
                    _ => pending().await,
                }
            };
            let sync = async {
                match (&database, wait.wakes_after_lsn) {
                    (Some(database), Some(after_lsn)) => {
                        let mut durable_lsn = database.subscribe_durable();
                        let _ = durable_lsn.wait_for(|&lsn| lsn > after_lsn).await;
                    }
                    _ => pending().await,
                }
            };
            tokio::select! {
                biased;
                error = wait_for_database_failure(database.clone()) => return error,
                Some(result) = jobs.join_next() => match result {
                    Ok(result) => supervisor.finish_job(self.get_time(), result),
                    Err(error) => return NodeError::Runtime(error.to_string()),
                },
                Some(result) = calls.join_next() => match result {
                    Ok((id, answer)) => supervisor.finish_call(self.get_time(), id, answer),
                    Err(error) => return NodeError::Runtime(error.to_string()),
                },
                Some(result) = connect.join_next() => {
                    let result = result.map_err(io::Error::from).flatten();
                    let result = result.map(|connected| stream = Some(connected));
                    supervisor.finish_connect(self.get_time(), result.map_err(|error| error.to_string()));
                }
                result = transfer => if let Err(error) = result {
                    supervisor.handle_connection_error(self.get_time(), error.to_string());
                },
                () = sync => {}
                () = self.state.event_signal.notified() => {}
                // The runtime learns that the socket is ready only while this task is suspended.
                () = capacity => tokio::task::yield_now().await,
                () = self.sleep_until(wait.deadline) => {}
            }
        }
    }

    async fn end_session(&self, stream: Box<dyn PeerStream>, sender: Sender) {
        if !sender.is_exit_watch() {
            return close_connection(stream, sender.into_channel()).await;
        }
        if let Ok(_permit) = self.exit_watch_permits.try_acquire()
            && let Err(error) = serve_exit_watch(&self.state, stream, sender.into_channel()).await
        {
            tracing::debug!(%error, "cannot hold the connection of an exit watch");
        }
    }

    pub async fn run_sender(self, mut stream: Box<dyn PeerStream>) {
        let socket = move_to_current_runtime(&mut *stream)
            .inspect_err(|error| tracing::warn!(%error, "a peer's socket stays on its I/O thread"));
        let mut link_warning = LinkWarning::new(socket.ok(), self.get_time());
        let mut sender = Sender::new(self.state.clone(), self.get_time());
        // The durable and the synced LSN.
        let mut log_ends: Option<[watch::Receiver<_>; 2]> = None;
        let mut rounds = self.state.read_barrier.subscribe();
        loop {
            (log_ends.iter_mut().flatten()).for_each(watch::Receiver::mark_unchanged);
            rounds.mark_unchanged();
            let now = self.get_time();
            link_warning.check_backlog(now, &sender);
            let mut step = sender.poll(now, IoMode::CacheOnly);
            if step == SenderStep::AccessDisk {
                let clock = self.clock.clone();
                let task = spawn_blocking(move || {
                    let step = send_backlog(&mut sender, &mut *stream, &*clock);
                    (sender, stream, step)
                });
                // The runtime has shut down, or the panic has been reported.
                let Ok(result) = task.await else { return };
                (sender, stream, step) = result;
            }
            // A report may have committed frames.
            if let Some(database) = sender.get_database() {
                database.release_replies();
            }
            let SenderStep::Wait {
                deadline,
                wakes_on_frames,
            } = step
            else {
                return self.end_session(stream, sender).await;
            };
            if let (None, Some(database)) = (&log_ends, sender.get_database()) {
                log_ends = Some([database.subscribe_durable(), database.subscribe_synced()]);
                continue;
            }
            let ships_early = sender.ships_early();
            let frames = async {
                match log_ends.as_mut().filter(|_| wakes_on_frames) {
                    Some([_, synced_lsn]) if ships_early => synced_lsn.changed().await,
                    Some([durable_lsn, _]) => durable_lsn.changed().await,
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
                Ok(()) = rounds.changed() => {}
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
pub(super) async fn wait_for_value<T: Clone>(mut receiver: watch::Receiver<Option<T>>) -> T {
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
