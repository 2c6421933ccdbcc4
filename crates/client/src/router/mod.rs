//! Chooses the node for each attempt of a request, and repeats attempts that fail transiently.
//!
//! The router needs no consistent view of the cluster: a follower refuses a write, and a read
//! carries the LSN that it requires. Among the eligible nodes, a wrong choice only costs an attempt.

mod monitor;
mod reads;
mod topology;
mod writes;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::monitor::Monitor;
pub(crate) use self::reads::ReadPolicy;
pub(crate) use self::topology::{NodeConnection, NodeIndex};
use crate::{Backoff, ClientOptions, Command, Error, ErrorCode, Result, Value};

/// A connection that may still be opening. Concurrent requests wait for the same one.
type SharedConnection = Shared<BoxFuture<'static, Result<NodeConnection>>>;

#[derive(Debug)]
pub(crate) struct Router {
    monitor: Arc<Monitor>,
    connections: Mutex<HashMap<NodeIndex, SharedConnection>>,
}

/// The back-off and the deadline of one request.
struct Retries {
    start_time: Instant,
    retry_timeout: Duration,
    backoff: Backoff,
}

impl Retries {
    /// Returns the delay before the next attempt, or `None` if `result` is final.
    fn get_delay<T>(&mut self, result: &Result<T>) -> Option<Duration> {
        result.as_ref().err().filter(|error| error.is_transient())?;
        let delay = self.backoff.next_delay();
        (self.start_time.elapsed() + delay < self.retry_timeout).then_some(delay)
    }
}

impl Router {
    /// Fails if no node of `addresses` answers.
    pub async fn connect(addresses: &[String], options: ClientOptions) -> Result<Self> {
        Ok(Self {
            monitor: Monitor::survey_nodes(addresses, options).await?,
            connections: Mutex::default(),
        })
    }

    /// Returns a router that shares the topology, and opens its own connections.
    pub fn clone_without_connections(&self) -> Self {
        Self {
            monitor: self.monitor.clone(),
            connections: Mutex::default(),
        }
    }

    pub fn get_options(&self) -> &ClientOptions {
        &self.monitor.options
    }

    pub fn get_address(&self, node: NodeIndex) -> String {
        self.monitor.lock_topology().get_address(node).to_string()
    }

    /// Opens a connection to `node` that no other request uses.
    pub async fn open_private_connection(&self, node: NodeIndex) -> Result<NodeConnection> {
        self.monitor.open_connection(node).await
    }

    /// Sends `command` to `node` until it succeeds, fails permanently, or the retry timeout expires.
    pub async fn execute_on_node(&self, node: NodeIndex, command: &Command) -> Result<Value> {
        let mut retries = self.start_retries();
        loop {
            let result = self.execute_once(node, command).await;
            if command.is_reducible && result.as_ref().is_err_and(Error::is_reply_too_large) {
                return result;
            }
            let Some(delay) = retries.get_delay(&result) else {
                return result;
            };
            sleep(delay).await;
        }
    }

    /// Sends `command` to `node` once, whatever its term.
    pub async fn execute_once(&self, node: NodeIndex, command: &Command) -> Result<Value> {
        let open = self.get_connection(node).await?;
        open.connection.execute_command(command).await
    }

    fn start_retries(&self) -> Retries {
        Retries {
            start_time: Instant::now(),
            retry_timeout: self.get_options().retry_timeout,
            backoff: Backoff::new(),
        }
    }

    /// Returns the shared connection to `node`, unless that is in an earlier term.
    async fn get_eligible_connection(&self, node: NodeIndex) -> Result<NodeConnection> {
        let open = match self.get_connection(node).await {
            Ok(open) => open,
            Err(error) => {
                return self
                    .monitor
                    .lock_topology()
                    .check_database_is_chosen(node)
                    .and(Err(error));
            }
        };
        let check = (self.monitor.lock_topology()).check_connection(node, &open.status);
        check.inspect_err(|_| self.remove_connection(node, &open))?;
        Ok(open)
    }

    /// Makes later requests open a new connection in place of `open`, which may reach another node.
    fn remove_connection(&self, node: NodeIndex, open: &NodeConnection) {
        let mut connections = self.connections.lock();
        if let Some(Ok(shared)) = connections.get(&node).and_then(Shared::peek)
            && Arc::ptr_eq(&shared.status, &open.status)
        {
            connections.remove(&node);
        }
    }

    /// The `DIVERGED` of a node that has halted says nothing about the request.
    fn convert_refusal(&self, node: NodeIndex, error: Error) -> Error {
        match error {
            Error::Server(reply)
                if reply.code == ErrorCode::Diverged
                    && reply.get_lsn_after_discarded().is_none() =>
            {
                Error::Ineligible {
                    address: self.get_address(node),
                    reason: format!("it has halted: {reply}"),
                }
            }
            error => error,
        }
    }

    async fn get_connection(&self, node: NodeIndex) -> Result<NodeConnection> {
        let opening = {
            let mut connections = self.connections.lock();
            match connections.get(&node).map(|shared| (shared, shared.peek())) {
                Some((_, Some(Ok(open)))) if !open.connection.is_closed() => {
                    return Ok(open.clone());
                }
                Some((opening, None)) => opening.clone(),
                _ => {
                    let monitor = self.monitor.clone();
                    let opening = async move { monitor.open_connection(node).await };
                    let opening = opening.boxed().shared();
                    // It must progress also if the request that waits for it is hedged and dropped.
                    tokio::spawn(opening.clone());
                    connections.insert(node, opening.clone());
                    opening
                }
            }
        };
        opening.await
    }
}
