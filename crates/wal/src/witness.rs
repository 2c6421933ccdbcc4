//! The witness: a separate file that states through which position the segments are durable.
//!
//! ```text
//! block 0 (slot 0): copy at offset 0,    copy at offset 2048
//! block 1 (slot 1): copy at offset 4096, copy at offset 6144
//! ```
//!
//! Writes alternate between the slots, so a torn write cannot harm the last durable value. A slot
//! holds two copies, so a flipped bit cannot either. Every valid copy was true when it was written
//! and stays true, so the highest one counts.

use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use waybill_vfs::{
    AlignedBuffer, BLOCK_SIZE_BYTES, FileSystem, IoContext, OpenMode, SealedFormat, StorageError,
    read_or_zero_blocks, replace_file,
};

use crate::linked_file::LinkedFile;
use crate::segment::BLOCK_BYTES;
use crate::{DatabaseId, Log, LogPosition, Lsn, Result, SyncedGroup};

pub(crate) const WITNESS_FILE_NAME: &str = "witness";

const SLOT_COUNT: usize = 2;
const COPY_BYTES: usize = 512;
const COPY_STRIDE_BYTES: usize = BLOCK_SIZE_BYTES / 2;
const FILE_BYTES: usize = SLOT_COUNT * BLOCK_SIZE_BYTES;

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBWITNES",
    version: 1,
};

/// The statement that a database's log is durable through a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Witness {
    pub database_id: DatabaseId,
    pub position: LogPosition,
    /// The frames through this LSN are committed. At most `position.lsn`.
    pub quorum_lsn: Lsn,
}

impl Witness {
    /// Returns the highest valid copy in the witness file, and the number of invalid copies.
    pub fn read(file_system: &dyn FileSystem, directory: &Path) -> Result<(Self, usize)> {
        let path = &directory.join(WITNESS_FILE_NAME);
        let build_error = |problem: &str| {
            let reason = format!("{problem}, so the last durable LSN of the log is unknown");
            StorageError::corrupt(path, 0, reason)
        };
        if !file_system.exists(path).context("access", path)? {
            return Err(build_error("the witness file is missing"));
        }
        let file = file_system
            .open(path, OpenMode::ReadDirect)
            .context("open", path)?;
        let length = file.get_length().context("access", path)?;
        if length != FILE_BYTES as u64 {
            return Err(build_error(&format!(
                "the witness file has {length} bytes instead of {FILE_BYTES}"
            )));
        }
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_slice(FILE_BYTES);
        // The copies in an unreadable slot are invalid, as those in a torn one are.
        read_or_zero_blocks(&*file, bytes, 0).context("read", path)?;

        let mut copies = Vec::new();
        let mut invalid_copy_count = 0;
        for chunk in bytes.chunks(COPY_STRIDE_BYTES) {
            match FORMAT.unseal(&chunk[..COPY_BYTES], path) {
                Ok(contents) => copies.push(Self::decode(contents)),
                Err(StorageError::Corrupt { .. }) => invalid_copy_count += 1,
                Err(error) => return Err(error),
            }
        }
        let highest = copies
            .into_iter()
            .max_by_key(|copy| (copy.position.lsn, copy.quorum_lsn));
        let highest = highest.ok_or_else(|| build_error("no copy of the witness is valid"))?;
        Ok((highest, invalid_copy_count))
    }

    /// Atomically replaces the witness file with one that has this value in both slots.
    ///
    /// Recovery cannot write a slot in place: after a failed sync, the slot that reads as the
    /// newer one may not be durable, and tearing the other would lose the last acknowledged value.
    pub fn replace_file(&self, file_system: &dyn FileSystem, directory: &Path) -> Result<()> {
        let mut bytes = [0; FILE_BYTES];
        self.encode_slots(&mut bytes);
        replace_file(file_system, &directory.join(WITNESS_FILE_NAME), &bytes)
    }

