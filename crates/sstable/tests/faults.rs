//! Damaged files and failing I/O give errors, never a panic or a wrong answer.

mod common;

use std::ops::Bound::Unbounded;

use common::{
    Fixture, LARGE_CACHE_BYTES, PAGE_BYTES, check_cursor, generate_key, generate_text, get_row,
};
use waybill_entry::EntryValue;
use waybill_faultfs::{Fault, Operation};
use waybill_sstable::IoMode::Blocking;
use waybill_sstable::{BlockCache, KeyPrefix, ReadError, SstableBuilder};
use waybill_vfs::{FileSystem, SealedFormat, StorageError};

const FOOTER_BYTES: usize = 54;

#[track_caller]
fn assert_corrupt<T>(result: Result<T, impl Into<ReadError>>) -> u64 {
    match result.map(drop).map_err(Into::into) {
        Err(ReadError::Storage(StorageError::Corrupt { offset, .. })) => offset,
        result => panic!("expected corruption, got {result:?}"),
    }
}

#[test]
fn every_bit_flip_is_reported_by_reads_and_by_verify() {
    // Data blocks of one and two pages, an index block and a filter page.
    let rows = [
        (0, None),
        (1, Some(vec![1; 3900])),
        (2, Some(vec![2; 5000])),
    ];
    let model = rows.map(|(index, value)| (generate_key(index), (index, value)));
    let fixture = Fixture::build(model.into(), KeyPrefix::Delimiter);
    assert_eq!(fixture.info.length as usize, 5 * PAGE_BYTES + FOOTER_BYTES);
    let cache = BlockCache::new(1 << 20);
    for bit_index in 0..fixture.info.length * 8 {
        fixture.file_system.flip_bit(&fixture.path, bit_index);
        let expected_page = [0, 1, 1, 3, 4, 5][bit_index as usize / 8 / PAGE_BYTES];
        let expected_offset = expected_page * PAGE_BYTES as u64;
        match fixture.open(&cache) {
            Ok(table) => {
                assert_eq!(assert_corrupt(table.verify()), expected_offset);
                assert_eq!(
                    assert_corrupt(fixture.check_reads(&table, Blocking)),
                    expected_offset
                );
            }
            result => assert_eq!(assert_corrupt(result), expected_offset),
        }
        fixture.file_system.flip_bit(&fixture.path, bit_index);
    }
}

#[test]
fn bit_flip_in_compressed_file_or_its_symbols_is_reported() {
    let rows = (0..400).map(|index| {
        (
            generate_key(index),
            (index, Some(generate_text(index, 100))),
        )
    });
    let fixture = Fixture::build(rows.collect(), KeyPrefix::Delimiter);
    let footer_length = fixture.info.length % PAGE_BYTES as u64;
    assert!(
        footer_length > 4 * FOOTER_BYTES as u64,
        "footer_length={footer_length}"
    );
    let footer_start = (fixture.info.length - footer_length) * 8;
    for bit_index in (0..footer_start)
        .step_by(509)
        .chain(footer_start..fixture.info.length * 8)
    {
        fixture.file_system.flip_bit(&fixture.path, bit_index);
        let result = fixture
            .open(&BlockCache::new(1 << 20))
            .map_err(ReadError::from);
        let offset = assert_corrupt(result.and_then(|table| fixture.check_reads(&table, Blocking)));
        assert_eq!(
            offset,
            bit_index / 8 / PAGE_BYTES as u64 * PAGE_BYTES as u64
        );
        fixture.file_system.flip_bit(&fixture.path, bit_index);
    }
}

#[test]
fn cursors_stop_at_damaged_extent_header() {
    let fixture = Fixture::with_rows(100, 200);
    for bit_index in (0..20 * 8).map(|bit_index| 2 * PAGE_BYTES as u64 * 8 + bit_index) {
        fixture.file_system.flip_bit(&fixture.path, bit_index);
        let table = fixture.open(&BlockCache::new(0)).unwrap();
        let rows = fixture.model.iter();
        assert_corrupt(check_cursor(
            table.scan(Unbounded, false, Blocking).unwrap(),
            rows.clone(),
        ));
        assert_corrupt(check_cursor(
            table.scan_sequentially(Unbounded).unwrap(),
            rows.clone(),
        ));
        assert_corrupt(check_cursor(
            table.scan(Unbounded, true, Blocking).unwrap(),
            rows.rev(),
        ));
        fixture.file_system.flip_bit(&fixture.path, bit_index);
    }
}

