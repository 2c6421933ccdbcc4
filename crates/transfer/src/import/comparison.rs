//! Compares the rows of a file with those of its table.

use std::collections::HashMap;

use anyhow::Result;
use futures_util::future::try_join_all;
use smallvec::{SmallVec, smallvec};
use waybill_client::{Client, Columns, ErrorCode, Lsn, Query, Row};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use super::encoder::RowVec;
use super::options::{IfExists, ImportOptions};
use crate::ignore_memory_refusal;
use crate::notation::{format_text, quote_excerpt};

const MAX_READ_ROW_COUNT: usize = 1024;
const CONNECTION_COUNT: usize = 4;
/// Fewer rows take less time than a further request.
const MIN_SHARE_ROW_COUNT: usize = 32;
/// Further differences of a file are known only by their line.
const MAX_NAMED_DIFFERENCE_COUNT: usize = 1024;
/// The name hash of the part that has all columns.
const WHOLE_ROW: u64 = 0;

/// A row of a file, reduced to what a comparison needs.
pub struct RowDigest {
    line: u64,
    key: Vec<u8>,
    /// The hashes of the name and the value of each part that a later row can supersede alone.
    parts: SmallVec<[(u64, u64); 1]>,
}

impl RowDigest {
    pub fn new(line: u64, key: &[u8], columns: &Columns) -> Self {
        Self {
            line,
            key: key.to_vec(),
            parts: smallvec![(WHOLE_ROW, hash_columns(columns))],
        }
    }

    pub fn limit_to_columns(&mut self, columns: &Columns, null_columns: &[&str]) {
        let values =
            (columns.iter()).map(|&column| (xxh3_64(column.0.as_bytes()), hash_columns(&[column])));
        let nulls = null_columns
            .iter()
            .map(|name| (xxh3_64(name.as_bytes()), 0));
        self.parts = values.chain(nulls).collect();
    }

    /// Returns the name hashes of the parts in which `row` differs.
    fn list_different_parts(&self, row: &Row) -> Vec<u64> {
        let hashes =
            (row.columns.iter()).map(|(name, value)| (xxh3_64(name), hash_column(name, value)));
        let hashes: RowVec<_> = hashes.collect();
        let parts = self.parts.iter().filter(|&&(name_hash, value_hash)| {
            let hashes = hashes
                .iter()
                .filter(|hash| [WHOLE_ROW, hash.0].contains(&name_hash));
            hashes.map(|hash| hash.1).fold(0, u64::wrapping_add) != value_hash
        });
        parts.map(|part| part.0).collect()
    }
}

/// Receipts store a sum of these hashes, so they must never change.
pub fn hash_row(key: &[u8], columns: &Columns, null_columns: &[&str]) -> u64 {
    let null_hashes = null_columns.iter().map(|name| xxh3_64(name.as_bytes()));
    xxh3_64_with_seed(
        key,
        null_hashes.fold(hash_columns(columns), u64::wrapping_add),
    )
}

pub fn hash_columns(columns: &Columns) -> u64 {
    let hashes = (columns.iter())
        .map(|&(name, value)| value.with_text(|text| hash_column(name.as_bytes(), text)));
    hashes.fold(0, u64::wrapping_add)
}

fn hash_column(name: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(name))
}

/// A row of a file that its table does not hold.
#[derive(Clone)]
struct Difference {
    /// The state in which it was found.
    lsn: Lsn,
    line: u64,
    key: Option<Box<[u8]>>,
    /// The version of the table's row, if it has one.
    version: Option<Lsn>,
}

/// The differences between one file and its table that decide whether a repetition succeeds.
pub struct Differences<'a> {
    options: &'a ImportOptions,
    /// Whether a later row of the file can remove a difference that decides the result.
    tracks_duplicates: bool,
    /// The first one that no later row can supersede.
    first: Option<Difference>,
    /// Those that a later row of the file can supersede, by the hash of their key and part.
    pending: HashMap<u128, Difference>,
    /// Whether the table holds every compared row. It is `None` before the first.
    is_identical: Option<bool>,
    /// Whether the user may not read a row of the file.
    is_unreadable: bool,
    /// The lowest version of a row whose other values count as an update, and the LSN of its read.
    /// It omits the rows in `pending`.
    oldest_update: Option<(Lsn, Lsn)>,
}

impl<'a> Differences<'a> {
    /// With a run id, updates matter only for a receipt without a hash of the rows.
    pub fn new(options: &'a ImportOptions, has_unhashed_receipt: bool) -> Self {
        Self {
            options,
            // With `--if-exists skip` or `fill`, the rows of one key are equal.
            tracks_duplicates: options.allow_duplicate_keys
                && !options.if_exists.keeps_values()
                && (options.run_id.is_none() || has_unhashed_receipt),
            first: None,
            pending: HashMap::new(),
            is_identical: None,
            is_unreadable: false,
            oldest_update: None,
        }
    }

    /// Returns whether further rows cannot change the result.
    pub fn is_final(&self) -> bool {
        self.first.is_some() || self.is_unreadable
    }

    /// Returns whether an earlier import with `earlier_hash` has parsed other rows from the same
    /// bytes than those with `rows_hash`, and the table is not known to hold the latter.
    pub fn has_other_rows(&self, earlier_hash: u64, rows_hash: u64) -> bool {
        earlier_hash != rows_hash && (self.is_unreadable || self.is_identical != Some(true))
    }

