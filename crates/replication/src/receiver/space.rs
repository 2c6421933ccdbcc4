//! Decides what a follower does with the offer of a seed that it could avoid, or has no room for.
//!
//! The old database is removed to make room only if other nodes hold all of it:
//! - The offered checkpoint is later, and was committed by a synchronous quorum. That quorum did
//!   not include this node, whose log ends earlier. So each later election meets one of its nodes.
//! - A quorum has answered the primary since the offer, while this node has answered nothing.
//!
//! The seed may then come from a relay that is behind, so the process neither votes nor serves until
//! it has its former frames again.

use std::io::ErrorKind::StorageFull;
use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{CheckpointPin, DiskLevel, STORE_DIRECTORY_NAME};
use waybill_store::Checkpoint;
use waybill_vfs::{IoContext, StorageError};

use super::{Interruption, Receiver, Stage};
use crate::Role;
use crate::protocol::Heartbeat;

impl Receiver {
    /// On a full disk, the upstream offers a seed because that is smaller than the log.
    pub(super) fn should_read_archive(&self) -> bool {
        self.prefers_archive
            && self.is_only_behind
            && (self.node.get_database())
                .is_some_and(|database| database.get_disk_level() < DiskLevel::Critical)
    }

    /// Fails with `error`, unless that is a lack of space which the old database causes.
    pub(super) fn handle_refused_seed(
        &mut self,
        now: Duration,
        error: StorageError,
        checkpoint: Arc<Checkpoint>,
    ) -> Result<(), Interruption> {
        if error.get_io_kind() != Some(StorageFull) || !self.can_replace_database(checkpoint)? {
            return Err(error.into());
        }
        (self.stage, self.space_error) = (Stage::AwaitingQuorum, Some((error, now)));
        Ok(())
    }

    fn can_replace_database(&self, checkpoint: Arc<Checkpoint>) -> Result<bool, StorageError> {
        let (node, directory) = (&self.node, &self.node.options.data_directory);
        let is_follower = node.get_record().role == Role::Follower;
        let Some(database) = (node.get_database()).filter(|_| self.is_only_behind && is_follower)
        else {
            return Ok(false);
        };
        let seed_bytes: u64 = checkpoint.get_files().iter().map(|file| file.length).sum();
        let room_bytes = (node.file_system.get_available_bytes(directory))
            .context("access", directory)?
            + database.get_store_statistics().file_bytes
            + database.get_log().get_retained_bytes();
        let store_directory = directory.join(STORE_DIRECTORY_NAME);
        let pin = CheckpointPin::new(checkpoint, &store_directory)?;
        Ok(
            room_bytes >= seed_bytes + node.options.database.disk_reserve_bytes
                && pin.position.lsn > database.get_appended_position().lsn
                && (pin.get_membership(&store_directory)?).is_some_and(|membership| {
                    membership.is_synchronous() && membership.previous.is_none()
                }),
        )
    }

    /// Ends the connection once `heartbeat` proves a quorum, or after the upstream's timeout.
    pub(super) fn await_quorum(
        &mut self,
        now: Duration,
        heartbeat: Heartbeat,
    ) -> Result<(), Interruption> {
        let (error, offered_at) = self.space_error.clone().expect("a seed was refused");
        if heartbeat
            .mark
            .is_some_and(|mark| mark.time > offered_at.into())
        {
            tracing::warn!("removing the old database, which a quorum holds too: {error}");
            self.node.discard_database()?;
            let reason = "the old database was removed to make room for a seed";
            return Err(Interruption::Connection(reason.to_owned()));
        }
        match now < offered_at + self.node.options.timings.upstream_timeout {
            true => Ok(()),
            false => Err(error.into()),
        }
    }
}
