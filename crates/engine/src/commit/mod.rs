//! The commit path of a primary.
//!
//! Connections parse commits, prefetch their rows and execute them speculatively, in parallel
//! ([`CommitBatch`]). The serial sequencer repeats the operations on each row that has changed since
//! and assigns LSNs, so a hot row costs no lock and no retry.

mod action;
mod backlog;
mod batch;
mod columns;
mod completion;
mod conflicts;
mod executor;
mod import_entries;
mod import_inserts;
mod imports;
mod index_work;
mod prefetch;
mod rebind;
mod recent_rows;
mod recent_writes;
mod returns;
mod rights;
mod sequencer;
mod speculation;
mod submission;
mod unique_entries;
mod uptime;

pub use backlog::ClientId;
pub(crate) use backlog::LoadRequest;
pub use batch::CommitBatch;
pub(crate) use completion::Completion;
pub use completion::{CompletionQueue, PendingOutcomes};
pub use imports::ImportPart;
pub(crate) use index_work::IndexTask;
pub use index_work::IndexWork;
pub(crate) use recent_writes::PrefetchPins;
pub(crate) use sequencer::{Sequencer, SequencerInput};
pub(crate) use submission::Submission;
pub use submission::{Outcome, WriteRequest};

/// A range of bytes in an arena, which the limits of a commit keep far below 4 GiB.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    start: u32,
    end: u32,
}

impl Span {
    #[inline]
    fn new(start: usize, end: usize) -> Self {
        Self {
            start: start as u32,
            end: u32::try_from(end).expect("an arena is smaller than 4 GiB"),
        }
    }

    #[inline]
    fn append(arena: &mut Vec<u8>, bytes: &[u8]) -> Self {
        let start = arena.len();
        arena.extend_from_slice(bytes);
        Self::new(start, arena.len())
    }

    #[inline]
    fn get_range(self) -> std::ops::Range<usize> {
        self.start as usize..self.end as usize
    }

    #[inline]
    fn get_bytes(self, arena: &[u8]) -> &[u8] {
        &arena[self.get_range()]
    }
}