    /// Returns the lowest version of a row whose other values count as an update, and the LSN of its read.
    pub fn find_oldest_update(&self) -> Option<(Lsn, Lsn)> {
        let pending = self.pending.values().filter(|_| self.is_update_allowed());
        let updates = pending.filter_map(|difference| Some((difference.version?, difference.lsn)));
        updates.chain(self.oldest_update).min()
    }

    /// A run id asks for exactly one application, whatever is written to the rows afterwards.
    fn is_update_allowed(&self) -> bool {
        self.options.run_id.is_some() || self.options.if_exists.keeps_values()
    }

    /// Describes a row that contradicts the import of the file into `table` at `import_lsn`.
    pub fn describe_conflict(&self, table: &str, import_lsn: Lsn) -> Option<String> {
        let pending = self.pending.values().filter(|_| !self.is_update_allowed());
        let difference = (self.first.iter().chain(pending))
            // A difference from before that import was found while a concurrent run applied the file.
            .filter(|difference| difference.lsn >= import_lsn)
            .min_by_key(|difference| difference.line)?;
        let state = if difference.version.is_some() {
            "now has other values in"
        } else {
            "is now absent from"
        };
        let key = (difference.key.as_ref()).map(|key| quote_excerpt(&format_text(key)) + " ");
        let (key, line) = (key.unwrap_or_default(), difference.line);
        Some(format!("the row {key}of line {line} {state} table {table}"))
    }

    fn add_row(&mut self, digest: &RowDigest, difference: Option<(Difference, Vec<u64>)>) {
        *self.is_identical.get_or_insert(true) &= difference.is_none();
        if !self.pending.is_empty() {
            for &(name_hash, _) in &digest.parts {
                self.pending
                    .remove(&xxh3_128_with_seed(&digest.key, name_hash));
            }
        }
        let Some((mut difference, name_hashes)) = difference else {
            return;
        };
        if self.options.if_exists == IfExists::Fill && difference.version.is_none() {
            return;
        }
        if self.is_update_allowed()
            && !self.tracks_duplicates
            && let Some(version) = difference.version
        {
            let update = (version, difference.lsn);
            self.oldest_update = Some(self.oldest_update.map_or(update, |old| old.min(update)));
            return;
        }
        difference.key =
            (self.pending.len() < MAX_NAMED_DIFFERENCE_COUNT).then(|| digest.key[..].into());
        if difference.version.is_some() && self.tracks_duplicates {
            for name_hash in name_hashes {
                self.pending.insert(
                    xxh3_128_with_seed(&digest.key, name_hash),
                    difference.clone(),
                );
            }
        } else {
            self.first.get_or_insert(difference);
        }
    }
}

pub struct Comparer {
    /// A node executes the reads of one connection in order, so each of these has its own.
    clients: [Client; CONNECTION_COUNT],
}

impl Comparer {
    pub fn new(client: &Client) -> Self {
        Self {
            clients: std::array::from_fn(|_| client.clone_without_connections()),
        }
    }

    /// Updates `differences` with the rows of `digests`, which are the next ones of the file.
    pub async fn compare_rows(
        &self,
        table: &str,
        digests: &[RowDigest],
        differences: &mut Differences<'_>,
    ) -> Result<()> {
        let shares = digests.chunks(
            digests
                .len()
                .div_ceil(CONNECTION_COUNT)
                .max(MIN_SHARE_ROW_COUNT),
        );
        let searches = shares
            .zip(&self.clients)
            .map(|(share, client)| search_share(client, table, share));
        let Some(results) = Option::<Vec<_>>::from_iter(try_join_all(searches).await?) else {
            differences.is_unreadable = true;
            return Ok(());
        };
        for (digest, difference) in digests.iter().zip(results.into_iter().flatten()) {
            differences.add_row(digest, difference);
        }
        Ok(())
    }
}

/// Returns how `table` differs from each of `digests`, and in which parts.
async fn search_share(
    client: &Client,
    table: &str,
    mut digests: &[RowDigest],
) -> Result<Option<Vec<Option<(Difference, Vec<u64>)>>>> {
    let (mut limit, mut differences) = (MAX_READ_ROW_COUNT, Vec::new());
    while !digests.is_empty() {
        let (chunk, remainder) = digests.split_at(limit.min(digests.len()));
        let queries = chunk.iter().map(|digest| Query::get(table, &digest.key));
        let queries: Vec<_> = queries.collect();
        let reply = match client.read_reducible_batch(&queries).await {
            // Large rows can exceed the limit of a reply, or the node's free memory.
            Err(error)
                if chunk.len() > 1
                    && (error.is_reply_too_large()
                        || error.get_code() == Some(ErrorCode::Invalid)) =>
            {
                limit = chunk.len().div_ceil(4);
                continue;
            }
            // For a user that may not read the rows, the receipt alone decides.
            Err(error) if error.get_code() == Some(ErrorCode::NoPermission) => return Ok(None),
            reply => ignore_memory_refusal(reply)?,
        };
        let Some(reply) = reply else {
            continue;
        };
        for (digest, rows) in chunk.iter().zip(&reply.results) {
            let name_hashes = rows
                .first()
                .map_or_else(Vec::new, |row| digest.list_different_parts(row));
            let difference = Difference {
                lsn: reply.lsn,
                line: digest.line,
                key: None,
                version: rows.first().map(|row| row.version),
            };
            differences.push(
                (rows.is_empty() || !name_hashes.is_empty()).then_some((difference, name_hashes)),
            );
        }
        digests = remainder;
    }
    Ok(Some(differences))
}
