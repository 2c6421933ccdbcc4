//! Random operations on a [`Fixture`].

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use waybill_store::WriteLoad;
use waybill_store::{
    EntryValue, IoMode, KeyPrefix, ReadError, RowWrite, ScanOptions, Staging, StoreOptions,
    TableId, TableOptions, View,
};
use waybill_vfs::StorageError;

use crate::fixture::{Fixture, Model, check_count, scan_rows};

type StagedEntry = (u64, EntryValue<Vec<u8>>);

struct OpenStaging {
    staging: Staging,
    rows: BTreeMap<(TableId, Vec<u8>), StagedEntry>,
}

pub struct Workload {
    pub fixture: Fixture,
    pub random: SmallRng,
    stagings: Vec<OpenStaging>,
    next_table: TableId,
    /// Divides the frequency of deletions, so that the tables of some seeds grow.
    deletion_divisor: u32,
}

fn is_expiring(table: TableId) -> bool {
    table % 3 != 1
}

/// Returns one of about 1,500 keys, some of which are prefixes of others.
fn generate_key(random: &mut SmallRng) -> Vec<u8> {
    let group = random.random_range(0..50);
    match random.random_range(0..40) {
        0 => format!("{group:02}"),
        1 => format!("{group:02}/"),
        2 if group == 0 => String::new(),
        _ => format!("{group:02}/{:x}", random.random_range(0..30)),
    }
    .into_bytes()
}

/// Returns a whole prefix, a part of one, or any two keys, which may be an empty range.
fn generate_range(random: &mut SmallRng) -> (Vec<u8>, Vec<u8>) {
    let group = random.random_range(0..50);
    let mut format_key = || format!("{group:02}/{:x}", random.random_range(0..30)).into_bytes();
    let partial_prefix = (format_key(), format_key());
    match random.random_range(0..5) {
        0 => (generate_key(random), generate_key(random)),
        1 | 2 => partial_prefix,
        _ => (format!("{group:02}/").into(), format!("{group:02}0").into()),
    }
}

/// Repeats `read` in blocking mode if it cannot be served from the cache.
fn read_with_fallback<T>(mut read: impl FnMut(IoMode) -> Result<T, ReadError>) -> T {
    match read(IoMode::CacheOnly) {
        Err(ReadError::WouldBlock) => read(IoMode::Blocking).unwrap(),
        result => result.unwrap(),
    }
}

/// Compares a few lookups and prefix scans with the model. The queries repeat across views, so that
/// the row cache answers them.
pub fn check_repeated_reads(view: &View<Model>) {
    for &table in view.get_schema().keys() {
        for group in (0..50).step_by(7) {
            let [row, short_row, lower, upper, successor] =
                ["/1", "", "/", "0", "/2"].map(|suffix| format!("{group:02}{suffix}").into_bytes());
            check_lookups(view, table, &[row.clone(), short_row.clone()]);
            let next_group = [short_row[0], short_row[1] + 1];
            // Each range is a whole prefix under one `KeyPrefix`.
            let ranges = [
                (&lower, &upper[..]),
                (&short_row, &next_group),
                (&row, &successor),
            ];
            for (lower, upper) in ranges {
                let limit = [1, 3, 10, usize::MAX][group % 4];
                for (is_reverse, limit) in [(true, limit), (true, 2), (false, limit)] {
                    let upper = Some(upper);
                    check_scan(
                        view,
                        table,
                        ScanOptions {
                            lower,
                            upper,
                            is_reverse,
                            limit,
                        },
                    );
                }
            }
        }
    }
}

/// Compares random lookups and scans of `view` with its model.
pub fn check_random_reads(view: &View<Model>, random: &mut SmallRng) {
    check_repeated_reads(view);
    let model = view.get_schema();
    let next_table = model.keys().last().map_or(0, |table| table + 1);
    for table in model.keys().copied().chain([0, next_table]) {
        let keys: Vec<_> = (0..8).map(|_| generate_key(random)).collect();
        check_lookups(view, table, &keys);
        let (lower, upper) = generate_range(random);
        let scan = ScanOptions {
            lower: &lower,
            upper: random.random_ratio(5, 6).then_some(&upper[..]),
            is_reverse: random.random(),
            limit: *[1, 10, usize::MAX].choose(random).unwrap(),
        };
        check_scan(view, table, scan);
    }
}

pub fn check_lookups(view: &View<Model>, table: TableId, keys: &[Vec<u8>]) {
    let results = view.get_many(keys.iter().map(|key| (table, &key[..])), IoMode::CacheOnly);
    for (key, result) in keys.iter().zip(results) {
        let row = match result {
            Err(ReadError::WouldBlock) => view.get(table, key, IoMode::Blocking).unwrap(),
            result => result.unwrap(),
        };
        let row = row.map(|row| (row.get_version(), row.get_value().to_vec()));
        let expected = view.get_schema().get(&table).and_then(|rows| rows.get(key));
        let (lsn, key) = (view.get_lsn(), key.escape_ascii());
        assert_eq!(row.as_ref(), expected, "table={table} lsn={lsn} key={key}");
    }
}

