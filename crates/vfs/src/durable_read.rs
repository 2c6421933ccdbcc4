//! Reads of synced data, for which an absent file, absent bytes and an unreadable block are damage.
//!
//! A device with a bad sector, or a file system that verifies its own checksums, fails the read
//! instead of returning wrong bytes. A block counts as unreadable if each retry of it fails too,
//! and the file is otherwise accessible. Any other failure says nothing about the data.

use std::fmt;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use rustix::io::Errno;

use crate::{BLOCK_SIZE_BYTES, File, FileSystem, IoContext, OpenMode, StorageError};

/// Direct I/O reports a bad sector as `ENODATA`, and a failed integrity check as `EILSEQ`.
const MEDIUM_ERRORS: [Errno; 5] = [
    Errno::IO,
    Errno::NODATA,
    Errno::ILSEQ,
    Errno::BADMSG,
    Errno::UCLEAN,
];

/// A block that the file system repeatedly fails to read.
#[derive(Debug)]
pub struct UnreadableBlock {
    /// The file offset of the block.
    pub offset: u64,
    cause: io::Error,
}

impl fmt::Display for UnreadableBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offset, cause } = self;
        write!(
            formatter,
            "the block at offset {offset} is unreadable: {cause}"
        )
    }
}

/// Opens a file whose name was made durable.
pub fn open_durable_file(
    file_system: &dyn FileSystem,
    path: &Path,
    mode: OpenMode,
) -> Result<Arc<dyn File>, StorageError> {
    match file_system.open(path, mode) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err(StorageError::corrupt(path, 0, "the file is missing"))
        }
        result => result.context("open", path),
    }
}

/// Fills `buffer` with the synced bytes at `offset` of `file`, which is open at `path`.
pub fn read_durable_bytes(
    file: &dyn File,
    path: &Path,
    buffer: &mut [u8],
    offset: u64,
) -> Result<(), StorageError> {
    match read_or_zero_blocks(file, buffer, offset) {
        Ok(None) => Ok(()),
        Ok(Some(block)) => Err(StorageError::corrupt(path, block.offset, block.to_string())),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(StorageError::corrupt(path, offset, "the file is truncated"))
        }
        Err(error) => Err(error).context("read", path),
    }
}

/// Fills `buffer` from `offset`, with zeros in place of unreadable blocks, and returns the first of
/// those. For callers whose checksums decide whether they needed the block.
pub fn read_or_zero_blocks(
    file: &dyn File,
    buffer: &mut [u8],
    offset: u64,
) -> io::Result<Option<UnreadableBlock>> {
    let error = match file.read_exact_at(buffer, offset) {
        Err(error) if is_medium_error(&error) => error,
        result => return result.map(|()| None),
    };
    let head_length = (offset.next_multiple_of(BLOCK_SIZE_BYTES as u64) - offset) as usize;
    let (head, rest) = buffer.split_at_mut(head_length.min(buffer.len()));
    let blocks = [head].into_iter().chain(rest.chunks_mut(BLOCK_SIZE_BYTES));
    let mut first_unreadable = None;
    let mut offset = offset;
    for block in blocks.filter(|block| !block.is_empty()) {
        match retry_block_read(file, block, offset) {
            Err(cause) if is_medium_error(&cause) => {
                // A file system that has shut down fails every call, not only this block.
                file.get_length()?;
                block.fill(0);
                first_unreadable.get_or_insert(UnreadableBlock { offset, cause });
            }
            result => result?,
        }
        offset += block.len() as u64;
    }
    first_unreadable.map(Some).ok_or(error)
}

/// A path to a device can fail several requests in a row, and a report of damage can halt the node.
fn retry_block_read(file: &dyn File, block: &mut [u8], offset: u64) -> io::Result<()> {
    const RETRY_COUNT: usize = 3;
    for _ in 1..RETRY_COUNT {
        match file.read_exact_at(block, offset) {
            Err(error) if is_medium_error(&error) => {}
            result => return result,
        }
    }
    file.read_exact_at(block, offset)
}

fn is_medium_error(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| MEDIUM_ERRORS.contains(&errno))
}
