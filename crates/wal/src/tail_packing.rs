//! Packs what the writer has left plain in the newest frames, once for all cursors.

use crate::segment::BLOCK_BYTES;
use crate::{FrameBatch, Log, Lsn, Packer};

/// Shorter runs compress better together with their neighbours, which is left to each reader.
const MIN_RUN_BYTES: usize = BLOCK_BYTES as usize;

#[derive(Debug, Default)]
pub(crate) struct TailPacker {
    packer: Option<Packer>,
    /// The last frame that has had its turn, also if it was incompressible.
    visited_lsn: Lsn,
}

impl Log {
    /// Returns how many of the next `max_bytes` of cached frames after `lsn` are not packed.
    pub fn count_plain_bytes(&self, lsn: Lsn, max_bytes: usize) -> usize {
        let batches = self.state.lock().cache.list_batches(lsn, max_bytes);
        batches.iter().map(FrameBatch::count_plain_bytes).sum()
    }

    /// Packs the next `max_bytes` of cached frames after `lsn`. It waits for a concurrent call, and
    /// then repeats none of its work.
    pub fn pack_cached_frames(&self, lsn: Lsn, max_bytes: usize) {
        let tail_packer = &mut *self.tail_packer.lock();
        let batches = self.state.lock().cache.list_batches(lsn, max_bytes);
        for mut batch in batches {
            if batch.get_last().lsn > tail_packer.visited_lsn {
                tail_packer.visited_lsn = batch.get_last().lsn;
                let packer = tail_packer.packer.get_or_insert_default();
                packer.pack_batch(&mut batch, MIN_RUN_BYTES, usize::MAX);
                self.state.lock().cache.replace_batch(batch);
            }
        }
    }
}
