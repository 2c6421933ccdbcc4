//! One file: its page cache, its bytes on the device, and the unsynced changes between them.
//!
//! Invariant: applying `changes` in order to `durable` yields `cached`, except for the pages that
//! a failed sync discarded.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::contents::{Contents, PAGE_BYTES, Page, split_into_pages};
use crate::{SECTOR_SIZE_BYTES, Survival};

#[derive(Clone)]
struct Change {
    /// The file length after the change.
    length: u64,
    kind: ChangeKind,
}

#[derive(Clone)]
enum ChangeKind {
    /// `pages` are the after-images of the pages that overlap `range`.
    Write { range: Range<u64>, pages: Vec<Page> },
    /// Changes only the length.
    Extend,
    /// Also zeroes the bytes after the length.
    Truncate,
}

#[derive(Clone, Default)]
pub struct FileData {
    cached: Contents,
    durable: Contents,
    changes: VecDeque<Change>,
    /// The number of changes that preceded `changes[0]`.
    synced_change_count: usize,
    /// Whether `cached` may differ from `durable` even without `changes`.
    has_discarded_writes: bool,
    failed_sync_count: usize,
}

impl FileData {
    fn from_durable(durable: Contents) -> Arc<Self> {
        Arc::new(Self {
            cached: durable.clone(),
            durable,
            ..Self::default()
        })
    }

    /// Returns what a reader sees.
    pub fn get_contents(&self) -> &Contents {
        &self.cached
    }

    /// Returns a synced file with the bytes that a reader of this one sees.
    pub fn copy_contents(&self) -> Arc<Self> {
        Self::from_durable(self.cached.clone())
    }

    pub fn write_at(&mut self, mut bytes: &[u8], offset: u64) {
        if bytes.is_empty() {
            return;
        }
        let range = offset..offset + bytes.len() as u64;
        let write_page = |(page_index, page_range): (u64, Range<usize>)| {
            let (head, tail) = bytes.split_at(page_range.len());
            bytes = tail;
            self.cached.update_page(page_index, |page| {
                page.write_at(head, page_range.start);
                page.clone()
            })
        };
        let pages = split_into_pages(range.clone()).map(write_page).collect();
        self.cached.length = self.cached.length.max(range.end);
        self.changes.push_back(Change {
            length: self.cached.length,
            kind: ChangeKind::Write { range, pages },
        });
    }

    pub fn set_length(&mut self, length: u64) {
        let kind = match length.cmp(&self.cached.length) {
            std::cmp::Ordering::Less => ChangeKind::Truncate,
            std::cmp::Ordering::Equal => return,
            std::cmp::Ordering::Greater => ChangeKind::Extend,
        };
        self.cached.set_length(length);
        self.changes.push_back(Change { length, kind });
    }

    /// Returns the number of changes so far, synced or not.
    pub fn get_change_count(&self) -> usize {
        self.synced_change_count + self.changes.len()
    }

    pub fn get_failed_sync_count(&self) -> usize {
        self.failed_sync_count
    }

    /// Makes the first `change_count` changes durable.
    pub fn sync_changes(&mut self, change_count: usize) {
        let unsynced_count = change_count.saturating_sub(self.synced_change_count);
        self.synced_change_count += unsynced_count;
        for Change { length, kind } in self.changes.drain(..unsynced_count) {
            self.durable.length = length;
            match kind {
                ChangeKind::Write { range, pages } => {
                    for ((page_index, _), page) in split_into_pages(range).zip(pages) {
                        self.durable
                            .update_page(page_index, |durable| *durable = page);
                    }
                }
                ChangeKind::Extend => {}
                ChangeKind::Truncate => self.durable.set_length(length),
            }
        }
    }

    /// Marks the pages of the first `change_count` changes clean without writing them, as Linux
    /// does after a write-back error. Their length changes remain unsynced.
    pub fn discard_writes(&mut self, change_count: usize) {
        self.failed_sync_count += 1;
        let unsynced_count = change_count.saturating_sub(self.synced_change_count);
        for change in self.changes.range_mut(..unsynced_count) {
            if matches!(change.kind, ChangeKind::Write { .. }) {
                change.kind = ChangeKind::Extend;
                self.has_discarded_writes = true;
            }
        }
    }

    /// Flips a bit in every version of its page, so that no sync or power loss reverts it.
    pub fn flip_bit(&mut self, bit_index: u64) {
        let page_bits = 8 * PAGE_BYTES as u64;
        let (page_index, page_bit_index) =
            (bit_index / page_bits, (bit_index % page_bits) as usize);
        for contents in [&mut self.cached, &mut self.durable] {
            if bit_index / 8 < contents.length {
                contents.update_page(page_index, |page| page.flip_bit(page_bit_index));
            }
        }
        for change in &mut self.changes {
            if let ChangeKind::Write { range, pages } = &mut change.kind
                && bit_index / 8 < change.length
                && let Some(index) = page_index.checked_sub(range.start / PAGE_BYTES as u64)
                && let Some(page) = pages.get_mut(index as usize)
            {
                page.flip_bit(page_bit_index);
            }
        }
    }

    /// Returns the file as it is after a power loss.
    pub fn simulate_power_loss(
        self: &Arc<Self>,
        survival: Survival,
        random: &mut SmallRng,
    ) -> Arc<Self> {
        if self.changes.is_empty() && !self.has_discarded_writes {
            return self.clone();
        }
        let mut contents = self.durable.clone();
        let sector_probability = survival.choose_probability(random);
        let length_probability = survival.choose_probability(random);
        let is_write = |change: &Change| matches!(change.kind, ChangeKind::Write { .. });
        let torn_index = (self.changes.iter().rposition(is_write))
            .filter(|_| survival == Survival::Subset && random.random_ratio(1, 3));

        for (index, change) in self.changes.iter().enumerate() {
            let is_length_durable = random.random_bool(length_probability);
            if is_length_durable {
                contents.length = change.length;
            }
            match &change.kind {
                ChangeKind::Write { range, pages } if torn_index == Some(index) => {
                    let end = random.random_range(range.clone());
                    copy_sectors(&mut contents, range.start..end, pages, || true);
                    if !is_length_durable && end > range.start {
                        contents.length = contents.length.max(end);
                    }
                }
                ChangeKind::Write { range, pages } => {
                    let survives = || random.random_bool(sector_probability);
                    copy_sectors(&mut contents, align_to_sectors(range), pages, survives);
                }
                ChangeKind::Truncate if is_length_durable => contents.set_length(change.length),
                ChangeKind::Truncate | ChangeKind::Extend => {}
            }
        }
        // Sectors may have survived without the length change that covers them.
        contents.set_length(contents.length);
        Self::from_durable(contents)
    }
}

fn align_to_sectors(range: &Range<u64>) -> Range<u64> {
    let sector_bytes = SECTOR_SIZE_BYTES as u64;
    range.start / sector_bytes * sector_bytes..range.end.next_multiple_of(sector_bytes)
}

/// Copies `range` from `pages` in sector-sized pieces, omitting those that `survives` rejects.
fn copy_sectors(
    contents: &mut Contents,
    range: Range<u64>,
    pages: &[Page],
    mut survives: impl FnMut() -> bool,
) {
    for ((page_index, page_range), page) in split_into_pages(range).zip(pages) {
        let sectors = page.as_bytes()[page_range.clone()].chunks(SECTOR_SIZE_BYTES);
        for (offset, sector) in page_range.step_by(SECTOR_SIZE_BYTES).zip(sectors) {
            if survives() {
                contents.update_page(page_index, |page| page.write_at(sector, offset));
            }
        }
    }
}
