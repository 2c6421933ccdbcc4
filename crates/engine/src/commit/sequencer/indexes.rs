//! Logs the entries and the statuses of indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rangemap::RangeSet;
use waybill_protocol::limits::MAX_INDEX_ENTRY_BYTES;
use waybill_protocol::{Error, ErrorCode, Quoted, Right};
use waybill_store::{IoMode, ScanOptions, StagedView, TableId};
use waybill_wal::Lsn;

use super::{Sequencer, SequencerInput};
use crate::Table;
use crate::commit::batch::{CommitBatch, RowDemand, RowSlot, Transaction};
use crate::commit::index_work::{IndexTask, IndexWork};
use crate::commit::unique_entries::{SequencedState, UniqueEntries};
use crate::format::payload::{CommitHeader, append_commit};
use crate::format::record::Record;
use crate::format::schema::SchemaChange;
use crate::index::{Accuracy, Index, IndexEntry, IndexState, IndexStatus, Sweep};

/// What one sequencer knows about the indexes, beyond the catalog.
pub(super) struct IndexLog {
    /// For each indexed table, an LSN that only the views with its last blind change reach. Work from a
    /// view that lacks a commit of an earlier epoch is refused anyway.
    blind_change_lsns: BTreeMap<TableId, Lsn>,
    may_have_waiting_index: bool,
    /// A sweep that begins with an earlier view may miss entries that a purge must remove.
    purge_lsn: Lsn,
    /// The end of the log after the last step of a build or a sweep.
    step_end_lsn: Lsn,
    /// Reused for each commit.
    records: Vec<u8>,
    buffer: Vec<u8>,
}

impl IndexLog {
    pub fn new() -> Self {
        Self {
            blind_change_lsns: BTreeMap::new(),
            may_have_waiting_index: true,
            purge_lsn: 0,
            step_end_lsn: 0,
            records: Vec::new(),
            buffer: Vec::new(),
        }
    }

    /// Returns whether the view at `lsn` may lack a blind change of `table`.
    fn has_blind_change_after(&self, table: TableId, lsn: Lsn) -> bool {
        (self.blind_change_lsns.get(&table)).is_some_and(|&change_lsn| lsn < change_lsn)
    }
}

fn append_entry(records: &mut Vec<u8>, index: &Index, key: &[u8], value: Option<&[u8]>) {
    let index = index.id;
    Record::IndexEntry { index, key, value }.encode(records);
}

