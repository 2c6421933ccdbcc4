//! Each test pairs a valid history with the smallest changes that break one promise.
//!
//! A history has one exchange per line: `[&] [node.connection] request -> reply`. The default
//! origin is `0.0`. An exchange takes 5 ms, and the next begins 5 ms later unless it starts with `&`,
//! which makes it concurrent with the previous one. In a reply, a number is an integer, `'` starts
//! a string, `nil` is null, `-` starts an error, and `?` means that no reply arrived.

use bytes::Bytes;

use super::Promise::{self, *};
use super::check_history;
use crate::history::{Exchange, read_history, write_history};
use crate::resp::Request;

fn encode_value(tokens: &mut dyn Iterator<Item = &str>) -> Option<String> {
    Some(match tokens.next()? {
        "]" => return None,
        "[" => {
            let items: Vec<_> = std::iter::from_fn(|| encode_value(tokens)).collect();
            format!("*{}\r\n{}", items.len(), items.concat())
        }
        "nil" => "_\r\n".to_owned(),
        "OK" => "+OK\r\n".to_owned(),
        token if token.parse::<u64>().is_ok() => format!(":{token}\r\n"),
        token => {
            let text = token.trim_start_matches('\'');
            format!("${}\r\n{text}\r\n", text.len())
        }
    })
}

fn encode_reply(text: &str) -> Bytes {
    match text {
        "?" => Bytes::new(),
        _ if text.starts_with('-') => format!("{text}\r\n").into(),
        _ => encode_value(
            &mut text
                .replace('[', " [ ")
                .replace(']', " ] ")
                .split_whitespace(),
        )
        .unwrap()
        .into(),
    }
}

fn parse_history(text: &str) -> Vec<Exchange> {
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    let mut time_ns = 0;
    let parse_line = |line: &str| {
        time_ns += if line.starts_with('&') { 0 } else { 10_000_000 };
        let (request, reply) = line.trim_start_matches("& ").split_once(" -> ").unwrap();
        let has_origin = request.starts_with(|character: char| character.is_ascii_digit());
        let (origin, request) = if has_origin {
            request.split_once(' ').unwrap()
        } else {
            ("0.0", request)
        };
        let (node, connection) = origin.split_once('.').unwrap();
        let node: usize = node.parse().unwrap();
        let connection = 100 * node as u32 + connection.parse::<u32>().unwrap();
        let (request, reply) = (Request::new(request).encode(), encode_reply(reply));
        Exchange {
            client: connection,
            connection,
            node,
            sent_ns: time_ns,
            received_ns: time_ns + 5_000_000,
            request,
            reply,
        }
    };
    ["TABLE.CREATE t n INT s TEXT -> 1"]
        .into_iter()
        .chain(lines)
        .map(parse_line)
        .collect()
}

/// Asserts that `history` is valid, and that each replacement `(from, to, promise)` violates `promise`.
#[track_caller]
fn assert_detects(history: &str, mutations: &[(&str, &str, Promise)]) {
    let report = check_history(&parse_history(history)).unwrap();
    assert!(report.violations.is_empty(), "{report}");
    for (from, to, promise) in mutations {
        assert_eq!(history.matches(from).count(), 1, "{from:?} must occur once");
        let report = check_history(&parse_history(&history.replace(from, to))).unwrap();
        assert!(
            report.violations.contains_key(promise),
            "{from:?} -> {to:?}: {report}"
        );
    }
}

