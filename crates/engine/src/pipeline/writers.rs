//! The state of the write and witness stages.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use waybill_vfs::StorageError;
use waybill_wal::{Log, LogPosition, LogWriter, SyncedGroup, WitnessWriter};

use crate::runtime::overlap::OverlapPolicy;
use crate::{Database, Stage};

/// The fields are in the order in which they may be locked. A writer is unlocked during the write
/// and sync of a group, so that another thread can begin the next one.
pub(super) struct LogWriters {
    pub segments: Mutex<LogWriter>,
    /// With the time of its last write.
    pub witness: Mutex<(WitnessWriter, Duration)>,
    /// The input of the witness stage.
    pub synced: Mutex<Vec<SyncedGroup>>,
    pub overlap_policy: Mutex<OverlapPolicy>,
}

impl LogWriters {
    pub fn new(segments: LogWriter, witness: WitnessWriter) -> Self {
        Self {
            segments: Mutex::new(segments),
            witness: Mutex::new((witness, Duration::ZERO)),
            synced: Mutex::default(),
            overlap_policy: Mutex::default(),
        }
    }

    /// Makes `position` the end of `log`. Both stages wait until the result is dropped.
    pub fn cut_log(
        &self,
        log: &Arc<Log>,
        position: LogPosition,
    ) -> Result<impl Sized, StorageError> {
        let (mut segments, mut witness) = (self.segments.lock(), self.witness.lock());
        log.cut(position, &mut segments, &mut witness.0)?;
        Ok((segments, witness))
    }
}

impl Database {
    /// Returns whether a step of `stage` would wait for the lock of a log writer. A simulation that
    /// nests steps on one thread must not run it then.
    pub fn is_writer_locked(&self, stage: Stage) -> bool {
        let writers = &self.pipeline.writers;
        match stage {
            Stage::Write => writers.segments.is_locked(),
            Stage::Witness => writers.witness.is_locked(),
            _ => false,
        }
    }
}
