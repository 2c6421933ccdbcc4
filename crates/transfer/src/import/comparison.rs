//! Compares the rows of a file with those of its table.

use std::fmt;

use anyhow::Result;
use futures_util::future::try_join_all;
use waybill_client::{Client, ColumnValue, Columns, ErrorCode, Lsn, Query, Row};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::notation::{format_text, quote_excerpt};

const MAX_READ_ROW_COUNT: usize = 1024;
const CONNECTION_COUNT: usize = 4;
/// Fewer rows take less time than a further request.
const MIN_SHARE_ROW_COUNT: usize = 32;

/// A row of a file, reduced to what a comparison needs.
pub struct RowDigest {
    line: u64,
    key: Vec<u8>,
    column_hash: u64,
    /// The hashes of the names of the columns to compare, or `None` for all.
    name_hashes: Option<Vec<u64>>,
}

impl RowDigest {
    pub fn new(line: u64, key: &[u8], columns: &Columns) -> Self {
        let hashes = columns.iter().map(|&(name, value)| match value {
            ColumnValue::Int(integer) => hash_column(
                name.as_bytes(),
                itoa::Buffer::new().format(integer).as_bytes(),
            ),
            ColumnValue::Bytes(bytes) => hash_column(name.as_bytes(), bytes),
        });
        Self {
            line,
            key: key.to_vec(),
            column_hash: hashes.fold(0, u64::wrapping_add),
            name_hashes: None,
        }
    }

    pub fn limit_to_columns<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        self.name_hashes = Some(names.map(|name| xxh3_64(name.as_bytes())).collect());
    }

    fn has_columns_of(&self, row: &Row) -> bool {
        let is_compared = |name: &[u8]| {
            (self.name_hashes.as_ref()).is_none_or(|hashes| hashes.contains(&xxh3_64(name)))
        };
        let hashes = (row.columns.iter())
            .filter(|(name, _)| is_compared(name))
            .map(|(name, value)| hash_column(name, value));
        hashes.fold(0, u64::wrapping_add) == self.column_hash
    }
}

fn hash_column(name: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(name))
}

/// A row of a file that its table does not hold.
pub struct Difference {
    /// The state in which it was found.
    pub lsn: Lsn,
    description: String,
}

impl fmt::Display for Difference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.description)
    }
}

pub struct Comparer {
    /// A node executes the reads of one connection in order, so each of these has its own.
    clients: [Client; CONNECTION_COUNT],
    /// Whether a row with other values counts as present.
    is_update_allowed: bool,
}

impl Comparer {
    pub fn new(client: &Client, is_update_allowed: bool) -> Self {
        Self {
            clients: std::array::from_fn(|_| client.clone_without_connections()),
            is_update_allowed,
        }
    }

    /// Returns the first row of `digests` that `table` does not hold.
    pub async fn find_difference(
        &self,
        table: &str,
        digests: &[RowDigest],
    ) -> Result<Option<Difference>> {
        let shares = digests.chunks(
            digests
                .len()
                .div_ceil(CONNECTION_COUNT)
                .max(MIN_SHARE_ROW_COUNT),
        );
        let searches = shares
            .zip(&self.clients)
            .map(|(share, client)| self.search_share(client, table, share));
        Ok(try_join_all(searches).await?.into_iter().flatten().next())
    }

    async fn search_share(
        &self,
        client: &Client,
        table: &str,
        mut digests: &[RowDigest],
    ) -> Result<Option<Difference>> {
        let mut limit = MAX_READ_ROW_COUNT;
        while !digests.is_empty() {
            let (chunk, remainder) = digests.split_at(limit.min(digests.len()));
            let queries = chunk.iter().map(|digest| Query::get(table, &digest.key));
            let reply = match client.read(&queries.collect::<Vec<_>>()).await {
                // Large rows can exceed the limit of a reply. One row never does.
                Err(error) if error.get_code() == Some(ErrorCode::Invalid) && limit > 1 => {
                    limit /= 4;
                    continue;
                }
                reply => reply?,
            };
            for (digest, rows) in chunk.iter().zip(&reply.results) {
                let state = match rows.first() {
                    None => "is now absent from",
                    Some(row) if self.is_update_allowed || digest.has_columns_of(row) => continue,
                    Some(_) => "now has other values in",
                };
                let key = quote_excerpt(&format_text(&digest.key));
                let line = digest.line;
                return Ok(Some(Difference {
                    lsn: reply.lsn,
                    description: format!("the row {key} of line {line} {state} table {table}"),
                }));
            }
            digests = remainder;
        }
        Ok(None)
    }
}
