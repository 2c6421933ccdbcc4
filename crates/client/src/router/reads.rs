//! Requests that any serving node can answer. One that is late is also sent to another node.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::{NodeIndex, Router};
use crate::{Command, Error, ErrorCode, Lsn, Result, Value};

/// How often a late read is considered for a further hedge: this, or a share of its age if longer.
const MIN_HEDGE_INTERVAL: Duration = Duration::from_millis(5);
const HEDGE_INTERVAL_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadPolicy {
    /// How long the command asks the node to wait. It is not late before then.
    pub wait_timeout: Duration,
    /// Whether the node must first answer a probe, and must not be isolated.
    pub needs_current_node: bool,
    /// An LSN that the node must have reported in `INFO`.
    pub min_applied_lsn: Lsn,
    /// The LSN for which the command waits.
    pub min_lsn: Lsn,
}

/// Returns whether `error` is permanent, but describes only the node that has sent it.
fn is_node_error(error: &Error) -> bool {
    use ErrorCode::{Corrupt, NoAuth, NoPermission, Truncated, WrongPassword};
    matches!(
        error.get_code(),
        Some(Corrupt | Truncated | NoAuth | WrongPassword | NoPermission)
    )
}

impl Router {
    /// Sends `command` until it succeeds, fails permanently, or the retry timeout expires.
    /// The error of one node is final once every node has sent one, or at that timeout.
    pub async fn execute_read(
        &self,
        command: &Command,
        policy: ReadPolicy,
    ) -> Result<(Value, NodeIndex)> {
        let mut retries = self.start_retries();
        let (mut failed_nodes, mut first_error, mut prefers_primary) = (Vec::new(), None, false);
        loop {
            let read = self.execute_hedged_read(command, policy, &failed_nodes, prefers_primary);
            let (node, mut error) = match read.await {
                (node, Ok(reply)) => return Ok((reply, node)),
                (node, Err(error)) => (node, error),
            };
            if command.is_reducible && error.is_reply_too_large() {
                return Err(error);
            }
            prefers_primary = matches!(&error, Error::Server(reply) if reply.is_caused_by_lag());
            if is_node_error(&error) {
                if let Error::Server(reply) = &mut error {
                    reply.message += &format!(" (node {})", self.get_address(node));
                }
                failed_nodes.push(node);
                let error = first_error.get_or_insert(error);
                let mut topology = self.monitor.lock_topology();
                topology.add_named_primary();
                if failed_nodes.len() == topology.get_node_count() {
                    return Err(error.clone());
                }
                continue;
            }
            let is_transient = error.is_transient();
            let result = Err(error);
            let Some(delay) = retries.get_delay(&result) else {
                return first_error.filter(|_| is_transient).map_or(result, Err);
            };
            self.monitor
                .start_probes(None, delay.max(MIN_HEDGE_INTERVAL));
            sleep(delay).await;
        }
    }

    /// Returns the highest LSN that the nodes have reported, without a request.
    pub fn get_highest_lsn(&self) -> Option<Lsn> {
        self.monitor.lock_topology().get_highest_lsn()
    }

    pub fn get_lateness_threshold(&self, node: NodeIndex) -> Duration {
        self.monitor.lock_topology().get_lateness_threshold(node)
    }

    pub fn list_read_addresses(&self) -> Vec<String> {
        self.monitor.choose_node(|topology, now| {
            let readers = topology.list_readers(now);
            readers
                .map(|node| topology.get_address(node).to_string())
                .collect()
        })
    }

    /// Returns the first result that holds for all nodes, or else the last error, and its node.
    async fn execute_hedged_read(
        &self,
        command: &Command,
        policy: ReadPolicy,
        excluded: &[NodeIndex],
        prefers_primary: bool,
    ) -> (NodeIndex, Result<Value>) {
        let (first_node, threshold) = self.monitor.choose_node(|topology, now| {
            let reader = topology.choose_reader(excluded, now);
            let primary = (prefers_primary || topology.is_far_behind(reader, policy.min_lsn))
                .then(|| topology.choose_primary_reader(now));
            let primary = primary.flatten().filter(|node| !excluded.contains(node));
            let node = primary.unwrap_or(reader);
            (node, topology.get_lateness_threshold(node))
        });
        let start_attempt =
            |node| async move { (node, self.read_once(node, command, policy).await) };
        let mut first_attempt = pin!(start_attempt(first_node));
        if let Ok(outcome) = timeout(policy.wait_timeout + threshold, &mut first_attempt).await {
            return outcome;
        }
        let late_since = Instant::now();
        let mut attempts = FuturesUnordered::from_iter([Either::Left(first_attempt)]);
        let (mut pending_nodes, mut excluded) = (vec![first_node], excluded.to_vec());
        loop {
            let interval = MIN_HEDGE_INTERVAL.max(late_since.elapsed() / HEDGE_INTERVAL_DIVISOR);
            self.monitor
                .start_probes(Some(&pending_nodes), threshold.max(interval));
            let hedge = (self.monitor.lock_topology()).choose_hedge(
                &pending_nodes,
                &excluded,
                Instant::now(),
            );
            let mut delay = interval;
            if let Some(node) = hedge {
                attempts.push(Either::Right(start_attempt(node)));
                pending_nodes.push(node);
                delay = policy.wait_timeout + threshold;
            }
            let Ok(Some((node, result))) = timeout(delay, attempts.next()).await else {
                continue;
            };
            pending_nodes.retain(|&pending| pending != node);
            if result.is_ok() && pending_nodes.contains(&first_node) {
                (self.monitor.lock_topology()).record_slow_read(first_node, Instant::now());
            }
            match &result {
                _ if pending_nodes.is_empty() => return (node, result),
                Err(error) if is_node_error(error) => excluded.push(node),
                Err(Error::Server(reply)) if reply.is_caused_by_lag() => excluded.push(node),
                Err(error) if error.is_transient() => {}
                _ => return (node, result),
            }
        }
    }

    async fn read_once(
        &self,
        node: NodeIndex,
        command: &Command,
        policy: ReadPolicy,
    ) -> Result<Value> {
        let read = async {
            let mut probed_run_id = None;
            if policy.needs_current_node {
                probed_run_id = Some(self.monitor.probe_current_node(node).await?.run_id);
            } else if policy.min_applied_lsn > 0 {
                self.monitor.probe_node(node).await;
            }
            let open = self.get_eligible_connection(node).await?;
            let remove_connection = |_: &Error| self.remove_connection(node, &open);
            if probed_run_id.is_some_and(|run_id| run_id != open.status.run_id) {
                let check = Box::pin(self.monitor.check_isolation(node, &open));
                check.await.inspect_err(remove_connection)?;
            }
            if policy.min_applied_lsn > 0 {
                let check = (self.monitor.lock_topology()).check_applied_lsn(
                    node,
                    &open.status,
                    policy.min_applied_lsn,
                );
                check.inspect_err(remove_connection)?;
            }
            open.connection.execute_command(command).await
        };
        let result = (read.await).map_err(|error| self.convert_refusal(node, error));
        match &result {
            Err(Error::Server(reply)) if reply.is_caused_by_overload() => {
                (self.monitor.lock_topology()).record_overload(node, Instant::now());
            }
            Err(error) if error.is_transient() => {
                (self.monitor.lock_topology()).record_failed_read(node, Instant::now());
            }
            _ => {}
        }
        result
    }
}
