//! Files that were changed by someone who also recomputed their checksums.

mod common;
mod forgery;

use std::ops::Bound;
use std::sync::Arc;

use common::{Fixture, LARGE_CACHE_BYTES, Model, PAGE_BYTES, generate_key, generate_text};
use forgery::check_forged_file;
use waybill_entry::EntryValue;
use waybill_sstable::{
    BlockCache, HashedKey, IoMode, KeyPrefix, Sstable, SstableInfo, ValueValidator,
};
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

#[derive(Debug)]
struct RejectedValue(Vec<u8>);

impl ValueValidator for RejectedValue {
    fn is_valid(&self, value: EntryValue<&[u8]>) -> bool {
        value.into_bytes() != Some(&self.0)
    }
}

#[test]
fn invalid_value_fails_only_the_reads_that_reach_it() {
    const INVALID_INDEX: u64 = 5;
    // The longer file has compressed values.
    for row_count in [10, 1000] {
        let create_row = |index| {
            (
                generate_key(index),
                (index, Some(generate_text(index, 100))),
            )
        };
        let fixture = Fixture::build(
            (0..row_count).map(create_row).collect(),
            KeyPrefix::Delimiter,
        );
        let validator = Arc::new(RejectedValue(generate_text(INVALID_INDEX, 100)));
        let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
        let table = table.with_value_validator(Some(validator));
        assert_eq!(table.get_symbol_table().is_some(), row_count == 1000);

        // The first reads miss the block cache, and the later ones hit it.
        for index in (0..10).chain(0..10) {
            let result = table.get(&HashedKey::new(&generate_key(index)), IoMode::Blocking);
            let is_corrupt = result.is_err_and(|error| error.into_storage_error().is_corruption());
            assert_eq!(is_corrupt, index == INVALID_INDEX, "index={index}");
        }
        for (start_index, is_reverse) in [(INVALID_INDEX - 1, false), (INVALID_INDEX + 1, true)] {
            let start_key = generate_key(start_index);
            let cursor = table.scan(Bound::Included(&start_key), is_reverse, IoMode::Blocking);
            let mut cursor = cursor.unwrap();
            assert!(
                cursor
                    .advance()
                    .unwrap_err()
                    .into_storage_error()
                    .is_corruption()
            );
            assert!(cursor.get_entry().is_none());
        }
        assert!(table.verify().unwrap_err().is_corruption());
        let losses = table.salvage(|_, _, _| Ok(())).unwrap();
        assert!(losses.key_ranges[0].contains(&generate_key(INVALID_INDEX)));
    }
}
