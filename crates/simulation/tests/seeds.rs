//! The quick share of the simulation. The binary runs the same code for more seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use parking_lot::Mutex;
use waybill_simulation::{
    Counters, Settings, WaitKind, run_cases, run_seed, run_seed_twice, sweep_bit_flips,
    sweep_disk_faults,
};

const THREAD_COUNT: usize = 2;

/// The limit on the operator's steps for each wait, per 100 seeds. More would hide a cluster that
/// waits needlessly. `journal/simulation.md` has the measured rates.
const STEP_LIMITS: [(WaitKind, u64); 6] = [
    (WaitKind::Voters, 60),
    (WaitKind::Followers, 20),
    (WaitKind::NewFollower, 5),
    (WaitKind::Majority, 5),
    (WaitKind::LastPrimary, 20),
    (WaitKind::RepeatedOverride, 3),
];

const FORCED_KINDS: [WaitKind; 3] = [
    WaitKind::Majority,
    WaitKind::LastPrimary,
    WaitKind::RepeatedOverride,
];

fn count_steps(counters: &Counters, kinds: &[WaitKind]) -> u64 {
    (kinds
        .iter()
        .map(|kind| counters.get_count(kind.get_event_name())))
    .sum()
}

/// Asserts lower limits for 100 seeds of which only half have failover.
fn assert_steps_are_rare(counters: &Counters) {
    for (kinds, limit) in [
        (&[WaitKind::NewFollower][..], 4),
        (&FORCED_KINDS, 4),
        (&[WaitKind::RepeatedOverride], 1),
    ] {
        assert!(
            count_steps(counters, kinds) <= limit,
            "{kinds:?}: {counters}"
        );
    }
}

/// Asserts that `seeds` violate no check, and that each of `expected_events` occurs in them. A change
/// that makes the runs miss one of those paths would leave it unchecked.
fn check_seeds(
    seeds: Range<u64>,
    create_settings: fn(u64) -> Settings,
    expected_events: &[&str],
) -> Counters {
    let seed_count = seeds.end - seeds.start;
    let run_case = |seed| run_seed(create_settings(seed)).map(|report| report.counters);
    let counters =
        run_cases(seeds, THREAD_COUNT, run_case).unwrap_or_else(|failure| panic!("{failure}"));
    for (kind, limit) in STEP_LIMITS {
        let step_count = counters.get_count(kind.get_event_name());
        assert!(
            100 * step_count <= limit * seed_count,
            "{kind:?}: {counters}"
        );
    }
    // Only a rollback to before the last term of an asynchronous primary makes these common.
    let forced_count = count_steps(&counters, &FORCED_KINDS);
    let max_forced_rate = if create_settings(0).has_old_disks {
        20
    } else {
        5
    };
    assert!(
        100 * forced_count <= max_forced_rate * seed_count,
        "{counters}"
    );
    // Each of them beyond the usual limit has such a rollback.
    let rollback_count = counters.get_count("rollbacks of an asynchronous primary");
    assert!(
        100 * forced_count.saturating_sub(rollback_count) <= 5 * seed_count,
        "{counters}"
    );
    // At most 1% of a mode's seeds repeat a declaration. More would hide needless refusals.
    let repetition_count = counters.get_count("declarations repeated");
    assert!(repetition_count <= seed_count / 10, "{counters}");
    for name in expected_events {
        assert!(counters.get_count(name) > 0, "no {name:?} in\n{counters}");
    }
    counters
}

#[test]
fn random_faults_violate_no_check() {
    let expected_events = [
        "cache hits in an old view",
        "cache hits in the current view",
        "commits of an import",
        "commits of several frames",
        "compactions",
        "crashes before recovery ends",
        "crashes during a seed",
        "crashes during initialization",
        "overlapping groups",
        "overlapping witnesses",
        "steps with replies before replay",
        "disk bit flips that halt recovery",
        "epochs that abort a chain",
        "re-seeds completed before a crash",
        "replies: conflict",
        "replies: deduplicated",
        "replies: fenced",
        "slow disks",
        "slow links",
        "steps failed by a full disk",
        "steps failed by an I/O error",
        "steps failed by stored damage",
        "stream bit flips",
        "stream cuts",
    ];
    check_seeds(0..100, Settings::from_seed, &expected_events);
}

#[test]
fn operands_between_expiries_violate_no_check() {
    let expected_events = [
        "cache hits in the current view",
        "commits of an import",
        "compactions",
    ];
    check_seeds(0..200, Settings::from_seed_with_operands, &expected_events);
}

