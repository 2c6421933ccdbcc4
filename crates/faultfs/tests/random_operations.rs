//! Checks random operation sequences against independent references.

mod common;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use common::create_synced_file;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_faultfs::{FaultFileSystem, Survival};
use waybill_vfs::{FileSystem, OpenMode, OsFileSystem};

/// Changes `/f` randomly. Returns its synced contents, followed by every later version.
fn change_file(file_system: &FaultFileSystem, seed: u64) -> io::Result<Vec<Vec<u8>>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let file = create_synced_file(file_system, "/f", b"")?;
    let mut bytes = Vec::new();
    let mut versions = vec![Vec::new()];
    for value in 0..random.random_range(1..30) {
        let offset = random.random_range(0..10_000);
        match random.random_range(0..6) {
            0 => {
                file.sync_data()?;
                versions.clear();
            }
            1 => {
                file.set_length(offset as u64)?;
                bytes.resize(offset, 0);
            }
            _ => {
                let end = offset + random.random_range(1..9000);
                bytes.resize(bytes.len().max(end), 0);
                bytes[offset..end].fill(value);
                file.write_all_at(&bytes[offset..end], offset as u64)?;
            }
        }
        versions.push(bytes.clone());
    }
    Ok(versions)
}

#[test]
fn every_recovered_byte_is_synced_or_newer() -> io::Result<()> {
    for seed in 0..2000 {
        let file_system = FaultFileSystem::with_seed(seed);
        let versions = change_file(&file_system, seed)?;
        let recover = |survival| {
            file_system
                .simulate_power_loss_with(survival)
                .read_file("/f")
        };
        assert!(
            Some(&recover(Survival::Nothing)?) == versions.first(),
            "seed={seed}"
        );
        assert!(
            Some(&recover(Survival::Everything)?) == versions.last(),
            "seed={seed}"
        );

        let recovered = recover(Survival::Subset)?;
        let lengths = || versions.iter().map(Vec::len);
        assert!(
            lengths().any(|length| length <= recovered.len()),
            "seed={seed}"
        );
        assert!(
            lengths().any(|length| length >= recovered.len()),
            "seed={seed}"
        );
        for (offset, byte) in recovered.iter().enumerate() {
            assert!(
                (versions.iter()).any(|version| version.get(offset).unwrap_or(&0) == byte),
                "seed={seed} offset={offset}"
            );
        }
    }
    Ok(())
}

#[test]
fn same_seed_gives_same_outcome() -> io::Result<()> {
    for seed in 0..100 {
        let recover = || -> io::Result<_> {
            let file_system = FaultFileSystem::with_seed(seed);
            change_file(&file_system, seed)?;
            change_tree(&file_system, Path::new("/"), seed);
            Ok(file_system.simulate_power_loss().snapshot_files())
        };
        assert!(recover()? == recover()?, "seed={seed}");
    }
    Ok(())
}

/// Changes the tree below `root` randomly. Returns whether each operation succeeded.
fn change_tree(file_system: &dyn FileSystem, root: &Path, seed: u64) -> Vec<bool> {
    let mut random = SmallRng::seed_from_u64(seed);
    let run_operation = |index: u8| {
        let [path, other_path] = [(); 2].map(|()| {
            let depth = random.random_range(1..=3);
            let names = (0..depth).map(|_| ["a", "b"][random.random_range(0..2)]);
            root.join(names.collect::<PathBuf>())
        });
        match random.random_range(0..12) {
            0..3 => file_system.create_directory(&path),
            3..5 => file_system
                .open(&path, OpenMode::Create)?
                .write_all_at(&[index], 0),
            5..9 => file_system.rename(&path, &other_path),
            9 => file_system.remove_file(&path),
            10 => file_system.remove_directory(&path),
            _ => file_system.sync_directory(path.parent().expect("path has a parent")),
        }
    };
    (0..60)
        .map(run_operation)
        .map(|result| result.is_ok())
        .collect()
}

/// Returns the relative paths of `directory` and everything below it.
fn list_tree(file_system: &dyn FileSystem, root: &Path, directory: &Path) -> Vec<PathBuf> {
    let names = (file_system.list_directory(&root.join(directory))).unwrap_or_default();
    let children =
        (names.iter()).flat_map(|name| list_tree(file_system, root, &directory.join(name)));
    children.chain([directory.to_owned()]).collect()
}

fn list_paths(file_system: &FaultFileSystem) -> Vec<PathBuf> {
    list_tree(file_system, Path::new("/"), Path::new(""))
}

#[test]
fn directory_operations_match_the_operating_system() -> io::Result<()> {
    for seed in 0..100 {
        let directory = tempfile::tempdir()?;
        let expected_results = change_tree(&OsFileSystem, directory.path(), seed);
        let expected_paths = list_tree(&OsFileSystem, directory.path(), Path::new(""));
        let file_system = FaultFileSystem::with_seed(seed);
        let results = change_tree(&file_system, Path::new("/"), seed);
        assert_eq!(results, expected_results, "seed={seed}");
        assert_eq!(list_paths(&file_system), expected_paths, "seed={seed}");
    }
    Ok(())
}

#[test]
fn recovered_tree_has_no_duplicate_and_keeps_synced_entries() -> io::Result<()> {
    for seed in 0..2000 {
        let file_system = FaultFileSystem::with_seed(seed);
        change_tree(&file_system, Path::new("/"), seed);
        let paths = list_paths(&file_system);
        let recovered = file_system.simulate_power_loss_with(Survival::Everything);
        assert_eq!(list_paths(&recovered), paths, "seed={seed}");

        let recovered = file_system.simulate_power_loss_with(Survival::Subset);
        let mut identities = BTreeSet::new();
        for path in list_paths(&recovered) {
            assert!(
                identities.insert(recovered.get_file_identity(&path)?),
                "seed={seed}"
            );
        }

        let restarted = file_system.simulate_kill();
        for path in &paths {
            restarted.sync_directory(path)?;
        }
        assert_eq!(
            list_paths(&restarted.simulate_power_loss()),
            paths,
            "seed={seed}"
        );
    }
    Ok(())
}
