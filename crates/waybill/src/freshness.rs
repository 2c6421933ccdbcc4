//! Connects `export` and `tail` to a state that holds every commit acknowledged before they began.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use waybill_client::{Client, Connector, Info};

use crate::discovery::{AddressOptions, DiscoveredNode};
use crate::request::fetch_info;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Long enough for an election.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Exceeds every `lag_ms`, also that of a follower that has never reached its upstream.
const UNLIMITED_LAG: Duration = Duration::from_secs(u32::MAX as u64);

/// Selects the nodes to read from, and how current they must be.
#[derive(Args)]
pub struct ReaderOptions {
    #[command(flatten)]
    nodes: AddressOptions,
    /// Also read from a node that is cut off from its primary, and may lack the newest commits.
    #[arg(long)]
    allow_stale: bool,
}

impl ReaderOptions {
    /// Returns a client whose session reflects every commit acknowledged before this call. Its
    /// session LSN is that of the first node which has shown this.
    pub async fn connect_client(&self) -> Result<Client> {
        let start_time = Instant::now();
        let connector = self.nodes.load_connector()?;
        let mut early_answers = Vec::new();
        let addresses = self.nodes.get_listed_addresses();
        let nodes = tokio::select! {
            nodes = self.nodes.discover_database(&connector) => nodes?,
            never = collect_current_answers(addresses, &connector, start_time, &mut early_answers) => match never {},
        };
        let mut addresses: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
        let members = nodes.iter().filter(|node| node.get_database_id().is_some());
        let infos = members.filter_map(|node| node.info.as_ref().ok());
        let Some(newest_info) = infos.clone().max_by_key(|info| get_position(info)) else {
            let reasons = nodes.iter().map(|node| match &node.info {
                Ok(_) => format!("{} has no database yet", node.address),
                Err(error) => format!("{error:#}"),
            });
            bail!(Vec::from_iter(reasons).join("; "));
        };

        let min_lsn;
        if self.allow_stale {
            let positions = infos.filter(|info| info.is_serving()).map(get_position);
            min_lsn = positions.max().map_or(0, |(_, lsn)| lsn);
        } else {
            // A replaced primary no longer names its followers, but it names the other voters.
            let voters = newest_info.list_peers("voter").map(|(address, _)| address);
            let voters = voters.filter(|_| self.nodes.is_discovery_enabled());
            let candidates = addresses.iter().map(String::as_str).chain(voters);
            let check = CurrencyCheck {
                connector: &connector,
                newest_info,
                start_time,
            };
            let (address, lsn) = match check.find_current_answer(nodes.iter().chain(&early_answers))
            {
                Some(answer) => answer,
                None => check.find_current_node(candidates).await?,
            };
            min_lsn = lsn;
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }

        let mut options = self.nodes.create_client_options(connector, &nodes);
        if self.allow_stale {
            options.max_lag = Some(UNLIMITED_LAG);
        }
        let client = Client::connect_with_options(addresses, options).await?;
        client.observe_lsn(min_lsn);
        Ok(client)
    }
}

/// Returns the newest term that is known to have had a primary, and the applied LSN.
fn get_position(info: &Info) -> (u64, u64) {
    (
        info.get_log_term(),
        info.get_u64("applied_lsn").unwrap_or(0),
    )
}

fn get_lag(info: &Info) -> Duration {
    Duration::from_millis(info.get_u64("lag_ms").unwrap_or(u64::MAX))
}

/// Adds to `answers` the first one of each address whose lag is below the time since `start_time`.
/// It runs beside the discovery, so that a wait for a silent node does not move the start of `tail`.
async fn collect_current_answers(
    addresses: &[String],
    connector: &Connector,
    start_time: Instant,
    answers: &mut Vec<DiscoveredNode>,
) -> Infallible {
    let poll_node = async |address: &String| loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let request_time = Instant::now();
        let info = fetch_info(address, connector).await;
        let is_current =
            |info: &Info| info.is_serving() && get_lag(info) <= request_time - start_time;
        // A refused password must not be repeated.
        if info.as_ref().ok().is_none_or(is_current) {
            break DiscoveredNode {
                address: address.clone(),
                info,
                request_time,
            };
        }
    };
    let mut polls = FuturesUnordered::from_iter(addresses.iter().map(poll_node));
    while let Some(answer) = polls.next().await {
        answers.push(answer);
    }
    std::future::pending().await
}

/// A node whose `lag_ms` is n has applied every commit acknowledged more than n ms ago. A node
/// that is cut off never gets its lag below the time since `start_time`, as both grow alike.
struct CurrencyCheck<'a> {
    connector: &'a Connector,
    /// The answer with the highest term.
    newest_info: &'a Info,
    start_time: Instant,
}

impl CurrencyCheck<'_> {
    /// As [`Self::find_current_node`], among answers that have already arrived.
    fn find_current_answer<'a>(
        &self,
        nodes: impl Iterator<Item = &'a DiscoveredNode>,
    ) -> Option<(String, u64)> {
        let answers = nodes.filter_map(|node| {
            let lsn = self.check_answer(&node.address, node.info.as_ref().ok()?, node.request_time);
            Some((lsn.ok()?, node.address.clone()))
        });
        answers.min().map(|(lsn, address)| (address, lsn))
    }

    /// Returns the address and the applied LSN of the first node that proves to be current.
    async fn find_current_node(
        &self,
        addresses: impl Iterator<Item = &str>,
    ) -> Result<(String, u64)> {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        let addresses = BTreeSet::from_iter(addresses).into_iter();
        let mut polls =
            FuturesUnordered::from_iter(addresses.map(|address| self.poll_node(address, deadline)));
        let mut reasons = Vec::new();
        while let Some(result) = polls.next().await {
            match result {
                Ok(node) => return Ok(node),
                Err(error) => reasons.push(format!("{error:#}")),
            }
        }
        bail!(
            "no node has shown within {CONFIRMATION_TIMEOUT:?} that it has the newest commits \
             ({}); add the primary to --address, or pass --allow-stale",
            reasons.join("; ")
        )
    }

    async fn poll_node(&self, address: &str, deadline: Instant) -> Result<(String, u64)> {
        loop {
            match self.check_node(address).await {
                Ok(lsn) => return Ok((address.to_owned(), lsn)),
                Err(error) if Instant::now() >= deadline => return Err(error),
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn check_node(&self, address: &str) -> Result<u64> {
        let request_time = Instant::now();
        self.check_answer(
            address,
            &fetch_info(address, self.connector).await?,
            request_time,
        )
    }

    /// Returns the applied LSN if `info` shows that the node is current.
    fn check_answer(&self, address: &str, info: &Info, request_time: Instant) -> Result<u64> {
        let elapsed = request_time - self.start_time;
        if !info.is_serving() || get_position(info).0 < get_position(self.newest_info).0 {
            bail!("{address} is not serving in the newest term");
        }
        if info.get("database_id") != self.newest_info.get("database_id") {
            bail!("{address} holds another database");
        }
        let lag = get_lag(info);
        if lag > elapsed && info.is_primary() {
            bail!(
                "{address} may have been replaced, as too few voters have answered it for {lag:?}"
            );
        } else if lag > elapsed {
            bail!("{address} lags by {} ms", lag.as_millis());
        }
        Ok(info.get_u64("applied_lsn").unwrap_or_default())
    }
}
