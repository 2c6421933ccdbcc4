//! `TABLE.PURGE` and the returned values of commit ids.

use std::time::Duration;

use waybill_engine::DatabaseOptions;
use waybill_faultfs::generate_filler;

use crate::harness::Primary;

#[test]
fn purge_ends_within_two_retention_periods_although_more_purges_follow() {
    // A gap between two commits counts as at most a 64th of this.
    const RETENTION_SECONDS: usize = 64;
    let mut primary = Primary::create_with_options(DatabaseOptions {
        commit_id_retention: Duration::from_secs(RETENTION_SECONDS as u64),
        ..DatabaseOptions::default()
    });
    let generate_value = |index: usize| generate_filler(&index.to_string(), 200);
    let (mut purge_lsns, mut purged_counts) = (Vec::new(), Vec::new());
    for second in 0..5 * RETENTION_SECONDS {
        let value = generate_value(second);
        primary.execute(&format!(
            "COMMIT id{second} PUT t a 1 s {value} RETURN t a 1 s DELETE t a"
        ));
        purge_lsns.push(primary.commit("TABLE.PURGE t"));
        primary.clock.advance(1);
        primary.run_until_idle();
        if second == RETENTION_SECONDS / 2 {
            primary = primary.restart_after_power_loss();
        }

        let purged_lsn = primary.database.get_purge_status().purged_lsn;
        let purged_count = purge_lsns.partition_point(|&lsn| lsn <= purged_lsn);
        assert!(
            purged_count + 2 * RETENTION_SECONDS + 10 > second,
            "second={second}"
        );
        if let Some(index) = purged_count.checked_sub(1) {
            let part = &generate_value(index).into_bytes()[100..116];
            for (path, bytes) in primary.disk.snapshot_files() {
                let has_value = || bytes.windows(part.len()).any(|it| it == part);
                assert!(
                    !(path.starts_with("/data/store") && has_value()),
                    "{path:?}"
                );
            }
        }
        purged_counts.push(purged_count);
    }
    // Each of these steps rewrites all returned values.
    purged_counts.dedup();
    assert!(purged_counts.len() <= 6, "{purged_counts:?}");
}
