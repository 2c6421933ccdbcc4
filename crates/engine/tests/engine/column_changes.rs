//! `TABLE.RENAMECOLUMN` and `TABLE.DROPCOLUMN`, beside commits and imports that are in flight.

use waybill_engine::compute_digest;

use crate::harness::Primary;

const RENAME: &str = "TABLE.RENAMECOLUMN - t n m";
const DROP: &str = "TABLE.DROPCOLUMN - t n";

#[track_caller]
fn assert_refused(primary: &Primary, command: &str, expected: &str) {
    let reply = primary.execute(command);
    assert!(reply.contains(expected), "{command}: {reply}");
}

#[test]
fn outdated_commit_fails_only_if_it_names_the_column() {
    let operations = [
        "PUT t a 1 n 5",
        "INSERT t b 1 n 5",
        "UPDATE t a 0 NULL 1 n",
        "MERGE t a 1 n 5",
        "INCR t a n 5",
        "REQUIRE t a n NE 5",
        "IF t a s EQ never 1 PUTIFABSENT t a 1 n 5",
    ];
    for (change, reason, expected) in [(RENAME, "renamed to m", "a=1,y"), (DROP, "dropped", "a=y")]
    {
        let primary = Primary::create();
        primary.commit("COMMIT - PUT t a 2 n 1 s x");
        let outdated =
            operations.map(|operation| primary.prepare(&format!("COMMIT - {operation}")));
        let unaffected = primary.prepare("COMMIT - UPDATE t a 1 s y");
        primary.commit(change);
        // The name now stands for another column.
        primary.commit("TABLE.ADDCOLUMN t n TEXT");
        for request in outdated {
            let reply = primary.finish(request);
            assert!(
                reply.ends_with(&format!("no such column \"n\": it was {reason}")),
                "{reply}"
            );
        }
        primary.finish(unaffected).parse::<u64>().unwrap();
        assert_eq!(primary.list_rows(), [expected]);
        primary.take_checkpoint();
        assert_eq!(primary.restart_after_power_loss().list_rows(), [expected]);
    }
}

#[test]
fn resend_applies_nothing_after_the_name_has_changed() {
    let primary = Primary::create();
    let commands = [
        "COMMIT a INCR t a n 1",
        "TABLE.RENAMECOLUMN b t n m",
        "TABLE.DROPCOLUMN c t s",
    ];
    let lsns = commands.map(|command| primary.commit(command));
    primary.commit("TABLE.RENAMECOLUMN - t m n");
    primary.commit("TABLE.ADDCOLUMN t s TEXT");
    let primary = primary.restart_after_power_loss();
    assert_eq!(commands.map(|command| primary.commit(command)), lsns);
    primary.commit("COMMIT - REQUIRE t a n EQ 1 UPDATE t a 1 s x");
    assert_refused(&primary, "TABLE.DROPCOLUMN c t n", "with other operations");
}

#[test]
fn open_import_follows_a_rename_and_a_drop() {
    let primary = Primary::create();
    let import_id = primary.stage_import("PUT t a 2 n 1 s x MERGE t b 2 n 2 s x");
    primary.commit(RENAME);
    primary.commit("TABLE.DROPCOLUMN - t s");
    let send_part =
        |operations| primary.execute(&format!("IMPORT.PART {import_id} 1 {operations}"));
    assert!(send_part("PUT t c 1 n 3").ends_with("it was renamed to m"));
    assert_eq!(send_part("PUT t c 1 m 3"), "OK");
    primary.take_checkpoint();
    primary.commit("TABLE.ADDCOLUMN t s TEXT");
    assert_refused(
        &primary,
        &format!("IMPORT.PART {import_id} 2 PUT t d 1 s x"),
        "the name s has moved",
    );
    primary.commit(&format!("COMMIT - IMPORT {import_id} 2"));
    assert_eq!(primary.list_rows(), ["a=1", "b=2", "c=3"]);
    assert_eq!(
        primary.restart_after_power_loss().list_rows(),
        ["a=1", "b=2", "c=3"]
    );
}

#[test]
fn drop_waits_for_an_import_that_fills_the_column() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 0");
    let import_id = primary.stage_import("FILL t a 1 n 2");
    let reply = primary.execute("TABLE.DROPCOLUMN - t n");
    let expected = format!("TRYAGAIN the open import {import_id} fills the column");
    assert!(reply.starts_with(&expected), "{reply}");
    primary.commit("TABLE.DROPCOLUMN - t s");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    assert_eq!(primary.list_rows(), ["a=2"]);
    primary.commit("TABLE.DROPCOLUMN - t n");
}

