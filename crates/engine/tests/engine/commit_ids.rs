//! Deduplication by commit id.

use std::path::Path;

use waybill_engine::{Stage, WriteRequest, rewind_database};

use crate::harness::{DIRECTORY, Primary};

const INCREMENT: &str = "COMMIT id INCR t a n 1";

fn commit_beyond_retention(primary: &Primary) {
    for _ in 0..130 {
        primary.clock.advance(5);
        primary.commit("COMMIT - DELETE t other");
    }
}

#[test]
fn id_survives_checkpoint_restart_and_outage() {
    let mut primary = Primary::create();
    let lsn = primary.commit(INCREMENT);
    for has_checkpoint in [false, true] {
        if has_checkpoint {
            primary.take_checkpoint();
        }
        primary.clock.advance(86_400);
        primary = primary.restart_after_power_loss();
        primary.commit("COMMIT - DELETE t other");
        assert_eq!(primary.commit(INCREMENT), lsn);
        assert_eq!(primary.list_rows(), ["a=1"]);
    }
}

#[test]
fn id_expires_only_after_retention() {
    let primary = Primary::create();
    let lsn = primary.commit(INCREMENT);
    for seconds in (5..=620).step_by(5) {
        primary.clock.advance(5);
        primary.commit("COMMIT - DELETE t other");
        if seconds <= 600 {
            assert_eq!(primary.commit(INCREMENT), lsn);
        }
    }
    assert!(primary.commit(INCREMENT) > lsn);
}

#[test]
fn checkpoint_keeps_the_ids_that_expire_after_it() {
    let primary = Primary::create();
    let lsn = primary.commit(INCREMENT);
    primary.take_checkpoint();
    let position = primary.database.get_appended_position();
    commit_beyond_retention(&primary);
    assert!(rewind_database(&primary.disk.to_shared(), Path::new(DIRECTORY), position).unwrap());
    let primary = primary.restart_after_power_loss();
    assert_eq!(primary.commit(INCREMENT), lsn);
}

#[test]
fn files_of_expired_ids_are_removed_after_the_next_checkpoint() {
    let primary = Primary::create();
    primary.commit("COMMIT id CHECK t a 0");
    primary.take_checkpoint();
    let list_files = || primary.database.pin_checkpoint().checkpoint.get_files();
    let [id_file] = list_files().try_into().unwrap();
    commit_beyond_retention(&primary);
    primary.take_checkpoint();
    assert!(!list_files().contains(&id_file));
}

/// The documented limit: see `journal/bug-resend-after-retention.md`.
#[test]
fn resend_without_after_counts_as_new_beyond_retention_unless_it_inserts_a_receipt() {
    const WITH_RECEIPT: &str = "COMMIT other INSERT t receipt 1 n 1 INCR t b n 1";
    let primary = Primary::create();
    primary.commit(INCREMENT);
    primary.commit(WITH_RECEIPT);
    commit_beyond_retention(&primary);
    primary.commit(INCREMENT);
    assert!(
        primary
            .execute(WITH_RECEIPT)
            .starts_with("CONFLICT operation=0")
    );
    assert_eq!(primary.list_rows(), ["a=2", "b=1", "receipt=1"]);
}

#[test]
fn id_survives_stall_with_commits_pending() {
    let primary = Primary::create();
    let earlier_lsn = primary.commit("COMMIT earlier INCR t b n 1");
    let mut stalled = primary.submit(INCREMENT);
    for _ in 0..1000 {
        primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Apply, Stage::Publish]);
        primary.clock.advance(5);
        primary.submit("COMMIT - DELETE t other");
    }
    primary.run_until_idle();
    primary.commit("COMMIT - DELETE t other");
    assert_eq!(Some(primary.execute(INCREMENT)), stalled.poll_reply());
    assert_eq!(primary.commit("COMMIT.RESOLVE earlier"), earlier_lsn);
    assert_eq!(primary.list_rows(), ["a=1", "b=1"]);
}

#[test]
fn id_survives_periods_in_which_no_client_reaches_the_primary() {
    let primary = Primary::create();
    let lsn = primary.commit(INCREMENT);
    for _ in 0..10 {
        primary.clock.advance(86_400);
        primary.commit("COMMIT - DELETE t other");
    }
    assert_eq!(primary.commit(INCREMENT), lsn);
}

#[test]
fn expired_id_is_distinguished_from_one_that_never_committed() {
    let primary = Primary::create();
    let resend = |id: &[u8], after_lsn| {
        let mut batch = primary.prepare_batch(0, Some(id), &["INCR t a n 1"]);
        batch.set_after_lsn(after_lsn);
        primary.finish(WriteRequest::Commits(batch))
    };
    let lsn: u64 = resend(b"old", 0).parse().unwrap();
    assert_eq!(resend(b"old", 0), lsn.to_string());
    commit_beyond_retention(&primary);
    assert!(resend(b"old", lsn - 1).starts_with("EXPIRED"));
    assert_eq!(primary.list_rows(), ["a=1"]);
    resend(b"new", primary.database.get_applied_lsn());
    assert_eq!(primary.list_rows(), ["a=2"]);
}

