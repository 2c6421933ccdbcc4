//! The database engine: everything between a parsed command and the log and store.
//!
//! ```text
//! CommitBatch ─ Sequence ─┐
//!                         ├─ Write ─ Witness ─ Apply ─ acknowledge
//! frames from upstream ───┘                      │
//! recovery: checkpoint + log ────────────────────┘
//! ```
//!
//! Only [`Stage::Apply`] and recovery change the state, both through the same replayer, and only
//! with frames that the durable witness covers. Each [`Stage`] is a step function:
//! [`Database::start_threads`] runs them on threads, and a simulator runs them in any order.

mod archive_feed;
mod background;
mod bulk_pacing;
mod catalog;
mod clock;
mod commit;
mod commit_ids;
mod database;
mod digest;
mod disk_space;
mod exhausted_disk;
mod feed;
mod feed_cache;
mod feed_tables;
mod format;
mod index;
mod leadership;
mod log_damage;
mod log_max_age;
mod log_retention;
mod membership;
mod memory_budget;
mod memory_plan;
mod options;
mod pipeline;
mod progress;
mod purge;
mod quorum_gate;
mod recovery;
mod replay;
mod reserve_file;
mod rewind;
mod row_validator;
mod runtime;
mod segment_reports;
mod stage;
mod table_repair;
mod term;
mod trace;
mod users;
mod write_load;

pub use archive_feed::{ArchiveFeed, FrameSource, find_page_end};
pub use bulk_pacing::UNPACED_PRESSURE;
pub use catalog::{Catalog, ColumnId, Table};
pub use clock::{Clock, SystemClock};
pub use commit::{
    ClientId, CommitBatch, CompletionQueue, ImportPart, IndexWork, Outcome, PendingOutcomes,
    WriteRequest,
};
pub use database::{CheckpointPin, Database};
pub use digest::{RangeDigest, compute_cancellable_digest, compute_digest, compute_range_digest};
pub use disk_space::DiskLevel;
pub use feed::{Change, FeedSink};
pub use format::inspect::{
    get_commit_time, get_commit_uptime_ms, get_epoch, get_epoch_id, get_epoch_term,
    is_maintenance_commit,
};
pub use format::patch::decode_patch;
pub use format::returned_values::ReturnedValues;
pub use format::row::{Value, append_column, decode_row, get_column};
pub use index::{
    Accuracy, EntryBatch, Index, IndexEntry, IndexState, IndexStatus, Sweep, append_indexed_prefix,
    append_indexed_value,
};
pub use leadership::EpochStart;
pub use membership::{LoggedMembership, Membership, NodeId, Peer, ProcessId, Voter, VoterSet};
pub use memory_budget::{
    MEDIUM_RESERVATION_BYTES, MemoryBudget, RESERVATION_GRANULARITY_BYTES, Reservation,
};
pub use memory_plan::MemoryPlan;
pub use options::DatabaseOptions;
pub use purge::PurgeStatus;
pub use recovery::{LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, create_database};
pub use replay::Epoch;
pub use reserve_file::{create_reserve_file, release_reserve_file};
pub use rewind::rewind_database;
pub use runtime::scheduling::ThreadClass;
pub use runtime::workers::Workers;
pub use stage::{Stage, StepResult};
pub use table_repair::{RepairError, RepairStatistics, TableRepair, answer_repair_request};
pub use term::{
    GENERATION_DISTANCE, TERM_LSN_GAP, get_election_epoch_id, get_election_lsn, has_election_gap,
    is_election_gap, is_same_generation, list_jumps,
};
pub use trace::{
    Activity, ActivitySet, CommitBreakdown, CommitStage, Milestone, Trace, VoterTrace,
};
pub use users::{Access, Secret, SecretDigest, User, UserRequest, UserSalt, Users};

use waybill_protocol::{Error, ErrorCode};
use waybill_vfs::StorageError;

/// The state of the database at one commit LSN.
pub type View = waybill_store::View<Catalog>;

/// Converts the failure of a read into the error that the client receives.
pub fn convert_storage_error(error: &StorageError) -> Error {
    let code = if error.is_corruption() {
        ErrorCode::Corrupt
    } else {
        ErrorCode::TryAgain
    };
    Error::new(code, error)
}
