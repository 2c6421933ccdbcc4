//! Runs a primary and its followers as child processes on this machine.
//!
//! ```text
//! DIR/primary/      DIR/primary.log
//! DIR/follower-1/   DIR/follower-1.log   ...
//! ```

mod node;
mod process;

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use waybill_bench::Topology;
use waybill_client::{Connector, Info};
use waybill_replication::{Role, StoppedNode, read_database_id};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

pub use self::node::SupervisedNode;
pub use self::process::{EarlyExit, NodeCommand};
use crate::commands::init::create_database;
use crate::request::fetch_info;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Nodes that do not serve, and make no progress for this long, wait for a node or the operator.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// From this number of nodes on, commits wait for a follower by default.
const MIN_SYNCHRONOUS_NODE_COUNT: usize = 3;
/// Lets the log of a new database begin at LSN 1. No restart gets it.
const FIRST_START_FLAG: &str = "--first-start";
const PRIMARY_NAME: &str = "primary";
const FOLLOWER_NAME_PREFIX: &str = "follower-";

pub struct ClusterSettings {
    pub directory: PathBuf,
    pub follower_count: u16,
    /// The primary's port; follower `n` uses `base_port + n`. With 0, all nodes use free ports.
    pub base_port: u16,
    /// As `base_port`, for the HTTP listeners.
    pub http_base_port: Option<u16>,
    /// Passed on to every `waybill serve`.
    pub serve_arguments: Vec<OsString>,
    /// Whether the nodes also take settings from this process's `WAYBILL_*` variables.
    pub inherits_settings: bool,
}

/// Running nodes. Dropping the runtime kills them; [`Cluster::stop`] shuts them down cleanly.
pub struct Cluster {
    /// The primary is first.
    nodes: Vec<SupervisedNode>,
    /// Whether a follower reported corruption before it listened, and so is not in `nodes`.
    has_halted_follower: bool,
    /// Whether the directory holds more followers than were started.
    has_omitted_follower: bool,
    /// Whether the database was created for this start.
    is_new: bool,
    connector: Connector,
}

impl Cluster {
    /// Creates the database if the directory has no nodes, and returns once all nodes listen.
    pub async fn start(settings: &ClusterSettings) -> Result<Self> {
        let (base_port, follower_count) = (settings.base_port, settings.follower_count);
        for port in settings.http_base_port.into_iter().chain([base_port]) {
            ensure!(
                port.checked_add(follower_count).is_some(),
                "base port {port} leaves no ports for {follower_count} followers"
            );
        }
        let file_system: SharedFileSystem = Arc::new(OsFileSystem);
        ensure!(
            read_database_id(&file_system, &settings.directory).is_err(),
            "{} is the data directory of one node; run `waybill serve` on it, or move it to \
             DIR/primary and pass DIR",
            settings.directory.display()
        );
        let build_command = |name: String, index: u16| {
            let port = if base_port == 0 { 0 } else { base_port + index };
            let mut arguments = settings.serve_arguments.clone();
            if let Some(http_base_port) = settings.http_base_port {
                arguments
                    .push(format!("--http-listen=127.0.0.1:{}", http_base_port + index).into());
            }
            NodeCommand {
                data_directory: settings.directory.join(&name),
                name,
                listen_address: format!("127.0.0.1:{port}"),
                arguments,
                inherits_settings: settings.inherits_settings,
                seed_address: Arc::default(),
            }
        };
        let get_follower_directory =
            |index: u16| (settings.directory).join(format!("{FOLLOWER_NAME_PREFIX}{index}"));
        let mut primary_command = build_command(PRIMARY_NAME.to_owned(), 0);
        let connector = match settings.inherits_settings {
            true => primary_command.parse_options()?.security.load_connector()?,
            false => Connector::default(),
        };
        // If only the primary's directory is gone, a new database must not replace it.
        let is_new =
            !primary_command.data_directory.exists() && !has_followers(&settings.directory)?;
        if is_new {
            create_database(&primary_command.data_directory)?;
            primary_command.arguments.push(FIRST_START_FLAG.into());
        }
        let is_promoted = |&index: &u16| {
            StoppedNode::open(&file_system, &get_follower_directory(index))
                .is_ok_and(|node| node.get_role() == Role::Primary)
        };
        // The first node starts before its successor, whose port must therefore be known.
        if read_database_id(&file_system, &primary_command.data_directory).is_err()
            && base_port != 0
            && let Some(index) = (1..=follower_count).find(is_promoted)
        {
            let address = format!("127.0.0.1:{}", base_port + index);
            primary_command.seed_address = Arc::new(address.into());
        }
        let seed_address = primary_command.seed_address.clone();
        let mut cluster = Self {
            nodes: vec![SupervisedNode::start(primary_command).await?],
            has_halted_follower: false,
            has_omitted_follower: get_follower_directory(follower_count.saturating_add(1)).exists(),
            is_new,
            connector,
        };
        for index in 1..=follower_count {
            let mut command = build_command(format!("{FOLLOWER_NAME_PREFIX}{index}"), index);
            let primary_address = &cluster.get_primary().address;
            (command.arguments).extend(["--follow".into(), primary_address.into()]);
            match SupervisedNode::start(command).await {
                Ok(node) => cluster.nodes.push(node),
                Err(error) if error.downcast_ref().is_some_and(EarlyExit::is_corruption) => {
                    tracing::error!(%error, "continuing without this follower");
                    cluster.has_halted_follower = true;
                }
                Err(error) => {
                    cluster.stop().await;
                    return Err(error);
                }
            }
        }
        if cluster.nodes.len() >= MIN_SYNCHRONOUS_NODE_COUNT {
            seed_address.get_or_init(|| cluster.nodes[1].address.clone());
        }
        Ok(cluster)
    }

