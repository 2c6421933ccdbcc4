//! Iteration over the entries of a file in either direction.

use bytes::Bytes;
use waybill_entry::EntryValue;
use waybill_prefetch::interleave::yield_after_prefetch;
use waybill_prefetch::{defer_prefetch, issue_deferred_prefetches};

use crate::block::{Block, Group, KeyBuffer, Record, copy_key};
use crate::compression::Codes;
use crate::extent::{self, Extent};
use crate::index::Candidates;
use crate::reader::ExtentReader;
use crate::window::ReadWindow;
use crate::{IoMode, ReadError};

/// The values of this many entries are prefetched: the length of a typical scan.
const PREFETCHED_VALUE_COUNT: usize = 10;
const MAX_PREFETCHED_VALUE_BYTES: usize = 1280;
/// A long scan keeps between one and two times this many pages in flight: 512 KiB.
const READ_AHEAD_PAGE_COUNT: u32 = 128;

/// A key, its version, and its value.
pub type Entry<'a> = (&'a [u8], u64, EntryValue<&'a [u8]>);

/// A position in a file. After an error, the cursor is at its end.
#[derive(Debug)]
pub struct Cursor<'a> {
    reader: &'a ExtentReader,
    pub(crate) reverse: bool,
    mode: IoMode<'a>,
    is_long_scan: bool,
    /// Replaces the block cache in a sequential scan.
    window: Option<Box<ReadWindow>>,
    block: Bytes,
    block_page: u32,
    group_index: usize,
    /// The index of the current entry in the group. It is out of range at the end.
    record_index: usize,
    /// Boxed, because lookups move their cursors.
    decoded: Box<DecodedParts>,
}

/// What a block does not store in the form that a cursor returns.
#[derive(Debug, Default)]
struct DecodedParts {
    group: Group,
    key: Vec<u8>,
    /// The current value, if that is compressed.
    value: Vec<u8>,
    /// The key at which the cursor has left the previous block.
    boundary_key: Vec<u8>,
}

impl<'a> Cursor<'a> {
    /// Creates a cursor that is at its end.
    pub(crate) fn new(
        reader: &'a ExtentReader,
        reverse: bool,
        mode: IoMode<'a>,
        window: Option<Box<ReadWindow>>,
    ) -> Self {
        Self {
            reader,
            reverse,
            mode,
            is_long_scan: false,
            window,
            block: Bytes::new(),
            block_page: 0,
            group_index: 0,
            record_index: 0,
            decoded: Box::default(),
        }
    }

    /// Makes a blocking forward cursor read ahead whenever it enters an aligned part of the file. That
    /// needs no state, so it also serves a scan that is divided into many requests.
    pub fn set_long_scan(&mut self) {
        self.is_long_scan = self.mode == IoMode::Blocking && !self.reverse && self.window.is_none();
    }

