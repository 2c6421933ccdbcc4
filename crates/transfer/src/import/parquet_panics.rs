//! Reports a panic of the `parquet` crate as a damaged file.
//!
//! That crate panics on some invalid input. A release build aborts on a panic, so `catch_unwind` cannot
//! turn it into an error; only the panic hook runs before the abort.

use std::cell::RefCell;
use std::panic;
use std::path::{Path, PathBuf};

use anyhow::anyhow;

thread_local! {
    /// The file that this thread is decoding.
    static DECODED_PATH: RefCell<Option<PathBuf>> = const { RefCell::new(None) };
}

/// Makes a panic during the decoding of a Parquet file call `exit_with_error`. Other panics keep their hook.
pub fn install_parquet_panic_hook(exit_with_error: fn(&anyhow::Error) -> !) {
    let previous_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| match DECODED_PATH.take() {
        Some(path) => exit_with_error(&anyhow!(
            "nothing was imported: {}: the file is damaged; the Parquet decoder reports: {}",
            path.display(),
            info.payload_as_str().unwrap_or("no reason")
        )),
        None => previous_hook(info),
    }));
}

/// Calls `decode`, and attributes a panic in it to the file at `path`.
pub fn run_decoder<T>(path: &Path, decode: impl FnOnce() -> T) -> T {
    DECODED_PATH.set(Some(path.into()));
    let result = decode();
    DECODED_PATH.set(None);
    result
}
