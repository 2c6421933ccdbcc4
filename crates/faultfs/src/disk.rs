//! The inodes of one file system, with the POSIX rules for changing them. Injects no errors.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rustix::io::{Errno, Result};

use crate::Survival;
use crate::contents::PAGE_BYTES;
use crate::file_data::FileData;
use crate::namespace::{EntryChange, InodeId, Link, Namespace};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InodeKind {
    File,
    Directory,
}

#[derive(Clone)]
struct Inode {
    /// `None` for a directory.
    data: Option<Arc<FileData>>,
    /// The current name, or the last one if the inode is unlinked. `None` for the root.
    link: Option<Link>,
    is_linked: bool,
    handle_count: usize,
}

impl Inode {
    fn new(data: Option<Arc<FileData>>, link: Option<Link>) -> Self {
        Self {
            data,
            link,
            is_linked: true,
            handle_count: 0,
        }
    }

    fn is_in_use(&self) -> bool {
        self.is_linked || self.handle_count > 0
    }
}

#[derive(Clone)]
pub struct Disk {
    pub root: InodeId,
    inodes: BTreeMap<InodeId, Inode>,
    namespace: Namespace,
    next_inode: InodeId,
}

/// Starts a range of inode numbers that no other disk is likely to use.
fn choose_first_inode(random: &mut SmallRng) -> InodeId {
    random.random_range(1 << 32..1 << 62)
}

fn split_path(path: &Path) -> impl DoubleEndedIterator<Item = Result<&str>> {
    path.components().filter_map(|component| match component {
        Component::RootDir | Component::CurDir => None,
        Component::Normal(name) => Some(name.to_str().ok_or(Errno::INVAL)),
        Component::ParentDir | Component::Prefix(_) => Some(Err(Errno::INVAL)),
    })
}

impl Disk {
    pub fn new(random: &mut SmallRng) -> Self {
        Self::with_root(choose_first_inode(random))
    }

    fn with_root(root: InodeId) -> Self {
        Self {
            root,
            inodes: [(root, Inode::new(None, None))].into(),
            namespace: Namespace::default(),
            next_inode: root + 1,
        }
    }

    fn get_inode(&self, inode: InodeId) -> Result<&Inode> {
        self.inodes.get(&inode).ok_or(Errno::NOENT)
    }

    fn get_inode_mut(&mut self, inode: InodeId) -> Result<&mut Inode> {
        self.inodes.get_mut(&inode).ok_or(Errno::NOENT)
    }

    pub fn get_kind(&self, inode: InodeId) -> Result<InodeKind> {
        Ok(match self.get_inode(inode)?.data {
            Some(_) => InodeKind::File,
            None => InodeKind::Directory,
        })
    }

    fn check_kind(&self, inode: InodeId, expected_kind: InodeKind) -> Result<()> {
        match self.get_kind(inode)? {
            kind if kind == expected_kind => Ok(()),
            InodeKind::File => Err(Errno::NOTDIR),
            InodeKind::Directory => Err(Errno::ISDIR),
        }
    }

    pub fn get_file(&self, inode: InodeId) -> Result<&FileData> {
        self.get_inode(inode)?.data.as_deref().ok_or(Errno::ISDIR)
    }

    pub fn get_file_mut(&mut self, inode: InodeId) -> Result<&mut FileData> {
        let data = self.get_inode_mut(inode)?.data.as_mut();
        data.map(Arc::make_mut).ok_or(Errno::ISDIR)
    }

    /// Returns the absolute path of `inode`, or its last one if it is unlinked.
    pub fn get_path(&self, inode: InodeId) -> PathBuf {
        match self
            .inodes
            .get(&inode)
            .and_then(|inode| inode.link.as_ref())
        {
            Some(link) => self.get_link_path(link),
            None => "/".into(),
        }
    }

    pub fn get_link_path(&self, link: &Link) -> PathBuf {
        self.get_path(link.directory).join(&*link.name)
    }

