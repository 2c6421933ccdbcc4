//! Indexes through builds, blind changes and restarts. The simulation adds faults and followers.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use rand::prelude::*;
use waybill_engine::{
    Accuracy, Change, DatabaseOptions, FeedSink, IndexState, IndexStatus, Stage, compute_digest,
};
use waybill_protocol::FeedCursor;
use waybill_store::{IoMode, ScanOptions};
use waybill_wal::{BatchBuilder, FrameKind};

use crate::harness::{Pending, Primary, generate_puts};
use crate::pages::{assert_pages_match, generate_bounds, generate_condition, generate_text};
use crate::reader::{find_rows, get_error};

/// Returns a primary whose builds and sweeps take two rows at a time.
pub fn create_primary() -> Primary {
    Primary::create_with_options(DatabaseOptions {
        index_step_row_count: 2,
        ..DatabaseOptions::default()
    })
}

pub fn run_pipeline(primary: &Primary) {
    let stages = Vec::from_iter(
        Stage::ALL
            .into_iter()
            .filter(|&stage| stage != Stage::MaintainIndexes),
    );
    while primary.run_stages(&stages) {}
}

/// Executes `command` without a step of a build or a sweep.
pub fn execute_alone(primary: &Primary, command: &str) -> String {
    let mut pending = primary.submit(command);
    run_pipeline(primary);
    pending.poll_reply().unwrap()
}

pub fn run_sweeps(primary: &Primary) {
    primary.clock.advance(2);
    primary.run_until_idle();
}

/// Returns the status of the index `i` of `t`, and the number of its stored entries.
pub fn inspect_index(primary: &Primary) -> (IndexStatus, usize) {
    let (view, mut entry_count) = (primary.database.get_view(), 0);
    compute_digest(&view).unwrap();
    let index = view
        .get_schema()
        .find_table(b"t")
        .unwrap()
        .find_index(b"i")
        .unwrap();
    let count_entry = |_: &[u8], _, _: &[u8]| {
        entry_count += 1;
        ControlFlow::Continue(())
    };
    (view.scan(index.id, ScanOptions::ALL, IoMode::Blocking, count_entry)).unwrap();
    (index.status.clone(), entry_count)
}

pub fn list_indexed_rows(primary: &Primary) -> Vec<String> {
    find_rows(&primary.database.get_view(), "t INDEX i")
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{text}");
}

#[test]
fn pages_of_a_composite_index_yield_the_rows_of_a_model() {
    let (primary, mut model) = (create_primary(), BTreeMap::new());
    primary.commit("INDEX.CREATE - t i 2 s n");
    let random = &mut StdRng::seed_from_u64(2);
    for step in 0..600 {
        let (key, s, n) = (
            generate_text(random),
            generate_text(random),
            random.random_range(-3..12),
        );
        let put = format!("PUT t {key} 2 n {n} s {s}");
        match step % 7 {
            0 => primary.commit(&format!("COMMIT - IMPORT {} 1", primary.stage_import(&put))),
            _ => primary.commit(&format!("COMMIT - {put}")),
        };
        model.insert(key, (s.clone(), n));
        if step % 50 == 0 {
            run_sweeps(&primary);
        }
        let ((bounds, accepts_text), (condition, accepts_number)) =
            (generate_bounds(random), generate_condition(random));
        let options = match step % 3 {
            0 => format!("t INDEX i{bounds}{condition}"),
            1 => format!("t INDEX i EQ 1 {s} FROM -1 BEFORE 10"),
            _ => format!("t INDEX i EQ 2 {s} {n}{bounds}"),
        };
        let mut rows = Vec::from_iter(model.iter().map(|(key, values)| (values, key)));
        rows.retain(|((row_s, row_n), key)| match step % 3 {
            0 => accepts_text(row_s) && accepts_number(Some(*row_n)),
            1 => *row_s == s && (-1..10).contains(row_n),
            _ => (row_s, *row_n) == (&s, n) && accepts_text(key),
        });
        rows.sort();
        let expected = rows.into_iter().map(|((s, n), key)| {
            format!(
                "{}={n},{}",
                key.as_bytes().escape_ascii(),
                s.as_bytes().escape_ascii()
            )
        });
        assert_pages_match(&primary, random, options, expected.collect());
    }
}

