//! The repair of table files from peers.

mod cluster;
mod purges;

use std::path::PathBuf;

use proptest::prelude::RngExt;
use proptest::test_runner::{RngAlgorithm, TestRng};
use waybill_engine::{DatabaseOptions, RepairError, Stage, answer_repair_request, compute_digest};
use waybill_faultfs::generate_filler;
use waybill_store::IoMode;
use waybill_vfs::{FileSystem, OpenMode};

use self::cluster::{Cluster, PRIMARY};
use crate::harness::generate_puts;

const KEY_COUNT: u32 = 400;

fn format_key(index: u32) -> String {
    format!("k{index:05}")
}

/// Commits one operation of any kind. It may meet damage, or conflict.
fn commit_random_operation(cluster: &Cluster, random: &mut TestRng) {
    let (primary, index) = (&cluster.primary, random.random_range(0..KEY_COUNT));
    let (key, number) = (format_key(index), random.random_range(0..1000));
    let text = generate_filler(&format!("{number}"), [10, 600, 5000][number % 3]);
    let operation = match random.random_range(0..100) {
        0..35 => format!("PUT t {key} 2 n {number} s {text}"),
        35..75 => format!("INCR t {key} n 1"),
        75..90 => format!("DELETE t {key}"),
        90..92 => format!("DELETERANGE t {key} {}", format_key(index + 5)),
        92..99 => {
            let parts = format!(
                "MERGE t {key} 1 n {number} PUTIFABSENT t {} 1 n 7",
                format_key(index + 1)
            );
            let import_id = primary.stage_import(&parts);
            primary.execute(&format!("COMMIT - PUT t {key} 1 s {text}"));
            format!("IMPORT {import_id} 1")
        }
        _ => {
            primary.execute(&format!(
                "TABLE.EXPIRE - t BEFORE {}",
                primary.database.get_applied_lsn() / 4
            ));
            return;
        }
    };
    primary.execute(&format!("COMMIT - {operation}"));
}

/// Each lookup of a node gives the row of `reference`, or corruption if `allows_errors`.
#[track_caller]
fn check_lookups(cluster: &Cluster, index: usize, reference: usize, allows_errors: bool) {
    let [view, expected] = [index, reference].map(|index| cluster.get_database(index).get_view());
    let table = view.get_schema().find_table(b"t").unwrap().id;
    for key in (0..=KEY_COUNT).map(format_key) {
        let [row, expected] = [&view, &expected].map(|view| {
            let row = view.get(table, key.as_bytes(), IoMode::Blocking);
            row.map(|row| row.map(|row| (row.get_version(), row.get_value().to_vec())))
        });
        match row {
            Err(error) => assert!(allows_errors && error.into_storage_error().is_corruption()),
            Ok(row) => assert_eq!(row, expected.unwrap(), "key={key}"),
        }
    }
}

#[test]
fn random_damage_under_load_gives_no_wrong_row_and_heals() {
    let mut repaired_count = 0;
    for seed in 0..40 {
        println!("seed={seed}");
        let random = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]);
        let options = DatabaseOptions {
            memory_limit_bytes: [1 << 20, 64 << 20][usize::from(seed % 2)],
            ..DatabaseOptions::default()
        };
        let mut cluster = Cluster::create(2, options);
        for _ in 0..4 {
            for _ in 0..3 {
                (0..random.random_range(1..300))
                    .for_each(|_| commit_random_operation(&cluster, random));
                cluster.take_checkpoint(random.random_range(0..2));
            }
            let index = random.random_range(0..2);
            cluster.take_checkpoint(index);
            let files = cluster.list_table_files(index);
            for _ in 0..random.random_range(1..4) {
                let (path, length) = &files[random.random_range(0..files.len())];
                match random.random_range(0..4) {
                    0 => (cluster.get_disk(index))
                        .make_block_unreadable(path, random.random_range(0..*length)),
                    _ => {
                        (cluster.get_disk(index)).flip_bit(path, random.random_range(0..length * 8))
                    }
                }
            }
            // A start needs the range tombstones.
            let disk = cluster.get_disk(index).clone_disk();
            if random.random() && cluster.primary.try_open_follower(&disk).is_ok() {
                cluster = cluster.restart_node(index);
            }
            cluster.run_until_idle();
            check_lookups(&cluster, index, 1 - index, true);

            cluster.repair_all_nodes(&mut || commit_random_operation(&cluster, random));

            repaired_count += cluster
                .get_database(index)
                .get_repair_statistics()
                .repaired_file_count;
            check_lookups(&cluster, index, 1 - index, false);
            cluster = cluster.restart_node(index);
            check_lookups(&cluster, index, 1 - index, false);
            cluster.assert_equal_digests();
        }
    }
    assert!(repaired_count > 160, "{repaired_count}");
}

