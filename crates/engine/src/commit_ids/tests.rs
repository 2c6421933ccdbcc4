//! Compares the ids with a map, through checkpoints, power losses, expiry and each kind of residency.

use std::collections::HashMap;
use std::path::Path;

use proptest::prelude::*;
use waybill_faultfs::FaultFileSystem;
use waybill_store::{
    EntryValue, KeyPrefix, RowWrite, StoreOptions, StoreWriter, TableOptions, create_store,
    read_checkpoint,
};

use super::*;
use crate::format::operand::RowMerger;

const DIRECTORY: &str = "/store";

struct Fixture {
    disk: FaultFileSystem,
    store_writer: StoreWriter<Catalog>,
    writer: CommitIdWriter,
    ids: Arc<CommitIds>,
    /// Stands for the log: the LSN and the id of each commit.
    commits: Vec<(Lsn, u32)>,
    last_lsn: Lsn,
}

impl Fixture {
    fn create(budget_bytes: u64) -> Self {
        let disk = FaultFileSystem::with_seed(1);
        create_store(&disk.to_shared(), Path::new(DIRECTORY), &[]).unwrap();
        Self::open(disk, budget_bytes)
    }

    fn open(disk: FaultFileSystem, budget_bytes: u64) -> Self {
        Self::try_open(disk, budget_bytes).unwrap()
    }

    fn try_open(disk: FaultFileSystem, budget_bytes: u64) -> Result<Self, StorageError> {
        let (file_system, directory) = (disk.to_shared(), Path::new(DIRECTORY));
        let checkpoint = read_checkpoint(&file_system, directory).unwrap();
        let expiry_lsn = (checkpoint.metadata.as_array()).map_or(0, |&lsn| Lsn::from_le_bytes(lsn));
        let (last_lsn, schema) = (checkpoint.lsn, Arc::default());
        let mut options = StoreOptions::with_memory_limit(1 << 20);
        options.value_validators.extend(create_id_validators());
        let (store, store_writer) = Store::open(
            &file_system,
            directory,
            checkpoint,
            schema,
            &RowMerger,
            options,
        )
        .unwrap();
        store.remove_unreferenced_files().unwrap();
        let writer = CommitIdWriter::open(&store, directory, expiry_lsn, budget_bytes)?;
        Ok(Self {
            disk,
            store_writer,
            ids: writer.get_shared().clone(),
            writer,
            commits: Vec::new(),
            last_lsn,
        })
    }

    fn restart_after_power_loss(self, budget_bytes: u64) -> Self {
        let mut restarted = Self::open(self.disk.simulate_power_loss(), budget_bytes);
        let index = (self.commits).partition_point(|&(lsn, _)| lsn <= restarted.last_lsn);
        restarted.commits = self.commits[..index].to_vec();
        restarted.replay(&self.commits[index..]);
        restarted.ids.set_expiry_lsn(self.ids.get_expiry_lsn());
        restarted
    }

    /// Commits `ids`, each `lsn_step` after the last.
    fn commit(&mut self, ids: impl IntoIterator<Item = u32>, lsn_step: u64) {
        let lsns = (1..).map(|index| self.last_lsn + index * lsn_step);
        self.replay(&Vec::from_iter(lsns.zip(ids)));
    }

    fn replay(&mut self, commits: &[(Lsn, u32)]) {
        let initial_count = self.commits.len();
        for &(lsn, id) in commits {
            self.writer
                .add_id(get_id_key(&id.to_le_bytes(), 0), lsn.to_le_bytes(), lsn);
            self.last_lsn = lsn;
        }
        self.writer.write_to(&mut self.store_writer, self.last_lsn);
        // Maintenance runs on another thread, so also before the publication.
        self.ids.free_unneeded_parts();
        self.check_ids(initial_count.saturating_sub(500));
        self.store_writer
            .prepare_publication(self.last_lsn, &Arc::default())
            .publish();
        self.commits.extend(commits);
    }

    fn take_checkpoint(&mut self) {
        let expiry_lsn = self.ids.get_expiry_lsn();
        self.store_writer
            .prepare_checkpoint(
                self.ids.store.get_view().get_lsn(),
                &Arc::default(),
                expiry_lsn.to_le_bytes().into(),
            )
            .publish();
        while self.ids.store.run_flush().unwrap() || self.ids.store.run_compaction().unwrap() {}
    }

    fn maintain(&self, holds_filters: bool) {
        while self.ids.run_maintenance(holds_filters).unwrap() {}
    }

