#!/usr/bin/env bash
# Runs the tests of the crates that manage memory with unsafe code under AddressSanitizer.
# It checks heap allocations, but not the bounds within the huge pages of a large memtable.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
# The stable toolchain has the sanitizer's runtime, but accepts its flag only with RUSTC_BOOTSTRAP.
export RUSTC_BOOTSTRAP=1 RUSTFLAGS=-Zsanitizer=address

# An explicit target keeps the flag from build scripts and procedural macros.
run_tests() {
    cargo test --locked --target "$(rustc --print host-tuple)" --target-dir "${CARGO_TARGET_DIR:-target}/sanitizer" "$@"
}

run_tests --tests --package waybill-memtable --package waybill-prefetch --package waybill-sstable --package waybill-vfs
run_tests --lib --package waybill-store
run_tests --test store --package waybill-store -- caches:: parallel_inserts::
# The cache of a thread is never freed.
ASAN_OPTIONS=detect_leaks=0 run_tests --lib --package waybill-server -- allocator::
