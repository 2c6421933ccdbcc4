//! Orders the writes of a primary and turns them into frames.

mod indexes;
mod schema;
mod users;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use waybill_protocol::{Error, ErrorCode, Quoted};
use waybill_store::{Store, TableId};
use waybill_wal::{BatchBuilder, FrameBatch, Log, LogPosition, Lsn};

use self::indexes::IndexLog;
use super::backlog::{Backlog, LoadRequest, TURN_BYTES};
use super::batch::{Commit, CommitBatch, CommitBody, CommitId, Transaction};
use super::completion::Outcomes;
use super::conflicts::Conflicts;
use super::executor::{ExecutionContext, Executor, LaterWrites, MAX_WORK_BYTES};
use super::imports::OpenImports;
use super::recent_writes::{PrefetchPins, RecentWrites};
use super::uptime::UptimeClock;
use super::{Completion, Outcome, Submission, WriteRequest};
use crate::DatabaseOptions;
use crate::catalog::Catalog;
use crate::disk_space::ReserveAccess;
use crate::format::payload::{CommitHeader, FENCED_FINGERPRINT, Payload, append_commit};
use crate::format::record::Record;
use crate::pipeline::MAX_UNREPORTED_DELAY;
use crate::replay::{CommitTimes, ImportStager, ReplayState};

/// A submission is loaded into the CPU cache while this many before it are sequenced.
const PREFETCH_DISTANCE: usize = 2;

/// What the sequencer knows about the rest of the node during one step.
pub struct SequencerInput<'a> {
    pub now: Duration,
    pub unix_time: Duration,
    pub applied_lsn: Lsn,
    /// The ids of commits below this LSN have expired.
    pub commit_id_expiry_lsn: Lsn,
    /// Why the writes that free no space are refused, if they are.
    pub disk_refusal: Option<&'static str>,
    /// Recovery would halt at damage if it read the frames through this LSN.
    pub damaged_end_lsn: Lsn,
    pub log: &'a Log,
    pub store: &'a Store<Catalog>,
    pub reserve_access: ReserveAccess,
    pub import_stager: &'a ImportStager,
    pub prefetch_pins: &'a PrefetchPins,
    pub options: &'a DatabaseOptions,
}

impl SequencerInput<'_> {
    /// Accepts every range delete on a low disk, where it may be what lets a merge run.
    fn check_range_tombstones(&self, table: TableId) -> Result<(), Error> {
        if self.disk_refusal.is_none() && self.store.has_excess_range_tombstones(table) {
            return Err(Error::new(
                ErrorCode::TryAgain,
                "DELETERANGE is refused until a merge has freed the memory of the table's earlier range deletes",
            ));
        }
        Ok(())
    }

    fn check_disk_space(&self) -> Result<(), Error> {
        self.disk_refusal.map_or(Ok(()), |reason| {
            Err(Error::new(ErrorCode::TryAgain, reason))
        })
    }
}

/// The serial part of the commit path, for one epoch.
pub struct Sequencer {
    builder: BatchBuilder,
    /// The bytes of all frames that earlier steps produced.
    log_offset: u64,
    /// The catalog after the last sequenced commit, which may not be applied yet.
    catalog: Arc<Catalog>,
    recent_writes: RecentWrites,
    conflicts: Conflicts,
    executor: Executor,
    imports: OpenImports,
    index_log: IndexLog,
    /// Import commits that wait until their import is staged.
    deferred: Vec<Submission>,
    backlog: Backlog,
    uptime_clock: UptimeClock,
    /// The times by which the published commits had taken effect.
    commit_times: CommitTimes,
    /// The uptime of the current step.
    uptime_ms: u64,
}

