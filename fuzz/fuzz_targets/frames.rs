//! Verification of damaged frames accepts only a prefix of the frames that were built.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_fuzz::{DATABASE_ID, Damage, FrameInput};
use waybill_wal::{BatchBuilder, FrameBatch, LogPosition};

fuzz_target!(|input: (Vec<FrameInput>, Vec<Damage>, u8)| {
    let (frames, damages, split_lsn) = input;
    let origin = LogPosition::origin(DATABASE_ID);
    let mut builder = BatchBuilder::new(origin);
    frames
        .iter()
        .for_each(|frame| frame.append_to(&mut builder));
    let original = builder.take_batch();
    let mut bytes = original.as_bytes().to_vec();
    damages.iter().for_each(|damage| damage.apply(&mut bytes));

    let Ok(batch) = FrameBatch::verify(origin, bytes.clone().into()) else {
        return assert_ne!(original.as_bytes(), &bytes);
    };
    assert!(original.as_bytes().starts_with(&bytes));
    let (head, tail) = batch.split_after(split_lsn.into());
    assert!(head.iter().chain(tail.iter()).eq(batch.iter()));
    FrameBatch::verify(head.get_last(), tail.as_bytes().clone()).unwrap();
});
