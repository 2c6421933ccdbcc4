//! Finds damage in retained segments before a follower or a recovery needs them.

use std::sync::Arc;

use crate::{CursorError, Log, LogCursor, Lsn, Result};

/// Verifies the retained frames on disk, in repeated passes.
#[derive(Debug)]
pub struct LogScrubber {
    log: Arc<Log>,
    /// The cursor of the running pass, and the LSN that was durable when it began.
    pass: Option<(LogCursor, Lsn)>,
    step_bytes: usize,
}

impl LogScrubber {
    /// Creates a scrubber whose first step begins a pass.
    pub fn new(log: &Arc<Log>) -> Self {
        Self {
            log: log.clone(),
            pass: None,
            step_bytes: 0,
        }
    }

    /// Verifies about `max_bytes` of frames (at most 4 MiB), and returns whether that completed a
    /// pass. Damage is reported by every step until its segment is truncated or skipped.
    pub fn run_step(&mut self, max_bytes: usize) -> Result<bool> {
        let log = &self.log;
        let (cursor, end_lsn) = self.pass.get_or_insert_with(|| {
            let end_lsn = log.get_durable_position().lsn;
            (LogCursor::open_at_start(log), end_lsn)
        });
        match cursor.read_stored(max_bytes) {
            Ok(batch) => self.step_bytes = batch.get_length(),
            Err(CursorError::Truncated) => *cursor = LogCursor::open_at_start(log),
            Err(CursorError::Storage(error)) => return Err(error),
        }
        // A cut can have removed the frame at which the pass was to end.
        *end_lsn = log.get_durable_position().lsn.min(*end_lsn);
        let is_complete = cursor.get_position().lsn >= *end_lsn;
        if is_complete {
            self.pass = None;
        }
        Ok(is_complete)
    }

    /// Returns the length of the frames that were last verified. A step ends with its segment.
    pub fn get_step_bytes(&self) -> usize {
        self.step_bytes
    }

    /// Returns whether the next step continues a pass.
    pub fn is_in_pass(&self) -> bool {
        self.pass.is_some()
    }

    /// Continues the pass after the segment at which the last step has failed. Returns whether that
    /// completed the pass.
    pub fn skip_segment(&mut self) -> bool {
        self.pass = self.pass.take().and_then(|(cursor, end_lsn)| {
            let cursor = LogCursor::open_at_next_segment(&self.log, cursor.get_position().lsn)?;
            (cursor.get_position().lsn < end_lsn).then_some((cursor, end_lsn))
        });
        self.pass.is_none()
    }
}
