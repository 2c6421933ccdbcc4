//! Excerpts: blocks that hold only one key's entry, or all of a file's entries with one prefix.
//!
//! Hot rows are scattered, so an excerpt holds one in a tenth of the memory of its block. A hit
//! also skips the index. Files never change, so an excerpt is never invalidated.

use std::ops::Range;

use bytes::Bytes;

use crate::HashedKey;
use crate::block::{Block, BlockBuilder};
use crate::extent::HEADER_BYTES;
use crate::extent_cache::ExtentKey;
use crate::reader::ExtentReader;

/// Longer excerpts save too little over their block.
const MAX_EXCERPT_BYTES: usize = 2048;

/// What an excerpt is complete for.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Key(&'a HashedKey<'a>),
    Prefix(&'a HashedKey<'a>),
}

pub fn get_mode() -> u8 {
    static MODE: std::sync::LazyLock<u8> = std::sync::LazyLock::new(|| {
        std::env::var("WAYBILL_EXCERPTS").map_or(0, |value| value.parse().unwrap_or(0))
    });
    *MODE
}

impl ExtentReader {
    fn get_excerpt_key(&self, subject: Subject<'_>) -> ExtentKey {
        let hash = match subject {
            Subject::Key(key) => key.get_hash() as u32 & !1,
            Subject::Prefix(prefix) => prefix.get_hash() as u32 | 1,
        };
        (self.descriptor.file_id, hash)
    }

    pub fn prefetch_excerpt(&self, subject: Subject<'_>) {
        if get_mode() > 0 {
            (self.descriptor.cache.excerpts).prefetch(self.get_excerpt_key(subject));
        }
    }

    pub fn find_excerpt(&self, subject: Subject<'_>) -> Option<Bytes> {
        if get_mode() == 0 {
            return None;
        }
        let bytes = (self.descriptor.cache.excerpts).get(self.get_excerpt_key(subject))?;
        let first_key = Block::new(&bytes).get_entry_header(0).get_entry(&bytes).0;
        let is_match = match subject {
            Subject::Key(key) => first_key == key.get_bytes(),
            Subject::Prefix(prefix) => first_key.starts_with(prefix.get_bytes()),
        };
        is_match.then_some(bytes)
    }

    /// Caches the entries of `subject`, if `bytes` is known to be the only block that has any.
    pub fn add_excerpt(&self, subject: Subject<'_>, bytes: &[u8]) {
        let cache = &self.descriptor.cache;
        let key = self.get_excerpt_key(subject);
        if get_mode() == 0 || (get_mode() == 2 && !cache.excerpts.admit(key)) {
            return;
        }
        let block = Block::new(bytes);
        let Some(indexes) = find_entries(block, bytes, subject) else {
            return;
        };
        let mut builder = BlockBuilder::default();
        for index in indexes {
            let (key, version, value) = block.get_entry_header(index).get_entry(bytes);
            if builder.get_length() + key.len() + value.map_or(0, <[u8]>::len) > MAX_EXCERPT_BYTES {
                return;
            }
            builder.add(key, version, value);
        }
        let mut excerpt = Vec::with_capacity(builder.get_length());
        excerpt.extend([0; HEADER_BYTES]);
        builder.drain_into(&mut excerpt);
        cache.excerpts.insert(key, excerpt.into());
    }
}

fn find_entries(block: Block<'_>, bytes: &[u8], subject: Subject<'_>) -> Option<Range<usize>> {
    let (Subject::Key(key) | Subject::Prefix(key)) = subject;
    let start = block.count_keys_below(key.get_bytes(), false);
    if let Subject::Key(_) = subject {
        return Some(start..start + 1);
    }
    let get_key = |index| block.get_entry_header(index).get_entry(bytes).0;
    let end = (start..block.get_entry_count())
        .find(|&index| !get_key(index).starts_with(key.get_bytes()))?;
    (start > 0 && end > start).then_some(start..end)
}
