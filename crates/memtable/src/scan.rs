//! Ordered iteration. The path from the root replaces sibling links, which would have to be
//! updated whenever a leaf is replaced.

use std::iter::FusedIterator;
use std::ops::{Bound, Range};

use arrayvec::ArrayVec;

use crate::Entry;
use crate::node::{MAX_LEVEL_COUNT, Node, NodeView};

/// An iterator over a memtable at one LSN, created by [`Memtable::scan`](crate::Memtable::scan).
pub struct Scan<'a> {
    /// Each node from the root downwards, with the ranks that remain to be visited.
    path: ArrayVec<(NodeView<'a>, Range<u8>), MAX_LEVEL_COUNT>,
    reverse: bool,
    at_lsn: u64,
}

impl<'a> Scan<'a> {
    pub(crate) fn new(
        root: Option<Node<'a>>,
        start: Bound<&[u8]>,
        reverse: bool,
        at_lsn: u64,
    ) -> Self {
        let mut scan = Self {
            path: ArrayVec::new(),
            reverse,
            at_lsn,
        };
        match (root, start) {
            (None, _) => {}
            (Some(root), Bound::Unbounded) => scan.push_whole_node(root),
            (Some(root), Bound::Included(key)) => scan.seek_key(root, key, true),
            (Some(root), Bound::Excluded(key)) => scan.seek_key(root, key, false),
        }
        scan
    }

    fn seek_key(&mut self, root: Node<'a>, key: &[u8], is_included: bool) {
        let mut view = root.load();
        while !view.node.is_leaf() {
            let rank = view.find_child_rank(key);
            let child = view.get_child(rank);
            child.prefetch();
            self.push_node(view, rank..rank + 1);
            view = child.load();
        }
        let skipped_ranks = match view.search(key) {
            Ok(rank) if !is_included => rank..rank + 1,
            Ok(rank) if self.reverse => rank + 1..rank + 1,
            Ok(rank) | Err(rank) => rank..rank,
        };
        self.push_node(view, skipped_ranks);
    }

    fn push_whole_node(&mut self, node: Node<'a>) {
        let view = node.load();
        let rank = if self.reverse { view.get_length() } else { 0 };
        self.push_node(view, rank..rank);
        if !node.is_leaf() {
            (0..view.get_length()).for_each(|rank| view.get_child(rank).prefetch());
        }
    }

    /// Schedules the ranks that follow `skipped_ranks` in the direction of the scan.
    fn push_node(&mut self, view: NodeView<'a>, skipped_ranks: Range<usize>) {
        let ranks = if self.reverse {
            0..skipped_ranks.start
        } else {
            skipped_ranks.end..view.get_length()
        };
        if view.node.is_leaf() {
            ranks
                .clone()
                .for_each(|rank| view.get_record(rank).prefetch_with_value());
        }
        self.path.push((view, ranks.start as u8..ranks.end as u8));
    }
}

impl<'a> Iterator for Scan<'a> {
    type Item = Entry<'a>;

    #[inline]
    fn next(&mut self) -> Option<Entry<'a>> {
        loop {
            let (view, ranks) = self.path.last_mut()?;
            let view = *view;
            let rank = if self.reverse {
                ranks.next_back()
            } else {
                ranks.next()
            };
            let Some(rank) = rank.map(usize::from) else {
                self.path.pop();
                continue;
            };
            if !view.node.is_leaf() {
                self.push_whole_node(view.get_child(rank));
            } else if let Some(entry) = view.get_record(rank).find_entry(self.at_lsn) {
                return Some(entry);
            }
        }
    }
}

impl FusedIterator for Scan<'_> {}
