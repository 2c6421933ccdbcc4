//! Decides when a checkpoint is due.

use std::ops::Range;

use crate::compaction::expiry::estimate_expired_bytes;
use crate::layer::Layer;

/// The number of layers from stagings at which a checkpoint is due, so that compaction gets them.
const MAX_STAGED_LAYER_COUNT: usize = 8;

/// What has accumulated since the last checkpoint began.
#[derive(Default)]
pub(super) struct CheckpointBacklog {
    pub memory_bytes: u64,
    pub staged_layer_count: usize,
    /// Only a checkpoint releases the files of a dropped table.
    pub has_dropped_table: bool,
    /// An estimate of the stored rows that range deletes and expiries have hidden. Compaction can free
    /// them only after a checkpoint.
    deleted_bytes: u64,
}

impl CheckpointBacklog {
    /// `checkpoint_bytes` is the budget of the memtables.
    pub fn is_checkpoint_due(&self, checkpoint_bytes: u64) -> bool {
        self.memory_bytes >= checkpoint_bytes.max(1)
            || self.staged_layer_count >= MAX_STAGED_LAYER_COUNT
            || self.has_dropped_table
            // The checkpoint then frees more than it writes.
            || self.deleted_bytes > self.memory_bytes.max(checkpoint_bytes / 8)
    }

    /// Counts the rows in the runs of `layers` that have one of `versions`.
    pub fn add_expired_versions(&mut self, layers: &[Layer], versions: Range<u64>) {
        for run in layers.iter().filter_map(Layer::as_run) {
            self.deleted_bytes += estimate_expired_bytes(run, versions.clone());
        }
    }

    /// Counts the rows with `from <= key < before` in the runs of `layers`, unless an earlier range
    /// delete hides them.
    pub fn add_deleted_range(&mut self, layers: &[Layer], from: &[u8], before: &[u8]) {
        for (index, layer) in layers.iter().enumerate() {
            let Some(run) = layer.as_run() else { continue };
            let is_hidden = |key| {
                let mut tombstones = layers[..index].iter().map(Layer::get_range_tombstones);
                tombstones.any(|tombstones| tombstones.find_covering(key).is_some())
            };
            // A short range can contain one sampled key by chance.
            let samples = run.record.key_sample.iter_range(from, before).skip(1);
            let weights = samples.map(|(key, weight)| if is_hidden(key) { 0 } else { weight });
            self.deleted_bytes += weights.sum::<u64>();
        }
    }
}
