//! Packs the frames that the log has left plain, while the link to a follower is its bottleneck.
//!
//! Compression costs the upstream more CPU than everything else that it does for a follower, so it
//! stays off on a fast link, and for a follower that is itself too slow. An overloaded upstream
//! makes all its links slow and leaves large groups plain, so those are packed once for all
//! followers. See `journal/stream-compression.md`.

use std::time::Duration;

use bytes::Buf;
use waybill_store::IoMode;
use waybill_wal::{FrameBatch, Log, Lsn, Packer};

use crate::protocol::{Message, OutputQueue};

/// The link is judged once per window.
const WINDOW: Duration = Duration::from_millis(500);
/// A faster link is full during every import, which is not worth the CPU time.
const MAX_LINK_BYTES_PER_SECOND: f64 = 50e6;
/// Imports are paced to far less, so a backlog that grows beyond this means that the link is too
/// slow for the commits.
const MIN_OVERLOAD_BACKLOG_BYTES: u64 = 24 << 20;
/// A thread compresses about 170 MB/s, so a faster link gains nothing even then.
const MAX_OVERLOADED_LINK_BYTES_PER_SECOND: f64 = 100e6;
/// Packing more on a thread that serves other followers too would delay them by over 0.1 ms.
const MAX_INLINE_PACKING_BYTES: usize = 32 << 10;
/// Compression usually ends the congestion that started it, which would recur at once without it.
const HOLD_TIME: Duration = Duration::from_secs(120);

/// What has happened since `start`.
#[derive(Default)]
struct Window {
    start: Duration,
    initial_sent_bytes: u64,
    initial_backlog_bytes: u64,
    /// The time for which the connection has not accepted the output.
    blocked_time: Duration,
}

#[derive(Default)]
pub(super) struct FrameCompressor {
    window: Window,
    blocked_since: Option<Duration>,
    /// While compression is on: its state, and the time at which it ends.
    active: Option<(Packer, Duration)>,
}

impl FrameCompressor {
    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Has `log` pack the `max_bytes` after `lsn` if compression is on. Returns `false` if that
    /// takes too long for `io_mode`.
    pub fn prepare_frames(&self, log: &Log, lsn: Lsn, max_bytes: usize, io_mode: IoMode) -> bool {
        match io_mode {
            _ if !self.is_active() => true,
            IoMode::CacheOnly => log.count_plain_bytes(lsn, max_bytes) <= MAX_INLINE_PACKING_BYTES,
            _ => {
                log.pack_cached_frames(lsn, max_bytes);
                true
            }
        }
    }

    /// Must be called at each poll, before output is added. `get_backlog_bytes` returns the length
    /// of the unsent log.
    pub fn observe_link(
        &mut self,
        now: Duration,
        output: &OutputQueue,
        get_backlog_bytes: impl FnOnce() -> u64,
    ) {
        if let Some(blocked_since) = self.blocked_since {
            self.window.blocked_time += now.saturating_sub(blocked_since);
        }
        self.blocked_since = output.has_remaining().then_some(now);
        let elapsed = now.saturating_sub(self.window.start);
        if elapsed < WINDOW {
            return;
        }
        let sent_bytes = output.get_sent_bytes() - self.window.initial_sent_bytes;
        let backlog_bytes = get_backlog_bytes();
        let is_overloaded = backlog_bytes
            > self
                .window
                .initial_backlog_bytes
                .max(MIN_OVERLOAD_BACKLOG_BYTES);
        let max_rate = match is_overloaded {
            true => MAX_OVERLOADED_LINK_BYTES_PER_SECOND,
            false => MAX_LINK_BYTES_PER_SECOND,
        };
        let max_bytes = (max_rate * elapsed.as_secs_f64()) as u64;
        // A follower that reads nothing is frozen or unreachable.
        if self.window.blocked_time > elapsed / 2 && (1..max_bytes).contains(&sent_bytes) {
            let (packer, _) = self.active.take().unwrap_or_default();
            self.active = Some((packer, now + HOLD_TIME));
        }
        self.active.take_if(|(_, end)| now >= *end);
        self.window = Window {
            start: now,
            initial_sent_bytes: output.get_sent_bytes(),
            initial_backlog_bytes: backlog_bytes,
            blocked_time: Duration::ZERO,
        };
    }

    /// Records that the follower, and not the link, has blocked the output.
    pub fn handle_follower_pause(&mut self) {
        (self.window.blocked_time, self.active) = (Duration::ZERO, None);
    }

