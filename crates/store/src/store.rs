//! The part of a store that threads share: opening, views, checkpoints and statistics.
//!
//! Lock order: `manifest_lock`, the scheduler, `state`, then a layer slot. The writer takes only the
//! last two, and nobody performs I/O while holding them.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::{ArcSwap, Guard};
use parking_lot::Mutex;
use waybill_entry::MergeOperator;
use waybill_sstable::BlockCache;
use waybill_vfs::{Advice, IoContext, OpenMode, SharedFileSystem, StorageError, open_durable_file};

use crate::checkpoint::{install_checkpoint, read_checkpoint, stage_manifest};
use crate::compaction::Compactor;
use crate::layer::Layer;
use crate::manifest::delta::{BASE_NAME, ManifestBase};
use crate::manifest::{MANIFEST_NAME, RunRecord};
use crate::read::tombstone_spans::SpanQueue;
use crate::read::view::TableView;
use crate::repair::damage::parse_marker_name;
use crate::row_cache::{RowCache, RowCacheStatistics};
use crate::run::Run;
use crate::run::directory::{Directory, parse_file_name};
use crate::scrub::ScrubPass;
use crate::state::{DurableTable, DurableTables, State};
use crate::warm_up::ColdFiles;
use crate::write::flush::{FlushQueue, QueuedBytes};
use crate::write::staging::StagingContext;
use crate::{Checkpoint, Result, SequenceNumber, StoreOptions, StoreWriter, TableId, View};

/// Blocks get this fraction of the caches, for range scans and the filters that are not pinned. They
/// do not borrow what rows leave, because the heap would keep most of it afterwards.
const BLOCK_SHARE_DIVISOR: u64 = 16;
/// The range tombstones of all tables may take this multiple of the memory at which their merge is due.
const RANGE_TOMBSTONE_LIMIT_FACTOR: u64 = 4;

/// The memory of the row cache and the block cache, without the pinned indexes and filters.
#[derive(Clone, Copy, Debug)]
pub struct CacheUsage {
    /// The memory that they hold.
    pub used_bytes: u64,
    /// The limit on `used_bytes`.
    pub capacity_bytes: u64,
}

/// Counters since the store was opened, and its current shape.
#[derive(Clone, Debug, Default)]
pub struct StoreStatistics {
    /// The memory of all memtables, including staged ones and those that only old views hold.
    pub memtable_bytes: u64,
    /// The memory of the memtables that wait for a flush.
    pub flush_queue_bytes: u64,
    /// The bytes that flushes have written.
    pub flushed_bytes: u64,
    /// The bytes that compactions have written.
    pub compacted_bytes: u64,
    /// The total length of the files of the current view.
    pub file_bytes: u64,
    /// The memory of the pinned indexes and filters.
    pub pinned_bytes: u64,
    /// The length of the indexes and filters of all files, if too little memory may be pinned for them.
    pub unpinnable_index_bytes: Option<u64>,
    /// The size and the counters of the row cache.
    pub row_cache: RowCacheStatistics,
    /// The tables of the current view, sorted by id.
    pub tables: Vec<TableStatistics>,
}

/// The shape of one table.
#[derive(Clone, Debug, Default)]
pub struct TableStatistics {
    /// The id of the table.
    pub table: TableId,
    /// The number of layers that are memtables.
    pub memtable_count: usize,
    /// The number of layers that are runs.
    pub run_count: usize,
    /// The number of files in those runs.
    pub file_count: usize,
    /// The total length of those files.
    pub file_bytes: u64,
    /// The keys of all layers. A key counts once in each layer that has it, also as a tombstone.
    pub entry_count: u64,
}

/// Serializes the writers of the manifest.
#[derive(Default)]
pub(crate) struct ManifestLock {
    /// Checkpoints whose manifest may be on disk although its write failed. They keep their files
    /// until a later write succeeds.
    uncertain_checkpoints: Vec<Arc<Checkpoint>>,
    /// The base that this process has written, if the next manifest may be a delta of it.
    base: Option<ManifestBase>,
    /// Whether the manifest on disk may be a delta.
    needs_base: bool,
}

