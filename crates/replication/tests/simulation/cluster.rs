//! Runs the state machines of several nodes on one thread, with a virtual clock and network.

use std::collections::VecDeque;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Buf;
use waybill_engine::{Clock, Database, Outcome, Stage};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::protocol::Channel;
use waybill_replication::{
    AdminCommand, AdminResult, Call, NodeError, NodeId, NodeOptions, NodeState, NodeStatus,
    SeedJob, Sender, SenderStep, StageDriver, State, Supervisor, SupervisorStep,
    initialize_node_with_ids,
};
use waybill_store::IoMode;
use waybill_wal::DatabaseId;

use crate::support::{
    CREATE_TABLE, DATA_DIRECTORY, create_options, format_put, get_digest, submit_command,
};

pub const PRIMARY: usize = 0;
const TICK: Duration = Duration::from_millis(5);
const MAX_WAIT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub machines: Vec<Machine>,
    elapsed_us: Arc<AtomicU64>,
    start_count: u64,
}

pub struct Machine {
    pub disk: FaultFileSystem,
    pub options: NodeOptions,
    /// Faults of the bytes that this machine receives from its upstream.
    pub link: Link,
    /// Whether seed jobs are left unfinished.
    pub holds_jobs: bool,
    /// The error with which the last process exited.
    pub failure: Option<NodeError>,
    clock: Arc<VirtualClock>,
    state: Option<Arc<NodeState>>,
    supervisor: Option<Supervisor>,
    jobs: VecDeque<SeedJob>,
    connection: Option<Connection>,
    calls: Vec<(Call, Connection)>,
}

#[derive(Default)]
pub struct Link {
    /// The bytes delivered over all connections.
    pub delivered_bytes: u64,
    /// The connection breaks once, when `delivered_bytes` reaches this value.
    pub cut_offset: Option<u64>,
    /// A bit flips in the byte at this value of `delivered_bytes`.
    pub flip_offset: Option<u64>,
    pub bytes_per_tick: Option<u64>,
    /// Neither direction delivers anything, and no connection opens.
    pub is_silent: bool,
}

struct Connection {
    upstream_index: usize,
    /// `None` once the upstream's process has ended.
    sender: Option<Sender>,
}

/// Each machine's clock has a different origin.
struct VirtualClock {
    elapsed_us: Arc<AtomicU64>,
    origin: Duration,
}

impl Clock for VirtualClock {
    fn get_monotonic_time(&self) -> Duration {
        self.origin + Duration::from_micros(self.elapsed_us.load(Relaxed))
    }

    fn get_unix_time(&self) -> Duration {
        self.get_monotonic_time()
    }
}

/// Returns a disk with a new database.
pub fn create_primary_disk(database_id: u128) -> FaultFileSystem {
    let disk = FaultFileSystem::with_seed(database_id as u64);
    let (directory, options) = (Path::new(DATA_DIRECTORY), create_options("", None).database);
    let (database_id, node_id) = (DatabaseId(database_id), NodeId(database_id as u64));
    initialize_node_with_ids(&disk.to_shared(), directory, &options, database_id, node_id).unwrap();
    disk
}

impl Cluster {
    /// Starts a primary with one table. A machine's address is its index.
    pub fn new() -> Self {
        let mut cluster = Self {
            machines: Vec::new(),
            elapsed_us: Arc::default(),
            start_count: 0,
        };
        cluster.add_machine(create_primary_disk(1), None);
        cluster.start_node(PRIMARY).unwrap();
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.execute_command(CREATE_TABLE);
        cluster
    }

    /// Adds a machine without starting its node.
    pub fn add_machine(&mut self, disk: FaultFileSystem, upstream_index: Option<usize>) -> usize {
        let index = self.machines.len();
        let follow = upstream_index.map(|index| index.to_string());
        let origin = Duration::from_secs(1000 * (index as u64 * 3 % 5));
        self.machines.push(Machine {
            disk,
            options: create_options(&index.to_string(), follow.as_deref()),
            link: Link::default(),
            holds_jobs: false,
            failure: None,
            clock: Arc::new(VirtualClock {
                elapsed_us: self.elapsed_us.clone(),
                origin,
            }),
            state: None,
            supervisor: None,
            jobs: VecDeque::new(),
            connection: None,
            calls: Vec::new(),
        });
        index
    }

