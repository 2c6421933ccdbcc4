//! The socket of a connection. Whatever the connection waits for, its replies keep flowing.

use std::future::poll_fn;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;
use waybill_engine::{RESERVATION_GRANULARITY_BYTES, Reservation};
use waybill_net::{get_tls_socket, move_to_current_runtime};
use waybill_replication::PeerStream;

use crate::budget::{RequestAdmission, try_reserve_medium_request};
use crate::clients::Client;
use crate::context::ServerContext;
use crate::input_buffer::{
    InputBuffer, MAX_MEDIUM_INPUT_BYTES, estimate_input_memory, is_large_input,
};
use crate::io_threads::with_current_thread;
use crate::read::ReadBacklog;
use crate::reply_queue::ReplyQueue;
use crate::watchdog::{Blocker, Watchdog};

/// No further request is executed while a connection has this many bytes of unsent replies. It is
/// large because some clients send a whole pipeline before they read any reply.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// With this many bytes of unsent replies and a full socket, a connection is congested.
const CONGESTED_BACKLOG_BYTES: usize = 256 << 10;
const MAX_PENDING_WRITE_COUNT: usize = 1024;
const MAX_PENDING_WRITE_BYTES: usize = 4 << 20;
/// What a TLS stream holds when it accepts no more output.
const TLS_OUTPUT_BYTES: usize = 64 << 10;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest pause inside the request that holds the overdraft, while other requests wait for it.
const OVERDRAFT_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// That timeout is counted in ticks, so that a pause of the node consumes at most one of them.
const OVERDRAFT_STALL_TICK_COUNT: u32 = 4;
pub const PLAIN_TEXT_REPLY: &[u8] = b"-ERR this node accepts only TLS connections\r\n";

pub struct Transport {
    stream: Box<dyn PeerStream>,
    pub replies: ReplyQueue,
    pub read_backlog: ReadBacklog,
    watchdog: Watchdog,
    /// The I/O thread whose runtime polls the socket.
    thread_index: usize,
    /// A small input buffer is counted only if the connection is suspended while it holds it.
    input_capacity: usize,
    /// What a TLS stream has received since it last returned plain text.
    tls_input_bytes: usize,
    request_admission: Arc<RequestAdmission>,
    input_reservation: Reservation,
    reply_reservation: Reservation,
    /// Lets the current request exceed the memory budget.
    pub overdraft_permit: Option<OwnedSemaphorePermit>,
    /// An LSN for `READ LATEST` that was requested after the last input had arrived, and so serves
    /// all buffered requests.
    pub latest_lsn: Option<u64>,
    /// Whether replies may remain in the buffer of a TLS stream.
    needs_flush: bool,
    is_socket_full: bool,
    is_authenticated: bool,
}

impl Transport {
    /// Performs the TLS handshake, if TLS is on.
    pub async fn accept(
        socket: TcpStream,
        context: &Arc<ServerContext>,
        client: Arc<Client>,
    ) -> io::Result<Self> {
        // SAFETY: `stream` owns the socket, and is not dropped before the watchdog.
        let watchdog = unsafe { Watchdog::new(socket.as_raw_fd()) };
        let thread_index = with_current_thread(|thread| thread.index);
        let security = context.get_security();
        let handshake = security.accept_stream(socket, PLAIN_TEXT_REPLY);
        Ok(Self {
            stream: handshake.await?,
            read_backlog: ReadBacklog::new(context.saturation.clone(), client.id, Instant::now()),
            replies: ReplyQueue::new(context.clone(), client),
            watchdog,
            thread_index,
            input_capacity: 0,
            tls_input_bytes: 0,
            request_admission: context.request_admission.clone(),
            input_reservation: Reservation::new(context.budget.clone()),
            reply_reservation: Reservation::new(context.budget.clone()),
            overdraft_permit: None,
            latest_lsn: None,
            needs_flush: false,
            is_socket_full: false,
            is_authenticated: false,
        })
    }

    pub fn into_stream(self) -> Box<dyn PeerStream> {
        self.stream
    }

    /// Lifts the limit on the input of a connection without a password.
    pub fn mark_authenticated(&mut self) {
        self.is_authenticated = true;
        if let Some(socket) = get_tls_socket(&mut *self.stream) {
            socket.remove_input_limit();
        }
    }

    pub fn has_large_input(&self) -> bool {
        is_large_input(self.input_capacity) || self.overdraft_permit.is_some()
    }

    #[inline]
    pub fn is_memory_low(&self) -> bool {
        self.reply_reservation.get_budget().is_exceeded()
    }

