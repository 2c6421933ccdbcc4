//! Executes the queries of a `READ` against one view, and encodes rows straight into the reply.

use std::ops::ControlFlow;

use smallvec::SmallVec;
use waybill_engine::{Table, Value, View, convert_storage_error, decode_row};
use waybill_protocol::limits::MAX_REPLY_BYTES;
use waybill_protocol::{
    Arguments, Error, ErrorCode, KeyRange, ProtocolVersion, Query, ReplyWriter, TableDefinition,
};
use waybill_store::{IoMode, LOOKUP_BATCH_LENGTH, ReadError, Row, run_interleaved};

use crate::budget::Reservation;
use crate::counters;

/// An I/O thread abandons a read whose reply exceeds this, or that has more arguments.
const MAX_INLINE_REPLY_BYTES: usize = 256 << 10;
const MAX_INLINE_ARGUMENT_COUNT: usize = 3000;
/// After this many rows, an I/O thread abandons a scan whose `LIMIT` would exceed that reply length.
const SAMPLED_ROW_COUNT: u64 = 128;

/// Why a read stopped before its end.
enum Interruption {
    /// The read needs the disk, or would occupy the I/O thread for too long.
    WouldBlock,
    Failed(Error),
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<ReadError> for Interruption {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::WouldBlock => Self::WouldBlock,
            ReadError::Storage(error) => Self::Failed(convert_storage_error(&error)),
        }
    }
}

/// Writes the reply without waiting for the disk. Returns `false`, with nothing written, if the
/// read must be repeated with [`write_read_reply`].
pub fn try_write_read_reply(
    view: &View,
    queries: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> bool {
    let end_offset = writer.get_offset() + MAX_INLINE_REPLY_BYTES;
    let check_length = |offset| {
        if offset <= end_offset {
            Ok(())
        } else {
            Err(Interruption::WouldBlock)
        }
    };
    queries.len() <= MAX_INLINE_ARGUMENT_COUNT
        && write_reply(view, queries, IoMode::CacheOnly, writer, check_length)
}

/// Returns the encoded reply, whose memory `reservation` accounts for. Blocks on the disk.
pub fn write_read_reply(
    view: &View,
    queries: Arguments<'_>,
    version: ProtocolVersion,
    reservation: &mut Reservation,
) -> Vec<u8> {
    let check_length = |length| {
        reservation.resize(length);
        if length > MAX_REPLY_BYTES {
            let message = format_args!(
                "the reply exceeds the limit of {MAX_REPLY_BYTES} bytes; use a lower LIMIT and page with AFTER"
            );
            return Err(Error::invalid(message).into());
        }
        if length > MAX_INLINE_REPLY_BYTES && reservation.is_exceeded_by_others() {
            return Err(Error::new(
                ErrorCode::TryAgain,
                "the node has no memory for another large reply",
            )
            .into());
        }
        Ok(())
    };
    let mut output = Vec::new();
    assert!(write_reply(
        view,
        queries,
        IoMode::Blocking,
        &mut ReplyWriter::new(&mut output, version),
        check_length
    ));
    if output.len() < output.capacity() / 2 {
        output.shrink_to_fit();
    }
    reservation.resize(output.len());
    output
}

/// Writes the results or an error, and returns `true`; or writes nothing, and returns `false`.
/// `check_length` is called with the writer's offset after each row.
fn write_reply(
    view: &View,
    queries: Arguments<'_>,
    io_mode: IoMode,
    writer: &mut ReplyWriter<'_>,
    check_length: impl FnMut(usize) -> Result<(), Interruption>,
) -> bool {
    let start_offset = writer.get_offset();
    let Err(interruption) = write_results(view, queries, io_mode, writer, check_length) else {
        return true;
    };
    writer.truncate(start_offset);
    if let Interruption::Failed(error) = &interruption {
        counters::write_error(writer, error);
    }
    matches!(interruption, Interruption::Failed(_))
}

fn write_results(
    view: &View,
    mut queries: Arguments<'_>,
    io_mode: IoMode,
    writer: &mut ReplyWriter<'_>,
    mut check_length: impl FnMut(usize) -> Result<(), Interruption>,
) -> Result<(), Interruption> {
    if queries.is_empty() {
        return Err(Error::invalid("READ needs at least one GET or SCAN").into());
    }
    writer.begin_array(2);
    writer.write_integer(view.get_lsn());
    let (results, mut result_count) = (writer.begin_unsized_array(1), 0);
    while !queries.is_empty() {
        let mut group = SmallVec::<[_; LOOKUP_BATCH_LENGTH]>::new();
        while !queries.is_empty() && group.len() < LOOKUP_BATCH_LENGTH {
            let query = queries.take_query()?;
            let (Query::Get { table, .. } | Query::Scan { table, .. }) = query;
            group.push((view.get_schema().find_table(table)?, query));
        }
        let lookups = group
            .iter()
            .map(|(table, query)| start_query(view, table, query, io_mode));
        // The scans run even after a lookup has missed, so that their disk reads overlap with it.
        let mut has_missed = false;
        for ((table, query), row) in group.iter().zip(run_interleaved(lookups)) {
            if let Err(ReadError::WouldBlock) = row {
                has_missed = true;
                continue;
            }
            match (query, row?) {
                (Query::Get { key, .. }, Some(row)) => {
                    check_length(writer.get_offset() + row.get_value().len())?;
                    write_row(writer, table, key, row.get_version(), row.get_value());
                }
                (Query::Get { .. }, None) => writer.write_null(),
                (
                    Query::Scan {
                        range,
                        is_reverse,
                        limit,
                        ..
                    },
                    _,
                ) => {
                    let scan = Scan {
                        table,
                        range,
                        is_reverse: *is_reverse,
                        limit: *limit,
                    };
                    write_scan(view, scan, io_mode, writer, &mut check_length)?;
                }
            }
            check_length(writer.get_offset())?;
        }
        if has_missed {
            return Err(Interruption::WouldBlock);
        }
        result_count += group.len();
    }
    writer.end_unsized_array(results, result_count);
    Ok(())
}

/// Finds the row of a `GET`, or prefetches the start of a `SCAN`.
async fn start_query<'a>(
    view: &'a View,
    table: &Table,
    query: &Query<'_>,
    io_mode: IoMode,
) -> Result<Option<Row<'a>>, ReadError> {
    match query {
        Query::Get { key, .. } => view.find_row(table.id, key, io_mode).await,
        Query::Scan {
            range, is_reverse, ..
        } => {
            let (lower, upper) = (&range.lower, range.upper.as_deref());
            view.prefetch_scan(table.id, lower, upper, *is_reverse)
                .await;
            Ok(None)
        }
    }
}

