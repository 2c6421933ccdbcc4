//! A Bloom filter over the key prefixes of a file, and the keys that are not [omitted](crate::omission).
//!
//! The hash of a key selects one page and one cache line in it, and sets one bit in each of the
//! line's eight words. A probe therefore needs no index and no key comparison. The first line of a
//! page holds only the extent header, which keeps the other lines aligned.

use waybill_prefetch::prefetch;
use xxhash_rust::xxh3::xxh3_64;

use crate::KeyPrefix;
use crate::extent::{self, PAGE_BYTES};
use crate::omission::{OmissionChooser, OmittedKeys};

/// Gives about 0.3% false positives.
const BITS_PER_HASH: usize = 13;
const LINE_BYTES: usize = 64;
const LINES_PER_PAGE: usize = PAGE_BYTES / LINE_BYTES - 1;
const HASHES_PER_CHUNK: usize = 4096;
/// How many insertions ahead the builder prefetches a line.
const PREFETCH_DISTANCE: usize = 16;

/// A key or key prefix with its hash, which is the same for all files.
#[derive(Clone, Copy, Debug)]
pub struct HashedKey<'a> {
    bytes: &'a [u8],
    hash: u64,
}

impl<'a> HashedKey<'a> {
    /// Hashes `bytes`.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            hash: xxh3_64(bytes),
        }
    }

    /// Returns the key or key prefix.
    #[inline]
    pub fn get_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    #[inline]
    pub(crate) fn get_probe(&self, page_count: u32, omitted_keys: Option<&OmittedKeys>) -> Probe {
        let prefix = omitted_keys.and_then(|keys| keys.get_representative(self.bytes));
        Probe::new(prefix.map_or(self.hash, xxh3_64), page_count)
    }
}

/// The line of one hash in a filter of a given size.
#[derive(Clone, Copy)]
pub struct Probe {
    hash: u64,
    pub page_index: u32,
    /// The offset of the line in its page.
    line_offset: usize,
}

impl Probe {
    #[inline]
    fn new(hash: u64, page_count: u32) -> Self {
        // The integer part of `hash / 2^64 * page_count` selects the page, its fraction the line.
        let scaled = (hash >> 32) * u64::from(page_count);
        let line_index = (u64::from(scaled as u32) * LINES_PER_PAGE as u64) >> 32;
        Self {
            hash,
            page_index: (scaled >> 32) as u32,
            line_offset: (1 + line_index as usize) * LINE_BYTES,
        }
    }

    #[inline]
    pub fn get_line(self, page: &[u8]) -> FilterLine<'_> {
        let line = page[self.line_offset..].first_chunk();
        FilterLine {
            bytes: line.expect("the line is inside the page"),
            hash: self.hash,
        }
    }

    #[inline]
    fn set_bits(self, page: &mut [u8; PAGE_BYTES]) {
        let line = &mut page[self.line_offset..][..LINE_BYTES];
        for (index, word) in line.as_chunks_mut().0.iter_mut().enumerate() {
            *word =
                (u64::from_le_bytes(*word) | 1 << get_bit_index(self.hash, index)).to_le_bytes();
        }
    }
}

/// Returns the index of the bit that `hash` sets in the word at `word_index` of its line.
#[inline]
fn get_bit_index(hash: u64, word_index: usize) -> u64 {
    // Keys of one line agree in their high bits; the product mixes in the low ones.
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (16 + 6 * word_index)) % 64
}

/// The cache line of a filter that has the bits of one key.
#[derive(Clone, Copy, Debug)]
pub struct FilterLine<'a> {
    pub(crate) bytes: &'a [u8; LINE_BYTES],
    hash: u64,
}

impl FilterLine<'_> {
    /// Returns `false` only if the file lacks the key for which this line was chosen.
    #[inline]
    pub fn admits_key(self) -> bool {
        let words = self.bytes.as_chunks().0.iter().enumerate();
        let bits =
            words.map(|(index, word)| u64::from_le_bytes(*word) >> get_bit_index(self.hash, index));
        bits.fold(1, |conjunction, bit| conjunction & bit) == 1
    }
}

/// Collects hashes until their number, and so the size of the filter, is known.
#[derive(Debug)]
pub struct FilterBuilder {
    key_prefix: KeyPrefix,
    omission: OmissionChooser,
    /// Chunks of fixed size, because a doubling vector would fault in twice the memory.
    full_chunks: Vec<Vec<u64>>,
    last_chunk: Vec<u64>,
}

impl FilterBuilder {
    pub fn new(key_prefix: KeyPrefix) -> Self {
        Self {
            key_prefix,
            omission: OmissionChooser::new(key_prefix),
            full_chunks: Vec::new(),
            last_chunk: Vec::new(),
        }
    }

    /// Adds `key`, which shares `common_length` bytes with the previous key if there is one.
    #[inline]
    pub fn add_key(&mut self, key: &[u8], version: u64, common_length: Option<usize>) {
        let Some(prefix) = self.key_prefix.get_complete_prefix(key) else {
            return self.add_hash(key);
        };
        if common_length.is_none_or(|length| length < prefix.len()) {
            self.add_hash(prefix);
            self.omission.begin_prefix();
        }
        let suffix = &key[prefix.len()..];
        if !suffix.is_empty() && !self.omission.omit_key(suffix, version) {
            self.add_hash(key);
        }
    }

    /// Returns the definition of prefixes if they have turned out to have time-ordered keys.
    #[inline]
    pub fn get_history_prefix(&self) -> Option<KeyPrefix> {
        self.omission.has_omitted_keys().then_some(self.key_prefix)
    }

    #[inline]
    fn add_hash(&mut self, key: &[u8]) {
        if self.last_chunk.len() == HASHES_PER_CHUNK {
            let chunk = Vec::with_capacity(HASHES_PER_CHUNK);
            self.full_chunks
                .push(std::mem::replace(&mut self.last_chunk, chunk));
        }
        self.last_chunk.push(xxh3_64(key));
    }

    /// Passes the payload of each page of the filter to `write_page`. There is at least one.
    pub fn finish<E>(
        self,
        mut write_page: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<Option<OmittedKeys>, E> {
        let hash_count = self.full_chunks.len() * HASHES_PER_CHUNK + self.last_chunk.len();
        let bit_count = hash_count * BITS_PER_HASH;
        let page_count = bit_count.div_ceil(LINES_PER_PAGE * LINE_BYTES * 8).max(1);
        let mut pages = vec![[0; PAGE_BYTES]; page_count];
        let get_probe = |hash| Probe::new(hash, page_count as u32);
        for chunk in self.full_chunks.into_iter().chain([self.last_chunk]) {
            for (index, &hash) in chunk.iter().enumerate() {
                if let Some(later) = chunk.get(index + PREFETCH_DISTANCE).copied().map(get_probe) {
                    prefetch(&pages[later.page_index as usize][later.line_offset]);
                }
                let probe = get_probe(hash);
                probe.set_bits(&mut pages[probe.page_index as usize]);
            }
        }
        pages
            .iter()
            .try_for_each(|page| write_page(&page[extent::HEADER_BYTES..]))?;
        Ok(self.omission.finish())
    }
}