    /// Starts an empty follower.
    pub fn start_follower(&mut self, upstream_index: usize) -> usize {
        let disk = FaultFileSystem::with_seed(100 + self.machines.len() as u64);
        let index = self.add_machine(disk, Some(upstream_index));
        self.start_node(index).unwrap();
        index
    }

    /// Starts an empty follower and waits until it has the primary's data.
    pub fn add_follower(&mut self, upstream_index: usize) -> usize {
        let index = self.start_follower(upstream_index);
        self.wait_for_convergence(index);
        index
    }

    pub fn start_node(&mut self, index: usize) -> Result<(), NodeError> {
        self.start_count += 1;
        let machine = &mut self.machines[index];
        let state = NodeState::open(
            machine.disk.to_shared(),
            machine.options.clone(),
            machine.clock.clone(),
            StageDriver::Caller,
            self.start_count,
        )?;
        state.recover()?;
        machine.supervisor = Some(Supervisor::new(
            state.clone(),
            machine.clock.get_monotonic_time(),
        ));
        machine.state = Some(state);
        machine.failure = None;
        Ok(())
    }

    /// Cuts the power of a machine. Its peers see their connections close.
    pub fn crash_node(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.disk = machine.disk.simulate_power_loss();
        (machine.state, machine.supervisor, machine.connection) = (None, None, None);
        machine.calls.clear();
        machine.jobs.clear();
        for machine in &mut self.machines {
            let calls = machine.calls.iter_mut().map(|(_, connection)| connection);
            for connection in machine.connection.iter_mut().chain(calls) {
                connection
                    .sender
                    .take_if(|_| connection.upstream_index == index);
            }
        }
    }

    /// Crashes a node and starts it on `disk`, or on its own disk.
    pub fn restart_node(&mut self, index: usize, disk: Option<FaultFileSystem>) {
        self.crash_node(index);
        if let Some(disk) = disk {
            self.machines[index].disk = disk;
        }
        self.start_node(index).unwrap();
    }

    pub fn get_node(&self, index: usize) -> &NodeState {
        self.machines[index].state.as_ref().unwrap()
    }

    pub fn get_database(&self, index: usize) -> Arc<Database> {
        self.get_node(index).get_database().unwrap()
    }

    pub fn get_status(&self, index: usize) -> NodeStatus {
        self.get_node(index)
            .get_status(self.machines[index].clock.get_monotonic_time())
    }

    pub fn get_last_error(&self, index: usize) -> String {
        self.get_status(index).last_error.unwrap_or_default()
    }

    /// Runs the cluster until the node has answered `command`.
    pub fn run_admin_command(&mut self, index: usize, command: AdminCommand) -> AdminResult {
        let (mut receiver, mut result) = (self.get_node(index).submit_command(command), None);
        self.wait_until(|_| {
            result = receiver.try_recv().ok();
            result.is_some()
        });
        result.unwrap()
    }

    /// Executes a write on the primary. No time passes, so nothing is sent.
    pub fn execute_command(&self, command: &str) -> Outcome {
        let database = self.get_node(PRIMARY).get_writable().unwrap();
        let outcomes = submit_command(&database, command);
        run_to_completion(&database, outcomes).remove(0).unwrap()
    }

    pub fn commit_rows(&self, key_prefix: &str, row_count: usize, value_length: usize) {
        for row_index in 0..row_count {
            let put = format_put(&format!("{key_prefix}/{row_index}"), value_length);
            self.execute_command(&format!("COMMIT - {put}"));
        }
    }

    /// Takes a checkpoint, which truncates the log.
    pub fn take_checkpoint(&self, index: usize) {
        let database = self.get_database(index);
        run_to_completion(&database, database.request_checkpoint()).unwrap();
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(TICK) as usize {
            self.run_tick();
        }
    }

