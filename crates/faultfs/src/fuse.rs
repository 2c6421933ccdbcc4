//! Translates FUSE requests to the operations of an [`Instance`].
//!
//! The kernel caches no data, name or attribute, so the instance is the only page cache and an
//! injected fault is visible to the next system call. The kernel implements `flock` itself.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request, RequestId,
    SecurityContext, SetAttr, WriteFlags,
};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use waybill_vfs::BLOCK_SIZE_BYTES;

use crate::FaultFileSystem;
use crate::disk::InodeKind;
use crate::instance::{Instance, State};
use crate::namespace::{InodeId, Link};

const CACHE_TIMEOUT: Duration = Duration::ZERO;
const FILE_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_NOFLUSH);
const MAX_NAME_BYTES: u32 = 255;

/// Sends the error of `$result` to `$reply` and returns, or evaluates to its value.
macro_rules! try_or_reply {
    ($reply:ident, $result:expr) => {
        match $result {
            Ok(value) => value,
            Err(error) => return $reply.error(fuser::Errno::from_i32(error.raw_os_error())),
        }
    };
}

type Listing = Vec<(Link, InodeId, FileType)>;

pub struct FuseAdapter {
    instance: Arc<Instance>,
    root: InodeId,
    next_directory_handle: AtomicU64,
    /// A snapshot per open directory keeps offsets stable while its reader removes entries.
    listings: Mutex<HashMap<FileHandle, Listing>>,
    blocked_syncs: Arc<Mutex<HashMap<RequestId, ReplyEmpty>>>,
}

impl FuseAdapter {
    pub fn new(file_system: &FaultFileSystem) -> Self {
        Self {
            instance: file_system.instance.clone(),
            root: file_system.instance.state.lock().disk.root,
            next_directory_handle: AtomicU64::new(0),
            listings: Mutex::default(),
            blocked_syncs: Arc::default(),
        }
    }

    fn get_inode(&self, node: INodeNo) -> InodeId {
        if node == INodeNo::ROOT {
            self.root
        } else {
            node.0
        }
    }

    fn create_link(&self, parent: INodeNo, name: &OsStr) -> Result<Link> {
        let name = name.to_str().ok_or(Errno::INVAL)?;
        Ok(Link::new(self.get_inode(parent), name))
    }

    fn run_operation<T>(&self, operation: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        operation(&mut *self.instance.lock_running()?)
    }

    /// Runs `operation` and returns the attributes of the inode that it returns.
    fn run_with_attributes(
        &self,
        operation: impl FnOnce(&mut State) -> Result<InodeId>,
    ) -> Result<FileAttr> {
        self.run_operation(|state| operation(state).and_then(|inode| get_attributes(state, inode)))
    }

    fn remove_entry(&self, parent: INodeNo, name: &OsStr, kind: InodeKind) -> Result<()> {
        self.run_operation(|state| state.remove_entry(self.create_link(parent, name)?, kind))
    }

    fn list_directory(&self, node: INodeNo) -> Result<Listing> {
        self.run_operation(|state| {
            (state.list_entries(self.get_inode(node))?.into_iter())
                .map(|(link, inode)| Ok((link, inode, get_attributes(state, inode)?.kind)))
                .collect()
        })
    }

    /// A sync that may block gets its own thread, so that it never occupies a request thread.
    fn sync_inode(&self, request: &Request, node: INodeNo, reply: ReplyEmpty) {
        let inode = self.get_inode(node);
        let state = try_or_reply!(reply, self.instance.lock_running());
        if !state.can_sync_block() {
            return send_result(reply, self.instance.sync_inode(state, inode));
        }
        drop(state);
        let request_id = request.request_id();
        self.blocked_syncs.lock().insert(request_id, reply);
        let (instance, blocked_syncs) = (self.instance.clone(), self.blocked_syncs.clone());
        thread::spawn(move || {
            let result = instance.sync_inode(instance.state.lock(), inode);
            if let Some(reply) = blocked_syncs.lock().remove(&request_id) {
                send_result(reply, result);
            }
        });
    }
}

fn send_result(reply: ReplyEmpty, result: Result<()>) {
    try_or_reply!(reply, result);
    reply.ok();
}

fn get_attributes(state: &State, inode: InodeId) -> Result<FileAttr> {
    let (kind, perm, size) = match state.disk.get_file(inode) {
        Ok(file) => (FileType::RegularFile, 0o644, file.get_contents().length),
        Err(Errno::ISDIR) => (FileType::Directory, 0o755, 0),
        Err(error) => return Err(error),
    };
    Ok(FileAttr {
        ino: INodeNo(inode),
        size,
        blocks: size.div_ceil(512),
        atime: UNIX_EPOCH,
        mtime: UNIX_EPOCH,
        ctime: UNIX_EPOCH,
        crtime: UNIX_EPOCH,
        kind,
        perm,
        nlink: 1,
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
        rdev: 0,
        blksize: BLOCK_SIZE_BYTES as u32,
        flags: 0,
    })
}

