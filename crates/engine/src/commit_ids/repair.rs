//! Repairs the hidden tables, whose rows differ between nodes.
//!
//! Each node divides the same records into other rows. So nodes compare one row per record, and a
//! lost record returns as a row of its own.
//!
//! A generation is derived from the records. One that has lost rows gets a **mark**, and is from then
//! on indexed again in memory, also after a restart, until it expires.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use waybill_store::{TableId, TableScanner};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use super::generation::{Generation, GenerationBuilder, RowKey, encode_mark_key};
use super::index::{IDS_PER_SEGMENT, Slots};
use super::record::{self, IdRecord, MAX_ROW_LSN_OFFSET};
use super::writer::MAX_GENERATION_ID_COUNT;
use super::{CommitIds, GENERATION_TABLE, RECORD_TABLE};

/// Returns whether a node restores the lost rows of `table` from its other tables.
pub(crate) fn is_derived_table(table: TableId) -> bool {
    table == GENERATION_TABLE
}

/// Returns whether a peer may have removed rows of `table` that this node still has.
pub(crate) fn has_local_expiry(table: TableId) -> bool {
    table == RECORD_TABLE
}

/// Returns the keys of [`scan_common_rows`] that the stored rows in `lost_ranges` can have held.
pub(crate) fn list_common_ranges(
    table: TableId,
    mut lost_ranges: Vec<Range<Vec<u8>>>,
) -> Vec<Range<Vec<u8>>> {
    lost_ranges.retain(|_| !is_derived_table(table));
    if table == RECORD_TABLE {
        // The last row of a file has records beyond its key.
        let mut next_start = Lsn::MAX.to_be_bytes().to_vec();
        for range in lost_ranges.iter_mut().rev() {
            let end = decode_lsn(&range.end).saturating_add(MAX_ROW_LSN_OFFSET + 1);
            range.end = end.to_be_bytes().to_vec().min(next_start);
            next_start = range.start.clone();
        }
    }
    lost_ranges
}

/// As [`TableScanner::scan_rows`], with the rows of `table` in the form that is equal on all nodes.
pub(crate) fn scan_common_rows(
    scanner: &TableScanner,
    table: TableId,
    keys: Range<&[u8]>,
    mut visit: impl FnMut(&[u8], u64, &[u8]) -> ControlFlow<()>,
) -> Result<(), StorageError> {
    if table != RECORD_TABLE {
        return scanner.scan_rows(keys.start, Some(keys.end), visit);
    }
    let first_key = (decode_lsn(keys.start).saturating_sub(MAX_ROW_LSN_OFFSET)).to_be_bytes();
    let mut row = Vec::new();
    scanner.scan_rows(&first_key, Some(keys.end), |key, _, records| {
        record::decode_row(decode_lsn(key), records).try_for_each(|record| {
            let key = record.lsn.to_be_bytes();
            if !keys.contains(&&key[..]) {
                return ControlFlow::Continue(());
            }
            row.clear();
            record::encode_row(&[record], &mut row);
            visit(&key, record.lsn, &row)
        })
    })
}

/// Returns the LSN with which a key of a hidden table begins.
fn decode_lsn(key: &[u8]) -> Lsn {
    key.first_chunk()
        .map_or(0, |bytes| Lsn::from_be_bytes(*bytes))
}

impl CommitIds {
    /// Makes the generations with keys in `lost_ranges` independent of their rows, and returns the
    /// ascending keys of their marks. `scanner` has the remaining rows.
    pub fn detach_generations(
        &self,
        lost_ranges: &[Range<Vec<u8>>],
        scanner: &TableScanner,
    ) -> Result<Vec<RowKey>, StorageError> {
        let mut first_lsns = BTreeSet::new();
        for range in lost_ranges {
            let lsns = decode_lsn(&range.start)..=decode_lsn(&range.end);
            first_lsns.extend([lsns.start(), lsns.end()]);
            let generations = self.generations.load_full();
            let known_lsns = generations.iter().map(|generation| generation.first_lsn);
            first_lsns.extend(known_lsns.filter(|lsn| lsns.contains(lsn)));
            scanner.scan_rows(&range.start, Some(&range.end), |key, _, _| {
                first_lsns.insert(decode_lsn(key));
                ControlFlow::Continue(())
            })?;
        }
        for &first_lsn in &first_lsns {
            self.update_generation(first_lsn, |generation| generation.has_lost_rows = true);
        }
        for generation in self.generations.load_full().iter() {
            if generation.has_lost_rows && generation.locators.is_none() {
                self.index_again(generation.first_lsn, generation.last_lsn)?;
            }
        }
        Ok(first_lsns.into_iter().map(encode_mark_key).collect())
    }

