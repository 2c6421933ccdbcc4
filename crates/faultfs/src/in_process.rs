//! Implements the `waybill_vfs` traits.

use std::any::Any;
use std::fmt;
use std::io;
use std::path::Path;
use std::sync::Arc;

use rustix::io::Errno;
use waybill_vfs::{BLOCK_SIZE_BYTES, File, FileSystem, OpenMode};

use crate::FaultFileSystem;
use crate::disk::InodeKind;
use crate::instance::{Instance, State};
use crate::namespace::{InodeId, Link};

impl FileSystem for FaultFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let hook =
            (self.instance.state.lock().open_hook).take_if(|hook| hook.pattern.matches(path));
        if let Some(hook) = hook {
            (hook.callback)();
        }
        let mut state = self.instance.lock_running()?;
        let inode = match state.disk.resolve_path(path) {
            Err(Errno::NOENT) if mode == OpenMode::Create => {
                let link = state.disk.resolve_link(path)?;
                state.create_file(link)?
            }
            result => {
                let inode = result?;
                if mode == OpenMode::Create {
                    state.set_length(inode, 0)?;
                }
                state.open_file(inode)?;
                inode
            }
        };
        Ok(Arc::new(FaultFile {
            instance: self.instance.clone(),
            inode,
            mode,
        }))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        match self.instance.lock_running()?.disk.resolve_path(path) {
            Ok(_) => Ok(true),
            Err(Errno::NOENT) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.instance.lock_running()?;
        let (from, to) = (state.disk.resolve_link(from)?, state.disk.resolve_link(to)?);
        Ok(state.rename_entry(from, to)?)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.instance.lock_running()?;
        let link = state.disk.resolve_link(path)?;
        Ok(state.remove_entry(link, InodeKind::File)?)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.instance.lock_running()?;
        Ok(create_directories(&mut state, path)?)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.instance.lock_running()?;
        let link = state.disk.resolve_link(path)?;
        Ok(remove_tree(&mut state, link)?)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut state = self.instance.lock_running()?;
        let directory = state.disk.resolve_path(path)?;
        let entries = state.list_entries(directory)?.into_iter();
        Ok(entries.map(|(link, _)| link.name.to_string()).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let state = self.instance.lock_running()?;
        let directory = state.disk.resolve_path(path)?;
        Ok(self.instance.sync_inode(state, directory)?)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        let mut state = self.instance.lock_running()?;
        let inode = state.disk.resolve_path(path)?;
        if !state.locked_directories.insert(inode) {
            return Err(Errno::WOULDBLOCK.into());
        }
        let instance = self.instance.clone();
        Ok(Box::new(DirectoryLock { instance, inode }))
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let state = self.instance.lock_running()?;
        state.disk.resolve_path(path)?;
        Ok(state.get_available_bytes())
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<u128> {
        Ok(self
            .instance
            .lock_running()?
            .disk
            .resolve_path(path)?
            .into())
    }
}

fn create_directories(state: &mut State, path: &Path) -> Result<(), Errno> {
    match state.disk.resolve_path(path) {
        Ok(inode) if state.disk.get_kind(inode)? == InodeKind::Directory => Ok(()),
        Ok(_) => Err(Errno::EXIST),
        Err(Errno::NOENT) => {
            create_directories(state, path.parent().ok_or(Errno::NOENT)?)?;
            let link = state.disk.resolve_link(path)?;
            state.create_entry(link, InodeKind::Directory).map(drop)
        }
        Err(error) => Err(error),
    }
}

/// Removes one entry per I/O step, so that a crash can leave a part of the tree.
fn remove_tree(state: &mut State, link: Link) -> Result<(), Errno> {
    let directory = state.disk.find_entry(&link)?;
    for (child_link, child) in state.list_entries(directory)? {
        match state.disk.get_kind(child)? {
            InodeKind::File => state.remove_entry(child_link, InodeKind::File)?,
            InodeKind::Directory => remove_tree(state, child_link)?,
        }
    }
    state.remove_entry(link, InodeKind::Directory)
}

struct DirectoryLock {
    instance: Arc<Instance>,
    inode: InodeId,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        (self.instance.state.lock().locked_directories).remove(&self.inode);
    }
}

struct FaultFile {
    instance: Arc<Instance>,
    inode: InodeId,
    mode: OpenMode,
}

impl FaultFile {
    fn check_writable(&self) -> Result<(), Errno> {
        match self.mode {
            OpenMode::Read | OpenMode::ReadDirect => Err(Errno::BADF),
            _ => Ok(()),
        }
    }

    fn check_alignment(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let (address, length) = (buffer.as_ptr().addr(), buffer.len());
        let is_aligned = (address | length | offset as usize).is_multiple_of(BLOCK_SIZE_BYTES);
        let is_direct = matches!(self.mode, OpenMode::ReadDirect | OpenMode::WriteDirect);
        if !is_direct || is_aligned || length == 0 {
            return Ok(());
        }
        let message = format!(
            "direct I/O is not aligned to {BLOCK_SIZE_BYTES} bytes: \
             offset={offset}, length={length}, address={address:#x}"
        );
        Err(io::Error::new(io::ErrorKind::InvalidInput, message))
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.check_alignment(buffer, offset)?;
        Ok((self.instance.lock_running()?).read_at(self.inode, buffer, offset)?)
    }
}

impl File for FaultFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.read_at(buffer, offset)? < buffer.len() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }

    fn try_read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        if self.instance.lock_running()?.choose_cache_miss() {
            return Ok(false);
        }
        Ok(self.read_at(buffer, offset)? == buffer.len())
    }

    fn advise(&self, advice: waybill_vfs::Advice, _: u64, length: u64) -> io::Result<()> {
        if matches!(advice, waybill_vfs::Advice::WillNeed) {
            self.instance.state.lock().read_ahead_bytes += length;
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_writable()?;
        self.check_alignment(bytes, offset)?;
        Ok((self.instance.lock_running()?).write_at(self.inode, bytes, offset)?)
    }

    fn sync_data(&self) -> io::Result<()> {
        let state = self.instance.lock_running()?;
        Ok(self.instance.sync_inode(state, self.inode)?)
    }

    fn get_length(&self) -> io::Result<u64> {
        let state = self.instance.lock_running()?;
        Ok(state.disk.get_file(self.inode)?.get_contents().length)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.check_writable()?;
        Ok(self
            .instance
            .lock_running()?
            .set_length(self.inode, length)?)
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        self.check_writable()?;
        Ok((self.instance.lock_running()?).allocate_space(self.inode, length)?)
    }
}

impl Drop for FaultFile {
    fn drop(&mut self) {
        self.instance.state.lock().disk.close_handle(self.inode);
    }
}

impl fmt::Debug for FaultFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("FaultFile"))
            .field("inode", &self.inode)
            .field("mode", &self.mode)
            .finish()
    }
}
