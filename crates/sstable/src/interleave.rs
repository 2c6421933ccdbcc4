//! Runs several lookups on one thread so that their CPU cache misses overlap.
//!
//! A lookup is a chain of dependent memory accesses of about 200 ns each. Written as a future, it
//! prefetches the next address and yields, and the other lookups run while that line loads. These
//! futures wait for nothing else, so they need no waker.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

/// Lets the other lookups run until a prefetch has had time to complete.
#[inline]
pub fn yield_to_others() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    poll_fn(move |_| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
}

/// Runs one lookup to its end.
#[inline]
pub fn run_alone<T>(lookup: impl Future<Output = T>) -> T {
    let mut lookup = pin!(lookup);
    loop {
        if let Poll::Ready(output) = poll_lookup(lookup.as_mut()) {
            return output;
        }
    }
}

/// Runs `lookups` in turns, and returns their outputs in the same order.
pub fn run_interleaved<T>(
    lookups: impl IntoIterator<Item = impl Future<Output = T>>,
) -> impl Iterator<Item = T> {
    let mut running: Vec<_> = lookups.into_iter().map(Box::pin).enumerate().collect();
    let mut outputs: Vec<Option<T>> = running.iter().map(|_| None).collect();
    while !running.is_empty() {
        running.retain_mut(|(index, lookup)| {
            let poll = poll_lookup(lookup.as_mut());
            poll.map(|output| outputs[*index] = Some(output))
                .is_pending()
        });
    }
    outputs.into_iter().flatten()
}

#[inline]
fn poll_lookup<T>(lookup: Pin<&mut impl Future<Output = T>>) -> Poll<T> {
    lookup.poll(&mut Context::from_waker(Waker::noop()))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn alternates_steps_and_keeps_the_order_of_outputs() {
        let steps = RefCell::new(String::new());
        let run_steps = async |(name, step_count): (char, usize)| {
            for _ in 0..step_count {
                steps.borrow_mut().push(name);
                yield_to_others().await;
            }
            name
        };
        let lookups = [('a', 3), ('b', 0), ('c', 2)].map(run_steps);
        assert_eq!(String::from_iter(run_interleaved(lookups)), "abc");
        assert_eq!(steps.into_inner(), "acaca");
    }
}
