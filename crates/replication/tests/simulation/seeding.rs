//! The first seed and re-seeds, under load and faults.

use std::time::Duration;

use waybill_engine::Outcome;
use waybill_replication::protocol::{Channel, CloseReason, Hello, Message, Purpose};
use waybill_replication::{
    AdminCommand, NodeId, Peer, ProcessId, PromoteOptions, Sender, State, Unavailable, WaitReason,
};
use waybill_store::{Checkpoint, IoMode};

use crate::cluster::{Cluster, PRIMARY};
use crate::failover::{FORCE_PROMOTE, create_cluster, has_same_data};
use crate::machine::transfer_output;
use crate::support::{format_put, get_digest};

/// Returns a cluster with a stopped follower whose next frame is no longer retained.
fn create_cluster_with_follower_behind_retention(
    row_count: usize,
    value_length: usize,
) -> (Cluster, usize) {
    let mut cluster = Cluster::new();
    cluster.commit_rows("early", 3, 10);
    let follower = cluster.add_follower(PRIMARY);
    cluster.crash_node(follower);
    cluster.commit_rows("missed", row_count, value_length);
    cluster.take_checkpoint(PRIMARY);
    (cluster, follower)
}

fn begin_import(cluster: &Cluster) -> u64 {
    let Outcome::ImportOpened(import_id) = cluster.execute_command("IMPORT.BEGIN") else {
        panic!("IMPORT.BEGIN must return an import id");
    };
    cluster.execute_command(&format!(
        "IMPORT.PART {import_id} 0 {}",
        format_put("imported/0", 100)
    ));
    import_id
}

fn list_top_level_entries(cluster: &Cluster, index: usize) -> Vec<String> {
    cluster.machines[index]
        .disk
        .to_shared()
        .list_directory("/data".as_ref())
        .unwrap()
}

#[test]
fn reseed_keeps_chain_that_is_open_across_checkpoint() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(30, 100);
    let import_id = begin_import(&cluster);
    cluster.commit_rows("interleaved", 30, 100);
    cluster.take_checkpoint(PRIMARY);

    cluster.start_node(follower).unwrap();
    cluster.wait_for_convergence(follower);
    assert_eq!(cluster.get_status(follower).reseed_count, 1);
    assert_eq!(
        list_top_level_entries(&cluster, follower),
        ["node", "store", "wal"]
    );

    cluster.restart_node(follower, None);
    cluster.execute_command(&format!(
        "IMPORT.PART {import_id} 1 {}",
        format_put("imported/1", 100)
    ));
    cluster.execute_command(&format!("COMMIT - IMPORT {import_id} 2"));
    cluster.wait_for_convergence(follower);
    assert_eq!(cluster.get_status(follower).reseed_count, 0);
}

#[test]
fn throttled_reseed_finishes_while_log_is_truncated_in_every_stage() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(40, 60_000);
    cluster.start_node(follower).unwrap();
    cluster.machines[follower].link.bytes_per_tick = Some(100_000);
    cluster.wait_for_state(follower, State::Reseeding);
    assert!(matches!(
        cluster.get_node(follower).get_readable(),
        Err(Unavailable::Loading(_))
    ));
    for round in 0..200 {
        // Each job, also the switch, outlasts the primary's retention.
        cluster.machines[follower].holds_jobs = true;
        cluster.commit_rows(&format!("load{round}"), 20, 100);
        cluster.run_for(Duration::from_millis(100));
        cluster.take_checkpoint(PRIMARY);
        cluster.machines[follower].holds_jobs = false;
        cluster.run_tick();
        if cluster.get_status(follower).state == State::Serving {
            break;
        }
    }
    assert_eq!(cluster.get_status(follower).state, State::Serving);
    cluster.wait_for_convergence(follower);
    assert_eq!(cluster.get_status(follower).reseed_count, 1);
}

