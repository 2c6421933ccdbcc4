//! A seeded in-memory file system that injects power loss, bit flips and I/O errors.
//!
//! It keeps exactly the durability contract of [`waybill_vfs`]. After a power loss:
//! - each sector holds its synced version or any later one, independently of other sectors;
//! - the last write to a file may be torn at any byte;
//! - a file has its synced length or any later one;
//! - any subset of the unsynced creates, renames and removals is lost. A rename is atomic, and
//!   changes to one name stay in order. Syncing a file or directory does not sync its own entry.
//!
//! With the `fuse` feature, `mount` gives other processes the same file system.
//!
//! ```
//! use std::path::Path;
//! use waybill_faultfs::FaultFileSystem;
//! use waybill_vfs::{FileSystem, OpenMode};
//!
//! let file_system = FaultFileSystem::with_seed(7);
//! let file = file_system.open(Path::new("/log"), OpenMode::Create)?;
//! file.write_all_at(b"synced", 0)?;
//! file.sync_data()?;
//! file_system.sync_directory(Path::new("/"))?;
//! file.write_all_at(b" unsynced", 6)?;
//!
//! let recovered = file_system.simulate_power_loss();
//! assert!(recovered.read_file("/log")?.starts_with(b"synced"));
//! assert!(file.sync_data().is_err());
//! # std::io::Result::Ok(())
//! ```

mod contents;
mod disk;
mod faults;
mod file_data;
mod file_system;
mod filler;
#[cfg(feature = "fuse")]
mod fuse;
mod in_process;
mod instance;
#[cfg(feature = "fuse")]
mod mount;
mod namespace;
mod survival;

pub use faults::{Fault, Operation};
pub use file_system::{FaultFileSystem, SyncHold};
pub use filler::generate_filler;
#[cfg(feature = "fuse")]
pub use mount::{Mount, MountError, mount};
pub use survival::Survival;

/// The unit in which unsynced writes survive a power loss.
pub const SECTOR_SIZE_BYTES: usize = 512;
