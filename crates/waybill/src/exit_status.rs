//! Exit statuses. Besides these, 0 is success.

use std::io::{self, Write};
use std::process::ExitCode;

use waybill_client::ErrorCode;
use waybill_replication::{CopyError, NodeError};
use waybill_server::ServerError;
use waybill_vfs::StorageError;

use crate::logging::{LogWriter, wait_for_queued_lines};
use crate::supervisor::EarlyExit;

pub const FAILURE: u8 = 1;
/// An option is invalid. A restart does not help.
const USAGE: u8 = 2;
/// Stored data is damaged, or nodes hold different data. A restart does not help.
pub const CORRUPTION: u8 = 3;
/// A benchmark got only right answers but exceeded a latency or lag limit.
pub const MISSED_LIMITS: u8 = 4;

/// Prints `error` on standard error and returns the exit status for it.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    // A reader such as `head` has seen enough. Socket errors are never a bare `io::Error`.
    let io_kind = error.downcast_ref().map(io::Error::kind);
    if io_kind != Some(io::ErrorKind::BrokenPipe) {
        // There is nowhere left to report a failure of this write.
        let _ = LogWriter.write_all(format!("error: {error:#}\n").as_bytes());
    }
    wait_for_queued_lines();
    if (error.downcast_ref()).is_some_and(ServerError::is_invalid_setting) {
        return ExitCode::from(USAGE);
    }
    let is_corruption = error.chain().any(is_corruption);
    ExitCode::from(if is_corruption { CORRUPTION } else { FAILURE })
}

fn is_corruption(error: &(dyn std::error::Error + 'static)) -> bool {
    let client_error = error.downcast_ref::<waybill_client::Error>();
    client_error.is_some_and(|error| error.get_code() == Some(ErrorCode::Corrupt))
        || (error.downcast_ref()).is_some_and(StorageError::is_corruption)
        || (error.downcast_ref()).is_some_and(NodeError::is_corruption)
        || (error.downcast_ref()).is_some_and(CopyError::is_corruption)
        || (error.downcast_ref()).is_some_and(ServerError::is_corruption)
        || (error.downcast_ref()).is_some_and(EarlyExit::is_corruption)
}
