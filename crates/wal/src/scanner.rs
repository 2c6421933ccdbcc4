//! A read-only pass over a log that no process is writing: the first phase of recovery, and all
//! of `wal dump` and `wal verify`. The tools therefore reach the verdict that recovery would.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, mem, thread};

use waybill_vfs::{SharedFileSystem, StorageError};

use crate::reader::{InvalidFrame, SegmentReader};
use crate::segment::{Location, Segment, build_header_error, format_segment_name};
use crate::tail_verdict::{Coverage, Remainder, Verdict, classify_tail};
use crate::witness::{WITNESS_FILE_NAME, Witness};
use crate::{DatabaseId, Frame, FrameError, LogPosition, Lsn, Result};

/// A frame and where it is stored.
#[derive(Clone, Copy, Debug)]
pub struct ScannedFrame<'a> {
    /// The verified frame.
    pub frame: Frame<'a>,
    /// The segment.
    pub path: &'a Path,
    /// The file offset of the frame, or of the packed frame that holds it.
    pub offset: u64,
    /// The length of that frame in the file.
    pub stored_length: u64,
}

/// An incomplete write above the witness. Nothing in it was acknowledged or shipped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TornTail {
    /// The segment that holds the first invalid frame.
    pub path: PathBuf,
    /// The file offset of the first invalid frame.
    pub offset: u64,
    /// The check that the frame failed.
    pub error: FrameError,
}

impl fmt::Display for TornTail {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (path, offset, error) = (self.path.display(), self.offset, self.error);
        write!(formatter, "torn tail in {path} at offset {offset}: {error}")
    }
}

/// What a scan found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryReport {
    /// The position in the witness file.
    pub witnessed: LogPosition,
    /// The last valid frame, at or after `witnessed`.
    pub last: LogPosition,
    /// The number of verified frames.
    pub frame_count: u64,
    /// The total length of the verified frames.
    pub frame_bytes: u64,
    /// The write after `last`, which recovery trims.
    pub torn_tail: Option<TornTail>,
    /// How many of the copies in the witness file are torn or damaged.
    pub invalid_witness_copy_count: usize,
}

/// Verifies the frames of a stopped log in LSN order, in constant memory.
#[derive(Debug)]
pub struct LogScanner {
    file_system: SharedFileSystem,
    witness_path: PathBuf,
    has_lost_witness_slot: bool,
    witness: Witness,
    segments: Vec<Arc<Segment>>,
    /// The index of the segment that `reader` reads.
    segment_index: usize,
    reader: SegmentReader,
    coverage: Coverage,
    /// The segment index and the location of the witnessed position, once it is reached.
    witnessed_at: Option<(usize, Location)>,
    report: RecoveryReport,
}

/// The result of a complete scan, from which recovery repairs the tail.
pub(crate) struct ScannedLog {
    pub report: RecoveryReport,
    pub witness: Witness,
    pub segments: Vec<Arc<Segment>>,
    /// The segment index and the location of `report.witnessed`.
    pub witnessed_at: (usize, Location),
    /// The segment index and the location of `report.last`.
    pub last_at: (usize, Location),
}

impl LogScanner {
    /// Opens the log in `directory` at the start of the segment that holds `from_lsn`, so earlier
    /// frames may precede that one. A `from_lsn` of 0 scans all retained frames.
    pub fn open(file_system: &SharedFileSystem, directory: &Path, from_lsn: Lsn) -> Result<Self> {
        let (witness, witness_damage) = Witness::read(&**file_system, directory)?;
        let witnessed = witness.position;
        let segments = Segment::load_all(&**file_system, directory, witness.database_id)?;
        let segments: Vec<_> = segments.into_iter().map(Arc::new).collect();
        // The scan must pass the witnessed position to reach a verdict.
        let after_lsn = from_lsn.saturating_sub(1).min(witnessed.lsn);
        let segment_index = segments
            .partition_point(|segment| segment.header.previous.lsn <= after_lsn)
            .saturating_sub(1);
        let Some(segment) = segments.get(segment_index) else {
            let reason = format!("no segment exists, but the log is durable through {witnessed}");
            return Err(StorageError::corrupt(directory, 0, reason));
        };
        let mut scanner = Self {
            file_system: file_system.clone(),
            witness_path: directory.join(WITNESS_FILE_NAME),
            has_lost_witness_slot: witness_damage.has_lost_slot,
            witness,
            reader: SegmentReader::open(file_system, segment, 0)?,
            coverage: Coverage::NotReached,
            witnessed_at: None,
            report: RecoveryReport {
                witnessed,
                last: segment.header.previous,
                frame_count: 0,
                frame_bytes: 0,
                torn_tail: None,
                invalid_witness_copy_count: witness_damage.invalid_copy_count,
            },
            segments,
            segment_index,
        };
        scanner.update_coverage();
        Ok(scanner)
    }

