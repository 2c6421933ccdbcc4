//! The source of time, which a simulator replaces.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// Provides the current time.
pub trait Clock: Send + Sync {
    /// Returns the time since an arbitrary origin. It never decreases.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns the wall time. It is recorded in commits, and no decision depends on it.
    fn get_unix_time(&self) -> Duration;
}

/// The clocks of the operating system.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn get_monotonic_time(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ORIGIN.elapsed()
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
    }
}