    /// Indexes the records from `first_lsn` through `last_lsn`, which no stored generation covers. If
    /// some are damaged, lookups fail until they are repaired or have expired.
    pub(super) fn index_gap(&self, first_lsn: Lsn, last_lsn: Lsn) -> Result<(), StorageError> {
        match self.index_again(first_lsn, last_lsn) {
            Err(error) if error.is_corruption() => {
                let unindexed = Generation::without_index(first_lsn, last_lsn, error);
                self.replace_generations(first_lsn, last_lsn, &[unindexed]);
                Ok(())
            }
            result => result,
        }
    }

    /// Indexes one gap whose damage is repaired. Returns whether there was one.
    pub(super) fn index_repaired_gap(&self) -> Result<bool, StorageError> {
        let is_repaired = |error: &StorageError| {
            let mut errors = self.store.list_damage().into_iter();
            !errors.any(|other| other.get_path() == error.get_path())
        };
        let generations = self.generations.load_full();
        let mut generations = generations.iter();
        let gap = generations.find(|gap| gap.damage.as_deref().is_some_and(is_repaired));
        let result = gap.map(|gap| self.index_gap(gap.first_lsn, gap.last_lsn));
        Ok(result.transpose()?.is_some())
    }

    /// Replaces the generations within these LSNs with ones that are never stored.
    fn index_again(&self, first_lsn: Lsn, last_lsn: Lsn) -> Result<(), StorageError> {
        let view = self.store.get_view();
        let expired_lsn = self.get_expiry_lsn().saturating_sub(MAX_ROW_LSN_OFFSET);
        let [lower, upper] = [first_lsn.max(expired_lsn), last_lsn + 1].map(Lsn::to_be_bytes);
        let scan_rows = |visit: &mut dyn FnMut(&[IdRecord])| {
            let mut records = Vec::new();
            view.scan_sequentially(RECORD_TABLE, &lower, Some(&upper), |key, _, row| {
                records.clear();
                records.extend(record::decode_row(decode_lsn(key), row));
                visit(&records);
            })
        };
        let mut remaining_count = 0;
        scan_rows(&mut |records| remaining_count += records.len())?;
        let mut builders: Vec<GenerationBuilder> = Vec::new();
        scan_rows(&mut |records| {
            while !(builders.last_mut()).is_some_and(|builder| builder.insert_row(records)) {
                let id_count = remaining_count.min(MAX_GENERATION_ID_COUNT as usize);
                let slots = Slots::new(id_count / IDS_PER_SEGMENT + 1);
                builders.push(GenerationBuilder::new(records[0].lsn, slots));
            }
            remaining_count -= records.len();
        })?;
        let generations = builders.into_iter().map(|builder| {
            let mut generation = Generation::new(builder.first_lsn, builder.slots);
            (generation.last_lsn, generation.id_count) = (builder.last_lsn, builder.id_count);
            generation
        });
        self.replace_generations(first_lsn, last_lsn, &Vec::from_iter(generations));
        Ok(())
    }

    fn replace_generations(&self, first_lsn: Lsn, last_lsn: Lsn, replacements: &[Generation]) {
        self.update_generations(|generations| {
            let start = generations.partition_point(|other| other.first_lsn < first_lsn);
            let end = generations.partition_point(|other| other.first_lsn <= last_lsn);
            generations.splice(start..end.max(start), replacements.iter().cloned());
        });
    }
}
