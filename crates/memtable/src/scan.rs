//! Ordered iteration. The path from the root replaces sibling links, which would have to be
//! updated whenever a leaf is replaced.

use std::iter::FusedIterator;
use std::ops::{Bound, Range};

use arrayvec::ArrayVec;

use crate::node::{MAX_LEVEL_COUNT, Node, NodeView};
use crate::search::Descent;
use crate::{Entry, SequenceNumber};

/// An iterator over a memtable at one LSN, created by [`Memtable::scan`](crate::Memtable::scan).
pub struct Scan<'a> {
    /// Each node from the root downwards, with the ranks that remain to be visited.
    path: ArrayVec<(NodeView<'a>, Range<u8>), MAX_LEVEL_COUNT>,
    reverse: bool,
    max_sequence_number: SequenceNumber,
}

/// The search for the start of a [`Scan`], in steps like a [`Search`](crate::Search). Created by
/// [`Memtable::begin_scan`](crate::Memtable::begin_scan).
pub struct Seek<'a, 'k> {
    scan: Box<Scan<'a>>,
    /// `None` if the scan needs no search.
    descent: Option<Descent<'a, 'k>>,
    includes_start: bool,
    end: Option<&'k [u8]>,
    /// The leaf of the start key, and ranks that include its keys between the start and `end`.
    leaf: Option<(NodeView<'a>, Range<usize>)>,
}

impl<'a, 'k> Seek<'a, 'k> {
    #[inline]
    pub(crate) fn new(
        root: Option<Node<'a>>,
        start: Bound<&'k [u8]>,
        end: Option<&'k [u8]>,
        reverse: bool,
        max_sequence_number: SequenceNumber,
    ) -> Self {
        let mut scan = Box::new(Scan {
            path: ArrayVec::new(),
            reverse,
            max_sequence_number,
        });
        let descent = root.and_then(|root| match start {
            Bound::Included(key) | Bound::Excluded(key) => Some(Descent::new(root, key)),
            Bound::Unbounded => {
                scan.push_whole_node(root);
                None
            }
        });
        Self {
            scan,
            descent,
            includes_start: matches!(start, Bound::Included(_)),
            end,
            leaf: None,
        }
    }

    /// Defers the prefetch of the next node or records. Returns `false` if none is left.
    #[inline]
    pub fn advance(&mut self) -> bool {
        let (Some(descent), None) = (&mut self.descent, &self.leaf) else {
            return false;
        };
        let scan = &mut self.scan;
        let Some(leaf) = descent.advance(|view, rank| scan.push_branch(view, rank)) else {
            return true;
        };
        let ranks = leaf.bound_ranks(descent.key, self.end, scan.reverse);
        (ranks.clone()).for_each(|rank| leaf.get_record(rank).defer_prefetch());
        !self.leaf.insert((leaf, ranks)).1.is_empty()
    }

    /// Returns the iterator.
    #[inline]
    pub fn finish(mut self) -> Box<Scan<'a>> {
        while self.advance() {}
        let mut scan = self.scan;
        let (Some(descent), Some((leaf, bounds))) = (self.descent, self.leaf) else {
            return scan;
        };
        let boundary = match leaf.search(descent.key) {
            Ok(rank) => rank + usize::from(self.includes_start == scan.reverse),
            Err(rank) => rank,
        };
        let (ranks, is_last_leaf) = match scan.reverse {
            true => (bounds.start..boundary, bounds.start > 0),
            false => (boundary..bounds.end, bounds.end < leaf.get_length()),
        };
        if is_last_leaf {
            scan.path.clear();
        }
        scan.push_ranks(leaf, ranks);
        scan
    }
}

impl<'a> Scan<'a> {
    /// Returns the next entry if `is_accepted` holds for it. Otherwise it stays the next one.
    #[inline]
    pub fn next_if(&mut self, is_accepted: impl FnOnce(&Entry<'a>) -> bool) -> Option<Entry<'a>> {
        let entry = self.next()?;
        if is_accepted(&entry) {
            return Some(entry);
        }
        let (_, ranks) = self.path.last_mut().expect("the entry is in this leaf");
        match self.reverse {
            true => ranks.end += 1,
            false => ranks.start -= 1,
        }
        None
    }

    fn push_whole_node(&mut self, node: Node<'a>) {
        let view = node.load();
        let ranks = 0..view.get_length();
        self.push_ranks(view, ranks.clone());
        match node.is_leaf() {
            true => ranks.for_each(|rank| view.get_record(rank).prefetch_with_value()),
            false => ranks.for_each(|rank| view.get_child(rank).prefetch()),
        }
    }

    /// Schedules the children that follow the one at `rank` in the direction of the scan.
    #[inline]
    fn push_branch(&mut self, view: NodeView<'a>, rank: usize) {
        match self.reverse {
            true => self.push_ranks(view, 0..rank),
            false => self.push_ranks(view, rank + 1..view.get_length()),
        }
    }

    #[inline]
    fn push_ranks(&mut self, view: NodeView<'a>, ranks: Range<usize>) {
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
            } else if let Some(entry) = view.get_record(rank).find_entry(self.max_sequence_number) {
                return Some(entry);
            }
        }
    }
}

impl FusedIterator for Scan<'_> {}
