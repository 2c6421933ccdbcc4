//! Reads the change feed from the archived log, without a restore.

use std::cell::RefCell;
use std::collections::{HashSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::SystemTime;

use anyhow::{Result, anyhow, bail};
use tokio::runtime::Handle;
use waybill_engine::{ArchiveFeed, FeedSink, FrameSource, STORE_DIRECTORY_NAME};
use waybill_protocol::{Error, FeedCursor};
use waybill_wal::{FrameBatch, Lsn};

use crate::inventory::LogPath;
use crate::pins::RestorePin;
use crate::planner::Planner;
use crate::time_target::find_lsn_at_time;
use crate::{Repository, convert_to_unix_us};

/// A page needs the batch of its commit, that of an import's next frame, and that of the scan.
const MAX_BATCH_COUNT: usize = 6;
/// One download follows the commits, and one the frames of an import.
const MAX_DOWNLOAD_COUNT: usize = 2;

/// Where to start reading.
#[derive(Clone, Copy, Debug)]
pub enum HistoryStart {
    /// At the start of the newest range of the backup.
    Oldest,
    /// After this frame.
    Lsn(Lsn),
    /// With the first commit that is later than this time, if that is unambiguous.
    Time(SystemTime),
}

/// One range of the archived log. Its methods block, so call them outside the runtime that opened it.
pub struct History {
    /// The frame after which reading starts.
    pub start_lsn: Lsn,
    /// The last frame of the range.
    pub end_lsn: Lsn,
    /// What the backup covers, if the range ends before the backup does.
    pub later_ranges: Option<String>,
    feed: ArchiveFeed,
    frames: ArchivedFrames,
    pin: Option<RestorePin>,
}

impl History {
    /// Opens the newest range that has `start`.
    pub async fn open(repository: &Repository, start: HistoryStart) -> Result<Self> {
        let head_lsn = repository.require_head().await?.position.lsn;
        let pin = RestorePin::acquire(repository, 0).await;
        match Self::plan_history(repository, start, head_lsn).await {
            Ok(mut history) => {
                history.pin = Some(pin);
                Ok(history)
            }
            Err(error) => {
                pin.release().await;
                Err(error)
            }
        }
    }

    async fn plan_history(
        repository: &Repository,
        start: HistoryStart,
        head_lsn: Lsn,
    ) -> Result<Self> {
        let mut planner = Planner::load(repository, &HashSet::new()).await?;
        let start_lsn = match start {
            HistoryStart::Oldest => None,
            HistoryStart::Lsn(lsn) => Some(lsn),
            HistoryStart::Time(time) => {
                Some(find_lsn_at_time(&mut planner, convert_to_unix_us(time), "read from").await?)
            }
        };
        let mut paths = planner.inventory.list_paths();
        let has_start = |path: &LogPath| start_lsn.is_none_or(|lsn| path.contains(lsn));
        let Some(index) = paths.iter().rposition(has_start) else {
            let (lsn, contents) = (start_lsn.unwrap_or(0), planner.describe_contents().await?);
            bail!("the archived log does not have LSN {lsn}; {contents}");
        };
        let is_last = index + 1 == paths.len() && paths[index].end_lsn >= head_lsn;
        let path = paths.swap_remove(index);
        let checkpoints = planner.inventory.list_usable_checkpoints(&path);
        // An import that commits before the oldest checkpoint may begin before the archived log.
        let start_lsn = start_lsn.unwrap_or(match path.get_start_lsn() {
            0 => 0,
            _ => checkpoints[0].position_lsn,
        });
        let earlier_count = checkpoints.partition_point(|it| it.position_lsn <= start_lsn);
        let checkpoint = &checkpoints[earlier_count.saturating_sub(1)];
        let checkpoint = repository.read_checkpoint(checkpoint).await?;
        Ok(Self {
            start_lsn,
            end_lsn: path.end_lsn,
            later_ranges: match is_last {
                true => None,
                false => Some(planner.describe_contents().await?),
            },
            feed: ArchiveFeed::new(&checkpoint, Path::new(STORE_DIRECTORY_NAME))?,
            frames: ArchivedFrames {
                repository: repository.clone(),
                runtime: Handle::current(),
                path: Arc::new(path),
                state: RefCell::default(),
            },
            pin: None,
        })
    }

    /// Returns the id of the epoch that has logged `lsn`, which is in the range.
    pub fn find_epoch_id(&mut self, lsn: Lsn) -> Result<Option<u64>> {
        let result = self.feed.find_epoch_id(&self.frames, lsn);
        self.frames.convert_result(result)
    }

    /// Passes transactions of one epoch to `sink`, and returns the next cursor. `cursor` precedes the end.
    pub fn read_page(&mut self, cursor: FeedCursor, sink: &mut dyn FeedSink) -> Result<FeedCursor> {
        let result = self.feed.read_page(&self.frames, cursor, sink);
        self.frames.convert_result(result)
    }

    /// Fails unless `table` exists at the last page, or is remembered as dropped.
    pub fn check_table(&self, table: &str) -> Result<()> {
        match self.feed.get_catalog().find_table(table.as_bytes()) {
            Err(error) if !error.to_string().ends_with("it was dropped") => {
                bail!("the table {table:?} did not exist at any commit ({error})")
            }
            _ => Ok(()),
        }
    }
}

impl Drop for History {
    fn drop(&mut self) {
        if let Some(pin) = self.pin.take() {
            self.frames.runtime.block_on(pin.release());
        }
    }
}

struct ArchivedFrames {
    repository: Repository,
    runtime: Handle,
    path: Arc<LogPath>,
    state: RefCell<DownloadState>,
}

#[derive(Default)]
struct DownloadState {
    /// The most recently used one is the last.
    batches: VecDeque<FrameBatch>,
    /// Each with the LSN that its next batch follows.
    downloads: VecDeque<(Lsn, Receiver<Result<FrameBatch>>)>,
    /// The cause of the last error, which keeps its type.
    error: Option<anyhow::Error>,
}

impl ArchivedFrames {
    fn convert_result<T>(&self, result: Result<T, Error>) -> Result<T> {
        result.map_err(|error| (self.state.borrow_mut().error.take()).unwrap_or(anyhow!("{error}")))
    }

    /// The download ends when the result is dropped.
    fn start_download(&self, after_lsn: Lsn) -> Receiver<Result<FrameBatch>> {
        let (sender, receiver) = sync_channel(0);
        let (repository, runtime) = (self.repository.clone(), self.runtime.clone());
        let path = self.path.clone();
        std::thread::spawn(move || {
            let send = |batch| (sender.send(Ok(batch))).map_err(|_| anyhow!("the reader has left"));
            if let Err(error) = runtime.block_on(repository.read_log(&path, after_lsn, send)) {
                drop(sender.send(Err(error)));
            }
        });
        receiver
    }

    fn fetch_batch(&self, state: &mut DownloadState, after_lsn: Lsn) -> Result<FrameBatch> {
        let has_next_frame = |batch: &FrameBatch| {
            (batch.get_previous().lsn..batch.get_last().lsn).contains(&after_lsn)
        };
        if let Some(index) = state.batches.iter().rposition(has_next_frame) {
            return Ok(state
                .batches
                .remove(index)
                .expect("the index was just found"));
        }
        let first_lsn = self.path.get_start_lsn();
        if after_lsn < first_lsn {
            bail!(
                "a transaction begins at LSN {}, but the archived log only after LSN {first_lsn}",
                after_lsn + 1
            );
        }
        let index = (state.downloads.iter()).position(|(lsn, _)| *lsn == after_lsn);
        let download = index.and_then(|index| state.downloads.remove(index));
        let receiver = download.map_or_else(|| self.start_download(after_lsn), |(_, it)| it);
        let batch = receiver.recv()??;
        if state.downloads.len() >= MAX_DOWNLOAD_COUNT {
            // The download that is furthest ahead follows the commits.
            let lsns = state.downloads.iter().map(|(lsn, _)| *lsn);
            let last_lsn = lsns.max();
            state.downloads.retain(|(lsn, _)| Some(*lsn) == last_lsn);
        }
        state.downloads.push_back((batch.get_last().lsn, receiver));
        Ok(batch)
    }
}

impl FrameSource for ArchivedFrames {
    fn read_frames(&self, after_lsn: Lsn) -> Result<FrameBatch, Error> {
        let state = &mut *self.state.borrow_mut();
        let batch = self.fetch_batch(state, after_lsn).map_err(|error| {
            state.error = Some(error);
            Error::invalid("the archived log cannot be read")
        })?;
        if state.batches.len() == MAX_BATCH_COUNT {
            state.batches.pop_front();
        }
        state.batches.push_back(batch.clone());
        Ok(batch.split_after(after_lsn).1)
    }
}
