//! The delays between the attempts of a request.

use std::time::Duration;

const MIN_DELAY: Duration = Duration::from_millis(2);
const MAX_DELAY: Duration = Duration::from_millis(250);

/// Exponential back-off from 2 ms to 250 ms, with jitter, so that clients do not retry in step.
#[derive(Clone, Debug)]
pub struct Backoff(Duration);

impl Backoff {
    /// Starts at the shortest delay.
    pub fn new() -> Self {
        Self(MIN_DELAY)
    }

    /// Returns the delay before the next attempt, and doubles the following one.
    pub fn next_delay(&mut self) -> Duration {
        let delay = self.0.mul_f64(rand::random_range(0.5..1.0));
        self.0 = (2 * self.0).min(MAX_DELAY);
        delay
    }
}

impl Default for Backoff {
    fn default() -> Self {
        Self::new()
    }
}
