//! Lists the jobs of one table that the free disk space allows.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::compaction::backlog::{list_lengths, sum_lengths};
use crate::compaction::read_cost::get_surplus_read_bytes;
use crate::compaction::reclaim::Reachability;
use crate::compaction::scheduler::{Job, JobKind};
use crate::compaction::space::{OutputEstimate, SpaceBudget, get_max_peak_bytes};
use crate::compaction::tiering::{self, TableState};
use crate::compaction::{expiry, garbage};
use crate::run::Run;
use crate::state::DurableTable;
use crate::{StoreOptions, TableId};

/// A merge uses several threads while its remaining input would fill this many files.
const MIN_PARALLEL_FILE_COUNT: u64 = 32;

pub(crate) struct TablePlanner<'a> {
    pub id: TableId,
    pub table: &'a DurableTable,
    /// The runs of `table` above the first damaged one.
    pub runs: &'a [Arc<Run>],
    pub busy_runs: &'a BTreeSet<u64>,
    pub state: TableState,
    pub expiry_lsn: u64,
    pub budget: SpaceBudget,
    /// The memory of the table's range tombstones above which all of its runs are merged.
    pub max_tombstone_bytes: u64,
    pub options: &'a StoreOptions,
    /// Set once `budget` has ruled out a merge.
    pub lacks_space: Cell<bool>,
}

