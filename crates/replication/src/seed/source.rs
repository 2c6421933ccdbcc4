//! The upstream's side of a seed: offers a pinned checkpoint and sends its files in order.

use std::path::PathBuf;
use std::sync::Arc;

use waybill_engine::{CheckpointPin, Database, STORE_DIRECTORY_NAME};
use waybill_store::{CheckpointFile, verify_checkpoint_file};
use waybill_vfs::{
    Advice, File, IoContext, OpenMode, SharedFileSystem, StorageError, open_durable_file,
    read_durable_bytes,
};
use waybill_wal::{DatabaseId, LogPosition};
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeState;
use crate::protocol::{CloseReason, Message, OutputQueue, Purpose, SeedOffer};

const CHUNK_BYTES: u64 = 1 << 20;
/// How far ahead of the sent bytes the disk reads, so that it works while the socket does.
const READ_AHEAD_BYTES: u64 = 4 * CHUNK_BYTES;

/// Returns why a stream ends at the corruption `error`. A table file will be repaired, unlike the log.
pub(crate) fn describe_stored_damage(error: &StorageError) -> CloseReason {
    let (path, reason) = (error.get_path(), error.to_string());
    match path
        .file_name()
        .filter(|_| path.extension() == Some("sst".as_ref()))
    {
        Some(name) => CloseReason::DamagedSeedFile {
            name: name.to_string_lossy().into_owned(),
            reason,
        },
        None => CloseReason::StoredDamage(reason),
    }
}

pub(crate) struct SeedSource {
    file_system: SharedFileSystem,
    directory: PathBuf,
    pin: CheckpointPin,
    files: Vec<CheckpointFile>,
    /// The index and next offset of each file to send, the current one last.
    unsent: Vec<(usize, u64)>,
    current_file: Option<Arc<dyn File>>,
}

impl SeedSource {
    pub fn new(node: &NodeState, database: &Database) -> Self {
        let pin = database.pin_checkpoint();
        Self {
            // Revoked when a re-seed replaces `database`, whose paths then name other files.
            file_system: database.get_file_system().clone(),
            directory: node.options.data_directory.join(STORE_DIRECTORY_NAME),
            files: pin.checkpoint.get_files(),
            pin,
            unsent: Vec::new(),
            current_file: None,
        }
    }

    /// Queues the offer, and returns the position after which frames must be sent.
    pub fn offer(
        &self,
        database: &Database,
        database_id: DatabaseId,
        purpose: Purpose,
        resume_after: Option<LogPosition>,
        output: &mut OutputQueue,
    ) -> Result<LogPosition, StorageError> {
        let (log, replay_after) = (database.get_log(), self.pin.replay_after);
        let stream_after = match purpose {
            Purpose::ContinueSeed(spool)
                if (spool.start.lsn..=spool.end.lsn).contains(&replay_after.lsn)
                    && log.find_position(spool.end.lsn)? == Some(spool.end) =>
            {
                spool.end
            }
            _ => resume_after.unwrap_or(replay_after),
        };
        let offer = SeedOffer {
            database_id,
            replay_after,
            checkpoint_position: self.pin.position,
            stream_after,
            is_log_truncated: log.get_start_position().lsn > 0,
        };
        let manifest = self.pin.checkpoint.encode().into();
        output.push_message_with_attachment(&Message::SeedOffer(offer), vec![manifest]);
        Ok(stream_after)
    }

    /// Schedules each file from its offset. Returns `false` if the offsets fit other files.
    pub fn accept_request(&mut self, file_offsets: Vec<u64>) -> bool {
        if file_offsets.len() != self.files.len() {
            return false;
        }
        self.current_file = None;
        self.unsent = file_offsets.into_iter().enumerate().rev().collect();
        self.unsent
            .retain(|&(index, offset)| offset < self.files[index].length);
        true
    }

    pub fn has_chunks(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Queues the next chunk. The follower verifies the file as a whole before it uses it.
    pub fn send_chunk(&mut self, output: &mut OutputQueue) -> Result<(), StorageError> {
        let (file_index, offset) = self.unsent.pop().expect("has_chunks() is true");
        let CheckpointFile {
            name,
            length: file_length,
            ..
        } = &self.files[file_index];
        let path = self.directory.join(name);
        let file = match self.current_file.take() {
            Some(file) => file,
            None => open_durable_file(&*self.file_system, &path, OpenMode::Read)?,
        };
        let end_offset = (offset + CHUNK_BYTES).min(*file_length);
        file.advise(Advice::WillNeed, offset, READ_AHEAD_BYTES)
            .context("read", &path)?;
        let mut bytes = vec![0; (end_offset - offset) as usize];
        read_durable_bytes(&*file, &path, &mut bytes, offset)?;
        let checksum = xxh3_64(&bytes);
        let message = Message::FileChunk {
            file_index,
            offset,
            checksum,
        };
        output.push_message_with_attachment(&message, vec![bytes.into()]);
        if end_offset < *file_length {
            self.unsent.push((file_index, end_offset));
            self.current_file = Some(file);
        }
        Ok(())
    }

    /// Verifies the stored file that a follower reports as damaged, if the checkpoint lists it.
    pub fn verify_file(&self, name: &str) -> Result<(), StorageError> {
        if !self.files.iter().any(|file| file.name == name) {
            return Ok(());
        }
        verify_checkpoint_file(
            &self.file_system,
            &self.directory,
            &self.pin.checkpoint,
            name,
        )
    }
}
