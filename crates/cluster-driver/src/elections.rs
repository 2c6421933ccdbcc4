//! Checks that the election after an asynchronous term has the vote of that term's primary.
//!
//! Without that vote, only commits that no follower holds are lost. Most runs have none at that moment,
//! or have a fault that may lose them anyway, so the rule itself is checked.

use std::collections::BTreeMap;

use waybill_engine::{Membership, is_same_generation};
use waybill_replication::protocol::MemberState;

/// The votes and the terms of one database.
#[derive(Default)]
pub(crate) struct Elections {
    /// For each term, the highest earlier term that any of its supporters had led.
    led_terms: BTreeMap<u64, u64>,
    /// For each term with an epoch frame, whether all of its memberships were asynchronous with several
    /// voters, and whether its primary has accepted writes.
    terms: BTreeMap<u64, (bool, bool)>,
}

impl Elections {
    pub fn record_vote(&mut self, state: &MemberState) {
        if let Some((term, _)) = state.vote.filter(|&(term, _)| state.led_term < term) {
            let led_term = self.led_terms.entry(term).or_default();
            *led_term = state.led_term.max(*led_term);
        }
    }

    /// Records the last `membership` of a log that ends in `term`.
    pub fn record_membership(&mut self, term: u64, membership: &Membership) {
        let (is_asynchronous, _) = self.terms.entry(term).or_insert((true, false));
        *is_asynchronous &=
            (membership.list_voter_sets()).all(|set| !set.is_synchronous() && set.voters.len() > 1);
    }

    /// Records that the primary of `term` accepts writes. Returns the earlier term whose primary it has
    /// replaced without its vote, if any. That vote may have gone to one of the `inherited_terms` in
    /// its log, whose primary has accepted no write.
    pub fn record_primary(&mut self, term: u64, inherited_terms: &[u64]) -> Option<u64> {
        self.terms.entry(term).or_default().1 = true;
        let mut earlier_terms = self.terms.range(..term).rev();
        let (&last_term, &(is_asynchronous, _)) = earlier_terms.find(|(_, state)| state.1)?;
        let has_vote = (inherited_terms.iter().chain([&term]))
            .any(|&later| later > last_term && self.led_terms.get(&later) >= Some(&last_term));
        (is_asynchronous && !has_vote && is_same_generation(last_term, term)).then_some(last_term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vote_of_the_last_primary_counts_only_for_a_term_in_the_log() {
        // The primary of term 2 has voted in term 3, whose primary has accepted no write.
        for (inherited_terms, expected) in [(&[1, 2, 3][..], None), (&[1, 2], Some(2))] {
            let mut elections = Elections {
                led_terms: [(2, 1), (3, 2), (4, 0)].into(),
                terms: [(2, (true, true)), (3, (false, false))].into(),
            };
            assert_eq!(elections.record_primary(4, inherited_terms), expected);
        }
    }
}
