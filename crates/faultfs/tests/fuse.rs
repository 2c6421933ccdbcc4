//! Accesses the mounted file system through system calls.

mod common;

use std::error::Error;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{panic, thread};

use common::create_synced_file;
use waybill_faultfs::{Fault, FaultFileSystem, Mount, MountError, Operation, Survival, mount};
use waybill_vfs::{AlignedBuffer, FileSystem, OpenMode, OsFileSystem};

type TestResult = Result<(), Box<dyn Error>>;

const TIMEOUT: Duration = Duration::from_secs(30);

fn run_mounted(test: impl FnOnce(Mount, &Path) -> TestResult) -> TestResult {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("mount");
    match mount(&path, FaultFileSystem::with_seed(1)) {
        // Unlike `eprintln!`, a direct write is not captured by the test harness.
        Err(error @ MountError::Unavailable { .. }) => {
            Ok(writeln!(io::stderr(), "skipped: {error}")?)
        }
        result => test(result?, &path),
    }
}

#[test]
fn power_loss_keeps_synced_data_and_identities_without_stale_cache() -> TestResult {
    run_mounted(|mut mount, root| {
        let path = root.join("log");
        let file = create_synced_file(&OsFileSystem, &path, b"synced")?;
        file.write_all_at(b"changed and longer", 0)?;
        fs::write(root.join("unsynced"), b"data")?;
        assert_eq!(fs::read(&path)?, b"changed and longer");
        let get_identities = || -> io::Result<_> {
            let root_identity = OsFileSystem.get_file_identity(root)?;
            Ok([root_identity, OsFileSystem.get_file_identity(&path)?])
        };
        let identities = get_identities()?;
        let _lock = OsFileSystem.lock_directory(root)?;
        let error = OsFileSystem.lock_directory(root).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::WouldBlock);

        mount.remount((mount.get_file_system()).simulate_power_loss_with(Survival::Nothing))?;

        assert!(file.read_exact_at(&mut [0], 0).is_err());
        assert_eq!(fs::read(&path)?, b"synced");
        assert_eq!(OsFileSystem.list_directory(root)?, ["log"]);
        OsFileSystem.lock_directory(root)?;
        for _ in 0..20 {
            mount.simulate_power_loss()?;
            assert_eq!(get_identities()?, identities);
        }
        mount.remount(mount.get_file_system().copy_disk())?;
        let copied = get_identities()?;
        assert!(copied[0] != identities[0] && copied[1] != identities[1]);
        Ok(())
    })
}

#[test]
fn direct_io_allocation_and_capacity_work() -> TestResult {
    run_mounted(|mount, root| {
        const LENGTH: usize = 3 << 20;
        mount.get_file_system().set_capacity(Some(4 << 20));
        let path = root.join("segment");
        (OsFileSystem.open(&path, OpenMode::Create)?).allocate(LENGTH as u64)?;
        assert_eq!(OsFileSystem.get_available_bytes(root)?, 1 << 20);

        let file = OsFileSystem.open(&path, OpenMode::WriteDirect)?;
        let expected: Vec<u8> = (0..LENGTH).map(|index| (index % 251) as u8).collect();
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_slice(LENGTH);
        bytes.copy_from_slice(&expected);
        file.write_all_at(bytes, 0)?;
        bytes.fill(0);
        file.read_exact_at(bytes, 0)?;
        assert!(*bytes == *expected);

        let error = file.write_all_at(&bytes[..100], 0).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput);
        let error = file.write_all_at(bytes, LENGTH as u64).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
        Ok(())
    })
}

#[test]
fn large_directory_can_be_listed_renamed_and_removed() -> TestResult {
    run_mounted(|mount, root| {
        fs::create_dir_all(root.join("old/nested"))?;
        for index in 0..1500 {
            fs::write(root.join(format!("old/nested/file-{index}")), b"")?;
        }
        fs::rename(root.join("old/nested"), root.join("new"))?;
        assert_eq!(OsFileSystem.list_directory(&root.join("new"))?.len(), 1500);
        fs::remove_dir_all(root.join("new"))?;
        assert!(mount.get_file_system().list_files().is_empty());
        Ok(())
    })
}

#[test]
fn injected_faults_reach_open_files() -> TestResult {
    run_mounted(|mount, root| {
        let file = create_synced_file(&OsFileSystem, root.join("log"), &[0])?;
        let mut byte = [0];
        file.read_exact_at(&mut byte, 0)?;
        mount.get_file_system().flip_bit("/log", 3);
        file.read_exact_at(&mut byte, 0)?;
        assert_eq!(byte, [8]);

        (mount.get_file_system()).inject_fault(Fault::new(Operation::SyncFile, "/log"));
        file.write_all_at(&[1], 0)?;
        assert!(file.sync_data().is_err());
        file.sync_data()?;
        let recovered = mount.get_file_system().simulate_power_loss();
        assert_eq!(recovered.read_file("/log")?, [8]);
        Ok(())
    })
}

#[test]
fn held_syncs_do_not_block_other_files() -> TestResult {
    run_mounted(|mount, root| {
        let mut holds = Vec::new();
        let mut threads = Vec::new();
        // More syncs than request threads.
        for index in 0..8 {
            let name = format!("held-{index}");
            let file = OsFileSystem.open(&root.join(&name), OpenMode::Create)?;
            let hold = mount.get_file_system().hold_syncs(&name);
            threads.push(thread::spawn(move || file.sync_data()));
            assert!(hold.wait_until_blocked(TIMEOUT));
            holds.push(hold);
        }
        create_synced_file(&OsFileSystem, root.join("other"), b"data")?;
        assert!(threads.iter().all(|thread| !thread.is_finished()));
        drop(holds);
        for thread in threads {
            thread.join().expect("sync thread panicked")?;
        }
        Ok(())
    })
}

#[test]
fn process_in_held_sync_can_be_killed() -> TestResult {
    run_mounted(|mount, root| {
        create_synced_file(&OsFileSystem, root.join("log"), b"old")?.write_all_at(b"new", 0)?;
        let hold = mount.get_file_system().hold_syncs("/log");
        let mut child = Command::new("sync").arg(root.join("log")).spawn()?;
        assert!(hold.wait_until_blocked(TIMEOUT));
        child.kill()?;
        assert!(!child.wait()?.success());
        let recovered = (mount.get_file_system()).simulate_power_loss_with(Survival::Nothing);
        assert_eq!(recovered.read_file("/log")?, b"old");
        Ok(())
    })
}

#[test]
fn panic_unmounts_despite_open_file() -> TestResult {
    run_mounted(|mount, root| {
        let parent_device = fs::metadata(root.parent().expect("root has a parent"))?.dev();
        let _file = fs::File::create(root.join("open"))?;
        assert_ne!(fs::metadata(root)?.dev(), parent_device);
        let result = panic::catch_unwind(panic::AssertUnwindSafe(move || {
            let _mount = mount;
            panic!("expected panic");
        }));
        assert!(result.is_err());
        assert_eq!(fs::metadata(root)?.dev(), parent_device);
        Ok(())
    })
}
