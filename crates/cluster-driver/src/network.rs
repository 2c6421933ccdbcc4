//! TCP connections between the machines: ordered byte streams with a bounded window, which can be
//! delayed, split at any byte, partitioned, reset and damaged.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use waybill_replication::protocol::Channel;

use crate::{Environment, NodeIndex, VirtualTime, choose_log_uniform};

/// The sending and the receiving node.
type Route = (NodeIndex, NodeIndex);

/// One direction of a connection.
struct Pipe {
    route: Route,
    /// The bytes in flight, each chunk with its earliest time of delivery.
    chunks: VecDeque<(Duration, Bytes)>,
    /// The limit on the bytes in flight.
    window_bytes: usize,
    sent_bytes: usize,
    received_bytes: usize,
    /// The receiver gets an error after the bytes in flight.
    is_closed: bool,
    /// The receiver never learns that the pipe is closed.
    is_silenced: bool,
    /// The number of further bytes after which a fault occurs.
    fault: Option<(usize, StreamFault)>,
}

impl Pipe {
    fn cut(&mut self) {
        self.chunks.clear();
        self.is_closed = true;
    }
}

/// What happens at one byte of a stream.
#[derive(Clone, Copy, Debug)]
pub enum StreamFault {
    /// The stream ends before this byte.
    Cut,
    /// The bit with this index is inverted.
    FlipBit(u8),
    /// This byte and all later ones arrive no earlier than this time.
    DelayUntil(Duration),
}

/// Gives each connection a random window, delays each write, and splits some reads.
#[derive(Clone, Copy, Debug)]
pub struct Jitter {
    /// The limit on the one-way delay of a healthy connection.
    pub max_delay: Duration,
}

/// A period in which each operation of a disk or a link takes longer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slowdown {
    /// The time that each operation takes.
    pub latency: Duration,
    /// The end of the period.
    pub end_time: Duration,
}

impl Slowdown {
    /// Returns the latency of an operation at `now`.
    pub fn get_latency(&self, now: Duration) -> Duration {
        match now < self.end_time {
            true => self.latency,
            false => Duration::ZERO,
        }
    }
}

/// One end of a connection. Dropping it closes the connection.
pub struct Socket {
    output: Rc<RefCell<Pipe>>,
    input: Rc<RefCell<Pipe>>,
}

/// The routes and connections of a cluster.
pub struct Network {
    time: VirtualTime,
    /// Without it, all bytes arrive at once.
    jitter: Option<Jitter>,
    /// The unaccepted connections of each listening node.
    listeners: BTreeMap<NodeIndex, VecDeque<Socket>>,
    /// The end of the partition of each route.
    blocked_until: BTreeMap<Route, Duration>,
    /// Of the link of each node. With the windows, its latency also limits the bandwidth.
    slowdowns: BTreeMap<NodeIndex, Slowdown>,
    pipes: Vec<Weak<RefCell<Pipe>>>,
    occurred_faults: Vec<(Route, StreamFault)>,
}

impl Network {
    /// Creates a network on which no node listens.
    pub fn new(time: VirtualTime, jitter: Option<Jitter>) -> Self {
        Self {
            time,
            jitter,
            listeners: BTreeMap::new(),
            blocked_until: BTreeMap::new(),
            slowdowns: BTreeMap::new(),
            pipes: Vec::new(),
            occurred_faults: Vec::new(),
        }
    }

    /// Lets connections to `node` open, and closes those that it has not accepted.
    pub fn start_listening(&mut self, node: NodeIndex) {
        self.listeners.insert(node, VecDeque::new());
    }

    /// Refuses connections to `node`, and closes those that it has not accepted.
    pub fn stop_listening(&mut self, node: NodeIndex) {
        self.listeners.remove(&node);
    }

    /// Hides the closing of the current connections of `node` from its peers, as a power loss does.
    pub fn silence_connections(&mut self, node: NodeIndex) {
        for pipe in self.list_open_pipes(node) {
            pipe.borrow_mut().is_silenced = true;
        }
    }

