#!/usr/bin/env bash
# Usage: write-format-fixture.sh BINARY ARCHIVE
#
# Writes a small data directory and a backup of it with BINARY, and stores both in ARCHIVE, a .tar.gz
# for crates/waybill/tests/process/format_fixtures.rs. Run it once for each new format version. Never
# replace the archive of a released version: it stands for the files that users have.
set -euo pipefail

waybill=$(realpath "$1")
archive=$(realpath "$2")
cli=$(command -v valkey-cli || command -v redis-cli)
working_directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; rm -rf "$working_directory"' EXIT
cd "$working_directory"

send_command() { "$cli" -e -u "redis://$address" "$@"; }

"$waybill" init --data-dir data
mkfifo server_output
"$waybill" serve --data-dir data --listen 127.0.0.1:0 >server_output &
server_pid=$!
read -r _ _ address <server_output
until "$waybill" status --address "$address" >/dev/null 2>&1; do
    kill -0 "$server_pid"
    sleep 0.05
done

{
    send_command TABLE.CREATE shipments status TEXT scan_count INT
    send_command TABLE.CREATE events status TEXT
    send_command TABLE.CREATE labels image BYTES KEYPREFIX 2
    send_command TABLE.CREATE dropped n INT
    send_command COMMIT first PUT shipments SP1 2 status accepted scan_count 1 \
        PUT shipments SP2 1 status accepted PUT shipments SP3 0 PUT dropped a 1 n 1 \
        PUT events SP1/1 1 status accepted PUT events SP2/1 1 status accepted \
        PUT events SP3/1 1 status accepted PUT labels L1a 1 image $'\x01\xff'
    send_command DB.CHECKPOINT

    # The second checkpoint has tombstones above the first one's files, and two open imports.
    send_command COMMIT expire DELETERANGE events SP2/ SP20 DELETE shipments SP2
    send_command TABLE.DROP drop dropped
    send_command COMMIT.RESOLVE fenced
    committed_import_id=$(send_command IMPORT.BEGIN)
    open_import_id=$(send_command IMPORT.BEGIN)
    # Each of these parts exceeds one frame, so that the log holds chunks below the checkpoint.
    large_value=$(head -c 70000 /dev/zero | tr '\0' x)
    send_command IMPORT.PART "$committed_import_id" 0 \
        PUT shipments SP4 1 status imported PUT labels L2a 1 image "$large_value"
    send_command IMPORT.PART "$open_import_id" 0 \
        PUT shipments SP9 1 status uncommitted PUT labels L9a 1 image "$large_value"
    send_command DB.CHECKPOINT

    # Only the log holds the rest.
    send_command IMPORT.PART "$committed_import_id" 1 PUT shipments SP5 1 status imported
    send_command COMMIT import IMPORT "$committed_import_id" 2
    send_command TABLE.ADDCOLUMN shipments recipient TEXT
    send_command COMMIT chained PUT labels L3a 1 image "$large_value" DELETERANGE events SP3/ SP30
    send_command IMPORT.ABORT "$(send_command IMPORT.BEGIN)"
    send_command COMMIT last INCR shipments SP1 scan_count -3 UPDATE shipments SP1 1 recipient Zoë
} >/dev/null

"$waybill" backup --address "$address" --repository backup
send_command DB.DIGEST
# SIGKILL prevents a checkpoint at shutdown.
kill -KILL "$server_pid"
wait "$server_pid" 2>/dev/null || true
tar --create --sort=name --owner=0 --group=0 --numeric-owner --exclude='spare/*' data backup |
    gzip -9 --no-name >"$archive"
