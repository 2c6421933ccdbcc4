//! Writes terabytes of sparse table files with the store's own writer, and times the store on them.
//!
//! Each file has one short row, and zeros in rows of up to 16 MiB. The default is 20 TB in 200,000 files,
//! which occupy about 8 GB. Shorter files show what depends on their number, in much less time.

mod sparse_files;

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use clap::Parser;
use waybill_store::{
    Concatenation, EntryValue, IoMode, KeyPrefix, MAX_VALUE_BYTES, RowWrite, Store, StoreOptions,
    StoreWriter, TableId, TableOptions, create_store, read_checkpoint,
};
use waybill_vfs::SharedFileSystem;

use self::sparse_files::SparseFileSystem;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const TABLE: TableId = 1;
/// The files that share a checkpoint and a version.
const ROUND_FILE_COUNT: u64 = 1000;
const READ_COUNT: u64 = 20_000;

#[derive(Parser)]
struct Arguments {
    /// A new directory. It is removed at the end.
    directory: PathBuf,
    #[arg(long, default_value_t = 200_000)]
    file_count: u64,
    #[arg(long, default_value_t = 100_000_000)]
    file_bytes: u64,
    #[arg(long, default_value_t = 4)]
    thread_count: u64,
    /// The number of files that stay open. The limit of the process must be higher.
    #[arg(long, default_value_t = 16_384)]
    descriptor_limit: u64,
}

fn format_key(file_index: u64, row_index: u64) -> String {
    format!("{file_index:09}/{row_index:03}")
}

fn open_store(arguments: &Arguments) -> Result<(Arc<Store<()>>, StoreWriter<()>)> {
    let file_system: SharedFileSystem = Arc::new(SparseFileSystem);
    let checkpoint = read_checkpoint(&file_system, &arguments.directory)?;
    let options = StoreOptions {
        file_bytes: arguments.file_bytes,
        descriptor_limit: arguments.descriptor_limit,
        spare_bytes: 0,
        ..StoreOptions::with_memory_limit(64 << 30)
    };
    let (directory, schema) = (&arguments.directory, Arc::new(()));
    Ok(Store::open(
        &file_system,
        directory,
        checkpoint,
        schema,
        &Concatenation,
        options,
    )?)
}

fn take_checkpoint(store: &Store<()>, writer: &mut StoreWriter<()>, lsn: u64) -> Result {
    (writer.prepare_checkpoint(lsn, &Arc::new(()), Vec::new())).publish();
    while store.run_flush()? {}
    Ok(())
}

/// Returns the last LSN. The version of a row is the LSN of its round.
fn write_files(arguments: &Arguments) -> Result<u64> {
    let (store, mut writer) = open_store(arguments)?;
    let options = TableOptions {
        key_prefix: KeyPrefix::None,
        expires: false,
    };
    writer.create_table(TABLE, options);
    take_checkpoint(&store, &mut writer, 0)?;
    let row_count = arguments.file_bytes.div_ceil(MAX_VALUE_BYTES as u64);
    // A value that compresses would not fill its file.
    let zeros = vec![0; (arguments.file_bytes.div_ceil(row_count)).max(257 << 10) as usize];
    let round_count = arguments.file_count.div_ceil(ROUND_FILE_COUNT);
    for lsn in 1..=round_count {
        let indexes =
            (lsn - 1) * ROUND_FILE_COUNT..(lsn * ROUND_FILE_COUNT).min(arguments.file_count);
        let indexes = Vec::from_iter(indexes);
        let stage_files = |file_indexes: &[u64]| -> Result<_> {
            let mut staging = store.begin_staging();
            for &file_index in file_indexes {
                for row_index in 0..=row_count {
                    let key = format_key(file_index, row_index);
                    let value = if row_index == 0 {
                        key.as_bytes()
                    } else {
                        &zeros
                    };
                    let row = RowWrite {
                        table: TABLE,
                        key: key.as_bytes(),
                        value: EntryValue::Put(value),
                        version: lsn,
                        commit_lsn: lsn,
                    };
                    if store.stage_rows(&mut staging, &[row]) {
                        while store.run_flush()? {}
                    }
                }
            }
            Ok(staging)
        };
        let stagings = thread::scope(|scope| {
            let parts = indexes.chunks(indexes.len().div_ceil(arguments.thread_count as usize));
            let threads = Vec::from_iter(parts.map(|part| scope.spawn(|| stage_files(part))));
            let results = threads
                .into_iter()
                .map(|thread| thread.join().expect("no thread panics"));
            results.collect::<Result<Vec<_>>>()
        })?;
        stagings
            .into_iter()
            .for_each(|staging| writer.commit_staging(staging, lsn));
        take_checkpoint(&store, &mut writer, lsn)?;
        while store.run_compaction()? {}
    }
    Ok(round_count)
}

