//! Inserts into the tree, and replaces the nodes that overflow.

use std::ops::Range;

use arrayvec::ArrayVec;
use parking_lot::Mutex;
use waybill_entry::{FoldedEntry, MergeOperator};

use crate::arena::Allocator;
use crate::key::get_common_prefix_length;
use crate::node::{Item, MAX_LEVEL_COUNT, Node, NodeView, Prefix, Tree};
use crate::permutation::SLOT_COUNT;
use crate::record::Record;
use crate::{Entry, MemtableWriter, SequenceNumber};

/// A rebuilt node with more items is split. A branch uses two slots per split of a child, so it
/// can run out of slots while it has few items.
const MAX_UNSPLIT_ITEM_COUNT: usize = 11;
/// The items that a split gives to the right node when keys ascend.
const ASCENDING_SPLIT_ITEM_COUNT: usize = 2;
/// A checked prefix is this much shorter than possible, so that most later keys also have it.
const CHECKED_PREFIX_MARGIN_BYTES: usize = 4;

/// The one or two nodes that replace a retired node, each with its first key.
type Replacements<'a> = ArrayVec<Item<'a>, 2>;

/// The branches above a node, from the root downwards, each with the rank of the child taken.
type Path<'a> = [(NodeView<'a>, usize)];

/// The records whose keys bound a node's range. `None` is unbounded.
#[derive(Clone, Copy, Default)]
struct Fences<'a> {
    lower: Option<Record<'a>>,
    upper: Option<Record<'a>>,
}

impl<'a> Fences<'a> {
    fn find(path: &Path<'a>) -> Self {
        let ancestors = || path.iter().rev();
        let lower = ancestors().find(|(_, rank)| *rank > 0);
        let upper = ancestors().find(|(branch, rank)| rank + 1 < branch.get_length());
        Self {
            lower: lower.map(|&(branch, rank)| branch.get_record(rank)),
            upper: upper.map(|&(branch, rank)| branch.get_record(rank + 1)),
        }
    }
}

/// Changes the leaves of one [partition](crate::partition).
pub(crate) struct Inserter<'a> {
    tree: &'a Tree,
    branch_lock: &'a Mutex<()>,
    allocator: Allocator<'a>,
    operator: &'a dyn MergeOperator,
    is_deleted: &'a dyn Fn(&Entry<'_>) -> bool,
    folded: FoldedEntry,
    /// See [`crate::Memtable::get_folded_bytes`].
    pub(crate) folded_bytes: usize,
    /// The length of the longest value that this inserter has received or stored.
    pub(crate) max_value_bytes: usize,
}

