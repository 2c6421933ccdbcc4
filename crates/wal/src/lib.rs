//! The write-ahead log. Payloads are opaque to this crate.

mod batch;
mod frame;
mod position;

pub use batch::{BatchBuilder, FrameBatch, Frames};
pub use frame::{FRAME_HEADER_BYTES, Frame, FrameError, FrameKind, MAX_PAYLOAD_BYTES};
pub use position::{DatabaseId, LogPosition, Lsn};
