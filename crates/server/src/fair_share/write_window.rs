//! Bounds the commits that one user has in the pipeline.
//!
//! The pipeline serves commits in order, so whatever a user has in it delays everybody. All users have the same
//! window, which only the busiest reach. It follows the commit latency of the others, as a congestion window
//! follows losses.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep_until};

use super::{FairShares, UserShare};
use crate::counters::Totals;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A node is busy from this many reads and commits in a sample, which long reads alone do not reach.
const MIN_BUSY_REQUEST_COUNT: u64 = 100;
/// A writer, and a user that has reached the window, count as such for this many samples.
const MEMORY_SAMPLE_COUNT: u32 = 50;
/// Every user may have this much in the pipeline, which is about 30 commits of the ledger.
const GUARANTEED_BYTES: usize = 32_000;
/// A window below [`GUARANTEED_BYTES`] only lengthens the pause after a large commit.
const MIN_WINDOW_BYTES: f64 = 2e3;
/// A request of this length is a large commit. Alone in the window, a series of those would still fill the
/// pipeline, so a user may send one window of them per [`PACING_INTERVAL`].
pub const LARGE_COMMIT_BYTES: usize = 128 << 10;
const PACING_INTERVAL: Duration = Duration::from_millis(1);
/// Leaves the imports of a user 16 MB/s, as the node's import pacer does for all.
const MIN_IMPORT_WINDOW_BYTES: usize = 16_000;
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// The window at the start of a flood.
const INITIAL_WINDOW_BYTES: f64 = 512e3;
/// The window of a lone writer. It keeps the pipeline full, and the first commit of another waits for no more.
const MAX_WINDOW_BYTES: f64 = 16e6;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.5;
/// A commit is slow above this latency, and above three times the lowest: a smaller window cannot remove the
/// latency of a slow disk or a distant quorum.
const MIN_TARGET_MICROS: f64 = 6000.0;
/// The share of the other writers that may have a slow commit in one sample.
const MAX_SLOW_SHARE: f64 = 0.02;

/// The latencies of one writer since the last sample. Most commits only read it.
pub(super) struct WriteSample {
    min_micros: AtomicU64,
    max_micros: AtomicU64,
    /// The samples for which it still counts as a writer.
    activity_countdown: AtomicU32,
}

impl Default for WriteSample {
    fn default() -> Self {
        Self {
            min_micros: u64::MAX.into(),
            max_micros: 0.into(),
            activity_countdown: 0.into(),
        }
    }
}

impl WriteSample {
    #[inline]
    fn record_latency(&self, latency: Duration) {
        let micros = latency.as_micros() as u64 + 1;
        if micros < self.min_micros.load(Relaxed) {
            self.min_micros.store(micros, Relaxed);
        }
        if micros > self.max_micros.load(Relaxed) {
            self.max_micros.store(micros, Relaxed);
        }
    }

    fn add_to(&self, sample: &mut Sample, is_limited: bool) {
        let max_micros = self.max_micros.swap(0, Relaxed);
        let min_micros = self.min_micros.swap(u64::MAX, Relaxed);
        let is_writer = count_down(&self.activity_countdown, max_micros > 0);
        sample.writer_count += usize::from(is_writer);
        if !is_limited {
            sample.has_light_writer |= is_writer;
            sample
                .latencies
                .extend((max_micros > 0).then_some((min_micros, max_micros)));
        }
    }
}

/// Returns whether `has_occurred` was true within the last [`MEMORY_SAMPLE_COUNT`] calls.
fn count_down(countdown: &AtomicU32, has_occurred: bool) -> bool {
    let count = if has_occurred {
        MEMORY_SAMPLE_COUNT
    } else {
        countdown.load(Relaxed).saturating_sub(1)
    };
    countdown.store(count, Relaxed);
    count > 0
}

