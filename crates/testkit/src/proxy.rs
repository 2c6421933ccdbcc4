//! A TCP proxy that carries connections between nodes, and delays or damages them on request.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use crate::socket_owner::is_owned_by_any;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    /// To the node that has opened the connection.
    ToFollower,
    /// To the target of the proxy.
    ToPrimary,
}

/// Damage to the byte that comes after `skip_bytes` more bytes in `direction`.
#[derive(Clone, Copy, Debug)]
pub struct Damage {
    /// The direction of the damaged byte.
    pub direction: Direction,
    /// The number of bytes that still pass intact.
    pub skip_bytes: usize,
    /// The bit to flip, or `None` to close the connection before that byte.
    pub bit_index: Option<u8>,
}

#[derive(Default)]
struct State {
    /// The `HOST:PORT` to which new connections are forwarded.
    target: Mutex<String>,
    is_closed: AtomicBool,
    is_partitioned: AtomicBool,
    /// The processes whose connections are partitioned even if `is_partitioned` is not set.
    blocked_process_ids: Mutex<Arc<[u32]>>,
    /// Connections accepted under a lower generation deliver nothing, not even their closing.
    generation: AtomicU64,
    damage: Mutex<Option<Damage>>,
    /// The bytes that may still pass to followers, over all connections. `None` is no limit.
    allowed_bytes: Mutex<Option<usize>>,
    /// For each future connection, last first, the bytes to the follower after which it is cut.
    cut_offsets: Mutex<Vec<u64>>,
    /// All that the target has sent, if it is being recorded.
    recorded_bytes: Mutex<Option<Vec<u8>>>,
    follower_streams: Mutex<Vec<Weak<TcpStream>>>,
}

/// Forwards connections until it is dropped.
pub struct Proxy {
    /// The `HOST:PORT` at which it listens.
    pub address: String,
    state: Arc<State>,
}

impl Proxy {
    /// Listens on a free port of the IP address of `target`.
    ///
    /// # Panics
    /// If `target` is not a local `IP:PORT`.
    pub fn start(target: &str) -> Self {
        let address: SocketAddr = target.parse().expect("the target is IP:PORT");
        let listener = TcpListener::bind((address.ip(), 0)).expect("the target is local");
        let proxy = Self {
            address: listener.local_addr().expect("it is bound").to_string(),
            state: Arc::default(),
        };
        proxy.set_target(target);
        let state = proxy.state.clone();
        thread::spawn(move || {
            for follower in listener
                .incoming()
                .flatten()
                .take_while(|_| !state.is_closed.load(Relaxed))
            {
                let follower = Arc::new(follower);
                let mut streams = state.follower_streams.lock();
                streams.retain(|stream| stream.strong_count() > 0);
                streams.push(Arc::downgrade(&follower));
                // Here, because the threads of two connections can run in either order.
                let cut_offset = state.cut_offsets.lock().pop().unwrap_or(u64::MAX);
                let state = state.clone();
                thread::spawn(move || state.forward_connection(&follower, cut_offset));
            }
        });
        proxy
    }

    /// Forwards new connections to `target`.
    pub fn set_target(&self, target: &str) {
        *self.state.target.lock() = target.to_owned();
    }

    /// Delays the bytes to followers until they are allowed again.
    pub fn pause(&self) {
        *self.state.allowed_bytes.lock() = Some(0);
    }

    /// Lets `byte_count` more bytes pass a paused link.
    pub fn allow_bytes(&self, byte_count: usize) {
        let mut allowed_bytes = self.state.allowed_bytes.lock();
        *allowed_bytes.as_mut().expect("the link is paused") += byte_count;
    }

    /// Ends a pause.
    pub fn resume(&self) {
        *self.state.allowed_bytes.lock() = None;
    }

    /// Cuts the open connections now, and each following one after its offset in `offsets`.
    pub fn cut_connections(&self, offsets: &[usize]) {
        *self.state.cut_offsets.lock() =
            offsets.iter().rev().map(|&offset| offset as u64).collect();
        let streams = self.state.follower_streams.lock();
        for stream in streams.iter().filter_map(Weak::upgrade) {
            // An error means that the connection has already ended.
            let _ = stream.shutdown(Shutdown::Both);
        }
    }

    /// Keeps all that the target sends from now on, for [`Self::has_received`].
    pub fn start_recording(&self) {
        *self.state.recorded_bytes.lock() = Some(Vec::new());
    }

    /// Returns whether the recorded bytes contain `text`.
    pub fn has_received(&self, text: &str) -> bool {
        let bytes = self.state.recorded_bytes.lock();
        let bytes = bytes.as_ref().expect("the proxy is recording");
        bytes
            .windows(text.len())
            .any(|window| window == text.as_bytes())
    }

    /// While partitioned, bytes and new connections are delayed, as by TCP retransmission.
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.state.is_partitioned.store(is_partitioned, Relaxed);
    }

    /// Partitions only the connections that these processes open or have opened.
    pub fn block_processes(&self, process_ids: &[u32]) {
        *self.state.blocked_process_ids.lock() = process_ids.into();
    }

    /// Makes the existing connections silent forever. New ones work.
    pub fn silence_connections(&self) {
        self.state.generation.fetch_add(1, Relaxed);
    }

    /// Returns the previous damage if the stream has not reached it.
    pub fn replace_damage(&self, damage: Option<Damage>) -> Option<Damage> {
        std::mem::replace(&mut self.state.damage.lock(), damage)
    }

    /// Returns whether the stream has yet to reach the damage.
    pub fn has_pending_damage(&self) -> bool {
        self.state.damage.lock().is_some()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.state.is_closed.store(true, Relaxed);
        self.set_partitioned(false);
        self.block_processes(&[]);
        self.cut_connections(&[]);
        self.resume();
        // Wakes the accepting thread. If that fails, the thread is merely leaked.
        let _ = TcpStream::connect(&self.address);
    }
}

