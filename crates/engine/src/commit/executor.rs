//! Runs the operations of one transaction and encodes their effects.

use std::ops::Range;

use waybill_protocol::limits::MAX_REQUEST_BYTES;
use waybill_protocol::{Comparison, Error, ErrorCode, ExpectedColumns, ExpectedVersion, LogMode};
use waybill_store::{EntryValue, StagedView, TableId};
use waybill_wal::Lsn;

use super::Span;
use super::action::{BoundAction, decode_column_ids};
use super::batch::{CommitBatch, RowDemand, RowSlot, Transaction};
use super::columns::{check_required_columns, check_row_size};
use super::rebind::reject_dropped_table;
use super::recent_writes::RecentWrites;
use super::returns::Returns;
use super::speculation::{Reuse, RowEffect};
use crate::catalog::{Catalog, ColumnId, Table};
use crate::format::operand::encode_update;
use crate::format::patch::{Assignment, decode_patch, patch_row};
use crate::format::reader::get_row_version;
use crate::format::record::Record;
use crate::format::row::{Value, decode_row, get_column};
use crate::format::trailer::split_trailer;

/// Bounds the time for which one commit occupies the sequencer, in bytes copied or compared.
pub const MAX_WORK_BYTES: usize = 192 << 20;
/// The work of resetting one row of the commit that a deleted range covers.
const COVERED_ROW_WORK_BYTES: usize = 8;
/// The work of finding one column in a row with the most columns.
const MAX_SEARCH_WORK_BYTES: usize = 4096;
/// The work of recording and applying one deleted range.
const RANGE_WORK_BYTES: usize = 4096;

#[derive(Clone, Copy)]
enum RowState {
    /// No operation has touched the row yet.
    Untouched,
    /// The row as earlier commits, the import or a range delete of this commit left it.
    Read(Option<(Lsn, Span)>),
    /// The after-image; `None` if the row is deleted.
    Written(Option<Span>),
    /// The after-image of a row that only updates have changed, and what they started from.
    Updated { row: Span, original: (Lsn, Span) },
    /// The effect of the speculative execution holds, so the row's operations are not repeated.
    Reused,
}

/// The state that a transaction runs against.
pub struct ExecutionContext<'a> {
    pub batch: &'a CommitBatch,
    pub catalog: &'a Catalog,
    /// `None` in a speculative execution, which sees only the prefetched rows.
    pub later_writes: Option<LaterWrites<'a>>,
    pub max_work_bytes: usize,
}

/// What takes effect between the prefetch of a transaction and its operations.
#[derive(Clone, Copy)]
pub struct LaterWrites<'a> {
    pub prefetch_lsn: Lsn,
    pub recent_writes: &'a RecentWrites,
    /// The import that the transaction publishes before its other operations.
    pub import: Option<&'a StagedView>,
}

/// Holds the effects of the last transaction. Its buffers are reused for the next one.
#[derive(Default)]
pub struct Executor {
    /// Parallel to the transaction's row slots.
    rows: Vec<RowState>,
    values: Vec<u8>,
    merged_row: Vec<u8>,
    operand: Vec<u8>,
    /// The row index that holds the table and start of each deleted range, and its end.
    deleted_ranges: Vec<(usize, Span)>,
    /// The row indexes by table and key. The first range delete fills it.
    sorted_row_indexes: Vec<usize>,
    work_bytes: usize,
    max_work_bytes: usize,
    earlier_work_bytes: usize,
    records: Vec<u8>,
    /// The index of each written row, and its record in `records`.
    written_rows: Vec<(usize, Span)>,
    returns: Returns,
}