#[test]
fn reseed_on_a_link_slower_than_the_log_backs_off_until_the_load_drops() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(60, 60_000);
    cluster.start_node(follower).unwrap();
    // The link carries 0.4 MB/s. The log grows by 1.2 MB/s, and is kept for at most 10 s.
    cluster.machines[follower].link.bytes_per_tick = Some(2000);
    let database = cluster.get_database(PRIMARY);
    let get_start_lsn = || database.get_log().get_start_position().lsn;
    let initial_start_lsn = get_start_lsn();
    let mut paused_seconds = 0;
    for second in 1..=60 {
        cluster.commit_rows("load", 20, 60_000);
        cluster.run_for(Duration::from_secs(1));
        if second % 10 == 0 {
            cluster.take_checkpoint(PRIMARY);
        }
        assert_eq!(cluster.get_status(follower).state, State::Reseeding);
        if cluster
            .get_last_error(follower)
            .contains("the log grows faster")
        {
            assert!(
                get_start_lsn() > initial_start_lsn,
                "the first attempt must run until a truncation"
            );
            paused_seconds += 1;
        }
    }
    assert!(paused_seconds >= 15, "paused_seconds={paused_seconds}");
    cluster.wait_for_convergence(follower);
    assert_eq!(cluster.get_status(follower).reseed_count, 1);
}

/// An expected failure: see `journal/slow-seeds-and-read-errors.md`.
#[test]
#[should_panic(expected = "the log grows faster")]
fn reseed_on_a_link_slower_than_the_log_ends_under_load() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(60, 60_000);
    cluster.start_node(follower).unwrap();
    // The link carries 0.4 MB/s, and so the checkpoint in 9 s. The log grows by 1.2 MB/s.
    cluster.machines[follower].link.bytes_per_tick = Some(2000);
    let mut errors = std::collections::BTreeSet::new();
    let has_served = (1..=60).any(|second| {
        cluster.commit_rows("load", 20, 60_000);
        cluster.run_for(Duration::from_secs(1));
        if second % 10 == 0 {
            cluster.take_checkpoint(PRIMARY);
        }
        errors.insert(cluster.get_last_error(follower));
        cluster.get_status(follower).state == State::Serving
    });
    assert!(has_served, "the re-seed does not end: {errors:?}");
}

#[test]
fn reseed_resumes_across_connection_losses_and_primary_restart() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(100, 60_000);
    cluster.start_node(follower).unwrap();
    cluster.wait_for_state(follower, State::Reseeding);
    let mut connection_count = 0;
    while cluster.get_status(follower).state != State::Serving {
        // No connection carries more than a third of the checkpoint.
        let link = &mut cluster.machines[follower].link;
        link.cut_offset = Some(link.delivered_bytes + 1_500_000);
        cluster.wait_until(|cluster| {
            cluster.machines[follower].link.cut_offset.is_none() || cluster.has_converged(follower)
        });
        connection_count += 1;
        assert!(connection_count < 12, "the copy makes no progress");
        if connection_count == 2 {
            cluster.machines[follower].link.bytes_per_tick = Some(2000);
            cluster.restart_node(PRIMARY, None);
            // The rest of the seed takes 7 s on that link.
            let elapsed = cluster.wait_for_state(PRIMARY, State::Serving);
            assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
            cluster.machines[follower].link.bytes_per_tick = None;
        }
        cluster.commit_rows(&format!("between{connection_count}"), 10, 10);
        if connection_count == 3 {
            cluster.take_checkpoint(PRIMARY);
        }
    }
    assert!(connection_count > 4);
    cluster.wait_for_convergence(follower);
}

/// Runs until the seed of `follower` has 80% of the checkpoint. Returns the checkpoint's length.
fn copy_most_of_seed(cluster: &mut Cluster, follower: usize) -> u64 {
    let total_bytes = cluster
        .get_database(PRIMARY)
        .get_store_statistics()
        .file_bytes;
    cluster.start_node(follower).unwrap();
    let link = &mut cluster.machines[follower].link;
    (link.delivered_bytes, link.cut_offset) = (0, Some(total_bytes * 8 / 10));
    cluster.wait_until(|cluster| cluster.machines[follower].link.cut_offset.is_none());
    total_bytes
}

#[test]
fn seed_that_is_killed_at_80_percent_copies_at_most_5_percent_twice() {
    // A chunk that the cut interrupts has up to 1 MiB.
    for (row_count, loses_source) in [(500, false), (500, true), (2500, false)] {
        let (mut cluster, follower) =
            create_cluster_with_follower_behind_retention(row_count, 60_000);
        let total_bytes = copy_most_of_seed(&mut cluster, follower);

        if loses_source {
            cluster.crash_node(PRIMARY);
            cluster.run_for(Duration::from_secs(30));
            cluster.start_node(PRIMARY).unwrap();
        }
        let disk = cluster.machines[follower].disk.simulate_kill();
        cluster.restart_node(follower, Some(disk));
        cluster.machines[follower].link.delivered_bytes = 0;
        cluster.wait_for_convergence(follower);

        let delivered_bytes = cluster.machines[follower].link.delivered_bytes;
        assert!(
            (total_bytes / 5..total_bytes / 4).contains(&delivered_bytes),
            "delivered_bytes={delivered_bytes}, total_bytes={total_bytes}"
        );
        assert_eq!(
            list_top_level_entries(&cluster, follower),
            ["node", "store", "wal"]
        );
    }
}