/// An open store. `S` is the caller's schema, which is published together with each LSN.
pub struct Store<S> {
    pub(crate) options: StoreOptions,
    pub(crate) operator: &'static dyn MergeOperator,
    pub(crate) directory: Directory,
    /// Replaced only while `state` is locked.
    view: ArcSwap<View<S>>,
    pub(crate) state: Mutex<State>,
    pub(crate) manifest_lock: Mutex<ManifestLock>,
    pub(crate) flush_queue: FlushQueue,
    pub(crate) stagings: StagingContext,
    pub(crate) compactor: Compactor,
    pub(crate) cold_files: ColdFiles,
    pub(crate) span_queue: Arc<SpanQueue>,
    pub(crate) row_cache: Arc<RowCache>,
    cache_capacity_bytes: AtomicU64,
    /// Replaces `options.checkpoint_bytes`.
    checkpoint_bytes: AtomicU64,
    /// The memory of the published writes that no checkpoint has sealed.
    pub(crate) unsealed_bytes: AtomicU64,
    scrub_pass: Mutex<ScrubPass>,
}

impl<S> Store<S> {
    /// Opens the files of `checkpoint`, which must be the one in `directory`. Changes no file.
    pub fn open(
        file_system: &SharedFileSystem,
        directory: &Path,
        checkpoint: Checkpoint,
        schema: Arc<S>,
        operator: &'static dyn MergeOperator,
        options: StoreOptions,
    ) -> Result<(Arc<Self>, StoreWriter<S>)> {
        let cache_bytes = options.get_cache_bytes();
        let directory = Directory::new(
            file_system.clone(),
            directory.to_owned(),
            BlockCache::with_limits(
                options.get_max_pinned_bytes(),
                cache_bytes / BLOCK_SHARE_DIVISOR,
                options.descriptor_limit,
            ),
            checkpoint.manifest.next_number,
        );
        directory.read_footers_ahead(&Vec::from_iter(checkpoint.manifest.iter_files()));
        let known_damage = directory.damage.read_markers(&**file_system)?;
        let mut tables = DurableTables::new();
        for (&id, table) in &checkpoint.manifest.tables {
            let validator = options.value_validators.get(&id);
            let open_run =
                |record: &Arc<RunRecord>| Run::open(&directory, record, validator, &known_damage);
            let runs = table.runs.iter().map(open_run).collect::<Result<_>>()?;
            let table = DurableTable {
                options: table.options,
                expiry_lsn: table.expiry_lsn,
                runs,
            };
            tables.insert(id, table);
        }
        let manifest_lock = ManifestLock {
            needs_base: checkpoint.is_from_delta,
            ..ManifestLock::default()
        };
        let row_cache = RowCache::new(cache_bytes, operator);
        let state = State::new(
            Arc::new(Checkpoint {
                tables,
                ..checkpoint
            }),
            &row_cache,
        );
        let compactor = Compactor::default();
        let cold_files = ColdFiles::new(&state.durable);
        let span_queue = Arc::new(SpanQueue::new(options.min_tombstone_span_length));
        let damage = directory.damage.clone();
        let store = Arc::new(Self {
            checkpoint_bytes: options.checkpoint_bytes.into(),
            options,
            operator,
            directory,
            view: ArcSwap::from_pointee(View {
                lsn: state.durable.lsn,
                sequence: SequenceNumber::ZERO,
                schema,
                tables: state.table_views.clone(),
                damage,
                operator,
                span_queue: span_queue.clone(),
                may_have_merge: compactor.may_have_job.clone(),
            }),
            state: Mutex::new(state),
            manifest_lock: Mutex::new(manifest_lock),
            flush_queue: FlushQueue::default(),
            stagings: StagingContext::default(),
            compactor,
            cold_files,
            span_queue,
            row_cache,
            cache_capacity_bytes: AtomicU64::new(0),
            unsealed_bytes: AtomicU64::new(0),
            scrub_pass: Mutex::default(),
        });
        store.set_cache_bytes(cache_bytes);
        store.reschedule_compaction();
        Ok((store.clone(), StoreWriter::new(store)))
    }

