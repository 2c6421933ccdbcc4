//! A store together with a model of its contents.
//!
//! The model is published as the schema, so each view carries the rows that it must have.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;

use imbl::OrdMap;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_faultfs::FaultFileSystem;
use waybill_store::EntryValue;
use waybill_store::{
    Concatenation, IoMode, KeyPrefix, MergeOperator, MergeOutcome, Publication, ReadError,
    RowWrite, ScanOptions, Store, StoreOptions, StoreWriter, TableId, TableOptions,
    TableStatistics, View, create_store, read_checkpoint,
};
use waybill_vfs::StorageError;

pub const DIRECTORY: &str = "/store";
/// The table that [`Fixture::with_table`] creates.
pub const TABLE: TableId = 1;
pub const TABLE_OPTIONS: TableOptions = TableOptions {
    key_prefix: KeyPrefix::Delimiter,
    expires: false,
};

pub type Model = BTreeMap<TableId, OrdMap<Vec<u8>, (u64, Vec<u8>)>>;
pub type ScannedRow = (Vec<u8>, u64, Vec<u8>);

pub fn create_options() -> StoreOptions {
    StoreOptions {
        file_bytes: 64 << 10,
        spare_bytes: 0,
        // Four runs are merged.
        merge_ratio: 3.5,
        ..StoreOptions::with_memory_limit(8 << 20)
    }
}

pub fn format_key(index: u64) -> Vec<u8> {
    format!("{index:019}").into_bytes()
}

pub const FIRST_ROW: ScanOptions<'static> = ScanOptions {
    limit: 1,
    ..ScanOptions::ALL
};

/// Returns 100 incompressible bytes, so that the lengths of files follow from their row counts.
pub fn generate_value(seed: u64) -> [u8; 100] {
    SmallRng::seed_from_u64(seed).random()
}

pub fn scan_rows<S>(
    view: &View<S>,
    table: TableId,
    scan: ScanOptions<'_>,
    mode: IoMode,
) -> Result<Vec<ScannedRow>, ReadError> {
    let mut rows = Vec::new();
    view.scan(table, scan, mode, |key, version, value| {
        rows.push((key.to_vec(), version, value.to_vec()));
        ControlFlow::Continue(())
    })?;
    Ok(rows)
}

/// Asserts that each step of a count ends at the right one of `expected`. Returns the number of steps.
#[track_caller]
pub fn check_count<S>(
    view: &View<S>,
    table: TableId,
    scan: ScanOptions<'_>,
    expected: &[ScannedRow],
) -> usize {
    let (mut total_count, mut step_count) = (0, 0);
    let result = view.count_rows(table, scan, IoMode::Blocking, |key, value, row_count| {
        (total_count, step_count) = (total_count + row_count, step_count + 1);
        let (expected_key, _, expected_value) = &expected[total_count - 1];
        assert_eq!((key, value), (&expected_key[..], &expected_value[..]));
        ControlFlow::Continue(())
    });
    result.unwrap();
    assert_eq!(total_count, expected.len());
    step_count
}

pub fn scan_table<S>(view: &View<S>, table: TableId) -> Result<Vec<ScannedRow>, ReadError> {
    scan_rows(view, table, ScanOptions::ALL, IoMode::Blocking)
}

pub fn list_model_rows(model: &Model, table: TableId) -> Vec<ScannedRow> {
    let rows = model.get(&table).into_iter().flatten();
    rows.map(|(key, (version, value))| (key.clone(), *version, value.clone()))
        .collect()
}

#[track_caller]
pub fn assert_matches_model(view: &View<Model>) {
    for &table in view.get_schema().keys() {
        let is_equal =
            scan_table(view, table).unwrap() == list_model_rows(view.get_schema(), table);
        assert!(is_equal, "table={table} lsn={}", view.get_lsn());
    }
}

pub struct Fixture {
    pub file_system: FaultFileSystem,
    pub options: StoreOptions,
    operator: &'static dyn MergeOperator,
    pub store: Arc<Store<Model>>,
    pub writer: StoreWriter<Model>,
    /// The unpublished steps of the writer, oldest first.
    publications: VecDeque<Publication<Model>>,
    /// Includes the unpublished commits.
    pub model: Model,
    pub lsn: u64,
    /// The model of each checkpoint that has begun, by LSN.
    pub checkpoint_models: BTreeMap<u64, Arc<Model>>,
}

impl Fixture {
    pub fn new(seed: u64, options: StoreOptions) -> Self {
        Self::with_operator(seed, options, &Concatenation)
    }

