//! Decides whether the free disk space suffices for a merge.

use std::sync::Arc;

use crate::StoreOptions;
use crate::compaction::{expiry, garbage};
use crate::run::Run;

/// The shortest file of a step that is short of space, as a divisor of the regular length.
const MIN_STEP_DIVISOR: u64 = 16;

/// The disk space that a job may occupy before it releases its inputs.
#[derive(Clone, Copy)]
pub(crate) struct SpaceBudget {
    /// Whether less than the reserve is free.
    pub is_low: bool,
    /// For the start of a merge that frees no space.
    pub merge_bytes: u64,
    /// For a later step of such a merge. It leaves room for the rewrite of one file.
    pub continuation_bytes: u64,
    /// For a job that frees space.
    pub reclaim_bytes: u64,
}

impl SpaceBudget {
    pub fn new(available_bytes: u64, options: &StoreOptions) -> Self {
        let reserve_bytes = options.disk_reserve_bytes;
        let available_bytes = match reserve_bytes {
            0 => u64::MAX,
            _ => available_bytes,
        };
        let subtract = |bytes: u64| available_bytes.saturating_sub(bytes.min(reserve_bytes));
        Self {
            is_low: available_bytes < reserve_bytes,
            merge_bytes: subtract(available_bytes / 2),
            continuation_bytes: subtract(options.file_bytes.min(reserve_bytes / 4)),
            reclaim_bytes: subtract(available_bytes / 8),
        }
    }

    /// Returns the output of one step of a merge that frees space.
    pub fn get_reclaim_step_bytes(&self, options: &StoreOptions) -> u64 {
        (self.reclaim_bytes / 4).clamp(options.file_bytes / MIN_STEP_DIVISOR, options.file_bytes)
    }
}

/// Returns a bound on the space that a merge of runs with these `lengths` occupies: a partly
/// consumed file of each, and the output of one step.
pub(crate) fn get_max_peak_bytes(lengths: &[u64], options: &StoreOptions) -> u64 {
    let file_lengths = lengths.iter().map(|&length| length.min(options.file_bytes));
    (file_lengths.sum::<u64>() + options.file_bytes).min(lengths.iter().sum())
}

/// What a merge writes, without its garbage and its movable files.
pub(crate) struct OutputEstimate {
    /// The length of the input files that it rewrites.
    input_bytes: u64,
    pub output_bytes: u64,
    /// The output for the longest rewritten file of each input.
    duplicated_bytes: u64,
}

impl OutputEstimate {
    pub fn new(
        inputs: &[Arc<Run>],
        is_bottom: bool,
        expiry_lsn: u64,
        min_movable_bytes: u64,
    ) -> Self {
        let expiry_lsn = if is_bottom { expiry_lsn } else { 0 };
        let mut files = garbage::classify_files(inputs, is_bottom, min_movable_bytes);
        let (mut input_bytes, mut output_bytes, mut duplicated_bytes) = (0, 0.0, 0.0);
        for (index, run) in inputs.iter().enumerate() {
            let live_fraction = (1.0 - garbage::get_shadowed_fraction(run, &inputs[..index]))
                * (1.0 - expiry::estimate_expired_fraction(run, expiry_lsn));
            let mut max_length = 0;
            for (_, file, is_movable) in files.by_ref().take(run.files.len()) {
                if !is_movable || run.record.min_version < expiry_lsn {
                    input_bytes += file.get_length();
                    output_bytes += live_fraction * file.get_length() as f64;
                    max_length = max_length.max(file.get_length());
                }
            }
            duplicated_bytes += live_fraction * max_length as f64;
        }
        Self {
            input_bytes,
            output_bytes: output_bytes as u64,
            duplicated_bytes: duplicated_bytes as u64,
        }
    }

    /// Returns the most space that the merge occupies, if each step writes `step_bytes`.
    pub fn get_peak_bytes(&self, step_bytes: u64) -> u64 {
        (self.duplicated_bytes + step_bytes).min(self.output_bytes)
    }

    pub fn frees_space(&self) -> bool {
        self.output_bytes <= self.input_bytes / 4 * 3
    }
}
