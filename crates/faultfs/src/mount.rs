//! Mounts a [`FaultFileSystem`] through FUSE.

use std::io;
use std::path::{Path, PathBuf};
use std::{fs, thread};

use fuser::{Config, MountOption, Session, SessionUnmounter};

use crate::FaultFileSystem;
use crate::fuse::FuseAdapter;

const REQUEST_THREAD_COUNT: usize = 4;

/// Why [`mount`] failed.
#[derive(Debug, thiserror::Error)]
pub enum MountError {
    /// The machine has no FUSE device or does not permit the mount. A test should report that it
    /// was skipped.
    #[error("FUSE is unavailable: cannot mount {path:?}: {source}")]
    Unavailable {
        /// The mount point.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// FUSE is not the cause, or it has worked for this mount point before.
    #[error("cannot {action} {path:?}: {source}")]
    Failed {
        /// The step that failed.
        action: &'static str,
        /// The mount point.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
}

fn describe_failure(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> MountError {
    move |source| MountError::Failed {
        action,
        path: path.to_owned(),
        source,
    }
}

/// Mounts the root of `file_system` at the directory `path`, which is created if necessary.
/// Threads of this process serve the mount. Path patterns remain relative to that root.
pub fn mount(path: impl AsRef<Path>, file_system: FaultFileSystem) -> Result<Mount, MountError> {
    let path = path.as_ref().to_owned();
    fs::create_dir_all(&path).map_err(describe_failure("create the mount point", &path))?;
    match start_session(&path, &file_system) {
        Ok(unmounter) => Ok(Mount {
            path,
            file_system,
            unmounter,
        }),
        Err(source) => Err(MountError::Unavailable { path, source }),
    }
}

fn start_session(path: &Path, file_system: &FaultFileSystem) -> io::Result<SessionUnmounter> {
    let create_session = |option: Option<MountOption>| {
        let mut config = Config::default();
        config.n_threads = Some(REQUEST_THREAD_COUNT);
        config.mount_options = vec![MountOption::FSName("waybill-faultfs".into())];
        config.mount_options.extend(option);
        Session::new(FuseAdapter::new(file_system), path, &config)
    };
    // `AutoUnmount` also cleans up after an abort or SIGKILL, but needs a recent `fusermount3`.
    let mut session =
        create_session(Some(MountOption::AutoUnmount)).or_else(|_| create_session(None))?;
    let unmounter = session.unmount_callable();
    // The thread is not joined: it ends only when the last process closes its files.
    let builder = thread::Builder::new().name("faultfs".into());
    builder.spawn(move || session.run())?;
    Ok(unmounter)
}

/// A mounted file system. Dropping it unmounts it, even while files are open.
///
/// To simulate a process kill, kill the process: its unsynced writes stay in the file system.
#[derive(Debug)]
pub struct Mount {
    path: PathBuf,
    file_system: FaultFileSystem,
    unmounter: SessionUnmounter,
}

impl Mount {
    /// Returns the mount point.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the mounted instance, whose controls take effect immediately.
    pub fn get_file_system(&self) -> &FaultFileSystem {
        &self.file_system
    }

    /// Fails all further I/O on the open files and mounts the disk as it is after the power loss.
    /// Send SIGKILL to the process first, or it will observe `EIO`.
    pub fn simulate_power_loss(&mut self) -> Result<(), MountError> {
        self.remount(self.file_system.simulate_power_loss())
    }

    /// Mounts `file_system` in place of the current one. No kernel cache or lock carries over.
    pub fn remount(&mut self, file_system: FaultFileSystem) -> Result<(), MountError> {
        (self.unmounter.unmount()).map_err(describe_failure("unmount", &self.path))?;
        self.unmounter = start_session(&self.path, &file_system)
            .map_err(describe_failure("remount", &self.path))?;
        self.file_system = file_system;
        Ok(())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmounter.unmount() {
            eprintln!("cannot unmount {:?}: {error}", self.path);
        }
    }
}
