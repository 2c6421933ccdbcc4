#!/usr/bin/env bash
# Runs a small seeded share of the history checker on real processes. It fits on two cores.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
cargo build --locked --package waybill-db --package waybill-checker
binary_directory=${CARGO_TARGET_DIR:-target}/debug

run_checker() {
    "$binary_directory/waybill-checker" "$1" "$binary_directory/waybill" --seed 1 --scale 0.01 "${@:2}"
}

run_checker faults --fault-count 1 --round-seconds 15
run_checker faults --fault-count 1 --round-seconds 15 --indexes
run_checker chain-crash
run_checker chain-crash --sync-followers 0
run_checker large-log
run_checker lagging-follower
run_checker lagging-follower --sync-followers 0
run_checker table-damage
run_checker archive-catch-up
run_checker failover
run_checker failover --indexes
password=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')
WAYBILL_PASSWORD=$password WAYBILL_ADMIN_PASSWORD=$password \
    run_checker failover --users --faults destroy,switchover,isolate-primary,old-primary-disk,power-loss,empty-voter
run_checker failover --sync-followers 0
run_checker failover --sync-followers 2
run_checker failover --sync-followers 2 --faults quorum-outage,slow-disks
