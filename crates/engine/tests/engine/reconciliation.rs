//! A commit must see every write that was sequenced after its prefetch.

use proptest::collection::vec;
use proptest::prelude::*;
use waybill_engine::{DatabaseOptions, Stage, WriteRequest};
use waybill_store::IoMode;

use crate::harness::{Pending, Primary, generate_puts};

/// Runs `INCR t a n 1`, prefetched before `writes`, while those are in flight and once applied.
fn assert_increment_after(writes: &[&str], expected: &str) {
    for is_applied in [false, true] {
        let primary = Primary::create();
        primary.commit("COMMIT - PUT t a 1 n 10");
        let import_id = primary.stage_import("PUT t a 1 n 500");
        let increment = primary.prepare("COMMIT - INCR t a n 1");
        for write in writes {
            primary.submit(&format!(
                "COMMIT - {}",
                write.replace("IMPORT", &format!("IMPORT {import_id} 1"))
            ));
            match is_applied {
                true => primary.run_until_idle(),
                false => drop(primary.run_stages(&[Stage::Sequence])),
            }
        }
        primary.finish(increment);
        assert_eq!(
            primary.list_rows(),
            [expected],
            "{writes:?}, is_applied={is_applied}"
        );
    }
}

#[test]
fn commit_sees_rows_ranges_and_imports_in_commit_order() {
    assert_increment_after(&["INCR t a n 5"], "a=16");
    assert_increment_after(&["DELETE t a"], "a=1");
    assert_increment_after(&["INCR t a n 5", "DELETERANGE t a b"], "a=1");
    assert_increment_after(&["DELETERANGE t a b PUT t a 1 n 7"], "a=8");
    assert_increment_after(&["INCR t a n 5", "IMPORT"], "a=501");
    assert_increment_after(&["DELETERANGE t a b", "IMPORT"], "a=501");
    assert_increment_after(&["IMPORT", "INCR t a n 5"], "a=506");
    assert_increment_after(&["IMPORT INCR t a n 5"], "a=506");
    assert_increment_after(&["IMPORT DELETERANGE t a b"], "a=1");
    assert_increment_after(&["INCR t a n 1"; 20], "a=31");
}

#[test]
fn commit_fails_if_its_table_was_replaced() {
    let primary = Primary::create();
    let put = primary.prepare("COMMIT - PUT t a 1 n 1");
    primary.commit("TABLE.DROP - t");
    primary.commit("TABLE.CREATE t s TEXT");
    assert_eq!(
        primary.finish(put),
        "ERR operation=0: no such table: it was dropped"
    );
}

#[test]
fn repeated_prefetch_looks_up_only_the_rows_that_it_has_missed() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t b 1 n 20");
    primary.take_checkpoint();
    primary.commit("COMMIT - PUT t a 1 n 10");
    let mut batch = primary.bind_batch(1, None, &["INCR t b n 1 INCR t a n 1"]);
    primary.disk.set_cache_miss_probability(1.0);
    assert!(!primary.database.prefetch(&mut batch, IoMode::CacheOnly));
    // The first commit loads `b`. After the checkpoint, a new lookup of `a` would need the disk.
    primary.commit("COMMIT - REQUIRE t b n EQ 20 INCR t a n 100");
    primary.take_checkpoint();

    assert!(primary.database.prefetch(&mut batch, IoMode::CacheOnly));

    primary.finish(WriteRequest::Commits(batch));
    assert_eq!(primary.list_rows(), ["a=111", "b=21"]);
}

#[test]
fn prefetch_older_than_retained_writes_is_repeated() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 16 << 20,
        ..DatabaseOptions::default()
    });
    let increment = primary.prepare("COMMIT - INCR t a n 1");
    primary.commit("COMMIT - PUT t a 1 n 10");
    for _ in 0..4 {
        primary.commit(&format!("COMMIT - {}", generate_puts("k", 600)));
    }
    primary.finish(increment);
    assert_eq!(primary.list_rows()[0], "a=11");
}

