//! Obtains the digests of several nodes at one LSN, whether or not commits are arriving.
//!
//! A node can hash only its current state or a future one. So idle nodes are asked for their
//! current state, and busy nodes for an LSN slightly ahead of the most advanced of them. Either
//! guess can turn out wrong, and is then repeated.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use tokio::time::sleep;
use waybill_client::{Command, Connection, Connector, ErrorCode, Lsn};

use crate::request::fetch_info;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The digests of several nodes at one LSN.
pub struct Digests {
    pub lsn: Lsn,
    /// One digest, or the id of one snapshot, per address.
    pub values: Vec<String>,
}

impl Digests {
    pub fn are_equal(&self) -> bool {
        self.values.windows(2).all(|pair| pair[0] == pair[1])
    }
}

#[derive(Clone, Copy)]
enum Request {
    Digest,
    Snapshot,
}

enum Attempt {
    Complete(Digests),
    Repeat { reason: String },
}

/// Returns the digests of the nodes at `addresses`. No new attempt starts after `retry_timeout`;
/// hashing itself takes as long as reading all data does.
pub async fn collect_digests(
    addresses: &[String],
    connector: &Connector,
    retry_timeout: Duration,
) -> Result<Digests> {
    collect_replies(addresses, connector, retry_timeout, Request::Digest).await
}

/// As [`collect_digests`], but opens a snapshot on each node.
pub async fn open_snapshots(
    addresses: &[String],
    connector: &Connector,
    retry_timeout: Duration,
) -> Result<Digests> {
    collect_replies(addresses, connector, retry_timeout, Request::Snapshot).await
}

async fn collect_replies(
    addresses: &[String],
    connector: &Connector,
    retry_timeout: Duration,
    request: Request,
) -> Result<Digests> {
    let start = Instant::now();
    let mut lead_factor = 2;
    loop {
        match attempt_collection(addresses, connector, request, lead_factor, retry_timeout).await? {
            Attempt::Complete(digests) => return Ok(digests),
            Attempt::Repeat { reason } if start.elapsed() > retry_timeout => {
                bail!("found no common LSN within {retry_timeout:?}: {reason}")
            }
            Attempt::Repeat { .. } => lead_factor = (2 * lead_factor).min(16),
        }
    }
}

/// Busy nodes are asked for the LSN that they reach in `lead_factor` sample intervals.
async fn attempt_collection(
    addresses: &[String],
    connector: &Connector,
    request: Request,
    lead_factor: u32,
    catch_up_timeout: Duration,
) -> Result<Attempt> {
    let get_highest = |lsns: &[Lsn]| lsns.iter().copied().max().unwrap_or(0);
    let initial_lsn = get_highest(&fetch_applied_lsns(addresses, connector).await?);
    sleep(SAMPLE_INTERVAL).await;
    let lsns = fetch_applied_lsns(addresses, connector).await?;
    let highest_lsn = get_highest(&lsns);
    if highest_lsn <= initial_lsn {
        if lsns.iter().any(|&lsn| lsn != highest_lsn) {
            let reason = format!("the nodes have applied LSNs {lsns:?}");
            return Ok(Attempt::Repeat { reason });
        }
        let lsn = matches!(request, Request::Snapshot).then_some(highest_lsn);
        return request_digests(addresses, connector, request, lsn).await;
    }

    let target_lsn = highest_lsn + (highest_lsn - initial_lsn) * Lsn::from(lead_factor);
    let wait_for_stall = async {
        sleep(4 * lead_factor * SAMPLE_INTERVAL).await;
        let mut lsns = fetch_applied_lsns(addresses, connector).await?;
        if get_highest(&lsns) >= target_lsn {
            sleep(catch_up_timeout).await;
            lsns = fetch_applied_lsns(addresses, connector).await?;
        }
        if lsns.iter().all(|&lsn| lsn >= target_lsn) {
            std::future::pending::<()>().await;
        }
        let reason = format!("the nodes have applied LSNs {lsns:?}, expected {target_lsn}");
        Ok(Attempt::Repeat { reason })
    };
    tokio::select! {
        attempt = request_digests(addresses, connector, request, Some(target_lsn)) => attempt,
        attempt = wait_for_stall => attempt,
    }
}

async fn fetch_applied_lsns(addresses: &[String], connector: &Connector) -> Result<Vec<Lsn>> {
    let fetch_applied_lsn = async |address: &String| {
        let info = fetch_info(address, connector).await?;
        let lsn = info.get_u64("applied_lsn");
        let state = info.get("state").unwrap_or_default();
        lsn.with_context(|| format!("{address} has no applied LSN in state {state}"))
    };
    try_join_all(addresses.iter().map(fetch_applied_lsn)).await
}

async fn request_digests(
    addresses: &[String],
    connector: &Connector,
    request: Request,
    target_lsn: Option<Lsn>,
) -> Result<Attempt> {
    let mut command = Command::new(match request {
        Request::Digest => "DB.DIGEST",
        Request::Snapshot => "DB.PIN",
    });
    if let Some(lsn) = target_lsn {
        if let Request::Digest = request {
            command.add("AT");
        }
        command.add_integer(lsn);
    }
    let request_digest = async |address: &String| -> waybill_client::Result<_> {
        let connection = Connection::connect_with(address, connector).await?;
        let reply = connection.execute_command(&command).await?;
        Ok(match request {
            Request::Digest => {
                let [lsn, digest] = reply.into_tuple()?;
                (lsn.into_u64()?, digest.into_string()?)
            }
            Request::Snapshot => {
                let [lsn, snapshot_id, _] = reply.into_tuple()?;
                (lsn.into_u64()?, snapshot_id.into_u64()?.to_string())
            }
        })
    };
    let replies = join_all(addresses.iter().map(request_digest)).await;

    let (mut lsns, mut values) = (Vec::new(), Vec::new());
    for (address, reply) in addresses.iter().zip(replies) {
        match reply {
            Ok((lsn, value)) => {
                lsns.push(lsn);
                values.push(value);
            }
            // `ERR` means that the node has already passed `target_lsn`.
            Err(error) if error.is_transient() || error.get_code() == Some(ErrorCode::Invalid) => {
                let reason = format!("{address}: {error}");
                return Ok(Attempt::Repeat { reason });
            }
            Err(error) => return Err(anyhow!(error).context(format!("{address} has no digest"))),
        }
    }
    ensure!(!lsns.is_empty(), "no node was selected");
    if lsns.iter().any(|&lsn| lsn != lsns[0]) {
        let reason = format!("the digests are of LSNs {lsns:?}");
        return Ok(Attempt::Repeat { reason });
    }
    let lsn = lsns[0];
    Ok(Attempt::Complete(Digests { lsn, values }))
}
