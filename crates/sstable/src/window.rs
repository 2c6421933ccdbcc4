//! Sequential reads, for compaction and verification.

use std::sync::Arc;

use bytes::Bytes;
use waybill_vfs::{BULK_REQUEST_BYTES, File};

use crate::extent::{Extent, PAGE_BYTES};
use crate::reader::ExtentReader;
use crate::{IoMode, ReadError};

/// The size of a sequential read: 128 KiB, so that the inputs of a merge share the L2 cache.
const WINDOW_PAGE_COUNT: u32 = 32;
/// Sequential reads keep between one and two times this many pages in flight: 1 MiB.
const READ_AHEAD_PAGE_COUNT: u32 = 256;

/// Reads extents in ascending order through one reused buffer, bypassing the block cache.
#[derive(Debug, Default)]
pub struct ReadWindow {
    bytes: Bytes,
    pages: Extent,
    read_ahead_end_page: u32,
    direct_file: Option<Arc<dyn File>>,
}

impl ReadWindow {
    /// Creates a window that reads `direct_file` in bulk requests, bypassing the page cache too.
    pub fn with_direct_file(direct_file: Arc<dyn File>) -> Self {
        Self {
            direct_file: Some(direct_file),
            ..Self::default()
        }
    }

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
            let remaining_page_count = reader.footer.layout.page_count - pages.first_page;
            let window_page_count = match self.direct_file {
                Some(_) => (BULK_REQUEST_BYTES / PAGE_BYTES) as u32,
                None => WINDOW_PAGE_COUNT,
            };
            let page_count = pages
                .page_count
                .max(window_page_count)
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
        if let Some(file) = &self.direct_file {
            self.bytes = reader.descriptor.read_direct_pages(file.as_ref(), pages)?;
            self.pages = pages;
            return Ok(());
        }
        // The descriptor is shared with point lookups, so the kernel's read-ahead is disabled.
        let ahead_page = self.read_ahead_end_page.max(pages.get_end_page());
        if ahead_page
            < reader
                .footer
                .layout
                .page_count
                .min(pages.get_end_page() + READ_AHEAD_PAGE_COUNT)
        {
            reader
                .descriptor
                .read_ahead(ahead_page, READ_AHEAD_PAGE_COUNT)?;
            self.read_ahead_end_page = ahead_page + READ_AHEAD_PAGE_COUNT;
        }
        let mut buffer = Vec::from(std::mem::take(&mut self.bytes));
        self.pages = Extent::default();
        reader
            .descriptor
            .read_pages(&mut buffer, pages, IoMode::Blocking)?;
        self.bytes = buffer.into();
        self.pages = pages;
        Ok(())
    }
}
