//! The controls with which a test injects faults and inspects the files.

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use waybill_vfs::{BLOCK_SIZE_BYTES, SharedFileSystem};

use crate::disk::Disk;
use crate::faults::{DelayRule, HoldRule, OpenHook, PathPattern};
use crate::instance::{Instance, Settings};
use crate::{Fault, Survival};

/// An in-memory file system that injects faults. Clones refer to the same instance.
///
/// Relative paths start at `/`, which always exists. A `path_pattern` selects the absolute paths
/// that contain it, so `""` selects all. The inherent methods are not I/O steps, and also work
/// after a crash.
#[derive(Clone)]
pub struct FaultFileSystem {
    pub(crate) instance: Arc<Instance>,
}

impl FaultFileSystem {
    /// Creates an empty file system. The same `seed` and calls give the same faults.
    pub fn with_seed(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let instance = Instance::new(Disk::new(&mut random), random, Settings::default());
        Self {
            instance: Arc::new(instance),
        }
    }

    /// Returns this instance as a trait object.
    pub fn to_shared(&self) -> SharedFileSystem {
        Arc::new(self.clone())
    }

    /// Creates an instance that inherits only the capacity, the quota and the cache miss probability.
    fn derive_instance(&self, derive_disk: impl FnOnce(&Disk, &mut SmallRng) -> Disk) -> Self {
        let state = &mut *self.instance.state.lock();
        let mut random = SmallRng::from_rng(&mut state.random);
        let disk = derive_disk(&state.disk, &mut random);
        Self {
            instance: Arc::new(Instance::new(disk, random, state.settings)),
        }
    }

    fn stop_instance(&self) {
        self.instance.state.lock().is_stopped = true;
        self.instance.changed.notify_all();
    }

    /// Returns the file system after a power loss with a seeded [`Survival`]. Every operation on
    /// this instance then fails, including held syncs. Calling it again on this instance returns
    /// another outcome of the same power loss.
    #[must_use]
    pub fn simulate_power_loss(&self) -> Self {
        self.stop_instance();
        self.derive_instance(|disk, random| {
            disk.simulate_power_loss(Survival::choose(random), random)
        })
    }

    /// As [`Self::simulate_power_loss`], with the given `survival`.
    #[must_use]
    pub fn simulate_power_loss_with(&self, survival: Survival) -> Self {
        self.stop_instance();
        self.derive_instance(|disk, random| disk.simulate_power_loss(survival, random))
    }

    /// Returns the file system after its process is killed: unsynced changes stay visible and
    /// unsynced, and locks are released. Every operation on this instance then fails.
    #[must_use]
    pub fn simulate_kill(&self) -> Self {
        self.stop_instance();
        self.clone_disk()
    }

    /// Returns an independent file system with the same file identities, contents and unsynced
    /// changes, like a block-level snapshot. This instance keeps running.
    #[must_use]
    pub fn clone_disk(&self) -> Self {
        self.derive_instance(Disk::clone_without_handles)
    }

    /// Returns a synced copy of the visible files with new file identities, like `cp -r`.
    #[must_use]
    pub fn copy_disk(&self) -> Self {
        self.derive_instance(Disk::copy_files)
    }

    /// Makes all files and directories durable, like `sync`.
    pub fn sync_all(&self) {
        self.instance.state.lock().disk.sync_all();
    }

    /// Flips bit `bit_index % 8` of byte `bit_index / 8`, on the device and in the page cache.
    ///
    /// # Panics
    /// If the file does not exist or is too short.
    #[track_caller]
    pub fn flip_bit(&self, path: impl AsRef<Path>, bit_index: u64) {
        let path = path.as_ref();
        let disk = &mut self.instance.state.lock().disk;
        let file = match (disk.resolve_path(path)).and_then(|inode| disk.get_file_mut(inode)) {
            Ok(file) => file,
            Err(error) => panic!("cannot flip a bit in {path:?}: {error}"),
        };
        let length = file.get_contents().length;
        assert!(
            bit_index / 8 < length,
            "bit_index {bit_index} is outside {path:?} of {length} bytes"
        );
        file.flip_bit(bit_index);
    }

    /// Makes this instance fail each read of the block that contains `offset` with `EIO`, until the
    /// block is written. A bad sector, or a checksum mismatch on btrfs, behaves so.
    ///
    /// # Panics
    /// If the file does not exist.
    #[track_caller]
    pub fn make_block_unreadable(&self, path: impl AsRef<Path>, offset: u64) {
        let mut state = self.instance.state.lock();
        let inode = state.disk.resolve_path(path.as_ref()).expect("path exists");
        let block_offset = offset - offset % BLOCK_SIZE_BYTES as u64;
        state.unreadable_blocks.push((inode, block_offset));
    }

    /// Adds a rule that fails operations.
    pub fn inject_fault(&self, fault: Fault) {
        self.instance.state.lock().faults.push(fault);
    }

    /// Fails the I/O step with the zero-based `step_index` and every operation after it, without
    /// any effect. Steps count from the creation of this instance.
    pub fn fail_from_step(&self, step_index: u64) {
        self.instance.state.lock().first_failing_step = step_index;
    }

