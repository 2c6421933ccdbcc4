//! Cuts a stream of frames into log objects, and uploads several at once.
//!
//! Invariants:
//! - Only committed frames are archived. A frame that lacks its quorum may still be replaced.
//! - An object holds consecutive LSNs: an LSN jump starts a new one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::JoinHandle;
use waybill_engine::get_commit_time;
use waybill_wal::{FrameBatch, FrameKind, LogPosition, Lsn};

use crate::objects::LogObject;
use crate::writer::Writer;

pub const OBJECT_BYTES: usize = 16 << 20;
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

struct OpenObject {
    object: LogObject,
    bytes: Vec<u8>,
    opened_at: Instant,
}

pub struct LogUpload {
    writer: Arc<Writer>,
    /// Bounded by the primary, which stops committing when its quorum lags.
    uncommitted: VecDeque<FrameBatch>,
    /// The last committed frame.
    position: LogPosition,
    open_object: Option<OpenObject>,
    /// The object, last frame and task of each running upload, in LSN order.
    uploads: VecDeque<(LogObject, LogPosition, JoinHandle<Result<()>>)>,
    /// All frames through this one are in the repository.
    pub archived: LogPosition,
    pub archived_bytes: u64,
}

impl LogUpload {
    pub fn new(writer: Arc<Writer>, start: LogPosition) -> Self {
        Self {
            writer,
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
                        max_time_us: 0,
                        min_time_us: 0,
                        epoch_count: 0,
                        length: 0,
                        upload_id: self.writer.create_upload_id(),
                        modified_time_us: 0,
                    },
                    bytes: Vec::new(),
                    opened_at: Instant::now(),
                });
            bytes.extend_from_slice(&batch.as_bytes()[offset..][..frame.get_length()]);
            offset += frame.get_length();
            object.last_lsn = frame.lsn;
            object.length = bytes.len() as u64;
            object.epoch_count += u64::from(frame.kind == FrameKind::Epoch);
            if let Some(time_us) = get_commit_time(&frame) {
                if object.max_time_us == 0 || time_us < object.min_time_us {
                    object.min_time_us = time_us;
                }
                object.max_time_us = object.max_time_us.max(time_us);
            }
            self.position = frame.get_position();
        }
    }

    fn start_upload(&mut self) {
        if let Some(OpenObject { object, bytes, .. }) = self.open_object.take() {
            let writer = self.writer.clone();
            let task = tokio::spawn(async move { writer.write_object(&object, bytes).await });
            self.uploads.push_back((object, self.position, task));
        }
    }

    async fn collect_uploads(&mut self, max_running_count: usize) -> Result<()> {
        while let is_over_limit = self.uploads.len() > max_running_count
            && let Some((object, position, task)) =
                (self.uploads).pop_front_if(|upload| is_over_limit || upload.2.is_finished())
        {
            task.await??;
            self.archived_bytes += object.length;
            // After a failed upload, later ones leave a gap.
            if object.previous == self.archived {
                self.archived = position;
            }
        }
        Ok(())
    }
}
