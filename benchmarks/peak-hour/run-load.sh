#!/usr/bin/env bash
# Runs one generator of the peak hour, and prints its JSON lines for summarize.py.
#
# usage: run-load.sh prepare|commits|reads ADDRESS,ADDRESS,... [BENCH_OPTION ...]
#   prepare  creates the shipments; it must end before the others start
#   commits  sends the commits, imports and expiries, and checks the lag and the counters
#   reads    sends the tracking reads, from another machine
#   WAYBILL, COMMIT_RATE, READ_RATE, DURATION, SHIPMENTS and RETENTION override the values below.
#
# By calculation, the defaults level off at 16 GB of tables after ten minutes, beside 4.5 GB of log: 7.4 GB of
# shipments and imports, 6 GB of events and inventory with their expired rows, and 2.7 GB of commit ids.
set -euo pipefail

role=$1 addresses=$2
options=(--shipments "${SHIPMENTS:-35000000}" --mix recent --retention "${RETENTION:-180}")
case $role in
prepare) options+=(--duration 1 --warm-up 0 --commit-rate 0 --read-rate 0 --import-interval 0) ;;
commits) options+=(--commit-rate "${COMMIT_RATE:-150000}" --commit-connections 3000 --read-rate 1000) ;;
reads) options+=(--read-only --read-rate "${READ_RATE:-150000}" --read-connections 512) ;;
*) echo "the role is '$role', expected prepare, commits or reads" >&2 && exit 2 ;;
esac
[[ $role == prepare ]] || options+=(--duration "${DURATION:-3600}")
ulimit -n "$(ulimit -Hn)"
exec "${WAYBILL:-target/release/waybill}" bench --json --address "$addresses" "${options[@]}" "${@:3}"
