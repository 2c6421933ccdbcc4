//! Builds a file from entries in ascending key order.

use std::path::Path;

use waybill_entry::EntryValue;
use waybill_vfs::{OpenMode, SharedFileSystem, StorageError};

use crate::block::{BlockBuilder, get_common_length};
use crate::filter::FilterBuilder;
use crate::index::IndexBuilder;
use crate::writer::ExtentWriter;
use crate::{KeyPrefix, MAX_KEY_BYTES, MAX_VALUE_BYTES, SstableInfo};

/// Writes one file. It keeps 8 bytes per key and per distinct prefix in memory until `finish`.
///
/// After an error, or a drop without `finish`, the caller removes the incomplete file.
#[derive(Debug)]
pub struct SstableBuilder {
    writer: ExtentWriter,
    key_prefix: KeyPrefix,
    /// Holds the last added entry: a block is written only when the next entry does not fit.
    block: BlockBuilder,
    filter: FilterBuilder,
    index: IndexBuilder,
    info: SstableInfo,
}

impl SstableBuilder {
    /// Creates or truncates the file at `path`.
    pub fn create(
        file_system: &SharedFileSystem,
        path: &Path,
        key_prefix: KeyPrefix,
    ) -> Result<Self, StorageError> {
        Self::open(file_system, path, key_prefix, OpenMode::Create)
    }

    /// As [`Self::create`], or with [`OpenMode::Write`] overwrites an existing file in place.
    pub fn open(
        file_system: &SharedFileSystem,
        path: &Path,
        key_prefix: KeyPrefix,
        mode: OpenMode,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            writer: ExtentWriter::open(file_system.as_ref(), path, mode)?,
            key_prefix,
            block: BlockBuilder::default(),
            filter: FilterBuilder::default(),
            index: IndexBuilder::default(),
            info: SstableInfo::default(),
        })
    }

    /// Appends an entry.
    ///
    /// # Panics
    /// If `key` is not above the previous key, or `key` or `value` exceeds its maximum length.
    pub fn add(
        &mut self,
        key: &[u8],
        version: u64,
        value: EntryValue<&[u8]>,
    ) -> Result<(), StorageError> {
        let value_length = value.into_bytes().map_or(0, <[u8]>::len);
        assert!(
            key.len() <= MAX_KEY_BYTES && value_length <= MAX_VALUE_BYTES,
            "entry is too large: key length {}, value length {value_length}",
            key.len()
        );
        let common_length = self.block.get_last_key().map(|last_key| {
            let length = get_common_length(last_key, key);
            assert!(
                last_key.get(length) < key.get(length),
                "key \"{}\" is not above the previous key \"{}\"",
                key.escape_ascii(),
                last_key.escape_ascii()
            );
            length
        });
        match common_length {
            None => {
                self.info.first_key = key.to_vec();
                self.index.begin_block(key);
            }
            Some(length) if self.block.is_full(key.len() + value_length) => {
                self.write_data_block()?;
                // The shortest string that is above the previous key and at most `key`.
                self.index.begin_block(&key[..=length]);
            }
            Some(_) => {}
        }
        self.block.add(key, version, value);
        self.info.entry_count += 1;
        self.info.tombstone_count += u64::from(value.is_tombstone());

        self.filter.add(key);
        // A prefix is already in the filter if it is the whole key or the previous key had it.
        if let Some(prefix) = self.key_prefix.get_complete_prefix(key)
            && prefix.len() < key.len()
            && common_length.is_none_or(|length| length < prefix.len())
        {
            self.filter.add(prefix);
        }
        Ok(())
    }

    /// Returns the length of the data blocks so far. The index and the filter come on top.
    pub fn get_length(&self) -> u64 {
        self.writer.get_length() + self.block.get_length() as u64
    }

    /// Completes and syncs the file. The caller syncs its directory.
    pub fn finish(mut self) -> Result<SstableInfo, StorageError> {
        if let Some(last_key) = self.block.get_last_key() {
            self.info.last_key = last_key.to_vec();
            self.write_data_block()?;
        }
        let data_page_count = self.writer.get_last_extent().get_end_page();
        self.index.finish(&mut self.writer)?;
        let root = self.writer.get_last_extent();
        self.filter.finish(|payload| {
            self.writer
                .write_extent(|output| output.extend_from_slice(payload))
                .map(drop)
        })?;
        let (footer, length) = self.writer.finish(data_page_count, root)?;
        Ok(SstableInfo {
            length,
            checksum: footer.compute_file_checksum(),
            ..self.info
        })
    }

    fn write_data_block(&mut self) -> Result<(), StorageError> {
        let extent = (self.writer).write_extent(|output| self.block.drain_into(output))?;
        self.index.end_block(extent);
        Ok(())
    }
}
