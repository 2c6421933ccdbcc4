//! One node as the router sees it: its shared connection, and whether reads should use it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::connection::create_timeout_error;
use crate::{ClientOptions, Connection, Error, Result};

/// The time between a node's failure and the first probe, and between two probes.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A node's term and whether it is a primary. A follower in a newer term ranks above a replaced
/// primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    term: u64,
    pub is_primary: bool,
}

#[derive(Debug)]
pub(crate) struct Node {
    pub address: String,
    /// Locked while connecting, so that concurrent requests share one new connection.
    connection: tokio::sync::Mutex<Option<Connection>>,
    /// While this is set, reads avoid the node. Only a probe clears it: a frozen node accepts
    /// connections, and would hold each read that tried it for the whole request timeout.
    next_probe_time: Mutex<Option<Instant>>,
}

impl Node {
    pub fn new(address: &str) -> Arc<Self> {
        Arc::new(Self {
            address: address.to_owned(),
            connection: tokio::sync::Mutex::default(),
            next_probe_time: Mutex::default(),
        })
    }

    /// Returns the shared connection, and opens it if it is not open.
    pub async fn get_connection(&self, options: &ClientOptions) -> Result<Connection> {
        let connect = async {
            let mut slot = self.connection.lock().await;
            if let Some(connection) = slot.as_ref().filter(|open| !open.is_closed()) {
                return Ok(connection.clone());
            }
            let connection = Connection::connect_with(&self.address, &options.connector).await?;
            Ok(slot.insert(connection).clone())
        };
        let result = timeout(options.connect_timeout, connect).await;
        result.unwrap_or_else(|_| {
            Err(Error::Connect {
                address: self.address.clone(),
                cause: Arc::new(create_timeout_error(options.connect_timeout)),
            })
        })
    }

    /// Fails the requests on the shared connection, unless it is still being opened.
    pub fn close_connection(&self, cause: io::Error) {
        if let Ok(Some(connection)) = self.connection.try_lock().as_deref() {
            connection.close(cause);
        }
    }

    /// Asks for the rank on a separate connection, where `INFO` waits behind no slow request.
    pub async fn fetch_rank(&self, options: &ClientOptions) -> Result<Rank> {
        let connection = Self::new(&self.address).get_connection(options).await?;
        let info = connection.wait_with_timeout(options.connect_timeout, connection.get_info());
        let info = info.await?;
        Ok(Rank {
            term: info.get_u64("term").unwrap_or(0),
            is_primary: info.is_primary(),
        })
    }

    /// Makes reads avoid the node until it answers a probe.
    pub fn suspend(&self) {
        (self.next_probe_time.lock()).get_or_insert_with(|| Instant::now() + PROBE_INTERVAL);
    }

    /// Returns whether reads may use the node. If not, starts a probe when one is due.
    pub fn check_availability(self: &Arc<Self>, options: &ClientOptions) -> bool {
        let Some(probe_time) = &mut *self.next_probe_time.lock() else {
            return true;
        };
        let now = Instant::now();
        if *probe_time <= now {
            *probe_time = now + PROBE_INTERVAL;
            let (node, options) = (self.clone(), options.clone());
            tokio::spawn(async move {
                if node.fetch_rank(&options).await.is_ok() {
                    *node.next_probe_time.lock() = None;
                }
            });
        }
        false
    }
}
