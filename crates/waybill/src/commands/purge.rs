//! `waybill purge`

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use clap::Args;
use futures_util::future::join_all;
use waybill_client::{Client, Command, Connector, Error, ErrorCode, Lsn, Value};

use super::import::print_report;
use crate::discovery::AddressOptions;
use crate::request::fetch_reply;
use crate::table::print_table;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Options {
    /// The table whose deleted and replaced values are removed from the files of all nodes.
    #[arg(required_unless_present = "lsn")]
    table: Option<String>,
    /// Purge only the rows whose key starts with this text. Indexes are purged whole.
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true
    )]
    prefix: String,
    /// Start no purge, and wait for that with this LSN.
    #[arg(long, conflicts_with_all = ["table", "prefix"])]
    lsn: Option<Lsn>,
    /// Exit with status 1 if a node has not finished after this time. The nodes continue.
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = waybill_server::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    nodes: AddressOptions,
}

#[derive(Clone, PartialEq, Eq)]
struct NodeStatus {
    /// `None` once the node has finished.
    wait: Option<String>,
    saved_directories: Vec<String>,
}

pub async fn run(options: Options) -> Result<ExitCode> {
    let (start_time, connector) = (Instant::now(), options.nodes.load_connector()?);
    let client = options.nodes.connect_client().await?;
    // A user may purge a table, but only an admin can learn the outcome.
    client.execute_on_primary(&create_status_command()).await?;
    let lsn = match (options.lsn, &options.table) {
        (Some(lsn), _) => lsn,
        (None, table) => {
            let table = table.as_deref().unwrap_or_default();
            client.purge_table(table, &options.prefix).await?
        }
    };
    tracing::info!(lsn, "waiting for the nodes to finish the purge");
    let mut statuses = BTreeMap::new();
    let is_finished = loop {
        poll_nodes(&options, &connector, lsn, &mut statuses).await;
        let is_finished = statuses.values().all(|status| status.wait.is_none());
        if !is_finished
            && let Err(error) = client.open_feed(lsn).resolve_epoch().await
            && error.get_code() == Some(ErrorCode::Diverged)
        {
            bail!(
                "the purge at LSN {lsn} is not in this history; delete and purge again ({error})"
            );
        }
        if is_finished || start_time.elapsed() >= options.timeout {
            break is_finished;
        }
        if (statuses.values()).any(|status| status.wait.as_deref() == Some("commit_ids")) {
            age_commit_ids(&client).await;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let rows = statuses.into_iter().map(|(address, status)| {
        let state = (status.wait).map_or("purged".into(), |wait| format!("waiting: {wait}"));
        [address, state, status.saved_directories.join(" ")]
    });
    let rows = Vec::from_iter(rows);
    print_table(["ADDRESS", "STATE", "SAVED DIRECTORIES"], &rows)?;
    if rows
        .iter()
        .any(|[_, _, directories]| !directories.is_empty())
    {
        tracing::warn!("the saved directories may hold deleted values until you delete them");
    }
    if !is_finished {
        bail!("some nodes have not finished yet; `waybill purge --lsn {lsn}` waits again");
    }
    let node_count = rows.len();
    print_report(
        io::stdout(),
        format_args!("{node_count} nodes have finished the purge at LSN {lsn}"),
    );
    Ok(ExitCode::SUCCESS)
}

fn create_status_command() -> Command {
    Command::new("PURGE.STATUS")
}

/// Updates `statuses`. A node that was found once stays listed, and a voter is listed also while it is down.
async fn poll_nodes(
    options: &Options,
    connector: &Connector,
    lsn: Lsn,
    statuses: &mut BTreeMap<String, NodeStatus>,
) {
    let nodes = options.nodes.discover_nodes(connector).await;
    let infos = || nodes.iter().filter_map(|node| node.info.as_ref().ok());
    let node_ids = BTreeSet::from_iter(infos().filter_map(|info| info.get("node_id")));
    let voters = infos().filter(|_| options.nodes.is_discovery_enabled());
    let absent_voters = (voters.flat_map(|info| info.list_peers("voter")))
        .filter(|(_, node_id)| !node_ids.contains(node_id))
        .map(|(address, _)| address.to_owned());
    let mut addresses = BTreeSet::from_iter(nodes.iter().map(|node| node.address.clone()));
    addresses.extend(absent_voters.chain(statuses.keys().cloned()));
    addresses.retain(|it| statuses.get(it).is_none_or(|status| status.wait.is_some()));
    let results = join_all(addresses.iter().map(|it| fetch_status(it, connector, lsn))).await;
    for (address, result) in addresses.into_iter().zip(results) {
        let status = result.unwrap_or_else(|error| NodeStatus {
            wait: Some(format!("{error:#}")),
            saved_directories: Vec::new(),
        });
        if statuses.get(&address) != Some(&status) {
            let wait = status.wait.as_deref().unwrap_or("nothing");
            tracing::info!(address, waiting_for = wait, "progress of the purge");
        }
        statuses.insert(address, status);
    }
}

async fn fetch_status(address: &str, connector: &Connector, lsn: Lsn) -> Result<NodeStatus> {
    let mut check = Command::new("FEED.READ");
    check.add_integer(lsn).add("EPOCH").add("LIMIT").add("0");
    // A promotion with a loss may have discarded the purge.
    if let Err(error) = fetch_reply(address, connector, &check).await
        && (error.downcast_ref::<Error>()).and_then(Error::get_code) != Some(ErrorCode::Truncated)
    {
        return Err(error);
    }
    let reply = fetch_reply(address, connector, &create_status_command()).await?;
    let [_, purged_lsn, _, wait, _, directories] = reply.into_tuple()?;
    let wait = match wait {
        Value::Null => "checkpoint".to_owned(),
        wait => wait.into_string()?,
    };
    let directories = directories.into_array()?.into_iter();
    Ok(NodeStatus {
        wait: (purged_lsn.into_u64()? < lsn).then_some(wait),
        saved_directories: (directories.map(Value::into_string)).collect::<Result<_, _>>()?,
    })
}

/// Commit ids age only while commits are acknowledged. This one changes no row.
async fn age_commit_ids(client: &Client) {
    let commit = async {
        client
            .resolve_commit(client.create_commit_id().await?)
            .await
    };
    if let Err(error) = commit.await {
        tracing::warn!("cannot commit, so the commit ids do not expire: {error}");
    }
}
