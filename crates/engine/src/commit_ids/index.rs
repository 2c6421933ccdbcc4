//! The hash table of one generation: one writer, any number of readers, and no removal.
//!
//! A slot has a 16-bit **tag** of an id and the **locator** of its record. They are separate arrays,
//! because a lookup of a new id needs only the tags: one cache line, the **bucket**, or the next one
//! too if that is full. Probing wraps around within a **segment**, which is stored as one row.
//!
//! All accesses are relaxed. The publication of a view orders the inserts that a reader must see.

use std::array;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_prefetch::defer_prefetch;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::IdKey;
use super::words::Words;

const TAGS_PER_WORD: usize = 4;
const WORDS_PER_BUCKET: usize = 8;
const SLOTS_PER_BUCKET: usize = TAGS_PER_WORD * WORDS_PER_BUCKET;
/// Four rows of tags, or two of locators, fill a page of a table file.
const BUCKETS_PER_SEGMENT: usize = 15;
pub const SLOTS_PER_SEGMENT: usize = SLOTS_PER_BUCKET * BUCKETS_PER_SEGMENT;
/// At this load, one segment in a million overflows.
pub const IDS_PER_SEGMENT: usize = SLOTS_PER_SEGMENT * 4 / 5;
pub const SEGMENT_TAG_BYTES: usize = SLOTS_PER_SEGMENT * size_of::<u16>();
pub const SEGMENT_LOCATOR_BYTES: usize = SLOTS_PER_SEGMENT * size_of::<u32>();

/// A locator repeats this many more bits of the hash, which spares most false matches a read.
const CHECK_BITS: u32 = 6;
/// The records of a generation begin at most this far above its first LSN.
pub const MAX_LSN_OFFSET: u64 = u32::MAX as u64 >> CHECK_BITS;

const LOCATORS_PER_WORD: usize = 2;
const LOW_BIT_OF_EACH_TAG: u64 = 0x0001_0001_0001_0001;

/// The tags of a bucket. They fill from the start, and 0 marks an empty slot.
#[derive(Clone, Copy)]
struct Bucket([u64; WORDS_PER_BUCKET]);

impl Bucket {
    #[inline]
    fn load(words: &[AtomicU64; WORDS_PER_BUCKET]) -> Self {
        Self(array::from_fn(|index| words[index].load(Relaxed)))
    }

    #[inline]
    fn get_tag(&self, index: usize) -> u16 {
        (self.0[index / TAGS_PER_WORD] >> (index % TAGS_PER_WORD * 16)) as u16
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.get_tag(SLOTS_PER_BUCKET - 1) != 0
    }

    #[inline]
    fn count_tags(&self) -> usize {
        let count_in_word = |word: &u64| TAGS_PER_WORD - word.leading_zeros() as usize / 16;
        self.0.iter().map(count_in_word).sum()
    }

    /// Compares the tags of a word at once: subtracting 1 sets the high bit of a zero difference.
    #[inline]
    fn has_tag(&self, tag: u16) -> bool {
        let differences = self
            .0
            .map(|word| word ^ (LOW_BIT_OF_EACH_TAG * u64::from(tag)));
        let borrows = differences.map(|word| word.wrapping_sub(LOW_BIT_OF_EACH_TAG) & !word);
        borrows.iter().fold(0, |all, word| all | word) & (LOW_BIT_OF_EACH_TAG << 15) != 0
    }
}

/// The bits of an id's hash that its slot has: the tag, and then the check bits.
#[derive(Clone, Copy)]
pub struct Signature(pub u32);

impl Signature {
    pub const BITS: u32 = u16::BITS + CHECK_BITS;

    #[inline]
    fn new(tag: u16, locator: u32) -> Self {
        Self(u32::from(tag) << CHECK_BITS | (locator % (1 << CHECK_BITS)))
    }
}

/// Where one generation has an id.
#[derive(Clone, Copy)]
pub struct Probe {
    pub segment_index: usize,
    /// Within the segment.
    bucket_index: usize,
    tag: u16,
    check: u32,
}

impl Probe {
    /// `first_lsn` is the seed, so that ids that collide in one generation do not in the others.
    #[inline]
    pub fn new(key: &IdKey, first_lsn: Lsn, segment_count: usize) -> Self {
        let hash = xxh3_64_with_seed(key, first_lsn);
        let bucket_count = (segment_count * BUCKETS_PER_SEGMENT) as u64;
        let bucket_index = (((hash >> 32) * bucket_count) >> 32) as usize;
        Self {
            segment_index: bucket_index / BUCKETS_PER_SEGMENT,
            bucket_index: bucket_index % BUCKETS_PER_SEGMENT,
            tag: (hash as u16).max(1),
            check: hash as u32 >> (u32::BITS - CHECK_BITS),
        }
    }