    fn encode_slots(&self, slots: &mut [u8]) {
        let mut contents = [0; COPY_BYTES - SealedFormat::OVERHEAD_BYTES];
        let mut output = &mut contents[..];
        output.put_u128_le(self.database_id.0);
        output.put_u64_le(self.position.lsn);
        output.put_u64_le(self.position.checksum);
        output.put_u64_le(self.quorum_lsn);
        let copy = FORMAT.seal(&contents);
        for chunk in slots.chunks_mut(COPY_STRIDE_BYTES) {
            chunk[..COPY_BYTES].copy_from_slice(&copy);
        }
    }

    fn decode(mut contents: &[u8]) -> Self {
        Self {
            database_id: DatabaseId(contents.get_u128_le()),
            position: LogPosition {
                lsn: contents.get_u64_le(),
                checksum: contents.get_u64_le(),
            },
            quorum_lsn: contents.get_u64_le(),
        }
    }
}

/// Witnesses synced groups and publishes them to the readers of the [`Log`].
#[derive(Debug)]
pub struct WitnessWriter {
    log: Arc<Log>,
    file: LinkedFile,
    buffer: AlignedBuffer,
    position: LogPosition,
    quorum_lsn: Lsn,
    next_slot_index: usize,
    failure: Option<StorageError>,
}

impl WitnessWriter {
    /// Opens the witness file, both slots of which must hold the durable position of `log`.
    pub(crate) fn open(log: &Arc<Log>, quorum_lsn: Lsn) -> Result<Self> {
        let path = log.directory.join(WITNESS_FILE_NAME);
        let file = log.file_system.open(&path, OpenMode::WriteDirect);
        Ok(Self {
            log: log.clone(),
            file: LinkedFile::new(&*log.file_system, &path, file.context("open", &path)?)?,
            buffer: AlignedBuffer::default(),
            position: log.get_durable_position(),
            quorum_lsn,
            next_slot_index: 0,
            failure: None,
        })
    }

    /// Returns the quorum LSN in the witness file.
    pub fn get_quorum_lsn(&self) -> Lsn {
        self.quorum_lsn
    }

    /// Makes `groups` part of the synced history with one write and one sync, and returns the new
    /// durable position. After an error, every later call returns the same error.
    ///
    /// # Panics
    ///
    /// If `groups` are not the next results of [`write_group`](crate::LogWriter::write_group).
    pub fn record(&mut self, groups: &[SyncedGroup]) -> Result<LogPosition> {
        self.record_with_quorum(groups, self.quorum_lsn)
    }

    /// As [`record`](Self::record), and also stores that the witnessed frames through `quorum_lsn`
    /// are committed.
    pub fn record_with_quorum(
        &mut self,
        groups: &[SyncedGroup],
        quorum_lsn: Lsn,
    ) -> Result<LogPosition> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        let mut position = self.position;
        for batch in groups.iter().flat_map(SyncedGroup::get_batches) {
            assert_eq!(batch.get_previous(), position, "a group is out of order");
            position = batch.get_last();
        }
        let quorum_lsn = quorum_lsn.clamp(self.quorum_lsn, position.lsn);
        if (position, quorum_lsn) != (self.position, self.quorum_lsn) {
            self.write_slot(position, quorum_lsn)
                .inspect_err(|error| self.failure = Some(error.clone()))?;
            (self.position, self.quorum_lsn) = (position, quorum_lsn);
            self.log.publish_groups(groups);
        }
        Ok(position)
    }

    fn write_slot(&mut self, position: LogPosition, quorum_lsn: Lsn) -> Result<()> {
        let witness = Witness {
            database_id: self.log.database_id,
            position,
            quorum_lsn,
        };
        let slot = self.buffer.get_slice(BLOCK_SIZE_BYTES);
        witness.encode_slots(slot);
        self.file.verify_link(&*self.log.file_system)?;
        self.file
            .write_all_at(slot, self.next_slot_index as u64 * BLOCK_BYTES)?;
        self.file.sync_data()?;
        self.next_slot_index = (self.next_slot_index + 1) % SLOT_COUNT;
        Ok(())
    }
}