#[test]
fn zeroed_misplaced_and_foreign_pages_are_corrupt() {
    let fixture = Fixture::with_rows(100, 200);
    let original = fixture.read_file();
    let foreign = Fixture::with_rows(100, 199).read_file();
    let second_page = PAGE_BYTES..2 * PAGE_BYTES;
    for page in [
        &[0; PAGE_BYTES],
        &original[2 * PAGE_BYTES..][..PAGE_BYTES],
        &foreign[second_page.clone()],
    ] {
        let mut damaged = original.clone();
        damaged[second_page.clone()].copy_from_slice(page);
        fixture.overwrite_file(&damaged);
        let table = fixture.open(&BlockCache::new(0)).unwrap();
        assert_corrupt(table.verify());
        assert_corrupt(fixture.check_reads(&table, Blocking));
    }
}

#[test]
fn resized_swapped_or_missing_file_is_corrupt() {
    let fixture = Fixture::with_rows(100, 200);
    let original = fixture.read_file();
    let swapped = Fixture::with_rows(100, 199).read_file();
    assert_eq!(swapped.len(), original.len());
    let cache = BlockCache::new(0);
    let open_table = fixture.open(&cache).unwrap();
    for bytes in [
        &[],
        &original[..original.len() - 1],
        &[&original[..], &[0]].concat(),
        &swapped,
    ] {
        fixture.overwrite_file(bytes);
        assert_corrupt(fixture.open(&cache));
        assert_corrupt(open_table.verify());
    }
    fixture.overwrite_file(&[]);
    assert_corrupt(get_row(&open_table, &generate_key(0), Blocking));
    fixture.file_system.remove_file(&fixture.path).unwrap();
    assert_corrupt(fixture.open(&cache));
}

#[test]
fn other_format_version_is_unsupported() {
    let fixture = Fixture::with_rows(1, 0);
    let mut bytes = fixture.read_file();
    bytes.truncate(bytes.len() - FOOTER_BYTES);
    bytes.extend(
        SealedFormat {
            magic: *b"WBSSTABL",
            version: 3,
        }
        .seal(&[0; FOOTER_BYTES - SealedFormat::OVERHEAD_BYTES]),
    );
    fixture.overwrite_file(&bytes);
    let error = fixture.open(&BlockCache::new(0)).unwrap_err();
    assert!(
        matches!(error, StorageError::UnsupportedFormat { version: 3, .. }),
        "{error}"
    );
}

#[test]
fn read_error_is_not_corruption_and_is_not_cached() {
    let fixture = Fixture::with_rows(100, 200);
    // The filter page, the index block and the data block.
    for skip_count in 0..3 {
        let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
        fixture
            .file_system
            .inject_fault(Fault::new(Operation::Read, "table").with_skip_count(skip_count));
        let error = get_row(&table, &generate_key(0), Blocking).unwrap_err();
        assert!(
            matches!(error, ReadError::Storage(StorageError::Io { .. })),
            "{error}"
        );
        fixture.check_reads(&table, Blocking).unwrap();
    }
}

#[test]
fn unreadable_block_is_corruption() {
    let fixture = Fixture::with_rows(100, 200);
    for offset in (0..fixture.info.length).step_by(PAGE_BYTES) {
        let fixture = Fixture::with_rows(100, 200);
        fixture
            .file_system
            .make_block_unreadable(&fixture.path, offset);
        match fixture.open(&BlockCache::new(0)) {
            Ok(table) => {
                assert_eq!(assert_corrupt(table.scrub()), offset);
                assert_eq!(
                    assert_corrupt(fixture.check_reads(&table, Blocking)),
                    offset
                );
            }
            result => assert_eq!(assert_corrupt(result), offset),
        }
    }
}

#[test]
fn finish_reports_write_and_sync_errors() {
    let fixture = Fixture::with_rows(0, 0);
    for operation in [Operation::Write, Operation::SyncFile] {
        let file_system = fixture.file_system.to_shared();
        let builder = SstableBuilder::create(&file_system, &fixture.path, KeyPrefix::None).unwrap();
        fixture
            .file_system
            .inject_fault(Fault::new(operation, "table"));
        assert!(matches!(builder.finish(), Err(StorageError::Io { .. })));
    }
}

#[test]
fn finished_file_survives_power_loss() {
    let mut fixture = Fixture::with_rows(10_000, 200);
    for directory in fixture.path.ancestors().skip(1) {
        fixture.file_system.sync_directory(directory).unwrap();
    }
    fixture.file_system = fixture.file_system.simulate_power_loss();
    fixture.open(&BlockCache::new(0)).unwrap().verify().unwrap();
}

#[test]
#[should_panic(expected = "is not above the previous key")]
fn add_rejects_repeated_key() {
    let Fixture {
        file_system, path, ..
    } = Fixture::with_rows(0, 0);
    let mut builder =
        SstableBuilder::create(&file_system.to_shared(), &path, KeyPrefix::None).unwrap();
    builder.add(b"key", 1, EntryValue::Delete).unwrap();
    builder.add(b"key", 2, EntryValue::Delete).unwrap();
}
