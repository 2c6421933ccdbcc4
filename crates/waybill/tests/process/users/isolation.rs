//! What a user learns about other rows, and what it can do to the work of other users.

use super::{Fixture, assert_reply, connect_with};
use crate::harness::{Connection, assert_contains, generate_puts, wait_until};

#[test]
fn each_user_has_its_own_commit_ids() {
    let mut fixture = Fixture::start("");
    let secrets = ["first", "second"].map(|name| fixture.create_user(name, "READ t;WRITE t"));
    let [mut first, mut second] = secrets
        .each_ref()
        .map(|secret| connect_with(&fixture.primary, secret));
    const COMMIT: &str = "COMMIT id INCR t k n 1 RETURN t k 1 n";
    assert_eq!(second.execute("COMMIT.RESOLVE id"), "null");
    let first_reply = first.execute(COMMIT);
    assert!(first_reply.ends_with(" 1]"), "{first_reply}");
    let admin_reply = fixture.admin.execute(COMMIT);
    assert!(admin_reply.ends_with(" 2]"), "{admin_reply}");
    assert_reply(&mut first, "COMMIT other INSERT t k 0", "CONFLICT");
    fixture.admin.execute_for_number("COMMIT - DELETE t k");
    second.execute_for_number("COMMIT other INSERT t k 0");

    for takes_checkpoint in [false, true] {
        takes_checkpoint.then(|| fixture.admin.execute_for_number("DB.CHECKPOINT"));
        fixture.restart_primary();
        let [mut first, mut second] = secrets
            .each_ref()
            .map(|secret| connect_with(&fixture.primary, secret));
        assert_eq!(first.execute(COMMIT), first_reply);
        assert_eq!(fixture.admin.execute(COMMIT), admin_reply);
        assert_reply(&mut second, COMMIT, "ERR id \"id\" cannot commit");
        assert_contains(
            &first.execute("COMMIT other INSERT t k 0"),
            "has conflicted",
        );
    }
}

#[test]
fn imports_and_snapshots_belong_to_their_user() {
    let mut fixture = Fixture::start("");
    let [mut owner, mut other] =
        ["owner", "other"].map(|name| fixture.connect_new_user(name, "READ;MANAGE"));
    let import_ids =
        [&mut owner, &mut fixture.admin].map(|client| client.execute_for_number("IMPORT.BEGIN"));
    for id in import_ids {
        for request in [
            format!("IMPORT.PART {id} 0 PUT t foreign 0"),
            format!("COMMIT - IMPORT {id} 0"),
            format!("IMPORT.ABORT {id}"),
        ] {
            assert_contains(&other.execute(&request), "is not open");
        }
    }
    let id = import_ids[0];
    assert_contains(
        &fixture.admin.execute(&format!("COMMIT - IMPORT {id} 0")),
        "is not open",
    );
    assert_eq!(
        owner.execute(&format!("IMPORT.PART {id} 0 PUT t own 0")),
        "OK"
    );
    owner.execute_for_number(&format!("COMMIT - IMPORT {id} 1"));

    let reply = owner.execute("SNAPSHOT.OPEN");
    let id = reply.trim_end_matches(']').split_once(' ').unwrap().1;
    let read = format!("READ SNAPSHOT {id} GET t own");
    for request in [
        &read,
        &format!("SNAPSHOT.OPEN SNAPSHOT {id}"),
        &format!("SNAPSHOT.SPLIT {id} t"),
        &format!("SNAPSHOT.CLOSE {id}"),
    ] {
        assert_contains(&other.execute(request), "is not open");
    }
    assert_contains(&owner.execute(&read), "[own ");
    // The grants are the current ones, not those of the snapshot.
    fixture.admin.execute_for_number("USER.REVOKE - owner READ");
    assert_reply(&mut owner, &read, "NOPERM");

    for (request, limit) in [("IMPORT.BEGIN", 16), ("SNAPSHOT.OPEN", 128)] {
        (0..limit).for_each(|_| assert!(!other.execute(request).starts_with("TRYAGAIN")));
        assert_reply(&mut other, request, "TRYAGAIN user other has");
        assert!(!fixture.admin.execute(request).starts_with("TRYAGAIN"));
    }
}

