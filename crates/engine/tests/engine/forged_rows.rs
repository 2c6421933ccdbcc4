//! A table file with valid checksums and a valid layout, but an invalid row.

use std::ops::ControlFlow;

use waybill_engine::decode_row;
use waybill_store::{IoMode, ScanOptions};
use waybill_vfs::replace_file;

use crate::harness::Primary;

/// Open bug: `journal/bug-forged-table-files.md`.
#[test]
#[should_panic(expected = "the engine encoded this checksummed row")]
fn row_with_a_valid_checksum_and_an_invalid_length_is_reported_as_corrupt() {
    let primary = Primary::create();
    primary.commit("COMMIT - PUT t a 1 s forged");
    primary.take_checkpoint();
    for (path, mut bytes) in primary.disk.snapshot_files() {
        if path.extension() == Some("sst".as_ref())
            && let Some(offset) = bytes.windows(7).position(|window| window == b"\x06forged")
        {
            let compute_crc = |bytes: &[u8]| crc_fast::crc64_nvme(&bytes[8..4096]);
            let salt_hash = u64::from_le_bytes(*bytes.first_chunk().unwrap()) ^ compute_crc(&bytes);
            bytes[offset] += 1;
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
}