#[test]
fn outdated_prefetches_are_repeated_client_by_client_without_waiting_for_replay() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 16 << 20,
        ..DatabaseOptions::default()
    });
    let batches =
        [1, 2, 1, 2].map(|client_id| primary.prepare_batch(client_id, None, &["INCR t a n 1"]));
    for _ in 0..4 {
        primary.commit(&format!("COMMIT - {}", generate_puts("k", 600)));
    }
    let first_lsn = primary.database.get_appended_position().lsn + 1;
    let mut pending =
        batches.map(|batch| Pending(primary.database.submit(WriteRequest::Commits(batch))));

    while primary.run_stages(&[Stage::Sequence, Stage::Load]) {}

    assert_eq!(primary.database.get_appended_position().lsn, first_lsn + 3);
    primary.run_until_idle();
    let lsns = pending
        .each_mut()
        .map(|pending| pending.poll_reply().unwrap());
    assert_eq!(
        lsns,
        [0, 2, 1, 3].map(|offset| (first_lsn + offset).to_string())
    );
    assert_eq!(primary.list_rows()[0], "a=4");
}

#[test]
fn large_commit_succeeds_beside_updates_of_an_unrelated_large_row() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 16 << 20,
        ..DatabaseOptions::default()
    });
    let put = format!("PUT t hot 1 s {}", "x".repeat(600_000));
    primary.commit(&format!("COMMIT - {put}"));
    let increments = Vec::from_iter((0..200_000).map(|index| format!("INCR t k{index} n 1")));
    // The updates must overlap with the load, which one attempt cannot guarantee.
    for attempt_index in 0..100 {
        // The two updates take a whole turn, so the load stage reads the rows of the large commit.
        let update = "INCR t hot n 1";
        let mut pending = primary.submit_batch(1, &[update, update, &increments.join(" ")]);
        let mut replies = None;
        while replies.is_none() {
            let other_stages =
                Vec::from_iter(Stage::ALL.into_iter().filter(|&stage| stage != Stage::Load));
            while primary.run_stages(&other_stages) {}
            std::thread::scope(|scope| {
                let load = scope.spawn(|| primary.run_stages(&[Stage::Load]));
                while !load.is_finished() {
                    primary.submit_batch(2, &[&put]);
                    while primary.run_stages(&other_stages) {}
                }
            });
            replies = pending.poll_replies();
        }
        let reply = &replies.unwrap()[2];
        assert!(
            reply.parse::<u64>().is_ok(),
            "attempt_index={attempt_index}: {reply}"
        );
    }
}

#[test]
fn large_commit_repeats_its_operations_on_the_rows_that_change_after_its_load() {
    let primary = Primary::create();
    let keys = || (0..2000).map(|index| format!("k{index:04}"));
    let puts = keys().map(|key| format!("PUT t {key} 2 n 1 s {}", "x".repeat(1000)));
    primary.commit(&format!("COMMIT - {}", Vec::from_iter(puts).join(" ")));
    let increments = Vec::from_iter(keys().map(|key| format!("INCR t {key} n 1"))).join(" ");
    let _large = primary.submit_batch(1, &[&increments, "INCR t k0001 n 100"]);
    primary.run_stages(&[Stage::Sequence]);
    assert!(primary.run_stages(&[Stage::Load]));

    let _small = primary.submit_batch(2, &["INCR t k0000 n 10"]);
    primary.run_until_idle();

    let rows = primary.list_rows();
    let rows = Vec::from_iter(rows.iter().map(|row| row.trim_end_matches([',', 'x'])));
    assert_eq!(rows[..3], ["k0000=12", "k0001=102", "k0002=2"]);
    assert_eq!(rows[1999], "k1999=2");
}

#[test]
fn large_commit_sees_the_writes_of_its_rows_during_its_load() {
    let other_stages = Vec::from_iter(Stage::ALL.into_iter().filter(|&stage| stage != Stage::Load));
    let put = format!("PUT t hot 1 s {}", "x".repeat(600_000));
    let mut operations = Vec::from_iter((0..200_000).map(|index| format!("INCR t k{index} n 1")));
    operations.push("INCR t a n 1 INCR t b n 1 INCR t c n 1 INCR t d n 1".to_owned());
    for _ in 0..5 {
        let primary = Primary::create_with_options(DatabaseOptions {
            memory_limit_bytes: 16 << 20,
            ..DatabaseOptions::default()
        });
        primary.commit(&format!(
            "COMMIT - {put} PUT t a 1 n 100 PUT t b 1 n 100 PUT t d 1 n 100"
        ));
        let import_id = primary.stage_import("PUT t c 1 n 500");
        let write = format!("IMPORT {import_id} 1 PUT t a 1 n 10 DELETERANGE t b c");
        let update = "INCR t hot n 1";
        let mut pending = primary.submit_batch(1, &[update, update, &operations.join(" ")]);
        while primary.run_stages(&other_stages) {}
        let mut pending_writes = std::thread::scope(|scope| {
            let load = scope.spawn(|| primary.run_stages(&[Stage::Load]));
            // The earlier commits give the load time to begin, and the later ones exceed the budget.
            let commits = [&put, &put, &write, &put, &put, &put, &put, &put];
            let pending_writes = commits.map(|commit| {
                let pending = primary.submit_batch(2, &[commit]);
                while primary.run_stages(&other_stages) {}
                pending
            });
            load.join().unwrap();
            pending_writes
        });
        primary.run_until_idle();

        let large_lsn: u64 = pending.poll_replies().unwrap()[2].parse().unwrap();
        let write_lsn: u64 = pending_writes[2].poll_reply().unwrap().parse().unwrap();
        let expected: &[&str] = match write_lsn < large_lsn {
            true => &["a=11", "b=1", "c=501", "d=101"],
            false => &["a=10", "c=500", "d=101"],
        };
        assert_eq!(primary.list_rows()[..expected.len()], *expected);
    }
}

