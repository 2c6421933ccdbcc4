//! Commands that read the state at an agreed LSN, for comparing and repairing nodes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use waybill_engine::{
    Database, RepairError, View, answer_repair_request, compute_range_digest, convert_storage_error,
};
use waybill_protocol::{Error, ErrorCode};

use super::reads::reject_unreached_lsn;
use super::{Failure, Session};
use crate::io_threads::run_cancellable;

/// How long a command waits for a future LSN.
const LSN_TIMEOUT: Duration = Duration::from_secs(60);

impl Session<'_> {
    /// Returns the state at the last commit at or below `lsn`, which must not have passed.
    pub(super) async fn wait_for_view(
        &mut self,
        database: &Arc<Database>,
        lsn: u64,
    ) -> Result<Arc<View>, Failure> {
        let view = timeout(LSN_TIMEOUT, database.request_view(lsn)?);
        match self.wait_for_lsn(database, view).await? {
            Ok(Ok(view)) => Ok(view),
            _ => {
                // This fails if a later commit was published first.
                drop(database.request_view(lsn)?);
                Err(reject_unreached_lsn(database, lsn, LSN_TIMEOUT).into())
            }
        }
    }

    pub(super) async fn pin_view(&mut self, lsn: u64) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let view = self.wait_for_view(&database, lsn).await?;
        let (log, lag) = (database.get_log().clone(), self.context.node.get_lag());
        let task = run_cancellable(move |_| log.find_position(lsn));
        let position = self.wait_on_database(&database, task).await?;
        let Some(position) = position.map_err(|error| convert_storage_error(&error))? else {
            let message = format_args!("the log of this node has no frame at LSN {lsn}");
            return Err(Error::new(ErrorCode::TryAgain, message).into());
        };
        let commit_lsn = view.get_lsn();
        let snapshot_id = self.context.snapshots.open(view, &database, lag, None)?;
        let mut writer = self.get_writer();
        writer.begin_array(3);
        writer.write_integer(commit_lsn);
        writer.write_integer(snapshot_id);
        writer.write_bytes(format!("{:016x}", position.checksum).as_bytes());
        Ok(())
    }

    pub(super) async fn compute_range_digest(
        &mut self,
        snapshot_id: u64,
        table: &[u8],
        keys: Range<&[u8]>,
    ) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let permit = self.context.digest_permits.clone().acquire_owned();
        let permit = self.wait_on_database(&database, permit).await?;
        let (view, _) = self.context.snapshots.get_view(snapshot_id, &database)?;
        let [table, from, before] = [table, keys.start, keys.end].map(<[u8]>::to_vec);
        let task = run_cancellable(move |cancellation| {
            let _permit = permit;
            let bounds = (&from[..], Some(&before[..]).filter(|key| !key.is_empty()));
            let table = view.get_schema().find_table(&table)?;
            compute_range_digest(&view, table, bounds, || cancellation.is_cancelled())
                .map_err(|error| convert_storage_error(&error))
        });
        let digest = self.wait_on_database(&database, task).await??;
        let mut writer = self.get_writer();
        writer.begin_array(3);
        writer.write_bytes(format!("{:032x}", digest.hash).as_bytes());
        writer.write_integer(digest.row_count);
        writer.begin_array(digest.iter_sampled_keys().count());
        (digest.iter_sampled_keys()).for_each(|key| writer.write_bytes(key));
        Ok(())
    }

    pub(super) async fn read_for_repair(
        &mut self,
        snapshot_id: u64,
        request: &[u8],
    ) -> Result<(), Failure> {
        let database = self.get_database().await?;
        let (view, _) = self.context.snapshots.get_view(snapshot_id, &database)?;
        let request = request.to_vec();
        let task = run_cancellable(move |_| answer_repair_request(&view, &request));
        let reply = self.wait_on_database(&database, task).await?;
        let reply = reply.map_err(|error| match error {
            RepairError::Storage(error) => convert_storage_error(&error),
            error => Error::invalid(error),
        })?;
        (self.transport.replies.create_reservation()).reserve_reply(reply.len())?;
        self.get_writer().write_bytes(&reply);
        Ok(())
    }
}
