//! The follower's side of a seed. It outlives connections, and its files outlive the process.
//!
//! Invariants:
//! - The follower's old database is untouched until the seed is complete, verified and durable,
//!   unless the seed fits only without it: see `receiver/space.rs`.
//! - A stage ends, and a new offer is adopted, only while no job is running.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use waybill_engine::DiskLevel;
use waybill_store::{Checkpoint, CheckpointFile, KeptFile, resume_checkpoint_copy};
use waybill_vfs::{IoContext, StorageError};
use waybill_wal::{FrameBatch, Lsn};

use super::job::{SeedJob, SeedJobResult, Task};
use super::link_check::LinkCheck;
use super::paced_file::PacedFile;
use super::space::{check_space, remove_unusable_files};
use super::spool::Spool;
use crate::directory::{
    SEED_STORE_DIRECTORY, SPOOL_DIRECTORY, remove_database_directories, remove_seed_log,
    remove_subdirectory,
};
use crate::protocol::{SeedOffer, SpoolRange};
use crate::{NodeState, SeedProgress};

/// Receiving pauses at this number of unfinished jobs, which bounds the dirty pages.
const MAX_UNFINISHED_JOBS: usize = 4;
/// How much the spool may grow after the switch before receiving waits for the database.
const SPOOL_SLACK_BYTES: u64 = 64 << 20;

/// The spool is discarded once a full disk has stopped the new database for this long.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a seed cannot finish.
pub(crate) enum SeedFailure {
    /// The follower's disk failed or is full. The seed can be discarded and started again.
    Local(StorageError),
    /// A file arrived intact and failed verification, so the upstream's copy is damaged.
    DamagedFile { name: String, error: StorageError },
    /// A file of which an earlier attempt had written a part failed verification, and is removed.
    DamagedPart(StorageError),
    /// The switch failed. Only a restart can finish it.
    Fatal(StorageError),
}

impl From<StorageError> for SeedFailure {
    fn from(error: StorageError) -> Self {
        Self::Local(error)
    }
}

pub(crate) struct Seed {
    node: Arc<NodeState>,
    offer: SeedOffer,
    checkpoint: Arc<Checkpoint>,
    files: Vec<SeedFile>,
    progress: SeedProgress,
    spool: Arc<Mutex<Spool>>,
    /// The upstream's quorum LSN, which applies to the new database only.
    quorum_lsn: Lsn,
    link_check: LinkCheck,
    stage: Stage,
    queued_tasks: VecDeque<Task>,
    running_job_count: usize,
    has_failed: bool,
    /// Whether the follower had frames of its own when the seed started.
    pub replaces_frames: bool,
    /// The applied LSN of the old database, if it served reads when the first attempt started.
    served_lsn: Option<Lsn>,
    /// Whether a full disk had stopped replication then.
    was_disk_full: bool,
    disk_full_since: Option<Duration>,
}

struct SeedFile {
    listing: CheckpointFile,
    received_bytes: u64,
    /// Whether an earlier attempt has written a part of it, which a power loss can have damaged.
    is_resumed: bool,
    /// Present while the file is partly received.
    writer: Option<PacedFile>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Copying,
    Sealing,
    Switching,
    Draining { max_spool_bytes: u64 },
}

impl Seed {
    /// Starts a seed. It takes over the files on disk and the frames of `previous` that the offer needs.
    pub fn start(
        node: Arc<NodeState>,
        offer: SeedOffer,
        checkpoint: Arc<Checkpoint>,
        previous: Option<Self>,
    ) -> Result<Self, StorageError> {
        let database = node.get_database();
        let served_lsn = match &previous {
            Some(previous) => previous.served_lsn,
            None => (database.as_ref())
                .filter(|_| node.get_shared().get_phase().is_readable())
                .map(|database| database.get_applied_lsn()),
        };
        let has_previous = previous.is_some();
        Self::create_attempt(node.clone(), offer, checkpoint, previous, served_lsn).inspect_err(
            |_| {
                if has_previous {
                    let is_readable = served_lsn.is_some();
                    node.update_shared(|shared| shared.end_seed(is_readable));
                }
            },
        )
    }

