//! The compound faults of the failover scenario.

use FaultKind::*;

/// To destroy a node is to kill it and erase its disk. The numbers of followers are those of five
/// voters. With three, each pair of followers has one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    /// Destroys the primary.
    Destroy,
    /// Destroys the primary while an import is open or committing.
    DestroyInImport,
    /// Destroys the primary while two followers lack its last commits.
    DestroyWithLaggingFollowers,
    /// Destroys the primary while one follower is unreachable.
    DestroyWithIsolatedFollower,
    /// Cuts off the primary with one follower, and destroys it after the election.
    DestroyInMinority,
    /// Pauses the primary, and destroys its successor as it resumes.
    DestroyAfterPause,
    /// Destroys the primary, and promotes three followers at once.
    DestroyAndPromote,
    /// Destroys the primary. Of the two followers with its last commits, one returns on an empty
    /// or copied old disk and the other is cut off for three seconds, in which no election may succeed.
    DestroyWithOldFollowerDisk,
    /// The same, but the follower returns on a block-level snapshot. Needs FUSE.
    DestroyWithRolledBackFollower,
    /// Cuts the power of all nodes, and rolls back one with the last commits. Needs FUSE.
    ClusterRestartWithOldDisk,
    /// A block-level clone acknowledges commits while its original is paused, and vanishes with
    /// the primary. Needs FUSE.
    CloneBesideVoter,
    /// The same, but the clone has the address of its original.
    CloneInPlaceOfVoter,
    /// Runs a block-level clone beside the primary. Needs FUSE.
    CloneBesidePrimary,
    /// Restarts a voter at once on an empty disk.
    EmptyVoter,
    /// Pauses all followers for twice as long as commit ids are retained. Not run by default.
    QuorumOutage,
    /// Rolls back the primary to before commits that only one paused follower holds. Needs FUSE.
    RollBackAsynchronousPrimary,
    /// Cuts off the primary, promotes another with `--accept-data-loss`, and restarts the deposed
    /// one, which must refuse `MAXLAG` throughout. Needs FUSE.
    DeposeAsynchronousPrimary,
    /// Pauses the primary until it has a successor.
    Pause,
    /// Holds the primary's syncs until it has a successor. Needs FUSE.
    HungDisk,
    /// Delays the primary's syncs until it has a successor. Needs FUSE.
    SlowPrimaryDisk,
    /// Delays the syncs of all nodes, which should not change the term. Needs FUSE, and is not run
    /// by default.
    SlowDisks,
    /// Fills the primary's disk into its reserve until it has a successor. Needs FUSE.
    LowPrimaryDisk,
    /// Sends SIGTERM to the primary, and starts it again once it has a successor.
    ShutDownPrimary,
    /// Cuts off the primary until it has a successor.
    IsolatePrimary,
    /// Cuts off a follower, which should not change the term.
    IsolateFollower,
    /// Cuts the power of the primary and of up to all followers.
    PowerLoss,
    /// Restarts the primary on an old copy or block-level snapshot of its disk.
    OldPrimaryDisk,
    /// The same, but for three seconds it reaches only two followers, which are ahead of that disk
    /// and lack the last commits.
    OldPrimaryDiskWithLaggingFollowers,
    /// Promotes three followers of a running primary at once.
    ConcurrentSwitchovers,
    /// Promotes a follower of a running primary.
    Switchover,
    /// Restarts each follower, promotes one, and restarts the old primary.
    RollingRestart,
}

impl FaultKind {
    /// Returns whether a run with `sync_follower_count` injects this kind unless `--faults` is given.
    pub fn is_default(self, sync_follower_count: u8) -> bool {
        match self {
            QuorumOutage | SlowDisks => false,
            RollBackAsynchronousPrimary | DeposeAsynchronousPrimary => sync_follower_count == 0,
            // These take away two voters, which three do not survive.
            DestroyWithIsolatedFollower
            | DestroyInMinority
            | DestroyWithOldFollowerDisk
            | DestroyWithRolledBackFollower => sync_follower_count > 1,
            IsolateFollower | Switchover | RollingRestart => true,
            _ => sync_follower_count > 0,
        }
    }

    pub fn needs_fuse(self) -> bool {
        matches!(
            self,
            HungDisk
                | SlowPrimaryDisk
                | SlowDisks
                | LowPrimaryDisk
                | DestroyWithRolledBackFollower
                | ClusterRestartWithOldDisk
                | CloneBesideVoter
                | CloneInPlaceOfVoter
                | CloneBesidePrimary
                | RollBackAsynchronousPrimary
                | DeposeAsynchronousPrimary
        )
    }
}
