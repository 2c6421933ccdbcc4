//! Client-measured lag: the time from a heartbeat's acknowledgement until a follower returns it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{MissedTickBehavior, interval};
use waybill_client::{Client, Lsn, Row};

use crate::ledger::get_unix_micros;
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
/// every follower has returned the last heartbeat.
pub(crate) async fn measure_lag(
    topology: &Topology,
    statistics: &Mutex<Statistics>,
    is_stopped: &AtomicBool,
) -> Result<()> {
    let primary = topology.connect_client(&topology.primary).await?;
    let followers = topology.followers.iter();
    let followers = try_join_all(followers.map(|address| topology.connect_client(address))).await?;
    let (sender, _) = broadcast::channel(MAX_QUEUED_HEARTBEATS);
    let watchers = followers.iter();
    let watchers = watchers.map(|client| watch_follower(client, sender.subscribe(), statistics));
    let watchers = join_all(watchers);
    let (result, _) = tokio::join!(write_heartbeats(&primary, sender, is_stopped), watchers);
    result
}

async fn write_heartbeats(
    primary: &Client,
    sender: broadcast::Sender<Heartbeat>,
    is_stopped: &AtomicBool,
) -> Result<()> {
    let mut timer = interval(HEARTBEAT_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut sequence = get_unix_micros() as i64;
    while sender.receiver_count() > 0 && !is_stopped.load(Ordering::Relaxed) {
        timer.tick().await;
        sequence += 1;
        let lsn = commit_operations(primary, |command| {
            command.add("PUT").add("heartbeat").add("0");
            command.add("1").add("sequence").add_integer(sequence);
        })
        .await?;
        // This fails only if every follower has been given up, which ends the loop.
        let _ = sender.send(Heartbeat {
            sequence,
            lsn,
            acknowledged_at: Instant::now(),
        });
    }
    Ok(())
}

/// Gives up on a follower that does not return a heartbeat within the client's retry timeout.
async fn watch_follower(
    follower: &Client,
    mut heartbeats: broadcast::Receiver<Heartbeat>,
    statistics: &Mutex<Statistics>,
) {
    let (mut visible_sequence, mut read_at) = (0, Instant::now());
    loop {
        let heartbeat = match heartbeats.recv().await {
            Ok(heartbeat) => heartbeat,
            Err(RecvError::Lagged(_)) => continue,
            Err(RecvError::Closed) => return,
        };
        let mut result = Ok(visible_sequence);
        if visible_sequence < heartbeat.sequence {
            // The follower holds the read until it has applied the LSN, so no polling is needed.
            follower.observe_lsn(heartbeat.lsn);
            result = read_sequence(follower).await;
            read_at = Instant::now();
        }
        let mut statistics = statistics.lock();
        statistics
            .latency
            .record(read_at.saturating_duration_since(heartbeat.acknowledged_at));
        match result {
            Ok(sequence) if sequence >= heartbeat.sequence => visible_sequence = sequence,
            Ok(sequence) => statistics.wrong_answers.record(format!(
                "a read with MINLSN {} returned heartbeat {sequence}, expected at least {}",
                heartbeat.lsn, heartbeat.sequence
            )),
            Err(error) => return statistics.errors.record(format!("lag probe: {error}")),
        }
    }
}

async fn read_sequence(follower: &Client) -> waybill_client::Result<i64> {
    let row = follower.get::<Row>("heartbeat", "0").await?;
    row.map_or(Ok(0), |row| row.get("sequence"))
}
