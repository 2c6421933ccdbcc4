//! Extents: runs of whole pages that are checksummed, read and cached as a unit.
//!
//! ```text
//! checksum: u64 | page_count: u16 | previous_page_count: u16 | payload, padded with zeros
//! ```
//!
//! Integers are little-endian. The two page counts link each extent to its neighbors, so a cursor
//! moves in either direction without the index. The checksum is the CRC-64/NVME of the other
//! bytes, XORed with a hash of the file's salt and the extent's first page: an intact extent of
//! another offset or file does not verify.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_BYTES: usize = waybill_vfs::BLOCK_SIZE_BYTES;
pub const HEADER_BYTES: usize = 12;
const PAGE_COUNT_OFFSET: usize = 8;
const PREVIOUS_PAGE_COUNT_OFFSET: usize = 10;

/// The location of an extent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    pub first_page: u32,
    pub page_count: u32,
}

impl Extent {
    /// Returns the extent that consists of `page` alone.
    pub fn from_page(page: u32) -> Self {
        Self {
            first_page: page,
            page_count: 1,
        }
    }

    pub fn decode(encoded: u64) -> Self {
        Self {
            first_page: encoded as u32,
            page_count: (encoded >> 32) as u32,
        }
    }

    pub fn encode(self) -> u64 {
        u64::from(self.page_count) << 32 | u64::from(self.first_page)
    }

    pub fn get_offset(self) -> u64 {
        u64::from(self.first_page) * PAGE_BYTES as u64
    }

    pub fn get_length(self) -> usize {
        self.page_count as usize * PAGE_BYTES
    }

    /// Returns the first page after the extent.
    pub fn get_end_page(self) -> u32 {
        self.first_page + self.page_count
    }
}

/// Returns the `N` bytes at `offset`.
#[inline]
pub fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..]
        .first_chunk()
        .expect("the field is inside the extent")
}

#[inline]
pub fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_le_bytes(read_array(bytes, offset))
}

pub fn get_checksum(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(read_array(bytes, 0))
}

pub fn get_page_count(bytes: &[u8]) -> u32 {
    read_u16(bytes, PAGE_COUNT_OFFSET).into()
}

pub fn get_previous_page_count(bytes: &[u8]) -> u32 {
    read_u16(bytes, PREVIOUS_PAGE_COUNT_OFFSET).into()
}

pub fn compute_checksum(bytes: &[u8], salt: u64, first_page: u32) -> u64 {
    crc_fast::crc64_nvme(&bytes[PAGE_COUNT_OFFSET..])
        ^ xxh3_64_with_seed(&first_page.to_le_bytes(), salt)
}

/// Fills in the header of `bytes`, the extent that follows `previous`, and returns its location.
pub fn write_header(bytes: &mut [u8], salt: u64, previous: Extent) -> Extent {
    let extent = Extent {
        first_page: previous.get_end_page(),
        page_count: (bytes.len() / PAGE_BYTES) as u32,
    };
    for (offset, page_count) in [
        (PAGE_COUNT_OFFSET, extent.page_count),
        (PREVIOUS_PAGE_COUNT_OFFSET, previous.page_count),
    ] {
        let page_count = u16::try_from(page_count).expect("MAX_VALUE_BYTES bounds page_count");
        bytes[offset..][..2].copy_from_slice(&page_count.to_le_bytes());
    }
    let checksum = compute_checksum(bytes, salt, extent.first_page);
    bytes[..PAGE_COUNT_OFFSET].copy_from_slice(&checksum.to_le_bytes());
    extent
}
