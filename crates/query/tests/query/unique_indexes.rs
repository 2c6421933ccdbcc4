//! Unique indexes.

use waybill_engine::{IndexState, Stage};

use crate::harness::{Pending, Primary};
use crate::indexes::{
    assert_contains, create_primary, execute_alone, inspect_index, list_indexed_rows, run_pipeline,
    run_sweeps,
};
use crate::reader::find_rows;

fn create_indexed_primary() -> Primary {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 2");
    primary.commit("INDEX.CREATE - t i 1 n UNIQUE");
    primary
}

#[test]
fn only_the_result_of_a_commit_must_be_unique() {
    let primary = create_indexed_primary();
    for (operations, expected) in [
        (
            "PUT t x 0 PUT t c 1 n 1",
            "operation=1 table=t key=\"c\": the row \"a\"",
        ),
        (
            "INCR t a n 1",
            "operation=0 table=t key=\"a\": the row \"b\"",
        ),
        (
            "PUT t c 1 n 5 MERGE t d 1 n 5",
            "operation=1 table=t key=\"d\": the row \"c\"",
        ),
        (
            "PUT t c 1 n 1 UPDATE t a 1 s x",
            "operation=0 table=t key=\"c\": the row \"a\"",
        ),
        (
            "DELETERANGE t a b PUT t a 1 n 1 PUT t c 1 n 1",
            "operation=2 table=t key=\"c\": the row \"a\"",
        ),
    ] {
        let expected = format!("CONFLICT {expected} has the same values in the unique index i");
        assert_eq!(primary.execute(&format!("COMMIT - {operations}")), expected);
    }
    primary.commit("COMMIT - PUT t a 1 n 2 PUT t b 1 n 1 PUT t x 1 s null PUT t y 1 s null");
    assert_eq!(list_indexed_rows(&primary), ["b=1", "a=2"]);
    primary.commit("COMMIT - PUT t c 1 n 1 DELETE t b PUT t d 1 n 2 DELETERANGE t a b");
    assert_eq!(list_indexed_rows(&primary), ["c=1", "d=2"]);
    let view = primary.database.get_view();
    assert_eq!(find_rows(&view, "t INDEX i EQ 1 1 FROM c"), ["c=1"]);
    assert!(find_rows(&view, "t INDEX i EQ 1 1 BEFORE c").is_empty());
}

#[test]
fn commits_that_have_read_the_same_state_do_not_both_take_a_value() {
    let primary = create_indexed_primary();
    let commands = [
        "PUT t c 1 n 3",
        "PUT t d 1 n 3",
        "DELETE t c",
        "INCR t b n 1",
        "PUT t e 1 n 2",
    ];
    let mut replies = commands.map(|operations| primary.submit(&format!("COMMIT - {operations}")));
    primary.run_until_idle();
    let conflicts = replies
        .each_mut()
        .map(|reply| reply.poll_reply().unwrap().starts_with("CONFLICT"));
    assert_eq!(conflicts, [false, true, false, false, false]);
    assert_eq!(list_indexed_rows(&primary), ["a=1", "e=2", "b=3"]);
}

#[test]
fn commit_that_was_bound_before_the_index_is_checked() {
    let primary = create_primary();
    primary.commit("COMMIT - PUT t a 1 n 1");
    let commit = primary.prepare("COMMIT - PUT t b 1 n 1");
    primary.commit("INDEX.CREATE - t i 1 n UNIQUE");
    assert_contains(&primary.finish(commit), "CONFLICT");
}

#[test]
fn value_of_a_blindly_deleted_row_is_free_and_a_sweep_keeps_its_new_owner() {
    let primary = create_indexed_primary();
    let lsn = primary.database.get_view().get_lsn();
    execute_alone(&primary, &format!("TABLE.EXPIRE - t BEFORE {lsn}"));
    let mut takeover = Pending(
        primary
            .database
            .submit(primary.prepare("COMMIT - PUT t c 1 n 1")),
    );
    assert!(primary.run_stages(&[Stage::MaintainIndexes]));
    run_sweeps(&primary);
    takeover.poll_reply().unwrap().parse::<u64>().unwrap();
    assert_eq!(list_indexed_rows(&primary), ["c=1"]);
    assert_eq!(inspect_index(&primary).1, 1);
}

#[test]
fn build_fails_on_a_duplicate_unless_a_commit_removes_it_first() {
    for is_removed in [false, true] {
        let primary = create_primary();
        primary.commit("COMMIT - PUT t a 1 n 1 PUT t b 1 n 1");
        execute_alone(&primary, "INDEX.CREATE - t i 1 n UNIQUE");
        primary.run_stages(&[Stage::MaintainIndexes]);
        run_pipeline(&primary);
        assert_eq!(inspect_index(&primary).1, 1);
        if is_removed {
            // The entry for its old value belongs to `a`.
            primary.commit("COMMIT - INCR t b n 1");
            assert_eq!(list_indexed_rows(&primary), ["a=1", "b=2"]);
            continue;
        }
        let primary = primary.restart_after_power_loss();
        let reason = "key=\"b\": the row \"a\" has the same values in the unique index i";
        let (status, entry_count) = inspect_index(&primary);
        assert_eq!(
            (status.state, entry_count),
            (IndexState::Failed(reason.into()), 0)
        );
        primary.commit("COMMIT - PUT t c 1 n 1");
    }
}

