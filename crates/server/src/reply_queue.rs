//! Keeps a connection's replies in request order while some of them are still being computed.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::task::JoinHandle;
use waybill_engine::{Outcome, PendingOutcomes};
use waybill_protocol::{ErrorCode, ProtocolVersion, ReplyWriter};

use crate::budget::{GRANULARITY_BYTES, Reservation};
use crate::counters;

/// A reply that another task has encoded, and the reservation of its memory.
pub type DeferredReply = (Vec<u8>, Reservation);

enum PendingReply {
    Encoded(Vec<u8>),
    /// The outcomes of a write, the memory of its request, and the time at which its prefetch began.
    Write(PendingOutcomes, usize, Instant),
    Read(JoinHandle<DeferredReply>),
}

#[derive(Default)]
pub struct ReplyQueue {
    /// It may change only while no reply is pending.
    pub version: ProtocolVersion,
    /// Replies that nothing precedes. The first `sent_length` bytes are sent.
    output: Vec<u8>,
    sent_length: usize,
    pending: VecDeque<PendingReply>,
    /// The length of the encoded replies in `pending`, except in its last entry.
    queued_bytes: usize,
    write_count: usize,
    write_bytes: usize,
    read_count: usize,
    /// Whether a write has got `UNKNOWN`, and no later one has succeeded.
    pub has_unconfirmed_write: bool,
}

impl ReplyQueue {
    /// Returns a writer for the reply to the current request.
    #[inline]
    pub fn get_writer(&mut self) -> ReplyWriter<'_> {
        if matches!(
            self.pending.back(),
            Some(PendingReply::Write(..) | PendingReply::Read(_))
        ) {
            self.pending.push_back(PendingReply::Encoded(Vec::new()));
        }
        let buffer = match self.pending.back_mut() {
            Some(PendingReply::Encoded(buffer)) => buffer,
            _ => &mut self.output,
        };
        ReplyWriter::new(buffer, self.version)
    }

    pub fn push_write(
        &mut self,
        outcomes: PendingOutcomes,
        request_bytes: usize,
        start_time: Instant,
    ) {
        self.write_count += 1;
        self.write_bytes += request_bytes;
        self.push(PendingReply::Write(outcomes, request_bytes, start_time));
    }

    pub fn push_read(&mut self, reply: JoinHandle<DeferredReply>) {
        self.read_count += 1;
        self.push(PendingReply::Read(reply));
    }

    fn push(&mut self, reply: PendingReply) {
        self.queued_bytes += self.get_last_encoded_length();
        self.pending.push_back(reply);
    }

    #[inline]
    fn get_last_encoded_length(&self) -> usize {
        match self.pending.back() {
            Some(PendingReply::Encoded(buffer)) => buffer.len(),
            _ => 0,
        }
    }

    pub fn get_write_count(&self) -> usize {
        self.write_count
    }

    pub fn get_write_bytes(&self) -> usize {
        self.write_bytes
    }

    pub fn get_read_count(&self) -> usize {
        self.read_count
    }

    /// Returns the length of the replies that are encoded but not sent.
    #[inline]
    pub fn get_backlog_bytes(&self) -> usize {
        self.get_unsent_bytes().len() + self.queued_bytes + self.get_last_encoded_length()
    }

    /// Returns whether every reply is sent.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.get_unsent_bytes().is_empty()
    }

    /// Returns the replies that can be sent now.
    #[inline]
    pub fn get_unsent_bytes(&self) -> &[u8] {
        &self.output[self.sent_length..]
    }

    pub fn mark_sent(&mut self, length: usize) {
        self.sent_length += length;
        if self.sent_length >= self.output.len() / 2 {
            self.output.drain(..std::mem::take(&mut self.sent_length));
            if self.output.is_empty() {
                self.output.shrink_to(2 * GRANULARITY_BYTES);
            }
        }
    }

    /// Moves the replies that have become ready to the output, and registers for the next one.
    pub fn collect_replies(&mut self, context: &mut Context<'_>) {
        loop {
            let is_last = self.pending.len() == 1;
            match self.pending.front_mut() {
                None => return,
                Some(PendingReply::Encoded(buffer)) => {
                    self.queued_bytes -= if is_last { 0 } else { buffer.len() };
                    self.output.append(buffer);
                }
                Some(PendingReply::Write(outcomes, request_bytes, start_time)) => {
                    let Poll::Ready(outcomes) = Pin::new(outcomes).poll(context) else {
                        return;
                    };
                    let is_commit = |outcome: &&_| matches!(outcome, Ok(Outcome::Committed(_)));
                    let commit_count = outcomes.iter().filter(is_commit).count();
                    counters::record_commits(commit_count as u64, start_time.elapsed());
                    let mut writer = ReplyWriter::new(&mut self.output, self.version);
                    for outcome in outcomes {
                        self.has_unconfirmed_write = outcome.as_ref().is_err_and(|error| {
                            self.has_unconfirmed_write || error.code == ErrorCode::Unknown
                        });
                        match outcome {
                            Ok(Outcome::Committed(number) | Outcome::ImportOpened(number)) => {
                                writer.write_integer(number)
                            }
                            Ok(Outcome::Fenced) => writer.write_null(),
                            Ok(Outcome::Logged) => writer.write_status("OK"),
                            Err(error) => counters::write_error(&mut writer, &error),
                        }
                    }
                    self.write_count -= 1;
                    self.write_bytes -= *request_bytes;
                }
                Some(PendingReply::Read(task)) => {
                    let Poll::Ready(result) = Pin::new(task).poll(context) else {
                        return;
                    };
                    let (buffer, _reservation) = result.expect("a read has panicked");
                    match self.output.is_empty() {
                        true => self.output = buffer,
                        false => self.output.extend_from_slice(&buffer),
                    }
                    self.read_count -= 1;
                }
            }
            self.pending.pop_front();
        }
    }
}
