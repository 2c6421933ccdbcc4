//! Requests that any serving node can answer. One that is late is also sent to another node.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::{NodeIndex, Router};
use crate::{Command, Result, Value};

/// How often a late read is considered for a further hedge: this, or a share of its age if longer.
const MIN_HEDGE_INTERVAL: Duration = Duration::from_millis(5);
const HEDGE_INTERVAL_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReadPolicy {
    /// How long the command asks the node to wait. It is not late before then.
    pub wait_timeout: Duration,
    /// Whether the node must first answer a probe, and must not be isolated.
    pub needs_current_node: bool,
}

impl Router {
    /// Sends `command` until it succeeds, fails permanently, or the retry timeout expires.
    pub async fn execute_read(
        &self,
        command: &Command,
        policy: ReadPolicy,
    ) -> Result<(Value, NodeIndex)> {
        let mut retries = self.start_retries();
        loop {
            let result = self.execute_hedged_read(command, policy).await;
            let Some(delay) = retries.get_delay(&result) else {
                return result;
            };
            self.monitor
                .start_probes(None, delay.max(MIN_HEDGE_INTERVAL));
            sleep(delay).await;
        }
    }

    pub fn list_read_addresses(&self) -> Vec<String> {
        self.monitor.choose_node(|topology, now| {
            let readers = topology.list_readers(now);
            readers
                .map(|node| topology.get_address(node).to_string())
                .collect()
        })
    }

    /// Returns the first result that is not a transient error, or else the last error.
    async fn execute_hedged_read(
        &self,
        command: &Command,
        policy: ReadPolicy,
    ) -> Result<(Value, NodeIndex)> {
        let (first_node, threshold) = self.monitor.choose_node(|topology, now| {
            let node = topology.choose_reader(now);
            (node, topology.get_lateness_threshold(node))
        });
        let start_attempt =
            |node| async move { (node, self.read_once(node, command, policy).await) };
        let mut first_attempt = pin!(start_attempt(first_node));
        if let Ok((node, result)) =
            timeout(policy.wait_timeout + threshold, &mut first_attempt).await
        {
            return result.map(|reply| (reply, node));
        }
        let late_since = Instant::now();
        let mut attempts = FuturesUnordered::from_iter([Either::Left(first_attempt)]);
        let mut pending_nodes = vec![first_node];
        loop {
            let interval = MIN_HEDGE_INTERVAL.max(late_since.elapsed() / HEDGE_INTERVAL_DIVISOR);
            self.monitor
                .start_probes(Some(&pending_nodes), threshold.max(interval));
            let hedge = (self.monitor.lock_topology()).choose_hedge(&pending_nodes, Instant::now());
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
            if pending_nodes.is_empty() || !result.as_ref().is_err_and(|error| error.is_transient())
            {
                return result.map(|reply| (reply, node));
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
            if policy.needs_current_node {
                self.monitor.probe_node(node).await;
                self.monitor.lock_topology().check_isolation(node)?;
            }
            let open = self.get_eligible_connection(node).await?;
            self.send_request(&open.connection, command).await
        };
        let result = read.await;
        if result.as_ref().is_err_and(|error| error.is_transient()) {
            (self.monitor.lock_topology()).record_failed_read(node, Instant::now());
        }
        result
    }
}
