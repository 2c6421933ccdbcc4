//! One entry of the cache: a row, or the first rows of a key prefix in one direction.
//!
//! Its bytes are its name, which is the key or the prefix, and its rows in scan order. Each row is a
//! version, the lengths of its key suffix and its value, and those two.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use smallvec::SmallVec;
use triomphe::{Arc, ThinArc};
use waybill_entry::{FoldedEntry, MergeOperator};
use waybill_memtable::Entry;
use waybill_prefetch::CACHE_LINE_BYTES;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{SequenceNumber, TableId};

/// A write copies its entry, so longer ones are not cached.
const MAX_ENTRY_BYTES: usize = 16 << 10;
const TYPICAL_ENTRY_BYTES: usize = 2048;
const ROW_HEADER_BYTES: usize = 12;
/// The reference count, the length and the header.
const ALLOCATION_HEADER_BYTES: usize = 16 + size_of::<Header>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    Row,
    ForwardPrefix,
    ReversePrefix,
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
    /// Whether no row follows the last one. Otherwise the entry says nothing about the keys after it.
    is_complete: bool,
}

#[derive(Clone, Copy)]
pub struct CachedRow<'a> {
    /// The key without the name of the entry.
    pub suffix: &'a [u8],
    pub version: u64,
    pub value: &'a [u8],
}

/// Readers clone it, so that they hold no lock while they use its rows.
#[derive(Clone)]
pub struct CacheEntry(ThinArc<Header, u8>);

impl CacheEntry {
    #[inline]
    pub fn get_header(&self) -> &Header {
        &self.0.header.header
    }

    #[inline]
    pub fn get_name(&self) -> &[u8] {
        &self.0.slice[..self.get_header().name_length.into()]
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

    /// Returns whether the entry has all rows of a scan with `limit`.
    #[inline]
    pub fn covers_limit(&self, limit: usize) -> bool {
        let header = self.get_header();
        header.is_complete || limit <= header.row_count.into()
    }

    /// Returns the start of the allocation without reading it.
    #[inline]
    pub fn get_address(&self) -> *const u8 {
        self.0.heap_ptr().cast()
    }

    pub fn get_line_count(&self) -> usize {
        (ALLOCATION_HEADER_BYTES + self.0.slice.len()).div_ceil(CACHE_LINE_BYTES) + 1
    }

    /// Includes the mean rounding of an allocator with four size classes per power of two.
    pub fn get_memory_bytes(&self) -> u64 {
        (ALLOCATION_HEADER_BYTES + self.0.slice.len()) as u64 * 9 / 8
    }

    #[inline]
    pub fn iter_rows(&self) -> impl Iterator<Item = CachedRow<'_>> {
        let mut bytes = &self.0.slice[self.get_header().name_length.into()..];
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

    /// Calls `visit` with the key, version and value of each row until it returns `Break`.
    #[inline]
    pub fn visit_rows(&self, mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>) {
        let name = self.get_name();
        let mut key = SmallVec::<[u8; 128]>::from_slice(name);
        let _ = self.iter_rows().try_for_each(|row| {
            key.truncate(name.len());
            key.extend_from_slice(row.suffix);
            visit(&key, row.version, row.value)
        });
    }

    /// Applies `write`, whose key must start with the name. Returns `false` if the entry has become
    /// too long, and must be removed.
    #[must_use]
    pub fn apply_write(
        &mut self,
        write: &Entry<'_>,
        operator: &dyn MergeOperator,
        builder: &mut EntryBuilder,
    ) -> bool {
        let (header, name) = (self.get_header(), self.get_name());
        let suffix = &write.key[name.len()..];
        let compare_row = |row: &CachedRow<'_>| match header.kind {
            EntryKind::ReversePrefix => suffix.cmp(row.suffix),
            _ => row.suffix.cmp(suffix),
        };
        builder.reset(name, header.row_limit.into());
        let mut folded = None;
        let mut rows = self.iter_rows().peekable();
        while let Some(row) = rows.next_if(|row| compare_row(row) == Ordering::Less) {
            builder.add_row(row);
        }
        if rows.peek().is_none() && !header.is_complete {
            return true;
        }
        let old_row = rows.next_if(|row| row.suffix == suffix);
        let (mut version, mut value) = (write.version, write.value);
        if value.is_operand() {
            let folded = folded.insert(FoldedEntry::new(version, value));
            match old_row {
                Some(row) => folded.add_older(operator, row.version, Some(row.value).into()),
                None => folded.finish(operator),
            }
            (version, value) = (folded.get_version(), folded.get_value());
        }
        let new_row = value.into_bytes().map(|value| CachedRow {
            suffix,
            version,
            value,
        });
        new_row
            .into_iter()
            .chain(rows)
            .for_each(|row| builder.add_row(row));
        if builder.is_too_long {
            return false;
        }
        let header = Header {
            min_sequence: header.min_sequence.max(write.sequence_number),
            checked_change_count: self.get_checked_change_count().into(),
            row_count: builder.row_count,
            is_complete: header.is_complete && !builder.has_omitted_row,
            ..*header
        };
        self.replace_contents(header, &builder.bytes);
        true
    }

    #[inline]
    pub fn get_checked_change_count(&self) -> u64 {
        let count = &self.get_header().checked_change_count;
        count.load(Relaxed)
    }

    /// Reuses the allocation if it has the right length and no reader.
    fn replace_contents(&mut self, header: Header, bytes: &[u8]) {
        let mut header = Some(header);
        self.0.with_arc_mut(|arc| {
            if let Some(contents) = Arc::get_mut(arc)
                && contents.length() == bytes.len()
            {
                *contents.header_mut() = header.take().expect("the closure runs once");
                contents.slice_mut().copy_from_slice(bytes);
            }
        });
        if let Some(header) = header {
            self.0 = ThinArc::from_header_and_slice(header, bytes);
        }
    }
}

/// Encodes the rows of an entry.
#[derive(Default)]
pub struct EntryBuilder {
    bytes: Vec<u8>,
    row_count: u16,
    row_limit: u16,
    has_omitted_row: bool,
    is_too_long: bool,
}

impl EntryBuilder {
    /// Begins an entry that keeps the first `row_limit` rows.
    pub fn reset(&mut self, name: &[u8], row_limit: usize) {
        let mut bytes = std::mem::take(&mut self.bytes);
        bytes.clear();
        bytes.reserve(TYPICAL_ENTRY_BYTES);
        bytes.extend_from_slice(name);
        *self = Self {
            bytes,
            row_limit: row_limit.try_into().unwrap_or(u16::MAX),
            is_too_long: name.len() > MAX_ENTRY_BYTES,
            ..Self::default()
        };
    }

    #[inline]
    pub fn add_row(&mut self, row: CachedRow<'_>) {
        if self.row_count == self.row_limit {
            self.has_omitted_row = true;
            return;
        }
        let length = self.bytes.len() + ROW_HEADER_BYTES + row.suffix.len() + row.value.len();
        self.is_too_long |= length > MAX_ENTRY_BYTES;
        if !self.is_too_long {
            self.bytes.extend_from_slice(&row.version.to_ne_bytes());
            for part in [row.suffix, row.value] {
                self.bytes
                    .extend_from_slice(&(part.len() as u16).to_ne_bytes());
            }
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
            is_complete: key.kind == EntryKind::Row || self.row_count < self.row_limit,
        };
        CacheEntry(ThinArc::from_header_and_slice(header, &self.bytes))
    }
}
