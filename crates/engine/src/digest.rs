//! A hash of the whole state, for comparing nodes.

use std::ops::ControlFlow;

use waybill_store::{IoMode, ReadError, ScanOptions};
use waybill_vfs::StorageError;
use xxhash_rust::xxh3::Xxh3;

use crate::View;
use crate::format::schema::StoredDefinition;
use crate::format::{append_bytes, append_varint};

/// Hashes the definition of every table, and the key, version and value of every row. It reads all
/// data, so its result depends on what is stored and not on what was applied.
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
        append_bytes(
            &mut buffer,
            &postcard::to_stdvec(&StoredDefinition::from(&table.definition))
                .expect("a table is serializable"),
        );
        view.scan(
            table.id,
            ScanOptions::ALL,
            IoMode::Blocking,
            |key, version, value| {
                append_varint(&mut buffer, version);
                append_bytes(&mut buffer, key);
                append_bytes(&mut buffer, value);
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
        if is_cancelled() {
            return Ok(None);
        }
        // No row has version 0, so this ends the table unambiguously.
        append_varint(&mut buffer, 0);
    }
    hasher.update(&buffer);
    Ok(Some(hasher.digest128()))
}
