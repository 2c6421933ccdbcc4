//! A queue of jobs, and the threads that help its owner to run them.
//!
//! The jobs of one lane run one at a time, in order. Lanes do not wait for each other, so a slow or
//! preempted thread delays only its own lane. A thread that waits for a job runs others meanwhile, so
//! the queue also works without helper threads.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use smallvec::SmallVec;

pub(super) trait Job: Sized + Send + 'static {
    type Lane: Copy + Eq + Send;

    fn get_lane(&self) -> Self::Lane;

    fn run(self, queue: &JobQueue<Self>);
}

struct State<J: Job> {
    /// The jobs that have not begun, oldest first.
    jobs: VecDeque<J>,
    busy_lanes: SmallVec<[J::Lane; 8]>,
    /// The helper threads that wait for work, and that nothing has woken yet.
    idle_helper_count: usize,
    /// Whether `JobQueue::offered_work` can have a task that no thread has begun.
    has_offer: bool,
    has_panicked: bool,
    is_stopping: bool,
}

type Work<'a> = &'a (dyn Fn() + Sync);

pub(super) struct JobQueue<J: Job> {
    state: Mutex<State<J>>,
    /// Wakes helper threads.
    work_added: Condvar,
    /// Wakes the other threads at the end of a job and at an offer.
    progressed: Condvar,
    /// The tasks of a running job. A thread holds the read lock while it works on them.
    offered_work: RwLock<Option<Work<'static>>>,
    /// Held by the job that uses `offered_work`.
    offer_lock: Mutex<()>,
}

impl<J: Job> JobQueue<J> {
    /// Runs jobs, or waits for those of other threads, until `is_done`. Only the end of a job may make
    /// that true, and the end of all jobs must.
    pub fn run_until(&self, is_done: impl Fn() -> bool) {
        let mut state = self.state.lock();
        while !is_done() {
            self.run_or_wait(&mut state);
        }
    }

    /// Runs one job, or waits for the end of one. Returns `false` if all jobs had ended before.
    pub fn advance(&self) -> bool {
        let mut state = self.state.lock();
        let has_jobs = !state.jobs.is_empty() || !state.busy_lanes.is_empty();
        if has_jobs {
            self.run_or_wait(&mut state);
        }
        has_jobs
    }

    fn run_or_wait(&self, state: &mut MutexGuard<'_, State<J>>) {
        assert!(!state.has_panicked, "a job has panicked on another thread");
        if !self.try_work(state) {
            self.progressed.wait(state);
        }
    }

    /// Runs the oldest job whose lane is free, or else offered tasks. Returns whether there were any.
    fn try_work(&self, state: &mut MutexGuard<'_, State<J>>) -> bool {
        let is_free = |job: &J| !state.busy_lanes.contains(&job.get_lane());
        if let Some(index) = state.jobs.iter().position(is_free) {
            let job = state
                .jobs
                .remove(index)
                .expect("the index is that of a job");
            let lane = job.get_lane();
            state.busy_lanes.push(lane);
            self.run_unlocked(state, || job.run(self));
            state.busy_lanes.retain(|other| *other != lane);
            self.progressed.notify_all();
            return true;
        }
        // The lock of `offered_work` is taken under that of the state, so that the offer is current.
        let offer = (state.has_offer).then(|| self.offered_work.try_read());
        let Some(offer) = offer.flatten() else {
            return false;
        };
        self.run_unlocked(state, move || _ = offer.inspect(|work| work()));
        true
    }

    fn run_unlocked(&self, state: &mut MutexGuard<'_, State<J>>, run: impl FnOnce()) {
        MutexGuard::unlocked(state, || {
            let _notice = PanicNotice(self);
            run();
        });
    }

    /// Calls `run_task` for each of `tasks`, on this thread and on those that have no job. It waits
    /// only for the threads that have begun a task.
    pub fn share_tasks<T: Send>(&self, tasks: Vec<T>, run_task: impl Fn(T) + Sync) {
        let Some(_guard) = (tasks.len() > 1)
            .then(|| self.offer_lock.try_lock())
            .flatten()
        else {
            return tasks.into_iter().for_each(run_task);
        };
        let (task_count, finished_count) = (tasks.len(), AtomicUsize::new(0));
        let tasks = Mutex::new(tasks);
        let take_task = || tasks.lock().pop();
        let work = || {
            while let Some(task) = take_task() {
                run_task(task);
                finished_count.fetch_add(1, SeqCst);
            }
            self.state.lock().has_offer = false;
        };
        let offer = Offer(&self.offered_work);
        // SAFETY: other threads use the reference only under the read lock. `offer` is dropped before
        // `work`, also in a panic, and removes the reference under the write lock.
        *offer.0.write() = Some(unsafe { mem::transmute::<Work<'_>, Work<'static>>(&work) });
        let mut state = self.state.lock();
        state.has_offer = true;
        self.wake_helpers(&mut state, task_count - 1);
        self.progressed.notify_all();
        drop(state);
        work();
        drop(offer);
        let finished_count = finished_count.load(SeqCst);
        assert_eq!(finished_count, task_count, "a task has panicked");
    }

    fn wake_helpers(&self, state: &mut State<J>, count: usize) {
        for _ in 0..count.min(state.idle_helper_count) {
            state.idle_helper_count -= 1;
            self.work_added.notify_one();
        }
    }

