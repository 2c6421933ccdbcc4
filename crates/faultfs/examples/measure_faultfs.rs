//! Measures the cost of a simulated crash, and the throughput of five FUSE mounts.

use std::error::Error;
use std::path::Path;
use std::time::Instant;
use std::{io, thread};

use waybill_faultfs::{FaultFileSystem, mount};
use waybill_vfs::{AlignedBuffer, FileSystem, OpenMode, OsFileSystem};

const MOUNT_COUNT: usize = 5;

fn measure_crashes() -> io::Result<()> {
    const CRASH_COUNT: u32 = 20_000;
    let mut file_system = FaultFileSystem::with_seed(0);
    for index in 0..8 {
        let file = file_system.open(Path::new(&format!("/{index}")), OpenMode::Create)?;
        file.write_all_at(&vec![0; 1 << 20], 0)?;
        file.write_all_at(&[1; 128 << 10], 0)?;
    }
    file_system.sync_all();
    let start = Instant::now();
    for index in 0..CRASH_COUNT {
        let file = file_system.open(Path::new("/0"), OpenMode::Write)?;
        file.write_all_at(&[index as u8; 8 << 10], 0)?;
        file_system = file_system.simulate_power_loss();
    }
    println!("write and power loss: {:?}", start.elapsed() / CRASH_COUNT);
    Ok(())
}

/// Appends synced groups to a new file.
fn measure_groups(path: &Path, group_bytes: usize, group_count: usize) -> io::Result<()> {
    OsFileSystem.open(path, OpenMode::Create)?;
    let file = OsFileSystem.open(path, OpenMode::WriteDirect)?;
    let mut buffer = AlignedBuffer::default();
    let group = buffer.get_slice(group_bytes);
    group.fill(1);
    let start = Instant::now();
    let mut latencies = Vec::with_capacity(group_count);
    for index in 0..group_count {
        let group_start = Instant::now();
        file.write_all_at(group, (index * group_bytes) as u64)?;
        file.sync_data()?;
        latencies.push(group_start.elapsed());
    }
    let groups_per_second = group_count as f64 / start.elapsed().as_secs_f64();
    latencies.sort_unstable();
    println!(
        "{group_bytes}-byte groups: {groups_per_second:.0}/s, {:.0} MB/s, p50 {:?}, p99 {:?}",
        groups_per_second * group_bytes as f64 / 1e6,
        latencies[group_count / 2],
        latencies[group_count * 99 / 100],
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    measure_crashes()?;
    let directory = tempfile::tempdir()?;
    let mounts = (0..MOUNT_COUNT)
        .map(|index| {
            let path = directory.path().join(index.to_string());
            mount(path, FaultFileSystem::with_seed(index as u64))
        })
        .collect::<Result<Vec<_>, _>>()?;
    for (group_bytes, group_count) in [(16 << 10, 10_000), (1 << 20, 200)] {
        thread::scope(|scope| {
            for mount in &mounts {
                let path = mount.get_path().join("log");
                scope.spawn(move || {
                    measure_groups(&path, group_bytes, group_count).expect("cannot write groups");
                });
            }
        });
    }
    Ok(())
}
