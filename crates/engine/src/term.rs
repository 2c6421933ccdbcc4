//! How terms and LSNs relate.
//!
//! An election raises the term by 1. A forced promotion raises it by at least
//! [`GENERATION_DISTANCE`], and so starts a generation.
//!
//! | Event | LSNs that are skipped |
//! |---|---|
//! | The first start after `waybill init` | One for each microsecond since then |
//! | An election with synchronous followers | [`TERM_LSN_GAP`] per term |
//! | A restart without them | About one for each microsecond since the last start. At the first start after an upgrade, since December 2026 |
//! | A restore, a forced promotion, a lossy repair, or the start of a primary on a copied or old disk | 2^40 or more |

use waybill_wal::Lsn;

use crate::Epoch;

/// The least distance between the terms before and after a forced promotion.
pub const GENERATION_DISTANCE: u64 = 1 << 16;

/// The LSNs that a synchronous epoch skips for each term since the last frame. A primary has less than
/// half as many uncommitted frames, so no two terms share an LSN.
pub const TERM_LSN_GAP: Lsn = 1 << 24;

/// The least number of LSNs that a promotion skips if it may discard commits.
const MIN_JUMP_GAP: Lsn = (1 << 40) - 1;

/// The bits of an epoch's id that mark the gap before it as that of an election.
const ELECTION_MARK_MASK: u64 = (1 << 24) - 1;
const ELECTION_MARK: u64 = 0x45_4c_43;

/// Returns whether no forced promotion lies between `earlier_term` and `later_term`.
pub fn is_same_generation(earlier_term: u64, later_term: u64) -> bool {
    later_term.saturating_sub(earlier_term) < GENERATION_DISTANCE
}

/// Returns the LSN of the synchronous epoch of `term`, after the frame `last_lsn` of `last_term`.
pub fn get_election_lsn(last_lsn: Lsn, last_term: u64, term: u64) -> Lsn {
    let term_count = term.saturating_sub(last_term);
    (last_lsn + 1).saturating_add(term_count.saturating_mul(TERM_LSN_GAP))
}

/// Returns the id of an epoch that skips `lsn_count` LSNs and gives up no commit. It is `random_id`,
/// with a mark if `lsn_count` alone would indicate a jump.
pub fn get_election_epoch_id(random_id: u64, lsn_count: Lsn) -> u64 {
    match is_election_gap(lsn_count) {
        true => random_id,
        false => random_id & !ELECTION_MARK_MASK | ELECTION_MARK,
    }
}

/// Returns whether no jump skips `lsn_count` LSNs, whatever the id of its epoch.
pub fn is_election_gap(lsn_count: Lsn) -> bool {
    lsn_count < MIN_JUMP_GAP || lsn_count.is_multiple_of(TERM_LSN_GAP)
}

/// Returns whether the gap before `epoch` is that of an election that gives up no commit.
pub fn has_election_gap(epoch: &Epoch) -> bool {
    is_election_gap(epoch.first_lsn - epoch.previous_lsn - 1)
        || epoch.id & ELECTION_MARK_MASK == ELECTION_MARK
}

/// Returns the `epochs` that give up commits: those of a forced promotion, of a restore, and of a
/// primary that knows that it has lost frames. A restore keeps the term. An election skips fewer LSNs
/// than the others, or a multiple of [`TERM_LSN_GAP`], or has a mark in its id.
pub fn list_jumps(epochs: &[Epoch]) -> impl Iterator<Item = &Epoch> {
    let pairs = epochs.windows(2).filter(|pair| {
        let gap = pair[1].first_lsn - pair[1].previous_lsn - 1;
        match pair[0].term == pair[1].term || !is_same_generation(pair[0].term, pair[1].term) {
            true => gap > 0,
            false => !has_election_gap(&pair[1]),
        }
    });
    let first = epochs.first().filter(|epoch| match epoch.previous_lsn {
        0 => !has_election_gap(epoch),
        previous_lsn => epoch.first_lsn > previous_lsn + 1,
    });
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
            (1, 5000),
            (3, 2 * TERM_LSN_GAP),
            (3, 9),
            (4, 777),
            (5, MIN_JUMP_GAP),
            (6, 3 << 40),
            (7, (3 << 40) + 5),
            (8 + GENERATION_DISTANCE, 1 << 40),
        ] {
            epochs.push(Epoch {
                id: match term {
                    7 => get_election_epoch_id(u64::MAX, gap),
                    _ => epochs.len() as u64,
                },
                term,
                first_lsn: last_lsn + 1 + gap,
                previous_lsn: last_lsn,
            });
            last_lsn += gap + 10;
        }
        let ids: Vec<u64> = list_jumps(&epochs).map(|epoch| epoch.id).collect();
        assert_eq!(ids, [2, 4, 7]);
    }
}
