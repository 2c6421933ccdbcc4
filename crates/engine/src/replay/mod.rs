//! The one replay path, for recovery, followers and the primary's own commits. Performs no I/O.
//!
//! Invariants:
//! - Frames are accepted only at the next position: never after a gap and never twice.
//! - A transaction takes effect once, at the LSN of its commit frame.
//! - An open import never delays another transaction.
//! - Readers see the effects of a step only after all of it is applied and published.
//! - A step ends by the memory that it allocates, because a short patch can copy a long row.

mod chain;
mod commit_times;
mod imports;
mod pending_purges;
mod state;
mod stored_state;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use waybill_store::{KeyPrefix, Publication, RowWrite, StoreWriter, TableOptions};
use waybill_vfs::StorageError;
use waybill_wal::{Frame, FrameBatch, LogPosition, Lsn};

use crate::LoggedMembership;
use crate::catalog::Catalog;
use crate::commit_ids::{CommitIdWriter, get_id_key};
use crate::format::payload::{CommitHeader, EpochHeader, Payload};
use crate::format::reader::RecordReader;
use crate::format::record::Record;
use crate::format::schema::SchemaChange;
use crate::format::{Decoder, FormatError};
use chain::{Chain, LargeCommit};
pub use commit_times::CommitTimes;
use imports::Chunk;
pub use imports::{ImportStager, MAX_STAGING_BACKLOG_BYTES};
pub use pending_purges::{PendingPurge, PendingPurges};
pub use state::{CheckpointMetadata, CommitIdExpiry, Epoch, ReplayState};

/// Where a step ends, once it has applied a frame.
#[derive(Clone, Copy)]
struct StepLimit {
    /// The frame before the step.
    previous_lsn: Lsn,
    unsealed_bytes: u64,
}

/// The result of [`Replayer::apply_batches`].
pub struct ReplayProgress {
    pub applied: Vec<FrameBatch>,
    /// The frames that the next step must begin with.
    pub remaining: Vec<FrameBatch>,
    /// The memory that the store has gained, with an estimate for the queued inserts.
    pub memory_bytes: u64,
}

impl ReplayProgress {
    /// Returns the length of the applied frames.
    pub fn get_frame_bytes(&self) -> u64 {
        self.applied
            .iter()
            .map(|batch| batch.get_length() as u64)
            .sum()
    }
}

/// Applies frames to the store.
pub struct Replayer {
    writer: StoreWriter<Catalog>,
    id_writer: CommitIdWriter,
    state: ReplayState,
    /// The last frame passed in. It trails `state.position` while imports are staged again.
    position: LogPosition,
    /// The imports that were open at the checkpoint from which replay started.
    checkpoint_imports: Vec<Lsn>,
    /// The replayed frames of each open import. `stager` has their rows.
    imports: BTreeMap<Lsn, Chain>,
    stager: Arc<ImportStager>,
    large_commit: Option<LargeCommit>,
    bytes_since_checkpoint: u64,
    have_purges_changed: bool,
    /// Names the log in errors.
    log_directory: PathBuf,
}

impl Replayer {
    /// Continues from a checkpoint. The first batch must follow `metadata.replay_after`.
    pub fn new(
        writer: StoreWriter<Catalog>,
        id_writer: CommitIdWriter,
        metadata: CheckpointMetadata,
        log_directory: PathBuf,
    ) -> Self {
        Self {
            stager: Arc::new(ImportStager::new(writer.get_store().clone())),
            writer,
            id_writer,
            state: metadata.state,
            position: metadata.replay_after,
            checkpoint_imports: metadata.open_imports,
            imports: BTreeMap::new(),
            large_commit: None,
            bytes_since_checkpoint: 0,
            have_purges_changed: false,
            log_directory,
        }
    }

    pub fn get_state(&self) -> &ReplayState {
        &self.state
    }

    /// For changes of structure that change no row.
    pub fn get_store_writer(&mut self) -> &mut StoreWriter<Catalog> {
        &mut self.writer
    }

    pub fn get_import_stager(&self) -> &Arc<ImportStager> {
        &self.stager
    }

