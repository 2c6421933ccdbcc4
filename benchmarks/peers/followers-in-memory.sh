#!/usr/bin/env bash
# For `compare.py --waybill`: runs this checkout's server, with the data of each follower in
# /dev/shm/waybill-followers. That leaves the disk to the primary. Remove that directory afterwards.
set -euo pipefail

arguments=("$@")
if [[ " $* " == *" --follow "* ]]; then
    # The arguments start with `serve --data-dir DIRECTORY`.
    arguments[2]=/dev/shm/waybill-followers/$(basename "$3")
    rm -rf "${arguments[2]}"
    mkdir -p /dev/shm/waybill-followers
fi
exec "$(dirname "$0")/../../target/release/waybill" "${arguments[@]}"
