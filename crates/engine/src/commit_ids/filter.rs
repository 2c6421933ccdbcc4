//! The form in which a stored generation stays in memory: a homogeneous ribbon filter.
//!
//! Each id is a linear equation over GF(2) in 64 consecutive **columns**. A **plane** has one bit per
//! column, and is a random solution of all equations. So an id of the generation satisfies every
//! plane, and any other id satisfies each with a probability of 1/2. Construction cannot fail: too
//! many ids in a range of columns only raise its false matches.
//!
//! An equation follows from the segment, the tag and the check bits of an id, so the stored rows
//! suffice to build the filter. See `journal/commit-id-filters.md`.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_prefetch::defer_prefetch;
use xxhash_rust::xxh3::xxh3_64;

use super::index::{SLOTS_PER_SEGMENT, Signature};
use super::words::Words;

/// A **block** has one word of each plane.
const COLUMNS_PER_BLOCK: usize = u64::BITS as usize;
/// These planes of a block fill one cache line. Only 1 lookup in 256 reads the others.
const FIRST_PLANE_COUNT: usize = 8;
const SECOND_PLANE_COUNT: usize = 3;
const PLANE_COUNT: usize = FIRST_PLANE_COUNT + SECOND_PLANE_COUNT;
const PLANES_PER_BRANCH: usize = 4;
/// With fewer columns, the equations of the ids imply those of many other ids.
const COLUMNS_PER_100_IDS: u64 = 110;
/// Each **shard** of this many segments is solved by itself, within the CPU cache.
const SEGMENTS_PER_SHARD: usize = 64;

/// The dimensions of a filter.
#[derive(Clone, Copy)]
pub struct FilterLayout {
    segment_count: usize,
    columns_per_segment: usize,
}

struct Equation {
    first_column: usize,
    /// Bit 0 is set, and belongs to `first_column`.
    coefficients: u64,
}

impl FilterLayout {
    /// `id_count` affects only the size and the false matches.
    pub fn new(segment_count: usize, id_count: u64) -> Self {
        let ids_per_segment = (id_count / segment_count as u64).min(SLOTS_PER_SEGMENT as u64);
        Self {
            segment_count,
            columns_per_segment: (ids_per_segment * COLUMNS_PER_100_IDS / 100) as usize + 1,
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        (self.get_block_count() * PLANE_COUNT * size_of::<u64>()) as u64
    }

    /// The last equation of a shard reaches into one more block.
    #[inline]
    fn get_blocks_per_shard(&self) -> usize {
        let segment_count = self.segment_count.min(SEGMENTS_PER_SHARD);
        (segment_count * self.columns_per_segment).div_ceil(COLUMNS_PER_BLOCK) + 1
    }

    fn get_block_count(&self) -> usize {
        self.segment_count.div_ceil(SEGMENTS_PER_SHARD) * self.get_blocks_per_shard()
    }

    /// Returns the equation of an id within its shard.
    #[inline]
    fn create_equation(&self, segment_index: usize, signature: Signature) -> Equation {
        let position =
            (segment_index % SEGMENTS_PER_SHARD) << Signature::BITS | signature.0 as usize;
        Equation {
            first_column: (position * self.columns_per_segment) >> Signature::BITS,
            coefficients: xxh3_64(&(position as u32).to_le_bytes()) | 1,
        }
    }

    /// Returns the index of the block in which `equation` begins.
    #[inline]
    fn get_block_index(&self, segment_index: usize, equation: &Equation) -> usize {
        segment_index / SEGMENTS_PER_SHARD * self.get_blocks_per_shard()
            + equation.first_column / COLUMNS_PER_BLOCK
    }
}

pub struct Filter {
    layout: FilterLayout,
    /// The first planes of all blocks, and then their second planes.
    words: Words,
    first_word_count: usize,
}

impl Filter {
    pub fn get_size_bytes(&self) -> u64 {
        self.layout.get_size_bytes()
    }

    /// Defers the prefetch for a later [`Self::may_contain`].
    #[inline]
    pub fn prefetch(&self, segment_index: usize, signature: Signature) {
        let equation = self.layout.create_equation(segment_index, signature);
        let block_index = self.layout.get_block_index(segment_index, &equation);
        defer_prefetch(&self.get_planes().0[block_index..][..2]);
    }

    #[inline]
    pub fn may_contain(&self, segment_index: usize, signature: Signature) -> bool {
        let equation = self.layout.create_equation(segment_index, signature);
        let block_index = self.layout.get_block_index(segment_index, &equation);
        let (first_planes, second_planes) = self.get_planes();
        equation.is_satisfied_by(&first_planes[block_index..])
            && equation.is_satisfied_by(&second_planes[block_index..])
    }

