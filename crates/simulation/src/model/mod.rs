//! The reference for all checks: the frames that a node has reported as committed, and the
//! state after each of them.
//!
//! The log decides only the order of the commits, and which unacknowledged ones survive a crash.
//! The model recognizes the request of a commit frame by its tag and executes that request itself.
//! It never decodes a record.
//!
//! Invariant: the history only grows. A frame that leaves the primary's log is a violation.

mod columns;
mod indexes;
mod replies;
pub mod request;
pub mod state;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use waybill_engine::{Epoch, is_maintenance_commit};
use waybill_protocol::ErrorCode;
use waybill_wal::{Frame, FrameKind, LogPosition, Lsn};

use crate::violation::{ensure, violation};
use crate::{Result, Settings};
pub use replies::Attempt;
use request::{Request, RequestIndex, find_tag};
use state::State;

/// What a `COMMIT.RESOLVE` logs after the commit id.
const FENCE_FINGERPRINT: [u8; 8] = [0; 8];

/// In the first byte of a commit frame: the frame only records a conflict.
const CONFLICT_FLAG: u8 = 8;

/// The result of the history through one frame.
#[derive(Clone)]
pub struct Entry {
    pub position: LogPosition,
    /// The last commit frame.
    pub commit_lsn: Lsn,
    pub state: State,
}

/// What is known about one request.
struct RequestRecord {
    request: Rc<Request>,
    created_at: Duration,
    /// The submitted attempts that were not rejected.
    live_attempt_count: usize,
    is_resolve_sent: bool,
    is_fenced: bool,
    /// Whether a conflict of the request is in the history.
    has_conflicted: bool,
    /// More than one only after its id has expired, or for an idempotent schema change.
    commit_lsns: Vec<Lsn>,
}

/// The history and the requests of one run.
pub struct Model {
    entries: BTreeMap<Lsn, Entry>,
    /// The first frame of a large commit whose commit frame has not followed yet.
    first_chunk_lsn: Option<Lsn>,
    requests: Vec<RequestRecord>,
    /// Each time at which the highest acknowledged LSN rose, and that LSN.
    acknowledgements: Vec<(Duration, Lsn)>,
    commit_id_retention: Duration,
    /// The times without a quorum, which do not count toward `commit_id_retention`.
    outages: Vec<Range<Duration>>,
    epochs: Vec<Epoch>,
    /// The frames that committed only with the epoch frame of a later term, which ends each range.
    inherited_lsns: Vec<Range<Lsn>>,
}

impl Model {
    pub fn new(settings: &Settings) -> Self {
        let position = LogPosition::origin(settings.get_database_id());
        let origin = Entry {
            position,
            commit_lsn: 0,
            state: State::default(),
        };
        Self {
            entries: BTreeMap::from([(0, origin)]),
            first_chunk_lsn: None,
            requests: Vec::new(),
            acknowledgements: Vec::new(),
            outages: Vec::new(),
            epochs: Vec::new(),
            inherited_lsns: Vec::new(),
            commit_id_retention: settings.database.commit_id_retention,
        }
    }

    pub fn get_last_entry(&self) -> &Entry {
        self.entries
            .values()
            .next_back()
            .expect("the history contains its origin")
    }

    pub fn get_entry(&self, lsn: Lsn) -> Option<&Entry> {
        self.entries.get(&lsn)
    }

    /// Returns an LSN that divides the frames of no transaction, at least `frame_count` frames
    /// before the end of the history.
    pub fn find_transaction_boundary(&self, frame_count: usize) -> Lsn {
        let mut entries = self.entries.iter().rev().skip(frame_count);
        let boundary = entries
            .find(|(lsn, entry)| entry.commit_lsn == **lsn && entry.state.open_imports.is_empty());
        boundary.map_or(0, |(lsn, _)| lsn + 1)
    }

    pub fn get_last_epoch_id(&self) -> Option<u64> {
        self.epochs.last().map(|epoch| epoch.id)
    }

    pub fn contains_position(&self, position: LogPosition) -> bool {
        self.get_entry(position.lsn)
            .is_some_and(|entry| entry.position == position)
    }

