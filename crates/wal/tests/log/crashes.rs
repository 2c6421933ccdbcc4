//! Power loss, kills and I/O errors at every step never lose a witnessed frame.

use std::io::ErrorKind;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_faultfs::{Fault, FaultFileSystem, Operation, Survival};
use waybill_vfs::FileSystem;
use waybill_wal::{LogPosition, create_log};

use crate::harness::*;

/// Rotates, overlaps groups with the witness, truncates and recycles.
fn run_workload(log: &mut TestLog) -> Result {
    for round in 0..4 {
        let first = log.write_frames(&[100, 3000, 5000])?;
        let second = log.write_frames(&[1, 700])?;
        log.opened.witness.record(&[first])?;
        let third = log.write_frames(&[9000, 6000 * round])?;
        let position = log.opened.witness.record(&[second, third])?;
        if round == 0 {
            log.opened
                .log
                .prepare_segment(waybill_wal::SpareSpace::ZeroFilled)?;
        }
        log.opened.log.truncate(position.lsn - 3, 10_000)?;
    }
    Ok(())
}

/// Runs the workload once for each of its I/O steps, failing from that step on.
fn crash_at_every_step(seed: u64, mut check: impl FnMut(&FaultFileSystem, &TestLog)) {
    for step_index in 0.. {
        let (file_system, mut log) = TestLog::create(seed * 1000 + step_index);
        file_system.fail_from_step(file_system.get_step_count() + step_index);
        let result = run_workload(&mut log);
        check(&file_system, &log);
        if result.is_ok() {
            assert!(step_index > 100, "the workload has only {step_index} steps");
            return;
        }
    }
}

#[test]
fn power_loss_at_every_step_keeps_witnessed_frames() {
    crash_at_every_step(1, |file_system, log| {
        for _ in 0..12 {
            let file_system = file_system.simulate_power_loss();
            let mut recovered = log.recover(&file_system);
            recovered.commit_groups(1).unwrap();
            recovered.recover(&file_system.simulate_power_loss());
        }
    });
}

#[test]
fn frames_exposed_after_kill_at_every_step_survive_power_loss() {
    crash_at_every_step(2, |file_system, log| {
        let file_system = file_system.simulate_kill();
        let recovered = log.recover(&file_system);
        recovered.recover(&file_system.simulate_power_loss_with(Survival::Nothing));
        recovered.recover(&file_system.simulate_power_loss());
    });
}

#[test]
fn crash_at_every_step_of_recovery_keeps_witnessed_frames() {
    crash_at_every_step(3, |file_system, log| {
        for crashed in [
            file_system.simulate_kill(),
            file_system.simulate_power_loss(),
        ] {
            for step_index in 0.. {
                let file_system = crashed.clone_disk();
                file_system.fail_from_step(step_index);
                match open_tiny_log(&file_system, log.opened.log.get_start_position()) {
                    Ok(_) => break,
                    Err(error) => assert!(!error.is_corruption(), "{error}"),
                }
                log.recover(&file_system.simulate_power_loss());
            }
        }
    });
}

#[test]
fn creation_interrupted_at_every_step_is_complete_or_repeatable() -> Result {
    let directory = Path::new(DIRECTORY);
    let start = LogPosition {
        lsn: 41,
        checksum: 7,
    };
    let create = |file_system: &FaultFileSystem| {
        create_log(&file_system.to_shared(), directory, DATABASE_ID, start)
    };
    for step_index in 0.. {
        let original = FaultFileSystem::with_seed(step_index);
        original.fail_from_step(step_index);
        let is_created = create(&original).is_ok();
        for _ in 0..20 {
            let file_system = original.simulate_power_loss();
            if !file_system.exists(WITNESS_PATH.as_ref()).unwrap() {
                assert!(!is_created);
                create(&file_system)?;
            }
            let log = open_tiny_log(&file_system, start)?.log;
            assert_eq!(
                (log.get_start_position(), log.get_durable_position()),
                (start, start)
            );
        }
        if is_created {
            break;
        }
    }
    Ok(())
}

#[test]
fn failed_sync_with_readable_pages_loses_no_later_acknowledged_frame() -> Result {
    for operation in [
        Operation::SyncFile,
        Operation::SyncDirectory,
        Operation::Write,
    ] {
        for skip_count in 0.. {
            let (file_system, mut log) = TestLog::create(skip_count);
            file_system.inject_fault(Fault::new(operation, "").with_skip_count(skip_count));
            if run_workload(&mut log).is_ok() {
                assert_eq!(file_system.get_injected_failure_count(), 0);
                break;
            }
            let file_system = file_system.simulate_kill();
            let mut recovered = log.recover(&file_system);
            recovered.commit_groups(2)?;
            recovered.recover(&file_system.simulate_power_loss_with(Survival::Nothing));
        }
    }
    Ok(())
}

#[test]
fn writers_never_retry_after_a_failed_sync() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    let groups = [log.write_frames(&[10])?];
    file_system.inject_fault(Fault::new(Operation::SyncFile, "").with_failure_count(2));
    assert!(log.write_frames(&[10]).is_err());
    assert!(log.opened.witness.record(&groups).is_err());

    let step_count = file_system.get_step_count();
    assert!(log.write_frames(&[10]).is_err());
    assert!(log.opened.witness.record(&groups).is_err());
    assert_eq!(file_system.get_step_count(), step_count);
    assert_eq!(log.opened.log.get_durable_position(), get_origin());
    Ok(())
}

