//! What all simulated actors share: randomness, time, the network, the model and the trace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_cluster_driver::{
    Environment, History, Jitter, Network, NodeClock, StreamFault, VirtualTime, choose_log_uniform,
};
use waybill_replication::{NodeId, ProcessId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::archive::Archive;
use crate::model::Model;
use crate::{NodeIndex, Settings};

/// How often each kind of event occurred. Shows which paths a run has reached.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(BTreeMap<&'static str, u64>);

impl Counters {
    /// Returns the count of the event called `name`.
    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Adds `count` events called `name`.
    pub fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        for (name, count) in &other.0 {
            self.add(name, *count);
        }
    }
}

impl fmt::Display for Counters {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.0.iter()).try_for_each(|(name, count)| writeln!(formatter, "{count:>14} {name}"))
    }
}

/// The summary of a run without a violation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of all events, I/O step counts and log positions, in order.
    pub trace_hash: u64,
    /// The events of the run.
    pub counters: Counters,
}

/// The process that has logged the epoch frame of a term, and when.
pub(crate) struct TermStart {
    pub process_id: ProcessId,
    pub time: Duration,
}

/// The state outside the machines and clients.
pub(crate) struct World {
    pub settings: Settings,
    pub random: SmallRng,
    pub network: Network,
    pub model: Model,
    pub history: History,
    pub report: Report,
    pub archive: Option<Arc<Archive>>,
    pub term_starts: BTreeMap<u64, TermStart>,
    /// When a machine last got an old or empty disk.
    pub last_disk_replacement: Option<Duration>,
    /// The last time at which the primary ran on an outdated disk; `MAX` while it does.
    pub outdated_primary_time: Option<Duration>,
    /// A running clone and its original, either of which may be refused and halt.
    pub cloned_indexes: Vec<NodeIndex>,
    /// Whether a bit was flipped on the disk of a running node, which explains corruption errors.
    pub has_stored_damage: bool,
    /// Whether the operator has run `promote --accept-data-loss` or `member remove --lost`.
    pub has_override: bool,
    /// The start time of the last process on each machine that has got `promote --accept-data-loss`.
    pub forcing_processes: BTreeMap<NodeIndex, Option<Duration>>,
    /// The members of all memberships so far, or `None` once one was synchronous.
    pub named_ids: Option<BTreeSet<NodeId>>,
    /// The last node that has changed its role, term or state, until the fault injector takes it.
    pub changed_node_index: Option<NodeIndex>,
    time: VirtualTime,
}

impl World {
    pub fn new(settings: Settings) -> Self {
        let (time, max_delay) = (VirtualTime::default(), settings.max_network_delay);
        Self {
            random: SmallRng::seed_from_u64(xxh3_64(&settings.seed.to_le_bytes())),
            network: Network::new(time.clone(), Some(Jitter { max_delay })),
            history: History::default(),
            model: Model::new(&settings),
            report: Report {
                trace_hash: 0,
                counters: Counters::default(),
            },
            archive: settings.has_archive.then(Arc::default),
            term_starts: BTreeMap::new(),
            last_disk_replacement: None,
            outdated_primary_time: None,
            cloned_indexes: Vec::new(),
            has_stored_damage: false,
            has_override: false,
            forcing_processes: BTreeMap::new(),
            named_ids: Some(BTreeSet::new()),
            changed_node_index: None,
            time,
            settings,
        }
    }

    /// Returns the time since the start of the run. No node sees this clock.
    pub fn get_time(&self) -> Duration {
        self.time.get_time()
    }

    pub fn advance_time(&mut self, duration: Duration) {
        self.time.advance_time(duration);
    }

    /// Returns a clock with the rate of [`Self::get_time`] and an origin of its own.
    pub fn create_clock(&mut self) -> Arc<NodeClock> {
        let origin = Duration::from_micros(self.random.random_range(0..100_000_000));
        self.time.create_clock(origin, origin)
    }

    /// Runs `step` of a node on the network, and records the stream faults that it meets.
    pub fn run_on_network<T>(&mut self, step: impl FnOnce(&mut Environment<'_>) -> T) -> T {
        let resolve_address = |address: &str| {
            (self.settings.resolve_address(address)).ok_or_else(|| {
                io::Error::new(io::ErrorKind::ConnectionRefused, "no node has this address")
            })
        };
        let output = step(&mut Environment {
            network: &mut self.network,
            random: &mut self.random,
            resolve_address: &resolve_address,
        });
        for (route, fault) in self.network.take_occurred_faults() {
            let name = match fault {
                StreamFault::Cut => "stream cuts",
                StreamFault::FlipBit(_) => "stream bit flips",
                StreamFault::DelayUntil(_) => "stream delays",
            };
            self.record_event(name, format_args!("route {route:?}"));
        }
        output
    }

    /// Returns `true` once in `count` calls on average.
    pub fn choose_one_in(&mut self, count: u32) -> bool {
        self.random.random_ratio(1, count)
    }

    /// See [`choose_log_uniform`].
    pub fn choose_size(&mut self, range: Range<u64>) -> u64 {
        choose_log_uniform(&mut self.random, range)
    }

    /// Returns a time between 1 ms and `limit_ms` from now.
    pub fn choose_deadline(&mut self, limit_ms: u64) -> Duration {
        self.get_time() + Duration::from_millis(self.choose_size(1..limit_ms))
    }

    /// Adds `value` to the trace hash.
    pub fn record_value(&mut self, value: u64) {
        self.report.trace_hash = xxh3_64_with_seed(&value.to_le_bytes(), self.report.trace_hash);
    }

    /// Counts an event and adds it to the trace. `detail` is formatted only if the trace is printed.
    pub fn record_event(&mut self, name: &'static str, detail: fmt::Arguments<'_>) {
        self.report.counters.add(name, 1);
        self.record_value(xxh3_64_with_seed(
            name.as_bytes(),
            self.get_time().as_micros() as u64,
        ));
        if self.settings.prints_trace {
            println!("{:10.6} {name}: {detail}", self.get_time().as_secs_f64());
        }
    }
}