    /// Opens the log of `database_id` in `directory` as recovery does: after `replay_after`, which must
    /// be a witnessed frame of the log or its start.
    pub fn open_after(
        file_system: &SharedFileSystem,
        directory: &Path,
        database_id: DatabaseId,
        replay_after: LogPosition,
    ) -> Result<Self> {
        let mut scanner = Self::open(file_system, directory, replay_after.lsn + 1)?;
        let build_error = |reason| StorageError::corrupt(&scanner.witness_path, 0, reason);
        let found_id = scanner.witness.database_id;
        if found_id != database_id {
            return Err(build_error(format!(
                "the log belongs to database {found_id}, expected {database_id}"
            )));
        }
        // Only witnessed frames reach a checkpoint, so the witness has lost a value.
        let witnessed = scanner.report.witnessed;
        if witnessed.lsn < replay_after.lsn {
            return Err(build_error(format!(
                "the witness holds {witnessed}, but the checkpoint has reached {replay_after}"
            )));
        }
        scanner.verify_through(replay_after)?;
        Ok(scanner)
    }

    /// Returns the database to which the log belongs.
    pub fn get_database_id(&self) -> DatabaseId {
        self.witness.database_id
    }

    /// Returns the findings so far. They are complete once `read_frame` has returned `None`.
    pub fn get_report(&self) -> &RecoveryReport {
        &self.report
    }

