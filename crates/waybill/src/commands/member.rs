//! `waybill member`

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use waybill_client::{Command, Info};

use crate::discovery::{AddressOptions, DiscoveredNode};
use crate::request::{execute_cluster_command, fetch_info};
use crate::table::print_table;

#[derive(Args)]
pub struct Options {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Show the voters.
    List(AddressOptions),
    /// Make a follower of the primary a voter.
    Add(NodeOptions),
    /// Remove a voter. If it is running, it stays a follower.
    Remove {
        #[command(flatten)]
        options: NodeOptions,
        /// Declare that the node's disk never runs again, so that no restart, election or new
        /// follower waits for it.
        #[arg(long)]
        lost: bool,
    },
    /// Set the number of followers that must sync a commit. 0 is asynchronous replication.
    SyncFollowers {
        count: u8,
        #[command(flatten)]
        nodes: AddressOptions,
    },
}

#[derive(Args)]
struct NodeOptions {
    /// The advertised address or the node id.
    node: String,
    #[command(flatten)]
    nodes: AddressOptions,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let is_lost = matches!(options.action, Action::Remove { lost: true, .. });
    let (nodes, change) = match options.action {
        Action::List(nodes) => (nodes, None),
        Action::Add(options) => (options.nodes, Some(("CLUSTER.ADD", options.node))),
        Action::Remove { options, .. } => (options.nodes, Some(("CLUSTER.REMOVE", options.node))),
        Action::SyncFollowers { count, nodes } => {
            (nodes, Some(("CLUSTER.SYNC", count.to_string())))
        }
    };
    let connector = nodes.load_connector()?;
    let is_discovery_enabled = nodes.is_discovery_enabled();
    let nodes = nodes.discover_database(&connector).await?;
    let infos = nodes.iter().filter_map(|node| node.info.as_ref().ok());
    let voters = infos
        .flat_map(|info| info.list_peers("voter"))
        .filter(|_| is_discovery_enabled);
    let addresses: BTreeSet<String> = (voters.map(|(address, _)| address.to_owned()))
        .chain(nodes.iter().map(|node| node.address.clone()))
        .collect();
    let (address, mut info) = find_newest_node(nodes)?;
    if let Some((name, argument)) = change {
        let mut command = Command::new(name);
        command.add(argument);
        if is_lost {
            command.add("LOST");
        }
        let mut result = execute_cluster_command(&address, &connector, &command).await;
        // Without a primary, any voter may be the one that can win the election.
        if is_lost && !info.is_primary() {
            for other_address in addresses.iter().filter(|other| **other != address) {
                let other_info = fetch_info(other_address, &connector).await;
                if other_info.is_ok_and(|other| other.get("database_id") == info.get("database_id"))
                    && let Ok(reply) =
                        execute_cluster_command(other_address, &connector, &command).await
                {
                    result = Ok(reply);
                }
            }
        }
        result?;
        info = fetch_info(&address, &connector).await?;
        if is_lost && !info.is_primary() {
            let message = "the declaration is stored; the voters change with the next election";
            writeln!(io::stderr(), "{message}")?;
        }
    }
    print_voters(&info)?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the primary of the highest term, or else a follower in that term.
fn find_newest_node(nodes: Vec<DiscoveredNode>) -> Result<(String, Info)> {
    let get_rank = |info: &Info| (info.get_u64("term"), info.is_primary());
    let newest = nodes
        .into_iter()
        .max_by_key(|node| node.info.as_ref().ok().map(get_rank));
    let newest = newest.expect("--address has at least one value");
    Ok((newest.address, newest.info.context("no node answers")?))
}

fn print_voters(info: &Info) -> Result<()> {
    let rows = info.list_peers("voter").map(|(address, node_id)| {
        let state = if !info.is_primary() {
            "unknown"
        } else if info.get("node_id") == Some(node_id) {
            "primary"
        } else if info
            .list_peers("follower")
            .any(|follower| follower.1 == node_id)
        {
            "connected"
        } else {
            "absent"
        };
        [address, node_id, state].map(str::to_owned)
    });
    print_table(["ADDRESS", "NODE_ID", "STATE"], &rows.collect::<Vec<_>>())?;
    let get_field = |name| info.get(name).unwrap_or("-");
    writeln!(
        io::stdout(),
        "term {}, sync followers {}",
        get_field("term"),
        get_field("sync_followers")
    )?;
    Ok(())
}
