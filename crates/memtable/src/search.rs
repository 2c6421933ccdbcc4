//! A point lookup in steps, so that a caller can overlap the cache misses of several.

use crate::Entry;
use crate::node::Node;

/// A lookup of one key, created by [`Memtable::begin_search`](crate::Memtable::begin_search).
pub struct Search<'a, 'k> {
    key: &'k [u8],
    node: Node<'a>,
    /// Whether the record that a search of `node` compares first is prefetched.
    is_record_prefetched: bool,
}

impl<'a, 'k> Search<'a, 'k> {
    pub(crate) fn new(root: Node<'a>, key: &'k [u8]) -> Self {
        Self {
            key,
            node: root,
            is_record_prefetched: false,
        }
    }

    /// Prefetches the next node or record. Returns `false` if nothing is left to prefetch.
    #[inline]
    pub fn advance(&mut self) -> bool {
        if !self.is_record_prefetched && self.node.load().prefetch_search(self.key) {
            self.is_record_prefetched = true;
        } else if self.node.is_leaf() {
            return false;
        } else {
            (self.node, self.is_record_prefetched) = (self.node.find_child(self.key), false);
        }
        true
    }

    /// Returns the newest entry with `commit_lsn <= at_lsn`, which may be a tombstone.
    #[inline]
    pub fn finish(mut self, at_lsn: u64) -> Option<Entry<'a>> {
        while !self.node.is_leaf() {
            self.node = self.node.find_child(self.key);
        }
        let leaf = self.node.load();
        leaf.get_record(leaf.search(self.key).ok()?)
            .find_entry(at_lsn)
    }
}
