//! Charges the large allocations of one blocking read to the process.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use waybill_protocol::limits::MAX_ROW_BYTES;
use waybill_protocol::{Error, ErrorCode};

use crate::process_memory::{Charge, ProcessMemory};

/// How long a read waits for the caches to shrink, or for other reads to end. It is short, because the
/// views of this read and of those behind it keep flushed memtables in memory.
const CHARGE_TIMEOUT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A reply is charged each time that it has grown by this much.
const REPLY_STEP_BYTES: usize = 256 << 10;
/// The most that one step takes: a row, and a copy of the longest buffer that doubles.
const MAX_REPLY_CHARGE_BYTES: usize = 3 * MAX_ROW_BYTES;

pub struct ReadMemory {
    process_memory: Arc<ProcessMemory>,
    /// Covers the last allocation. The earlier ones are resident or freed.
    charge: Cell<Option<Charge>>,
    charged_reply_length: Cell<usize>,
    has_timed_out: Cell<bool>,
}

impl ReadMemory {
    pub fn new(process_memory: Arc<ProcessMemory>) -> Self {
        Self {
            process_memory,
            charge: Cell::new(None),
            charged_reply_length: Cell::new(0),
            has_timed_out: Cell::new(false),
        }
    }

    /// Precedes the read of a block of `length` bytes, whose row may also be decompressed.
    pub fn charge_block(&self, length: usize) -> Result<(), Error> {
        self.wait_for_charge(2 * length)
    }

    /// Precedes the growth of the reply to `length` bytes.
    pub fn charge_reply(&self, length: usize) -> Result<(), Error> {
        if length <= self.charged_reply_length.get() + REPLY_STEP_BYTES {
            return Ok(());
        }
        self.charged_reply_length.set(length);
        self.wait_for_charge((length + REPLY_STEP_BYTES).min(MAX_REPLY_CHARGE_BYTES))
    }

    /// Fails if a charge of this read has failed.
    pub fn check_charges(&self) -> Result<(), Error> {
        if self.has_timed_out.get() {
            let message = "the node is near --memory-limit, and has no memory for a large read";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }

    fn wait_for_charge(&self, size_bytes: usize) -> Result<(), Error> {
        self.charge.set(None);
        let start_time = Instant::now();
        loop {
            self.check_charges()?;
            if let Some(charge) = self.process_memory.try_charge(size_bytes) {
                self.charge.set(Some(charge));
                return Ok(());
            }
            (self.has_timed_out).set(start_time.elapsed() >= CHARGE_TIMEOUT);
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
