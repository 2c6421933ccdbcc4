//! Takes the runbook's step for a cluster that waits for a node whose disk was replaced.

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
/// The declarations that a round may need beyond one for every second lost node id. A primary that
/// did not drop its absent followers would need one for each.
const SPARE_DECLARATION_COUNT: usize = 4;

/// Calls `run`, and meanwhile declares each member lost for which the cluster at `addresses` waits,
/// and whose machine runs another node id. Fails if too many of those members need that.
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
}

impl Operator {
    /// Ignores failed requests, because any node may be down. The next call repeats them.
    fn declare_lost_members(&mut self, addresses: &[SocketAddr]) {
        let infos: Vec<Info> = (addresses.iter())
            .flat_map(|&address| Info::fetch(address))
            .collect();
        (self.seen_ids).extend(infos.iter().map(|info| info.get_text("node_id").to_owned()));
        let start_times = std::mem::take(&mut self.wait_start_times);
        // A streaming follower can record a replacement, which must then join without the operator.
        let has_streaming_follower = |info: &Info| {
            (0..addresses.len()).any(|index| {
                info.get_text(&format!("follower{index}"))
                    .contains("state=streaming")
            })
        };
        if (infos.iter()).any(|info| info.is_serving_primary() && has_streaming_follower(info)) {
            return;
        }
        // Only a node that serves nothing is waiting.
        let members: BTreeSet<_> = (infos.iter().filter(|info| !info.is_serving()))
            .flat_map(|info| ["progress", "last_error"].map(|name| info.get_text(name)))
            .flat_map(parse_awaited_members)
            .collect();
        for (node_id, address) in members {
            let start_time = start_times.get(node_id).copied();
            let start_time = start_time.unwrap_or_else(Instant::now);
            self.wait_start_times.insert(node_id.to_owned(), start_time);
            if start_time.elapsed() >= MIN_WAIT_DURATION
                && Info::fetch(address).is_ok_and(|info| info.get_text("node_id") != node_id)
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

/// Returns the node ids and addresses for which `message` advises `member remove --lost`.
fn parse_awaited_members(message: &str) -> impl Iterator<Item = (&str, SocketAddr)> {
    let (_, advice) = message.split_once("--lost").unwrap_or_default();
    advice.split(['(', ',', ')']).filter_map(|member| {
        let (node_id, address) = member.trim().split_once(" at ")?;
        Some((node_id, address.parse().ok()?))
    })
}