/// A `SCAN` of a known table.
struct Scan<'a> {
    table: &'a Table,
    range: &'a KeyRange<'a>,
    is_reverse: bool,
    limit: u64,
}

fn write_scan(
    view: &View,
    Scan {
        table,
        range,
        is_reverse,
        limit,
    }: Scan<'_>,
    io_mode: IoMode,
    writer: &mut ReplyWriter<'_>,
    check_length: &mut impl FnMut(usize) -> Result<(), Interruption>,
) -> Result<(), Interruption> {
    let start_offset = writer.get_offset();
    let (rows, mut row_count, mut result) = (writer.begin_unsized_array(limit as usize), 0, Ok(()));
    let visit_row = |key: &[u8], version, value: &[u8]| {
        write_row(writer, table, key, version, value);
        row_count += 1;
        let mut offset = writer.get_offset();
        if io_mode == IoMode::CacheOnly && row_count == SAMPLED_ROW_COUNT {
            let expected_length =
                (offset - start_offset).saturating_mul((limit / row_count) as usize);
            offset = start_offset.saturating_add(expected_length);
        }
        result = check_length(offset);
        if result.is_ok() && row_count < limit {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    };
    if limit > 0 && !range.is_empty() {
        let (lower, upper) = (&range.lower, range.upper.as_deref());
        view.scan(table.id, lower, upper, is_reverse, io_mode, visit_row)?;
    }
    result?;
    writer.end_unsized_array(rows, row_count as usize);
    Ok(())
}

#[inline]
fn write_row(writer: &mut ReplyWriter<'_>, table: &Table, key: &[u8], version: u64, row: &[u8]) {
    writer.begin_array(3);
    writer.write_bytes(key);
    writer.write_integer(version);
    write_columns(writer, &table.definition, row);
}

/// Writes the map of the non-null columns of `row`.
#[inline]
pub fn write_columns(writer: &mut ReplyWriter<'_>, table: &TableDefinition, row: &[u8]) {
    let columns = decode_row(row);
    writer.begin_map(columns.clone().count());
    for (index, value) in columns {
        writer.write_bytes(table.columns[index].name.as_bytes());
        match value {
            Value::Integer(integer) => writer.write_decimal(integer),
            Value::Bytes(bytes) => writer.write_bytes(bytes),
        }
    }
}
