//! A client that records every exchange, follows the primary, and resolves unknown outcomes.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::rngs::SmallRng;

use super::Recorder;
use crate::connection::Connection;
use crate::history::Exchange;
use crate::resp::{
    Request, get_error_code, get_reported_lsn, is_indeterminate, is_null, is_refusal,
};

const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(30);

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
    /// The secret of the named user that sends the requests.
    pub secret: Option<String>,
    id: u32,
    target: Target,
    session: Option<Session>,
    name_count: u64,
    exchanges: Vec<Exchange>,
}

impl<'r> Client<'r> {
    pub(super) fn new(recorder: &'r Recorder, id: u32, target: Target, random: SmallRng) -> Self {
        Self {
            recorder,
            random,
            reply_timeout: REPLY_TIMEOUT,
            secret: None,
            id,
            target,
            session: None,
            name_count: 0,
            exchanges: Vec::new(),
        }
    }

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
        if let Some(secret) = &self.secret {
            connection.execute_command(&format!("AUTH {secret}")).ok()?;
        }
        if self.id % 2 == 1 {
            connection.execute_command("HELLO 3").ok()?;
        }
        let id = self.recorder.allocate_connection_id();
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
            let mut reply = reply.flatten().unwrap_or_default();
            if reply.starts_with(b"-CORRUPT") && self.recorder.expects_damage.load(Relaxed) {
                reply = [b"-TRYAGAIN ", &reply[1..]].concat().into();
            }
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
                    self.recorder.record_commit(lsn);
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
        self.recorder.record_exchanges(&mut self.exchanges);
    }
}
