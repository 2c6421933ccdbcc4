//! An open log beside a model of the frames that were given to it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use waybill_faultfs::FaultFileSystem;
use waybill_vfs::{FileSystem, OpenMode, SharedFileSystem, StorageError};
use waybill_wal::{
    BatchBuilder, DatabaseId, FrameBatch, FrameKind, Log, LogOptions, LogPosition, LogSalvager,
    LogScanner, Lsn, OpenedLog, SyncedGroup, create_log, open_log,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub type Result<T = ()> = std::result::Result<T, StorageError>;

pub const DATABASE_ID: DatabaseId = DatabaseId(0x5077e1);
pub const DIRECTORY: &str = "/wal";
pub const WITNESS_PATH: &str = "/wal/witness";

/// Segments of a header and three blocks. Without a cache, every read reaches the files.
pub const TINY_OPTIONS: LogOptions = LogOptions {
    segment_size_bytes: 16 << 10,
    tail_cache_bytes: 0,
    max_plain_group_bytes: 0,
};

pub fn get_origin() -> LogPosition {
    LogPosition::origin(DATABASE_ID)
}

/// Returns a payload without zero bytes that depends on `seed`. Its first 16 bytes do not, so that
/// small frames are packed. The rest is incompressible.
pub fn build_payload(seed: u64, length: usize) -> Vec<u8> {
    let words = (0u64..).map(|index| xxh3_64_with_seed(&index.to_le_bytes(), seed).to_le_bytes());
    let bytes = b"a shared prefix:".iter().copied().chain(words.flatten());
    bytes.map(|byte| byte.max(1)).take(length).collect()
}

/// Returns one commit frame per length. Equal arguments give equal frames.
pub fn build_batch(previous: LogPosition, payload_lengths: &[usize]) -> FrameBatch {
    let mut builder = BatchBuilder::new(previous);
    for &length in payload_lengths {
        let payload = build_payload(builder.get_last().checksum, length);
        builder.append(FrameKind::Commit, &[&payload]);
    }
    builder.take_batch()
}

/// Encodes a frame from `docs/log-format.md`, independently of the crate.
pub fn encode_frame(previous: LogPosition, code: u8, lsn: Lsn, payload: &[u8]) -> Vec<u8> {
    let mut link = [previous.checksum, xxh3_64(payload), lsn]
        .map(u64::to_le_bytes)
        .concat();
    link.push(code);
    let mut bytes = vec![code];
    bytes.extend(&payload.len().to_le_bytes()[..3]);
    bytes.extend(lsn.to_le_bytes());
    bytes.extend(xxh3_64(&link).to_le_bytes());
    bytes.extend(&xxh3_64(&bytes).to_le_bytes()[..4]);
    bytes.extend(payload);
    bytes
}

/// The frames given to a log, starting at the origin.
#[derive(Clone, Debug, Default)]
pub struct History(Vec<(LogPosition, Vec<u8>)>);

impl History {
    pub fn extend(&mut self, batch: &FrameBatch) {
        let frames = batch.iter();
        (self.0).extend(frames.map(|frame| (frame.get_position(), frame.payload.to_vec())));
    }

    pub fn get_last(&self) -> LogPosition {
        self.get_position(Lsn::MAX)
    }

    /// Returns the last position at or before `lsn`.
    pub fn get_position(&self, lsn: Lsn) -> LogPosition {
        let frame = self.0.iter().rfind(|(position, _)| position.lsn <= lsn);
        frame.map_or(get_origin(), |(position, _)| *position)
    }

    /// Asserts that `log` holds exactly the frames from its start through `last`.
    #[track_caller]
    pub fn assert_matches(&self, log: &Arc<Log>, last: LogPosition) {
        let start = log.get_start_position();
        assert_eq!(start, self.get_position(start.lsn));
        assert_eq!(last, self.get_position(last.lsn));
        assert_eq!(log.get_durable_position(), last);
        let mut cursor = log.open_cursor(start.lsn).unwrap().unwrap();
        let mut found = Self::default();
        while cursor.get_position() != last {
            let batch = cursor.read_batch(100_000).unwrap();
            assert!(!batch.is_empty());
            found.extend(&batch);
        }
        let lsns = start.lsn + 1..=last.lsn;
        let expected = self.0.iter().filter(|frame| lsns.contains(&frame.0.lsn));
        assert!(found.0.iter().eq(expected), "frames {lsns:?} differ");
    }
}

pub struct TestLog {
    pub opened: OpenedLog,
    pub history: History,
}

impl TestLog {
    /// Creates and opens a log with `TINY_OPTIONS` on a new file system.
    pub fn create(seed: u64) -> (FaultFileSystem, Self) {
        Self::create_with(seed, &TINY_OPTIONS)
    }

    pub fn create_with(seed: u64, options: &LogOptions) -> (FaultFileSystem, Self) {
        let file_system = FaultFileSystem::with_seed(seed);
        let log = Self::create_in(&file_system.to_shared(), Path::new(DIRECTORY), options);
        (file_system, log.unwrap())
    }

    pub fn create_in(
        file_system: &SharedFileSystem,
        directory: &Path,
        options: &LogOptions,
    ) -> Result<Self> {
        create_log(file_system, directory, DATABASE_ID, get_origin())?;
        Ok(Self {
            opened: open_log(file_system, directory, DATABASE_ID, get_origin(), options)?,
            history: History::default(),
        })
    }

    /// Recovers the log on `file_system`, asserts that it holds a prefix of the history that
    /// includes every witnessed frame, and continues from there.
    #[track_caller]
    pub fn recover(&self, file_system: &FaultFileSystem) -> Self {
        let log = &self.opened.log;
        let opened = open_tiny_log(file_system, log.get_start_position()).unwrap();
        let last = opened.report.last;
        assert!(last.lsn >= log.get_durable_position().lsn, "lost frames");
        let mut history = self.history.clone();
        history.assert_matches(&opened.log, last);
        history.0.retain(|(position, _)| position.lsn <= last.lsn);
        Self { opened, history }
    }

    /// Asserts that recovery halts at a lost witness slot and changes no file, and that the salvager
    /// distrusts the witness and returns the whole history. Returns the message of the halt.
    #[track_caller]
    pub fn expect_lost_witness_slot(&self, file_system: &FaultFileSystem) -> String {
        let message = expect_halt(file_system, get_origin()).to_string();
        assert!(
            message.contains("a whole block of /wal/witness is damaged"),
            "{message}"
        );
        let mut salvager = open_salvager(file_system);
        assert_eq!(salvager.get_witnessed_position(), None);
        let mut salvaged = History::default();
        while let batch = salvager.read_after(salvaged.get_last()).unwrap()
            && !batch.is_empty()
        {
            salvaged.extend(&batch);
        }
        assert!(salvaged.0 == self.history.0, "the salvaged frames differ");
        message
    }

    /// Writes and syncs one group without witnessing it.
    pub fn write_batch(&mut self, batch: FrameBatch) -> Result<SyncedGroup> {
        self.history.extend(&batch);
        self.opened.writer.write_group(&[batch])
    }

    pub fn write_frames(&mut self, payload_lengths: &[usize]) -> Result<SyncedGroup> {
        self.write_batch(build_batch(self.history.get_last(), payload_lengths))
    }

    /// Writes and witnesses one group.
    pub fn commit_frames(&mut self, payload_lengths: &[usize]) -> Result<LogPosition> {
        let group = self.write_frames(payload_lengths)?;
        self.opened.witness.record(&[group])
    }

    /// Commits `group_count` groups of two frames that fill one block each.
    pub fn commit_groups(&mut self, group_count: usize) -> Result {
        (0..group_count).try_for_each(|_| self.commit_frames(&[1000, 2000]).map(drop))
    }
}

pub fn open_salvager(file_system: &FaultFileSystem) -> LogSalvager {
    LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref()).unwrap()
}

