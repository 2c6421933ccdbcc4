//! The change feed: decodes committed transactions from the retained log.
//!
//! Invariants:
//! - A transaction is found through its commit frame, at or below the applied LSN. Frames of a
//!   chain are read only from there, so an open or aborted import never appears.
//! - The feed keeps no state of a consumer and pins no log. A cursor is a position in the log, which is the same
//!   on all nodes.
//! - A cursor comes from a client and may point anywhere, so every record is validated.
//!
//! A page also gets `TRUNCATED` if its table is not among the last 4,096 that were dropped, or has since had
//! more renames than 32 plus its number of columns. A commit of one frame is never split between pages.

use std::ops::ControlFlow::{self, Break, Continue};

use waybill_protocol::limits::MAX_REQUEST_BYTES;
use waybill_protocol::{Column, Error, ErrorCode, FeedCursor, TableDefinition};
use waybill_store::EntryValue;
use waybill_wal::{CursorError, Frame, FrameBatch, LogCursor, Lsn};

use crate::feed_tables::FeedTables;
use crate::format::Decoder;
use crate::format::operand::Operand;
use crate::format::payload::{CommitHeader, Payload};
use crate::format::reader::RecordReader;
use crate::format::record::Record;
use crate::format::row::is_valid_row;
use crate::format::schema::SchemaChange;
use crate::{Catalog, Database, Table, convert_storage_error};

/// A page ends after this much log, also if it is empty. Imports put long runs of frames between
/// the ones that a page needs.
const MAX_SCANNED_BYTES: usize = 32 << 20;
/// Exceeds the largest row with its key and column headers.
const MAX_RECORD_BYTES: usize = MAX_REQUEST_BYTES;

