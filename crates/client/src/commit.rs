//! Exactly-once commits.
//!
//! The primary forgets a commit id after its retention. So each attempt names, with `AFTER`, an LSN
//! from before the first one. If the primary has forgotten any id since that LSN, it answers
//! `EXPIRED` instead of applying the commit again or reporting it as absent.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::{Client, Command, Error, ErrorCode, Lsn, Result, Transaction, Value};

/// Separates the random part of a generated id from its LSN. The Python client uses the same.
const LSN_MARKER: &str = "@lsn";
const MAX_UNSETTLED_IDS: usize = 1 << 16;

/// For each id of the caller whose outcome is not known, an LSN from before its first attempt.
#[derive(Debug, Default)]
pub(crate) struct UnsettledIds(Mutex<HashMap<Vec<u8>, Lsn>>);

impl UnsettledIds {
    /// Stores `lsn` for `commit_id`, unless it has an earlier one, which is then returned.
    fn insert_if_absent(&self, commit_id: &[u8], lsn: Lsn) -> Option<Lsn> {
        let mut lsns = self.0.lock();
        if let Some(&earlier_lsn) = lsns.get(commit_id) {
            return Some(earlier_lsn);
        }
        if lsns.len() >= MAX_UNSETTLED_IDS {
            let mut entries: Vec<_> = lsns.drain().collect();
            entries.sort_unstable_by_key(|&(_, lsn)| lsn);
            lsns.extend(entries.drain(MAX_UNSETTLED_IDS / 2..));
        }
        lsns.insert(commit_id.to_vec(), lsn)
    }
}

fn parse_embedded_lsn(commit_id: &[u8]) -> Option<Lsn> {
    let (_, lsn) = str::from_utf8(commit_id).ok()?.rsplit_once(LSN_MARKER)?;
    lsn.parse().ok()
}

fn report_unknown(commit_id: &[u8], cause: Error) -> Error {
    Error::OutcomeUnknown {
        commit_id: commit_id.to_vec(),
        cause: Box::new(cause),
    }
}

fn build_command(name: &str, commit_id: &[u8], after_lsn: Lsn) -> Command {
    let mut command = Command::new(name);
    command.add(commit_id).add("AFTER").add_integer(after_lsn);
    command
}

impl Client {
    /// Applies `transaction` exactly once, and returns its LSN when it is durable.
    pub async fn commit(&self, transaction: &Transaction) -> Result<Lsn> {
        self.commit_with_id(self.create_commit_id().await?, transaction)
            .await
    }

    /// Returns a unique id that holds the primary's current LSN. Store it before its commit, and any
    /// process can resend or resolve that commit later without mistaking an expired id for a new one.
    pub async fn create_commit_id(&self) -> Result<String> {
        let lsn = self.get_router().get_recent_primary_lsn().await?;
        Ok(format!(
            "{:024x}{LSN_MARKER}{lsn}",
            rand::random::<u128>() >> 32
        ))
    }

    /// As [`Self::commit`], under the caller's id of 1 to 128 bytes. While the primary remembers
    /// `commit_id`, a repeated call applies nothing and returns the same LSN. After that, it fails
    /// with [`Error::OutcomeUnknown`] if the id is from [`Self::create_commit_id`], or if this client
    /// has not learned its outcome. Any other id counts as new.
    ///
    /// If a connection fails and the resent commit is then rejected, the id is resolved with
    /// [`Self::resolve_commit`], and a new attempt needs a new id.
    pub async fn commit_with_id(
        &self,
        commit_id: impl AsRef<[u8]>,
        transaction: &Transaction,
    ) -> Result<Lsn> {
        (self.execute_commit("COMMIT", commit_id.as_ref(), &transaction.operations)).await
    }

    /// Returns the LSN of the commit that has `commit_id`. `None` means that it was not applied
    /// and that it no longer can be. [`Error::OutcomeUnknown`] means that the id may have expired.
    pub async fn resolve_commit(&self, commit_id: impl AsRef<[u8]>) -> Result<Option<Lsn>> {
        let commit_id = commit_id.as_ref();
        let after_lsn = parse_embedded_lsn(commit_id)
            .or_else(|| self.get_unsettled_ids().0.lock().get(commit_id).copied());
        let result = self.resolve_after(commit_id, after_lsn.unwrap_or(0)).await;
        result.map_err(|error| match error.get_code() {
            Some(ErrorCode::Expired) => report_unknown(commit_id, error),
            _ => error,
        })
    }

    /// Sends the command `name`, which commits under `commit_id`, until its outcome is certain.
    pub(crate) async fn execute_commit(
        &self,
        name: &str,
        commit_id: &[u8],
        arguments: &Command,
    ) -> Result<Lsn> {
        if commit_id == b"-" {
            let reason = "the commit id - disables deduplication, which makes a resend unsafe";
            return Err(Error::InvalidArgument(reason));
        }
        if let Some(after_lsn) = parse_embedded_lsn(commit_id) {
            return self
                .commit_after(name, commit_id, after_lsn, arguments)
                .await;
        }
        let recent_lsn = self.get_router().get_recent_primary_lsn().await?;
        // The entry is made first, so that it remains if this call is cancelled.
        let earlier_lsn = self
            .get_unsettled_ids()
            .insert_if_absent(commit_id, recent_lsn);
        let after_lsn = earlier_lsn.unwrap_or(recent_lsn);
        let result = self
            .commit_after(name, commit_id, after_lsn, arguments)
            .await;
        // A rejection says nothing about an earlier call.
        let is_settled = |error: &Error| !error.is_ambiguous() && earlier_lsn.is_none();
        if result.as_ref().err().is_none_or(is_settled) {
            self.get_unsettled_ids().0.lock().remove(commit_id);
        }
        result
    }

    async fn commit_after(
        &self,
        name: &str,
        commit_id: &[u8],
        after_lsn: Lsn,
        arguments: &Command,
    ) -> Result<Lsn> {
        let mut command = build_command(name, commit_id, after_lsn);
        command.append(arguments);
        let report_unknown = |cause| report_unknown(commit_id, cause);
        let outcome = self.get_router().execute_on_primary(&command).await;
        let rejection = match outcome.result {
            Ok(reply) => return self.observe_commit(reply),
            Err(error) if error.get_code() == Some(ErrorCode::Expired) => {
                return Err(report_unknown(error));
            }
            Err(error) if !outcome.is_ambiguous => return Err(error),
            Err(error) if error.is_transient() => return Err(report_unknown(error)),
            Err(error) => error,
        };
        // An earlier attempt may still be in transit, and could commit after this rejection.
        let resolution = Box::pin(self.resolve_after(commit_id, after_lsn)).await;
        if resolution.map_err(report_unknown)?.is_none() {
            return Err(rejection);
        }
        // The id has committed. Only a resend shows whether it did so with these operations.
        match Box::pin(self.execute_on_primary(&command)).await {
            Ok(reply) => self.observe_lsn_reply(reply),
            Err(error) if error.get_code() == Some(ErrorCode::Invalid) => Err(error),
            Err(error) => Err(report_unknown(error)),
        }
    }

    async fn resolve_after(&self, commit_id: &[u8], after_lsn: Lsn) -> Result<Option<Lsn>> {
        let command = build_command("COMMIT.RESOLVE", commit_id, after_lsn);
        match self.execute_on_primary(&command).await? {
            Value::Null => Ok(None),
            reply => self.observe_lsn_reply(reply).map(Some),
        }
    }

    fn observe_commit(&self, reply: Value) -> Result<Lsn> {
        (self.observe_lsn_reply(reply)).inspect(|&lsn| self.get_router().record_commit(lsn))
    }
}
