//! Replaces damaged files while the store is in use.
//!
//! 1. [`Store::salvage_damaged_files`] copies the intact entries to new files, and returns the key
//!    ranges in which entries are lost.
//! 2. [`StoreWriter::add_boundary`] puts an empty run above the layers of the table. Compaction leaves
//!    it and all older runs alone, so those keep the state at that moment.
//! 3. [`Store::begin_repair`] substitutes the new files in a private copy of those runs. The caller
//!    compares its rows with the true ones, and adds a **correction** for each difference.
//! 4. [`Repair::install`] writes one manifest with the new files, and with the corrections in place of
//!    the boundary. No row changes, so that manifest is exact at its LSN, as is the previous one.
//!
//! `journal/online-repair.md` has the alternatives.

pub(crate) mod damage;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use waybill_entry::{EntryValue, MergeOperator};
use waybill_sstable::Losses;

use crate::layer::Layer;
use crate::manifest::RunRecord;
use crate::read::layer_iterator::IteratorEntry;
use crate::run::Run;
use crate::run::builder::RunBuilder;
use crate::run::directory::{TableFile, format_file_name};
use crate::state::DurableTable;
use crate::{KeyPrefix, Result, SequenceNumber, Store, TableId, TableScanner};

/// The intact part of one damaged file.
pub(crate) struct SalvagedFile {
    number: u64,
    /// Its files, or its file of range tombstones, replace the damaged one.
    replacement: Arc<Run>,
    losses: Losses,
}

/// The intact parts of some damaged files of one table. No other file that is known to be damaged has
/// keys in their lost ranges.
#[derive(Clone)]
pub struct Salvage {
    /// The table of the files.
    pub table: TableId,
    files: Vec<Arc<SalvagedFile>>,
}

impl Salvage {
    /// Returns the disjoint, ascending key ranges in which the files have lost entries.
    pub fn list_lost_ranges(&self) -> Vec<Range<Vec<u8>>> {
        let ranges = self.files.iter().flat_map(|file| &file.losses.key_ranges);
        let mut ranges = Vec::from_iter(ranges.cloned());
        ranges.sort_by(|left, right| left.start.cmp(&right.start));
        ranges.dedup_by(|next, previous| {
            let overlaps = next.start <= previous.end;
            if overlaps && next.end > previous.end {
                previous.end = std::mem::take(&mut next.end);
            }
            overlaps
        });
        ranges
    }

    /// Returns the name of each file, with the offset and the bytes of its damaged parts.
    pub fn iter_files(&self) -> impl Iterator<Item = (String, &[(u64, Vec<u8>)])> {
        (self.files.iter()).map(|file| (format_file_name(file.number), &*file.losses.damaged_parts))
    }
}

/// Keeps the layers that a table had at one moment apart from later ones, until it is dropped.
pub struct Boundary {
    pub(crate) run: Arc<Run>,
    /// The table's expiry LSN at that moment.
    pub(crate) expiry_lsn: u64,
    pub(crate) may_have_job: Arc<AtomicBool>,
}

impl Drop for Boundary {
    fn drop(&mut self) {
        self.run.is_boundary.store(false, SeqCst);
        self.may_have_job.store(true, SeqCst);
    }
}

/// The runs below a [`Boundary`] without their damage, and the corrections of their rows.
pub struct Repair<S> {
    store: Arc<Store<S>>,
    salvage: Salvage,
    boundary: Arc<Boundary>,
    key_prefix: KeyPrefix,
    /// Newest first.
    runs: Vec<Arc<Run>>,
    /// The corrections that are written, if any.
    corrections: Option<Arc<Run>>,
    unwritten_corrections: Vec<(Vec<u8>, u64, Option<Vec<u8>>)>,
    unwritten_bytes: usize,
}