    fn create_attempt(
        node: Arc<NodeState>,
        offer: SeedOffer,
        checkpoint: Arc<Checkpoint>,
        previous: Option<Self>,
        served_lsn: Option<Lsn>,
    ) -> Result<Self, StorageError> {
        let (file_system, directory) = (&node.file_system, &node.options.data_directory);
        if node.get_record().get_database_id().is_none() {
            // A crash can have interrupted their removal.
            remove_database_directories(&**file_system, directory)?;
        }
        // Reading many footers again could take longer than the upstream waits.
        let known_files = (previous.iter().flat_map(|previous| &previous.files))
            .filter(|file| file.received_bytes == file.listing.length);
        let known_files: BTreeMap<String, u64> =
            (known_files.map(|file| (file.listing.name.clone(), file.listing.checksum))).collect();
        let is_known = |file: &CheckpointFile| known_files.get(&file.name) == Some(&file.checksum);
        let (old_spool, old_link_check) = match previous {
            Some(previous) if previous.offer.database_id == offer.database_id => {
                (Some(previous.spool), previous.link_check)
            }
            _ => {
                remove_seed_log(&**file_system, directory)?;
                (None, LinkCheck::default())
            }
        };
        let store_directory = directory.join(SEED_STORE_DIRECTORY);
        let kept_files =
            resume_checkpoint_copy(file_system, &store_directory, &checkpoint, is_known)?;
        let files = (checkpoint.get_files().into_iter().zip(kept_files)).map(|(listing, kept)| {
            let received_bytes = match kept {
                KeptFile::Complete => listing.length,
                KeptFile::Partial(length) => length,
            };
            SeedFile {
                listing,
                received_bytes,
                is_resumed: received_bytes > 0,
                writer: None,
            }
        });
        let files = Vec::from_iter(files);

        let reusable_spool = old_spool.filter(|spool| {
            let range = spool.lock().get_range();
            range.end == offer.stream_after && range.start.lsn <= offer.replay_after.lsn
        });
        let link_check = old_link_check.restart_check(reusable_spool.is_none());
        let spool = match reusable_spool {
            Some(spool) => spool,
            None => {
                remove_subdirectory(&**file_system, directory, SPOOL_DIRECTORY)?;
                let path = directory.join(SPOOL_DIRECTORY);
                Arc::new(Mutex::new(Spool::create(
                    file_system.clone(),
                    path,
                    offer.replay_after,
                )?))
            }
        };
        let progress = SeedProgress {
            copied_bytes: files.iter().map(|file| file.received_bytes).sum(),
            total_bytes: files.iter().map(|file| file.listing.length).sum(),
        };
        let spool_bytes = spool.lock().get_unread_bytes();
        if let Err(error) = check_space(&node, progress, spool_bytes) {
            remove_unusable_files(&node, progress)?;
            return Err(error);
        }
        let database = node.get_database();
        Ok(Self {
            served_lsn,
            was_disk_full: (database.as_ref())
                .is_some_and(|database| database.get_disk_level() == DiskLevel::Critical),
            disk_full_since: None,
            replaces_frames: database.is_some_and(|database| database.get_applied_lsn() > 0),
            node,
            offer,
            checkpoint,
            files,
            progress,
            spool,
            quorum_lsn: 0,
            link_check,
            stage: Stage::Copying,
            queued_tasks: VecDeque::new(),
            running_job_count: 0,
            has_failed: false,
        })
    }

    pub fn get_offer(&self) -> &SeedOffer {
        &self.offer
    }

    pub fn get_file_offsets(&self) -> Vec<u64> {
        self.files.iter().map(|file| file.received_bytes).collect()
    }

    pub fn get_progress(&self) -> SeedProgress {
        self.progress
    }

    pub fn get_spool_range(&self) -> SpoolRange {
        self.spool.lock().get_range()
    }

    /// Returns whether the seed still needs the upstream's checkpoint.
    pub fn is_copying(&self) -> bool {
        self.stage == Stage::Copying
    }

    /// Returns whether the new database is open.
    pub fn is_draining(&self) -> bool {
        matches!(self.stage, Stage::Draining { .. })
    }

