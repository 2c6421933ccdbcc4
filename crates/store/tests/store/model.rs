//! Random interleavings, checked against the model.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::assert_matches_model;
use crate::workload::{Workload, check_random_reads, check_repeated_reads};

/// `WAYBILL_SEED_COUNT` overrides `default_count`, for a longer search.
pub fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("WAYBILL_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

#[test]
fn views_and_recovered_checkpoints_match_model() {
    let mut old_view_hit_count = 0;
    for seed in 0..get_seed_count(17) {
        println!("seed={seed}");
        let mut workload = Workload::new(seed);
        workload.fixture.file_system.set_cache_miss_probability(0.1);
        let mut old_views = Vec::new();
        for _ in 0..1200 {
            workload.run_step().unwrap();
            let view = workload.check_reads();
            match workload.random.random_range(0..300) {
                0..10 => old_views.push(view),
                10..18 if !old_views.is_empty() => assert_matches_model(&old_views.remove(0)),
                20..80 if let Some(view) = old_views.last() => {
                    let count_hits = || workload.fixture.store.get_statistics().row_cache.hit_count;
                    let initial_hit_count = count_hits();
                    check_repeated_reads(view);
                    old_view_hit_count += count_hits() - initial_hit_count;
                }
                18 | 19 => {
                    old_views.clear();
                    let fixture = &workload.fixture;
                    let recovered = fixture.recover(match workload.random.random() {
                        true => fixture.file_system.simulate_power_loss(),
                        false => fixture.file_system.simulate_kill(),
                    });
                    workload.replace_fixture(recovered);
                }
                _ => {}
            }
        }
        drop(old_views);
        let mut fixture = workload.into_fixture();
        fixture.complete_checkpoint();
        fixture.run_compactions();
        assert_matches_model(&fixture.store.get_view());
        fixture.run_until_idle();
        fixture.assert_no_unreferenced_files();
        assert_eq!(fixture.store.get_statistics().memtable_bytes, 0);
        assert_eq!(fixture.store.get_pressure(), 0.0);
    }
    assert!(old_view_hit_count > 1000, "hit_count={old_view_hit_count}");
}

#[test]
fn background_steps_have_work_while_pressure_blocks_writer() {
    let mut blocked_count = 0;
    for seed in 0..get_seed_count(12) {
        let mut workload = Workload::new(seed);
        let store = workload.fixture.store.clone();
        for _ in 0..800 {
            workload.run_writer_step();
            while store.get_pressure() >= 1.0 {
                blocked_count += 1;
                let has_worked = store.run_flush().unwrap() || store.run_compaction().unwrap();
                assert!(has_worked, "seed={seed}");
            }
        }
    }
    assert!(blocked_count > 100);
}

#[test]
fn concurrent_readers_and_background_steps_match_model() {
    /// Stops the other threads also if the writer panics.
    struct StopGuard<'a>(&'a AtomicBool);

    impl Drop for StopGuard<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    for seed in 0..get_seed_count(2) {
        let mut workload = Workload::new(seed);
        let store = workload.fixture.store.clone();
        let is_stopped = AtomicBool::new(false);
        thread::scope(|scope| {
            let _guard = StopGuard(&is_stopped);
            for thread_index in 0..6 {
                let (store, is_stopped) = (&store, &is_stopped);
                let mut random = SmallRng::seed_from_u64(thread_index);
                scope.spawn(move || {
                    while !is_stopped.load(Ordering::Relaxed) {
                        match thread_index % 3 {
                            0 => drop(store.run_flush().unwrap()),
                            1 => drop(store.run_compaction().unwrap()),
                            _ => check_random_reads(&store.get_view(), &mut random),
                        }
                        thread::yield_now();
                    }
                });
            }
            for _ in 0..1000 {
                workload.run_writer_step();
                workload.check_reads();
            }
        });
        let mut fixture = workload.into_fixture();
        fixture.complete_checkpoint();
        fixture.recover(fixture.file_system.simulate_power_loss());
    }
}
