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

#[test]
fn import_may_change_only_other_columns() {
    let primary = create_indexed_primary();
    for operation in ["PUT t c 1 n 3", "PUTIFABSENT t c 1 n 3", "MERGE t c 1 n 3"] {
        let reply = primary.execute(&format!("IMPORT.PART 1 0 {operation}"));
        assert_contains(
            &reply,
            "key=\"c\": an import cannot set the columns of the unique index i",
        );
    }
    let import_id = primary.stage_import("MERGE t a 1 s x DELETE t b");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1 PUT t c 1 n 2"));
    assert_eq!(list_indexed_rows(&primary), ["a=1,x", "c=2"]);
}
