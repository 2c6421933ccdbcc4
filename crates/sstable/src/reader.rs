//! Reads and verifies the extents of one file, directly or through the evicting cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use waybill_vfs::StorageError;

use crate::block::{Block, Group, KeyBuffer, Record, version_1};
use crate::compression::are_codes_valid;
use crate::descriptor::Descriptor;
use crate::extent::{self, Extent};
use crate::footer::Footer;
use crate::page_buffer::PageBuffer;
use crate::validation::{ValueValidator, require, validate_extent};
use crate::{IoMode, ReadError};

/// Copying and verifying more would occupy a latency-critical thread, even from the page cache.
const MAX_CACHE_ONLY_BYTES: usize = 128 << 10;

#[cold]
fn admits_large_block(mode: IoMode, pages: Extent) -> bool {
    match mode {
        IoMode::CacheOnly | IoMode::ReadAhead => false,
        IoMode::Blocking => true,
        IoMode::Reserved(reservation) => reservation.try_reserve_block(pages.get_length()),
    }
}

#[derive(Debug)]
pub struct ExtentReader {
    pub footer: Footer,
    pub descriptor: Descriptor,
    pub value_validator: Option<Arc<dyn ValueValidator>>,
    /// One bit per page, set once the extent that starts there has been admitted to the cache. It
    /// tells which extents to remove from it on drop.
    admitted_pages: Box<[AtomicU64]>,
}

