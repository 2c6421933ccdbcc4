//! Sequential reads, for compaction and verification.

use bytes::Bytes;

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