#[test]
fn commits_leave_no_stale_entry_and_an_empty_table_needs_no_build() {
    let primary = create_primary();
    execute_alone(&primary, "INDEX.CREATE - t i 1 n");
    for n in 0..20 {
        let operations = format!("PUT t a 1 n {n} INCR t b n 2 MERGE t c 1 n -{n} PUT t d 1 n {n}");
        execute_alone(&primary, &format!("COMMIT - {operations}"));
    }
    execute_alone(
        &primary,
        "COMMIT - DELETE t d INSERT t e 1 n 1 PUT t f 1 s x",
    );
    execute_alone(&primary, "COMMIT - UPDATE t e 1 s y NULL 1 n");
    assert_eq!(list_indexed_rows(&primary), ["c=-19", "a=19", "b=40"]);
    let (status, entry_count) = inspect_index(&primary);
    assert_eq!((status.accuracy, entry_count), (Accuracy::Exact, 3));
}

#[test]
fn reads_skip_the_entries_of_blind_changes_and_a_sweep_deletes_them() {
    let cases: [(&str, &[&str]); 6] = [
        ("COMMIT - DELETERANGE t a c", &["c=3"]),
        ("TABLE.EXPIRE - t BEFORE 5", &["c=3"]),
        ("PUT t a 1 n 8 PUT t a 1 n 9", &["b=2", "c=3", "a=9"]),
        ("DELETE t b MERGE t a 1 s x", &["a=1,x", "c=3"]),
        (
            "PUTIFABSENT t a 1 n 7 PUTIFABSENT t d 1 n 0",
            &["d=0", "a=1", "b=2", "c=3"],
        ),
        ("MERGE t a 1 n 5 MERGE t b 0 NULL 1 n", &["c=3", "a=5"]),
    ];
    for (change, expected) in cases {
        let primary = create_primary();
        primary.commit("INDEX.CREATE - t i 1 n");
        assert_eq!(primary.commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 2"), 4);
        primary.commit("COMMIT - PUT t c 1 n 3");
        match change.contains(" - ") {
            true => execute_alone(&primary, change),
            false => execute_alone(
                &primary,
                &format!("COMMIT - IMPORT {} 1", primary.stage_import(change)),
            ),
        };
        assert_eq!(list_indexed_rows(&primary), expected, "{change}");
        assert!(inspect_index(&primary).1 > expected.len(), "{change}");

        // The need for a sweep is in the log.
        let primary = primary.restart_after_power_loss();
        let (status, entry_count) = inspect_index(&primary);
        assert_eq!(
            (status.accuracy, entry_count),
            (Accuracy::Exact, expected.len()),
            "{change}"
        );
        assert_eq!(list_indexed_rows(&primary), expected, "{change}");
    }
}

#[test]
fn build_has_several_steps_in_flight_and_sees_the_commits_between_them() {
    let primary = create_primary();
    let puts = Vec::from_iter((0..10).map(|n| format!("PUT t k{n} 1 n {n}")));
    primary.commit(&format!("COMMIT - {}", puts.join(" ")));
    execute_alone(&primary, "INDEX.CREATE - t i 1 n");
    assert!(primary.run_stages(&[Stage::MaintainIndexes]));
    let _commit = primary.submit("COMMIT - PUT t k0 1 n 20 PUT t k3 1 n 21 DELETE t k5");
    while primary.run_stages(&[Stage::MaintainIndexes]) {}
    run_pipeline(&primary);
    assert_eq!(inspect_index(&primary).0.built_row_count, 8);

    primary.run_until_idle();

    let expected = "k1=1 k2=2 k4=4 k6=6 k7=7 k8=8 k9=9 k0=20 k3=21";
    assert_eq!(list_indexed_rows(&primary).join(" "), expected);
    assert_eq!(inspect_index(&primary).1, 9);
}

#[test]
fn sweep_keeps_an_entry_that_is_true_again_and_is_not_exact_after_a_later_blind_change() {
    let primary = create_primary();
    primary.commit("INDEX.CREATE - t i 1 n");
    primary.commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 2 PUT t c 1 n 3");
    execute_alone(&primary, "COMMIT - DELETERANGE t a b");
    let _revival = primary.submit("COMMIT - PUT t a 1 n 1");
    assert!(primary.run_stages(&[Stage::MaintainIndexes]));
    execute_alone(&primary, "COMMIT - DELETERANGE t b c");
    primary.run_until_idle();
    assert_eq!(list_indexed_rows(&primary), ["a=1", "c=3"]);
    assert_eq!(inspect_index(&primary).0.accuracy, Accuracy::Unswept);
    run_sweeps(&primary);
    assert_eq!(inspect_index(&primary).1, 2);
}

#[test]
fn sweep_is_not_exact_from_any_view_before_a_blind_change_of_several_tables() {
    for lsn_offset in 1..=2 {
        let primary = create_primary();
        primary.commit("TABLE.CREATE u n INT");
        primary.commit("INDEX.CREATE - t i 1 n");
        primary.commit("INDEX.CREATE - u i 1 n");
        let lsn = primary.commit("COMMIT - PUT t a 1 n 1 PUT u a 1 n 1");
        // The request ends an apply step there, as the acknowledgement of a follower can.
        let _view = primary.database.request_view(lsn + lsn_offset).unwrap();
        primary.commit("COMMIT - DELETERANGE t a z DELETERANGE u a z");
        run_sweeps(&primary);
        let (status, entry_count) = inspect_index(&primary);
        assert_eq!((status.accuracy, entry_count), (Accuracy::Exact, 0));
    }
}

#[test]
fn purge_ends_after_its_own_sweep_although_more_purges_follow() {
    const ROW_COUNT: usize = 100;
    let primary = create_primary();
    primary.commit("INDEX.CREATE - t i 1 n");
    let puts = (0..ROW_COUNT).map(|index| format!(" PUT t {index:03} 1 n {index}"));
    primary.commit(&format!("COMMIT -{}", String::from_iter(puts)));
    let mut purge_lsns = Vec::new();
    // Each deleted row is behind the sweep that is running.
    for index in 0..ROW_COUNT / 2 {
        execute_alone(
            &primary,
            &format!("COMMIT - DELETERANGE t {index:03} {index:03}0"),
        );
        let _purge = primary.submit("TABLE.PURGE t");
        run_pipeline(&primary);
        purge_lsns.push(primary.database.get_view().get_lsn());
        primary.clock.advance(1);
        primary.run_stages(&[Stage::MaintainIndexes]);
        run_pipeline(&primary);
        let purged_lsn = primary.database.get_purge_status().purged_lsn;
        let purged_count = purge_lsns.partition_point(|&lsn| lsn <= purged_lsn);
        let view = primary.database.get_view();
        let index_id = view.get_schema().find_table(b"t").unwrap().indexes[0].id;
        let check_entry = |key: &[u8], _, _: &[u8]| {
            assert!(key[9..] >= *format!("{purged_count:03}").as_bytes());
            ControlFlow::Continue(())
        };
        (view.scan(index_id, ScanOptions::ALL, IoMode::Blocking, check_entry)).unwrap();
    }
    assert!(primary.database.get_purge_status().purged_lsn >= purge_lsns[1]);
}

#[test]
fn sweep_continues_after_a_restart_and_remembers_a_blind_change_behind_it() {
    for (blind_change, expected) in [
        (None, (Accuracy::Exact, 0)),
        (
            Some("PUTIFABSENT t a 1 n -1 DELETE t a"),
            (Accuracy::Unswept, 1),
        ),
    ] {
        let primary = create_primary();
        primary.commit("INDEX.CREATE - t i 1 n");
        primary.commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 2 PUT t c 1 n 3 PUT t d 1 n 4");
        let import_id = blind_change.map(|operations| primary.stage_import(operations));
        execute_alone(&primary, "COMMIT - DELETERANGE t a z");
        assert!(primary.run_stages(&[Stage::MaintainIndexes]));
        run_pipeline(&primary);
        if let Some(import_id) = import_id {
            execute_alone(&primary, &format!("COMMIT - IMPORT {import_id} 1"));
        }
        let primary = primary.restart_after_power_loss();
        let (status, entry_count) = inspect_index(&primary);
        assert_eq!((status.accuracy, entry_count), expected);
        run_sweeps(&primary);
        assert_eq!(inspect_index(&primary).1, 0);
    }
}

#[test]
fn sweep_samples_the_rows_that_need_the_disk() {
    let primary = Primary::create();
    // A lookup that may not block refuses rows of this size.
    let value = waybill_faultfs::generate_filler("value", 300_000);
    for n in 0..80 {
        primary.commit(&format!("COMMIT - PUT t k{n:02} 2 n {n} s {value}"));
    }
    primary.commit("INDEX.CREATE - t i 1 n");
    primary.take_checkpoint();
    primary.commit("COMMIT - DELETERANGE t k00 k01");
    let (status, entry_count) = inspect_index(&primary);
    assert_eq!((status.accuracy, entry_count), (Accuracy::Sampled, 79));

    let puts = Vec::from_iter((1..80).map(|n| format!("PUT t k{n:02} 2 n -{n} s {value}")));
    for part in puts.chunks(40) {
        let import_id = primary.stage_import(&part.join(" "));
        primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    }
    primary.take_checkpoint();
    run_sweeps(&primary);
    let (status, entry_count) = inspect_index(&primary);
    assert_eq!((status.accuracy, entry_count), (Accuracy::Exact, 79));
}

#[test]
fn build_refuses_reads_follows_concurrent_writes_and_continues_after_a_restart() {
    let primary = create_primary();
    primary
        .commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 2 PUT t c 1 n 3 PUT t d 1 n 4 PUT t e 1 n 5");
    execute_alone(&primary, "INDEX.CREATE - t i 1 n");
    // The step reads `a` and `b` before this commit, and is sequenced after it.
    let _writes = primary.submit("COMMIT - PUT t a 1 n 9 DELETE t b PUT t aa 1 n 0 INCR t e n 1");
    assert!(primary.run_stages(&[Stage::MaintainIndexes]));
    run_pipeline(&primary);
    assert_eq!(
        get_error(&primary.database.get_view(), "t INDEX i COUNT"),
        "TRYAGAIN index i of table t is building, and has passed 2 rows"
    );

    let primary = primary.restart_after_power_loss();
    assert_eq!(
        list_indexed_rows(&primary),
        ["aa=0", "c=3", "d=4", "e=6", "a=9"]
    );
    let (status, entry_count) = inspect_index(&primary);
    assert_eq!((status.built_row_count, entry_count), (5, 5));
}

#[test]
fn writes_that_were_bound_before_the_index_get_entries() {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1");
    let import_id = primary.commit("IMPORT.BEGIN");
    let part = primary.prepare(&format!("IMPORT.PART {import_id} 0 PUT t b 1 n 2"));
    let commit = primary.prepare("COMMIT - PUT t a 1 n 3");
    primary.commit("INDEX.CREATE - t i 1 n");
    assert_eq!(list_indexed_rows(&primary), ["a=1"]);
    let _commit = Pending(primary.database.submit(commit));
    run_pipeline(&primary);
    assert_eq!(list_indexed_rows(&primary), ["a=3"]);
    assert_eq!(primary.finish(part), "OK");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    assert_eq!(list_indexed_rows(&primary), ["b=2", "a=3"]);
}

#[test]
fn build_waits_for_an_import_that_lacks_its_entries() {
    let primary = create_primary();
    let import_id = primary.stage_import("PUT t a 1 n 1");
    primary.commit("INDEX.CREATE - t i 1 n");
    assert_eq!(inspect_index(&primary).0.state, IndexState::Waiting);
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    assert_eq!(list_indexed_rows(&primary), ["a=1"]);
}

#[test]
fn spilled_import_survives_the_drop_of_an_index_and_a_restart() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 1 << 20,
        ..DatabaseOptions::default()
    });
    primary.commit("INDEX.CREATE - t dropped 1 s");
    primary.commit("INDEX.CREATE - t i 1 s");
    let import_id = primary.stage_import(&generate_puts("k", 500));
    primary.commit("INDEX.DROP - t dropped");
    primary.take_checkpoint();
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    let primary = primary.restart_after_power_loss();
    assert_eq!(list_indexed_rows(&primary).len(), 500);
    let count_stored_tables = || primary.database.get_store_statistics().tables.len();
    let initial_count = count_stored_tables();
    primary.commit("TABLE.DROP - t");
    primary.take_checkpoint();
    assert_eq!(count_stored_tables(), initial_count - 2);
}

