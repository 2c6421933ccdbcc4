//! Decides which requests and replies get memory from the budget of all connections.
//!
//! A large buffer is reserved before it is allocated. A request that does not fit waits, and a reply
//! that does not fit is refused. One request and one reply may overdraw the budget, so that each
//! can reach its size limit. While the budget is exceeded, every connection still executes one
//! small request at a time, and medium requests and replies have an allowance beyond the budget.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use waybill_engine::{MEDIUM_RESERVATION_BYTES, MemoryBudget, Reservation};
use waybill_protocol::{Error, ErrorCode};

use crate::waiter_count::WaiterCount;

/// A request or a reply up to this size needs no reservation before it is allocated.
pub const SMALL_BUFFER_BYTES: usize = *MEDIUM_RESERVATION_BYTES.start() - 1;
/// Its reservation is a medium one, also with unused capacity and TLS buffers.
const MAX_MEDIUM_REPLY_BYTES: usize = 256 << 10;
/// The allowances, as fractions of the budget. That of requests is lower, because large requests
/// keep their part of it while they wait.
const REPLY_ALLOWANCE_DIVISOR: usize = 4;
const REQUEST_ALLOWANCE_DIVISOR: usize = 8;
/// How often a waiting connection checks the budget. Polling keeps wake-ups out of `resize`.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether the other medium reservations take at most 1 / `divisor` of the budget.
fn fits_allowance(reservation: &Reservation, divisor: usize) -> bool {
    reservation.get_other_medium_bytes() <= reservation.get_budget().get_limit_bytes() / divisor
}

/// Sets the size of `reservation` for a medium request if the allowance holds it.
pub fn try_reserve_medium_request(reservation: &mut Reservation, size_bytes: usize) -> bool {
    reservation.resize_if(size_bytes, |it| {
        fits_allowance(it, REQUEST_ALLOWANCE_DIVISOR)
    })
}

/// Lets the requests that do not fit wait.
pub struct RequestAdmission {
    budget: Arc<MemoryBudget>,
    process_budget: Arc<MemoryBudget>,
    /// Has one permit, to receive a request that does not fit.
    overdraft: Arc<Semaphore>,
    pub waiters: WaiterCount,
}

impl RequestAdmission {
    pub fn new(budget: Arc<MemoryBudget>, process_budget: Arc<MemoryBudget>) -> Arc<Self> {
        Arc::new(Self {
            budget,
            process_budget,
            overdraft: Arc::new(Semaphore::new(1)),
            waiters: WaiterCount::default(),
        })
    }

    /// Returns whether connections may be waiting for memory, or be refused it.
    pub fn is_contended(&self) -> bool {
        self.budget.is_exceeded() || self.overdraft.available_permits() == 0
    }

    /// Returns whether the process has room for all reservations if `reservation` has `size_bytes`. Most of
    /// what a request reserves is allocated only when it is executed.
    fn fits_process(&self, reservation: &Reservation, size_bytes: usize) -> bool {
        let total_bytes = reservation.get_other_bytes() + size_bytes;
        size_bytes <= *MEDIUM_RESERVATION_BYTES.end()
            || self.process_budget.try_reserve(total_bytes).is_some()
    }

    /// Waits until the budget and the process hold `size_bytes` for a request, or else returns the
    /// permit with which that request may grow to any size.
    pub async fn reserve_request(
        &self,
        reservation: &mut Reservation,
        size_bytes: usize,
    ) -> Option<OwnedSemaphorePermit> {
        let mut permit = pin!(self.overdraft.clone().acquire_owned());
        while !(self.fits_process(reservation, size_bytes) && reservation.try_resize(size_bytes)) {
            let wait = timeout(POLL_INTERVAL, &mut permit);
            if let Ok(result) = self.waiters.count_wait(wait).await {
                reservation.resize(size_bytes);
                return result.ok();
            }
        }
        None
    }
}

/// The reservation of one reply.
pub struct ReplyReservation {
    pub memory: Reservation,
    /// Whether [`Self::reserve_reply`] may use the allowance.
    pub has_allowance: bool,
}

impl ReplyReservation {
    /// Grows the reservation for a reply of `length` bytes in a buffer that doubles. Fails if the
    /// other holders alone exceed the budget, unless the allowance holds the reply.
    pub fn reserve_reply(&mut self, length: usize) -> Result<(), Error> {
        let memory = &mut self.memory;
        if length <= SMALL_BUFFER_BYTES.max(memory.get_size_bytes()) {
            return Ok(());
        }
        memory.resize(length.next_power_of_two());
        if memory.get_other_bytes() > memory.get_budget().get_limit_bytes()
            && !(self.has_allowance
                && length <= MAX_MEDIUM_REPLY_BYTES
                && fits_allowance(memory, REPLY_ALLOWANCE_DIVISOR))
        {
            let message = "the node has no memory for another large reply";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_is_bounded_and_reusable() {
        let budget = MemoryBudget::new(8 << 20);
        let mut large = Reservation::new(budget.clone());
        large.resize(9 << 20);
        let create_reservation = |has_allowance| ReplyReservation {
            memory: Reservation::new(budget.clone()),
            has_allowance,
        };
        let reserve_all = |reserve: fn(&mut ReplyReservation) -> bool| -> Vec<_> {
            let reserve_one = |_| {
                let mut reservation = create_reservation(true);
                reserve(&mut reservation).then_some(reservation)
            };
            (0..100).filter_map(reserve_one).collect()
        };
        assert!(create_reservation(false).reserve_reply(256 << 10).is_err());
        for _ in 0..2 {
            let requests = reserve_all(|it| try_reserve_medium_request(&mut it.memory, 256 << 10));
            let replies = reserve_all(|reply| reply.reserve_reply(256 << 10).is_ok());
            assert_eq!([requests.len(), replies.len()], [5, 4]);
        }
    }
}