/// Returns nodes with `row_count` rows of 1 kB in one run.
fn create_loaded_cluster(node_count: usize, row_count: usize) -> Cluster {
    let cluster = Cluster::create(node_count, DatabaseOptions::default());
    for index in 0..row_count.div_ceil(1000) {
        let puts = generate_puts(&format!("{index:02}/"), row_count.min(1000));
        cluster.primary.commit(&format!("COMMIT - {puts}"));
    }
    (0..node_count).for_each(|index| cluster.take_checkpoint(index));
    cluster
}

/// Flips a bit in the newest table file of a node, at an offset that follows from its length.
fn damage_newest_file(cluster: &Cluster, index: usize, get_offset: impl Fn(u64) -> u64) -> PathBuf {
    let (path, length) = cluster.list_table_files(index).pop().unwrap();
    cluster
        .get_disk(index)
        .flip_bit(&path, get_offset(length) * 8);
    path
}

#[test]
fn received_bytes_follow_the_lost_rows_and_not_the_table() {
    for (row_count, is_new_run) in [(3000, false), (30_000, false), (3000, true), (30_000, true)] {
        let cluster = create_loaded_cluster(2, row_count);
        if is_new_run {
            // This block spans the whole table.
            cluster
                .primary
                .commit("COMMIT - DELETE t 00/00000 INCR t 01/00500 n 1 PUT t z 1 n 1");
            cluster.take_checkpoint(PRIMARY);
        }
        damage_newest_file(&cluster, PRIMARY, |length| length / 4);

        cluster.repair_all_nodes(&mut || {});

        cluster.assert_equal_digests();
        let statistics = cluster.primary.database.get_repair_statistics();
        println!("row_count={row_count}, is_new_run={is_new_run}: {statistics:?}");
        assert_eq!(statistics.repaired_file_count, 1);
        let max_bytes = if is_new_run { 24 << 10 } else { 8 << 10 };
        assert!(
            (1..max_bytes).contains(&statistics.received_bytes),
            "{statistics:?}"
        );
    }
}

#[test]
fn later_patch_finds_the_restored_base_of_its_row() {
    let cluster = Cluster::create(2, DatabaseOptions::default());
    let text = generate_filler("text", 2000);
    cluster
        .primary
        .commit(&format!("COMMIT - PUT t {} 2 n 0 s {text}", format_key(0)));
    cluster.take_checkpoint(1);
    damage_newest_file(&cluster, 1, |_| 100);
    let increment = format!("COMMIT - INCR t {} n 1", format_key(0));
    cluster.primary.commit(&increment);

    cluster.scrub_files();
    cluster.attempt_repair(1, &mut || {}).unwrap();
    cluster.primary.commit(&increment);
    // A merge would fold the patch into the row.
    cluster.run_stages_until_idle(&[Stage::Write, Stage::Witness, Stage::Apply, Stage::Publish]);

    check_lookups(&cluster, 1, PRIMARY, false);
}

#[test]
fn damage_in_different_keys_on_every_node_heals() {
    let cluster = create_loaded_cluster(3, 1000);
    let digest = compute_digest(&cluster.primary.database.get_view()).unwrap();
    // The lost range of the primary covers those of both followers, so each answers for a part of it.
    cluster.primary.commit("COMMIT - PUT t 0 0 PUT t z 0");
    cluster.take_checkpoint(PRIMARY);
    damage_newest_file(&cluster, PRIMARY, |_| 100);
    damage_newest_file(&cluster, 1, |length| length / 4);
    damage_newest_file(&cluster, 2, |length| length / 2);
    cluster.scrub_files();

    cluster.attempt_repair(PRIMARY, &mut || {}).unwrap();
    cluster.repair_all_nodes(&mut || {});

    cluster
        .primary
        .commit("COMMIT - CHECK t 0 * CHECK t z * DELETE t 0 DELETE t z");
    cluster.assert_equal_digests();
    assert_eq!(
        compute_digest(&cluster.primary.database.get_view()).unwrap(),
        digest
    );
}

