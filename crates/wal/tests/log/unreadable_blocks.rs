//! A block that repeatedly fails with `EIO` gets the verdict that wrong bytes in it would get.

use waybill_vfs::BLOCK_SIZE_BYTES;
use waybill_wal::{LogSalvager, LogScrubber};

use crate::harness::*;

#[test]
fn unreadable_witnessed_frame_or_header_halts_recovery_and_fails_the_scrub() {
    for lsn in (1..=16).step_by(2) {
        let (file_system, mut log) = TestLog::create(0);
        log.commit_groups(8).unwrap();
        let frame = locate_frame(&file_system, lsn);
        for offset in [frame.offset, 0] {
            let disk = file_system.clone_disk();
            disk.make_block_unreadable(&frame.path, offset);
            let message = expect_halt(&disk, get_origin()).to_string();
            let expected = format!("the block at offset {offset} is unreadable");
            assert!(message.contains(&expected), "{message}");
        }

        file_system.make_block_unreadable(&frame.path, frame.offset);
        let mut scrubber = LogScrubber::new(&log.opened.log);
        let error = (0..20)
            .find_map(|_| scrubber.run_step(1 << 20).err())
            .unwrap();
        assert!(error.is_corruption(), "{error}");
        assert!(
            error.to_string().contains(&format!("LSN {lsn}:")),
            "{error}"
        );
    }
}

#[test]
fn unreadable_block_above_the_witness_is_trimmed() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(1)?;
    log.write_frames(&[1000])?;
    let frame = locate_frame(&file_system, 3);
    let disk = file_system.simulate_kill();
    disk.make_block_unreadable(&frame.path, frame.offset);

    let mut recovered = log.recover(&disk);

    assert_eq!(recovered.opened.report.last.lsn, 2);
    recovered.commit_groups(4)?;
    recovered.recover(&disk.simulate_power_loss());
    Ok(())
}

#[test]
fn unreadable_witness_slots_halt_and_lose_no_frame() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(3)?;
    let slot_offsets = [0, BLOCK_SIZE_BYTES as u64];
    for offset in slot_offsets {
        let disk = file_system.clone_disk();
        disk.make_block_unreadable(WITNESS_PATH, offset);
        log.expect_lost_witness_slot(&disk);
    }
    for offset in slot_offsets {
        file_system.make_block_unreadable(WITNESS_PATH, offset);
    }
    expect_halt(&file_system, get_origin());
    Ok(())
}

#[test]
fn salvager_reads_the_frames_around_an_unreadable_block() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(3)?;
    let frame = locate_frame(&file_system, 3);
    file_system.make_block_unreadable(&frame.path, frame.offset);

    let mut salvager = LogSalvager::open(&file_system.to_shared(), DIRECTORY.as_ref())?;
    salvager.set_search_limit(6);

    for (after_lsn, expected_lsn) in [(0, 2), (2, 2), (4, 6)] {
        let batch = salvager.read_after(log.history.get_position(after_lsn))?;
        assert_eq!(batch.get_last().lsn, expected_lsn);
    }
    Ok(())
}
