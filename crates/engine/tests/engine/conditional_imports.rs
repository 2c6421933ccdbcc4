//! `INSERT` and `FILL` in an import, beside concurrent writes.

use waybill_engine::DatabaseOptions;

use crate::harness::Primary;

const EXISTS: &str = r#"CONFLICT operation=0 table=t key="b": the row exists"#;

fn commit_import(primary: &Primary, import_id: u64) -> String {
    primary.execute(&format!("COMMIT - IMPORT {import_id} 1"))
}

#[test]
fn insert_conflicts_with_a_row_from_any_time_before_the_commit() {
    const PART: &str = "INSERT t a 1 n 1 INSERT t b 1 n 1";
    // The row is written before the lookup, before the sequencer has the part, or after that.
    for step in 0..3 {
        for is_imported in [false, true] {
            let primary = Primary::create();
            let import_id = primary.commit("IMPORT.BEGIN");
            let write_row = |current_step| match (current_step == step, is_imported) {
                (false, _) => _ = primary.commit("COMMIT - PUT t other 0 DELETE t a"),
                (true, false) => _ = primary.commit("COMMIT - INCR t b n 7"),
                (true, true) => {
                    _ = commit_import(&primary, primary.stage_import("INSERT t b 1 n 7"))
                }
            };
            write_row(0);
            primary.take_checkpoint();
            let part = primary.prepare(&format!("IMPORT.PART {import_id} 0 {PART}"));
            write_row(1);
            assert_eq!(primary.finish(part), "OK");
            write_row(2);
            assert_eq!(commit_import(&primary, import_id), EXISTS, "step={step}");
            assert_eq!(primary.list_rows(), ["b=7", "other="]);
        }
    }
}

#[test]
fn imports_of_other_keys_and_aborted_imports_cause_no_conflict() {
    let primary = Primary::create();
    primary.commit("TABLE.CREATE u n INT");
    let parts = [
        "INSERT t a 1 n 1 INSERT t a 1 n 2",
        "INSERT t b 1 n 3 PUT u a 0",
        "INSERT t a 0",
    ];
    let [first_id, second_id, aborted_id] = parts.map(|part| primary.stage_import(part));
    primary.execute(&format!("IMPORT.ABORT {aborted_id}"));
    primary.commit("COMMIT - PUT u a 0");
    for import_id in [second_id, first_id] {
        primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    }
    assert_eq!(
        primary.restart_after_power_loss().list_rows(),
        ["a=2", "b=3"]
    );
}

#[test]
fn short_keys_of_different_tables_cause_no_conflict() {
    let primary = Primary::create();
    primary.commit("TABLE.CREATE u n INT");
    for length in 1..=17 {
        let list_operations = |verb_and_table: &str| {
            let keys = (0..1000).map(|number| format!("{number:0length$}"));
            let keys = keys.filter(|key| key.len() == length);
            Vec::from_iter(keys.map(|key| format!("{verb_and_table} {key} 0"))).join(" ")
        };
        let part = format!("INSERT u other{length} 0 {}", list_operations("INSERT t"));
        let import_id = primary.stage_import(&part);
        primary.commit(&format!("COMMIT - {}", list_operations("PUT u")));
        primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    }
}

#[test]
fn insert_conflicts_with_an_import_whose_keys_are_unknown() {
    let primary = Primary::create();
    let [inserting_id, other_id] =
        ["INSERT t b 0", "MERGE t b 1 n 7"].map(|part| primary.stage_import(part));
    primary.commit(&format!("COMMIT - IMPORT {other_id} 1"));
    let reply = commit_import(&primary, inserting_id);
    assert!(
        reply.starts_with("CONFLICT") && reply.contains("without INSERT"),
        "{reply}"
    );
    assert_eq!(primary.list_rows(), ["b=7"]);
}

