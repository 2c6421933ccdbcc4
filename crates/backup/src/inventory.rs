//! The names of a repository's objects, and what they say can be restored. Performs no I/O.
//!
//! A log object holds consecutive LSNs, and no LSN has two meanings, so an LSN identifies a frame in
//! any object that spans it. Objects may overlap, and a lossy promotion makes the log a tree. A path
//! is therefore traced backwards, where it is unique.

use std::fmt;

use waybill_wal::{LogPosition, Lsn};

use crate::format_unix_us;

/// Parses a name that consists of `N` decimal numbers and dashes.
fn parse_numbers<const N: usize>(name: &str) -> Option<[u64; N]> {
    let numbers: Option<Vec<u64>> = name.split('-').map(|part| part.parse().ok()).collect();
    numbers?.try_into().ok()
}

/// An object of consecutive frames, exactly as a log stores them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogObject {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    /// The frame before the first. A jump lies between them if their LSNs are not consecutive.
    pub previous: LogPosition,
    /// The latest time of a commit in the object, or 0 if it has none.
    pub commit_time_us: u64,
}

impl LogObject {
    pub fn format_name(&self) -> String {
        let LogPosition { lsn, checksum } = self.previous;
        let (first_lsn, last_lsn) = (self.first_lsn, self.last_lsn);
        format!(
            "{first_lsn:016}-{last_lsn}-{lsn}-{checksum}-{}",
            self.commit_time_us
        )
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let [first_lsn, last_lsn, lsn, checksum, commit_time_us] = parse_numbers(name)?;
        Some(Self {
            first_lsn,
            last_lsn,
            previous: LogPosition { lsn, checksum },
            commit_time_us,
        })
    }
}

/// An object that holds the manifest of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointObject {
    /// The last frame that the checkpoint covers.
    pub position_lsn: Lsn,
    /// The last commit at or below it.
    pub commit_lsn: Lsn,
    /// Recovery from the checkpoint needs the frames after this LSN.
    pub replay_after_lsn: Lsn,
    pub upload_time_us: u64,
}

impl CheckpointObject {
    pub fn format_name(&self) -> String {
        format!(
            "{:016}-{}-{}-{}",
            self.position_lsn, self.commit_lsn, self.replay_after_lsn, self.upload_time_us
        )
    }

    pub fn parse_name(name: &str) -> Option<Self> {
        let [position_lsn, commit_lsn, replay_after_lsn, upload_time_us] = parse_numbers(name)?;
        Some(Self {
            position_lsn,
            commit_lsn,
            replay_after_lsn,
            upload_time_us,
        })
    }
}

/// The archived frames that lead to `end_lsn` without a gap.
#[derive(Debug)]
pub struct LogPath {
    /// Oldest first. Each `last_lsn` is the last frame of that object on this path.
    pub spans: Vec<(LogObject, Lsn)>,
    pub end_lsn: Lsn,
}

impl LogPath {
    /// Returns whether the path starts at `lsn` or passes it.
    pub fn contains(&self, lsn: Lsn) -> bool {
        let index = self.spans.partition_point(|span| span.1 < lsn);
        let span = self.spans.get(index);
        lsn == self.end_lsn
            || span.is_some_and(|(object, _)| lsn >= object.first_lsn || lsn == object.previous.lsn)
    }

    /// Returns the LSN after which the path starts.
    pub fn get_start_lsn(&self) -> Lsn {
        (self.spans.first()).map_or(self.end_lsn, |span| span.0.previous.lsn)
    }
}

/// LSNs of one history, each of which can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorableRange {
    /// The commit of the oldest usable checkpoint.
    pub first_lsn: Lsn,
    /// The last archived frame.
    pub last_lsn: Lsn,
    first_time_us: u64,
    last_time_us: u64,
}

impl fmt::Display for RestorableRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LSN {} to {}", self.first_lsn, self.last_lsn)?;
        if self.first_time_us < self.last_time_us {
            let [first, last] = [self.first_time_us, self.last_time_us].map(format_unix_us);
            write!(formatter, ", time {first} to {last}")?;
        }
        Ok(())
    }
}

/// The log objects and checkpoints of a repository, each in LSN order.
#[derive(Debug)]
pub struct Inventory {
    pub log_objects: Vec<LogObject>,
    pub checkpoints: Vec<CheckpointObject>,
}

impl Inventory {
    pub fn trace_path(&self, end_lsn: Lsn) -> LogPath {
        let (mut spans, mut lsn) = (Vec::new(), end_lsn);
        for object in self.log_objects.iter().rev() {
            if (object.first_lsn..=object.last_lsn).contains(&lsn) {
                spans.push((*object, lsn));
                lsn = object.previous.lsn;
            }
        }
        spans.reverse();
        LogPath { spans, end_lsn }
    }

