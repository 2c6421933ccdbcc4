//! A manifest with a valid checksum and arbitrary contents is refused as corrupt, or decodes to a
//! checkpoint that can be encoded again and opened without a panic.

#![no_main]

use std::path::Path;

use libfuzzer_sys::fuzz_target;
use waybill_engine::{STORE_DIRECTORY_NAME, compute_digest};
use waybill_fuzz::{DATA_DIRECTORY, create_disk, open_database};
use waybill_store::{Checkpoint, read_checkpoint};
use waybill_vfs::replace_file;
use xxhash_rust::xxh3::xxh3_64;

/// The magic and the format version of a sealed file.
const PREAMBLE_BYTES: usize = 12;

/// Reads `contents` as the rest of a delta of the manifest `base`.
fn read_delta(directory: &Path, base: &[u8], contents: &[u8]) {
    let disk = create_disk();
    let mut bytes = [b"WBMDELTA\x01\0\0\0", &base[base.len() - 8..], contents].concat();
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    replace_file(&disk, &directory.join("manifest.base"), base).unwrap();
    replace_file(&disk, &directory.join("manifest"), &bytes).unwrap();
    if let Err(error) = read_checkpoint(&disk.to_shared(), directory) {
        assert!(error.is_corruption(), "{error}");
    }
}

fuzz_target!(|input: (u8, &[u8])| {
    let (kept_length, contents) = input;
    let (disk, directory) = (
        create_disk(),
        Path::new(DATA_DIRECTORY).join(STORE_DIRECTORY_NAME),
    );
    // Keeping the start of a valid manifest keeps its log positions, which recovery compares.
    let mut bytes = read_checkpoint(&disk.to_shared(), &directory)
        .unwrap()
        .encode();
    read_delta(&directory, &bytes, contents);
    bytes.truncate(PREAMBLE_BYTES + usize::from(kept_length));
    bytes.extend(contents);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());

    let checkpoint = match Checkpoint::decode(&bytes) {
        Ok(checkpoint) => checkpoint,
        Err(error) => return assert!(error.is_corruption(), "{error}"),
    };
    assert_eq!(
        Checkpoint::decode(&checkpoint.encode())
            .unwrap()
            .get_files(),
        checkpoint.get_files()
    );
    replace_file(&disk, &directory.join("manifest"), &bytes).unwrap();
    match open_database(&disk) {
        Ok(database) => drop(compute_digest(&database.get_view()).unwrap()),
        Err(error) => assert!(error.is_corruption(), "{error}"),
    }
});
