//! Decides which runs compaction works on next, and keeps concurrent steps apart. Performs no I/O.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use crate::compaction::backlog::{BacklogMeter, count_runs, list_lengths, sum_lengths};
use crate::compaction::planner::TablePlanner;
use crate::compaction::purge::Purge;
use crate::compaction::reclaim::FileRewrite;
use crate::compaction::space::{SpaceBudget, get_max_peak_bytes};
use crate::compaction::tiering::{TableState, WriteLoad};
use crate::options::get_batch_length;
use crate::run::Run;
use crate::state::{DurableTable, DurableTables};
use crate::{StoreOptions, TableId, TableOptions};

pub(crate) enum JobKind {
    /// One step of a merge, which writes about `step_bytes`, on one thread for each whole file.
    Merge {
        step_bytes: u64,
    },
    /// Replaces the run that has the same id.
    RemoveFiles(Arc<Run>),
    RewriteFile(FileRewrite),
    /// Rewrites the files that have the prefix of the purge.
    PurgePrefix {
        input_bytes: u64,
    },
}

pub(crate) struct Job {
    pub table: TableId,
    pub options: TableOptions,
    /// Adjacent runs, newest first.
    pub runs: Vec<Arc<Run>>,
    /// Whether no older run exists, so that tombstones have nothing left to hide.
    pub is_bottom: bool,
    pub kind: JobKind,
    /// The rows with a lower version have expired.
    pub expiry_lsn: u64,
    /// The runs above `runs` that can have operands of expired rows in them.
    pub operand_runs: Vec<Arc<Run>>,
    /// The runs below `runs`, if the merge can have to read them.
    pub older_runs: Vec<Arc<Run>>,
    /// The purge of which this is a step.
    pub purge: Option<Arc<Purge>>,
}

impl Job {
    fn get_input_bytes(&self) -> u64 {
        match &self.kind {
            JobKind::Merge { .. } => sum_lengths(&self.runs),
            JobKind::RemoveFiles(_) => 0,
            JobKind::PurgePrefix { input_bytes } => *input_bytes,
            JobKind::RewriteFile(rewrite) => rewrite.output_bytes,
        }
    }

    /// Returns a bound on the disk space that the job and the rest of its merge occupy.
    fn get_peak_bytes(&self, options: &StoreOptions) -> u64 {
        get_max_peak_bytes(&list_lengths(&self.runs), options).min(self.get_input_bytes())
    }

    /// Returns whether the current rows of all inputs, which a merge holds at once, take much memory.
    fn has_large_buffers(&self, options: &StoreOptions) -> bool {
        let row_lengths =
            (self.runs.iter()).map(|run| run.totals.length.checked_div(run.totals.entry_count));
        matches!(self.kind, JobKind::Merge { .. })
            && row_lengths.flatten().sum::<u64>() > options.get_merge_buffer_bytes()
    }
}

/// The conditions outside of the tables.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Conditions {
    pub write_load: WriteLoad,
    pub expiry_lsn: u64,
    /// The free disk space.
    pub available_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The ids of the runs of the running steps.
    busy_runs: BTreeSet<u64>,
    /// The ids of the runs of the steps that found corruption. Only newer runs are merged further.
    damaged_runs: BTreeSet<u64>,
    /// The id of the first run of each claimed job with large buffers. All belong to one step.
    large_buffer_jobs: BTreeSet<u64>,
    /// The disk space that each claimed job can occupy, by the id of its first run.
    claimed_bytes: BTreeMap<u64, u64>,
    /// The tables with a merge that waits for disk space.
    blocked_tables: BTreeSet<TableId>,
    backlog_meters: BTreeMap<TableId, BacklogMeter>,
    pub purges: BTreeMap<TableId, Arc<Purge>>,
}

impl Scheduler {
    /// Claims the jobs for one step. Those with the least input per removed run go first, so that a
    /// large merge never delays a small one, and the small tables with the most runs do not starve.
    pub fn claim_jobs(
        &mut self,
        tables: &DurableTables,
        conditions: Conditions,
        options: &StoreOptions,
    ) -> Vec<Job> {
        let claimed_bytes = self.claimed_bytes.values().sum();
        let budget = SpaceBudget::new(
            conditions.available_bytes.saturating_sub(claimed_bytes),
            options,
        );
        let mut jobs = self.list_jobs(tables, conditions, budget, options);
        jobs.retain(|job| self.large_buffer_jobs.is_empty() || !job.has_large_buffers(options));
        jobs.sort_by_cached_key(|job| job.get_input_bytes() / (job.runs.len() as u64 - 1).max(1));
        let sizes = jobs.iter().map(Job::get_input_bytes);
        let batch_bytes = options.get_batch_bytes().min(budget.merge_bytes);
        jobs.truncate(get_batch_length(sizes, batch_bytes));
        let claims = (jobs.iter()).map(|job| (job.runs[0].record.id, job.get_peak_bytes(options)));
        self.claimed_bytes.extend(claims);
        let runs = jobs.iter().flat_map(|job| &job.runs);
        self.busy_runs.extend(runs.map(|run| run.record.id));
        let large_jobs = jobs.iter().filter(|job| job.has_large_buffers(options));
        (self.large_buffer_jobs).extend(large_jobs.map(|job| job.runs[0].record.id));
        jobs
    }

