//! Gives each restore of a repository a range of LSNs of its own.
//!
//! A reservation is an empty object, `restores/FIRST-END`. A restore writes it and then lists the
//! others, so of two simultaneous restores at least one sees the other and moves on.

use std::ops::Range;

use anyhow::Result;
use object_store::ObjectStoreExt;
use waybill_wal::Lsn;

use crate::Repository;

pub const RESTORES: &str = "restores";
/// Reservations stay less than this far ahead of the clock, which leaves LSNs for later promotions.
const MAX_LEAD: Lsn = 1 << 50;
/// A reservation takes between this fraction of the remaining lead and twice that.
const LEAD_DIVISOR: Lsn = 256;

/// Returns the first LSN of a range at or after `min_lsn` that no other restore has reserved. If the
/// reservation cannot be written, this only warns, because a restore must work with read-only access.
pub async fn reserve_lsns(repository: &Repository, min_lsn: Lsn, now_us: u64) -> Result<Lsn> {
    let mut others = list_reservations(repository).await?;
    loop {
        let range = choose_range(&others, min_lsn, now_us);
        if range.is_empty() {
            return Ok(range.start);
        }
        let path = format!("{RESTORES}/{}-{}", range.start, range.end).into();
        if let Err(error) = (repository.location.store.put(&path, Default::default())).await {
            tracing::warn!(
                "a later restore can share LSNs with this one, because it cannot write {path}: {error}"
            );
            return Ok(range.start);
        }
        others = list_reservations(repository).await?;
        let overlaps = |other: &Range<Lsn>| other.start < range.end && range.start < other.end;
        if !(others.iter()).any(|other| *other != range && overlaps(other)) {
            return Ok(range.start);
        }
    }
}

/// The random length separates the ranges of simultaneous restores, and those of other repositories.
fn choose_range(others: &[Range<Lsn>], min_lsn: Lsn, now_us: u64) -> Range<Lsn> {
    let start = others.iter().map(|other| other.end).fold(min_lsn, Lsn::max);
    let min_length = MAX_LEAD.saturating_sub(start.saturating_sub(now_us)) / LEAD_DIVISOR;
    start..start + rand::random_range(min_length..=2 * min_length)
}

async fn list_reservations(repository: &Repository) -> Result<Vec<Range<Lsn>>> {
    let entries = repository.list_prefix(RESTORES).await?.into_iter();
    let ranges = entries.filter_map(|entry| {
        let (start, end) = entry.location.filename()?.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    });
    Ok(ranges.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_US: u64 = 1_800_000_000_000_000;
    const DAY_US: u64 = 86_400_000_000;

    #[test]
    fn daily_restores_never_exhaust_the_lsns_and_each_gets_half_a_day_of_the_clock() {
        let mut last = 0..0;
        for now_us in (0..36_500).map(|day| TIME_US + day * DAY_US) {
            let range = choose_range(std::slice::from_ref(&last), now_us, now_us);
            assert!(range.start >= last.end && range.end < now_us + MAX_LEAD);
            assert!(range.end - range.start > DAY_US / 2);
            last = range;
        }
    }

    #[tokio::test]
    async fn simultaneous_restores_get_disjoint_ranges() {
        let directory = tempfile::tempdir().unwrap();
        let repository = Repository::open(directory.path().to_str().unwrap(), None).await;
        let repository = repository.unwrap();
        let restores = (0..8).map(|_| reserve_lsns(&repository, TIME_US, TIME_US));
        let mut lsns = futures_util::future::try_join_all(restores).await.unwrap();
        lsns.sort();
        assert!(lsns.is_sorted_by(|first, second| first + (1 << 41) < *second));
    }
}