    /// Applies frames of `batches` invisibly, until they have taken `budget_bytes` of memory. After an
    /// error, the replayer must not be used.
    pub fn apply_batches(
        &mut self,
        batches: Vec<FrameBatch>,
        budget_bytes: u64,
    ) -> Result<ReplayProgress, StorageError> {
        let initial_bytes = self.estimate_unsealed_bytes();
        let limit = StepLimit {
            previous_lsn: self.position.lsn,
            unsealed_bytes: self.writer.get_unsealed_bytes() + budget_bytes,
        };
        let mut complete_count = 0;
        while let Some(batch) = batches.get(complete_count)
            && self.apply_batch(batch, limit)?
        {
            complete_count += 1;
        }
        self.id_writer
            .write_to(&mut self.writer, self.state.commit_lsn);
        self.writer.start_inserts();
        let mut applied = batches;
        let mut remaining = applied.split_off(complete_count);
        if let Some(batch) = remaining.first_mut() {
            let prefix;
            (prefix, *batch) = batch.split_after(self.position.lsn);
            applied.extend(Some(prefix).filter(|prefix| !prefix.is_empty()));
        }
        let progress = ReplayProgress {
            applied,
            remaining,
            memory_bytes: self.estimate_unsealed_bytes().saturating_sub(initial_bytes),
        };
        self.bytes_since_checkpoint += progress.get_frame_bytes();
        Ok(progress)
    }

    /// Returns the state at the last applied commit.
    pub fn prepare_publication(&mut self) -> Publication<Catalog> {
        self.writer
            .prepare_publication(self.state.commit_lsn, &self.state.catalog)
    }

    /// Returns an upper bound of the memory of the writes since the last checkpoint began.
    #[inline]
    fn estimate_unsealed_bytes(&self) -> u64 {
        self.writer.get_unsealed_bytes() + self.writer.get_uninserted_bytes()
    }

    /// Returns `false` if it has stopped before a frame, because the step has reached `limit`.
    fn apply_batch(&mut self, batch: &FrameBatch, limit: StepLimit) -> Result<bool, StorageError> {
        assert_eq!(
            batch.get_previous(),
            self.position,
            "the batch must continue the replayed log"
        );
        for frame in batch.iter() {
            if self.estimate_unsealed_bytes() > limit.unsealed_bytes
                && self.position.lsn > limit.previous_lsn
            {
                self.writer.finish_inserts();
                if self.writer.get_unsealed_bytes() > limit.unsealed_bytes {
                    return Ok(false);
                }
            }
            if frame.lsn > self.state.position.lsn {
                self.apply_frame(&frame)
                    .map(|()| self.state.position = frame.get_position())
            } else {
                self.restage_frame(&frame)
            }
            .map_err(|cause| {
                let reason = format!("cannot replay the frame at LSN {}: {cause}", frame.lsn);
                StorageError::corrupt(&self.log_directory, 0, reason)
            })?;
            self.position = frame.get_position();
        }
        Ok(true)
    }

    /// Returns whether memory use or the log since the last checkpoint calls for another one.
    pub fn is_checkpoint_due(&self, interval_bytes: u64) -> bool {
        let is_restaging = self.position != self.state.position;
        !is_restaging
            && (self.writer.is_checkpoint_due() || self.bytes_since_checkpoint >= interval_bytes)
    }

    /// Returns whether a purge was added or has finished since the last checkpoint, which calls for another.
    pub fn have_purges_changed(&self) -> bool {
        self.have_purges_changed
    }

    pub fn remove_finished_purge(&mut self, purge: &PendingPurge) {
        self.state.purges.remove_finished(purge);
        self.have_purges_changed = true;
    }

    /// Returns the last frame that a checkpoint of the current state would cover.
    fn get_checkpoint_position(&self) -> LogPosition {
        (self.large_commit.as_ref()).map_or(self.state.position, |commit| commit.chain.previous)
    }

    /// Returns the frame after which recovery from a checkpoint of the current state would start.
    pub fn get_replay_after(&self) -> LogPosition {
        let oldest_import = self.imports.values().next();
        oldest_import.map_or(self.get_checkpoint_position(), |import| import.previous)
    }

    /// As [`Self::prepare_publication`], but publishing also starts a checkpoint of that state.
    pub fn prepare_checkpoint(&mut self) -> Publication<Catalog> {
        let mut state = self.state.clone();
        state.position = self.get_checkpoint_position();
        let metadata = CheckpointMetadata {
            replay_after: self.get_replay_after(),
            open_imports: self.imports.keys().copied().collect(),
            state,
        };
        (self.bytes_since_checkpoint, self.have_purges_changed) = (0, false);
        let (lsn, catalog) = (self.state.commit_lsn, &self.state.catalog);
        self.writer
            .prepare_checkpoint(lsn, catalog, metadata.encode())
    }

    /// Speeds up the scans that pass many deleted rows. Returns whether there was any work.
    pub fn coalesce_tombstones(&mut self) -> bool {
        self.writer.coalesce_tombstones()
    }

