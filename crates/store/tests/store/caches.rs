//! Which reads need no disk. The page cache of these tests has no page.

use std::ops::Range;

use waybill_store::{EntryValue, IoMode, RowWrite, ScanOptions, StoreOptions, View};

use crate::fixture::*;

const PREFIX_COUNT: u64 = 1000;
const FIRST_PREFIX: ScanOptions<'static> = ScanOptions {
    lower: b"00000/",
    upper: Some(b"000000"),
    ..ScanOptions::ALL
};

fn format_event_key(prefix_index: u64, lsn: u64) -> Vec<u8> {
    format!("{prefix_index:05}/{lsn:05}").into_bytes()
}

/// Commits a row and an event for each index.
fn write_events(fixture: &mut Fixture, indexes: Range<u64>) {
    write_unpublished_events(fixture, indexes);
    fixture.publish();
}

fn write_unpublished_events(fixture: &mut Fixture, indexes: Range<u64>) {
    fixture.lsn += 1;
    for index in indexes {
        let value = [fixture.lsn as u8; 100];
        fixture.write_row(TABLE, format!("{index:05}").as_bytes(), Some(&value));
        fixture.write_row(TABLE, &format_event_key(index, fixture.lsn), Some(&value));
    }
}

fn create_cold_store() -> Fixture {
    let options = StoreOptions {
        // Every import spills, so that its rows are not copied like those of a commit.
        staging_bytes: 0,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    for _ in 0..4 {
        write_events(&mut fixture, 0..PREFIX_COUNT);
        fixture.complete_checkpoint();
    }
    fixture.file_system.set_cache_miss_probability(1.0);
    fixture
}

/// Checks the row and the three newest events of each index. Returns the number of row cache hits.
fn read_events(fixture: &Fixture, indexes: Range<u64>, mode: IoMode) -> u64 {
    let count_hits = || fixture.store.get_statistics().row_cache.hit_count;
    let (view, initial_hit_count) = (fixture.store.get_view(), count_hits());
    for index in indexes {
        let [key, lower, upper] = ["", "/", "0"].map(|end| format!("{index:05}{end}").into_bytes());
        let row = view.get(TABLE, &key, mode).unwrap().unwrap();
        assert_eq!(row.get_value(), fixture.model[&TABLE][&key].1);
        let scan = ScanOptions {
            lower: &lower,
            upper: Some(&upper),
            is_reverse: true,
            limit: 3,
        };
        let events = fixture.model[&TABLE]
            .range(lower.clone()..upper.clone())
            .rev();
        let events = events.map(|(key, (version, value))| (key.clone(), *version, value.clone()));
        let expected = Vec::from_iter(events.take(3));
        assert_eq!(scan_rows(&view, TABLE, scan, mode).unwrap(), expected);
    }
    count_hits() - initial_hit_count
}

#[test]
fn cached_rows_survive_writes_flushes_and_merges() {
    let mut fixture = create_cold_store();
    assert_eq!(read_events(&fixture, 0..100, IoMode::Blocking), 0);
    for _ in 0..5 {
        write_events(&mut fixture, 0..PREFIX_COUNT);
        fixture.complete_checkpoint();
        fixture.run_compactions();
        assert_eq!(read_events(&fixture, 0..100, IoMode::CacheOnly), 200);
    }
}

#[test]
fn current_view_uses_the_entries_that_unpublished_writes_have_changed() {
    let mut fixture = create_cold_store();
    read_events(&fixture, 0..100, IoMode::Blocking);
    // The first misses make the sets keep old versions.
    for expected_hit_count in [0, 200, 200] {
        let mut models = Vec::new();
        for _ in 0..3 {
            models.push(fixture.model.clone());
            write_unpublished_events(&mut fixture, 0..100);
            fixture.prepare_publication();
        }
        fixture.writer.finish_inserts();
        let newest_model = fixture.model.clone();
        for model in models {
            fixture.model = model;
            let hit_count = read_events(&fixture, 0..100, IoMode::Blocking);
            assert_eq!(hit_count, expected_hit_count);
            fixture.publish_oldest_step();
        }
        fixture.model = newest_model;
        assert_eq!(read_events(&fixture, 0..100, IoMode::CacheOnly), 200);
    }
}

#[test]
fn bulk_changes_invalidate_only_the_entries_that_they_affect() {
    let mut fixture = create_cold_store();
    write_events(&mut fixture, 0..PREFIX_COUNT);
    fixture.complete_checkpoint();
    read_events(&fixture, 0..100, IoMode::Blocking);

    fixture.lsn += 1;
    let key = format_event_key(7, fixture.lsn);
    let row = RowWrite {
        table: TABLE,
        key: &key,
        value: EntryValue::Put(b"imported"),
        version: fixture.lsn,
        commit_lsn: 0,
    };
    let mut staging = fixture.store.begin_staging();
    fixture.store.stage_rows(&mut staging, &[row]);
    fixture.writer.commit_staging(staging, fixture.lsn);
    fixture.apply_to_model(&row);
    fixture.publish();
    assert_eq!(read_events(&fixture, 0..100, IoMode::Blocking), 199);

    fixture.lsn += 1;
    fixture.delete_range(TABLE, b"00008/", b"00009");
    fixture.delete_range(TABLE, b"00020/", b"000200");
    fixture.expire_rows(TABLE, 2);
    fixture.publish();
    assert_eq!(read_events(&fixture, 0..100, IoMode::Blocking), 198);
}

#[test]
fn key_filters_of_all_stagings_share_one_budget() {
    let mut fixture = create_cold_store();
    let stage_deletion = |fixture: &Fixture| {
        let row = RowWrite {
            table: TABLE,
            key: b"absent",
            value: EntryValue::Delete,
            version: fixture.lsn,
            commit_lsn: 0,
        };
        let mut staging = fixture.store.begin_staging();
        fixture.store.stage_rows(&mut staging, &[row]);
        staging
    };
    // A staging that gets no filter invalidates all entries of its table.
    for (open_count, expected_hit_count) in [(200, 0), (1, 200)] {
        read_events(&fixture, 0..100, IoMode::Blocking);
        let _open_stagings = Vec::from_iter((0..open_count).map(|_| stage_deletion(&fixture)));
        fixture.lsn += 1;
        let staging = stage_deletion(&fixture);
        fixture.writer.commit_staging(staging, fixture.lsn);
        fixture.publish();
        assert_eq!(
            read_events(&fixture, 0..100, IoMode::Blocking),
            expected_hit_count
        );
    }
}

#[test]
fn rows_that_are_read_once_do_not_displace_hot_ones() {
    let fixture = create_cold_store();
    fixture.store.set_cache_bytes(256 << 10);
    for start in (0..PREFIX_COUNT).step_by(100) {
        read_events(&fixture, start..start + 100, IoMode::Blocking);
        assert_eq!(read_events(&fixture, 0..20, IoMode::CacheOnly), 40);
    }
    let statistics = fixture.store.get_statistics().row_cache;
    assert!(
        statistics.used_bytes.abs_diff(statistics.capacity_bytes) < statistics.capacity_bytes / 10
    );

    fixture.store.set_cache_bytes(0);
    assert_eq!(read_events(&fixture, 0..20, IoMode::Blocking), 0);
}

#[test]
fn entries_stay_cached_and_current_when_their_pages_are_evacuated() {
    const ROW_COUNT: u64 = 20_000;
    let mut fixture = Fixture::with_table(StoreOptions::default(), TABLE_OPTIONS);
    write_events(&mut fixture, 0..ROW_COUNT);
    fixture.complete_checkpoint();
    read_events(&fixture, 0..ROW_COUNT, IoMode::Blocking);
    let read_hot_rows = |fixture: &Fixture| -> u64 {
        let read_row = |index| read_events(fixture, index..index + 1, IoMode::Blocking);
        (0..ROW_COUNT).step_by(100).map(read_row).sum()
    };
    (0..5).for_each(|_| _ = read_hot_rows(&fixture));
    fixture.store.set_cache_bytes(2 << 20);
    write_events(&mut fixture, 0..ROW_COUNT / 20);
    assert_eq!(read_hot_rows(&fixture), ROW_COUNT / 50);
}

#[test]
fn entry_that_is_only_written_is_removed() {
    let mut fixture = create_cold_store();
    read_events(&fixture, 0..2, IoMode::Blocking);
    (0..100).for_each(|_| write_events(&mut fixture, 0..1));
    assert_eq!(read_events(&fixture, 0..1, IoMode::Blocking), 0);
    assert_eq!(read_events(&fixture, 1..2, IoMode::CacheOnly), 2);
}

#[test]
fn long_scan_reads_ahead_from_its_first_block_as_far_as_its_range() {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    write_events(&mut fixture, 0..PREFIX_COUNT);
    fixture.complete_checkpoint();
    let scan = ScanOptions {
        lower: b"00300",
        upper: Some(b"00700"),
        is_reverse: false,
        limit: 4096,
    };
    let view = fixture.store.get_view();
    // This loads the index.
    scan_rows(&view, TABLE, scan, IoMode::Blocking).unwrap();
    let initial_bytes = fixture.file_system.get_read_ahead_bytes();
    assert_eq!(
        scan_rows(&view, TABLE, scan, IoMode::Blocking)
            .unwrap()
            .len(),
        800
    );
    let read_ahead_bytes = fixture.file_system.get_read_ahead_bytes() - initial_bytes;
    let percent = 100 * read_ahead_bytes / fixture.store.get_statistics().file_bytes;
    assert!((25..60).contains(&percent), "{percent}");
}

#[test]
fn warm_up_loads_the_filters() {
    let fixture = create_cold_store();
    let fixture = fixture.reopen(fixture.file_system.simulate_kill()).unwrap();
    fixture.file_system.set_cache_miss_probability(1.0);
    let count_blocked_lookups = || {
        let view = fixture.store.get_view();
        let keys = (0..PREFIX_COUNT).map(|index| format_event_key(index, 0));
        keys.filter(|key| view.get(TABLE, key, IoMode::CacheOnly).is_err())
            .count()
    };
    assert!(count_blocked_lookups() > 900);
    fixture.store.warm_up();
    assert!(count_blocked_lookups() < 100);
}

#[test]
fn listed_queries_come_by_use_and_fill_another_cache() {
    let (source, target) = (create_cold_store(), create_cold_store());
    read_events(&source, 0..100, IoMode::Blocking);
    for _ in 0..8 {
        read_events(&source, 70..71, IoMode::CacheOnly);
    }
    let (mut queries, mut cursor) = (Vec::new(), Some(0));
    while let Some(page_cursor) = cursor {
        let page;
        (page, cursor) = source.store.get_view().list_cached_queries(page_cursor);
        queries.extend(page);
    }
    assert_eq!(queries.len(), 200);
    assert!(
        queries[..2]
            .iter()
            .all(|query| query.key.starts_with(b"00070"))
    );
    let (page, cursor) = source.store.get_view().list_cached_queries(u64::MAX);
    assert_eq!((page.len(), cursor), (0, None));

    let view = target.store.get_view();
    assert_eq!(view.estimate_uncached_share(1), 1.0);
    for query in &queries {
        assert!(view.load_query(query, IoMode::Blocking).unwrap() > 100);
    }
    assert_eq!(read_events(&target, 0..100, IoMode::CacheOnly), 200);
    target.file_system.set_cache_miss_probability(0.0);
    assert_eq!(view.estimate_uncached_share(1), 0.0);
}

#[test]
fn unused_entries_survive_any_number_of_expiries_that_spare_their_rows() {
    let mut fixture = create_cold_store();
    read_events(&fixture, 0..100, IoMode::Blocking);
    for _ in 0..200 {
        fixture.expire_rows(TABLE, 2);
        fixture.publish();
    }
    assert_eq!(read_events(&fixture, 0..100, IoMode::Blocking), 200);

    // The prefixes lose rows, and do not know whether others follow.
    let last_write_lsn = fixture.model[&TABLE][&b"00000"[..]].0;
    for expiry_lsn in [last_write_lsn - 1, last_write_lsn] {
        fixture.expire_rows(TABLE, expiry_lsn);
        fixture.publish();
    }
    assert_eq!(read_events(&fixture, 0..100, IoMode::Blocking), 100);
}

#[test]
fn prefixes_stay_cached_while_their_oldest_rows_expire() {
    let mut fixture = create_cold_store();
    // Two events are left, so the first scans find the ends of their prefixes.
    fixture.expire_rows(TABLE, fixture.model[&TABLE][&b"00000"[..]].0 - 1);
    fixture.publish();
    read_events(&fixture, 0..100, IoMode::Blocking);
    for event_count in [4, 1, 2, 5, 3] {
        (0..event_count).for_each(|_| write_events(&mut fixture, 0..100));
        assert_eq!(read_events(&fixture, 0..100, IoMode::CacheOnly), 200);
        fixture.expire_rows(TABLE, fixture.lsn);
        fixture.publish();
        assert_eq!(read_events(&fixture, 0..100, IoMode::CacheOnly), 200);
    }
}

#[test]
fn full_cache_defers_the_filters_of_a_table_until_its_first_search() {
    const OTHER_TABLE: u32 = TABLE + 1;
    let mut fixture = create_cold_store();
    fixture.store.set_cache_bytes(256 << 10);
    read_events(&fixture, 0..PREFIX_COUNT, IoMode::Blocking);
    fixture.create_table(OTHER_TABLE, TABLE_OPTIONS);
    let pinned_bytes = fixture.store.get_pinned_bytes();
    let write_other_table = |fixture: &mut Fixture| {
        fixture.lsn += 1;
        for index in 0..20_000 {
            fixture.write_row(OTHER_TABLE, &format_event_key(index, 2), Some(b""));
        }
        fixture.complete_checkpoint();
    };
    let count_blocked_lookups = |fixture: &Fixture| {
        let view = fixture.store.get_view();
        let keys = (0..1000).map(|index| format!("{:05}", 20 * index + 1));
        keys.filter(|key| (view.get(OTHER_TABLE, key.as_bytes(), IoMode::CacheOnly)).is_err())
            .count()
    };
    write_other_table(&mut fixture);
    assert_eq!(fixture.store.get_pinned_bytes(), pinned_bytes);
    assert!(count_blocked_lookups(&fixture) > 900);
    fixture.run_compactions();
    assert!(count_blocked_lookups(&fixture) < 100);
    write_other_table(&mut fixture);
    assert!(count_blocked_lookups(&fixture) < 100);
}

#[test]
fn empty_prefix_is_cached_at_its_second_miss() {
    let fixture = create_cold_store();
    read_events(&fixture, 0..1, IoMode::Blocking);
    let scan = ScanOptions {
        lower: b"absent/",
        upper: Some(b"absent0"),
        ..ScanOptions::ALL
    };
    let hit_counts = [(); 3].map(|()| {
        let rows = scan_rows(&fixture.store.get_view(), TABLE, scan, IoMode::Blocking);
        assert_eq!(rows.unwrap(), []);
        fixture.store.get_statistics().row_cache.hit_count
    });
    assert_eq!(hit_counts, [0, 0, 1]);
}

#[test]
fn view_before_an_expiry_ignores_the_entries_that_were_filled_after_it() {
    let mut fixture = create_cold_store();
    read_events(&fixture, 100..101, IoMode::Blocking);
    let old_view = fixture.store.get_view();
    fixture.expire_rows(TABLE, fixture.model[&TABLE][&b"00000"[..]].0);
    fixture.publish();
    let count_events = |view: &View<_>| {
        let rows = scan_rows(view, TABLE, FIRST_PREFIX, IoMode::Blocking);
        rows.unwrap().len()
    };
    assert_eq!(count_events(&fixture.store.get_view()), 1);
    assert_eq!(count_events(&old_view), 4);
}

#[test]
fn row_beyond_an_entry_outlives_the_expiry_of_the_others() {
    let mut fixture = create_cold_store();
    let scan = ScanOptions {
        limit: 5,
        ..FIRST_PREFIX
    };
    let scan_events = |fixture: &Fixture| {
        scan_rows(&fixture.store.get_view(), TABLE, scan, IoMode::Blocking).unwrap()
    };
    assert_eq!(scan_events(&fixture).len(), 4);
    // The entry takes the first of these, pushes out the second, and ends before the third.
    (0..3).for_each(|_| write_events(&mut fixture, 0..1));
    fixture.expire_rows(TABLE, fixture.lsn);
    fixture.publish();
    assert_eq!(scan_events(&fixture).len(), 1);
}
