#!/usr/bin/env bash
# Starts a lone primary with empty caches under the commits of the peak hour, and shows whether it works
# off its backlog. Needs root. The shipments, the commit ids and the runs stay for the next call.
#
# usage: start-cold.sh DATA_DIRECTORY
#   The variables of start-node.sh and run-load.sh apply, and ADDRESS. CPU_LIST pins the primary.
set -euo pipefail

scripts=$(dirname "$0") data_directory=$1 address=${ADDRESS:-127.0.0.1:7400}
export DURATION=${DURATION:-60} SHIPMENTS=${SHIPMENTS:-14000000} RETENTION=${RETENTION:-30}
export NODE_MEMORY=${NODE_MEMORY:-1250M} SERVE_OPTIONS=${SERVE_OPTIONS:---log-retention 256MiB}
export CGROUP_PARENT=${CGROUP_PARENT:-/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)}
output_directory=$(mktemp -d)

start_primary() {
    taskset -c "${CPU_LIST:-0-5}" "$scripts/start-node.sh" "$data_directory" "$output_directory" "$address"
    timeout 60 bash -c "until grep -q 'serving as' '$output_directory/node.log'; do sleep 0.05; done"
}

stop_primary() {
    local pid
    pid=$(<"$output_directory/node.pid")
    kill "$pid"
    tail --pid "$pid" --sleep-interval 0.1 -f /dev/null
    rm "$output_directory"/*
}
trap 'stop_primary; rmdir "$output_directory" "$CGROUP_PARENT/waybill-${address##*:}"' EXIT

if [[ ! -e $data_directory ]]; then
    start_primary
    "$scripts/run-load.sh" prepare "$address" >/dev/null
    stop_primary
fi
find "$data_directory" -name '*.sst' -exec dd if={} iflag=nocache count=0 status=none \;
start_primary
"$scripts/run-load.sh" commits "$address" --warm-up 0 >"$output_directory/commits.json" || true
"$scripts/summarize.py" --window-count 1 "$output_directory/commits.json"
cat "$output_directory/monitor.log"
