//! A file on the in-memory file system, beside a model of its contents.

#![allow(dead_code, reason = "each test binary uses a different subset")]

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use waybill_faultfs::FaultFileSystem;
use waybill_sstable::{
    BlockCache, Cursor, HashedKey, IoMode, KeyPrefix, ReadError, Sstable, SstableBuilder,
    SstableInfo,
};
use waybill_vfs::{FileSystem, OpenMode, StorageError};

/// A version, and a value or `None` for a tombstone.
pub type Row = (u64, Option<Vec<u8>>);
pub type Model = BTreeMap<Vec<u8>, Row>;

pub const PAGE_BYTES: usize = 4096;
pub const LARGE_CACHE_BYTES: u64 = 64 << 20;

pub struct Fixture {
    pub file_system: FaultFileSystem,
    pub path: PathBuf,
    pub info: SstableInfo,
    pub model: Model,
}

impl Fixture {
    pub fn build(model: Model, key_prefix: KeyPrefix) -> Self {
        let file_system = FaultFileSystem::with_seed(0);
        let path = Path::new("/data/table");
        file_system.create_directory(Path::new("/data")).unwrap();
        let mut builder =
            SstableBuilder::create(&file_system.to_shared(), path, key_prefix).unwrap();
        for (key, (version, value)) in &model {
            builder.add(key, *version, value.as_deref().into()).unwrap();
        }
        Self {
            info: builder.finish().unwrap(),
            file_system,
            path: path.to_owned(),
            model,
        }
    }

    /// Builds a file with the keys `generate_key(0..row_count)`.
    pub fn with_rows(row_count: u64, value_length: usize) -> Self {
        let rows = (0..row_count).map(|index| {
            (
                generate_key(index),
                (index, Some(generate_random_bytes(index, value_length))),
            )
        });
        Self::build(rows.collect(), KeyPrefix::Delimiter)
    }

    pub fn open(&self, cache: &Arc<BlockCache>) -> Result<Sstable, StorageError> {
        Sstable::open(
            &self.file_system.to_shared(),
            &self.path,
            self.info.clone(),
            cache,
        )
    }

    pub fn read_file(&self) -> Vec<u8> {
        self.file_system.read_file(&self.path).unwrap()
    }

    pub fn overwrite_file(&self, bytes: &[u8]) {
        let file = self.file_system.open(&self.path, OpenMode::Create).unwrap();
        file.write_all_at(bytes, 0).unwrap();
    }

    /// Reads every row in every way. Panics on a wrong answer and returns the first error.
    pub fn check_reads(&self, table: &Sstable, mode: IoMode) -> Result<(), ReadError> {
        for (key, row) in &self.model {
            assert_eq!(get_row(table, key, mode)?.as_ref(), Some(row));
        }
        check_cursor(
            table.scan(Bound::Unbounded, false, mode)?,
            self.model.iter(),
        )?;
        check_cursor(
            table.scan(Bound::Unbounded, true, mode)?,
            self.model.iter().rev(),
        )?;
        check_cursor(
            table.scan_sequentially(Bound::Unbounded)?,
            self.model.iter(),
        )
    }
}

pub fn generate_key(index: u64) -> Vec<u8> {
    format!("{index:08}/event").into_bytes()
}

/// Returns bytes that no codec can compress.
pub fn generate_random_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}

/// Returns words and numbers.
pub fn generate_text(seed: u64, length: usize) -> Vec<u8> {
    const WORDS: [&str; 6] = ["parcel", "arrived at", "depot", "Köln", "sorted", "Lyon"];
    let (mut random, mut text) = (SmallRng::seed_from_u64(seed), String::new());
    while text.len() < length {
        match WORDS.get(random.random_range(0..=WORDS.len())) {
            Some(word) => text += word,
            None => text += &random.random::<u16>().to_string(),
        }
        text.push(' ');
    }
    text.as_bytes()[..length].to_vec()
}

pub fn get_row(table: &Sstable, key: &[u8], mode: IoMode) -> Result<Option<Row>, ReadError> {
    let stored = table.get(&HashedKey::new(key), mode)?;
    Ok(stored.map(|stored| {
        (
            stored.get_version(),
            stored.get_value().into_bytes().map(<[u8]>::to_vec),
        )
    }))
}

/// Asserts that `cursor` yields exactly the `expected` rows and then stays at its end.
pub fn check_cursor<'a>(
    mut cursor: Cursor,
    expected: impl Iterator<Item = (&'a Vec<u8>, &'a Row)>,
) -> Result<(), ReadError> {
    for (key, (version, value)) in expected {
        assert_eq!(
            cursor.get_entry(),
            Some((&key[..], *version, value.as_deref().into()))
        );
        cursor.advance()?;
    }
    assert_eq!(cursor.get_entry(), None);
    cursor.advance()?;
    assert_eq!(cursor.get_entry(), None);
    Ok(())
}
