//! Files that were changed by someone who also recomputed their checksums.

mod common;
mod forgery;

use common::{Fixture, Model, PAGE_BYTES, generate_key, generate_text};
use forgery::check_forged_file;
use waybill_sstable::{BlockCache, HashedKey, IoMode, KeyPrefix, Sstable, SstableInfo};
use waybill_vfs::replace_file;

#[test]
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

/// Changes one byte at a time: each of the first 64 of a page, and every 61st of the others.
fn check_changed_bytes(
    original: &[u8],
    info: &SstableInfo,
    page_indexes: impl IntoIterator<Item = usize>,
) {
    let keys = [&info.first_key[..], &info.last_key];
    assert!(check_forged_file(original.to_vec(), info.clone(), &keys));
    let mut rejected_count = 0;
    for page_index in page_indexes {
        let offsets = (8..64).chain((64..PAGE_BYTES).step_by(61));
        let offsets = offsets.map(|offset| page_index * PAGE_BYTES + offset);
        for offset in offsets.take_while(|&offset| offset < original.len()) {
            for mask in [1, 0xff] {
                let mut bytes = original.to_vec();
                bytes[offset] ^= mask;
                rejected_count += usize::from(!check_forged_file(bytes, info.clone(), &keys));
            }
        }
    }
    assert!(rejected_count > 0);
}

#[test]
fn changed_byte_with_recomputed_checksums_causes_no_panic() {
    let rows = (0..400).map(|index| {
        (
            generate_key(index),
            (index, Some(generate_text(index, 100))),
        )
    });
    let fixture = Fixture::build(rows.collect(), KeyPrefix::Delimiter);
    assert!(
        fixture
            .open(&BlockCache::new(0))
            .unwrap()
            .get_symbol_table()
            .is_some()
    );
    let bytes = fixture.read_file();
    check_changed_bytes(&bytes, &fixture.info, 0..=bytes.len() / PAGE_BYTES);
}

#[test]
fn changed_byte_of_format_1_with_recomputed_checksums_causes_no_panic() {
    let bytes = include_bytes!("fixtures/format-1.sst");
    let info = SstableInfo {
        entry_count: 400,
        last_key: vec![u8::MAX],
        ..SstableInfo::default()
    };
    let footer_index = bytes.len() / PAGE_BYTES;
    check_changed_bytes(bytes, &info, (0..3).chain(footer_index - 5..=footer_index));
}

#[test]
fn swapped_blocks_with_recomputed_checksums_are_reported_as_corrupt() {
    let fixture = Fixture::with_rows(200, 100);
    let mut bytes = fixture.read_file();
    bytes[PAGE_BYTES..3 * PAGE_BYTES].rotate_left(PAGE_BYTES);
    assert!(!check_forged_file(
        bytes,
        fixture.info,
        &[&generate_key(100)]
    ));
}
