#!/usr/bin/env bash
# Builds a release tarball in target/dist, a Debian package where dpkg-dev is installed, and the
# Python client's wheel where Python has venv.
#
# usage: package.sh [--check [DEMO_OPTION ...]]
#   --check  also packages the crates, and runs `waybill demo` outside the checkout: from each
#            package, and after `cargo install --git` of the last commit; it also installs the wheel
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

# Fills the directory $1 with the files that belong under a prefix such as /usr.
install_files() {
    local share=$1/share
    install -D --strip "$waybill" "$1/bin/waybill"
    install -D --mode 644 --target-directory "$share/doc/waybill" README.md CHANGELOG.md LICENSE
    install -D --mode 644 --target-directory "$share/doc/waybill/docs" docs/*.*
    install -D --mode 644 --target-directory "$share/doc/waybill/deploy" deploy/{alerts.yml,grafana-dashboard.json,waybill.*}
    cp -r deploy/kubernetes "$share/doc/waybill/deploy"
    mkdir -p "$share"/{bash-completion/completions,zsh/vendor-completions,fish/vendor_completions.d}
    "$waybill" completions bash >"$share/bash-completion/completions/waybill"
    "$waybill" completions zsh >"$share/zsh/vendor-completions/_waybill"
    "$waybill" completions fish >"$share/fish/vendor_completions.d/waybill.fish"
}

build_tarball() {
    local name
    name=waybill-$version-$(uname -m)-linux
    tarball=$output_directory/$name.tar.gz
    install_files "$work_directory/$name"
    tar --create --gzip --owner 0 --group 0 --file "$tarball" --directory "$work_directory" "$name"
}

build_debian_package() {
    local root=$work_directory/debian architecture dependencies
    architecture=$(dpkg --print-architecture)
    debian_package=$output_directory/waybill_${version}_$architecture.deb
    install_files "$root/usr"
    install --mode 644 LICENSE "$root/usr/share/doc/waybill/copyright"
    install -D --mode 644 deploy/waybill.service "$root/lib/systemd/system/waybill.service"
    install -D --mode 644 deploy/waybill.toml "$root/etc/waybill/waybill.toml"
    install -D --target-directory "$root/DEBIAN" deploy/debian/*
    echo /etc/waybill/waybill.toml >"$root/DEBIAN/conffiles"
    # dpkg-shlibdeps insists on a debian/control file, even an empty one.
    touch "$root/control"
    dependencies=$(cd "$work_directory" && dpkg-shlibdeps -O "$root/usr/bin/waybill")
    rm "$root/control"
    cat >"$root/DEBIAN/control" <<EOF
Package: waybill
Version: $version
Architecture: $architecture
Maintainer: The Waybill authors <${DEBEMAIL:-maintainers@waybill.example}>
Depends: ca-certificates, passwd, procps, ${dependencies#shlibs:Depends=}
Section: database
Priority: optional
Description: single-primary database with a crash-safe log and read followers
EOF
    dpkg-deb --root-owner-group --build "$root" "$debian_package"
}

build_wheel() {
    python3 -m venv "$work_directory/python"
    run_pip wheel --no-deps --wheel-dir "$work_directory" ./clients/python
    wheel=$output_directory/$(basename "$work_directory"/*.whl)
    mv "$work_directory"/*.whl "$wheel"
}

run_pip() { "$work_directory/python/bin/pip" --quiet --disable-pip-version-check "$@"; }

# Runs the demo of the binary under the prefix $1, with the further arguments.
run_demo() {
    echo "Running the demo of $1/bin/waybill"
    (cd "$work_directory" && "$1/bin/waybill" demo "${@:2}")
}

check_installations() {
    if [[ -n $wheel ]]; then
        run_pip install "$wheel"
        "$work_directory/python/bin/python" -I -c 'from waybill import Client'
    fi

    # The fault tools are not published.
    cargo package --workspace --locked --exclude=waybill-{checker,cluster-driver,failover-model,simulation,testkit}

    mkdir "$work_directory/from-tarball"
    tar --extract --strip-components 1 --file "$tarball" --directory "$work_directory/from-tarball"
    run_demo "$work_directory/from-tarball" "$@"

    if [[ -n $debian_package ]]; then
        dpkg-deb --extract "$debian_package" "$work_directory/from-deb"
        run_demo "$work_directory/from-deb/usr" "$@"
    fi

    local url=file://$PWD
    (cd "$work_directory" && cargo install --locked --git "$url" --root from-git waybill-db)
    run_demo "$work_directory/from-git" "$@"
}

if [[ ${1:---check} != --check ]]; then
    echo "usage: $0 [--check [DEMO_OPTION ...]]" >&2
    exit 2
fi
umask 022
install_toolchain
scripts/build-release.sh
target_directory=$(realpath "${CARGO_TARGET_DIR:-target}")
waybill=$target_directory/pgo/release/waybill
version=$("$waybill" --version | cut -d' ' -f2)
output_directory=$target_directory/dist
mkdir -p "$output_directory"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

debian_package=
wheel=
build_tarball
! has_command dpkg-shlibdeps || build_debian_package
! python3 -c 'import ensurepip' 2>/dev/null || build_wheel
(($# == 0)) || check_installations "${@:2}"
ls -lh "$tarball" ${debian_package:+"$debian_package"} ${wheel:+"$wheel"}