    /// Makes the checkpoint durable and removes the sorted files that it does not list. Call this
    /// once, before the first background step.
    pub fn remove_unreferenced_files(&self) -> Result<()> {
        let (file_system, path) = (&self.directory.file_system, &self.directory.path);
        // After a process kill, the manifest that was read may not be durable, and the previous one
        // may still need these files.
        file_system.sync_directory(path).context("sync", path)?;
        let checkpoint = self.get_checkpoint();
        let files = checkpoint.manifest.iter_files();
        let referenced: BTreeSet<u64> = files.map(|file| file.number).collect();
        for name in file_system.list_directory(path).context("list", path)? {
            let number = parse_file_name(&name).or_else(|| parse_marker_name(&name));
            if number.is_some_and(|number| !referenced.contains(&number)) {
                let path = path.join(name);
                file_system.remove_file(&path).context("remove", &path)?;
            }
        }
        Ok(())
    }

    /// Returns the current view.
    pub fn get_view(&self) -> Arc<View<S>> {
        self.view.load_full()
    }

    /// Returns the current view without writing to a shared reference count. For short use.
    pub fn load_view(&self) -> Guard<Arc<View<S>>> {
        self.view.load()
    }

    /// Returns the newest durable checkpoint. Its files stay on disk while it is held.
    pub fn get_checkpoint(&self) -> Arc<Checkpoint> {
        self.state.lock().durable.clone()
    }

    /// Returns how far the background steps are behind: 0 if they keep up, and 1 or more if the
    /// writer must wait for them. In that case they have work that lowers the value.
    pub fn get_pressure(&self) -> f64 {
        let QueuedBytes { total, staged } = self.flush_queue.get_queued_bytes();
        let checkpoint_bytes = self.get_checkpoint_bytes();
        // With the open memtables counted, the pressure follows the writes and a seal does not
        // change it. Their part is capped, because no background step can lower it.
        let unsealed_bytes = self.unsealed_bytes.load(Ordering::Relaxed);
        let unflushed_bytes = total + unsealed_bytes.min(checkpoint_bytes);
        let (low, high) = self.options.get_unflushed_limits(checkpoint_bytes, staged);
        let flush_pressure = unflushed_bytes.saturating_sub(low) as f64 / (high - low) as f64;
        flush_pressure.max(self.get_merge_pressure())
    }

    /// Returns whether table `id` must get no more range deletes until a merge, which is then due, has
    /// freed the memory of its range tombstones.
    pub fn has_excess_range_tombstones(&self, id: TableId) -> bool {
        let view = self.load_view();
        let sum_memory_bytes = |table: &TableView| -> u64 {
            let runs = table.layers.iter().filter_map(Layer::as_run);
            runs.map(|run| run.range_tombstones.get_memory_bytes())
                .sum()
        };
        let limit_bytes = RANGE_TOMBSTONE_LIMIT_FACTOR * self.options.get_range_tombstone_bytes();
        let table_bytes = view.find_table(id).map_or(0, sum_memory_bytes);
        table_bytes * view.tables.len() as u64 > limit_bytes
            && view.tables.iter().map(sum_memory_bytes).sum::<u64>() > limit_bytes
    }

    /// Replaces [`StoreOptions::checkpoint_bytes`]. With more, the store writes less and has fewer
    /// runs, but a restart replays more.
    pub fn set_checkpoint_bytes(&self, bytes: u64) {
        self.checkpoint_bytes.store(bytes, Ordering::Relaxed);
    }

    pub(crate) fn get_checkpoint_bytes(&self) -> u64 {
        self.checkpoint_bytes.load(Ordering::Relaxed)
    }

    /// Sets the capacity of the [caches](CacheUsage), and returns the memory of evicted rows to the
    /// page pool. Call this periodically, and not from a latency-critical thread.
    pub fn set_cache_bytes(&self, bytes: u64) {
        let block_bytes = bytes / BLOCK_SHARE_DIVISOR;
        self.cache_capacity_bytes.store(bytes, Ordering::Relaxed);
        self.directory.cache.set_extent_capacity(block_bytes);
        self.row_cache.set_capacity(bytes - block_bytes);
    }