/// The initiator of one connection.
struct Origin {
    address: SocketAddr,
    proxy_address: SocketAddr,
    /// The last list of blocked processes, and whether the initiator is one of them.
    verdict: Mutex<(Arc<[u32]>, bool)>,
}

impl State {
    fn is_blocked(&self, origin: &Origin) -> bool {
        let process_ids = self.blocked_process_ids.lock().clone();
        let mut verdict = origin.verdict.lock();
        if verdict.0 != process_ids {
            let is_blocked = !process_ids.is_empty()
                && is_owned_by_any(origin.address, origin.proxy_address, &process_ids);
            *verdict = (process_ids, is_blocked);
        }
        verdict.1
    }

    fn wait_until_connected(&self, origin: &Origin) {
        while self.is_partitioned.load(Relaxed) || self.is_blocked(origin) {
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn forward_connection(&self, follower: &TcpStream, cut_offset: u64) -> io::Result<()> {
        let origin = &Origin {
            address: follower.peer_addr()?,
            proxy_address: follower.local_addr()?,
            verdict: Mutex::default(),
        };
        self.wait_until_connected(origin);
        let generation = self.generation.load(Relaxed);
        let target = self.target.lock().clone();
        let primary = &TcpStream::connect(target)?;
        thread::scope(|scope| {
            for (source, target, direction, limit) in [
                (primary, follower, Direction::ToFollower, cut_offset),
                (follower, primary, Direction::ToPrimary, u64::MAX),
            ] {
                scope.spawn(move || {
                    // An error is one of the ways in which a connection ends.
                    let _ = self.forward_bytes(
                        source.take(limit),
                        target,
                        direction,
                        generation,
                        origin,
                    );
                    self.wait_until_connected(origin);
                    if self.generation.load(Relaxed) == generation {
                        let _ = (
                            source.shutdown(Shutdown::Both),
                            target.shutdown(Shutdown::Both),
                        );
                    }
                });
            }
        });
        Ok(())
    }

    fn forward_bytes(
        &self,
        mut source: impl Read,
        mut target: &TcpStream,
        direction: Direction,
        generation: u64,
        origin: &Origin,
    ) -> io::Result<()> {
        target.set_nodelay(true)?;
        let mut buffer = vec![0; 256 << 10];
        while let length @ 1.. = source.read(&mut buffer)? {
            if direction == Direction::ToFollower
                && let Some(recorded_bytes) = &mut *self.recorded_bytes.lock()
            {
                recorded_bytes.extend(&buffer[..length]);
            }
            self.wait_until_connected(origin);
            if self.generation.load(Relaxed) == generation {
                let kept_length = self.apply_damage(&mut buffer[..length], direction);
                match direction {
                    Direction::ToFollower => self.write_allowed(target, &buffer[..kept_length])?,
                    Direction::ToPrimary => target.write_all(&buffer[..kept_length])?,
                }
                if kept_length < length {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Writes `bytes` as fast as `allowed_bytes` permits.
    fn write_allowed(&self, mut target: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let mut length = bytes.len();
            if let Some(allowed_bytes) = &mut *self.allowed_bytes.lock() {
                length = length.min(*allowed_bytes);
                *allowed_bytes -= length;
            }
            if length == 0 {
                thread::sleep(POLL_INTERVAL);
            }
            target.write_all(&bytes[..length])?;
            bytes = &bytes[length..];
        }
        Ok(())
    }

    /// Returns how many of `bytes` to forward.
    fn apply_damage(&self, bytes: &mut [u8], direction: Direction) -> usize {
        let mut pending = self.damage.lock();
        let Some(damage) = pending.take_if(|damage| damage.direction == direction) else {
            return bytes.len();
        };
        match (damage.skip_bytes.checked_sub(bytes.len()), damage.bit_index) {
            (Some(skip_bytes), _) => {
                *pending = Some(Damage {
                    skip_bytes,
                    ..damage
                })
            }
            (None, Some(bit_index)) => bytes[damage.skip_bytes] ^= 1 << bit_index,
            (None, None) => return damage.skip_bytes,
        }
        bytes.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damages_exactly_the_chosen_byte() -> io::Result<()> {
        let primary = TcpListener::bind("127.0.0.1:0")?;
        let proxy = Proxy::start(&primary.local_addr()?.to_string());
        for (bit_index, expected) in [(Some(5), "abCd"), (None, "ab")] {
            proxy.replace_damage(Some(Damage {
                direction: Direction::ToFollower,
                skip_bytes: 2,
                bit_index,
            }));
            let follower = TcpStream::connect(&proxy.address)?;
            primary.accept()?.0.write_all(b"abcd")?;
            assert_eq!(io::read_to_string(follower)?, expected);
            assert!(!proxy.has_pending_damage());
        }
        Ok(())
    }
}
