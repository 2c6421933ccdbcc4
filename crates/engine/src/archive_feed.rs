//! The change feed of a log that no database replays, such as that of a backup.
//!
//! It scans one batch ahead of its pages, for the schema changes and epochs that they need.

use std::path::Path;

use waybill_protocol::{Error, FeedCursor};
use waybill_vfs::StorageError;
use waybill_wal::{Frame, FrameBatch, LogCursor, Lsn};

use crate::feed::{FeedSource, get_chunk, read_page};
use crate::format::payload::Payload;
use crate::format::reader::RecordReader;
use crate::format::record::Record;
use crate::format::{Decoder, FormatError};
use crate::replay::CheckpointMetadata;
use crate::{Catalog, CheckpointPin, Epoch, FeedSink, get_epoch};

/// Committed frames of one history.
pub trait FrameSource {
    /// Returns at least one frame, from the one that follows `after_lsn`.
    fn read_frames(&self, after_lsn: Lsn) -> Result<FrameBatch, Error>;
}

struct Frames<'a>(&'a dyn FrameSource);

impl FeedSource for Frames<'_> {
    fn read_frames(
        &self,
        _: &mut Option<LogCursor>,
        _: FeedCursor,
        after_lsn: Lsn,
        _: Lsn,
    ) -> Result<FrameBatch, Error> {
        self.0.read_frames(after_lsn)
    }
}

/// The schema and the epochs of a history, as far as it is scanned.
pub struct ArchiveFeed {
    catalog: Catalog,
    epochs: Vec<Epoch>,
    scanned_lsn: Lsn,
}

impl ArchiveFeed {
    /// Starts at a checkpoint of that history. `store_directory` names it in errors.
    pub fn new(pin: &CheckpointPin, store_directory: &Path) -> Result<Self, StorageError> {
        let state = CheckpointMetadata::decode(&pin.checkpoint, store_directory)?.state;
        Ok(Self {
            catalog: Catalog::clone(&state.catalog),
            epochs: state.epochs.to_vec(),
            scanned_lsn: pin.position.lsn,
        })
    }

    /// Returns the schema at the end of the scan, which is not before that of the last page.
    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the id of the epoch that has logged `lsn`. LSN 0 has none.
    pub fn find_epoch_id(
        &mut self,
        source: &dyn FrameSource,
        lsn: Lsn,
    ) -> Result<Option<u64>, Error> {
        self.scan_through(source, lsn)?;
        let epoch = (self.epochs.iter()).rfind(|epoch| epoch.first_lsn <= lsn);
        Ok(epoch.map(|epoch| epoch.id))
    }

    /// As [`Database::read_feed`](crate::Database::read_feed), within one epoch. The log must go on
    /// after `cursor`.
    pub fn read_page(
        &mut self,
        source: &dyn FrameSource,
        cursor: FeedCursor,
        sink: &mut dyn FeedSink,
    ) -> Result<FeedCursor, Error> {
        let is_between_commits = matches!(cursor, FeedCursor::After(_));
        self.scan_through(source, cursor.get_lsn() + u64::from(is_between_commits))?;
        let last_lsn = find_page_end(&self.epochs, cursor, self.scanned_lsn);
        read_page(&Frames(source), &self.catalog, cursor, last_lsn, sink)
    }

    fn scan_through(&mut self, source: &dyn FrameSource, lsn: Lsn) -> Result<(), Error> {
        while self.scanned_lsn < lsn {
            for frame in &source.read_frames(self.scanned_lsn)? {
                self.epochs.extend(get_epoch(&frame, self.scanned_lsn));
                self.apply_schema_changes(source, &frame)?;
                self.scanned_lsn = frame.lsn;
            }
        }
        Ok(())
    }

    fn apply_schema_changes(
        &mut self,
        source: &dyn FrameSource,
        frame: &Frame,
    ) -> Result<(), Error> {
        let commit_lsn = frame.lsn;
        let reject = |error: FormatError| {
            Error::invalid(format_args!(
                "cannot decode the frame at LSN {commit_lsn}: {error}"
            ))
        };
        let Payload::Commit {
            mut header,
            records,
        } = Payload::decode(frame).map_err(reject)?
        else {
            return Ok(());
        };
        let mut apply_record = |record: Record<'_>| match record {
            Record::Schema(change) => self.catalog.apply_change(&change, commit_lsn),
            _ => Ok(()),
        };
        // An import holds only rows.
        header.import = None;
        let (mut reader, mut lsn) = (
            RecordReader::default(),
            header.get_first_lsn(commit_lsn) - 1,
        );
        while lsn + 1 < commit_lsn {
            let batch = source.read_frames(lsn)?.split_after(commit_lsn - 1).0;
            for chunk in batch.iter().filter_map(|frame| get_chunk(&frame, &header)) {
                let mut records = reader.read_chunk(chunk);
                while let Some(record) = records.read_record().map_err(reject)? {
                    apply_record(record).map_err(reject)?;
                }
            }
            lsn = batch.get_last().lsn;
        }
        let mut decoder = Decoder(records);
        while !decoder.0.is_empty() {
            (Record::decode(&mut decoder).and_then(&mut apply_record)).map_err(reject)?;
        }
        Ok(())
    }
}

/// Returns the last LSN through `last_lsn` of the epoch that has the first frame after `cursor`.
pub fn find_page_end(epochs: &[Epoch], cursor: FeedCursor, last_lsn: Lsn) -> Lsn {
    let earlier_count = epochs.partition_point(|epoch| epoch.first_lsn <= cursor.get_lsn());
    let mut later_epochs = epochs[earlier_count..].iter();
    let next_epoch = later_epochs.find(|epoch| cursor != FeedCursor::After(epoch.previous_lsn));
    let end_lsn = next_epoch.map_or(last_lsn, |epoch| epoch.previous_lsn.min(last_lsn));
    end_lsn.max(cursor.get_lsn())
}
