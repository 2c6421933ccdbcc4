//! Copies checkpoints and the log from a node to a repository, and decides what follows a failure.
//!
//! Invariants:
//! - A backup succeeds only after an audit has shown that its end can be restored.
//! - A single backup succeeds only with every commit that was acknowledged before its start.
//! - The repository is the only state, so a backup that is interrupted resumes on any node.
//!
//! | Event | Reaction |
//! |---|---|
//! | The node fails | Tries the listed nodes, and then those that any node has named |
//! | The node is stale | Tries the others. If all are stale, stores what they have, and a single backup fails |
//! | No node retains the next frame | Asks each once more, and continues from a new checkpoint behind a gap |
//! | A promotion discards archived commits | Continues from the new primary's checkpoint. The earlier end stays, and nothing is removed, until the new history has passed it |
//! | A table file is damaged | Reports it to the node. A continuous backup archives the log until the repair |
//! | A primary's log ends below the archived one | Tries the others. A continuous backup waits until the followers confirm that primary, and then fails |
//! | Another database, or a refused password | A continuous backup fails once most nodes, and most listed ones, refuse it. For a password, the listed ones suffice if the last source refuses it too |

use std::collections::HashMap;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::sync::watch;
use tokio::task::JoinSet;
use waybill_replication::CopyError;
use waybill_replication::protocol::CloseReason;
use waybill_wal::Lsn;

use crate::archive::{Archive, FailedAudit};
use crate::checkpoint_schedule::CheckpointSchedule;
use crate::continuity::HistoryConflict;
use crate::lease::LeaseLost;
use crate::reporting::report_backup;
use crate::session::{Backup, FailureKind, UnsuitableNode};
use crate::writer::Writer;
use crate::{Gap, Repository, Retention, Sources, is_corruption};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A failure that persists is logged this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A single backup fails once each node has failed this often. The second attempt accepts a gap.
const ATTEMPTS_PER_NODE: usize = 2;
/// A single backup fails once the repository has failed, or lacked objects, this often.
const REPOSITORY_ATTEMPT_COUNT: usize = 4;

/// The settings of [`run_backup`].
#[derive(Clone, Debug)]
pub struct BackupOptions {
    /// Whether to keep archiving, instead of ending at the node's LSN at the start.
    pub is_continuous: bool,
    /// The longest time for which a committed frame waits for its upload.
    pub log_interval: Duration,
    /// The time between two checkpoints of a continuous backup.
    pub checkpoint_interval: Duration,
    /// The checkpoints that stay after each new one.
    pub retention: Retention,
    /// Each object that the end needs is read again once in this time.
    pub audit_period: Duration,
    /// Whether log may be missing between two checkpoints without a [`BackupReport::gap`].
    pub allows_gaps: bool,
    /// A continuous backup fails after this time, and `log_interval`, without progress.
    pub stall_timeout: Duration,
    /// Holds up to five table files at a time.
    pub spool_directory: PathBuf,
}

/// What a backup has stored.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupReport {
    /// The last frame that can be restored.
    pub last_lsn: Lsn,
    /// The length of the uploaded table files.
    pub table_bytes: u64,
    /// The length of the uploaded frames.
    pub log_bytes: u64,
    /// A gap that no earlier backup has ended with. The caller must report it as a failure.
    pub gap: Option<Gap>,
}

impl fmt::Display for BackupReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            last_lsn,
            table_bytes,
            log_bytes,
            gap: _,
        } = self;
        write!(
            formatter,
            "backed up through LSN {last_lsn}: uploaded {table_bytes} bytes of table files and {log_bytes} bytes of log"
        )
    }
}