    /// Returns the next frame, or `None` at a clean end or a torn tail. Damage at or below the
    /// witness is an error.
    pub fn read_frame(&mut self) -> Result<Option<ScannedFrame<'_>>> {
        if !self.advance()? {
            return Ok(None);
        }
        let offsets = self.reader.get_frame_offsets();
        Ok(Some(ScannedFrame {
            frame: self.reader.get_frame(),
            path: &self.reader.get_segment().path,
            offset: offsets.start,
            stored_length: offsets.end - offsets.start,
        }))
    }

    /// Verifies all remaining frames and returns the findings.
    pub fn verify_to_end(self) -> Result<RecoveryReport> {
        Ok(self.finish()?.report)
    }

    /// As [`Self::verify_to_end`], with `thread_count` threads that each take a range of the
    /// witnessed segments, so that reading and hashing overlap.
    pub fn verify_in_parallel(self, thread_count: usize) -> Result<RecoveryReport> {
        Ok(self.finish_in_parallel(thread_count)?.report)
    }

    /// Returns the length of the segments that the scan has not left, without the last one.
    pub(crate) fn estimate_remaining_bytes(&self) -> u64 {
        let last = self.segments.last().expect("the scanner has a segment");
        last.base_offset - self.segments[self.segment_index].base_offset
    }

    pub(crate) fn finish_in_parallel(self, thread_count: usize) -> Result<ScannedLog> {
        let is_witnessed =
            |segment: &Arc<Segment>| segment.header.previous.lsn < self.report.witnessed.lsn;
        let witnessed = self.segment_index..self.segments.partition_point(is_witnessed);
        let step = witnessed.len().div_ceil(thread_count).max(1);
        let later_scanners = (witnessed.step_by(step).skip(1))
            .map(|index| self.fork_at(index))
            .collect::<Result<Vec<_>>>()?;
        thread::scope(|scope| {
            let (mut last_scanner, mut threads) = (self, Vec::new());
            for next_scanner in later_scanners {
                let end_index = next_scanner.segment_index;
                let scanner = mem::replace(&mut last_scanner, next_scanner);
                threads.push(scope.spawn(move || scanner.verify_until_segment(end_index)));
            }
            let last_result = last_scanner.finish();
            // The first damage in the log is the one to report.
            let reports = (threads.into_iter())
                .map(|thread| thread.join().expect("a scan has panicked"))
                .collect::<Result<Vec<_>>>()?;
            let mut scanned = last_result?;
            for report in reports {
                scanned.report.frame_count += report.frame_count;
                scanned.report.frame_bytes += report.frame_bytes;
            }
            Ok(scanned)
        })
    }

    /// Returns a scanner at the start of a later segment, which must precede the witnessed position.
    fn fork_at(&self, segment_index: usize) -> Result<Self> {
        let segment = &self.segments[segment_index];
        Ok(Self {
            file_system: self.file_system.clone(),
            witness_path: self.witness_path.clone(),
            segments: self.segments.clone(),
            segment_index,
            reader: SegmentReader::open(&self.file_system, segment, 0)?,
            report: RecoveryReport {
                last: segment.header.previous,
                frame_count: 0,
                frame_bytes: 0,
                ..self.report.clone()
            },
            ..*self
        })
    }

    /// Verifies and counts the frames before the segment at `end_index`.
    fn verify_until_segment(mut self, end_index: usize) -> Result<RecoveryReport> {
        // The scan enters that segment, which checks that it continues the range.
        let mut report = self.report.clone();
        while self.advance()? && self.segment_index < end_index {
            report.frame_count = self.report.frame_count;
            report.frame_bytes = self.report.frame_bytes;
        }
        Ok(report)
    }

    /// Verifies the frames through `expected.lsn`, and that the log contains `expected`.
    pub fn verify_through(&mut self, expected: LogPosition) -> Result<()> {
        while self.report.last.lsn < expected.lsn && self.advance()? {}
        let found = self.report.last;
        if found == expected {
            return Ok(());
        }
        Err(StorageError::corrupt(
            &self.reader.get_segment().path,
            self.reader.get_location().offset,
            format!(
                "recovery starts after {expected}, but the nearest position in the log is \
                 {found}; a segment is missing, or the log and the checkpoint do not match"
            ),
        ))
    }

    fn finish(mut self) -> Result<ScannedLog> {
        while self.advance()? {}
        Ok(ScannedLog {
            witnessed_at: self.witnessed_at.expect("the verdict requires the witness"),
            last_at: (self.segment_index, self.reader.get_location()),
            report: self.report,
            witness: self.witness,
            segments: self.segments,
        })
    }

    /// Advances over one frame. Returns `false` at an acceptable end of the log.
    #[inline]
    fn advance(&mut self) -> Result<bool> {
        while let Some(next) = self.segments.get(self.segment_index + 1)
            && next.header.previous.lsn <= self.report.last.lsn
        {
            let (previous, last) = (next.header.previous, self.report.last);
            if previous != last {
                let problem = format!("it continues the log after {previous}, expected {last}");
                return Err(build_header_error(&next.path, &problem));
            }
            self.reader = SegmentReader::open(&self.file_system, next, 0)?;
            self.segment_index += 1;
        }
        if let Err(invalid) = self.reader.try_advance()? {
            self.report.torn_tail = self.classify_end(invalid)?;
            return Ok(false);
        }
        self.report.last = self.reader.get_position();
        self.report.frame_count += 1;
        self.report.frame_bytes += self.reader.get_frame().get_length() as u64;
        self.update_coverage();
        Ok(true)
    }

    #[inline]
    fn update_coverage(&mut self) {
        self.coverage = self
            .coverage
            .extend(self.report.witnessed, self.report.last);
        if self.report.last == self.report.witnessed {
            self.witnessed_at = Some((self.segment_index, self.reader.get_location()));
        }
    }

    fn classify_end(&mut self, invalid: InvalidFrame) -> Result<Option<TornTail>> {
        let InvalidFrame { offset, error } = invalid;
        let segment = self.reader.get_segment().clone();
        let bytes = self.reader.read_remainder()?;
        let last_lsn = self.report.last.lsn;
        let remainder = Remainder::classify(error, bytes, last_lsn, segment.header.is_recycled);
        let has_later_segment = self.segment_index + 1 < self.segments.len();
        match classify_tail(self.coverage, remainder) {
            Verdict::Halt => Err(self.build_halt_error(invalid, remainder)),
            // The lost slot may have covered a group that now reads as zeros or as old contents.
            _ if self.has_lost_witness_slot => {
                let problem = match remainder {
                    Remainder::Unwritten => "the log ends here, or was cut or zeroed".to_owned(),
                    Remainder::Invalid | Remainder::UnknownKind => error.to_string(),
                };
                let reason = format!(
                    "cannot read LSN {} of a log that may be durable beyond LSN {}, because a whole block of {} is damaged: {}",
                    last_lsn + 1,
                    self.report.witnessed.lsn,
                    self.witness_path.display(),
                    self.reader.describe_problem(problem)
                );
                Err(StorageError::corrupt(&segment.path, offset, reason))
            }
            Verdict::Clean if !has_later_segment => Ok(None),
            Verdict::Clean | Verdict::Trim => Ok(Some(TornTail {
                path: segment.path.clone(),
                offset,
                error,
            })),
        }
    }

    fn build_halt_error(&self, invalid: InvalidFrame, remainder: Remainder) -> StorageError {
        let (witnessed, last_lsn) = (self.report.witnessed, self.report.last.lsn);
        if self.coverage == Coverage::Contradicted {
            let reason = format!("the segments do not contain the witnessed {witnessed}");
            return StorageError::corrupt(&self.witness_path, 0, reason);
        }
        let problem = match remainder {
            Remainder::Unwritten => format!(
                "this segment was cut or zeroed, or segment {} is missing",
                format_segment_name(last_lsn)
            ),
            Remainder::Invalid | Remainder::UnknownKind => invalid.error.to_string(),
        };
        let problem = self.reader.describe_problem(problem);
        let reason = format!(
            "cannot read LSN {} of a log that is durable through LSN {}: {problem}",
            last_lsn + 1,
            witnessed.lsn
        );
        StorageError::corrupt(&self.reader.get_segment().path, invalid.offset, reason)
    }
}
