//! Measures how late the merges of a table are.
//!
//! A merge that is on time counts as at most `merge_ratio` runs, however wide it is. Each run that
//! arrives before it starts adds one. The backlog thus rises gradually, and commits slow down
//! before they wait.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::StoreOptions;
use crate::compaction::tiering::{self, MAX_MERGE_INPUT_COUNT, TableState};
use crate::run::Run;

/// The state of one table. It is not stored, so no merge is late after a restart.
#[derive(Default)]
pub(crate) struct BacklogMeter {
    /// The highest run id at the first measurement, or at the last one that found no due merge.
    last_on_time_id: Option<u64>,
    /// The runs that have arrived after a merge of older ones was due.
    late_run_ids: BTreeSet<u64>,
}

impl BacklogMeter {
    /// Returns the backlog of the table, which has these `runs`. Unlike the run count, it does not
    /// grow with the size of the table. Must follow each change of the runs.
    pub fn measure_backlog(
        &mut self,
        runs: &[Arc<Run>],
        table: TableState,
        options: &StoreOptions,
    ) -> f64 {
        let max_id = runs.iter().map(|run| run.record.id).max().unwrap_or(0);
        let last_on_time_id = *self.last_on_time_id.get_or_insert(max_id);
        let previous_late_ids = std::mem::take(&mut self.late_run_ids);
        let mut backlog = 0.0;
        let mut limit_weight = |weight: f64, late_runs: Vec<Arc<Run>>| {
            self.late_run_ids
                .extend(late_runs.iter().map(|run| run.record.id));
            weight.clamp(
                0.0,
                options.merge_ratio.ceil() + count_runs(&late_runs) as f64,
            )
        };
        let weigh = |length| tiering::get_backlog_weight(length, options);

        for (index, output) in runs.iter().enumerate() {
            let inputs = runs.get(index + 1..index + 1 + output.record.merge_input_count);
            let Some(inputs @ [_, ..]) = inputs else {
                continue;
            };
            let input_bytes = sum_lengths(inputs);
            let length = output.totals.length + input_bytes;
            let weight =
                count_runs(inputs) as f64 * weigh(length / inputs.len() as u64) - weigh(length);
            let late_runs =
                (inputs.iter()).filter(|run| previous_late_ids.contains(&run.record.id));
            // A key is in the output or in the inputs, so each step of a long merge counts.
            let remaining_fraction = input_bytes as f64 / length.max(1) as f64;
            backlog += remaining_fraction * limit_weight(weight, late_runs.cloned().collect());
        }

        let excess_run_count = count_runs(runs).saturating_sub(options.max_run_count);
        let mut has_due_merge = false;
        for runs in runs.split(|run| run.is_merging()) {
            let merged_lengths =
                tiering::list_runs_after_merges(list_lengths(runs), table, options);
            if merged_lengths.len() == runs.len() {
                continue;
            }
            has_due_merge = true;
            let weights = (runs.chunk_by(have_same_origin))
                .map(|runs| count_runs(runs) as f64 * weigh(sum_lengths(runs) / runs.len() as u64));
            let weight = weights.sum::<f64>() - merged_lengths.into_iter().map(weigh).sum::<f64>();
            let late_count = count_runs_above_due_merge(runs, table, options).max(excess_run_count);
            let late_runs =
                (runs.iter().take(late_count)).filter(|run| run.record.id > last_on_time_id);
            backlog += limit_weight(weight, late_runs.cloned().collect());
        }
        if !has_due_merge {
            self.last_on_time_id = Some(max_id);
        }
        backlog
    }
}

/// Returns how many of the newest `runs` a merge by the size rule does not need to be due.
fn count_runs_above_due_merge(
    runs: &[Arc<Run>],
    mut table: TableState,
    options: &StoreOptions,
) -> usize {
    table.has_too_many_runs = false;
    let lengths = list_lengths(runs);
    let is_merge_due =
        |&start: &usize| tiering::choose_merge(&lengths[start..], table, options).is_some();
    (0..runs.len()).rfind(is_merge_due).unwrap_or(0)
}

fn have_same_origin(left: &Arc<Run>, right: &Arc<Run>) -> bool {
    left.record.origin == right.record.origin
}

/// The spills of one staging count as one run for each merge that they need, so that the commit of a
/// large import does not stall the writer.
pub(crate) fn count_runs(runs: &[Arc<Run>]) -> usize {
    (runs.chunk_by(have_same_origin))
        .map(|runs| runs.len().div_ceil(MAX_MERGE_INPUT_COUNT))
        .sum()
}

pub(crate) fn list_lengths(runs: &[Arc<Run>]) -> Vec<u64> {
    runs.iter().map(|run| run.totals.length).collect()
}

pub(crate) fn sum_lengths(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.totals.length).sum()
}
