//! The connections of one repair attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::future::join_all;
use tokio::time::timeout;
use waybill_client::{Command, Connection, Connector, Info, PendingReply};
use waybill_replication::NodeStatus;
use waybill_wal::{LogPosition, Lsn};

const INFO_TIMEOUT: Duration = Duration::from_secs(2);
/// The time in which a peer must reach an LSN that this node has reached.
const LSN_TIMEOUT: Duration = Duration::from_secs(5);
/// A reply can take 64 MiB of cold reads.
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

/// A serving node of the same database.
pub struct RepairPeer {
    connection: Connection,
    pub applied_lsn: Lsn,
    /// The requested LSN, and the reply to `DB.PIN`.
    pending_view: Option<(Lsn, PendingReply)>,
    /// The snapshot id, and the position of its view.
    view: Option<(u64, LogPosition)>,
}

/// Connects to the nodes that `status` names, and to their followers. Also returns the failures.
pub async fn connect_to_peers(
    status: &NodeStatus,
    connector: &Connector,
) -> (Vec<RepairPeer>, Vec<String>) {
    let mut addresses = status.list_peer_addresses();
    let mut known_addresses = addresses.clone();
    let mut node_ids = BTreeSet::from([status.node_id.to_string()]);
    let database_id = status.database_id.map(|id| id.to_string());
    let (mut peers, mut failures) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        let results = join_all(addresses.iter().map(|address| connect(address, connector))).await;
        for (address, result) in std::mem::take(&mut addresses).into_iter().zip(results) {
            match result {
                Ok((_, info)) if info.get("database_id") != database_id.as_deref() => {
                    failures.push(format!("{address} holds another database"));
                }
                Ok((connection, info)) => {
                    let followers = info.get_follower_addresses().map(str::to_owned);
                    addresses
                        .extend(followers.filter(|other| known_addresses.insert(other.clone())));
                    if node_ids.insert(info.get("node_id").unwrap_or_default().to_owned())
                        && info.is_serving()
                    {
                        peers.push(RepairPeer {
                            connection,
                            applied_lsn: info.get_u64("applied_lsn").unwrap_or(0),
                            pending_view: None,
                            view: None,
                        });
                    }
                }
                Err(error) => failures.push(format!("{address}: {error:#}")),
            }
        }
    }
    (peers, failures)
}

async fn connect(address: &str, connector: &Connector) -> Result<(Connection, Info)> {
    let connect = async {
        let connection = Connection::connect_with(address, connector).await?;
        let info = connection.get_info().await?;
        Ok((connection, info))
    };
    timeout(INFO_TIMEOUT, connect).await.context("no reply")?
}

impl RepairPeer {
    pub fn get_address(&self) -> &str {
        self.connection.get_address()
    }

    /// Updates `applied_lsn`. A failure shows again in [`Self::fetch_reply`].
    pub async fn sample_lsn(&mut self) {
        if let Ok(Ok(info)) = timeout(INFO_TIMEOUT, self.connection.get_info()).await {
            self.applied_lsn = info.get_u64("applied_lsn").unwrap_or(0);
        }
    }

    /// Asks the peer to keep its view at `lsn`, without waiting for that.
    pub async fn request_view(&mut self, lsn: Lsn) {
        let mut command = Command::new("DB.PIN");
        let reply = self.connection.send_command(command.add_integer(lsn)).await;
        self.pending_view = reply.ok().map(|reply| (lsn, reply));
    }

    /// Returns the position of the peer's view, and its reply to `request`.
    pub async fn fetch_reply(&mut self, request: &[u8]) -> Result<(LogPosition, Vec<u8>)> {
        let (snapshot_id, position) = self.wait_for_view(LSN_TIMEOUT).await?;
        let mut command = Command::new("REPAIR.READ");
        command.add_integer(snapshot_id).add(request);
        let reply = timeout(REPLY_TIMEOUT, self.connection.execute_command(&command)).await;
        Ok((position, reply.context("no reply")??.into_bytes()?.into()))
    }

    /// Releases the peer's view. After a failure, its snapshot timeout does.
    pub async fn close(mut self) {
        if let Ok((snapshot_id, _)) = self.wait_for_view(CLOSE_TIMEOUT).await {
            let mut command = Command::new("SNAPSHOT.CLOSE");
            let reply = self
                .connection
                .execute_command(command.add_integer(snapshot_id));
            let _ = timeout(CLOSE_TIMEOUT, reply).await;
        }
    }

    async fn wait_for_view(&mut self, limit: Duration) -> Result<(u64, LogPosition)> {
        if let Some((lsn, reply)) = self.pending_view.take() {
            let reply = timeout(limit, reply).await;
            let reply = reply.with_context(|| format!("LSN {lsn} was not reached"))??;
            let [_, snapshot_id, checksum] = reply.into_tuple()?;
            let checksum = u64::from_str_radix(&checksum.into_string()?, 16)?;
            self.view = Some((snapshot_id.into_u64()?, LogPosition { lsn, checksum }));
        }
        self.view
            .ok_or_else(|| anyhow!("it has no view of the repair"))
    }
}
