//! Drives the [`TableRepair`] of each node, as the server does with connections and timers.
//!
//! A peer answers from a view at the LSN of the repair. Its process can end or pause, its files can be
//! damaged too, and its reply can be damaged in transit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use tokio::sync::oneshot;
use waybill_engine::{Database, RepairError, TableRepair, View, answer_repair_request};
use waybill_replication::NodeState;

use crate::node::Machine;
use crate::reads::{ReadFailure, check_random_read};
use crate::violation::violation;
use crate::world::World;
use crate::{CrashKind, DiskFault, NodeIndex, Result};

/// The wait for the LSN of a repair, and for its checkpoint.
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);

/// The running repair of each node.
#[derive(Default)]
pub(crate) struct Repairs {
    attempts: BTreeMap<NodeIndex, Attempt>,
    /// Whether the steps of a repair inject crashes and damaged replies.
    pub injects_faults: bool,
}

struct Attempt {
    process: Weak<NodeState>,
    database: Arc<Database>,
    repair: TableRepair,
    lsn: u64,
    deadline: Duration,
    is_ready: bool,
    /// The comparison of a long key range takes time, in which the node goes on.
    busy_until: Duration,
    peers: VecDeque<RepairPeer>,
    /// Those since the last accepted reply.
    failure_count: usize,
}

struct RepairPeer {
    index: NodeIndex,
    database: Weak<Database>,
    receiver: oneshot::Receiver<Arc<View>>,
    view: Option<Arc<View>>,
}

