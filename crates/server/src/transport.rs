//! The socket of a connection. Whatever the connection waits for, its replies keep flowing.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, Interval, interval_at, timeout};
use waybill_replication::PeerStream;

use crate::budget::{MemoryBudget, Reservation};
use crate::reply_queue::ReplyQueue;

/// No further request is executed while a connection has this many bytes of unsent replies. It is
/// large because some clients send a whole pipeline before they read any reply.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// With this many bytes of unsent replies and a full socket, a connection is congested.
const CONGESTED_BACKLOG_BYTES: usize = 256 << 10;
const MAX_PENDING_WRITE_COUNT: usize = 1024;
const MAX_PENDING_WRITE_BYTES: usize = 4 << 20;
const MAX_PENDING_READ_COUNT: usize = 32;
/// A client that accepts no reply bytes, or sends no more of a large request, for this long is
/// disconnected.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout for a stalled client while the memory budget is exceeded.
const OVERLOAD_STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Transport {
    stream: Box<dyn PeerStream>,
    pub replies: ReplyQueue,
    reservation: Reservation,
    input_capacity: usize,
    /// Whether replies may remain in the buffer of a TLS stream.
    needs_flush: bool,
    /// While the socket is full: since when, and the timer that checks the timeouts.
    stall: Option<(Instant, Interval)>,
}

impl Transport {
    pub fn new(stream: Box<dyn PeerStream>, budget: Arc<MemoryBudget>) -> Self {
        Self {
            stream,
            replies: ReplyQueue::default(),
            reservation: Reservation::new(budget),
            input_capacity: 0,
            needs_flush: false,
            stall: None,
        }
    }

    pub fn into_stream(self) -> Box<dyn PeerStream> {
        self.stream
    }

    /// Returns whether the limits allow executing another request.
    #[inline]
    pub fn has_capacity(&self) -> bool {
        let replies = &self.replies;
        if self.reservation.get_budget().is_exceeded() {
            return replies.is_empty();
        }
        replies.get_backlog_bytes() < MAX_BACKLOG_BYTES
            && replies.get_write_count() < MAX_PENDING_WRITE_COUNT
            && replies.get_write_bytes() < MAX_PENDING_WRITE_BYTES
            && replies.get_read_count() < MAX_PENDING_READ_COUNT
    }

    /// Appends received bytes to `input`, which must have spare capacity. Returns `false` at the
    /// end of the stream.
    pub async fn receive(&mut self, input: &mut BytesMut) -> io::Result<bool> {
        self.input_capacity = input.capacity();
        poll_fn(|context| {
            self.send_replies(context)?;
            pin!(self.stream.read_buf(input))
                .poll(context)
                .map_ok(|length| length > 0)
        })
        .await
    }

    /// Returns whether the client reads its replies more slowly than they are produced.
    #[inline]
    pub fn is_congested(&self) -> bool {
        self.stall.is_some() && self.replies.get_backlog_bytes() >= CONGESTED_BACKLOG_BYTES
    }

    /// As [`Self::receive`], but also returns `true` once the congestion ends.
    pub async fn receive_while_congested(&mut self, input: &mut BytesMut) -> io::Result<bool> {
        self.input_capacity = input.capacity();
        poll_fn(|context| {
            self.send_replies(context)?;
            if !self.is_congested() {
                return Poll::Ready(Ok(true));
            }
            pin!(self.stream.read_buf(input))
                .poll(context)
                .map_ok(|length| length > 0)
        })
        .await
    }