    /// Returns the number of I/O steps so far. Each [`Operation`](crate::Operation) is one step.
    pub fn get_step_count(&self) -> u64 {
        self.instance.state.lock().step_count
    }

    /// Returns how many steps a [`Fault`] has failed, plus one if the step of
    /// [`Self::fail_from_step`] was reached.
    pub fn get_injected_failure_count(&self) -> u64 {
        self.instance.state.lock().injected_failure_count
    }

    /// Returns the total length for which [`waybill_vfs::Advice::WillNeed`] was given.
    pub fn get_read_ahead_bytes(&self) -> u64 {
        self.instance.state.lock().read_ahead_bytes
    }

    /// Adds `delay` to each selected file or directory sync.
    pub fn delay_syncs(&self, path_pattern: &str, delay: Duration) {
        let pattern = PathPattern::new(path_pattern);
        (self.instance.state.lock().delays).push(DelayRule { pattern, delay });
    }

    /// Removes all faults and delays, and the limit of [`Self::fail_from_step`].
    pub fn clear_faults(&self) {
        let mut state = self.instance.state.lock();
        state.faults.clear();
        state.delays.clear();
        state.first_failing_step = u64::MAX;
    }

    /// Blocks each selected file or directory sync before it has any effect, until the guard is
    /// dropped. Other operations continue.
    pub fn hold_syncs(&self, path_pattern: &str) -> SyncHold {
        let mut state = self.instance.state.lock();
        let id = state.next_hold_id;
        state.next_hold_id += 1;
        let rule = HoldRule {
            pattern: PathPattern::new(path_pattern),
            blocked_count: 0,
        };
        state.holds.insert(id, rule);
        let instance = self.instance.clone();
        SyncHold { instance, id }
    }

    /// Runs `callback` at the start of the next selected open through the `FileSystem` trait. A
    /// test on one thread can thereby run another thread's work in the middle of a call.
    pub fn preempt_next_open(&self, path_pattern: &str, callback: impl FnOnce() + Send + 'static) {
        self.instance.state.lock().open_hook = Some(OpenHook {
            pattern: PathPattern::new(path_pattern),
            callback: Box::new(callback),
        });
    }

    /// Limits the total size of the files, each rounded up to 4 KiB. A write beyond the limit
    /// stores the part that fits and fails with `ENOSPC`. `None` removes the limit.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.instance.state.lock().settings.capacity_bytes = capacity_bytes;
    }

    /// Sets a limit like the capacity, which the available bytes do not show. A write beyond it
    /// fails with `EDQUOT`.
    pub fn set_quota(&self, quota_bytes: Option<u64>) {
        self.instance.state.lock().settings.quota_bytes = quota_bytes;
    }

    /// Returns the size that counts against the capacity.
    pub fn get_used_bytes(&self) -> u64 {
        self.instance.state.lock().disk.get_used_bytes()
    }

    /// Sets the probability that `try_read_cached_at` returns `false`. It is initially 0.
    pub fn set_cache_miss_probability(&self, probability: f64) {
        assert!(
            (0.0..=1.0).contains(&probability),
            "probability {probability} is outside 0..=1"
        );
        self.instance.state.lock().settings.cache_miss_probability = probability;
    }

    /// Returns the length of every file by absolute path.
    pub fn list_files(&self) -> BTreeMap<PathBuf, u64> {
        (self.instance.state.lock().disk.list_files())
            .map(|(path, file)| (path, file.get_contents().length))
            .collect()
    }

    /// Returns the contents of every file by absolute path.
    pub fn snapshot_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        (self.instance.state.lock().disk.list_files())
            .map(|(path, file)| (path, file.get_contents().to_vec()))
            .collect()
    }

    /// Returns the contents of one file.
    pub fn read_file(&self, path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
        let disk = &self.instance.state.lock().disk;
        let file = disk.get_file(disk.resolve_path(path.as_ref())?)?;
        Ok(file.get_contents().to_vec())
    }
}

impl fmt::Debug for FaultFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("FaultFileSystem")).finish_non_exhaustive()
    }
}

/// Blocks syncs until it is dropped. See [`FaultFileSystem::hold_syncs`].
#[must_use = "dropping the guard releases the syncs"]
pub struct SyncHold {
    instance: Arc<Instance>,
    id: u64,
}

impl SyncHold {
    /// Waits until a sync has blocked. Returns `false` if none does within `timeout`.
    #[must_use]
    pub fn wait_until_blocked(&self, timeout: Duration) -> bool {
        let mut state = self.instance.state.lock();
        (self.instance.changed).wait_while_for(
            &mut state,
            |state| state.holds[&self.id].blocked_count == 0,
            timeout,
        );
        state.holds[&self.id].blocked_count > 0
    }
}

impl Drop for SyncHold {
    fn drop(&mut self) {
        self.instance.state.lock().holds.remove(&self.id);
        self.instance.changed.notify_all();
    }
}
