//! Binds queries to a catalog, and runs `GET` and `SCAN`.

use std::ops::ControlFlow;

use waybill_engine::{Catalog, Table, View};
use waybill_protocol::{Error, KeyRange, Query};
use waybill_store::{CachedRows, ReadError, Row, ScanOptions};

use crate::{FindPlan, ReadSource, RowSink};

/// A query that is bound to the catalog of one view.
#[expect(missing_docs, reason = "the variants mirror the queries")]
pub enum Plan<'a> {
    Get(GetPlan<'a>),
    Scan(ScanPlan<'a>),
    Find(Box<FindPlan<'a>>),
    Schema { table: &'a Table, is_known: bool },
}

impl<'a> Plan<'a> {
    /// Resolves the names and the values of `query`.
    #[inline]
    pub fn bind_query(catalog: &'a Catalog, query: Query<'a>) -> Result<Self, Error> {
        Ok(match query {
            Query::Get { table, key } => Self::Get(GetPlan {
                table: catalog.find_table(table)?,
                key,
            }),
            Query::Scan {
                table,
                range,
                is_reverse,
                limit,
            } => Self::Scan(ScanPlan {
                table: catalog.find_table(table)?,
                limit: limit as usize,
                range,
                is_reverse,
            }),
            Query::Find(find) => Self::Find(Box::new(FindPlan::bind_query(catalog, &find)?)),
            Query::Schema {
                table,
                known_version,
            } => {
                let table = catalog.find_table(table)?;
                let is_known = known_version == Some(table.get_columns_version());
                Self::Schema { table, is_known }
            }
        })
    }

    /// Returns the table of the rows.
    #[inline]
    pub fn get_table(&self) -> &'a Table {
        match self {
            Self::Get(get) => get.table,
            Self::Scan(scan) => scan.table,
            Self::Find(find) => find.get_table(),
            Self::Schema { table, .. } => table,
        }
    }
}

/// Reads one row.
pub struct GetPlan<'a> {
    table: &'a Table,
    /// The key of the row.
    pub key: &'a [u8],
}

impl GetPlan<'_> {
    /// Returns the row, as a future for [`waybill_store::run_interleaved`].
    #[inline]
    pub fn find_row<'v>(
        &self,
        source: ReadSource<'v>,
    ) -> impl Future<Output = Result<Option<Row<'v>>, ReadError>> {
        (source.view).find_row(self.table.id, self.key, source.io_mode)
    }
}

/// Reads consecutive rows. Only its limit bounds its work.
pub struct ScanPlan<'a> {
    table: &'a Table,
    range: KeyRange<'a>,
    is_reverse: bool,
    /// The maximum row count.
    pub limit: usize,
}

impl ScanPlan<'_> {
    /// Returns the result if the row cache has it, as a future for [`waybill_store::run_interleaved`].
    #[inline]
    pub async fn find_cached_rows(&self, view: &View) -> Option<CachedRows> {
        let scan = create_scan_options(&self.range, self.is_reverse, self.limit)?;
        view.find_cached_rows(self.table.id, scan).await
    }

    /// Passes the rows to `sink`, as a future for [`waybill_store::run_interleaved`].
    #[inline]
    pub async fn read_rows<S: RowSink>(
        &self,
        ReadSource { view, io_mode }: ReadSource<'_>,
        sink: &mut S,
    ) -> Result<(), S::Error> {
        let Some(scan) = create_scan_options(&self.range, self.is_reverse, self.limit) else {
            return Ok(());
        };
        let mut result = Ok(());
        let visit = |key: &[u8], version, row: &[u8]| match sink.add_row(key, version, row) {
            Ok(_) => ControlFlow::Continue(()),
            Err(error) => {
                result = Err(error);
                ControlFlow::Break(())
            }
        };
        view.visit_rows(self.table.id, scan, io_mode, visit).await?;
        result
    }
}

/// Returns `None` if no key is in `range`.
#[inline]
pub(crate) fn create_scan_options<'a>(
    range: &'a KeyRange<'_>,
    is_reverse: bool,
    limit: usize,
) -> Option<ScanOptions<'a>> {
    (!range.is_empty()).then(|| ScanOptions {
        lower: &range.lower,
        upper: range.upper.as_deref(),
        is_reverse,
        limit,
    })
}
