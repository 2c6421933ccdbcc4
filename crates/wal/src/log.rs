//! The state that the writers, the cursors and the background steps share.
//!
//! Invariants:
//! - `state` is never locked during I/O.
//! - A segment leaves `state` before its file is removed or recycled. A reader that fails and then
//!   finds its segment still listed has therefore seen real damage.
//! - Files are removed oldest first, each durably, so a crash leaves no gap between segments.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use waybill_vfs::{
    AlignedBuffer, BLOCK_SIZE_BYTES, IoContext, OpenMode, SharedFileSystem, StorageError,
};

use crate::frame_volume::FrameVolume;
use crate::linked_file::verify_file;
use crate::reader::SegmentReader;
use crate::segment::{BLOCK_BYTES, Location, Segment, SegmentHeader, align_down, align_up};
use crate::spare_pool::{Spare, SparePool, SpareSpace};
use crate::tail_cache::TailCache;
use crate::tail_packing::TailPacker;
use crate::witness::WITNESS_FILE_NAME;
use crate::{DatabaseId, FrameBatch, LogCursor, LogOptions, LogPosition, Lsn, Result, SyncedGroup};

/// Freeing a segment of this length costs the disk more than one further segment switch does.
const ALWAYS_RECYCLED_BYTES: u64 = 4 << 20;

/// The witnessed frames of an open log.
#[derive(Debug)]
pub struct Log {
    pub(crate) file_system: SharedFileSystem,
    pub(crate) directory: PathBuf,
    pub(crate) database_id: DatabaseId,
    pub(crate) options: LogOptions,
    pub(crate) state: Mutex<LogState>,
    /// Truncated segments whose files may still exist. Held throughout a truncation.
    pub(crate) truncated_segments: Mutex<VecDeque<Arc<Segment>>>,
    /// Locked before `state`.
    pub(crate) tail_packer: Mutex<TailPacker>,
    spares: SparePool,
    written_bytes: AtomicU64,
    recycles_segments: AtomicBool,
}

#[derive(Debug)]
pub(crate) struct LogState {
    /// Never empty. The last ones may hold no durable frame yet.
    segments: VecDeque<Arc<Segment>>,
    pub durable: LogPosition,
    /// See [`Log::get_writer_witnessed_lsn`].
    pub writer_witnessed_lsn: Lsn,
    /// The end of the durable frames, on the scale of [`Segment::base_offset`].
    durable_offset: u64,
    volume: FrameVolume,
    pub cache: TailCache,
    /// The synced frames after `durable`, oldest first.
    pub unwitnessed: VecDeque<FrameBatch>,
    /// The LSN at which each [`Log::cut`] since the opening ended the log.
    pub cut_lsns: Vec<Lsn>,
}

impl LogState {
    pub fn get_start_position(&self) -> LogPosition {
        self.segments[0].header.previous
    }

    /// Returns the segment that holds the first frame after `lsn`, and its last durable LSN.
    pub fn find_segment(&self, lsn: Lsn) -> Option<(&Arc<Segment>, Lsn)> {
        let segments = &self.segments;
        let next_index = segments.partition_point(|segment| segment.header.previous.lsn <= lsn);
        let last_lsn = (segments.get(next_index)).map_or(Lsn::MAX, |next| next.header.previous.lsn);
        let segment = &segments[next_index.checked_sub(1)?];
        Some((segment, last_lsn.min(self.durable.lsn)))
    }

    /// Returns the position before the first segment that continues the log after a later LSN.
    pub fn find_next_segment_start(&self, lsn: Lsn) -> Option<LogPosition> {
        let mut positions = self.segments.iter().map(|segment| segment.header.previous);
        positions.find(|position| position.lsn > lsn)
    }

    /// Forgets the frames after `header.previous`, and adds the empty segment that follows it.
    pub fn cut(&mut self, path: PathBuf, header: SegmentHeader) {
        let (lsn, mut base_offset) = (header.previous.lsn, self.durable_offset);
        let is_discarded = |segment: &mut Arc<Segment>| segment.header.previous.lsn >= lsn;
        while let Some(segment) = self.segments.pop_back_if(is_discarded) {
            base_offset = segment.base_offset;
        }
        let segment = Segment::new(path, header, base_offset);
        self.segments.push_back(Arc::new(segment));
        (self.durable, self.durable_offset) = (header.previous, base_offset + BLOCK_BYTES);
        self.writer_witnessed_lsn = lsn;
        self.cache.evict_through(Lsn::MAX);
        self.volume.cut(lsn);
        self.cut_lsns.push(lsn);
    }

