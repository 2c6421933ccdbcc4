//! Finds the commits between the launch of `tail` and the first answer of a node.
//!
//! Only their times tell them from earlier ones. The search can only move the start back, and by
//! no more commits than the delay explains, so a wrong clock costs at most some earlier lines.

use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant, SystemTime};

use anyhow::ensure;
use futures_util::future::join_all;
use tokio::time::timeout;
use waybill_client::{Client, Error, ErrorCode, FeedTransaction, Info, Lsn, Result};

use super::CATCH_UP_TIMEOUT;
use crate::freshness::InitialState;
use crate::request::fetch_timed_info;

const SEARCH_TIMEOUT: Duration = Duration::from_secs(10);

type Period = RangeInclusive<SystemTime>;

pub struct StartSearch {
    launch_time: SystemTime,
    launch_instant: Instant,
    /// The time since the launch on the primary's clock, if the local one is ahead of that.
    primary_period: Option<Period>,
    /// The time of the last commits, minus the time since the launch.
    min_commit_time: Option<SystemTime>,
}

impl StartSearch {
    /// Takes the current time for that of the launch.
    pub fn new() -> Self {
        Self {
            launch_time: SystemTime::now(),
            launch_instant: Instant::now(),
            primary_period: None,
            min_commit_time: None,
        }
    }

    /// Returns the LSN before the first commit since the launch, or `end_lsn` if that is lower.
    /// Fails if such a commit is truncated.
    pub async fn find_start_lsn(
        mut self,
        client: &Client,
        state: &InitialState,
        end_lsn: Lsn,
    ) -> anyhow::Result<Lsn> {
        let period = self.measure_primary_period(state).await;
        let (start_lsn, is_exact) =
            (self.search_log(client, state.first_retained_lsn, end_lsn)).await;
        if !is_exact {
            (self.check_truncated_commits(state, start_lsn, period)).await?;
        }
        Ok(start_lsn)
    }

    /// Sets `primary_period`. Returns the period in which a truncated commit is an error, unless no
    /// node reports the primary's time. Commits with later times precede a step of that clock.
    async fn measure_primary_period(&mut self, state: &InitialState) -> Option<Period> {
        // The answers of the discovery may have been delayed for seconds, in either direction.
        let addresses = match &state.primary_address {
            Some(address) => std::slice::from_ref(address),
            None => &state.serving_addresses,
        };
        let answers = self.fetch_answers(state, addresses).await;
        let bounds = answers.iter().filter_map(|(info, delays)| {
            let time = get_time(info, "primary_time_us")?;
            Some((time, time - delays.end, time - delays.start))
        });
        let (end_time, min_launch_time, max_launch_time) = bounds.max()?;
        if self.launch_time > max_launch_time {
            self.primary_period = Some(min_launch_time..=end_time);
            // A follower that has just caught up reports a time that is far too low.
            if state.primary_address.is_some() {
                return self.primary_period.clone();
            }
        }
        Some(min_launch_time.max(self.launch_time)..=end_time)
    }

    /// Fails if a node has truncated a commit through `start_lsn` whose time is in `period`.
    /// The feed itself reports a truncated commit after `start_lsn`.
    async fn check_truncated_commits(
        &self,
        state: &InitialState,
        start_lsn: Lsn,
        period: Option<Period>,
    ) -> anyhow::Result<()> {
        let mut is_checked = false;
        for (info, delays) in self.fetch_answers(state, &state.serving_addresses).await {
            let open_duration = info.get_u64("database_open_ms").map(Duration::from_millis);
            is_checked |= open_duration > Some(delays.end);
            let time = get_time(&info, "truncated_commit_time_us");
            if let (Some(lsn), Some(time)) = (info.get_u64("truncated_commit_lsn"), time) {
                ensure!(
                    lsn > start_lsn || !is_in_period(period.as_ref(), time),
                    "the commit at LSN {lsn} followed the launch of tail, but its log is already \
                     truncated; raise --log-retention, or start tail again to skip it"
                );
            }
        }
        if !is_checked {
            tracing::warn!(
                "commits since the launch may be missing: the log through LSN {start_lsn} cannot \
                 be read, and no node knows its times"
            );
        }
        Ok(())
    }

    /// Returns each `INFO` that arrives, with the times from the launch to its request and its arrival.
    async fn fetch_answers(
        &self,
        state: &InitialState,
        addresses: &[String],
    ) -> Vec<(Info, Range<Duration>)> {
        let requests = addresses.iter().map(async |address| {
            let result = fetch_timed_info(address, &state.connector).await;
            let result =
                result.inspect_err(|error| tracing::warn!("cannot read the time: {error:#}"));
            let (info, request_time) = result.ok()?;
            Some((
                info,
                request_time - self.launch_instant..self.launch_instant.elapsed(),
            ))
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    /// Returns the start, and whether the log shows that no commit through it follows the launch.
    async fn search_log(
        &mut self,
        client: &Client,
        first_retained_lsn: Lsn,
        end_lsn: Lsn,
    ) -> (Lsn, bool) {
        let (mut start_lsn, mut is_exact) = (end_lsn, first_retained_lsn <= 1);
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
                    Ok(Some(_)) => (low, is_exact) = (lsn + 1, true),
                    Err(error) => {
                        if error.get_code() != Some(ErrorCode::Truncated) {
                            tracing::warn!("cannot search the log after LSN {lsn}: {error}");
                        }
                        (low, is_exact) = (lsn + 1, false);
                    }
                }
                step = step.saturating_mul(2);
            }
        };
        if timeout(SEARCH_TIMEOUT, search).await.is_err() {
            tracing::warn!("cannot search the log for the commits since the launch");
            is_exact = false;
        }
        (start_lsn, is_exact)
    }

    fn is_after_launch(&mut self, commit: &FeedTransaction) -> bool {
        // The first call has one of the last commits.
        let min_time = commit.time - self.launch_instant.elapsed();
        commit.time >= *self.min_commit_time.get_or_insert(min_time)
            && (commit.time >= self.launch_time
                || is_in_period(self.primary_period.as_ref(), commit.time))
    }
}

fn is_in_period(period: Option<&Period>, time: SystemTime) -> bool {
    period.is_some_and(|period| period.contains(&time))
}

fn get_time(info: &Info, name: &str) -> Option<SystemTime> {
    Some(SystemTime::UNIX_EPOCH + Duration::from_micros(info.get_u64(name)?))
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
