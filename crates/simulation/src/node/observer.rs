//! The checks that run after each step of a node.

use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use waybill_engine::{Database, LOG_DIRECTORY_NAME, View};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{NodeStatus, Role, State};
use waybill_wal::{CursorError, LogCursor, LogScanner, Lsn};

use crate::model::Model;
use crate::reads::{
    ReadFailure, check_random_find, check_random_read, check_repeated_reads, check_whole_view,
};
use crate::settings::DATA_DIRECTORY;
use crate::violation::{ensure, violation};
use crate::world::{TermStart, World};
use crate::{NodeIndex, Result};

const READ_BATCH_BYTES: usize = 1 << 20;

/// What a node has revealed about its disk. It outlives crashes, but not a change of the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// The node must keep the frames through this LSN.
    pub durable_lsn: Lsn,
    /// The epoch id and the LSN of the last durable frame.
    log_end: Option<(u64, Lsn)>,
    applied_lsn: Lsn,
    term: u64,
    /// The highest LSN that a read at this node's address could have reported, on any disk.
    pub served_lsn: Lsn,
    /// The LSN that the node had applied when it removed its database for a seed.
    pub removed_lsn: Lsn,
}

impl Progress {
    /// Returns what remains true when the node gets another disk.
    pub fn forget_disk(&self) -> Self {
        Self {
            served_lsn: self.served_lsn,
            ..Self::default()
        }
    }

    /// Checks that the node at `index` was allowed to remove its database for a seed, and forgets that.
    pub fn record_removal(&mut self, world: &World, index: NodeIndex, role: Role) -> Result {
        let (last_lsn, was_synchronous) = (
            world.model.get_last_entry().position.lsn,
            world.named_ids.is_none(),
        );
        ensure!(
            role == Role::Follower && was_synchronous && last_lsn > self.durable_lsn,
            Durability,
            "node {index} has removed its database with {self:?}, role={role:?}, \
             was_synchronous={was_synchronous} and last_lsn={last_lsn}"
        );
        *self = Self {
            term: self.term,
            removed_lsn: self.applied_lsn.max(self.removed_lsn),
            ..self.forget_disk()
        };
        Ok(())
    }

    /// Requires the node to keep those of its frames that have committed by now. A later primary
    /// may remove the others.
    fn require_committed_frames(&mut self, model: &Model) {
        let log_end = self.log_end;
        let lsn = log_end.and_then(|(epoch_id, lsn)| model.get_irrevocable_lsn(epoch_id, lsn));
        self.durable_lsn = self.durable_lsn.max(lsn.unwrap_or(0));
    }
}

/// Watches one process.
pub struct Observer {
    index: NodeIndex,
    /// The database that was last compared with the model in full.
    checked_database: Weak<Database>,
    /// Feeds the model from the log of the primary.
    cursor: Option<LogCursor>,
    /// A snapshot that a client keeps open across checkpoints and compactions.
    snapshot: Option<Arc<View>>,
    start_time: Duration,
    pub role_and_term: (Role, u64),
    diverged_directory: Option<PathBuf>,
    /// The result of the last call of [`Self::check_status`].
    pub state: State,
}

impl Observer {
    pub fn new(world: &World, index: NodeIndex) -> Self {
        Self {
            index,
            checked_database: Weak::new(),
            cursor: None,
            snapshot: None,
            start_time: world.get_time(),
            role_and_term: (Role::Follower, 0),
            diverged_directory: None,
            state: State::Recovering,
        }
    }

