//! Runs several lookups on one thread so that their CPU cache misses overlap.
//!
//! A lookup is a chain of dependent memory accesses of about 250 ns each. Written as a future, it
//! [defers the prefetch](crate::defer_prefetch) of the next address and yields. Once all
//! lookups have had their turn, their prefetches are issued together. These futures wait for nothing
//! else, so they need no waker.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use arrayvec::ArrayVec;

use crate::issue_deferred_prefetches;

/// The number of lookups that [`run_interleaved`] has in progress.
const WINDOW_LENGTH: usize = 32;
/// A few lookups get a smaller stack frame, because each of its pages is touched on entry.
const SHORT_WINDOW_LENGTH: usize = 4;

/// Lets the other lookups run until the deferred prefetches are issued.
#[inline]
pub fn yield_after_prefetch() -> impl Future<Output = ()> {
    let mut has_yielded = false;
    poll_fn(move |_| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
}

/// Runs one lookup to its end.
#[inline]
pub fn run_to_completion<T>(lookup: impl Future<Output = T>) -> T {
    let mut lookup = pin!(lookup);
    loop {
        let poll = (lookup.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
        issue_deferred_prefetches();
        if let Poll::Ready(output) = poll {
            return output;
        }
    }
}

/// Runs the lookups that `start` makes of `inputs` in turns. Calls `finish` with the index of each
/// input and its output, right after the last step of that lookup.
#[inline]
pub fn run_interleaved<I, F: Future>(
    inputs: impl IntoIterator<Item = I>,
    start: impl FnMut(I) -> F,
    finish: impl FnMut(usize, F::Output),
) {
    let inputs = inputs.into_iter();
    match inputs.size_hint() {
        (_, Some(..=SHORT_WINDOW_LENGTH)) => {
            run_window::<SHORT_WINDOW_LENGTH, _, _>(inputs, start, finish)
        }
        _ => run_window::<WINDOW_LENGTH, _, _>(inputs, start, finish),
    }
}

#[inline(never)]
fn run_window<const N: usize, I, F: Future>(
    inputs: impl Iterator<Item = I>,
    start: impl FnMut(I) -> F,
    mut finish: impl FnMut(usize, F::Output),
) {
    let finish = |index, output| {
        finish(index, output);
        Ok::<_, Infallible>(())
    };
    let Ok(()) = run_to_completion(join_lookups::<N, _, _, _>(inputs, start, finish));
}

/// [`run_interleaved`] as a part of a larger lookup, with at most `N` lookups in progress and no
/// allocation. Ends at the first error of `finish`.
#[inline]
pub async fn join_lookups<const N: usize, I, F: Future, E>(
    inputs: impl IntoIterator<Item = I>,
    mut start: impl FnMut(I) -> F,
    mut finish: impl FnMut(usize, F::Output) -> Result<(), E>,
) -> Result<(), E> {
    const { assert!(N <= u64::BITS as usize) };
    let mut inputs = inputs.into_iter().enumerate();
    let mut slots = ArrayVec::<(usize, F), N>::new();
    for (index, input) in inputs.by_ref().take(N) {
        slots.push((index, start(input)));
    }
    // One bit for each slot whose lookup is in progress.
    let mut running = !u64::MAX.unbounded_shl(slots.len() as u32);
    poll_fn(|context| {
        let mut unpolled = running;
        while unpolled != 0 {
            let slot_index = unpolled.trailing_zeros();
            let (index, lookup) = &mut slots[slot_index as usize];
            // SAFETY: `slots` is part of this pinned future, and a lookup is only dropped in place.
            let mut lookup = unsafe { Pin::new_unchecked(lookup) };
            if let Poll::Ready(output) = lookup.as_mut().poll(context) {
                finish(*index, output)?;
                if let Some((next_index, input)) = inputs.next() {
                    *index = next_index;
                    lookup.set(start(input));
                    continue;
                }
                running ^= 1 << slot_index;
            }
            unpolled ^= 1 << slot_index;
        }
        match running {
            0 => Poll::Ready(Ok(())),
            _ => Poll::Pending,
        }
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Returns the steps in lower case and the ends in upper case. The lookup `e` fails.
    fn trace_lookups<const N: usize>(step_counts: &[usize]) -> String {
        let trace = RefCell::new(String::new());
        let run_steps = async |(name, &step_count): (char, &usize)| {
            for _ in 0..step_count {
                trace.borrow_mut().push(name);
                yield_after_prefetch().await;
            }
            name
        };
        let finish = |index, name: char| {
            assert_eq!(('a'..).nth(index), Some(name));
            trace.borrow_mut().push(name.to_ascii_uppercase());
            if name == 'e' { Err(()) } else { Ok(()) }
        };
        let inputs = ('a'..).zip(step_counts);
        let result = run_to_completion(join_lookups::<N, _, _, _>(inputs, run_steps, finish));
        assert_eq!(result.is_err(), step_counts.len() > 4);
        trace.into_inner()
    }

    #[test]
    fn alternates_steps_and_refills_the_slot_of_a_finished_lookup() {
        assert_eq!(trace_lookups::<64>(&[]), "");
        assert_eq!(trace_lookups::<3>(&[3, 0, 2]), "aBcacaCA");
        assert_eq!(trace_lookups::<2>(&[3, 1, 0, 1]), "abaBCdaDA");
    }

    #[test]
    fn stops_at_the_first_error() {
        assert_eq!(trace_lookups::<2>(&[9, 0, 0, 0, 1, 1]), "aBCDeaE");
    }
}