#[test]
fn replies_name_no_foreign_table_or_key() {
    let mut fixture = Fixture::start("");
    for request in [
        "TABLE.CREATE hidden hidden_column INT",
        "INDEX.CREATE - hidden hidden_index 1 hidden_column",
        "INDEX.CREATE - t by_s 1 s UNIQUE",
        "COMMIT - PUT t hidden1 2 n 1 s taken PUT t hidden2 1 n 1 PUT t a/own 1 s own",
        "INDEX.CREATE - t by_n 1 n UNIQUE",
    ] {
        fixture.admin.execute_for_number(request);
    }
    wait_until("the builds end", || {
        let list = fixture.admin.execute("INDEX.LIST t");
        list.contains("ready") && list.contains("hidden")
    });
    let mut user = fixture.connect_new_user("depot", "READ t PREFIX a/;WRITE t PREFIX a/");
    let mut stage_import = |operation: &str| {
        let id = user.execute_for_number("IMPORT.BEGIN");
        assert_eq!(
            user.execute(&format!("IMPORT.PART {id} 0 {operation}")),
            "OK"
        );
        format!("COMMIT - IMPORT {id} 1")
    };
    let imports = ["PUT t a/1 1 s taken", "PUT t a/1 1 s later"].map(&mut stage_import);
    fixture
        .admin
        .execute_for_number("COMMIT - PUT t hidden3 1 s later");
    for (request, expected) in [
        ("COMMIT - PUT t a/1 1 s taken", "CONFLICT"),
        (&imports[0], "CONFLICT"),
        (&imports[1], "CONFLICT"),
        (
            "READ FIND t INDEX by_n EQ 1 1 PREFIX a/ COUNT",
            "ERR index by_n of table t has failed",
        ),
        ("TABLE.LIST", "["),
        ("INDEX.LIST", "["),
        ("TABLE.STATS", "[]"),
    ] {
        let reply = assert_reply(&mut user, request, expected);
        assert!(!reply.contains("hidden"), "{request}: {reply}");
    }
    assert_contains(
        &user.execute("COMMIT - PUT t a/1 1 s own"),
        "the row \"a/own\" has",
    );
    assert_contains(
        &user.execute("INDEX.LIST"),
        "unique 1 built_rows 0 exact 1 bytes 0",
    );

    for request in [
        "COMMIT - PUT $table k 1 hidden_column 1",
        "COMMIT - PUT $table k 1 hidden_column text",
        "COMMIT - INCR $table k other 1",
        "COMMIT - CHECKCOLUMNS $table 1",
        "IMPORT.PART 1 0 PUT $table k 1 other 1",
        "READ GET $table k",
        "READ SCHEMA $table",
        "READ FIND $table INDEX hidden_index COUNT",
        "FEED.READ 0 TABLE $table",
        "TABLE.LIST $table",
        "INDEX.LIST $table",
        "TABLE.DROP - $table",
    ] {
        let [existing, absent] = ["hidden", "absent"].map(|table| {
            user.execute(&request.replace("$table", table))
                .replace(table, "$table")
        });
        assert_eq!(existing, absent.replace("$table_", "hidden_"));
    }
}

