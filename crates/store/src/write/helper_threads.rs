//! Threads that help the writer with a list of tasks.
//!
//! The writer works on the list too, and waits only for the helpers that have begun a task. So a
//! helper that gets no processor costs nothing but its wake-up. A thread pool's scope would wait
//! until each of its jobs has been started.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{hint, mem};

use parking_lot::{Mutex, RwLock};

/// How long the writer polls for the last tasks before it sleeps. Being woken takes about as long.
const SPIN_TIME: Duration = Duration::from_micros(50);

/// Takes the index of the calling thread, which is 0 for the writer.
type Work<'a> = &'a (dyn Fn(usize) + Sync);

#[derive(Default)]
struct Shared {
    /// A helper holds the read lock while it works.
    work: RwLock<Option<Work<'static>>>,
    is_stopping: AtomicBool,
}

/// The threads start on first use, and inherit the scheduling of the caller.
#[derive(Default)]
pub(super) struct HelperThreads {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl HelperThreads {
    /// Calls `run_task` for each of `tasks`, on this thread and on up to `helper_count` others. Each
    /// thread starts at its own part of the list, whose data it may have cached from a similar list.
    pub fn run_tasks<T: Send>(
        &mut self,
        tasks: Vec<T>,
        helper_count: usize,
        run_task: impl Fn(T) + Sync,
    ) {
        if helper_count == 0 {
            return tasks.into_iter().for_each(run_task);
        }
        while self.threads.len() < helper_count {
            self.start_thread();
        }
        let unfinished_count = AtomicUsize::new(tasks.len());
        let tasks = Vec::from_iter(tasks.into_iter().map(|task| Mutex::new(Some(task))));
        let work = |thread_index: usize| {
            let first_index = thread_index * tasks.len() / (helper_count + 1);
            let slots = tasks.iter().cycle().skip(first_index).take(tasks.len());
            for task in slots.filter_map(|slot| slot.lock().take()) {
                run_task(task);
                unfinished_count.fetch_sub(1, SeqCst);
            }
        };
        let offer = Offer(&self.shared);
        // SAFETY: helpers use the reference only under the read lock. `offer` is dropped before `work`,
        // also in a panic, and removes the reference under the write lock.
        *offer.0.work.write() = Some(unsafe { mem::transmute::<Work<'_>, Work<'static>>(&work) });
        for handle in &self.threads[..helper_count] {
            handle.thread().unpark();
        }
        work(0);
        let deadline = Instant::now() + SPIN_TIME;
        while unfinished_count.load(SeqCst) > 0 && Instant::now() < deadline {
            hint::spin_loop();
        }
        drop(offer);
        assert_eq!(
            unfinished_count.load(SeqCst),
            0,
            "a helper thread has panicked"
        );
    }

    fn start_thread(&mut self) {
        let (shared, thread_index) = (self.shared.clone(), self.threads.len() + 1);
        let run = move || {
            while !shared.is_stopping.load(SeqCst) {
                let offered_work = shared.work.read();
                offered_work.inspect(|work| work(thread_index));
                drop(offered_work);
                thread::park();
            }
        };
        let handle = thread::Builder::new().name("insert".into()).spawn(run);
        self.threads.push(handle.expect("cannot start a thread"));
    }
}

/// Withdraws the work when it is dropped, which waits for the helpers that have it.
struct Offer<'a>(&'a Shared);

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        *self.0.work.write() = None;
    }
}

impl Drop for HelperThreads {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, SeqCst);
        for handle in self.threads.drain(..) {
            handle.thread().unpark();
            // `run_tasks` has reported a panic.
            let _ = handle.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn every_task_runs_once_before_the_call_returns() {
        let mut helpers = HelperThreads::default();
        for round in 0..if cfg!(miri) { 20 } else { 2000 } {
            let mut counts = vec![0; round % 7];
            helpers.run_tasks(counts.iter_mut().collect(), round % 4, |count| *count += 1);
            assert_eq!(counts, vec![1; round % 7]);
        }
    }

    #[test]
    #[should_panic(expected = "a helper thread has panicked")]
    fn panic_of_a_helper_reaches_the_caller() {
        let (barrier, caller_id) = (Barrier::new(2), thread::current().id());
        HelperThreads::default().run_tasks(vec![(); 2], 1, |()| {
            barrier.wait();
            assert_eq!(thread::current().id(), caller_id);
        });
    }
}
