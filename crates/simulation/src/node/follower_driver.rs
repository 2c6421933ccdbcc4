//! Takes the steps that a production [`Follower`] asks for, on the simulated network.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_replication::{
    Follower, FollowerStep, NodeError, NodeState, Probe, SeedJob, SeedJobResult,
};

use crate::NodeIndex;
use crate::network::{Socket, parse_address};
use crate::world::World;

const PROBE_TIMEOUT: Duration = Duration::from_millis(300);

/// A follower with its connections and its background jobs.
pub struct FollowerDriver {
    index: NodeIndex,
    node: Arc<NodeState>,
    follower: Follower,
    socket: Option<Socket>,
    can_receive: bool,
    jobs: Vec<SeedJob>,
    job_results: Vec<SeedJobResult>,
    /// A running probe with its deadline.
    probe: Option<(Probe, Socket, Duration)>,
}

impl FollowerDriver {
    pub fn new(index: NodeIndex, node: Arc<NodeState>, upstream_address: String) -> Self {
        Self {
            index,
            follower: Follower::new(node.clone(), upstream_address),
            node,
            socket: None,
            can_receive: false,
            jobs: Vec::new(),
            job_results: Vec::new(),
            probe: None,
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

    /// Handles one event, and polls the follower until it waits. `now` is the node's time.
    pub fn run_step(&mut self, world: &mut World, now: Duration) -> Result<(), NodeError> {
        if let Some(result) = self.job_results.pop() {
            self.follower.finish_job(now, result);
        } else if let Some(can_resume) = self.poll_probe(world, now) {
            self.probe = None;
            self.follower.finish_probe(now, can_resume);
        } else if let (Some(socket), Some(channel)) = (&self.socket, self.follower.get_channel())
            && let Err(reason) = socket.transfer(channel, self.can_receive, world)
        {
            self.follower.handle_connection_error(now, reason);
        }
        loop {
            match self.follower.poll(now)? {
                FollowerStep::Wait { can_receive, .. } => {
                    self.can_receive = can_receive;
                    return Ok(());
                }
                FollowerStep::Connect(address) => {
                    let result = self
                        .connect(world, &address)
                        .map(|socket| self.socket = Some(socket));
                    self.follower.finish_connect(now, result);
                }
                FollowerStep::Disconnect(mut channel) => {
                    self.socket
                        .take()
                        .expect("a connection is open")
                        .send(&mut channel, world);
                }
                FollowerStep::StartJob(job) => self.jobs.push(job),
                FollowerStep::StartProbe(address) => match self.connect(world, &address) {
                    Ok(socket) => {
                        world.record_event(
                            "probes from a fallback upstream",
                            format_args!("node {}", self.index),
                        );
                        self.probe =
                            Some((Probe::new(&self.node, now), socket, now + PROBE_TIMEOUT));
                    }
                    Err(_) => self.follower.finish_probe(now, false),
                },
            }
        }
    }

    fn connect(&self, world: &mut World, address: &str) -> Result<Socket, String> {
        world
            .network
            .connect(self.index, parse_address(address), &mut world.random)
    }

    /// Returns the result of the probe if it has ended.
    fn poll_probe(&mut self, world: &mut World, now: Duration) -> Option<bool> {
        let (probe, socket, deadline) = self.probe.as_mut()?;
        match socket.transfer(&mut probe.channel, true, world) {
            Ok(()) if now < *deadline => probe.poll(),
            _ => Some(false),
        }
    }
}
