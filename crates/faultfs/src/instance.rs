//! One boot of a disk: runs operations on inodes and injects faults into them. The in-process and
//! the FUSE interfaces both translate their calls to these operations.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::Rng;
use rand::rngs::SmallRng;
use rustix::io::{Errno, Result};
use waybill_vfs::BLOCK_SIZE_BYTES;

use crate::contents::PAGE_BYTES;
use crate::disk::{Disk, InodeKind};
use crate::faults::{DelayRule, Fault, HoldRule, OpenHook, Operation};
use crate::namespace::{InodeId, Link};

/// The settings that outlive a crash.
#[derive(Clone, Copy, Default)]
pub struct Settings {
    pub capacity_bytes: Option<u64>,
    pub quota_bytes: Option<u64>,
    pub cache_miss_probability: f64,
}

/// The capacity that is reported when none is set.
const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

pub struct State {
    pub disk: Disk,
    pub random: SmallRng,
    pub settings: Settings,
    /// Set by a simulated power loss or kill. Every later operation fails.
    pub is_stopped: bool,
    pub step_count: u64,
    pub first_failing_step: u64,
    pub injected_failure_count: u64,
    pub read_ahead_bytes: u64,
    pub faults: Vec<Fault>,
    /// The file and the offset of each block whose reads fail.
    pub unreadable_blocks: Vec<(InodeId, u64)>,
    pub delays: Vec<DelayRule>,
    pub holds: BTreeMap<u64, HoldRule>,
    pub next_hold_id: u64,
    pub open_hook: Option<OpenHook>,
    pub locked_directories: BTreeSet<InodeId>,
}

pub struct Instance {
    pub state: Mutex<State>,
    /// Signals a change of `holds` or `is_stopped`.
    pub changed: Condvar,
}

impl Instance {
    pub fn new(disk: Disk, random: SmallRng, settings: Settings) -> Self {
        let state = State {
            disk,
            random,
            settings,
            is_stopped: false,
            step_count: 0,
            first_failing_step: u64::MAX,
            injected_failure_count: 0,
            read_ahead_bytes: 0,
            faults: Vec::new(),
            unreadable_blocks: Vec::new(),
            delays: Vec::new(),
            holds: BTreeMap::new(),
            next_hold_id: 0,
            open_hook: None,
            locked_directories: BTreeSet::new(),
        };
        Self {
            state: Mutex::new(state),
            changed: Condvar::new(),
        }
    }

    /// Locks the state for an operation that is not an I/O step.
    pub fn lock_running(&self) -> Result<MutexGuard<'_, State>> {
        let state = self.state.lock();
        state.check_running()?;
        Ok(state)
    }

    /// Syncs a file or directory. A delay or hold unlocks `state` while it waits.
    pub fn sync_inode(&self, mut state: MutexGuard<'_, State>, inode: InodeId) -> Result<()> {
        if state.disk.get_kind(inode)? == InodeKind::Directory {
            self.wait_for_sync(&mut state, inode);
            state.run_step(Operation::SyncDirectory, |disk| disk.get_path(inode))?;
            return state.disk.sync_directory(inode);
        }
        // A write that arrives during the wait is not covered by this sync.
        let change_count = state.disk.get_file(inode)?.get_change_count();
        let failed_sync_count = state.disk.get_file(inode)?.get_failed_sync_count();
        self.wait_for_sync(&mut state, inode);
        if state.begin_step(Operation::SyncFile, |disk| disk.get_path(inode))? {
            state.disk.get_file_mut(inode)?.discard_writes(change_count);
            return Err(Errno::IO);
        }
        // Linux reports a write-back error to every open file description, and so to every sync
        // that waits for the discarded pages.
        if state.disk.get_file(inode)?.get_failed_sync_count() != failed_sync_count {
            return Err(Errno::IO);
        }
        state.disk.get_file_mut(inode)?.sync_changes(change_count);
        Ok(())
    }

    /// Applies the delays and holds of `inode` with the state unlocked. A crash ends the wait.
    fn wait_for_sync(&self, state: &mut MutexGuard<'_, State>, inode: InodeId) {
        if !state.can_sync_block() {
            return;
        }
        let path = state.disk.get_path(inode);
        let delays = (state.delays.iter()).filter(|rule| rule.pattern.matches(&path));
        let delay: Duration = delays.map(|rule| rule.delay).sum();
        if !delay.is_zero() {
            let deadline = Instant::now() + delay;
            (self.changed).wait_while_until(state, |state| !state.is_stopped, deadline);
        }
        while !state.is_stopped
            && let Some((&id, rule)) =
                (state.holds.iter_mut()).find(|(_, rule)| rule.pattern.matches(&path))
        {
            rule.blocked_count += 1;
            self.changed.notify_all();
            (self.changed).wait_while(state, |state| {
                !state.is_stopped && state.holds.contains_key(&id)
            });
        }
    }
}

