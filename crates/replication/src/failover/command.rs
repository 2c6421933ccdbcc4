//! What operators and peers ask of a node's supervisor.

use tokio::sync::oneshot;
use waybill_wal::Lsn;

use crate::protocol::{Action, MemberState};
use crate::{NodeState, Peer};

/// Bounds the events of a supervisor that is busy with its disk. Further ones are dropped.
const MAX_EVENT_COUNT: usize = 256;

/// A request of an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AdminCommand {
    /// Makes this node the primary.
    Promote(PromoteOptions),
    /// Makes the follower with this address or node id a voter.
    AddVoter(String),
    /// Removes the voter with this address or node id.
    RemoveVoter(String),
    /// As [`Self::RemoveVoter`], and declares that the node's disk never runs again.
    RemoveLostNode(String),
    /// Changes the number of followers that must sync a commit.
    SetSyncFollowerCount(usize),
}

/// Which risks a promotion may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PromoteOptions {
    /// Proceed although an acknowledged commit may be lost.
    pub accepts_data_loss: bool,
    /// Proceed although the unreachable voters could have another primary, and remove them.
    pub ignores_majority: bool,
}

/// The frame with which a command took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoggedChange {
    /// The term of the primary.
    pub term: u64,
    /// The LSN of the epoch frame or membership frame, or 0 for a loss that the next epoch logs.
    pub lsn: Lsn,
    /// Whether acknowledged commits may have been discarded.
    pub may_lose_commits: bool,
}

/// Why a command did not complete.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// The command needs the primary, which is at this address.
    #[error("this node is a follower; the primary is {0}")]
    NotPrimary(String),
    /// The command has not taken effect.
    #[error("{0}")]
    Refused(String),
    /// The command may still take effect.
    #[error("{0}")]
    Unknown(String),
}

/// The result of an [`AdminCommand`].
pub type AdminResult = Result<LoggedChange, AdminError>;

/// Sending fails only if the operator has disconnected, which is ignored.
pub(crate) type AdminReply = oneshot::Sender<AdminResult>;

/// Work that another thread leaves for the supervisor.
pub(crate) enum Event {
    Command(AdminCommand, AdminReply),
    Request(Action, oneshot::Sender<MemberState>),
    /// This peer has seen this term.
    Term(Peer, u64),
    /// A follower in this state has tried to connect while this node waits for its election.
    Hello(Box<MemberState>),
    /// The process of this term's primary has probably ended.
    PrimaryExit {
        term: u64,
    },
}

impl NodeState {
    /// Queues `command` for the supervisor. The receiver fails if the node stops first.
    pub fn submit_command(&self, command: AdminCommand) -> oneshot::Receiver<AdminResult> {
        let (reply, receiver) = oneshot::channel();
        self.post_event(Event::Command(command, reply));
        receiver
    }

    pub(crate) fn post_event(&self, event: Event) {
        let mut events = self.events.lock();
        events.retain(|queued| match (queued, &event) {
            (Event::Hello(queued), Event::Hello(state)) => queued.peer != state.peer,
            // A voter that stored each ballot on a slow disk would never reach the current one.
            (Event::Request(Action::Vote(queued), _), Event::Request(Action::Vote(ballot), _)) => {
                queued.term >= ballot.term
            }
            _ => true,
        });
        if events.len() < MAX_EVENT_COUNT {
            events.push_back(event);
        }
        self.event_signal.notify_one();
    }
}
