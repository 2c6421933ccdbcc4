//! Logs who asks to delete many rows at once.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waybill_protocol::{Arguments, Quoted, RowAction};

use crate::clients::Client;

/// An application can delete a range in every commit, so only this many per second are logged.
const MAX_LINES_PER_SECOND: u64 = 10;
const KEYWORD: &[u8] = b"DELETERANGE";

#[derive(Default)]
pub struct DeletionLog(Mutex<Window>);

#[derive(Default)]
struct Window {
    start_time: Option<Instant>,
    line_count: u64,
    /// The commits that were not logged since the last line.
    omitted_count: u64,
}

impl DeletionLog {
    /// Logs the first `DELETERANGE` among the `operations` of a commit.
    #[inline]
    pub fn record_commit(&self, client: &Client, operations: &Arguments<'_>) {
        if operations
            .clone()
            .any(|word| word.eq_ignore_ascii_case(KEYWORD))
        {
            self.log_first_range(client, operations.clone());
        }
    }

    #[cold]
    fn log_first_range(&self, client: &Client, mut operations: Arguments<'_>) {
        // The commit itself reports a syntax error.
        let _ = operations.take_import();
        while let Ok(operation) = operations.take_operation(0) {
            let RowAction::DeleteRange(before) = operation.action else {
                continue;
            };
            if let Some(omitted_count) = self.admit_line() {
                tracing::info!(
                    table = %Quoted(operation.table),
                    from = %Quoted(operation.key),
                    before = %Quoted(before),
                    %client,
                    omitted_count,
                    "DELETERANGE requested"
                );
            }
            return;
        }
    }

    /// Returns the number of omitted lines before this one, or `None` if it is omitted too.
    fn admit_line(&self) -> Option<u64> {
        let mut window = self.0.lock();
        let has_ended = |start_time: Instant| start_time.elapsed() >= Duration::from_secs(1);
        if window.start_time.is_none_or(has_ended) {
            window.start_time = Some(Instant::now());
            window.line_count = 0;
        }
        if window.line_count == MAX_LINES_PER_SECOND {
            window.omitted_count += 1;
            return None;
        }
        window.line_count += 1;
        Some(std::mem::take(&mut window.omitted_count))
    }
}