/// Commits.
impl Sequencer {
    /// Adds the index entries of the transaction that the executor has just run to its records. After a
    /// success, that transaction must be the next commit.
    pub(super) fn add_index_entries(
        &mut self,
        input: &SequencerInput<'_>,
        (batch, transaction): (&CommitBatch, &Transaction),
        prefetch_lsn: Lsn,
        import: Option<&StagedView>,
    ) -> Result<UniqueEntries, Error> {
        let (slots, arena) = (&batch.rows[transaction.rows.clone()], &batch.arena[..]);
        let mut blind_tables = BTreeSet::from_iter(self.executor.iter_range_deleted_tables(slots));
        if let Some((import_id, _)) = transaction.import {
            blind_tables.extend(self.imports.get_tables(import_id));
        }
        let view = input.store.load_view();
        let state = SequencedState {
            view: &view,
            recent_writes: &self.recent_writes,
            import,
        };
        let IndexLog {
            records, buffer, ..
        } = &mut self.index_log;
        records.clear();
        records.shrink_to(1 << 20);
        let (mut unique_entries, mut unique_additions) = (UniqueEntries::default(), Vec::new());
        let locate_error = |error: Error, table: &Table, row_index: usize| {
            let key = slots[row_index].key.get_bytes(arena);
            let operation_index = batch.find_last_write(transaction, row_index);
            error.at_row(operation_index, table.name.as_bytes(), key)
        };
        for (row_index, row) in self.executor.iter_written_rows(slots, arena) {
            let (slot, row) = (&slots[row_index], row.unwrap_or_default());
            let table = self.catalog.get_table(slot.table);
            let Some(table) = table.filter(|table| !table.indexes.is_empty()) else {
                continue;
            };
            let key = slot.key.get_bytes(arena);
            let old_row = (self.recent_writes).reconcile(slot, arena, prefetch_lsn, import)?;
            // A commit that was bound before the index existed has not read the row.
            let is_known = slot.demand == RowDemand::Value
                || (slot.demand == RowDemand::Version && old_row.is_none());
            blind_tables.extend((!is_known).then_some(table.id));
            let old_row = (old_row.as_ref().filter(|_| is_known)).map_or(&[][..], |row| &row.1);
            for index in table.iter_maintained_indexes() {
                if index.has_equal_values([old_row, row]) {
                    continue;
                }
                match index.encode_entry(key, old_row, buffer) {
                    Ok(Some(entry)) if index.is_unique => {
                        unique_entries.remove_entry(state, index, entry)?;
                    }
                    Ok(Some(entry)) => append_entry(records, index, entry.key, None),
                    _ => {}
                }
                let entry = index.encode_entry(key, row, buffer);
                match entry.map_err(|error| locate_error(error, table, row_index))? {
                    Some(entry) if index.is_unique => {
                        unique_additions.push((table, index, row_index, entry.key.to_vec()));
                    }
                    Some(entry) => append_entry(records, index, entry.key, Some(entry.value)),
                    None => {}
                }
            }
            check_entry_bytes(records)?;
        }
        let mut writes = None;
        for (table, index, row_index, entry_key) in unique_additions {
            let read_row = |key: &[u8]| {
                let (written_rows, deleted_ranges) = writes.get_or_insert_with(|| {
                    let get_id = |slot: &RowSlot| (slot.table, slot.key.get_bytes(arena));
                    let rows = self.executor.iter_written_rows(slots, arena);
                    (
                        BTreeMap::from_iter(rows.map(|(index, row)| (get_id(&slots[index]), row))),
                        RangeSet::from_iter(self.executor.iter_deleted_ranges(slots, arena)),
                    )
                });
                match written_rows.get(&(table.id, key)).copied() {
                    Some(row) => Ok(row.map(Vec::from)),
                    None if deleted_ranges.contains(&(table.id, key)) => Ok(None),
                    None => state.read_value(table.id, key),
                }
            };
            let entry = IndexEntry {
                key: &entry_key,
                value: slots[row_index].key.get_bytes(arena),
            };
            let is_readable = |key: &[u8]| {
                (batch.get_access())
                    .is_none_or(|access| access.has_right(Right::Read, table.name.as_bytes(), key))
            };
            (unique_entries.add_entry(state, index, entry, read_row, is_readable))
                .map_err(|error| locate_error(error, table, row_index))?;
        }
        unique_entries.encode_records(records);
        check_entry_bytes(records)?;
        self.executor.append_records(records);
        self.announce_blind_change(input, blind_tables);
        Ok(unique_entries)
    }

    /// Must directly precede the commit of a blind change to the rows of `table_ids`. It logs at most one
    /// commit, so that no later view lacks that change.
    pub(super) fn announce_blind_change(
        &mut self,
        input: &SequencerInput<'_>,
        mut table_ids: BTreeSet<TableId>,
    ) {
        let get_table = |&id: &TableId| self.catalog.get_table(id);
        table_ids.retain(|id| get_table(id).is_some_and(|table| !table.indexes.is_empty()));
        if table_ids.is_empty() {
            return;
        }
        let tables = table_ids.iter().filter_map(get_table);
        let indexes = tables.flat_map(Table::iter_maintained_indexes);
        let changes = indexes.filter_map(|index| {
            let mut status = index.status.clone();
            status.accuracy = status.accuracy.max(Accuracy::Unswept);
            if let Some(sweep) = &mut status.sweep {
                sweep.result = sweep.result.max(Accuracy::Unswept);
            }
            (status != index.status).then_some((index.id, status))
        });
        self.log_index_changes(input, Vec::new(), changes.collect());
        let lsns = &mut self.index_log.blind_change_lsns;
        lsns.retain(|&id, _| self.catalog.get_table(id).is_some());
        let next_lsn = self.builder.get_last().lsn + 1;
        lsns.extend(table_ids.into_iter().map(|id| (id, next_lsn)));
    }
}

fn check_entry_bytes(records: &[u8]) -> Result<(), Error> {
    if records.len() > MAX_INDEX_ENTRY_BYTES {
        return Err(Error::invalid(format_args!(
            "the index entries of the commit exceed {MAX_INDEX_ENTRY_BYTES} bytes; split it"
        )));
    }
    Ok(())
}

