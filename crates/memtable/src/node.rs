//! B+tree nodes that one thread at a time changes while others read them.
//!
//! A node holds its items in *slots*, in the order written. Its permutation maps *ranks* (key
//! order) to slots. Beside each item is its key's *head*, so most comparisons read no record.
//!
//! Invariants:
//! - A slot is written once, before a release store of the permutation publishes it. The exception
//!   is a leaf's record pointer, which is replaced by a newer record with the same key.
//! - A node's key range never changes. A node that cannot take a change is *retired*: new nodes
//!   replace it in its parent, and it keeps its contents for readers that already reached it.
//! - Therefore any node that a reader reaches was current at some time after the reader loaded the
//!   root, and covers every earlier insert in its range.
//! - All nodes and records of a tree are in that tree's arena.

use std::alloc::Layout;
use std::cmp;
use std::hint::select_unpredictable;
use std::marker::PhantomData;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU8, AtomicU64};

use waybill_prefetch::{defer_prefetch_lines, prefetch_lines};

use crate::arena::{Allocator, Arena, Region};
use crate::key::get_head;
use crate::permutation::{Permutation, SLOT_COUNT};
use crate::record::Record;

/// A split leaves at least 2 children in a branch, and at least 6 unless keys ascend, in which
/// case its sibling has 10. No tree that fits in memory has this many levels.
pub(crate) const MAX_LEVEL_COUNT: usize = 24;

/// The leading bytes that all keys of a node share, and that its heads omit.
#[derive(Clone, Copy, Default)]
pub(crate) struct Prefix {
    pub(crate) length: u16,
    /// False if every key in the node's range has the prefix. True if only the keys present are
    /// known to have it, so that searches and inserts must compare it.
    pub(crate) needs_check: bool,
}

/// A leaf, or the part of a branch that a descent reads.
#[derive(Default)]
#[repr(C, align(64))]
struct Base {
    permutation: AtomicU64,
    prefix: Prefix,
    is_leaf: bool,
    is_retired: AtomicBool,
    used_slot_count: AtomicU8,
    heads: [AtomicU64; SLOT_COUNT],
    /// Records in a leaf, children in a branch.
    targets: [AtomicPtr<()>; SLOT_COUNT],
}

const BASE_LINE_COUNT: usize = 4;
const _: () = assert!(size_of::<Base>() == BASE_LINE_COUNT * align_of::<Base>());

#[derive(Default)]
#[repr(C)]
struct Branch {
    base: Base,
    /// The first record of each child when it was created. Keys are never removed, so its key is
    /// the child's inclusive lower bound, except in the first child of a level, which has none.
    separators: [AtomicPtr<()>; SLOT_COUNT],
}

/// The contents of a slot: a record in a leaf, or a separator and a child in a branch.
#[derive(Clone, Copy)]
pub(crate) struct Item<'a> {
    pub(crate) record: Record<'a>,
    pub(crate) child: Option<Node<'a>>,
}

impl<'a> Item<'a> {
    /// Returns an item for a leaf.
    pub(crate) fn from_record(record: Record<'a>) -> Self {
        Self {
            record,
            child: None,
        }
    }

    #[inline]
    pub(crate) fn get_head(self, prefix: Prefix) -> u64 {
        get_head(self.record.get_key(), prefix.length.into())
    }
}

/// The root pointer and the arena that it points into.
#[derive(Default)]
pub(crate) struct Tree {
    root: AtomicPtr<Base>,
    pub(crate) arena: Arena,
}

impl Tree {
    #[inline]
    pub(crate) fn load_root(&self) -> Option<Node<'_>> {
        NonNull::new(self.root.load(Acquire)).map(|root| Node(root, PhantomData))
    }

    /// Returns the leaf whose range contains `key`, or `None` if the tree is empty.
    pub(crate) fn find_leaf(&self, key: &[u8]) -> Option<Node<'_>> {
        Some(self.load_root()?.find_leaf(key))
    }

    /// Returns the inclusive lower bound of the leaf of `key`, unless that is the first leaf.
    pub(crate) fn find_leaf_bound(&self, key: &[u8]) -> Option<&[u8]> {
        let (mut node, mut bound) = (self.load_root()?, None);
        while !node.is_leaf() {
            let branch = node.load();
            let rank = branch.find_child_rank(key);
            bound = (rank > 0).then(|| branch.get_record(rank)).or(bound);
            node = branch.get_child(rank);
        }
        bound.map(Record::get_key)
    }

    /// Returns the last leaf if `key` follows its first key. Compares only those two keys.
    pub(crate) fn find_last_leaf_for(&self, key: &[u8]) -> Option<Node<'_>> {
        let mut view = self.load_root()?.load();
        while !view.node.is_leaf() {
            view = view.get_child(view.get_length() - 1).load();
        }
        (key > view.get_record(0).get_key()).then_some(view.node)
    }

    pub(crate) fn store_root(&self, root: Node<'_>) {
        self.root.store(root.0.as_ptr(), Release);
    }
}

