//! Bounds the memory and the duration of the reads on blocking threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use waybill_engine::MemoryBudget;
use waybill_protocol::limits::MAX_ROW_BYTES;
use waybill_protocol::{Error, ErrorCode};

use super::reservation::{MAX_NARROW_READ_BYTES, ReadReservation, count_wide_permits};
use crate::io_threads::{Cancellation, run_cancellable};
use crate::waiter_count::WaiterCount;

/// The most that one read needs. A scan holds a block of every sorted run, and each can have a row
/// of the maximum size.
const MAX_WIDE_PERMIT_COUNT: usize = 32;
/// The most permits of each kind, if `MAX_WIDE_PERMIT_COUNT` rows exceed the connections' budget.
const SMALL_BUDGET_PERMIT_COUNT: usize = 8;
/// A read that has run for this long ends as soon as others need its permits.
const CONTENDED_READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct BlockingReads {
    /// Each read loads a row before it knows its size.
    permits: Arc<Semaphore>,
    /// Each stands for `MAX_ROW_BYTES` of large blocks beyond `MAX_NARROW_READ_BYTES`.
    wide_permits: Arc<Semaphore>,
    /// A read that holds this many wide permits may load any number of blocks.
    max_wide_count: usize,
    wide_waiters: Arc<WaiterCount>,
    process_budget: Arc<MemoryBudget>,
}

/// Tells a running read whether it may continue.
pub struct ReadLimit {
    cancellation: Cancellation,
    permits: Arc<Semaphore>,
    wide_waiters: Arc<WaiterCount>,
    pub(super) reservation: ReadReservation,
    start_time: Instant,
}

impl BlockingReads {
    pub fn new(
        budget_bytes: usize,
        blocking_thread_count: usize,
        process_budget: Arc<MemoryBudget>,
    ) -> Self {
        let mut row_count = budget_bytes.div_ceil(MAX_ROW_BYTES);
        let mut wide_count = row_count.next_multiple_of(MAX_WIDE_PERMIT_COUNT);
        if row_count < MAX_WIDE_PERMIT_COUNT {
            row_count = row_count.min(SMALL_BUDGET_PERMIT_COUNT);
            wide_count = SMALL_BUDGET_PERMIT_COUNT;
        }
        // The other threads remain for commits, feeds and digests.
        let read_count = row_count.min(blocking_thread_count * 3 / 4);
        Self {
            permits: Arc::new(Semaphore::new(read_count)),
            wide_permits: Arc::new(Semaphore::new(wide_count)),
            max_wide_count: wide_count.min(MAX_WIDE_PERMIT_COUNT),
            wide_waiters: Arc::default(),
            process_budget,
        }
    }

    /// Waits for a permit, and calls `read` with `state` on a blocking thread. `read` returns `None`
    /// if it was refused a large block. It then waits for wide permits, holding nothing, and restarts.
    pub async fn run_read<S: Send + 'static, T: Send + 'static>(
        &self,
        mut state: S,
        read: fn(&mut S, &ReadLimit) -> Option<T>,
    ) -> (S, T) {
        let (mut wide_count, max_wide_count) = (0, self.max_wide_count);
        loop {
            let acquisition = self
                .wide_permits
                .clone()
                .acquire_many_owned(wide_count as u32);
            let wide_permit = match wide_count {
                0 => acquisition.await,
                _ => self.wide_waiters.count_wait(acquisition).await,
            };
            let wide_permit = wide_permit.expect("wide_permits is never closed");
            let (permits, wide_waiters) = (self.permits.clone(), self.wide_waiters.clone());
            let permit = permits.clone().acquire_owned().await;
            let reservation =
                ReadReservation::new(wide_permit, max_wide_count, self.process_budget.clone());
            let attempt = run_cancellable(move |cancellation| {
                let _permit = permit;
                let limit = ReadLimit {
                    cancellation,
                    permits,
                    wide_waiters,
                    reservation,
                    start_time: Instant::now(),
                };
                let output = read(&mut state, &limit);
                (state, output, limit.reservation.get_requested_bytes())
            });
            let (output, requested_bytes);
            (state, output, requested_bytes) = attempt.await;
            if let Some(output) = output {
                return (state, output);
            }
            assert!(
                requested_bytes > MAX_NARROW_READ_BYTES,
                "a blocking read has stopped without a refusal"
            );
            // Doubling bounds the number of restarts.
            wide_count = (2 * count_wide_permits(requested_bytes)).min(max_wide_count);
        }
    }
}

