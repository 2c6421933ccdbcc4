//! The manifest of a store with many files. The random workloads cover its crashes and I/O errors.

use std::path::{Path, PathBuf};

use waybill_store::StoreOptions;
use waybill_vfs::{FileSystem, read_whole_file, replace_file};

use crate::fixture::*;

const FILE_COUNT: u64 = 200;

fn get_path(name: &str) -> PathBuf {
    Path::new(DIRECTORY).join(name)
}

/// Returns a store whose last checkpoint has added one file to about `FILE_COUNT`.
fn create_fixture() -> Fixture {
    let options = StoreOptions {
        file_bytes: 1,
        min_base_file_count: 16,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    fixture.put_rows(0..FILE_COUNT);
    fixture.complete_checkpoint();
    add_file(&mut fixture);
    fixture
}

fn add_file(fixture: &mut Fixture) {
    fixture.put_rows([FILE_COUNT + fixture.lsn]);
    fixture.complete_checkpoint();
}

#[track_caller]
fn assert_recovers(fixture: &Fixture) {
    let recovered = fixture.recover(fixture.file_system.clone_disk().simulate_power_loss());
    let checkpoints = [&recovered, fixture].map(|fixture| fixture.store.get_checkpoint().encode());
    assert!(checkpoints[0] == checkpoints[1]);
}

#[test]
fn most_checkpoints_of_a_large_store_write_a_short_manifest() {
    let mut fixture = create_fixture();
    let mut whole_count = 0;
    for _ in 0..30 {
        add_file(&mut fixture);
        let stored_bytes = fixture.file_system.list_files()[&get_path("manifest")];
        let whole_bytes = fixture.store.get_checkpoint().encode().len() as u64;
        match stored_bytes == whole_bytes {
            true => whole_count += 1,
            false => assert!(
                stored_bytes < whole_bytes / 3,
                "{stored_bytes}, {whole_bytes}"
            ),
        }
        assert_recovers(&fixture);
    }
    assert_eq!(whole_count, 2);
}

#[test]
fn missing_damaged_or_older_base_is_corruption_until_the_scrub() {
    let path = get_path("manifest.base");
    for case in ["missing", "damaged", "older"] {
        let mut fixture = create_fixture();
        let disk = fixture.file_system.clone();
        let older_base = read_whole_file(&disk, &path).unwrap().unwrap();
        (0..15).for_each(|_| add_file(&mut fixture));
        match case {
            "missing" => disk.remove_file(&path).unwrap(),
            "damaged" => disk.flip_bit(&path, 1000),
            _ => replace_file(&disk, &path, &older_base).unwrap(),
        }
        let error = fixture.reopen(disk.clone_disk()).err().unwrap();
        assert!(error.is_corruption(), "{case}: {error}");
        assert!(
            error.to_string().contains("manifest.base"),
            "{case}: {error}"
        );
        assert!(!fixture.store.scrub_manifest().unwrap(), "{case}");
        for _ in 0..3 {
            assert_recovers(&fixture);
            add_file(&mut fixture);
        }
    }
}

#[test]
fn check_of_the_files_heals_a_deleted_base_also_after_a_restart() {
    for is_restarted in [false, true] {
        let mut fixture = create_fixture();
        if is_restarted {
            fixture = fixture.recover(fixture.file_system.simulate_kill());
        }
        (fixture.file_system.remove_file(&get_path("manifest.base"))).unwrap();
        fixture.store.verify_files_exist().unwrap();
        for _ in 0..3 {
            assert_recovers(&fixture);
            add_file(&mut fixture);
        }
    }
}

#[test]
fn store_with_many_runs_of_one_file_writes_no_base() {
    let options = StoreOptions {
        min_base_file_count: 16,
        ..create_options()
    };
    let mut fixture = Fixture::with_table(options, TABLE_OPTIONS);
    (0..40).for_each(|_| add_file(&mut fixture));
    assert_eq!(fixture.get_table_statistics().file_count, 40);
    assert!(!(fixture.file_system.exists(&get_path("manifest.base"))).unwrap());
}