impl<S> Store<S> {
    /// Salvages the damaged file of the durable checkpoint with the fewest attempts so far, and those
    /// that its repair has to read. Returns `None` if that checkpoint has no damaged file.
    pub fn salvage_damaged_files(&self) -> Result<Option<Salvage>> {
        let (checkpoint, registry) = (self.get_checkpoint(), &self.directory.damage);
        let mut damaged_files = Vec::new();
        for number in registry.list_numbers() {
            let location = checkpoint.tables.iter().find_map(|(&id, table)| {
                table.runs.iter().find_map(|run| {
                    let file = run.iter_files().find(|file| file.record.number == number)?;
                    Some((id, table, run, file))
                })
            });
            match location {
                Some(location) => damaged_files.push(location),
                None => registry.end_repair(number, false),
            }
        }
        let Some(&(table, ..)) = damaged_files.first() else {
            return Ok(None);
        };
        damaged_files.retain(|location| location.0 == table);
        let mut salvage = Salvage {
            table,
            files: Vec::new(),
        };
        let mut next_index = Some(0);
        while let Some(index) = next_index {
            let (_, table, run, file) = damaged_files.remove(index);
            let salvaged = match registry.begin_attempt(file.record.number) {
                Some(salvaged) => salvaged,
                None => Arc::new(self.salvage_file(table, run, file)?),
            };
            registry.keep_salvage(&salvaged);
            salvage.files.push(salvaged);
            let ranges = salvage.list_lost_ranges();
            // The rows of a table that expires are packed, so a comparison reads adjacent ones too.
            next_index = damaged_files.iter().position(|(.., file)| {
                table.options.expires
                    || (ranges.iter()).any(|range| {
                        *range.start <= *file.get_last_key() && *file.get_first_key() < *range.end
                    })
            });
        }
        Ok(Some(salvage))
    }

    fn salvage_file(
        &self,
        table: &DurableTable,
        run: &Arc<Run>,
        file: &Arc<TableFile>,
    ) -> Result<SalvagedFile> {
        let key_prefix = table.options.key_prefix;
        let mut builder = RunBuilder::new(&self.directory, key_prefix, u64::MAX, file.get_length());
        builder.inherit_symbols([run]);
        let (losses, range_tombstones) = if has_range_tombstones_in(run, file.record.number) {
            let losses = Losses {
                key_ranges: Vec::new(),
                ..file.sstable.salvage(|_, _, _| Ok(()))?
            };
            (losses, Some(&run.range_tombstones))
        } else {
            let add_entry = |key: &[u8], version, value: EntryValue<&[u8]>| {
                let entry = IteratorEntry {
                    key,
                    version,
                    value,
                };
                builder.add_entry(entry, None)
            };
            (file.sstable.salvage(add_entry)?, None)
        };
        Ok(SalvagedFile {
            number: file.record.number,
            replacement: builder.finish(range_tombstones, 0)?.0,
            losses,
        })
    }

    /// Returns `None` until a durable checkpoint has `boundary`, and no merge works below it. That
    /// never happens if the table is dropped.
    pub fn begin_repair(
        self: &Arc<Self>,
        salvage: &Salvage,
        boundary: &Arc<Boundary>,
    ) -> Option<Repair<S>> {
        let table = self.get_idle_runs_below(salvage.table, &boundary.run)?;
        let mut runs = table.runs;
        for file in &salvage.files {
            substitute_file(&mut runs, file);
        }
        Some(Repair {
            store: self.clone(),
            salvage: salvage.clone(),
            boundary: boundary.clone(),
            key_prefix: table.options.key_prefix,
            runs,
            corrections: None,
            unwritten_corrections: Vec::new(),
            unwritten_bytes: 0,
        })
    }
}

fn has_range_tombstones_in(run: &Run, number: u64) -> bool {
    (run.range_tombstone_file.as_ref()).is_some_and(|file| file.record.number == number)
}

/// Does nothing if a range delete or an expiry has removed the damaged file meanwhile.
fn substitute_file(runs: &mut [Arc<Run>], salvaged: &SalvagedFile) {
    let is_damaged = |file: &Arc<TableFile>| file.record.number == salvaged.number;
    let Some(run_index) = (runs.iter()).position(|run| run.iter_files().any(is_damaged)) else {
        return;
    };
    // A lookup skips the runs that are newer than the base of its operand. If that base is lost,
    // it must still fold the same entries as the scan that has compared the row.
    let max_min_version = runs[run_index].record.min_version;
    for (index, run) in runs.iter_mut().enumerate().skip(run_index) {
        let (mut files, mut tombstone_file) = (run.files.clone(), run.range_tombstone_file.clone());
        if index > run_index && run.record.min_version <= max_min_version {
            continue;
        } else if let Some(file_index) = files.iter().position(is_damaged) {
            files.splice(file_index..=file_index, salvaged.replacement.files.clone());
        } else if has_range_tombstones_in(run, salvaged.number) {
            tombstone_file.clone_from(&salvaged.replacement.range_tombstone_file);
        }
        let record = RunRecord {
            min_version: max_min_version,
            ..RunRecord::clone(&run.record)
        };
        *run = Run::new(record, files, tombstone_file, run.range_tombstones.clone());
    }
}

