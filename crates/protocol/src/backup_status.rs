//! The arguments of `BACKUP.REPORT`.

use std::time::Duration;

use crate::{Arguments, Error};

/// What a backup tells a node about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupStatus {
    /// The last archived frame.
    pub lsn: u64,
    /// The backup has all commits that were acknowledged this long ago.
    pub age: Duration,
    /// The `--log-interval` of a continuous backup that is running.
    pub log_interval: Option<Duration>,
    /// The last frame of a gap in the archived log.
    pub gap_lsn: Option<u64>,
    /// The lease that a running backup holds in its repository.
    pub lease_generation: Option<u64>,
}

impl Arguments<'_> {
    pub(crate) fn take_backup_status(&mut self) -> Result<BackupStatus, Error> {
        let lsn = self.take_number("lsn")?;
        let mut take_option = |keyword| {
            let is_present = self.take_if_keyword(keyword);
            is_present.then(|| self.take_number(keyword)).transpose()
        };
        Ok(BackupStatus {
            lsn,
            age: Duration::from_millis(take_option("AGE")?.unwrap_or(0)),
            log_interval: take_option("INTERVAL")?.map(Duration::from_millis),
            gap_lsn: take_option("GAP")?,
            lease_generation: take_option("LEASE")?,
        })
    }
}
