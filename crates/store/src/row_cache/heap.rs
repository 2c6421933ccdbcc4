//! The allocator of the entries, which all caches of the process share.
//!
//! It takes its pages from the pool of the memtables, so memory moves between the two without page
//! faults. A freed slot is reused only for its own size. A general allocator could not return such
//! slots to the kernel, but entries can move: an [`Evacuation`] empties the sparsest pages.

use std::mem;
use std::ptr::NonNull;
use std::sync::LazyLock;

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, MutexGuard};
use waybill_memtable::PooledPage;

pub const SLOT_ALIGNMENT: usize = 8;
/// Wastes 1% of a slot on average.
const SIZES_PER_POWER_OF_TWO: usize = 32;
/// Pages are evacuated once this fraction of them is free. In the worst case, recovering one byte
/// copies that many.
const FREE_BYTES_DIVISOR: usize = 16;

static HEAP: LazyLock<Mutex<Heap>> = LazyLock::new(Mutex::default);
static EVACUATION_LOCK: Mutex<()> = Mutex::new(());
/// Serializes the tests that count or evacuate the pages of the process's heap.
#[cfg(test)]
pub static TEST_LOCK: Mutex<()> = Mutex::new(());

/// The address of a page, divided by its size.
type PageNumber = usize;

struct Page {
    memory: PooledPage,
    allocated_bytes: usize,
    /// Such a page has no slot in the free lists, and is released with its last allocation.
    is_evacuated: bool,
}

struct FreeSlot(NonNull<u8>);

// SAFETY: nothing else refers to a free slot, and any thread may use it.
unsafe impl Send for FreeSlot {}

#[derive(Default)]
struct Heap {
    pages: HashMap<PageNumber, Page>,
    /// By slot size.
    free_lists: HashMap<usize, Vec<FreeSlot>>,
    /// The page from which new slots are cut, and the length of its unused end.
    open_page: PageNumber,
    open_bytes: usize,
    allocated_bytes: usize,
}

/// Returns the memory that an allocation of `length` bytes takes.
#[inline]
pub fn get_slot_bytes(length: usize) -> usize {
    let step = length.next_power_of_two() / (2 * SIZES_PER_POWER_OF_TWO);
    let mask = step.max(SLOT_ALIGNMENT) - 1;
    (length + mask) & !mask
}

/// Returns `length` uninitialized bytes that are aligned to [`SLOT_ALIGNMENT`].
pub fn allocate_slot(length: usize) -> NonNull<u8> {
    assert!((1..=PooledPage::SIZE_BYTES).contains(&length));
    let slot_bytes = get_slot_bytes(length);
    let mut heap = HEAP.lock();
    let start = match heap.free_lists.get_mut(&slot_bytes).and_then(Vec::pop) {
        Some(slot) => slot.0,
        None => heap.create_slot(slot_bytes),
    };
    heap.allocated_bytes += slot_bytes;
    heap.get_page(get_page_number(start)).allocated_bytes += slot_bytes;
    start
}

/// # Safety
///
/// [`allocate_slot`] has returned `start` for `length`, and the slot is not used again.
pub unsafe fn free_slot(start: NonNull<u8>, length: usize) {
    let (slot_bytes, page_number) = (get_slot_bytes(length), get_page_number(start));
    let mut heap = HEAP.lock();
    heap.allocated_bytes -= slot_bytes;
    let page = heap.get_page(page_number);
    page.allocated_bytes -= slot_bytes;
    if !page.is_evacuated {
        (heap.free_lists.entry(slot_bytes).or_default()).push(FreeSlot(start));
    } else if page.allocated_bytes == 0 {
        heap.pages.remove(&page_number);
    }
}

#[inline]
fn get_page_number(address: NonNull<u8>) -> PageNumber {
    address.addr().get() / PooledPage::SIZE_BYTES
}

impl Heap {
    fn get_page(&mut self, number: PageNumber) -> &mut Page {
        (self.pages.get_mut(&number)).expect("a page outlives its slots")
    }

