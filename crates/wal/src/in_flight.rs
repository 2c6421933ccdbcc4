//! Durable writes that run concurrently, but take effect in the order in which they began.

use std::collections::VecDeque;

use waybill_vfs::{AlignedBuffer, StorageError};

use crate::Result;
use crate::linked_file::LinkedFile;

/// The most writes that the log writer, and the witness writer, can each have in flight.
pub const MAX_WRITES_IN_FLIGHT: usize = 4;

/// What one write in flight needs for itself.
#[derive(Debug)]
pub(crate) struct Lane {
    pub file: LinkedFile,
    pub buffer: AlignedBuffer,
}

impl Lane {
    pub fn new(file: LinkedFile) -> Self {
        let buffer = AlignedBuffer::default();
        Self { file, buffer }
    }
}

/// A write and its sync, which need no access to the writer that has prepared them.
#[derive(Debug)]
#[must_use = "no later write takes effect before this one"]
pub struct PendingWrite {
    pub(crate) lane: Lane,
    /// The first `length` bytes of the lane's buffer belong at `offset`.
    pub(crate) length: usize,
    pub(crate) offset: u64,
    pub(crate) sequence_number: u64,
}

impl PendingWrite {
    /// Writes and syncs. The result must be returned to the writer.
    pub fn run(self) -> FinishedWrite {
        let Lane { file, buffer } = &self.lane;
        let result = file.write_all_at(buffer.get_contents(self.length), self.offset);
        let result = result.and_then(|()| file.sync_data());
        FinishedWrite {
            write: self,
            result,
        }
    }
}

/// The result of [`PendingWrite::run`].
#[derive(Debug)]
#[must_use = "no later write takes effect before this one"]
pub struct FinishedWrite {
    pub(crate) write: PendingWrite,
    result: Result<()>,
}

/// The effects of the writes that have begun and are not released, and the first failure.
#[derive(Debug)]
pub(crate) struct WritesInFlight<T> {
    /// Oldest first, each with whether its write has finished.
    effects: VecDeque<(T, bool)>,
    first_sequence_number: u64,
    failure: Option<StorageError>,
}

impl<T> WritesInFlight<T> {
    pub fn new() -> Self {
        Self {
            effects: VecDeque::new(),
            first_sequence_number: 0,
            failure: None,
        }
    }

    pub fn get_count(&self) -> usize {
        self.effects.len()
    }

    /// Returns the first failure, because a repeated sync could succeed without the data.
    pub fn check_failure(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    pub fn record_failure(&mut self, error: &StorageError) {
        self.failure.get_or_insert_with(|| error.clone());
    }

    /// Returns the sequence number for the write that has `effect`.
    pub fn push_effect(&mut self, effect: T) -> u64 {
        assert!(self.get_count() < MAX_WRITES_IN_FLIGHT, "no lane is free");
        self.effects.push_back((effect, false));
        self.first_sequence_number + self.get_count() as u64 - 1
    }

    /// Returns the effects that no unfinished write precedes any more. After any failure, it
    /// releases nothing.
    pub fn release_effects(&mut self, finished: &FinishedWrite) -> Result<Vec<T>> {
        if let Err(error) = &finished.result {
            self.record_failure(error);
        }
        self.check_failure()?;
        let index = finished.write.sequence_number - self.first_sequence_number;
        self.effects[index as usize].1 = true;
        let count = self.effects.iter().take_while(|effect| effect.1).count();
        self.first_sequence_number += count as u64;
        Ok(self.effects.drain(..count).map(|effect| effect.0).collect())
    }
}
