//! Takes the runbook's step for an asynchronous cluster that waits for a node whose disk was replaced.
//!
//! The cluster only proposes the node ids. The operator declares one lost if its own observations
//! show that the disk is gone, and that the primary had no opportunity to drop that follower. So a
//! cluster that waits without need stays stalled, and fails the run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::connection::{Connection, Info};
use crate::load::join_thread;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the default election timeout, within which a cluster does without a lost follower.
const MIN_WAIT_DURATION: Duration = Duration::from_secs(1);
/// Five default election timeouts. After one, a primary drops an absent follower.
const DROP_DURATION: Duration = Duration::from_millis(3750);
/// The declarations that a round may need beyond one for every second lost node id. A primary that
/// did not drop its absent followers would need one for each.
const SPARE_DECLARATION_COUNT: usize = 4;

/// Calls `run`, and meanwhile declares lost the members that the cluster at `addresses` needs.
/// Fails if those are too many.
pub fn run_with_operator<T>(
    addresses: &[SocketAddr],
    run: impl FnOnce() -> Result<T>,
) -> Result<T> {
    thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let operator = scope.spawn(move || {
            let mut operator = Operator::default();
            while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                operator.declare_lost_members(addresses);
            }
            operator
        });
        let result = run()?;
        drop(stop_sender);
        let operator = join_thread(operator);
        let declared_count = operator.declared_ids.len();
        let lost_count = operator.seen_ids.len().saturating_sub(addresses.len());
        println!("  node ids declared lost: {declared_count} of {lost_count} replaced");
        ensure!(
            declared_count <= lost_count / 2 + SPARE_DECLARATION_COUNT,
            "the cluster has waited for {declared_count} of {lost_count} replaced node ids"
        );
        Ok(result)
    })
}

#[derive(Default)]
struct Operator {
    seen_ids: BTreeSet<String>,
    declared_ids: BTreeSet<String>,
    /// Since when each poll has found the cluster waiting for a node id.
    wait_start_times: BTreeMap<String, Instant>,
    /// The node id with which each address last answered.
    current_ids: BTreeMap<SocketAddr, String>,
    /// When each node id was first seen replaced at its address.
    replacement_times: BTreeMap<String, Instant>,
    /// The node ids that the primary must have dropped.
    dropped_ids: BTreeSet<String>,
    /// The last poll's applied LSN of a serving primary.
    primary_lsn: u64,
    /// Since when each poll has found the primary committing with a quorum, and each follower current.
    healthy_since: BTreeMap<String, Instant>,
}

impl Operator {
    /// Records the node ids, and which of the replaced ones the primary had time to drop.
    fn record_poll(&mut self, answers: &[(SocketAddr, Info)]) {
        let now = Instant::now();
        for (address, info) in answers {
            let node_id = info.get_text("node_id");
            self.seen_ids.insert(node_id.to_owned());
            if let Some(previous_id) = self.current_ids.insert(*address, node_id.to_owned()) {
                self.replacement_times.insert(previous_id, now);
            }
            // An old disk can bring a node id back.
            self.replacement_times.remove(node_id);
            self.dropped_ids.remove(node_id);
        }
        let infos = || answers.iter().map(|(_, info)| info);
        let get_lsn = |info: &Info| info.get_number("applied_lsn").unwrap_or(0);
        // A change of voters needs a quorum, which also bounds the primary's lag.
        let has_quorum = |info: &&Info| {
            info.is_serving_primary() && info.get_number("lag_ms").is_ok_and(|lag_ms| lag_ms < 500)
        };
        let lsn = infos().find(has_quorum).map_or(0, get_lsn);
        let previous_lsn = std::mem::replace(&mut self.primary_lsn, lsn);
        let previous_times = std::mem::take(&mut self.healthy_since);
        for info in infos().filter(|info| info.get_text("role") == "follower") {
            if (1..lsn).contains(&previous_lsn) && get_lsn(info) >= previous_lsn {
                let node_id = info.get_text("node_id");
                let since = previous_times.get(node_id).unwrap_or(&now);
                self.healthy_since.insert(node_id.to_owned(), *since);
            }
        }
        if let Some(&since) = self.healthy_since.values().min() {
            let replaced = self.replacement_times.iter();
            let dropped = replaced.filter(|(_, time)| now >= since.max(**time) + DROP_DURATION);
            (self.dropped_ids).extend(dropped.map(|(node_id, _)| node_id.clone()));
        }
    }

    /// Ignores failed requests, because any node may be down. The next call repeats them.
    fn declare_lost_members(&mut self, addresses: &[SocketAddr]) {
        let answers: Vec<(SocketAddr, Info)> = (addresses.iter())
            .filter_map(|&address| Some((address, Info::fetch(address).ok()?)))
            .collect();
        self.record_poll(&answers);
        let infos: Vec<Info> = answers.into_iter().map(|(_, info)| info).collect();
        let start_times = std::mem::take(&mut self.wait_start_times);
        // A streaming follower can record a replacement, which must then join without the operator.
        let has_streaming_follower = |info: &Info| {
            (info.list_items("follower")).any(|follower| follower.contains("state=streaming"))
        };
        if (infos.iter()).any(|info| info.is_serving_primary() && has_streaming_follower(info))
            || infos.iter().all(Info::is_serving)
        {
            return;
        }
        let members: BTreeSet<_> = infos.iter().flat_map(list_awaited_members).collect();
        for (node_id, address) in members {
            let start_time = start_times.get(node_id).copied();
            let start_time = start_time.unwrap_or_else(Instant::now);
            self.wait_start_times.insert(node_id.to_owned(), start_time);
            if start_time.elapsed() >= MIN_WAIT_DURATION
                && !self.dropped_ids.contains(node_id)
                && Info::fetch(address).is_ok_and(|info| has_replaced_disk(&info, node_id))
            {
                self.seen_ids.insert(node_id.to_owned());
                self.declared_ids.insert(node_id.to_owned());
                for &address in addresses {
                    let _ =
                        Connection::open(address, COMMAND_TIMEOUT).and_then(|mut connection| {
                            connection.execute_command(&format!("CLUSTER.REMOVE {node_id} LOST"))
                        });
                }
            }
        }
    }
}

/// Returns whether the node with `info` runs on another disk than the member `node_id` had. A
/// file-level copy keeps that node id until a primary accepts it.
fn has_replaced_disk(info: &Info, node_id: &str) -> bool {
    info.get_text("node_id") != node_id
        || (info.get_text("role") == "follower"
            && info.get_text("wait_reason") == "copied_directory")
}

/// Returns the node ids and addresses of the voters and followers that a node waits for.
fn list_awaited_members(info: &Info) -> impl Iterator<Item = (&str, SocketAddr)> {
    let is_for_members = ["voters", "followers"].contains(&info.get_text("wait_reason"));
    let members = info.get_text("wait_nodes").split(',');
    members
        .filter(move |_| is_for_members)
        .filter_map(|member| {
            let (node_id, address) = member.split_once('@')?;
            Some((node_id, address.parse().ok()?))
        })
}