    /// Returns the checkpoints from which `path` can be replayed, oldest first.
    pub fn list_usable_checkpoints(&self, path: &LogPath) -> Vec<CheckpointObject> {
        let checkpoints = self.checkpoints.iter().copied();
        checkpoints
            .filter(|checkpoint| {
                path.contains(checkpoint.position_lsn) && path.contains(checkpoint.replay_after_lsn)
            })
            .collect()
    }

    /// Returns all checkpoints, the most valuable last. Those that lead to `head_lsn` outrank the
    /// others: after a lossy promotion, the highest LSN can belong to the discarded history.
    pub fn rank_checkpoints(&self, head_lsn: Lsn) -> Vec<CheckpointObject> {
        let usable = self.list_usable_checkpoints(&self.trace_path(head_lsn));
        let mut checkpoints = self.checkpoints.clone();
        checkpoints.sort_by_key(|checkpoint| usable.binary_search(checkpoint).is_ok());
        checkpoints
    }

    /// Returns the restorable ranges, oldest first. They overlap where a promotion forked the log.
    pub fn list_ranges(&self) -> Vec<RestorableRange> {
        let mut end_lsns: Vec<_> = (self.log_objects.iter().map(|object| object.last_lsn))
            .chain(
                self.checkpoints
                    .iter()
                    .map(|checkpoint| checkpoint.position_lsn),
            )
            .collect();
        end_lsns.sort_unstable();
        let mut ranges = Vec::new();
        while let Some(last_lsn) = end_lsns.pop() {
            let path = self.trace_path(last_lsn);
            end_lsns.retain(|&lsn| !path.contains(lsn));
            if let Some(checkpoint) = self.list_usable_checkpoints(&path).first() {
                let commit_times = path.spans.iter().map(|span| span.0.commit_time_us);
                ranges.push(RestorableRange {
                    first_lsn: checkpoint.commit_lsn,
                    last_lsn,
                    first_time_us: checkpoint.upload_time_us,
                    last_time_us: commit_times.max().unwrap_or(0),
                });
            }
        }
        ranges.reverse();
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `log` has the previous, first and last LSN of each object, and `checkpoints` the LSN after
    /// which each replays and its position.
    fn create_inventory(log: &[[Lsn; 3]], checkpoints: &[[Lsn; 2]]) -> Inventory {
        let log_objects = log.iter().map(|[previous, first, last]| {
            LogObject::parse_name(&format!("{first}-{last}-{previous}-0-0")).unwrap()
        });
        let checkpoints = checkpoints.iter().map(|[replay_after, position]| {
            CheckpointObject::parse_name(&format!("{position}-{position}-{replay_after}-0"))
                .unwrap()
        });
        Inventory {
            log_objects: log_objects.collect(),
            checkpoints: checkpoints.collect(),
        }
    }

    fn list_bounds(inventory: &Inventory) -> Vec<(Lsn, Lsn)> {
        let ranges = inventory.list_ranges().into_iter();
        ranges
            .map(|range| (range.first_lsn, range.last_lsn))
            .collect()
    }

    #[test]
    fn overlapping_objects_form_one_range_and_gap_ends_it() {
        let log = [
            [0, 1, 10],
            [10, 11, 30],
            [10, 11, 15],
            [15, 16, 20],
            [40, 41, 50],
        ];
        let inventory = create_inventory(&log, &[[0, 0], [42, 45], [60, 60]]);
        assert_eq!(list_bounds(&inventory), [(0, 30), (45, 50), (60, 60)]);
    }

    #[test]
    fn checkpoint_is_unusable_without_frames_of_its_open_import() {
        let inventory = create_inventory(&[[40, 41, 50]], &[[39, 45]]);
        assert_eq!(list_bounds(&inventory), []);
    }

    #[test]
    fn path_across_jump_excludes_discarded_frames_and_their_checkpoint() {
        let inventory = create_inventory(&[[0, 1, 20], [10, 1000, 1005]], &[[0, 0], [15, 15]]);
        let path = inventory.trace_path(1003);
        let contained: Vec<_> = [0, 10, 11, 999, 1000, 1003, 1004]
            .map(|lsn| path.contains(lsn))
            .into();
        assert_eq!(contained, [true, true, false, false, true, true, false]);
        assert_eq!(
            inventory.list_usable_checkpoints(&path),
            inventory.checkpoints[..1]
        );
        assert_eq!(list_bounds(&inventory), [(0, 20), (0, 1005)]);
    }
}
