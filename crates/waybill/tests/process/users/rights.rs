//! Every command, operation and query against every right and scope.

use std::collections::BTreeSet;

use waybill_protocol::{CommandKind, RequestParser};

use super::{Fixture, assert_reply, connect_with};
use crate::harness::encode_commands;

/// The grants that a request needs. Its rows are those of table `t` that start with `a/`.
#[derive(Clone, Copy)]
enum Need {
    Nothing,
    /// No user may send it.
    Admin,
    /// Any right on any row of `t`.
    Table,
    /// This right on any row of any table.
    AnyRow(&'static str),
    /// These rights on its rows.
    Rows(&'static [&'static str]),
    /// These rights on its rows, and the right to write any row.
    CommittedRows(&'static [&'static str]),
    /// These rights on all of `t`.
    WholeTable(&'static str),
    /// This right on all tables.
    AllTables(&'static str),
}

use Need::{Admin, AllTables, AnyRow, CommittedRows, Nothing, Rows, Table, WholeTable};

const READ: &[&str] = &["READ"];
const INSERT: &[&str] = &["INSERT"];
const WRITE: &[&str] = &["WRITE"];

/// `$import` is an import of the user, if it may open one. A schema command fails for another reason
/// if it is allowed, so that the table stays.
const REQUESTS: &[(&str, Need)] = &[
    ("COMMIT - INSERT t a/1 1 n 1", Rows(INSERT)),
    ("COMMIT - PUTIFABSENT t a/1 1 n 1", Rows(INSERT)),
    ("COMMIT - PUT t a/1 1 n 1", Rows(WRITE)),
    ("COMMIT - UPDATE t a/1 1 n 1", Rows(WRITE)),
    ("COMMIT - MERGE t a/1 1 n 1", Rows(WRITE)),
    ("COMMIT - FILL t a/1 1 n 1", Rows(WRITE)),
    ("COMMIT - DELETE t a/1", Rows(WRITE)),
    ("COMMIT - INCR t a/1 n 1", Rows(&["READ", "WRITE"])),
    ("COMMIT - DELETERANGE t a/ a0", Rows(&["MANAGE"])),
    ("COMMIT - DELETERANGE t a/ a00", WholeTable("MANAGE")),
    ("COMMIT - DELETERANGE t a a/1", WholeTable("MANAGE")),
    ("COMMIT - CHECK t a/1 *", CommittedRows(READ)),
    ("COMMIT - REQUIRE t a/1 n EQ 1", CommittedRows(READ)),
    ("COMMIT - RETURN t a/1 1 n", CommittedRows(READ)),
    (
        "COMMIT - IF t a/1 n EQ 77 1 INSERT t a/2 0",
        Rows(&["READ", "INSERT"]),
    ),
    (
        "COMMIT - IF t a/1 n EQ 77 1 DELETE t a/2",
        Rows(&["READ", "WRITE"]),
    ),
    ("COMMIT - CHECKCOLUMNS t 2", CommittedRows(&[])),
    ("COMMIT - IMPORT 1 0", AnyRow("INSERT")),
    ("COMMIT.RESOLVE x", AnyRow("INSERT")),
    ("IMPORT.BEGIN", AnyRow("INSERT")),
    ("IMPORT.PART $import 0 INSERT t a/9 0", Rows(INSERT)),
    ("IMPORT.PART $import 0 PUTIFABSENT t a/9 0", Rows(INSERT)),
    ("IMPORT.PART $import 0 PUT t a/9 0", Rows(WRITE)),
    ("IMPORT.PART $import 0 MERGE t a/9 1 n 1", Rows(WRITE)),
    ("IMPORT.PART $import 0 FILL t a/9 1 n 1", Rows(WRITE)),
    ("IMPORT.PART $import 0 DELETE t a/9", Rows(WRITE)),
    ("IMPORT.ABORT $import", Nothing),
    ("READ GET t a/1", Rows(READ)),
    ("READ MINLSN 1 GET t a/1", Rows(READ)),
    ("READ LATEST GET t a/1 GET t b", WholeTable("READ")),
    ("READ SCAN t PREFIX a/ AFTER a/0 REV LIMIT 5", Rows(READ)),
    ("READ SCAN t FROM a/ BEFORE a0 LIMIT 5", Rows(READ)),
    ("READ SCAN t FROM a/ LIMIT 1", WholeTable("READ")),
    ("READ SCAN t PREFIX a LIMIT 5", WholeTable("READ")),
    ("READ FIND t PREFIX a/ WHERE n EQ 1 COUNT", Rows(READ)),
    ("READ FIND t COUNT", WholeTable("READ")),
    (
        "READ FIND t INDEX by_n EQ 1 1 PREFIX a/ LIMIT 5",
        Rows(READ),
    ),
    ("READ FIND t INDEX by_n EQ 1 1 COUNT", WholeTable("READ")),
    (
        "READ FIND t INDEX by_s PREFIX a/ LIMIT 5",
        WholeTable("READ"),
    ),
    ("READ SCHEMA t", Table),
    ("SNAPSHOT.OPEN", AnyRow("READ")),
    ("SNAPSHOT.CLOSE 1", Nothing),
    ("SNAPSHOT.SPLIT 1 t PREFIX a/ AFTER a", Rows(READ)),
    ("SNAPSHOT.SPLIT 1 t AFTER a/", WholeTable("READ")),
    ("FEED.READ NOW TABLE t PREFIX a/", Rows(READ)),
    ("FEED.READ NOW TABLE t", WholeTable("READ")),
    ("FEED.READ NOW", AllTables("READ")),
    ("FEED.READ 0 EPOCH LIMIT 0", Nothing),
    ("TABLE.CREATE t other INT", WholeTable("MANAGE")),
    ("TABLE.CREATE created n INT", AllTables("MANAGE")),
    ("TABLE.CREATE waybill_imports n INT", AllTables("MANAGE")),
    ("TABLE.ADDCOLUMN t n TEXT", WholeTable("MANAGE")),
    ("TABLE.SETLOG t CHANGES", WholeTable("MANAGE")),
    (
        "TABLE.GUARD - TABLE.ADDCOLUMN t n TEXT",
        WholeTable("MANAGE"),
    ),
    ("TABLE.RENAMECOLUMN - t absent other", WholeTable("MANAGE")),
    ("TABLE.DROPCOLUMN - t absent", WholeTable("MANAGE")),
    ("TABLE.PURGE t PREFIX a/", WholeTable("MANAGE")),
    ("TABLE.DROP - VERSION 0 t", WholeTable("MANAGE")),
    ("TABLE.EXPIRE - t BEFORE 1", WholeTable("MANAGE")),
    (
        "TABLE.EXPIRE - t COLUMN n BEFORE 0",
        WholeTable("READ MANAGE"),
    ),
    ("INDEX.CREATE - t other 1 absent", WholeTable("MANAGE")),
    ("INDEX.DROP - t absent", WholeTable("MANAGE")),
    ("INDEX.LIST t", Table),
    ("INDEX.LIST", Nothing),
    ("TABLE.LIST", Nothing),
    ("TABLE.STATS", Nothing),
    ("USER.WHOAMI", Nothing),
    ("INFO", Nothing),
    ("ROLE", Nothing),
    ("SENTINEL MASTERS", Nothing),
    ("SUBSCRIBE +switch-master", Nothing),
    ("HELLO", Nothing),
    ("AUTH wrong", Nothing),
    ("PING", Nothing),
    ("ECHO a", Nothing),
    ("QUIT", Nothing),
    ("COMMAND DOCS", Nothing),
    ("CLIENT SETNAME a", Nothing),
    ("CLIENT SETINFO a b", Nothing),
    ("CLIENT REPLY OFF", Nothing),
    ("MULTI", Nothing),
    ("EXEC", Nothing),
    ("DISCARD", Nothing),
    ("SELECT 0", Nothing),
    ("USER.CREATE - other", Admin),
    ("USER.ROTATE - u0", Admin),
    ("USER.GRANT - u0 READ", Admin),
    ("USER.REVOKE - u0 READ", Admin),
    ("USER.DROP - u0", Admin),
    ("USER.LIST", Admin),
    ("DB.DIGEST", Admin),
    ("DB.DIGESTRANGE 1 t a b", Admin),
    ("DB.PIN 1", Admin),
    ("DB.CHECKPOINT", Admin),
    ("PURGE.STATUS", Admin),
    ("REPAIR.READ 1 a", Admin),
    ("CACHE.QUERIES 0", Admin),
    ("CLIENT LIST", Admin),
    ("CLIENT KILL ID 1", Admin),
    ("SLOWLOG GET", Admin),
    ("BACKUP.REPORT 1", Admin),
    ("CONFIG GET *", Admin),
    ("CONFIG RELOAD", Admin),
    ("REPLICATE", Admin),
    ("CLUSTER.PROMOTE", Admin),
    ("CLUSTER.ADD a", Admin),
    ("CLUSTER.REMOVE a", Admin),
    ("CLUSTER.SYNC 0", Admin),
];

/// From the widest to the narrowest. The last two have none of the rows of a request.
const SCOPES: [&str; 5] = ["", " t", " t PREFIX a/", " t PREFIX c/", " other"];

/// The granted rights, and all that those include.
const RIGHTS: [(&str, &str); 8] = [
    ("", ""),
    ("READ", "READ"),
    ("INSERT", "INSERT"),
    ("WRITE", "INSERT WRITE"),
    ("MANAGE", "INSERT WRITE MANAGE"),
    ("READ INSERT", "READ INSERT"),
    ("READ WRITE", "READ INSERT WRITE"),
    ("READ MANAGE", "READ INSERT WRITE MANAGE"),
];

fn is_allowed(need: Need, rights: &str, scope_index: usize) -> bool {
    let has_all = |needed: &[&str]| needed.iter().all(|right| rights.contains(right));
    match need {
        Nothing => true,
        Admin => false,
        Table => !rights.is_empty() && scope_index <= 3,
        AnyRow(right) => has_all(&[right]),
        Rows(needed) => has_all(needed) && scope_index <= 2,
        CommittedRows([]) => has_all(INSERT) && scope_index <= 3,
        CommittedRows(needed) => has_all(needed) && has_all(INSERT) && scope_index <= 2,
        WholeTable(needed) => has_all(&Vec::from_iter(needed.split(' '))) && scope_index <= 1,
        AllTables(right) => has_all(&[right]) && scope_index == 0,
    }
}

#[test]
fn each_request_needs_exactly_its_rights() {
    let mut fixture = Fixture::start("");
    fixture
        .admin
        .execute_for_number("INDEX.CREATE - t by_n 1 n");
    fixture
        .admin
        .execute_for_number("INDEX.CREATE - t by_s 1 s");
    let cases = (0..SCOPES.len()).flat_map(|index| RIGHTS.map(|rights| (index, rights)));
    for (number, (scope_index, (granted, rights))) in cases.enumerate() {
        let scope = SCOPES[scope_index];
        let grants: String = granted
            .split_whitespace()
            .map(|right| format!("{right}{scope};"))
            .collect();
        let secret = fixture.create_user(&format!("u{number}"), &grants);
        let import_id = connect_with(&fixture.primary, &secret)
            .execute("IMPORT.BEGIN")
            .parse()
            .unwrap_or(1);
        for &(request, need) in REQUESTS {
            let request = request.replace("$import", &import_id.to_string());
            let reply = connect_with(&fixture.primary, &secret).execute(&request);
            let expected = is_allowed(need, rights, scope_index);
            assert_eq!(
                !reply.starts_with("NOPERM"),
                expected,
                "{grants} {request}: {reply}"
            );
            let is_malformed = ["EOF", "NOAUTH", "expected", "missing"]
                .iter()
                .any(|text| reply.contains(text));
            assert!(!is_malformed, "{grants} {request}: {reply}");
        }
    }
}

#[test]
fn table_has_every_command_operation_and_query() {
    let get_kind = |&(request, _): &(&str, Need)| {
        let (bytes, mut parser) = (encode_commands(&[request]), RequestParser::default());
        parser.parse(&bytes).unwrap();
        parser.get_arguments(&bytes).take_command_kind().unwrap()
    };
    let kinds = Vec::from_iter(REQUESTS.iter().map(get_kind));
    for kind in CommandKind::ALL {
        assert!(
            kinds.contains(kind),
            "add a request of the kind {kind:?} to REQUESTS"
        );
    }

    // Several commands share a kind.
    let mut fixture = Fixture::start("");
    let docs = fixture.admin.execute("COMMAND DOCS");
    let mut names = Vec::from_iter(
        docs.split(" [summary ")
            .map(|text| text.rsplit([' ', '[']).next().unwrap().to_uppercase()),
    );
    names.pop();
    // The node lists the keywords that it expects.
    for (request, start) in [("COMMIT - ?", "COMMIT -"), ("READ ?", "READ")] {
        let error = assert_reply(&mut fixture.admin, request, "ERR");
        let list = error
            .split_once("expected ")
            .unwrap()
            .1
            .split_once(", got")
            .unwrap()
            .0;
        names.extend(
            list.replace(" or", ",")
                .split(", ")
                .map(|keyword| format!("{start} {keyword}")),
        );
    }
    assert!(BTreeSet::from_iter(&names).len() > 60, "{names:?}");
    for name in names {
        let has_name =
            |(request, _): &(&str, Need)| format!("{request} ").starts_with(&format!("{name} "));
        assert!(REQUESTS.iter().any(has_name), "add {name} to REQUESTS");
    }
}
