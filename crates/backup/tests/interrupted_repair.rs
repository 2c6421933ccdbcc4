//! Interrupts a repair at each of its file operations.

use std::path::Path;
use std::sync::Arc;

use waybill_backup::{RepairOptions, RepairReport, Sources, repair_node};
use waybill_engine::{Database, DatabaseOptions, EpochStart, Stage, SystemClock};
use waybill_faultfs::FaultFileSystem;
use waybill_replication::{initialize_node, read_database_id};
use waybill_vfs::FileSystem;

const DIRECTORY: &str = "/data";

fn open_database(disk: &FaultFileSystem) -> Arc<Database> {
    let (file_system, directory) = (disk.to_shared(), Path::new(DIRECTORY));
    let database_id = read_database_id(&file_system, directory).unwrap();
    let options = DatabaseOptions::default();
    Database::open(
        &file_system,
        directory,
        database_id,
        options,
        Arc::new(SystemClock),
    )
    .unwrap()
}

/// Returns the disk of a primary with three frames and no witness, which needs no other node.
fn create_damaged_disk(seed: u64) -> FaultFileSystem {
    let disk = FaultFileSystem::with_seed(seed);
    initialize_node(&disk.to_shared(), Path::new(DIRECTORY)).unwrap();
    for epoch_id in 0..3 {
        let database = open_database(&disk);
        database.append_epoch(&EpochStart {
            id: epoch_id,
            term: 1,
            ..EpochStart::default()
        });
        for stage in [Stage::Write, Stage::Witness] {
            assert!(database.run_stage(stage).unwrap());
        }
    }
    disk.remove_file(Path::new("/data/wal/witness")).unwrap();
    disk.sync_all();
    disk
}

async fn run_repair(disk: &FaultFileSystem) -> anyhow::Result<RepairReport> {
    let sources = Sources {
        addresses: Vec::new(),
        listed_count: 0,
        database_id: Err(String::new()),
        connector: Default::default(),
    };
    let options = RepairOptions {
        accepts_data_loss: true,
        ..RepairOptions::default()
    };
    repair_node(&disk.to_shared(), Path::new(DIRECTORY), &sources, options).await
}

#[tokio::test]
async fn repeated_repair_recovers_all_frames_and_keeps_old_files() {
    for step_index in 0.. {
        let mut is_complete = false;
        for seed in 0..8 {
            let disk = create_damaged_disk(seed);
            let old_files = disk.snapshot_files();
            disk.fail_from_step(disk.get_step_count() + step_index);
            is_complete = run_repair(&disk).await.is_ok();
            let disk = match seed {
                0 => disk.simulate_kill(),
                _ => disk.simulate_power_loss(),
            };
            let report = run_repair(&disk).await.unwrap();
            assert!(!is_complete || matches!(report, RepairReport::Intact));

            let context = format!("step_index={step_index} seed={seed}");
            assert_eq!(open_database(&disk).get_epochs().len(), 3, "{context}");
            for (path, contents) in old_files {
                if let Ok(name) = path.strip_prefix("/data/wal") {
                    let kept = disk.read_file(Path::new("/data/damaged-1/wal").join(name));
                    assert!(
                        kept.is_ok_and(|kept| kept == contents),
                        "{context} {path:?}"
                    );
                }
            }
        }
        if is_complete {
            return assert!(step_index > 20);
        }
    }
}
