//! Runs the production log, replay, store and replication code of a whole cluster on one thread,
//! with simulated disks, network and clocks, and checks it against a model after every step.
//!
//! ```text
//! Cluster ─┬─ Machine ─ Process ─ NodeState, Database, Sender, Follower     (production code)
//!          ├─ Workload: clients and importers
//!          ├─ faults
//!          └─ World: random source, time, Network, Model, Trace
//! ```
//!
//! The seed decides everything: the settings, the requests, which step runs next and which fault
//! strikes. A failure therefore replays from its seed. `docs/simulation.md` explains how to run
//! and extend the simulation.

mod bit_flips;
mod cluster;
mod faults;
mod model;
mod network;
mod node;
mod reads;
mod runner;
mod settings;
mod sweep;
mod violation;
mod workload;
mod world;

pub use bit_flips::sweep_bit_flips;
pub use cluster::Cluster;
pub use node::{CrashKind, DiskFault};
pub use runner::{Failure, run_cases, run_seed};
pub use settings::Settings;
pub use sweep::sweep_disk_faults;
pub use violation::{Check, Violation};
pub use world::{Counters, Report};

/// The index of a machine in its cluster.
pub type NodeIndex = usize;

type Result<T = (), E = Violation> = std::result::Result<T, E>;
