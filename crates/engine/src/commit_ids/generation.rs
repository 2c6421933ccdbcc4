//! The index of the ids in one range of LSNs, and its stored form.
//!
//! ```text
//! key:     first LSN: u64 | part: u8 | segment index: u32, all big-endian
//! version: the last LSN
//! ```
//!
//! The rows are written in key order, over many commits. The summary is the last, so the rows of a
//! generation without one are ignored. A row that is missing after that has expired, unless a
//! [repair](super::repair) has marked the generation. The mark follows the summary, and so hides it.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use waybill_prefetch::issue_deferred_prefetches;
use waybill_store::{IoMode, ReadError, Row, ScanOptions};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use super::filter::{Filter, FilterBuilder, FilterLayout};
use super::index::{
    IDS_PER_SEGMENT, Locators, MAX_LSN_OFFSET, Probe, SEGMENT_TAG_BYTES, Slots, Tags,
};
use super::record::{IdRecord, find_record};
use super::{GENERATION_TABLE, IdKey};
use crate::{STORE_DIRECTORY_NAME, View};

pub type RowKey = [u8; 13];

#[derive(Clone, Copy)]
enum Part {
    Locators,
    Tags,
    /// One row, whose key has the segment count and whose value is the id count.
    Summary,
    /// One empty row, if other rows are lost.
    Mark,
}

pub fn encode_mark_key(first_lsn: Lsn) -> RowKey {
    encode_key(first_lsn, Part::Mark, 0)
}

fn encode_key(first_lsn: Lsn, part: Part, segment_index: usize) -> RowKey {
    let mut key = [part as u8; _];
    key[..8].copy_from_slice(&first_lsn.to_be_bytes());
    key[9..].copy_from_slice(&(segment_index as u32).to_be_bytes());
    key
}

/// Returns the first LSN and the segment index.
fn decode_key(key: &[u8]) -> Option<(Lsn, usize)> {
    let first_lsn = Lsn::from_be_bytes(*key.first_chunk()?);
    Some((first_lsn, u32::from_be_bytes(*key.last_chunk()?) as usize))
}

#[derive(Clone)]
pub struct Generation {
    pub first_lsn: Lsn,
    /// `Lsn::MAX` while the generation takes inserts.
    pub last_lsn: Lsn,
    /// The views from this LSN on have its rows. `Lsn::MAX` until all are written.
    pub stored_lsn: Lsn,
    /// 0 while the generation takes inserts.
    pub id_count: u64,
    segment_count: usize,
    /// The parts that are in memory.
    pub tags: Option<Arc<Tags>>,
    pub locators: Option<Arc<Locators>>,
    /// Replaces the tags once the generation is stored.
    pub filter: Option<Arc<Filter>>,
    /// Whether its parts must stay in memory.
    pub has_lost_rows: bool,
    /// Why its records are not indexed, if they are not. Each lookup then fails.
    pub damage: Option<Arc<StorageError>>,
}

impl Generation {
    /// Returns a generation that takes inserts into `slots`.
    pub fn new(first_lsn: Lsn, slots: Slots) -> Self {
        Self {
            first_lsn,
            last_lsn: Lsn::MAX,
            stored_lsn: Lsn::MAX,
            id_count: 0,
            segment_count: slots.get_segment_count(),
            tags: Some(slots.tags),
            locators: Some(slots.locators),
            filter: None,
            has_lost_rows: false,
            damage: None,
        }
    }

    /// Stands for the records in a range of LSNs, which `damage` has kept from being indexed.
    pub fn without_index(first_lsn: Lsn, last_lsn: Lsn, damage: StorageError) -> Self {
        Self {
            last_lsn,
            tags: None,
            locators: None,
            damage: Some(Arc::new(damage)),
            ..Self::new(first_lsn, Slots::new(1))
        }
    }

