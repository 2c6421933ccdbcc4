//! A write on its way from a connection to the sequencer.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use waybill_prefetch::prefetch_lines;
use waybill_protocol::Error;
use waybill_wal::Lsn;

use super::completion::{OutcomeSender, Outcomes};
use super::{CommitBatch, Completion, CompletionQueue, ImportPart, IndexWork, PendingOutcomes};
use crate::{Access, ReturnedValues};

/// The successful result of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The commit has this LSN.
    Committed(Lsn),
    /// A commit with `RETURN` has this LSN and these values.
    Returned(Lsn, ReturnedValues),
    /// `COMMIT.RESOLVE`: the id has not committed and now cannot.
    Fenced,
    /// `IMPORT.BEGIN`: the import has this id.
    ImportOpened(u64),
    /// An import part, an abort or a step of an index is logged.
    Logged,
}

impl Outcome {
    /// `values` are encoded, and empty for a commit without `RETURN`.
    #[inline]
    pub(super) fn from_commit(lsn: Lsn, values: &[u8]) -> Self {
        match values {
            [] => Self::Committed(lsn),
            _ => Self::Returned(lsn, ReturnedValues(values.into())),
        }
    }

    /// Returns the LSN of a commit.
    #[inline]
    pub fn get_commit_lsn(&self) -> Option<Lsn> {
        match *self {
            Self::Committed(lsn) | Self::Returned(lsn, _) => Some(lsn),
            _ => None,
        }
    }
}

/// Work for the sequencer.
#[derive(Debug)]
pub enum WriteRequest {
    /// Prefetched commits, each with its own outcome.
    Commits(CommitBatch),
    /// `IMPORT.BEGIN`.
    BeginImport,
    /// `IMPORT.PART`.
    AddImportPart(ImportPart),
    /// `IMPORT.ABORT` with an import id.
    AbortImport(u64),
    /// `IMPORT.BEGIN` of a user.
    BeginUserImport(Arc<Access>),
    /// `IMPORT.ABORT` of a user, which reaches only its own imports.
    AbortUserImport(u64, Arc<Access>),
    /// A step of the primary's own build or sweep of an index.
    MaintainIndex(Box<IndexWork>),
}

/// A request that waits for the sequencer.
pub(crate) struct Submission {
    pub request: WriteRequest,
    /// The outcomes of the commits that earlier turns have sequenced.
    pub outcomes: Outcomes,
    pub(super) sender: OutcomeSender,
    /// The caller's bound on the prefetched rows that wait for the sequencer.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl Submission {
    pub fn new(request: WriteRequest, queue: Option<CompletionQueue>) -> (Self, PendingOutcomes) {
        let outcome_count = request.get_outcome_count();
        let (sender, pending) = OutcomeSender::new(outcome_count, queue);
        let submission = Self {
            request,
            outcomes: Vec::with_capacity(outcome_count),
            sender,
            permit: None,
        };
        (submission, pending)
    }

    /// Starts moving the request from the cache of the core that built it.
    pub(super) fn prefetch_lines(&self) {
        if let WriteRequest::Commits(batch) = &self.request {
            batch.prefetch_lines();
        }
        prefetch_lines(self.outcomes.as_ptr(), self.outcomes.capacity().min(8));
    }

    pub(super) fn release_rows(&mut self) {
        self.permit = None;
        if let WriteRequest::Commits(batch) = &mut self.request {
            batch.release_rows();
        }
    }

    /// Answers a request that was not sequenced.
    pub fn reject(self, error: Error) {
        let outcomes = vec![Err(error); self.request.get_outcome_count()];
        Completion {
            lsn: 0,
            needs_publication: false,
            outcomes,
            sender: self.sender,
            batch: None,
        }
        .deliver();
    }
}

impl WriteRequest {
    /// Returns the memory that the request occupies.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Commits(batch) => batch.get_size_bytes(),
            Self::AddImportPart(part) => part.get_size_bytes(),
            Self::MaintainIndex(work) => work.get_size_bytes(),
            Self::BeginImport
            | Self::AbortImport(_)
            | Self::BeginUserImport(_)
            | Self::AbortUserImport(..) => 0,
        }
    }

    /// Returns a bound on what the request and its outcomes allocate until they are delivered.
    pub fn estimate_pending_memory(&self) -> usize {
        /// The channel of the outcomes, and the entries of the queues that the request passes.
        const OVERHEAD_BYTES: usize = 768;
        OVERHEAD_BYTES
            + match self {
                Self::Commits(batch) => batch.estimate_pending_memory(),
                _ => self.get_size_bytes(),
            }
    }

    fn get_outcome_count(&self) -> usize {
        match self {
            Self::Commits(batch) => batch.get_commit_count(),
            _ => 1,
        }
    }
}
