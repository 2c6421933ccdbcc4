//! Runs the state machines of several nodes on one thread, with a virtual clock and network.
//!
//! A test fails at its end if the history of its cluster violates an [`Invariant`].

use std::collections::BTreeSet;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use waybill_cluster_driver::{
    History, Invariant, Network, NodeDriver, START_UNIX_TIME_S, VirtualTime,
};
use waybill_engine::{Database, Membership, Outcome};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::protocol::{Action, Channel, MemberState, Message};
use waybill_replication::{
    AdminCommand, AdminResult, NodeError, NodeId, NodeState, NodeStatus, Peer, Sender, SenderStep,
    State, WaitReason, WaitStatus, initialize_node_with_ids,
};
use waybill_store::IoMode;
use waybill_wal::DatabaseId;

use crate::machine::{Machine, run_stages, transfer_output};
use crate::scheduler::{finish_closed_connections, run_in_process, run_turn};
use crate::support::{
    CREATE_TABLE, DATA_DIRECTORY, create_options, format_put, get_digest, submit_command,
};

pub const PRIMARY: usize = 0;
pub const TICK: Duration = Duration::from_millis(5);
const MAX_WAIT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub machines: Vec<Machine>,
    time: VirtualTime,
    network: Network,
    pub history: History,
    /// The invariants that the faults of the test can break undetectably.
    permitted_violations: Vec<Invariant>,
    start_count: u64,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            return;
        }
        self.record_nodes();
        let violations = (self.history.list_violations())
            .filter(|violation| !self.permitted_violations.contains(&violation.invariant));
        let messages = Vec::from_iter(violations.map(|violation| violation.to_string()));
        assert!(
            messages.is_empty(),
            "{}{}",
            messages.join("\n"),
            self.describe_nodes()
        );
    }
}

/// Returns a disk with a new database.
pub fn create_primary_disk(database_id: u128) -> FaultFileSystem {
    let disk = FaultFileSystem::with_seed(database_id as u64);
    let directory = Path::new(DATA_DIRECTORY);
    let (database_id, node_id) = (DatabaseId(database_id), NodeId(database_id as u64));
    let time_us = (START_UNIX_TIME_S - 1) * 1_000_000;
    initialize_node_with_ids(&disk.to_shared(), directory, database_id, node_id, time_us).unwrap();
    disk
}

impl Cluster {
    /// Starts a primary with one table. A machine's address is its index.
    pub fn new() -> Self {
        Self::new_with_sync_follower_count(Some(0))
    }

    /// As [`Self::new`], with `--sync-followers` 0 or without that flag.
    pub fn new_with_sync_follower_count(count: Option<usize>) -> Self {
        let time = VirtualTime::default();
        let mut cluster = Self {
            machines: Vec::new(),
            network: Network::new(time.clone(), None),
            time,
            history: History::default(),
            permitted_violations: Vec::new(),
            start_count: 0,
        };
        cluster.add_machine(create_primary_disk(1), None);
        cluster.machines[PRIMARY].options.sync_follower_count = count;
        cluster.machines[PRIMARY].options.is_first_start = true;
        cluster.start_node(PRIMARY).unwrap();
        cluster.machines[PRIMARY].options.is_first_start = false;
        cluster.wait_for_state(PRIMARY, State::Serving);
        cluster.execute_command(CREATE_TABLE);
        cluster
    }

    /// Adds a machine without starting its node.
    pub fn add_machine(&mut self, disk: FaultFileSystem, upstream_index: Option<usize>) -> usize {
        let index = self.machines.len();
        let follow = upstream_index.map(|index| index.to_string());
        let options = create_options(&index.to_string(), follow.as_deref());
        let origin = Duration::from_secs(1000 * (index as u64 * 3 % 5));
        let machine = Machine::new(
            disk,
            options,
            self.time.create_clock(origin, origin / 100_000),
        );
        self.machines.push(machine);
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
        let mut process = NodeDriver::open(
            index,
            machine.disk.to_shared(),
            machine.options.clone(),
            machine.clock.clone(),
            self.start_count,
            &mut self.network,
        )?;
        process.call_timeout = machine.options.timings.call_timeout;
        process.recover()?;
        (machine.process, machine.failure) = (Some(process), None);
        Ok(())
    }

    /// Cuts the power of a machine. Its peers see their connections close.
    pub fn crash_node(&mut self, index: usize) {
        self.record_nodes();
        let machine = &mut self.machines[index];
        (machine.disk, machine.process) = (machine.disk.simulate_power_loss(), None);
        self.network.stop_listening(index);
        finish_closed_connections(&mut self.machines, &mut self.network);
    }