/// Prints the mean wall time of `count` calls of `run`, and returns the last result.
fn measure_time<T>(name: &str, count: u64, mut run: impl FnMut(u64) -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let output = (1..count).try_fold(run(0)?, |_, index| run(index))?;
    let time_ms = start.elapsed().as_secs_f64() * 1e3 / count as f64;
    println!("{name:<44} {time_ms:12.3} ms");
    Ok(output)
}

fn print_size(store: &Store<()>, directory: &Path) -> Result {
    let table = &store.get_statistics().tables[0];
    let manifest_bytes = directory.join("manifest").metadata()?.len();
    let status = std::fs::read_to_string("/proc/self/status")?;
    let memory = status
        .lines()
        .find(|line| line.starts_with("VmRSS"))
        .unwrap_or_default();
    println!(
        "{} files of {} bytes in {} runs; manifest of {manifest_bytes} bytes; {memory}",
        table.file_count, table.file_bytes, table.run_count
    );
    Ok(())
}

fn main() -> Result {
    let arguments = Arguments::parse();
    std::fs::create_dir(&arguments.directory)?;
    create_store(
        &(Arc::new(SparseFileSystem) as _),
        &arguments.directory,
        &[],
    )?;
    let last_lsn = measure_time("write all files", 1, |_| write_files(&arguments))?;

    let (store, mut writer) = measure_time("open", 1, |_| open_store(&arguments))?;
    measure_time("remove unlisted files, load the first filters", 1, |_| {
        store.warm_up();
        Ok(store.remove_unreferenced_files()?)
    })?;
    print_size(&store, &arguments.directory)?;
    let read_row = |file_index| -> Result<bool> {
        let (view, key) = (store.get_view(), format_key(file_index, 0));
        let row = view.get(TABLE, key.as_bytes(), IoMode::Blocking)?;
        assert!(
            row.as_ref()
                .is_none_or(|row| row.get_value() == key.as_bytes())
        );
        Ok(row.is_some())
    };
    let choose_file = |index: u64| index * 7919 % arguments.file_count;
    measure_time(
        "first read of a row",
        READ_COUNT.min(arguments.file_count),
        |index| {
            assert!(read_row(choose_file(index))?);
            Ok(())
        },
    )?;
    let mut checkpoint_row = |index| {
        let lsn = last_lsn + 1 + index;
        writer.write_rows(&[RowWrite {
            table: TABLE,
            key: b"new",
            value: EntryValue::Put(b"row"),
            version: lsn,
            commit_lsn: lsn,
        }]);
        take_checkpoint(&store, &mut writer, lsn)
    };
    measure_time(
        "first checkpoint, of the whole manifest",
        1,
        &mut checkpoint_row,
    )?;
    measure_time("checkpoint of one row", 10, |index| {
        checkpoint_row(index + 1)
    })?;
    print_size(&store, &arguments.directory)?;
    measure_time("check that the files exist", 3, |_| {
        Ok(store.verify_files_exist()?)
    })?;
    measure_time("check the lengths of some files", 10, |index| {
        Ok(store.verify_file_lengths(index as usize)?)
    })?;
    measure_time("load the other filters", 1, |_| {
        while store.run_compaction()? {}
        Ok(())
    })?;
    let (expiry_lsn, lsn) = (last_lsn / 2 + 1, last_lsn + 100);
    measure_time("expire half of the rows", 1, |_| {
        writer.expire_rows(TABLE, expiry_lsn, lsn);
        writer.prepare_publication(lsn, &Arc::new(())).publish();
        Ok(())
    })?;
    measure_time("remove their files", 1, |_| {
        take_checkpoint(&store, &mut writer, lsn)?;
        while store.run_compaction()? {}
        Ok(())
    })?;
    for file_index in (0..1000).map(choose_file) {
        assert_eq!(
            read_row(file_index)?,
            file_index / ROUND_FILE_COUNT + 1 >= expiry_lsn
        );
    }
    print_size(&store, &arguments.directory)?;
    Ok(std::fs::remove_dir_all(&arguments.directory)?)
}
