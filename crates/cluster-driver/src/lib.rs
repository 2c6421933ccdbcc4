//! Drives the production state machines of several nodes on one thread, over a simulated network
//! and clock, and checks the invariants of failover.
//!
//! The crate has no scheduler. `waybill-simulation` runs the steps in a seeded random order under
//! random faults, and the directed tests of `waybill-replication` run them in a fixed order.

mod clock;
mod description;
mod elections;
mod history;
mod network;
mod node_driver;

use std::io;
use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;

pub use clock::{NodeClock, START_UNIX_TIME_S, VirtualTime};
pub use history::{History, Invariant, InvariantViolation};
pub use network::{Jitter, Network, Slowdown, Socket, StreamFault};
pub use node_driver::NodeDriver;

/// The index of a machine in its cluster.
pub type NodeIndex = usize;

/// What a step of a node can reach outside its machine.
pub struct Environment<'a> {
    /// The connections of the cluster.
    pub network: &'a mut Network,
    /// Decides the [`Jitter`] of the network.
    pub random: &'a mut SmallRng,
    /// Returns the machine that has an address, or the error of a connection attempt.
    pub resolve_address: &'a dyn Fn(&str) -> io::Result<NodeIndex>,
}

/// Returns a value in `range` with each order of magnitude equally likely.
pub fn choose_log_uniform(random: &mut SmallRng, range: Range<u64>) -> u64 {
    let exponent = random.random_range((range.start + 1).ilog2()..=range.end.ilog2());
    let (start, end) = ((1 << exponent) - 1, (2 << exponent) - 1);
    random.random_range(range.start.max(start)..range.end.min(end))
}