#[test]
fn witness_never_regresses_after_its_failed_sync_and_a_second_crash() -> Result {
    for seed in 0..200 {
        let (file_system, mut log) = TestLog::create(seed);
        log.commit_groups(2 + seed as usize % 2)?;
        file_system.inject_fault(Fault::new(Operation::SyncFile, WITNESS_PATH));
        assert!(log.commit_groups(1).is_err());

        let file_system = file_system.simulate_kill();
        let mut recovered = log.recover(&file_system);
        let exposed = recovered.opened.report.last;
        file_system.inject_fault(Fault::new(Operation::Write, WITNESS_PATH));
        assert!(recovered.commit_groups(1).is_err());

        let recovered = recovered.recover(&file_system.simulate_power_loss());
        assert!(
            recovered.opened.report.witnessed.lsn >= exposed.lsn,
            "seed={seed}"
        );
    }
    Ok(())
}

#[test]
fn witness_write_that_destroys_its_whole_block_halts_and_names_the_previous_lsn() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    for _ in 0..4 {
        let acknowledged = log.opened.log.get_durable_position();
        let before = file_system.read_file(WITNESS_PATH).unwrap();
        log.commit_groups(1)?;
        let after = file_system.read_file(WITNESS_PATH).unwrap();
        let block_offset = if before[..4096] == after[..4096] {
            4096
        } else {
            0
        };
        let crashed = file_system.clone_disk();
        overwrite_file(&crashed, WITNESS_PATH.as_ref(), block_offset, &[0xff; 4096]);
        let message = log.expect_lost_witness_slot(&crashed);
        let expected = format!("durable beyond LSN {},", acknowledged.lsn);
        assert!(message.contains(&expected), "{message}");
        assert_eq!(
            open_salvager(&crashed).get_min_durable_position(),
            Some(acknowledged)
        );
    }
    Ok(())
}

#[test]
fn witness_write_that_is_torn_at_any_byte_needs_no_repair() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(2)?;
    let before = file_system.read_file(WITNESS_PATH).unwrap();
    let old_position = log.opened.log.get_durable_position();
    log.commit_groups(1)?;
    let new_position = log.opened.log.get_durable_position();
    let after = file_system.read_file(WITNESS_PATH).unwrap();
    assert!(before[..4096] != after[..4096], "block 0 is unchanged");
    for tear_offset in 0..4096 {
        for lost_range in [0..tear_offset, tear_offset..4096] {
            let (crashed, offset) = (file_system.clone_disk(), lost_range.start as u64);
            overwrite_file(&crashed, WITNESS_PATH.as_ref(), offset, &before[lost_range]);
            let witnessed = log.recover(&crashed).opened.report.witnessed;
            assert!(
                [old_position, new_position].contains(&witnessed),
                "tear_offset={tear_offset} witnessed={witnessed:?}"
            );
        }
    }
    Ok(())
}

#[test]
fn first_acknowledgement_in_new_segment_survives_loss_of_unsynced_directory_changes() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(4)?;
    assert_eq!(list_segments(&file_system).len(), 2);
    let recovered = log.recover(&file_system.simulate_power_loss_with(Survival::Nothing));
    assert_eq!(recovered.opened.report.witnessed.lsn, 8);
    Ok(())
}

#[test]
fn full_disk_in_frame_or_rotation_needs_no_manual_repair() -> Result {
    for free_block_count in 0..16 {
        let (file_system, mut log) = TestLog::create(free_block_count);
        file_system.set_capacity(Some(file_system.get_used_bytes() + free_block_count * 4096));
        let error = run_workload(&mut log).unwrap_err();
        assert_eq!(error.get_io_kind(), Some(ErrorKind::StorageFull));

        let file_system = file_system.simulate_kill();
        if let Err(error) = open_tiny_log(&file_system, log.opened.log.get_start_position()) {
            assert_eq!(error.get_io_kind(), Some(ErrorKind::StorageFull));
        }
        file_system.set_capacity(None);
        let mut recovered = log.recover(&file_system);
        run_workload(&mut recovered)?;
        recovered.recover(&file_system.simulate_power_loss());
    }
    Ok(())
}

#[test]
fn frames_are_invisible_until_the_witness_sync_returns() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    let groups = [log.write_frames(&[10])?];
    let reader = log.opened.log.clone();
    let mut cursor = reader.open_cursor(0)?.unwrap();
    let hold = file_system.hold_syncs(WITNESS_PATH);
    thread::scope(|scope| {
        let recording = scope.spawn(|| log.opened.witness.record(&groups));
        assert!(hold.wait_until_blocked(Duration::from_secs(60)));
        assert_eq!(reader.get_durable_position(), get_origin());
        assert_eq!(reader.find_position(1)?, None);
        assert!(cursor.read_batch(1000).unwrap().is_empty());
        drop(hold);
        recording.join().unwrap()
    })?;
    assert_eq!(cursor.read_batch(1000).unwrap(), groups[0].get_batches()[0]);
    Ok(())
}

#[test]
fn repeated_random_crashes_keep_witnessed_frames() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut file_system, mut log) = TestLog::create(seed);
        for _ in 0..10 {
            file_system.fail_from_step(file_system.get_step_count() + random.random_range(0..120));
            let skip_count = random.random_range(0..60);
            file_system
                .inject_fault(Fault::new(Operation::SyncFile, "").with_skip_count(skip_count));
            while run_workload(&mut log).is_ok() {}
            file_system = if random.random() {
                file_system.simulate_kill()
            } else {
                file_system.simulate_power_loss()
            };
            log = log.recover(&file_system);
        }
    }
}