    /// Returns a lower bound of the offset of the first retained frame after `lsn`.
    fn estimate_offset(&self, lsn: Lsn) -> u64 {
        if lsn >= self.durable.lsn {
            return self.durable_offset;
        }
        let segment = self
            .find_segment(lsn)
            .map_or(&self.segments[0], |found| found.0);
        (segment.base_offset + segment.find_location(lsn).offset).min(self.durable_offset)
    }
}

impl Log {
    /// Creates the state of a recovered log whose last segment ends at `end`.
    pub(crate) fn new(
        file_system: &SharedFileSystem,
        directory: &Path,
        options: &LogOptions,
        segments: Vec<Arc<Segment>>,
        end: Location,
        verified_bytes: u64,
        spares: SparePool,
    ) -> Self {
        let last_segment = segments.last().expect("a log has a segment");
        Self {
            file_system: file_system.clone(),
            directory: directory.to_owned(),
            database_id: last_segment.header.database_id,
            options: options.clone(),
            state: Mutex::new(LogState {
                durable: end.position,
                writer_witnessed_lsn: end.position.lsn,
                durable_offset: last_segment.base_offset + align_up(end.offset),
                segments: segments.into(),
                volume: FrameVolume::new(end.position.lsn, verified_bytes),
                cache: TailCache::new(options.tail_cache_bytes),
                unwitnessed: VecDeque::new(),
                cut_lsns: Vec::new(),
            }),
            truncated_segments: Mutex::default(),
            tail_packer: Mutex::default(),
            spares,
            written_bytes: AtomicU64::new(0),
            recycles_segments: AtomicBool::new(true),
        }
    }

    /// Returns the position of the last witnessed frame.
    pub fn get_durable_position(&self) -> LogPosition {
        self.state.lock().durable
    }

    /// Returns the durable LSN, less the last frames that only recoveries have witnessed. The process
    /// that wrote those has not exposed them, and a power loss could have removed them.
    pub fn get_writer_witnessed_lsn(&self) -> Lsn {
        self.state.lock().writer_witnessed_lsn
    }

    /// Returns the position of the last synced frame. Recovery trims it if it is damaged before the
    /// witness covers it.
    pub fn get_synced_position(&self) -> LogPosition {
        let state = self.state.lock();
        (state.unwitnessed.back()).map_or(state.durable, FrameBatch::get_last)
    }

    /// Returns the position before the first retained frame.
    pub fn get_start_position(&self) -> LogPosition {
        self.state.lock().get_start_position()
    }

    /// Returns the LSN before the first segment, the last LSN of that segment if it is closed, and the LSN
    /// before the open segment.
    pub fn get_segment_bounds(&self) -> (Lsn, Option<Lsn>, Lsn) {
        let segments = &self.state.lock().segments;
        let get_start = |index: usize| segments[index].header.previous.lsn;
        let first_end_lsn = (segments.len() > 1).then(|| get_start(1));
        (get_start(0), first_end_lsn, get_start(segments.len() - 1))
    }

    /// Background step: sets whether truncated segments become spares, which keep their old frames until
    /// they are overwritten. Turning that off removes such spares. A failed step can be repeated.
    pub fn set_recycling(&self, is_enabled: bool) -> Result<()> {
        self.recycles_segments.store(is_enabled, Ordering::Relaxed);
        match is_enabled {
            true => Ok(()),
            false => self.spares.remove_recycled(),
        }
    }

