//! Values for tests that must fill a known length of a disk or a link.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

/// Returns `length` letters and digits that depend only on `key`. Table files do not compress them.
pub fn generate_filler(key: &str, length: usize) -> String {
    let mut hasher = DefaultHasher::new();
    key.hash(&mut hasher);
    Alphanumeric.sample_string(&mut SmallRng::seed_from_u64(hasher.finish()), length)
}
