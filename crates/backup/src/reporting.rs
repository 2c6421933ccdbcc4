//! The commands that a backup sends to a node. A failure is only logged, as no restore depends on them.

use std::time::{Duration, Instant};

use futures_util::future::select_all;
use waybill_client::{Command, Connection, Connector};
use waybill_protocol::BackupStatus;

use crate::Sources;

/// How often a continuous backup reports.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(2);
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(60);

/// Tells a node how far its backup has come, for its `INFO` and its metrics. Returns whether it
/// has received that.
pub async fn report_backup(connector: Connector, address: String, status: BackupStatus) -> bool {
    let convert_to_ms = |duration: Duration| duration.as_millis() as u64;
    let mut command = Command::new("BACKUP.REPORT");
    command.add_integer(status.lsn);
    for (keyword, value) in [
        ("AGE", Some(convert_to_ms(status.age))),
        ("INTERVAL", status.log_interval.map(convert_to_ms)),
        ("GAP", status.gap_lsn),
        ("LEASE", status.lease_generation),
    ] {
        if let Some(value) = value {
            command.add(keyword).add_integer(value);
        }
    }
    let result = send_command(&connector, &address, &command, REPORT_TIMEOUT).await;
    result
        .inspect_err(|error| {
            tracing::warn!(address, "cannot report the backup to the node: {error:#}")
        })
        .is_ok()
}

/// Returns once one of `sources` has received a report with `lease_generation` after this call.
pub async fn wait_for_report(sources: &Sources, lease_generation: u64) {
    // A report that is in transit at the call proves nothing.
    let start_time = Instant::now() + POLL_INTERVAL;
    let has_report = async |address: &str| {
        let connection = Connection::connect_with(address, &sources.connector)
            .await
            .ok()?;
        let waited_ms = start_time.elapsed().as_millis() as u64;
        let info = connection.get_info().await.ok()?;
        Some(
            info.get_u64("backup_lease")? == lease_generation
                && info.get_u64("backup_report_ms")? < waited_ms,
        )
    };
    let has_report = &has_report;
    let polls = sources.addresses.iter().map(|address| {
        Box::pin(async move {
            while has_report(address).await != Some(true) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        })
    });
    select_all(polls).await;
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