#[test]
fn keys_that_every_node_has_lost_stay_corrupt_and_block_no_other_repair() {
    let cluster = create_loaded_cluster(2, 1000);
    for index in 0..2 {
        damage_newest_file(&cluster, index, |length| length / 2);
    }
    cluster.primary.commit("COMMIT - PUT t z 0");
    cluster.take_checkpoint(1);
    damage_newest_file(&cluster, 1, |_| 100);
    cluster.scrub_files();

    let results = [0; 3].map(|_| cluster.attempt_repair(1, &mut || {}).is_ok());

    assert_eq!(results, [false, true, false]);
    assert_eq!(cluster.count_damaged_files(1), 1);
    assert!(compute_digest(&cluster.get_database(1).get_view()).is_err());
}

#[test]
fn index_filter_and_footer_are_rebuilt_without_a_peer() {
    for distance in [10, 5000, 9000] {
        let cluster = create_loaded_cluster(1, 500);
        let digest = compute_digest(&cluster.primary.database.get_view()).unwrap();
        damage_newest_file(&cluster, PRIMARY, |length| match distance {
            10 => length - distance,
            _ => length / 4096 * 4096 - distance + 1000,
        });

        cluster.repair_all_nodes(&mut || {});

        let database = &cluster.primary.database;
        assert_eq!(database.get_repair_statistics().repaired_file_count, 1);
        assert_eq!(compute_digest(&database.get_view()).unwrap(), digest);
    }
}

#[test]
fn known_damage_survives_a_restart_and_heals_after_it() {
    let damages: [fn(&Cluster, &PathBuf, u64); 4] = [
        |cluster, path, length| cluster.get_disk(1).flip_bit(path, length * 4),
        |cluster, path, length| cluster.get_disk(1).flip_bit(path, length * 8 - 1),
        |cluster, path, _| cluster.get_disk(1).remove_file(path).unwrap(),
        |cluster, path, length| {
            let file = cluster.get_disk(1).open(path, OpenMode::Write).unwrap();
            file.set_length(length / 2).unwrap();
        },
    ];
    for damage in damages {
        let cluster = create_loaded_cluster(2, 1000);
        let (path, length) = cluster.list_table_files(1).pop().unwrap();
        damage(&cluster, &path, length);
        cluster.get_disk(1).sync_all();
        cluster.scrub_files();

        let cluster = cluster.restart_node(1);

        assert_eq!(
            cluster.get_database(1).get_corruption().unwrap().get_path(),
            path
        );
        cluster.attempt_repair(1, &mut || {}).unwrap();
        assert!(cluster.get_database(1).get_corruption().is_none());
        cluster.assert_equal_digests();
        let paths = cluster.get_disk(1).list_files().into_keys();
        let mut stems = paths.filter(|other| other.starts_with("/data/store"));
        assert!(!stems.any(|other| other.file_stem() == path.file_stem()));
    }
}

#[test]
fn damaged_bytes_are_kept_and_count_for_a_day() {
    let cluster = create_loaded_cluster(2, 1000);
    let path = damage_newest_file(&cluster, 1, |_| 10_000);
    let expected_bytes = cluster.get_disk(1).read_file(&path).unwrap()[8192..][..4096].to_vec();

    cluster.repair_all_nodes(&mut || {});

    let cluster = cluster.restart_node(1);
    let mut files = cluster.get_disk(1).snapshot_files();
    files.retain(|path, _| path.starts_with("/data/damaged-blocks"));
    assert_eq!(Vec::from_iter(files.into_values()), [expected_bytes]);
    let count_recent = || {
        cluster
            .get_database(1)
            .get_repair_statistics()
            .recent_file_count
    };
    assert_eq!(count_recent(), 1);
    cluster.primary.clock.advance(24 * 3600);
    cluster.run_until_idle();
    assert_eq!(count_recent(), 0);
}