/// The commits of one user that have no outcome yet.
#[derive(Default)]
pub(super) struct PendingWrites {
    size_bytes: AtomicUsize,
    sample: WriteSample,
    /// Whether the first connection in `queue` waits for `release`.
    is_blocked: AtomicBool,
    /// Whether one has waited since the last sample.
    has_waited: AtomicBool,
    /// Whether the user has sent a part of an import since the last sample.
    has_imported: AtomicBool,
    limit_countdown: AtomicU32,
    queue: Mutex<()>,
    release: Notify,
    /// The earliest start of the next large commit.
    pause_end_time: Mutex<Option<Instant>>,
}

/// Counts commits against the window of their user until it is dropped.
pub struct WriteCharge {
    share: Arc<UserShare>,
    size_bytes: usize,
}

impl WriteCharge {
    #[inline]
    pub fn new(share: Arc<UserShare>, size_bytes: usize) -> Self {
        share.writes.size_bytes.fetch_add(size_bytes, SeqCst);
        Self { share, size_bytes }
    }
}

impl Drop for WriteCharge {
    #[inline]
    fn drop(&mut self) {
        let writes = &self.share.writes;
        writes.size_bytes.fetch_sub(self.size_bytes, SeqCst);
        if writes.is_blocked.load(SeqCst) {
            writes.release.notify_one();
        }
    }
}

pub struct WriteWindow {
    size_bytes: AtomicUsize,
    /// Whether any user is connected.
    is_controlled: AtomicBool,
    start: Notify,
}

impl Default for WriteWindow {
    fn default() -> Self {
        Self {
            size_bytes: (INITIAL_WINDOW_BYTES as usize).into(),
            is_controlled: false.into(),
            start: Notify::new(),
        }
    }
}

impl WriteWindow {
    pub(super) fn start_control(&self) {
        self.start.notify_one();
    }

    /// Returns whether a connection of the user may begin a batch without [`Self::wait_for_room`].
    #[inline]
    pub fn has_room(&self, share: &UserShare) -> bool {
        !share.writes.is_blocked.load(Relaxed) && self.has_free_bytes(&share.writes)
    }

    #[inline]
    fn has_free_bytes(&self, writes: &PendingWrites) -> bool {
        writes.size_bytes.load(SeqCst) < self.size_bytes.load(Relaxed).max(GUARANTEED_BYTES)
    }

    /// Waits until the user may send a large commit of `length_bytes`.
    pub async fn pace_large_commit(&self, share: &UserShare, length_bytes: usize) {
        self.pace_write(share, length_bytes, 0).await;
    }

    /// Waits until the user may send a part of an import of `length_bytes`.
    pub async fn pace_import_part(&self, share: &UserShare, length_bytes: usize) {
        self.pace_write(share, length_bytes, MIN_IMPORT_WINDOW_BYTES)
            .await;
        share.writes.has_imported.store(true, Relaxed);
    }

    async fn pace_write(&self, share: &UserShare, length_bytes: usize, min_window_bytes: usize) {
        let mut end_time = share.writes.pause_end_time.lock().await;
        while let Some(time) = end_time.filter(|&time| time > Instant::now()) {
            share.writes.has_waited.store(true, Relaxed);
            sleep_until(time.min(Instant::now() + SAMPLE_INTERVAL / 2)).await;
        }
        let window_count = length_bytes / self.size_bytes.load(Relaxed).max(min_window_bytes);
        *end_time = Some(Instant::now() + MAX_PAUSE.min(PACING_INTERVAL * window_count as u32));
    }

    /// The connections of a user continue in the order of their calls.
    pub async fn wait_for_room(&self, share: &UserShare) {
        /// Also ends a wait that is cancelled.
        struct Blockage<'a>(&'a AtomicBool);
        impl Drop for Blockage<'_> {
            fn drop(&mut self) {
                self.0.store(false, SeqCst);
            }
        }
        let writes = &share.writes;
        let _head = writes.queue.lock().await;
        writes.is_blocked.store(true, SeqCst);
        let _blockage = Blockage(&writes.is_blocked);
        while !self.has_free_bytes(writes) {
            writes.has_waited.store(true, Relaxed);
            writes.release.notified().await;
        }
    }
}

