//! Compares the times of new commits with this machine's clock. `restore --time` cannot detect a
//! primary's clock that has always been behind, but a continuous backup can.

use std::time::{Duration, Instant};

use crate::freshness::STALE_TIMEOUT;

/// A commit that is newest on a current node can be two marks old.
const TOLERANCE: Duration = STALE_TIMEOUT.saturating_mul(2);
/// A pause of the backup delays the commits that are in transit, but no later ones.
const MIN_DURATION: Duration = Duration::from_secs(1);

/// The state of one connection.
#[derive(Debug, Default)]
pub struct ClockCheck {
    /// When the current series of commits outside the tolerance began.
    start_time: Option<Instant>,
    has_warned: bool,
}

impl ClockCheck {
    /// Takes the newest commit of a current node, which was made at `commit_time_us` and has arrived
    /// at `arrival_time_us` and `now`. Returns at most one warning.
    pub fn check_commit(
        &mut self,
        commit_time_us: u64,
        arrival_time_us: u64,
        now: Instant,
    ) -> Option<String> {
        let difference = Duration::from_micros(commit_time_us.abs_diff(arrival_time_us));
        self.start_time = (difference > TOLERANCE).then(|| self.start_time.unwrap_or(now));
        if now < self.start_time? + MIN_DURATION || std::mem::replace(&mut self.has_warned, true) {
            return None;
        }
        let direction = if commit_time_us < arrival_time_us {
            "behind"
        } else {
            "ahead of"
        };
        Some(format!(
            "the primary's clock is {} s {direction} this machine's, and `restore --time` uses the primary's",
            difference.as_secs()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warns_once_of_a_lasting_difference_and_not_of_a_pause() {
        let (mut check, start_time) = (ClockCheck::default(), Instant::now());
        // The time of each commit and of its arrival, in seconds.
        let commits = [
            (100, 100),
            (101, 200),
            (201, 201),
            (142, 202),
            (143, 203),
            (144, 204),
        ];
        let warnings = commits.map(|(commit_s, arrival_s)| {
            let now = start_time + Duration::from_secs(arrival_s);
            check.check_commit(commit_s * 1_000_000, arrival_s * 1_000_000, now)
        });
        assert_eq!(warnings.iter().flatten().count(), 1);
        assert!(warnings[4].as_ref().unwrap().contains("is 60 s behind"));
    }
}
