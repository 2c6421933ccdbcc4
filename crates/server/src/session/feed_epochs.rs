//! The epoch in a feed cursor. An LSN can recur in another restore, or in another database, but the
//! random id of the epoch that has logged it does not.

use waybill_engine::{Database, Epoch};
use waybill_protocol::{EpochSuffix, Error, ErrorCode, FeedCursor};

/// Returns the epoch that has logged `lsn`, which the node has applied. LSN 0 has none.
fn find_epoch(database: &Database, lsn: u64) -> Option<Epoch> {
    let epochs = database.get_epochs();
    let earlier_count = epochs.partition_point(|epoch| epoch.first_lsn <= lsn);
    epochs[..earlier_count].last().copied()
}

pub(super) fn get_epoch_suffix(database: &Database, lsn: u64) -> EpochSuffix {
    EpochSuffix(find_epoch(database, lsn).map(|epoch| epoch.id))
}

/// Fails with `DIVERGED` if the node has applied `lsn`, and the epoch `expected_id` has not logged it.
pub(super) fn check_epoch(database: &Database, lsn: u64, expected_id: u64) -> Result<(), Error> {
    if lsn > database.get_applied_lsn() {
        return Ok(());
    }
    database.check_lsn_is_in_history(lsn)?;
    let epoch = find_epoch(database, lsn);
    if epoch.is_some_and(|epoch| epoch.id == expected_id) {
        return Ok(());
    }
    let message = format_args!(
        "LSN {lsn} was discarded, or belongs to another database or restore: the cursor has epoch \
         {expected_id:016x}, but this history has another one from LSN {}",
        epoch.map_or(0, |epoch| epoch.first_lsn)
    );
    Err(Error::new(ErrorCode::Diverged, message))
}

/// Returns the last applied LSN of the epoch that has the first frame after `cursor`.
pub(super) fn find_page_end(database: &Database, cursor: FeedCursor) -> u64 {
    // In this order, the database has every epoch through `applied_lsn`.
    let applied_lsn = database.get_applied_lsn();
    waybill_engine::find_page_end(&database.get_epochs(), cursor, applied_lsn)
}
