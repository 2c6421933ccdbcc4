//! One entry of the cache: a row, or the first rows of a key prefix in one direction.
//!
//! Its bytes are its name, which is the key or the prefix, and its rows in scan order. Each row is a
//! version, the lengths of its key suffix and its value, and those two. A prefix has its
//! [tail expiry LSN](CacheEntry::get_tail_expiry_lsn) after its name.
//!
//! An expiry changes no entry. Each reader omits the rows that have expired in its view.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_entry::{FoldedEntry, MergeOperator};
use waybill_memtable::Entry;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::heap::{Evacuation, get_slot_bytes};
use super::shared_slot::SharedSlot;
use crate::{SequenceNumber, TableId};

/// A write copies its entry, so longer ones are not cached.
const MAX_ENTRY_BYTES: usize = 16 << 10;
const TYPICAL_ENTRY_BYTES: usize = 2048;
const ROW_HEADER_BYTES: usize = 12;
/// The tail expiry LSN of an entry whose scan has stopped at its limit.
const UNKNOWN_TAIL: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    Row,
    ForwardPrefix,
    ReversePrefix,
}

impl EntryKind {
    /// Returns the length of the tail expiry LSN in an entry.
    #[inline]
    fn get_tail_length(self) -> usize {
        match self {
            Self::Row => 0,
            _ => size_of::<u64>(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct EntryKey<'a> {
    pub table: TableId,
    pub kind: EntryKind,
    pub name: &'a [u8],
    /// Equal for both directions of a prefix, so that a write finds them in one set.
    pub hash: u64,
}

impl<'a> EntryKey<'a> {
    #[inline]
    pub fn new(table: TableId, kind: EntryKind, name: &'a [u8]) -> Self {
        let seed = u64::from(table) << 1 | u64::from(kind == EntryKind::Row);
        let hash = xxh3_64_with_seed(name, seed);
        Self {
            table,
            kind,
            name,
            hash,
        }
    }
}

pub struct Header {
    /// The entry is wrong in the views with a lower sequence number.
    pub min_sequence: SequenceNumber,
    /// How many of the [bulk changes](super::change_log) are known to leave the entry correct.
    pub checked_change_count: AtomicU64,
    table: TableId,
    name_length: u16,
    row_count: u16,
    /// The limit of the scan that has filled the entry. Writes do not extend it beyond that.
    row_limit: u16,
    kind: EntryKind,
}

#[derive(Clone, Copy)]
pub struct CachedRow<'a> {
    /// The key without the name of the entry.
    pub suffix: &'a [u8],
    pub version: u64,
    pub value: &'a [u8],
}

impl CachedRow<'_> {
    #[inline]
    fn get_length(&self) -> usize {
        ROW_HEADER_BYTES + self.suffix.len() + self.value.len()
    }

    /// The row must be shorter than [`MAX_ENTRY_BYTES`].
    #[inline]
    fn encode_header(&self) -> [u8; ROW_HEADER_BYTES] {
        let mut header = [0; ROW_HEADER_BYTES];
        header[..8].copy_from_slice(&self.version.to_ne_bytes());
        header[8..10].copy_from_slice(&(self.suffix.len() as u16).to_ne_bytes());
        header[10..].copy_from_slice(&(self.value.len() as u16).to_ne_bytes());
        header
    }
}

/// Readers clone it, so that they hold no lock while they use its rows.
#[derive(Clone)]
pub struct CacheEntry(SharedSlot<Header>);

impl CacheEntry {
    #[inline]
    pub fn get_header(&self) -> &Header {
        self.0.get_header()
    }

    #[inline]
    pub fn get_name(&self) -> &[u8] {
        &self.0.get_bytes()[..self.get_header().name_length.into()]
    }

    pub fn get_key(&self) -> EntryKey<'_> {
        let header = self.get_header();
        EntryKey::new(header.table, header.kind, self.get_name())
    }

    #[inline]
    pub fn has_key(&self, key: &EntryKey<'_>) -> bool {
        let header = self.get_header();
        (header.table, header.kind) == (key.table, key.kind) && self.get_name() == key.name
    }

    /// Returns the number of rows that a scan with `limit` finds in a view with `expiry_lsn`, or `None`
    /// if the entry may lack some of them.
    #[inline]
    pub fn count_rows(&self, limit: usize, expiry_lsn: u64) -> Option<usize> {
        let row_count = match expiry_lsn {
            0 => self.get_header().row_count.into(),
            _ => self.iter_live_rows(expiry_lsn).count(),
        };
        (row_count >= limit || self.get_tail_expiry_lsn() <= expiry_lsn)
            .then_some(row_count.min(limit))
    }

