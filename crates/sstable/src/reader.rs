//! Reads and verifies the extents of one file: singly through the cache, or in sequence past it.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use waybill_vfs::{Advice, File, IoContext, OpenMode, SharedFileSystem, StorageError};

use crate::cache::{BlockCache, CachedExtent, FileId};
use crate::experiment::Experiment;
use crate::extent::{self, Extent, PAGE_BYTES};
use crate::footer::{FOOTER_BYTES, Footer};
use crate::{IoMode, ReadError, SstableInfo};

/// The size of a sequential read: 128 KiB, so that the inputs of a merge share the L2 cache.
const WINDOW_PAGE_COUNT: u32 = 32;
/// Sequential reads keep between one and two times this many pages in flight: 1 MiB.
const READ_AHEAD_PAGE_COUNT: u32 = 256;

#[derive(Debug)]
pub struct ExtentReader {
    pub footer: Footer,
    pub cache: Arc<BlockCache>,
    pub path: PathBuf,
    pub info: SstableInfo,
    file_system: SharedFileSystem,
    file_id: FileId,
    miss_count: AtomicU64,
    /// One bit per page, set once the extent that starts there has been requested. It tells which
    /// extents to admit to the cache, and which to remove from it on drop.
    requested_pages: Box<[AtomicU64]>,
}

impl ExtentReader {
    pub fn open(
        file_system: &SharedFileSystem,
        path: &Path,
        info: SstableInfo,
        cache: &Arc<BlockCache>,
    ) -> Result<Self, StorageError> {
        let (file, footer) = open_file(file_system, path, &info)?;
        let file_id = cache.allocate_file_id();
        cache.descriptors.insert(file_id, file);
        Ok(Self {
            footer,
            cache: cache.clone(),
            path: path.to_owned(),
            info,
            file_system: file_system.clone(),
            file_id,
            miss_count: AtomicU64::new(0),
            requested_pages: (0..footer.page_count.div_ceil(64))
                .map(|_| AtomicU64::new(0))
                .collect(),
        })
    }

    /// Opens the path again and checks that it still names the same file.
    pub fn reopen_file(&self) -> Result<Arc<dyn File>, StorageError> {
        Ok(open_file(&self.file_system, &self.path, &self.info)?.0)
    }

    /// As `read_extent`, through the evicting cache.
    ///
    /// An extent is admitted on its second request. Most extents of a short-lived file are
    /// requested at most once, and the page cache holds them anyway.
    pub fn read_cached_extent(&self, extent: Extent, mode: IoMode) -> Result<Bytes, ReadError> {
        if Experiment::AdmitNone.is_enabled() {
            return self.read_extent(extent, mode);
        }
        let word = &self.requested_pages[extent.first_page as usize / 64];
        let mask = 1 << (extent.first_page % 64);
        if word.load(Relaxed) & mask == 0 {
            word.fetch_or(mask, Relaxed);
            if !Experiment::AdmitAll.is_enabled() {
                return self.read_extent(extent, mode);
            }
        }
        let key = (self.file_id, extent.first_page);
        if let Some(bytes) = self.cache.extents.get(&key) {
            return Ok(bytes.0);
        }
        let bytes = self.read_extent(extent, mode)?;
        if !Experiment::AdmitSampled.is_enabled()
            || self.miss_count.fetch_add(1, Relaxed).is_multiple_of(8)
        {
            self.cache.extents.insert(key, CachedExtent(bytes.clone()));
        }
        Ok(bytes)
    }

