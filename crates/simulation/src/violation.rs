//! The properties that the simulation checks.

use waybill_cluster_driver::{Invariant, InvariantViolation};

/// A property of the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// A frame that a node has reported as durable is in its log after every crash.
    Durability,
    /// A node acknowledges, exposes or ships a frame only once its witness covers it.
    WitnessedBeforeExposure,
    /// A follower holds only frames of the primary's durable log.
    FollowerPrefix,
    /// A primary that has always acknowledged alone streams only to nodes that a membership has named.
    NamedFollower,
    /// A term has at most one primary.
    SinglePrimary,
    /// See [`Invariant::NoLoss`].
    NoLoss,
    /// See [`Invariant::UniqueLsn`].
    UniqueLsn,
    /// See [`Invariant::ForcedLoss`].
    ForcedLoss,
    /// See [`Invariant::LastPrimaryVote`].
    LastPrimaryVote,
    /// A request commits at most once, and never after its rejection or `COMMIT.RESOLVE`.
    ExactlyOnce,
    /// Each commit and each reply agrees with a serial execution in log order.
    Serializability,
    /// A view has the LSN of a commit, and exactly the model's tables, rows and versions there.
    ViewEqualsModel,
    /// A node's LSN never decreases, and a follower is at least as recent as it claims.
    Freshness,
    /// A node reports an error or halts only if an injected fault explains it.
    NoFalseError,
    /// A primary serves nothing from an old or empty disk.
    OutdatedDiskRefused,
    /// Damage yields exactly the right data, or a corruption error that changes no file.
    DamageDetected,
    /// A cluster that must wait for a destroyed node does so until the operator ends the wait.
    RequiredWait,
    /// Once the faults stop, the cluster accepts commits and all nodes catch up.
    Progress,
    /// Nodes that have caught up have the same state.
    Convergence,
    /// Two runs of a seed have the same events.
    Determinism,
}

/// A failed check.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{check:?} violated: {detail}")]
pub struct Violation {
    /// The violated property.
    pub check: Check,
    /// The observed and the expected values.
    pub detail: String,
}

impl From<InvariantViolation> for Violation {
    fn from(InvariantViolation { invariant, detail }: InvariantViolation) -> Self {
        let check = match invariant {
            Invariant::SinglePrimary | Invariant::UniqueTerm => Check::SinglePrimary,
            Invariant::NoLoss | Invariant::NoUnshippedLoss => Check::NoLoss,
            Invariant::FreshRead | Invariant::LatestRead => Check::Freshness,
            Invariant::UniqueLsn | Invariant::UniqueUnshippedLsn => Check::UniqueLsn,
            Invariant::LastPrimaryVote => Check::LastPrimaryVote,
            Invariant::ForcedLoss => Check::ForcedLoss,
        };
        Self { check, detail }
    }
}

/// Creates a [`Violation`] from the name of a [`Check`] and a format string.
macro_rules! violation {
    ($check:ident, $($detail:tt)+) => {
        $crate::Violation { check: $crate::Check::$check, detail: format!($($detail)+) }
    };
}

/// Returns a [`Violation`] unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::violation::violation!($check, $($detail)+));
        }
    };
}

pub(crate) use {ensure, violation};
