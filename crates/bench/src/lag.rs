//! Client-measured lag: the time from a heartbeat's acknowledgement until a follower returns it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{MissedTickBehavior, interval, sleep};
use waybill_client::{Backoff, Client, Lsn, Query, Row};

use crate::ledger::get_unix_micros;
use crate::node_probe::NodeProbe;
use crate::plain_commit::commit_operations;
use crate::{Statistics, Topology};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
/// Covers more than the client's retry timeout.
const MAX_QUEUED_HEARTBEATS: usize = 4096;

#[derive(Clone, Copy)]
struct Heartbeat {
    sequence: i64,
    lsn: Lsn,
    acknowledged_at: Instant,
}

/// Records one latency per heartbeat and follower in `statistics`, until `is_stopped` is set and
/// every follower has returned the last heartbeat or is down.
pub(crate) async fn measure_lag(
    topology: &Topology,
    statistics: &Mutex<Statistics>,
    is_stopped: &AtomicBool,
) -> Result<()> {
    let client = topology.connect_cluster_client().await?;
    let (sender, _) = broadcast::channel(MAX_QUEUED_HEARTBEATS);
    let watchers = join_all(topology.followers.iter().map(|address| {
        let follower = NodeProbe::new(address, &topology.connector);
        watch_follower(follower, sender.subscribe(), statistics)
    }));
    tokio::join!(
        write_heartbeats(&client, sender, statistics, is_stopped),
        watchers
    );
    Ok(())
}

async fn write_heartbeats(
    client: &Client,
    sender: broadcast::Sender<Heartbeat>,
    statistics: &Mutex<Statistics>,
    is_stopped: &AtomicBool,
) {
    let mut timer = interval(HEARTBEAT_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut sequence = get_unix_micros() as i64;
    while sender.receiver_count() > 0 && !is_stopped.load(Ordering::Relaxed) {
        timer.tick().await;
        sequence += 1;
        let result = commit_operations(client, |command| {
            command.add("PUT").add("heartbeat").add("0");
            command.add("1").add("sequence").add_integer(sequence);
        })
        .await;
        match result {
            Ok(lsn) => drop(sender.send(Heartbeat {
                sequence,
                lsn,
                acknowledged_at: Instant::now(),
            })),
            Err(error) => (statistics.lock().errors).record(format!("heartbeat: {error}")),
        }
    }
}

/// A failed read counts as an error, and skips the heartbeats until the next attempt.
async fn watch_follower(
    mut follower: NodeProbe<'_>,
    mut heartbeats: broadcast::Receiver<Heartbeat>,
    statistics: &Mutex<Statistics>,
) {
    let (mut visible_sequence, mut read_at) = (0, Instant::now());
    let mut backoff = Backoff::new();
    loop {
        let heartbeat = match heartbeats.recv().await {
            Ok(heartbeat) => heartbeat,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        let mut result = Ok(visible_sequence);
        if visible_sequence < heartbeat.sequence {
            // The follower holds the read until it has applied the LSN, so no polling is needed.
            result = read_sequence(&mut follower, heartbeat.lsn).await;
            read_at = Instant::now();
        }
        let lag = read_at.saturating_duration_since(heartbeat.acknowledged_at);
        statistics.lock().latency.record(lag);
        match result {
            Ok(sequence) if sequence >= heartbeat.sequence => visible_sequence = sequence,
            Ok(sequence) => statistics.lock().wrong_answers.record(format!(
                "a read with MINLSN {} returned heartbeat {sequence}, expected at least {}",
                heartbeat.lsn, heartbeat.sequence
            )),
            Err(error) => {
                (statistics.lock().errors).record(format!("lag probe: {error}"));
                sleep(backoff.next_delay()).await;
                heartbeats = heartbeats.resubscribe();
            }
        }
    }
}

async fn read_sequence(follower: &mut NodeProbe<'_>, min_lsn: Lsn) -> waybill_client::Result<i64> {
    let queries = [Query::get("heartbeat", "0")];
    let row = follower
        .read_at(min_lsn, &queries)
        .await?
        .take_row::<Row>(0)?;
    row.map_or(Ok(0), |row| row.get("sequence"))
}