    fn run_helper(&self) {
        let mut state = self.state.lock();
        while !state.is_stopping {
            if !self.try_work(&mut state) {
                state.idle_helper_count += 1;
                self.work_added.wait(&mut state);
            }
        }
    }
}

/// Withdraws the work when it is dropped, which waits for the threads that have it.
struct Offer<'a>(&'a RwLock<Option<Work<'static>>>);

impl Drop for Offer<'_> {
    fn drop(&mut self) {
        *self.0.write() = None;
    }
}

/// Ends the waits for a job that has panicked.
struct PanicNotice<'a, J: Job>(&'a JobQueue<J>);

impl<J: Job> Drop for PanicNotice<'_, J> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.state.lock().has_panicked = true;
            self.0.progressed.notify_all();
        }
    }
}

/// Owns a queue and its helper threads, which start on first use and inherit the scheduling of the caller.
pub(super) struct JobRunner<J: Job> {
    pub queue: Arc<JobQueue<J>>,
    helper_count: usize,
    helpers: Vec<JoinHandle<()>>,
}

impl<J: Job> JobRunner<J> {
    pub fn new(helper_count: usize) -> Self {
        let state = State {
            jobs: VecDeque::new(),
            busy_lanes: SmallVec::new(),
            idle_helper_count: 0,
            has_offer: false,
            has_panicked: false,
            is_stopping: false,
        };
        let queue = JobQueue {
            state: Mutex::new(state),
            work_added: Condvar::new(),
            progressed: Condvar::new(),
            offered_work: RwLock::new(None),
            offer_lock: Mutex::new(()),
        };
        Self {
            queue: Arc::new(queue),
            helper_count,
            helpers: Vec::new(),
        }
    }

    /// Queues `jobs`, and wakes helper threads until `awake_count` of them are awake.
    pub fn add_jobs(&mut self, jobs: Vec<J>, awake_count: usize) {
        while self.helpers.len() < self.helper_count {
            let (queue, builder) = (self.queue.clone(), thread::Builder::new());
            let handle = builder
                .name("insert".into())
                .spawn(move || queue.run_helper());
            self.helpers.push(handle.expect("cannot start a thread"));
        }
        let mut state = self.queue.state.lock();
        state.jobs.extend(jobs);
        let missing_count = awake_count.saturating_sub(self.helper_count - state.idle_helper_count);
        self.queue.wake_helpers(&mut state, missing_count);
    }
}

impl<J: Job> Drop for JobRunner<J> {
    fn drop(&mut self) {
        self.queue.state.lock().is_stopping = true;
        self.queue.work_added.notify_all();
        for handle in self.helpers.drain(..) {
            // A thread that waits for the job reports a panic.
            let _ = handle.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    type Run = Box<dyn FnOnce(&JobQueue<TestJob>) + Send>;

    struct TestJob(usize, Run);

    impl Job for TestJob {
        type Lane = usize;

        fn get_lane(&self) -> usize {
            self.0
        }

        fn run(self, queue: &JobQueue<Self>) {
            self.1(queue)
        }
    }

    #[test]
    fn jobs_of_a_lane_run_in_order_and_each_task_runs_once() {
        for helper_count in 0..4 {
            let mut runner = JobRunner::new(helper_count);
            let counts = Arc::new([const { AtomicUsize::new(0) }; 3]);
            let round_count = if cfg!(miri) { 10 } else { 500 };
            for round in 0..round_count {
                let create_job = |lane: usize| {
                    let counts = counts.clone();
                    let run = move |queue: &JobQueue<_>| {
                        assert_eq!(counts[lane].load(SeqCst), round);
                        let mut run_counts = vec![0; round % 7];
                        queue.share_tasks(run_counts.iter_mut().collect(), |count| *count += 1);
                        assert_eq!(run_counts, vec![1; round % 7]);
                        counts[lane].store(round + 1, SeqCst);
                    };
                    TestJob(lane, Box::new(run))
                };
                runner.add_jobs((0..3).map(create_job).collect(), round % 4);
                if round % 5 == 0 {
                    runner.queue.run_until(|| counts[0].load(SeqCst) > round);
                }
            }
            while runner.queue.advance() {}
            assert!(counts.iter().all(|count| count.load(SeqCst) == round_count));
        }
    }

    #[test]
    fn blocked_job_delays_no_other_lane() {
        let (mut runner, (sender, receiver)) = (JobRunner::new(1), mpsc::channel());
        let mut jobs = vec![TestJob(0, Box::new(move |_| receiver.recv().unwrap()))];
        jobs.extend((0..10).map(|_| TestJob(1, Box::new(|_| {}))));
        jobs.push(TestJob(1, Box::new(move |_| sender.send(()).unwrap())));
        runner.add_jobs(jobs, 1);
        while runner.queue.advance() {}
        assert!(runner.queue.state.lock().jobs.is_empty());
    }

    #[test]
    #[should_panic(expected = "a job has panicked on another thread")]
    fn panic_of_a_helper_reaches_the_waiting_thread() {
        let (barrier, caller_id) = (Arc::new(Barrier::new(2)), thread::current().id());
        let create_job = |lane| {
            let barrier = barrier.clone();
            let run = move |_: &JobQueue<_>| {
                barrier.wait();
                assert_eq!(thread::current().id(), caller_id);
            };
            TestJob(lane, Box::new(run))
        };
        let mut runner = JobRunner::new(1);
        runner.add_jobs((0..2).map(create_job).collect(), 1);
        while runner.queue.advance() {}
    }
}
