//! Binds the commits of one connection to the catalog, ready for prefetching and sequencing.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashTable;
use waybill_prefetch::prefetch;
use waybill_protocol::limits::MAX_RETURNED_BYTES;
use waybill_protocol::{Arguments, Error, Operation, SchemaAction, SchemaCommand};
use waybill_store::TableId;
use waybill_wal::Lsn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::action::{BoundAction, bind_action};
use super::prefetch::PartialPrefetch;
use super::recent_writes::RowImage;
use super::rights::{Author, check_writer};
use super::speculation::{Reuse, RowEffect};
use super::{ClientId, Span};
use crate::UserRequest;
use crate::catalog::Catalog;
use crate::commit_ids::{ID_TABLE, IdKey, get_conflict_key, get_id_key};
use crate::disk_space::ReserveAccess;
use crate::format::payload::FENCED_FINGERPRINT;
use crate::format::returned_values::append_returned_value;
use crate::memory_budget::Reservation;

/// A commit with at most this many rows finds repeated keys by linear search.
const LINEAR_SEARCH_ROW_COUNT: usize = 16;

/// Consecutive commits of one connection. They take effect in order and fail independently.
///
/// Everything is stored in flat lists, so that a batch costs few allocations and the sequencer
/// reads it sequentially.
#[derive(Debug, Default)]
pub struct CommitBatch {
    pub(super) client_id: ClientId,
    pub(super) author: Option<Author>,
    pub(super) arena: Vec<u8>,
    pub(super) commits: Vec<Commit>,
    pub(super) operations: Vec<BoundOperation>,
    pub(super) rows: Vec<RowSlot>,
    pub(super) read_set: Option<ReadSet>,
    pub(super) partial: Option<Box<PartialPrefetch>>,
    /// Whether a prefetch has found that a row needs the disk.
    pub(super) is_cold: bool,
}

/// Describes the prefetched rows of a batch.
#[derive(Debug)]
pub(super) struct ReadSet {
    /// The LSN of the view that they were read from.
    pub lsn: Lsn,
    /// The index of the first commit whose rows were not read.
    pub end_commit_index: usize,
    /// Where they start in the arena.
    pub arena_offset: usize,
    /// Retains all writes after `lsn`.
    pub _pin: Arc<()>,
    pub reservation: Option<Reservation>,
    /// Whether the effects of a speculative execution follow the rows in the arena.
    pub has_effects: bool,
}

#[derive(Debug)]
pub(super) struct Commit {
    pub id: Option<CommitId>,
    /// An invalid commit still reaches the sequencer, because deduplication comes first.
    pub body: Result<CommitBody, Error>,
}

#[derive(Debug)]
pub(super) struct CommitId {
    pub text: Span,
    pub fingerprint: [u8; 8],
    /// An LSN below that of any earlier attempt, or `Lsn::MAX` if the client has stated none.
    pub after_lsn: Lsn,
    /// The id's last commit as a row: its key, its LSN as the version, and its fingerprint.
    pub row: RowSlot,
    /// The prefetched LSN and operation index of the id's conflict with `fingerprint`.
    pub conflict: Option<(Lsn, u64)>,
}

impl CommitId {
    #[inline]
    pub fn get_key<'a>(&self, arena: &'a [u8]) -> &'a IdKey {
        let key = self.row.key.get_bytes(arena).as_array();
        key.expect("the key of the row is that of the id")
    }

    pub fn get_conflict_key(&self, arena: &[u8]) -> IdKey {
        get_conflict_key(self.get_key(arena), &self.fingerprint)
    }
}

#[derive(Debug)]
pub(super) enum CommitBody {
    Transaction(Transaction),
    Resolve,
    Schema(Box<SchemaCommand>),
    User(Box<UserRequest>),
    /// Changes nothing, and stores these encoded values with its id.
    Result(Box<[u8]>),
}

#[derive(Debug)]
pub(super) struct Transaction {
    /// The id and part count of the import to publish.
    pub import: Option<(u64, u32)>,
    pub operations: Range<usize>,
    pub rows: Range<usize>,
    pub reuse: Reuse,
    pub has_return: bool,
    /// The version of the catalog that the operations are bound to.
    pub catalog_version: Lsn,
}

/// What a commit needs to know about the current state of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowDemand {
    Nothing,
    Version,
    Value,
}