    fn find_lsn(&self, id: u32, mode: IoMode) -> Result<Option<Lsn>, ReadError> {
        let record = (self.ids.open_reader()).find_id(&get_id_key(&id.to_le_bytes(), 0), mode)?;
        assert!(record.is_none_or(|record| record.fingerprint == record.lsn.to_le_bytes()));
        Ok(record.map(|record| record.lsn))
    }

    /// Checks the commits from `first_index` on.
    fn check_ids(&self, first_index: usize) {
        let commits = self.commits[first_index..].iter();
        let last_lsns: HashMap<u32, Lsn> = commits.map(|&(lsn, id)| (id, lsn)).collect();
        let expiry_lsn = self.ids.get_expiry_lsn();
        for (id, lsn) in last_lsns {
            let found_lsn = self.find_lsn(id, IoMode::Blocking).unwrap();
            let is_unexpired = |lsn: &Lsn| *lsn >= expiry_lsn;
            assert_eq!(
                found_lsn.filter(is_unexpired),
                Some(lsn).filter(is_unexpired),
                "id={id}"
            );
            assert_eq!(self.find_lsn(!id, IoMode::Blocking).unwrap(), None);
        }
    }
}

#[derive(Clone, Debug)]
enum Action {
    Commit { ids: Vec<u32>, lsn_step: u64 },
    Checkpoint,
    Maintain { holds_filters: bool },
    Expire { retained_count: usize },
    Restart { budget_bytes: u64 },
}

