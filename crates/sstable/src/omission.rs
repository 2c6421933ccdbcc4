//! Chooses the keys that a filter represents by their prefix alone.
//!
//! A filter saves a read only for keys that are absent, which mostly are those about to be inserted.
//! If the suffix of a key, the bytes after its prefix, increases with time, a new key has a greater
//! suffix than the older files. Such a file needs one filter entry per prefix, not per key.
//!
//! The builder samples keys, and widens the file's range of omitted suffixes whenever a sample
//! is ordered as its versions are, or has prefixes that each use a narrow part of all suffixes. The
//! second test also holds after an export and an import, which replace the versions. A key outside that range has its own entry, so the choice affects
//! speed, never a result.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::KeyPrefix;

/// The distance between sampled keys. It is prime, so as not to follow the length of a history.
const SAMPLE_INTERVAL: u64 = 31;
const SAMPLE_LENGTH: usize = 128;
/// A sample is ordered if at most this fraction of its neighbors are in the wrong order.
const MAX_INVERSION_DIVISOR: usize = 16;
/// The keys of a prefix are narrow if they span at most this fraction of a sample.
const NARROW_SPAN_DIVISOR: usize = 8;
/// This many suffixes at each end of a sample do not count, since they may come from wrong clocks.
const OUTLIER_COUNT: usize = 4;
/// Keeps the footer within its page.
const MAX_SUFFIX_BYTES: usize = 128;

/// The keys whose suffix is in an inclusive range.
#[derive(Debug, Serialize, Deserialize)]
pub struct OmittedKeys {
    key_prefix: KeyPrefix,
    min_suffix: Vec<u8>,
    max_suffix: Vec<u8>,
}

impl OmittedKeys {
    /// Returns the prefix that represents `key` in the filter, if `key` is omitted.
    #[inline]
    pub fn get_representative<'a>(&self, key: &'a [u8]) -> Option<&'a [u8]> {
        let prefix = self.key_prefix.get_complete_prefix(key)?;
        self.has_suffix(&key[prefix.len()..]).then_some(prefix)
    }

    #[inline]
    fn has_suffix(&self, suffix: &[u8]) -> bool {
        *self.min_suffix <= *suffix && *suffix <= *self.max_suffix
    }
}

#[derive(Debug)]
struct SampledKey {
    suffix: Vec<u8>,
    /// The first non-empty suffix of the same prefix.
    first_suffix: Vec<u8>,
    version: u64,
    prefix_index: u64,
}

/// Decides key by key, so the range only grows.
#[derive(Debug)]
pub struct OmissionChooser {
    key_prefix: KeyPrefix,
    omitted_keys: Option<OmittedKeys>,
    key_count: u64,
    prefix_count: u64,
    first_suffix: Vec<u8>,
    sample: Vec<SampledKey>,
}

impl OmissionChooser {
    pub fn new(key_prefix: KeyPrefix) -> Self {
        Self {
            key_prefix,
            omitted_keys: None,
            key_count: 0,
            prefix_count: 0,
            first_suffix: Vec::new(),
            sample: Vec::new(),
        }
    }

    /// Must precede the keys of each prefix.
    #[inline]
    pub fn begin_prefix(&mut self) {
        self.prefix_count += 1;
        self.first_suffix.clear();
    }

    /// Returns whether the next key, which has a complete prefix and then the non-empty `suffix`, is omitted.
    #[inline]
    pub fn omit_key(&mut self, suffix: &[u8], version: u64) -> bool {
        if self.first_suffix.is_empty() {
            suffix[..suffix.len().min(MAX_SUFFIX_BYTES)].clone_into(&mut self.first_suffix);
        }
        self.key_count += 1;
        if self.key_count.is_multiple_of(SAMPLE_INTERVAL) {
            self.sample_key(suffix, version);
        }
        (self.omitted_keys.as_ref()).is_some_and(|keys| keys.has_suffix(suffix))
    }

    pub fn has_omitted_keys(&self) -> bool {
        self.omitted_keys.is_some()
    }

    pub fn finish(self) -> Option<OmittedKeys> {
        self.omitted_keys
    }

    fn sample_key(&mut self, suffix: &[u8], version: u64) {
        self.sample.push(SampledKey {
            suffix: suffix[..suffix.len().min(MAX_SUFFIX_BYTES)].to_vec(),
            first_suffix: self.first_suffix.clone(),
            version,
            prefix_index: self.prefix_count,
        });
        if self.sample.len() < SAMPLE_LENGTH {
            return;
        }
        let is_ordered = is_ordered(&self.sample);
        (self.sample).sort_by(|left, right| left.suffix.cmp(&right.suffix));
        if is_ordered || has_narrow_prefixes(&self.sample) {
            let mut min_suffix = &self.sample[OUTLIER_COUNT].suffix;
            let mut max_suffix = &self.sample[SAMPLE_LENGTH - 1 - OUTLIER_COUNT].suffix;
            if let Some(keys) = &self.omitted_keys {
                min_suffix = min_suffix.min(&keys.min_suffix);
                max_suffix = max_suffix.max(&keys.max_suffix);
            }
            self.omitted_keys = Some(OmittedKeys {
                key_prefix: self.key_prefix,
                min_suffix: min_suffix.clone(),
                max_suffix: max_suffix.clone(),
            });
        }
        self.sample.clear();
    }
}

/// Returns whether suffixes increase with versions across prefixes. An order within each prefix, as
/// of sequence numbers, is not enough: a new key then has the same suffix as old keys.
fn is_ordered(sample: &[SampledKey]) -> bool {
    let (mut pair_count, mut inversion_count) = (0, 0);
    for [left, right] in sample.array_windows() {
        if left.prefix_index != right.prefix_index && left.version != right.version {
            pair_count += 1;
            inversion_count +=
                usize::from(left.suffix.cmp(&right.suffix) != left.version.cmp(&right.version));
        }
    }
    pair_count >= SAMPLE_LENGTH / 4 && inversion_count <= pair_count / MAX_INVERSION_DIVISOR
}

/// Returns whether the keys of most prefixes span a small part of the sorted `sample`, as the events of
/// a shipment do. Sequence numbers and random suffixes span about half of it up to a sampled key.
fn has_narrow_prefixes(sample: &[SampledKey]) -> bool {
    let (mut prefixes, mut span_count, mut wide_count) = (BTreeSet::new(), 0, 0);
    for key in sample.iter().filter(|key| key.first_suffix != key.suffix) {
        let start = sample.partition_point(|other| other.suffix < key.first_suffix);
        let end = sample.partition_point(|other| other.suffix <= key.suffix);
        prefixes.insert(key.prefix_index);
        span_count += 1;
        wide_count += usize::from(end - start > SAMPLE_LENGTH / NARROW_SPAN_DIVISOR);
    }
    prefixes.len() >= SAMPLE_LENGTH / 4 && wide_count <= span_count / 4
}
