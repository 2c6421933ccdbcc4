//! Every read of a damaged table file returns what was written or a corruption error, and
//! verification fails exactly if the file has changed.
//!
//! Checksums are not recomputed: by design, the reader trusts the layout of a verified extent.

#![no_main]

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
type Entries<'a> = BTreeMap<&'a [u8], (u64, Option<Vec<u8>>)>;

/// A short input can thus fill many blocks, with values that compress more or less.
fn expand_input(input: Input<'_>) -> Entries<'_> {
    let expand_value = |(pattern, length): (&[u8], u16)| {
        (pattern.iter().copied().cycle().take(length.into())).collect()
    };
    let entries = input
        .into_iter()
        .filter(|(key, _)| key.len() <= MAX_KEY_BYTES);
    let entries = entries.map(|(key, (version, value))| (key, (version, value.map(expand_value))));
    entries.collect()
}

fn check_reads(table: &Sstable, entries: &Entries<'_>, start: &[u8]) -> Result<(), ReadError> {
    for key in entries.keys().chain([&start]) {
        let row = table.get(&HashedKey::new(key), IoMode::Blocking)?;
        let expected = entries
            .get(key)
            .map(|(version, value)| (*version, value.as_deref().into()));
        assert_eq!(
            row.as_ref().map(|row| (row.get_version(), row.get_value())),
            expected
        );
    }
    let forward: Vec<_> = entries.range(start..).collect();
    let backward: Vec<_> = entries.range(..=start).rev().collect();
    for (is_reverse, expected) in [(false, forward), (true, backward)] {
        let mut cursor = table.scan(Bound::Included(start), is_reverse, IoMode::Blocking)?;
        for (key, (version, value)) in expected {
            assert_eq!(
                cursor.get_entry(),
                Some((*key, *version, value.as_deref().into()))
            );
            cursor.advance()?;
        }
        assert_eq!(cursor.get_entry(), None);
    }
    Ok(())
}

fuzz_target!(|input: (Vec<Damage>, &[u8], Input)| {
    let (damages, start, input) = input;
    let entries = expand_input(input);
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