    /// Returns an expiry LSN from which on no row follows the last one. It is 0 if there is none.
    #[inline]
    fn get_tail_expiry_lsn(&self) -> u64 {
        let bytes = &self.0.get_bytes()[self.get_name().len()..self.get_rows_offset()];
        bytes.try_into().map_or(0, u64::from_ne_bytes)
    }

    #[inline]
    fn get_rows_offset(&self) -> usize {
        let header = self.get_header();
        usize::from(header.name_length) + header.kind.get_tail_length()
    }

    #[inline]
    pub fn iter_live_rows(&self, expiry_lsn: u64) -> impl Iterator<Item = CachedRow<'_>> {
        (self.iter_rows()).filter(move |row| row.version >= expiry_lsn)
    }

    pub fn get_row_limit(&self) -> u16 {
        self.get_header().row_limit
    }

    /// Returns the start of the allocation without reading it.
    #[inline]
    pub fn get_address(&self) -> *const u8 {
        self.0.get_start().as_ptr()
    }

    pub fn get_length(&self) -> usize {
        self.0.get_total_bytes()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        get_slot_bytes(self.0.get_total_bytes()) as u64
    }

    #[inline]
    pub fn iter_rows(&self) -> impl Iterator<Item = CachedRow<'_>> {
        let mut bytes = &self.0.get_bytes()[self.get_rows_offset()..];
        std::iter::from_fn(move || {
            let (version, rest) = bytes.split_first_chunk()?;
            let (suffix_length, rest) = rest.split_first_chunk()?;
            let (value_length, rest) = rest.split_first_chunk()?;
            let (suffix, rest) = rest.split_at(u16::from_ne_bytes(*suffix_length).into());
            let value;
            (value, bytes) = rest.split_at(u16::from_ne_bytes(*value_length).into());
            let version = u64::from_ne_bytes(*version);
            Some(CachedRow {
                suffix,
                version,
                value,
            })
        })
    }

    /// Applies `write`, whose key must start with the name, to a table with `expiry_lsn`. Returns `false`
    /// if the entry must be removed. `folded` is only a buffer.
    #[must_use]
    pub fn apply_write(
        &mut self,
        write: &Entry<'_>,
        expiry_lsn: u64,
        operator: &dyn MergeOperator,
        folded: &mut FoldedEntry,
    ) -> bool {
        let mut header = self.copy_header();
        let suffix = &write.key[header.name_length.into()..];
        let (start, next_row) = self.find_position(suffix);
        let mut tail_expiry_lsn = self.get_tail_expiry_lsn();
        if next_row.is_none() && tail_expiry_lsn > expiry_lsn {
            return tail_expiry_lsn > write.version
                || self.replace_contents(
                    header,
                    write.version.saturating_add(1),
                    start,
                    None,
                    start..start,
                );
        }
        let old_row = next_row.filter(|row| row.suffix == suffix);
        let (mut version, mut value) = (write.version, write.value);
        if value.is_operand() {
            folded.reset(version, value);
            match old_row {
                Some(row) if row.version < expiry_lsn => return false,
                Some(row) => folded.add_older(operator, row.version, Some(row.value).into()),
                None => folded.finish(operator),
            }
            (version, value) = (folded.get_version(), folded.get_value());
        }
        let mut new_row = value.into_bytes().map(|value| CachedRow {
            suffix,
            version,
            value,
        });
        let mut rest = start + old_row.map_or(0, |row| row.get_length())..self.0.get_bytes().len();
        header.min_sequence = header.min_sequence.max(write.sequence_number);
        header.row_count += u16::from(new_row.is_some());
        header.row_count -= u16::from(old_row.is_some());
        if header.row_count > header.row_limit {
            header.row_count = header.row_limit;
            let last_row = self.iter_rows().last().filter(|_| !rest.is_empty());
            match last_row {
                Some(last_row) => rest.end -= last_row.get_length(),
                None => new_row = None,
            }
            let last_version = last_row.map_or(version, |row| row.version);
            tail_expiry_lsn = tail_expiry_lsn.max(last_version.saturating_add(1));
        }
        self.replace_contents(header, tail_expiry_lsn, start, new_row, rest)
    }

    #[inline]
    pub fn get_checked_change_count(&self) -> u64 {
        let count = &self.get_header().checked_change_count;
        count.load(Relaxed)
    }

    /// Copies the entry to a new slot if it is in a page of `evacuation`.
    #[inline]
    pub fn relocate(&mut self, evacuation: &Evacuation) {
        if evacuation.contains_slot(self.0.get_start()) {
            self.0 = SharedSlot::new(self.copy_header(), &[self.0.get_bytes()]);
        }
    }

    fn copy_header(&self) -> Header {
        Header {
            checked_change_count: self.get_checked_change_count().into(),
            ..*self.get_header()
        }
    }

    /// Returns the offset at which a row with `suffix` belongs, and the row that is there.
    fn find_position(&self, suffix: &[u8]) -> (usize, Option<CachedRow<'_>>) {
        let preceding_order = match self.get_header().kind {
            EntryKind::ReversePrefix => Ordering::Greater,
            _ => Ordering::Less,
        };
        let mut offset = self.get_rows_offset();
        for row in self.iter_rows() {
            if row.suffix.cmp(suffix) != preceding_order {
                return (offset, Some(row));
            }
            offset += row.get_length();
        }
        (offset, None)
    }

    /// Keeps the rows before `start`, and lets `row` and the bytes in `rest` follow them. Reuses the
    /// slot if it has the right length and no reader. Returns `false` if the result is too long.
    fn replace_contents(
        &mut self,
        header: Header,
        tail_expiry_lsn: u64,
        start: usize,
        row: Option<CachedRow<'_>>,
        rest: Range<usize>,
    ) -> bool {
        let row_end = start + row.map_or(0, |row| row.get_length());
        let length = row_end + rest.len();
        if length > MAX_ENTRY_BYTES {
            return false;
        }
        let [row_header, suffix, value]: [&[u8]; 3] = match row {
            Some(row) => [&row.encode_header(), row.suffix, row.value],
            None => Default::default(),
        };
        let (name_length, rows_offset) = (self.get_name().len(), self.get_rows_offset());
        let tail = &tail_expiry_lsn.to_ne_bytes()[..rows_offset - name_length];
        if let Some((old_header, bytes)) = self.0.get_mut()
            && bytes.len() == length
        {
            *old_header = header;
            bytes[name_length..rows_offset].copy_from_slice(tail);
            bytes.copy_within(rest, row_end);
            let mut offset = start;
            for part in [row_header, suffix, value] {
                bytes[offset..][..part.len()].copy_from_slice(part);
                offset += part.len();
            }
        } else {
            let bytes = self.0.get_bytes();
            let (name, first_rows) = (&bytes[..name_length], &bytes[rows_offset..start]);
            let parts = [
                name,
                tail,
                first_rows,
                row_header,
                suffix,
                value,
                &bytes[rest],
            ];
            self.0 = SharedSlot::new(header, &parts);
        }
        true
    }
}