/// A reference to an initialized node in an arena that outlives `'a`.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a>(NonNull<Base>, PhantomData<&'a Base>);

// SAFETY: a node is a shared reference to immutable and atomic fields.
unsafe impl Send for Node<'_> {}
// SAFETY: as for `Send`.
unsafe impl Sync for Node<'_> {}

impl<'a> Node<'a> {
    /// Creates a node from sorted `items`. `get_item_head` maps an index in `items` to its head.
    pub(crate) fn create(
        allocator: &mut Allocator<'a>,
        prefix: Prefix,
        items: &[Item<'a>],
        get_item_head: impl Fn(usize) -> u64,
    ) -> Self {
        let is_leaf = items[0].child.is_none();
        let base = Base {
            permutation: Permutation::create_identity(items.len()).0.into(),
            prefix,
            is_leaf,
            used_slot_count: (items.len() as u8).into(),
            ..Base::default()
        };
        let pointer = if is_leaf {
            move_to_arena(allocator, base)
        } else {
            move_to_arena(
                allocator,
                Branch {
                    base,
                    ..Branch::default()
                },
            )
            .cast()
        };
        let node = Self(pointer, PhantomData);
        for (slot, &item) in items.iter().enumerate() {
            node.write_slot(slot, get_item_head(slot), item);
        }
        node
    }

    #[inline]
    fn get_base(self) -> &'a Base {
        // SAFETY: the node is initialized and only changed through atomics for `'a`.
        unsafe { self.0.as_ref() }
    }

    #[inline]
    fn get_record_pointers(self) -> &'a [AtomicPtr<()>; SLOT_COUNT] {
        if self.is_leaf() {
            return &self.get_base().targets;
        }
        // SAFETY: `create` allocated a whole `Branch`, whose first field is the base.
        unsafe { &self.0.cast::<Branch>().as_ref().separators }
    }

    #[inline]
    fn write_slot(self, slot: usize, head: u64, item: Item<'a>) {
        assert_eq!(item.child.is_none(), self.is_leaf());
        self.get_base().heads[slot].store(head, Relaxed);
        self.get_record_pointers()[slot].store(item.record.into_pointer(), Relaxed);
        if let Some(child) = item.child {
            self.get_base().targets[slot].store(child.0.as_ptr().cast(), Relaxed);
        }
    }

    #[inline]
    pub(crate) fn is_leaf(self) -> bool {
        self.get_base().is_leaf
    }

    pub(crate) fn is_retired(self) -> bool {
        self.get_base().is_retired.load(Relaxed)
    }

    pub(crate) fn mark_retired(self) {
        self.get_base().is_retired.store(true, Relaxed);
    }

    #[inline]
    pub(crate) fn prefetch(self) {
        prefetch_lines(self.0.as_ptr(), BASE_LINE_COUNT);
    }

    #[inline]
    pub(crate) fn defer_prefetch(self) {
        defer_prefetch_lines(self.0.as_ptr(), BASE_LINE_COUNT);
    }

    #[inline]
    pub(crate) fn load(self) -> NodeView<'a> {
        let permutation = Permutation(self.get_base().permutation.load(Acquire));
        NodeView {
            node: self,
            permutation,
        }
    }

    /// Returns the leaf at or below this node whose range contains `key`.
    #[inline]
    pub(crate) fn find_leaf(mut self, key: &[u8]) -> Self {
        while !self.is_leaf() {
            self = self.find_child(key);
        }
        self
    }

    /// Returns this branch's child whose range contains `key`, and prefetches it.
    #[inline]
    pub(crate) fn find_child(self, key: &[u8]) -> Self {
        let branch = self.load();
        let child = branch.get_child(branch.find_child_rank(key));
        child.prefetch();
        child
    }
}