#[test]
fn damaged_part_of_a_resumed_file_is_copied_again_and_blames_no_upstream() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(100, 60_000);
    copy_most_of_seed(&mut cluster, follower);
    let disk = cluster.machines[follower].disk.simulate_kill();
    let mut paths = disk.list_files().into_keys();
    disk.flip_bit(
        paths
            .find(|path| path.extension() == Some("partial".as_ref()))
            .unwrap(),
        800,
    );

    cluster.restart_node(follower, Some(disk));

    let elapsed = cluster.wait_until(|cluster| {
        assert_ne!(cluster.get_status(follower).state, State::Halted);
        cluster.has_converged(follower)
    });
    // A power loss can damage many files, so none of them may cost the back-off of a failed copy.
    assert!(elapsed < Duration::from_secs(5), "{elapsed:?}");
}

#[test]
fn spool_that_outgrows_the_disk_is_dropped_and_the_files_are_kept() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(200, 60_000);
    let total_bytes = copy_most_of_seed(&mut cluster, follower);
    let disk = cluster.machines[follower].disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + total_bytes / 5 + (3 << 20)));

    // The upstream sends no file while frames are waiting.
    cluster.commit_rows("spooled", 100, 60_000);
    cluster.wait_until(|cluster| cluster.get_last_error(follower).contains("spooled log"));
    cluster.run_for(Duration::from_secs(1));

    assert_eq!(
        list_top_level_entries(&cluster, follower),
        ["node", "store", "store.seed", "wal"]
    );
    disk.set_capacity(None);
    cluster.wait_for_convergence(follower);
}

#[test]
fn seed_survives_cut_or_bit_flip_at_every_byte() {
    let mut cluster = Cluster::new();
    cluster.commit_rows("checkpointed", 2, 10);
    cluster.take_checkpoint(PRIMARY);
    cluster.commit_rows("logged", 1, 10);
    // With k = 0, each empty disk would add a membership frame to all later seeds.
    for _ in 0..2 {
        cluster.add_follower(PRIMARY);
    }
    cluster.set_sync_follower_count(1);
    let follower = cluster.add_follower(PRIMARY);
    let byte_count = cluster.machines[follower].link.delivered_bytes;

    cluster.machines[follower].options.declines_vote = true;
    for offset in 0..byte_count {
        for is_cut in [true, false] {
            cluster.restart_node(
                follower,
                Some(waybill_faultfs::FaultFileSystem::with_seed(offset)),
            );
            let link = &mut cluster.machines[follower].link;
            let fault_offset = Some(link.delivered_bytes + offset);
            (link.cut_offset, link.flip_offset) = if is_cut {
                (fault_offset, None)
            } else {
                (None, fault_offset)
            };
            cluster.wait_for_convergence(follower);
        }
    }
    assert_eq!(cluster.get_status(PRIMARY).last_error, None);
}

#[test]
fn power_loss_at_every_step_of_reseed_leaves_old_or_new_state() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(20, 100);
    begin_import(&cluster);
    cluster.commit_rows("interleaved", 2, 10);
    cluster.take_checkpoint(PRIMARY);
    let old_disk = cluster.machines[follower].disk.clone_disk();
    cluster.restart_node(follower, Some(old_disk.clone_disk()));
    let old_digest = get_digest(&cluster.get_database(follower));
    let new_digest = get_digest(&cluster.get_database(PRIMARY));

    let mut new_state_count = 0;
    for step_offset in 0.. {
        cluster.restart_node(follower, Some(old_disk.clone_disk()));
        let disk = cluster.machines[follower].disk.clone();
        disk.fail_from_step(disk.get_step_count() + step_offset);
        cluster.wait_until(|cluster| {
            disk.get_injected_failure_count() > 0 || cluster.has_converged(follower)
        });
        if disk.get_injected_failure_count() == 0 {
            break;
        }
        let outcomes = [
            disk.simulate_kill(),
            disk.simulate_power_loss(),
            disk.simulate_power_loss(),
        ];
        for outcome in outcomes {
            cluster.restart_node(follower, Some(outcome));
            let digest = get_digest(&cluster.get_database(follower));
            assert!(
                digest == old_digest || digest == new_digest,
                "step_offset={step_offset}"
            );
            new_state_count += usize::from(digest == new_digest);
            cluster.wait_for_convergence(follower);
        }
    }
    assert!(new_state_count > 0);
}