impl<S> Repair<S> {
    /// Returns the rows at the boundary without the corrections. They can be wrong in the lost ranges.
    pub fn get_scanner(&self) -> TableScanner {
        self.get_scanner_with_operator(self.store.operator)
    }

    /// As [`Self::get_scanner`], but `operator` folds the operands.
    pub fn get_scanner_with_operator(&self, operator: &'static dyn MergeOperator) -> TableScanner {
        TableScanner {
            layers: self.runs.iter().cloned().map(Layer::Run).collect(),
            sequence: SequenceNumber::MAX,
            expiry_lsn: self.boundary.expiry_lsn,
            operator,
            damage: self.store.directory.damage.clone(),
        }
    }

    /// States that at the boundary, `key` had `row`, or none. The keys must ascend.
    pub fn add_correction(&mut self, key: &[u8], version: u64, row: Option<&[u8]>) -> Result<()> {
        self.unwritten_bytes += key.len() + row.map_or(0, <[u8]>::len) + 64;
        (self.unwritten_corrections).push((key.to_vec(), version, row.map(<[u8]>::to_vec)));
        if self.unwritten_bytes as u64 >= self.store.options.file_bytes / 8 {
            self.write_corrections()?;
        }
        Ok(())
    }

    /// Appends a file to the corrections. Their `min_version` is 0, so that no lookup skips them.
    fn write_corrections(&mut self) -> Result<()> {
        let Some(first_version) = (self.unwritten_corrections.iter().map(|item| item.1)).min()
        else {
            return Ok(());
        };
        let (directory, expected_bytes) = (&self.store.directory, self.unwritten_bytes as u64);
        let mut builder = RunBuilder::new(directory, self.key_prefix, u64::MAX, expected_bytes);
        match &self.corrections {
            Some(run) => builder.resume(run),
            None => builder.set_expiry_lsns(0, first_version),
        }
        for (key, version, row) in &self.unwritten_corrections {
            let (version, value) = (*version, row.as_deref().into());
            let entry = IteratorEntry {
                key,
                version,
                value,
            };
            builder.add_entry(entry, None)?;
        }
        self.corrections = Some(builder.finish([], 0)?.0);
        (self.unwritten_corrections, self.unwritten_bytes) = (Vec::new(), 0);
        Ok(())
    }

    /// Durably replaces the damaged files. All differences in the lost ranges must be corrected.
    pub fn install(mut self) -> Result<()> {
        self.write_corrections()?;
        let (store, id) = (&self.store, self.salvage.table);
        let mut lock = store.manifest_lock.lock();
        let previous = store.get_checkpoint();
        let mut tables = previous.tables.clone();
        if let Some(table) = tables.get_mut(&id) {
            let index = (table.runs.iter()).position(|run| Arc::ptr_eq(run, &self.boundary.run));
            table
                .runs
                .truncate(index.expect("compaction keeps a boundary"));
            let runs = self.corrections.into_iter().chain(self.runs);
            (table.runs).extend(runs.filter(|run| run.is_merging() || !run.is_empty()));
            let metadata = previous.metadata.clone();
            let durable = store.write_manifest(&mut lock, previous.lsn, metadata, tables)?;
            store.update_view(None, |state| {
                state.durable = durable;
                state.refresh_table(id);
            });
        }
        drop(lock);
        for file in &self.salvage.files {
            store.directory.damage.end_repair(file.number, true);
        }
        store.resume_stopped_merges();
        store.reschedule_compaction();
        Ok(())
    }
}
