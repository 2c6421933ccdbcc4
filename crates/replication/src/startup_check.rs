//! The wait of a starting primary for the positions of its followers.
//!
//! A primary cannot tell from its own disk that the disk was rolled back. A follower that holds
//! later frames can, and must get the chance to say so before the primary accepts a commit.

use std::time::Duration;

use crate::{NodeId, Peer};

#[derive(Debug)]
pub(crate) struct StartupCheck {
    unreported: Vec<Peer>,
    deadline: Option<Duration>,
}

impl StartupCheck {
    /// Waits for all of `followers`, or until `deadline` if there is one.
    pub fn new(followers: Vec<Peer>, deadline: Option<Duration>) -> Self {
        Self {
            unreported: followers,
            deadline,
        }
    }

    /// Records that the follower holds no frame that the primary lacks.
    pub fn record_report(&mut self, node_id: NodeId) {
        self.unreported.retain(|peer| peer.node_id != node_id);
    }

    pub fn has_passed(&self, now: Duration) -> bool {
        self.unreported.is_empty() || self.deadline.is_some_and(|deadline| now >= deadline)
    }

    pub fn describe_wait(&self) -> String {
        let addresses: Vec<&str> = self.unreported.iter().map(|peer| &*peer.address).collect();
        let advice = match self.deadline {
            Some(_) => "",
            None => {
                "; the data directory may be outdated, so there is no timeout unless \
                 --trust-copied-directory is passed"
            }
        };
        format!(
            "waiting for the positions of followers {}{advice}",
            addresses.join(", ")
        )
    }
}
