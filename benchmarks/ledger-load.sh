#!/usr/bin/env bash
# Runs `waybill bench` against a new local cluster, and reports what each node consumed.
#
# usage: ledger-load.sh [BENCH_OPTION ...]
#   WAYBILL         the server binary (default: target/release/waybill)
#   GENERATOR       the load command (default: "$WAYBILL bench")
#   CPU_LISTS       taskset lists: the primary, each follower, then the generator (default: no affinity)
#   FOLLOWER_COUNT  default 4
#   SERVE_OPTIONS   further options for every node
#   BASE_PORT       default 7400
#   TMPDIR          holds the data, which is removed afterwards
set -euo pipefail

waybill=${WAYBILL:-target/release/waybill}
follower_count=${FOLLOWER_COUNT:-4}
base_port=${BASE_PORT:-7400}
read -ra generator <<<"${GENERATOR:-$waybill bench}"
read -ra cpu_lists <<<"${CPU_LISTS:-}"
read -ra serve_options <<<"${SERVE_OPTIONS:-}"
all_cpus=$(awk '/Cpus_allowed_list/ { print $2 }' /proc/self/status)
directory=$(mktemp -d)
pids=()
trap 'kill -KILL "${pids[@]}"; wait 2>/dev/null; rm -rf "$directory"' EXIT

"$waybill" init --data-dir "$directory/0" >/dev/null
for ((index = 0; index <= follower_count; index++)); do
    follow=()
    ((index == 0)) || follow=(--follow "127.0.0.1:$base_port")
    taskset -c "${cpu_lists[index]:-$all_cpus}" "$waybill" serve --data-dir "$directory/$index" \
        --listen "127.0.0.1:$((base_port + index))" "${follow[@]}" "${serve_options[@]}" \
        >"$directory/$index.log" 2>&1 &
    pids+=($!)
done
for ((index = 0; index <= follower_count; index++)); do
    timeout 30 bash -c "until grep -qE 'serving as|caught up' '$directory/$index.log'; do sleep 0.05; done"
done

status=0
WAYBILL_ADDRESS=127.0.0.1:$base_port NODE_PIDS=${pids[*]} \
    taskset -c "${cpu_lists[follower_count + 1]:-$all_cpus}" "${generator[@]}" "$@" || status=$?

for index in "${!pids[@]}"; do
    process=/proc/${pids[index]}
    printf 'node %d: %s; peak memory %s; wrote %s\n' "$index" \
        "$(cat "$process"/task/*/stat | awk -v hertz="$(getconf CLK_TCK)" '
            { sub(/\(/, "", $2); sub(/\).*/, "", $2); seconds[$2] += ($14 + $15) / hertz }
            END { printf "CPU seconds"; for (name in seconds) if (seconds[name] >= 0.5) printf " %s=%.1f", name, seconds[name] }')" \
        "$(awk '/VmHWM/ { printf "%d MiB", $2 / 1024 }' "$process/status")" \
        "$(awk '/^write_bytes/ { printf "%d MB", $2 / 1e6 }' "$process/io")"
done
grep -hE 'WARN|ERROR' "$directory"/*.log | head -n 5 || true
exit "$status"
