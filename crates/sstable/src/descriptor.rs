//! Access to the bytes of a file within the descriptor budget.
//!
//! A file keeps its descriptor if the budget allows. Otherwise the descriptor lives in an evicting
//! cache, and each reopening checks that the path still names the same file.

use std::borrow::Cow;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use waybill_vfs::{
    Advice, File, IoContext, OpenMode, SharedFileSystem, StorageError, open_durable_file,
    read_durable_bytes, run_bulk_request, run_without_recording_misses,
};

use crate::cache::{BlockCache, FileId};
use crate::extent::{Extent, PAGE_BYTES};
use crate::footer::{Footer, compute_file_checksum, get_footer_range};
use crate::validation::validate_layout;
use crate::{IoMode, ReadError, SstableInfo};

#[derive(Debug)]
pub struct Descriptor {
    pub path: PathBuf,
    pub info: SstableInfo,
    pub cache: Arc<BlockCache>,
    pub file_id: FileId,
    file_system: SharedFileSystem,
    pinned_file: Option<Arc<dyn File>>,
    initial_miss_count: u64,
}

impl Descriptor {
    /// Opens the file that `info` describes, and returns its verified footer too.
    pub fn open(
        file_system: &SharedFileSystem,
        path: &Path,
        info: SstableInfo,
        cache: &Arc<BlockCache>,
    ) -> Result<(Self, Footer), StorageError> {
        let (file, footer) = open_file(file_system, path, &info)?;
        let mut descriptor = Self::without_file(file_system, path, info, cache);
        if cache.try_pin_descriptor() {
            descriptor.pinned_file = Some(file);
        } else {
            cache.descriptors.insert(descriptor.file_id, file);
        }
        Ok((descriptor, footer))
    }

    /// Returns a descriptor whose first read opens the file.
    pub fn without_file(
        file_system: &SharedFileSystem,
        path: &Path,
        info: SstableInfo,
        cache: &Arc<BlockCache>,
    ) -> Self {
        Self {
            path: path.to_owned(),
            info,
            cache: cache.clone(),
            file_id: cache.allocate_file_id(),
            file_system: file_system.clone(),
            pinned_file: None,
            initial_miss_count: cache.page_cache_miss_count.load(Relaxed),
        }
    }

