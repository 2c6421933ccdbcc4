#!/usr/bin/env bash
# Runs `waybill bench` with two indexes on its shipments, and builds a third during the measurement.
#
# usage: GENERATOR=benchmarks/ledger-indexes.sh benchmarks/ledger-load.sh [BENCH_OPTION ...]
#   BUILD_AFTER  seconds into the measurement at which the third build starts (default: 15)
#   RESP_CLIENT  default: valkey-cli
set -euo pipefail

waybill=${WAYBILL:-target/release/waybill}

send_command() {
    "${RESP_CLIENT:-valkey-cli}" -e -h "${WAYBILL_ADDRESS%:*}" -p "${WAYBILL_ADDRESS##*:}" "$@"
}

build_third_index() {
    sleep "${BUILD_AFTER:-15}"
    local start_seconds=$SECONDS reply
    send_command INDEX.CREATE - shipments by_scan_count 1 scan_count >/dev/null
    until reply=$(send_command READ FIND shipments INDEX by_scan_count LIMIT 1 2>&1); do
        [[ $reply == TRYAGAIN* ]] || { echo "the third index was not built: $reply"; return; }
        sleep 0.2
    done
    echo "built the third index in $((SECONDS - start_seconds)) s"
}

watch_generator() {
    while read -r line; do
        echo "$line" >&2
        if [[ $line == measuring* ]]; then build_third_index >&2 & fi
    done
}

# The benchmark repeats this definition. Each scan changes both indexes.
send_command TABLE.CREATE shipments scan_count INT status INT depot INT updated_at INT parties TEXT
send_command INDEX.CREATE - shipments by_depot 2 depot status
send_command INDEX.CREATE - shipments by_update 1 updated_at
"$waybill" bench "$@" 2> >(watch_generator)
