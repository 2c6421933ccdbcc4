//! Finds the nodes of a cluster from the address of any one of them.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::watch;
use waybill_backup::Sources;
use waybill_bench::Topology;
use waybill_client::{Client, ClientOptions, Connector, Info, Password, choose_database};
use waybill_net::parse_address;

use crate::request::fetch_info;

const REDISCOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a subcommand waits for the answers that identify its database.
const IDENTIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDENTIFICATION_INTERVAL: Duration = Duration::from_millis(100);

/// Selects the nodes on which a subcommand works.
#[derive(Args)]
pub struct AddressOptions {
    /// Comma-separated addresses of nodes.
    #[arg(long = "address", env = "WAYBILL_ADDRESS", value_name = "HOST:PORT")]
    #[arg(default_value = "127.0.0.1:7400", value_delimiter = ',', value_parser = parse_address)]
    addresses: Vec<String>,
    /// Use only the listed nodes, without the primary and the followers that they name.
    #[arg(long)]
    no_discovery: bool,
    #[command(flatten)]
    credentials: CredentialOptions,
}

/// How a subcommand connects to a node.
#[derive(Args)]
pub struct CredentialOptions {
    /// Use only the database whose nodes have this --cluster-name [default: that of a majority of
    /// the listed nodes]
    #[arg(long, env = "WAYBILL_CLUSTER_NAME", value_name = "NAME")]
    cluster_name: Option<String>,
    /// Authenticate with the first line of this file. WAYBILL_PASSWORD can hold the password instead.
    #[arg(long, env = "WAYBILL_PASSWORD_FILE", value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// Connect with TLS, and trust the PEM certificates in this file.
    #[arg(long, env = "WAYBILL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Send the password without TLS also to addresses other than loopback.
    #[arg(long, env = "WAYBILL_INSECURE_NO_TLS")]
    insecure_no_tls: bool,
}

/// A node and its answer to `INFO`.
pub struct DiscoveredNode {
    pub address: String,
    pub info: Result<Info>,
    pub request_time: Instant,
}

impl DiscoveredNode {
    /// Returns `None` for a node that has not answered, or has no database yet.
    pub fn get_database_id(&self) -> Option<&str> {
        let database_id = self.info.as_ref().ok()?.get("database_id");
        database_id.filter(|id| !id.is_empty())
    }
}

impl CredentialOptions {
    /// With `--cluster-name`, fails unless the node at `address` has it.
    pub async fn check_node_name(&self, address: &str, connector: &Connector) -> Result<()> {
        if let Some(expected) = &self.cluster_name {
            let info = fetch_info(address, connector).await?;
            let found = info.get_identity().cluster_name;
            ensure!(
                found == expected,
                "{address} has the cluster name {found:?}, expected {expected:?}"
            );
        }
        Ok(())
    }

    /// Loads the password and the trusted certificates.
    pub fn load_connector(&self) -> Result<Connector> {
        let mut connector = Connector::default()
            .with_insecure_no_tls(self.insecure_no_tls)
            .with_watched_files(self.password_file.as_deref(), self.tls_ca.as_deref());
        if let Some(ca_file) = &self.tls_ca {
            connector = connector.with_tls(ca_file)?;
        }
        let passwords = Password::load_all(self.password_file.as_deref(), "WAYBILL_PASSWORD")?;
        Ok(match passwords.into_iter().next() {
            Some(password) => connector.with_password(password),
            None => connector,
        })
    }
}

impl AddressOptions {
    /// See [`CredentialOptions::load_connector`].
    pub fn load_connector(&self) -> Result<Connector> {
        self.credentials.load_connector()
    }

    /// Returns each node once: the primary first, then the others by address.
    pub async fn discover_nodes(&self, connector: &Connector) -> Vec<DiscoveredNode> {
        self.discover_from(self.addresses.clone(), connector).await
    }

