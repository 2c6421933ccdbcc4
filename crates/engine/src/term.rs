//! How terms and LSNs relate.
//!
//! An election raises the term by 1. A forced promotion raises it by at least
//! [`GENERATION_DISTANCE`], and so starts a generation.

use waybill_wal::Lsn;

use crate::Epoch;

/// The least distance between the terms before and after a forced promotion.
pub const GENERATION_DISTANCE: u64 = 1 << 16;

/// The LSNs that a synchronous epoch skips for each term since the last frame. A primary has less than
/// half as many uncommitted frames, so no two terms share an LSN.
pub const TERM_LSN_GAP: Lsn = 1 << 24;

/// Returns whether no forced promotion lies between `earlier_term` and `later_term`.
pub fn is_same_generation(earlier_term: u64, later_term: u64) -> bool {
    later_term.saturating_sub(earlier_term) < GENERATION_DISTANCE
}

/// Returns the LSN of the synchronous epoch of `term`, after the frame `last_lsn` of `last_term`.
pub fn get_election_lsn(last_lsn: Lsn, last_term: u64, term: u64) -> Lsn {
    let term_count = term.saturating_sub(last_term);
    (last_lsn + 1).saturating_add(term_count.saturating_mul(TERM_LSN_GAP))
}

/// Returns the `epochs` that skip LSNs which clients may know: those of a forced promotion, of a
/// restore, and of a primary that has lost frames. The gap of an election holds no such LSN.
pub fn list_jumps(epochs: &[Epoch]) -> impl Iterator<Item = &Epoch> {
    let pairs = epochs.windows(2).filter(|pair| {
        let (last_term, epoch) = (pair[0].term, pair[1]);
        epoch.first_lsn > epoch.previous_lsn + 1
            && epoch.first_lsn != get_election_lsn(epoch.previous_lsn, last_term, epoch.term)
    });
    let first = (epochs.first()).filter(|epoch| epoch.first_lsn > epoch.previous_lsn + 1);
    first.into_iter().chain(pairs.map(|pair| &pair[1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_of_an_election_is_no_jump() {
        let mut epochs = Vec::new();
        let mut last_lsn = 0;
        // (term, skipped LSNs)
        for (term, gap) in [(1, 0), (3, 2 * TERM_LSN_GAP), (3, 9), (4, 0), (5, 1 << 40)] {
            epochs.push(Epoch {
                id: epochs.len() as u64,
                term,
                first_lsn: last_lsn + 1 + gap,
                previous_lsn: last_lsn,
            });
            last_lsn += gap + 10;
        }
        let ids: Vec<u64> = list_jumps(&epochs).map(|epoch| epoch.id).collect();
        assert_eq!(ids, [2, 4]);
    }
}
