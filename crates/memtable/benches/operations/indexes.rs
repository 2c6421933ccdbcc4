//! The memtable and two library-based alternatives behind one interface.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Bound;

use crossbeam_skiplist::SkipMap;
use parking_lot::RwLock;
use waybill_memtable::{Entry, MemtableWriter};
use xxhash_rust::xxh3::xxh3_64;

/// Reads use the newest LSN and return the number of value bytes found.
pub trait Index: Default + Send {
    fn insert_batch(&mut self, entries: &[Entry]);
    fn get(&self, key: &[u8]) -> Option<usize>;
    /// Visits at most `limit` keys, downwards from `start`.
    fn scan_reverse(&self, start: &[u8], limit: usize) -> usize;
    /// Visits all keys in order, as a flush does.
    fn scan_all(&self) -> usize;
    /// `None` if the global allocator sees all of the memory.
    fn get_memory_bytes(&self) -> Option<u64> {
        None
    }
}

fn read_value(value: &[u8]) -> usize {
    black_box(value.last().copied());
    value.len()
}

impl Index for MemtableWriter {
    fn get_memory_bytes(&self) -> Option<u64> {
        Some(self.get_memtable().get_memory_bytes())
    }

    fn insert_batch(&mut self, entries: &[Entry]) {
        self.insert_batch(entries);
    }

    fn get(&self, key: &[u8]) -> Option<usize> {
        self.get_memtable()
            .get(key, u64::MAX)?
            .value
            .map(read_value)
    }

    fn scan_reverse(&self, start: &[u8], limit: usize) -> usize {
        let scan = self
            .get_memtable()
            .scan(Bound::Included(start), true, u64::MAX);
        scan.take(limit)
            .filter_map(|entry| entry.value)
            .map(read_value)
            .sum()
    }

    fn scan_all(&self) -> usize {
        let scan = self.get_memtable().scan(Bound::Unbounded, false, u64::MAX);
        scan.filter_map(|entry| entry.value).map(read_value).sum()
    }
}

/// Inline up to 48 bytes, which covers every shape, so that comparisons follow no pointer.
type Key = smallvec::SmallVec<[u8; 48]>;
/// A key's commit LSNs, versions and values, oldest first.
type History = smallvec::SmallVec<[(u64, u64, Option<Box<[u8]>>); 1]>;

fn append_entry(history: &mut History, entry: &Entry) {
    history.push((entry.commit_lsn, entry.version, entry.value.map(Box::from)));
}

fn read_newest(history: &History) -> Option<usize> {
    history.last()?.2.as_deref().map(read_value)
}

/// One node per key. Putting the LSN into the key instead would make scans skip old versions.
#[derive(Default)]
pub struct SkipList(SkipMap<Key, RwLock<History>>);

impl Index for SkipList {
    fn insert_batch(&mut self, entries: &[Entry]) {
        for entry in entries {
            let node = self
                .0
                .get_or_insert_with(Key::from_slice(entry.key), RwLock::default);
            append_entry(&mut node.value().write(), entry);
        }
    }

    fn get(&self, key: &[u8]) -> Option<usize> {
        read_newest(&self.0.get(key)?.value().read())
    }

    fn scan_reverse(&self, start: &[u8], limit: usize) -> usize {
        let range = self
            .0
            .range::<[u8], _>((Bound::Unbounded, Bound::Included(start)));
        range
            .rev()
            .take(limit)
            .filter_map(|node| read_newest(&node.value().read()))
            .sum()
    }

    fn scan_all(&self) -> usize {
        self.0
            .iter()
            .filter_map(|node| read_newest(&node.value().read()))
            .sum()
    }
}

/// 64 maps, selected by the hash of the key through its first `/`.
pub struct ShardedMap([RwLock<BTreeMap<Key, History>>; 64]);

impl Default for ShardedMap {
    fn default() -> Self {
        Self(std::array::from_fn(|_| RwLock::default()))
    }
}

impl ShardedMap {
    fn get_shard(&self, key: &[u8]) -> &RwLock<BTreeMap<Key, History>> {
        let prefix = key
            .split_inclusive(|&byte| byte == b'/')
            .next()
            .unwrap_or_default();
        &self.0[xxh3_64(prefix) as usize % self.0.len()]
    }
}

impl Index for ShardedMap {
    fn insert_batch(&mut self, entries: &[Entry]) {
        for entry in entries {
            let mut shard = self.get_shard(entry.key).write();
            append_entry(shard.entry(Key::from_slice(entry.key)).or_default(), entry);
        }
    }

    fn get(&self, key: &[u8]) -> Option<usize> {
        read_newest(self.get_shard(key).read().get(key)?)
    }

    /// Reads one shard, which is its best case: correct only for a scan within one prefix.
    fn scan_reverse(&self, start: &[u8], limit: usize) -> usize {
        let shard = self.get_shard(start).read();
        let range = shard.range::<[u8], _>((Bound::Unbounded, Bound::Included(start)));
        range
            .rev()
            .take(limit)
            .filter_map(|(_, history)| read_newest(history))
            .sum()
    }

    fn scan_all(&self) -> usize {
        let shards = Vec::from_iter(self.0.iter().map(RwLock::read));
        let mut cursors = Vec::from_iter(shards.iter().map(|shard| shard.iter()));
        let mut heap = std::collections::BinaryHeap::new();
        let mut read_next = |index: usize| {
            let (key, history) = cursors[index].next()?;
            Some(Reverse((key, index, read_newest(history))))
        };
        heap.extend((0..shards.len()).filter_map(&mut read_next));
        let mut value_bytes = 0;
        while let Some(Reverse((_, index, length))) = heap.pop() {
            value_bytes += length.unwrap_or_default();
            heap.extend(read_next(index));
        }
        value_bytes
    }
}