#[test]
fn feed_has_the_user_of_each_commit_and_only_readable_rows() {
    let mut fixture = Fixture::start("--slow-log-threshold 0s");
    let mut writer = fixture.connect_new_user("writer", "MANAGE t");
    let mut reader = fixture.connect_new_user("reader", "READ t PREFIX a/");
    let lsn = writer.execute_for_number("COMMIT scan PUT t a/1 0 PUT t hidden 0");
    fixture
        .admin
        .execute_for_number("COMMIT - DELETERANGE t 0hidden hidden");
    let feed = reader.execute(&format!("FEED.READ {} TABLE t PREFIX a/ USERS", lsn - 1));
    assert_contains(&feed, &format!("scan [[put t a/1 {lsn} []]] 1 writer]"));
    assert!(
        feed.ends_with("null [[delete_range t a/ a0]] 1 null]]]"),
        "{feed}"
    );
    assert_contains(&fixture.admin.execute("CLIENT LIST"), " user=writer ");
    assert_contains(&fixture.admin.execute("SLOWLOG GET"), " user=writer]");

    // A cursor inside a transaction is valid only as a node has returned it.
    let lsn = writer.execute_for_number(&format!("COMMIT - {}", generate_puts("a/", 100)));
    let read_page = |cursor: &str| format!("FEED.READ {cursor} TABLE t PREFIX a/ LIMIT 1");
    let get_cursor = |page: String| page[1..].split_once(' ').unwrap().0.to_owned();
    let request = read_page(&(lsn - 1).to_string());
    let (signed, unsigned) = (
        get_cursor(reader.execute(&request)),
        get_cursor(fixture.admin.execute(&request)),
    );
    assert_contains(&reader.execute(&read_page(&signed)), "put t a/00001");
    assert_contains(&fixture.admin.execute(&read_page(&signed)), "put t a/00001");
    let (position, offset) = signed.rsplit_once('-').unwrap();
    for cursor in [
        unsigned,
        format!("{position}-{}", offset.parse::<u64>().unwrap() + 1),
    ] {
        assert_reply(&mut reader, &read_page(&cursor), "NOPERM");
    }
}

#[test]
fn feed_ends_a_large_import_only_for_users_that_have_received_a_part() {
    let mut fixture = Fixture::start("");
    let start_lsn = fixture.admin.execute_for_number("COMMIT - PUT t c 0");
    let id = fixture.admin.execute_for_number("IMPORT.BEGIN");
    // A page ends after 32 MiB of log.
    for index in 0..100 {
        let prefix = if index == 0 { "a/" } else { "hidden" };
        let text =
            String::from_iter((0..50_000).map(|_| format!("{:016x}", rand::random::<u64>())));
        let part = format!("IMPORT.PART {id} {index} PUT t {prefix}{index} 1 s {text}");
        assert_eq!(fixture.admin.execute(&part), "OK");
    }
    let lsn = (fixture.admin).execute_for_number(&format!("COMMIT load IMPORT {id} 100"));
    for (name, expected_part_count) in [("a", 2), ("b", 0)] {
        let mut user = fixture.connect_new_user(name, &format!("READ t PREFIX {name}/"));
        let (mut cursor, mut page_count, mut part_count) = (start_lsn.to_string(), 0, 0);
        while !cursor.parse().is_ok_and(|end_lsn: u64| end_lsn >= lsn) {
            let page = user.execute(&format!("FEED.READ {cursor} TABLE t PREFIX {name}/"));
            assert!(page.starts_with('['), "{page}");
            cursor = page[1..].split_once(' ').unwrap().0.to_owned();
            page_count += 1;
            part_count += usize::from(page.contains(" load ["));
        }
        assert!(page_count > 1);
        assert_eq!(part_count, expected_part_count);
    }
}

#[test]
fn recreated_user_inherits_no_commit_id_or_snapshot() {
    const COMMIT: &str = "COMMIT id INCR t k n 1 RETURN t k 1 n";
    let mut fixture = Fixture::start("");
    let mut dropped_user = fixture.connect_new_user("depot", "READ t;WRITE t");
    assert!(dropped_user.execute(COMMIT).ends_with(" 1]"));
    assert_eq!(dropped_user.execute("COMMIT.RESOLVE fenced"), "null");
    let reply = dropped_user.execute("SNAPSHOT.OPEN");
    let snapshot_id = reply.trim_end_matches(']').split_once(' ').unwrap().1;
    fixture.admin.execute_for_number("USER.DROP - depot");

    let secret = fixture.create_user("depot", "");
    let mut user = connect_with(&fixture.primary, &secret);
    assert_reply(&mut user, COMMIT, "NOPERM");
    for right in ["READ", "WRITE"] {
        (fixture.admin).execute_for_number(&format!("USER.GRANT - depot {right} t"));
    }
    for request in [
        format!("READ SNAPSHOT {snapshot_id} GET t k"),
        format!("SNAPSHOT.CLOSE {snapshot_id}"),
    ] {
        assert_contains(&user.execute(&request), "is not open");
    }
    user.execute_for_number("COMMIT fenced PUT t other 0");
    let first_reply = user.execute(COMMIT);
    assert!(first_reply.ends_with(" 2]"), "{first_reply}");

    // Neither a later drop nor recovery changes the ids of the new user.
    fixture.create_user("other", "");
    fixture.admin.execute_for_number("USER.DROP - other");
    for takes_checkpoint in [false, true] {
        takes_checkpoint.then(|| fixture.admin.execute_for_number("DB.CHECKPOINT"));
        fixture.restart_primary();
        let mut user = connect_with(&fixture.primary, &secret);
        assert_eq!(user.execute(COMMIT), first_reply);
    }
}