    /// Returns the open pipes on which `node` sends.
    fn list_open_pipes(&self, node: NodeIndex) -> Vec<Rc<RefCell<Pipe>>> {
        (self.pipes.iter().filter_map(Weak::upgrade))
            .filter(|pipe| pipe.borrow().route.0 == node && !pipe.borrow().is_closed)
            .collect()
    }

    pub(crate) fn connect(&mut self, route: Route, random: &mut SmallRng) -> io::Result<Socket> {
        let (from, to) = route;
        let backlog = (self.listeners.get_mut(&to)).ok_or(io::ErrorKind::ConnectionRefused)?;
        let [request, response] = [(from, to), (to, from)].map(|route| {
            let choose_window = |_| choose_log_uniform(random, 4 << 10..1 << 20) as usize;
            Rc::new(RefCell::new(Pipe {
                route,
                chunks: VecDeque::new(),
                window_bytes: self.jitter.map_or(usize::MAX, choose_window),
                sent_bytes: 0,
                received_bytes: 0,
                is_closed: false,
                is_silenced: false,
                fault: None,
            }))
        });
        self.pipes.retain(|pipe| pipe.strong_count() > 0);
        self.pipes.extend([&request, &response].map(Rc::downgrade));
        backlog.push_back(Socket {
            output: response.clone(),
            input: request.clone(),
        });
        Ok(Socket {
            output: request,
            input: response,
        })
    }

    pub(crate) fn accept(&mut self, node: NodeIndex) -> Option<Socket> {
        self.listeners.get_mut(&node)?.pop_front()
    }

    /// Delivers nothing from `from` to `to` before `deadline`.
    pub fn block_route(&mut self, from: NodeIndex, to: NodeIndex, deadline: Duration) {
        self.blocked_until.insert((from, to), deadline);
    }

    fn is_blocked(&self, route: Route) -> bool {
        (self.blocked_until.get(&route)).is_some_and(|&end| self.time.get_time() < end)
    }

    /// Delays all bytes from and to `node`.
    pub fn slow_down_link(&mut self, node: NodeIndex, slowdown: Slowdown) {
        self.slowdowns.insert(node, slowdown);
    }

    fn choose_arrival_time(&self, (from, to): Route, random: &mut SmallRng) -> Duration {
        let now = self.time.get_time();
        let Some(Jitter { max_delay }) = self.jitter else {
            return now;
        };
        let slowdowns = [from, to].map(|node| self.slowdowns.get(&node));
        let latencies = (slowdowns.into_iter().flatten()).map(|link| link.get_latency(now));
        now + (max_delay + latencies.sum()).mul_f64(random.random())
    }

    /// Injects `fault` into a random stream of `node` after `offset` further bytes.
    pub fn inject_fault(
        &mut self,
        node: NodeIndex,
        offset: usize,
        fault: StreamFault,
        random: &mut SmallRng,
    ) {
        if let Some(pipe) = self.list_open_pipes(node).choose(random) {
            pipe.borrow_mut().fault = Some((offset, fault));
        }
    }

    /// Returns the faults that have occurred since the last call, with their senders and receivers.
    pub fn take_occurred_faults(&mut self) -> Vec<(Route, StreamFault)> {
        std::mem::take(&mut self.occurred_faults)
    }

    /// Closes all connections and drops the bytes in flight.
    pub fn cut_connections(&mut self) {
        for pipe in self.pipes.iter().filter_map(Weak::upgrade) {
            pipe.borrow_mut().cut();
        }
    }

    /// Ends all partitions and cancels the faults that have not occurred yet.
    pub fn heal(&mut self) {
        self.blocked_until.clear();
        self.slowdowns.clear();
        for pipe in self.pipes.iter().filter_map(Weak::upgrade) {
            pipe.borrow_mut().fault = None;
        }
    }
}

