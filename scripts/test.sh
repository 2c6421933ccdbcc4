#!/usr/bin/env bash
# Installs what is missing and runs the Rust tests. Arguments are passed on to `cargo test`.
# test-clients.sh runs the others.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
install_stock_clients
install_s3_server
cargo test --workspace --locked "$@"
