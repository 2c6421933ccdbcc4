//! The state that all clients of one history share.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::client::{Client, Target};
use crate::connection::Info;
use crate::history::Exchange;

/// How long a cluster without faults may take to answer again and to catch up.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(30);

pub struct Recorder {
    pub addresses: Vec<SocketAddr>,
    seed: u64,
    start: Instant,
    /// The highest term in which a primary was seen serving, and that primary's index.
    primary: Mutex<(u64, usize)>,
    /// When an outdated primary was running, which justifies `DIVERGED`.
    divergence_periods: Mutex<Vec<Range<Duration>>>,
    next_client_id: AtomicU32,
    next_connection_id: AtomicU32,
    highest_lsn: AtomicU64,
    commit_count: AtomicU64,
    is_closed_loop: AtomicBool,
    /// Whether table files get damaged, which makes `CORRUPT` a refusal.
    pub expects_damage: AtomicBool,
    stop_time: OnceLock<Instant>,
    history: Mutex<Vec<Exchange>>,
}

impl Recorder {
    pub fn new(addresses: Vec<SocketAddr>, seed: u64) -> Self {
        Self {
            addresses,
            seed,
            start: Instant::now(),
            primary: Mutex::default(),
            divergence_periods: Mutex::default(),
            next_client_id: AtomicU32::new(0),
            next_connection_id: AtomicU32::new(0),
            highest_lsn: AtomicU64::new(0),
            commit_count: AtomicU64::new(0),
            is_closed_loop: AtomicBool::new(false),
            expects_damage: AtomicBool::new(false),
            stop_time: OnceLock::new(),
            history: Mutex::default(),
        }
    }

    pub fn create_client(&self, target: Target) -> Client<'_> {
        let id = self.next_client_id.fetch_add(1, Relaxed);
        let random = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(id));
        Client::new(self, id, target, random)
    }

    pub(super) fn allocate_connection_id(&self) -> u32 {
        self.next_connection_id.fetch_add(1, Relaxed)
    }

    pub(super) fn record_commit(&self, lsn: u64) {
        self.highest_lsn.fetch_max(lsn, Relaxed);
        self.commit_count.fetch_add(1, Relaxed);
    }

    pub(super) fn record_exchanges(&self, exchanges: &mut Vec<Exchange>) {
        self.history.lock().append(exchanges);
    }

    /// Sets whether the depots ignore their rate and send a full pipeline after each reply to one.
    pub fn set_closed_loop(&self, is_closed_loop: bool) {
        self.is_closed_loop.store(is_closed_loop, Relaxed);
    }

    pub fn is_closed_loop(&self) -> bool {
        self.is_closed_loop.load(Relaxed)
    }

    /// Returns the time on the history's clock.
    pub fn get_elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// Returns the highest LSN of an acknowledged commit.
    pub fn get_highest_lsn(&self) -> u64 {
        self.highest_lsn.load(Relaxed)
    }

    pub fn get_commit_count(&self) -> u64 {
        self.commit_count.load(Relaxed)
    }

    /// Asks the clients to resolve their outstanding commits and send no new ones.
    pub fn stop_load(&self) {
        self.stop_time.get_or_init(Instant::now);
    }

    pub fn is_running(&self) -> bool {
        self.stop_time.get().is_none()
    }

    /// Sleeps for `duration` or until the load stops. Returns whether it is still running.
    pub fn sleep_while_running(&self, duration: Duration) -> bool {
        let deadline = Instant::now() + duration;
        while self.is_running() && Instant::now() < deadline {
            thread::sleep(
                deadline
                    .saturating_duration_since(Instant::now())
                    .min(STOP_POLL_INTERVAL),
            );
        }
        self.is_running()
    }

    pub(super) fn may_retry(&self) -> bool {
        self.stop_time
            .get()
            .is_none_or(|time| time.elapsed() < RECOVERY_TIMEOUT)
    }

    /// Directs writes to `node` if it is a serving primary and no higher term is known.
    pub fn probe_for_primary(&self, node: usize) {
        if let Ok(info) = Info::fetch(self.addresses[node])
            && info.is_serving_primary()
            && let Ok(term) = info.get_number("term")
        {
            let mut primary = self.primary.lock();
            *primary = (*primary).max((term, node));
        }
    }

    /// Returns the term and the index of the node that receives the writes.
    pub fn get_primary(&self) -> (u64, usize) {
        *self.primary.lock()
    }

    /// Declares that an outdated primary was running between `start` and now.
    pub fn allow_divergence_since(&self, start: Duration) {
        self.divergence_periods
            .lock()
            .push(start..self.get_elapsed());
    }

    /// Fails if a finished client got `DIVERGED` outside the declared periods. No run discards an
    /// LSN that a client knows, so nothing else justifies that error.
    pub fn check_divergence(&self) -> Result<()> {
        let periods = self.divergence_periods.lock();
        let is_unjustified = |exchange: &&Exchange| {
            exchange.get_error_code() == Some(b"DIVERGED")
                && !periods.iter().any(|period| exchange.overlaps(period))
        };
        if let Some(exchange) = self.history.lock().iter().find(is_unjustified) {
            bail!("DIVERGED without an outdated primary:{exchange}");
        }
        Ok(())
    }

    pub fn into_history(self) -> Vec<Exchange> {
        self.history.into_inner()
    }
}