    /// As [`Self::receive`], for a connection whose `input` counts against the memory budget.
    pub async fn receive_with_timeout(&mut self, input: &mut BytesMut) -> io::Result<bool> {
        let start_time = Instant::now();
        loop {
            if let Ok(result) = timeout(OVERLOAD_STALL_TIMEOUT, self.receive(input)).await {
                return result;
            }
            if is_stall_too_long(start_time, self.reservation.get_budget()) {
                let request_bytes = input.len();
                tracing::warn!(
                    request_bytes,
                    "disconnecting a client that does not finish its request"
                );
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }

    /// Waits for `future`.
    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> io::Result<T> {
        let mut future = pin!(future);
        poll_fn(|context| {
            self.send_replies(context)?;
            future.as_mut().poll(context).map(Ok)
        })
        .await
    }

    /// Waits until `condition` holds. It must hold at the latest once all replies are sent.
    pub async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> io::Result<()> {
        if condition(self) {
            return Ok(());
        }
        poll_fn(|context| {
            self.send_replies(context)?;
            if condition(self) {
                Poll::Ready(Ok(()))
            } else {
                Poll::Pending
            }
        })
        .await
    }

    /// Waits until all replies are sent.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.wait_until(|transport| transport.replies.is_empty() && !transport.needs_flush)
            .await
    }

    /// Tells the client that no more replies follow.
    pub async fn close(mut self) -> io::Result<()> {
        timeout(OVERLOAD_STALL_TIMEOUT, self.stream.shutdown()).await?
    }

    /// Sends as much as is ready, and registers for whatever blocks the rest.
    fn send_replies(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.replies.collect_replies(context);
        while !self.replies.get_unsent_bytes().is_empty() {
            let Poll::Ready(length) =
                Pin::new(&mut self.stream).poll_write(context, self.replies.get_unsent_bytes())?
            else {
                self.check_stall(context)?;
                break;
            };
            if length == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.replies.mark_sent(length);
            (self.stall, self.needs_flush) = (None, true);
        }
        if self.needs_flush && self.replies.get_unsent_bytes().is_empty() {
            match Pin::new(&mut self.stream).poll_flush(context)? {
                Poll::Ready(()) => (self.stall, self.needs_flush) = (None, false),
                Poll::Pending => self.check_stall(context)?,
            }
        }
        self.reservation.resize(
            self.input_capacity + self.replies.get_backlog_bytes() + self.replies.get_write_bytes(),
        );
        Ok(())
    }

    #[cold]
    fn check_stall(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let (start_time, timer) = self.stall.get_or_insert_with(|| {
            let now = Instant::now();
            (
                now,
                interval_at(now + OVERLOAD_STALL_TIMEOUT, OVERLOAD_STALL_TIMEOUT),
            )
        });
        while timer.poll_tick(context).is_ready() {
            if is_stall_too_long(*start_time, self.reservation.get_budget()) {
                let backlog_bytes = self.replies.get_backlog_bytes();
                tracing::warn!(
                    backlog_bytes,
                    "disconnecting a client that does not read its replies"
                );
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }
}

/// Judges a stall that has lasted for at least `OVERLOAD_STALL_TIMEOUT`.
fn is_stall_too_long(start_time: Instant, budget: &MemoryBudget) -> bool {
    budget.is_exceeded() || start_time.elapsed() >= STALL_TIMEOUT
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::io::{BufWriter, duplex};

    use super::*;

    /// Like TLS, `BufWriter` accepts bytes that it has not sent.
    #[tokio::test]
    async fn flushes_replies_while_waiting_for_input() {
        let (stream, mut client) = duplex(2);
        let budget = Arc::new(MemoryBudget::new(1 << 20));
        let mut transport = Transport::new(Box::new(BufWriter::new(stream)), budget);
        transport.replies.get_writer().write_status("OK");
        let (mut input, mut reply) = (BytesMut::with_capacity(1), Vec::new());
        let mut receive = pin!(transport.receive(&mut input));

        let mut context = Context::from_waker(Waker::noop());
        for _ in 0..3 {
            assert!(receive.as_mut().poll(&mut context).is_pending());
            assert!(
                pin!(client.read_buf(&mut reply))
                    .poll(&mut context)
                    .is_ready()
            );
        }

        assert_eq!(reply, b"+OK\r\n");
    }
}
