//! Drives each [`TableRepair`] with connections, timers and blocking threads.

mod peers;

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use waybill_engine::{Database, RepairError, TableRepair};
use waybill_net::Connector;
use waybill_wal::Lsn;

use self::peers::{RepairPeer, connect_to_peers};
use crate::context::ServerContext;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An attempt that reaches its LSN costs a checkpoint.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);
/// An attempt ends once replay has stood still before its LSN for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The checkpoint, and a step of a merge below the boundary.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(120);
/// Each keeps a view during the attempt.
const MAX_PEER_COUNT: usize = 3;

/// Repairs the damaged table files of the node's current database.
pub async fn repair_tables(context: &ServerContext, connector: &Connector) -> Infallible {
    let mut failure_count: u32 = 0;
    loop {
        sleep((POLL_INTERVAL * (1 << failure_count.min(16))).min(MAX_RETRY_DELAY)).await;
        let database = (context.node.get_database()).filter(|database| {
            !context.settings.get_options().no_repair
                && database.get_repair_statistics().damaged_file_count > 0
        });
        let result = match database {
            Some(database) => {
                let attempt = Attempt {
                    context,
                    connector,
                    database,
                    failure_count,
                };
                attempt.run().await
            }
            None => Ok(()),
        };
        let failure = result.err().map(|error| format!("{error:#}"));
        failure_count = failure
            .as_ref()
            .map_or(0, |_| failure_count.saturating_add(1));
        // Under load, the first attempts can miss their LSN.
        if let Some(error) = failure.as_ref().filter(|_| failure_count.is_power_of_two()) {
            tracing::warn!(error, failure_count, "cannot repair a table file yet");
        }
        *context.repair_failure.lock() = failure;
    }
}

struct Attempt<'a> {
    context: &'a ServerContext,
    connector: &'a Connector,
    database: Arc<Database>,
    /// The consecutive failures before it.
    failure_count: u32,
}