/// A distinct row that a commit touches.
#[derive(Debug)]
pub(super) struct RowSlot {
    pub table: TableId,
    pub key: Span,
    /// A hash of the table and key, computed here to spare the sequencer.
    pub hash: u32,
    pub demand: RowDemand,
    /// The prefetched version and, if demanded, value. `None` if the row is absent.
    pub prefetched: Option<(Lsn, Span)>,
    /// What the speculative execution has written to the row, if anything.
    pub effect: Option<RowEffect>,
}

impl RowSlot {
    pub fn new(arena: &mut Vec<u8>, table: TableId, key: &[u8], demand: RowDemand) -> Self {
        Self::with_key_span(Span::append(arena, key), table, key, demand)
    }

    /// Returns the slot of a conflict, whose arena is `key` itself.
    pub fn for_conflict(key: &IdKey) -> Self {
        Self::with_key_span(Span::new(0, key.len()), ID_TABLE, key, RowDemand::Value)
    }

    #[inline]
    fn with_key_span(span: Span, table: TableId, key: &[u8], demand: RowDemand) -> Self {
        Self {
            table,
            key: span,
            hash: xxh3_64_with_seed(key, table.into()) as u32,
            demand,
            prefetched: None,
            effect: None,
        }
    }

    #[inline]
    pub fn get_prefetched_image<'a>(&self, arena: &'a [u8]) -> RowImage<'a> {
        let (version, value) = self.prefetched?;
        Some((version, value.get_bytes(arena).into()))
    }
}

/// Returns `hash` for a [`HashTable`], which takes the bucket from the low bits and a tag from the
/// high ones.
#[inline]
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

#[derive(Debug)]
pub(super) struct BoundOperation {
    /// The index of the row among those of its commit.
    pub row_index: usize,
    pub action: BoundAction,
}

impl CommitBatch {
    /// Returns an empty batch that takes effect after the batches submitted earlier with `client_id`.
    pub fn new(client_id: ClientId) -> Self {
        Self {
            client_id,
            ..Self::default()
        }
    }

    /// Returns the number of commits.
    #[inline]
    pub fn get_commit_count(&self) -> usize {
        self.commits.len()
    }

    /// Returns the hashes of the rows, ids and conflicts of the commits from `first_index` on.
    pub(super) fn iter_hashes_from(&self, first_index: usize) -> impl Iterator<Item = u32> {
        self.commits[first_index..].iter().flat_map(|commit| {
            let rows = match &commit.body {
                Ok(CommitBody::Transaction(transaction)) => &self.rows[transaction.rows.clone()],
                _ => &[],
            };
            let id_hashes = commit.id.iter().flat_map(|id| {
                let conflict = RowSlot::for_conflict(&id.get_conflict_key(&self.arena));
                [id.row.hash, conflict.hash]
            });
            rows.iter().map(|row| row.hash).chain(id_hashes)
        })
    }

    /// Returns the memory that the commits occupy.
    pub fn get_size_bytes(&self) -> usize {
        self.arena.len()
            + size_of_val(&*self.commits)
            + size_of_val(&*self.operations)
            + size_of_val(&*self.rows)
    }

    /// Returns the allocated memory, plus that of the errors or values with which the commits can end.
    pub(super) fn estimate_pending_memory(&self) -> usize {
        /// An outcome, and the text of an error without its key.
        const OUTCOME_BYTES: usize = 256;
        const MAX_ESCAPED_BYTE_LENGTH: usize = 4;
        let get_outcome_length = |commit: &Commit| match &commit.body {
            Ok(CommitBody::Transaction(transaction)) => {
                let rows = self.rows[transaction.rows.clone()].iter();
                let key_length = rows.map(|row| row.key.get_range().len()).max();
                let returned_bytes = usize::from(transaction.has_return) * MAX_RETURNED_BYTES;
                returned_bytes.max(MAX_ESCAPED_BYTE_LENGTH * key_length.unwrap_or(0))
            }
            Ok(_) => 0,
            // The outcome is a copy.
            Err(error) => 2 * error.message.len(),
        };
        self.arena.capacity()
            + self.commits.capacity() * size_of::<Commit>()
            + self.operations.capacity() * size_of::<BoundOperation>()
            + self.rows.capacity() * size_of::<RowSlot>()
            + self.commits.len() * OUTCOME_BYTES
            + self.commits.iter().map(get_outcome_length).sum::<usize>()
    }

    /// Adds a `COMMIT`. One that publishes an import waits until the import is staged, and later
    /// batches can overtake it.
    pub fn add_commit(&mut self, catalog: &Catalog, id: Option<&[u8]>, operations: Arguments<'_>) {
        self.reserve_lists();
        let fingerprint = operations.get_fingerprint();
        let body = self
            .bind_transaction(catalog, operations)
            .map(CommitBody::Transaction);
        self.push_commit(id, fingerprint, body);
    }

