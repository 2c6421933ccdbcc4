//! Reads what is intact in a damaged file, and determines the keys that it may have lost.
//!
//! It uses neither the index nor the filter. After a damaged extent it tries each following page:
//! a checksum covers the file and the offset, so nothing but the start of an extent verifies.

use std::ops::Range;

use bytes::Bytes;
use waybill_entry::EntryValue;
use waybill_vfs::StorageError;

use crate::block::{Block, Group, copy_key};
use crate::extent::{self, Extent, PAGE_BYTES};
use crate::footer::{extend_digest, get_footer_range};
use crate::reader::ExtentReader;
use crate::{IoMode, MAX_KEY_BYTES, MAX_VALUE_BYTES, ReadError};

/// Extents are read one by one, because a larger read would fail for one unreadable sector.
const READ_AHEAD_PAGE_COUNT: u32 = 256;
const MAX_EXTENT_PAGE_COUNT: u32 = ((MAX_VALUE_BYTES + MAX_KEY_BYTES) / PAGE_BYTES) as u32 + 2;

/// What [`Sstable::salvage`](crate::Sstable::salvage) could not read.
#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// Disjoint and ascending. Outside of them, the visited entries are exactly those of the file.
    pub key_ranges: Vec<Range<Vec<u8>>>,
    /// The offset and the bytes of each damaged part. Unreadable pages are zeros.
    pub damaged_parts: Vec<(u64, Vec<u8>)>,
}

impl Losses {
    fn add_damaged_bytes(&mut self, offset: u64, bytes: &[u8]) {
        // Damage of a whole file must not take its length in memory.
        const MAX_KEPT_BYTES: usize = 16 << 20;
        let kept_bytes: usize = self.damaged_parts.iter().map(|part| part.1.len()).sum();
        match self.damaged_parts.last_mut() {
            _ if kept_bytes >= MAX_KEPT_BYTES => {}
            Some((start, part)) if *start + part.len() as u64 == offset => part.extend(bytes),
            _ => self.damaged_parts.push((offset, bytes.to_vec())),
        }
    }
}

pub(crate) fn salvage_entries(
    reader: &ExtentReader,
    mut visit: impl FnMut(&[u8], u64, EntryValue<&[u8]>) -> Result<(), StorageError>,
) -> Result<Losses, StorageError> {
    let (layout, info) = (&reader.footer.layout, &reader.descriptor.info);
    let end_key = [&info.last_key[..], &[0]].concat();
    let mut losses = Losses::default();
    // The lowest key that the remaining blocks can have.
    let mut min_key = info.first_key.clone();
    let (mut page, mut read_ahead_page, mut intact_end_page) = (0, 0, 0);
    let (mut digest, mut has_lost_block, mut is_ordered) = (0, false, true);
    while page < layout.page_count {
        if page >= read_ahead_page {
            // The reads below report an error.
            let _ = reader.descriptor.read_ahead(page, READ_AHEAD_PAGE_COUNT);
            read_ahead_page = page + READ_AHEAD_PAGE_COUNT;
        }
        let Some(bytes) = read_intact_extent(reader, page, page - intact_end_page)? else {
            let first_page = Extent::from_page(page);
            losses.add_damaged_bytes(first_page.get_offset(), &read_page(reader, page)?);
            has_lost_block |= page < layout.data_page_count;
            page += 1;
            continue;
        };
        if page < layout.data_page_count {
            let first_key = Block::new(&bytes).get_first_key();
            if *first_key < *min_key {
                is_ordered = false;
            } else {
                if std::mem::take(&mut has_lost_block) && *min_key < *first_key {
                    losses.key_ranges.push(min_key..first_key.to_vec());
                }
                min_key = visit_block(reader, (&bytes, page), &mut visit)?;
                min_key.push(0);
            }
        }
        digest = extend_digest(digest, extent::get_checksum(&bytes));
        page += extent::get_page_count(&bytes);
        intact_end_page = page;
    }
    if has_lost_block && min_key < end_key {
        losses.key_ranges.push(min_key..end_key.clone());
    }
    // A valid block of an earlier file at this path, as after a lost write, can be any of them.
    if !is_ordered || (losses.damaged_parts.is_empty() && digest != layout.extent_digest) {
        losses.key_ranges = vec![info.first_key.clone()..end_key];
    }
    if reader.descriptor.reopen_file().is_err() {
        let footer = reader
            .descriptor
            .read_raw_bytes(get_footer_range(info.length));
        losses.add_damaged_bytes(get_footer_range(info.length).start, &footer);
    }
    Ok(losses)
}

/// Returns the extent at `page` if it is intact. `skipped_page_count` damaged pages precede it.
fn read_intact_extent(
    reader: &ExtentReader,
    page: u32,
    skipped_page_count: u32,
) -> Result<Option<Bytes>, StorageError> {
    // The bytes inside a damaged extent of many pages rarely pass this, which saves long reads.
    if skipped_page_count > 0 {
        let header = read_page(reader, page)?;
        if extent::get_page_count(&header) > MAX_EXTENT_PAGE_COUNT
            || !(1..=skipped_page_count).contains(&extent::get_previous_page_count(&header))
        {
            return Ok(None);
        }
    }
    let result = reader.read_extent(Extent::from_page(page), IoMode::Blocking);
    discard_corruption(result.and_then(|bytes| {
        reader.validate_values(&bytes, page)?;
        Ok(bytes)
    }))
}

fn read_page(reader: &ExtentReader, page: u32) -> Result<Vec<u8>, StorageError> {
    let mut bytes = Vec::new();
    let result =
        (reader.descriptor).read_pages(&mut bytes, Extent::from_page(page), IoMode::Blocking);
    Ok(discard_corruption(result)?.map_or_else(|| vec![0; PAGE_BYTES], |()| bytes))
}

fn discard_corruption<T>(result: Result<T, ReadError>) -> Result<Option<T>, StorageError> {
    match result.map_err(ReadError::into_storage_error) {
        Err(error) if error.is_corruption() => Ok(None),
        result => result.map(Some),
    }
}

/// Visits the entries of a validated data block, and returns its last key.
fn visit_block(
    reader: &ExtentReader,
    (bytes, page): (&[u8], u32),
    visit: &mut impl FnMut(&[u8], u64, EntryValue<&[u8]>) -> Result<(), StorageError>,
) -> Result<Vec<u8>, StorageError> {
    let block = Block::new(bytes);
    let (mut group, mut key, mut decompressed) = (Group::new(), Vec::new(), Vec::new());
    for group_index in 0..block.get_group_count() {
        group.clear();
        block.read_group(group_index, &mut group);
        for (index, record) in group.iter().enumerate() {
            key.resize(record.get_key_length(), 0);
            copy_key(bytes, &group[..=index], &mut key, 0);
            reader.decode_value((bytes, page), record, &mut decompressed)?;
            let value = match record.is_compressed() {
                true => &decompressed,
                false => &bytes[record.get_value_range()],
            };
            visit(&key, record.version, record.get_kind().map(|()| value))?;
        }
    }
    Ok(key)
}
