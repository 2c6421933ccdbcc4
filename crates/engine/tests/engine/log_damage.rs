//! Damage that a running node finds in log that its recovery would read.

use std::path::PathBuf;
use std::time::Duration;

use waybill_engine::{Database, DatabaseOptions, Stage};
use waybill_faultfs::{Fault, FaultFileSystem, Operation};

use crate::harness::{Pending, Primary, create_disk};

const HEADER_OFFSET: u64 = 100;
const FIRST_FRAME_OFFSET: u64 = 4096 + 10;

fn create_primary_with_long_import_timeout() -> Primary {
    Primary::create_with_options(DatabaseOptions {
        import_timeout: Duration::from_secs(1_000_000),
        ..DatabaseOptions::default()
    })
}

fn list_segments(disk: &FaultFileSystem) -> Vec<PathBuf> {
    let paths = disk.list_files().into_keys();
    Vec::from_iter(paths.filter(|path| path.extension() == Some("wal".as_ref())))
}

/// Commits the row `a` until the log has three segments.
fn fill_segments(primary: &Primary) {
    while list_segments(&primary.disk).len() < 3 {
        primary.commit("COMMIT - PUT t a 1 n 1");
    }
}

/// Runs the scrub of `database`, which shares the clock of `primary`, until it reports damage.
fn scrub_until_error(primary: &Primary, database: &Database) {
    primary.clock.advance(1000);
    assert!((0..100).any(|_| {
        primary.clock.advance(1);
        database.run_stage(Stage::Scrub).is_err()
    }));
}

fn report_damage_in_open_segment(primary: &Primary) {
    let path = list_segments(&primary.disk).pop().unwrap();
    primary.disk.flip_bit(path, FIRST_FRAME_OFFSET * 8);
    scrub_until_error(primary, &primary.database);
}

/// Runs one step at a time, and no scrub, until `pending` has its reply.
fn run_until_reply(primary: &Primary, pending: &mut Pending) -> String {
    let stages = Stage::ALL.iter().filter(|&&stage| stage != Stage::Scrub);
    let reply = stages.cycle().take(1000).find_map(|&stage| {
        primary.database.run_stage(stage).unwrap();
        pending.poll_reply()
    });
    reply.expect("the reply is withheld")
}

/// Commits the row `b=2`, and cuts the power at its acknowledgement.
fn commit_and_restart(primary: Primary) -> Primary {
    let reply = run_until_reply(&primary, &mut primary.submit("COMMIT - PUT t b 1 n 2"));
    assert!(reply.parse::<u64>().is_ok(), "{reply}");
    primary.restart_after_power_loss()
}

#[test]
fn commit_is_acknowledged_only_after_a_checkpoint_past_the_damage() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 1 n 1");

    report_damage_in_open_segment(&primary);

    assert_eq!(commit_and_restart(primary).list_rows(), ["a=1", "b=2"]);
}

#[test]
fn commit_that_is_durable_at_the_report_is_withheld_too() {
    let primary = Primary::create();
    let mut pending = primary.submit("COMMIT - PUT t a 1 n 1");
    primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Witness, Stage::Apply]);

    report_damage_in_open_segment(&primary);

    run_until_reply(&primary, &mut pending);
    assert_eq!(primary.restart_after_power_loss().list_rows(), ["a=1"]);
}

#[test]
fn import_that_pins_the_damage_is_aborted() {
    let primary = create_primary_with_long_import_timeout();
    let import_id = primary.stage_import("PUT t a 1 n 1");
    primary.take_checkpoint();

    report_damage_in_open_segment(&primary);

    let mut pending = primary.submit("COMMIT - PUT t c 1 n 3");
    run_until_reply(&primary, &mut pending);
    let mut pending = primary.submit(&format!("IMPORT.PART {import_id} 1 PUT t a 0"));
    let reply = run_until_reply(&primary, &mut pending);
    assert!(reply.contains("damaged log"), "{reply}");
    assert_eq!(commit_and_restart(primary).list_rows(), ["b=2", "c=3"]);
}

#[test]
fn import_that_begins_after_the_damaged_segment_stays_open() {
    let primary = create_primary_with_long_import_timeout();
    let path = list_segments(&primary.disk).pop().unwrap();
    fill_segments(&primary);
    primary.stage_import("PUT t c 1 n 3");
    primary.disk.flip_bit(path, FIRST_FRAME_OFFSET * 8);

    scrub_until_error(&primary, &primary.database);

    run_until_reply(&primary, &mut primary.submit("COMMIT - PUT t c 0"));
    assert_eq!(primary.database.get_open_import_count(), 1);
    assert_eq!(primary.restart_after_power_loss().list_rows().len(), 2);
}

#[test]
fn damaged_header_is_rewritten_in_any_segment() {
    for is_open_segment in [false, true] {
        let primary = Primary::create();
        fill_segments(&primary);
        primary.take_checkpoint();
        let paths = list_segments(&primary.disk);
        let index = if is_open_segment { paths.len() - 1 } else { 0 };
        primary.disk.flip_bit(&paths[index], HEADER_OFFSET * 8);

        scrub_until_error(&primary, &primary.database);

        assert_eq!(commit_and_restart(primary).list_rows().len(), 2);
    }
}