    /// As [`Self::crash_node`], while the output of its senders is in flight.
    pub fn crash_node_after_sending(&mut self, index: usize) {
        let (machines, network) = (&mut self.machines, &mut self.network);
        run_in_process(machines, network, index, |process, environment| {
            process.flush_senders(environment, |socket| {
                socket.set_windows(usize::MAX, usize::MAX);
                true
            })
        });
        self.crash_node(index);
    }

    /// Cuts a running machine off from all others, or reconnects it.
    pub fn set_reachable(&mut self, index: usize, is_reachable: bool) {
        let machine = &mut self.machines[index];
        (machine.link.is_silent, machine.is_listening) = (!is_reachable, is_reachable);
        if let Some(process) = &mut machine.process {
            process.close_senders(&mut self.network);
        }
    }

    /// Holds back all bytes from one machine to another for `duration`. Zero ends such a delay.
    pub fn block_route(&mut self, from_index: usize, to_index: usize, duration: Duration) {
        (self.network).block_route(from_index, to_index, self.time.get_time() + duration);
    }

    /// Declares that no node can detect the faults of the test, so that they may break `invariants`.
    pub fn permit_violations(&mut self, invariants: &[Invariant]) {
        self.permitted_violations.extend(invariants);
    }

    /// Starts a `READ LATEST` on each node that serves reads. The history checks the answers.
    pub fn start_latest_reads(&mut self) {
        self.record_nodes();
        for (index, machine) in self.machines.iter().enumerate() {
            if let Some(process) = &machine.process {
                self.history.start_latest_read(index, process);
            }
        }
    }