/// Encodes the rows of an entry.
pub struct EntryBuilder {
    bytes: Vec<u8>,
    name_length: usize,
    row_count: u16,
    row_limit: u16,
    is_too_long: bool,
}

impl EntryBuilder {
    /// Begins the entry of a query that returns at most `row_limit` rows.
    pub fn new(name: &[u8], row_limit: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(TYPICAL_ENTRY_BYTES),
            name_length: name.len(),
            row_count: 0,
            row_limit: row_limit.try_into().unwrap_or(u16::MAX),
            is_too_long: name.len() > MAX_ENTRY_BYTES,
        }
    }

    #[inline]
    pub fn add_row(&mut self, row: CachedRow<'_>) {
        self.is_too_long |=
            self.name_length + self.bytes.len() + row.get_length() > MAX_ENTRY_BYTES;
        if !self.is_too_long {
            self.bytes.extend_from_slice(&row.encode_header());
            self.bytes.extend_from_slice(row.suffix);
            self.bytes.extend_from_slice(row.value);
            self.row_count += 1;
        }
    }

    pub fn is_too_long(&self) -> bool {
        self.is_too_long
    }

    /// The rows must be all that a scan has found before its limit or the end of the prefix.
    pub fn create_entry(
        &self,
        key: &EntryKey<'_>,
        min_sequence: SequenceNumber,
        checked_change_count: u64,
    ) -> CacheEntry {
        let header = Header {
            min_sequence,
            checked_change_count: checked_change_count.into(),
            table: key.table,
            name_length: key.name.len() as u16,
            row_count: self.row_count,
            row_limit: self.row_limit,
            kind: key.kind,
        };
        let tail_expiry_lsn = match self.row_count < self.row_limit {
            true => 0,
            false => UNKNOWN_TAIL,
        };
        let tail = &tail_expiry_lsn.to_ne_bytes()[..key.kind.get_tail_length()];
        CacheEntry(SharedSlot::new(header, &[key.name, tail, &self.bytes]))
    }
}
