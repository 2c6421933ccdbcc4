//! A primary and its followers, whose files differ, and the caller's side of a repair.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{
    Database, DatabaseOptions, RepairError, Stage, View, answer_repair_request, compute_digest,
};
use waybill_faultfs::FaultFileSystem;
use waybill_wal::LogPosition;

use crate::harness::{Primary, create_disk};

pub const PRIMARY: usize = 0;

pub struct Cluster {
    pub primary: Primary,
    followers: Vec<(FaultFileSystem, Arc<Database>)>,
}

impl Cluster {
    pub fn create(node_count: usize, options: DatabaseOptions) -> Self {
        let mut primary = Primary::create_with_options(DatabaseOptions {
            scrub_period: Duration::from_millis(1),
            ..options
        });
        primary.is_damaged = true;
        let followers = (1..node_count).map(|_| {
            let disk = create_disk();
            (disk.clone(), primary.open_follower(&disk))
        });
        Self {
            followers: followers.collect(),
            primary,
        }
    }

    pub fn get_database(&self, index: usize) -> &Arc<Database> {
        (index.checked_sub(1)).map_or(&self.primary.database, |index| &self.followers[index].1)
    }

    pub fn get_disk(&self, index: usize) -> &FaultFileSystem {
        (index.checked_sub(1)).map_or(&self.primary.disk, |index| &self.followers[index].0)
    }

    pub fn list_table_files(&self, index: usize) -> Vec<(PathBuf, u64)> {
        let files = self.get_disk(index).list_files().into_iter();
        let checkpoint_files = self
            .get_database(index)
            .pin_checkpoint()
            .checkpoint
            .get_files();
        let is_listed = |path: &PathBuf| {
            checkpoint_files
                .iter()
                .any(|file| path.ends_with(&file.name))
        };
        files.filter(|(path, _)| is_listed(path)).collect()
    }

    pub fn restart_node(mut self, index: usize) -> Self {
        if index == PRIMARY {
            self.primary = self.primary.restart_after_power_loss();
        } else {
            let disk = self.get_disk(index).simulate_power_loss();
            self.followers[index - 1] = (disk.clone(), self.primary.open_follower(&disk));
        }
        self.run_until_idle();
        self
    }

    /// Ships the log, and runs all stages. A failed step counts as idle.
    pub fn run_until_idle(&self) {
        self.run_stages_until_idle(&Stage::ALL);
    }

    pub fn run_stages_until_idle(&self, stages: &[Stage]) {
        for index in 0..=self.followers.len() {
            let database = self.get_database(index);
            let log = self.primary.database.get_log();
            while index != PRIMARY
                && database.get_appended_position().lsn < log.get_durable_position().lsn
            {
                let cursor = log.open_cursor(database.get_appended_position().lsn);
                database.append_frames(cursor.unwrap().unwrap().read_batch(1 << 20).unwrap());
            }
            let run_stage =
                |has_worked, &stage| database.run_stage(stage).unwrap_or(false) | has_worked;
            while stages.iter().fold(false, run_stage) {}
        }
    }

    pub fn take_checkpoint(&self, index: usize) {
        self.run_until_idle();
        drop(self.get_database(index).request_checkpoint());
        self.run_until_idle();
    }

    /// Runs at least one whole pass of the scrub on each node.
    pub fn scrub_files(&self) {
        for _ in 0..3 {
            self.primary.clock.advance(3600);
            for index in 0..=self.followers.len() {
                while !matches!(self.get_database(index).run_stage(Stage::Scrub), Ok(false)) {}
            }
        }
        self.run_until_idle();
    }

    pub fn count_damaged_files(&self, index: usize) -> u64 {
        self.get_database(index)
            .get_repair_statistics()
            .damaged_file_count
    }

    /// Runs one attempt on node `index` at an LSN that `run_load` reaches. That also runs between all steps.
    pub fn attempt_repair(
        &self,
        index: usize,
        run_load: &mut dyn FnMut(),
    ) -> Result<(), RepairError> {
        let mut repair =
            (self.get_database(index).begin_table_repair()?).expect("a file is damaged");
        let mut run_load = || {
            run_load();
            self.run_until_idle();
            self.primary.database.get_applied_lsn()
        };
        let initial_lsn = run_load();
        let lsn = initial_lsn + 2 * u64::from(run_load() > initial_lsn);
        let lsn = lsn.max(self.primary.database.get_applied_lsn() + lsn - initial_lsn);
        let peers = (0..=self.followers.len()).filter(|&peer| peer != index);
        let receivers =
            Vec::from_iter(peers.map(|peer| self.get_database(peer).request_view(lsn).unwrap()));
        repair.request_lsn(Some(lsn).filter(|_| repair.needs_peer()))?;
        let mut round_count = 0;
        while run_load() < lsn || !repair.poll_readiness()? {
            round_count += 1;
            if round_count == 100 {
                return Err(RepairError::MissedLsn);
            }
        }
        let position = self.find_position(lsn);
        let views = receivers
            .into_iter()
            .map(|mut receiver| receiver.try_recv().unwrap());
        let views: Vec<Arc<View>> = views.collect();
        while let Some(request) = repair.get_request() {
            let replies = views
                .iter()
                .map(|view| answer_repair_request(view, &request));
            let reply = replies
                .reduce(Result::or)
                .unwrap_or(Err(RepairError::MissingTable))?;
            repair.accept_reply(position, &reply)?;
            run_load();
        }
        repair.install()
    }

    pub fn find_position(&self, lsn: u64) -> LogPosition {
        self.primary
            .database
            .get_log()
            .find_position(lsn)
            .unwrap()
            .unwrap()
    }

    /// Repairs all nodes in turn, until a scrub finds no damage.
    pub fn repair_all_nodes(&self, run_load: &mut dyn FnMut()) {
        let mut errors = Vec::new();
        loop {
            self.scrub_files();
            let indexes =
                (0..=self.followers.len()).filter(|&index| self.count_damaged_files(index) > 0);
            let indexes = Vec::from_iter(indexes);
            if indexes.is_empty() {
                return;
            }
            for index in indexes {
                if self.count_damaged_files(index) > 0 {
                    errors.extend(self.attempt_repair(index, run_load).err());
                }
                self.run_until_idle();
            }
            assert!(errors.len() < 20, "{errors:?}");
        }
    }

    #[track_caller]
    pub fn assert_equal_digests(&self) {
        self.run_until_idle();
        let expected = compute_digest(&self.primary.database.get_view()).unwrap();
        for (_, follower) in &self.followers {
            assert_eq!(compute_digest(&follower.get_view()).unwrap(), expected);
        }
    }
}
