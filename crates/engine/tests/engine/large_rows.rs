//! Small requests that read or rewrite large rows.

use waybill_engine::{DatabaseOptions, Stage};

use crate::harness::Primary;

const ROW_BYTES: u64 = 600_000;

fn format_large_put(key: &str) -> String {
    format!("PUT t {key} 1 s {}", "x".repeat(ROW_BYTES as usize))
}

#[test]
fn pipelined_rewrites_take_turns_with_other_clients_and_keep_their_order() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 64 << 20,
        ..DatabaseOptions::default()
    });
    let put = format_large_put("large");
    let rewrite = "INCR t large n 1 UPDATE t large 1 s";
    let rewrites = ["a", "b"].map(|byte| format!("{rewrite} {}", byte.repeat(ROW_BYTES as usize)));
    let mut commits = vec![&*put];
    commits.extend(["INCR t large n 1"; 40]);
    commits.extend(rewrites.iter().map(String::as_str));
    let mut burst = primary.submit_batch(1, &commits);
    let mut same_client = primary.submit_batch(1, &["REQUIRE t large n EQ 42 DELETE t large"]);
    let mut other_client = primary.submit_batch(2, &["PUT t other 0"]);

    let log = primary.database.get_log();
    let mut other_reply = None;
    let mut written_bytes = log.get_written_bytes();
    while primary.run_stages(&Stage::ALL) {
        let step_bytes = log.get_written_bytes() - written_bytes;
        assert!(
            step_bytes < 6 * ROW_BYTES,
            "one step logged {step_bytes} bytes"
        );
        written_bytes += step_bytes;
        other_reply = other_reply.or_else(|| other_client.poll_reply());
    }
    let parse_lsn = |reply: String| reply.parse::<u64>().expect(&reply);
    let mut replies = burst.poll_replies().unwrap();
    replies.extend(same_client.poll_reply());
    let lsns: Vec<u64> = replies.into_iter().map(parse_lsn).collect();
    assert!(lsns.len() == 44 && lsns.is_sorted());
    assert!(parse_lsn(other_reply.unwrap()) < lsns[5]);
    assert_eq!(primary.list_rows(), ["other="]);
}

#[test]
fn prefetch_leaves_rows_beyond_its_budget_to_the_load_stage() {
    let primary = Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 64 << 20,
        ..DatabaseOptions::default()
    });
    primary.commit(&format!("COMMIT - {}", format_large_put("large")));
    let commit = ["REQUIRE t large s NE y INCR t count n 1"];
    let requests: Vec<_> = (0..50)
        .map(|client_id| primary.prepare_batch(client_id, None, &commit))
        .map(waybill_engine::WriteRequest::Commits)
        .collect();
    let held_bytes: usize = requests
        .iter()
        .map(|request| request.get_size_bytes())
        .sum();
    assert!(
        (ROW_BYTES..=2 << 20).contains(&(held_bytes as u64)),
        "{held_bytes}"
    );
    for request in requests {
        drop(primary.database.submit(request));
    }
    primary.run_until_idle();
    assert_eq!(primary.list_rows()[0], "count=50");
}

#[test]
fn row_that_an_import_has_enlarged_can_be_updated_and_imported_again() {
    let primary = Primary::create();
    primary.commit("TABLE.ADDCOLUMN t note TEXT");
    let (text, note) = ("x".repeat(4 << 20), "y".repeat(8 << 10));
    let assert_too_large = |command: &str| {
        let reply = primary.execute(command);
        assert!(reply.ends_with("the limit is 4194304"), "{reply}");
    };
    primary.commit(&format!("COMMIT - PUT t a 1 s {text}"));
    assert_too_large("COMMIT - INCR t a n 1");
    for operations in [
        format!("MERGE t a 1 note {note}"),
        format!("PUT t a 2 s {text} note {note}"),
    ] {
        let import_id = primary.stage_import(&operations);
        assert_too_large(&format!(
            "IMPORT.PART {import_id} 1 PUT t a 2 s {text} note {note}y"
        ));
        primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
        primary.commit("COMMIT - INCR t a n 1");
        assert_too_large(&format!("COMMIT - UPDATE t a 1 note {note}y"));
        assert!(primary.list_rows() == [format!("a=1,{text},{note}")]);
    }
}
