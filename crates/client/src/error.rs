//! The errors of the client, and error replies.

use std::io;
use std::sync::Arc;

use waybill_protocol::SCHEMA_VERSION_FIELD;

use crate::{ErrorCode, Lsn};

/// The result of a client operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failed client operation. A failed [`Client::commit`](crate::Client::commit) was not applied
/// unless the error is [`Error::OutcomeUnknown`].
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The node sent an error reply.
    #[error(transparent)]
    Server(ServerError),
    /// No connection could be opened, so the request was not sent.
    #[error("cannot connect to {address}: {cause}")]
    Connect {
        /// The address of the node.
        address: String,
        /// The error of the operating system or of the TLS handshake.
        cause: Arc<io::Error>,
    },
    /// The connection failed or timed out. The node may have executed the request.
    #[error("connection to {address} failed: {cause}")]
    Disconnected {
        /// The address of the node.
        address: String,
        /// The error of the operating system or the reply parser.
        cause: Arc<io::Error>,
    },
    /// The request was not sent, because the node belongs to another database, is in an earlier
    /// term, has halted, is isolated, or is not the primary.
    #[error("cannot use {address}: {reason}")]
    Ineligible {
        /// The address of the node.
        address: String,
        /// What the node has reported.
        reason: String,
    },
    /// This call, or an earlier one with the same id, may have been applied. Commit the transaction
    /// again with this id, or pass the id to [`Client::resolve_commit`](crate::Client::resolve_commit).
    /// If the cause has the code [`ErrorCode::Expired`], only the data can tell.
    #[error("the outcome of commit {} is unknown: {cause}", commit_id.escape_ascii())]
    OutcomeUnknown {
        /// The id under which the commit was sent.
        commit_id: Vec<u8>,
        /// The failure of the last attempt.
        cause: Box<Error>,
    },
    /// A reply does not have the documented shape.
    #[error("invalid reply: {0}")]
    Protocol(String),
    /// A column does not convert to the requested type.
    #[error("column {column} of row \"{}\" is not {expected}", key.escape_ascii())]
    ColumnType {
        /// The key of the row.
        key: Vec<u8>,
        /// The name of the column.
        column: String,
        /// The requested Rust type.
        expected: &'static str,
    },
    /// The caller passed a value that cannot be used.
    #[error("invalid argument: {0}")]
    InvalidArgument(&'static str),
}

impl Error {
    /// Returns the code of an error reply.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Server(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Connect { .. } | Self::Disconnected { .. } | Self::Ineligible { .. }
        ) || self.get_code().is_some_and(ErrorCode::is_transient)
    }

    /// Returns whether the reply exceeds the size limit or the node's free memory, so that a request
    /// for fewer rows may succeed.
    pub fn is_reply_too_large(&self) -> bool {
        let reasons = ["the reply exceeds", "no memory for another large reply"];
        matches!(self, Self::Server(error) if reasons.iter().any(|text| error.message.contains(text)))
    }

    /// Returns whether the request may have taken effect despite this error.
    pub fn is_ambiguous(&self) -> bool {
        matches!(
            self,
            Self::Disconnected { .. } | Self::OutcomeUnknown { .. }
        ) || self.get_code() == Some(ErrorCode::Unknown)
    }
}

/// An error reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ServerError {
    /// The first word of `message`. A code that this release does not know counts as `ERR`.
    pub code: ErrorCode,
    /// The complete reply.
    pub message: String,
}

impl ServerError {
    /// Parses the text of an error reply, without its type byte and line ending.
    pub fn parse(text: &[u8]) -> Self {
        let message = String::from_utf8_lossy(text).into_owned();
        let code = message.split(' ').next().and_then(ErrorCode::parse);
        let code = code.unwrap_or(ErrorCode::Invalid);
        Self { code, message }
    }

    /// Returns the index of the operation that caused the rejection of a commit.
    pub fn get_operation_index(&self) -> Option<usize> {
        self.get_field("operation=")?.parse().ok()
    }

    /// Returns the LSN at which the id of a `COMMITTED` reply has committed with other operations.
    pub fn get_commit_lsn(&self) -> Option<Lsn> {
        let lsn = self.get_field("lsn=")?.parse().ok();
        lsn.filter(|_| self.code == ErrorCode::Committed)
    }

    /// Returns the address that a `READONLY` reply names.
    pub fn get_primary_address(&self) -> Option<&str> {
        self.get_field("primary=")
            .filter(|_| self.code == ErrorCode::ReadOnly)
    }

    /// Returns the schema version that the `VERSION` of a refused schema command must reach.
    pub(crate) fn get_schema_version(&self) -> Option<u64> {
        let version = self.get_field(SCHEMA_VERSION_FIELD)?.parse().ok();
        version.filter(|_| self.code == ErrorCode::Conflict)
    }

    /// If the request named a discarded LSN, returns the one at which the history continues.
    pub fn get_lsn_after_discarded(&self) -> Option<Lsn> {
        let (_, reason) = self
            .message
            .strip_prefix("DIVERGED LSN ")?
            .split_once(' ')?;
        let mut words = reason.strip_prefix("was discarded")?.rsplit("LSN ");
        words.find_map(|text| {
            text.split(|character: char| !character.is_ascii_digit())
                .next()?
                .parse()
                .ok()
        })
    }

    /// Returns whether the node has not applied the LSN that the request needs.
    pub(crate) fn is_caused_by_lag(&self) -> bool {
        let reasons = ["was not reached", "is ahead of this node"];
        self.code == ErrorCode::TryAgain && reasons.iter().any(|text| self.message.contains(text))
    }

    /// Returns whether the node has refused a read because its disk or its cores are saturated.
    pub(crate) fn is_caused_by_overload(&self) -> bool {
        self.code == ErrorCode::TryAgain && self.message.contains(" overloaded: ")
    }

    fn get_field(&self, prefix: &str) -> Option<&str> {
        let mut words = self.message.split(' ');
        let value = words.find_map(|word| word.strip_prefix(prefix))?;
        Some(value.trim_end_matches([':', ',', ';']))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_code_and_fields() {
        let conflict =
            ServerError::parse(b"CONFLICT operation=2 table=t key=\"a primary=x:1\": row exists");
        assert_eq!(conflict.code, ErrorCode::Conflict);
        assert_eq!(conflict.get_operation_index(), Some(2));
        assert_eq!(conflict.get_primary_address(), None);

        let reused = ServerError::parse(b"COMMITTED lsn=7: id \"a\" has committed");
        assert_eq!(reused.get_commit_lsn(), Some(7));

        let redirect = ServerError::parse(b"READONLY this node is a follower primary=[::1]:7400");
        assert_eq!(redirect.get_primary_address(), Some("[::1]:7400"));
        assert_eq!(ServerError::parse(b"").code, ErrorCode::Invalid);
    }
}
