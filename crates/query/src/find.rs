//! Runs `FIND`: one page of the rows in a range that satisfy conditions.

use std::ops::{ControlFlow, Range};

use waybill_engine::{Accuracy, Catalog, EntryBatch, Index, Table};
use waybill_protocol::{Error, Find, KeyRange};
use waybill_store::{IoMode, LOOKUP_BATCH_LENGTH, ReadError, Row};

use crate::cursor::KeyOrder;
use crate::plan::create_scan_options;
use crate::ranges::{IndexRange, bind_index_range, bind_key_range};
use crate::selection::{SelectedColumn, Selection};
use crate::{ReadSource, RowSink, WorkBudget};

/// The work of passing one key in a scan, beyond that of its bytes.
const STEP_WORK_BYTES: usize = 128;
/// The work of counting a key without decoding it.
const SKIP_WORK_BYTES: usize = 16;
/// The work of looking up the row of an entry.
const LOOKUP_WORK_BYTES: usize = 1024;
/// The entries between two seeks in an index. The disk reads of their rows overlap.
const MAX_BATCH_ENTRY_COUNT: usize = 512;

/// Finds or counts rows within a [`WorkBudget`].
pub struct FindPlan<'a> {
    table: &'a Table,
    index: Option<&'a Index>,
    /// The keys of the table, or else of the index, that remain after the cursor.
    range: KeyRange<'a>,
    row_keys: Option<KeyRange<'a>>,
    order: KeyOrder,
    selection: Selection<'a>,
    is_packed: bool,
    /// The maximum row count, or `None` if the rows are only counted.
    pub limit: Option<usize>,
}

/// The result of a `FIND`, without its rows.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Continues the query. `None` means that its range has ended.
    pub cursor: Option<String>,
    /// The number of rows that were found.
    pub row_count: usize,
}

impl<'a> FindPlan<'a> {
    pub(crate) fn bind_query(catalog: &'a Catalog, find: &Find<'a>) -> Result<Self, Error> {
        let table = catalog.find_table(find.table)?;
        let selection = Selection::bind_query(table, find)?;
        let index = find.index.map(|name| table.find_index(name)).transpose()?;
        let (mut range, row_keys) = match index {
            Some(index) => {
                let IndexRange { entries, row_keys } = bind_index_range(table, index, find)?;
                (entries, row_keys)
            }
            None => (bind_key_range(find, &[])?, None),
        };
        let order = KeyOrder {
            source: index.map_or(table.id, |index| index.id),
            is_reverse: find.is_reverse,
        };
        if let Some(cursor) = find.cursor {
            range.continue_after(&order.decode_cursor(cursor)?, order.is_reverse);
        }
        Ok(Self {
            table,
            index,
            range,
            row_keys,
            order,
            selection,
            is_packed: find.is_packed,
            limit: find.limit.map(|limit| limit as usize),
        })
    }

    pub(crate) fn get_table(&self) -> &'a Table {
        self.table
    }

    /// Returns the columns of packed rows by ascending id, or `None` if the rows name their columns.
    pub fn get_packed_columns(&self) -> Option<&[SelectedColumn]> {
        self.is_packed.then_some(&self.selection.columns)
    }

    /// Passes the rows of one page to `sink`, unless they are only counted.
    pub fn read_page<S: RowSink>(
        &self,
        source: ReadSource<'_>,
        budget: WorkBudget,
        sink: &mut S,
    ) -> Result<Page, S::Error> {
        let mut builder = PageBuilder {
            plan: self,
            source,
            budget,
            sink,
            page: Page::default(),
            buffer: Vec::new(),
        };
        let only_counts = self.limit.is_none() && !self.selection.has_conditions();
        match self.index {
            Some(index) if !only_counts || self.needs_rows(index) => {
                builder.look_up_entries(index)?
            }
            _ if only_counts => builder.count_keys()?,
            _ => builder.scan_rows()?,
        }
        Ok(builder.page)
    }

    /// Returns `false` if each entry in the range stands for a row in it.
    fn needs_rows(&self, index: &Index) -> bool {
        self.row_keys.is_some() || index.status.accuracy != Accuracy::Exact
    }

    /// Returns the number of keys that the page needs if none is stale. It sizes the disk reads.
    fn estimate_key_count(&self) -> usize {
        (self.limit.filter(|_| !self.selection.has_conditions())).unwrap_or(usize::MAX)
    }
}

struct PageBuilder<'a, S> {
    plan: &'a FindPlan<'a>,
    source: ReadSource<'a>,
    budget: WorkBudget,
    sink: &'a mut S,
    page: Page,
    buffer: Vec<u8>,
}