    /// Records the epochs of a log that has just committed the frames through `quorum_lsn`, before
    /// they are appended.
    pub fn record_epochs(&mut self, epochs: &[Epoch], quorum_lsn: Lsn) {
        let committed_count = epochs.partition_point(|epoch| epoch.first_lsn <= quorum_lsn);
        self.epochs = epochs[..committed_count].to_vec();
        let term = self.epochs.last().map(|epoch| epoch.term);
        if let Some(first_epoch) = epochs.iter().find(|epoch| Some(epoch.term) == term) {
            let lsns = self.get_last_entry().position.lsn + 1..first_epoch.first_lsn;
            self.inherited_lsns
                .extend((!lsns.is_empty()).then_some(lsns));
        }
    }

    /// Returns how much a node must keep of a log that ends at `last_lsn` in the epoch `epoch_id`:
    /// all that it shares with the history, whether or not the node knows that to be committed.
    ///
    /// A copy of an inherited frame is part of no quorum until the epoch frame follows it. Before
    /// that, the log of a term in between may still replace it, as in Raft.
    pub fn get_irrevocable_lsn(&self, epoch_id: u64, last_lsn: Lsn) -> Option<Lsn> {
        let index = self.epochs.iter().rposition(|epoch| epoch.id == epoch_id)?;
        let next_epoch = self.epochs.get(index + 1);
        let shared_lsn = last_lsn
            .min(next_epoch.map_or(Lsn::MAX, |epoch| epoch.previous_lsn))
            .min(self.get_last_entry().position.lsn);
        let inherited = (self.inherited_lsns.iter()).find(|lsns| lsns.contains(&shared_lsn));
        Some(inherited.map_or(shared_lsn, |lsns| lsns.start - 1))
    }

    /// Returns the highest LSN that a client had received before `time`.
    pub fn get_acknowledged_lsn(&self, time: Duration) -> Lsn {
        let count = self
            .acknowledgements
            .partition_point(|entry| entry.0 < time);
        self.acknowledgements[..count]
            .last()
            .map_or(0, |entry| entry.1)
    }

    /// Records a time in which no commit could take effect.
    pub fn record_outage(&mut self, outage: Range<Duration>) {
        self.outages.push(outage);
    }

    /// Returns the index that the next added request gets.
    pub fn get_request_count(&self) -> usize {
        self.requests.len()
    }

    pub fn get_request(&self, index: RequestIndex) -> Rc<Request> {
        self.requests[index].request.clone()
    }

    pub fn add_request(&mut self, request: Request, now: Duration) -> RequestIndex {
        self.requests.push(RequestRecord {
            request: Rc::new(request),
            created_at: now,
            live_attempt_count: 0,
            is_resolve_sent: false,
            is_fenced: false,
            has_conflicted: false,
            commit_lsns: Vec::new(),
        });
        self.requests.len() - 1
    }

