#!/usr/bin/env bash
# Installs what is missing and runs all tests. Arguments are passed on to `cargo test`.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
install_stock_clients
cargo test --workspace --locked "$@"
