//! The last bytes of a file, after its last whole page: a sealed record that locates its sections.
//!
//! ```text
//! salt: u64 | extent_digest: u64 | root extent: u64 | data_page_count: u32 | page_count: u32
//! | properties, postcard-encoded and absent in version 1
//! ```

use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};
use waybill_vfs::{SealedFormat, StorageError};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::compression::SymbolTable;
use crate::extent::{Extent, PAGE_BYTES, read_array};
use crate::omission::OmittedKeys;

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBSSTABL",
    version: 2,
};
const LAYOUT_BYTES: usize = 32;

/// Identifies and locates the extents of a file.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// Binds the checksums of the extents to this file.
    pub salt: u64,
    /// The checksums of all extents, folded in order with [`extend_digest`].
    pub extent_digest: u64,
    /// The last block: the root of the index, or the only data block. Empty without entries.
    pub root: Extent,
    pub data_page_count: u32,
    pub page_count: u32,
}

/// What a reader needs to interpret the extents.
#[derive(Default, Serialize, Deserialize)]
pub struct Properties {
    /// The substring of each code in compressed values.
    pub symbols: Vec<Vec<u8>>,
    pub omitted_keys: Option<OmittedKeys>,
}

#[derive(Debug)]
pub struct Footer {
    /// The format version of the file.
    pub version: u32,
    pub layout: Layout,
    /// Present if any value is compressed.
    pub symbol_table: Option<Box<SymbolTable>>,
    /// The keys that the filter represents by their prefixes.
    pub omitted_keys: Option<OmittedKeys>,
}

pub fn extend_digest(digest: u64, extent_checksum: u64) -> u64 {
    xxh3_64_with_seed(&extent_checksum.to_le_bytes(), digest)
}

/// Returns the offsets of the footer in a file of `file_length`.
pub fn get_footer_range(file_length: u64) -> Range<u64> {
    file_length - file_length % PAGE_BYTES as u64..file_length
}

/// Returns the value of [`crate::SstableInfo::checksum`].
pub fn compute_file_checksum(footer_bytes: &[u8]) -> u64 {
    xxh3_64(footer_bytes)
}

pub fn encode_footer(layout: Layout, properties: &Properties) -> Vec<u8> {
    let fields: [&[u8]; _] = [
        &layout.salt.to_le_bytes(),
        &layout.extent_digest.to_le_bytes(),
        &layout.root.encode().to_le_bytes(),
        &layout.data_page_count.to_le_bytes(),
        &layout.page_count.to_le_bytes(),
        &postcard::to_stdvec(properties).expect("properties are serializable"),
    ];
    let bytes = FORMAT.seal(&fields.concat());
    assert!(bytes.len() < PAGE_BYTES, "footer length is {}", bytes.len());
    bytes
}

impl Footer {
    /// Returns a substitute for an unreadable footer. It has one block and one filter page, which
    /// every lookup must read, and which never verify.
    pub fn create_substitute() -> Self {
        Self {
            version: FORMAT.version,
            layout: Layout {
                salt: 0,
                extent_digest: 0,
                root: Extent::from_page(0),
                data_page_count: 1,
                page_count: 2,
            },
            symbol_table: None,
            omitted_keys: None,
        }
    }

    pub fn decode(bytes: &[u8], path: &Path, offset: u64) -> Result<Self, StorageError> {
        let create_corruption =
            |reason: &str| StorageError::corrupt(path, offset, format!("footer {reason}"));
        let unsealed = FORMAT.unseal_any_version(bytes, path);
        let (version, contents) = unsealed.map_err(|error| match error {
            StorageError::Corrupt { reason, .. } => create_corruption(&reason),
            error => error,
        })?;
        let (layout, properties) = (contents.split_at_checked(LAYOUT_BYTES))
            .ok_or_else(|| create_corruption(&format!("has only {} bytes", contents.len())))?;
        let properties: Properties = match version {
            1 => Properties::default(),
            _ => postcard::from_bytes(properties)
                .map_err(|error| create_corruption(&format!("has invalid properties: {error}")))?,
        };
        Ok(Self {
            version,
            layout: Layout {
                salt: u64::from_le_bytes(read_array(layout, 0)),
                extent_digest: u64::from_le_bytes(read_array(layout, 8)),
                root: Extent::decode(u64::from_le_bytes(read_array(layout, 16))),
                data_page_count: u32::from_le_bytes(read_array(layout, 24)),
                page_count: u32::from_le_bytes(read_array(layout, 28)),
            },
            symbol_table: SymbolTable::from_symbols(&properties.symbols),
            omitted_keys: properties.omitted_keys,
        })
    }
}

impl Layout {
    pub fn get_index_pages(&self) -> Range<u32> {
        self.data_page_count..self.root.get_end_page()
    }

    pub fn get_filter_pages(&self) -> Range<u32> {
        self.root.get_end_page()..self.page_count
    }
}
