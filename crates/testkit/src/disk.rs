//! A node's disk: a FUSE mount of the fault-injecting file system, or a plain directory.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;
use waybill_faultfs::{FaultFileSystem, Mount, MountError, mount};

/// A node's disk.
pub struct Disk {
    root: PathBuf,
    mount: Option<Mount>,
}

/// The contents of a disk that no node is using.
pub enum Image {
    /// Replaces a mounted file system.
    InMemory(FaultFileSystem),
    /// Its subdirectory `root` replaces the disk's root.
    Directory(TempDir),
}

impl Disk {
    /// Creates a plain directory at `root`.
    pub fn create_plain(root: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&root)?;
        Ok(Self { root, mount: None })
    }

    /// Mounts an empty fault-injecting file system on the plain directory. Where FUSE is
    /// unavailable, the disk stays plain and `report_skip` gets the reason.
    pub fn mount_faulty(&mut self, seed: u64, report_skip: impl FnOnce(MountError)) -> Result<()> {
        match mount(&self.root, FaultFileSystem::with_seed(seed)) {
            Err(error @ MountError::Unavailable { .. }) => report_skip(error),
            result => self.mount = Some(result?),
        }
        Ok(())
    }

    /// Returns the value for `--data-dir`.
    pub fn get_data_directory(&self) -> PathBuf {
        self.root.join("data")
    }

    /// Returns `None` for a plain directory.
    pub fn get_file_system(&self) -> Option<&FaultFileSystem> {
        self.mount.as_ref().map(Mount::get_file_system)
    }

    /// Mounts the result of `simulate_crash`, which fails all I/O of a killed process, held syncs
    /// included, and removes all injected faults. Does nothing to a plain directory.
    pub fn remount(
        &mut self,
        simulate_crash: impl FnOnce(&FaultFileSystem) -> FaultFileSystem,
    ) -> Result<()> {
        if let Some(mount) = &mut self.mount {
            mount.remount(simulate_crash(mount.get_file_system()))?;
        }
        Ok(())
    }

    fn create_image_directory(&self) -> Result<TempDir> {
        Ok(TempDir::new_in(
            self.root
                .parent()
                .context("the disk's root has no parent")?,
        )?)
    }

    /// Returns an empty image that can replace this disk's.
    pub fn create_empty_image(&self, seed: u64) -> Result<Image> {
        if self.mount.is_some() {
            return Ok(Image::InMemory(FaultFileSystem::with_seed(seed)));
        }
        let directory = self.create_image_directory()?;
        fs::create_dir(directory.path().join("root"))?;
        Ok(Image::Directory(directory))
    }

    /// Copies a stopped node's disk. Only a block-level copy, which needs FUSE, keeps file identities.
    pub fn copy_image(&self, is_block_level: bool) -> Result<Image> {
        Ok(match self.get_file_system() {
            Some(file_system) if is_block_level => Image::InMemory(file_system.clone_disk()),
            Some(file_system) => Image::InMemory(file_system.copy_disk()),
            None => {
                let directory = self.create_image_directory()?;
                copy_directory(&self.root, &directory.path().join("root"))?;
                Image::Directory(directory)
            }
        })
    }

    /// Gives a stopped node `image` as its disk, and returns the previous contents.
    pub fn replace_image(&mut self, image: Image) -> Result<Image> {
        match image {
            Image::InMemory(file_system) => {
                let mount = self
                    .mount
                    .as_mut()
                    .expect("the image comes from a mounted disk");
                let previous = mount.get_file_system().simulate_kill();
                mount.remount(file_system)?;
                Ok(Image::InMemory(previous))
            }
            Image::Directory(directory) => {
                let previous = self.create_image_directory()?;
                fs::rename(&self.root, previous.path().join("root"))?;
                fs::rename(directory.path().join("root"), &self.root)?;
                Ok(Image::Directory(previous))
            }
        }
    }
}

/// Copies `source` recursively to the new directory `target`.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir(target).with_context(|| format!("cannot create {target:?}"))?;
    for entry in fs::read_dir(source).with_context(|| format!("cannot list {source:?}"))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target.join(entry.file_name()))?;
        } else {
            // `fs::copy` would also set permissions, which the fault-injecting file system lacks.
            let mut file = fs::File::create(target.join(entry.file_name()))?;
            io::copy(&mut fs::File::open(entry.path())?, &mut file)?;
        }
    }
    Ok(())
}
