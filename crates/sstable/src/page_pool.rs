//! Holds cached extents of one page in huge pages.
//!
//! A read touches a dozen scattered blocks, and on small pages each costs a TLB miss, which no
//! prefetch hides. The heap has no huge pages, because the first access to one takes milliseconds.
//! So a background step faults them in for this pool, and the heap serves while the pool is empty.
//! The pool never shrinks: it holds the peak of the caches, plus the spare pages.

use std::io;

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

use crate::extent::PAGE_BYTES;

/// The kernel aligns a mapping of this length to a huge page.
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// 16 MiB, or a tenth of a second of admissions to an empty cache.
const SPARE_PAGE_COUNT: usize = 4096;

type Page = &'static mut [u8];

/// `None` until the first extent is cached.
static SPARE_PAGES: Mutex<Option<Vec<Page>>> = Mutex::new(None);

struct PooledPage(Page);

impl AsRef<[u8]> for PooledPage {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl Drop for PooledPage {
    fn drop(&mut self) {
        let page = std::mem::take(&mut self.0);
        SPARE_PAGES.lock().get_or_insert_default().push(page);
    }
}

/// Returns the contents of `bytes`, in a page of the pool if they fit one and there is one.
pub(crate) fn move_to_pool(bytes: Bytes) -> Bytes {
    let take_page = || SPARE_PAGES.lock().get_or_insert_default().pop();
    match (bytes.len() == PAGE_BYTES).then(take_page).flatten() {
        Some(page) => {
            page.copy_from_slice(&bytes);
            Bytes::from_owner(PooledPage(page))
        }
        None => bytes,
    }
}

/// Returns whether [`prepare_cache_pages`] has work.
pub fn lacks_cache_pages() -> bool {
    let spare_pages = SPARE_PAGES.lock();
    (spare_pages.as_ref()).is_some_and(|pages| pages.len() < SPARE_PAGE_COUNT)
}

/// Background step that keeps huge pages ready for the block caches of this process. Reads work
/// without it, only slower.
pub fn prepare_cache_pages() -> io::Result<()> {
    while lacks_cache_pages() {
        let mut mapping = MmapMut::map_anon(HUGE_PAGE_BYTES)?;
        // A kernel without transparent huge pages returns an error, which costs only speed.
        let _ = mapping.advise(Advice::HugePage);
        mapping
            .iter_mut()
            .step_by(PAGE_BYTES)
            .for_each(|byte| *byte = 1);
        let pages = Box::leak(Box::new(mapping)).chunks_exact_mut(PAGE_BYTES);
        SPARE_PAGES.lock().get_or_insert_default().extend(pages);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_contents_and_reuses_a_page_only_after_its_last_reference() {
        let create_page = |value: u8| move_to_pool(vec![value; PAGE_BYTES].into());
        assert_eq!(create_page(1), vec![1; PAGE_BYTES]);
        assert!(lacks_cache_pages());
        prepare_cache_pages().unwrap();
        assert!(!lacks_cache_pages());

        let first = create_page(2).clone();
        let (address, second) = (first.as_ptr(), create_page(3));
        assert_eq!(
            [&first, &second],
            [&vec![2; PAGE_BYTES], &vec![3; PAGE_BYTES]]
        );
        drop(first);
        assert_eq!(create_page(4).as_ptr(), address);
        assert_eq!(
            move_to_pool(vec![5; 2 * PAGE_BYTES].into()).len(),
            2 * PAGE_BYTES
        );
    }
}