    pub fn get_nodes(&self) -> &[SupervisedNode] {
        &self.nodes
    }

    pub fn get_primary(&self) -> &SupervisedNode {
        &self.nodes[0]
    }

    pub fn get_topology(&self) -> Topology {
        let followers = self.nodes[1..].iter();
        Topology {
            primary: self.get_primary().address.clone(),
            followers: followers.map(|node| node.address.clone()).collect(),
            connector: self.connector.clone(),
        }
    }

    /// Waits until each node has either served with its final voters or halted on corruption. Fails if the others are
    /// stalled while a node is not running, because they may wait for it forever.
    pub async fn wait_until_serving(&self) -> Result<()> {
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        let (mut last_lsns, mut progress_time) = (Vec::new(), Instant::now());
        loop {
            let (mut lsns, mut reasons) = (Vec::new(), Vec::new());
            for node in std::mem::take(&mut nodes) {
                let reason = match fetch_info(&node.address, &self.connector).await {
                    _ if node.has_halted() => continue,
                    Ok(info) if info.is_serving() && !self.expects_change(&info) => continue,
                    Ok(info) => {
                        let [state, progress, lsn] = ["state", "progress", "durable_lsn"]
                            .map(|name| info.get(name).unwrap_or_default());
                        if ["recovering", "reseeding"].contains(&state) {
                            progress_time = Instant::now();
                        }
                        lsns.push(lsn.to_owned());
                        format!("{state}, {progress}")
                    }
                    Err(error) => error.to_string(),
                };
                reasons.push(format!("{}: {reason}", node.name));
                nodes.push(node);
            }
            if nodes.is_empty() {
                return Ok(());
            } else if lsns != last_lsns {
                (last_lsns, progress_time) = (lsns, Instant::now());
            } else if progress_time.elapsed() >= STALL_TIMEOUT {
                self.report_stall(&reasons.join("; "))?;
                progress_time = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the node with `info` has yet to see a change of voters that the running
    /// nodes cause: the enrollment of a second node, or the rise of k to 1.
    fn expects_change(&self, info: &Info) -> bool {
        let running_count = self.nodes.iter().filter(|node| !node.has_halted()).count();
        let get_number = |name| info.get_u64(name).unwrap_or(0) as usize;
        let expects_rise = running_count >= MIN_SYNCHRONOUS_NODE_COUNT
            && get_number("sync_followers") + get_number("sync_opt_out") == 0;
        !self.get_primary().has_halted()
            && (expects_rise
                || get_number("voter_change_pending") > 0
                || (self.is_new && get_number("voter_count") < running_count.min(2)))
    }

    fn report_stall(&self, reasons: &str) -> Result<()> {
        ensure!(
            !self.has_halted_follower && !self.nodes.iter().any(SupervisedNode::has_halted),
            "the cluster cannot start without the node that halted on corruption; run `waybill \
             repair` on its directory, for a follower with --reseed ({reasons})"
        );
        ensure!(
            !self.has_omitted_follower,
            "the cluster cannot start without all followers in its directory; raise --followers ({reasons})"
        );
        tracing::warn!("waiting for {reasons}");
        Ok(())
    }

    /// Waits until every node has halted on corruption.
    pub async fn wait_until_halted(&self) {
        join_all(self.nodes.iter().map(SupervisedNode::wait_until_halted)).await;
    }

    /// Stops all nodes and waits for their exit. Returns whether any had halted on corruption.
    pub async fn stop(self) -> bool {
        let halts = join_all(self.nodes.into_iter().map(SupervisedNode::stop)).await;
        self.has_halted_follower || halts.contains(&true)
    }
}

/// Fails if `directory` is that of a cluster, which could not start with a node's files in it.
pub fn reject_cluster_directory(directory: &Path) -> Result<()> {
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let primary_directory = directory.join(PRIMARY_NAME);
    ensure!(
        read_database_id(&file_system, &primary_directory).is_err(),
        "{} is the directory of a `waybill cluster`, whose database is in {}; choose another one",
        directory.display(),
        primary_directory.display()
    );
    Ok(())
}

fn has_followers(directory: &Path) -> Result<bool> {
    if !directory.exists() {
        return Ok(false);
    }
    let entries = fs::read_dir(directory);
    let entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    Ok(entries.flatten().any(|entry| {
        let name = entry.file_name();
        name.to_string_lossy().starts_with(FOLLOWER_NAME_PREFIX) && entry.path().is_dir()
    }))
}