    /// Returns the unverified bytes at `offsets` of the path, or none if they are unreadable.
    pub fn read_raw_bytes(&self, offsets: Range<u64>) -> Vec<u8> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        let result = (self.file_system.open(&self.path, OpenMode::Read))
            .and_then(|file| file.read_exact_at(&mut bytes, offsets.start));
        result.map_or(Vec::new(), |()| bytes)
    }

    /// Returns whether the path has the expected length, and no intact footer of any file.
    pub fn has_damaged_footer(&self) -> bool {
        let file = self.file_system.open(&self.path, OpenMode::Read);
        let bytes = self.read_raw_bytes(get_footer_range(self.info.length));
        (file.and_then(|file| file.get_length())).is_ok_and(|length| length == self.info.length)
            && Footer::decode(&bytes, &self.path, 0).is_err_and(|error| error.is_corruption())
    }

    /// Opens the path again and checks that it still names the same file.
    pub fn reopen_file(&self) -> Result<Arc<dyn File>, StorageError> {
        Ok(open_file(&self.file_system, &self.path, &self.info)?.0)
    }

    /// Opens the path for [`Self::read_direct_pages`].
    pub fn open_direct_file(&self) -> Result<Arc<dyn File>, StorageError> {
        open_durable_file(&*self.file_system, &self.path, OpenMode::ReadDirect)
    }

    /// Returns the unverified bytes of `pages` as the device has them, in one bulk request.
    pub fn read_direct_pages(&self, file: &dyn File, pages: Extent) -> Result<Bytes, StorageError> {
        let (offset, length) = (pages.get_offset(), pages.get_length());
        let mut buffer = vec![0; length + PAGE_BYTES];
        let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let aligned = &mut buffer[start..][..length];
        run_bulk_request(|| read_durable_bytes(file, &self.path, aligned, offset))?;
        Ok(Bytes::from(buffer).slice(start..start + length))
    }

    /// Starts reading `page_count` pages into the page cache.
    pub fn read_ahead(&self, first_page: u32, page_count: u32) -> Result<(), ReadError> {
        let pages = Extent {
            first_page,
            page_count,
        };
        let file = self.get_file(IoMode::Blocking)?;
        let result = file.advise(
            Advice::WillNeed,
            pages.get_offset(),
            pages.get_length() as u64,
        );
        Ok(result.context("read ahead in", &self.path)?)
    }

    /// Replaces the contents of `buffer` with the unverified bytes of `pages`.
    pub fn read_pages(
        &self,
        buffer: &mut Vec<u8>,
        pages: Extent,
        mode: IoMode,
    ) -> Result<(), ReadError> {
        let file = self.get_file(mode)?;
        let offset = pages.get_offset();
        buffer.reserve_exact(pages.get_length().saturating_sub(buffer.len()));
        buffer.resize(pages.get_length(), 0);
        if mode == IoMode::Blocking {
            return Ok(read_durable_bytes(&**file, &self.path, buffer, offset)?);
        }
        // The blocking read that follows an error tells whether it is damage.
        let mut read_cached = || file.try_read_cached_at(buffer, offset).unwrap_or(false);
        let is_complete = match self.pinned_file {
            Some(_) => read_cached(),
            // An evicted descriptor must close, so only a running thread may hold it.
            None => run_without_recording_misses(read_cached),
        };
        if is_complete {
            return Ok(());
        }
        self.cache.page_cache_miss_count.fetch_add(1, Relaxed);
        if mode == IoMode::ReadAhead {
            self.read_ahead(pages.first_page, pages.page_count)?;
        }
        Err(ReadError::WouldBlock)
    }

    /// Evicts the file from the page cache if any file has missed it since this one was opened.
    pub fn release_scarce_page_cache(&self) {
        if self.cache.page_cache_miss_count.load(Relaxed) > self.initial_miss_count {
            self.evict_pages(0);
        }
    }

    /// Evicts the first `length` bytes from the page cache, or the whole file if that is 0.
    pub fn evict_pages(&self, length: u64) {
        if let Ok(file) = self.get_file(IoMode::Blocking) {
            // A failure leaves the eviction to the kernel.
            let _ = file.advise(Advice::DontNeed, 0, length);
        }
    }

    fn get_file(&self, mode: IoMode) -> Result<Cow<'_, Arc<dyn File>>, ReadError> {
        if let Some(file) = &self.pinned_file {
            return Ok(Cow::Borrowed(file));
        }
        if let Some(file) = self.cache.descriptors.get(&self.file_id) {
            return Ok(Cow::Owned(file));
        }
        if mode == IoMode::CacheOnly {
            return Err(ReadError::WouldBlock);
        }
        let file = self.reopen_file()?;
        self.cache.descriptors.insert(self.file_id, file.clone());
        Ok(Cow::Owned(file))
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        if self.pinned_file.is_some() {
            self.cache.unpin_descriptor();
        } else {
            self.cache.descriptors.remove(&self.file_id);
        }
    }
}

fn open_file(
    file_system: &SharedFileSystem,
    path: &Path,
    info: &SstableInfo,
) -> Result<(Arc<dyn File>, Footer), StorageError> {
    let file = open_durable_file(&**file_system, path, OpenMode::Read)?;
    file.advise(Advice::RandomAccess, 0, 0)
        .context("configure", path)?;
    let footer = read_footer(file.as_ref(), path, info)?;
    Ok((file, footer))
}

fn read_footer(file: &dyn File, path: &Path, info: &SstableInfo) -> Result<Footer, StorageError> {
    let length = file.get_length().context("access", path)?;
    if length != info.length {
        let reason = format!("file length is {length}, expected {}", info.length);
        return Err(StorageError::corrupt(path, length.min(info.length), reason));
    }
    let offset = get_footer_range(length).start;
    let mut bytes = vec![0; (length - offset) as usize];
    read_durable_bytes(file, path, &mut bytes, offset)?;
    let footer = Footer::decode(&bytes, path, offset)?;
    let checksum = compute_file_checksum(&bytes);
    if checksum != info.checksum {
        let reason = format!(
            "file checksum is {checksum:#018x}, expected {:#018x}",
            info.checksum
        );
        return Err(StorageError::corrupt(path, offset, reason));
    }
    validate_layout(&footer.layout, info).map_err(|problem| {
        StorageError::corrupt(path, offset, format!("footer is invalid: {problem}"))
    })?;
    Ok(footer)
}
