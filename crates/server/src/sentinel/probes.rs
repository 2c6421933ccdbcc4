//! Finds the followers to which a driver near this node should send its reads.
//!
//! A driver chooses among the offered followers at random, and asks them nothing. So this node asks them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};
use waybill_client::{Connection, Connector};

use super::{FETCH_TIMEOUT, Followers};

/// How much later than the first ready follower another one may answer. A probe takes two round trips, or
/// four with TLS and a password, so this admits the zones of one region, and no other region.
const MAX_EXTRA_DELAY: Duration = Duration::from_millis(30);

/// Marks each follower as unavailable that is not ready, or that is much further away than a ready one.
pub async fn probe_followers(followers: &mut Followers, connector: &Connector) {
    let candidates = followers.iter().filter(|(_, is_available)| **is_available);
    let mut probes = FuturesUnordered::from_iter(candidates.map(|(address, _)| {
        let address = address.clone();
        async move { (fetch_readiness(&address, connector).await, address) }
    }));
    let (mut deadline, mut answers) = (Instant::now() + FETCH_TIMEOUT, BTreeMap::new());
    let mut has_ready_follower = false;
    while let Ok(Some((result, address))) = timeout_at(deadline, probes.next()).await {
        let Ok(is_ready) = result else { continue };
        if is_ready {
            deadline = deadline.min(Instant::now() + MAX_EXTRA_DELAY);
            has_ready_follower = true;
        }
        answers.insert(address, is_ready);
    }
    for (address, is_available) in followers {
        // A driver may reach followers that this node cannot.
        *is_available &= (answers.get(address).copied()).unwrap_or(!has_ready_follower);
    }
}

async fn fetch_readiness(address: &str, connector: &Connector) -> waybill_client::Result<bool> {
    let connection = Connection::connect_with(address, connector).await?;
    let info = connection.get_info().await?;
    Ok(info.get("state") == Some("serving") && info.get_u64("warming") == Some(0))
}
