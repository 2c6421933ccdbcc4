//! One machine of a [`Cluster`](crate::cluster::Cluster): its disk, clock, node and connections.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Buf;
use waybill_engine::{Clock, Database, Stage};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::protocol::{Channel, MemberState, Message};
use waybill_replication::{
    Call, NodeError, NodeOptions, NodeState, SeedJob, Sender, SenderStep, StageDriver, Supervisor,
    SupervisorStep,
};
use waybill_store::IoMode;

pub struct Machine {
    pub disk: FaultFileSystem,
    pub options: NodeOptions,
    /// Faults of the bytes that this machine receives from its upstream.
    pub link: Link,
    /// Whether seed jobs are left unfinished.
    pub holds_jobs: bool,
    /// The error with which the last process exited.
    pub failure: Option<NodeError>,
    /// Whether other machines can open connections to this one.
    pub is_listening: bool,
    /// Whether the process is stopped. Connections to it open, but get no answer.
    pub is_frozen: bool,
    /// Whether the database runs no stage, as when a sync of its log hangs.
    pub is_log_stalled: bool,
    /// Whether the supervisor is not polled, as when a sync of the node file hangs.
    pub is_supervisor_stalled: bool,
    /// The error of a call from this machine that opens no connection.
    pub call_error_kind: io::ErrorKind,
    /// An OS error code that replaces `call_error_kind`.
    pub call_os_error: Option<i32>,
    /// Whether answers to its calls end before `repaired_end`, as those of an earlier release do.
    pub has_legacy_peers: bool,
    pub state: Option<Arc<NodeState>>,
    clock: Arc<VirtualClock>,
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
    stopped_us: AtomicU64,
}

impl Clock for VirtualClock {
    fn get_monotonic_time(&self) -> Duration {
        self.origin
            + Duration::from_micros(self.elapsed_us.load(Relaxed) - self.stopped_us.load(Relaxed))
    }

    fn get_unix_time(&self) -> Duration {
        self.get_monotonic_time()
    }
}

/// What other machines see of one machine during a tick.
pub struct Listener {
    address: String,
    /// `None` if connections are refused.
    node: Option<Arc<NodeState>>,
    is_frozen: bool,
    now: Duration,
}

type Upstreams = [Listener];

impl Machine {
    /// Creates a stopped machine whose clock shows `origin` plus `elapsed_us`.
    pub fn new(
        disk: FaultFileSystem,
        options: NodeOptions,
        elapsed_us: Arc<AtomicU64>,
        origin: Duration,
    ) -> Self {
        Self {
            disk,
            options,
            link: Link::default(),
            holds_jobs: false,
            failure: None,
            is_listening: true,
            is_frozen: false,
            is_log_stalled: false,
            is_supervisor_stalled: false,
            call_error_kind: io::ErrorKind::ConnectionRefused,
            call_os_error: None,
            has_legacy_peers: false,
            state: None,
            clock: Arc::new(VirtualClock {
                elapsed_us,
                origin,
                stopped_us: AtomicU64::new(0),
            }),
            supervisor: None,
            jobs: VecDeque::new(),
            connection: None,
            calls: Vec::new(),
        }
    }

    pub fn start(&mut self, random_seed: u64) -> Result<(), NodeError> {
        let state = NodeState::open(
            self.disk.to_shared(),
            self.options.clone(),
            self.clock.clone(),
            StageDriver::Caller,
            random_seed,
        )?;
        state.recover()?;
        self.supervisor = Some(Supervisor::new(state.clone(), self.get_time()));
        (self.state, self.failure) = (Some(state), None);
        Ok(())
    }

    pub fn crash(&mut self) {
        self.disk = self.disk.simulate_power_loss();
        (self.state, self.supervisor, self.connection) = (None, None, None);
        self.calls.clear();
        self.jobs.clear();
    }

    pub fn close_connections_to(&mut self, upstream_index: usize) {
        let calls = self.calls.iter_mut().map(|(_, connection)| connection);
        for connection in self.connection.iter_mut().chain(calls) {
            if connection.upstream_index == upstream_index {
                connection.sender = None;
            }
        }
    }

    pub fn get_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    /// Makes all clocks of this machine miss the last `duration`.
    pub fn discard_clock_time(&self, duration: Duration) {
        (self.clock.stopped_us).fetch_add(duration.as_micros() as u64, Relaxed);
    }

    pub fn get_listener(&self) -> Listener {
        Listener {
            address: self.options.advertise_address.clone(),
            node: self.state.clone().filter(|_| self.is_listening),
            is_frozen: self.is_frozen,
            now: self.get_time(),
        }
    }

    pub fn run_tick(&mut self, upstreams: &Upstreams) -> Result<(), NodeError> {
        let Some(state) = self.state.clone().filter(|_| !self.is_frozen) else {
            return Ok(());
        };
        let now = self.get_time();

        if let Some(supervisor) = &mut self.supervisor
            && !self.is_supervisor_stalled
        {
            if let Some(job) = self.jobs.pop_back_if(|_| !self.holds_jobs) {
                supervisor.finish_job(now, job.run());
            }
            let can_receive = self.poll_supervisor(now, upstreams)?;
            self.exchange_bytes(now, upstreams, can_receive)?;
        }
        if let Some(database) = state.get_database()
            && !self.is_log_stalled
        {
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
            let upstream_index = upstreams
                .iter()
                .position(|other| other.address == address)?;
            let Listener { node, now, .. } = &upstreams[upstream_index];
            let node = node.clone().filter(|_| !self.link.is_silent)?;
            let sender = Some(Sender::new(node, *now));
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
                    None => {
                        let error = (self.call_os_error)
                            .map_or(self.call_error_kind.into(), io::Error::from_raw_os_error);
                        supervisor.finish_call(now, call.id, Err(error));
                    }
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
            let mut answer = call.take_answer().unwrap();
            if let (true, Some(Message::Response(state))) = (self.has_legacy_peers, &mut answer) {
                remove_trailing_fields(state);
            }
            let is_running = is_open && answer.is_none();
            if !is_running {
                supervisor.finish_call(
                    now,
                    call.id,
                    answer.ok_or(io::ErrorKind::UnexpectedEof.into()),
                );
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
        if upstreams[self.upstream_index].is_frozen {
            return true;
        }
        if !link.is_silent {
            transfer_output(follower, &mut sender.channel);
        }
        let step = sender.poll(upstreams[self.upstream_index].now, IoMode::Blocking);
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

fn remove_trailing_fields(state: &mut MemberState) {
    let trailing_fields = (
        state.repaired_end,
        &state.voter_sets,
        state.is_trusted_copy,
        state.reports_repaired_end,
    );
    let trailing_bytes = postcard::to_stdvec(&trailing_fields).unwrap();
    let bytes = postcard::to_stdvec(state).unwrap();
    *state = postcard::from_bytes(bytes.strip_suffix(&trailing_bytes[..]).unwrap()).unwrap();
}

pub fn transfer_output(source: &mut Channel, destination: &mut Channel) {
    let bytes = source.output.copy_to_bytes(source.output.remaining());
    destination.input.push_bytes(&bytes);
}

/// Runs all stages until none has work. The scrub is left out so that only a sender finds damage.
pub fn run_stages(database: &Database) {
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
