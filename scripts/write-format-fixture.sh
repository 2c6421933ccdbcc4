#!/usr/bin/env bash
# Usage: write-format-fixture.sh BINARY ARCHIVE
#
# Writes the directories of a primary, its two followers and a backup with BINARY, and stores them in ARCHIVE, a .tar.gz
# for crates/waybill/tests/process/format_fixtures.rs. Run it once for each new format version. Never
# replace the archive of a released version: it stands for the files that users have.
set -euo pipefail

waybill=$(realpath "$1")
archive=$(realpath "$2")
cli=$(command -v valkey-cli || command -v redis-cli)
working_directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; rm -rf "$working_directory"' EXIT
cd "$working_directory"

# Only a node with an admin password creates users.
export WAYBILL_ADMIN_PASSWORD=password-of-the-fixture
export WAYBILL_PASSWORD=$WAYBILL_ADMIN_PASSWORD
send_command() { REDISCLI_AUTH=${secret:-$WAYBILL_PASSWORD} "$cli" -e -u "redis://$address" "$@"; }

# Starts a node in the directory $1 at the address $2, with the further arguments. The directories
# remember each other's address, so format_fixtures.rs lists them.
start_node() {
    mkfifo "$1.output"
    "$waybill" serve --data-dir "$1" --listen "${@:2}" >"$1.output" &
    read -r _ _ address <"$1.output"
    until send_command INFO | grep -q '^state:serving'; do
        kill -0 $!
        sleep 0.05
    done
}

"$waybill" init --data-dir data
start_node data 127.0.2.2:7790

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

    # The backup has these commits only in its log.
    send_command IMPORT.PART "$committed_import_id" 1 PUT shipments SP5 1 status imported
    send_command COMMIT import IMPORT "$committed_import_id" 2
    send_command TABLE.ADDCOLUMN shipments recipient TEXT
    send_command COMMIT chained PUT labels L3a 1 image "$large_value" DELETERANGE events SP3/ SP30
    send_command IMPORT.ABORT "$(send_command IMPORT.BEGIN)"
    send_command COMMIT last INCR shipments SP1 scan_count -3 UPDATE shipments SP1 1 recipient Zoë
} >/dev/null

"$waybill" backup --address "$address" --repository backup

# Two switchovers leave votes in both directories, and a follower in the primary's set.
primary_address=$address
start_node follower 127.0.2.2:7791 --follow "$primary_address"
follower_address=$address
for address in "$follower_address" "$primary_address"; do
    until send_command INFO | grep -q '^state:serving'; do sleep 0.05; done
    "$waybill" promote --address "$address"
done

{
    # The table files have compressed values, operands, and an expiry marker.
    send_command TABLE.CREATE tracking scan_count INT note TEXT
    send_command COMMIT - PUT tracking expired 1 note expired
    note=$(printf 'left with a neighbour %.0s' {1..8})
    puts=()
    for index in {100..399}; do puts+=(PUT tracking "T$index" 2 scan_count 0 note "$note$index"); done
    lsn=$(send_command COMMIT - "${puts[@]}")
    send_command TABLE.EXPIRE - tracking BEFORE "$lsn"
    send_command DB.CHECKPOINT
    send_command COMMIT - INCR tracking T100 scan_count 1
    import_id=$(send_command IMPORT.BEGIN)
    send_command IMPORT.PART "$import_id" 0 MERGE tracking T101 1 scan_count 5 \
        MERGE tracking expired 1 scan_count 6 PUTIFABSENT tracking T102 1 scan_count 7
    send_command COMMIT - IMPORT "$import_id" 1
    open_import_id=$(send_command IMPORT.BEGIN)
    send_command IMPORT.PART "$open_import_id" 0 \
        PUT tracking T100 1 scan_count 99 PUT labels L9a 1 image "$large_value"
    send_command DB.CHECKPOINT

    # Only the log holds these: a packed frame and a patch.
    send_command COMMIT - "${puts[@]:800}"
    lsn=$(send_command COMMIT - INCR tracking T100 scan_count 1)
    address=$follower_address send_command READ MINLSN "$lsn" GET tracking T100
} >/dev/null

"$waybill" backup --address "$address" --repository backup

# With a third voter, k rises to 1.
start_node third 127.0.2.2:7792 --follow "$primary_address" --zone west
third_address=$address
address=$primary_address
until send_command INFO | tr -d '\r' | grep -cxE 'sync_followers:1|voter_change_pending:0' | grep -qx 2; do sleep 0.05; done