impl Sequencer {
    /// Continues the log after `position`. `state` must include all commits up to there.
    pub fn new(
        state: &ReplayState,
        position: LogPosition,
        options: &DatabaseOptions,
        now: Duration,
    ) -> Self {
        let uptime_ms = (state.commit_ids.uptime_ms).max(state.commit_times.get_last_time_ms());
        let mut commit_times = state.commit_times.clone();
        commit_times.add_delay(MAX_UNREPORTED_DELAY, uptime_ms);
        Self {
            builder: BatchBuilder::new(position),
            log_offset: 0,
            catalog: state.catalog.clone(),
            recent_writes: RecentWrites::new(
                state.commit_lsn,
                options.get_memory_plan().get_recent_writes_bytes(),
            ),
            conflicts: Conflicts::default(),
            executor: Executor::default(),
            imports: OpenImports::default(),
            index_log: IndexLog::new(),
            deferred: Vec::new(),
            backlog: Backlog::default(),
            uptime_ms: state.commit_ids.uptime_ms,
            commit_times,
            uptime_clock: UptimeClock::new(
                Duration::from_millis(uptime_ms),
                options.commit_id_retention,
                now,
            ),
        }
    }

    /// Returns whether work is waiting for earlier frames to be applied.
    pub fn is_waiting_for_apply(&self) -> bool {
        self.imports.has_queued_parts() || !self.deferred.is_empty() || !self.backlog.is_empty()
    }

    /// Returns whether the next step must wait until `applied_lsn` advances.
    pub fn is_blocked(&self, now: Duration, applied_lsn: Lsn) -> bool {
        let next_lsn = self.builder.get_last().lsn + 1;
        self.uptime_clock.is_stalled(now, applied_lsn, next_lsn)
            || self.recent_writes.is_full(applied_lsn)
    }

    /// Must follow each decision to run no step, because a client whose request waits is not idle.
    pub fn suspend_import_timeouts(&mut self, now: Duration) {
        self.imports.suspend_timeouts(now);
    }

    /// Returns the batch that the load stage must prepare for the next turn, if one can begin.
    pub fn take_load_request(&mut self, applied_lsn: Lsn) -> Option<LoadRequest> {
        let request = self.backlog.begin_turn(applied_lsn)?;
        if let WriteRequest::Commits(batch) = &request.submission.request {
            let first_index = request.submission.outcomes.len();
            (self.recent_writes).begin_turn(batch.iter_hashes_from(first_index));
        }
        Some(request)
    }

    /// Appends a frame that belongs to no transaction.
    pub fn append_frame(&mut self, payload: Payload<'_>) {
        payload.append_to(&mut self.builder);
    }

    /// Logs that the committed rows from `min_version` on age from `time`.
    pub fn log_delay(&mut self, min_version: Lsn, time: Duration) {
        let uptime_ms = self.uptime_clock.get_uptime_ms(time);
        self.append_frame(Payload::Delay {
            min_version,
            uptime_ms,
        });
    }

    /// Records that the rows with a version below `before_lsn` were readable by `time`.
    pub fn record_publication(&mut self, before_lsn: Lsn, time: Duration) {
        let uptime_ms = self
            .uptime_clock
            .get_uptime(time)
            .as_nanos()
            .div_ceil(1_000_000);
        self.commit_times
            .record_commit(uptime_ms as u64, before_lsn);
    }

    /// Returns a lower bound of the versions of the rows of all later commits.
    #[inline]
    pub fn get_min_uncommitted_version(&self) -> Lsn {
        (self.imports.find_oldest_import()).unwrap_or(self.builder.get_last().lsn + 1)
    }

    /// Makes each of `completions` wait for a frame after `previous_lsn`, the end of the log before
    /// their step. Otherwise a deposed primary could reject a commit because of outdated rows.
    pub fn require_new_frame(&mut self, previous_lsn: Lsn, completions: &mut [Completion]) {
        if !completions.iter().any(Completion::depends_on_state) {
            return;
        }
        if self.builder.get_last().lsn == previous_lsn {
            self.append_frame(Payload::Barrier);
        }
        for completion in completions {
            completion.lsn = completion.lsn.max(previous_lsn + 1);
        }
    }

    /// Returns the frames that were appended since the last call.
    pub fn take_frames(&mut self) -> FrameBatch {
        let frames = self.builder.take_batch();
        self.log_offset += frames.as_bytes().len() as u64;
        frames
    }

