//! Deduplication by commit id.

use crate::harness::Primary;

const INCREMENT: &str = "COMMIT id INCR t a n 1";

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
    for minute in 1..=12 {
        primary.clock.advance(60);
        primary.commit("COMMIT - DELETE t other");
        if minute <= 10 {
            assert_eq!(primary.commit(INCREMENT), lsn);
        }
    }
    assert!(primary.commit(INCREMENT) > lsn);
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
