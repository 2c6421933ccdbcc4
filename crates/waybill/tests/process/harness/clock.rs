//! Shifts the wall clock of a node.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use super::{Node, run_command};

/// Adds the seconds in `$CLOCK_OFFSET_FILE` to the wall clock of a process. With `$CLOCK_IS_FROZEN`,
/// they are its constant reading.
const CLOCK_LIBRARY_SOURCE: &str = r#"
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_s;
static int is_frozen;
__attribute__((constructor)) static void map_offset(void) {
    is_frozen = getenv("CLOCK_IS_FROZEN") != 0;
    offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (is_frozen && clock == CLOCK_REALTIME) *time = (struct timespec){0};
    if (offset_s && clock == CLOCK_REALTIME) time->tv_sec += *offset_s;
    return status;
}
"#;

/// Builds the clock library in `directory` for later starts of `primary`. Returns the offset file.
pub fn preload_clock_library(primary: &mut Node, directory: &TempDir) -> PathBuf {
    let [source_path, library_path, offset_path] =
        ["clock.c", "clock.so", "offset"].map(|name| directory.path().join(name));
    fs::write(&source_path, CLOCK_LIBRARY_SOURCE).unwrap();
    fs::write(&offset_path, [0; 8]).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]);
    run_command(compiler.args([&library_path, &source_path])).expect_status(0);
    primary.environment = vec![
        ("LD_PRELOAD", library_path),
        ("CLOCK_OFFSET_FILE", offset_path.clone()),
    ];
    offset_path
}

/// Starts `primary` with a clock that is frozen before its last election. All copies of its disk then
/// continue at the same LSN. Returns the directory of the clock library.
pub fn start_with_frozen_clock(primary: &mut Node) -> TempDir {
    let directory = TempDir::new().unwrap();
    let offset_path = preload_clock_library(primary, &directory);
    fs::write(offset_path, 1_700_000_000_i64.to_ne_bytes()).unwrap();
    primary.environment.push(("CLOCK_IS_FROZEN", "1".into()));
    primary.start();
    directory
}
