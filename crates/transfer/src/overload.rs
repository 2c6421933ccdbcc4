//! Lets a long transfer outlast a node's shortage of memory for replies.

use waybill_client::{Error, ErrorCode};

/// Logs a refusal for lack of memory and returns `None` for it; the caller then repeats its read.
/// Slow readers can hold that memory for longer than the client's retry timeout.
pub fn ignore_memory_refusal<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error)
            if error.is_reply_too_large() && error.get_code() == Some(ErrorCode::TryAgain) =>
        {
            tracing::warn!("{error}; retrying");
            Ok(None)
        }
        result => result.map(Some),
    }
}
