#!/usr/bin/env bash
# Starts one node of the peak hour in the background, and returns once it listens. Needs root.
# It has no password, so use it on a private network only.
#
# usage: start-node.sh DATA_DIRECTORY OUTPUT_DIRECTORY ADDRESS [UPSTREAM_ADDRESS]
#   OUTPUT_DIRECTORY  gets node.log, node.pid, and monitor.log with a line of costs every 10 s
#   ADDRESS           HOST:PORT, at which the others reach it. Without an upstream, it is the first primary
#   WAYBILL           the binary (default: target/release/waybill)
#   NODE_MEMORY       the limit of its cgroup, page cache included (default: 1500M)
#   CGROUP_PARENT     default: the root of the memory controller
#   SERVE_OPTIONS     further options
set -euo pipefail

data_directory=$1 output_directory=$2 address=$3 upstream_address=${4:-}
waybill=${WAYBILL:-target/release/waybill}
scale_scripts=$(dirname "$0")/../scale
read -ra options <<<"${SERVE_OPTIONS:-}"
[[ -d /sys/fs/cgroup/memory ]] && cgroup_root=/sys/fs/cgroup/memory || cgroup_root=/sys/fs/cgroup

if [[ -n $upstream_address ]]; then
    options+=(--follow "$upstream_address")
elif [[ ! -e $data_directory/node ]]; then
    "$waybill" init --data-dir "$data_directory"
fi
mkdir -p "$output_directory"
ulimit -n "$(ulimit -Hn)"
"$scale_scripts/limit-memory.sh" "${CGROUP_PARENT:-$cgroup_root}/waybill-${address##*:}" "${NODE_MEMORY:-1500M}" \
    "$waybill" serve --data-dir "$data_directory" --listen "$address" --insecure-no-auth "${options[@]}" \
    >>"$output_directory/node.log" 2>&1 &
pid=$!
echo "$pid" >"$output_directory/node.pid"
until (: <"/dev/tcp/${address%:*}/${address##*:}") 2>/dev/null; do
    kill -0 "$pid" 2>/dev/null || { tail -n 5 "$output_directory/node.log" >&2 && exit 1; }
    sleep 0.1
done
"$scale_scripts/monitor.py" "$address" "$data_directory" >>"$output_directory/monitor.log" 2>&1 &
