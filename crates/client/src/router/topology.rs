//! What the client knows about the nodes, and which of them it should use. Performs no I/O.
//!
//! Invariants:
//! - The database id is chosen once, and no node is eligible before that. A node with another id
//!   never is, and raises no term.
//! - `highest_term`, of a primary, then never decreases. A node with a lower term is not eligible.
//! - The database id and the term belong to a connection. A name or a proxy can move to another
//!   process while connections to the first stay open.
//! - Nodes are only added, so an index remains valid.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::{ClientOptions, Connection, Error, Info, Lsn, NodeIdentity, Result, choose_database};

/// While the client sends requests, it probes each node at least this often.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A read or a probe is late after this time plus two of the node's round trips.
const LATENESS_MARGIN: Duration = Duration::from_millis(20);
/// How long reads avoid a node that has failed one, or has lost to a hedged one.
const SUSPENSION: Duration = Duration::from_secs(1);
/// The lag that a healthy follower stays below.
const DEFAULT_MAX_LAG: Duration = Duration::from_secs(1);
/// One in this many reads may be hedged merely because it is late.
const READS_PER_HEDGE: u32 = 10;
const MAX_HEDGE_BURST: u32 = 100;
/// While no primary is found, each address gets a new connection this often. An election is shorter.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

pub type NodeIndex = usize;

/// The fields of `INFO` that routing depends on.
#[derive(Clone, Debug, Default)]
pub struct Status {
    database_id: String,
    cluster_name: String,
    zone: String,
    /// Identifies the node's process.
    pub run_id: u64,
    term: u64,
    log_term: u64,
    is_primary: bool,
    is_serving: bool,
    is_synchronous: bool,
    is_damaged: bool,
    is_warming: bool,
    applied_lsn: Lsn,
    lag: Duration,
    primary_address: String,
}

impl From<Info> for Status {
    fn from(info: Info) -> Self {
        let get_text = |name| info.get(name).unwrap_or_default().to_owned();
        let get_number = |name| info.get_u64(name).unwrap_or(0);
        Self {
            database_id: get_text("database_id"),
            cluster_name: get_text("cluster_name"),
            zone: get_text("zone"),
            run_id: get_number("run_id"),
            term: get_number("term"),
            log_term: info.get_log_term(),
            is_primary: info.is_primary(),
            is_serving: info.is_serving(),
            is_synchronous: get_number("sync_followers") > 0,
            is_damaged: get_text("problem0").starts_with("stored data is damaged"),
            is_warming: get_number("warming") > 0,
            applied_lsn: get_number("applied_lsn"),
            lag: Duration::from_millis(get_number("lag_ms")),
            primary_address: get_text("primary_address"),
        }
    }
}

/// A connection, and an answer to `INFO` that it has carried.
#[derive(Clone, Debug)]
pub struct NodeConnection {
    pub connection: Connection,
    pub status: Arc<Status>,
}

/// How suitable a node is for reads, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ReadRank {
    /// A follower in the client's zone.
    LocalFollower,
    Follower,
    /// A follower that has recently refused a read. The primary needs its capacity for commits.
    Overloaded,
    Primary,
    /// A current follower that reports damage. A snapshot could not leave it when it meets that.
    Damaged,
    /// It answers probes, but is isolated, slow, warming its cache, or has recently failed a read.
    Degraded,
    /// Its probe is late. Unlike an unavailable node, it may still answer.
    Unresponsive,
    Unavailable,
}

#[derive(Debug)]
struct Node {
    address: Arc<str>,
    /// The newest answer to `INFO`, from a probe or a new connection.
    status: Status,
    status_time: Option<Instant>,
    /// Whether the applied LSN has advanced between two recent answers.
    has_progress: bool,
    /// Set if the last probe has failed.
    probe_error: Option<Error>,
    probe_start_time: Option<Instant>,
    is_probe_pending: bool,
    /// A probe has its own connection, where it waits behind no request.
    probe_connection: Option<NodeConnection>,
    /// Makes the next probe open a new connection.
    needs_reconnect: bool,
    min_round_trip: Option<Duration>,
    /// Set from a failed write until the next answer.
    has_failed_write: bool,
    suspension_end: Option<Instant>,
    overload_end: Option<Instant>,
}

