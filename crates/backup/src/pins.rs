//! Keeps retention away from the objects that a running restore needs.
//!
//! A restore pins everything before it lists the repository, and retention reads the pins after its
//! own listing. So either retention sees the pin, or the restore sees the checkpoint that is kept.
//! A pin is an empty object, `pins/LSN-ID`, which expires by the clock of the storage.

use std::time::Duration;

use anyhow::Result;
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use tokio::task::JoinSet;
use waybill_wal::Lsn;

use crate::Repository;

pub const PINS: &str = "pins";
const CLOCK: &str = "pins/clock";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(60);
/// A pin that is not renewed for this long belongs to a killed restore.
const PIN_TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// Keeps the checkpoints from an LSN on, and their log, while it lives.
#[derive(Debug)]
pub struct RestorePin {
    repository: Repository,
    path: ObjectPath,
    /// Empty if the pin could not be written.
    renewal: JoinSet<()>,
}

impl RestorePin {
    /// Pins the checkpoints whose position is at least `lsn`. A failure is only logged, because a
    /// restore must also work with read-only access.
    pub async fn acquire(repository: &Repository, lsn: Lsn) -> Self {
        let path = ObjectPath::from(format!("{PINS}/{lsn}-{}", rand::random::<u64>()));
        let (store, mut renewal) = (repository.location.store.clone(), JoinSet::new());
        let renewed_path = path.clone();
        match store.put(&path, Default::default()).await {
            Err(error) => tracing::warn!(
                "a backup's retention can remove objects that this restore needs, because it cannot write {path}: {error}"
            ),
            Ok(_) => drop(renewal.spawn(async move {
                loop {
                    tokio::time::sleep(RENEWAL_INTERVAL).await;
                    if let Err(error) = store.put(&renewed_path, Default::default()).await {
                        tracing::warn!("cannot renew {renewed_path}: {error}");
                    }
                }
            })),
        }
        Self {
            repository: repository.clone(),
            path,
            renewal,
        }
    }

    /// Releases the checkpoints whose position is below `lsn`.
    pub async fn raise_lsn(&mut self, lsn: Lsn) {
        if !self.renewal.is_empty()
            && let raised = Self::acquire(&self.repository, lsn).await
            && !raised.renewal.is_empty()
        {
            std::mem::replace(self, raised).release().await;
        }
    }

    /// A pin that is only dropped expires.
    pub async fn release(mut self) {
        if !self.renewal.is_empty() {
            self.renewal.shutdown().await;
            if let Err(error) = self.repository.remove_paths(vec![self.path]).await {
                tracing::debug!("cannot remove a pin: {error:#}");
            }
        }
    }
}

/// Returns the lowest LSN that a running restore has pinned, and removes expired pins.
pub async fn find_pinned_lsn(repository: &Repository) -> Result<Option<Lsn>> {
    let entries = repository.list_prefix(PINS).await?.into_iter();
    let pins = entries.filter_map(|entry| {
        let lsn: Lsn = entry.location.filename()?.split_once('-')?.0.parse().ok()?;
        Some((lsn, entry))
    });
    let pins: Vec<_> = pins.collect();
    if pins.is_empty() {
        return Ok(None);
    }
    let (store, clock_path) = (&repository.location.store, CLOCK.into());
    store.put(&clock_path, Default::default()).await?;
    let expiry_time = store.head(&clock_path).await?.last_modified - PIN_TIMEOUT;
    let (live, expired): (Vec<_>, Vec<_>) =
        (pins.into_iter()).partition(|(_, entry)| entry.last_modified > expiry_time);
    let expired_paths = expired.into_iter().map(|(_, entry)| entry.location);
    repository.remove_paths(expired_paths.collect()).await?;
    Ok(live.into_iter().map(|(lsn, _)| lsn).min())
}
