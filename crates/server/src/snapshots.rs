//! The open snapshots of a node. They belong to no connection.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use waybill_engine::{Access, Database, View};
use waybill_protocol::{Error, ErrorCode};

const MAX_SNAPSHOT_COUNT: usize = 1024;
const MAX_USER_SNAPSHOT_COUNT: usize = 128;

struct Snapshot {
    view: Arc<View>,
    /// The [id](Access::get_user_id) of the user that has opened it.
    owner_id: Option<u64>,
    /// A re-seed replaces the database and removes the files of its views.
    database: Weak<Database>,
    last_use_time: Instant,
    open_time: Instant,
    /// Unlike `open_time`, this clock runs while the machine is suspended.
    open_wall_time: SystemTime,
    /// The lag of the node just before it provided `view`.
    initial_lag: Duration,
}

#[derive(Default)]
pub struct Snapshots(Mutex<HashMap<u64, Snapshot>>);

impl Snapshots {
    /// Returns the id of a new snapshot. Ids are random, so that one from another node or from
    /// before a restart is refused.
    pub fn open(
        &self,
        view: Arc<View>,
        database: &Arc<Database>,
        initial_lag: Duration,
        owner: Option<&Access>,
    ) -> Result<u64, Error> {
        let mut snapshots = self.0.lock();
        let owner_id = owner.map(Access::get_user_id);
        if let Some(name) = owner.map(Access::get_name)
            && snapshots
                .values()
                .filter(|other| other.owner_id == owner_id)
                .count()
                == MAX_USER_SNAPSHOT_COUNT
        {
            let message = format_args!(
                "user {name} has {MAX_USER_SNAPSHOT_COUNT} open snapshots, which is the limit"
            );
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        if snapshots.len() == MAX_SNAPSHOT_COUNT {
            let message =
                format_args!("{MAX_SNAPSHOT_COUNT} snapshots are open, which is the limit");
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        let id = rand::random_range(1..1 << 53);
        snapshots.insert(
            id,
            Snapshot {
                view,
                owner_id,
                database: Arc::downgrade(database),
                last_use_time: Instant::now(),
                open_time: Instant::now(),
                open_wall_time: SystemTime::now(),
                initial_lag,
            },
        );
        Ok(id)
    }

    /// Returns the view of a snapshot, and an upper bound on the age of its state.
    pub fn get_view(
        &self,
        id: u64,
        database: &Arc<Database>,
    ) -> Result<(Arc<View>, Duration), Error> {
        let mut snapshots = self.0.lock();
        let snapshot = snapshots
            .get_mut(&id)
            .filter(|snapshot| snapshot.database.as_ptr() == Arc::as_ptr(database));
        let snapshot = snapshot.ok_or_else(|| reject_unknown_snapshot(id))?;
        snapshot.last_use_time = Instant::now();
        let wall_age = snapshot.open_wall_time.elapsed().unwrap_or_default();
        let age = snapshot.open_time.elapsed().max(wall_age);
        Ok((
            snapshot.view.clone(),
            snapshot.initial_lag.saturating_add(age),
        ))
    }

    /// Fails as for an unknown snapshot unless the user with `access`, if there is one, has opened it.
    pub fn check_owner(&self, id: u64, access: Option<&Access>) -> Result<(), Error> {
        let is_owner = |access: &Access| {
            (self.0.lock().get(&id))
                .is_some_and(|snapshot| snapshot.owner_id == Some(access.get_user_id()))
        };
        match access.is_none_or(is_owner) {
            true => Ok(()),
            false => Err(reject_unknown_snapshot(id)),
        }
    }

    pub fn close(&self, id: u64) -> Result<(), Error> {
        let snapshot = self.0.lock().remove(&id);
        snapshot
            .map(drop)
            .ok_or_else(|| reject_unknown_snapshot(id))
    }

    pub fn get_count(&self) -> usize {
        self.0.lock().len()
    }

    /// Closes the snapshots that were not used for `timeout`, or do not belong to `database`. If
    /// `is_memory_low`, it also closes the older half, as old snapshots keep memory alive that
    /// has since been flushed.
    pub fn expire(
        &self,
        timeout: Duration,
        database: Option<&Arc<Database>>,
        is_memory_low: impl FnOnce() -> bool,
    ) {
        let mut snapshots = self.0.lock();
        let mut lsns: Vec<u64> = snapshots
            .values()
            .map(|snapshot| snapshot.view.get_lsn())
            .collect();
        lsns.sort_unstable();
        let closed_lsn = (!lsns.is_empty() && is_memory_low()).then(|| lsns[(lsns.len() - 1) / 2]);
        if let Some(lsn) = closed_lsn {
            tracing::warn!(
                lsn,
                "closing the snapshots up to an LSN to stay within the memory limit"
            );
        }
        let is_expired = |snapshot: &Snapshot| {
            snapshot.last_use_time.elapsed() >= timeout
                || Some(snapshot.database.as_ptr()) != database.map(Arc::as_ptr)
                || Some(snapshot.view.get_lsn()) <= closed_lsn
        };
        let expired: Vec<(u64, Snapshot)> = snapshots
            .extract_if(|_, snapshot| is_expired(snapshot))
            .collect();
        // Dropping a view can close files, so the lock is released first.
        drop(snapshots);
        drop(expired);
    }
}

fn reject_unknown_snapshot(id: u64) -> Error {
    Error::invalid(format_args!(
        "snapshot {id} is not open on this node: it was closed, has expired, or belongs to another node"
    ))
}