    #[inline]
    pub(super) fn reserve_lists(&mut self) {
        if self.arena.is_empty() {
            self.arena.reserve(2048);
            self.operations.reserve(8);
            self.rows.reserve(8);
        }
    }

    /// Adds a command that changes a user.
    pub fn add_user_command(&mut self, request: UserRequest) {
        let command = request.command.clone();
        let body = Ok(CommitBody::User(request.into()));
        self.push_commit(command.id.as_deref(), command.fingerprint, body);
        self.set_after_lsn(command.after_lsn);
    }

    /// Adds the last commit of a command that consists of several. It returns `values`, also to a resend.
    /// With an error instead, it logs nothing, and fails unless the command has ended before.
    pub fn add_result(&mut self, command: &SchemaCommand, values: Result<&[Option<&[u8]>], Error>) {
        let body = values.map(|values| {
            let mut encoded = Vec::new();
            (values.iter()).for_each(|&value| append_returned_value(&mut encoded, value));
            CommitBody::Result(encoded.into())
        });
        self.push_commit(command.id.as_deref(), command.fingerprint, body);
        self.set_after_lsn(command.after_lsn);
    }

    /// Adds a `COMMIT.RESOLVE`.
    pub fn add_resolve(&mut self, id: &[u8]) {
        self.push_commit(Some(id), 0, Ok(CommitBody::Resolve));
    }

    /// States that no attempt of the last command can have committed at or below `after_lsn`. If its
    /// id is not found and may have expired since then, it fails with `EXPIRED`.
    pub fn set_after_lsn(&mut self, after_lsn: Lsn) {
        if let Some(id) = self
            .commits
            .last_mut()
            .and_then(|commit| commit.id.as_mut())
        {
            id.after_lsn = after_lsn;
        }
    }

    /// Adds a command that changes a whole table.
    pub fn add_schema_command(&mut self, mut command: Box<SchemaCommand>) {
        let (id, after_lsn) = (command.id.take(), command.after_lsn);
        self.push_commit(
            id.as_deref(),
            command.fingerprint,
            Ok(CommitBody::Schema(command)),
        );
        self.set_after_lsn(after_lsn);
    }

    /// Starts loading the batch into the CPU cache. The processor follows a long list by itself.
    #[inline]
    pub(super) fn prefetch_lines(&self) {
        fn prefetch_start<T>(list: &[T]) {
            prefetch(&list[..list.len().min((16 << 10) / size_of::<T>())]);
        }
        prefetch_start(&self.commits);
        prefetch_start(&self.rows);
        prefetch_start(&self.operations);
        prefetch_start(&self.arena);
    }

    /// Returns the first rows and ids of the batch, as many as the CPU cache should load at once.
    #[inline]
    pub(super) fn list_first_slots(&self) -> impl Iterator<Item = &RowSlot> + Clone {
        let ids = self.commits.iter().filter_map(|commit| commit.id.as_ref());
        self.rows
            .iter()
            .take(128)
            .chain(ids.take(32).map(|id| &id.row))
    }

    /// Returns the index of the last operation of `transaction` that can write its row at `row_index`.
    #[cold]
    pub(super) fn find_last_write(&self, transaction: &Transaction, row_index: usize) -> usize {
        let mut operations = self.operations[transaction.operations.clone()].iter();
        let position = operations.rposition(|operation| {
            operation.row_index == row_index && operation.action.is_row_write()
        });
        position.expect("the row is written") + usize::from(transaction.import.is_some())
    }

    /// Returns whether no outcome can reveal a change of the catalog or the commit of an import.
    pub(super) fn writes_only_rows(&self) -> bool {
        self.commits.iter().all(|commit| {
            matches!(
                commit.body,
                Ok(CommitBody::Transaction(Transaction { import: None, .. }))
            )
        })
    }

    /// Returns the ids of the imports that the batch publishes.
    pub(super) fn list_imports(&self) -> impl Iterator<Item = u64> {
        self.commits.iter().filter_map(|commit| match &commit.body {
            Ok(CommitBody::Transaction(transaction)) => Some(transaction.import?.0),
            _ => None,
        })
    }