fn check_scan(view: &View<Model>, table: TableId, scan: ScanOptions<'_>) {
    let model_rows = view.get_schema().get(&table).into_iter();
    let mut expected: Vec<_> = model_rows
        .flat_map(|rows| rows.range(scan.lower.to_vec()..))
        .take_while(|(key, _)| scan.upper.is_none_or(|upper| &key[..] < upper))
        .map(|(key, (version, value))| (key, version, value))
        .collect();
    if scan.is_reverse {
        expected.reverse();
    }
    let rows = read_with_fallback(|mode| scan_rows(view, table, scan, mode));
    if !scan.is_reverse && view.get_lsn().is_multiple_of(4) {
        check_count(view, table, scan, &rows);
    }
    let rows = rows
        .iter()
        .map(|(key, version, value)| (key, version, value));
    let is_equal = rows.eq(expected.into_iter().take(scan.limit));
    assert!(is_equal, "table={table} lsn={} {scan:?}", view.get_lsn());
}

impl Workload {
    /// Chooses tiny random budgets.
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let options = StoreOptions {
            insert_thread_count: 1,
            min_queued_row_count: [1, 8, usize::MAX][seed as usize % 3],
            min_queued_bytes: 0,
            merge_thread_count: 1,
            spare_bytes: [0, 64 << 10][seed as usize % 2],
            min_base_file_count: [2048, 4][(seed + seed / 6) as usize % 2],
            // With the maximum, the disk always counts as low.
            disk_reserve_bytes: [0, u64::MAX][seed as usize / 14 % 2],
            memory_limit_bytes: *[0, 1 << 20].choose(&mut random).unwrap(),
            checkpoint_bytes: random.random_range(1..200_000),
            staging_bytes: random.random_range(1..100_000),
            staging_copy_bytes: random.random_range(0..40_000),
            file_bytes: random.random_range(1..40_000),
            merge_ratio: random.random_range(1.2..5.0),
            max_run_count: random.random_range(2..20),
            min_tombstone_span_length: 2 + seed % 5,
            value_validators: Default::default(),
            descriptor_limit: StoreOptions::default().descriptor_limit,
        };
        Self {
            fixture: Fixture::new(seed, options),
            stagings: Vec::new(),
            next_table: 1,
            deletion_divisor: random.random_range(1..10),
            random,
        }
    }

    /// Continues on a recovered store. Open stagings are lost.
    pub fn replace_fixture(&mut self, fixture: Fixture) {
        self.stagings.clear();
        self.fixture = fixture;
    }

    /// Discards the open stagings.
    pub fn into_fixture(self) -> Fixture {
        self.fixture
    }

    /// Performs an operation of the writer, or a background step.
    pub fn run_step(&mut self) -> Result<(), StorageError> {
        let store = self.fixture.store.clone();
        store.set_cache_bytes([1 << 22, 1 << 16, 1 << 22, 0][self.fixture.lsn as usize / 40 % 4]);
        match self.random.random_range(0..100) {
            0..18 => drop(store.run_flush()?),
            18..33 => drop(store.run_compaction()?),
            33 => store
                .set_write_load([WriteLoad::Idle, WriteLoad::Busy][self.random.random_range(0..2)]),
            _ => self.run_writer_step(),
        }
        Ok(())
    }

    /// Performs an operation of the writer. None of them performs I/O.
    pub fn run_writer_step(&mut self) {
        let table = self.fixture.model.keys().copied().choose(&mut self.random);
        match (table, self.random.random_range(0..200)) {
            (None, _) | (_, 0..2) if self.fixture.model.len() < 3 => self.create_table(),
            (Some(table), 2) if self.random.random() => self.fixture.drop_table(table),
            (Some(table), 3..90) => {
                self.fixture.lsn += 1;
                self.write_commit(table);
                if self.fixture.lsn.is_multiple_of(2) {
                    self.fixture.writer.start_inserts();
                }
            }
            (Some(table), 90..120) => self.stage_rows(table),
            (Some(table), 120..130) => self.end_staging(table),
            (_, 130..138) => self.fixture.begin_checkpoint(),
            (_, 138..145) => self.fixture.prepare_checkpoint(),
            (_, 145..160) => {
                self.fixture.writer.coalesce_tombstones();
                self.fixture.prepare_publication();
            }
            (Some(table), 160..168) if is_expiring(table) => self.expire_rows(table),
            _ if self.fixture.writer.is_checkpoint_due() => self.fixture.begin_checkpoint(),
            (_, 168..184) => self.fixture.publish_oldest_step(),
            _ => self.fixture.publish(),
        }
    }

    /// Compares random reads of the current view and of the stagings with their models.
    pub fn check_reads(&mut self) -> Arc<View<Model>> {
        let view = self.fixture.store.get_view();
        check_random_reads(&view, &mut self.random);
        for open in &self.stagings {
            if let Some(((table, key), row)) = open.rows.iter().choose(&mut self.random) {
                let staged_view = open.staging.get_view();
                let staged = read_with_fallback(|mode| staged_view.get(*table, key, mode));
                let staged = staged
                    .map(|entry| (entry.get_version(), entry.get_value().map(<[u8]>::to_vec)));
                assert_eq!(staged.as_ref(), Some(row));
            }
        }
        view
    }

    fn create_table(&mut self) {
        let prefixes = [
            KeyPrefix::Delimiter,
            KeyPrefix::Fixed(2),
            KeyPrefix::Fixed(4),
            KeyPrefix::None,
        ];
        let options = TableOptions {
            key_prefix: *prefixes.choose(&mut self.random).unwrap(),
            expires: self.random.random_ratio(1, 5),
        };
        self.fixture.create_table(self.next_table, options);
        self.next_table += 1;
    }

    /// Returns rows that are scattered, or else confined to one prefix, so that some files do not
    /// overlap.
    fn generate_rows(&mut self) -> Vec<(Vec<u8>, EntryValue<Vec<u8>>)> {
        let random = &mut self.random;
        let group = random
            .random_ratio(1, 2)
            .then(|| random.random_range(0..50));
        let rows = (0..random.random_range(1..40)).map(|_| {
            let key = match group {
                Some(group) => format!("{group:02}/{:x}", random.random_range(0..30)).into(),
                None => generate_key(random),
            };
            let max_length = if random.random_ratio(1, 100) {
                9000
            } else {
                300
            };
            let value = vec![random.random(); random.random_range(0..max_length)];
            let is_deletion = random.random_ratio(1, 3 * self.deletion_divisor);
            match is_deletion {
                true => (key, EntryValue::Delete),
                false if value.len() < 100 => (key, EntryValue::Merge(value)),
                false => (key, EntryValue::Put(value)),
            }
        });
        rows.collect()
    }

    fn write_commit(&mut self, table: TableId) {
        for remaining_step_count in (0..self.random.random_range(1..4)).rev() {
            if self.random.random_ratio(1, 1 + self.deletion_divisor) {
                let (from, before) = generate_range(&mut self.random);
                self.fixture.delete_range(table, &from, &before);
            } else {
                for (key, mut value) in self.generate_rows() {
                    // No range delete of a commit may follow an operand.
                    if remaining_step_count > 0
                        || (is_expiring(table) && !self.fixture.model[&table].contains_key(&key))
                    {
                        value = value.into_bytes().into();
                    }
                    self.fixture
                        .write_entry(table, &key, value.as_ref().map(Vec::as_slice));
                }
            }
        }
    }

    fn expire_rows(&mut self, table: TableId) {
        let staged_rows = self.stagings.iter().flat_map(|open| &open.rows);
        let staged_versions =
            staged_rows.filter_map(|(key, row)| (key.0 == table).then_some(row.0));
        let lsn = (self.fixture.lsn + 1).saturating_sub(self.random.random_range(0..60));
        self.fixture
            .expire_rows(table, staged_versions.fold(lsn, u64::min));
    }

    fn stage_rows(&mut self, table: TableId) {
        let index = self.random.random_range(0..3).min(self.stagings.len());
        if index == self.stagings.len() {
            self.stagings.push(OpenStaging {
                staging: self.fixture.store.begin_staging(),
                rows: BTreeMap::new(),
            });
        }
        let rows = self.generate_rows();
        let version = self.fixture.lsn;
        let writes = rows.iter().map(|(key, value)| RowWrite {
            table,
            key,
            value: value.as_ref().map(Vec::as_slice),
            version,
            commit_lsn: 0,
        });
        let open = &mut self.stagings[index];
        let writes: Vec<_> = writes.collect();
        self.fixture.store.stage_rows(&mut open.staging, &writes);
        for (key, value) in rows {
            let value = match (open.rows.remove(&(table, key.clone())), value) {
                (Some((_, EntryValue::Delete)), EntryValue::Merge(operand)) => {
                    EntryValue::Put(operand)
                }
                (Some((_, older)), EntryValue::Merge(operand)) => {
                    older.map(|older| [older, operand].concat())
                }
                (_, value) => value,
            };
            open.rows.insert((table, key), (version, value));
        }
    }

    /// Discards a staging, or commits it, at times with more writes in the same commit.
    fn end_staging(&mut self, table: TableId) {
        let Some(index) = (0..self.stagings.len()).choose(&mut self.random) else {
            return;
        };
        let open = self.stagings.remove(index);
        if self.random.random_ratio(1, 5) {
            return;
        }
        let fixture = &mut self.fixture;
        fixture.lsn += 1;
        fixture.writer.commit_staging(open.staging, fixture.lsn);
        for ((table, key), (version, value)) in &open.rows {
            fixture.apply_to_model(&RowWrite {
                table: *table,
                key,
                value: value.as_ref().map(Vec::as_slice),
                version: *version,
                commit_lsn: 0,
            });
        }
        if self.random.random() {
            self.write_commit(table);
        }
    }
}
