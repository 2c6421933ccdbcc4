//! Takes the runbook's step for a cluster that waits for a node whose disk was replaced.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use crate::connection::{Connection, Info};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(10);

/// Calls `run`, and meanwhile declares each member lost that a node at `addresses` says it waits
/// for, and whose machine runs another node id. Prints the number of those members.
pub fn run_with_operator<T>(addresses: &[SocketAddr], run: impl FnOnce() -> T) -> T {
    thread::scope(|scope| {
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            let mut declared_ids = BTreeSet::new();
            while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                declare_lost_members(addresses, &mut declared_ids);
            }
            println!("  node ids declared lost: {}", declared_ids.len());
        });
        run()
    })
}

/// Ignores failed requests, because any node may be down. The next call repeats them.
fn declare_lost_members(addresses: &[SocketAddr], declared_ids: &mut BTreeSet<String>) {
    let infos: Vec<Info> = addresses
        .iter()
        .flat_map(|&address| Info::fetch(address))
        .collect();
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
    for info in infos {
        let messages = ["progress", "last_error"].map(|name| info.get_text(name));
        for (node_id, address) in messages.into_iter().flat_map(parse_awaited_members) {
            if Info::fetch(address).is_ok_and(|info| info.get_text("node_id") != node_id) {
                declared_ids.insert(node_id.to_owned());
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