    pub fn find_entry(&self, link: &Link) -> Result<InodeId> {
        self.check_kind(link.directory, InodeKind::Directory)?;
        self.namespace.find_entry(link).ok_or(Errno::NOENT)
    }

    /// Resolves `path`. A relative path starts at the root.
    pub fn resolve_path(&self, path: &Path) -> Result<InodeId> {
        split_path(path).try_fold(self.root, |directory, name| {
            self.find_entry(&Link::new(directory, name?))
        })
    }

    /// Resolves all components of `path` except the last.
    pub fn resolve_link(&self, path: &Path) -> Result<Link> {
        let name = split_path(path).next_back().ok_or(Errno::BUSY)??;
        let directory = self.resolve_path(path.parent().ok_or(Errno::BUSY)?)?;
        Ok(Link::new(directory, name))
    }

    pub fn list_entries(&self, directory: InodeId) -> Result<Vec<(Link, InodeId)>> {
        self.check_kind(directory, InodeKind::Directory)?;
        let entries = self.namespace.list_entries(directory);
        Ok(entries.map(|(link, inode)| (link.clone(), inode)).collect())
    }

    /// Returns the files that have a name, in no particular order.
    pub fn list_files(&self) -> impl Iterator<Item = (PathBuf, &FileData)> {
        (self.inodes.iter())
            .filter(|(_, inode)| inode.is_linked)
            .filter_map(|(&id, inode)| Some((self.get_path(id), inode.data.as_deref()?)))
    }

    /// Returns the space of all linked or open files, counting holes as allocated.
    pub fn get_used_bytes(&self) -> u64 {
        (self.inodes.values())
            .filter(|inode| inode.is_in_use())
            .filter_map(|inode| inode.data.as_deref())
            .map(|data| (data.get_contents().length).next_multiple_of(PAGE_BYTES as u64))
            .sum()
    }

    pub fn create_entry(&mut self, link: Link, kind: InodeKind) -> Result<InodeId> {
        self.check_kind(link.directory, InodeKind::Directory)?;
        if self.namespace.find_entry(&link).is_some() {
            return Err(Errno::EXIST);
        }
        let inode = self.allocate_inode();
        self.insert_inode(inode, link, (kind == InodeKind::File).then(Arc::default));
        Ok(inode)
    }

    fn allocate_inode(&mut self) -> InodeId {
        self.next_inode += 1;
        self.next_inode - 1
    }

    fn insert_inode(&mut self, inode: InodeId, link: Link, data: Option<Arc<FileData>>) {
        self.namespace.apply_change(EntryChange {
            inode,
            is_directory: data.is_none(),
            from: None,
            to: Some(link.clone()),
            unlinked: None,
        });
        self.inodes.insert(inode, Inode::new(data, Some(link)));
    }

    fn unlink_inode(&mut self, inode: InodeId, kind: InodeKind) -> Result<()> {
        self.check_kind(inode, kind)?;
        if self.namespace.list_entries(inode).next().is_some() {
            return Err(Errno::NOTEMPTY);
        }
        self.get_inode_mut(inode)?.is_linked = false;
        Ok(())
    }

    pub fn remove_entry(&mut self, link: Link, kind: InodeKind) -> Result<()> {
        let inode = self.find_entry(&link)?;
        self.unlink_inode(inode, kind)?;
        self.namespace.apply_change(EntryChange {
            inode,
            is_directory: kind == InodeKind::Directory,
            from: Some(link),
            to: None,
            unlinked: Some(inode),
        });
        Ok(())
    }

