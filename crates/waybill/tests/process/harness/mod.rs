//! Starts, observes and injects faults into processes of the binary under test.

mod browser;
mod clock;
mod cluster;
mod command;
mod connection;
mod counter_load;
mod disk;
mod http;
mod http_filter;
mod load;
mod node;
mod repository;
mod secrets;

use std::io::Write;
use std::time::{Duration, Instant};

pub use browser::Browser;
pub use clock::{preload_clock_library, start_with_frozen_clock};
pub use cluster::TestCluster;
pub use command::{
    Output, build_command, dump_frames, is_running, run_command, run_in_directory, send_signal,
};
pub use connection::{Connection, encode_commands, generate_puts};
pub use counter_load::run_with_load;
pub use disk::{Disk, flip_bit, overwrite_bytes};
pub use http::send_http_request;
pub use http_filter::HttpFilter;
pub use load::Load;
pub use node::{ASYNCHRONOUS, Node};
pub use repository::{BackgroundProcess, Repository};
pub use secrets::{PASSWORD_SUFFIX, Secrets};
pub use waybill_testkit::{DumpedFrame, Proxy};

/// Only bounds a hung test; no test depends on timing.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a random loopback address with port 0. No other test uses that address, so a port that
/// was bound on it stays free for a process that binds it later.
pub fn generate_listen_address() -> String {
    let [a, b, c]: [u8; 3] = std::array::from_fn(|_| rand::random_range(1..255));
    format!("127.{a}.{b}.{c}:0")
}

/// Polls `condition` until it holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timeout waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Runs the assertions in `check` for several heartbeat and reconnect intervals, to show that
/// something does not happen. A slow machine weakens this check but cannot fail it.
pub fn check_repeatedly(mut check: impl FnMut()) {
    for _ in 0..15 {
        check();
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(
        text.contains(expected),
        "expected {expected:?} in {text:.2000}"
    );
}

/// Unlike `eprintln!`, a direct write is not captured by the test runner.
pub fn report_skip(reason: impl std::fmt::Display) {
    let thread = std::thread::current();
    let test_name = thread.name().unwrap_or_default();
    let line = format!("skipped: {test_name}: {reason}\n");
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}
