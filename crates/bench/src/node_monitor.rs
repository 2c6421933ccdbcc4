//! Polls the `INFO` of all nodes, for the figures that accompany each window.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use waybill_client::{Connection, Info};

use crate::Topology;
use crate::background::BackgroundThread;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The state of the nodes that have answered the last poll.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct NodeFigures {
    serving_count: usize,
    /// The table files and the log of the node that has the most.
    pub max_disk_bytes: u64,
    /// The runs of one table, which grow while merges are behind.
    max_run_count: u64,
    /// The primary's `INFO` fields of these names.
    commit_stages_typical: String,
    commit_stages_tail: String,
    commit_stages_slowest: String,
}

impl NodeFigures {
    fn new(infos: &[Info]) -> Self {
        let get_number = |info: &Info, name| info.get(name)?.parse::<u64>().ok();
        let get_max_sum = |names: &[&'static str]| {
            let sum = |info| {
                names
                    .iter()
                    .filter_map(|name| get_number(info, name))
                    .sum::<u64>()
            };
            infos.iter().map(sum).max().unwrap_or(0)
        };
        let primary = infos
            .iter()
            .find(|info| info.get("role") == Some("primary"));
        let get_text = |name| {
            primary
                .and_then(|info| info.get(name))
                .unwrap_or("")
                .to_owned()
        };
        Self {
            serving_count: (infos
                .iter()
                .filter(|info| info.get("state") == Some("serving")))
            .count(),
            max_disk_bytes: get_max_sum(&["store_file_bytes", "log_retained_bytes"]),
            max_run_count: get_max_sum(&["store_max_run_count"]),
            commit_stages_typical: get_text("commit_stages_typical"),
            commit_stages_tail: get_text("commit_stages_tail"),
            commit_stages_slowest: get_text("commit_stages_slowest"),
        }
    }
}

/// Starts a thread that polls until the result is dropped.
pub(crate) fn monitor_nodes(topology: &Topology) -> Result<watch::Receiver<NodeFigures>> {
    let (sender, receiver) = watch::channel(NodeFigures::default());
    let topology = topology.clone();
    BackgroundThread::spawn_async("bench-monitor", async move || {
        let mut connections: Vec<Option<Connection>> =
            topology.get_addresses().map(|_| None).collect();
        // The probes of lag and imports report a node that fails.
        let fetch_info = async |address: &String, slot: &mut Option<Connection>| {
            let connection = match slot.take() {
                Some(connection) => connection,
                None => (Connection::connect_with(address, &topology.connector).await).ok()?,
            };
            let info = connection.get_info().await.ok()?;
            *slot = Some(connection);
            Some(info)
        };
        while !sender.is_closed() {
            let nodes = topology.get_addresses().zip(&mut connections);
            let polls =
                nodes.map(|(address, slot)| timeout(POLL_INTERVAL, fetch_info(address, slot)));
            let infos = Vec::from_iter(join_all(polls).await.into_iter().flatten().flatten());
            sender.send_replace(NodeFigures::new(&infos));
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })?;
    Ok(receiver)
}
