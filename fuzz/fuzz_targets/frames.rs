//! Verification of damaged frames accepts only a prefix of the frames that were built.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_fuzz::{Damage, FrameInput, derive_database_id};
use waybill_wal::{BatchBuilder, FrameBatch, LogPosition, Packer};

fuzz_target!(|input: (Vec<FrameInput>, Vec<Damage>, u8, u16)| {
    let database_id = derive_database_id(&input);
    let (frames, damages, split_lsn, packing_budget_bytes) = input;
    let origin = LogPosition::origin(database_id);
    let mut builder = BatchBuilder::new(origin);
    frames
        .iter()
        .for_each(|frame| frame.append_to(&mut builder));
    let mut original = builder.take_batch();
    Packer::default().pack_batch(&mut original, 0, packing_budget_bytes.into());
    let original_bytes = original.list_packed_bytes().concat();
    let mut bytes = original_bytes.clone();
    damages.iter().for_each(|damage| damage.apply(&mut bytes));

    let Ok(batch) = FrameBatch::verify(origin, bytes.clone().into()) else {
        return assert_ne!(original_bytes, bytes);
    };
    assert!(original_bytes.starts_with(&bytes));
    assert!(original.as_bytes().starts_with(batch.as_bytes()));
    let (head, tail) = batch.split_after(split_lsn.into());
    assert!(head.iter().chain(tail.iter()).eq(batch.iter()));
    for part in [head, tail] {
        let bytes = part.list_packed_bytes().concat().into();
        assert_eq!(FrameBatch::verify(part.get_previous(), bytes), Ok(part));
    }
});
