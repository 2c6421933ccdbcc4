//! The one replay path, for recovery, followers and the primary's own commits. Performs no I/O.
//!
//! Invariants:
//! - Frames are accepted only at the next position: never after a gap and never twice.
//! - A transaction takes effect once, at the LSN of its commit frame.
//! - An open import never delays another transaction.
//! - Readers see the effects of a batch only after all of it is applied and published.

mod chain;
mod state;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use waybill_store::{KeyPrefix, RowWrite, StagedView, StoreWriter, TableOptions};
use waybill_vfs::StorageError;
use waybill_wal::{Frame, FrameBatch, FrameKind, LogPosition, Lsn, MAX_PAYLOAD_BYTES};

use crate::LoggedMembership;
use crate::catalog::{COMMIT_ID_TABLE, Catalog, SchemaChange};
use crate::format::payload::{ChainSummary, CommitHeader, EpochPayload, get_commit_id_key};
use crate::format::record::Record;
use crate::format::{Decoder, FormatError};
use chain::{Chain, StagedImport};
pub use state::{CheckpointMetadata, CommitIdExpiry, Epoch, ReplayState};

/// The staged frames of each open import, by import id.
pub type StagedImports = BTreeMap<Lsn, (ChainSummary, StagedView)>;

/// Rows of consecutive commits, collected so that the store can overlap their cache misses.
#[derive(Default)]
struct PendingRows<'a> {
    rows: Vec<RowWrite<'a>>,
    commit_ids: Vec<([u8; 16], &'a [u8; 8], Lsn)>,
}

impl PendingRows<'_> {
    fn write_to(&mut self, writer: &mut StoreWriter<Catalog>) {
        let mut rows: Vec<RowWrite<'_>> = std::mem::take(&mut self.rows);
        rows.extend(
            self.commit_ids
                .iter()
                .map(|(key, fingerprint, lsn)| RowWrite {
                    table: COMMIT_ID_TABLE,
                    key,
                    value: Some(*fingerprint),
                    version: *lsn,
                    commit_lsn: *lsn,
                }),
        );
        if !rows.is_empty() {
            writer.write_rows(&rows);
        }
        self.commit_ids.clear();
    }
}

/// Applies frames to the store.
pub struct Replayer {
    writer: StoreWriter<Catalog>,
    state: ReplayState,
    /// The last frame passed in. It trails `state.position` while imports are staged again.
    position: LogPosition,
    /// The imports that were open at the checkpoint from which replay started.
    checkpoint_imports: Vec<Lsn>,
    imports: BTreeMap<Lsn, StagedImport>,
    has_changed_imports: bool,
    /// The chunks of a large commit, which no other frame interrupts.
    commit_chunks: Option<Chain>,
    bytes_since_checkpoint: u64,
    /// Names the log in errors.
    log_directory: PathBuf,
}

impl Replayer {
    /// Continues from a checkpoint. The first batch must follow `metadata.replay_after`.
    pub fn new(
        writer: StoreWriter<Catalog>,
        metadata: CheckpointMetadata,
        log_directory: PathBuf,
    ) -> Self {
        Self {
            writer,
            state: metadata.state,
            position: metadata.replay_after,
            checkpoint_imports: metadata.open_imports,
            imports: BTreeMap::new(),
            has_changed_imports: false,
            commit_chunks: None,
            bytes_since_checkpoint: 0,
            log_directory,
        }
    }

    pub fn get_state(&self) -> &ReplayState {
        &self.state
    }

    /// Applies `batches` invisibly. After an error, the replayer must not be used.
    pub fn apply_batches(&mut self, batches: &[FrameBatch]) -> Result<(), StorageError> {
        let mut pending = PendingRows::default();
        batches
            .iter()
            .try_for_each(|batch| self.apply_batch(batch, &mut pending))?;
        pending.write_to(&mut self.writer);
        Ok(())
    }

    /// Makes the state at the last applied commit visible.
    pub fn publish(&mut self) {
        self.writer
            .publish(self.state.commit_lsn, &self.state.catalog);
    }

