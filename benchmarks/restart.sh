#!/usr/bin/env bash
# Kills a primary at peak load, and prints how long it takes to serve again and how much log it replays.
#
# usage: restart.sh LOAD_SECONDS ...   (one kill after each period of load)
#   WAYBILL    the server binary (default: target/release/waybill)
#   BASE_PORT  default 7400
#   TMPDIR     holds the data, which is removed afterwards
set -euo pipefail

waybill=${WAYBILL:-target/release/waybill}
address=127.0.0.1:${BASE_PORT:-7400}
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

start_primary() {
    : >"$directory/log"
    "$waybill" serve --data-dir "$directory/data" --listen "$address" >"$directory/log" 2>&1 &
    server_pid=$!
    timeout 60 bash -c "until grep -q 'serving as' '$directory/log'; do sleep 0.01; done"
}

"$waybill" init --data-dir "$directory/data" >/dev/null
start_primary
for load_seconds in "$@"; do
    "$waybill" bench --address "$address" --commit-rate max --read-rate 0 --import-interval 0 \
        --warm-up 0 --duration 3600 >/dev/null 2>&1 &
    generator_pid=$!
    sleep "$load_seconds"
    kill -KILL "$server_pid" "$generator_pid"
    start_ms=$(date +%s%3N)
    wait "$server_pid" "$generator_pid" 2>/dev/null || true
    start_primary
    echo "served after $(($(date +%s%3N) - start_ms)) ms; $(grep -o 'log_bytes=[0-9]*' "$directory/log")"
done
