//! Connects `export` and `tail` to a state that holds every commit acknowledged before they began.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use futures_util::future::select_ok;
use waybill_client::{Client, ClientOptions, Connector, Info};

use crate::discovery::AddressOptions;
use crate::request::fetch_info;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Long enough for an election.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, an asynchronous primary that no follower confirms is taken to be current.
const ASYNCHRONOUS_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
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
    /// Returns a client whose session reflects every commit acknowledged before this call.
    pub async fn connect_client(&self) -> Result<Client> {
        let start_time = Instant::now();
        let connector = self.nodes.load_connector()?;
        let nodes = self.nodes.discover_database(&connector).await?;
        let mut addresses: Vec<_> = nodes.iter().map(|node| node.address.clone()).collect();
        let infos = nodes.iter().filter_map(|node| node.info.as_ref().ok());
        let newest_info = infos.max_by_key(|info| info.get_u64("term"));

        let mut min_lsn = 0;
        // If no node has answered, connecting reports the cause.
        if let Some(newest_info) = newest_info.filter(|_| !self.allow_stale) {
            // A replaced primary no longer names its followers, but it names the other voters.
            let voters = newest_info.list_peers("voter").map(|(address, _)| address);
            let voters = voters.filter(|_| self.nodes.is_discovery_enabled());
            let candidates = addresses.iter().map(String::as_str).chain(voters);
            let check = CurrencyCheck {
                connector: &connector,
                newest_info,
                start_time,
            };
            let (address, lsn) = check.find_current_node(candidates).await?;
            min_lsn = lsn;
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }

        let mut options = ClientOptions {
            connector,
            ..ClientOptions::default()
        };
        if self.allow_stale {
            options.max_lag = Some(UNLIMITED_LAG);
        }
        let client = Client::connect_with_options(addresses, options).await?;
        client.observe_lsn(min_lsn);
        Ok(client)
    }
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
    /// Returns the address and the applied LSN of the first node that proves to be current.
    async fn find_current_node(
        &self,
        addresses: impl Iterator<Item = &str>,
    ) -> Result<(String, u64)> {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        let polls = addresses.map(|address| Box::pin(self.poll_node(address, deadline)));
        match select_ok(polls).await {
            Ok((node, _)) => Ok(node),
            Err(error) => bail!(
                "no node has shown within {CONFIRMATION_TIMEOUT:?} that it has the newest commits \
                 ({error:#}); add the primary to --address, or pass --allow-stale"
            ),
        }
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
        let elapsed = self.start_time.elapsed();
        let info = fetch_info(address, self.connector).await?;
        if info.get("database_id") != self.newest_info.get("database_id") {
            bail!("{address} holds another database");
        }
        if !info.is_serving() || info.get_u64("term") < self.newest_info.get_u64("term") {
            bail!("{address} is not serving in the newest term");
        }
        let lag_ms = info.get_u64("lag_ms").unwrap_or(u64::MAX);
        if Duration::from_millis(lag_ms) > elapsed {
            // Such a primary keeps committing without its followers, and no election replaces it.
            let is_asynchronous = info.is_primary() && info.get_u64("sync_followers") == Some(0);
            if !is_asynchronous || elapsed < ASYNCHRONOUS_CONFIRMATION_TIMEOUT {
                bail!("{address} lags by {lag_ms} ms");
            }
            tracing::warn!(
                address,
                "no follower confirms that this node is still the primary"
            );
        }
        Ok(info.get_u64("applied_lsn").unwrap_or_default())
    }
}