/// Backs up the first of `sources` that works and is current. Once `is_stopped`, it archives the
/// frames that it has received and ends; a single backup then fails. Addresses may only be appended to
/// `sources`, and apply from the next connection.
pub async fn run_backup(
    repository: &Repository,
    sources: watch::Receiver<Sources>,
    options: &BackupOptions,
    is_stopped: watch::Receiver<bool>,
) -> Result<BackupReport> {
    let first_sources = sources.borrow().clone();
    let writer = Arc::new(Writer::open(repository, &first_sources).await?);
    // A single backup must not wait: it may be the last chance to take one.
    let source = (first_sources.addresses.first().cloned()).filter(|_| options.is_continuous);
    let mut stop_receiver = is_stopped.clone();
    let stall = async {
        let timeout = options.stall_timeout.saturating_add(options.log_interval);
        tokio::select! {
            error = writer.progress.wait_for_stall(timeout), if options.is_continuous => error,
            // The last audit uploads nothing.
            _ = stop_receiver.wait_for(|&is_set| is_set) => std::future::pending().await,
        }
    };
    let copy = async {
        let backup = Backup {
            archive: Archive::load(writer.clone()).await?,
            sources: sources.borrow().clone(),
            options,
            is_stopped,
            schedule: CheckpointSchedule::new(options.checkpoint_interval, source),
            recent_failure_count: 0,
            last_failures: HashMap::new(),
            last_current_address: None,
            probes: JoinSet::new(),
            is_maintenance_due: false,
            covered_time: None,
            report: BackupReport::default(),
        };
        copy_with_retries(backup, &sources).await
    };
    let result = tokio::select! {
        result = copy => result,
        error = writer.lease.renew_until_lost() => return Err(error),
        // The repository may not respond, so the lease is left to its timeout.
        error = stall => return Err(error),
    };
    // The next backup takes over an unreleased lease after its timeout.
    if let Err(error) = writer.lease.release().await {
        tracing::debug!("cannot release the lease: {error:#}");
    }
    result
}

