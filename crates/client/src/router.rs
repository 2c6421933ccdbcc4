//! Chooses the node for each attempt of a request, and repeats attempts that fail transiently.
//!
//! The router needs no consistent view of the cluster: a follower refuses a write and names the
//! primary, and a read carries the LSN that it requires. A wrong choice only costs an attempt.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, timeout_at};

use crate::node::Node;
use crate::{ClientOptions, Command, Connection, Error, ErrorCode, Result, Value};

const MIN_BACKOFF: Duration = Duration::from_millis(2);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// While a write is unanswered, the nodes are asked this often whether the primary was replaced.
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);
/// Once a search has a sufficient answer, the other nodes get this much longer.
const SEARCH_GRACE_PERIOD: Duration = Duration::from_millis(100);

/// The kind of node that a request needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Target<'a> {
    Primary,
    /// A follower, or the primary while no follower is available.
    Reader,
    /// The node at this address, which has answered an earlier request.
    Node(&'a str),
}

/// The answer after which a search waits only for `SEARCH_GRACE_PERIOD`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SufficientAnswer {
    /// For the first search. A follower would answer `TABLE.LIST` instead of naming the primary.
    Primary,
    /// For a search after a failure, which a frozen primary must not prolong.
    Any,
}

/// The result of all attempts of a request.
pub(crate) struct Outcome {
    /// The reply and the connection that delivered it, or the last error.
    pub result: Result<(Value, Connection)>,
    /// Whether an attempt that failed may have taken effect, or may still do so.
    pub is_ambiguous: bool,
}

#[derive(Debug)]
struct Topology {
    /// Never empty. Nodes are only added, so indexes remain valid.
    nodes: Vec<Arc<Node>>,
    /// The node that is presumed to be the primary.
    primary_index: usize,
    /// When a search last ended, and the primary that it found, if it found one.
    last_search: Option<(Instant, Option<String>)>,
}

#[derive(Debug)]
pub(crate) struct Router {
    pub options: ClientOptions,
    topology: RwLock<Topology>,
    read_count: AtomicUsize,
    /// Held during a search for the primary.
    search_lock: tokio::sync::Mutex<()>,
}

impl Router {
    /// Fails if no node of `addresses` answers.
    pub async fn connect(addresses: &[String], options: ClientOptions) -> Result<Self> {
        let router = Self::new(addresses.iter(), 0, options);
        router.find_primary(SufficientAnswer::Primary).await?;
        Ok(router)
    }

    /// Returns a router for the same nodes, which opens its own connections when it needs them.
    pub fn clone_without_connections(&self) -> Self {
        let topology = self.topology.read();
        let addresses = topology.nodes.iter().map(|node| &node.address);
        Self::new(addresses, topology.primary_index, self.options.clone())
    }

