//! Chooses the shipment of a request.

use anyhow::{Context, Result};
use rand::Rng;
use rand_distr::Zipf;

use crate::ledger::{TrackingNumber, get_unix_micros};
use crate::{LoadOptions, Mix};

/// The share of requests in the mix `recent` that go to any shipment.
const ANY_SHIPMENT_PROBABILITY: f64 = 0.05;
/// A prime above every shipment count. Multiplying by it permutes the ranks, so that popular
/// shipments are not adjacent in creation order.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

/// Ranks from 0, where rank `r` has a probability proportional to `(r + 1) ^ -exponent`.
#[derive(Clone, Copy)]
pub(crate) struct RankDistribution(Zipf<f64>);

impl RankDistribution {
    pub fn new(rank_count: u64, exponent: f64) -> Result<Self> {
        let ranks = Zipf::new(rank_count as f64, exponent);
        Ok(Self(
            ranks.with_context(|| format!("invalid skew {exponent}"))?,
        ))
    }

    pub fn sample_rank(&self, rng: &mut impl Rng) -> u64 {
        rng.sample(self.0) as u64 - 1
    }
}

#[derive(Clone, Copy)]
pub(crate) struct ShipmentDistribution {
    shipment_count: u64,
    /// The number of newest shipments over which `ranks` is spread.
    active_count: u64,
    ranks: RankDistribution,
    drift_per_second: u32,
}

impl ShipmentDistribution {
    pub fn new(options: &LoadOptions, exponent: f64) -> Result<Self> {
        let active_count = match options.mix {
            Mix::Recent => options.recent_shipments.min(options.shipments),
            Mix::Skewed | Mix::Uniform => options.shipments,
        };
        Ok(Self {
            shipment_count: options.shipments,
            active_count,
            drift_per_second: options.drift,
            ranks: RankDistribution::new(active_count, exponent)?,
        })
    }

    pub fn sample_shipment(&self, rng: &mut impl Rng) -> TrackingNumber {
        // The wall clock gives commits, reads and other generators the same popular shipments.
        let drift: u128 = match self.drift_per_second {
            0 => 0,
            rate => u128::from(get_unix_micros()) * u128::from(rate) / 1_000_000,
        };
        TrackingNumber::from_index(self.sample_index(rng, drift as u64))
    }

    /// Each step of `drift` moves every shipment to the next rank, and the last to the first.
    fn sample_index(&self, rng: &mut impl Rng, drift: u64) -> u64 {
        let inactive_count = self.shipment_count - self.active_count;
        if inactive_count > 0 && rng.random_bool(ANY_SHIPMENT_PROBABILITY) {
            return rng.random_range(0..self.shipment_count);
        }
        let rank = self.ranks.sample_rank(rng) + 1 + self.active_count - drift % self.active_count;
        inactive_count + rank * RANK_MULTIPLIER % self.active_count
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    fn count_samples(mix: Mix, exponent: f64, drift: u64) -> Vec<u32> {
        let options = LoadOptions {
            shipments: 1000,
            recent_shipments: 100,
            mix,
            ..LoadOptions::default()
        };
        let distribution = ShipmentDistribution::new(&options, exponent).unwrap();
        let mut rng = SmallRng::seed_from_u64(1);
        let mut counts = vec![0; 1000];
        for _ in 0..100_000 {
            counts[distribution.sample_index(&mut rng, drift) as usize] += 1;
        }
        counts
    }

    #[test]
    fn drift_moves_the_most_popular_shipment_down_by_one_rank() {
        let [before, after] = [999, 1000].map(|drift| {
            let counts = count_samples(Mix::Skewed, 1.0, drift);
            let mut indexes: Vec<usize> = (0..counts.len()).collect();
            indexes.sort_by_key(|&index| std::cmp::Reverse(counts[index]));
            indexes
        });
        assert_eq!(before[..3], after[1..4]);
    }

    #[test]
    fn exponent_zero_is_uniform() {
        let counts = count_samples(Mix::Skewed, 0.0, 0);
        assert!(counts.iter().all(|count| (50..150).contains(count)));
    }

    #[test]
    fn recent_mix_sends_a_twentieth_to_any_shipment() {
        let old_count: u32 = count_samples(Mix::Recent, 0.8, 0)[..900].iter().sum();
        assert!((4200..4800).contains(&old_count), "old_count={old_count}");
    }
}
