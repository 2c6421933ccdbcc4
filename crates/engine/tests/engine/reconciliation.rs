//! A commit must see every write that was sequenced after its prefetch.

use waybill_engine::{DatabaseOptions, Stage};

use crate::harness::{Primary, generate_puts};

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
    while primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Apply]) {}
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
