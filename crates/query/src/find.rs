//! Runs `FIND`: one page of the rows in a range that satisfy conditions.

use std::ops::ControlFlow;

use waybill_engine::{Catalog, Table};
use waybill_protocol::{Error, Find, KeyRange};

use crate::cursor::KeyOrder;
use crate::plan::create_scan_options;
use crate::selection::Selection;
use crate::{ReadSource, RowSink, WorkBudget};

/// The work of passing one key in a scan, beyond that of its bytes.
const STEP_WORK_BYTES: usize = 128;

/// Finds or counts rows within a [`WorkBudget`].
pub struct FindPlan<'a> {
    table: &'a Table,
    /// The keys that remain after the cursor.
    range: KeyRange<'a>,
    order: KeyOrder,
    selection: Selection<'a>,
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
        let mut range = KeyRange::default();
        find.prefix
            .inspect(|prefix| range.restrict_to_prefix((*prefix).into()));
        find.from
            .inspect(|from| range.restrict_lower((*from).into()));
        find.before
            .inspect(|before| range.restrict_upper((*before).into()));
        let order = KeyOrder {
            source: table.id,
            is_reverse: find.is_reverse,
        };
        if let Some(cursor) = find.cursor {
            range.continue_after(&order.decode_cursor(cursor)?, order.is_reverse);
        }
        Ok(Self {
            table,
            range,
            order,
            selection: Selection::bind_query(table, find)?,
            limit: find.limit.map(|limit| limit as usize),
        })
    }

    pub(crate) fn get_table(&self) -> &'a Table {
        self.table
    }

    /// Passes the rows of one page to `sink`, unless they are only counted.
    pub fn read_page<S: RowSink>(
        &self,
        ReadSource { view, io_mode }: ReadSource<'_>,
        budget: WorkBudget,
        sink: &mut S,
    ) -> Result<Page, S::Error> {
        let mut builder = PageBuilder {
            plan: self,
            budget,
            sink,
            page: Page::default(),
            buffer: Vec::new(),
        };
        // The limit of a scan also sizes its disk reads.
        let limit = (self.limit.filter(|_| !self.selection.has_conditions())).unwrap_or(usize::MAX);
        let Some(scan) = create_scan_options(&self.range, self.order.is_reverse, limit) else {
            return Ok(builder.page);
        };
        let mut result = Ok(());
        view.scan(self.table.id, scan, io_mode, |key, version, row| {
            result = builder.examine_row(key, version, row);
            // A scan that ends by its own limit can enter the row cache.
            match result.is_err()
                || (builder.end_page_if_full(key) && builder.page.row_count < limit)
            {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
        result.map(|()| builder.page)
    }
}

struct PageBuilder<'a, S> {
    plan: &'a FindPlan<'a>,
    budget: WorkBudget,
    sink: &'a mut S,
    page: Page,
    buffer: Vec<u8>,
}

impl<S: RowSink> PageBuilder<'_, S> {
    #[inline]
    fn examine_row(&mut self, key: &[u8], version: u64, row: &[u8]) -> Result<(), S::Error> {
        let (selection, length) = (&self.plan.selection, key.len() + row.len());
        self.budget.charge_examined_row(length);
        self.sink.record_work(STEP_WORK_BYTES + length)?;
        if !selection.accepts_row(row) {
            return Ok(());
        }
        self.page.row_count += 1;
        if self.plan.limit.is_some() {
            let row = selection.project_row(row, &mut self.buffer);
            self.budget.charge_found_row(key.len() + row.len());
            self.sink.add_row(key, version, row)?;
        }
        Ok(())
    }

    /// Sets the cursor to `position` and returns `true` if nothing more may be examined.
    #[inline]
    fn end_page_if_full(&mut self, position: &[u8]) -> bool {
        let is_full = self.budget.is_exhausted() || self.plan.limit == Some(self.page.row_count);
        if is_full {
            self.page.cursor = Some(self.plan.order.encode_cursor(position));
        }
        is_full
    }
}
