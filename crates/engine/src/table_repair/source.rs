//! The peer's side of a repair. It keeps no state besides its view.

use std::ops::ControlFlow;

use super::RepairError;
use super::messages::{PartHasher, Reply, Request, Row, decode_message, encode_message};
use crate::View;
use crate::commit_ids::scan_common_rows;

/// A reply ends with the row that reaches one of these limits.
const MAX_HASHED_BYTES: u64 = 64 << 20;
const MAX_PART_COUNT: usize = 1024;
const MAX_SENT_BYTES: u64 = 1 << 20;

/// Answers a [`TableRepair::get_request`](crate::TableRepair::get_request) from `view`, which must be
/// at the LSN of the repair. If it meets damage itself, it answers for the keys before that.
pub fn answer_repair_request(view: &View, request: &[u8]) -> Result<Vec<u8>, RepairError> {
    let request: Request = decode_message(request)?;
    let scanner = (view.get_scanner(request.table)).ok_or(RepairError::MissingTable)?;
    let (mut parts, mut rows, mut hasher) = (Vec::new(), Vec::new(), PartHasher::default());
    let (mut end, mut total_bytes, mut is_full) = (Vec::new(), 0, false);
    let visit = |key: &[u8], version, value: &[u8]| {
        key.clone_into(&mut end);
        end.push(0);
        hasher.add_row(key, version, value);
        match request.part_bytes {
            Some(part_bytes) if hasher.row_bytes >= part_bytes.min(MAX_HASHED_BYTES) => {
                total_bytes += hasher.row_bytes;
                parts.push(hasher.finish_part(end.clone()));
                is_full = total_bytes >= MAX_HASHED_BYTES || parts.len() == MAX_PART_COUNT;
            }
            Some(_) => {}
            None => {
                let (key, value) = (key.to_vec(), value.to_vec());
                rows.push(Row {
                    key,
                    version,
                    value,
                });
                is_full = hasher.row_bytes >= MAX_SENT_BYTES;
            }
        }
        match is_full {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    };
    match scan_common_rows(&scanner, request.table, &request.start..&request.end, visit) {
        Err(error) if end.is_empty() => return Err(error.into()),
        Ok(()) if !is_full => end = request.end,
        _ => {}
    }
    if request.part_bytes.is_none() {
        return Ok(encode_message(&Reply::Rows { rows, end }));
    }
    if parts.last().is_none_or(|part| part.end < end) {
        parts.push(hasher.finish_part(end));
    }
    Ok(encode_message(&Reply::Hashes(parts)))
}
