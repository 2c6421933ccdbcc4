//! `SNAPSHOT.SPLIT`, with which a client scans one table through several connections.

use tokio::task::spawn_blocking;
use waybill_protocol::{Error, Right};

use super::{Failure, Session};
use crate::fair_share::BlockingWork;

/// A client that returns rows in key order buffers one range for each connection.
const RANGE_BYTES: u64 = 2 << 20;
const MAX_KEY_COUNT: usize = 16;

impl Session<'_> {
    pub(super) async fn list_split_keys(
        &mut self,
        snapshot_id: u64,
        table: &[u8],
        prefix: &[u8],
        after: &[u8],
    ) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let permit = self.acquire_permit(BlockingWork::LongRead).await?;
        if let Some(access) = self.renew_access(&database)? {
            access.check_key(Right::Read, table, prefix)?;
        }
        (self.context.snapshots).check_owner(snapshot_id, self.access.as_deref())?;
        let (view, _) = self.context.snapshots.get_view(snapshot_id, &database)?;
        let [table, prefix, lower] = [table, prefix, after.max(prefix)].map(<[u8]>::to_vec);
        let task = spawn_blocking(move || {
            let _permit = permit;
            let scanner = view.get_scanner(view.get_schema().find_table(&table)?.id);
            let keys =
                (scanner.iter()).flat_map(|scanner| scanner.iter_range_ends(&lower, RANGE_BYTES));
            let keys = keys.take_while(|key| key.starts_with(&prefix));
            Ok::<_, Error>(Vec::from_iter(keys.take(MAX_KEY_COUNT)))
        });
        let keys =
            (self.wait_on_database(&database, task).await?).map_err(std::io::Error::from)??;
        let mut writer = self.get_writer();
        writer.begin_array(keys.len());
        keys.iter().for_each(|key| writer.write_bytes(key));
        Ok(())
    }
}
