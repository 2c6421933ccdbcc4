//! A background writer of small commits, and a model of the rows that it has written at any LSN.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use super::{Node, wait_until};

const KEY_COUNT: usize = 100;

#[derive(Default)]
struct Shared {
    /// The LSN of each acknowledged commit.
    lsns: Mutex<Vec<u64>>,
    is_stopped: AtomicBool,
}

/// Commits until it is dropped. Every commit must succeed.
pub struct Load {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

/// Returns the keys that the commit `index` writes and deletes.
fn get_keys(index: usize) -> [String; 2] {
    [index, index * 7 + 3].map(|number| format!("load/{:03}", number % KEY_COUNT))
}

impl Load {
    pub fn start(primary: &Node) -> Self {
        let (mut connection, shared) = (primary.connect(), Arc::<Shared>::default());
        let writer = shared.clone();
        let thread = thread::spawn(move || {
            for index in (0..).take_while(|_| !writer.is_stopped.load(Relaxed)) {
                let [written_key, deleted_key] = get_keys(index);
                let lsn = connection.execute_for_number(&format!(
                    "COMMIT load-{index} INCR t load/count n 1 PUT t {written_key} 1 n {index} DELETE t {deleted_key}"
                ));
                writer.lsns.lock().unwrap().push(lsn);
            }
        });
        Self {
            shared,
            thread: Some(thread),
        }
    }

    /// Waits until `commit_count` more commits are acknowledged.
    pub fn wait_for_commits(&self, commit_count: usize) {
        let get_count = || self.shared.lsns.lock().unwrap().len();
        let expected_count = get_count() + commit_count;
        wait_until("commits are acknowledged", || get_count() >= expected_count);
    }

    /// Compares all rows that `node` has of this load with the model at the LSN that it reports.
    #[track_caller]
    pub fn assert_matches_model(&self, node: &Node) {
        let reply = node
            .connect()
            .execute("READ SCAN t PREFIX load/ LIMIT 1000");
        // The read may reflect the commit whose acknowledgement is still in transit.
        self.wait_for_commits(1);
        let read_lsn = reply[1..].split(' ').next().unwrap().parse().expect(&reply);
        let mut rows = BTreeMap::new();
        let lsns = self.shared.lsns.lock().unwrap().clone();
        for (index, lsn) in lsns.iter().take_while(|&&lsn| lsn <= read_lsn).enumerate() {
            let [written_key, deleted_key] = get_keys(index);
            rows.insert("load/count".to_owned(), (lsn, index + 1));
            rows.insert(written_key, (lsn, index));
            rows.remove(&deleted_key);
        }
        let rows: Vec<_> = (rows.iter())
            .map(|(key, (version, value))| format!("[{key} {version} [n {value}]]"))
            .collect();
        assert_eq!(reply, format!("[{read_lsn} [[{}]]]", rows.join(" ")));
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Relaxed);
        let result = self.thread.take().unwrap().join();
        assert!(
            result.is_ok() || thread::panicking(),
            "a commit of the load failed"
        );
    }
}
