//! The queries of a read, and their results.

use std::collections::BTreeMap;

use bytes::Bytes;
use waybill_protocol::{ProtocolVersion, ReplyWriter};

use crate::decoder::Decoder;
use crate::find::PageSummary;
use crate::{Command, FromRow, Lsn, Result, Row, Value};

/// A range of rows of one table. All bounds are in key order, also for a reverse scan.
#[derive(Clone, Debug)]
pub struct Scan {
    table: String,
    prefix: Option<Bytes>,
    /// The keyword `FROM` or `AFTER`, and its key.
    lower_bound: Option<(&'static str, Bytes)>,
    before: Option<Bytes>,
    is_reverse: bool,
    pub(crate) limit: usize,
}

impl Scan {
    /// Selects the first `limit` rows of `table`. In a paged scan, `limit` is the page size.
    pub fn new(table: &str, limit: usize) -> Self {
        Self {
            table: table.to_owned(),
            prefix: None,
            lower_bound: None,
            before: None,
            is_reverse: false,
            limit,
        }
    }

    /// Selects only keys that start with `prefix`.
    pub fn with_prefix(mut self, prefix: impl AsRef<[u8]>) -> Self {
        self.prefix = Some(Bytes::copy_from_slice(prefix.as_ref()));
        self
    }

    /// Sets the lower bound to `key`, inclusive.
    pub fn start_at(mut self, key: impl AsRef<[u8]>) -> Self {
        self.lower_bound = Some(("FROM", Bytes::copy_from_slice(key.as_ref())));
        self
    }

    /// Sets the lower bound to `key`, exclusive.
    pub fn start_after(mut self, key: impl AsRef<[u8]>) -> Self {
        self.lower_bound = Some(("AFTER", Bytes::copy_from_slice(key.as_ref())));
        self
    }

    /// Sets the upper bound to `key`, exclusive.
    pub fn end_before(mut self, key: impl AsRef<[u8]>) -> Self {
        self.before = Some(Bytes::copy_from_slice(key.as_ref()));
        self
    }

    /// Returns rows in descending key order.
    pub fn reverse(mut self) -> Self {
        self.is_reverse = true;
        self
    }

    /// Returns the part of the range that follows `last_key` in the direction of the scan.
    pub(crate) fn continue_after(self, last_key: &[u8]) -> Self {
        if self.is_reverse {
            self.end_before(last_key)
        } else {
            self.start_after(last_key)
        }
    }
}

/// One query of a read.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) arguments: Command,
    pub(crate) kind: QueryKind,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum QueryKind {
    Get,
    Scan,
    Find,
    Count,
}

impl Query {
    /// Selects the row of `table` that has `key`.
    pub fn get(table: &str, key: impl AsRef<[u8]>) -> Self {
        let mut arguments = Command::new("GET");
        arguments.add(table).add(key);
        Self {
            arguments,
            kind: QueryKind::Get,
        }
    }

    /// Selects a range of rows.
    pub fn scan(scan: &Scan) -> Self {
        let mut arguments = Command::new("SCAN");
        arguments.add(&scan.table);
        if let Some(prefix) = &scan.prefix {
            arguments.add("PREFIX").add(prefix);
        }
        if let Some((keyword, key)) = &scan.lower_bound {
            arguments.add(keyword).add(key);
        }
        if let Some(key) = &scan.before {
            arguments.add("BEFORE").add(key);
        }
        if scan.is_reverse {
            arguments.add("REV");
        }
        arguments.add("LIMIT").add_integer(scan.limit);
        Self {
            arguments,
            kind: QueryKind::Scan,
        }
    }
}

/// The results of a read, all from the state at one LSN.
#[derive(Clone, Debug)]
pub struct ReadReply {
    /// The commit whose state the results reflect.
    pub lsn: Lsn,
    /// The rows of each query. A [`Query::get`] has at most one.
    pub results: Vec<Vec<Row>>,
    /// By the index of each [`Query::find`] and [`Query::count`].
    pub(crate) pages: BTreeMap<usize, PageSummary>,
}

impl ReadReply {
    /// Parses the reply to a `READ` of `queries`.
    pub fn parse(reply: Value, queries: &[Query]) -> Result<Self> {
        let mut encoded = Vec::new();
        reply.encode(&mut ReplyWriter::new(&mut encoded, ProtocolVersion::Resp2))?;
        Self::decode(&encoded.into(), queries)
    }

    pub(crate) fn decode(reply: &Bytes, queries: &[Query]) -> Result<Self> {
        let (lsn, mut decoder) = Self::decode_header(reply, queries.len())?;
        let (mut results, mut pages) = (Vec::with_capacity(queries.len()), BTreeMap::new());
        for (index, query) in queries.iter().enumerate() {
            results.push(match query.kind {
                QueryKind::Get => Vec::from_iter(decoder.read_optional(Row::decode)?),
                QueryKind::Scan => decoder.read_array(Row::decode)?,
                QueryKind::Find | QueryKind::Count => {
                    let (summary, rows) = PageSummary::decode(&mut decoder, query.kind)?;
                    pages.insert(index, summary);
                    rows
                }
            });
        }
        Ok(Self {
            lsn,
            results,
            pages,
        })
    }

    /// Returns the LSN of `reply`, and a decoder at its first result.
    pub(crate) fn decode_header(reply: &Bytes, query_count: usize) -> Result<(Lsn, Decoder<'_>)> {
        let mut decoder = Decoder::new(reply);
        decoder.begin_tuple(2)?;
        let lsn = decoder.read_u64()?;
        decoder.begin_tuple(query_count)?;
        Ok((lsn, decoder))
    }

    /// Removes and converts the rows of the query at `query_index`.
    ///
    /// # Panics
    /// If the read had no such query.
    pub fn take_rows<T: FromRow>(&mut self, query_index: usize) -> Result<Vec<T>> {
        let rows = std::mem::take(&mut self.results[query_index]);
        rows.into_iter().map(T::from_row).collect()
    }

    /// As [`Self::take_rows`], for a [`Query::get`].
    pub fn take_row<T: FromRow>(&mut self, query_index: usize) -> Result<Option<T>> {
        self.results[query_index].pop().map(T::from_row).transpose()
    }
}

impl Command {
    /// Appends `queries` to a `READ` command.
    pub fn add_queries(&mut self, queries: &[Query]) -> &mut Self {
        for query in queries {
            self.append(&query.arguments);
        }
        self
    }
}
