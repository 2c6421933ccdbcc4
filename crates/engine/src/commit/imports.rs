//! The primary's open imports: validates their parts and paces them into the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use waybill_protocol::limits::MAX_MERGED_VALUE_BYTES;
use waybill_protocol::{Arguments, Error, ErrorCode, LogMode, Operation, Right, RowAction};
use waybill_store::{EntryValue, TableId};
use waybill_wal::{BatchBuilder, Lsn};

use super::columns::{
    check_required_columns, encode_imported_row, encode_partial_row, encode_patch,
};
use super::completion::OutcomeSender;
use super::import_entries::encode_imported_entries;
use super::import_inserts::{InsertGuards, NewerRows, PartInserts};
use super::recent_writes::RecentWrites;
use super::{Completion, Outcome, SequencerInput};
use crate::Access;
use crate::catalog::{Catalog, ColumnId, Table};
use crate::format::operand::Operand;
use crate::format::patch::decode_patch;
use crate::format::payload::{ChainSummary, MAX_IMPORT_CHUNK_BYTES, Payload};
use crate::format::record::Record;
use crate::format::row::decode_row;
use crate::pipeline::LOG_OFFSET_TOLERANCE_BYTES;
use crate::replay::MAX_STAGING_BACKLOG_BYTES;

const MAX_OPEN_IMPORT_COUNT: usize = 512;
const MAX_USER_IMPORT_COUNT: usize = 16;
/// Limit on the parts of all open imports together, each of which costs 8 bytes of memory.
const MAX_PART_COUNT: usize = 4 << 20;
/// Limit on the pairs of an open import and a table, each of which has a memtable or a file.
const MAX_STAGED_TABLE_COUNT: usize = 128 << 10;
/// The import frames that may be logged but not yet applied. A small commit is written behind at most these.
const WINDOW_BYTES: usize = 1 << 20;
/// The import frames of one step.
const STEP_BYTES: usize = WINDOW_BYTES / 4;
/// The import frames that may be logged but not yet staged. It is so far below the limit of the
/// backlog that the primary's apply stage never stages any.
const MAX_UNSTAGED_BYTES: usize = MAX_STAGING_BACKLOG_BYTES / 2;

/// An `IMPORT.PART`, encoded as records.
#[derive(Debug)]
pub struct ImportPart {
    import_id: u64,
    part_index: u32,
    fingerprint: u64,
    /// The rows, and then their index entries.
    records: Vec<u8>,
    rows_length: usize,
    /// The version of the catalog for whose indexes `records` has entries.
    entries_version: Lsn,
    tables: BTreeSet<TableId>,
    tables_with_operands: BTreeSet<TableId>,
    filled_columns: BTreeSet<(TableId, ColumnId)>,
    pub(crate) inserts: PartInserts,
    access: Option<Arc<Access>>,
}

impl ImportPart {
    /// Validates and encodes the operations of a part.
    pub fn encode(
        catalog: &Catalog,
        import_id: u64,
        part_index: u32,
        operations: Arguments<'_>,
    ) -> Result<Self, Error> {
        Self::encode_with_access(catalog, None, import_id, part_index, operations)
    }

