//! A client that records every exchange, follows the primary, and resolves unknown outcomes.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::connection::{Connection, Info};
use crate::history::Exchange;
use crate::resp::{Request, get_error_code, get_reported_lsn, is_null};

/// How long a cluster without faults may take to answer again and to catch up.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(30);

/// The state that all clients of one history share.
pub struct Recorder {
    pub addresses: Vec<SocketAddr>,
    seed: u64,
    start: Instant,
    /// The highest term in which a primary was seen serving, and that primary's index.
    primary: Mutex<(u64, usize)>,
    /// When an outdated primary was running, which justifies `DIVERGED`.
    divergence_periods: Mutex<Vec<Range<Duration>>>,
    next_client: AtomicU32,
    next_connection: AtomicU32,
    highest_lsn: AtomicU64,
    commit_count: AtomicU64,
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
            next_client: AtomicU32::new(0),
            next_connection: AtomicU32::new(0),
            highest_lsn: AtomicU64::new(0),
            commit_count: AtomicU64::new(0),
            stop_time: OnceLock::new(),
            history: Mutex::default(),
        }
    }

    pub fn create_client(&self, target: Target) -> Client<'_> {
        let id = self.next_client.fetch_add(1, Relaxed);
        Client {
            recorder: self,
            random: SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(id)),
            reply_timeout: REPLY_TIMEOUT,
            id,
            target,
            session: None,
            name_count: 0,
            exchanges: Vec::new(),
        }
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
                    .min(RETRY_INTERVAL),
            );
        }
        self.is_running()
    }

    fn may_retry(&self) -> bool {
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

#[derive(Clone, Copy)]
pub enum Target {
    Primary,
    Node(usize),
}

/// A `COMMIT` or `TABLE.DROP` with its id.
#[derive(Clone)]
pub struct Commit {
    pub id: String,
    pub request: Bytes,
}

struct Session {
    connection: Connection,
    id: u32,
    node: usize,
}

/// Adds its exchanges to the history when it is dropped.
pub struct Client<'r> {
    pub recorder: &'r Recorder,
    pub random: SmallRng,
    /// Applies from the next connection on.
    pub reply_timeout: Duration,
    id: u32,
    target: Target,
    session: Option<Session>,
    name_count: u64,
    exchanges: Vec<Exchange>,
}