    /// Aborts the imports that have reached a limit. Returns whether there were any.
    pub fn abort_expired_imports(&mut self, input: &SequencerInput<'_>) -> bool {
        let initial_position = self.builder.get_last();
        self.imports
            .abort_expired(&mut self.builder, input, self.log_offset);
        self.builder.get_last() != initial_position
    }

    /// Sequences `submissions` in order, and leaves those after a step's worth of work. Returns
    /// the completions, in ascending LSN order.
    pub fn sequence(
        &mut self,
        input: &SequencerInput<'_>,
        submissions: &mut VecDeque<Submission>,
    ) -> Vec<Completion> {
        let next_lsn = self.builder.get_last().lsn + 1;
        self.uptime_ms = self
            .uptime_clock
            .advance_uptime(input.now, input.applied_lsn, next_lsn);
        submissions
            .iter()
            .take(PREFETCH_DISTANCE)
            .for_each(Submission::prefetch_lines);
        let mut completions = Vec::with_capacity(submissions.len());
        for submission in std::mem::take(&mut self.deferred) {
            match self.is_awaiting_import(input, &submission) {
                true => self.deferred.push(submission),
                false => self.admit_submission(input, submission, &mut completions),
            }
        }
        let work_limit = self.get_work_bytes() + TURN_BYTES;
        while self.get_work_bytes() < work_limit
            && let Some(submission) = submissions.pop_front()
        {
            if let Some(later) = submissions.get(PREFETCH_DISTANCE - 1) {
                later.prefetch_lines();
            }
            self.admit_submission(input, submission, &mut completions);
        }
        if let Some(submission) = self.backlog.take_loaded_submission() {
            self.run_backlog_turn(input, submission, &mut completions);
        }
        self.imports
            .log_queued_parts(&mut self.builder, input, &mut completions);
        self.start_waiting_builds(input);
        // The I/O threads write to the counter of the pin too, so it is released in one burst.
        completions
            .iter_mut()
            .for_each(Completion::release_read_set);
        self.recent_writes
            .drop_unneeded_writes(input.applied_lsn, input.prefetch_pins);
        completions
    }

    /// Returns a total of the bytes that the sequencer has logged, copied or compared.
    fn get_work_bytes(&self) -> usize {
        let logged_bytes = self.log_offset as usize + self.builder.get_length();
        logged_bytes + self.executor.get_total_work_bytes()
    }

    /// Sequences as much of `submission` as one turn allows, and moves the rest to the backlog.
    #[inline]
    fn admit_submission(
        &mut self,
        input: &SequencerInput<'_>,
        submission: Submission,
        completions: &mut Vec<Completion>,
    ) {
        let mut client_id = 0;
        if let WriteRequest::Commits(batch) = &submission.request {
            client_id = batch.client_id;
            let read_set = batch.read_set.as_ref();
            if self.backlog.contains_client(client_id)
                || !read_set.is_some_and(|read_set| self.recent_writes.can_reconcile(read_set.lsn))
            {
                return self.backlog.push_submission(client_id, submission);
            }
        }
        if let Some(unfinished) = self.sequence_submission(input, submission, completions) {
            self.backlog.push_submission(client_id, unfinished);
        }
    }

    fn run_backlog_turn(
        &mut self,
        input: &SequencerInput<'_>,
        submission: Submission,
        completions: &mut Vec<Completion>,
    ) {
        let WriteRequest::Commits(batch) = &submission.request else {
            unreachable!("only commits enter the backlog");
        };
        let (client_id, loaded_bytes) = (batch.client_id, batch.arena.len());
        let initial_work_bytes = self.get_work_bytes();
        let unfinished = self.sequence_submission(input, submission, completions);
        let lsn = self.builder.get_last().lsn;
        self.recent_writes.end_turn();
        let turn_bytes = loaded_bytes + self.get_work_bytes() - initial_work_bytes;
        (self.backlog).end_turn(client_id, unfinished, turn_bytes, lsn);
    }

    /// Returns whether `submission` publishes an import that is not yet completely staged.
    #[inline]
    fn is_awaiting_import(&self, input: &SequencerInput<'_>, submission: &Submission) -> bool {
        let is_staging = |id| {
            self.imports.is_staging(
                id,
                input
                    .import_stager
                    .find_staged_import(id)
                    .map(|staged| staged.0),
            )
        };
        matches!(&submission.request, WriteRequest::Commits(batch) if batch.list_imports().any(is_staging))
    }