    /// Returns whether the limits allow executing another request.
    #[inline]
    pub fn has_capacity(&self) -> bool {
        let replies = &self.replies;
        if self.is_memory_low() {
            return replies.is_empty();
        }
        replies.get_backlog_bytes() < MAX_BACKLOG_BYTES
            && replies.get_write_count() < MAX_PENDING_WRITE_COUNT
            && replies.get_write_bytes() < MAX_PENDING_WRITE_BYTES
            && replies.has_read_capacity()
    }

    /// Returns whether the client reads its replies more slowly than they are produced.
    #[inline]
    pub fn is_congested(&self) -> bool {
        self.is_socket_full && self.replies.get_backlog_bytes() >= CONGESTED_BACKLOG_BYTES
    }

    /// Appends received bytes to `input`. Returns `false` at the end of the stream.
    pub async fn receive(&mut self, input: &mut InputBuffer) -> io::Result<bool> {
        self.latest_lsn = None;
        let capacity = self.plan_input_capacity(input);
        if capacity > input.get_capacity() && is_large_input(capacity) {
            Box::pin(self.reserve_large_input(capacity)).await?;
            input.prepare_receive(capacity);
            self.input_capacity = capacity;
        }
        if self.overdraft_permit.is_some() {
            return Box::pin(self.receive_with_overdraft(input)).await;
        }
        self.wait_for_input(input).await
    }

    async fn wait_for_input(&mut self, input: &mut InputBuffer) -> io::Result<bool> {
        poll_fn(|context| {
            self.send_replies(context)?;
            self.poll_receive(context, input)
        })
        .await
    }

