//! A TCP proxy that carries connections between nodes, and delays or damages them on request.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use super::socket_owner::is_owned_by_any;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    ToFollower,
    ToPrimary,
}

/// Damage to the byte that comes after `skip_bytes` more bytes in `direction`.
#[derive(Clone, Copy, Debug)]
pub struct Damage {
    pub direction: Direction,
    pub skip_bytes: usize,
    /// The bit to flip, or `None` to close the connection before that byte.
    pub bit_index: Option<u8>,
}

#[derive(Default)]
struct State {
    /// Replaces the initial target of new connections.
    target: Mutex<Option<SocketAddr>>,
    is_closed: AtomicBool,
    is_partitioned: AtomicBool,
    /// The processes whose connections are partitioned even if `is_partitioned` is not set.
    blocked_process_ids: Mutex<Arc<[u32]>>,
    /// Connections accepted under a lower generation deliver nothing, not even their closing.
    generation: AtomicU64,
    damage: Mutex<Option<Damage>>,
}

pub struct Proxy {
    pub address: SocketAddr,
    state: Arc<State>,
}

impl Proxy {
    /// Listens on a free port of `primary`'s IP address.
    pub fn start(primary: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind((primary.ip(), 0))?;
        let proxy = Self {
            address: listener.local_addr()?,
            state: Arc::default(),
        };
        let state = proxy.state.clone();
        thread::spawn(move || {
            for follower in listener
                .incoming()
                .flatten()
                .take_while(|_| !state.is_closed.load(Relaxed))
            {
                let state = state.clone();
                thread::spawn(move || state.forward_connection(&follower, primary));
            }
        });
        Ok(proxy)
    }

    /// Forwards new connections to `target`.
    pub fn set_target(&self, target: SocketAddr) {
        *self.state.target.lock() = Some(target);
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

    pub fn has_pending_damage(&self) -> bool {
        self.state.damage.lock().is_some()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.state.is_closed.store(true, Relaxed);
        self.set_partitioned(false);
        self.block_processes(&[]);
        // Wakes the accepting thread. If that fails, the thread is merely leaked.
        let _ = TcpStream::connect(self.address);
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
            thread::sleep(Duration::from_millis(5));
        }
    }

    fn forward_connection(&self, follower: &TcpStream, primary: SocketAddr) -> io::Result<()> {
        let origin = &Origin {
            address: follower.peer_addr()?,
            proxy_address: follower.local_addr()?,
            verdict: Mutex::default(),
        };
        self.wait_until_connected(origin);
        let generation = self.generation.load(Relaxed);
        let target = self.target.lock().unwrap_or(primary);
        let primary = &TcpStream::connect(target)?;
        thread::scope(|scope| {
            for (source, target, direction) in [
                (primary, follower, Direction::ToFollower),
                (follower, primary, Direction::ToPrimary),
            ] {
                scope.spawn(move || {
                    // An error is one of the ways in which a connection ends.
                    let _ = self.forward_bytes(source, target, direction, generation, origin);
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
        mut source: &TcpStream,
        mut target: &TcpStream,
        direction: Direction,
        generation: u64,
        origin: &Origin,
    ) -> io::Result<()> {
        target.set_nodelay(true)?;
        let mut buffer = vec![0; 256 << 10];
        while let length @ 1.. = source.read(&mut buffer)? {
            self.wait_until_connected(origin);
            if self.generation.load(Relaxed) == generation {
                let kept_length = self.apply_damage(&mut buffer[..length], direction);
                target.write_all(&buffer[..kept_length])?;
                if kept_length < length {
                    break;
                }
            }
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
        let proxy = Proxy::start(primary.local_addr()?)?;
        for (bit_index, expected) in [(Some(5), "abCd"), (None, "ab")] {
            proxy.replace_damage(Some(Damage {
                direction: Direction::ToFollower,
                skip_bytes: 2,
                bit_index,
            }));
            let follower = TcpStream::connect(proxy.address)?;
            primary.accept()?.0.write_all(b"abcd")?;
            assert_eq!(io::read_to_string(follower)?, expected);
            assert!(!proxy.has_pending_damage());
        }
        Ok(())
    }
}