impl Executor {
    /// Runs `transaction` and encodes its records. It has no other effect.
    pub fn execute(
        &mut self,
        context: &ExecutionContext<'_>,
        transaction: &Transaction,
    ) -> Result<(), Error> {
        let batch = context.batch;
        let slots = &batch.rows[transaction.rows.clone()];
        self.reset(slots.len(), context.max_work_bytes);
        self.mark_reused_rows(context, slots, transaction.reuse);
        if transaction.has_return {
            self.exclude_returned_rows(batch, transaction);
        }
        let mut skip_count = 0;
        let indexes = usize::from(transaction.import.is_some())..;
        for (index, operation) in indexes.zip(&batch.operations[transaction.operations.clone()]) {
            if skip_count > 0 {
                skip_count -= 1;
                // The other values keep their indexes in the reply.
                if let BoundAction::Return(ids) = operation.action
                    && let Some(table) = context.catalog.get_table(slots[operation.row_index].table)
                {
                    (self.returns)
                        .add_columns(table, &[], decode_column_ids(ids, &batch.arena))
                        .map_err(|error| error.at_operation(index))?;
                }
                continue;
            }
            if matches!(self.rows[operation.row_index], RowState::Reused) {
                continue;
            }
            let slot = &slots[operation.row_index];
            let Some(table) = context.catalog.get_table(slot.table) else {
                return Err(reject_dropped_table(index));
            };
            skip_count = self
                .execute_action(context, table, slots, operation.row_index, operation.action)
                .map_err(|error| {
                    error.at_row(
                        index,
                        table.name.as_bytes(),
                        slot.key.get_bytes(&batch.arena),
                    )
                })?;
        }
        self.encode_records(context.catalog, slots, &batch.arena);
        if self.records.len() > MAX_REQUEST_BYTES {
            // Their length depends on stored values, which the writer may have no right to read.
            return Err(Error::invalid(format_args!(
                "the after-images exceed the limit of {MAX_REQUEST_BYTES} bytes; use an import"
            )));
        }
        Ok(())
    }

    /// Returns the encoded records of the last transaction.
    pub fn get_records(&self) -> &[u8] {
        &self.records
    }

    /// Returns the encoded values of the last transaction's `RETURN` operations.
    pub fn get_returned_values(&self) -> &[u8] {
        &self.returns.encoded
    }

    /// Adds the record by which a resend of the last transaction gets its values.
    pub fn append_returned_values(&mut self) {
        Record::ReturnedValues(&self.returns.encoded).encode(&mut self.records);
    }

    /// Records the effects of the last transaction, whose records were logged from `first_lsn`.
    pub fn record_effects(
        &self,
        batch: &CommitBatch,
        transaction: &Transaction,
        first_lsn: Lsn,
        commit_lsn: Lsn,
        recent_writes: &mut RecentWrites,
    ) {
        let (slots, arena) = (&batch.rows[transaction.rows.clone()], &batch.arena);
        for &(row_index, before) in &self.deleted_ranges {
            let slot = &slots[row_index];
            recent_writes.record_range_delete(
                slot.table,
                slot.key.get_bytes(arena),
                before.get_bytes(arena),
                commit_lsn,
            );
        }
        for &(index, record) in &self.written_rows {
            let slot = &slots[index];
            let value = self.get_after_image(index, slot, arena);
            let version = get_row_version(first_lsn, record.end as usize);
            let image = value.map(|value| (version, value));
            recent_writes.record_row(slot, slot.key.get_bytes(arena), image, commit_lsn);
        }
    }

