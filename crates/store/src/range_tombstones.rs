//! The range tombstones of one layer, as a persistent set of disjoint fragments.
//!
//! A clone takes constant time and is unaffected by later insertions. Each view holds its own
//! clone, so a fragment needs only the sequence number of the newest tombstone that covers it.

use std::cmp::Ordering;
use std::sync::Arc;

use equivalent::{Comparable, Equivalent};
use imbl::OrdSet;
use smallvec::SmallVec;

use crate::SequenceNumber;
use crate::key::{AbbreviatedKey, abbreviate_key};

/// The memory of a fragment besides its keys: its set element, its fields and three allocation headers.
const FRAGMENT_OVERHEAD_BYTES: u64 = 144;
/// Beyond this memory, a new row no longer splits its fragment. That bounds what a bulk load into a
/// deleted range pays.
const MAX_SPLITTING_MEMORY_BYTES: u64 = 1 << 20;

/// Hides the keys with `from <= key < before` in all older layers, and the entries of its own
/// memtable that have a lower sequence number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub from: Arc<[u8]>,
    pub before: Arc<[u8]>,
    pub sequence: SequenceNumber,
    /// Whether its own memtable may have a row in the range that it does not hide. Otherwise a scan
    /// can seek past the range there too.
    pub has_newer_rows: bool,
}

impl Fragment {
    fn get_memory_bytes(&self) -> u64 {
        (self.from.len() + self.before.len()) as u64 + FRAGMENT_OVERHEAD_BYTES
    }
}

/// A fragment, ordered by `from`. A search compares mostly abbreviations, which it need not load from another
/// allocation, and copying a tree node changes one reference count per element.
#[derive(Clone, Debug, Eq)]
struct Element {
    from_abbreviation: u128,
    fragment: Arc<Fragment>,
}

/// The other fields must not count, because the tree keeps removed elements as separators.
impl Ord for Element {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.from_abbreviation.cmp(&other.from_abbreviation))
            .then_with(|| self.fragment.from.cmp(&other.fragment.from))
    }
}