    /// Checks the positions of `database`, and all of its rows if it was just opened.
    pub fn check_database(
        &mut self,
        world: &mut World,
        database: &Arc<Database>,
        progress: &mut Progress,
    ) -> Result<(), ReadFailure> {
        let durable = database.get_log().get_durable_position();
        progress.require_committed_frames(&world.model);
        if durable.lsn < progress.durable_lsn {
            let (index, expected) = (self.index, progress.durable_lsn);
            return Err(violation!(
                Durability,
                "node {index} ends at {durable}, but had reported LSN {expected} as durable"
            )
            .into());
        }
        // With failover, any node can be the first to show that a frame is committed.
        let has_failover = world.settings.has_failover;
        if has_failover {
            self.check_committed_frames(world, database)?;
            if !self.checked_database.ptr_eq(&Arc::downgrade(database)) {
                // Recovery replays only as far as the stored quorum LSN.
                progress.applied_lsn = 0;
            }
        } else if self.is_only_author() {
            self.extend_history(world, database)?;
        }
        if !self.checked_database.ptr_eq(&Arc::downgrade(database)) {
            // Recovery replays the epoch frames at the end of the log only with their stored quorum.
            let end_lsn = (database.get_epochs().iter().rev()).fold(durable.lsn, |lsn, epoch| {
                if epoch.first_lsn == lsn {
                    epoch.previous_lsn
                } else {
                    lsn
                }
            });
            progress.applied_lsn = progress.applied_lsn.min(end_lsn);
        }
        self.check_positions(world, database, progress)?;
        if let Some(error) = database
            .get_corruption()
            .filter(|_| !world.has_stored_damage)
        {
            return Err(ReadFailure::Storage(error));
        }
        if !self.checked_database.ptr_eq(&Arc::downgrade(database)) {
            world.record_event(
                "databases opened",
                format_args!("node {} at {durable}", self.index),
            );
            // A re-seed ends the snapshots of the previous database.
            self.snapshot = None;
            self.checked_database = Arc::downgrade(database);
            match check_whole_view(&database.get_view(), &world.model) {
                Err(ReadFailure::Storage(error))
                    if error.is_corruption() && world.has_stored_damage => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Without failover, node 0 logs each frame. It may sync some after it has stepped down to force
    /// a new term.
    fn is_only_author(&self) -> bool {
        self.index == 0
    }

    /// Checks that the frames which `database` takes as committed agree with the model.
    fn check_committed_frames(
        &mut self,
        world: &mut World,
        database: &Database,
    ) -> Result<(), ReadFailure> {
        let (log, quorum_lsn) = (database.get_log(), database.get_quorum_lsn());
        let last = world.model.get_last_entry().position;
        if quorum_lsn > last.lsn {
            self.cursor = None;
            return self.extend_history(world, database);
        }
        if !world.model.contains_position(log.get_durable_position())
            && let Some(position) = log
                .find_position(quorum_lsn)
                .map_err(ReadFailure::Storage)?
            && !world.model.contains_position(position)
        {
            return Err(violation!(
                FollowerPrefix,
                "node {} takes {position} as committed, which is not in the history",
                self.index
            )
            .into());
        }
        Ok(())
    }

    /// Appends the new committed frames of `database` to the model.
    fn extend_history(
        &mut self,
        world: &mut World,
        database: &Database,
    ) -> Result<(), ReadFailure> {
        let (log, last) = (database.get_log(), world.model.get_last_entry().position);
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            None => {
                let cursor = log.open_cursor(last.lsn).map_err(ReadFailure::Storage)?;
                let cursor = cursor.filter(|cursor| cursor.get_position() == last);
                self.cursor.insert(cursor.ok_or_else(|| {
                    let (start, durable) = (log.get_start_position(), log.get_durable_position());
                    violation!(
                        Durability,
                        "the primary's log from {start} to {durable} lacks {last}"
                    )
                })?)
            }
        };
        // Without failover, no other node can replace an epoch frame that has no quorum yet.
        let quorum_lsn = match world.settings.has_failover {
            true => database.get_quorum_lsn(),
            false => log.get_durable_position().lsn,
        };
        world
            .model
            .record_epochs(&database.get_epochs(), quorum_lsn);
        while cursor.get_position().lsn < quorum_lsn {
            let batch = cursor
                .read_batch(READ_BATCH_BYTES)
                .map_err(|error| match error {
                    CursorError::Storage(error) => ReadFailure::Storage(error),
                    CursorError::Truncated => {
                        violation!(Durability, "frames after {last} were truncated at once").into()
                    }
                })?;
            let durable = log.get_durable_position();
            if batch.get_last().lsn > durable.lsn {
                let last = batch.get_last();
                return Err(violation!(
                    WitnessedBeforeExposure,
                    "a cursor returns {last} with durable {durable}"
                )
                .into());
            }
            for frame in batch.split_after(quorum_lsn).0.iter() {
                let now = world.get_time();
                let name = world.model.append_frame(&frame, now)?;
                world.record_event(name, format_args!("LSN {}", frame.lsn));
            }
        }
        Ok(())
    }

    fn check_positions(
        &self,
        world: &mut World,
        database: &Database,
        progress: &mut Progress,
    ) -> Result {
        let (index, model) = (self.index, &world.model);
        let (appended, durable) = (
            database.get_appended_position(),
            database.get_log().get_durable_position(),
        );
        let (applied_lsn, view_lsn) = (database.get_applied_lsn(), database.load_view().get_lsn());
        ensure!(
            world.settings.has_failover
                || (model.contains_position(durable)
                    && (self.is_only_author() || model.contains_position(appended))),
            FollowerPrefix,
            "node {index} holds {appended}; the primary's durable log ends at {}",
            model.get_last_entry().position
        );
        ensure!(
            applied_lsn <= durable.lsn,
            WitnessedBeforeExposure,
            "node {index} has applied LSN {applied_lsn} with durable {durable}"
        );
        let (acknowledged_lsn, quorum_lsn) =
            (database.get_acknowledged_lsn(), database.get_quorum_lsn());
        ensure!(
            acknowledged_lsn <= quorum_lsn,
            WitnessedBeforeExposure,
            "node {index} has acknowledged LSN {acknowledged_lsn} with quorum LSN {quorum_lsn}"
        );
        let expected_lsn = model.get_entry(applied_lsn).map(|entry| entry.commit_lsn);
        ensure!(
            expected_lsn == Some(view_lsn),
            ViewEqualsModel,
            "node {index} has applied LSN {applied_lsn} and reports LSN {view_lsn}, expected {expected_lsn:?}"
        );
        ensure!(
            applied_lsn >= progress.applied_lsn,
            Freshness,
            "node {index} is back at LSN {applied_lsn} after {progress:?}"
        );
        let epochs = database.get_epochs();
        let epoch = epochs.iter().rfind(|epoch| epoch.first_lsn <= durable.lsn);
        *progress = Progress {
            durable_lsn: progress.durable_lsn.max(applied_lsn).max(acknowledged_lsn),
            log_end: epoch.map(|epoch| (epoch.id, durable.lsn)),
            applied_lsn,
            ..*progress
        };
        progress.require_committed_frames(model);
        if acknowledged_lsn > applied_lsn {
            world
                .report
                .counters
                .add("steps with replies before replay", 1);
        }
        world.record_value(appended.checksum ^ applied_lsn);
        Ok(())
    }

    pub fn check_status(
        &mut self,
        world: &mut World,
        status: &NodeStatus,
        read_lsn: Lsn,
        progress: &mut Progress,
    ) -> Result {
        let (index, applied_lsn) = (self.index, progress.applied_lsn);
        ensure!(
            status.term >= progress.term,
            Durability,
            "node {index} is back in term {} after {progress:?}",
            status.term
        );
        progress.term = status.term;
        check_named_followers(world, status)?;
        // A follower that is ahead of an outdated primary halts until it meets the current one.
        let may_halt = world.outdated_primary_time >= Some(self.start_time)
            || world.has_stored_damage
            || world.cloned_indexes.contains(&index);
        ensure!(
            status.state != State::Halted || may_halt,
            NoFalseError,
            "node {index} has halted: {:?}",
            status.last_error
        );
        let time = world.get_time();
        if let Entry::Vacant(entry) = world.term_starts.entry(status.log_term) {
            let process_id = status.process_id;
            entry.insert(TermStart { process_id, time });
            world.report.counters.add("terms with a primary", 1);
            ensure!(
                world.has_override || world.history.count_forced_epochs() == 0,
                NoLoss,
                "node {index} has forced term {} without the operator",
                status.log_term
            );
        }
        if status.diverged_directory != self.diverged_directory {
            // No promotion of the simulation discards a commit, so no applied state is undone.
            ensure!(
                self.state != State::Serving || status.state == State::Serving,
                NoFalseError,
                "node {index} is {:?} after it removed uncommitted frames",
                status.state
            );
            self.diverged_directory
                .clone_from(&status.diverged_directory);
            world.record_event(
                "diverged suffixes saved",
                format_args!("node {index}, {:?}", status.diverged_directory),
            );
        }
        let is_new_state = status.state != self.state;
        if is_new_state || (status.role, status.term) != self.role_and_term {
            self.role_and_term = (status.role, status.term);
            let name = if is_new_state && status.state == State::Reseeding {
                "seeds started"
            } else {
                "other state changes"
            };
            world.record_event(
                name,
                format_args!(
                    "node {index} is {:?}, {:?} at LSN {applied_lsn}",
                    self.role_and_term, status.state
                ),
            );
            self.state = status.state;
            world.changed_node_index = Some(index);
        }
        if status.state != State::Serving {
            return Ok(());
        }
        let required_lsn = world
            .model
            .get_acknowledged_lsn(world.get_time().saturating_sub(status.lag));
        ensure!(
            read_lsn >= required_lsn,
            Freshness,
            "node {index} reports a lag of {:?} at LSN {read_lsn}, but LSN {required_lsn} was acknowledged earlier",
            status.lag
        );
        // A node has caught up when it has reached its upstream, which may be a follower or deposed.
        let start_lsn = world.model.get_acknowledged_lsn(self.start_time);
        let is_current = !world.settings.has_failover
            && (status.role == Role::Primary
                || status.upstream_address == Some(world.settings.format_address(0)));
        ensure!(
            !(is_new_state && is_current) || applied_lsn >= start_lsn,
            Freshness,
            "node {index} serves at LSN {applied_lsn}, but LSN {start_lsn} was acknowledged before its start"
        );
        Ok(())
    }

    /// Acts as a client that reads from `database`.
    pub fn run_reader(
        &mut self,
        world: &mut World,
        database: &Database,
    ) -> Result<(), ReadFailure> {
        if world.choose_one_in(100) {
            drop(database.request_checkpoint());
        }
        if world.choose_one_in(20) {
            self.snapshot = world.choose_one_in(2).then(|| database.get_view());
        }
        let snapshot = self.snapshot.clone().filter(|_| world.choose_one_in(2));
        let view = snapshot.unwrap_or_else(|| database.get_view());
        world.report.counters.add("reads checked", 1);
        match world.choose_one_in(16) {
            true => check_whole_view(&view, &world.model),
            false if world.settings.has_indexes => check_random_find(&view, world),
            false => check_random_read(&view, world),
        }?;
        let count_hits = || database.get_store_statistics().row_cache.hit_count;
        let initial_hit_count = count_hits();
        check_repeated_reads(&view, world)?;
        let counter_name = match view.get_lsn() < database.get_view().get_lsn() {
            true => "cache hits in an old view",
            false => "cache hits in the current view",
        };
        (world.report.counters).add(counter_name, count_hits() - initial_hit_count);
        Ok(())
    }
}

/// An old disk of an asynchronous primary would not wait for a follower that no membership names.
fn check_named_followers(world: &mut World, status: &NodeStatus) -> Result {
    let Some(membership) = &status.membership else {
        return Ok(());
    };
    world.named_ids.take_if(|_| membership.is_synchronous());
    let Some(named_ids) = &mut world.named_ids else {
        return Ok(());
    };
    named_ids.extend(membership.list_members().map(|peer| peer.node_id));
    let mut peers = status.followers.iter().map(|follower| &follower.peer);
    let unnamed = peers.find(|peer| !named_ids.contains(&peer.node_id));
    ensure!(
        unnamed.is_none() || (status.role, status.state) != (Role::Primary, State::Serving),
        NamedFollower,
        "the primary streams to {unnamed:?}"
    );
    Ok(())
}

/// Checks that the witness on the disk of a crashed node covers what the node has revealed.
pub fn check_witness(disk: &FaultFileSystem, index: NodeIndex, progress: Progress) -> Result {
    let directory = Path::new(DATA_DIRECTORY).join(LOG_DIRECTORY_NAME);
    let scanner = LogScanner::open(&disk.to_shared(), &directory, progress.durable_lsn + 1)
        .map_err(|error| {
            violation!(
                Durability,
                "the log of node {index} is unreadable after a crash: {error}"
            )
        })?;
    let witnessed = scanner.get_report().witnessed;
    ensure!(
        witnessed.lsn >= progress.durable_lsn,
        WitnessedBeforeExposure,
        "the witness of node {index} holds {witnessed} after a crash, with {progress:?}"
    );
    Ok(())
}
