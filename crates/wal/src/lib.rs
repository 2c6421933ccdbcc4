//! The write-ahead log. Payloads are opaque to this crate; `docs/log-format.md` has the layouts.
//!
//! ```text
//! BatchBuilder ─ LogWriter::write_group ─ WitnessWriter::record ─ Log ─ LogCursor
//! (frames)       (segments, synced)       (witness, synced)       (memory tail or disk)
//! ```
//!
//! Invariants:
//! - [`Log`] and its cursors expose a frame only once a durable witness covers it.
//! - A block that holds a witnessed frame is never written again until its segment is truncated.
//! - Damage at or below the witness is an error. Only frames above it are ever trimmed.
//! - Several groups, and several witnesses, can be in flight. Each counts only after all before it.
//! - After a failed write or sync, the affected writer refuses all further work.
//! - A writer whose file was deleted or replaced fails before its next write.
//!
//! Only recovery starts threads, to verify a long log. The caller runs the two writers and the
//! background steps: [`Log::prepare_segment`], [`Log::truncate`] and [`LogScrubber::run_step`].

mod batch;
mod cursor;
mod cut;
mod frame;
mod frame_volume;
mod in_flight;
mod linked_file;
mod log;
mod options;
mod packed_frame;
mod packing;
mod position;
mod reader;
mod recovery;
mod salvager;
mod scanner;
mod scrubber;
mod segment;
mod spare_pool;
mod tail_cache;
mod tail_packing;
mod tail_verdict;
mod witness;
mod writer;

pub use batch::{BatchBuilder, FrameBatch, Frames};
pub use cursor::{CursorError, LogCursor};
pub use cut::cut_log;
pub use frame::{FRAME_HEADER_BYTES, Frame, FrameError, FrameKind, MAX_PAYLOAD_BYTES};
pub use in_flight::{FinishedWrite, MAX_WRITES_IN_FLIGHT, PendingWrite};
pub use log::Log;
pub use options::LogOptions;
pub use packing::Packer;
pub use position::{DatabaseId, LogPosition, Lsn};
pub use recovery::{OpenedLog, create_log, open_log};
pub use salvager::LogSalvager;
pub use scanner::{LogScanner, RecoveryReport, ScannedFrame, TornTail};
pub use scrubber::LogScrubber;
pub use spare_pool::SpareSpace;
pub use witness::WitnessWriter;
pub use writer::{LogWriter, SyncedGroup};

type Result<T, E = waybill_vfs::StorageError> = std::result::Result<T, E>;
