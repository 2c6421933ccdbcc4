//! Updates that log only some columns, and imports that merge.

use waybill_engine::compute_digest;

use crate::harness::Primary;

#[test]
fn merging_import_keeps_earlier_and_concurrent_updates() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 2 n 1 s old PUT t b 2 n 1 s old PUT t c 1 n 1");
    let import_id = primary.stage_import(
        "MERGE t a 1 s new MERGE t b 0 NULL 1 s PUTIFABSENT t c 1 n 9 PUTIFABSENT t d 1 n 9",
    );
    primary.commit("COMMIT - INCR t a n 1");
    let prefetched = primary.prepare("COMMIT - INCR t a n 10 INCR t c n 10 INCR t d n 10");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1 INCR t b n 1"));
    primary.finish(prefetched);
    let expected = ["a=12,new", "b=2", "c=11", "d=19"];
    assert_eq!(primary.list_rows(), expected);
    assert_eq!(primary.restart_after_power_loss().list_rows(), expected);
}

#[test]
fn updates_of_a_long_row_survive_checkpoints_imports_and_restarts() {
    let mut primary = Primary::create();
    primary.commit("TABLE.ADDCOLUMN t m INT");
    let text = "x".repeat(2000);
    primary.commit(&format!("COMMIT - PUT t a 3 n 0 s {text} m 0"));
    let (mut n, mut m) = (0, 0);
    for step in 1..60 {
        if step % 13 == 0 {
            m = step;
            let import_id = primary.stage_import(&format!("MERGE t a 1 m {m}"));
            primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
        } else if step % 5 == 0 {
            m += 1;
            primary.commit("COMMIT - INCR t a m 1");
        } else {
            n += 1;
            primary.commit(&format!("COMMIT - REQUIRE t a m EQ {m} INCR t a n 1"));
        }
        if step % 2 == 0 {
            primary.take_checkpoint();
        }
        if step % 7 == 0 {
            primary = primary.restart_after_power_loss();
        }
        assert_eq!(primary.list_rows(), [format!("a={n},{text},{m}")]);
    }
}

#[test]
fn log_mode_survives_a_checkpoint_and_decides_whether_an_import_can_merge() {
    let mut primary = Primary::create();
    for (mode, expected) in [("ROWS", "TABLE.SETLOG"), ("CHANGES", "OK")] {
        primary.commit(&format!("TABLE.SETLOG t {mode}"));
        primary.take_checkpoint();
        primary = primary.restart_after_power_loss();
        let import_id = primary.commit("IMPORT.BEGIN");
        let reply = primary.execute(&format!("IMPORT.PART {import_id} 0 MERGE t a 1 n 1"));
        assert!(reply.contains(expected), "{reply}");
    }
}

#[test]
fn open_import_cannot_merge_into_a_table_that_logs_rows() {
    let primary = Primary::create();
    let import_id = primary.stage_import("PUT t a 1 n 1");
    let merging_id = primary.stage_import("PUTIFABSENT t b 1 n 1");
    let reply = primary.execute("TABLE.SETLOG t ROWS");
    let expected = format!("TRYAGAIN the open import {merging_id} merges");
    assert!(reply.starts_with(&expected), "{reply}");
    primary.commit("TABLE.SETLOG t CHANGES");
    primary.commit(&format!("COMMIT - IMPORT {merging_id} 1"));

    let encoded_part = primary.prepare(&format!("IMPORT.PART {import_id} 1 MERGE t b 1 n 2"));
    primary.commit("TABLE.SETLOG t ROWS");
    let reply = primary.finish(encoded_part);
    assert!(reply.contains("an import cannot merge"), "{reply}");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    assert_eq!(primary.list_rows(), ["a=1", "b=1"]);
}

#[test]
fn digest_depends_on_the_values_and_not_on_the_log_mode() {
    let compute = |mode: &str, update: &str| {
        let primary = Primary::create();
        primary.commit(&format!("TABLE.SETLOG t {mode}"));
        primary.commit(&format!("COMMIT - PUT t a 2 n 0 s {}", "x".repeat(2000)));
        primary.commit(&format!("COMMIT - UPDATE t a {update}"));
        compute_digest(&primary.database.get_view()).unwrap()
    };
    let expected = compute("ROWS", "1 n 1");
    assert_eq!(compute("CHANGES", "1 n 1"), expected);
    for update in ["1 n 2", "0 NULL 1 n", "2 n 1 s x"] {
        assert_ne!(compute("CHANGES", update), expected, "update={update}");
    }
}