    fn create_slot(&mut self, slot_bytes: usize) -> NonNull<u8> {
        if self.open_bytes < slot_bytes {
            let page = Page {
                memory: PooledPage::allocate(),
                allocated_bytes: 0,
                is_evacuated: false,
            };
            self.open_page = get_page_number(page.memory.get_start());
            self.open_bytes = PooledPage::SIZE_BYTES;
            self.pages.insert(self.open_page, page);
        }
        let offset = PooledPage::SIZE_BYTES - self.open_bytes;
        self.open_bytes -= slot_bytes;
        // SAFETY: `offset` is within the page.
        unsafe { self.get_page(self.open_page).memory.get_start().add(offset) }
    }
}

/// The pages that return to the pool once their entries have been copied and dropped.
pub struct Evacuation {
    page_numbers: HashSet<PageNumber>,
    /// Another evacuation could release a page while this one holds its free slots.
    _lock: MutexGuard<'static, ()>,
}

impl Evacuation {
    /// Chooses as many of the sparsest pages as the free slots would fill, unless those are few or
    /// take less than `min_free_bytes`.
    pub fn begin(min_free_bytes: usize) -> Option<Self> {
        let lock = EVACUATION_LOCK.lock();
        let mut heap = HEAP.lock();
        let total_bytes = heap.pages.len() * PooledPage::SIZE_BYTES;
        let free_bytes = total_bytes - heap.allocated_bytes - heap.open_bytes;
        if free_bytes
            < (total_bytes / FREE_BYTES_DIVISOR)
                .max(PooledPage::SIZE_BYTES)
                .max(min_free_bytes)
        {
            return None;
        }
        let open_page = heap.open_page;
        let mut pages = Vec::from_iter(heap.pages.iter_mut());
        pages.retain(|(number, _)| **number != open_page);
        let last_index = free_bytes / PooledPage::SIZE_BYTES - 1;
        if last_index < pages.len() {
            pages.select_nth_unstable_by_key(last_index, |(_, page)| page.allocated_bytes);
        }
        let mut page_numbers = HashSet::default();
        for (&number, page) in pages.into_iter().take(last_index + 1) {
            page.is_evacuated = true;
            page_numbers.insert(number);
        }
        (heap.pages).retain(|_, page| !page.is_evacuated || page.allocated_bytes > 0);
        // The lists can be long, so they are filtered without the lock.
        let mut free_lists = mem::take(&mut heap.free_lists);
        MutexGuard::unlocked(&mut heap, || {
            for slots in free_lists.values_mut() {
                slots.retain(|slot| !page_numbers.contains(&get_page_number(slot.0)));
                slots.shrink_to(2 * slots.len());
            }
        });
        for (slot_bytes, slots) in mem::replace(&mut heap.free_lists, free_lists) {
            heap.free_lists.entry(slot_bytes).or_default().extend(slots);
        }
        Some(Self {
            page_numbers,
            _lock: lock,
        })
    }

    #[inline]
    pub fn contains_slot(&self, start: NonNull<u8>) -> bool {
        self.page_numbers.contains(&get_page_number(start))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::row_cache::set_table::SetTable;
    use crate::row_cache::shared_slot::SharedSlot;

    #[test]
    fn free_slots_beyond_the_capacity_are_released_by_an_empty_cache() {
        const CAPACITY_BYTES: usize = 16 << 20;
        let _guard = TEST_LOCK.lock();
        let (table, value) = (SetTable::new(0), vec![0; 1 << 19]);
        drop([(); 48].map(|()| SharedSlot::new((), &[&value])));
        table.set_capacity(CAPACITY_BYTES as u64);
        let heap_bytes = HEAP.lock().pages.len() * PooledPage::SIZE_BYTES;
        assert!(heap_bytes <= CAPACITY_BYTES, "heap_bytes={heap_bytes}");
    }
}