    /// Queues `batches` with their packed frames, and packs the others if compression is on.
    pub fn push_frames(
        &mut self,
        batches: Vec<FrameBatch>,
        io_mode: IoMode,
        output: &mut OutputQueue,
    ) {
        let mut parts = Vec::new();
        let mut budget_bytes = match io_mode {
            IoMode::CacheOnly => MAX_INLINE_PACKING_BYTES,
            _ => usize::MAX,
        };
        for mut batch in batches {
            if let Some((packer, _)) = &mut self.active {
                budget_bytes = packer.pack_batch(&mut batch, 0, budget_bytes);
            }
            parts.extend(batch.list_packed_bytes());
        }
        output.push_message_with_attachment(&Message::Frames, parts);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use waybill_wal::{BatchBuilder, DatabaseId, FrameKind, LogPosition};

    use super::*;
    use crate::protocol::Channel;

    const POLL_INTERVAL: Duration = Duration::from_millis(10);

    fn observe_backlog(bytes_per_second: f64) -> FrameCompressor {
        observe_window(bytes_per_second, [0, 0])
    }

    /// Returns a compressor that has seen its output drain at `bytes_per_second` for one window,
    /// at whose start and end the unsent log has `backlog_bytes`.
    fn observe_window(bytes_per_second: f64, backlog_bytes: [u64; 2]) -> FrameCompressor {
        let (mut compressor, mut output) = (FrameCompressor::default(), OutputQueue::default());
        compressor.window.initial_backlog_bytes = backlog_bytes[0];
        let part = Bytes::from(vec![0; 1 << 20]);
        output.push_message_with_attachment(&Message::Frames, vec![part; 100]);
        for poll_index in 0..=WINDOW.div_duration_f64(POLL_INTERVAL) as u32 {
            compressor.observe_link(poll_index * POLL_INTERVAL, &output, || backlog_bytes[1]);
            output.advance((bytes_per_second * POLL_INTERVAL.as_secs_f64()) as usize);
        }
        compressor
    }

    #[test]
    fn compresses_only_while_a_slow_link_is_the_bottleneck() {
        assert!(!observe_backlog(0.0).is_active());
        assert!(!observe_backlog(100e6).is_active());

        let mut compressor = observe_backlog(10e6);
        assert!(compressor.is_active());
        compressor.handle_follower_pause();
        assert!(!compressor.is_active());

        let (mut compressor, output) = (observe_backlog(10e6), OutputQueue::default());
        compressor.blocked_since = None;
        compressor.window = Window::default();
        compressor.observe_link(HOLD_TIME, &output, || 0);
        assert!(compressor.is_active());
        compressor.observe_link(HOLD_TIME + WINDOW, &output, || 0);
        assert!(!compressor.is_active());
    }

    #[test]
    fn compresses_on_a_faster_link_only_while_a_large_backlog_grows() {
        let large_bytes = 2 * MIN_OVERLOAD_BACKLOG_BYTES;
        assert!(observe_window(70e6, [0, large_bytes]).is_active());
        assert!(!observe_window(70e6, [0, MIN_OVERLOAD_BACKLOG_BYTES]).is_active());
        assert!(!observe_window(70e6, [2 * large_bytes, large_bytes]).is_active());
        assert!(!observe_window(120e6, [0, large_bytes]).is_active());
    }

    #[test]
    fn sends_the_same_frames_in_fewer_bytes_while_active() {
        let origin = LogPosition::origin(DatabaseId(1));
        let mut builder = BatchBuilder::new(origin);
        builder.append(FrameKind::Commit, &[&b"parcel loaded ".repeat(100)]);
        let batch = builder.take_batch();
        for (bytes_per_second, lengths) in [(1e6, 0..100), (100e6, 1424..1425)] {
            let (mut output, mut input) = (OutputQueue::default(), Channel::for_follower().input);
            observe_backlog(bytes_per_second).push_frames(
                vec![batch.clone()],
                IoMode::CacheOnly,
                &mut output,
            );
            input.push_bytes(&output.copy_to_bytes(output.remaining()));
            let (message, attachment) = input.decode_message().unwrap().unwrap();
            assert!(message == Message::Frames && lengths.contains(&attachment.len()));
            assert_eq!(FrameBatch::verify(origin, attachment), Ok(batch.clone()));
        }
    }
}