    /// Returns the virtual time until `condition` held.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> Duration {
        let mut elapsed = Duration::ZERO;
        while !condition(self) {
            if elapsed >= MAX_WAIT {
                let running =
                    (0..self.machines.len()).filter(|&index| self.machines[index].state.is_some());
                let statuses: Vec<_> = running.map(|index| self.get_status(index)).collect();
                panic!("the condition does not hold after {MAX_WAIT:?}: {statuses:#?}");
            }
            self.run_tick();
            elapsed += TICK;
        }
        elapsed
    }

    #[track_caller]
    pub fn wait_for_state(&mut self, index: usize, state: State) -> Duration {
        self.wait_until(|cluster| cluster.get_status(index).state == state)
    }

    /// Returns whether a follower is serving and has replayed the primary's whole log.
    pub fn has_converged(&self, index: usize) -> bool {
        let primary_position = self.get_database(PRIMARY).get_appended_position();
        self.get_status(index).state == State::Serving
            && self.get_database(index).get_appended_position() == primary_position
            && self.get_database(index).get_applied_lsn() == primary_position.lsn
    }

    /// Waits until [`Self::has_converged`], and compares the data.
    #[track_caller]
    pub fn wait_for_convergence(&mut self, index: usize) -> Duration {
        let elapsed = self.wait_until(|cluster| cluster.has_converged(index));
        assert_eq!(
            get_digest(&self.get_database(index)),
            get_digest(&self.get_database(PRIMARY))
        );
        elapsed
    }

    pub fn run_tick(&mut self) {
        self.elapsed_us.fetch_add(TICK.as_micros() as u64, Relaxed);
        let upstreams: Vec<_> = (self.machines.iter())
            .map(|machine| (machine.state.clone(), machine.clock.get_monotonic_time()))
            .collect();
        for machine in &mut self.machines {
            if machine.failure.is_none() {
                machine.failure = machine.run_tick(&upstreams).err();
            }
        }
    }
}

/// The node and the current time of each machine.
type Upstreams = [(Option<Arc<NodeState>>, Duration)];

impl Machine {
    fn run_tick(&mut self, upstreams: &Upstreams) -> Result<(), NodeError> {
        let Some(state) = self.state.clone() else {
            return Ok(());
        };
        let now = self.clock.get_monotonic_time();

        if let Some(supervisor) = &mut self.supervisor {
            if let Some(job) = self.jobs.pop_back_if(|_| !self.holds_jobs) {
                supervisor.finish_job(now, job.run());
            }
            let can_receive = self.poll_supervisor(now, upstreams)?;
            self.exchange_bytes(now, upstreams, can_receive)?;
        }
        if let Some(database) = state.get_database() {
            run_stages(&database);
            if let Some(error) = database.subscribe_failure().borrow().clone() {
                return Err(error.into());
            }
        }
        Ok(())
    }

    /// Polls until the follower waits, and returns whether it can receive.
    fn poll_supervisor(&mut self, now: Duration, upstreams: &Upstreams) -> Result<bool, NodeError> {
        let supervisor = self.supervisor.as_mut().unwrap();
        let connect = |address: String| {
            let upstream_index: usize = address.parse().unwrap();
            let (state, upstream_now) = upstreams[upstream_index].clone();
            let sender = Some(Sender::new(
                state.filter(|_| !self.link.is_silent)?,
                upstream_now,
            ));
            Some(Connection {
                upstream_index,
                sender,
            })
        };
        loop {
            match supervisor.poll(now)? {
                SupervisorStep::Wait(wait) => return Ok(wait.can_receive),
                SupervisorStep::Connect(address) => {
                    self.connection = connect(address);
                    let result = self
                        .connection
                        .as_ref()
                        .map(drop)
                        .ok_or("refused".to_owned());
                    supervisor.finish_connect(now, result);
                }
                SupervisorStep::Disconnect(mut channel) => {
                    let mut connection = self.connection.take().unwrap();
                    if !self.link.is_silent {
                        connection.exchange_bytes(upstreams, &mut channel, &mut Link::default());
                    }
                }
                SupervisorStep::StartJob(job) => self.jobs.push_back(job),
                SupervisorStep::StartCall(call) => match connect(call.address.clone()) {
                    Some(connection) => self.calls.push((call, connection)),
                    None => supervisor.finish_call(now, call.id, None),
                },
            }
        }
    }

