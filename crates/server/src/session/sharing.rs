//! Where a connection of a named user waits for its [share](crate::fair_share).

use std::io;

use tokio::sync::OwnedSemaphorePermit;
use waybill_protocol::{Arguments, Error, ErrorCode};

use super::Session;
use crate::fair_share::{
    BlockingWork, LARGE_COMMIT_BYTES, MAX_POLL_DURATION, UserConnection, WriteCharge,
};
use crate::io_threads::{IoThread, with_current_thread};

impl Session<'_> {
    /// Counts the connection for the user `name`, unless that has its share of the connections.
    pub(super) fn join_user(&mut self, name: &str) -> Result<(), Error> {
        if self
            .access
            .as_ref()
            .is_some_and(|access| access.get_name() == name)
        {
            return Ok(());
        }
        let free_count = self.context.clients.get_free_count();
        let user = self
            .context
            .fair_shares
            .add_connection(name, free_count)
            .map_err(|count| {
                let message = format_args!(
                    "user {name} has {count} connections, and only {free_count} are free for others"
                );
                Error::new(ErrorCode::TryAgain, message)
            })?;
        self.user = Some(user);
        Ok(())
    }

    /// Returns whether the connection must yield before its next request.
    #[inline]
    pub fn has_used_its_time(&self) -> bool {
        self.user.is_some() && with_current_thread(IoThread::get_poll_duration) > MAX_POLL_DURATION
    }

    /// Returns whether the connection must call [`Self::wait_for_write_window`] before it adds a commit.
    #[inline]
    pub(super) fn needs_write_window(&self, operations: &Arguments<'_>) -> bool {
        self.user.as_ref().is_some_and(|user| {
            operations.get_length_bytes() >= LARGE_COMMIT_BYTES
                || (self.commits.is_none()
                    && !self.context.fair_shares.write_window.has_room(&user.share))
        })
    }

    /// Waits until the user, if there is one, may send a write of `length_bytes`.
    pub(super) async fn wait_for_write_window(&mut self, length_bytes: usize) -> io::Result<()> {
        self.submit_commits().await?;
        let Some(UserConnection { share }) = &self.user else {
            return Ok(());
        };
        let window = &self.context.fair_shares.write_window;
        if length_bytes >= LARGE_COMMIT_BYTES {
            self.transport
                .wait_for(window.pace_large_commit(share, length_bytes))
                .await?;
        }
        self.transport.wait_for(window.wait_for_room(share)).await
    }

    /// Waits until the user, if there is one, may send a part of an import of `length_bytes`.
    pub(super) async fn pace_import_part(&mut self, length_bytes: usize) -> io::Result<()> {
        let Some(UserConnection { share }) = &self.user else {
            return Ok(());
        };
        let window = &self.context.fair_shares.write_window;
        (self.transport)
            .wait_for(window.pace_import_part(share, length_bytes))
            .await
    }

    /// Counts the next submitted write against the window of the user.
    #[inline]
    pub(super) fn charge_write(&mut self, get_size_bytes: impl FnOnce() -> usize) {
        if let Some(user) = &self.user {
            self.write_charge = Some(WriteCharge::new(user.share.clone(), get_size_bytes()));
        }
    }

    /// Waits until the user, if there is one, may start `work`.
    pub(super) async fn acquire_permit(
        &mut self,
        work: BlockingWork,
    ) -> io::Result<Option<OwnedSemaphorePermit>> {
        match &self.user {
            Some(user) => self
                .transport
                .wait_for(self.context.fair_shares.acquire_permit(&user.share, work))
                .await
                .map(Some),
            None => Ok(None),
        }
    }
}
