#!/usr/bin/env bash
# shellcheck disable=SC2317  # The exit trap runs the clean-up.
# Runs `waybill bench` against a new local cluster, and reports what each node consumed.
#
# usage: ledger-load.sh [BENCH_OPTION ...]
#   WAYBILL         the server binary (default: target/release/waybill)
#   VERDICT         if set, prints only this label, the verdict (see measure-costs.py) and the nodes' first warnings
#   STAGES          with VERDICT, also prints where typical and slow commits have spent their time
#   LAYOUT          gives the settings below their defaults for 32 CPUs:
#                   one-machine: the primary and four followers share the disk of /var/tmp
#                   own-disk: the primary has that disk and 14 CPUs. Two followers (or FOLLOWER_COUNT=1)
#                   use /dev/shm with syncs of 0.3 ms, and answer 37,500 reads/s each
#   GENERATOR       the load command (default: "$WAYBILL bench")
#   CPU_LISTS       taskset lists: the primary, each follower, then the generator (default: no affinity)
#   FOLLOWER_COUNT  default 4
#   SERVE_OPTIONS   further options for every node
#   SECURE          if 1, the nodes require TLS and the admin password, as `--users` needs
#   BASE_PORT       default 7400
#   TMPDIR          holds the data, which is removed afterwards
#   FOLLOWER_TMPDIR holds the followers' data instead, such as /dev/shm
#   FOLLOWER_SYNC_DELAY_US  is added to each sync of a follower
#   LOG_DIRECTORY   keeps the log of each node, as INDEX.log
#   LOSE_PRIMARY_AFTER  seconds into the measurement at which to kill the primary and delete its directory
#   LOSE_PRIMARY_SIGNAL the signal for that (default: KILL). STOP freezes the primary
#   NODE_MEMORY     a cgroup limit for each node, page cache included, such as 1300M; needs root
#   CGROUP_PARENT   holds those cgroups (default: this process's memory cgroup of version 1)
set -euo pipefail

case ${LAYOUT:-} in
'') ;;
one-machine) : "${TMPDIR:=/var/tmp}" "${CPU_LISTS:=0-9 10-13 14-17 18-21 22-25 26-31}" ;;
own-disk)
    : "${TMPDIR:=/var/tmp}" "${FOLLOWER_TMPDIR:=/dev/shm}" "${FOLLOWER_COUNT:=2}" "${FOLLOWER_SYNC_DELAY_US:=300}"
    ((FOLLOWER_COUNT != 1)) || : "${CPU_LISTS:=0-15 16-23 24-31}"
    : "${CPU_LISTS:=0-13 14-19 20-25 26-31}"
    [[ $* == *--read-rate* ]] || set -- --read-rate $((37500 * FOLLOWER_COUNT)) "$@"
    ;;
*) echo "LAYOUT is '$LAYOUT', expected one-machine or own-disk" >&2 && exit 2 ;;
esac
scripts=$(dirname "$0")
[[ ! -v VERDICT ]] || : "${GENERATOR:=$scripts/measure-costs.py}"
waybill=${WAYBILL:-target/release/waybill}
follower_count=${FOLLOWER_COUNT:-4}
base_port=${BASE_PORT:-7400}
read -ra generator <<<"${GENERATOR:-$waybill bench}"
read -ra cpu_lists <<<"${CPU_LISTS:-}"
read -ra serve_options <<<"${SERVE_OPTIONS:-}"
all_cpus=$(awk '/Cpus_allowed_list/ { print $2 }' /proc/self/status)
directory=$(mktemp -d -p "${TMPDIR:-/tmp}")
log_directory=${LOG_DIRECTORY:-$directory}
follower_directory=$(mktemp -d -p "${FOLLOWER_TMPDIR:-$directory}")
cgroup_parent=${CGROUP_PARENT:-/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)}
pids=()
addresses=()
cgroups=()

