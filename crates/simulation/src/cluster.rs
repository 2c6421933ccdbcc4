//! The machines and clients of one run, and the scheduler that interleaves their steps.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use waybill_engine::{Database, compute_digest};
use waybill_replication::State;

use crate::early_shipping::check_early_shipping;
use crate::lost_nodes::MemberAges;
use crate::node::Machine;
use crate::reads::{are_indexes_settled, check_whole_view};
use crate::repairs::Repairs;
use crate::violation::{ensure, violation};
use crate::waits::{Declarations, Waits};
use crate::workload::{Client, Importer};
use crate::world::World;
use crate::{CrashKind, DiskFault, NodeIndex, Report, Result, Settings};

/// A machine is scheduled this many times as often as all clients together.
const MACHINE_WEIGHT: usize = 4;
/// The simulated time within which a cluster without faults must make the awaited progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// The number of steps between two evaluations of an awaited condition.
const POLL_INTERVAL_STEPS: u64 = 50;

/// A simulated cluster under load. It injects no fault by itself.
pub struct Cluster {
    pub(crate) world: World,
    pub(crate) machines: Vec<Machine>,
    pub(crate) member_ages: MemberAges,
    pub(crate) declarations: Declarations,
    pub(crate) repairs: Repairs,
    clients: Vec<Client>,
    importers: Vec<Importer>,
    /// Whether clients create new requests. They always complete their earlier ones.
    is_under_load: bool,
}

impl Cluster {
    /// Creates the machines, with empty disks. Each starts its node at its first step.
    pub fn new(settings: Settings) -> Self {
        let mut world = World::new(settings.clone());
        Self {
            machines: (0..settings.upstreams.len())
                .map(|index| Machine::new(&mut world, index))
                .collect(),
            clients: (0..settings.client_count as u64).map(Client::new).collect(),
            importers: (0..settings.importer_count)
                .map(|_| Importer::default())
                .collect(),
            is_under_load: true,
            member_ages: MemberAges::default(),
            declarations: Declarations::default(),
            repairs: Repairs::default(),
            world,
        }
    }

    /// Runs `step_count` steps of randomly chosen machines and clients.
    pub fn run_steps(&mut self, step_count: u64) -> Result {
        self.world.report.counters.add("steps", step_count);
        (0..step_count).try_for_each(|_| self.run_step())
    }

    /// Runs steps for `duration` of simulated time.
    pub fn run_for(&mut self, duration: Duration) -> Result {
        let deadline = self.world.get_time() + duration;
        while self.world.get_time() < deadline {
            self.run_steps(POLL_INTERVAL_STEPS)?;
        }
        Ok(())
    }

