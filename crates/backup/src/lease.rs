//! Decides which backup writes a repository: the one whose lease has the highest generation.
//!
//! It needs only listings that reflect all finished writes, because not every S3 service has
//! conditional writes. The timeout keeps a new backup from displacing a running one. No stored data
//! depends on it: [`crate::writer`] makes the late requests of a displaced backup harmless.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStoreExt};
use tokio::time::{Instant, sleep};

use crate::{Repository, convert_to_unix_us};

const LEASES: &str = "leases";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// A lease that is not renewed for this long belongs to a killed or paused backup.
const LEASE_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
#[error("another backup has taken over {0}, or this backup's lease was deleted")]
pub struct LeaseLost(String);

#[derive(Debug)]
pub struct Lease {
    repository: Repository,
    pub generation: u64,
}

impl Lease {
    /// Fails if another backup is running. Waits up to [`LEASE_TIMEOUT`] to find that out.
    pub async fn acquire(repository: &Repository) -> Result<Self> {
        let observed = list_leases(repository).await?.pop();
        let deadline = Instant::now() + LEASE_TIMEOUT;
        let mut newest = observed.clone();
        while newest.as_ref().is_some_and(|(_, entry)| entry.size > 0) {
            ensure!(
                newest == observed,
                "another backup is writing {}; a repository has one writer at a time",
                repository.location.get_name()
            );
            if Instant::now() >= deadline {
                tracing::warn!("the previous backup was killed or is paused; taking over");
                break;
            }
            sleep(POLL_INTERVAL).await;
            newest = list_leases(repository).await?.pop();
        }
        // The clock orders the generations if all leases were deleted. The random part separates
        // simultaneous starts, and skips the generation with which the predecessor releases.
        let previous_generation = newest.map_or(0, |(generation, _)| generation);
        let generation = previous_generation.max(convert_to_unix_us(SystemTime::now()))
            + rand::random_range(2..1 << 20);
        let lease = Self {
            repository: repository.clone(),
            generation,
        };
        lease.write_renewal().await?;
        repository.remove_paths(lease.check_held().await?).await?;
        Ok(lease)
    }

    /// Fails with [`LeaseLost`] unless this is the newest lease. Returns the paths of older ones.
    pub async fn check_held(&self) -> Result<Vec<ObjectPath>> {
        let mut leases = list_leases(&self.repository).await?;
        ensure!(
            (leases.pop()).is_some_and(|(generation, _)| generation == self.generation),
            LeaseLost(self.repository.location.get_name().to_owned())
        );
        Ok(leases
            .into_iter()
            .map(|(_, entry)| entry.location)
            .collect())
    }

    pub async fn renew_until_lost(&self) -> anyhow::Error {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let renew = async {
                self.check_held().await?;
                self.write_renewal().await
            };
            match renew.await {
                Ok(()) => {}
                Err(error) if error.is::<LeaseLost>() => return error,
                Err(error) => tracing::warn!("cannot renew the lease: {error:#}"),
            }
        }
    }

    /// Leaves an empty lease behind. Without any, an earlier backup that resumes would be the newest.
    pub async fn release(&self) -> Result<()> {
        self.check_held().await?;
        let store = &self.repository.location.store;
        (store.put(&get_path(self.generation + 1), Default::default())).await?;
        Ok(store.delete(&get_path(self.generation)).await?)
    }

    /// Random contents change the object's ETag.
    async fn write_renewal(&self) -> Result<()> {
        let path = get_path(self.generation);
        (self.repository.write_record(&path, &rand::random::<u64>())).await
    }
}

fn get_path(generation: u64) -> ObjectPath {
    ObjectPath::from_iter([LEASES, &generation.to_string()])
}

/// Returns each lease with its generation, oldest first.
async fn list_leases(repository: &Repository) -> Result<Vec<(u64, ObjectMeta)>> {
    let entries = repository.list_prefix(LEASES).await?.into_iter();
    let mut leases: Vec<(u64, ObjectMeta)> = entries
        .filter_map(|entry| Some((entry.location.filename()?.parse().ok()?, entry)))
        .collect();
    leases.sort_by_key(|lease| lease.0);
    Ok(leases)
}
