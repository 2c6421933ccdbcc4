//! Crashes, I/O errors, a full disk and damaged files.

use std::io::ErrorKind;
use std::path::Path;

use rand::Rng;
use waybill_faultfs::{Fault, Operation};
use waybill_store::{ReadError, StoreOptions};
use waybill_vfs::FileSystem;

use crate::fixture::*;
use crate::workload::Workload;

/// Returns a store with four overlapping runs, which compaction would merge in several steps.
fn create_mergeable_fixture() -> Fixture {
    let mut fixture = Fixture::with_table(create_options(), TABLE_OPTIONS);
    for offset in 0..4 {
        fixture.delete_index_range(offset * 100..offset * 100 + 8);
        fixture.put_rows((offset..2000).step_by(4));
        fixture.complete_checkpoint();
    }
    fixture
}

#[test]
fn recovers_exact_checkpoint_after_crash_at_every_io_step() {
    for seed in 0..2 {
        for step_index in 0.. {
            let mut workload = Workload::new(seed);
            let file_system = workload.fixture.file_system.clone();
            file_system.fail_from_step(file_system.get_step_count() + step_index);
            if (0..200).try_for_each(|_| workload.run_step()).is_ok() {
                let statistics = workload.fixture.store.get_statistics();
                assert!(statistics.compacted_bytes > 0, "seed={seed}");
                break;
            }
            println!("seed={seed} step_index={step_index}");
            let fixture = &workload.fixture;
            fixture.recover(file_system.simulate_power_loss());
            // Recovery from a kill removes files according to a manifest that may be unsynced.
            let killed = fixture.recover(file_system.simulate_kill());
            killed.recover(killed.file_system.simulate_power_loss());
        }
    }
}

#[test]
fn continues_after_transient_io_errors() {
    let operations = [
        Operation::Open,
        Operation::Write,
        Operation::SyncFile,
        Operation::SyncDirectory,
        Operation::Rename,
        Operation::Remove,
    ];
    for seed in 0..18 {
        let mut workload = Workload::new(seed);
        let file_system = workload.fixture.file_system.clone();
        let fault = Fault::new(operations[seed as usize % operations.len()], "");
        file_system.inject_fault(fault.clone());
        for _ in 0..500 {
            if let Err(error) = workload.run_step() {
                assert!(!error.is_corruption(), "seed={seed}: {error}");
                let disk = file_system.clone_disk();
                workload.fixture.recover(disk.simulate_power_loss());
                let skip_count = workload.random.random_range(0..12);
                file_system.inject_fault(fault.clone().with_skip_count(skip_count));
            }
        }
        assert!(file_system.get_injected_failure_count() > 1, "seed={seed}");
        file_system.clear_faults();
        let mut fixture = workload.into_fixture();
        fixture.complete_checkpoint();
        fixture.run_until_idle();
        fixture.assert_no_unreferenced_files();
        fixture.recover(file_system.simulate_power_loss());
    }
}

#[test]
fn full_disk_leaks_no_space_and_steps_succeed_later() {
    let mut error_count = 0;
    for free_bytes in (0..160 << 10).step_by(4096) {
        let mut fixture = create_mergeable_fixture();
        let file_system = fixture.file_system.clone();
        file_system.set_capacity(Some(file_system.get_used_bytes() + free_bytes));
        for _ in 0..3 {
            if let Err(error) = fixture.store.run_compaction() {
                assert_eq!(error.get_io_kind(), Some(ErrorKind::StorageFull));
                fixture.assert_no_unreferenced_files();
                error_count += 1;
            }
        }
        fixture.put_rows(0..3000);
        fixture.begin_checkpoint();
        let error = fixture.store.run_flush().unwrap_err();
        assert_eq!(error.get_io_kind(), Some(ErrorKind::StorageFull));
        fixture.assert_no_unreferenced_files();
        assert_matches_model(&fixture.store.get_view());

        file_system.set_capacity(None);
        while fixture.store.run_flush().unwrap() {}
        fixture.run_compactions();
        let recovered = fixture.recover(file_system.simulate_power_loss());
        assert_eq!(recovered.lsn, fixture.lsn);
    }
    assert!(error_count > 0);
}

