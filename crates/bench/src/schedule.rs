//! When requests are due, and how they are spread over the connections.

use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::SliceRandom;

/// A burst takes this share of its period.
const BURST_SHARE: f64 = 0.1;
/// All requests of a period then fall into its burst.
pub(crate) const MAX_BURST_FACTOR: f64 = 1.0 / BURST_SHARE;

/// The times at which the requests of an open loop are due.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub start: Instant,
    /// The mean time between requests.
    pub interval_nanos: f64,
    /// The rate of a burst as a multiple of the mean rate.
    pub burst_factor: f64,
    pub burst_duration: Duration,
}

impl Schedule {
    pub fn get_due_time(&self, request_index: u64) -> Instant {
        let period_nanos = self.burst_duration.as_nanos() as f64 / BURST_SHARE;
        let periods = request_index as f64 * self.interval_nanos / period_nanos;
        // The shares of the period's requests that precede this one, and that are in its burst.
        let (share, burst_share) = (periods.fract(), self.burst_factor * BURST_SHARE);
        let time_share = match share < burst_share {
            true => share / self.burst_factor,
            false => 1.0 - (1.0 - BURST_SHARE) * (1.0 - share) / (1.0 - burst_share),
        };
        self.start + Duration::from_nanos(((periods.trunc() + time_share) * period_nanos) as u64)
    }
}

/// Returns the link index of each slot, in the order of their first use. A link has `depth` slots
/// on average and at least one, in a Zipf distribution with the exponent `skew`.
pub(crate) fn assign_slots(
    link_count: usize,
    depth: u32,
    skew: f64,
    rng: &mut impl Rng,
) -> Vec<usize> {
    let slot_count = link_count * depth as usize;
    if skew == 0.0 {
        return (0..link_count).cycle().take(slot_count).collect();
    }
    let get_weight = |link_index: usize| (link_index as f64 + 1.0).powf(-skew);
    let scale = slot_count as f64 / (0..link_count).map(get_weight).sum::<f64>();
    let list_slots = |link_index| {
        let count = (scale * get_weight(link_index)).round().max(1.0);
        std::iter::repeat_n(link_index, count as usize)
    };
    let mut slots: Vec<usize> = (0..link_count).flat_map(list_slots).collect();
    slots.shuffle(rng);
    slots
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_has_its_factor_of_the_mean_rate() {
        for (burst_factor, expected) in [
            (1.0, [100, 1000, 1100]),
            (4.0, [400, 1000, 1400]),
            (MAX_BURST_FACTOR, [1000, 1000, 2000]),
        ] {
            let schedule = Schedule {
                start: Instant::now(),
                interval_nanos: 1e6,
                burst_factor,
                burst_duration: Duration::from_millis(100),
            };
            let times = Vec::from_iter((0..3000).map(|index| schedule.get_due_time(index)));
            assert!(times.is_sorted());
            let counts = [100, 1000, 1100].map(|millis| {
                let end = schedule.start + Duration::from_micros(millis * 1000 - 1);
                times.partition_point(|&time| time < end)
            });
            assert_eq!(counts, expected, "burst_factor={burst_factor}");
        }
    }

    #[test]
    fn skew_gives_the_first_links_more_slots() {
        let count_slots = |skew| {
            let slots = assign_slots(3, 11, skew, &mut rand::rng());
            [0, 1, 2].map(|link_index| slots.iter().filter(|&&slot| slot == link_index).count())
        };
        assert_eq!(count_slots(0.0), [11, 11, 11]);
        assert_eq!(count_slots(1.0), [18, 9, 6]);
        assert_eq!(count_slots(20.0), [33, 1, 1]);
    }
}
