//! Clients that increment one counter through any number of failovers.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use waybill_client::{Client, ClientOptions, Transaction};

use super::{TIMEOUT, wait_until};

/// Runs `inject_faults` while clients increment a counter, and returns the number of increments.
/// Each must succeed. The argument of `inject_faults` waits for further increments.
pub fn run_with_load(addresses: Vec<String>, inject_faults: impl FnOnce(&dyn Fn())) -> usize {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (lsns, is_stopped) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let increment = async |client: &Client| {
        while !is_stopped.load(Relaxed) {
            let lsn = client
                .commit(Transaction::new().increment("t", "count", "n", 1))
                .await
                .unwrap();
            lsns.lock().unwrap().push(lsn);
        }
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(&is_stopped);
        let load = scope.spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            runtime.block_on(async {
                let options = ClientOptions {
                    request_timeout: 2 * TIMEOUT,
                    retry_timeout: TIMEOUT,
                    ..ClientOptions::default()
                };
                let client = Client::connect_with_options(&addresses, options)
                    .await
                    .unwrap();
                futures_util::future::join_all((0..8).map(|_| increment(&client))).await;
            });
        });
        let wait_for_commits = || {
            let expected_count = lsns.lock().unwrap().len() + 100;
            wait_until("commits are acknowledged", || {
                assert!(!load.is_finished(), "the load has failed");
                lsns.lock().unwrap().len() >= expected_count
            });
        };
        wait_for_commits();
        inject_faults(&wait_for_commits);
        wait_for_commits();
    });
    let mut lsns = lsns.into_inner().unwrap();
    lsns.sort_unstable();
    assert!(lsns.is_sorted_by(|a, b| a < b), "two commits share an LSN");
    lsns.len()
}
