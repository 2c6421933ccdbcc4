#!/usr/bin/env bash
# Installs what is missing, builds Waybill and runs `waybill demo` with this script's arguments.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
build_waybill
exec "$waybill" demo "$@"