#[test]
fn inserted_keys_are_limited_by_the_memory() {
    const KEY_LIMIT: usize = 1 << 14;
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 256 * KEY_LIMIT as u64,
        ..DatabaseOptions::default()
    });
    let inserts = Vec::from_iter((0..KEY_LIMIT).map(|index| format!("INSERT t {index} 0")));
    let full_id = primary.stage_import(&inserts.join(" "));
    let other_id = primary.commit("IMPORT.BEGIN");
    let send_part = |import_id, index| {
        primary.execute(&format!("IMPORT.PART {import_id} {index} INSERT t a 0"))
    };
    assert!(send_part(full_id, 1).starts_with("ERR the open imports may INSERT 16384 rows"));
    assert!(send_part(other_id, 0).starts_with("TRYAGAIN"));
    primary.commit(&format!("COMMIT - IMPORT {full_id} 1"));
    assert_eq!(send_part(other_id, 0), "OK");
}

#[test]
fn fill_sets_only_the_columns_that_are_null_at_the_commit() {
    const FILLS: &str =
        "FILL t a 2 n 5 s new FILL t b 2 n 5 s new FILL t c 1 n 5 FILL t c 2 n 6 s new";
    for is_imported in [false, true] {
        let primary = Primary::create();
        primary.commit("COMMIT - PUT t a 1 s old PUT t b 1 s old PUT t c 0");
        primary.take_checkpoint();
        let fill = match is_imported {
            true => primary.prepare(&format!(
                "COMMIT - IMPORT {} 1",
                primary.stage_import(FILLS)
            )),
            false => primary.prepare(&format!("COMMIT - {FILLS}")),
        };
        primary.commit("COMMIT - UPDATE t b 1 n 1 NULL 1 s");
        let prefetched = primary.prepare("COMMIT - INCR t a n 10");
        primary.finish(fill).parse::<u64>().unwrap();
        primary.finish(prefetched);
        let expected = ["a=15,old", "b=1,new", "c=5,new"];
        assert_eq!(primary.list_rows(), expected);
        primary.take_checkpoint();
        assert_eq!(primary.restart_after_power_loss().list_rows(), expected);
    }
}

#[test]
fn fill_revives_no_row_and_keeps_the_age_of_a_row_that_it_does_not_change() {
    const FILLS: &str = "FILL t deleted 1 n 5 FILL t expired 1 n 5 FILL t filled 1 n 5 \
                         FILL t full 1 n 5 FILL t full 1 s new FILL t unknown 1 n 5";
    for (is_imported, has_checkpoints) in [(false, false), (true, false), (true, true)] {
        let primary = Primary::create();
        let commit = |request: &str| {
            let lsn = primary.commit(request);
            has_checkpoints.then(|| primary.take_checkpoint());
            lsn
        };
        commit("COMMIT - PUT t expired 0");
        let lsn = commit("COMMIT - PUT t deleted 0 PUT t filled 1 s old PUT t full 2 n 1 s old");
        commit(&format!("TABLE.EXPIRE - t BEFORE {lsn}"));
        let fill = match is_imported {
            true => format!("COMMIT - IMPORT {} 1", primary.stage_import(FILLS)),
            false => format!("COMMIT - {FILLS}"),
        };
        commit("COMMIT - DELETE t deleted");
        commit(&fill);
        assert_eq!(primary.list_rows(), ["filled=5,old", "full=1,old"]);
        commit(&format!(
            "COMMIT - CHECK t full {lsn} CHECK t deleted 0 CHECK t expired 0"
        ));
        commit(&format!("TABLE.EXPIRE - t BEFORE {}", lsn + 1));
        assert_eq!(
            primary.restart_after_power_loss().list_rows(),
            ["filled=5,old"]
        );
    }
}

#[test]
fn fill_in_an_import_is_refused_where_it_would_need_the_row() {
    let primary = Primary::create();
    primary.commit("TABLE.CREATE u a INT b INT c INT d INT e INT REQUIRED 1 e");
    primary.commit("INDEX.CREATE - u composite 2 a b");
    primary.commit("INDEX.CREATE - u single 1 c");
    primary.commit("INDEX.CREATE - u by_d 1 d UNIQUE");
    let import_id = primary.commit("IMPORT.BEGIN");
    let long_value = format!("t k 1 s {}", "x".repeat(9000));
    for (operation, expected) in [
        ("u k 3 a 1 b 1 e 1", "composite index composite"),
        (&long_value, "the limit for FILL in an import"),
        ("u k 2 c 1 d 1", "OK"),
    ] {
        let reply = primary.execute(&format!("IMPORT.PART {import_id} 0 FILL {operation}"));
        assert!(reply.contains(expected), "{reply}");
    }
}
