//! Bump allocation of records and nodes, which are all freed together.

use std::alloc::{self, Layout};
use std::ptr::NonNull;

use parking_lot::{Mutex, MutexGuard};

const CACHE_LINE_BYTES: usize = 64;
const MIN_CHUNK_BYTES: usize = 1024;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Larger allocations get their own chunk, which bounds the unused end of a shared one.
const MAX_SHARED_ALLOCATION_BYTES: usize = HUGE_PAGE_BYTES / 16;

/// Nodes are kept apart from records, so that a descent touches few pages.
#[derive(Clone, Copy)]
pub(crate) enum Region {
    Nodes,
    Records,
}

/// Owns a memtable's chunks. Only the writer takes the lock, so it is never contended.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Arena(Mutex<ArenaState>);

#[derive(Default)]
struct ArenaState {
    chunks: Vec<Chunk>,
    cursors: [Cursor; 2],
    allocated_bytes: usize,
}

/// The chunk from which a region currently allocates.
#[derive(Default)]
struct Cursor {
    chunk_index: usize,
    chunk_bytes: usize,
    used_bytes: usize,
}

impl Arena {
    pub(crate) fn lock(&self) -> Allocator<'_> {
        Allocator(self.0.lock())
    }
}

/// Allocates memory that stays valid for `'a`.
pub(crate) struct Allocator<'a>(MutexGuard<'a, ArenaState>);

impl Allocator<'_> {
    /// Returns uninitialized memory that fits `layout` and overlaps no other allocation.
    #[inline]
    pub(crate) fn allocate(&mut self, region: Region, layout: Layout) -> NonNull<u8> {
        assert!(layout.size() > 0 && layout.align() <= CACHE_LINE_BYTES);
        let state = &mut *self.0;
        let cursor = &mut state.cursors[region as usize];
        let offset = cursor.used_bytes.next_multiple_of(layout.align());
        if offset + layout.size() > cursor.chunk_bytes {
            return state.allocate_in_new_chunk(region, layout.size());
        }
        cursor.used_bytes = offset + layout.size();
        // SAFETY: `offset` is below the chunk's size, as checked above.
        unsafe { state.chunks[cursor.chunk_index].start.add(offset) }
    }

    pub(crate) fn get_allocated_bytes(&self) -> usize {
        self.0.allocated_bytes
    }
}

impl ArenaState {
    #[cold]
    fn allocate_in_new_chunk(&mut self, region: Region, size_bytes: usize) -> NonNull<u8> {
        let mut chunk_bytes = size_bytes;
        if size_bytes <= MAX_SHARED_ALLOCATION_BYTES {
            let cursor = &mut self.cursors[region as usize];
            chunk_bytes = (cursor.chunk_bytes * 2)
                .clamp(MIN_CHUNK_BYTES, HUGE_PAGE_BYTES)
                .max(size_bytes.next_power_of_two());
            *cursor = Cursor {
                chunk_index: self.chunks.len(),
                chunk_bytes,
                used_bytes: size_bytes,
            };
        }
        let chunk = Chunk::new(chunk_bytes);
        let start = chunk.start;
        self.chunks.push(chunk);
        self.allocated_bytes += chunk_bytes;
        start
    }
}

/// An uninitialized heap allocation, aligned to at least a cache line.
struct Chunk {
    start: NonNull<u8>,
    layout: Layout,
}

// SAFETY: a chunk owns its allocation, which any thread may free.
unsafe impl Send for Chunk {}

impl Chunk {
    fn new(size_bytes: usize) -> Self {
        let is_huge_page = size_bytes == HUGE_PAGE_BYTES;
        let alignment = if is_huge_page {
            HUGE_PAGE_BYTES
        } else {
            CACHE_LINE_BYTES
        };
        let layout = Layout::from_size_align(size_bytes, alignment).expect("size fits in isize");
        // SAFETY: `Allocator::allocate` rejects a size of zero.
        let start = NonNull::new(unsafe { alloc::alloc(layout) })
            .unwrap_or_else(|| alloc::handle_alloc_error(layout));
        #[cfg(all(target_os = "linux", not(miri)))]
        if is_huge_page {
            use rustix::mm::{Advice, madvise};
            // SAFETY: the range is this allocation, and the advice does not change its contents.
            // A kernel without transparent huge pages returns an error, which costs only speed.
            let _ = unsafe { madvise(start.as_ptr().cast(), size_bytes, Advice::LinuxHugepage) };
        }
        Self { start, layout }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        // SAFETY: `start` was allocated with `layout`.
        unsafe { alloc::dealloc(self.start.as_ptr(), self.layout) }
    }
}

/// Starts loading `line_count` cache lines from `start`, which need not be valid memory.
#[inline]
pub(crate) fn prefetch_lines<T>(start: *const T, line_count: usize) {
    for line_index in 0..line_count {
        let address = start
            .cast::<i8>()
            .wrapping_add(line_index * CACHE_LINE_BYTES);
        cfg_select! {
            target_arch = "x86_64" => {
                use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
                // SAFETY: SSE is part of x86-64, and a prefetch never faults.
                unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
            }
            _ => { let _ = address; }
        }
    }
}
