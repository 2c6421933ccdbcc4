//! Looks for a better node beside a stale or silent one, so that the search delays no upload.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use waybill_net::Connector;
use waybill_replication::protocol::CopyRequest;
use waybill_replication::{CopyError, CopyEvent, CopyStream};

use crate::Sources;
use crate::freshness::Freshness;

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Starts a task for each node but that at `excluded_index`. After `start_delay`, it returns the
/// node's index once the node is current or has committed frames after `request.after`.
pub fn start_probes(
    sources: &Sources,
    excluded_index: usize,
    request: CopyRequest,
    start_delay: Duration,
) -> JoinSet<usize> {
    let nodes = sources.addresses.iter().cloned().enumerate();
    let nodes = nodes.filter(|(index, _)| *index != excluded_index);
    let probes = nodes.map(|(index, address)| {
        let connector = sources.connector.clone();
        async move {
            sleep(start_delay).await;
            while probe_node(&connector, &address, request).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
            index
        }
    });
    probes.collect()
}

async fn probe_node(
    connector: &Connector,
    address: &str,
    request: CopyRequest,
) -> Result<(), CopyError> {
    let (mut stream, offered) = CopyStream::open(connector, address, request).await?;
    if offered.is_some() {
        stream.release_checkpoint();
    }
    let archived_lsn = request.after.map_or(0, |position| position.lsn);
    let mut freshness = Freshness::default();
    loop {
        if let CopyEvent::Heartbeat(heartbeat) = stream.receive_event().await?
            && heartbeat.is_serving
            && (freshness.record_heartbeat(&heartbeat) || heartbeat.quorum_lsn > archived_lsn)
        {
            return Ok(());
        }
    }
}