#[test]
fn deduplication_precedes_validation() {
    let primary = Primary::create();
    let lsn = primary.commit(INCREMENT);
    assert_eq!(
        primary.execute("COMMIT id INCR t a n 2"),
        format!("COMMITTED lsn={lsn}: id \"id\" has committed with other operations")
    );
    primary.commit("TABLE.DROP - t");
    assert_eq!(primary.commit(INCREMENT), lsn);
}

const UPDATE: &str = "COMMIT id DELETE t b UPDATE t a 1 n 5";
const CREATE_ROW: &str = "COMMIT - PUT t a 1 n 0";

#[track_caller]
fn assert_update_conflicts(reply: &str) {
    let expected = "CONFLICT operation=1 table=t key=\"a\": ";
    assert!(reply.starts_with(expected), "{reply}");
}

#[test]
fn conflict_stops_an_attempt_that_was_prefetched_before_it() {
    let primary = Primary::create();
    let delayed = primary.prepare(UPDATE);
    assert_update_conflicts(&primary.execute(UPDATE));
    primary.commit(CREATE_ROW);
    assert_update_conflicts(&primary.finish(delayed));
    assert_eq!(primary.list_rows(), ["a=0"]);
}

#[test]
fn conflict_is_answered_once_durable_and_survives_checkpoint_and_restart() {
    let mut primary = Primary::create();
    let mut pending = primary.submit(UPDATE);
    primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Apply, Stage::Publish]);
    assert_eq!(pending.poll_reply(), None);
    primary.run_until_idle();
    assert_update_conflicts(&pending.poll_reply().unwrap());
    for has_checkpoint in [false, true] {
        if has_checkpoint {
            primary.take_checkpoint();
        }
        primary = primary.restart_after_power_loss();
        let lsn = primary.commit(CREATE_ROW);
        assert_update_conflicts(&primary.execute(UPDATE));
        assert_eq!(primary.database.get_applied_lsn(), lsn);
    }
}

#[test]
fn retry_loop_keeps_its_id_and_each_of_its_conflicts_is_final() {
    let primary = Primary::create();
    let format_attempt = |count| format!("COMMIT id REQUIRE t a n LT {count} INCR t b n 1");
    // More conflicts than a segment of the index has slots.
    for count in 1..600 {
        assert!(
            primary
                .execute(&format_attempt(count))
                .starts_with("CONFLICT")
        );
    }
    primary.commit(CREATE_ROW);
    for count in 1..600 {
        assert!(
            primary
                .execute(&format_attempt(count))
                .starts_with("CONFLICT")
        );
    }
    let lsn = primary.commit(&format_attempt(600));
    assert_eq!(primary.commit("COMMIT.RESOLVE id"), lsn);
    assert_eq!(primary.list_rows(), ["a=0", "b=1"]);
}

#[test]
fn conflict_of_an_import_names_the_same_operation_again() {
    let primary = Primary::create();
    let import_id = primary.stage_import("PUT t c 1 n 1");
    let format_commit = |id| format!("COMMIT {id} IMPORT {import_id} 1 UPDATE t a 1 n 5");
    assert_update_conflicts(&primary.execute(&format_commit("id")));
    primary.commit(CREATE_ROW);
    assert_update_conflicts(&primary.execute(&format_commit("id")));
    primary.commit(&format_commit("other"));
    assert_eq!(primary.list_rows(), ["a=5", "c=1"]);
}

#[test]
fn conflict_expires_with_the_ids_and_is_then_reported_as_expired() {
    let primary = Primary::create();
    let after_lsn = primary.database.get_applied_lsn();
    assert_update_conflicts(&primary.execute(UPDATE));
    primary.commit(CREATE_ROW);
    commit_beyond_retention(&primary);
    let mut batch = primary.prepare_batch(0, Some(b"id"), &["DELETE t b UPDATE t a 1 n 5"]);
    batch.set_after_lsn(after_lsn);
    assert!(
        primary
            .finish(WriteRequest::Commits(batch))
            .starts_with("EXPIRED")
    );
    primary.commit(UPDATE);
}

#[test]
fn invalid_commit_and_conflict_without_an_id_log_nothing() {
    let primary = Primary::create();
    let lsn = primary.database.get_applied_lsn();
    assert!(
        primary
            .execute("COMMIT - UPDATE t a 0")
            .starts_with("CONFLICT")
    );
    assert!(primary.execute("COMMIT id PUT u a 0").starts_with("ERR"));
    assert_eq!(primary.database.get_applied_lsn(), lsn);
    primary.commit("TABLE.CREATE u n INT");
    primary.commit("COMMIT id PUT u a 0");
}

#[test]
fn resolved_id_can_never_commit() {
    let primary = Primary::create();
    let delayed = primary.prepare(INCREMENT);
    assert_eq!(primary.execute("COMMIT.RESOLVE id"), "null");
    assert!(
        primary
            .finish(delayed)
            .starts_with("ERR id \"id\" cannot commit")
    );
    let primary = primary.restart_after_power_loss();
    assert!(
        primary
            .execute(INCREMENT)
            .starts_with("ERR id \"id\" cannot commit")
    );
    assert_eq!(primary.execute("COMMIT.RESOLVE id"), "null");
}
