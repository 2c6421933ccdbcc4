//! Archives what one node delivers until an error or its next checkpoint.

use std::collections::HashMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use tokio::sync::watch;
use tokio::task::JoinSet;
use waybill_engine::get_commit_time;
use waybill_protocol::BackupStatus;
use waybill_replication::protocol::{CloseReason, CopyRequest};
use waybill_replication::{CopyError, CopyEvent, CopyStream, OfferedCheckpoint};
use waybill_wal::{LogPosition, Lsn};

use crate::archive::{Archive, RestorableEnd};
use crate::checkpoint_schedule::CheckpointSchedule;
use crate::checkpoint_upload::{CheckpointUpload, UnverifiedFile};
use crate::clock_check::ClockCheck;
use crate::continuity::{
    HistoryConflict, check_continuity, detect_shorter_fork, reject_later_jump,
};
use crate::freshness::{Freshness, STALE_TIMEOUT};
use crate::log_upload::LogUpload;
use crate::probe::start_probes;
use crate::progress::Coverage;
use crate::reporting::{REPORT_INTERVAL, report_backup, request_checkpoint};
use crate::{BackupOptions, BackupReport, Gap, Sources, convert_to_unix_us, is_corruption};

/// The time that a node has to answer before a continuous backup also asks the others.
const PROBE_DELAY: Duration = Duration::from_secs(2);

/// Why another node should be tried.
#[derive(Debug, thiserror::Error)]
pub enum UnsuitableNode {
    #[error("the node is not serving")]
    NotServing,
    #[error("an empty repository cannot adopt its database: {0}")]
    Unidentified(String),
    #[error("its log does not hold LSN {0}")]
    LacksLog(Lsn),
    #[error(
        "the node may lack acknowledged commits: for {STALE_TIMEOUT:?} it has been behind its \
         primary, cut off from it, or a primary without contact to its followers"
    )]
    Stale,
    /// Holds the index of the node that a probe has found.
    #[error("the node is silent or stale, and another one is current or ahead")]
    Superseded(usize),
    /// It is a current primary whose log ends before the archived one.
    #[error(transparent)]
    Forked(HistoryConflict),
    /// As [`Self::Forked`], but its voters do not confirm it, so its successor may still return.
    #[error(
        "forked history: the node is a deposed primary that lacks the repository's frame at LSN \
         {0}; if its successor is lost, run `waybill member remove --lost` and back this node up \
         to a new repository"
    )]
    Deposed(Lsn),
    /// As [`Self::Deposed`], but it commits nothing without its voters, so nothing need have forked.
    #[error(
        "the node is a deposed primary that lacks the repository's frame at LSN {0}; start its \
         successor or the other voters"
    )]
    DeposedSynchronous(Lsn),
}

/// The failures of a node that affect the next attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    LacksLog,
    Stale,
    /// It refuses the password, holds another database, or is [`UnsuitableNode::Forked`].
    Refusal,
    Other,
}

/// The state of a backup that outlasts its connections.
pub struct Backup<'a> {
    pub archive: Archive,
    pub sources: Sources,
    pub options: &'a BackupOptions,
    pub is_stopped: watch::Receiver<bool>,
    pub schedule: CheckpointSchedule,
    /// The nodes that have failed since one was last current.
    pub recent_failure_count: usize,
    /// The last of those failures, by address.
    pub last_failures: HashMap<String, FailureKind>,
    /// The address of the node that was last current.
    pub last_current_address: Option<String>,
    /// See [`start_probes`].
    pub probes: JoinSet<usize>,
    /// Whether a stored checkpoint still lacks its audit.
    pub is_maintenance_due: bool,
    /// The archive has all commits that were acknowledged before this time.
    pub covered_time: Option<Instant>,
    pub report: BackupReport,
}

/// The state of one connection.
struct Session {
    stream: CopyStream,
    log: LogUpload,
    coverage: Coverage,
    checkpoint: Option<CheckpointUpload>,
    /// Where the gapless log starts, once archived frames can be restored.
    start_lsn: Option<Lsn>,
    /// The frames that are missing before `checkpoint`.
    gap: Option<Gap>,
    /// Whether no better node is left, so that even a stale one is copied completely.
    is_last_choice: bool,
}

/// Returns the name of the node's table file whose damage has caused `error`.
fn find_damaged_file(error: &anyhow::Error) -> Option<String> {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(UnverifiedFile(name)), _) if is_corruption(error) => Some(name.clone()),
        (_, Some(CopyError::Closed(CloseReason::DamagedSeedFile { name, .. }))) => {
            Some(name.clone())
        }
        _ => None,
    }
}

