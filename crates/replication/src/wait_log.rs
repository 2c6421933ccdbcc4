//! Logs for whom a node waits, once the wait is longer than an ordinary restart or failover.

use std::time::Duration;

use crate::NodeState;

#[derive(Default)]
pub(crate) struct WaitLog {
    next_check_at: Duration,
    /// The progress at the last check.
    progress: Option<String>,
    is_logged: bool,
}

impl WaitLog {
    /// Logs the progress of `node` if it is the same as an election timeout ago.
    pub fn poll(&mut self, now: Duration, node: &NodeState) {
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + node.options.timings.election_timeout;
        let progress = (node.get_shared().get_wait(&node.options)).map(|wait| wait.message);
        if progress != self.progress {
            self.progress = progress;
            self.is_logged = false;
        } else if let (Some(progress), false) = (&progress, self.is_logged) {
            tracing::warn!("{progress}");
            self.is_logged = true;
        }
    }
}