fn check_alignment(flags: OpenFlags, offset: u64, length: usize) -> Result<()> {
    let is_direct = OFlags::from_bits_retain(flags.0 as u32).contains(OFlags::DIRECT);
    if is_direct && !(offset as usize | length).is_multiple_of(BLOCK_SIZE_BYTES) {
        return Err(Errno::INVAL);
    }
    Ok(())
}

impl Filesystem for FuseAdapter {
    /// Without a reply to its held sync, a process would not exit even after SIGKILL. The sync
    /// itself stays held, like one that the device has not completed.
    fn interrupt(
        &self,
        _: &Request,
        request_id: RequestId,
    ) -> std::result::Result<(), fuser::Errno> {
        if let Some(reply) = self.blocked_syncs.lock().remove(&request_id) {
            reply.error(fuser::Errno::EINTR);
        }
        Ok(())
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let find = |state: &mut State| state.disk.find_entry(&self.create_link(parent, name)?);
        let attributes = try_or_reply!(reply, self.run_with_attributes(find));
        reply.entry(&CACHE_TIMEOUT, &attributes, Generation(0));
    }

    fn getattr(&self, _: &Request, node: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let result = self.run_with_attributes(|_| Ok(self.get_inode(node)));
        let attributes = try_or_reply!(reply, result);
        reply.attr(&CACHE_TIMEOUT, &attributes);
    }

    fn setattr(
        &self,
        _: &Request,
        node: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let inode = self.get_inode(node);
        let result = self.run_with_attributes(|state| match changes.size {
            Some(length) => state.set_length(inode, length).map(|()| inode),
            None => Ok(inode),
        });
        let attributes = try_or_reply!(reply, result);
        reply.attr(&CACHE_TIMEOUT, &attributes);
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let result = self.run_with_attributes(|state| {
            state.create_entry(self.create_link(parent, name)?, InodeKind::Directory)
        });
        let attributes = try_or_reply!(reply, result);
        reply.entry(&CACHE_TIMEOUT, &attributes, Generation(0));
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let create = |state: &mut State| state.create_file(self.create_link(parent, name)?);
        let attributes = try_or_reply!(reply, self.run_with_attributes(create));
        let (generation, handle) = (Generation(0), FileHandle(0));
        reply.created(&CACHE_TIMEOUT, &attributes, generation, handle, FILE_FLAGS);
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        send_result(reply, self.remove_entry(parent, name, InodeKind::File));
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        send_result(reply, self.remove_entry(parent, name, InodeKind::Directory));
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !flags.is_empty() {
            return reply.error(fuser::Errno::EINVAL);
        }
        let result = self.run_operation(|state| {
            let from = self.create_link(parent, name)?;
            state.rename_entry(from, self.create_link(new_parent, new_name)?)
        });
        send_result(reply, result);
    }

    fn open(&self, _: &Request, node: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        try_or_reply!(reply, self.run_operation(|state| state.open_file(node.0)));
        reply.opened(FileHandle(0), FILE_FLAGS);
    }

    fn release(
        &self,
        _: &Request,
        node: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.instance.state.lock().disk.close_handle(node.0);
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut buffer = vec![0; length as usize];
        try_or_reply!(reply, check_alignment(flags, offset, buffer.len()));
        let result = self.run_operation(|state| state.read_at(node.0, &mut buffer, offset));
        let read_length = try_or_reply!(reply, result);
        reply.data(&buffer[..read_length]);
    }

    fn write(
        &self,
        _: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        try_or_reply!(reply, check_alignment(flags, offset, bytes.len()));
        let result = self.run_operation(|state| state.write_at(node.0, bytes, offset));
        try_or_reply!(reply, result);
        reply.written(bytes.len() as u32);
    }

    fn fallocate(
        &self,
        _: &Request,
        node: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode.is_empty() {
            return reply.error(fuser::Errno::EOPNOTSUPP);
        }
        let result = self.run_operation(|state| state.allocate_space(node.0, offset + length));
        send_result(reply, result);
    }

    fn fsync(&self, request: &Request, node: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync_inode(request, node, reply);
    }

    fn fsyncdir(
        &self,
        request: &Request,
        node: INodeNo,
        _: FileHandle,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.sync_inode(request, node, reply);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = self.next_directory_handle.fetch_add(1, Ordering::Relaxed);
        reply.opened(FileHandle(handle), FopenFlags::empty());
    }

    fn readdir(
        &self,
        _: &Request,
        node: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let mut listings = self.listings.lock();
        let listing = listings.entry(handle).or_default();
        if offset == 0 {
            *listing = try_or_reply!(reply, self.list_directory(node));
        }
        for (index, (link, inode, kind)) in listing.iter().enumerate().skip(offset as usize) {
            let is_full = reply.add(INodeNo(*inode), index as u64 + 1, *kind, &*link.name);
            if is_full {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.listings.lock().remove(&handle);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let state = try_or_reply!(reply, self.instance.lock_running());
        let block_bytes = BLOCK_SIZE_BYTES as u32;
        let total = state.get_capacity_bytes() / u64::from(block_bytes);
        let free = state.get_available_bytes() / u64::from(block_bytes);
        reply.statfs(
            total,
            free,
            free,
            0,
            0,
            block_bytes,
            MAX_NAME_BYTES,
            block_bytes,
        );
    }
}
