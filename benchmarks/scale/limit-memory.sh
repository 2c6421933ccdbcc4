#!/usr/bin/env bash
# Runs a command in a cgroup whose memory limit includes the page cache. Needs root.
#
# usage: limit-memory.sh CGROUP_DIRECTORY SIZE COMMAND [ARGUMENT ...]
#   CGROUP_DIRECTORY  is created if absent; its parent needs the memory controller (v1 or v2)
#   SIZE              such as 1300M
set -euo pipefail

mkdir -p "$1"
limit_file=$1/memory.max
[[ -e $limit_file ]] || limit_file=$1/memory.limit_in_bytes
echo "$2" >"$limit_file"
echo $$ >"$1/cgroup.procs"
exec "${@:3}"