    pub fn with_operator(
        seed: u64,
        options: StoreOptions,
        operator: &'static dyn MergeOperator,
    ) -> Self {
        let file_system = FaultFileSystem::with_seed(seed);
        let metadata = 0u64.to_le_bytes();
        create_store(&file_system.to_shared(), Path::new(DIRECTORY), &metadata).unwrap();
        Self::open(
            file_system,
            options,
            operator,
            BTreeMap::from([(0, Arc::default())]),
        )
        .unwrap()
    }

    pub fn with_table(options: StoreOptions, table_options: TableOptions) -> Self {
        let mut fixture = Self::new(0, options);
        fixture.create_table(TABLE, table_options);
        fixture.publish();
        fixture
    }

    fn open(
        file_system: FaultFileSystem,
        options: StoreOptions,
        operator: &'static dyn MergeOperator,
        mut checkpoint_models: BTreeMap<u64, Arc<Model>>,
    ) -> Result<Self, StorageError> {
        let (shared, directory) = (file_system.to_shared(), Path::new(DIRECTORY));
        let checkpoint = read_checkpoint(&shared, directory)?;
        let lsn = checkpoint.lsn;
        assert_eq!(checkpoint.metadata, lsn.to_le_bytes());
        checkpoint_models.retain(|&checkpoint_lsn, _| checkpoint_lsn == lsn);
        let model = checkpoint_models[&lsn].clone();
        let (store, writer) = Store::open(
            &shared,
            directory,
            checkpoint,
            model.clone(),
            operator,
            options.clone(),
        )?;
        Ok(Self {
            file_system,
            options,
            operator,
            store,
            writer,
            publications: VecDeque::new(),
            model: Model::clone(&model),
            lsn,
            checkpoint_models,
        })
    }

    /// Opens the store on `file_system`, a later state of this one's disk. Changes no file.
    pub fn reopen(&self, file_system: FaultFileSystem) -> Result<Self, StorageError> {
        let models = self.checkpoint_models.clone();
        Self::open(file_system, self.options.clone(), self.operator, models)
    }

    /// Recovers on `file_system`, and checks that no durable checkpoint was lost.
    #[track_caller]
    pub fn recover(&self, file_system: FaultFileSystem) -> Self {
        let recovered = self.reopen(file_system).unwrap();
        recovered.store.remove_unreferenced_files().unwrap();
        assert!(recovered.lsn >= self.store.get_checkpoint().lsn);
        let tables = recovered.store.get_statistics().tables;
        let table_ids = tables.iter().map(|table| &table.table);
        assert!(table_ids.eq(recovered.model.keys()));
        assert_matches_model(&recovered.store.get_view());
        recovered.assert_no_unreferenced_files();
        recovered
    }

    pub fn create_table(&mut self, table: TableId, options: TableOptions) {
        self.lsn += 1;
        self.writer.create_table(table, options);
        self.model.insert(table, OrdMap::new());
    }

    pub fn drop_table(&mut self, table: TableId) {
        self.lsn += 1;
        self.writer.drop_table(table);
        self.model.remove(&table);
    }

    pub fn apply_to_model(&mut self, row: &RowWrite<'_>) {
        if let Some(table) = self.model.get_mut(&row.table) {
            match row.value {
                EntryValue::Put(value) => {
                    table.insert(row.key.to_vec(), (row.version, value.to_vec()))
                }
                EntryValue::Merge(operand) => {
                    let (older, mut value) = (table.get(row.key).map(|row| &row.1[..]), Vec::new());
                    match self.operator.apply(older, operand, &mut value) {
                        MergeOutcome::Merged => {
                            table.insert(row.key.to_vec(), (row.version, value))
                        }
                        MergeOutcome::MergedAt(_) => unreachable!("a write has one version"),
                        MergeOutcome::Unchanged => None,
                    }
                }
                EntryValue::Delete => table.remove(row.key),
            };
        }
    }

    /// Writes a row as part of the commit at `self.lsn`.
    pub fn write_row(&mut self, table: TableId, key: &[u8], value: Option<&[u8]>) {
        self.write_entry(table, key, value.into());
    }

    /// As [`Self::write_row`], for any kind of entry.
    pub fn write_entry(&mut self, table: TableId, key: &[u8], value: EntryValue<&[u8]>) {
        let row = RowWrite {
            table,
            key,
            value,
            version: self.lsn,
            commit_lsn: self.lsn,
        };
        self.writer.add_row(row);
        self.apply_to_model(&row);
    }

    /// Stages `operand` for each of `keys` in [`TABLE`], as part of the commit at `self.lsn`.
    pub fn import_operand(&mut self, keys: &[Vec<u8>], operand: &[u8]) {
        let rows = keys.iter().map(|key| RowWrite {
            table: TABLE,
            key,
            value: EntryValue::Merge(operand),
            version: self.lsn,
            commit_lsn: self.lsn,
        });
        let (rows, mut staging) = (rows.collect::<Vec<_>>(), self.store.begin_staging());
        self.store.stage_rows(&mut staging, &rows);
        self.writer.commit_staging(staging, self.lsn);
        rows.iter().for_each(|row| self.apply_to_model(row));
    }