#[test]
fn damaged_checkpoint_file_is_reported_on_both_sides_and_never_installed() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(20, 1000);
    let name = cluster
        .get_database(PRIMARY)
        .pin_checkpoint()
        .checkpoint
        .get_files()
        .remove(0)
        .name;
    cluster.machines[PRIMARY]
        .disk
        .flip_bit(format!("/data/store/{name}"), 800);
    cluster.start_node(follower).unwrap();
    let old_digest = get_digest(&cluster.get_database(follower));

    cluster.wait_for_state(follower, State::Halted);
    cluster.run_for(Duration::from_secs(10));

    for index in [PRIMARY, follower] {
        assert!(
            cluster.get_last_error(index).contains(&name),
            "index={index}"
        );
    }
    assert!(matches!(
        cluster.get_node(follower).get_readable(),
        Err(Unavailable::Corrupt(_))
    ));
    assert_eq!(get_digest(&cluster.get_database(follower)), old_digest);
    assert_eq!(
        list_top_level_entries(&cluster, follower),
        ["node", "store", "wal"]
    );
}

#[test]
fn seed_without_room_copies_nothing() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(20, 60_000);
    cluster.start_node(follower).unwrap();
    let disk = cluster.machines[follower].disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + 300_000));
    cluster.machines[follower].link.delivered_bytes = 0;
    cluster.run_for(Duration::from_secs(30));
    assert!(
        cluster
            .get_last_error(follower)
            .contains("the checkpoint needs")
    );
    assert!(cluster.machines[follower].link.delivered_bytes < 60_000);

    disk.set_capacity(None);
    cluster.wait_for_convergence(follower);
}

#[test]
fn failing_copies_back_off() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(20, 60_000);
    cluster.start_node(follower).unwrap();
    let disk = cluster.machines[follower].disk.clone();
    let delays: Vec<u64> = (0..6)
        .map(|_| {
            let delay = cluster.wait_for_state(follower, State::Reseeding);
            disk.set_capacity(Some(disk.get_used_bytes()));
            cluster.wait_until(|cluster| cluster.get_status(follower).state != State::Reseeding);
            disk.set_capacity(None);
            delay.as_secs_f64().round() as u64
        })
        .collect();
    assert_eq!(delays, [0, 5, 10, 20, 40, 40]);
}

#[test]
fn full_disk_ends_seed_with_reason_and_later_attempt_succeeds() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(20, 60_000);
    cluster.start_node(follower).unwrap();
    cluster.run_tick();
    let disk = cluster.machines[follower].disk.clone();
    disk.set_capacity(Some(disk.get_used_bytes() + 300_000));
    cluster.wait_until(|cluster| cluster.get_last_error(follower).contains("No space left"));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(
        list_top_level_entries(&cluster, follower),
        ["node", "store", "wal"]
    );

    disk.set_capacity(None);
    cluster.wait_for_convergence(follower);
}

#[test]
fn replaced_database_cannot_touch_files_of_new_one() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(20, 100);
    cluster.start_node(follower).unwrap();
    let old_database = cluster.get_database(follower);
    cluster.take_checkpoint(follower);
    let old_view = old_database.get_view();
    cluster.wait_for_convergence(follower);

    let files = cluster.machines[follower].disk.list_files();
    assert!(
        old_database
            .run_stage(waybill_engine::Stage::CheckDisk)
            .is_err()
    );
    drop((old_view, old_database));
    assert_eq!(cluster.machines[follower].disk.list_files(), files);
}

