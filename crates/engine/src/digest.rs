//! A hash of the whole state, for comparing nodes.

use std::ops::ControlFlow;

use waybill_store::{IoMode, ReadError, ScanOptions};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::Xxh3;

use crate::format::row::append_column;
use crate::format::{append_bytes, append_varint};
use crate::index::IndexCheck;
use crate::{Table, View};

/// Hashes the definition of every table, and the key, version and column values of every row. It reads
/// all data, so its result depends on what is stored and not on what was applied. Fails as corruption if
/// a ready index differs from its table.
pub fn compute_digest(view: &View) -> Result<u128, StorageError> {
    Ok(compute_cancellable_digest(view, || false)?.expect("the digest is never cancelled"))
}

/// As [`compute_digest`], but returns `None` once `is_cancelled` returns `true`, which must then last.
pub fn compute_cancellable_digest(
    view: &View,
    is_cancelled: impl Fn() -> bool,
) -> Result<Option<u128>, StorageError> {
    const BUFFER_BYTES: usize = 64 << 10;
    let (mut hasher, mut buffer) = (Xxh3::new(), Vec::new());
    for table in view.get_schema().list_tables() {
        append_logical_table(&mut buffer, table);
        let mut index_check = IndexCheck::new(table);
        view.scan(
            table.id,
            ScanOptions::ALL,
            IoMode::Blocking,
            |key, version, value| {
                append_logical_row(&mut buffer, table, key, version, value);
                index_check.add_row(key, value);
                if buffer.len() >= BUFFER_BYTES {
                    hasher.update(&buffer);
                    buffer.clear();
                    if is_cancelled() {
                        return ControlFlow::Break(());
                    }
                }
                ControlFlow::Continue(())
            },
        )
        .map_err(ReadError::into_storage_error)?;
        index_check.compare_entries(view, &is_cancelled)?;
        if is_cancelled() {
            return Ok(None);
        }
        // No row has version 0, so this ends the table unambiguously.
        append_varint(&mut buffer, 0);
    }
    hasher.update(&buffer);
    Ok(Some(hasher.digest128()))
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
