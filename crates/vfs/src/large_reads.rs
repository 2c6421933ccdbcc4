//! Lets an operation account for the large buffers that the layers below it load for it.

use std::cell::RefCell;

type Observer = Box<dyn FnMut(usize) -> bool>;

thread_local! {
    static OBSERVER: RefCell<Option<Observer>> = const { RefCell::new(None) };
}

/// Calls `operation`, and `observer` with the length of each large read that it announces on this
/// thread. `observer` returns whether there is memory for it, and is dropped after `operation`.
pub fn observe_large_reads<T>(
    observer: impl FnMut(usize) -> bool + 'static,
    operation: impl FnOnce() -> T,
) -> T {
    OBSERVER.set(Some(Box::new(observer)));
    let output = operation();
    OBSERVER.set(None);
    output
}

/// Must be called before a large buffer of `length` bytes is allocated for a read. Returns
/// `false` if the observer of this thread refuses it.
#[must_use]
pub fn announce_large_read(length: usize) -> bool {
    OBSERVER.with_borrow_mut(|observer| observer.iter_mut().all(|observe| observe(length)))
}
