//! Creates a database, and rebuilds its state from the checkpoint and the log.

use std::path::Path;
use std::sync::{Arc, LazyLock, mpsc};
use std::{io, iter, thread};

use waybill_store::{Store, create_store, read_checkpoint};
use waybill_vfs::{IoContext, SharedFileSystem, StorageError};
use waybill_wal::{
    CursorError, DatabaseId, FrameBatch, LogCursor, LogPosition, Lsn, OpenedLog, create_log,
    open_log,
};

use crate::commit_ids::{CommitIdWriter, CommitIds, create_id_validators};
use crate::exhausted_disk::is_out_of_space;
use crate::format::operand::RowMerger;
use crate::quorum_gate::QuorumGate;
use crate::replay::{CheckpointMetadata, Replayer};
use crate::reserve_file::remove_reserve_file;
use crate::row_validator::create_row_validators;
use crate::{Catalog, DatabaseOptions, release_reserve_file};

/// The subdirectory of a data directory that holds the log.
pub const LOG_DIRECTORY_NAME: &str = "wal";
/// The subdirectory of a data directory that holds the checkpoint.
pub const STORE_DIRECTORY_NAME: &str = "store";

const REPLAY_BATCH_BYTES: usize = 4 << 20;
const READ_AHEAD_BATCH_COUNT: usize = 4;
/// A shorter log is read on the thread that replays it, and so deterministically.
const MIN_PARALLEL_REPLAY_BYTES: u64 = 16 << 20;

/// Creates the log and the store of an empty database in `directory`.
pub fn create_database(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
) -> Result<(), StorageError> {
    let origin = LogPosition::origin(database_id);
    let log_directory = directory.join(LOG_DIRECTORY_NAME);
    create_log(file_system, &log_directory, database_id, origin)?;
    let metadata = CheckpointMetadata::new(origin).encode();
    create_store(
        file_system,
        &directory.join(STORE_DIRECTORY_NAME),
        &metadata,
    )
}

/// A database whose log is replayed as far as it is known to be committed.
pub(crate) struct Recovered {
    pub log: OpenedLog,
    pub store: Arc<Store<Catalog>>,
    pub commit_ids: Arc<CommitIds>,
    pub replayer: Replayer,
    /// Holds the rest of the log.
    pub gate: QuorumGate,
}

/// Verifies the checkpoint and the log before it changes any file, and then replays the log.
pub(crate) fn recover(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
    options: &DatabaseOptions,
) -> Result<Recovered, StorageError> {
    let (log_directory, store_directory) = (
        directory.join(LOG_DIRECTORY_NAME),
        directory.join(STORE_DIRECTORY_NAME),
    );
    release_reserve_file(&**file_system, directory)?;
    let checkpoint = read_checkpoint(file_system, &store_directory)?;
    let metadata = CheckpointMetadata::decode(&checkpoint, &store_directory)?;
    let (checkpoint_lsn, replay_after) = (metadata.state.position.lsn, metadata.replay_after);
    let catalog = metadata.state.catalog.clone();
    let mut store_options = options.get_store_options();
    store_options.value_validators = create_row_validators(&catalog);
    (store_options.value_validators).extend(create_id_validators());
    let (store, writer) = Store::open(
        file_system,
        &store_directory,
        checkpoint,
        catalog,
        &RowMerger,
        store_options,
    )?;
    let id_writer = CommitIdWriter::open(
        &store,
        &store_directory,
        metadata.state.commit_ids.expiry_lsn,
        options.get_memory_plan().get_commit_id_bytes(),
    )?;
    // The last process may have left two memtables of this size to replay.
    let id_bytes = id_writer.get_shared().get_reserved_bytes();
    store.set_checkpoint_bytes(options.get_memory_plan().get_memtable_bytes(id_bytes, 1.0));
    let log_options = options.get_log_options();
    let try_open_log = || {
        open_log(
            file_system,
            &log_directory,
            database_id,
            replay_after,
            &log_options,
        )
    };
    let log = match try_open_log() {
        // The log is verified by then. The free space shows no quota, and an unfinished checkpoint
        // of the last process may have taken the released reserve.
        Err(error) if is_out_of_space(&error) => {
            remove_reserve_file(&**file_system, directory)?;
            store.remove_unreferenced_files()?;
            try_open_log()?
        }
        result => result?,
    };
    let last_lsn = log.report.last.lsn;
    if last_lsn < checkpoint_lsn {
        let reason = format!(
            "the log ends at LSN {last_lsn}, before the checkpoint at LSN {checkpoint_lsn}"
        );
        return Err(StorageError::corrupt(&log_directory, 0, reason));
    }
    if let Some(torn_tail) = &log.report.torn_tail {
        tracing::warn!(%torn_tail, last_lsn, "trimmed an unsynced log tail");
    }
    if let copy_count @ 1.. = log.report.invalid_witness_copy_count {
        tracing::warn!(copy_count, "the witness file had torn or damaged copies");
    }
    tracing::info!(
        checkpoint_lsn,
        last_lsn,
        log_bytes = log.report.frame_bytes,
        "log verified; replaying"
    );

    let mut recovered = Recovered {
        gate: QuorumGate::new(&metadata.state, log.witness.get_quorum_lsn()),
        commit_ids: id_writer.get_shared().clone(),
        replayer: Replayer::new(writer, id_writer, metadata, log_directory),
        log,
        store,
    };
    replay_log(&mut recovered, directory, replay_after, options)?;
    recovered.store.warm_up();
    Ok(recovered)
}

