//! Lookups in one open file.

use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use waybill_entry::EntryValue;
use waybill_prefetch::defer_prefetch;
use waybill_vfs::{Advice, OpenMode, SharedFileSystem, StorageError};

use crate::block::{Block, KeyBuffer, Record, Search};
use crate::compression::SymbolTable;
use crate::cursor::Cursor;
use crate::descriptor::Descriptor;
use crate::extent::{self, Extent, PAGE_BYTES};
use crate::filter::Probe;
use crate::footer::{Footer, extend_digest, get_footer_range};
use crate::index::Candidates;
use crate::reader::ExtentReader;
use crate::salvage::{Losses, salvage_entries};
use crate::section::Section;
use crate::window::ReadWindow;
use crate::{BlockCache, FilterLine, HashedKey, IoMode, ReadError, SstableInfo, ValueValidator};
use waybill_prefetch::interleave::{run_to_completion, yield_after_prefetch};

/// The header and the restarts of an index block with short separators.
const INDEX_PREFETCH_BYTES: usize = 768;
/// The start of a value that is decoded. The CPU prefetches the rest by itself.
const PREFETCHED_VALUE_BYTES: usize = 256;

/// The most that [`Sstable::request_scan_blocks`] reads ahead: 32 KiB take little longer than 4.
const MAX_READ_AHEAD_PAGE_COUNT: u64 = 7;
/// The most that [`Sstable::read_scan_ahead`] reads ahead: 1 MiB. The cursor continues from there.
const MAX_LONG_SCAN_PAGE_COUNT: u64 = 256;

/// An open file. Dropping it releases its share of the [`BlockCache`].
///
/// The file must stay at its path until then, because its descriptor may be closed and reopened.
#[derive(Debug)]
pub struct Sstable {
    filter: Section,
    index: Section,
    reader: ExtentReader,
}

/// The entry of a key. It can keep its block in memory.
#[derive(Clone, Debug)]
pub struct StoredValue {
    version: u64,
    value: EntryValue<Bytes>,
}

impl StoredValue {
    /// Returns the version of the entry.
    #[inline]
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the row, operand or tombstone.
    #[inline]
    pub fn get_value(&self) -> EntryValue<&[u8]> {
        self.value.as_ref().map(|bytes| &bytes[..])
    }
}

impl Sstable {
    /// Opens the file that `info` describes, reading only its footer. A missing, truncated or
    /// different file is [`StorageError::Corrupt`].
    pub fn open(
        file_system: &SharedFileSystem,
        path: &Path,
        info: SstableInfo,
        cache: &Arc<BlockCache>,
    ) -> Result<Self, StorageError> {
        let (descriptor, footer) = Descriptor::open(file_system, path, info, cache)?;
        Ok(Self::new(descriptor, footer))
    }

    /// Stands for a file that [`Self::open`] has found corrupt. Every read of its keys fails so too.
    pub fn open_unreadable(
        file_system: &SharedFileSystem,
        path: &Path,
        info: SstableInfo,
        cache: &Arc<BlockCache>,
    ) -> Self {
        let descriptor = Descriptor::without_file(file_system, path, info, cache);
        Self::new(descriptor, Footer::create_substitute())
    }

    fn new(descriptor: Descriptor, footer: Footer) -> Self {
        Self {
            filter: Section::new(footer.layout.get_filter_pages()),
            index: Section::new(footer.layout.get_index_pages()),
            reader: ExtentReader::new(descriptor, footer),
        }
    }

    /// Returns whether the footer is damaged, in a file that is not missing, truncated or another one.
    pub fn has_damaged_footer(&self) -> bool {
        self.reader.descriptor.has_damaged_footer()
    }

    /// Calls `visit` for each entry of the intact blocks, in key order, and returns what is lost.
    pub fn salvage(
        &self,
        visit: impl FnMut(&[u8], u64, EntryValue<&[u8]>) -> Result<(), StorageError>,
    ) -> Result<Losses, StorageError> {
        salvage_entries(&self.reader, visit)
    }

    /// Makes each read of a value that `validator` rejects fail as corruption. It must precede the first read.
    pub fn with_value_validator(mut self, validator: Option<Arc<dyn ValueValidator>>) -> Self {
        self.reader.value_validator = validator;
        self
    }