impl ReadLimit {
    fn is_contended(&self) -> bool {
        self.permits.available_permits() == 0
            || (self.reservation.get_requested_bytes() > MAX_NARROW_READ_BYTES
                && self.wide_waiters.has_waiters())
    }

    /// Fails if the client has gone, or if the read keeps others waiting for too long.
    pub fn check_read(&self) -> Result<(), Error> {
        if self.cancellation.is_cancelled() {
            return Err(Error::new(
                ErrorCode::TryAgain,
                "the client has gone before its reply",
            ));
        }
        if self.is_contended() && self.start_time.elapsed() > CONTENDED_READ_TIMEOUT {
            let message = format_args!(
                "the read has run for {CONTENDED_READ_TIMEOUT:?} while others wait; use fewer queries or a lower LIMIT"
            );
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use waybill_store::BlockReservation;

    use super::*;
    use crate::io_threads::IoThreads;

    const MAX_READ_BYTES: usize = MAX_NARROW_READ_BYTES + MAX_WIDE_PERMIT_COUNT * MAX_ROW_BYTES;

    fn wait_until(condition: impl Fn() -> bool) {
        let start_time = Instant::now();
        while !condition() {
            assert!(start_time.elapsed() < Duration::from_secs(120));
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    #[test]
    fn waiter_holds_no_permit_can_be_cancelled_and_ends_a_long_holder() {
        let threads = IoThreads::start(1, 8).unwrap();
        let reads = Arc::new(BlockingReads::new(
            4 * MAX_ROW_BYTES,
            8,
            MemoryBudget::new(usize::MAX),
        ));
        let (sender, receiver) = mpsc::channel();
        let spawn_read = |read: fn(&mut mpsc::Sender<()>, &ReadLimit) -> Option<()>| {
            let (reads, sender) = (reads.clone(), sender.clone());
            threads
                .get_runtime(0)
                .spawn(async move { reads.run_read(sender, read).await })
        };
        let spawn_waiter = || {
            spawn_read(|_, limit| {
                limit
                    .reservation
                    .try_reserve_block(MAX_READ_BYTES)
                    .then_some(())
            })
        };
        let holder = spawn_read(|sender, limit| {
            let is_admitted = limit.reservation.try_reserve_block(MAX_READ_BYTES);
            sender.send(()).unwrap();
            assert!(is_admitted);
            wait_until(|| limit.check_read().is_err());
            Some(())
        });
        receiver.recv().unwrap();

        let waiter = spawn_waiter();
        wait_until(|| reads.wide_waiters.has_waiters());
        assert_eq!(reads.permits.available_permits(), 3);
        waiter.abort();
        wait_until(|| !reads.wide_waiters.has_waiters());

        for task in [spawn_waiter(), holder] {
            threads.get_runtime(0).block_on(task).unwrap();
        }
        assert_eq!(reads.wide_permits.available_permits(), reads.max_wide_count);
    }

    #[test]
    fn wide_permits_fit_the_budget() {
        for budget_bytes in [64 << 20, 96 << 20, 128 << 20, 512 << 20] {
            let reads = BlockingReads::new(budget_bytes, 64, MemoryBudget::new(usize::MAX));
            assert!(reads.wide_permits.available_permits() * MAX_ROW_BYTES <= budget_bytes);
        }
    }
}
