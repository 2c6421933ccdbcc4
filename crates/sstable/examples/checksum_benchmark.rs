//! Compares checksum algorithms on one page that is in the CPU cache.

use std::hint::black_box;
use std::time::Instant;

fn report_time(label: &str, compute_checksum: impl Fn(&[u8]) -> u64) {
    let page = vec![7; 4096];
    let start = Instant::now();
    for _ in 0..1_000_000 {
        black_box(compute_checksum(black_box(&page[8..])));
    }
    println!("{label}: {:?}", start.elapsed() / 1_000_000);
}

fn main() {
    for _ in 0..3 {
        report_time("XXH3-64", xxhash_rust::xxh3::xxh3_64);
        report_time("CRC-64/NVME", crc_fast::crc64_nvme);
        report_time("CRC-32C", |bytes| crc_fast::crc32_iscsi(bytes).into());
    }
}
