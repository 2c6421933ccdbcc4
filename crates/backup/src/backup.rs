//! Copies checkpoints and the log from a node to a repository.
//!
//! Invariant: the head always names a frame that can be restored. After a gap in the log, it stays
//! before the gap until a checkpoint behind the gap is complete. The head is also the only state, so
//! a backup that is interrupted anywhere resumes from it, on any node.

use std::fmt;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::watch;
use waybill_replication::protocol::CopyRequest;
use waybill_replication::{CopyError, CopyEvent, CopyStream};
use waybill_vfs::StorageError;
use waybill_wal::{DatabaseId, Lsn};

use crate::checkpoint_upload::CheckpointUpload;
use crate::log_upload::LogUpload;
use crate::repository::Head;
use crate::retention::remove_old_objects;
use crate::{Repository, Sources};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A single backup fails once each node has failed this often.
const ATTEMPTS_PER_NODE: usize = 3;

/// The settings of [`run_backup`].
#[derive(Clone, Debug)]
pub struct BackupOptions {
    /// Whether to keep archiving, instead of ending at the node's LSN at the start.
    pub is_continuous: bool,
    /// The longest time for which a committed frame waits for its upload.
    pub log_interval: Duration,
    /// The time between two checkpoints of a continuous backup.
    pub checkpoint_interval: Duration,
    /// If set, older checkpoints and their log are removed after each new one.
    pub kept_checkpoint_count: Option<NonZeroUsize>,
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
}

impl fmt::Display for BackupReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            last_lsn,
            table_bytes,
            log_bytes,
        } = self;
        write!(
            formatter,
            "backed up through LSN {last_lsn}: uploaded {table_bytes} bytes of table files and {log_bytes} bytes of log"
        )
    }
}

