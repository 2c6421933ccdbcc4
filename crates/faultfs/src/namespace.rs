//! Directory entries: the visible ones, the durable ones, and the unsynced changes between them.
//!
//! Invariants:
//! - Applying `changes` in order to `durable` yields `cached`.
//! - A change becomes durable as a whole, and only with the earlier changes that it depends on.
//!   So every outcome of a power loss is a tree in which an inode has at most one name.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::Survival;

/// An inode number. It is never reused.
pub type InodeId = u64;

/// The key of a directory entry.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    pub directory: InodeId,
    pub name: Arc<str>,
}

impl Link {
    pub fn new(directory: InodeId, name: &str) -> Self {
        let name = name.into();
        Self { directory, name }
    }
}

type Entries = BTreeMap<Link, InodeId>;

/// A create (no `from`), a removal (no `to`) or a rename.
#[derive(Clone)]
pub struct EntryChange {
    pub inode: InodeId,
    pub is_directory: bool,
    pub from: Option<Link>,
    pub to: Option<Link>,
    /// The inode that loses its name: the removed or the replaced one.
    pub unlinked: Option<InodeId>,
}

impl EntryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(from) = &self.from {
            entries.remove(from);
        }
        if let Some(to) = &self.to {
            entries.insert(to.clone(), self.inode);
        }
    }

    fn get_links(&self) -> impl Iterator<Item = &Link> {
        self.from.iter().chain(&self.to)
    }

    fn modifies_directory(&self, directory: InodeId) -> bool {
        self.get_links().any(|link| link.directory == directory)
    }

    fn reparents_directory(&self) -> bool {
        self.is_directory
            && matches!((&self.from, &self.to), (Some(from), Some(to)) if from.directory != to.directory)
    }

    /// Returns whether this change without `earlier` could overwrite an entry, remove a directory
    /// that is not empty, or form a cycle.
    fn depends_on(&self, earlier: &Self) -> bool {
        (self.get_links()).any(|link| earlier.get_links().any(|other| link == other))
            || (self.unlinked).is_some_and(|inode| earlier.modifies_directory(inode))
            || (self.reparents_directory() && earlier.reparents_directory())
    }
}

#[derive(Clone, Default)]
pub struct Namespace {
    cached: Entries,
    durable: Entries,
    changes: Vec<EntryChange>,
}

impl Namespace {
    pub fn find_entry(&self, link: &Link) -> Option<InodeId> {
        self.cached.get(link).copied()
    }

    /// Returns the entries of `directory`, sorted by name.
    pub fn list_entries(&self, directory: InodeId) -> impl Iterator<Item = (&Link, InodeId)> {
        (self.cached.range(Link::new(directory, "")..))
            .take_while(move |(link, _)| link.directory == directory)
            .map(|(link, &inode)| (link, inode))
    }

    /// Returns the inodes that may have a name after a power loss.
    pub fn list_recoverable_inodes(&self) -> impl Iterator<Item = InodeId> {
        let changed_inodes = self.changes.iter().map(|change| change.inode);
        self.durable.values().copied().chain(changed_inodes)
    }

    pub fn apply_change(&mut self, change: EntryChange) {
        change.apply_to(&mut self.cached);
        self.changes.push(change);
    }

    /// Makes the changes to `directory` durable, with the changes that they depend on.
    pub fn sync_directory(&mut self, directory: InodeId) {
        let mut synced: Vec<EntryChange> = Vec::new();
        for change in std::mem::take(&mut self.changes).into_iter().rev() {
            if change.modifies_directory(directory)
                || synced.iter().any(|later| later.depends_on(&change))
            {
                synced.push(change);
            } else {
                self.changes.push(change);
            }
        }
        self.changes.reverse();
        for change in synced.iter().rev() {
            change.apply_to(&mut self.durable);
        }
    }

    pub fn sync_all(&mut self) {
        self.durable = self.cached.clone();
        self.changes.clear();
    }

    /// Returns the entries after a power loss. Some may be unreachable from the root.
    pub fn simulate_power_loss(&self, survival: Survival, random: &mut SmallRng) -> Self {
        let probability = survival.choose_probability(random);
        let mut entries = self.durable.clone();
        let mut lost: Vec<&EntryChange> = Vec::new();
        for change in &self.changes {
            if random.random_bool(probability)
                && !lost.iter().any(|earlier| change.depends_on(earlier))
            {
                change.apply_to(&mut entries);
            } else {
                lost.push(change);
            }
        }
        Self {
            cached: entries,
            ..Self::default()
        }
    }
}
