//! Frames with valid checksums and arbitrary payloads halt replay with a corruption error, or give
//! a state that survives a checkpoint and a restart.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_engine::compute_digest;
use waybill_fuzz::{FrameInput, append_first_epoch, create_disk, open_database, run_stages};
use waybill_wal::BatchBuilder;

fuzz_target!(|input: (u8, Vec<FrameInput>)| {
    let (checkpoint_index, frames) = input;
    let disk = create_disk();
    let database = open_database(&disk).unwrap();
    append_first_epoch(&database);
    let mut builder = BatchBuilder::new(database.get_appended_position());
    for (index, frame) in frames.iter().enumerate() {
        frame.append_to(&mut builder);
        database.append_frames(builder.take_batch());
        if index == checkpoint_index.into() {
            drop(database.request_checkpoint());
        }
        if let Err(error) = run_stages(&database) {
            return assert!(error.is_corruption(), "{error}");
        }
    }
    let digest = compute_digest(&database.get_view()).unwrap();
    let recovered = open_database(&disk.simulate_power_loss()).unwrap();
    assert_eq!(compute_digest(&recovered.get_view()).unwrap(), digest);
});
