//! Connections to the other voters that are opened before an election needs them.
//!
//! An election makes several calls in a row. Each takes one round trip on such a connection, and
//! three to five on a new one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use waybill_net::Connector;

use crate::transport::connect_to_peer;
use crate::{NodeOptions, NodeState, PeerStream, ReplicationTimings};

/// With more voters, their spare connections could take the slots that streams need.
const MAX_VOTER_COUNT: usize = 7;

pub(super) struct SpareConnections {
    connector: Connector,
    timings: ReplicationTimings,
    by_address: Mutex<BTreeMap<String, Spare>>,
}

struct Spare {
    /// Holds one task, which dropping the set cancels.
    attempt: JoinSet<io::Result<Box<dyn PeerStream>>>,
    /// An attempt that runs beyond this time may have lost a packet, and is not waited for.
    due_time: Instant,
}

impl SpareConnections {
    pub fn new(options: &NodeOptions) -> Self {
        Self {
            connector: options.connector.clone(),
            timings: options.timings,
            by_address: Mutex::default(),
        }
    }

    /// Keeps one recent connection to each of [`list_addresses`].
    pub async fn maintain_connections(&self, node: &NodeState) -> Infallible {
        // A peer closes a connection that stays unused for `follower_timeout`.
        let max_age = self.timings.follower_timeout / 2;
        loop {
            let (addresses, start_time) = (list_addresses(node), Instant::now());
            let open_spare = |address: &String| (address.clone(), self.open_spare(address));
            *self.by_address.lock() = addresses.iter().map(open_spare).collect();
            while start_time.elapsed() < max_age && list_addresses(node) == addresses {
                sleep(max_age / 5).await;
            }
        }
    }

    /// As [`connect_to_peer`], but prefers the spare connection, which it replaces.
    pub async fn take_connection(
        &self,
        address: &str,
        limit: Duration,
    ) -> io::Result<Box<dyn PeerStream>> {
        let spare = (self.by_address.lock().get_mut(address))
            .map(|spare| std::mem::replace(spare, self.open_spare(address)));
        if let Some(mut spare) = spare
            && let Ok(Some(Ok(Ok(mut stream)))) =
                timeout_at(spare.due_time, spare.attempt.join_next()).await
            && is_open(&mut *stream)
        {
            return Ok(stream);
        }
        connect_to_peer(&self.connector, address, limit).await
    }

    fn open_spare(&self, address: &str) -> Spare {
        let (connector, address) = (self.connector.clone(), address.to_owned());
        let (mut attempt, limit) = (JoinSet::new(), self.timings.call_timeout);
        attempt.spawn(async move { connect_to_peer(&connector, &address, limit).await });
        Spare {
            attempt,
            due_time: Instant::now() + self.timings.reconnect_interval,
        }
    }
}

/// Returns the other followers that vote, if this node is a synchronous voter.
fn list_addresses(node: &NodeState) -> Vec<String> {
    let logged = node.get_voting_membership();
    let Some(logged) =
        logged.filter(|logged| logged.membership.current.voters.len() <= MAX_VOTER_COUNT)
    else {
        return Vec::new();
    };
    let excluded_ids = [node.get_record().node_id, logged.membership.primary_id];
    (logged.membership.current.list_peers())
        .filter(|voter| !excluded_ids.contains(&voter.node_id))
        .map(|voter| voter.address.clone())
        .collect()
}

/// A peer sends nothing before the first request, unless it closes the connection.
fn is_open(stream: &mut dyn PeerStream) -> bool {
    (pin!(stream.read_u8()).poll(&mut Context::from_waker(Waker::noop()))).is_pending()
}
