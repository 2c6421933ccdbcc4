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

/// A known limit: see `journal/bug-resend-after-retention.md`.
#[test]
#[should_panic(expected = "the resend has applied again")]
fn resend_without_after_applies_once_beyond_retention() {
    let primary = Primary::create();
    primary.commit(INCREMENT);
    commit_beyond_retention(&primary);
    primary.execute(INCREMENT);
    assert_eq!(primary.list_rows(), ["a=1"], "the resend has applied again");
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
        format!("ERR id \"id\" has committed at LSN {lsn} with other operations")
    );
    primary.commit("TABLE.DROP - t");
    assert_eq!(primary.commit(INCREMENT), lsn);
}

#[test]
fn rejected_commit_is_not_remembered() {
    let primary = Primary::create();
    assert!(
        primary
            .execute("COMMIT id UPDATE t a 0")
            .starts_with("CONFLICT")
    );
    primary.commit(INCREMENT);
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