/// Backs up the first of `sources` that works. Once `is_stopped`, it archives the frames that it has
/// received and ends; a single backup then fails.
pub async fn run_backup(
    repository: &Repository,
    sources: &Sources,
    options: &BackupOptions,
    is_stopped: watch::Receiver<bool>,
) -> Result<BackupReport> {
    let mut backup = Backup {
        repository,
        sources,
        options,
        is_stopped,
        database_id: repository.read_database_id().await?,
        head: repository.read_head().await?,
        last_checkpoint_time: None,
        recent_failure_count: 0,
        report: BackupReport::default(),
    };
    let (mut failure_count, mut last_message) = (0, String::new());
    loop {
        let address = &sources.addresses[failure_count % sources.addresses.len()];
        let result = backup.copy_from_node(address).await;
        let is_stopped = *backup.is_stopped.borrow();
        match result.with_context(|| format!("cannot back up {address}")) {
            Ok(()) if options.is_continuous && !is_stopped => {}
            Ok(()) => {
                backup.report.last_lsn = backup.head.map_or(0, |head| head.position.lsn);
                return Ok(backup.report);
            }
            Err(error) => {
                failure_count += 1;
                backup.recent_failure_count += 1;
                let has_attempts = options.is_continuous
                    || failure_count < ATTEMPTS_PER_NODE * sources.addresses.len();
                if is_stopped || !has_attempts || is_permanent(&error) {
                    return Err(error);
                }
                let message = format!("{error:#}");
                if message != last_message {
                    tracing::warn!("{message}; retrying");
                    last_message = message;
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Another node must not hide damage or a conflicting history.
fn is_permanent(error: &anyhow::Error) -> bool {
    (error.downcast_ref()).is_some_and(StorageError::is_corruption)
        || (error.downcast_ref::<CopyError>())
            .is_some_and(|error| error.is_corruption() || error.is_conflict())
}

struct Backup<'a> {
    repository: &'a Repository,
    sources: &'a Sources,
    options: &'a BackupOptions,
    is_stopped: watch::Receiver<bool>,
    /// As stored in the repository, like `head`.
    database_id: Option<DatabaseId>,
    head: Option<Head>,
    last_checkpoint_time: Option<Instant>,
    /// The failures since a node last continued the head.
    recent_failure_count: usize,
    report: BackupReport,
}

/// The state of one connection.
struct Session {
    stream: CopyStream,
    log: LogUpload,
    checkpoint: Option<CheckpointUpload>,
    /// Whether the stream continues the head, so that archived frames can be restored.
    continues_head: bool,
}

impl Backup<'_> {
    /// Returns when a single backup is complete, the next checkpoint is due, or it is stopped.
    async fn copy_from_node(&mut self, address: &str) -> Result<()> {
        let mut session = self.open_session(address).await?;
        let result = self.receive_events(&mut session).await;
        // Whatever ended the session, the frames and files so far need not be copied again. After a
        // failed upload, later ones must not advance the head.
        if result
            .as_ref()
            .err()
            .is_none_or(|error| error.is::<CopyError>())
        {
            session.log.flush().await?;
            self.advance_head(&session).await?;
            if let Some(checkpoint) = &mut session.checkpoint {
                checkpoint.collect_uploads(0).await?;
            }
        }
        self.report.log_bytes += session.log.archived_bytes;
        result
    }

    async fn open_session(&mut self, address: &str) -> Result<Session> {
        let request = CopyRequest {
            database_id: self.database_id,
            after: self.head.map(|head| head.position),
            includes_checkpoint: self.is_checkpoint_due(),
        };
        let (stream, mut offered) =
            CopyStream::open(&self.sources.connector, address, request).await?;
        if let (None, Some(offered)) = (self.database_id, &offered) {
            self.repository
                .write_database_id(offered.offer.database_id)
                .await?;
            self.database_id = Some(offered.offer.database_id);
        }
        let start = stream.get_position();
        let continued_head = self.head.filter(|head| head.position == start);
        tracing::info!(address, after_lsn = start.lsn, "archiving the log");
        if let (Some(head), None) = (self.head, continued_head) {
            let (lsn, node_count) = (head.position.lsn, self.sources.addresses.len());
            let has_tried_all_nodes = node_count == 1 || self.recent_failure_count >= node_count;
            ensure!(has_tried_all_nodes, "its log does not hold LSN {lsn}");
            tracing::warn!(
                "no node's log continues after LSN {lsn}; the backup has a gap up to a new checkpoint"
            );
        } else {
            self.recent_failure_count = 0;
        }
        // Another node's checkpoint can be older than the archived log, and so of no use.
        let start_lsn = continued_head.map_or(0, |head| head.start_lsn);
        if offered
            .take_if(|upload| upload.offer.replay_after.lsn < start_lsn)
            .is_some()
        {
            stream.release_checkpoint();
            self.last_checkpoint_time = Some(Instant::now());
        }
        let spool_directory = &self.options.spool_directory;
        let checkpoint = match offered {
            Some(offered) => Some(
                CheckpointUpload::start(self.repository, &stream, offered, spool_directory).await?,
            ),
            None => None,
        };
        Ok(Session {
            stream,
            log: LogUpload::new(self.repository.clone(), start),
            checkpoint,
            continues_head: continued_head.is_some(),
        })
    }

    async fn receive_events(&mut self, session: &mut Session) -> Result<()> {
        let (mut quorum_lsn, mut first_quorum_lsn) = (0, None);
        loop {
            match session.stream.receive_event().await? {
                CopyEvent::Heartbeat(heartbeat) => {
                    ensure!(heartbeat.is_serving, "the node is not serving");
                    quorum_lsn = heartbeat.quorum_lsn;
                    first_quorum_lsn.get_or_insert(quorum_lsn);
                }
                CopyEvent::Frames(batch) => session.log.push_frames(batch),
                CopyEvent::FileChunk {
                    file_index,
                    offset,
                    bytes,
                } => match &mut session.checkpoint {
                    Some(checkpoint) => checkpoint.write_chunk(file_index, offset, &bytes).await?,
                    None => bail!("a chunk arrived that was not requested"),
                },
            }
            session
                .log
                .advance(quorum_lsn, self.options.log_interval)
                .await?;
            self.advance_head(session).await?;
            let committed_lsn = session.log.get_committed_lsn();
            let is_complete = |checkpoint: &mut CheckpointUpload| {
                checkpoint.has_all_files()
                    && checkpoint.offer.checkpoint_position.lsn <= committed_lsn
            };
            if let Some(checkpoint) = session.checkpoint.take_if(is_complete) {
                self.finish_checkpoint(session, checkpoint).await?;
            }
            if *self.is_stopped.borrow() {
                ensure!(
                    self.options.is_continuous && self.head.is_some(),
                    "interrupted"
                );
                return Ok(());
            }
            // Each session catches up once, so frequent checkpoints cannot starve the log.
            let has_caught_up = first_quorum_lsn.is_some_and(|lsn| lsn <= committed_lsn);
            if has_caught_up
                && session.checkpoint.is_none()
                && (!self.options.is_continuous || self.is_checkpoint_due())
            {
                return Ok(());
            }
        }
    }

    async fn finish_checkpoint(
        &mut self,
        session: &mut Session,
        checkpoint: CheckpointUpload,
    ) -> Result<()> {
        session.stream.release_checkpoint();
        session.log.flush().await?;
        let (offer, new_bytes) = (checkpoint.offer, checkpoint.new_bytes);
        let lsn = checkpoint.finish().await?;
        let continued_head = self.head.filter(|_| session.continues_head);
        let mut head = Head {
            start_lsn: continued_head.map_or(offer.replay_after.lsn, |head| head.start_lsn),
            position: session.log.archived,
        };
        self.repository.write_head(&head).await?;
        (self.head, session.continues_head) = (Some(head), true);
        self.last_checkpoint_time = Some(Instant::now());
        self.report.table_bytes += new_bytes;
        tracing::info!(lsn, new_bytes, "stored a checkpoint");
        if let Some(count) = self.options.kept_checkpoint_count {
            let result = remove_old_objects(self.repository, &mut head, count.get()).await;
            self.head = Some(head);
            result?;
        }
        Ok(())
    }

    async fn advance_head(&mut self, session: &Session) -> Result<()> {
        let position = session.log.archived;
        if let Some(head) =
            (self.head).filter(|head| session.continues_head && head.position != position)
        {
            let head = Head { position, ..head };
            self.repository.write_head(&head).await?;
            self.head = Some(head);
        }
        Ok(())
    }

    fn is_checkpoint_due(&self) -> bool {
        (self.last_checkpoint_time)
            .is_none_or(|time| time.elapsed() >= self.options.checkpoint_interval)
    }
}
