//! Rules that select operations to fail, hold, delay or preempt.

use std::path::Path;
use std::time::Duration;

/// A class of operations that a [`Fault`] can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Opens an existing file.
    Open,
    /// Creates a file or directory.
    Create,
    /// Reads a file.
    Read,
    /// Writes a file. An injected failure first writes a seeded prefix.
    Write,
    /// Truncates, extends or allocates a file.
    SetLength,
    /// Syncs a file. An injected failure leaves its unsynced pages readable, but no later sync
    /// writes them unless they are written again.
    SyncFile,
    /// Syncs a directory. An injected failure leaves its changes unsynced.
    SyncDirectory,
    /// Renames a file or directory. It is selected by the destination path.
    Rename,
    /// Removes a file or an empty directory.
    Remove,
    /// Lists a directory.
    List,
}

/// Fails selected operations with `EIO`.
#[derive(Clone, Debug)]
pub struct Fault {
    operation: Operation,
    pattern: PathPattern,
    skip_count: u64,
    failure_count: u64,
}

impl Fault {
    /// Fails the next `operation` whose absolute path contains `path_pattern`.
    pub fn new(operation: Operation, path_pattern: &str) -> Self {
        Self {
            operation,
            pattern: PathPattern::new(path_pattern),
            skip_count: 0,
            failure_count: 1,
        }
    }

    /// Lets the first `skip_count` selected operations succeed.
    pub fn with_skip_count(self, skip_count: u64) -> Self {
        Self { skip_count, ..self }
    }

    /// Fails `failure_count` operations instead of one. `u64::MAX` makes the fault permanent.
    pub fn with_failure_count(self, failure_count: u64) -> Self {
        Self {
            failure_count,
            ..self
        }
    }

    /// Counts an operation and returns whether it fails.
    pub(crate) fn record_operation(&mut self, operation: Operation, path: &Path) -> bool {
        if self.operation != operation || self.failure_count == 0 || !self.pattern.matches(path) {
            return false;
        }
        if self.skip_count > 0 {
            self.skip_count -= 1;
            return false;
        }
        self.failure_count -= 1;
        true
    }
}

/// Matches the absolute paths that contain a substring.
#[derive(Clone, Debug)]
pub struct PathPattern(String);

impl PathPattern {
    pub fn new(substring: &str) -> Self {
        Self(substring.to_owned())
    }

    pub fn matches(&self, path: &Path) -> bool {
        path.to_string_lossy().contains(&self.0)
    }
}

/// Delays the file and directory syncs that `pattern` matches.
pub struct DelayRule {
    pub pattern: PathPattern,
    pub delay: Duration,
}

/// Blocks the file and directory syncs that `pattern` matches.
pub struct HoldRule {
    pub pattern: PathPattern,
    pub blocked_count: usize,
}

/// Runs `callback` before the next open that `pattern` matches.
pub struct OpenHook {
    pub pattern: PathPattern,
    pub callback: Box<dyn FnOnce() + Send>,
}