/// A probe that the caller must run, and report with [`Topology::finish_probe`].
pub struct Probe {
    pub node: NodeIndex,
    pub address: Arc<str>,
    pub connection: Option<Connection>,
}

#[derive(Debug)]
pub struct Topology {
    nodes: Vec<Node>,
    /// The number of nodes, from the first, that the caller has listed.
    listed_count: usize,
    uses_only_listed_nodes: bool,
    cluster_name: Option<String>,
    zone: Option<String>,
    max_lag: Duration,
    /// Set once the first probes have ended. Until then, no answer decides the database id.
    is_surveyed: bool,
    database_id: Option<String>,
    highest_term: u64,
    presumed_primary: NodeIndex,
    /// An LSN that a primary has reported, and the time of that report.
    primary_lsn: Option<(Lsn, Instant)>,
    last_commit_time: Option<Instant>,
    last_reconnect_time: Option<Instant>,
    /// A node that has lost to a hedged read, and until when. There is at most one, so that
    /// overload cannot move the reads of all followers to the primary.
    slow_node: Option<(NodeIndex, Instant)>,
    read_count: usize,
    /// A read adds 1, and a hedge takes `READS_PER_HEDGE`.
    hedge_budget: u32,
}

impl Topology {
    pub fn new(addresses: &[String], options: &ClientOptions) -> Self {
        let mut topology = Self {
            nodes: Vec::new(),
            listed_count: 0,
            uses_only_listed_nodes: options.uses_only_listed_nodes,
            cluster_name: options.cluster_name.clone(),
            zone: options.zone.clone().filter(|zone| !zone.is_empty()),
            max_lag: options.max_lag.unwrap_or(DEFAULT_MAX_LAG),
            is_surveyed: false,
            database_id: options.database_id.clone(),
            highest_term: 0,
            presumed_primary: 0,
            primary_lsn: None,
            last_commit_time: None,
            last_reconnect_time: None,
            slow_node: None,
            read_count: 0,
            hedge_budget: MAX_HEDGE_BURST * READS_PER_HEDGE,
        };
        for address in addresses {
            topology.find_or_add_node(address);
        }
        topology.listed_count = topology.nodes.len();
        topology
    }

    pub fn get_address(&self, node: NodeIndex) -> &Arc<str> {
        &self.nodes[node].address
    }