    fn apply_batch<'a>(
        &mut self,
        batch: &'a FrameBatch,
        pending: &mut PendingRows<'a>,
    ) -> Result<(), StorageError> {
        assert_eq!(
            batch.get_previous(),
            self.position,
            "the batch must continue the replayed log"
        );
        for frame in batch.iter() {
            if frame.lsn > self.state.position.lsn {
                self.apply_frame(&frame, pending)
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
        self.bytes_since_checkpoint += batch.as_bytes().len() as u64;
        Ok(())
    }

    /// Returns the open imports if any of them changed since the last call.
    pub fn take_changed_imports(&mut self) -> Option<StagedImports> {
        std::mem::take(&mut self.has_changed_imports).then(|| {
            let imports = self.imports.iter();
            imports
                .map(|(&id, import)| (id, (import.chain.summary, import.staging.get_view())))
                .collect()
        })
    }

    /// Starts a checkpoint if memory use or the log since the last one calls for it.
    pub fn begin_checkpoint_if_due(&mut self, interval_bytes: u64) {
        let is_restaging = self.position != self.state.position;
        if !is_restaging
            && (self.writer.is_checkpoint_due() || self.bytes_since_checkpoint >= interval_bytes)
        {
            self.begin_checkpoint();
        }
    }

    /// Starts a checkpoint of the published state.
    pub fn begin_checkpoint(&mut self) {
        let mut state = self.state.clone();
        if let Some(chunks) = &self.commit_chunks {
            state.position = chunks.previous;
        }
        let metadata = CheckpointMetadata {
            replay_after: self
                .imports
                .values()
                .next()
                .map_or(state.position, |import| import.chain.previous),
            open_imports: self.imports.keys().copied().collect(),
            state,
        };
        self.writer.begin_checkpoint(metadata.encode());
        self.bytes_since_checkpoint = 0;
    }

    /// Speeds up the scans that pass many deleted rows. Returns whether there was any work.
    pub fn cover_gaps(&mut self) -> bool {
        self.writer.cover_gaps()
    }

    /// Returns whether the store has new data to flush since the last call.
    pub fn take_background_work_flag(&mut self) -> bool {
        self.writer.take_background_work_flag()
    }

    /// Handles a frame that the checkpoint covers: only the imports that it lists are staged.
    fn restage_frame(&mut self, frame: &Frame<'_>) -> Result<(), FormatError> {
        if frame.lsn == self.state.position.lsn && frame.get_position() != self.state.position {
            return Err(FormatError::invalid(
                "the checkpoint belongs to another history",
            ));
        }
        let import_id = match frame.kind {
            FrameKind::ImportBegin => frame.lsn,
            FrameKind::ImportChunk => Decoder(frame.payload).take_u64()?,
            _ => return Ok(()),
        };
        if self.checkpoint_imports.contains(&import_id) {
            self.apply_import_frame(frame)?;
        }
        Ok(())
    }

    #[inline]
    fn apply_frame<'a>(
        &mut self,
        frame: &Frame<'a>,
        pending: &mut PendingRows<'a>,
    ) -> Result<(), FormatError> {
        match frame.kind {
            FrameKind::Commit => self.apply_commit(frame, pending),
            FrameKind::CommitChunk => {
                match &mut self.commit_chunks {
                    Some(chunks) => {
                        chunks.summary.add_frame(frame.get_position());
                        chunks.pending_bytes.extend_from_slice(frame.payload);
                    }
                    None => self.commit_chunks = Some(Chain::new(self.position, frame)),
                }
                Ok(())
            }
            FrameKind::Epoch => self.apply_epoch(frame),
            _ if self.commit_chunks.is_some() => {
                Err(FormatError::invalid("it interrupts the chunks of a commit"))
            }
            FrameKind::Membership => {
                self.state.membership = LoggedMembership::decode(frame)?;
                Ok(())
            }
            FrameKind::Barrier => Ok(()),
            FrameKind::ImportBegin | FrameKind::ImportChunk | FrameKind::ImportAbort => {
                self.apply_import_frame(frame)
            }
        }
    }

    /// An epoch frame aborts all open chains.
    fn apply_epoch(&mut self, frame: &Frame<'_>) -> Result<(), FormatError> {
        let payload = EpochPayload::decode(frame.payload)?;
        if self.state.epochs.is_empty() {
            let options = TableOptions {
                key_prefix: KeyPrefix::None,
                expires: true,
            };
            self.writer.create_table(COMMIT_ID_TABLE, options);
        }
        self.state
            .epochs
            .push(Epoch::new(&payload, frame.lsn, self.position.lsn));
        self.state.membership = LoggedMembership::decode(frame)?;
        self.state.commit_ids.retention_ms = payload.commit_id_retention_ms;
        self.commit_chunks = None;
        self.imports.clear();
        self.has_changed_imports = true;
        Ok(())
    }

    fn apply_import_frame(&mut self, frame: &Frame<'_>) -> Result<(), FormatError> {
        self.has_changed_imports = true;
        if frame.kind == FrameKind::ImportBegin {
            let chain = Chain::new(self.position, frame);
            self.imports.insert(
                frame.lsn,
                StagedImport {
                    chain,
                    staging: self.writer.begin_staging(),
                },
            );
            return Ok(());
        }
        let mut decoder = Decoder(frame.payload);
        let import_id = decoder.take_u64()?;
        let import = self.imports.get_mut(&import_id);
        let import = import
            .ok_or_else(|| FormatError::invalid(format_args!("import {import_id} is not open")))?;
        if frame.kind == FrameKind::ImportChunk {
            return import.stage_frame(frame, decoder.0, &self.state.catalog, &mut self.writer);
        }
        self.imports.remove(&import_id);
        Ok(())
    }

    #[inline]
    fn apply_commit<'a>(
        &mut self,
        frame: &Frame<'a>,
        pending: &mut PendingRows<'a>,
    ) -> Result<(), FormatError> {
        let mut decoder = Decoder(frame.payload);
        let header = CommitHeader::decode(&mut decoder)?;
        Chain::check_summary(self.commit_chunks.as_ref(), header.chunks)?;
        if let Some(summary) = header.import {
            let import = self.imports.remove(&summary.first_lsn);
            Chain::check_summary(import.as_ref().map(|import| &import.chain), header.import)?;
            let import = import.filter(|import| import.chain.pending_bytes.is_empty());
            pending.write_to(&mut self.writer);
            self.writer
                .commit_staging(import.ok_or(FormatError::Incomplete)?.staging, frame.lsn);
            self.has_changed_imports = true;
        }
        if let Some(chunks) = self.commit_chunks.take() {
            pending.write_to(&mut self.writer);
            let mut chunk_rows = PendingRows::default();
            self.apply_records(
                &chunks.pending_bytes,
                chunks.summary.first_lsn,
                frame.lsn,
                &mut chunk_rows,
            )?;
            chunk_rows.write_to(&mut self.writer);
        }
        self.apply_records(decoder.0, frame.lsn, frame.lsn, pending)?;
        if let Some((id, fingerprint)) = header.id {
            pending
                .commit_ids
                .push((get_commit_id_key(id), fingerprint, frame.lsn));
        }
        self.state
            .commit_ids
            .record_commit(header.uptime_ms, frame.lsn);
        self.state.commit_lsn = frame.lsn;
        Ok(())
    }

    /// Applies `records`, which start in the frame at `first_lsn`.
    #[inline]
    fn apply_records<'a>(
        &mut self,
        records: &'a [u8],
        first_lsn: Lsn,
        commit_lsn: Lsn,
        pending: &mut PendingRows<'a>,
    ) -> Result<(), FormatError> {
        let mut decoder = Decoder(records);
        while !decoder.0.is_empty() {
            match Record::decode(&mut decoder)? {
                Record::Row { table, .. } | Record::DeleteRange { table, .. }
                    if self.state.catalog.get_table(table).is_none() =>
                {
                    return Err(FormatError::invalid(format_args!(
                        "table {table} does not exist"
                    )));
                }
                Record::Row { table, key, value } => {
                    let version = get_row_version(first_lsn, records.len() - decoder.0.len());
                    pending.rows.push(RowWrite {
                        table,
                        key,
                        value,
                        version,
                        commit_lsn,
                    });
                }
                Record::DeleteRange {
                    table,
                    from,
                    before,
                } => {
                    pending.write_to(&mut self.writer);
                    self.writer.delete_range(table, from, before, commit_lsn);
                }
                Record::Schema(change) => {
                    pending.write_to(&mut self.writer);
                    self.apply_schema_change(&change, commit_lsn)?;
                }
            }
        }
        Ok(())
    }

    fn apply_schema_change(&mut self, change: &SchemaChange, lsn: Lsn) -> Result<(), FormatError> {
        Arc::make_mut(&mut self.state.catalog).apply_change(change, lsn)?;
        match change {
            SchemaChange::CreateTable(id, definition) => {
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
            SchemaChange::AddColumn(..) => {}
            SchemaChange::DropTable(id) => self.writer.drop_table(*id),
        }
        Ok(())
    }
}

/// Returns the LSN of the frame in which a commit's record ends, given the LSN at which the
/// records start and the record's end offset in them. All chunks but the last are full.
#[inline]
pub fn get_row_version(first_lsn: Lsn, end_offset: usize) -> Lsn {
    first_lsn + ((end_offset - 1) / MAX_PAYLOAD_BYTES) as u64
}
