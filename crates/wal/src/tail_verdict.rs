//! Decides whether the end of the valid frames is a torn tail or corruption. Performs no I/O.
//!
//! The appearance of the invalid bytes never makes damage acceptable: a torn write and a damaged
//! block can look identical. Only the witness does.
//!
//! | witness \ remainder | `Unwritten` | `Invalid` | `UnknownKind` |
//! |---------------------|-------------|-----------|---------------|
//! | `NotReached`        | halt        | halt      | halt          |
//! | `Contradicted`      | halt        | halt      | halt          |
//! | `Confirmed`         | clean       | trim      | halt          |
//!
//! If a whole slot of the witness is lost, the scanner halts whatever follows the valid frames.

use crate::frame::Header;
use crate::reader::is_zeroed;
use crate::{FrameError, LogPosition, Lsn};

/// How the valid frames relate to a position that is known to be durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Coverage {
    /// They end before its LSN.
    NotReached,
    /// They skip its LSN, or have another checksum there.
    Contradicted,
    /// They include it.
    Confirmed,
}

impl Coverage {
    /// Returns the coverage of `expected` after the valid frames were extended to `position`.
    #[inline]
    pub fn extend(self, expected: LogPosition, position: LogPosition) -> Self {
        match self {
            Self::NotReached if position == expected => Self::Confirmed,
            Self::NotReached if position.lsn >= expected.lsn => Self::Contradicted,
            unchanged => unchanged,
        }
    }
}

/// What follows the last valid frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remainder {
    /// The end of the file, zeros, or the old contents of a recycled segment.
    Unwritten,
    /// Newer bytes that are not the next frame.
    Invalid,
    /// An intact next frame that this release cannot interpret.
    UnknownKind,
}

impl Remainder {
    /// Classifies the `bytes` after the frame `last_lsn`, which failed verification with `error`.
    pub fn classify(error: FrameError, bytes: &[u8], last_lsn: Lsn, is_recycled: bool) -> Self {
        if matches!(error, FrameError::UnknownKind { .. }) {
            return Self::UnknownKind;
        }
        // Old frames have lower LSNs. A newer write shows in the header of the next frame, or in that
        // of any later one.
        let is_written = if is_recycled {
            let mut headers = bytes.array_windows().filter_map(Header::verify);
            matches!(error, FrameError::ChecksumMismatch { .. })
                || headers.any(|header| header.lsn > last_lsn)
        } else {
            !is_zeroed(bytes)
        };
        if is_written {
            Self::Invalid
        } else {
            Self::Unwritten
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Continue after the last valid frame.
    Clean,
    /// As `Clean`, and report that a write was discarded.
    Trim,
    /// Change nothing and fail.
    Halt,
}

pub(crate) fn classify_tail(witness: Coverage, remainder: Remainder) -> Verdict {
    match (witness, remainder) {
        (Coverage::NotReached | Coverage::Contradicted, _) => Verdict::Halt,
        (Coverage::Confirmed, Remainder::UnknownKind) => Verdict::Halt,
        (Coverage::Confirmed, Remainder::Invalid) => Verdict::Trim,
        (Coverage::Confirmed, Remainder::Unwritten) => Verdict::Clean,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchBuilder, FrameKind};

    #[test]
    fn classifies_every_combination() {
        use {Coverage::*, Remainder::*, Verdict::*};
        for (coverage, expected) in [
            (NotReached, [Halt, Halt, Halt]),
            (Contradicted, [Halt, Halt, Halt]),
            (Confirmed, [Clean, Trim, Halt]),
        ] {
            let verdicts = [Unwritten, Invalid, UnknownKind]
                .map(|remainder| classify_tail(coverage, remainder));
            assert_eq!(verdicts, expected, "{coverage:?}");
        }
    }

    #[test]
    fn confirms_only_the_exact_witnessed_position() {
        let build_position = |(lsn, checksum)| LogPosition { lsn, checksum };
        let witnessed = build_position((5, 50));
        for (positions, expected) in [
            (&[(3, 30), (4, 40)][..], Coverage::NotReached),
            (&[(4, 40), (5, 50)], Coverage::Confirmed),
            (&[(5, 50), (6, 60)], Coverage::Confirmed),
            (&[(5, 51), (6, 60)], Coverage::Contradicted),
            (&[(4, 40), (9, 50)], Coverage::Contradicted),
        ] {
            let coverage = (positions.iter().copied().map(build_position))
                .fold(Coverage::NotReached, |coverage, position| {
                    coverage.extend(witnessed, position)
                });
            assert_eq!(coverage, expected, "{positions:?}");
        }
    }

    #[test]
    fn distinguishes_old_frames_of_recycled_segment_from_torn_write() {
        let mut builder = BatchBuilder::new(LogPosition {
            lsn: 9,
            checksum: 0,
        });
        builder.append(FrameKind::Commit, &[b"payload"]);
        let bytes = [&[7; 5], &builder.take_batch().as_bytes()[..]].concat();
        for (bytes, last_lsn, is_recycled, expected) in [
            (&[][..], 9, false, Remainder::Unwritten),
            (&[0; 100], 9, false, Remainder::Unwritten),
            (&bytes, 10, false, Remainder::Invalid),
            (&bytes, 10, true, Remainder::Unwritten),
            (&bytes, 9, true, Remainder::Invalid),
        ] {
            let error = FrameError::InvalidHeader {
                previous_lsn: last_lsn,
            };
            let remainder = Remainder::classify(error, bytes, last_lsn, is_recycled);
            assert_eq!(remainder, expected, "{last_lsn} {is_recycled}");
        }
    }
}
