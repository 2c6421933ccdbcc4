//! A table file with valid checksums and a valid layout, but an invalid row.

use std::ops::ControlFlow;

use waybill_engine::decode_row;
use waybill_store::{IoMode, ScanOptions};
use waybill_vfs::replace_file;

use crate::harness::Primary;

/// Replaces the encoded column `s`, which has index 1, with `column` of the same length.
#[track_caller]
fn assert_forged_column_is_corrupt(column: &[u8; 8]) {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 1 s forged");
    primary.take_checkpoint();
    for (path, mut bytes) in primary.disk.snapshot_files() {
        if path.extension() == Some("sst".as_ref())
            && let Some(offset) = bytes
                .windows(8)
                .position(|window| window == b"\x03\x06forged")
        {
            let compute_crc = |bytes: &[u8]| crc_fast::crc64_nvme(&bytes[8..4096]);
            let salt_hash = u64::from_le_bytes(*bytes.first_chunk().unwrap()) ^ compute_crc(&bytes);
            bytes[offset..][..8].copy_from_slice(column);
            let checksum = salt_hash ^ compute_crc(&bytes);
            bytes[..8].copy_from_slice(&checksum.to_le_bytes());
            replace_file(&primary.disk, &path, &bytes).unwrap();
        }
    }

    let primary = primary.restart_after_power_loss();
    let view = primary.database.get_view();
    let table_id = view.get_schema().find_table(b"t").unwrap().id;
    let result = view.scan(table_id, ScanOptions::ALL, IoMode::Blocking, |_, _, row| {
        decode_row(row).for_each(drop);
        ControlFlow::Continue(())
    });

    assert!(result.unwrap_err().into_storage_error().is_corruption());
    let error = view.get(table_id, b"a", IoMode::Blocking).err().unwrap();
    assert!(error.to_string().contains("invalid encoding"), "{error}");
}

#[test]
fn row_with_a_valid_checksum_and_an_invalid_length_is_reported_as_corrupt() {
    assert_forged_column_is_corrupt(b"\x03\x07forged");
}

#[test]
fn row_that_contradicts_its_table_is_reported_as_corrupt() {
    let unknown_index = b"\x41\x06forged";
    let wrong_type = b"\x01\x06forged";
    let descending_indexes = b"\x03\x04forg\x00\x02";
    let unknown_index_in_trailer = b"\xff\x7f\x05\x81\x01\x00\x01\x40";
    for column in [
        unknown_index,
        wrong_type,
        descending_indexes,
        unknown_index_in_trailer,
    ] {
        assert_forged_column_is_corrupt(column);
    }
}
