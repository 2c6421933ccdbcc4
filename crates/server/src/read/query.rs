//! Executes one query of a `READ` in two phases: its lookup, which is interleaved with those of
//! other queries, and the writing of its result, which follows the order of the reply.

use std::ops::ControlFlow;

use waybill_engine::{Table, View};
use waybill_protocol::{Arguments, Error, ProtocolVersion, Query, ReplyWriter};
use waybill_store::{CachedRows, IoMode, Row, ScanOptions, run_alone};

use super::Interruption;
use super::rows::write_row;

/// The lookup of a short scan encodes its rows into a buffer. A longer scan writes straight into the
/// reply, in the second phase.
const MAX_SHORT_SCAN_ROW_COUNT: u64 = 64;
const MAX_SHORT_SCAN_BYTES: usize = 32 << 10;
const TYPICAL_SCAN_BYTES: usize = 2048;
/// After this many rows, an I/O thread abandons a scan whose `LIMIT` would make the reply too long.
const SAMPLED_ROW_COUNT: usize = 128;

/// What all queries of a `READ` share.
#[derive(Clone, Copy)]
pub struct ReadContext<'a> {
    pub view: &'a View,
    pub io_mode: IoMode,
    pub version: ProtocolVersion,
}

/// A query with its table.
pub struct BoundQuery<'a> {
    table: &'a Table,
    query: Query<'a>,
}

/// What the first phase of a query has found.
pub enum Lookup<'a> {
    Row(Option<Row<'a>>),
    CachedRows(CachedRows),
    /// The result of another short scan, which grows while other lookups run.
    EncodedRows(Vec<u8>),
    /// A long scan has no first phase, nor has a query that must wait for the disk.
    Skipped,
}

impl<'a> BoundQuery<'a> {
    #[inline]
    pub fn take_from(queries: &mut Arguments<'a>, view: &'a View) -> Result<Self, Error> {
        let query = queries.take_query()?;
        let (Query::Get { table, .. } | Query::Scan { table, .. }) = query;
        let table = view.get_schema().find_table(table)?;
        Ok(Self { table, query })
    }

    /// An interleaved lookup.
    pub async fn look_up(&self, context: ReadContext<'a>) -> Result<Lookup<'a>, Interruption> {
        match self.query {
            Query::Get { key, .. } => {
                let row = context.view.find_row(self.table.id, key, context.io_mode);
                Ok(Lookup::Row(row.await?))
            }
            Query::Scan { limit, .. } if limit > MAX_SHORT_SCAN_ROW_COUNT => Ok(Lookup::Skipped),
            Query::Scan { .. } => {
                if let Some(scan) = self.get_scan_options()
                    && let Some(rows) = context.view.find_cached_rows(self.table.id, scan).await
                {
                    return Ok(Lookup::CachedRows(rows));
                }
                let mut rows = Vec::with_capacity(TYPICAL_SCAN_BYTES);
                let mut writer = ReplyWriter::new(&mut rows, context.version);
                let check_length =
                    |length| Interruption::check_length(length, MAX_SHORT_SCAN_BYTES);
                match self.write_scan(context, &mut writer, check_length).await {
                    Err(Interruption::TooLong) => return Ok(Lookup::Skipped),
                    result => result?,
                }
                Ok(Lookup::EncodedRows(rows))
            }
        }
    }

    /// Calls `check_length` with the offset that the writer will reach, before each row.
    pub fn write_result(
        &self,
        context: ReadContext<'_>,
        lookup: Lookup<'_>,
        writer: &mut ReplyWriter<'_>,
        mut check_length: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<(), Interruption> {
        match lookup {
            Lookup::Row(row) => {
                let value_length = row.as_ref().map_or(0, |row| row.get_value().len());
                check_length(writer.get_offset() + value_length)?;
                self.write_found_row(writer, row);
            }
            Lookup::CachedRows(rows) => {
                writer.begin_array(rows.get_row_count());
                let flow = rows.visit_rows(|key, version, value| {
                    if let Err(interruption) = check_length(writer.get_offset() + value.len()) {
                        return ControlFlow::Break(interruption);
                    }
                    write_row(writer, self.table, key, version, value);
                    ControlFlow::Continue(())
                });
                flow.break_value().map_or(Ok(()), Err)?;
            }
            Lookup::EncodedRows(rows) => writer.write_encoded(&rows),
            Lookup::Skipped if let Query::Get { key, .. } = self.query => {
                let row = run_alone(context.view.find_row(self.table.id, key, context.io_mode))?;
                self.write_result(context, Lookup::Row(row), writer, check_length)?;
            }
            Lookup::Skipped => run_alone(self.write_scan(context, writer, check_length))?,
        }
        Ok(())
    }

    fn write_found_row(&self, writer: &mut ReplyWriter<'_>, row: Option<Row<'_>>) {
        match (row, &self.query) {
            (Some(row), Query::Get { key, .. }) => {
                write_row(writer, self.table, key, row.get_version(), row.get_value());
            }
            _ => writer.write_null(),
        }
    }

    /// Returns `None` unless the query is a scan whose range can have a key.
    #[inline]
    fn get_scan_options(&self) -> Option<ScanOptions<'_>> {
        match self.query {
            Query::Scan {
                ref range,
                is_reverse,
                limit,
                ..
            } if !range.is_empty() => Some(ScanOptions {
                lower: &range.lower,
                upper: range.upper.as_deref(),
                is_reverse,
                limit: limit as usize,
            }),
            _ => None,
        }
    }

    async fn write_scan(
        &self,
        ReadContext { view, io_mode, .. }: ReadContext<'_>,
        writer: &mut ReplyWriter<'_>,
        mut check_length: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<(), Interruption> {
        let Some(scan) = self.get_scan_options() else {
            writer.begin_array(0);
            return Ok(());
        };
        let (table, start_offset) = (self.table, writer.get_offset());
        let rows = writer.begin_unsized_array(scan.limit);
        let (mut row_count, mut result) = (0, Ok(()));
        let visit_row = |key: &[u8], version, value: &[u8]| {
            let mut length = writer.get_offset() - start_offset;
            if io_mode == IoMode::CacheOnly && row_count == SAMPLED_ROW_COUNT {
                length = length.saturating_mul(scan.limit / row_count);
            }
            if let Err(interruption) =
                check_length(length.saturating_add(start_offset + value.len()))
            {
                result = Err(interruption);
                return ControlFlow::Break(());
            }
            write_row(writer, table, key, version, value);
            row_count += 1;
            ControlFlow::Continue(())
        };
        view.visit_rows(table.id, scan, io_mode, visit_row).await?;
        result?;
        writer.end_unsized_array(rows, row_count);
        Ok(())
    }
}