    pub fn is_idle(&self) -> bool {
        self.queued_tasks.is_empty() && self.running_job_count == 0
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Returns whether the follower serves reads as soon as this seed has ended. It may be unable to
    /// catch up after a failure or on a full disk, and its state is no older than the one that it served.
    pub fn resumes_reads(&self) -> bool {
        let database = self.node.get_database();
        (self.has_failed || self.was_disk_full)
            && (database.zip(self.served_lsn))
                .is_some_and(|(database, lsn)| database.get_applied_lsn() >= lsn)
    }

    /// States that the old database has discarded commits, so that it never serves again.
    pub fn set_diverged(&mut self) {
        self.served_lsn = None;
    }

    /// Ends all work. The caller discards the seed once it is idle.
    pub fn set_failed(&mut self) {
        self.has_failed = true;
        self.queued_tasks.clear();
    }

    /// Ends a seed that is complete, or has failed and is idle.
    pub fn remove_files(self) -> Result<(), StorageError> {
        let (node, progress) = (self.node.clone(), self.progress);
        // Open files would keep their space.
        drop(self);
        remove_unusable_files(&node, progress)
    }

    pub fn can_receive(&self) -> bool {
        let has_spool_capacity = match self.stage {
            Stage::Draining { max_spool_bytes } => {
                self.spool.lock().get_unread_bytes() <= max_spool_bytes
            }
            _ => true,
        };
        has_spool_capacity && self.queued_tasks.len() + self.running_job_count < MAX_UNFINISHED_JOBS
    }

    /// Takes the LSN in a heartbeat. Fails with a reason if the log grows faster than it arrives.
    pub fn record_quorum_lsn(&mut self, now: Duration, lsn: Lsn) -> Result<(), String> {
        self.quorum_lsn = lsn;
        if !self.is_copying() {
            return Ok(());
        }
        let frame_count = lsn.saturating_sub(self.get_spool_range().end.lsn);
        self.link_check.check_backlog(now, frame_count)
    }

    pub fn push_frames(&mut self, batch: &FrameBatch) -> Result<(), StorageError> {
        let write_back = self.spool.lock().push_batch(batch)?;
        // Frames that are about to be drained need not reach the device, and a steady supply of
        // jobs would keep the copying stage from ending.
        if self.is_copying() && !self.has_all_inputs() && write_back.is_some() {
            check_space(
                &self.node,
                self.progress,
                self.spool.lock().get_unread_bytes(),
            )?;
            self.queued_tasks.extend(write_back.map(Task::WriteBack));
        }
        Ok(())
    }

    /// Returns whether these are the next `length` bytes of a file.
    pub fn is_next_chunk(&self, file_index: usize, offset: u64, length: usize) -> bool {
        self.files.get(file_index).is_some_and(|file| {
            offset == file.received_bytes
                && (1..=file.listing.length - offset).contains(&(length as u64))
        })
    }

    /// Appends a chunk for which [`is_next_chunk`](Self::is_next_chunk) holds.
    pub fn write_chunk(&mut self, file_index: usize, bytes: &[u8]) -> Result<(), StorageError> {
        let file = &mut self.files[file_index];
        let mut writer = match file.writer.take() {
            Some(writer) => writer,
            None => {
                let directory = self.node.options.data_directory.join(SEED_STORE_DIRECTORY);
                let path = file.listing.get_partial_path(&directory);
                PacedFile::open(&*self.node.file_system, path, file.received_bytes)?
            }
        };
        writer.append(bytes)?;
        self.link_check.record_chunk();
        file.received_bytes = writer.length;
        self.progress.copied_bytes += bytes.len() as u64;
        if file.received_bytes < file.listing.length {
            self.queued_tasks
                .extend(writer.take_write_back().map(Task::WriteBack));
            file.writer = Some(writer);
        } else {
            let (name, checkpoint) = (file.listing.name.clone(), self.checkpoint.clone());
            self.queued_tasks.push_back(Task::VerifyFile {
                file_index,
                name,
                is_resumed: file.is_resumed,
                checkpoint,
            });
        }
        Ok(())
    }

    /// Moves to the next stage if the current one is complete, and returns a job to start.
    pub fn take_job(&mut self) -> Option<SeedJob> {
        if self.is_idle() && !self.has_failed {
            self.advance_stage();
        }
        let task = self.queued_tasks.pop_front()?;
        self.running_job_count += 1;
        Some(SeedJob {
            node: self.node.clone(),
            task,
        })
    }

    pub fn finish_job(&mut self, result: SeedJobResult) -> Result<(), SeedFailure> {
        self.running_job_count -= 1;
        result.0
    }

    /// Appends spooled frames to the new database while it has capacity. Returns whether the seed
    /// is complete.
    pub fn drain_spool(&mut self) -> Result<bool, StorageError> {
        let Some(database) = self.node.get_database().filter(|_| self.is_draining()) else {
            return Ok(false);
        };
        let mut spool = self.spool.lock();
        // The bound lets the caller receive frames and send reports between calls.
        for _ in 0..16 {
            database.advance_quorum_lsn(self.quorum_lsn);
            if !database.has_append_capacity() {
                break;
            }
            self.disk_full_since = None;
            match spool.pop_batch()? {
                Some(batch) => database.append_frames(batch),
                None => break,
            }
        }
        database.advance_quorum_lsn(self.quorum_lsn);
        let now = self.node.clock.get_monotonic_time();
        if database.get_disk_level() < DiskLevel::Critical {
            self.disk_full_since = None;
        } else if now >= *self.disk_full_since.get_or_insert(now) + FULL_DISK_TIMEOUT {
            let message = "the disk is too full for the frames after the checkpoint";
            return Err(io::Error::new(io::ErrorKind::StorageFull, message))
                .context("seed", &self.node.options.data_directory);
        }
        Ok(spool.get_unread_bytes() == 0)
    }

    fn advance_stage(&mut self) {
        match self.stage {
            Stage::Copying if self.has_all_inputs() => {
                self.stage = Stage::Sealing;
                self.queued_tasks.push_back(Task::Seal {
                    offer: self.offer,
                    checkpoint: self.checkpoint.clone(),
                    spool: self.spool.clone(),
                });
            }
            Stage::Sealing => {
                self.stage = Stage::Switching;
                self.queued_tasks
                    .push_back(Task::Switch(self.offer.database_id));
            }
            Stage::Switching => {
                let max_spool_bytes = self.spool.lock().get_unread_bytes() + SPOOL_SLACK_BYTES;
                self.stage = Stage::Draining { max_spool_bytes };
            }
            Stage::Copying | Stage::Draining { .. } => {}
        }
    }

    fn has_all_inputs(&self) -> bool {
        self.progress.copied_bytes == self.progress.total_bytes
            && self.get_spool_range().end.lsn >= self.offer.checkpoint_position.lsn
    }
}
