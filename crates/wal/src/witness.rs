//! The witness: a separate file that states through which position the segments are durable.
//!
//! ```text
//! lane 0: block 0 (slot 0): copy at offset 0,    copy at offset 2048
//!         block 1 (slot 1): copy at offset 4096, copy at offset 6144
//! lane 1: blocks 2 and 3, and so on
//! ```
//!
//! Each write in flight has its own lane, and takes the lowest free one. The writes of a lane
//! alternate between its slots, so a torn write cannot harm its last durable value. A slot holds two
//! copies, so a flipped bit cannot either. Every valid copy was true when it was written and stays
//! true, so the highest one counts. A torn write invalidates at most one copy, so a slot without a
//! valid copy is damage, and its value is unknown.

use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use waybill_vfs::{
    AlignedBuffer, BLOCK_SIZE_BYTES, FileSystem, IoContext, OpenMode, SealedFormat, StorageError,
    read_or_zero_blocks, replace_file,
};

use crate::in_flight::{Lane, WritesInFlight};
use crate::linked_file::LinkedFile;
use crate::{
    DatabaseId, FinishedWrite, Log, LogPosition, Lsn, MAX_WRITES_IN_FLIGHT, PendingWrite, Result,
    SyncedGroup,
};

pub(crate) const WITNESS_FILE_NAME: &str = "witness";

const SLOT_COUNT: usize = 2;
const COPY_BYTES: usize = 512;
const COPY_STRIDE_BYTES: usize = BLOCK_SIZE_BYTES / 2;
const LANE_BYTES: usize = SLOT_COUNT * BLOCK_SIZE_BYTES;
const FILE_BYTES: usize = MAX_WRITES_IN_FLIGHT * LANE_BYTES;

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
    /// The distance from `position` back to the last frame that its writer has witnessed. Only
    /// recoveries have witnessed the later ones.
    pub recovered_lsn_count: u64,
}

/// The torn or damaged copies in a witness file.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WitnessDamage {
    pub invalid_copy_count: usize,
    /// A slot has no valid copy. It may have held a higher value than the valid copies do.
    pub has_lost_slot: bool,
}

impl Witness {
    /// Returns the highest valid copy in the witness file, and the damage to the others.
    pub fn read(file_system: &dyn FileSystem, directory: &Path) -> Result<(Self, WitnessDamage)> {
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
        let build_length_error = |expected: usize| {
            build_error(&format!(
                "the witness file has {length} bytes instead of {expected}"
            ))
        };
        // Format version 1 of the database has one lane.
        if ![LANE_BYTES, FILE_BYTES].contains(&(length as usize)) {
            return Err(build_length_error(FILE_BYTES));
        }
        let mut buffer = AlignedBuffer::default();
        let bytes = buffer.get_slice(length as usize);
        // The copies in an unreadable slot are invalid, as those in a torn one are.
        read_or_zero_blocks(&*file, bytes, 0).context("read", path)?;

        let (mut copies, mut damage) = (Vec::new(), WitnessDamage::default());
        for (lane_index, lane) in bytes.chunks(LANE_BYTES).enumerate() {
            let earlier_count = copies.len();
            for slot in lane.chunks(BLOCK_SIZE_BYTES) {
                let count_before_slot = copies.len();
                for chunk in slot.chunks(COPY_STRIDE_BYTES) {
                    match FORMAT.unseal(&chunk[..COPY_BYTES], path).map(Self::decode) {
                        Ok((copy, file_bytes)) if file_bytes == bytes.len() => copies.push(copy),
                        Ok((_, file_bytes)) => return Err(build_length_error(file_bytes)),
                        Err(StorageError::Corrupt { .. }) => damage.invalid_copy_count += 1,
                        Err(error) => return Err(error),
                    }
                }
                damage.has_lost_slot |= copies.len() == count_before_slot;
            }
            if copies.len() == earlier_count {
                return Err(build_error(&format!(
                    "no copy of the witness is valid in lane {lane_index}"
                )));
            }
        }
        let highest = copies
            .into_iter()
            .max_by_key(|copy| (copy.position.lsn, copy.quorum_lsn));
        Ok((highest.expect("each lane has a copy"), damage))
    }

