#!/usr/bin/env bash
# Lints all Python, JavaScript, Go and Java. Then tests the Python client, installed from its wheel, the
# examples, the tutorial and the Kubernetes manifest against a debug build. Arguments are passed on to pytest.
# It installs what is missing; the Go example uses Debian's and Ubuntu's package of Redigo.
set -euo pipefail
# shellcheck source=scripts/toolchain.sh
source "$(dirname "$0")/toolchain.sh"

install_toolchain
install_stock_clients
python3 -c 'import ensurepip' 2>/dev/null || install_package python3-venv python3 python python3
has_command npm || install_package npm npm npm npm
has_command go || install_package golang-go golang go go
has_command checkstyle || install_package checkstyle checkstyle checkstyle checkstyle
PATH=$PATH:/usr/sbin
has_command dnsmasq || install_package dnsmasq-base dnsmasq dnsmasq dnsmasq
has_command ip || install_package iproute2 iproute iproute2 iproute2
has_command prometheus || install_package prometheus golang-github-prometheus prometheus prometheus
has_command openssl || install_package openssl openssl openssl openssl
export GO111MODULE=off GOPATH=/usr/share/gocode
redigo=golang-github-gomodule-redigo
[[ -d $GOPATH/src/github.com/gomodule/redigo ]] ||
    install_package $redigo-dev $redigo-devel $redigo $redigo

cargo build --locked --package waybill-db --package waybill-client --bins --example questions
target_directory=$(realpath "${CARGO_TARGET_DIR:-target}")
export WAYBILL_BINARY=$target_directory/debug/waybill

python3 -m venv "$target_directory/python"
PATH=$target_directory/python/bin:$PATH
# pip builds the wheel and installs that, also if the version has not changed.
pip install --quiet --disable-pip-version-check './clients/python[dev]'
npm install --silent --prefix examples/node

ruff format --check
ruff check
mypy --strict clients/python/src examples/python
npm run --silent --prefix examples/node lint
gofmt -d examples | diff /dev/null -
go vet ./examples/go/...
# Google's rules only warn, so any finding must fail here.
checkstyle -c /google_checks.xml examples/jedis | diff - <(printf 'Starting audit...\nAudit done.\n')
pytest clients/python/tests "$@"
kubernetes-validate --strict --quiet deploy/kubernetes/*.yaml
scripts/test-kubernetes.py "$WAYBILL_BINARY"