    /// Returns the probes of those `nodes` whose last one has ended, and began `interval` ago.
    pub fn start_probes(
        &mut self,
        nodes: Option<&[NodeIndex]>,
        interval: Duration,
        now: Instant,
    ) -> Vec<Probe> {
        let mut probes = Vec::new();
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            if !node.is_probe_pending
                && (node.probe_start_time).is_none_or(|time| time + interval <= now)
                && nodes.is_none_or(|nodes| nodes.contains(&index))
            {
                node.is_probe_pending = true;
                node.probe_start_time = Some(now);
                // A new connection may reach another node than an ineligible one does.
                let needs_reconnect = std::mem::take(&mut node.needs_reconnect);
                let connection = (node.probe_connection.take())
                    .filter(|_| !needs_reconnect)
                    .filter(|open| self.check_connection(index, &open.status).is_ok());
                probes.push(Probe {
                    node: index,
                    address: self.nodes[index].address.clone(),
                    connection: connection.map(|open| open.connection),
                });
            }
        }
        probes
    }

    pub fn finish_probe(
        &mut self,
        index: NodeIndex,
        result: Result<Status>,
        connection: Option<Connection>,
        now: Instant,
    ) {
        let node = &mut self.nodes[index];
        node.is_probe_pending = false;
        match result {
            Ok(status) => {
                node.probe_connection = connection.map(|connection| NodeConnection {
                    connection,
                    status: Arc::new(status.clone()),
                });
                let round_trip = node.probe_start_time.map(|time| now - time);
                node.min_round_trip = node.min_round_trip.into_iter().chain(round_trip).min();
                self.record_status(index, status, now);
            }
            Err(error) => node.probe_error = Some(error),
        }
    }

    pub fn is_probe_pending(&self, node: NodeIndex) -> bool {
        self.nodes[node].is_probe_pending
    }

    pub fn has_pending_probes(&self) -> bool {
        self.nodes.iter().any(|node| node.is_probe_pending)
    }

    pub fn record_status(&mut self, index: NodeIndex, status: Status, now: Instant) {
        let node = &mut self.nodes[index];
        node.has_progress = status.run_id == node.status.run_id
            && status.applied_lsn > node.status.applied_lsn
            && (node.status_time).is_some_and(|time| now - time < 2 * PROBE_INTERVAL);
        node.status = status;
        node.status_time = Some(now);
        node.probe_error = None;
        node.has_failed_write = false;
        match self.database_id {
            Some(_) => self.adopt_status(index, now),
            None if self.is_surveyed => self.pin_database(),
            None => {}
        }
    }

    /// Returns whether the answers so far suffice to send requests.
    pub fn can_choose_database(&self) -> bool {
        match &self.database_id {
            Some(id) => self.nodes.iter().any(|node| node.status.database_id == *id),
            None => self.choose_database().is_ok(),
        }
    }

    /// Pins the database if the answers suffice. Fails without any answer, or if all nodes have a
    /// database and still none is chosen.
    pub fn finish_survey(&mut self) -> Result<()> {
        if self.nodes.iter().all(|node| node.status_time.is_none()) {
            let errors = self
                .nodes
                .iter()
                .filter_map(|node| node.probe_error.as_ref());
            // A reply, such as `WRONGPASS`, says more than another node's refused connection.
            let error = errors.min_by_key(|error| !matches!(error, Error::Server(_)));
            return Err(error.map_or(Error::InvalidArgument("addresses is empty"), Error::clone));
        }
        self.is_surveyed = true;
        if self.database_id.is_none() {
            self.pin_database();
        }
        let has_database = |node: &Node| !node.status.database_id.is_empty();
        match self.database_id.is_none() && self.nodes.iter().all(has_database) {
            true => self.check_database_is_chosen(0),
            false => Ok(()),
        }
    }

    /// Fails, with the reason, as long as no node can be eligible.
    pub fn check_database_is_chosen(&self, index: NodeIndex) -> Result<()> {
        match self.database_id {
            Some(_) => Ok(()),
            None => Err(self.nodes[index].reject(self.choose_database().err().unwrap_or_default())),
        }
    }

    /// Fails unless `status`, an answer of the node, names the client's database.
    pub fn check_database(&self, index: NodeIndex, status: &Status) -> Result<()> {
        let reason = match (&*status.database_id, self.database_id.as_deref()) {
            ("", _) => "it has no database yet".to_owned(),
            (_, None) => return self.check_database_is_chosen(index),
            (found, Some(expected)) if found == expected => return Ok(()),
            (found, Some(expected)) => {
                format!("it belongs to database {found}, expected {expected}")
            }
        };
        Err(self.nodes[index].reject(reason))
    }

    /// Fails unless the process that has answered `status` has the client's database and term.
    pub fn check_connection(&self, index: NodeIndex, status: &Status) -> Result<()> {
        let node = &self.nodes[index];
        let status = self.get_newest_status(index, status);
        self.check_database(index, status)?;
        if status.term >= self.highest_term {
            return Ok(());
        }
        Err(node.reject(format!(
            "it is in term {}, but this client has seen term {}",
            status.term, self.highest_term
        )))
    }

    /// Fails unless the node's last probe has shown a serving primary that the client may use.
    pub fn check_primary(&self, index: NodeIndex) -> Result<()> {
        self.check_probe(index)?;
        let node = &self.nodes[index];
        if self.is_serving_primary(node) {
            return Ok(());
        }
        Err(node.reject("it is not a serving primary".to_owned()))
    }

    /// Fails if the node's last probe has failed, or has shown it to be isolated.
    pub fn check_isolation(&self, index: NodeIndex) -> Result<&Status> {
        self.check_probe(index)?;
        let node = &self.nodes[index];
        if !self.is_isolated(node) {
            return Ok(&node.status);
        }
        Err(node.reject(format!(
            "it receives no commits, and its lag of {} ms is above the max_lag of {} ms",
            node.status.lag.as_millis(),
            self.max_lag.as_millis()
        )))
    }

    /// Fails unless the process that has answered `status` has reported `min_lsn` as applied.
    pub fn check_applied_lsn(&self, index: NodeIndex, status: &Status, min_lsn: Lsn) -> Result<()> {
        if self.get_newest_status(index, status).applied_lsn >= min_lsn {
            return Ok(());
        }
        Err(self.nodes[index].reject(format!("it has not reached LSN {min_lsn}")))
    }

    /// Returns a node that has answered as a serving primary, and has failed nothing since.
    pub fn get_confirmed_primary(&self) -> Option<NodeIndex> {
        self.find_node(|node| self.is_serving_primary(node) && !node.has_failed_write)
    }

    /// As [`Self::get_confirmed_primary`], with the run id of its process.
    pub fn get_confirmed_process(&self) -> Option<(NodeIndex, u64)> {
        (self.get_confirmed_primary()).map(|index| (index, self.nodes[index].status.run_id))
    }

    /// Returns whether a probe that began after `time` has confirmed the node as the primary.
    pub fn is_confirmed_since(&self, index: NodeIndex, time: Instant) -> bool {
        let node = &self.nodes[index];
        self.get_confirmed_primary() == Some(index)
            && !node.is_probe_pending
            && node.probe_start_time > Some(time)
    }

    /// Returns the node that is most likely the primary.
    pub fn choose_primary(&mut self) -> NodeIndex {
        self.presumed_primary = (self.get_confirmed_primary())
            .or_else(|| self.find_claimed_primary())
            .or_else(|| self.add_named_primary())
            .unwrap_or(self.presumed_primary);
        self.presumed_primary
    }

    /// Unless a known node claims to be the primary, adds and returns the one that followers name.
    pub fn add_named_primary(&mut self) -> Option<NodeIndex> {
        if self.uses_only_listed_nodes || self.find_claimed_primary().is_some() {
            return None;
        }
        let names_primary = |node: &Node| {
            self.has_database_and_term(node)
                && !node.status.is_primary
                && !node.status.primary_address.is_empty()
        };
        let follower = self
            .find_node(|node| names_primary(node) && node.probe_error.is_none())
            .or_else(|| self.find_node(names_primary))?;
        Some(self.find_or_add_node(&self.nodes[follower].status.primary_address.clone()))
    }

    /// Reconnects periodically during a search since `start_time`: an address may lead to the primary
    /// by now, while its open connection leads to another node.
    pub fn reconnect_if_due(&mut self, start_time: Instant, now: Instant) {
        let last_time = (self.last_reconnect_time).map_or(start_time, |time| time.max(start_time));
        if now >= last_time + RECONNECT_INTERVAL && self.get_confirmed_primary().is_none() {
            self.last_reconnect_time = Some(now);
            (self.nodes.iter_mut()).for_each(|node| node.needs_reconnect = true);
        }
    }

    pub fn record_failed_write(&mut self, node: NodeIndex) {
        self.nodes[node].has_failed_write = true;
    }

    /// Takes the LSN of an acknowledged commit.
    pub fn record_commit(&mut self, lsn: Lsn, now: Instant) {
        self.last_commit_time = Some(now);
        // A lower LSN, as from a repeated id, does not show that the known one is recent.
        if self
            .primary_lsn
            .is_none_or(|(known_lsn, _)| lsn > known_lsn)
        {
            self.primary_lsn = Some((lsn, now));
        }
    }

    pub fn get_last_commit_time(&self) -> Option<Instant> {
        self.last_commit_time
    }

    pub fn get_primary_lsn(&self) -> Option<(Lsn, Instant)> {
        self.primary_lsn
    }

    /// Returns the highest LSN that a primary, or a node that may be used, has reported.
    pub fn get_highest_lsn(&self) -> Option<Lsn> {
        let nodes =
            (self.nodes.iter()).filter(|node| self.is_eligible(node) && node.status.is_serving);
        let lsns = nodes.map(|node| node.status.applied_lsn);
        lsns.chain(self.primary_lsn.map(|(lsn, _)| lsn)).max()
    }

    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    /// Returns whether a read that needs `min_lsn` would probably time out on the node.
    pub fn is_far_behind(&self, index: NodeIndex, min_lsn: Lsn) -> bool {
        let status = &self.nodes[index].status;
        status.is_serving && status.lag > DEFAULT_MAX_LAG && status.applied_lsn < min_lsn
    }

    /// Returns the primary if it is suitable for reads.
    pub fn choose_primary_reader(&mut self, now: Instant) -> Option<NodeIndex> {
        Some(self.choose_primary())
            .filter(|&node| self.get_read_rank(node, now) == ReadRank::Primary)
    }

    /// Returns the nodes of the best rank.
    pub fn list_readers(&self, now: Instant) -> impl Iterator<Item = NodeIndex> + Clone {
        self.list_best_nodes(&[], now)
    }

    /// Returns the node for the first attempt of a read. The nodes of the best rank take turns.
    pub fn choose_reader(&mut self, excluded: &[NodeIndex], now: Instant) -> NodeIndex {
        self.hedge_budget = (self.hedge_budget + 1).min(MAX_HEDGE_BURST * READS_PER_HEDGE);
        if self.nodes.iter().all(|node| node.probe_error.is_some()) {
            self.add_named_primary();
        }
        self.read_count = self.read_count.wrapping_add(1);
        let readers = self.list_best_nodes(excluded, now);
        let position = self.read_count % readers.clone().count();
        readers
            .clone()
            .nth(position)
            .expect("one node has the best rank")
    }

    /// Returns a further node for a read that is late on all of `tried`. The hedge is free of the
    /// budget if new reads have left those nodes, because it then moves load instead of adding any.
    pub fn choose_hedge(
        &mut self,
        tried: &[NodeIndex],
        excluded: &[NodeIndex],
        now: Instant,
    ) -> Option<NodeIndex> {
        let candidates: Vec<_> = self
            .list_best_nodes(&[tried, excluded].concat(), now)
            .collect();
        let candidate = *candidates.get(rand::random_range(0..candidates.len().max(1)))?;
        let rank = self.get_read_rank(candidate, now);
        let tried_rank = tried
            .iter()
            .map(|&node| self.get_read_rank(node, now))
            .min()?;
        if tried_rank >= ReadRank::Degraded && rank < tried_rank {
            return Some(candidate);
        }
        if rank >= ReadRank::Degraded {
            return None;
        }
        self.hedge_budget = self.hedge_budget.checked_sub(READS_PER_HEDGE)?;
        Some(candidate)
    }

    /// Returns the time after which a read or a probe of the node is late.
    pub fn get_lateness_threshold(&self, node: NodeIndex) -> Duration {
        LATENESS_MARGIN + 2 * self.nodes[node].min_round_trip.unwrap_or_default()
    }

    pub fn record_failed_read(&mut self, node: NodeIndex, now: Instant) {
        self.nodes[node].suspension_end = Some(now + SUSPENSION);
    }

    pub fn record_overload(&mut self, node: NodeIndex, now: Instant) {
        self.nodes[node].overload_end = Some(now + SUSPENSION);
    }

    pub fn record_slow_read(&mut self, node: NodeIndex, now: Instant) {
        if self.slow_node.is_none_or(|(_, end)| end <= now) {
            self.slow_node = Some((node, now + SUSPENSION));
        }
    }

    fn find_or_add_node(&mut self, address: &str) -> NodeIndex {
        let index = self.nodes.iter().position(|node| *node.address == *address);
        index.unwrap_or_else(|| {
            self.nodes.push(Node::new(address));
            self.nodes.len() - 1
        })
    }

    /// Prefers the presumed primary, because one node can have several addresses.
    fn find_node(&self, is_match: impl Fn(&Node) -> bool) -> Option<NodeIndex> {
        (std::iter::once(self.presumed_primary).chain(0..self.nodes.len()))
            .find(|&index| is_match(&self.nodes[index]))
    }

    fn find_claimed_primary(&self) -> Option<NodeIndex> {
        self.find_node(|node| self.is_eligible(node) && node.status.is_primary)
    }

    fn adopt_status(&mut self, index: NodeIndex, now: Instant) {
        let node = &self.nodes[index];
        if self.database_id.as_ref() != Some(&node.status.database_id) {
            return;
        }
        self.highest_term = self.highest_term.max(node.status.log_term);
        if self.is_serving_primary(node) {
            self.primary_lsn = Some((node.status.applied_lsn, now));
        }
    }

    fn choose_database(&self) -> Result<&str, String> {
        let answers = self.nodes[..self.listed_count].iter().map(|node| {
            node.status_time.map(|_| NodeIdentity {
                database_id: &node.status.database_id,
                cluster_name: &node.status.cluster_name,
            })
        });
        choose_database(&Vec::from_iter(answers), self.cluster_name.as_deref())
    }

    fn pin_database(&mut self) {
        self.database_id = self.choose_database().ok().map(str::to_owned);
        for index in 0..self.nodes.len() {
            if let Some(time) = self.nodes[index].status_time {
                self.adopt_status(index, time);
            }
        }
    }

    fn get_newest_status<'a>(&'a self, index: NodeIndex, status: &'a Status) -> &'a Status {
        match self.nodes[index].status.run_id == status.run_id {
            true => &self.nodes[index].status,
            false => status,
        }
    }

    fn check_probe(&self, index: NodeIndex) -> Result<()> {
        self.check_database_is_chosen(index)?;
        (self.nodes[index].probe_error.clone()).map_or(Ok(()), Err)?;
        self.check_connection(index, &self.nodes[index].status)
    }

    /// Equals the success of [`Self::check_probe`], without the cost of a message.
    fn is_eligible(&self, node: &Node) -> bool {
        node.probe_error.is_none() && self.has_database_and_term(node)
    }

    fn has_database_and_term(&self, node: &Node) -> bool {
        self.database_id.as_ref() == Some(&node.status.database_id)
            && node.status.term >= self.highest_term
    }

    fn is_serving_primary(&self, node: &Node) -> bool {
        self.is_eligible(node) && node.status.is_primary && node.status.is_serving
    }

    /// An asynchronous primary commits also without followers, so only a later term excludes it.
    fn is_isolated(&self, node: &Node) -> bool {
        let status = &node.status;
        status.lag > self.max_lag
            && !node.has_progress
            && (status.is_synchronous || !status.is_primary)
    }

    fn list_best_nodes(
        &self,
        excluded: &[NodeIndex],
        now: Instant,
    ) -> impl Iterator<Item = NodeIndex> + Clone {
        let candidates = (0..self.nodes.len()).filter(|node| !excluded.contains(node));
        let ranks = candidates.map(move |node| (self.get_read_rank(node, now), node));
        let best_rank = ranks.clone().map(|(rank, _)| rank).min();
        ranks.filter_map(move |(rank, node)| (Some(rank) == best_rank).then_some(node))
    }

    fn get_read_rank(&self, index: NodeIndex, now: Instant) -> ReadRank {
        let node = &self.nodes[index];
        let is_late = |start_time| start_time + self.get_lateness_threshold(index) <= now;
        if !self.is_eligible(node) || !node.status.is_serving {
            ReadRank::Unavailable
        } else if node.is_probe_pending && node.probe_start_time.is_some_and(is_late) {
            ReadRank::Unresponsive
        } else if self.is_isolated(node)
            || node.status.is_warming
            || node.suspension_end.is_some_and(|end| now < end)
            || (self.slow_node).is_some_and(|(slow, end)| slow == index && now < end)
        {
            ReadRank::Degraded
        } else if node.status.is_primary {
            ReadRank::Primary
        } else if node.status.is_damaged {
            ReadRank::Damaged
        } else if node.overload_end.is_some_and(|end| now < end) {
            ReadRank::Overloaded
        } else if self.zone.as_ref() == Some(&node.status.zone) {
            ReadRank::LocalFollower
        } else {
            ReadRank::Follower
        }
    }
}