impl State {
    fn check_running(&self) -> Result<()> {
        if self.is_stopped || self.step_count > self.first_failing_step {
            return Err(Errno::IO);
        }
        Ok(())
    }

    /// Counts an I/O step. Returns whether a fault selects it, or an error if it must fail without
    /// any effect.
    fn begin_step(
        &mut self,
        operation: Operation,
        get_path: impl FnOnce(&Disk) -> PathBuf,
    ) -> Result<bool> {
        self.check_running()?;
        self.step_count += 1;
        if self.step_count > self.first_failing_step {
            self.injected_failure_count += 1;
            return Err(Errno::IO);
        }
        if self.faults.is_empty() {
            return Ok(false);
        }
        let path = get_path(&self.disk);
        let is_failed =
            (self.faults.iter_mut()).any(|fault| fault.record_operation(operation, &path));
        self.injected_failure_count += u64::from(is_failed);
        Ok(is_failed)
    }

    /// As `begin_step`, for an operation whose injected failure has no effect.
    fn run_step(
        &mut self,
        operation: Operation,
        get_path: impl FnOnce(&Disk) -> PathBuf,
    ) -> Result<()> {
        match self.begin_step(operation, get_path)? {
            true => Err(Errno::IO),
            false => Ok(()),
        }
    }

    pub fn can_sync_block(&self) -> bool {
        !self.delays.is_empty() || !self.holds.is_empty()
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        (self.settings.capacity_bytes).unwrap_or(DEFAULT_CAPACITY_BYTES)
    }

    pub fn get_available_bytes(&self) -> u64 {
        let free_bytes = (self.get_capacity_bytes()).saturating_sub(self.disk.get_used_bytes());
        free_bytes - free_bytes % PAGE_BYTES as u64
    }

    /// Returns the length to which a file can grow.
    fn get_maximum_length(&self, inode: InodeId) -> Result<u64> {
        let length = self.disk.get_file(inode)?.get_contents().length;
        Ok(match self.settings.capacity_bytes {
            Some(_) => length.next_multiple_of(PAGE_BYTES as u64) + self.get_available_bytes(),
            None => DEFAULT_CAPACITY_BYTES,
        })
    }

    /// Fails if a file would exceed the quota by growing to `length`.
    fn check_quota(&self, inode: InodeId, length: u64) -> Result<()> {
        let Some(quota_bytes) = self.settings.quota_bytes else {
            return Ok(());
        };
        let current_length = self.disk.get_file(inode)?.get_contents().length;
        let [old_bytes, new_bytes] =
            [current_length, length].map(|length| length.next_multiple_of(PAGE_BYTES as u64));
        match new_bytes > old_bytes + quota_bytes.saturating_sub(self.disk.get_used_bytes()) {
            true => Err(Errno::DQUOT),
            false => Ok(()),
        }
    }

    /// Opens an existing file. `Disk::close_handle` closes it.
    pub fn open_file(&mut self, inode: InodeId) -> Result<()> {
        self.run_step(Operation::Open, |disk| disk.get_path(inode))?;
        self.disk.get_file(inode)?;
        self.disk.open_handle(inode)
    }