    /// Handles a frame that the checkpoint covers: only the imports that it lists are staged.
    fn restage_frame(&mut self, frame: &Frame<'_>) -> Result<(), FormatError> {
        if frame.lsn == self.state.position.lsn && frame.get_position() != self.state.position {
            return Err(FormatError::invalid(
                "the checkpoint belongs to another history",
            ));
        }
        match Payload::decode(frame)? {
            Payload::ImportBegin if self.checkpoint_imports.contains(&frame.lsn) => {
                self.begin_import(frame);
                Ok(())
            }
            Payload::ImportChunk { import_id, chunk }
                if self.checkpoint_imports.contains(&import_id) =>
            {
                self.queue_import_chunk(frame, import_id, chunk)
            }
            _ => Ok(()),
        }
    }

    #[inline]
    fn apply_frame(&mut self, frame: &Frame<'_>) -> Result<(), FormatError> {
        match Payload::decode(frame)? {
            Payload::Commit { header, records } => {
                self.apply_commit(frame.lsn, &header, records)?;
            }
            Payload::CommitChunk(chunk) => match &mut self.large_commit {
                Some(commit) => commit.add_chunk(frame, chunk),
                None => self.large_commit = Some(LargeCommit::new(self.position, frame, chunk)),
            },
            Payload::Epoch { header, membership } => {
                self.state.membership = LoggedMembership::decode(frame.lsn, membership)?;
                self.apply_epoch(frame.lsn, &header);
            }
            _ if self.large_commit.is_some() => {
                return Err(FormatError::invalid("it interrupts the chunks of a commit"));
            }
            Payload::Membership(membership) => {
                self.state.membership = LoggedMembership::decode(frame.lsn, membership)?;
            }
            Payload::Barrier => {}
            Payload::Delay {
                min_version,
                uptime_ms,
            } => self.state.commit_times.record_delay(min_version, uptime_ms),
            Payload::ImportBegin => self.begin_import(frame),
            Payload::ImportChunk { import_id, chunk } => {
                self.queue_import_chunk(frame, import_id, chunk)?;
            }
            Payload::ImportAbort { import_id } => {
                self.close_import(import_id)?;
                self.stager.abort_import(import_id);
            }
        }
        Ok(())
    }

    /// An epoch frame aborts all open chains.
    fn apply_epoch(&mut self, lsn: Lsn, header: &EpochHeader) {
        let epoch = Epoch::new(header, lsn, self.position.lsn);
        self.state.epochs.push(epoch);
        self.state.commit_ids.retention_ms = header.commit_id_retention_ms;
        self.large_commit = None;
        for import_id in std::mem::take(&mut self.imports).into_keys() {
            self.stager.abort_import(import_id);
        }
    }

    fn begin_import(&mut self, frame: &Frame<'_>) {
        let chain = Chain::new(self.position, frame);
        self.stager.begin_import(chain.summary);
        self.imports.insert(frame.lsn, chain);
    }

    fn queue_import_chunk(
        &mut self,
        frame: &Frame<'_>,
        import_id: u64,
        chunk: &[u8],
    ) -> Result<(), FormatError> {
        let chain = self.imports.get_mut(&import_id);
        let chain = chain.ok_or_else(|| reject_unknown_import(import_id))?;
        chain.summary.add_frame(frame.get_position());
        self.stager.push_chunk(Chunk {
            records: chunk.to_vec(),
            catalog: self.state.catalog.clone(),
            summary: chain.summary,
            lsn: frame.lsn,
        })
    }

    fn close_import(&mut self, import_id: u64) -> Result<Chain, FormatError> {
        let chain = self.imports.remove(&import_id);
        chain.ok_or_else(|| reject_unknown_import(import_id))
    }

    #[inline]
    fn apply_commit(
        &mut self,
        lsn: Lsn,
        header: &CommitHeader<'_>,
        records: &[u8],
    ) -> Result<(), FormatError> {
        let chunks = self.large_commit.as_ref().map(|commit| &commit.chain);
        Chain::check_summary(chunks, header.chunks)?;
        if let Some(summary) = header.import {
            let chain = self.close_import(summary.first_lsn)?;
            Chain::check_summary(Some(&chain), header.import)?;
            let staging = self.stager.finish_import(summary.first_lsn)?;
            self.writer.commit_staging(staging, lsn);
        }
        if let Some(commit) = self.large_commit.take() {
            self.apply_large_commit(commit, lsn)?;
        }
        let mut decoder = Decoder(records);
        while !decoder.0.is_empty() {
            self.apply_record(Record::decode(&mut decoder)?, lsn, lsn)?;
        }
        if let Some((id, fingerprint)) = header.id {
            let key = get_id_key(id, self.state.catalog.get_users().get_id_seed(header.user));
            match header.conflict_index {
                None => self.id_writer.add_id(key, *fingerprint, lsn),
                Some(index) => self.id_writer.add_conflict(&key, fingerprint, index, lsn),
            }
        }
        // Such a commit does not show that clients could reach the primary, so it ages no id.
        if !header.is_maintenance {
            self.state.commit_ids.record_commit(header.uptime_ms, lsn);
        }
        let oldest_import = self.imports.keys().next().copied();
        (self.state.commit_times).record_commit(header.uptime_ms, oldest_import.unwrap_or(lsn + 1));
        self.state.commit_lsn = lsn;
        Ok(())
    }

