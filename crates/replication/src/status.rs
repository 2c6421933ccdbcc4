//! What a node reports about itself and its followers.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use waybill_engine::{Membership, Voter};
use waybill_wal::{DatabaseId, Lsn};

use crate::{NodeId, Peer, ProcessId, Role, WaitStatus};

/// The time without progress after which a follower is stalled.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// With more unsent log, a follower is catching up after an outage, or its link is always too slow.
const MAX_BACKLOG_BYTES: u64 = 128 << 20;

/// Where a node is in its life cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Replays its own log.
    Recovering,
    /// A former primary waits for its election, or a new one for its quorum.
    WaitingForFollowers,
    /// A follower has not been close to its upstream since it started, re-seeded or halted.
    CatchingUp,
    /// A follower copies a checkpoint or switches to it.
    Reseeding,
    /// Serves requests.
    Serving,
    /// A primary refuses service, or a follower has stopped streaming.
    Halted,
}

/// What an upstream is doing for one follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamState {
    /// Sends frames.
    Streaming,
    /// Sends a checkpoint alongside the frames.
    Seeding,
    /// The follower has stopped reading or reporting.
    Stalled,
}

/// A connected follower, as its upstream sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FollowerStatus {
    /// The follower.
    pub peer: Peer,
    /// What the upstream is doing for it.
    pub state: StreamState,
    /// The last frame queued for sending.
    pub sent_lsn: Lsn,
    /// The durable LSN in the follower's last report.
    pub durable_lsn: Lsn,
    /// The applied LSN in the follower's last report.
    pub applied_lsn: Lsn,
    /// The time since the follower last both read and reported.
    pub idle_time: Duration,
    /// The backlog below the follower in its last report.
    pub downstream_backlog_bytes: u64,
    /// Whether frames are compressed, because the link was recently too slow for them.
    pub is_compressed: bool,
    /// The nodes that stream through the follower.
    pub descendants: Vec<Peer>,
    /// Those of them that have stopped reporting.
    pub stalled_descendant_ids: Vec<NodeId>,
}

/// The progress of a checkpoint copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeedProgress {
    /// The bytes of checkpoint files received.
    pub copied_bytes: u64,
    /// The size of all checkpoint files.
    pub total_bytes: u64,
}

/// A description of a node at one moment.
#[derive(Clone, Debug)]
pub struct NodeStatus {
    /// The role of the node.
    pub role: Role,
    /// Where the node is in its life cycle.
    pub state: State,
    /// The identifier of the node.
    pub node_id: NodeId,
    /// The identifier of this run of the node.
    pub process_id: ProcessId,
    /// The failure domain of the node.
    pub zone: Option<String>,
    /// The database, or `None` before a follower's first seed has finished.
    pub database_id: Option<DatabaseId>,
    /// The highest term that the node has seen.
    pub term: u64,
    /// The term of the newest primary in the node's log. A failed election raises only `term`.
    pub log_term: u64,
    /// See [`NodeState::get_lag`](crate::NodeState::get_lag).
    pub lag: Duration,
    /// How long most voters have had no primary that can commit, as far as this follower knows.
    pub primary_downtime: Duration,
    /// The address of the primary.
    pub primary_address: String,
    /// The upstream from which a follower is streaming, if it is connected.
    pub upstream_address: Option<String>,
    /// The seeds, since the process started, that were needed because the log was truncated.
    pub reseed_count: u64,
    /// The messages that failed a checksum after transit, since the process started.
    pub transit_error_count: u64,
    /// The most severe current error, or else the last damage in transit.
    pub last_error: Option<String>,
    /// What the node is waiting for, if it cannot serve every request of its role.
    pub wait: Option<WaitStatus>,
    /// The message of `wait`.
    pub progress: Option<String>,
    /// The progress of the current seed.
    pub seed: Option<SeedProgress>,
    /// The last durable frame that is known to be committed.
    pub quorum_lsn: Lsn,
    /// The newest membership in the log.
    pub membership: Option<Membership>,
    /// Where this process last saved diverged frames.
    pub diverged_directory: Option<PathBuf>,
    /// The connected followers.
    pub followers: Vec<FollowerStatus>,
}

impl NodeStatus {
    /// Returns the addresses of the nodes that this one knows. They can include its own.
    pub fn list_peer_addresses(&self) -> BTreeSet<String> {
        let voters = self
            .membership
            .iter()
            .flat_map(|membership| membership.current.list_peers());
        let peers = voters.chain(self.followers.iter().map(|follower| &follower.peer));
        let addresses = (peers.map(|peer| &peer.address))
            .chain(&self.upstream_address)
            .chain([&self.primary_address]);
        addresses
            .filter(|address| !address.is_empty())
            .cloned()
            .collect()
    }

