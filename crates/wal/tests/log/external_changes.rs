//! Another process deletes, replaces or truncates the files of an open log, or fills its disk.

use std::path::Path;

use waybill_faultfs::FaultFileSystem;
use waybill_vfs::{FileSystem, replace_file};
use waybill_wal::{LogOptions, SpareSpace};

use crate::harness::*;

type ChangeFile = fn(&FaultFileSystem, &Path);

#[test]
fn no_frame_is_witnessed_after_a_written_file_has_changed() {
    let changes: [(&str, ChangeFile); _] = [
        ("deleted", |disk, path| disk.remove_file(path).unwrap()),
        ("moved", |disk, _| {
            disk.rename(DIRECTORY.as_ref(), "/old".as_ref()).unwrap()
        }),
        ("replaced", |disk, path| {
            replace_file(disk, path, &disk.snapshot_files()[path]).unwrap()
        }),
        ("truncated", |disk, path| cut_file(disk, path, 4096)),
    ];
    for (name, change_file) in changes {
        // The next group continues the first segment, starts the second, or continues that.
        for (group_count, is_witness) in [(1, false), (3, false), (4, false), (1, true)] {
            let (file_system, mut log) = TestLog::create(0);
            log.commit_groups(group_count).unwrap();
            let durable = log.opened.log.get_durable_position();
            let segment = list_segments(&file_system).pop().unwrap();
            change_file(
                &file_system,
                if is_witness {
                    WITNESS_PATH.as_ref()
                } else {
                    &segment
                },
            );

            let error = log.commit_groups(1).unwrap_err();

            assert!(
                error.is_corruption() && error.to_string().contains(name),
                "{error}"
            );
            assert_eq!(log.opened.log.get_durable_position(), durable);
        }
    }
}

#[test]
fn deleted_segment_is_reported_if_it_has_a_required_frame() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(8)?;
    log.opened.log.verify_files_exist(0)?;

    // The first segment has LSNs 1 to 6.
    file_system
        .remove_file(&list_segments(&file_system)[0])
        .unwrap();

    log.opened.log.verify_files_exist(6)?;
    assert!(
        log.opened
            .log
            .verify_files_exist(5)
            .unwrap_err()
            .is_corruption()
    );
    Ok(())
}

#[test]
fn writer_continues_in_short_segments_on_an_almost_full_disk() -> Result {
    let (file_system, mut log) = TestLog::create_with(0, &LogOptions::default());
    while log.opened.log.get_retained_bytes() < 16 << 20 {
        log.commit_frames(&[60_000; 4])?;
    }
    // The preferred segment has 2 MiB.
    file_system.set_capacity(Some(file_system.get_used_bytes() + (1 << 20)));
    let segment_count = list_segments(&file_system).len();
    while list_segments(&file_system).len() == segment_count {
        log.commit_frames(&[60_000])?;
    }
    Ok(())
}

#[test]
fn truncated_or_replaced_segment_is_reported_if_it_has_a_required_frame() -> Result {
    let changes: [(&str, ChangeFile); _] = [
        ("replaced", |disk, path| {
            replace_file(disk, path, &[0; 16 << 10]).unwrap()
        }),
        ("truncated", |disk, path| cut_file(disk, path, 12 << 10)),
    ];
    for (name, change_file) in changes {
        for is_restarted in [false, true] {
            let (mut file_system, mut log) = TestLog::create(0);
            log.commit_groups(8)?;
            if is_restarted {
                file_system = file_system.simulate_kill();
                log = log.recover(&file_system);
            }
            log.opened.log.verify_files_exist(0)?;

            change_file(&file_system, &list_segments(&file_system)[0]);

            log.opened.log.verify_files_exist(6)?;
            let error = log.opened.log.verify_files_exist(5).unwrap_err();
            assert!(
                error.is_corruption() && error.to_string().contains(name),
                "{error}"
            );
        }
    }
    Ok(())
}

#[test]
fn log_continues_after_its_spares_are_deleted() -> Result {
    for truncates_first in [false, true] {
        let (file_system, mut log) = TestLog::create(0);
        log.commit_groups(8)?;
        while log.opened.log.prepare_segment(SpareSpace::Allocated)? {}

        file_system.remove_directory("/wal/spare".as_ref()).unwrap();

        if truncates_first {
            log.opened.log.truncate(6, 0)?;
        }
        log.commit_groups(12)?;
        log.recover(&file_system.simulate_power_loss());
    }
    Ok(())
}

#[test]
fn identical_copy_of_a_closed_segment_is_accepted() -> Result {
    let (file_system, mut log) = TestLog::create(0);
    log.commit_groups(8)?;
    let path = &list_segments(&file_system)[0];
    replace_file(&file_system, path, &file_system.snapshot_files()[path])?;
    log.opened.log.verify_files_exist(0)
}