    fn new<'a>(
        addresses: impl Iterator<Item = &'a String>,
        primary_index: usize,
        options: ClientOptions,
    ) -> Self {
        Self {
            options,
            topology: RwLock::new(Topology {
                nodes: addresses.map(|address| Node::new(address)).collect(),
                primary_index,
                last_search: None,
            }),
            read_count: AtomicUsize::new(0),
            search_lock: tokio::sync::Mutex::default(),
        }
    }

    /// Sends `command` until it succeeds, fails permanently, or the retry timeout expires.
    pub async fn execute(&self, target: Target<'_>, command: &Command) -> Outcome {
        let deadline = Instant::now() + self.options.retry_timeout;
        let mut backoff = MIN_BACKOFF;
        let mut is_ambiguous = false;
        loop {
            let node = self.choose_node(target);
            let result = tokio::select! {
                biased;
                result = self.execute_on_node(&node, command) => result,
                error = self.wait_for_successor(&node), if target == Target::Primary => Err(error),
            };
            if let Err(error) = &result {
                is_ambiguous |= error.is_ambiguous();
                if error.is_transient() {
                    self.handle_failure(target, &node, error).await;
                    if Instant::now() + backoff < deadline {
                        // The jitter keeps clients from retrying in step after a restart.
                        sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                        backoff = (2 * backoff).min(MAX_BACKOFF);
                        continue;
                    }
                }
            }
            return Outcome {
                result,
                is_ambiguous,
            };
        }
    }

    /// Waits for `operation`, which uses `connection`, for at most the request timeout.
    pub async fn wait_for_reply<T>(
        &self,
        connection: &Connection,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        (connection.wait_with_timeout(self.options.request_timeout, operation)).await
    }

    /// Sends `command` to `target` once.
    pub async fn execute_once(&self, target: Target<'_>, command: &Command) -> Result<Value> {
        let node = self.choose_node(target);
        Ok(self.execute_on_node(&node, command).await?.0)
    }

    async fn execute_on_node(&self, node: &Node, command: &Command) -> Result<(Value, Connection)> {
        let connection = node.get_connection(&self.options).await?;
        let reply = self.wait_for_reply(&connection, connection.execute_command(command));
        Ok((reply.await?, connection))
    }

    /// Returns once another node has become the primary, and fails the requests to `node`. A
    /// primary that is frozen or cut off closes no connection and sends no error.
    async fn wait_for_successor(&self, node: &Node) -> Error {
        let start_time = Instant::now();
        loop {
            sleep(SEARCH_INTERVAL).await;
            let _guard = self.search_lock.lock().await;
            let is_recent = |(time, _): &(Instant, _)| time.elapsed() < SEARCH_INTERVAL;
            let has_recent_search =
                (self.topology.read().last_search.as_ref()).is_some_and(is_recent);
            if !has_recent_search {
                // Boxed to keep the future of each request small.
                let _ = Box::pin(self.find_primary(SufficientAnswer::Any)).await;
            }
            if let Some((time, Some(address))) = &self.topology.read().last_search
                && *time > start_time
                && *address != node.address
            {
                let describe_cause =
                    || io::Error::other(format!("{address} has become the primary"));
                node.close_connection(describe_cause());
                return Error::Disconnected {
                    address: node.address.clone(),
                    cause: Arc::new(describe_cause()),
                };
            }
        }
    }

    fn choose_node(&self, target: Target<'_>) -> Arc<Node> {
        let topology = self.topology.read();
        let primary = &topology.nodes[topology.primary_index];
        match target {
            Target::Primary => return primary.clone(),
            Target::Node(address) => {
                let node = topology.nodes.iter().find(|node| node.address == address);
                return node.expect("nodes are never removed").clone();
            }
            Target::Reader => {}
        }
        let is_available = |node: &Arc<Node>| node.check_availability(&self.options);
        let nodes = topology.nodes.iter();
        let mut followers = nodes.filter(|node| !Arc::ptr_eq(node, primary) && is_available(node));
        let read_index = self.read_count.fetch_add(1, Ordering::Relaxed);
        let follower_count = followers.clone().count();
        let follower = followers.nth(read_index % follower_count.max(1));
        follower
            .or(is_available(primary).then_some(primary))
            .unwrap_or(&topology.nodes[read_index % topology.nodes.len()])
            .clone()
    }

    async fn handle_failure(&self, target: Target<'_>, node: &Node, error: &Error) {
        if target != Target::Primary {
            node.suspend();
        } else if let Error::Server(error) = error
            && let Some(address) = error.get_primary_address()
        {
            self.set_primary(address);
        } else if error.get_code() != Some(ErrorCode::TryAgain)
            && let Ok(_guard) = self.search_lock.try_lock()
        {
            // One search serves all failed requests. If it fails, the next attempt reports why.
            let _ = self.find_primary(SufficientAnswer::Any).await;
        }
    }

    /// Asks every known node for its role and chooses the primary with the highest term. If only
    /// followers answer, it chooses one of them, whose `READONLY` reply then names the primary.
    async fn find_primary(&self, sufficient: SufficientAnswer) -> Result<()> {
        let nodes = self.topology.read().nodes.clone();
        let ask = async |index: usize| (nodes[index].fetch_rank(&self.options).await, index);
        let mut answers: FuturesUnordered<_> = (0..nodes.len()).map(ask).collect();
        let (mut best, mut reported_error) = (None, None);
        let mut deadline = Instant::now() + 3 * self.options.connect_timeout;
        while let Ok(Some((answer, index))) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(rank) => {
                    best = best.max(Some((rank, index)));
                    if rank.is_primary || sufficient == SufficientAnswer::Any {
                        deadline = deadline.min(Instant::now() + SEARCH_GRACE_PERIOD);
                    }
                }
                // A reply, such as `WRONGPASS`, says more than another node's refused connection.
                Err(error @ Error::Server(_)) => reported_error = Some(error),
                Err(error) => drop(reported_error.get_or_insert(error)),
            }
        }
        let primary = best.filter(|(rank, _)| rank.is_primary);
        let primary_address = primary.map(|(_, index)| nodes[index].address.clone());
        self.topology.write().last_search = Some((Instant::now(), primary_address));
        let Some((_, index)) = best else {
            return Err(reported_error.unwrap_or(Error::InvalidArgument("addresses is empty")));
        };
        self.set_primary(&nodes[index].address);
        Ok(())
    }

    fn set_primary(&self, address: &str) {
        let mut topology = self.topology.write();
        let index = (topology.nodes.iter()).position(|node| node.address == address);
        topology.primary_index = index.unwrap_or_else(|| {
            topology.nodes.push(Node::new(address));
            topology.nodes.len() - 1
        });
    }
}
