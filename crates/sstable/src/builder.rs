//! Builds a file from entries in ascending key order.

use std::path::Path;

use waybill_entry::EntryValue;
use waybill_vfs::{OpenMode, SharedFileSystem, StorageError};

use crate::block::{BlockBuilder, PackedValue, get_common_length};
use crate::compression::ValueCompressor;
use crate::filter::FilterBuilder;
use crate::footer::Properties;
use crate::index::IndexBuilder;
use crate::writer::ExtentWriter;
use crate::{KeyPrefix, MAX_KEY_BYTES, MAX_VALUE_BYTES, SstableInfo};

/// Writes one file. It keeps 8 bytes per key and per distinct prefix in memory until `finish`.
///
/// After an error, or a drop without `finish`, the caller removes the incomplete file.
#[derive(Debug)]
pub struct SstableBuilder {
    compressor: ValueCompressor,
    data: DataWriter,
    filter: FilterBuilder,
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
            compressor: ValueCompressor::default(),
            data: DataWriter {
                writer: ExtentWriter::open(file_system.as_ref(), path, mode)?,
                block: BlockBuilder::default(),
                index: IndexBuilder::default(),
            },
            filter: FilterBuilder::new(key_prefix),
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
        let last_key = &mut self.info.last_key;
        let common_length = get_common_length(last_key, key);
        match self.info.entry_count {
            0 => self.info.first_key = key.to_vec(),
            _ => assert!(
                last_key.get(common_length) < key.get(common_length),
                "key \"{}\" is not above the previous key \"{}\"",
                key.escape_ascii(),
                last_key.escape_ascii()
            ),
        }
        key.clone_into(last_key);
        let common_length = (self.info.entry_count > 0).then_some(common_length);
        self.filter.add_key(key, version, common_length);
        self.info.entry_count += 1;
        self.info.tombstone_count += u64::from(value.is_tombstone());
        (self.compressor).add_entry(key, version, value, |key, version, value| {
            self.data.add_entry(key, version, value)
        })
    }

    /// Returns the length of the data blocks so far. The index and the filter come on top.
    pub fn get_length(&self) -> u64 {
        let pending_length = self.data.block.get_length() + self.compressor.get_pending_length();
        self.data.writer.get_length() + pending_length as u64
    }

    /// Completes and syncs the file. The caller syncs its directory.
    pub fn finish(mut self) -> Result<SstableInfo, StorageError> {
        let symbols = (self.compressor)
            .finish(|key, version, value| self.data.add_entry(key, version, value))?;
        if self.info.entry_count > 0 {
            self.data.write_block()?;
        }
        let DataWriter {
            mut writer, index, ..
        } = self.data;
        let data_page_count = writer.get_last_extent().get_end_page();
        index.finish(&mut writer)?;
        let root = writer.get_last_extent();
        let omitted_keys = self.filter.finish(|payload| {
            (writer.write_extent(|output| output.extend_from_slice(payload))).map(drop)
        })?;
        let properties = Properties {
            symbols,
            omitted_keys,
        };
        let (checksum, length) = writer.finish(data_page_count, root, &properties)?;
        Ok(SstableInfo {
            length,
            checksum,
            ..self.info
        })
    }
}

/// Divides entries into data blocks.
#[derive(Debug)]
struct DataWriter {
    writer: ExtentWriter,
    /// Holds the last added entry: a block is written only when the next entry does not fit.
    block: BlockBuilder,
    index: IndexBuilder,
}

impl DataWriter {
    #[inline]
    fn add_entry(
        &mut self,
        key: &[u8],
        version: u64,
        value: PackedValue<'_>,
    ) -> Result<(), StorageError> {
        if self.block.get_entry_count() == 0 {
            self.index.begin_block(key);
        }
        while !self.block.try_add(key, version, value, 1) {
            self.write_block()?;
            // The shortest string that is above the previous key and at most `key`.
            let common_length = get_common_length(self.block.get_last_key(), key);
            self.index.begin_block(&key[..=common_length]);
        }
        Ok(())
    }

    fn write_block(&mut self) -> Result<(), StorageError> {
        let extent = (self.writer).write_extent(|output| self.block.drain_into(output))?;
        self.index.end_block(extent);
        Ok(())
    }
}