    /// Returns the current key, version and value, or `None` at the end.
    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        let record = self.decoded.group.get(self.record_index)?;
        let value = record.get_kind().map(|()| match record.is_compressed() {
            true => &self.decoded.value[..],
            false => &self.block[record.get_value_range()],
        });
        Some((&self.decoded.key, record.version, value))
    }

    /// Returns the current key, which has no meaning at the end.
    #[inline]
    pub fn get_key(&self) -> &[u8] {
        &self.decoded.key
    }

    /// Returns the stored form of the current value, if that is compressed.
    #[inline]
    pub fn get_codes(&self) -> Option<Codes<'_>> {
        let record =
            (self.decoded.group.get(self.record_index)).filter(|record| record.is_compressed())?;
        let symbols = self.reader.footer.symbol_table.as_ref()?;
        Some(symbols.create_codes(&self.block[record.get_value_range()]))
    }

    /// Moves to the next entry in the direction of the scan. Does nothing at the end.
    #[inline]
    pub fn advance(&mut self) -> Result<(), ReadError> {
        let group = &self.decoded.group;
        if self.record_index >= group.len() {
            return Ok(());
        }
        let later_index = self.record_index + usize::from(!self.reverse);
        self.record_index = later_index.wrapping_sub(self.reverse.into());
        if self.record_index >= group.len() {
            return self.advance_to_adjacent_group();
        }
        self.decode_entry(group[later_index].get_shared_length())
    }

    /// Moves a forward cursor over up to `max_count` entries of its block, while they are rows with at
    /// least `min_version` and a key below `bound`. It decodes only the last. Returns their number.
    pub fn skip_rows(
        &mut self,
        bound: Option<&[u8]>,
        min_version: u64,
        max_count: usize,
    ) -> Result<usize, ReadError> {
        let block = Block::new(&self.block);
        let search = bound.map(|bound| block.begin_search(bound, false));
        if self.reverse || self.get_entry().is_none() || matches!(search, Some(None)) {
            return Ok(0);
        }
        let is_row = |record: &&Record| {
            matches!(record.get_kind(), EntryValue::Put(())) && record.version >= min_version
        };
        let (mut group, mut first_index, mut count) = (Group::new(), self.record_index + 1, 0);
        for group_index in self.group_index..block.get_group_count() {
            block.read_group(group_index, &mut group);
            let end_index = (search.as_ref().and_then(Option::as_ref))
                .map_or(group.len(), |(search, _)| {
                    block.count_selected_records(*search, &group)
                });
            let records = group[..end_index].iter().skip(first_index);
            let row_count = records.take(max_count - count).take_while(is_row).count();
            if row_count > 0 {
                (self.group_index, self.record_index) = (group_index, first_index + row_count - 1);
                count += row_count;
            }
            if first_index + row_count < group.len() {
                break;
            }
            first_index = 0;
        }
        if count > 0 {
            block.read_group(self.group_index, &mut self.decoded.group);
            self.decode_entry(0)?;
        }
        Ok(count)
    }

    /// Returns the first page of the block that the cursor has read last.
    pub(crate) fn get_block_page(&self) -> u32 {
        self.block_page
    }

    /// Moves to the first entry from `key` on, which is in one of `blocks` or adjacent to them.
    pub(crate) async fn seek(
        &mut self,
        blocks: Candidates,
        key: &[u8],
        includes_key: bool,
    ) -> Result<(), ReadError> {
        let extents = match self.reverse {
            true => [Some(blocks.last), blocks.previous],
            false => [blocks.previous, Some(blocks.last)],
        };
        for extent in extents.into_iter().flatten() {
            self.seek_in_block(extent, key, includes_key).await?;
            if self.record_index < self.decoded.group.len() {
                return self.decode_entry(0);
            }
            if self.get_adjacent_group_index() < Block::new(&self.block).get_group_count() {
                break;
            }
        }
        self.move_to_adjacent_group()
    }

    /// Loads a block and the group at which `key` belongs in it. `record_index` is out of range
    /// if the first entry from `key` on lies beyond that group.
    #[inline]
    async fn seek_in_block(
        &mut self,
        extent: Extent,
        key: &[u8],
        includes_key: bool,
    ) -> Result<(), ReadError> {
        self.reader.prefetch_cache_entry(extent);
        yield_after_prefetch().await;
        self.load_block(extent)?;
        let block = Block::new(&self.block);
        let search = block.begin_search(key, includes_key == self.reverse);
        let groups = search.as_ref().map_or(0..1, |(_, groups)| groups.clone());
        defer_prefetch(block.get_record_bytes(match self.reverse {
            true => groups.start.saturating_sub(1)..groups.end,
            false => groups.start..groups.end + 1,
        }));
        yield_after_prefetch().await;
        let search = search.map(|(search, _)| search);
        self.group_index = search.map_or(0, |search| block.find_group(search, groups));
        let group = &mut self.decoded.group;
        block.read_group(self.group_index, group);
        let passed_count = search.map_or(0, |search| block.count_selected_records(search, group));
        self.prefetch_values(passed_count);
        yield_after_prefetch().await;
        self.record_index = passed_count.wrapping_sub(self.reverse.into());
        Ok(())
    }

    /// Decodes the current entry, whose key shares `valid_length` bytes with the previous one.
    #[inline]
    fn decode_entry(&mut self, valid_length: usize) -> Result<(), ReadError> {
        let DecodedParts {
            group, key, value, ..
        } = &mut *self.decoded;
        let record = &group[self.record_index];
        key.resize(record.get_key_length(), 0);
        copy_key(&self.block, &group[..=self.record_index], key, valid_length);
        let result = (self.reader).decode_value((&self.block, self.block_page), record, value);
        Ok(result.inspect_err(|_| group.clear())?)
    }

    /// Defers the prefetch of the values that the scan meets from the boundary that follows
    /// `record_count` records of the group.
    fn prefetch_values(&self, record_count: usize) {
        let group = &self.decoded.group;
        let start = group[0].get_value_range().start;
        let get_end = |records: &[Record]| {
            records
                .last()
                .map_or(start, |last| last.get_value_range().end)
        };
        let mean_length = (get_end(group) - start) / group.len();
        let length = MAX_PREFETCHED_VALUE_BYTES.min(PREFETCHED_VALUE_COUNT * mean_length);
        let (before, after) = self.block.split_at(get_end(&group[..record_count]));
        defer_prefetch(match self.reverse {
            true => &before[before.len().saturating_sub(length)..],
            false => &after[..after.len().min(length)],
        });
    }

    /// The result is out of range at either end of the block.
    #[inline]
    fn get_adjacent_group_index(&self) -> usize {
        (self.group_index).wrapping_add_signed(if self.reverse { -1 } else { 1 })
    }

    /// As [`Self::move_to_adjacent_group`], from a decoded entry.
    fn advance_to_adjacent_group(&mut self) -> Result<(), ReadError> {
        if self.get_adjacent_group_index() < Block::new(&self.block).get_group_count() {
            return self.move_to_adjacent_group();
        }
        self.decoded.boundary_key.clone_from(&self.decoded.key);
        self.move_to_adjacent_group()?;
        let DecodedParts {
            group,
            key,
            boundary_key,
            ..
        } = &mut *self.decoded;
        if !group.is_empty() {
            let mut keys = [&boundary_key[..], key];
            keys.rotate_left(self.reverse.into());
            (self.reader.check_block_order(self.block_page, keys))
                .inspect_err(|_| group.clear())?;
        }
        Ok(())
    }

    fn move_to_adjacent_group(&mut self) -> Result<(), ReadError> {
        self.decoded.group.clear();
        self.group_index = self.get_adjacent_group_index();
        let leaves_block = self.group_index >= Block::new(&self.block).get_group_count();
        if leaves_block {
            let Some(extent) = self.find_adjacent_block() else {
                return Ok(());
            };
            if self.is_long_scan {
                self.read_ahead(extent.first_page)?;
            }
            self.load_block(extent)?;
            let last_index = Block::new(&self.block).get_group_count() - 1;
            self.group_index = if self.reverse { last_index } else { 0 };
        }
        Block::new(&self.block).read_group(self.group_index, &mut self.decoded.group);
        let passed_count = usize::from(self.reverse) * self.decoded.group.len();
        if leaves_block && self.window.is_none() {
            self.prefetch_values(passed_count);
            if let Some(extent) = self.find_adjacent_block() {
                self.reader.prefetch_cache_entry(extent);
            }
            issue_deferred_prefetches();
        }
        self.record_index = passed_count.saturating_sub(1);
        self.decode_entry(0)
    }

    /// Must precede the move from the current block to the one at `page`.
    fn read_ahead(&self, page: u32) -> Result<(), ReadError> {
        let has_entered_part =
            page / READ_AHEAD_PAGE_COUNT != self.block_page / READ_AHEAD_PAGE_COUNT;
        match has_entered_part || self.block_page == 0 {
            true => (self.reader.descriptor).read_ahead(page, 2 * READ_AHEAD_PAGE_COUNT),
            false => Ok(()),
        }
    }

    /// Returns the block that follows the current one in the direction of the scan.
    fn find_adjacent_block(&self) -> Option<Extent> {
        let extent = if self.reverse {
            let page_count = extent::get_previous_page_count(&self.block);
            Extent {
                first_page: self.block_page - page_count,
                page_count,
            }
        } else {
            Extent::from_page(self.block_page + extent::get_page_count(&self.block))
        };
        (extent.page_count > 0 && extent.first_page < self.reader.footer.layout.data_page_count)
            .then_some(extent)
    }

    fn load_block(&mut self, extent: Extent) -> Result<(), ReadError> {
        // Releases the window's buffer for reuse.
        self.block = Bytes::new();
        self.block = match &mut self.window {
            Some(window) => {
                let bytes = window.read_extent(self.reader, extent.first_page)?;
                self.reader
                    .decode_extent(bytes, extent.first_page, &mut KeyBuffer::new())?
            }
            None => self.reader.read_cached_extent(extent, self.mode)?,
        };
        self.block_page = extent.first_page;
        Ok(())
    }
}