    /// Returns `submission` if commits of it are left for another turn.
    fn sequence_submission(
        &mut self,
        input: &SequencerInput<'_>,
        mut submission: Submission,
        completions: &mut Vec<Completion>,
    ) -> Option<Submission> {
        if self.is_awaiting_import(input, &submission) {
            self.deferred.push(submission);
            return None;
        }
        if let WriteRequest::Commits(batch) = &submission.request {
            self.sequence_batch(input, batch, &mut submission.outcomes);
            if submission.outcomes.len() < batch.commits.len() {
                return Some(submission);
            }
        }
        let Submission {
            request,
            outcomes,
            sender,
            ..
        } = submission;
        let builder = &mut self.builder;
        let mut sequenced_batch = None;
        let outcomes = match request {
            WriteRequest::Commits(batch) => {
                sequenced_batch = Some(batch);
                outcomes
            }
            WriteRequest::BeginImport => {
                vec![input.check_disk_space().and_then(|()| {
                    self.imports
                        .begin(builder, input.now, self.log_offset, None)
                })]
            }
            WriteRequest::BeginUserImport(access) => {
                let renewal = self.catalog.get_users().renew_access(&access);
                vec![input.check_disk_space().and(renewal).and_then(|access| {
                    (self.imports).begin(builder, input.now, self.log_offset, Some(&access))
                })]
            }
            WriteRequest::AbortUserImport(import_id, access) => {
                let result = self.imports.check_owner(import_id, Some(&access));
                vec![result.and_then(|()| self.imports.abort(builder, import_id))]
            }
            WriteRequest::AddImportPart(mut part) => {
                match input.check_disk_space().and_then(|()| {
                    self.imports
                        .accept_part(&mut part, (&self.catalog, &self.recent_writes), input)
                }) {
                    Ok(()) => {
                        self.imports.queue_part(part, sender);
                        return None;
                    }
                    Err(error) => vec![Err(error)],
                }
            }
            WriteRequest::MaintainIndex(work) => {
                vec![
                    self.commit_index_work(input, &work)
                        .map(|()| Outcome::Logged),
                ]
            }
            WriteRequest::AbortImport(import_id) => vec![self.imports.abort(builder, import_id)],
        };
        completions.push(Completion {
            lsn: self.builder.get_last().lsn,
            needs_publication: !(sequenced_batch.as_ref())
                .is_some_and(CommitBatch::writes_only_rows),
            outcomes,
            sender,
            batch: sequenced_batch,
        });
        None
    }

    /// Runs the loaded commits of `batch` that have no outcome yet, for at most one turn.
    #[inline]
    fn sequence_batch(
        &mut self,
        input: &SequencerInput<'_>,
        batch: &CommitBatch,
        outcomes: &mut Outcomes,
    ) {
        let read_set = batch.read_set.as_ref().expect("the batch is loaded");
        let work_limit = self.get_work_bytes() + TURN_BYTES;
        self.recent_writes.prefetch_lines(batch.list_first_slots());
        for commit in &batch.commits[outcomes.len()..read_set.end_commit_index] {
            outcomes.push(self.sequence_commit(input, batch, read_set.lsn, commit));
            if self.get_work_bytes() >= work_limit {
                break;
            }
        }
    }