impl Node {
    fn new(address: &str) -> Self {
        Self {
            address: address.into(),
            status: Status::default(),
            status_time: None,
            has_progress: false,
            probe_error: None,
            probe_start_time: None,
            is_probe_pending: false,
            probe_connection: None,
            needs_reconnect: false,
            min_round_trip: None,
            has_failed_write: false,
            suspension_end: None,
            overload_end: None,
        }
    }

    fn reject(&self, reason: String) -> Error {
        Error::Ineligible {
            address: self.address.to_string(),
            reason,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRIMARY: NodeIndex = 0;

    fn create_status(database_id: &str, term: u64, is_primary: bool) -> Status {
        Status {
            database_id: database_id.to_owned(),
            term,
            log_term: term,
            is_primary,
            is_serving: true,
            ..Status::default()
        }
    }

    fn survey_nodes(database_ids: &[&str], now: Instant) -> Result<Topology> {
        let addresses: Vec<_> = (0..database_ids.len())
            .map(|node| format!("n:{node}"))
            .collect();
        let mut topology = Topology::new(&addresses, &ClientOptions::default());
        for Probe { node, .. } in topology.start_probes(None, PROBE_INTERVAL, now) {
            let status = create_status(database_ids[node], 1, node == PRIMARY);
            topology.finish_probe(node, Ok(status), None, now);
        }
        topology.finish_survey().map(|()| topology)
    }

    fn list_readers(topology: &Topology, now: Instant) -> Vec<NodeIndex> {
        topology.list_readers(now).collect()
    }

    #[test]
    fn majority_decides_the_database_and_a_tie_is_an_error() {
        let now = Instant::now();
        let mut topology = survey_nodes(&["other", "own", "", "own"], now).unwrap();
        assert_eq!(topology.get_confirmed_primary(), None);
        topology.record_status(PRIMARY, create_status("other", 9, true), now);
        assert_eq!(list_readers(&topology, now), [1, 3]);
        let error = survey_nodes(&["other", "own"], now).unwrap_err();
        let expected = "cannot use n:0: the listed nodes hold different databases, other and own";
        assert_eq!(error.to_string(), expected);
    }

    #[test]
    fn lagging_follower_is_avoided_only_without_progress() {
        let now = Instant::now();
        let mut topology = survey_nodes(&["a"; 3], now).unwrap();
        let status = Status {
            lag: Duration::from_secs(60),
            applied_lsn: 7,
            ..create_status("a", 1, false)
        };
        topology.record_status(1, status.clone(), now);
        assert_eq!(list_readers(&topology, now), [1, 2]);
        assert!(topology.is_far_behind(1, 8) && !topology.is_far_behind(1, 7));
        topology.record_status(1, status, now);
        assert_eq!(list_readers(&topology, now), [2]);
    }

    #[test]
    fn warming_follower_gets_no_reads() {
        let now = Instant::now();
        let mut topology = survey_nodes(&["a"; 3], now).unwrap();
        let status = Status {
            is_warming: true,
            ..create_status("a", 1, false)
        };
        topology.record_status(1, status, now);
        assert_eq!(list_readers(&topology, now), [2]);
    }

    #[test]
    fn reads_leave_an_overloaded_follower_only_for_another_follower() {
        let now = Instant::now();
        let mut topology = survey_nodes(&["a"; 3], now).unwrap();
        topology.record_overload(1, now);
        assert_eq!(list_readers(&topology, now), [2]);
        topology.record_overload(2, now);
        assert_eq!(list_readers(&topology, now), [1, 2]);
    }

    #[test]
    fn hedges_of_late_reads_are_bounded() {
        let now = Instant::now();
        let mut topology = survey_nodes(&["a"; 4], now).unwrap();
        let mut hedge_read = || {
            let node = topology.choose_reader(&[], now);
            topology.choose_hedge(&[node], &[], now)
        };
        let hedge_count = (0..10_000).filter_map(|_| hedge_read()).count();
        assert!((1000..=1100).contains(&hedge_count), "{hedge_count}");
    }

    #[test]
    fn all_reads_leave_a_node_whose_probe_is_late() {
        let start_time = Instant::now();
        let mut topology = survey_nodes(&["a"; 3], start_time).unwrap();
        topology.start_probes(Some(&[1]), Duration::ZERO, start_time);
        let now = start_time + LATENESS_MARGIN;
        assert_eq!(list_readers(&topology, now), [2]);
        assert!((0..10_000).all(|_| topology.choose_hedge(&[1], &[], now) == Some(2)));
    }

    #[test]
    fn only_one_node_at_a_time_counts_as_slow() {
        let now = Instant::now();
        let mut topology = survey_nodes(&["a"; 3], now).unwrap();
        topology.record_slow_read(1, now);
        topology.record_slow_read(2, now);
        assert_eq!(list_readers(&topology, now), [2]);
        assert_eq!(list_readers(&topology, now + SUSPENSION), [1, 2]);
    }
}
