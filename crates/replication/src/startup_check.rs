//! The wait of a starting primary for the positions of its followers.
//!
//! A primary cannot tell from its own disk that the disk was rolled back. A follower that holds
//! later frames can, and must get the chance to say so before the primary accepts a commit.
//!
//! A promoted node that restarts with a new `--follow` value cannot tell either whether its peers
//! have moved or the operator points it at its successor. It asks that node for its term.

use std::time::Duration;

use crate::{NodeId, Peer};

#[derive(Debug)]
pub(crate) struct StartupCheck {
    unreported: Vec<Peer>,
    /// The address of the new upstream, until that node has answered.
    new_upstream: Option<String>,
    deadline: Option<Duration>,
}

impl StartupCheck {
    /// Waits for `new_upstream`, and for all of `followers` or until `deadline` if there is one.
    pub fn new(
        followers: Vec<Peer>,
        new_upstream: Option<String>,
        deadline: Option<Duration>,
    ) -> Self {
        Self {
            unreported: followers,
            new_upstream,
            deadline,
        }
    }

    /// Records that the follower holds no frame that the primary lacks.
    pub fn record_report(&mut self, node_id: NodeId) {
        self.unreported.retain(|peer| peer.node_id != node_id);
    }

    /// Records that the new upstream knows no other primary of this term or a later one.
    pub fn record_upstream_report(&mut self) {
        self.new_upstream = None;
    }

    pub fn has_passed(&self, now: Duration) -> bool {
        self.new_upstream.is_none()
            && (self.unreported.is_empty() || self.deadline.is_some_and(|deadline| now >= deadline))
    }

    pub fn describe_wait(&self) -> String {
        if let Some(address) = &self.new_upstream {
            return format!(
                "waiting for the term of --follow {address}, as this node was the primary when it \
                 stopped; start that node, or restart this one without --follow if it has no successor"
            );
        }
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
