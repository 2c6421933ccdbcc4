//! A hash table of the last write of each row, laid out for the sequencer's cache misses.
//!
//! A lookup reads one bucket and, if the hash matches, one contiguous record. Both can be prefetched,
//! which a general hash table does not offer.
//!
//! ```text
//! record: commit LSN: u64 | version: u64 | table: u32 | key length: u32 | value length: u32 | key | value
//! ```

use bytes::{Buf, BufMut};
use waybill_prefetch::{prefetch, prefetch_lines};
use waybill_store::TableId;
use waybill_wal::Lsn;

const HEADER_BYTES: usize = 28;
/// Records start at multiples of this, so that a bucket can address 32 GiB.
const RECORD_ALIGNMENT: usize = 8;
const MIN_BUCKET_COUNT: usize = 64;
/// The version of a deleted row. No commit has this LSN.
const DELETED_VERSION: Lsn = 0;

/// Identifies a row. `hash` covers the table and the key.
#[derive(Clone, Copy)]
pub struct RowKey<'a> {
    pub hash: u32,
    pub table: TableId,
    pub key: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowWrite<'a> {
    pub commit_lsn: Lsn,
    /// The version and the value, or `None` if the row was deleted.
    pub image: Option<(Lsn, &'a [u8])>,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    hash: u32,
    /// One more than the offset of the record in units of [`RECORD_ALIGNMENT`], or 0 if empty.
    record_number: u32,
}

impl Bucket {
    #[inline]
    fn get_offset(self) -> Option<usize> {
        Some(self.record_number.checked_sub(1)? as usize * RECORD_ALIGNMENT)
    }
}

pub struct RecentRows {
    /// Probed linearly. The length is a power of two, and at most half are used.
    buckets: Vec<Bucket>,
    row_count: usize,
    records: Vec<u8>,
}

impl Default for RecentRows {
    fn default() -> Self {
        Self {
            buckets: vec![Bucket::default(); MIN_BUCKET_COUNT],
            row_count: 0,
            records: Vec::new(),
        }
    }
}

impl RecentRows {
    pub fn get_size_bytes(&self) -> usize {
        self.records.len() + size_of_val(&*self.buckets)
    }

    #[inline]
    pub fn prefetch_bucket(&self, hash: u32) {
        prefetch(&self.buckets[self.get_bucket_index(hash)]);
    }

    /// Starts loading the record that a lookup would most likely read. Reads the bucket.
    #[inline]
    pub fn prefetch_record(&self, hash: u32) {
        let bucket = self.buckets[self.get_bucket_index(hash)];
        if let Some(offset) = bucket.get_offset().filter(|_| bucket.hash == hash) {
            prefetch_lines(self.records.as_ptr().wrapping_add(offset), 4);
        }
    }