    #[inline]
    pub fn get_signature(&self) -> Signature {
        Signature::new(self.tag, self.check)
    }

    /// Returns the offset of the record's LSN, unless `locator` is that of another id.
    pub fn decode_locator(&self, locator: u32) -> Option<u64> {
        (locator % (1 << CHECK_BITS) == self.check).then_some(u64::from(locator >> CHECK_BITS))
    }

    /// As [`Tags::find_slots`], in the stored form of a segment.
    pub fn find_stored_slots(&self, segment: &[u8; SEGMENT_TAG_BYTES]) -> Vec<usize> {
        let words = segment.as_chunks().0.as_chunks::<WORDS_PER_BUCKET>().0;
        self.find_slots(|index| Bucket(words[index].map(u64::from_le_bytes)))
    }

    #[inline]
    fn iter_bucket_indexes(&self) -> impl Iterator<Item = usize> {
        (self.bucket_index..BUCKETS_PER_SEGMENT).chain(0..self.bucket_index)
    }

    #[inline]
    fn find_slots(&self, load_bucket: impl Fn(usize) -> Bucket) -> Vec<usize> {
        let mut slot_indexes = Vec::new();
        for bucket_index in self.iter_bucket_indexes() {
            let bucket = load_bucket(bucket_index);
            if bucket.has_tag(self.tag) {
                let indexes =
                    (0..SLOTS_PER_BUCKET).filter(|&index| bucket.get_tag(index) == self.tag);
                slot_indexes.extend(indexes.map(|index| bucket_index * SLOTS_PER_BUCKET + index));
            }
            if !bucket.is_full() {
                break;
            }
        }
        slot_indexes
    }
}

fn encode_words(words: &[AtomicU64], output: &mut Vec<u8>) {
    for word in words {
        output.extend(word.load(Relaxed).to_le_bytes());
    }
}

pub struct Tags(Words);

impl Tags {
    pub fn new(segment_count: usize) -> Self {
        Self(Words::new(
            segment_count * SLOTS_PER_SEGMENT / TAGS_PER_WORD,
        ))
    }

    /// Includes the next bucket, which one probe in five needs.
    #[inline]
    pub fn prefetch(&self, probe: &Probe) {
        let buckets = &self.get_segments()[probe.segment_index][probe.bucket_index..];
        defer_prefetch(&buckets[..buckets.len().min(2)]);
    }

    /// Returns the indexes, within the probe's segment, of the slots with its tag.
    #[inline]
    pub fn find_slots(&self, probe: &Probe) -> Vec<usize> {
        let segment = &self.get_segments()[probe.segment_index];
        probe.find_slots(|index| Bucket::load(&segment[index]))
    }

    /// Returns the ids of the segment whose stored locators are `locators`.
    pub fn iter_signatures(
        &self,
        segment_index: usize,
        locators: &[u8; SEGMENT_LOCATOR_BYTES],
    ) -> impl Iterator<Item = Signature> {
        let buckets = self.get_segments()[segment_index].iter().map(Bucket::load);
        let tags = buckets
            .flat_map(|bucket| (0..SLOTS_PER_BUCKET).map(move |index| bucket.get_tag(index)));
        (tags.enumerate().filter(|&(_, tag)| tag != 0))
            .map(|(index, tag)| Signature::new(tag, Locators::get_stored_locator(locators, index)))
    }

    pub fn encode_segment(&self, segment_index: usize, output: &mut Vec<u8>) {
        encode_words(self.get_segments()[segment_index].as_flattened(), output);
    }

    pub fn decode_segment(&mut self, segment_index: usize, segment: &[u8; SEGMENT_TAG_BYTES]) {
        let words = self.get_segments()[segment_index].as_flattened();
        for (word, bytes) in words.iter().zip(segment.as_chunks().0) {
            word.store(u64::from_le_bytes(*bytes), Relaxed);
        }
    }

    #[inline]
    fn get_segments(&self) -> &[[[AtomicU64; WORDS_PER_BUCKET]; BUCKETS_PER_SEGMENT]] {
        self.0.as_chunks().0.as_chunks().0
    }
}

pub struct Locators(Words);

impl Locators {
    pub fn get_locator(&self, segment_index: usize, slot_index: usize) -> u32 {
        let word = self.get_segment(segment_index)[slot_index / LOCATORS_PER_WORD].load(Relaxed);
        (word >> (slot_index % LOCATORS_PER_WORD * 32)) as u32
    }

