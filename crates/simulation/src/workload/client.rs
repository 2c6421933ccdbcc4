//! A connection that sends pipelined commits and schema changes, and resends them after failures.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use rand::Rng;
use waybill_engine::{ClientId, CommitBatch, Database, PendingOutcomes, WriteRequest};
use waybill_protocol::{self as protocol, ErrorCode};
use waybill_store::IoMode;

use super::generator::generate_request;
use super::{parse_command, poll_replies};
use crate::Result;
use crate::model::Attempt;
use crate::model::request::{Command, RequestIndex, format_tag};
use crate::violation::ensure;
use crate::world::World;

const MAX_PENDING_BATCH_COUNT: usize = 3;

/// Commands that the primary has parsed but not yet queued.
struct UnsubmittedBatch {
    /// The batch is lost with the process that holds it.
    database: Weak<Database>,
    batch: CommitBatch,
    attempts: Vec<Attempt>,
    is_prefetched: bool,
    /// Stands for a slow disk read, during which other commits change the prefetched rows.
    delayed_until: Duration,
}

/// A client of the primary.
#[derive(Default)]
pub struct Client {
    id: ClientId,
    /// The requests to send before any new one.
    queue: VecDeque<RequestIndex>,
    unsubmitted: Option<UnsubmittedBatch>,
    pending: VecDeque<(Vec<Attempt>, PendingOutcomes)>,
}

impl Client {
    pub fn new(id: ClientId) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    /// Queues a request of the model. The client resends it until it gets a definite reply.
    pub fn queue_request(&mut self, index: RequestIndex) {
        self.queue.push_back(index);
    }

    /// Gives up the unanswered requests, and queues those that can be resent.
    pub fn time_out_requests(&mut self, world: &World) {
        for attempt in self.pending.drain(..).flat_map(|(attempts, _)| attempts) {
            let can_resend = world.model.get_request(attempt.index).can_resend();
            if can_resend && !self.queue.contains(&attempt.index) {
                self.queue.push_back(attempt.index);
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.unsubmitted.is_none() && self.pending.is_empty()
    }

    /// Takes one step. `primary` is the database that accepts writes, if there is one.
    pub fn run_step(
        &mut self,
        world: &mut World,
        primary: Option<&Arc<Database>>,
        creates_requests: bool,
    ) -> Result {
        self.receive_replies(world)?;
        if let Some(unsubmitted) = self.unsubmitted.take() {
            self.advance_batch(world, unsubmitted);
        } else if let Some(database) = primary
            && self.pending.len() < MAX_PENDING_BATCH_COUNT
        {
            if creates_requests && self.queue.is_empty() {
                self.create_requests(world, database)?;
            }
            self.bind_requests(world, database);
        }
        Ok(())
    }

    fn create_requests(&mut self, world: &mut World, database: &Database) -> Result {
        for _ in 0..world.choose_size(1..5) {
            let request_count = world.model.get_request_count();
            if request_count > 0 && world.choose_one_in(8) {
                // The original may belong to any client, and may still be running.
                let index = request_count - 1 - world.choose_size(0..request_count as u64) as usize;
                self.queue
                    .extend(world.model.get_request(index).can_resend().then_some(index));
            } else {
                let (request, now) = (
                    generate_request(world, &database.get_view())?,
                    world.get_time(),
                );
                self.queue.push_back(world.model.add_request(request, now));
            }
        }
        Ok(())
    }

    fn bind_requests(&mut self, world: &mut World, database: &Arc<Database>) {
        if self.queue.is_empty() {
            return;
        }
        let (view, bind_lsn) = (database.get_view(), database.get_applied_lsn());
        let (mut batch, mut attempts) = (CommitBatch::new(self.id), Vec::new());
        for index in self.queue.drain(..) {
            let request = world.model.get_request(index);
            let is_resolve = request.has_id() && world.choose_one_in(20);
            let command = match is_resolve {
                true => Command::new(&[&"COMMIT.RESOLVE", &format_tag(index)]),
                false => request.encode(index),
            };
            parse_command(&command, |command| match command {
                protocol::Command::Commit { id, operations, .. } => {
                    batch.add_commit(view.get_schema(), id, operations)
                }
                protocol::Command::ResolveCommit { id, .. } => batch.add_resolve(id),
                protocol::Command::ChangeSchema(command)
                | protocol::Command::DropSchemaObject(command) => batch.add_schema_command(command),
                command => unreachable!("{command:?} is not a commit"),
            });
            attempts.push(Attempt {
                index,
                is_resolve,
                bind_lsn,
                submit_lsn: bind_lsn,
            });
        }
        self.unsubmitted = Some(UnsubmittedBatch {
            database: Arc::downgrade(database),
            batch,
            attempts,
            is_prefetched: false,
            delayed_until: Duration::ZERO,
        });
    }

    fn advance_batch(&mut self, world: &mut World, mut unsubmitted: UnsubmittedBatch) {
        let Some(database) = unsubmitted.database.upgrade() else {
            return self
                .queue
                .extend(unsubmitted.attempts.iter().map(|attempt| attempt.index));
        };
        if !unsubmitted.is_prefetched {
            let io_mode = if world.random.random() {
                IoMode::Blocking
            } else {
                IoMode::CacheOnly
            };
            unsubmitted.is_prefetched = database.prefetch(&mut unsubmitted.batch, io_mode);
            if world.choose_one_in(8) {
                unsubmitted.delayed_until = world.choose_deadline(300);
            }
        } else if world.get_time() >= unsubmitted.delayed_until {
            for attempt in &mut unsubmitted.attempts {
                attempt.submit_lsn = database
                    .get_applied_lsn()
                    .max(world.model.get_acknowledged_lsn(Duration::MAX));
                world.model.record_submission(attempt);
            }
            let replies = database.submit(WriteRequest::Commits(unsubmitted.batch));
            return self.pending.push_back((unsubmitted.attempts, replies));
        }
        self.unsubmitted = Some(unsubmitted);
    }

    fn receive_replies(&mut self, world: &mut World) -> Result {
        while let Some(replies) = self
            .pending
            .front_mut()
            .and_then(|(_, pending)| poll_replies(pending))
        {
            let (attempts, _) = self.pending.pop_front().expect("the front was polled");
            for (attempt, reply) in attempts.iter().zip(&replies) {
                let now = world.get_time();
                let is_corrupt = reply
                    .as_ref()
                    .is_err_and(|error| error.code == ErrorCode::Corrupt);
                ensure!(
                    !is_corrupt || world.has_stored_damage,
                    NoFalseError,
                    "{attempt:?} is answered with {reply:?}"
                );
                let name = world.model.check_reply(attempt, reply, now)?;
                world.record_event(name, format_args!("{attempt:?}: {reply:?}"));
                let is_indefinite = (reply.as_ref()).is_err_and(|error| {
                    matches!(error.code, ErrorCode::Unknown | ErrorCode::TryAgain)
                });
                if is_indefinite && world.model.get_request(attempt.index).can_resend() {
                    self.queue.push_back(attempt.index);
                }
            }
        }
        Ok(())
    }
}
