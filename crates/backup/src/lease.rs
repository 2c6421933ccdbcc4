//! Decides which backup writes a repository: the one whose lease has the highest generation.
//!
//! It needs only listings that reflect all finished writes, because not every S3 service has
//! conditional writes. The timeout keeps a new backup from displacing a running one. No stored data
//! depends on it: [`crate::writer`] makes the late requests of a displaced backup harmless.
//!
//! A lease is written once, and renewed through a separate object. Some S3 services list an object
//! as empty or absent while it is being replaced, which would look like a released lease.
//!
//! Each request to S3 is billed, so an idle backup renews its lease through its reports to a node.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::reporting::{REPORT_INTERVAL, wait_for_report};
use crate::{Repository, Sources, convert_to_unix_us};

const LEASES: &str = "leases";
const RENEWAL: &str = "leases/renewal";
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
    upload_time: Mutex<Instant>,
    report_time: Mutex<Option<Instant>>,
}

impl Lease {
    /// Fails if another backup is running. Waits up to [`LEASE_TIMEOUT`] to find that out.
    pub async fn acquire(repository: &Repository, sources: &Sources) -> Result<Self> {
        let observed = list_entries(repository).await?;
        let deadline = Instant::now() + LEASE_TIMEOUT;
        let (mut entries, mut has_report) = (observed.clone(), false);
        let held_generation = parse_leases(&observed)
            .pop()
            .map_or(0, |(generation, _)| generation);
        let mut report = std::pin::pin!(wait_for_report(sources, held_generation));
        while (parse_leases(&entries).last()).is_some_and(|(_, entry)| entry.size > 0) {
            ensure!(
                entries == observed && !has_report,
                "another backup is writing {}; a repository has one writer at a time",
                repository.location.get_name()
            );
            if Instant::now() >= deadline {
                tracing::warn!("the previous backup was killed or is paused; taking over");
                break;
            }
            has_report = tokio::time::timeout(POLL_INTERVAL, &mut report)
                .await
                .is_ok();
            entries = list_entries(repository).await?;
        }
        let newest = parse_leases(&entries).pop();
        // The clock orders the generations if all leases were deleted. The random part separates
        // simultaneous starts, and skips the generation with which the predecessor releases.
        let previous_generation = newest.map_or(0, |(generation, _)| generation);
        let generation = previous_generation.max(convert_to_unix_us(SystemTime::now()))
            + rand::random_range(2..1 << 20);
        let lease = Self {
            repository: repository.clone(),
            generation,
            upload_time: Mutex::new(Instant::now()),
            report_time: Mutex::default(),
        };
        repository
            .write_record(&get_path(generation), &generation)
            .await?;
        // Older leases have no effect, so the backup needs no permission to delete.
        if let Err(error) = repository.remove_paths(lease.check_held().await?).await {
            tracing::debug!("cannot remove older leases: {error:#}");
        }
        Ok(lease)
    }

    pub fn record_upload(&self) {
        *self.upload_time.lock() = Instant::now();
    }

    /// Notes that a node has received a report with this generation.
    pub fn record_report(&self) {
        *self.report_time.lock() = Some(Instant::now());
    }

    fn is_renewed_by_reports(&self) -> bool {
        self.upload_time.lock().elapsed() > RENEWAL_INTERVAL
            && (self.report_time.lock()).is_some_and(|time| time.elapsed() < 2 * REPORT_INTERVAL)
    }

    /// Fails with [`LeaseLost`] unless this is the newest lease. Returns the paths of older ones.
    pub async fn check_held(&self) -> Result<Vec<ObjectPath>> {
        let entries = list_entries(&self.repository).await?;
        let mut leases = parse_leases(&entries);
        ensure!(
            (leases.pop()).is_some_and(|(generation, _)| generation == self.generation),
            LeaseLost(self.repository.location.get_name().to_owned())
        );
        Ok(leases
            .into_iter()
            .map(|(_, entry)| entry.location.clone())
            .collect())
    }

    pub async fn renew_until_lost(&self) -> anyhow::Error {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            if self.is_renewed_by_reports() {
                continue;
            }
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
        let path = RENEWAL.into();
        (self.repository.write_record(&path, &rand::random::<u64>())).await
    }
}

fn get_path(generation: u64) -> ObjectPath {
    ObjectPath::from_iter([LEASES, &generation.to_string()])
}

/// Returns the leases and the renewal, sorted by path.
async fn list_entries(repository: &Repository) -> Result<Vec<ObjectMeta>> {
    let mut entries = repository.list_prefix(LEASES).await?;
    entries.sort_by(|left, right| left.location.cmp(&right.location));
    Ok(entries)
}

/// Returns each lease with its generation, oldest first.
fn parse_leases(entries: &[ObjectMeta]) -> Vec<(u64, &ObjectMeta)> {
    let mut leases: Vec<(u64, &ObjectMeta)> = (entries.iter())
        .filter_map(|entry| Some((entry.location.filename()?.parse().ok()?, entry)))
        .collect();
    leases.sort_by_key(|lease| lease.0);
    leases
}
