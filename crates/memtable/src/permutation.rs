//! The key order of a node's slots, in one word that can be replaced atomically.

/// The most slots whose 4-bit indexes fit in a word beside their count.
pub(crate) const SLOT_COUNT: usize = 15;

/// Maps ranks (positions in key order) to slots. Nibble `rank` holds that rank's slot, and the top
/// nibble holds the length. Nibbles at or above the length are unspecified.
#[derive(Clone, Copy)]
pub(crate) struct Permutation(pub(crate) u64);

const LENGTH_SHIFT: usize = 4 * SLOT_COUNT;

impl Permutation {
    pub(crate) fn create_identity(length: usize) -> Self {
        Self::from_parts(0x0edc_ba98_7654_3210, length)
    }

    fn from_parts(slots: u64, length: usize) -> Self {
        assert!(length <= SLOT_COUNT, "length={length} exceeds {SLOT_COUNT}");
        Self(slots & get_mask_below(SLOT_COUNT) | (length as u64) << LENGTH_SHIFT)
    }

    #[inline]
    pub(crate) fn get_length(self) -> usize {
        (self.0 >> LENGTH_SHIFT) as usize
    }

    #[inline]
    pub(crate) fn get_slot(self, rank: usize) -> usize {
        (self.0 >> (4 * rank) & 0xf) as usize
    }

    pub(crate) fn insert(self, rank: usize, slot: usize) -> Self {
        let below = get_mask_below(rank);
        let slots = self.0 & below | (slot as u64) << (4 * rank) | (self.0 & !below) << 4;
        Self::from_parts(slots, self.get_length() + 1)
    }

    pub(crate) fn remove(self, rank: usize) -> Self {
        let below = get_mask_below(rank);
        Self::from_parts(self.0 & below | self.0 >> 4 & !below, self.get_length() - 1)
    }
}

fn get_mask_below(rank: usize) -> u64 {
    (1 << (4 * rank)) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_slots(permutation: Permutation) -> Vec<usize> {
        (0..permutation.get_length())
            .map(|rank| permutation.get_slot(rank))
            .collect()
    }

    #[test]
    fn insert_and_remove_match_a_vector_at_every_rank() {
        for length in 0..SLOT_COUNT {
            for rank in 0..=length {
                let mut expected: Vec<usize> = (0..length).collect();
                expected.insert(rank, length);
                let permutation = Permutation::create_identity(length).insert(rank, length);
                assert_eq!(list_slots(permutation), expected);
                expected.remove(length - rank);
                assert_eq!(list_slots(permutation.remove(length - rank)), expected);
            }
        }
    }
}