impl Backup<'_> {
    /// Returns when a single backup is complete, the next checkpoint is due, or it is stopped.
    pub async fn copy_from_node(&mut self, address: &str) -> Result<()> {
        let mut session = self.open_session(address).await?;
        let mut result = self.receive_events(&mut session, address).await;
        if let Err(error) = &result
            && let Some(name) = find_damaged_file(error)
        {
            // The node repairs a file that it knows to be damaged.
            (session.stream)
                .report_damaged_file(name, format!("{error:#}"))
                .await;
            if self.options.is_continuous
                && self.archive.end.is_some()
                && self.schedule.wait_for_repair(Instant::now())
            {
                tracing::warn!("{error:#}; the checkpoint waits for a repair");
                result = Ok(());
            }
        }
        // Whatever ended the session, the frames and files so far need not be copied again.
        if let Some(checkpoint) = session.checkpoint.take() {
            checkpoint.abandon(*self.is_stopped.borrow()).await;
        }
        let flushed = session.log.flush().await;
        self.report.log_bytes += session.log.archived_bytes;
        self.advance_end(&mut session).await?;
        result.and(flushed)
    }

    /// Returns whether probes choose the next node. Before a gap, every node is tried in turn.
    pub fn uses_probes(&self) -> bool {
        self.options.is_continuous && !self.is_gap_pending()
    }

    /// Starts probes of all nodes but that at `node_index`, which is about to be copied.
    pub fn probe_other_nodes(&mut self, node_index: usize) {
        let is_stale = self.has_failed(&self.sources.addresses[node_index], FailureKind::Stale);
        let delay = if is_stale {
            Duration::ZERO
        } else {
            PROBE_DELAY
        };
        let request = CopyRequest {
            database_id: self.archive.database_id,
            after: self.archive.end.map(|end| end.position),
            includes_checkpoint: false,
        };
        self.probes = start_probes(&self.sources, node_index, request, delay);
    }

    fn is_gap_pending(&self) -> bool {
        (self.last_failures.values()).any(|&kind| kind == FailureKind::LacksLog)
    }

    fn has_failed(&self, address: &str, kind: FailureKind) -> bool {
        self.last_failures.get(address) == Some(&kind)
    }

    /// Returns whether the other nodes were tried since the node at `address` failed with `kind`.
    pub fn has_tried_other_nodes(&self, address: &str, kind: FailureKind) -> bool {
        self.sources.addresses.len() == 1 || self.has_failed(address, kind)
    }

    /// Returns whether the node at `address` and the others that have refused are a majority, both
    /// of all nodes and of the listed ones. Either may include addresses that were given up.
    /// The listed ones suffice if the node that was last current has failed with a password `error`.
    pub fn is_refused_by_majority(&self, address: &str, error: &anyhow::Error) -> bool {
        let all = &self.sources.addresses[..];
        let listed = &all[..self.sources.listed_count];
        let is_password_changed = self.last_current_address.as_deref() == Some(address)
            && matches!(error.downcast_ref(), Some(CopyError::Unauthorized(_)));
        [if is_password_changed { listed } else { all }, listed]
            .iter()
            .all(|addresses| {
                let refusals = (addresses.iter()).filter(|other| {
                    *other == address || self.has_failed(other, FailureKind::Refusal)
                });
                2 * refusals.count() > addresses.len()
            })
    }

    async fn open_session(&mut self, address: &str) -> Result<Session> {
        let node_count = self.sources.addresses.len();
        let is_last_choice = node_count == 1
            || self.recent_failure_count >= node_count
            || self.has_failed(address, FailureKind::Stale)
            || self.is_gap_pending();
        let mut kept_lsn = None;
        if let Some(lost) = self.archive.lost_position {
            let (mut stream, offered) = self.open_stream(address, Some(lost), false).await?;
            kept_lsn = Some(
                self.check_history(lost, &mut stream, offered.as_ref())
                    .await?,
            );
        }
        let end = self.archive.end;
        let includes_checkpoint = self.is_checkpoint_due()?
            && (end.is_none() || self.schedule.accept_source(address, Instant::now()));
        let after = end.map(|end| end.position);
        let (mut stream, mut offered) = self
            .open_stream(address, after, includes_checkpoint)
            .await?;
        if let (None, Some(offered)) = (self.archive.database_id, &offered)
            && let Some(position) = self.archive.lost_position.or(after)
        {
            reject_later_jump(position.lsn, offered)?;
        }
        let mut start = stream.get_position();
        if let Some(after) = after.filter(|&after| after != start) {
            ensure!(
                self.has_tried_other_nodes(address, FailureKind::LacksLog),
                UnsuitableNode::LacksLog(after.lsn)
            );
            kept_lsn = Some(
                self.check_history(after, &mut stream, offered.as_ref())
                    .await?,
            );
            self.archive.begin_new_range().await?;
            tracing::warn!(
                "no node's log continues after LSN {}; starting from a new checkpoint",
                after.lsn
            );
            // The check may have consumed frames.
            drop(stream);
            (stream, offered) = self.open_stream(address, Some(after), true).await?;
            start = stream.get_position();
        }
        if let (None, Some(offered)) = (self.archive.database_id, &offered) {
            let database_id = offered.offer.database_id;
            let expected_id =
                (self.sources.database_id.clone()).map_err(UnsuitableNode::Unidentified)?;
            ensure!(
                database_id.to_string() == expected_id,
                UnsuitableNode::Unidentified(format!("expected database {expected_id}"))
            );
            self.archive.writer.write_database_id(database_id).await?;
            self.archive.database_id = Some(database_id);
        }
        self.archive.upgrade_head().await?;
        tracing::info!(address, after_lsn = start.lsn, "archiving the log");
        let start_lsn = (end.filter(|end| end.position == start)).map(|end| end.start_lsn);
        // Another node's checkpoint can be older than the archived log, and so of no use.
        if (offered.take_if(|offered| Some(offered.offer.replay_after.lsn) < start_lsn)).is_some() {
            stream.release_checkpoint();
            self.schedule.record_checkpoint(address, Instant::now());
        }
        let (writer, spool_parent) = (&self.archive.writer, &self.options.spool_directory);
        let checkpoint = match offered {
            Some(offered) => Some(CheckpointUpload::start(writer, offered, spool_parent)?),
            None => None,
        };
        Ok(Session {
            stream,
            log: LogUpload::new(writer.clone(), start),
            coverage: Coverage::default(),
            checkpoint,
            start_lsn,
            gap: (kept_lsn.filter(|&lsn| start_lsn.is_none() && lsn < start.lsn)).map(
                |after_lsn| Gap {
                    after_lsn,
                    last_lsn: start.lsn,
                },
            ),
            is_last_choice,
        })
    }

    async fn open_stream(
        &mut self,
        address: &str,
        after: Option<LogPosition>,
        includes_checkpoint: bool,
    ) -> Result<(CopyStream, Option<OfferedCheckpoint>)> {
        let request = CopyRequest {
            database_id: self.archive.database_id,
            after,
            includes_checkpoint,
        };
        let connector = &self.sources.connector;
        let open = async {
            let result = CopyStream::open(connector, address, request).await;
            if let (Err(error), Some(LogPosition { lsn, .. })) = (&result, after)
                && error.is_short_log()
                && let Some(failure) =
                    detect_shorter_fork(connector, address, request.database_id, lsn).await
            {
                bail!(failure);
            }
            Ok(result?)
        };
        // The probes may have ended while the backup was waiting for its repository.
        let probe = async {
            tokio::time::sleep(PROBE_DELAY).await;
            self.probes.join_next().await
        };
        tokio::select! {
            result = open => result,
            Some(index) = probe => bail!(UnsuitableNode::Superseded(index?)),
        }
    }

    /// Checks the history of a node that was asked for the frames after `position`. Returns the last
    /// frame up to there that is in its history.
    async fn check_history(
        &mut self,
        position: LogPosition,
        stream: &mut CopyStream,
        offered: Option<&OfferedCheckpoint>,
    ) -> Result<Lsn> {
        let Some(offered) = offered.filter(|_| stream.get_position() != position) else {
            return Ok(position.lsn);
        };
        // The check reads objects that a merge would remove.
        self.archive.wait_for_maintenance().await?;
        let is_same_database = self.archive.database_id.is_some();
        let check = check_continuity(
            &self.archive.writer,
            position.lsn,
            offered,
            stream,
            is_same_database,
        );
        tokio::select! {
            result = check => result,
            Ok(_) = self.is_stopped.wait_for(|&is_set| is_set) => bail!("interrupted"),
        }
    }

    async fn receive_events(&mut self, session: &mut Session, address: &str) -> Result<()> {
        let (mut quorum_lsn, mut first_quorum_lsn) = (0, None);
        let mut next_report_time = Instant::now();
        let (mut freshness, mut clock_check) = (Freshness::default(), ClockCheck::default());
        let mut checkpoint_request = JoinSet::new();
        let is_continuous = self.options.is_continuous;
        loop {
            match session.stream.receive_event().await? {
                CopyEvent::Heartbeat(heartbeat) => {
                    ensure!(heartbeat.is_serving, UnsuitableNode::NotServing);
                    quorum_lsn = heartbeat.quorum_lsn;
                    first_quorum_lsn.get_or_insert(quorum_lsn);
                    // The mark that a stale node reaches is as old as its lag.
                    let was_stale = freshness.is_stale();
                    if freshness.record_heartbeat(&heartbeat) {
                        if !was_stale {
                            session.coverage.add_sample(quorum_lsn, Instant::now());
                        }
                        self.recent_failure_count = 0;
                        self.last_failures.clear();
                        self.last_current_address = Some(address.to_owned());
                        self.probes = JoinSet::new();
                    } else if self.has_failed(address, FailureKind::Stale)
                        && let Some(index) = self.probes.try_join_next()
                    {
                        bail!(UnsuitableNode::Superseded(index?));
                    }
                }
                CopyEvent::Frames(batch) => {
                    let last_lsn = batch.get_last().lsn;
                    if freshness
                        .get_required_lsn()
                        .is_some_and(|lsn| lsn < last_lsn)
                        && last_lsn >= quorum_lsn
                        && !freshness.is_stale()
                        && let Some(time_us) =
                            batch.iter().last().as_ref().and_then(get_commit_time)
                        && let now_us = convert_to_unix_us(SystemTime::now())
                        && let Some(warning) =
                            clock_check.check_commit(time_us, now_us, Instant::now())
                    {
                        tracing::warn!("{warning}");
                    }
                    session.log.push_frames(batch);
                }
                CopyEvent::FileChunk {
                    file_index,
                    offset,
                    bytes,
                } => match &mut session.checkpoint {
                    Some(checkpoint) => checkpoint.write_chunk(file_index, offset, &bytes)?,
                    None => bail!("a chunk arrived that was not requested"),
                },
            }
            (session.log.advance(quorum_lsn, self.options.log_interval)).await?;
            self.advance_end(session).await?;
            let committed_lsn = session.log.get_committed_lsn();
            if let Some(checkpoint) = &mut session.checkpoint
                && checkpoint.has_stored_all_files()?
                && checkpoint.offer.checkpoint_position.lsn <= committed_lsn
            {
                self.finish_checkpoint(session, address).await?;
            }
            if let Some(checkpoint) = &mut session.checkpoint {
                checkpoint.request_files(&session.stream);
            }
            if self.is_maintenance_due && session.checkpoint.is_none() {
                self.is_maintenance_due = !self.archive.start_maintenance(self.options);
            }
            if *self.is_stopped.borrow() {
                ensure!(is_continuous, "interrupted");
                return Ok(());
            }
            // Each session catches up once, so frequent checkpoints cannot starve the log.
            let has_caught_up = session.checkpoint.is_none()
                && first_quorum_lsn.is_some_and(|lsn| lsn <= committed_lsn);
            let required_lsn = freshness.get_required_lsn();
            let is_checkpoint_due = self.is_checkpoint_due()?;
            let is_current = has_caught_up && required_lsn.is_some_and(|lsn| lsn <= committed_lsn);
            // The first report must not wait for a long `log_interval`.
            if is_continuous && is_current && !freshness.is_stale() && self.covered_time.is_none() {
                session.log.flush().await?;
            }
            if is_continuous
                && session.start_lsn.is_some()
                && let Some(covered_time) = self.covered_time
                && Instant::now() >= next_report_time
            {
                next_report_time = Instant::now() + REPORT_INTERVAL;
                let status = BackupStatus {
                    log_interval: Some(self.options.log_interval),
                    lease_generation: Some(self.archive.writer.lease.generation),
                    ..self.get_status(session.log.archived.lsn, covered_time)
                };
                let connector = self.sources.connector.clone();
                let report = report_backup(connector, address.to_owned(), status);
                let writer = self.archive.writer.clone();
                tokio::spawn(async move { report.await.then(|| writer.lease.record_report()) });
            }
            if is_current && (!is_continuous || checkpoint_request.try_join_next().is_some()) {
                return Ok(());
            }
            if is_current && is_checkpoint_due && checkpoint_request.is_empty() {
                if self
                    .schedule
                    .get_awaited_source(Instant::now())
                    .is_some_and(|source| source != address)
                {
                    return Ok(());
                }
                let connector = self.sources.connector.clone();
                checkpoint_request.spawn(request_checkpoint(connector, address.to_owned()));
            }
            if freshness.is_stale() && (is_continuous || required_lsn.is_none()) {
                ensure!(
                    session.is_last_choice && !has_caught_up,
                    UnsuitableNode::Stale
                );
            }
        }
    }

    pub fn get_status(&self, lsn: Lsn, covered_time: Instant) -> BackupStatus {
        BackupStatus {
            lsn,
            age: covered_time.elapsed(),
            log_interval: None,
            lease_generation: None,
            gap_lsn: self.get_gap().map(|gap| gap.last_lsn),
        }
    }

    /// Returns the gap that makes this backup a failure.
    pub fn get_gap(&self) -> Option<Gap> {
        self.archive.gap.filter(|_| !self.options.allows_gaps)
    }

    async fn finish_checkpoint(&mut self, session: &mut Session, address: &str) -> Result<()> {
        let checkpoint = session.checkpoint.take().expect("it is complete");
        session.stream.release_checkpoint();
        session.log.flush().await?;
        let (offer, new_bytes) = (checkpoint.offer, checkpoint.new_bytes);
        if let Some(gap) = session.gap.take().filter(|_| !self.options.allows_gaps) {
            tracing::error!("{gap}");
            self.archive.record_gap(gap).await?;
        }
        let lsn = checkpoint.write_manifest().await?;
        session.start_lsn.get_or_insert(offer.replay_after.lsn);
        self.advance_end(session).await?;
        self.schedule.record_checkpoint(address, Instant::now());
        self.report.table_bytes += new_bytes;
        tracing::info!(lsn, new_bytes, "stored a checkpoint");
        self.is_maintenance_due = self.options.is_continuous;
        Ok(())
    }

    async fn advance_end(&mut self, session: &mut Session) -> Result<()> {
        let Some(start_lsn) = session.start_lsn else {
            return Ok(());
        };
        let end = RestorableEnd {
            start_lsn,
            position: session.log.archived,
        };
        self.archive.advance_end(end).await?;
        if let Some(time) = session.coverage.take_covered_time(end.position.lsn) {
            self.covered_time = Some(time);
            self.archive.writer.progress.record_progress();
        }
        Ok(())
    }

    /// Also returns the error of maintenance, beside which no checkpoint may be uploaded.
    fn is_checkpoint_due(&mut self) -> Result<bool> {
        Ok(!self.archive.poll_maintenance()? && self.schedule.is_due(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Repository;
    use crate::writer::Writer;

    #[tokio::test]
    async fn finished_probe_replaces_silent_node_only_after_probe_delay() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let repository = Repository::create(directory.path().to_str().unwrap(), None).await?;
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let address = silent_listener.local_addr()?.to_string();
        let sources = Sources {
            addresses: vec![address.clone()],
            listed_count: 1,
            database_id: Err(String::new()),
            connector: Default::default(),
        };
        let mut backup = Backup {
            archive: Archive::load(Writer::open(&repository, &sources).await?.into()).await?,
            sources,
            options: &BackupOptions {
                is_continuous: true,
                log_interval: Duration::MAX,
                checkpoint_interval: Duration::MAX,
                retention: Default::default(),
                audit_period: Duration::MAX,
                allows_gaps: false,
                stall_timeout: Duration::MAX,
                spool_directory: directory.path().to_owned(),
            },
            is_stopped: watch::channel(false).1,
            schedule: CheckpointSchedule::new(Duration::MAX, None),
            recent_failure_count: 0,
            last_failures: HashMap::new(),
            last_current_address: None,
            probes: JoinSet::from_iter([async { 1 }]),
            is_maintenance_due: false,
            covered_time: None,
            report: BackupReport::default(),
        };
        let start_time = Instant::now();
        let error = backup
            .open_stream(&address, None, true)
            .await
            .err()
            .unwrap();
        assert!(start_time.elapsed() >= PROBE_DELAY);
        assert!(matches!(error.downcast()?, UnsuitableNode::Superseded(1)));
        Ok(())
    }
}
