//! A growing Bloom filter that rejects an absent key with one memory access.
//!
//! Each key sets four bits of one word. A full generation is replaced by a larger one, which the
//! writer fills a few keys per insert so that no insert stalls.
//!
//! Invariant: the current generation contains every inserted key.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use waybill_prefetch::{defer_prefetch, prefetch_lines};
use xxhash_rust::xxh3::xxh3_64;

const FIRST_WORD_COUNT: usize = 16;
const GROWTH_FACTOR: usize = 4;
/// The last generation is sized for 400 million keys, and admits more false positives beyond that.
const GENERATION_COUNT: usize = 12;
/// Growth starts at this load, at which 2% of absent keys pass.
const MAX_KEYS_PER_WORD: usize = 6;
const MIGRATED_KEYS_PER_INSERT: usize = 16;

/// The hash of a key, which is the same for all memtables.
///
/// 32 bits suffice: the writer keeps one hash per key, and collisions only add false positives.
#[derive(Clone, Copy, Debug)]
pub struct KeyHash(u32);

impl KeyHash {
    /// Hashes `key`.
    #[inline]
    pub fn new(key: &[u8]) -> Self {
        Self(xxh3_64(key) as u32)
    }

    /// Returns the key's word in `words`, and its bits in that word.
    #[inline]
    fn locate_bits(self, words: &[AtomicU64]) -> (&AtomicU64, u64) {
        let mixed = u64::from(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mask = [40, 46, 52, 58]
            .iter()
            .fold(0, |mask, shift| mask | 1 << (mixed >> shift & 63));
        (&words[self.0 as usize & (words.len() - 1)], mask)
    }

    #[inline]
    fn set_bits(self, words: &[AtomicU64]) {
        let (word, mask) = self.locate_bits(words);
        // There is one writer at a time, so no atomic read-modify-write is needed.
        word.store(word.load(Relaxed) | mask, Relaxed);
    }
}

/// The read side. Old generations stay allocated because readers may still use them.
#[derive(Default)]
pub(crate) struct Filter {
    current_index: AtomicUsize,
    generations: [OnceLock<Box<[AtomicU64]>>; GENERATION_COUNT],
}

impl Filter {
    #[inline]
    fn find_bits(&self, hash: KeyHash) -> Option<(&AtomicU64, u64)> {
        Some(hash.locate_bits(self.generations[self.current_index.load(Acquire)].get()?))
    }

    #[inline]
    pub(crate) fn may_contain(&self, hash: KeyHash) -> bool {
        self.find_bits(hash)
            .is_some_and(|(word, mask)| word.load(Relaxed) & mask == mask)
    }

    pub(crate) fn prefetch(&self, hash: KeyHash) {
        if let Some((word, _)) = self.find_bits(hash) {
            prefetch_lines(word, 1);
        }
    }

    #[inline]
    pub(crate) fn defer_prefetch(&self, hash: KeyHash) {
        if let Some((word, _)) = self.find_bits(hash) {
            defer_prefetch(word);
        }
    }
}

/// The write side of one [`Filter`].
#[derive(Default)]
pub(crate) struct FilterWriter {
    hashes: Vec<KeyHash>,
    /// How many of `hashes` the next generation contains.
    migrated_count: usize,
    generation_bytes: usize,
}

impl FilterWriter {
    /// Adds a key that `filter` does not contain yet.
    pub(crate) fn add_key(&mut self, filter: &Filter, hash: KeyHash) {
        let index = filter.current_index.load(Relaxed);
        let words = self.get_or_create_generation(filter, index);
        hash.set_bits(words);
        self.hashes.push(hash);
        if self.hashes.len() > words.len() * MAX_KEYS_PER_WORD && index + 1 < GENERATION_COUNT {
            self.migrate_keys(filter, index + 1);
        }
    }

    fn migrate_keys(&mut self, filter: &Filter, next_index: usize) {
        let words = self.get_or_create_generation(filter, next_index);
        for hash in self.hashes[self.migrated_count..]
            .iter()
            .take(MIGRATED_KEYS_PER_INSERT)
        {
            hash.set_bits(words);
            self.migrated_count += 1;
        }
        if self.migrated_count == self.hashes.len() {
            filter.current_index.store(next_index, Release);
            self.migrated_count = 0;
        }
    }

    fn get_or_create_generation<'a>(
        &mut self,
        filter: &'a Filter,
        index: usize,
    ) -> &'a [AtomicU64] {
        filter.generations[index].get_or_init(|| {
            let word_count = FIRST_WORD_COUNT * GROWTH_FACTOR.pow(index as u32);
            self.generation_bytes += word_count * size_of::<AtomicU64>();
            (0..word_count).map(|_| AtomicU64::new(0)).collect()
        })
    }

    pub(crate) fn get_key_count(&self) -> usize {
        self.hashes.len()
    }

    pub(crate) fn get_allocated_bytes(&self) -> usize {
        self.generation_bytes + self.hashes.capacity() * size_of::<KeyHash>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg_attr(miri, ignore = "slow, and uses no unsafe code")]
    fn growing_filter_keeps_all_keys_and_rejects_most_others() {
        let hash_number = |number: u32| KeyHash::new(&number.to_be_bytes());
        let (filter, mut writer) = (Filter::default(), FilterWriter::default());
        for number in 0..110_000 {
            writer.add_key(&filter, hash_number(number));
            assert!(filter.may_contain(hash_number(number)), "number={number}");
            if number % 2_000 == 0 {
                assert!((0..number).all(|present| filter.may_contain(hash_number(present))));
                let absent_hashes = (1_000_000..1_010_000).map(hash_number);
                let passed_count = absent_hashes
                    .filter(|&hash| filter.may_contain(hash))
                    .count();
                assert!(
                    passed_count < 300,
                    "number={number} passed_count={passed_count}"
                );
            }
        }
    }
}
