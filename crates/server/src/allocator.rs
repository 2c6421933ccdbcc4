//! Lets each I/O thread reuse the blocks that it has freed last.
//!
//! A request allocates about ten short-lived buffers. mimalloc hands out all free blocks of a page
//! before it reuses one, so those buffers are rarely in the CPU cache, and each that leaves its page
//! empty takes a slow path. `journal/read-costs.md` has the measurements.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).index + 1;
/// A thread keeps at most [`MAX_BLOCK_BYTES`] and this many blocks of a class: 400 kB in all.
const MAX_CLASS_BLOCK_COUNT: usize = 32;

/// The sizes are those of mimalloc, so rounding up to them costs no memory: multiples of
/// [`ALIGNMENT`], and at most four per power of two.
#[derive(Clone, Copy, Debug, PartialEq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

impl SizeClass {
    #[inline(always)]
    const fn from_size(size_bytes: usize) -> Self {
        let last_offset = size_bytes - 1;
        let step_bits = (last_offset | (4 * ALIGNMENT)).ilog2() - 2;
        let step_index = last_offset >> step_bits;
        Self {
            index: 4 * (step_bits - ALIGNMENT.ilog2()) as usize + step_index,
            size_bytes: (step_index + 1) << step_bits,
        }
    }

    /// Returns `None` if blocks with `layout` are not cached.
    #[inline(always)]
    fn from_layout(layout: Layout) -> Option<Self> {
        ((1..=MAX_BLOCK_BYTES).contains(&layout.size()) && layout.align() <= ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline(always)]
    fn get_layout(self) -> Layout {
        // SAFETY: `ALIGNMENT` is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.size_bytes, ALIGNMENT) }
    }
}

/// The free blocks of one class. Each begins with the address of the next one, or null.
struct FreeList {
    first_block: Cell<*mut u8>,
    /// How many more blocks the list accepts.
    vacancy_count: Cell<usize>,
}

thread_local! {
    /// Has no destructor, so its use never allocates or fails.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const {
            FreeList {
                first_block: Cell::new(ptr::null_mut()),
                vacancy_count: Cell::new(0),
            }
        }; CLASS_COUNT]
    };
}

/// Makes the calling thread cache blocks. Call it once, and only on a thread that runs for the rest of
/// the process, because nothing frees them.
pub(crate) fn enable_block_reuse() {
    let mut size_bytes = 1;
    while size_bytes <= MAX_BLOCK_BYTES {
        let class = SizeClass::from_size(size_bytes);
        let count = (MAX_BLOCK_BYTES / class.size_bytes).min(MAX_CLASS_BLOCK_COUNT);
        FREE_LISTS.with(|lists| lists[class.index].vacancy_count.set(count));
        size_bytes = class.size_bytes + 1;
    }
}

/// A global allocator that serves the small blocks of I/O threads from a cache per thread.
pub struct ReusingAllocator<A>(A);

impl<A> ReusingAllocator<A> {
    /// Creates an allocator that gets its blocks from `source`.
    ///
    /// # Safety
    ///
    /// All instances share the caches, so a process must have only one.
    pub const unsafe fn new(source: A) -> Self {
        Self(source)
    }
}

