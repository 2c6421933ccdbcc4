//! Groups and witnesses that are in flight together, and finish in any order.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_faultfs::{Fault, Operation};
use waybill_wal::{FinishedWrite, MAX_WRITES_IN_FLIGHT, PendingWrite, SyncedGroup};

use crate::harness::*;

fn begin_group(log: &mut TestLog, payload_length: usize) -> Result<Option<PendingWrite>> {
    let batches = [build_batch(log.history.get_last(), &[payload_length])];
    if !log.opened.writer.can_begin_group(&batches) {
        return Ok(None);
    }
    log.history.extend(&batches[0]);
    log.opened.writer.begin_group(&batches).map(Some)
}

fn remove_random<T>(list: &mut Vec<T>, random: &mut SmallRng) -> Option<T> {
    (!list.is_empty()).then(|| list.remove(random.random_range(0..list.len())))
}

/// Takes random steps of both writers. Returns the most witnesses that were in flight.
fn run_random_steps(log: &mut TestLog, random: &mut SmallRng) -> Result<usize> {
    let mut pending: [Vec<PendingWrite>; 2] = Default::default();
    let mut finished: [Vec<FinishedWrite>; 2] = Default::default();
    let mut synced: Vec<SyncedGroup> = Vec::new();
    let mut max_count = 0;
    for _ in 0..300 {
        let writer_index = usize::from(random.random_ratio(1, 4));
        match random.random_range(0..4) {
            0 => pending[0].extend(begin_group(log, random.random_range(1..5000))?),
            1 if log.opened.witness.can_begin_record() => {
                pending[1].extend(
                    log.opened
                        .witness
                        .begin_record(std::mem::take(&mut synced), 0)?,
                );
            }
            2 => finished[writer_index]
                .extend(remove_random(&mut pending[writer_index], random).map(PendingWrite::run)),
            _ => match (
                remove_random(&mut finished[writer_index], random),
                writer_index,
            ) {
                (Some(write), 0) => synced.extend(log.opened.writer.finish_group(write)?),
                (Some(write), _) => drop(log.opened.witness.finish_record(write)?),
                (None, _) => {}
            },
        }
        max_count = max_count.max(pending[1].len() + finished[1].len());
    }
    Ok(max_count)
}

#[test]
fn power_loss_among_overlapping_writes_keeps_witnessed_frames() {
    let mut max_count = 0;
    for seed in 0..500 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mut file_system, mut log) = TestLog::create(seed);
        for _ in 0..3 {
            file_system.fail_from_step(file_system.get_step_count() + random.random_range(0..200));
            max_count = max_count.max(run_random_steps(&mut log, &mut random).unwrap_or(0));
            file_system = file_system.simulate_power_loss();
            let durable = log.opened.log.get_durable_position();
            log = log.recover(&file_system);
            assert!(
                log.opened.report.witnessed.lsn >= durable.lsn,
                "seed={seed}"
            );
        }
    }
    assert_eq!(max_count, MAX_WRITES_IN_FLIGHT);
}

#[test]
fn group_counts_as_synced_only_after_the_earlier_ones() -> Result {
    for is_first_failing in [false, true] {
        let (file_system, mut log) = TestLog::create(0);
        let first = begin_group(&mut log, 10)?.unwrap();
        let second = begin_group(&mut log, 10)?.unwrap();
        assert!(log.opened.writer.finish_group(second.run())?.is_empty());
        if is_first_failing {
            file_system.inject_fault(Fault::new(Operation::SyncFile, ""));
        }
        let groups = log.opened.writer.finish_group(first.run());
        assert_eq!(
            groups.ok().map(|groups| groups.len()),
            (!is_first_failing).then_some(2)
        );
        assert_eq!(begin_group(&mut log, 10).is_err(), is_first_failing);
    }
    Ok(())
}

#[test]
fn destroyed_blocks_of_all_witnesses_in_flight_halt_and_name_the_acknowledged_lsn() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    for count in [4, 2, 4, 1, 3, 4] {
        let acknowledged = log.opened.log.get_durable_position();
        let before = file_system.read_file(WITNESS_PATH).unwrap();
        let mut writes = Vec::new();
        for _ in 0..count {
            let group = log.write_frames(&[10])?;
            writes.push(
                log.opened
                    .witness
                    .begin_record(vec![group], 0)?
                    .unwrap()
                    .run(),
            );
        }
        let after = file_system.read_file(WITNESS_PATH).unwrap();
        let crashed = file_system.clone_disk();
        for offset in (0..after.len()).step_by(4096) {
            if before[offset..][..4096] != after[offset..][..4096] {
                overwrite_file(
                    &crashed,
                    WITNESS_PATH.as_ref(),
                    offset as u64,
                    &[0xff; 4096],
                );
            }
        }
        let message = log.expect_lost_witness_slot(&crashed);
        let expected = format!("durable beyond LSN {},", acknowledged.lsn);
        assert!(message.contains(&expected), "{message}");
        assert_eq!(
            open_salvager(&crashed).get_min_durable_position(),
            Some(acknowledged)
        );
        for write in writes {
            log.opened.witness.finish_record(write)?;
        }
    }
    Ok(())
}

#[test]
fn witness_that_has_lost_a_lane_halts() -> Result {
    let (original, mut log) = TestLog::create(0);
    log.commit_groups(1)?;
    let [shortened, zeroed] = [(); 2].map(|()| original.clone_disk());
    cut_file(&shortened, WITNESS_PATH.as_ref(), 8192);
    overwrite_file(&zeroed, WITNESS_PATH.as_ref(), 8192, &[0; 8192]);
    for (file_system, expected) in [
        (shortened, "8192 bytes instead of 32768"),
        (zeroed, "lane 1"),
    ] {
        let error = expect_halt(&file_system, get_origin());
        assert!(error.to_string().contains(expected), "{error}");
    }
    Ok(())
}