#[test]
fn row_that_is_too_long_for_an_index_fails_its_commit_or_the_build() {
    let primary = create_primary();
    let put = |length| format!("PUT t k 1 s {}", "x".repeat(length));
    primary.commit(&format!("COMMIT - {}", put(4094)));
    primary.commit("INDEX.CREATE - t i 1 s");
    let reason = "key=\"k\": the key and the values for index i exceed 4096 bytes";
    assert_contains(
        &get_error(&primary.database.get_view(), "t INDEX i COUNT"),
        reason,
    );
    assert_contains(
        &primary.execute("INDEX.CREATE - t i 1 s"),
        "must be dropped first",
    );

    primary.commit(&format!("COMMIT - {}", put(4093)));
    primary.commit("INDEX.DROP - t i");
    primary.commit("INDEX.CREATE - t i 1 s");
    primary.take_checkpoint();
    assert_eq!(list_indexed_rows(&primary).len(), 1);
    let reply = primary.execute(&format!("COMMIT - PUT t a 0 {} CHECK t k *", put(4094)));
    assert_eq!(reply, format!("ERR operation=1 table=t {reason}"));
    assert_contains(
        &primary.execute(&format!("IMPORT.PART 1 0 {}", put(100_000))),
        reason,
    );
}

#[test]
fn errors_name_their_cause() {
    let primary = create_primary();
    let lsn = primary.commit("INDEX.CREATE - t i 2 n s");
    assert_eq!(primary.commit("INDEX.CREATE - t i 2 n s"), lsn);
    for (command, expected) in [
        (
            "INDEX.CREATE - t i 1 n",
            "exists with a different definition",
        ),
        (
            "INDEX.CREATE - t i 2 n s UNIQUE",
            "exists with a different definition",
        ),
        ("INDEX.CREATE - t j 1 x", "no such column \"x\""),
        ("INDEX.CREATE - t j 2 n n", "column \"n\" is given twice"),
        ("INDEX.CREATE - t j 0", "at least one column"),
        ("INDEX.CREATE - t j 1 n s", "unexpected argument \"s\""),
        (
            "INDEX.CREATE - VERSION 2 t j 1 n",
            "CONFLICT VERSION 2 is outdated",
        ),
        (
            "INDEX.DROP - VERSION 2 t i",
            "CONFLICT VERSION 2 is outdated",
        ),
        ("INDEX.DROP - t j", "table t has no index \"j\""),
        ("INDEX.DROP t i", "takes an id, or -, a table and an index"),
        (
            "IMPORT.PART 1 0 DELETE t a MERGE t b 1 n 1",
            "operation=1 table=t key=\"b\": MERGE in an import must set all columns of index i",
        ),
    ] {
        assert_contains(&primary.execute(command), expected);
    }
    for (arguments, expected) in [
        ("t INDEX j COUNT", "table t has no index \"j\""),
        (
            "t INDEX i EQ 3 1 a b COUNT",
            "EQ has 3 values, but index i has 2 columns",
        ),
        ("t INDEX i EQ 1 a COUNT", "column n has type INT, and \"a\""),
        ("t INDEX i FROM a COUNT", "column n has type INT, and \"a\""),
        (
            "t INDEX i PREFIX 1 COUNT",
            "PREFIX needs a TEXT or BYTES column",
        ),
        ("t EQ 1 1 COUNT", "EQ only directly after INDEX"),
    ] {
        assert_contains(
            &get_error(&primary.database.get_view(), arguments),
            expected,
        );
    }
    for number in 1..16 {
        primary.commit(&format!("INDEX.CREATE - t i{number} 1 n"));
    }
    assert_contains(
        &primary.execute("INDEX.CREATE - t j 1 n"),
        "the limit of 16 indexes",
    );
}

