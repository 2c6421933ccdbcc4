//! `CHECK` and `KEEPNEWER` in an import, beside concurrent writes.

use crate::harness::Primary;

/// Each write, and the rows that it leaves in place of `b=1`.
const WRITES: [(&str, &[&str]); 3] = [
    ("INCR t b n 7", &["b=8"]),
    ("PUT t b 1 n 1", &["b=1"]),
    ("DELETE t b", &[]),
];

/// Stages `a=2` and `b=2` under `guard`. `write` precedes the lookup at `step` 0, the sequencing of the
/// part at 1, and the commit at 2.
fn stage_beside_write(guard: &str, step: usize, write: impl Fn(&Primary)) -> (Primary, u64) {
    let primary = Primary::create();
    let version = primary.commit("COMMIT - PUT t b 1 n 1");
    let import_id = primary.commit("IMPORT.BEGIN");
    let write_at = |current_step| match current_step == step {
        true => write(&primary),
        false => _ = primary.commit("COMMIT - PUT t c 0 DELETERANGE t c d"),
    };
    write_at(0);
    primary.take_checkpoint();
    let part = primary.prepare(&format!(
        "IMPORT.PART {import_id} 0 {guard} t a 0 PUT t a 1 n 2 {guard} t b {version} PUT t b 1 n 2"
    ));
    write_at(1);
    assert_eq!(primary.finish(part), "OK");
    write_at(2);
    (primary, import_id)
}

#[test]
fn untouched_rows_are_replaced() {
    for guard in ["CHECK", "KEEPNEWER"] {
        let (primary, import_id) = stage_beside_write(guard, 3, |_| {});
        primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
        assert_eq!(primary.list_rows(), ["a=2", "b=2"]);
    }
}

#[test]
fn check_conflicts_with_a_write_at_any_time_before_the_commit() {
    for (step, (write, rows)) in (0..3).flat_map(|step| WRITES.map(|write| (step, write))) {
        let (primary, import_id) = stage_beside_write("CHECK", step, |primary| {
            primary.commit(&format!("COMMIT - {write}"));
        });
        assert_eq!(
            primary.execute(&format!("COMMIT - IMPORT {import_id} 1")),
            r#"CONFLICT operation=0 table=t key="b": the row has another version"#
        );
        assert_eq!(primary.list_rows(), rows, "step={step} write={write}");
    }
}

#[test]
fn keepnewer_keeps_a_write_from_any_time_before_the_commit() {
    for (step, (write, rows)) in (0..3).flat_map(|step| WRITES.map(|write| (step, write))) {
        let (primary, import_id) = stage_beside_write("KEEPNEWER", step, |primary| {
            primary.commit(&format!("COMMIT - {write}"));
        });
        let conflict = primary.execute(&format!("COMMIT - IMPORT {import_id} 1 PUT t x 0"));
        assert!(conflict.starts_with("CONFLICT"), "{conflict}");
        // Its rows are read before the import commits.
        let later_commit = primary.prepare("COMMIT - IF t b n EQ 2 1 PUT t overwritten 0");
        primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
        primary.finish(later_commit);
        let primary = primary.restart_after_power_loss();
        assert_eq!(primary.list_rows(), [&["a=2"], rows].concat(), "{step}");
    }
}

#[test]
fn deletion_of_an_absent_row_counts_as_a_write() {
    let (primary, import_id) = stage_beside_write("KEEPNEWER", 2, |primary| {
        primary.commit("COMMIT - DELETE t a");
    });
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    assert_eq!(primary.list_rows(), ["b=2"]);
}

#[test]
fn change_that_names_no_row_is_kept_or_conflicts() {
    let writes: [fn(&Primary); _] = [
        |primary| _ = primary.commit("COMMIT - DELETERANGE t b c"),
        |primary| {
            let version = primary.list_versioned_rows()[0].1;
            primary.commit(&format!("TABLE.EXPIRE - t BEFORE {}", version + 1));
        },
        |primary| {
            let import_id = primary.stage_import("MERGE t b 1 s x");
            primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
        },
    ];
    for (step, write) in (0..3).flat_map(|step| writes.map(|write| (step, write))) {
        let (primary, import_id) = stage_beside_write("KEEPNEWER", step, write);
        let mut expected = primary.list_rows();
        let reply = primary.execute(&format!("COMMIT - IMPORT {import_id} 1"));
        if reply.starts_with("CONFLICT") {
            assert_ne!(step, 0, "{reply}");
        } else {
            expected.insert(0, "a=2".into());
        }
        assert_eq!(primary.list_rows(), expected, "step={step}");
    }
}

#[test]
fn check_alone_conflicts_once_its_table_is_replaced() {
    let primary = Primary::create();
    let import_id = primary.stage_import("CHECK t a 0");
    primary.commit("TABLE.DROP - t");
    primary.commit("TABLE.CREATE t n INT");
    let reply = primary.execute(&format!("COMMIT - IMPORT {import_id} 1 PUT t a 0"));
    assert!(reply.contains("a schema change may have"), "{reply}");
    let reply = primary.execute("COMMIT - KEEPNEWER t a 0");
    assert!(reply.ends_with("allowed only in IMPORT.PART"), "{reply}");
}