fn move_to_arena<T>(allocator: &mut Allocator<'_>, value: T) -> NonNull<T> {
    let pointer = allocator.allocate(Region::Nodes, Layout::new::<T>()).cast();
    // SAFETY: the allocation is new and has the layout of `T`.
    unsafe { pointer.write(value) };
    pointer
}

/// A node's items at one instant, addressed by rank. Never empty.
#[derive(Clone, Copy)]
pub(crate) struct NodeView<'a> {
    pub(crate) node: Node<'a>,
    permutation: Permutation,
}

impl<'a> NodeView<'a> {
    #[inline]
    pub(crate) fn get_length(self) -> usize {
        self.permutation.get_length()
    }

    /// Returns whether the node is in the tree and still has the items of this view.
    pub(crate) fn is_current(self) -> bool {
        !self.node.is_retired() && self.node.load().permutation.0 == self.permutation.0
    }

    pub(crate) fn get_prefix(self) -> Prefix {
        self.node.get_base().prefix
    }

    #[inline]
    fn get_published_slot(self, rank: usize) -> usize {
        assert!(rank < self.get_length());
        self.permutation.get_slot(rank)
    }

    #[inline]
    pub(crate) fn get_head(self, rank: usize) -> u64 {
        self.node.get_base().heads[self.permutation.get_slot(rank)].load(Relaxed)
    }