    fn record_nodes(&mut self) {
        for (index, machine) in self.machines.iter().enumerate() {
            if let Some(process) = &machine.process {
                (self.history).record_node(
                    self.time.get_time(),
                    index,
                    process,
                    &process.get_status(),
                );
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

    /// Restarts a node with the override for an old disk, which later starts do not have.
    pub fn restart_trusted_node(&mut self, index: usize) {
        self.machines[index].options.trust_copied_directory = true;
        self.restart_node(index, None);
        self.machines[index].options.trust_copied_directory = false;
    }

    /// Asserts that a node answers no read for a long time, and returns its wait.
    #[track_caller]
    pub fn observe_wait(&mut self, index: usize) -> WaitStatus {
        for _ in 0..4000 {
            self.run_tick();
            assert!(
                self.get_node(index).get_readable().is_err(),
                "node {index} serves: {}",
                self.describe_nodes()
            );
        }
        self.get_status(index).wait.unwrap()
    }

    /// Asserts that a node answers no read for a long time, and then reports `reason` and the nodes
    /// whose logged addresses are `addresses`.
    #[track_caller]
    pub fn assert_node_waits(&mut self, index: usize, reason: WaitReason, addresses: &[&str]) {
        self.observe_wait(index);
        self.assert_wait(index, reason, addresses);
    }

    #[track_caller]
    pub fn assert_wait(&self, index: usize, reason: WaitReason, addresses: &[&str]) {
        let wait = self.get_status(index).wait.map(|wait| {
            let addresses = BTreeSet::from_iter(wait.nodes.into_iter().map(|peer| peer.address));
            (wait.reason, addresses)
        });
        let expected = (reason, addresses.iter().map(|&it| it.to_owned()).collect());
        assert_eq!(
            wait,
            Some(expected),
            "node {index}: {}",
            self.describe_nodes()
        );
    }

    /// Returns whether the node is known to have been current within the last second.
    pub fn is_fresh(&self, index: usize) -> bool {
        self.get_status(index).lag < Duration::from_secs(1)
    }

    pub fn is_writable(&self, index: usize) -> bool {
        (self.machines[index].get_node()).is_some_and(|node| node.get_writable().is_ok())
    }

    pub fn get_node(&self, index: usize) -> &NodeState {
        self.machines[index].get_node().unwrap()
    }

    pub fn get_database(&self, index: usize) -> Arc<Database> {
        self.get_node(index).get_database().unwrap()
    }

    pub fn get_status(&self, index: usize) -> NodeStatus {
        self.get_node(index)
            .get_status(self.machines[index].get_time())
    }

    pub fn describe_member(&self, index: usize) -> MemberState {
        (self.get_node(index)).describe_member(self.machines[index].get_time())
    }

    pub fn get_membership(&self, index: usize) -> Membership {
        self.get_status(index).membership.unwrap()
    }

    /// Returns 2 while the log of the node ends within a change of voters, and otherwise 1.
    pub fn count_voter_sets(&self, index: usize) -> usize {
        self.get_membership(index).list_voter_sets().count()
    }

    /// Sets k with the operator's command, after which a restart keeps it.
    pub fn set_sync_follower_count(&mut self, count: usize) {
        self.machines[PRIMARY].options.sync_follower_count = None;
        let command = AdminCommand::SetSyncFollowerCount(count);
        self.run_admin_command(PRIMARY, command).unwrap();
    }

    pub fn describe_nodes(&self) -> String {
        let describe_machine = |(index, machine): (usize, &Machine)| {
            let faults = [
                (machine.is_frozen, " frozen"),
                (machine.link.is_silent, " silent"),
                (!machine.is_listening, " not listening"),
            ];
            let faults =
                String::from_iter(faults.map(|(is_set, name)| if is_set { name } else { "" }));
            let process = machine.process.as_ref();
            format!(
                "\n  node {index}{faults}: {}",
                process.map_or("stopped".into(), NodeDriver::describe_node)
            )
        };
        self.machines
            .iter()
            .enumerate()
            .map(describe_machine)
            .collect()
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

    /// Tells the node at `index` that the disk of the member with `address` never runs again.
    #[track_caller]
    pub fn declare_lost(&mut self, index: usize, address: usize) {
        let command = AdminCommand::RemoveLostNode(address.to_string());
        self.run_admin_command(index, command).unwrap();
    }

    /// Waits until the node at `index` is postponed, and declares its previous node id lost.
    #[track_caller]
    pub fn declare_predecessor_lost(&mut self, primary_index: usize, index: usize) {
        self.wait_until(|cluster| {
            (cluster.get_status(index).wait)
                .is_some_and(|wait| wait.reason == WaitReason::Followers)
        });
        self.declare_lost(primary_index, index);
    }

    /// Runs the cluster until the node has answered a request in the name of `sender`.
    pub fn call_node(&mut self, index: usize, sender: Peer, action: Action) -> MemberState {
        let mut caller = Channel::for_upstream();
        caller.output.push_message(&Message::Request {
            database_id: self.get_status(index).database_id.unwrap(),
            sender,
            primary_term: None,
            action,
        });
        let machine = &self.machines[index];
        let mut session = Sender::new(machine.get_node().unwrap().clone(), machine.get_time());
        transfer_output(&mut caller, &mut session.channel);
        self.wait_until(|cluster| {
            session.poll(cluster.machines[index].get_time(), IoMode::Blocking) == SenderStep::Close
        });
        transfer_output(&mut session.channel, &mut caller);
        match caller.input.decode_message().unwrap() {
            Some((Message::Response(state), _)) => *state,
            answer => panic!("expected a response, got {answer:?}"),
        }
    }

    /// Executes a write on the primary. No time passes, so nothing is sent.
    pub fn execute_command(&self, command: &str) -> Outcome {
        let database = self.get_node(PRIMARY).get_writable().unwrap();
        let outcomes = submit_command(&database, command);
        run_to_completion(&database, outcomes).remove(0).unwrap()
    }

    /// Logs a write on a synchronous primary, without waiting for its quorum.
    pub fn log_command(&self, command: &str) {
        let database = self.get_node(PRIMARY).get_writable().unwrap();
        drop(submit_command(&database, command));
        run_stages(&database);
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
            assert!(
                elapsed < MAX_WAIT,
                "the condition does not hold after {MAX_WAIT:?}: {}",
                self.describe_nodes()
            );
            self.run_tick();
            elapsed += TICK;
        }
        elapsed
    }

    #[track_caller]
    pub fn wait_for_state(&mut self, index: usize, state: State) -> Duration {
        self.wait_until(|cluster| cluster.get_status(index).state == state)
    }

    /// Waits until a node accepts writes, and returns its index.
    #[track_caller]
    pub fn wait_for_primary(&mut self) -> usize {
        let find_primary =
            |cluster: &Self| (0..cluster.machines.len()).find(|&index| cluster.is_writable(index));
        self.wait_until(|cluster| find_primary(cluster).is_some());
        find_primary(self).unwrap()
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
        // The test may have written since the last tick.
        self.record_nodes();
        self.time.advance_time(TICK);
        for index in 0..self.machines.len() {
            if self.machines[index].failure.is_none() {
                let result = run_turn(&mut self.machines, &mut self.network, index);
                self.machines[index].failure = result.err();
            }
        }
    }
}

fn run_to_completion<T>(database: &Database, future: impl Future<Output = T>) -> T {
    run_stages(database);
    match pin!(future).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => output,
        Poll::Pending => panic!("the database is idle, but the request is not complete"),
    }
}
