//! Takes the steps that the state machines of one process ask for, on the simulated network.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use waybill_engine::Clock;
use waybill_replication::{
    Call, NodeError, NodeOptions, NodeState, NodeStatus, SeedJob, SeedJobResult, Sender,
    SenderStep, StageDriver, Supervisor, SupervisorStep,
};
use waybill_store::IoMode;
use waybill_vfs::SharedFileSystem;

use crate::{Environment, Network, NodeClock, NodeIndex, Socket};

/// One process: its node, supervisor, senders, connections and background jobs. The caller runs the
/// stages of the database.
pub struct NodeDriver {
    /// What the sessions of the process share.
    pub node: Arc<NodeState>,
    /// The time after which a call without an answer fails.
    pub call_timeout: Duration,
    index: NodeIndex,
    clock: Arc<NodeClock>,
    /// `None` before recovery.
    supervisor: Option<Supervisor>,
    /// The connection to the upstream.
    stream: Option<Socket>,
    can_receive: bool,
    jobs: Vec<SeedJob>,
    job_results: Vec<SeedJobResult>,
    /// The running calls with their start times.
    calls: Vec<(Call, Socket, Duration)>,
    senders: Vec<(Sender, Socket)>,
}

impl NodeDriver {
    /// Opens the node of the machine at `index`, and lets it listen on `network`.
    pub fn open(
        index: NodeIndex,
        file_system: SharedFileSystem,
        options: NodeOptions,
        clock: Arc<NodeClock>,
        random_seed: u64,
        network: &mut Network,
    ) -> Result<Self, NodeError> {
        let stage_driver = StageDriver::Caller;
        let node = NodeState::open(
            file_system,
            options,
            clock.clone(),
            stage_driver,
            random_seed,
        )?;
        network.start_listening(index);
        Ok(Self {
            node,
            call_timeout: Duration::MAX,
            index,
            clock,
            supervisor: None,
            stream: None,
            can_receive: false,
            jobs: Vec::new(),
            job_results: Vec::new(),
            calls: Vec::new(),
            senders: Vec::new(),
        })
    }

    /// Recovers the database, and starts the supervisor.
    pub fn recover(&mut self) -> Result<(), NodeError> {
        self.node.recover()?;
        self.supervisor = Some(Supervisor::new(self.node.clone(), self.get_time()));
        Ok(())
    }

    /// Returns whether [`Self::recover`] has succeeded.
    pub fn is_recovered(&self) -> bool {
        self.supervisor.is_some()
    }

    /// Returns the time on the clock of the node.
    pub fn get_time(&self) -> Duration {
        self.clock.get_monotonic_time()
    }

    /// Returns the status of the node.
    pub fn get_status(&self) -> NodeStatus {
        self.node.get_status(self.get_time())
    }

    /// Returns the LSN that a read which starts now includes at least, by the rule that the server uses.
    pub fn get_read_lsn(&self) -> u64 {
        match self.node.find_unapplied_acknowledgement() {
            Some((_, lsn)) => lsn,
            None => (self.node.get_database()).map_or(0, |database| database.get_applied_lsn()),
        }
    }

    /// Returns the connection to the upstream, if one is open.
    pub fn get_stream(&self) -> Option<&Socket> {
        self.stream.as_ref()
    }

    /// Returns whether the last poll of the supervisor has allowed input from the upstream.
    pub fn can_receive(&self) -> bool {
        self.can_receive
    }

    /// Runs one of the started jobs, as another thread would. `choose_index` gets their number.
    /// Returns whether there was one.
    pub fn run_job(&mut self, choose_index: impl FnOnce(usize) -> usize) -> bool {
        if self.jobs.is_empty() {
            return false;
        }
        let job = self.jobs.swap_remove(choose_index(self.jobs.len()));
        self.job_results.push(job.run());
        true
    }

    /// Passes the result of one job to the supervisor. Returns whether there was one.
    pub fn finish_job(&mut self) -> bool {
        let now = self.get_time();
        (self.supervisor.as_mut().zip(self.job_results.pop()))
            .map(|(supervisor, result)| supervisor.finish_job(now, result))
            .is_some()
    }

