//! Immutable sorted files that hold one version per key, and the cache that they share.
//!
//! ```text
//! data blocks | index blocks, level by level, root last | filter pages | footer
//! ```
//!
//! Everything before the footer is a sequence of checksummed extents of whole 4 KiB pages, so a
//! cold lookup reads one page of the device for each extent that it visits.
//!
//! Invariants:
//! - The checksum and the layout of an extent are verified each time that it is read from the file,
//!   and trusted afterwards. A value is validated each time that it is returned.
//! - The manifest's [`SstableInfo`] identifies the footer, and the footer every extent.
//! - The extents and the descriptors that open files retain are charged to their [`BlockCache`].
//!
//! `journal/table-format.md` and `journal/packed-entries.md` have the alternatives and their
//! measurements.

mod block;
mod builder;
mod cache;
mod compression;
mod cursor;
mod descriptor;
#[doc(hidden)]
pub mod extent;
mod extent_cache;
mod filter;
#[doc(hidden)]
pub mod footer;
mod index;
mod key_prefix;
mod omission;
mod page_buffer;
mod reader;
mod salvage;
mod section;
mod sstable;
mod validation;
mod window;
mod writer;

use serde::{Deserialize, Serialize};
use waybill_vfs::StorageError;

pub use crate::block::get_common_length;
pub use builder::SstableBuilder;
pub use cache::{BlockCache, DEFAULT_DESCRIPTOR_LIMIT};
pub use compression::{Codes, SymbolTable};
pub use cursor::Cursor;
pub use filter::{FilterLine, HashedKey};
pub use key_prefix::KeyPrefix;
pub use salvage::Losses;
pub use sstable::{Sstable, StoredValue};
pub use validation::ValueValidator;

/// The maximum length of a key.
pub const MAX_KEY_BYTES: usize = 4096;

/// The maximum length of a value.
pub const MAX_VALUE_BYTES: usize = 16 << 20;

/// The description of a finished file, which the manifest stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SstableInfo {
    /// The length of the file in bytes.
    pub length: u64,
    /// Identifies the contents of the file.
    pub checksum: u64,
    /// The number of entries, including tombstones.
    pub entry_count: u64,
    /// The number of entries without a value.
    pub tombstone_count: u64,
    /// The smallest key; empty if the file has no entries.
    pub first_key: Vec<u8>,
    /// The largest key; empty if the file has no entries.
    pub last_key: Vec<u8>,
}

/// Whether a read may wait for the device.
///
/// Modes are equal if they wait alike, so `Reserved` equals `Blocking`.
#[derive(Clone, Copy, Debug)]
pub enum IoMode<'a> {
    /// Uses only the block cache and small reads from the page cache, or fails with
    /// [`ReadError::WouldBlock`].
    CacheOnly,
    /// As `CacheOnly`, but starts the missing read, so that a later `Blocking` one waits less.
    /// Starting it can block on a busy device.
    ReadAhead,
    /// Reads from the device if necessary.
    Blocking,
    /// As `Blocking`, but fails with [`ReadError::WouldBlock`] if the reservation refuses a large block.
    /// The outer reference keeps the mode in two registers.
    Reserved(&'a &'a dyn BlockReservation),
}

impl PartialEq for IoMode<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        matches!(
            (self, other),
            (Self::CacheOnly, Self::CacheOnly)
                | (Self::ReadAhead, Self::ReadAhead)
                | (
                    Self::Blocking | Self::Reserved(_),
                    Self::Blocking | Self::Reserved(_)
                )
        )
    }
}

/// Accounts for the large blocks that one operation loads.
pub trait BlockReservation: std::fmt::Debug + Sync {
    /// Precedes the allocation of a block of `length` bytes. Returns whether there is memory for it.
    fn try_reserve_block(&self, length: usize) -> bool;
}

/// A failed read.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    /// The read must be repeated with [`IoMode::Blocking`].
    #[error("the data is not cached and the I/O mode forbids waiting for it")]
    WouldBlock,
    /// The file is unreadable or damaged.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl ReadError {
    /// Returns the cause of a failed [`IoMode::Blocking`] read.
    ///
    /// # Panics
    /// If the error is [`ReadError::WouldBlock`].
    pub fn into_storage_error(self) -> StorageError {
        match self {
            Self::Storage(error) => error,
            Self::WouldBlock => panic!("a blocking read returned WouldBlock"),
        }
    }
}
