//! Builds a file from entries in ascending key order.

use std::path::Path;

use waybill_entry::EntryValue;
use waybill_vfs::{OpenMode, SharedFileSystem, StorageError};

use crate::block::{BlockBuilder, PackedValue, get_common_length};
use crate::compression::{Codes, SymbolTable, ValueCompressor};
use crate::extent::Extent;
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
                history_prefix: None,
                overlapping_bound_length: None,
            },
            filter: FilterBuilder::new(key_prefix),
            info: SstableInfo::default(),
        })
    }

    /// Makes the file use `symbols` unless others suit its first entries much better.
    pub fn suggest_symbols(&mut self, symbols: &SymbolTable) {
        self.compressor.suggested_symbols = Some(Box::new(symbols.clone()));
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
        self.add_with_codes(key, version, value, None)
    }

    /// As [`Self::add`]. `codes` stand for `value`, and are copied if their file has the same symbols.
    pub fn add_with_codes(
        &mut self,
        key: &[u8],
        version: u64,
        value: EntryValue<&[u8]>,
        codes: Option<Codes<'_>>,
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
        self.data.history_prefix = self.filter.get_history_prefix();
        self.info.entry_count += 1;
        self.info.tombstone_count += u64::from(value.is_tombstone());
        (self.compressor).add_entry(key, version, value, codes, |key, version, value| {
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
    /// Allows [overlapping bounds](crate::index). They can cost a lookup a second block, so they are
    /// only for histories, which are scanned by prefix.
    history_prefix: Option<KeyPrefix>,
    /// The length of such a bound for the last prefix, if that starts after the first key of `block`.
    overlapping_bound_length: Option<usize>,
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
            self.index.begin_block(key, false);
        } else if let Some(key_prefix) = self.history_prefix {
            let common_length = get_common_length(self.block.get_last_key(), key);
            let prefix_length = key_prefix.get_complete_prefix(key).map(<[u8]>::len);
            if prefix_length.is_none_or(|length| common_length < length) {
                // One byte more than separates it keeps the next prefix from starting with it too.
                self.overlapping_bound_length =
                    prefix_length.map(|length| length.min(common_length + 2));
            }
        }
        while !self.block.try_add(key, version, value, 1) {
            let extent = self.write_block()?;
            // The shortest string that is above the previous key and at most `key`.
            let exact_length = get_common_length(self.block.get_last_key(), key) + 1;
            let overlapping_length = (self.overlapping_bound_length.take())
                .filter(|&length| length < exact_length && extent.page_count == 1);
            let bound = &key[..overlapping_length.unwrap_or(exact_length)];
            self.index.begin_block(bound, overlapping_length.is_some());
        }
        Ok(())
    }

    fn write_block(&mut self) -> Result<Extent, StorageError> {
        let extent = (self.writer).write_extent(|output| self.block.drain_into(output))?;
        self.index.end_block(extent);
        Ok(extent)
    }
}