    /// Returns the memory of the pinned indexes and filters.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.directory.cache.get_pinned_bytes()
    }

    /// Returns the size and the capacity of the caches.
    pub fn get_cache_usage(&self) -> CacheUsage {
        let row_bytes = self.row_cache.get_statistics().used_bytes;
        CacheUsage {
            used_bytes: row_bytes + self.directory.cache.get_extent_bytes(),
            capacity_bytes: self.cache_capacity_bytes.load(Ordering::Relaxed),
        }
    }

    /// Makes each later scrub pass begin at the file with `index`, modulo the file count.
    pub fn set_scrub_start_index(&self, index: usize) {
        self.scrub_pass.lock().start_index = index;
    }

    /// Verifies the next file of the durable checkpoint and returns its length. Returns `None` at
    /// the end of a pass; the next call begins another. After an error, it continues with the next
    /// file. A pass without an error resumes the merges that corruption has stopped.
    pub fn run_scrub(&self) -> Result<Option<u64>> {
        let file = self
            .scrub_pass
            .lock()
            .take_next_file(&self.get_checkpoint());
        let Some(file) = file else {
            let has_failure = std::mem::take(&mut self.scrub_pass.lock().has_failure);
            if !has_failure {
                self.resume_stopped_merges();
            }
            return Ok(None);
        };
        let result = file.sstable.scrub();
        self.scrub_pass.lock().has_failure |= result.is_err();
        result.map(|()| Some(file.get_length()))
    }

    /// Verifies the manifest on the device, and writes it again if it is damaged. Returns whether it
    /// was intact.
    pub fn scrub_manifest(&self) -> Result<bool> {
        let (file_system, directory) = (&self.directory.file_system, &self.directory.path);
        let path = directory.join(MANIFEST_NAME);
        let file = open_durable_file(&**file_system, &path, OpenMode::Read)?;
        file.advise(Advice::DontNeed, 0, 0).context("read", &path)?;
        // A holder of the lock is replacing the manifest.
        let Some(mut lock) = self.manifest_lock.try_lock() else {
            return Ok(true);
        };
        let checkpoint = self.get_checkpoint();
        match read_checkpoint(file_system, directory) {
            Ok(stored) if stored.encode() == checkpoint.encode() => Ok(true),
            Err(error) if !error.is_corruption() => Err(error),
            _ => self.rewrite_manifest(&mut lock).map(|()| false),
        }
    }

    /// Writes the durable checkpoint as a whole manifest, and forgets the base, which may be damaged.
    pub(crate) fn rewrite_manifest(&self, lock: &mut ManifestLock) -> Result<()> {
        let directory = &self.directory;
        lock.base = None;
        install_checkpoint(
            &directory.file_system,
            &directory.path,
            &self.get_checkpoint(),
        )?;
        lock.needs_base = false;
        Ok(())
    }

    /// Fails as corruption if a file of the durable checkpoint was deleted. Reads would not notice,
    /// because they keep their files open. A manifest whose base was deleted is written again.
    pub fn verify_files_exist(&self) -> Result<()> {
        let (file_system, path) = (&self.directory.file_system, &self.directory.path);
        let create_error = |path: &Path| StorageError::corrupt(path, 0, "the file is missing");
        // A listing can miss the manifest while it is being replaced.
        let manifest_path = path.join(MANIFEST_NAME);
        if !file_system
            .exists(&manifest_path)
            .context("access", &manifest_path)?
        {
            return Err(create_error(&manifest_path));
        }
        let base_path = path.join(BASE_NAME);
        if let Some(mut lock) = self.manifest_lock.try_lock()
            && (lock.needs_base || lock.base.is_some())
            && !(file_system.exists(&base_path)).context("access", &base_path)?
        {
            self.rewrite_manifest(&mut lock)?;
        }
        let checkpoint = self.get_checkpoint();
        let names = file_system.list_directory(path).context("list", path)?;
        let numbers: BTreeSet<u64> = names
            .iter()
            .filter_map(|name| parse_file_name(name))
            .collect();
        let mut files = checkpoint.manifest.iter_files();
        match files.find(|file| !numbers.contains(&file.number)) {
            Some(file) => Err(create_error(&self.directory.get_file_path(file.number))),
            None => Ok(()),
        }
    }

    /// Returns the total length of the files of the durable checkpoint.
    pub fn get_file_bytes(&self) -> u64 {
        let checkpoint = self.get_checkpoint();
        let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
        runs.map(|run| run.totals.length).sum()
    }

    /// Returns the counters and the shape of the current view.
    pub fn get_statistics(&self) -> StoreStatistics {
        let (mut tables, mut index_bytes) = (Vec::new(), 0);
        for table in self.get_view().tables.iter() {
            let mut statistics = TableStatistics {
                table: table.id,
                ..TableStatistics::default()
            };
            for layer in table.layers.iter() {
                match layer {
                    Layer::Memory(memtable, _) => {
                        statistics.memtable_count += 1;
                        statistics.entry_count += memtable.get_published_key_count();
                    }
                    Layer::Run(run) => {
                        statistics.run_count += 1;
                        statistics.file_count += run.iter_files().count();
                        statistics.file_bytes += run.totals.length;
                        statistics.entry_count += run.totals.entry_count;
                        index_bytes += run.totals.index_bytes;
                    }
                }
            }
            tables.push(statistics);
        }
        StoreStatistics {
            memtable_bytes: self.flush_queue.get_memtable_bytes(),
            flush_queue_bytes: self.flush_queue.get_queued_bytes().total,
            flushed_bytes: self.flush_queue.get_written_bytes(),
            compacted_bytes: self.compactor.get_written_bytes(),
            file_bytes: tables.iter().map(|table| table.file_bytes).sum(),
            pinned_bytes: self.get_pinned_bytes(),
            unpinnable_index_bytes: Some(index_bytes)
                .filter(|&bytes| bytes > self.directory.cache.get_max_pinned_bytes()),
            row_cache: self.row_cache.get_statistics(),
            tables,
        }
    }

    /// Applies `update` to the state and replaces the view. `position` is the new LSN, sequence
    /// number and schema; a background step passes `None`, because it changes no row.
    pub(crate) fn update_view(
        &self,
        position: Option<(u64, SequenceNumber, &Arc<S>)>,
        update: impl FnOnce(&mut State),
    ) {
        let mut state = self.state.lock();
        let old_view = self.view.load_full();
        update(&mut state);
        let (lsn, sequence, schema) =
            position.unwrap_or((old_view.lsn, old_view.sequence, &old_view.schema));
        self.view.store(Arc::new(View {
            operator: self.operator,
            lsn,
            sequence,
            schema: schema.clone(),
            tables: state.table_views.clone(),
            damage: old_view.damage.clone(),
            span_queue: self.span_queue.clone(),
            may_have_merge: old_view.may_have_merge.clone(),
        }));
        // Dropping `old_view` can close files, which must happen outside of the lock.
        drop(state);
    }

    /// Durably writes a manifest and returns its checkpoint.
    pub(crate) fn write_manifest(
        &self,
        lock: &mut ManifestLock,
        lsn: u64,
        metadata: Vec<u8>,
        tables: DurableTables,
    ) -> Result<Arc<Checkpoint>> {
        let directory = &self.directory;
        let next_number = directory.get_next_number();
        let checkpoint = Arc::new(Checkpoint::new(lsn, metadata, next_number, tables));
        let (file_system, path) = (&directory.file_system, &directory.path);
        let min_file_count = self.options.min_base_file_count;
        let delta = (lock.base.as_ref())
            .and_then(|base| base.encode_delta(&checkpoint.manifest, min_file_count / 2));
        let is_whole = delta.is_none();
        let bytes = delta.unwrap_or_else(|| checkpoint.encode());
        // An error here, as from a full disk, releases the new files at once.
        let manifest = stage_manifest(file_system, path, &bytes)?;
        lock.uncertain_checkpoints.push(checkpoint.clone());
        lock.needs_base |= !is_whole;
        manifest.install(&**file_system)?;
        lock.uncertain_checkpoints.clear();
        if is_whole {
            lock.needs_base = false;
            // The checkpoint is durable, and a failure only makes the next manifest a whole one too.
            lock.base = (checkpoint.manifest.count_further_files() >= min_file_count)
                .then(|| ManifestBase::write(&**file_system, path, &checkpoint.manifest, &bytes))
                .and_then(Result::ok);
        }
        Ok(checkpoint)
    }

    /// Runs `step`, and then frees the memtables and files that nothing refers to, also after an
    /// error. Returns whether there was any work.
    pub(crate) fn run_with_cleanup(&self, step: impl FnOnce() -> Result<bool>) -> Result<bool> {
        let step_result = step();
        let has_freed_memory = self.flush_queue.free_unused_memtables();
        let removal_result = self
            .directory
            .remove_obsolete_files(match self.is_purging() {
                true => u64::MAX,
                false => self.options.get_min_spare_bytes(),
            });
        Ok(step_result? | removal_result? | has_freed_memory)
    }
}
