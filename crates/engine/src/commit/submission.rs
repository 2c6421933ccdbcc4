//! A write on its way from a connection to the sequencer, and its outcomes on their way back.

use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::sync::oneshot;
use waybill_protocol::{Error, ErrorCode};
use waybill_wal::Lsn;

use super::{CommitBatch, ImportPart};

/// The successful result of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The commit has this LSN.
    Committed(Lsn),
    /// `COMMIT.RESOLVE`: the id has not committed and now cannot.
    Fenced,
    /// `IMPORT.BEGIN`: the import has this id.
    ImportOpened(u64),
    /// An import part or abort is logged.
    Logged,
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
}

pub(super) type Outcomes = Vec<Result<Outcome, Error>>;

/// A request that waits for the sequencer.
pub(crate) struct Submission {
    pub request: WriteRequest,
    /// The outcomes of the commits that earlier turns have sequenced.
    pub outcomes: Outcomes,
    pub(super) sender: oneshot::Sender<Outcomes>,
}

impl Submission {
    pub fn new(request: WriteRequest) -> (Self, PendingOutcomes) {
        let (sender, receiver) = oneshot::channel();
        let outcome_count = request.get_outcome_count();
        (
            Self {
                request,
                outcomes: Vec::new(),
                sender,
            },
            PendingOutcomes {
                receiver,
                outcome_count,
            },
        )
    }

    /// Starts moving the request from the cache of the core that built it. Done for many requests
    /// in a row, the cache misses overlap.
    pub(super) fn load_into_cache(&self) {
        if let WriteRequest::Commits(batch) = &self.request {
            batch.load_into_cache();
        }
    }

    pub(super) fn release_rows(&mut self) {
        if let WriteRequest::Commits(batch) = &mut self.request {
            batch.release_rows();
        }
    }

    /// Answers a request that was not sequenced.
    pub fn reject(self, error: Error) {
        let outcomes = vec![Err(error); self.request.get_outcome_count()];
        Completion {
            lsn: 0,
            outcomes,
            sender: self.sender,
        }
        .send();
    }
}

impl WriteRequest {
    /// Returns the memory that the request occupies.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Commits(batch) => batch.get_size_bytes(),
            Self::AddImportPart(part) => part.get_size_bytes(),
            Self::BeginImport | Self::AbortImport(_) => 0,
        }
    }

    fn get_outcome_count(&self) -> usize {
        match self {
            Self::Commits(batch) => batch.get_commit_count(),
            _ => 1,
        }
    }
}

/// Outcomes that are withheld until the frame at `lsn` is applied. Errors and duplicates are
/// withheld too, because they can rest on a commit that is not durable yet.
pub(crate) struct Completion {
    pub lsn: Lsn,
    pub(super) outcomes: Outcomes,
    pub(super) sender: oneshot::Sender<Outcomes>,
}

impl Completion {
    /// Returns whether an outcome says more than that the client should try again.
    pub fn depends_on_state(&self) -> bool {
        let is_retry = |error: &Error| error.code == ErrorCode::TryAgain;
        !self
            .outcomes
            .iter()
            .all(|outcome| outcome.as_ref().is_err_and(is_retry))
    }

    pub fn send(self) {
        // An error means that the client has disconnected.
        let _ = self.sender.send(self.outcomes);
    }
}

/// Resolves to one result per command of a [`WriteRequest`], once those are durable and visible.
#[derive(Debug)]
pub struct PendingOutcomes {
    receiver: oneshot::Receiver<Outcomes>,
    outcome_count: usize,
}

impl Future for PendingOutcomes {
    type Output = Outcomes;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcomes> {
        Pin::new(&mut self.receiver).poll(context).map(|result| {
            result.unwrap_or_else(|_| {
                let message =
                    "the node stopped before the write was confirmed; resend it with the same id";
                vec![Err(Error::new(ErrorCode::Unknown, message)); self.outcome_count]
            })
        })
    }
}
