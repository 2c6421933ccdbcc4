//! Executes one query of a `READ` in two phases: its lookup, which is interleaved with those of
//! other queries, and the writing of its result, which follows the order of the reply.

use std::ops::ControlFlow;

use waybill_engine::Table;
use waybill_protocol::{ProtocolVersion, ReplyWriter};
use waybill_query::{FindPlan, Plan, ReadSource, RowSink, ScanPlan, SelectedColumn, WorkBudget};
use waybill_store::{CachedRows, IoMode, Row, run_alone};

use super::Interruption;
use super::rows::{write_packed_row, write_row};
use super::schema::write_schema;

/// The lookup of a short scan encodes its rows into a buffer. A longer scan writes straight into the
/// reply, in the second phase.
const MAX_SHORT_SCAN_ROW_COUNT: usize = 64;
const MAX_SHORT_SCAN_BYTES: usize = 32 << 10;
const TYPICAL_SCAN_BYTES: usize = 2048;
/// After this many rows, an I/O thread abandons a scan whose `LIMIT` would make the reply too long.
const SAMPLED_ROW_COUNT: usize = 128;
/// A read that may not block is abandoned once its `FIND`s have done this much work.
const MAX_INLINE_WORK_BYTES: usize = 1 << 20;
/// A `FIND` that adds no row checks the limits of its read after this much work.
const CHECKED_WORK_BYTES: usize = 64 << 10;

/// What all queries of a `READ` share.
#[derive(Clone, Copy)]
pub struct ReadContext<'a> {
    pub source: ReadSource<'a>,
    pub version: ProtocolVersion,
}

/// What the first phase of a query has found.
pub enum Lookup<'a> {
    Row(Option<Row<'a>>),
    CachedRows(CachedRows),
    /// The result of another short scan, which grows while other lookups run.
    EncodedRows(Vec<u8>),
    /// A long scan and a `FIND` have no first phase, nor has a query that must wait for the disk.
    Skipped,
}

/// Decides whether a read may continue.
pub struct ReadGuard<F> {
    /// Is called before each row, with the offset that the writer will reach.
    pub check_length: F,
    work_bytes: usize,
}

impl<F: FnMut(usize) -> Result<(), Interruption>> ReadGuard<F> {
    pub fn new(check_length: F) -> Self {
        Self {
            check_length,
            work_bytes: 0,
        }
    }
}

/// An interleaved lookup.
pub async fn look_up_query<'a>(
    plan: &Plan<'a>,
    context: ReadContext<'a>,
) -> Result<Lookup<'a>, Interruption> {
    match plan {
        Plan::Get(get) => Ok(Lookup::Row(get.find_row(context.source).await?)),
        Plan::Scan(scan) if scan.limit <= MAX_SHORT_SCAN_ROW_COUNT => {
            if let Some(rows) = scan.find_cached_rows(context.source.view).await {
                return Ok(Lookup::CachedRows(rows));
            }
            let mut rows = Vec::with_capacity(TYPICAL_SCAN_BYTES);
            let mut writer = ReplyWriter::new(&mut rows, context.version);
            let mut guard =
                ReadGuard::new(|length| Interruption::check_length(length, MAX_SHORT_SCAN_BYTES));
            let mut sink = ReplySink::new(plan, context.source, &mut writer, &mut guard);
            match sink.write_scan(scan).await {
                Err(Interruption::TooLong) => return Ok(Lookup::Skipped),
                result => result?,
            }
            Ok(Lookup::EncodedRows(rows))
        }
        Plan::Scan(_) | Plan::Find(_) | Plan::Schema { .. } => Ok(Lookup::Skipped),
    }
}

/// Writes the result of one query.
pub struct ReplySink<'a, 'w, F> {
    table: &'a Table,
    packed_columns: Option<&'a [SelectedColumn]>,
    source: ReadSource<'a>,
    writer: &'a mut ReplyWriter<'w>,
    guard: &'a mut ReadGuard<F>,
    start_offset: usize,
    row_count: usize,
    /// The number of rows to which the first ones are extrapolated, or 0.
    expected_row_count: usize,
}

impl<'a, 'w, F: FnMut(usize) -> Result<(), Interruption>> ReplySink<'a, 'w, F> {
    #[inline]
    pub fn new(
        plan: &'a Plan<'a>,
        source: ReadSource<'a>,
        writer: &'a mut ReplyWriter<'w>,
        guard: &'a mut ReadGuard<F>,
    ) -> Self {
        Self {
            table: plan.get_table(),
            packed_columns: match plan {
                Plan::Find(find) => find.get_packed_columns(),
                _ => None,
            },
            source,
            start_offset: writer.get_offset(),
            writer,
            guard,
            row_count: 0,
            expected_row_count: 0,
        }
    }

