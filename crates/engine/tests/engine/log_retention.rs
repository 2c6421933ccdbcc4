//! Log that is kept for its age, and the limits on its disk space.

use std::time::Duration;

use waybill_engine::{Change, DatabaseOptions, FeedSink};
use waybill_protocol::FeedCursor;
use waybill_wal::LogOptions;

use crate::harness::{Primary, generate_puts};

const SEGMENT_BYTES: u64 = 256 << 10;

fn create_primary(disk_reserve_bytes: u64) -> Primary {
    Primary::create_with_options(create_options(disk_reserve_bytes))
}

fn create_options(disk_reserve_bytes: u64) -> DatabaseOptions {
    DatabaseOptions {
        log_retention_bytes: 0,
        log_retention_time: Duration::from_secs(60),
        disk_reserve_bytes,
        log: LogOptions {
            segment_size_bytes: SEGMENT_BYTES,
            ..LogOptions::default()
        },
        ..DatabaseOptions::default()
    }
}

/// Commits and takes a checkpoint once per second. Returns the LSNs of the commits.
fn commit_for(primary: &Primary, duration_seconds: usize) -> Vec<u64> {
    let commit = |_| {
        let lsn: u64 = primary.commit(&format!("COMMIT - {}", generate_puts("k", 200)));
        primary.take_checkpoint();
        primary.clock.advance(1);
        lsn
    };
    (0..duration_seconds).map(commit).collect()
}

fn get_start_lsn(primary: &Primary) -> u64 {
    primary.database.get_log().get_start_position().lsn
}

#[test]
fn log_is_kept_for_the_retention_time_also_across_a_restart() {
    let primary = create_primary(0);
    let lsns: Vec<u64> = commit_for(&primary, 100);
    let start_lsn: u64 = get_start_lsn(&primary);
    assert!(
        (lsns[30]..=lsns[39]).contains(&start_lsn),
        "start_lsn={start_lsn}, lsns={lsns:?}"
    );

    let primary = primary.restart_after_power_loss();
    commit_for(&primary, 59);
    assert_eq!(get_start_lsn(&primary), start_lsn);
    primary.clock.advance(60);
    primary.run_until_idle();
    assert!(primary.database.get_log().get_retained_bytes() <= 2 * SEGMENT_BYTES);
}

#[test]
fn recent_log_takes_at_most_half_of_the_free_space() {
    const FREE_BYTES: u64 = 8 << 20;
    let primary = create_primary(0);
    (primary.disk).set_capacity(Some(primary.disk.get_used_bytes() + FREE_BYTES));
    commit_for(&primary, 59);
    let log = primary.database.get_log();
    assert!(log.get_written_bytes() > FREE_BYTES);
    let retained_bytes: u64 = log.get_retained_bytes();
    assert!(
        (FREE_BYTES / 4..=FREE_BYTES / 2 + SEGMENT_BYTES).contains(&retained_bytes),
        "{retained_bytes}"
    );
}

#[test]
fn retained_log_grows_with_the_store_within_the_free_space() {
    for table_mib in [4, 40] {
        let primary = Primary::create_with_options(DatabaseOptions {
            log_retention_time: Duration::ZERO,
            log_retention_store_fraction: 0.25,
            ..create_options(0)
        });
        for index in 0..table_mib {
            let puts = generate_puts(&format!("{index}/"), 1000);
            primary.commit(&format!("COMMIT - {puts}"));
        }
        primary.take_checkpoint();
        let expected_bytes = primary.database.get_store_statistics().file_bytes / 4;
        let get_retained_bytes = || primary.database.get_log().get_retained_bytes();
        assert!(
            get_retained_bytes().abs_diff(expected_bytes) <= expected_bytes / 10 + (1 << 20),
            "retained_bytes={}, expected_bytes={expected_bytes}",
            get_retained_bytes()
        );

        let initial_bytes = get_retained_bytes();
        (primary.disk).set_capacity(Some(primary.disk.get_used_bytes() + (1 << 20)));
        primary.run_until_idle();
        assert!(get_retained_bytes() <= initial_bytes / 2 + (2 << 20));
    }
}

#[test]
fn low_disk_releases_recent_log() {
    const RESERVE_BYTES: u64 = 64 << 20;
    let primary = create_primary(RESERVE_BYTES);
    let lsns: Vec<u64> = commit_for(&primary, 30);
    assert_eq!(get_start_lsn(&primary), 0);
    (primary.disk).set_capacity(Some(primary.disk.get_used_bytes() + RESERVE_BYTES * 3 / 2));
    commit_for(&primary, 10);
    assert!(get_start_lsn(&primary) > lsns[29]);
}

#[test]
fn merge_that_waits_for_space_gets_that_of_the_log() {
    const RETENTION_BYTES: u64 = 16 << 20;
    let primary = Primary::create_with_options(DatabaseOptions {
        log_retention_bytes: RETENTION_BYTES,
        ..create_options(1 << 20)
    });
    let commit_run = |index: usize| {
        let puts = generate_puts(&format!("{index}/"), 1000);
        primary.commit(&format!("COMMIT - {puts} PUT t ~ 0 PUT t ! 0"));
        primary.take_checkpoint();
    };
    let get_retained_bytes = || primary.database.get_log().get_retained_bytes();
    let get_merged_bytes = || primary.database.get_store_statistics().compacted_bytes;
    (0..30).for_each(commit_run);
    assert!(get_retained_bytes() >= RETENTION_BYTES);

    (primary.disk).set_capacity(Some(primary.disk.get_used_bytes() + (4 << 20)));
    let initial_merged_bytes = get_merged_bytes();
    commit_run(30);
    primary.clock.advance(10);
    primary.run_until_idle();
    assert!(get_merged_bytes() > initial_merged_bytes + (4 << 20));
    assert!((RETENTION_BYTES / 4..RETENTION_BYTES / 2).contains(&get_retained_bytes()));
}

/// Collects the LSN of each transaction of a page.
struct CommitLsns(Vec<u64>);

impl FeedSink for CommitLsns {
    fn begin_transaction(&mut self, lsn: u64, _: u64, _: Option<&[u8]>) {
        self.0.push(lsn);
    }

    fn add_change(&mut self, _: Change<'_>) {}

    fn end_transaction(&mut self, _: bool, _: Option<&[u8]>) {}

    fn is_full(&self) -> bool {
        false
    }
}

#[test]
fn feed_skips_truncated_log_only_if_that_has_no_commit() {
    let primary = create_primary(0);
    let read_feed = |lsn: u64| {
        let mut sink = CommitLsns(Vec::new());
        let result = primary
            .database
            .read_feed(FeedCursor::After(lsn), &mut sink);
        result.map(|_| sink.0).map_err(|error| error.to_string())
    };
    let lsn = primary.commit("COMMIT - PUT t a 0");
    let import_id = primary.stage_import(&generate_puts("k", 3000));
    assert_eq!(primary.execute(&format!("IMPORT.ABORT {import_id}")), "OK");
    for _ in 0..3 {
        primary.clock.advance(100);
        primary.take_checkpoint();
    }
    assert!(get_start_lsn(&primary) > lsn);
    assert_eq!(read_feed(lsn), Ok(vec![]));
    let next_lsn = primary.commit("COMMIT - PUT t b 0");
    assert_eq!(read_feed(lsn), Ok(vec![next_lsn]));
    assert!(read_feed(lsn - 1).unwrap_err().starts_with("TRUNCATED"));
}
