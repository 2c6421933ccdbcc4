//! Chooses the address of a follower's next connection attempt.
//!
//! The configured upstream is preferred. While it is unavailable, its ancestors are tried too,
//! nearest first. An ancestor never follows its descendant, so a move creates no cycle.

use std::time::Duration;

use crate::{Peer, ReplicationTimings};

#[derive(Debug)]
pub(crate) struct UpstreamSelector {
    configured_address: String,
    timings: ReplicationTimings,
    /// 0 is the configured upstream, 1 its upstream, and so on.
    candidate_index: usize,
    /// When the last accepted connection was last alive; `None` before the first attempt.
    last_contact_at: Option<Duration>,
    next_attempt_at: Duration,
}

impl UpstreamSelector {
    pub fn new(configured_address: String, timings: ReplicationTimings) -> Self {
        Self {
            configured_address,
            timings,
            candidate_index: 0,
            last_contact_at: None,
            next_attempt_at: Duration::ZERO,
        }
    }

    pub fn get_configured_address(&self) -> &str {
        &self.configured_address
    }

    /// Returns whether the current attempt or connection goes to the configured upstream.
    pub fn is_on_configured_upstream(&self) -> bool {
        self.candidate_index == 0
    }

    pub fn get_next_attempt_time(&self) -> Duration {
        self.next_attempt_at
    }

    /// Starts an attempt and returns its address. `fallbacks` lists the primary first.
    pub fn start_attempt(&mut self, now: Duration, fallbacks: &[Peer]) -> String {
        self.last_contact_at.get_or_insert(now);
        self.next_attempt_at = now + self.timings.reconnect_interval;
        self.candidate_index %= fallbacks.len() + 1;
        match self.candidate_index {
            0 => self.configured_address.clone(),
            distance => fallbacks[fallbacks.len() - distance].address.clone(),
        }
    }

    /// Records that an upstream which accepted the follower has sent a message.
    pub fn record_contact(&mut self, now: Duration) {
        self.last_contact_at = Some(now);
    }

    /// Records the end of an attempt or connection.
    pub fn record_failure(&mut self, now: Duration) {
        let outage = now.saturating_sub(self.last_contact_at.unwrap_or(now));
        if outage >= self.timings.fallback_delay {
            self.candidate_index += 1;
        }
    }

    pub fn select_configured_upstream(&mut self) {
        self.candidate_index = 0;
    }

    pub fn postpone_next_attempt(&mut self, time: Duration) {
        self.next_attempt_at = time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    #[test]
    fn tries_ancestors_nearest_first_after_fallback_delay() {
        let fallbacks = ["primary", "parent"].map(|address| Peer {
            node_id: NodeId(0),
            address: address.to_owned(),
        });
        let mut selector = UpstreamSelector::new("relay".to_owned(), ReplicationTimings::default());
        let addresses = [0, 100, 200, 250, 300, 350].map(|time_ms| {
            let now = Duration::from_millis(time_ms);
            let address = selector.start_attempt(now, &fallbacks);
            selector.record_failure(now);
            address
        });
        assert_eq!(
            addresses,
            ["relay", "relay", "relay", "parent", "primary", "relay"]
        );
    }
}