impl PartialOrd for Element {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Element {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Equivalent<Element> for AbbreviatedKey<'_> {
    fn equivalent(&self, element: &Element) -> bool {
        Comparable::compare(self, element).is_eq()
    }
}

impl Comparable<Element> for AbbreviatedKey<'_> {
    #[inline]
    fn compare(&self, element: &Element) -> Ordering {
        AbbreviatedKey::compare(*self, element.from_abbreviation, || &element.fragment.from)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct RangeTombstones {
    fragments: OrdSet<Element>,
    memory_bytes: u64,
}

impl RangeTombstones {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.memory_bytes == 0
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Fragment> {
        self.fragments.iter().map(|element| &*element.fragment)
    }

    /// Adds a tombstone, which replaces existing fragments where it overlaps them.
    pub fn insert(&mut self, from: &[u8], before: &[u8]) {
        self.insert_into_memtable(from, before, SequenceNumber::ZERO, false);
    }

    /// As [`Self::insert`], for a layer whose own entries the tombstone can hide.
    pub fn insert_into_memtable(
        &mut self,
        from: &[u8],
        before: &[u8],
        sequence: SequenceNumber,
        has_newer_rows: bool,
    ) {
        if from >= before {
            return;
        }
        let mut inserted = Fragment {
            from: from.into(),
            before: before.into(),
            sequence,
            has_newer_rows,
        };
        // The fragments that overlap the range or end at its start, in descending order.
        let lower_elements = (self.fragments.range(..AbbreviatedKey::new(before))).rev();
        let touched: SmallVec<[_; 4]> = lower_elements
            .map(|element| element.fragment.clone())
            .take_while(|old| *old.before >= *from)
            .collect();
        if let Some(old) = touched.first().filter(|old| *old.before > *before) {
            self.add_fragment(Fragment {
                from: inserted.before.clone(),
                ..Fragment::clone(old)
            });
        }
        let mut covered = &touched[..];
        if let [others @ .., old] = covered
            && *old.from < *from
        {
            covered = others;
            if !old.has_newer_rows {
                // Successive deletions of a queue's head become one fragment, which a scan skips at once.
                inserted.from = old.from.clone();
            } else if *old.before > *from {
                self.add_fragment(Fragment {
                    before: inserted.from.clone(),
                    ..Fragment::clone(old)
                });
            }
        }
        for old in covered.iter().filter(|old| old.from != inserted.from) {
            self.fragments.remove(&AbbreviatedKey::new(&old.from));
            self.memory_bytes -= old.get_memory_bytes();
        }
        self.add_fragment(inserted);
    }

    /// Notes a new row in the memtable. Returns whether that changes a fragment. The row gets a
    /// fragment of its own, so that a scan still seeks past the hidden rows on both sides.
    pub fn record_row(&mut self, key: &[u8]) -> bool {
        let Some(fragment) = self
            .find_covering(key)
            .filter(|fragment| !fragment.has_newer_rows)
        else {
            return false;
        };
        let old = fragment.clone();
        let mut marked = Fragment {
            has_newer_rows: true,
            ..old.clone()
        };
        if self.memory_bytes < MAX_SPLITTING_MEMORY_BYTES {
            (marked.from, marked.before) = (key.into(), [key, &[0]].concat().into());
            for (from, before) in [(&old.from, &marked.from), (&marked.before, &old.before)] {
                if from < before {
                    self.add_fragment(Fragment {
                        from: from.clone(),
                        before: before.clone(),
                        ..old
                    });
                }
            }
        }
        self.add_fragment(marked);
        true
    }

    #[inline]
    pub fn find_covering(&self, key: &[u8]) -> Option<&Fragment> {
        self.find_at_or_before(key)
            .filter(|fragment| *key < *fragment.before)
    }

    /// Returns the fragment that covers `key`, or else the nearest one below it.
    #[inline]
    pub fn find_at_or_before(&self, key: &[u8]) -> Option<&Fragment> {
        if self.is_empty() {
            return None;
        }
        Some(&self.fragments.get_prev(&AbbreviatedKey::new(key))?.fragment)
    }

    /// Returns the fragment that covers `key`, or else the nearest one above it.
    pub fn find_at_or_after(&self, key: &[u8]) -> Option<&Fragment> {
        self.find_covering(key)
            .or_else(|| Some(&self.fragments.get_next(&AbbreviatedKey::new(key))?.fragment))
    }

    /// Returns whether a key with `first_key <= key <= last_key` is covered.
    pub fn overlaps(&self, first_key: &[u8], last_key: &[u8]) -> bool {
        self.find_at_or_before(last_key)
            .is_some_and(|fragment| *first_key < *fragment.before)
    }

    /// Replaces the fragment with the same start, if there is one.
    fn add_fragment(&mut self, fragment: Fragment) {
        self.memory_bytes += fragment.get_memory_bytes();
        let replaced = self.fragments.insert(Element {
            from_abbreviation: abbreviate_key(&fragment.from),
            fragment: Arc::new(fragment),
        });
        self.memory_bytes -= replaced.map_or(0, |old| old.fragment.get_memory_bytes());
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn joins_adjacent_fragments_unless_the_older_one_has_newer_rows() {
        let mut tombstones = RangeTombstones::default();
        tombstones.insert_into_memtable(b"a", b"b", SequenceNumber(1), false);
        tombstones.insert_into_memtable(b"b", b"c", SequenceNumber(2), false);
        assert!(tombstones.record_row(b"b"));
        assert!(!tombstones.record_row(b"b") && !tombstones.record_row(b"c"));
        tombstones.insert_into_memtable(b"c", b"d", SequenceNumber(4), false);
        let fragments = tombstones.iter().map(|fragment| {
            (
                &*fragment.from,
                fragment.sequence.0,
                fragment.has_newer_rows,
            )
        });
        assert_eq!(
            Vec::from_iter(fragments),
            [(&b"a"[..], 2, false), (b"b", 2, true), (b"b\0", 4, false)]
        );
    }

    #[test]
    fn reports_newest_tombstone_of_each_key_and_leaves_clones_unchanged() {
        let mut random = SmallRng::seed_from_u64(0);
        let (mut tombstones, mut model) = (RangeTombstones::default(), [None; 4096]);
        let mut snapshots = Vec::new();
        for index in 0..6000 {
            let from: u16 = random.random_range(0..4000);
            let max_length = if index % 200 == 0 { 96 } else { 8 };
            let (before, sequence) = (
                from + random.random_range(0..max_length),
                SequenceNumber(index / 3),
            );
            tombstones.insert_into_memtable(
                &from.to_be_bytes(),
                &before.to_be_bytes(),
                sequence,
                true,
            );
            model[from.into()..before.into()].fill(Some(sequence));
            if index % 50 == 0 {
                snapshots.push((tombstones.clone(), model));
            }
        }
        for (tombstones, model) in snapshots {
            for (key, expected) in (0_u16..).zip(model) {
                let fragment = tombstones.find_covering(&key.to_be_bytes());
                assert_eq!(fragment.map(|fragment| fragment.sequence), expected);
            }
            let memory_bytes = tombstones.iter().map(Fragment::get_memory_bytes).sum();
            assert_eq!(tombstones.get_memory_bytes(), memory_bytes);
        }
    }
}
