//! Copies a checkpoint to a follower while the log streams alongside.
//!
//! 1. The upstream pins its newest checkpoint and sends its files and the log after it.
//! 2. The follower writes the files to `store.seed` and verifies each. Frames go to a spool.
//! 3. It writes the frames that the checkpoint needs to `wal.seed`, and then the manifest.
//! 4. It switches: the node file commits to the seed, the directories are renamed, and the
//!    database is opened.
//! 5. It drains the spool into the new database.
//!
//! Frames are received during all five steps, so a seed never depends on the upstream's log
//! retention. An upstream keeps nothing for a disconnected follower: it offers its newest
//! checkpoint again, and the follower requests only the bytes that it lacks, also after its own restart.

mod job;
mod link_check;
mod paced_file;
mod source;
mod space;
mod spool;
mod target;

pub use job::{SeedJob, SeedJobResult};
pub(crate) use source::{SeedSource, describe_stored_damage};
pub(crate) use target::{Seed, SeedFailure};
