//! Finds the commits between the launch of `tail` and the first answer of a node.
//!
//! Only their times tell them from earlier ones. The search can only move the start back, and by
//! no more commits than the delay explains, so a wrong clock costs at most some earlier lines.

use std::time::{Duration, Instant, SystemTime};

use tokio::time::timeout;
use waybill_client::{Client, Error, ErrorCode, FeedTransaction, Lsn, Result};

use super::CATCH_UP_TIMEOUT;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct StartSearch {
    launch_time: SystemTime,
    launch_instant: Instant,
    /// The primary's time from which commits count as later than the launch.
    min_commit_time: Option<SystemTime>,
}

impl StartSearch {
    /// Takes the current time for that of the launch.
    pub fn new() -> Self {
        Self {
            launch_time: SystemTime::now(),
            launch_instant: Instant::now(),
            min_commit_time: None,
        }
    }

    /// Returns the LSN before the first commit since the launch, or `end_lsn` if that is lower.
    pub async fn find_start_lsn(
        mut self,
        client: &Client,
        first_retained_lsn: Lsn,
        end_lsn: Lsn,
    ) -> Lsn {
        let mut start_lsn = end_lsn;
        let search = async {
            // The start is in `low..=high`. Steps double until one has passed it.
            let (mut low, mut high, mut step) = (first_retained_lsn.saturating_sub(1), end_lsn, 1);
            while low < high {
                let lsn = high.saturating_sub(step).max(low.midpoint(high));
                match read_next_commit(client, lsn, end_lsn).await {
                    Ok(None) => high = lsn,
                    Ok(Some(commit)) if self.is_after_launch(&commit) => {
                        (high, start_lsn) = (lsn, commit.lsn - 1);
                    }
                    Ok(Some(_)) => low = lsn + 1,
                    Err(error) => {
                        if error.get_code() != Some(ErrorCode::Truncated) {
                            tracing::warn!("cannot search the log after LSN {lsn}: {error}");
                        }
                        low = lsn + 1;
                    }
                }
                step = step.saturating_mul(2);
            }
        };
        if timeout(SEARCH_TIMEOUT, search).await.is_err() {
            tracing::warn!("cannot search the log for the commits since the launch");
        }
        start_lsn
    }

    fn is_after_launch(&mut self, commit: &FeedTransaction) -> bool {
        // The first call has one of the last commits.
        let min_time = (commit.time - self.launch_instant.elapsed()).max(self.launch_time);
        commit.time >= *self.min_commit_time.get_or_insert(min_time)
    }
}

/// Returns the first commit after `lsn`, unless that follows `end_lsn`.
async fn read_next_commit(
    client: &Client,
    mut lsn: Lsn,
    end_lsn: Lsn,
) -> Result<Option<FeedTransaction>> {
    let mut feed = client.open_feed(lsn);
    while (feed.get_cursor().parse::<Lsn>()).is_ok_and(|cursor| cursor < end_lsn) {
        let page = match feed.read_encoded_page(CATCH_UP_TIMEOUT).await {
            Err(Error::Server(error)) => {
                // `lsn` may lie in a jump.
                let next_lsn = error.get_lsn_after_discarded().filter(|&next| next > lsn);
                lsn = next_lsn.ok_or(Error::Server(error))?;
                feed = client.open_feed(lsn);
                continue;
            }
            result => result?,
        };
        if let Some(commit) = page.decode_transactions().next().transpose()? {
            return Ok(Some(commit).filter(|commit| commit.lsn <= end_lsn));
        }
    }
    Ok(None)
}