/// One effect of a transaction. `table` has the names of that time, and maybe later columns.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the variants and fields mirror the reply")]
pub enum Change<'a> {
    /// `row` is the whole new row, for [`decode_row`](crate::decode_row).
    Put {
        table: &'a Table,
        key: &'a [u8],
        version: Lsn,
        row: &'a [u8],
    },
    /// Sets the columns of `patch`, for [`decode_patch`](crate::decode_patch), and creates an absent row.
    Merge {
        table: &'a Table,
        key: &'a [u8],
        version: Lsn,
        patch: &'a [u8],
    },
    /// As `Put`, but without effect on an existing row.
    PutIfAbsent {
        table: &'a Table,
        key: &'a [u8],
        version: Lsn,
        row: &'a [u8],
    },
    /// Sets those columns of `row` that are null. A row that is absent or has none stays as it is.
    Fill {
        table: &'a Table,
        key: &'a [u8],
        version: Lsn,
        row: &'a [u8],
    },
    Delete {
        table: &'a Table,
        key: &'a [u8],
    },
    DeleteRange {
        table: &'a Table,
        from: &'a [u8],
        before: &'a [u8],
    },
    CreateTable(&'a TableDefinition),
    AddColumn(&'a Table, &'a Column),
    /// The column before the change, and its new name.
    RenameColumn(&'a Table, &'a Column, &'a str),
    DropColumn(&'a Table, &'a Column),
    DropTable(&'a Table),
    Expire {
        table: &'a Table,
        before_lsn: Lsn,
    },
}

impl Change<'_> {
    /// Returns the name of the changed table.
    pub fn get_table_name(&self) -> &str {
        match self {
            Self::CreateTable(definition) => &definition.name,
            Self::Put { table, .. }
            | Self::Merge { table, .. }
            | Self::PutIfAbsent { table, .. }
            | Self::Fill { table, .. }
            | Self::Delete { table, .. }
            | Self::DeleteRange { table, .. }
            | Self::AddColumn(table, _)
            | Self::RenameColumn(table, ..)
            | Self::DropColumn(table, _)
            | Self::DropTable(table)
            | Self::Expire { table, .. } => &table.name,
        }
    }
}

/// Receives one page of the feed.
pub trait FeedSink {
    /// Starts or continues the transaction that committed at `lsn`.
    fn begin_transaction(&mut self, lsn: Lsn, unix_time_us: u64, id: Option<&[u8]>);

    /// Adds a change to the current transaction.
    fn add_change(&mut self, change: Change<'_>);

    /// Ends the current transaction. Unless `is_complete`, it continues on the next page. `user` has sent it.
    fn end_transaction(&mut self, is_complete: bool, user: Option<&[u8]>);

    /// Returns whether the page should end. The records of one commit frame are never split.
    fn is_full(&self) -> bool;

    /// Returns whether the sink needs the changes of `table`. If not, it may still get some.
    fn selects_table(&self, _table: &Table) -> bool {
        true
    }

    /// Returns the LSN at which the page ends at the latest. It is not below that of the cursor.
    fn get_last_lsn(&self) -> Lsn {
        Lsn::MAX
    }
}

impl Database {
    /// Passes the transactions after `cursor` to `sink`, and returns the cursor of the next page.
    /// Blocks on the disk.
    pub fn read_feed(
        &self,
        cursor: FeedCursor,
        sink: &mut dyn FeedSink,
    ) -> Result<FeedCursor, Error> {
        // In this order, the catalog knows every table up to `applied_lsn`.
        let applied_lsn = self.get_applied_lsn();
        let catalog = self.load_view().get_schema().clone();
        let lsn = cursor.get_lsn();
        if lsn > applied_lsn {
            let message = format_args!("cursor {cursor} is ahead of this node's LSN {applied_lsn}");
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        self.check_lsn_is_in_history(lsn)?;
        if let FeedCursor::Inside { commit_lsn, .. } = cursor {
            self.check_lsn_is_in_history(commit_lsn - 1)?;
        }
        read_page(self, &catalog, cursor, applied_lsn, sink)
    }

    /// Fails with `DIVERGED` if a promotion or restore has jumped over `lsn`.
    pub fn check_lsn_is_in_history(&self, lsn: Lsn) -> Result<(), Error> {
        let epochs = self.get_epochs();
        let jump = (epochs.iter()).find(|epoch| epoch.previous_lsn < lsn && lsn < epoch.first_lsn);
        jump.map_or(Ok(()), |epoch| {
            let message = format_args!(
                "LSN {lsn} was discarded: the history continues from LSN {} at LSN {}",
                epoch.previous_lsn, epoch.first_lsn
            );
            Err(Error::new(ErrorCode::Diverged, message))
        })
    }
}

/// The log from which pages are read.
pub(crate) trait FeedSource {
    /// Returns frames that follow `after_lsn`, which is below `last_lsn`, for the page at `start`.
    fn read_frames(
        &self,
        cursor: &mut Option<LogCursor>,
        start: FeedCursor,
        after_lsn: Lsn,
        last_lsn: Lsn,
    ) -> Result<FrameBatch, Error>;

    /// Returns the LSN at which the log starts if no commit can lie between `lsn` and that, or else `lsn`.
    fn skip_truncated_frames(&self, lsn: Lsn) -> Lsn {
        lsn
    }

    /// Returns whether the committed import `id` is known to have no row that `sink` selects.
    fn can_skip_import(&self, _id: Lsn, _sink: &dyn FeedSink) -> bool {
        false
    }
}

impl FeedSource for Database {
    fn read_frames(
        &self,
        cursor: &mut Option<LogCursor>,
        start: FeedCursor,
        after_lsn: Lsn,
        last_lsn: Lsn,
    ) -> Result<FrameBatch, Error> {
        let batch = (self.feed_cache).read_frames(&self.log, cursor, after_lsn, last_lsn);
        batch.map_err(|error| match error {
            CursorError::Truncated => {
                let message = format_args!(
                    "cursor {start} needs the log from LSN {}, but this node retains it from LSN {}",
                    after_lsn + 1,
                    self.log.get_start_position().lsn + 1
                );
                Error::new(ErrorCode::Truncated, message)
            }
            CursorError::Storage(error) => {
                if error.is_corruption() {
                    self.report_corruption(error.clone());
                }
                convert_storage_error(&error)
            }
        })
    }

    fn skip_truncated_frames(&self, lsn: Lsn) -> Lsn {
        // In this order, the checkpoint has every commit through `start_lsn`.
        let start_lsn = self.log.get_start_position().lsn;
        match lsn < start_lsn && lsn >= self.get_checkpoint_lsn() {
            true => start_lsn,
            false => lsn,
        }
    }

    fn can_skip_import(&self, id: Lsn, sink: &dyn FeedSink) -> bool {
        let view = self.load_view();
        let is_unselected = |&id: &_| {
            let table = view.get_schema().get_current_or_dropped_table(id);
            table.is_some_and(|table| !sink.selects_table(table))
        };
        let tables = self.pipeline.import_stager.find_committed_tables(id);
        tables.is_some_and(|tables| !tables.is_empty() && tables.iter().all(is_unselected))
    }
}

/// Reads one page through `applied_lsn` at most. `catalog` is that of this LSN or a later one.
pub(crate) fn read_page(
    source: &dyn FeedSource,
    catalog: &Catalog,
    cursor: FeedCursor,
    applied_lsn: Lsn,
    sink: &mut dyn FeedSink,
) -> Result<FeedCursor, Error> {
    let mut reader = PageReader {
        source,
        tables: FeedTables::new(catalog),
        applied_lsn: applied_lsn.min(sink.get_last_lsn()),
        sink,
        start: cursor,
        scanned_bytes: 0,
    };
    reader.read_commits()
}

/// `Break` ends the page at a cursor.
type Progress = Result<ControlFlow<FeedCursor>, Error>;

struct PageReader<'a> {
    source: &'a dyn FeedSource,
    tables: FeedTables<'a>,
    sink: &'a mut dyn FeedSink,
    start: FeedCursor,
    applied_lsn: Lsn,
    scanned_bytes: usize,
}

impl<'a> PageReader<'a> {
    fn read_commits(&mut self) -> Result<FeedCursor, Error> {
        let (after_lsn, mut resume_at) = match self.start {
            FeedCursor::After(lsn) => (self.source.skip_truncated_frames(lsn), None),
            FeedCursor::Inside {
                commit_lsn,
                frame_lsn,
                offset,
            } => (commit_lsn - 1, Some((frame_lsn, offset))),
        };
        let progress = self.visit_frames(after_lsn, self.applied_lsn, |reader, frame| {
            if let Ok(Payload::Commit { header, records }) = Payload::decode(frame) {
                let progress =
                    reader.read_transaction(frame.lsn, &header, records, resume_at.take());
                if let Break(cursor) = progress? {
                    return Ok(Break(cursor));
                }
            } else if resume_at.is_some() {
                return Err(reader.reject_cursor());
            }
            Ok(match reader.is_full() {
                true => Break(FeedCursor::After(frame.lsn)),
                false => Continue(()),
            })
        })?;
        Ok((progress.break_value()).unwrap_or(FeedCursor::After(self.applied_lsn)))
    }

    fn read_transaction(
        &mut self,
        commit_lsn: Lsn,
        header: &CommitHeader,
        records: &[u8],
        resume_at: Option<(Lsn, usize)>,
    ) -> Progress {
        if header.is_rejection() || header.is_maintenance {
            return Ok(Continue(()));
        }
        let first_lsn = header.get_first_lsn(commit_lsn);
        let mut start = resume_at.unwrap_or((first_lsn, 0));
        if !(first_lsn..=commit_lsn).contains(&start.0) {
            return Err(self.reject_cursor());
        }
        let mut header = *header;
        if header
            .import
            .take_if(|import| self.source.can_skip_import(import.first_lsn, self.sink))
            .is_some()
        {
            start = start.max((header.get_first_lsn(commit_lsn), 0));
        }
        let id = header.id.map(|(id, _)| id);
        self.sink
            .begin_transaction(commit_lsn, header.unix_time_us, id);
        let progress = self.read_chains(commit_lsn, &header, start)?;
        let mut decoder = Decoder(records);
        while progress.is_continue() && !decoder.0.is_empty() {
            let record = Record::decode(&mut decoder).map_err(|_| self.reject_cursor())?;
            self.add_record(&record, commit_lsn, commit_lsn)?;
        }
        self.sink
            .end_transaction(progress.is_continue(), header.user);
        Ok(progress)
    }

    /// Reads the records of a commit's import and chunks, from an offset in a frame.
    fn read_chains(
        &mut self,
        commit_lsn: Lsn,
        header: &CommitHeader,
        (start_lsn, mut start_offset): (Lsn, usize),
    ) -> Progress {
        let break_at = |frame_lsn, offset| {
            Ok(Break(FeedCursor::Inside {
                commit_lsn,
                frame_lsn,
                offset,
            }))
        };
        let mut record_reader = RecordReader::default();
        // The first frame of an import has no chunk. For a resumed page, this is an upper bound.
        let mut unread_chunk_count = header.import.map_or(0, |chain| chain.frame_count - 1)
            + header.chunks.map_or(0, |chain| chain.frame_count);
        let progress = self.visit_frames(start_lsn - 1, commit_lsn - 1, |reader, frame| {
            if let Some(chunk) = get_chunk(frame, header) {
                unread_chunk_count -= 1;
                let unread = chunk.get(std::mem::take(&mut start_offset)..);
                let mut records =
                    record_reader.read_chunk(unread.ok_or_else(|| reader.reject_cursor())?);
                while let Some(record) =
                    records.read_record().map_err(|_| reader.reject_cursor())?
                {
                    reader.add_record(&record, frame.lsn, commit_lsn)?;
                    if reader.is_full() {
                        return break_at(frame.lsn, chunk.len() - records.get_unread_length());
                    }
                }
            }
            match record_reader.get_unread_length() {
                0 if unread_chunk_count == 0 => break_at(commit_lsn, 0),
                0 if reader.is_full() => break_at(frame.lsn + 1, 0),
                0..=MAX_RECORD_BYTES => Ok(Continue(())),
                _ => Err(reader.reject_cursor()),
            }
        })?;
        if matches!(progress, Break(FeedCursor::Inside { frame_lsn, .. }) if frame_lsn == commit_lsn)
        {
            return Ok(Continue(()));
        }
        if progress.is_continue() && record_reader.check_end().is_err() {
            return Err(self.reject_cursor());
        }
        Ok(progress)
    }

    /// Calls `visit` with each frame in `after_lsn + 1..=last_lsn`, until it breaks.
    fn visit_frames(
        &mut self,
        mut after_lsn: Lsn,
        last_lsn: Lsn,
        mut visit: impl FnMut(&mut Self, &Frame) -> Progress,
    ) -> Progress {
        let mut cursor = None;
        while after_lsn < last_lsn {
            let batch =
                self.source
                    .read_frames(&mut cursor, self.start, after_lsn, self.applied_lsn)?;
            for frame in batch.iter().take_while(|frame| frame.lsn <= last_lsn) {
                self.scanned_bytes += frame.get_length();
                if let Break(cursor) = visit(self, &frame)? {
                    return Ok(Break(cursor));
                }
            }
            after_lsn = batch.get_last().lsn;
        }
        Ok(Continue(()))
    }

    /// Adds a record that ends in the frame at `frame_lsn`, which is the version of its row.
    fn add_record(
        &mut self,
        record: &Record,
        frame_lsn: Lsn,
        commit_lsn: Lsn,
    ) -> Result<(), Error> {
        // A commit that renames or drops a column has no rows, so all records use the earlier names.
        let (tables, lsn, start) = (&mut self.tables, commit_lsn - 1, self.start);
        let change = match *record {
            Record::Row { table, key, value } => {
                let table = tables.find_table(table, lsn)?;
                let change = decode_row_change(table, key, frame_lsn, value)
                    .ok_or_else(|| reject_cursor(start))?;
                // This operand also creates the row and sets its version, as an empty merge does.
                if let (Change::Fill { version, .. }, EntryValue::Merge(operand)) = (change, value)
                    && let Ok(Operand::CreatingFill { .. }) = Operand::decode(operand)
                {
                    self.sink.add_change(Change::Merge {
                        table,
                        key,
                        version,
                        patch: &[],
                    });
                }
                change
            }
            Record::DeleteRange {
                table,
                from,
                before,
            } => Change::DeleteRange {
                table: tables.find_table(table, lsn)?,
                from,
                before,
            },
            Record::IndexEntry { .. } | Record::ReturnedValues(_) => return Ok(()),
            Record::Schema(ref change) => match &**change {
                SchemaChange::CreateIndex(..)
                | SchemaChange::DropIndex(..)
                | SchemaChange::SetIndexStatus(..) => return Ok(()),
                SchemaChange::CreateTable(_, definition, _) => Change::CreateTable(definition),
                SchemaChange::SetLogMode(..)
                | SchemaChange::RaiseVersion(_)
                | SchemaChange::PurgeTable(..)
                | SchemaChange::ChangeUser(_) => return Ok(()),
                SchemaChange::AddColumn(id, column) => {
                    Change::AddColumn(tables.find_table(*id, lsn)?, column)
                }
                &SchemaChange::ExpireRows(id, before_lsn) => Change::Expire {
                    table: tables.find_table(id, lsn)?,
                    before_lsn,
                },
                SchemaChange::RenameColumn(id, column_id, new_name) => {
                    let table = tables.find_table(*id, lsn)?;
                    let column = table
                        .get_column(*column_id)
                        .ok_or_else(|| reject_cursor(start))?;
                    Change::RenameColumn(table, column, new_name)
                }
                SchemaChange::DropColumn(id, column_id) => {
                    let table = tables.find_table(*id, lsn)?;
                    let column = table
                        .get_column(*column_id)
                        .ok_or_else(|| reject_cursor(start))?;
                    Change::DropColumn(table, column)
                }
                SchemaChange::DropTable(id) => Change::DropTable(tables.find_table(*id, lsn)?),
            },
        };
        self.sink.add_change(change);
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.scanned_bytes >= MAX_SCANNED_BYTES || self.sink.is_full()
    }

    fn reject_cursor(&self) -> Error {
        reject_cursor(self.start)
    }
}

/// Replay has decoded every applied frame, so only the cursor can make decoding fail.
fn reject_cursor(cursor: FeedCursor) -> Error {
    Error::invalid(format_args!("cursor {cursor} does not point at a change"))
}

/// Returns `None` if `value` is malformed.
fn decode_row_change<'a>(
    table: &'a Table,
    key: &'a [u8],
    version: Lsn,
    value: EntryValue<&'a [u8]>,
) -> Option<Change<'a>> {
    let column_count = table.iter_stored_columns().len();
    match value {
        EntryValue::Delete => Some(Change::Delete { table, key }),
        EntryValue::Put(row) => is_valid_row(row, column_count).then_some(Change::Put {
            table,
            key,
            version,
            row,
        }),
        EntryValue::Merge(operand) => {
            let operand = Operand::decode(operand)
                .ok()
                .filter(|operand| operand.is_valid(column_count))?;
            match operand.get_parts() {
                _ if let Operand::Fill { fill: row } | Operand::CreatingFill { fill: row } =
                    operand =>
                {
                    Some(Change::Fill {
                        table,
                        key,
                        version,
                        row,
                    })
                }
                (None, Some(patch)) => Some(Change::Merge {
                    table,
                    key,
                    version,
                    patch,
                }),
                (Some(row), None) => Some(Change::PutIfAbsent {
                    table,
                    key,
                    version,
                    row,
                }),
                _ => None,
            }
        }
    }
}

/// Returns the record bytes of `frame` if it belongs to a chain of the commit with `header`.
pub(crate) fn get_chunk<'a>(frame: &Frame<'a>, header: &CommitHeader) -> Option<&'a [u8]> {
    match Payload::decode(frame).ok()? {
        Payload::ImportChunk { import_id, chunk } => {
            (import_id == header.import?.first_lsn).then_some(chunk)
        }
        Payload::CommitChunk(chunk) => (frame.lsn >= header.chunks?.first_lsn).then_some(chunk),
        _ => None,
    }
}