    /// As [`Self::encode`], for a user if `access` is given.
    pub fn encode_with_access(
        catalog: &Catalog,
        access: Option<Arc<Access>>,
        import_id: u64,
        part_index: u32,
        mut operations: Arguments<'_>,
    ) -> Result<Self, Error> {
        let fingerprint = operations.get_fingerprint();
        let (mut records, mut row, mut row_count, mut tables) =
            (Vec::new(), Vec::new(), 0, BTreeSet::new());
        let (mut tables_with_operands, mut inserts) = (BTreeSet::new(), PartInserts::default());
        let mut filled_columns = BTreeSet::new();
        while !operations.is_empty() {
            let Operation {
                table: table_name,
                key,
                action,
            } = operations.take_operation(row_count)?;
            let encode_record = || -> Result<(), Error> {
                let mut grant_prefix: &[u8] = &[];
                if let Some(access) = &access {
                    let rights: &[_] = match action {
                        RowAction::Insert(_) | RowAction::PutIfAbsent(_) => &[Right::Insert],
                        RowAction::Check(_) => &[Right::Read],
                        RowAction::KeepNewer(_) => &[Right::Read, Right::Write],
                        _ => &[Right::Write],
                    };
                    for &right in rights {
                        grant_prefix = &access.find_grant(right, table_name, key)?.prefix;
                    }
                }
                let table = catalog.find_table(table_name)?;
                inserts.add_operation(table.id, grant_prefix, key, &action);
                if let RowAction::Check(_) = action {
                    return Ok(());
                }
                tables.insert(table.id);
                if let RowAction::KeepNewer(_) = action {
                    return Ok(());
                }
                row.clear();
                let value = encode_imported_value(table, action, &mut row, &mut filled_columns)?;
                if value.is_operand() && tables_with_operands.insert(table.id) {
                    check_operands_are_allowed(catalog, table.id)?;
                }
                Record::Row {
                    table: table.id,
                    key,
                    value,
                }
                .encode(&mut records);
                Ok(())
            };
            encode_record().map_err(|error| error.at_row(row_count, table_name, key))?;
            row_count += 1;
        }
        let mut part = Self {
            import_id,
            part_index,
            fingerprint,
            rows_length: records.len(),
            entries_version: 0,
            records,
            tables,
            tables_with_operands,
            filled_columns,
            inserts: PartInserts::default(),
            access,
        };
        part.update_index_entries(catalog, &mut inserts)?;
        Ok(Self { inserts, ..part })
    }

    fn update_index_entries(
        &mut self,
        catalog: &Catalog,
        inserts: &mut PartInserts,
    ) -> Result<(), Error> {
        let has_changed = |&id: &TableId| {
            (catalog.get_table(id)).is_some_and(|table| table.schema_version > self.entries_version)
        };
        if self.tables.iter().any(has_changed) {
            self.records.truncate(self.rows_length);
            let entries = encode_imported_entries(catalog, &self.records, inserts)?;
            self.records.reserve_exact(entries.len());
            self.records.extend_from_slice(&entries);
        }
        self.entries_version = catalog.get_version();
        Ok(())
    }

    /// Returns whether the part needs [`Database::prefetch_part`](crate::Database::prefetch_part).
    pub fn has_inserts(&self) -> bool {
        !self.inserts.is_empty()
    }

    /// Returns the memory that the part occupies.
    pub fn get_size_bytes(&self) -> usize {
        self.records.capacity() + self.inserts.get_size_bytes()
    }
}

fn check_operands_are_allowed(catalog: &Catalog, table: TableId) -> Result<(), Error> {
    match catalog.get_log_mode(table) {
        LogMode::Changes => Ok(()),
        LogMode::Rows => Err(Error::invalid(
            "the table logs whole rows, so an import cannot merge; run TABLE.SETLOG table CHANGES first",
        )),
    }
}

/// Encodes the effect of `action` into the empty `buffer`, and adds the columns of a `FILL` to `filled_columns`.
fn encode_imported_value<'a>(
    table: &Table,
    action: RowAction<'_>,
    buffer: &'a mut Vec<u8>,
    filled_columns: &mut BTreeSet<(TableId, ColumnId)>,
) -> Result<EntryValue<&'a [u8]>, Error> {
    Ok(match action {
        RowAction::Put(pairs) | RowAction::Insert(pairs) => {
            encode_imported_row(table, pairs, buffer)?;
            EntryValue::Put(buffer)
        }
        RowAction::PutIfAbsent(pairs) => {
            Operand::PutIfAbsent { row: &[] }.encode(buffer);
            encode_imported_row(table, pairs, buffer)?;
            EntryValue::Merge(buffer)
        }
        RowAction::Merge(assignments) => {
            check_merged_lengths(assignments.pairs.clone(), "MERGE")?;
            Operand::SetColumns { patch: &[] }.encode(buffer);
            let start = buffer.len();
            encode_patch(table, assignments, buffer)?;
            check_merged_ids(table, decode_patch(&buffer[start..]).map(|column| column.0))?;
            EntryValue::Merge(buffer)
        }
        RowAction::Fill(pairs) => {
            check_merged_lengths(pairs.clone(), "FILL")?;
            Operand::Fill { fill: &[] }.encode(buffer);
            let start = buffer.len();
            encode_partial_row(table, pairs, buffer)?;
            filled_columns.extend(decode_row(&buffer[start..]).map(|(id, _)| (table.id, id)));
            EntryValue::Merge(buffer)
        }
        RowAction::Delete => EntryValue::Delete,
        _ => {
            return Err(Error::invalid(
                "an import allows only PUT, PUTIFABSENT, INSERT, MERGE, FILL, DELETE, CHECK and KEEPNEWER",
            ));
        }
    })
}