impl Attempt<'_> {
    async fn run(&self) -> Result<()> {
        let database = self.database.clone();
        let Some(repair) = spawn_blocking(move || database.begin_table_repair()).await?? else {
            drop(self.database.request_checkpoint());
            bail!("the damaged file is not part of a checkpoint yet");
        };
        let mut peers = Vec::new();
        let result = self.repair_files(repair, &mut peers).await;
        join_all(peers.into_iter().map(RepairPeer::close)).await;
        result
    }

    async fn repair_files(&self, repair: TableRepair, peers: &mut Vec<RepairPeer>) -> Result<()> {
        let mut lsn = None;
        if repair.needs_peer() {
            *peers = self.choose_peers().await?;
            let chosen_lsn = *lsn.insert(self.choose_lsn(peers).await);
            join_all(peers.iter_mut().map(|peer| peer.request_view(chosen_lsn))).await;
        }
        let (repair, result) = run_step(repair, move |repair| repair.request_lsn(lsn)).await?;
        result?;
        let mut repair = self.wait_until_ready(repair, lsn.unwrap_or(0)).await?;
        // Those since the last reply. A peer that is damaged at one key can have the later ones.
        let mut failures = Vec::new();
        while let Some(request) = repair.get_request() {
            ensure!(
                failures.len() < peers.len(),
                "no peer has the lost rows: {}",
                failures.join("; ")
            );
            let result = match peers[0].fetch_reply(&request).await {
                Ok((position, reply)) => {
                    let accept =
                        move |repair: &mut TableRepair| repair.accept_reply(position, &reply);
                    let result;
                    (repair, result) = run_step(repair, accept).await?;
                    if let Err(RepairError::Storage(error)) = result {
                        return Err(error.into());
                    }
                    result.map_err(Into::into)
                }
                Err(error) => Err(error),
            };
            match result {
                Ok(()) => failures.clear(),
                Err(error) => {
                    failures.push(format!("{}: {error:#}", peers[0].get_address()));
                    peers.rotate_left(1);
                }
            }
        }
        Ok(spawn_blocking(move || repair.install()).await??)
    }

    /// Prefers the most advanced peers. Later attempts begin with others.
    async fn choose_peers(&self) -> Result<Vec<RepairPeer>> {
        let status = self.context.node.get_status();
        let (mut peers, failures) = connect_to_peers(&status, self.connector).await;
        if peers.is_empty() {
            bail!(
                ["no other node is serving".to_owned()]
                    .into_iter()
                    .chain(failures)
                    .collect::<Vec<_>>()
                    .join("; ")
            );
        }
        peers.sort_by_key(|peer| Reverse(peer.applied_lsn));
        let first_index = self.failure_count as usize % peers.len();
        peers.rotate_left(first_index);
        peers.truncate(MAX_PEER_COUNT);
        Ok(peers)
    }

    /// Returns the LSN of idle nodes, or one that busy nodes reach soon after they are told of it.
    async fn choose_lsn(&self, peers: &mut [RepairPeer]) -> Lsn {
        let mut lsns = [0; 3];
        let delays = [Duration::ZERO, POLL_INTERVAL, POLL_INTERVAL];
        for (lsn, delay) in lsns.iter_mut().zip(delays) {
            sleep(delay).await;
            join_all(peers.iter_mut().map(RepairPeer::sample_lsn)).await;
            let peer_lsns = peers.iter().map(|peer| peer.applied_lsn);
            *lsn = peer_lsns.fold(self.database.get_applied_lsn(), Lsn::max);
        }
        extrapolate_lsn(lsns, 2 << (self.failure_count % 4))
    }

    async fn wait_until_ready(&self, mut repair: TableRepair, lsn: Lsn) -> Result<TableRepair> {
        let start_time = Instant::now();
        let (mut applied_lsn, mut progress_time) = (0, start_time);
        loop {
            let is_ready;
            (repair, is_ready) = run_step(repair, TableRepair::poll_readiness).await?;
            if is_ready? {
                return Ok(repair);
            }
            self.context.check_database_is_current(&self.database)?;
            if applied_lsn < lsn && applied_lsn < self.database.get_applied_lsn() {
                (applied_lsn, progress_time) = (self.database.get_applied_lsn(), Instant::now());
            }
            ensure!(
                applied_lsn >= lsn || progress_time.elapsed() < STALL_TIMEOUT,
                "replay has stopped at LSN {applied_lsn}, before the LSN {lsn} of the repair"
            );
            ensure!(
                start_time.elapsed() < CHECKPOINT_TIMEOUT,
                "no checkpoint has reached LSN {lsn} within {CHECKPOINT_TIMEOUT:?}"
            );
            sleep(READINESS_POLL_INTERVAL).await;
        }
    }
}

/// Returns the LSN that is expected `interval_count` intervals after the last of the equidistant
/// `samples`. The smaller increase counts, because the other can contain the gap of an election.
fn extrapolate_lsn(samples: [Lsn; 3], interval_count: u64) -> Lsn {
    let [first, second, third] = samples;
    let increase = (second.saturating_sub(first)).min(third.saturating_sub(second));
    third.saturating_add(increase.saturating_mul(interval_count))
}

/// Runs `step` on a blocking thread.
async fn run_step<T: Send + 'static>(
    mut repair: TableRepair,
    step: impl FnOnce(&mut TableRepair) -> T + Send + 'static,
) -> Result<(TableRepair, T)> {
    let task = spawn_blocking(move || {
        let output = step(&mut repair);
        (repair, output)
    });
    Ok(task.await?)
}

#[cfg(test)]
mod tests {
    use super::extrapolate_lsn;

    #[test]
    fn gap_of_an_election_is_not_extrapolated() {
        let gap = 1 << 24;
        assert_eq!(extrapolate_lsn([100, 110, 120], 2), 140);
        assert_eq!(extrapolate_lsn([100, 110, gap + 120], 2), gap + 140);
        assert_eq!(extrapolate_lsn([100, gap + 110, gap + 120], 2), gap + 140);
        assert_eq!(extrapolate_lsn([100, 100, 100], 2), 100);
    }
}
