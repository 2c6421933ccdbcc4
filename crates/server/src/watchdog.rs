//! Ends connections whose client has gone, or has stalled while the node holds memory for it.

use std::io;
use std::os::fd::{BorrowedFd, RawFd};
use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::time::{Instant, Sleep, sleep};

use crate::budget::{RequestAdmission, SMALL_BUFFER_BYTES};

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// A client that has closed only its sending side looks like one that has gone. It is served for
/// as long as its replies are fewer than this many ticks apart.
const CLOSED_TICK_LIMIT: u32 = 2;
const STALL_TICK_LIMIT: u32 = 60;
/// The limit while the memory budget is contended.
const OVERLOAD_STALL_TICK_LIMIT: u32 = 5;
/// A stall ends once this much is transferred, so that a trickle of bytes does not hold memory.
const MIN_PROGRESS_BYTES: usize = SMALL_BUFFER_BYTES;

/// Why a connection cannot continue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Blocker {
    /// The node owes a reply, or memory for the request.
    Node,
    UnreadReplies,
    UnfinishedRequest,
}

pub struct Watchdog {
    socket: RawFd,
    timer: Pin<Box<Sleep>>,
    /// The bytes sent and received since `stall_tick_count` was 0.
    progress_bytes: usize,
    /// The length of the socket's send queue when it was last measured.
    send_queue_bytes: usize,
    has_transferred_since_tick: bool,
    stall_tick_count: u32,
    closed_tick_count: u32,
}

impl Watchdog {
    /// # Safety
    ///
    /// `socket` must be open whenever a method is called.
    pub unsafe fn new(socket: RawFd) -> Self {
        Self {
            socket,
            timer: Box::pin(sleep(TICK_INTERVAL)),
            progress_bytes: 0,
            send_queue_bytes: 0,
            has_transferred_since_tick: false,
            stall_tick_count: 0,
            closed_tick_count: 0,
        }
    }

    /// # Safety
    ///
    /// As for [`Self::new`].
    pub unsafe fn set_socket(&mut self, socket: RawFd) {
        self.socket = socket;
    }

    #[inline]
    pub fn record_transfer(&mut self, length: usize) {
        self.progress_bytes += length;
        self.has_transferred_since_tick |= length > 0;
    }

    /// Notes that the connection has nothing left to send or to receive.
    #[inline]
    pub fn record_idle(&mut self) {
        self.stall_tick_count = 0;
    }

    /// Fails if the connection must be closed, and otherwise registers for the next tick.
    #[inline]
    pub fn check_connection(
        &mut self,
        context: &mut Context<'_>,
        blocker: Blocker,
        admission: &RequestAdmission,
    ) -> io::Result<()> {
        while self.timer.as_mut().poll(context).is_ready() {
            self.timer.as_mut().reset(Instant::now() + TICK_INTERVAL);
            self.check_closed(blocker)?;
            self.check_stall(blocker, admission)?;
        }
        Ok(())
    }

    #[cold]
    fn check_closed(&mut self, blocker: Blocker) -> io::Result<()> {
        let has_transferred = std::mem::take(&mut self.has_transferred_since_tick);
        if blocker != Blocker::Node || has_transferred || !self.has_client_closed()? {
            self.closed_tick_count = 0;
            return Ok(());
        }
        self.closed_tick_count += 1;
        if self.closed_tick_count >= CLOSED_TICK_LIMIT {
            return Err(io::Error::other("the client has gone before its reply"));
        }
        Ok(())
    }

    /// Returns the length of what has arrived and is not received.
    pub fn get_unread_bytes(&self) -> io::Result<usize> {
        // SAFETY: the caller of `new` keeps the socket open.
        let socket = unsafe { BorrowedFd::borrow_raw(self.socket) };
        Ok(rustix::io::ioctl_fionread(socket)? as usize)
    }

    /// Unlike a read, this also finds the end of the stream behind unread requests.
    fn has_client_closed(&self) -> io::Result<bool> {
        // SAFETY: the caller of `new` keeps the socket open.
        let socket = unsafe { BorrowedFd::borrow_raw(self.socket) };
        let mut descriptors = [PollFd::new(&socket, PollFlags::RDHUP)];
        let poll_socket = || poll(&mut descriptors, Some(&Timespec::default()));
        Ok(rustix::io::retry_on_intr(poll_socket)? > 0)
    }

    /// A socket becomes writable only once a third of its buffer is free, so the writes alone do not
    /// show the progress of a slow reader.
    fn record_drained_bytes(&mut self) -> io::Result<()> {
        let mut length: libc::c_int = 0;
        // SAFETY: the caller of `new` keeps the socket open, and the request writes one `c_int`.
        if unsafe { libc::ioctl(self.socket, libc::TIOCOUTQ, &raw mut length) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let previous_length = std::mem::replace(&mut self.send_queue_bytes, length as usize);
        self.progress_bytes += previous_length.saturating_sub(self.send_queue_bytes);
        Ok(())
    }

    #[cold]
    fn check_stall(&mut self, blocker: Blocker, admission: &RequestAdmission) -> io::Result<()> {
        if blocker == Blocker::UnreadReplies {
            self.record_drained_bytes()?;
        }
        if blocker == Blocker::Node || self.progress_bytes >= MIN_PROGRESS_BYTES {
            self.progress_bytes = 0;
            self.stall_tick_count = 0;
            return Ok(());
        }
        self.stall_tick_count += 1;
        let tick_limit = if admission.is_contended() {
            OVERLOAD_STALL_TICK_LIMIT
        } else {
            STALL_TICK_LIMIT
        };
        if self.stall_tick_count < tick_limit {
            return Ok(());
        }
        if blocker == Blocker::UnreadReplies {
            tracing::warn!("disconnecting a client that does not read its replies");
        } else {
            tracing::warn!("disconnecting a client that does not finish its request");
        }
        Err(io::ErrorKind::TimedOut.into())
    }
}
