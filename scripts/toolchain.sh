# shellcheck shell=bash
# Sourced by the other scripts. Changes to the repository root and defines the installers.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit
PATH=$PATH:${CARGO_HOME:-$HOME/.cargo}/bin

has_command() { command -v "$1" >/dev/null; }

run_as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs one package. $1 is its name on Debian and Ubuntu, $2 on Fedora, $3 on Arch, $4 on Alpine.
install_package() {
    echo "Installing $1." >&2
    if has_command apt-get; then
        run_as_root apt-get update -qq
        run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes "$1"
    elif has_command dnf; then
        run_as_root dnf install --assumeyes --quiet "$2"
    elif has_command pacman; then
        run_as_root pacman --sync --needed --noconfirm "$3"
    elif has_command apk; then
        run_as_root apk add "$4"
    else
        echo "error: found no supported package manager; install $1 and run this again" >&2
        exit 1
    fi
}

# Succeeds if the default Rust toolchain has at least version $1.
has_rust_version() {
    local version
    version=$(rustc --version 2>/dev/null | cut -d' ' -f2)
    [[ -n $version ]] && printf '%s\n' "$1" "$version" | sort -C -V
}

# Installs a C compiler and Rust if they are missing. An existing default toolchain is not changed.
install_toolchain() {
    if [[ $(uname) != Linux ]]; then
        echo "error: Waybill runs on Linux only" >&2
        exit 1
    fi
    has_command cc || install_package build-essential gcc gcc build-base

    local required_version
    required_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    has_rust_version "$required_version" && return
    if ! has_command rustup; then
        has_command curl || install_package curl curl curl curl
        echo "Installing rustup in ${CARGO_HOME:-$HOME/.cargo}." >&2
        curl --proto '=https' --tlsv1.2 --silent --show-error --fail https://sh.rustup.rs |
            sh -s -- -y --no-modify-path --default-toolchain none
    fi
    rustup toolchain install "$required_version" --profile minimal --component clippy,rustfmt
    export RUSTUP_TOOLCHAIN=$required_version
    PATH=$(dirname "$(rustup which cargo)"):$PATH
}

# Installs the Redis clients that the compatibility tests run, if they are missing.
install_stock_clients() {
    has_command valkey-cli || has_command redis-cli || install_package redis-tools valkey valkey redis
    { python3 -c 'import redis' || /usr/bin/python3 -c 'import redis'; } 2>/dev/null ||
        install_package python3-redis python3-redis python-redis py3-redis
}

# Installs the browser that the test of the status page runs, if it is missing.
install_browser() {
    has_command chromedriver || install_package chromium-driver chromedriver chromium chromium-chromedriver
}

# Installs the S3 server for the backup test in the target directory, and adds it to PATH. Debian's
# rclone is too old to serve S3, so this needs micromamba. Without it the test reports a skip.
install_s3_server() {
    local prefix
    prefix=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/rclone")
    PATH=$prefix/bin:$PATH
    [[ $(rclone serve s3 --help 2>/dev/null) == *--auth-key* ]] && return
    has_command micromamba || return 0
    echo "Installing rclone in $prefix." >&2
    micromamba create --quiet --yes --root-prefix "$prefix-cache" --prefix "$prefix" \
        --override-channels --channel conda-forge 'rclone>=1.65' ||
        echo "warning: cannot install rclone, so the S3 test will be skipped" >&2
}

# Installs cargo-fuzz in the target directory, if it is missing, and adds it to PATH.
install_fuzzer() {
    local prefix
    prefix=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/cargo-fuzz")
    PATH=$prefix/bin:$PATH
    # libFuzzer is written in C++.
    has_command c++ || install_package g++ gcc-c++ gcc g++
    has_command cargo-fuzz || cargo install --quiet --locked --root "$prefix" cargo-fuzz
}

# Installs the llvm-profdata of the LLVM version that rustc has, and stores its path in $LLVM_PROFDATA.
# shellcheck disable=SC2034 # Used by the scripts that source this file.
install_profile_merger() {
    if has_command micromamba; then
        local prefix version
        prefix=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/llvm-tools")
        version=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
        micromamba create --quiet --yes --root-prefix "$prefix-cache" --prefix "$prefix" \
            --override-channels --channel conda-forge "llvm-tools=$version"
        LLVM_PROFDATA=$prefix/bin/llvm-profdata
    else
        rustup component add llvm-tools
        LLVM_PROFDATA=$(dirname "$(rustc --print target-libdir)")/bin/llvm-profdata
    fi
}

# Builds the release binary and stores its path in $waybill.
build_waybill() {
    cargo build --release --locked --package waybill-db
    # shellcheck disable=SC2034 # Used by the scripts that source this file.
    waybill=$(realpath "${CARGO_TARGET_DIR:-target}/release/waybill")
}
