//! Fits the node to the memory and the descriptors that the process may use.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};
use sysinfo::{CGroupLimits, Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};
use waybill_engine::DatabaseOptions;

use crate::{ServeOptions, ServerError};

/// A busy node exceeds a lower limit; see `journal/scaling.md`.
pub const MIN_MEMORY_LIMIT_BYTES: u64 = 512 << 20;
/// Beyond this, the default limit leaves half of the memory to the page cache and to other processes.
const SMALL_MEMORY_LIMIT_BYTES: u64 = 4 << 30;
const MIN_KERNEL_SHARE_BYTES: u64 = 96 << 20;
const MAX_KERNEL_SHARE_BYTES: u64 = 1 << 30;
/// The runtime and the read ring of an I/O thread.
const DESCRIPTORS_PER_IO_THREAD: usize = 8;
/// The socket of a peer, and the file that is sent to it.
const DESCRIPTORS_PER_PEER: usize = 2;
/// A blocking thread's heap keeps about 4 MiB of partly used pages; see `journal/blocking-thread-heaps.md`.
const MEMORY_BYTES_PER_BLOCKING_THREAD: u64 = 32 << 20;
const MIN_DESCRIPTOR_LIMIT: usize = 256;

/// The limits that the node keeps, which can be lower than its options.
#[derive(Clone, Copy, Debug)]
pub struct ResourceLimits {
    pub memory_bytes: u64,
    pub descriptors: DescriptorPlan,
}

/// The shares of the descriptor limit. No share can take from another, and what they leave belongs
/// to the log and to the files that are being written.
#[derive(Clone, Copy, Debug)]
pub struct DescriptorPlan {
    pub client_count: usize,
    /// Connections beyond `client_count`, which may only administer the node or become peers.
    pub reserve_count: usize,
    /// Connections that carry the protocol between nodes.
    pub peer_count: usize,
    pub http_count: usize,
    pub table_file_count: usize,
    /// Each blocking thread can hold a table file that is already evicted from its share.
    pub blocking_thread_count: usize,
}

impl ResourceLimits {
    /// Reads the limits of the process, and warns of each option that exceeds them.
    pub fn detect(options: &ServeOptions) -> Result<Self, ServerError> {
        let available_bytes = read_available_memory_bytes().map_err(io::Error::other)?;
        let memory_bytes = options.get_memory_limit_bytes().unwrap_or_else(|| {
            choose_memory_limit_bytes(available_bytes / options.colocated_node_count)
        });
        if memory_bytes > available_bytes {
            tracing::warn!(
                memory_limit_bytes = memory_bytes,
                available_bytes,
                "--memory-limit exceeds the memory of the cgroup or the machine"
            );
        }
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let mut descriptors = DescriptorPlan::divide_limit(
            descriptor_limit,
            options.max_connections,
            options.get_io_thread_count(),
        )?;
        descriptors.blocking_thread_count =
            (descriptors.blocking_thread_count).min(choose_max_blocking_thread_count(memory_bytes));
        if descriptors.client_count < options.max_connections {
            tracing::warn!(
                descriptor_limit,
                max_connections = descriptors.client_count,
                "--max-connections is lowered to fit the limit on open files"
            );
        }
        Ok(Self {
            memory_bytes,
            descriptors,
        })
    }
}

impl DescriptorPlan {
    fn divide_limit(
        limit: usize,
        max_connections: usize,
        io_thread_count: usize,
    ) -> Result<Self, ServerError> {
        let thread_descriptor_count = io_thread_count.saturating_mul(DESCRIPTORS_PER_IO_THREAD);
        let min_limit = MIN_DESCRIPTOR_LIMIT.saturating_add(thread_descriptor_count);
        if limit < min_limit {
            return Err(ServerError::DescriptorLimit { limit, min_limit });
        }
        let shared_count = limit - thread_descriptor_count;
        let file_count = (shared_count / 4).min(1024);
        let reserve_count = (shared_count / 16).min(512);
        let peer_count = (shared_count / 16).min(512);
        let http_count = (shared_count / 32).min(256);
        let remaining_count = shared_count
            - (file_count + reserve_count + peer_count * DESCRIPTORS_PER_PEER + http_count);
        let min_table_file_count =
            (remaining_count / 4).min(DatabaseOptions::default().descriptor_limit as usize);
        let client_count = max_connections.min(remaining_count - min_table_file_count);
        Ok(Self {
            client_count,
            reserve_count,
            peer_count,
            http_count,
            table_file_count: remaining_count - client_count,
            blocking_thread_count: file_count / 4,
        })
    }
}

/// The first 256 MiB of a limit are taken whatever the load.
fn choose_max_blocking_thread_count(memory_bytes: u64) -> usize {
    let free_bytes = memory_bytes.max(MIN_MEMORY_LIMIT_BYTES) - MIN_MEMORY_LIMIT_BYTES / 2;
    (free_bytes / MEMORY_BYTES_PER_BLOCKING_THREAD) as usize
}

/// Returns what a node leaves of `total_bytes` to the page cache and the sockets, which a cgroup also counts.
fn get_kernel_share_bytes(total_bytes: u64) -> u64 {
    let bytes = (total_bytes / 16).clamp(MIN_KERNEL_SHARE_BYTES, MAX_KERNEL_SHARE_BYTES);
    bytes.min(total_bytes / 8)
}

fn choose_memory_limit_bytes(available_bytes: u64) -> u64 {
    (available_bytes - get_kernel_share_bytes(available_bytes))
        .clamp(MIN_MEMORY_LIMIT_BYTES, SMALL_MEMORY_LIMIT_BYTES)
        .max(available_bytes / 2)
}

