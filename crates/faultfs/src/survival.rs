//! Decides which unsynced changes survive a power loss.

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

/// Which unsynced changes survive a power loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survival {
    /// Only synced state remains.
    Nothing,
    /// Every change remains, except the pages that a failed sync discarded.
    Everything,
    /// A seeded subset remains, and the last write to each file may be torn.
    Subset,
}

impl Survival {
    /// Chooses each extreme explicitly, because independent choices almost never produce one.
    pub(crate) fn choose(random: &mut SmallRng) -> Self {
        match random.random_range(0..8) {
            0 => Self::Nothing,
            1 => Self::Everything,
            _ => Self::Subset,
        }
    }

    /// Chooses the survival probability of one class of changes, such as the sectors of one file.
    pub(crate) fn choose_probability(self, random: &mut SmallRng) -> f64 {
        const PROBABILITIES: [f64; 8] = [0.0, 0.1, 0.5, 0.5, 0.9, 0.99, 1.0, 1.0];
        match self {
            Self::Nothing => 0.0,
            Self::Everything => 1.0,
            Self::Subset => *PROBABILITIES.choose(random).expect("array is not empty"),
        }
    }
}
