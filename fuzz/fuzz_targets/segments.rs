//! Recovery of damaged segments and witnesses halts and changes no file, or returns a prefix of the
//! written frames. Unless the witness itself is damaged, that prefix includes all witnessed frames.
//! The salvager returns a prefix too, which is never shorter than that of recovery.

#![no_main]

use std::path::Path;

use libfuzzer_sys::fuzz_target;
use waybill_faultfs::FaultFileSystem;
use waybill_fuzz::{Damage, FrameInput, damage_file, derive_database_id, get_database_options};
use waybill_wal::{BatchBuilder, LogPosition, LogSalvager, create_log, open_log};

fuzz_target!(|input: (Vec<(u8, Damage)>, u8, Vec<Vec<FrameInput>>)| {
    let database_id = derive_database_id(&input);
    let (damages, witnessed_group_count, groups) = input;
    let (disk, directory) = (FaultFileSystem::with_seed(0), Path::new("/wal"));
    let (origin, options) = (LogPosition::origin(database_id), get_database_options().log);
    let open = || open_log(&disk.to_shared(), directory, database_id, origin, &options);
    create_log(&disk.to_shared(), directory, database_id, origin).unwrap();

    let (mut log, mut builder, mut written_bytes) =
        (open().unwrap(), BatchBuilder::new(origin), Vec::new());
    for (index, frames) in groups.iter().take(12).enumerate() {
        frames
            .iter()
            .for_each(|frame| frame.append_to(&mut builder));
        let batch = builder.take_batch();
        written_bytes.extend_from_slice(batch.as_bytes());
        let group = log.writer.write_group(&[batch]).unwrap();
        if index < witnessed_group_count.into() {
            log.witness.record(&[group]).unwrap();
        }
    }
    let mut required_lsn = log.log.get_durable_position().lsn;
    drop(log);

    let paths: Vec<_> = disk.list_files().into_keys().collect();
    for (file_index, damage) in &damages {
        let path = &paths[usize::from(*file_index) % paths.len()];
        damage_file(&disk, path, damage);
        if path.ends_with("witness") {
            required_lsn = 0;
        }
    }
    let damaged_files = disk.snapshot_files();
    let mut salvager = LogSalvager::open(&disk.to_shared(), directory).unwrap();
    let (mut salvaged, mut salvaged_bytes) = (origin, Vec::new());
    while let batch = salvager.read_after(salvaged).unwrap()
        && !batch.is_empty()
    {
        salvaged = batch.get_last();
        salvaged_bytes.extend_from_slice(batch.as_bytes());
    }
    assert!(written_bytes.starts_with(&salvaged_bytes));
    let log = match open() {
        Ok(opened) => opened.log,
        Err(error) => {
            assert!(error.is_corruption() && !damages.is_empty(), "{error}");
            return assert!(disk.snapshot_files() == damaged_files, "{error}");
        }
    };
    assert!(log.get_durable_position().lsn >= required_lsn);
    let (mut cursor, mut read_bytes) = (log.open_cursor(0).unwrap().unwrap(), Vec::new());
    while cursor.get_position() != log.get_durable_position() {
        read_bytes.extend_from_slice(cursor.read_batch(1000).unwrap().as_bytes());
    }
    assert!(salvaged_bytes.starts_with(&read_bytes));
});
