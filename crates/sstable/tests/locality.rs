//! A cold scan reads the blocks that it needs in one request, and no others.

mod common;

use std::ops::Bound::Included;
use std::sync::Arc;

use common::{Fixture, LARGE_CACHE_BYTES, PAGE_BYTES, generate_key, get_row};
use waybill_sstable::IoMode::{Blocking, CacheOnly};
use waybill_sstable::{BlockCache, ReadError, Sstable};
use waybill_vfs::{CacheMisses, OsFileSystem, SharedFileSystem};

/// Four such rows fill a block.
const VALUE_BYTES: usize = 980;

#[test]
fn index_shows_whether_a_scan_needs_the_missing_block() {
    let fixture = Fixture::with_rows(20, VALUE_BYTES);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    // The second read admits the block of the rows 8 to 11.
    (0..2).for_each(|_| drop(get_row(&table, &generate_key(9), Blocking)));
    fixture.file_system.set_cache_miss_probability(1.0);
    for reverse in [false, true] {
        let mut cursor = (table.scan(Included(&generate_key(9)), reverse, CacheOnly)).unwrap();
        let error = (0..4).try_for_each(|_| cursor.advance()).unwrap_err();
        assert!(matches!(error, ReadError::WouldBlock) && cursor.get_entry().is_none());
        for (lower, upper) in [(7, 11), (8, 11), (8, 13), (0, 20)] {
            let range = (&generate_key(lower)[..], Some(&generate_key(upper)[..]));
            let expected = if reverse { lower >= 8 } else { upper <= 12 };
            assert_eq!(
                table.has_passed_range(&cursor, range),
                expected,
                "{lower}..{upper}"
            );
        }
        assert!(!table.has_passed_range(&cursor, (b"", None)));
    }
}

/// Whether eviction takes effect depends on the file system. Where it does not, nothing is missed.
#[test]
fn missed_blocks_of_a_scan_form_one_range() {
    let fixture = Fixture::with_rows(100, VALUE_BYTES);
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = directory.path().join("table");
    std::fs::write(&path, fixture.read_file()).unwrap();
    std::fs::File::open(&path).unwrap().sync_all().unwrap();
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let cache = BlockCache::new(LARGE_CACHE_BYTES);
    let table = Sstable::open(&file_system, &path, fixture.info, &cache).unwrap();
    table.load_index_and_filter().unwrap();
    // The first and the last row, the limit, and the expected number of pages.
    let cases = [
        (8, 10, 10, 1),
        (10, 13, 10, 2),
        (9, 90, 5, 2),
        (9, 90, 1, 1),
        (9, 90, usize::MAX, 8),
    ];
    for (first, last, limit, expected_page_count) in cases {
        for reverse in [false, true] {
            table.evict_data_pages();
            let start = generate_key(if reverse { last } else { first });
            let range = (&generate_key(first)[..], Some(&generate_key(last + 1)[..]));
            let mut misses = CacheMisses::default();
            let is_cold = misses.run_attempt(|| {
                let is_cold = table.scan(Included(&start), reverse, CacheOnly).is_err();
                table.request_scan_blocks(range, reverse, limit, CacheOnly);
                is_cold
            });
            if is_cold {
                let actual = (
                    misses.get_range_count(),
                    misses.get_total_bytes() / PAGE_BYTES,
                );
                assert_eq!(
                    actual,
                    (1, expected_page_count),
                    "{first}..={last} limit={limit}"
                );
            }
        }
    }
}
