//! Fills an empty table of a stopped node with terabytes of sparse files.
//!
//! The table has one `BYTES` column. The store writes the first file of each run, and the others are
//! [copies](template) of it. A key is `RUN-FILE/ROW`. Row 0 of each file has its key as its value, and
//! the others have zeros. The default is 20 TB in 200,000 files, which occupy about 8 GB.
//! `benchmarks/scale/terabytes.py` prepares the node, and measures it afterwards.

mod template;

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use waybill_store::manifest::{FileRecord, Manifest};
use waybill_store::{
    Checkpoint, Concatenation, EntryValue, MAX_VALUE_BYTES, RowWrite, Store, StoreOptions,
    install_checkpoint, read_checkpoint,
};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use self::template::{PLACEHOLDER, Template};

type Result<T = ()> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// The id of the first table that a database creates.
const TABLE: waybill_store::TableId = 1;
const FILE_BYTES: u64 = 100_000_000;

#[derive(Parser)]
struct Arguments {
    /// The directory `store` of the node.
    directory: PathBuf,
    #[arg(long, default_value_t = 200_000)]
    file_count: u64,
    /// The version of a row is the number of its run, from 1, so the node's LSN must be at least this.
    #[arg(long, default_value_t = 20)]
    run_count: u64,
}

/// Returns the engine's encoding of a row whose first column is `bytes`.
fn encode_row(bytes: &[u8]) -> Result<Vec<u8>> {
    Ok(postcard::to_stdvec(&(1_u8, bytes))?)
}

/// Writes one file for each run, and returns the manifest.
fn write_templates(file_system: &SharedFileSystem, arguments: &Arguments) -> Result<Manifest> {
    let (directory, schema) = (&arguments.directory, Arc::new(()));
    let checkpoint = read_checkpoint(file_system, directory)?;
    let (lsn, metadata) = (checkpoint.lsn, checkpoint.metadata.clone());
    assert!(
        arguments.run_count <= lsn,
        "--run-count exceeds the LSN {lsn}"
    );
    let options = StoreOptions::with_memory_limit(4 << 30);
    let (store, mut writer) = Store::open(
        file_system,
        directory,
        checkpoint,
        schema.clone(),
        &Concatenation,
        options,
    )?;
    let row_count = FILE_BYTES.div_ceil(MAX_VALUE_BYTES as u64);
    let zeros = encode_row(&vec![0; FILE_BYTES.div_ceil(row_count) as usize])?;
    for version in 1..=arguments.run_count {
        for row_index in 0..=row_count {
            let key = format!("{version:03}-{PLACEHOLDER}/{row_index}");
            let short_row = encode_row(key.as_bytes())?;
            writer.write_rows(&[RowWrite {
                table: TABLE,
                key: key.as_bytes(),
                value: EntryValue::Put(if row_index == 0 { &short_row } else { &zeros }),
                version,
                commit_lsn: lsn,
            }]);
        }
        (writer.prepare_checkpoint(lsn, &schema, metadata.clone())).publish();
        while store.run_flush()? {}
    }
    Ok(Manifest::decode(
        &store.get_checkpoint().encode(),
        directory,
    )?)
}

fn main() -> Result {
    let arguments = Arguments::parse();
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let get_path = |number: u64| arguments.directory.join(format!("{number:012}.sst"));
    let mut manifest = write_templates(&file_system, &arguments)?;
    for run in &mut manifest.tables.get_mut(&TABLE).ok_or("no table")?.runs {
        let run = Arc::make_mut(run);
        let original = run.files.pop().ok_or("a run has no file")?;
        let template = Template::read(&get_path(original.number), original.info.clone())?;
        for index in 0..arguments.file_count / arguments.run_count {
            let number = manifest.next_number;
            manifest.next_number += 1;
            let info = template.write_copy(&get_path(number), index)?;
            run.files.push(Arc::new(FileRecord {
                number,
                info,
                ..*original
            }));
        }
        std::fs::remove_file(get_path(original.number))?;
    }
    let checkpoint = Checkpoint::decode(&manifest.encode())?;
    Ok(install_checkpoint(
        &file_system,
        &arguments.directory,
        &checkpoint,
    )?)
}