/// The row is not read, so only this bounds how far it can grow.
fn check_merged_lengths(pairs: Arguments<'_>, keyword: &str) -> Result<(), Error> {
    match pairs
        .map(<[u8]>::len)
        .find(|&length| length > MAX_MERGED_VALUE_BYTES)
    {
        Some(length) => Err(Error::invalid(format_args!(
            "a value has {length} bytes, the limit for {keyword} in an import is {MAX_MERGED_VALUE_BYTES}; use PUT, or {keyword} in a commit"
        ))),
        None => Ok(()),
    }
}

fn check_merged_ids(table: &Table, ids: impl Iterator<Item = ColumnId>) -> Result<(), Error> {
    check_required_columns(table, ids).map_err(|error| {
        Error::invalid(format_args!(
            "{} in a new row; an import does not read the row, so it must set that column",
            error.message
        ))
    })
}

struct OpenImport {
    /// The user that has begun it.
    owner: Option<String>,
    summary: ChainSummary,
    part_fingerprints: Vec<u64>,
    tables: BTreeSet<TableId>,
    tables_with_operands: BTreeSet<TableId>,
    /// None of them is dropped. A `FILL` changes the version of a row if its column is null, which
    /// neither a consumer of the feed nor a node that has purged the column could tell.
    filled_columns: BTreeSet<(TableId, ColumnId)>,
    last_part_time: Duration,
    /// The reply to the last request for the import waits until this LSN is applied.
    reply_lsn: Lsn,
    /// Whether the current step has a request for the import, whose reply can wait for any of its frames.
    has_new_request: bool,
    /// The sequencer's count of logged bytes when the import began.
    start_offset: u64,
}

/// A part that is accepted but not completely logged.
struct QueuedPart {
    part: ImportPart,
    logged_length: usize,
    sender: OutcomeSender,
}

/// The open imports of one epoch.
#[derive(Default)]
pub struct OpenImports {
    imports: BTreeMap<u64, OpenImport>,
    pub(super) insert_guards: InsertGuards,
    queue: VecDeque<QueuedPart>,
    /// The LSN and length of each import frame that is not yet applied.
    window: VecDeque<(Lsn, usize)>,
    /// The time since which the sequencer has taken no request.
    suspension_time: Option<Duration>,
}

fn reject_unknown_import(import_id: u64) -> Error {
    Error::invalid(format_args!(
        "import {import_id} is not open: it never began, has committed, or was aborted by a \
         client, a restart or change of the primary, a dropped table, a revocation, damaged log, its timeout or \
         its log limit"
    ))
}

impl OpenImports {
    /// Returns the id of the oldest import, which is below the versions of all staged rows.
    #[inline]
    pub fn find_oldest_import(&self) -> Option<Lsn> {
        self.imports.keys().next().copied()
    }

    /// Returns the id of the oldest import that has a row of `table`.
    pub fn find_oldest_import_into(&self, table: TableId) -> Option<Lsn> {
        let mut imports = self.imports.iter();
        imports.find_map(|(&id, import)| import.tables.contains(&table).then_some(id))
    }

    /// Returns the tables of which the open import `import_id` has rows.
    pub fn get_tables(&self, import_id: Lsn) -> &BTreeSet<TableId> {
        &self.imports[&import_id].tables
    }

    /// Returns the id of an import that has an operand for `table`.
    pub fn find_merging_import(&self, table: TableId) -> Option<Lsn> {
        let mut imports = self.imports.iter();
        imports.find_map(|(&id, import)| import.tables_with_operands.contains(&table).then_some(id))
    }

