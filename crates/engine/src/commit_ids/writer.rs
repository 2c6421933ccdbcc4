//! Adds the ids that replay meets to the log of records and to the index.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use waybill_store::{EntryValue, KeyPrefix, RowWrite, Store, StoreWriter, TableId, TableOptions};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use super::conflict_lsns::ConflictLsns;
use super::generation::{Generation, GenerationBuilder};
use super::index::{IDS_PER_SEGMENT, Slots};
use super::record::{self, IdRecord, MAX_ROW_LSN_OFFSET};
use super::{
    CommitIds, GENERATION_TABLE, ID_TABLE, IdKey, NextSlots, RECORD_TABLE, RETURN_TABLE,
    get_conflict_key,
};
use crate::Catalog;

/// A lookup probes each generation, so a new one holds this many times the unexpired ids.
const GROWTH_FACTOR: u64 = 3;
/// A restart indexes the records of up to one generation again.
pub const MAX_GENERATION_ID_COUNT: u64 = 16 << 20;
/// The largest generation takes this fraction of the budget. Two are in memory, and each further
/// one costs a lookup about 60 ns and 0.07% of false matches.
const GENERATION_BUDGET_DIVISOR: u64 = 10;
/// The smallest generation has this fraction of the size of the largest.
const MIN_GENERATION_DIVISOR: usize = 256;
/// A full generation gets one row stored for this many new ids. That spreads its writes over the
/// first eighth of the next one.
const IDS_PER_STORED_ROW: usize = IDS_PER_SEGMENT / 2 / 8;
/// A generation also ends by its range of LSNs, and then too few ids may follow to store it. Each write
/// adds up to this many rows while several are full, which is more than the smallest generation has.
const MAX_OVERDUE_ROW_COUNT: usize = 1024;

/// The only writer of the ids.
pub(crate) struct CommitIdWriter {
    shared: Arc<CommitIds>,
    unwritten_records: Vec<IdRecord>,
    open_generation: Option<GenerationBuilder>,
    /// The full generations with unwritten rows, oldest first.
    full_generations: VecDeque<GenerationBuilder>,
    unwritten_values: RowBuffer,
    has_tables: bool,
    has_return_table: bool,
    /// No id in the table of format version 1 has a higher LSN. `None` without that table.
    version_1_lsn: Option<Lsn>,
}

impl CommitIdWriter {
    /// Continues from the checkpoint of `store`, at which the ids below `expiry_lsn` had expired.
    pub fn open(
        store: &Arc<Store<Catalog>>,
        store_directory: &Path,
        expiry_lsn: Lsn,
        budget_bytes: u64,
    ) -> Result<Self, StorageError> {
        let view = store.get_view();
        let (generations, is_damaged) = Generation::list_stored(&view, store_directory)?;
        let (mut gaps, mut unindexed_lsn) = (Vec::new(), 0);
        for generation in &generations {
            gaps.push(unindexed_lsn..generation.first_lsn);
            unindexed_lsn = generation.last_lsn + 1;
        }
        // New rows must not mix with those of a generation that the damage hides.
        if is_damaged && generations.is_empty() {
            unindexed_lsn = view.get_lsn() + 1;
            gaps.push(0..unindexed_lsn);
        }
        let shared = CommitIds {
            store: store.clone(),
            generations: Arc::new(generations).into(),
            expiry_lsn: 0.into(),
            conflict_lsns: ConflictLsns::new(view.get_lsn() + 1, budget_bytes),
            budget_bytes,
            peak_segment_count: 0.into(),
            next_slots: NextSlots::NotRequested.into(),
        };
        shared.set_expiry_lsn(expiry_lsn);
        let mut writer = Self {
            shared: Arc::new(shared),
            unwritten_records: Vec::new(),
            open_generation: None,
            full_generations: VecDeque::new(),
            unwritten_values: RowBuffer::default(),
            has_return_table: view.has_table(RETURN_TABLE),
            has_tables: view.has_table(RECORD_TABLE),
            version_1_lsn: view.has_table(ID_TABLE).then_some(view.get_lsn()),
        };
        let first_lsn = unindexed_lsn.max(expiry_lsn.saturating_sub(MAX_ROW_LSN_OFFSET));
        let mut records = Vec::new();
        let result = view.scan_sequentially(
            RECORD_TABLE,
            &first_lsn.to_be_bytes(),
            None,
            |key, _, row| {
                if let Some(&key) = key.as_array() {
                    records.clear();
                    records.extend(record::decode_row(Lsn::from_be_bytes(key), row));
                    writer.index_row(&records);
                }
            },
        );
        match result {
            Err(error) if error.is_corruption() => {
                (writer.open_generation, writer.full_generations) = Default::default();
                gaps.push(unindexed_lsn..view.get_lsn() + 1);
            }
            result => result?,
        }
        for gap in gaps.into_iter().filter(|gap| !gap.is_empty()) {
            writer.shared.index_gap(gap.start, gap.end - 1)?;
        }
        Ok(writer)
    }