impl<'a> Inserter<'a> {
    pub(crate) fn new(
        writer: &'a MemtableWriter,
        lane: usize,
        is_deleted: &'a dyn Fn(&Entry<'_>) -> bool,
    ) -> Self {
        let tree = &writer.get_memtable().tree;
        Self {
            tree,
            branch_lock: &writer.branch_lock,
            allocator: tree.arena.lock_lane(lane),
            operator: writer.operator,
            is_deleted,
            folded: FoldedEntry::default(),
            folded_bytes: 0,
            max_value_bytes: 0,
        }
    }

    pub(crate) fn get_allocated_bytes(&self) -> usize {
        self.allocator.get_allocated_bytes()
    }

    /// Inserts `entry` and returns true if its key is new. `leaf_hint` is a leaf, possibly retired,
    /// whose range contains the key.
    pub(crate) fn insert(&mut self, entry: &Entry, leaf_hint: Option<Node<'a>>) -> bool {
        self.max_value_bytes = self.max_value_bytes.max(entry.value.get_length());
        let current_hint = leaf_hint.filter(|leaf| !leaf.is_retired());
        let Some(leaf) = current_hint.or_else(|| self.tree.find_leaf(entry.key)) else {
            let record = Record::create(&mut self.allocator, entry, None);
            self.create_root(&[Item::from_record(record)]);
            return true;
        };
        let leaf = leaf.load();
        match leaf.search(entry.key) {
            Ok(rank) => {
                let record = self.create_successor(leaf.get_record(rank), entry);
                leaf.replace_record(rank, record);
                false
            }
            Err(rank) => {
                let record = Record::create(&mut self.allocator, entry, None);
                let item = Item::from_record(record);
                if !leaf.try_splice(rank..rank, &[item]) {
                    self.insert_by_rebuilding(rank, item);
                }
                true
            }
        }
    }

    /// Creates the record that follows `previous`. An operand is folded into it, so that a reader
    /// needs only one record.
    fn create_successor(&mut self, previous: Record<'a>, entry: &Entry) -> Record<'a> {
        if !entry.value.is_operand() {
            return Record::create(&mut self.allocator, entry, Some(previous));
        }
        self.folded.reset(entry.version, entry.value);
        match (previous.find_entry(SequenceNumber::MAX)).filter(|older| !(self.is_deleted)(older)) {
            Some(older) => {
                self.folded_bytes += older.value.get_length();
                self.folded
                    .add_older(self.operator, older.version, older.value);
            }
            None => self.folded.finish(self.operator),
        }
        let folded = Entry {
            version: self.folded.get_version(),
            value: self.folded.get_value(),
            ..*entry
        };
        self.max_value_bytes = self.max_value_bytes.max(folded.value.get_length());
        Record::create(&mut self.allocator, &folded, Some(previous))
    }

    /// Rebuilds the leaf for `item`, then each ancestor that cannot take its child's replacements.
    /// One store, to a permutation or to the root pointer, publishes all the new nodes.
    fn insert_by_rebuilding(&mut self, rank: usize, item: Item<'a>) {
        let (mut path, key) = (ArrayVec::new(), item.record.get_key());
        let leaf = self.find_path(key, &mut path);
        let mut replacements = self.rebuild_node(&path, leaf, rank..rank, &[item]);
        let _guard = self.branch_lock.lock();
        if !path.iter().all(|(branch, _)| branch.is_current()) {
            self.find_path(key, &mut path);
        }
        while let Some((parent, child_rank)) = path.pop() {
            let ranks = child_rank..child_rank + 1;
            if parent.try_splice(ranks.clone(), &replacements) {
                return;
            }
            replacements = self.rebuild_node(&path, parent, ranks, &replacements);
        }
        match replacements[0].child {
            Some(root) if replacements.len() == 1 => self.tree.store_root(root),
            _ => self.create_root(&replacements),
        }
    }

    /// Returns the leaf of `key`, and replaces `path` with the branches above it.
    fn find_path(
        &self,
        key: &[u8],
        path: &mut ArrayVec<(NodeView<'a>, usize), MAX_LEVEL_COUNT>,
    ) -> NodeView<'a> {
        path.clear();
        let mut view = self.tree.load_root().expect("the tree has a leaf").load();
        while !view.node.is_leaf() {
            let child_rank = view.find_child_rank(key);
            path.push((view, child_rank));
            view = view.get_child(child_rank).load();
        }
        view
    }

    fn create_root(&mut self, items: &[Item<'a>]) {
        let prefix = choose_prefix(Fences::default(), items);
        let get_item_head = |index: usize| items[index].get_head(prefix);
        let root = Node::create(&mut self.allocator, prefix, items, get_item_head);
        self.tree.store_root(root);
    }

    /// Retires `view`'s node, and copies it with `new_items` instead of the items at `ranks`.
    fn rebuild_node(
        &mut self,
        path: &Path<'a>,
        view: NodeView<'a>,
        ranks: Range<usize>,
        new_items: &[Item<'a>],
    ) -> Replacements<'a> {
        view.node.mark_retired();
        let mut items = ArrayVec::<Item, { SLOT_COUNT + 1 }>::new();
        items.extend((0..ranks.start).map(|rank| view.get_item(rank)));
        items.extend(new_items.iter().copied());
        items.extend((ranks.end..view.get_length()).map(|rank| view.get_item(rank)));
        let get_old_rank = |index: usize| match index.checked_sub(ranks.start) {
            None => Some(index),
            Some(offset) => Some(ranks.end + offset.checked_sub(new_items.len())?),
        };

        let is_ascending = ranks.end == view.get_length() && view.is_last_item_newest();
        let split_index = choose_split_index(items.len(), is_ascending);
        let parts = [0..split_index, split_index..items.len()];
        let prefixes = choose_split_prefixes(path, view, &items, split_index);

        let mut replacements = Replacements::new();
        for (indexes, prefix) in parts.into_iter().zip(prefixes) {
            let part = &items[indexes.clone()];
            let Some(&Item { record, .. }) = part.first() else {
                break;
            };
            record.prefetch();
            // Reusing heads avoids a cache miss per record.
            let can_reuse_heads = prefix.length == view.get_prefix().length;
            if !can_reuse_heads {
                part.iter().for_each(|item| item.record.prefetch());
            }
            let get_item_head = |index: usize| match get_old_rank(indexes.start + index) {
                Some(rank) if can_reuse_heads => view.get_head(rank),
                _ => part[index].get_head(prefix),
            };
            let node = Node::create(&mut self.allocator, prefix, part, get_item_head);
            let child = Some(node);
            replacements.push(Item { record, child });
        }
        replacements
    }
}

/// Returns the number of items for the left node, which is all of them if no split is needed.
fn choose_split_index(item_count: usize, is_ascending: bool) -> usize {
    if item_count <= MAX_UNSPLIT_ITEM_COUNT {
        item_count
    } else if is_ascending {
        item_count - ASCENDING_SPLIT_ITEM_COUNT
    } else {
        item_count / 2
    }
}

/// Chooses the prefixes of the two nodes that divide `items` and replace `view`'s node.
fn choose_split_prefixes<'a>(
    path: &Path<'a>,
    view: NodeView<'a>,
    items: &[Item<'a>],
    split_index: usize,
) -> [Prefix; 2] {
    // An unchecked prefix also holds for any part of the range. Finding a longer one costs a cache
    // miss per fence and record, so that waits until the heads fail to distinguish keys.
    if !view.get_prefix().needs_check && !view.has_equal_heads() {
        return [view.get_prefix(); 2];
    }
    let Fences { lower, upper } = Fences::find(path);
    let separator = items.get(split_index).map(|item| item.record);
    for record in [lower, separator, upper].into_iter().flatten() {
        record.prefetch();
    }
    [(lower, separator.or(upper)), (separator, upper)]
        .map(|(lower, upper)| choose_prefix(Fences { lower, upper }, items))
}

/// Chooses the prefix of a node that holds some of the sorted `items`.
///
/// The first and last node of each level lack a fence. They take a checked prefix from `items`,
/// since otherwise their heads would all be equal in a table whose keys have a long common prefix.
fn choose_prefix(fences: Fences<'_>, items: &[Item<'_>]) -> Prefix {
    let (length, needs_check) = if let (Some(lower), Some(upper)) = (fences.lower, fences.upper) {
        (
            get_common_prefix_length(lower.get_key(), upper.get_key()),
            false,
        )
    } else {
        let [first, last] = [0, items.len() - 1].map(|index| items[index].record.get_key());
        let length =
            get_common_prefix_length(first, last).saturating_sub(CHECKED_PREFIX_MARGIN_BYTES);
        (length, length > 0)
    };
    Prefix {
        length: length as u16,
        needs_check,
    }
}