    /// Returns the id of an import that has a `FILL` of `column`.
    pub fn find_filling_import(&self, column: (TableId, ColumnId)) -> Option<Lsn> {
        let mut imports = self.imports.iter();
        imports.find_map(|(&id, import)| import.filled_columns.contains(&column).then_some(id))
    }

    pub fn has_queued_parts(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn begin(
        &mut self,
        builder: &mut BatchBuilder,
        now: Duration,
        start_offset: u64,
        access: Option<&Access>,
    ) -> Result<Outcome, Error> {
        let owner = access.map(|access| access.get_name().to_owned());
        if let Some(access) = access {
            access.check_any_row(Right::Insert)?;
            let imports = self.imports.values().filter(|import| import.owner == owner);
            if imports.count() == MAX_USER_IMPORT_COUNT {
                let name = access.get_name();
                let message = format_args!(
                    "user {name} has {MAX_USER_IMPORT_COUNT} open imports, which is the limit"
                );
                return Err(Error::new(ErrorCode::TryAgain, message));
            }
        }
        if self.imports.len() == MAX_OPEN_IMPORT_COUNT {
            let message =
                format_args!("{MAX_OPEN_IMPORT_COUNT} imports are open, which is the limit");
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        let import_id = Payload::ImportBegin.append_to(builder);
        let import = OpenImport {
            owner,
            summary: ChainSummary::new(builder.get_last()),
            part_fingerprints: Vec::new(),
            tables: BTreeSet::new(),
            tables_with_operands: BTreeSet::new(),
            filled_columns: BTreeSet::new(),
            last_part_time: now,
            reply_lsn: import_id,
            has_new_request: false,
            start_offset,
        };
        self.imports.insert(import_id, import);
        Ok(Outcome::ImportOpened(import_id))
    }

    /// Fails as for an unknown import unless `access` is that of its user, or both have none.
    pub fn check_owner(&self, import_id: u64, access: Option<&Access>) -> Result<(), Error> {
        match self.imports.get(&import_id) {
            Some(import) if import.owner.as_deref() == access.map(Access::get_name) => Ok(()),
            _ => Err(reject_unknown_import(import_id)),
        }
    }

    /// Counts `part` as received. A repeated part loses its records.
    pub fn accept_part(
        &mut self,
        part: &mut ImportPart,
        (catalog, recent_writes): (&Catalog, &RecentWrites),
        input: &SequencerInput<'_>,
    ) -> Result<(), Error> {
        // The pin of the lookups must not wait in the queue.
        let (mut inserts, now) = (std::mem::take(&mut part.inserts), input.now);
        let ImportPart {
            import_id,
            part_index,
            ..
        } = *part;
        self.check_owner(import_id, part.access.as_deref())?;
        if let Some(access) = &part.access
            && (catalog.get_users().renew_access(access)?).is_revoked_since(access.version)
        {
            let message = "the grants of the user have changed while the part waited";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        let total_part_count: usize = self
            .imports
            .values()
            .map(|import| import.part_fingerprints.len())
            .sum();
        let total_table_count: usize = self
            .imports
            .values()
            .map(|import| import.tables.len())
            .sum();
        let import = self
            .imports
            .get_mut(&import_id)
            .ok_or_else(|| reject_unknown_import(import_id))?;
        (import.last_part_time, import.has_new_request) = (now, true);
        let reject = |reason: &str| {
            Err(Error::invalid(format_args!(
                "part {part_index} of import {import_id} {reason}"
            )))
        };
        let next_index = import.part_fingerprints.len();
        match import.part_fingerprints.get(part_index as usize) {
            Some(&fingerprint) if fingerprint == part.fingerprint => part.records = Vec::new(),
            Some(_) => return reject("differs from the part already received with that index"),
            None if part_index as usize > next_index => {
                return reject(&format!("skips part {next_index}"));
            }
            None if total_part_count == MAX_PART_COUNT => {
                return reject(&format!(
                    "exceeds the limit of {MAX_PART_COUNT} open parts; use larger parts"
                ));
            }
            None if part
                .tables
                .iter()
                .any(|&table| catalog.get_table(table).is_none()) =>
            {
                return reject("writes to a dropped table");
            }
            None if part.filled_columns.iter().any(|(table, column)| {
                (catalog.get_table(*table)).is_some_and(|it| it.get_dropped_ids().contains(column))
            }) =>
            {
                return reject("fills a dropped column");
            }
            None => {
                for table in part.tables.iter().filter_map(|&id| catalog.get_table(id)) {
                    table.check_import_names(import_id)?;
                }
                // The log mode can have changed since the part was encoded.
                for &table in &part.tables_with_operands {
                    check_operands_are_allowed(catalog, table)?;
                }
                part.update_index_entries(catalog, &mut inserts)?;
                if total_table_count + part.tables.difference(&import.tables).count()
                    > MAX_STAGED_TABLE_COUNT
                {
                    let message = format_args!(
                        "part {part_index} of import {import_id} exceeds the limit of {MAX_STAGED_TABLE_COUNT} tables, summed over all open imports"
                    );
                    return Err(Error::new(ErrorCode::TryAgain, message));
                }
                let memory_limit_bytes = input.options.memory_limit_bytes;
                (self.insert_guards).add_part(
                    import_id,
                    &inserts,
                    recent_writes,
                    memory_limit_bytes,
                )?;
                import.part_fingerprints.push(part.fingerprint);
                import
                    .tables_with_operands
                    .extend(&part.tables_with_operands);
                import.tables.extend(&part.tables);
                import.filled_columns.extend(&part.filled_columns);
            }
        }
        import.reply_lsn = Lsn::MAX;
        Ok(())
    }

    /// Queues an accepted part for [`Self::log_queued_parts`].
    pub fn queue_part(&mut self, part: ImportPart, sender: OutcomeSender) {
        self.queue.push_back(QueuedPart {
            part,
            logged_length: 0,
            sender,
        });
    }

    /// Appends as many import frames as the step's share and the window allow.
    pub fn log_queued_parts(
        &mut self,
        builder: &mut BatchBuilder,
        input: &SequencerInput<'_>,
        completions: &mut Vec<Completion>,
    ) {
        while self
            .window
            .pop_front_if(|frame| frame.0 <= input.applied_lsn)
            .is_some()
        {}
        if self.queue.is_empty() {
            return;
        }
        let unapplied_bytes: usize = self.window.iter().map(|frame| frame.1).sum();
        let unstaged_bytes = unapplied_bytes + input.import_stager.get_backlog_bytes();
        let mut budget = STEP_BYTES
            .min(WINDOW_BYTES.saturating_sub(unapplied_bytes))
            .min(MAX_UNSTAGED_BYTES.saturating_sub(unstaged_bytes));
        while let Some(QueuedPart {
            part,
            logged_length,
            ..
        }) = self.queue.front_mut()
        {
            let mut outcome = Err(());
            if let Some(import) = self.imports.get_mut(&part.import_id) {
                import.last_part_time = input.now;
                for chunk in part.records[*logged_length..].chunks(MAX_IMPORT_CHUNK_BYTES) {
                    if budget == 0 {
                        return;
                    }
                    let import_id = part.import_id;
                    let lsn = Payload::ImportChunk { import_id, chunk }.append_to(builder);
                    import.summary.add_frame(builder.get_last());
                    *logged_length += chunk.len();
                    self.window.push_back((lsn, chunk.len()));
                    budget = budget.saturating_sub(chunk.len());
                }
                import.reply_lsn = builder.get_last().lsn;
                outcome = Ok(Outcome::Logged);
            }
            let outcomes = vec![outcome.map_err(|()| reject_unknown_import(part.import_id))];
            let sender = self
                .queue
                .pop_front()
                .expect("the queue has a front")
                .sender;
            completions.push(Completion {
                lsn: builder.get_last().lsn,
                needs_publication: false,
                outcomes,
                sender,
                batch: None,
            });
        }
    }

    /// Returns whether an import is open and has frames that `staged` does not cover.
    pub fn is_staging(&self, import_id: u64, staged: Option<ChainSummary>) -> bool {
        self.imports.get(&import_id).is_some_and(|import| {
            staged != Some(import.summary)
                || self
                    .queue
                    .iter()
                    .any(|queued| queued.part.import_id == import_id)
        })
    }

    /// Checks that an import is open and has `part_count` parts.
    pub fn check_complete(
        &mut self,
        import_id: u64,
        part_count: u32,
        now: Duration,
    ) -> Result<(), Error> {
        let import = self
            .imports
            .get_mut(&import_id)
            .ok_or_else(|| reject_unknown_import(import_id))?;
        (import.last_part_time, import.has_new_request) = (now, true);
        match import.part_fingerprints.len() {
            actual if actual == part_count as usize => Ok(()),
            actual => Err(Error::invalid(format_args!(
                "part_count is {part_count}, but import {import_id} has {actual} parts"
            ))),
        }
    }

    /// Returns the rows that a commit must log above the `import` that it publishes.
    #[inline]
    pub(super) fn get_newer_rows(&self, import: Option<ChainSummary>) -> Option<&NewerRows> {
        self.insert_guards.get_newer_rows(import?.first_lsn)
    }

    /// Closes an import whose commit frame was logged.
    pub fn finish(&mut self, import_id: u64) {
        self.imports.remove(&import_id);
        self.insert_guards.finish_import(import_id);
    }

    pub fn abort(&mut self, builder: &mut BatchBuilder, import_id: u64) -> Result<Outcome, Error> {
        self.imports
            .get(&import_id)
            .ok_or_else(|| reject_unknown_import(import_id))?;
        self.abort_matching(builder, "a client requested it", |import| {
            import.summary.first_lsn == import_id
        });
        Ok(Outcome::Logged)
    }

    pub fn abort_imports_into(&mut self, builder: &mut BatchBuilder, table: TableId) {
        self.abort_matching(builder, "its table was dropped", |import| {
            import.tables.contains(&table)
        });
    }

    pub fn abort_imports_of(&mut self, builder: &mut BatchBuilder, user: &str) {
        self.abort_matching(builder, "its user has lost a grant", |import| {
            import.owner.as_deref() == Some(user)
        });
    }

    /// Excludes the time from `now` until the next [`Self::abort_expired`] from the import timeout.
    pub fn suspend_timeouts(&mut self, now: Duration) {
        self.suspension_time.get_or_insert(now);
    }

    /// Aborts the imports that are idle for too long, or pin too much log or damaged log.
    pub fn abort_expired(
        &mut self,
        builder: &mut BatchBuilder,
        input: &SequencerInput<'_>,
        log_offset: u64,
    ) {
        let SequencerInput { now, options, .. } = *input;
        let suspension = now - self.suspension_time.take().unwrap_or(now);
        for import in self.imports.values_mut() {
            if std::mem::take(&mut import.has_new_request) {
                import.reply_lsn = import.reply_lsn.max(builder.get_last().lsn);
            }
            import.last_part_time = match import.reply_lsn > input.applied_lsn {
                true => now,
                false => import.last_part_time + suspension,
            };
        }
        self.abort_matching(
            builder,
            "no part arrived within the import timeout",
            |import| now - import.last_part_time > options.import_timeout,
        );
        // The limit bounds the length of the frames, and also their space in the log, where each
        // group is padded to a block.
        let oldest_kept_id = self.imports.keys().copied().find(|&import_id| {
            (input.log.get_bytes_after(import_id)).saturating_sub(LOG_OFFSET_TOLERANCE_BYTES)
                <= options.import_log_limit_bytes
        });
        self.abort_matching(builder, "it reached the import log limit", |import| {
            log_offset - import.start_offset > options.import_log_limit_bytes
                || oldest_kept_id.is_none_or(|kept_id| import.summary.first_lsn < kept_id)
        });
        self.abort_matching(builder, "it pins a damaged log segment", |import| {
            import.summary.first_lsn <= input.damaged_end_lsn
        });
    }

    fn abort_matching(
        &mut self,
        builder: &mut BatchBuilder,
        reason: &str,
        predicate: impl Fn(&OpenImport) -> bool,
    ) {
        for (import_id, _) in self.imports.extract_if(.., |_, import| predicate(import)) {
            Payload::ImportAbort { import_id }.append_to(builder);
            self.insert_guards.abort_import(import_id);
            tracing::info!(import_id, reason, "import aborted");
        }
    }
}
