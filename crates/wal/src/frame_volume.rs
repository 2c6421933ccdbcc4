//! Counts the length of the durable frames before packing, which file offsets do not show.

use std::collections::VecDeque;

use crate::Lsn;

/// The least distance between two marks.
const MARK_INTERVAL_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug)]
struct Mark {
    lsn: Lsn,
    /// The length of the frames through `lsn`.
    total_bytes: u64,
}

#[derive(Debug)]
pub(crate) struct FrameVolume {
    /// In ascending order.
    marks: VecDeque<Mark>,
    /// The length of the frames that were truncated.
    start_bytes: u64,
    total_bytes: u64,
}

impl FrameVolume {
    /// Starts after the frames that recovery has verified, which end at `last_lsn`.
    pub fn new(last_lsn: Lsn, verified_bytes: u64) -> Self {
        let mark = Mark {
            lsn: last_lsn,
            total_bytes: verified_bytes,
        };
        Self {
            marks: [mark].into(),
            start_bytes: 0,
            total_bytes: verified_bytes,
        }
    }

    /// Adds a mark before all others, at an `lsn` that `following_bytes` of frames follow.
    pub fn prepend_mark(&mut self, lsn: Lsn, following_bytes: u64) {
        let total_bytes = self.total_bytes - following_bytes;
        self.marks.push_front(Mark { lsn, total_bytes });
    }

    pub fn add_frames(&mut self, last_lsn: Lsn, length: usize) {
        self.total_bytes += length as u64;
        let marked_bytes = self
            .marks
            .back()
            .map_or(self.start_bytes, |mark| mark.total_bytes);
        if self.total_bytes >= marked_bytes + MARK_INTERVAL_BYTES {
            self.marks.push_back(Mark {
                lsn: last_lsn,
                total_bytes: self.total_bytes,
            });
        }
    }

    /// Returns an upper bound of the length of the counted frames after `lsn`.
    pub fn get_bytes_after(&self, lsn: Lsn) -> u64 {
        let count = self.marks.partition_point(|mark| mark.lsn <= lsn);
        let mark = count.checked_sub(1).map(|index| self.marks[index]);
        self.total_bytes - mark.map_or(self.start_bytes, |mark| mark.total_bytes)
    }

    /// Forgets the frames through `lsn`.
    pub fn truncate(&mut self, lsn: Lsn) {
        while let Some(mark) = self.marks.pop_front_if(|mark| mark.lsn <= lsn) {
            self.start_bytes = mark.total_bytes;
        }
    }

    /// Forgets the LSNs after `lsn`. Their frames stay in the upper bounds.
    pub fn cut(&mut self, lsn: Lsn) {
        self.marks.retain(|mark| mark.lsn <= lsn);
    }
}