    pub fn get_shared(&self) -> &Arc<CommitIds> {
        &self.shared
    }

    /// Remembers the id of the commit at `lsn`, from the next [`Self::write_to`] on.
    #[inline]
    pub fn add_id(&mut self, key: IdKey, fingerprint: [u8; 8], lsn: Lsn) {
        self.unwritten_records.push(IdRecord {
            key,
            fingerprint,
            lsn,
        });
    }

    /// Remembers the returned `values` of the commit at `lsn` for as long as its id.
    pub fn add_returned_values(&mut self, values: &[u8], lsn: Lsn) {
        self.unwritten_values.add_row(RETURN_TABLE, lsn, |output| {
            output.extend_from_slice(values);
            lsn.to_be_bytes()
        });
    }

    /// As [`Self::add_id`], for the conflict of the operation at `operation_index`.
    pub fn add_conflict(
        &mut self,
        id_key: &IdKey,
        fingerprint: &[u8; 8],
        operation_index: u64,
        lsn: Lsn,
    ) {
        let key = get_conflict_key(id_key, fingerprint);
        self.shared.conflict_lsns.record_conflict(&key, lsn);
        self.unwritten_records.push(IdRecord {
            key,
            fingerprint: operation_index.to_le_bytes(),
            lsn,
        });
    }

    /// Writes the added ids as a part of the commit at `commit_lsn`, the last that `writer` has got.
    pub fn write_to(&mut self, writer: &mut StoreWriter<Catalog>, commit_lsn: Lsn) {
        if self.unwritten_records.is_empty() {
            return;
        }
        self.update_tables(writer);
        let mut records = mem::take(&mut self.unwritten_records);
        let mut rows = mem::take(&mut self.unwritten_values);
        for row in record::split_into_rows(&records) {
            self.index_row(row);
            rows.add_row(RECORD_TABLE, row[row.len() - 1].lsn, |output| {
                record::encode_row(row, output);
                row[0].lsn.to_be_bytes()
            });
        }
        for _ in 0..records.len().div_ceil(IDS_PER_STORED_ROW) {
            self.store_generation_row(&mut rows, commit_lsn);
        }
        for _ in 0..MAX_OVERDUE_ROW_COUNT {
            if self.full_generations.len() <= 1 {
                break;
            }
            self.store_generation_row(&mut rows, commit_lsn);
        }
        rows.write_to(writer, commit_lsn);
        records.clear();
        self.unwritten_records = records;
    }

    fn update_tables(&mut self, writer: &mut StoreWriter<Catalog>) {
        let options = TableOptions {
            key_prefix: KeyPrefix::None,
            expires: true,
        };
        if !self.unwritten_values.rows.is_empty() && !mem::replace(&mut self.has_return_table, true)
        {
            writer.create_table(RETURN_TABLE, options);
        }
        if !mem::replace(&mut self.has_tables, true) {
            writer.create_table(GENERATION_TABLE, options);
            writer.create_table(RECORD_TABLE, options);
        }
        let is_expired = |lsn: &mut Lsn| *lsn < self.shared.get_expiry_lsn();
        if self.version_1_lsn.take_if(is_expired).is_some() {
            writer.drop_table(ID_TABLE);
        }
    }

    fn index_row(&mut self, records: &[IdRecord]) {
        let Some(open) = &mut self.open_generation else {
            self.begin_generation(records[0].lsn);
            return self.index_row(records);
        };
        let initial_load = open.get_load();
        if !open.insert_row(records) {
            self.begin_generation(records[0].lsn);
            return self.index_row(records);
        }
        if initial_load < 0.5 && open.get_load() >= 0.5 {
            let segment_count = self.choose_segment_count();
            (self.shared.peak_segment_count).fetch_max(segment_count, SeqCst);
            *self.shared.next_slots.lock() = NextSlots::Requested { segment_count };
        }
    }

