//! RocksDB behind the same memtables: no log, one column family per table, sorted ingestion.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamily, ColumnFamilyDescriptor, DB,
    DBCompactionStyle, DBCompressionType, IngestExternalFileOptions, Options, ReadOptions,
    SliceTransform, SstFileWriter, WaitForCompactOptions,
};
use waybill_memtable::{Entry, MemtableWriter};

use crate::workload::{EVENT_PREFIX_LENGTH, EVENTS, Row, TABLE_NAMES};
use crate::{Arguments, EVENT_LIMIT, Engine, EngineName, get_row_digest};

pub struct RocksDb {
    database: DB,
    tables: Vec<(Options, MemtableWriter)>,
    get_options: ReadOptions,
    directory: PathBuf,
}

fn create_options(arguments: &Arguments, cache: &Cache, table: u32) -> Options {
    let mut block_options = BlockBasedOptions::default();
    block_options.set_block_cache(cache);
    block_options.set_bloom_filter(10.0, false);
    if arguments.partitioned {
        block_options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        block_options.set_partition_filters(true);
        block_options.set_cache_index_and_filter_blocks(true);
        block_options.set_pin_top_level_index_and_filter(true);
    }
    let mut options = Options::default();
    options.set_block_based_table_factory(&block_options);
    options.set_compression_type(if arguments.lz4 {
        DBCompressionType::Lz4
    } else {
        DBCompressionType::None
    });
    if table == EVENTS {
        options.set_prefix_extractor(SliceTransform::create_fixed_prefix(EVENT_PREFIX_LENGTH));
    }
    if arguments.engine == EngineName::Universal {
        options.set_compaction_style(DBCompactionStyle::Universal);
        // Allows about as many runs per table as Waybill's policy keeps at this size.
        options.set_level_zero_file_num_compaction_trigger(8);
    }
    options
}

fn digest_value(stored: &[u8]) -> u64 {
    let (version, value) = stored
        .split_first_chunk()
        .expect("a value starts with its version");
    get_row_digest(u64::from_le_bytes(*version), value)
}

impl RocksDb {
    fn get_family(&self, table: u32) -> Result<&ColumnFamily> {
        self.database
            .cf_handle(TABLE_NAMES[table as usize])
            .context("missing column family")
    }
}

impl Engine for RocksDb {
    fn open(arguments: &Arguments, directory: &Path) -> Result<Self> {
        let cache = Cache::new_hyper_clock_cache((arguments.cache_mib << 20) as usize, 0);
        let tables = Vec::from_iter((0..5).map(|table| {
            (
                create_options(arguments, &cache, table),
                MemtableWriter::new(),
            )
        }));
        let mut options = Options::default();
        options.create_if_missing(true);
        options.create_missing_column_families(true);
        options.set_max_background_jobs(8);
        options.set_max_subcompactions(4);
        let descriptors = TABLE_NAMES
            .iter()
            .zip(&tables)
            .map(|(name, (options, _))| ColumnFamilyDescriptor::new(*name, options.clone()));
        let database = DB::open_cf_descriptors(&options, directory, descriptors)?;
        Ok(Self {
            database,
            tables,
            get_options: ReadOptions::default(),
            directory: directory.into(),
        })
    }

    fn write_rows(&mut self, rows: &[Row]) {
        for (table, (_, writer)) in (0..).zip(&mut self.tables) {
            let entries = rows
                .iter()
                .filter(|row| row.table == table)
                .map(|row| Entry {
                    key: &row.key,
                    version: row.lsn,
                    value: Some(&row.value),
                    commit_lsn: row.lsn,
                });
            writer.insert_batch(&Vec::from_iter(entries));
        }
    }

    fn checkpoint(&mut self) -> Result<()> {
        let path = self.directory.join("ingest.tmp");
        let mut ingest_options = IngestExternalFileOptions::default();
        ingest_options.set_move_files(true);
        let (mut stored, mut read_buffer) = (Vec::new(), vec![0; 256 << 10]);
        for table in 0..self.tables.len() {
            let writer = std::mem::take(&mut self.tables[table].1);
            if writer.get_memtable().get_key_count() == 0 {
                continue;
            }
            let mut file_writer = SstFileWriter::create(&self.tables[table].0);
            file_writer.open(&path)?;
            for entry in writer
                .get_memtable()
                .scan(Bound::Unbounded, false, u64::MAX)
            {
                stored.clear();
                stored.extend(entry.version.to_le_bytes());
                stored.extend(entry.value.unwrap_or_default());
                file_writer.put(entry.key, &stored)?;
            }
            file_writer.finish()?;
            // `SstFileWriter` evicts its output from the page cache.
            let mut file = File::open(&path)?;
            while file.read(&mut read_buffer)? > 0 {}
            self.database.ingest_external_file_cf_opts(
                self.get_family(table as u32)?,
                &ingest_options,
                vec![&path],
            )?;
        }
        Ok(self
            .database
            .wait_for_compact(&WaitForCompactOptions::default())?)
    }

    fn get_digest(&self, table: u32, key: &[u8]) -> Result<u64> {
        let stored =
            self.database
                .get_pinned_cf_opt(self.get_family(table)?, key, &self.get_options)?;
        Ok(stored.map_or(0, |stored| digest_value(&stored)))
    }

    fn scan_newest_events(&self, lower: &[u8], _upper: &[u8]) -> Result<u64> {
        let mut options = ReadOptions::default();
        options.set_prefix_same_as_start(true);
        let mut iterator = self
            .database
            .raw_iterator_cf_opt(self.get_family(EVENTS)?, options);
        // The prefix filter applies only if the target has the prefix. Event ids are ASCII.
        iterator.seek_for_prev([lower, &[0xff]].concat());
        let mut digest = 0;
        for count in 1..=EVENT_LIMIT {
            let Some(stored) = iterator.value() else {
                break;
            };
            digest += digest_value(stored);
            if count < EVENT_LIMIT {
                iterator.prev();
            }
        }
        iterator.status()?;
        Ok(digest)
    }

    fn count_runs(&self) -> Result<Vec<usize>> {
        let files = self.database.live_files()?;
        let count_table_runs = |name: &&str| {
            let files = files.iter().filter(|file| file.column_family_name == *name);
            BTreeSet::from_iter(
                files.map(|file| (file.level, (file.level == 0).then_some(&file.name))),
            )
            .len()
        };
        Ok(TABLE_NAMES.iter().map(count_table_runs).collect())
    }
}
