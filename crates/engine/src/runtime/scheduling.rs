//! Tells the kernel's scheduler which threads a reply waits for.

use std::time::Duration;

/// How soon a thread must run after it is woken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadClass {
    /// A serial stage, behind which all commits queue.
    Pipeline,
    /// Serves connections, or prepares what the pipeline needs next.
    Foreground,
    /// No reply waits for it. The value is added to the thread's nice value.
    Background(i32),
}

impl ThreadClass {
    /// Applies the class to the calling thread. It needs no privilege, and a failure costs only
    /// latency.
    ///
    /// Since Linux 6.12, a thread with a shorter time slice preempts one with a longer slice as
    /// soon as it is woken. Its share of the processor stays the same.
    pub fn apply(self) {
        // SAFETY: The call has no preconditions.
        let process_policy = unsafe { libc::sched_getscheduler(std::process::id() as libc::pid_t) };
        // The operator has chosen another policy, which all threads inherit.
        if process_policy != libc::SCHED_OTHER {
            return;
        }
        let (policy, slice, niceness) = match self {
            Self::Pipeline => (libc::SCHED_OTHER, Duration::from_micros(100), 0),
            Self::Foreground => (libc::SCHED_OTHER, Duration::from_micros(500), 0),
            Self::Background(niceness) => (libc::SCHED_BATCH, Duration::from_millis(5), niceness),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: policy as u32,
            sched_flags: 0,
            sched_nice: rustix::process::getpriority_process(None).unwrap_or(0) + niceness,
            sched_priority: 0,
            sched_runtime: slice.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: The kernel only reads `attributes`, which is initialized and has the given size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}