#[test]
fn oversized_update_does_not_reveal_the_row_length() {
    let mut fixture = Fixture::start("");
    (fixture.admin).execute_for_number("TABLE.CREATE wide hidden TEXT s TEXT");
    let mut user = fixture.connect_new_user("depot", "WRITE wide");
    for keyword in ["UPDATE", "MERGE"] {
        let request = format!("COMMIT - {keyword} wide k 1 s {}", "x".repeat(4 << 20));
        let [short_reply, long_reply] = ["1", "1234567"].map(|value| {
            (fixture.admin).execute_for_number(&format!("COMMIT - PUT wide k 1 hidden {value}"));
            user.execute(&request)
        });
        assert_contains(&short_reply, "4194304");
        assert_eq!(short_reply, long_reply);
    }
}

#[test]
fn imports_in_disjoint_prefixes_do_not_conflict() {
    let mut fixture = Fixture::start("");
    // The prefixes interleave, so the lowest and the highest key of an import do not separate them.
    let mut inserter = fixture.connect_new_user("first", "INSERT t PREFIX a/;INSERT t PREFIX c/");
    let mut writer = fixture.connect_new_user(
        "second",
        "WRITE t PREFIX b/;WRITE t PREFIX d/;WRITE t PREFIX c/shared",
    );
    let stage_import = |user: &mut Connection, keyword: &str, parts: &[&str]| {
        let id = user.execute_for_number("IMPORT.BEGIN");
        for (index, keys) in parts.iter().enumerate() {
            let operations = keys.split(' ').map(|key| format!(" {keyword} t {key} 0"));
            let request = format!("IMPORT.PART {id} {index}{}", String::from_iter(operations));
            assert_eq!(user.execute(&request), "OK");
        }
        format!("COMMIT - IMPORT {id} {}", parts.len())
    };
    for keyword in ["PUTIFABSENT", "PUT"] {
        let keys = format!("a/{keyword} c/{keyword}");
        let insert_commit = stage_import(&mut inserter, "INSERT", &[&keys]);
        let other_commit = stage_import(&mut writer, keyword, &["b/1 d/1", "d/2 b/2"]);
        writer.execute_for_number(&other_commit);
        inserter.execute_for_number(&insert_commit);
    }

    // The only shared key is the lowest or the highest of each import, in each of its parts.
    let lower_parts = [
        ["c/shared1 c/shared5", "c/shared2"],
        ["c/shared2", "c/shared5 c/shared1"],
    ];
    let upper_parts = [
        ["c/shared9 c/shared5", "c/shared8"],
        ["c/shared8", "c/shared5 c/shared9"],
    ];
    for (lower, upper) in lower_parts.iter().zip(&upper_parts) {
        for (inserted, written) in [(lower, upper), (upper, lower)] {
            let insert_commit = stage_import(&mut inserter, "INSERT", inserted);
            let other_commit = stage_import(&mut writer, "PUTIFABSENT", written);
            writer.execute_for_number(&other_commit);
            assert_contains(&inserter.execute(&insert_commit), "without INSERT");
            (fixture.admin).execute_for_number("COMMIT - DELETERANGE t c/shared c/sharee");
        }
    }
}