    fn exchange_bytes(
        &mut self,
        now: Duration,
        upstreams: &Upstreams,
        can_receive: bool,
    ) -> Result<(), NodeError> {
        let supervisor = self.supervisor.as_mut().unwrap();
        self.calls.retain_mut(|(call, connection)| {
            let is_open =
                connection.exchange_bytes(upstreams, &mut call.channel, &mut Link::default());
            let answer = call.take_answer().unwrap();
            let is_running = is_open && answer.is_none();
            if !is_running {
                supervisor.finish_call(now, call.id, answer);
            }
            is_running
        });
        let (Some(connection), Some(channel)) = (&mut self.connection, supervisor.get_channel())
        else {
            return Ok(());
        };
        let mut paused_link = Link {
            bytes_per_tick: Some(0),
            is_silent: self.link.is_silent,
            ..Link::default()
        };
        let link = if can_receive {
            &mut self.link
        } else {
            &mut paused_link
        };
        let is_open = connection.exchange_bytes(upstreams, channel, link);
        self.poll_supervisor(now, upstreams)?;
        if !is_open
            && self
                .connection
                .as_ref()
                .is_some_and(|connection| connection.sender.is_none())
        {
            self.supervisor
                .as_mut()
                .unwrap()
                .handle_connection_error(now, "closed".to_owned());
        }
        Ok(())
    }
}

impl Connection {
    /// Runs the sender for one tick. Returns whether the follower sees the connection as open.
    fn exchange_bytes(
        &mut self,
        upstreams: &Upstreams,
        follower: &mut Channel,
        link: &mut Link,
    ) -> bool {
        let Some(sender) = &mut self.sender else {
            return link.is_silent;
        };
        if !link.is_silent {
            let length = follower.output.remaining();
            sender
                .channel
                .input
                .push_bytes(&follower.output.copy_to_bytes(length));
        }
        let step = sender.poll(upstreams[self.upstream_index].1, IoMode::Blocking);
        let limits = [
            link.bytes_per_tick,
            link.cut_offset.map(|offset| offset - link.delivered_bytes),
        ];
        let length = limits
            .into_iter()
            .flatten()
            .fold(sender.channel.output.remaining() as u64, u64::min);
        if !link.is_silent {
            let mut bytes = sender
                .channel
                .output
                .copy_to_bytes(length as usize)
                .to_vec();
            if let Some(offset) = link
                .flip_offset
                .take_if(|offset| *offset < link.delivered_bytes + length)
            {
                bytes[(offset - link.delivered_bytes) as usize] ^= 1 << (offset % 8);
            }
            follower.input.push_bytes(&bytes);
            link.delivered_bytes += length;
        }
        let is_cut = link
            .cut_offset
            .take_if(|offset| *offset == link.delivered_bytes)
            .is_some();
        if is_cut || step == SenderStep::Close {
            self.sender = None;
        }
        self.sender.is_some() || link.is_silent
    }
}

/// Runs all stages until none has work. The scrub is left out so that only a sender finds damage.
fn run_stages(database: &Database) {
    let run_all = || {
        let stages = Stage::ALL
            .into_iter()
            .filter(|stage| *stage != Stage::Scrub);
        stages
            .filter(|stage| matches!(database.run_stage(*stage), Ok(true)))
            .count()
    };
    while run_all() > 0 {}
}

fn run_to_completion<T>(database: &Database, future: impl Future<Output = T>) -> T {
    run_stages(database);
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => output,
        Poll::Pending => panic!("the database is idle, but the request is not complete"),
    }
}