#[test]
fn segment_with_an_unwritable_header_is_removed() {
    let primary = Primary::create();
    fill_segments(&primary);
    primary.take_checkpoint();
    let paths = list_segments(&primary.disk);
    primary.disk.flip_bit(&paths[1], HEADER_OFFSET * 8);
    let fault = Fault::new(Operation::Write, paths[1].to_str().unwrap());
    (primary.disk).inject_fault(fault.with_failure_count(u64::MAX));

    scrub_until_error(&primary, &primary.database);

    let primary = commit_and_restart(primary);
    assert_eq!(primary.list_rows(), ["a=1", "b=2"]);
    assert_eq!(list_segments(&primary.disk)[0], paths[2]);
}

#[test]
fn damage_before_the_checkpoint_delays_no_reply() {
    let primary = Primary::create();
    fill_segments(&primary);
    primary.take_checkpoint();
    let path = &list_segments(&primary.disk)[0];
    primary.disk.flip_bit(path, FIRST_FRAME_OFFSET * 8);

    scrub_until_error(&primary, &primary.database);

    let mut pending = primary.submit("COMMIT - PUT t b 0");
    primary.run_stages(&Stage::ALL[..6]);
    assert!(pending.poll_reply().is_some());
}

#[test]
fn scrub_finds_damage_after_a_damaged_segment() {
    let primary = Primary::create();
    fill_segments(&primary);
    primary.take_checkpoint();
    primary.commit("COMMIT - PUT t a 1 n 1");
    let paths = list_segments(&primary.disk);
    for path in [&paths[0], &paths[2]] {
        primary.disk.flip_bit(path, FIRST_FRAME_OFFSET * 8);
    }

    for _ in 0..2 {
        scrub_until_error(&primary, &primary.database);
    }

    assert_eq!(commit_and_restart(primary).list_rows(), ["a=1", "b=2"]);
}

#[test]
fn full_disk_withholds_the_reply_and_does_not_stop_the_node() {
    let primary = Primary::create();
    let mut pending = primary.submit("COMMIT - PUT t a 1 n 1");
    primary.run_stages(&[Stage::Sequence, Stage::Write, Stage::Witness, Stage::Apply]);
    for path in primary.disk.list_files().into_keys() {
        if path.extension() == Some("spare".as_ref()) {
            primary.disk.to_shared().remove_file(&path).unwrap();
        }
    }
    (primary.disk).set_capacity(Some(primary.disk.get_used_bytes()));

    report_damage_in_open_segment(&primary);

    for &stage in Stage::ALL.iter().cycle().take(200) {
        let _ = primary.database.run_stage(stage);
    }
    assert!(primary.database.subscribe_failure().borrow().is_none());
    assert_eq!(pending.poll_reply(), None);
    primary.disk.set_capacity(None);
    run_until_reply(&primary, &mut pending);
    assert_eq!(primary.restart_after_power_loss().list_rows(), ["a=1"]);
}

#[test]
fn synchronous_follower_withholds_acknowledgements_during_its_checkpoint_past_the_damage() {
    let primary = Primary::create();
    let commit_lsn = primary.commit("COMMIT - PUT t a 0");
    let disk = create_disk();
    let follower = primary.open_follower(&disk);
    follower.set_awaited_by_primary(true);
    let mut cursor = primary.database.get_log().open_cursor(0).unwrap().unwrap();
    follower.append_frames(cursor.read_batch(1 << 20).unwrap());
    let run_stages = |stages: &[Stage]| {
        for &stage in stages.iter().cycle().take(100) {
            follower.run_stage(stage).unwrap();
        }
    };
    run_stages(&Stage::ALL[..6]);
    disk.flip_bit(list_segments(&disk).pop().unwrap(), FIRST_FRAME_OFFSET * 8);

    scrub_until_error(&primary, &follower);

    run_stages(&[Stage::Write, Stage::Maintain, Stage::Apply, Stage::Publish]);
    assert!(follower.must_withhold_acknowledgements());
    run_stages(&[Stage::Flush, Stage::Maintain]);
    assert!(!follower.must_withhold_acknowledgements());
    let restarted = primary.open_follower(&disk.simulate_power_loss());
    assert_eq!(restarted.get_view().get_lsn(), commit_lsn);
}

#[test]
fn report_ends_once_the_scrub_has_verified_its_segment() {
    let primary = Primary::create();
    fill_segments(&primary);
    let paths = list_segments(&primary.disk);
    let flip_bit = |index: usize| primary.disk.flip_bit(&paths[index], 4100 * 8);
    let scrub_and_get_report = || {
        for _ in 0..100 {
            primary.clock.advance(3600);
            drop(primary.database.run_stage(Stage::Scrub));
        }
        (primary.database.get_corruption()).map(|error| error.to_string())
    };
    let names_segment = |report: Option<String>, index: usize| {
        report.is_some_and(|text| text.contains(paths[index].to_str().unwrap()))
    };
    (0..2).for_each(flip_bit);
    assert!(names_segment(scrub_and_get_report(), 0));

    // The device returns the right bytes again.
    flip_bit(0);
    assert!(names_segment(scrub_and_get_report(), 1));
    flip_bit(1);
    assert_eq!(scrub_and_get_report(), None);
}
