//! Compresses frames while the link to a follower is its bottleneck.
//!
//! Compression costs the upstream more CPU than everything else that it does for a follower, so it
//! stays off on a fast link, and for a follower that is itself too slow. See
//! `journal/stream-compression.md`.

use std::time::Duration;

use bytes::{Buf, Bytes};
use zstd::bulk::Compressor;

use crate::protocol::{Message, OutputQueue};

/// The fastest level with entropy coding, without which encoded random bytes do not shrink.
const COMPRESSION_LEVEL: i32 = 1;
/// The link is judged once per window.
const WINDOW: Duration = Duration::from_millis(500);
/// A faster link is full during every import, which is not worth the CPU time.
const MAX_LINK_BYTES_PER_SECOND: f64 = 50e6;
/// Imports are paced to far less, so a backlog that grows beyond this means that the link is too
/// slow for the commits.
const MIN_OVERLOAD_BACKLOG_BYTES: u64 = 24 << 20;
/// A thread compresses about 170 MB/s, so a faster link gains nothing even then.
const MAX_OVERLOADED_LINK_BYTES_PER_SECOND: f64 = 100e6;
/// The frame bytes of one send. Compressing more would delay the other followers of the thread.
const MAX_COMPRESSED_SEND_BYTES: usize = 128 << 10;
const MAX_PLAIN_SEND_BYTES: usize = 1 << 20;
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
    /// While compression is on: its context, and the time at which it ends.
    active: Option<(Compressor<'static>, Duration)>,
}

impl FrameCompressor {
    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Returns the length of the frames that one [`Self::push_frames`] should take.
    pub fn get_send_bytes(&self) -> usize {
        match self.is_active() {
            true => MAX_COMPRESSED_SEND_BYTES,
            false => MAX_PLAIN_SEND_BYTES,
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
            let create_context = || Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
            let context = self
                .active
                .take()
                .map_or_else(create_context, |active| active.0);
            self.active = Some((context, now + HOLD_TIME));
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

    /// Queues the frames that `parts` hold, compressed if that is on and makes them shorter.
    pub fn push_frames(&mut self, parts: Vec<Bytes>, output: &mut OutputQueue) {
        if let Some((context, _)) = &mut self.active {
            let frames = parts.concat();
            let mut compressed = Vec::with_capacity(frames.len());
            if context.compress_to_buffer(&frames, &mut compressed).is_ok() {
                let message = Message::CompressedFrames {
                    length: frames.len(),
                };
                return output.push_message_with_attachment(&message, vec![compressed.into()]);
            }
        }
        output.push_message_with_attachment(&Message::Frames, parts);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{Channel, DecodeError};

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

    fn encode_frames(frames: &[u8]) -> Vec<u8> {
        let mut output = OutputQueue::default();
        let parts = frames.chunks(300).map(Bytes::copy_from_slice).collect();
        observe_backlog(1e6).push_frames(parts, &mut output);
        output.copy_to_bytes(output.remaining()).into()
    }

    fn decode_frames(bytes: &[u8]) -> Result<Option<(Message, Bytes)>, DecodeError> {
        let mut input = Channel::for_follower().input;
        input.push_bytes(bytes);
        input.decode_message()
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
    fn decoder_restores_frames_whether_or_not_they_shrink() {
        let text = b"parcel loaded ".repeat(100);
        let noise = (0..200_u64).map(|index| xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()));
        let noise: Vec<u8> = noise.flat_map(u64::to_le_bytes).collect();
        for (frames, max_length) in [(text, 100), (noise, 1621)] {
            let bytes = encode_frames(&frames);
            assert!(bytes.len() <= max_length, "length={}", bytes.len());
            assert_eq!(
                decode_frames(&bytes),
                Ok(Some((Message::Frames, frames.into())))
            );
        }
    }

    /// Other damage reaches the frames, whose own checksums then fail.
    #[test]
    fn bit_flip_is_a_checksum_error_or_keeps_the_length() {
        let frames = b"parcel loaded ".repeat(100);
        let bytes = encode_frames(&frames);
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            match decode_frames(&damaged) {
                Ok(Some((Message::Frames, decoded))) => assert_eq!(decoded.len(), frames.len()),
                result => assert!(
                    matches!(result, Err(DecodeError::Checksum(_))),
                    "{result:?}"
                ),
            }
        }
    }
}
