//! TCP connections between the machines: ordered byte streams with a bounded window, which can be
//! delayed, split at any byte, partitioned, reset and damaged.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use waybill_replication::protocol::Channel;

use crate::world::{Slowdown, World, choose_log_uniform};
use crate::{NodeIndex, Settings};

/// One direction of a connection.
struct Pipe {
    /// The sending and the receiving node.
    route: (NodeIndex, NodeIndex),
    /// The bytes in flight, each chunk with its earliest time of delivery.
    chunks: VecDeque<(Duration, Bytes)>,
    free_window_bytes: usize,
    /// The receiver gets an error after the bytes in flight.
    is_closed: bool,
    /// The receiver never learns that the pipe is closed.
    is_silenced: bool,
    /// The number of further bytes after which a fault occurs.
    fault: Option<(usize, StreamFault)>,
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

/// One end of a connection. Dropping it closes the connection.
pub struct Socket {
    output: Rc<RefCell<Pipe>>,
    input: Rc<RefCell<Pipe>>,
}

/// The routes and connections of a cluster.
pub struct Network {
    /// The unaccepted connections of each listening node.
    listeners: BTreeMap<NodeIndex, VecDeque<Socket>>,
    /// The end of the partition of each route.
    blocked_until: BTreeMap<(NodeIndex, NodeIndex), Duration>,
    /// Of the link of each node. With the windows, its latency also limits the bandwidth.
    slowdowns: BTreeMap<NodeIndex, Slowdown>,
    pipes: Vec<Weak<RefCell<Pipe>>>,
    max_delay: Duration,
}

impl Network {
    pub fn new(settings: &Settings) -> Self {
        Self {
            listeners: BTreeMap::new(),
            blocked_until: BTreeMap::new(),
            slowdowns: BTreeMap::new(),
            pipes: Vec::new(),
            max_delay: settings.max_network_delay,
        }
    }

    pub fn start_listening(&mut self, node: NodeIndex) {
        self.listeners.insert(node, VecDeque::new());
    }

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

    pub fn connect(
        &mut self,
        from: NodeIndex,
        to: NodeIndex,
        random: &mut SmallRng,
    ) -> Result<Socket, String> {
        let backlog = self.listeners.get_mut(&to).ok_or("connection refused")?;
        let [request, response] = [(from, to), (to, from)].map(|route| {
            Rc::new(RefCell::new(Pipe {
                route,
                chunks: VecDeque::new(),
                free_window_bytes: choose_log_uniform(random, 4 << 10..1 << 20) as usize,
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

    pub fn accept(&mut self, node: NodeIndex) -> Option<Socket> {
        self.listeners.get_mut(&node)?.pop_front()
    }

    /// Delivers nothing from `from` to `to` before `deadline`.
    pub fn block_route(&mut self, from: NodeIndex, to: NodeIndex, deadline: Duration) {
        self.blocked_until.insert((from, to), deadline);
    }

    /// Delays all bytes from and to `node`.
    pub fn slow_down_link(&mut self, node: NodeIndex, slowdown: Slowdown) {
        self.slowdowns.insert(node, slowdown);
    }

    fn get_max_delay(&self, (from, to): (NodeIndex, NodeIndex), now: Duration) -> Duration {
        let slowdowns = [from, to].map(|node| self.slowdowns.get(&node));
        let latencies = slowdowns.into_iter().flatten();
        self.max_delay
            + latencies
                .map(|link| link.get_latency(now))
                .sum::<Duration>()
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

    /// Closes all connections and drops the bytes in flight.
    pub fn cut_connections(&mut self) {
        for pipe in self.pipes.iter().filter_map(Weak::upgrade) {
            let pipe = &mut *pipe.borrow_mut();
            pipe.chunks.clear();
            pipe.is_closed = true;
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
    /// Moves some bytes between `channel` and the connection. Fails at the end of the stream.
    pub fn transfer(
        &self,
        channel: &mut Channel,
        can_receive: bool,
        world: &mut World,
    ) -> Result<(), String> {
        self.send(channel, world);
        let (pipe, now) = (&mut *self.input.borrow_mut(), world.get_time());
        if !can_receive
            || world
                .network
                .blocked_until
                .get(&pipe.route)
                .is_some_and(|&end| now < end)
        {
            return Ok(());
        }
        if pipe.chunks.is_empty() && pipe.is_closed && !pipe.is_silenced {
            return Err("connection closed".to_owned());
        }
        while let Some((_, chunk)) = pipe.chunks.front_mut().filter(|chunk| chunk.0 <= now) {
            let is_split = world.choose_one_in(8);
            let length = if is_split {
                world.random.random_range(0..chunk.len())
            } else {
                chunk.len()
            };
            channel.input.push_bytes(&chunk.split_to(length));
            pipe.free_window_bytes += length;
            if is_split {
                break;
            }
            pipe.chunks.pop_front();
        }
        Ok(())
    }

    /// Sends as much of the output of `channel` as the window allows.
    pub fn send(&self, channel: &mut Channel, world: &mut World) {
        let pipe = &mut *self.output.borrow_mut();
        let length = channel.output.remaining().min(pipe.free_window_bytes);
        if length == 0 || pipe.is_closed {
            return;
        }
        let mut bytes = Vec::from(channel.output.copy_to_bytes(length));
        let now = world.get_time();
        let max_delay = world.network.get_max_delay(pipe.route, now);
        let mut arrival_time = now + max_delay.mul_f64(world.random.random());
        match &mut pipe.fault {
            Some((offset, _)) if *offset >= length => *offset -= length,
            Some((offset, fault)) => {
                let name = match *fault {
                    StreamFault::Cut => {
                        bytes.truncate(*offset);
                        pipe.is_closed = true;
                        "stream cuts"
                    }
                    StreamFault::FlipBit(bit_index) => {
                        bytes[*offset] ^= 1 << bit_index;
                        "stream bit flips"
                    }
                    StreamFault::DelayUntil(deadline) => {
                        arrival_time = arrival_time.max(deadline);
                        "stream delays"
                    }
                };
                world.record_event(name, format_args!("route {:?}", pipe.route));
                pipe.fault = None;
            }
            None => {}
        }
        if !bytes.is_empty() {
            pipe.free_window_bytes -= bytes.len();
            pipe.chunks.push_back((arrival_time, bytes.into()));
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.output.borrow_mut().is_closed = true;
    }
}