    /// Deletes a range as part of the commit at `self.lsn`.
    pub fn delete_range(&mut self, table: TableId, from: &[u8], before: &[u8]) {
        self.writer.delete_range(table, from, before, self.lsn);
        if from < before {
            let rows = self.model.get_mut(&table).unwrap();
            for (key, (version, _)) in rows.clone().range(from.to_vec()..before.to_vec()) {
                if *version != self.lsn {
                    rows.remove(key);
                }
            }
        }
    }

    /// Commits the expiry of the rows with a version below `expiry_lsn`.
    pub fn expire_rows(&mut self, table: TableId, expiry_lsn: u64) {
        self.lsn += 1;
        self.writer.expire_rows(table, expiry_lsn, self.lsn);
        let rows = self.model.get_mut(&table).unwrap();
        let old_rows = std::mem::take(rows).into_iter();
        rows.extend(old_rows.filter(|(_, (version, _))| *version >= expiry_lsn));
    }

    /// Commits and publishes a 100-byte row in [`TABLE`] for each index.
    pub fn put_rows(&mut self, indexes: impl IntoIterator<Item = u64>) {
        self.lsn += 1;
        for index in indexes {
            self.write_row(TABLE, &format_key(index), Some(&generate_value(index)));
        }
        self.publish();
    }

    /// Commits and publishes a range delete in [`TABLE`].
    pub fn delete_index_range(&mut self, range: Range<u64>) {
        self.lsn += 1;
        self.delete_range(TABLE, &format_key(range.start), &format_key(range.end));
        self.publish();
    }

    /// Ends a step of the writer. A later call of [`Self::publish`] makes it visible.
    pub fn prepare_publication(&mut self) {
        let model = Arc::new(self.model.clone());
        let publication = self.writer.prepare_publication(self.lsn, &model);
        self.publications.push_back(publication);
    }

    pub fn prepare_checkpoint(&mut self) {
        let model = Arc::new(self.model.clone());
        let metadata = self.lsn.to_le_bytes().into();
        let publication = self.writer.prepare_checkpoint(self.lsn, &model, metadata);
        self.publications.push_back(publication);
        self.checkpoint_models.insert(self.lsn, model);
    }

    pub fn publish_oldest_step(&mut self) {
        self.publications.pop_front().map(Publication::publish);
    }

    pub fn publish(&mut self) {
        self.prepare_publication();
        while !self.publications.is_empty() {
            self.publish_oldest_step();
        }
    }

    pub fn begin_checkpoint(&mut self) {
        self.prepare_checkpoint();
        self.publish();
    }

    pub fn complete_checkpoint(&mut self) {
        self.begin_checkpoint();
        while self.store.run_flush().unwrap() {}
        assert_eq!(self.store.get_checkpoint().lsn, self.lsn);
    }

    pub fn run_compactions(&self) {
        while self.store.run_compaction().unwrap() {}
    }

    pub fn get_table_statistics(&self) -> TableStatistics {
        self.store.get_statistics().tables.remove(0)
    }

    pub fn list_sorted_files(&self) -> BTreeSet<String> {
        let paths = self.file_system.list_files().into_keys();
        let names = paths.map(|path| path.file_name().unwrap().to_str().unwrap().to_owned());
        names.filter(|name| name.ends_with(".sst")).collect()
    }

    /// A busy store keeps its spare files within their budget, and an idle one releases them.
    pub fn run_until_idle(&mut self) {
        self.run_compactions();
        let files = self.file_system.list_files().into_iter();
        let stored_bytes: u64 = files
            .filter(|(path, _)| path.extension().is_some_and(|extension| extension == "sst"))
            .map(|(_, length)| length)
            .sum();
        let referenced_files = self.store.get_checkpoint().get_files();
        let referenced_bytes: u64 = referenced_files.iter().map(|file| file.length).sum();
        assert!(
            stored_bytes <= referenced_bytes + self.options.spare_bytes,
            "stored_bytes={stored_bytes} referenced_bytes={referenced_bytes}"
        );
        self.store.set_write_load(waybill_store::WriteLoad::Idle);
        self.run_compactions();
    }

    #[track_caller]
    pub fn assert_no_unreferenced_files(&self) {
        let files = self.store.get_checkpoint().get_files();
        let expected = files.into_iter().map(|file| file.name).collect();
        assert_eq!(self.list_sorted_files(), expected);
    }
}
