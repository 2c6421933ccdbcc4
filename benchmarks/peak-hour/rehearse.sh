#!/usr/bin/env bash
# Runs the peak hour in small on this machine, and loses the primary halfway. Needs root.
#
# usage: rehearse.sh [SERVER_COUNT]
#   The variables of start-node.sh and run-load.sh apply, and BASE_PORT and TMPDIR.
set -euo pipefail

scripts=$(dirname "$0")
export DURATION=${DURATION:-80} SHIPMENTS=${SHIPMENTS:-3000000} RETENTION=${RETENTION:-15}
export NODE_MEMORY=${NODE_MEMORY:-700M} SERVE_OPTIONS=${SERVE_OPTIONS:---log-retention 512MiB}
export CGROUP_PARENT=${CGROUP_PARENT:-/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)}
directory=$(mktemp -d)
addresses=()

remove_cluster() {
    cat "$directory"/*/node.pid | xargs kill -KILL || true
    for address in "${addresses[@]}"; do
        timeout 10 bash -c "until rmdir '$CGROUP_PARENT/waybill-${address##*:}'; do sleep 0.1; done" || true
    done
    rm -rf "$directory"
}
trap 'remove_cluster 2>/dev/null' EXIT

for ((index = 0; index < ${1:-4}; index++)); do
    address=127.0.0.1:$((${BASE_PORT:-7400} + index))
    "$scripts/start-node.sh" "$directory/$index/data" "$directory/$index" "$address" "${addresses[@]:0:1}"
    addresses+=("$address")
    timeout 30 bash -c "until grep -qE 'serving as|caught up' '$directory/$index/node.log'; do sleep 0.05; done"
done
address_list=$(IFS=, && echo "${addresses[*]}")
"$scripts/run-load.sh" prepare "$address_list" >/dev/null
for role in commits reads; do
    "$scripts/run-load.sh" "$role" "$address_list" >"$directory/$role.json" &
done
sleep $((DURATION / 2))
kill -KILL "$(<"$directory/0/node.pid")"
rm -rf "$directory/0/data" "$directory/0/node.pid"
wait
for role in commits reads; do
    "$scripts/summarize.py" --window-count 1 "$directory/$role.json"
done
tail -qn 1 "$directory"/*/monitor.log
grep -hE 'WARN|ERROR' "$directory"/*/node.log | head -n 20 || true
