//! The last bytes of a file: a sealed record that locates its sections.
//!
//! ```text
//! salt: u64 | extent_digest: u64 | root extent: u64 | data_page_count: u32 | page_count: u32
//! ```

use std::ops::Range;
use std::path::Path;

use waybill_vfs::{SealedFormat, StorageError};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::extent::{Extent, read_array};

/// The format version of new files.
pub const FORMAT_VERSION: u32 = 2;
const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBSSTABL",
    version: FORMAT_VERSION,
};
const CONTENTS_BYTES: usize = 32;
/// The contents, with the magic, version and checksum of a sealed file.
pub const FOOTER_BYTES: usize = CONTENTS_BYTES + 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Footer {
    /// The format version of the file.
    pub version: u32,
    /// Binds the checksums of the extents to this file.
    pub salt: u64,
    /// The checksums of all extents, folded in order with [`extend_digest`].
    pub extent_digest: u64,
    /// The last block: the root of the index, or the only data block. Empty without entries.
    pub root: Extent,
    pub data_page_count: u32,
    pub page_count: u32,
}

pub fn extend_digest(digest: u64, extent_checksum: u64) -> u64 {
    xxh3_64_with_seed(&extent_checksum.to_le_bytes(), digest)
}

impl Footer {
    pub fn encode(&self) -> Vec<u8> {
        let fields: [&[u8]; _] = [
            &self.salt.to_le_bytes(),
            &self.extent_digest.to_le_bytes(),
            &self.root.encode().to_le_bytes(),
            &self.data_page_count.to_le_bytes(),
            &self.page_count.to_le_bytes(),
        ];
        let version = self.version;
        SealedFormat { version, ..FORMAT }.seal(&fields.concat())
    }

    pub fn decode(
        bytes: &[u8; FOOTER_BYTES],
        path: &Path,
        offset: u64,
    ) -> Result<Self, StorageError> {
        let unsealed = FORMAT.unseal_any_version(bytes, path);
        let (version, contents) = unsealed.map_err(|error| match error {
            StorageError::Corrupt { reason, .. } => {
                StorageError::corrupt(path, offset, format!("footer {reason}"))
            }
            error => error,
        })?;
        Ok(Self {
            version,
            salt: u64::from_le_bytes(read_array(contents, 0)),
            extent_digest: u64::from_le_bytes(read_array(contents, 8)),
            root: Extent::decode(u64::from_le_bytes(read_array(contents, 16))),
            data_page_count: u32::from_le_bytes(read_array(contents, 24)),
            page_count: u32::from_le_bytes(read_array(contents, 28)),
        })
    }

    /// Returns the value of [`crate::SstableInfo::checksum`].
    pub fn compute_file_checksum(&self) -> u64 {
        xxh3_64(&self.encode())
    }

    pub fn get_index_pages(&self) -> Range<u32> {
        self.data_page_count..self.root.get_end_page()
    }

    pub fn get_filter_pages(&self) -> Range<u32> {
        self.root.get_end_page()..self.page_count
    }
}
