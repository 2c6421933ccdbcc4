//! `FIND`: the rows that satisfy conditions, or their number.

use bytes::Bytes;

use crate::decoder::Decoder;
use crate::query::QueryKind;
use crate::{
    Client, ColumnValue, Command, Comparison, FromRow, Query, ReadReply, Result, Row, Snapshot,
};

/// Selects rows of one table. Each setting but [`Self::with_condition`] may be given once.
///
/// ```
/// use waybill_client::{Comparison, Find};
///
/// let heavy_parcels = Find::new("shipments")
///     .with_prefix("2027")
///     .with_condition("grams", Comparison::Greater, 20_000)
///     .with_columns(&["recipient", "grams"]);
/// ```
#[derive(Clone, Debug)]
pub struct Find {
    arguments: Command,
    cursor: Option<Bytes>,
}

impl Find {
    /// Selects all rows of `table`, in key order.
    pub fn new(table: &str) -> Self {
        let mut arguments = Command::new("FIND");
        arguments.add(table);
        Self {
            arguments,
            cursor: None,
        }
    }

    /// Selects the rows whose first columns in `index` have `equal_values`, in the order of that index.
    /// The prefix and the bounds then apply to its next column, or to the key after its last one.
    pub fn with_index(mut self, index: &str, equal_values: &[ColumnValue]) -> Self {
        let arguments = self.arguments.add("INDEX").add(index);
        arguments.add("EQ").add_integer(equal_values.len());
        for &value in equal_values {
            arguments.add_value(value);
        }
        self
    }

    /// Selects only keys, or indexed values, that start with `prefix`.
    pub fn with_prefix(mut self, prefix: impl AsRef<[u8]>) -> Self {
        self.arguments.add("PREFIX").add(prefix);
        self
    }

    /// Sets the inclusive lower bound, also of a reverse query.
    pub fn start_at<'a>(mut self, bound: impl Into<ColumnValue<'a>>) -> Self {
        self.arguments.add("FROM").add_value(bound.into());
        self
    }

    /// Sets the exclusive upper bound, also of a reverse query.
    pub fn end_before<'a>(mut self, bound: impl Into<ColumnValue<'a>>) -> Self {
        self.arguments.add("BEFORE").add_value(bound.into());
        self
    }

    /// Selects only rows for which the comparison holds. A null column satisfies only `NotEqual`.
    pub fn with_condition<'a>(
        mut self,
        column: &str,
        comparison: Comparison,
        value: impl Into<ColumnValue<'a>>,
    ) -> Self {
        let arguments = self.arguments.add("WHERE").add(column);
        arguments.add(comparison.as_str()).add_value(value.into());
        self
    }

    /// Returns only these columns of each row.
    pub fn with_columns(mut self, columns: &[&str]) -> Self {
        self.arguments.add("COLUMNS").add_integer(columns.len());
        for column in columns {
            self.arguments.add(column);
        }
        self
    }

    /// Returns rows in descending order.
    pub fn reverse(mut self) -> Self {
        self.arguments.add("REV");
        self
    }

    /// Continues after the page that has returned `cursor`. It replaces an earlier cursor.
    pub fn with_cursor(mut self, cursor: impl AsRef<[u8]>) -> Self {
        self.cursor = Some(Bytes::copy_from_slice(cursor.as_ref()));
        self
    }

    /// `limit` is `None` for a count.
    fn create_query(&self, limit: Option<usize>) -> Query {
        let mut arguments = self.arguments.clone();
        if let Some(cursor) = &self.cursor {
            arguments.add("CURSOR").add(cursor);
        }
        match limit {
            Some(limit) => arguments.add("LIMIT").add_integer(limit),
            None => arguments.add("COUNT"),
        };
        let kind = limit.map_or(QueryKind::Count, |_| QueryKind::Find);
        Query { arguments, kind }
    }
}

impl Query {
    /// Selects one page of at most `limit` rows. A page can be short or empty before the end, which
    /// only [`ReadReply::get_cursor`] tells.
    pub fn find(find: &Find, limit: usize) -> Self {
        find.create_query(Some(limit))
    }

    /// Counts the rows of one page. See [`ReadReply::get_count`] and [`ReadReply::get_cursor`].
    pub fn count(find: &Find) -> Self {
        find.create_query(None)
    }
}