    async fn discover_from(
        &self,
        mut candidates: Vec<String>,
        connector: &Connector,
    ) -> Vec<DiscoveredNode> {
        let (mut known_addresses, mut answers) = (HashSet::new(), Vec::new());
        let fetch_node = async |index: usize, address: String| {
            let request_time = Instant::now();
            let info = fetch_info(&address, connector).await;
            (
                index,
                DiscoveredNode {
                    address,
                    info,
                    request_time,
                },
            )
        };
        // A silent node delays no request to another.
        let mut requests = FuturesUnordered::new();
        loop {
            for address in candidates.drain(..) {
                if known_addresses.insert(address.clone()) {
                    requests.push(fetch_node(known_addresses.len(), address));
                }
            }
            let Some((index, node)) = requests.next().await else {
                break;
            };
            if let (Ok(info), false) = (&node.info, self.no_discovery) {
                candidates.extend(get_peer_addresses(info).map(str::to_owned));
            }
            answers.push((index, node));
        }
        answers.sort_by_key(|(index, _)| *index);
        // One node can have several addresses, such as a name and a number. Its `node_id` would not
        // do: a copy of the primary's directory has the same one.
        let mut run_ids = HashSet::new();
        let mut nodes = Vec::from_iter(answers.into_iter().map(|(_, node)| node));
        nodes.retain(|node| {
            let run_id = node.info.as_ref().ok().and_then(|info| info.get("run_id"));
            run_id.is_none_or(|id| run_ids.insert(id.to_owned()))
        });
        nodes.sort_by_key(|node| {
            let is_primary = node.info.as_ref().is_ok_and(Info::is_primary);
            (!is_primary, node.address.clone())
        });
        nodes
    }

    /// As [`Self::discover_nodes`], once the listed nodes have shown which database they stand for,
    /// and without the nodes of others. If no node answers with a database, it returns at once.
    pub async fn discover_database(&self, connector: &Connector) -> Result<Vec<DiscoveredNode>> {
        let deadline = Instant::now() + IDENTIFICATION_TIMEOUT;
        loop {
            let mut nodes = self.discover_nodes(connector).await;
            if nodes.iter().all(|node| node.get_database_id().is_none()) {
                return Ok(nodes);
            }
            match self.identify_database(&nodes).map(str::to_owned) {
                Ok(database_id) => {
                    retain_database(&mut nodes, &database_id);
                    return Ok(nodes);
                }
                Err(error) => {
                    let is_complete = self.iter_listed(&nodes).all(|node| node.info.is_ok());
                    if is_complete || Instant::now() >= deadline {
                        return Err(error);
                    }
                }
            }
            tokio::time::sleep(IDENTIFICATION_INTERVAL).await;
        }
    }

