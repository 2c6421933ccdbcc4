//! A small sample of the keys of a run, weighted by bytes. It estimates how much of the run newer
//! runs have overwritten or deleted.

use serde::{Deserialize, Serialize};

/// A subset of the sample fits into a `u64` mask.
const MAX_KEY_COUNT: usize = 64;
/// Keeps the sample of a small run small.
const MIN_WEIGHT: u64 = 4096;
/// The keys of a finished sample take at most this, plus a fraction of the run. Every manifest has them.
const BASE_KEY_BYTES: u64 = 4096;
const KEY_BYTES_DIVISOR: u64 = 8192;
/// Fewer keys give no usable estimate, so this many may take a larger fraction of the run.
pub(crate) const MIN_USABLE_KEY_COUNT: usize = 8;
const SMALL_SAMPLE_BYTES_DIVISOR: u64 = 512;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KeySample {
    /// In key order. Each key stands for `weight` bytes of entries around it.
    keys: Vec<(Vec<u8>, u64)>,
    total_weight: u64,
}

impl KeySample {
    /// Accounts for `weight` bytes at `key`, which must follow all earlier keys.
    #[inline]
    pub fn add(&mut self, key: &[u8], weight: u64) {
        self.total_weight += weight;
        let target_weight = (self.total_weight / (2 * MAX_KEY_COUNT as u64)).max(MIN_WEIGHT);
        match self.keys.last_mut() {
            Some((_, last_weight)) if *last_weight + weight <= target_weight => {
                *last_weight += weight
            }
            _ => self.push_key(key, weight),
        }
    }

    /// Adds the part of `other` with `first_key <= key <= last_key`.
    pub fn add_range(&mut self, other: &Self, first_key: &[u8], last_key: &[u8]) {
        for (key, weight) in &other.keys {
            if (first_key..=last_key).contains(&&key[..]) {
                self.add(key, *weight);
            }
        }
    }

    /// Returns the keys with `from <= key < before`, with their weights.
    pub fn iter_range<'a>(
        &'a self,
        from: &[u8],
        before: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], u64)> {
        let start = self.keys.partition_point(|(key, _)| **key < *from);
        let keys = self.keys[start..]
            .iter()
            .map(|(key, weight)| (&key[..], *weight));
        keys.take_while(move |(key, _)| *key < before)
    }

    pub fn iter_weighted_keys(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.keys.iter().map(|(key, weight)| (&key[..], *weight))
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.keys.iter().map(|(key, _)| &key[..])
    }

    /// Returns the share of the bytes that the keys with a bit in `mask` stand for.
    pub fn get_fraction(&self, mask: u64) -> f64 {
        let keys = self.keys.iter().enumerate();
        let weights = keys.map(|(index, (_, weight))| weight * (mask >> index & 1));
        weights.sum::<u64>() as f64 / self.total_weight.max(1) as f64
    }

    /// Removes keys until their length suits that of the run.
    pub fn limit_key_bytes(&mut self) {
        for (min_key_count, divisor) in [
            (MIN_USABLE_KEY_COUNT, KEY_BYTES_DIVISOR),
            (1, SMALL_SAMPLE_BYTES_DIVISOR),
        ] {
            let max_bytes = BASE_KEY_BYTES + self.total_weight / divisor;
            while self.keys.len() > min_key_count
                && self.iter_keys().map(|key| key.len() as u64).sum::<u64>() > max_bytes
            {
                self.combine_lightest_neighbors();
            }
        }
    }

    fn push_key(&mut self, key: &[u8], weight: u64) {
        if self.keys.len() == MAX_KEY_COUNT {
            self.combine_lightest_neighbors();
        }
        self.keys.push((key.to_vec(), weight));
    }

    fn combine_lightest_neighbors(&mut self) {
        let get_pair_weight = |&index: &usize| self.keys[index - 1].1 + self.keys[index].1;
        let index = (1..self.keys.len())
            .min_by_key(get_pair_weight)
            .expect("pairs exist");
        let (removed_key, removed_weight) = self.keys.remove(index);
        let (kept_key, kept_weight) = &mut self.keys[index - 1];
        if removed_weight > *kept_weight {
            *kept_key = removed_key;
        }
        *kept_weight += removed_weight;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimates_byte_share_of_key_range() {
        let mut sample = KeySample::default();
        for index in 0..1_000_000u32 {
            sample.add(
                &index.to_be_bytes(),
                if index < 100_000 { 900 } else { 100 },
            );
        }
        let boundary = 100_000u32.to_be_bytes();
        let keys = sample.iter_keys().enumerate();
        let mask = keys
            .map(|(index, key)| u64::from(*key < boundary[..]) << index)
            .sum();
        assert!((sample.get_fraction(mask) - 0.5).abs() < 0.03);
        assert_eq!(sample.get_fraction(u64::MAX), 1.0);
    }
}