    #[inline]
    fn get_planes(
        &self,
    ) -> (
        &[[AtomicU64; FIRST_PLANE_COUNT]],
        &[[AtomicU64; SECOND_PLANE_COUNT]],
    ) {
        let (first, second) = self.words.split_at(self.first_word_count);
        (first.as_chunks().0, second.as_chunks().0)
    }
}

impl Equation {
    /// The equation begins in the first of `blocks`.
    #[inline]
    fn is_satisfied_by<const COUNT: usize>(&self, blocks: &[[AtomicU64; COUNT]]) -> bool {
        let masks = u128::from(self.coefficients) << (self.first_column % COLUMNS_PER_BLOCK);
        let (low_mask, high_mask) = (masks as u64, (masks >> u64::BITS) as u64);
        let get_sum = |index: usize| {
            let [low, high] = [0, 1].map(|block| blocks[block][index].load(Relaxed));
            get_parity((low & low_mask) ^ (high & high_mask))
        };
        // A branch after each plane would be mispredicted half of the time.
        (0..COUNT).step_by(PLANES_PER_BRANCH).all(|start| {
            let mut sums = 0;
            for index in start..COUNT.min(start + PLANES_PER_BRANCH) {
                sums |= get_sum(index);
            }
            sums == 0
        })
    }
}

#[inline]
fn get_parity(word: u64) -> u64 {
    u64::from(word.count_ones() % 2)
}

/// Takes the segments in ascending order.
pub struct FilterBuilder {
    filter: Filter,
    shard_index: usize,
    /// For each column of that shard, the coefficients of the equation that begins there, or 0.
    echelon_rows: Vec<u64>,
}

impl FilterBuilder {
    pub fn new(layout: FilterLayout) -> Self {
        Self {
            filter: Filter {
                layout,
                words: Words::new(layout.get_block_count() * PLANE_COUNT),
                first_word_count: layout.get_block_count() * FIRST_PLANE_COUNT,
            },
            shard_index: 0,
            echelon_rows: vec![0; layout.get_blocks_per_shard() * COLUMNS_PER_BLOCK],
        }
    }

    pub fn add_segment(&mut self, segment_index: usize, ids: impl Iterator<Item = Signature>) {
        self.solve_shards_before(segment_index / SEGMENTS_PER_SHARD);
        for signature in ids {
            let equation = (self.filter.layout).create_equation(segment_index, signature);
            let (mut column, mut coefficients) = (equation.first_column, equation.coefficients);
            while self.echelon_rows[column] != 0 {
                coefficients ^= self.echelon_rows[column];
                if coefficients == 0 {
                    break;
                }
                column += coefficients.trailing_zeros() as usize;
                coefficients >>= coefficients.trailing_zeros();
            }
            self.echelon_rows[column] |= coefficients;
        }
    }

    pub fn finish(mut self) -> Filter {
        self.solve_shards_before((self.filter.layout.segment_count).div_ceil(SEGMENTS_PER_SHARD));
        self.filter
    }

    fn solve_shards_before(&mut self, end_shard_index: usize) {
        while self.shard_index < end_shard_index {
            self.solve_shard();
            self.echelon_rows.fill(0);
            self.shard_index += 1;
        }
    }

    /// Substitutes backwards. A column in which no equation begins gets pseudorandom bits.
    fn solve_shard(&self) {
        let (first_planes, second_planes) = self.filter.get_planes();
        let blocks = self.echelon_rows.as_chunks::<COLUMNS_PER_BLOCK>().0;
        let first_block_index = self.shard_index * blocks.len();
        // The bits of each plane from the current column on.
        let mut planes = [0_u64; PLANE_COUNT];
        for (block_index, rows) in blocks.iter().enumerate().rev() {
            for (index, &coefficients) in rows.iter().enumerate().rev() {
                let free_bits = match coefficients {
                    0 => xxh3_64(&(block_index * COLUMNS_PER_BLOCK + index).to_le_bytes()),
                    _ => 0,
                };
                for (plane_index, plane) in planes.iter_mut().enumerate() {
                    *plane <<= 1;
                    *plane |= get_parity(*plane & coefficients) | (free_bits >> plane_index & 1);
                }
            }
            let block_index = first_block_index + block_index;
            let words = (first_planes[block_index].iter()).chain(&second_planes[block_index]);
            for (word, plane) in words.zip(planes) {
                word.store(plane, Relaxed);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commit_ids::get_id_key;
    use crate::commit_ids::index::{IDS_PER_SEGMENT, Probe};

    /// Checks that the filter has all its ids. Returns its share of false matches, and its bits per id.
    fn measure_filter(segment_count: usize, id_count: usize, declared_count: u64) -> (f64, f64) {
        let create_probe =
            |index: usize| Probe::new(&get_id_key(&index.to_le_bytes(), 0), 1, segment_count);
        let mut segments = vec![Vec::new(); segment_count];
        for probe in (0..id_count).map(create_probe) {
            segments[probe.segment_index].push(probe.get_signature());
        }
        let mut builder = FilterBuilder::new(FilterLayout::new(segment_count, declared_count));
        for (index, ids) in segments.into_iter().enumerate() {
            if !ids.is_empty() {
                builder.add_segment(index, ids.into_iter());
            }
        }
        let filter = builder.finish();
        let is_match =
            |probe: &Probe| filter.may_contain(probe.segment_index, probe.get_signature());
        assert!(
            (0..id_count)
                .map(create_probe)
                .all(|probe| is_match(&probe))
        );
        let other_probes = (id_count..id_count + 500_000).map(create_probe);
        (
            other_probes.filter(is_match).count() as f64 / 500_000.0,
            filter.get_size_bytes() as f64 * 8.0 / id_count as f64,
        )
    }

    #[test]
    fn full_generation_takes_12_bits_per_id_and_rarely_matches_another() {
        let id_count = 1024 * IDS_PER_SEGMENT;
        let (match_share, bits_per_id) = measure_filter(1024, id_count, id_count as u64);
        assert!(match_share < 0.0008, "match_share={match_share}");
        assert!(bits_per_id < 12.2, "bits_per_id={bits_per_id}");
    }

    #[test]
    fn filter_has_each_id_whatever_its_declared_count() {
        for (segment_count, id_count) in [(1, 1), (1, 480), (65, 20_000), (300, 3)] {
            for declared_count in [0, id_count as u64 / 2, u64::MAX] {
                measure_filter(segment_count, id_count, declared_count);
            }
        }
    }
}
