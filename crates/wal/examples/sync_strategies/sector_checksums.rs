//! A log format that needs no witness if a disk writes each sector atomically.
//!
//! ```text
//! sector: payload | group_offset: u64 | group_length: u32 | checksum: u32
//! ```
//!
//! A torn group then consists of whole new and whole old sectors, whereas a flipped bit leaves a
//! sector that is neither. The checksum is seeded with the sector's offset. Unwritten space is zero.

use waybill_vfs::BLOCK_SIZE_BYTES;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SECTOR_BYTES: usize = 512;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - 16;
const CHECKSUM_OFFSET: usize = SECTOR_BYTES - 4;

/// Returns the length of a group with `payload_length` bytes, in whole blocks.
pub fn get_encoded_length(payload_length: usize) -> usize {
    let sector_count = payload_length.max(1).div_ceil(PAYLOAD_BYTES);
    (sector_count * SECTOR_BYTES).next_multiple_of(BLOCK_SIZE_BYTES)
}

/// Fills in the trailers of the group that starts at `group_offset` of the log.
pub fn seal_group(group: &mut [u8], group_offset: u64) {
    let group_length = group.len() as u32;
    let offsets = (group_offset..).step_by(SECTOR_BYTES);
    for (sector, offset) in group.chunks_exact_mut(SECTOR_BYTES).zip(offsets) {
        sector[PAYLOAD_BYTES..][..8].copy_from_slice(&group_offset.to_le_bytes());
        sector[PAYLOAD_BYTES + 8..][..4].copy_from_slice(&group_length.to_le_bytes());
        let checksum = compute_checksum(sector, offset);
        sector[CHECKSUM_OFFSET..].copy_from_slice(&checksum);
    }
}

fn compute_checksum(sector: &[u8], offset: u64) -> [u8; 4] {
    (xxh3_64_with_seed(&sector[..CHECKSUM_OFFSET], offset) as u32).to_le_bytes()
}

/// Returns the length of the complete groups at the start of `log`, or `None` to halt.
pub fn recover_length(log: &[u8]) -> Option<usize> {
    let (mut complete_length, mut has_hole) = (0, false);
    for (sector, offset) in (log.chunks_exact(SECTOR_BYTES)).zip((0..).step_by(SECTOR_BYTES)) {
        if sector.iter().all(|&byte| byte == 0) {
            has_hole = true;
            continue;
        }
        let (group_offset, trailer) = sector[PAYLOAD_BYTES..].split_first_chunk()?;
        let (group_length, checksum) = trailer.split_first_chunk()?;
        // A later group proves that the incomplete one was synced.
        if checksum != compute_checksum(sector, offset as u64)
            || u64::from_le_bytes(*group_offset) != complete_length as u64
        {
            return None;
        }
        let group_end = complete_length + u32::from_le_bytes(*group_length) as usize;
        if !has_hole && offset + SECTOR_BYTES == group_end {
            complete_length = group_end;
        }
    }
    Some(complete_length)
}
