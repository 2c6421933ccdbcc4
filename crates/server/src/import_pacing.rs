//! Slows imports to the speed of the followers' links.
//!
//! A primary can log an import faster than a link carries it. The excess would queue in front of
//! every later commit, and appear as seconds of lag. So parts wait while a direct or cascaded
//! follower has a backlog. Commits never wait, and no follower can stop an import.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use waybill_replication::Node;

/// The unsent log, along the path to any follower, that makes parts wait.
const PACING_BACKLOG_BYTES: u64 = 3 << 20;
/// No follower slows an import below this rate.
const MIN_BYTES_PER_SECOND: f64 = 4e6;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Waits until a part of `part_bytes` may be logged.
pub async fn wait_for_followers(node: &Node, part_bytes: usize) {
    wait_while(
        || node.get_backlog_bytes() >= PACING_BACKLOG_BYTES,
        part_bytes,
    )
    .await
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
