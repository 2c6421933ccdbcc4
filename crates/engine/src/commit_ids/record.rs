//! The log of ids. A row has the records of consecutive commits.
//!
//! ```text
//! key:     the LSN of the first record, big-endian
//! version: the LSN of the last record
//! value:   for each record, the id's key: 16 | fingerprint: 8 | LSN less that of the first: u8
//! ```

use std::ops::ControlFlow;

use waybill_store::{IoMode, ReadError, ScanOptions};
use waybill_wal::Lsn;

use super::{ID_TABLE, IdKey, RECORD_TABLE};
use crate::View;

pub const RECORD_BYTES: usize = size_of::<IdKey>() + size_of::<Fingerprint>() + 1;
/// Five such rows would just exceed a page of a table file.
const MAX_ROW_RECORD_COUNT: usize = 31;
pub const MAX_ROW_LSN_OFFSET: Lsn = u8::MAX as Lsn;

type Fingerprint = [u8; 8];

/// A commit with an id, or a conflict of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IdRecord {
    pub key: IdKey,
    /// Identifies its operations. A conflict has the index of the failed operation instead.
    pub fingerprint: Fingerprint,
    pub lsn: Lsn,
}

/// Divides `records`, which are in LSN order, into rows.
pub fn split_into_rows(mut records: &[IdRecord]) -> impl Iterator<Item = &[IdRecord]> {
    std::iter::from_fn(move || {
        let max_lsn = records.first()?.lsn + MAX_ROW_LSN_OFFSET;
        let row = records.iter().take(MAX_ROW_RECORD_COUNT);
        records.split_off(..row.take_while(|record| record.lsn <= max_lsn).count())
    })
}

pub fn encode_row(records: &[IdRecord], output: &mut Vec<u8>) {
    for record in records {
        output.extend(record.key);
        output.extend(record.fingerprint);
        output.push((record.lsn - records[0].lsn) as u8);
    }
}

pub fn decode_row(first_lsn: Lsn, row: &[u8]) -> impl Iterator<Item = IdRecord> {
    let records = row.as_chunks::<RECORD_BYTES>().0.iter();
    records.map(move |[fields @ .., lsn_offset]| IdRecord {
        key: *fields.first_chunk().expect("a record begins with a key"),
        fingerprint: *fields.last_chunk().expect("a fingerprint follows the key"),
        lsn: first_lsn + Lsn::from(*lsn_offset),
    })
}

/// Returns the last record of `key` in the row that begins at `first_lsn`.
pub fn find_record(
    view: &View,
    first_lsn: Lsn,
    key: &IdKey,
    mode: IoMode,
) -> Result<Option<IdRecord>, ReadError> {
    let row = view.get(RECORD_TABLE, &first_lsn.to_be_bytes(), mode)?;
    let records = row
        .iter()
        .flat_map(|row| decode_row(first_lsn, row.get_value()));
    let mut last_record = records.filter(|record| record.key == *key).last();
    // A repair has replaced a lost row with one row for each of its records.
    if last_record.is_none()
        && (row.as_ref()).is_none_or(|row| row.get_value().len() == RECORD_BYTES)
    {
        let [lower, upper] =
            [1, MAX_ROW_LSN_OFFSET + 1].map(|offset| (first_lsn + offset).to_be_bytes());
        let scan = ScanOptions {
            lower: &lower,
            upper: Some(&upper),
            limit: MAX_ROW_RECORD_COUNT,
            ..ScanOptions::ALL
        };
        view.scan(RECORD_TABLE, scan, mode, |_, lsn, row| {
            let mut records = decode_row(lsn, row).filter(|_| row.len() == RECORD_BYTES);
            last_record = records.find(|record| record.key == *key).or(last_record);
            ControlFlow::Continue(())
        })?;
    }
    Ok(last_record)
}

#[inline]
pub fn find_version_1_record(
    view: &View,
    key: &IdKey,
    mode: IoMode,
) -> Result<Option<IdRecord>, ReadError> {
    if !view.has_table(ID_TABLE) {
        return Ok(None);
    }
    Ok(view.get(ID_TABLE, key, mode)?.and_then(|row| {
        Some(IdRecord {
            key: *key,
            fingerprint: *row.get_value().as_array()?,
            lsn: row.get_version(),
        })
    }))
}