impl Socket {
    /// Returns the machine at the other end.
    pub fn get_peer_index(&self) -> NodeIndex {
        self.output.borrow().route.1
    }

    /// Returns whether the other end has closed the connection, or a fault has.
    pub fn is_input_closed(&self) -> bool {
        self.input.borrow().is_closed
    }

    /// Returns whether bytes are in flight to this end.
    pub fn has_input(&self) -> bool {
        !self.input.borrow().chunks.is_empty()
    }

    /// Returns the number of bytes that this end has received.
    pub fn get_received_bytes(&self) -> usize {
        self.input.borrow().received_bytes
    }

    /// Limits the bytes in flight from and to this end.
    pub fn set_windows(&self, output_bytes: usize, input_bytes: usize) {
        self.output.borrow_mut().window_bytes = output_bytes;
        self.input.borrow_mut().window_bytes = input_bytes;
    }

    /// Sets the fault that occurs once the other end has sent that many further bytes.
    pub fn set_input_fault(&self, fault: Option<(usize, StreamFault)>) {
        self.input.borrow_mut().fault = fault;
    }

    /// Closes the connection at both ends and drops the bytes in flight.
    pub fn cut(&self) {
        self.output.borrow_mut().cut();
        self.input.borrow_mut().cut();
    }

    /// Moves up to `max_bytes` of the arrived bytes to `channel`. Fails at the end of the stream.
    pub(crate) fn receive(
        &self,
        channel: &mut Channel,
        mut max_bytes: usize,
        environment: &mut Environment<'_>,
    ) -> io::Result<()> {
        let Environment {
            network, random, ..
        } = environment;
        let (pipe, now) = (&mut *self.input.borrow_mut(), network.time.get_time());
        if network.is_blocked(pipe.route) {
            return Ok(());
        }
        if pipe.chunks.is_empty() && pipe.is_closed && !pipe.is_silenced {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while let Some((_, chunk)) = pipe.chunks.front_mut().filter(|chunk| chunk.0 <= now) {
            let length = match network.jitter.is_some() && random.random_ratio(1, 8) {
                true => random.random_range(0..chunk.len()),
                false => chunk.len(),
            };
            let length = length.min(max_bytes);
            channel.input.push_bytes(&chunk.split_to(length));
            pipe.received_bytes += length;
            max_bytes -= length;
            if !chunk.is_empty() {
                break;
            }
            pipe.chunks.pop_front();
        }
        Ok(())
    }

    /// Sends as much of the output of `channel` as the window allows.
    pub(crate) fn send(&self, channel: &mut Channel, environment: &mut Environment<'_>) {
        let Environment {
            network, random, ..
        } = environment;
        let pipe = &mut *self.output.borrow_mut();
        let free_bytes = (pipe.window_bytes).saturating_sub(pipe.sent_bytes - pipe.received_bytes);
        let length = channel.output.remaining().min(free_bytes);
        if length == 0 || pipe.is_closed {
            return;
        }
        let mut bytes = Vec::from(channel.output.copy_to_bytes(length));
        let mut arrival_time = network.choose_arrival_time(pipe.route, random);
        if let Some((offset, fault)) = pipe.fault.take_if(|(offset, _)| *offset < length) {
            match fault {
                StreamFault::Cut => {
                    bytes.truncate(offset);
                    pipe.is_closed = true;
                }
                StreamFault::FlipBit(bit_index) => bytes[offset] ^= 1 << bit_index,
                StreamFault::DelayUntil(deadline) => arrival_time = arrival_time.max(deadline),
            }
            network.occurred_faults.push((pipe.route, fault));
        } else if let Some((offset, _)) = &mut pipe.fault {
            *offset -= length;
        }
        if !bytes.is_empty() {
            pipe.sent_bytes += bytes.len();
            pipe.chunks.push_back((arrival_time, bytes.into()));
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.output.borrow_mut().is_closed = true;
    }
}
