//! Times a store with about 9,000 files and with 500,000 range tombstones.
//!
//! `cargo run --release -p waybill-store --example scale -- DIR`, where `DIR` does not exist.

use std::error::Error;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use waybill_store::EntryValue;
use waybill_store::{
    Concatenation, IoMode, KeyPrefix, RowWrite, ScanOptions, Store, StoreOptions, StoreWriter,
    TableId, TableOptions, create_store, read_checkpoint,
};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const TABLE: TableId = 1;
const ROW_COUNT: u64 = 1_000_000;

fn format_key(index: u64) -> String {
    format!("SP{index:016X}/{index:016x}")
}

/// Prints the mean wall time of `count` calls of `run`.
fn print_mean_time(name: &str, count: u64, run: impl FnMut(u64) -> Result) -> Result {
    let start = Instant::now();
    (0..count).try_for_each(run)?;
    let time_us = start.elapsed().as_secs_f64() * 1e6 / count as f64;
    println!("{name:<50} {time_us:12.2} us");
    Ok(())
}

fn open_store(directory: &Path) -> Result<(Arc<Store<()>>, StoreWriter<()>)> {
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let checkpoint = read_checkpoint(&file_system, directory)?;
    let options = StoreOptions {
        file_bytes: 32 << 10,
        ..StoreOptions::default()
    };
    Ok(Store::open(
        &file_system,
        directory,
        checkpoint,
        Arc::new(()),
        &Concatenation,
        options,
    )?)
}

fn complete_checkpoint(store: &Store<()>, writer: &mut StoreWriter<()>) -> Result {
    let view = store.get_view();
    writer
        .prepare_checkpoint(view.get_lsn(), view.get_schema(), Vec::new())
        .publish();
    while store.run_flush()? {}
    Ok(())
}

fn measure_reads(store: &Store<()>, state: &str) -> Result {
    let view = store.get_view();
    let choose_key = |index| format_key(index * 7919 % 20_000 * 50 + 1);
    print_mean_time(&format!("get, {state}"), 200_000, |index| {
        assert!(
            view.get(TABLE, choose_key(index).as_bytes(), IoMode::Blocking)?
                .is_some()
        );
        Ok(())
    })?;
    let keys: Vec<_> = (0..20_000)
        .map(|index| choose_key(index).replace('/', "-"))
        .collect();
    print_mean_time(
        &format!("get of an absent key, {state}"),
        200_000,
        |index| {
            let key = keys[index as usize % keys.len()].as_bytes();
            assert!(view.get(TABLE, key, IoMode::Blocking)?.is_none());
            Ok(())
        },
    )?;
    print_mean_time(&format!("scan of all rows, {state}"), 3, |_| {
        let visit = |_: &[u8], _, _: &[u8]| ControlFlow::Continue(());
        Ok(view.scan(TABLE, ScanOptions::ALL, IoMode::Blocking, visit)?)
    })
}

fn main() -> Result {
    let directory = PathBuf::from(std::env::args_os().nth(1).ok_or("expected a directory")?);
    std::fs::create_dir(&directory)?;
    create_store(&(Arc::new(OsFileSystem) as _), &directory, &[])?;
    let (store, mut writer) = open_store(&directory)?;
    let options = TableOptions {
        key_prefix: KeyPrefix::Delimiter,
        expires: false,
    };
    writer.create_table(TABLE, options);
    for index in 0..ROW_COUNT {
        writer.write_rows(&[RowWrite {
            table: TABLE,
            key: format_key(index).as_bytes(),
            value: EntryValue::Put(&[7; 240]),
            version: 1,
            commit_lsn: 1,
        }]);
    }
    let schema = Arc::new(());
    writer.prepare_publication(1, &schema).publish();
    complete_checkpoint(&store, &mut writer)?;

    let checkpoint = store.get_checkpoint();
    let (file_count, length) = (checkpoint.get_files().len(), checkpoint.encode().len());
    println!("{file_count} files, manifest of {length} bytes");
    print_mean_time("checkpoint without new rows", 20, |_| {
        complete_checkpoint(&store, &mut writer)
    })?;
    print_mean_time("open and close", 3, |_| open_store(&directory).map(drop))?;
    print_mean_time("publish", 100_000, |_| {
        writer.prepare_publication(1, &schema).publish();
        Ok(())
    })?;
    measure_reads(&store, "no tombstones")?;

    print_mean_time(
        "range delete of one row, and publish",
        ROW_COUNT / 2,
        |index| {
            let (lsn, start) = (index + 2, index * 7919 % (ROW_COUNT / 2) * 2);
            let (from, before) = (format_key(start), format_key(start + 1));
            writer.delete_range(TABLE, from.as_bytes(), before.as_bytes(), lsn);
            writer.prepare_publication(lsn, &schema).publish();
            Ok(())
        },
    )?;
    measure_reads(&store, "500,000 range tombstones")?;
    print_mean_time("checkpoint of the tombstones", 1, |_| {
        complete_checkpoint(&store, &mut writer)
    })?;
    print_mean_time("open and close with the tombstones", 3, |_| {
        open_store(&directory).map(drop)
    })?;
    Ok(std::fs::remove_dir_all(directory)?)
}