    /// Returns the id of the database that the listed ones among `nodes` stand for.
    fn identify_database<'a>(&self, nodes: &'a [DiscoveredNode]) -> Result<&'a str> {
        let cluster_name = self.credentials.cluster_name.as_deref();
        if cluster_name.is_none() {
            get_common_database_id(self.iter_listed(nodes))?;
        }
        let answers =
            (self.iter_listed(nodes)).map(|node| Some(node.info.as_ref().ok()?.get_identity()));
        choose_database(&Vec::from_iter(answers), cluster_name).or_else(|reason| {
            let errors = self
                .iter_listed(nodes)
                .filter_map(|node| node.info.as_ref().err());
            let causes = String::from_iter(errors.map(|error| format!("; {error:#}")));
            bail!("{reason} (see --cluster-name){causes}")
        })
    }

    fn iter_listed<'a>(
        &self,
        nodes: &'a [DiscoveredNode],
    ) -> impl Iterator<Item = &'a DiscoveredNode> {
        (nodes.iter()).filter(|node| self.addresses.contains(&node.address))
    }

    /// Fails if `nodes` hold several databases, or one without the `--cluster-name`.
    pub fn check_common_database(&self, nodes: &[DiscoveredNode]) -> Result<()> {
        if get_common_database_id(nodes.iter())?.is_some()
            && self.credentials.cluster_name.is_some()
        {
            self.identify_database(nodes)?;
        }
        Ok(())
    }

    /// Appends the nodes of the listed ones' database to `sources`, and records its id if it is
    /// identified. Otherwise they remain usable by a caller that knows its database id.
    async fn add_sources(
        &self,
        sender: &watch::Sender<Sources>,
        connector: &Connector,
    ) -> Result<()> {
        let mut nodes = self.discover_nodes(connector).await;
        let result = self.identify_database(&nodes).map(str::to_owned);
        let result = result.map_err(|error| format!("{error:#}"));
        let database_id = match &result {
            Ok(database_id) => Some(database_id.clone()),
            Err(_) => get_common_database_id(self.iter_listed(&nodes))?.map(str::to_owned),
        };
        if let Some(database_id) = database_id {
            retain_database(&mut nodes, &database_id);
        }
        sender.send_modify(|sources| sources.database_id = result);
        append_sources(sender, &nodes);
        Ok(())
    }

    pub fn get_listed_addresses(&self) -> &[String] {
        &self.addresses
    }

    pub fn is_discovery_enabled(&self) -> bool {
        !self.no_discovery
    }

    /// Returns the listed nodes in their order, and then those that they name.
    pub async fn discover_sources(&self) -> Result<Sources> {
        let (sources, _) = self.watch_sources().await?;
        Ok(sources.borrow().clone())
    }

    /// As [`Self::discover_sources`]. Also returns a task that repeats the discovery, and appends the
    /// nodes with the database id that it is given, or else with the one that it identifies.
    pub async fn watch_sources(
        &self,
    ) -> Result<(watch::Receiver<Sources>, impl AsyncFnOnce(Option<String>))> {
        let connector = self.load_connector()?;
        let (sender, sources) = watch::channel(Sources {
            addresses: self.addresses.clone(),
            listed_count: self.addresses.len(),
            connector: connector.clone(),
            database_id: Err(String::new()),
        });
        self.add_sources(&sender, &connector).await?;
        let rediscovery = async move |expected_id: Option<String>| {
            let get_id = || {
                expected_id
                    .clone()
                    .or(sender.borrow().database_id.clone().ok())
            };
            while self.is_discovery_enabled() || get_id().is_none() {
                tokio::time::sleep(REDISCOVERY_INTERVAL).await;
                if let Some(id) = &get_id() {
                    // The listed nodes may be retired, and their addresses reused.
                    let addresses = sender.borrow().addresses.clone();
                    let mut nodes = self.discover_from(addresses, &connector).await;
                    nodes.retain(|node| node.get_database_id() == Some(id));
                    append_sources(&sender, &nodes);
                } else if let Err(error) = self.add_sources(&sender, &connector).await {
                    sender.send_modify(|sources| sources.database_id = Err(error.to_string()));
                }
            }
        };
        Ok((sources, rediscovery))
    }

    /// Returns a client that writes to the primary and reads from the followers.
    pub async fn connect_client(&self) -> Result<Client> {
        let connector = self.load_connector()?;
        let nodes = self.discover_database(&connector).await?;
        let options = self.create_client_options(connector, &nodes);
        Ok(Client::connect_with_options(nodes.iter().map(|node| &node.address), options).await?)
    }

    /// Returns the options of a client for `nodes`, a result of [`Self::discover_database`].
    pub fn create_client_options(
        &self,
        connector: Connector,
        nodes: &[DiscoveredNode],
    ) -> ClientOptions {
        ClientOptions {
            connector,
            cluster_name: self.credentials.cluster_name.clone(),
            database_id: nodes
                .iter()
                .find_map(DiscoveredNode::get_database_id)
                .map(str::to_owned),
            ..ClientOptions::default()
        }
    }

    /// Fails unless every node answers and exactly one is the primary.
    pub async fn discover_topology(&self) -> Result<Topology> {
        let (mut primaries, mut followers) = (Vec::new(), Vec::new());
        let connector = self.load_connector()?;
        let nodes = self.discover_nodes(&connector).await;
        self.check_common_database(&nodes)?;
        for node in nodes {
            match node.info?.is_primary() {
                true => primaries.push(node.address),
                false => followers.push(node.address),
            }
        }
        match <[String; 1]>::try_from(primaries) {
            Ok([primary]) => Ok(Topology {
                primary,
                followers,
                connector,
            }),
            Err(primaries) => bail!("expected one primary, found {primaries:?}"),
        }
    }
}

/// A node of another database can have taken an address that a listed node still names.
fn retain_database(nodes: &mut Vec<DiscoveredNode>, database_id: &str) {
    nodes.retain(|node| node.get_database_id().is_none_or(|id| id == database_id));
}

/// Appends the new addresses of `nodes`.
fn append_sources(sender: &watch::Sender<Sources>, nodes: &[DiscoveredNode]) {
    sender.send_modify(|sources| {
        for node in nodes {
            sources.append_address(&node.address);
        }
    });
}

/// Returns the database id that `nodes` have reported, if any. Fails if they have reported several.
fn get_common_database_id<'a>(
    nodes: impl Iterator<Item = &'a DiscoveredNode>,
) -> Result<Option<&'a str>> {
    let mut ids = nodes.filter_map(|node| Some((&node.address, node.get_database_id()?)));
    let Some((address, database_id)) = ids.next() else {
        return Ok(None);
    };
    if let Some((other_address, _)) = ids.find(|(_, id)| *id != database_id) {
        bail!("{address} and {other_address} hold different databases");
    }
    Ok(Some(database_id))
}

fn get_peer_addresses(info: &Info) -> impl Iterator<Item = &str> {
    let primary = info.get("primary_address");
    let primary = primary.filter(|address| !address.is_empty() && !info.is_primary());
    primary.into_iter().chain(info.get_follower_addresses())
}
