//! What a node tells Redis drivers that take it for a Sentinel: the primary, and the followers.
//!
//! A driver keeps asking the first node that names a primary. So a node that may be cut off names
//! none, and the driver moves on to the next.

mod probes;
mod replies;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use waybill_client::{Command, Connection, Connector};
use waybill_replication::{NodeStatus, Role, State, StreamState};

use self::probes::probe_followers;
pub use self::replies::{format_switch_message, write_role, write_sentinel_reply};
use crate::context::ServerContext;

/// The name of a cluster without `--cluster-name`.
const DEFAULT_NAME: &str = "waybill";
/// How often a node with subscribers checks for a new primary.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a node reuses its list of followers.
const MAX_LIST_AGE: Duration = Duration::from_millis(500);
/// Allows for a TLS connection from a remote region, and is below the drivers' default timeouts.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// Whether the follower at each address can take reads.
pub type Followers = BTreeMap<String, bool>;

#[derive(Default)]
pub struct Sentinel {
    /// The result of [`find_primary`], as of the last [`Self::update_primary`].
    primary: watch::Sender<Option<String>>,
    /// The result of [`find_primary`], and the followers that were listed and probed then.
    fetched_followers: watch::Sender<(Option<String>, Followers)>,
    fetch_time: Mutex<Option<Instant>>,
    fetch_request: Notify,
}

pub fn get_cluster_name(context: &ServerContext) -> &str {
    (context.options.cluster_name.as_deref()).unwrap_or(DEFAULT_NAME)
}

/// Returns the address of the primary, if this node has recent evidence of it.
pub fn find_primary<'a>(context: &ServerContext, status: &'a NodeStatus) -> Option<&'a str> {
    let is_current = status.lag <= context.settings.get_options().http.ready_max_lag;
    let is_known = match status.role {
        Role::Primary => {
            let is_synchronous = (status.membership.as_ref()).is_some_and(|it| it.is_synchronous());
            status.state == State::Serving && (is_current || !is_synchronous)
        }
        Role::Follower => {
            is_current && status.upstream_address.is_some() && status.primary_downtime.is_zero()
        }
    };
    is_known.then_some(&status.primary_address)
}

/// Returns the followers below this node, and if it is not the primary, itself and the other voters.
pub fn list_known_followers(context: &ServerContext, status: &NodeStatus) -> Followers {
    let mut followers = Followers::new();
    if status.role == Role::Follower {
        let peers = (status.membership.iter()).flat_map(|it| it.current.list_peers());
        followers.extend(peers.map(|peer| (peer.address.clone(), true)));
        let own_address = context.get_advertised_address().to_owned();
        followers.insert(own_address, status.state == State::Serving);
    }
    for follower in &status.followers {
        let is_streaming = follower.state == StreamState::Streaming;
        followers.insert(follower.peer.address.clone(), is_streaming);
        followers.extend(follower.descendants.iter().map(|peer| {
            let is_stalled = follower.stalled_descendant_ids.contains(&peer.node_id);
            (peer.address.clone(), is_streaming && !is_stalled)
        }));
    }
    if let Some(address) = find_primary(context, status) {
        followers.remove(address);
    }
    followers
}

impl Sentinel {
    /// Returns the result of [`find_primary`], and its changes.
    pub fn subscribe_primary(&self, context: &ServerContext) -> watch::Receiver<Option<String>> {
        self.update_primary(context);
        self.primary.subscribe()
    }

    /// Returns the primary's list, or what this node knows if the primary does not answer. Only the followers
    /// that are ready and near this node are available in it.
    pub async fn list_followers(&self, context: &ServerContext, status: &NodeStatus) -> Followers {
        let mut fetched = self.fetched_followers.subscribe();
        let is_recent = (self.fetch_time.lock()).is_some_and(|time| time.elapsed() < MAX_LIST_AGE);
        if !is_recent {
            self.fetch_request.notify_one();
            // The sender lives as long as `self`.
            let _ = fetched.changed().await;
        }
        match &*fetched.borrow() {
            (primary, followers) if primary.as_deref() == find_primary(context, status) => {
                followers.clone()
            }
            _ => list_known_followers(context, status),
        }
    }

    /// Wakes the subscribers, and makes the requests of [`Self::list_followers`].
    pub async fn run_tasks(&self, context: &ServerContext, connector: &Connector) -> Infallible {
        let poll_primary = async {
            loop {
                sleep(POLL_INTERVAL).await;
                if self.primary.receiver_count() > 0 {
                    self.update_primary(context);
                }
            }
        };
        let serve_fetch_requests = async {
            loop {
                self.fetch_request.notified().await;
                let status = context.node.get_status();
                let primary = find_primary(context, &status);
                let mut followers = list_known_followers(context, &status);
                if let Some(address) = primary.filter(|_| status.role == Role::Follower) {
                    let fetch = fetch_followers(address, get_cluster_name(context), connector);
                    if let Ok(Ok(list)) = timeout(FETCH_TIMEOUT, fetch).await {
                        followers = list;
                    }
                }
                probe_followers(&mut followers, connector).await;
                *self.fetch_time.lock() = Some(Instant::now());
                (self.fetched_followers).send_replace((primary.map(str::to_owned), followers));
            }
        };
        tokio::select! {
            never = poll_primary => never,
            never = serve_fetch_requests => never,
        }
    }

    fn update_primary(&self, context: &ServerContext) {
        // The status is read under the channel's lock, so that no older one replaces it.
        self.primary.send_if_modified(|primary| {
            let status = context.node.get_status();
            let address = find_primary(context, &status).map(str::to_owned);
            std::mem::replace(primary, address) != *primary
        });
    }
}

async fn fetch_followers(address: &str, name: &str, connector: &Connector) -> Result<Followers> {
    let connection = Connection::connect_with(address, connector).await?;
    let mut command = Command::new("SENTINEL");
    command.add("LOCAL-REPLICAS").add(name);
    let mut followers = Followers::new();
    for follower in connection.execute_command(&command).await?.into_array()? {
        let mut fields = BTreeMap::new();
        for (name, value) in follower.into_pairs()? {
            fields.insert(name.into_string()?, value.into_string()?);
        }
        let is_available = fields.get("flags").is_some_and(|flags| flags == "slave");
        followers.extend(fields.remove("name").map(|address| (address, is_available)));
    }
    Ok(followers)
}