impl<'a, S: RowSink> PageBuilder<'a, S> {
    /// Counts the rows of the table, or the entries of the index.
    fn count_keys(&mut self) -> Result<(), S::Error> {
        let (FindPlan { range, order, .. }, limit) = (self.plan, self.budget.examined_row_count);
        let Some(scan) = create_scan_options(range, order.is_reverse, limit.max(1)) else {
            return Ok(());
        };
        let (ReadSource { view, io_mode }, mut result) = (self.source, Ok(()));
        view.count_rows(order.source, scan, io_mode, |key, row, row_count| {
            self.page.row_count += row_count;
            let length = key.len() + row.len();
            self.budget.charge_examined_rows(row_count, length);
            let skip_work_bytes = (row_count - 1) * SKIP_WORK_BYTES;
            result = (self.sink).record_work(STEP_WORK_BYTES + length + skip_work_bytes);
            match result.is_err() || self.end_page_if_full(key) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        result
    }

    fn scan_rows(&mut self) -> Result<(), S::Error> {
        let (FindPlan { range, order, .. }, limit) = (self.plan, self.plan.estimate_key_count());
        let Some(scan) = create_scan_options(range, order.is_reverse, limit) else {
            return Ok(());
        };
        let (ReadSource { view, io_mode }, mut result) = (self.source, Ok(()));
        view.scan(order.source, scan, io_mode, |key, version, row| {
            if let Err(error) = (self.charge_work(STEP_WORK_BYTES, key.len() + row.len()))
                .and_then(|()| self.add_row_if_selected(key, version, row))
            {
                result = Err(error);
                return ControlFlow::Break(());
            }
            // A scan that ends by its own limit can enter the row cache.
            match self.end_page_if_full(key) && self.page.row_count < limit {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        result
    }

    fn look_up_entries(&mut self, index: &Index) -> Result<(), S::Error> {
        let (plan, ReadSource { view, io_mode }) = (self.plan, self.source);
        let (mut range, mut batch) = (plan.range.clone(), EntryBatch::default());
        let mut entry_count = plan.estimate_key_count().min(MAX_BATCH_ENTRY_COUNT);
        if plan.selection.has_conditions() {
            entry_count = LOOKUP_BATCH_LENGTH;
        }
        while let Some(scan) = create_scan_options(&range, plan.order.is_reverse, entry_count) {
            let has_more = batch.load_entries(view, (plan.table, index), scan, io_mode)?;
            if self.examine_batch(index, &batch)?.is_break() || !has_more {
                break;
            }
            range.continue_after(
                batch.get_entry_key(batch.get_entry_count() - 1),
                plan.order.is_reverse,
            );
            entry_count = (2 * entry_count).min(MAX_BATCH_ENTRY_COUNT);
        }
        Ok(())
    }

    /// Breaks once the page is full.
    fn examine_batch(
        &mut self,
        index: &Index,
        batch: &EntryBatch,
    ) -> Result<ControlFlow<()>, S::Error> {
        let (ReadSource { view, io_mode }, end) = (self.source, batch.get_entry_count());
        let mut has_missed = false;
        for start in (0..end).step_by(LOOKUP_BATCH_LENGTH) {
            let rows = self.get_rows(batch, start..end, IoMode::CacheOnly);
            for (position, mut row) in (start..).zip(rows) {
                let (entry_key, row_key) =
                    (batch.get_entry_key(position), batch.get_row_key(position));
                if matches!(row, Err(ReadError::WouldBlock)) {
                    if !std::mem::replace(&mut has_missed, true) {
                        self.start_disk_reads(batch, position);
                    }
                    // Rows from the disk can be large, so they are loaded one at a time.
                    if io_mode == IoMode::Blocking {
                        row = view.get(self.plan.table.id, row_key, io_mode);
                    }
                }
                let row = row?;
                let value = row.as_ref().map_or(&[][..], Row::get_value);
                self.charge_work(LOOKUP_WORK_BYTES, entry_key.len() + value.len())?;
                if let Some(row) = &row
                    && index.is_entry_of_row(entry_key, row_key, value, &mut self.buffer)
                    && (self.plan.row_keys.as_ref()).is_none_or(|keys| keys.contains_key(row_key))
                {
                    self.add_row_if_selected(row_key, row.get_version(), value)?;
                }
                if self.end_page_if_full(entry_key) {
                    return Ok(ControlFlow::Break(()));
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Looks up the rows of the first [`LOOKUP_BATCH_LENGTH`] of `positions`.
    fn get_rows(
        &self,
        batch: &EntryBatch,
        positions: Range<usize>,
        io_mode: IoMode,
    ) -> Vec<Result<Option<Row<'a>>, ReadError>> {
        let positions = positions.take(LOOKUP_BATCH_LENGTH);
        let keys = positions.map(|position| (self.plan.table.id, batch.get_row_key(position)));
        self.source.view.get_many(keys, io_mode)
    }

    /// Provokes the misses of the rows from `position` on, so that their disk reads overlap.
    #[cold]
    fn start_disk_reads(&self, batch: &EntryBatch, position: usize) {
        let io_mode = match self.source.io_mode {
            IoMode::Blocking | IoMode::Reserved(_) => IoMode::ReadAhead,
            io_mode => io_mode,
        };
        let end = batch.get_entry_count();
        for start in (position..end).step_by(LOOKUP_BATCH_LENGTH) {
            // An error recurs when the row is examined.
            self.get_rows(batch, start..end, io_mode);
        }
    }

    #[inline]
    fn charge_work(&mut self, fixed_work_bytes: usize, length: usize) -> Result<(), S::Error> {
        self.budget.charge_examined_rows(1, length);
        self.sink.record_work(fixed_work_bytes + length)
    }

    #[inline]
    fn add_row_if_selected(
        &mut self,
        key: &[u8],
        version: u64,
        row: &[u8],
    ) -> Result<(), S::Error> {
        let selection = &self.plan.selection;
        if !selection.accepts_row(row) {
            return Ok(());
        }
        self.page.row_count += 1;
        if self.plan.limit.is_some() {
            let row = selection.project_row(row, &mut self.buffer);
            self.budget
                .charge_found_row(self.sink.add_row(key, version, row)?);
        }
        Ok(())
    }

    /// Sets the cursor to `position` and returns `true` if nothing more may be examined.
    #[inline]
    fn end_page_if_full(&mut self, position: &[u8]) -> bool {
        let is_full = self.budget.is_exhausted() || self.plan.limit == Some(self.page.row_count);
        if is_full {
            self.end_page(position);
        }
        is_full
    }

    #[cold]
    fn end_page(&mut self, position: &[u8]) {
        self.page.cursor = Some(self.plan.order.encode_cursor(position));
    }
}
