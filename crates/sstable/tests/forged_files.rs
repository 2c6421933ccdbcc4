//! Files that were changed by someone who also recomputed their checksums.

mod common;

use common::{Fixture, Model, PAGE_BYTES};
use waybill_sstable::{BlockCache, HashedKey, IoMode, KeyPrefix, Sstable};
use waybill_vfs::replace_file;

/// An expected failure; see `journal/bug-forged-table-files.md`.
#[test]
#[should_panic(expected = "out of range for slice")]
fn block_with_a_valid_checksum_and_an_invalid_length_is_reported_as_corrupt() {
    const FIRST_KEY_LENGTH_OFFSET: usize = 18;
    let model = Model::from([(b"key".to_vec(), (1, None))]);
    let Fixture {
        file_system,
        path,
        info,
        ..
    } = Fixture::build(model, KeyPrefix::Delimiter);
    let mut bytes = file_system.read_file(&path).unwrap();
    let compute_crc = |bytes: &[u8]| crc_fast::crc64_nvme(&bytes[8..PAGE_BYTES]);
    let salt_hash = u64::from_le_bytes(*bytes.first_chunk().unwrap()) ^ compute_crc(&bytes);
    bytes[FIRST_KEY_LENGTH_OFFSET..][..2].fill(u8::MAX);
    let checksum = salt_hash ^ compute_crc(&bytes);
    bytes[..8].copy_from_slice(&checksum.to_le_bytes());
    replace_file(&file_system, &path, &bytes).unwrap();

    let table = Sstable::open(&file_system.to_shared(), &path, info, &BlockCache::new(0)).unwrap();
    let error = table
        .get(&HashedKey::new(b"key"), IoMode::Blocking)
        .unwrap_err();

    assert!(error.into_storage_error().is_corruption());
}
