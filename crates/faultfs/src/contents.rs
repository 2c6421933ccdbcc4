//! A sparse byte array whose pages are shared copy-on-write.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub const PAGE_BYTES: usize = waybill_vfs::BLOCK_SIZE_BYTES;

static ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// One version of a page. `None` is a page of zeros.
#[derive(Clone, Default)]
pub struct Page(Option<Arc<[u8]>>);

impl Page {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or(&ZERO_PAGE)
    }

    fn as_bytes_mut(&mut self) -> &mut [u8] {
        Arc::make_mut(self.0.get_or_insert_with(|| ZERO_PAGE[..].into()))
    }

    pub fn write_at(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        if self.as_bytes()[range.clone()] == *bytes {
            return;
        }
        if bytes.len() == PAGE_BYTES {
            self.0 = (bytes != ZERO_PAGE).then(|| bytes.into());
        } else {
            self.as_bytes_mut()[range].copy_from_slice(bytes);
        }
    }

    pub fn flip_bit(&mut self, bit_index: usize) {
        self.as_bytes_mut()[bit_index / 8] ^= 1 << (bit_index % 8);
    }
}

/// Splits a byte range into page indexes and the ranges within those pages.
pub fn split_into_pages(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let page_bytes = PAGE_BYTES as u64;
    (range.start / page_bytes..range.end.div_ceil(page_bytes)).map(move |page_index| {
        let page_start = page_index * page_bytes;
        let start = range.start.saturating_sub(page_start);
        let end = (range.end - page_start).min(page_bytes);
        (page_index, start as usize..end as usize)
    })
}

/// The bytes of a file. Absent pages are zeros.
#[derive(Clone, Default)]
pub struct Contents {
    pub length: u64,
    pages: BTreeMap<u64, Page>,
}

impl Contents {
    /// Applies `update` to a page and returns its result.
    pub fn update_page<T>(&mut self, page_index: u64, update: impl FnOnce(&mut Page) -> T) -> T {
        let page = self.pages.entry(page_index).or_default();
        let result = update(page);
        if page.0.is_none() {
            self.pages.remove(&page_index);
        }
        result
    }

    /// Sets the length and zeroes all bytes after it.
    pub fn set_length(&mut self, length: u64) {
        self.length = length;
        let page_bytes = PAGE_BYTES as u64;
        self.pages.split_off(&length.div_ceil(page_bytes));
        if let Some(page) = self.pages.get_mut(&(length / page_bytes)) {
            let offset = (length % page_bytes) as usize;
            page.write_at(&ZERO_PAGE[offset..], offset);
        }
    }

    /// Fills `buffer` up to the end of the file and returns the byte count.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> usize {
        let start = offset.min(self.length);
        let end = self.length.min(start + buffer.len() as u64);
        let mut read_length = 0;
        for (page_index, range) in split_into_pages(start..end) {
            let page = self.pages.get(&page_index);
            let bytes = &page.map_or(&ZERO_PAGE[..], Page::as_bytes)[range];
            buffer[read_length..][..bytes.len()].copy_from_slice(bytes);
            read_length += bytes.len();
        }
        read_length
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.length as usize];
        self.read_at(&mut bytes, 0);
        bytes
    }
}
