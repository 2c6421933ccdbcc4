#!/usr/bin/env bash
# Builds target/pgo/release/waybill with profile-guided optimization. journal/profile-guided-build.md has its gain.
#
# usage: build-release.sh
#   LLVM_PROFDATA  an llvm-profdata of the LLVM version in `rustc -vV` (default: one is installed)
#   BASE_PORT      the first of three ports for the training cluster (default: 27400)
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

# Both builds need the same Cargo profile. Another one changes the symbol names, and no function matches.
build_with_flag() {
    RUSTFLAGS="${RUSTFLAGS:-} $2" LLVM_PROFILE_FILE=/dev/null \
        cargo build --release --locked --package waybill-db --target-dir "$target_directory/$1"
}

install_toolchain
[[ -v LLVM_PROFDATA ]] || install_profile_merger
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
profile_directory=$(mktemp -d)
trap 'rm -rf "$profile_directory"' EXIT

build_with_flag instrumented -Cprofile-generate
LLVM_PROFILE_FILE=$profile_directory/%m.profraw \
    scripts/run-training-load.sh "$target_directory/instrumented/release/waybill"
"$LLVM_PROFDATA" merge --output "$target_directory/waybill.profdata" "$profile_directory"
build_with_flag pgo "-Cprofile-use=$target_directory/waybill.profdata"
