//! The global allocator.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;
use waybill_server::ReusingAllocator;

/// `mi_malloc` aligns each block to this, unless the block is smaller.
const NATURAL_ALIGNMENT: usize = 16;

#[global_allocator]
// SAFETY: this is the only instance.
static ALLOCATOR: ReusingAllocator<BlockSource> = unsafe { ReusingAllocator::new(BlockSource) };

/// As [`MiMalloc`], which requests an alignment for every block. Above 1 KiB that takes a slow path,
/// and can select the next size class.
struct BlockSource;

// SAFETY: `alloc` returns aligned blocks of mimalloc, which its other functions accept.
unsafe impl GlobalAlloc for BlockSource {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match has_natural_alignment(layout) {
            // SAFETY: `mi_malloc` accepts any size.
            true => unsafe { libmimalloc_sys::mi_malloc(layout.size()).cast() },
            // SAFETY: guaranteed by the caller.
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match has_natural_alignment(layout) {
            // SAFETY: `mi_zalloc` accepts any size.
            true => unsafe { libmimalloc_sys::mi_zalloc(layout.size()).cast() },
            // SAFETY: guaranteed by the caller.
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: guaranteed by the caller.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: guaranteed by the caller.
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }
}

#[inline]
fn has_natural_alignment(layout: Layout) -> bool {
    layout.align() <= NATURAL_ALIGNMENT.min(layout.size())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_of_every_size_are_aligned() {
        for size in (1..2100).chain((1..100).map(|factor| factor * 1008)) {
            for alignment in [1, 8, 16, 32, 64] {
                let layout = Layout::from_size_align(size, alignment).unwrap();
                // SAFETY: the size is not 0, and each block is freed once.
                unsafe {
                    for block in [BlockSource::alloc, BlockSource::alloc_zeroed]
                        .repeat(2)
                        .iter()
                        .map(|allocate| allocate(&BlockSource, layout))
                        .collect::<Vec<_>>()
                    {
                        assert!(block.addr().is_multiple_of(alignment), "{layout:?}");
                        BlockSource.dealloc(block, layout);
                    }
                }
            }
        }
    }
}