    /// Creates and opens a file.
    pub fn create_file(&mut self, link: Link) -> Result<InodeId> {
        let inode = self.create_entry(link, InodeKind::File)?;
        self.disk.open_handle(inode)?;
        Ok(inode)
    }

    pub fn create_entry(&mut self, link: Link, kind: InodeKind) -> Result<InodeId> {
        self.run_step(Operation::Create, |disk| disk.get_link_path(&link))?;
        self.disk.create_entry(link, kind)
    }

    pub fn remove_entry(&mut self, link: Link, kind: InodeKind) -> Result<()> {
        self.run_step(Operation::Remove, |disk| disk.get_link_path(&link))?;
        self.disk.remove_entry(link, kind)
    }

    pub fn rename_entry(&mut self, from: Link, to: Link) -> Result<()> {
        self.run_step(Operation::Rename, |disk| disk.get_link_path(&to))?;
        self.disk.rename_entry(from, to)
    }

    pub fn list_entries(&mut self, directory: InodeId) -> Result<Vec<(Link, InodeId)>> {
        self.run_step(Operation::List, |disk| disk.get_path(directory))?;
        self.disk.list_entries(directory)
    }

    pub fn choose_cache_miss(&mut self) -> bool {
        let probability = self.settings.cache_miss_probability;
        probability > 0.0 && self.random.random_bool(probability)
    }

    /// Fills `buffer` up to the end of the file and returns the byte count.
    pub fn read_at(&mut self, inode: InodeId, buffer: &mut [u8], offset: u64) -> Result<usize> {
        self.run_step(Operation::Read, |disk| disk.get_path(inode))?;
        let is_read =
            |block: &(InodeId, u64)| is_block_in_range(*block, inode, offset, buffer.len());
        if self.unreadable_blocks.iter().any(is_read) {
            return Err(Errno::IO);
        }
        let contents = self.disk.get_file(inode)?.get_contents();
        Ok(contents.read_at(buffer, offset))
    }

    /// Writes `bytes`. After an error, a prefix of them may have been written.
    pub fn write_at(&mut self, inode: InodeId, bytes: &[u8], offset: u64) -> Result<()> {
        let is_failed = self.begin_step(Operation::Write, |disk| disk.get_path(inode))?;
        self.check_quota(inode, offset.saturating_add(bytes.len() as u64))?;
        let writable_bytes = self.get_maximum_length(inode)?.saturating_sub(offset);
        let mut length = writable_bytes.min(bytes.len() as u64) as usize;
        if is_failed {
            length = self.random.random_range(0..=length);
        }
        (self.disk.get_file_mut(inode)?).write_at(&bytes[..length], offset);
        self.unreadable_blocks
            .retain(|block| !is_block_in_range(*block, inode, offset, length));
        match is_failed {
            true => Err(Errno::IO),
            false if length < bytes.len() => Err(Errno::NOSPC),
            false => Ok(()),
        }
    }

    pub fn set_length(&mut self, inode: InodeId, length: u64) -> Result<()> {
        self.run_step(Operation::SetLength, |disk| disk.get_path(inode))?;
        if length > self.get_maximum_length(inode)? {
            return Err(Errno::NOSPC);
        }
        self.check_quota(inode, length)?;
        self.disk.get_file_mut(inode)?.set_length(length);
        Ok(())
    }

    /// Extends a file to `length` if it is shorter.
    pub fn allocate_space(&mut self, inode: InodeId, length: u64) -> Result<()> {
        let current_length = self.disk.get_file(inode)?.get_contents().length;
        self.set_length(inode, length.max(current_length))
    }
}

/// Returns whether `length` bytes at `offset` of `inode` overlap `block`.
fn is_block_in_range(block: (InodeId, u64), inode: InodeId, offset: u64, length: usize) -> bool {
    let (block_inode, block_offset) = block;
    block_inode == inode
        && block_offset < offset + length as u64
        && offset < block_offset + BLOCK_SIZE_BYTES as u64
}
