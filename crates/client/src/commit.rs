//! Exactly-once commits.
//!
//! The primary forgets a commit id after its retention. So each attempt names, with `AFTER`, an LSN
//! from before the first one. If the primary has forgotten any id since that LSN, it answers
//! `EXPIRED` instead of applying the commit again or reporting it as absent.
//!
//! A caller's id may have been sent before, also by another process. So only the primary, which
//! looks the id up first, can show that such a commit was not applied.
//!
//! If an earlier attempt may still be in transit, the id is resolved before a rejection is reported. That
//! applies after an unknown outcome of this client, and to every generated id that the caller passes.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::returns::split_commit_reply;
use crate::{Client, Command, CommitReply, Error, ErrorCode, Lsn, Result, Transaction, Value};

/// Separates the random part of a generated id from its LSN. The Python client uses the same.
const LSN_MARKER: &str = "@lsn";
const MAX_UNSETTLED_IDS: usize = 1 << 16;

/// The calls with one id whose attempts may still be in transit.
#[derive(Clone, Copy, Debug)]
struct UnsettledCalls {
    /// An LSN from before the first attempt.
    after_lsn: Lsn,
    call_count: u64,
}

/// The ids that the caller has chosen, while they are not known to be in the log.
#[derive(Debug, Default)]
pub(crate) struct UnsettledIds(Mutex<HashMap<Vec<u8>, UnsettledCalls>>);

impl UnsettledIds {
    /// Records a call with `commit_id`, and returns the `after_lsn` of the first one.
    fn add_call(&self, commit_id: &[u8], after_lsn: Lsn) -> Lsn {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_UNSETTLED_IDS && !entries.contains_key(commit_id) {
            let mut sorted: Vec<_> = entries.drain().collect();
            sorted.sort_unstable_by_key(|(_, calls)| calls.after_lsn);
            entries.extend(sorted.drain(MAX_UNSETTLED_IDS / 2..));
        }
        let initial = UnsettledCalls {
            after_lsn,
            call_count: 0,
        };
        let calls = entries.entry(commit_id.to_vec()).or_insert(initial);
        calls.call_count += 1;
        calls.after_lsn
    }

    /// Removes a call that the primary has rejected, unless another one may be in transit.
    fn remove_only_call(&self, commit_id: &[u8]) -> bool {
        let mut entries = self.0.lock();
        let is_only_call = entries
            .get(commit_id)
            .is_some_and(|calls| calls.call_count == 1);
        is_only_call && entries.remove(commit_id).is_some()
    }
}

pub(crate) fn generate_commit_id(after_lsn: Lsn) -> String {
    let random = rand::random::<u128>() >> 32;
    format!("{random:024x}{LSN_MARKER}{after_lsn}")
}

fn parse_embedded_lsn(commit_id: &[u8]) -> Option<Lsn> {
    let (_, lsn) = str::from_utf8(commit_id).ok()?.rsplit_once(LSN_MARKER)?;
    lsn.parse().ok()
}

pub(crate) fn report_unknown(commit_id: &[u8], cause: Error) -> Error {
    Error::OutcomeUnknown {
        commit_id: commit_id.to_vec(),
        cause: Box::new(cause),
    }
}

pub(crate) fn build_command(name: &str, commit_id: &[u8], after_lsn: Lsn) -> Command {
    let mut command = Command::new(name);
    command.add(commit_id).add("AFTER").add_integer(after_lsn);
    command
}

impl Client {
    /// Applies `transaction` exactly once, and returns its LSN when it is durable.
    pub async fn commit(&self, transaction: &Transaction) -> Result<Lsn> {
        (self.execute_commit("COMMIT", None, &transaction.operations)).await
    }

    /// Returns a unique id that holds the primary's current LSN. Store it before its commit, and any
    /// process can resend or resolve that commit later without mistaking an expired id for a new one.
    pub async fn create_commit_id(&self) -> Result<String> {
        let after_lsn = self.get_router().get_recent_primary_lsn().await?;
        Ok(generate_commit_id(after_lsn))
    }

    /// As [`Self::commit`], under the caller's id of 1 to 128 bytes. While the primary remembers
    /// `commit_id`, a repeated call applies nothing and returns the same LSN. After that, it fails
    /// with [`Error::OutcomeUnknown`] if the id is from [`Self::create_commit_id`], or if this client
    /// has not learned its outcome. Any other id counts as new.
    ///
    /// After a conflict, the same operations need a new id. If the id has committed with other
    /// operations, the error has the code [`ErrorCode::Committed`].
    ///
    /// If the commit is rejected while an earlier attempt may be in transit, the id is resolved with
    /// [`Self::resolve_commit`], and a new attempt needs a new id. Every failure other than a
    /// rejection by the primary is [`Error::OutcomeUnknown`].
    pub async fn commit_with_id(
        &self,
        commit_id: impl AsRef<[u8]>,
        transaction: &Transaction,
    ) -> Result<Lsn> {
        (self.execute_commit("COMMIT", Some(commit_id.as_ref()), &transaction.operations)).await
    }

    /// Returns the LSN of the commit that has `commit_id`. `None` means that it was not applied
    /// and that it no longer can be. [`Error::OutcomeUnknown`] means that the id may have expired.
    pub async fn resolve_commit(&self, commit_id: impl AsRef<[u8]>) -> Result<Option<Lsn>> {
        let commit_id = commit_id.as_ref();
        let after_lsn = parse_embedded_lsn(commit_id)
            .or_else(|| Some(self.get_unsettled_ids().0.lock().get(commit_id)?.after_lsn));
        let result = self.resolve_after(commit_id, after_lsn.unwrap_or(0)).await;
        result.map_err(|error| match error.get_code() {
            Some(ErrorCode::Expired) => report_unknown(commit_id, error),
            _ => error,
        })
    }

