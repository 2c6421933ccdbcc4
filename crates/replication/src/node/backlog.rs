//! Serves a follower that needs the disk, on a thread of its own.
//!
//! Each change of threads takes milliseconds on a node that is short of CPU time. With one send per
//! change, a follower that had left the cached log got less than the log grew, and never returned.
//! See `journal/bug-stalled-followers.md`.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Buf;
use waybill_engine::Clock;
use waybill_store::IoMode;

use crate::protocol::Channel;
use crate::transport::transfer_bytes;
use crate::{PeerStream, Sender, SenderStep};

/// The thread cannot be cancelled, so this bounds the delay of a shutdown or of `CLIENT KILL`.
const MAX_TURN_DURATION: Duration = Duration::from_millis(100);

/// Polls `sender` and sends its output until it needs the disk no more, or `stream` is full. The
/// socket's buffer then keeps the link busy while the caller waits. Returns the last step.
pub(super) fn send_backlog(
    sender: &mut Sender,
    stream: &mut dyn PeerStream,
    clock: &dyn Clock,
) -> SenderStep {
    let deadline = clock.get_monotonic_time() + MAX_TURN_DURATION;
    loop {
        let step = sender.poll(clock.get_monotonic_time(), IoMode::Blocking);
        if step == SenderStep::Close
            || clock.get_monotonic_time() >= deadline
            || !sender.channel.output.has_remaining()
        {
            return step;
        }
        send_without_waiting(stream, &mut sender.channel);
        let step = sender.poll(clock.get_monotonic_time(), IoMode::CacheOnly);
        if step != SenderStep::AccessDisk {
            return step;
        }
    }
}

/// Stops at an error, which the next transfer meets again.
fn send_without_waiting(stream: &mut dyn PeerStream, channel: &mut Channel) {
    let mut context = Context::from_waker(Waker::noop());
    while channel.output.has_remaining() {
        let transfer = pin!(transfer_bytes(stream, channel, true));
        if !matches!(transfer.poll(&mut context), Poll::Ready(Ok(()))) {
            return;
        }
    }
}
