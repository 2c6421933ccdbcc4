//! The blocks of memory that make up an arena.
//!
//! A large memtable consists of huge pages, which avoid most TLB misses of a descent. They are
//! mapped directly, because an allocator that writes to a block before returning it makes the
//! kernel back that block with small pages. They are recycled through a process-wide pool, because
//! a hypervisor may reclaim freed pages, and faulting one in again then takes milliseconds.

use std::alloc::{self, Layout};
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustix::mm::{self, MapFlags, ProtFlags};
use waybill_prefetch::CACHE_LINE_BYTES;

pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Limits the pool to 1 GiB. Recycled pages are used first, but only by memtables and as a
/// [`PooledPage`].
const MAX_SPARE_PAGE_COUNT: usize = 512;
/// Changing a mapping waits for every page fault in it, so address space is mapped in bulk.
const PAGES_PER_MAPPING: usize = 64;
const SMALL_PAGE_BYTES: usize = 4096;

static SPARE_PAGES: Mutex<Vec<HugePage>> = Mutex::new(Vec::new());
/// Mapped, but not resident.
static UNTOUCHED_PAGES: Mutex<Vec<HugePage>> = Mutex::new(Vec::new());
/// The spare pages that have become a [`PooledPage`], and that no prepared page has replaced.
static LENT_PAGE_COUNT: AtomicUsize = AtomicUsize::new(0);
static IS_POOL_USED: AtomicBool = AtomicBool::new(false);

/// Background step that keeps `reserve_bytes` of huge pages resident, so that writers take no page
/// faults while the process grows. Returns true if it prepared one. Inserts work without it.
pub fn prepare_spare_page(reserve_bytes: usize) -> bool {
    let page_count = reserve_bytes / HUGE_PAGE_BYTES;
    let is_needed = IS_POOL_USED.load(Ordering::Relaxed) && SPARE_PAGES.lock().len() < page_count;
    if is_needed {
        decrement_lent_page_count();
        HugePage::prepare_spare();
    }
    is_needed
}

/// Background step that replaces one of the spare pages that a [`PooledPage`] has taken. The memtables'
/// next peak would otherwise have to fault them all in at once.
pub fn replace_lent_page() {
    if decrement_lent_page_count() {
        HugePage::prepare_spare();
    }
}

/// Returns whether [`LENT_PAGE_COUNT`] was above 0.
fn decrement_lent_page_count() -> bool {
    let decrement = |count: usize| count.checked_sub(1);
    (LENT_PAGE_COUNT.fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement)).is_ok()
}

/// Returns the recycled pages to the kernel, except for `reserve_bytes`.
pub fn release_spare_pages(reserve_bytes: usize) {
    LENT_PAGE_COUNT.store(0, Ordering::Relaxed);
    let pop_surplus_page = || {
        let mut spare_pages = SPARE_PAGES.lock();
        (spare_pages.len() > reserve_bytes / HUGE_PAGE_BYTES).then(|| spare_pages.pop())?
    };
    while let Some(page) = pop_surplus_page() {
        page.unmap();
    }
}

/// Returns the resident memory of the pages that nothing uses.
pub fn get_spare_page_bytes() -> usize {
    SPARE_PAGES.lock().len() * HUGE_PAGE_BYTES
}

/// An uninitialized huge page, aligned to its size, that returns to the pool on drop.
pub struct PooledPage(Chunk);

impl PooledPage {
    /// The size of every page.
    pub const SIZE_BYTES: usize = HUGE_PAGE_BYTES;

    /// Takes a resident page if the pool has one.
    pub fn allocate() -> Self {
        LENT_PAGE_COUNT.fetch_add((get_spare_page_bytes() > 0).into(), Ordering::Relaxed);
        Self(Chunk::new(HUGE_PAGE_BYTES))
    }

    /// Returns the address of the first byte.
    pub fn get_start(&self) -> NonNull<u8> {
        self.0.get_start()
    }
}

/// An uninitialized allocation, aligned to at least a cache line.
pub(crate) struct Chunk {
    start: NonNull<u8>,
    layout: Layout,
}

// SAFETY: a chunk owns its allocation, which any thread may free.
unsafe impl Send for Chunk {}