    /// Reads and verifies the extent at `extent.first_page`. A caller that does not know its
    /// page count passes 1, at the cost of a second read if the header states more.
    pub fn read_extent(&self, extent: Extent, mode: IoMode) -> Result<Bytes, ReadError> {
        let mut bytes = Vec::new();
        self.read_pages(&mut bytes, extent, mode)?;
        let stated = self.get_stated_extent(&bytes, extent.first_page)?;
        if stated != extent {
            self.read_pages(&mut bytes, stated, mode)?;
        }
        self.verify_checksum(&bytes, stated)?;
        Ok(bytes.into())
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

    fn get_file(&self, mode: IoMode) -> Result<Arc<dyn File>, ReadError> {
        if let Some(file) = self.cache.descriptors.get(&self.file_id) {
            return Ok(file);
        }
        if mode == IoMode::CacheOnly {
            return Err(ReadError::WouldBlock);
        }
        let file = self.reopen_file()?;
        self.cache.descriptors.insert(self.file_id, file.clone());
        Ok(file)
    }

    /// Replaces the contents of `buffer` with the unverified bytes of `pages`.
    fn read_pages(
        &self,
        buffer: &mut Vec<u8>,
        pages: Extent,
        mode: IoMode,
    ) -> Result<(), ReadError> {
        let file = self.get_file(mode)?;
        let offset = pages.get_offset();
        buffer.resize(pages.get_length(), 0);
        let result = match mode {
            IoMode::CacheOnly => file.try_read_cached_at(buffer, offset),
            IoMode::Blocking => file.read_exact_at(buffer, offset).map(|()| true),
        };
        let is_complete = classify_result(result, "read", &self.path, offset)?;
        is_complete.then_some(()).ok_or(ReadError::WouldBlock)
    }

    /// Returns the extent that an unverified `header` describes, if it is inside the file.
    fn get_stated_extent(&self, header: &[u8], first_page: u32) -> Result<Extent, StorageError> {
        let extent = Extent {
            first_page,
            page_count: extent::get_page_count(header),
        };
        if extent.page_count == 0 || extent.get_end_page() > self.footer.page_count {
            let reason = format!("extent has the invalid page count {}", extent.page_count);
            return Err(StorageError::corrupt(
                &self.path,
                extent.get_offset(),
                reason,
            ));
        }
        Ok(extent)
    }

    fn verify_checksum(&self, bytes: &[u8], extent: Extent) -> Result<(), StorageError> {
        let stored = extent::get_checksum(bytes);
        let computed = extent::compute_checksum(bytes, self.footer.salt, extent.first_page);
        if stored != computed {
            let reason = format!("extent checksum is {stored:#018x}, computed {computed:#018x}");
            return Err(StorageError::corrupt(
                &self.path,
                extent.get_offset(),
                reason,
            ));
        }
        Ok(())
    }
}

impl Drop for ExtentReader {
    fn drop(&mut self) {
        self.cache.descriptors.remove(&self.file_id);
        for (word, first_page) in self.requested_pages.iter_mut().zip((0..).step_by(64)) {
            let mut bits = *word.get_mut();
            while bits != 0 {
                self.cache
                    .extents
                    .remove(&(self.file_id, first_page + bits.trailing_zeros()));
                bits &= bits - 1;
            }
        }
    }
}

/// Reads extents in ascending order through one reused buffer, bypassing the block cache.
#[derive(Debug, Default)]
pub struct ReadWindow {
    bytes: Bytes,
    pages: Extent,
    read_ahead_end_page: u32,
}

impl ReadWindow {
    /// Returns the verified extent at `first_page`. The buffer is reused only if the caller has
    /// dropped the extents returned earlier.
    pub fn read_extent(
        &mut self,
        reader: &ExtentReader,
        first_page: u32,
    ) -> Result<Bytes, ReadError> {
        let header = self.get_pages(reader, Extent::from_page(first_page))?;
        let extent = reader.get_stated_extent(&header, first_page)?;
        drop(header);
        let bytes = self.get_pages(reader, extent)?;
        reader.verify_checksum(&bytes, extent)?;
        Ok(bytes)
    }

    fn get_pages(&mut self, reader: &ExtentReader, pages: Extent) -> Result<Bytes, ReadError> {
        if pages.get_end_page() > self.pages.get_end_page() {
            let remaining_page_count = reader.footer.page_count - pages.first_page;
            let page_count = pages
                .page_count
                .max(WINDOW_PAGE_COUNT)
                .min(remaining_page_count);
            self.move_to(
                reader,
                Extent {
                    page_count,
                    ..pages
                },
            )?;
        }
        let start = (pages.first_page - self.pages.first_page) as usize * PAGE_BYTES;
        Ok(self.bytes.slice(start..start + pages.get_length()))
    }

    fn move_to(&mut self, reader: &ExtentReader, pages: Extent) -> Result<(), ReadError> {
        // The descriptor is shared with point lookups, so the kernel's read-ahead is disabled.
        let ahead_page = self.read_ahead_end_page.max(pages.get_end_page());
        if ahead_page
            < reader
                .footer
                .page_count
                .min(pages.get_end_page() + READ_AHEAD_PAGE_COUNT)
        {
            reader.read_ahead(ahead_page, READ_AHEAD_PAGE_COUNT)?;
            self.read_ahead_end_page = ahead_page + READ_AHEAD_PAGE_COUNT;
        }
        let mut buffer = Vec::from(std::mem::take(&mut self.bytes));
        self.pages = Extent::default();
        reader.read_pages(&mut buffer, pages, IoMode::Blocking)?;
        self.bytes = buffer.into();
        self.pages = pages;
        Ok(())
    }
}

fn open_file(
    file_system: &SharedFileSystem,
    path: &Path,
    info: &SstableInfo,
) -> Result<(Arc<dyn File>, Footer), StorageError> {
    let file = classify_result(file_system.open(path, OpenMode::Read), "open", path, 0)?;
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
    let offset = length.saturating_sub(FOOTER_BYTES as u64);
    let mut bytes = [0; FOOTER_BYTES];
    classify_result(file.read_exact_at(&mut bytes, offset), "read", path, offset)?;
    let footer = Footer::decode(&bytes, path, offset)?;
    let checksum = footer.compute_file_checksum();
    if checksum != info.checksum {
        let reason = format!(
            "file checksum is {checksum:#018x}, expected {:#018x}",
            info.checksum
        );
        return Err(StorageError::corrupt(path, offset, reason));
    }
    Ok(footer)
}

/// A finished file was synced, so absent bytes are corruption rather than an I/O error.
fn classify_result<T>(
    result: io::Result<T>,
    operation: &'static str,
    path: &Path,
    offset: u64,
) -> Result<T, StorageError> {
    match result.as_ref().map_err(io::Error::kind) {
        Err(ErrorKind::NotFound) => Err(StorageError::corrupt(path, offset, "file is missing")),
        Err(ErrorKind::UnexpectedEof) => {
            Err(StorageError::corrupt(path, offset, "file is truncated"))
        }
        _ => result.context(operation, path),
    }
}
