//! Stages the rows of open imports, on any threads and in the order of each import's frames.
//!
//! Replay only queues the chunks. It stages some itself if it reaches the commit frame first or if
//! too many are queued, so it needs no other thread.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::{Condvar, Mutex, MutexGuard};
use waybill_store::{RowWrite, StagedView, Staging, Store, TableId};
use waybill_wal::Lsn;

use crate::catalog::Catalog;
use crate::format::FormatError;
use crate::format::payload::ChainSummary;
use crate::format::reader::RecordReader;
use crate::format::record::Record;

/// The limit on the queued chunks of all imports. It bounds the work that is left at a commit frame.
pub const MAX_STAGING_BACKLOG_BYTES: usize = 4 << 20;
/// The number of committed imports whose tables are remembered.
const MAX_REMEMBERED_IMPORT_COUNT: usize = 128;

/// The record bytes of an import's frame.
pub(super) struct Chunk {
    pub records: Vec<u8>,
    /// The catalog at the frame.
    pub catalog: Arc<Catalog>,
    /// The chain through the frame.
    pub summary: ChainSummary,
    pub lsn: Lsn,
}

/// What a thread needs to stage the next chunk of an import.
struct ImportWriter {
    staging: Staging,
    reader: RecordReader,
    tables: BTreeSet<TableId>,
}

impl ImportWriter {
    /// Stages the rows that end in `chunk`. Returns whether a flush is due.
    fn stage_chunk(&mut self, chunk: &Chunk, store: &Store<Catalog>) -> Result<bool, FormatError> {
        let mut records = self.reader.read_chunk(&chunk.records);
        let (mut rows, mut last_table) = (Vec::new(), None);
        while let Some(record) = records.read_record()? {
            let (table, key, value) = match record {
                Record::Row { table, key, value } if chunk.catalog.get_table(table).is_some() => {
                    if last_table.replace(table) != Some(table) {
                        self.tables.insert(table);
                    }
                    (table, key, value)
                }
                Record::IndexEntry { index, key, value } if chunk.catalog.has_index(index) => {
                    (index, key, value.into())
                }
                // An import survives the drop and the failure of an index.
                Record::IndexEntry { .. } => continue,
                _ => {
                    return Err(FormatError::invalid(
                        "an import holds a record that is not a row of a table",
                    ));
                }
            };
            rows.push(RowWrite {
                table,
                key,
                value,
                version: chunk.lsn,
                commit_lsn: 0,
            });
        }
        let has_spilled = store.stage_rows(&mut self.staging, &rows);
        // The buffer has grown to the largest record, and the import may stay idle after this part.
        if self.reader.get_unread_length() == 0 {
            self.reader = RecordReader::default();
        }
        Ok(has_spilled)
    }
}

struct Import {
    /// `None` while a thread stages a chunk.
    writer: Option<ImportWriter>,
    chunks: VecDeque<Chunk>,
    /// The frames that are staged.
    summary: ChainSummary,
    view: StagedView,
}

#[derive(Default)]
struct State {
    imports: BTreeMap<Lsn, Import>,
    /// The length of the chunks that are queued or being staged.
    backlog_bytes: usize,
    /// The ids of the last committed imports, each with the tables of its rows.
    committed_imports: VecDeque<(Lsn, Arc<[TableId]>)>,
    /// Ends all staging, because an import is incomplete after it.
    failure: Option<FormatError>,
}

impl State {
    /// Returns the import with the oldest chunk that no thread is staging.
    fn find_ready_import(&self) -> Option<Lsn> {
        let imports = self.imports.iter();
        let idle_imports = imports.filter(|(_, import)| import.writer.is_some());
        let chunk_lsns =
            idle_imports.filter_map(|(&id, import)| Some((import.chunks.front()?.lsn, id)));
        chunk_lsns.min().map(|(_, id)| id)
    }
}

/// The open imports, by the LSN of their first frame.
pub struct ImportStager {
    store: Arc<Store<Catalog>>,
    state: Mutex<State>,
    chunk_staged: Condvar,
    has_spilled: AtomicBool,
}

impl ImportStager {
    pub(super) fn new(store: Arc<Store<Catalog>>) -> Self {
        Self {
            store,
            state: Mutex::default(),
            chunk_staged: Condvar::new(),
            has_spilled: AtomicBool::new(false),
        }
    }

    /// Returns the frames of import `id` that are staged, and their rows.
    pub fn find_staged_import(&self, id: Lsn) -> Option<(ChainSummary, StagedView)> {
        let state = self.state.lock();
        let import = state.imports.get(&id)?;
        Some((import.summary, import.view.clone()))
    }

