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
        // Old frames have lower LSNs, so only a header with a higher one shows a newer write.
        let is_written = if is_recycled {
            let mut headers = bytes.array_windows().filter_map(Header::verify);
            headers.any(|header| header.lsn > last_lsn)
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