    #[inline]
    pub fn find_write(&self, row: RowKey<'_>) -> Option<RowWrite<'_>> {
        self.find_bucket(row).1
    }

    #[inline]
    pub fn insert_write(&mut self, row: RowKey<'_>, write: RowWrite<'_>) {
        let (index, earlier_write) = self.find_bucket(row);
        self.row_count += usize::from(earlier_write.is_none());
        let record_number = self.records.len() / RECORD_ALIGNMENT + 1;
        self.buckets[index] = Bucket {
            hash: row.hash,
            record_number: u32::try_from(record_number).expect("a budget bounds the records"),
        };
        let (version, value) = write.image.unwrap_or((DELETED_VERSION, &[]));
        let mut header = [0; HEADER_BYTES];
        let mut output = &mut header[..];
        output.put_u64_le(write.commit_lsn);
        output.put_u64_le(version);
        output.put_u32_le(row.table);
        output.put_u32_le(row.key.len() as u32);
        output.put_u32_le(value.len() as u32);
        self.records.extend_from_slice(&header);
        self.records.extend_from_slice(row.key);
        self.records.extend_from_slice(value);
        let padded_length = self.records.len().next_multiple_of(RECORD_ALIGNMENT);
        self.records.extend_from_slice(&[0; RECORD_ALIGNMENT]);
        self.records.truncate(padded_length);
        if 2 * self.row_count > self.buckets.len() {
            self.grow_buckets();
        }
    }

    /// Inserts the last write of each row of `newer` whose hash `is_selected`.
    pub fn insert_selected(&mut self, newer: &Self, is_selected: impl Fn(u32) -> bool) {
        for &bucket in &newer.buckets {
            if let Some(offset) = bucket.get_offset().filter(|_| is_selected(bucket.hash)) {
                let (table, key, write) = newer.decode_record(offset);
                let hash = bucket.hash;
                self.insert_write(RowKey { hash, table, key }, write);
            }
        }
    }

    /// Keeps the memory that a burst needs, because page faults would slow the sequencer just when
    /// it is behind. Releases what a large commit left beyond `retained_bytes`.
    pub fn clear(&mut self, retained_bytes: usize) {
        let bucket_count = (4 * self.row_count).min(retained_bytes / 2 / size_of::<Bucket>());
        self.buckets.clear();
        self.buckets.shrink_to(retained_bytes / size_of::<Bucket>());
        let bucket_count = bucket_count.next_power_of_two().max(MIN_BUCKET_COUNT);
        self.buckets.resize(bucket_count, Bucket::default());
        self.row_count = 0;
        self.records.clear();
        self.records.shrink_to(retained_bytes);
    }

    #[inline]
    fn get_bucket_index(&self, hash: u32) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    /// Returns the bucket of `row` and its write, or else the empty bucket that it would take.
    #[inline]
    fn find_bucket(&self, row: RowKey<'_>) -> (usize, Option<RowWrite<'_>>) {
        let mut index = self.get_bucket_index(row.hash);
        while let Some(offset) = self.buckets[index].get_offset() {
            if self.buckets[index].hash == row.hash
                && let Some(write) = self.decode_write(offset, row)
            {
                return (index, Some(write));
            }
            index = self.get_bucket_index(index as u32 + 1);
        }
        (index, None)
    }

    /// Returns the record at `offset` if it is a write of `row`.
    #[inline]
    fn decode_write(&self, offset: usize, row: RowKey<'_>) -> Option<RowWrite<'_>> {
        let (table, key, write) = self.decode_record(offset);
        (table == row.table && key == row.key).then_some(write)
    }

    #[inline]
    fn decode_record(&self, offset: usize) -> (TableId, &[u8], RowWrite<'_>) {
        let (mut header, rest) = self.records[offset..].split_at(HEADER_BYTES);
        let (commit_lsn, version) = (header.get_u64_le(), header.get_u64_le());
        let table = header.get_u32_le();
        let (key, rest) = rest.split_at(header.get_u32_le() as usize);
        let value = &rest[..header.get_u32_le() as usize];
        let image = (version != DELETED_VERSION).then_some((version, value));
        (table, key, RowWrite { commit_lsn, image })
    }

    #[cold]
    fn grow_buckets(&mut self) {
        let new_buckets = vec![Bucket::default(); 4 * self.buckets.len()];
        let old_buckets = std::mem::replace(&mut self.buckets, new_buckets);
        for bucket in old_buckets
            .into_iter()
            .filter(|bucket| bucket.record_number > 0)
        {
            let mut index = self.get_bucket_index(bucket.hash);
            while self.buckets[index].record_number > 0 {
                index = self.get_bucket_index(index as u32 + 1);
            }
            self.buckets[index] = bucket;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Many rows share a hash, and their probes wrap around the end of the buckets.
    fn create_key(table: TableId, key: &[u8]) -> RowKey<'_> {
        let hash = u32::MAX - key.first().map_or(0, |&byte| byte.into());
        RowKey { hash, table, key }
    }

    proptest! {
        #[test]
        fn finds_the_last_write_of_each_row_since_the_last_clear(
            rounds in vec(vec((0..2u32, vec(0..9u8, 0..3), any::<Option<Vec<u8>>>()), 0..300), 1..4),
        ) {
            let mut rows = RecentRows::default();
            for writes in rounds {
                let mut expected = BTreeMap::new();
                for (commit_lsn, (table, key, value)) in (2..).zip(&writes) {
                    let image = value.as_deref().map(|value| (commit_lsn - 1, value));
                    let (row, write) = (create_key(*table, key), RowWrite { commit_lsn, image });
                    prop_assert_eq!(rows.find_write(row), expected.insert((table, key), write));
                    rows.insert_write(row, write);
                }
                for ((&table, key), write) in expected {
                    prop_assert_eq!(rows.find_write(create_key(table, key)), Some(write));
                }
                rows.clear(4096);
            }
        }
    }
}