    /// Returns the tables that import `id` has written, if it is among the last that were replayed.
    pub fn find_committed_tables(&self, id: Lsn) -> Option<Arc<[TableId]>> {
        let state = self.state.lock();
        let mut imports = state.committed_imports.iter();
        imports
            .rfind(|import| import.0 == id)
            .map(|import| import.1.clone())
    }

    pub fn get_import_count(&self) -> usize {
        self.state.lock().imports.len()
    }

    pub fn get_backlog_bytes(&self) -> usize {
        self.state.lock().backlog_bytes
    }

    /// Returns whether the store has got data to flush since the last call.
    pub fn take_spill_flag(&self) -> bool {
        self.has_spilled.swap(false, SeqCst)
    }

    /// Stages one queued chunk. Returns whether there was one that no other thread must precede.
    pub fn stage_next_chunk(&self) -> Result<bool, FormatError> {
        let mut state = self.state.lock();
        let Some(id) = state.find_ready_import() else {
            return Ok(false);
        };
        self.stage_chunk_or_wait(&mut state, Some(id))?;
        Ok(true)
    }

    pub(super) fn begin_import(&self, summary: ChainSummary) {
        let staging = self.store.begin_staging();
        let import = Import {
            view: staging.get_view(),
            writer: Some(ImportWriter {
                staging,
                reader: RecordReader::default(),
                tables: BTreeSet::new(),
            }),
            chunks: VecDeque::new(),
            summary,
        };
        self.state.lock().imports.insert(summary.first_lsn, import);
    }

    /// Queues a chunk of an open import.
    pub(super) fn push_chunk(&self, chunk: Chunk) -> Result<(), FormatError> {
        let mut state = self.state.lock();
        state.backlog_bytes += chunk.records.len();
        let import = state.imports.get_mut(&chunk.summary.first_lsn);
        import.expect("the import is open").chunks.push_back(chunk);
        while state.backlog_bytes > MAX_STAGING_BACKLOG_BYTES {
            let id = state.find_ready_import();
            self.stage_chunk_or_wait(&mut state, id)?;
        }
        Ok(())
    }

    /// Closes the open import `id` for its commit, and returns all of its rows.
    pub(super) fn finish_import(&self, id: Lsn) -> Result<Staging, FormatError> {
        let mut state = self.state.lock();
        loop {
            state.failure.clone().map_or(Ok(()), Err)?;
            let import = state.imports.get_mut(&id).expect("the import is open");
            let is_idle = import.writer.is_some();
            if let Some(writer) = import.writer.take_if(|_| import.chunks.is_empty()) {
                state.imports.remove(&id);
                if state.committed_imports.len() == MAX_REMEMBERED_IMPORT_COUNT {
                    state.committed_imports.pop_front();
                }
                (state.committed_imports).push_back((id, writer.tables.into_iter().collect()));
                return writer.reader.check_end().map(|()| writer.staging);
            }
            self.stage_chunk_or_wait(&mut state, is_idle.then_some(id))?;
        }
    }

    pub(super) fn abort_import(&self, id: Lsn) {
        let mut state = self.state.lock();
        let import = state.imports.remove(&id).expect("the import is open");
        let lengths = import.chunks.iter().map(|chunk| chunk.records.len());
        state.backlog_bytes -= lengths.sum::<usize>();
    }

    /// Stages the next chunk of the ready import `id`. Without one, waits for another thread's chunk.
    fn stage_chunk_or_wait(
        &self,
        state: &mut MutexGuard<'_, State>,
        id: Option<Lsn>,
    ) -> Result<(), FormatError> {
        state.failure.clone().map_or(Ok(()), Err)?;
        let Some(id) = id else {
            self.chunk_staged.wait(state);
            return Ok(());
        };
        let import = state.imports.get_mut(&id).expect("the import is open");
        let work = import.writer.take().zip(import.chunks.pop_front());
        let (mut writer, chunk) = work.expect("the import is ready");
        let result = MutexGuard::unlocked(state, || writer.stage_chunk(&chunk, &self.store));
        state.backlog_bytes -= chunk.records.len();
        self.chunk_staged.notify_all();
        let has_spilled = result.map_err(|cause| {
            let reason = format_args!("cannot stage the frame at LSN {}: {cause}", chunk.lsn);
            state.failure.insert(FormatError::invalid(reason)).clone()
        })?;
        self.has_spilled.fetch_or(has_spilled, SeqCst);
        // The import can have been aborted meanwhile.
        if let Some(import) = state.imports.get_mut(&id) {
            import.writer = Some(writer);
            import.summary = chunk.summary;
        }
        Ok(())
    }
}