remove_cluster() {
    kill -KILL "${pids[@]}" || true
    wait
    rm -rf "$directory" "$follower_directory"
    ((${#cgroups[@]} == 0)) || rmdir "${cgroups[@]}"
}
trap 'remove_cluster 2>/dev/null' EXIT

mkdir -p "$log_directory"
[[ -z ${FOLLOWER_SYNC_DELAY_US:-} ]] || cc -O2 -shared -fPIC -o "$directory/slow-syncs.so" "$scripts/slow-syncs.c"
if [[ ${SECURE:-} == 1 ]]; then
    WAYBILL_PASSWORD=$(openssl rand -hex 24)
    export WAYBILL_PASSWORD WAYBILL_ADMIN_PASSWORD=$WAYBILL_PASSWORD WAYBILL_TLS_CA=$directory/node.pem
    openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=node -out "$WAYBILL_TLS_CA" \
        -keyout "$directory/node.key" -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1 2>/dev/null
    serve_options+=(--tls-cert "$WAYBILL_TLS_CA" --tls-key "$directory/node.key")
fi
"$waybill" init --data-dir "$directory/0" >/dev/null
for ((index = 0; index <= follower_count; index++)); do
    addresses+=("127.0.0.1:$((base_port + index))")
    role=(--data-dir "$directory/0")
    ((index == 0)) || role=(--data-dir "$follower_directory/$index" --follow "${addresses[0]}")
    launcher=(taskset -c "${cpu_lists[index]:-$all_cpus}")
    if [[ -n ${NODE_MEMORY:-} ]]; then
        cgroups+=("$cgroup_parent/waybill-$$-$index")
        launcher+=("$scripts/scale/limit-memory.sh" "${cgroups[index]}" "$NODE_MEMORY")
    fi
    if ((index > 0)) && [[ -n ${FOLLOWER_SYNC_DELAY_US:-} ]]; then
        launcher+=(env "SYNC_DELAY_US=$FOLLOWER_SYNC_DELAY_US" "LD_PRELOAD=$directory/slow-syncs.so")
    fi
    "${launcher[@]}" "$waybill" serve --listen "${addresses[index]}" "${role[@]}" "${serve_options[@]}" \
        >"$log_directory/$index.log" 2>&1 &
    pids+=($!)
done
for ((index = 0; index <= follower_count; index++)); do
    timeout 30 bash -c "until grep -qE 'serving as|caught up' '$log_directory/$index.log'; do sleep 0.05; done"
done

# Passes on the generator's messages, of which one announces the measurement.
watch_generator() {
    while read -r line; do
        [[ -v VERDICT && $line =~ ^(created|measuring) ]] || echo "$line" >&2
        if [[ -n ${LOSE_PRIMARY_AFTER:-} && $line == measuring* ]]; then
            sleep "$LOSE_PRIMARY_AFTER"
            kill "-${LOSE_PRIMARY_SIGNAL:-KILL}" "${pids[0]}" && rm -rf "$directory/0" && echo 'lost the primary'
        fi
    done
}

status=0
WAYBILL_ADDRESS=127.0.0.1:$base_port NODE_PIDS=${pids[*]} NODE_ADDRESSES=${addresses[*]} \
    WAYBILL=$waybill PRIMARY_DIRECTORY=$directory \
    taskset -c "${cpu_lists[follower_count + 1]:-$all_cpus}" "${generator[@]}" "$@" \
    2> >(watch_generator) || status=$?
# These lines name the cause of an election.
grep -hE 'WARN|ERROR' "$log_directory"/*.log | sort | head -n 5 || true
[[ ! -v VERDICT ]] || exit "$status"

for index in "${!pids[@]}"; do
    process=/proc/${pids[index]}
    [[ -d $process ]] || continue
    printf 'node %d: %s; peak memory %s; wrote %s\n' "$index" \
        "$(cat "$process"/task/*/stat | awk -v hertz="$(getconf CLK_TCK)" '
            { sub(/\(/, "", $2); sub(/\).*/, "", $2); seconds[$2] += ($14 + $15) / hertz }
            END { printf "CPU seconds"; for (name in seconds) if (seconds[name] >= 0.5) printf " %s=%.1f", name, seconds[name] }')" \
        "$(awk '/VmHWM/ { printf "%d MiB", $2 / 1024 }' "$process/status")" \
        "$(awk '/^write_bytes/ { printf "%d MB", $2 / 1e6 }' "$process/io")"
done
exit "$status"
