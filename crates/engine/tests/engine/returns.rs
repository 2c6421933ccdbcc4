//! `RETURN`, and its values for a resend.

use waybill_engine::Stage;

use crate::harness::Primary;

fn remove_lsn(reply: &str) -> &str {
    let (lsn, values) = reply.split_once(' ').expect(reply);
    lsn.parse::<u64>().expect(reply);
    values
}

#[test]
fn return_sees_the_earlier_operations_and_all_earlier_commits() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 2 n 1 s x PUT t b 1 n 1");
    let cases = [
        (
            "RETURN t a 1 n INCR t a n 1 RETURN t a 3 n s n RETURN t c 2 n s",
            "1 2 x 2 null null",
        ),
        ("INCR t a n 1 INCR t b n 1 RETURN t a 1 n", "3"),
        ("PUT t c 1 n 7 RETURN t c 2 s n", "null 7"),
        (
            "IF t d n EQ 0 1 RETURN t d 2 n s PUT t d 1 n 4 RETURN t d 1 n",
            "null null 4",
        ),
        ("IF t e n NE 0 1 PUT t f 1 n 5 RETURN t f 1 n", "5"),
        ("DELETERANGE t b c RETURN t b 1 n RETURN t a 1 n", "null 3"),
    ];
    // All are executed speculatively on the first state.
    let requests = cases.map(|case| primary.prepare(&format!("COMMIT - {}", case.0)));
    for (request, (operations, expected)) in requests.into_iter().zip(cases) {
        assert_eq!(
            remove_lsn(&primary.finish(request)),
            expected,
            "{operations}"
        );
    }
    let import_id = primary.stage_import("MERGE t a 1 s imported");
    let reply = primary.execute(&format!("COMMIT - IMPORT {import_id} 1 RETURN t a 2 n s"));
    assert_eq!(remove_lsn(&reply), "3 imported");
}

#[test]
fn resend_returns_the_original_values() {
    const COMMAND: &str = "COMMIT id INCR t a n 1 RETURN t a 2 n s";
    let mut primary = Primary::create();
    let (mut original, early_resend) = (primary.submit(COMMAND), primary.prepare(COMMAND));
    primary.run_stages(&[Stage::Sequence]);
    primary.submit("COMMIT - PUT t a 2 n 9 s x");
    let expected = primary.finish(early_resend);
    assert_eq!(remove_lsn(&expected), "1 null");
    assert_eq!(original.poll_reply().unwrap(), expected);
    assert_eq!(primary.execute(COMMAND), expected);

    primary = primary.restart_after_power_loss();
    assert_eq!(primary.execute(COMMAND), expected);
    primary.commit("TABLE.DROP - t");
    primary.take_checkpoint();
    primary = primary.restart_after_power_loss();
    assert_eq!(primary.execute(COMMAND), expected);
    assert!(expected.starts_with(&format!("{} ", primary.commit("COMMIT.RESOLVE id"))));
    assert!(
        primary
            .execute("COMMIT id INCR t a n 1")
            .starts_with("COMMITTED")
    );
}

#[test]
fn invalid_return_fails_the_commit() {
    let primary = Primary::create();
    primary.commit(&format!(
        "COMMIT - PUT t a 1 s {}",
        "x".repeat((16 << 10) - 8)
    ));
    assert!(primary.execute("COMMIT - RETURN t a 1 s").ends_with('x'));
    let outdated = primary.prepare("COMMIT - RETURN t a 1 n");
    let rows = primary.list_rows();
    for (operations, expected) in [
        ("RETURN t a 2 s n", "exceed 16384 bytes"),
        ("RETURN t a 1 x", "no such column \"x\""),
        ("RETURN t a 0", "at least one column"),
        ("RETURN t a 2 n", "expected 2 RETURN columns"),
    ] {
        let reply = primary.execute(&format!("COMMIT id PUT t b 0 {operations}"));
        assert!(
            reply.starts_with("ERR operation=1") && reply.contains(expected),
            "{reply}"
        );
    }
    assert_eq!(primary.list_rows(), rows);
    primary.commit("TABLE.RENAMECOLUMN - t n m");
    assert!(primary.finish(outdated).ends_with("it was renamed to m"));
}