    /// Returns the last LSN that the writer of its frame has witnessed, or a cut has made the end.
    pub fn get_writer_witnessed_lsn(&self) -> Lsn {
        self.position.lsn.saturating_sub(self.recovered_lsn_count)
    }

    /// Atomically replaces the witness file with one that has this value in all slots.
    ///
    /// Recovery cannot write a slot in place: after a failed sync, the slot that reads as the
    /// newer one may not be durable, and tearing the other would lose the last acknowledged value.
    pub fn replace_file(&self, file_system: &dyn FileSystem, directory: &Path) -> Result<()> {
        let mut bytes = vec![0; FILE_BYTES];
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
        output.put_u8(MAX_WRITES_IN_FLIGHT as u8 - 1);
        output.put_u64_le(self.recovered_lsn_count);
        let copy = FORMAT.seal(&contents);
        for chunk in slots.chunks_mut(COPY_STRIDE_BYTES) {
            chunk[..COPY_BYTES].copy_from_slice(&copy);
        }
    }

    /// Returns a copy, and the length of the file that it was written to.
    fn decode(mut contents: &[u8]) -> (Self, usize) {
        let mut witness = Self {
            database_id: DatabaseId(contents.get_u128_le()),
            position: LogPosition {
                lsn: contents.get_u64_le(),
                checksum: contents.get_u64_le(),
            },
            quorum_lsn: contents.get_u64_le(),
            recovered_lsn_count: 0,
        };
        let last_lane_index = usize::from(contents.get_u8());
        witness.recovered_lsn_count = contents.get_u64_le();
        (witness, (last_lane_index + 1) * LANE_BYTES)
    }
}

impl Log {
    /// Fails as corruption if recovery could not use the witness file. Returns whether all its copies
    /// are valid, and reach the durable position. A concurrent write can make a copy appear invalid.
    pub fn verify_witness(&self) -> Result<bool> {
        let durable_lsn = self.get_durable_position().lsn;
        let (witness, damage) = Witness::read(&*self.file_system, &self.directory)?;
        Ok(damage.invalid_copy_count == 0 && witness.position.lsn >= durable_lsn)
    }
}

/// Witnesses synced groups and publishes them to the readers of the [`Log`].
#[derive(Debug)]
pub struct WitnessWriter {
    log: Arc<Log>,
    file: LinkedFile,
    /// The lanes that have been used, each with the file offset of its next slot. A lane is `None`
    /// while its write is in flight.
    lanes: Vec<(Option<Lane>, u64)>,
    /// The value of the last write that has begun.
    last_witness: Witness,
    stored_quorum_lsn: Lsn,
    /// The groups and the quorum LSN of each write.
    in_flight: WritesInFlight<(Vec<SyncedGroup>, Lsn)>,
}

impl WitnessWriter {
    /// Opens the witness file, all slots of which must hold the durable position of `log`.
    pub(crate) fn open(log: &Arc<Log>, quorum_lsn: Lsn) -> Result<Self> {
        let path = log.directory.join(WITNESS_FILE_NAME);
        let file = log.file_system.open(&path, OpenMode::WriteDirect);
        let file = LinkedFile::new(&*log.file_system, &path, file.context("open", &path)?)?;
        let position = log.get_durable_position();
        Ok(Self {
            log: log.clone(),
            lanes: vec![(Some(Lane::new(file.clone())), 0)],
            file,
            last_witness: Witness {
                database_id: log.database_id,
                position,
                quorum_lsn,
                recovered_lsn_count: position.lsn - log.get_writer_witnessed_lsn(),
            },
            stored_quorum_lsn: quorum_lsn,
            in_flight: WritesInFlight::new(),
        })
    }

    /// Returns the quorum LSN in the witness file.
    pub fn get_quorum_lsn(&self) -> Lsn {
        self.stored_quorum_lsn
    }

    /// Makes `groups` part of the synced history with one write and one sync, and returns the new
    /// durable position. See [`Self::begin_record`].
    pub fn record(&mut self, groups: &[SyncedGroup]) -> Result<LogPosition> {
        self.record_with_quorum(groups, self.stored_quorum_lsn)
    }

    /// As [`record`](Self::record), and also stores that the witnessed frames through `quorum_lsn`
    /// are committed.
    pub fn record_with_quorum(
        &mut self,
        groups: &[SyncedGroup],
        quorum_lsn: Lsn,
    ) -> Result<LogPosition> {
        match self.begin_record(groups.to_vec(), quorum_lsn)? {
            Some(write) => self.finish_record(write.run()),
            None => Ok(self.log.get_durable_position()),
        }
    }

