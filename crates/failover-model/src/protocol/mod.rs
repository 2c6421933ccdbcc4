//! The states, steps and invariants of the protocol.
//!
//! All logs are paths in one tree of frames, so a log is the index of its last frame. A paused,
//! stopped or partitioned process is one that takes no step. A vote or a sync report is recorded
//! when it is sent, and still counts after its sender has crashed, as a delayed message would.
//!
//! `CopyDisk` starts a second process on a copy of a disk. That covers a clone (both run), a move
//! (only the copy runs) and a rollback (the original runs for a while, and then only the copy).

mod accessors;
mod elections;
mod enabled_steps;
mod invariants;
mod reads;
mod replication;
mod transitions;
mod witnesses;

use crate::scenario::{Change, Scenario};

const MAX_DIRECTORY_COUNT: usize = 6;
const MAX_PROCESS_COUNT: usize = 8;
const MAX_FRAME_COUNT: usize = 11;
/// A term is `generation * TERMS_PER_GENERATION + counter`.
const TERMS_PER_GENERATION: u8 = 16;
/// The most frames that a synchronous primary appends after its last committed one.
const MAX_UNCOMMITTED_COUNT: u8 = 2;
/// The LSNs that an election skips for each term since the last frame.
const LSN_GAP_PER_TERM: u8 = 2 * MAX_UNCOMMITTED_COUNT;
/// The LSNs that a forced promotion skips for each generation.
const LSN_JUMP: u8 = 50;

/// Bit `i` stands for process `i`.
type ProcessSet = u8;
/// Bit `i` stands for node id `i`.
type NodeSet = u8;

fn list_bits(set: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |index| set & (1 << index) != 0)
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Voters {
    /// One admitted process for each voter.
    processes: ProcessSet,
    is_asynchronous: bool,
}

/// A change is in progress while `previous` differs from `current`.
#[derive(Clone, Copy, Default, Hash)]
struct Membership {
    previous: Voters,
    current: Voters,
    /// The nodes without a vote to which an asynchronous primary may stream.
    followers: NodeSet,
}

impl Membership {
    fn new(voters: Voters) -> Self {
        Self {
            previous: voters,
            current: voters,
            followers: 0,
        }
    }

    fn is_joint(self) -> bool {
        self.previous != self.current
    }

    fn is_asynchronous(self) -> bool {
        self.previous.is_asynchronous && self.current.is_asynchronous
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum FrameKind {
    #[default]
    Epoch,
    Membership,
    Data,
}

/// What clients may conclude about a frame. Only the invariants read this.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Promise {
    #[default]
    None,
    /// Has a quorum, and is acknowledged once the witness of its primary covers it.
    AwaitingWitness,
    /// Acknowledged, and no later term may lack it.
    Durable,
    /// Acknowledged, and then given up by a forced promotion in which no supporter held it.
    Abandoned,
}

#[derive(Clone, Copy, Default, Hash)]
struct Frame {
    parent: u8,
    term: u8,
    lsn: u8,
    kind: FrameKind,
    /// The last membership in the log that ends with this frame.
    membership: Membership,
    /// The processes that have reported its sync to its primary. Cleared once it is unneeded.
    reporters: ProcessSet,
    has_quorum: bool,
    /// Whether a node that the membership before it names has reported its sync. Set only in the
    /// scenarios that name followers.
    is_announced: bool,
    /// The process that has appended it. Set only in the scenarios that read `led_term`.
    author: u8,
    promise: Promise,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Role {
    /// The directory does not exist, or was declared lost.
    #[default]
    Absent,
    Follower,
    Candidate,
    Primary,
}

/// A data directory and the process that runs on it.
#[derive(Clone, Copy, Default, Hash)]
struct Directory {
    // Durable.
    term: u8,
    led_term: u8,
    /// The last term whose asynchronous primary has had it store its members.
    primary_term: u8,
    last_frame: u8,
    // Volatile.
    /// Whether the last frame is synced but not witnessed, so that a restart trims it if it is damaged.
    has_unwitnessed_frame: bool,
    process: u8,
    role: Role,
    /// Those of a candidate, or the processes that have stored the term of a primary.
    supporters: ProcessSet,
    /// The highest `led_term` and `primary_term` of a candidate's supporters, if it needs the last primary.
    supporter_terms: (u8, u8),
    /// The nodes that the operator has declared lost for this candidate.
    lost_nodes: NodeSet,
}

/// A heartbeat whose echoes its primary still counts.
#[derive(Clone, Copy, Hash)]
struct Round {
    primary: u8,
    /// Whether it names a log that lacks a frame which was acknowledged before it was sent. Only
    /// the invariants read this.
    is_stale: bool,
    echoes: ProcessSet,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Restart {
        directory: usize,
    },
    CopyDisk {
        directory: usize,
    },
    /// Includes the first vote, as a candidate without one affects no other node.
    StartElection {
        directory: usize,
        term: u8,
        supporter: usize,
    },
    ForcePromotion {
        directory: usize,
        lost_nodes: NodeSet,
    },
    Vote {
        directory: usize,
        candidate: usize,
    },
    /// Appends one frame of `source`, or removes the frames that it lacks, or reports a sync.
    Replicate {
        directory: usize,
        source: usize,
    },
    /// Stores the term of an asynchronous primary, without any of its frames.
    StoreTerm {
        directory: usize,
        primary: usize,
    },
    AppendData {
        directory: usize,
    },
    /// Covers the last frame with the witness, and acknowledges it if it has a quorum.
    Witness {
        directory: usize,
    },
    /// Replaces the admitted process of a voter with that of `restarted`.
    BeginAdmission {
        directory: usize,
        restarted: usize,
    },
    BeginChange {
        directory: usize,
        change_index: usize,
    },
    FinishChange {
        directory: usize,
    },
    /// Sends a heartbeat that names the primary's last committed frame.
    StartRound {
        directory: usize,
    },
    EchoRound {
        directory: usize,
    },
}

#[derive(Clone, Default, Hash)]
pub struct State {
    directories: [Directory; MAX_DIRECTORY_COUNT],
    frames: [Frame; MAX_FRAME_COUNT],
    /// The node id of each process.
    process_nodes: [u8; MAX_PROCESS_COUNT],
    frame_count: u8,
    process_count: u8,
    restart_count: u8,
    copy_count: u8,
    forced_count: u8,
    /// Bit `i` is set if directory `i` was the candidate of an earlier forced promotion.
    forced_directories: u8,
    data_count: u8,
    admission_count: u8,
    change_count: u8,
    round_count: u8,
    round: Option<Round>,
    /// The `led_term` of the last copied disk. Only the invariants read this.
    copied_led_term: u8,
}

impl State {
    /// Directory 0 is the primary of term 1, and all voters hold its committed epoch frame.
    pub fn new(scenario: &Scenario) -> Self {
        let mut state = Self {
            frame_count: 1,
            process_count: scenario.node_count,
            ..Self::default()
        };
        for node in 0..scenario.node_count {
            state.process_nodes[node as usize] = node;
            state.directories[node as usize] = Directory {
                term: 1,
                process: node,
                role: Role::Follower,
                ..Directory::default()
            };
        }
        (state.directories[0].role, state.directories[0].led_term) = (Role::Primary, 1);
        let Change {
            nodes,
            followers,
            is_asynchronous,
        } = scenario.initial_voters;
        state.frames[0] = Frame {
            term: 1,
            membership: Membership::new(Voters {
                processes: nodes,
                is_asynchronous,
            }),
            has_quorum: true,
            ..Frame::default()
        };
        state.frames[0].membership.followers = followers;
        state
    }
}