    pub fn get_stored_locator(segment: &[u8; SEGMENT_LOCATOR_BYTES], slot_index: usize) -> u32 {
        u32::from_le_bytes(segment.as_chunks().0[slot_index])
    }

    pub fn encode_segment(&self, segment_index: usize, output: &mut Vec<u8>) {
        encode_words(self.get_segment(segment_index), output);
    }

    #[inline]
    fn get_segment(
        &self,
        segment_index: usize,
    ) -> &[AtomicU64; SLOTS_PER_SEGMENT / LOCATORS_PER_WORD] {
        &self.0.as_chunks().0[segment_index]
    }
}

/// Sets the field at `index`, which must be 0, in `words` with `fields_per_word` fields each.
#[inline]
fn set_field(words: &[AtomicU64], fields_per_word: usize, index: usize, value: u64) {
    let (word, field_bits) = (&words[index / fields_per_word], 64 / fields_per_word);
    word.store(
        word.load(Relaxed) | value << (index % fields_per_word * field_bits),
        Relaxed,
    );
}

/// A whole table in memory.
#[derive(Clone)]
pub struct Slots {
    pub tags: Arc<Tags>,
    pub locators: Arc<Locators>,
}

impl Slots {
    pub fn new(segment_count: usize) -> Self {
        let locators = Words::new(segment_count * SLOTS_PER_SEGMENT / LOCATORS_PER_WORD);
        Self {
            tags: Arc::new(Tags::new(segment_count)),
            locators: Arc::new(Locators(locators)),
        }
    }

    pub fn get_size_bytes(segment_count: usize) -> u64 {
        (segment_count * (SEGMENT_TAG_BYTES + SEGMENT_LOCATOR_BYTES)) as u64
    }

    pub fn get_segment_count(&self) -> usize {
        self.tags.get_segments().len()
    }

    /// Defers the prefetches for a later [`Self::insert`].
    #[inline]
    pub fn prefetch(&self, probe: &Probe) {
        self.tags.prefetch(probe);
        let locators = self.locators.get_segment(probe.segment_index);
        let buckets = locators
            .as_chunks::<{ SLOTS_PER_BUCKET / LOCATORS_PER_WORD }>()
            .0;
        defer_prefetch(&buckets[probe.bucket_index]);
    }

    /// Returns `false` if the probe's segment is full. Only one thread may insert.
    #[inline]
    pub fn insert(&self, probe: &Probe, lsn_offset: u64) -> bool {
        debug_assert!(lsn_offset <= MAX_LSN_OFFSET);
        for bucket_index in probe.iter_bucket_indexes() {
            let tags = &self.tags.get_segments()[probe.segment_index][bucket_index];
            let bucket = Bucket::load(tags);
            if bucket.is_full() {
                continue;
            }
            let index = bucket.count_tags();
            set_field(
                self.locators.get_segment(probe.segment_index),
                LOCATORS_PER_WORD,
                bucket_index * SLOTS_PER_BUCKET + index,
                lsn_offset << CHECK_BITS | u64::from(probe.check),
            );
            set_field(tags, TAGS_PER_WORD, index, probe.tag.into());
            return true;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit_ids::get_id_key;

    #[test]
    fn segment_fills_completely_and_finds_each_id_also_when_stored() {
        let create_probe = |index: usize| Probe::new(&get_id_key(&index.to_le_bytes(), 0), 1, 1);
        let slots = Slots::new(1);
        for index in 0..SLOTS_PER_SEGMENT {
            assert!(slots.insert(&create_probe(index), MAX_LSN_OFFSET - index as u64));
        }
        assert!(!slots.insert(&create_probe(SLOTS_PER_SEGMENT), 0));
        let (mut tags, mut locators) = (Vec::new(), Vec::new());
        slots.tags.encode_segment(0, &mut tags);
        slots.locators.encode_segment(0, &mut locators);
        for index in 0..SLOTS_PER_SEGMENT {
            let probe = create_probe(index);
            let slot_indexes = probe.find_stored_slots(tags.as_array().unwrap());
            assert_eq!(slot_indexes, slots.tags.find_slots(&probe));
            let mut offsets = slot_indexes.into_iter().filter_map(|slot_index| {
                let locator =
                    Locators::get_stored_locator(locators.as_array().unwrap(), slot_index);
                probe.decode_locator(locator)
            });
            assert!(offsets.any(|offset| offset == MAX_LSN_OFFSET - index as u64));
        }
    }
}
