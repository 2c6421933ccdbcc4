//! Chains whose commit frame has not been replayed yet.

use waybill_wal::{Frame, LogPosition, Lsn};

use crate::format::FormatError;
use crate::format::payload::ChainSummary;

/// The frames of a chain so far.
pub struct Chain {
    /// The frame before the chain's first frame.
    pub previous: LogPosition,
    pub summary: ChainSummary,
}

impl Chain {
    pub fn new(previous: LogPosition, first: &Frame<'_>) -> Self {
        Self {
            previous,
            summary: ChainSummary::new(first.get_position()),
        }
    }

    /// Checks that a commit frame names exactly the frames that were replayed.
    pub fn check_summary(
        actual: Option<&Self>,
        expected: Option<ChainSummary>,
    ) -> Result<(), FormatError> {
        match actual.map(|chain| chain.summary) {
            actual if actual == expected => Ok(()),
            actual => Err(FormatError::invalid(format_args!(
                "the commit names chain {expected:?}, but the log holds {actual:?}"
            ))),
        }
    }
}

/// The chunks of a commit that exceeds one frame. No other frame interrupts them.
pub struct LargeCommit {
    pub chain: Chain,
    /// Each with the LSN of its frame.
    pub chunks: Vec<(Lsn, Vec<u8>)>,
}

impl LargeCommit {
    pub fn new(previous: LogPosition, first: &Frame<'_>, chunk: &[u8]) -> Self {
        Self {
            chain: Chain::new(previous, first),
            chunks: vec![(first.lsn, chunk.to_vec())],
        }
    }

    pub fn add_chunk(&mut self, frame: &Frame<'_>, chunk: &[u8]) {
        self.chain.summary.add_frame(frame.get_position());
        self.chunks.push((frame.lsn, chunk.to_vec()));
    }
}
