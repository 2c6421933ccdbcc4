//! A cache of the encoded results of hot lookups and prefix scans.
//!
//! Keys and prefixes hash to stripes, and the writer stamps a stripe with the sequence number of
//! each write before it publishes that. A result is valid while its stripe has no newer stamp.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use waybill_sstable::KeyPrefix;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{TableId, View};

const STRIPE_COUNT: usize = 1 << 18;
const MAX_RESULT_BYTES: usize = 4096;
const MAX_USE_COUNT: u8 = 3;

#[derive(Default)]
struct Slot {
    /// A 128-bit hash of the table and the query.
    query_hash: u128,
    sequence: u64,
    use_count: u8,
    result: Option<Arc<[u8]>>,
}

pub(crate) struct ResultCache {
    slots: Box<[Mutex<Slot>]>,
    stripes: Box<[AtomicU64]>,
    /// The sequence number of the last range delete or import, which invalidate everything.
    bulk_sequence: AtomicU64,
}

/// The slot and the stripe of a query.
pub struct ResultKey {
    query_hash: u128,
    stripe_index: usize,
}

impl ResultCache {
    pub fn new(slot_count: usize) -> Self {
        Self {
            slots: (0..slot_count).map(|_| Mutex::default()).collect(),
            stripes: (0..STRIPE_COUNT).map(|_| AtomicU64::new(0)).collect(),
            bulk_sequence: AtomicU64::new(0),
        }
    }

    pub fn record_write(&self, table: TableId, key_prefix: KeyPrefix, key: &[u8], sequence: u64) {
        if !self.slots.is_empty() && key_prefix != KeyPrefix::None {
            self.stripes[get_stripe_index(table, key_prefix, key)].store(sequence, Relaxed);
        }
    }

    pub fn record_bulk_write(&self, sequence: u64) {
        self.bulk_sequence.store(sequence, Relaxed);
    }

    fn get_slot(&self, key: &ResultKey) -> &Mutex<Slot> {
        &self.slots[key.query_hash as usize % self.slots.len()]
    }
}

fn get_stripe_index(table: TableId, key_prefix: KeyPrefix, key: &[u8]) -> usize {
    let prefix = key_prefix.get_complete_prefix(key).unwrap_or(key);
    xxh3_64_with_seed(prefix, table.into()) as usize % STRIPE_COUNT
}

impl<S> View<S> {
    /// Returns the cache key of a lookup of `lower`, or of a scan if `scan_upper` is given. `None`
    /// if the query cannot be cached. `variant` holds its other parameters.
    pub fn get_result_key(
        &self,
        table: TableId,
        lower: &[u8],
        scan_upper: Option<&[u8]>,
        variant: u64,
    ) -> Option<ResultKey> {
        let key_prefix = self.find_table(table)?.key_prefix;
        if self.result_cache.slots.is_empty() || key_prefix == KeyPrefix::None {
            return None;
        }
        let mut seed = xxh3_64_with_seed(&variant.to_le_bytes(), table.into());
        if let Some(upper) = scan_upper {
            key_prefix.get_scan_prefix(lower, Some(upper))?;
            seed = xxh3_64_with_seed(upper, seed);
        }
        Some(ResultKey {
            query_hash: xxhash_rust::xxh3::xxh3_128_with_seed(lower, seed),
            stripe_index: get_stripe_index(table, key_prefix, lower),
        })
    }

    /// Returns the cached result if it is that of this view.
    pub fn find_result(&self, key: &ResultKey) -> Option<Arc<[u8]>> {
        let cache = &self.result_cache;
        let last_write = cache.stripes[key.stripe_index]
            .load(Relaxed)
            .max(cache.bulk_sequence.load(Relaxed));
        let mut slot = cache.get_slot(key).lock();
        if slot.query_hash != key.query_hash {
            return None;
        }
        slot.use_count = MAX_USE_COUNT.min(slot.use_count + 1);
        (last_write..=self.sequence)
            .contains(&slot.sequence)
            .then(|| slot.result.clone())?
    }

    /// Offers a result of this view. A query is admitted on its second request.
    pub fn store_result(&self, key: &ResultKey, result: &[u8]) {
        let mut slot = self.result_cache.get_slot(key).lock();
        if slot.query_hash == key.query_hash {
            slot.sequence = self.sequence;
            slot.result = (result.len() <= MAX_RESULT_BYTES).then(|| result.into());
        } else if slot.use_count > 0 {
            slot.use_count -= 1;
        } else {
            *slot = Slot {
                query_hash: key.query_hash,
                ..Slot::default()
            };
        }
    }
}