// SAFETY: every block of a class has the layout of that class in the source, on all threads, and is
// either in use or in one free list.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ReusingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: guaranteed by the caller.
            return unsafe { self.0.alloc(layout) };
        };
        FREE_LISTS.with(|lists| {
            let list = &lists[class.index];
            let block = list.first_block.get();
            if block.is_null() {
                // SAFETY: no class has the size 0.
                return unsafe { self.0.alloc(class.get_layout()) };
            }
            // SAFETY: `dealloc` has written this address.
            list.first_block
                .set(unsafe { block.cast::<*mut u8>().read() });
            list.vacancy_count.update(|count| count + 1);
            block
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = SizeClass::from_layout(layout).map_or(layout, SizeClass::get_layout);
        // SAFETY: the size is not 0, as the caller guarantees.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = SizeClass::from_layout(layout) else {
            // SAFETY: guaranteed by the caller.
            return unsafe { self.0.dealloc(block, layout) };
        };
        FREE_LISTS.with(|lists| {
            let list = &lists[class.index];
            let Some(vacancy_count) = list.vacancy_count.get().checked_sub(1) else {
                // SAFETY: the source has allocated `block` with this layout.
                return unsafe { self.0.dealloc(block, class.get_layout()) };
            };
            list.vacancy_count.set(vacancy_count);
            let next_block = list.first_block.replace(block);
            // SAFETY: `block` is unused, and has at least the size and the alignment `ALIGNMENT`.
            unsafe { block.cast::<*mut u8>().write(next_block) };
        });
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that this layout is valid.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match [layout, new_layout].map(SizeClass::from_layout) {
            // SAFETY: guaranteed by the caller.
            [None, None] => unsafe { self.0.realloc(block, layout, new_size) },
            [class, new_class] if class == new_class => block,
            // SAFETY: both blocks have the copied length, and `block` has `layout`.
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::HashMap;
    use std::slice;

    use parking_lot::Mutex;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Checks that each block is freed once, with the layout of its allocation.
    #[derive(Default)]
    struct CheckedSource(Mutex<HashMap<usize, Layout>>);

    // SAFETY: forwards to `System`.
    unsafe impl GlobalAlloc for CheckedSource {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: guaranteed by the caller.
            let block = unsafe { System.alloc(layout) };
            self.0.lock().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.lock().remove(&block.addr()), Some(layout));
            // SAFETY: checked above.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn classes_are_consecutive_and_hold_their_sizes() {
        let mut previous = SizeClass::from_size(1);
        assert_eq!((previous.index, previous.size_bytes), (0, ALIGNMENT));
        for size_bytes in 2..=MAX_BLOCK_BYTES {
            let class = SizeClass::from_size(size_bytes);
            if size_bytes <= previous.size_bytes {
                assert_eq!(class, previous);
            } else {
                assert_eq!(class.index, previous.index + 1);
                let step_bytes = class.size_bytes - previous.size_bytes;
                assert!(step_bytes.is_multiple_of(ALIGNMENT));
                assert!((1..=ALIGNMENT.max(size_bytes / 4)).contains(&step_bytes));
            }
            previous = class;
        }
        assert_eq!(previous.size_bytes, MAX_BLOCK_BYTES);
    }

    /// Runs random operations on the calling thread, and frees all its blocks.
    fn run_random_operations(allocator: &ReusingAllocator<CheckedSource>) {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut blocks: Vec<(*mut u8, Layout, u8)> = Vec::new();
        for step in 0..20_000 {
            let max_size = 1 << rng.random_range(0..16);
            let (size, byte) = (rng.random_range(1..=max_size), step as u8);
            let new_layout = Layout::from_size_align(size, 1 << rng.random_range(0..6)).unwrap();
            let index = rng.random_range(0..2000);
            let old = (index < blocks.len()).then(|| blocks.swap_remove(index));
            // SAFETY: each block is used with its layout until it is freed, and is read only where it
            // was written.
            unsafe {
                let has_byte = |block, length, byte| {
                    (slice::from_raw_parts(block, length).iter()).all(|&other| other == byte)
                };
                let (block, layout) = match old {
                    Some((block, layout, old_byte)) if step % 2 == 0 => {
                        let block = allocator.realloc(block, layout, size);
                        assert!(has_byte(block, size.min(layout.size()), old_byte));
                        (
                            block,
                            Layout::from_size_align(size, layout.align()).unwrap(),
                        )
                    }
                    Some((block, layout, old_byte)) => {
                        assert!(has_byte(block, layout.size(), old_byte));
                        allocator.dealloc(block, layout);
                        continue;
                    }
                    None if step % 4 == 0 => {
                        let block = allocator.alloc_zeroed(new_layout);
                        assert!(has_byte(block, size, 0));
                        (block, new_layout)
                    }
                    None => (allocator.alloc(new_layout), new_layout),
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                assert!(allocator.0.0.lock()[&block.addr()].size() >= size);
                block.write_bytes(byte, size);
                blocks.push((block, layout, byte));
            }
        }
        for (block, layout, _) in blocks {
            // SAFETY: the block has this layout, and is not used again.
            unsafe { allocator.dealloc(block, layout) };
        }
    }

    #[test]
    fn only_an_enabled_thread_keeps_blocks_and_it_reuses_the_last_one() {
        let check_allocator = || {
            // SAFETY: no other instance exists in the tests.
            let allocator = unsafe { ReusingAllocator::new(CheckedSource::default()) };
            let get_allocated_bytes =
                || (allocator.0.0.lock().values().map(Layout::size)).sum::<usize>();
            run_random_operations(&allocator);
            assert_eq!(get_allocated_bytes(), 0);

            enable_block_reuse();
            run_random_operations(&allocator);
            assert!((1..400_000).contains(&get_allocated_bytes()));
            let (first_layout, second_layout) =
                (Layout::new::<[u8; 1000]>(), Layout::new::<[u64; 128]>());
            // SAFETY: the block is freed with its layout.
            unsafe {
                let block = allocator.alloc(first_layout);
                allocator.dealloc(block, first_layout);
                assert_eq!(allocator.alloc(second_layout), block);
            }
        };
        std::thread::spawn(check_allocator).join().unwrap();
    }
}
