//! Applies each fault at every position of a small log with sector checksums, and counts the verdicts.

use waybill_vfs::BLOCK_SIZE_BYTES;

use crate::sector_checksums::{SECTOR_BYTES, recover_length, seal_group};

const GROUP_BYTES: usize = BLOCK_SIZE_BYTES;
const LOG_BYTES: usize = 4 * GROUP_BYTES;
const LAST_GROUP_OFFSET: usize = LOG_BYTES - GROUP_BYTES;
const SECTOR_COUNT: usize = LOG_BYTES / SECTOR_BYTES;

struct Fault {
    name: &'static str,
    /// A power loss affects only the last group, before it is acknowledged, and must not halt.
    /// Any other fault damages a log that is acknowledged in full, and must halt.
    is_power_loss: bool,
    case_count: usize,
    apply: fn(&mut Vec<u8>, usize),
}

const FAULTS: [Fault; 7] = [
    Fault {
        name: "Power loss: any subset of the last group's sectors is missing",
        is_power_loss: true,
        case_count: 1 << (GROUP_BYTES / SECTOR_BYTES),
        apply: |log, mask| {
            let sectors = log[LAST_GROUP_OFFSET..].chunks_mut(SECTOR_BYTES);
            for (index, sector) in sectors.enumerate() {
                if mask >> index & 1 == 1 {
                    sector.fill(0);
                }
            }
        },
    },
    Fault {
        name: "Power loss: the last write ends at any byte",
        is_power_loss: true,
        case_count: GROUP_BYTES,
        apply: |log, length| log[LAST_GROUP_OFFSET + length..].fill(0),
    },
    Fault {
        name: "One bit is flipped",
        is_power_loss: false,
        case_count: LOG_BYTES * 8,
        apply: |log, bit_index| log[bit_index / 8] ^= 1 << (bit_index % 8),
    },
    Fault {
        name: "One sector is zeroed",
        is_power_loss: false,
        case_count: SECTOR_COUNT,
        apply: |log, index| log[index * SECTOR_BYTES..][..SECTOR_BYTES].fill(0),
    },
    Fault {
        name: "The write of one group is lost",
        is_power_loss: false,
        case_count: LOG_BYTES / GROUP_BYTES,
        apply: |log, index| log[index * GROUP_BYTES..][..GROUP_BYTES].fill(0),
    },
    Fault {
        name: "The log is zeroed from any sector on",
        is_power_loss: false,
        case_count: SECTOR_COUNT,
        apply: |log, index| log[index * SECTOR_BYTES..].fill(0),
    },
    Fault {
        name: "The log is truncated at any sector",
        is_power_loss: false,
        case_count: SECTOR_COUNT,
        apply: |log, index| log.truncate(index * SECTOR_BYTES),
    },
];

pub fn print_outcomes() {
    let mut intact_log = vec![1; LOG_BYTES];
    for (index, group) in intact_log.chunks_mut(GROUP_BYTES).enumerate() {
        seal_group(group, (index * GROUP_BYTES) as u64);
    }
    assert_eq!(recover_length(&intact_log), Some(LOG_BYTES));
    println!("| Fault | Cases | Loses acknowledged commits silently | Halts without need |");
    println!("|---|--:|--:|--:|");
    for fault in FAULTS {
        let acknowledged_length = match fault.is_power_loss {
            true => LAST_GROUP_OFFSET,
            false => LOG_BYTES,
        };
        let (mut loss_count, mut halt_count) = (0, 0);
        for case_index in 0..fault.case_count {
            let mut log = intact_log.clone();
            (fault.apply)(&mut log, case_index);
            match recover_length(&log) {
                Some(length) => loss_count += usize::from(length < acknowledged_length),
                None => halt_count += usize::from(fault.is_power_loss),
            }
        }
        let (name, case_count) = (fault.name, fault.case_count);
        println!("| {name} | {case_count} | {loss_count} | {halt_count} |");
    }
}