    /// Returns the complete generations of `view`, oldest first, with no part in memory.
    /// Also returns whether a damaged file hides older ones. `directory` names the store in errors.
    pub fn list_stored(view: &View, directory: &Path) -> Result<(Vec<Self>, bool), StorageError> {
        let (mut generations, mut upper_key) = (Vec::new(), None::<RowKey>);
        loop {
            let (mut first_lsn, mut is_valid) = (None, true);
            let visit_last_row = |key: &[u8], last_lsn, value: &[u8]| {
                first_lsn = decode_key(key).map(|(first_lsn, _)| first_lsn);
                let generation = Self::decode_summary(key, last_lsn, value);
                is_valid = key.len() == size_of::<RowKey>()
                    && (generation.as_ref()).is_none_or(|summary| summary.segment_count > 0);
                generations.extend(generation);
                ControlFlow::Break(())
            };
            let scan = ScanOptions {
                upper: upper_key.as_ref().map(|key| &key[..]),
                is_reverse: true,
                ..ScanOptions::ALL
            };
            let result = view.scan(GENERATION_TABLE, scan, IoMode::Blocking, visit_last_row);
            let is_damaged = match result.map_err(ReadError::into_storage_error) {
                Err(error) if error.is_corruption() => true,
                result => result.map(|()| false)?,
            };
            if !is_valid {
                let reason = "the index of commit ids has a key of an invalid length, \
                              or a segment count of 0";
                return Err(StorageError::corrupt(directory, 0, reason));
            }
            let Some(first_lsn) = first_lsn else {
                generations.reverse();
                return Ok((generations, is_damaged));
            };
            upper_key = Some(encode_key(first_lsn, Part::Locators, 0));
        }
    }

    fn decode_summary(key: &[u8], last_lsn: Lsn, value: &[u8]) -> Option<Self> {
        let (first_lsn, segment_count) = decode_key(key)?;
        (key == encode_key(first_lsn, Part::Summary, segment_count)).then_some(Self {
            first_lsn,
            last_lsn,
            stored_lsn: 0,
            id_count: u64::from_le_bytes(*value.as_array()?),
            segment_count,
            tags: None,
            locators: None,
            filter: None,
            has_lost_rows: false,
            damage: None,
        })
    }

    pub fn get_tag_bytes(&self) -> u64 {
        (self.segment_count * SEGMENT_TAG_BYTES) as u64
    }

    pub fn get_filter_bytes(&self) -> u64 {
        FilterLayout::new(self.segment_count, self.id_count).get_size_bytes()
    }

    /// Returns whether lookups depend on the rows of the generation.
    pub fn is_stored(&self) -> bool {
        self.locators.is_none() && self.damage.is_none()
    }

    /// Returns the memory of the tags or the filter.
    pub fn get_resident_bytes(&self) -> u64 {
        let tag_bytes = self.tags.as_ref().map_or(0, |_| self.get_tag_bytes());
        tag_bytes + (self.filter.as_ref()).map_or(0, |filter| filter.get_size_bytes())
    }

    pub fn read_tags(&self, view: &View) -> Result<Tags, StorageError> {
        let mut tags = Tags::new(self.segment_count);
        self.scan_segments(view, Part::Tags, |index, segment| {
            tags.decode_segment(index, segment);
        })?;
        Ok(tags)
    }

    /// Builds the filter from `tags` and the stored locators.
    pub fn build_filter(&self, tags: &Tags, view: &View) -> Result<Filter, StorageError> {
        let mut builder = FilterBuilder::new(FilterLayout::new(self.segment_count, self.id_count));
        self.scan_segments(view, Part::Locators, |index, locators| {
            builder.add_segment(index, tags.iter_signatures(index, locators));
        })?;
        Ok(builder.finish())
    }

    /// Calls `visit` with the index and the row of each stored segment of `part`, in ascending order.
    fn scan_segments<const LENGTH: usize>(
        &self,
        view: &View,
        part: Part,
        mut visit: impl FnMut(usize, &[u8; LENGTH]),
    ) -> Result<(), StorageError> {
        let [lower, upper] =
            [0, self.segment_count].map(|index| encode_key(self.first_lsn, part, index));
        view.scan_sequentially(GENERATION_TABLE, &lower, Some(&upper), |key, _, value| {
            if key.len() == size_of::<RowKey>()
                && let Some(((_, segment_index), segment)) = decode_key(key).zip(value.as_array())
            {
                visit(segment_index, segment);
            }
        })
    }

    #[inline]
    pub fn prefetch_id(&self, key: &IdKey) {
        let probe = Probe::new(key, self.first_lsn, self.segment_count);
        if let Some(filter) = &self.filter {
            filter.prefetch(probe.segment_index, probe.get_signature());
        } else if let Some(tags) = &self.tags {
            tags.prefetch(&probe);
        }
    }

    /// Returns the last record of `key`. `view` must have the parts that are not in memory.
    #[inline]
    pub fn find_id(
        &self,
        view: &View,
        key: &IdKey,
        mode: IoMode,
    ) -> Result<Option<IdRecord>, ReadError> {
        let probe = Probe::new(key, self.first_lsn, self.segment_count);
        if let Some(filter) = &self.filter
            && !filter.may_contain(probe.segment_index, probe.get_signature())
        {
            return Ok(None);
        }
        let slot_indexes = match &self.tags {
            Some(tags) => tags.find_slots(&probe),
            None => (self.read_segment(view, Part::Tags, &probe, mode)?)
                .and_then(|row| Some(probe.find_stored_slots(row.get_value().as_array()?)))
                .unwrap_or_default(),
        };
        let mut last_record = None;
        // Slots fill in probe order, so a repeated id has its last record in the last slot.
        for slot_index in slot_indexes {
            if let Some(first_lsn) = self.locate_row(view, &probe, slot_index, mode)? {
                last_record = find_record(view, first_lsn, key, mode)?.or(last_record);
            }
        }
        Ok(last_record)
    }