    #[inline]
    fn sequence_commit(
        &mut self,
        input: &SequencerInput<'_>,
        batch: &CommitBatch,
        prefetch_lsn: Lsn,
        commit: &Commit,
    ) -> Result<Outcome, Error> {
        // Every batch but that of the turn has just passed `can_reconcile`.
        if !self.recent_writes.can_reconcile_turn(prefetch_lsn) {
            return Err(Error::new(
                ErrorCode::TryAgain,
                "reading the rows of the commit took too long under the current load",
            ));
        }
        if let Some(id) = &commit.id
            && let Some((lsn, record)) =
                self.recent_writes
                    .reconcile(&id.row, &batch.arena, prefetch_lsn, None)?
            && lsn >= input.commit_id_expiry_lsn
        {
            return answer_repeated_id(id, &batch.arena, lsn, &record);
        }
        if let Some(id) = &commit.id
            && id.after_lsn.saturating_add(1) < input.commit_id_expiry_lsn
        {
            let message = format_args!(
                "id {} may have committed after LSN {}, but the ids below LSN {} have expired",
                Quoted(id.text.get_bytes(&batch.arena)),
                id.after_lsn,
                input.commit_id_expiry_lsn
            );
            return Err(Error::new(ErrorCode::Expired, message));
        }
        let body = commit.body.as_ref().map_err(Error::clone)?;
        batch.authorize_commit(body, &self.catalog)?;
        if let (Some(id), CommitBody::Transaction(transaction)) = (&commit.id, body)
            && let Some(conflict) = (self.conflicts).find_conflict(
                id,
                &batch.arena,
                prefetch_lsn,
                &self.recent_writes,
            )?
            && conflict.lsn >= input.commit_id_expiry_lsn
        {
            return Err(conflict.create_error(id, batch, transaction, &self.catalog));
        }
        if input.disk_refusal.is_some() && !batch.is_allowed_on_low_disk(body, input.reserve_access)
        {
            input.check_disk_space()?;
        }
        let logged_id = commit.id.as_ref();
        let header = CommitHeader {
            unix_time_us: input.unix_time.as_micros() as u64,
            uptime_ms: self.uptime_ms,
            id: logged_id.map(|id| (id.text.get_bytes(&batch.arena), &id.fingerprint)),
            user: batch.get_user_name(),
            ..CommitHeader::default()
        };
        let lsn = match body {
            CommitBody::Transaction(transaction) => {
                let result =
                    self.commit_transaction(input, batch, prefetch_lsn, transaction, header);
                if let (Err(error), Some(id)) = (&result, logged_id)
                    && error.code == ErrorCode::Conflict
                {
                    let (builder, recent_writes) = (&mut self.builder, &mut self.recent_writes);
                    (self.conflicts).log_conflict(
                        error,
                        (id, &batch.arena),
                        header,
                        builder,
                        recent_writes,
                    );
                }
                result?
            }
            CommitBody::Resolve => append_commit(&mut self.builder, header, &[]).1,
            CommitBody::Schema(command) => self.commit_schema_command(input, command, header)?,
            CommitBody::Result(values) => {
                let mut records = Vec::new();
                (header.id).inspect(|_| Record::ReturnedValues(values).encode(&mut records));
                append_commit(&mut self.builder, header, &records).1
            }
            CommitBody::User(request) => {
                if let Some(lsn) = self.catalog.get_users().find_repetition(&request.command)? {
                    return Ok(Outcome::Committed(lsn));
                }
                self.commit_user_command(input, request, header)?
            }
        };
        let values = match body {
            CommitBody::Transaction(_) => self.executor.get_returned_values(),
            CommitBody::Result(values) => values,
            _ => &[],
        };
        if let Some(CommitId {
            row, fingerprint, ..
        }) = logged_id
        {
            let record = match values {
                [] => Cow::Borrowed(&fingerprint[..]),
                _ => [fingerprint, values].concat().into(),
            };
            self.recent_writes.record_row(
                row,
                row.key.get_bytes(&batch.arena),
                Some((lsn, &record)),
                lsn,
            );
        }
        Ok(if matches!(body, CommitBody::Resolve) {
            Outcome::Fenced
        } else {
            Outcome::from_commit(lsn, values)
        })
    }

