//! Requests that need the primary.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::{NodeConnection, NodeIndex, Router};
use crate::{Command, Error, ErrorCode, Lsn, Result, Value};

/// The age above which the primary's last known LSN is refreshed before a commit.
const MAX_PRIMARY_LSN_AGE: Duration = Duration::from_secs(1);

/// The result of all attempts of a request.
pub(crate) struct Outcome<T> {
    /// The reply, or the last error.
    pub result: Result<T>,
    /// The node of the last attempt.
    pub node: NodeIndex,
    /// Whether an attempt that failed may have taken effect, or may still do so.
    pub is_ambiguous: bool,
}

/// Returns whether the connection leads to a node that takes no writes, although its address may
/// lead to one that does.
fn is_misdirected(error: &Error) -> bool {
    matches!(
        error.get_code(),
        Some(ErrorCode::ReadOnly | ErrorCode::Loading | ErrorCode::Diverged)
    )
}

impl Router {
    /// Sends `command` until it succeeds, fails permanently, or the retry timeout expires.
    pub async fn execute_on_primary(&self, command: &Command) -> Outcome<Value> {
        self.retry_on_primary(|node| async move {
            let open = self
                .until_replaced(node, None, self.get_eligible_connection(node))
                .await?;
            let reply = open.connection.execute_command(command);
            let result = self.wait_for_primary_reply(node, &open, reply).await;
            if result.as_ref().is_err_and(is_misdirected) {
                self.remove_connection(node, &open);
            }
            result
        })
        .await
    }

    /// Returns a node that has answered a new probe as the serving primary of the highest term.
    pub async fn find_primary(&self) -> Result<NodeIndex> {
        let start_time = Instant::now();
        let outcome = self.retry_on_primary(|node| async move {
            let probe = async {
                // The search after a failed attempt may just have found this node.
                if !(self.monitor.lock_topology()).is_confirmed_since(node, start_time) {
                    self.monitor.probe_node(node).await;
                }
                self.monitor.lock_topology().check_primary(node)
            };
            self.until_replaced(node, None, probe).await.map(|()| node)
        });
        outcome.await.result
    }

    /// Returns a recent LSN that is below that of every commit which is sent from now on.
    pub async fn get_recent_primary_lsn(&self) -> Result<Lsn> {
        let get_lsn = || self.monitor.lock_topology().get_primary_lsn();
        match get_lsn() {
            Some((lsn, time)) if time.elapsed() < MAX_PRIMARY_LSN_AGE => Ok(lsn),
            _ => {
                Box::pin(self.find_primary()).await?;
                Ok(get_lsn().expect("a serving primary has answered").0)
            }
        }
    }

    pub fn record_commit(&self, lsn: Lsn) {
        (self.monitor.lock_topology()).record_commit(lsn, Instant::now());
    }

    /// Waits for `reply` from `node` for at most the request timeout. If the node is replaced
    /// meanwhile, its reply is void: an asynchronous primary acknowledges commits until it learns that.
    pub async fn wait_for_primary_reply<T>(
        &self,
        node: NodeIndex,
        NodeConnection { connection, status }: &NodeConnection,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let reply = connection.wait_with_timeout(self.get_options().request_timeout, reply);
        let result = self.until_replaced(node, Some(status.run_id), reply).await;
        let term_check = self.monitor.lock_topology().check_connection(node, status);
        match term_check.and(result) {
            Err(Error::Ineligible { reason, .. }) => {
                Err(connection.close(io::Error::other(reason)))
            }
            result => result,
        }
    }

    async fn until_replaced<T>(
        &self,
        node: NodeIndex,
        run_id: Option<u64>,
        operation: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            result = operation => result,
            successor = self.monitor.wait_for_successor(node, run_id) => Err(Error::Ineligible {
                address: self.get_address(node),
                reason: format!("{} has become the primary", self.get_address(successor)),
            }),
        }
    }

    async fn retry_on_primary<T, F>(&self, attempt: impl Fn(NodeIndex) -> F) -> Outcome<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut retries = self.start_retries();
        let mut is_ambiguous = false;
        loop {
            let node = self
                .monitor
                .choose_node(|topology, _| topology.choose_primary());
            let result = (attempt(node).await).map_err(|error| self.convert_refusal(node, error));
            if let Err(error) = &result {
                is_ambiguous |= error.is_ambiguous();
                if error.is_transient() && error.get_code() != Some(ErrorCode::TryAgain) {
                    (self.monitor).update_topology(|topology| topology.record_failed_write(node));
                }
            }
            let Some(delay) = retries.get_delay(&result) else {
                return Outcome {
                    result,
                    node,
                    is_ambiguous,
                };
            };
            drop(result);
            let search = Box::pin(self.monitor.search_primary(node, retries.start_time));
            let _ = timeout(delay, search).await;
        }
    }
}