#[test]
fn missing_or_damaged_manifest_is_corruption_and_changes_no_file() {
    let fixture = create_mergeable_fixture();
    let path = Path::new(DIRECTORY).join("manifest");
    let bit_count = fixture.file_system.list_files()[&path] * 8;
    for bit_index in (0..bit_count).step_by(97).map(Some).chain([None]) {
        let disk = fixture.file_system.clone_disk();
        match bit_index {
            Some(bit_index) => disk.flip_bit(&path, bit_index),
            None => disk.remove_file(&path).unwrap(),
        }
        let files = disk.list_files();
        let error = fixture.reopen(disk.clone()).err().unwrap();
        assert!(error.is_corruption(), "{error}");
        assert_eq!(disk.list_files(), files);
    }
}

#[test]
fn missing_file_is_corruption() {
    let fixture = create_mergeable_fixture();
    for name in fixture.list_sorted_files() {
        let disk = fixture.file_system.clone_disk();
        disk.remove_file(&Path::new(DIRECTORY).join(&name)).unwrap();
        let error = fixture.reopen(disk).err().unwrap();
        assert!(error.is_corruption() && error.to_string().contains(&name));
    }
}

#[test]
fn unreadable_manifest_is_corruption() {
    let fixture = create_mergeable_fixture();
    let disk = fixture.file_system.clone_disk();
    disk.make_block_unreadable(Path::new(DIRECTORY).join("manifest"), 0);
    assert!(
        fixture
            .reopen(disk)
            .is_err_and(|error| error.is_corruption())
    );
}

#[test]
fn open_store_reports_a_deleted_file() {
    let fixture = create_mergeable_fixture();
    for name in fixture
        .list_sorted_files()
        .into_iter()
        .chain(["manifest".into()])
    {
        let reopened = fixture.reopen(fixture.file_system.clone_disk()).unwrap();
        reopened.store.verify_files_exist().unwrap();
        reopened
            .file_system
            .remove_file(&Path::new(DIRECTORY).join(&name))
            .unwrap();
        let error = reopened.store.verify_files_exist().unwrap_err();
        assert!(error.is_corruption() && error.to_string().contains(&name));
    }
}

#[test]
fn bit_flip_in_any_file_is_reported_and_never_returns_wrong_rows() {
    let fixture = create_mergeable_fixture();
    for file in fixture.store.get_checkpoint().get_files() {
        for bit_index in (0..file.length * 8).step_by(20_011) {
            let disk = fixture.file_system.clone_disk();
            disk.flip_bit(Path::new(DIRECTORY).join(&file.name), bit_index);
            let error = match fixture.reopen(disk) {
                Err(error) => error,
                Ok(damaged) => {
                    match scan_table(&damaged.store.get_view(), TABLE) {
                        Ok(rows) => assert!(rows == list_model_rows(&damaged.model, TABLE)),
                        Err(error) => assert!(matches!(error, ReadError::Storage(_))),
                    }
                    let results = std::iter::from_fn(|| damaged.store.run_scrub().transpose());
                    let errors: Vec<_> = results.filter_map(Result::err).collect();
                    assert_eq!(errors.len(), 1);
                    errors[0].clone()
                }
            };
            assert!(error.is_corruption() && error.to_string().contains(&file.name));
        }
    }
}

#[test]
fn compaction_stops_at_corruption_keeps_files_and_merges_newer_runs() {
    let fixture = create_mergeable_fixture();
    let files = fixture.list_sorted_files();
    let path = Path::new(DIRECTORY).join(files.first().unwrap());
    fixture.file_system.flip_bit(path, 1000);
    let mut fixture = fixture.reopen(fixture.file_system.simulate_kill()).unwrap();

    // The merge fails once, and before it each estimate of garbage that reads the damaged block.
    let results = (0..30).map(|_| fixture.store.run_compaction());
    let errors: Vec<_> = results.filter_map(Result::err).collect();
    assert!((1..=4).contains(&errors.len()));
    assert!(errors.iter().all(|error| error.is_corruption()));
    assert!(!fixture.store.run_compaction().unwrap());
    assert_eq!(fixture.list_sorted_files(), files);

    for _ in 0..100 {
        fixture.put_rows(0..100);
        fixture.complete_checkpoint();
        fixture.run_compactions();
    }
    assert!(fixture.get_table_statistics().run_count <= 8);
    assert!(fixture.list_sorted_files().is_superset(&files));
}

