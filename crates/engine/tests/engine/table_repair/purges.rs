//! A repair from a peer that has not finished a purge.

use std::path::PathBuf;
use std::time::Duration;

use waybill_engine::{DatabaseOptions, Stage, answer_repair_request};
use waybill_faultfs::generate_filler;

use super::cluster::{Cluster, PRIMARY};
use super::{check_lookups, format_key};

const FOLLOWER: usize = 1;
const REPLAY_STAGES: [Stage; 4] = [Stage::Write, Stage::Witness, Stage::Apply, Stage::Publish];

/// Returns a value that no compression shortens, so that a search of the raw files finds it.
fn generate_value(name: &str) -> String {
    generate_filler(name, 200)
}

/// Returns the table files of the node `index` that have a part of the value `name`.
fn find_files(cluster: &Cluster, index: usize, name: &str) -> Vec<PathBuf> {
    let part = &generate_value(name).into_bytes()[100..116];
    let mut files = cluster.get_disk(index).snapshot_files();
    files.retain(|path, bytes| {
        path.starts_with("/data/store") && bytes.windows(part.len()).any(|it| it == part)
    });
    files.into_keys().collect()
}

/// Damages the primary's block with the value `name`, and repairs it. The follower only replays meanwhile.
fn repair_primary(cluster: &Cluster, name: &str) {
    let (primary, database) = (&cluster.primary, &cluster.primary.database);
    let [path] = &find_files(cluster, PRIMARY, name)[..] else {
        panic!("expected exactly one file with the value {name}");
    };
    primary.disk.flip_bit(path, 800);
    while cluster.count_damaged_files(PRIMARY) == 0 {
        primary.clock.advance(3600);
        primary.run_stages(&[Stage::Scrub]);
    }
    cluster.run_stages_until_idle(&REPLAY_STAGES);
    let mut repair = database.begin_table_repair().unwrap().unwrap();
    let lsn = database.get_applied_lsn();
    repair.request_lsn(Some(lsn)).unwrap();
    primary.run_until_idle();
    assert!(repair.poll_readiness().unwrap() && repair.needs_peer());
    let view = cluster.get_database(FOLLOWER).get_view();
    while let Some(request) = repair.get_request() {
        let reply = answer_repair_request(&view, &request).unwrap();
        (repair.accept_reply(cluster.find_position(lsn), &reply)).unwrap();
    }
    repair.install().unwrap();
    primary.run_until_idle();
}

fn purge_primary(cluster: &Cluster) {
    let primary = &cluster.primary;
    let lsn = primary.commit("TABLE.PURGE t");
    for _ in 0..10 {
        primary.clock.advance(1);
        primary.run_until_idle();
    }
    assert!(primary.database.get_purge_status().purged_lsn >= lsn);
}

#[test]
fn purged_column_does_not_return_and_an_open_import_fills_alike_on_all_nodes() {
    let options = DatabaseOptions {
        import_timeout: Duration::from_hours(1000),
        ..DatabaseOptions::default()
    };
    let cluster = Cluster::create(2, options);
    let (primary, key) = (&cluster.primary, format_key(0));
    let [kept, purged] = ["kept", "purged"].map(generate_value);
    primary.commit("TABLE.ADDCOLUMN t phone TEXT");
    primary.commit(&format!(
        "COMMIT - PUT t {key} 3 n 1 s {kept} phone {purged}"
    ));
    (0..2).for_each(|index| cluster.take_checkpoint(index));
    primary.commit("TABLE.DROPCOLUMN - t phone");
    purge_primary(&cluster);
    // This changes the version of the row only on a node that has lost the value of `n`, so `n` must stay.
    let import_id = primary.stage_import(&format!("FILL t {key} 1 n 2"));
    let reply = primary.execute("TABLE.DROPCOLUMN - t n");
    assert!(reply.starts_with("TRYAGAIN"), "{reply}");
    assert!(find_files(&cluster, PRIMARY, "purged").is_empty());

    repair_primary(&cluster, "kept");

    assert!(!find_files(&cluster, FOLLOWER, "purged").is_empty());
    assert!(find_files(&cluster, PRIMARY, "purged").is_empty());
    primary.commit(&format!("COMMIT - IMPORT {import_id} 1"));
    primary.commit("TABLE.DROPCOLUMN - t n");
    cluster.assert_equal_digests();
    purge_primary(&cluster);
    cluster.run_until_idle();
    check_lookups(&cluster, PRIMARY, FOLLOWER, false);
}

#[test]
fn purged_returned_values_do_not_return() {
    let cluster = Cluster::create(2, DatabaseOptions::default());
    let primary = &cluster.primary;
    let format_commit = |name| {
        let value = generate_value(name);
        format!("COMMIT {name} PUT t a 1 s {value} RETURN t a 1 s DELETE t a")
    };
    primary.execute(&format_commit("purged"));
    (0..2).for_each(|index| cluster.take_checkpoint(index));
    for _ in 0..100 {
        primary.clock.advance(10);
        primary.commit("COMMIT - DELETE t a");
    }
    purge_primary(&cluster);
    let expected_reply = primary.execute(&format_commit("kept"));
    primary.take_checkpoint();
    assert!(find_files(&cluster, PRIMARY, "purged").is_empty());

    repair_primary(&cluster, "kept");

    assert!(!find_files(&cluster, FOLLOWER, "purged").is_empty());
    assert!(find_files(&cluster, PRIMARY, "purged").is_empty());
    assert_eq!(primary.execute(&format_commit("kept")), expected_reply);
}