    #[inline]
    pub fn write_result(
        &mut self,
        plan: &Plan<'_>,
        lookup: Lookup<'_>,
    ) -> Result<(), Interruption> {
        match (plan, lookup) {
            (Plan::Get(get), lookup) => {
                let row = match lookup {
                    Lookup::Row(row) => row,
                    _ => run_alone(get.find_row(self.source))?,
                };
                match row {
                    Some(row) => _ = self.add_row(get.key, row.get_version(), row.get_value())?,
                    None => self.writer.write_null(),
                }
            }
            (_, Lookup::CachedRows(rows)) => {
                self.writer.begin_array(rows.get_row_count());
                let flow = rows.visit_rows(|key, version, row| {
                    (self.add_row(key, version, row))
                        .map_or_else(ControlFlow::Break, |_| ControlFlow::Continue(()))
                });
                flow.break_value().map_or(Ok(()), Err)?;
            }
            (_, Lookup::EncodedRows(rows)) => self.writer.write_encoded(&rows),
            (Plan::Scan(scan), _) => run_alone(self.write_scan(scan))?,
            (Plan::Find(find), _) => self.write_page(find)?,
            (Plan::Schema { is_known: true, .. }, _) => self.writer.write_null(),
            (Plan::Schema { table, .. }, _) => {
                write_schema(self.writer, table);
                (self.guard.check_length)(self.writer.get_offset())?;
            }
        }
        Ok(())
    }

    async fn write_scan(&mut self, scan: &ScanPlan<'_>) -> Result<(), Interruption> {
        if self.source.io_mode == IoMode::CacheOnly {
            self.expected_row_count = scan.limit;
        }
        let rows = self.writer.begin_unsized_array(scan.limit);
        scan.read_rows(self.source, self).await?;
        self.writer.end_unsized_array(rows, self.row_count);
        Ok(())
    }

    #[inline(never)]
    fn write_page(&mut self, find: &FindPlan<'_>) -> Result<(), Interruption> {
        self.writer.begin_array(2);
        let cursor_offset = self.writer.get_offset();
        let is_packed = self.packed_columns.is_some();
        let rows =
            (find.limit.filter(|_| !is_packed)).map(|limit| self.writer.begin_unsized_array(limit));
        let page = find.read_page(self.source, WorkBudget::default(), self)?;
        match rows {
            Some(rows) => self.writer.end_unsized_array(rows, page.row_count),
            None if is_packed && find.limit.is_some() => {
                self.writer.end_packed_values(cursor_offset)
            }
            None => self.writer.write_integer(page.row_count as u64),
        }
        self.writer
            .insert_elements(cursor_offset, |writer| match &page.cursor {
                Some(cursor) => writer.write_bytes(cursor.as_bytes()),
                None => writer.write_null(),
            });
        Ok(())
    }
}

impl<F: FnMut(usize) -> Result<(), Interruption>> RowSink for ReplySink<'_, '_, F> {
    type Error = Interruption;

    #[inline(always)]
    fn add_row(&mut self, key: &[u8], version: u64, row: &[u8]) -> Result<usize, Interruption> {
        let row_offset = self.writer.get_offset();
        let mut offset = row_offset;
        if self.row_count == SAMPLED_ROW_COUNT && self.expected_row_count > 0 {
            let factor = self.expected_row_count / SAMPLED_ROW_COUNT;
            let length = (offset - self.start_offset).saturating_mul(factor);
            offset = length.saturating_add(self.start_offset);
        }
        (self.guard.check_length)(offset.saturating_add(row.len()))?;
        match self.packed_columns {
            None => write_row(self.writer, self.table, key, version, row),
            Some(columns) => write_packed_row(self.writer, columns, key, version, row),
        }
        self.row_count += 1;
        Ok(self.writer.get_offset() - row_offset)
    }

    #[inline]
    fn record_work(&mut self, work_bytes: usize) -> Result<(), Interruption> {
        let guard = &mut *self.guard;
        guard.work_bytes += work_bytes;
        if self.source.io_mode != IoMode::Blocking {
            return Interruption::check_length(guard.work_bytes, MAX_INLINE_WORK_BYTES);
        }
        if guard.work_bytes >= CHECKED_WORK_BYTES {
            guard.work_bytes = 0;
            (guard.check_length)(self.writer.get_offset())?;
        }
        Ok(())
    }
}
