//! What the names of a repository's objects say can be restored. Performs no I/O.
//!
//! A log object holds consecutive LSNs, and no LSN has two meanings, so an LSN identifies a frame in
//! any object that spans it. Objects may overlap, and a lossy promotion makes the log a tree. A path
//! is therefore traced backwards, where it is unique. It leads only to earlier uploads, so it avoids
//! what a displaced writer has added late.

use std::fmt;

use waybill_wal::Lsn;

use crate::format_unix_us;
use crate::objects::{CheckpointObject, LogObject};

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

    /// Returns the spans that have frames after `lsn`.
    pub fn get_spans_after(&self, lsn: Lsn) -> &[(LogObject, Lsn)] {
        &self.spans[self.spans.partition_point(|span| span.1 <= lsn)..]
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

impl RestorableRange {
    pub(crate) fn new(oldest_checkpoint: &CheckpointObject, path: &LogPath) -> Self {
        let commit_times = path.spans.iter().map(|span| span.0.max_time_us);
        Self {
            first_lsn: oldest_checkpoint.commit_lsn,
            last_lsn: path.end_lsn,
            first_time_us: oldest_checkpoint.upload_time_us,
            last_time_us: commit_times.max().unwrap_or(0),
        }
    }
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

/// The log objects and checkpoints of a repository.
#[derive(Debug)]
pub struct Inventory {
    /// In the order of their upload.
    pub log_objects: Vec<LogObject>,
    /// In LSN order.
    pub checkpoints: Vec<CheckpointObject>,
}

impl Inventory {
    pub fn new(mut log_objects: Vec<LogObject>, mut checkpoints: Vec<CheckpointObject>) -> Self {
        log_objects.sort_by_key(LogObject::get_upload_order);
        checkpoints.sort();
        Self {
            log_objects,
            checkpoints,
        }
    }

    /// Returns the last LSN and the time of each object. The time is 0 for log without a commit.
    pub fn list_lsn_times(&self) -> impl Iterator<Item = (Lsn, u64)> {
        let log = (self.log_objects.iter()).map(|object| (object.last_lsn, object.max_time_us));
        let checkpoints = self.checkpoints.iter();
        log.chain(checkpoints.map(|object| (object.position_lsn, object.upload_time_us)))
    }

    /// Returns the largest distance by which an LSN is ahead of its time in microseconds.
    pub fn get_lsn_offset(&self) -> u64 {
        let times = self.list_lsn_times().filter(|&(_, time_us)| time_us > 0);
        (times.map(|(lsn, time_us)| lsn.saturating_sub(time_us))).fold(0, u64::max)
    }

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

    /// Returns the path to the highest LSN, unless an object of a later generation lies elsewhere.
    pub fn find_newest_path(&self) -> Option<LogPath> {
        let log =
            (self.log_objects.iter()).map(|object| (object.upload_id.generation, object.last_lsn));
        let checkpoints = (self.checkpoints.iter())
            .map(|object| (object.upload_id.generation, object.position_lsn));
        let ends: Vec<_> = log.chain(checkpoints).collect();
        let path = self.trace_path(ends.iter().map(|&(_, lsn)| lsn).max()?);
        path.contains(ends.iter().max()?.1).then_some(path)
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

    /// Returns all checkpoints, the most valuable first. Those that are usable on `path` outrank the
    /// others: after a lossy promotion, the highest LSN can belong to the discarded history.
    pub fn rank_checkpoints(&self, path: &LogPath) -> Vec<CheckpointObject> {
        let usable = self.list_usable_checkpoints(path);
        let mut checkpoints = self.checkpoints.clone();
        checkpoints.sort_by_key(|checkpoint| usable.binary_search(checkpoint).is_ok());
        checkpoints.reverse();
        checkpoints
    }

    /// Returns the longest paths that have a usable checkpoint, by the generation and LSN of their end.
    pub fn list_paths(&self) -> Vec<LogPath> {
        let get_end = |object: &LogObject| (object.upload_id.generation, object.last_lsn);
        let mut objects = self.log_objects.clone();
        objects.sort_by_key(get_end);
        let mut paths = Vec::new();
        while let Some(last) = objects.pop() {
            let path = self.trace_path(last.last_lsn);
            if self.list_usable_checkpoints(&path).is_empty() {
                // Another object with these LSNs may lead further back.
                let get_order = |span: &(LogObject, Lsn)| span.0.get_upload_order();
                objects.retain(|object| {
                    (path
                        .spans
                        .binary_search_by_key(&object.get_upload_order(), get_order))
                    .is_err()
                });
            } else {
                objects.retain(|object| !path.contains(object.last_lsn));
                paths.push((get_end(&last), path));
            }
        }
        for checkpoint in self.checkpoints.iter().rev() {
            let lsn = checkpoint.position_lsn;
            if !paths.iter().any(|(_, path)| path.contains(lsn))
                && let path = self.trace_path(lsn)
                && path.contains(checkpoint.replay_after_lsn)
            {
                paths.push(((checkpoint.upload_id.generation, lsn), path));
            }
        }
        paths.sort_by_key(|(end, _)| *end);
        paths.into_iter().map(|(_, path)| path).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::objects::Object;

    /// `log` has the previous, first and last LSN of each object, and `checkpoints` the LSN after
    /// which each replays and its position.
    fn create_inventory(log: &[[Lsn; 3]], checkpoints: &[[Lsn; 2]]) -> Inventory {
        let log_objects = log.iter().map(|[previous, first, last]| {
            LogObject::parse_name(&format!("{first}-{last}-{previous}-0-0"), 0).unwrap()
        });
        let checkpoints = checkpoints.iter().map(|[replay_after, position]| {
            CheckpointObject::parse_name(&format!("{position}-{position}-{replay_after}-0"), 0)
                .unwrap()
        });
        Inventory::new(log_objects.collect(), checkpoints.collect())
    }

    /// `log` has the first and last LSN, the generation and the sequence number of each object.
    fn create_inventory_with_ids(log: &[[u64; 4]]) -> Inventory {
        let log_objects = log.iter().map(|[first, last, generation, sequence]| {
            let name = format!(
                "{first}-{last}-{}-0-0-0-0-0-{generation}-{sequence}",
                first - 1
            );
            LogObject::parse_name(&name, 0).unwrap()
        });
        Inventory::new(
            log_objects.collect(),
            create_inventory(&[], &[[0, 0]]).checkpoints,
        )
    }

    fn list_bounds(inventory: &Inventory) -> Vec<(Lsn, Lsn)> {
        let get_bounds = |path: LogPath| {
            let checkpoints = inventory.list_usable_checkpoints(&path);
            (checkpoints[0].commit_lsn, path.end_lsn)
        };
        inventory.list_paths().into_iter().map(get_bounds).collect()
    }

    #[test]
    fn last_path_avoids_late_uploads_of_displaced_writer() {
        let log = [
            [1, 10, 1, 0],
            [11, 30, 1, 1],
            [11, 15, 2, 0],
            [16, 20, 2, 1],
        ];
        let path = create_inventory_with_ids(&log).list_paths().pop().unwrap();
        let last_lsns: Vec<_> = path.spans.iter().map(|span| span.0.last_lsn).collect();
        assert_eq!(last_lsns, [10, 15, 20]);
    }

    #[test]
    fn uploads_behind_failed_one_do_not_hide_its_retry() {
        let log = [
            [1, 10, 1, 0],
            [21, 30, 1, 2],
            [31, 40, 1, 3],
            [11, 30, 1, 4],
        ];
        assert_eq!(list_bounds(&create_inventory_with_ids(&log)), [(0, 30)]);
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