    /// Returns the disk space of the retained frames, with padding and without spares.
    pub fn get_retained_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.durable_offset - state.segments[0].base_offset
    }

    /// Returns the approximate disk space of the durable frames after `lsn`. It errs high: by
    /// about 256 KiB, or by up to one segment in a segment that has not been read since the start.
    pub fn get_bytes_after(&self, lsn: Lsn) -> u64 {
        let state = self.state.lock();
        state.durable_offset - state.estimate_offset(lsn)
    }

    /// Returns the approximate length of the durable frames after `lsn` before packing, which is
    /// what a replay reads. It errs high as [`Self::get_bytes_after`] does, but omits the frames
    /// before those that recovery has verified.
    pub fn get_frame_bytes_after(&self, lsn: Lsn) -> u64 {
        let state = self.state.lock();
        match lsn < state.durable.lsn {
            true => state.volume.get_bytes_after(lsn),
            false => 0,
        }
    }

    /// Records that the frames after `lsn` had `byte_count` bytes when the log was opened. Otherwise,
    /// [`Self::get_frame_bytes_after`] counts all frames that recovery has verified. The calls must
    /// precede the first write, in descending order of `lsn`.
    pub fn record_recovered_bytes_after(&self, lsn: Lsn, byte_count: u64) {
        self.state.lock().volume.prepend_mark(lsn, byte_count);
    }

    /// Returns the last LSN of the segment at `path`, or `None` unless it is retained. It is
    /// `Lsn::MAX` for the last segment, once that has a durable frame.
    pub fn find_segment_end_lsn(&self, path: &Path) -> Option<Lsn> {
        let state = self.state.lock();
        let mut segments = (state.segments.iter()).skip_while(|segment| segment.path != path);
        let previous_lsn = segments.next()?.header.previous.lsn;
        Some(match segments.next() {
            Some(next) => next.header.previous.lsn,
            None if state.durable.lsn > previous_lsn => Lsn::MAX,
            None => previous_lsn,
        })
    }

    /// Returns whether the retained segment at `path` has an invalid header. Recovery halts at it,
    /// even if it needs no frame of that segment.
    pub fn has_damaged_header(&self, path: &Path) -> Result<bool> {
        Ok(self.find_damaged_header(path)?.is_some())
    }

    /// Background step: writes the header again if [`Self::has_damaged_header`]. If that fails, it
    /// truncates the log through that segment, so the caller must need none of those frames. A failed
    /// step can be repeated.
    pub fn repair_damaged_header(&self, path: &Path) -> Result<()> {
        let truncation = self.truncated_segments.lock();
        let Some(header) = self.find_damaged_header(path)? else {
            return Ok(());
        };
        let Err(error) = self.write_header(path, &header) else {
            return Ok(());
        };
        let end = (self.state.lock()).find_next_segment_start(header.previous.lsn);
        let end_lsn = end.ok_or(error)?.lsn;
        drop(truncation);
        self.truncate(header.previous.lsn, 0)?;
        // Recycled, the file would fail the log writer.
        self.file_system.remove_file(path).context("remove", path)?;
        self.truncate(end_lsn, 0)
    }

    fn write_header(&self, path: &Path, header: &SegmentHeader) -> Result<()> {
        let mut buffer = AlignedBuffer::default();
        let block = buffer.get_slice(BLOCK_SIZE_BYTES);
        block.copy_from_slice(&header.encode());
        let file = self.file_system.open(path, OpenMode::WriteDirect);
        let file = file.context("open", path)?;
        file.write_all_at(block, 0).context("write", path)?;
        file.sync_data().context("sync", path)
    }

    /// Returns the right header if the stored one is invalid. A deleted or replaced file has none.
    fn find_damaged_header(&self, path: &Path) -> Result<Option<SegmentHeader>> {
        let state = self.state.lock();
        let segment = (state.segments.iter().find(|segment| segment.path == path)).cloned();
        drop(state);
        let identity = self.file_system.get_file_identity(path).ok();
        let Some(segment) =
            segment.filter(|segment| identity == Some(*segment.file_identity.lock()))
        else {
            return Ok(None);
        };
        let file = self.file_system.open(path, OpenMode::ReadDirect);
        match SegmentHeader::read(&*file.context("open", path)?, path) {
            Err(error) if error.is_corruption() => Ok(Some(segment.header)),
            result => result.map(|_| None),
        }
    }

    /// Returns the bytes of frames and padding written since the log was opened.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Returns the position of `lsn` if it is the start or a retained durable frame. May read the
    /// disk.
    pub fn find_position(self: &Arc<Self>, lsn: Lsn) -> Result<Option<LogPosition>> {
        let position = self.open_cursor(lsn)?.map(|cursor| cursor.get_position());
        Ok(position.filter(|position| position.lsn == lsn))
    }

    /// Returns a cursor that reads the frames after `after_lsn`, or `None` if `after_lsn` is before
    /// the start or after the durable position. May read the disk.
    pub fn open_cursor(self: &Arc<Self>, after_lsn: Lsn) -> Result<Option<LogCursor>> {
        LogCursor::open(self, after_lsn)
    }

    /// Background step: creates a spare segment if too few are ready, and returns whether it did.
    /// Without spares, the writer creates segments itself. A failed step can be repeated.
    pub fn prepare_segment(&self, space: SpareSpace) -> Result<bool> {
        self.spares.prepare(self.choose_segment_bytes(), space)
    }

    /// Creates spare segments, as the writer would on this disk, until they hold `frame_bytes` of
    /// frames. A failed call can be repeated.
    pub fn reserve_spares(&self, frame_bytes: u64) -> Result<()> {
        let min_length = self.options.choose_segment_bytes(0);
        (self.spares).reserve(frame_bytes, || self.choose_segment_bytes(), min_length)
    }

    /// Returns the total length of the spare segments.
    pub fn get_spare_bytes(&self) -> u64 {
        self.spares.get_total_bytes()
    }

    /// Background step: frees the recycled segments beyond those that [`Self::prepare_segment`] keeps ready.
    pub fn remove_surplus_spares(&self) -> Result<()> {
        self.spares.remove_surplus()
    }

    /// Background step: removes or recycles the oldest segments. Keeps all frames after
    /// `required_after`, and at least `retention_bytes` before them. A failed step can be repeated.
    pub fn truncate(&self, required_after: Lsn, retention_bytes: u64) -> Result<()> {
        let mut truncated_segments = self.truncated_segments.lock();
        {
            let mut state = self.state.lock();
            let required_after = required_after.min(state.durable.lsn);
            let required_offset = state.estimate_offset(required_after);
            while let Some(next) = state.segments.get(1)
                && next.header.previous.lsn <= required_after
                && next.base_offset.saturating_add(retention_bytes) <= required_offset
            {
                truncated_segments.extend(state.segments.pop_front());
            }
            let start_lsn = state.get_start_position().lsn;
            state.cache.evict_through(start_lsn);
            state.volume.truncate(start_lsn);
        }
        while let Some(segment) = truncated_segments.front() {
            self.dispose_segment(&segment.path)?;
            truncated_segments.pop_front();
        }
        self.spares
            .remove_longer_than(2 * self.choose_segment_bytes())
    }

    /// Returns whether [`Self::truncate`] would wait for a lock. A simulation that nests steps on one
    /// thread must not call it then.
    pub fn is_truncation_locked(&self) -> bool {
        self.truncated_segments.is_locked()
    }

    /// Fails as corruption if the witness, or a segment that holds or will hold a frame after
    /// `after_lsn`, was deleted, or if such a segment was replaced or truncated. The writers check only
    /// the files that they write.
    pub fn verify_files_exist(&self, after_lsn: Lsn) -> Result<()> {
        let file_system = &*self.file_system;
        let witness_path = self.directory.join(WITNESS_FILE_NAME);
        if !(file_system.exists(&witness_path)).context("access", &witness_path)? {
            let reason = "the file was deleted or moved while the log was open";
            return Err(StorageError::corrupt(&witness_path, 0, reason));
        }
        let (segments, mut end_offset) = {
            let state = self.state.lock();
            (state.segments.clone(), state.durable_offset)
        };
        for segment in segments.iter().rev() {
            let (path, min_length) = (
                &segment.path,
                end_offset.saturating_sub(segment.base_offset),
            );
            let verify_segment = || {
                let identity = *segment.file_identity.lock();
                let get_length = || file_system.open(path, OpenMode::Read)?.get_length();
                verify_file(file_system, path, identity, min_length, get_length)
            };
            let is_listed =
                || (self.state.lock().segments.iter()).any(|other| Arc::ptr_eq(other, segment));
            // A truncation or a cut changes files under this lock, and must not delay the caller.
            if verify_segment().is_err()
                && let Some(_guard) = self.truncated_segments.try_lock()
                && is_listed()
            {
                self.adopt_intact_replacement(segment)?;
                verify_segment()?;
            }
            if segment.header.previous.lsn <= after_lsn {
                break;
            }
            end_offset = segment.base_offset;
        }
        Ok(())
    }

    /// Accepts a new file identity of the listed `segment` if the file has all its durable frames. On
    /// overlayfs, even a `chmod` changes the identity.
    fn adopt_intact_replacement(&self, segment: &Arc<Segment>) -> Result<()> {
        let identity = self.file_system.get_file_identity(&segment.path).ok();
        let previous_lsn = segment.header.previous.lsn;
        let last_lsn = (self.state.lock().find_segment(previous_lsn)).map(|found| found.1);
        let Some((identity, last_lsn)) = identity.zip(last_lsn) else {
            return Ok(());
        };
        if identity != *segment.file_identity.lock() {
            let reader = SegmentReader::open(&self.file_system, segment, 0);
            match reader.and_then(|mut reader| reader.seek(last_lsn)) {
                Ok(()) => *segment.file_identity.lock() = identity,
                Err(error) if error.is_corruption() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Durably moves the file at `path` out of the log's directory, into the spare pool.
    fn dispose_segment(&self, path: &Path) -> Result<()> {
        let file_system = &self.file_system;
        // An earlier attempt may have failed after the rename.
        let mut spare = None;
        if file_system.exists(path).context("access", path)? {
            let file = file_system.open(path, OpenMode::Read);
            let length = file.and_then(|file| file.get_length());
            let spare = spare.insert(Spare {
                path: self.spares.allocate_path()?,
                length: align_down(length.context("access", path)?),
                is_recycled: true,
            });
            file_system
                .rename(path, &spare.path)
                .context("recycle", path)?;
        }
        // The spare may be overwritten only when it cannot reappear under its old name.
        file_system
            .sync_directory(&self.directory)
            .context("sync", &self.directory)?;
        let segment_bytes = self.choose_segment_bytes();
        let min_bytes = (segment_bytes / 2).min(ALWAYS_RECYCLED_BYTES);
        let is_useful = |spare: &Spare| {
            self.recycles_segments.load(Ordering::Relaxed)
                && (min_bytes..=2 * segment_bytes).contains(&spare.length)
                && spare.length >= 2 * BLOCK_BYTES
                && self.spares.get_total_bytes() <= self.get_retained_bytes()
        };
        match spare {
            Some(spare) if is_useful(&spare) => self.spares.add(spare),
            Some(spare) => self.spares.remove(&spare)?,
            None => {}
        }
        Ok(())
    }

    fn choose_segment_bytes(&self) -> u64 {
        self.options.choose_segment_bytes(self.get_retained_bytes())
    }

    pub(crate) fn take_spare(&self) -> Result<Spare> {
        let min_length = self.options.choose_segment_bytes(0);
        self.spares.take(self.choose_segment_bytes(), min_length)
    }

    pub(crate) fn get_last_segment(&self) -> Arc<Segment> {
        let state = self.state.lock();
        state.segments.back().expect("a log has a segment").clone()
    }

    pub(crate) fn add_segment(&self, segment: Arc<Segment>) {
        self.state.lock().segments.push_back(segment);
    }

    pub(crate) fn count_written_bytes(&self, byte_count: u64) {
        self.written_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Offers `groups`, which must be synced, to [`LogCursor::read_unwitnessed`].
    pub(crate) fn add_synced_groups(&self, groups: &[SyncedGroup]) {
        let batches = groups.iter().flat_map(SyncedGroup::get_batches);
        self.state.lock().unwitnessed.extend(batches.cloned());
    }

    /// Exposes `groups`, which a durable witness must cover.
    pub(crate) fn publish_groups(&self, groups: &[SyncedGroup]) {
        let mut state = self.state.lock();
        for group in groups {
            for batch in group.get_batches() {
                state.durable = batch.get_last();
                state.writer_witnessed_lsn = state.durable.lsn;
                state.unwitnessed.pop_front();
                (state.volume).add_frames(batch.get_last().lsn, batch.get_length());
                state.cache.push(batch.clone());
            }
            state.durable_offset = group.end_offset;
        }
    }
}
