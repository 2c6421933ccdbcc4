//! Wakes the threads that run a stage.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// An event counter. A thread reads it, looks for work, and then waits for it to change, so no
/// notification is lost.
#[derive(Debug, Default)]
pub struct Signal {
    count: Mutex<u64>,
    changed: Condvar,
}

impl Signal {
    pub fn notify(&self) {
        *self.count.lock() += 1;
        self.changed.notify_all();
    }

    pub fn get_count(&self) -> u64 {
        *self.count.lock()
    }

    pub fn wait_for_change(&self, seen_count: u64, timeout: Duration) {
        self.changed.wait_while_for(
            &mut self.count.lock(),
            |count| *count == seen_count,
            timeout,
        );
    }
}

/// One signal per kind of worker thread.
#[derive(Debug, Default)]
pub struct Signals {
    pub sequence: Signal,
    pub load: Signal,
    pub write: Signal,
    pub witness: Signal,
    pub apply: Signal,
    pub flush: Signal,
    pub compact: Signal,
    pub maintain: Signal,
    pub scrub: Signal,
}

impl Signals {
    pub fn notify_all(&self) {
        let Self {
            sequence,
            load,
            write,
            witness,
            apply,
            flush,
            compact,
            maintain,
            scrub,
        } = self;
        [
            sequence, load, write, witness, apply, flush, compact, maintain, scrub,
        ]
        .into_iter()
        .for_each(Signal::notify);
    }
}