impl Client<'_> {
    /// Returns a name that is unique in the history, and that sorts by creation time.
    pub fn generate_name(&mut self) -> String {
        self.name_count += 1;
        let elapsed_ms = self.recorder.get_elapsed().as_millis();
        format!("{elapsed_ms:07x}-{:x}-{:x}", self.id, self.name_count)
    }

    /// Creates a commit with a new id and the operations that `add_operations` adds.
    pub fn build_commit(
        &mut self,
        add_operations: impl FnOnce(&mut Request, &mut SmallRng),
    ) -> Commit {
        let id = self.generate_name();
        let mut request = Request::new("COMMIT");
        add_operations(request.add_bytes(&id), &mut self.random);
        Commit {
            id,
            request: request.encode(),
        }
    }

    fn take_session(&mut self) -> Option<Session> {
        let node = match self.target {
            Target::Primary => self.recorder.get_primary().1,
            Target::Node(node) => node,
        };
        if let Some(session) = self.session.take().filter(|session| session.node == node) {
            return Some(session);
        }
        let mut connection =
            Connection::open(self.recorder.addresses[node], self.reply_timeout).ok()?;
        if self.id % 2 == 1 {
            connection.execute_command("HELLO 3").ok()?;
        }
        let id = self.recorder.next_connection.fetch_add(1, Relaxed);
        Some(Session {
            connection,
            id,
            node,
        })
    }

    /// Sends `requests` in one pipeline, and closes the connection if it then gets fewer replies
    /// than that, which `reply_limit` can force. A missing reply is returned as empty.
    pub fn execute_partially(&mut self, requests: &[Bytes], reply_limit: usize) -> Vec<Bytes> {
        let Some(mut session) = self.take_session() else {
            thread::sleep(RETRY_INTERVAL);
            return vec![Bytes::new(); requests.len()];
        };
        let sent_ns = self.recorder.get_elapsed().as_nanos() as u64;
        let mut is_open = session.connection.send_requests(requests).is_ok();
        let mut replies = Vec::with_capacity(requests.len());
        for request in requests {
            let reply = (is_open && replies.len() < reply_limit)
                .then(|| session.connection.receive_reply().ok());
            let reply = reply.flatten().unwrap_or_default();
            is_open = !reply.is_empty();
            self.exchanges.push(Exchange {
                client: self.id,
                connection: session.id,
                node: session.node,
                sent_ns,
                received_ns: self.recorder.get_elapsed().as_nanos() as u64,
                request: request.clone(),
                reply: reply.clone(),
            });
            replies.push(reply);
        }
        self.session = is_open.then_some(session);
        if replies
            .iter()
            .any(|reply| is_refusal(reply) || get_error_code(reply) == Some(b"UNKNOWN"))
        {
            thread::sleep(RETRY_INTERVAL);
        }
        replies
    }

    pub fn execute_pipeline(&mut self, requests: &[Bytes]) -> Vec<Bytes> {
        self.execute_partially(requests, usize::MAX)
    }

    pub fn execute_request(&mut self, request: &Request) -> Bytes {
        self.execute_pipeline(&[request.encode()]).remove(0)
    }

    /// Repeats an idempotent `request` until the node executes it or the recovery timeout expires.
    pub fn execute_with_retries(&mut self, request: &Request) -> Bytes {
        let requests = [request.encode()];
        loop {
            let reply = self.execute_pipeline(&requests).remove(0);
            if !(is_indeterminate(&reply) || is_refusal(&reply)) || !self.recorder.may_retry() {
                return reply;
            }
        }
    }

    /// Saves memory by recording `equal_reply`'s buffer instead of that of the last reply.
    pub fn share_last_reply(&mut self, equal_reply: &Bytes) {
        if let Some(last) = self
            .exchanges
            .last_mut()
            .filter(|last| last.reply == equal_reply)
        {
            last.reply = equal_reply.clone();
        }
    }

    /// Pipelines `commits`, and returns for each its LSN if it committed.
    pub fn execute_commits(&mut self, commits: &[Commit]) -> Vec<Option<u64>> {
        let requests: Vec<_> = commits
            .iter()
            .map(|commit| commit.request.clone())
            .collect();
        let replies = self.execute_pipeline(&requests);
        self.resolve_commits(commits, replies)
    }

    pub fn execute_commit(&mut self, commit: &Commit) -> Option<u64> {
        self.execute_commits(std::slice::from_ref(commit))[0]
    }

    /// Resends or resolves each of `commits` until its outcome is known, given the first `replies`.
    pub fn resolve_commits(
        &mut self,
        commits: &[Commit],
        mut replies: Vec<Bytes>,
    ) -> Vec<Option<u64>> {
        let mut lsns = vec![None; commits.len()];
        // Each item: an index, and whether an attempt may still take effect.
        let mut pending: Vec<_> = (0..commits.len()).map(|index| (index, false)).collect();
        loop {
            let mut requests = Vec::new();
            for ((index, was_in_doubt), reply) in
                std::mem::take(&mut pending).into_iter().zip(replies)
            {
                let is_in_doubt = was_in_doubt || is_indeterminate(&reply);
                let is_rejected = !is_indeterminate(&reply) && !is_refusal(&reply);
                lsns[index] = get_reported_lsn(&reply);
                if let Some(lsn) = lsns[index] {
                    self.recorder.highest_lsn.fetch_max(lsn, Relaxed);
                    self.recorder.commit_count.fetch_add(1, Relaxed);
                } else if !is_null(&reply) && (is_in_doubt || !is_rejected) {
                    // A rejection says nothing about an earlier attempt that is still in transit.
                    let should_resolve =
                        is_in_doubt && (is_rejected || self.random.random_bool(0.05));
                    requests.push(match should_resolve {
                        true => Request::new("COMMIT.RESOLVE")
                            .add_bytes(&commits[index].id)
                            .encode(),
                        false => commits[index].request.clone(),
                    });
                    pending.push((index, is_in_doubt));
                }
            }
            if pending.is_empty() || !self.recorder.may_retry() {
                return lsns;
            }
            replies = self.execute_pipeline(&requests);
        }
    }
}

impl Drop for Client<'_> {
    fn drop(&mut self) {
        self.recorder.history.lock().append(&mut self.exchanges);
    }
}

pub fn is_indeterminate(reply: &[u8]) -> bool {
    reply.is_empty() || get_error_code(reply) == Some(b"UNKNOWN")
}

/// Whether the node did not execute the request, but it or another one may do so later.
fn is_refusal(reply: &[u8]) -> bool {
    matches!(
        get_error_code(reply),
        Some(b"LOADING" | b"TRYAGAIN" | b"READONLY" | b"DIVERGED")
    )
}