/// The result of a `FIND`, without its rows.
#[derive(Clone, Debug)]
pub(crate) struct PageSummary {
    cursor: Option<Bytes>,
    row_count: u64,
}

impl PageSummary {
    pub fn decode(decoder: &mut Decoder, kind: QueryKind) -> Result<(Self, Vec<Row>)> {
        decoder.begin_tuple(2)?;
        let cursor = decoder.read_optional(Decoder::read_bytes)?;
        let (row_count, rows) = match kind {
            QueryKind::Count => (decoder.read_u64()?, Vec::new()),
            _ => (decoder.read_array(Row::decode)).map(|rows| (rows.len() as u64, rows))?,
        };
        Ok((Self { cursor, row_count }, rows))
    }
}

impl ReadReply {
    /// Returns the argument of [`Find::with_cursor`] that continues the query at `query_index`, or
    /// `None` at the end of its range.
    ///
    /// # Panics
    /// Unless that query is a [`Query::find`] or a [`Query::count`].
    pub fn get_cursor(&self, query_index: usize) -> Option<&Bytes> {
        self.pages[&query_index].cursor.as_ref()
    }

    /// Returns the number of rows in the page of the query at `query_index`.
    ///
    /// # Panics
    /// As [`Self::get_cursor`].
    pub fn get_count(&self, query_index: usize) -> u64 {
        self.pages[&query_index].row_count
    }

    /// Returns whether the only query of the read needs no further page to reach `limit`.
    fn is_complete(&self, limit: Option<usize>) -> bool {
        self.get_cursor(0).is_none() || limit == Some(self.get_count(0) as usize)
    }
}

impl Client {
    /// Returns the first `limit` rows that `find` selects, all from one state. That takes one
    /// request, or a snapshot if one request may not examine enough rows.
    pub async fn find<T: FromRow>(&self, find: &Find, limit: usize) -> Result<Vec<T>> {
        self.read_all_pages(find, Some(limit)).await?.take_rows(0)
    }

    /// Returns the number of rows that `find` selects, in one state. It reads as [`Self::find`] does.
    pub async fn count(&self, find: &Find) -> Result<u64> {
        Ok(self.read_all_pages(find, None).await?.get_count(0))
    }

    async fn read_all_pages(&self, find: &Find, limit: Option<usize>) -> Result<ReadReply> {
        let reply = self.read(&[find.create_query(limit)]).await?;
        if reply.is_complete(limit) {
            return Ok(reply);
        }
        let snapshot = self.open_snapshot().await?;
        let first_page = (snapshot.get_lsn() == reply.lsn).then_some(reply);
        let result = snapshot.read_all_pages(find, limit, first_page).await;
        // The node also releases the snapshot after its timeout.
        let _ = snapshot.close().await;
        result
    }
}

impl Snapshot {
    /// Returns the first `limit` rows that `find` selects.
    pub async fn find<T: FromRow>(&self, find: &Find, limit: usize) -> Result<Vec<T>> {
        (self.read_all_pages(find, Some(limit), None).await?).take_rows(0)
    }

    /// Returns the number of rows that `find` selects.
    pub async fn count(&self, find: &Find) -> Result<u64> {
        Ok(self.read_all_pages(find, None, None).await?.get_count(0))
    }

    /// Returns the pages as one. `first_page` must be from the state of the snapshot.
    async fn read_all_pages(
        &self,
        find: &Find,
        limit: Option<usize>,
        first_page: Option<ReadReply>,
    ) -> Result<ReadReply> {
        let mut total = match first_page {
            Some(page) => page,
            None => self.read(&[find.create_query(limit)]).await?,
        };
        while let Some(cursor) = total.get_cursor(0).filter(|_| !total.is_complete(limit)) {
            let remaining_count = limit.map(|limit| limit - total.results[0].len());
            let query = (find.clone().with_cursor(cursor)).create_query(remaining_count);
            let mut page = self.read(&[query]).await?;
            let summary = PageSummary {
                cursor: page.get_cursor(0).cloned(),
                row_count: total.get_count(0) + page.get_count(0),
            };
            total.pages.insert(0, summary);
            total.results[0].append(&mut page.results[0]);
        }
        Ok(total)
    }
}