/// Builds and sweeps.
impl Sequencer {
    /// Returns the state in which a new index of `table` starts.
    pub(super) fn choose_initial_state(
        &mut self,
        input: &SequencerInput<'_>,
        table: TableId,
    ) -> IndexState {
        if self.imports.find_oldest_import_into(table).is_some() {
            self.index_log.may_have_waiting_index = true;
            return IndexState::Waiting;
        }
        let view = input.store.load_view();
        let (scan, mut is_empty) = (
            ScanOptions {
                limit: 1,
                ..ScanOptions::ALL
            },
            true,
        );
        let result = view.scan(table, scan, IoMode::CacheOnly, |_, _, _| {
            is_empty = false;
            ControlFlow::Break(())
        });
        match result.is_ok() && is_empty && !self.recent_writes.has_writes_after(view.get_lsn()) {
            true => IndexState::Ready,
            false => IndexState::Building(Vec::new()),
        }
    }

    /// Makes the next sweep of each index of `table_id` delete all its stale entries. The commit of the purge
    /// must follow directly.
    pub(super) fn restart_sweeps_for_purge(
        &mut self,
        input: &SequencerInput<'_>,
        table_id: TableId,
    ) {
        let tables = self.catalog.get_table(table_id).into_iter();
        let indexes = tables.flat_map(Table::iter_maintained_indexes);
        let changes = indexes
            .filter(|index| index.status.accuracy != Accuracy::Exact)
            .map(|index| {
                let mut status = index.status.clone();
                // A sweep for earlier purges goes on, or frequent purges would starve them.
                (status.sweep).take_if(|_| status.accuracy != Accuracy::Unpurged);
                status
                    .sweep
                    .iter_mut()
                    .for_each(|it| it.result = Accuracy::Unpurged);
                status.accuracy = Accuracy::Unpurged;
                (index.id, status)
            });
        self.log_index_changes(input, Vec::new(), changes.collect());
        self.index_log.purge_lsn = self.builder.get_last().lsn + 1;
    }

    /// Starts the builds whose older imports have ended.
    #[inline]
    pub(super) fn start_waiting_builds(&mut self, input: &SequencerInput<'_>) {
        if input.disk_refusal.is_some()
            || !std::mem::take(&mut self.index_log.may_have_waiting_index)
        {
            return;
        }
        let mut changes = Vec::new();
        for (table, index) in self.catalog.iter_maintained_indexes() {
            if index.status.state != IndexState::Waiting {
                continue;
            }
            let oldest_import = self.imports.find_oldest_import_into(table.id);
            if oldest_import.is_some_and(|import_id| import_id < index.created_lsn) {
                self.index_log.may_have_waiting_index = true;
                continue;
            }
            let state = IndexState::Building(Vec::new());
            changes.push((
                index.id,
                IndexStatus {
                    state,
                    ..index.status.clone()
                },
            ));
        }
        self.log_index_changes(input, Vec::new(), changes);
    }