async fn copy_with_retries(
    mut backup: Backup<'_>,
    sources: &watch::Receiver<Sources>,
) -> Result<BackupReport> {
    let options = backup.options;
    let (mut node_failure_count, mut repository_failure_count) = (0, 0);
    let (mut needs_reload, mut last_warning) = (false, None);
    let (mut node_index, mut is_probe_result) = (0, false);
    loop {
        backup.sources = sources.borrow().clone();
        let addresses = backup.sources.addresses.clone();
        let address = &addresses[node_index];
        // Two stale nodes must not interrupt each other's sessions without end.
        if !std::mem::take(&mut is_probe_result) && backup.uses_probes() {
            backup.probe_other_nodes(node_index);
        }
        let result = copy_once(&mut backup, address, &mut needs_reload).await;
        backup.probes = JoinSet::new();
        let mut error = match result {
            Ok(Some(report)) => return Ok(report),
            Ok(None) => {
                let source = backup.schedule.get_awaited_source(Instant::now());
                let source_index = addresses
                    .iter()
                    .position(|address| Some(&**address) == source);
                node_index = source_index.unwrap_or(node_index);
                continue;
            }
            Err(error) => error.context(format!("cannot back up {address}")),
        };
        needs_reload |= error.is::<FailedAudit>();
        // Another database may have taken one node's address, and a former primary may still run
        // beside its successor, so the others are tried first.
        // A continuous backup also outlasts an outage of the nodes beside such a foreign one.
        let is_refused = is_refusal(&error)
            && backup.has_tried_other_nodes(address, FailureKind::Refusal)
            && (!options.is_continuous
                || error.is::<UnsuitableNode>()
                || backup.is_refused_by_majority(address, &error));
        if error.is::<CopyError>() || error.is::<UnsuitableNode>() {
            node_failure_count += 1;
            backup.recent_failure_count += 1;
            (backup.last_failures).insert(address.clone(), classify_failure(&error));
            match error.downcast_ref() {
                Some(&UnsuitableNode::Superseded(index)) => {
                    (node_index, is_probe_result) = (index, true);
                }
                Some(UnsuitableNode::Stale) if backup.uses_probes() => {}
                _ => node_index = (node_index + 1) % addresses.len(),
            }
        } else {
            repository_failure_count += 1;
        }
        let has_attempts = options.is_continuous
            || (node_failure_count < ATTEMPTS_PER_NODE * addresses.len()
                && repository_failure_count < REPOSITORY_ATTEMPT_COUNT);
        if *backup.is_stopped.borrow() || !has_attempts || is_refused || is_permanent(&error) {
            let is_unreachable = matches!(error.downcast_ref(), Some(CopyError::Connection(_)));
            let reports_end =
                error.is::<UnsuitableNode>() || (options.is_continuous && is_unreachable);
            if let Some(end) = backup.archive.end.filter(|_| reports_end) {
                backup.archive.write_head().await?;
                let lsn = end.position.lsn;
                error = error.context(format!(
                    "the backup ends at LSN {lsn} and may be incomplete"
                ));
            }
            return Err(error);
        }
        let message = format!("{error:#}");
        (backup.archive.writer.progress).record_failure(message.clone());
        let is_repeated = |(last_message, time): &(String, Instant)| {
            *last_message == message && time.elapsed() < WARNING_INTERVAL
        };
        if !last_warning.as_ref().is_some_and(is_repeated) {
            tracing::warn!("{message}; retrying");
            last_warning = Some((message, Instant::now()));
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Runs one connection. Returns the report if that was the last.
async fn copy_once(
    backup: &mut Backup<'_>,
    address: &str,
    needs_reload: &mut bool,
) -> Result<Option<BackupReport>> {
    if *needs_reload {
        backup.archive.reload().await?;
        backup.schedule.require_checkpoint();
        *needs_reload = false;
    }
    backup.copy_from_node(address).await?;
    if backup.options.is_continuous && !*backup.is_stopped.borrow() {
        return Ok(None);
    }
    let is_single = !backup.options.is_continuous;
    backup.report.last_lsn = tokio::select! {
        result = backup.archive.finish(backup.options) => result?,
        Ok(_) = backup.is_stopped.wait_for(|&is_set| is_set), if is_single => {
            bail!("interrupted before the backup was verified")
        }
    };
    if let Some(covered_time) = backup.covered_time {
        let status = backup.get_status(backup.report.last_lsn, covered_time);
        report_backup(backup.sources.connector.clone(), address.to_owned(), status).await;
    }
    backup.report.gap = backup.get_gap();
    if backup.archive.gap.is_some() {
        backup.archive.writer.write_gap(None).await?;
    }
    Ok(Some(backup.report))
}

fn classify_failure(error: &anyhow::Error) -> FailureKind {
    match error.downcast_ref() {
        Some(UnsuitableNode::LacksLog(_)) => FailureKind::LacksLog,
        Some(UnsuitableNode::Stale) => FailureKind::Stale,
        _ if is_refusal(error) => FailureKind::Refusal,
        _ => FailureKind::Other,
    }
}

/// Returns whether the node refuses the password, holds another database, or leads a shorter fork.
fn is_refusal(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(CopyError::Unauthorized(_) | CopyError::Closed(CloseReason::Foreign { .. }))
    ) || matches!(error.downcast_ref(), Some(UnsuitableNode::Forked(_)))
}

/// Another node must not hide damage or a forked history, and no retry helps with the other errors.
fn is_permanent(error: &anyhow::Error) -> bool {
    error.is::<crate::encryption::KeyMismatch>()
        || is_corruption(error)
        || error.is::<HistoryConflict>()
        || error.is::<LeaseLost>()
        || matches!(
            error.downcast_ref(),
            Some(CopyError::Closed(
                CloseReason::StoredDamage(_)
                    | CloseReason::DamagedSeedFile { .. }
                    | CloseReason::Forked { .. }
            ))
        )
        || (error.downcast_ref()).is_some_and(crate::aws_credentials::is_refusal)
}
