//! Checks that every modelled outcome of a power loss occurs, and that no other one does.

mod common;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use common::create_synced_file;
use waybill_faultfs::{FaultFileSystem, SECTOR_SIZE_BYTES, Survival};
use waybill_vfs::{FileSystem, OpenMode};

/// Runs `prepare` and a power loss for many seeds, and returns the distinct results of `observe`.
fn collect_outcomes<T: Ord>(
    prepare: impl Fn(&FaultFileSystem) -> io::Result<()>,
    observe: impl Fn(&FaultFileSystem) -> io::Result<T>,
) -> io::Result<BTreeSet<T>> {
    (0..3000)
        .map(|seed| {
            let file_system = FaultFileSystem::with_seed(seed);
            prepare(&file_system)?;
            observe(&file_system.simulate_power_loss())
        })
        .collect()
}

/// Asserts the exact set of outcomes, each given as `path=contents` of all files.
#[track_caller]
fn assert_outcomes(prepare: impl Fn(&FaultFileSystem) -> io::Result<()>, expected: &[&str]) {
    let describe_files = |file_system: &FaultFileSystem| {
        let files: Vec<_> = (file_system.snapshot_files().iter())
            .map(|(path, bytes)| format!("{}={}", path.display(), bytes.escape_ascii()))
            .collect();
        Ok(files.join(" "))
    };
    let expected = expected.iter().map(ToString::to_string).collect();
    assert_eq!(collect_outcomes(prepare, describe_files).unwrap(), expected);
}

fn create_synced_tree(file_system: &FaultFileSystem, files: &[(&str, &str)]) -> io::Result<()> {
    for (path, contents) in files {
        file_system.create_directory(Path::new(path).parent().expect("path has a parent"))?;
        create_synced_file(file_system, path, contents.as_bytes())?;
    }
    file_system.sync_all();
    Ok(())
}

fn rename_entry(file_system: &FaultFileSystem, from: &str, to: &str) -> io::Result<()> {
    file_system.rename(Path::new(from), Path::new(to))
}

#[test]
fn each_sector_holds_any_of_its_versions() -> io::Result<()> {
    let outcomes = collect_outcomes(
        |file_system| {
            let file = create_synced_file(file_system, "/f", &[0; 3 * SECTOR_SIZE_BYTES])?;
            file.write_all_at(&[1; 2 * SECTOR_SIZE_BYTES], 0)?;
            file.write_all_at(&[2; 2 * SECTOR_SIZE_BYTES], 0)?;
            // Only this last write may be torn inside a sector.
            file.write_all_at(&[3], 2 * SECTOR_SIZE_BYTES as u64)
        },
        |file_system| {
            let bytes = file_system.read_file("/f")?;
            for sector in bytes.chunks(SECTOR_SIZE_BYTES).take(2) {
                assert_eq!(sector, [sector[0]; SECTOR_SIZE_BYTES]);
            }
            Ok((bytes[0], bytes[SECTOR_SIZE_BYTES]))
        },
    )?;
    let expected = (0..3).flat_map(|first| (0..3).map(move |second| (first, second)));
    assert_eq!(outcomes, expected.collect());
    Ok(())
}

#[test]
fn last_write_is_torn_at_every_byte() {
    assert_outcomes(
        |file_system| create_synced_file(file_system, "/f", b"-----")?.write_all_at(b"abc", 1),
        &["/f=-----", "/f=-a---", "/f=-ab--", "/f=-abc-"],
    );
}

#[test]
fn appended_length_and_data_survive_independently() {
    assert_outcomes(
        |file_system| create_synced_file(file_system, "/f", b"-")?.write_all_at(b"ab", 1),
        &["/f=-", "/f=-a", "/f=-ab", r"/f=-\x00\x00", r"/f=-a\x00"],
    );
}

#[test]
fn truncation_and_allocation_can_be_lost() {
    assert_outcomes(
        |file_system| {
            let file = create_synced_file(file_system, "/f", b"ab")?;
            file.set_length(1)?;
            file.allocate(3)
        },
        &["/f=ab", "/f=a", r"/f=a\x00\x00", r"/f=ab\x00"],
    );
}

#[test]
fn synced_file_without_synced_entry_can_vanish() {
    assert_outcomes(
        |file_system| {
            file_system.create_directory(Path::new("/d"))?;
            create_synced_file(file_system, "/d/f", b"1")?;
            let file = file_system.open(Path::new("/g"), OpenMode::Create)?;
            file.write_all_at(b"2", 0)?;
            file.sync_data()
        },
        &["", "/d/f=1", "/g=2", "/d/f=1 /g=2"],
    );
}

