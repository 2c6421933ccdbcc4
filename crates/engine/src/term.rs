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

/// The least number of LSNs that a promotion skips if it may discard commits.
const MIN_JUMP_GAP: Lsn = (1 << 40) - 1;

/// Returns whether no forced promotion lies between `earlier_term` and `later_term`.
pub fn is_same_generation(earlier_term: u64, later_term: u64) -> bool {
    later_term.saturating_sub(earlier_term) < GENERATION_DISTANCE
}

/// Returns the LSN of the synchronous epoch of `term`, after the frame `last_lsn` of `last_term`.
pub fn get_election_lsn(last_lsn: Lsn, last_term: u64, term: u64) -> Lsn {
    let term_count = term.saturating_sub(last_term);
    (last_lsn + 1).saturating_add(term_count.saturating_mul(TERM_LSN_GAP))
}

/// Returns the LSN of an election's epoch after the frame `last_lsn`: `min_lsn`, or slightly more if
/// [`list_jumps`] would take that for a jump.
pub fn get_restart_lsn(last_lsn: Lsn, min_lsn: Lsn) -> Lsn {
    match min_lsn - last_lsn - 1 {
        ..MIN_JUMP_GAP => min_lsn,
        gap => last_lsn + 1 + gap.next_multiple_of(TERM_LSN_GAP),
    }
}

/// Returns whether an election that gives up no commit can skip `lsn_count` LSNs.
pub fn is_election_gap(lsn_count: Lsn) -> bool {
    lsn_count < MIN_JUMP_GAP || lsn_count.is_multiple_of(TERM_LSN_GAP)
}

/// Returns the `epochs` that give up commits: those of a forced promotion, of a restore, and of a
/// primary that knows that it has lost frames. A restore keeps the term. An election skips fewer LSNs
/// than the others, or a multiple of [`TERM_LSN_GAP`].
pub fn list_jumps(epochs: &[Epoch]) -> impl Iterator<Item = &Epoch> {
    let pairs = epochs.windows(2).filter(|pair| {
        let gap = pair[1].first_lsn - pair[1].previous_lsn - 1;
        match pair[0].term == pair[1].term || !is_same_generation(pair[0].term, pair[1].term) {
            true => gap > 0,
            false => !is_election_gap(gap),
        }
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
        for (term, gap) in [
            (1, 0),
            (3, 2 * TERM_LSN_GAP),
            (3, 9),
            (4, 777),
            (5, MIN_JUMP_GAP),
            (6, get_restart_lsn(0, 3 << 40) - 1),
            (7 + GENERATION_DISTANCE, 1 << 40),
        ] {
            epochs.push(Epoch {
                id: epochs.len() as u64,
                term,
                first_lsn: last_lsn + 1 + gap,
                previous_lsn: last_lsn,
            });
            last_lsn += gap + 10;
        }
        let ids: Vec<u64> = list_jumps(&epochs).map(|epoch| epoch.id).collect();
        assert_eq!(ids, [2, 4, 6]);
    }
}