    /// Sends the command `name` under `commit_id`, or a new id, until its outcome is certain.
    pub(crate) async fn execute_commit(
        &self,
        name: &str,
        commit_id: Option<&[u8]>,
        arguments: &Command,
    ) -> Result<Lsn> {
        Ok(self
            .fetch_commit_reply(name, commit_id, arguments)
            .await?
            .lsn)
    }

    /// As [`Self::execute_commit`], with the returned values.
    pub(crate) async fn fetch_commit_reply(
        &self,
        name: &str,
        commit_id: Option<&[u8]>,
        arguments: &Command,
    ) -> Result<CommitReply> {
        let Some(commit_id) = commit_id else {
            let after_lsn = self.get_router().get_recent_primary_lsn().await?;
            let commit_id = generate_commit_id(after_lsn).into_bytes();
            return (self.commit_after(name, &commit_id, after_lsn, arguments, false)).await;
        };
        if commit_id == b"-" {
            let reason = "the commit id - disables deduplication, which makes a resend unsafe";
            return Err(Error::InvalidArgument(reason));
        }
        let after_lsn = match parse_embedded_lsn(commit_id) {
            // It gets no entry, because any process may have sent it, whichever has created it.
            Some(after_lsn) => after_lsn,
            None => {
                let recent_lsn = (self.get_router().get_recent_primary_lsn().await)
                    .map_err(|error| report_unknown(commit_id, error))?;
                // The entry is made first, so that it remains if this call is cancelled.
                self.get_unsettled_ids().add_call(commit_id, recent_lsn)
            }
        };
        let result = (self.commit_after(name, commit_id, after_lsn, arguments, true)).await;
        if result.is_ok() {
            self.get_unsettled_ids().0.lock().remove(commit_id);
        }
        result
    }

    /// Sends the schema command `name` until its `VERSION` is current. An attempt that outlives this
    /// call then cannot undo a later schema command of any client.
    pub(crate) async fn execute_schema_command(
        &self,
        name: &str,
        arguments: &Command,
    ) -> Result<Lsn> {
        let mut version = self.get_router().get_recent_primary_lsn().await?;
        let mut deadline = None;
        loop {
            let mut versioned = Command::default();
            versioned
                .add("VERSION")
                .add_integer(version)
                .append(arguments);
            let result = self.execute_commit(name, None, &versioned).await;
            match &result {
                Err(Error::Server(error))
                    if deadline.is_none_or(|deadline| Instant::now() < deadline)
                        && let Some(current_version) = error.get_schema_version() =>
                {
                    version = current_version;
                    let retry_timeout = self.get_router().get_options().retry_timeout;
                    deadline = deadline.or(Instant::now().checked_add(retry_timeout));
                }
                _ => return result,
            }
        }
    }

    async fn commit_after(
        &self,
        name: &str,
        commit_id: &[u8],
        after_lsn: Lsn,
        arguments: &Command,
        is_from_caller: bool,
    ) -> Result<CommitReply> {
        let mut command = build_command(name, commit_id, after_lsn);
        command.append(arguments);
        let report_unknown = |cause| report_unknown(commit_id, cause);
        let outcome = self.get_router().execute_on_primary(&command).await;
        let rejection = match outcome.result {
            Ok(reply) => return self.observe_commit(reply),
            Err(error) => match error.get_code() {
                Some(ErrorCode::Conflict | ErrorCode::Invalid) => error,
                // The primary checks the grants for an operation after it has looked the id up.
                Some(ErrorCode::NoPermission) if matches!(&error, Error::Server(reply) if reply.message.starts_with("NOPERM operation=")) => {
                    error
                }
                // No attempt with these operations can commit under this id.
                Some(ErrorCode::Committed) => {
                    self.get_unsettled_ids().0.lock().remove(commit_id);
                    return Err(error);
                }
                Some(ErrorCode::Expired) => return Err(report_unknown(error)),
                _ if outcome.is_ambiguous || is_from_caller => return Err(report_unknown(error)),
                _ => return Err(error),
            },
        };
        let unsettled_ids = self.get_unsettled_ids();
        if !outcome.is_ambiguous && (!is_from_caller || unsettled_ids.remove_only_call(commit_id)) {
            return Err(rejection);
        }
        // An earlier attempt may still be in transit, and could commit after this rejection.
        let resolution = Box::pin(self.resolve_after(commit_id, after_lsn)).await;
        if resolution.map_err(report_unknown)?.is_none() {
            unsettled_ids.0.lock().remove(commit_id);
            return Err(rejection);
        }
        // The id has committed. Only a resend shows whether it did so with these operations.
        match Box::pin(self.execute_on_primary(&command)).await {
            Ok(reply) => self.observe_commit(reply),
            Err(error) if error.get_code() == Some(ErrorCode::Committed) => Err(error),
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

    fn observe_commit(&self, reply: Value) -> Result<CommitReply> {
        let (lsn, values) = split_commit_reply(reply)?;
        let lsn = self.observe_lsn_reply(lsn)?;
        self.get_router().record_commit(lsn);
        Ok(CommitReply { lsn, values })
    }
}
