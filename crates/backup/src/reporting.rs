//! The commands that a backup sends to a node. A failure is only logged, as no restore depends on them.

use std::time::Duration;

use waybill_client::{Command, Connection, Connector};
use waybill_protocol::BackupStatus;

/// How often a continuous backup reports.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);

/// Tells a node how far its backup has come, for its `INFO` and its metrics.
pub async fn report_backup(connector: Connector, address: String, status: BackupStatus) {
    let convert_to_ms = |duration: Duration| duration.as_millis() as u64;
    let mut command = Command::new("BACKUP.REPORT");
    command.add_integer(status.lsn);
    for (keyword, value) in [
        ("AGE", Some(convert_to_ms(status.age))),
        ("INTERVAL", status.log_interval.map(convert_to_ms)),
        ("GAP", status.gap_lsn),
    ] {
        if let Some(value) = value {
            command.add(keyword).add_integer(value);
        }
    }
    if let Err(error) = send_command(&connector, &address, &command, REPORT_TIMEOUT).await {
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
