//! Short random histories in which few rows get many operands, between expiries and restarts.
//!
//! [`crate::workload`] spreads its writes over too many keys to stack these layers on one row.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use waybill_store::{EntryValue, StoreOptions};

use crate::fixture::{Fixture, TABLE, TABLE_OPTIONS, assert_matches_model, create_options};
use crate::model::get_seed_count;
use crate::row_editor::{Edit, EditedRow, RowEditor, decode_row, encode};
use crate::workload::{check_lookups, check_repeated_reads};

type RunStep = fn(&mut History);

/// Each step with its highest weight.
const STEPS: [(RunStep, u32); 8] = [
    (History::put_rows, 4),
    (History::patch_rows, 10),
    (History::import_operands, 10),
    (History::delete_rows, 2),
    (History::expire_rows, 8),
    (History::write_run, 12),
    (History::merge_runs, 10),
    (History::restart, 4),
];

struct History {
    fixture: Fixture,
    random: SmallRng,
    /// Includes the keys and prefixes of [`check_repeated_reads`], which the row cache holds.
    keys: Vec<Vec<u8>>,
}

impl History {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let options = StoreOptions {
            staging_copy_bytes: *[0, 1 << 20].choose(&mut random).unwrap(),
            file_bytes: 1 << random.random_range(10..20),
            merge_ratio: random.random_range(1.5..4.0),
            max_run_count: random.random_range(3..16),
            // With the maximum, the disk always counts as low.
            disk_reserve_bytes: [0, u64::MAX][seed as usize / 400 % 2],
            ..create_options()
        };
        let mut fixture = Fixture::with_operator(seed, options, &RowEditor);
        fixture.create_table(TABLE, TABLE_OPTIONS);
        let format_key = |index| format!("{:02}/{}", index / 8 * 15, index % 8).into_bytes();
        Self {
            fixture,
            random,
            keys: (0..32).map(format_key).collect(),
        }
    }

    /// Starts a commit, and returns the keys that it writes.
    fn begin_commit(&mut self) -> Vec<Vec<u8>> {
        self.fixture.lsn += 1;
        let key_count = self.random.random_range(1..self.keys.len());
        let keys = self.keys.choose_multiple(&mut self.random, key_count);
        keys.cloned().collect()
    }

    fn put_row(&mut self, key: &[u8], length: usize) {
        let mut row = EditedRow {
            base_version: Some(self.fixture.lsn),
            counter: 0,
            bytes: vec![0; length],
        };
        self.random.fill(&mut row.bytes[..]);
        self.fixture.write_row(TABLE, key, Some(&encode(&row)));
    }

    fn put_rows(&mut self) {
        // Runs of very different lengths are not merged, so merges leave older runs below them.
        let length = 1 << self.random.random_range(0..12);
        for key in self.begin_commit() {
            self.put_row(&key, length);
        }
    }

    fn patch_rows(&mut self) {
        for key in self.begin_commit() {
            let row = self.fixture.model[&TABLE].get(&key);
            if let Some(base_version) = row.and_then(|(_, row)| decode_row(row).base_version) {
                let counter = self.fixture.lsn;
                let operand = encode(&vec![Edit::Patch {
                    base_version,
                    counter,
                }]);
                self.fixture
                    .write_entry(TABLE, &key, EntryValue::Merge(&operand));
            }
        }
    }

    fn import_operands(&mut self) {
        let (keys, byte) = (self.begin_commit(), self.random.random());
        let operand = encode(&vec![match self.random.random_ratio(1, 3) {
            true => Edit::Append(byte),
            false => Edit::PutIfAbsent(vec![byte]),
        }]);
        self.fixture.import_operand(&keys, &operand);
    }

    fn delete_rows(&mut self) {
        match &self.begin_commit()[..] {
            [from, before, ..] if from < before => self.fixture.delete_range(TABLE, from, before),
            keys => self.fixture.write_row(TABLE, &keys[0], None),
        }
    }

    /// Expires up to an old row, so that most rows survive, and many of their bases do not.
    fn expire_rows(&mut self) {
        let versions = self.fixture.model[&TABLE].values().map(|row| row.0);
        let sample = versions.choose_multiple(&mut self.random, 4);
        if let Some(version) = sample.into_iter().min() {
            let expiry_lsn = version + u64::from(self.random.random_ratio(1, 4));
            self.fixture.expire_rows(TABLE, expiry_lsn);
        }
    }

    fn write_run(&mut self) {
        self.fixture.complete_checkpoint();
    }

    /// Often leaves a merge unfinished.
    fn merge_runs(&mut self) {
        for _ in 0..self.random.random_range(1..6) {
            self.fixture.store.run_compaction().unwrap();
        }
    }

    fn restart(&mut self) {
        self.write_run();
        self.fixture = self
            .fixture
            .recover(self.fixture.file_system.simulate_power_loss());
    }

    fn check_reads(&mut self) {
        self.fixture.publish();
        // The row cache would otherwise hide a wrong lookup in the runs.
        if self.random.random_ratio(1, 8) {
            let cache_bytes = *[0, 1 << 20].choose(&mut self.random).unwrap();
            self.fixture.store.set_cache_bytes(cache_bytes);
        }
        let view = self.fixture.store.get_view();
        check_lookups(&view, TABLE, &self.keys);
        if self.random.random_ratio(1, 4) {
            check_repeated_reads(&view);
            assert_matches_model(&view);
        }
    }
}

#[test]
fn operands_between_expiries_match_model() {
    for seed in 0..get_seed_count(600) {
        println!("seed={seed}");
        let mut history = History::new(seed);
        let steps =
            STEPS.map(|(run_step, weight)| (run_step, history.random.random_range(1..=weight)));
        history.put_rows();
        for _ in 0..100 {
            let (run_step, _) = steps
                .choose_weighted(&mut history.random, |step| step.1)
                .unwrap();
            run_step(&mut history);
            history.check_reads();
        }
    }
}
