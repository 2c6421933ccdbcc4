//! Chooses the frames that share a [packed frame](crate::packed_frame).
//!
//! A batch keeps its packed frames on its way through the log and the network, so only the first
//! node that packs a frame spends time on compressing it.

use std::fmt;

use crate::frame::MAX_PACKED_BYTES;
use crate::packed_frame::Encoder;
use crate::{FRAME_HEADER_BYTES, FrameBatch, FrameKind, MAX_PAYLOAD_BYTES};

/// A packed frame takes no frame that starts after this many bytes, unless all that remain fit in
/// half as many more. Longer ones save little more, and their damage loses more frames.
const TARGET_BYTES: usize = 48 << 10;

const _: () = assert!(TARGET_BYTES + FRAME_HEADER_BYTES + MAX_PAYLOAD_BYTES <= MAX_PACKED_BYTES);

/// Adds packed frames to batches.
pub struct Packer(Encoder);

impl Default for Packer {
    fn default() -> Self {
        Self(Encoder::new())
    }
}

impl Packer {
    /// Joins consecutive `batches`, and packs all of their frames.
    pub fn join_and_pack(&mut self, batches: Vec<FrameBatch>) -> FrameBatch {
        let mut batch = FrameBatch::concatenate(batches);
        self.pack_batch(&mut batch, 0, usize::MAX);
        batch
    }

    /// Packs each run of plain frames in `batch` that has at least `min_bytes`, and stops once
    /// `budget_bytes` of frames are compressed. Returns the rest of that budget.
    pub fn pack_batch(
        &mut self,
        batch: &mut FrameBatch,
        min_bytes: usize,
        mut budget_bytes: usize,
    ) -> usize {
        for mut rest in batch.split_into_parts() {
            if rest.is_packed() || rest.get_length() < min_bytes {
                continue;
            }
            while !rest.is_empty() && budget_bytes > 0 {
                let takes_all = rest.get_length() < TARGET_BYTES * 3 / 2;
                let frames;
                // A packed frame has no way to state a gap in the LSNs.
                (frames, rest) = rest.split_while(|frame, end_offset| {
                    frame.kind != FrameKind::Epoch
                        && (takes_all || end_offset - frame.get_length() < TARGET_BYTES)
                });
                if frames.is_empty() {
                    rest = rest.split_after_first_or_at_length(0).1;
                } else if let Some(bytes) = self.0.encode(&frames) {
                    batch.add_packed_frame(&frames, bytes);
                }
                budget_bytes = budget_bytes.saturating_sub(frames.get_length());
            }
        }
        budget_bytes
    }
}

impl fmt::Debug for Packer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Packer").finish_non_exhaustive()
    }
}