#[test]
fn power_loss_at_each_step_leaves_the_damage_or_the_repair() {
    for step_index in 0.. {
        let cluster = create_loaded_cluster(2, 40);
        damage_newest_file(&cluster, 1, |length| length / 3);
        cluster.scrub_files();
        let disk = cluster.get_disk(1);
        disk.fail_from_step(disk.get_step_count() + step_index);

        let is_repaired = cluster.attempt_repair(1, &mut || {}).is_ok();

        let cluster = cluster.restart_node(1);
        let has_error = compute_digest(&cluster.get_database(1).get_view()).is_err();
        assert_eq!(cluster.count_damaged_files(1), u64::from(has_error));
        cluster.repair_all_nodes(&mut || {});
        cluster.assert_equal_digests();
        if is_repaired {
            assert!(!has_error && step_index > 30, "step_index={step_index}");
            return;
        }
    }
}

#[test]
fn replies_of_another_history_or_with_damage_are_refused() {
    let cluster = create_loaded_cluster(2, 100);
    damage_newest_file(&cluster, 1, |length| length / 2);
    cluster.scrub_files();
    let view = cluster.primary.database.get_view();
    let position = cluster.find_position(cluster.primary.database.get_applied_lsn());
    let mut repair = cluster
        .get_database(1)
        .begin_table_repair()
        .unwrap()
        .unwrap();
    assert!(matches!(
        repair.request_lsn(Some(1)),
        Err(RepairError::MissedLsn)
    ));
    repair.request_lsn(Some(position.lsn)).unwrap();
    cluster.run_until_idle();
    assert!(repair.poll_readiness().unwrap());

    let mut previous_reply = Vec::new();
    while let Some(request) = repair.get_request() {
        let reply = answer_repair_request(&view, &request).unwrap();
        let mut other_position = position;
        other_position.checksum ^= 1;
        let result = repair.accept_reply(other_position, &reply);
        assert!(matches!(result, Err(RepairError::OtherHistory { .. })));
        let mut damaged_reply = reply.clone();
        damaged_reply[reply.len() / 2] ^= 1;
        for wrong_reply in [&damaged_reply, &previous_reply] {
            let result = repair.accept_reply(position, wrong_reply);
            assert!(matches!(result, Err(RepairError::InvalidMessage(_))));
        }
        repair.accept_reply(position, &reply).unwrap();
        previous_reply = reply;
    }

    repair.install().unwrap();
    cluster.assert_equal_digests();
}

#[test]
fn commit_ids_survive_damage_in_any_block_of_their_tables() {
    const ID_COUNT: usize = 1500;
    let format_commit = |index: usize| format!("COMMIT id{index} INCR t a n 1");
    let mut case_index = 0;
    loop {
        // The index has generations of a few hundred ids, most of which are stored.
        let options = DatabaseOptions {
            memory_limit_bytes: 1 << 20,
            ..DatabaseOptions::default()
        };
        let mut cluster = Cluster::create(2, options);
        let lsns = Vec::from_iter((0..ID_COUNT / 5).flat_map(|batch_index| {
            let indexes = batch_index * 5..batch_index * 5 + 5;
            let pending =
                Vec::from_iter(indexes.map(|index| cluster.primary.submit(&format_commit(index))));
            cluster.primary.run_until_idle();
            pending
                .into_iter()
                .map(|mut pending| pending.poll_reply().unwrap())
        }));
        cluster.take_checkpoint(PRIMARY);
        let files = cluster.list_table_files(PRIMARY).into_iter();
        let mut blocks = files.flat_map(|(path, length)| {
            (0..length)
                .step_by(4096)
                .map(move |offset| (path.clone(), offset))
        });
        let Some((path, offset)) = blocks.nth(case_index / 2) else {
            assert!(case_index > 30, "{case_index}");
            return;
        };
        println!("case_index={case_index}, path={path:?}, offset={offset}");
        cluster.get_disk(PRIMARY).flip_bit(&path, offset * 8 + 100);
        if case_index % 2 == 1 {
            cluster = cluster.restart_node(PRIMARY);
        }
        let check_ids = |cluster: &Cluster, allows_errors: bool| {
            for (index, lsn) in lsns.iter().enumerate() {
                let reply = cluster.primary.execute(&format_commit(index));
                assert!(
                    reply == *lsn || (allows_errors && reply.starts_with("CORRUPT")),
                    "id{index}: {reply}"
                );
            }
        };
        check_ids(&cluster, true);

        cluster.repair_all_nodes(&mut || {});

        check_ids(&cluster, false);
        check_ids(&cluster.restart_node(PRIMARY), false);
        case_index += 1;
    }
}
