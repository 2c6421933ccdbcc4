//! Checks each reply that a client receives against the history.

use std::time::Duration;

use waybill_engine::Outcome;
use waybill_protocol::{Error, ErrorCode};
use waybill_wal::Lsn;

use super::Model;
use super::request::{Request, RequestIndex};
use super::state::State;
use crate::Result;
use crate::violation::{ensure, violation};

/// One transmission of a request, or of a `COMMIT.RESOLVE` for its id.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub index: RequestIndex,
    pub is_resolve: bool,
    /// The applied LSN of the primary when it parsed the command.
    pub bind_lsn: Lsn,
    /// The applied LSN of the primary when it queued the command, or a higher acknowledged one.
    pub submit_lsn: Lsn,
}

impl Model {
    pub fn record_submission(&mut self, attempt: &Attempt) {
        let record = &mut self.requests[attempt.index];
        record.is_resolve_sent |= attempt.is_resolve;
        record.live_attempt_count += usize::from(!attempt.is_resolve);
    }

    /// Checks the reply to `attempt`. Returns the name of its counter.
    pub fn check_reply(
        &mut self,
        attempt: &Attempt,
        reply: &Result<Outcome, Error>,
        now: Duration,
    ) -> Result<&'static str> {
        let durable_lsn = self.get_last_entry().position.lsn;
        let record = &self.requests[attempt.index];
        match reply {
            Ok(outcome) if let Some(lsn) = outcome.get_commit_lsn() => {
                ensure!(
                    lsn <= durable_lsn,
                    WitnessedBeforeExposure,
                    "{attempt:?} is acknowledged at LSN {lsn} with durable_lsn={durable_lsn}"
                );
                ensure!(
                    record.commit_lsns.contains(&lsn),
                    ExactlyOnce,
                    "{attempt:?} is acknowledged at LSN {lsn} with commit_lsns={:?}",
                    record.commit_lsns
                );
                self.check_returned_values(attempt, outcome, lsn)?;
                if self.acknowledgements.last().is_none_or(|last| last.1 < lsn) {
                    self.acknowledgements.push((now, lsn));
                }
                Ok(match (lsn <= attempt.submit_lsn, outcome) {
                    (true, Outcome::Returned(..)) => "replies: deduplicated with values",
                    (true, _) => "replies: deduplicated",
                    (false, _) => "replies: committed",
                })
            }
            Ok(Outcome::Fenced) if attempt.is_resolve => {
                ensure!(
                    record.is_fenced,
                    WitnessedBeforeExposure,
                    "{attempt:?} is answered before its fence is durable"
                );
                Ok("replies: fenced")
            }
            Err(error) if error.code == ErrorCode::Unknown => Ok("replies: unknown"),
            Err(error) => self.check_rejection(attempt, error, now),
            Ok(outcome) => Err(violation!(
                Serializability,
                "{attempt:?} is answered with {outcome:?}"
            )),
        }
    }

    /// `outcome` acknowledges the commit at `lsn`.
    fn check_returned_values(&self, attempt: &Attempt, outcome: &Outcome, lsn: Lsn) -> Result {
        let expected = match attempt.is_resolve {
            true => &[][..],
            false => &self.entries[&lsn].state.returned_numbers,
        };
        let actual = match outcome {
            Outcome::Returned(_, values) => {
                Vec::from_iter(values.iter_values().map(|text| text.map(Vec::from)))
            }
            _ => Vec::new(),
        };
        let expected_texts = expected
            .iter()
            .map(|number| number.map(|number| number.to_string().into_bytes()));
        ensure!(
            actual.into_iter().eq(expected_texts),
            Serializability,
            "{attempt:?} is answered with {outcome:?}, expected the values {expected:?}"
        );
        Ok(())
    }

    /// Returns whether `predicate` holds for a state from `lsn` to the end of the history.
    pub fn has_state_since(&self, lsn: Lsn, predicate: impl Fn(&State) -> bool) -> bool {
        self.entries
            .range(lsn..)
            .any(|(_, entry)| predicate(&entry.state))
    }

    fn check_rejection(
        &mut self,
        attempt: &Attempt,
        error: &Error,
        now: Duration,
    ) -> Result<&'static str> {
        let record = &mut self.requests[attempt.index];
        record.live_attempt_count -= usize::from(!attempt.is_resolve);
        let record = &self.requests[attempt.index];
        let (request, commit_lsns) = (&*record.request, &record.commit_lsns);
        ensure!(
            record.live_attempt_count >= commit_lsns.len(),
            ExactlyOnce,
            "{attempt:?} is rejected with \"{error}\", but has committed at {commit_lsns:?}"
        );
        match error.code {
            ErrorCode::TryAgain => return Ok("replies: try again"),
            ErrorCode::Corrupt => return Ok("replies: corrupt"),
            _ => {}
        }
        ensure!(
            self.may_repeat(attempt.index, now)
                || commit_lsns.iter().all(|&lsn| lsn > attempt.submit_lsn),
            ExactlyOnce,
            "{attempt:?} is rejected with \"{error}\", but its id has committed at {commit_lsns:?}"
        );
        if error.code == ErrorCode::Conflict && request.has_id() && !attempt.is_resolve {
            ensure!(
                record.has_conflicted,
                WitnessedBeforeExposure,
                "{attempt:?} is rejected with \"{error}\" before its conflict is durable"
            );
            return Ok("replies: conflict");
        }
        let is_rejected_in = |state: &State| {
            state
                .execute(attempt.index, request, (Lsn::MAX, Lsn::MAX))
                .err()
                == Some(error.code)
        };
        let is_unbound_in = |state: &State| match request {
            Request::Commit {
                import, operations, ..
            } => {
                !state.can_bind(operations)
                    || import.as_ref().is_some_and(|import| !import.is_confirmed)
            }
            _ => false,
        };
        // A resend after the expiry of its id can find the index failed.
        let has_failed_index = matches!(request, Request::CreateIndex { table, index }
            if self.has_state_since(0, |state| state.violates_index(table, &index.name)));
        let is_explained = !attempt.is_resolve
            && (self.has_state_since(attempt.submit_lsn, is_rejected_in)
                || (error.code == ErrorCode::Invalid
                    && (record.is_fenced
                        || has_failed_index
                        || self.has_state_since(attempt.bind_lsn, is_unbound_in))));
        ensure!(
            is_explained,
            Serializability,
            "no durable state explains \"{error}\" for {attempt:?}"
        );
        Ok(if error.code == ErrorCode::Conflict {
            "replies: conflict"
        } else {
            "replies: invalid"
        })
    }
}
