//! Iteration over the entries of a file in either direction.

use bytes::Bytes;
use waybill_prefetch::{defer_prefetch, issue_deferred_prefetches};

use crate::block::{Block, Entry, EntryHeader};
use crate::extent::{self, Extent};
use crate::reader::ExtentReader;
use crate::window::ReadWindow;
use crate::{IoMode, ReadError};
use waybill_prefetch::interleave::yield_after_prefetch;

/// A position in a file. After an error, the cursor must be discarded.
#[derive(Debug)]
pub struct Cursor<'a> {
    reader: &'a ExtentReader,
    reverse: bool,
    mode: IoMode,
    /// Replaces the block cache in a sequential scan.
    window: Option<Box<ReadWindow>>,
    block: Bytes,
    block_page: u32,
    entry_index: usize,
    /// `None` after the last entry.
    header: Option<EntryHeader>,
}

impl<'a> Cursor<'a> {
    /// Creates a cursor that is at its end.
    pub(crate) fn new(
        reader: &'a ExtentReader,
        reverse: bool,
        mode: IoMode,
        window: Option<Box<ReadWindow>>,
    ) -> Self {
        Self {
            reader,
            reverse,
            mode,
            window,
            block: Bytes::new(),
            block_page: 0,
            entry_index: 0,
            header: None,
        }
    }

    /// Returns the current key, version and value, or `None` at the end.
    #[inline]
    pub fn get_entry(&self) -> Option<Entry<'_>> {
        Some(self.header.as_ref()?.get_entry(&self.block))
    }

    /// Moves to the next entry in the direction of the scan. Does nothing at the end.
    #[inline]
    pub fn advance(&mut self) -> Result<(), ReadError> {
        if self.header.is_none() {
            return Ok(());
        }
        self.move_past(self.entry_index + usize::from(!self.reverse))
    }

    /// Moves to the first entry from `key` on, which is in the block at `extent` or adjacent to it.
    pub(crate) async fn seek(
        &mut self,
        extent: Extent,
        key: &[u8],
        includes_key: bool,
    ) -> Result<(), ReadError> {
        self.reader.prefetch_cache_entry(extent);
        yield_after_prefetch().await;
        self.load_block(extent)?;
        let block = Block::new(&self.block);
        let ties = block.find_ties(key);
        let boundary = if self.reverse { ties.end } else { ties.start };
        defer_prefetch(block.get_scan_bytes(boundary, self.reverse));
        yield_after_prefetch().await;
        self.move_past(block.count_in_ties(ties, key, includes_key == self.reverse))
    }

    /// Moves to the first entry beyond the boundary that follows `entry_count` entries of the block.
    #[inline]
    fn move_past(&mut self, entry_count: usize) -> Result<(), ReadError> {
        let block = Block::new(&self.block);
        self.entry_index = entry_count.wrapping_sub(self.reverse.into());
        if self.entry_index >= block.get_entry_count() {
            return self.move_to_adjacent_block();
        }
        self.header = Some(block.get_entry_header(self.entry_index));
        Ok(())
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
        (extent.page_count > 0 && extent.first_page < self.reader.footer.data_page_count)
            .then_some(extent)
    }

    fn move_to_adjacent_block(&mut self) -> Result<(), ReadError> {
        self.header = None;
        let Some(extent) = self.find_adjacent_block() else {
            return Ok(());
        };
        self.load_block(extent)?;
        let block = Block::new(&self.block);
        let entry_count = if self.reverse {
            block.get_entry_count()
        } else {
            0
        };
        if self.window.is_none() {
            defer_prefetch(block.get_scan_bytes(entry_count, self.reverse));
            if let Some(extent) = self.find_adjacent_block() {
                self.reader.prefetch_cache_entry(extent);
            }
            issue_deferred_prefetches();
        }
        self.move_past(entry_count)
    }

    fn load_block(&mut self, extent: Extent) -> Result<(), ReadError> {
        // Releases the window's buffer for reuse.
        self.block = Bytes::new();
        self.block = match &mut self.window {
            Some(window) => window.read_extent(self.reader, extent.first_page)?,
            None => self.reader.read_cached_extent(extent, self.mode)?,
        };
        self.block_page = extent.first_page;
        Ok(())
    }
}
