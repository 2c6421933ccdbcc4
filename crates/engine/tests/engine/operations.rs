//! The semantics and errors of operations and schema commands.

use waybill_engine::Stage;

use crate::harness::{Primary, generate_puts};

#[test]
fn operations_apply_in_order_and_see_each_other() {
    for (operations, expected) in [
        ("PUT t a 1 s y", &["a=y"][..]),
        ("UPDATE t a 1 s y INCR t a n -7", &["a=-2,y"]),
        ("DELETE t a INSERT t a 2 s y n 1", &["a=1,y"]),
        ("INCR t b n 2 INCR t b n 3 DELETE t c", &["a=5,x", "b=5"]),
        (
            "PUT t b 0 PUT t c 0 DELETERANGE t a c INCR t a n 1",
            &["a=1", "c="],
        ),
        ("DELETERANGE t a a", &["a=5,x"]),
        (
            "IF t a n GT 5 1 DELETE t a IF t a s EQ x 1 PUT t b 0",
            &["a=5,x", "b="],
        ),
        (
            "IF t b n NE 0 2 IF t b n LT 1 1 DELETE t a INCR t a n 1",
            &["a=6,x"],
        ),
        (
            "REQUIRE t a n LT 10 REQUIRE t a s GE x CHECK t a * CHECK t b 0 PUT t b 0 CHECK t b *",
            &["a=5,x", "b="],
        ),
    ] {
        let primary = Primary::create();
        primary.commit("COMMIT - PUT t a 2 n 5 s x");
        primary.commit(&format!("COMMIT - {operations}"));
        assert_eq!(primary.list_rows(), expected, "{operations}");
    }
}

#[test]
fn failed_commit_names_its_cause_and_changes_nothing() {
    let primary = Primary::create();
    let version = primary.commit("COMMIT - PUT t a 2 n 5 s x");
    let large_value = "x".repeat(4 << 20);
    for (operations, expected) in [
        (
            "INSERT t a 0",
            "CONFLICT operation=1 table=t key=\"a\": the row exists",
        ),
        (
            "UPDATE t b 1 n 1",
            "CONFLICT operation=1 table=t key=\"b\": the row is absent",
        ),
        (
            "CHECK t a 0",
            &format!("CONFLICT operation=1 table=t key=\"a\": the row has version {version}"),
        ),
        (
            "CHECK t b *",
            "CONFLICT operation=1 table=t key=\"b\": the row is absent",
        ),
        (
            "REQUIRE t a n GE 6",
            "CONFLICT operation=1 table=t key=\"a\": the required",
        ),
        (
            "REQUIRE t b n LE 0",
            "CONFLICT operation=1 table=t key=\"b\": the required",
        ),
        (
            "INCR t a n 9223372036854775807",
            "ERR operation=1 table=t key=\"a\": INCR overflows",
        ),
        (
            "INCR t a s 1",
            "ERR operation=1 table=t key=\"a\": INCR needs an INT column",
        ),
        (
            "PUT u a 0",
            "ERR operation=1 table=u key=\"a\": no such table",
        ),
        (
            "PUT t a 1 m 1",
            "ERR operation=1 table=t key=\"a\": no such column \"m\"",
        ),
        (
            "PUT t a 1 n 1.5",
            "ERR operation=1 table=t key=\"a\": column n has type INT",
        ),
        (
            "PUT t a 3 n 1 s x n 2",
            "ERR operation=1 table=t key=\"a\": column n is given twice",
        ),
        (
            "PUT t a 2 n 1",
            "ERR operation=1 table=t key=\"a\": expected 2 column and value pairs",
        ),
        (
            "IF t a n EQ 1 2 DELETE t a",
            "ERR operation=1: IF skips more",
        ),
        ("IMPORT 1 1", "ERR operation=1: IMPORT is allowed only"),
        ("GET t a", "ERR operation=1: expected PUT"),
        (
            &format!("DELETE t {}", "k".repeat(4097)),
            "ERR operation=1: key has 4097 bytes",
        ),
        (
            &format!("UPDATE t a 1 s {large_value}"),
            "ERR operation=1 table=t key=\"a\": the updated row has too many bytes, the limit is 4194304",
        ),
    ] {
        let reply = primary.execute(&format!("COMMIT - PUT t z 0 {operations}"));
        assert!(
            reply.starts_with(expected),
            "got {reply:?}, expected {expected:?}"
        );
        assert_eq!(primary.list_versioned_rows(), [("a=5,x".into(), version)]);
    }
}

