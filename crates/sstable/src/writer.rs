//! Appends extents to a file in large writes.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use waybill_vfs::{
    Advice, BULK_REQUEST_BYTES, File, FileSystem, IoContext, OpenMode, StorageError,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::extent::{self, Extent, PAGE_BYTES};
use crate::footer::{Layout, Properties, compute_file_checksum, encode_footer, extend_digest};

/// Small enough to stay in the L2 cache until the kernel has copied it.
const WRITE_BYTES: usize = 256 * 1024;

#[derive(Debug)]
pub struct ExtentWriter {
    file: Arc<dyn File>,
    path: PathBuf,
    buffer: Vec<u8>,
    written_length: u64,
    written_back_length: u64,
    salt: u64,
    extent_digest: u64,
    last_extent: Extent,
}

impl ExtentWriter {
    pub fn open(
        file_system: &dyn FileSystem,
        path: &Path,
        mode: OpenMode,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            file: file_system.open(path, mode).context("create", path)?,
            path: path.to_owned(),
            buffer: Vec::with_capacity(WRITE_BYTES + PAGE_BYTES),
            written_length: 0,
            written_back_length: 0,
            salt: xxh3_64(path.as_os_str().as_encoded_bytes()),
            extent_digest: 0,
            last_extent: Extent::default(),
        })
    }

    pub fn get_last_extent(&self) -> Extent {
        self.last_extent
    }

    pub fn get_length(&self) -> u64 {
        self.written_length + self.buffer.len() as u64
    }

    /// Appends an extent whose payload is what `append_payload` appends to its argument.
    pub fn write_extent(
        &mut self,
        append_payload: impl FnOnce(&mut Vec<u8>),
    ) -> Result<Extent, StorageError> {
        let start = self.buffer.len();
        self.buffer.extend([0; extent::HEADER_BYTES]);
        append_payload(&mut self.buffer);
        self.buffer
            .resize(self.buffer.len().next_multiple_of(PAGE_BYTES), 0);
        let bytes = &mut self.buffer[start..];
        if self.last_extent.page_count == 0 {
            // A hash of the path and the first extent; a random salt would break simulations.
            self.salt = xxh3_64_with_seed(bytes, self.salt);
        }
        self.last_extent = extent::write_header(bytes, self.salt, self.last_extent);
        self.extent_digest = extend_digest(self.extent_digest, extent::get_checksum(bytes));
        if self.buffer.len() >= WRITE_BYTES {
            self.flush_buffer()?;
        }
        Ok(self.last_extent)
    }

    /// Appends the footer and syncs the file. Returns the checksum and the length of the file.
    pub fn finish(
        mut self,
        data_page_count: u32,
        root: Extent,
        properties: &Properties,
    ) -> Result<(u64, u64), StorageError> {
        let layout = Layout {
            salt: self.salt,
            extent_digest: self.extent_digest,
            root,
            data_page_count,
            page_count: self.last_extent.get_end_page(),
        };
        let footer = encode_footer(layout, properties);
        self.buffer.extend(&footer);
        self.flush_buffer()?;
        self.file
            .shrink(self.written_length)
            .context("truncate", &self.path)?;
        self.file.sync_data().context("sync", &self.path)?;
        Ok((compute_file_checksum(&footer), self.written_length))
    }

    fn flush_buffer(&mut self) -> Result<(), StorageError> {
        self.file
            .write_all_at(&self.buffer, self.written_length)
            .context("write", &self.path)?;
        self.written_length += self.buffer.len() as u64;
        self.buffer.clear();
        let dirty_length = self.written_length - self.written_back_length;
        if dirty_length >= BULK_REQUEST_BYTES as u64 {
            // The kernel reports a write-back error once, so the final sync would not repeat it.
            self.file
                .advise(Advice::WriteBack, self.written_back_length, dirty_length)
                .context("write back", &self.path)?;
            self.written_back_length = self.written_length;
        }
        Ok(())
    }
}
