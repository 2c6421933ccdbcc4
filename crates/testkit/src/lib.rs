//! Processes, disks and network links into which the process tests and the history checker inject
//! faults. It knows Waybill only as a binary.

mod disk;
mod frames;
mod process;
mod proxy;
mod socket_owner;

pub use disk::{Disk, Image, copy_directory};
pub use frames::{DumpedFrame, visit_frames};
pub use process::Process;
pub use proxy::{Damage, Direction, Proxy};
