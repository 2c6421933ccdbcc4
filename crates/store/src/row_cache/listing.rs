//! Lists the queries that the cache answers, so that another node can load them.

use std::ops::RangeInclusive;

use super::RowCache;
use super::entry::EntryKind;
use crate::TableId;

/// A listing passes over all sets once for each of these ranges of credits.
const CREDIT_RANGES: [RangeInclusive<u8>; 5] = [28..=u8::MAX, 16..=27, 9..=15, 5..=8, 0..=4];
/// A page ends with the set that reaches one of these.
const MAX_PAGE_SET_COUNT: usize = 8192;
const MAX_PAGE_BYTES: usize = 128 << 10;
/// The low bits of a cursor are the index of a set, and the others that of a range of credits.
const SET_INDEX_BITS: u32 = 40;

/// What an entry of the row cache answers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CachedQuery {
    /// The table that is read.
    pub table: TableId,
    /// The key of a lookup, or the prefix of a scan.
    pub key: Vec<u8>,
    /// The limit of a scan, or 0 for a lookup.
    pub limit: u16,
    /// Whether the keys of a scan descend.
    pub is_reverse: bool,
}

impl RowCache {
    /// See [`View::evict_cached_scans`](crate::View::evict_cached_scans).
    pub fn evict_scans(&self) {
        (self.sets).remove_entries(|entry| entry.get_key().kind != EntryKind::Row);
    }

    /// See [`View::list_cached_queries`](crate::View::list_cached_queries).
    pub fn list_queries(&self, cursor: u64) -> (Vec<CachedQuery>, Option<u64>) {
        let range_index = cursor >> SET_INDEX_BITS;
        let first_set_index = (cursor - (range_index << SET_INDEX_BITS)) as usize;
        let (mut queries, mut page_bytes) = (Vec::new(), 0);
        let Some(credits) = CREDIT_RANGES.get(range_index as usize) else {
            return (queries, None);
        };
        for set_index in first_set_index.. {
            let passed_count = set_index - first_set_index;
            if passed_count == MAX_PAGE_SET_COUNT || page_bytes >= MAX_PAGE_BYTES {
                return (queries, Some(cursor + passed_count as u64));
            }
            let Some(set) = self.sets.lock_set_at(set_index) else {
                break;
            };
            for entry in set.iter_entries_with_credits(credits) {
                let key = entry.get_key();
                page_bytes += size_of::<CachedQuery>() + key.name.len();
                queries.push(CachedQuery {
                    table: key.table,
                    key: key.name.to_vec(),
                    limit: match key.kind {
                        EntryKind::Row => 0,
                        _ => entry.get_row_limit(),
                    },
                    is_reverse: key.kind == EntryKind::ReversePrefix,
                });
            }
        }
        let has_next_range = range_index + 1 < CREDIT_RANGES.len() as u64;
        (
            queries,
            has_next_range.then_some((range_index + 1) << SET_INDEX_BITS),
        )
    }
}