impl ExtentReader {
    pub fn new(descriptor: Descriptor, footer: Footer) -> Self {
        let word_count = footer.layout.page_count.div_ceil(64);
        Self {
            footer,
            descriptor,
            value_validator: None,
            admitted_pages: (0..word_count).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    /// Defers the prefetch for a later `read_cached_extent`.
    #[inline]
    pub fn prefetch_cache_entry(&self, extent: Extent) {
        let Descriptor { cache, file_id, .. } = &self.descriptor;
        cache.extents.prefetch((*file_id, extent.first_page));
    }

    /// As `read_extent`, through the evicting cache.
    pub fn read_cached_extent(&self, extent: Extent, mode: IoMode) -> Result<Bytes, ReadError> {
        let Descriptor { cache, file_id, .. } = &self.descriptor;
        let key = (*file_id, extent.first_page);
        if let Some(bytes) = cache.extents.get(key) {
            return Ok(bytes);
        }
        let bytes = self.read_extent(extent, mode)?;
        if cache.extents.admit(key) {
            let word = &self.admitted_pages[extent.first_page as usize / 64];
            word.fetch_or(1 << (extent.first_page % 64), Relaxed);
            cache.extents.insert(key, bytes.clone());
        }
        Ok(bytes)
    }

    /// Reads and verifies the extent at `extent.first_page`. A caller that does not know its
    /// page count passes 1, at the cost of a second read if the header states more.
    pub fn read_extent(&self, extent: Extent, mode: IoMode) -> Result<Bytes, ReadError> {
        let mut buffer = PageBuffer::take_spare();
        let read_pages = |bytes: &mut Vec<u8>, pages: Extent| {
            if pages.get_length() > MAX_CACHE_ONLY_BYTES && !admits_large_block(mode, pages) {
                return Err(ReadError::WouldBlock);
            }
            self.descriptor.read_pages(bytes, pages, mode)
        };
        read_pages(&mut buffer.0, extent)?;
        let stated = self.get_stated_extent(&buffer.0, extent.first_page)?;
        if stated != extent {
            read_pages(&mut buffer.0, stated)?;
        }
        self.verify_checksum(&buffer.0, stated)?;
        Ok(self.decode_extent(
            buffer.into_bytes(),
            extent.first_page,
            &mut KeyBuffer::new(),
        )?)
    }

    /// Attempts to read `pages` without waiting, only for the sake of recording or starting a miss.
    pub fn request_pages(&self, pages: Range<u32>, mode: IoMode) {
        let pages = Extent {
            first_page: pages.start,
            page_count: pages.end - pages.start,
        };
        if pages.get_length() <= MAX_CACHE_ONLY_BYTES {
            let _ = self.descriptor.read_pages(&mut Vec::new(), pages, mode);
        }
    }

    /// Validates the layout of the extent `bytes`, whose checksum is verified, and returns it in the
    /// current format. If it is a block, its last key is left in `last_key`.
    pub fn decode_extent(
        &self,
        mut bytes: Bytes,
        first_page: u32,
        last_key: &mut KeyBuffer,
    ) -> Result<Bytes, StorageError> {
        let create_error = |problem| self.create_layout_error(first_page, problem);
        if self.footer.version == 1 && first_page < self.footer.layout.root.get_end_page() {
            bytes = version_1::convert_block(&bytes)
                .map_err(create_error)?
                .into();
        }
        let file = (&self.footer, &self.descriptor.info);
        validate_extent(&bytes, first_page, file, last_key).map_err(create_error)?;
        Ok(bytes)
    }

    /// Validates the value of `record`, which is in the data block `block` at `first_page`. If the
    /// value is compressed, it replaces the contents of `decompressed`. Every use of a value needs this.
    #[inline]
    pub fn decode_value(
        &self,
        (block, first_page): (&[u8], u32),
        record: &Record,
        decompressed: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        let create_error = |problem| self.create_layout_error(first_page, problem);
        let mut value = &block[record.get_value_range()];
        if record.is_compressed() {
            let symbol_table =
                (self.footer.symbol_table.as_ref()).filter(|_| are_codes_valid(value));
            symbol_table
                .ok_or_else(|| create_error("a compressed value is invalid"))?
                .decompress_value(value, decompressed);
            value = decompressed;
        }
        let is_valid = (self.value_validator.as_ref())
            .is_none_or(|validator| validator.is_valid(record.get_kind().map(|()| value)));
        require(is_valid, "a row has an invalid encoding").map_err(create_error)
    }

    /// Validates all values of the decoded extent `bytes` at `first_page`, if it is a data block.
    pub fn validate_values(&self, bytes: &[u8], first_page: u32) -> Result<(), StorageError> {
        if first_page >= self.footer.layout.data_page_count {
            return Ok(());
        }
        let (block, mut group, mut decompressed) = (Block::new(bytes), Group::new(), Vec::new());
        (0..block.get_group_count()).try_for_each(|group_index| {
            block.read_group(group_index, &mut group);
            (group.iter()).try_for_each(|record| {
                self.decode_value((bytes, first_page), record, &mut decompressed)
            })
        })
    }

    /// Checks the last key of a data block against the first key of the next. One is at `first_page`.
    pub fn check_block_order(
        &self,
        first_page: u32,
        [last_key, next_key]: [&[u8]; 2],
    ) -> Result<(), StorageError> {
        require(
            last_key < next_key,
            "its keys overlap those of an adjacent block",
        )
        .map_err(|problem| self.create_layout_error(first_page, problem))
    }

    #[cold]
    fn create_layout_error(&self, first_page: u32, problem: &str) -> StorageError {
        self.create_corruption(
            Extent::from_page(first_page),
            format!("extent is invalid: {problem}"),
        )
    }

    /// Returns the extent that an unverified `header` describes, if it is inside the file.
    pub fn get_stated_extent(
        &self,
        header: &[u8],
        first_page: u32,
    ) -> Result<Extent, StorageError> {
        let extent = Extent {
            first_page,
            page_count: extent::get_page_count(header),
        };
        if extent.page_count == 0 || extent.get_end_page() > self.footer.layout.page_count {
            let reason = format!("extent has the invalid page count {}", extent.page_count);
            return Err(self.create_corruption(extent, reason));
        }
        Ok(extent)
    }

    pub fn verify_checksum(&self, bytes: &[u8], extent: Extent) -> Result<(), StorageError> {
        let stored = extent::get_checksum(bytes);
        let computed = extent::compute_checksum(bytes, self.footer.layout.salt, extent.first_page);
        if stored != computed {
            let reason = format!("extent checksum is {stored:#018x}, computed {computed:#018x}");
            return Err(self.create_corruption(extent, reason));
        }
        Ok(())
    }

    fn create_corruption(&self, extent: Extent, reason: String) -> StorageError {
        StorageError::corrupt(&self.descriptor.path, extent.get_offset(), reason)
    }
}

impl Drop for ExtentReader {
    fn drop(&mut self) {
        let Descriptor { cache, file_id, .. } = &self.descriptor;
        for (word, first_page) in self.admitted_pages.iter_mut().zip((0..).step_by(64)) {
            let mut bits = *word.get_mut();
            while bits != 0 {
                cache
                    .extents
                    .remove((*file_id, first_page + bits.trailing_zeros()));
                bits &= bits - 1;
            }
        }
    }
}