impl Chunk {
    pub(crate) fn new(size_bytes: usize) -> Self {
        assert!(size_bytes > 0);
        let layout =
            Layout::from_size_align(size_bytes, CACHE_LINE_BYTES).expect("size fits in isize");
        let start = if size_bytes == HUGE_PAGE_BYTES {
            IS_POOL_USED.store(true, Ordering::Relaxed);
            let spare_page = SPARE_PAGES.lock().pop();
            spare_page.unwrap_or_else(HugePage::take_untouched).0
        } else {
            // SAFETY: the size is not zero.
            NonNull::new(unsafe { alloc::alloc(layout) })
                .unwrap_or_else(|| alloc::handle_alloc_error(layout))
        };
        Self { start, layout }
    }

    #[inline]
    pub(crate) fn get_start(&self) -> NonNull<u8> {
        self.start
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        if self.layout.size() == HUGE_PAGE_BYTES {
            HugePage(self.start).recycle();
        } else {
            // SAFETY: `start` was allocated with `layout`.
            unsafe { alloc::dealloc(self.start.as_ptr(), self.layout) }
        }
    }
}

/// Owns an aligned mapping of [`HUGE_PAGE_BYTES`] that no arena uses.
struct HugePage(NonNull<u8>);

// SAFETY: any thread may use or unmap the mapping.
unsafe impl Send for HugePage {}

impl HugePage {
    fn prepare_spare() {
        let page = Self::take_untouched();
        for offset in (0..HUGE_PAGE_BYTES).step_by(SMALL_PAGE_BYTES) {
            // SAFETY: the offset is within the page, which nothing else refers to.
            unsafe { page.0.add(offset).write_volatile(0) };
        }
        page.recycle();
    }

    fn take_untouched() -> Self {
        let mut pages = UNTOUCHED_PAGES.lock();
        if pages.is_empty() {
            pages.extend(Self::map_pages());
        }
        pages.pop().expect("a mapping has pages")
    }

    fn map_pages() -> impl Iterator<Item = Self> {
        const LENGTH: usize = PAGES_PER_MAPPING * HUGE_PAGE_BYTES;
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an unused address range.
        let result = unsafe {
            mm::mmap_anonymous(
                ptr::null_mut(),
                LENGTH + HUGE_PAGE_BYTES,
                protection,
                MapFlags::PRIVATE,
            )
        };
        let Some(mapping) = result
            .ok()
            .and_then(|mapping| NonNull::new(mapping.cast::<u8>()))
        else {
            alloc::handle_alloc_error(Layout::new::<[u8; LENGTH]>());
        };
        let offset = mapping.addr().get().wrapping_neg() % HUGE_PAGE_BYTES;
        // SAFETY: `offset < HUGE_PAGE_BYTES`, so all ranges are in the new, unused mapping.
        unsafe {
            let start = mapping.add(offset);
            unmap_range(mapping, offset);
            unmap_range(start.add(LENGTH), HUGE_PAGE_BYTES - offset);
            // A kernel without transparent huge pages returns an error, which costs only speed.
            #[cfg(target_os = "linux")]
            let _ = mm::madvise(start.as_ptr().cast(), LENGTH, mm::Advice::LinuxHugepage);
            (0..PAGES_PER_MAPPING).map(move |index| Self(start.add(index * HUGE_PAGE_BYTES)))
        }
    }

    fn recycle(self) {
        let mut spare_pages = SPARE_PAGES.lock();
        if spare_pages.len() < MAX_SPARE_PAGE_COUNT {
            return spare_pages.push(self);
        }
        drop(spare_pages);
        self.unmap();
    }

    fn unmap(self) {
        // SAFETY: `self` owns the mapping and is consumed.
        unsafe { unmap_range(self.0, HUGE_PAGE_BYTES) }
    }
}

/// # Safety
///
/// The caller owns the page-aligned range and never accesses it again.
unsafe fn unmap_range(start: NonNull<u8>, length: usize) {
    if length > 0 {
        // SAFETY: guaranteed by the caller. This fails only at the kernel's limit on the number of
        // mappings, and the range is then leaked.
        let _ = unsafe { mm::munmap(start.as_ptr().cast(), length) };
    }
}