#[test]
fn part_is_refused_if_its_filled_column_is_dropped_while_it_waits() {
    let primary = Primary::create();
    let import_id = primary.stage_import("PUT t a 1 n 1");
    let part = primary.prepare(&format!("IMPORT.PART {import_id} 1 FILL t a 1 s x"));
    primary.commit("TABLE.DROPCOLUMN - t s");
    assert!(primary.finish(part).ends_with("fills a dropped column"));
}

#[test]
fn part_is_refused_if_its_name_has_moved_and_is_gone_again() {
    let primary = Primary::create();
    let import_id = primary.stage_import("PUT t a 1 n 1");
    primary.commit(RENAME);
    primary.commit("TABLE.ADDCOLUMN t n INT");
    let part = primary.prepare(&format!("IMPORT.PART {import_id} 1 PUT t b 1 n 2"));
    primary.commit("TABLE.RENAMECOLUMN - t n k");
    assert!(primary.finish(part).contains("the name n has moved"));
}

#[test]
fn repeated_definition_has_the_lsn_of_the_last_change_of_its_columns() {
    let primary = Primary::create();
    let rename_lsn = primary.commit(RENAME);
    let add_lsn = primary.commit("TABLE.ADDCOLUMN t a INT");
    primary.commit("TABLE.ADDCOLUMN t b INT");
    primary.commit("TABLE.DROPCOLUMN - t b");
    assert_eq!(primary.commit("TABLE.CREATE t m INT s TEXT"), rename_lsn);
    assert_eq!(primary.commit("TABLE.ADDCOLUMN t m INT"), rename_lsn);
    assert_eq!(primary.commit("TABLE.ADDCOLUMN t a INT"), add_lsn);
}

#[test]
fn dropped_values_count_neither_toward_the_row_limit_nor_in_the_digest() {
    let digests = ["x", "y"].map(|character| {
        let (primary, text) = (Primary::create(), character.repeat(3 << 20));
        primary.commit(&format!(
            "COMMIT - PUT t a 2 n 1 s {text} PUT t b 1 s {character}"
        ));
        primary.commit("TABLE.DROPCOLUMN - t s");
        primary.commit("TABLE.ADDCOLUMN t s TEXT");
        primary.commit(&format!("COMMIT - UPDATE t a 1 s {}", "z".repeat(3 << 20)));
        compute_digest(&primary.database.get_view()).unwrap()
    });
    assert_eq!(digests[0], digests[1]);
}

#[test]
fn drop_hides_no_added_column_from_the_check_since_an_lsn() {
    let primary = Primary::create();
    let check = format!(
        "COMMIT - CHECKCOLUMNS t SINCE {}",
        primary.database.get_applied_lsn()
    );
    primary.commit(DROP);
    primary.commit(&check);
    primary.commit("TABLE.ADDCOLUMN t m INT");
    primary.commit("COMMIT - CHECKCOLUMNS t 2");
    assert_refused(&primary, &check, "column m was added after");
}

#[test]
fn invalid_changes_are_refused_and_definitions_repeat() {
    let primary = Primary::create();
    primary.commit("TABLE.CREATE u a INT b INT c INT REQUIRED 2 a b");
    primary.commit("TABLE.DROPCOLUMN - u a");
    primary.commit("INDEX.CREATE - u by_b 1 b UNIQUE");
    primary.commit("TABLE.RENAMECOLUMN - u b d");
    primary.commit("TABLE.CREATE u d INT c INT REQUIRED 1 d");
    primary.commit("COMMIT - PUT u a 1 d 1");
    for (command, expected) in [
        ("COMMIT - PUT u a 1 c 1", "column d is required"),
        (
            "TABLE.CREATE u a INT b INT c INT REQUIRED 2 a b",
            "different definition",
        ),
        ("TABLE.CREATE u d INT REQUIRED 1 d", "different definition"),
        ("TABLE.RENAMECOLUMN - u c d", "column d exists"),
        ("TABLE.RENAMECOLUMN - u c c", "column c exists"),
        ("TABLE.RENAMECOLUMN - u c a\tb", "without white space"),
        ("TABLE.RENAMECOLUMN - u x y", "no such column \"x\""),
        ("TABLE.RENAMECOLUMN u c e", "takes an id"),
        ("TABLE.DROPCOLUMN - u d", "column d is in index by_b"),
        ("COMMIT - PUT u b 1 d 1", "CONFLICT"),
        ("TABLE.DROPCOLUMN - u a", "it was dropped"),
        ("TABLE.DROPCOLUMN u c", "takes an id"),
    ] {
        assert_refused(&primary, command, expected);
    }
}
