//! The commit path of a primary.
//!
//! Connections parse commits and prefetch their rows in parallel ([`CommitBatch`]). The serial
//! sequencer reconciles those rows with newer writes, computes after-images and assigns LSNs, so a
//! hot row costs no lock and no retry.

mod action;
mod backlog;
mod batch;
mod budget;
mod columns;
mod completion;
mod executor;
mod imports;
mod prefetch;
mod recent_writes;
mod sequencer;
mod submission;
mod uptime;

pub use backlog::ClientId;
pub(crate) use backlog::LoadRequest;
pub use batch::CommitBatch;
pub(crate) use budget::ReadSetBudget;
pub(crate) use completion::Completion;
pub use completion::{CompletionQueue, PendingOutcomes};
pub use imports::ImportPart;
pub(crate) use recent_writes::PrefetchPins;
pub(crate) use sequencer::{Sequencer, SequencerInput};
pub(crate) use submission::Submission;
pub use submission::{Outcome, WriteRequest};

/// A range of bytes in an arena.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: usize,
    end: usize,
}

impl Span {
    #[inline]
    fn append(arena: &mut Vec<u8>, bytes: &[u8]) -> Self {
        let start = arena.len();
        arena.extend_from_slice(bytes);
        Self {
            start,
            end: arena.len(),
        }
    }

    #[inline]
    fn get_bytes(self, arena: &[u8]) -> &[u8] {
        &arena[self.start..self.end]
    }
}
