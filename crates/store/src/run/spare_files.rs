//! Obsolete files that are kept to be overwritten.
//!
//! Overwriting reuses a file's blocks and cached pages. Removing it and creating another costs a
//! discard, which can occupy the device for as long as the write did, and new pages.
//!
//! A spare keeps its old name, which no durable manifest lists, so a restart removes it.
//!
//! Spares are released once the node is idle, and leave the page cache at once if reads have recently missed it.

use std::collections::BTreeSet;

/// The lengths and numbers of the spare files.
#[derive(Default)]
pub(crate) struct SpareFiles(BTreeSet<(u64, u64)>);

impl SpareFiles {
    pub fn add(&mut self, number: u64, length: u64) {
        self.0.insert((length, number));
    }

    /// Takes the longest spare that a file of `expected_length` leaves little of.
    pub fn take_best_fit(&mut self, expected_length: u64) -> Option<u64> {
        let max_length = expected_length + expected_length / 8;
        let spare = *self.0.range(..=(max_length, u64::MAX)).next_back()?;
        self.0.take(&spare).map(|(_, number)| number)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.0.iter().map(|spare| spare.0).sum()
    }

    /// Takes the oldest spare if all of them together exceed `budget_bytes`.
    pub fn take_excess(&mut self, budget_bytes: u64) -> Option<u64> {
        if self.get_total_bytes() <= budget_bytes {
            return None;
        }
        let spare = *self.0.iter().min_by_key(|spare| spare.1)?;
        self.0.take(&spare).map(|(_, number)| number)
    }
}
