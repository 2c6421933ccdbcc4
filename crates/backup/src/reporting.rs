//! Tells a node how far its backup has come, for its `INFO` and its metrics.

use std::time::Duration;

use waybill_client::{Command, Connection, Connector};
use waybill_wal::Lsn;

/// How often a continuous backup reports while it is current.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// A failure is only logged, because the backup itself is complete.
pub async fn report_backup(connector: Connector, address: String, lsn: Lsn) {
    let send = async {
        let connection = Connection::connect_with(&address, &connector).await?;
        let mut command = Command::new("BACKUP.REPORT");
        anyhow::Ok(connection.execute_command(command.add_integer(lsn)).await?)
    };
    let result = tokio::time::timeout(REPORT_TIMEOUT, send).await;
    if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
        tracing::warn!(address, "cannot report the backup to the node: {error:#}");
    }
}