/// Returns the memory of the machine, or the lower limit of the process's cgroup or its ancestors.
fn read_available_memory_bytes() -> Result<u64, sysinfo::Error> {
    let mut system = System::new()?;
    system.refresh_memory();
    Ok(read_cgroup_limits(&mut system).map_or(system.total_memory(), |limits| limits.total_memory))
}

/// Returns the resident memory that this process can have beside the others of its cgroup and machine.
pub fn read_attainable_bytes() -> Option<u64> {
    let (mut system, resident_bytes) = (System::new().ok()?, read_resident_bytes()?);
    system.refresh_memory();
    let machine_bytes = (resident_bytes + system.available_memory())
        .saturating_sub(get_kernel_share_bytes(system.total_memory()));
    let limits = read_cgroup_limits(&mut system).map(|limits| (limits.total_memory, limits.rss));
    // `sysinfo` pairs the lowest limit with the usage of this cgroup only, without its siblings.
    let membership = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let ancestors = list_cgroup_usages(Path::new("/sys/fs/cgroup"), &membership);
    let cgroup_bytes = ancestors.chain(limits).map(|(limit_bytes, used_bytes)| {
        let other_bytes = used_bytes.saturating_sub(resident_bytes);
        (limit_bytes - get_kernel_share_bytes(limit_bytes)).saturating_sub(other_bytes)
    });
    Some(cgroup_bytes.fold(machine_bytes, u64::min))
}

/// Returns the limit and the anonymous memory of each limited cgroup (version 2) below `root` that
/// contains the process whose `/proc/PID/cgroup` is `membership`.
fn list_cgroup_usages(root: &Path, membership: &str) -> impl Iterator<Item = (u64, u64)> {
    let path = membership
        .lines()
        .find_map(|line| line.strip_prefix("0::/"));
    (path
        .into_iter()
        .flat_map(|path| Path::new(path).ancestors()))
    .filter_map(move |path| {
        let read_file = |name| std::fs::read_to_string(root.join(path).join(name)).ok();
        let limit_bytes = read_file("memory.max")?.trim().parse().ok()?;
        let statistics = read_file("memory.stat")?;
        let used_bytes = statistics
            .lines()
            .find_map(|line| line.strip_prefix("anon ")?.parse().ok());
        Some((limit_bytes, used_bytes?))
    })
}

fn read_cgroup_limits(system: &mut System) -> Option<CGroupLimits> {
    let pid = Pid::from_u32(std::process::id());
    let refresh_kind = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, refresh_kind);
    system.process(pid).and_then(Process::cgroup_limits)
}

/// Returns `None` without `/proc`. The kernel sums its per-CPU counters lazily, so the value can be
/// off by some hundred KiB per core.
pub fn read_resident_bytes() -> Option<u64> {
    // It stays open, so that a lack of descriptors cannot hide the memory.
    static FILE: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut buffer = [0; 64];
    let length = FILE.as_ref()?.read_at(&mut buffer, 0).ok()?;
    let page_counts = str::from_utf8(&buffer[..length]).ok()?;
    let resident_page_count: u64 = page_counts.split(' ').nth(1)?.parse().ok()?;
    Some(resident_page_count * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_memory_limit_is_most_of_a_small_memory_and_half_of_a_large_one() {
        let limits_mib = [256, 1024, 3000, 6000, 1 << 20]
            .map(|available_mib| choose_memory_limit_bytes(available_mib << 20) >> 20);
        assert_eq!(limits_mib, [512, 928, 2812, 4096, 1 << 19]);
    }

    #[test]
    fn resident_memory_includes_a_touched_allocation() {
        let initial_bytes = read_resident_bytes().unwrap();
        let allocation = std::hint::black_box(vec![1_u8; 128 << 20]);
        assert!(read_resident_bytes().unwrap() >= initial_bytes + allocation.len() as u64 / 2);
    }

    #[test]
    fn limited_ancestor_counts_the_memory_of_all_its_cgroups() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit, used_bytes) in [("slice", "1000\n", 900), ("slice/node", "max\n", 100)] {
            let directory = root.path().join(path);
            std::fs::create_dir(&directory).unwrap();
            std::fs::write(directory.join("memory.max"), limit).unwrap();
            let statistics = format!("anon_thp 1\nanon {used_bytes}\nfile 5\n");
            std::fs::write(directory.join("memory.stat"), statistics).unwrap();
        }
        let usages: Vec<_> = list_cgroup_usages(root.path(), "0::/slice/node\n").collect();
        assert_eq!(usages, [(1000, 900)]);
    }

    #[test]
    fn default_limit_of_systemd_keeps_200000_table_files_open() {
        let plan = DescriptorPlan::divide_limit(524_288, 10_000, 8).unwrap();
        assert!(plan.table_file_count > 210_000, "{plan:?}");
    }

    #[test]
    fn shares_leave_descriptors_for_the_log_at_every_limit() {
        for limit in (320..70_000).chain([1 << 20, usize::MAX]) {
            let plan = DescriptorPlan::divide_limit(limit, 10_000, 8).unwrap();
            let shares = [
                plan.client_count,
                plan.reserve_count,
                plan.peer_count * DESCRIPTORS_PER_PEER,
                plan.http_count,
                plan.table_file_count,
                8 * DESCRIPTORS_PER_IO_THREAD,
            ];
            assert!(shares.iter().all(|&count| count >= 8), "{plan:?}");
            assert!(shares.iter().sum::<usize>() + 64 <= limit, "{plan:?}");
            assert!(limit < 17_000 || plan.client_count == 10_000, "{plan:?}");
        }
        assert!(DescriptorPlan::divide_limit(319, 10_000, 8).is_err());
    }
}
