#!/usr/bin/env bash
# Runs the ledger load on five nodes that share one disk, with histories beyond their memory. Then restarts
# a follower without its page cache, and reads from it as soon as it is ready. Needs root.
#
# usage: cold-histories.sh DIRECTORY [BENCH_OPTION ...]
#   DIRECTORY  keeps the data, 20 GB by default, which a later run uses again
#   WAYBILL, NODE_MEMORY, SHIPMENTS, DURATION, BASE_PORT and CGROUP_PARENT override the values below.
set -euo pipefail

scripts=$(dirname "$0")/peak-hour directory=$1 base_port=${BASE_PORT:-7400}
export WAYBILL=${WAYBILL:-target/release/waybill} NODE_MEMORY=${NODE_MEMORY:-1200M}
export CGROUP_PARENT=${CGROUP_PARENT:-/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)}
load=("$WAYBILL" bench --json --shipments "${SHIPMENTS:-2500000}" --history-events 10 "${@:2}")
primary=127.0.0.1:$base_port follower=127.0.0.1:$((base_port + 4))

start_node() {
    local upstream=()
    (($1 == 0)) || upstream=("$primary")
    SERVE_OPTIONS="--log-retention 512MiB --http-listen 127.0.0.1:$((base_port + 10 + $1))" \
        "$scripts/start-node.sh" "$directory/$1/data" "$directory/$1" "127.0.0.1:$((base_port + $1))" "${upstream[@]}"
}

wait_until_ready() {
    timeout 60 bash -c "until curl -fso /dev/null 127.0.0.1:$((base_port + 10 + $1))/ready; do sleep 0.02; done"
}

kill_node() {
    local pid
    pid=$(<"$directory/$1/node.pid")
    kill -KILL "$pid"
    tail --pid "$pid" --sleep-interval 0.05 -f /dev/null
    rmdir "$CGROUP_PARENT/waybill-$((base_port + $1))"
}

trap 'for index in {0..4}; do kill_node "$index" || true; done' EXIT
for index in {0..4}; do start_node "$index"; done
for index in {0..4}; do wait_until_ready "$index"; done
"${load[@]}" --address "$primary" --duration "${DURATION:-60}" >"$directory/load.json" 2>&1 || true
"$scripts/summarize.py" --window-count 1 "$directory/load.json"
tail -qn 1 "$directory/4/monitor.log"

"${load[@]}" --address "$primary" --duration 20 --read-rate 0 --import-interval 0 &>/dev/null &
writer_pid=$!
sleep 1
kill_node 4
sync
find "$directory/4/data" -type f -exec dd if={} iflag=nocache count=0 status=none \;
start_time=$EPOCHREALTIME
start_node 4
wait_until_ready 4
echo "ready after $(awk "BEGIN { print $EPOCHREALTIME - $start_time }") s"
"${load[@]}" --address "$primary,$follower" --no-discovery --read-only --read-rate 37500 --read-connections 16 \
    --warm-up 0 --duration 5 --window-ms 1000 >"$directory/restart.json" 2>&1 || true
"$scripts/summarize.py" --window-count 1 "$directory/restart.json"
kill "$writer_pid" 2>/dev/null || true
