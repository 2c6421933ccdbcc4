//! Executes commits against their prefetched rows, on the thread that has prefetched them.
//!
//! An operation depends only on its own row, unless it is an `IF` or a `DELETERANGE`. So the
//! sequencer can log the record of each row that nothing has written since the prefetch, and repeat
//! just the operations on the others. A failed speculation is discarded, and the sequencer executes
//! that commit from its start: the failure may rest on an outdated row.

use std::cell::RefCell;

use super::Span;
use super::action::BoundAction;
use super::batch::{CommitBatch, CommitBody, RowSlot, Transaction};
use super::executor::{ExecutionContext, Executor};
use crate::catalog::Catalog;

/// Bounds the bytes that a speculation copies per operation. The cost of a larger row is that of
/// its copies, most of which the sequencer would make anyway.
const MAX_WORK_BYTES_PER_OPERATION: usize = 4 << 10;
/// Bounds the memory of the effects.
const MAX_ARENA_BYTES: usize = 16 << 20;
/// A thread keeps the buffers of its executor only if the batch was no larger.
const MAX_RETAINED_BYTES: usize = 256 << 10;

/// Which effects of its speculative execution a transaction can keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reuse {
    Never,
    /// All of them if none of its rows has changed, and otherwise none.
    Whole,
    /// That of each unchanged row.
    PerRow,
}

/// The write of one row, in the arena of its batch.
#[derive(Clone, Copy, Debug)]
pub(super) struct RowEffect {
    pub record: Span,
    /// The stored row after the write; `None` if it is deleted.
    pub image: Option<Span>,
}

thread_local! {
    static EXECUTOR: RefCell<Executor> = RefCell::default();
}

impl CommitBatch {
    /// Stores the effects that the loaded commits from `first_index` on have on their rows. They take at most
    /// twice the memory of the batch, which its connection or its turn accounts for. `catalog` is that of the prefetch.
    pub(super) fn execute_speculatively(&mut self, first_index: usize, catalog: &Catalog) {
        let max_arena_bytes = self.operations.len() * MAX_WORK_BYTES_PER_OPERATION;
        if self.arena.len() > max_arena_bytes.min(MAX_ARENA_BYTES) {
            return;
        }
        let read_set = self.read_set.as_mut().expect("the batch is prefetched");
        read_set.has_effects = true;
        let indexes = first_index..read_set.end_commit_index;
        EXECUTOR.with_borrow_mut(|executor| {
            for index in indexes {
                let Ok(CommitBody::Transaction(transaction)) = &self.commits[index].body else {
                    continue;
                };
                let context = ExecutionContext {
                    batch: self,
                    catalog,
                    later_writes: None,
                    max_work_bytes: transaction.operations.len() * MAX_WORK_BYTES_PER_OPERATION,
                };
                let mut reuse = self.classify_reuse(transaction);
                if reuse != Reuse::Never && executor.execute(&context, transaction).is_ok() {
                    executor
                        .store_effects(&mut self.rows[transaction.rows.clone()], &mut self.arena);
                } else {
                    reuse = Reuse::Never;
                }
                if let Ok(CommitBody::Transaction(transaction)) = &mut self.commits[index].body {
                    transaction.reuse = reuse;
                }
            }
            if self.arena.len().max(executor.get_capacity_bytes()) > MAX_RETAINED_BYTES {
                *executor = Executor::default();
            }
        });
    }

    /// Returns the rows of the transactions whose speculative execution has succeeded.
    pub(super) fn iter_speculated_rows(&self) -> impl Iterator<Item = &RowSlot> {
        let has_effects = (self.read_set.as_ref()).is_some_and(|read_set| read_set.has_effects);
        self.commits
            .iter()
            .flat_map(move |commit| match &commit.body {
                Ok(CommitBody::Transaction(transaction))
                    if has_effects && transaction.reuse != Reuse::Never =>
                {
                    &self.rows[transaction.rows.clone()]
                }
                _ => &[],
            })
    }

    fn classify_reuse(&self, transaction: &Transaction) -> Reuse {
        if transaction.import.is_some() {
            return Reuse::Never;
        }
        let mut reuse = Reuse::PerRow;
        for operation in &self.operations[transaction.operations.clone()] {
            match operation.action {
                BoundAction::DeleteRange { .. } => return Reuse::Never,
                BoundAction::If { .. } => reuse = Reuse::Whole,
                _ => {}
            }
        }
        reuse
    }
}
