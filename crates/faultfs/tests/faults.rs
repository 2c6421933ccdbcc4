//! Checks the fault controls other than power loss.

mod common;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::thread;
use std::time::Duration;

use common::create_synced_file;
use waybill_faultfs::{Fault, FaultFileSystem, Operation, Survival};
use waybill_vfs::{AlignedBuffer, FileSystem, OpenMode};

const TIMEOUT: Duration = Duration::from_secs(30);

fn read_durable(file_system: &FaultFileSystem, path: &str) -> io::Result<Vec<u8>> {
    let snapshot = file_system.clone_disk();
    (snapshot.simulate_power_loss_with(Survival::Nothing)).read_file(path)
}

#[test]
fn failed_sync_never_writes_its_pages_until_they_are_rewritten() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/f", b"")?;
    file.write_all_at(&[1; 8192], 0)?;
    file_system.inject_fault(Fault::new(Operation::SyncFile, "/f"));
    assert!(file.sync_data().is_err());

    let restarted = file_system.simulate_kill();
    let file = restarted.open(Path::new("/f"), OpenMode::Write)?;
    file.sync_data()?;
    assert_eq!(restarted.read_file("/f")?, [1; 8192]);
    assert_eq!(read_durable(&restarted, "/f")?, [0; 8192]);

    file.write_all_at(&[1; 4096], 4096)?;
    file.sync_data()?;
    let expected = [[0; 4096], [1; 4096]].concat();
    assert_eq!(read_durable(&restarted, "/f")?, expected);
    Ok(())
}

#[test]
fn flipped_bit_survives_sync_and_power_loss() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/f", &[0; 5000])?;
    file.write_all_at(&[0; 100], 4090)?;
    let snapshot = file_system.clone_disk();
    file_system.flip_bit("/f", 4500 * 8 + 2);

    let mut expected = [0; 5000];
    assert_eq!(snapshot.read_file("/f")?, expected);
    expected[4500] = 4;
    assert_eq!(file_system.read_file("/f")?, expected);
    assert_eq!(read_durable(&file_system, "/f")?, expected);
    file.sync_data()?;
    assert_eq!(read_durable(&file_system, "/f")?, expected);
    Ok(())
}

fn run_every_operation(file_system: &FaultFileSystem) -> io::Result<()> {
    file_system.create_directory(Path::new("/d"))?;
    create_synced_file(file_system, "/d/a", b"data")?.set_length(2)?;
    file_system.rename(Path::new("/d/a"), Path::new("/d/b"))?;
    (file_system.open(Path::new("/d/b"), OpenMode::Read)?).read_exact_at(&mut [0], 0)?;
    file_system.remove_directory(Path::new("/d"))
}

#[test]
fn every_operation_can_fail() -> io::Result<()> {
    use Operation::*;
    for operation in [
        Open,
        Create,
        Read,
        Write,
        SetLength,
        SyncFile,
        SyncDirectory,
        Rename,
        Remove,
        List,
    ] {
        let file_system = FaultFileSystem::with_seed(0);
        file_system.inject_fault(Fault::new(operation, "/other"));
        run_every_operation(&file_system)?;
        file_system.inject_fault(Fault::new(operation, "/d"));
        assert!(run_every_operation(&file_system).is_err(), "{operation:?}");
        assert_eq!(file_system.get_injected_failure_count(), 1);
        run_every_operation(&file_system)?;
    }
    Ok(())
}

#[test]
fn fault_counts_select_operations() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/f", b"1")?;
    let fault = Fault::new(Operation::Read, "");
    file_system.inject_fault(fault.with_skip_count(1).with_failure_count(2));
    let results = [(); 4].map(|()| file.read_exact_at(&mut [0], 0).is_ok());
    assert_eq!(results, [true, false, false, true]);
    Ok(())
}

#[test]
fn failed_write_stores_any_prefix() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/f", b"")?;
    file_system.inject_fault(Fault::new(Operation::Write, "").with_failure_count(u64::MAX));
    let mut is_length_seen = [false; 4];
    for _ in 0..100 {
        file.set_length(0)?;
        assert!(file.write_all_at(b"abc", 0).is_err());
        let bytes = file_system.read_file("/f")?;
        assert!(b"abc".starts_with(&bytes));
        is_length_seen[bytes.len()] = true;
    }
    assert_eq!(is_length_seen, [true; 4]);
    file_system.clear_faults();
    file.write_all_at(b"abc", 0)
}

#[test]
fn every_step_can_be_the_first_failing_one() -> io::Result<()> {
    let complete = FaultFileSystem::with_seed(0);
    run_every_operation(&complete)?;
    let step_count = complete.get_step_count();
    assert_eq!(step_count, 12);
    for step_index in 0..=step_count {
        let file_system = FaultFileSystem::with_seed(0);
        file_system.fail_from_step(step_index);
        let is_complete = step_index == step_count;
        assert_eq!(run_every_operation(&file_system).is_ok(), is_complete);
        assert_eq!(file_system.exists(Path::new("/")).is_ok(), is_complete);
        run_every_operation(&file_system.simulate_power_loss())?;
    }
    Ok(())
}

