//! Finds the rows of the lost ranges that differ from a peer's.
//!
//! A block of a small run can span most of a large table, but has lost only its own entries. So the
//! peer sends hashes of ever smaller parts, and rows only for the smallest parts that differ.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use waybill_store::{EntryValue, MAX_KEY_BYTES, MAX_VALUE_BYTES, Repair, TableId, ValueValidator};
use waybill_wal::Lsn;

use super::RepairError;
use super::messages::{Part, PartHasher, Reply, Request, Row};
use super::purge_filter::PurgeFilter;
use super::strict_merger::StrictMerger;
use crate::Catalog;
use crate::commit_ids::{has_local_expiry, scan_common_rows};

const MAX_PART_BYTES: u64 = 4 << 20;
const PART_DIVISOR: u64 = 64;
/// Below this size, rows cost less than their hashes and a further round trip.
const MIN_PART_BYTES: u64 = 1 << 10;
const MAX_UNDIVIDED_BYTES: u64 = 16 << 10;

pub(super) struct Comparison {
    pub repair: Repair<Catalog>,
    /// The LSN of the compared state.
    lsn: Lsn,
    validator: Option<Arc<dyn ValueValidator>>,
    filter: PurgeFilter,
    /// Their ranges descend, so that the corrections ascend.
    requests: Vec<Request>,
    pub corrected_row_count: u64,
}

impl Comparison {
    pub fn new(
        repair: Repair<Catalog>,
        (table, ranges): (TableId, Vec<Range<Vec<u8>>>),
        lsn: Lsn,
        validator: Option<Arc<dyn ValueValidator>>,
        filter: PurgeFilter,
    ) -> Self {
        let create_request = |Range { start, end }| Request {
            table,
            start,
            end,
            part_bytes: Some(MAX_PART_BYTES),
        };
        Self {
            repair,
            lsn,
            validator,
            filter,
            requests: ranges.into_iter().rev().map(create_request).collect(),
            corrected_row_count: 0,
        }
    }

    pub fn get_request(&self) -> Option<&Request> {
        self.requests.last()
    }

    /// Takes the reply to [`Self::get_request`]. An invalid one changes nothing.
    pub fn accept_reply(&mut self, reply: Reply) -> Result<(), RepairError> {
        let request = self.get_request().expect("a request is pending").clone();
        let (end, further_requests) = match reply {
            Reply::Hashes(parts) if request.part_bytes.is_some() => {
                check_order(&request, parts.iter().map(|part| &part.end))?;
                let requests = self.compare_parts(&request, &parts)?;
                (parts[parts.len() - 1].end.clone(), requests)
            }
            Reply::Rows { mut rows, end } if request.part_bytes.is_none() => {
                self.check_rows(&request, &rows, &end)?;
                self.filter.filter_rows(&mut rows);
                self.correct_rows(&request, rows, &end)?;
                (end, Vec::new())
            }
            _ => return Err(reject_reply("it is of the wrong kind")),
        };
        self.requests.pop();
        if end < request.end {
            self.requests.push(Request {
                start: end,
                ..request
            });
        }
        self.requests.extend(further_requests.into_iter().rev());
        Ok(())
    }

    /// Returns a request for each sequence of `parts` that differ.
    fn compare_parts(
        &self,
        request: &Request,
        parts: &[Part],
    ) -> Result<Vec<Request>, RepairError> {
        let (mut hashes, mut hasher) = (Vec::new(), PartHasher::default());
        let keys = &request.start[..]..&parts[parts.len() - 1].end[..];
        let scanner = self.repair.get_scanner_with_operator(&StrictMerger);
        scan_common_rows(&scanner, request.table, keys, |key, version, value| {
            while *key >= *parts[hashes.len()].end {
                hashes.push(hasher.finish_part(Vec::new()).hash);
            }
            hasher.add_row(key, version, value);
            ControlFlow::Continue(())
        })?;
        hashes.resize_with(parts.len(), || hasher.finish_part(Vec::new()).hash);

        let (mut requests, mut start, mut index) = (Vec::new(), &request.start, 0);
        let differs = |index: usize| hashes[index] != parts[index].hash;
        while index < parts.len() {
            let length = (index..parts.len())
                .take_while(|&index| differs(index))
                .count();
            let sequence = &parts[index..index + length.max(1)];
            let end = &sequence[sequence.len() - 1].end;
            if length > 0 {
                let row_sizes = sequence.iter().map(|part| part.row_bytes);
                let is_large = row_sizes.fold(0, u64::saturating_add) > MAX_UNDIVIDED_BYTES;
                requests.push(Request {
                    table: request.table,
                    start: start.clone(),
                    end: end.clone(),
                    part_bytes: (request.part_bytes.map(|bytes| bytes / PART_DIVISOR))
                        .filter(|&bytes| is_large && bytes >= MIN_PART_BYTES),
                });
            }
            (start, index) = (end, index + sequence.len());
        }
        Ok(requests)
    }

    fn check_rows(
        &self,
        request: &Request,
        rows: &[Row],
        end: &Vec<u8>,
    ) -> Result<(), RepairError> {
        check_order(request, [end].into_iter())?;
        let is_valid = |row: &Row| {
            (&request.start..end).contains(&&row.key)
                && row.key.len() <= MAX_KEY_BYTES
                && row.value.len() <= MAX_VALUE_BYTES
                && row.version <= self.lsn
                && (self.validator.iter()).all(|check| check.is_valid(EntryValue::Put(&row.value)))
        };
        match rows.iter().all(is_valid) && rows.is_sorted_by(|left, right| left.key < right.key) {
            true => Ok(()),
            false => Err(reject_reply(
                "a row is out of order or does not fit its table",
            )),
        }
    }

    fn correct_rows(
        &mut self,
        request: &Request,
        rows: Vec<Row>,
        end: &[u8],
    ) -> Result<(), RepairError> {
        let (mut rows, mut corrections) = (rows.into_iter().peekable(), Vec::new());
        let restore_row = |row: Row| (row.key, row.version, Some(row.value));
        let scanner = self.repair.get_scanner_with_operator(&StrictMerger);
        scan_common_rows(
            &scanner,
            request.table,
            &request.start..end,
            |key, version, value| {
                while let Some(row) = rows.next_if(|row| *row.key < *key) {
                    corrections.push(restore_row(row));
                }
                match rows.next_if(|row| row.key == key) {
                    Some(row) if row.version == version && row.value == value => {}
                    Some(row) => corrections.push(restore_row(row)),
                    None if has_local_expiry(request.table) => {}
                    None => corrections.push((key.to_vec(), self.lsn, None)),
                }
                ControlFlow::Continue(())
            },
        )?;
        for (key, version, value) in corrections.into_iter().chain(rows.map(restore_row)) {
            self.repair
                .add_correction(&key, version, value.as_deref())?;
            self.corrected_row_count += 1;
        }
        Ok(())
    }
}

/// Checks that there are `ends`, and that they ascend within the range of `request`.
fn check_order<'a>(
    request: &'a Request,
    mut ends: impl Iterator<Item = &'a Vec<u8>>,
) -> Result<(), RepairError> {
    let last_end = ends.try_fold(&request.start, |start, end| (start < end).then_some(end));
    match last_end.is_some_and(|end| request.start < *end && *end <= request.end) {
        true => Ok(()),
        false => Err(reject_reply("its keys are not those of the request")),
    }
}

fn reject_reply(reason: &str) -> RepairError {
    RepairError::InvalidMessage(format!("the reply is refused, because {reason}"))
}