    /// Starts reading the footer of a file that is about to be opened, so that the reads of many
    /// files overlap. Errors are left to [`Self::open`].
    pub fn read_footer_ahead(file_system: &SharedFileSystem, path: &Path, info: &SstableInfo) {
        let offset = get_footer_range(info.length).start;
        let _ = (file_system.open(path, OpenMode::Read))
            .and_then(|file| file.advise(Advice::WillNeed, offset, info.length - offset));
    }

    /// Returns the symbols of the compressed values, if the file has any.
    pub fn get_symbol_table(&self) -> Option<&SymbolTable> {
        self.reader.footer.symbol_table.as_deref()
    }

    /// Returns the description that the file was opened with.
    #[inline]
    pub fn get_info(&self) -> &SstableInfo {
        &self.reader.descriptor.info
    }

    /// Returns the length of the index and the filter.
    pub fn get_index_bytes(&self) -> u64 {
        u64::from(self.index.get_page_count() + self.filter.get_page_count()) * PAGE_BYTES as u64
    }

    /// Defers the prefetch for a filter probe for `key`, a key or a prefix. Returns the line if it is
    /// pinned, which makes that probe much cheaper than [`Self::may_contain`].
    #[inline]
    pub fn prefetch_filter(&self, key: &HashedKey) -> Option<FilterLine<'_>> {
        let probe = self.get_probe(key);
        let Some(page) = self.filter.get_pinned_extent(probe.page_index) else {
            (self.reader).prefetch_cache_entry(self.filter.get_page(probe.page_index));
            return None;
        };
        let line = probe.get_line(page);
        defer_prefetch(&line.bytes[0]);
        Some(line)
    }

    /// Returns `false` only if the file has no entry for `key`.
    #[inline]
    pub fn may_contain(&self, key: &HashedKey, mode: IoMode) -> Result<bool, ReadError> {
        let probe = self.get_probe(key);
        if let Some(page) = self.filter.get_pinned_extent(probe.page_index) {
            return Ok(probe.get_line(page).admits_key());
        }
        let extent = self.filter.get_page(probe.page_index);
        let page = self.filter.read_extent(&self.reader, extent, mode)?;
        Ok(probe.get_line(&page).admits_key())
    }

    #[inline]
    fn get_probe(&self, key: &HashedKey) -> Probe {
        key.get_probe(
            self.filter.get_page_count(),
            self.reader.footer.omitted_keys.as_ref(),
        )
    }

    /// Returns `false` only if no key starts with `prefix`, which must come from `get_scan_prefix`
    /// of the [`crate::KeyPrefix`] that the file was built with.
    #[inline]
    pub fn may_contain_prefix(&self, prefix: &HashedKey, mode: IoMode) -> Result<bool, ReadError> {
        // Keys and prefixes share the filter, which also covers a key that equals its prefix.
        self.may_contain(prefix, mode)
    }

    /// Returns the entry of `key`, probing the filter first.
    #[inline]
    pub fn get(&self, key: &HashedKey, mode: IoMode) -> Result<Option<StoredValue>, ReadError> {
        if !self.may_contain(key, mode)? {
            return Ok(None);
        }
        run_to_completion(self.find_entry(key.get_bytes(), mode))
    }

    /// Returns a cursor at the first entry from `start` on, which is an upper bound if `reverse`.
    pub fn scan<'a>(
        &'a self,
        start: Bound<&[u8]>,
        reverse: bool,
        mode: IoMode<'a>,
    ) -> Result<Cursor<'a>, ReadError> {
        run_to_completion(self.seek(start, reverse, mode))
    }

    /// [`Self::scan`] as an [interleaved](waybill_prefetch::interleave) lookup.
    #[inline]
    pub fn seek<'a>(
        &'a self,
        start: Bound<&[u8]>,
        reverse: bool,
        mode: IoMode<'a>,
    ) -> impl Future<Output = Result<Cursor<'a>, ReadError>> {
        self.create_cursor(start, reverse, mode, None)
    }

    /// Follows a [`Self::seek`] that has failed with `WouldBlock`. Widens its read to the blocks that
    /// hold the first `entry_count` entries with `lower <= key < upper`, so that the scan waits for
    /// one request. An error recurs when the scan is repeated.
    pub fn request_scan_blocks(
        &self,
        range: (&[u8], Option<&[u8]>),
        reverse: bool,
        entry_count: usize,
        mode: IoMode,
    ) {
        let limits = (entry_count, MAX_READ_AHEAD_PAGE_COUNT);
        if let Some(pages) = self.find_scan_pages(range, reverse, limits, mode) {
            self.reader.request_pages(pages, mode);
        }
    }

    /// Precedes the blocking [`Self::seek`] of a long forward scan, and starts reading the blocks that
    /// hold its first `entry_count` entries. An error recurs in the scan.
    pub fn read_scan_ahead(&self, range: (&[u8], Option<&[u8]>), entry_count: usize, mode: IoMode) {
        let limits = (entry_count, MAX_LONG_SCAN_PAGE_COUNT);
        if let Some(pages) = self.find_scan_pages(range, false, limits, mode) {
            let _ = (self.reader.descriptor).read_ahead(pages.start, pages.end - pages.start);
        }
    }

    /// Estimates the pages of the first `entry_count` entries of a range, unless one block has all.
    fn find_scan_pages(
        &self,
        range: (&[u8], Option<&[u8]>),
        reverse: bool,
        (entry_count, max_further_page_count): (usize, u64),
        mode: IoMode,
    ) -> Option<Range<u32>> {
        let find_block = |is_last| self.find_boundary_block(range, is_last, mode);
        let (first, last) = find_block(false).zip(find_block(true))?;
        if first.first_page >= last.first_page {
            return None;
        }
        let data_page_count = u64::from(self.reader.footer.layout.data_page_count);
        let further_page_count = (entry_count.saturating_sub(1) as u64)
            .saturating_mul(data_page_count)
            .div_ceil(self.get_info().entry_count)
            .min(max_further_page_count) as u32;
        let (mut first_page, mut end_page) = (first.first_page, last.get_end_page());
        match reverse {
            true => first_page = first_page.max(last.first_page.saturating_sub(further_page_count)),
            false => end_page = end_page.min(first.get_end_page() + further_page_count),
        }
        Some(first_page..end_page)
    }

    /// Follows a move of `cursor` that has failed with `WouldBlock`. Returns whether the index shows
    /// that the missing block, and all beyond it, have no key with `lower <= key < upper`.
    pub fn has_passed_range(&self, cursor: &Cursor<'_>, range: (&[u8], Option<&[u8]>)) -> bool {
        let block = self.find_boundary_block(range, !cursor.reverse, IoMode::CacheOnly);
        block.is_some_and(|block| block.first_page == cursor.get_block_page())
    }

    /// Returns the first or the last block that can have a key of a range, if the index is readable.
    fn find_boundary_block(
        &self,
        (lower, upper): (&[u8], Option<&[u8]>),
        is_last: bool,
        mode: IoMode,
    ) -> Option<Extent> {
        let info = self.get_info();
        let (key, is_inclusive) = match (is_last, upper) {
            (false, _) => (lower.max(&info.first_key), true),
            (true, Some(upper)) => (upper, false),
            (true, None) => (&info.last_key[..], true),
        };
        let blocks = run_to_completion(self.find_data_blocks(key, is_inclusive, mode)).ok()??;
        Some(if is_last {
            blocks.last
        } else {
            blocks.get_first()
        })
    }

    /// Returns a blocking forward cursor that uses large reads and does not cache data blocks.
    pub fn scan_sequentially(&self, start: Bound<&[u8]>) -> Result<Cursor<'_>, ReadError> {
        run_to_completion(self.create_cursor(start, false, IoMode::Blocking, Some(Box::default())))
    }

    /// Reads and verifies every byte of the file, bypassing the block cache.
    pub fn verify(&self) -> Result<(), StorageError> {
        self.verify_through(ReadWindow::default())
    }

    /// As [`Self::verify`], in paced reads from the device that displace nothing in the page cache.
    pub fn scrub(&self) -> Result<(), StorageError> {
        let file = self.reader.descriptor.open_direct_file()?;
        self.verify_through(ReadWindow::with_direct_file(file))
    }

    fn verify_through(&self, mut window: ReadWindow) -> Result<(), StorageError> {
        self.reader.descriptor.reopen_file()?;
        let layout = &self.reader.footer.layout;
        let (mut page, mut digest) = (0, 0);
        let (mut last_key, mut previous_key) = (KeyBuffer::new(), Vec::new());
        while page < layout.page_count {
            let bytes = window
                .read_extent(&self.reader, page)
                .map_err(ReadError::into_storage_error)?;
            last_key[..].clone_into(&mut previous_key);
            let bytes = self.reader.decode_extent(bytes, page, &mut last_key)?;
            self.reader.validate_values(&bytes, page)?;
            if (1..layout.data_page_count).contains(&page) {
                let keys = [&previous_key, Block::new(&bytes).get_first_key()];
                self.reader.check_block_order(page, keys)?;
            }
            digest = extend_digest(digest, extent::get_checksum(&bytes));
            page += extent::get_page_count(&bytes);
        }
        if digest != layout.extent_digest {
            let reason = format!(
                "extent digest is {digest:#018x}, expected {:#018x}",
                layout.extent_digest
            );
            return Err(StorageError::corrupt(
                &self.reader.descriptor.path,
                0,
                reason,
            ));
        }
        Ok(())
    }

    /// Declares that the file stays on disk but is not read again. Where memory is scarce, its pages
    /// make room for those of live files. Elsewhere they stay, which makes overwriting it cheaper.
    pub fn evict_obsolete_pages(&self) {
        self.reader.descriptor.release_scarce_page_cache();
    }

    /// Returns about how much of the file's length belongs to the keys below `key`.
    pub fn estimate_offset(&self, key: &[u8]) -> Result<u64, ReadError> {
        let blocks = run_to_completion(self.find_data_blocks(key, true, IoMode::Blocking))?;
        let page = u64::from(blocks.map_or(0, |blocks| blocks.last.first_page));
        Ok(page * self.get_info().length
            / u64::from(self.reader.footer.layout.data_page_count.max(1)))
    }

    /// The inverse of [`Self::estimate_offset`]. Returns `None` unless an intact block of one page is there.
    pub fn estimate_key(&self, offset: u64) -> Option<Vec<u8>> {
        let data_page_count = u64::from(self.reader.footer.layout.data_page_count);
        let page = Some(offset * data_page_count / self.get_info().length)
            .filter(|&page| page < data_page_count)?;
        let (mut header, extent) = (Vec::new(), Extent::from_page(page as u32));
        (self
            .reader
            .descriptor
            .read_pages(&mut header, extent, IoMode::Blocking))
        .ok()?;
        let bytes = (extent::get_page_count(&header) == 1)
            .then(|| self.reader.read_extent(extent, IoMode::Blocking))?;
        Some(Block::new(&bytes.ok()?).get_first_key().to_vec())
    }

    /// Returns whether the page cache has the data page that `sample` selects, modulo their number.
    pub fn is_sample_cached(&self, sample: u64) -> bool {
        let page = sample % u64::from(self.reader.footer.layout.data_page_count.max(1));
        let (pages, descriptor) = (Extent::from_page(page as u32), &self.reader.descriptor);
        let result = descriptor.read_pages(&mut Vec::new(), pages, IoMode::CacheOnly);
        result.is_ok()
    }

    /// Evicts the data blocks from the page cache, but not the index and the filter.
    pub fn evict_data_pages(&self) {
        let length = Extent::from_page(self.reader.footer.layout.data_page_count).get_offset();
        self.reader.descriptor.evict_pages(length);
    }

    /// Loads the filter and the index, each only if the budget allows pinning it.
    pub fn load_index_and_filter(&self) -> Result<(), StorageError> {
        (self.filter.load_pages(&self.reader))
            .and_then(|()| self.index.load_extents(&self.reader))
            .map_err(ReadError::into_storage_error)
    }

    /// Returns the entry of `key` without probing the filter. See [`waybill_prefetch::interleave`].
    pub async fn find_entry(
        &self,
        key: &[u8],
        mode: IoMode<'_>,
    ) -> Result<Option<StoredValue>, ReadError> {
        let Some(blocks) = self.find_data_blocks(key, true, mode).await? else {
            return Ok(None);
        };
        self.reader.prefetch_cache_entry(blocks.last);
        yield_after_prefetch().await;
        let mut extent = blocks.last;
        let mut bytes = self.reader.read_cached_extent(extent, mode)?;
        if let Some(previous) = blocks.previous
            && key < Block::new(&bytes).get_first_key()
        {
            extent = previous;
            bytes = self.reader.read_cached_extent(extent, mode)?;
        }
        let found = find_last_record(&bytes, key, true, false).await;
        let Some((record, _)) = found.filter(|(_, search)| search.is_exact) else {
            return Ok(None);
        };
        let (range, mut value) = (record.get_value_range(), Vec::new());
        if record.is_compressed() || self.reader.value_validator.is_some() {
            defer_prefetch(&bytes[range.start..][..range.len().min(PREFETCHED_VALUE_BYTES)]);
            yield_after_prefetch().await;
        }
        (self.reader).decode_value((&bytes, extent.first_page), &record, &mut value)?;
        if record.is_compressed() {
            value.shrink_to(PAGE_BYTES);
            bytes = value.into();
        } else {
            bytes.truncate(range.end);
            bytes.advance(range.start);
        }
        Ok(Some(StoredValue {
            version: record.version,
            value: record.get_kind().map(|()| bytes),
        }))
    }

    /// Searches the index for the bounds that are below `key`, or equal if `is_inclusive`.
    async fn find_data_blocks(
        &self,
        key: &[u8],
        is_inclusive: bool,
        mode: IoMode<'_>,
    ) -> Result<Option<Candidates>, ReadError> {
        let layout = &self.reader.footer.layout;
        if layout.root.page_count == 0 {
            return Ok(None);
        }
        let mut blocks = Candidates::from(layout.root);
        while blocks.last.first_page >= layout.data_page_count {
            let bytes = self.index.read_extent(&self.reader, blocks.last, mode)?;
            let is_root = blocks.last == layout.root;
            if !is_root {
                defer_prefetch(&bytes[..bytes.len().min(INDEX_PREFETCH_BYTES)]);
                yield_after_prefetch().await;
            }
            let Some((record, search)) = find_last_record(&bytes, key, is_inclusive, is_root).await
            else {
                return Ok(None);
            };
            blocks = Candidates::from_record(&record, &search);
        }
        Ok(Some(blocks))
    }

    async fn create_cursor<'a>(
        &'a self,
        start: Bound<&[u8]>,
        reverse: bool,
        mode: IoMode<'a>,
        window: Option<Box<ReadWindow>>,
    ) -> Result<Cursor<'a>, ReadError> {
        let info = self.get_info();
        let (key, includes_key) = match start {
            Bound::Included(key) => (key, true),
            Bound::Excluded(key) => (key, false),
            Bound::Unbounded if reverse => (&info.last_key[..], true),
            Bound::Unbounded => (&[][..], true),
        };
        let mut cursor = Cursor::new(&self.reader, reverse, mode, window);
        if !reverse && (info.entry_count == 0 || key > &info.last_key[..]) {
            return Ok(cursor);
        }
        let blocks = self.find_data_blocks(key, includes_key || !reverse, mode);
        if let Some(blocks) = (blocks.await?).or((!reverse).then(|| Extent::from_page(0).into())) {
            cursor.seek(blocks, key, includes_key).await?;
        }
        Ok(cursor)
    }
}

/// Returns the last record of a block whose key is below `key`, or equal if `is_inclusive`, and
/// the finished search. The records are prefetched unless the block `is_in_cpu_cache`.
#[inline]
async fn find_last_record<'a>(
    bytes: &[u8],
    key: &'a [u8],
    is_inclusive: bool,
    is_in_cpu_cache: bool,
) -> Option<(Record, Search<'a>)> {
    let block = Block::new(bytes);
    let (mut search, groups) = block.begin_search(key, is_inclusive)?;
    if !is_in_cpu_cache {
        defer_prefetch(block.get_record_bytes(groups.clone()));
        yield_after_prefetch().await;
    }
    let group_index = block.find_group(search, groups);
    let record = block.find_last_record(&mut search, group_index);
    Some((record, search))
}
