//! The LSNs that the reads of a session must reflect.

use crate::Lsn;

/// A promotion that discards commits continues at least this far above their LSNs.
const MIN_LSN_JUMP: Lsn = 1 << 32;

#[derive(Clone, Debug, Default)]
pub(crate) struct SessionLsns {
    pub highest: Lsn,
    /// The highest LSN seen before each jump, until a node has shown that it was not discarded.
    pub unverified: Vec<Lsn>,
}

impl SessionLsns {
    pub fn observe_lsn(&mut self, lsn: Lsn) {
        let lower_lsn = lsn.min(self.highest);
        if lower_lsn > 0 && lsn.abs_diff(self.highest) >= MIN_LSN_JUMP {
            let mut lsns = self.unverified.iter_mut();
            match lsns.find(|other| other.abs_diff(lower_lsn) < MIN_LSN_JUMP) {
                Some(neighbor) => *neighbor = lower_lsn.max(*neighbor),
                None => self.unverified.push(lower_lsn),
            }
        }
        self.highest = lsn.max(self.highest);
    }

    /// Returns an LSN that a node reaches only after every jump that this session has seen.
    pub fn get_min_lsn_after_jumps(&self) -> Lsn {
        self.highest.saturating_sub(MIN_LSN_JUMP - 1)
    }

    pub fn remove_unverified_lsn(&mut self, lsn: Lsn) {
        self.unverified.retain(|&other| other != lsn);
    }

    /// `next_lsn` follows all commits that survive below `discarded_lsn`.
    pub fn replace_discarded_lsn(&mut self, discarded_lsn: Lsn, next_lsn: Lsn) {
        self.remove_unverified_lsn(discarded_lsn);
        if self.highest == discarded_lsn {
            self.highest = next_lsn;
        }
    }
}
