//! `TABLE.EXPIRE`.

use waybill_engine::Stage;

use crate::harness::{Primary, generate_puts};

/// The rows of an earlier primary expire up to this much later.
const RESTART_DELAY_S: u64 = 5;

#[test]
fn age_is_that_of_the_last_write_also_after_a_restart() {
    for has_checkpoint in [false, true] {
        let primary = Primary::create();
        let text = "x".repeat(300);
        primary.commit(&format!("COMMIT - PUT t a 1 n 1 PUT t b 2 n 1 s {text}"));
        primary.clock.advance(100);
        primary.commit("COMMIT - INCR t b n 1");
        if has_checkpoint {
            primary.take_checkpoint();
        }
        primary.clock.advance(50);
        primary.commit("COMMIT - DELETE t c");
        let primary = primary.restart_after_power_loss();
        primary.clock.advance(RESTART_DELAY_S);
        primary.commit("TABLE.EXPIRE - t AGE 151s");
        assert_eq!(primary.list_rows().len(), 2);
        let lsn = primary.commit("TABLE.EXPIRE first t AGE 150s");
        primary.take_checkpoint();
        let primary = primary.restart_after_power_loss();
        primary.clock.advance(100);
        assert_eq!(primary.commit("TABLE.EXPIRE first t AGE 150s"), lsn);
        assert_eq!(primary.list_rows(), [format!("b=2,{text}")]);
        primary.commit("TABLE.EXPIRE second t AGE 150s");
        assert!(primary.list_rows().is_empty());
    }
}

#[test]
fn wall_time_between_primaries_makes_no_row_older() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 1 n 1");
    // To the next process, this is a step of the wall clock.
    primary.clock.advance(7200);
    let primary = primary.restart_after_power_loss();
    primary.commit("TABLE.EXPIRE - t AGE 1h");
    assert_eq!(primary.list_rows(), ["a=1"]);
    primary.clock.advance(3600);
    primary.commit("TABLE.EXPIRE - t AGE 1h");
    assert!(primary.list_rows().is_empty());
}

#[test]
fn stall_ages_rows_but_not_commit_ids() {
    let primary = Primary::create();
    let lsn = primary.commit("COMMIT first PUT t old 1 n 1");
    for _ in 0..720 {
        primary.clock.advance(5);
        drop(primary.submit("COMMIT - INCR t young n 1"));
        primary.run_stages(&[Stage::Sequence]);
    }
    primary.run_until_idle();
    primary.commit("TABLE.EXPIRE - t AGE 1h");
    assert_eq!(primary.list_rows(), ["young=720"]);
    primary.commit("TABLE.EXPIRE - t AGE 1s");
    assert_eq!(primary.commit("COMMIT first PUT t old 1 n 1"), lsn);
    assert_eq!(primary.list_rows(), ["young=720"]);
}

#[test]
fn row_of_a_stalled_commit_ages_from_the_end_of_the_stall() {
    for is_import in [false, true] {
        for has_restart in [false, true] {
            let mut primary = Primary::create();
            primary.commit("COMMIT - PUT t old 0");
            let operations = match is_import {
                true => format!("IMPORT {} 1", primary.stage_import("PUT t young 0")),
                false => "PUT t young 0".into(),
            };
            drop(primary.submit(&format!("COMMIT - {operations}")));
            primary.run_stages(&[Stage::Sequence]);
            primary.clock.advance(3600);
            primary.run_until_idle();
            primary.clock.advance(59);
            if has_restart {
                primary.commit("COMMIT - DELETE t absent");
                primary = primary.restart_after_power_loss();
                primary.clock.advance(RESTART_DELAY_S);
            }
            primary.commit("TABLE.EXPIRE - t AGE 60s");
            assert_eq!(primary.list_rows(), ["young="]);
            primary.clock.advance(1);
            primary.commit("TABLE.EXPIRE - t AGE 60s");
            assert!(primary.list_rows().is_empty());
        }
    }
}

#[test]
fn commit_wait_under_5_seconds_does_not_count_toward_row_age() {
    for restart_count in 0..3 {
        let mut primary = Primary::create();
        drop(primary.submit("COMMIT - PUT t young 0"));
        primary.run_stages(&[Stage::Sequence]);
        primary.clock.advance(4);
        assert!(primary.list_rows().is_empty());
        primary.run_until_idle();
        assert_eq!(primary.list_rows(), ["young="]);
        for _ in 0..restart_count {
            primary.commit("COMMIT - DELETE t absent");
            primary = primary.restart_after_power_loss();
        }
        for age_s in 0..3 {
            primary.commit("TABLE.EXPIRE - t AGE 3s");
            assert_eq!(
                primary.list_rows(),
                ["young="],
                "AGE 3s deleted a row that was readable for {age_s} s"
            );
            primary.clock.advance(1);
        }
        primary.commit("TABLE.EXPIRE - t AGE 3s");
        assert!(primary.list_rows().is_empty());
    }
}