#[test]
fn seed_from_a_replaced_database_ends_without_a_report_of_damage() {
    // An asynchronous primary would first have to log the name of the follower.
    let mut cluster = create_cluster(1, 0);
    cluster.commit_rows("a", 10, 100);
    cluster.set_sync_follower_count(1);
    cluster.take_checkpoint(PRIMARY);
    let machine = &cluster.machines[PRIMARY];
    let (node, now) = (machine.get_node().unwrap().clone(), machine.get_time());
    let (mut sender, mut follower) = (Sender::new(node.clone(), now), Channel::for_follower());
    let mut exchange_messages = |request: Message| {
        follower.output.push_message(&request);
        transfer_output(&mut follower, &mut sender.channel);
        sender.poll(now, IoMode::Blocking);
        transfer_output(&mut sender.channel, &mut follower);
        std::iter::from_fn(|| follower.input.decode_message().unwrap()).collect::<Vec<_>>()
    };
    let answers = exchange_messages(Message::Hello(Hello {
        follower: Peer {
            node_id: NodeId(9),
            address: "9".to_owned(),
        },
        process_id: ProcessId(9),
        state: None,
        zone: None,
        sent_at: now.into(),
        history: None,
        purpose: Purpose::Stream,
        adopted_epoch_id: None,
        remaining_disk_bytes: None,
    }));
    let (_, manifest) = &answers[1];
    let file_offsets = vec![0; Checkpoint::decode(manifest).unwrap().get_files().len()];

    // These are the first steps of a relay's switch to a seed of its own.
    node.close();
    let file_system = machine.disk.to_shared();
    file_system
        .remove_directory("/data/store".as_ref())
        .unwrap();
    let answers = exchange_messages(Message::SeedRequest { file_offsets });
    let (answer, _) = answers.last().unwrap();
    assert!(
        matches!(answer, Message::Close(CloseReason::Transient(_))),
        "{answer:?}"
    );
}

/// Lets `index` start a seed, crashes its source during the copy, and returns that source.
fn crash_seed_source(cluster: &mut Cluster, index: usize) -> usize {
    cluster.machines[index].link.bytes_per_tick = Some(500);
    cluster.wait_for_state(index, State::Reseeding);
    cluster.run_for(Duration::from_millis(50));
    let address = cluster.get_status(index).upstream_address.unwrap();
    let source = address.parse().unwrap();
    cluster.crash_node(source);
    cluster.machines[index].link.bytes_per_tick = None;
    source
}

#[test]
fn first_seed_ends_although_the_primary_is_replaced() {
    // Without a checkpoint, the seed ends before the first frame arrives.
    for has_checkpoint in [true, false] {
        let mut cluster = create_cluster(2, 1);
        cluster.log_command(&format!("COMMIT - {}", format_put("large", 100_000)));
        cluster.run_for(Duration::from_secs(1));
        if has_checkpoint {
            cluster.take_checkpoint(PRIMARY);
        }
        let follower = cluster.start_follower(PRIMARY);
        crash_seed_source(&mut cluster, follower);
        let is_copying = cluster.get_status(follower).state == State::Reseeding;
        assert_eq!(is_copying, has_checkpoint);
        let primary = cluster.wait_for_primary();
        cluster.wait_until(|cluster| {
            cluster.get_status(follower).upstream_address == Some(primary.to_string())
                && has_same_data(cluster, follower, primary)
        });
    }
}

#[test]
fn promotion_abandons_a_seed_whose_source_is_lost() {
    let (mut cluster, follower) = create_cluster_with_follower_behind_retention(200, 1000);
    cluster.start_node(follower).unwrap();
    crash_seed_source(&mut cluster, follower);
    (cluster.run_admin_command(follower, FORCE_PROMOTE)).unwrap_err();
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(cluster.get_status(follower).state, State::Reseeding);
    cluster.run_admin_command(follower, FORCE_PROMOTE).unwrap();
    assert_eq!(cluster.wait_for_primary(), follower);
}

#[test]
fn last_voter_abandons_a_seed_from_its_lost_primary_and_is_elected() {
    let (voter, spare) = (1, 2);
    let mut cluster = create_cluster(2, 1);
    cluster.crash_node(voter);
    for index in 0..200 {
        cluster.log_command(&format!(
            "COMMIT - {}",
            format_put(&index.to_string(), 1000)
        ));
    }
    cluster.run_for(Duration::from_secs(1));
    cluster.take_checkpoint(PRIMARY);
    cluster.start_node(voter).unwrap();
    cluster.machines[voter].link.bytes_per_tick = Some(500);
    cluster.wait_for_state(voter, State::Reseeding);
    // The change removes the only other node that could stand for election.
    let command = AdminCommand::RemoveVoter(spare.to_string());
    let _reply = cluster.get_node(PRIMARY).submit_command(command);
    cluster.wait_until(|cluster| cluster.get_membership(spare).current.voters.len() == 2);
    let expected_digest = get_digest(&cluster.get_database(PRIMARY));
    assert_eq!(crash_seed_source(&mut cluster, voter), PRIMARY);

    cluster.run_for(Duration::from_secs(15));
    cluster.assert_wait(voter, WaitReason::Voters, &["0"]);
    cluster.declare_lost(voter, PRIMARY);

    cluster.wait_until(|cluster| cluster.describe_member(voter).led_term > 0);
    cluster.start_follower(voter);
    assert_eq!(cluster.wait_for_primary(), voter);
    assert_eq!(get_digest(&cluster.get_database(voter)), expected_digest);
}

