//! Recomputes the checksums of a changed table file, and reads it. The fuzz target shares this module.

use std::ops::Bound;
use std::path::Path;

use waybill_faultfs::FaultFileSystem;
use waybill_sstable::IoMode::Blocking;
use waybill_sstable::{
    BlockCache, HashedKey, KeyPrefix, ReadError, Sstable, SstableBuilder, SstableInfo,
};
use waybill_vfs::{BLOCK_SIZE_BYTES as PAGE_BYTES, SharedFileSystem, StorageError, replace_file};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Recomputes all checksums of the file `bytes`, and returns the one for the manifest.
fn recompute_checksums(bytes: &mut [u8]) -> u64 {
    let (mut pages, footer) = bytes.split_at_mut(bytes.len() - bytes.len() % PAGE_BYTES);
    // The magic and the version precede the salt and the digest. The footer's checksum is last.
    if footer.len() >= 36 {
        let salt = u64::from_le_bytes(footer[12..20].try_into().unwrap());
        let (mut page_index, mut digest) = (0u32, 0);
        while !pages.is_empty() {
            let page_count = u16::from_le_bytes([pages[8], pages[9]]).max(1);
            let length = pages.len().min(usize::from(page_count) * PAGE_BYTES);
            let extent = pages.split_off_mut(..length).unwrap();
            let checksum = crc_fast::crc64_nvme(&extent[8..])
                ^ xxh3_64_with_seed(&page_index.to_le_bytes(), salt);
            extent[..8].copy_from_slice(&checksum.to_le_bytes());
            digest = xxh3_64_with_seed(&checksum.to_le_bytes(), digest);
            page_index += u32::from(page_count);
        }
        footer[20..28].copy_from_slice(&digest.to_le_bytes());
        let (contents, checksum) = footer.split_last_chunk_mut().unwrap();
        *checksum = xxh3_64(contents).to_le_bytes();
    }
    xxh3_64(footer)
}

/// Copies `table` to a new file, as a merge does.
fn copy_table(table: &Sstable, file_system: &SharedFileSystem) -> Result<(), ReadError> {
    let mut builder = SstableBuilder::create(file_system, "/copy".as_ref(), KeyPrefix::Delimiter)?;
    if let Some(symbols) = table.get_symbol_table() {
        builder.suggest_symbols(symbols);
    }
    let mut cursor = table.scan_sequentially(Bound::Unbounded)?;
    while let Some((key, version, value)) = cursor.get_entry() {
        builder.add_with_codes(key, version, value, cursor.get_codes())?;
        cursor.advance()?;
    }
    Ok(builder.finish().map(drop)?)
}

fn scan_table(table: &Sstable, start: &[u8], is_reverse: bool) -> Result<(), ReadError> {
    table.request_scan_blocks((start, None), is_reverse, 100, Blocking);
    let mut cursor = table.scan(Bound::Included(start), is_reverse, Blocking)?;
    while cursor.get_entry().is_some() {
        cursor.advance()?;
    }
    Ok(())
}

/// Gives `bytes` valid checksums, and reads them in every way. Asserts that each failure is reported
/// as corruption. Returns whether the file passes verification.
pub fn check_forged_file(mut bytes: Vec<u8>, mut info: SstableInfo, keys: &[&[u8]]) -> bool {
    (info.length, info.checksum) = (bytes.len() as u64, recompute_checksums(&mut bytes));
    let (file_system, path) = (
        FaultFileSystem::with_seed(0).to_shared(),
        Path::new("/forged"),
    );
    replace_file(&*file_system, path, &bytes).unwrap();
    let check_error = |error: StorageError| {
        assert!(
            error.is_corruption() || error.to_string().contains("format version"),
            "{error}"
        );
    };
    let Ok(table) =
        Sstable::open(&file_system, path, info, &BlockCache::new(1 << 20)).map_err(check_error)
    else {
        return false;
    };
    let mut results = vec![copy_table(&table, &file_system)];
    for key in keys {
        results.push(table.get(&HashedKey::new(key), Blocking).map(drop));
        results.extend([false, true].map(|is_reverse| scan_table(&table, key, is_reverse)));
    }
    results.push(table.load_index_and_filter().map_err(ReadError::from));
    for error in results.into_iter().filter_map(Result::err) {
        check_error(error.into_storage_error());
    }
    table.verify().map_err(check_error).is_ok()
}