{
    # The checkpoint has every type, changed columns, indexes with stale entries, and both kinds of remembered replies.
    send_command TABLE.CREATE invoices depot TEXT number INT total 'DECIMAL(2)' due TIMESTAMP \
        paid BOOL draft TEXT REQUIRED 1 depot
    send_command COMMIT - \
        PUT invoices I1 6 depot AMS number 1 total 9.50 due 2027-01-10T09:00:00+01:00 paid true draft x \
        PUT invoices I2 3 depot AMS number 2 total 10 PUT invoices I3 2 depot BER number 3
    send_command TABLE.RENAMECOLUMN rename invoices total amount
    send_command TABLE.DROPCOLUMN drop-column invoices draft
    send_command INDEX.CREATE - invoices by_depot 1 depot
    send_command INDEX.CREATE - invoices by_number 1 number UNIQUE
    until (($(send_command INDEX.LIST | grep -cx ready) == 2)); do sleep 0.05; done
    send_command COMMIT returning INCR invoices I1 amount 0.25 RETURN invoices I1 1 amount
    send_command COMMIT conflicting INSERT invoices I3 1 depot AMS 2>&1 || true
    send_command COMMIT - DELETERANGE invoices I3 I4
    send_command DB.CHECKPOINT

    # Only the log holds these: index entries of an import and of a commit, and a fill operand.
    import_id=$(send_command IMPORT.BEGIN)
    send_command IMPORT.PART "$import_id" 0 PUT invoices I4 2 depot AMS number 4 FILL tracking T103 1 scan_count 8
    send_command COMMIT - IMPORT "$import_id" 1
    lsn=$(send_command COMMIT - UPDATE invoices I2 1 depot BER)
    for follower in "$follower_address" "$third_address"; do
        address=$follower send_command READ MINLSN "$lsn" GET invoices I2
    done
} >/dev/null

"$waybill" backup --address "$address" --repository backup

# Gives the user $1 the rows of parcels with its name as their prefix, and writes as that user.
write_as_user() {
    send_command USER.CREATE "create-$1" "$1" >"secrets/$1"
    send_command USER.GRANT "grant-$1" "$1" WRITE parcels PREFIX "$1/"
    send_command USER.GRANT - "$1" READ parcels PREFIX "$1/"
    local secret import_id
    secret=$(<"secrets/$1")
    send_command COMMIT same-id INCR parcels "$1/count" weight 1 RETURN parcels "$1/count" 1 weight
    import_id=$(send_command IMPORT.BEGIN)
    send_command IMPORT.PART "$import_id" 0 FILL parcels "$1/filled" 2 weight 9 note filled \
        FILL parcels "$1/absent" 1 note filled
    send_command COMMIT - IMPORT "$import_id" 1
}

mkdir secrets
{
    # The user ams and its fill operands are in the checkpoint. The user ber, which follows a drop, is only in the log.
    send_command TABLE.CREATE parcels weight INT note TEXT
    send_command INDEX.CREATE - parcels by_weight 1 weight
    send_command TABLE.CREATE waybill_imports file TEXT row_count INT unix_time INT rows_hash INT
    until (($(send_command INDEX.LIST | grep -cx ready) == 3)); do sleep 0.05; done
    send_command COMMIT - PUT parcels ams/filled 1 weight 5 PUT parcels ber/filled 1 weight 6
    send_command DB.CHECKPOINT
    write_as_user ams
    send_command DB.CHECKPOINT
    send_command USER.CREATE - dropped >secrets/dropped
    send_command USER.DROP - dropped
    write_as_user ber
    send_command USER.ROTATE - ber GRACE 36500d >secrets/ber-rotated
    lsn=$(send_command USER.REVOKE - ams WRITE parcels)
    for follower in "$follower_address" "$third_address"; do
        address=$follower send_command READ MINLSN "$lsn" GET parcels ams/filled
    done
} >/dev/null

"$waybill" backup --address "$address" --repository backup

{
    # The commit of this guarded import logs the newer row R2 above the imported one.
    send_command TABLE.CREATE recipients name TEXT phone TEXT
    send_command INDEX.CREATE - recipients by_name 1 name
    until (($(send_command INDEX.LIST | grep -cx ready) == 4)); do sleep 0.05; done
    lsn=$(send_command COMMIT - PUT recipients R1 2 name first phone dropped-phone PUT recipients R2 1 name second \
        PUT recipients erased/1 1 name erased-name)
    import_id=$(send_command IMPORT.BEGIN)
    send_command IMPORT.PART "$import_id" 0 CHECK recipients R3 0 PUT recipients R3 1 name checked \
        KEEPNEWER recipients R2 "$lsn" PUT recipients R2 1 name imported
    send_command COMMIT - UPDATE recipients R2 1 name newer
    send_command COMMIT - IMPORT "$import_id" 1
    send_command DB.CHECKPOINT

    # The snapshot keeps this purge, with its prefix and dropped column, pending in the primary's checkpoint.
    send_command SNAPSHOT.OPEN
    send_command COMMIT - DELETERANGE recipients erased/ erased0
    send_command TABLE.DROPCOLUMN - recipients phone
    # A purge waits for the imports that are older than a dropped column, so a newer one stays open.
    send_command IMPORT.ABORT "$open_import_id"
    send_command IMPORT.PART "$(send_command IMPORT.BEGIN)" 0 PUT labels L9a 1 image "$large_value"
    send_command TABLE.PURGE recipients PREFIX erased/
    send_command DB.CHECKPOINT
    lsn=$(send_command TABLE.PURGE recipients PREFIX R)
    for follower in "$follower_address" "$third_address"; do
        address=$follower send_command READ MINLSN "$lsn" GET recipients R1
    done
} >/dev/null

"$waybill" backup --address "$address" --repository backup
send_command PURGE.STATUS
send_command DB.DIGEST
# SIGKILL prevents a checkpoint at shutdown.
# shellcheck disable=SC2046
kill -KILL $(jobs -p)
wait 2>/dev/null
tar --create --sort=name --owner=0 --group=0 --numeric-owner --exclude='spare/*' data follower third backup secrets |
    gzip -9 --no-name >"$archive"
