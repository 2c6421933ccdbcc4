//! A cursor over the entries of one layer, whether it is a memtable or a run.

use std::cmp::Ordering;
use std::sync::Arc;

use waybill_entry::EntryValue;
use waybill_memtable::{Entry, Scan};
use waybill_prefetch::interleave::{run_to_completion, yield_after_prefetch};
use waybill_sstable::{Codes, Cursor, ReadError};

use crate::key::{AbbreviatedKey, abbreviate_key};
use crate::layer::Layer;
use crate::range_tombstones::Fragment;
use crate::read::iterator_options::IteratorOptions;
use crate::run::cursor::RunCursor;
use crate::run::directory::TableFile;

/// The caller of a count checks its limits between two skips.
const MAX_MEMTABLE_SKIP_COUNT: usize = 64;

#[derive(Clone, Copy)]
pub(crate) struct IteratorEntry<'a> {
    pub key: &'a [u8],
    pub version: u64,
    pub value: EntryValue<&'a [u8]>,
}

enum LayerCursor<'a> {
    Memory(Box<Scan<'a>>, Option<Entry<'a>>),
    Run(RunCursor<'a>),
}

/// The position of an iterator in one layer.
pub(crate) struct LayerIterator<'a> {
    pub layer_index: usize,
    /// The options of the iterator, narrowed to the keys that this layer can still contribute.
    options: IteratorOptions<'a>,
    cursor: LayerCursor<'a>,
    /// The [abbreviation](abbreviate_key) of the current key.
    abbreviation: u128,
    pub is_at_operand: bool,
}

impl<'a> LayerIterator<'a> {
    /// Returns `None` if the layer has no entry in the range of `options`. An interleaved lookup.
    pub async fn open(
        layers: &'a [Layer],
        layer_index: usize,
        options: &IteratorOptions<'a>,
    ) -> Result<Option<Self>, ReadError> {
        let (layer, mut options) = (&layers[layer_index], *options);
        if let Layer::Run(run) = layer
            && let Some(start_key) = &run.record.start_key
        {
            options.range.lower = options.range.lower.max(start_key);
        }
        if options.range.is_empty() {
            return Ok(None);
        }
        let cursor = match layer {
            Layer::Memory(memtable, _) => {
                let (start, end) = (options.get_start(), options.get_end());
                let mut seek = memtable.begin_scan(start, end, options.reverse, options.sequence);
                while seek.advance() {
                    yield_after_prefetch().await;
                }
                let mut scan = seek.finish();
                let entry = scan.next();
                LayerCursor::Memory(scan, entry)
            }
            Layer::Run(run) => {
                LayerCursor::Run(RunCursor::open(run, &options, options.access).await?)
            }
        };
        let mut source = Self {
            layer_index,
            options,
            cursor,
            abbreviation: 0,
            is_at_operand: false,
        };
        Ok(source.load_abbreviation().then_some(source))
    }

