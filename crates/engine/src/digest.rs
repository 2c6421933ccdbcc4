//! A hash of the whole state, for comparing nodes.
//!
//! The hash of a table is the sum of those of its rows. So threads can divide it at any keys, although
//! the files of nodes differ, and so can a search for the rows that differ.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use prost::Message;
use waybill_vfs::StorageError;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::format::row::append_column;
use crate::format::{append_bytes, append_varint};
use crate::index::IndexCheck;
use crate::{Table, View};

const MAX_THREAD_COUNT: usize = 8;
const SAMPLED_KEY_COUNT: usize = 15;

/// Describes the rows of a table in one key range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeDigest {
    /// The wrapping sum of the hashes of the rows.
    pub hash: u128,
    /// The number of rows.
    pub row_count: u64,
    /// The keys of the rows with the lowest hashes, by hash.
    samples: BTreeMap<u128, Vec<u8>>,
}

impl RangeDigest {
    /// Returns up to 15 keys that are spread over the rows at random.
    pub fn iter_sampled_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.samples.values().map(Vec::as_slice)
    }

    #[inline]
    fn add_sample(&mut self, hash: u128, key: &[u8]) {
        let is_full = self.samples.len() == SAMPLED_KEY_COUNT;
        if !is_full || (self.samples.last_key_value()).is_some_and(|last| hash < *last.0) {
            self.samples.insert(hash, key.to_vec());
            if is_full {
                self.samples.pop_last();
            }
        }
    }
}

/// Hashes the users, the definition of every table, and the key, version and column values of every row. It reads
/// all data, so its result depends on what is stored and not on what was applied. Fails as corruption if
/// a ready index differs from its table.
pub fn compute_digest(view: &View) -> Result<u128, StorageError> {
    Ok(compute_cancellable_digest(view, || false)?.expect("the digest is never cancelled"))
}

/// As [`compute_digest`], but returns `None` once `is_cancelled` returns `true`, which must then last.
pub fn compute_cancellable_digest(
    view: &View,
    is_cancelled: impl Fn() -> bool + Sync,
) -> Result<Option<u128>, StorageError> {
    let (mut hasher, mut buffer) = (Xxh3::new(), Vec::new());
    for table in view.get_schema().list_tables() {
        let (digest, index_check) = hash_rows(view, table, (&[], None), &is_cancelled)?;
        index_check.compare_entries(view, &is_cancelled)?;
        if is_cancelled() {
            return Ok(None);
        }
        buffer.clear();
        append_logical_table(&mut buffer, table);
        buffer.extend(digest.hash.to_le_bytes());
        hasher.update(&buffer);
        hasher.update(&(buffer.len() as u64).to_le_bytes());
    }
    if let Some(users) = view.get_schema().get_users().to_stored() {
        hasher.update(&users.encode_to_vec());
    }
    Ok(Some(hasher.digest128()))
}

/// Hashes the rows of `table` with `lower <= key < upper`. The result has no meaning once `is_cancelled`.
pub fn compute_range_digest(
    view: &View,
    table: &Table,
    (lower, upper): (&[u8], Option<&[u8]>),
    is_cancelled: impl Fn() -> bool + Sync,
) -> Result<RangeDigest, StorageError> {
    Ok(hash_rows(view, table, (lower, upper), &is_cancelled)?.0)
}

fn hash_rows<'a>(
    view: &View,
    table: &'a Table,
    (lower, upper): (&[u8], Option<&[u8]>),
    is_cancelled: &(impl Fn() -> bool + Sync),
) -> Result<(RangeDigest, IndexCheck<'a>), StorageError> {
    let Some(scanner) = view.get_scanner(table.id) else {
        return Ok((RangeDigest::default(), IndexCheck::new(table)));
    };
    let starts = [vec![lower], scanner.list_split_keys(lower, upper)].concat();
    let (next_index, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
    let must_stop = || has_failed.load(Relaxed) || is_cancelled();
    let hash_ranges = || -> Result<_, StorageError> {
        let (mut digest, mut index_check) = (RangeDigest::default(), IndexCheck::new(table));
        let mut buffer = Vec::new();
        while let index = next_index.fetch_add(1, Relaxed)
            && let Some(start) = starts.get(index).filter(|_| !must_stop())
        {
            let end = starts.get(index + 1).copied().or(upper);
            let result = scanner.scan_rows(start, end, |key, version, value| {
                buffer.clear();
                append_logical_row(&mut buffer, table, key, version, value);
                let hash = xxh3_128(&buffer);
                digest.hash = digest.hash.wrapping_add(hash);
                digest.row_count += 1;
                digest.add_sample(hash, key);
                index_check.add_row(key, value);
                match must_stop() {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            });
            result.inspect_err(|_| has_failed.store(true, Relaxed))?;
        }
        Ok((digest, index_check))
    };
    if starts.len() == 1 {
        return hash_ranges();
    }
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let thread_count = (core_count / 2)
        .clamp(1, MAX_THREAD_COUNT)
        .min(starts.len());
    thread::scope(|scope| {
        let threads = Vec::from_iter((1..thread_count).map(|_| scope.spawn(hash_ranges)));
        let (mut digest, mut index_check) = hash_ranges()?;
        for thread in threads {
            let (other, other_check) = thread.join().expect("hashing does not panic")?;
            digest.hash = digest.hash.wrapping_add(other.hash);
            digest.row_count += other.row_count;
            (other.samples.iter()).for_each(|(&hash, key)| digest.add_sample(hash, key));
            index_check.add_rows_of(other_check);
        }
        Ok((digest, index_check))
    })
}

/// Appends the definition of `table` as clients see it, independently of its stored form.
fn append_logical_table(output: &mut Vec<u8>, table: &Table) {
    append_bytes(output, table.name.as_bytes());
    append_varint(output, table.key_prefix_length.unwrap_or(0).into());
    for (_, column) in table.iter_columns() {
        append_bytes(output, column.name.as_bytes());
        append_bytes(output, column.column_type.as_str().as_bytes());
        if column.is_required {
            // No name has a space.
            append_bytes(output, b" REQUIRED");
        }
    }
    // No name is empty.
    append_bytes(output, &[]);
    for index in &table.indexes {
        // No row has version 0, and no table that follows has an empty name.
        output.extend_from_slice(&[0, 0, index.is_unique.into()]);
        append_bytes(output, index.name.as_bytes());
        append_varint(output, index.column_ids.len() as u64);
        (index.column_ids.iter()).for_each(|&id| append_varint(output, id as u64));
    }
}

/// Appends what a read of the stored `row` of `table` returns. The stored bytes also depend on how
/// the row was logged.
#[inline]
fn append_logical_row(output: &mut Vec<u8>, table: &Table, key: &[u8], version: Lsn, row: &[u8]) {
    append_varint(output, version);
    append_bytes(output, key);
    for (id, _, value) in table.decode_row(row) {
        append_column(output, id + 1, value);
    }
    // No column has the tag 0.
    append_varint(output, 0);
}
