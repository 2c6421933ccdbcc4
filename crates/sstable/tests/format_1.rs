//! A table file of format version 1, with the rows of `generate_model`. No writer of that version
//! exists: if a test fails, fix the reader and keep the file.

mod common;

use common::{Fixture, LARGE_CACHE_BYTES, Model, get_row};
use waybill_sstable::IoMode::Blocking;
use waybill_sstable::{BlockCache, HashedKey, KeyPrefix, SstableInfo};

const FILE_BYTES: &[u8] = include_bytes!("fixtures/format-1.sst");

/// Has tombstones, blocks of several pages, and keys so long that the index has two levels.
fn generate_model() -> Model {
    let rows = (0..400_u64).map(|index| {
        let padding = "k".repeat(if index < 360 { 0 } else { 1000 });
        let key = format!("{padding}{:04}/{:02}", index / 7, index % 7);
        let length = if index % 97 == 5 { 6000 } else { index % 150 };
        let value = (index % 11 != 0).then(|| vec![index as u8; length as usize]);
        (key.into_bytes(), (index << (index % 50), value))
    });
    rows.collect()
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::build(generate_model(), KeyPrefix::Delimiter);
    fixture.overwrite_file(FILE_BYTES);
    fixture.info = SstableInfo {
        length: FILE_BYTES.len() as u64,
        checksum: 0x3903_636e_4ca1_bc0e,
        ..fixture.info
    };
    fixture
}

#[test]
fn file_of_format_1_is_read_in_every_way() {
    let fixture = create_fixture();
    for cache_bytes in [0, LARGE_CACHE_BYTES] {
        let table = fixture.open(&BlockCache::new(cache_bytes)).unwrap();
        table.load_index_and_filter().unwrap();
        table.scrub().unwrap();
        fixture.check_reads(&table, Blocking).unwrap();
        for key in fixture.model.keys() {
            let prefix = KeyPrefix::Delimiter.get_complete_prefix(key).unwrap();
            let hashed_prefix = HashedKey::new(prefix);
            assert!(table.may_contain_prefix(&hashed_prefix, Blocking).unwrap());
            assert_eq!(get_row(&table, prefix, Blocking).unwrap(), None);
        }
    }
}

#[test]
fn bit_flip_in_file_of_format_1_is_corruption() {
    let fixture = create_fixture();
    for bit_index in (0..fixture.info.length * 8).step_by(4093) {
        fixture.file_system.flip_bit(&fixture.path, bit_index);
        let result = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES));
        let result = result.and_then(|table| {
            assert!(table.verify().unwrap_err().is_corruption());
            (fixture.check_reads(&table, Blocking)).map_err(|error| error.into_storage_error())
        });
        assert!(result.unwrap_err().is_corruption(), "bit_index={bit_index}");
        fixture.file_system.flip_bit(&fixture.path, bit_index);
    }
}