#[test]
fn old_disk_of_a_primary_leaves_a_lost_seed_source() {
    for follower_count in [1, 2] {
        let mut cluster = create_cluster(follower_count, 0);
        let snapshot = cluster.machines[PRIMARY].disk.clone_disk();
        cluster.commit_rows("missed", 200, 1000);
        for index in 1..=follower_count {
            cluster.wait_for_convergence(index);
            cluster.take_checkpoint(index);
        }
        let expected_digest = get_digest(&cluster.get_database(PRIMARY));
        cluster.restart_node(PRIMARY, Some(snapshot));
        let source = crash_seed_source(&mut cluster, PRIMARY);
        cluster.run_for(Duration::from_secs(15));
        // The copy is kept while no other source exists.
        let is_seeding = cluster.get_status(PRIMARY).state == State::Reseeding;
        assert_eq!(is_seeding, follower_count == 1);

        cluster.declare_lost(PRIMARY, source);
        assert_eq!(cluster.wait_for_primary(), PRIMARY);
        let has_all_rows = get_digest(&cluster.get_database(PRIMARY)) == expected_digest;
        assert_eq!(has_all_rows, follower_count == 2);
    }
}

#[test]
fn repeated_promotions_abandon_the_seed_of_the_first_one() {
    let (candidate, source) = (1, 2);
    let mut cluster = create_cluster(2, 0);
    cluster.crash_node(candidate);
    cluster.commit_rows("missed", 200, 1000);
    cluster.wait_for_convergence(source);
    cluster.take_checkpoint(source);
    cluster.crash_node(PRIMARY);
    // A source that does not serve leaves the fetch to the promotion.
    cluster.restart_node(source, None);
    cluster.start_node(candidate).unwrap();
    cluster.machines[candidate].link.bytes_per_tick = Some(500);
    (cluster.run_admin_command(candidate, FORCE_PROMOTE)).unwrap_err();
    assert_eq!(crash_seed_source(&mut cluster, candidate), source);

    let command = AdminCommand::Promote(PromoteOptions {
        accepts_data_loss: true,
        ignores_majority: true,
    });
    let is_promoted = (0..15).any(|_| {
        cluster.run_for(Duration::from_secs(1));
        (cluster.run_admin_command(candidate, command.clone())).is_ok()
    });
    assert!(is_promoted);
}

/// `holder` joins after the disk is saved, or else leaves the set of the source before the rollback.
#[test]
fn old_disk_that_loses_its_seed_source_waits_for_each_known_follower() {
    let (source, holder) = (1, 2);
    for (joins_later, is_restarted) in [(true, false), (true, true), (false, false)] {
        let mut cluster = create_cluster(if joins_later { 1 } else { 2 }, 0);
        let snapshot = cluster.machines[PRIMARY].disk.clone_disk();
        if joins_later {
            cluster.add_follower(PRIMARY);
        }
        cluster.commit_rows("missed", 200, 1000);
        cluster.wait_for_convergence(source);
        cluster.wait_for_convergence(holder);
        cluster.take_checkpoint(source);
        let expected_digest = get_digest(&cluster.get_database(PRIMARY));
        cluster.crash_node(holder);
        if !joins_later {
            cluster.run_for(Duration::from_secs(3));
        }
        cluster.restart_node(PRIMARY, Some(snapshot));
        assert_eq!(crash_seed_source(&mut cluster, PRIMARY), source);
        if is_restarted {
            cluster.restart_node(PRIMARY, None);
        }
        cluster.run_for(Duration::from_secs(15));
        cluster.declare_lost(PRIMARY, source);
        let wait = cluster.observe_wait(PRIMARY);
        assert!(
            wait.nodes
                .iter()
                .any(|peer| peer.address == holder.to_string()),
            "{wait:?}"
        );

        cluster.start_node(holder).unwrap();
        assert_eq!(cluster.wait_for_primary(), PRIMARY);
        assert_eq!(get_digest(&cluster.get_database(PRIMARY)), expected_digest);
    }
}