impl Repairs {
    /// Runs one step of the repair of node `index`, if that has damage.
    pub fn run_step(
        &mut self,
        world: &mut World,
        machines: &mut [Machine],
        index: NodeIndex,
    ) -> Result {
        let machine = &machines[index];
        if world.get_time() < machine.suspended_until {
            return Ok(());
        }
        let process = machine.get_node().map(Arc::as_ptr);
        let attempt =
            (self.attempts.remove(&index)).filter(|it| Some(it.process.as_ptr()) == process);
        let has_damage = (machine.get_database())
            .is_some_and(|database| database.get_repair_statistics().damaged_file_count > 0);
        // The server pauses between attempts, each of which costs a checkpoint.
        if attempt.is_none() && !(has_damage && world.choose_one_in(16)) {
            return Ok(());
        }
        let is_waiting = attempt
            .as_ref()
            .is_some_and(|it| world.get_time() < it.busy_until);
        if self.injects_faults && world.choose_one_in(if is_waiting { 200 } else { 12 }) {
            let peer = attempt.as_ref().and_then(|attempt| attempt.peers.front());
            let target = (peer.filter(|_| world.choose_one_in(3))).map_or(index, |peer| peer.index);
            machines[target].inject_fault(DiskFault::Crash {
                kind: [CrashKind::Kill, CrashKind::PowerLoss][world.random.random_range(0..2)],
                skip_count: world.choose_size(0..64),
            });
        }
        // A re-seed revokes the files of the database that it replaces.
        let is_replaced = attempt
            .as_ref()
            .is_some_and(|it| !it.is_current(&machines[index]));
        let result = match attempt {
            None => Attempt::begin(world, machines, index),
            Some(attempt) => attempt.advance(world, machines, index, self.injects_faults),
        };
        match result {
            Ok(attempt) => self
                .attempts
                .extend(attempt.map(|attempt| (index, attempt))),
            Err(StepFailure::Read(ReadFailure::Violation(violation))) => return Err(violation),
            Err(error) if is_replaced => {
                world.record_event(
                    "repairs of a replaced database",
                    format_args!("node {index}: {error}"),
                );
            }
            Err(
                StepFailure::Read(ReadFailure::Storage(error))
                | StepFailure::Repair(RepairError::Storage(error)),
            ) => {
                machines[index].check_error(world, &error)?;
                world.record_event(
                    "repairs failed by their own disk",
                    format_args!("node {index}"),
                );
            }
            Err(StepFailure::Repair(error)) => {
                world.record_event("repairs given up", format_args!("node {index}: {error}"));
            }
        }
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
enum StepFailure {
    #[error(transparent)]
    Read(#[from] ReadFailure),
    #[error(transparent)]
    Repair(#[from] RepairError),
}

/// The attempt, unless it has ended.
type StepResult = Result<Option<Attempt>, StepFailure>;

impl Attempt {
    fn begin(world: &mut World, machines: &[Machine], index: NodeIndex) -> StepResult {
        let node = machines[index].get_node().expect("the node has damage");
        let database = node.get_database().expect("the node has damage");
        let Some(mut repair) = database.begin_table_repair().map_err(RepairError::from)? else {
            drop(database.request_checkpoint());
            return Ok(None);
        };
        let others = machines.iter().filter(|machine| machine.index != index);
        let mut sources = Vec::from_iter(
            (others.filter(|_| repair.needs_peer())).filter_map(|machine| {
                Some((machine.index, machine.get_node()?.get_readable().ok()?))
            }),
        );
        if repair.needs_peer() && sources.is_empty() {
            return Ok(None);
        }
        sources.shuffle(&mut world.random);
        let applied_lsns = sources.iter().map(|(_, source)| source.get_applied_lsn());
        let lead = world.choose_size(0..16) * u64::from(world.choose_one_in(2));
        let lsn = applied_lsns.fold(database.get_applied_lsn(), u64::max) + lead;
        let peers = sources.iter().filter_map(|(index, source)| {
            Some(RepairPeer {
                index: *index,
                database: Arc::downgrade(source),
                receiver: source.request_view(lsn).ok()?,
                view: None,
            })
        });
        let peers = peers.collect();
        repair.request_lsn(repair.needs_peer().then_some(lsn))?;
        let names = repair.get_file_names();
        world.record_event(
            "repairs started",
            format_args!("node {index}, {names} at LSN {lsn}"),
        );
        Ok(Some(Self {
            process: Arc::downgrade(node),
            database,
            repair,
            lsn,
            deadline: world.get_time() + READINESS_TIMEOUT,
            is_ready: false,
            busy_until: Duration::ZERO,
            peers,
            failure_count: 0,
        }))
    }

    fn is_current(&self, machine: &Machine) -> bool {
        (machine.get_database()).is_some_and(|database| Arc::ptr_eq(&database, &self.database))
    }

    fn advance(
        mut self,
        world: &mut World,
        machines: &[Machine],
        index: NodeIndex,
        injects_faults: bool,
    ) -> StepResult {
        let is_current = self.is_current(&machines[index]);
        let is_timely = world.get_time() < self.deadline;
        if !self.is_ready {
            self.is_ready = self.repair.poll_readiness()?;
            self.busy_until = world.choose_deadline(500);
            return Ok((self.is_ready || (is_current && is_timely)).then_some(self));
        }
        if injects_faults && world.get_time() < self.busy_until {
            return Ok(Some(self));
        }
        let Some(request) = self.repair.get_request() else {
            let name = match self.repair.needs_peer() {
                true => "repairs from a peer",
                false => "repairs without a peer",
            };
            self.repair.install()?;
            world.record_event(name, format_args!("node {index} at LSN {}", self.lsn));
            if is_current {
                (0..16).try_for_each(|_| check_random_read(&self.database.get_view(), world))?;
            }
            return Ok(None);
        };
        if self.failure_count >= self.peers.len() {
            world.record_event(
                "repairs that no peer completes",
                format_args!("node {index}"),
            );
            return Ok(None);
        }
        let peer = &mut self.peers[0];
        peer.view = peer.view.take().or_else(|| peer.receiver.try_recv().ok());
        if peer.view.is_none() && is_timely {
            return Ok(Some(self));
        }
        match self.exchange_messages(world, machines, &request, injects_faults)? {
            None => self.failure_count = 0,
            Some(name) => {
                world.record_event(
                    name,
                    format_args!("node {index}, peer {}", self.peers[0].index),
                );
                self.failure_count += 1;
                self.peers.rotate_left(1);
            }
        }
        Ok(Some(self))
    }

    /// Sends `request` to the first peer. Returns the name of the event if that peer fails.
    fn exchange_messages(
        &mut self,
        world: &mut World,
        machines: &[Machine],
        request: &[u8],
        injects_faults: bool,
    ) -> Result<Option<&'static str>, StepFailure> {
        let peer = &self.peers[0];
        let machine = &machines[peer.index];
        let database = (machine.get_database()).filter(|database| {
            Arc::as_ptr(database) == peer.database.as_ptr()
                && world.get_time() >= machine.suspended_until
        });
        let Some((database, view)) = database.zip(peer.view.as_ref()) else {
            return Ok(Some("repair peers that are absent"));
        };
        let answer = || -> Result<_, RepairError> {
            let position = database.get_log().find_position(self.lsn)?;
            Ok((
                position.ok_or(RepairError::MissedLsn)?,
                answer_repair_request(view, request)?,
            ))
        };
        let (position, mut reply) = match answer() {
            Ok(answer) => answer,
            Err(RepairError::Storage(error)) => {
                machine
                    .check_error(world, &error)
                    .map_err(ReadFailure::from)?;
                return Ok(Some(match error.is_corruption() {
                    true => "repair peers that are damaged",
                    false => "repair peers that fail",
                }));
            }
            Err(_) => return Ok(Some("repair peers that fail")),
        };
        let is_damaged = injects_faults && world.choose_one_in(16);
        if is_damaged {
            let offset = world.random.random_range(0..reply.len());
            reply[offset] ^= 1 << world.random.random_range(0..8);
        }
        let error = match (self.repair.accept_reply(position, &reply), is_damaged) {
            (Ok(()), false) => return Ok(None),
            (Err(RepairError::InvalidMessage(_)), true) => {
                return Ok(Some("repair replies that are damaged"));
            }
            (Err(error @ RepairError::Storage(_)), _) => return Err(error.into()),
            (Ok(()), true) => violation!(DamageDetected, "a repair has accepted a damaged reply"),
            (Err(error), _) => violation!(
                NoFalseError,
                "a repair refuses the reply of node {}: {error}",
                peer.index
            ),
        };
        Err(ReadFailure::from(error).into())
    }
}
