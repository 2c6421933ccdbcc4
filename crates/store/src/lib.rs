//! The state of a node: one log-structured merge tree per table, with checkpoints.
//!
//! A table is a list of layers, newest first: memtables, then runs of sorted files. The first
//! layer that has a row, a tombstone or a range tombstone for a key decides its value, together with
//! the [operands](MergeOperator) in the layers above it. Row versions
//! play no part in this, because imported rows are older than their commit.
//!
//! - [`StoreWriter`] applies commits. It performs no I/O.
//! - [`View`] is an immutable snapshot for readers.
//! - [`Store`] has the background steps: flush, compaction and scrub. The caller runs them.
//!
//! The store has no log of its own. After a crash it holds the last [`Checkpoint`], and the caller
//! replays the commits after it. `docs/storage.md` describes the design.

mod checkpoint;
mod compaction;
mod incoming;
mod key;
mod layer;
#[doc(hidden)]
pub mod manifest;
mod options;
mod range_tombstones;
mod read;
mod repair;
mod row_cache;
mod row_selection;
mod run;
mod scrub;
mod state;
mod store;
mod warm_up;
mod write;

pub use checkpoint::{
    Checkpoint, CheckpointFile, create_store, install_checkpoint, read_checkpoint,
    verify_checkpoint_file,
};
pub use compaction::purge::{Purge, PurgeWait, RowFilter};
pub use compaction::tiering::WriteLoad;
pub use incoming::{KeptFile, complete_checkpoint_file, resume_checkpoint_copy};
pub use layer::Row;
pub use options::{StoreOptions, TableOptions};
pub use read::scan::ScanOptions;
pub use read::table_scanner::TableScanner;
pub use read::view::{LOOKUP_BATCH_LENGTH, View};
pub use repair::{Boundary, Repair, Salvage};
pub use row_cache::{CachedQuery, CachedRows, RowCacheStatistics};
pub use row_selection::CopiedFile;
pub use store::{CacheUsage, Store, StoreStatistics, TableStatistics};
pub use waybill_entry::{Concatenation, EntryValue, FoldedEntry, MergeOperator, MergeOutcome};
pub use waybill_memtable::{
    get_spare_page_bytes, prepare_spare_page, release_spare_pages, replace_lent_page,
};
pub use waybill_prefetch::interleave::{
    run_interleaved, run_to_completion, run_to_completion as run_alone,
};
pub use waybill_sstable::{
    BlockReservation, IoMode, KeyPrefix, MAX_KEY_BYTES, MAX_VALUE_BYTES, ReadError, ValueValidator,
};
pub use write::publication::Publication;
pub use write::staging::{StagedView, Staging};
pub use write::{RowWrite, StoreWriter};

use waybill_memtable::SequenceNumber;

/// Identifies a table. The id of a dropped table is never reused.
pub type TableId = u32;

type Result<T, E = waybill_vfs::StorageError> = std::result::Result<T, E>;
