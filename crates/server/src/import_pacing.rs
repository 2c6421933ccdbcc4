//! Slows imports to the speed of the followers' links.
//!
//! A primary can log an import faster than a link carries it. The excess would queue in front of
//! every later commit, and appear as seconds of lag. So parts wait while a direct follower has a
//! backlog. Commits never wait, and no follower can stop an import.

use std::ops::Range;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use waybill_engine::Database;
use waybill_replication::{Node, StreamState};

/// The unsent log of a follower that makes parts wait. With more, the follower is catching up after
/// an outage, or its link is too slow even without the import.
const PACING_BACKLOG_BYTES: Range<u64> = 3 << 20..128 << 20;
/// No follower slows an import below this rate.
const MIN_BYTES_PER_SECOND: f64 = 4e6;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Waits until a part of `part_bytes` may be logged.
pub async fn wait_for_followers(node: &Node, database: &Database, part_bytes: usize) {
    let is_follower_behind = || {
        node.get_status().followers.iter().any(|follower| {
            let backlog_bytes = database.get_log().get_bytes_after(follower.sent_lsn);
            is_pacing_needed(follower.state, backlog_bytes)
        })
    };
    wait_while(is_follower_behind, part_bytes).await
}

fn is_pacing_needed(state: StreamState, backlog_bytes: u64) -> bool {
    state == StreamState::Streaming && PACING_BACKLOG_BYTES.contains(&backlog_bytes)
}

async fn wait_while(mut is_follower_behind: impl FnMut() -> bool, part_bytes: usize) {
    let max_delay = Duration::from_secs_f64(part_bytes as f64 / MIN_BYTES_PER_SECOND);
    let deadline = Instant::now() + max_delay;
    while Instant::now() + POLL_INTERVAL <= deadline && is_follower_behind() {
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_streaming_follower_with_a_moderate_backlog_paces() {
        assert!(is_pacing_needed(StreamState::Streaming, 10 << 20));
        assert!(!is_pacing_needed(StreamState::Streaming, 1 << 20));
        assert!(!is_pacing_needed(StreamState::Streaming, 1 << 30));
        assert!(!is_pacing_needed(StreamState::Stalled, 10 << 20));
        assert!(!is_pacing_needed(StreamState::Seeding, 10 << 20));
    }

    #[tokio::test]
    async fn a_follower_that_stays_behind_delays_a_part_by_a_bounded_time() {
        let mut poll_count = 0;
        let is_follower_behind = || {
            poll_count += 1;
            true
        };
        wait_while(is_follower_behind, 80_000).await;
        assert!(poll_count <= 20, "poll_count={poll_count}");
    }
}
