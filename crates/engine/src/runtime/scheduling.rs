//! Tells the kernel's scheduler which threads a reply waits for.

use std::time::Duration;

use rustix::process::{getpid, getpriority_process};

/// The nice value of [`ThreadClass::Pipeline`], relative to that of the process. A woken thread that has
/// exceeded its share of a processor waits for the next timer tick, and this enlarges the share six times.
const PIPELINE_NICENESS: i32 = -8;

/// How soon a thread must run after it is woken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadClass {
    /// A serial stage, behind which all commits queue.
    Pipeline,
    /// Applies or resends logged commits. Replies wait for it only if it falls behind.
    Replay,
    /// Serves connections, or prepares what the pipeline needs next.
    Foreground,
    /// No reply waits for it. The value is added to the nice value of the process.
    Background(i32),
}

impl ThreadClass {
    /// Applies the class to the calling thread. A failure costs only latency.
    ///
    /// Since Linux 6.12, a thread with a shorter time slice preempts one with a longer slice as
    /// soon as it is woken. That needs no privilege. A lower nice value needs `CAP_SYS_NICE` or
    /// `RLIMIT_NICE`, and the thread otherwise keeps its own. See `journal/thread-priorities.md`.
    pub fn apply(self) {
        let process_id = getpid();
        // SAFETY: The call has no preconditions.
        let process_policy = unsafe { libc::sched_getscheduler(process_id.as_raw_pid()) };
        // The operator has chosen another policy, which all threads inherit.
        if process_policy != libc::SCHED_OTHER {
            return;
        }
        let (policy, slice_micros, niceness) = match self {
            Self::Pipeline => (libc::SCHED_OTHER, 100, PIPELINE_NICENESS),
            Self::Replay => (libc::SCHED_OTHER, 100, 0),
            Self::Foreground => (libc::SCHED_OTHER, 500, 0),
            Self::Background(niceness) => (libc::SCHED_BATCH, 5000, niceness),
        };
        let get_nice_value = |id| getpriority_process(id).unwrap_or(0);
        let nice_value = get_nice_value(Some(process_id)) + niceness;
        let slice = Duration::from_micros(slice_micros);
        if !set_attributes(policy, slice, nice_value) {
            set_attributes(policy, slice, get_nice_value(None));
        }
    }
}

/// Returns whether the kernel has accepted the attributes for the calling thread.
fn set_attributes(policy: i32, slice: Duration, nice_value: i32) -> bool {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice_value,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: The kernel only reads `attributes`, which is initialized and has the given size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0 }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    /// Returns the nice value of a new thread of `class`, whose parent has `parent_class`.
    fn measure_nice_value(parent_class: ThreadClass, class: ThreadClass) -> i32 {
        let run_child = move || {
            class.apply();
            getpriority_process(None).unwrap()
        };
        let run_parent = move || {
            parent_class.apply();
            thread::spawn(run_child).join().unwrap()
        };
        thread::spawn(run_parent).join().unwrap()
    }

    #[test]
    fn only_pipeline_threads_get_a_lower_nice_value_than_the_process() {
        use ThreadClass::{Background, Foreground, Pipeline, Replay};
        let base = getpriority_process(Some(getpid())).unwrap();
        let lowered = (base + PIPELINE_NICENESS).max(-20);
        let lower = move || rustix::process::setpriority_process(None, lowered).is_ok();
        let is_permitted = thread::spawn(lower).join().unwrap();
        for (class, expected) in [
            (Pipeline, if is_permitted { lowered } else { base }),
            (Replay, base),
            (Foreground, base),
            (Background(5), (base + 5).min(19)),
        ] {
            assert_eq!(measure_nice_value(Pipeline, class), expected, "{class:?}");
        }
    }
}