    /// Returns the first LSN of the row of records that a slot refers to, if the slot matches `probe`.
    #[cold]
    fn locate_row(
        &self,
        view: &View,
        probe: &Probe,
        slot_index: usize,
        mode: IoMode,
    ) -> Result<Option<Lsn>, ReadError> {
        let locator = match &self.locators {
            Some(locators) => Some(locators.get_locator(probe.segment_index, slot_index)),
            None => (self.read_segment(view, Part::Locators, probe, mode)?).and_then(|row| {
                let segment = row.get_value().as_array()?;
                Some(Locators::get_stored_locator(segment, slot_index))
            }),
        };
        let lsn_offset = locator.and_then(|locator| probe.decode_locator(locator));
        Ok(lsn_offset.map(|offset| self.first_lsn + offset))
    }

    fn read_segment<'a>(
        &self,
        view: &'a View,
        part: Part,
        probe: &Probe,
        mode: IoMode,
    ) -> Result<Option<Row<'a>>, ReadError> {
        if let Some(error) = &self.damage {
            return Err(StorageError::clone(error).into());
        }
        let key = encode_key(self.first_lsn, part, probe.segment_index);
        let row = view.get(GENERATION_TABLE, &key, mode)?;
        // Only a reader that has begun before the repair still uses a marked generation.
        if row.is_none()
            && (view.get(GENERATION_TABLE, &encode_mark_key(self.first_lsn), mode)?).is_some()
        {
            let (path, reason) = (
                Path::new(STORE_DIRECTORY_NAME),
                "the index of commit ids is being repaired",
            );
            return Err(StorageError::corrupt(path, 0, reason).into());
        }
        Ok(row)
    }
}

/// A generation as its writer sees it.
pub struct GenerationBuilder {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    pub id_count: u64,
    pub slots: Slots,
    encoded_row_count: usize,
}

impl GenerationBuilder {
    pub fn new(first_lsn: Lsn, slots: Slots) -> Self {
        Self {
            first_lsn,
            last_lsn: first_lsn,
            id_count: 0,
            slots,
            encoded_row_count: 0,
        }
    }

    /// Returns the fraction of its capacity that is used.
    pub fn get_load(&self) -> f64 {
        self.id_count as f64 / (self.slots.get_segment_count() * IDS_PER_SEGMENT) as f64
    }

    /// Indexes the records of one row. Returns `false` if they need a new generation; some may then
    /// have a slot in both.
    pub fn insert_row(&mut self, records: &[IdRecord]) -> bool {
        let lsn_offset = records[0].lsn - self.first_lsn;
        if self.get_load() >= 1.0 || lsn_offset > MAX_LSN_OFFSET {
            return false;
        }
        let segment_count = self.slots.get_segment_count();
        let probes =
            (records.iter()).map(|record| Probe::new(&record.key, self.first_lsn, segment_count));
        probes.clone().for_each(|probe| self.slots.prefetch(&probe));
        issue_deferred_prefetches();
        if !{ probes }.all(|probe| self.slots.insert(&probe, lsn_offset)) {
            return false;
        }
        self.last_lsn = records[records.len() - 1].lsn;
        self.id_count += records.len() as u64;
        true
    }

    pub fn is_encoded(&self) -> bool {
        self.encoded_row_count > 2 * self.slots.get_segment_count()
    }

    /// Appends the value of the next row to `output`, and returns its key. No insert may follow.
    pub fn encode_next_row(&mut self, output: &mut Vec<u8>) -> RowKey {
        let (row_index, segment_count) = (self.encoded_row_count, self.slots.get_segment_count());
        self.encoded_row_count += 1;
        let segment_index = row_index % segment_count;
        match row_index / segment_count {
            0 => {
                self.slots.locators.encode_segment(segment_index, output);
                encode_key(self.first_lsn, Part::Locators, segment_index)
            }
            1 => {
                self.slots.tags.encode_segment(segment_index, output);
                encode_key(self.first_lsn, Part::Tags, segment_index)
            }
            _ => {
                output.extend(self.id_count.to_le_bytes());
                encode_key(self.first_lsn, Part::Summary, segment_count)
            }
        }
    }
}
