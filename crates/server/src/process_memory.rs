//! Admits large allocations only while the process has room for them.
//!
//! The budgets of reads and connections bound each use, but not their sum with the caches and the
//! memtables. Many threads can also fill the headroom between two steps of the governor.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use crate::resources::read_resident_bytes;

pub struct ProcessMemory {
    max_bytes: u64,
    /// The sum of all [`Charge`]s.
    charged_bytes: AtomicU64,
}

/// An admitted allocation. It must be held until that memory is resident.
pub struct Charge {
    memory: Arc<ProcessMemory>,
    size_bytes: u64,
}

impl ProcessMemory {
    pub fn new(max_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            max_bytes,
            charged_bytes: AtomicU64::new(0),
        })
    }

    /// Returns `None` if the resident memory, the other charges and `size_bytes` exceed `max_bytes`.
    pub fn try_charge(self: &Arc<Self>, size_bytes: usize) -> Option<Charge> {
        let (memory, size_bytes) = (self.clone(), size_bytes as u64);
        let charged_bytes = self.charged_bytes.fetch_add(size_bytes, SeqCst) + size_bytes;
        let charge = Charge { memory, size_bytes };
        // Measured second, so that it includes the allocations whose charges have ended, within the
        // error of the measurement. The uncharged part of the headroom covers that.
        let resident_bytes = read_resident_bytes().unwrap_or(0);
        (resident_bytes + charged_bytes <= self.max_bytes).then_some(charge)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.memory.charged_bytes.fetch_sub(self.size_bytes, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn charges_and_resident_memory_share_the_maximum() {
        let memory = ProcessMemory::new(1 << 40);
        assert!(memory.try_charge(1 << 40).is_none());
        let charge = memory.try_charge(1 << 39).unwrap();
        assert!(memory.try_charge(1 << 39).is_none());
        drop(charge);
        assert!(memory.try_charge(1 << 39).is_some());
    }
}
