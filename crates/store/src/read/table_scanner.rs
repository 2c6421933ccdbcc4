//! Reads of many rows of one table, in large disk reads that bypass the caches.

use std::ops::ControlFlow;
use std::sync::Arc;

use waybill_entry::MergeOperator;
use waybill_prefetch::interleave::run_to_completion;

use crate::compaction::split::{estimate_key, estimate_offset};
use crate::key::KeyRange;
use crate::layer::Layer;
use crate::read::iterator_options::IteratorOptions;
use crate::read::scan::scan_layers;
use crate::repair::damage::DamageRegistry;
use crate::{ReadError, Result, SequenceNumber};

/// Each part of a scan reads up to 1 MiB of each run beyond its end.
const MIN_SPLIT_RUN_BYTES: u64 = 16 << 20;
const MAX_SPLIT_COUNT: u64 = 256;
const MAX_SPLIT_ROW_BYTES: u64 = 256 << 10;
/// An offset inside a long row has no key, so several offsets are tried, this far apart.
const PROBE_STEP_BYTES: u64 = 4 << 10;
const MAX_PROBE_COUNT: u64 = 16;

/// The rows of one table at one moment.
#[derive(Clone)]
pub struct TableScanner {
    pub(crate) layers: Arc<[Layer]>,
    pub(crate) sequence: SequenceNumber,
    pub(crate) expiry_lsn: u64,
    pub(crate) operator: &'static dyn MergeOperator,
    pub(crate) damage: Arc<DamageRegistry>,
}

impl TableScanner {
    /// Returns ascending keys with `lower < key < upper`, at which several threads can divide a scan.
    /// There are none for a small table, and none for long rows, of which each scan holds one per run.
    pub fn list_split_keys(&self, lower: &[u8], upper: Option<&[u8]>) -> Vec<&[u8]> {
        let runs = || self.layers.iter().filter_map(Layer::as_run);
        if runs().any(|run| run.totals.length > run.totals.entry_count.max(1) * MAX_SPLIT_ROW_BYTES)
        {
            return Vec::new();
        }
        let keys =
            (runs().filter(|run| run.totals.length >= MIN_SPLIT_RUN_BYTES)).flat_map(|run| {
                let first_keys = run.files.iter().map(|file| file.get_first_key());
                first_keys.chain(run.record.key_sample.iter_keys())
            });
        let range = KeyRange { lower, upper };
        let mut keys = Vec::from_iter(keys.filter(|&key| key > lower && range.ends_after(key)));
        keys.sort_unstable();
        keys.dedup();
        let total_bytes: u64 = runs().map(|run| run.totals.length).sum();
        let max_count = (total_bytes / MIN_SPLIT_RUN_BYTES).clamp(1, MAX_SPLIT_COUNT);
        let step = keys.len().div_ceil(max_count as usize).max(1);
        keys.into_iter().skip(step / 2).step_by(step).collect()
    }

    /// Returns ascending keys above `lower`, with an average of `range_bytes` of files between each two.
    /// Each key costs a disk read. They end early in a run of long rows, and need not be keys of rows.
    pub fn iter_range_ends(&self, lower: &[u8], range_bytes: u64) -> impl Iterator<Item = Vec<u8>> {
        let sample_run = |run| {
            let start = estimate_offset(run, lower)?;
            let keys = (1..).map_while(move |index| {
                (0..MAX_PROBE_COUNT).find_map(|probe| {
                    estimate_key(run, start + index * range_bytes + probe * PROBE_STEP_BYTES)
                })
            });
            Some(keys.peekable())
        };
        let runs = self.layers.iter().filter_map(Layer::as_run);
        let mut samples = Vec::from_iter(runs.filter_map(|run| sample_run(run)));
        let mut previous = lower.to_vec();
        std::iter::from_fn(move || {
            let next_keys = samples.iter_mut().filter_map(|keys| {
                while keys.next_if(|key| *key <= previous).is_some() {}
                keys.peek()
            });
            previous = next_keys.min()?.clone();
            Some(previous.clone())
        })
    }

    /// Calls `visit` with the key, version and value of each row with `lower <= key < upper`, in
    /// ascending key order, until it returns `Break`. The rows before an error are right.
    pub fn scan_rows(
        &self,
        lower: &[u8],
        upper: Option<&[u8]>,
        visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let options = IteratorOptions {
            sequence: self.sequence,
            ..IteratorOptions::sequential(KeyRange { lower, upper })
        };
        let scan = scan_layers(
            &self.layers,
            options,
            self.operator,
            self.expiry_lsn,
            None,
            visit,
        );
        (run_to_completion(scan).map(drop))
            .inspect_err(|error| self.damage.record_read_error(error))
            .map_err(ReadError::into_storage_error)
    }
}
