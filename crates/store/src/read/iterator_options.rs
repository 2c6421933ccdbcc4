//! The parameters of an iterator: its range, its direction and how it reads files.

use std::ops::Bound;

use waybill_sstable::{HashedKey, IoMode};

use crate::SequenceNumber;
use crate::key::KeyRange;
use crate::range_tombstones::Fragment;

/// How files are read.
#[derive(Clone, Copy)]
pub(crate) enum Access<'a> {
    /// Through the block cache, skipping the files whose filter excludes `prefix`.
    Cached {
        mode: IoMode<'a>,
        prefix: Option<&'a HashedKey<'a>>,
    },
    /// Forwards, in large reads that bypass the block cache.
    Sequential,
}

#[derive(Clone, Copy)]
pub(crate) struct IteratorOptions<'a> {
    pub range: KeyRange<'a>,
    pub reverse: bool,
    /// The most rows that the caller takes. It only sizes the reads from the disk.
    pub limit: usize,
    /// Memtable entries with a higher sequence number are ignored.
    pub sequence: SequenceNumber,
    pub access: Access<'a>,
    /// The length from which spans are collected, if they are.
    pub min_tombstone_span_length: Option<u64>,
}

impl<'a> IteratorOptions<'a> {
    /// Returns the options of a flush or a compaction.
    pub fn sequential(range: KeyRange<'a>) -> Self {
        Self {
            range,
            reverse: false,
            limit: usize::MAX,
            sequence: SequenceNumber::MAX,
            access: Access::Sequential,
            min_tombstone_span_length: None,
        }
    }

    /// Returns the options of a search in memtables, including their unpublished entries.
    pub fn in_memory(range: KeyRange<'a>) -> Self {
        Self {
            access: Access::Cached {
                mode: IoMode::Blocking,
                prefix: None,
            },
            ..Self::sequential(range)
        }
    }

    pub fn get_start(&self) -> Bound<&'a [u8]> {
        match self.reverse {
            true => self.range.upper.map_or(Bound::Unbounded, Bound::Excluded),
            false => Bound::Included(self.range.lower),
        }
    }

    /// Returns a key beyond which the iterator needs no entry.
    pub fn get_end(&self) -> Option<&'a [u8]> {
        match self.reverse {
            true => Some(self.range.lower).filter(|lower| !lower.is_empty()),
            false => self.range.upper,
        }
    }

    /// Returns the complete prefix that all keys in the range share, if it is known.
    pub fn get_prefix(&self) -> Option<&'a HashedKey<'a>> {
        match self.access {
            Access::Cached { prefix, .. } => prefix,
            Access::Sequential => None,
        }
    }

    /// Returns whether a cursor that has moved to `key` is still within the range.
    #[inline]
    pub fn includes(&self, key: &[u8]) -> bool {
        match self.reverse {
            // `memcmp` takes over 100 ns on the dangling pointer of an empty slice.
            true => self.range.lower.is_empty() || key >= self.range.lower,
            false => self.range.ends_after(key),
        }
    }

    /// Returns whether a cursor that has moved to `key` has left `fragment` behind.
    pub fn has_passed(&self, fragment: &Fragment, key: &[u8]) -> bool {
        match self.reverse {
            true => *key < *fragment.from,
            false => *key >= *fragment.before,
        }
    }

    /// Returns the number of steps that cost about as much as one seek.
    pub fn get_seek_cost(&self) -> usize {
        match self.access {
            Access::Cached { .. } => 8,
            Access::Sequential => 8192,
        }
    }
}