pub fn open_tiny_log(file_system: &FaultFileSystem, after: LogPosition) -> Result<OpenedLog> {
    let (file_system, directory) = (file_system.to_shared(), Path::new(DIRECTORY));
    open_log(&file_system, directory, DATABASE_ID, after, &TINY_OPTIONS)
}

/// Asserts that recovery reports corruption and changes no file. Returns the error.
#[track_caller]
pub fn expect_halt(file_system: &FaultFileSystem, after: LogPosition) -> StorageError {
    let files = file_system.snapshot_files();
    let error = open_tiny_log(file_system, after).map(drop).unwrap_err();
    assert!(error.is_corruption(), "{error}");
    assert!(
        files == file_system.snapshot_files(),
        "a halt changed a file"
    );
    error
}

/// Where a frame is stored.
#[derive(Clone, Debug)]
pub struct Extent {
    pub path: PathBuf,
    pub offset: u64,
    pub end_offset: u64,
}

pub fn locate_frame(file_system: &FaultFileSystem, lsn: Lsn) -> Extent {
    let mut scanner =
        LogScanner::open(&file_system.to_shared(), Path::new(DIRECTORY), lsn).unwrap();
    loop {
        let scanned = scanner.read_frame().unwrap().expect("the frame exists");
        if scanned.frame.lsn == lsn {
            return Extent {
                path: scanned.path.to_owned(),
                offset: scanned.offset,
                end_offset: scanned.offset + scanned.stored_length,
            };
        }
    }
}

pub fn list_segments(file_system: &FaultFileSystem) -> Vec<PathBuf> {
    let paths = file_system.list_files().into_keys();
    (paths.filter(|path| path.extension().is_some_and(|extension| extension == "wal"))).collect()
}

pub fn overwrite_file(file_system: &FaultFileSystem, path: &Path, offset: u64, bytes: &[u8]) {
    let file = file_system.open(path, OpenMode::Write).unwrap();
    file.write_all_at(bytes, offset).unwrap();
    file.sync_data().unwrap();
}

pub fn cut_file(file_system: &FaultFileSystem, path: &Path, length: u64) {
    let file = file_system.open(path, OpenMode::Write).unwrap();
    file.set_length(length).unwrap();
    file.sync_data().unwrap();
}