    /// Runs steps until `condition` holds. `description` names it if it never does.
    pub fn run_until(
        &mut self,
        description: &str,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result {
        let deadline = self.world.get_time() + PROGRESS_TIMEOUT;
        let mut waits = Waits::new(self.world.get_time());
        loop {
            waits.poll_cluster(self)?;
            if condition(self) {
                return Ok(());
            }
            ensure!(
                self.world.get_time() < deadline,
                Progress,
                "waited {PROGRESS_TIMEOUT:?} until {description}; {}",
                self.describe_nodes()
            );
            if self.world.settings.has_failover && self.world.choose_one_in(100) {
                self.add_missing_voters();
                self.redirect_isolated_copy()?;
            }
            self.run_steps(POLL_INTERVAL_STEPS)?;
        }
    }

    /// As [`Self::run_until`], while clients only complete their earlier requests.
    pub fn run_without_load_until(
        &mut self,
        description: &str,
        condition: impl FnMut(&Self) -> bool,
    ) -> Result {
        let was_under_load = std::mem::replace(&mut self.is_under_load, false);
        self.run_until(description, condition)?;
        self.is_under_load = was_under_load;
        Ok(())
    }

    /// Runs steps until a commit after the present history is acknowledged.
    pub fn wait_for_new_commit(&mut self) -> Result {
        let initial_lsn = self.world.model.get_last_entry().position.lsn;
        self.run_until("a new commit is acknowledged", |cluster| {
            cluster.world.model.get_acknowledged_lsn(Duration::MAX) > initial_lsn
        })
    }

    /// Lets each client give up its unanswered requests, and resend those that it can.
    pub fn time_out_requests(&mut self) {
        for client in &mut self.clients {
            client.time_out_requests(&self.world);
        }
    }

    /// Ends the process of a node at once.
    pub fn crash_node(&mut self, index: NodeIndex, kind: CrashKind) -> Result {
        self.machines[index].crash(&mut self.world, kind)
    }

    /// Assigns one of `faults` to each of the next starts of a node.
    pub fn plan_faults(&mut self, index: NodeIndex, faults: impl IntoIterator<Item = DiskFault>) {
        self.machines[index].planned_faults.extend(faults);
    }

    /// Returns the database of a node, if it is open.
    pub fn get_database(&self, index: NodeIndex) -> Option<Arc<Database>> {
        self.machines[index].get_database()
    }

    /// Returns the state of a node, if its process is running.
    pub fn get_state(&self, index: NodeIndex) -> Option<State> {
        self.machines[index].get_status().map(|status| status.state)
    }

    /// Stops the load, and waits until all requests are answered and all nodes serve all frames.
    pub fn wait_for_convergence(&mut self) -> Result {
        self.run_without_load_until("all nodes have converged", |cluster| {
            let last = cluster.world.model.get_last_entry().position;
            cluster.clients.iter().all(Client::is_idle)
                && cluster.importers.iter().all(Importer::is_idle)
                && (0..cluster.machines.len()).all(|index| {
                    cluster.get_state(index) == Some(State::Serving)
                        && cluster.get_database(index).is_some_and(|database| {
                            database.get_appended_position() == last
                                && database.get_applied_lsn() == last.lsn
                                && are_indexes_settled(&database.get_view())
                        })
                })
        })
    }

    /// Ends all faults, and checks that the cluster commits again and converges on the model.
    pub fn check_liveness(&mut self) -> Result {
        self.world.network.heal();
        self.machines.iter_mut().for_each(Machine::clear_faults);
        self.wait_for_new_commit()?;
        self.wait_for_convergence()?;
        let mut digests = Vec::new();
        for database in self.machines.iter().filter_map(Machine::get_database) {
            let view = database.get_view();
            check_whole_view(&view, &self.world.model)
                .map_err(|error| violation!(Convergence, "{error}"))?;
            digests
                .push(compute_digest(&view).map_err(|error| violation!(NoFalseError, "{error}"))?);
        }
        ensure!(
            digests.iter().all(|&digest| digest == digests[0]),
            Convergence,
            "the digests differ: {digests:x?}"
        );
        self.world.report.counters.add("convergence checks", 1);
        Ok(())
    }

    /// As [`Self::check_liveness`], and checks that all lost voters are replaced, and that no node
    /// and no read waits.
    pub fn check_recovery(&mut self) -> Result {
        self.check_liveness()?;
        self.remove_surplus_voter()?;
        self.run_without_load_until("the cluster has all of its voters", |cluster| {
            let statuses = cluster.machines.iter().filter_map(Machine::get_status);
            cluster.has_all_voters() && { statuses }.all(|status| status.wait.is_none())
        })?;
        let has_pending_read = |cluster: &Self| {
            (0..cluster.machines.len()).any(|index| cluster.world.history.has_pending_read(index))
        };
        let has_latest_reads = std::mem::take(&mut self.world.settings.has_latest_reads);
        self.run_without_load_until("each READ LATEST is answered", |it| !has_pending_read(it))?;
        self.world.settings.has_latest_reads = has_latest_reads;
        let read_count = self.world.history.count_answered_reads();
        self.world.report.counters.add("latest reads", read_count);
        Ok(())
    }

    /// Returns the summary of the run so far.
    pub fn get_report(&self) -> &Report {
        &self.world.report
    }

    fn run_step(&mut self) -> Result {
        let world = &mut self.world;
        let step_time = world.settings.max_step_time.mul_f64(world.random.random());
        world.advance_time(step_time / self.machines.len() as u32);
        let choice = world
            .random
            .random_range(0..=self.machines.len() * MACHINE_WEIGHT);
        if let Some(machine) = self.machines.get_mut(choice / MACHINE_WEIGHT) {
            machine.run_step(world)?;
            self.member_ages.record_step(machine);
            self.declarations.record_step(machine);
            let index = machine.index;
            check_early_shipping(&self.machines, index)?;
            if let Some(archive) = world.archive.clone()
                && world.choose_one_in(64)
                && let Some(database) = self.machines[index].get_database()
            {
                archive.run_step(world, &database);
            }
            if world.settings.has_table_damage && world.choose_one_in(8) {
                self.repairs.run_step(world, &mut self.machines, index)?;
            }
            return Ok(());
        }
        // A deposed primary accepts writes until it learns of its successor.
        let primary = (self.machines.iter())
            .filter_map(|machine| machine.get_node()?.get_writable().ok())
            .choose(&mut world.random);
        let index = world
            .random
            .random_range(0..self.clients.len() + self.importers.len());
        match index.checked_sub(self.clients.len()) {
            None => self.clients[index].run_step(world, primary.as_ref(), self.is_under_load),
            Some(index) => {
                self.importers[index].run_step(world, primary.as_ref(), self.is_under_load)
            }
        }
    }

    pub(crate) fn describe_nodes(&self) -> String {
        let mut description = format!(
            "the history ends at {}",
            self.world.model.get_last_entry().position
        );
        for machine in &self.machines {
            let process = machine.describe_process().unwrap_or("stopped".into());
            description += &format!("\n  node {}: {process}", machine.index);
        }
        description
    }
}