    #[inline]
    fn get_after_image<'a>(
        &'a self,
        index: usize,
        slot: &RowSlot,
        arena: &'a [u8],
    ) -> Option<&'a [u8]> {
        match slot.effect {
            Some(effect) if matches!(self.rows[index], RowState::Reused) => {
                effect.image.map(|image| image.get_bytes(arena))
            }
            _ => self.get_written_image(index),
        }
    }

    /// Returns the index among `slots` and the after-image of each row that the last transaction writes.
    pub fn iter_written_rows<'a>(
        &'a self,
        slots: &'a [RowSlot],
        arena: &'a [u8],
    ) -> impl Iterator<Item = (usize, Option<&'a [u8]>)> {
        (self.written_rows.iter())
            .map(move |&(index, _)| (index, self.get_after_image(index, &slots[index], arena)))
    }

    /// Adds encoded `records`, which change no row, to those of the last transaction.
    pub fn append_records(&mut self, records: &[u8]) {
        self.records.extend_from_slice(records);
    }

    /// Returns the start and the end of each range that the last transaction deletes.
    pub fn iter_deleted_ranges<'a>(
        &'a self,
        slots: &'a [RowSlot],
        arena: &'a [u8],
    ) -> impl Iterator<Item = Range<(TableId, &'a [u8])>> {
        self.deleted_ranges.iter().map(move |&(row_index, before)| {
            let RowSlot { table, key, .. } = slots[row_index];
            (table, key.get_bytes(arena))..(table, before.get_bytes(arena))
        })
    }

    /// Returns the table of each range that the last transaction, which has `slots`, deletes.
    pub fn iter_range_deleted_tables(&self, slots: &[RowSlot]) -> impl Iterator<Item = TableId> {
        (self.deleted_ranges.iter()).map(|&(row_index, _)| slots[row_index].table)
    }

    /// Returns the memory of the largest buffers.
    pub fn get_capacity_bytes(&self) -> usize {
        self.records.capacity() + self.values.capacity()
    }

    /// Copies the effects of the last transaction, a speculative one, to its `slots` and `arena`.
    pub fn store_effects(&self, slots: &mut [RowSlot], arena: &mut Vec<u8>) {
        slots.iter_mut().for_each(|slot| slot.effect = None);
        for &(index, record) in &self.written_rows {
            let record = Span::append(arena, record.get_bytes(&self.records));
            // A record of a whole row ends with that row.
            let image = self.get_written_image(index).map(|image| {
                if arena.ends_with(image) {
                    Span::new(arena.len() - image.len(), arena.len())
                } else {
                    Span::append(arena, image)
                }
            });
            slots[index].effect = Some(RowEffect { record, image });
        }
    }

    #[inline]
    fn get_written_image(&self, row_index: usize) -> Option<&[u8]> {
        let RowState::Written(image) = self.rows[row_index] else {
            unreachable!("only a written row has a record");
        };
        image.map(|image| image.get_bytes(&self.values))
    }

    /// Returns the bytes that all transactions so far have copied or compared.
    pub fn get_total_work_bytes(&self) -> usize {
        self.earlier_work_bytes + self.work_bytes
    }

    fn reset(&mut self, row_count: usize, max_work_bytes: usize) {
        self.max_work_bytes = max_work_bytes;
        self.rows.clear();
        self.rows.resize(row_count, RowState::Untouched);
        self.values.clear();
        self.values.shrink_to(4 << 20);
        self.deleted_ranges.clear();
        self.sorted_row_indexes.clear();
        self.earlier_work_bytes += std::mem::take(&mut self.work_bytes);
        self.records.clear();
        self.records.shrink_to(4 << 20);
        self.written_rows.clear();
        self.returns.clear();
    }

    #[inline]
    fn mark_reused_rows(
        &mut self,
        context: &ExecutionContext<'_>,
        slots: &[RowSlot],
        reuse: Reuse,
    ) {
        let batch = context.batch;
        let Some(LaterWrites {
            prefetch_lsn,
            recent_writes,
            ..
        }) = context.later_writes
        else {
            return;
        };
        if reuse == Reuse::Never
            || !batch
                .read_set
                .as_ref()
                .is_some_and(|read_set| read_set.has_effects)
            || !recent_writes.has_only_row_writes(prefetch_lsn)
        {
            return;
        }
        for (index, slot) in slots.iter().enumerate() {
            if slot.demand == RowDemand::Nothing
                || !recent_writes.has_row_write(slot, &batch.arena, prefetch_lsn)
            {
                self.rows[index] = RowState::Reused;
            } else if reuse == Reuse::Whole {
                return self.rows.fill(RowState::Untouched);
            }
        }
    }

    /// A `RETURN` needs the state of its row at that operation, which no stored effect has.
    fn exclude_returned_rows(&mut self, batch: &CommitBatch, transaction: &Transaction) {
        if transaction.reuse != Reuse::PerRow {
            return self.rows.fill(RowState::Untouched);
        }
        for operation in &batch.operations[transaction.operations.clone()] {
            if let BoundAction::Return(_) = operation.action {
                self.rows[operation.row_index] = RowState::Untouched;
            }
        }
    }

    /// Returns the number of following operations to skip.
    #[inline]
    fn execute_action(
        &mut self,
        context: &ExecutionContext<'_>,
        table: &Table,
        slots: &[RowSlot],
        row_index: usize,
        action: BoundAction,
    ) -> Result<u32, Error> {
        let conflict = |reason: &str| Err(Error::new(ErrorCode::Conflict, reason));
        let (slot, arena) = (&slots[row_index], &context.batch.arena[..]);
        match action {
            BoundAction::Put(row) => self.replace_row(row_index, row.get_bytes(arena)),
            BoundAction::Insert(row) => match self.load_row(context, slot, row_index)? {
                Some(_) => return conflict("the row exists"),
                None => self.replace_row(row_index, row.get_bytes(arena)),
            },
            BoundAction::Update(patch) => match self.load_row(context, slot, row_index)? {
                Some((_, base)) => {
                    self.update_row(table, row_index, base, decode_patch(patch.get_bytes(arena)))?
                }
                None => return conflict("the row is absent"),
            },
            BoundAction::PutIfAbsent(row) => {
                if self.load_row(context, slot, row_index)?.is_none() {
                    self.replace_row(row_index, row.get_bytes(arena));
                }
            }
            BoundAction::Merge(patch) => {
                let (_, base) = self.load_row(context, slot, row_index)?.unwrap_or_default();
                self.update_row(table, row_index, base, decode_patch(patch.get_bytes(arena)))?;
            }
            BoundAction::Fill(fill) => 'fill: {
                let Some((_, base)) = self.load_row(context, slot, row_index)? else {
                    break 'fill;
                };
                let mut old_ids = decode_row(base.get_bytes(&self.values))
                    .map(|column| column.0)
                    .peekable();
                let columns = decode_row(fill.get_bytes(arena)).filter(|&(id, _)| {
                    while old_ids.next_if(|&old_id| old_id < id).is_some() {}
                    old_ids.peek() != Some(&id)
                });
                let patch = Vec::from_iter(columns.map(|(id, value)| (id, Some(value))));
                drop(old_ids);
                if !patch.is_empty() {
                    self.update_row(table, row_index, base, patch)?;
                }
            }
            BoundAction::Increment {
                column_index,
                delta,
            } => {
                let base = self
                    .load_row(context, slot, row_index)?
                    .unwrap_or_default()
                    .1;
                let current = match get_column(base.get_bytes(&self.values), column_index) {
                    Some(Value::Integer(current)) => current,
                    _ => 0,
                };
                let sum = (current.checked_add(delta))
                    .ok_or_else(|| reject_overflow(table, column_index, [current, delta]))?;
                self.update_row(
                    table,
                    row_index,
                    base,
                    [(column_index, Some(Value::Integer(sum)))],
                )?;
            }
            BoundAction::Return(ids) => {
                let (_, row) = self.load_row(context, slot, row_index)?.unwrap_or_default();
                let ids = decode_column_ids(ids, arena);
                self.add_work(ids.len() * row.get_range().len().min(MAX_SEARCH_WORK_BYTES))?;
                (self.returns).add_columns(table, row.get_bytes(&self.values), ids)?;
            }
            BoundAction::Delete => self.rows[row_index] = RowState::Written(None),
            BoundAction::DeleteRange { before } => {
                self.delete_range(slots, arena, row_index, before)?
            }
            BoundAction::Check(expected) => {
                let version = self
                    .load_row(context, slot, row_index)?
                    .map_or(0, |row| row.0);
                match (expected, version) {
                    (ExpectedVersion::Present, 1..) => {}
                    (_, Lsn::MAX) => return conflict("this commit has written the row"),
                    (ExpectedVersion::Exactly(expected), _) if expected == version => {}
                    (_, 0) => return conflict("the row is absent"),
                    _ => return conflict(&format!("the row has version {version}")),
                }
            }
            BoundAction::CheckColumns(ExpectedColumns::AddedThrough(lsn)) => {
                if let Some(column) = table.find_column_added_after(lsn) {
                    return conflict(&format!("column {} was added after LSN {lsn}", column.name));
                }
            }
            BoundAction::CheckColumns(ExpectedColumns::Count(expected)) => {
                let count = table.iter_columns().count();
                if count != expected as usize {
                    return conflict(&format!("the table has {count} columns"));
                }
            }
            BoundAction::Require {
                operand,
                comparison,
            } => {
                if !self.compare_column(context, slot, row_index, operand, comparison)? {
                    return conflict("the required comparison does not hold");
                }
            }
            BoundAction::If {
                operand,
                comparison,
                skip_count,
            } => {
                if !self.compare_column(context, slot, row_index, operand, comparison)? {
                    return Ok(skip_count);
                }
            }
        }
        Ok(0)
    }

    /// Returns the version and value of a row. A row that this commit wrote has no version yet,
    /// which `Lsn::MAX` stands for.
    #[inline]
    fn load_row(
        &mut self,
        context: &ExecutionContext<'_>,
        slot: &RowSlot,
        row_index: usize,
    ) -> Result<Option<(Lsn, Span)>, Error> {
        match self.rows[row_index] {
            RowState::Read(image) => return Ok(image),
            RowState::Written(value) => return Ok(value.map(|value| (Lsn::MAX, value))),
            RowState::Updated { row, .. } => return Ok(Some((Lsn::MAX, row))),
            RowState::Reused => unreachable!("no operation runs on a reused row"),
            RowState::Untouched => {}
        }
        let arena = &context.batch.arena;
        let image = match context.later_writes {
            Some(later) => {
                (later.recent_writes).reconcile(slot, arena, later.prefetch_lsn, later.import)?
            }
            None => slot.get_prefetched_image(arena),
        };
        self.add_work(image.as_ref().map_or(0, |image| image.1.len()))?;
        let image = image.map(|(version, row)| (version, Span::append(&mut self.values, &row)));
        self.rows[row_index] = RowState::Read(image);
        Ok(image)
    }

    #[inline]
    fn replace_row(&mut self, row_index: usize, row: &[u8]) {
        self.rows[row_index] = RowState::Written(Some(Span::append(&mut self.values, row)));
    }

    #[inline]
    fn update_row<'a>(
        &mut self,
        table: &Table,
        row_index: usize,
        base: Span,
        patch: impl IntoIterator<Item = Assignment<'a>>,
    ) -> Result<(), Error> {
        self.merged_row.clear();
        patch_row(base.get_bytes(&self.values), patch, &mut self.merged_row);
        // The values of dropped columns would count toward the limit of the row.
        if let dropped_ids @ [_, ..] = table.get_dropped_ids() {
            self.operand.clear();
            patch_row(
                &self.merged_row,
                dropped_ids.iter().map(|&id| (id, None)),
                &mut self.operand,
            );
            std::mem::swap(&mut self.merged_row, &mut self.operand);
        }
        // A row that exists has its required columns, and no patch makes one null.
        if base.get_range().is_empty() {
            check_required_columns(table, decode_row(&self.merged_row).map(|column| column.0))?;
        }
        check_row_size(&self.merged_row, base.get_bytes(&self.values))?;
        self.add_work(self.merged_row.len())?;
        let row = Span::append(&mut self.values, &self.merged_row);
        self.rows[row_index] = match self.rows[row_index] {
            RowState::Read(Some(original)) | RowState::Updated { original, .. } => {
                RowState::Updated { row, original }
            }
            _ => RowState::Written(Some(row)),
        };
        Ok(())
    }

    fn compare_column(
        &mut self,
        context: &ExecutionContext<'_>,
        slot: &RowSlot,
        row_index: usize,
        operand: Span,
        comparison: Comparison,
    ) -> Result<bool, Error> {
        let mut operand = decode_row(operand.get_bytes(&context.batch.arena));
        let (column_index, right) = operand.next().expect("an operand has one column");
        let row = self
            .load_row(context, slot, row_index)?
            .unwrap_or_default()
            .1;
        let left = get_column(row.get_bytes(&self.values), column_index);
        Ok(comparison.is_satisfied_by(left.map(|left| left.cmp(&right))))
    }

    /// Discards this commit's earlier writes in the range, so that replay can apply all range
    /// deletes of a commit below all of its rows.
    fn delete_range(
        &mut self,
        slots: &[RowSlot],
        arena: &[u8],
        row_index: usize,
        before: Span,
    ) -> Result<(), Error> {
        let get_sort_key = |&index: &usize| (slots[index].table, slots[index].key.get_bytes(arena));
        let bounds = [
            get_sort_key(&row_index),
            (slots[row_index].table, before.get_bytes(arena)),
        ];
        if bounds[0] >= bounds[1] {
            return Ok(());
        }
        let indexes = &mut self.sorted_row_indexes;
        if indexes.is_empty() {
            indexes.extend(0..slots.len());
            indexes.sort_unstable_by_key(get_sort_key);
        }
        let [start, end] =
            bounds.map(|bound| indexes.partition_point(|index| get_sort_key(index) < bound));
        for &index in &indexes[start..end] {
            self.rows[index] = RowState::Read(None);
        }
        self.add_work(RANGE_WORK_BYTES + (end - start) * COVERED_ROW_WORK_BYTES)?;
        self.deleted_ranges.push((row_index, before));
        Ok(())
    }

    #[inline]
    fn add_work(&mut self, work_bytes: usize) -> Result<(), Error> {
        self.work_bytes += work_bytes;
        if self.work_bytes > self.max_work_bytes {
            return Err(Error::invalid(
                "the commit has too many range deletes or rewrites of large rows; split it",
            ));
        }
        Ok(())
    }

    fn encode_records(&mut self, catalog: &Catalog, slots: &[RowSlot], arena: &[u8]) {
        for &(row_index, before) in &self.deleted_ranges {
            let RowSlot { table, key, .. } = slots[row_index];
            Record::DeleteRange {
                table,
                from: key.get_bytes(arena),
                before: before.get_bytes(arena),
            }
            .encode(&mut self.records);
        }
        for (index, (slot, state)) in slots.iter().zip(&mut self.rows).enumerate() {
            let value = match *state {
                RowState::Untouched | RowState::Read(_) => continue,
                RowState::Reused => {
                    if let Some(effect) = slot.effect {
                        let record =
                            Span::append(&mut self.records, effect.record.get_bytes(arena));
                        self.written_rows.push((index, record));
                    }
                    continue;
                }
                RowState::Written(row) => row.map(|row| row.get_bytes(&self.values)).into(),
                RowState::Updated {
                    mut row,
                    original: (version, original),
                } => {
                    let old_row = split_trailer(original.get_bytes(&self.values));
                    // The updates have copied the old trailer.
                    row.end -= (original.get_range().len() - old_row.0.len()) as u32;
                    let columns = row.get_bytes(&self.values);
                    let (operand, trailer) = (&mut self.operand, &mut self.merged_row);
                    operand.clear();
                    trailer.clear();
                    let value = if catalog.get_log_mode(slot.table) == LogMode::Changes
                        && encode_update(version, old_row, columns, operand, trailer)
                    {
                        let start = self.values.len();
                        self.values.extend_from_within(row.get_range());
                        self.values.extend_from_slice(trailer);
                        row = Span::new(start, self.values.len());
                        EntryValue::Merge(&operand[..])
                    } else {
                        EntryValue::Put(row.get_bytes(&self.values))
                    };
                    // Later commits must see the trailer that the store will compute.
                    *state = RowState::Written(Some(row));
                    value
                }
            };
            let start = self.records.len();
            Record::Row {
                table: slot.table,
                key: slot.key.get_bytes(arena),
                value,
            }
            .encode(&mut self.records);
            self.written_rows
                .push((index, Span::new(start, self.records.len())));
        }
    }
}

#[cold]
fn reject_overflow(table: &Table, column_id: ColumnId, terms: [i64; 2]) -> Error {
    // A commit that names a dropped column fails before the sequencer executes it.
    let Some(column) = table.get_column(column_id) else {
        return Error::invalid("no such column");
    };
    let [current, delta] = terms.map(|term| column.column_type.format_integer(term));
    Error::invalid(format_args!(
        "INCR overflows: {} + {} is outside the range of column {}, which has type {}",
        current.escape_ascii(),
        delta.escape_ascii(),
        column.name,
        column.column_type
    ))
}
