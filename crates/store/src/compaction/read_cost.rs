//! Counts the disk reads that cold scans would not need if their prefix were in one run. The
//! [merge policy](super::tiering) spends as much on merges as those reads have cost.

use std::sync::atomic::Ordering::Relaxed;

use waybill_sstable::{HashedKey, IoMode};

use crate::key::AbbreviatedKey;
use crate::layer::Layer;
use crate::run::Run;

/// A random read of one block occupies a disk for about as long as this many sequential bytes.
const MERGED_BYTES_PER_READ: u64 = 16 << 10;
/// The scheduler looks for a job each time that a run has had this many more surplus reads.
const READS_PER_SCHEDULING: u64 = 256;

/// Records a scan of `prefix` that must wait for the disk. Each run that holds the prefix, except
/// the newest, costs it a surplus read. Returns whether the scheduler should look for a job.
#[cold]
pub(crate) fn record_cold_scan(layers: &[Layer], prefix: &HashedKey) -> bool {
    let abbreviated = AbbreviatedKey::new(prefix.get_bytes());
    let holds_prefix = |run: &&Run| {
        run.find_only_file(abbreviated).is_some_and(|file| {
            (file.sstable.may_contain_prefix(prefix, IoMode::CacheOnly)).unwrap_or(false)
        })
    };
    let runs = layers.iter().filter_map(Layer::as_run).map(|run| &**run);
    let mut is_scheduling_due = false;
    for run in runs.filter(holds_prefix).skip(1) {
        let read_count = run.surplus_read_count.fetch_add(1, Relaxed) + 1;
        is_scheduling_due |= read_count.is_multiple_of(READS_PER_SCHEDULING);
    }
    is_scheduling_due
}

/// Returns the length of a merge that costs as much as the surplus reads of `run` have.
pub(crate) fn get_surplus_read_bytes(run: &Run) -> u64 {
    run.surplus_read_count.load(Relaxed) * MERGED_BYTES_PER_READ
}
