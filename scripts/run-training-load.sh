#!/usr/bin/env bash
# Runs the load that a profile-guided build is trained on, with three local nodes.
#
# usage: run-training-load.sh WAYBILL_BINARY
#   BASE_PORT  the first of three ports (default: 27400)
#
# The compiler optimizes code that never runs here for size, so each path whose speed matters belongs here.
# The default ledger load does not, so that no gain rests on its details.
set -euo pipefail

waybill=$(realpath "$1")
base_port=${BASE_PORT:-27400}
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
cd "$directory"
export WAYBILL_ADDRESS=127.0.0.1:$base_port

# The memory limit causes flushes, merges and reads of table files.
start_node() {
    "$waybill" serve --data-dir "node-$1" --listen "127.0.0.1:$((base_port + $1))" --memory-limit 1GiB \
        --election-timeout 10s "${@:2}" >"node-$1.log" 2>&1 &
    timeout 120 bash -c "until grep -qE 'serving as|caught up' node-$1.log; do sleep 0.1; done"
}

# Sends the command in the further arguments $1 times, and waits for the replies.
send_command() {
    local request argument index connection
    printf -v request '*%d\r\n' $(($# - 1))
    for argument in "${@:2}"; do printf -v request '%s$%d\r\n%s\r\n' "$request" ${#argument} "$argument"; done
    exec {connection}<>"/dev/tcp/127.0.0.1/$base_port"
    {
        for ((index = 0; index < $1; index++)); do printf %s "$request"; done
        # shellcheck disable=SC2016 # The dollar sign is part of the protocol.
        printf '*1\r\n$4\r\nQUIT\r\n'
    } >&"$connection" &
    cat <&"$connection" >replies
    exec {connection}>&-
    ! grep --text --max-count 1 '^-[A-Z]' replies
}

# The instrumented binary is slow, so only errors and wrong answers count.
run_load() {
    echo "Training on: $*"
    "$waybill" bench --json --rows varied --commit-connections 100 --shipments 200000 --import-rows 100000 \
        --warm-up 0 --duration 4 "$@" >report.json 2>bench.log ||
        grep --quiet '"verdict":"missed_limits"' report.json || { cat bench.log report.json && false; }
}

"$waybill" init --data-dir node-0 >/dev/null
start_node 0
start_node 1 --follow "$WAYBILL_ADDRESS"
start_node 2 --follow "$WAYBILL_ADDRESS"

run_load --commit-rate 20000 --read-rate 20000 --history-events 3 --mix uniform
run_load --commit-rate 50000 --read-rate 50000 --import-interval 0 --mix recent --recent-shipments 20000 --drift 1000
run_load --commit-rate 10000 --read-rate 10000 --import-interval 0 --shape transfer
run_load --commit-rate 10000 --read-rate 10000 --import-interval 0 --shape any-column
send_command 1 INDEX.CREATE - shipments by_status 2 status depot
run_load --commit-rate max --read-rate max --import-interval 0 --commit-depth 4 --read-depth 2

echo "Training on: queries and files"
until send_command 1 READ FIND shipments INDEX by_status LIMIT 1 >/dev/null; do
    grep --quiet '^-TRYAGAIN' replies
    sleep 0.2
done
send_command 2000 READ FIND shipments INDEX by_status EQ 1 2 LIMIT 100
send_command 50 READ FIND shipments INDEX by_status EQ 1 3 COUNT
send_command 200 READ FIND shipments WHERE scan_count GT 1 COLUMNS 2 status depot REV LIMIT 200
for format in csv jsonl; do
    "$waybill" export shipments "shipments.$format"
    "$waybill" import shipments "shipments.$format"
done
"$waybill" tail --after 0 --once --table depots,events >/dev/null
"$waybill" verify
"$waybill" backup --repository backup
"$waybill" restore --repository backup --data-dir restored

# A process writes its profile when it exits. The followers end first, so that neither takes over.
for job in %3 %2 %1; do
    kill -TERM "$job"
    wait "$job"
done