    pub fn rename_entry(&mut self, from: Link, to: Link) -> Result<()> {
        let inode = self.find_entry(&from)?;
        self.check_kind(to.directory, InodeKind::Directory)?;
        if from == to {
            return Ok(());
        }
        if self
            .get_path(to.directory)
            .starts_with(self.get_path(inode))
        {
            return Err(Errno::INVAL);
        }
        let kind = self.get_kind(inode)?;
        let unlinked = self.namespace.find_entry(&to);
        if let Some(replaced) = unlinked {
            self.unlink_inode(replaced, kind)?;
        }
        self.get_inode_mut(inode)?.link = Some(to.clone());
        self.namespace.apply_change(EntryChange {
            inode,
            is_directory: kind == InodeKind::Directory,
            from: Some(from),
            to: Some(to),
            unlinked,
        });
        Ok(())
    }

    pub fn sync_directory(&mut self, directory: InodeId) -> Result<()> {
        self.check_kind(directory, InodeKind::Directory)?;
        self.namespace.sync_directory(directory);
        self.remove_unreferenced_inodes();
        Ok(())
    }

    pub fn sync_all(&mut self) {
        for data in (self.inodes.values_mut()).filter_map(|inode| inode.data.as_mut()) {
            let change_count = data.get_change_count();
            Arc::make_mut(data).sync_changes(change_count);
        }
        self.namespace.sync_all();
        self.remove_unreferenced_inodes();
    }

    pub fn open_handle(&mut self, inode: InodeId) -> Result<()> {
        self.get_inode_mut(inode)?.handle_count += 1;
        Ok(())
    }

    pub fn close_handle(&mut self, inode: InodeId) {
        let inode = self.get_inode_mut(inode).expect("an open inode exists");
        inode.handle_count -= 1;
        if !inode.is_in_use() {
            self.remove_unreferenced_inodes();
        }
    }

    fn remove_unreferenced_inodes(&mut self) {
        if !self.inodes.values().all(Inode::is_in_use) {
            let recoverable: BTreeSet<_> = self.namespace.list_recoverable_inodes().collect();
            (self.inodes).retain(|id, inode| inode.is_in_use() || recoverable.contains(id));
        }
    }

    /// Returns the same inodes and unsynced changes without open handles. Inodes that are created
    /// later differ between the two disks.
    pub fn clone_without_handles(&self, random: &mut SmallRng) -> Self {
        let mut disk = self.clone();
        disk.next_inode = choose_first_inode(random);
        for inode in disk.inodes.values_mut() {
            inode.handle_count = 0;
        }
        disk.remove_unreferenced_inodes();
        disk
    }

    /// Returns a synced disk that has the visible files under new inode numbers.
    pub fn copy_files(&self, random: &mut SmallRng) -> Self {
        let disk = Self::new(random);
        self.copy_tree(&self.namespace, disk, |disk, _, data| {
            (disk.allocate_inode(), data.map(|data| data.copy_contents()))
        })
    }

    pub fn simulate_power_loss(&self, survival: Survival, random: &mut SmallRng) -> Self {
        let namespace = self.namespace.simulate_power_loss(survival, random);
        let mut disk = Self::with_root(self.root);
        disk.next_inode = choose_first_inode(random);
        self.copy_tree(&namespace, disk, |_, inode, data| {
            let data = data.map(|data| data.simulate_power_loss(survival, random));
            (inode, data)
        })
    }

    /// Fills the empty `disk` with the inodes that `namespace` reaches from the root, and syncs it.
    fn copy_tree(
        &self,
        namespace: &Namespace,
        mut disk: Self,
        mut copy_inode: impl FnMut(
            &mut Self,
            InodeId,
            Option<&Arc<FileData>>,
        ) -> (InodeId, Option<Arc<FileData>>),
    ) -> Self {
        let mut directories = vec![(self.root, disk.root)];
        while let Some((source, directory)) = directories.pop() {
            for (link, inode) in namespace.list_entries(source) {
                let (copy, data) = copy_inode(&mut disk, inode, self.inodes[&inode].data.as_ref());
                if data.is_none() {
                    directories.push((inode, copy));
                }
                let name = link.name.clone();
                disk.insert_inode(copy, Link { directory, name }, data);
            }
        }
        disk.namespace.sync_all();
        disk
    }
}