    /// Appends the next committed frame. Returns the name of its counter.
    pub fn append_frame(&mut self, frame: &Frame<'_>, now: Duration) -> Result<&'static str> {
        let mut entry = Entry {
            position: frame.get_position(),
            ..self.get_last_entry().clone()
        };
        let first_lsn = self.first_chunk_lsn.take().unwrap_or(frame.lsn);
        let is_chained = first_lsn < frame.lsn;
        let name = match frame.kind {
            FrameKind::Epoch => {
                let has_open_chain = is_chained || !entry.state.open_imports.is_empty();
                entry.state.open_imports.clear();
                if has_open_chain {
                    "epochs that abort a chain"
                } else {
                    "epochs without an open chain"
                }
            }
            FrameKind::Commit if is_maintenance_commit(frame) => {
                entry.commit_lsn = frame.lsn;
                "commits that maintain an index"
            }
            FrameKind::Commit => {
                let import_count = entry.state.open_imports.len();
                entry.state = self.execute_commit(frame, first_lsn, now)?;
                entry.commit_lsn = frame.lsn;
                match is_chained {
                    _ if entry.state.open_imports.len() < import_count => "commits of an import",
                    true => "commits of several frames",
                    false => "commits of one frame",
                }
            }
            FrameKind::CommitChunk => {
                self.first_chunk_lsn = Some(first_lsn);
                "chunk frames"
            }
            FrameKind::Membership => "membership frames",
            FrameKind::Barrier => "barrier frames",
            FrameKind::ImportChunk => "chunk frames",
            FrameKind::ImportBegin => {
                entry.state.open_imports.insert(frame.lsn);
                "imports begun"
            }
            FrameKind::ImportAbort => {
                let id = frame
                    .payload
                    .first_chunk()
                    .map(|id| Lsn::from_le_bytes(*id));
                let removed = id.and_then(|id| entry.state.open_imports.remove(&id));
                ensure!(
                    removed.is_some(),
                    Serializability,
                    "LSN {} aborts import {id:?}, which is not open",
                    frame.lsn
                );
                "imports aborted"
            }
        };
        self.entries.insert(frame.lsn, entry);
        Ok(name)
    }

    fn execute_commit(
        &mut self,
        frame: &Frame<'_>,
        first_lsn: Lsn,
        now: Duration,
    ) -> Result<State> {
        let lsn = frame.lsn;
        let (index, rest) = find_tag(frame.payload)
            .filter(|(index, _)| *index < self.requests.len())
            .ok_or_else(|| violation!(ExactlyOnce, "no client sent the commit at LSN {lsn}"))?;
        let state = self.get_last_entry().state.clone();
        let may_repeat = self.may_repeat(index, now);
        let may_import_duplicate = frame.payload[0] & CONFLICT_FLAG != 0
            && self.may_import_duplicate(&self.requests[index].request);
        let may_insert_existing_row = self.may_insert_existing_row(&self.requests[index].request);
        let record = &mut self.requests[index];
        ensure!(
            may_repeat || (record.commit_lsns.is_empty() && !record.is_fenced),
            ExactlyOnce,
            "request {index} is logged at LSN {lsn} with commit_lsns={:?}, is_fenced={}",
            record.commit_lsns,
            record.is_fenced
        );
        if record.is_resolve_sent && rest == FENCE_FINGERPRINT {
            record.is_fenced = true;
            return Ok(state);
        }
        ensure!(
            may_repeat || !record.has_conflicted,
            ExactlyOnce,
            "request {index} is logged at LSN {lsn} after its conflict"
        );
        if frame.payload[0] & CONFLICT_FLAG != 0 {
            let code = match state.execute(index, &record.request, (first_lsn, lsn)) {
                Ok(state) => state
                    .has_duplicate_of(&record.request)
                    .then_some(ErrorCode::Conflict),
                Err(code) => Some(code),
            };
            ensure!(
                code == Some(ErrorCode::Conflict)
                    || may_insert_existing_row
                    || may_import_duplicate,
                Serializability,
                "request {index} conflicts at LSN {lsn}, expected {code:?}"
            );
            record.has_conflicted = true;
            return Ok(state);
        }
        ensure!(
            record.live_attempt_count > record.commit_lsns.len(),
            ExactlyOnce,
            "request {index} commits at LSN {lsn}, but no attempt is outstanding"
        );
        record.commit_lsns.push(lsn);
        state
            .execute(index, &record.request, (first_lsn, lsn))
            .map_err(|code| {
                violation!(
                    Serializability,
                    "request {index} commits at LSN {lsn}, expected {code:?}"
                )
            })
    }

    /// Returns whether the database need not recognize the request as one that it has logged.
    fn may_repeat(&self, index: RequestIndex, now: Duration) -> bool {
        let record = &self.requests[index];
        if !record.request.has_id() {
            return record.request.can_resend();
        }
        let outage_time: Duration = (self.outages.iter())
            .map(|outage| {
                outage
                    .end
                    .saturating_sub(outage.start.max(record.created_at))
            })
            .sum();
        // Uptime, by which ids expire, is counted in whole milliseconds.
        now + Duration::from_millis(1) > record.created_at + outage_time + self.commit_id_retention
    }
}