#[test]
fn removals_are_lost_out_of_order() {
    assert_outcomes(
        |file_system| {
            create_synced_tree(file_system, &[("/d/a", "1"), ("/d/b", "2")])?;
            file_system.remove_directory(Path::new("/d"))
        },
        &["", "/d/a=1", "/d/b=2", "/d/a=1 /d/b=2"],
    );
}

#[test]
fn rename_replaces_atomically_across_directories() {
    let prepare = |file_system: &FaultFileSystem| {
        create_synced_tree(file_system, &[("/a/f", "new"), ("/b/f", "old")])?;
        rename_entry(file_system, "/a/f", "/b/f")
    };
    assert_outcomes(prepare, &["/a/f=new /b/f=old", "/b/f=new"]);
    assert_outcomes(
        |file_system| {
            prepare(file_system)?;
            file_system.sync_directory(Path::new("/b"))
        },
        &["/b/f=new"],
    );
}

#[test]
fn rename_does_not_sync_contents() {
    assert_outcomes(
        |file_system| {
            create_synced_file(file_system, "/f", b"old")?;
            (file_system.open(Path::new("/temporary"), OpenMode::Create)?).write_all_at(b"n", 0)?;
            rename_entry(file_system, "/temporary", "/f")?;
            file_system.sync_directory(Path::new("/"))
        },
        &["/f=", r"/f=\x00", "/f=n"],
    );
}

#[test]
fn directory_swap_keeps_both_directories() {
    assert_outcomes(
        |file_system| {
            create_synced_tree(file_system, &[("/current/f", "1"), ("/new/f", "2")])?;
            rename_entry(file_system, "/current", "/old")?;
            rename_entry(file_system, "/new", "/current")
        },
        &[
            "/current/f=1 /new/f=2",
            "/new/f=2 /old/f=1",
            "/current/f=2 /old/f=1",
        ],
    );
}

#[test]
fn directory_renames_form_no_cycle() {
    assert_outcomes(
        |file_system| {
            create_synced_tree(file_system, &[("/a/b/f", "1")])?;
            rename_entry(file_system, "/a/b", "/b")?;
            rename_entry(file_system, "/a", "/b/a")
        },
        &["/a/b/f=1", "/b/f=1"],
    );
}

#[test]
fn directory_removal_keeps_a_file_that_was_moved_out() {
    assert_outcomes(
        |file_system| {
            create_synced_tree(file_system, &[("/a/f", "1"), ("/b/g", "2")])?;
            rename_entry(file_system, "/a/f", "/b/f")?;
            file_system.remove_directory(Path::new("/a"))?;
            file_system.sync_directory(Path::new("/"))
        },
        &["/b/f=1 /b/g=2"],
    );
}

#[test]
fn seeds_cover_both_extremes_of_many_changes() -> io::Result<()> {
    let outcomes = collect_outcomes(
        |file_system| {
            for index in 0..20 {
                let file = file_system.open(Path::new(&index.to_string()), OpenMode::Create)?;
                file.write_all_at(b"data", 0)?;
            }
            Ok(())
        },
        |file_system| {
            let files = file_system.snapshot_files();
            Ok((files.len(), files.values().all(|bytes| bytes == b"data")))
        },
    )?;
    assert!(outcomes.contains(&(0, true)) && outcomes.contains(&(20, true)));
    Ok(())
}

#[test]
fn kill_keeps_changes_visible_but_unsynced_and_releases_locks() -> io::Result<()> {
    let file_system = FaultFileSystem::with_seed(0);
    let file = create_synced_file(&file_system, "/f", b"old")?;
    file.write_all_at(b"new", 0)?;
    let old_lock = file_system.lock_directory(Path::new("/"))?;

    let restarted = file_system.simulate_kill();

    assert!(file.sync_data().is_err() && file_system.exists(Path::new("/f")).is_err());
    let _lock = restarted.lock_directory(Path::new("/"))?;
    drop(old_lock);
    let error = restarted.lock_directory(Path::new("/")).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
    assert_eq!(restarted.read_file("/f")?, b"new");
    let recovered = restarted.simulate_power_loss_with(Survival::Nothing);
    assert_eq!(recovered.read_file("/f")?, b"old");
    Ok(())
}