    fn apply_large_commit(&mut self, commit: LargeCommit, lsn: Lsn) -> Result<(), FormatError> {
        let mut reader = RecordReader::default();
        for (version, chunk) in commit.chunks {
            let mut records = reader.read_chunk(&chunk);
            while let Some(record) = records.read_record()? {
                self.apply_record(record, version, lsn)?;
            }
        }
        reader.check_end()
    }

    /// Applies a record that ends in the frame at `version`.
    #[inline]
    fn apply_record(
        &mut self,
        record: Record<'_>,
        version: Lsn,
        commit_lsn: Lsn,
    ) -> Result<(), FormatError> {
        match record {
            Record::Row { table, .. } | Record::DeleteRange { table, .. }
                if self.state.catalog.get_table(table).is_none() =>
            {
                return Err(FormatError::invalid(format_args!(
                    "table {table} does not exist"
                )));
            }
            Record::Row { table, key, value } => {
                let row = RowWrite {
                    table,
                    key,
                    value,
                    version,
                    commit_lsn,
                };
                self.writer.add_row(row);
            }
            Record::DeleteRange {
                table,
                from,
                before,
            } => {
                self.writer.delete_range(table, from, before, commit_lsn);
            }
            Record::IndexEntry { index, key, value } => {
                if !self.state.catalog.has_index(index) {
                    return Err(FormatError::invalid(format_args!(
                        "index {index} does not exist"
                    )));
                }
                let row = RowWrite {
                    table: index,
                    key,
                    value: value.into(),
                    version,
                    commit_lsn,
                };
                self.writer.add_row(row);
            }
            Record::ReturnedValues(values) => {
                self.id_writer.add_returned_values(values, commit_lsn)
            }
            Record::Schema(change) => {
                self.apply_schema_change(&change, commit_lsn)?;
            }
        }
        Ok(())
    }

    fn apply_schema_change(&mut self, change: &SchemaChange, lsn: Lsn) -> Result<(), FormatError> {
        if let SchemaChange::SetIndexStatus(id, status) = change
            && let Some((_, index)) = self.state.catalog.get_index(*id)
        {
            let statuses = [&index.status, status];
            self.have_purges_changed |= self.state.purges.record_index_status(*id, statuses);
        }
        let removed_indexes = self.state.catalog.list_removed_indexes(change);
        Arc::make_mut(&mut self.state.catalog).apply_change(change, lsn)?;
        removed_indexes
            .into_iter()
            .for_each(|id| self.writer.drop_table(id));
        match change {
            SchemaChange::CreateIndex(_, index) => {
                let options = TableOptions {
                    key_prefix: KeyPrefix::Delimiter,
                    expires: false,
                };
                self.writer.create_table(index.id, options);
            }
            SchemaChange::DropIndex(..) | SchemaChange::SetIndexStatus(..) => {}
            SchemaChange::CreateTable(id, definition, _) => {
                let key_prefix = definition
                    .key_prefix_length
                    .map_or(KeyPrefix::Delimiter, KeyPrefix::Fixed);
                self.writer.create_table(
                    *id,
                    TableOptions {
                        key_prefix,
                        expires: false,
                    },
                );
            }
            SchemaChange::AddColumn(..)
            | SchemaChange::RenameColumn(..)
            | SchemaChange::DropColumn(..)
            | SchemaChange::SetLogMode(..)
            | SchemaChange::ChangeUser(_)
            | SchemaChange::RaiseVersion(_) => {}
            SchemaChange::ExpireRows(id, expiry_lsn) => {
                self.writer.expire_rows(*id, *expiry_lsn, lsn)
            }
            SchemaChange::PurgeTable(id, prefix) => {
                let table = self.state.catalog.get_table(*id);
                self.state.purges.add_command(table, prefix, lsn);
                self.have_purges_changed = true;
            }
            SchemaChange::DropTable(id) => self.writer.drop_table(*id),
        }
        Ok(())
    }
}

fn reject_unknown_import(import_id: u64) -> FormatError {
    FormatError::invalid(format_args!("import {import_id} is not open"))
}
