//! The memory and descriptor budgets, and reads that must not block.

mod common;

use std::ops::Bound::Unbounded;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use common::{Fixture, LARGE_CACHE_BYTES, check_cursor, generate_key, get_row};
use waybill_sstable::IoMode::{Blocking, CacheOnly, ReadAhead, Reserved};
use waybill_sstable::{BlockCache, BlockReservation, HashedKey, ReadError};

#[test]
fn concurrent_reads_stay_within_budget_and_drop_releases_it() {
    let fixture = Fixture::with_rows(5000, 200);
    for capacity_bytes in [0, 1, 10_000, 100_000, 300_000, 3 << 20, LARGE_CACHE_BYTES] {
        let cache = BlockCache::new(capacity_bytes);
        let tables: Vec<_> = (0..3).map(|_| fixture.open(&cache).unwrap()).collect();
        std::thread::scope(|scope| {
            for table in tables.iter().chain(&tables) {
                scope.spawn(|| fixture.check_reads(table, Blocking).unwrap());
            }
        });
        let get_used_bytes = || cache.get_extent_bytes() + cache.get_pinned_bytes();
        assert!(get_used_bytes() <= capacity_bytes, "{cache:?}");
        assert_eq!(get_used_bytes() > 0, capacity_bytes >= 10_000, "{cache:?}");
        drop(tables);
        assert_eq!((get_used_bytes(), cache.get_descriptor_count()), (0, 0));
    }
}

#[test]
fn cache_only_read_fails_until_its_blocks_are_cached() {
    let fixture = Fixture::with_rows(1000, 200);
    let table = fixture.open(&BlockCache::new(LARGE_CACHE_BYTES)).unwrap();
    fixture.file_system.set_cache_miss_probability(1.0);
    let key = generate_key(500);
    assert!(matches!(
        get_row(&table, &key, CacheOnly),
        Err(ReadError::WouldBlock)
    ));
    table.load_index_and_filter().unwrap();
    assert!(table.may_contain(&HashedKey::new(&key), CacheOnly).unwrap());
    assert!(matches!(
        get_row(&table, &key, CacheOnly),
        Err(ReadError::WouldBlock)
    ));
    // The second read admits the block.
    for mode in [Blocking, Blocking, CacheOnly] {
        assert_eq!(
            get_row(&table, &key, mode).unwrap().as_ref(),
            fixture.model.get(&key)
        );
    }
}

#[test]
fn cache_only_read_uses_page_cache() {
    let fixture = Fixture::with_rows(1000, 200);
    fixture.file_system.set_cache_miss_probability(0.0);
    fixture
        .check_reads(&fixture.open(&BlockCache::new(0)).unwrap(), CacheOnly)
        .unwrap();
}

/// Admits this many blocks.
#[derive(Debug)]
struct BlockQuota(AtomicUsize);

impl BlockReservation for BlockQuota {
    fn try_reserve_block(&self, _length: usize) -> bool {
        (self
            .0
            .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)))
        .is_ok()
    }
}

#[test]
fn large_block_is_loaded_only_with_its_reservation() {
    let fixture = Fixture::with_rows(3, 300_000);
    fixture.file_system.set_cache_miss_probability(0.0);
    let table = fixture.open(&BlockCache::new(0)).unwrap();
    let quota: &dyn BlockReservation = &BlockQuota(2.into());
    let mut cursor = table.scan(Unbounded, false, Reserved(&quota)).unwrap();
    cursor.advance().unwrap();
    assert!(matches!(cursor.advance(), Err(ReadError::WouldBlock)));
    for mode in [CacheOnly, ReadAhead, Reserved(&quota)] {
        let result = get_row(&table, &generate_key(0), mode);
        assert!(matches!(result, Err(ReadError::WouldBlock)), "{mode:?}");
    }
    fixture.check_reads(&table, Blocking).unwrap();
}

#[test]
fn sequential_scan_and_verify_do_not_fill_cache() {
    let fixture = Fixture::with_rows(5000, 200);
    let cache = BlockCache::new(LARGE_CACHE_BYTES);
    let table = fixture.open(&cache).unwrap();
    for _ in 0..2 {
        check_cursor(
            table.scan_sequentially(Unbounded).unwrap(),
            fixture.model.iter(),
        )
        .unwrap();
        table.verify().unwrap();
        table.scrub().unwrap();
    }
    assert_eq!(cache.get_extent_bytes(), 0);
}

#[test]
fn small_file_is_pinned_after_large_files_exhaust_budget() {
    let cache = BlockCache::new(6 << 20);
    let open_warm_table = |fixture: &Fixture| {
        let table = fixture.open(&cache).unwrap();
        table.load_index_and_filter().unwrap();
        table
    };
    let large_fixture = Fixture::with_rows(20_000, 200);
    let large_tables: Vec<_> = (0..100).map(|_| open_warm_table(&large_fixture)).collect();
    let pinned_bytes = cache.get_pinned_bytes();
    assert!((2 << 20..3 << 20).contains(&pinned_bytes), "{cache:?}");
    let _small_table = open_warm_table(&Fixture::with_rows(100, 200));
    assert!(cache.get_pinned_bytes() > pinned_bytes);
    large_fixture
        .check_reads(&large_tables[99], Blocking)
        .unwrap();
}

#[test]
fn files_beyond_descriptor_limit_are_reopened() {
    let fixture = Fixture::with_rows(50, 200);
    let cache = BlockCache::with_limits(0, 0, 3);
    let tables: Vec<_> = (0..20).map(|_| fixture.open(&cache).unwrap()).collect();
    let results = tables
        .iter()
        .map(|table| get_row(table, &generate_key(0), CacheOnly));
    assert!(
        results
            .filter(|result| matches!(result, Err(ReadError::WouldBlock)))
            .count()
            >= 17
    );
    for table in &tables {
        fixture.check_reads(table, Blocking).unwrap();
        assert!(cache.get_descriptor_count() <= 3);
    }
}

#[test]
fn reopening_detects_replaced_file() {
    let fixture = Fixture::with_rows(50, 200);
    let table = fixture.open(&BlockCache::with_limits(0, 0, 0)).unwrap();
    fixture.overwrite_file(&Fixture::with_rows(50, 199).read_file());
    let error = get_row(&table, &generate_key(0), Blocking).unwrap_err();
    assert!(error.to_string().contains("file checksum is"), "{error}");
}
