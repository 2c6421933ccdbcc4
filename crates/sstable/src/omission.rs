//! Chooses the keys that a filter represents by their prefix alone.
//!
//! A filter saves a read only for keys that are absent, which mostly are those about to be inserted.
//! If the suffix of a key, the bytes after its prefix, increases with time, a new key has a greater
//! suffix than the older files. Such a file needs one filter entry per prefix, not per key.
//!
//! The builder samples keys, and widens the file's range of omitted suffixes whenever a sample
//! is ordered as its versions are. A key outside that range has its own entry, so the choice affects
//! speed, never a result.

use serde::{Deserialize, Serialize};

use crate::KeyPrefix;

/// The distance between sampled keys. It is prime, so as not to follow the length of a history.
const SAMPLE_INTERVAL: u64 = 31;
const SAMPLE_LENGTH: usize = 128;
/// A sample is ordered if at most this fraction of its neighbors are in the wrong order.
const MAX_INVERSION_DIVISOR: usize = 16;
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
    sample: Vec<SampledKey>,
}

impl OmissionChooser {
    pub fn new(key_prefix: KeyPrefix) -> Self {
        Self {
            key_prefix,
            omitted_keys: None,
            key_count: 0,
            prefix_count: 0,
            sample: Vec::new(),
        }
    }

    /// Returns whether the next key, which has a complete prefix and then `suffix`, is omitted.
    #[inline]
    pub fn omit_key(&mut self, suffix: &[u8], version: u64, is_new_prefix: bool) -> bool {
        self.prefix_count += u64::from(is_new_prefix);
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
            version,
            prefix_index: self.prefix_count,
        });
        if self.sample.len() < SAMPLE_LENGTH {
            return;
        }
        if is_ordered(&self.sample) {
            (self.sample).sort_unstable_by(|left, right| left.suffix.cmp(&right.suffix));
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