fn commit_import(primary: &Primary, import_id: u64) -> String {
    primary.execute(&format!("COMMIT - IMPORT {import_id} 1"))
}

fn format_conflict(key: &str, other_row: &str) -> String {
    format!(
        "CONFLICT operation=0 table=t key=\"{key}\": {other_row} has the same values in the unique index i"
    )
}

#[test]
fn import_fails_whole_on_a_duplicate_in_the_table_or_in_itself() {
    let primary = create_indexed_primary();
    for keyword in ["PUT", "PUTIFABSENT", "MERGE", "FILL", "INSERT"] {
        for (n, other_row) in [(1, "the row \"a\""), (3, "another imported row")] {
            let import_id = primary.stage_import(&format!("PUT t c 1 n 3 {keyword} t d 1 n {n}"));
            assert_eq!(
                commit_import(&primary, import_id),
                format_conflict("d", other_row)
            );
            assert_eq!(primary.execute(&format!("IMPORT.ABORT {import_id}")), "OK");
        }
    }
    assert_eq!(primary.list_rows(), ["a=1", "b=2"]);

    // A row may keep its values, and those of a deleted row are free.
    execute_alone(&primary, "COMMIT - DELETERANGE t b c");
    let import_id = execute_alone(&primary, "IMPORT.BEGIN");
    execute_alone(
        &primary,
        &format!("IMPORT.PART {import_id} 0 PUT t a 2 n 1 s x PUT t c 1 n 2 PUT t c 1 n 2"),
    );
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    assert_eq!(list_indexed_rows(&primary), ["a=1,x", "c=2"]);
    assert_eq!(
        primary.execute("COMMIT - PUT t d 1 n 2"),
        format_conflict("d", "the row \"c\"")
    );
}

#[test]
fn import_conflicts_with_writes_from_its_lookup_to_its_commit() {
    let primary = create_indexed_primary();
    let import_id = primary.commit("IMPORT.BEGIN");
    let part = primary.prepare(&format!("IMPORT.PART {import_id} 0 PUT t c 1 n 3"));
    primary.commit("COMMIT - PUT t d 1 n 3");
    assert_eq!(primary.finish(part), "OK");
    assert_eq!(
        commit_import(&primary, import_id),
        format_conflict("c", "the row \"d\"")
    );

    let import_id = primary.stage_import("PUT t c 1 n 4");
    primary.commit("COMMIT - INCR t d n 1");
    assert_eq!(
        commit_import(&primary, import_id),
        format_conflict("d", "another imported row")
    );

    let [first, second, third] =
        ["e", "f", "e"].map(|key| primary.stage_import(&format!("PUT t {key} 1 n 5")));
    let reply = primary.execute(&format!("COMMIT - IMPORT {first} 1 PUT t g 1 n 5"));
    assert_contains(&reply, "operation=1 table=t key=\"g\": the row \"e\"");
    primary.commit(&format!("COMMIT - IMPORT {first} 1"));
    assert_eq!(
        commit_import(&primary, second),
        format_conflict("f", "another imported row")
    );
    primary.commit(&format!("COMMIT - IMPORT {third} 1"));
    assert_eq!(list_indexed_rows(&primary), ["a=1", "b=2", "d=4", "e=5"]);
}

#[test]
fn import_beside_a_build_either_conflicts_or_fails_the_build() {
    for is_built_first in [false, true] {
        let primary = create_primary();
        primary.commit("COMMIT - PUT t a 1 n 1");
        let import_id = primary.commit("IMPORT.BEGIN");
        let part = format!("IMPORT.PART {import_id} 0 PUT t b 1 n 1");
        let outdated_part = primary.prepare(&part);
        execute_alone(&primary, "INDEX.CREATE - t i 1 n UNIQUE");
        let mut refusal = Pending(primary.database.submit(outdated_part));
        assert_eq!(execute_alone(&primary, &part), "OK");
        assert_contains(&refusal.poll_reply().unwrap(), "TRYAGAIN");
        if is_built_first {
            primary.run_until_idle();
        }
        let reply = execute_alone(&primary, &format!("COMMIT - IMPORT {import_id} 1"));
        primary.run_until_idle();
        assert_eq!(reply.starts_with("CONFLICT"), is_built_first);
        assert_eq!(
            inspect_index(&primary).0.state == IndexState::Ready,
            is_built_first
        );
    }
}
