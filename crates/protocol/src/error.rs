//! Error replies.

use std::fmt;

/// The first word of an error reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum ErrorCode {
    /// An `INSERT`, `UPDATE`, `CHECK` or `REQUIRE` condition failed.
    Conflict,
    /// The request is invalid or exceeds a limit.
    Invalid,
    /// A write was sent to a follower.
    ReadOnly,
    /// The node is recovering, catching up or re-seeding.
    Loading,
    /// A temporary condition prevented the request.
    TryAgain,
    /// `MINLSN` names an LSN that a promotion or restore discarded.
    Diverged,
    /// The change feed needs log that the node no longer retains.
    Truncated,
    /// Stored data failed its checksum.
    Corrupt,
    /// The write may or may not have been applied.
    Unknown,
    /// The commit id may have been used and forgotten since the LSN that `AFTER` names.
    Expired,
    /// `HELLO` named an unsupported protocol version.
    NoProtocol,
    /// The connection has not authenticated.
    NoAuth,
    /// The password or the user name is wrong.
    WrongPassword,
    /// The role or the user of the connection does not allow the command.
    NoPermission,
    /// `EXEC` has executed nothing, as `MULTI` is not supported.
    ExecAbort,
    /// The commit id has committed, but with other operations.
    Committed,
}

impl ErrorCode {
    /// Every code, at the index of its discriminant.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Returns the code that [`Self::as_str`] spells as `word`.
    pub fn parse(word: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|code| code.as_str() == word)
    }

    /// Returns whether the same request may succeed later or on another node.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Self::ReadOnly | Self::Loading | Self::TryAgain | Self::Unknown
        )
    }

    /// Returns the code as it appears on the wire.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Conflict => "CONFLICT",
            Self::Invalid => "ERR",
            Self::ReadOnly => "READONLY",
            Self::Loading => "LOADING",
            Self::TryAgain => "TRYAGAIN",
            Self::Diverged => "DIVERGED",
            Self::Truncated => "TRUNCATED",
            Self::Corrupt => "CORRUPT",
            Self::Unknown => "UNKNOWN",
            Self::Expired => "EXPIRED",
            Self::NoProtocol => "NOPROTO",
            Self::NoAuth => "NOAUTH",
            Self::WrongPassword => "WRONGPASS",
            Self::NoPermission => "NOPERM",
            Self::ExecAbort => "EXECABORT",
            Self::Committed => "COMMITTED",
        }
    }
}

/// An error that is reported to a client.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} {message}", code.as_str())]
pub struct Error {
    /// The class of the error.
    pub code: ErrorCode,
    /// The cause.
    pub message: Box<str>,
}

impl Error {
    /// Creates an error.
    #[cold]
    pub fn new(code: ErrorCode, message: impl fmt::Display) -> Self {
        Self {
            code,
            message: message.to_string().into(),
        }
    }

    /// Creates an `ERR` error.
    #[cold]
    pub fn invalid(message: impl fmt::Display) -> Self {
        Self::new(ErrorCode::Invalid, message)
    }

    /// Returns the index that [`Self::at_operation`] or [`Self::at_row`] has added.
    pub fn get_operation_index(&self) -> Option<usize> {
        let mut words = self.message.strip_prefix("operation=")?.split([' ', ':']);
        words.next()?.parse().ok()
    }

    /// Prefixes the message with the index of the operation that failed.
    #[cold]
    pub fn at_operation(self, index: usize) -> Self {
        Self::new(
            self.code,
            format_args!("operation={index}: {}", self.message),
        )
    }

    /// Prefixes the message with the index, table and key of the operation that failed.
    #[cold]
    pub fn at_row(self, index: usize, table: &[u8], key: &[u8]) -> Self {
        let table = table[..table.len().min(crate::limits::MAX_NAME_BYTES)].escape_ascii();
        let location = format!("operation={index} table={table} key={}", Quoted(key));
        Self::new(self.code, format_args!("{location}: {}", self.message))
    }
}

/// Displays client input in double quotes, escaped to one ASCII line. Input longer than any valid
/// key is cut off and followed by `...`.
#[derive(Clone, Copy, Debug)]
pub struct Quoted<'a>(pub &'a [u8]);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const EXCERPT_BYTES: usize = 64;
        if self.0.len() > crate::limits::MAX_KEY_BYTES {
            write!(
                formatter,
                "\"{}\"...",
                self.0[..EXCERPT_BYTES].escape_ascii()
            )
        } else {
            write!(formatter, "\"{}\"", self.0.escape_ascii())
        }
    }
}
