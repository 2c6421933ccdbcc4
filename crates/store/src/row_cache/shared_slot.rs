//! A reference-counted header and byte string in one slot of the [heap](super::heap).

use std::ptr::NonNull;
use std::slice;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use super::heap::{SLOT_ALIGNMENT, allocate_slot, free_slot};

/// `length` bytes follow it.
struct Prefix<H> {
    reference_count: AtomicU32,
    length: u32,
    header: H,
}

/// Like an `Arc<(H, [u8])>` with a thin pointer.
pub struct SharedSlot<H>(NonNull<Prefix<H>>);

// SAFETY: as for `Arc`, all clones read the header, and any of them may drop it.
unsafe impl<H: Send + Sync> Send for SharedSlot<H> {}
// SAFETY: as above.
unsafe impl<H: Send + Sync> Sync for SharedSlot<H> {}

impl<H> SharedSlot<H> {
    /// The bytes are the concatenation of `parts`.
    pub fn new(header: H, parts: &[&[u8]]) -> Self {
        const { assert!(align_of::<Prefix<H>>() <= SLOT_ALIGNMENT) };
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let start = allocate_slot(size_of::<Prefix<H>>() + length).cast();
        let prefix = Prefix {
            reference_count: AtomicU32::new(1),
            length: length as u32,
            header,
        };
        // SAFETY: the new slot is aligned, and has room for the prefix and all parts.
        unsafe {
            start.write(prefix);
            let mut target = start.add(1).cast::<u8>().as_ptr();
            for part in parts {
                target.copy_from_nonoverlapping(part.as_ptr(), part.len());
                target = target.add(part.len());
            }
        }
        Self(start)
    }

    /// Returns the start of the slot without reading it.
    #[inline]
    pub fn get_start(&self) -> NonNull<u8> {
        self.0.cast()
    }

    /// Returns the length of the allocation.
    #[inline]
    pub fn get_total_bytes(&self) -> usize {
        size_of::<Prefix<H>>() + self.get_bytes().len()
    }

    #[inline]
    pub fn get_header(&self) -> &H {
        &self.get_prefix().header
    }

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        let length = self.get_prefix().length as usize;
        // SAFETY: `new` has initialized these bytes, and they change only through `&mut self`.
        unsafe { slice::from_raw_parts(self.0.add(1).cast().as_ptr(), length) }
    }

    /// Returns the header and the bytes if there is no clone.
    #[inline]
    pub fn get_mut(&mut self) -> Option<(&mut H, &mut [u8])> {
        let length = self.get_bytes().len();
        let is_unique = self.get_prefix().reference_count.load(Acquire) == 1;
        // SAFETY: only `self` refers to the slot, and the two parts are disjoint.
        is_unique.then(|| unsafe {
            let bytes = slice::from_raw_parts_mut(self.0.add(1).cast().as_ptr(), length);
            (&mut self.0.as_mut().header, bytes)
        })
    }

    #[inline]
    fn get_prefix(&self) -> &Prefix<H> {
        // SAFETY: the slot stays allocated while a clone exists.
        unsafe { self.0.as_ref() }
    }
}

impl<H> Clone for SharedSlot<H> {
    /// Only running queries and prefetched commits hold clones, so the count cannot overflow.
    #[inline]
    fn clone(&self) -> Self {
        self.get_prefix().reference_count.fetch_add(1, Relaxed);
        Self(self.0)
    }
}

impl<H> Drop for SharedSlot<H> {
    #[inline]
    fn drop(&mut self) {
        if self.get_prefix().reference_count.fetch_sub(1, AcqRel) == 1 {
            let total_bytes = self.get_total_bytes();
            // SAFETY: this was the last reference to the slot, which `new` allocated with that length.
            unsafe {
                self.0.drop_in_place();
                free_slot(self.get_start(), total_bytes);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use waybill_memtable::PooledPage;

    use super::super::heap::Evacuation;
    use super::*;

    fn create_bytes(index: usize) -> Vec<u8> {
        vec![index as u8; index % 3000]
    }

    #[test]
    fn slot_is_mutable_only_without_clones() {
        let mut slot = SharedSlot::new(7_u64, &[b"ab", b"", b"c"]);
        let clone = slot.clone();
        assert!(slot.get_mut().is_none());
        drop(clone);
        slot.get_mut().unwrap().1[0] = b'x';
        assert_eq!((*slot.get_header(), slot.get_bytes()), (7, &b"xbc"[..]));
    }

    #[test]
    fn evacuations_pack_scattered_slots_into_few_pages() {
        let _guard = crate::row_cache::heap::TEST_LOCK.lock();
        let create_slot = |index| SharedSlot::new(index, &[&create_bytes(index)]);
        let count_pages = |slots: &[SharedSlot<usize>]| {
            let starts = slots.iter().map(|slot| slot.get_start().addr().get());
            BTreeSet::from_iter(starts.map(|start| start / PooledPage::SIZE_BYTES)).len()
        };
        let mut slots = Vec::from_iter((0..60_000).map(create_slot));
        slots.retain(|slot| slot.get_header() % 7 == 0);
        let initial_page_count = count_pages(&slots);
        while let Some(evacuation) = Evacuation::begin(0) {
            for slot in &mut slots {
                if evacuation.contains_slot(slot.get_start()) {
                    *slot = SharedSlot::new(*slot.get_header(), &[slot.get_bytes()]);
                }
            }
        }
        assert!(count_pages(&slots) <= initial_page_count / 7 + 3);
        slots.extend((60_000..120_000).map(create_slot));
        for slot in slots {
            assert_eq!(slot.get_bytes(), create_bytes(*slot.get_header()));
        }
    }
}