/// Replays the verified frames after `replay_after`, and removes the store's unreferenced files.
fn replay_log(
    recovered: &mut Recovered,
    directory: &Path,
    replay_after: LogPosition,
    options: &DatabaseOptions,
) -> Result<(), StorageError> {
    let Recovered {
        log,
        store,
        replayer,
        gate,
        ..
    } = recovered;
    let (checkpoint_lsn, last_lsn) = (replayer.get_state().position.lsn, log.report.last.lsn);
    let cursor = log.log.open_cursor(replay_after.lsn)?;
    let batches = read_batches(cursor.expect("open_log verified this position"), last_lsn);
    let file_removal = LazyLock::new(|| store.remove_unreferenced_files());
    let mut replayed_lsn = replay_after.lsn;
    let mut is_disk_full = false;
    let mut batch_lengths = Vec::new();
    let step_bytes = options.get_memory_plan().get_unpublished_bytes();
    let mut replay_batch = |batch: Result<FrameBatch, StorageError>| {
        let batch = batch?;
        batch_lengths.push((replayed_lsn, batch.get_length() as u64));
        replayed_lsn = batch.get_last().lsn;
        gate.record_frames(&batch.split_after(checkpoint_lsn).1);
        gate.hold([batch]);
        let mut batches = Vec::from_iter(iter::from_fn(|| gate.release()));
        while !batches.is_empty() {
            batches = replayer.apply_batches(batches, step_bytes)?.remaining;
            if replayer.is_checkpoint_due(options.checkpoint_interval_bytes) {
                replayer.prepare_checkpoint().publish();
            } else {
                replayer.prepare_publication().publish();
            }
            // Flushing is left to the background threads unless memory runs out first.
            if store.get_pressure() >= 1.0 && !is_disk_full {
                file_removal.clone()?;
                is_disk_full = !relieve_pressure(store)?;
            }
            if is_disk_full {
                check_memory(store, options).context("recover", directory)?;
            }
        }
        Ok(())
    };
    if log.report.frame_bytes < MIN_PARALLEL_REPLAY_BYTES {
        { batches }.try_for_each(replay_batch)?;
    } else {
        let (sender, receiver) = mpsc::sync_channel(READ_AHEAD_BATCH_COUNT);
        thread::scope(|scope| {
            scope.spawn(|| LazyLock::force(&file_removal));
            scope.spawn(move || { batches }.try_for_each(|batch| sender.send(batch)));
            receiver.into_iter().try_for_each(&mut replay_batch)
        })?;
    }
    file_removal.clone()?;
    assert_eq!(
        replayed_lsn, last_lsn,
        "the reader of the log has stopped early"
    );
    let mut byte_count = 0;
    for (previous_lsn, length) in batch_lengths.into_iter().rev() {
        byte_count += length;
        log.log
            .record_recovered_bytes_after(previous_lsn, byte_count);
    }
    Ok(())
}

/// Flushes and merges until the writer may continue. Returns `false` if the disk is too full for
/// that. The rest of the log is then replayed into memory, as the last process held it, because only a
/// running node can truncate the log or apply a remedy.
fn relieve_pressure(store: &Store<Catalog>) -> Result<bool, StorageError> {
    let run_steps = || -> Result<(), StorageError> {
        // A merge that meets damage no longer counts as late. The running node repairs the file.
        let run_compaction = || match store.run_compaction() {
            Err(error) if store.record_damage(&error) => Ok(true),
            result => result,
        };
        while store.get_pressure() >= 1.0 && (store.run_flush()? || run_compaction()?) {}
        Ok(())
    };
    match run_steps() {
        Err(error) if is_out_of_space(&error) => {
            tracing::warn!(%error, "the disk is full; replaying without a checkpoint");
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

/// Fails before a replay without flushes exceeds the memory limit. That takes a disk that has lost
/// space which the last process had, or a lower limit.
fn check_memory(store: &Store<Catalog>, options: &DatabaseOptions) -> io::Result<()> {
    let max_bytes = options.get_memory_plan().get_recovery_memtable_bytes();
    if store.get_statistics().memtable_bytes <= max_bytes {
        return Ok(());
    }
    let message = "the disk is full, and the rows since the last checkpoint do not fit in memory; \
                   free disk space or raise --memory-limit";
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
}

/// Returns the frames through `last_lsn`.
fn read_batches(
    mut cursor: LogCursor,
    last_lsn: Lsn,
) -> impl Iterator<Item = Result<FrameBatch, StorageError>> {
    iter::from_fn(move || {
        let result = (cursor.get_position().lsn < last_lsn)
            .then(|| cursor.read_batch(REPLAY_BATCH_BYTES))?;
        Some(result.map_err(|error| match error {
            CursorError::Storage(error) => error,
            CursorError::Truncated => unreachable!("nothing truncates the log during recovery"),
        }))
    })
}
