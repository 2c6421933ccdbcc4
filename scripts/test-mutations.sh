#!/usr/bin/env bash
# Shows that the simulation's checks can fail. Applies each patch in scripts/mutation-tests/ to a
# temporary copy of the tree, and requires a violation there. The working tree is never changed.
# A patch with a line `Directed test: NAME` must also fail that test of waybill-replication.
# One with a line `Simulation: missed` need only fail that test, because the quick seeds miss the bug.
# Arguments name the patches to run, without `.patch`; the default is all of them.
# There is one worker per 8 cores. `--check` only checks that all patches apply.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"
install_toolchain

patch_directory=$PWD/scripts/mutation-tests
names=("$@")
if [[ ${1:---check} == --check ]]; then
    mapfile -t names < <(basename --suffix=.patch "$patch_directory"/*.patch)
fi

exit_with_error() {
    echo "error: $1" >&2
    exit 1
}

# The patches have no context, so that edits to neighboring lines do not invalidate them.
apply_patch() {
    git apply --unidiff-zero "${@:2}" "$patch_directory/$1.patch"
}

for name in "${names[@]}"; do
    apply_patch "$name" --check || exit_with_error "$name.patch no longer applies"
done
if [[ ${1:-} == --check ]]; then
    echo "all ${#names[@]} patches apply"
    exit
fi

# Separate from other builds, and kept so that the next run reuses the dependencies.
target_directory=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/mutation-tests")
source_directory=$PWD
copies=$(mktemp --directory)
trap 'rm -rf "$copies"' EXIT
# Each patch changes a few lines, so most of the previous build still applies.
export CARGO_INCREMENTAL=1

# Changes to a new copy of the tree in the directory $1.
enter_copy() {
    mkdir "$1"
    cd "$1"
    cp -r "$source_directory"/{Cargo.toml,Cargo.lock,crates} .
    git init --quiet
    git add --all
}

test_command=(cargo test --locked --package waybill-simulation --test seeds)

run_tests() {
    "${test_command[@]}" "$@" >output.log 2>&1
}

# As run_tests, but stops at the first violation.
run_tests_until_violation() {
    : >output.log
    setsid "${test_command[@]}" -- --nocapture >output.log 2>&1 &
    while kill -0 $! 2>/dev/null && ! grep --quiet ' violated' output.log; do
        sleep 0.5
    done
    kill -- -$! 2>/dev/null
    wait $!
}

# Runs the directed test of patch $1, and succeeds if its result is $2 or the patch names none.
check_directed_test() {
    local test_name
    test_name=$(sed -n 's/^Directed test: //p' "$patch_directory/$1.patch")
    [[ -n $test_name ]] || return 0
    cargo test --locked --package waybill-replication --test simulation -- --exact "$test_name" \
        >output.log 2>&1 || true
    grep --quiet --line-regexp --fixed-strings "test $test_name ... $2" output.log
}

exit_with_output() {
    tail -n 40 output.log >&2
    exit_with_error "$1"
}

check_patch() {
    local name=$1 checks
    apply_patch "$name"
    run_tests --no-run || exit_with_output "$name.patch no longer compiles"
    if grep --quiet --line-regexp 'Simulation: missed' "$patch_directory/$name.patch"; then
        grep --quiet '^Directed test: ' "$patch_directory/$name.patch" ||
            exit_with_error "$name.patch names no directed test"
        checks="its directed test"
    elif run_tests_until_violation; then
        exit_with_error "the tests pass with $name.patch"
    else
        checks=$(grep -oE '[A-Za-z]+ violated' output.log | cut -d' ' -f1 | sort -u | paste -sd' ') ||
            exit_with_output "the tests fail with $name.patch, but no check reports a violation"
    fi
    check_directed_test "$name" FAILED || exit_with_output "the directed test misses $name.patch"
    printf '%-32s caught by %s\n' "$name" "$checks"
    git checkout --quiet -- crates
}

# Checks every patch that no other worker has taken. $1 is the worker's index.
run_worker() {
    enter_copy "$copies/$1"
    export CARGO_TARGET_DIR=$PWD/target
    cp -a "$target_directory" "$CARGO_TARGET_DIR"
    for name in "${names[@]}"; do
        if mkdir "$copies/$name.taken" 2>/dev/null; then check_patch "$name"; fi
    done
}

enter_copy "$copies/unchanged"
export CARGO_TARGET_DIR=$target_directory
for name in "${names[@]}"; do
    check_directed_test "$name" ok || exit_with_output "the directed test of $name.patch does not pass"
done
run_tests || exit_with_output "the tests fail without a mutation"
rm -rf "$target_directory/debug/incremental"

worker_ids=()
for ((index = 0; index <= ($(nproc) - 1) / 8; index++)); do
    run_worker "$index" &
    worker_ids+=($!)
done
status=0
for worker_id in "${worker_ids[@]}"; do
    wait "$worker_id" || status=1
done
exit "$status"
