//! The entries of one set as they were before the writes that are not published yet.
//!
//! The writer runs ahead of the current view: by a millisecond on a primary, and by up to 20 ms on an
//! asynchronous follower. Without old versions, the most used entries would nearly always be too new.

use super::entry::{CacheEntry, EntryKey};
use crate::SequenceNumber;

/// A set keeps this many more versions after a reader has needed one. Each costs an allocation.
const MAX_CREDIT: u8 = 64;
/// Bounds the length of a search, if publication stalls.
const MAX_VERSION_COUNT: usize = 32;

#[derive(Default)]
pub struct OldVersions {
    /// Each entry with the sequence number from which on it is wrong.
    versions: Vec<(CacheEntry, SequenceNumber)>,
    credit: u8,
}

impl OldVersions {
    /// Returns the version of `key` for the view with `sequence`, and renews the credit.
    pub fn find_entry(
        &mut self,
        key: &EntryKey<'_>,
        sequence: SequenceNumber,
    ) -> Option<&CacheEntry> {
        self.credit = MAX_CREDIT;
        let entries = self.versions.iter().filter(|(_, end)| sequence < *end);
        (entries.map(|(entry, _)| entry))
            .find(|entry| entry.get_header().min_sequence <= sequence && entry.has_key(key))
    }

    /// Keeps `entry` for the views before `end_sequence`, if the credit allows. Returns whether it does.
    pub fn try_add_entry(&mut self, entry: &CacheEntry, end_sequence: SequenceNumber) -> bool {
        let is_kept = self.credit > 0 && self.versions.len() < MAX_VERSION_COUNT;
        if is_kept {
            self.credit -= 1;
            self.versions.push((entry.clone(), end_sequence));
        }
        is_kept
    }

    /// Removes the versions that are wrong from `sequence` on, and returns their memory.
    pub fn remove_before(&mut self, sequence: SequenceNumber) -> u64 {
        let removed = self.versions.extract_if(.., |(_, end)| *end <= sequence);
        removed.map(|(entry, _)| entry.get_memory_bytes()).sum()
    }

    pub fn is_unused(&self) -> bool {
        self.credit == 0 && self.versions.is_empty()
    }
}