fn generate_action() -> impl Strategy<Value = Action> {
    let lsn_step = prop_oneof![8 => Just(1_u64), 2 => 2..300_u64, 1 => Just(1_u64 << 21)];
    prop_oneof![
        6 => (prop::collection::vec(0..5000_u32, 1..300), lsn_step)
            .prop_map(|(ids, lsn_step)| Action::Commit { ids, lsn_step }),
        2 => Just(Action::Checkpoint),
        3 => any::<bool>().prop_map(|holds_filters| Action::Maintain { holds_filters }),
        1 => (0..2000_usize).prop_map(|retained_count| Action::Expire { retained_count }),
        1 => (0..100_000_u64).prop_map(|budget_bytes| Action::Restart { budget_bytes }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn finds_the_last_commit_of_each_unexpired_id(
        actions in prop::collection::vec(generate_action(), 60),
    ) {
        let mut fixture = Fixture::create(50_000);
        for action in actions {
            match action {
                Action::Commit { ids, lsn_step } => {
                    fixture.commit(ids, lsn_step);
                    continue;
                }
                Action::Checkpoint => fixture.take_checkpoint(),
                Action::Maintain { holds_filters } => fixture.maintain(holds_filters),
                Action::Expire { retained_count } => {
                    let commit = fixture.commits.iter().nth_back(retained_count);
                    fixture.ids.set_expiry_lsn(commit.map_or(0, |commit| commit.0));
                    (fixture.ids.store).set_expiry_lsn(fixture.ids.get_expiry_lsn());
                }
                Action::Restart { budget_bytes } => {
                    fixture = fixture.restart_after_power_loss(budget_bytes);
                }
            }
            fixture.check_ids(0);
        }
    }
}

#[test]
fn memory_stays_within_the_budget_and_files_expire() {
    const BUDGET_BYTES: u64 = 60_000;
    let mut fixture = Fixture::create(BUDGET_BYTES);
    for first_id in (0..40_000).step_by(1000) {
        fixture.commit(first_id..first_id + 1000, 1);
        fixture.maintain(true);
        assert!(fixture.ids.get_reserved_bytes() <= BUDGET_BYTES);
    }
    let generations = fixture.ids.generations.load_full();
    assert_eq!(generations[0].get_resident_bytes(), 0);
    assert!(generations[generations.len() - 3].filter.is_some());
    fixture.take_checkpoint();
    fixture.check_ids(0);
    fixture.ids.set_expiry_lsn(fixture.last_lsn + 1);
    fixture.ids.store.set_expiry_lsn(fixture.last_lsn + 1);
    fixture.maintain(true);
    fixture.take_checkpoint();
    assert_eq!(fixture.ids.generations.load().len(), 1);
    assert_eq!(fixture.ids.store.get_checkpoint().get_files(), []);
}

#[test]
fn full_generations_are_released_although_ids_are_rare() {
    // The smallest generation of this budget has over 300 rows.
    let mut fixture = Fixture::create(1 << 30);
    let mut all_locators = Vec::new();
    for id in 0..30 {
        fixture.commit([id], index::MAX_LSN_OFFSET + 1);
        let generations = fixture.ids.generations.load();
        let locators = generations.last().unwrap().locators.as_ref();
        all_locators.push(Arc::downgrade(locators.unwrap()));
        drop(generations);
        fixture
            .ids
            .set_expiry_lsn(fixture.commits[id as usize / 2].0);
        fixture.maintain(true);
    }
    all_locators.retain(|locators| locators.strong_count() > 0);
    let resident_count = all_locators.len();
    assert!(resident_count <= 2, "resident_count={resident_count}");
    fixture.take_checkpoint();
    fixture.restart_after_power_loss(1 << 30).check_ids(0);
}

#[test]
fn conflict_is_found_among_later_generations_and_after_a_restart() {
    let (mut fixture, id_key) = (Fixture::create(50_000), get_id_key(b"id", 0));
    let find_conflict_lsn = |fixture: &Fixture| {
        let reader = fixture.ids.open_reader();
        let record = reader.find_conflict(|| get_conflict_key(&id_key, &[7; 8]), IoMode::Blocking);
        record.unwrap().map(|record| record.lsn)
    };
    fixture.commit(0..2000, 1);
    assert_eq!(find_conflict_lsn(&fixture), None);
    fixture.writer.add_conflict(&id_key, &[7; 8], 0, 2001);
    fixture.commit(2000..4000, 2);
    fixture.maintain(true);
    assert_eq!(find_conflict_lsn(&fixture), Some(2001));
    fixture.take_checkpoint();
    let fixture = fixture.restart_after_power_loss(50_000);
    assert_eq!(find_conflict_lsn(&fixture), Some(2001));
}

#[test]
fn ids_of_format_version_1_are_found_until_they_expire() {
    let mut fixture = Fixture::create(50_000);
    let options = TableOptions {
        key_prefix: KeyPrefix::None,
        expires: true,
    };
    fixture.store_writer.create_table(ID_TABLE, options);
    fixture.store_writer.write_rows(&[RowWrite {
        table: ID_TABLE,
        key: &get_id_key(&7_u32.to_le_bytes(), 0),
        value: EntryValue::Put(&5_u64.to_le_bytes()),
        version: 5,
        commit_lsn: 5,
    }]);
    fixture
        .store_writer
        .prepare_publication(5, &Arc::default())
        .publish();
    fixture.take_checkpoint();
    let mut fixture = fixture.restart_after_power_loss(50_000);
    for (expiry_lsn, expected_lsn) in [(5, Some(5)), (6, None)] {
        fixture.ids.set_expiry_lsn(expiry_lsn);
        fixture.commit([100 + expiry_lsn as u32], 1);
        assert_eq!(fixture.find_lsn(7, IoMode::Blocking).unwrap(), expected_lsn);
    }
    assert!(!fixture.ids.store.get_view().has_table(ID_TABLE));
}

/// Stores a row that the writer cannot produce, restarts, and looks up an id.
#[track_caller]
fn assert_forged_row_is_corrupt(table: TableId, key: &[u8], value: EntryValue<&[u8]>) {
    let mut fixture = Fixture::create(50_000);
    fixture.commit([1], 1);
    fixture.store_writer.write_rows(&[RowWrite {
        table,
        key,
        value,
        version: 1,
        commit_lsn: 2,
    }]);
    fixture.commit([2], 1);
    fixture.take_checkpoint();

    let result =
        Fixture::try_open(fixture.disk.simulate_power_loss(), 50_000).and_then(|fixture| {
            fixture.maintain(true);
            (fixture.find_lsn(3, IoMode::Blocking)).map_err(ReadError::into_storage_error)
        });

    let error = result.expect_err("the forged row was accepted");
    assert!(error.is_corruption(), "{error}");
}

#[test]
fn forged_generation_without_segments_is_reported_as_corrupt() {
    let summary_key = b"\0\0\0\0\0\0\0\x01\x02\0\0\0\0";
    assert_forged_row_is_corrupt(GENERATION_TABLE, summary_key, EntryValue::Put(&[0; 8]));
}

#[test]
fn forged_generation_with_a_short_key_is_reported_as_corrupt() {
    let key = 1_u64.to_be_bytes();
    assert_forged_row_is_corrupt(GENERATION_TABLE, &key, EntryValue::Put(&[0; 8]));
}

#[test]
fn forged_row_without_records_is_reported_as_corrupt() {
    assert_forged_row_is_corrupt(RECORD_TABLE, &9_u64.to_be_bytes(), EntryValue::Put(&[0]));
}

#[test]
fn forged_operand_among_records_is_reported_as_corrupt() {
    let key = 9_u64.to_be_bytes();
    assert_forged_row_is_corrupt(RECORD_TABLE, &key, EntryValue::Merge(&[0xff; 25]));
}