/// Counts the changes of each transaction.
struct ChangeCounts(Vec<usize>);

impl FeedSink for ChangeCounts {
    fn begin_transaction(&mut self, _: u64, _: u64, _: Option<&[u8]>) {
        self.0.push(0);
    }

    fn add_change(&mut self, _: Change<'_>) {
        *self.0.last_mut().unwrap() += 1;
    }

    fn end_transaction(&mut self, _: bool, _: Option<&[u8]>) {}

    fn is_full(&self) -> bool {
        false
    }
}

#[test]
fn feed_has_no_entries_builds_or_sweeps() {
    let primary = create_primary();
    let lsn = primary.commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 2 PUT t c 1 n 3");
    primary.commit("INDEX.CREATE - t i 1 n");
    primary.commit("COMMIT - PUT t a 1 n 4");
    primary.commit(&format!(
        "COMMIT - IMPORT {} 1",
        primary.stage_import("PUT t b 1 n 5")
    ));
    primary.commit("INDEX.DROP - t i");
    let mut counts = ChangeCounts(Vec::new());
    (primary
        .database
        .read_feed(FeedCursor::After(lsn), &mut counts))
    .unwrap();
    assert_eq!(counts.0, [0, 1, 1, 0]);
}

#[test]
fn digest_reports_a_missing_entry_and_a_stale_one_in_an_exact_index() {
    let [put_kind, delete_kind] = [16, 17];
    for (kind, row_key, is_exact, expected) in [
        (
            delete_kind,
            b'a',
            true,
            Some("0 entries for 1 indexed rows"),
        ),
        (
            delete_kind,
            b'a',
            false,
            Some("0 entries for 1 indexed rows"),
        ),
        (put_kind, b'b', true, Some("2 entries for 1 indexed rows")),
        (put_kind, b'b', false, None),
    ] {
        let primary = create_primary();
        primary.commit("INDEX.CREATE - t i 1 s");
        primary.commit("COMMIT - PUT t a 1 s x");
        if !is_exact {
            execute_alone(&primary, "COMMIT - DELETERANGE t y z");
        }
        let database = &primary.database;
        database.end_epoch();
        // The header has no flags, and 0 for both times. The index has the id 2.
        let record = [kind, 2, 4, b'x', 0, b'/', row_key, 0];
        let mut builder = BatchBuilder::new(database.get_appended_position());
        builder.append(
            FrameKind::Commit,
            &[&[0; 10], &record[..7 + usize::from(kind == put_kind)]],
        );
        database.append_frames(builder.take_batch());
        primary.clock.advance(1);
        run_pipeline(&primary);
        match (compute_digest(&database.get_view()), expected) {
            (Err(error), Some(expected)) => assert_contains(&error.to_string(), expected),
            (result, expected) => assert!(result.is_ok() && expected.is_none(), "{result:?}"),
        }
    }
}
