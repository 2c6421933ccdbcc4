//! Decides which runs compaction works on next, and keeps concurrent steps apart. Performs no I/O.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::compaction::garbage;
use crate::compaction::tiering::{self, MAX_MERGE_INPUT_COUNT, TableState, WriteLoad};
use crate::run::Run;
use crate::state::{DurableTable, DurableTables};
use crate::{StoreOptions, TableId, TableOptions};

pub(crate) struct Job {
    pub table: TableId,
    pub options: TableOptions,
    /// Adjacent runs, newest first.
    pub runs: Vec<Arc<Run>>,
    /// Whether no older run exists, so that tombstones have nothing left to hide.
    pub is_bottom: bool,
    /// Whether the runs are removed instead of merged.
    pub is_expired: bool,
}

/// The conditions that the owner of the store sets.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Conditions {
    pub write_load: WriteLoad,
    pub expiry_lsn: u64,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The ids of the runs of the running steps.
    busy_runs: BTreeSet<u64>,
    /// The ids of the runs of the steps that found corruption. Only newer runs are merged further.
    damaged_runs: BTreeSet<u64>,
}

impl Scheduler {
    /// Claims the job with the least input, so that a large merge never delays a small one.
    pub fn claim_job(
        &mut self,
        tables: &DurableTables,
        conditions: Conditions,
        options: &StoreOptions,
    ) -> Option<Job> {
        let tables = tables.iter();
        let jobs = tables.flat_map(|(&id, table)| self.list_jobs(id, table, conditions, options));
        let job = jobs.min_by_key(|job| (!job.is_expired).then(|| sum_lengths(&job.runs)))?;
        self.busy_runs
            .extend(job.runs.iter().map(|run| run.record.id));
        Some(job)
    }

    pub fn release_job(&mut self, job: &Job, is_damaged: bool) {
        for run in &job.runs {
            self.busy_runs.remove(&run.record.id);
            if is_damaged {
                self.damaged_runs.insert(run.record.id);
            }
        }
    }

    /// Returns how many more runs a lookup in `table` meets than it would once all due merges are
    /// complete. Unlike the run count, that does not grow with the size of the table.
    pub fn get_run_backlog(
        &self,
        table: &DurableTable,
        write_load: WriteLoad,
        options: &StoreOptions,
    ) -> f64 {
        let mut runs = self.get_intact_runs(table);
        let table_state = TableState {
            // The merges that only an idle node performs are never late.
            write_load: write_load.max(WriteLoad::Moderate),
            ..describe_table(table, runs, write_load, options)
        };
        let (mut run_count, mut lengths) = (count_runs(runs) as f64, Vec::new());
        while let Some(first) = runs.first() {
            let (group, older_runs) =
                runs.split_at(runs.len().min(1 + first.record.merge_input_count));
            let length = sum_lengths(group);
            if let [output, inputs @ ..] = group
                && !inputs.is_empty()
            {
                // A key is in the output or in the inputs, so each step of a long merge counts.
                let progress = output.totals.length as f64 / length.max(1) as f64;
                run_count -= 1.0 + progress * (count_runs(inputs) - 1) as f64;
            }
            lengths.push(length);
            runs = older_runs;
        }
        let merged_count = tiering::count_runs_after_merges(lengths, table_state, options);
        (run_count - merged_count as f64).max(0.0)
    }

    fn get_intact_runs<'a>(&self, table: &'a DurableTable) -> &'a [Arc<Run>] {
        let is_damaged = |run: &Arc<Run>| self.damaged_runs.contains(&run.record.id);
        table.runs.split(is_damaged).next().unwrap_or_default()
    }

    /// Returns the unfinished merges of `table`, and a job for each stretch of runs between them.
    fn list_jobs(
        &self,
        id: TableId,
        table: &DurableTable,
        conditions: Conditions,
        options: &StoreOptions,
    ) -> Vec<Job> {
        let runs = self.get_intact_runs(table);
        let create_job = |range: Range<usize>, is_expired| Job {
            table: id,
            options: table.options,
            is_bottom: range.end == table.runs.len(),
            runs: runs[range].to_vec(),
            is_expired,
        };
        let is_busy = |run: &Run| self.busy_runs.contains(&run.record.id);
        let table_state = describe_table(table, runs, conditions.write_load, options);
        let mut jobs = Vec::new();
        let mut start = 0;
        while let Some(run) = runs.get(start) {
            if is_busy(run) || run.is_merging() {
                let end = start + 1 + run.record.merge_input_count;
                jobs.extend((!is_busy(run)).then(|| create_job(start..end, false)));
                start = end;
                continue;
            }
            let stretches = runs[start..].split(|run| is_busy(run) || run.is_merging());
            let free_runs = stretches.into_iter().next().unwrap_or_default();
            let end = start + free_runs.len();
            let is_bottom = end == table.runs.len();
            // Only the oldest runs are removed, because others may hide older rows.
            let is_expired = |run: &&Arc<Run>| {
                table.options.expires && is_bottom && run.totals.max_version < conditions.expiry_lsn
            };
            let expired_count = free_runs.iter().rev().take_while(is_expired).count();
            if expired_count > 0 {
                jobs.push(create_job(end - expired_count..end, true));
            } else {
                let lengths: Vec<u64> = free_runs.iter().map(|run| run.totals.length).collect();
                let range = tiering::choose_merge(&lengths, table_state, options)
                    .or_else(|| garbage::choose_merge(free_runs, is_bottom, options));
                jobs.extend(
                    range.map(|range| create_job(start + range.start..start + range.end, false)),
                );
            }
            start = end;
        }
        jobs
    }
}

fn describe_table(
    table: &DurableTable,
    intact_runs: &[Arc<Run>],
    write_load: WriteLoad,
    options: &StoreOptions,
) -> TableState {
    TableState {
        expiring_bytes: table.options.expires.then(|| sum_lengths(intact_runs)),
        write_load,
        has_too_many_runs: count_runs(intact_runs) >= options.max_run_count,
    }
}

/// The spills of one staging count as one run for each merge that they need, so that the commit of a
/// large import does not stall the writer.
fn count_runs(runs: &[Arc<Run>]) -> usize {
    let origins = runs.chunk_by(|left, right| left.record.origin == right.record.origin);
    origins
        .map(|runs| runs.len().div_ceil(MAX_MERGE_INPUT_COUNT))
        .sum()
}

fn sum_lengths(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.totals.length).sum()
}
