//! A TCP proxy between a follower and its upstream, which limits what the follower receives.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;

#[derive(Default)]
struct State {
    /// The bytes that may still pass, over all connections. `None` is no limit.
    allowed_bytes: Option<usize>,
    /// For each future connection, last first, the bytes after which it is cut.
    cut_offsets: Vec<usize>,
    /// Everything that the upstream has sent.
    received_bytes: Vec<u8>,
    streams: Vec<TcpStream>,
    is_stopped: bool,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

pub struct Proxy {
    pub address: String,
    shared: Arc<Shared>,
}

impl Proxy {
    pub fn start(upstream_address: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = Self {
            address,
            shared: Arc::default(),
        };
        let (shared, upstream_address) = (proxy.shared.clone(), upstream_address.to_owned());
        thread::spawn(move || {
            for follower in listener.incoming().flatten() {
                if shared.state.lock().unwrap().is_stopped {
                    return;
                }
                if let Ok(upstream) = TcpStream::connect(&upstream_address) {
                    shared.join_streams(follower, upstream);
                }
            }
        });
        proxy
    }

    /// Silences the link, without closing it, until bytes are allowed again.
    pub fn pause(&self) {
        self.update_state(|state| state.allowed_bytes = Some(0));
    }

    /// Lets `byte_count` more bytes pass a paused link.
    pub fn allow_bytes(&self, byte_count: usize) {
        self.update_state(|state| *state.allowed_bytes.as_mut().unwrap() += byte_count);
    }

    pub fn resume(&self) {
        self.update_state(|state| state.allowed_bytes = None);
    }

    /// Cuts the open connections now, and each following one after its offset in `offsets`.
    pub fn cut_connections(&self, offsets: &[usize]) {
        self.update_state(|state| {
            state.cut_offsets = offsets.iter().rev().copied().collect();
            for stream in state.streams.drain(..) {
                let _ = stream.shutdown(Shutdown::Both);
            }
        });
    }

    pub fn has_received(&self, text: &str) -> bool {
        let state = self.shared.state.lock().unwrap();
        (state.received_bytes.windows(text.len())).any(|window| window == text.as_bytes())
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut self.shared.state.lock().unwrap());
        self.shared.changed.notify_all();
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.cut_connections(&[]);
        self.resume();
        self.update_state(|state| state.is_stopped = true);
        // Wakes the accepting thread.
        let _ = TcpStream::connect(&self.address);
    }
}

impl Shared {
    fn join_streams(self: &Arc<Self>, follower: TcpStream, upstream: TcpStream) {
        let mut state = self.state.lock().unwrap();
        let cut_offset = state.cut_offsets.pop().unwrap_or(usize::MAX);
        follower.set_nodelay(true).unwrap();
        state.streams.push(follower.try_clone().unwrap());
        let (mut source, mut target) =
            (follower.try_clone().unwrap(), upstream.try_clone().unwrap());
        thread::spawn(move || {
            let _ = std::io::copy(&mut source, &mut target);
            let _ = target.shutdown(Shutdown::Both);
        });
        let shared = self.clone();
        thread::spawn(move || {
            shared.forward_bytes((&upstream).take(cut_offset as u64), &follower);
            let _ = follower.shutdown(Shutdown::Both);
        });
    }

    fn forward_bytes(&self, mut upstream: impl Read, mut follower: &TcpStream) {
        let mut buffer = [0; 16 << 10];
        while let Ok(length @ 1..) = upstream.read(&mut buffer) {
            let mut state = self.state.lock().unwrap();
            state.received_bytes.extend(&buffer[..length]);
            let is_blocked =
                |state: &mut State| state.allowed_bytes.is_some_and(|count| count < length);
            state = self.changed.wait_while(state, is_blocked).unwrap();
            state.allowed_bytes = state.allowed_bytes.map(|count| count - length);
            drop(state);
            if follower.write_all(&buffer[..length]).is_err() {
                return;
            }
        }
    }
}
