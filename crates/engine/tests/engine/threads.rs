//! The stages on their threads, with budgets so small that every queue is often full.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use waybill_engine::{Database, DatabaseOptions, Outcome, WriteRequest, compute_digest};

use crate::harness::{Pending, Primary};

/// Detects a deadlock. A healthy run takes a few seconds on one core.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(180);
const CLIENT_COUNT: u64 = 4;
const BATCH_COUNT: u64 = 400;
const BATCH_LENGTH: usize = 4;

fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.unwrap().block_on(future)
}

fn run_with_deadlock_timeout(test: fn()) {
    let (sender, receiver) = mpsc::channel::<()>();
    let thread = thread::spawn(move || {
        test();
        drop(sender);
    });
    assert_ne!(
        receiver.recv_timeout(DEADLOCK_TIMEOUT),
        Err(RecvTimeoutError::Timeout)
    );
    thread.join().unwrap();
}

/// Returns a primary whose pipeline holds 16 KiB.
fn create_primary() -> Primary {
    Primary::create_with_options(DatabaseOptions {
        memory_limit_bytes: 512 << 10,
        ..DatabaseOptions::default()
    })
}

/// Commits pipelined batches that each depend on the one before. Returns the number of commits.
fn run_client(primary: &Primary, client_id: u64) -> u64 {
    let mut commit_count = 0;
    for index in 0..BATCH_COUNT {
        let value = "x".repeat((index * 37 % 3000) as usize);
        let commit =
            format!("INCR t count n 1 INCR t c{client_id} n 1 UPDATE t c{client_id} 1 s y{value}");
        let batch = primary.prepare_batch(client_id, None, &[&*commit; BATCH_LENGTH]);
        let outcomes = block_on(primary.database.submit(WriteRequest::Commits(batch)));
        for outcome in outcomes {
            match outcome {
                Ok(Outcome::Committed(_)) => commit_count += 1,
                // The rows were loaded, but the small budget of recent writes was exceeded since.
                Err(error) if error.to_string().starts_with("TRYAGAIN") => {}
                outcome => panic!("{outcome:?}"),
            }
        }
    }
    commit_count
}

/// Copies the log of `primary` through `last_lsn` as fast as `follower` accepts it.
fn replicate_log(primary: &Database, follower: &Database, last_lsn: u64) {
    let mut cursor = primary.get_log().open_cursor(0).unwrap().unwrap();
    while cursor.get_position().lsn < last_lsn {
        block_on(follower.wait_for_append_capacity());
        follower.append_frames(cursor.read_batch(4 << 10).unwrap());
    }
}

#[test]
fn clients_and_a_lagging_follower_complete_with_full_queues() {
    run_with_deadlock_timeout(|| {
        let primary = create_primary();
        let follower = primary.open_empty_follower();
        let workers = [primary.database.start_threads(), follower.start_threads()];
        let commit_count: u64 = thread::scope(|scope| {
            let primary = &primary;
            let clients: Vec<_> = (0..CLIENT_COUNT)
                .map(|client_id| scope.spawn(move || run_client(primary, client_id)))
                .collect();
            clients
                .into_iter()
                .map(|client| client.join().unwrap())
                .sum()
        });
        let last_lsn = primary.database.get_acknowledged_lsn();
        block_on(primary.database.wait_for_applied_lsn(last_lsn));
        replicate_log(&primary.database, &follower, last_lsn);
        block_on(
            follower
                .subscribe_applied()
                .wait_for(|&lsn| lsn == last_lsn),
        )
        .unwrap();

        assert!(commit_count > CLIENT_COUNT * BATCH_COUNT);
        assert!(
            primary
                .list_rows()
                .contains(&format!("count={commit_count}"))
        );
        let digests = [&primary.database, &follower]
            .map(|database| compute_digest(&database.get_view()).unwrap());
        assert_eq!(digests[0], digests[1]);
        workers.into_iter().for_each(|workers| workers.stop());
    });
}

#[test]
fn acknowledged_commits_survive_a_power_loss_on_a_slow_disk() {
    run_with_deadlock_timeout(|| {
        let primary = Primary::create();
        primary.disk.delay_syncs("", Duration::from_millis(2));
        let workers = primary.database.start_threads();
        let mut pending = VecDeque::new();
        let mut acknowledged_count = 0;
        // A steady stream, of which more than one group is in flight.
        while acknowledged_count < 2000 {
            pending.push_back(primary.submit("COMMIT - INCR t count n 1"));
            thread::sleep(Duration::from_micros(100));
            while let Some(reply) = pending.front_mut().and_then(Pending::poll_reply) {
                assert!(reply.parse::<u64>().is_ok(), "{reply}");
                pending.pop_front();
                acknowledged_count += 1;
            }
        }

        let rows = primary.restart_after_power_loss().list_rows();

        let count: usize = rows[0].strip_prefix("count=").unwrap().parse().unwrap();
        assert!((acknowledged_count..=acknowledged_count + pending.len()).contains(&count));
        workers.stop();
    });
}

/// A subscriber's condition runs under the channel's read lock, which the status calls must not take.
#[test]
fn status_is_readable_inside_a_subscription_while_apply_publishes() {
    run_with_deadlock_timeout(|| {
        let primary = create_primary();
        let database = &primary.database;
        let workers = database.start_threads();
        let mut applied_lsn = database.subscribe_applied();
        let initial_lsn = database.get_applied_lsn();
        let mut commit = None;
        block_on(pin!(applied_lsn.wait_for(|&lsn| {
            commit.get_or_insert_with(|| primary.submit("COMMIT - PUT t a 0"));
            // The view is replaced just before the publisher asks for the write lock.
            while database.get_view().get_lsn() <= initial_lsn {
                thread::yield_now();
            }
            for _ in 0..10_000 {
                assert!(database.has_append_capacity() && database.get_applied_lsn() >= lsn);
                thread::yield_now();
            }
            true
        })))
        .unwrap();
        workers.stop();
    });
}