    /// Returns whether a record can begin before any record in flight has finished.
    pub fn can_begin_record(&self) -> bool {
        self.in_flight.get_count() < MAX_WRITES_IN_FLIGHT
    }

    /// Returns the write that records `groups` and `quorum_lsn`, or `None` if they add nothing to
    /// the last one. After an error here or in a write, every later call returns the same error.
    ///
    /// # Panics
    ///
    /// If `groups` are not the next synced ones, or if [`Self::can_begin_record`] is false.
    pub fn begin_record(
        &mut self,
        groups: Vec<SyncedGroup>,
        quorum_lsn: Lsn,
    ) -> Result<Option<PendingWrite>> {
        self.in_flight.check_failure()?;
        let mut witness = self.last_witness;
        for batch in groups.iter().flat_map(SyncedGroup::get_batches) {
            assert_eq!(
                batch.get_previous(),
                witness.position,
                "a group is out of order"
            );
            (witness.position, witness.recovered_lsn_count) = (batch.get_last(), 0);
        }
        witness.quorum_lsn = quorum_lsn.clamp(witness.quorum_lsn, witness.position.lsn);
        if witness == self.last_witness {
            return Ok(None);
        }
        let (mut lane, offset) = self
            .take_lane()
            .inspect_err(|error| self.in_flight.record_failure(error))?;
        witness.encode_slots(lane.buffer.get_slice(BLOCK_SIZE_BYTES));
        self.last_witness = witness;
        Ok(Some(PendingWrite {
            lane,
            length: BLOCK_SIZE_BYTES,
            offset,
            sequence_number: self.in_flight.push_effect((groups, witness.quorum_lsn)),
        }))
    }

    /// Publishes the groups that are now witnessed, and returns the durable position.
    pub fn finish_record(&mut self, finished: FinishedWrite) -> Result<LogPosition> {
        for (groups, quorum_lsn) in self.in_flight.release_effects(&finished)? {
            self.stored_quorum_lsn = quorum_lsn;
            self.log.publish_groups(&groups);
        }
        let PendingWrite { lane, offset, .. } = finished.write;
        let other_slot_offset = offset ^ BLOCK_SIZE_BYTES as u64;
        self.lanes[offset as usize / LANE_BYTES] = (Some(lane), other_slot_offset);
        Ok(self.log.get_durable_position())
    }

    /// Overwrites damaged copies: stores the last value in both slots of each lane that has no write
    /// in flight, the older slot first. After an error, every later call returns the same error.
    pub fn rewrite_free_lanes(&mut self) -> Result<()> {
        self.in_flight.check_failure()?;
        let Lane { file, mut buffer } = Lane::new(self.file.reopen(&*self.log.file_system)?);
        let slot = buffer.get_slice(BLOCK_SIZE_BYTES);
        self.last_witness.encode_slots(slot);
        (0..MAX_WRITES_IN_FLIGHT)
            .filter_map(|lane_index| match self.lanes.get(lane_index) {
                Some((lane, older_offset)) => lane.is_some().then_some(*older_offset),
                None => Some((lane_index * LANE_BYTES) as u64),
            })
            .flat_map(|older_offset| [older_offset, older_offset ^ BLOCK_SIZE_BYTES as u64])
            .try_for_each(|offset| {
                file.write_all_at(slot, offset)
                    .and_then(|()| file.sync_data())
            })
            .inspect_err(|error| self.in_flight.record_failure(error))
    }

    /// Returns the lowest free lane, and the file offset of its older slot.
    fn take_lane(&mut self) -> Result<(Lane, u64)> {
        let file_system = &*self.log.file_system;
        self.file.verify_link(file_system)?;
        let mut lanes = self.lanes.iter_mut();
        if let Some(free_lane) = lanes.find_map(|(lane, offset)| Some((lane.take()?, *offset))) {
            return Ok(free_lane);
        }
        let offset = (self.lanes.len() * LANE_BYTES) as u64;
        self.lanes.push((None, offset));
        Ok((Lane::new(self.file.reopen(file_system)?), offset))
    }
}