    /// Polls the supervisor until it waits. After an error the process must exit.
    pub fn poll_supervisor(&mut self, environment: &mut Environment<'_>) -> Result<(), NodeError> {
        let (index, now) = (self.index, self.get_time());
        let supervisor = self.supervisor.as_mut().expect("the node has recovered");
        let connect = |address: &str, environment: &mut Environment<'_>| {
            let route = (index, (environment.resolve_address)(address)?);
            environment.network.connect(route, environment.random)
        };
        loop {
            match supervisor.poll(now)? {
                SupervisorStep::Wait(wait) => {
                    self.can_receive = wait.can_receive;
                    return Ok(());
                }
                SupervisorStep::Connect(address) => {
                    let result = connect(&address, environment)
                        .map(|socket| self.stream = Some(socket))
                        .map_err(|error| error.to_string());
                    supervisor.finish_connect(now, result);
                }
                SupervisorStep::Disconnect(mut channel) => {
                    let socket = self.stream.take().expect("a connection is open");
                    socket.send(&mut channel, environment);
                }
                SupervisorStep::StartJob(job) => self.jobs.push(job),
                SupervisorStep::StartCall(call) => match connect(&call.address, environment) {
                    Ok(socket) => self.calls.push((call, socket, now)),
                    Err(error) => supervisor.finish_call(now, call.id, Err(error)),
                },
            }
        }
    }

    /// Sends the supervisor's output to the upstream.
    pub fn send_stream(&mut self, environment: &mut Environment<'_>) {
        let channel = self.supervisor.as_mut().and_then(Supervisor::get_channel);
        if let Some((socket, channel)) = self.stream.as_ref().zip(channel) {
            socket.send(channel, environment);
        }
    }

    /// Passes up to `max_bytes` from the upstream, or the end of its stream, to the supervisor.
    pub fn receive_stream(&mut self, max_bytes: usize, environment: &mut Environment<'_>) {
        let now = self.get_time();
        if let Some((socket, supervisor)) = self.stream.as_ref().zip(self.supervisor.as_mut())
            && let Some(channel) = supervisor.get_channel()
            && socket.receive(channel, max_bytes, environment).is_err()
        {
            supervisor.handle_connection_error(now, "connection closed".to_owned());
        }
    }

    /// Sends the requests of all calls.
    pub fn send_calls(&mut self, environment: &mut Environment<'_>) {
        for (call, socket, _) in &mut self.calls {
            socket.send(&mut call.channel, environment);
        }
    }

    /// Drives all calls, and finishes those that have ended. Returns whether there was one.
    pub fn advance_calls(&mut self, environment: &mut Environment<'_>) -> bool {
        let (initial_count, now) = (self.calls.len(), self.get_time());
        let supervisor = self.supervisor.as_mut().expect("the node has recovered");
        self.calls.retain_mut(|(call, socket, start_time)| {
            socket.send(&mut call.channel, environment);
            let mut result = (socket.receive(&mut call.channel, usize::MAX, environment))
                .and_then(|()| call.take_answer().map_err(io::Error::other))
                .transpose();
            if now.saturating_sub(*start_time) >= self.call_timeout {
                result.get_or_insert(Err(io::ErrorKind::TimedOut.into()));
            }
            (result.map(|result| supervisor.finish_call(now, call.id, result))).is_none()
        });
        self.calls.len() < initial_count
    }

    /// Accepts connections, and polls the sender of each that `is_selected`. Returns whether there
    /// was any. The output of a poll is sent by the next call, so a crash in that poll loses it.
    pub fn run_senders(
        &mut self,
        environment: &mut Environment<'_>,
        mut is_selected: impl FnMut(&Socket, &mut SmallRng) -> bool,
    ) -> bool {
        let now = self.get_time();
        while let Some(socket) = environment.network.accept(self.index) {
            (self.senders).push((Sender::new(self.node.clone(), now), socket));
        }
        let has_senders = !self.senders.is_empty();
        self.senders.retain_mut(|(sender, socket)| {
            if !is_selected(socket, environment.random) {
                return true;
            }
            socket.send(&mut sender.channel, environment);
            if (socket.receive(&mut sender.channel, usize::MAX, environment)).is_err() {
                return false;
            }
            let step = match sender.poll(now, IoMode::CacheOnly) {
                SenderStep::AccessDisk => sender.poll(now, IoMode::Blocking),
                step => step,
            };
            if step == SenderStep::Close {
                socket.send(&mut sender.channel, environment);
            }
            step != SenderStep::Close
        });
        has_senders
    }

    /// Sends the output of each sender whose connection `is_selected`.
    pub fn flush_senders(
        &mut self,
        environment: &mut Environment<'_>,
        is_selected: impl Fn(&Socket) -> bool,
    ) {
        for (sender, socket) in &mut self.senders {
            if is_selected(socket) {
                socket.send(&mut sender.channel, environment);
            }
        }
    }

    /// Closes the connections that other machines have opened to this one.
    pub fn close_senders(&mut self, network: &mut Network) {
        network.start_listening(self.index);
        self.senders.clear();
    }
}