    #[inline]
    fn commit_transaction(
        &mut self,
        input: &SequencerInput<'_>,
        batch: &CommitBatch,
        prefetch_lsn: Lsn,
        transaction: &Transaction,
        mut header: CommitHeader<'_>,
    ) -> Result<Lsn, Error> {
        if transaction.catalog_version != self.catalog.get_version() {
            batch.rebind_transaction(transaction, &self.catalog)?;
        }
        let mut import = None;
        if let Some((import_id, part_count)) = transaction.import {
            (self.imports.check_owner(import_id, batch.get_access()))
                .and_then(|()| {
                    self.imports
                        .check_complete(import_id, part_count, input.now)
                })
                .map_err(|error| error.at_operation(0))?;
            (self.imports.insert_guards).check_import(
                import_id,
                &self.catalog,
                batch.get_access(),
                !transaction.operations.is_empty(),
            )?;
            (self.imports.insert_guards).prepare_newer_rows(import_id, &self.catalog);
            let staged = input.import_stager.find_staged_import(import_id);
            let (summary, view) = staged.expect("the commit has waited for the staging");
            (header.import, import) = (Some(summary), Some(view));
        }
        let context = ExecutionContext {
            batch,
            catalog: &self.catalog,
            later_writes: Some(LaterWrites {
                prefetch_lsn,
                recent_writes: &self.recent_writes,
                import: import.as_ref(),
            }),
            max_work_bytes: MAX_WORK_BYTES,
        };
        self.executor.execute(&context, transaction)?;
        if let Some(rows) = self.imports.get_newer_rows(header.import) {
            self.executor.append_records(&rows.encode_records());
        }
        (self
            .executor
            .iter_range_deleted_tables(&batch.rows[transaction.rows.clone()]))
        .try_for_each(|table| input.check_range_tombstones(table))?;
        let unique_entries = (self.catalog.has_indexes())
            .then(|| {
                self.add_index_entries(input, (batch, transaction), prefetch_lsn, import.as_ref())
            })
            .transpose()?;
        if transaction.has_return && header.id.is_some() {
            self.executor.append_returned_values();
        }
        let records = self.executor.get_records();
        let (first_lsn, commit_lsn) = append_commit(&mut self.builder, header, records);
        if let Some(entries) = unique_entries {
            entries.record_entries(
                commit_lsn,
                &mut self.recent_writes,
                &mut self.imports.insert_guards,
            );
        }
        if let Some((summary, view)) = header.import.zip(import) {
            self.recent_writes.record_import(view, commit_lsn);
            if let Some(rows) = self.imports.get_newer_rows(header.import) {
                rows.record_effects(first_lsn, commit_lsn, &mut self.recent_writes);
            }
            self.imports.finish(summary.first_lsn);
        }
        if self.imports.insert_guards.has_keys() {
            let slots = &batch.rows[transaction.rows.clone()];
            let (guards, arena) = (&mut self.imports.insert_guards, &batch.arena);
            for range in self.executor.iter_deleted_ranges(slots, arena) {
                guards.record_range_delete(range.start.0, range.start.1, range.end.1);
            }
            for (index, row) in self.executor.iter_written_rows(slots, arena) {
                guards.record_write(slots[index].table, slots[index].key.get_bytes(arena), row);
            }
        }
        self.executor.record_effects(
            batch,
            transaction,
            first_lsn,
            commit_lsn,
            &mut self.recent_writes,
        );
        Ok(commit_lsn)
    }
}

/// Answers a request whose id the commit at `lsn` has logged. `record` is the fingerprint of that
/// commit, and then its returned values.
fn answer_repeated_id(
    id: &CommitId,
    arena: &[u8],
    lsn: Lsn,
    record: &[u8],
) -> Result<Outcome, Error> {
    let (fingerprint, values) = record.split_at(id.fingerprint.len());
    let text = Quoted(id.text.get_bytes(arena));
    let is_resolve = id.fingerprint == FENCED_FINGERPRINT;
    match (fingerprint == FENCED_FINGERPRINT, is_resolve) {
        (true, true) => Ok(Outcome::Fenced),
        (true, false) => Err(Error::invalid(format_args!(
            "id {text} cannot commit: COMMIT.RESOLVE has reported it as absent"
        ))),
        (false, true) => Ok(Outcome::Committed(lsn)),
        (false, _) if fingerprint == id.fingerprint => Ok(Outcome::from_commit(lsn, values)),
        (false, _) => Err(Error::new(
            ErrorCode::Committed,
            format_args!("lsn={lsn}: id {text} has committed with other operations"),
        )),
    }
}
