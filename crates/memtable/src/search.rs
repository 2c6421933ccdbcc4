//! A point lookup in steps, so that a caller can overlap the cache misses of several.
//!
//! Each step ends with a [deferred prefetch](waybill_prefetch::defer_prefetch) for the next one.

use std::mem;

use crate::node::{Node, NodeView};
use crate::{Entry, SequenceNumber};

/// The top levels have about a hundred nodes, which stay in the CPU cache.
const CACHED_LEVEL_COUNT: u8 = 3;

/// The walk from the root to the leaf whose range contains a key.
pub(crate) struct Descent<'a, 'k> {
    pub(crate) key: &'k [u8],
    node: Node<'a>,
    depth: u8,
    /// Whether the separator that a search of `node` compares first is prefetched.
    is_record_prefetched: bool,
}

impl<'a, 'k> Descent<'a, 'k> {
    pub(crate) fn new(root: Node<'a>, key: &'k [u8]) -> Self {
        Self {
            key,
            node: root,
            depth: 0,
            is_record_prefetched: false,
        }
    }

    /// Returns the leaf, or `None` after deferring a prefetch. Calls `visit_branch` with each branch
    /// that it leaves, and the rank of the chosen child.
    #[inline]
    pub(crate) fn advance(
        &mut self,
        mut visit_branch: impl FnMut(NodeView<'a>, usize),
    ) -> Option<NodeView<'a>> {
        while !self.node.is_leaf() {
            let view = self.node.load();
            let rank = match view.search_heads(self.key) {
                Ok(count) => count.saturating_sub(1),
                Err(record)
                    if self.depth >= CACHED_LEVEL_COUNT
                        && !mem::replace(&mut self.is_record_prefetched, true) =>
                {
                    record.defer_prefetch();
                    return None;
                }
                Err(_) => view.find_child_rank(self.key),
            };
            visit_branch(view, rank);
            (self.node, self.is_record_prefetched) = (view.get_child(rank), false);
            self.depth += 1;
            if self.depth >= CACHED_LEVEL_COUNT {
                self.node.defer_prefetch();
                return None;
            }
        }
        Some(self.node.load())
    }
}

/// A lookup of one key, created by [`Memtable::begin_search`](crate::Memtable::begin_search).
pub struct Search<'a, 'k> {
    descent: Descent<'a, 'k>,
    leaf: Option<NodeView<'a>>,
}

impl<'a, 'k> Search<'a, 'k> {
    pub(crate) fn new(root: Node<'a>, key: &'k [u8]) -> Self {
        Self {
            descent: Descent::new(root, key),
            leaf: None,
        }
    }

    /// Defers the prefetch of the next node or record. Returns `false` if none is left.
    #[inline]
    pub fn advance(&mut self) -> bool {
        if self.leaf.is_some() {
            return false;
        }
        self.leaf = self.descent.advance(|_, _| {});
        self.leaf.is_none_or(|leaf| {
            let record = leaf.search_heads(self.descent.key).err();
            record.inspect(|record| record.defer_prefetch()).is_some()
        })
    }

    /// Returns the newest entry with `sequence_number <= max_sequence_number`, which may be a tombstone.
    #[inline]
    pub fn finish(self, max_sequence_number: SequenceNumber) -> Option<Entry<'a>> {
        let key = self.descent.key;
        let leaf = (self.leaf).unwrap_or_else(|| self.descent.node.find_leaf(key).load());
        leaf.get_record(leaf.search(key).ok()?)
            .find_entry(max_sequence_number)
    }
}