impl TablePlanner<'_> {
    /// Returns jobs with disjoint runs.
    pub fn list_jobs(&self) -> Vec<Job> {
        let merges = self.list_merges();
        let removals = Vec::from_iter(self.iter_claimable_ranges().filter_map(|range| {
            let kind = range.clone().find_map(|index| self.plan_removal(index))?;
            Some(self.create_job(range, kind))
        }));
        if !removals.is_empty() {
            return removals;
        }
        let needs_space = self.budget.is_low || (merges.is_empty() && self.lacks_space.get());
        match needs_space.then(|| self.plan_rewrite()).flatten() {
            Some(rewrite) => vec![rewrite],
            None => merges,
        }
    }

    pub(super) fn is_busy(&self, run: &Run) -> bool {
        self.busy_runs.contains(&run.record.id)
    }

    /// Returns the unfinished merges and the other single runs that no job has claimed.
    fn iter_claimable_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let runs = self.runs.iter().enumerate();
        runs.filter(|(_, run)| run.record.start_key.is_none() && !self.is_busy(run))
            .map(|(index, run)| index..index + 1 + run.record.merge_input_count)
    }

    /// Plans to remove files of the run at `index` unread.
    fn plan_removal(&self, index: usize) -> Option<JobKind> {
        let run = &self.runs[index];
        // An unfinished merge keeps its inputs, also those without files.
        let mut older_runs = self.table.runs[index + 1..].iter();
        let is_oldest =
            older_runs.all(|older| older.record.start_key.is_some() && older.files.is_empty());
        let replacement =
            if is_oldest && expiry::can_remove_files(&self.runs[..=index], self.expiry_lsn) {
                expiry::remove_expired_files(run, self.expiry_lsn)
            } else {
                Reachability::new(self.runs, index).remove_unreachable_files()?
            };
        Some(JobKind::RemoveFiles(replacement))
    }

    fn plan_rewrite(&self) -> Option<Job> {
        self.iter_claimable_ranges().find_map(|range| {
            let rewrite = range.clone().find_map(|index| {
                Reachability::new(self.runs, index).choose_rewrite(self.budget.reclaim_bytes)
            })?;
            Some(self.create_job(range, JobKind::RewriteFile(rewrite)))
        })
    }

    /// Returns the unfinished merges, and a merge for each stretch of runs between them.
    fn list_merges(&self) -> Vec<Job> {
        let unfinished_merges = self.iter_claimable_ranges().filter(|range| range.len() > 1);
        let mut jobs =
            Vec::from_iter(unfinished_merges.filter_map(|range| self.continue_merge(range)));
        let mut start = 0;
        for free_runs in self.runs.split(|run| self.is_busy(run) || run.is_merging()) {
            jobs.extend(self.start_merge(start, free_runs));
            start += free_runs.len() + 1;
        }
        jobs
    }

    fn continue_merge(&self, range: Range<usize>) -> Option<Job> {
        let (mut step_bytes, mut budget_bytes) =
            (self.options.file_bytes, self.budget.continuation_bytes);
        let parallel_bytes = step_bytes * self.options.merge_thread_count as u64;
        let input_bytes = sum_lengths(&self.runs[range.start + 1..range.end]);
        // A thread can write two files, and other merges need space too.
        if input_bytes >= MIN_PARALLEL_FILE_COUNT * step_bytes && 8 * parallel_bytes <= budget_bytes
        {
            step_bytes = parallel_bytes;
        } else if step_bytes > budget_bytes {
            let estimate = self.estimate_output(range.start + 1..range.end);
            if estimate.frees_space() {
                step_bytes = self.budget.get_reclaim_step_bytes(self.options);
                budget_bytes = self.budget.reclaim_bytes;
            }
            if !self.check_space(step_bytes.min(estimate.output_bytes), budget_bytes) {
                return None;
            }
        }
        Some(self.create_job(range, JobKind::Merge { step_bytes }))
    }

    /// Chooses a merge among `free_runs`, the first of which has the index `start`.
    fn start_merge(&self, start: usize, free_runs: &[Arc<Run>]) -> Option<Job> {
        let (options, budget) = (self.options, self.budget);
        let to_table_range = |range: &Range<usize>| start + range.start..start + range.end;
        let is_bottom = start + free_runs.len() == self.table.runs.len();
        let lengths = list_lengths(free_runs);
        let get_max_bytes =
            |range: &Range<usize>| get_max_peak_bytes(&lengths[range.clone()], options);
        let can_merge =
            |range: &Range<usize>| self.check_space(get_max_bytes(range), budget.merge_bytes);
        let reclaim_step_bytes = budget.get_reclaim_step_bytes(options);
        let can_reclaim = |range: &Range<usize>| {
            get_max_bytes(range) <= budget.reclaim_bytes || {
                let estimate = self.estimate_output(to_table_range(range));
                self.check_space(
                    estimate.get_peak_bytes(reclaim_step_bytes),
                    budget.reclaim_bytes,
                )
            }
        };
        let create_job = |range: Option<Range<usize>>, step_bytes| {
            Some(self.create_job(to_table_range(&range?), JobKind::Merge { step_bytes }))
        };
        let range = tiering::choose_fitting_merge(&lengths, self.state, options, can_merge);
        create_job(range, options.file_bytes)
            .or_else(|| {
                let oldest_runs = if is_bottom { free_runs } else { &[] };
                let (table_bytes, expiry_lsn) = (sum_lengths(self.runs), self.table.expiry_lsn);
                let range = expiry::choose_merge(oldest_runs, table_bytes, expiry_lsn)
                    .filter(can_reclaim)
                    .or_else(|| {
                        garbage::choose_merge(
                            free_runs,
                            is_bottom,
                            self.max_tombstone_bytes,
                            options,
                            can_reclaim,
                        )
                    })
                    .or_else(|| {
                        let needs_space = budget.is_low || self.lacks_space.get();
                        expiry::choose_oldest_run(oldest_runs, expiry_lsn)
                            .filter(|range| needs_space && can_reclaim(range))
                    });
                create_job(range, reclaim_step_bytes)
            })
            .or_else(|| {
                let surplus =
                    Vec::from_iter(free_runs.iter().map(|run| get_surplus_read_bytes(run)));
                let range = tiering::choose_paid_merge(&lengths, &surplus, self.state, options);
                create_job(range.filter(can_merge), options.file_bytes)
            })
    }

    /// Returns whether `required_bytes` are within `budget_bytes`, and records if not.
    pub(super) fn check_space(&self, required_bytes: u64, budget_bytes: u64) -> bool {
        let fits = required_bytes <= budget_bytes;
        self.lacks_space.update(|lacks_space| lacks_space || !fits);
        fits
    }

    fn estimate_output(&self, inputs: Range<usize>) -> OutputEstimate {
        let is_bottom = inputs.end == self.table.runs.len();
        let min_movable_bytes = (self.options).get_min_movable_bytes(self.table.options.expires);
        OutputEstimate::new(
            &self.runs[inputs],
            is_bottom,
            self.expiry_lsn,
            min_movable_bytes,
        )
    }

    pub(super) fn create_job(&self, range: Range<usize>, kind: JobKind) -> Job {
        let (table, runs, expiry_lsn) = (self.table, self.runs, self.expiry_lsn);
        let is_bottom = range.end == table.runs.len();
        let operand_runs = runs[..range.start].iter().filter(|run| {
            is_bottom && expiry_lsn > 0 && expiry::has_live_operands(run, expiry_lsn)
        });
        let has_marker = runs[range.clone()]
            .iter()
            .any(|run| run.record.expiry_lsn > 0);
        let older_runs = table.runs[range.end..].iter().filter(|_| has_marker);
        Job {
            table: self.id,
            options: table.options,
            is_bottom,
            kind,
            expiry_lsn,
            operand_runs: operand_runs.cloned().collect(),
            older_runs: older_runs.cloned().collect(),
            runs: runs[range].to_vec(),
            purge: None,
        }
    }
}