    /// Returns a leaf's newest record or a branch's separator.
    #[inline]
    pub(crate) fn get_record(self, rank: usize) -> Record<'a> {
        let pointer = self.node.get_record_pointers()[self.get_published_slot(rank)].load(Acquire);
        // SAFETY: a published slot holds a record of the same arena. The acquire load of the
        // permutation, or of a replaced pointer, orders the record's creation before this.
        unsafe { Record::from_pointer(pointer) }
    }

    #[inline]
    pub(crate) fn get_item(self, rank: usize) -> Item<'a> {
        let child = (!self.node.is_leaf()).then(|| self.get_child(rank));
        Item {
            record: self.get_record(rank),
            child,
        }
    }

    #[inline]
    pub(crate) fn get_child(self, rank: usize) -> Node<'a> {
        assert!(!self.node.is_leaf());
        let pointer = self.node.get_base().targets[self.get_published_slot(rank)].load(Relaxed);
        Node(
            NonNull::new(pointer.cast()).expect("slot is published"),
            PhantomData,
        )
    }

    /// Searches a leaf, with the result convention of [`slice::binary_search`].
    #[inline]
    pub(crate) fn search(self, key: &[u8]) -> Result<usize, usize> {
        self.search_from(0, key)
    }

    /// Returns the rank of the branch's child whose range contains `key`.
    #[inline]
    pub(crate) fn find_child_rank(self, key: &[u8]) -> usize {
        self.search_from(1, key).unwrap_or_else(|rank| rank - 1)
    }

    #[inline(always)]
    fn search_from(self, first_rank: usize, key: &[u8]) -> Result<usize, usize> {
        match self.compare_with_prefix(key) {
            cmp::Ordering::Less => return Err(first_rank),
            cmp::Ordering::Greater => return Err(self.get_length()),
            cmp::Ordering::Equal => {}
        }
        let head = get_head(key, self.get_prefix().length.into());
        let end_rank = self.count_heads_up_to(head).max(first_rank);
        if end_rank == first_rank || self.get_head(end_rank - 1) != head {
            return Err(end_rank);
        }
        self.search_equal_heads(first_rank..end_rank, head, key)
    }

    /// Returns `Equal` if `key` has the node's prefix, and otherwise its order relative to all keys.
    #[inline]
    fn compare_with_prefix(self, key: &[u8]) -> cmp::Ordering {
        let Prefix {
            length,
            needs_check,
        } = self.get_prefix();
        if !needs_check {
            return cmp::Ordering::Equal;
        }
        let length = usize::from(length);
        key[..length.min(key.len())].cmp(&self.get_record(0).get_key()[..length])
    }

    /// Binary search without branches, whose outcomes would be unpredictable.
    #[inline]
    fn count_heads_up_to(self, head: u64) -> usize {
        let mut count = 0;
        for step in [8, 4, 2, 1] {
            let rank = cmp::min(count + step, self.get_length()) - 1;
            count = select_unpredictable(self.get_head(rank) <= head, rank + 1, count);
        }
        count
    }

    /// Searches `ranks`, which ends with at least one head equal to `head`, by complete keys.
    fn search_equal_heads(
        self,
        mut ranks: Range<usize>,
        head: u64,
        key: &[u8],
    ) -> Result<usize, usize> {
        // The last key is compared first, because keys with equal heads often arrive ascending.
        let mut rank = ranks.end - 1;
        while !ranks.is_empty() {
            let compare_keys = || self.get_record(rank).get_key().cmp(key);
            match self.get_head(rank).cmp(&head).then_with(compare_keys) {
                cmp::Ordering::Less => ranks.start = rank + 1,
                cmp::Ordering::Equal => return Ok(rank),
                cmp::Ordering::Greater => ranks.end = rank,
            }
            rank = ranks.start.midpoint(ranks.end);
        }
        Err(ranks.start)
    }

    /// Returns the number of keys below `key` if the heads decide it, and otherwise the first record
    /// that a search must read.
    #[inline]
    pub(crate) fn search_heads(self, key: &[u8]) -> Result<usize, Record<'a>> {
        let prefix = self.get_prefix();
        if prefix.needs_check {
            return Err(self.get_record(0));
        }
        let head = get_head(key, prefix.length.into());
        match self.count_heads_up_to(head) {
            count @ 1.. if self.get_head(count - 1) == head => Err(self.get_record(count - 1)),
            count => Ok(count),
        }
    }

    /// Returns ranks that include those of the leaf's keys from `start` through `end`, judging by
    /// their heads. `start` must be in the leaf's range.
    #[inline]
    pub(crate) fn bound_ranks(
        self,
        start: &[u8],
        end: Option<&[u8]>,
        reverse: bool,
    ) -> Range<usize> {
        if self.compare_with_prefix(start).is_ne() {
            return 0..self.get_length();
        }
        let length = usize::from(self.get_prefix().length);
        let end = end.filter(|end| end.starts_with(&start[..length]));
        let heads = [Some(start), end].map(|key| Some(get_head(key?, length)));
        let (lower, upper) = (heads[usize::from(reverse)], heads[usize::from(!reverse)]);
        let below_lower = lower.and_then(|head| head.checked_sub(1));
        below_lower.map_or(0, |head| self.count_heads_up_to(head))
            ..upper.map_or(self.get_length(), |head| self.count_heads_up_to(head))
    }

    pub(crate) fn has_equal_heads(self) -> bool {
        (1..self.get_length()).any(|rank| self.get_head(rank - 1) == self.get_head(rank))
    }

    /// Returns true if the item with the highest key is also the one written last.
    pub(crate) fn is_last_item_newest(self) -> bool {
        self.get_published_slot(self.get_length() - 1) + 1 == self.get_used_slot_count()
    }

    fn get_used_slot_count(self) -> usize {
        self.node.get_base().used_slot_count.load(Relaxed).into()
    }

    /// Publishes `record` as the newest one of the leaf's key at `rank`.
    pub(crate) fn replace_record(self, rank: usize, record: Record<'a>) {
        let slot = self.get_published_slot(rank);
        self.node.get_record_pointers()[slot].store(record.into_pointer(), Release);
    }

    /// Atomically replaces the items at `ranks` by `items`. Returns false, and changes nothing, if
    /// too few slots are unused or an item lacks the node's prefix. The view must be current.
    #[inline]
    pub(crate) fn try_splice(self, ranks: Range<usize>, items: &[Item<'a>]) -> bool {
        let first_slot = self.get_used_slot_count();
        let has_prefix = |item: &Item| self.compare_with_prefix(item.record.get_key()).is_eq();
        if first_slot + items.len() > SLOT_COUNT || !items.iter().all(has_prefix) {
            return false;
        }
        let mut permutation = ranks
            .clone()
            .rev()
            .fold(self.permutation, Permutation::remove);
        for (index, &item) in items.iter().enumerate() {
            let head = item.get_head(self.get_prefix());
            self.node.write_slot(first_slot + index, head, item);
            permutation = permutation.insert(ranks.start + index, first_slot + index);
        }
        let base = self.node.get_base();
        base.used_slot_count
            .store((first_slot + items.len()) as u8, Relaxed);
        base.permutation.store(permutation.0, Release);
        true
    }
}
