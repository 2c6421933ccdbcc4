//! A reference-counted header and byte string in one slot of the [heap](super::heap).

use std::ptr::NonNull;
use std::slice;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};

use super::heap::{SLOT_ALIGNMENT, allocate_slot, free_slot, get_slot_bytes};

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
            write_parts(start.add(1).cast(), parts);
        }
        Self(start)
    }

    /// Replaces the header, and the bytes from `offset` on with `parts`. Clones keep the old contents.
    #[inline]
    pub fn replace_end(&mut self, header: H, offset: usize, [first, second]: [&[u8]; 2]) {
        let kept_bytes = &self.get_bytes()[..offset];
        let length = offset + first.len() + second.len();
        if get_slot_bytes(size_of::<Prefix<H>>() + length) != get_slot_bytes(self.get_total_bytes())
            || self.get_prefix().reference_count.load(Acquire) > 1
        {
            *self = Self::new(header, &[kept_bytes, first, second]);
            return;
        }
        // SAFETY: only `self` refers to the slot, whose size also is that for `length`.
        unsafe {
            let prefix = self.0.as_mut();
            (prefix.header, prefix.length) = (header, length as u32);
            write_parts(self.0.add(1).cast().add(offset), &[first, second]);
        }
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
        // SAFETY: these bytes are initialized, and they change only through `&mut self`.
        unsafe { slice::from_raw_parts(self.0.add(1).cast().as_ptr(), length) }
    }

    #[inline]
    fn get_prefix(&self) -> &Prefix<H> {
        // SAFETY: the slot stays allocated while a clone exists.
        unsafe { self.0.as_ref() }
    }
}

/// # Safety
///
/// `target` must have room for all `parts`, and overlap none of them.
#[inline]
unsafe fn write_parts(mut target: NonNull<u8>, parts: &[&[u8]]) {
    for part in parts {
        // SAFETY: guaranteed by the caller.
        unsafe {
            (target.as_ptr()).copy_from_nonoverlapping(part.as_ptr(), part.len());
            target = target.add(part.len());
        }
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
            // SAFETY: this was the last reference to the slot, whose size is that for `total_bytes`.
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
    fn slot_is_reused_only_without_clones_and_for_its_size() {
        let _guard = crate::row_cache::heap::TEST_LOCK.lock();
        let mut slot = SharedSlot::new(7_u64, &[b"ab", b"", b"c"]);
        let clone = slot.clone();
        slot.replace_end(8, 1, [b"x", b"y"]);
        assert_eq!((*clone.get_header(), clone.get_bytes()), (7, &b"abc"[..]));
        let start = slot.get_start();
        slot.replace_end(9, 2, [b"z", b"12"]);
        assert_eq!(slot.get_start(), start);
        assert_eq!((*slot.get_header(), slot.get_bytes()), (9, &b"axz12"[..]));
        slot.replace_end(9, 1, [&[b'w'; 99], b""]);
        assert_ne!(slot.get_start(), start);
        assert_eq!(slot.get_bytes().len(), 100);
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