    #[inline]
    pub fn get_entry(&self) -> Option<IteratorEntry<'_>> {
        match &self.cursor {
            LayerCursor::Memory(_, entry) => entry.as_ref().map(|entry| IteratorEntry {
                key: entry.key,
                version: entry.version,
                value: entry.value,
            }),
            LayerCursor::Run(cursor) => cursor.get_entry(),
        }
    }

    #[inline]
    pub fn get_key(&self) -> &[u8] {
        let key = match &self.cursor {
            LayerCursor::Memory(_, entry) => entry.as_ref().map(|entry| entry.key),
            LayerCursor::Run(cursor) => cursor.get_file_cursor().map(Cursor::get_key),
        };
        key.expect("the source is valid")
    }

    /// Returns the stored form of the current value, if that is compressed.
    #[inline]
    pub fn get_codes(&self) -> Option<Codes<'_>> {
        match &self.cursor {
            LayerCursor::Memory(..) => None,
            LayerCursor::Run(cursor) => cursor.get_file_cursor()?.get_codes(),
        }
    }

    /// Returns whether `fragment`, which covers the entry and is in the same layer, is newer.
    pub fn is_older_than(&self, fragment: &Fragment) -> bool {
        matches!(&self.cursor, LayerCursor::Memory(_, Some(entry)) if entry.sequence_number < fragment.sequence)
    }

    /// Compares the current keys of two sources.
    #[inline]
    pub fn compare_key(&self, other: &Self) -> Ordering {
        (self.abbreviation.cmp(&other.abbreviation))
            .then_with(|| self.get_key().cmp(other.get_key()))
    }

    /// Must follow each move of the cursor. Returns whether it is at an entry within the range.
    #[inline]
    fn load_abbreviation(&mut self) -> bool {
        let Some(IteratorEntry { key, value, .. }) = self.get_entry() else {
            return false;
        };
        let is_included = self.options.includes(key);
        (self.abbreviation, self.is_at_operand) = (abbreviate_key(key), value.is_operand());
        is_included
    }

    /// Moves to the next entry. Returns whether there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, ReadError> {
        match &mut self.cursor {
            LayerCursor::Memory(scan, entry) => *entry = scan.next(),
            LayerCursor::Run(cursor) => cursor.advance(&self.options)?,
        }
        Ok(self.load_abbreviation())
    }

    /// See [`Cursor::skip_rows`]. It stays within the range.
    pub fn skip_rows(
        &mut self,
        bound: Option<&[u8]>,
        min_version: u64,
        max_count: usize,
    ) -> Result<usize, ReadError> {
        let bound = bound.into_iter().chain(self.options.range.upper).min();
        let count = match &mut self.cursor {
            LayerCursor::Run(cursor) => (cursor.get_file_cursor_mut()).map_or(Ok(0), |cursor| {
                cursor.skip_rows(bound, min_version, max_count)
            })?,
            LayerCursor::Memory(..) if self.options.reverse => 0,
            LayerCursor::Memory(scan, current) => {
                let is_row = |entry: &Entry<'_>| {
                    matches!(entry.value, EntryValue::Put(_))
                        && entry.version >= min_version
                        && bound.is_none_or(|bound| entry.key < bound)
                };
                let rows = std::iter::from_fn(|| scan.next_if(is_row));
                let rows = rows.take(max_count.min(MAX_MEMTABLE_SKIP_COUNT));
                rows.map(|entry| *current = Some(entry)).count()
            }
        };
        self.load_abbreviation();
        Ok(count)
    }

    /// Moves to the first entry past `fragment`. Returns whether there is one.
    pub fn skip(&mut self, layers: &'a [Layer], fragment: &'a Fragment) -> Result<bool, ReadError> {
        for _ in 0..self.options.get_seek_cost() {
            if !self.advance()? {
                return Ok(false);
            }
            if self.options.has_passed(fragment, self.get_key()) {
                return Ok(true);
            }
        }
        match self.options.reverse {
            true => self.seek(layers, &fragment.from),
            false => self.seek(layers, &fragment.before),
        }
    }

    /// Returns `limit_key`, or the end of the consecutive files with only versions below `expiry_lsn`
    /// if that is nearer. Returns `None` unless the current entry is in such a file.
    pub fn find_expired_boundary<'b>(
        &self,
        layers: &'b [Layer],
        expiry_lsn: u64,
        limit_key: Option<&'b [u8]>,
    ) -> Option<&'b [u8]> {
        let run = layers[self.layer_index].as_run()?;
        let mut index = run.find_file_index(AbbreviatedKey::new(self.get_key()));
        let is_expired = |file: &&Arc<TableFile>| file.record.max_version < expiry_lsn;
        let mut boundary = None;
        while let Some(file) = run.files.get(index).filter(is_expired) {
            let (key, step) = match self.options.reverse {
                true => (file.get_first_key(), -1),
                false => (file.get_last_key(), 1),
            };
            if limit_key.is_some_and(|limit_key| !self.precedes(key, limit_key)) {
                return limit_key;
            }
            (boundary, index) = (Some(key), index.wrapping_add_signed(step));
        }
        boundary
    }

    fn precedes(&self, left: &[u8], right: &[u8]) -> bool {
        match self.options.reverse {
            true => left > right,
            false => left < right,
        }
    }

    /// Passes the entries of a run that precede `key`. Returns whether an entry follows.
    pub fn seek_in_run(&mut self, layers: &'a [Layer], key: &[u8]) -> Result<bool, ReadError> {
        if !self.precedes(self.get_key(), key) {
            return Ok(true);
        }
        let (mut options, successor) = (self.options, [key, &[0]].concat());
        match options.reverse {
            true => options.range.upper = Some(&successor),
            false => options.range.lower = key,
        }
        if options.range.is_empty() {
            return Ok(false);
        }
        let run = layers[self.layer_index]
            .as_run()
            .expect("the layer is a run");
        self.cursor = LayerCursor::Run(run_to_completion(RunCursor::open(
            run,
            &options,
            self.options.access,
        ))?);
        Ok(self.load_abbreviation())
    }

    /// Moves on to the first entry at or after `key`, or in reverse before it. Returns whether there is one.
    fn seek(&mut self, layers: &'a [Layer], key: &'a [u8]) -> Result<bool, ReadError> {
        let mut options = self.options;
        match options.reverse {
            true => options.range.upper = Some(key),
            false => options.range.lower = key,
        }
        let source = run_to_completion(Self::open(layers, self.layer_index, &options))?;
        Ok(source.map(|source| *self = source).is_some())
    }
}