    pub fn release_job(&mut self, job: &Job, is_damaged: bool) {
        self.claimed_bytes.remove(&job.runs[0].record.id);
        self.large_buffer_jobs.remove(&job.runs[0].record.id);
        for run in &job.runs {
            self.busy_runs.remove(&run.record.id);
            if is_damaged {
                self.damaged_runs.insert(run.record.id);
            }
        }
    }

    pub fn is_busy(&self, run: &Run) -> bool {
        self.busy_runs.contains(&run.record.id)
    }

    /// Returns whether any run was marked as damaged.
    pub fn clear_damaged_runs(&mut self) -> bool {
        !std::mem::take(&mut self.damaged_runs).is_empty()
    }

    /// Returns whether a merge waits for disk space.
    pub fn lacks_space(&self) -> bool {
        !self.blocked_tables.is_empty()
    }

    /// Returns the largest backlog of the `tables`. A merge that waits for disk space is not late,
    /// because only the writer can apply the deletion that frees it.
    pub fn measure_run_backlog(&mut self, tables: &DurableTables, options: &StoreOptions) -> f64 {
        let mut previous_meters = std::mem::take(&mut self.backlog_meters);
        let mut max_backlog = 0.0;
        for (&id, table) in tables {
            if self.blocked_tables.contains(&id) {
                continue;
            }
            let runs = self.get_intact_runs(table);
            // The merges that only an idle node starts, or that scans pay for, are never due.
            let state = describe_table(table, runs, WriteLoad::Busy, options);
            let mut meter = previous_meters.remove(&id).unwrap_or_default();
            max_backlog = meter.measure_backlog(runs, state, options).max(max_backlog);
            self.backlog_meters.insert(id, meter);
        }
        max_backlog
    }

    fn get_intact_runs<'a>(&self, table: &'a DurableTable) -> &'a [Arc<Run>] {
        let is_frozen = |run: &Arc<Run>| {
            self.damaged_runs.contains(&run.record.id) || run.is_boundary.load(SeqCst)
        };
        table.runs.split(is_frozen).next().unwrap_or_default()
    }

    fn list_jobs(
        &mut self,
        tables: &DurableTables,
        conditions: Conditions,
        budget: SpaceBudget,
        options: &StoreOptions,
    ) -> Vec<Job> {
        let mut jobs = Vec::new();
        self.blocked_tables.clear();
        let all_runs = tables.values().flat_map(|table| &table.runs);
        let tombstone_sizes = all_runs.map(|run| run.range_tombstones.get_memory_bytes());
        let mut max_tombstone_bytes = options.get_range_tombstone_bytes();
        if tombstone_sizes.sum::<u64>() > max_tombstone_bytes {
            max_tombstone_bytes /= tables.len() as u64;
        }
        for (&id, table) in tables {
            let runs = self.get_intact_runs(table);
            let planner = TablePlanner {
                id,
                table,
                runs,
                busy_runs: &self.busy_runs,
                state: describe_table(table, runs, conditions.write_load, options),
                expiry_lsn: match table.options.expires {
                    true => conditions.expiry_lsn.max(table.expiry_lsn),
                    false => table.expiry_lsn,
                },
                budget,
                max_tombstone_bytes,
                options,
                lacks_space: Cell::new(false),
            };
            jobs.extend(match self.purges.get(&id) {
                Some(purge) => purge.adjust_jobs(&planner, planner.list_jobs()),
                None => planner.list_jobs(),
            });
            if planner.lacks_space.get() {
                self.blocked_tables.insert(id);
            }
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
        expiring_bytes: (table.options.expires || table.expiry_lsn > 0)
            .then(|| sum_lengths(intact_runs)),
        write_load,
        has_too_many_runs: count_runs(intact_runs) >= options.max_run_count,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KeyPrefix;
    use crate::manifest::RunRecord;

    fn create_table(id: TableId, row_bytes: u64) -> (TableId, DurableTable) {
        let create_run = |index| {
            let id = u64::from(id) * 100 + index;
            let record = RunRecord {
                id,
                origin: id,
                ..RunRecord::default()
            };
            let mut run = Run::new(record, Vec::new(), None, Default::default());
            let totals = &mut Arc::get_mut(&mut run).unwrap().totals;
            (totals.length, totals.entry_count) = (8 << 20, (8 << 20) / row_bytes);
            run
        };
        let table = DurableTable {
            options: TableOptions {
                key_prefix: KeyPrefix::None,
                expires: false,
            },
            expiry_lsn: 0,
            runs: (0..50).map(create_run).collect(),
        };
        (id, table)
    }

    #[test]
    fn merges_with_large_buffers_run_one_at_a_time_and_delay_no_others() {
        let (mut scheduler, options) = (
            Scheduler::default(),
            StoreOptions::with_memory_limit(186 << 20),
        );
        let mut tables = DurableTables::from([1, 2].map(|id| create_table(id, 4 << 20)));
        let claim_jobs = |scheduler: &mut Scheduler, tables: &DurableTables| {
            scheduler.claim_jobs(tables, Conditions::default(), &options)
        };
        let first_job = claim_jobs(&mut scheduler, &tables).remove(0);
        assert!(claim_jobs(&mut scheduler, &tables).is_empty());
        tables.extend([create_table(3, 200)]);
        assert_eq!(claim_jobs(&mut scheduler, &tables)[0].table, 3);
        scheduler.release_job(&first_job, false);
        assert_eq!(claim_jobs(&mut scheduler, &tables).len(), 1);
    }
}