#[test]
fn oversized_after_images_are_refused() {
    let primary = Primary::create();
    primary.commit("TABLE.SETLOG t ROWS");
    for index in 0..5 {
        primary.commit(&format!(
            "COMMIT - PUT t {index} 1 s {}",
            "x".repeat(4_000_000)
        ));
    }
    let increments: String = (0..5).map(|index| format!(" INCR t {index} n 1")).collect();
    assert!(
        primary
            .execute(&format!("COMMIT -{increments}"))
            .ends_with("use an import")
    );
}

#[test]
fn sequencer_and_replay_agree_on_versions_in_chained_commit() {
    let puts = format!("COMMIT - {}", generate_puts("k", 200));
    let reference = Primary::create();
    let commit_lsn = reference.commit(&puts);
    let rows = reference.list_versioned_rows();
    assert_eq!((rows[0].1, rows[199].1), (commit_lsn - 4, commit_lsn - 1));

    let primary = Primary::create();
    let checks: String = rows
        .iter()
        .map(|(row, version)| format!(" CHECK t {} {version}", &row[..6]))
        .collect();
    primary.submit(&puts);
    primary.run_stages(&[Stage::Sequence]);
    primary.commit(&format!("COMMIT -{checks}"));
}

#[test]
fn repeated_schema_commands_return_original_lsn() {
    let primary = Primary::create();
    let created_lsn = primary.commit("TABLE.CREATE u a INT KEYPREFIX 4");
    let added_lsn = primary.commit("TABLE.ADDCOLUMN u b BYTES");
    assert_eq!(
        primary.commit("table.create u a int keyprefix 4"),
        created_lsn
    );
    assert_eq!(primary.commit("TABLE.ADDCOLUMN u b BYTES"), added_lsn);
    assert_eq!(
        primary.execute("TABLE.CREATE u a INT"),
        "ERR table u exists with a different definition"
    );
    assert_eq!(
        primary.execute("TABLE.ADDCOLUMN u b INT"),
        "ERR column b exists with type BYTES"
    );

    primary.commit("COMMIT - PUT t a 0");
    let dropped_lsn = primary.commit("TABLE.DROP drop-1 t");
    primary.commit("TABLE.CREATE t n INT");
    primary.commit("COMMIT - PUT t b 0");
    assert_eq!(primary.commit("TABLE.DROP drop-1 t"), dropped_lsn);
    assert_eq!(primary.list_rows(), ["b="]);
}

#[test]
fn low_disk_refuses_writes_but_allows_freeing_space() {
    let primary = Primary::create();
    let lsn = primary.commit("COMMIT first PUT t a 0");
    primary.disk.set_capacity(Some(100 << 20));
    primary.run_until_idle();
    assert!(
        primary
            .execute("COMMIT - PUT t b 0")
            .starts_with("TRYAGAIN the disk has less free space")
    );
    assert_eq!(primary.commit("COMMIT first PUT t a 0"), lsn);
    primary.commit("COMMIT - DELETERANGE t a z");
    primary.disk.set_capacity(None);
    primary.run_until_idle();
    primary.commit("COMMIT - PUT t b 0");
    assert_eq!(primary.list_rows(), ["b="]);
}

#[test]
fn commit_that_reads_too_much_fails_after_deduplication() {
    let primary = Primary::create();
    let checks: String = (0..20)
        .map(|index| format!(" REQUIRE t {index} n NE 1"))
        .collect();
    let lsn = primary.commit(&format!("COMMIT first{checks}"));
    for index in 0..20 {
        primary.commit(&format!(
            "COMMIT - PUT t {index} 1 s {}",
            "x".repeat(4_000_000)
        ));
    }
    assert_eq!(primary.commit(&format!("COMMIT first{checks}")), lsn);
    let reply = primary.execute(&format!("COMMIT second{checks}"));
    assert!(
        reply.starts_with("ERR the rows that the commit reads exceed"),
        "{reply}"
    );
}