    /// Commits that free space or settle an outcome with little log are allowed to use the reserve.
    pub(super) fn is_allowed_on_low_disk(&self, body: &CommitBody, access: ReserveAccess) -> bool {
        match body {
            CommitBody::Schema(command) if command.action.is_drop() => true,
            _ if access == ReserveAccess::Drops => false,
            CommitBody::Resolve | CommitBody::User(_) => access == ReserveAccess::All,
            CommitBody::Schema(command) => matches!(command.action, SchemaAction::ExpireRows(_)),
            CommitBody::Transaction(Transaction {
                import: None,
                operations,
                ..
            }) => self.operations[operations.clone()]
                .iter()
                .all(|operation| matches!(operation.action, BoundAction::DeleteRange { .. })),
            _ => false,
        }
    }

    fn push_commit(
        &mut self,
        id: Option<&[u8]>,
        fingerprint: u64,
        body: Result<CommitBody, Error>,
    ) {
        let seed = self.get_access().map_or(0, |access| access.id_seed);
        let id = id.map(|id| CommitId {
            text: Span::append(&mut self.arena, id),
            fingerprint: match body {
                Ok(CommitBody::Resolve) => FENCED_FINGERPRINT,
                _ => fingerprint.max(1).to_le_bytes(),
            },
            after_lsn: Lsn::MAX,
            row: RowSlot::new(
                &mut self.arena,
                ID_TABLE,
                &get_id_key(id, seed),
                RowDemand::Value,
            ),
            conflict: None,
        });
        self.commits.push(Commit { id, body });
    }

    fn bind_transaction(
        &mut self,
        catalog: &Catalog,
        mut arguments: Arguments<'_>,
    ) -> Result<Transaction, Error> {
        if arguments.is_empty() {
            return Err(Error::invalid("COMMIT needs at least one operation"));
        }
        let import = arguments
            .take_import()
            .map_err(|error| error.at_operation(0))?;
        let (first_operation, first_row) = (self.operations.len(), self.rows.len());
        let mut row_indexes = HashTable::new();
        let mut index = usize::from(import.is_some());
        // The index of the last operation that an `IF` can skip, and of that `IF`.
        let mut furthest_skip = (0, 0);
        let mut has_return = false;
        while !arguments.is_empty() {
            let Operation {
                table: table_name,
                key,
                action,
            } = arguments.take_operation(index)?;
            let bound = catalog
                .find_table(table_name)
                .and_then(|table| Ok((table, bind_action(table, action, &mut self.arena)?)));
            let (table, action) = self
                .authorize_action(table_name, key, bound.as_ref().ok().map(|bound| bound.1))
                .and(bound)
                .map_err(|error| error.at_row(index, table_name, key))?;
            if let BoundAction::If { skip_count, .. } = action {
                furthest_skip = furthest_skip.max((index + skip_count as usize, index));
            }
            has_return |= matches!(action, BoundAction::Return(_));
            let slot = RowSlot::new(&mut self.arena, table.id, key, action.get_demand(table));
            let row_index = self.add_row(slot, first_row, &mut row_indexes);
            self.operations.push(BoundOperation { row_index, action });
            index += 1;
        }
        self.get_access().map_or(Ok(()), check_writer)?;
        if furthest_skip.0 >= index {
            let error = Error::invalid("IF skips more operations than follow it");
            return Err(error.at_operation(furthest_skip.1));
        }
        Ok(Transaction {
            import,
            operations: first_operation..self.operations.len(),
            rows: first_row..self.rows.len(),
            reuse: Reuse::Never,
            has_return,
            catalog_version: catalog.get_version(),
        })
    }

    /// Adds `slot` to the rows from `first_row` on, unless it repeats one. Returns its index there.
    #[inline]
    fn add_row(
        &mut self,
        slot: RowSlot,
        first_row: usize,
        row_indexes: &mut HashTable<usize>,
    ) -> usize {
        let (arena, rows) = (&self.arena, &self.rows[first_row..]);
        let is_same = |row: &RowSlot| {
            row.hash == slot.hash
                && row.table == slot.table
                && row.key.get_bytes(arena) == slot.key.get_bytes(arena)
        };
        let existing_index = if rows.len() <= LINEAR_SEARCH_ROW_COUNT {
            rows.iter().position(is_same)
        } else {
            let get_hash = |&index: &usize| widen_hash(rows[index].hash);
            for index in row_indexes.len()..rows.len() {
                row_indexes.insert_unique(get_hash(&index), index, get_hash);
            }
            row_indexes
                .find(widen_hash(slot.hash), |&index| is_same(&rows[index]))
                .copied()
        };
        let Some(index) = existing_index else {
            self.rows.push(slot);
            return self.rows.len() - 1 - first_row;
        };
        let row = &mut self.rows[first_row + index];
        row.demand = row.demand.max(slot.demand);
        index
    }
}