    fn begin_generation(&mut self, first_lsn: Lsn) {
        let next_slots = mem::take(&mut *self.shared.next_slots.lock());
        let slots = match next_slots {
            NextSlots::Ready(slots) => slots,
            _ => Slots::new(self.choose_segment_count()),
        };
        (self.shared.peak_segment_count).store(slots.get_segment_count(), SeqCst);
        let generation = Generation::new(first_lsn, slots.clone());
        (self.shared).update_generations(|generations| generations.push(generation.clone()));
        let open = GenerationBuilder::new(first_lsn, slots);
        if let Some(full) = self.open_generation.replace(open) {
            self.shared.update_generation(full.first_lsn, |generation| {
                (generation.last_lsn, generation.id_count) = (full.last_lsn, full.id_count);
            });
            self.full_generations.push_back(full);
        }
    }

    /// Returns the size of the next generation.
    fn choose_segment_count(&self) -> usize {
        let expiry_lsn = self.shared.get_expiry_lsn();
        // Assumes that the ids are evenly distributed over the LSNs.
        let count_unexpired = |first_lsn: Lsn, last_lsn: Lsn, id_count: u64| {
            let lsn_count = last_lsn.saturating_sub(first_lsn.max(expiry_lsn));
            id_count as f64 * lsn_count as f64 / (last_lsn - first_lsn).max(1) as f64
        };
        let generations = self.shared.generations.load();
        let full_counts = (generations.iter())
            .map(|full| count_unexpired(full.first_lsn, full.last_lsn, full.id_count));
        let open_count = (self.open_generation.iter()).map(|open| {
            count_unexpired(open.first_lsn, open.last_lsn, open.id_count) / open.get_load().max(0.5)
        });
        let id_count = GROWTH_FACTOR * full_counts.chain(open_count).sum::<f64>() as u64;
        let budget_bytes = self.shared.budget_bytes / GENERATION_BUDGET_DIVISOR;
        let max_count = (budget_bytes / Slots::get_size_bytes(1))
            .clamp(1, MAX_GENERATION_ID_COUNT / IDS_PER_SEGMENT as u64)
            as usize;
        (id_count as usize / IDS_PER_SEGMENT)
            .clamp(max_count.div_ceil(MIN_GENERATION_DIVISOR), max_count)
    }

    fn store_generation_row(&mut self, rows: &mut RowBuffer, commit_lsn: Lsn) {
        let Some(full) = self.full_generations.front_mut() else {
            return;
        };
        rows.add_row(GENERATION_TABLE, full.last_lsn, |output| {
            full.encode_next_row(output)
        });
        if let Some(stored) = self.full_generations.pop_front_if(|full| full.is_encoded()) {
            self.shared
                .update_generation(stored.first_lsn, |generation| {
                    generation.stored_lsn = commit_lsn;
                });
        }
    }
}

/// Owns the bytes of the rows of one write.
#[derive(Default)]
struct RowBuffer {
    bytes: Vec<u8>,
    /// The table, the version, and the ranges of the key and the value.
    rows: Vec<(TableId, Lsn, Range<usize>, Range<usize>)>,
}

impl RowBuffer {
    /// `encode` appends the value and returns the key.
    fn add_row<const KEY_BYTES: usize>(
        &mut self,
        table: TableId,
        version: Lsn,
        encode: impl FnOnce(&mut Vec<u8>) -> [u8; KEY_BYTES],
    ) {
        let value_start = self.bytes.len();
        let key = encode(&mut self.bytes);
        let key_start = self.bytes.len();
        self.bytes.extend(key);
        (self.rows).push((
            table,
            version,
            key_start..self.bytes.len(),
            value_start..key_start,
        ));
    }

    fn write_to(self, writer: &mut StoreWriter<Catalog>, commit_lsn: Lsn) {
        for (table, version, key, value) in self.rows {
            writer.add_row(RowWrite {
                table,
                key: &self.bytes[key],
                value: EntryValue::Put(&self.bytes[value]),
                version,
                commit_lsn,
            });
        }
    }
}
