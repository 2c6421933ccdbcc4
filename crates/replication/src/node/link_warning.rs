//! Logs the state of the TCP connection to a follower that is far behind.
//!
//! Retransmissions and a small congestion window point to the network, a closed receive window to
//! the follower, and neither to this node.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use crate::Sender;

const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Imports are paced to far less.
const MIN_REPORTED_BYTES: u64 = 32 << 20;

pub(super) struct LinkWarning {
    /// `None` if the stream is no TCP socket.
    socket: Option<RawFd>,
    checked_at: Duration,
}

impl LinkWarning {
    pub fn new(socket: Option<RawFd>, now: Duration) -> Self {
        Self {
            socket,
            checked_at: now,
        }
    }

    /// The socket must still be open.
    pub fn check_backlog(&mut self, now: Duration, sender: &Sender) {
        if now < self.checked_at + CHECK_INTERVAL {
            return;
        }
        self.checked_at = now;
        if let Some((follower, unsent_bytes @ MIN_REPORTED_BYTES..)) = sender.get_backlog()
            && let Some(Ok(tcp)) = self.socket.map(read_tcp_info)
        {
            tracing::warn!(
                follower,
                unsent_bytes,
                round_trip_us = tcp.tcpi_rtt,
                congestion_window_bytes =
                    u64::from(tcp.tcpi_snd_cwnd) * u64::from(tcp.tcpi_snd_mss),
                retransmission_count = tcp.tcpi_total_retrans,
                receive_window_limited_ms = tcp.tcpi_rwnd_limited / 1000,
                "a follower is far behind; the counters are since its connection opened"
            );
        }
    }
}

fn read_tcp_info(socket: RawFd) -> io::Result<libc::tcp_info> {
    // SAFETY: the structure consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let pointer = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `info`.
    match unsafe {
        libc::getsockopt(
            socket,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut length,
        )
    } {
        0 => Ok(info),
        _ => Err(io::Error::last_os_error()),
    }
}
