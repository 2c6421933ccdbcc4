//! The commands that a backup sends to a node. A failure is only logged, as no restore depends on them.

use std::time::Duration;

use waybill_client::{Command, Connection, Connector};
use waybill_wal::Lsn;

/// How often a continuous backup reports while it is current.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);

/// Tells a node how far its backup has come, for its `INFO` and its metrics.
pub async fn report_backup(connector: Connector, address: String, lsn: Lsn) {
    let mut command = Command::new("BACKUP.REPORT");
    let result = send_command(
        &connector,
        &address,
        command.add_integer(lsn),
        REPORT_TIMEOUT,
    );
    if let Err(error) = result.await {
        tracing::warn!(address, "cannot report the backup to the node: {error:#}");
    }
}

/// Makes a node take a checkpoint. With few writes, its newest one can be months old.
pub async fn request_checkpoint(connector: Connector, address: String) {
    let command = Command::new("DB.CHECKPOINT");
    if let Err(error) = send_command(&connector, &address, &command, CHECKPOINT_TIMEOUT).await {
        tracing::warn!(address, "cannot request a checkpoint: {error:#}");
    }
}

async fn send_command(
    connector: &Connector,
    address: &str,
    command: &Command,
    timeout: Duration,
) -> anyhow::Result<()> {
    let send = async {
        let connection = Connection::connect_with(address, connector).await?;
        connection.execute_command(command).await?;
        Ok(())
    };
    tokio::time::timeout(timeout, send).await?
}