#[test]
fn held_sync_covers_only_earlier_writes_and_blocks_no_other_file() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/held", b"0")?;
    file.write_all_at(b"1", 0)?;
    thread::scope(|scope| {
        let hold = file_system.hold_syncs("/held");
        assert!(!hold.wait_until_blocked(Duration::ZERO));
        let sync = scope.spawn(|| file.sync_data());
        assert!(hold.wait_until_blocked(TIMEOUT));
        create_synced_file(&file_system, "/other", b"")?;
        file.write_all_at(b"2", 0)?;
        assert_eq!(read_durable(&file_system, "/held")?, b"0");
        drop(hold);
        sync.join().expect("sync thread panicked")
    })?;
    assert_eq!(read_durable(&file_system, "/held")?, b"1");
    Ok(())
}

#[test]
fn failed_sync_also_fails_a_concurrent_sync_of_its_file() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/old", b"0")?;
    file.write_all_at(b"1", 0)?;
    thread::scope(|scope| {
        let hold = file_system.hold_syncs("/old");
        let sync = scope.spawn(|| file.sync_data());
        assert!(hold.wait_until_blocked(TIMEOUT));
        // The hold does not match the new name.
        file_system.rename("/old".as_ref(), "/new".as_ref())?;
        file_system.inject_fault(Fault::new(Operation::SyncFile, "/new"));
        assert!(file.sync_data().is_err());
        drop(hold);
        assert!(sync.join().expect("sync thread panicked").is_err());
        file.sync_data()
    })
}

#[test]
fn power_loss_fails_held_and_delayed_syncs() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let held_file = create_synced_file(&file_system, "/held", b"")?;
    let delayed_file = create_synced_file(&file_system, "/delayed", b"")?;
    let hold = file_system.hold_syncs("/held");
    file_system.delay_syncs("/delayed", Duration::from_secs(3600));
    thread::scope(|scope| {
        let syncs = [delayed_file, held_file].map(|file| scope.spawn(move || file.sync_data()));
        assert!(hold.wait_until_blocked(TIMEOUT));
        let _ = file_system.simulate_power_loss();
        for sync in syncs {
            assert!(sync.join().expect("sync thread panicked").is_err());
        }
    });
    Ok(())
}

#[test]
fn full_disk_stores_a_prefix_and_recovers_space_on_last_close() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    file_system.set_capacity(Some(3 * 4096));
    let filler = create_synced_file(&file_system, "/filler", b"1")?;
    let file = create_synced_file(&file_system, "/f", b"")?;
    assert_eq!(file_system.get_available_bytes(Path::new("/"))?, 8192);
    for result in [file.allocate(10_000), file.write_all_at(&[1; 10_000], 0)] {
        assert_eq!(result.unwrap_err().kind(), ErrorKind::StorageFull);
    }
    assert_eq!(file_system.list_files()[Path::new("/f")], 8192);
    file.write_all_at(&[2; 8192], 0)?;

    file_system.remove_file(Path::new("/filler"))?;
    assert_eq!(file_system.get_used_bytes(), 3 * 4096);
    drop(filler);
    file.write_all_at(&[1; 10_000], 0)
}

#[test]
fn cached_reads_miss_with_the_configured_probability() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/f", b"1")?;
    for (probability, expected_hit_counts) in [(0.0, 100..101), (0.5, 30..70), (1.0, 0..1)] {
        file_system.set_cache_miss_probability(probability);
        let results = (0..100).map(|_| file.try_read_cached_at(&mut [0], 0).map(u32::from));
        assert!(expected_hit_counts.contains(&results.sum::<io::Result<u32>>()?));
    }
    Ok(())
}

#[test]
fn open_modes_restrict_alignment_and_writes() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    create_synced_file(&file_system, "/f", &[0; 16384])?;
    let writer = file_system.open(Path::new("/f"), OpenMode::WriteDirect)?;
    let reader = file_system.open(Path::new("/f"), OpenMode::ReadDirect)?;
    let mut buffer = AlignedBuffer::default();
    let bytes = buffer.get_slice(8192);
    writer.write_all_at(bytes, 4096)?;
    reader.read_exact_at(bytes, 4096)?;
    assert!(reader.write_all_at(bytes, 4096).is_err());
    for (range, offset) in [(0..4096, 512), (0..512, 0), (1..4097, 0)] {
        let bytes = &mut bytes[range];
        for result in [
            writer.write_all_at(bytes, offset),
            reader.read_exact_at(bytes, offset),
        ] {
            assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidInput);
        }
    }
    Ok(())
}

#[test]
fn only_a_file_copy_changes_identities() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    create_synced_file(&file_system, "/f", b"data")?;
    let (copy, clone) = (file_system.copy_disk(), file_system.clone_disk());
    assert_eq!(copy.snapshot_files(), file_system.snapshot_files());
    assert_eq!(read_durable(&copy, "/f")?, b"data");
    for path in ["/", "/f"].map(Path::new) {
        let identity = clone.get_file_identity(path)?;
        assert_ne!(copy.get_file_identity(path)?, identity);
        assert_eq!(
            file_system.simulate_power_loss().get_file_identity(path)?,
            identity
        );
    }
    Ok(())
}
