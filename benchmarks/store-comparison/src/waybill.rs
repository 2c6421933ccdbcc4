//! Waybill's store.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use waybill_store::{IoMode, KeyPrefix, RowWrite, Store, StoreOptions, StoreWriter, TableOptions};
use waybill_vfs::{OsFileSystem, SharedFileSystem};

use crate::workload::{COMMIT_IDS, EVENTS, Row};
use crate::{Arguments, EVENT_LIMIT, Engine, get_row_digest};

pub struct Waybill {
    store: Arc<Store<()>>,
    writer: StoreWriter<()>,
}

impl Engine for Waybill {
    fn open(arguments: &Arguments, directory: &Path) -> Result<Self> {
        let file_system: SharedFileSystem = Arc::new(OsFileSystem);
        let is_new = !directory.exists();
        if is_new {
            waybill_store::create_store(&file_system, directory, &[])?;
        }
        let mut options = StoreOptions::default();
        // The block cache gets the part of the limit that these budgets leave.
        let memtable_bytes = 3 * options.checkpoint_bytes + 2 * options.staging_bytes;
        options.memory_limit_bytes = memtable_bytes + (arguments.cache_mib << 20);
        let checkpoint = waybill_store::read_checkpoint(&file_system, directory)?;
        let (store, mut writer) =
            Store::open(&file_system, directory, checkpoint, Arc::new(()), options)?;
        store.remove_unreferenced_files()?;
        for table in (0..=COMMIT_IDS).filter(|_| is_new) {
            let key_prefix = if table == COMMIT_IDS {
                KeyPrefix::None
            } else {
                KeyPrefix::Delimiter
            };
            writer.create_table(
                table,
                TableOptions {
                    key_prefix,
                    expires: table == COMMIT_IDS,
                },
            );
        }
        Ok(Self { store, writer })
    }

    fn write_rows(&mut self, rows: &[Row]) {
        self.writer
            .write_rows(&Vec::from_iter(rows.iter().map(|row| RowWrite {
                table: row.table,
                key: &row.key,
                value: Some(&row.value),
                version: row.lsn,
                commit_lsn: row.lsn,
            })));
        self.writer.publish(rows[rows.len() - 1].lsn, &Arc::new(()));
    }

    fn checkpoint(&mut self) -> Result<()> {
        self.writer.begin_checkpoint(Vec::new());
        while self.store.run_flush()? || self.store.run_compaction()? {}
        Ok(())
    }

    fn get_digest(&self, table: u32, key: &[u8]) -> Result<u64> {
        let view = self.store.load_view();
        let row = view.get(table, key, IoMode::Blocking)?;
        Ok(row.map_or(0, |row| get_row_digest(row.get_version(), row.get_value())))
    }

    fn scan_newest_events(&self, lower: &[u8], upper: &[u8]) -> Result<u64> {
        let (mut digest, mut count) = (0, 0);
        let visit = |_: &[u8], version, value: &[u8]| {
            digest += get_row_digest(version, value);
            count += 1;
            if count < EVENT_LIMIT {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        self.store
            .load_view()
            .scan(EVENTS, lower, Some(upper), true, IoMode::Blocking, visit)?;
        Ok(digest)
    }

    fn count_runs(&self) -> Result<Vec<usize>> {
        Ok(self
            .store
            .get_statistics()
            .tables
            .iter()
            .map(|table| table.run_count)
            .collect())
    }
}
