#!/usr/bin/env bash
# shellcheck disable=SC2317  # The exit trap runs the clean-up.
# Runs the runbook of docs/deployment.md for a remote region, under the ledger load.
#
# Three nodes take the commits and half of the reads. Three more, in another network namespace behind
# a delayed link, take the other reads. The script reports their lag, then loses the first region and
# promotes the second. It needs root, `ip` and `redis-cli`.
#
# usage: remote-region.sh [BENCH_OPTION ...]
#   WAYBILL        the binary (default: target/release/waybill)
#   COMMIT_RATE    default 40000
#   ROUND_TRIP_MS  default 80
#   LOSS_PERCENT   of the packets in each direction (default: 0)
#   DURATION       seconds of load before the loss (default: 70)
#   TMPDIR         holds the data, which is removed afterwards
set -euo pipefail

# The end of the first process of a PID namespace ends all others.
(($$ == 1)) || exec unshare --net --mount --pid --mount-proc --kill-child "$0" "$@"
waybill=$(realpath "${WAYBILL:-target/release/waybill}")
duration=${DURATION:-70}
home_rates=(--commit-rate "${COMMIT_RATE:-40000}" --read-rate 75000)
directory=$(mktemp -d -p "${TMPDIR:-/tmp}")
declare -A pids
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; wait "${pids[@]}" 2>/dev/null || true; rm -rf "$directory"' EXIT
cc -O2 -pthread -o "$directory/delay-link" "$(dirname "$0")/delay-link.c"
cd "$directory"

mount -t tmpfs tmpfs /run
./delay-link home remote $((${ROUND_TRIP_MS:-80} * 500)) "${LOSS_PERCENT:-0}" &
pids[link]=$!
until ip link show remote &>/dev/null; do sleep 0.05; done
ip netns add remote
ip link set remote netns remote
in_remote=(nsenter --net=/run/netns/remote)
configure_network='address add 10.75.0.%s/24 dev %s\nlink set %s up txqueuelen 10000\nlink set lo up\n'
# shellcheck disable=SC2059
printf "$configure_network" 1 home home | ip -batch -
# shellcheck disable=SC2059
printf "$configure_network" 2 remote remote | "${in_remote[@]}" ip -batch -

home=10.75.0.1:7400,10.75.0.1:7401,10.75.0.1:7402
remote=10.75.0.2:7400,10.75.0.2:7401,10.75.0.2:7402
export WAYBILL_CLUSTER_NAME=ledger

# usage: start_node home|remote INDEX SERVE_OPTION...
start_node() {
    local launcher=() host=10.75.0.1
    [[ $1 == home ]] || launcher=("${in_remote[@]}") host=10.75.0.2
    "${launcher[@]}" "$waybill" serve --data-dir "$1$2" --listen "$host:740$2" --insecure-no-auth \
        --memory-limit 4GiB "${@:3}" >>"$1$2.log" 2>&1 &
    pids[$1$2]=$!
}

get_remote_info() {
    "${in_remote[@]}" redis-cli -h 10.75.0.2 -p "740$1" INFO 2>/dev/null | tr -d '\r' | sed -n "s/^$2://p"
}

get_time_ms() { echo $((${EPOCHREALTIME/./} / 1000)); }

for index in 0 1 2; do
    start_node home $index --peers $home --bootstrap
done
start_node remote 0 --no-vote --peers $home
for index in 1 2; do
    start_node remote $index --no-vote --follow 10.75.0.2:7400
done
for index in 0 1 2; do
    until [[ $(get_remote_info $index state) == serving ]]; do sleep 0.05; done
done

"$waybill" bench --no-discovery --address $home "${home_rates[@]}" --duration "$duration" "$@" >home.txt 2>&1 &
pids[load]=$!
until grep -q ^measuring home.txt; do sleep 0.05; done
"${in_remote[@]}" "$waybill" bench --read-only --no-discovery --address "10.75.0.1:7400,$remote" --read-rate 75000 \
    --duration $((duration - 10)) "$@" >remote.txt 2>&1 &
pids[reads]=$!
for index in 0 1 2; do
    "${in_remote[@]}" redis-cli -h 10.75.0.2 -p 740$index -r $(((duration - 2) * 20)) -i 0.05 INFO >"info$index.txt" &
    pids[sampler$index]=$!
done
wait "${pids[sampler0]}" "${pids[sampler1]}" "${pids[sampler2]}"
for index in 0 1 2; do
    tr -d '\r' <"info$index.txt" | sed -n 's/^lag_ms://p' | sort -n | awk -v node=$index '{ lag[NR] = $1 }
        END { printf "remote node %d: lag p50 %d ms, p99 %d ms, max %d ms\n", node, lag[int(NR / 2)], lag[int(NR * 0.99)], lag[NR] }'
done
wait "${pids[load]}" "${pids[reads]}" || true
tail --lines 12 home.txt remote.txt

# The region is lost under load, and sends no further packet.
"$waybill" bench --no-discovery --address $home "${home_rates[@]}" --warm-up 0 --duration 60 "$@" >loss.txt 2>&1 &
pids[load]=$!
until grep -q ^measuring loss.txt; do sleep 0.05; done
sleep 2
ip link set home down
loss_time_ms=$(get_time_ms)
{
    kill -KILL "${pids[load]}" "${pids[home0]}" "${pids[home1]}" "${pids[home2]}"
    wait "${pids[load]}" "${pids[home0]}" "${pids[home1]}" "${pids[home2]}" || true
} 2>/dev/null

for index in 0 1 2; do
    kill -TERM "${pids[remote$index]}"
    wait "${pids[remote$index]}"
    start_node remote $index --peers $remote
done
until [[ -n $(get_remote_info 0 wait_reason) && $(get_remote_info 0 state) != recovering ]]; do sleep 0.05; done
"${in_remote[@]}" "$waybill" promote --address 10.75.0.2:7400 --accept-data-loss --without-majority || true
until [[ $("${in_remote[@]}" redis-cli -h 10.75.0.2 -p 7400 COMMIT takeover DELETE shipments takeover) =~ ^[0-9]+$ ]]; do
    (($(get_time_ms) < loss_time_ms + 60000)) || { tail --lines 15 remote?.log && exit 1; }
    sleep 0.05
done
echo "the remote region acknowledged a commit $(($(get_time_ms) - loss_time_ms)) ms after the loss"
sleep 3
"${in_remote[@]}" "$waybill" status --address $remote
"${in_remote[@]}" "$waybill" verify --address $remote