    /// After an error, the maintenance stage repeats its step.
    pub(super) fn commit_index_work(
        &mut self,
        input: &SequencerInput<'_>,
        work: &IndexWork,
    ) -> Result<(), Error> {
        input.check_disk_space()?;
        if self.builder.get_last().lsn != self.index_log.step_end_lsn {
            work.has_met_commits.store(true, Relaxed);
        }
        let reject = || Error::new(ErrorCode::TryAgain, "the index work is outdated");
        let (table, index) = (self.catalog.get_index(work.index_id))
            .filter(|_| self.recent_writes.can_reconcile(work.view_lsn))
            .ok_or_else(reject)?;
        let is_building = matches!(index.status.state, IndexState::Building(_));
        if is_building != (work.task == IndexTask::Build)
            || index.status.get_next_key() != Some(&work.start_key)
            || (!is_building
                && index.status.sweep.is_none()
                && work.view_lsn < self.index_log.purge_lsn)
        {
            return Err(reject());
        }
        let view = input.store.load_view();
        let state = SequencedState {
            view: &view,
            recent_writes: &self.recent_writes,
            import: None,
        };
        let (mut records, mut unique_entries) = (Vec::new(), UniqueEntries::default());
        let (mut status, buffer) = (index.status.clone(), &mut self.index_log.buffer);
        for (slot, stale_key) in &work.rows {
            let key = slot.key.get_bytes(&work.arena);
            let row = (self.recent_writes).reconcile(slot, &work.arena, work.view_lsn, None)?;
            let row = row.as_ref().map_or(&[][..], |row| &row.1);
            if !is_building {
                let stale_key = stale_key.get_bytes(&work.arena);
                if index.is_entry_of_row(stale_key, key, row, buffer) {
                    continue;
                } else if index.is_unique {
                    let entry = IndexEntry {
                        key: stale_key,
                        value: key,
                    };
                    unique_entries.remove_entry(state, index, entry)?;
                } else {
                    append_entry(&mut records, index, stale_key, None);
                }
                continue;
            }
            let result = index
                .encode_entry(key, row, buffer)
                .and_then(|entry| match entry {
                    Some(entry) if index.is_unique => unique_entries.add_entry(
                        state,
                        index,
                        entry,
                        |key| state.read_value(table.id, key),
                        |_| true,
                    ),
                    Some(entry) => {
                        append_entry(&mut records, index, entry.key, Some(entry.value));
                        Ok(())
                    }
                    None => Ok(()),
                });
            match result {
                Err(error) if matches!(error.code, ErrorCode::Invalid | ErrorCode::Conflict) => {
                    let reason = format!("key={}: {}", Quoted(key), error.message);
                    tracing::warn!(
                        table = table.name,
                        index = index.name,
                        reason,
                        "index build failed"
                    );
                    status.state = IndexState::Failed(reason);
                    self.log_index_changes(input, Vec::new(), vec![(work.index_id, status)]);
                    return Ok(());
                }
                result => result?,
            }
        }
        let next_key = work.next_key.clone();
        match work.task {
            IndexTask::Build => {
                if next_key.is_none() {
                    tracing::info!(table = table.name, index = index.name, "index built");
                }
                status.state = next_key.map_or(IndexState::Ready, IndexState::Building);
                status.built_row_count += work.rows.len() as u64;
            }
            IndexTask::Sweep(accuracy) => {
                // From its first logged step on, a blind change marks the sweep itself.
                let result = accuracy.max(match status.sweep.take() {
                    Some(sweep) => sweep.result,
                    None if self
                        .index_log
                        .has_blind_change_after(table.id, work.view_lsn) =>
                    {
                        Accuracy::Unswept
                    }
                    None => Accuracy::Exact,
                });
                match next_key {
                    Some(next_key) => status.sweep = Some(Sweep { next_key, result }),
                    None => status.accuracy = result,
                }
            }
        }
        unique_entries.encode_records(&mut records);
        let changes = Vec::from_iter((status != index.status).then_some((index.id, status)));
        self.log_index_changes(input, records, changes);
        self.index_log.step_end_lsn = self.builder.get_last().lsn;
        unique_entries.record_entries(
            self.builder.get_last().lsn,
            &mut self.recent_writes,
            &mut self.imports.insert_guards,
        );
        Ok(())
    }

    /// Logs the entries in `records` and the new statuses as one commit, if there are any. It changes no
    /// row, so speculative executions stay valid.
    fn log_index_changes(
        &mut self,
        input: &SequencerInput<'_>,
        mut records: Vec<u8>,
        statuses: Vec<(TableId, IndexStatus)>,
    ) {
        let changes = statuses.into_iter();
        let changes =
            Vec::from_iter(changes.map(|(id, status)| SchemaChange::SetIndexStatus(id, status)));
        for change in &changes {
            Record::Schema(Box::new(change.clone())).encode(&mut records);
        }
        if records.is_empty() {
            return;
        }
        let header = CommitHeader {
            unix_time_us: input.unix_time.as_micros() as u64,
            uptime_ms: self.uptime_ms,
            is_maintenance: true,
            ..CommitHeader::default()
        };
        let (_, lsn) = append_commit(&mut self.builder, header, &records);
        for change in &changes {
            let catalog = Arc::make_mut(&mut self.catalog);
            (catalog.apply_change(change, lsn)).expect("the index is in this catalog");
        }
    }
}