    /// Returns the names and values of the node's `INFO` lines. No value has a control character.
    pub fn get_info_fields(&self) -> Vec<(String, String)> {
        let role = match self.role {
            Role::Primary => "primary",
            Role::Follower => "follower",
        };
        let state = match self.state {
            State::Recovering => "recovering",
            State::WaitingForFollowers => "waiting_for_followers",
            State::CatchingUp => "catching_up",
            State::Reseeding => "reseeding",
            State::Serving => "serving",
            State::Halted => "halted",
        };
        let membership = self.membership.as_ref();
        let voters = membership.map_or(&[][..], |membership| &membership.current.voters);
        let wait = self.wait.as_ref();
        let wait_nodes: Vec<String> = (wait.iter().flat_map(|wait| &wait.nodes))
            .map(|Peer { node_id, address }| format!("{node_id}@{address}"))
            .collect();
        let format_flag = |get_flag: fn(&Membership) -> bool| {
            u8::from(membership.is_some_and(get_flag)).to_string()
        };
        let fields = [
            ("role", role.to_owned()),
            ("state", state.to_owned()),
            ("node_id", self.node_id.to_string()),
            (
                "database_id",
                self.database_id
                    .map(|id| id.to_string())
                    .unwrap_or_default(),
            ),
            ("term", self.term.to_string()),
            ("log_term", self.log_term.to_string()),
            ("lag_ms", self.lag.as_millis().to_string()),
            ("primary_address", self.primary_address.clone()),
            (
                "upstream_address",
                self.upstream_address.clone().unwrap_or_default(),
            ),
            ("reseed_count", self.reseed_count.to_string()),
            ("transit_error_count", self.transit_error_count.to_string()),
            ("last_error", self.last_error.clone().unwrap_or_default()),
            ("progress", self.progress.clone().unwrap_or_default()),
            (
                "wait_reason",
                wait.map_or("", |wait| wait.reason.get_name()).to_owned(),
            ),
            ("wait_nodes", wait_nodes.join(",")),
            (
                "diverged_directory",
                self.diverged_directory
                    .clone()
                    .unwrap_or_default()
                    .display()
                    .to_string(),
            ),
            ("quorum_lsn", self.quorum_lsn.to_string()),
            (
                "sync_followers",
                membership
                    .map_or(0, |membership| membership.current.sync_follower_count)
                    .to_string(),
            ),
            (
                "sync_opt_out",
                format_flag(|membership| membership.has_sync_opt_out),
            ),
            (
                "voter_change_pending",
                format_flag(|membership| membership.previous.is_some()),
            ),
            ("zone", self.zone.clone().unwrap_or_default()),
            ("voter_count", voters.len().to_string()),
            ("follower_count", self.followers.len().to_string()),
        ];
        let voter_fields = (voters.iter().enumerate())
            .map(|(index, voter)| (format!("voter{index}"), format_voter(voter)));
        let follower_fields = (self.followers.iter().enumerate())
            .map(|(index, follower)| (format!("follower{index}"), follower.format_info_value()));
        (fields
            .into_iter()
            .map(|(name, value)| (name.to_owned(), value)))
        .chain(follower_fields)
        .chain(voter_fields)
        .map(|(name, value)| (name, value.replace(char::is_control, " ")))
        .collect()
    }
}

fn format_voter(Voter { peer, zone, .. }: &Voter) -> String {
    let zone = zone.as_ref().map(|zone| format!(",zone={zone}"));
    format!(
        "address={},node_id={}{}",
        peer.address,
        peer.node_id,
        zone.unwrap_or_default()
    )
}

impl FollowerStatus {
    /// Returns the bytes that a new frame waits behind on its way to the most delayed node at or
    /// below this follower, or 0 if the follower is not keeping up for another reason.
    pub(crate) fn get_path_backlog_bytes(&self, unsent_bytes: u64) -> u64 {
        match self.state {
            StreamState::Streaming if unsent_bytes < MAX_BACKLOG_BYTES => {
                unsent_bytes.saturating_add(self.downstream_backlog_bytes)
            }
            _ => 0,
        }
    }

    fn format_info_value(&self) -> String {
        let state = match self.state {
            StreamState::Streaming => "streaming",
            StreamState::Seeding => "seeding",
            StreamState::Stalled => "stalled",
        };
        format!(
            "address={},node_id={},state={state},sent_lsn={},durable_lsn={},applied_lsn={},idle_ms={},compressed={}",
            self.peer.address,
            self.peer.node_id,
            self.sent_lsn,
            self.durable_lsn,
            self.applied_lsn,
            self.idle_time.as_millis(),
            u8::from(self.is_compressed),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_adds_up_along_a_path_of_followers_that_keep_up() {
        let get_backlog_bytes = |state, unsent_bytes| {
            let follower = FollowerStatus {
                peer: Peer {
                    node_id: NodeId(1),
                    address: String::new(),
                },
                state,
                sent_lsn: 0,
                durable_lsn: 0,
                applied_lsn: 0,
                idle_time: Duration::ZERO,
                downstream_backlog_bytes: 500,
                is_compressed: false,
                descendants: Vec::new(),
                stalled_descendant_ids: Vec::new(),
            };
            follower.get_path_backlog_bytes(unsent_bytes)
        };
        assert_eq!(get_backlog_bytes(StreamState::Streaming, 20), 520);
        assert_eq!(get_backlog_bytes(StreamState::Streaming, 1 << 30), 0);
        assert_eq!(get_backlog_bytes(StreamState::Stalled, 20), 0);
        assert_eq!(get_backlog_bytes(StreamState::Seeding, 20), 0);
    }
}
