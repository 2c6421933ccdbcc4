//! Bump allocation of records and nodes, which are all freed together.

use std::alloc::Layout;
use std::ptr::NonNull;

use parking_lot::{Mutex, MutexGuard};
use waybill_prefetch::{CACHE_LINE_BYTES, prefetch_lines};

use crate::chunk::{Chunk, HUGE_PAGE_BYTES};

/// The number of threads that can allocate at once.
pub(crate) const LANE_COUNT: usize = 4;
const MIN_CHUNK_BYTES: usize = 1024;
/// Larger allocations get their own chunk, which bounds the unused end of a shared one.
const MAX_SHARED_ALLOCATION_BYTES: usize = HUGE_PAGE_BYTES / 16;
/// Each allocation prefetches as much memory as it takes, this far ahead, for later allocations.
const PREFETCH_DISTANCE_BYTES: usize = 1024;
const MAX_PREFETCH_LINE_COUNT: usize = 6;

/// Nodes are kept apart from records, so that a descent touches few pages.
#[derive(Clone, Copy)]
pub(crate) enum Region {
    Nodes,
    Records,
}

/// Owns a memtable's chunks. Each lane has one user at a time, so its lock is never contended.
#[derive(Default)]
pub(crate) struct Arena([Mutex<Lane>; LANE_COUNT]);

#[derive(Default)]
#[repr(align(64))]
struct Lane {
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
    pub(crate) fn lock_lane(&self, index: usize) -> Allocator<'_> {
        Allocator(self.0[index].lock())
    }
}

/// Allocates memory that stays valid for `'a`.
pub(crate) struct Allocator<'a>(MutexGuard<'a, Lane>);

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
        let start = unsafe { state.chunks[cursor.chunk_index].get_start().add(offset) };
        let line_count = layout
            .size()
            .div_ceil(CACHE_LINE_BYTES)
            .min(MAX_PREFETCH_LINE_COUNT);
        prefetch_lines(
            start.as_ptr().wrapping_add(PREFETCH_DISTANCE_BYTES),
            line_count,
        );
        start
    }

    pub(crate) fn get_allocated_bytes(&self) -> usize {
        self.0.allocated_bytes
    }
}

impl Lane {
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
        let start = chunk.get_start();
        self.chunks.push(chunk);
        self.allocated_bytes += chunk_bytes;
        start
    }
}
