//! The index or the filter of a file, pinned in memory while the budget allows.
//!
//! Reading a pinned extent takes no lock and changes no reference count. Memory is reserved for a
//! whole section at once, but each extent is loaded on first use, so no read pays for more.
//! A filter that is loaded before its first use is contiguous, which saves each probe a CPU cache miss.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;

use crate::cache::Reservation;
use crate::extent::{self, Extent, PAGE_BYTES};
use crate::reader::ExtentReader;
use crate::{IoMode, ReadError};

type Slot = OnceLock<Bytes>;

#[derive(Debug)]
enum PinnedPages {
    /// One slot per page; an extent occupies the slot of its first page.
    Slots(Box<[Slot]>),
    /// All extents, each of one page.
    Contiguous(Bytes),
}

#[derive(Debug)]
pub struct Section {
    pages: Range<u32>,
    pinned: OnceLock<(PinnedPages, Reservation)>,
}

impl Section {
    pub fn new(pages: Range<u32>) -> Self {
        Self {
            pages,
            pinned: OnceLock::new(),
        }
    }

    #[inline]
    pub fn get_page_count(&self) -> u32 {
        self.pages.end - self.pages.start
    }

    /// Returns the location of the page at `page_index` of the section.
    #[inline]
    pub fn get_page(&self, page_index: u32) -> Extent {
        Extent::from_page(self.pages.start + page_index)
    }

    /// Returns the extent at `page_index` of the section if it is pinned and loaded.
    #[inline]
    pub fn get_pinned_extent(&self, page_index: u32) -> Option<&[u8]> {
        match &self.pinned.get()?.0 {
            PinnedPages::Slots(slots) => slots[page_index as usize].get().map(|bytes| &bytes[..]),
            PinnedPages::Contiguous(bytes) => {
                Some(&bytes[page_index as usize * PAGE_BYTES..][..PAGE_BYTES])
            }
        }
    }

    /// Returns `extent`, pinning it or else passing it through the evicting cache.
    pub fn read_extent(
        &self,
        reader: &ExtentReader,
        extent: Extent,
        mode: IoMode,
    ) -> Result<Cow<'_, Bytes>, ReadError> {
        let page_index = (extent.first_page - self.pages.start) as usize;
        let slot = match self.try_pin(reader) {
            None => return reader.read_cached_extent(extent, mode).map(Cow::Owned),
            Some(PinnedPages::Slots(slots)) => &slots[page_index],
            Some(PinnedPages::Contiguous(bytes)) => {
                let start = page_index * PAGE_BYTES;
                return Ok(Cow::Owned(bytes.slice(start..start + PAGE_BYTES)));
            }
        };
        if let Some(bytes) = slot.get() {
            return Ok(Cow::Borrowed(bytes));
        }
        // The read precedes the initialization, so that no thread waits for another's I/O.
        let bytes = reader.read_extent(extent, mode)?;
        Ok(Cow::Borrowed(slot.get_or_init(|| bytes)))
    }

    /// As [`Self::load_extents`], for a section whose extents all have one page.
    pub fn load_pages(&self, reader: &ExtentReader) -> Result<(), ReadError> {
        if self.pinned.get().is_none()
            && let Some(reservation) = self.try_reserve(reader)
        {
            (reader.descriptor).read_ahead(self.pages.start, self.get_page_count())?;
            let mut bytes = Vec::with_capacity(self.pages.len() * PAGE_BYTES);
            for page in self.pages.clone().map(Extent::from_page) {
                bytes.extend_from_slice(&reader.read_extent(page, IoMode::Blocking)?);
            }
            let pages = PinnedPages::Contiguous(bytes.into());
            if self.pinned.set((pages, reservation)).is_ok() {
                return Ok(());
            }
        }
        self.load_extents(reader)
    }

    /// Loads every extent if the section can be pinned.
    pub fn load_extents(&self, reader: &ExtentReader) -> Result<(), ReadError> {
        if self.pages.is_empty() || self.try_pin(reader).is_none() {
            return Ok(());
        }
        reader
            .descriptor
            .read_ahead(self.pages.start, self.get_page_count())?;
        let mut page = self.pages.start;
        while page < self.pages.end {
            let bytes = self.read_extent(reader, Extent::from_page(page), IoMode::Blocking)?;
            page += extent::get_page_count(&bytes);
        }
        Ok(())
    }

    #[inline]
    fn try_pin(&self, reader: &ExtentReader) -> Option<&PinnedPages> {
        if let Some((pages, _)) = self.pinned.get() {
            return Some(pages);
        }
        let reservation = self.try_reserve(reader)?;
        let create_slots = || PinnedPages::Slots(self.pages.clone().map(|_| Slot::new()).collect());
        Some(&self.pinned.get_or_init(|| (create_slots(), reservation)).0)
    }

    fn try_reserve(&self, reader: &ExtentReader) -> Option<Reservation> {
        let length = self.pages.len() * (PAGE_BYTES + size_of::<Slot>());
        reader.descriptor.cache.try_reserve(length as u64)
    }
}
