//! One entry of the cache: a row, or the first rows of a key prefix in one direction.
//!
//! Its bytes are its name, which is the key or the prefix, and its [rows](super::rows) in scan order.
//! A prefix has its [tail expiry LSN](CacheEntry::get_tail_expiry_lsn) after its name.
//!
//! An expiry changes no entry. Each reader omits the rows that have expired in its view.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_entry::{FoldedEntry, MergeOperator};
use waybill_memtable::Entry;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::heap::{Evacuation, get_slot_bytes};
use super::rows::{self, EncodedRow, MAX_ENTRY_BYTES, RowEncoder};
use super::shared_slot::SharedSlot;
use crate::{SequenceNumber, TableId};

const TYPICAL_ENTRY_BYTES: usize = 2048;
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
            _ => (self.iter_rows().filter(|row| row.version >= expiry_lsn)).count(),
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
    pub fn iter_rows(&self) -> impl Iterator<Item = EncodedRow<'_>> {
        rows::iter_rows(&self.0.get_bytes()[self.get_rows_offset()..])
    }

    /// Calls `visit` with the key, version and value of each row until it returns `Break`.
    #[inline]
    pub fn visit_rows<B>(
        &self,
        visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let bytes = &self.0.get_bytes()[self.get_rows_offset()..];
        rows::visit_rows(self.get_name(), bytes, visit)
    }

    /// Applies `write`, whose key must start with the name, and drops the expired rows. Returns `false`
    /// if the entry must be removed.
    #[must_use]
    pub fn apply_write(&mut self, write: &Entry<'_>, editor: &mut EntryEditor) -> bool {
        let mut header = self.copy_header();
        let preceding_order = match header.kind {
            EntryKind::ReversePrefix => Ordering::Greater,
            _ => Ordering::Less,
        };
        let tail_expiry_lsn = self.get_tail_expiry_lsn();
        (editor.builder).restart(header.name_length.into(), header.row_limit, tail_expiry_lsn);
        let mut is_applied = false;
        let flow = self.visit_rows(|key, version, value| {
            if !is_applied && key.cmp(write.key) != preceding_order {
                is_applied = true;
                if key == write.key {
                    return editor.add_write(write, Some((version, value)));
                }
                editor.add_write(write, None)?;
            }
            if version >= editor.expiry_lsn {
                editor.builder.add_row(key, version, value);
            }
            ControlFlow::Continue(())
        });
        match is_applied {
            true => {}
            false if tail_expiry_lsn <= editor.expiry_lsn => _ = editor.add_write(write, None),
            false if tail_expiry_lsn > write.version => return true,
            false => editor.builder.add_tail_row(write.version),
        }
        let builder = &editor.builder;
        if flow.is_break() || builder.is_too_long {
            return false;
        }
        header.min_sequence = header.min_sequence.max(write.sequence_number);
        header.row_count = builder.row_count;
        let tail = &builder.tail_expiry_lsn.to_ne_bytes()[..header.kind.get_tail_length()];
        let name_length = header.name_length.into();
        (self.0).replace_end(header, name_length, [tail, &builder.rows.bytes]);
        true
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
}

/// What the writes to the entries of one table share.
pub struct EntryEditor {
    operator: &'static dyn MergeOperator,
    expiry_lsn: u64,
    /// These two are only buffers.
    builder: EntryBuilder,
    folded: FoldedEntry,
}

impl EntryEditor {
    pub fn new(operator: &'static dyn MergeOperator, expiry_lsn: u64) -> Self {
        Self {
            operator,
            expiry_lsn,
            builder: EntryBuilder::default(),
            folded: FoldedEntry::default(),
        }
    }

    /// Adds the result of `write` on `old_row`, which is a version and a value. Returns `Break` if only the
    /// layers can tell that result.
    #[inline]
    fn add_write(&mut self, write: &Entry<'_>, old_row: Option<(u64, &[u8])>) -> ControlFlow<()> {
        let (mut version, mut value) = (write.version, write.value);
        if value.is_operand() {
            let Self {
                operator, folded, ..
            } = self;
            folded.reset(version, value);
            match old_row {
                Some((version, _)) if version < self.expiry_lsn => return ControlFlow::Break(()),
                Some((version, value)) => folded.add_older(*operator, version, Some(value).into()),
                None => folded.finish(*operator),
            }
            (version, value) = (folded.get_version(), folded.get_value());
        }
        if let Some(value) = value.into_bytes() {
            self.builder.add_row(write.key, version, value);
        }
        ControlFlow::Continue(())
    }
}

/// Collects the rows of an entry.
#[derive(Default)]
pub struct EntryBuilder {
    rows: RowEncoder,
    name_length: usize,
    row_count: u16,
    row_limit: u16,
    tail_expiry_lsn: u64,
    is_too_long: bool,
}

impl EntryBuilder {
    /// Begins the entry of a query that returns at most `row_limit` rows.
    pub fn new(name: &[u8], row_limit: usize) -> Self {
        let mut builder = Self::default();
        builder.restart(name.len(), row_limit.try_into().unwrap_or(u16::MAX), 0);
        builder
    }

    fn restart(&mut self, name_length: usize, row_limit: u16, tail_expiry_lsn: u64) {
        self.rows.clear();
        self.rows.bytes.reserve(TYPICAL_ENTRY_BYTES);
        (self.name_length, self.is_too_long) = (name_length, name_length > MAX_ENTRY_BYTES);
        (self.row_count, self.row_limit, self.tail_expiry_lsn) = (0, row_limit, tail_expiry_lsn);
    }

    /// `key` must start with the name.
    #[inline]
    pub fn add_row(&mut self, key: &[u8], version: u64, value: &[u8]) {
        if self.row_count == self.row_limit {
            return self.add_tail_row(version);
        }
        self.is_too_long |= self.rows.bytes.len() + key.len() + value.len() >= MAX_ENTRY_BYTES;
        if !self.is_too_long {
            (self.rows).add_row(&key[self.name_length..], version, value);
            self.row_count += 1;
        }
    }

    /// Records that a row with `version` may follow the last one.
    fn add_tail_row(&mut self, version: u64) {
        self.tail_expiry_lsn = self.tail_expiry_lsn.max(version.saturating_add(1));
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
        CacheEntry(SharedSlot::new(header, &[key.name, tail, &self.rows.bytes]))
    }
}
