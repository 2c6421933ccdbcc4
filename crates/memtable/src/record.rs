//! Immutable entries in the arena, linked from a key's newest to its oldest.
//!
//! ```text
//! | Links (absent in a key's first record) | Header | key | value |
//!                                          ^ Record
//! ```
//!
//! A key's record number `n` links to number `n - 1` and to the previous multiple of [`SKIP_STRIDE`].
//! Such a multiple links to `n & (n - 1)` instead, as in a Fenwick tree. So most appends read only
//! the previous record, and finding any sequence number follows O(log² n) links.

use std::alloc::Layout;
use std::marker::PhantomData;
use std::ptr::NonNull;
use std::slice;

use waybill_entry::EntryValue;
use waybill_prefetch::{defer_prefetch_lines, prefetch_lines};

use crate::arena::{Allocator, Region};
use crate::{Entry, SequenceNumber};

/// The cache lines of a row of typical length.
const TYPICAL_LINE_COUNT: usize = 4;

/// A power of two.
const SKIP_STRIDE: u64 = 8;

struct Header {
    sequence_number: SequenceNumber,
    version: u64,
    value_length: u32,
    key_length: u16,
    kind: EntryValue<()>,
    has_links: bool,
}

#[derive(Clone, Copy)]
struct Links<'a> {
    previous: Record<'a>,
    skip: Record<'a>,
    number: u64,
}

/// A reference to an initialized record in an arena that outlives `'a`.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a>(NonNull<Header>, PhantomData<&'a Header>);

// SAFETY: a record is a shared reference to immutable bytes.
unsafe impl Send for Record<'_> {}
// SAFETY: as for `Send`.
unsafe impl Sync for Record<'_> {}

impl<'a> Record<'a> {
    /// Copies `entry` into the arena. `previous` is the newest record with the same key.
    pub(crate) fn create(
        allocator: &mut Allocator<'a>,
        entry: &Entry,
        previous: Option<Self>,
    ) -> Self {
        let (key, value) = (entry.key, entry.value.into_bytes().unwrap_or_default());
        let links = previous.map(Self::create_successor_links);
        let header = Header {
            sequence_number: entry.sequence_number,
            version: entry.version,
            value_length: value.len().try_into().expect("value length fits in u32"),
            key_length: key.len().try_into().expect("key length fits in u16"),
            kind: entry.value.map(|_| ()),
            has_links: links.is_some(),
        };
        let links_bytes = links.map_or(0, |_| size_of::<Links>());
        let size_bytes = links_bytes + size_of::<Header>() + key.len() + value.len();
        let layout = Layout::from_size_align(size_bytes, align_of::<Header>());
        let start = allocator.allocate(Region::Records, layout.expect("size fits in isize"));
        const { assert!(align_of::<Links>() == align_of::<Header>()) };
        // SAFETY: the new allocation is aligned for both structs and as long as the four parts.
        unsafe {
            if let Some(links) = links {
                start.cast().write(links);
            }
            let header_start = start.add(links_bytes).cast::<Header>();
            header_start.write(header);
            let key_start = header_start.add(1).cast::<u8>().as_ptr();
            key_start.copy_from_nonoverlapping(key.as_ptr(), key.len());
            key_start
                .add(key.len())
                .copy_from_nonoverlapping(value.as_ptr(), value.len());
            Self(header_start, PhantomData)
        }
    }

    fn create_successor_links(self) -> Links<'a> {
        let number = self.get_links().map_or(0, |links| links.number) + 1;
        let link_count = match number % SKIP_STRIDE {
            1 => 0,
            // The first link leads to the previous multiple, and each further one clears a bit of it.
            0 => 1 + (number / SKIP_STRIDE).trailing_zeros(),
            _ => 1,
        };
        let skip = (0..link_count).fold(self, |record, _| {
            record.get_links().expect("only number 0 has no links").skip
        });
        Links {
            previous: self,
            skip,
            number,
        }
    }

    pub(crate) fn into_pointer(self) -> *mut () {
        self.0.as_ptr().cast()
    }

    /// # Safety
    ///
    /// `pointer` came from [`Record::into_pointer`], the record's creation happened before this
    /// call, and its arena outlives `'a`.
    #[inline]
    pub(crate) unsafe fn from_pointer(pointer: *mut ()) -> Self {
        // SAFETY: `into_pointer` never returns null.
        Self(
            unsafe { NonNull::new_unchecked(pointer.cast()) },
            PhantomData,
        )
    }

    #[inline]
    fn get_header(self) -> &'a Header {
        // SAFETY: the header is initialized and immutable for `'a`.
        unsafe { self.0.as_ref() }
    }

    #[inline]
    fn get_links(self) -> Option<Links<'a>> {
        // SAFETY: `create` wrote the links directly before a header with `has_links`.
        let read_links = || unsafe { self.0.cast::<Links>().sub(1).read() };
        self.get_header().has_links.then(read_links)
    }

    #[inline]
    fn get_key_and_value(self) -> (&'a [u8], &'a [u8]) {
        let header = self.get_header();
        let key_length = usize::from(header.key_length);
        let length = key_length + header.value_length as usize;
        // SAFETY: `create` wrote `length` bytes directly after the header.
        unsafe { slice::from_raw_parts(self.0.add(1).cast().as_ptr(), length) }.split_at(key_length)
    }

    #[inline]
    pub(crate) fn get_key(self) -> &'a [u8] {
        self.get_key_and_value().0
    }

    /// Returns the first entry with `sequence_number <= max_sequence_number` among this record and its predecessors.
    #[inline]
    pub(crate) fn find_entry(mut self, max_sequence_number: SequenceNumber) -> Option<Entry<'a>> {
        let is_hidden = |record: Self| record.get_header().sequence_number > max_sequence_number;
        while is_hidden(self) {
            let Links { previous, skip, .. } = self.get_links()?;
            self = if is_hidden(previous) && is_hidden(skip) {
                skip
            } else {
                previous
            };
        }
        let header = self.get_header();
        let (key, value) = self.get_key_and_value();
        Some(Entry {
            key,
            version: header.version,
            value: header.kind.map(|()| value),
            sequence_number: header.sequence_number,
        })
    }

    /// Prefetches the header and a key of typical length.
    #[inline]
    pub(crate) fn prefetch(self) {
        prefetch_lines(self.0.as_ptr(), 2);
    }

    /// Prefetches a whole row of typical length.
    #[inline]
    pub(crate) fn prefetch_with_value(self) {
        prefetch_lines(self.0.as_ptr(), TYPICAL_LINE_COUNT);
    }

    /// Defers [`Self::prefetch`].
    #[inline]
    pub(crate) fn defer_key_prefetch(self) {
        defer_prefetch_lines(self.0.as_ptr(), 2);
    }

    /// Defers the prefetch of what the creation of a successor reads: the links, the key and, if
    /// `needs_value`, a value of typical length.
    #[inline]
    pub(crate) fn defer_predecessor_prefetch(self, needs_value: bool) {
        let start = self.0.as_ptr().cast::<Links>().wrapping_sub(1);
        defer_prefetch_lines(
            start,
            if needs_value {
                TYPICAL_LINE_COUNT + 1
            } else {
                3
            },
        );
    }

    #[inline]
    pub(crate) fn defer_prefetch(self) {
        defer_prefetch_lines(self.0.as_ptr(), TYPICAL_LINE_COUNT);
    }
}