    async fn receive_with_overdraft(&mut self, input: &mut InputBuffer) -> io::Result<bool> {
        let tick_interval = OVERDRAFT_STALL_TIMEOUT / OVERDRAFT_STALL_TICK_COUNT;
        loop {
            for _ in 0..OVERDRAFT_STALL_TICK_COUNT {
                if let Ok(result) = timeout(tick_interval, self.wait_for_input(input)).await {
                    return result;
                }
            }
            if self.request_admission.waiters.has_waiters() {
                tracing::warn!(
                    "disconnecting a client whose unfinished request keeps others waiting"
                );
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }

    fn plan_input_capacity(&self, input: &InputBuffer) -> usize {
        input.plan_capacity(self.is_memory_low() || !self.is_authenticated)
    }

    async fn reserve_large_input(&mut self, capacity: usize) -> io::Result<()> {
        let size_bytes = estimate_input_memory(capacity);
        if self.overdraft_permit.is_some() {
            self.input_reservation.resize(size_bytes);
            return Ok(());
        }
        if capacity <= MAX_MEDIUM_INPUT_BYTES
            && try_reserve_medium_request(&mut self.input_reservation, size_bytes)
        {
            return Ok(());
        }
        let empty = Reservation::new(self.input_reservation.get_budget().clone());
        let mut reservation = std::mem::replace(&mut self.input_reservation, empty);
        self.input_capacity = 0;
        let request_admission = self.request_admission.clone();
        let admission = request_admission.reserve_request(&mut reservation, size_bytes);
        self.overdraft_permit = self.wait_for(admission).await?;
        self.input_reservation = reservation;
        Ok(())
    }

    /// As [`Self::receive`], but also returns `true` once the congestion ends. It stops receiving
    /// when the budget holds no more input.
    pub async fn receive_while_congested(&mut self, input: &mut InputBuffer) -> io::Result<bool> {
        self.latest_lsn = None;
        poll_fn(|context| {
            self.send_replies(context)?;
            if !self.is_congested() {
                return Poll::Ready(Ok(true));
            }
            let size_bytes = estimate_input_memory(input.plan_capacity(false));
            if self.input_reservation.try_resize(size_bytes) {
                return self.poll_receive(context, input);
            }
            self.suspend(context, Blocker::Node)
        })
        .await
    }

    fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        input: &mut InputBuffer,
    ) -> Poll<io::Result<bool>> {
        let buffer = input.prepare_receive(self.plan_input_capacity(input));
        let result = pin!(self.stream.read_buf(buffer)).poll(context)?;
        if let Some(socket) = get_tls_socket(&mut *self.stream) {
            self.tls_input_bytes += socket.take_received_length();
        }
        if let Poll::Ready(length) = result {
            self.tls_input_bytes = 0;
            self.watchdog.record_transfer(length);
            self.input_capacity = input.get_capacity();
            return Poll::Ready(Ok(length > 0));
        }
        self.release_input(input);
        self.read_backlog.record_block();
        // Whatever counts against the budget needs the timer, as nothing else polls an idle connection.
        if self.input_capacity + self.tls_input_bytes >= RESERVATION_GRANULARITY_BYTES
            || self.overdraft_permit.is_some()
        {
            return self.suspend(context, Blocker::UnfinishedRequest);
        }
        if self.is_socket_full {
            return self.suspend(context, Blocker::UnreadReplies);
        }
        // The read reports it if the client goes.
        self.watchdog.record_idle();
        Poll::Pending
    }

    /// Releases the unused memory of `input`.
    pub fn release_input(&mut self, input: &mut InputBuffer) {
        input.release_memory();
        self.input_capacity = input.get_capacity();
        self.reserve_input();
    }

    fn reserve_input(&mut self) {
        let size_bytes = estimate_input_memory(self.input_capacity) + self.tls_input_bytes;
        self.input_reservation.resize(size_bytes);
    }

    /// Waits for `future`.
    pub async fn wait_for<T>(&mut self, future: impl Future<Output = T>) -> io::Result<T> {
        let mut future = pin!(future);
        poll_fn(|context| {
            self.send_replies(context)?;
            match future.as_mut().poll(context) {
                Poll::Ready(value) => Poll::Ready(Ok(value)),
                Poll::Pending => self.suspend(context, Blocker::Node),
            }
        })
        .await
    }

    /// Lets the other connections of the thread run. `input` has the unexecuted requests.
    pub async fn yield_turn(&mut self, input: &InputBuffer) -> io::Result<()> {
        let mut next_turn = pin!(tokio::task::yield_now());
        let wait = poll_fn(|context| {
            self.send_replies(context)?;
            match next_turn.as_mut().poll(context) {
                Poll::Ready(()) => Poll::Ready(Ok(())),
                Poll::Pending => self.check_connection(context, Blocker::Node),
            }
        });
        wait.await?;
        let backlog_bytes = input.get_length() + self.watchdog.get_unread_bytes()?;
        (self.read_backlog).record_turn(backlog_bytes, Instant::now());
        Ok(())
    }

    /// Waits until `condition` holds. It must hold at the latest once all replies are sent.
    pub async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> io::Result<()> {
        if condition(self) {
            return Ok(());
        }
        poll_fn(|context| {
            self.send_replies(context)?;
            if condition(self) {
                return Poll::Ready(Ok(()));
            }
            self.suspend(context, Blocker::Node)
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
        timeout(CLOSE_TIMEOUT, self.stream.shutdown()).await?
    }

    /// As [`Self::check_connection`], for a connection that waits for more than its next turn.
    fn suspend<T>(&mut self, context: &mut Context<'_>, blocker: Blocker) -> Poll<io::Result<T>> {
        self.read_backlog.record_block();
        self.check_connection(context, blocker)
    }

    /// Returns `Pending`, or the error with which the watchdog ends the connection. A full socket
    /// takes precedence over `blocker`.
    fn check_connection<T>(
        &mut self,
        context: &mut Context<'_>,
        blocker: Blocker,
    ) -> Poll<io::Result<T>> {
        let blocker = if self.is_socket_full {
            Blocker::UnreadReplies
        } else {
            blocker
        };
        self.reserve_input();
        self.watchdog
            .check_connection(context, blocker, &self.request_admission)?;
        Poll::Pending
    }

    /// Registers the socket with the current thread, if the connection has moved. After a failure,
    /// such as a lack of descriptors, the earlier thread keeps forwarding its events.
    #[inline]
    fn register_socket(&mut self) {
        let thread_index = with_current_thread(|thread| thread.index);
        if std::mem::replace(&mut self.thread_index, thread_index) != thread_index
            && let Ok(socket) = move_to_current_runtime(&mut *self.stream)
        {
            // SAFETY: `stream` owns the new descriptor, as it owned the old one.
            unsafe { self.watchdog.set_socket(socket) };
        }
    }

    /// Sends as much as is ready, and registers for whatever blocks the rest.
    fn send_replies(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.register_socket();
        self.replies.collect_replies(context);
        self.is_socket_full = self.poll_send(context)?.is_pending();
        let mut size_bytes = self.replies.get_memory_bytes();
        let has_unsent_bytes = !self.replies.get_unsent_bytes().is_empty();
        if has_unsent_bytes && get_tls_socket(&mut *self.stream).is_some() {
            size_bytes += TLS_OUTPUT_BYTES;
        }
        self.reply_reservation.resize(size_bytes);
        Ok(())
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let bytes = self.replies.get_unsent_bytes()
            && !bytes.is_empty()
        {
            let length = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
            if length == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.replies.mark_sent(length);
            self.watchdog.record_transfer(length);
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}
