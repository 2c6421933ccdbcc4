#!/usr/bin/env bash
# Runs all fuzz targets at once, each for $1 seconds (default 10).
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
install_fuzzer
seconds=${1:-10}
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/fuzz")
options=(--sanitizer none --debug-assertions --codegen-units 16 --target-dir "$target_directory")

run_target() {
    local output
    if ! output=$(cargo fuzz run "${options[@]}" "$1" -- -max_total_time="$seconds" -len_control=0 2>&1); then
        tail -n 60 <<<"$output" >&2
        return 1
    fi
    echo "$1: $(grep '^Done' <<<"$output")"
}

cargo fuzz build "${options[@]}"
process_ids=()
for target in $(cargo fuzz list); do
    run_target "$target" &
    process_ids+=($!)
done
for process_id in "${process_ids[@]}"; do
    wait "$process_id"
done
