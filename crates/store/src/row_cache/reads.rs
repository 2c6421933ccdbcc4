//! How readers search and fill the cache.
//!
//! A full cache admits an entry only at its second miss within a short time, so that rows that are
//! read once displace nothing and cost no copy. The same always holds for an empty prefix, which the
//! filters find cheaply.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering::Relaxed;

use waybill_prefetch::interleave::yield_after_prefetch;

use super::TableCache;
use super::entry::{CacheEntry, EntryBuilder, EntryKey, EntryKind};
use crate::{ScanOptions, SequenceNumber};

pub(crate) enum Probe<'a> {
    Hit(CachedRows),
    Miss(Fill<'a>),
    /// No entry can answer the query.
    Uncacheable,
}

/// What an entry must match in the view of a reader.
#[derive(Clone, Copy)]
pub(crate) struct ReadPosition {
    pub sequence: SequenceNumber,
    /// That of the table.
    pub expiry_lsn: u64,
}

/// The result of a query that the row cache has answered.
pub struct CachedRows {
    entry: CacheEntry,
    row_count: usize,
    expiry_lsn: u64,
}

impl CachedRows {
    /// Returns the entry of a lookup, unless its row is deleted or expired.
    #[inline]
    pub(crate) fn into_row_entry(self) -> Option<CacheEntry> {
        (self.row_count > 0).then_some(self.entry)
    }

    /// Returns the number of rows.
    #[inline]
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Calls `visit` with the key, version and value of each row until it returns `Break`.
    #[inline]
    pub fn visit_rows<B>(
        &self,
        mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let mut remaining_count = self.row_count;
        self.entry.visit_rows(|key, version, value| {
            if version < self.expiry_lsn || remaining_count == 0 {
                return ControlFlow::Continue(());
            }
            remaining_count -= 1;
            visit(key, version, value)
        })
    }
}

/// Collects the rows of a query that has missed. Dropping it abandons the entry.
pub(crate) struct Fill<'a> {
    cache: &'a TableCache,
    key: EntryKey<'a>,
    view_sequence: SequenceNumber,
    limit: usize,
    /// Whether the set has had or has refused this entry a short time ago.
    is_repeated: bool,
    /// Whether the entry is admitted if it has a row.
    is_admitted: bool,
    /// Created for the first row.
    builder: Option<Box<EntryBuilder>>,
}

impl TableCache {
    /// Searches the row of `key` in the view at `position`, as an interleaved lookup.
    #[inline]
    pub fn find_row<'a>(
        &'a self,
        key: &'a [u8],
        position: ReadPosition,
    ) -> impl Future<Output = Probe<'a>> {
        self.find_entry(EntryKind::Row, Some(key), 1, position)
    }

    /// As [`Self::find_row`] for a scan. Only the scans of a whole prefix are cached.
    #[inline]
    pub fn find_scan<'a>(
        &'a self,
        scan: ScanOptions<'a>,
        position: ReadPosition,
    ) -> impl Future<Output = Probe<'a>> {
        let prefix = self
            .key_prefix
            .get_scan_prefix(scan.lower, scan.upper)
            .filter(|&prefix| {
                let ends_after_prefix = |upper: &[u8]| upper > prefix && !upper.starts_with(prefix);
                prefix.len() == scan.lower.len() && scan.upper.is_none_or(ends_after_prefix)
            });
        let kind = match scan.is_reverse {
            true => EntryKind::ReversePrefix,
            false => EntryKind::ForwardPrefix,
        };
        self.find_entry(kind, prefix, scan.limit, position)
    }

    async fn find_entry<'a>(
        &'a self,
        kind: EntryKind,
        name: Option<&'a [u8]>,
        limit: usize,
        position: ReadPosition,
    ) -> Probe<'a> {
        let (view_sequence, expiry_lsn) = (position.sequence, position.expiry_lsn);
        let Some(name) = name.filter(|_| self.is_enabled) else {
            return Probe::Uncacheable;
        };
        let (sets, key) = (&self.shared.sets, EntryKey::new(self.id, kind, name));
        let create_miss = |is_repeated| {
            Probe::Miss(Fill {
                cache: self,
                key,
                view_sequence,
                limit,
                is_repeated,
                is_admitted: false,
                builder: None,
            })
        };
        if !self.get_change_log(kind).is_tracked() {
            return create_miss(true);
        }
        sets.prefetch_set(key.hash);
        yield_after_prefetch().await;
        {
            let guard = sets.lock_set(key.hash);
            if !guard.set.prefetch_entries(key.hash) {
                return create_miss(guard.set.was_refused(key.hash));
            }
        }
        yield_after_prefetch().await;
        let mut guard = sets.lock_set(key.hash);
        let Some(way) = self.find_valid_way(&mut guard, &key) else {
            return create_miss(true);
        };
        guard.set.record_hit(way);
        let entry = guard.set.get_entry(way);
        let entry = match entry.get_header().min_sequence <= view_sequence {
            true => Some(entry),
            false => {
                (guard.set.old_versions.get_or_insert_default()).find_entry(&key, view_sequence)
            }
        };
        let row_count = entry.and_then(|entry| entry.count_rows(limit, expiry_lsn));
        let Some((entry, row_count)) = entry.zip(row_count) else {
            return create_miss(true);
        };
        self.shared.get_counters().hit_count.fetch_add(1, Relaxed);
        Probe::Hit(CachedRows {
            entry: entry.clone(),
            row_count,
            expiry_lsn,
        })
    }
}

impl Fill<'_> {
    /// Decides whether the entry is admitted. Must precede its rows.
    pub fn begin(&mut self) {
        self.is_admitted = self.is_repeated || !self.cache.shared.sets.is_full();
    }

    #[inline]
    pub fn add_row(&mut self, key: &[u8], version: u64, value: &[u8]) {
        if self.is_admitted {
            self.get_builder().add_row(key, version, value);
        }
    }

    #[inline]
    fn get_builder(&mut self) -> &mut EntryBuilder {
        (self.builder).get_or_insert_with(|| EntryBuilder::new(self.key.name, self.limit).into())
    }

    /// Adds the entry if possible. The query must have reached its limit or its end.
    pub fn finish(mut self) {
        if self.is_repeated {
            self.get_builder();
        }
        let Self { cache, key, .. } = self;
        let sets = &cache.shared.sets;
        cache.shared.get_counters().miss_count.fetch_add(1, Relaxed);
        let Some(builder) = self.builder else {
            return sets.lock_set(key.hash).set.record_refusal(key.hash);
        };
        if builder.is_too_long() || !sets.evict_excess() {
            return;
        }
        let (change_count, change_sequence) = cache.get_change_log(key.kind).start_tracking();
        let mut guard = sets.lock_set(key.hash);
        let min_sequence = change_sequence.max(guard.set.write_sequence);
        if min_sequence <= self.view_sequence {
            guard.insert_entry(&key, builder.create_entry(&key, min_sequence, change_count));
        }
        drop(guard);
        sets.grow_if_needed();
    }
}
