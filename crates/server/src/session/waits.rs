//! Waits that must not outlive their database, or keep memory from other connections.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use waybill_engine::Database;
use waybill_protocol::{Error, ErrorCode};

use super::{Failure, Session};

/// A closed database wakes no waiter, so each one checks this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Session<'_> {
    /// Waits until the state includes each commit that this node has acknowledged to any connection.
    /// Must precede each access to the state. It also ends if the node replaces its database.
    #[inline]
    pub(super) async fn wait_for_acknowledged_commits(&mut self) -> io::Result<()> {
        let Some((database, lsn)) = self.context.node.find_unapplied_acknowledgement() else {
            return Ok(());
        };
        // Boxed to keep the future of a read small.
        Box::pin(async {
            let mut applied_lsn = database.subscribe_applied();
            let is_applied = async { drop(applied_lsn.wait_for(|&applied| applied >= lsn).await) };
            match self.wait_on_database(&database, is_applied).await {
                Ok(()) | Err(Failure::Request(_)) => Ok(()),
                Err(Failure::Connection(error)) => Err(error),
            }
        })
        .await
    }

    /// Waits for `future`, which depends on `database`. Fails if that is no longer the node's.
    pub(super) async fn wait_on_database<T>(
        &mut self,
        database: &Arc<Database>,
        future: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let check_database = || self.context.check_database_is_current(database);
        let output = self
            .transport
            .wait_for(run_with_check(future, check_database))
            .await??;
        check_database()?;
        Ok(output)
    }

    /// As [`Self::wait_on_database`], for a wait whose length the client has chosen. It also fails if
    /// the connection holds a large request while others need its memory.
    pub(super) async fn wait_for_lsn<T>(
        &mut self,
        database: &Arc<Database>,
        future: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let (admission, has_large_input) = (
            &self.context.request_admission,
            self.transport.has_large_input(),
        );
        let check_memory = || {
            if has_large_input && admission.is_contended() {
                let message = "the node has no memory for a large request that waits for an LSN";
                return Err(Error::new(ErrorCode::TryAgain, message));
            }
            Ok(())
        };
        Ok(self
            .wait_on_database(database, run_with_check(future, check_memory))
            .await??)
    }
}

/// Calls `check` periodically while `future` is pending, and returns its first error.
pub(super) async fn run_with_check<T>(
    future: impl Future<Output = T>,
    check: impl Fn() -> Result<(), Error>,
) -> Result<T, Error> {
    let mut future = pin!(future);
    loop {
        tokio::select! {
            biased;
            output = &mut future => return Ok(output),
            result = async { check()?; sleep(CHECK_INTERVAL).await; Ok::<_, Error>(()) } => result?,
        }
    }
}
