//! Every read of a damaged table file returns what was written or a corruption error, and
//! verification fails exactly if the file has changed.
//!
//! With recomputed checksums, a read may return other rows, but causes no panic.

#![no_main]

#[path = "../../crates/sstable/tests/forgery/mod.rs"]
mod forgery;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::Path;

use libfuzzer_sys::fuzz_target;
use waybill_faultfs::FaultFileSystem;
use waybill_fuzz::{Damage, damage_file};
use waybill_sstable::{
    BlockCache, HashedKey, IoMode, KeyPrefix, MAX_KEY_BYTES, ReadError, Sstable, SstableBuilder,
};

/// The version of each key, and the bytes that its value repeats with the length of the value.
type Input<'a> = BTreeMap<&'a [u8], (u64, Option<(&'a [u8], u16)>)>;
type Entries = BTreeMap<Vec<u8>, (u64, Option<Vec<u8>>)>;

/// A short input can thus fill many blocks, with values that compress more or less.
fn expand_input(input: Input<'_>) -> Entries {
    let expand_value = |(pattern, length): (&[u8], u16)| {
        (pattern.iter().copied().cycle().take(length.into())).collect()
    };
    let entries = input
        .into_iter()
        .filter(|(key, _)| key.len() <= MAX_KEY_BYTES);
    let entries =
        entries.map(|(key, (version, value))| (key.to_vec(), (version, value.map(expand_value))));
    entries.collect()
}

/// Adds histories with time-ordered suffixes, which get prefix filters and overlapping index bounds.
/// That takes some hundred `event_counts`, so that most inputs stay fast.
fn add_histories(entries: &mut Entries, event_counts: &[u8]) {
    for (shipment, &event_count) in (0..).zip(event_counts) {
        for event_index in 0..u64::from(event_count % 32) {
            let version: u64 = (shipment * 31 + event_index * 7919) % 10_000;
            let key = format!("{:x}/{version:05}", shipment * 77).into_bytes();
            entries.insert(key, (version, Some(vec![event_count; 20])));
        }
    }
}

fn check_reads(table: &Sstable, entries: &Entries, start: &[u8]) -> Result<(), ReadError> {
    let keys = entries.keys().step_by(entries.len() / 200 + 1);
    for key in keys.map(Vec::as_slice).chain([start]) {
        let row = table.get(&HashedKey::new(key), IoMode::Blocking)?;
        let expected = entries
            .get(key)
            .map(|(version, value)| (*version, value.as_deref().into()));
        assert_eq!(
            row.as_ref().map(|row| (row.get_version(), row.get_value())),
            expected
        );
    }
    let forward: Vec<_> = entries.range(start.to_vec()..).collect();
    let backward: Vec<_> = entries.range(..=start.to_vec()).rev().collect();
    for (is_reverse, expected) in [(false, forward), (true, backward)] {
        let mut cursor = table.scan(Bound::Included(start), is_reverse, IoMode::Blocking)?;
        for (key, (version, value)) in expected {
            assert_eq!(
                cursor.get_entry(),
                Some((&key[..], *version, value.as_deref().into()))
            );
            cursor.advance()?;
        }
        assert_eq!(cursor.get_entry(), None);
    }
    Ok(())
}

fuzz_target!(|input: (Vec<Damage>, &[u8], Option<&[u8]>, Input)| {
    let (damages, start, event_counts, input) = input;
    let mut entries = expand_input(input);
    add_histories(&mut entries, event_counts.unwrap_or_default());
    let (disk, path) = (FaultFileSystem::with_seed(0), Path::new("/table"));
    let mut builder =
        SstableBuilder::create(&disk.to_shared(), path, KeyPrefix::Delimiter).unwrap();
    for (key, (version, value)) in &entries {
        builder.add(key, *version, value.as_deref().into()).unwrap();
    }
    let info = builder.finish().unwrap();
    let original_bytes = disk.read_file(path).unwrap();
    damages
        .iter()
        .for_each(|damage| damage_file(&disk, path, damage));
    let is_damaged = disk.read_file(path).unwrap() != original_bytes;
    let keys = [start, &info.last_key];
    let is_accepted =
        forgery::check_forged_file(disk.read_file(path).unwrap(), info.clone(), &keys);
    assert!(is_accepted || is_damaged);

    let result =
        Sstable::open(&disk.to_shared(), path, info, &BlockCache::new(1 << 20)).and_then(|table| {
            check_reads(&table, &entries, start).map_err(ReadError::into_storage_error)?;
            table.verify()
        });
    match result {
        Ok(()) => assert!(!is_damaged),
        Err(error) => assert!(is_damaged && error.is_corruption(), "{error}"),
    }
});