#[test]
fn detects_lost_partial_and_repeated_commits() {
    assert_detects(
        "COMMIT a INCR t x n 1 PUT t y 1 s v -> 2
         COMMIT b INCR t x n 1 -> 3
         1.0 READ GET t x GET t y -> [3 [[x 3 [n '2]] [y 2 [s v]]]]",
        &[
            ("[n '2]", "[n '1]", ReadState),
            ("[n '2]", "[n '3]", ReadState),
            ("[y 2 [s v]]", "nil", ReadState),
            ("[s v]", "[s w]", ReadState),
            ("[s v]", "[]", ReadState),
            ("[s v]", "[s v n '0]", ReadState),
            ("[x 3", "[x 2", ReadState),
            ("[3 [[", "[2 [[", ReadState),
            ("[3 [[", "[4 [[", ReportedLsn),
            ("-> 3", "-> 2", Durability),
            ("-> 3", "-> -CORRUPT file", Protocol),
            ("-> 3", "-> 9007199254740992", Protocol),
        ],
    );
}

#[test]
fn detects_disagreement_about_a_commit_id() {
    assert_detects(
        "COMMIT a INSERT t x 1 n 1 -> ?
         0.1 COMMIT a INSERT t x 1 n 1 -> 2
         0.2 COMMIT a INSERT t x 1 n 1 -> 02
         COMMIT.RESOLVE a -> 002
         COMMIT a DELETE t x -> -COMMITTED reused
         COMMIT b DELETE t x -> -UNKNOWN
         COMMIT.RESOLVE b -> nil
         COMMIT b DELETE t x -> -ERR fenced
         READ GET t x -> [3 [[x 2 [n '1]]]]",
        &[
            ("-> 02", "-> 3", ExactlyOnce),
            ("-> 02", "-> -CONFLICT operation=0", ExactlyOnce),
            ("-> 002", "-> nil", ExactlyOnce),
            ("-COMMITTED reused", "2", ExactlyOnce),
            ("-COMMITTED reused", "-ERR reused", JustifiedError),
            ("-> 02", "-> -COMMITTED reused", ExactlyOnce),
            ("-ERR fenced", "3", ExactlyOnce),
            ("b -> nil", "b -> ?", Resolution),
            ("[x 2 [n '1]]", "nil", ReadState),
        ],
    );
    assert_detects(
        "COMMIT a DELETE t x -> -LOADING\n COMMIT.RESOLVE a -> nil",
        &[("nil", "2", ExactlyOnce)],
    );
}

#[test]
fn lost_resolve_justifies_only_the_error_of_a_fenced_id() {
    assert_detects(
        "COMMIT.RESOLVE a -> ?
         0.1 COMMIT a DELETE t x -> -ERR reported it as absent
         0.1 COMMIT b DELETE t x -> 3",
        &[
            ("a -> ?", "a -> -READONLY", JustifiedError),
            ("reported it as absent", "unknown table", JustifiedError),
            ("COMMIT b", "COMMIT a", JustifiedError),
        ],
    );
}

#[test]
fn lost_resolve_explains_one_unknown_lsn_before_its_repetition() {
    assert_detects(
        "COMMIT.RESOLVE a -> ?
         1.0 READ GET t x -> [2 [nil]]
         1.0 READ GET t x -> [02 [nil]]
         0.1 COMMIT.RESOLVE a -> nil
         0.1 COMMIT b DELETE t x -> 5
         2.0 READ GET t x -> [5 [nil]]",
        &[
            ("[02 [", "[3 [", ReportedLsn),
            ("[5 [nil]]", "-UNKNOWN", Protocol),
        ],
    );
    assert_detects(
        "COMMIT.RESOLVE a -> ?
         0.1 COMMIT.RESOLVE a -> nil
         0.1 COMMIT b DELETE t x -> 5
         1.0 READ GET t x -> [5 [nil]]",
        &[("[5 [", "[6 [", ReportedLsn)],
    );
}

#[test]
fn detects_read_that_goes_back_after_an_outage() {
    let outage = "0.2 COMMIT.RESOLVE b -> nil\n".repeat(60);
    assert_detects(
        &format!(
            "COMMIT a DELETE t x -> 2
             COMMIT d DELETE t x -> 3
             1.0 READ GET t x -> [3 [nil]]
             {outage}
             1.1 READ GET t y -> [3 [nil]]"
        ),
        &[("y -> [3", "y -> [2", MonotonicReads)],
    );
}

#[test]
fn detects_read_that_is_older_than_its_max_lag() {
    for acknowledgement in [
        "COMMIT a DELETE t x -> 2",
        "COMMIT a DELETE t x -> ?\n0.1 COMMIT.RESOLVE a -> 2",
        "TABLE.CREATE other n INT -> 2",
        "TABLE.DROP a t -> 2",
    ] {
        assert_detects(
            &format!("{acknowledgement}\n1.0 READ MAXLAG 100 GET t x -> [1 [nil]]"),
            &[("MAXLAG 100", "MAXLAG 3", MaxLag)],
        );
    }
}

#[test]
fn detects_latest_read_that_lacks_an_acknowledged_commit() {
    assert_detects(
        "COMMIT a DELETE t x -> 2
         & 1.0 READ LATEST TIMEOUT 20 GET t x -> [1 [nil]]
         2.0 READ GET t y -> [1 [nil]]",
        &[("READ GET t y", "READ LATEST TIMEOUT 20 GET t y", Latest)],
    );
}

#[test]
fn max_lag_counts_from_acknowledgement_and_not_from_first_read() {
    assert_detects(
        "COMMIT a DELETE t x -> ?
         2.0 READ GET t x -> [2 [nil]]
         1.0 READ MAXLAG 3 GET t x -> [1 [nil]]
         0.1 COMMIT.RESOLVE a -> 2",
        &[("DELETE t x -> ?", "DELETE t x -> 2", MaxLag)],
    );
}

#[test]
fn resolves_anonymous_commits_by_their_marker_row() {
    assert_detects(
        "COMMIT - INSERT t marker 1 n 1 INCR t x n 1 -> ?
         0.1 READ GET t marker -> [2 [[marker 2 [n '1]]]]
         0.1 READ GET t x -> [2 [[x 2 [n '1]]]]",
        &[
            ("[x 2 [n '1]]", "nil", ReadState),
            ("[marker 2 [n '1]]", "nil", ReadState),
            ("[2 [[marker 2 [n '1]]]]", "?", Resolution),
        ],
    );
}

#[test]
fn detects_order_violations() {
    assert_detects(
        "0.1 COMMIT a DELETE t x -> 3
         & 0.2 COMMIT b DELETE t x -> 2
         & 0.1 COMMIT c DELETE t x -> 4
         & 0.1 READ GET t c -> [4 [nil]]
         0.3 READ GET t d -> [04 [nil]]
         1.0 READ MINLSN 3 GET t x -> [3 [nil]]
         1.1 READ GET t x -> [03 [nil]]",
        &[
            ("& 0.2", "0.2", RealTimeOrder),
            ("& 0.2", "& 0.1", ConnectionOrder),
            ("[4 [", "[3 [", ConnectionOrder),
            ("[04 [", "[3 [", MonotonicReads),
            ("[03 [", "[2 [", MonotonicReads),
            ("[3 [", "[2 [", MinLsn),
        ],
    );
    // A follower showed a commit that the primary then lost, and the LSN was used again.
    assert_detects(
        "1.0 READ GET t x -> [1 [nil]]\n COMMIT a DELETE t x -> 2",
        &[("[1 [", "[2 [", RealTimeOrder)],
    );
}

#[test]
fn accepts_a_moved_primary_and_an_lsn_jump() {
    assert_detects(
        "COMMIT a INCR t x n 1 -> ?
         0.1 COMMIT a INCR t x n 1 -> -READONLY node1
         1.0 COMMIT a INCR t x n 1 -> 2
         1.0 COMMIT b INCR t x n 1 -> 4000000
         0.1 READ GET t x -> [2 [[x 2 [n '1]]]]
         1.1 READ GET t x -> [4000000 [[x 4000000 [n '2]]]]",
        &[("[n '2]", "[n '1]", ReadState)],
    );
}

#[test]
fn detects_ignored_conditions_and_unjustified_errors() {
    assert_detects(
        "COMMIT a PUT t x 1 n 9 -> 2
         COMMIT b CHECK t x 2 REQUIRE t x n LT 10 REQUIRE t x s NE v CHECK t y 0 UPDATE t x 1 s v -> 3
         COMMIT c DELETE t y INSERT t x 1 n 1 -> -CONFLICT operation=1 table=t
         COMMIT d IF t x n GT 9 1 DELETE t x IF t x s EQ v 1 INCR t x n 1 -> 4
         COMMIT e INCR t x n 9223372036854775807 -> -ERR overflow
         0.1 COMMIT f CHECK t x 4 INCR t x n 1 -> -CONFLICT operation=0
         & 0.2 COMMIT g CHECK t x * INCR t x n 1 -> 5
         READ GET t x -> [5 [[x 5 [s v n '11]]]]",
        &[
            ("CHECK t x 2", "CHECK t x 1", Serializability),
            ("LT 10", "GE 10", Serializability),
            ("s NE v", "s LE v", Serializability),
            ("CHECK t y 0", "CHECK t y *", Serializability),
            ("UPDATE t x", "UPDATE t z", Serializability),
            ("UPDATE t x", "INSERT t x", Serializability),
            ("DELETE t y", "DELETE t x", JustifiedError),
            ("operation=1", "operation=0", JustifiedError),
            ("9223372036854775807", "7", JustifiedError),
            ("& 0.2", "0.2", JustifiedError),
            ("& 0.2", "& 0.1", JustifiedError),
            ("GT 9", "GE 9", ReadState),
        ],
    );
}

#[test]
fn conflict_is_final_and_explains_one_unknown_lsn() {
    assert_detects(
        "COMMIT a UPDATE t x 1 n 1 -> -CONFLICT operation=0
         READ GET t x -> [2 [nil]]
         COMMIT b PUT t x 1 n 2 -> 4
         COMMIT a UPDATE t x 1 n 1 -> -CONFLICT operation=00
         COMMIT c UPDATE t y 1 n 1 -> ?
         0.1 COMMIT d PUT t y 1 n 2 -> 6
         0.1 COMMIT c UPDATE t y 1 n 1 -> -CONFLICT operation=0
         0.1 COMMIT.RESOLVE c -> nil",
        &[
            ("-CONFLICT operation=00", "5", ExactlyOnce),
            (
                "[2 [nil]]",
                "[2 [nil]]\n READ GET t x -> [3 [nil]]",
                ReportedLsn,
            ),
            ("1 -> ?", "1 -> -LOADING", JustifiedError),
        ],
    );
}

#[test]
fn detects_wrong_scans() {
    assert_detects(
        "COMMIT a PUT t a/1 0 PUT t a/2 0 PUT t a/3 0 PUT t a0 0 PUT t b 0 PUT t c 0 -> 2
         COMMIT b DELETERANGE t a0 c PUT t b 0 -> 3
         READ SCAN t PREFIX a/ REV LIMIT 2 -> [3 [[[a/3 2 []] [a/2 2 []]]]]
         READ SCAN t AFTER a/3 LIMIT 9 -> [3 [[[b 3 []] [c 2 []]]]]
         READ SCAN t FROM a/1 BEFORE a/2 LIMIT 9 SCAN t FROM c BEFORE a LIMIT 1 -> [3 [[[a/1 2 []]] []]]",
        &[
            ("[a/3 2 []] [a/2 2 []]", "[a/2 2 []] [a/3 2 []]", ReadState),
            ("[a/3 2 []] [a/2 2 []]", "[a/3 2 []]", ReadState),
            ("REV LIMIT 2", "REV LIMIT 1", ReadState),
            ("[b 3 []]", "[a0 2 []] [b 3 []]", ReadState),
            ("AFTER a/3", "FROM a/3", ReadState),
            ("BEFORE a/2", "BEFORE a/3", ReadState),
        ],
    );
}

#[test]
fn detects_partial_imports_and_wrong_versions() {
    assert_detects(
        "IMPORT.BEGIN -> 2
         IMPORT.PART 2 0 PUT t x 1 n 1 PUT t y 1 n 1 -> OK
         COMMIT a PUT t x 1 n 7 -> 4
         IMPORT.PART 2 1 PUT t y 1 n 2 -> OK
         IMPORT.PART 2 1 DELETE t y -> -ERR differs
         READ GET t y -> [4 [nil]]
         COMMIT b IMPORT 2 2 CHECK t z * -> -CONFLICT operation=1
         COMMIT c IMPORT 2 02 -> 6
         COMMIT d IMPORT 2 2 -> -ERR published
         1.0 READ GET t x GET t y -> [6 [[x 3 [n '1]] [y 5 [n '2]]]]
         2.0 READ GET t x -> [6 [[x 03 [n '01]]]]
         COMMIT e CHECK t y 5 -> 7
         IMPORT.BEGIN -> 8",
        &[
            ("[4 [nil]]", "[4 [[y 3 [n '1]]]]", ReadState),
            ("[y 5 [n '2]]", "nil", ReadState),
            ("[y 5 [n '2]]", "[y 3 [n '1]]", ReadState),
            ("[x 3 [n '1]]", "[x 4 [n '7]]", ReadState),
            ("[x 03", "[x 5", ReadState),
            ("[y 5", "[y 4", ReadState),
            ("[y 5", "[y 7", ReadState),
            ("CHECK t y 5", "CHECK t y 3", Serializability),
            ("2 02", "2 1", Serializability),
            ("2 02", "2 3", Serializability),
            ("-ERR published", "9", Serializability),
            (
                "READ GET t y -> [4 [nil]]",
                "IMPORT.ABORT 2 -> OK",
                Serializability,
            ),
            ("-ERR differs", "OK", Import),
            ("2 1 PUT", "2 2 PUT", Import),
            ("BEGIN -> 8", "BEGIN -> 2", Import),
        ],
    );
}

#[test]
fn detects_wrong_schema_changes() {
    assert_detects(
        "COMMIT a PUT t x 1 n 1 -> 2
         IMPORT.PART i 0 PUT t y 0 -> OK
         TABLE.DROP b t -> 4
         READ GET t x -> -ERR table
         TABLE.CREATE t m INT -> ?
         1.0 TABLE.LIST -> [5 [[t [m INT]]]]
         0.1 TABLE.CREATE t m INT -> 6
         0.1 TABLE.ADDCOLUMN t k TEXT -> 7
         0.1 COMMIT c IMPORT i 1 -> -ERR aborted
         0.1 READ SCAN t LIMIT 1 -> [7 [[]]]
         0.1 TABLE.LIST -> [7 [[t [m INT k TEXT]]]]",
        &[
            ("[7 [[]]]", "[7 [[[x 2 []]]]]", ReadState),
            ("[7 [[]]]", "-ERR table", JustifiedError),
            ("-ERR table", "[4 [nil]]", ReadState),
            ("m INT k TEXT", "m INT", ReadState),
            ("-ERR aborted", "8", Serializability),
        ],
    );
}

#[test]
fn detects_wrong_returned_values_and_column_changes() {
    assert_detects(
        "COMMIT a PUT t x 1 n 1 FILL t x 2 n 5 s v FILL t y 1 s v RETURN t x 1 n -> [2 '1]
         TABLE.RENAMECOLUMN b t s r -> 3
         TABLE.DROPCOLUMN c t n -> 4
         COMMIT a PUT t x 1 n 1 FILL t x 2 n 5 s v FILL t y 1 s v RETURN t x 1 n -> [2  '1]
         COMMIT d RETURN t y 1 r -> [5 nil]
         1.0 READ GET t x -> [5 [[x 2 [r v]]]]",
        &[
            ("[2 '1]", "[2 '5]", Serializability),
            ("[2  '1]", "[2 nil]", Serializability),
            ("[5 nil]", "5", Serializability),
            ("[r v]", "[s v]", ReadState),
            ("[r v]", "[r v n '1]", ReadState),
            ("c t n", "c t s", Serializability),
        ],
    );
}

#[test]
fn detects_moving_snapshots_and_unequal_digests() {
    assert_detects(
        "SNAPSHOT.OPEN -> [1 s]
         COMMIT a PUT t x 0 -> 2
         READ SNAPSHOT s GET t x -> [1 [nil]]
         DB.DIGEST -> [2 ab]
         1.0 DB.DIGEST AT 3 -> [2 'ab]",
        &[
            ("[1 [nil]]", "[2 [[x 2 []]]]", Snapshot),
            ("[1 [nil]]", "[1 [[x 2 []]]]", ReadState),
            ("'ab", "cd", Digest),
        ],
    );
}

#[test]
fn history_file_round_trips() -> anyhow::Result<()> {
    let history = parse_history("1.2 COMMIT a DELETE t x -> ?\n READ GET t x -> [1 [nil]]");
    let file = tempfile::NamedTempFile::new()?;
    write_history(file.path(), &history)?;
    assert_eq!(read_history(file.path())?, history);
    Ok(())
}

#[test]
fn finds_follow_their_index_conditions_and_cursors() {
    assert_detects(
        "INDEX.CREATE - t i 1 n UNIQUE -> 2
         COMMIT a PUT t a 2 n 10 s x PUT t b 2 n 9 s y PUT t c 1 s z -> 3
         COMMIT b PUT t d 1 n 9 -> -CONFLICT operation=0
         READ FIND t INDEX i COLUMNS 1 s LIMIT 1 -> [4 [[first [[b 3 [s y]]]]]]
         READ FIND t INDEX i CURSOR first LIMIT 5 -> [4 [[nil [[a 3 [n '10 s x]]]]]]
         READ FIND t WHERE s GT x REV COUNT -> [4 [[nil 2]]]",
        &[
            ("-CONFLICT operation=0", "4", Serializability),
            ("d 1 n 9", "d 1 n 8", JustifiedError),
            ("[s y]", "[n '9 s y]", ReadState),
            ("[first [[b", "[nil [[b", ReadState),
            ("[nil [[a 3 [n '10 s x]]]]", "[nil []]", ReadState),
            ("[nil [[a", "[second [[a", ReadState),
            ("[nil 2]", "[nil 3]", ReadState),
            (
                "[4 [[nil [[a 3 [n '10 s x]]]]]]",
                "-ERR no index",
                JustifiedError,
            ),
        ],
    );
}
