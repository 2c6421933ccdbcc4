//! Decides which runs compaction works on next, and keeps concurrent steps apart. Performs no I/O.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use crate::compaction::read_cost::get_surplus_read_bytes;
use crate::compaction::tiering::{self, MAX_MERGE_INPUT_COUNT, TableState, WriteLoad};
use crate::compaction::{expiry, garbage};
use crate::options::get_batch_length;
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
    /// Whether the expired files of the only run are removed, instead of a merge.
    pub is_expired: bool,
    /// The rows with a lower version have expired.
    pub expiry_lsn: u64,
    /// The runs above `runs` that can have operands of expired rows in them.
    pub operand_runs: Vec<Arc<Run>>,
    /// The runs below `runs`, if the merge can have to read them.
    pub older_runs: Vec<Arc<Run>>,
}

impl Job {
    fn get_input_bytes(&self) -> u64 {
        if self.is_expired {
            0
        } else {
            sum_lengths(&self.runs)
        }
    }

    /// Returns whether the current rows of all inputs, which a merge holds at once, take much memory.
    fn has_large_buffers(&self, options: &StoreOptions) -> bool {
        let row_lengths =
            (self.runs.iter()).map(|run| run.totals.length.checked_div(run.totals.entry_count));
        !self.is_expired && row_lengths.flatten().sum::<u64>() > options.get_merge_buffer_bytes()
    }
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
    /// The id of the first run of each claimed job with large buffers. All belong to one step.
    large_buffer_jobs: BTreeSet<u64>,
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
        let tables = tables.iter();
        let jobs = tables.flat_map(|(&id, table)| self.list_jobs(id, table, conditions, options));
        let mut jobs = Vec::from_iter(jobs);
        jobs.retain(|job| self.large_buffer_jobs.is_empty() || !job.has_large_buffers(options));
        jobs.sort_by_cached_key(|job| job.get_input_bytes() / (job.runs.len() as u64 - 1).max(1));
        let sizes = jobs.iter().map(Job::get_input_bytes);
        jobs.truncate(get_batch_length(sizes, options.get_batch_bytes()));
        let runs = jobs.iter().flat_map(|job| &job.runs);
        self.busy_runs.extend(runs.map(|run| run.record.id));
        let large_jobs = jobs.iter().filter(|job| job.has_large_buffers(options));
        (self.large_buffer_jobs).extend(large_jobs.map(|job| job.runs[0].record.id));
        jobs
    }

    pub fn release_job(&mut self, job: &Job, is_damaged: bool) {
        self.large_buffer_jobs.remove(&job.runs[0].record.id);
        for run in &job.runs {
            self.busy_runs.remove(&run.record.id);
            if is_damaged {
                self.damaged_runs.insert(run.record.id);
            }
        }
    }

    /// Returns the weight of the runs that a lookup in `table` would no longer meet once all due
    /// merges are complete. Unlike the run count, that does not grow with the size of the table.
    pub fn get_run_backlog(&self, table: &DurableTable, options: &StoreOptions) -> f64 {
        let runs = self.get_intact_runs(table);
        let weigh = |length| tiering::get_backlog_weight(length, options);
        let (mut weight, mut lengths, mut rest) = (0.0, Vec::new(), runs);
        while let Some(first) = rest.first() {
            let input_count = first.record.merge_input_count;
            let is_same_staging = |run: &&Arc<Run>| {
                run.record.origin == first.record.origin && run.record.merge_input_count == 0
            };
            let group_length = match input_count {
                0 => rest.iter().take_while(is_same_staging).count(),
                _ => rest.len().min(1 + input_count),
            };
            let group;
            (group, rest) = rest.split_at(group_length);
            let length = sum_lengths(group);
            if let [output, inputs @ ..] = group
                && input_count > 0
            {
                // A key is in the output or in the inputs, so each step of a long merge counts.
                let progress = output.totals.length as f64 / length.max(1) as f64;
                let input_weight = count_runs(inputs) as f64 * weigh(length / input_count as u64);
                weight += progress * weigh(length) + (1.0 - progress) * input_weight;
                lengths.push(length);
            } else {
                weight += count_runs(group) as f64 * weigh(length / group.len() as u64);
                lengths.extend(group.iter().map(|run| run.totals.length));
            }
        }
        // The merges that only an idle node performs, or that scans pay for, are never late.
        let table_state = describe_table(table, runs, WriteLoad::Busy, options);
        let merged_lengths = tiering::list_runs_after_merges(lengths, table_state, options);
        (weight - merged_lengths.into_iter().map(weigh).sum::<f64>()).max(0.0)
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
        let expiry_lsn = match table.options.expires {
            true => conditions.expiry_lsn.max(table.expiry_lsn),
            false => table.expiry_lsn,
        };
        let create_job = |range: Range<usize>, is_expired| {
            let is_bottom = range.end == table.runs.len();
            let operand_runs = runs[..range.start].iter().filter(|run| {
                is_bottom && expiry_lsn > 0 && expiry::has_live_operands(run, expiry_lsn)
            });
            let has_marker = runs[range.clone()]
                .iter()
                .any(|run| run.record.expiry_lsn > 0);
            let older_runs = table.runs[range.end..].iter().filter(|_| has_marker);
            Job {
                table: id,
                options: table.options,
                is_bottom,
                is_expired,
                expiry_lsn,
                operand_runs: operand_runs.cloned().collect(),
                older_runs: older_runs.cloned().collect(),
                runs: runs[range].to_vec(),
            }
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
            if is_bottom && expiry::can_remove_files(runs, expiry_lsn) {
                jobs.push(create_job(end - 1..end, true));
            } else {
                let lengths: Vec<u64> = free_runs.iter().map(|run| run.totals.length).collect();
                let oldest_runs = if is_bottom { free_runs } else { &[] };
                let range = tiering::choose_merge(&lengths, table_state, options)
                    .or_else(|| {
                        expiry::choose_merge(oldest_runs, sum_lengths(runs), table.expiry_lsn)
                    })
                    .or_else(|| garbage::choose_merge(free_runs, is_bottom, options))
                    .or_else(|| {
                        let runs = free_runs.iter();
                        let surplus: Vec<u64> =
                            runs.map(|run| get_surplus_read_bytes(run)).collect();
                        tiering::choose_paid_merge(&lengths, &surplus, table_state, options)
                    });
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
        expiring_bytes: (table.options.expires || table.expiry_lsn > 0)
            .then(|| sum_lengths(intact_runs)),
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
