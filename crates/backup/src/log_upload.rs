//! Cuts a stream of frames into log objects, and uploads several at once.
//!
//! Invariants:
//! - Only committed frames are archived. A frame that lacks its quorum may still be replaced.
//! - An object holds consecutive LSNs: an LSN jump starts a new one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinHandle;
use waybill_engine::get_commit_time;
use waybill_wal::{FrameBatch, LogPosition, Lsn};

use crate::Repository;
use crate::inventory::LogObject;

const OBJECT_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

struct OpenObject {
    object: LogObject,
    bytes: Vec<u8>,
    opened_at: Instant,
}

pub struct LogUpload {
    repository: Repository,
    /// Bounded by the primary, which stops committing when its quorum lags.
    uncommitted: VecDeque<FrameBatch>,
    /// The last committed frame.
    position: LogPosition,
    open_object: Option<OpenObject>,
    /// The last frame, the length and the task of each running upload, in LSN order.
    uploads: VecDeque<(LogPosition, usize, JoinHandle<Result<()>>)>,
    /// All frames through this one are in the repository.
    pub archived: LogPosition,
    pub archived_bytes: u64,
}

impl LogUpload {
    pub fn new(repository: Repository, start: LogPosition) -> Self {
        Self {
            repository,
            uncommitted: VecDeque::new(),
            position: start,
            open_object: None,
            uploads: VecDeque::new(),
            archived: start,
            archived_bytes: 0,
        }
    }

    pub fn get_committed_lsn(&self) -> Lsn {
        self.position.lsn
    }

    pub fn push_frames(&mut self, batch: FrameBatch) {
        self.uncommitted.push_back(batch);
    }

    /// Takes the frames through `quorum_lsn`, starts the upload of an object that is full or older
    /// than `max_age`, and notes finished uploads. Waits only if too many are running.
    pub async fn advance(&mut self, quorum_lsn: Lsn, max_age: Duration) -> Result<()> {
        while let Some(batch) = self.uncommitted.pop_front() {
            let (committed, rest) = batch.split_after(quorum_lsn);
            self.append_committed(&committed);
            if !rest.is_empty() {
                self.uncommitted.push_front(rest);
                break;
            }
        }
        if (self.open_object.as_ref()).is_some_and(|open| open.opened_at.elapsed() >= max_age) {
            self.start_upload();
        }
        self.collect_uploads(MAX_CONCURRENT_UPLOAD_COUNT).await
    }

    /// Archives all committed frames.
    pub async fn flush(&mut self) -> Result<()> {
        self.start_upload();
        self.collect_uploads(0).await
    }

    fn append_committed(&mut self, batch: &FrameBatch) {
        let mut offset = 0;
        for frame in batch {
            let is_full = (self.open_object.as_ref())
                .is_some_and(|object| object.bytes.len() >= OBJECT_BYTES);
            if is_full || frame.lsn != self.position.lsn + 1 {
                self.start_upload();
            }
            let OpenObject { object, bytes, .. } =
                self.open_object.get_or_insert_with(|| OpenObject {
                    object: LogObject {
                        first_lsn: frame.lsn,
                        last_lsn: frame.lsn,
                        previous: self.position,
                        commit_time_us: 0,
                    },
                    bytes: Vec::new(),
                    opened_at: Instant::now(),
                });
            bytes.extend_from_slice(&batch.as_bytes()[offset..][..frame.get_length()]);
            offset += frame.get_length();
            object.last_lsn = frame.lsn;
            object.commit_time_us =
                (object.commit_time_us).max(get_commit_time(&frame).unwrap_or(0));
            self.position = frame.get_position();
        }
    }

    fn start_upload(&mut self) {
        if let Some(OpenObject { object, bytes, .. }) = self.open_object.take() {
            let (repository, length) = (self.repository.clone(), bytes.len());
            let task = tokio::spawn(async move { repository.write_frames(&object, bytes).await });
            self.uploads.push_back((self.position, length, task));
        }
    }

    async fn collect_uploads(&mut self, max_running_count: usize) -> Result<()> {
        while let is_over_limit = self.uploads.len() > max_running_count
            && let Some((position, length, task)) =
                (self.uploads).pop_front_if(|upload| is_over_limit || upload.2.is_finished())
        {
            task.await??;
            self.archived = position;
            self.archived_bytes += length as u64;
        }
        Ok(())
    }
}
