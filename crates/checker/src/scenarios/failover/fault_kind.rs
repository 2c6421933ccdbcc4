//! The compound faults of the failover scenario.

/// To destroy a node is to kill it and erase its disk.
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
    /// Pauses the primary until it has a successor.
    Pause,
    /// Holds the primary's syncs until it has a successor. Does nothing without FUSE.
    HungDisk,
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