#[test]
fn nothing_reveals_commit_before_its_witness() {
    let primary = Primary::create();
    let durable = primary.database.get_log().get_durable_position();
    let commands = [
        "COMMIT one INSERT t a 0",
        "COMMIT one INSERT t a 0",
        "COMMIT two INSERT t a 0",
        "COMMIT.RESOLVE one",
    ];
    let mut pending = commands.map(|command| primary.submit(command));
    while primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Apply, Stage::Publish]) {}
    assert!(
        pending
            .iter_mut()
            .all(|pending| pending.poll_reply().is_none())
    );
    assert!(primary.list_rows().is_empty());
    assert_eq!(primary.database.get_log().get_durable_position(), durable);

    primary.run_until_idle();
    let lsn = (durable.lsn + 1).to_string();
    let conflict = "CONFLICT operation=0 table=t key=\"a\": the row exists";
    assert_eq!(
        pending.map(|mut pending| pending.poll_reply().unwrap()),
        [&lsn, &lsn, conflict, &lsn]
    );
}

/// Returns operations on four keys. The rows can be long enough for their updates to log patches.
fn generate_operations() -> impl Strategy<Value = String> {
    (0..14, 0..4u8, 0..4i64, 0..200usize).prop_map(|(kind, key, number, length)| {
        let text = "x".repeat(length + 1);
        match kind {
            0 => format!("PUT t {key} 2 n {number} s {text}"),
            1 => format!("INSERT t {key} 1 s {text}"),
            2 => format!("PUTIFABSENT t {key} 2 n {number} s {text}"),
            3 => format!("UPDATE t {key} 1 n {number}"),
            4 => format!("MERGE t {key} 1 s {text}"),
            5 => format!("DELETE t {key}"),
            6 => format!("DELETERANGE t {key} {number}"),
            7 => format!("CHECK t {key} *"),
            8 => format!("REQUIRE t {key} n GE {number}"),
            9 => format!("IF t {key} n GE {number} 1 INCR t {number} n 1"),
            _ => format!("INCR t {key} n {number}"),
        }
    })
}

fn generate_command() -> impl Strategy<Value = String> {
    prop_oneof![
        30 => vec(generate_operations(), 1..5).prop_map(|list| format!("COMMIT - {}", list.join(" "))),
        3 => (0..3u8).prop_map(|id| format!("COMMIT {id} INCR t 0 n 1")),
        1 => (0..20u8).prop_map(|lsn| format!("TABLE.EXPIRE - t BEFORE {lsn}")),
        1 => Just("TABLE.SETLOG t ROWS".to_owned()),
        1 => Just("TABLE.SETLOG t CHANGES".to_owned()),
    ]
}

proptest! {
    #[test]
    fn outcomes_and_frames_do_not_depend_on_the_time_of_the_prefetch(
        groups in vec(vec(generate_command(), 1..6), 1..10),
    ) {
        let (serial, concurrent) = (Primary::create(), Primary::create());
        for commands in groups {
            let pending: Vec<_> = commands.iter().map(|command| concurrent.submit(command)).collect();
            concurrent.run_until_idle();
            for (command, mut pending) in commands.iter().zip(pending) {
                prop_assert_eq!(pending.poll_reply(), Some(serial.execute(command)), "{}", command);
            }
        }
        // A position includes the running checksum of all frames.
        prop_assert_eq!(
            concurrent.database.get_appended_position(),
            serial.database.get_appended_position()
        );
    }
}