#[test]
fn column_changes_violate_no_check() {
    let expected_events = [
        "commits of an import",
        "re-seeds completed before a crash",
        "replies: conflict",
        "replies: deduplicated with values",
        "replies: invalid",
    ];
    assert_steps_are_rare(&check_seeds(
        0..100,
        Settings::from_seed_with_column_changes,
        &expected_events,
    ));
}

#[test]
fn indexes_violate_no_check() {
    let expected_events = [
        "commits of an import",
        "commits that maintain an index",
        "finds by key",
        "finds in a building index",
        "finds in a failed index",
        "finds in a unique index",
        "finds in a waiting index",
        "finds in an exact index",
        "finds in an index with stale entries",
        "re-seeds completed before a crash",
        "terms with a primary",
    ];
    assert_steps_are_rare(&check_seeds(
        0..100,
        Settings::from_seed_with_indexes,
        &expected_events,
    ));
}

#[test]
fn failovers_violate_no_check() {
    let expected_events = [
        "address changes",
        "barrier frames",
        "diverged suffixes saved",
        "hand-overs at a shutdown",
        "latest reads",
        "membership frames",
        "old disks on a follower",
        "old disks on the primary",
        "partitions of the primary",
        "primaries destroyed",
        "slow primaries replaced",
        "unwitnessed frames damaged",
    ];
    check_seeds(0..200, Settings::from_seed_with_failover, &expected_events);
}

#[test]
fn faults_after_transitions_violate_no_check() {
    let expected_events = ["old disks on a follower", "old disks on the primary"];
    check_seeds(
        0..100,
        Settings::from_seed_with_transitions,
        &expected_events,
    );
}

#[test]
fn old_and_cloned_disks_violate_no_check() {
    let expected_events = [
        "clones at the address of their original",
        "clones beside their original",
        "cluster restarts with an old disk",
        "long quorum outages",
        "originals destroyed",
        "rollbacks of a synchronous primary",
        "rollbacks of a voter",
        "rollbacks of an asynchronous follower",
        "rollbacks of an asynchronous primary",
        "snapshots before a witness",
        "voters emptied and restarted at once",
    ];
    check_seeds(0..100, Settings::from_seed_with_old_disks, &expected_events);
}

#[test]
fn re_seeds_on_small_disks_violate_no_check() {
    let expected_events = ["databases removed for a seed"];
    check_seeds(
        0..20,
        Settings::from_seed_with_small_disks,
        &expected_events,
    );
}

#[test]
fn repairs_of_table_files_violate_no_check() {
    let expected_events = [
        "repair peers that are absent",
        "repair peers that are damaged",
        "repair replies that are damaged",
        "repairs failed by their own disk",
        "repairs from a peer",
        "repairs without a peer",
    ];
    check_seeds(
        0..30,
        Settings::from_seed_with_table_damage,
        &expected_events,
    );
}

#[test]
fn catching_up_from_the_archive_violates_no_check() {
    let expected_events = ["catch-ups from the archive", "seeds started"];
    check_seeds(0..30, Settings::from_seed_with_archive, &expected_events);
}

#[test]
fn each_sync_follower_count_violates_no_check() {
    let create_settings = |seed: u64| {
        let count = [None, Some(0), Some(2)][seed as usize / 3 % 3];
        Settings::from_seed_with_old_disks(seed).with_sync_follower_count(count)
    };
    check_seeds(1000..1090, create_settings, &["latest reads"]);
}

#[test]
fn seed_determines_trace() {
    let modes = [
        Settings::from_seed,
        Settings::from_seed_with_operands,
        Settings::from_seed_with_failover,
        Settings::from_seed_with_transitions,
        Settings::from_seed_with_old_disks,
    ];
    let cases = (0..modes.len()).flat_map(|mode_index| (0..6).map(move |seed| (mode_index, seed)));
    let trace_hashes = Mutex::new(BTreeSet::new());
    // Concurrent runs share the allocators of the process, so each run gets other addresses.
    let run_case = |(mode_index, seed): (usize, u64)| {
        let report = run_seed_twice(modes[mode_index](seed))?;
        assert!(trace_hashes.lock().insert(report.trace_hash));
        Ok(report.counters)
    };
    run_cases(cases, THREAD_COUNT, run_case).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
fn fault_at_sampled_io_steps_violates_no_check() {
    let counters =
        sweep_disk_faults(0, 7, THREAD_COUNT).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(counters.get_count("sweep cases") > 100, "{counters}");
}

#[test]
fn sampled_bit_flips_are_detected_or_harmless() {
    let counters =
        sweep_bit_flips(0, 97, THREAD_COUNT).unwrap_or_else(|failure| panic!("{failure}"));
    assert!(
        counters.get_count("disk bit flips that halt recovery") > 0,
        "{counters}"
    );
    assert!(
        counters.get_count("disk bit flips with all data right") > 0,
        "{counters}"
    );
}
