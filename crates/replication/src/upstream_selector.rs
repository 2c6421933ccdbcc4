//! Chooses the address of a follower's next connection attempt.
//!
//! The configured upstream is preferred. While it is unavailable, its ancestors are tried too,
//! nearest first. An ancestor never follows its descendant, so a move creates no cycle.

use std::time::Duration;

use crate::{Peer, ReplicationTimings};

/// Where a follower should get its frames.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Target {
    /// The configured upstream, or the primary that has replaced it.
    Preferred(String),
    /// A node with a more advanced log, for a promotion or while there is no primary.
    Temporary(String),
}

impl Target {
    pub fn get_address(&self) -> &str {
        let (Self::Preferred(address) | Self::Temporary(address)) = self;
        address
    }
}

#[derive(Debug)]
pub(crate) struct UpstreamSelector {
    target: Option<Target>,
    timings: ReplicationTimings,
    /// 0 is the target, 1 its upstream, and so on.
    candidate_index: usize,
    /// When the last accepted connection was last alive; `None` before the first attempt.
    last_contact_at: Option<Duration>,
    next_attempt_at: Duration,
}

impl UpstreamSelector {
    pub fn new(timings: ReplicationTimings) -> Self {
        Self {
            target: None,
            timings,
            candidate_index: 0,
            last_contact_at: None,
            next_attempt_at: Duration::ZERO,
        }
    }

    pub fn get_target(&self) -> Option<&Target> {
        self.target.as_ref()
    }

    /// Makes `target` the address of an attempt at `now`.
    pub fn set_target(&mut self, now: Duration, target: Option<Target>) {
        *self = Self {
            target,
            next_attempt_at: now,
            ..Self::new(self.timings)
        };
    }

    /// Returns whether the current attempt or connection goes to the preferred upstream.
    pub fn is_on_preferred_upstream(&self) -> bool {
        self.candidate_index == 0 && matches!(self.target, Some(Target::Preferred(_)))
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
            0 => self
                .target
                .as_ref()
                .expect("a target is set")
                .get_address()
                .to_owned(),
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
        if outage >= self.timings.fallback_delay
            && matches!(self.target, Some(Target::Preferred(_)))
        {
            self.candidate_index += 1;
        }
    }

    pub fn set_next_attempt_time(&mut self, time: Duration) {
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
        let mut selector = UpstreamSelector::new(ReplicationTimings::default());
        selector.set_target(Duration::ZERO, Some(Target::Preferred("relay".to_owned())));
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
