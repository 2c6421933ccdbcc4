//! Recovery of chains and checkpoints after a power loss.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use waybill_engine::{DatabaseOptions, Stage, compute_digest};

use crate::harness::{Primary, generate_puts};

#[test]
fn recovery_discards_open_chain_and_keeps_commits_around_it() {
    let mut primary = Primary::create();
    primary.commit("COMMIT - PUT t a 0");
    primary.stage_import("PUT t lost 0");
    primary.commit("COMMIT - PUT t b 0");
    primary = primary.restart_after_power_loss();
    let import_id = primary.stage_import("PUT t c 0");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    primary = primary.restart_after_power_loss();
    assert_eq!(primary.list_rows(), ["a=", "b=", "c="]);
}

#[test]
fn chain_open_across_checkpoint_survives_truncation_and_restart() {
    let options = DatabaseOptions {
        memory_limit_bytes: 16 << 20,
        log_retention_bytes: 0,
        log_retention_time: std::time::Duration::ZERO,
        ..DatabaseOptions::default()
    };
    let primary = Primary::create_with_options(options);
    primary.commit(&format!("COMMIT - {}", generate_puts("early", 1000)));
    let finished_id = primary.stage_import("PUT t counter 1 n 100");
    let import_id = primary.stage_import(&generate_puts("import", 3000));
    primary.commit(&format!("COMMIT - IMPORT {finished_id} 1"));
    primary.commit("COMMIT - INCR t counter n 1");
    primary.take_checkpoint();
    let checkpoint_lsn = primary.database.get_checkpoint_lsn();
    assert!((1..import_id).contains(&primary.database.get_log().get_start_position().lsn));

    primary.submit(&format!("COMMIT - IMPORT {import_id} 1"));
    while primary.run_stages(&[
        Stage::Sequence,
        Stage::Write,
        Stage::Witness,
        Stage::Apply,
        Stage::Publish,
        Stage::Import,
    ]) {}
    assert_eq!(primary.database.get_checkpoint_lsn(), checkpoint_lsn);
    let digest = compute_digest(&primary.database.get_view()).unwrap();

    let primary = primary.restart_after_power_loss();
    let rows = primary.list_rows();
    assert_eq!((rows.len(), rows[0].as_str()), (4001, "counter=101"));
    assert_eq!(
        compute_digest(&primary.database.get_view()).unwrap(),
        digest
    );
}

#[test]
fn requested_view_stops_inside_group() {
    let primary = Primary::create();
    let lsn = primary.database.get_applied_lsn() + 2;
    let mut receiver = primary.database.request_view(lsn).unwrap();
    for _ in 0..4 {
        primary.submit("COMMIT - INCR t a n 1");
    }
    primary.run_until_idle();
    assert_eq!(receiver.try_recv().unwrap().get_lsn(), lsn);
    assert!(primary.database.request_view(lsn).is_err());
}

#[test]
fn checkpoint_request_does_not_repeat_the_error_of_an_earlier_flush() {
    let primary = Primary::create();
    let lsn = primary.commit("COMMIT - PUT t a 0");
    let mut context = Context::from_waker(Waker::noop());
    primary
        .disk
        .set_capacity(Some(primary.disk.get_used_bytes()));
    let failing_request = pin!(primary.database.request_checkpoint());
    primary.run_stages(&[Stage::Apply, Stage::Publish]);
    while let Ok(has_worked) = primary.database.run_stage(Stage::Flush) {
        assert!(has_worked, "the checkpoint fits on a full disk");
    }
    assert!(matches!(
        failing_request.poll(&mut context),
        Poll::Ready(Err(_))
    ));

    primary.disk.set_capacity(None);
    let mut request = pin!(primary.database.request_checkpoint());
    let result = request.as_mut().poll(&mut context);
    assert!(result.is_pending(), "{result:?} precedes the retry");
    primary.run_until_idle();
    assert_eq!(
        request.poll(&mut context).map(Result::unwrap),
        Poll::Ready(lsn)
    );
}

#[test]
fn long_log_is_verified_and_replayed_with_helper_threads() {
    let primary = Primary::create();
    let value = "x".repeat(1_000_000);
    for index in 0..48 {
        primary.commit(&format!(
            "COMMIT - PUT t k{index} 1 s {value} INCR t count n 1"
        ));
    }
    assert_eq!(primary.database.get_checkpoint_lsn(), 0);
    let digest = compute_digest(&primary.database.get_view()).unwrap();
    let primary = primary.restart_after_power_loss();
    assert_eq!(
        compute_digest(&primary.database.get_view()).unwrap(),
        digest
    );
}
