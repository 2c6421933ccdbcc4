//! Takes the steps that a production [`Supervisor`] asks for, on the simulated network.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_replication::{
    Call, CallId, NodeError, NodeState, SeedJob, SeedJobResult, Supervisor, SupervisorStep,
};

use crate::NodeIndex;
use crate::network::Socket;
use crate::world::World;

const CALL_TIMEOUT: Duration = Duration::from_millis(300);

/// A supervisor with its connections and its background jobs.
pub struct SupervisorDriver {
    index: NodeIndex,
    supervisor: Supervisor,
    socket: Option<Socket>,
    can_receive: bool,
    jobs: Vec<SeedJob>,
    job_results: Vec<SeedJobResult>,
    /// The running calls with their deadlines.
    calls: Vec<(Call, Socket, Duration)>,
}

impl SupervisorDriver {
    pub fn new(index: NodeIndex, node: Arc<NodeState>, now: Duration) -> Self {
        Self {
            index,
            supervisor: Supervisor::new(node, now),
            socket: None,
            can_receive: false,
            jobs: Vec::new(),
            job_results: Vec::new(),
            calls: Vec::new(),
        }
    }

    /// Runs one of the started jobs, as another thread would. Returns whether there was one.
    pub fn run_job(&mut self, world: &mut World) -> bool {
        if self.jobs.is_empty() {
            return false;
        }
        let job = self
            .jobs
            .swap_remove(world.random.random_range(0..self.jobs.len()));
        self.job_results.push(job.run());
        true
    }

    /// Handles one event, and polls the supervisor until it waits. `now` is the node's time.
    pub fn run_step(&mut self, world: &mut World, now: Duration) -> Result<(), NodeError> {
        if let Some(result) = self.job_results.pop() {
            self.supervisor.finish_job(now, result);
        } else if !self.advance_calls(world, now)
            && let (Some(socket), Some(channel)) = (&self.socket, self.supervisor.get_channel())
            && let Err(reason) = socket.transfer(channel, self.can_receive, world)
        {
            self.supervisor.handle_connection_error(now, reason);
        }
        loop {
            match self.supervisor.poll(now)? {
                SupervisorStep::Wait(wait) => {
                    self.can_receive = wait.can_receive;
                    return Ok(());
                }
                SupervisorStep::Connect(address) => {
                    let result = self
                        .connect(world, &address)
                        .map(|socket| self.socket = Some(socket));
                    self.supervisor.finish_connect(now, result);
                }
                SupervisorStep::Disconnect(mut channel) => {
                    self.socket
                        .take()
                        .expect("a connection is open")
                        .send(&mut channel, world);
                }
                SupervisorStep::StartJob(job) => self.jobs.push(job),
                SupervisorStep::StartCall(call) => match self.connect(world, &call.address) {
                    Ok(socket) => {
                        let name = if call.id == CallId::Probe {
                            "probes from a fallback upstream"
                        } else {
                            "calls to voters"
                        };
                        world.report.counters.add(name, 1);
                        self.calls.push((call, socket, now + CALL_TIMEOUT));
                    }
                    Err(reason) => {
                        (self.supervisor).finish_call(now, call.id, Err(io::Error::other(reason)))
                    }
                },
            }
        }
    }

    fn connect(&self, world: &mut World, address: &str) -> Result<Socket, String> {
        let peer_index = world.settings.resolve_address(address);
        let peer_index = peer_index.ok_or("no node has this address")?;
        world
            .network
            .connect(self.index, peer_index, &mut world.random)
    }

    /// Drives all calls, and finishes those that have ended. Returns whether there was one.
    fn advance_calls(&mut self, world: &mut World, now: Duration) -> bool {
        let initial_count = self.calls.len();
        self.calls.retain_mut(|(call, socket, deadline)| {
            let result = socket
                .transfer(&mut call.channel, true, world)
                .and_then(|()| call.take_answer());
            let is_running = result == Ok(None) && now < *deadline;
            if !is_running {
                let result = (result.map_err(io::Error::other))
                    .and_then(|answer| answer.ok_or(io::ErrorKind::TimedOut.into()));
                self.supervisor.finish_call(now, call.id, result);
            }
            is_running
        });
        self.calls.len() < initial_count
    }
}