#[test]
fn expiry_keeps_the_row_of_a_commit_that_has_waited_for_under_5_seconds() {
    let primary = Primary::create();
    for command in ["COMMIT - PUT t a 0", "TABLE.EXPIRE - t AGE 1s"] {
        drop(primary.submit(command));
        primary.run_stages(&[Stage::Sequence]);
        primary.clock.advance(2);
    }
    primary.run_until_idle();
    assert_eq!(primary.list_rows(), ["a="]);
}

#[test]
fn expiry_keeps_the_row_of_a_commit_that_is_still_stalled() {
    let primary = Primary::create();
    for command in ["COMMIT - PUT t a 0", "TABLE.EXPIRE - t AGE 7s"] {
        drop(primary.submit(command));
        primary.run_stages(&[Stage::Sequence]);
        primary.clock.advance(8);
    }
    primary.run_until_idle();
    assert_eq!(primary.list_rows(), ["a="]);
}

#[test]
fn prefetched_commit_sees_expiry_and_merging_import_in_commit_order() {
    for (is_import_first, expected) in [(true, ["a=6,new", "b=1"]), (false, ["a=1,new", "b=8"])] {
        let primary = Primary::create();
        let lsn = primary.commit("COMMIT - PUT t a 1 n 5 PUT t b 1 n 5 PUT t c 1 n 5");
        let import_id =
            primary.stage_import("MERGE t a 1 s new PUTIFABSENT t b 1 n 7 MERGE t c 1 s new");
        let prefetched = primary.prepare("COMMIT - INCR t a n 1 INCR t b n 1");
        let mut commands = [
            format!("TABLE.EXPIRE - t BEFORE {}", lsn + 1),
            format!("COMMIT - IMPORT {import_id} 1"),
        ];
        commands.rotate_left(is_import_first.into());
        for command in &commands {
            drop(primary.submit(command));
            primary.run_stages(&[Stage::Sequence]);
        }
        primary.finish(prefetched);
        let rows = primary.list_rows();
        assert_eq!(rows[..2], expected);
        assert_eq!(rows[2], if is_import_first { "c=5,new" } else { "c=new" });
    }
}

#[test]
fn rows_of_an_import_do_not_age_before_its_commit() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 1 n 1");
    let import_id = primary.stage_import("PUT t b 1 n 2");
    let lsn = primary.commit("COMMIT - DELETE t c");
    primary.clock.advance(30);
    let reply = primary.execute(&format!("TABLE.EXPIRE - t BEFORE {lsn}"));
    assert!(reply.starts_with("TRYAGAIN the open import"), "{reply}");
    primary.commit("TABLE.EXPIRE - t AGE 10s");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    primary.commit("TABLE.EXPIRE - t AGE 10s");
    assert_eq!(primary.list_rows(), ["b=2"]);
}

#[test]
fn table_can_have_the_name_of_the_keyword_after() {
    let primary = Primary::create();
    primary.commit("TABLE.CREATE after n INT");
    primary.commit("TABLE.EXPIRE - after AGE 1h");
    primary.commit("TABLE.EXPIRE id AFTER 0 after BEFORE 1");
}

#[test]
fn invalid_expiry_deletes_nothing() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 1 n 1");
    for (arguments, expected) in [
        ("- t AGE 0", "ERR AGE must be a duration with a unit"),
        ("- t AGE -1s", "ERR AGE must be a duration with a unit"),
        ("- t BEFORE 1000", "ERR BEFORE 1000 is above the next LSN"),
        ("- u AGE 0s", "ERR no such table"),
        (
            "t AGE 0s",
            "ERR expected AGE, BEFORE or COLUMN after the id",
        ),
    ] {
        let reply = primary.execute(&format!("TABLE.EXPIRE {arguments}"));
        assert!(reply.starts_with(expected), "{reply}");
    }
    assert_eq!(primary.list_rows(), ["a=1"]);
}

#[test]
fn patch_finds_the_row_that_a_merge_completed_before_its_base_was_purged() {
    let primary = Primary::create();
    let write_run = |prefix: &str, row_count| {
        primary.commit(&format!("COMMIT - {}", generate_puts(prefix, row_count)));
        primary.take_checkpoint();
    };
    let text = "x".repeat(2000);
    let base_lsn = primary.commit(&format!("COMMIT - PUT t a 2 n 0 s {text}"));
    // A long run keeps the base out of the merge across the marker.
    for index in 0..64 {
        primary.commit(&format!(
            "COMMIT - {}",
            generate_puts(&format!("long{index}/"), 900)
        ));
    }
    primary.take_checkpoint();
    let patch_lsn = primary.commit("COMMIT - INCR t a n 1");
    primary.take_checkpoint();
    primary.commit(&format!("TABLE.EXPIRE - t BEFORE {base_lsn}"));
    let import_id = primary.stage_import("PUTIFABSENT t a 0");
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    (0..16).for_each(|index| write_run(&format!("short{index}/"), 1));
    primary.commit(&format!("TABLE.EXPIRE - t BEFORE {patch_lsn}"));
    primary.take_checkpoint();
    primary.commit("COMMIT - INCR t a n 1");

    let primary = primary.restart_after_power_loss();
    primary.commit(&format!("COMMIT - REQUIRE t a s EQ {text} INCR t a n 1"));
    assert_eq!(primary.list_rows()[0], format!("a=3,{text}"));
}