impl FairShares {
    /// Records the latency of a write of a user, or of a role.
    #[inline]
    pub fn record_write(&self, charge: Option<&WriteCharge>, latency: Duration) {
        match charge {
            Some(charge) => charge.share.writes.sample.record_latency(latency),
            None if self.write_window.is_controlled.load(Relaxed) => {
                self.role_writes.record_latency(latency)
            }
            None => {}
        }
    }

    /// Adjusts the window, and notes whether the node is busy, while any user is connected.
    pub async fn control_write_window(&self) -> Infallible {
        let (window, mut controller) = (&self.write_window, Controller::default());
        let (mut request_count, busy_countdown) = (0, AtomicU32::new(0));
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let (shares, mut sample) = (self.list_used_shares(), Sample::default());
            window.is_controlled.store(!shares.is_empty(), Relaxed);
            if shares.is_empty() {
                window.start.notified().await;
            }
            let totals = Totals::collect();
            let previous_count = std::mem::replace(
                &mut request_count,
                totals.read_latency.get_count() + totals.commit_latency.get_count(),
            );
            let is_busy = request_count >= previous_count + MIN_BUSY_REQUEST_COUNT;
            self.is_busy
                .store(count_down(&busy_countdown, is_busy), Relaxed);
            self.role_writes.add_to(&mut sample, false);
            for UserShare { writes, .. } in shares.iter().map(Arc::as_ref) {
                let has_waited =
                    writes.has_waited.swap(false, Relaxed) || writes.is_blocked.load(Relaxed);
                let has_imported = writes.has_imported.swap(false, Relaxed);
                sample.has_waited |= has_waited;
                sample.has_imported |= has_imported;
                let is_limited = count_down(&writes.limit_countdown, has_waited || has_imported);
                writes.sample.add_to(&mut sample, is_limited);
            }
            window
                .size_bytes
                .store(controller.adjust_window(&sample) as usize, Relaxed);
        }
    }
}

/// What has happened in one interval.
#[derive(Default)]
struct Sample {
    /// Whether the window has delayed any user.
    has_waited: bool,
    /// Whether any user has imported. The node's import pacer can delay it more than the window does.
    has_imported: bool,
    /// The users, and the roles as one, that have written recently.
    writer_count: usize,
    /// Whether the window has recently delayed not all of those.
    has_light_writer: bool,
    /// The lowest and the highest latency in µs of each such writer that has had a reply.
    latencies: Vec<(u64, u64)>,
}

struct Controller {
    window_bytes: f64,
    min_latency_micros: f64,
}

impl Default for Controller {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            min_latency_micros: f64::INFINITY,
        }
    }
}

