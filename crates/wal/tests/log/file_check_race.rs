//! The check for deleted segments runs beside a cut of the log.

use std::any::Any;
use std::path::Path;
use std::sync::{Arc, Barrier};
use std::time::Duration;
use std::{io, thread};

use waybill_faultfs::FaultFileSystem;
use waybill_vfs::{File, FileSystem, OpenMode, SharedFileSystem};
use waybill_wal::OpenedLog;

use crate::harness::*;

const CHECKER_THREAD_NAME: &str = "checker";

/// Makes the checker thread pass `barrier` twice after it has found a file missing.
#[derive(Debug)]
struct PreemptingFileSystem {
    inner: SharedFileSystem,
    barrier: Arc<Barrier>,
}

impl PreemptingFileSystem {
    fn preempt_checker(&self) {
        if thread::current().name() == Some(CHECKER_THREAD_NAME) {
            self.barrier.wait();
            self.barrier.wait();
        }
    }
}

impl FileSystem for PreemptingFileSystem {
    fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.get_file_identity(path).is_ok())
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<u128> {
        (self.inner.get_file_identity(path)).inspect_err(|_| self.preempt_checker())
    }

    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.inner.open(path, mode)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.sync_directory(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.inner.lock_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.inner.get_available_bytes(path)
    }
}

#[test]
fn segment_that_a_cut_is_creating_does_not_count_as_deleted() -> Result {
    let (disk, barrier) = (FaultFileSystem::with_seed(0), Arc::new(Barrier::new(2)));
    let file_system: SharedFileSystem = Arc::new(PreemptingFileSystem {
        inner: disk.to_shared(),
        barrier: barrier.clone(),
    });
    let mut test_log = TestLog::create_in(&file_system, DIRECTORY.as_ref(), &TINY_OPTIONS)?;
    let position = test_log.commit_frames(&[100])?;
    test_log.commit_frames(&[100])?;
    let OpenedLog {
        log,
        mut writer,
        mut witness,
        ..
    } = test_log.opened;

    let (sync_hold, cut_log) = (disk.hold_syncs("witness.tmp"), log.clone());
    let cutter = thread::spawn(move || cut_log.cut(position, &mut writer, &mut witness));
    assert!(sync_hold.wait_until_blocked(Duration::from_secs(120)));
    let checker = thread::Builder::new().name(CHECKER_THREAD_NAME.into());
    let checker = checker.spawn(move || log.verify_files_exist(0)).unwrap();
    barrier.wait();
    drop(sync_hold);
    cutter.join().unwrap()?;
    barrier.wait();

    checker.join().unwrap()
}