#[test]
fn each_of_many_range_deletes_discards_only_earlier_writes_in_its_range() {
    let primary = Primary::create();
    let operations = (0..6000).rev().map(|index| match index % 3000 {
        0 => format!(" DELETERANGE t {index:04} {index:04}z PUT t {index:04} 0"),
        _ => format!(" PUT t {index:04} 0 DELETERANGE t {index:04} {index:04}z"),
    });
    primary.commit(&format!("COMMIT -{}", String::from_iter(operations)));
    assert_eq!(primary.list_rows(), ["0000=", "3000="]);
}

#[test]
fn wide_table_finds_columns_in_any_order_and_after_one_is_added() {
    let primary = Primary::create();
    for index in 0..40 {
        primary.commit(&format!("TABLE.ADDCOLUMN t c{index} INT"));
        primary.commit(&format!("COMMIT - PUT t a 2 c{index} {index} n 7"));
        primary.commit(&format!(
            "COMMIT - REQUIRE t a c{index} EQ {index} REQUIRE t a n EQ 7"
        ));
    }
    let reply = primary.execute("COMMIT - PUT t a 1 c40 1");
    assert!(reply.ends_with("no such column \"c40\""), "{reply}");
}

#[test]
fn merge_and_put_if_absent_never_conflict_and_columns_can_become_null() {
    let primary = Primary::create();
    let lsn = primary.commit("COMMIT - MERGE t a 1 n 1 PUTIFABSENT t b 2 n 2 s x");
    primary.commit("COMMIT - MERGE t a 1 s y PUTIFABSENT t b 1 n 3");
    assert_eq!(primary.list_rows(), ["a=1,y", "b=2,x"]);
    assert_eq!(primary.list_versioned_rows()[1].1, lsn);
    primary.commit("COMMIT - UPDATE t a 1 n 5 NULL 1 s MERGE t b 0 NULL 2 s n INCR t b n 4");
    assert_eq!(primary.list_rows(), ["a=5", "b=4"]);
    for (operation, reason) in [
        ("UPDATE t a 1 n 5 NULL 1 n", "column n is given twice"),
        ("UPDATE t a 0 NULL 1 x", "no such column"),
        ("MERGE t a 0 NULL 2 n", "expected 2 NULL columns"),
    ] {
        let reply = primary.execute(&format!("COMMIT - {operation}"));
        assert!(reply.contains(reason), "{reply}");
    }
}

#[test]
fn column_count_check_sees_column_that_was_added_after_binding() {
    let primary = Primary::create();
    let request = primary.prepare("COMMIT - CHECKCOLUMNS t 2 PUT t a 0");
    primary.commit("TABLE.ADDCOLUMN t added INT");
    let reply = primary.finish(request);
    assert!(
        reply.starts_with("CONFLICT") && reply.ends_with("the table has 3 columns"),
        "{reply}"
    );
    primary.commit("COMMIT - CHECKCOLUMNS t 3 PUT t a 0");
    assert_eq!(primary.list_rows(), ["a="]);
}

#[test]
fn catalog_and_range_deletes_are_refused_beyond_their_limits() {
    let primary = Primary::create();
    let ranges: String = (0..50_000)
        .map(|index| format!(" DELETERANGE t {index}/ {index}0"))
        .collect();
    let reply = primary.execute(&format!("COMMIT -{ranges}"));
    assert!(reply.contains("too many range deletes"), "{reply}");

    let columns: String = (0..1024).map(|index| format!(" c{index} INT")).collect();
    for index in 0..127 {
        primary.commit(&format!("TABLE.CREATE u{index}{columns}"));
    }
    let reply = primary.execute(&format!("TABLE.CREATE last{columns}"));
    assert!(reply.contains("the limit is 131072"), "{reply}");
    primary.commit("TABLE.DROP - t");
    primary.commit(&format!("TABLE.CREATE last{columns}"));
}