impl Controller {
    /// Returns the new window.
    fn adjust_window(&mut self, sample: &Sample) -> f64 {
        if let Some(&(micros, _)) = sample.latencies.iter().min() {
            // It doubles within 14 s, and so follows a lasting change.
            self.min_latency_micros = (self.min_latency_micros * 1.001).min(micros as f64);
        }
        let target_micros = MIN_TARGET_MICROS.max(3.0 * self.min_latency_micros);
        let slow_writers = sample
            .latencies
            .iter()
            .filter(|latency| latency.1 as f64 > target_micros);
        let is_slow = slow_writers.count() as f64 > MAX_SLOW_SHARE * sample.latencies.len() as f64;
        let bytes = self.window_bytes;
        self.window_bytes = match sample.has_waited {
            _ if is_slow && (sample.has_waited || sample.has_imported) => bytes * DECREASE_FACTOR,
            true if !sample.has_light_writer => bytes * 2.0,
            true if sample.latencies.is_empty() => bytes,
            true => bytes * INCREASE_FACTOR,
            false => bytes + (INITIAL_WINDOW_BYTES - bytes) * if is_slow { 0.5 } else { 0.02 },
        }
        .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        match sample.writer_count {
            0 | 1 => MAX_WINDOW_BYTES,
            _ => self.window_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    /// Returns the latencies in ms of the last 500 of 1,000 samples, beside a flood, and the last window.
    /// `get_latency_ms` maps the window to the latency of another writer, if there is one.
    fn simulate_flood(get_latency_ms: impl Fn(f64) -> Option<f64>) -> (Vec<f64>, f64) {
        let (mut controller, mut window_bytes) = (Controller::default(), INITIAL_WINDOW_BYTES);
        let mut latencies = Vec::new();
        for _ in 0..1000 {
            let [min, max] =
                [0.0, window_bytes].map(|bytes| get_latency_ms(bytes).map(|ms| (ms * 1e3) as u64));
            latencies.extend(get_latency_ms(window_bytes));
            window_bytes = controller.adjust_window(&Sample {
                has_waited: true,
                has_imported: false,
                writer_count: 2,
                has_light_writer: max.is_some(),
                latencies: Vec::from_iter(min.zip(max)),
            });
        }
        (latencies.split_off(latencies.len() / 2), window_bytes)
    }

    #[test]
    fn window_keeps_the_latency_of_others_near_the_target() {
        for bytes_per_ms in [1e4, 1e5, 1e6] {
            let (latencies, _) = simulate_flood(|bytes| Some(1.0 + bytes / bytes_per_ms));
            assert!(
                latencies.iter().all(|latency| (3.0..6.5).contains(latency)),
                "{latencies:?}"
            );
        }
    }

    #[test]
    fn window_ignores_a_latency_that_it_does_not_cause() {
        assert_eq!(simulate_flood(|_| Some(80.0)).1, MAX_WINDOW_BYTES);
        assert_eq!(simulate_flood(|_| None).1, MAX_WINDOW_BYTES);
    }

    #[test]
    fn import_that_the_window_has_not_delayed_shrinks_it_while_others_are_slow() {
        let adjust_window = |has_imported| {
            Controller::default().adjust_window(&Sample {
                has_imported,
                writer_count: 2,
                has_light_writer: true,
                latencies: vec![(1000, 9000)],
                ..Sample::default()
            })
        };
        assert_eq!(adjust_window(false), INITIAL_WINDOW_BYTES);
        assert_eq!(adjust_window(true), INITIAL_WINDOW_BYTES * DECREASE_FACTOR);
    }

    #[tokio::test]
    async fn smallest_window_leaves_an_import_16_megabytes_per_second() {
        let (window, share) = (WriteWindow::default(), UserShare::new(1));
        window.size_bytes.store(MIN_WINDOW_BYTES as usize, Relaxed);
        let start_time = Instant::now();
        window.pace_import_part(&share, 1_600_000).await;
        let end_time = share.writes.pause_end_time.lock().await.unwrap();
        assert!((start_time..=Instant::now()).contains(&(end_time - Duration::from_millis(100))));
    }

    #[test]
    fn full_window_delays_only_its_user_until_an_outcome() {
        let (window, [busy, other]) = (WriteWindow::default(), [1, 1].map(UserShare::new));
        let charge = WriteCharge::new(busy.clone(), INITIAL_WINDOW_BYTES as usize);
        assert!(!window.has_room(&busy) && window.has_room(&other));
        assert_eq!(window.wait_for_room(&busy).now_or_never(), None);
        let mut wait = pin!(window.wait_for_room(&busy));
        assert_eq!((&mut wait).now_or_never(), None);
        drop(charge);
        // A later connection must not overtake the waiting one.
        assert!(!window.has_room(&busy));
        assert_eq!(wait.now_or_never(), Some(()));
        assert!(window.has_room(&busy));
    }
}