#[test]
fn store_with_more_files_than_descriptors_recovers_and_reports_a_missing_file() {
    let options = StoreOptions {
        file_bytes: 1,
        descriptor_limit: 64,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    fixture.put_rows(0..1100);
    fixture.complete_checkpoint();
    let names = fixture.list_sorted_files();
    // From this count on, several threads read the footers ahead.
    assert!(names.len() >= 1024, "file_count={}", names.len());
    fixture.recover(fixture.file_system.simulate_power_loss());

    let disk = fixture.file_system.simulate_power_loss();
    let path = Path::new(DIRECTORY).join(names.last().unwrap());
    disk.remove_file(&path).unwrap();
    assert!(
        fixture
            .reopen(disk)
            .is_err_and(|error| error.is_corruption())
    );
}

#[test]
fn scrub_pass_ends_although_files_keep_arriving() {
    let mut fixture = create_mergeable_fixture();
    let file_count = fixture.list_sorted_files().len();
    let ends_pass = |_| {
        let is_complete = fixture.store.run_scrub().unwrap().is_none();
        fixture.put_rows(0..10);
        fixture.complete_checkpoint();
        is_complete
    };
    assert!((0..=file_count).any(ends_pass));
}

#[test]
fn corruption_report_is_cleared_after_a_burst_of_read_errors() {
    let fixture = create_mergeable_fixture();
    let mut fixture = fixture.reopen(fixture.file_system.simulate_kill()).unwrap();
    let fault = Fault::new(Operation::Read, ".sst").with_failure_count(u64::MAX);
    fixture.file_system.inject_fault(fault);
    assert!(scan_table(&fixture.store.get_view(), TABLE).is_err());
    assert_eq!(fixture.store.list_damage().len(), 1);

    fixture.file_system.clear_faults();
    let salvage = fixture.store.salvage_damaged_files().unwrap().unwrap();
    assert_eq!(salvage.list_lost_ranges(), []);
    let boundary = fixture.writer.add_boundary(TABLE).unwrap();
    fixture.complete_checkpoint();
    let repair = fixture.store.begin_repair(&salvage, &boundary).unwrap();
    repair.install().unwrap();

    assert!(fixture.store.list_damage().is_empty());
    assert_matches_model(&fixture.store.get_view());
}

#[test]
fn merge_resumes_without_a_restart_after_a_burst_of_read_errors() {
    let fixture = create_mergeable_fixture();
    let fault = Fault::new(Operation::Read, ".sst").with_failure_count(u64::MAX);
    fixture.file_system.inject_fault(fault);
    (0..20).for_each(|_| drop(fixture.store.run_compaction()));

    fixture.file_system.clear_faults();
    while fixture.store.run_scrub().unwrap().is_some() {}
    fixture.run_compactions();

    let run_count = fixture.get_table_statistics().run_count;
    assert_eq!(run_count, 1, "the merge has not resumed");
}

#[test]
fn stopped_merge_resumes_only_after_a_scrub_pass_without_errors() {
    for step_count in 0..3 {
        let mut fixture = create_mergeable_fixture();
        for _ in 0..step_count {
            fixture.store.run_compaction().unwrap();
        }
        let fault = Fault::new(Operation::Read, ".sst").with_failure_count(u64::MAX);
        fixture.file_system.inject_fault(fault);
        (0..20).for_each(|_| drop(fixture.store.run_compaction()));
        assert!(fixture.store.run_scrub().is_err());
        fixture.file_system.clear_faults();
        let files = fixture.list_sorted_files();
        while fixture.store.run_scrub().unwrap().is_some() {}
        for index in 0..10 {
            fixture.put_rows(0..100);
            fixture.delete_index_range(20 * index..20 * index + 10);
            fixture.complete_checkpoint();
            fixture.run_compactions();
        }
        assert!(
            fixture.list_sorted_files().is_superset(&files),
            "step_count={step_count}"
        );

        while fixture.store.run_scrub().unwrap().is_some() {}
        fixture.run_compactions();

        assert!(
            !fixture.list_sorted_files().is_superset(&files),
            "step_count={step_count}"
        );
        assert_matches_model(&fixture.store.get_view());
        fixture.recover(fixture.file_system.simulate_power_loss());
    }
}

#[test]
fn burst_of_read_errors_loses_no_row_and_needs_no_repair() {
    let fixture = create_mergeable_fixture();
    let fault = Fault::new(Operation::Read, ".sst").with_failure_count(u64::MAX);
    fixture.file_system.inject_fault(fault);
    let errors = Vec::from_iter((0..20).filter_map(|_| fixture.store.run_compaction().err()));
    assert!(
        errors.iter().any(|error| error.is_corruption()),
        "{errors:?}"
    );

    fixture.file_system.clear_faults();
    assert_matches_model(&fixture.store.get_view());
    let recovered = fixture.recover(fixture.file_system.simulate_kill());
    recovered.run_compactions();
    assert_eq!(recovered.get_table_statistics().run_count, 1);
    assert_matches_model(&recovered.store.get_view());
}
