//! The configuration of a node.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use waybill_engine::DatabaseOptions;
use waybill_net::Connector;

use crate::LogArchive;

/// The configuration of a node.
#[derive(Clone, Default)]
pub struct NodeOptions {
    /// The directory that holds all files of the node.
    pub data_directory: PathBuf,
    /// The `HOST:PORT` at which other nodes and clients reach this node.
    pub advertise_address: String,
    /// The `HOST:PORT` of the upstream. `None` runs the primary. A promotion overrides either.
    pub follow: Option<String>,
    /// Makes the node follow each primary, also if `follow` has led to a follower.
    pub follows_primary: bool,
    /// The number of followers that must sync a commit, which a node that starts as the primary
    /// logs. `None` keeps the logged number, which rises from 0 to 1 with the third voter unless an
    /// operator has set it.
    pub sync_follower_count: Option<usize>,
    /// The failure domain of the node. `None` is a zone of its own.
    pub zone: Option<String>,
    /// Keeps a follower from becoming a voter.
    pub declines_vote: bool,
    /// Lets a follower serve reads before it has caught up.
    pub allow_stale_reads: bool,
    /// Declares the data directory current, so that the node forces its promotion if no election is possible.
    pub trust_copied_directory: bool,
    /// Whether the database was created for this start, so that no other start can have issued an LSN.
    /// The log then begins at LSN 1.
    pub is_first_start: bool,
    /// The password and TLS settings of connections to other nodes.
    pub connector: Connector,
    /// Where a follower finds the log that its upstream no longer retains.
    pub log_archive: Option<Arc<dyn LogArchive>>,
    /// The configuration of the database.
    pub database: DatabaseOptions,
    /// Intervals and timeouts.
    pub timings: ReplicationTimings,
}

/// The intervals and timeouts of replication. Safety depends on none of them.
#[derive(Clone, Copy, Debug)]
pub struct ReplicationTimings {
    /// The minimum time between two sends to a follower that has no backlog.
    pub send_interval: Duration,
    /// The same for a voter without which the last commit has had its quorum. It syncs once per
    /// send, and a commit waits this much longer when another voter stalls.
    pub standby_send_interval: Duration,
    /// The maximum time between two heartbeats, and the usual time between two reports of a follower.
    pub heartbeat_interval: Duration,
    /// The time between two connection attempts of a follower.
    pub reconnect_interval: Duration,
    /// How long the configured upstream must be unavailable before its ancestors are tried.
    pub fallback_delay: Duration,
    /// The time between two probes of the configured upstream while an ancestor replaces it. A
    /// follower of the primary uses `fallback_delay`.
    pub probe_interval: Duration,
    /// The silence after which a follower closes the connection to its upstream.
    pub upstream_timeout: Duration,
    /// The time without progress after which an upstream closes the connection to a follower.
    pub follower_timeout: Duration,
    /// The time limit for a probe, a vote or another request to a peer.
    pub call_timeout: Duration,
    /// How long a node with `trust_copied_directory` waits for an ordinary election.
    pub startup_wait: Duration,
    /// How long voters must be without a primary that can commit before they elect another.
    pub election_timeout: Duration,
}

impl ReplicationTimings {
    /// Returns how long voters wait for a primary that answers nothing. That is a clearer sign than
    /// a lack of commits, which overload can cause too, so it takes less than `election_timeout`.
    pub(crate) fn get_silence_timeout(&self) -> Duration {
        (self.election_timeout * 2 / 5).max(4 * self.heartbeat_interval)
    }

    /// Returns how long a voter must be absent before another follower replaces it: 10 s by default.
    pub fn get_replacement_timeout(&self) -> Duration {
        self.election_timeout * 40 / 3
    }
}

impl Default for ReplicationTimings {
    fn default() -> Self {
        Self {
            send_interval: Duration::from_millis(2),
            standby_send_interval: Duration::from_millis(4),
            heartbeat_interval: Duration::from_millis(50),
            reconnect_interval: Duration::from_millis(50),
            fallback_delay: Duration::from_millis(200),
            probe_interval: Duration::from_secs(2),
            upstream_timeout: Duration::from_secs(2),
            follower_timeout: Duration::from_secs(10),
            call_timeout: Duration::from_secs(1),
            startup_wait: Duration::from_millis(500),
            election_timeout: Duration::from_millis(750),
        }
    }
}
